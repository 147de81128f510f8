//! The anchored layer's bound: no `k` members but the bank can flip an answer that holds against `k`.

use charter::{Anchor, MAX_MEMBERS, MIN_MEMBERS, MemberId, MemberSet};
use model::{
    alerts::Alerts,
    verdict::{AnchoredRule, Prediction, Standing, Verdict},
};
use proptest::prelude::*;

const BANK: MemberId = MemberId(0);

fn rule(members: usize, cutoff: f64) -> AnchoredRule {
    AnchoredRule::new(MemberSet::all(members), BANK, Anchor::default(), cutoff)
}

/// With no application fields.
fn scores(bank: f32, pairs: &[f32]) -> Vec<f32> {
    [&[bank], pairs, &[bank]].concat()
}

fn sigmoid(log_odds: f64) -> f64 {
    1.0 / (1.0 + (-log_odds).exp())
}

fn set(members: &[u8]) -> MemberSet {
    members.iter().copied().map(MemberId).collect()
}

#[test]
fn an_answer_is_worked_out_as_by_hand() {
    // The terms are -0.3, -0.1, 0.2 and 0.4, of which the last is 0.8 in the offer.
    let (rule, scores) = (rule(5, 0.12), scores(-3.0, &[-4.0, -3.125, -2.75, -2.0]));
    let (verdict, offer) = (rule.full(&scores), rule.assess(&scores).offer_risk);
    let found = [verdict.risk, verdict.risk_bounds[0], verdict.risk_bounds[1], offer];
    assert!(
        found.iter().zip([-2.8, -3.5, -2.1, -2.4]).all(|(found, due)| (found - sigmoid(due)).abs() < 1e-9)
    );
    assert_eq!((verdict.prediction, verdict.holds_against), (Prediction::Approve, Some(1)));
    assert!(matches!(verdict.standing, Standing::Anchored(_)));

    let verdict = self::rule(5, sigmoid(-2.35)).full(&scores);
    assert_eq!(
        (verdict.standing, verdict.holds_against),
        (Standing::Flagged { could_flip: set(&[1, 2]) }, Some(0))
    );
}

/// Each member says one of four things, of which the first and the last are beyond the caps. So the fewest members that
/// can change a prediction are found by trying every other case.
#[test]
fn an_answer_holds_against_exactly_as_many_members_as_cannot_flip_it() {
    const NEWS: [f32; 4] = [-9.0, -0.125, 0.25, f32::NAN];
    for members in MIN_MEMBERS..=MAX_MEMBERS {
        let (rule, others) = (rule(members, 0.12), members - 1);
        let said = |case: usize, other: usize| case >> (2 * other) & 3;
        let mut seen = vec![false; members];
        for bank in [-5.0, -4.5, -4.0, -3.0, -2.0, -1.0] {
            let judge = |case| {
                rule.full(&scores(bank, &Vec::from_iter((0..others).map(|at| bank + NEWS[said(case, at)]))))
            };
            let verdicts: Vec<Verdict> = (0..1 << (2 * others)).map(judge).collect();
            let against = [Prediction::Approve, Prediction::Decline]
                .map(|it| Vec::from_iter((0..verdicts.len()).filter(|&lie| verdicts[lie].prediction != it)));
            for (case, verdict) in verdicts.iter().enumerate() {
                let (mut fewest, mut alone) = (members, MemberSet::EMPTY);
                for lie in &against[verdict.prediction as usize] {
                    let liars = ((case ^ lie) | (case ^ lie) >> 1) & 0x5555;
                    fewest = fewest.min(liars.count_ones() as usize);
                    if liars.is_power_of_two() {
                        alone = alone.with(MemberId(1 + liars.trailing_zeros() as u8 / 2));
                    }
                }
                assert_eq!(
                    (verdict.holds_against, verdict.standing.could_flip()),
                    (Some(fewest as u8 - 1), alone)
                );
                assert_eq!(matches!(verdict.standing, Standing::Anchored(_)), fewest > 1);
                seen[fewest - 1] = true;
            }
        }
        assert!(!seen.contains(&false), "some count never came up among {members} members");
    }
}

