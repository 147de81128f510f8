//! What the charter's gates make of a candidate.
//!
//! Members see whether a version is published, and the AUC depends on true labels. So its two gates judge it with
//! Laplace noise. Counted in pairs of customers, one label moves the margin of `min_auc` by at most the number of
//! labels, and that of `max_auc_drop` by 1 + its limit times as much. Both take the same draw of noise, so their joint
//! verdict is one comparison with it, and shows a held-out label by no more than ε.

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
    /// There was no version to compare the candidate with, or it could not be compared and the operator accepted that.
    Waived,
    /// This gate does not judge this product, and only shows its figure.
    Shown,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Check {
    pub gate: Gate,
    pub limit: f64,
    /// As it was judged. For the AUC that is with noise.
    pub measured: Option<f64>,
    pub finding: Finding,
    /// The candidate has its own figures, but they cannot be compared with the served version's.
    #[serde(default)]
    pub is_incomparable: bool,
}

/// What is known of a candidate beside the version that it must match.
#[derive(Clone, Copy)]
pub struct Standard<'a> {
    pub comparison: Option<&'a Comparison>,
    /// There is none if the log has no recent application.
    pub swap_set: Option<&'a SwapSet>,
    /// Whether the operator has said, for this run, that the bank's data has changed on purpose.
    pub is_change_accepted: bool,
}

/// A fall in the AUC is measured on at least so many labels, or on half of the candidate's.
const MIN_COMPARED: usize = 100;

