//! How many more customers the bank may add to the served version, or erase from it.
//!
//! A version takes the bank's log in order, so a submission that it has no room for would hold up every later one.
//! The intake therefore refuses it. Additions may use only three quarters of the room, which keeps the rest for erasures.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use anyhow::{Context, Result};
use charter::{CustomerKey, Digest, SignedVersion};
use cluster::on_own_thread;
use data::Roster;
use tokio::sync::Mutex;
use updates::{Entry, Submission};

use super::{Home, roster_changes::MAX_ROSTER_CHANGES};

const MAX_WITH_ADDITIONS: usize = MAX_ROSTER_CHANGES / 4 * 3;

#[derive(Debug, thiserror::Error)]
#[error(
    "the served version has room for {room} more of these additions or erasures, and this submission has {needed}; \
     nothing of it was taken. Bring the bank's table up to date with its customers, run `refresh`, and send it again"
)]
pub struct NoRoom {
    room: usize,
    needed: usize,
}

#[derive(Default)]
pub struct Headroom {
    /// The roster changes that may be in the submissions on their way to the log.
    reserved: Arc<AtomicUsize>,
    tally: Arc<Mutex<Tally>>,
}

/// Hold it until the submission is in the log.
pub struct Reservation(Arc<AtomicUsize>, usize);

/// The roster changes that one version makes of the log, up to a position.
#[derive(Default)]
struct Tally {
    manifest: Digest,
    through: u64,
    changes: usize,
    /// Whether each customer who is in a change is now on the roster.
    is_listed: HashMap<CustomerKey, bool>,
}

impl Headroom {
    /// Fails with [`NoRoom`], or because the changes so far cannot be counted.
    pub async fn reserve(
        &self,
        home: &Arc<Home>,
        version: &SignedVersion,
        submission: &Submission,
    ) -> Result<Reservation> {
        // Nothing need be counted while there would be room even if every row in the log were a change.
        let whole = Reservation::new(&self.reserved, submission.rows());
        if self.reserved.load(SeqCst) + home.log.customers().await.noted <= MAX_WITH_ADDITIONS {
            return Ok(whole);
        }
        drop(whole);
        let (home, version, reserved) = (home.clone(), version.clone(), self.reserved.clone());
        let (entries, tally) = (Vec::from_iter(submission.entries().cloned()), self.tally.clone());
        on_own_thread(async move {
            let (mut tally, (sealed, roster)) =
                (tally.lock().await, home.versions.with_roster(&version).await?);
            let (on_the_way, head) = (reserved.load(SeqCst), home.log.head());
            if tally.manifest != version.manifest || tally.through > head.max(sealed.start) {
                *tally = Tally { manifest: version.manifest, through: sealed.start, ..Tally::default() };
            }
            while tally.through < head {
                let segment = home.log.segment(tally.through + 1).await?.context("the log ends early")?;
                segment.entries().iter().for_each(|entry| tally.note(&roster, entry));
                tally.through = segment.last();
            }
            let needed = entries.iter().map(|entry| tally.changed_by(&roster, entry).count()).sum();
            let most =
                if entries.iter().any(Entry::has_rows) { MAX_WITH_ADDITIONS } else { MAX_ROSTER_CHANGES };
            let room = most.saturating_sub(tally.changes + on_the_way);
            if needed > room {
                Err(NoRoom { room, needed }.into())
            } else {
                Ok(Reservation::new(&reserved, needed))
            }
        })
        .await
    }
}

impl Reservation {
    fn new(reserved: &Arc<AtomicUsize>, changes: usize) -> Self {
        reserved.fetch_add(changes, SeqCst);
        Self(reserved.clone(), changes)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, SeqCst);
    }
}

impl Tally {
    fn changed_by(&self, roster: &Roster, entry: &Entry) -> impl Iterator<Item = CustomerKey> {
        let is_listed = |key: &CustomerKey| {
            self.is_listed.get(key).copied().unwrap_or_else(|| roster.row_of_key(key).is_some())
        };
        entry.keys().filter(move |key| is_listed(key) == entry.erases)
    }

    fn note(&mut self, roster: &Roster, entry: &Entry) {
        if entry.position > self.through {
            let changed = Vec::from_iter(self.changed_by(roster, entry));
            self.changes += changed.len();
            self.is_listed.extend(changed.into_iter().map(|key| (key, !entry.erases)));
        }
    }
}
