//! One term of training.
//!
//! A trainer sends its embeddings for a step, batch by batch, and repeats them until it has their
//! gradients. The coordinator only ever answers. So messages may be lost, repeated or reordered,
//! and a step costs one round trip.
//!
//! At the end of each commit group everyone stores a checkpoint and carries on. When all are
//! durable, the coordinator writes one [`crate::Commit`] to the ledger. Any failure ends the term, and the
//! next starts from [`resume_point`].

mod coordinator;
mod recovery;
mod trainer;

use bytes::Bytes;
use charter::{Digest, MemberId, MemberSet, Row, RunId, Step, Term};
use model::{Layout, Plan};

pub use coordinator::{Coordinator, CoordinatorAction, TrainableHeads};
pub use recovery::{Transcript, resume_point};
pub use trainer::{TrainableTowers, Trainer, TrainerAction};

/// How many commit groups training may run ahead of the ledger before it waits.
pub const UNCOMMITTED_GROUPS: usize = 4;

/// What all parties to a term agree on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Course {
    pub run: RunId,
    pub term: Term,
    pub last_step: Step,
    pub commit_steps: u64,
}

impl Course {
    pub fn new(run: RunId, term: Term, plan: &Plan) -> Self {
        Self { run, term, last_step: Step(plan.steps), commit_steps: plan.commit_steps }
    }

    fn ends_group(&self, step: Step) -> bool {
        step.0.is_multiple_of(self.commit_steps) || step == self.last_step
    }

    fn stamp<T>(&self, step: Step, body: T) -> Message<T> {
        Message { run: self.run, term: self.term, step, body }
    }

    fn owns<T>(&self, message: &Message<T>) -> bool {
        (message.run, message.term) == (self.run, self.term)
    }
}

/// The rows in one batch of a step. Each party works them out alone, from the seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Rows {
    pub digest: Digest,
    pub count: usize,
}

impl Rows {
    /// Cuts a step's rows into batches.
    pub fn cut(rows: &[Row], batch_rows: usize) -> Vec<Self> {
        let batch = |rows: &[Row]| {
            let bytes: Vec<_> = rows.iter().map(|row| row.0.to_le_bytes()).collect();
            Self { digest: Digest::of(bytes.as_flattened()), count: rows.len() }
        };
        rows.chunks(batch_rows).map(batch).collect()
    }

    /// Room for a step's batches, one round of repeats, and the news of commits.
    pub fn queue_bound(plan: &Plan) -> usize {
        2 * plan.step_rows.div_ceil(plan.batch_rows) + 64
    }
}

/// Bytes for each row, in each direction, for one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Widths {
    pub embedding_bytes: usize,
    pub gradient_bytes: usize,
}

impl Widths {
    pub fn of(layout: &Layout, member: MemberId) -> Self {
        Self {
            embedding_bytes: layout.embedding_bytes(member),
            gradient_bytes: layout.gradient_bytes(member),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Message<T> {
    pub run: RunId,
    pub term: Term,
    pub step: Step,
    pub body: T,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum FromTrainer {
    Embeddings(Batch),
    /// The checkpoint for this step is durable.
    Stored(Digest),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ToTrainer {
    Gradients(Batch),
    /// This step is committed, and the ledger no longer names any checkpoint below `floor`.
    Committed {
        floor: Step,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Batch {
    pub index: u32,
    pub rows: Digest,
    pub values: Bytes,
}

impl Batch {
    /// Cuts one step's values into its batches.
    fn cut(mut values: Bytes, batches: &[Rows], row_bytes: usize) -> Vec<Self> {
        let cut = |(index, rows): (u32, &Rows)| Self {
            index,
            rows: rows.digest,
            values: values.split_to(rows.count * row_bytes),
        };
        (0..).zip(batches).map(cut).collect()
    }
}

/// One step's batches from one sender, in whatever order they come.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Slots {
    values: Vec<Option<Bytes>>,
    empty: usize,
}

impl Slots {
    fn new(batches: usize) -> Self {
        Self { values: vec![None; batches], empty: batches }
    }

    fn fill(&mut self, batch: Batch, expected: &[Rows], row_bytes: usize) -> Result<(), Breach> {
        let rows = expected.get(batch.index as usize).filter(|rows| rows.digest == batch.rows);
        if rows.ok_or(Breach::WrongRows)?.count * row_bytes != batch.values.len() {
            return Err(Breach::WrongShape);
        }
        match &mut self.values[batch.index as usize] {
            Some(first) if *first == batch.values => {}
            Some(_) => return Err(Breach::ChangedRepeat),
            slot => {
                *slot = Some(batch.values);
                self.empty -= 1;
            }
        }
        Ok(())
    }

    fn joined(&self) -> Vec<u8> {
        self.values.iter().flatten().map(|values| &values[..]).collect::<Vec<_>>().concat()
    }
}

/// Something that no honest party sends, whatever has crashed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Breach {
    #[error("sent a batch for other rows than the step's")]
    WrongRows,
    #[error("sent a batch of the wrong shape")]
    WrongShape,
    #[error("repeated a message with different contents")]
    ChangedRepeat,
    #[error("spoke of a step that training has not reached")]
    Premature,
}

/// Why a run cannot go on.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Halt {
    Breach {
        member: MemberId,
        step: Step,
        breach: Breach,
    },
    /// Recomputing a committed step gave other digests than the ledger's, for these members or, if
    /// there are none, for the heads. A liar's embeddings soon change everyone's, so compare
    /// each group's [`Transcript`] with earlier terms' too. The first to differ may be long before `step`.
    Diverged {
        step: Step,
        suspects: MemberSet,
    },
}

fn differing(ours: &[Digest], theirs: &[Digest]) -> MemberSet {
    (0..).map(MemberId).zip(ours.iter().zip(theirs)).filter(|(_, (a, b))| a != b).map(|(m, _)| m).collect()
}
