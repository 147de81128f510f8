//! The changes that wait for an entry, and how many of them one entry takes.
//!
//! A member is asked again as soon as it has replied, from the cursor at which that reply ends. So it embeds while the bank
//! writes, and a row waits for no entry but the one that is being written.

use std::collections::VecDeque;

use charter::Cursor;

use super::Offer;

/// A member is not asked about a version while so many of its offers wait, or so many rows.
const MOST_OFFERS: usize = 8;
const MOST_ROWS: usize = 8 * SHARE;
/// The most rows of one member's that an entry takes for the active version, give or take an offer. All backlogs
/// together get at least as many. Every fresh row waits while an entry is judged, so entries must be small.
pub const SHARE: usize = 32_768;
/// The backlogs' share grows by this many rows for each second since the last entry. On a slow store, that lengthens a
/// fresh row's wait only in proportion to what it is anyway.
pub const BACKLOG_ROWS_A_SECOND: f32 = 200_000.0;
pub const LARGEST_SHARE: usize = 4 * SHARE;
/// How many rows an entry takes from the backlogs while there are no fresh rows.
pub const IDLE_SHARE: usize = 8 * SHARE;
/// How many rows an entry judges that had to wait for their members to catch up, with fresh rows and without. Such a row
/// costs the leader about a third of what it did when it came, and a gateway nothing.
pub const DEFERRED_SHARE: usize = 8 * SHARE;
pub const IDLE_DEFERRED_SHARE: usize = 32 * SHARE;
/// A member may have this many more rows waiting for the next version than for the active one, and have no backlog.
pub const NO_BACKLOG: usize = 4096;

/// One member's offers for one version. Each begins where the one before it ends.
#[derive(Clone, Debug)]
pub struct Queue<C>(VecDeque<Offer<C>>);

impl<C> Default for Queue<C> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<C> Queue<C> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= MOST_OFFERS || self.rows() >= MOST_ROWS
    }

    pub fn rows(&self) -> usize {
        self.0.iter().map(|offer| offer.rows).sum()
    }

    pub fn end(&self) -> Option<&Cursor> {
        self.0.back().map(|offer| &offer.until)
    }

    pub fn push(&mut self, offer: Offer<C>) {
        self.0.push_back(offer);
    }

    /// Takes offers until it has this many `rows`. If the queue does not follow on from `since`, it is emptied instead.
    pub fn take(&mut self, since: &Cursor, rows: usize) -> Vec<Offer<C>> {
        if self.0.front().is_some_and(|first| first.since != *since) {
            self.0.clear();
        }
        let (mut taken, mut count) = (Vec::new(), 0);
        while let Some(offer) = self.0.pop_front_if(|_| count < rows) {
            count += offer.rows;
            taken.push(offer);
        }
        taken
    }
}
