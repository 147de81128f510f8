//! A ledger restored from an old backup is refused, and `docs/recovery.md` gives the way on.

use std::{fs, path::PathBuf};

use charter::Version;
use control::{
    ledger::{keys::RECORD, mirror},
    operator::{State, Status},
};
use lab::{campaign::disk::StoreOutage, proxy::Call};
use rustix::process::Signal;

use super::{
    damage::{Backup, empty},
    trap::Trap,
    trial::*,
};
use crate::support::*;

fn ledger_file(trial: &Trial) -> PathBuf {
    trial.store("ledger.redb")
}

async fn back_up_ledger(trial: &mut Trial) -> Vec<u8> {
    trial.crash(&["ledger"]).await;
    let copy = fs::read(ledger_file(trial)).unwrap();
    trial.revive(&["ledger"]).await;
    copy
}

/// The versions that the gateways answer with. A refusal has none.
async fn versions(trial: &Trial) -> Vec<u64> {
    let answers = trial.client().score_all(&trial.customers()[..10], false).await.unwrap_or_default();
    answers.iter().filter_map(|answer| answer.risk.and(answer.version)).collect()
}

/// Leaves the members' memory of the chain as the only defence. The nodes must be down.
fn lose_the_floors(trial: &Trial) {
    for node in trial.nodes("gateway").into_iter().chain(trial.nodes("embedder")) {
        fs::remove_file(node.data_dir.join("floor.json")).ok();
    }
    for node in trial.nodes("coordinator") {
        fs::remove_file(node.data_dir.join("last-version.json")).ok();
    }
    trial.world.members().for_each(|member| _ = fs::remove_dir_all(trial.store(member).join("served")));
}

async fn restored_in_mid_run(old: impl AsyncFnOnce(&mut Trial) -> Option<Vec<u8>>) {
    let mut trial = Trial::up().await;
    trial.finish(trial.order()).await;
    let old = old(&mut trial).await;
    trial.finish(trial.order()).await;
    let train = trial.order_until(50).await;

    trial.crash(&["ledger", "gateway"]).await;
    old.map_or_else(|| fs::remove_file(ledger_file(&trial)), |old| fs::write(ledger_file(&trial), old))
        .unwrap();
    trial.revive(&["ledger", "gateway"]).await;
    trial.halts(train, &["restore-ledger"]).await;
    let status = trial.operator.status().await.unwrap();
    assert_eq!((status.version, status.training.committed_step.0), (Some(Version(2)), 50));
    // The copy might be old too, and no gateway registers with this ledger.
    let status = trial.status().await;
    assert_eq!((status.version, status.training.committed_step.0), (None, 50));
    for gateway in trial.nodes("gateway") {
        eventually("the gateway refuses the ledger", async || gateway.log().contains("restore-ledger")).await;
    }
    assert!(versions(&trial).await.is_empty());
    // J31. By this ledger, an answer from version 2 would be from one that was never served.
    let history = tempfile::NamedTempFile::new().unwrap();
    let check = trial.command(&["check", history.path().to_str().unwrap()]).await;
    assert_fails_naming(check, &["restore-ledger"]);

    let has_refused =
        async || trial.nodes("coordinator").iter().any(|node| node.log().contains("restore-ledger"));
    eventually("a coordinator refuses the ledger", has_refused).await;
    let copies = StoreOutage::begin(&trial.store("bank").join("ledger")).unwrap();
    let says_no_version = async || {
        let status = trial.json::<Status>(&["status"]).await;
        (status.version, status.training.state) == (None, State::Halted)
    };
    eventually("status, without the bank's copy, names no version", says_no_version).await;
    assert!(String::from_utf8_lossy(&trial.command(&["status"]).await.stderr).contains("an old backup"));
    copies.end().unwrap();

    trial.set(Trap::Reply(Call::Train));
    success(trial.command(&["repair", "restore-ledger"]).await);
    assert_ne!(trial.operator.status().await.unwrap().training.state, State::Halted);
    assert_fails_naming(trial.command(&["repair", "restore-ledger"]).await, &["left alone"]);
    let train = trial.order();
    eventually("version 2 is served again", async || versions(&trial).await == [2; 10]).await;
    // A later term, as after any change of leader, resumes from a later step.
    trial.sprung().await;
    assert_eq!(trial.resumed_from(), 50);
    assert_eq!(trial.finish(train).await, Version(3));
    assert!(trial.resumed_from() >= 50);
}

