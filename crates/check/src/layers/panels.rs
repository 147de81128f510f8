//! The rules of the panels.

use charter::{MemberId, MemberSet, Panel};
use client::{Offer, Prediction, Status};

use super::{Due, offer, predict, sigmoid};
use crate::archive::Reference;

/// The gateway averages odds and this checker averages log-odds, so their offers' last digits differ.
const OFFER_TOLERANCE: f64 = 1e-12;

pub fn due(reference: &Reference, risks: &[f32], recorded: Option<Offer>) -> Due {
    let heard = Heard { reference, risks };
    let (risk, risk_bounds, could_flip) = heard.clamped();
    Due {
        risk,
        risk_bounds,
        holds_against: None,
        could_flip,
        best_status: Status::Certified,
        offer: heard.offer(recorded),
        passes_strict: heard.counted().all(|(_, risk)| heard.predict(risk) == Prediction::Approve),
        discounted: heard.discounted(),
        panels: heard.all().map(|(_, risk)| risk).collect(),
    }
}

/// What every panel says about one customer.
struct Heard<'a> {
    reference: &'a Reference<'a>,
    risks: &'a [f32],
}

impl Heard<'_> {
    /// The bench's risk held between floor and ceiling, the bounds, and who could flip the prediction.
    fn clamped(&self) -> (f64, [f64; 2], MemberSet) {
        let mut risk = self.bench();
        let mut could_flip = MemberSet::EMPTY;
        for member in self.reference.charter().everyone().iter() {
            let untouched = self.without(member);
            let (least, greatest) = (untouched[0], untouched[untouched.len() - 1]);
            risk = risk.max(least).min(greatest);
            if self.predict(least) != self.predict(greatest) {
                could_flip = could_flip.with(member);
            }
        }
        let extreme = |pick: fn(f64, f64) -> f64| self.panels().map(|(_, risk)| risk).fold(f64::NAN, pick);
        (risk, [extreme(f64::min), extreme(f64::max)], could_flip)
    }

    /// The recorded offer's risk is kept if it differs only by rounding.
    fn offer(&self, recorded: Option<Offer>) -> Offer {
        let policy = self.reference.charter().policy;
        let bench = self.bench();
        let (mut floor, mut ceiling, mut highest, mut highest_mean) = (0.0f64, 1.0f64, 0.0f64, f64::MIN);
        for suspect in self.reference.charter().everyone().iter().filter(|&it| Some(it) != self.trusted()) {
            let untouched = self.counted().filter(|(panel, _)| !panel.contains(suspect));
            let risks: Vec<_> = untouched.map(|(_, risk)| risk).collect();
            let greatest = risks.iter().copied().fold(0.0, f64::max);
            floor = floor.max(risks.iter().copied().fold(1.0, f64::min));
            (ceiling, highest) = (ceiling.min(greatest), highest.max(greatest));
            highest_mean =
                highest_mean.max(risks.iter().copied().map(logit).sum::<f64>() / risks.len() as f64);
        }
        let cap = highest.min(sigmoid(logit(ceiling) + policy.max_surcharge));
        let due = bench.max(sigmoid(highest_mean - policy.max_discount)).min(cap).max(floor);
        let risk = recorded.map(|it| it.risk).filter(|it| (it - due).abs() <= OFFER_TOLERANCE).unwrap_or(due);
        offer(self.reference, risk, bench.max(floor).min(ceiling))
    }

    /// The member without which every panel approves, if the bench and some panel decline.
    fn discounted(&self) -> Option<MemberId> {
        let declines = |risk| self.predict(risk) == Prediction::Decline;
        let highest_without = |member| {
            self.counted()
                .filter(|(panel, _)| !panel.contains(member))
                .map(|(_, risk)| risk)
                .fold(0.0, f64::max)
        };
        let suspects = self.reference.charter().everyone().iter().filter(|&it| Some(it) != self.trusted());
        let member = suspects.min_by(|&a, &b| highest_without(a).total_cmp(&highest_without(b)))?;
        let is_bad_news = declines(self.bench()) && self.counted().any(|(_, risk)| declines(risk));
        (is_bad_news && !declines(highest_without(member))).then_some(member)
    }

    fn trusted(&self) -> Option<MemberId> {
        let charter = self.reference.charter();
        charter.policy.trust_label_holder.then(|| charter.bank())
    }

    /// The panels that a policy reads.
    fn counted(&self) -> impl Iterator<Item = (Panel, f64)> {
        self.panels().filter(|(panel, _)| self.trusted().is_none_or(|member| panel.contains(member)))
    }

    fn bench(&self) -> f64 {
        self.all().last().map_or(1.0, |(_, bench)| bench)
    }

    /// In rising order.
    fn without(&self, member: MemberId) -> Vec<f64> {
        let untouched = self.panels().filter(|(panel, _)| !panel.contains(member));
        let mut risks: Vec<_> = untouched.map(|(_, risk)| risk).collect();
        risks.sort_by(f64::total_cmp);
        risks
    }

    fn panels(&self) -> impl Iterator<Item = (Panel, f64)> {
        self.all().take(self.risks.len() - 1)
    }

    /// The panels, and then the bench.
    fn all(&self) -> impl Iterator<Item = (Panel, f64)> {
        let risks = self.risks.iter().map(|&risk| if risk.is_finite() { f64::from(risk) } else { 1.0 });
        self.reference.panels().iter().copied().zip(risks)
    }

    fn predict(&self, risk: f64) -> Prediction {
        predict(self.reference.cutoff, risk)
    }
}

/// The offer rule reads no probability as closer than 1e-15 to certainty.
fn logit(risk: f64) -> f64 {
    let risk = risk.clamp(1e-15, 1.0 - 1e-15);
    risk.ln() - (1.0 - risk).ln()
}
