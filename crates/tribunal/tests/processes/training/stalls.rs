//! A member that stalls a run cannot choose what the others read.

use std::sync::Arc;

use lab::proxy::{Call, GoBetween, Message};
use local::Records;
use tokio::sync::Notify;

use super::damage::empty;
use crate::support::*;

/// The next day's exports, in which a fifth of the customers have changed.
fn export_anew(consortium: &Consortium, members: &[&str], day: u64) {
    let (world, customers) = (&consortium.world, consortium.world.settings().customers);
    for file in members.iter().map(|member| consortium.file(member)) {
        let donor = |at| if at % 5 == day { (at + 5) % customers } else { at };
        let pairs = (0..customers).map(|at| (world.customer(at), world.customer(donor(at))));
        Records::read(&file).unwrap().borrowed(pairs).unwrap().write(&file).unwrap();
    }
}

async fn risks(consortium: &Consortium) -> Vec<Option<f64>> {
    consortium.answers().await.iter().map(|answer| answer.risk).collect()
}

/// Refreshes while the telecom stalls. Meanwhile the others' files change, and they lose their trainers.
async fn refresh_during_a_stall(consortium: &mut Consortium, day: u64, relent: impl FnOnce()) {
    let (refresh, operator) = (tokio::spawn(consortium.command(&["refresh"])), consortium.operator());
    eventually("the other four have pinned their tables", async || {
        let record = operator.record().await.unwrap();
        record.active_run().is_some_and(|run| run.ingested.iter().flatten().count() == 4)
    })
    .await;
    export_anew(consortium, &["insurer", "payroll", "retailer"], day);
    for part in ["insurer-trainer", "payroll-trainer-0", "coordinator"] {
        consortium.kill(part).await;
        consortium.nodes(part).iter().for_each(|node| empty(&node.data_dir));
        consortium.start(part);
    }
    relent();
    success(refresh.await.unwrap());
}

#[tokio::test]
async fn stalling_a_run_does_not_change_what_the_others_read() {
    let mut consortium = Consortium::up().await;
    consortium.kill("telecom-trainer-1").await;
    let telecom = GoBetween::stand_before(&mut consortium.cluster, "telecom-trainer-0").await.unwrap();
    consortium.train().await;
    let mut unstalled = risks(&consortium).await;

    for (day, call) in (0..).zip([Call::Ping, Call::Begin]) {
        telecom
            .meddle(move |message| if message == Message::Call(call) { Vec::new() } else { vec![message] });
        refresh_during_a_stall(&mut consortium, day, || telecom.stop_meddling()).await;
        assert!(risks(&consortium).await == unstalled, "stalling {call:?} changed the answers");

        // The new files have rows that were other customers', which a run notices.
        let accepted = ["insurer", "payroll", "retailer"].map(|member| ["--accept-data-change", member]);
        success(consortium.command(&[&["refresh"], accepted.as_flattened()].concat()).await);
        let earlier = std::mem::replace(&mut unstalled, risks(&consortium).await);
        assert!(earlier != unstalled, "the new files change nothing");
    }

    // A member can also have the leader unseated while another's table is not yet pinned. Here the telecom is that other.
    let has_read = Arc::new(Notify::new());
    let tell = has_read.clone();
    telecom.meddle(move |message| {
        if message != Message::Reply(Call::Ingest) {
            return vec![message];
        }
        tell.notify_one();
        Vec::new()
    });
    let refresh = tokio::spawn(consortium.command(&["refresh"]));
    has_read.notified().await;
    consortium.kill("coordinator").await;
    export_anew(&consortium, &["telecom"], 0);
    telecom.stop_meddling();
    consortium.start("coordinator");
    success(refresh.await.unwrap());
    assert!(risks(&consortium).await == unstalled, "a new term read the file again");
}
