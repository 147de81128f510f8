//! Whether an embedder's memory of the ledger agrees with what the gateway has read.
//!
//! If the ledger and the bank's store both come back from old backups, only the members know of the versions
//! since. So each reply says how far its member remembers the ledger to have got, and a member that
//! remembers more than the gateway has read is not present. One that lies about it harms only itself.

use std::time::Duration;

use super::{LedgerRead, Reply};
use crate::{Link, Moment};

#[derive(Default)]
pub struct Memory {
    /// What the embedder last said that it remembers.
    head: Link,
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
        self.first_heard = self.first_heard.filter(|_| reply.head == self.head).or(Some(now));
        (self.head, self.asked) = (reply.head, reply.sent);
    }

    pub fn compare_with(&mut self, ledger: &LedgerRead) {
        if ledger.chain.extends(self.head).is_ok() {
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
}
