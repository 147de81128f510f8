use std::{collections::BTreeMap, fmt};

use charter::{Candidate, CustomerId, Digest, MemberId, MemberSet, Revision, RunId, Step, Version};
use serde::{Deserialize, Serialize};

use crate::record::{Approval, LONGEST_SKIP};

/// Where a report lies: under the run that made the assessment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredReport {
    pub run: RunId,
    pub digest: Digest,
}

/// What an operator asks of the cluster. It stays in the ledger until the next order replaces it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Order {
    pub run: RunId,
    pub job: Job,
    /// The members whose data may differ from the served version's in any way, for this run alone.
    pub accepted_changes: MemberSet,
    pub cleared: Option<Clearance>,
    /// For a refresh: the version whose weights it takes, in place of the served ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub weights_of: Option<Version>,
    /// The charter whose places `accepted_changes` and `cleared` use, if they name anyone. The run halts under another.
    pub charter: Option<Digest>,
    pub cancelled: bool,
    /// Of the candidate that this run holds, or of the one that it is to adopt.
    #[serde(default)]
    pub approval: Option<Approval>,
}

/// Alerts on one member that the bank has looked into, and that a run is to end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Clearance {
    pub member: MemberId,
    /// The customers whose alerts are cleared. An empty list means everyone.
    pub customers: Vec<CustomerId>,
    /// Whether it covers the member's withdrawn records, in place of its replays and anomalies.
    pub withdrawals: bool,
    /// If set, no single alert is cleared. The alerts instead forget what the member's table showed in this run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub voided_run: Option<RunId>,
    /// The latest run, and the revision that was served, when the clearing was ordered. Only the alerts of that time end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub as_of: Option<(RunId, Revision)>,
}

impl Clearance {
    /// The ledger's record must stay small.
    pub const MAX_CUSTOMERS: usize = 100;
}

