//! An amendment of a trial cluster stops half way, and the next `amend` finishes it.

use std::fs;

use cluster::config::{self, NodeConfig};
use local::{Change, Lifetime};

use crate::support::*;

fn cutoff(value: f64) -> Change {
    Change { terms: vec![format!("cutoff = {value}")], ..Change::default() }
}

#[tokio::test]
async fn the_next_amendment_starts_the_nodes_that_the_last_one_left_stopped() {
    let mut consortium = Consortium::up_with(small_world(), |settings| settings.replicas = 1).await;
    let cluster = &mut consortium.cluster;
    let log = cluster.node("telecom-trainer-0").unwrap().config.with_extension("log");
    fs::remove_file(&log).unwrap();
    fs::create_dir(&log).unwrap();
    cluster.amend(&cutoff(0.1), Lifetime::Tethered).await.unwrap_err();
    fs::remove_dir(&log).unwrap();
    cluster.amend(&Change::default(), Lifetime::Tethered).await.unwrap();
    assert!(cluster.nodes.iter().all(|node| node.running().is_some()));
}

#[tokio::test]
async fn the_next_amendment_mends_the_files_that_the_last_one_left_half_replaced() {
    let mut consortium = Consortium::up_with(small_world(), |settings| settings.replicas = 1).await;
    let cluster = &mut consortium.cluster;
    cluster.down().unwrap();
    let (charter, next) = (cluster.dir.join("charter.toml"), cluster.dir.join("next.toml"));

    // The new signatures are in place, and the new text is not.
    let former = fs::read(&charter).unwrap();
    let amended = cluster.amend(&cutoff(0.1), Lifetime::Tethered).await.unwrap();
    fs::rename(&charter, &next).unwrap();
    fs::copy(charter.with_extension("signatures"), next.with_extension("signatures")).unwrap();
    fs::write(&charter, former).unwrap();
    assert_eq!(cluster.amend(&Change::default(), Lifetime::Tethered).await.unwrap(), amended);

    // An expulsion fails before it is signed, and another amendment is made instead.
    fs::create_dir(&next).unwrap();
    let expulsion = Change { expel: Some("telecom".into()), ..Change::default() };
    cluster.amend(&expulsion, Lifetime::Tethered).await.unwrap_err();
    fs::remove_dir(&next).unwrap();
    cluster.amend(&cutoff(0.2), Lifetime::Tethered).await.unwrap();
    for node in &cluster.nodes {
        assert_eq!(config::read::<NodeConfig>(&node.config).unwrap().identity.charter, charter);
    }
}

#[tokio::test]
async fn an_amendment_ends_although_no_gateway_or_coordinator_is_running() {
    let mut consortium = Consortium::up_with(small_world(), |settings| settings.replicas = 1).await;
    for role in ["gateway", "coordinator"] {
        consortium.kill(role).await;
    }
    consortium.cluster.amend(&cutoff(0.1), Lifetime::Tethered).await.unwrap();
    for role in ["gateway", "coordinator"] {
        consortium.start(role);
    }
    consortium.train().await;
}

#[tokio::test]
async fn an_amendment_is_refused_while_another_is_at_work() {
    let mut consortium = Consortium::up_with(small_world(), |settings| settings.replicas = 1).await;
    let mut rival = local::LocalCluster::open(&consortium.cluster.dir).unwrap();
    let (one, other) = (cutoff(0.1), cutoff(0.2));
    // The first is polled first, and is restarting nodes when the second begins.
    let (first, second) = tokio::join!(
        biased;
        consortium.cluster.amend(&one, Lifetime::Tethered),
        rival.amend(&other, Lifetime::Tethered)
    );
    assert!(second.unwrap_err().to_string().contains("another `tribunal amend`"));
    first.unwrap();
}
