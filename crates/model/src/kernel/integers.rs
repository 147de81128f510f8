//! The product of a table's inputs and a rounded matrix: a tower's first layer, forward and backward.
//!
//! Each element is one exact sum of integers, so no order of additions can change a bit. It is then
//! added to the result, which is any kind of [`Total`].

use std::{array::from_fn, ops::Range};

use bytemuck::{Pod, cast, cast_slice};
use charter::Input;

use super::rounded::{Pair, Rounded, STRIP_COLUMNS};
use crate::matrix::{Matrix, ViewMut, cut};

/// The left-hand matrix is widened this many rows at a time: few enough to stay in cache, and whole tiles.
const BAND_ROWS: usize = 48;

/// `out += inputs · right`
pub fn add_input_product(out: ViewMut, inputs: &[Input], right: &Rounded) {
    Product::<_, false> { out, inputs, right }.run();
}

/// `out += inputsᵀ · right`
pub fn add_transposed_input_product(out: Matrix<&mut [impl Total]>, inputs: &[Input], right: &Rounded) {
    Product::<_, true> { out, inputs, right }.run();
}

struct Product<'a, T, const TRANSPOSED: bool> {
    out: Matrix<&'a mut [T]>,
    inputs: &'a [Input],
    right: &'a Rounded,
}

impl<T: Total, const TRANSPOSED: bool> Product<'_, T, TRANSPOSED> {
    fn run(self) {
        #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
        if super::tiles::is_usable() {
            // SAFETY: that has just been checked.
            return unsafe { super::tiles::add_product::<_, TRANSPOSED>(self.out, self.inputs, self.right) };
        }
        self.with_vectors();
    }

    fn with_vectors(self) {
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

    /// This uses the saturating instruction, though nothing saturates, since the compiler splits the plain one in two.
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

    /// Covers the result with tiles of `HEIGHT` by `WIDTH` registers, each of which runs through all the depths.
    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "plain loops of fixed length are sure to be unrolled")]
    fn tiles<Register: Pod, const HEIGHT: usize, const WIDTH: usize>(
        mut self,
        splat: impl Fn(Pair) -> Register,
        mul_add: impl Fn(Register, Register, Register) -> Register,
    ) {
        const { assert!(BAND_ROWS.is_multiple_of(HEIGHT)) };
        let (right, rows) = (self.right, self.out.rows);
        assert!(self.out.columns == right.columns && self.inputs.len() == rows * right.depth);
        let (pairs, lanes) = (right.depth.div_ceil(2), size_of::<Register>() / size_of::<Pair>());
        let (registers, per_line) = (cast_slice::<_, Register>(&right.lines), STRIP_COLUMNS / lanes);
        let mut band = vec![[0; 2]; BAND_ROWS * pairs];
        for row in (0..rows).step_by(HEIGHT) {
            let within = row % BAND_ROWS;
            if within == 0 {
                self.widen(row..rows.min(row + BAND_ROWS), &mut band);
            }
            for column in (0..right.columns).step_by(WIDTH * lanes) {
                let mut sums = [[Register::zeroed(); WIDTH]; HEIGHT];
                for pair in 0..pairs {
                    let rights: [Register; WIDTH] = from_fn(|c| {
                        let line = (column / STRIP_COLUMNS + c / per_line) * pairs + pair;
                        // SAFETY: `Rounded` pads its columns to whole tiles.
                        unsafe { *registers.get_unchecked(line * per_line + c % per_line) }
                    });
                    for r in 0..HEIGHT {
                        let at = if TRANSPOSED {
                            pair * BAND_ROWS + within + r
                        } else {
                            (within + r) * pairs + pair
                        };
                        // SAFETY: a band holds whole tiles, of every pair.
                        let factor = splat(unsafe { *band.get_unchecked(at) });
                        for c in 0..WIDTH {
                            sums[r][c] = mul_add(sums[r][c], factor, rights[c]);
                        }
                    }
                }
                for (row, sums) in (row..rows).zip(&sums) {
                    let strips = cast_slice(sums).iter().zip(&right.steps[column / STRIP_COLUMNS..]);
                    for (out, (&sums, &steps)) in
                        self.out.row(row)[column..].chunks_mut(STRIP_COLUMNS).zip(strips)
                    {
                        add_scaled(out, sums, steps);
                    }
                }
            }
        }
    }

    /// Copies rows of the left-hand matrix into pairs. What lies beyond its last row or depth does not
    /// matter: those sums are dropped, and those depths meet zeros.
    #[inline(always)]
    fn widen(&self, rows: Range<usize>, band: &mut [Pair]) {
        let depth = self.right.depth;
        if TRANSPOSED {
            let at_depth = |at: usize| &self.inputs[at * self.out.rows..][rows.clone()];
            for (depths, band) in cut(depth, 2).zip(band.chunks_exact_mut(BAND_ROWS)) {
                let both = at_depth(depths.start).iter().zip(at_depth(depths.end - 1));
                band.iter_mut().zip(both).for_each(|(pair, (a, b))| *pair = [a.0.into(), b.0.into()]);
            }
        } else {
            for (within, row) in rows.enumerate() {
                let wide = band[within * depth.div_ceil(2)..].as_flattened_mut().iter_mut();
                wide.zip(&self.inputs[row * depth..][..depth])
                    .for_each(|(wide, input)| *wide = input.0.into());
            }
        }
    }
}

