//! The latest reports' headlines. They are in the bank's store, which may be slow or away.

use std::time::Duration;

use charter::RunId;
use commit::Record;
use control::reports::{Headline, Reports};
use futures::FutureExt;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

const MAX_SHOWN: usize = 8;
/// A report that was lost may be restored, so the store is asked again, ever less often.
const FIRST_REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(600);

pub struct Headlines {
    reports: Reports,
    known: Vec<Headline>,
    last_ended: Option<RunId>,
    due: Instant,
    rest: Duration,
    listing: Option<AbortOnDropHandle<Option<Vec<Headline>>>>,
}

impl Headlines {
    pub fn new(reports: Reports) -> Self {
        Self {
            reports,
            known: Vec::new(),
            last_ended: None,
            due: Instant::now(),
            rest: FIRST_REST,
            listing: None,
        }
    }

    /// What is known already, newest first. It never waits for the store.
    pub fn latest(&mut self, record: &Record) -> Vec<Headline> {
        if let Some(listed) = self.listing.as_mut().and_then(FutureExt::now_or_never) {
            self.listing = None;
            if let Ok(Some(headlines)) = listed {
                self.known = headlines.into_iter().take(MAX_SHOWN).collect();
                self.rest = LONGEST_REST.min(2 * self.rest);
            }
            self.due = Instant::now() + self.rest;
        }
        let last_ended = record.runs.iter().rfind(|run| run.outcome.is_some()).map(|run| run.id);
        if std::mem::replace(&mut self.last_ended, last_ended) != last_ended {
            (self.due, self.rest, self.listing) = (Instant::now(), FIRST_REST, None);
        }
        if self.listing.is_none() && self.due <= Instant::now() {
            let reports = self.reports.clone();
            self.listing =
                Some(AbortOnDropHandle::new(tokio::spawn(async move { reports.list().await.ok() })));
        }
        self.known.clone()
    }
}
