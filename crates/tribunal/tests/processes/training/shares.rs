//! Training across workers. Each trial ends with the digest of a cluster that has none.

use std::{fs, time::Duration};

use data::synth;
use futures::future::join_all;
use local::LocalNode;
use rustix::process::Signal;
use tokio::time::sleep;

use super::{damage::corrupt, trap::Trap, trial::*};
use crate::support::*;

/// Three members with one trainer each, which has heard from all of its workers.
pub async fn with_workers(
    customers: u64,
    amendments: &'static [&'static str],
    commit_steps: u64,
    workers: usize,
) -> Trial {
    let world = synth::Settings { customers, features: 9, members: 3, ..Default::default() };
    let adjust = |it: &mut local::Settings| (it.replicas, it.workers) = (1, workers);
    let trial = Trial::up_with(Shape { world, amendments }, commit_steps, adjust).await;
    for trainer in trial.nodes("trainer") {
        until_it_has(&trainer, workers).await;
    }
    trial
}

pub async fn until_it_has(trainer: &LocalNode, workers: usize) {
    let has = async || trainer.metric("tribunal_workers").await == Some(workers as f64);
    eventually(&format!("{} has {workers} workers", trainer.name), has).await;
}

async fn trained_rows(workers: &[LocalNode]) -> Vec<f64> {
    let rows = join_all(workers.iter().map(|it| it.metric("tribunal_worker_trained_rows_total"))).await;
    rows.into_iter().flatten().filter(|&rows| rows > 0.0).collect()
}

#[tokio::test]
async fn eight_workers_become_three_then_one_and_come_back_on_empty_disks_with_members_20_steps_apart() {
    // A table of three shards, in 133 steps.
    let mut trial = with_workers(140_000, &["learning = { step_rows = 1000, epochs = 1 }"], 20, 8).await;
    let (trainer, workers) = (trial.nodes("telecom-trainer").remove(0), trial.nodes("telecom-worker"));
    let train = trial.order_until(20).await;
    let mut at_work = trained_rows(&workers).await.len();

    for worker in &workers[3..] {
        trial.kill(&worker.name).await;
    }
    until_it_has(&trainer, 3).await;
    trial.advance_to(40).await;
    workers[1..3].iter().for_each(|worker| worker.signal(Signal::STOP));
    trial.advance_to(60).await;

    trial.set(Trap::Gradients(79));
    let newest = |trial: &Trial, member, kind| trial.checkpoints(member, kind).pop();
    let bank = |trial: &Trial| ["heads", "towers"].map(|kind| newest(trial, "bank", kind));
    trial.until("the bank has stored step 80", async || bank(&trial) == [Some(80); 2]).await;
    trial.crash(&["worker", "trainer", "coordinator"]).await;
    assert_eq!(newest(&trial, "telecom", "towers"), Some(60));
    trial.nodes("worker").iter().for_each(|worker| fs::remove_dir_all(&worker.data_dir).unwrap());
    // With no copy left, the table has to be made from the file again.
    corrupt(&trial.store("telecom").join("sealed/1/table"));
    trial.set(Trap::Embeddings(80));
    trial.revive(&["worker", "trainer"]).await;
    until_it_has(&trainer, 8).await;
    trial.revive(&["coordinator"]).await;
    trial.advance_to(80).await;
    assert_eq!(trial.resumed_from(), 60);
    // A worker that is starved of time just as the rows are dealt gets none.
    at_work = at_work.max(trained_rows(&workers).await.len());
    assert!(at_work > 3, "only {at_work} workers have trained");

    trial.kill("telecom-worker").await;
    trial.finish(train).await;
}

#[tokio::test]
async fn a_worker_stops_for_two_seconds_with_4000_batches_in_flight() {
    // Four steps, each of 2,048 batches from each member.
    let amendments = &["learning = { step_rows = 32768, batch_rows = 16, epochs = 20 }"];
    let mut trial = with_workers(6316, amendments, 1, 3).await;
    trial.set(Trap::Gradients(1));
    let train = trial.order();
    trial.sprung().await;
    let leader = trial.leader().await;
    let in_flight = async || leader.metric("tribunal_coordinator_batches_in_flight").await.unwrap_or(0.0);
    trial.until("the others have sent step 2", async || in_flight().await >= 4000.0).await;

    // The telecom now gets its gradients, and cannot finish the step without this worker.
    let worker = trial.nodes("telecom-worker").remove(1);
    worker.signal(Signal::STOP);
    trial.meddle(super::pauses::bad_network());
    sleep(Duration::from_secs(2)).await;
    worker.signal(Signal::CONT);

    trial.succeeds(train).await;
    assert!(!trained_rows(&trial.nodes("worker")).await.is_empty());
}
