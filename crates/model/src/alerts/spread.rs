//! How far an embedding lies from its member's others, by Mahalanobis's distance.
//!
//! A member's towers all read the same columns, so their outputs move together and fill only a
//! thin slab of the box. Noise and crafted values leave that slab.

use rayon::prelude::*;

use super::value;

/// Added to every variance, in squared levels, about as much as rounding adds.
const RIDGE: f64 = 0.1;
/// Rows measured side by side, so that the compiler can use vectors without reordering a sum.
const LANES: usize = 16;

pub struct Spread {
    mean: Vec<f32>,
    /// The rows of the covariance's Cholesky factor, each up to its diagonal.
    factor: Vec<Vec<f32>>,
}

impl Spread {
    /// Outliers are left in on purpose: a kind of customer that is common widens the spread enough
    /// to fit inside it.
    pub fn fit(sample: &[&[u8]]) -> Self {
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
            row.push((covariance(i) + RIDGE - dot(&row, &row)).sqrt());
            factor.push(row);
        }
        let narrow = |values: &Vec<f64>| values.iter().map(|&value| value as f32).collect();
        Self { mean: narrow(&mean), factor: factor.iter().map(narrow).collect() }
    }

    pub fn mean(&self) -> &[f32] {
        &self.mean
    }

    /// Each row's squared distance. Over the sample, they average at most one for each value.
    pub fn distances(&self, embeddings: &[u8]) -> Vec<f32> {
        let width = self.mean.len();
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
