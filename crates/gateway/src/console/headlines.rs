//! The latest reports' headlines. They are in the bank's store, which may be slow or away.

use charter::RunId;
use cluster::retry::Backoff;
use commit::Record;
use control::reports::{Headline, Reports};
use futures::FutureExt;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::limits;

const MAX_SHOWN: usize = 8;

pub struct Headlines {
    reports: Reports,
    known: Vec<Headline>,
    last_ended: Option<RunId>,
    due: Instant,
    rest: Backoff,
    listing: Option<AbortOnDropHandle<Option<Vec<Headline>>>>,
}

impl Headlines {
    pub fn new(reports: Reports) -> Self {
        Self {
            reports,
            known: Vec::new(),
            last_ended: None,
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
                self.known = headlines.into_iter().take(MAX_SHOWN).collect();
                self.rest = self.rest.doubled();
            }
            self.due = Instant::now() + self.rest.wait();
        }
        let last_ended = record.runs.iter().rfind(|run| run.outcome.is_some()).map(|run| run.id);
        if std::mem::replace(&mut self.last_ended, last_ended) != last_ended {
            (self.due, self.rest, self.listing) = (Instant::now(), limits::HEADLINES_RETRY, None);
        }
        if self.listing.is_none() && self.due <= Instant::now() {
            let reports = self.reports.clone();
            self.listing =
                Some(AbortOnDropHandle::new(tokio::spawn(async move { reports.list().await.ok() })));
        }
        self.known.clone()
    }
}
