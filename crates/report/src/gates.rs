//! What the charter's gates make of a candidate.

use std::fmt;

use charter::Gates;
use serde::{Deserialize, Serialize};

use crate::{Comparison, Figures, Pair, SwapSet};

/// Named as in the charter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Gate {
    MinAuc,
    MinCertified,
    MaxAucDrop,
    MaxCertifiedDrop,
    MaxDrift,
    MaxChangedActions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    Passed,
    Failed,
    /// There was nothing to compare the candidate with.
    Waived,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Check {
    pub gate: Gate,
    pub limit: f64,
    pub measured: Option<f64>,
    pub finding: Finding,
}

/// A candidate that cannot be measured fails. One that has nothing to be compared with passes the
/// gates that compare, or else no version could be the first, or follow one whose answers were lost.
pub fn check(
    gates: &Gates,
    figures: Option<&Figures>,
    comparison: Option<&Comparison>,
    swap_set: Option<&SwapSet>,
) -> Vec<Check> {
    let drop = |pair: Pair| pair.served - pair.candidate;
    let (auc, certified) = (figures.and_then(Figures::auc), figures.map(|it| it.at_cutoff.certified()));
    let (has_labels, has_customers) = (auc.is_some(), certified.is_some());
    let changed = swap_set.and_then(SwapSet::changed);
    let measures = [
        (Gate::MinAuc, gates.min_auc, has_labels, auc),
        (Gate::MinCertified, gates.min_certified, has_customers, certified),
        (Gate::MaxAucDrop, gates.max_auc_drop, has_labels, comparison.and_then(|it| it.auc).map(drop)),
        (
            Gate::MaxCertifiedDrop,
            gates.max_certified_drop,
            has_customers,
            comparison.and_then(|it| it.certified).map(drop),
        ),
        (Gate::MaxDrift, gates.max_drift, has_customers, comparison.map(|it| it.drift)),
        (Gate::MaxChangedActions, gates.max_changed_actions, true, changed),
    ];
    let check = |(gate, limit, can_be_measured, measured): (Gate, Option<f64>, bool, Option<f64>)| {
        let limit = limit?;
        let finding = match measured {
            Some(measured) if gate.admits(measured, limit) => Finding::Passed,
            None if can_be_measured => Finding::Waived,
            _ => Finding::Failed,
        };
        Some(Check { gate, limit, measured, finding })
    };
    measures.into_iter().filter_map(check).collect()
}

impl Gate {
    fn admits(self, measured: f64, limit: f64) -> bool {
        match self {
            Self::MinAuc | Self::MinCertified => measured >= limit,
            Self::MaxAucDrop | Self::MaxCertifiedDrop | Self::MaxDrift | Self::MaxChangedActions => {
                measured <= limit
            }
        }
    }

    pub(crate) fn measure(self) -> &'static str {
        match self {
            Self::MinAuc => "the AUC",
            Self::MinCertified => "the certified share",
            Self::MaxAucDrop => "the fall in AUC",
            Self::MaxCertifiedDrop => "the fall in the certified share",
            Self::MaxDrift => "the drift",
            Self::MaxChangedActions => "the share of actions that would change",
        }
    }
}

impl fmt::Display for Gate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("gates.")?;
        self.serialize(f)
    }
}

impl fmt::Display for Check {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { gate, limit, .. } = self;
        match self.measured {
            Some(measured) => write!(f, "{} is {measured:.4}, and `{gate}` is {limit}", gate.measure()),
            None => write!(
                f,
                "too few labelled customers are held out for `{gate}`: label more, or raise `held_out`"
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use charter::Version;

    use super::{Finding::*, *};
    use crate::{AtCutoff, Ranking};

    const GATES: Gates = Gates {
        min_auc: Some(0.7),
        min_certified: Some(0.6),
        max_auc_drop: Some(0.1),
        max_certified_drop: Some(0.1),
        max_drift: Some(0.25),
        max_changed_actions: None,
        approval: false,
    };

    /// Its AUC is 0.75, and half of its answers are certified.
    fn candidate() -> Figures {
        let (default_rate, certified_default_rate) = (None, None);
        Figures {
            customers: 4,
            labelled: 4,
            default_rate,
            served: Ranking::of([(0.1, false), (0.2, true), (0.3, false), (0.4, true)]),
            bench: None,
            bank_alone: None,
            calibration: None,
            offer_calibration: None,
            baseline: None,
            at_cutoff: AtCutoff {
                cutoff: 0.25,
                approvals: 0.5,
                certified_approvals: 0.25,
                certified_declines: 0.25,
                default_rate,
                certified_default_rate,
            },
            cutoffs: Vec::new(),
            policy: charter::FlaggedPolicy::Refer,
            lending: Vec::new(),
            members: Vec::new(),
        }
    }

    fn findings(figures: Option<&Figures>, comparison: Option<&Comparison>) -> Vec<Finding> {
        check(&GATES, figures, comparison, None).iter().map(|check| check.finding).collect()
    }

    #[test]
    fn each_gate_judges_its_own_figure() {
        let beside = |auc, certified, drift| Comparison {
            served_version: Version(1),
            customers: 4,
            auc: Some(Pair { served: auc, candidate: 0.75 }),
            certified: Some(Pair { served: certified, candidate: 0.5 }),
            drift,
            bands: Vec::new(),
        };
        let findings = |comparison| findings(Some(&candidate()), Some(&comparison));
        assert_eq!(findings(beside(0.9, 0.2, 0.3)), [Passed, Failed, Failed, Passed, Failed]);
        assert_eq!(findings(beside(0.5, 0.7, 0.2)), [Passed, Failed, Passed, Failed, Passed]);
    }

    #[test]
    fn a_first_version_meets_only_the_floors_and_an_unmeasured_one_fails() {
        assert_eq!(findings(Some(&candidate()), None), [Passed, Failed, Waived, Waived, Waived]);
        assert_eq!(findings(None, None), [Failed; 5]);
        assert_eq!(check(&Gates::default(), None, None, None), []);
    }
}
