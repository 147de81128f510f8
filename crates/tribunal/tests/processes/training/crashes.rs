//! Kills at each point of a commit, and in every other stage of a run.

use std::{fs, path::PathBuf};

use charter::Digest;
use lab::proxy::Call;
use rustix::process::Signal;

use super::{
    damage::{self, Jam, limit_files},
    trap::Trap,
    trial::*,
};

const VICTIMS: [&[&str]; 5] =
    [&["telecom-trainer"], &["bank-trainer"], &["coordinator"], &["ledger"], TRAINING_NODES];

#[derive(Clone, Copy, Debug)]
enum Point {
    NobodyHasApplied,
    AllButOneHaveStored,
    AllHaveStored,
    InTheLedgerAlone,
    CommittedButUntold,
}

impl Point {
    const ALL: [Self; 5] = [
        Self::NobodyHasApplied,
        Self::AllButOneHaveStored,
        Self::AllHaveStored,
        Self::InTheLedgerAlone,
        Self::CommittedButUntold,
    ];

    /// Holds the commit of `step` at this point. The one before it must be made already.
    async fn reach(self, trial: &mut Trial, step: u64) -> Option<Jam> {
        let stored = |trial: &Trial, members: &[&str]| {
            trial.checkpoints("bank", "heads").contains(&step)
                && members.iter().all(|member| trial.checkpoints(member, "towers").contains(&step))
        };
        let others = ["bank", "insurer", "payroll", "retailer"];
        match self {
            Self::NobodyHasApplied => {
                trial.set(Trap::Embeddings(step - 1));
                trial.sprung().await;
            }
            Self::AllButOneHaveStored => {
                trial.set(Trap::Gradients(step - 1));
                trial.until("the others have stored", async || stored(trial, &others)).await;
                assert!(!stored(trial, &["telecom"]));
            }
            Self::AllHaveStored => {
                trial.set(Trap::Stored(step));
                let all = async || stored(trial, &others) && stored(trial, &["telecom"]);
                trial.until("all have stored", all).await;
            }
            Self::InTheLedgerAlone => {
                let copies = trial.store("bank").join("ledger");
                let copied = async |trial: &Trial| {
                    !damage::numbered(&copies, trial.record().await.sequence).is_empty()
                };
                trial.until("the bank has copied the ledger", async || copied(trial).await).await;
                let jam = Jam::of(copies);
                trial.set(Trap::Embeddings(step));
                // `status` does not show a commit that the bank's store lacks.
                let is_in_the_ledger = async || trial.record().await.runs[0].committed_step().0 >= step;
                trial.until("the ledger has the commit", is_in_the_ledger).await;
                return Some(jam);
            }
            Self::CommittedButUntold => {
                trial.set(Trap::Committed(step));
                trial.committed(step).await;
                return None;
            }
        }
        assert!(trial.record().await.runs[0].committed_step().0 < step, "committed at {self:?}");
        None
    }
}

async fn kill_every_role_at_every_point(shape: Shape, commit_steps: u64) {
    let mut trial = Trial::up_with(shape, commit_steps, |_| ()).await;
    let mut step = commit_steps;
    let train = trial.order_until(step).await;
    for point in Point::ALL {
        for victims in VICTIMS {
            let jam = point.reach(&mut trial, step + commit_steps).await;
            trial.crash(victims).await;
            drop(jam);
            trial.revive(victims).await;
            step += 2 * commit_steps;
            trial.advance_to(step).await;
        }
    }
    trial.finish(train).await;
}

#[tokio::test]
async fn every_role_is_killed_at_every_point_of_a_commit_of_one_step() {
    kill_every_role_at_every_point(Shape::default(), 1).await;
}

#[tokio::test]
async fn every_role_is_killed_at_every_point_of_a_commit_of_several_steps() {
    kill_every_role_at_every_point(Shape { amendments: &["learning.epochs = 12"], ..Shape::default() }, 4)
        .await;
}

#[tokio::test]
async fn everything_is_killed_at_once_at_full_speed() {
    let mut trial = Trial::up().await;
    let train = trial.order_until(10).await;
    for step in [35, 70, 105] {
        // It springs as the others reach the step, with checkpoints and commits still on their way.
        trial.set(Trap::Gradients(step));
        trial.sprung().await;
        trial.crash(&[""]).await;
        trial.revive(&[""]).await;
    }
    trial.finish(train).await;
}

