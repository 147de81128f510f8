//! The one kind of network we train: a stack of two-layer perceptrons that read the same inputs.
//!
//! A member's towers are one stack, so their first layers are one matrix product. A head is a
//! stack of one. Nothing here mixes one perceptron's numbers with another's.

use std::ops::Range;

use crate::{
    kernel::{add_product, add_transposed_product, widely},
    matrix::{Floats, View, ViewMut, view, view_mut},
    privacy::Noise,
    rng::SeededRng,
};

/// Rows that go through a network together: few enough to stay in cache.
pub const BLOCK_ROWS: usize = 256;

#[derive(Clone, Copy)]
pub struct Shape {
    pub inputs: usize,
    pub stacked: usize,
    /// Of each perceptron, as is `outputs`.
    pub hidden: usize,
    pub outputs: usize,
}

/// A network's weights, or anything that has one number for each of them.
pub struct Parts<T> {
    pub hidden_weight: T,
    pub hidden_bias: T,
    pub output_weight: T,
    pub output_bias: T,
}

impl Shape {
    pub fn all_hidden(self) -> usize {
        self.stacked * self.hidden
    }

    #[must_use]
    pub fn with_more_inputs(self, more: usize) -> Self {
        Self { inputs: self.inputs + more, ..self }
    }

    pub fn all_outputs(self) -> usize {
        self.stacked * self.outputs
    }

    /// Each part's name and dimensions, in the order they are stored.
    pub fn tensors(self) -> [(&'static str, Vec<usize>); 4] {
        let Self { inputs, stacked, hidden, outputs } = self;
        [
            ("hidden.weight", vec![inputs, stacked, hidden]),
            ("hidden.bias", vec![stacked, hidden]),
            ("output.weight", vec![stacked, hidden, outputs]),
            ("output.bias", vec![stacked, outputs]),
        ]
    }

    pub fn ranges(self) -> Parts<Range<usize>> {
        let mut end = 0;
        let mut next = |len| {
            end += len;
            end - len..end
        };
        Parts {
            hidden_weight: next(self.inputs * self.all_hidden()),
            hidden_bias: next(self.all_hidden()),
            output_weight: next(self.all_hidden() * self.outputs),
            output_bias: next(self.all_outputs()),
        }
    }

    pub fn weights(self) -> usize {
        self.ranges().output_bias.end
    }

    /// Where one perceptron's weights lie, in the order that it would have them alone.
    fn places_of(self, perceptron: usize) -> impl Iterator<Item = usize> {
        let (at, units) = (self.ranges(), self.all_hidden());
        let of_inputs = (0..self.inputs).map(move |input| input * units..(input + 1) * units);
        of_inputs.chain([at.hidden_bias, at.output_weight, at.output_bias]).flat_map(move |all| {
            let each = all.len() / self.stacked;
            all.skip(perceptron * each).take(each)
        })
    }

    /// Where each perceptron lies among the hidden units, the outputs and the output weights.
    fn perceptrons(self) -> impl Iterator<Item = [Range<usize>; 3]> {
        let first = self.ranges().output_weight.start;
        (0..self.stacked).map(move |index| {
            let nth = |start, len| start + index * len..start + (index + 1) * len;
            [nth(0, self.hidden), nth(0, self.outputs), nth(first, self.hidden * self.outputs)]
        })
    }
}

#[derive(Clone)]
pub struct Network {
    pub shape: Shape,
    pub weights: Floats,
}

/// One block of rows on its way through a network, and back. Everything is row-major.
#[derive(Clone, Default)]
pub struct Block<Inputs = Floats> {
    rows: usize,
    pub inputs: Inputs,
    pub hidden: Floats,
    /// The outputs after `forward`. The caller turns them into the loss's gradient for `backward`.
    pub outputs: Floats,
}

impl Network {
    /// Each perceptron draws its first weights from a generator of its own.
    pub fn seeded(shape: Shape, rng: impl IntoIterator<Item = SeededRng>) -> Self {
        let mut weights = Floats::zeros(shape.weights());
        let limit = |fan_in: usize| 1.0 / (fan_in as f32).sqrt();
        for ([units, _, output_weight], mut rng) in shape.perceptrons().zip(rng) {
            for input in weights[shape.ranges().hidden_weight].chunks_exact_mut(shape.all_hidden()) {
                input[units.clone()].fill_with(|| rng.within(limit(shape.inputs)));
            }
            weights[output_weight].fill_with(|| rng.within(limit(shape.hidden)));
        }
        Self { shape, weights }
    }

    /// Each perceptron as a network of its own.
    pub fn apart(&self) -> impl Iterator<Item = Self> {
        (0..self.shape.stacked).map(|perceptron| {
            let weights = Vec::from_iter(self.shape.places_of(perceptron).map(|at| self.weights[at]));
            Self { shape: Shape { stacked: 1, ..self.shape }, weights: weights[..].into() }
        })
    }

