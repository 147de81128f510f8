//! Standbys take over from nodes that are dead, frozen or cut off. Run with `--nocapture` for the times.

use std::{fs, time::Instant};

use lab::relay::{Flow, Wiring};
use rustix::process::Signal;

use super::{trap::Trap, trial::*};

/// What a node hears, and what it says.
const PARTITIONS: [(Flow, Flow); 3] =
    [(Flow::Cut, Flow::Cut), (Flow::Cut, Flow::Open), (Flow::Open, Flow::Cut)];

async fn time_until_committed(trial: &mut Trial, step: u64, fault: &str) {
    let began = Instant::now();
    trial.advance_to(step).await;
    println!("{fault}: the next commit came after {:.1?}", began.elapsed());
}

async fn wire(trial: &mut Trial, part: &str) -> Vec<(String, Wiring)> {
    let mut wirings = Vec::new();
    for node in trial.nodes(part) {
        wirings.push((node.name.clone(), Wiring::insert(&mut trial.cluster, &node.name).await.unwrap()));
    }
    trial.ready(part).await;
    wirings
}

#[tokio::test]
async fn standbys_take_over_from_the_dead() {
    let mut trial = Trial::up().await;
    let train = trial.order_until(30).await;
    trial.kill(&trial.sprung().await.name).await;
    time_until_committed(&mut trial, 40, "trainer killed").await;
    trial.kill(&trial.leader().await.name).await;
    time_until_committed(&mut trial, 50, "coordinator killed").await;
    trial.finish(train).await;
}

#[tokio::test]
async fn two_coordinators_of_one_name_do_not_depose_each_other_for_ever() {
    let mut trial = Trial::up().await;
    trial.kill("coordinator").await;
    let [first, second] = <[_; 2]>::try_from(trial.nodes("coordinator")).unwrap();
    let config = fs::read_to_string(&second.config).unwrap();
    let named = |name: &str| format!("name = {name:?}");
    fs::write(&second.config, config.replace(&named(&second.name), &named(&first.name))).unwrap();
    trial.start("coordinator");

    let logs = || first.log() + &second.log();
    trial.until("one warns of the other", async || logs().contains("give each its own")).await;
    trial.finish(trial.order()).await;
    assert!(logs().matches("deposed").count() < 5, "{}", logs());
}

#[tokio::test]
async fn a_deposed_coordinator_wakes_with_a_commit_in_hand_and_cannot_make_it() {
    let mut trial = Trial::up().await;
    let train = trial.order_until(40).await;
    trial.set(Trap::Stored(50));
    trial.until("all have stored", async || trial.checkpoints("telecom", "towers").contains(&50)).await;
    let sleeper = trial.leader().await;
    // The word that it lacks for the commit reaches its socket while it sleeps.
    sleeper.signal(Signal::STOP);
    time_until_committed(&mut trial, 50, "coordinator frozen").await;
    trial.advance_to(100).await;

    let before = trial.record().await;
    sleeper.signal(Signal::CONT);
    let deposed = async || sleeper.metric("tribunal_coordinator_leading").await == Some(0.0);
    trial.until("it finds itself deposed", deposed).await;
    let after = trial.record().await;
    assert_eq!((after.chain, after.runs), (before.chain, before.runs));
    assert!(sleeper.metric("tribunal_coordinator_committed_step").await <= Some(40.0));
    trial.finish(train).await;
}

#[tokio::test]
async fn a_deposed_trainer_wakes_and_harms_no_checkpoint() {
    let mut trial = Trial::up().await;
    let train = trial.order_until(40).await;
    let sleeper = trial.sprung().await;
    sleeper.signal(Signal::STOP);
    time_until_committed(&mut trial, 50, "trainer frozen").await;
    let standby = trial.advance_to(100).await;
    sleeper.signal(Signal::CONT);
    trial.ready(&sleeper.name).await;

    trial.kill(&standby.name).await;
    assert_eq!(trial.advance_to(110).await.name, sleeper.name);
    assert_eq!(trial.resumed_from(), 100);
    trial.finish(train).await;
}

#[tokio::test]
async fn a_member_that_is_cut_off_pauses_training_until_either_trainer_is_back() {
    let mut trial = Trial::up().await;
    let wirings = wire(&mut trial, "insurer-trainer").await;
    let (train, mut step) = (trial.order_until(20).await, 20);
    for ((hears, says), (_, back)) in PARTITIONS.into_iter().zip(wirings.iter().rev().cycle()) {
        wirings.iter().for_each(|(_, wiring)| wiring.set(hears, says));
        trial.set(Trap::Embeddings(step + 10));
        assert_eq!(trial.paused_for("insurer", "").await.committed_step.0, step);
        back.heal();
        step += 10;
        time_until_committed(&mut trial, step, &format!("trainer hears {hears:?}, says {says:?}")).await;
    }
    wirings.iter().for_each(|(_, wiring)| wiring.heal());
    trial.finish(train).await;
}

#[tokio::test]
async fn a_coordinator_that_is_cut_off_from_the_ledger_is_replaced() {
    let mut trial = Trial::up().await;
    let wirings = wire(&mut trial, "coordinator").await;
    let (train, mut step) = (trial.order_until(20).await, 20);
    for (hears, says) in PARTITIONS {
        let leader = trial.leader().await.name;
        let (_, wiring) = wirings.iter().find(|(name, _)| *name == leader).unwrap();
        // It still reaches the trainers, and so trains on beside its successor.
        wiring.set(hears, says);
        step += 30;
        time_until_committed(&mut trial, step, &format!("coordinator hears {hears:?}, says {says:?}")).await;
        wiring.heal();
        assert_ne!(trial.leader().await.name, leader);
    }
    trial.finish(train).await;
}
