//! The index of the reports in the bank's store.
//!
//! A report is stored before its run ends, so that no crash can leave a version without one. It joins
//! the index in the write that ends the run as served, rejected or set aside. Whatever else lies in the store is void.

use charter::{RunId, Version};
use serde::{Deserialize, Serialize};

use crate::{Job, Outcome, Record, StoredReport};

/// Older reports stay too, for as long as their versions are kept.
const KEPT_REPORTS: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReportEntry {
    pub run: RunId,
    pub job: Job,
    /// A rejected candidate has none.
    pub version: Option<Version>,
    /// A rollback shares this with the version that it returns to.
    pub stored: StoredReport,
}

impl Record {
    pub fn report_on(&self, version: Version) -> Option<&ReportEntry> {
        self.reports.iter().find(|entry| entry.version == Some(version))
    }

    /// Adds the report of the run that has just ended, if it stands, and drops the oldest.
    pub(crate) fn index_report(&mut self) {
        let Some((run, stored)) = self.runs.last().and_then(|run| Some((run, run.report?))) else { return };
        let version = match run.outcome {
            Some(Outcome::Served) => self.serving.version(),
            Some(Outcome::Rejected { .. } | Outcome::SetAside) => None,
            _ => return,
        };
        self.reports.push(ReportEntry { run: run.id, job: run.job, version, stored });
        let is_old = |entry: &mut ReportEntry| {
            self.serving.kept().all(|it| Some(it.version) != entry.version)
                && self.set_aside.as_ref().is_none_or(|it| it.id != entry.run)
        };
        let excess = self.reports.len().saturating_sub(KEPT_REPORTS);
        self.reports.extract_if(..excess, is_old).for_each(drop);
    }
}

#[cfg(test)]
mod tests {
    use charter::{Digest, Publication};

    use super::*;
    use crate::{Order, Run};

    fn assessed(record: &mut Record) {
        let (run, digest) = (record.last_run().next(), Digest::default());
        record.start(Run::new(&Order::new(run, Job::Refresh), digest, 0));
        record.run_mut().report = Some(StoredReport { run, digest });
    }

    #[test]
    fn the_index_holds_the_latest_reports_that_stand_and_those_of_kept_versions() {
        let mut record = Record::default();
        assessed(&mut record);
        record.announce(Publication { version: Version(1), ..Publication::default() });
        record.activate(1, Default::default());
        for _ in 0..300 {
            for outcome in [Outcome::Cancelled, Outcome::Rejected { reason: String::new() }] {
                assessed(&mut record);
                record.end(outcome);
            }
        }
        let runs = record.reports.iter().map(|entry| entry.run.0);
        assert!(runs.eq([1].into_iter().chain((403..=601).step_by(2))));
        assert_eq!(record.report_on(Version(1)).unwrap().run, RunId(1));
    }
}