    /// Takes a perceptron's weights from one of the networks that [`Self::apart`] gave.
    pub fn rejoin(&mut self, perceptron: usize, alone: &Self) {
        self.shape
            .places_of(perceptron)
            .zip(alone.weights.iter())
            .for_each(|(at, &it)| self.weights[at] = it);
    }

    /// Adds so many inputs after the others, with no weight yet.
    #[must_use]
    pub fn with_more_inputs(&self, more: usize) -> Self {
        let (from_inputs, rest) = self.weights.split_at(self.shape.ranges().hidden_weight.end);
        let weights = [from_inputs, &vec![0.0; more * self.shape.all_hidden()], rest].concat();
        Self { shape: self.shape.with_more_inputs(more), weights: Floats::from(weights.as_slice()) }
    }

    pub fn hidden_weight(&self) -> View<'_> {
        view(&self.weights[self.shape.ranges().hidden_weight], self.shape.inputs, self.shape.all_hidden())
    }

    /// Computes `block.outputs` from the inputs that `fill` writes. A row's bits depend on no other row.
    pub fn forward(&self, block: &mut Block, rows: usize, fill: impl FnOnce(&mut [f32])) {
        fill(block.inputs.reuse(rows * self.shape.inputs));
        self.forward_with(block, rows, |hidden, inputs| {
            add_product(hidden, view(inputs, rows, self.shape.inputs), self.hidden_weight());
        });
    }

    /// For inputs of any kind. `first_layer(hidden, inputs)` must add `inputs · hidden_weight` to `hidden`.
    pub fn forward_with<I>(&self, block: &mut Block<I>, rows: usize, first_layer: impl FnOnce(ViewMut, &I)) {
        let (shape, at) = (self.shape, self.shape.ranges());
        block.rows = rows;
        let hidden = repeat(&mut block.hidden, rows, &self.weights[at.hidden_bias]);
        first_layer(view_mut(hidden, rows, shape.all_hidden()), &block.inputs);
        widely(
            #[inline(always)]
            || hidden.iter_mut().for_each(|unit| *unit = if *unit > 0.0 { *unit } else { 0.0 }),
        );

        let outputs = repeat(&mut block.outputs, rows, &self.weights[at.output_bias]);
        for [units, own_outputs, weight] in shape.perceptrons() {
            add_product(
                view_mut(outputs, rows, shape.all_outputs()).narrow(own_outputs),
                view(hidden, rows, shape.all_hidden()).narrow(units),
                view(&self.weights[weight], shape.hidden, shape.outputs),
            );
        }
    }

    /// Sends a block that has gone forward back again, if the outputs are the log-odds of these labels.
    pub fn learn(
        &self,
        block: &mut Block,
        noise: Noise,
        labels: impl Iterator<Item = bool>,
        gradient: &mut Gradient,
    ) {
        noise.loss_slopes(&mut block.outputs, labels);
        self.backward(block, gradient);
    }

    /// Adds the block's share to the weights' gradient.
    pub fn backward(&self, block: &Block, gradient: &mut Gradient) {
        self.backward_with(block, gradient, |at_weight, at_hidden| {
            add_transposed_product(at_weight, view(&block.inputs, block.rows, self.shape.inputs), at_hidden);
        });
    }

    /// For inputs of any kind. `first_layer(at_weight, at_hidden)` must add `inputsᵀ · at_hidden` to `at_weight`.
    pub fn backward_with<I>(
        &self,
        block: &Block<I>,
        gradient: &mut Gradient,
        first_layer: impl FnOnce(ViewMut, View),
    ) {
        let (shape, at, rows) = (self.shape, self.shape.ranges(), block.rows);
        let at_outputs = view(&block.outputs, rows, shape.all_outputs());
        let at_hidden = gradient.at_hidden.reuse(rows * shape.all_hidden());
        at_hidden.fill(0.0);
        for [units, own_outputs, weight] in shape.perceptrons() {
            let hidden = view(&block.hidden, rows, shape.all_hidden()).narrow(units.clone());
            let slopes = at_outputs.narrow(own_outputs.clone());
            // One column is stored as one row is, and a row fills the vector registers.
            let (left, right) = if shape.outputs == 1 { (slopes, hidden) } else { (hidden, slopes) };
            let at_weight = view_mut(&mut gradient.at_weights[weight.clone()], left.columns, right.columns);
            add_transposed_product(at_weight, left, right);
            let transposed = view(&self.weights[weight], shape.hidden, shape.outputs).transposed();
            add_product(
                view_mut(at_hidden, rows, shape.all_hidden()).narrow(units),
                at_outputs.narrow(own_outputs),
                view(&transposed, shape.outputs, shape.hidden),
            );
        }
        widely(
            #[inline(always)]
            || {
                for (slope, &unit) in at_hidden.iter_mut().zip(block.hidden.iter()) {
                    *slope = if unit > 0.0 { *slope } else { 0.0 };
                }
            },
        );
        let at_hidden = view(at_hidden, rows, shape.all_hidden());
        first_layer(
            view_mut(&mut gradient.at_weights[at.hidden_weight], shape.inputs, shape.all_hidden()),
            at_hidden,
        );
        for (bias, slopes) in [(at.hidden_bias, at_hidden), (at.output_bias, at_outputs)] {
            let sums = view_mut(&mut gradient.at_weights[bias], 1, slopes.columns);
            add_product(sums, view(&[1.0; BLOCK_ROWS][..rows], 1, rows), slopes);
        }
    }

