//! A candidate's figures on the latest matured months, of which it has learned no loan.

use serde::{Deserialize, Serialize};

use crate::{Calibration, Ranking, share};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OutOfTime {
    /// The first and the last of the months, as `2026-01`.
    pub months: [String; 2],
    pub loans: usize,
    /// There is none unless both outcomes occur.
    pub auc: Option<f64>,
    pub auc_standard_error: Option<f64>,
    /// The mean of the served risk.
    pub predicted: f64,
    /// The share that defaulted.
    pub realised: f64,
}

impl OutOfTime {
    /// Takes each loan's risk, and whether it defaulted. It is `None` if there are no loans.
    pub fn of(months: [String; 2], loans: &[(f64, bool)]) -> Option<Self> {
        let ranking = Ranking::of(loans.iter().copied());
        Some(Self {
            months,
            loans: loans.len(),
            auc: ranking.as_ref().map(|it| it.auc),
            auc_standard_error: ranking.map(|it| it.auc_standard_error),
            predicted: Calibration::of(loans.iter().copied())?.mean_risk,
            realised: share(loans.iter().map(|&(_, defaulted)| defaulted))?,
        })
    }
}
