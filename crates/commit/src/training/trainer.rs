use std::collections::BTreeMap;

use bytes::Bytes;
use charter::{Digest, Step};

use super::{
    Batch, Breach, Course, FromTrainer, Message, Rows, Slots, ToTrainer, UNCOMMITTED_GROUPS, Widths,
};

/// A member's half of the mathematics. It must be deterministic.
pub trait TrainableTowers {
    /// The batches of the update from `step`, and their embeddings end to end.
    fn forward(&mut self, step: Step) -> (Vec<Rows>, Bytes);
    /// Updates the weights, given the gradients of the last `forward`.
    fn backward(&mut self, gradients: &[u8]);
    fn checkpoint(&self) -> Bytes;
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum TrainerAction {
    Send(Message<FromTrainer>),
    /// Make this durable, and only then call [`Trainer::stored`].
    Store {
        step: Step,
        checkpoint: Bytes,
    },
    Discard {
        below: Step,
    },
}

/// One member's side of a term.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Trainer<T> {
    course: Course,
    widths: Widths,
    towers: T,
    step: Step,
    rows: Vec<Rows>,
    embeddings: Vec<Batch>,
    gradients: Slots,
    uncommitted: BTreeMap<Step, Digest>,
}

impl<T: TrainableTowers> Trainer<T> {
    /// `towers` must hold the weights of `step`.
    pub fn resume(course: Course, widths: Widths, towers: T, step: Step) -> (Self, Vec<TrainerAction>) {
        let mut trainer = Self {
            course,
            widths,
            towers,
            step,
            rows: Vec::new(),
            embeddings: Vec::new(),
            gradients: Slots::new(0),
            uncommitted: BTreeMap::new(),
        };
        let actions = trainer.begin_step();
        (trainer, actions)
    }

    pub fn receive(&mut self, message: Message<ToTrainer>) -> Result<Vec<TrainerAction>, Breach> {
        if !self.course.owns(&message) {
            return Ok(Vec::new());
        }
        match message.body {
            ToTrainer::Committed { floor } => {
                self.uncommitted.retain(|&step, _| step > message.step);
                Ok(vec![TrainerAction::Discard { below: floor }])
            }
            ToTrainer::Gradients(_) if message.step < self.step => Ok(Vec::new()),
            ToTrainer::Gradients(_) if message.step > self.step => Err(Breach::Premature),
            ToTrainer::Gradients(batch) => {
                self.gradients.fill(batch, &self.rows, self.widths.gradient_bytes)?;
                Ok(if self.gradients.empty == 0 { self.finish_step() } else { Vec::new() })
            }
        }
    }

    pub fn stored(&mut self, step: Step, checkpoint: Digest) -> Vec<TrainerAction> {
        self.uncommitted.insert(step, checkpoint);
        // The coordinator would not have come this far without committing the oldest. The news was lost.
        if self.uncommitted.len() > UNCOMMITTED_GROUPS {
            self.uncommitted.pop_first();
        }
        vec![self.send(step, FromTrainer::Stored(checkpoint))]
    }

    /// Everything that the coordinator has not answered. Call it after a silence.
    pub fn repeat(&self) -> Vec<TrainerAction> {
        let stored =
            self.uncommitted.iter().map(|(&step, &digest)| self.send(step, FromTrainer::Stored(digest)));
        stored.chain(self.unanswered()).collect()
    }

    fn finish_step(&mut self) -> Vec<TrainerAction> {
        self.towers.backward(&self.gradients.joined());
        self.step = self.step.next();
        let store = self
            .course
            .ends_group(self.step)
            .then(|| TrainerAction::Store { step: self.step, checkpoint: self.towers.checkpoint() });
        let mut actions = self.begin_step();
        actions.extend(store);
        actions
    }

    fn begin_step(&mut self) -> Vec<TrainerAction> {
        let more = self.step < self.course.last_step;
        let (rows, values) = if more { self.towers.forward(self.step) } else { Default::default() };
        self.embeddings = Batch::cut(values, &rows, self.widths.embedding_bytes);
        self.gradients = Slots::new(rows.len());
        self.rows = rows;
        self.unanswered().collect()
    }

    fn unanswered(&self) -> impl Iterator<Item = TrainerAction> {
        let batches = self.embeddings.iter().zip(&self.gradients.values);
        batches
            .filter(|(_, gradients)| gradients.is_none())
            .map(|(batch, _)| self.send(self.step, FromTrainer::Embeddings(batch.clone())))
    }

    fn send(&self, step: Step, body: FromTrainer) -> TrainerAction {
        TrainerAction::Send(self.course.stamp(step, body))
    }
}
