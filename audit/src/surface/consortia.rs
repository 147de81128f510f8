//! Consortia of every shape, and the commands that start, train and stop them.

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::time::{sleep, timeout};

use super::{Scratch, WORLD, edit, fails, publish, serves, serves_as};
use crate::operator::Operator;
use crate::trial::{Trial, files_under, wait_until};
use crate::world::{MEMBERS, Telecom};

pub async fn three_to_eight_members_and_any_label_holder(scratch: &Scratch) -> Result<()> {
    let names = ["lender", "acme-pay", "bank", "shop_2", "e", "zeta", "Water", "gas"];
    for (count, replicas, cutoff, epsilon) in
        [(3, 3, "0.05", "off"), (4, 1, "0.5", "0.1"), (8, 1, "0.12", "8")]
    {
        fs::remove_dir_all(&scratch.data)?;
        WORLD.write_for(&names[..count], 0, Telecom::IsHonest, &scratch.data)?;
        let flags = ["--replicas", &replicas.to_string(), "--cutoff", cutoff, "--label-epsilon", epsilon];
        let trial = scratch.up(&count.to_string(), &flags).await?;
        ensure!(trial.nodes.len() == 1 + replicas * (2 + 2 * count), "there are {} nodes", trial.nodes.len());
        publish(&trial, &["train"]).await?;
        serves_as(&trial, &names[..count], cutoff.parse()?).await?;
        trial.finish().await?;
    }
    Ok(())
}

pub async fn the_model_follows_the_seed_and_not_the_cores_paths_or_row_order(
    scratch: &Scratch,
) -> Result<()> {
    let digest = async |trial: &Trial| anyhow::Ok(publish(trial, &["train"]).await?.model_digest);
    let expected = digest(&scratch.up("seeded", &["--seed", "7"]).await?).await?;
    ensure!(digest(&scratch.up("unseeded", &[]).await?).await? != expected, "the seed makes no difference");
    MEMBERS.iter().try_for_each(|member| edit(&scratch.file(member), |lines| lines[1..].reverse()))?;

    // A process inherits its cores from the thread that starts it.
    let (all, mut two) = (sched_getaffinity(None)?, CpuSet::new());
    (0..CpuSet::MAX_CPU).rev().filter(|&core| all.is_set(core)).take(2).for_each(|core| two.set(core));
    sched_setaffinity(None, &two)?;
    let up = scratch
        .command(&["up", "--dir", "relative", "--data", "./data/", "--seed", "7", "--tls", "--detach"])
        .output();
    sched_setaffinity(None, &all)?;
    ensure!(up.await?.status.success(), "`up` failed with relative paths");
    let trial =
        Trial::open(Operator { tribunal: scratch.tribunal.clone(), dir: scratch.folder.join("relative") })?;

    let gateway = trial.of_role("gateway")[0];
    gateway.stop(Signal::KILL).await?;
    trial.restart(gateway)?;
    ensure!(digest(&trial).await? == expected, "the model is another");
    serves(&trial).await?;
    // Even a paused node must be taken down.
    gateway.signal(Signal::STOP)?;
    trial.finish().await
}

pub async fn trains_share_one_run_and_killing_one_ends_nothing(scratch: &Scratch) -> Result<()> {
    let (trial, train) = (scratch.up("cluster", &[]).await?, ["train", "--epochs", "50"]);
    let published = try_join_all([(); 3].map(|()| publish(&trial, &train))).await?;
    ensure!(published.iter().all(|it| it.version == 1), "three trains gave {published:?}");
    let doomed = trial.operator.command(&train).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    let status = async || trial.operator.status().await.ok();
    wait_until("run 2 begins", 30, async || status().await.is_some_and(|it| it.training.run == Some(2)))
        .await?;
    drop(doomed);
    wait_until("version 2 is served", 120, async || status().await.is_some_and(|it| it.version == Some(2)))
        .await?;
    trial.finish().await
}

