//! The head that towers train through when the charter's disclosure is `scores`.
//!
//! A panel's log-odds is a learned bias plus twice the sum of its members' values. Such a head asks each
//! tower for one thing only, its share of the risk, so a tower has no reason to encode anything else. It
//! also lets towers start from zero, which under a head with hidden units they would never leave.

use charter::{MemberId, Secret};

use crate::{
    dither::Dithers,
    encoding::{GRADIENT_BYTES, encode_gradient},
    kernel::{sigmoids, widely},
    matrix::Floats,
    network::{Network, Shape},
    privacy::Noise,
};

/// What a value of 1 adds to the log-odds.
pub const GAIN: f32 = 2.0;
/// The gradients that go to members are whole multiples of this.
const GRADIENT_STEP: f32 = 0.5;

/// A network with no hidden units, whose only weight is the output bias.
pub fn network() -> Network {
    let shape = Shape { inputs: 0, stacked: 1, hidden: 0, outputs: 1 };
    Network { shape, weights: Floats::zeros(shape.weights()) }
}

/// Turns the sum of each row's values into its risk.
pub fn risks(head: &Network, sums: &mut [f32]) {
    let bias = head.weights[0];
    sums.iter_mut().for_each(|sum| *sum = bias + GAIN * *sum);
    sigmoids(sums);
}

/// Rounds the gradients that leave the bank.
///
/// An exact gradient tells a member the panel's estimate of the customer's risk, which includes what the
/// other members know. A rounded one tells it the noisy label and about one bit more.
#[derive(Clone)]
pub struct GradientRounding {
    noise: Noise,
    bank: Option<MemberId>,
    dithers: Dithers,
}

impl GradientRounding {
    pub fn new(noise: Noise, bank: Option<MemberId>, bank_secret: &Secret) -> Self {
        Self { noise, bank, dithers: Dithers::new(bank_secret, "gradient dithers") }
    }

    /// All panels use the same one, or a member could average over the seven that seat it.
    pub fn dither(&self, customer: u64) -> f32 {
        self.dithers.one(customer)
    }

    /// Without label noise the gradient's sign is the true label, and rounding would protect nothing.
    pub fn applies_to(&self, member: MemberId) -> bool {
        self.noise.is_some() && Some(member) != self.bank
    }

    /// The gradient at a panel's bias for some rows, and each row's for the members: unrounded, and rounded.
    ///
    /// It is the predicted noisy rate minus the noisy label. The likelihood's own slope would scale that by
    /// the predicted risk, which is what the rounding must hide. The bias and the bank's towers follow the
    /// same gradient unrounded. With any other, they and the members would pull the intercept opposite ways.
    pub fn gradients(
        &self,
        risks: &mut [f32],
        labels: &[bool],
        dithers: &[f32],
    ) -> (f32, [Vec<[u8; GRADIENT_BYTES]>; 2]) {
        let [mut exact, mut rounded] = [0; 2].map(|_| vec![[0; GRADIENT_BYTES]; risks.len()]);
        widely(
            #[inline(always)]
            || {
                for ((((exact, rounded), risk), &label), dither) in
                    exact.iter_mut().zip(&mut rounded).zip(&mut *risks).zip(labels).zip(dithers)
                {
                    let (rate, label) = (self.noise.noisy_rate(*risk), f32::from(label));
                    *risk = rate - label;
                    *exact = encode_gradient(rate - label);
                    *rounded = encode_gradient(
                        (rate / GRADIENT_STEP + dither + 0.5).floor() * GRADIENT_STEP - label,
                    );
                }
            },
        );
        (risks.iter().sum(), [exact, rounded])
    }
}
