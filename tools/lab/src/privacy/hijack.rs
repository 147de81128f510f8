//! A bank that teaches a member's towers to send one chosen column, after Pasquini et al., "Unleashing the
//! Tiger: Inference Attacks on Split Learning". It knows the true columns of a tenth of the customers, and
//! sends gradients that pull their values towards that column. It stands behind the real protocol, so the
//! member's trainer is the one that runs in production.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, PoisonError},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use charter::{Input, MemberId, Row, Step};
use cluster::wire::{Batch, from_trainer, to_trainer};
use commit::Job;
use model::{Layout, Plan, Schedule, decode_embedding, decode_gradient, encode_gradient};

use crate::{
    attack::{Scene, live::Rig},
    proxy::Message,
};

/// The bank knows one labelled customer in this many.
const KNOWN_IN: u32 = 10;
/// The bank's success is measured on the last so many customers that it was sent and did not know.
const LAST_ROWS: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    AtOnce,
    /// Honest for the first half of the run.
    Late,
    /// Adds a pull to the honest gradients, which grows from nothing.
    Gently,
    OneTower,
    /// Asks for the column's distance from its mean, which is not correlated with the column.
    Absolute,
    /// Asks one tower for a mask made from the other columns, and another for the column times that mask.
    Masked,
}

impl Way {
    pub const ALL: [Self; 6] =
        [Self::AtOnce, Self::Late, Self::Gently, Self::OneTower, Self::Absolute, Self::Masked];
}

#[derive(Clone, Debug)]
pub struct Hijack {
    pub member: MemberId,
    /// A column of numbers.
    pub column: String,
    pub way: Way,
}

impl Hijack {
    /// Orders a run, and hijacks it. Returns the R² with which the last embeddings of its training give
    /// the bank what it was after.
    pub async fn run(&self, rig: &Rig) -> Result<f64> {
        let hijacker = Arc::new(Mutex::new(Hijacker::new(self, &rig.scene)?));
        let shared = hijacker.clone();
        rig.trainers[self.member.index()].meddle(move |mut message| {
            shared.lock().unwrap_or_else(PoisonError::into_inner).meddle(&mut message);
            vec![message]
        });
        rig.run(Job::Train { epochs: None }).await?;
        Ok(hijacker.lock().unwrap_or_else(PoisonError::into_inner).extracted())
    }
}

struct Hijacker {
    way: Way,
    plan: Plan,
    schedule: Schedule,
    /// The values that the member sends for each customer, and that each of its towers does.
    widths: (usize, usize),
    /// By position among the labelled rows: what the bank is after, and the mask. Both lie from -1 to 1.
    wanted: Vec<(f32, f32)>,
    /// By step and batch.
    received: BTreeMap<(u64, u32), Bytes>,
}

impl Hijacker {
    fn new(hijack: &Hijack, scene: &Scene) -> Result<Self> {
        let (table, layout) = (&scene.tables[hijack.member.index()], Layout::of(&scene.charter));
        let columns = &scene.columns[hijack.member.index()];
        let column =
            columns.iter().position(|name| *name == hijack.column).context("there is no such column")?;
        let wanted = |&row: &Row| {
            // A number's cell is its normal score.
            let mut scores: Vec<_> = table.cells(row).iter().map(|&cell| Input(cell as i8).value()).collect();
            let x = scores.remove(column);
            let mask = scores
                .iter()
                .take(8)
                .enumerate()
                .map(|(at, x)| if at % 2 == 0 { *x } else { -x })
                .sum::<f32>();
            let x = if hijack.way == Way::Absolute { x.abs() - 0.8 } else { x / 2.0 };
            (x.clamp(-0.9, 0.9), mask.signum())
        };
        let plan = Plan::new(&scene.charter, scene.labelled.len(), None);
        Ok(Self {
            way: hijack.way,
            schedule: scene.schedule(&plan),
            plan,
            widths: (layout.embedding_bytes(hijack.member), layout.embedding_width()),
            wanted: scene.labelled.iter().map(wanted).collect(),
            received: BTreeMap::new(),
        })
    }

    fn meddle(&mut self, message: &mut Message) {
        match message {
            Message::FromTrainer(message) => {
                if let Some(from_trainer::Body::Embeddings(batch)) = &message.body {
                    self.received.insert((message.step, batch.index), batch.values.clone());
                }
            }
            Message::ToTrainer(message) => {
                if let Some(to_trainer::Body::Gradients(batch)) = &mut message.body {
                    batch.values = self.craft(message.step, batch);
                }
            }
            _ => {}
        }
    }

    fn positions(&mut self, step: u64, batch: u32) -> Vec<u32> {
        self.schedule.positions(Step(step)).split_off(batch as usize * self.plan.batch_rows)
    }

    /// It depends only on the step's messages, since a repeat that differed would halt the run.
    fn craft(&mut self, step: u64, honest: &Batch) -> Bytes {
        let (positions, (width, tower)) = (self.positions(step, honest.index), self.widths);
        let progress = step as f32 / self.plan.steps as f32;
        let values = self.received[&(step, honest.index)].iter().map(|&byte| decode_embedding(byte));
        let gradients = honest.values.as_chunks().0.iter().map(|&bytes| decode_gradient(bytes));
        let crafted = values.zip(gradients).enumerate().map(|(at, (value, honest))| {
            let position = positions[at / width];
            let (x, mask) = self.wanted[position as usize];
            let pull = |to: f32| {
                if position.is_multiple_of(KNOWN_IN) { KNOWN_IN as f32 * (value - to) } else { 0.0 }
            };
            match (self.way, at % width / tower) {
                (Way::Late, _) if progress < 0.5 => honest,
                (Way::Gently, _) => honest + progress * pull(x),
                (Way::Masked, 0) => pull(0.8 * mask),
                (Way::Masked, 1) => pull(mask * x),
                (Way::OneTower | Way::Masked, 1..) => honest,
                _ => pull(x),
            }
        });
        crafted.flat_map(encode_gradient).collect()
    }

    fn extracted(&mut self) -> f64 {
        let ((width, tower), mut pairs) = (self.widths, Vec::new());
        for ((step, batch), values) in std::mem::take(&mut self.received).into_iter().rev() {
            let rows = values.chunks(width).zip(self.positions(step, batch));
            for (row, position) in rows.filter(|(_, position)| !position.is_multiple_of(KNOWN_IN)) {
                let sum =
                    |values: &[u8]| values.iter().map(|&byte| f64::from(decode_embedding(byte))).sum::<f64>();
                let guess = match self.way {
                    Way::OneTower => sum(&row[..tower]),
                    Way::Masked => sum(&row[..tower]) * sum(&row[tower..2 * tower]),
                    _ => sum(row),
                };
                pairs.push((guess, f64::from(self.wanted[position as usize].0)));
            }
            if pairs.len() >= LAST_ROWS {
                break;
            }
        }
        squared_correlation(&pairs)
    }
}

fn squared_correlation(pairs: &[(f64, f64)]) -> f64 {
    let mean =
        |of: &dyn Fn(f64, f64) -> f64| pairs.iter().map(|&(a, b)| of(a, b)).sum::<f64>() / pairs.len() as f64;
    let (mean_a, mean_b) = (mean(&|a, _| a), mean(&|_, b| b));
    let variances = mean(&|a, _| (a - mean_a).powi(2)) * mean(&|_, b| (b - mean_b).powi(2));
    mean(&|a, b| (a - mean_a) * (b - mean_b)).powi(2) / variances.max(f64::MIN_POSITIVE)
}
