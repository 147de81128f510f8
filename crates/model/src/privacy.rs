//! Randomised response: how labels are blurred, and how the loss allows for it.

use charter::{CustomerKey, Epsilon, Secret};

/// The share of a draw's ε that is kept back from its coins, to pay for the verdict on whether it has gone stale.
pub const VERDICT_SHARE: f64 = 0.05;

/// The label that training may see. The same coins always give a customer the same toss.
pub fn randomised_response(coins: &Secret, epsilon: Epsilon, customer: CustomerKey, label: bool) -> bool {
    let mut toss = [0; 8];
    toss.copy_from_slice(&blake3::keyed_hash(coins.expose(), &customer.0).as_bytes()[..8]);
    label ^ (u64::from_le_bytes(toss) < (Noise::of(epsilon).flip * u64::MAX as f64) as u64)
}

/// Whether these labels could carry the noise of `epsilon`, which leaves neither outcome rarer than a flip.
pub fn is_plausible(labels: &[bool], epsilon: Epsilon) -> bool {
    let (seen, chance) = (share_of_defaults(labels), 2.0 / (labels.len() as f64).sqrt());
    seen.min(1.0 - seen) + chance >= Noise::of(epsilon).flip
}

/// Estimates the true default rate from noisy labels. Chance can put that anywhere, so it is held a little
/// way from 0 and 1.
pub fn rate_behind(labels: &[bool], epsilon: Epsilon) -> f64 {
    let flip = Noise::of(epsilon).flip;
    ((share_of_defaults(labels) - flip) / (1.0 - 2.0 * flip)).clamp(0.005, 0.995)
}

/// How far chance alone moves the effect that is learned for a column, in log-odds, given so many labels with this
/// true default rate.
pub fn standard_error(labels: f64, rate: f64, epsilon: Epsilon) -> f32 {
    (labels.max(1.0) * rate * (1.0 - rate) * Noise::of(epsilon).information(rate)).sqrt().recip() as f32
}

/// Estimates a score's AUC on the true labels, from its AUC on these noisy ones. Each noisy outcome is a
/// mixture of the two true ones, which draws the AUC towards a half.
pub fn auc_behind(noisy_auc: f64, labels: &[bool], epsilon: Epsilon) -> f64 {
    let (flip, rate) = (Noise::of(epsilon).flip, rate_behind(labels, epsilon));
    let seen = flip + (1.0 - 2.0 * flip) * rate;
    let difference_of_mixtures = rate * (1.0 - flip) / seen - rate * flip / (1.0 - seen);
    (0.5 + (noisy_auc - 0.5) / difference_of_mixtures).clamp(0.0, 1.0)
}

fn share_of_defaults(labels: &[bool]) -> f64 {
    labels.iter().filter(|&&label| label).count() as f64 / labels.len() as f64
}

/// The chance that a label was flipped.
#[derive(Clone, Copy)]
pub struct Noise {
    flip: f64,
}

impl Noise {
    pub const NONE: Self = Self { flip: 0.0 };

    pub fn of(epsilon: Epsilon) -> Self {
        match epsilon {
            Epsilon::Off => Self::NONE,
            Epsilon::Of(epsilon) => Self { flip: 1.0 / (1.0 + libm::exp((1.0 - VERDICT_SHARE) * epsilon)) },
        }
    }

    pub fn is_some(self) -> bool {
        self.flip > 0.0
    }

    /// How much likelier a defaulter is to have a noisy label of 1 than someone who repaid.
    pub fn signal(self) -> f64 {
        1.0 - 2.0 * self.flip
    }

    /// The chance that a customer with this risk has a noisy label of 1.
    #[inline]
    pub fn noisy_rate(self, risk: f32) -> f32 {
        self.flip as f32 + (1.0 - 2.0 * self.flip) as f32 * risk
    }

    /// What a noisy label tells about the risk, as a share of what the true one would (their Fisher
    /// information), for a customer of this risk.
    pub fn information(self, risk: f64) -> f64 {
        let kept = 1.0 - 2.0 * self.flip;
        let seen = self.flip + kept * risk;
        kept * kept * risk * (1.0 - risk) / (seen * (1.0 - seen))
    }

