//! What the charter's two dials buy, on a small synthetic world.

use charter::{Charter, Epsilon};
use data::synth::Settings;
use lab::{attack::Scene, quality::Report};

#[test]
fn leeway_ranks_better_with_the_same_votes_and_agreement_certifies_more() {
    let settings = Settings { customers: 40_000, features: 60, ..Settings::default() };
    let scene = Scene::synthetic(settings, tempfile::tempdir().unwrap().path()).unwrap();
    let report = |agreement, leeway| {
        let mut charter = Charter { agreement, leeway, ..scene.charter.clone() };
        charter.privacy.label_epsilon = Epsilon::Off;
        Report::new(&Scene { charter, ..scene.clone() }, &[])
    };
    let (plain, leaning, blended) = (report(0.0, 0.0), report(0.0, scene.charter.leeway), report(0.5, 0.0));

    assert!(plain.auc > 0.75, "{plain}");
    assert!(leaning.auc > plain.auc + 0.002, "{plain}\n{leaning}");
    assert_eq!(leaning.at_charter_cutoff, plain.at_charter_cutoff);
    let certified = |report: &Report| report.at_80_percent_approvals.certified();
    assert!(certified(&blended) > certified(&plain) + 0.04, "{plain}\n{blended}");
}
