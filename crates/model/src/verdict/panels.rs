//! From the panels' probabilities to an answer that no single member can steer.

use arrayvec::ArrayVec;
use charter::{Charter, MAX_MEMBERS, MemberSet, Panel, TopLayer};

use super::{PanelSet, Prediction, Risks, Standing, Verdict, greater, lesser};
use crate::alerts::Alerts;

/// Proof that no one member could have changed a prediction. Only [`PanelRule::full`] makes one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Certified(());

/// The one member without whom the panels agree, if every other could flip the prediction.
#[inline]
pub fn dissenter(charter: &Charter, could_flip: MemberSet) -> MemberSet {
    match charter.top_layer == TopLayer::Panels && could_flip.len() + 1 == charter.members.len() {
        true => could_flip.iter().fold(charter.everyone(), MemberSet::without),
        false => MemberSet::EMPTY,
    }
}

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
        Self::serve(self.full(risks), missing, alerts)
    }

    pub(crate) fn serve(full: Verdict, missing: MemberSet, alerts: Alerts) -> Option<Verdict> {
        (missing.len() < 2).then(|| full.served(missing, alerts))
    }

    /// The verdict when every member is present.
    pub fn full(&self, risks: &[f32]) -> Verdict {
        self.full_by_lane(&Risks::<1>::of(risks))(0)
    }

    #[inline(always)]
    pub(crate) fn full_by_lane<const N: usize>(&self, risks: &Risks<N>) -> impl Fn(usize) -> Verdict {
        let [mut floor, mut high] = [[f64::MIN; N]; 2];
        let [mut ceiling, mut low] = [[f64::MAX; N]; 2];
        let mut flippers = [0u64; N];
        for (member, panels) in self.absent_from.iter().enumerate() {
            let [least, greatest] = risks.range(panels.iter());
            (floor, ceiling) = (greater(floor, least), lesser(ceiling, greatest));
            (low, high) = (lesser(low, least), greater(high, greatest));
            for lane in 0..N {
                flippers[lane] |=
                    u64::from(self.predict(least[lane]) != self.predict(greatest[lane])) << member;
            }
        }
        move |lane| {
            // Any two members are both absent from some panel, so the floor is never above the ceiling.
            let risk = risks.0[self.bench][lane].clamp(floor[lane], ceiling[lane]);
            let standing = match flippers[lane] as u8 {
                0 => Standing::Certified(Certified(())),
                bits => Standing::Flagged { could_flip: MemberSet::from_bits(bits) },
            };
            let risk_bounds = [low[lane], high[lane]];
            Verdict { risk, prediction: self.predict(risk), risk_bounds, holds_against: None, standing }
        }
    }

    #[inline(always)]
    fn predict(&self, risk: f64) -> Prediction {
        if risk > self.cutoff { Prediction::Decline } else { Prediction::Approve }
    }
}
