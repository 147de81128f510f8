//! A candidate beside the version that is served.

use charter::{CustomerKey, Version};
use serde::{Deserialize, Serialize};

use crate::{Baseline, Ranking, share, stability};

/// What a version says of one held-out customer. It is sealed, so it never changes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Answer {
    pub customer: CustomerKey,
    /// Which of their loans it is for, in a dated history. Otherwise it is 0.
    pub loan: u32,
    pub risk: f32,
    pub certified: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pair {
    pub served: f64,
    pub candidate: f64,
}

/// The shares of customers whose risk is above the band before, and at most this, after smoothing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Band {
    pub up_to: f64,
    pub shares: Pair,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Comparison {
    pub served_version: Version,
    /// Those whom both held out. `auc` and `certified` are over these alone, by the newest labels.
    pub customers: usize,
    /// How many of those behind `auc` repaid, and how many defaulted.
    #[serde(default)]
    pub outcomes: [usize; 2],
    pub auc: Option<Pair>,
    /// Whether those are loans, and both gave each the very same risk, as a refresh does over an unchanged past.
    #[serde(default)]
    pub has_same_risks: bool,
    pub certified: Option<Pair>,
    /// The population stability index over `bands`.
    pub drift: f64,
    /// The served version's tenths, and where each one's own held-out customers fall among them.
    pub bands: Vec<Band>,
}

impl Comparison {
    /// Answers come in rising order of customer and loan, and `defaulted` in the candidate's. There is no
    /// comparison if either held nobody out.
    pub fn new(
        (served_version, served): (Version, &[Answer]),
        candidate: &[Answer],
        defaulted: &[Option<bool>],
    ) -> Option<Self> {
        let risk = |answer: &Answer| f64::from(answer.risk);
        let baseline = Baseline::of(served.iter().map(risk))?;
        let found = baseline.shares_of(candidate.iter().map(risk))?;
        let earlier = |answer: &Answer| {
            served.binary_search_by_key(&(answer.customer, answer.loan), |it| (it.customer, it.loan)).ok()
        };
        let both: Vec<_> = (candidate.iter().zip(defaulted))
            .filter_map(|(answer, &defaulted)| Some(([served[earlier(answer)?], *answer], defaulted)))
            .collect();
        let pair = |of: &dyn Fn(usize) -> Option<f64>| Some(Pair { served: of(0)?, candidate: of(1)? });
        let scored =
            |side: usize| both.iter().filter_map(move |(it, known)| Some((it[side].risk.into(), (*known)?)));
        let band = |at: usize| Band {
            up_to: baseline.up_to[at],
            shares: Pair { served: baseline.shares[at], candidate: found[at] },
        };
        Some(Self {
            served_version,
            customers: both.len(),
            outcomes: [false, true].map(|outcome| both.iter().filter(|it| it.1 == Some(outcome)).count()),
            auc: pair(&|side| Some(Ranking::of(scored(side))?.auc)),
            has_same_risks: both.iter().all(|([served, own], _)| own.loan > 0 && served.risk == own.risk),
            certified: pair(&|side| share(both.iter().map(|(answers, _)| answers[side].certified))),
            drift: stability::index(baseline.shares, found),
            bands: (0..stability::BANDS).map(band).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answers(customers: std::ops::Range<u64>, risk: fn(f32) -> f32) -> Vec<Answer> {
        let answer = |id| Answer {
            customer: CustomerKey([id as u8; 32]),
            loan: 0,
            risk: risk(id as f32 / 256.0),
            certified: id < 75,
        };
        customers.map(answer).collect()
    }

    #[test]
    fn only_customers_whom_both_held_out_are_compared() {
        let (served, candidate) = (answers(0..100, |risk| risk), answers(50..200, |risk| 1.0 - risk));
        let defaulted: Vec<_> = (50..200).map(|id| Some((90..100).contains(&id))).collect();
        let comparison = Comparison::new((Version(1), &served), &candidate, &defaulted).unwrap();
        assert_eq!(comparison.customers, 50);
        assert_eq!(comparison.auc, Some(Pair { served: 1.0, candidate: 0.0 }));
        assert_eq!(comparison.certified, Some(Pair { served: 0.5, candidate: 0.5 }));
        assert_eq!(Comparison::new((Version(1), &[]), &candidate, &defaulted), None);
    }

    #[test]
    fn a_customers_loans_are_each_compared_with_the_same_loan() {
        let loans = |numbers: &[u32]| {
            let loan = |&loan: &u32| Answer { loan, risk: loan as f32 / 10.0, ..answers(0..1, |_| 0.0)[0] };
            Vec::from_iter(numbers.iter().map(loan))
        };
        let defaulted = [false, true, false].map(Some);
        let comparison =
            Comparison::new((Version(1), &loans(&[1, 2, 3])), &loans(&[2, 3, 4]), &defaulted).unwrap();
        assert_eq!((comparison.customers, comparison.auc), (2, Some(Pair { served: 1.0, candidate: 1.0 })));
    }

    fn drift(served: &[Answer], candidate: &[Answer]) -> f64 {
        Comparison::new((Version(1), served), candidate, &[]).unwrap().drift
    }

    #[test]
    fn drift_is_as_by_hand() {
        // Everyone stands on the only edge, so each of the two bands has half of them.
        let served = answers(0..100, |_| 0.5);
        assert_eq!(drift(&served, &served), 0.0);
        // Half of them move far above it, which leaves a quarter below.
        let candidate = answers(0..100, |at| if at < 50.0 / 256.0 { 0.5 } else { 1.0 });
        let by_hand = -0.25 * 0.5f64.ln() + 0.25 * 1.5f64.ln();
        assert!((drift(&served, &candidate) - by_hand).abs() < 1e-12);
        assert_eq!(drift(&answers(0..9, |_| 0.0), &answers(0..9, |_| 0.0)), 0.0);
    }

    #[test]
    fn a_slight_shift_of_tied_risks_is_no_drift_and_a_real_one_is() {
        fn tied(at: f32) -> f32 {
            0.08 + 0.04 * (4.0 * at).floor()
        }
        let served = answers(0..256, tied);
        assert!(drift(&served, &answers(0..256, |at| tied(at) + 0.003)) < 0.01);
        assert!(drift(&served, &answers(0..256, |at| tied(at) * 1.4)) > 0.25);
    }
}
