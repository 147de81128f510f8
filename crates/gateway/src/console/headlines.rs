//! The latest reports' headlines. They are in the bank's store, which may be slow or away.

use charter::RunId;
use cluster::retry::Backoff;
use commit::Record;
use control::reports::{Headline, Reports, Which};
use futures::FutureExt;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::limits;

const MAX_SHOWN: usize = 8;

pub struct Headlines {
    reports: Reports,
    known: Vec<Headline>,
    /// The last run that has ended, and the one whose candidate waits. When either changes, so does the list.
    runs: [Option<RunId>; 2],
    due: Instant,
    rest: Backoff,
    listing: Option<AbortOnDropHandle<Option<Vec<Headline>>>>,
}

impl Headlines {
    pub fn new(reports: Reports) -> Self {
        Self {
            reports,
            known: Vec::new(),
            runs: [None; 2],
            due: Instant::now(),
            rest: limits::HEADLINES_RETRY,
            listing: None,
        }
    }

    /// What is known already, newest first. It never waits for the store.
    pub fn latest(&mut self, record: &Record) -> Vec<Headline> {
        if let Some(listed) = self.listing.as_mut().and_then(FutureExt::now_or_never) {
            self.listing = None;
            if let Ok(Some(headlines)) = listed {
                self.known = headlines;
                self.rest = self.rest.doubled();
            }
            self.due = Instant::now() + self.rest.wait();
        }
        let last_ended = record.runs.iter().rfind(|run| run.outcome.is_some()).map(|run| run.id);
        let waiting = record.waiting().map(|run| run.id);
        if std::mem::replace(&mut self.runs, [last_ended, waiting]) != [last_ended, waiting] {
            (self.due, self.rest, self.listing) = (Instant::now(), limits::HEADLINES_RETRY, None);
        }
        if self.listing.is_none() && self.due <= Instant::now() {
            let reports = self.reports.clone();
            self.listing =
                Some(AbortOnDropHandle::new(tokio::spawn(async move { list(&reports, waiting).await.ok() })));
        }
        self.known.clone()
    }
}

/// The reports to show. The waiting candidate's comes first, and is fetched apart, since the index may not have it.
async fn list(reports: &Reports, waiting: Option<RunId>) -> anyhow::Result<Vec<Headline>> {
    let candidate = match waiting {
        Some(run) => reports.get(Which::Run(run)).await?.map(|report| report.headline()),
        None => None,
    };
    let others = reports.list().await?.into_iter().filter(|it| Some(it.run) != waiting);
    Ok(candidate.into_iter().chain(others.take(MAX_SHOWN)).collect())
}
