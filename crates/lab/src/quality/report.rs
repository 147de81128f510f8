use std::fmt;

use charter::Charter;
use serde::Serialize;

use super::Hearings;

const USUAL_APPROVALS: f64 = 0.8;

/// What one cut-off does. All but the default rate are shares of every customer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Outcome {
    pub cutoff: f64,
    pub approvals: f64,
    pub certified_approvals: f64,
    pub certified_declines: f64,
    /// Among the certified approvals.
    pub certified_default_rate: f64,
}

impl Outcome {
    pub fn certified(self) -> f64 {
        self.certified_approvals + self.certified_declines
    }
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub auc: f64,
    pub bench_auc: f64,
    pub calibration_error: f64,
    pub mean_bounds_width: f64,
    pub at_charter_cutoff: Outcome,
    pub at_80_percent_approvals: Outcome,
    /// Any model can certify more by approving worse customers, so compare models here.
    pub frontier: Vec<Outcome>,
}

impl Report {
    /// The frontier has a point for each of these default rates among certified approvals that can be met.
    pub fn new(charter: &Charter, hearings: &Hearings, default_rates: &[f64]) -> Self {
        Self {
            auc: hearings.auc(),
            bench_auc: hearings.bench_auc(),
            calibration_error: hearings.calibration_error(),
            mean_bounds_width: hearings.mean_bounds_width(),
            at_charter_cutoff: hearings.at_cutoff(charter.cutoff),
            at_80_percent_approvals: hearings.at_approvals(USUAL_APPROVALS),
            frontier: default_rates.iter().filter_map(|&rate| hearings.at_default_rate(rate)).collect(),
        }
    }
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
        writeln!(f, "{:15}{}", "the charter", self.at_charter_cutoff)?;
        write!(f, "{:15}{}", "80% approvals", self.at_80_percent_approvals)?;
        self.frontier.iter().try_for_each(|outcome| write!(f, "\n{:15}{outcome}", "the frontier"))
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{:7.3}{:9.1}%{:10.1}%{:13.1}%{:12.1}%{:30.2}%",
            self.cutoff,
            100.0 * self.approvals,
            100.0 * self.certified(),
            100.0 * self.certified_approvals / self.approvals,
            100.0 * self.certified_declines / (1.0 - self.approvals),
            100.0 * self.certified_default_rate,
        )
    }
}
