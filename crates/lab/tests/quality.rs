//! What the charter's two dials buy, on a small synthetic world.

use charter::{Charter, Epsilon};
use data::synth::{Settings, World};
use lab::quality::{Hearings, Pool, Report};
use model::Layout;

#[test]
fn leeway_ranks_better_with_the_same_votes_and_agreement_certifies_more() {
    let folder = tempfile::tempdir().unwrap();
    let settings = Settings { customers: 40_000, features: 60, ..Settings::default() };
    World::new(settings).unwrap().write(folder.path(), |_| ()).unwrap();
    let pool = Pool::read(folder.path()).unwrap();
    let (taught, held_out) = pool.split(0).unwrap();
    let report = |agreement, leeway| {
        let mut charter = Charter { agreement, leeway, ..pool.charter.clone() };
        charter.privacy.label_epsilon = Epsilon::Off;
        let risks = pool.risks(&pool.train(&charter, &Layout::of(&charter), &taught), &held_out);
        Report::new(&charter, &Hearings::new(charter.everyone(), &risks, &pool.defaults(&held_out)), &[])
    };
    let (plain, leaning, blended) = (report(0.0, 0.0), report(0.0, pool.charter.leeway), report(0.5, 0.0));

    assert!(plain.auc > 0.75, "{plain}");
    assert!(leaning.auc > plain.auc + 0.002, "{plain}\n{leaning}");
    assert_eq!(leaning.at_charter_cutoff, plain.at_charter_cutoff);
    let certified = |report: &Report| report.at_80_percent_approvals.certified();
    assert!(certified(&blended) > certified(&plain) + 0.04, "{plain}\n{blended}");
}
