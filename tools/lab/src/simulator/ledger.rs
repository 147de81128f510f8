//! The ledger, and a coordinator's dealings with it, which both protocols share.

use std::{fmt, sync::Arc};

use commit::Record;

use super::{Broken, Flaw, promise::require};

pub const COORDINATORS: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ledger {
    pub record: Arc<Record>,
    /// Each key counts its own revisions, so that a restored ledger very often gives one out again.
    record_revision: u64,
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
    /// The ledger as its leader last read or wrote it.
    over: Ledger,
    record: Arc<Record>,
}

/// What one coordinator believes about its lead and the record.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Leadership {
    pub attempt: Attempt,
    /// As it will be once the last write has succeeded.
    pub record: Arc<Record>,
    record_revision: u64,
    leader_revision: Option<u64>,
}

impl Ledger {
    pub fn new(record: Record) -> Self {
        Self { record: Arc::new(record), record_revision: 0, leader_revision: 0 }
    }

    pub fn put(&mut self, record: Arc<Record>) {
        self.record = record;
        self.record_revision += 1;
    }

    /// Returns whether the write was accepted.
    pub fn write(&mut self, write: Write, flaw: Option<Flaw>) -> Result<bool, Broken> {
        let leads = write.over.leader_revision == self.leader_revision;
        let follows = write.over.record_revision == self.record_revision
            && (write.over.record == self.record || flaw == Some(Flaw::NoValueFence));
        let accepted =
            (leads || flaw == Some(Flaw::NoLeaderFence)) && (follows || flaw == Some(Flaw::NoRevisionFence));
        if accepted {
            require(leads, Broken::DeposedWrote)?;
            self.put(write.record);
            return Ok(true);
        }
        Ok(flaw == Some(Flaw::MistakenWrite) && write.record == self.record)
    }
}

impl Leadership {
    pub fn new(node: usize) -> Self {
        let attempt = Attempt { node, number: 0 };
        Self { attempt, record: Arc::default(), record_revision: 0, leader_revision: None }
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

    fn abandon(&mut self) {
        self.attempt.number += 1;
        (self.record, self.record_revision) = Default::default();
    }

    /// Reads the record and asks for the next term, if this node believes that it leads.
    pub fn begin(&mut self, ledger: &Ledger) -> Option<Write> {
        self.abandon();
        (self.record, self.record_revision) = (ledger.record.clone(), ledger.record_revision);
        self.write(|record| record.term = record.term.next())
    }

    pub fn write(&mut self, change: impl FnOnce(&mut Record)) -> Option<Write> {
        let leader_revision = self.leader_revision?;
        let over =
            Ledger { record: self.record.clone(), record_revision: self.record_revision, leader_revision };
        self.record_revision += 1;
        let record = Arc::make_mut(&mut self.record);
        change(record);
        record.sequence += 1;
        Some(Write { attempt: self.attempt, over, record: self.record.clone() })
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
