//! The ledger, and a coordinator's dealings with it, which both protocols share.

use std::{fmt, sync::Arc};

use commit::Record;

use super::{Broken, Flaw, promise::require};

pub const COORDINATORS: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ledger {
    /// Its sequence number stands for its revision.
    pub record: Arc<Record>,
    leader_revision: u64,
}

/// One coordinator's try at a term. A reply to an earlier one finds nobody waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Attempt {
    pub node: usize,
    number: u32,
}

/// A compare-and-swap of the record.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Write {
    pub attempt: Attempt,
    leader_revision: u64,
    record: Arc<Record>,
}

/// What one coordinator believes about its lead and the record.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leadership {
    pub attempt: Attempt,
    /// As it will be once the last write has succeeded.
    pub record: Arc<Record>,
    leader_revision: Option<u64>,
}

impl Ledger {
    pub fn new(record: Record) -> Self {
        Self { record: Arc::new(record), leader_revision: 0 }
    }

    /// Returns whether the write was accepted.
    pub fn write(&mut self, write: Write, flaw: Option<Flaw>) -> Result<bool, Broken> {
        let leads = write.leader_revision == self.leader_revision;
        let follows = write.record.sequence == self.record.sequence + 1;
        let accepted =
            (leads || flaw == Some(Flaw::NoLeaderFence)) && (follows || flaw == Some(Flaw::NoRevisionFence));
        if accepted {
            require(leads, Broken::DeposedWrote)?;
            self.record = write.record;
            return Ok(true);
        }
        Ok(flaw == Some(Flaw::MistakenWrite) && write.record == self.record)
    }
}

impl Leadership {
    pub fn new(node: usize) -> Self {
        Self { attempt: Attempt { node, number: 0 }, record: Arc::default(), leader_revision: None }
    }

    /// Real standbys wait for the leader's pulse to stop. Safety may not rest on that, so these do not.
    pub fn seize(&mut self, ledger: &mut Ledger) {
        ledger.leader_revision += 1;
        self.leader_revision = Some(ledger.leader_revision);
    }

    pub fn resign(&mut self) {
        self.abandon();
        self.leader_revision = None;
    }

    pub fn truly_leads(&self, ledger: &Ledger) -> bool {
        self.leader_revision == Some(ledger.leader_revision)
    }

    /// A real leader repeats a write whose call failed, until it has seen the record move on.
    pub fn has_given_up(&self, write: &Write) -> bool {
        write.attempt.number < self.attempt.number && write.record.sequence != self.record.sequence
    }

    fn abandon(&mut self) {
        self.attempt.number += 1;
        self.record = Arc::default();
    }

    /// Reads the record and asks for the next term, if this node believes that it leads.
    pub fn begin(&mut self, ledger: &Ledger) -> Option<Write> {
        self.abandon();
        self.record = ledger.record.clone();
        self.write(|record| record.term = record.term.next())
    }

    pub fn write(&mut self, change: impl FnOnce(&mut Record)) -> Option<Write> {
        let leader_revision = self.leader_revision?;
        let record = Arc::make_mut(&mut self.record);
        change(record);
        record.sequence += 1;
        Some(Write { attempt: self.attempt, leader_revision, record: self.record.clone() })
    }
}

impl fmt::Debug for Write {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Record { sequence, term, runs, serving, .. } = &*self.record;
        let committed = runs.last().map(|run| run.committed_step());
        let next = serving.next.as_ref().map(|next| (next.publication.version, next.phase));
        write!(f, "{:?}, #{sequence}, term {term}, {committed:?}, ", self.attempt)?;
        write!(f, "active {:?}, next {next:?}", serving.version())
    }
}
