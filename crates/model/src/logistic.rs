//! Logistic regression with a Gaussian prior on each weight, by Newton's method.
//!
//! Some weights may not be negative, so each step is found by coordinate descent, as in Friedman, Hastie and
//! Tibshirani's `glmnet`. The order of every sum follows from the rows alone, so the same rows give the same bits.

use std::ops::Range;

use rayon::prelude::*;

use crate::{
    kernel::{sigmoids, widely},
    matrix::cut,
    network::BLOCK_ROWS,
    privacy::sigmoid,
};

const TASK_ROWS: usize = 128 * BLOCK_ROWS;
/// A block's rows are summed in so many interleaved chains, which can run side by side.
const CHAINS: usize = 16;

const MAX_STEPS: usize = 25;
const SWEEPS: usize = 200;

/// Bounds on a step's total change to the weights. It is cut to the first, and the fit ends below the second.
const LONGEST_STEP: f64 = 2.0;
const LAST_STEP: f64 = 0.01;

/// What is believed of one weight before any row is seen.
#[derive(Clone, Copy)]
pub struct Prior {
    pub mean: f64,
    pub deviation: f64,
    pub non_negative: bool,
}

/// The most probable weights. `features(row, out)` writes one feature for each prior.
pub fn fit(priors: &[Prior], labels: &[bool], features: impl Fn(usize, &mut [f32]) + Sync) -> Vec<f32> {
    fit_by_blocks(priors, labels, &|rows, out| {
        rows.zip(out.chunks_exact_mut(priors.len())).for_each(|(row, out)| features(row, out));
    })
}

/// Writes the features of some rows, row by row.
type Features<'a> = &'a (dyn Fn(Range<usize>, &mut [f32]) + Sync);

pub fn fit_by_blocks(priors: &[Prior], labels: &[bool], features: Features) -> Vec<f32> {
    let mut weights: Vec<_> = priors.iter().map(|prior| prior.mean).collect();
    for _ in 0..MAX_STEPS {
        let step = Quadratic::around(&weights, priors, labels, features).lowest(&weights, priors);
        let length: f64 = step.iter().map(|change| change.abs()).sum();
        let share = (LONGEST_STEP / length).min(1.0);
        weights.iter_mut().zip(step).for_each(|(weight, change)| *weight += share * change);
        if length < LAST_STEP {
            break;
        }
    }
    weights.into_iter().map(|weight| weight as f32).collect()
}

/// From a score to the chance that its label is true, by a straight line in log-odds (Platt's scaling).
pub fn calibration(scores: &[f32], labels: &[bool]) -> impl Fn(f32) -> f32 + use<> {
    let vague = |mean| Prior { mean, deviation: 3.0, non_negative: false };
    let line = fit(&[vague(0.0), vague(1.0)], labels, |row, out| out.copy_from_slice(&[1.0, scores[row]]));
    move |score| sigmoid(line[0] + line[1] * score)
}

#[inline(always)]
fn dot(left: &[f64; BLOCK_ROWS], right: &[f64; BLOCK_ROWS]) -> f64 {
    let mut sums = [0.0; CHAINS];
    for (left, right) in left.as_chunks::<CHAINS>().0.iter().zip(right.as_chunks::<CHAINS>().0) {
        for chain in 0..CHAINS {
            sums[chain] += left[chain] * right[chain];
        }
    }
    sums.iter().sum()
}

/// The loss near some weights.
struct Quadratic {
    gradient: Vec<f64>,
    /// Row by row.
    hessian: Vec<f64>,
}

impl Quadratic {
    fn flat(count: usize) -> Self {
        Self { gradient: vec![0.0; count], hessian: vec![0.0; count * count] }
    }

    fn around(weights: &[f64], priors: &[Prior], labels: &[bool], features: Features) -> Self {
        let (count, mut all) = (weights.len(), Self::flat(weights.len()));
        for (at, (weight, prior)) in weights.iter().zip(priors).enumerate() {
            let precision = 1.0 / (prior.deviation * prior.deviation);
            (all.gradient[at], all.hessian[at * count + at]) = (precision * (weight - prior.mean), precision);
        }
        let of_task = |(task, labels): (usize, &[bool])| {
            let (mut part, first) = (Self::flat(count), task * TASK_ROWS);
            for rows in cut(labels.len(), BLOCK_ROWS) {
                let mut values = vec![0.0; rows.len() * count];
                features(first + rows.start..first + rows.end, &mut values);
                widely(
                    #[inline(always)]
                    || part.add_block(weights, &values, &labels[rows]),
                );
            }
            part
        };
        for part in labels.par_chunks(TASK_ROWS).enumerate().map(of_task).collect::<Vec<_>>() {
            all.gradient.iter_mut().zip(part.gradient).for_each(|(sum, more)| *sum += more);
            all.hessian.iter_mut().zip(part.hessian).for_each(|(sum, more)| *sum += more);
        }
        all
    }

    /// Beyond the last row every feature is zero, which adds nothing.
    #[inline(always)]
    fn add_block(&mut self, weights: &[f64], values: &[f32], labels: &[bool]) {
        let count = weights.len();
        let (mut columns, mut log_odds) = (vec![[0.0; BLOCK_ROWS]; count], [0.0; BLOCK_ROWS]);
        for (at, (column, weight)) in columns.iter_mut().zip(weights).enumerate() {
            column
                .iter_mut()
                .zip(values.chunks_exact(count))
                .for_each(|(value, row)| *value = f64::from(row[at]));
            log_odds.iter_mut().zip(&*column).for_each(|(sum, value)| *sum += value * weight);
        }
        let mut risks = log_odds.map(|sum: f64| sum as f32);
        sigmoids(&mut risks);
        let (mut errors, mut bends) = ([0.0; BLOCK_ROWS], [0.0; BLOCK_ROWS]);
        for (row, (risk, &label)) in risks.into_iter().map(f64::from).zip(labels).enumerate() {
            (errors[row], bends[row]) = (risk - f64::from(label), risk * (1.0 - risk));
        }
        for (at, column) in columns.iter().enumerate() {
            self.gradient[at] += dot(&errors, column);
            let mut weighted = bends;
            weighted.iter_mut().zip(column).for_each(|(bend, value)| *bend *= value);
            for (other, column) in columns[..=at].iter().enumerate() {
                self.hessian[at * count + other] += dot(&weighted, column);
                self.hessian[other * count + at] = self.hessian[at * count + other];
            }
        }
    }

    /// The step from `weights` to the lowest point that the priors allow.
    fn lowest(&self, weights: &[f64], priors: &[Prior]) -> Vec<f64> {
        let mut step = vec![0.0; weights.len()];
        for _ in 0..SWEEPS {
            for (at, bends) in self.hessian.chunks_exact(weights.len()).enumerate() {
                let slope = self.gradient[at]
                    + bends.iter().zip(&step).map(|(bend, change)| bend * change).sum::<f64>();
                let least = if priors[at].non_negative { -weights[at] } else { f64::MIN };
                step[at] = (step[at] - slope / bends[at]).max(least);
            }
        }
        step
    }
}