/// An element of a product's result.
pub trait Total: Copy {
    /// Adds a sum of which one count is worth `step`.
    fn plus(self, sum: i32, step: f32) -> Self;
}

impl Total for f32 {
    #[inline(always)]
    fn plus(self, sum: i32, step: f32) -> Self {
        self + sum as f32 * step
    }
}

/// It stays in counts, so that the order of whole products does not matter either.
impl Total for i32 {
    #[inline(always)]
    fn plus(self, sum: i32, _: f32) -> Self {
        self.wrapping_add(sum)
    }
}

/// Adds a strip's sums to those of its columns that exist.
#[inline(always)]
pub(super) fn add_scaled<T: Total>(out: &mut [T], sums: [i32; STRIP_COLUMNS], steps: [f32; STRIP_COLUMNS]) {
    match out.first_chunk_mut::<STRIP_COLUMNS>() {
        Some(whole) => *whole = from_fn(|lane| whole[lane].plus(sums[lane], steps[lane])),
        None => out.iter_mut().zip(sums).zip(steps).for_each(|((out, sum), step)| *out = out.plus(sum, step)),
    }
}

#[cfg(test)]
mod tests {
    use super::{super::rounded::levels, *};
    use crate::{
        matrix::{View, view, view_mut},
        rng::SeededRng,
    };

    /// Runs a product in every way that this processor can.
    fn every_way<const TRANSPOSED: bool>(start: View, inputs: &[Input], right: &Rounded) -> Vec<Vec<f32>> {
        let mut ways: Vec<fn(Product<f32, TRANSPOSED>)> =
            vec![|p| p.run(), |p| p.with_vectors(), |p| p.portably()];
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has just reported the feature.
            ways.push(|p| unsafe { p.with_avx2() });
        }
        let mut outs = vec![start.values.to_vec(); ways.len()];
        for (way, out) in ways.into_iter().zip(&mut outs) {
            way(Product { out: view_mut(out, start.rows, start.columns), inputs, right });
        }
        outs
    }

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

        let (start, right) = (view(start, rows, columns), &Rounded::of(view(right, depth, columns)));
        let turned: Vec<_> = (0..left.len()).map(|at| left[at % rows * depth + at / rows]).collect();
        for out in [every_way::<false>(start, left, right), every_way::<true>(start, &turned, right)].concat()
        {
            assert_eq!(cast_slice::<f32, u32>(&out), expected, "{rows} x {depth} x {columns}");
        }
    }

    #[test]
    fn every_instruction_set_gives_the_bits_of_a_scalar_loop() {
        let mut rng = SeededRng::new(1, "test");
        for shape in [[1, 1, 1], [5, 0, 3], [0, 7, 32], [8, 32, 4], [27, 300, 127], [50, 551, 224]] {
            let [rows, depth, columns] = shape;
            let [start, left, right] = [rows * columns, rows * depth, depth * columns]
                .map(|len| (0..len).map(|_| rng.within(4.0)).collect::<Vec<_>>());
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
