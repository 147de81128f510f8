//! One check for each promise. The ledger checks its own fence, and the schedule that a run ends.

use std::hash::{Hash, Hasher};

use charter::{Digest, MemberSet, Step};
use commit::Commit;

use super::{Ending, Lie, Shape, Training};
use crate::simulator::{Broken, promise::require};

/// A digest, with its length and a step or a tag beside it.
const ENTRY_BYTES: usize = 48;
/// How many commit groups a machine may remember on either side of the ledger's last.
const GROUPS: usize = 4;

impl Training {
    pub(super) fn check_commit(&self, before: Step) -> Result<(), Broken> {
        let step = self.committed_step();
        require(step >= before, Broken::StepFell { from: before, to: step })?;
        let Some(commit) = self.run().commits.last().filter(|_| step > before) else { return Ok(()) };
        let excused = self.liar.filter(|liar| liar.lie == Lie::StoresNothing).map(|liar| liar.member.index());
        let mut stores = self.stores.iter().zip(checkpoints(commit)).enumerate();
        let durable = stores.all(|(index, (store, digest))| {
            store.was_durable.contains(&(step, digest)) || Some(index) == excused
        });
        require(durable, Broken::NotDurable { step })
    }

    pub(super) fn check_terms(&self) -> Result<(), Broken> {
        match self.coordinators.each_ref().map(|node| node.taken_term()) {
            [Some(term), Some(other)] if term == other => Err(Broken::SharedTerm { term }),
            _ => Ok(()),
        }
    }

    pub(super) fn check_collection(&self, step: Step) -> Result<(), Broken> {
        require(
            self.run().commits.first().is_some_and(|oldest| step < oldest.step),
            Broken::Collected { step },
        )
    }

    pub(super) fn check_ending(&self, ending: Ending) -> Result<(), Broken> {
        self.check_weights()?;
        match ending {
            Ending::Finished => require(self.committed_step() == self.shape.last_step, Broken::Stuck),
            Ending::Halted { named } => self.check_blame(named),
        }
    }

    fn check_weights(&self) -> Result<(), Broken> {
        let fault_free = self.shape.fault_free();
        self.run().commits.iter().try_for_each(|commit| {
            let expected = fault_free[commit.step.0 as usize - 1].iter().copied();
            require(checkpoints(commit).eq(expected), Broken::WrongWeights { step: commit.step })
        })
    }

    /// Only the bank's transcripts can tell a liar from those it misled. If they may be lost, the
    /// liar need only be among those named.
    fn check_blame(&self, named: MemberSet) -> Result<(), Broken> {
        let may_be_vague = self.stores[self.bank_store()].was_damaged
            && self.liar.is_some_and(|liar| liar.lie == Lie::OtherEmbeddingsOnRecompute);
        let liar = self.liar.map(|liar| liar.member);
        let just = liar.is_some_and(|liar| named.contains(liar)) && (named.len() == 1 || may_be_vague);
        require(just, Broken::WrongBlame { named, liar })
    }
}

/// Neither bound depends on the length of the run.
impl Shape {
    pub(super) fn check_coordinator_memory(&self, machine: &impl Hash) -> Result<(), Broken> {
        let for_each_party = 2 * 2 * GROUPS + self.commit_steps as usize + 4 * self.batches + 4;
        check_memory(machine, (self.members + 1) * for_each_party)
    }

    pub(super) fn check_trainer_memory(&self, machine: &impl Hash) -> Result<(), Broken> {
        check_memory(machine, GROUPS + 4 * self.batches + 4)
    }
}

fn checkpoints(commit: &Commit) -> impl Iterator<Item = Digest> {
    commit.towers.iter().copied().chain([commit.heads])
}

fn check_memory(machine: &impl Hash, entries: usize) -> Result<(), Broken> {
    let mut scales = Scales(0);
    machine.hash(&mut scales);
    let (bytes, bound_bytes) = (scales.0, entries * ENTRY_BYTES);
    require(bytes <= bound_bytes, Broken::Unbounded { bytes, bound_bytes })
}

/// Hashing visits every private field, so counting the bytes hashed weighs a machine from outside.
struct Scales(usize);

impl Hasher for Scales {
    fn write(&mut self, bytes: &[u8]) {
        self.0 += bytes.len();
    }

    fn finish(&self) -> u64 {
        self.0 as u64
    }
}
