//! From the panels' probabilities to an answer that no single member can steer.

use arrayvec::ArrayVec;
use charter::{MAX_MEMBERS, MemberId, MemberSet, Panel};

use super::{PanelSet, Prediction, Standing, Verdict, range, widen};
use crate::alerts::Alerts;

/// Proof that no one member could have changed a prediction. Only [`PanelRule::full`] makes one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Certified(());

/// The verdict rule. Its methods take one risk for each panel, then the bench's.
#[derive(Clone, Debug)]
pub struct PanelRule {
    cutoff: f64,
    bench: usize,
    /// For each member, the positions of the panels that it cannot touch.
    absent_from: ArrayVec<PanelSet, MAX_MEMBERS>,
}

impl PanelRule {
    pub fn new(everyone: MemberSet, cutoff: f64) -> Self {
        let panels: Vec<Panel> = everyone.panels();
        let absent = |member| PanelSet::of(&panels, |panel| !panel.contains(member));
        Self { cutoff, bench: panels.len(), absent_from: everyone.iter().map(absent).collect() }
    }

    pub(crate) fn at(&self, cutoff: f64) -> Self {
        Self { cutoff, ..self.clone() }
    }

    /// The verdict to serve. There is none if two members are missing.
    pub fn judge(&self, missing: MemberSet, alerts: Alerts, risks: &[f32]) -> Option<Verdict> {
        (missing.len() < 2).then(|| self.full(risks).served(missing, alerts))
    }

    /// The verdict when every member is present.
    pub fn full(&self, risks: &[f32]) -> Verdict {
        let (mut floor, mut ceiling) = (f64::MIN, f64::MAX);
        let mut bounds = [f64::MAX, f64::MIN];
        let mut could_flip = MemberSet::EMPTY;
        for (member, panels) in (0..).map(MemberId).zip(&self.absent_from) {
            let [least, greatest] = range(panels.iter().map(|at| widen(risks[at])));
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
        Verdict { risk, prediction: self.predict(risk), risk_bounds: bounds, holds_against: None, standing }
    }

    fn predict(&self, risk: f64) -> Prediction {
        if risk > self.cutoff { Prediction::Decline } else { Prediction::Approve }
    }
}
