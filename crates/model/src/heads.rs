//! The bank's half of every panel.
//!
//! Embeddings come as one slice for each member. Every function here panics if a slice is not
//! [`Layout::embedding_bytes`] for each row, so check what arrives from the network first.

use std::ops::Range;

use charter::{Epsilon, Step};
use rayon::prelude::*;

use crate::{
    Layout, Plan, Schedule,
    dice::Dice,
    encoding::{GRADIENT_BYTES, decode_embedding, encode_gradient},
    layout::seed_name,
    learner::{Learner, shard_rows},
    matrix::cut,
    network::{BLOCK_ROWS, Block, Gradient, Network},
    privacy::{Noise, sigmoid},
    tensors::{Reader, WeightsError, Writer},
};

/// One head for each of the layout's panels.
#[derive(Clone)]
pub struct Heads {
    layout: Layout,
    networks: Vec<Network>,
}

impl Heads {
    /// Each panel's probability of default, row by row. A panel that seats a missing member gives NaN.
    pub fn risks(&self, embeddings: &[Option<&[u8]>], rows: usize) -> Vec<f32> {
        let embeddings = Embeddings::new(&self.layout, embeddings.iter().copied(), rows);
        let panels = self.networks.len();
        let mut risks = vec![f32::NAN; rows * panels];
        let mut block = Block::default();
        for rows in cut(rows, BLOCK_ROWS) {
            for (panel, head) in
                self.networks.iter().enumerate().filter(|&(panel, _)| embeddings.cover(panel))
            {
                head.forward(&mut block, rows.len(), |inputs| embeddings.gather(panel, rows.clone(), inputs));
                for (row, &logit) in rows.clone().zip(block.outputs.iter()) {
                    risks[row * panels + panel] = sigmoid(logit);
                }
            }
        }
        risks
    }

    /// Fits the heads to true labels, over frozen towers. Nothing of this may be sent to a member,
    /// and the result must never start a run.
    #[must_use]
    pub fn refit(self, embeddings: &[&[u8]], true_labels: &[bool], seed: u64) -> Self {
        if true_labels.is_empty() {
            return self;
        }
        let embeddings =
            Embeddings::new(&self.layout, embeddings.iter().copied().map(Some), true_labels.len());
        let plan = Plan::refit(true_labels.len());
        let refit = |(panel, head)| {
            let mut learner = Learner::new(head, plan.head_pace());
            let mut schedule = Schedule::new(&plan, seed);
            let (mut block, mut gradient) = (Block::default(), Gradient::default());
            for step in 0..plan.steps {
                gradient.clear(learner.network.shape);
                for positions in schedule.positions(Step(step)).chunks(BLOCK_ROWS) {
                    let rows = positions.iter().map(|&position| position as usize);
                    let head = &learner.network;
                    head.forward(&mut block, rows.len(), |inputs| {
                        embeddings.gather(panel, rows.clone(), inputs)
                    });
                    learn(head, &mut block, Noise::NONE, rows.map(|row| true_labels[row]), &mut gradient);
                }
                learner.update(&[&gradient], plan.step_rows);
            }
            learner.network
        };
        let networks = self.networks.into_par_iter().enumerate().map(refit).collect();
        Self { layout: self.layout, networks }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut writer = Writer::default();
        for (panel, head) in self.networks.iter().enumerate() {
            writer.weights(&prefix(panel), head.shape, &head.weights);
        }
        writer.finish()
    }

    pub fn from_bytes(layout: &Layout, bytes: &[u8]) -> Result<Self, WeightsError> {
        let reader = Reader::new(bytes)?;
        let shapes = layout.panels().iter().map(|&panel| layout.head_shape(panel)).enumerate();
        let networks = shapes
            .map(|(panel, shape)| Ok(Network { shape, weights: reader.weights(&prefix(panel), shape)? }));
        Ok(Self { layout: layout.clone(), networks: networks.collect::<Result<_, WeightsError>>()? })
    }
}

/// The heads, with their optimisers. It never sees a true label unless privacy is off.
pub struct HeadTraining {
    layout: Layout,
    noise: Noise,
    learners: Vec<Learner>,
}

impl HeadTraining {
    pub fn new(layout: &Layout, plan: &Plan, seed: u64, epsilon: Epsilon) -> Self {
        let learner = |&panel| {
            let dice = Dice::new(seed, &format!("head of {}", seed_name(panel)));
            let mut head = Network::seeded(layout.head_shape(panel), [dice]);
            // A guess that holds for any lender. The true rate would leak into the first gradients.
            head.weights[head.shape.ranges().output_bias].fill(-2.0);
            Learner::new(head, plan.head_pace())
        };
        let learners = layout.panels().iter().map(learner).collect();
        Self { layout: layout.clone(), noise: Noise::of(epsilon), learners }
    }

