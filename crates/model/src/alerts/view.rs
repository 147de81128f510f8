//! One member's view of each customer: how far its embedding pushes the panels towards default.

use charter::{MemberId, Row};
use rayon::prelude::*;

use super::value;
use crate::Heads;

/// Steps in one standard deviation.
const STEPS: f32 = 1024.0;
/// How far each value is nudged to see what the heads make of it. It must reach another level.
const NUDGE_LEVELS: f32 = 43.0;

/// For each row, in standard deviations from the member's mean. Whole steps keep every sum exact,
/// whatever the threads.
#[derive(Clone)]
pub struct View(Vec<i16>);

impl View {
    pub fn new(heads: &Heads, member: MemberId, mean: &[f32], embeddings: &[u8]) -> Self {
        let slopes = slopes(heads, member, mean);
        let push = |row: &[u8]| row.iter().zip(&slopes).map(|(&byte, slope)| value(byte) * slope).sum();
        Self::standardised(&embeddings.par_chunks(mean.len()).map(push).collect::<Vec<_>>())
    }

    /// Among three or more, a single liar cannot drag it outside the honest ones.
    pub fn median(views: &[&Self]) -> Self {
        let median = |steps: &mut Vec<i16>, row: usize| {
            steps.clear();
            steps.extend(views.iter().map(|view| view.0[row]));
            steps.sort_unstable();
            f32::from(steps[(steps.len() - 1) / 2].midpoint(steps[steps.len() / 2]))
        };
        let rows = (0..views[0].rows()).into_par_iter();
        Self::standardised(&rows.map_init(Vec::new, median).collect::<Vec<_>>())
    }

    fn standardised(values: &[f32]) -> Self {
        let average = |of: fn(f64) -> f64| {
            values.iter().map(|&value| of(value.into())).sum::<f64>() / values.len() as f64
        };
        let mean = average(|value| value);
        let deviation = (average(|value| value * value) - mean * mean).sqrt().max(1e-6);
        let (mean, scale) = (mean as f32, STEPS / deviation as f32);
        Self(values.par_iter().map(|value| ((value - mean) * scale) as i16).collect())
    }

    pub fn rows(&self) -> usize {
        self.0.len()
    }

    pub fn steps(&self, row: usize) -> i16 {
        self.0[row]
    }

    pub fn mean(&self, rows: &[Row]) -> f32 {
        let sum: i64 = rows.iter().map(|row| i64::from(self.0[row.0 as usize])).sum();
        sum as f32 / rows.len() as f32 / STEPS
    }
}

/// One member's view, beside another.
pub struct Comparison<'a> {
    pub own: &'a View,
    pub other: &'a View,
    pub correlation: f32,
}

impl<'a> Comparison<'a> {
    pub fn new(own: &'a View, other: &'a View) -> Self {
        let sum: i64 = own.0.par_iter().zip(&other.0).map(|(&a, &b)| i64::from(a) * i64::from(b)).sum();
        Self { own, other, correlation: sum as f32 / own.rows() as f32 / (STEPS * STEPS) }
    }

    /// For each row, how far the member's view is from what the other would lead one to expect.
    pub fn surprises(&self) -> Vec<f32> {
        let surprise = |(&own, &other)| (f32::from(own) - self.correlation * f32::from(other)).abs();
        self.own.0.par_iter().zip(&self.other.0).map(surprise).collect()
    }
}

/// How the panels' log-odds move with each of the member's values, near its mean. The other members
/// are held at zero, so what they seal has no part in it.
fn slopes(heads: &Heads, member: MemberId, mean: &[f32]) -> Vec<f32> {
    let layout = heads.layout();
    let log_odds = |at: usize, nudge: f32| {
        let mut row: Vec<_> = layout.members().iter().map(|m| vec![0; layout.embedding_bytes(m)]).collect();
        let nudged = mean.iter().enumerate().map(|(i, mean)| if i == at { mean + nudge } else { *mean });
        row[member.index()] = nudged.map(|value| value as i8 as u8).collect();
        let scores = heads.scores(&row.iter().map(|bytes| Some(&bytes[..])).collect::<Vec<_>>(), 1);
        scores.into_iter().filter(|score| score.is_finite()).sum::<f32>()
    };
    (0..mean.len()).map(|at| log_odds(at, NUDGE_LEVELS) - log_odds(at, -NUDGE_LEVELS)).collect()
}
