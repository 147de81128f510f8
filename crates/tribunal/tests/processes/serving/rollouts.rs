//! New versions take over under load, whatever interrupts them, and old ones are retired.

use std::{
    fs::{self, File},
    path::Path,
    process::Command,
    time::Duration,
};

use charter::Version;
use cluster::wire;
use commit::{Record, Stage, rollout::Registration};
use control::operator::State;
use lab::{campaign::disk::files, relay::Flow};
use rustix::process::Signal;

use super::scene::{BOTH, Scene};
use crate::support::{assert_fails_naming, eventually, success};

/// The runs whose sealed objects are below this folder. A run's patch stays while an older table leans on it.
fn sealed_runs(folder: &Path) -> Vec<u64> {
    let count = |name: String| files(&folder.join(name)).unwrap().len();
    (1..10).filter(|run| count(format!("sealed/{run}")) > count(format!("sealed/{run}/patch"))).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retrains_refreshes_and_rollbacks_cost_no_answer_and_old_versions_are_retired() {
    let mut scene = Scene::up_with(|settings| {
        settings.amendments.extend(["keep_versions = 1", "explain_days = 0"].map(String::from))
    })
    .await;
    let (first, watch) = (scene.answers().await, scene.watch(BOTH));
    scene.sample(BOTH).await;
    let retrained = scene.publish(&["train", "--epochs", "5"]).await;
    assert_ne!(scene.answers().await[0].risk, first[0].risk);

    let rolled_back = scene.publish(&["rollback"]).await;
    assert_ne!(rolled_back.model_digest, retrained.model_digest);
    for (then, now) in first.iter().zip(scene.answers().await) {
        assert_eq!((now.version, now.risk, &now.panels), (Some(3), then.risk, &then.panels));
    }
    scene.publish(&["refresh"]).await;
    let heard = scene.heard(watch).await;
    heard.assert_full();
    assert_eq!(heard.versions(), [1, 2, 3, 4]);

    // Version 3 is kept, and its contents are those of run 1.
    assert_fails_naming(scene.command(&["rollback", "--to", "2"]).await, &["not kept"]);
    for node in scene.nodes("trainer-0") {
        let store = scene.cluster.store(&node.member);
        eventually("the stores retire run 2", async || sealed_runs(&store) == [1, 4]).await;
    }
    for node in scene.nodes("gateway") {
        eventually("the gateways drop old runs", async || sealed_runs(&node.data_dir.join("cache")) == [4])
            .await;
    }
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_roll_out_that_waits_for_a_members_embedders_names_that_member() {
    let scene = Scene::up().await;
    scene.signal("telecom-embedder", Signal::STOP);
    let refresh = tokio::spawn(scene.command(&["refresh"]));
    eventually("the roll-out pauses for the telecom", async || {
        let training = scene.status().await.training;
        training.stage == Some(Stage::Rollout) && training.waiting_for == ["telecom"]
    })
    .await;
    scene.signal("telecom-embedder", Signal::CONT);
    success(refresh.await.unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_roll_out_is_running_while_the_gateways_load_and_paused_once_they_fail_to() {
    let scene = Scene::up().await;
    scene.signal("gateway", Signal::STOP);
    let refresh = tokio::spawn(scene.command(&["refresh"]));
    let state = async || scene.status().await.training.state;
    eventually("it waits for the gateways", async || {
        scene.status().await.training.reason.is_some_and(|reason| reason.contains("gateways to load"))
    })
    .await;

    // Reading a pipe takes for as long as nobody opens its other end.
    let contents = scene.operator.record().await.unwrap().serving.next.unwrap().publication.manifest.contents;
    let file =
        scene.cluster.store("bank").join(bundle::folder(contents.run)).join(contents.roster.to_string());
    let roster = fs::read(&file).unwrap();
    fs::remove_file(&file).unwrap();
    success(Command::new("mkfifo").arg(&file).output().unwrap());
    scene.signal("gateway", Signal::CONT);
    eventually("it is running", async || state().await == State::Running).await;

    let pipe = File::options().read(true).write(true).open(&file).unwrap();
    fs::remove_file(&file).unwrap();
    drop(pipe);
    eventually("it is paused", async || state().await == State::Paused).await;
    fs::write(&file, roster).unwrap();
    success(refresh.await.unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_roll_out_finishes_by_itself_after_its_coordinators_die_at_each_stage() {
    let mut scene = Scene::up().await;
    let line = scene.wire("bank-gateway-1").await;
    scene.settle(BOTH).await;
    let (watch, operator) = (scene.watch(&[0]), scene.operator.clone());
    let reaches = async |stage: fn(&Record) -> bool| {
        while !operator.record().await.is_ok_and(|record| stage(&record)) {}
    };

    // A gateway that is away holds up the switch.
    scene.signal("gateway-1", Signal::STOP);
    let command = tokio::spawn(scene.command(&["train", "--epochs", "5"]));
    reaches(|record| record.serving.next.is_some()).await;
    command.abort();
    scene.kill("coordinator").await;
    scene.signal("gateway-1", Signal::CONT);

    // One that is slow to hear of the switch holds up the activation.
    let slow = Flow::Delayed(Duration::from_millis(300));
    line.set(slow, Flow::Open);
    scene.start("coordinator");
    reaches(|record| record.is_switching() || record.serving.next.is_none()).await;
    scene.kill("coordinator").await;
    line.heal();
    scene.sample(&[0]).await.assert_full();

    scene.start("coordinator");
    eventually("version 2 is served", async || scene.status().await.version == Some(Version(2))).await;
    scene.settle(BOTH).await;
    assert_eq!(scene.sample(BOTH).await.versions(), [2]);
    scene.heard(watch).await.assert_full();
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_freezes_in_a_switch_does_not_leave_the_other_without_a_lease() {
    let mut scene = Scene::up().await;
    let ledger = scene.ledger();

    // Both gateways get ready while there is no coordinator to begin the switch.
    scene.signal("gateway-1", Signal::STOP);
    let refresh = tokio::spawn(scene.command(&["refresh"]));
    eventually("it is announced", async || {
        scene.operator.record().await.is_ok_and(|record| record.serving.next.is_some())
    })
    .await;
    scene.signal("coordinator", Signal::STOP);
    scene.signal("gateway-1", Signal::CONT);
    eventually("both are ready", async || {
        let entries = ledger.list("gateways/").await.unwrap_or_default();
        let registrations = entries.iter().map(|entry| wire::document::<Registration>(&entry.value).unwrap());
        registrations.map(|registration| registration.ready).eq([Some(Version(2)); 2])
    })
    .await;

    // A coordinator that has just woken cannot know yet that this one has fallen silent.
    scene.signal("gateway-1", Signal::STOP);
    scene.signal("coordinator", Signal::CONT);
    let (gateway, coordinators) = (scene.nodes("gateway-0").remove(0), scene.nodes("coordinator"));
    eventually("the switch is postponed, and the lease is back", async || {
        assert!(!refresh.is_finished(), "the switch waited for the frozen gateway's lease to run out");
        coordinators.iter().any(|coordinator| coordinator.log().contains("postpones the switch"))
            && scene.operator.record().await.is_ok_and(|record| !record.is_switching())
            && gateway.metric("tribunal_lease_remaining_seconds").await > Some(10.0)
    })
    .await;
    scene.signal("ledger", Signal::STOP);
    let heard = scene.sample(&[0]).await;
    heard.assert_full();
    assert_eq!(heard.versions(), [1]);

    scene.signal("ledger", Signal::CONT);
    scene.signal("gateway-1", Signal::CONT);
    success(refresh.await.unwrap());
    scene.settle(BOTH).await;
    assert_eq!(scene.sample(BOTH).await.versions(), [2]);
    scene.check().await;
}
