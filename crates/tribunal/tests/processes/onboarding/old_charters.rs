//! A node that is given a charter which has since been amended.

use std::{fs, process::Stdio};

use data::synth;
use local::{Change, Lifetime};
use tokio::process::Command;

use crate::support::*;

#[tokio::test]
async fn a_node_does_not_start_on_an_older_charter_than_it_has_run_under() {
    let mut consortium = Consortium::under(synth::Settings { members: 3, ..small_world() }, &[]).await;
    consortium.train().await;
    let (node, dir) = (consortium.nodes("telecom-trainer").remove(0), consortium.cluster.dir.clone());
    for kind in ["toml", "signatures"] {
        fs::copy(dir.join(format!("charter.{kind}")), dir.join(format!("former.{kind}"))).unwrap();
    }
    let former = config_of(&node).identity.load().unwrap().0.digest();
    let change = Change { terms: vec!["cutoff = 0.2".into()], ..Change::default() };
    let amended = consortium.cluster.amend(&change, Lifetime::Tethered).await.unwrap();
    assert_eq!(amended.amends, [former]);
    let runs_under = async |charter: charter::Digest| {
        node.fetch("/metrics").await.is_some_and(|it| it.contains(&format!(r#"charter="{charter}""#)))
    };
    eventually("it runs under the amendment", async || runs_under(amended.digest()).await).await;

    consortium.stop(&node.name).await;
    let amendment = config_of(&node).identity.charter;
    edit_config(&node, |config| config.identity.charter = dir.join("former.toml"));
    let mut command = Command::new(&node.command[0]);
    command.args(&node.command[1..]).stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true);
    let (mut process, mut has_started) = (command.spawn().unwrap(), false);
    eventually("it starts or refuses", async || {
        has_started = runs_under(former).await;
        has_started || process.try_wait().unwrap().is_some()
    })
    .await;
    assert!(!has_started, "the node has gone back to the former charter");
    assert_fails_naming(process.wait_with_output().await.unwrap(), &["former.toml", "has run under"]);

    edit_config(&node, |config| config.identity.charter = amendment);
    consortium.start(&node.name);
    consortium.train().await;
}

#[tokio::test]
async fn a_node_with_an_empty_disk_does_not_serve_if_its_store_or_its_peers_have_an_amendment() {
    let mut consortium = Consortium::up_with(small_world(), |it| it.replicas = 1).await;
    consortium.train().await;
    let dir = consortium.cluster.dir.clone();
    for kind in ["toml", "signatures"] {
        fs::copy(dir.join(format!("charter.{kind}")), dir.join(format!("former.{kind}"))).unwrap();
    }
    let change = Change { expel: Some("telecom".into()), ..Change::default() };
    let amended = consortium.cluster.amend(&change, Lifetime::Tethered).await.unwrap();
    let filed = |member| consortium.cluster.store(member).join(format!("charters/{}", amended.digest()));
    eventually("it is filed", async || filed("bank").exists() && filed("payroll").exists()).await;

    let refuses_for = async |part, source| {
        let node = consortium.nodes(part).remove(0);
        if node.running().is_some() {
            consortium.stop(&node.name).await;
        }
        fs::remove_dir_all(&node.data_dir).unwrap();
        edit_config(&node, |config| config.identity.charter = dir.join("former.toml"));
        let mut command = Command::new(&node.command[0]);
        command.args(&node.command[1..]).stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true);
        let is_ready = async || node.fetch("/readyz").await.is_some();
        tokio::select! {
            ended = command.output() => assert_fails_naming(ended.unwrap(), &["has been amended", source]),
            () = eventually("it starts", is_ready) => panic!("{part} serves under the former charter"),
        }
    };
    refuses_for("payroll-trainer", "its store").await;
    refuses_for("gateway", "its store").await;
    consortium.stop("coordinator").await;
    fs::remove_file(filed("bank")).unwrap();
    refuses_for("gateway", "embedder").await;
}
