//! Disks and stores that are empty, old, corrupt, full or slow.

use std::time::Duration;

use cluster::store::{Store, StoreConfig};
use control::operator::State;
use lab::proxy::Call;
use tokio::time::sleep;

use super::{damage::*, trap::Trap, trial::*};
use crate::support::{eventually, success};

#[tokio::test]
async fn disks_and_stores_come_back_empty_old_or_corrupt() {
    let mut trial = Trial::up().await;
    let (train, mut step) = (trial.order_until(10).await, 10);
    let disks = trial.nodes("trainer").into_iter().chain(trial.nodes("coordinator"));
    let disks: Vec<_> = disks.map(|node| node.data_dir).collect();
    for stores in [vec![], vec![trial.store("telecom")], vec![trial.store("bank")]] {
        let folders: Vec<_> = disks.iter().chain(&stores).collect();
        let backups: Vec<_> = folders.iter().map(|folder| Backup::of(folder)).collect();
        let harms: [&dyn Fn(); 3] = [
            &|| folders.iter().for_each(|folder| corrupt(folder)),
            &|| folders.iter().for_each(|folder| empty(folder)),
            &|| backups.iter().for_each(Backup::restore),
        ];
        let backed_up = step;
        for (harm, resumed_from) in harms.into_iter().zip([0, 0, backed_up]) {
            trial.crash(TRAINING_NODES).await;
            harm();
            trial.set(Trap::Reply(Call::Train));
            trial.revive(TRAINING_NODES).await;
            trial.sprung().await;
            assert_eq!(trial.resumed_from(), if stores.is_empty() { step } else { resumed_from });
            step += 10;
            trial.advance_to(step).await;
        }
    }
    trial.finish(train).await;
}

#[tokio::test]
async fn a_recomputation_survives_a_crash() {
    let mut trial = Trial::up().await;
    let train = trial.order_until(100).await;
    trial.crash(TRAINING_NODES).await;
    empty(&trial.store("insurer"));
    for step in [30, 80] {
        trial.set(Trap::Stored(step));
        trial.revive(TRAINING_NODES).await;
        trial.sprung().await;
        assert_eq!(trial.record().await.runs[0].committed_step().0, 100);
        trial.crash(TRAINING_NODES).await;
    }
    trial.revive(TRAINING_NODES).await;
    trial.finish(train).await;
}

/// A store that they have filled has no room for the next commit, so they must go before that.
#[tokio::test]
async fn the_checkpoints_that_a_backup_has_held_are_deleted_when_a_term_opens() {
    let mut trial = Trial::up().await;
    let train = trial.order_until(10).await;
    let store = Store::open(&StoreConfig::folder(&trial.store("insurer"))).unwrap();
    let checkpoints = async || store.list("scratch/1/towers").await.unwrap().len();
    let hold = store.hold().await.unwrap();
    trial.advance_to(100).await;
    assert!(checkpoints().await >= 9);
    trial.crash(TRAINING_NODES).await;
    hold.release().await.unwrap();
    trial.revive(TRAINING_NODES).await;
    eventually("only those of the ledger's commits are left", async || checkpoints().await <= 4).await;
    assert_eq!(trial.record().await.runs[0].committed_step().0, 100);
    trial.finish(train).await;
}

#[tokio::test]
async fn a_full_store_is_one_steady_pause_until_there_is_room() {
    let mut trial = Trial::up().await;
    trial.restart_under("insurer-trainer", SURVIVING_FULL_DISKS).await;
    let train = trial.order_until(50).await;
    // There is room for small objects, so each term gets as far as its first checkpoint.
    trial.nodes("insurer-trainer").iter().for_each(|node| limit_files(node, Some(4096)));
    trial.set(Trap::Embeddings(100));
    let paused = trial.paused_for("insurer", "File too large").await;
    let term = trial.record().await.term;
    while trial.record().await.term.0 < term.0 + 3 {
        let training = trial.operator.status().await.unwrap().training;
        assert_eq!((training.state, training.committed_step.0), (State::Paused, 50));
        if training.waiting_for == paused.waiting_for {
            assert_eq!(training.paused_since_unix_ms, paused.paused_since_unix_ms);
        }
        sleep(Duration::from_millis(20)).await;
    }
    trial.nodes("insurer-trainer").iter().for_each(|node| limit_files(node, None));

    trial.committed(100).await;
    trial.restart_under("coordinator", SURVIVING_FULL_DISKS).await;
    trial.nodes("coordinator").iter().for_each(|node| limit_files(node, Some(4096)));
    trial.set(Trap::Embeddings(120));
    let says_so = async || success(trial.command(&["status"]).await).contains("the bank's store is full");
    trial.until("status says that the bank's store is full", says_so).await;
    trial.nodes("coordinator").iter().for_each(|node| limit_files(node, None));
    trial.finish(train).await;
}

