//! The gradient of towers that have several outputs each, as exact sums. [`crate::coarse`] has that of the others.
//!
//! What one row adds to one weight's gradient is rounded to a whole number of counts, which depends on no other row
//! but through the step's [`Scales`]. Whole numbers add up alike in any order, so rows can be dealt among any threads
//! and machines. `journal/exact-sums.md` has the alternatives.

use bytemuck::{cast_slice, pod_read_unaligned};
use charter::Input;

use crate::{
    encoding::{GRADIENT_BYTES, decode_gradient, squash_slope},
    kernel::{Rounded, add_transposed_input_product, nearest, widely},
    learner::Learner,
    matrix::{view, view_mut},
    network::Block,
    share::RoundedTowers,
};

/// The most counts for one row, and for all of a step's rows together.
struct Room {
    row: f32,
    step: f32,
}

/// A hidden unit's slope must fit 16 bits, and its products with bytes must add up within 32. That leaves half a count
/// to round each row up by, in the largest step that a charter allows.
const AT_HIDDEN: Room = Room { row: 32_000.0, step: 16e6 };
/// [`nearest`] reaches 2²².
const AT_OUTPUT: Room = Room { row: 4e6, step: 2e9 };

/// Keeps the scale finite where nothing can be added.
pub(crate) const LEAST: f32 = 1e-20;

/// The most that one row can add to something, and that all of the step's can.
#[derive(Clone, Copy, Default)]
struct Bound {
    row: f32,
    step: f64,
}

impl Bound {
    fn plus(self, other: Self, times: f32) -> Self {
        Self { row: self.row + other.row * times, step: self.step + other.step * f64::from(times) }
    }

    fn scale(self, room: Room) -> f32 {
        (room.row / self.row.max(LEAST)).min(room.step / (self.step as f32).max(LEAST))
    }
}

/// How many counts make a gradient of 1, at each weight after the first layer. That layer shares its units' biases'.
/// Towers with one output have just one each.
///
/// Each is as large as lets no sum overflow, whatever the rows hold and the bank has sent. It follows from its own
/// tower's weights and gradients alone, so a wild value coarsens no other panel's sums.
pub struct Scales(pub(crate) Vec<f32>);

impl Scales {
    pub(crate) fn new(towers: &RoundedTowers, gradients: &[[u8; GRADIENT_BYTES]]) -> Self {
        let (shape, weights, at) = (towers.rest.shape, &towers.rest.weights, towers.rest.shape.ranges());
        // The squashing's slope is at most 1, so a gradient bounds the slope at its output.
        let mut outputs = vec![Bound::default(); shape.all_outputs()];
        for row in gradients.chunks_exact(outputs.len()) {
            for (bound, size) in outputs.iter_mut().zip(row.iter().map(|&bytes| decode_gradient(bytes).abs()))
            {
                *bound = Bound { row: bound.row.max(size), step: bound.step + f64::from(size) };
            }
        }
        let mut scales = vec![0.0; shape.weights()];
        for (unit, reach) in towers.first.reach().into_iter().enumerate() {
            let (reach, mut slope) = (reach + weights[at.hidden_bias.start + unit].abs(), Bound::default());
            let own = &outputs[unit / shape.hidden * shape.outputs..][..shape.outputs];
            for (weight, &output) in (at.output_weight.start + unit * shape.outputs..).zip(own) {
                scales[weight] = Bound::default().plus(output, reach).scale(AT_OUTPUT);
                slope = slope.plus(output, weights[weight].abs());
            }
            scales[at.hidden_bias.start + unit] = slope.scale(AT_HIDDEN);
        }
        at.output_bias.zip(outputs).for_each(|(bias, output)| scales[bias] = output.scale(AT_OUTPUT));
        Self(scales)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        cast_slice(&self.0).to_vec()
    }

    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.chunks_exact(size_of::<f32>()).map(pod_read_unaligned).collect())
    }

    /// Takes a step down the total of the shares' sums.
    pub(crate) fn descend(&self, learner: &mut Learner, rows: usize, sums: &[&[u8]]) {
        let shape = learner.network.shape;
        assert!(sums.iter().all(|sums| sums.len() == shape.weights() * size_of::<i32>()));
        let first_layer = shape.ranges().hidden_weight.end;
        let of_inputs: Vec<_> =
            self.0[..shape.all_hidden()].iter().map(|scale| Input::STEP / scale).collect();
        let of_rest: Vec<_> = self.0.iter().map(|scale| 1.0 / scale).collect();
        learner.descend(
            rows,
            #[inline(always)]
            |first, slopes| {
                let mut totals = vec![0_i32; slopes.len()];
                for sums in sums {
                    for (total, &sum) in totals.iter_mut().zip(&sums.as_chunks().0[first..]) {
                        *total = total.wrapping_add(i32::from_le_bytes(sum));
                    }
                }
                let worths = first.checked_sub(first_layer).map_or(&of_inputs[..], |at| &of_rest[at..]);
                for (slopes, totals) in slopes.chunks_mut(worths.len()).zip(totals.chunks(worths.len())) {
                    for ((slope, &total), worth) in slopes.iter_mut().zip(totals).zip(worths) {
                        *slope = total as f32 * worth;
                    }
                }
            },
        );
    }
}

