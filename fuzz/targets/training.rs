//! Training messages in both directions, through the real state machines into the real mathematics.
#![no_main]

use std::sync::LazyLock;

use arbitrary::Arbitrary;
use bytes::Bytes;
use charter::{Charter, Digest, MemberId, Row, RunId, Step, Term};
use commit::training::*;
use model::{HeadTraining, Layout, Plan, TowerTraining};

static CHARTER: LazyLock<Charter> = LazyLock::new(fuzz::charter);
const RUN: RunId = RunId(1);
const TERM: Term = Term(1);

/// Sent to the coordinator by some members, and to a trainer by the coordinator.
#[derive(Debug, Arbitrary)]
struct Sending {
    members: u8,
    /// Unset means the step that the receiver has reached.
    step: Option<u64>,
    body: Body,
}

#[derive(Debug, Arbitrary)]
enum Body {
    /// Without `length`, the values are repeated to the right one.
    Batch {
        index: u8,
        wrong_rows: bool,
        length: Option<u8>,
        values: [u8; 8],
    },
    News(u64),
}

struct Heads(HeadTraining);
struct Towers(TowerTraining);

fn rows() -> Vec<Rows> {
    Rows::cut(&[Row(0), Row(1)], 1)
}

impl TrainableHeads for Heads {
    fn rows(&mut self, _: Step) -> Vec<Rows> {
        rows()
    }

    fn update(&mut self, embeddings: &[Vec<u8>]) -> Vec<Bytes> {
        let embeddings: Vec<_> = embeddings.iter().map(Vec::as_slice).collect();
        self.0.step(&[0, 1], &embeddings, &[false, true]).into_iter().map(Bytes::from).collect()
    }

    fn checkpoint(&self) -> Bytes {
        self.0.checkpoint().into()
    }
}

impl TrainableTowers for Towers {
    fn forward(&mut self, _: Step) -> (Vec<Rows>, Bytes) {
        (rows(), self.0.forward(&[0, 1], |_, inputs| inputs.fill(charter::Input::ONE)).into())
    }

    fn backward(&mut self, gradients: &[u8]) {
        self.0.backward(gradients);
    }

    fn checkpoint(&self) -> Bytes {
        self.0.checkpoint().into()
    }
}

impl Sending {
    fn message<T>(
        &self,
        reached: Step,
        row_bytes: usize,
        batch: fn(Batch) -> T,
        news: fn(u64) -> T,
    ) -> Message<T> {
        let body = match self.body {
            Body::Batch { index, wrong_rows, length, values } => batch(Batch {
                index: index.into(),
                rows: rows()[usize::from(index % 2) ^ usize::from(wrong_rows)].digest,
                values: values.into_iter().cycle().take(length.map_or(row_bytes, usize::from)).collect(),
            }),
            Body::News(number) => news(number),
        };
        Message { run: RUN, term: TERM, step: self.step.map_or(reached, Step), body }
    }
}

libfuzzer_sys::fuzz_target!(|sendings: Vec<Sending>| {
    let (layout, plan) = (Layout::of(&CHARTER), Plan::new(&CHARTER, 2, Some(6)));
    let (course, widths) = (Course::new(RUN, TERM, &plan), Widths::of(&layout, MemberId(0)));

    let heads = Heads(HeadTraining::new(&layout, &plan, 1, CHARTER.privacy.label_epsilon, &charter::Secret::new([0; 32])));
    let mut coordinator = Coordinator::resume(course, vec![widths; 5], heads, Vec::new(), None);
    let stored = |number: u64| FromTrainer::Stored(Digest::of(&number.to_le_bytes()));
    'term: for sending in &sendings {
        let message =
            sending.message(coordinator.step(), widths.embedding_bytes, FromTrainer::Embeddings, stored);
        for member in (0..5).filter(|member| sending.members >> member & 1 == 0) {
            let Ok(mut actions) = coordinator.receive(MemberId(member), message.clone()) else { break 'term };
            while let Some(action) = actions.pop() {
                let done = match action {
                    CoordinatorAction::Store { step, .. } => coordinator.stored(step, Digest::default()),
                    CoordinatorAction::Commit(commit) => coordinator.committed(vec![commit]),
                    _ => continue,
                };
                let Ok(more) = done else { break 'term };
                actions.extend(more);
            }
        }
    }

    let towers = Towers(TowerTraining::new(&layout, MemberId(0), 3, &plan, &charter::Secret::new([1; 32])));
    let ((mut trainer, _), mut reached) = (Trainer::resume(course, widths, towers, Step(0)), Step(0));
    let committed = |floor| ToTrainer::Committed { floor: Step(floor) };
    for sending in &sendings {
        let message = sending.message(reached, widths.gradient_bytes, ToTrainer::Gradients, committed);
        let Ok(actions) = trainer.receive(message) else { return };
        for action in actions {
            match action {
                TrainerAction::Store { step, .. } => {
                    (reached, _) = (step, trainer.stored(step, Digest::default()))
                }
                TrainerAction::Send(_) | TrainerAction::Discard { .. } => {}
            }
        }
        trainer.repeat();
    }
});
