//! A training step of towers that have one output each, in products of bytes. Sealing never comes this way.
//!
//! Going forward, the first layer's weights are rounded to bytes. Going back, a row's slope at a tower's output is
//! rounded to a few counts, and the inputs times those counts are summed for each unit that was on. Every weight's
//! gradient follows from these exact sums, so no hidden value is kept. `journal/training-in-bytes.md` has the measurements.

use std::array::from_fn;

use bytemuck::{cast_slice, cast_slice_mut};
use charter::Input;

use crate::{
    Levels,
    encoding::{GRADIENT_BYTES, decode_gradient, squash, squash_slope},
    kernel::{
        bytes::{
            CHAIN_ROOM, CHAINED_DEPTHS, Counts, PAIR_ROOM, QUAD, Shifted, TILE_COLUMNS, TILE_ROWS, chain,
            interleave, quad,
        },
        nearest, widely,
    },
    learner::Learner,
    loader::RowBlock,
    matrix::cut,
    network::{Network, Shape},
    sums::{LEAST, Scales},
};

/// The most counts that the step's average gradient gets. At this, few chains end early, and the largest step that a
/// charter allows fits 32 bits even if every row is rounded up.
const MEAN_COUNTS: f32 = 12.0;
const PEAK_COUNTS: f32 = (PAIR_ROOM / 2 - 1) as f32;
/// Floats are summed in so many interleaved parts, which can run side by side.
const LANES: usize = 8;

/// No unit's scale depends on another's, so neither does one tower on another.
pub struct CoarseTowers {
    shape: Shape,
    first: Counts,
    /// What one count is worth at each unit, and then the weights that follow the first layer.
    rest: Vec<f32>,
}

/// What a block leaves behind on its way forward, row by row.
#[derive(Clone, Default)]
pub struct Trace {
    /// All ones for each unit that was on. Rows are padded to whole tiles.
    on: Vec<[i8; TILE_COLUMNS]>,
    outputs: Vec<f32>,
}

/// One thread's room for the way back.
#[derive(Default)]
pub struct Scratch {
    inputs: Shifted<true>,
    counts: Counts,
}

impl CoarseTowers {
    pub fn of(network: &Network) -> Self {
        widely(
            #[inline(always)]
            || Self::round(network),
        )
    }

    #[inline(always)]
    fn round(network: &Network) -> Self {
        let (shape, weights, units) = (network.shape, network.hidden_weight(), network.shape.all_hidden());
        let zeros = vec![0.0; units];
        let row = |at: usize| &(if at < shape.inputs { weights.row(at) } else { &zeros })[..units];
        // Rounding may add half a count to each weight, and floats err a little too.
        let chain_room = f32::from(CHAIN_ROOM) - (CHAINED_DEPTHS / 4) as f32 - 1.0;
        let (per_chain, per_pair) = (1.0 / chain_room, 1.0 / f32::from(PAIR_ROOM - 2));
        let mut steps = vec![LEAST; units];
        for depths in cut(shape.inputs, CHAINED_DEPTHS) {
            let mut chains = [zeros.clone(), zeros.clone()];
            for at in depths.step_by(2) {
                let pairs = row(at).iter().zip(row(at + 1));
                for ((step, sum), (a, b)) in steps.iter_mut().zip(&mut chains[chain(at)]).zip(pairs) {
                    let size = a.abs() + b.abs();
                    *sum += size;
                    *step = larger(*step, larger(size * per_pair, *sum * per_chain));
                }
            }
        }
        let scales = Vec::from_iter(steps.iter().map(|step| 1.0 / step));
        let mut first = Counts::default();
        first.fill(
            shape.inputs.div_ceil(QUAD),
            units,
            #[inline(always)]
            |at, line| {
                let [a, b, c, d] = from_fn(|within| row(at * QUAD + within));
                for (((((out, scale), a), b), c), d) in
                    line.iter_mut().zip(&scales).zip(a).zip(b).zip(c).zip(d)
                {
                    let count = |weight: &f32| nearest(weight * scale) as i8;
                    *out = quad([count(a), count(b), count(c), count(d)]);
                }
            },
        );
        let later = network.weights[weights.values.len()..].iter().copied();
        Self { shape, first, rest: steps.iter().map(|step| step * Input::STEP).chain(later).collect() }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = cast_slice(&self.rest).to_vec();
        self.first.write(&mut bytes);
        bytes
    }