#[tokio::test]
async fn an_old_ledger_is_refused_until_it_is_restored_from_the_banks_store() {
    restored_in_mid_run(async |trial| Some(back_up_ledger(trial).await)).await;
}

#[tokio::test]
async fn so_is_a_new_ledger_in_place_of_a_lost_one() {
    restored_in_mid_run(async |_| None).await;
}

#[tokio::test]
async fn when_the_banks_store_is_old_too_the_members_refuse_until_they_agree_to_forget() {
    let mut trial = Trial::up().await;
    trial.finish(trial.order()).await;
    let (ledger, store) = (back_up_ledger(&mut trial).await, Backup::of(&trial.store("bank")));
    trial.json::<control::operator::Published>(&["train", "--epochs", "1"]).await;
    assert_eq!(versions(&trial).await, [2; 10]);

    let bank = &["ledger", "coordinator", "bank-trainer"];
    trial.crash(bank).await;
    fs::write(ledger_file(&trial), ledger).unwrap();
    store.restore();
    trial.forget_history();
    trial.revive(bank).await;
    trial.halts(trial.order(), &["An old ledger", "docs/recovery.md"]).await;
    let refuse = async || {
        let versions = versions(&trial).await;
        assert!(!versions.contains(&1));
        versions.is_empty()
    };
    eventually("the gateways refuse", refuse).await;

    trial.crash(&["trainer", "gateway"]).await;
    trial.world.members().for_each(|member| empty(&trial.store(member).join("chain")));
    trial.revive(&["trainer", "gateway"]).await;
    // The bank has forgotten version 2, but clients have not.
    assert_eq!(trial.finish(trial.order()).await, Version(3));
}

#[tokio::test]
async fn after_a_restart_of_everything_only_the_members_know_that_the_bank_is_old() {
    let mut trial = Trial::up().await;
    trial.finish(trial.order()).await;
    let (ledger, store) = (back_up_ledger(&mut trial).await, Backup::of(&trial.store("bank")));
    trial.json::<control::operator::Published>(&["train", "--epochs", "1"]).await;
    assert_eq!(versions(&trial).await, [2; 10]);

    let everything = &["ledger", "coordinator", "gateway", "trainer", "embedder"];
    trial.crash(everything).await;
    lose_the_floors(&trial);
    fs::write(ledger_file(&trial), ledger).unwrap();
    store.restore();
    trial.forget_history();
    trial.revive(everything).await;
    for gateway in trial.nodes("gateway") {
        let has_tried = async || {
            assert!(versions(&trial).await.is_empty());
            let answer = trial.client().score_all(&trial.customers()[..1], false).await.unwrap_or_default();
            assert!(answer.iter().all(|answer| answer.version.is_none()), "{answer:?}");
            // Once the bank is present, only the dispute can withhold the version.
            gateway.log().contains("An old ledger")
                && answer.iter().any(|answer| answer.missing == MEMBERS[1..])
        };
        eventually("the gateway has loaded version 1, and has too few members for it", has_tried).await;
    }
    assert!(versions(&trial).await.is_empty());
}

