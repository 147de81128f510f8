//! What one other member adds to the bank's log-odds, under the anchored layer with `scores`.
//!
//! ```text
//! H − b = absent, if the member holds no record, which it says with a value of 0
//! H − b = held + slope × (value − forecast) + lean × the value of the bank's lone tower, otherwise
//! ```
//!
//! The forecast is what the bank's own values foretell of the member's. Only the surprise counts, since `b` has the rest.
//! A head that could not tell who has a record would subtract the forecast for everyone. And each weight more that is
//! fitted to the labels adds its noise to the risk once for each member. `journal/thin-files.md` has the measurements.

use charter::MemberId;

use crate::{
    Layout, Levels,
    encoding::{GRADIENT_BYTES, decode_embedding, encode_gradient},
    logistic::{self, Prior},
    network::Network,
    refit::{INPUT_PRIOR, MIN_DEVIATION, Refit, set_last_unit},
    slopes,
};

/// The standard deviation of the prior on `absent` and `held`, in log-odds.
const RECORD_PRIOR: f64 = 0.1;
/// The standard deviation of the prior on `lean`. Once a member's news is known, the bank's counts a little more.
const LONE_PRIOR: f64 = 0.15;
/// The share of the fitted slope that is used. Members' surprises overlap, and no panel may measure by how much.
const SLOPE_SHARE: f32 = 0.9;
/// A prior so narrow that its weight stays where it is.
const FIXED: f64 = 1e-6;
/// Added to the variance of each of the bank's values, so that one which hardly varies forecasts nothing.
const RIDGE: f64 = 1e-4;
/// The bank's tower learns this multiple of a member's value, which spreads it over more of the bank's levels.
const FORECAST_GAIN: f32 = 2.0;

/// A pair's head reads its two towers in the members' order, and then the bank's lone one.
const INPUTS: usize = 3;

/// Makes a pair's head the line for a customer with a record, and returns `absent`. `bank` has each row's `b`.
pub fn fit(refit: &Refit, panel: usize, head: &mut Network, bank: &[f32]) -> f32 {
    let Refit { layout, embeddings, defaulted, .. } = refit;
    let place = layout.seats(panel).iter().position(|seat| Some(seat.member) != layout.bank());
    let (place, width) = (place.expect("a pair seats another member"), head.shape.inputs);
    let mut inputs = vec![0.0; bank.len() * width];
    embeddings.gather(panel, 0..bank.len(), &mut inputs);
    let held = inputs.chunks(width).filter(|row| row[place] != 0.0);
    let surprise = Surprise::among(held.map(|row| [place, 1 - place, 2].map(|at| row[at].into())));
    let mut line = vec![0.0; width];
    [line[place], line[1 - place], line[2]] = surprise.weights.map(|weight| weight as f32);

    let prior = |mean, deviation, non_negative| Prior { mean, deviation, non_negative };
    let record = prior(0.0, RECORD_PRIOR, false);
    let priors = [
        prior(1.0, FIXED, false),
        record,
        record,
        prior(0.0, INPUT_PRIOR / surprise.deviation, true),
        prior(0.0, LONE_PRIOR, true),
    ];
    let weights = logistic::fit(&priors, defaulted, |row, features| {
        let inputs = &inputs[row * width..][..INPUTS];
        let sum: f32 = inputs.iter().zip(&line).map(|(input, weight)| input * weight).sum();
        features.copy_from_slice(&match inputs[place] {
            0.0 => [bank[row], 1.0, 0.0, 0.0, 0.0],
            _ => [bank[row], 0.0, 1.0, sum - surprise.mean as f32, inputs[2]],
        });
    });
    let (absent, held, slope, lean) = (weights[1], weights[2], SLOPE_SHARE * weights[3], weights[4]);

    head.weights.fill(0.0);
    line.iter_mut().for_each(|weight| *weight *= slope);
    line[2] += lean;
    let lift = set_last_unit(head, &line, 1.0);
    head.weights[head.shape.ranges().output_bias.start] = held - slope * surprise.mean as f32 - lift;
    absent
}

/// A member's value less its least-squares line in the bank's two.
struct Surprise {
    /// Of the member's value, which is 1, and of the bank's two.
    weights: [f64; INPUTS],
    mean: f64,
    deviation: f64,
}

impl Surprise {
    fn among(rows: impl Iterator<Item = [f64; INPUTS]> + Clone) -> Self {
        let count = rows.clone().count().max(1) as f64;
        let means: [_; INPUTS] =
            std::array::from_fn(|at| rows.clone().map(|row| row[at]).sum::<f64>() / count);
        let covariance = |i: usize, j: usize| {
            rows.clone().map(|row| (row[i] - means[i]) * (row[j] - means[j])).sum::<f64>() / count
        };
        let (first, second, both) = (covariance(1, 1) + RIDGE, covariance(2, 2) + RIDGE, covariance(1, 2));
        let with_value = [0, 1, 2].map(|at| covariance(0, at));
        let determinant = first * second - both * both;
        let weights = [
            1.0,
            (both * with_value[2] - second * with_value[1]) / determinant,
            (both * with_value[1] - first * with_value[2]) / determinant,
        ];
        let weigh = |numbers: [f64; INPUTS]| weights.iter().zip(numbers).map(|(a, b)| a * b).sum::<f64>();
        Self { weights, mean: weigh(means), deviation: weigh(with_value).max(MIN_DEVIATION.powi(2)).sqrt() }
    }
}

/// What the bank's tower in a pair learns in a [`crate::Lesson`]: the other member's value, wherever it holds a record.
/// That takes no labels, so it is learned well even for a member that holds few customers.
pub struct Forecast {
    sent: Vec<u8>,
    /// For each byte.
    targets: [f32; 256],
}

impl Forecast {
    /// `sent` has the member's value for each of the lesson's rows.
    pub fn of(layout: &Layout, member: MemberId, sent: &[u8]) -> Self {
        let mean = slopes::typical(layout, member, sent)[0];
        let targets = layout.sealed_levels(member).values().map(|value| FORECAST_GAIN * (value - mean));
        Self { sent: sent.into(), targets }
    }

    /// The gradient of the squared error, at the tower's byte for one row.
    pub fn gradient(&self, row: u32, own: u8) -> [u8; GRADIENT_BYTES] {
        encode_gradient(match self.sent[row as usize] {
            Levels::NO_RECORD => 0.0,
            sent => decode_embedding(own) - self.targets[usize::from(sent)],
        })
    }
}
