//! Embeddings that lie far from the member's others, by Mahalanobis's distance.
//!
//! A member's towers all read the same columns, so their outputs move together. Noise does not, and
//! nor do values that were crafted to pull some panels one way and the rest the other.

use charter::MemberId;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{Layout, kernel::widely, rng::SeededRng};

const SAMPLE_ROWS: usize = 1 << 16;
/// The squared distance, for each value, beyond which a row is an outlier. The average row's is below 1.
const FAR: f32 = 6.0;
/// A liar can teach an honest member's towers to disagree about some kind of customer. So no distance makes
/// an outlier if more than this share of the refit's rows went beyond it.
const RARE_SHARE: f64 = 0.001;
/// A member could lift that distance with a few wild rows in the refit, so it rises only this far.
const FARTHEST: f32 = 9.0;
/// The bank's own values are not rounded, but are measured as if they were rounded to this many levels.
/// Otherwise any rare category would stand out, however little it mattered.
const MAX_LEVELS: usize = 13;
/// Rows measured side by side, so that the compiler can use vectors without reordering a sum.
pub const TILE_ROWS: usize = 64;
/// Fewer tiles than this are not worth another thread.
pub const TILES_PER_TASK: usize = 256;

/// Where a member's usual embeddings end.
#[derive(Clone, Serialize, Deserialize)]
pub struct Boundary {
    spread: Spread,
    far: f32,
}

impl Boundary {
    pub(crate) fn of(
        layout: &Layout,
        member: MemberId,
        (rows, row): (usize, impl Fn(usize) -> Vec<u8>),
        rare_distance: f32,
        seed: u64,
    ) -> Self {
        let width = layout.embedding_bytes(member);
        let mut rng = SeededRng::new(seed, "alerts");
        let pick = |at| if rows <= SAMPLE_ROWS { at } else { rng.below(rows) };
        let sample = (0..rows.min(SAMPLE_ROWS)).map(pick).flat_map(row);
        // The margin keeps the rows that tie at the rare distance inside it, though the seal's spread differs a little.
        let far = (1.2 * rare_distance).clamp(FAR * width as f32, FARTHEST * width as f32);
        // A lone value has no others to disagree with. It is far from the mean for every customer of a member that holds few.
        let far = if width == 1 { f32::INFINITY } else { far };
        Self { spread: Spread::fit(layout, member, &sample.collect::<Vec<_>>()), far }
    }

    /// How much each of the usual embeddings' values rises as their sum under these `weights` rises by one.
    pub(super) fn slopes_along(&self, weights: &[f32]) -> Vec<f32> {
        let dot = |a: &[f32], b: &[f32]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f32>();
        let factor = &self.spread.factor;
        let column = |at: usize| (at..factor.len()).map(|row| factor[row][at] * weights[row]).sum();
        let whitened: Vec<f32> = (0..factor.len()).map(column).collect();
        factor.iter().map(|row| dot(row, &whitened) / dot(&whitened, &whitened)).collect()
    }

    /// The places of the embeddings that lie beyond it.
    pub fn outliers(&self, embeddings: &[u8]) -> Vec<usize> {
        let distances = self.spread.distances(embeddings).into_iter().enumerate();
        distances.filter(|&(_, distance)| distance > self.far).map(|(row, _)| row).collect()
    }
}

/// The mean and the covariance of one member's embeddings.
#[derive(Clone, Serialize, Deserialize)]
pub struct Spread {
    /// What the heads read each byte as.
    values: Vec<f32>,
    mean: Vec<f32>,
    /// It is not stored, since distances need only the `factor`.
    #[serde(skip)]
    pub covariance: Vec<Vec<f64>>,
    /// The covariance's Cholesky factor.
    factor: Vec<Vec<f32>>,
}

impl Spread {
    /// Outliers are left in on purpose: a kind of customer that is common widens the spread enough
    /// to fit inside it.
    pub fn fit(layout: &Layout, member: MemberId, embeddings: &[u8]) -> Self {
        let (width, levels) = (layout.embedding_bytes(member), layout.sealed_levels(member));
        let (values, level_width) = (levels.values(), 2.0 / (levels.count().min(MAX_LEVELS) - 1) as f64);
        let rounding_variance = level_width * level_width / 12.0;
        let mean = mean(&values, width, embeddings.chunks(width));
        let (mut products, mut centred) = (vec![0.0; width * width], vec![0.0; width]);
        for row in embeddings.chunks(width) {
            (0..width).for_each(|at| centred[at] = f64::from(values[usize::from(row[at])]) - mean[at]);
            for (products, one) in products.chunks_mut(width).zip(&centred) {
                products.iter_mut().zip(&centred).for_each(|(product, other)| *product += one * other);
            }
        }
        let mut covariance: Vec<Vec<_>> = products.chunks(width).map(Vec::from).collect();
        for (at, row) in covariance.iter_mut().enumerate() {
            row.iter_mut().for_each(|product| *product /= (embeddings.len() / width) as f64);
            row[at] += rounding_variance;
        }
        let narrow = |values: &Vec<f64>| values.iter().map(|&value| value as f32).collect();
        let factor = cholesky(width, |i, j| covariance[i][j]).iter().map(narrow).collect();
        Self { values: values.into(), mean: narrow(&mean), covariance, factor }
    }