#[test]
fn what_is_not_finite_is_the_worst_news() {
    let rule = rule(3, 0.999);
    for wild in [f32::NAN, f32::INFINITY, f32::NEG_INFINITY] {
        for scores in [[wild, -9.0, -9.0, -3.0], [-3.0, -9.0, -9.0, wild]] {
            let verdict = rule.full(&scores);
            assert_eq!(
                (verdict.risk, verdict.risk_bounds, verdict.prediction),
                (1.0, [1.0; 2], Prediction::Decline)
            );
        }
        let [wild, worst] = [wild, 50.0].map(|pair| scores(-3.0, &[pair, -3.0]));
        assert_eq!(rule.full(&wild), rule.full(&worst));
        assert_eq!(rule.assess(&wild).offer_risk, rule.assess(&worst).offer_risk);
    }
}

#[test]
fn alerts_and_absence_only_demote_and_a_thin_file_holds_against_fewer_than_its_holders() {
    let (rule, scores, nobody) = (rule(5, 0.12), scores(-9.0, &[-9.0; 4]), MemberSet::EMPTY);
    let (full, none) = (rule.full(&scores), Alerts::default());
    assert_eq!(full.holds_against, Some(4));
    let alerted = rule.judge(nobody, Alerts { replay: set(&[2]), ..none }, &scores);
    assert_eq!(alerted, Some(Verdict { standing: Standing::Flagged { could_flip: nobody }, ..full }));
    let degraded = rule.judge(set(&[2]), none, &scores);
    assert_eq!(degraded, Some(Verdict { standing: Standing::Degraded { could_flip: nobody }, ..full }));
    assert_eq!(rule.judge(set(&[1, 2, 3, 4]), none, &scores), degraded);
    assert_eq!(rule.judge(set(&[0, 2]), none, &scores), None);

    for (unknown_to, holds) in [(&[1, 2, 3, 4][..], 4), (&[0], 3), (&[0, 3], 2), (&[0, 1, 4], 1)] {
        let verdict = rule.judge(nobody, Alerts { unknown_to: set(unknown_to), ..none }, &scores);
        assert_eq!(verdict, Some(Verdict { holds_against: Some(holds), ..full }));
    }
}

fn any_score() -> impl Strategy<Value = f32> {
    prop_oneof![6 => -3f32..-1.0, 2 => -40f32..40.0, 1 => prop::num::f32::ANY]
}

fn any_anchor() -> impl Strategy<Value = Anchor> {
    let anchor = |(weight, max_fall, max_rise, more)| Anchor {
        weight,
        max_fall,
        max_rise,
        max_offer_rise: max_rise + more,
    };
    prop_oneof![Just(Anchor::default()), (0.0..=1.0, 0.0..2.0, 0f64..2.0, 0f64..2.0).prop_map(anchor)]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    /// The cut-off is often put at the very risk that the liars reach, or just beside it, where a rounding would show.
    #[test]
    fn no_liars_flip_an_answer_that_holds_against_as_many(
        members in MIN_MEMBERS..=MAX_MEMBERS,
        bank in 0..MIN_MEMBERS as u8,
        anchor in any_anchor(),
        honest in prop::array::uniform9(any_score()),
        lies in prop::collection::btree_map(1..MAX_MEMBERS, prop_oneof![Just(-99f32), Just(99f32), any_score()], 1..5),
        (choice, cutoff) in (0..4usize, 0.01..0.5),
    ) {
        let under = |cutoff| AnchoredRule::new(MemberSet::all(members), MemberId(bank), anchor, cutoff);
        let honest = &honest[..=members];
        let mut told = honest.to_vec();
        let liars = lies.range(..members).map(|(&at, &lie)| told[at] = lie).collect::<Vec<()>>().len();
        let reached = under(0.5).full(&told).risk.clamp(1e-12, 1.0 - 1e-12);
        let rule = under([reached, reached.next_down(), cutoff, cutoff][choice]);

        let (truth, served) = (rule.full(honest), rule.full(&told));
        for (one, other) in [(truth, served), (served, truth)] {
            prop_assert!(usize::from(one.holds_against.unwrap()) < liars || one.prediction == other.prediction);
            prop_assert!(liars > 1 || (one.risk_bounds[0]..=one.risk_bounds[1]).contains(&other.risk));
            prop_assert_eq!(one.standing.is_firm(), one.holds_against > Some(0));
            prop_assert!(!matches!(one.standing, Standing::Certified(_)));
        }
        let offer = rule.assess(&told);
        prop_assert_eq!((offer.range, offer.clamped_risk), (served.risk_bounds, served.risk));
        prop_assert!((served.risk..=served.risk_bounds[1]).contains(&offer.offer_risk));
    }
}
