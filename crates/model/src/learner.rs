//! A network and its optimiser, AdamW. Every weight is updated from its own history alone.

use rayon::prelude::*;

use crate::{
    matrix::Floats,
    network::{BLOCK_ROWS, Gradient, Network},
    tensors::{Reader, WeightsError, Writer},
};

const MEAN_MEMORY: f32 = 0.9;
const SQUARE_MEMORY: f32 = 0.99;
const WARM_UP_SHARE: f32 = 0.05;

/// Anything smaller becomes zero, before it decays into a subnormal that is slow to multiply.
const NEGLIGIBLE: f32 = 1e-18;

/// Weights in one parallel task.
const TASK_WEIGHTS: usize = 4096;

/// A step's rows are summed in at most this many shards, which bounds both threads and memory.
const MAX_SHARDS: usize = 16;
const MIN_SHARD_BLOCKS: usize = 2;

/// The rows in each shard of a step. The order of additions follows from this, and not from the threads.
pub fn shard_rows(rows: usize) -> usize {
    rows.div_ceil(MAX_SHARDS * BLOCK_ROWS).max(MIN_SHARD_BLOCKS) * BLOCK_ROWS
}

/// How fast a network learns and forgets.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pace {
    /// The learning rate rises to this peak, then falls in a line to zero at the last step.
    pub rate: f32,
    /// The share of each weight that a step takes away, per unit of learning rate.
    pub decay: f32,
    pub steps: u64,
}

impl Pace {
    fn rate_at(self, step: u64) -> f32 {
        let (step, steps) = (step as f32, self.steps as f32);
        let rising = (step + 1.0) / (WARM_UP_SHARE * steps);
        self.rate * rising.min(1.0 - step / steps).max(0.0)
    }
}

#[derive(Clone)]
pub struct Learner {
    pub network: Network,
    pace: Pace,
    step: u64,
    /// Running averages of each weight's gradient, and of its square.
    means: Floats,
    squares: Floats,
}

impl Learner {
    pub fn new(network: Network, pace: Pace) -> Self {
        let zeros = Floats::zeros(network.weights.len());
        Self { network, pace, step: 0, means: zeros.clone(), squares: zeros }
    }

    /// Takes one step down a gradient that the shards have summed over `rows` rows.
    pub fn update(&mut self, shards: &[&Gradient], rows: usize) {
        let (rate, decay) = (self.pace.rate_at(self.step), self.pace.decay);
        self.step += 1;
        let unbias = |memory| 1.0 / (1.0 - libm::powf(memory, self.step as f32));
        let (unbias_mean, unbias_square) = (unbias(MEAN_MEMORY), unbias(SQUARE_MEMORY));
        let per_row = 1.0 / rows.max(1) as f32;
        let at = self.network.shape.ranges();
        let flush = |value: f32| if value.abs() > NEGLIGIBLE { value } else { 0.0 };

        let tasks = (
            self.network.weights.par_chunks_mut(TASK_WEIGHTS),
            self.means.par_chunks_mut(TASK_WEIGHTS),
            self.squares.par_chunks_mut(TASK_WEIGHTS),
        );
        tasks.into_par_iter().enumerate().for_each(|(task, (weights, means, squares))| {
            let start = task * TASK_WEIGHTS;
            let mut sums = vec![0.0; weights.len()];
            for shard in shards {
                sums.iter_mut().zip(&shard.at_weights[start..]).for_each(|(sum, part)| *sum += part);
            }
            for (index, (((weight, mean), square), sum)) in
                (start..).zip(weights.iter_mut().zip(means).zip(squares).zip(sums))
            {
                let slope = sum * per_row;
                *mean = flush(MEAN_MEMORY * *mean + (1.0 - MEAN_MEMORY) * slope);
                *square = flush(SQUARE_MEMORY * *square + (1.0 - SQUARE_MEMORY) * slope * slope);
                let direction = *mean * unbias_mean / ((*square * unbias_square).sqrt() + 1e-8);
                let decay = if index < at.output_bias.start { decay } else { 0.0 };
                *weight = flush(*weight - rate * (direction + decay * *weight));
            }
        });
    }

    pub fn write(&self, prefix: &str, writer: &mut Writer) {
        writer.count(&format!("{prefix}.step"), self.step);
        for (suffix, values) in
            [("", &self.network.weights), (".mean", &self.means), (".square", &self.squares)]
        {
            writer.weights(&format!("{prefix}{suffix}"), self.network.shape, values);
        }
    }

    /// A learner of the same shape and pace, in the state that was written.
    pub fn read(&self, prefix: &str, reader: &Reader) -> Result<Self, WeightsError> {
        let shape = self.network.shape;
        Ok(Self {
            network: Network { shape, weights: reader.weights(prefix, shape)? },
            pace: self.pace,
            step: reader.count(&format!("{prefix}.step"))?,
            means: reader.weights(&format!("{prefix}.mean"), shape)?,
            squares: reader.weights(&format!("{prefix}.square"), shape)?,
        })
    }
}
