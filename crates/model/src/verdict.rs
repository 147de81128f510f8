//! From the panels' probabilities to an answer that no single member can steer.

use charter::{MemberId, MemberSet, Panel};

use crate::alerts::Alerts;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Prediction {
    Approve,
    Decline,
}

/// Proof that no one member could have changed a prediction. Only [`Rule::full`] makes one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Certified(());

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Standing {
    Certified(Certified),
    Flagged { could_flip: MemberSet },
    Degraded { could_flip: MemberSet },
}

impl Standing {
    /// All that an alert can do. It is given no risk, prediction or contribution to change: if it
    /// could drop one, a liar that framed an honest member would control two.
    fn demoted_by(self, alerts: Alerts) -> Self {
        match self {
            Self::Certified(_) if !alerts.is_empty() => Self::Flagged { could_flip: MemberSet::EMPTY },
            standing => standing,
        }
    }

    /// The members whose own inputs could have changed the prediction.
    pub fn could_flip(self) -> MemberSet {
        match self {
            Self::Certified(_) => MemberSet::EMPTY,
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
    pub standing: Standing,
}

/// A panel's output as the rule reads it. NaN would slip through both `clamp` and `>`, and so
/// towards approval. Whatever is not finite therefore counts as certain default.
pub fn widen(risk: f32) -> f64 {
    if risk.is_finite() { risk.into() } else { 1.0 }
}

/// The least and the greatest of some risks.
pub(crate) fn range(risks: impl Iterator<Item = f64>) -> [f64; 2] {
    risks.fold([f64::MAX, f64::MIN], |[low, high], risk| [low.min(risk), high.max(risk)])
}

/// The verdict rule. Its methods take one risk for each panel, then the bench's.
#[derive(Clone, Debug)]
pub struct Rule {
    cutoff: f64,
    bench: usize,
    /// For each member, the positions of the panels that it cannot touch.
    absent_from: Vec<Vec<usize>>,
}

impl Rule {
    pub fn new(everyone: MemberSet, cutoff: f64) -> Self {
        let panels: Vec<Panel> = everyone.panels();
        let absent = |member| (0..panels.len()).filter(|&at| !panels[at].contains(member)).collect();
        Self { cutoff, bench: panels.len(), absent_from: everyone.iter().map(absent).collect() }
    }

    /// The verdict to serve. A missing member's last sealed contribution still counts, but may be out of
    /// date, so the verdict is degraded. There is none if two members are missing.
    pub fn judge(&self, missing: MemberSet, alerts: Alerts, risks: &[f32]) -> Option<Verdict> {
        let verdict = self.full(risks);
        let standing = match missing.len() {
            0 => verdict.standing.demoted_by(alerts),
            1 => Standing::Degraded { could_flip: verdict.standing.could_flip() },
            _ => return None,
        };
        Some(Verdict { standing, ..verdict })
    }

    /// The verdict when every member is present.
    pub fn full(&self, risks: &[f32]) -> Verdict {
        let (mut floor, mut ceiling) = (f64::MIN, f64::MAX);
        let mut bounds = [f64::MAX, f64::MIN];
        let mut could_flip = MemberSet::EMPTY;
        for (member, panels) in (0..).map(MemberId).zip(&self.absent_from) {
            let [least, greatest] = range(panels.iter().map(|&at| widen(risks[at])));
            floor = floor.max(least);
            ceiling = ceiling.min(greatest);
            bounds = [bounds[0].min(least), bounds[1].max(greatest)];
            if self.predict(least) != self.predict(greatest) {
                could_flip = could_flip.with(member);
            }
        }
        // Any two members are both absent from some panel, so the floor is never above the ceiling.
        let risk = widen(risks[self.bench]).clamp(floor, ceiling);
        let standing = if could_flip.is_empty() {
            Standing::Certified(Certified(()))
        } else {
            Standing::Flagged { could_flip }
        };
        Verdict { risk, prediction: self.predict(risk), risk_bounds: bounds, standing }
    }

    fn predict(&self, risk: f64) -> Prediction {
        if risk > self.cutoff { Prediction::Decline } else { Prediction::Approve }
    }
}
