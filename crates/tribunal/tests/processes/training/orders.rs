//! A run belongs to the cluster, which always says what it is doing.

use std::process::Stdio;

use charter::Version;
use control::operator::State;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};

use super::{damage::files, trap::Trap, trial::*};
use crate::support::*;

/// Starts a command, and returns once it has said this on standard error.
async fn saying(trial: &Trial, command: &str, words: &str) -> Child {
    let mut child = Command::new(PROGRAM);
    child.args([command, "--dir", text(&trial.cluster.dir)]).kill_on_drop(true);
    let mut child = child.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.as_mut().unwrap()).lines();
    let said = async { while !lines.next_line().await.unwrap().expect("it has exited").contains(words) {} };
    tokio::time::timeout(PATIENCE, said).await.expect("it never said so");
    child
}

#[tokio::test]
async fn a_run_outlives_its_command_and_others_attach_to_it() {
    let mut trial = Trial::up().await;
    let train = trial.order_until(30).await;
    train.abort();
    assert!(train.await.is_err());
    trial.advance_to(60).await;

    let mut attached = Vec::new();
    for _ in 0..2 {
        attached.push(saying(&trial, "train", "paused for telecom since").await);
    }
    trial.meddle(|message| vec![message]);
    for mut train in attached {
        assert!(train.wait().await.unwrap().success());
    }
    let status = trial.status().await;
    assert_eq!((status.version, status.training.run.unwrap().0), (Some(Version(1)), 1));
    assert_eq!(trial.finish(trial.order()).await, Version(2));
}

#[tokio::test]
async fn a_run_is_cancelled_even_with_a_member_or_every_coordinator_down() {
    let mut trial = Trial::up().await;
    let train = trial.order_until(30).await;
    trial.crash(&["insurer-trainer"]).await;
    trial.paused_for("insurer", "insurer").await;
    success(trial.command(&["cancel"]).await);
    assert_fails_naming(train.await.unwrap(), &["cancelled"]);
    assert_eq!(trial.status().await.training.state, State::Idle);
    assert_fails_naming(trial.command(&["cancel"]).await, &["no run"]);
    trial.revive(&["insurer-trainer"]).await;

    let train = trial.order_until(30).await;
    trial.crash(&["coordinator"]).await;
    trial.paused_for("bank", "no coordinator").await;
    let mut cancel = saying(&trial, "cancel", "no coordinator").await;
    trial.revive(&["coordinator"]).await;
    assert!(cancel.wait().await.unwrap().success());
    assert_fails_naming(train.await.unwrap(), &["cancelled"]);
    assert_eq!(trial.finish(trial.order()).await, Version(1));
    for member in trial.world.members() {
        let left = |run| files(&trial.store(member).join(format!("sealed/{run}")));
        eventually("the cancelled runs' tables are gone", async || left(1).is_empty() && left(2).is_empty())
            .await;
    }
}

#[tokio::test]
async fn old_checkpoints_are_collected_and_never_a_committed_or_later_one() {
    let mut trial = Trial::up().await;
    let train = trial.order_until(100).await;
    trial.set(Trap::Stored(110));
    for (member, kind) in trial.world.members().map(|member| (member, "towers")).chain([("bank", "heads")]) {
        let collected = async || trial.checkpoints(member, kind) == [70, 80, 90, 100, 110];
        trial.until(&format!("{member} has only the newest {kind}"), collected).await;
    }
    trial.finish(train).await;
    for member in trial.world.members() {
        eventually("the run is retired", async || files(&trial.store(member).join("scratch")).is_empty())
            .await;
    }
    // The tables stay in the stores with their version, and must not on the trainers' own disks.
    for trainer in trial.nodes("trainer") {
        // Only the short notes that must outlive a restore of the store may stay.
        let notes = ["sealed/runs", "sealed/trainings", "signatures", "profile", "tables/seen"]
            .map(|it| trainer.data_dir.join("consent").join(it));
        let is_bare = async || {
            let mut left = files(&trainer.data_dir).into_iter();
            left.all(|file| {
                ["last-run.json", "last-charter.json"].iter().any(|it| file.ends_with(it))
                    || notes.iter().any(|it| file.starts_with(it))
            })
        };
        eventually("the trainer drops its table", is_bare).await;
    }
}

#[tokio::test]
async fn train_waits_for_a_refresh_and_drops_no_flag_to_attach_to_a_training() {
    let mut trial = Trial::up().await;
    let train = trial.order_until(10).await;
    // Were the flag dropped, the command would say what the run waits for, and wait too.
    for [flag, value] in [["--epochs", "1"], ["--accept-data-change", "payroll"]] {
        assert_fails_naming(trial.command(&["train", flag, value]).await, &["under way", flag]);
    }
    trial.finish(train).await;

    trial.crash(&["insurer-trainer"]).await;
    let mut refresh = saying(&trial, "refresh", "paused for insurer").await;
    let mut train = saying(&trial, "train", "paused for insurer").await;
    trial.revive(&["insurer-trainer"]).await;
    assert!(refresh.wait().await.unwrap().success() && train.wait().await.unwrap().success());
    let status = trial.status().await;
    assert_eq!(status.version, Some(Version(3)));
    assert!(status.training.committed_step.0 > 0);
}
