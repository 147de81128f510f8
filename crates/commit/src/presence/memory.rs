//! Whether an embedder's memory of the ledger agrees with what the gateway has read.
//!
//! If the ledger and the bank's store both come back from old backups, only the members know of the versions
//! since. So each reply says how far its member remembers the ledger to have got, and a member that
//! remembers more than the gateway has read is not present. One that lies about it harms only itself.
//!
//! The exception is a member that has signed no later version. What it remembers is then only a run's commits, as when
//! its backup was made a moment after the bank's. That halts the run, but the served version is still the latest.

use std::time::Duration;

use charter::Version;

use super::{LedgerRead, Reply};
use crate::{Link, Moment};

#[derive(Default)]
pub struct Memory {
    /// What the embedder last said that it remembers.
    head: Link,
    highest_signed: Option<Version>,
    /// When the latest ping with this answer was sent.
    asked: Moment,
    /// When the first such answer came. Any read of the ledger that begins later must find this head.
    first_heard: Option<Moment>,
    /// When the last ping was sent whose reply remembered nothing that the gateway's ledger lacks.
    last_agreed: Option<Moment>,
}

impl Memory {
    pub fn hear(&mut self, reply: &Reply, now: Moment) {
        // Pings are more frequent than reads, so repeating a head must not make it new again.
        let is_the_same = (reply.head, reply.highest_signed) == (self.head, self.highest_signed);
        self.first_heard = self.first_heard.filter(|_| is_the_same).or(Some(now));
        (self.head, self.highest_signed, self.asked) = (reply.head, reply.highest_signed, reply.sent);
    }

    pub fn compare_with(&mut self, ledger: &LedgerRead) {
        let knows_no_later_version = self.highest_signed.is_some() && self.highest_signed <= ledger.version;
        if knows_no_later_version || ledger.chain.extends(self.head).is_ok() {
            self.last_agreed = Some(self.asked);
        } else if Some(ledger.began) > self.first_heard {
            self.last_agreed = None;
        }
    }

    /// A member may rightly be ahead of a gateway that cannot reach the ledger. Its earlier agreement then
    /// holds for as long as a lease does, since no other version can become active in that time.
    pub fn agrees_with_ledger(&self, lease: Duration, now: Moment) -> bool {
        self.last_agreed.is_some_and(|asked| now.since(asked) < lease)
    }

    /// Whether it disagreed when it last replied, and no read since has found what it remembers.
    pub fn has_disowned(&self, lease: Duration) -> bool {
        !self.agrees_with_ledger(lease, self.asked)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_that_is_ahead_disputes_only_a_read_that_began_after_it_said_so() {
        let (mut memory, at) = (Memory::default(), |ms| Moment(Duration::from_millis(ms)));
        let mut agrees = |height, now, read_began| {
            let head = Link { height, ..Link::default() };
            memory.hear(&Reply { sent: at(now), head, ..Reply::default() }, at(now));
            memory.compare_with(&LedgerRead { began: at(read_began), ..LedgerRead::default() });
            memory.agrees_with_ledger(Duration::MAX, at(now))
        };
        assert!(agrees(0, 10, 5) && agrees(1, 20, 5));
        assert!(!agrees(1, 30, 21));
    }

    #[test]
    fn a_member_that_is_ahead_disputes_the_ledger_unless_it_has_signed_no_later_version() {
        let at = |ms| Moment(Duration::from_millis(ms));
        let agrees = |highest_signed: Option<u64>| {
            let (mut memory, head) = (Memory::default(), Link { height: 9, ..Link::default() });
            memory.hear(
                &Reply { head, highest_signed: highest_signed.map(Version), ..Reply::default() },
                at(1),
            );
            memory.compare_with(&LedgerRead { version: Some(Version(2)), began: at(2), ..<_>::default() });
            memory.agrees_with_ledger(Duration::MAX, at(3))
        };
        assert_eq!([Some(2), Some(3), None].map(agrees), [true, false, false]);
    }
}
