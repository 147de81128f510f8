//! A network and its optimiser, AdamW. No update looks beyond its own tower or head.

use rayon::prelude::*;

use crate::{
    kernel::widely,
    matrix::Floats,
    network::{BLOCK_ROWS, Gradient, Network},
    rates::LearningRates,
    tensors::{Reader, WeightsError, Writer},
};

const MEAN_MEMORY: f32 = 0.9;
const SQUARE_MEMORY: f32 = 0.99;

/// Anything smaller becomes zero, before it decays into a subnormal that is slow to multiply.
const NEGLIGIBLE: f32 = 1e-18;

/// Weights in one parallel task.
pub const TASK_WEIGHTS: usize = 4096;

/// Fewer tasks than this are done sooner than another thread could wake.
const LEAST_TASKS: usize = 8;

/// A step's rows are summed in at most this many shards, which bounds both threads and memory.
const MAX_SHARDS: usize = 16;

/// The rows in each shard of a step. The order of additions follows from this, and not from the threads.
pub fn shard_rows(rows: usize) -> usize {
    rows.div_ceil(MAX_SHARDS * BLOCK_ROWS).max(1) * BLOCK_ROWS
}

pub struct Learner {
    pub network: Network,
    rates: LearningRates,
    step: u64,
    /// Running averages of each weight's gradient, and of its square.
    means: Floats,
    squares: Floats,
}

impl Learner {
    pub fn new(network: Network, rates: LearningRates) -> Self {
        let zeros = Floats::zeros(network.weights.len());
        Self { network, rates, step: 0, means: zeros.clone(), squares: zeros }
    }

    /// One for each perceptron of a network that has yet to learn.
    pub fn apart(&self) -> impl Iterator<Item = Self> {
        assert_eq!(self.step, 0);
        self.network.apart().map(|network| Self::new(network, self.rates))
    }

    /// Takes one step down a gradient that the shards have summed over `rows` rows. They are added in order.
    pub fn update(&mut self, shards: &[&Gradient], rows: usize) {
        self.descend(
            rows,
            #[inline(always)]
            |first, sums| {
                for shard in shards {
                    sums.iter_mut().zip(&shard.at_weights[first..]).for_each(|(sum, share)| *sum += share);
                }
            },
        );
    }

    /// Takes one step down the gradient that `add(first, zeros)` writes from that weight on. In the first layer, it is
    /// asked for whole inputs.
    pub fn descend(&mut self, rows: usize, add: impl Fn(usize, &mut [f32]) + Sync) {
        let (rates, rate) = (self.rates, self.rates.rate_at(self.step));
        self.step += 1;
        let unbias = |memory| 1.0 / (1.0 - libm::powf(memory, self.step as f32));
        let adam = Adam {
            rate,
            per_row: 1.0 / rows.max(1) as f32,
            unbias_mean: unbias(MEAN_MEMORY),
            unbias_square: unbias(SQUARE_MEMORY),
            decay: rates.decay,
            haste: 1.0,
        };
        let (shape, at) = (self.network.shape, self.network.shape.ranges());
        let task_weights = TASK_WEIGHTS.next_multiple_of(shape.all_hidden().max(1));
        for (part, adam, cut) in [
            (at.hidden_weight, Adam { decay: rates.input_decay, ..adam }, rate * rates.selection),
            (at.hidden_bias.start..at.output_weight.end, adam, 0.0),
            (at.output_bias, Adam { decay: 0.0, haste: rates.bias_haste, ..adam }, 0.0),
        ] {
            let [weights, means, squares] = [&mut self.network.weights, &mut self.means, &mut self.squares]
                .map(|values| values[part.clone()].par_chunks_mut(task_weights));
            (weights, means, squares).into_par_iter().with_min_len(LEAST_TASKS).enumerate().for_each(
                |(task, (weights, means, squares))| {
                    widely(
                        #[inline(always)]
                        || {
                            let mut sums = vec![0.0; weights.len()];
                            add(part.start + task * task_weights, &mut sums);
                            adam.apply(&sums, weights, means, squares);
                            if cut > 0.0 {
                                weights.chunks_exact_mut(shape.hidden).for_each(|group| shrink(group, cut));
                            }
                        },
                    );
                },
            );
        }
    }

    pub fn write(&self, prefix: &str, writer: &mut Writer) {
        writer.number(&format!("{prefix}.step"), self.step);
        for (suffix, values) in
            [("", &self.network.weights), (".mean", &self.means), (".square", &self.squares)]
        {
            writer.weights(&format!("{prefix}{suffix}"), self.network.shape, values);
        }
    }

    /// A learner of the same shape and rates, in the state that was written.
    pub fn read(&self, prefix: &str, reader: &Reader) -> Result<Self, WeightsError> {
        let shape = self.network.shape;
        Ok(Self {
            network: Network { shape, weights: reader.weights(prefix, shape)? },
            rates: self.rates,
            step: reader.number(&format!("{prefix}.step"))?,
            means: reader.weights(&format!("{prefix}.mean"), shape)?,
            squares: reader.weights(&format!("{prefix}.square"), shape)?,
        })
    }
}

/// Takes `cut` from the root mean square of one input's weights into one tower.
#[inline(always)]
fn shrink(group: &mut [f32], cut: f32) {
    let size = (group.iter().map(|weight| weight * weight).sum::<f32>() / group.len() as f32).sqrt();
    let kept = if size > cut { 1.0 - cut / size } else { 0.0 };
    group.iter_mut().for_each(|weight| *weight *= kept);
}

/// One step's constants, for weights that all learn alike.
#[derive(Clone, Copy)]
struct Adam {
    rate: f32,
    per_row: f32,
    unbias_mean: f32,
    unbias_square: f32,
    decay: f32,
    haste: f32,
}

impl Adam {
    #[inline(always)]
    fn apply(self, sums: &[f32], weights: &mut [f32], means: &mut [f32], squares: &mut [f32]) {
        let flush = |value: f32| if value.abs() > NEGLIGIBLE { value } else { 0.0 };
        for (((weight, mean), square), sum) in weights.iter_mut().zip(means).zip(squares).zip(sums) {
            let slope = sum * self.per_row;
            *mean = flush(MEAN_MEMORY * *mean + (1.0 - MEAN_MEMORY) * slope);
            *square = flush(SQUARE_MEMORY * *square + (1.0 - SQUARE_MEMORY) * slope * slope);
            let direction = *mean * self.unbias_mean / ((*square * self.unbias_square).sqrt() + 1e-8);
            *weight = flush(*weight - self.rate * (direction * self.haste + self.decay * *weight));
        }
    }
}
