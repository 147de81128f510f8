//! From the bank's own log-odds `b`, and those of the bank with each other member, `H`, to an answer:
//!
//! ```text
//! g     = clip(weight × (H − b), −max_fall, max_rise), for each other member
//! risk  = b + the sum of all g
//! lo(k) = risk − the sum of the k greatest g − k × max_fall
//! hi(k) = risk − the sum of the k least g + k × max_rise
//! offer = min(hi(1), the risk's sum with max_offer_rise in place of max_rise)
//! ```
//!
//! Liars change no bit of `b` or of anyone else's `g`, even by poisoning training, and their own stay within the caps.
//! So whatever `k` of them do, the risk without their lies is between `lo(k)` and `hi(k)`.
//!
//! The sums are of whole numbers. Floats would round `risk − g + cap` otherwise than the sum that a liar's cap makes,
//! and an attacked risk could then lie outside the bounds.

use charter::{Anchor, MAX_MEMBERS, MemberId, MemberSet};

use super::{Prediction, Standing, Verdict};
use crate::{alerts::Alerts, offer::Assessment};

/// Log-odds, in units of 1 / [`ONE`].
type Fixed = i64;

/// A step is far coarser than the rounding in [`probability`], which therefore never falls as log-odds rise.
const ONE: f64 = (1u64 << 32) as f64;
/// Log-odds are held within this. It is a probability of exactly 1, also once every member's cap is taken off.
const CERTAIN: Fixed = 1024 << 32;

/// Proof that no one member but the bank could have changed a prediction. Only [`AnchoredRule::full`] makes one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Anchored(());

/// Its methods take log-odds: `b` and each `H` for the median loan, and last `b` for the loan that is asked for.
///
/// The application's fields reach the risk through that last one alone. `b` is subtracted in every `g`, so a larger loan
/// could otherwise lower the risk.
#[derive(Clone, Debug)]
pub struct AnchoredRule {
    bank: MemberId,
    others: MemberSet,
    weight: f64,
    max_fall: Fixed,
    max_rise: Fixed,
    max_offer_rise: Fixed,
    /// The greatest log-odds whose probability is at most the cut-off.
    edge: Fixed,
}

/// The parts of one application's risk.
struct Sum {
    bank: Fixed,
    /// What each other member would add with no cap, in the charter's order, and then zeros.
    news: [Fixed; MAX_MEMBERS - 1],
}

impl AnchoredRule {
    pub fn new(everyone: MemberSet, bank: MemberId, anchor: Anchor, cutoff: f64) -> Self {
        Self {
            bank,
            others: everyone.without(bank),
            weight: anchor.weight,
            max_fall: fixed(anchor.max_fall),
            max_rise: fixed(anchor.max_rise),
            max_offer_rise: fixed(anchor.max_offer_rise),
            edge: edge(cutoff),
        }
    }

    pub(crate) fn at(&self, cutoff: f64) -> Self {
        Self { edge: edge(cutoff), ..self.clone() }
    }

    /// The verdict to serve. There is none if the bank and another member are missing.
    pub fn judge(&self, missing: MemberSet, alerts: Alerts, scores: &[f32]) -> Option<Verdict> {
        self.serve(self.full(scores), missing, alerts)
    }

    pub(crate) fn serve(&self, mut verdict: Verdict, missing: MemberSet, alerts: Alerts) -> Option<Verdict> {
        if alerts.unknown_to.contains(self.bank) {
            // Together, the holders could have invented this person.
            let holders = self.others.iter().filter(|&other| !alerts.unknown_to.contains(other)).count();
            verdict.holds_against = verdict.holds_against.min(Some(holders.saturating_sub(1) as u8));
        }
        (missing.len() < 2 || !missing.contains(self.bank)).then(|| verdict.served(missing, alerts))
    }

    /// The verdict when every member is present, and the bank holds a record of the customer.
    pub fn full(&self, scores: &[f32]) -> Verdict {
        let sum = self.sum(scores);
        let risk = self.total(&sum, self.max_rise);
        let (prediction, margin, worst) = match risk > self.edge {
            true => (Prediction::Decline, risk - self.edge - 1, -self.max_fall),
            false => (Prediction::Approve, self.edge - risk, self.max_rise),
        };
        // How far each member could move the risk towards the cut-off. More than `margin` would cross it.
        let reaches = &mut self.terms(&sum).map(|term| (worst - term).abs())[..self.others.len()];
        let flippers = self.others.iter().zip(&*reaches).filter(|&(_, &reach)| reach > margin);
        let could_flip: MemberSet = flippers.map(|(member, _)| member).collect();
        reaches.sort_unstable();
        let together = reaches.iter().rev().scan(0, |together, reach| {
            *together += reach;
            Some(*together)
        });
        Verdict {
            risk: probability(risk),
            prediction,
            risk_bounds: self.bounds(&sum).map(probability),
            holds_against: Some(together.take_while(|&together| together <= margin).count() as u8),
            standing: match could_flip.is_empty() {
                true => Standing::Anchored(Anchored(())),
                false => Standing::Flagged { could_flip },
            },
        }
    }