/// A gate that cannot be measured fails. Those that compare are waived if there is no `standard`, or else no version
/// could be the first. Otherwise only a person can waive one, and only one that cannot be measured.
/// `noise` is a secret draw from the Laplace distribution with a scale of 1 / ε.
pub fn check(gates: &Gates, figures: Option<&Figures>, standard: Option<Standard>, noise: f64) -> Vec<Check> {
    let comparison = standard.and_then(|it| it.comparison);
    let drop = |pair: Pair| pair.served - pair.candidate;
    let blur = |[repaid, defaulted]: [usize; 2]| noise * (1.0 / repaid as f64 + 1.0 / defaulted as f64);
    let auc = figures.and_then(|it| it.served.as_ref()).map(|it| it.auc + blur(it.outcomes));
    let needed = figures.map_or(MIN_COMPARED, |it| MIN_COMPARED.min(it.labelled / 2));
    // Equal risks show no fall whatever the labels are, so noise would hide nothing, and halt some honest refreshes.
    let blur_of_drop = |it: &Comparison| if it.has_same_risks { 0.0 } else { blur(it.outcomes) };
    let auc_drop = comparison
        .filter(|it| it.outcomes.iter().sum::<usize>() >= needed)
        .and_then(|it| Some(drop(it.auc?) - (1.0 + gates.max_auc_drop?) * blur_of_drop(it)));
    let certified = figures.map(|it| it.at_cutoff.certified());
    let (has_labels, has_customers) = (auc.is_some(), certified.is_some());
    let changed = standard
        .and_then(|it| it.swap_set.map_or(Some(0.0), |set| set.changed_against(gates.max_changed_actions?)));
    let measures = [
        (Gate::MinAuc, gates.min_auc, has_labels, auc),
        (Gate::MinCertified, gates.min_certified, has_customers, certified),
        (Gate::MaxAucDrop, gates.max_auc_drop, has_labels, auc_drop),
        (
            Gate::MaxCertifiedDrop,
            gates.max_certified_drop,
            has_customers,
            comparison.and_then(|it| it.certified).map(drop),
        ),
        (Gate::MaxDrift, gates.max_drift, has_customers, comparison.map(|it| it.drift)),
        (Gate::MaxChangedActions, gates.max_changed_actions, true, changed),
    ];
    let check = |(gate, limit, has_figures, measured): (Gate, Option<f64>, bool, Option<f64>)| {
        let limit = limit?;
        let finding = match measured {
            Some(measured) if gate.admits(measured, limit) => Finding::Passed,
            None if has_figures && standard.is_none_or(|it| it.is_change_accepted) => Finding::Waived,
            _ => Finding::Failed,
        };
        let is_incomparable = measured.is_none() && has_figures && standard.is_some();
        Some(Check { gate, limit, measured, finding, is_incomparable })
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

    /// Why a candidate may have no figure to compare for this gate.
    fn obstacle(self) -> &'static str {
        match self {
            Self::MaxChangedActions => {
                "too few recent applicants can be scored under both versions, as when the bank's table lacks added customers"
            }
            _ => {
                "the served version has answers for too few of the same held-out customers, as with a first history, a \
                 history of other customers, one that is gone, or lost answers"
            }
        }
    }

    pub(crate) fn measure(self) -> &'static str {
        match self {
            Self::MinAuc => "the AUC as judged",
            Self::MinCertified => "the certified or anchored share",
            Self::MaxAucDrop => "the fall in AUC as judged",
            Self::MaxCertifiedDrop => "the fall in the certified or anchored share",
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
            None if self.is_incomparable => write!(
                f,
                "`{gate}` cannot be measured, since {}: if you expect that, run again with `--accept-data-change` for the \
                 bank",
                gate.obstacle()
            ),
            None => write!(
                f,
                "too few labelled customers are held out for `{gate}`: label more, or raise `held_out`"
            ),
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use charter::{CustomerKey, Version};

    use super::{Finding::*, *};
    use crate::{Answer, AtCutoff, Ranking};

    pub const GATES: Gates = Gates {
        min_auc: Some(0.7),
        min_certified: Some(0.6),
        max_auc_drop: Some(0.1),
        max_certified_drop: Some(0.1),
        max_drift: Some(0.25),
        max_changed_actions: None,
        approval: false,
    };

    /// Its AUC is 0.75, and half of its answers are certified.
    pub fn candidate() -> Figures {
        let (default_rate, certified_default_rate) = (None, None);
        Figures {
            top_layer: <_>::default(),
            by_holders: Vec::new(),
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
            at_own_cutoffs: None,
            members: Vec::new(),
            no_record: None,
        }
    }

    fn findings(figures: Option<&Figures>, comparison: Option<&Comparison>) -> Vec<Finding> {
        check(&GATES, figures, comparison.map(|it| standard(Some(it))), 0.0)
            .iter()
            .map(|check| check.finding)
            .collect()
    }

    pub fn standard(comparison: Option<&Comparison>) -> Standard<'_> {
        Standard { comparison, swap_set: None, is_change_accepted: false }
    }

    #[test]
    fn beside_a_served_version_only_the_operator_waives_a_gate_that_cannot_be_measured() {
        let findings = |figures, is_change_accepted| {
            let checks = check(&GATES, figures, Some(Standard { is_change_accepted, ..standard(None) }), 0.0);
            Vec::from_iter(checks.iter().map(|check| check.finding))
        };
        let figures = candidate();
        assert_eq!(findings(Some(&figures), false), [Passed, Failed, Failed, Failed, Failed]);
        assert_eq!(findings(Some(&figures), true), [Passed, Failed, Waived, Waived, Waived]);
        assert_eq!(findings(None, true), [Failed; 5]);
    }

    #[test]
    fn each_gate_judges_its_own_figure() {
        let beside = |auc, certified, drift| Comparison {
            has_same_risks: false,
            served_version: Version(1),
            customers: 4,
            outcomes: [2, 2],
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
        assert_eq!(check(&Gates::default(), None, None, 0.0), []);
    }

    #[test]
    fn noise_fails_no_candidate_that_gives_every_loan_the_served_risk() {
        let loan =
            |id: u8| Answer { customer: CustomerKey([id; 32]), loan: 1, risk: id.into(), certified: true };
        let (served, labels) = (Vec::from_iter((0..200).map(loan)), [Some(false), Some(true)].repeat(100));
        let finding = |loans: &[Answer]| {
            let comparison = Comparison::new((Version(1), &served), loans, &labels);
            let gates = Gates { max_auc_drop: Some(0.02), ..Gates::default() };
            check(&gates, Some(&candidate()), Some(standard(comparison.as_ref())), -9.0)[0].finding
        };
        assert_eq!(finding(&served), Passed);
        assert_eq!(finding(&[&[Answer { risk: 0.5, ..served[0] }], &served[1..]].concat()), Failed);
    }

    /// The chance of a pass is worked out over evenly spread quantiles of the noise, so nothing here is random.
    #[test]
    fn no_held_out_label_moves_the_odds_of_a_verdict_by_more_than_epsilon() {
        const DRAWS: u32 = 4000;
        let answers = |risk: &dyn Fn(u8) -> u8| {
            let answer = |id| Answer {
                customer: CustomerKey([id; 32]),
                loan: 0,
                risk: risk(id).into(),
                certified: true,
            };
            Vec::from_iter((0..200).map(answer))
        };
        // A member gives the safest customer the highest risk.
        let (served, candidate) = (answers(&|id| id), answers(&|id| if id == 0 { 255 } else { id }));
        let pass_rate = |gates: &Gates, has_defaulted: bool| {
            let labels = Vec::from_iter(
                (0..200).map(|id| Some(if id == 0 { has_defaulted } else { id > 99 && id % 5 == 0 })),
            );
            let scored = candidate.iter().zip(&labels).map(|(it, label)| (it.risk.into(), label.unwrap()));
            let figures = Figures { served: Ranking::of(scored), ..self::candidate() };
            let comparison = Comparison::new((Version(1), &served), &candidate, &labels);
            let passes = |&draw: &u32| {
                let quantile = (f64::from(draw) + 0.5) / f64::from(DRAWS) - 0.5;
                let noise = (1.0 - 2.0 * quantile.abs()).ln().copysign(quantile);
                check(gates, Some(&figures), Some(standard(comparison.as_ref())), noise)
                    .iter()
                    .all(|it| it.finding == Passed)
            };
            (0..DRAWS).filter(passes).count() as f64 / f64::from(DRAWS)
        };
        for (min_auc, max_auc_drop) in
            [(None, Some(0.0)), (Some(0.765), None), (Some(0.765), Some(0.0)), (Some(0.7), Some(0.05))]
        {
            let gates = Gates { min_auc, max_auc_drop, ..Gates::default() };
            let [repaid, defaulted] = [false, true].map(|label| pass_rate(&gates, label));
            for odds in [defaulted / repaid, (1.0 - repaid) / (1.0 - defaulted)] {
                assert!(1.0 < odds && odds < 1_f64.exp() + 0.01, "{gates:?}: {repaid} and {defaulted}");
            }
        }
    }
}
