//! Both layers of towers that have few inputs and one output each, with a row in every lane.
//!
//! Apart, the two products would spend most of their time on storing the hidden units, and on sums that fill one lane.
//! Here no unit leaves its register. Each number is worked out by the same steps as there, so the bits are the same.

use std::array::from_fn;

use bytemuck::{Pod, cast, cast_slice};
use charter::Input;

use super::{
    integers::Total,
    rounded::{Pair, Rounded, STRIP_COLUMNS},
};

/// With more inputs than this the first layer is most of the work, and `integers` is as quick at that.
pub const MAX_SHALLOW_INPUTS: usize = 128;

pub struct ShallowTowers<'a> {
    pub first: &'a Rounded,
    /// One for each of the first layer's columns, as is `output_weight`.
    pub hidden_bias: &'a [f32],
    pub output_weight: &'a [f32],
    /// One for each tower.
    pub output_bias: &'a [f32],
}

impl ShallowTowers<'_> {
    /// Writes each row's outputs.
    pub fn forward(&self, inputs: &[Input], outputs: &mut [f32]) {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512vnni") {
            // SAFETY: the processor has just reported the feature.
            return unsafe { self.with_vnni(inputs, outputs) };
        } else if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
            // SAFETY: the processor has just reported both features.
            return unsafe { self.with_avx2(inputs, outputs) };
        }
        self.portably(inputs, outputs);
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512vnni")]
    fn with_vnni(&self, inputs: &[Input], outputs: &mut [f32]) {
        use std::arch::x86_64::*;
        self.bands::<_, 32, 8>(inputs, outputs, |sum, rows, weights| {
            _mm512_dpwssds_epi32(sum, rows, _mm512_set1_epi32(cast(weights)))
        });
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2,fma")]
    fn with_avx2(&self, inputs: &[Input], outputs: &mut [f32]) {
        use std::arch::x86_64::*;
        self.bands::<_, 16, 4>(inputs, outputs, |sum, rows, weights| {
            _mm256_add_epi32(sum, _mm256_madd_epi16(rows, _mm256_set1_epi32(cast(weights))))
        });
    }

    fn portably(&self, inputs: &[Input], outputs: &mut [f32]) {
        self.bands::<[i32; 4], 8, 4>(inputs, outputs, |sum, rows, weights| {
            let rows: [Pair; 4] = cast(rows);
            let times = |lane: usize, half: usize| i32::from(rows[lane][half]) * i32::from(weights[half]);
            from_fn(|lane| sum[lane].wrapping_add(times(lane, 0)).wrapping_add(times(lane, 1)))
        });
    }

    /// Takes `ROWS` rows, which fill two registers, through `UNITS` hidden units at a time.
    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "plain loops of fixed length are sure to be unrolled")]
    fn bands<Register: Pod, const ROWS: usize, const UNITS: usize>(
        &self,
        inputs: &[Input],
        outputs: &mut [f32],
        mul_add: impl Fn(Register, Register, Pair) -> Register,
    ) {
        let (first, towers) = (self.first, self.output_bias.len());
        let (depth, hidden, steps) = (first.depth, first.columns / towers, first.steps.as_flattened());
        let mut band = vec![[Register::zeroed(); 2]; depth.div_ceil(2)];
        for (nth, outputs) in outputs.chunks_mut(ROWS * towers).enumerate() {
            // What stays beyond the last row does not matter, since those outputs are dropped.
            let pairs: &mut [[Pair; ROWS]] = bytemuck::cast_slice_mut(&mut band).as_chunks_mut().0;
            for (lane, row) in inputs[nth * ROWS * depth..].chunks(depth.max(1)).take(ROWS).enumerate() {
                let (whole, last) = row.as_chunks();
                pairs.iter_mut().zip(whole).for_each(|(it, [a, b])| it[lane] = [a.0.into(), b.0.into()]);
                last.iter().for_each(|a| pairs[whole.len()][lane] = [a.0.into(), 0]);
            }
            for (tower, &bias) in self.output_bias.iter().enumerate() {
                let (units, mut totals) = (tower * hidden..(tower + 1) * hidden, [bias; ROWS]);
                for start in (units.start / UNITS * UNITS..units.end).step_by(UNITS) {
                    let mut sums = [[Register::zeroed(); 2]; UNITS];
                    for (rows, line) in band.iter().zip(&first.lines[start / STRIP_COLUMNS * band.len()..]) {
                        let weights = &line.0.as_chunks::<UNITS>().0[start % STRIP_COLUMNS / UNITS];
                        for unit in 0..UNITS {
                            for half in 0..2 {
                                sums[unit][half] = mul_add(sums[unit][half], rows[half], weights[unit]);
                            }
                        }
                    }
                    for (unit, sums) in (start..).zip(&sums).filter(|(unit, _)| units.contains(unit)) {
                        let (bias, step, weight) =
                            (self.hidden_bias[unit], steps[unit], self.output_weight[unit]);
                        let sums: &[i32] = cast_slice(sums);
                        for lane in 0..ROWS {
                            let unit = bias.plus(sums[lane], step);
                            totals[lane] =
                                (if unit > 0.0 { unit } else { 0.0 }).mul_add(weight, totals[lane]);
                        }
                    }
                }
                outputs.chunks_exact_mut(towers).zip(totals).for_each(|(row, total)| row[tower] = total);
            }
        }
    }
}

#[test]
fn every_instruction_set_gives_the_bits_of_the_two_products() {
    use crate::{
        network::{Block, Network, Shape},
        rng::SeededRng,
    };

    let mut rng = SeededRng::new(1, "shallow");
    for (inputs, stacked, hidden, rows) in [(1, 1, 1, 1), (7, 7, 32, 256), (12, 3, 13, 45), (128, 2, 100, 33)]
    {
        let shape = Shape { inputs, stacked, hidden, outputs: 1 };
        let weights = Vec::from_iter((0..shape.weights()).map(|_| rng.within(1.0)));
        let (network, at) = (Network { shape, weights: weights[..].into() }, shape.ranges());
        let (first, mut block) = (&Rounded::of(network.hidden_weight()), Block::<Vec<Input>>::default());
        block.inputs = (0..rows * inputs).map(|_| Input(rng.below(256) as i8)).collect();
        network
            .forward_with(&mut block, rows, |hidden, inputs| super::add_input_product(hidden, inputs, first));
        let [hidden_bias, output_weight, output_bias] =
            [at.hidden_bias, at.output_weight, at.output_bias].map(|part| &weights[part]);
        let towers = ShallowTowers { first, hidden_bias, output_weight, output_bias };
        let agrees = |forward: &dyn Fn(&mut [f32])| {
            let mut outputs = vec![0.0; rows * stacked];
            forward(&mut outputs);
            cast_slice::<_, u32>(&outputs) == cast_slice::<_, u32>(&block.outputs)
        };
        assert!(agrees(&|outputs| towers.forward(&block.inputs, outputs)));
        assert!(agrees(&|outputs| towers.portably(&block.inputs, outputs)));
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
            // SAFETY: the processor has just reported both features.
            assert!(agrees(&|outputs| unsafe { towers.with_avx2(&block.inputs, outputs) }));
        }
    }
}
