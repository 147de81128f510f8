//! From the panels' probabilities to something that a lender can do about every application.
//!
//! A member whose data decides a case can flip it, and no rule can prevent that. But the harm has a bound.
//! In log-odds, let `lo`, `mean` and `hi` describe the panels that a member is not on. Whatever that member
//! does, in training or in scoring, the offer's risk stays between
//! `max(lo, min(mean − max_discount, lo + max_surcharge))` and `hi + max_surcharge`.
//!
//! This module reads a [`Verdict`] and never makes one, so no policy can change a status or a prediction.

use arrayvec::ArrayVec;
use charter::{Charter, FlaggedPolicy, MAX_MEMBERS, MemberId, MemberSet, Panel, Policy};

use crate::{
    Layer,
    alerts::Alerts,
    verdict::{PanelSet, Risks, Standing, Verdict, greater, lanes, lesser},
};

/// Probabilities are kept this far from 0 and 1 when they become odds, so that a product of odds is finite.
const LEAST_RISK: f64 = 1e-15;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Approve,
    /// Lend the charter's `policy.reduced_limit` of the full amount.
    ApproveLimited,
    Decline,
    /// A person decides.
    Refer,
}

impl Action {
    pub const ALL: [Self; 4] = [Self::Approve, Self::ApproveLimited, Self::Decline, Self::Refer];

    pub fn name(self) -> &'static str {
        ["approve", "approve_limited", "decline", "refer"][self as usize]
    }

    /// The share of the full amount that is lent without a review.
    pub fn share_lent(self, policy: &Policy) -> f64 {
        match self {
            Self::Approve => 1.0,
            Self::ApproveLimited => policy.reduced_limit,
            Self::Decline | Self::Refer => 0.0,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Offer {
    /// A cautious probability of default, which one member can move only so far.
    pub risk: f64,
    /// The share of the full amount that this risk justifies.
    pub limit: f64,
}

/// What is served beside a verdict.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Advice {
    pub offer: Offer,
    pub action: Action,
    /// A member is missing, but so briefly that the action is what it would be with the member present.
    pub within_grace: bool,
}

/// All that any policy needs to know of one application's panels, at any cut-off.
///
/// The panels that *count* are all of them, or those that seat the label holder if it is trusted. The anchored layer
/// fills in the same: its bounds for the panels' range, and its sum for the bench, with no caps and then with them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Assessment {
    /// The lowest and the highest of all the panels. A cut-off between them leaves the answer flagged.
    pub range: [f64; 2],
    pub bench_risk: f64,
    /// The bench's risk, clamped as the verdict rule does it, by the panels that count.
    pub clamped_risk: f64,
    pub offer_risk: f64,
    /// The highest of the panels that count.
    pub highest_risk: f64,
}

impl Assessment {
    /// The offer and the action for a verdict on the same application. `recently_present` says whether the
    /// missing member, if there is one, was present within the charter's grace.
    pub fn advise(
        &self,
        (policy, cutoff): (&Policy, f64),
        verdict: &Verdict,
        alerts: Alerts,
        recently_present: bool,
    ) -> Advice {
        let degraded = matches!(verdict.standing, Standing::Degraded { .. });
        let within_grace = degraded && recently_present && policy.absence_grace_seconds > 0;
        let action = if alerts.is_empty() && (within_grace || !degraded) {
            self.action(policy, cutoff)
        } else {
            Action::Refer
        };
        Advice { offer: self.offer(policy, cutoff), action, within_grace }
    }

    /// The action when every member is present and there is no alert.
    pub fn action(&self, policy: &Policy, cutoff: f64) -> Action {
        let [lowest, highest] = self.range;
        match policy.flagged {
            _ if highest <= cutoff => Action::Approve,
            _ if lowest > cutoff => Action::Decline,
            FlaggedPolicy::Refer => Action::Refer,
            FlaggedPolicy::Strict if self.highest_risk <= cutoff => Action::Approve,
            FlaggedPolicy::Strict => Action::Decline,
            FlaggedPolicy::Offer => self.action_by_limit(policy, cutoff),
        }
    }

    /// Whether the bench and some panel would decline, but the clamp holds the risk under the cut-off because the
    /// bad news comes from one member alone. That member may be a saboteur, or may be right.
    pub fn discounts_bad_news(&self, cutoff: f64) -> bool {
        self.clamped_risk <= cutoff && cutoff < self.bench_risk.min(self.highest_risk)
    }

    pub fn offer(&self, policy: &Policy, cutoff: f64) -> Offer {
        Offer { risk: self.offer_risk, limit: self.action_by_limit(policy, cutoff).share_lent(policy) }
    }

    fn action_by_limit(&self, policy: &Policy, cutoff: f64) -> Action {
        if self.offer_risk <= cutoff {
            Action::Approve
        } else if self.clamped_risk <= cutoff && policy.reduced_limit > 0.0 {
            Action::ApproveLimited
        } else {
            Action::Decline
        }
    }
}