    /// Applies one update, and returns each member's gradients under the weights before it.
    pub fn step(&mut self, embeddings: &[&[u8]], noisy_labels: &[bool]) -> Vec<Vec<u8>> {
        let rows = noisy_labels.len();
        let embeddings = Embeddings::new(&self.layout, embeddings.iter().copied().map(Some), rows);
        let shards: Vec<_> = cut(rows, shard_rows(rows)).collect();
        let shards: Vec<_> =
            shards.into_par_iter().map(|rows| self.shard(&embeddings, noisy_labels, rows)).collect();
        self.learners.par_iter_mut().enumerate().for_each(|(panel, learner)| {
            learner.update(&shards.iter().map(|shard| &shard.by_panel[panel]).collect::<Vec<_>>(), rows);
        });
        let joined = |member: usize| {
            shards.iter().map(|shard| shard.by_member[member].as_flattened()).collect::<Vec<_>>().concat()
        };
        (0..self.layout.members().len()).map(joined).collect()
    }

    fn shard(&self, embeddings: &Embeddings, labels: &[bool], rows: Range<usize>) -> Shard {
        let width = self.layout.embedding_width();
        let blank = |member| vec![[0; GRADIENT_BYTES]; rows.len() * self.layout.embedding_bytes(member)];
        let mut shard = Shard {
            by_panel: vec![Gradient::default(); self.learners.len()],
            by_member: self.layout.members().iter().map(blank).collect(),
        };
        let mut block = Block::default();
        for (panel, (learner, gradient)) in self.learners.iter().zip(&mut shard.by_panel).enumerate() {
            let head = &learner.network;
            gradient.clear(head.shape);
            for within in cut(rows.len(), BLOCK_ROWS) {
                let rows = rows.start + within.start..rows.start + within.end;
                head.forward(&mut block, rows.len(), |inputs| embeddings.gather(panel, rows.clone(), inputs));
                learn(head, &mut block, self.noise, labels[rows].iter().copied(), gradient);

                let at_inputs: Vec<_> =
                    head.input_gradient(gradient).into_iter().map(encode_gradient).collect();
                for (index, seat) in self.layout.seats(panel).iter().enumerate() {
                    let out = &mut shard.by_member[seat.member.index()];
                    for (row, values) in within.clone().zip(at_inputs.chunks_exact(head.shape.inputs)) {
                        out[row * seat.stride + seat.start..][..width]
                            .copy_from_slice(&values[index * width..][..width]);
                    }
                }
            }
        }
        shard
    }

    pub fn checkpoint(&self) -> Vec<u8> {
        let mut writer = Writer::default();
        for (panel, learner) in self.learners.iter().enumerate() {
            learner.write(&prefix(panel), &mut writer);
        }
        writer.finish()
    }

    /// Changes nothing if it fails.
    pub fn restore(&mut self, checkpoint: &[u8]) -> Result<(), WeightsError> {
        let reader = Reader::new(checkpoint)?;
        let learners =
            self.learners.iter().enumerate().map(|(panel, learner)| learner.read(&prefix(panel), &reader));
        self.learners = learners.collect::<Result<_, _>>()?;
        Ok(())
    }

    pub fn heads(&self) -> Heads {
        let networks = self.learners.iter().map(|learner| learner.network.clone()).collect();
        Heads { layout: self.layout.clone(), networks }
    }
}

/// The gradients from some of a step's rows: at each head's weights, and at each member's embeddings.
struct Shard {
    by_panel: Vec<Gradient>,
    by_member: Vec<Vec<[u8; GRADIENT_BYTES]>>,
}

/// What the members sent for some rows.
struct Embeddings<'a> {
    layout: &'a Layout,
    by_member: Vec<Option<&'a [u8]>>,
}

impl<'a> Embeddings<'a> {
    fn new(layout: &'a Layout, by_member: impl Iterator<Item = Option<&'a [u8]>>, rows: usize) -> Self {
        let by_member: Vec<_> = by_member.collect();
        assert_eq!(by_member.len(), layout.members().len());
        for (member, bytes) in layout.members().iter().zip(&by_member) {
            assert!(bytes.is_none_or(|bytes| bytes.len() == rows * layout.embedding_bytes(member)));
        }
        Self { layout, by_member }
    }

    fn cover(&self, panel: usize) -> bool {
        self.layout.seats(panel).iter().all(|seat| self.by_member[seat.member.index()].is_some())
    }

    /// Writes a covered panel's inputs. This is the only place where a head meets members' bytes.
    fn gather(&self, panel: usize, rows: impl Iterator<Item = usize> + Clone, inputs: &mut [f32]) {
        let (seats, width) = (self.layout.seats(panel), self.layout.embedding_width());
        for (index, seat) in seats.iter().enumerate() {
            let bytes = self.by_member[seat.member.index()].unwrap_or_default();
            for (row, inputs) in rows.clone().zip(inputs.chunks_exact_mut(seats.len() * width)) {
                let tower = &bytes[row * seat.stride + seat.start..][..width];
                for (input, &byte) in inputs[index * width..][..width].iter_mut().zip(tower) {
                    *input = decode_embedding(byte);
                }
            }
        }
    }
}

/// Sends a block that has gone forward back through its head.
fn learn(
    head: &Network,
    block: &mut Block,
    noise: Noise,
    labels: impl Iterator<Item = bool>,
    gradient: &mut Gradient,
) {
    for (output, label) in block.outputs.iter_mut().zip(labels) {
        *output = noise.loss_slope(*output, label);
    }
    head.backward(block, gradient);
}

fn prefix(panel: usize) -> String {
    format!("head.{panel:02}")
}
