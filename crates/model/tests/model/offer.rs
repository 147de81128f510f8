//! What one liar can and cannot do to an offer and an action.

use charter::{FlaggedPolicy, MemberId, MemberSet, Policy};
use model::{
    alerts::Alerts,
    offer::{Action, Advice, Offer, OfferRule},
    verdict::{Prediction, Standing, widen},
};
use proptest::prelude::*;

use crate::verdict::{CUTOFF, panel_risks, rule, seats};

const BANK: MemberId = MemberId(1);
/// In log-odds.
const ROUNDING: f64 = 1e-9;

fn offer_rule(members: usize, policy: Policy) -> OfferRule {
    OfferRule::new(MemberSet::all(members), BANK, policy, CUTOFF.into())
}

fn advise(members: usize, policy: Policy, risks: &[f32]) -> Advice {
    let (assessment, verdict) = (offer_rule(members, policy).assess(risks), rule(members).full(risks));
    assessment.advise((&policy, CUTOFF.into()), &verdict, Alerts::default(), false)
}

fn logit(risk: f64) -> f64 {
    let risk = risk.clamp(1e-15, 1.0 - 1e-15);
    (risk / (1.0 - risk)).ln()
}

/// Close to 0 and 1 a probability has too few digits to compare in log-odds, so those all count as equal.
fn at_most(log_odds: f64, bound: f64) -> bool {
    log_odds.clamp(-12.0, 12.0) <= bound.clamp(-12.0, 12.0) + ROUNDING
}

/// The guarantee, stated in terms of the panels that the liar cannot touch.
struct Guarantee {
    members: usize,
    policy: Policy,
    rule: OfferRule,
    /// The positions of the panels that count and do not seat the liar.
    untouched: Vec<usize>,
}

impl Guarantee {
    fn against(liar: MemberId, members: usize, policy: Policy) -> Self {
        let panels = MemberSet::all(members).panels();
        let counts = |at: usize| !policy.trust_label_holder || panels[at].contains(BANK);
        let untouched = (0..panels.len()).filter(|&at| counts(at) && !panels[at].contains(liar)).collect();
        Self { members, policy, rule: offer_rule(members, policy), untouched }
    }

    fn assert_holds(&self, risks: &[f32]) {
        let (policy, cutoff) = (self.policy, f64::from(CUTOFF));
        let honest = || self.untouched.iter().map(|&at| widen(risks[at]));
        let (low, high) = (honest().fold(f64::MAX, f64::min), honest().fold(f64::MIN, f64::max));
        let mean = honest().map(logit).sum::<f64>() / self.untouched.len() as f64;
        let assessment = self.rule.assess(risks);
        let Offer { risk, limit } = assessment.offer(&policy, cutoff);
        let strict = assessment.action(&Policy { flagged: FlaggedPolicy::Strict, ..policy }, cutoff);

        let least = (mean - policy.max_discount).min(logit(low) + policy.max_surcharge);
        let holds = low <= risk
            && at_most(least, logit(risk))
            && at_most(logit(risk), logit(high) + policy.max_surcharge)
            // If the others all decline, nothing is lent. If they all approve, something is.
            && (low <= cutoff || limit == 0.0)
            && (high > cutoff || limit >= policy.reduced_limit)
            // A strict approval needs all of them.
            && (high <= cutoff || strict == Action::Decline);
        assert!(holds, "{} members, {policy:?}, {risks:?}: {assessment:?}", self.members);
    }
}

/// Each liar's every choice is among the cases, since they put every panel on every level.
#[test]
fn over_all_risks_on_three_levels_no_liar_moves_an_offer_past_its_bounds() {
    const LEVELS: [f32; 3] = [0.03, 0.11, 0.4];
    for (members, trust_label_holder) in (3..=5).flat_map(|members| [(members, false), (members, true)]) {
        let policy = Policy { trust_label_holder, ..Policy::default() };
        let liars = MemberSet::all(members).iter().filter(|&liar| !trust_label_holder || liar != BANK);
        let guarantees: Vec<_> = liars.map(|liar| Guarantee::against(liar, members, policy)).collect();
        let count = (members * (members - 1) / 2 + 1) as u32;
        for case in 0..3usize.pow(count) {
            let risks: Vec<_> = (0..count).map(|at| LEVELS[case / 3usize.pow(at) % 3]).collect();
            guarantees.iter().for_each(|guarantee| guarantee.assert_holds(&risks));
        }
    }
}

/// The four panels without the last member straddle the cut-off, and that member vouches for the applicant.
fn vouched_for() -> Vec<f32> {
    let mut others = [0.1, 0.2, 0.2, 0.2].into_iter().cycle();
    let theirs = seats(5, MemberId(4));
    (0..11).map(|at| if theirs.contains(&at) { 0.01 } else { others.next().unwrap() }).collect()
}

