//! A member that pauses: with thousands of batches in flight, or while no coordinator is watching.

use std::{
    fs,
    time::{Duration, Instant},
};

use control::operator::State;
use data::synth::{Settings, World};
use futures::future::join_all;
use lab::proxy::Message;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::{
    damage::{Hang, files},
    trap::Trap,
    trial::*,
};
use crate::support::*;

/// Loses, repeats and reorders batches in both directions. Some come whole steps late.
pub fn bad_network() -> impl FnMut(Message) -> Vec<Message> + Clone {
    let (mut seed, mut delayed) = (0, Vec::new());
    move |message| {
        if !matches!(message, Message::ToTrainer(_) | Message::FromTrainer(_)) {
            return vec![message];
        }
        seed += 1;
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        match rng.random_range(0..100) {
            0..2 => Vec::new(),
            2..7 => {
                delayed.push(message);
                Vec::new()
            }
            7..17 => {
                delayed.push(message.clone());
                vec![message]
            }
            17..30 if !delayed.is_empty() => {
                vec![message, delayed.swap_remove(rng.random_range(0..delayed.len()))]
            }
            _ => vec![message],
        }
    }
}

#[tokio::test]
async fn a_member_stops_for_two_seconds_with_4000_batches_in_flight() {
    // Six steps, each of 1,024 batches from each member.
    let amendments = &["learning.step_rows = 32768", "learning.batch_rows = 32", "learning.epochs = 36"];
    let mut trial = Trial::up_with(Shape { amendments, ..Shape::default() }, 1, |_| ()).await;
    let train = trial.order_until(2).await;
    let (telecom, leader) = (trial.sprung().await, trial.leader().await);
    let in_flight = async || leader.metric("tribunal_coordinator_batches_in_flight").await.unwrap_or(0.0);
    trial.until("4,000 batches are in flight", async || in_flight().await >= 4000.0).await;

    telecom.signal(Signal::STOP);
    trial.meddle(bad_network());
    sleep(Duration::from_secs(2)).await;
    let paused = trial.paused_for("telecom", "").await;
    assert!(in_flight().await >= 4000.0);
    assert_eq!((paused.step.0, paused.committed_step.0), (2, 2));
    telecom.signal(Signal::CONT);

    trial.succeeds(train).await;
    for node in trial.nodes("trainer").iter().chain([&leader]) {
        assert!(peak_megabytes(node) < 256, "{} held {} MB", node.name, peak_megabytes(node));
    }
}

#[tokio::test]
async fn a_run_stays_paused_for_a_silent_member_while_a_coordinator_takes_it_over() {
    let mut trial = Trial::up_with(Shape::default(), 1, |settings| settings.replicas = 1).await;
    let train = trial.order_until(2).await;
    let telecom = trial.sprung().await;
    telecom.signal(Signal::STOP);
    trial.paused_for("telecom", "no trainer").await;

    trial.kill("coordinator").await;
    trial.paused_for("bank", "no coordinator").await;
    trial.start("coordinator");
    let operator = trial.operator();
    let names_it_again = async || {
        let Ok(status) = operator.status().await else { return false };
        assert_eq!(status.training.state, State::Paused);
        status.training.waiting_for == ["telecom"]
    };
    trial.until("the new leader names the telecom", names_it_again).await;
    telecom.signal(Signal::CONT);
    trial.finish(train).await;
}

#[tokio::test]
async fn a_leader_that_wakes_does_not_call_a_run_running_before_it_has_heard_from_everyone() {
    let mut trial = Trial::up_with(Shape::default(), 1, |settings| settings.replicas = 1).await;
    let train = trial.order_until(2).await;
    trial.signal("coordinator", Signal::STOP);
    trial.signal("telecom-trainer", Signal::STOP);
    trial.paused_for("bank", "no coordinator").await;
    sleep(Duration::from_secs(2)).await;

    trial.signal("coordinator", Signal::CONT);
    // One poll after another would sleep through the leader's first pulses.
    let polls = (0..20).map(async |turn| {
        sleep(Duration::from_millis(50) * turn).await;
        trial.status().await.training
    });
    for training in join_all(polls).await {
        assert_eq!(training.state, State::Paused, "{training:?}");
    }
    trial.paused_for("telecom", "").await;
    trial.signal("telecom-trainer", Signal::CONT);
    trial.finish(train).await;
}

