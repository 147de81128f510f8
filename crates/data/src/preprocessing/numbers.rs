//! Numbers are binned by rank. A bin's byte *is* its normal score, as an [`Input`], so decoding is
//! a copy, and missing decodes to the mean.

use std::hint::select_unpredictable;

use charter::Input;
use serde::{Deserialize, Serialize};

use super::MISSING;

const MAX_STEPS: f64 = i8::MAX as f64;

/// Each bin's highest number and its score in steps, both rising.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct NumberBins(Vec<(f64, i8)>);

impl NumberBins {
    /// The sample must hold no NaN.
    pub fn fit(mut sample: Vec<f64>) -> Self {
        // JSON has no infinities, and adding zero turns -0 into 0.
        sample.iter_mut().for_each(|number| *number = number.clamp(f64::MIN, f64::MAX) + 0.0);
        sample.sort_unstable_by(f64::total_cmp);
        let ties: Vec<&[f64]> = sample.chunk_by(|a, b| a == b).collect();
        let mut bins: Vec<(f64, i8)> = Vec::new();
        for (index, steps) in scores_in_steps(&ties, sample.len() as f64).enumerate() {
            let highest = ties.get(index + 1).map_or(f64::MAX, |next| between(ties[index][0], next[0]));
            match bins.last_mut() {
                Some(last) if last.1 == steps => last.0 = highest,
                _ => bins.push((highest, steps)),
            }
        }
        Self(bins)
    }

    pub fn varies(&self) -> bool {
        self.0.len() > 1
    }

    /// The numbers that get this byte.
    pub fn describe(&self, byte: u8) -> String {
        let below = self.0.iter().take_while(|&&(_, steps)| steps < byte as i8).count();
        let edge =
            |bin: usize| self.0.get(bin).map(|&(highest, _)| highest as f32).filter(|edge| edge.is_finite());
        match (below.checked_sub(1).and_then(edge), edge(below)) {
            (Some(low), Some(high)) => format!("between {low} and {high}"),
            (Some(low), None) => format!("above {low}"),
            (None, Some(high)) => format!("at most {high}"),
            (None, None) => "any number".into(),
        }
    }

    pub fn bin(&self, numbers: &[f64]) -> Vec<u8> {
        let (mut highest, mut bytes) = ([f64::INFINITY; 256], [MISSING; 256]);
        for (index, &(edge, steps)) in self.0.iter().take(256).enumerate() {
            highest[index] = if index + 1 < self.0.len() { edge } else { f64::INFINITY };
            bytes[index] = steps as u8;
        }
        // A fixed number of steps and no branches, so the processor overlaps one number's with the next's.
        let byte = |&number: &f64| {
            let halve = |bin: usize, stride: usize| {
                select_unpredictable(highest[bin + stride - 1] < number, bin + stride, bin)
            };
            let bin = [128, 64, 32, 16, 8, 4, 2, 1].into_iter().fold(0, halve);
            select_unpredictable(number.is_nan(), MISSING, bytes[bin])
        };
        numbers.iter().map(byte).collect()
    }
}

/// The normal score of each run of equal numbers at its mid-rank, standardised and never zero.
fn scores_in_steps(ties: &[&[f64]], total: f64) -> impl Iterator<Item = i8> {
    let mut below = 0.0;
    let scored = ties.iter().map(|tie| {
        let share = tie.len() as f64 / total;
        below += share;
        (share, normal_score(below - share / 2.0))
    });
    let scores: Vec<(f64, f64)> = scored.collect();
    let mean: f64 = scores.iter().map(|(share, score)| share * score).sum();
    let variance: f64 = scores.iter().map(|(share, score)| share * (score - mean) * (score - mean)).sum();
    let furthest = scores.iter().map(|(_, score)| (score - mean).abs()).fold(0.0, f64::max);
    // Beside a spike, unit variance would push the whole tail out of range and into one bin.
    let step = (variance.sqrt() * f64::from(Input::STEP)).max(furthest / MAX_STEPS).max(f64::MIN_POSITIVE);
    scores.into_iter().map(move |(_, score)| {
        let steps = (score - mean) / step;
        steps.abs().round().clamp(1.0, MAX_STEPS).copysign(steps) as i8
    })
}

/// Tukey's lambda approximation of the normal quantile function.
fn normal_score(rank: f64) -> f64 {
    4.91 * (libm::pow(rank, 0.14) - libm::pow(1.0 - rank, 0.14))
}

/// An edge half-way between two numbers survives their being rounded by another export.
fn between(low: f64, high: f64) -> f64 {
    Some(low.midpoint(high)).filter(|&middle| middle < high).unwrap_or(low)
}
