//! The head that towers train through when the charter's disclosure is `scores`.
//!
//! A panel's log-odds is a learned bias plus twice the sum of its members' values. Such a head asks each
//! tower for one thing only, its share of the risk, so a tower has no reason to encode anything else. It
//! also lets towers start from zero, which under a head with hidden units they would never leave.

use charter::{MemberId, Secret};

use crate::{
    dither::Dithers,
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

#[inline]
pub fn log_odds(head: &Network, values: &[f32]) -> f32 {
    head.weights[0] + GAIN * values.iter().sum::<f32>()
}

/// Rounds the gradients that leave the bank.
///
/// An exact gradient tells a member the panel's estimate of the customer's risk, which includes what the
/// other members know. A rounded one tells it the noisy label and about one bit more.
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

    /// The gradient at a panel's bias for one customer, and the gradient for each of its members.
    ///
    /// It is the predicted noisy rate minus the noisy label. The likelihood's own slope would scale that by
    /// the predicted risk, which is what the rounding must hide. The bias and the bank's towers follow the
    /// same gradient unrounded. With any other, they and the members would pull the intercept opposite ways.
    #[inline]
    pub fn gradients(&self, risk: f32, label: bool, dither: f32) -> (f32, impl Fn(MemberId) -> f32) {
        let (rate, label) = (self.noise.noisy_rate(risk), f32::from(label));
        let rounded_rate = f32::from((rate / GRADIENT_STEP + dither + 0.5) as u8) * GRADIENT_STEP;
        // Without label noise the gradient's sign is the true label, and rounding would protect nothing.
        let (bank, is_private) = (self.bank, self.noise.is_some());
        let rate_for = move |member| if is_private && Some(member) != bank { rounded_rate } else { rate };
        (rate - label, move |member| rate_for(member) - label)
    }
}
