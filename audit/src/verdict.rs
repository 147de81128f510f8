//! The audit's own copy of the verdict rule and the offer rule, written from their descriptions.

use std::ops::RangeInclusive;

use bytemuck::{Pod, Zeroable};

use crate::answer::{self, APPROVE, Answer, CERTIFIED, DECLINE, DEGRADED, FLAGGED, Offer, REFER};
use crate::reply::Reply;

const CUTOFF: f64 = 0.12;
/// The defaults of the charter's `[policy]`. The first two are in log-odds.
const MAX_DISCOUNT: f64 = 0.2;
const MAX_SURCHARGE: f64 = 0.6;
const REDUCED_LIMIT: f64 = 0.25;
/// An offer's risk passes through logarithms, so two correct rules can differ by this much.
const ROUNDING: f64 = 1e-12;

/// Every three of five members, or every two of four once the telecom is expelled, and last the bench.
pub fn panels(expelled: u8) -> &'static [u8] {
    if expelled == 0 { &[7, 11, 13, 14, 19, 21, 22, 25, 26, 28, 31] } else { &[3, 5, 6, 9, 10, 12, 15] }
}

/// What follows from the panels alone, for any number of members.
#[derive(Debug, PartialEq)]
pub struct Verdict {
    pub risk: f64,
    pub risk_bounds: [f64; 2],
    pub prediction: u8,
    pub could_flip: u8,
    pub offer: Offer,
}

impl Verdict {
    /// Each panel is a set of members, as bits, with its risk. The bench seats them all.
    pub fn of(panels: &[(u8, f64)], (everyone, bench): (u8, f64), cutoff: f64) -> Self {
        let predict = |risk| if risk > cutoff { DECLINE } else { APPROVE };
        let range_without = |member: u8| {
            let absent = panels.iter().filter(|(panel, _)| panel & member == 0);
            absent.fold([1f64, 0f64], |[least, greatest], &(_, risk)| [least.min(risk), greatest.max(risk)])
        };
        let (mut floor, mut ceiling, mut could_flip) = (0f64, 1f64, 0);
        let mut wary = bench;
        for member in (0..everyone.count_ones()).map(|place| 1 << place) {
            let [least, greatest] = range_without(member);
            (floor, ceiling) = (floor.max(least), ceiling.min(greatest));
            wary = wary.max(shift(mean_without(panels, member), -MAX_DISCOUNT));
            if predict(least) != predict(greatest) {
                could_flip |= member;
            }
        }
        let risk = bench.max(floor).min(ceiling);
        let risk_bounds = range_without(0);
        let offered = wary.max(floor).min(shift(ceiling, MAX_SURCHARGE)).min(risk_bounds[1]);
        let limit = match (predict(risk), predict(offered)) {
            (DECLINE, _) => 0.0,
            (_, DECLINE) => REDUCED_LIMIT,
            _ => 1.0,
        };
        Self {
            risk,
            risk_bounds,
            prediction: predict(risk),
            could_flip,
            offer: Offer { risk: offered, limit },
        }
    }
}

impl Offer {
    pub fn is_about(self, other: Self) -> bool {
        (self.risk - other.risk).abs() <= ROUNDING && self.limit == other.limit
    }
}

/// The mean, in log-odds, of the panels that a member is not on.
fn mean_without(panels: &[(u8, f64)], member: u8) -> f64 {
    let absent = || panels.iter().filter(|(panel, _)| panel & member == 0);
    let sum: f64 = absent().map(|(_, risk)| (risk / (1.0 - risk)).ln()).sum();
    shift(0.5, sum / absent().count() as f64)
}

/// The probability whose log-odds are this much higher.
fn shift(risk: f64, log_odds: f64) -> f64 {
    risk / (risk + (1.0 - risk) * (-log_odds).exp())
}

/// All that decides one customer's answer under one version.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Truth {
    pub risks: [f32; 11],
    pub replay: u8,
    pub anomaly: u8,
    pub no_record: u8,
    /// The member, as a bit, that this version was made without.
    pub expelled: u8,
}

impl Truth {
    /// The answer when all members are present, with its panels and without a version.
    pub fn full(&self) -> Answer {
        let mut panels = self.panels();
        let digest = answer::digest(panels.iter().copied());
        let bench = panels.pop().unwrap_or_default();
        let Verdict { risk, risk_bounds, prediction, could_flip, offer } =
            Verdict::of(&panels, bench, CUTOFF);
        let (replay, anomaly, no_record) = (self.replay, self.anomaly, self.no_record);
        let certified = could_flip | replay | anomaly | no_record == 0;
        Answer {
            risk,
            risk_bounds,
            offer,
            panels: digest,
            status: if certified { CERTIFIED } else { FLAGGED },
            prediction,
            action: if certified { prediction } else { REFER },
            could_flip,
            replay,
            anomaly,
            no_record,
            ..Answer::default()
        }
    }

    /// The answer when this one member is not present. Its last sealed contribution still counts.
    pub fn degraded(&self, missing: u8) -> Answer {
        Answer { status: DEGRADED, action: REFER, missing, ..self.full() }
    }

    /// The answer that this reply should hold, given its version, its revision and whom it names as missing.
    pub fn as_asked(&self, reply: &Reply) -> Answer {
        let Answer { version, revision, missing, .. } = reply.answer;
        let answer = if missing.count_ones() == 1 { self.degraded(missing) } else { self.full() };
        Answer { version, revision, panels: if reply.explained == 1 { answer.panels } else { 0 }, ..answer }
    }

    /// Where the offer's risk must lie, whatever this member does.
    pub fn offer_bounds(&self, liar: u8) -> RangeInclusive<f64> {
        let risks = || self.without(liar).map(|(_, risk)| risk);
        let (low, high) = (risks().fold(1.0, f64::min), risks().fold(0.0, f64::max));
        let discounted = shift(mean_without(&self.panels(), liar), -MAX_DISCOUNT);
        low.max(discounted.min(shift(low, MAX_SURCHARGE))) - ROUNDING..=shift(high, MAX_SURCHARGE) + ROUNDING
    }

    pub fn without(&self, members: u8) -> impl Iterator<Item = (u8, f64)> {
        self.panels().into_iter().filter(move |(panel, _)| panel & members == 0)
    }

    fn panels(&self) -> Vec<(u8, f64)> {
        panels(self.expelled).iter().copied().zip(self.risks.map(f64::from)).collect()
    }
}