/// The telecom says that it has stored step 50 while the hub cannot commit it, and then falls silent.
async fn no_commit_lands_in_a_silence(stall: impl AsyncFnOnce(&Trial), go_on: impl AsyncFnOnce(&mut Trial)) {
    let mut trial = Trial::up_with(Shape::default(), 10, |settings| settings.replicas = 1).await;
    let train = trial.order_until(40).await;
    trial.set(Trap::Stored(50));
    trial.until("all have stored", async || trial.checkpoints("telecom", "towers").contains(&50)).await;
    stall(&trial).await;
    trial.set(Trap::Embeddings(50));
    sleep(Duration::from_secs(2)).await;
    trial.signal("telecom-trainer", Signal::STOP);
    sleep(Duration::from_secs(3)).await;

    go_on(&mut trial).await;
    trial.paused_for("telecom", "").await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(trial.status().await.training.committed_step.0, 40);
    trial.signal("telecom-trainer", Signal::CONT);
    trial.finish(train).await;
}

#[tokio::test]
async fn a_leader_that_wakes_with_a_commit_in_hand_keeps_it_while_a_member_is_silent() {
    let freeze = async |trial: &Trial| trial.signal("coordinator", Signal::STOP);
    no_commit_lands_in_a_silence(freeze, async |trial| trial.signal("coordinator", Signal::CONT)).await;
}

#[tokio::test]
async fn a_commit_that_the_ledger_missed_is_not_repeated_while_a_member_is_silent() {
    let kill = async |trial: &Trial| trial.crash(&["ledger"]).await;
    no_commit_lands_in_a_silence(kill, async |trial| trial.revive(&["ledger"]).await).await;
}

#[tokio::test]
async fn a_member_that_is_still_reading_long_after_the_others_is_no_pause() {
    let consortium = Consortium::without_standbys().await;
    // This table is far too long to be read before the test ends.
    let data = consortium.settings.data.clone();
    let endless = consortium.cluster.dir.join("endless");
    World::new(Settings { customers: 4_000_000_000, ..small_world() })
        .unwrap()
        .write_streamed(&endless)
        .unwrap();
    fs::remove_file(consortium.file("telecom")).unwrap();
    fs::rename(endless.join("telecom.world"), data.join("telecom.world")).unwrap();

    let (began, _train) =
        (Instant::now(), AbortOnDropHandle::new(tokio::spawn(consortium.command(&["train"]))));
    eventually("only it is left", async || consortium.status().await.training.working == ["telecom"]).await;
    // Longer than any member is waited for that is not at work.
    sleep(Duration::from_secs(3) + 3 * began.elapsed()).await;
    let reason = consortium.status().await.training.reason.unwrap_or_default();
    assert!(!reason.contains("longer to answer"), "{reason}");
}

#[tokio::test]
async fn a_run_that_is_reloading_its_tables_says_so() {
    let mut trial = Trial::up().await;
    let train = trial.order_until(50).await;
    let hang = |member| Hang::of(files(&trial.store(member).join("scratch/1/listing")).remove(0));
    let hangs: Vec<_> = trial.world.members().map(hang).collect();
    trial.crash(&[&trial.leader().await.name]).await;
    let is_resuming = async || success(trial.command(&["status"]).await).contains("resuming after a fault");
    trial.until("status says why nothing is committed", is_resuming).await;
    drop(hangs);
    trial.advance_to(60).await;
    assert!(!success(trial.command(&["status"]).await).contains("resuming"));
    trial.finish(train).await;
}
