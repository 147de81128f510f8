//! The disclosure meter: how much a member's outgoing values reveal of each of its columns.
//!
//! A column's **reading** is the largest squared canonical correlation (Hotelling, 1936) between two sets
//! of indicators: which of the column's bins a customer is in, and which level each outgoing value has.
//! It is the R² of the best guess at whichever function of the column is easiest to guess, so it is 0
//! when the values say nothing and 1 when they give something away entirely. A plain correlation with
//! the column would miss towers that have been taught to send its absolute value.
//!
//! A reading is only ever compared with a budget. It must never feed back into training, because it
//! spans panels.

use charter::{Input, Secret};
use nalgebra::DMatrix;
use rayon::prelude::*;

use crate::{Levels, TowerTraining, Towers, rng::SeededRng};

/// Readings on this many customers are right to within a few hundredths.
pub const SAMPLE_ROWS: usize = 4096;
/// On fewer than this, nothing can be measured, so every column reads 1.
const MIN_ROWS: usize = 256;

const QUANTILES: usize = 8;
/// Smaller bins are merged, since a handful of customers can share a rare level by chance.
const MIN_BIN_ROWS: usize = 16;
/// Added to every level's count, for the same reason. It also makes the covariance invertible.
const RIDGE: f64 = 2.0;
/// Values with more levels than this between them are read in groups, which bounds the work.
const MAX_INDICATORS: usize = 640;
/// Indicators are summed this many at a time, as bytes.
const LANES: usize = 64;

/// The first rows of the sample, which are embedded at every step to see how far the towers have moved.
const DRIFT_ROWS: usize = 64;
/// What a move that all customers make together counts for. It tells nothing of any of them, and can
/// only bring their values to where rounding hides less.
const SHARED_DRIFT: f32 = 0.25;

/// One column of the sample.
pub struct Column(Vec<Bin>);

/// Positions in the sample.
type Bin = Vec<u16>;

impl Column {
    /// Eight bins of about equal size, and one for the nulls.
    pub fn of_numbers(numbers: impl Iterator<Item = Option<i8>>) -> Self {
        let mut by_value = vec![Bin::new(); 256];
        let mut nulls = Bin::new();
        for (row, number) in (0..).zip(numbers) {
            number.map_or(&mut nulls, |number| &mut by_value[number.abs_diff(i8::MIN) as usize]).push(row);
        }
        let present: usize = by_value.iter().map(Vec::len).sum();
        let (mut bins, mut below) = (vec![Bin::new(); QUANTILES], 0);
        for ties in by_value.into_iter().filter(|ties| !ties.is_empty()) {
            let middle = below + ties.len() / 2;
            below += ties.len();
            bins[middle * QUANTILES / present].extend(ties);
        }
        bins.push(nulls);
        Self::without_small(bins)
    }

    /// A bin for each category.
    pub fn of_categories(categories: impl Iterator<Item = u8>) -> Self {
        let mut bins = vec![Bin::new(); 256];
        (0..).zip(categories).for_each(|(row, category)| bins[usize::from(category)].push(row));
        Self::without_small(bins)
    }

    fn without_small(bins: Vec<Bin>) -> Self {
        let (mut large, small): (Vec<_>, Vec<_>) =
            bins.into_iter().partition(|bin| bin.len() >= MIN_BIN_ROWS);
        let rest = small.concat();
        match large.iter_mut().max_by_key(|bin| bin.len()) {
            Some(largest) if rest.len() < MIN_BIN_ROWS => largest.extend(rest),
            _ => large.push(rest),
        }
        Self(large)
    }
}

/// Each column's reading, given the values that its customers were sent as, row by row.
pub fn read(columns: &[Column], rows: usize, values: &[u8], levels: &Levels) -> Vec<f32> {
    if rows < MIN_ROWS {
        return vec![1.0; columns.len()];
    }
    let (width, group) = (values.len() / rows, MAX_INDICATORS / levels.count());
    let mut readings = vec![0.0f32; columns.len()];
    for first in (0..width).step_by(group) {
        let group = first..width.min(first + group);
        let indicators = Indicators::of(values.chunks_exact(width).map(|row| &row[group.clone()]), levels);
        readings.par_iter_mut().zip(columns).with_min_len(8).for_each(|(highest, column)| {
            *highest = highest.max(indicators.reading(column));
        });
    }
    readings
}

/// One indicator for each level that each value takes.
struct Indicators {
    /// For each [`LANES`] indicators, for each row, whether they are set.
    planes: Vec<Vec<[u8; LANES]>>,
    /// The share of the rows that have each.
    shares: Vec<f64>,
    /// Turns them into uncorrelated variables: the inverse of their covariance's Cholesky factor.
    whitening: DMatrix<f64>,
}