impl Order {
    pub fn new(run: RunId, job: Job) -> Self {
        Self {
            run,
            job,
            accepted_changes: MemberSet::EMPTY,
            cleared: None,
            weights_of: None,
            charter: None,
            cancelled: false,
            approval: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Job {
    /// New towers and new heads.
    Train {
        epochs: Option<u32>,
    },
    /// New data and new heads, under the served towers. No gradient is sent.
    Refit,
    /// New data under the served towers and heads.
    Refresh,
    Rollback {
        to: Version,
    },
    /// Draws the noisy labels that training would, and files a copy for the operator. No member takes part.
    ExportLabels,
}

/// One job's progress. Each field is pinned once, and every later term must agree with it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Run {
    pub id: RunId,
    /// The number that its order asked for, if a run that the ledger has forgotten had had that one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ordered_as: Option<RunId>,
    pub job: Job,
    pub accepted_changes: MemberSet,
    pub cleared: Option<Clearance>,
    /// See [`Order::weights_of`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub weights_of: Option<Version>,
    pub charter: Digest,
    /// Random, and kept from the members. It blinds the digest of the run's heads.
    pub nonce: Digest,
    pub inputs: Option<Inputs>,
    /// The names of the coordinators that have found the bank's table absent or unreadable, since one last read it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lacking_the_table: Vec<String>,
    /// By member.
    pub ingested: Vec<Option<Ingested>>,
    /// How many of the roster's customers each member has a record of.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub records: BTreeMap<String, u64>,
    /// With a dated history, how many loans found a row at each member, and how many loans there were.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub loans_found: BTreeMap<String, (u64, u64)>,
    /// The last few commits, oldest first.
    pub commits: Vec<Commit>,
    /// By member: the digest of each reply, as it was first received.
    pub replies: Vec<BTreeMap<Reply, Digest>>,
    /// The alerts' history takes in the served version's updates up to this revision.
    #[serde(default)]
    pub examined_through: Option<Revision>,
    /// Pinned with that: the members whose tables contain served updates that no peaks account for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub doubted: Vec<String>,
    /// What was [forgotten](crate::Serving::forgotten) when its seals were examined.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub examined_without: Option<Version>,
    /// Whether [`Record::auc_verdicts`](crate::Record::auc_verdicts) has counted this run.
    #[serde(default)]
    pub is_judged_on_auc: bool,
    /// The candidate, once it has passed the gates.
    pub candidate: Option<Candidate>,
    /// The number under which the members are asked to sign it.
    pub version: Option<Version>,
    pub report: Option<StoredReport>,
    /// Of its own candidate, or of the one that it adopts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub approval: Option<Approval>,
    /// It is not held for approval, since it only refreshes weights that have had one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_exempt: bool,
    pub outcome: Option<Outcome>,
    /// What is doubtful about the members' data: a few lines on each, at most.
    pub warnings: Vec<String>,
    /// When each stage began. The times are by the wall clock, so for people only.
    pub reached_unix_ms: BTreeMap<Stage, u64>,
}

/// What the bank's file held when the run read it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Inputs {
    pub roster: Digest,
    /// The roster's [`charter::Lives`], unless nobody on it was ever erased.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lives: Option<Digest>,
    /// The roster of the bank's history, if it has one. Every row below is then a row of this.
    pub history: Option<Digest>,
    /// The rows that training learns from, which members may know.
    pub labelled: Digest,
    /// Their labels, which members may not.
    pub labels: Digest,
    /// The customers that the candidate is measured on, with their labels.
    pub held_out: Digest,
    /// Some of the customers that it is trained on, with their labels.
    pub trained: Digest,
    /// Every customer's recorded application fields, if the charter names any. Members may not know them.
    pub loan_terms: Option<Digest>,
    pub customers: u64,
    pub labelled_rows: u64,
    /// How many of those are held out.
    pub held_out_rows: u64,
    pub steps: u64,
    pub warning: Option<String>,
    /// A digest of the files that all this was read from, which the bank's trainer must read too.
    #[serde(default)]
    pub sources: Option<Digest>,
    /// If the history is dated. Its rows are then loans, and `labelled` has at most one of each customer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loans: Option<LoanInputs>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LoanInputs {
    /// Each loan's month, which members may know.
    pub months: Digest,
    /// The training loans that the bank's own weights are fitted to, with their labels.
    pub fitted: Digest,
    /// The loans of the held-out months, with their labels.
    pub out_of_time: Digest,
}

/// What one member's file held when the run read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ingested {
    pub preprocessing: Digest,
    pub table: Digest,
    /// The last position in the member's log of updates that the file already contained.
    pub position: u64,
}

/// The replies that a member sends after training. Each is pinned, because the bank then works with true labels, and a
/// member that could vary a reply from term to term could probe those labels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    Towers,
    RefitEmbeddings,
    /// Rows of the history, which the report measures a candidate on.
    HeldOutEmbeddings,
    /// The embeddings, the key to their salts, and the list of records.
    Seal,
}

/// A step whose checkpoints are all durable.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Commit {
    pub step: Step,
    /// The coordinator's checkpoint.
    pub heads: Digest,
    /// Each member's checkpoint.
    pub towers: Vec<Digest>,
    /// A running hash of every embedding that each member has sent.
    pub sent: Vec<Digest>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Served,
    /// The digest of the copy of the noisy labels.
    Exported(Digest),
    Cancelled,
    /// Its candidate was still waiting for approval when a night was due.
    SetAside,
    Halted {
        reason: String,
    },
    /// The candidate failed one of the charter's gates.
    Rejected {
        reason: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Ingest,
    Training,
    Refit,
    Sealing,
    /// Only under a charter that asks for it.
    Approval,
    Rollout,
    Ended,
}

impl Run {
    pub fn new(order: &Order, charter: Digest, members: usize) -> Self {
        Self {
            id: order.run,
            ordered_as: None,
            job: order.job,
            accepted_changes: order.accepted_changes,
            cleared: order.cleared.clone(),
            weights_of: order.weights_of,
            charter: order.charter.unwrap_or(charter),
            nonce: Digest::default(),
            inputs: None,
            lacking_the_table: Vec::new(),
            ingested: vec![None; members],
            records: BTreeMap::new(),
            loans_found: BTreeMap::new(),
            commits: Vec::new(),
            replies: vec![BTreeMap::new(); members],
            examined_through: None,
            examined_without: None,
            doubted: Vec::new(),
            is_judged_on_auc: false,
            candidate: None,
            version: None,
            report: None,
            approval: order.approval.clone(),
            is_exempt: false,
            outcome: None,
            warnings: Vec::new(),
            reached_unix_ms: BTreeMap::new(),
        }
    }