/// K46. A term that has lasted for 10 s is otherwise taken to be at work.
#[tokio::test]
async fn a_full_store_stays_a_pause_however_long_a_term_takes_to_open() {
    let mut trial = Trial::up_with(Shape::default(), 10, |settings| settings.replicas = 1).await;
    trial.restart_under("insurer-trainer", SURVIVING_FULL_DISKS).await;
    let train = trial.order_until(50).await;
    let insurer = trial.nodes("insurer-trainer").remove(0);
    limit_files(&insurer, Some(4096));
    // As if it had a large table to load.
    trial.feign_work();
    trial.set(Trap::Reply(Call::Ingest));
    trial.paused_for("insurer", "File too large").await;
    trial.sprung().await;
    for _ in 0..60 {
        let training = trial.operator.status().await.unwrap().training;
        assert_eq!((training.state, training.committed_step.0), (State::Paused, 50));
        sleep(Duration::from_millis(200)).await;
    }
    trial.paused_for("insurer", "File too large").await;

    limit_files(&insurer, None);
    trial.advance_to(60).await;
    trial.paused_for("telecom", "step 60").await;
    trial.finish(train).await;
}

#[tokio::test]
async fn a_trainer_and_a_coordinator_that_cannot_write_give_way_to_their_standbys() {
    let mut trial = Trial::up().await;
    trial.restart_under("telecom-trainer", SURVIVING_FULL_DISKS).await;
    trial.restart_under("coordinator", SURVIVING_FULL_DISKS).await;
    trial.set(Trap::Call(Call::Ingest));
    let train = trial.order();
    let seated = trial.sprung().await;
    limit_files(&seated, Some(0));
    assert_ne!(trial.advance_to(50).await.name, seated.name);

    let leader = trial.leader().await;
    limit_files(&leader, Some(0));
    trial.finish(train).await;
    assert_ne!(trial.leader().await.name, leader.name);
}

#[tokio::test]
async fn a_full_ledger_pauses_training_until_there_is_room() {
    let mut trial = Trial::up().await;
    trial.restart_under("ledger", SURVIVING_FULL_DISKS).await;
    let train = trial.order_until(50).await;
    let ledger = trial.nodes("ledger").remove(0);
    limit_files(&ledger, Some(0));
    trial.set(Trap::Embeddings(70));
    trial.until("all have stored", async || trial.checkpoints("telecom", "towers").contains(&70)).await;
    sleep(Duration::from_secs(1)).await;
    if let Ok(status) = trial.operator.status().await {
        assert_eq!((status.training.state, status.training.committed_step.0), (State::Paused, 50));
    }
    limit_files(&ledger, None);
    trial.finish(train).await;
}

#[tokio::test]
async fn a_store_that_hangs_is_a_pause_under_its_owners_name() {
    let mut trial = Trial::up().await;
    let (train, mut step) = (trial.order_until(20).await, 20);
    for (member, kind) in [("insurer", "towers"), ("bank", "heads")] {
        trial.crash(TRAINING_NODES).await;
        let hang = Hang::of(numbered(&trial.store(member).join("scratch/1").join(kind), step).remove(0));
        trial.revive(TRAINING_NODES).await;
        trial.paused_for(member, "taking").await;
        drop(hang);
        step += 20;
        trial.advance_to(step).await;
    }
    trial.finish(train).await;
}