    /// `None` unless there are as many bytes as towers of this shape have.
    pub fn from_bytes(shape: Shape, bytes: &[u8]) -> Option<Self> {
        let (quads, units) = (shape.inputs.div_ceil(QUAD), shape.all_hidden());
        let mut towers = Self { shape, first: Counts::default(), rest: vec![0.0; 3 * units + shape.stacked] };
        let (rest, lines) = bytes.split_at_checked(size_of_val(&towers.rest[..]))?;
        let stride = units.next_multiple_of(TILE_COLUMNS) * QUAD;
        (lines.len() == quads * stride).then(|| {
            cast_slice_mut(&mut towers.rest).copy_from_slice(rest);
            towers.first.fill(quads, units, |at, line| {
                cast_slice_mut(line).copy_from_slice(&lines[at * stride..][..units * QUAD]);
            });
            towers
        })
    }

    /// `place` is that of the first of these towers among their member's.
    pub fn embed(&self, block: &RowBlock, place: usize, levels: &Levels, trace: &mut Trace, out: &mut [u8]) {
        widely(
            #[inline(always)]
            || {
                self.forward(block, trace);
                let dithers = block.dithers(place..place + self.shape.stacked);
                for ((byte, &output), &dither) in out.iter_mut().zip(&trace.outputs).zip(dithers.iter()) {
                    *byte = levels.round(squash(output), dither);
                }
            },
        );
    }

    #[inline(always)]
    fn forward(&self, block: &RowBlock, trace: &mut Trace) {
        let (Shape { stacked, hidden, .. }, units) = (self.shape, self.shape.all_hidden());
        let (strips, rows) = (units.div_ceil(TILE_COLUMNS), block.rows().next_multiple_of(TILE_ROWS));
        let [steps, biases, weights] = from_fn(|part| {
            let mut padded = vec![[0.0; TILE_COLUMNS]; strips];
            padded.as_flattened_mut()[..units].copy_from_slice(&self.rest[part * units..][..units]);
            padded
        });
        trace.on.resize(rows * strips, [0; TILE_COLUMNS]);
        trace.outputs.resize(rows * stacked, 0.0);
        let mut terms = vec![[0.0; TILE_COLUMNS]; TILE_ROWS * strips];
        block.inputs.times(
            &self.first,
            #[inline(always)]
            |first, column, tile| {
                let strip = column / TILE_COLUMNS;
                let (steps, biases, weights) = (steps[strip], biases[strip], weights[strip]);
                for (row, sums) in tile.iter().enumerate() {
                    let (mut on, mut term) = ([0; TILE_COLUMNS], [0.0; TILE_COLUMNS]);
                    for at in 0..TILE_COLUMNS {
                        let unit = sums[at] as f32 * steps[at] + biases[at];
                        on[at] = -i8::from(unit > 0.0);
                        term[at] = larger(unit, 0.0) * weights[at];
                    }
                    trace.on[(first + row) * strips + strip] = on;
                    terms[row * strips + strip] = term;
                }
                if strip + 1 == strips {
                    for (tower, bias) in self.rest[3 * units..].iter().enumerate() {
                        let sums =
                            row_sums(&terms.as_flattened()[tower * hidden..], strips * TILE_COLUMNS, hidden);
                        for (row, sum) in (first..).zip(sums) {
                            trace.outputs[row * stacked + tower] = bias + sum;
                        }
                    }
                }
            },
        );
        trace.outputs.truncate(block.rows() * stacked);
    }

    /// How many counts make a slope of 1, at each tower. That follows from its own gradients alone.
    pub fn scales(&self, gradients: &[[u8; GRADIENT_BYTES]]) -> Scales {
        let (towers, lanes) = (self.shape.stacked, self.shape.stacked * LANES * LANES);
        let [mut peaks, mut totals, mut rows] = from_fn(|_| vec![0.0; lanes]);
        widely(
            #[inline(always)]
            || {
                for some in gradients.chunks(lanes) {
                    for (((peak, total), rows), &bytes) in
                        peaks.iter_mut().zip(&mut totals).zip(&mut rows).zip(some)
                    {
                        // The squashing's slope is at most 1, so a gradient bounds the slope at its output.
                        let size = decode_gradient(bytes).abs();
                        *peak = larger(*peak, size);
                        *total += size;
                        *rows += f32::from(size > 0.0);
                    }
                }
            },
        );
        let scale = |tower: usize| {
            let [peaks, totals, rows] =
                [&peaks, &totals, &rows].map(|all| all[tower..].iter().step_by(towers));
            let mean = totals.sum::<f32>() / rows.sum::<f32>().max(1.0);
            (PEAK_COUNTS / peaks.copied().fold(LEAST, larger)).min(MEAN_COUNTS / mean.max(LEAST))
        };
        Scales((0..towers).map(scale).collect())
    }