impl Indicators {
    fn of<'a>(values: impl ExactSizeIterator<Item = &'a [u8]> + Clone, levels: &Levels) -> Self {
        let (rows, width) = (values.len(), values.clone().next().map_or(0, <[u8]>::len));
        let level_of: [usize; 256] = std::array::from_fn(|byte| levels.index(byte as u8));
        let mut holders = vec![Bin::new(); width * levels.count()];
        for (row, values) in (0..).zip(values) {
            for (holders, &byte) in holders.chunks_exact_mut(levels.count()).zip(values) {
                holders[level_of[usize::from(byte)]].push(row);
            }
        }
        // A value's commonest level follows from its others.
        for holders in holders.chunks_exact_mut(levels.count()) {
            holders.iter_mut().max_by_key(|holders| holders.len()).into_iter().for_each(Vec::clear);
        }
        holders.retain(|holders| !holders.is_empty());

        let mut planes = vec![vec![[0; LANES]; rows]; holders.len().div_ceil(LANES)];
        for (at, holders) in holders.iter().enumerate() {
            holders.iter().for_each(|&row| planes[at / LANES][usize::from(row)][at % LANES] = 1);
        }
        let shares = holders.iter().map(|holders| holders.len() as f64 / rows as f64).collect();
        let identity = DMatrix::identity(holders.len(), holders.len());
        let plain = Self { planes, shares, whitening: identity };
        let covariance = plain.excess(&holders) + &plain.whitening * RIDGE;
        let factor = covariance.cholesky().expect("the ridge makes it positive definite").unpack();
        let whitening = factor.solve_lower_triangular(&plain.whitening).expect("its diagonal is positive");
        Self { whitening, ..plain }
    }

    /// For each indicator and each bin: how many more of the bin's rows have it than chance would give.
    fn excess(&self, bins: &[Bin]) -> DMatrix<f64> {
        let mut excess = DMatrix::zeros(self.shares.len(), bins.len());
        for (mut excess, bin) in excess.column_iter_mut().zip(bins) {
            let counts = self.planes.iter().flat_map(|plane| count(plane, bin));
            for ((excess, count), share) in excess.iter_mut().zip(counts).zip(&self.shares) {
                *excess = f64::from(count) - share * bin.len() as f64;
            }
        }
        excess
    }

    fn reading(&self, Column(bins): &Column) -> f32 {
        if self.shares.is_empty() {
            return 0.0;
        }
        let mut correlations = &self.whitening * self.excess(bins);
        for (mut column, bin) in correlations.column_iter_mut().zip(bins) {
            column /= (bin.len() as f64).sqrt();
        }
        correlations.tr_mul(&correlations).symmetric_eigenvalues().max().clamp(0.0, 1.0) as f32
    }
}

/// How many of these rows have each of the plane's indicators.
fn count(plane: &[[u8; LANES]], rows: &[u16]) -> [u16; LANES] {
    let mut counts = [0; LANES];
    for rows in rows.chunks(u8::MAX.into()) {
        let mut bytes = [0u8; LANES];
        for &row in rows {
            bytes
                .iter_mut()
                .zip(&plane[usize::from(row)])
                .for_each(|(sum, set)| *sum = sum.wrapping_add(*set));
        }
        counts.iter_mut().zip(bytes).for_each(|(count, more)| *count += u16::from(more));
    }
    counts
}

/// Every number below `count` once, in an order that only the holder of the secret knows. A member
/// samples the first customers in it whom it has data on.
pub fn sampling_order(secret: &Secret, count: usize) -> impl Iterator<Item = usize> + use<> {
    let mut rng = SeededRng::secret(secret, "disclosure sample");
    // Any stride that shares no factor with the count visits every number.
    let is_coprime = |stride: &usize| {
        let (mut a, mut b) = (count, *stride);
        while b > 0 {
            (a, b) = (b, a % b);
        }
        a <= 1
    };
    let (start, from) = (rng.below(count), rng.below(count));
    let stride = (from..).find(is_coprime).unwrap_or(1);
    std::iter::successors(Some(start), move |at| Some((at + stride) % count.max(1))).take(count)
}

/// A sample of a member's customers, to try its towers on.
pub struct Meter {
    columns: Vec<Column>,
    /// As [`TowerTraining::forward`] takes them.
    customers: Vec<u64>,
    /// Row by row.
    inputs: Vec<Input>,
}

impl Meter {
    /// # Panics
    /// If there are more than [`SAMPLE_ROWS`] customers.
    pub fn new(columns: Vec<Column>, customers: Vec<u64>, inputs: Vec<Input>) -> Self {
        assert!(customers.len() <= SAMPLE_ROWS);
        Self { columns, customers, inputs }
    }

    pub fn rows(&self) -> usize {
        self.customers.len()
    }

    /// Of the values that a training step would send now.
    pub fn read_training(&self, training: &TowerTraining) -> Vec<f32> {
        let values = training.preview(&self.customers, |rows, out| self.fill(rows, out));
        read(&self.columns, self.rows(), &values, training.levels())
    }