    /// The gradient at the inputs of the block that last went `backward`.
    pub fn input_gradient(&self, gradient: &Gradient) -> Vec<f32> {
        let (inputs, hidden) = (self.shape.inputs, self.shape.all_hidden());
        let rows = gradient.at_hidden.len() / hidden;
        let transposed = self.hidden_weight().transposed();
        let mut at_inputs = vec![0.0; rows * inputs];
        add_product(
            view_mut(&mut at_inputs, rows, inputs),
            view(&gradient.at_hidden, rows, hidden),
            view(&transposed, hidden, inputs),
        );
        at_inputs
    }
}

/// The loss's gradient, summed over the blocks that have gone backward since it was cleared.
#[derive(Clone, Default)]
pub struct Gradient {
    pub at_weights: Floats,
    at_hidden: Floats,
}

impl Gradient {
    pub fn clear(&mut self, shape: Shape) {
        self.at_weights.reuse(shape.weights()).fill(0.0);
    }
}

fn repeat<'a>(out: &'a mut Floats, rows: usize, row: &[f32]) -> &'a mut [f32] {
    let out = out.reuse(rows * row.len());
    match row {
        [only] => out.fill(*only),
        _ => out.chunks_exact_mut(row.len()).for_each(|out| out.copy_from_slice(row)),
    }
    out
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{squash, squash_slope};

    const ROWS: usize = 9;

    /// Checks the gradient at every weight and input of a loss that is summed over the outputs.
    fn check(shape: Shape, loss: impl Fn(usize, f32) -> f32, slope: impl Fn(usize, f32) -> f32) {
        let mut rng = SeededRng::new(3, "test");
        let mut random = |len| (0..len).map(|_| rng.within(0.8)).collect::<Vec<_>>();
        let point = random(shape.weights() + ROWS * shape.inputs);
        let run = |point: &[f32]| {
            let (weights, inputs) = point.split_at(shape.weights());
            let network = Network { shape, weights: weights.into() };
            let mut block = Block::default();
            network.forward(&mut block, ROWS, |out| out.copy_from_slice(inputs));
            (network, block)
        };

        let (network, mut block) = run(&point);
        block.outputs.iter_mut().enumerate().for_each(|(at, output)| *output = slope(at, *output));
        let mut gradient = Gradient::default();
        gradient.clear(shape);
        network.backward(&block, &mut gradient);

        let claimed = [gradient.at_weights.to_vec(), network.input_gradient(&gradient)].concat();
        assert_eq!(claimed.len(), point.len());
        for (index, claimed) in claimed.into_iter().enumerate() {
            let nudged = |by: f32| -> f64 {
                let mut point = point.clone();
                point[index] += by;
                run(&point)
                    .1
                    .outputs
                    .iter()
                    .enumerate()
                    .map(|(at, &output)| f64::from(loss(at, output)))
                    .sum()
            };
            let measured = ((nudged(1e-3) - nudged(-1e-3)) / 2e-3) as f32;
            assert!((measured - claimed).abs() < 2e-3, "at {index}: measured {measured}, claimed {claimed}");
        }
    }

    #[test]
    fn tower_gradients_match_finite_differences() {
        let pull = |at: usize| (at % 5) as f32 / 2.0 - 1.1;
        check(
            Shape { inputs: 5, stacked: 3, hidden: 6, outputs: 4 },
            |at, output| pull(at) * squash(output),
            |at, output| pull(at) * squash_slope(output),
        );
    }

    #[test]
    fn head_gradients_match_finite_differences() {
        for (epsilon, flip) in [(charter::Epsilon::Off, 0.0), (charter::Epsilon::Of(1.0), 0.278_884_8)] {
            let label = |row: usize| row.is_multiple_of(3);
            let loss = |row, logit: f32| {
                let risk = 1.0 / (1.0 + (-logit).exp());
                let seen = risk * (1.0 - flip) + (1.0 - risk) * flip;
                -(if label(row) { seen } else { 1.0 - seen }).ln()
            };
            let shape = Shape { inputs: 12, stacked: 1, hidden: 7, outputs: 1 };
            check(shape, loss, |row, logit| Noise::of(epsilon).loss_slope(logit, label(row)));
        }
    }
}