    /// How much higher each value is, on average, for those who defaulted. There is none with only one outcome.
    pub fn gaps(&self, embeddings: &[u8], defaulted: &[bool]) -> Option<Vec<f64>> {
        let width = self.mean.len();
        let [bad, good] = [true, false].map(|outcome| {
            let rows = embeddings.chunks(width).zip(defaulted).filter(|&(_, &label)| label == outcome);
            defaulted.contains(&outcome).then(|| mean(&self.values, width, rows.map(|(row, _)| row)))
        });
        Some(bad?.iter().zip(good?).map(|(bad, good)| bad - good).collect())
    }

    pub fn rare_distance(&self, embeddings: &[u8]) -> f32 {
        let mut distances = self.distances(embeddings);
        let beyond = (RARE_SHARE * distances.len() as f64) as usize;
        *distances.select_nth_unstable_by(beyond, |a, b| b.total_cmp(a)).1
    }

    /// Each row's squared distance. Over the sample, they average at most one for each value.
    fn distances(&self, embeddings: &[u8]) -> Vec<f32> {
        let (width, value) = (self.mean.len(), |byte: u8| self.values[usize::from(byte)]);
        let mut distances = vec![0.0; embeddings.len() / width];
        let tiles = distances.par_chunks_mut(TILE_ROWS).zip(embeddings.par_chunks(TILE_ROWS * width));
        let room = || vec![[0.0; TILE_ROWS]; width];
        tiles.with_min_len(TILES_PER_TASK).for_each_init(room, |whitened, (distances, rows)| {
            for (at, column) in whitened.iter_mut().enumerate() {
                column.iter_mut().zip(rows.chunks_exact(width)).for_each(|(it, row)| *it = value(row[at]));
            }
            widely(
                #[inline(always)]
                || self.whiten(whitened, distances),
            );
        });
        distances
    }

    /// Takes a tile's values, column by column, and adds the squares of what it makes of them to the `distances`.
    #[inline(always)]
    fn whiten(&self, columns: &mut [[f32; TILE_ROWS]], distances: &mut [f32]) {
        for (at, (weights, mean)) in self.factor.iter().zip(&self.mean).enumerate() {
            let mut rest = columns[at];
            rest.iter_mut().for_each(|rest| *rest -= mean);
            for (earlier, weight) in columns[..at].iter().zip(weights) {
                rest.iter_mut().zip(earlier).for_each(|(rest, earlier)| *rest -= weight * earlier);
            }
            rest.iter_mut().for_each(|rest| *rest /= weights[at]);
            distances.iter_mut().zip(&rest).for_each(|(distance, rest)| *distance += rest * rest);
            columns[at] = rest;
        }
    }
}

/// The rows of a positive definite matrix's Cholesky factor, each up to its diagonal.
fn cholesky(size: usize, matrix: impl Fn(usize, usize) -> f64) -> Vec<Vec<f64>> {
    let mut factor: Vec<Vec<f64>> = Vec::new();
    for i in 0..size {
        let mut row = Vec::new();
        for (j, earlier) in factor.iter().enumerate() {
            row.push((matrix(i, j) - dot(&row, earlier)) / earlier[j]);
        }
        row.push((matrix(i, i) - dot(&row, &row)).sqrt());
        factor.push(row);
    }
    factor
}

/// Fisher's discriminant: the inverse of a covariance, times the gaps between two outcomes' means.
pub fn discriminant(covariance: impl Fn(usize, usize) -> f64, gaps: &[f64]) -> Vec<f64> {
    let (factor, mut weights) = (cholesky(gaps.len(), covariance), gaps.to_vec());
    for i in 0..gaps.len() {
        weights[i] = (weights[i] - dot(&factor[i][..i], &weights)) / factor[i][i];
    }
    for i in (0..gaps.len()).rev() {
        let known: f64 = (i + 1..gaps.len()).map(|j| factor[j][i] * weights[j]).sum();
        weights[i] = (weights[i] - known) / factor[i][i];
    }
    weights
}

pub fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

fn mean<'a>(values: &[f32], width: usize, rows: impl Iterator<Item = &'a [u8]>) -> Vec<f64> {
    let (mut sums, mut count) = (vec![0.0; width], 0.0);
    for row in rows {
        sums.iter_mut().zip(row).for_each(|(sum, &byte)| *sum += f64::from(values[usize::from(byte)]));
        count += 1.0;
    }
    sums.into_iter().map(|sum| sum / count).collect()
}