#[tokio::test]
async fn members_remember_a_version_from_when_they_sign_it_and_none_answers_before_it_has_looked() {
    let mut trial = Trial::up().await;
    trial.finish(trial.order()).await;
    let (ledger, store) = (back_up_ledger(&mut trial).await, Backup::of(&trial.store("bank")));

    // A refresh commits no step, and no trainer hears that its version was served.
    trial.signal("gateway", Signal::STOP);
    let refresh = tokio::spawn(trial.command(&["refresh"]));
    eventually("it is announced", async || trial.record().await.serving.next.is_some()).await;
    trial.crash(&["trainer"]).await;
    trial.signal("gateway", Signal::CONT);
    success(refresh.await.unwrap());
    assert_eq!(versions(&trial).await, [2; 10]);

    let serving = &["ledger", "coordinator", "gateway", "embedder"];
    trial.crash(serving).await;
    lose_the_floors(&trial);
    fs::write(ledger_file(&trial), ledger).unwrap();
    store.restore();
    trial.forget_history();
    // The backup lacks this folder if it was taken while the bank's trainer replaced its one object.
    fs::create_dir_all(trial.store("bank").join("chain")).unwrap();
    let outage = |member| StoreOutage::begin(&trial.store(member).join("chain")).unwrap();
    let outages: Vec<_> = trial.world.members().map(outage).collect();
    trial.revive(serving).await;
    let has_loaded = async || {
        assert!(versions(&trial).await.is_empty());
        let answer = trial.client().score_all(&trial.customers()[..1], false).await.unwrap_or_default();
        answer.into_iter().find(|answer| !answer.missing.is_empty()).map(|answer| answer.version)
    };
    // It names no version while it hears none of the bank's embedders.
    eventually("a gateway has version 1, and no member for it", async || has_loaded().await == Some(None))
        .await;
    outages.into_iter().for_each(|outage| outage.end().unwrap());
    for gateway in trial.nodes("gateway") {
        let is_disputed = async || {
            let answer = trial.client().score_all(&trial.customers()[..1], false).await.unwrap_or_default();
            assert!(answer.iter().all(|answer| answer.version.is_none()), "{answer:?}");
            has_loaded().await == Some(None)
                && gateway.log().contains("An old ledger")
                && answer.iter().any(|answer| answer.missing == MEMBERS[1..])
        };
        eventually("the members dispute the ledger", is_disputed).await;
    }
}

#[tokio::test]
async fn r42_restoring_the_ledger_does_not_carry_out_an_order_that_has_failed() {
    let mut trial = Trial::up().await;
    trial.finish(trial.order()).await;
    let (ledger, old) = (back_up_ledger(&mut trial).await, Backup::of(&trial.store("bank")));
    trial.json::<control::operator::Published>(&["train", "--epochs", "1"]).await;
    let store = cluster::store::Store::open(&trial.cluster.operator_config().unwrap().store).unwrap();
    let is_copied = async || mirror::newest(&store).await.is_ok_and(|it| it.active_run().is_none());
    eventually("the bank's store has the end of the run", is_copied).await;

    let bank = &["ledger", "coordinator", "bank-trainer"];
    trial.crash(bank).await;
    let newer = Backup::of(&trial.store("bank"));
    fs::write(ledger_file(&trial), ledger).unwrap();
    old.restore();
    trial.forget_history();
    trial.revive(bank).await;
    // The second order's number is above that of every run in the newer copy.
    for _ in 0..2 {
        trial.halts(trial.order(), &["An old ledger"]).await;
    }

    trial.crash(&["coordinator", "bank-trainer"]).await;
    trial.forget_history();
    newer.restore();
    success(trial.command(&["repair", "restore-ledger"]).await);
    let training = trial.operator.status().await.unwrap().training;
    assert_eq!((training.run, training.state), (Some(charter::RunId(2)), State::Idle));
    trial.revive(&["coordinator", "bank-trainer"]).await;
    eventually("version 2 is served again", async || versions(&trial).await == [2; 10]).await;
    assert_eq!(trial.finish(trial.order()).await, Version(3));
}

const BANK: &[&str] = &["ledger", "coordinator", "bank-trainer"];

fn banks_store(trial: &Trial) -> cluster::store::Store {
    cluster::store::Store::open(&trial.cluster.operator_config().unwrap().store).unwrap()
}

/// Trains, and stops the bank once its store has a copy of the record from after the run.
async fn train_and_stop(trial: &Trial) -> Version {
    let version = trial.json::<control::operator::Published>(&["train", "--epochs", "1"]).await.version;
    let store = banks_store(trial);
    let is_copied = async || mirror::newest(&store).await.is_ok_and(|it| it.active_run().is_none());
    eventually("the bank's store has the end of the run", is_copied).await;
    trial.crash(BANK).await;
    version
}

/// Makes the store's copy of the record outnumber any other, as many runs that publish nothing would.
async fn add_writes(trial: &Trial) {
    let store = banks_store(trial);
    let mut copy = mirror::newest(&store).await.unwrap();
    copy.sequence += 10_000;
    store.series("ledger").save(copy.sequence, cluster::wire::json(&copy)).await.unwrap();
}

