//! The whole consortium on a real etcd and a real S3.

use servers::{Etcd, S3};

use super::trial::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn training_outlives_etcds_leader_and_a_store_server() {
    let mut servers = None;
    let mut trial = Trial::up_with(Shape::default(), 10, |settings| {
        let (etcd, s3) = servers.insert((Etcd::start().unwrap(), S3::start(&["stores"]).unwrap()));
        (settings.ledger, settings.store) = (Some(etcd.config()), Some(s3.config("stores")));
    })
    .await;
    let (etcd, s3) = servers.as_mut().unwrap();
    let train = trial.order_until(20).await;

    let leader = etcd.leader().unwrap();
    etcd.kill(leader);
    trial.advance_to(40).await;
    etcd.restart(&[leader]).unwrap();

    let leader = etcd.leader().unwrap();
    etcd.pause(leader).unwrap();
    trial.advance_to(60).await;
    etcd.resume(leader).unwrap();

    // Everyone must read back, from the other two, what this server acknowledged.
    s3.cut_power(0).unwrap();
    trial.crash(&["trainer", "coordinator"]).await;
    trial.revive(&["trainer", "coordinator"]).await;
    trial.advance_to(80).await;
    assert!(trial.resumed_from() >= 60);
    trial.finish(train).await;
}
