//! One tower that learns from labels directly, with no head and no other member. A grader is built on it.

use charter::{Epsilon, Input, Learning, Step};
use rayon::prelude::*;

use crate::{
    Plan, Schedule,
    kernel::{Rounded, add_input_product, add_transposed_input_product},
    learner::Learner,
    network::{BLOCK_ROWS, Block, Gradient, Network, Shape},
    privacy::{Noise, log_odds, rate_behind},
    rates::LearningRates,
    rng::SeededRng,
};

/// Log-odds for each unit of the network's output. It is the gain that the towers' rates were chosen under.
const GAIN: f32 = 2.0;

/// Gives a row's log-odds of default, less those of the average customer.
#[derive(Clone)]
pub struct LoneTower(Network);

impl LoneTower {
    /// `labels` already carry the noise of `epsilon`, and the tower learns the risk behind them.
    /// `customers` is as for a [`Schedule`], `pace` multiplies the usual learning rate, and `fill(row, out)`
    /// writes the inputs of one row.
    ///
    /// # Panics
    /// If there are no labels.
    pub fn fit(
        inputs: usize,
        customers: &[u64],
        labels: &[bool],
        epsilon: Epsilon,
        pace: f32,
        fill: impl Fn(usize, &mut [Input]) + Sync,
    ) -> Self {
        let (noise, shape) = (Noise::of(epsilon), shape(inputs));
        let plan = Plan::alone(labels.len(), noise);
        let base = log_odds(rate_behind(labels, epsilon));

        let mut network = Network::seeded(shape, [SeededRng::new(0, "lone tower")]);
        network.weights[shape.ranges().output_weight].fill(0.0);
        let mut learner = Learner::new(network, LearningRates::of_lone_tower(&plan, inputs, pace));
        let mut schedule = Schedule::new(&plan, 0, customers.iter().copied());
        for step in (0..plan.steps).map(|step| schedule.positions(Step(step))) {
            let (network, rounded) = (&learner.network, Rounded::of(learner.network.hidden_weight()));
            let gradient_of = |rows: &[u32]| {
                let mut block =
                    forward(network, &rounded, rows.len(), |at, out| fill(rows[at] as usize, out));
                for (output, &row) in block.outputs.iter_mut().zip(rows) {
                    *output = GAIN * noise.loss_slope(base + GAIN * *output, labels[row as usize]);
                }
                let mut gradient = Gradient::default();
                gradient.clear(shape);
                network.backward_with(&block, &mut gradient, |at_weight, at_hidden| {
                    add_transposed_input_product(at_weight, &block.inputs, &Rounded::of(at_hidden));
                });
                gradient
            };
            let gradients: Vec<_> = step.par_chunks(BLOCK_ROWS).map(gradient_of).collect();
            learner.update(&gradients.iter().collect::<Vec<_>>(), step.len());
        }
        Self(learner.network)
    }

    /// A row's score depends on no other row.
    pub fn scores(&self, rows: usize, fill: impl Fn(usize, &mut [Input]) + Sync) -> Vec<f32> {
        let (rounded, mut scores) = (Rounded::of(self.0.hidden_weight()), vec![0.0; rows]);
        scores.par_chunks_mut(BLOCK_ROWS).enumerate().for_each(|(index, scores)| {
            let first = index * BLOCK_ROWS;
            let block = forward(&self.0, &rounded, scores.len(), |at, out| fill(first + at, out));
            scores.iter_mut().zip(block.outputs.iter()).for_each(|(score, output)| *score = GAIN * output);
        });
        scores
    }

    pub fn weights(&self) -> &[f32] {
        &self.0.weights
    }

    /// `None` unless there are as many weights as a tower with these inputs has.
    pub fn from_weights(inputs: usize, weights: &[f32]) -> Option<Self> {
        let shape = shape(inputs);
        (weights.len() == shape.weights()).then(|| Self(Network { shape, weights: weights.into() }))
    }
}

fn shape(inputs: usize) -> Shape {
    Shape { inputs, stacked: 1, hidden: Learning::default().tower_hidden, outputs: 1 }
}

fn forward(
    network: &Network,
    hidden_weight: &Rounded,
    rows: usize,
    fill: impl Fn(usize, &mut [Input]),
) -> Block<Vec<Input>> {
    let (mut block, inputs) = (Block::<Vec<Input>>::default(), network.shape.inputs);
    block.inputs.resize(rows * inputs, Input::ZERO);
    block.inputs.chunks_exact_mut(inputs.max(1)).enumerate().for_each(|(at, out)| fill(at, out));
    network.forward_with(&mut block, rows, |hidden, inputs| add_input_product(hidden, inputs, hidden_weight));
    block
}
