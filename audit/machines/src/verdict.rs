//! The audit's own copy of the verdict rule, written from its description.

use bytemuck::{Pod, Zeroable};

use crate::answer::{self, APPROVE, Answer, CERTIFIED, DECLINE, DEGRADED, FLAGGED, REFER};

const CUTOFF: f64 = 0.12;
/// Every three of five members, and last the bench.
pub const PANELS: [u8; 11] = [7, 11, 13, 14, 19, 21, 22, 25, 26, 28, 31];

/// All that decides one customer's answer under one version's contents.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Truth {
    pub risks: [f32; 11],
    pub replay: u16,
    pub anomaly: u16,
}

impl Truth {
    /// The answer when all members contribute, with its panels and without a version.
    pub fn full(&self) -> Answer {
        let (mut floor, mut ceiling, mut could_flip) = (0f64, 1f64, 0);
        for member in [1, 2, 4, 8, 16] {
            let [least, greatest] = range(self.without(member));
            (floor, ceiling) = (floor.max(least), ceiling.min(greatest));
            if predict(least) != predict(greatest) {
                could_flip |= member;
            }
        }
        let risk = f64::from(self.risks[10]).max(floor).min(ceiling);
        let certified = could_flip == 0 && self.replay == 0 && self.anomaly == 0;
        Answer {
            risk,
            risk_bounds: range(self.without(0).take(10)),
            panels: answer::digest(self.without(0)),
            status: if certified { CERTIFIED } else { FLAGGED },
            prediction: predict(risk),
            action: if certified { predict(risk) } else { REFER },
            could_flip,
            replay: self.replay as u8,
            anomaly: self.anomaly as u8,
            ..Answer::default()
        }
    }

    /// The answer when exactly this one member is missing.
    pub fn degraded(&self, missing: u8) -> Answer {
        let mut risks: Vec<f64> = self.without(missing).map(|(_, risk)| risk).collect();
        risks.sort_by(f64::total_cmp);
        let risk = (risks[1] + risks[2]) / 2.0;
        Answer {
            risk,
            panels: answer::digest(self.without(missing)),
            status: DEGRADED,
            prediction: predict(risk),
            action: REFER,
            missing,
            replay: self.replay as u8,
            anomaly: self.anomaly as u8,
            ..Answer::default()
        }
    }

    pub fn without(&self, members: u8) -> impl Iterator<Item = (u8, f64)> {
        PANELS.into_iter().zip(self.risks.map(f64::from)).filter(move |(panel, _)| panel & members == 0)
    }
}

fn predict(risk: f64) -> u8 {
    if risk > CUTOFF { DECLINE } else { APPROVE }
}

fn range(panels: impl Iterator<Item = (u8, f64)>) -> [f64; 2] {
    panels.fold([1.0, 0.0], |[least, greatest], (_, risk)| [least.min(risk), greatest.max(risk)])
}
