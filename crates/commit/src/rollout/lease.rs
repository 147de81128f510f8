use std::{borrow::Cow, time::Duration};

use charter::{Digest, Version};

use super::{
    Registration,
    votes::{Ballot, Begun, Vote, Voter},
};
use crate::{Moment, Phase, Record};

/// What one gateway knows about which version it may serve.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Lease {
    /// How long scoring outlives the ledger, and so how long a dead gateway can delay a roll-out.
    term: Duration,
    sequence: u64,
    active: Option<(Version, Digest)>,
    /// The ledger has no later version than `active` before this moment.
    until: Option<Moment>,
    yielded_at: Option<u64>,
    is_yielded: bool,
    /// The count of votes, in a switch that has voters. Its next version may be served before the ledger has it.
    ballot: Option<Ballot>,
    /// The last version that the votes began, and when they were counted.
    begun: Option<(Begun, Moment)>,
}

/// When a read of the record was made, by the gateway's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Reading {
    pub began: Moment,
    /// The ledger was not restored from a backup between this moment and its answer.
    pub unbroken_since: Moment,
    /// If a write of this gateway's registration succeeded before the read, when that write began.
    pub renewed_at: Option<Moment>,
}

/// The newest copy of the record that the bank's store held at some time after `asked`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct StoredCopy {
    pub record: Record,
    pub asked: Moment,
}

/// Why a read of the record was not believed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Disbelief {
    #[error("the ledger is behind what this gateway has already seen, or has forked from it")]
    BehindGateway,
    #[error("the ledger may have been restored from a backup, and must be compared with the bank's store")]
    NeedsCopy,
    #[error("the ledger is behind the copy in the bank's store")]
    BehindCopy,
    #[error("the next version may already have been served, and the switch to it has yet to be finished")]
    InDoubt,
}

impl Lease {
    /// A new lease lets no request be answered until the ledger has been read.
    pub fn new(term: Duration) -> Self {
        Self {
            term,
            sequence: 0,
            active: None,
            until: None,
            yielded_at: None,
            is_yielded: false,
            ballot: None,
            begun: None,
        }
    }

    /// Whether a request that arrived at this moment may be answered from [`Self::version`].
    pub fn covers(&self, arrived: Moment) -> bool {
        arrived < self.until()
    }

    /// The first moment that the lease does not cover.
    pub fn until(&self) -> Moment {
        self.ballot.as_ref().map_or(self.until.unwrap_or_default(), Ballot::until)
    }

    pub fn version(&self) -> Option<Version> {
        self.active.map(|(version, _)| version)
    }

    /// Whether the last record was in a switch, so that each request needs word from after its arrival.
    pub fn is_yielded(&self) -> bool {
        self.is_yielded
    }

    pub fn ballot(&self) -> Option<&Ballot> {
        self.ballot.as_ref()
    }

    /// Takes in a mirror's answer to a question that was `sent` then. If that begins the next version, this returns what
    /// to [observe](Self::observe) next.
    pub fn on_vote(
        &mut self,
        voter: &Voter,
        sent: Moment,
        vote: Vote,
        now: Moment,
    ) -> Option<(Begun, Record, Reading)> {
        let ballot = self.ballot.as_mut()?;
        ballot.on_vote(voter, sent, vote);
        let (begun, record, read) = ballot.outcome()?;
        self.begun = Some((begun.clone(), now));
        Some((begun, record, Reading { unbroken_since: Moment::default(), ..read }))
    }

    /// The record to [observe](Self::observe), with the activation added if the votes are ahead of the ledger. `None`
    /// if the read `began` before the votes were counted, and has been overtaken by them.
    pub fn in_light_of_the_votes<'a>(&self, record: &'a Record, began: Moment) -> Option<Cow<'a, Record>> {
        match self.begun.as_ref().filter(|(begun, _)| begun.is_of(record)) {
            Some((begun, _)) if record.phase() == Some(Phase::Decided) => {
                Some(Cow::Owned(begun.activate(record)))
            }
            Some(&(_, counted)) if began < counted => None,
            _ => Some(Cow::Borrowed(record)),
        }
    }

    /// Covers no request until the ledger has been read again, and compared with the bank's store.
    pub fn forfeit(&mut self) {
        (self.until, self.ballot) = (None, None);
    }

    /// How long a renewal lasts under this record.
    pub fn term(&self, record: &Record) -> Duration {
        record.serving.longest_lease.map_or(self.term, |longest| longest.min(self.term))
    }

    /// Whether this record has an earlier version active than the last one accepted, or another under its number.
    pub fn has_passed(&self, record: &Record) -> bool {
        record.serving.version() <= self.version() && active(record) != self.active
    }

    /// What the gateway must write to the ledger to renew this lease, after [`Registration::sent_at`].
    pub fn registration(&self, ready: Option<Version>) -> Registration {
        Registration { lease: self.term, ready, yielded_at: self.yielded_at, sent: Duration::ZERO }
    }

    /// Takes in a read of the record. Pass a `copy` after [`Disbelief::NeedsCopy`].
    pub fn observe(
        &mut self,
        record: &Record,
        read: Reading,
        copy: Option<&StoredCopy>,
    ) -> Result<(), Disbelief> {
        self.rule_out_a_restore(record, read.unbroken_since, copy)?;
        if Some(record.sequence) < self.yielded_at || self.has_passed(record) {
            return Err(Disbelief::BehindGateway);
        }
        let was_yielded = std::mem::replace(&mut self.is_yielded, record.is_switching());
        let (term, ballot) = (self.term(record), self.ballot.take());
        self.sequence = record.sequence;
        self.active = active(record);
        if record.is_switching() {
            let confirmed = self.until.filter(|_| was_yielded);
            self.until = confirmed.max(Some(read.began));
            self.yielded_at = Some(record.sequence);
            self.ballot = Ballot::after(ballot, record, read, term);
        } else {
            self.until = self.until.max(Some(read.began)).max(read.renewed_at.map(|at| at + term));
        }
        Ok(())
    }

    /// A ledger restored from a backup may have forgotten a version that clients have seen. That is ruled out if there
    /// has been no restore since a moment when this lease, or the bank's store, showed no later version. The votes do not
    /// count for that, since they say nothing of a decision that is about to close them.
    ///
    /// The store also judges a record that is older than the last one read. If the store lacks the lost writes too, no
    /// repair will bring them back, so the gateway goes on without them, as it would after a restart.
    fn rule_out_a_restore(
        &self,
        record: &Record,
        unbroken_since: Moment,
        copy: Option<&StoredCopy>,
    ) -> Result<(), Disbelief> {
        if Some(unbroken_since) <= self.until && record.sequence >= self.sequence {
            return Ok(());
        }
        let copy = &copy.filter(|copy| unbroken_since <= copy.asked).ok_or(Disbelief::NeedsCopy)?.record;
        if record.is_behind(copy) {
            return Err(Disbelief::BehindCopy);
        }
        // The activation may have been the last write, which is the one that the copy can lack.
        if copy.phase() == Some(Phase::Decided) && record.serving.version() == copy.serving.version() {
            return Err(Disbelief::InDoubt);
        }
        Ok(())
    }
}

fn active(record: &Record) -> Option<(Version, Digest)> {
    record.serving.active.as_ref().map(|active| (active.version, active.manifest.contents.digest()))
}
