//! No member but the bank can keep a version served by blocking its rollback.

use client::Status;
use control::operator::Published;
use data::synth;
use lab::{
    proxy::{Call, GoBetween, Message},
    relay::{ignore_a_coordinator, snub_the_leader},
};
use rustix::process::Signal;

use super::damage::empty;
use crate::support::*;

#[tokio::test]
async fn a_rollback_does_without_a_member_that_is_frozen_refuses_stalls_or_is_gone_but_not_without_two() {
    let mut consortium = Consortium::without_standbys().await;
    let telecom = GoBetween::stand_before(&mut consortium.cluster, "telecom-trainer-0").await.unwrap();
    consortium.train().await;
    let (customers, client) = (&consortium.customers()[..200], consortium.client());
    let answers = async || {
        let answers = client.score_all(customers, false).await.unwrap();
        (answers[0].version, answers.iter().map(|it| (it.status, it.risk)).collect::<Vec<_>>())
    };
    let (_, mut first) = answers().await;
    success(consortium.command(&["train", "--epochs", "1"]).await);
    assert_ne!(answers().await.1, first);
    // The second version's alerts outlast every rollback.
    for (second, (status, _)) in client.score_all(customers, false).await.unwrap().iter().zip(&mut first) {
        *status = if second.alerts.is_empty() { *status } else { Status::Flagged };
    }
    let rolls_back = async |to: &str, without: &str| {
        let published: Published = consortium.json(&["rollback", "--to", to]).await;
        assert!(published.warning.unwrap().starts_with(&format!("{without}: it has not signed")));
        published.version.0
    };

    // The run that it holds up gives way too. Its embedder stands by what it once signed.
    consortium.signal("payroll-trainer", Signal::STOP);
    let refresh = tokio::spawn(consortium.command(&["refresh"]));
    eventually("the refresh waits", async || consortium.status().await.training.waiting_for == ["payroll"])
        .await;
    assert_eq!(rolls_back("1", "payroll").await, 3);
    assert_fails_naming(refresh.await.unwrap(), &["cancelled"]);
    assert_eq!(answers().await, (Some(3), first.clone()));
    consortium.signal("payroll-trainer", Signal::CONT);

    success(consortium.command(&["reasons", &customers[0].to_string()]).await);

    telecom.meddle(|message| if message == Message::Call(Call::Sign) { Vec::new() } else { vec![message] });
    assert_eq!(rolls_back("3", "telecom").await, 4);
    assert_eq!(answers().await, (Some(4), first));
    telecom.stop_meddling();

    // With no record of its seal, a trainer refuses. With no embedder, its member is missing.
    empty(&consortium.cluster.store("insurer").join("sealed/1/seals"));
    consortium.lose("insurer").await;
    assert_eq!(rolls_back("4", "insurer").await, 5);
    assert!(answers().await.1.iter().all(|&(status, _)| status == Status::Degraded));

    empty(&consortium.cluster.store("retailer").join("sealed/1/seals"));
    assert_fails_naming(consortium.command(&["rollback", "--to", "4"]).await, &["halted", "lost the seal"]);
}

#[tokio::test]
async fn between_runs_a_standby_takes_over_from_a_leader_that_alone_cannot_reach_a_members_embedders() {
    let mut consortium = Consortium::up_with(synth::Settings { members: 3, ..small_world() }, |_| ()).await;
    consortium.train().await;
    consortium.kill("telecom-embedder").await;
    let _snub = snub_the_leader(&mut consortium.cluster, "telecom-embedder-0").await.unwrap();
    let depositions = || -> usize {
        consortium.nodes("coordinator").iter().map(|node| node.log().matches("deposed").count()).sum()
    };
    let before = depositions();
    eventually("a standby takes over", async || depositions() > before).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn between_runs_an_update_is_served_although_the_leaders_packets_to_its_member_are_lost() {
    let mut consortium = Consortium::up_with(synth::Settings { members: 3, ..small_world() }, |_| ()).await;
    consortium.train().await;
    let (leader, mut filters) = (consortium.leader().await, Vec::new());
    consortium.kill("telecom-").await;
    for node in consortium.nodes("telecom-") {
        filters
            .push(ignore_a_coordinator(&mut consortium.cluster, &node.name, leader.clone()).await.unwrap());
    }
    let (rows, file) = (
        local::Records::read(&consortium.file("telecom")).unwrap(),
        consortium.cluster.dir.join("row.parquet"),
    );
    let [customer, donor] = rows.customers().unwrap().as_chunks().0[0];
    rows.borrowed(std::iter::once((customer, donor))).unwrap().write(&file).unwrap();
    let update = tokio::spawn(consortium.command(&["update", "--member", "telecom", text(&file)]));
    eventually("the update is served", async || update.is_finished()).await;
    success(update.await.unwrap());
    assert_ne!(consortium.leader().await.name, leader.name);
}

#[tokio::test]
async fn a_member_cannot_block_a_rollback_by_having_the_coordinators_depose_each_other() {
    let mut consortium = Consortium::up_with(synth::Settings { members: 3, ..small_world() }, |_| ()).await;
    consortium.train().await;
    consortium.kill("telecom-trainer-1").await;
    let _snub = snub_the_leader(&mut consortium.cluster, "telecom-trainer-0").await.unwrap();
    let depositions = || -> usize {
        consortium.nodes("coordinator").iter().map(|node| node.log().matches("deposed").count()).sum()
    };
    let before = depositions();

    // It holds up the run before the rollback in the same way.
    let refresh = tokio::spawn(consortium.command(&["refresh"]));
    eventually("a standby takes over", async || depositions() > before).await;
    let rollback = tokio::spawn(consortium.command(&["rollback", "--to", "1"]));
    eventually("the rollback ends", async || {
        assert!(depositions() < before + 10, "the coordinators keep deposing each other");
        rollback.is_finished()
    })
    .await;
    success(rollback.await.unwrap());
    assert_fails_naming(refresh.await.unwrap(), &["cancelled"]);
}
