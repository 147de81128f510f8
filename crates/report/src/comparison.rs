//! A candidate beside the version that is served.

use charter::{CustomerKey, Version};
use serde::{Deserialize, Serialize};

use crate::{Ranking, share};

const BANDS: usize = 10;
/// What an empty band is taken to hold, so that its logarithm is finite.
const LEAST_SHARE: f64 = 1e-4;
/// Rounded embeddings give many customers the very same risk. With sharp edges, the least shift would move
/// them all into the next band. So each risk is spread by a logistic kernel of this scale, in log-odds.
const SMOOTHING: f64 = 0.1;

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
    let last = risks.len().checked_sub(1).filter(|_| !candidate.is_empty())?;
    let tenths = (1..BANDS).map(|band| risks[band * last / BANDS]);
    let mut edges: Vec<_> = tenths.map(f64::from).filter(|&edge| edge < 1.0).collect();
    edges.dedup();
    let [served, candidate] = [served, candidate].map(|answers| {
        let below = edges.iter().map(|&edge| share_below(answers, edge));
        [0.0].into_iter().chain(below).chain([1.0]).collect::<Vec<_>>()
    });
    let band = |(at, up_to): (usize, f64)| Band {
        up_to,
        shares: Pair { served: served[at + 1] - served[at], candidate: candidate[at + 1] - candidate[at] },
    };
    Some(edges.iter().copied().chain([1.0]).enumerate().map(band).collect())
}

fn share_below(answers: &[Answer], edge: f64) -> f64 {
    let odds = |risk: f64| risk.max(f64::MIN_POSITIVE) / (1.0 - risk);
    let below = |answer: &Answer| 1.0 / (1.0 + (odds(answer.risk.into()) / odds(edge)).powf(1.0 / SMOOTHING));
    answers.iter().map(below).sum::<f64>() / answers.len() as f64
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