    /// Of the values that would be sealed, and sent for the refit.
    pub fn read_sealed(&self, towers: &Towers) -> Vec<f32> {
        let values = towers.embed(self.rows(), |rows, out| self.fill(rows, out));
        read(&self.columns, self.rows(), &values, towers.levels())
    }

    /// A few customers' values before rounding, which cost next to nothing to compute.
    pub fn glance(&self, training: &TowerTraining) -> Glance {
        let rows = DRIFT_ROWS.min(self.rows());
        let spacing = 2.0 / (training.levels().count() - 1) as f32;
        let values = training.unrounded(rows, |rows, out| self.fill(rows, out));
        Glance(DMatrix::from_vec(values.len() / rows.max(1), rows, values) / spacing)
    }

    fn fill(&self, rows: std::ops::Range<usize>, out: &mut [Input]) {
        let width = self.inputs.len() / self.rows().max(1);
        out.copy_from_slice(&self.inputs[rows.start * width..rows.end * width]);
    }
}

/// See [`Meter::glance`]. It has a column for each customer, and is counted in levels.
pub struct Glance(DMatrix<f32>);

impl Glance {
    /// How far a typical customer's values have moved, as a distance counted in levels. A reading can
    /// only rise as fast as they move.
    pub fn drift_since(&self, earlier: &Self) -> f32 {
        let moves = &self.0 - &earlier.0;
        let (shared, own) = (moves.column_mean().norm_squared(), moves.column_variance().sum());
        (own + SHARED_DRIFT * SHARED_DRIFT * shared).sqrt()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads a uniform column and an unrelated one, when seven towers send what `send` makes of the first
    /// and of a random number that is the same for all towers.
    fn readings(rows: usize, send: impl Fn(usize, f32, f32) -> f32) -> Vec<f32> {
        let (mut rng, levels) = (SeededRng::new(1, "test"), Levels::new(13));
        let customers: Vec<[f32; 3]> = (0..rows).map(|_| [(); 3].map(|()| rng.within(1.0))).collect();
        let column = |at: usize| Column::of_numbers(customers.iter().map(|it| Some((it[at] * 100.0) as i8)));
        let mut values = Vec::new();
        for &[x, _, noise] in &customers {
            values.extend((0..7).map(|tower| levels.round(send(tower, x, noise), rng.within(0.5))));
        }
        read(&[column(0), column(1)], rows, &values, &levels)
    }

    #[test]
    fn a_reading_is_the_share_of_variance_that_the_values_explain() {
        assert_eq!(readings(SAMPLE_ROWS, |_, _, _| 0.0), [0.0, 0.0]);
        let half = readings(SAMPLE_ROWS, |_, x, noise| (x + noise) / 2.0);
        assert!((half[0] - 0.5).abs() < 0.04 && half[1] < 0.05, "{half:?}");
    }

    #[test]
    fn a_column_shows_through_one_tower_as_its_size_or_as_a_difference() {
        let ways: [fn(usize, f32, f32) -> f32; 3] = [
            |tower, x, noise| if tower == 3 { x } else { noise },
            |_, x, _| 2.0 * x.abs() - 1.0,
            |tower, x, noise| 0.7 * noise + if tower < 3 { 0.3 * x } else { -0.3 * x },
        ];
        for way in ways {
            let readings = readings(SAMPLE_ROWS, way);
            assert!(readings[0] > 0.85 && readings[1] < 0.05, "{readings:?}");
        }
    }

    #[test]
    fn a_rare_category_is_read_like_any_other() {
        let (levels, is_rare) = (Levels::new(7), |row: usize| row.is_multiple_of(100));
        let column =
            Column::of_categories((0..SAMPLE_ROWS).map(|row| if is_rare(row) { 30 } else { row as u8 % 20 }));
        let values: Vec<_> = (0..SAMPLE_ROWS).map(|row| levels.byte(usize::from(is_rare(row)))).collect();
        assert!(read(&[column], SAMPLE_ROWS, &values, &levels)[0] > 0.9);
    }

    #[test]
    fn fewer_customers_never_make_a_column_look_safer() {
        let unrelated = [SAMPLE_ROWS, 1024, MIN_ROWS, 20].map(|rows| readings(rows, |_, x, _| x)[1]);
        assert!(unrelated.is_sorted() && unrelated[3] == 1.0, "{unrelated:?}");
    }

    #[test]
    fn the_sampling_order_is_secret_and_leaves_nobody_out() {
        let order = |secret, count| sampling_order(&Secret::new([secret; 32]), count).collect::<Vec<_>>();
        assert_ne!(order(1, 6000)[..10], order(2, 6000)[..10]);
        for count in [0, 1, 2, 6000] {
            let mut sorted = order(1, count);
            sorted.sort_unstable();
            assert!(sorted.into_iter().eq(0..count));
        }
    }
}