/// One step's second layer, arranged to turn rows into counts. Its parts are by output, and then by hidden unit.
pub(crate) struct Counter<'a> {
    towers: &'a RoundedTowers,
    /// The counts at a hidden unit, for a slope of 1 at an output.
    weights: Vec<f32>,
    weight_scales: Vec<f32>,
    bias_scales: &'a [f32],
}

impl<'a> Counter<'a> {
    /// `None` if the scales are for other towers.
    pub fn new(towers: &'a RoundedTowers, Scales(scales): &'a Scales) -> Option<Self> {
        let (shape, at) = (towers.rest.shape, towers.rest.shape.ranges());
        let by_output = |all: &[f32]| {
            view(&all[at.output_weight.clone()], shape.all_hidden(), shape.outputs).transposed()
        };
        (scales.len() == shape.weights()).then(|| {
            let mut weights = by_output(&towers.rest.weights);
            let of_units = scales[at.hidden_bias.clone()].iter().cycle();
            weights.iter_mut().zip(of_units).for_each(|(weight, scale)| *weight *= scale);
            Self {
                towers,
                weights,
                weight_scales: by_output(scales),
                bias_scales: &scales[at.output_bias.clone()],
            }
        })
    }

    /// Adds a block that has gone forward, given the gradients at its embeddings. That uses the block up.
    pub fn add(&self, block: &mut Block<Vec<Input>>, received: &[[u8; GRADIENT_BYTES]], sums: &mut [i32]) {
        let (shape, inputs) = (self.towers.rest.shape, self.towers.first.depth);
        let (at_inputs, rest) = sums.split_at_mut(inputs * shape.all_hidden());
        let at_hidden = widely(
            #[inline(always)]
            || {
                for (output, &bytes) in block.outputs.iter_mut().zip(received) {
                    *output = decode_gradient(bytes) * squash_slope(*output);
                }
                // The bank rounds a quarter of its gradients to zero, and those rows would add nothing.
                let rows = block.outputs.chunks_exact(shape.all_outputs()).enumerate();
                let rows: Vec<_> =
                    rows.filter(|(_, slopes)| slopes.iter().any(|&it| it != 0.0)).map(|it| it.0).collect();
                for (to, &row) in rows.iter().enumerate().filter(|&(to, &row)| to != row) {
                    block.inputs.copy_within(row * inputs..(row + 1) * inputs, to * inputs);
                }
                self.through_second_layer(block, &rows, rest)
            },
        );
        let kept = &block.inputs[..at_hidden.depth * inputs];
        add_transposed_input_product(view_mut(at_inputs, inputs, shape.all_hidden()), kept, &at_hidden);
    }

    /// Adds these rows to the sums after the first layer, and returns their counts at the hidden units.
    #[inline(always)]
    fn through_second_layer(&self, block: &Block<Vec<Input>>, rows: &[usize], sums: &mut [i32]) -> Rounded {
        let (shape, units) = (self.towers.rest.shape, self.towers.rest.shape.all_hidden());
        let (at_units, rest) = sums.split_at_mut(units);
        let (at_weights, at_outputs) = rest.split_at_mut(self.weights.len());
        let (mut by_output, mut spread) = (vec![0; self.weights.len()], vec![0.0; units]);
        let add = |sum: &mut i32, counts: f32| *sum = sum.wrapping_add(nearest(counts));
        let at_hidden = Rounded::of_counts(
            rows.len(),
            units,
            #[inline(always)]
            |at, counts| {
                let hidden = &block.hidden[rows[at] * units..][..units];
                let slopes = &block.outputs[rows[at] * shape.all_outputs()..][..shape.all_outputs()];
                for ((sum, slope), scale) in at_outputs.iter_mut().zip(slopes).zip(self.bias_scales) {
                    add(sum, slope * scale);
                }
                for output in 0..shape.outputs {
                    for (tower, spread) in spread.chunks_mut(shape.hidden).enumerate() {
                        spread.fill(slopes[tower * shape.outputs + output]);
                    }
                    let own = output * units..(output + 1) * units;
                    let sums = by_output[own.clone()].iter_mut().zip(&self.weight_scales[own.clone()]);
                    for ((sum, scale), (unit, slope)) in sums.zip(hidden.iter().zip(&spread)) {
                        add(sum, unit * slope * scale);
                    }
                    for ((count, weight), slope) in counts.iter_mut().zip(&self.weights[own]).zip(&spread) {
                        *count = if output == 0 { 0.0 } else { *count } + slope * weight;
                    }
                }
                for ((count, &unit), sum) in counts.iter_mut().zip(hidden).zip(&mut *at_units) {
                    *count = if unit > 0.0 { *count } else { 0.0 };
                    add(sum, *count);
                }
            },
        );
        for (at, more) in by_output.into_iter().enumerate() {
            let sum = &mut at_weights[at % units * shape.outputs + at / units];
            *sum = sum.wrapping_add(more);
        }
        at_hidden
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Levels, encode_gradient,
        matrix::cut,
        network::{BLOCK_ROWS, Gradient, Network, Shape},
        rng::SeededRng,
    };

