use std::fmt::{self, Display};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Check {
    /// How one column of a table is understood.
    Column,
    Configuration,
    Charter,
    Certificate,
    Secret,
    Data,
    Store,
    Ledger,
    Training,
    Reachability,
    /// What a node waits too long for.
    Speed,
    /// Whether the bank would outlast the loss of any one site.
    Sites,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Severity {
    Ok,
    /// It works now, and needs attention.
    Warning,
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Finding {
    pub severity: Severity,
    pub check: Check,
    /// A node, a member, a file or an address.
    pub subject: String,
    pub detail: String,
    pub fix: Option<String>,
}

/// What is being checked. Only a finding that is fine can be made without a fix.
pub(crate) struct Subject(Check, String);

impl Check {
    pub(crate) fn of(self, subject: impl Display) -> Subject {
        Subject(self, subject.to_string())
    }
}

impl Subject {
    pub fn ok(&self, detail: impl Display) -> Finding {
        Finding { fix: None, severity: Severity::Ok, ..self.failed(detail, "") }
    }

    pub fn warning(&self, detail: impl Display, fix: impl Display) -> Finding {
        Finding { severity: Severity::Warning, ..self.failed(detail, fix) }
    }

    pub fn failed(&self, detail: impl Display, fix: impl Display) -> Finding {
        let (detail, fix) = (format!("{detail:#}"), Some(fix.to_string()));
        Finding { severity: Severity::Failed, check: self.0, subject: self.1.clone(), detail, fix }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// Whether nothing failed. There may be warnings.
    pub healthy: bool,
    /// The gravest last, where a terminal leaves them in sight.
    pub findings: Vec<Finding>,
}

impl Report {
    pub(crate) fn new(mut findings: Vec<Finding>) -> Self {
        findings.sort();
        findings.dedup();
        Self { healthy: findings.iter().all(|finding| finding.severity != Severity::Failed), findings }
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (fine, others) = self.findings.split_at(self.findings.partition_point(|it| it.fix.is_none()));
        for alike in fine.chunk_by(|a, b| a.check == b.check) {
            let check = alike[0].check;
            match alike.len() {
                many @ 9.. if check != Check::Column => {
                    writeln!(f, "ok       {check:<14}all {many} checks pass")?
                }
                _ => alike
                    .iter()
                    .try_for_each(|it| writeln!(f, "ok       {check:<14}{}: {}", it.subject, it.detail))?,
            }
        }
        for Finding { severity, check, subject, detail, fix } in others {
            let severity = if *severity == Severity::Failed { "FAILED" } else { "warning" };
            writeln!(f, "{severity:<9}{check:<14}{subject}: {}", detail.trim_end())?;
            writeln!(f, "{:9}{:<14}{}", "", "  to fix:", fix.as_deref().unwrap_or_default())?;
        }
        Ok(())
    }
}

impl Display for Check {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}
