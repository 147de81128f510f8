use std::time::Duration;

use charter::{Digest, Version};

use super::Registration;
use crate::{Moment, Record};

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

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the ledger is behind what this gateway has already seen, or has forked from it")]
pub struct StaleLedger;

impl Lease {
    /// It covers nothing until the ledger has been read.
    pub fn new(term: Duration) -> Self {
        Self { term, sequence: 0, active: None, until: None, yielded_at: None }
    }

    /// Whether a request that arrived at this moment may be answered from [`Self::version`].
    pub fn covers(&self, arrived: Moment) -> bool {
        Some(arrived) < self.until
    }

    pub fn remaining(&self, now: Moment) -> Duration {
        self.until.unwrap_or_default().since(now)
    }

    pub fn version(&self) -> Option<Version> {
        self.active.map(|(version, _)| version)
    }

    /// What the gateway must write to the ledger to renew this lease.
    pub fn registration(&self, ready: Option<Version>) -> Registration {
        Registration { lease: self.term, ready, yielded_at: self.yielded_at }
    }

    /// Takes in a read of the record that began at `read_at`. If a write of this gateway's
    /// presence succeeded before that read, `renewed_at` is when the write began.
    pub fn observe(
        &mut self,
        record: &Record,
        read_at: Moment,
        renewed_at: Option<Moment>,
    ) -> Result<(), StaleLedger> {
        let active = active(record);
        let continues = record.serving.version() > self.version() || active == self.active;
        if record.sequence < self.sequence || !continues {
            return Err(StaleLedger);
        }
        self.sequence = record.sequence;
        self.active = active;
        if record.is_switching() {
            self.until = Some(read_at);
            self.yielded_at = Some(record.sequence);
        } else {
            self.until = self.until.max(Some(read_at)).max(renewed_at.map(|at| at + self.term));
        }
        Ok(())
    }
}

fn active(record: &Record) -> Option<(Version, Digest)> {
    record.serving.active.as_ref().map(|active| (active.version, active.manifest.contents.digest()))
}
