//! The reports in the bank's store: one for each version, and one for each rejected candidate.
//! Nothing that trains or serves depends on them.

use std::{fmt, time::Duration};

use charter::{RunId, Version};
use cluster::{
    folders::{delete_where, number_at},
    store::{Store, StoreError},
    wire,
};
use commit::{Job, Outcome, Record};
use futures::{StreamExt, TryStreamExt, stream};
pub use report::{Headline, Report};
use tokio::time::{sleep, timeout};

use crate::ledger::mirror;

/// Followed by `<run>/<version>`, or `<run>/rejected`.
const FOLDER: &str = "reports";
const MAX_LISTED: usize = 100;
const PARALLEL_READS: usize = 8;
/// The longest that a run waits for a report to be read or written. Then it goes on without.
const PATIENCE: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug)]
pub enum Which {
    Version(Version),
    /// A rejected candidate has no other name.
    Run(RunId),
}

impl fmt::Display for Which {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Version(version) => write!(f, "version {version}"),
            Self::Run(run) => write!(f, "run {run}"),
        }
    }
}

#[derive(Clone)]
pub struct Reports {
    store: Store,
}

impl Reports {
    pub fn new(bank_store: Store) -> Self {
        Self { store: bank_store }
    }

    /// The latest hundred, newest first.
    pub async fn list(&self) -> Result<Vec<Headline>, StoreError> {
        let names = self.names().await?.into_iter().take(MAX_LISTED);
        let reports = stream::iter(names).map(|name| self.read(name)).buffered(PARALLEL_READS);
        Ok(reports.try_collect::<Vec<_>>().await?.iter().flatten().map(Report::headline).collect())
    }

    /// [`Report::page`] renders it. There is none if it was never made, or is lost.
    pub async fn get(&self, which: Which) -> Result<Option<Report>, StoreError> {
        let wanted = |name: &String| match which {
            Which::Run(run) => number_at(name, 1) == Some(run.0),
            Which::Version(version) => number_at(name, 2) == Some(version.0),
        };
        match self.names().await?.into_iter().find(wanted) {
            Some(name) => self.read(name).await,
            None => Ok(None),
        }
    }

    /// A rollback has the figures of the version that it returns to.
    pub async fn for_rollback(&self, run: RunId, to: Version) -> Option<Report> {
        let report = timeout(PATIENCE, self.get(Which::Version(to))).await.ok()?.ok()??;
        Some(Report { run, version: None, job: Job::Rollback { to }, checks: Vec::new(), ..report })
    }

    pub async fn file(&self, report: &Report) {
        let version = report.version.map_or("rejected".into(), |version| version.to_string());
        let name = format!("{FOLDER}/{}/{version}", report.run);
        let put = async {
            while self.store.put(&name, wire::json(report)).await.is_err() {
                sleep(RETRY).await;
            }
        };
        if timeout(PATIENCE, put).await.is_err() {
            tracing::warn!(name, "cannot write the report, and going on without it");
        }
    }

    /// Deletes the reports of runs that ended otherwise, while the record still says how.
    pub async fn withdraw_void(&self, record: &Record) -> Result<(), StoreError> {
        let ended = |name: &str| number_at(name, 1).is_some_and(|run| run <= record.last_run().0);
        delete_where(&self.store, FOLDER, |name| ended(name) && !stands(record, name)).await
    }

    async fn names(&self) -> Result<Vec<String>, StoreError> {
        let (record, mut names) = tokio::try_join!(mirror::newest(&self.store), self.store.list(FOLDER))?;
        names.retain(|name| stands(&record, name));
        names.sort_by_key(|name| std::cmp::Reverse(number_at(name, 1)));
        Ok(names)
    }

    async fn read(&self, name: String) -> Result<Option<Report>, StoreError> {
        Ok(self.store.get(&name).await?.and_then(|json| serde_json::from_slice(&json).ok()))
    }
}

/// A report is filed before its run ends, so that no crash can leave a version without one. It
/// stands only if the run then ended as it says, or is one write short of that, since the store's
/// copy of the record may be that far behind what an operator has seen.
fn stands(record: &Record, name: &str) -> bool {
    let Some(id) = number_at(name, 1).map(RunId) else { return false };
    let Some(run) = record.runs.iter().find(|run| run.id == id) else { return id < record.last_run() };
    let version = number_at(name, 2).map(Version);
    let numbered = version.is_some() && version == run.sealed.as_ref().map(|(number, _)| *number);
    match run.outcome {
        Some(Outcome::Served) => numbered,
        Some(Outcome::Rejected { .. }) => version.is_none(),
        Some(Outcome::Cancelled | Outcome::Halted { .. }) => false,
        None => version.is_none() || numbered && record.is_switching(),
    }
}

#[cfg(test)]
mod tests {
    use charter::{Contents, Digest, Manifest, Publication};
    use commit::{Order, Run};

    use super::*;

    #[test]
    fn only_the_report_that_agrees_with_the_record_stands() {
        let (run, none, mut record) = (RunId(7), Digest::default(), Record::default());
        let contents = Contents { run, ..Contents::default() };
        let manifest = Manifest { contents, customers: 1, seals: Vec::new(), alerts: none };
        record.start(Run::new(&Order::new(run, Job::Refresh), none, 0));
        // A member sealed twice, and only the second number was signed.
        (0..2).for_each(|_| record.number(manifest.clone()));
        record.announce(Publication { version: Version(2), manifest, signatures: Vec::new() });
        let standing = |record: &Record| {
            ["7/1", "7/2", "7/rejected"].map(|it| stands(record, &format!("{FOLDER}/{it}")))
        };
        assert!(!standing(&record)[1]);

        let mut cancelled = record.clone();
        cancelled.end(Outcome::Cancelled);
        assert_eq!(standing(&cancelled), [false; 3]);
        record.switch();
        assert!(standing(&record)[1]);
        record.activate(1);
        assert_eq!(standing(&record), [false, true, false]);
    }
}