    /// The slope, at a head's logit, of the negative log-likelihood of the label as it was seen.
    /// The head thus learns the risk of a true default, though it meets only noisy labels.
    pub fn loss_slope(self, logit: f32, label: bool) -> f32 {
        self.slope_at(sigmoid(logit.clamp(-MAX_LOGIT, MAX_LOGIT)), label)
    }

    /// Turns each logit into its [`Self::loss_slope`].
    pub(crate) fn loss_slopes(self, logits: &mut [f32], labels: impl Iterator<Item = bool>) {
        logits.iter_mut().for_each(|logit| *logit = logit.clamp(-MAX_LOGIT, MAX_LOGIT));
        crate::kernel::sigmoids(logits);
        logits.iter_mut().zip(labels).for_each(|(risk, label)| *risk = self.slope_at(*risk, label));
    }

    #[inline]
    fn slope_at(self, risk: f32, label: bool) -> f32 {
        let kept = (1.0 - 2.0 * self.flip) as f32;
        let (sign, chance) = if label { (-1.0, risk) } else { (1.0, 1.0 - risk) };
        sign * kept * risk * (1.0 - risk) / (self.flip as f32 + kept * chance)
    }
}

/// Keeps a risk off 0 and 1, where the loss's slope would be 0/0.
const MAX_LOGIT: f32 = 15.0;

/// It never falls as the logit rises, not even by a rounding. A test below tries every number.
pub fn sigmoid(logit: f32) -> f32 {
    1.0 / (1.0 + libm::expf(-logit))
}

pub fn log_odds(risk: f64) -> f32 {
    libm::log(risk / (1.0 - risk)) as f32
}

/// The log-odds of default among some true labels. They are finite even if all are alike.
pub fn base_log_odds(labels: &[bool]) -> f32 {
    let defaults = labels.iter().filter(|&&defaulted| defaulted).count();
    log_odds((defaults + 1) as f64 / (labels.len() + 2) as f64)
}

/// A number from the exponential distribution with a mean of 1.
pub(crate) fn exponential(coins: &Secret) -> f64 {
    let toss = u64::from_le_bytes(std::array::from_fn(|at| coins.expose()[at]));
    -libm::log((toss as f64 + 1.0) / 2_f64.powi(64))
}

/// A number from the Laplace distribution with a scale of 1 / ε, or 0 if label privacy is off.
pub fn laplace(coins: &Secret, epsilon: Epsilon) -> f64 {
    let Epsilon::Of(epsilon) = epsilon else { return 0.0 };
    (exponential(&coins.derive("up")) - exponential(&coins.derive("down"))) / epsilon
}

#[cfg(test)]
mod tests {
    use charter::CustomerId;
    use rayon::prelude::*;

    use super::*;

    #[test]
    fn labels_are_kept_at_the_promised_rate() {
        let coins = Secret::new([7; 32]);
        for (epsilon, promised) in
            [(Epsilon::Of(0.1), 0.524), (Epsilon::Of(1.0), 0.721), (Epsilon::Of(3.0), 0.945)]
        {
            for label in [false, true] {
                let kept = |&id: &u64| {
                    randomised_response(&coins, epsilon, CustomerId::from(id).key(), label) == label
                };
                let rate = (0..100_000).filter(kept).count() as f64 / 100_000.0;
                assert!((rate - promised).abs() < 0.005, "{rate} at {epsilon}");
            }
        }
    }

    #[test]
    #[ignore = "it takes a minute of processor time; run it after updating `libm`"]
    fn the_sigmoid_never_falls() {
        let rises_from = |logit: f32| logit.is_nan() || sigmoid(logit) <= sigmoid(logit.next_up());
        assert_eq!((0..=u32::MAX).into_par_iter().map(f32::from_bits).find_any(|&it| !rises_from(it)), None);
    }

    #[test]
    fn nothing_is_flipped_when_privacy_is_off() {
        let coins = Secret::new([7; 32]);
        assert!((0..10_000).all(|id| randomised_response(
            &coins,
            Epsilon::Off,
            CustomerId::from(id).key(),
            true
        )));
    }
}
