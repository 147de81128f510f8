//! What a top layer makes of the heads' outputs. Each layer's rule has a module, and [`crate::Layer`] chooses.

mod anchored;
mod panels;

use charter::{MemberSet, Panel};

pub use self::{
    anchored::{Anchored, AnchoredRule},
    panels::{Certified, PanelRule},
};
use crate::alerts::Alerts;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Prediction {
    Approve,
    Decline,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Standing {
    Certified(Certified),
    Anchored(Anchored),
    Flagged { could_flip: MemberSet },
    Degraded { could_flip: MemberSet },
}

impl Standing {
    /// All that an alert can do. It is given no risk, prediction or contribution to change: if it
    /// could drop one, a liar that framed an honest member would control two.
    fn demoted_by(self, alerts: Alerts) -> Self {
        if self.is_firm() && !alerts.is_empty() {
            Self::Flagged { could_flip: MemberSet::EMPTY }
        } else {
            self
        }
    }

    /// Whether it is the best that its layer gives, so that every policy acts on the prediction.
    pub fn is_firm(self) -> bool {
        matches!(self, Self::Certified(_) | Self::Anchored(_))
    }

    /// The members whose own inputs could have changed the prediction.
    pub fn could_flip(self) -> MemberSet {
        match self {
            Self::Certified(_) | Self::Anchored(_) => MemberSet::EMPTY,
            Self::Flagged { could_flip } | Self::Degraded { could_flip } => could_flip,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Verdict {
    pub risk: f64,
    pub prediction: Prediction,
    /// What an honest run would have given lies within these, whoever the one liar is.
    pub risk_bounds: [f64; 2],
    /// Under the anchored layer, how many members other than the bank could not together have changed the prediction.
    pub holds_against: Option<u8>,
    pub standing: Standing,
}

impl Verdict {
    /// A missing member's last sealed contribution still counts, but may be out of date, so the verdict is degraded.
    fn served(self, missing: MemberSet, alerts: Alerts) -> Self {
        let standing = match missing.is_empty() {
            true => self.standing.demoted_by(alerts),
            false => Standing::Degraded { could_flip: self.standing.could_flip() },
        };
        Self { standing, ..self }
    }
}

/// A panel's output as the rule reads it. NaN would slip through both `clamp` and `>`, and so
/// towards approval. Whatever is not finite therefore counts as certain default.
pub fn widen(risk: f32) -> f64 {
    if risk.is_finite() { risk.into() } else { 1.0 }
}

/// Some of the panels, by their positions.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PanelSet(u32);

impl PanelSet {
    pub fn of(panels: &[Panel], is_in: impl Fn(Panel) -> bool) -> Self {
        Self(panels.iter().enumerate().map(|(at, &panel)| u32::from(is_in(panel)) << at).sum())
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// In rising order.
    pub fn iter(mut self) -> impl Iterator<Item = usize> + Clone {
        std::iter::from_fn(move || {
            let lowest = (self.0 != 0).then_some(self.0.trailing_zeros())?;
            self.0 &= self.0 - 1;
            Some(lowest as usize)
        })
    }
}

/// The least and the greatest of some risks.
pub(crate) fn range(risks: impl Iterator<Item = f64>) -> [f64; 2] {
    // None is NaN, and a plain comparison is a quarter of the work of `f64::min`.
    risks.fold([f64::MAX, f64::MIN], |[low, high], risk| {
        [if risk < low { risk } else { low }, if risk > high { risk } else { high }]
    })
}
