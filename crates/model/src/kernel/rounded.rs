//! A matrix rounded to 16-bit integers, with a scale for each column.

use bytemuck::{Pod, Zeroable};
use charter::Input;

use crate::matrix::View;

/// Two neighbours in depth. One instruction multiplies both by another pair, and adds the results.
pub type Pair = [i16; 2];

pub const STRIP_COLUMNS: usize = 16;
/// Columns are padded with zeros to whole tiles of the widest kind.
const PADDED_COLUMNS: usize = 2 * STRIP_COLUMNS;

/// Keeps the scale of a column of zeros finite.
const LEAST_PEAK: f32 = 1e-20;

/// One pair from each of a strip's columns: a cache line.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct Line([Pair; STRIP_COLUMNS]);

/// No column's scale depends on another's, so neither does one tower on another.
#[derive(Clone)]
pub struct Rounded {
    pub(super) depth: usize,
    pub(super) columns: usize,
    /// Strip by strip, and within a strip by depth.
    pub(super) lines: Vec<Line>,
    /// What one count is worth, in each column of a product with inputs.
    pub(super) steps: Vec<[f32; STRIP_COLUMNS]>,
    /// The same numbers as the matrix unit reads them, once it has needed them.
    #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
    pub(super) tiles: std::sync::OnceLock<Vec<[super::tiles::Tile; 2]>>,
}

impl Rounded {
    pub fn of(matrix: View) -> Self {
        super::widely(
            #[inline(always)]
            || Self::round(matrix),
        )
    }

    #[inline(always)]
    fn round(matrix: View) -> Self {
        let (depth, columns, pairs) = (matrix.rows, matrix.columns, matrix.rows.div_ceil(2));
        let mut peaks = vec![LEAST_PEAK; columns];
        for row in 0..depth {
            for (peak, value) in peaks.iter_mut().zip(matrix.row(row)) {
                *peak = peak.max(value.abs());
            }
        }
        let scales: Vec<_> = peaks.into_iter().map(|peak| levels(depth) / peak).collect();

        let padded = columns.next_multiple_of(PADDED_COLUMNS);
        let mut lines = vec![Line::zeroed(); padded / STRIP_COLUMNS * pairs];
        let (zeros, mut across) = (vec![0.0; columns], vec![[0; 2]; padded]);
        for pair in 0..pairs {
            let lower = if 2 * pair + 1 < depth { matrix.row(2 * pair + 1) } else { &zeros };
            let values = matrix.row(2 * pair).iter().zip(lower).zip(&scales);
            for (out, ((upper, lower), scale)) in across.iter_mut().zip(values) {
                *out = [nearest(upper * scale), nearest(lower * scale)];
            }
            for (strip, &line) in across.as_chunks().0.iter().enumerate() {
                lines[strip * pairs + pair] = Line(line);
            }
        }
        let mut steps = vec![[0.0; STRIP_COLUMNS]; padded / STRIP_COLUMNS];
        steps.as_flattened_mut().iter_mut().zip(scales).for_each(|(step, scale)| *step = Input::STEP / scale);
        Self {
            depth,
            columns,
            lines,
            steps,
            #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
            tiles: Default::default(),
        }
    }
}

/// What a column's largest value becomes: as much as lets no sum of products with bytes overflow 32 bits.
pub(super) fn levels(depth: usize) -> f32 {
    (i32::MAX as usize / (128 * depth.max(1))).min(i16::MAX as usize) as f32
}

/// Rounds ties to even. The addition leaves the integer in the float's low bits, and unlike a cast it vectorises.
#[inline(always)]
fn nearest(value: f32) -> i16 {
    (value + (3 << 22) as f32).to_bits() as i16
}