#[tokio::test]
async fn r57_a_backup_of_an_abandoned_history_does_not_lower_the_version() {
    let mut trial = Trial::up().await;
    train_and_stop(&trial).await;
    let (ledger, old) = (fs::read(ledger_file(&trial)).unwrap(), Backup::of(&trial.store("bank")));
    trial.revive(BANK).await;
    // This history is the longer, so its head of the chain is the higher too.
    trial.finish(trial.order()).await;
    assert_eq!(train_and_stop(&trial).await, Version(3));
    add_writes(&trial).await;
    let abandoned = Backup::of(&trial.store("bank"));

    trial.crash(&["trainer"]).await;
    fs::write(ledger_file(&trial), ledger).unwrap();
    old.restore();
    trial.forget_history();
    trial.world.members().for_each(|member| empty(&trial.store(member).join("chain")));
    trial.revive(&["ledger", "coordinator", "trainer"]).await;
    assert_eq!(train_and_stop(&trial).await, Version(4));

    abandoned.copy_in("ledger");
    abandoned.copy_in("chain");
    trial.revive(&["ledger"]).await;
    trial.record().await;
    // As a backup or a restore that was killed leaves it.
    let store = banks_store(&trial);
    let (hold, heads) = (store.hold().await.unwrap(), store.list("chain").await.unwrap());
    assert!(success(trial.command(&["repair", "restore-ledger"]).await).contains("at version 4"));
    assert_ne!(store.list("chain").await.unwrap(), heads, "the abandoned head has stayed");
    hold.release().await.unwrap();
    trial.revive(&["coordinator", "bank-trainer"]).await;
    eventually("version 4 is served", async || versions(&trial).await == [4; 10]).await;
    assert_eq!(train_and_stop(&trial).await, Version(5));
}

#[tokio::test]
async fn r57_a_backup_with_a_higher_version_is_taken_although_it_has_fewer_writes() {
    let mut trial = Trial::up().await;
    train_and_stop(&trial).await;
    let (ledger, old) = (fs::read(ledger_file(&trial)).unwrap(), Backup::of(&trial.store("bank")));
    trial.revive(BANK).await;
    train_and_stop(&trial).await;
    let newer = Backup::of(&trial.store("bank"));

    fs::write(ledger_file(&trial), ledger).unwrap();
    old.restore();
    trial.forget_history();
    add_writes(&trial).await;
    let outnumbering = Backup::of(&trial.store("bank"));
    newer.restore();
    outnumbering.copy_in("ledger");
    trial.revive(&["ledger"]).await;
    trial.record().await;
    assert!(success(trial.command(&["repair", "restore-ledger"]).await).contains("at version 2"));
    trial.revive(&["coordinator", "bank-trainer"]).await;
    eventually("version 2 is served again", async || versions(&trial).await == [2; 10]).await;
    assert_eq!(train_and_stop(&trial).await, Version(3));
}

#[tokio::test]
async fn r58_a_leader_on_the_old_ledger_deletes_nothing_of_a_backup_with_a_higher_version() {
    let mut trial = Trial::up().await;
    train_and_stop(&trial).await;
    let (ledger, old) = (fs::read(ledger_file(&trial)).unwrap(), Backup::of(&trial.store("bank")));
    trial.revive(BANK).await;
    train_and_stop(&trial).await;
    let (newer, bundle) = (Backup::of(&trial.store("bank")), trial.store("bank").join("sealed/2/bundle"));

    fs::write(ledger_file(&trial), ledger).unwrap();
    old.restore();
    trial.forget_history();
    trial.revive(BANK).await;
    trial.halts(trial.order(), &["An old ledger"]).await;
    trial.crash(&["coordinator", "bank-trainer"]).await;
    // More runs would have halted, until the ledger had more writes than the backup.
    let outnumbering = commit::Record { sequence: 10_001, ..trial.record().await };
    trial.ledger().put(RECORD, cluster::wire::json(&outnumbering), &[]).await.unwrap();
    mirror::write(&banks_store(&trial), &outnumbering).await.unwrap();
    newer.copy_in("ledger");
    newer.copy_in("sealed");

    trial.revive(&["coordinator"]).await;
    let has_bundle = || !lab::campaign::disk::files(&bundle).unwrap().is_empty();
    let has_spared = || trial.nodes("coordinator").iter().any(|it| it.log().contains("nothing is deleted"));
    eventually("the leader has retired the old runs", async || has_spared() || !has_bundle()).await;
    assert!(has_bundle());
}