    pub fn assess(&self, scores: &[f32]) -> Assessment {
        let sum = self.sum(scores);
        let bounds = self.bounds(&sum);
        let range = bounds.map(probability);
        Assessment {
            range,
            bench_risk: probability(sum.bank + sum.news.iter().sum::<Fixed>()),
            clamped_risk: probability(self.total(&sum, self.max_rise)),
            offer_risk: probability(self.total(&sum, self.max_offer_rise).min(bounds[1])),
            highest_risk: range[1],
        }
    }

    /// Each panel's probability, with what the loan's terms add to `b` added to each. The formula holds on these.
    pub fn panel_risks(&self, scores: &[f32]) -> Vec<f64> {
        let Sum { bank, .. } = self.sum(scores);
        let with = |&pair: &f32| match pair.is_finite() && bank < CERTAIN {
            true => bank + fixed(f64::from(pair) - f64::from(scores[0])),
            false => CERTAIN,
        };
        scores[..=self.others.len()].iter().map(with).map(probability).collect()
    }

    /// Each other member's `g`.
    pub(crate) fn adjustments(&self, scores: &[f32]) -> impl Iterator<Item = (MemberId, f64)> {
        self.others.iter().zip(self.terms(&self.sum(scores)).map(|term| term as f64 / ONE))
    }

    /// The log-odds of the risk.
    pub(crate) fn log_odds(&self, scores: &[f32]) -> f64 {
        self.total(&self.sum(scores), self.max_rise) as f64 / ONE
    }

    /// NaN would slip through `clamp`, and so towards approval. Whatever is not finite is the worst news instead.
    fn sum(&self, scores: &[f32]) -> Sum {
        assert_eq!(scores.len(), self.others.len() + 2);
        let (alone, asked) = (f64::from(scores[0]), f64::from(scores[scores.len() - 1]));
        let mut news = [0; MAX_MEMBERS - 1];
        if !(alone.is_finite() && asked.is_finite()) {
            return Sum { bank: CERTAIN, news };
        }
        for (news, &pair) in news.iter_mut().zip(&scores[1..=self.others.len()]) {
            *news = if pair.is_finite() { fixed(self.weight * (f64::from(pair) - alone)) } else { CERTAIN };
        }
        Sum { bank: fixed(asked), news }
    }

    fn terms(&self, sum: &Sum) -> [Fixed; MAX_MEMBERS - 1] {
        sum.news.map(|news| news.clamp(-self.max_fall, self.max_rise))
    }

    fn total(&self, sum: &Sum, max_rise: Fixed) -> Fixed {
        sum.bank + sum.news.iter().map(|&news| news.clamp(-self.max_fall, max_rise)).sum::<Fixed>()
    }

    /// `lo(1)` and `hi(1)`.
    fn bounds(&self, sum: &Sum) -> [Fixed; 2] {
        let (risk, terms) = (self.total(sum, self.max_rise), self.terms(sum));
        terms[..self.others.len()].iter().fold([risk; 2], |[low, high], term| {
            [low.min(risk - term - self.max_fall), high.max(risk - term + self.max_rise)]
        })
    }
}

/// The greatest log-odds whose probability is at most the cut-off. A request may name its own, so the search starts near.
fn edge(cutoff: f64) -> Fixed {
    let approves = |log_odds| probability(log_odds) <= cutoff;
    let near = fixed(libm::log(cutoff / (1.0 - cutoff)));
    let mut approved = if approves(near - 2) { near - 2 } else { -CERTAIN };
    let mut declined = if approves(near + 2) { CERTAIN } else { near + 2 };
    while approved + 1 < declined {
        let middle = approved.midpoint(declined);
        if approves(middle) { approved = middle } else { declined = middle }
    }
    approved
}

fn fixed(log_odds: f64) -> Fixed {
    ((log_odds * ONE) as Fixed).clamp(-CERTAIN, CERTAIN)
}

/// `libm` gives the same bits on every processor.
fn probability(log_odds: Fixed) -> f64 {
    1.0 / (1.0 + libm::exp(-(log_odds as f64) / ONE))
}
