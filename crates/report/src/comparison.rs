//! A candidate beside the version that is served.

use charter::{CustomerKey, Version};
use serde::{Deserialize, Serialize};

use crate::{Ranking, share};

const BANDS: usize = 10;
/// What an empty band is taken to hold, so that its logarithm is finite.
const LEAST_SHARE: f64 = 1e-4;

/// What a version says of one held-out customer. It is sealed, so it never changes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Answer {
    pub customer: CustomerKey,
    pub risk: f32,
    pub certified: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pair {
    pub served: f64,
    pub candidate: f64,
}

/// The shares of customers whose risk is above the band before, and at most this.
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
    pub auc: Option<Pair>,
    pub certified: Option<Pair>,
    /// The population stability index over `bands`.
    pub drift: f64,
    /// The served version's tenths, and where each one's own held-out customers fall among them.
    pub bands: Vec<Band>,
}

impl Comparison {
    /// Answers come in rising order of customer, and `defaulted` in the candidate's. There is no
    /// comparison if either held nobody out.
    pub fn new(
        (served_version, served): (Version, &[Answer]),
        candidate: &[Answer],
        defaulted: &[Option<bool>],
    ) -> Option<Self> {
        let bands = bands(served, candidate)?;
        let earlier = |answer: &Answer| served.binary_search_by_key(&answer.customer, |it| it.customer).ok();
        let both: Vec<_> = (candidate.iter().zip(defaulted))
            .filter_map(|(answer, &defaulted)| Some(([served[earlier(answer)?], *answer], defaulted)))
            .collect();
        let pair = |of: &dyn Fn(usize) -> Option<f64>| Some(Pair { served: of(0)?, candidate: of(1)? });
        let scored =
            |side: usize| both.iter().filter_map(move |(it, known)| Some((it[side].risk.into(), (*known)?)));
        let drift = |band: &Band| {
            let [served, candidate] =
                [band.shares.served, band.shares.candidate].map(|it| it.max(LEAST_SHARE));
            (candidate - served) * (candidate / served).ln()
        };
        Some(Self {
            served_version,
            customers: both.len(),
            auc: pair(&|side| Some(Ranking::of(scored(side))?.auc)),
            certified: pair(&|side| share(both.iter().map(|(answers, _)| answers[side].certified))),
            drift: bands.iter().map(drift).sum(),
            bands,
        })
    }
}

fn bands(served: &[Answer], candidate: &[Answer]) -> Option<Vec<Band>> {
    let mut risks: Vec<_> = served.iter().map(|answer| answer.risk).collect();
    risks.sort_unstable_by(f32::total_cmp);
    let last = risks.len().checked_sub(1)?;
    let tenths = (1..BANDS).map(|band| risks[band * last / BANDS]);
    let mut edges: Vec<_> = [f32::MIN].into_iter().chain(tenths).chain([1.0]).collect();
    edges.dedup();
    let band = |edges: &[f32]| {
        let within =
            |answers: &[Answer]| share(answers.iter().map(|it| edges[0] < it.risk && it.risk <= edges[1]));
        Some(Band {
            up_to: edges[1].into(),
            shares: Pair { served: within(served)?, candidate: within(candidate)? },
        })
    };
    edges.windows(2).map(band).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn answers(customers: std::ops::Range<u64>, risk: fn(f32) -> f32) -> Vec<Answer> {
        let answer = |id| Answer {
            customer: CustomerKey([id as u8; 32]),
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
    fn drift_is_as_by_hand() {
        let served = answers(0..100, |risk| risk);
        let drift =
            |candidate: &[Answer]| Comparison::new((Version(1), &served), candidate, &[]).unwrap().drift;
        assert_eq!(drift(&served), 0.0);
        // Nine tenths become twentieths, and the last holds the rest.
        let by_hand = 9.0 * -0.05 * 0.5f64.ln() + 0.45 * 5.5f64.ln();
        assert!((drift(&answers(0..200, |risk| risk)) - by_hand).abs() < 1e-12);
    }
}
