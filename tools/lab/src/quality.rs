//! How good the model is: trained in one process by the production code, and judged on customers
//! whose labels it never saw.

use std::fmt;

use model::verdict::Rule;
use report::{AtCutoff, Ranking, ScoredBatch};
use serde::Serialize;

use crate::{
    attack::{Scene, Trained},
    rivals::TopLayer,
};

const USUAL_APPROVALS: f64 = 0.8;

#[derive(Debug, Serialize)]
pub struct Report {
    pub auc: f64,
    pub bench_auc: f64,
    pub calibration_error: f64,
    pub mean_bounds_width: f64,
    pub at_charter_cutoff: AtCutoff,
    pub at_80_percent_approvals: AtCutoff,
    /// Any model can certify more by approving worse customers, so compare models here.
    pub frontier: Vec<AtCutoff>,
}

impl Report {
    /// Trains under the scene's charter, and hears its applicants. Alerts are left out.
    /// The frontier has a point for each of these default rates among certified approvals that can be met.
    pub fn new(scene: &Scene, default_rates: &[f64]) -> Self {
        let (charter, trained) = (&scene.charter, Trained::honestly(scene, TopLayer::Tribunal));
        let applicants = scene.applicants.iter().map(|&row| (false, Some(scene.defaults(row))));
        let risks = trained.risks(&trained.truth(&scene.applicants));
        let scored = ScoredBatch::new(charter.everyone(), &risks, applicants);
        let rule = Rule::new(charter.everyone(), charter.cutoff);
        let bounds =
            risks.chunks(charter.everyone().panels().len() + 1).map(|risks| rule.full(risks).risk_bounds);
        let width = bounds.clone().map(|[least, most]| most - least).sum::<f64>() / bounds.len() as f64;
        let mut by_bound: Vec<_> =
            bounds.zip(&scene.applicants).map(|([_, most], &row)| (most, scene.defaults(row))).collect();
        by_bound.sort_by(|a, b| a.0.total_cmp(&b.0));
        let at_default_rate = |&rate| Some(scored.at_cutoff(highest_cutoff(&by_bound, rate)?));
        let auc = |ranking: Option<Ranking>| ranking.map_or(f64::NAN, |ranking| ranking.auc);
        Self {
            auc: auc(scored.served()),
            bench_auc: auc(scored.bench()),
            calibration_error: scored.calibration().map_or(f64::NAN, |calibration| calibration.error),
            mean_bounds_width: width,
            at_charter_cutoff: scored.at_cutoff(charter.cutoff),
            at_80_percent_approvals: scored.at_approvals(USUAL_APPROVALS),
            frontier: default_rates.iter().filter_map(at_default_rate).collect(),
        }
    }
}

/// The highest cut-off whose certified approvals default no more often than `rate`, if there is one. `by_bound` has
/// the applicants' upper bounds in rising order, each with whether the applicant defaulted.
fn highest_cutoff(by_bound: &[(f64, bool)], rate: f64) -> Option<f64> {
    let (mut approved, mut defaults, mut cutoff) = (0.0, 0.0, None);
    for tied in by_bound.chunk_by(|a, b| a.0 == b.0) {
        approved += tied.len() as f64;
        defaults += tied.iter().filter(|(_, defaulted)| *defaulted).count() as f64;
        if defaults <= rate * approved {
            cutoff = Some(tied[0].0);
        }
    }
    cutoff
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "AUC {:.4} (the bench's {:.4}), calibration error {:.4}, risk bounds {:.3} wide on average",
            self.auc, self.bench_auc, self.calibration_error, self.mean_bounds_width
        )?;
        writeln!(
            f,
            "{:15}cut-off  approved  certified  of approvals  of declines  certified approvals' defaults",
            ""
        )?;
        writeln!(f, "{:15}{}", "the charter", row(&self.at_charter_cutoff))?;
        write!(f, "{:15}{}", "80% approvals", row(&self.at_80_percent_approvals))?;
        self.frontier.iter().try_for_each(|at| write!(f, "\n{:15}{}", "the frontier", row(at)))
    }
}

fn row(at: &AtCutoff) -> String {
    format!(
        "{:7.3}{:9.1}%{:10.1}%{:13.1}%{:12.1}%{:30.2}%",
        at.cutoff,
        100.0 * at.approvals,
        100.0 * at.certified(),
        100.0 * at.certified_approvals / at.approvals,
        100.0 * at.certified_declines / (1.0 - at.approvals),
        100.0 * at.certified_default_rate.unwrap_or(f64::NAN),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cutoff_is_the_highest_that_keeps_to_the_rate_and_splits_no_tie() {
        let by_bound = [(0.1, false), (0.2, false), (0.2, true), (0.3, false), (0.4, true), (0.5, true)];
        let cutoffs = [0.0, 0.25, 0.4].map(|rate| highest_cutoff(&by_bound, rate));
        assert_eq!(cutoffs, [Some(0.1), Some(0.3), Some(0.4)]);
        assert_eq!(highest_cutoff(&by_bound[4..], 0.5), None);
    }
}
