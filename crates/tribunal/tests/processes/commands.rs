//! The everyday commands, in the order that a newcomer meets them.

use std::fs;

use charter::Version;
use client::{Answer, Status};
use control::operator::State;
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

    // The same folder comes up again with what it had published.
    success(consortium.command(&["down"]).await);
    assert!(consortium.cluster.nodes.iter().all(|node| node.running().is_none()));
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
