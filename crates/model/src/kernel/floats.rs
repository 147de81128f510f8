//! The product of two matrices of floats: the heads, and the towers' second layer.
//!
//! Every element of the result is one chain of fused multiply-adds, in order of depth. Tiles and
//! vector widths only choose which chains run side by side, so they cannot change a bit. One tile
//! loop is compiled for each instruction set, and the widest is picked at run time.

#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::{__m256, __m512};
use std::ops::Range;

use super::lanes::Lanes;
use crate::matrix::{View, ViewMut, cut};

/// A strip of the right-hand matrix this deep stays in the first-level cache.
const STRIP_DEPTH: usize = 100;

/// `out += left · right`
pub fn add_product(out: ViewMut, left: View, right: View) {
    Product::new(out, Left::plain(left), right).run();
}

/// `out += leftᵀ · right`
pub fn add_transposed_product(out: ViewMut, left: View, right: View) {
    Product::new(out, Left::transposed(left), right).run();
}

/// The left-hand matrix is read one value at a time, so it may lie either way round.
#[derive(Clone, Copy)]
struct Left<'a> {
    values: &'a [f32],
    rows: usize,
    depth: usize,
    row_stride: usize,
    depth_stride: usize,
}

impl<'a> Left<'a> {
    fn plain(matrix: View<'a>) -> Self {
        assert!(matrix.is_within_its_values());
        let View { values, rows, columns, stride } = matrix;
        Self { values, rows, depth: columns, row_stride: stride, depth_stride: 1 }
    }

    fn transposed(matrix: View<'a>) -> Self {
        let Self { values, rows, depth, row_stride, depth_stride } = Self::plain(matrix);
        Self { values, rows: depth, depth: rows, row_stride: depth_stride, depth_stride: row_stride }
    }
}

/// Three matrices whose shapes agree, and whose every element lies within their slices.
struct Product<'a> {
    out: ViewMut<'a>,
    left: Left<'a>,
    right: View<'a>,
}

impl<'a> Product<'a> {
    fn new(out: ViewMut<'a>, left: Left<'a>, right: View<'a>) -> Self {
        assert!(left.rows == out.rows && left.depth == right.rows && right.columns == out.columns);
        assert!(out.is_within_its_values() && right.is_within_its_values());
        Self { out, left, right }
    }

