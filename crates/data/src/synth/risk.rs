//! The hidden truth: each customer's factors, and how they add up to a probability of default.

use charter::MAX_MEMBERS;

use super::{Settings, rng::SeededRng};

pub(super) const COMMON_FACTORS: usize = 3;
pub(super) const PRIVATE_FACTORS: usize = 2;
/// The standard deviation of the log-odds of default. It sets the best AUC that any model can reach.
const SPREAD: f32 = 1.5;
const CALIBRATION_CUSTOMERS: u64 = 50_000;

/// Independent standard normals. Every member's columns reflect the common ones, and only its own the
/// private ones.
pub(super) struct Factors {
    pub common: [f32; COMMON_FACTORS],
    pub private: [[f32; PRIVATE_FACTORS]; MAX_MEMBERS],
    pub loan: Loan,
}

/// The loan that a customer took. Larger loans tend to be longer.
pub(super) struct Loan {
    /// A standard normal.
    size: f32,
    /// A whole number from -2 to 2.
    length: f32,
}

impl Loan {
    fn draw(rng: &mut SeededRng) -> Self {
        let size = rng.normal();
        Self { size, length: (0.5 * size + 0.87 * rng.normal()).round().clamp(-2.0, 2.0) }
    }

    /// An amount in hundreds around 10,000, and a term of 12 to 60 months.
    pub fn terms(&self) -> [u32; 2] {
        [100 * (100.0 * libm::expf(0.6 * self.size)).round() as u32, (36.0 + 12.0 * self.length) as u32]
    }
}

impl Factors {
    pub fn draw(mut rng: SeededRng) -> Self {
        Self {
            common: std::array::from_fn(|_| rng.normal()),
            private: std::array::from_fn(|_| std::array::from_fn(|_| rng.normal())),
            loan: Loan::draw(&mut rng),
        }
    }

    /// Each factor takes these shares of its variance from the parts. The loan is a new one.
    pub fn mix(parts: [Self; 3], shares: [f32; 3], mut loan: SeededRng) -> Self {
        let weights = shares.map(f32::sqrt);
        let mix =
            |of: &dyn Fn(&Self) -> f32| parts.iter().zip(weights).map(|(it, weight)| weight * of(it)).sum();
        Self {
            common: std::array::from_fn(|at| mix(&|it| it.common[at])),
            private: std::array::from_fn(|member| {
                std::array::from_fn(|at| mix(&|it| it.private[member][at]))
            }),
            loan: Loan::draw(&mut loan),
        }
    }

    /// A default shows afterwards, as strain and as poor conduct at every member.
    pub fn in_arrears(mut self, shift: f32) -> Self {
        self.common[0] += shift;
        self.private.iter_mut().for_each(|[conduct, _]| *conduct += shift);
        self
    }
}

#[derive(Clone, Debug)]
pub(super) struct Risk {
    members: usize,
    bank_weight: f32,
    common_weight: f32,
    private_weight: f32,
    interaction_weight: f32,
    loan_weight: f32,
    loan_interaction_weight: f32,
    intercept: f32,
}

impl Risk {
    /// Shares the variance out as the settings say, and finds the intercept that gives their default rate.
    pub fn calibrate(settings: &Settings, rng: SeededRng) -> Self {
        let weight = |share: f64| SPREAD * (share * (1.0 - settings.application)).sqrt() as f32;
        let loan_weight = |share: f64| SPREAD * (share * settings.application).sqrt() as f32;
        let additive = 1.0 - settings.interactions;
        let mut risk = Self {
            members: settings.members,
            bank_weight: settings.bank_weight as f32,
            common_weight: weight(additive * settings.shared),
            private_weight: weight(additive * (1.0 - settings.shared)),
            interaction_weight: weight(settings.interactions),
            loan_weight: loan_weight(1.0 - settings.application_interactions),
            loan_interaction_weight: loan_weight(settings.application_interactions),
            intercept: 0.0,
        };
        let signals: Vec<f32> =
            (0..CALIBRATION_CUSTOMERS).map(|index| risk.signal(&Factors::draw(rng.fork(index)))).collect();
        for halvings in 0..16 {
            let defaults: f64 = signals.iter().map(|signal| sigmoid(risk.intercept + signal)).sum();
            let shortfall = settings.default_rate - defaults / signals.len() as f64;
            risk.intercept += (16.0 / (1 << halvings) as f32).copysign(shortfall as f32);
        }
        risk
    }

    pub fn probability(&self, factors: &Factors) -> f64 {
        sigmoid(self.intercept + self.signal(factors))
    }

    /// Each part has unit variance before it is weighted.
    fn signal(&self, factors: &Factors) -> f32 {
        let [strain, instability, thin_means] = factors.common;
        let common = 0.74 * strain + 0.5 * hinge(instability) + 0.4 * thin_means + 0.2 * strain * thin_means;

        let members = &factors.private[..self.members];
        let own = |[conduct, usage]: [f32; 2]| 0.85 * conduct + 0.45 * hinge(usage) + 0.27 * u_shape(conduct);
        let others: f32 = members[1..].iter().copied().map(own).sum();
        let private = (self.bank_weight.sqrt() * own(members[0]) + others)
            / (self.bank_weight + (self.members - 1) as f32).sqrt();

        // Each member's conduct matters more when the next member's usage is high, which neither sees alone.
        let products = members.iter().zip(members.iter().cycle().skip(1)).map(|(one, next)| one[0] * next[1]);
        let interactions = products.sum::<f32>() / (self.members as f32).sqrt();

        let Loan { size, length } = factors.loan;
        let conduct_elsewhere =
            members[1..].iter().map(|[conduct, _]| conduct).sum::<f32>() / ((self.members - 1) as f32).sqrt();
        let loan = self.loan_weight * (0.7 * size + 0.45 * length)
            + self.loan_interaction_weight * size * conduct_elsewhere;

        self.common_weight * common
            + self.private_weight * private
            + self.interaction_weight * interactions
            + loan
    }
}

/// Harmless until above average. Standardised.
fn hinge(factor: f32) -> f32 {
    (factor.max(0.0) - 0.399) / 0.584
}

/// Risky at both extremes. Standardised.
fn u_shape(factor: f32) -> f32 {
    (factor.abs() - 0.798) / 0.603
}

fn sigmoid(log_odds: f32) -> f64 {
    f64::from(1.0 / (1.0 + libm::expf(-log_odds)))
}
