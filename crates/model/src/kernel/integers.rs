//! The product of a table's inputs and a rounded matrix: a tower's first layer, forward and backward.
//!
//! Each element is one exact sum of integers, so no order of additions can change a bit. It then
//! becomes a float, is multiplied by its column's step, and is added to the result.

use std::array::from_fn;

use bytemuck::{Pod, cast, cast_slice};
use charter::Input;

use super::rounded::{Pair, Rounded, STRIP_COLUMNS};
use crate::matrix::ViewMut;

/// Rows are padded with zeros to whole tiles of the tallest kind.
const PADDED_ROWS: usize = 12;

/// `out += inputs · right`
pub fn add_input_product(out: ViewMut, inputs: &[Input], right: &Rounded) {
    Product { left: Left::plain(inputs, out.rows, right.depth), out, right }.run();
}

/// `out += inputsᵀ · right`
pub fn add_transposed_input_product(out: ViewMut, inputs: &[Input], right: &Rounded) {
    Product { left: Left::transposed(inputs, out.rows, right.depth), out, right }.run();
}

/// Inputs widened to pairs. They are read one pair at a time, so they may lie either way round.
#[derive(Clone)]
struct Left {
    pairs: Vec<Pair>,
    row_stride: usize,
    pair_stride: usize,
}

impl Left {
    fn plain(inputs: &[Input], rows: usize, depth: usize) -> Self {
        assert_eq!(inputs.len(), rows * depth);
        let row_stride = depth.div_ceil(2);
        let mut pairs = vec![[0; 2]; rows.next_multiple_of(PADDED_ROWS) * row_stride];
        super::widely(
            #[inline(always)]
            || {
                for row in 0..rows {
                    let wide = pairs[row * row_stride..].as_flattened_mut().iter_mut();
                    wide.zip(&inputs[row * depth..][..depth])
                        .for_each(|(wide, input)| *wide = input.0.into());
                }
            },
        );
        Self { pairs, row_stride, pair_stride: 1 }
    }

    fn transposed(inputs: &[Input], rows: usize, depth: usize) -> Self {
        assert_eq!(inputs.len(), rows * depth);
        let pair_stride = rows.next_multiple_of(PADDED_ROWS);
        let (mut pairs, zeros) = (vec![[0; 2]; depth.div_ceil(2) * pair_stride], vec![Input::ZERO; rows]);
        super::widely(
            #[inline(always)]
            || {
                for pair in 0..depth.div_ceil(2) {
                    let (upper, rest) = inputs[2 * pair * rows..].split_at(rows);
                    let both = upper.iter().zip(if rest.is_empty() { &zeros } else { rest });
                    for (wide, (upper, lower)) in pairs[pair * pair_stride..].iter_mut().zip(both) {
                        *wide = [upper.0.into(), lower.0.into()];
                    }
                }
            },
        );
        Self { pairs, row_stride: 1, pair_stride }
    }
}

struct Product<'a> {
    out: ViewMut<'a>,
    left: Left,
    right: &'a Rounded,
}

impl Product<'_> {
    fn run(self) {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512vnni") {
            // SAFETY: the processor has just reported the feature.
            return unsafe { self.with_vnni() };
        } else if is_x86_feature_detected!("avx2") {
            // SAFETY: likewise.
            return unsafe { self.with_avx2() };
        }
        self.portably();
    }

    /// Nothing saturates. But the compiler would split the plain instruction into two slower ones.
    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512vnni")]
    fn with_vnni(self) {
        use std::arch::x86_64::*;
        self.tiles::<_, 12, 2>(
            |pair| _mm512_set1_epi32(cast(pair)),
            |sum, left, right| _mm512_dpwssds_epi32(sum, left, right),
        );
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2")]
    fn with_avx2(self) {
        use std::arch::x86_64::*;
        self.tiles::<_, 6, 2>(
            |pair| _mm256_set1_epi32(cast(pair)),
            |sum, left, right| _mm256_add_epi32(sum, _mm256_madd_epi16(left, right)),
        );
    }

    fn portably(self) {
        let mul_add = |sum: [i32; 4], left, right| {
            let (left, right): ([Pair; 4], [Pair; 4]) = (cast(left), cast(right));
            let times = |lane: usize, half: usize| i32::from(left[lane][half]) * i32::from(right[lane][half]);
            from_fn(|lane| sum[lane].wrapping_add(times(lane, 0)).wrapping_add(times(lane, 1)))
        };
        self.tiles::<_, 4, 4>(|pair| [cast(pair); 4], mul_add);
    }

    /// Keeps a tile of sums, `HEIGHT` by `WIDTH` registers, in place while it runs through the depths.
    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "plain loops of fixed length are sure to be unrolled")]
    fn tiles<Register: Pod, const HEIGHT: usize, const WIDTH: usize>(
        self,
        splat: impl Fn(Pair) -> Register,
        mul_add: impl Fn(Register, Register, Register) -> Register,
    ) {
        let Self { mut out, left, right } = self;
        assert_eq!(out.columns, right.columns);
        let (pairs, lanes) = (right.depth.div_ceil(2), size_of::<Register>() / size_of::<Pair>());
        let (registers, per_line) = (cast_slice::<_, Register>(&right.lines), STRIP_COLUMNS / lanes);
        for row in (0..out.rows).step_by(HEIGHT) {
            for column in (0..out.columns).step_by(WIDTH * lanes) {
                let mut sums = [[Register::zeroed(); WIDTH]; HEIGHT];
                for pair in 0..pairs {
                    let rights: [Register; WIDTH] = from_fn(|c| {
                        let line = (column / STRIP_COLUMNS + c / per_line) * pairs + pair;
                        // SAFETY: `Rounded` pads its columns to whole tiles.
                        unsafe { *registers.get_unchecked(line * per_line + c % per_line) }
                    });
                    for r in 0..HEIGHT {
                        let at = (row + r) * left.row_stride + pair * left.pair_stride;
                        // SAFETY: `Left` was made for these rows and this depth, padded to whole tiles.
                        let factor = splat(unsafe { *left.pairs.get_unchecked(at) });
                        for c in 0..WIDTH {
                            sums[r][c] = mul_add(sums[r][c], factor, rights[c]);
                        }
                    }
                }
                for (row, sums) in (row..out.rows).zip(&sums) {
                    let strips = cast_slice(sums).iter().zip(&right.steps[column / STRIP_COLUMNS..]);
                    for (out, (&sums, &steps)) in out.row(row)[column..].chunks_mut(STRIP_COLUMNS).zip(strips)
                    {
                        add_scaled(out, sums, steps);
                    }
                }
            }
        }
    }
}