    /// For each part of the weights, how far the exact sums are from the gradient in floats, as a share of its size.
    fn errors(network: &Network, inputs: &[Input], gradients: &[f32]) -> [f64; 4] {
        let (shape, towers) = (network.shape, RoundedTowers::of(network));
        let (width, received) =
            (shape.all_outputs(), Vec::from_iter(gradients.iter().map(|&it| encode_gradient(it))));
        let scales = Scales::new(&towers, &received);
        let counter = Counter::new(&towers, &scales).unwrap();
        let (mut sums, mut expected) = (vec![0; shape.weights()], vec![0.0; shape.weights()]);
        for rows in cut(received.len() / width, BLOCK_ROWS) {
            let inputs = &inputs[rows.start * shape.inputs..rows.end * shape.inputs];
            let (received, mut block) = (&received[rows.start * width..rows.end * width], Block::default());
            let rounding = (&Levels::new(3), &[][..]);
            towers.embed(
                &mut block,
                (0, true),
                &|_, out| out.copy_from_slice(inputs),
                rounding,
                &mut vec![0; received.len()],
            );

            let (mut floats, mut gradient) = (Block::default(), Gradient::default());
            network.forward(&mut floats, rows.len(), |out| {
                out.iter_mut().zip(inputs).for_each(|(out, it)| *out = it.value())
            });
            floats.hidden.clone_from(&block.hidden);
            for ((slope, &output), &bytes) in
                floats.outputs.iter_mut().zip(block.outputs.iter()).zip(received)
            {
                *slope = decode_gradient(bytes) * squash_slope(output);
            }
            gradient.clear(shape);
            network.backward(&floats, &mut gradient);
            expected
                .iter_mut()
                .zip(gradient.at_weights.iter())
                .for_each(|(sum, &more)| *sum += f64::from(more));
            counter.add(&mut block, received, &mut sums);
        }
        let at = shape.ranges();
        let scale = |weight: usize| match weight.checked_sub(at.hidden_weight.end) {
            Some(at) => scales.0[at],
            None => scales.0[weight % shape.all_hidden()] / Input::STEP,
        };
        [at.hidden_weight.clone(), at.hidden_bias, at.output_weight, at.output_bias].map(|part| {
            let error = |at: usize| (f64::from(sums[at]) / f64::from(scale(at)) - expected[at]).powi(2);
            (part.clone().map(error).sum::<f64>() / part.map(|at| expected[at].powi(2)).sum::<f64>()).sqrt()
        })
    }

    #[test]
    fn the_sums_are_nearer_to_the_gradient_than_the_wire_carries_it() {
        let mut rng = SeededRng::new(1, "test");
        for (outputs, rows) in [(1, 1), (4, 701), (1, 32_768)] {
            let shape = Shape { inputs: 21, stacked: 3, hidden: 7, outputs };
            let network = Network::seeded(shape, (0..3).map(|seed| SeededRng::new(seed, "tower")));
            let inputs: Vec<_> = (0..rows * 21).map(|_| Input::nearest(rng.within(2.0))).collect();
            let gradient = |at: usize| if at / (3 * outputs) % 4 == 1 { 0.0 } else { rng.within(1.0) };
            let errors = errors(&network, &inputs, &Vec::from_iter((0..rows * 3 * outputs).map(gradient)));
            assert!(errors.iter().all(|&error| error < 1.0 / 512.0), "{errors:?} for {rows} rows");
        }
    }

    #[test]
    fn the_largest_step_of_the_most_extreme_rows_and_gradients_does_not_overflow() {
        let (shape, rows) = (Shape { inputs: 1, stacked: 1, hidden: 1, outputs: 1 }, 1 << 20);
        // The unit is as large as it can be, and the output is 0, where the squashing is steepest.
        let network = Network { shape, weights: [-1.0, 0.0, 0.5, -2.0][..].into() };
        for (rows, gradient) in
            [(rows, 9984.0), (rows, -1e-9), (rows - 70_000, 1.0), (500, -9984.0), (1, 1.0)]
        {
            let errors = errors(&network, &vec![Input(i8::MIN); rows], &vec![gradient; rows]);
            assert!(errors.iter().all(|&error| error < 0.04), "{errors:?} for {rows} rows of {gradient}");
        }
    }
}
