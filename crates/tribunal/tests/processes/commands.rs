//! The everyday commands, in the order that a newcomer meets them.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Stdio,
};

use charter::Version;
use client::{Answer, Status};
use control::operator::State;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::support::*;

#[tokio::test]
async fn the_commands_take_a_consortium_from_nothing_to_answers_and_back() {
    let mut consortium = Consortium::up().await;
    let customer = consortium.customers()[0];
    assert_eq!(consortium.json::<Value>(&["status"]).await["version"], Value::Null);
    assert_eq!(consortium.client().score(customer, false).await.unwrap().reason.unwrap(), "no version");
    assert_fails_naming(consortium.command(&["refresh"]).await, &["tribunal train"]);

    let trained = consortium.command(&["train", "--epochs", "2"]).await;
    assert!(String::from_utf8_lossy(&trained.stderr).contains("too few for a label epsilon"));
    success(trained);
    let status = consortium.status().await;
    assert_eq!((status.version, status.training.state), (Some(Version(1)), State::Idle));
    assert_eq!(status.training.committed_step.0, status.training.steps);

    let scored = success(consortium.command(&["score", &customer.to_string(), "1"]).await);
    let scored: Vec<Answer> = scored.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(scored[0], consortium.client().score(customer, false).await.unwrap());
    assert_eq!((scored[1].status, scored[1].reason.as_deref()), (Status::Refused, Some("unknown customer")));

    let history = consortium.cluster.dir.join("history");
    let report: Value =
        consortium.json(&["load", "--rate", "100", "--seconds", "2", "--history", text(&history)]).await;
    let answered = ["certified", "flagged"].map(|status| report["by_status"][status].as_u64().unwrap());
    assert_eq!((answered[0] + answered[1], fs::read_to_string(history).unwrap().lines().count()), (200, 200));

    assert_fails_naming(consortium.command(&["load", "--rate", "0", "--seconds", "1"]).await, &["rate"]);
    let again = consortium.command(&["up", "--data", text(&consortium.settings.data), "--detach"]).await;
    assert_fails_naming(again, &["down"]);
    assert_eq!(scored[0], consortium.client().score(customer, false).await.unwrap());

    // Even a frozen node is taken down, and the same folder comes up again with what it had published.
    consortium.signal("gateway-0", Signal::STOP);
    success(consortium.command(&["down"]).await);
    assert!(consortium.cluster.nodes.iter().all(|node| node.running().is_none()));
    success(consortium.command(&["down"]).await);
    consortium.cluster =
        local::LocalCluster::up(&consortium.settings, local::Lifetime::Tethered).await.unwrap();
    assert_eq!(scored[0], consortium.client().score(customer, false).await.unwrap());
}

#[tokio::test]
async fn the_customers_listed_are_the_first_on_the_served_roster() {
    let consortium = Consortium::without_standbys().await;
    assert_fails_naming(consortium.command(&["export", "customers"]).await, &["tribunal train"]);
    consortium.train().await;
    let mut roster = consortium.customers();
    roster.sort_by_cached_key(|customer| customer.key());
    let listed = success(consortium.command(&["export", "customers", "--count", "2"]).await);
    assert_eq!(listed, format!("{}\n{}\n", roster[0], roster[1]));
}

#[tokio::test]
async fn interrupting_the_demo_or_a_trial_leaves_no_node_behind() {
    let (_turn, folder) = (turn().await, tempfile::tempdir().unwrap());
    // The spaces are there to be mishandled.
    let [data, dir] = ["the data", "the cluster"].map(|name| folder.path().join(name));
    data::synth::World::new(small_world()).unwrap().write(&data, |_| ()).unwrap();
    let up = ["up", "--dir", text(&dir), "--data", text(&data)];
    for (words, signal) in [(&["demo", "--customers", "50000"][..], Signal::INT), (&up, Signal::TERM)] {
        let mut command = tokio::process::Command::new(PROGRAM);
        let mut parent = command.args(words).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        let pid = parent.id().unwrap().to_string();
        let processes = || fs::read_dir("/proc").unwrap().flatten().map(|process| process.path());
        let children = || processes().filter(|it| state_and_parent(it).is_some_and(|(_, its)| its == pid));
        eventually("the nodes have started", async || children().count() >= 15).await;
        let nodes: Vec<_> = children().collect();
        kill_process(Pid::from_raw(pid.parse().unwrap()).unwrap(), signal).unwrap();
        parent.wait().await.unwrap();
        let is_gone = |node: &PathBuf| state_and_parent(node).is_none_or(|(state, _)| state == "Z");
        eventually("the nodes are gone", async || nodes.iter().all(is_gone)).await;
    }
}

fn state_and_parent(process: &Path) -> Option<(String, String)> {
    let stat = fs::read_to_string(process.join("stat")).ok()?;
    let mut fields = stat.rsplit_once(") ")?.1.split(' ').map(String::from);
    fields.next().zip(fields.next())
}

#[tokio::test]
async fn r43_a_submission_that_no_embedder_takes_says_why_while_it_keeps_trying() {
    use tokio::io::{AsyncBufReadExt, BufReader};

    let consortium = Consortium::without_standbys().await;
    consortium.kill("embedder").await;
    let mut erase = tokio::process::Command::new(PROGRAM);
    erase.args(["erase", "1", "--dir", text(&consortium.cluster.dir)]);
    let mut erase = erase.stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let said = BufReader::new(erase.stderr.take().unwrap()).lines().next_line().await.unwrap().unwrap();
    assert!(said.starts_with("still trying") && said.contains("127.0.0.1"), "{said}");
}

#[tokio::test]
async fn r46_an_erasure_that_waits_for_the_other_members_says_so() {
    use tokio::io::{AsyncBufReadExt, BufReader};

    let consortium = Consortium::without_standbys().await;
    consortium.train().await;
    for member in &MEMBERS[2..] {
        consortium.kill(&format!("{member}-embedder")).await;
    }
    let mut erase = tokio::process::Command::new(PROGRAM);
    erase.args(["erase", consortium.customers()[0].as_str(), "--dir", text(&consortium.cluster.dir)]);
    let mut erase = erase.stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let (mut lines, mut said) = (BufReader::new(erase.stderr.take().unwrap()).lines(), String::new());
    while !said.contains("it is durable") {
        said = lines.next_line().await.unwrap().unwrap();
    }
    assert!(said.contains("two other members"), "{said}");
}
