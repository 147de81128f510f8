//! The matrix product, where training spends its time.
//!
//! Every element of the result is one chain of fused multiply-adds, in order of depth. Tiles and
//! vector widths only choose which chains run side by side, so they cannot change a bit. The same
//! safe code is compiled once for each instruction set, and one is picked at run time.

use std::{array, ops::Range};

use crate::matrix::{View, ViewMut, cut};

/// A strip of the right-hand matrix this deep stays in the first-level cache.
const STRIP_DEPTH: usize = 128;

/// `out += left · right`
pub fn add_product(out: ViewMut, left: View, right: View) {
    assert_eq!((left.rows, left.columns, right.columns), (out.rows, right.rows, out.columns));
    Product::<false> { out, left, right }.run();
}

/// `out += leftᵀ · right`
pub fn add_transposed_product(out: ViewMut, left: View, right: View) {
    assert_eq!((left.columns, left.rows, right.columns), (out.rows, right.rows, out.columns));
    Product::<true> { out, left, right }.run();
}

struct Product<'a, const TRANSPOSED: bool> {
    out: ViewMut<'a>,
    left: View<'a>,
    right: View<'a>,
}

impl<const TRANSPOSED: bool> Product<'_, TRANSPOSED> {
    #[allow(unsafe_code)]
    fn run(self) {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512vl") {
            // SAFETY: the processor has just reported the feature that the function is compiled for.
            return unsafe { self.with_avx512() };
        } else if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
            // SAFETY: likewise.
            return unsafe { self.with_avx2() };
        }
        self.strips::<16>();
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512vl")]
    fn with_avx512(self) {
        self.strips::<64>();
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2,fma")]
    fn with_avx2(self) {
        self.strips::<16>();
    }

    /// Covers the columns with the widest strips that fit the registers, then narrower ones.
    #[inline(always)]
    fn strips<const WIDEST: usize>(mut self) {
        for depths in cut(self.right.rows, STRIP_DEPTH) {
            let mut column = 0;
            while column < self.out.columns {
                column += match WIDEST.min(self.out.columns - column) {
                    64.. => self.strip::<6, 64>(column, &depths),
                    32.. => self.strip::<8, 32>(column, &depths),
                    16.. => self.strip::<6, 16>(column, &depths),
                    8.. => self.strip::<8, 8>(column, &depths),
                    4.. => self.strip::<8, 4>(column, &depths),
                    _ => self.strip::<8, 1>(column, &depths),
                };
            }
        }
    }

    /// Returns how many columns it covered.
    #[inline(always)]
    fn strip<const HEIGHT: usize, const WIDTH: usize>(
        &mut self,
        column: usize,
        depths: &Range<usize>,
    ) -> usize {
        let tiled = self.out.rows / HEIGHT * HEIGHT;
        for row in (0..tiled).step_by(HEIGHT) {
            self.tile::<HEIGHT, WIDTH>(row, column, depths);
        }
        for row in tiled..self.out.rows {
            self.tile::<1, WIDTH>(row, column, depths);
        }
        WIDTH
    }

    /// Keeps a tile of sums in registers while it runs through the depths.
    #[inline(always)]
    fn tile<const HEIGHT: usize, const WIDTH: usize>(
        &mut self,
        row: usize,
        column: usize,
        depths: &Range<usize>,
    ) {
        let Self { out, left, right } = self;
        let mut sums = [[0.0; WIDTH]; HEIGHT];
        for (r, sums) in sums.iter_mut().enumerate() {
            sums.copy_from_slice(&out.values[(row + r) * out.stride + column..][..WIDTH]);
        }
        let mut lefts: [&[f32]; HEIGHT] = [&[]; HEIGHT];
        if !TRANSPOSED {
            for (r, values) in lefts.iter_mut().enumerate() {
                *values = &left.values[(row + r) * left.stride..][..depths.end];
            }
        }
        for depth in depths.clone() {
            let rights: [f32; WIDTH] = take(right.values, depth * right.stride + column);
            let factors: [f32; HEIGHT] = if TRANSPOSED {
                take(left.values, depth * left.stride + row)
            } else {
                array::from_fn(|r| lefts[r][depth])
            };
            for r in 0..HEIGHT {
                for c in 0..WIDTH {
                    sums[r][c] = factors[r].mul_add(rights[c], sums[r][c]);
                }
            }
        }
        for (r, sums) in sums.iter().enumerate() {
            out.values[(row + r) * out.stride + column..][..WIDTH].copy_from_slice(sums);
        }
    }
}

#[inline(always)]
fn take<const N: usize>(values: &[f32], start: usize) -> [f32; N] {
    values[start..start + N].try_into().expect("the slice is N long")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        dice::Dice,
        matrix::{view, view_mut},
    };

    /// Runs a product in every way that this processor can.
    #[allow(unsafe_code)]
    fn every_way<const TRANSPOSED: bool>(start: View, left: View, right: View) -> Vec<Vec<f32>> {
        let mut ways: Vec<fn(Product<TRANSPOSED>)> =
            vec![|p| p.run(), |p| p.strips::<16>(), |p| p.strips::<64>()];
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
            // SAFETY: the processor has just reported both features.
            ways.push(|p| unsafe { p.with_avx2() });
        }
        let result = |way: fn(Product<TRANSPOSED>)| {
            let mut out = start.values.to_vec();
            way(Product { out: view_mut(&mut out, start.rows, start.columns), left, right });
            out
        };
        ways.into_iter().map(result).collect()
    }

    #[test]
    fn every_instruction_set_gives_the_bits_of_a_scalar_loop() {
        let mut dice = Dice::new(1, "test");
        for (rows, depth, columns) in [(1, 1, 1), (5, 0, 3), (8, 32, 4), (27, 300, 127), (50, 129, 224)] {
            let [start, left, right] = [rows * columns, rows * depth, depth * columns]
                .map(|len| (0..len).map(|_| dice.within(3.0)).collect::<Vec<_>>());
            let chain = |at: usize| {
                let (row, column) = (at / columns, at % columns);
                (0..depth)
                    .fold(start[at], |sum, k| left[row * depth + k].mul_add(right[k * columns + column], sum))
            };
            let expected: Vec<u32> = (0..start.len()).map(|at| chain(at).to_bits()).collect();

            let (start, left, right) =
                (view(&start, rows, columns), view(&left, rows, depth), view(&right, depth, columns));
            let plain = every_way::<false>(start, left, right);
            let transposed = every_way::<true>(start, view(&left.transposed(), depth, rows), right);
            for out in plain.iter().chain(&transposed) {
                assert_eq!(bytemuck::cast_slice::<f32, u32>(out), expected, "{rows} x {depth} x {columns}");
            }
        }
    }
}
