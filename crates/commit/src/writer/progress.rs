//! For how long the calls that an embedder takes itself have been held up, wherever that is.

use std::{collections::BTreeSet, time::Duration};

/// It has a clock of its own, which its owner stops during work that is known to be long.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    now: Duration,
    calls: BTreeSet<Ticket>,
    issued: u64,
    /// No wait counts from before this.
    restarted_at: Duration,
    /// For how long there have been calls since the last answer or commit. Callers that give up early would otherwise
    /// hide a hang.
    fruitless: Duration,
    /// Nothing has shown that this embedder can use the role that it has.
    pub(super) is_untried: bool,
}

/// One call's place in a [`Progress`]. The oldest sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    since: Duration,
    number: u64,
}

impl Progress {
    pub(super) fn pass(&mut self, time: Duration) {
        self.now += time;
        self.fruitless += if self.calls.is_empty() { Duration::ZERO } else { time };
    }

    pub fn begin(&mut self) -> Ticket {
        self.issued += 1;
        let ticket = Ticket { since: self.now, number: self.issued };
        self.calls.insert(ticket);
        ticket
    }

    pub fn end(&mut self, ticket: Ticket) {
        assert!(self.calls.remove(&ticket), "a call has ended twice");
    }

    /// A call has been answered, or a commit has ended, even one whose callers have all left.
    pub fn on_progress(&mut self) {
        (self.fruitless, self.is_untried) = (Duration::ZERO, false);
    }

    /// Forgets the waits so far, which were for another writer.
    pub(super) fn restart(&mut self) {
        (self.restarted_at, self.fruitless) = (self.now, Duration::ZERO);
    }

    pub(super) fn stalled_for(&self) -> Duration {
        let wait_of = |oldest: &Ticket| self.fruitless.max(self.now - oldest.since.max(self.restarted_at));
        self.calls.first().map_or(Duration::ZERO, wait_of)
    }
}