    /// Gives a run that has yet to start a number above `spent`. One wild number must not use them all up.
    pub fn skip_past(&mut self, spent: RunId) {
        if spent >= self.id {
            self.ordered_as = Some(self.id);
            self.id = RunId(spent.0.min(self.id.0.saturating_add(LONGEST_SKIP))).next();
        }
    }

    /// The committed step that clients may be told, given the newest that is known to be `copied` to the bank's store.
    /// A restore would take a later one back. No commit is made until the one before it has been copied.
    pub fn durable_step(&self, copied: Option<(RunId, Step)>) -> Step {
        match &self.commits[..] {
            _ if self.outcome.is_some() || copied >= Some((self.id, self.committed_step())) => {
                self.committed_step()
            }
            [.., before, _] => before.step,
            _ => Step(0),
        }
    }

    pub fn committed_step(&self) -> Step {
        self.commits.last().map_or(Step(0), |commit| commit.step)
    }

    pub fn reach(&mut self, stage: Stage, now_unix_ms: u64) {
        self.reached_unix_ms.entry(stage).or_insert(now_unix_ms);
    }

    /// Records the candidate. A later term's differs only if the bank has lost data, and then it needs a new number.
    pub fn nominate(&mut self, candidate: Candidate, report: Option<StoredReport>) {
        if self.candidate.as_ref() != Some(&candidate) {
            (self.candidate, self.report, self.version) = (Some(candidate), report, None);
        }
    }

    /// The share of the roster that each member has a record of.
    pub fn matched(&self) -> BTreeMap<String, f64> {
        let roster = self.inputs.as_ref().map_or(1, |inputs| inputs.customers.max(1));
        let share = |records: u64| records.min(roster) as f64 / roster as f64;
        self.records.iter().map(|(member, &records)| (member.clone(), share(records))).collect()
    }

    /// The share of the loans that found a row in each member's dated history.
    pub fn matched_loans(&self) -> BTreeMap<String, f64> {
        let share = |&(found, loans): &(u64, u64)| found.min(loans) as f64 / loans.max(1) as f64;
        self.loans_found.iter().map(|(member, counts)| (member.clone(), share(counts))).collect()
    }

    /// Notes a warning about a member's data, unless it is empty or an earlier term has noted it.
    pub fn warn(&mut self, member: &str, warning: &str) {
        let line = format!("{member}: {warning}");
        if !warning.is_empty() && !self.warnings.contains(&line) {
            self.warnings.push(line);
        }
    }

    /// Everything that the operator should be warned of, with a line for each.
    pub fn warning(&self) -> Option<String> {
        let about_labels = self.inputs.as_ref().and_then(|inputs| inputs.warning.as_ref());
        let lines: Vec<_> = about_labels.into_iter().chain(&self.warnings).map(String::as_str).collect();
        (!lines.is_empty()).then(|| lines.join("\n"))
    }

    /// Whether its candidate waits for approval. It can no longer change.
    pub fn is_held(&self) -> bool {
        self.stage() == Stage::Approval
    }

    pub fn is_approved(&self) -> bool {
        [Stage::Approval, Stage::Rollout].iter().all(|stage| self.reached_unix_ms.contains_key(stage))
    }

    pub fn stage(&self) -> Stage {
        self.reached_unix_ms.keys().last().copied().unwrap_or(Stage::Ingest)
    }
}

impl fmt::Display for Reply {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Towers => "towers",
            Self::RefitEmbeddings => "embeddings for the refit",
            Self::HeldOutEmbeddings => "embeddings for the report",
            Self::Seal => "sealed embeddings, salts or records",
        })
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
