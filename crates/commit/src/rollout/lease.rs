use std::time::Duration;

use charter::{Digest, Version};

use super::Registration;
use crate::{Moment, Phase, Record};

/// What one gateway knows about which version it may serve.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Lease {
    /// How long scoring outlives the ledger, and so how long a dead gateway can delay a roll-out.
    term: Duration,
    sequence: u64,
    active: Option<(Version, Digest)>,
    /// No client can see a later version than `active` before this moment.
    until: Option<Moment>,
    yielded_at: Option<u64>,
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
        Self { term, sequence: 0, active: None, until: None, yielded_at: None }
    }

    /// Whether a request that arrived at this moment may be answered from [`Self::version`].
    pub fn covers(&self, arrived: Moment) -> bool {
        Some(arrived) < self.until
    }

    /// The first moment that it does not cover.
    pub fn until(&self) -> Moment {
        self.until.unwrap_or_default()
    }

    pub fn remaining(&self, now: Moment) -> Duration {
        self.until().since(now)
    }

    pub fn version(&self) -> Option<Version> {
        self.active.map(|(version, _)| version)
    }

    /// Whether the last record was in a switch, so that each request needs word from after its arrival.
    pub fn is_yielded(&self) -> bool {
        self.yielded_at == Some(self.sequence)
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
        let was_yielded = self.is_yielded();
        self.sequence = record.sequence;
        self.active = active(record);
        if record.is_switching() {
            let confirmed = self.until.filter(|_| was_yielded);
            self.until = confirmed.max(Some(read.began));
            self.yielded_at = Some(record.sequence);
        } else {
            let term = self.term(record);
            self.until = self.until.max(Some(read.began)).max(read.renewed_at.map(|at| at + term));
        }
        Ok(())
    }

    /// A ledger restored from a backup may have forgotten a version that clients have seen. That is ruled out if there
    /// has been no restore since a moment when this lease, or the bank's store, showed no later version.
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
