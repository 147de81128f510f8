use std::{
    fmt,
    hash::{Hash, Hasher},
};

use serde::{Deserialize, Serialize};

use crate::Epsilon;

/// How much the draws of noisy labels so far may have shown the members about any one customer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LabelPrivacy {
    /// The ε of the draw that is in force.
    pub epsilon: Epsilon,
    /// How many draws there have been, counting that one and any that may have been lost.
    pub draws: u64,
    /// The sum of their ε. It is "off" for good once members have trained on true labels.
    pub spent: Epsilon,
}

impl LabelPrivacy {
    pub fn first_draw(epsilon: Epsilon) -> Self {
        Self { epsilon, draws: 1, spent: epsilon }
    }

    #[must_use]
    pub fn and_draw(self, epsilon: Epsilon) -> Self {
        let spent = Some(self.spent.bound() + epsilon.bound()).filter(|sum| sum.is_finite());
        Self { epsilon, draws: self.draws + 1, spent: spent.map_or(Epsilon::Off, Epsilon::Of) }
    }

    /// This account, raised wherever the other is higher.
    #[must_use]
    pub fn at_least(self, other: Self) -> Self {
        let spent = if other.spent.bound() > self.spent.bound() { other.spent } else { self.spent };
        Self { draws: self.draws.max(other.draws), spent, ..self }
    }
}

impl fmt::Display for LabelPrivacy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let draws = if self.draws == 1 { "1 draw".into() } else { format!("{} draws", self.draws) };
        write!(f, "The ε in force is {}. ", self.epsilon)?;
        match self.spent {
            Epsilon::Of(spent) => write!(f, "In all, {} is spent, in {draws}.", (spent * 1e6).round() / 1e6),
            Epsilon::Off => {
                f.write_str("What is spent has no bound, since members have trained on true labels.")
            }
        }
    }
}

impl Epsilon {
    fn bound(self) -> f64 {
        match self {
            Self::Off => f64::INFINITY,
            Self::Of(epsilon) => epsilon,
        }
    }
}

// An ε is always positive and finite, so numbers that are equal have equal bits.
impl Eq for Epsilon {}

impl Hash for Epsilon {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.bound().to_bits().hash(state);
    }
}