#[test]
fn an_applicant_whom_one_member_vouches_for_is_referred_declined_or_offered_less() {
    let advice =
        FlaggedPolicy::ALL.map(|flagged| advise(5, Policy { flagged, ..Policy::default() }, &vouched_for()));
    assert_eq!(advice.map(|it| it.action), [Action::Refer, Action::Decline, Action::ApproveLimited]);
    // The others' odds are 1/9, 1/4, 1/4 and 1/4. Their geometric mean, times exp(-0.2), is 0.16712.
    assert!(advice.iter().all(|it| (it.offer.risk - 0.143_192).abs() < 1e-6 && it.offer.limit == 0.25));

    let all_or_nothing = Policy { flagged: FlaggedPolicy::Offer, reduced_limit: 0.0, ..Policy::default() };
    assert_eq!(advise(5, all_or_nothing, &vouched_for()).action, Action::Decline);
}

#[test]
fn an_alert_always_refers_and_so_does_an_absence_outside_the_grace() {
    let (risks, alerted) = (vouched_for(), Alerts { no_record: true, ..Alerts::default() });
    let advice = |grace, missing, alerts, recently_present| {
        let policy =
            Policy { flagged: FlaggedPolicy::Offer, absence_grace_seconds: grace, ..Policy::default() };
        let verdict = rule(5).judge(missing, alerts, &risks).unwrap();
        let assessment = offer_rule(5, policy).assess(&risks);
        let advice = assessment.advise((&policy, CUTOFF.into()), &verdict, alerts, recently_present);
        (advice.action, advice.within_grace)
    };
    let (nobody, one, none) = (MemberSet::EMPTY, MemberSet::only(MemberId(0)), Alerts::default());
    assert_eq!(advice(60, nobody, none, true), (Action::ApproveLimited, false));
    assert_eq!(advice(60, nobody, alerted, true), (Action::Refer, false));
    assert_eq!(advice(60, one, none, true), (Action::ApproveLimited, true));
    assert_eq!(advice(60, one, alerted, true), (Action::Refer, true));
    assert_eq!(advice(60, one, none, false), (Action::Refer, false));
    assert_eq!(advice(0, one, none, true), (Action::Refer, false));
}

/// A receipt is verified bit for bit, perhaps years later and on another processor.
#[test]
fn an_offer_has_the_same_bits_everywhere() {
    let offers = (1..1000u16).map(|case| {
        let risks: Vec<_> = (1..=11u16).map(|at| f32::from(case * at % 251 + 50) / 1000.0).collect();
        advise(5, Policy::default(), &risks).offer.risk.to_bits()
    });
    assert_eq!(offers.fold(0u64, |sum, bits| sum.rotate_left(7) ^ bits), 5_235_387_988_525_797_785);
}

fn any_policy() -> impl Strategy<Value = Policy> {
    let shift = || prop_oneof![Just(0.0), 0.0..1.0, Just(5.0)];
    let flagged = proptest::sample::select(FlaggedPolicy::ALL.to_vec());
    (flagged, any::<bool>(), shift(), shift()).prop_map(
        |(flagged, trust_label_holder, max_discount, max_surcharge)| Policy {
            flagged,
            trust_label_holder,
            max_discount,
            max_surcharge,
            ..Policy::default()
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn one_liar_cannot_move_an_offer_past_its_bounds_or_buy_a_loan_for_a_certified_decline(
        members in 3..=8usize,
        liar in 0..840usize,
        policy in any_policy(),
        honest in panel_risks(),
        lies in panel_risks(),
    ) {
        let liar = MemberId((liar % members) as u8);
        let policy = Policy { trust_label_holder: policy.trust_label_holder && liar != BANK, ..policy };
        let mut told = honest.clone();
        seats(members, liar).into_iter().for_each(|at| told[at] = lies[at]);

        Guarantee::against(liar, members, policy).assert_holds(&told);
        let truth = rule(members).full(&honest);
        if truth.standing.could_flip().is_empty() && truth.prediction == Prediction::Decline {
            prop_assert_eq!(advise(members, policy, &told).action.share_lent(&policy), 0.0);
        }
    }

    #[test]
    fn every_policy_acts_on_a_certified_prediction_and_only_one_refers_the_rest(
        members in 3..=8usize,
        policy in any_policy(),
        risks in panel_risks(),
    ) {
        let (verdict, advice) = (rule(members).full(&risks), advise(members, policy, &risks));
        match (verdict.standing, verdict.prediction) {
            (Standing::Certified(_), Prediction::Approve) => prop_assert_eq!(advice.action, Action::Approve),
            (Standing::Certified(_), Prediction::Decline) => prop_assert_eq!(advice.action, Action::Decline),
            _ => prop_assert_eq!(advice.action == Action::Refer, policy.flagged == FlaggedPolicy::Refer),
        }
        if policy.flagged == FlaggedPolicy::Offer {
            prop_assert_eq!(advice.action.share_lent(&policy), advice.offer.limit);
        }
        if !policy.trust_label_holder {
            prop_assert!((verdict.risk..=verdict.risk_bounds[1]).contains(&advice.offer.risk));
            prop_assert_eq!(advice.offer.limit == 0.0, verdict.prediction == Prediction::Decline);
        }
    }
}