    /// Adds a block that has gone forward to the sums, given the gradients at its embeddings. The sums lie as the
    /// weights do, with none at the second layer's.
    pub fn add(
        &self,
        (block, trace): (&RowBlock, &Trace),
        (scales, received): (&Scales, &[[u8; GRADIENT_BYTES]]),
        scratch: &mut Scratch,
        sums: &mut [i32],
    ) {
        let (Shape { inputs, stacked, hidden, .. }, units) = (self.shape, self.shape.all_hidden());
        let (at, stride) = (self.shape.ranges(), units.next_multiple_of(TILE_COLUMNS));
        widely(
            #[inline(always)]
            || {
                let counts = slope_counts(block, trace, scales, received);
                let seats = seat(&counts, stacked);
                let rows = Vec::from_iter(seats.iter().map(|row| row.unwrap_or(0)));
                let (seats, rows) = (seats.as_chunks::<QUAD>().0, rows.as_chunks().0);
                scratch.inputs.turn(&block.inputs, rows);
                scratch.counts.fill(
                    rows.len(),
                    units,
                    #[inline(always)]
                    |four, line| {
                        interleave(rows[four].map(|row| &trace.on.as_flattened()[row * stride..]), line);
                        for (tower, total) in sums[at.output_bias.clone()].iter_mut().enumerate() {
                            let own =
                                seats[four].map(|row| row.map_or(0, |row| counts[row * stacked + tower]));
                            *total = total.wrapping_add(own.into_iter().map(i32::from).sum());
                            for on in &mut line[tower * hidden..][..hidden] {
                                *on &= quad(own);
                            }
                        }
                    },
                );
                add_to(&mut sums[at.hidden_bias.clone()], scratch.counts.totals.as_flattened());
                scratch.inputs.times(
                    &scratch.counts,
                    #[inline(always)]
                    |first, column, tile| {
                        for (input, more) in (first..inputs).zip(tile) {
                            let sums = &mut sums[input * units..][column..units];
                            match sums.first_chunk_mut::<TILE_COLUMNS>() {
                                Some(whole) => *whole = from_fn(|at| whole[at].wrapping_add(more[at])),
                                None => add_to(sums, more),
                            }
                        }
                    },
                );
            },
        );
    }
}

/// Each row's slope at each tower's output. All towers use the same dither, so that they do not drift apart.
#[inline(always)]
fn slope_counts(
    block: &RowBlock,
    trace: &Trace,
    scales: &Scales,
    received: &[[u8; GRADIENT_BYTES]],
) -> Vec<i8> {
    let (mut slopes, mut counts) = (scales.0.repeat(block.rows()), vec![0; received.len()]);
    for ((slope, &output), &bytes) in slopes.iter_mut().zip(&trace.outputs).zip(received) {
        *slope *= decode_gradient(bytes) * squash_slope(output);
    }
    let rows = counts.chunks_exact_mut(scales.0.len()).zip(slopes.chunks_exact(scales.0.len()));
    for ((counts, slopes), dither) in rows.zip(&block.slope_dithers) {
        for (count, slope) in counts.iter_mut().zip(slopes) {
            *count = nearest(slope + dither) as i8;
        }
    }
    counts
}

/// The row at each depth of the product, in whole quads. A row of zeros gets none, and a depth stays empty if its chain
/// has no room for the next row. Neither changes any sum.
#[inline(always)]
fn seat(counts: &[i8], towers: usize) -> Vec<Option<usize>> {
    let mut seats = Vec::with_capacity(counts.len() / towers + CHAINED_DEPTHS);
    let mut rooms = vec![0; 2 * towers];
    for (row, counts) in counts.chunks_exact(towers).enumerate() {
        let mut waits = counts.iter().fold(0, |any, count| any | count) != 0;
        while waits {
            if seats.len().is_multiple_of(CHAINED_DEPTHS) {
                rooms.fill(CHAIN_ROOM);
            }
            let rooms = &mut rooms[chain(seats.len()) * towers..][..towers];
            waits = rooms.iter().zip(counts).any(|(&room, count)| count.unsigned_abs() > room);
            if !waits {
                rooms.iter_mut().zip(counts).for_each(|(room, count)| *room -= count.unsigned_abs());
            }
            seats.push((!waits).then_some(row));
        }
    }
    seats.resize(seats.len().next_multiple_of(QUAD), None);
    seats
}

