//! How many more customers the bank may add to the served version, or erase from it.
//!
//! A version takes the bank's log in order, so a submission that it has no room for would hold up every later one.
//! The intake therefore refuses it. Additions may use only three quarters of the room, which keeps the rest for erasures.
//!
//! Other submissions may reach the log first, also through another embedder. So a count holds only until the log has
//! grown by as many entries as would surely leave room, and a submission that comes later than that is counted again.

use std::{collections::HashMap, sync::Arc};

use anyhow::{Context, Result};
use charter::{CustomerKey, Digest, SignedVersion};
use cluster::on_own_thread;
use data::Roster;
use tokio::sync::Mutex;
use updates::{ENTRY_ROWS, Entry, Submission};

use super::{Home, roster_changes::MAX_ROSTER_CHANGES};

const MAX_WITH_ADDITIONS: usize = MAX_ROSTER_CHANGES / 4 * 3;
/// A rough count will do if it holds for this many entries.
const AMPLE_ENTRIES: usize = 64;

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
    tally: Arc<Mutex<Tally>>,
}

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
    /// The last position after which there is sure to be room for this submission. It fails with [`NoRoom`], or
    /// because the changes so far cannot be counted.
    pub async fn lasts_through(
        &self,
        home: &Arc<Home>,
        version: &SignedVersion,
        submission: &Submission,
    ) -> Result<u64> {
        // Nothing need be counted while there would be room even if every row in the log were a change.
        let (head, rows) = (home.log.head(), home.log.customers().await.noted + submission.rows());
        let spare = MAX_WITH_ADDITIONS.saturating_sub(rows) / ENTRY_ROWS;
        if spare >= AMPLE_ENTRIES {
            return Ok(head + spare as u64);
        }
        let (home, version) = (home.clone(), version.clone());
        let (entries, tally) = (Vec::from_iter(submission.entries().cloned()), self.tally.clone());
        on_own_thread(async move {
            let (mut tally, (sealed, roster)) =
                (tally.lock().await, home.versions.with_roster(&version).await?);
            let head = home.log.head();
            if tally.manifest != version.manifest || tally.through > head.max(sealed.start) {
                *tally = Tally { manifest: version.manifest, through: sealed.start, ..Tally::default() };
            }
            while tally.through < head {
                let segment = home.log.segment(tally.through + 1).await?.context("the log ends early")?;
                segment.entries().iter().for_each(|entry| tally.note(&roster, entry));
                tally.through = segment.last();
            }
            let needed = entries.iter().map(|entry| tally.changed_by(&roster, entry).count()).sum();
            let adds = needed > 0 && entries.iter().any(Entry::has_rows);
            let room =
                if adds { MAX_WITH_ADDITIONS } else { MAX_ROSTER_CHANGES }.saturating_sub(tally.changes);
            let spare = room.checked_sub(needed).ok_or(NoRoom { room, needed })? / ENTRY_ROWS;
            Ok(tally.through + spare as u64)
        })
        .await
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
