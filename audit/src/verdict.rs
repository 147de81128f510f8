//! The audit's own copy of the verdict rule, written from its description.

use bytemuck::{Pod, Zeroable};

use crate::answer::{self, APPROVE, Answer, CERTIFIED, DECLINE, DEGRADED, FLAGGED, REFER};

const CUTOFF: f64 = 0.12;
/// Every three of five members, and last the bench.
pub const PANELS: [u8; 11] = [7, 11, 13, 14, 19, 21, 22, 25, 26, 28, 31];

/// What follows from the panels alone, for any number of members.
#[derive(Debug, PartialEq)]
pub struct Verdict {
    pub risk: f64,
    pub risk_bounds: [f64; 2],
    pub prediction: u8,
    pub could_flip: u8,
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
        for member in (0..everyone.count_ones()).map(|place| 1 << place) {
            let [least, greatest] = range_without(member);
            (floor, ceiling) = (floor.max(least), ceiling.min(greatest));
            if predict(least) != predict(greatest) {
                could_flip |= member;
            }
        }
        let risk = bench.max(floor).min(ceiling);
        Self { risk, risk_bounds: range_without(0), prediction: predict(risk), could_flip }
    }
}

/// All that decides one customer's answer under one version.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Truth {
    pub risks: [f32; 11],
    pub replay: u8,
    pub anomaly: u8,
    pub no_record: u16,
}

impl Truth {
    /// The answer when all members are present, with its panels and without a version.
    pub fn full(&self) -> Answer {
        let [panels @ .., bench] = self.panels();
        let Verdict { risk, risk_bounds, prediction, could_flip } = Verdict::of(&panels, bench, CUTOFF);
        let (replay, anomaly, no_record) = (self.replay, self.anomaly, self.no_record as u8);
        let certified = could_flip | replay | anomaly | no_record == 0;
        Answer {
            risk,
            risk_bounds,
            panels: answer::digest(self.panels()),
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

    pub fn without(&self, members: u8) -> impl Iterator<Item = (u8, f64)> {
        self.panels().into_iter().filter(move |(panel, _)| panel & members == 0)
    }

    fn panels(&self) -> [(u8, f64); 11] {
        std::array::from_fn(|place| (PANELS[place], self.risks[place].into()))
    }
}
