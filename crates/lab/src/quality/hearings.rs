//! What the panels said of the held-out customers, and what any cut-off would make of it.

use charter::MemberSet;
use model::verdict::{Rule, widen};

use super::Outcome;
use crate::{
    attack::{Scene, Trained},
    auc,
    rivals::TopLayer,
};

const CALIBRATION_GROUPS: usize = 10;

struct Hearing {
    risk: f64,
    bench: f64,
    /// The least and the greatest of the panels. A cut-off outside them certifies the answer.
    bounds: [f64; 2],
    defaulted: bool,
}

/// In rising order of served risk.
pub struct Hearings(Vec<Hearing>);

impl Hearings {
    /// Trains under the scene's charter, and hears its applicants. Alerts are left out.
    pub fn of(scene: &Scene) -> Self {
        let trained = Trained::honestly(scene, TopLayer::Tribunal);
        let defaults: Vec<_> = scene.applicants.iter().map(|&row| scene.defaults(row)).collect();
        Self::new(scene.charter.everyone(), &trained.risks(&trained.truth(&scene.applicants)), &defaults)
    }

    /// `risks` has a row for each customer: the panels' risks, then the bench's.
    fn new(everyone: MemberSet, risks: &[f32], defaults: &[bool]) -> Self {
        // Neither the served risk nor its bounds depend on the rule's cut-off.
        let rule = Rule::new(everyone, 0.5);
        let hear = |(risks, &defaulted): (&[f32], &bool)| {
            let verdict = rule.full(risks);
            let bounds = verdict.risk_bounds.expect("nobody is missing");
            Hearing { risk: verdict.risk, bench: widen(risks[risks.len() - 1]), bounds, defaulted }
        };
        let mut hearings: Vec<_> =
            risks.chunks(risks.len() / defaults.len()).zip(defaults).map(hear).collect();
        hearings.sort_by(|a, b| a.risk.total_cmp(&b.risk));
        Self(hearings)
    }

    pub fn auc(&self) -> f64 {
        auc(&self.0.iter().map(|hearing| (hearing.risk, hearing.defaulted)).collect::<Vec<_>>())
    }

    pub fn bench_auc(&self) -> f64 {
        auc(&self.0.iter().map(|hearing| (hearing.bench, hearing.defaulted)).collect::<Vec<_>>())
    }

    /// How far the served risk is from the share who defaulted, on average over equal groups by risk.
    pub fn calibration_error(&self) -> f64 {
        let excess = |hearing: &Hearing| hearing.risk - f64::from(hearing.defaulted);
        let groups = self.0.chunks(self.0.len().div_ceil(CALIBRATION_GROUPS));
        groups.map(|group| group.iter().map(excess).sum::<f64>().abs()).sum::<f64>() / self.0.len() as f64
    }

    pub fn mean_bounds_width(&self) -> f64 {
        self.0.iter().map(|hearing| hearing.bounds[1] - hearing.bounds[0]).sum::<f64>() / self.0.len() as f64
    }

    pub fn at_cutoff(&self, cutoff: f64) -> Outcome {
        let share = |holds: &dyn Fn(&Hearing) -> bool| {
            self.0.iter().filter(|hearing| holds(hearing)).count() as f64 / self.0.len() as f64
        };
        let certified_approvals = share(&|hearing| hearing.bounds[1] <= cutoff);
        let defaults = share(&|hearing| hearing.bounds[1] <= cutoff && hearing.defaulted);
        Outcome {
            cutoff,
            approvals: share(&|hearing| hearing.risk <= cutoff),
            certified_approvals,
            certified_declines: share(&|hearing| hearing.bounds[0] > cutoff),
            certified_default_rate: defaults / certified_approvals,
        }
    }

    /// At the cut-off that approves this share of the customers.
    pub fn at_approvals(&self, share: f64) -> Outcome {
        let approved = (share * self.0.len() as f64).round() as usize;
        self.at_cutoff(self.0[approved.clamp(1, self.0.len()) - 1].risk)
    }

    /// At the highest cut-off whose certified approvals default no more often than this, if there is one.
    pub fn at_default_rate(&self, rate: f64) -> Option<Outcome> {
        let mut by_bound: Vec<_> = self.0.iter().collect();
        by_bound.sort_by(|a, b| a.bounds[1].total_cmp(&b.bounds[1]));
        let (mut approved, mut defaults, mut cutoff) = (0.0, 0.0, None);
        for tied in by_bound.chunk_by(|a, b| a.bounds[1] == b.bounds[1]) {
            approved += tied.len() as f64;
            defaults += tied.iter().filter(|hearing| hearing.defaulted).count() as f64;
            if defaults <= rate * approved {
                cutoff = Some(tied[0].bounds[1]);
            }
        }
        cutoff.map(|cutoff| self.at_cutoff(cutoff))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn four_customers_are_counted_as_by_hand() {
        let risks = [[0.1, 0.1, 0.2, 0.9], [0.1, 0.2, 0.7, 0.0], [0.3, 0.4, 0.5, 0.4], [0.6, 0.8, 0.9, 0.8]];
        let hearings = Hearings::new(MemberSet::all(3), risks.as_flattened(), &[false, true, false, true]);
        assert_eq!((hearings.auc(), hearings.bench_auc()), (0.75, 0.25));

        let shares = |it: Outcome| [it.approvals, it.certified_approvals, it.certified_declines];
        assert_eq!(shares(hearings.at_approvals(0.5)), [0.5, 0.25, 0.5]);
        assert_eq!(shares(hearings.at_default_rate(0.0).unwrap()), [0.75, 0.5, 0.25]);
        assert_eq!(hearings.at_default_rate(0.4).unwrap().certified_default_rate, 1.0 / 3.0);
    }
}
