//! Workers change how long a run takes, and nothing else.

use std::{fs, os::unix::fs::FileExt, path::PathBuf, time::Duration};

use charter::Digest;
use cluster::{config::RoleConfig, work::Headcount};
use data::synth;
use lab::proxy::Call;
use local::LocalNode;
use rustix::process::Signal;

use super::{
    shares::{until_it_has, with_workers},
    trap::Trap,
};
use crate::support::*;

/// A task that fails at the workers is done by their employer, so only a count can show that they have worked.
const KINDS: [&str; 5] = ["read table", "bin", "find repeats", "store strangers", "store shards"];

/// Each member's table is a few stretches and shards. Few of the customers have labels, so training is short.
async fn up(workers: usize) -> Consortium {
    let world = synth::Settings { customers: 210_000, features: 20, unlabelled: 0.98, ..Default::default() };
    Consortium::up_with(world, |it| (it.replicas, it.workers) = (1, workers)).await
}

/// A new model's digest, and what it answers for customers from every shard.
async fn outcome(consortium: &Consortium, published: Digest) -> (Digest, Vec<String>) {
    let customers = Vec::from_iter(consortium.customers().into_iter().step_by(100));
    let mut answers = Vec::new();
    eventually("every member is present", async || {
        answers = consortium.client().score_all(&customers, true).await.unwrap();
        answers.iter().all(|it| it.missing.is_empty() && it.risk.is_some())
    })
    .await;
    let gist =
        |it: client::Answer| format!("{:?}", (it.status, it.risk, it.risk_bounds, it.panels, it.alerts));
    (published, answers.into_iter().map(gist).collect())
}

async fn await_workers(consortium: &Consortium, count: u8) {
    for node in [consortium.nodes("trainer"), consortium.nodes("coordinator")].concat() {
        let has_them = async || node.metric("tribunal_workers").await == Some(count.into());
        eventually(&format!("{} has {count} workers", node.name), has_them).await;
    }
}

async fn delegated(employers: &[LocalNode], kind: &str) -> f64 {
    let mut sum = 0.0;
    for node in employers {
        sum +=
            node.metric(&format!("tribunal_delegated_tasks_total{{kind=\"{kind}\"}}")).await.unwrap_or(0.0);
    }
    sum
}

#[tokio::test(flavor = "multi_thread")]
async fn the_model_and_the_answers_are_the_same_with_any_workers_whatever_befalls_them() {
    let expected = {
        let alone = up(0).await;
        outcome(&alone, alone.train().await.model_digest).await
    };
    let mut consortium = up(8).await;
    let trainers = consortium.nodes("trainer");

    // Those that are paused or dead still count as there, and so are given the first tasks.
    await_workers(&consortium, 8).await;
    let training = tokio::spawn(consortium.train());
    consortium.signal("worker-0", Signal::STOP);
    consortium.kill("worker-1").await;
    eventually("binning has begun", async || {
        training.is_finished() || delegated(&trainers, "bin").await > 0.0
    })
    .await;
    consortium.kill("worker-2").await;
    consortium.nodes("worker-2").iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
    ["worker-1", "worker-2"].into_iter().for_each(|part| consortium.start(part));
    let published = training.await.unwrap();
    assert!(outcome(&consortium, published.model_digest).await == expected, "with 8");

    // The paused ones wake with tasks that nobody wants. Two more die once the weights are being trained.
    consortium.signal("worker-0", Signal::CONT);
    for gone in 3..8 {
        consortium.stop(&format!("worker-{gone}")).await;
    }
    await_workers(&consortium, 3).await;
    let training = tokio::spawn(consortium.train());
    let has_steps =
        async || training.is_finished() || consortium.status().await.training.committed_step.0 > 0;
    eventually("steps are committed", has_steps).await;
    consortium.kill("worker-1").await;
    consortium.kill("worker-2").await;
    let published = training.await.unwrap();
    assert!(outcome(&consortium, published.model_digest).await == expected, "with 3");

    await_workers(&consortium, 1).await;
    let is_shown =
        async || consortium.status().await.workers.get("telecom") == Some(&Headcount { up: 1, silent: 2 });
    eventually("`status` shows the workers", is_shown).await;

    // The insurer's worker reads a true copy of its table, and the telecom's one that is as long, but differs.
    for (member, change) in [("insurer", 0), ("telecom", 1)] {
        let (name, mut table) = (format!("{member}-worker-0"), fs::read(consortium.file(member)).unwrap());
        let (folder, middle) = (consortium.cluster.dir.join(&name), table.len() / 2);
        table[middle..][..64].iter_mut().for_each(|byte| *byte ^= change);
        fs::create_dir(&folder).unwrap();
        fs::write(folder.join(format!("{member}.parquet")), table).unwrap();
        consortium.stop(&name).await;
        edit_config(&consortium.nodes(&name)[0], |config| match &mut config.role {
            RoleConfig::Worker(worker) => worker.data = folder,
            _ => unreachable!(),
        });
        consortium.start(&name);
    }
    await_workers(&consortium, 1).await;
    let published = consortium.train().await;
    assert!(outcome(&consortium, published.model_digest).await == expected, "with 1");

    // Rows that have changed are sought under other customers' IDs.
    let table = fs::read(consortium.file("bank")).unwrap();
    eventually("a worker has sifted", async || {
        consortium.refresh_with_a_replay().await;
        let has_sifted = delegated(&trainers, "sift").await > 0.0;
        if !has_sifted {
            fs::write(consortium.file("bank"), &table).unwrap();
            success(consortium.command(&["refresh"]).await);
        }
        has_sifted
    })
    .await;
    for kind in KINDS {
        assert!(delegated(&trainers, kind).await > 0.0, "no worker has done a task of the kind `{kind}`");
    }
}

