//! A matrix rounded to 16-bit integers, with a scale for each column.

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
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
pub struct Line(pub(super) [Pair; STRIP_COLUMNS]);

/// No column's scale depends on another's, so neither does one tower on another.
#[derive(Clone)]
pub struct Rounded {
    pub depth: usize,
    pub(super) columns: usize,
    /// Strip by strip, and within a strip by depth.
    pub(super) lines: Vec<Line>,
    /// What one count is worth, in each column of a product with inputs.
    pub(super) steps: Vec<[f32; STRIP_COLUMNS]>,
    /// The rounded numbers as the matrix unit reads them, once it has needed them.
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
        let mut peaks = vec![LEAST_PEAK; matrix.columns];
        for row in 0..matrix.rows {
            for (peak, value) in peaks.iter_mut().zip(matrix.row(row)) {
                *peak = peak.max(value.abs());
            }
        }
        let scales: Vec<_> = peaks.into_iter().map(|peak| levels(matrix.rows) / peak).collect();
        let mut rounded = Self::of_counts(
            matrix.rows,
            matrix.columns,
            #[inline(always)]
            |row, counts| {
                let values = matrix.row(row).iter().zip(&scales);
                counts.iter_mut().zip(values).for_each(|(count, (value, scale))| *count = value * scale);
            },
        );
        let steps = rounded.steps.as_flattened_mut().iter_mut();
        steps.zip(scales).for_each(|(step, scale)| *step = Input::STEP / scale);
        rounded
    }

    /// For products that stay in counts. `write(row, counts)` is called for each row in turn, and its caller has
    /// scaled them to fit 16 bits, and their sums to fit 32.
    #[inline(always)]
    pub fn of_counts(depth: usize, columns: usize, mut write: impl FnMut(usize, &mut [f32])) -> Self {
        let (mut rounded, pairs) = (Self::zeros(depth, columns), depth.div_ceil(2));
        let [mut upper, mut lower] = [0; 2].map(|_| vec![[0.0; STRIP_COLUMNS]; rounded.steps.len()]);
        for pair in 0..pairs {
            write(2 * pair, &mut upper.as_flattened_mut()[..columns]);
            match 2 * pair + 1 {
                row if row < depth => write(row, &mut lower.as_flattened_mut()[..columns]),
                _ => lower.as_flattened_mut().fill(0.0),
            }
            for (strip, (upper, lower)) in upper.iter().zip(&lower).enumerate() {
                let mut line = [0; STRIP_COLUMNS];
                for lane in 0..STRIP_COLUMNS {
                    line[lane] = nearest(upper[lane]) & 0xffff | nearest(lower[lane]) << 16;
                }
                rounded.lines[strip * pairs + pair] = bytemuck::cast(line);
            }
        }
        rounded
    }

    fn zeros(depth: usize, columns: usize) -> Self {
        let strips = columns.next_multiple_of(PADDED_COLUMNS) / STRIP_COLUMNS;
        Self {
            depth,
            columns,
            lines: vec![Line::zeroed(); strips * depth.div_ceil(2)],
            steps: vec![[0.0; STRIP_COLUMNS]; strips],
            #[cfg(all(target_arch = "x86_64", target_os = "linux"))]
            tiles: Default::default(),
        }
    }

    /// For each column, the most that its product with any inputs can be.
    pub fn reach(&self) -> Vec<f32> {
        let mut reach = vec![[0.0; STRIP_COLUMNS]; self.steps.len()];
        let strips = self.lines.chunks(self.depth.div_ceil(2).max(1)).zip(&self.steps).zip(&mut reach);
        for ((lines, steps), reach) in strips {
            let mut sums = [0_u32; 2 * STRIP_COLUMNS];
            for line in lines {
                let counts = sums.iter_mut().zip(line.0.as_flattened());
                counts.for_each(|(sum, count)| *sum = sum.wrapping_add(count.unsigned_abs().into()));
            }
            *reach = std::array::from_fn(|lane| {
                128.0 * (sums[2 * lane] + sums[2 * lane + 1]) as f32 * steps[lane]
            });
        }
        reach.as_flattened()[..self.columns].to_vec()
    }

    pub fn bytes(&self) -> [&[u8]; 2] {
        [cast_slice(&self.lines), cast_slice(&self.steps)]
    }

    /// `None` unless there are as many [`Self::bytes`] as a matrix of this size has.
    pub fn from_bytes(depth: usize, columns: usize, bytes: &[u8]) -> Option<Self> {
        let mut rounded = Self::zeros(depth, columns);
        let (lines, steps) = bytes.split_at_checked(size_of_val(&rounded.lines[..]))?;
        (steps.len() == size_of_val(&rounded.steps[..])).then(|| {
            cast_slice_mut(&mut rounded.lines).copy_from_slice(lines);
            cast_slice_mut(&mut rounded.steps).copy_from_slice(steps);
            rounded
        })
    }
}

/// What a column's largest value becomes: as much as lets no sum of products with bytes overflow 32 bits.
pub(super) fn levels(depth: usize) -> f32 {
    (i32::MAX as usize / (128 * depth.max(1))).min(i16::MAX as usize) as f32
}

/// Rounds ties to even, up to 2²². The addition leaves the integer in the float's low bits, and unlike a cast it vectorises.
#[inline(always)]
pub fn nearest(value: f32) -> i32 {
    const SHIFT: f32 = (3 << 22) as f32;
    (value + SHIFT).to_bits().wrapping_sub(SHIFT.to_bits()) as i32
}
