//! Logistic regression with a Gaussian prior on each weight, by Newton's method.
//!
//! Some weights may not be negative, so each step is found by coordinate descent, as in Friedman, Hastie and
//! Tibshirani's `glmnet`. Sums run in the order of the rows, so the same rows give the same bits.

use crate::privacy::sigmoid;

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
pub fn fit(priors: &[Prior], labels: &[bool], features: impl Fn(usize, &mut [f32])) -> Vec<f32> {
    let mut weights: Vec<_> = priors.iter().map(|prior| prior.mean).collect();
    for _ in 0..MAX_STEPS {
        let step = Quadratic::around(&weights, priors, labels, &features).lowest(&weights, priors);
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

/// The loss near some weights.
struct Quadratic {
    gradient: Vec<f64>,
    /// Row by row.
    hessian: Vec<f64>,
}

impl Quadratic {
    fn around(
        weights: &[f64],
        priors: &[Prior],
        labels: &[bool],
        features: impl Fn(usize, &mut [f32]),
    ) -> Self {
        let count = weights.len();
        let (mut gradient, mut hessian) = (vec![0.0; count], vec![0.0; count * count]);
        for (at, (weight, prior)) in weights.iter().zip(priors).enumerate() {
            let precision = 1.0 / (prior.deviation * prior.deviation);
            (gradient[at], hessian[at * count + at]) = (precision * (weight - prior.mean), precision);
        }
        let mut values = vec![0.0; count];
        for (row, &label) in labels.iter().enumerate() {
            features(row, &mut values);
            let values = values.iter().copied().map(f64::from);
            let log_odds: f64 = values.clone().zip(weights).map(|(value, weight)| value * weight).sum();
            let risk = f64::from(sigmoid(log_odds as f32));
            for ((slope, bends), value) in
                gradient.iter_mut().zip(hessian.chunks_exact_mut(count)).zip(values.clone())
            {
                *slope += (risk - f64::from(label)) * value;
                let weighted = risk * (1.0 - risk) * value;
                bends.iter_mut().zip(values.clone()).for_each(|(bend, other)| *bend += weighted * other);
            }
        }
        Self { gradient, hessian }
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
