//! One checker for each promise. The verdict rule is written here a second time, from its definition
//! and with no code of the gateway's, so that a slip in either shows up as a difference.

use charter::{CustomerId, MemberId, MemberSet, Panel, Version};

use super::archive::Reference;
use crate::{
    client::{Action, Answer, PanelRisk, Prediction, Status},
    load::Line,
};

pub type Kept = Result<(), String>;

macro_rules! require {
    ($holds:expr, $($otherwise:tt)+) => {
        if $holds { Ok(()) } else { Err(format!($($otherwise)+)) }
    };
}

pub fn has_one_outcome(line: &Line) -> Kept {
    require!(line.answer.is_some() != line.error.is_some(), "it needs either an answer or an error")?;
    require!(line.sent <= line.received, "it was answered before it was sent")
}

pub fn same_customer(line: &Line, answer: &Answer) -> Kept {
    let (asked, answered) = (&line.customer_id, &answer.customer_id);
    require!(asked == answered, "{asked} was asked about, and {answered} answered for")
}

pub fn monotonic(line: &Line, version: Version, horizon: &[(Version, f64)]) -> Kept {
    horizon.iter().try_for_each(|&(later, seen)| {
        let after_s = line.sent - seen;
        require!(
            later <= version || after_s <= 0.0,
            "version {version}, asked {after_s:.6} s after {later} was seen"
        )
    })
}

pub fn unanimous(answer: &Answer, customer: CustomerId, reference: &Reference) -> Kept {
    let Some(hearing) = Hearing::of(customer, reference).filter(|_| answer.status == Status::Certified)
    else {
        return Ok(());
    };
    let against =
        hearing.panels().filter(|&(_, risk)| Some(hearing.predict(risk)) != answer.prediction).count();
    require!(
        against == 0 && answer.missing.is_empty(),
        "certified, with {against} panels against or a member missing"
    )
}

/// An answer that names no version must be a refusal, and a refusal must predict nothing.
pub fn plain_refusal(answer: &Answer) -> Kept {
    let Answer { status, action, prediction, risk, risk_bounds, panels, reason, .. } = answer;
    let refuses = (status, action) == (&Status::Refused, &Action::Refer) && reason.is_some();
    let silent = prediction.is_none() && risk.is_none() && risk_bounds.is_none() && panels.is_none();
    require!(refuses && silent, "it should be a plain refusal: {answer:?}")
}

pub fn recomputed(answer: &Answer, customer: CustomerId, reference: &Reference) -> Kept {
    let member = |name: &String| reference.charter.member(name).ok_or_else(|| format!("{name} is no member"));
    let missing: MemberSet = answer.missing.iter().map(member).collect::<Result<_, _>>()?;
    let Some(hearing) = Hearing::of(customer, reference).filter(|_| missing.len() < 2) else {
        return plain_refusal(answer);
    };
    let expected = hearing.answer(missing.iter().next(), answer);
    require!(*answer == expected, "{answer:?} should be {expected:?}")
}

/// What every panel says about one customer.
struct Hearing<'a> {
    reference: &'a Reference,
    risks: &'a [f32],
}

impl<'a> Hearing<'a> {
    fn of(customer: CustomerId, reference: &'a Reference) -> Option<Self> {
        Some(Self { reference, risks: reference.risks(customer)? })
    }

    /// Takes the alerts, and whether panels were asked for, from `recorded`.
    fn answer(&self, missing: Option<MemberId>, recorded: &Answer) -> Answer {
        let charter = &self.reference.charter;
        let (risk, risk_bounds, could_flip) = match missing {
            Some(member) => (median(&self.without(member)), None, MemberSet::EMPTY),
            None => self.clamped(),
        };
        let prediction = self.predict(risk);
        let (status, action) = match prediction {
            _ if missing.is_some() => (Status::Degraded, Action::Refer),
            _ if !could_flip.is_empty() || !recorded.alerts.is_empty() => (Status::Flagged, Action::Refer),
            Prediction::Approve => (Status::Certified, Action::Approve),
            Prediction::Decline => (Status::Certified, Action::Decline),
        };
        let heard = self.all().filter(|(panel, _)| missing.is_none_or(|member| !panel.contains(member)));
        let panels = heard.map(|(panel, risk)| PanelRisk { members: charter.names(panel), risk });
        Answer {
            status,
            action,
            prediction: Some(prediction),
            risk: Some(risk),
            risk_bounds,
            could_flip: charter.names(could_flip),
            reason: None,
            panels: recorded.panels.as_ref().map(|_| panels.collect()),
            ..recorded.clone()
        }
    }

    /// The bench's risk held between floor and ceiling, the bounds, and who could flip the prediction.
    fn clamped(&self) -> (f64, Option<[f64; 2]>, MemberSet) {
        let mut risk = self.all().last().map_or(1.0, |(_, bench)| bench);
        let mut could_flip = MemberSet::EMPTY;
        for member in self.reference.charter.everyone().iter() {
            let untouched = self.without(member);
            let (least, greatest) = (untouched[0], untouched[untouched.len() - 1]);
            risk = risk.max(least).min(greatest);
            if self.predict(least) != self.predict(greatest) {
                could_flip = could_flip.with(member);
            }
        }
        let extreme = |pick: fn(f64, f64) -> f64| self.panels().map(|(_, risk)| risk).fold(f64::NAN, pick);
        (risk, Some([extreme(f64::min), extreme(f64::max)]), could_flip)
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
        self.reference.panels.iter().copied().zip(risks)
    }

    fn predict(&self, risk: f64) -> Prediction {
        if risk <= self.reference.charter.cutoff { Prediction::Approve } else { Prediction::Decline }
    }
}

fn median(rising: &[f64]) -> f64 {
    rising[(rising.len() - 1) / 2].midpoint(rising[rising.len() / 2])
}