/// Adds a strip's sums to those of its columns that exist.
#[inline(always)]
fn add_scaled(out: &mut [f32], sums: [i32; STRIP_COLUMNS], steps: [f32; STRIP_COLUMNS]) {
    let terms: [f32; STRIP_COLUMNS] = from_fn(|lane| sums[lane] as f32 * steps[lane]);
    match out.first_chunk_mut::<STRIP_COLUMNS>() {
        Some(whole) => *whole = from_fn(|lane| whole[lane] + terms[lane]),
        None => out.iter_mut().zip(terms).for_each(|(out, term)| *out += term),
    }
}

#[cfg(test)]
mod tests {
    use super::{super::rounded::levels, *};
    use crate::{
        dice::Dice,
        matrix::{view, view_mut},
    };

    /// Checks every way that this processor has, with the inputs lying both ways round.
    fn check(start: &[f32], left: &[Input], right: &[f32], [rows, depth, columns]: [usize; 3]) {
        let scalar = |at: usize| {
            let (inputs, weights) =
                (&left[at / columns * depth..], right.iter().skip(at % columns).step_by(columns));
            let scale = levels(depth) / weights.clone().fold(1e-20, |peak, weight| weight.abs().max(peak));
            let products =
                weights.zip(inputs).map(|(w, x)| (w * scale).round_ties_even() as i64 * i64::from(x.0));
            (start[at] + products.sum::<i64>() as f32 * (Input::STEP / scale)).to_bits()
        };
        let expected: Vec<_> = (0..start.len()).map(scalar).collect();

        let mut ways: Vec<fn(Product)> = vec![|p| p.run(), |p| p.portably()];
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has just reported the feature.
            ways.push(|p| unsafe { p.with_avx2() });
        }
        let right = &Rounded::of(view(right, depth, columns));
        let turned: Vec<_> = (0..left.len()).map(|at| left[at % rows * depth + at / rows]).collect();
        for left in [Left::plain(left, rows, depth), Left::transposed(&turned, rows, depth)] {
            for way in &ways {
                let mut out = start.to_vec();
                way(Product { out: view_mut(&mut out, rows, columns), left: left.clone(), right });
                assert_eq!(cast_slice::<f32, u32>(&out), expected, "{rows} x {depth} x {columns}");
            }
        }
    }

    #[test]
    fn every_instruction_set_gives_the_bits_of_a_scalar_loop() {
        let mut dice = Dice::new(1, "test");
        for shape in [[1, 1, 1], [5, 0, 3], [0, 7, 32], [8, 32, 4], [27, 300, 127], [50, 551, 224]] {
            let [rows, depth, columns] = shape;
            let [start, left, right] = [rows * columns, rows * depth, depth * columns]
                .map(|len| (0..len).map(|_| dice.within(4.0)).collect::<Vec<_>>());
            check(&start, &left.into_iter().map(Input::nearest).collect::<Vec<_>>(), &right, shape);
        }
    }

    #[test]
    fn the_largest_sums_do_not_overflow_and_zeros_stay_zero() {
        for depth in [511, 512, 513, 5001] {
            let right = [0.3, -7e9, 0.0, 1e-30].repeat(depth);
            check(&[0.0; 4], &vec![Input(i8::MIN); depth], &right, [1, depth, 4]);
        }
    }
}