#[tokio::test]
async fn all_crash_at_every_call_of_ingest_recovery_and_sealing() {
    let mut trial = Trial::up().await;
    let traps = [
        Trap::Reply(Call::Begin),
        Trap::Reply(Call::Supply),
        Trap::Reply(Call::Ingest),
        Trap::Stored(50),
        Trap::Call(Call::Ingest),
        Trap::Reply(Call::Survey),
        Trap::Reply(Call::Train),
        Trap::Reply(Call::Freeze),
        Trap::Reply(Call::Embed),
        Trap::Reply(Call::Seal),
        Trap::Reply(Call::ReadBack),
        Trap::Call(Call::Sign),
        Trap::Reply(Call::Sign),
    ];
    trial.set(traps[0]);
    let train = trial.order();
    for &next in &traps[1..] {
        trial.sprung().await;
        trial.crash(TRAINING_NODES).await;
        trial.set(next);
        trial.revive(TRAINING_NODES).await;
    }
    trial.sprung().await;
    trial.crash(TRAINING_NODES).await;
    trial.revive(TRAINING_NODES).await;
    assert_eq!(trial.finish(train).await.0, 1);
}

#[tokio::test]
async fn a_trainer_dies_halfway_through_writing_a_table_a_checkpoint_and_a_seal() {
    let mut trial = Trial::up().await;
    trial.set(Trap::Call(Call::Ingest));
    let train = trial.order();
    // All that a member stores of a seal is a short note of its digests.
    for (bytes, next) in [(4096, Call::Train), (4096, Call::Seal), (64, Call::Sign)] {
        let seated = trial.sprung().await;
        // The standby and the embedders share the store, and would sweep the torn file away before it had been seen.
        let standby = trial.nodes("telecom-trainer").into_iter().find(|it| it.name != seated.name).unwrap();
        let others = [&standby.name, "telecom-embedder"];
        others.iter().for_each(|it| trial.signal(it, Signal::STOP));
        limit_files(&seated, Some(bytes));
        trial.set(Trap::Call(next));
        trial.until("the write kills it", async || seated.running().is_none()).await;
        // A line of its log would have killed it too, and then nothing would have been tested.
        let written = [damage::files(&trial.store("telecom")), damage::files(&seated.data_dir)].concat();
        let is_torn = |file: &&PathBuf| {
            file.parent().unwrap().ends_with(".drafts") && file.metadata().unwrap().len() == bytes
        };
        assert_ne!(written.iter().filter(is_torn).count(), 0, "no write was cut short before {next:?}");
        others.iter().for_each(|it| trial.signal(it, Signal::CONT));
        trial.revive(&[&seated.name]).await;
    }
    trial.finish(train).await;
}

/// Reading the file takes as much room as the whole table, so a disk that was just large enough for the
/// first attempt would be too small for every later one.
#[tokio::test]
async fn an_ingest_begins_by_clearing_the_shards_that_an_interrupted_one_left_on_the_disk() {
    let mut trial = Trial::up_with(Shape::default(), 10, |settings| settings.replicas = 1).await;
    trial.set(Trap::Call(Call::Ingest));
    let train = trial.order();
    let table = trial.sprung().await.data_dir.join("cache/sealed/1/table");
    let leftover = table.join(Digest::of(b"a shard").to_string());
    fs::create_dir_all(&table).unwrap();
    fs::write(&leftover, b"a shard").unwrap();

    trial.set(Trap::Call(Call::Train));
    trial.sprung().await;
    let shards = damage::files(&table);
    assert!(!shards.is_empty() && !shards.contains(&leftover), "{shards:?}");
    trial.finish(train).await;
}

#[tokio::test]
async fn a_coordinator_dies_halfway_through_writing_a_members_embeddings_to_the_bundle() {
    let mut trial = Trial::up().await;
    trial.set(Trap::Call(Call::Seal));
    let train = trial.order();
    trial.sprung().await;
    let leader = trial.leader().await;
    limit_files(&leader, Some(20_000));
    trial.set(Trap::Call(Call::Sign));
    trial.until("the write kills it", async || leader.running().is_none()).await;
    trial.revive(&[&leader.name]).await;
    trial.finish(train).await;
}
