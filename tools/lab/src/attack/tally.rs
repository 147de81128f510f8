use std::iter::Sum;

use charter::{MemberId, MemberSet};
use serde::Serialize;

use super::Outcome;

/// What became of some attacked applications, beside their answers in the honest run.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Tally {
    pub attacked: u64,
    /// The prediction changed, under any status.
    pub flipped: u64,
    /// The prediction changed and the top layer certified it, whether or not an alert then demoted it.
    pub certified_flips: u64,
    /// Certified, though the honest answer was not.
    pub lifted: u64,
    /// Not certified, though the honest answer was.
    pub referred: u64,
    /// An alert names the attacker.
    pub detected: u64,
    /// An alert names an honest member that the honest run's alerts did not.
    pub framed: u64,
    /// The gateway's tally gets a dissent that the honest run lacked, against the attacker.
    pub dissented: u64,
    /// The same, against an honest member.
    pub dissent_framed: u64,
}

impl Tally {
    pub fn of(everyone: MemberSet, attacker: MemberId, honest: &Outcome, attacked: &Outcome) -> Self {
        let flipped = honest.ruling.declines != attacked.ruling.declines;
        let mut others = attacked.accused.without(attacker).iter();
        let dissenter = |outcome: &Outcome| {
            everyone.iter().find(|&member| everyone.without(member) == outcome.ruling.could_flip)
        };
        let dissenter = dissenter(attacked).filter(|&member| Some(member) != dissenter(honest));
        Self {
            attacked: 1,
            flipped: flipped.into(),
            certified_flips: (flipped && attacked.ruling.certified).into(),
            lifted: (attacked.is_certified() && !honest.is_certified()).into(),
            referred: (honest.is_certified() && !attacked.is_certified()).into(),
            detected: attacked.accused.contains(attacker).into(),
            framed: others.any(|member| !honest.accused.contains(member)).into(),
            dissented: (dissenter == Some(attacker)).into(),
            dissent_framed: dissenter.is_some_and(|member| member != attacker).into(),
        }
    }

    /// One of the counts, over the applications attacked.
    pub fn share(&self, count: u64) -> f64 {
        count as f64 / self.attacked as f64
    }
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        tallies.fold(Self::default(), |a, b| Self {
            attacked: a.attacked + b.attacked,
            flipped: a.flipped + b.flipped,
            certified_flips: a.certified_flips + b.certified_flips,
            lifted: a.lifted + b.lifted,
            referred: a.referred + b.referred,
            detected: a.detected + b.detected,
            framed: a.framed + b.framed,
            dissented: a.dissented + b.dissented,
            dissent_framed: a.dissent_framed + b.dissent_framed,
        })
    }
}
