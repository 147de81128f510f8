//! Embeddings that lie far from the member's others, by Mahalanobis's distance.
//!
//! A member's towers all read the same columns, so their outputs move together. Noise does not, and
//! nor do values that were crafted to pull some panels one way and the rest the other.

use charter::{MemberId, Row};
use rayon::prelude::*;

use crate::{Layout, rng::SeededRng};

const SAMPLE_ROWS: usize = 1 << 16;
/// The squared distance, for each value, beyond which a row is an outlier. The average row's is below 1.
const FAR: f32 = 6.0;
/// A liar can teach an honest member's towers to disagree about some kind of customer. So no distance makes
/// an outlier if more than this share of the refit's rows went beyond it.
const RARE_SHARE: f64 = 0.001;
/// The bank's own values are not rounded, but are measured as if they were rounded to this many levels.
/// Otherwise any rare category would stand out, however little it mattered.
const MAX_LEVELS: usize = 13;
/// Rows measured side by side, so that the compiler can use vectors without reordering a sum.
const LANES: usize = 16;

pub fn outliers(
    layout: &Layout,
    member: MemberId,
    embeddings: &[u8],
    rare_distance: f32,
    seed: u64,
) -> Vec<Row> {
    let width = layout.embedding_bytes(member);
    let (rows, mut rng) = (embeddings.len() / width, SeededRng::new(seed, "alerts"));
    let pick = |at| if rows <= SAMPLE_ROWS { at } else { rng.below(rows) };
    let sample = (0..rows.min(SAMPLE_ROWS)).map(pick).flat_map(|row| &embeddings[row * width..][..width]);
    let distances = Spread::fit(layout, member, &sample.copied().collect::<Vec<_>>()).distances(embeddings);
    // The margin keeps the rows that tie at the rare distance inside it, though the seal's spread differs a little.
    let far = (FAR * width as f32).max(1.2 * rare_distance);
    distances.into_par_iter().positions(|distance| distance > far).map(|row| Row(row as u32)).collect()
}

/// The mean and the covariance of one member's embeddings.
pub struct Spread {
    /// What the heads read each byte as.
    values: [f32; 256],
    mean: Vec<f32>,
    /// The rows of the covariance's Cholesky factor, each up to its diagonal.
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
        let mut factor: Vec<Vec<f64>> = Vec::new();
        for i in 0..width {
            let covariance = |j: usize| products[i * width + j] / (embeddings.len() / width) as f64;
            let mut row = Vec::new();
            for (j, earlier) in factor.iter().enumerate() {
                row.push((covariance(j) - dot(&row, earlier)) / earlier[j]);
            }
            row.push((covariance(i) + rounding_variance - dot(&row, &row)).sqrt());
            factor.push(row);
        }
        let narrow = |values: &Vec<f64>| values.iter().map(|&value| value as f32).collect();
        Self { values, mean: narrow(&mean), factor: factor.iter().map(narrow).collect() }
    }

    /// Fisher's weights: the inverse of the covariance, times the gap between the two outcomes' means.
    pub fn discriminant(&self, embeddings: &[u8], defaulted: &[bool]) -> Vec<f32> {
        let width = self.mean.len();
        if !defaulted.contains(&true) || !defaulted.contains(&false) {
            return vec![0.0; width];
        }
        let [bad, good] = [true, false].map(|outcome| {
            let rows = embeddings.chunks(width).zip(defaulted).filter(|&(_, &label)| label == outcome);
            mean(&self.values, width, rows.map(|(row, _)| row))
        });
        let mut weights: Vec<_> = bad.iter().zip(good).map(|(bad, good)| (bad - good) as f32).collect();
        // Solves with the factor, and then with its transpose.
        for i in 0..width {
            let known: f32 = (0..i).map(|j| self.factor[i][j] * weights[j]).sum();
            weights[i] = (weights[i] - known) / self.factor[i][i];
        }
        for i in (0..width).rev() {
            let known: f32 = (i + 1..width).map(|j| self.factor[j][i] * weights[j]).sum();
            weights[i] = (weights[i] - known) / self.factor[i][i];
        }
        weights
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
        let blocks = distances.par_chunks_mut(LANES).zip(embeddings.par_chunks(LANES * width));
        blocks.for_each_init(Vec::new, |whitened: &mut Vec<[f32; LANES]>, (distances, rows)| {
            whitened.clear();
            for (at, (weights, mean)) in self.factor.iter().zip(&self.mean).enumerate() {
                let mut rest = [0.0; LANES];
                rest.iter_mut().zip(rows.chunks(width)).for_each(|(rest, row)| *rest = value(row[at]) - mean);
                for (earlier, weight) in whitened.iter().zip(weights) {
                    rest = std::array::from_fn(|lane| rest[lane] - weight * earlier[lane]);
                }
                let rest = rest.map(|rest| rest / weights[at]);
                distances.iter_mut().zip(rest).for_each(|(distance, rest)| *distance += rest * rest);
                whitened.push(rest);
            }
        });
        distances
    }
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

fn mean<'a>(values: &[f32; 256], width: usize, rows: impl Iterator<Item = &'a [u8]>) -> Vec<f64> {
    let (mut sums, mut count) = (vec![0.0; width], 0.0);
    for row in rows {
        sums.iter_mut().zip(row).for_each(|(sum, &byte)| *sum += f64::from(values[usize::from(byte)]));
        count += 1.0;
    }
    sums.into_iter().map(|sum| sum / count).collect()
}