/// Takes a step down the total of the shares' sums.
pub fn descend(learner: &mut Learner, scales: &Scales, rows: usize, sums: &[&[u8]]) {
    let gradient = widely(
        #[inline(always)]
        || gradient(&learner.network, scales, sums),
    );
    learner.descend(rows, |first, slopes| slopes.copy_from_slice(&gradient[first..][..slopes.len()]));
}

/// A unit that is on is a straight line in the inputs. So its value times the slopes, which is the gradient at its
/// second weight, is that line applied to its sums.
#[inline(always)]
fn gradient(Network { shape, weights }: &Network, scales: &Scales, sums: &[&[u8]]) -> Vec<f32> {
    let (at, units) = (shape.ranges(), shape.all_hidden());
    let mut totals = vec![0_i32; shape.weights()];
    for sums in sums {
        assert_eq!(sums.len(), size_of_val(&totals[..]));
        for (total, &sum) in totals.iter_mut().zip(sums.as_chunks().0) {
            *total = total.wrapping_add(i32::from_le_bytes(sum));
        }
    }
    // Each total is overwritten by the bits of its slope.
    let bits = |slope: f32| slope.to_bits() as i32;
    let worths = Vec::from_iter((0..units).map(|unit| 1.0 / scales.0[unit / shape.hidden]));
    let (second, mut at_second) = (&weights[at.output_weight.clone()], vec![0.0; units]);
    let lines = totals[..at.hidden_bias.end].chunks_exact_mut(units).zip(weights.chunks_exact(units));
    for (input, (totals, first)) in lines.enumerate() {
        let step = if input < shape.inputs { Input::STEP } else { 1.0 };
        for ((((total, at_second), first), second), worth) in
            totals.iter_mut().zip(&mut at_second).zip(first).zip(second).zip(&worths)
        {
            let sum = *total as f32 * step * worth;
            *at_second += sum * first;
            *total = bits(sum * second);
        }
    }
    totals[at.output_weight].copy_from_slice(cast_slice::<f32, _>(&at_second));
    totals[at.output_bias].iter_mut().zip(&scales.0).for_each(|(it, scale)| *it = bits(*it as f32 / scale));
    totals.into_iter().map(|it| f32::from_bits(it as u32)).collect()
}

/// The sum of the first `len` terms in each of a tile's rows.
#[inline(always)]
fn row_sums(terms: &[f32], stride: usize, len: usize) -> [f32; TILE_ROWS] {
    let mut parts = [[0.0; LANES]; TILE_ROWS];
    for (row, parts) in parts.iter_mut().enumerate() {
        let (whole, rest) = terms[row * stride..][..len].as_chunks::<LANES>();
        *parts = whole.iter().fold([0.0; LANES], |sums, more| from_fn(|lane| sums[lane] + more[lane]));
        parts.iter_mut().zip(rest).for_each(|(sum, more)| *sum += more);
    }
    parts.map(|[a, b, c, d, e, f, g, h]| ((a + e) + (c + g)) + ((b + f) + (d + h)))
}

#[inline(always)]
pub fn add_to(sums: &mut [i32], more: &[i32]) {
    for (sum, &more) in sums.iter_mut().zip(more) {
        *sum = sum.wrapping_add(more);
    }
}

/// One instruction, where `f32::max` takes three.
#[inline(always)]
fn larger(a: f32, b: f32) -> f32 {
    if a > b { a } else { b }
}

#[cfg(test)]
mod tests {
    use charter::Secret;

    use super::*;
    use crate::{
        Loader, encode_gradient,
        network::{BLOCK_ROWS, Block, Gradient},
        rng::SeededRng,
    };

    fn assert_room(counts: &Counts) {
        let [chain, pair] = counts.fullest();
        assert!(chain <= CHAIN_ROOM.into() && pair <= PAIR_ROOM.into(), "{chain} and {pair}");
    }

    fn distance(found: &[f32], expected: &[f64]) -> f64 {
        let errors =
            found.iter().zip(expected).map(|(&found, expected)| (f64::from(found) - expected).powi(2));
        (errors.sum::<f64>() / expected.iter().map(|it| it * it).sum::<f64>()).sqrt()
    }