/// The panels' offer rule. Its methods take one risk for each panel, then the bench's.
#[derive(Clone, Debug)]
pub struct OfferRule {
    cutoff: f64,
    bench: usize,
    /// The members that may be lying.
    suspects: MemberSet,
    /// For each of them, the positions of the panels that count and that it cannot touch. Every one has as many.
    untouched: ArrayVec<PanelSet, MAX_MEMBERS>,
    /// The policy's two bounds, as factors in the odds.
    discount: f64,
    surcharge: f64,
}

impl OfferRule {
    pub fn of(charter: &Charter) -> Self {
        Self::new(charter.everyone(), charter.bank(), charter.policy, charter.cutoff)
    }

    pub fn new(everyone: MemberSet, label_holder: MemberId, policy: Policy, cutoff: f64) -> Self {
        let panels = everyone.panels();
        let suspects = if policy.trust_label_holder { everyone.without(label_holder) } else { everyone };
        let counts = |panel: Panel| !policy.trust_label_holder || panel.contains(label_holder);
        let untouched = |member| PanelSet::of(&panels, |panel| counts(panel) && !panel.contains(member));
        Self {
            cutoff,
            bench: panels.len(),
            suspects,
            untouched: suspects.iter().map(untouched).collect(),
            discount: libm::exp(-policy.max_discount),
            surcharge: libm::exp(policy.max_surcharge),
        }
    }

    pub(crate) fn at(&self, cutoff: f64) -> Self {
        Self { cutoff, ..self.clone() }
    }

    /// The member whose [bad news is discounted](Assessment::discounts_bad_news), if there is one. It is the one
    /// without which the panels are lowest, and so set the ceiling.
    pub fn discounted(&self, risks: &[f32]) -> Option<MemberId> {
        let highest = |panels: &PanelSet| Risks::<1>::of(risks).range(panels.iter())[1][0];
        let ceilings = self.suspects.iter().zip(self.untouched.iter().map(highest));
        let (member, _) = ceilings.min_by(|a, b| a.1.total_cmp(&b.1))?;
        self.assess(risks).discounts_bad_news(self.cutoff).then_some(member)
    }

    /// Minima and maxima are taken of the probabilities themselves, so that they compare with the cut-off
    /// exactly as the verdict's do. A mean of log-odds is a geometric mean of odds, which takes one root
    /// instead of a logarithm for each panel. `libm` gives the same bits on every processor.
    pub fn assess(&self, risks: &[f32]) -> Assessment {
        self.assess_by_lane(&Risks::<1>::of(risks))(0)
    }

    #[inline(always)]
    pub(crate) fn assess_by_lane<const N: usize>(&self, risks: &Risks<N>) -> impl Fn(usize) -> Assessment {
        let [mut floor, mut highest] = [[f64::MIN; N]; 2];
        let (mut ceiling, mut greatest_product) = ([f64::MAX; N], [0.0; N]);
        let mut each_odds = ArrayVec::<[f64; N], { Layer::MAX_OUTPUTS }>::new();
        for risk in &risks.0[..self.bench] {
            each_odds.push(lanes(|lane| odds(risk[lane])));
        }
        for panels in &self.untouched {
            let [least, greatest] = risks.range(panels.iter());
            floor = greater(floor, least);
            ceiling = lesser(ceiling, greatest);
            highest = greater(highest, greatest);
            let mut product = [1.0; N];
            for at in panels.iter() {
                let odds = each_odds[at];
                product = lanes(|lane| product[lane] * odds[lane]);
            }
            greatest_product = greater(greatest_product, product);
        }
        // Each step is taken for all before the next, so that the processor overlaps them.
        let panels = self.untouched[0].len() as f64;
        let greatest_log: [f64; N] = lanes(|lane| libm::log(greatest_product[lane]) / panels);
        let greatest_mean: [f64; N] = lanes(|lane| libm::exp(greatest_log[lane]));
        let discounted: [f64; N] = lanes(|lane| probability(greatest_mean[lane] * self.discount));
        let surcharged: [f64; N] = lanes(|lane| probability(odds(ceiling[lane]) * self.surcharge));
        let ([low, high], bench) = (risks.range(0..self.bench), risks.0[self.bench]);
        move |lane| {
            let cap = surcharged[lane].clamp(ceiling[lane], highest[lane]);
            Assessment {
                range: [low[lane], high[lane]],
                bench_risk: bench[lane],
                // Any two suspects are both absent from a panel that counts, so the floor is never above the ceiling.
                clamped_risk: bench[lane].clamp(floor[lane], ceiling[lane]),
                offer_risk: bench[lane].max(discounted[lane]).clamp(floor[lane], cap),
                highest_risk: highest[lane],
            }
        }
    }
}

#[inline(always)]
fn odds(risk: f64) -> f64 {
    let risk = risk.clamp(LEAST_RISK, 1.0 - LEAST_RISK);
    risk / (1.0 - risk)
}

#[inline(always)]
fn probability(odds: f64) -> f64 {
    odds / (1.0 + odds)
}
