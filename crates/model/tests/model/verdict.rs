//! What one liar can and cannot do to a verdict.

use charter::{MemberId, MemberSet};
use model::{
    alerts::Alerts,
    verdict::{PanelRule, Prediction, Standing, Verdict, widen},
};
use proptest::prelude::*;

pub const CUTOFF: f32 = 0.125;

pub fn rule(members: usize) -> PanelRule {
    PanelRule::new(MemberSet::all(members), CUTOFF.into())
}

/// The positions of the panels that seat `member`, and the bench's.
pub fn seats(members: usize, member: MemberId) -> Vec<usize> {
    let panels = MemberSet::all(members).panels();
    (0..=panels.len()).filter(|&at| panels.get(at).is_none_or(|panel| panel.contains(member))).collect()
}

#[test]
fn over_all_votes_a_member_is_named_exactly_when_it_can_flip_the_prediction() {
    for members in 3..=5 {
        let (rule, panels) = (rule(members), members * (members - 1) / 2);
        let judge =
            |votes: u32| rule.full(&(0..=panels).map(|at| (votes >> at & 1) as f32).collect::<Vec<_>>());
        let mut changes = 0;
        for votes in 0..2 << panels {
            let verdict = judge(votes);
            let mut flippers = MemberSet::EMPTY;
            for member in MemberSet::all(members).iter() {
                let seats = seats(members, member);
                for lie in 0..1u32 << seats.len() {
                    let told =
                        seats.iter().enumerate().fold(votes, |v, (bit, at)| v ^ (lie >> bit & 1) << at);
                    if judge(told).prediction != verdict.prediction {
                        flippers = flippers.with(member);
                    }
                    changes += 1;
                }
            }
            let declines = (votes & ((1 << panels) - 1)).count_ones() as usize;
            assert_eq!(verdict.standing.could_flip(), flippers, "votes {votes:b}");
            assert_eq!(
                matches!(verdict.standing, Standing::Certified(_)),
                declines == 0 || declines == panels
            );
        }
        assert!(members != 5 || changes == 1_310_720);
    }
}

#[test]
fn a_risk_at_the_cutoff_approves_and_nothing_infinite_does() {
    assert_eq!(rule(5).full(&[CUTOFF; 11]).prediction, Prediction::Approve);
    assert_eq!(rule(5).full(&[CUTOFF.next_up(); 11]).prediction, Prediction::Decline);
    for broken in [f32::NAN, f32::INFINITY, f32::NEG_INFINITY] {
        assert_eq!(rule(5).full(&[broken; 11]).risk, 1.0);

        let mut risks = [0.9; 11];
        risks[10] = broken;
        assert_eq!(rule(5).full(&risks).prediction, Prediction::Decline);
    }
}

#[test]
fn one_missing_member_degrades_a_verdict_and_changes_nothing_else_and_two_leave_none() {
    let (one, none) = (MemberSet::only(MemberId(0)), Alerts::default());
    let mut split = [0.0; 11];
    split[0] = 1.0;
    for risks in [[0.0; 11], [1.0; 11], split] {
        let full = rule(5).full(&risks);
        let standing = Standing::Degraded { could_flip: full.standing.could_flip() };
        assert_eq!(rule(5).judge(one, none, &risks), Some(Verdict { standing, ..full }));
        assert_eq!(rule(5).judge(one.with(MemberId(3)), none, &risks), None);
    }
}

fn any_risk() -> impl Strategy<Value = f32> {
    let edges =
        [CUTOFF, CUTOFF.next_up(), CUTOFF.next_down(), 0.0, 1.0, f32::NAN, f32::INFINITY, -f32::INFINITY];
    prop_oneof![4 => 0.0..0.3f32, 2 => proptest::sample::select(edges.to_vec()), 1 => any::<f32>()]
}

/// Independent risks are hardly ever unanimous, so two thirds of the cases lean one way.
pub fn panel_risks() -> impl Strategy<Value = Vec<f32>> {
    let leaning = |range: std::ops::Range<f32>| {
        proptest::collection::vec(prop_oneof![15 => range, 1 => any_risk()], 29)
    };
    prop_oneof![leaning(0.0..CUTOFF), leaning(CUTOFF..1.0), proptest::collection::vec(any_risk(), 29)]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn one_liar_cannot_move_a_certified_answer_or_escape_the_bounds(
        members in 3..=8usize,
        liar in 0..840usize,
        honest in panel_risks(),
        lies in panel_risks(),
    ) {
        let (rule, liar) = (rule(members), MemberId((liar % members) as u8));
        let mut told = honest.clone();
        seats(members, liar).into_iter().for_each(|at| told[at] = lies[at]);
        let (truth, served) = (rule.full(&honest), rule.full(&told));

        if !served.standing.could_flip().contains(liar) {
            prop_assert_eq!(served.prediction, truth.prediction);
        }
        let [least, greatest] = served.risk_bounds;
        prop_assert!((least..=greatest).contains(&truth.risk) && (least..=greatest).contains(&served.risk));
        let panels = &told[..members * (members - 1) / 2];
        let declines = panels.iter().filter(|&&risk| widen(risk) > CUTOFF.into()).count();
        let unanimous = declines == 0 || declines == panels.len();
        prop_assert_eq!(matches!(served.standing, Standing::Certified(_)), unanimous);

    }
}
