//! Losing what lies outside any node's disk, and the schedule under faults.

use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rustix::process::Signal;
use tokio::time::sleep;

use super::{Scratch, full_answers, post, publish, serves};
use crate::trial::{Trial, corrupt, wait_until};

const NIGHT_S: f64 = 15.0;

/// Kills every node and wipes its disk, and starts them all again after `meanwhile`.
async fn crash(trial: &Trial, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
    try_join_all(trial.nodes.iter().map(|node| node.stop(Signal::KILL))).await?;
    trial
        .nodes
        .iter()
        .filter(|node| node.data_dir.exists())
        .try_for_each(|node| fs::remove_dir_all(&node.data_dir))?;
    meanwhile()?;
    trial.nodes.iter().try_for_each(|node| trial.restart(node))
}

pub async fn a_run_survives_an_empty_store_and_a_corrupt_one(scratch: &Scratch) -> Result<()> {
    let train = ["train", "--epochs", "400"];
    let expected = publish(&scratch.up("calm", &["--seed", "1", "--replicas", "1"]).await?, &train).await?;
    let trial = scratch.up("struck", &["--seed", "1"]).await?;
    let (operator, stores) = (&trial.operator, trial.operator.dir.join("stores"));
    let strike = async {
        wait_until("a step is committed", 60, async || {
            operator.status().await.is_ok_and(|it| it.training.committed_step > 0)
        })
        .await?;
        crash(&trial, || {
            corrupt(&stores.join("payroll")).and(Ok(fs::remove_dir_all(stores.join("telecom"))?))
        })
        .await
    };
    let (published, ()) = tokio::try_join!(publish(&trial, &train), strike)?;
    ensure!(
        published.model_digest == expected.model_digest,
        "the model is not the one trained without faults"
    );
    serves(&trial).await?;
    trial.finish().await
}

pub async fn an_old_ledger_serves_no_old_version(scratch: &Scratch) -> Result<()> {
    // Each roll-out waits out the leases of the gateways that crashed.
    let trial = scratch.up("cluster", &["--set", "serving.lease_seconds=15"]).await?;
    let (operator, gateway) = (&trial.operator, &trial.gateways[0]);
    let (ledger, backup) = (operator.dir.join("stores/ledger.redb"), scratch.folder.join("backup"));
    publish(&trial, &["train"]).await?;
    crash(&trial, || Ok(fs::copy(&ledger, &backup).map(drop)?)).await?;
    ensure!(publish(&trial, &["train"]).await?.version == 2, "the second version is not 2");
    crash(&trial, || Ok(fs::copy(&backup, &ledger).map(drop)?)).await?;

    let predicts = async || {
        post(gateway, "/v1/score", r#"{"customer_id": "0"}"#).await.is_ok_and(|(code, _)| code == 200)
    };
    wait_until("training halts", 30, async || {
        operator.status().await.is_ok_and(|it| it.training.state == "halted")
    })
    .await?;
    ensure!(
        wait_until("a gateway predicts", 5, predicts).await.is_err(),
        "a gateway predicts under an old ledger"
    );
    ensure!(
        operator.command(&["repair", "restore-ledger"]).output().await?.status.success(),
        "`restore-ledger` failed"
    );
    ensure!(full_answers(gateway, &[0]).await?[0]["version"] == 2, "version 2 is not served again");
    ensure!(publish(&trial, &["train"]).await?.version == 3, "the next version is not 3");
    trial.finish().await
}

pub async fn each_night_has_one_run_and_missed_nights_share_one(scratch: &Scratch) -> Result<()> {
    let every = format!("schedule.every_seconds={NIGHT_S}");
    let flags = ["--label-epsilon", "off", "--set", &every, "--set", r#"schedule.at_utc="00:00""#];
    let trial = scratch.up("cluster", &flags).await?;
    let runs = async || anyhow::Ok(trial.operator.status().await?.training.run.unwrap_or(0));
    let now = || UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() / NIGHT_S;
    let first = now().ceil();
    let until = |nights: f64| sleep(Duration::from_secs_f64(((first + nights - now()) * NIGHT_S).max(0.0)));

    until(0.9).await;
    let before = runs().await?;
    for night in 1..=5 {
        until(night as f64 + 0.01).await;
        let coordinator = trial.of_role("coordinator")[night % 2];
        if night % 4 < 2 {
            coordinator.stop(Signal::KILL).await?;
            sleep(Duration::from_secs(2)).await;
            trial.restart(coordinator)?;
        } else {
            coordinator.signal(Signal::STOP)?;
            sleep(Duration::from_secs(6)).await;
            coordinator.signal(Signal::CONT)?;
        }
        until(night as f64 + 0.9).await;
        let count = runs().await? - before;
        ensure!(count == night as u64, "there were {count} runs in {night} nights");
    }

    let ledger = trial.of_role("ledger")[0];
    ledger.stop(Signal::KILL).await?;
    until(8.05).await;
    trial.restart(ledger)?;
    until(8.9).await;
    let made_up = runs().await? - before - 5;
    ensure!(made_up == 1, "there were {made_up} runs for three nights without a ledger");
    trial.finish().await
}
