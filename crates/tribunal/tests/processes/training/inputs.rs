//! Files, noisy labels and clocks that change under a run.

use std::{collections::BTreeSet, fs};

use charter::{Epsilon, LabelPrivacy};
use cluster::config::RoleConfig;
use data::synth::World;
use local::Lifetime;

use super::{damage::empty, trial::*};
use crate::support::{Consortium, assert_fails_naming, edit_config};

/// Gives the customers other columns and more defaults, though too few to make the noisy labels stale.
fn change_files(trial: &Trial) {
    let other = data::synth::Settings { default_rate: 0.11, missing: 0.3, ..Shape::default().world };
    World::new(other).unwrap().write(&trial.settings.data, |_| ()).unwrap();
}

#[tokio::test]
async fn a_run_keeps_the_data_it_began_with() {
    let mut trial = Trial::up().await;
    let train = trial.order_until(30).await;
    change_files(&trial);
    trial.crash(TRAINING_NODES).await;
    empty(&trial.cluster.dir.join("disks/telecom-trainer-0"));
    trial.revive(TRAINING_NODES).await;
    trial.advance_to(60).await;

    empty(&trial.settings.data);
    trial.crash(&[&trial.leader().await.name, &trial.sprung().await.name]).await;
    trial.finish(train).await;
}

#[tokio::test]
async fn a_run_halts_if_its_data_is_lost_and_the_file_has_changed() {
    for member in ["telecom", "bank"] {
        let mut trial = Trial::up().await;
        let train = trial.order_until(30).await;
        trial.crash(TRAINING_NODES).await;
        change_files(&trial);
        empty(&trial.store(member).join("scratch"));
        empty(&trial.store(member).join("sealed"));
        for node in trial.nodes(&format!("{member}-trainer")).iter().chain(&trial.nodes("coordinator")) {
            empty(&node.data_dir);
        }
        trial.revive(TRAINING_NODES).await;
        trial.halts(train, &[member, "file has changed"]).await;
        trial.meddle(|message| vec![message]);
        trial.train().await;
    }
}

/// Release 4 kept the roster beside the labels, and made other inputs of the same file.
#[tokio::test]
async fn a_run_that_release_4_began_halts_without_blaming_the_store() {
    let mut trial = Trial::up().await;
    let train = trial.order_until(30).await;
    let (run, store) = (trial.record().await.last_run(), trial.store("bank"));
    trial.crash(TRAINING_NODES).await;
    change_files(&trial);
    for object in fs::read_dir(store.join(bundle::folder(run))).unwrap().map(Result::unwrap) {
        let labels = store.join(cluster::folders::scratch(run, "labels"));
        fs::rename(object.path(), labels.join(object.file_name())).unwrap();
    }
    trial.nodes("coordinator").iter().for_each(|node| empty(&node.data_dir));
    trial.revive(TRAINING_NODES).await;
    let reason = trial.halts(train, &["start a new run"]).await;
    assert!(reason.contains("before 5.0.0") && !reason.contains("lost"), "{reason}");
}

#[tokio::test]
async fn lost_noisy_labels_are_never_drawn_again_unnoticed() {
    let mut trial = Trial::up().await;
    let draws = trial.store("bank").join("draws");
    trial.finish(trial.order()).await;
    empty(&draws);
    trial.finish(trial.order()).await;
    assert_eq!(trial.status().await.label_privacy.unwrap().draws, 1);

    // Reusing the coins on changed labels would show which had changed.
    fs::rename(&draws, draws.with_extension("lost")).unwrap();
    let findings = String::from_utf8(trial.command(&["doctor"]).await.stdout).unwrap();
    assert!(findings.contains("noisy labels cannot be loaded"), "{findings}");
    change_files(&trial);
    trial.halts(trial.order(), &["noisy labels", "privacy"]).await;

    let mut settings = trial.settings.clone();
    settings.amendments.push("privacy.label_epsilon = 2".into());
    trial.cluster.down().unwrap();
    trial.cluster = local::LocalCluster::up(&settings, Lifetime::Tethered).await.unwrap();
    trial.train_accepting(&["bank", "insurer", "payroll", "retailer", "telecom"]).await;
    let privacy = LabelPrivacy { epsilon: Epsilon::Of(2.0), draws: 2, spent: Epsilon::Of(3.0) };
    assert_eq!(trial.status().await.label_privacy, Some(privacy));
}

/// Several times a second, and differently in each process, the date moves by up to 600 days.
const JUMPING_CLOCK: &str = r#"
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += ((now->tv_nsec / 100000000 + getpid()) % 3 - 1) * 300 * 86400L;
    return failed;
}
"#;

#[tokio::test]
async fn clocks_that_jump_change_nothing() {
    let mut trial = Trial::up().await;
    let preload = trial.preload("clock", JUMPING_CLOCK);
    for part in TRAINING_NODES {
        trial.restart_under(part, &["env", &preload]).await;
    }
    let train = trial.order_until(30).await;
    trial.crash(&[&trial.leader().await.name, &trial.sprung().await.name]).await;
    trial.finish(train).await;

    let events: Vec<_> = trial.nodes("").iter().flat_map(|node| node.events()).collect();
    let months: BTreeSet<_> = events.iter().map(|event| &event["time"].as_str().unwrap()[..7]).collect();
    assert!(months.len() >= 3, "the clocks did not jump");
}

#[tokio::test]
async fn a_member_can_bound_the_roster_that_sets_its_trainers_memory() {
    let mut consortium = Consortium::without_standbys().await;
    consortium.kill("telecom-trainer").await;
    edit_config(&consortium.nodes("telecom-trainer")[0], |config| {
        let RoleConfig::Trainer(trainer) = &mut config.role else { unreachable!() };
        trainer.max_roster_mb = 0.05;
    });
    consortium.start("telecom-trainer");
    assert_fails_naming(consortium.command(&["train"]).await, &["telecom", "max_roster_mb"]);
}
