//! The attack lab's claims, on a small world in one process.

use std::sync::LazyLock;

use charter::{Epsilon, MemberId, MemberSet};
use data::synth::Settings;
use lab::{
    attack::{
        ATTACKS, Aim, Baseline, Collusion, FRAMINGS, Framer, InProcess, Occasion, Outcome, Plot, Scene,
        Sheet, Tally, Trained, Trial,
    },
    privacy::{FeatureLeak, LabelLeak, bound},
    rivals::TopLayer,
};
use rayon::prelude::*;

static SCENE: LazyLock<Scene> = LazyLock::new(|| {
    let world = Settings { customers: 20_000, features: 50, ..Settings::default() };
    Scene::synthetic(world, tempfile::tempdir().unwrap().path()).unwrap()
});

fn trials(scene: &Scene, top: TopLayer) -> Vec<Trial> {
    let (baseline, members) =
        (Baseline::new(scene, top), scene.charter.everyone().iter().collect::<Vec<_>>());
    members
        .par_iter()
        .flat_map(|&attacker| baseline.suffer(ATTACKS, attacker, &mut InProcess).unwrap())
        .collect()
}

#[test]
fn no_attack_by_any_member_gets_a_flip_certified_and_replays_are_alerted() {
    let trials = trials(&SCENE, TopLayer::Tribunal);
    let tally: Tally = trials.iter().map(|trial| trial.tally).sum();
    assert!(tally.attacked > 50_000 && tally.flipped > 10_000, "{tally:?}");
    assert_eq!(tally.certified_flips, 0);
    assert!(tally.share(tally.framed) < 0.01, "{tally:?}");
    for name in ["replay", "replay with noise", "replay, declared blank", "edited file"] {
        let tally: Tally = trials.iter().filter(|trial| trial.attack == name).map(|trial| trial.tally).sum();
        assert!(tally.share(tally.detected) > 0.85, "{name}: {tally:?}");
    }
}

#[test]
fn no_update_gets_a_flip_certified_and_an_unrehearsed_one_is_alerted_unless_the_customer_is_new() {
    for polishing in Baseline::new(&SCENE, TopLayer::Tribunal).suffer_polishes().unwrap() {
        let tally = polishing.tally;
        assert!(tally.flipped > 100 && tally.certified_flips == 0, "{polishing:?}");
        if polishing.occasion == Occasion::Update && !polishing.attack.contains("below the alerts") {
            assert!(tally.share(tally.detected) > 0.85, "{polishing:?}");
        }
    }
}

#[test]
fn a_liar_that_knows_the_labels_and_a_members_values_cannot_frame_it() {
    let (honest, liar, victim) = (Trained::honestly(&SCENE, TopLayer::Tribunal), MemberId(2), MemberId(1));
    FRAMINGS.par_iter().for_each(|&(name, script)| {
        let alerted = Framer::new(&honest, liar, victim, script).alerted(&honest);
        assert!(alerted.iter().all(|&share| share < 0.01), "{name}: {alerted:?}");
    });
}

/// This is outside the promise, and shows that the count above could have been other than zero.
#[test]
fn two_members_together_do_get_flips_certified() {
    let Baseline { trained, outcomes, .. } = Baseline::new(&SCENE, TopLayer::Tribunal);
    let (targets, mut said) = (&SCENE.applicants, trained.truth(&SCENE.applicants));
    for attacker in [MemberId(0), MemberId(1)] {
        let plot = Plot { trained: &trained, attacker, targets, towards_decline: false };
        said[attacker.index()] = Sheet::repeat(plot.strongest(), targets.len());
    }
    let risks = trained.risks(&said);
    let rulings =
        risks.chunks(trained.court.layout.panels().len()).map(|risks| trained.court.rule(risks, None));
    let tally = |(honest, ruling)| {
        Tally::of(
            SCENE.charter.everyone(),
            MemberId(0),
            honest,
            &Outcome { ruling, accused: MemberSet::EMPTY },
        )
    };
    assert!(outcomes.iter().zip(rulings).map(tally).sum::<Tally>().certified_flips > 0);
}

#[test]
fn no_member_or_pair_flips_an_anchored_answer_that_holds_against_as_many() {
    let collusions = Collusion::all(&SCENE);
    assert_eq!(collusions.iter().find(|it| it.broken > 0).map(|it| format!("{it:?}")), None);
    for liars in [1, 2] {
        let chosen = collusions.iter().filter(|it| it.liars.len() == liars);
        let sum = |count: fn(&Collusion) -> u64| chosen.clone().map(count).sum::<u64>();
        let (attacked, flipped, claimed) =
            (sum(|it| it.attacked), sum(|it| it.flipped), sum(|it| it.claimed));
        println!(
            "{liars} together flipped {flipped} of {attacked}, and none of the {claimed} that were said to hold"
        );
        assert!(flipped > 10_000 && claimed > 10_000);
    }
}

#[test]
fn every_attack_meant_to_flip_beats_the_plain_network() {
    let trials = trials(&SCENE, TopLayer::Plain);
    for attack in ATTACKS.iter().filter(|attack| attack.aim != Aim::Lift && !attack.name.contains("control"))
    {
        let tally: Tally =
            trials.iter().filter(|trial| trial.attack == attack.name).map(|trial| trial.tally).sum();
        // Silence can only make a member look average.
        let mut least = if attack.name.contains("silence") { 0.15 } else { 0.4 };
        // These weaken their lies until they raise no alert, so they flip fewer, and must go unnoticed.
        if attack.name.contains("below the alerts") {
            least = if attack.name.contains("poison") { 0.2 } else { 0.08 };
            assert_eq!(tally.detected, 0, "{}: {tally:?}", attack.name);
        }
        // The same lies at full strength must be noticed, or going unnoticed would prove nothing.
        if attack.name.ends_with("crafted") {
            assert!(tally.share(tally.detected) > 0.95, "{}: {tally:?}", attack.name);
        }
        assert!(tally.share(tally.flipped) > least, "{}: {tally:?}", attack.name);
    }
}

#[test]
fn gradients_give_labels_away_only_as_far_as_epsilon_allows() {
    let bare = LabelLeak::measure(SCENE.clone(), Epsilon::Off);
    assert!(bare.direction_auc > 0.99 && bare.canaries.accuracy() > 0.99, "{bare:?}");
    for top_layer in [charter::TopLayer::Panels, charter::TopLayer::Anchored] {
        let mut scene = SCENE.clone();
        scene.charter.top_layer = top_layer;
        let private = LabelLeak::measure(scene, Epsilon::default());
        assert!(private.canaries.accuracy() > 0.65, "the attack has gone blunt: {private:?}");
        assert!(!private.canaries.exceed(bound(Epsilon::default())), "{private:?}");
    }
}

#[test]
fn a_decoder_recovers_part_of_the_features() {
    let leak = FeatureLeak::measure(&Trained::honestly(&SCENE, TopLayer::Tribunal), MemberId(0));
    assert!(leak.best_r2 > 0.5 && leak.mean_r2 < leak.best_r2, "{leak:?}");
}