    fn run(self) {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512f") {
            // SAFETY: the processor has just reported the feature.
            return unsafe { self.with_avx512() };
        } else if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
            // SAFETY: likewise.
            return unsafe { self.with_avx2() };
        }
        self.portably();
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512f")]
    fn with_avx512(self) {
        // SAFETY: this function runs only with AVX-512.
        unsafe { self.strips::<__m512, 4>() }
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2,fma")]
    fn with_avx2(self) {
        // SAFETY: this function runs only with AVX2 and FMA.
        unsafe { self.strips::<__m256, 2>() }
    }

    fn portably(self) {
        // SAFETY: an array needs no instruction set.
        unsafe { self.strips::<[f32; 4], 4>() }
    }

    /// Covers the columns with strips `WIDEST` registers wide, then with narrower ones.
    ///
    /// # Safety
    /// The processor must have `L`'s instruction set.
    #[inline(always)]
    unsafe fn strips<L: Lanes, const WIDEST: usize>(mut self) {
        for depths in cut(self.left.depth, STRIP_DEPTH) {
            let mut column = 0;
            while column < self.out.columns {
                let rest = self.out.columns - column;
                // SAFETY: no strip is wider than the rest of the columns.
                column += unsafe {
                    if rest >= WIDEST * L::COUNT {
                        self.strip::<L, 6, WIDEST>(column, L::COUNT, &depths)
                    } else if rest >= 2 * L::COUNT {
                        self.strip::<L, 8, 2>(column, L::COUNT, &depths)
                    } else {
                        self.strip::<L, 8, 1>(column, rest.min(L::COUNT), &depths)
                    }
                };
            }
        }
    }

    /// Covers `WIDTH` registers of `lanes` columns each, and returns how many columns that is.
    ///
    /// # Safety
    /// As for `strips`, and the columns and depths must exist.
    #[inline(always)]
    unsafe fn strip<L: Lanes, const HEIGHT: usize, const WIDTH: usize>(
        &mut self,
        column: usize,
        lanes: usize,
        depths: &Range<usize>,
    ) -> usize {
        let mut row = 0;
        while row < self.out.rows {
            // SAFETY: no tile is taller than the rest of the rows.
            row += unsafe {
                match self.out.rows - row {
                    rest if rest >= HEIGHT => self.tile::<L, HEIGHT, WIDTH>(row, column, lanes, depths),
                    4.. => self.tile::<L, 4, WIDTH>(row, column, lanes, depths),
                    2.. => self.tile::<L, 2, WIDTH>(row, column, lanes, depths),
                    _ => self.tile::<L, 1, WIDTH>(row, column, lanes, depths),
                }
            };
        }
        WIDTH * lanes
    }

    /// Keeps a tile of sums in registers while it runs through the depths. Returns its height.
    ///
    /// # Safety
    /// As for `strip`, and the rows must exist.
    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "plain loops of fixed length are sure to be unrolled")]
    unsafe fn tile<L: Lanes, const HEIGHT: usize, const WIDTH: usize>(
        &mut self,
        row: usize,
        column: usize,
        lanes: usize,
        depths: &Range<usize>,
    ) -> usize {
        let Self { out, left, right } = self;
        // SAFETY: every row, column and depth exists, and `new` saw that all those lie within the slices.
        unsafe {
            let corner = out.values.as_mut_ptr().add(row * out.stride + column);
            let mut sums = [[L::splat(0.0); WIDTH]; HEIGHT];
            for r in 0..HEIGHT {
                for c in 0..WIDTH {
                    sums[r][c] = L::load(corner.add(r * out.stride + c * lanes), lanes);
                }
            }
            for depth in depths.clone() {
                let lefts = left.values.as_ptr().add(row * left.row_stride + depth * left.depth_stride);
                let rights = right.values.as_ptr().add(depth * right.stride + column);
                for r in 0..HEIGHT {
                    let factor = L::splat(*lefts.add(r * left.row_stride));
                    for c in 0..WIDTH {
                        sums[r][c] = factor.mul_add(L::load(rights.add(c * lanes), lanes), sums[r][c]);
                    }
                }
            }
            for r in 0..HEIGHT {
                for c in 0..WIDTH {
                    sums[r][c].store(corner.add(r * out.stride + c * lanes), lanes);
                }
            }
        }
        HEIGHT
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        matrix::{view, view_mut},
        rng::SeededRng,
    };

    /// Runs a product in every way that this processor can.
    fn every_way(start: View, left: Left, right: View) -> Vec<Vec<f32>> {
        let mut ways: Vec<fn(Product)> = vec![|p| p.run(), |p| p.portably()];
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
            // SAFETY: the processor has just reported both features.
            ways.push(|p| unsafe { p.with_avx2() });
        }
        let result = |way: fn(Product)| {
            let mut out = start.values.to_vec();
            way(Product::new(view_mut(&mut out, start.rows, start.columns), left, right));
            out
        };
        ways.into_iter().map(result).collect()
    }

    #[test]
    fn every_instruction_set_gives_the_bits_of_a_scalar_loop() {
        let mut rng = SeededRng::new(1, "test");
        for (rows, depth, columns) in [(1, 1, 1), (5, 0, 3), (8, 32, 4), (27, 300, 127), (50, 129, 224)] {
            let [start, left, right] = [rows * columns, rows * depth, depth * columns]
                .map(|len| (0..len).map(|_| rng.within(3.0)).collect::<Vec<_>>());
            let chain = |at: usize| {
                let (row, column) = (at / columns, at % columns);
                (0..depth)
                    .fold(start[at], |sum, k| left[row * depth + k].mul_add(right[k * columns + column], sum))
            };
            let expected: Vec<u32> = (0..start.len()).map(|at| chain(at).to_bits()).collect();

            let (start, left, right) =
                (view(&start, rows, columns), view(&left, rows, depth), view(&right, depth, columns));
            let plain = every_way(start, Left::plain(left), right);
            let transposed = every_way(start, Left::transposed(view(&left.transposed(), depth, rows)), right);
            for out in plain.iter().chain(&transposed) {
                assert_eq!(bytemuck::cast_slice::<f32, u32>(out), expected, "{rows} x {depth} x {columns}");
            }
        }
    }
}
