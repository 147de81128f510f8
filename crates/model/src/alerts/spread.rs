//! Embeddings that lie far from the member's others, by Mahalanobis's distance.
//!
//! A member's towers all read the same columns, so their outputs move together. Noise does not, and
//! nor do values that were crafted to pull some panels one way and the rest the other.

use charter::{MemberId, Row};
use rayon::prelude::*;

use crate::{Layout, encoding::decode_embedding, rng::SeededRng};

const SAMPLE_ROWS: usize = 1 << 16;
/// The squared distance, for each value, beyond which a row is an outlier. The average row's is below 1.
const FAR: f32 = 6.0;
/// The bank's own values are not rounded, but are measured as if they were rounded to this many levels.
/// Otherwise any rare category would stand out, however little it mattered.
const MAX_LEVELS: usize = 13;
/// Rows measured side by side, so that the compiler can use vectors without reordering a sum.
const LANES: usize = 16;

pub fn outliers(layout: &Layout, member: MemberId, embeddings: &[u8], seed: u64) -> Vec<Row> {
    let (width, levels) = (layout.embedding_bytes(member), layout.sealed_levels(member));
    let values = std::array::from_fn(|byte| decode_embedding(levels.nearest(byte as u8)));
    let rows = embeddings.len() / width;
    let sample: Vec<&[u8]> = if rows <= SAMPLE_ROWS {
        embeddings.chunks(width).collect()
    } else {
        let mut rng = SeededRng::new(seed, "alerts");
        (0..SAMPLE_ROWS).map(|_| &embeddings[rng.below(rows) * width..][..width]).collect()
    };
    let level_width = 2.0 / (levels.count().min(MAX_LEVELS) - 1) as f64;
    let rounding_variance = level_width * level_width / 12.0;
    let distances = Spread::fit(&sample, values, rounding_variance).distances(embeddings).into_par_iter();
    distances.positions(|distance| distance > FAR * width as f32).map(|row| Row(row as u32)).collect()
}

struct Spread {
    /// What the heads read each byte as.
    values: [f32; 256],
    mean: Vec<f32>,
    /// The rows of the covariance's Cholesky factor, each up to its diagonal.
    factor: Vec<Vec<f32>>,
}

impl Spread {
    /// Outliers are left in on purpose: a kind of customer that is common widens the spread enough
    /// to fit inside it. `ridge` is added to every variance.
    fn fit(sample: &[&[u8]], values: [f32; 256], ridge: f64) -> Self {
        let value = |byte: u8| values[usize::from(byte)];
        let average = |of: &dyn Fn(&[u8]) -> f32| {
            sample.iter().map(|row| f64::from(of(row))).sum::<f64>() / sample.len() as f64
        };
        let mean: Vec<_> = (0..sample[0].len()).map(|at| average(&|row| value(row[at]))).collect();
        let mut factor: Vec<Vec<f64>> = Vec::new();
        for i in 0..mean.len() {
            let covariance = |j: usize| average(&|row| value(row[i]) * value(row[j])) - mean[i] * mean[j];
            let mut row = Vec::new();
            for (j, earlier) in factor.iter().enumerate() {
                row.push((covariance(j) - dot(&row, earlier)) / earlier[j]);
            }
            row.push((covariance(i) + ridge - dot(&row, &row)).sqrt());
            factor.push(row);
        }
        let narrow = |values: &Vec<f64>| values.iter().map(|&value| value as f32).collect();
        Self { values, mean: narrow(&mean), factor: factor.iter().map(narrow).collect() }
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