/// The nameless files in which a worker keeps its sorted rows.
fn piles(worker: &LocalNode) -> Vec<PathBuf> {
    let pid = fs::read_to_string(config_of(worker).pid_file.unwrap()).unwrap();
    let open =
        fs::read_dir(format!("/proc/{}/fd", pid.trim())).into_iter().flatten().map(|it| it.unwrap().path());
    let folder = worker.data_dir.canonicalize().unwrap();
    let is_pile = |file: PathBuf| file.parent() == Some(&folder) && text(&file).ends_with("(deleted)");
    open.filter(|link| fs::read_link(link).is_ok_and(is_pile)).collect()
}

#[tokio::test]
async fn sorted_rows_that_a_worker_loses_or_damages_are_binned_again() {
    let mut trial = with_workers(30_000, &["learning = { step_rows = 4000, epochs = 1 }"], 20, 2).await;
    let (trainer, workers) = (trial.nodes("telecom-trainer"), trial.nodes("telecom-worker"));
    for fault in ["damaged", "restarted", "paused", "all dead"] {
        until_it_has(&trainer[0], 2).await;
        // Workers that are starved of time just as the table is opened get none of it.
        let (train, holder) = loop {
            let checked = delegated(&trainer, "find repeats").await;
            trial.set(Trap::Call(Call::Ingest));
            let train = trial.order();
            trial.sprung().await;
            let has_sorted = async || delegated(&trainer, "find repeats").await > checked;
            if tokio::time::timeout(Duration::from_mins(1), eventually("the table is sorted", has_sorted))
                .await
                .is_ok()
            {
                break (train, Vec::from_iter(workers.iter().filter(|it| !piles(it).is_empty())));
            }
            trial.finish(train).await;
        };
        let log = || fs::read_to_string(trainer[0].config.with_extension("log")).unwrap();
        let mended = log().matches("are binned again").count();
        for worker in holder {
            match fault {
                "damaged" => piles(worker).iter().for_each(|pile| {
                    fs::File::options().write(true).open(pile).unwrap().write_all_at(b"rot", 100).unwrap()
                }),
                "restarted" => {
                    trial.kill(&worker.name).await;
                    trial.start(&worker.name);
                }
                "paused" => worker.signal(Signal::STOP),
                _ => trial.kill("telecom-worker").await,
            }
        }
        trial.finish(train).await;
        assert!(log().matches("are binned again").count() > mended, "{fault}");
        if fault != "all dead" {
            trial.signal("telecom-worker", Signal::CONT);
            eventually("the sorted rows have gone", async || workers.iter().all(|it| piles(it).is_empty()))
                .await;
        }
    }
}