    /// How far the outputs, and the gradient at each layer, are from those in floats, as shares of their size.
    fn errors(network: &Network, inputs: &[Input], gradients: &[f32]) -> [f64; 3] {
        let (shape, width) = (network.shape, network.shape.stacked);
        let towers = CoarseTowers::from_bytes(shape, &CoarseTowers::of(network).to_bytes()).unwrap();
        assert_room(&towers.first);
        let received = Vec::from_iter(gradients.iter().map(|&it| encode_gradient(it)));
        let customers = Vec::from_iter(0..(received.len() / width) as u64);
        let rows = Loader::new(shape, Secret::new([1; 32])).load(&customers, |rows, out| {
            out.copy_from_slice(&inputs[rows.start * shape.inputs..][..out.len()])
        });
        let (scales, mut scratch) = (towers.scales(&received), Scratch::default());
        let (mut sums, mut expected) = (vec![0; shape.weights()], vec![0.0; shape.weights()]);
        let (mut outputs, mut expected_outputs) = (Vec::new(), Vec::new());
        let blocks = rows.0.iter().zip(inputs.chunks(BLOCK_ROWS * shape.inputs));
        for ((block, inputs), received) in blocks.zip(received.chunks(BLOCK_ROWS * width)) {
            let mut trace = Trace::default();
            towers.forward(block, &mut trace);
            towers.add((block, &trace), (&scales, received), &mut scratch, &mut sums);
            assert_room(&scratch.counts);

            let (mut floats, mut gradient) = (Block::default(), Gradient::default());
            network.forward(&mut floats, block.rows(), |out| {
                out.iter_mut().zip(inputs).for_each(|(out, it)| *out = it.value())
            });
            outputs.extend(&trace.outputs);
            expected_outputs.extend(floats.outputs.iter().map(|&it| f64::from(it)));
            // A unit that is next to zero may be on in one and off in the other.
            let (units, on) = (shape.all_hidden(), trace.on.as_flattened());
            for (at, unit) in floats.hidden.iter_mut().enumerate() {
                let is_on = on[at / units * units.next_multiple_of(TILE_COLUMNS) + at % units] != 0;
                assert!(is_on || *unit < 0.1);
                *unit = if is_on { unit.max(LEAST) } else { 0.0 };
            }
            for (output, &bytes) in floats.outputs.iter_mut().zip(received) {
                *output = decode_gradient(bytes) * squash_slope(*output);
            }
            gradient.clear(shape);
            network.backward(&floats, &mut gradient);
            expected.iter_mut().zip(gradient.at_weights.iter()).for_each(|(sum, &it)| *sum += f64::from(it));
        }
        let (found, second) =
            (gradient(network, &scales, &[cast_slice(&sums)]), shape.ranges().hidden_bias.end);
        [
            distance(&outputs, &expected_outputs),
            distance(&found[..second], &expected[..second]),
            distance(&found[second..], &expected[second..]),
        ]
    }

    /// These gradients are all noise, so an error of 5% adds a quarter of a percent to a step's variance.
    #[test]
    fn the_rounding_is_far_below_the_noise_of_a_step() {
        let mut rng = SeededRng::new(1, "test");
        for (inputs, hidden, rows) in [(21, 7, 701), (21, 45, 32_768), (551, 32, 300)] {
            let shape = Shape { inputs, stacked: 3, hidden, outputs: 1 };
            let mut network = Network::seeded(shape, (0..3).map(|seed| SeededRng::new(seed, "tower")));
            network.weights[shape.ranges().hidden_bias].fill_with(|| rng.within(0.5));
            let inputs = Vec::from_iter((0..rows * inputs).map(|_| Input::nearest(rng.within(2.0))));
            let gradient = |at: usize| if at / 3 % 4 == 1 { 0.0 } else { rng.within(1.0).powi(3) };
            let errors = errors(&network, &inputs, &Vec::from_iter((0..rows * 3).map(gradient)));
            assert!(errors.iter().all(|&error| error < 0.05), "{errors:?} for {rows} rows");
        }
    }

    #[test]
    fn the_largest_step_of_the_most_extreme_rows_and_gradients_does_not_overflow() {
        let (shape, rows) = (Shape { inputs: 1, stacked: 1, hidden: 1, outputs: 1 }, 1 << 20);
        // The unit is as large as it can be, and the output is 0, where the squashing is steepest.
        let network = Network { shape, weights: [-1.0, 0.0, 0.5, -2.0][..].into() };
        // In the last, the large ones fill their chains, and the small ones count only through their dithers.
        let uneven = [vec![1.0; 500], vec![0.004; 100_000]].concat();
        for gradients in [vec![9984.0; rows], vec![-1e-9; rows], vec![1.0], uneven] {
            let errors = errors(&network, &vec![Input(i8::MIN); gradients.len()], &gradients);
            assert!(errors[1] < 0.01 && errors[2] < 0.01, "{errors:?} for {} rows", gradients.len());
        }
    }
}
