//! How well a risk tells those who defaulted from those who did not.

use serde::{Deserialize, Serialize};

/// The curve that is kept has a point each time it has gone this far, across and up together.
const CURVE_STEP: f64 = 0.02;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ranking {
    pub auc: f64,
    /// How many repaid, and how many defaulted.
    #[serde(default)]
    pub outcomes: [usize; 2],
    /// Hanley and McNeil's estimate.
    pub auc_standard_error: f64,
    pub gini: f64,
    /// The widest gap between the distributions of risk among the two outcomes.
    pub ks: f64,
    /// As the cut-off falls: the share declined of those who repaid, and of those who defaulted.
    pub curve: Vec<[f64; 2]>,
}

impl Ranking {
    /// From each customer's risk, and whether they defaulted. There is none unless both outcomes occur.
    pub fn of(scored: impl IntoIterator<Item = (f64, bool)>) -> Option<Self> {
        let mut scored: Vec<_> = scored.into_iter().collect();
        scored.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
        let count = |scored: &[(f64, bool)]| {
            let defaulted = scored.iter().filter(|(_, defaulted)| *defaulted).count();
            ((scored.len() - defaulted) as f64, defaulted as f64)
        };
        let (all_repaid, all_defaulted) = count(&scored);
        let pairs = all_repaid * all_defaulted;
        if pairs == 0.0 {
            return None;
        }
        let (mut repaid, mut defaulted, mut pairs_in_order, mut ks) = (0.0, 0.0, 0.0, 0.0);
        let (mut curve, mut next_point) = (vec![[0.0; 2]], CURVE_STEP);
        for (tied_repaid, tied_defaulted) in scored.chunk_by(|a, b| a.0 == b.0).map(count) {
            pairs_in_order += tied_repaid * (defaulted + tied_defaulted / 2.0);
            (repaid, defaulted) = (repaid + tied_repaid, defaulted + tied_defaulted);
            let (across, up) = (repaid / all_repaid, defaulted / all_defaulted);
            ks = (up - across).abs().max(ks);
            if across + up >= next_point {
                curve.push([across, up]);
                next_point = f64::min(across + up + CURVE_STEP, 2.0);
            }
        }
        let auc = pairs_in_order / pairs;
        let variance = auc * (1.0 - auc)
            + (all_defaulted - 1.0) * (auc / (2.0 - auc) - auc * auc)
            + (all_repaid - 1.0) * (2.0 * auc * auc / (1.0 + auc) - auc * auc);
        let auc_standard_error = (variance.max(0.0) / pairs).sqrt();
        let outcomes = [all_repaid as usize, all_defaulted as usize];
        Some(Self { auc, outcomes, auc_standard_error, gini: 2.0 * auc - 1.0, ks, curve })
    }
}

/// The chance that a customer who defaulted (`true`) has a higher risk than one who did not.
///
/// A tie counts half. The result is NaN unless both outcomes occur.
pub fn auc(scored: &[(f64, bool)]) -> f64 {
    Ranking::of(scored.iter().copied()).map_or(f64::NAN, |ranking| ranking.auc)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ties_count_half() {
        assert_eq!(auc(&[(0.9, true), (0.1, false)]), 1.0);
        assert_eq!(auc(&[(0.1, true), (0.9, false)]), 0.0);
        let ranking = Ranking::of([(0.5, true), (0.1, false), (0.9, true), (0.5, false)]).unwrap();
        assert_eq!((ranking.auc, ranking.gini, ranking.ks), (0.875, 0.75, 0.5));
        assert_eq!(ranking.curve, [[0.0, 0.0], [0.0, 0.5], [0.5, 1.0], [1.0, 1.0]]);
    }

    #[test]
    fn one_outcome_alone_has_no_auc() {
        assert!(auc(&[(0.1, true), (0.2, true)]).is_nan());
    }
}
