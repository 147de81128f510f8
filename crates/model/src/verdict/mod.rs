//! What a top layer makes of the heads' outputs. Each layer's rule has a module, and [`crate::Layer`] chooses.

mod anchored;
mod panels;

use charter::{MemberSet, Panel};

pub use self::{
    anchored::{Anchored, AnchoredRule},
    panels::{Certified, PanelRule, dissenter},
};
use crate::{Layer, alerts::Alerts};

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
#[inline(always)]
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

/// By output, the [widened](widen) risks of `N` applications. The rules do the same to each and mix no two, so they can
/// use vector registers, and an application gets the same bits alone as in any company.
pub(crate) struct Risks<const N: usize>(pub [[f64; N]; Layer::MAX_OUTPUTS]);

impl<const N: usize> Risks<N> {
    /// `outputs` has them row by row.
    #[inline(always)]
    pub fn of(outputs: &[f32]) -> Self {
        let (mut risks, width) = (Self([[0.0; N]; _]), outputs.len() / N);
        for (at, risk) in risks.0[..width].iter_mut().enumerate() {
            *risk = lanes(|lane| widen(outputs[lane * width + at]));
        }
        risks
    }

    /// The least and the greatest of these panels.
    #[inline(always)]
    pub fn range(&self, panels: impl Iterator<Item = usize>) -> [[f64; N]; 2] {
        let [mut low, mut high] = [[f64::MAX; N], [f64::MIN; N]];
        for at in panels {
            [low, high] = [lesser(low, self.0[at]), greater(high, self.0[at])];
        }
        [low, high]
    }
}

/// Unlike `array::from_fn`, it is always inlined, and so gets its caller's registers.
#[inline(always)]
pub(crate) fn lanes<const N: usize>(value_in: impl Fn(usize) -> f64) -> [f64; N] {
    let mut values = [0.0; N];
    for (lane, value) in values.iter_mut().enumerate() {
        *value = value_in(lane);
    }
    values
}

/// None is NaN, and a plain comparison is a quarter of the work of `f64::min`.
#[inline(always)]
pub(crate) fn lesser<const N: usize>(a: [f64; N], b: [f64; N]) -> [f64; N] {
    lanes(|lane| if b[lane] < a[lane] { b[lane] } else { a[lane] })
}

#[inline(always)]
pub(crate) fn greater<const N: usize>(a: [f64; N], b: [f64; N]) -> [f64; N] {
    lanes(|lane| if b[lane] > a[lane] { b[lane] } else { a[lane] })
}