pub async fn up_again_keeps_the_version(scratch: &Scratch) -> Result<()> {
    let trial = scratch.up("cluster", &[]).await?;
    publish(&trial, &["train"]).await?;
    fails(scratch.command(&["up", "--dir", "cluster", "--data", "data", "--detach"]), &[]).await?;
    serves(&trial).await?;
    let operator = trial.operator.clone();
    trial.finish().await?;
    ensure!(operator.command(&["down"]).output().await?.status.success(), "a second `down` failed");
    fails(operator.command(&["status"]), &[]).await?;
    let again = scratch.up("cluster", &[]).await?;
    ensure!(operator.status().await?.version == Some(1), "the version is gone");
    again.finish().await
}

pub async fn interrupting_demo_or_up_leaves_nothing(scratch: &Scratch) -> Result<()> {
    for (signal, dir) in [(Signal::INT, "interrupted"), (Signal::TERM, "terminated")] {
        for words in [&["demo", "--customers", "50000"][..], &["up", "--dir", dir, "--data", "data"]] {
            let mut parent = scratch.command(words).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
            let pid = parent.id().context("it ended at once")?;
            wait_until("the nodes have started", 60, async || children(pid).len() >= 15).await?;
            sleep(Duration::from_secs(1)).await;
            let nodes = children(pid);
            kill_process(Pid::from_raw(pid as i32).context("0 is no process")?, signal)?;
            timeout(Duration::from_secs(30), parent.wait()).await??;
            let is_gone = |&pid: &u32| stat(pid).is_none_or(|(state, _)| state == "Z");
            wait_until(&format!("{words:?} has left nothing"), 10, async || nodes.iter().all(is_gone))
                .await?;
        }
    }
    Ok(())
}

pub async fn a_members_values_reach_nobody_else_even_in_errors(scratch: &Scratch) -> Result<()> {
    const CANARY: &str = "CANARY";
    let holds_canary = |bytes: &[u8]| String::from_utf8_lossy(bytes).contains(CANARY);
    let file = scratch.file("telecom");
    let good = fs::read_to_string(&file)?.replace("north", CANARY);
    let commas = good.lines().next().unwrap_or_default().matches(',').count();
    let text_for_numbers = format!("new{}", ",CANARY".repeat(commas));
    let not_utf8 = [b"new,\xffCANARY", ",".repeat(commas - 1).as_bytes()].concat();
    let long_id = CANARY.repeat(30) + &",".repeat(commas);
    let last_rows =
        [b"", text_for_numbers.as_bytes(), b"new,CANARY", &not_utf8, long_id.as_bytes(), b"new,\"CANARY"];

    let trial = scratch.up("cluster", &["--replicas", "1"]).await?;
    for row in last_rows {
        fs::write(&file, [good.as_bytes(), row].concat())?;
        for command in ["train", "refresh"] {
            let said = trial.operator.command(&[command]).output().await?.stderr;
            ensure!(!holds_canary(&said), "`{command}` said {}", String::from_utf8_lossy(&said));
        }
    }
    let dir = trial.operator.dir.clone();
    trial.finish().await?;
    let is_others = |file: &Path| !file.to_string_lossy().contains("telecom");
    let mut leaks = files_under(&dir);
    leaks.retain(|file| is_others(file) && holds_canary(&fs::read(file).unwrap_or_default()));
    ensure!(leaks.is_empty(), "the telecom's value is in {leaks:?}");
    Ok(())
}

/// A process's state and its parent.
fn stat(pid: u32) -> Option<(String, u32)> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let mut fields = text.rsplit_once(") ")?.1.split(' ');
    Some((fields.next()?.into(), fields.next()?.parse().ok()?))
}

fn children(parent: u32) -> Vec<u32> {
    let pids = fs::read_dir("/proc")
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(|it| it.file_name().to_str()?.parse().ok());
    pids.filter(|&pid| stat(pid).is_some_and(|(_, its_parent)| its_parent == parent)).collect()
}
