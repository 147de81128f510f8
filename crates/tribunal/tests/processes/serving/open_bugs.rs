//! Open bugs that stop scoring, or hold an erasure up. Most have a lease that is longer than any test waits.

use std::{fs, os::unix::fs::symlink};

use charter::CustomerId;
use cluster::{config::RoleConfig, store::StoreConfig};
use local::Lifetime;
use tokio::time::timeout;

use super::{scene::Scene, stalls::LONG_LEASE};
use crate::{
    open_bugs::{SOON, lasts, three_members},
    support::{edit_config, eventually},
};

impl Scene {
    /// Returns its position, once the bank has acknowledged it.
    async fn hand_in_an_erasure(&self, customer: CustomerId) -> u64 {
        let (intake, mut accepted) = (local::intake_in(&self.cluster.dir, "bank").unwrap(), None);
        eventually("the erasure is acknowledged", async || {
            accepted = intake.erase("erasure", &[customer]).await.ok();
            accepted.is_some()
        })
        .await;
        accepted.unwrap().position
    }

    async fn until_unknown(&self, gateway: usize, customer: CustomerId) {
        let is_unknown = |it: client::Answer| it.reason.as_deref() == Some("unknown customer");
        eventually("the customer is unknown", async || {
            self.ask(gateway, customer).await.is_some_and(is_unknown)
        })
        .await;
    }

    async fn is_soon_reported_served(&self, position: u64) -> bool {
        let intake = local::intake_in(&self.cluster.dir, "bank").unwrap();
        timeout(SOON, intake.served(position)).await.map(Result::unwrap).is_ok()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "open bug X89")]
async fn an_erasure_waits_for_no_lease_after_an_orderly_stop_and_start() {
    let mut scene = Scene::under_terms(three_members(), 1, &[LONG_LEASE]).await;
    scene.cluster.down().unwrap();
    scene.cluster.start_all("127.0.0.1", Lifetime::Tethered).await.unwrap();
    let customer = scene.world.customer(1);
    let position = scene.hand_in_an_erasure(customer).await;
    scene.until_unknown(0, customer).await;
    assert!(scene.is_soon_reported_served(position).await, "open bug X89: it is served, and not reported so");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "open bug O32")]
async fn a_receipt_for_a_changed_row_outlasts_a_stall_of_the_store_as_its_score_does() {
    let scene = Scene::under_terms(three_members(), 1, &[LONG_LEASE]).await;
    let (client, customer) = (scene.client(), scene.world.customer(1));
    super::revisions::update(&scene, "telecom", &[(customer, scene.world.customer(2))]).await;
    let application = client::Application::new(customer, false);
    let gives_a_receipt =
        async || client.receipt(&application).await.is_ok_and(|it| it["receipt"].is_object());
    eventually("it gives a receipt", gives_a_receipt).await;

    scene.kill("coordinator").await;
    let entries = scene.cluster.store("bank").join("overlay");
    fs::rename(&entries, entries.with_extension("away")).unwrap();
    symlink(&entries, &entries).unwrap();
    eventually("it scores", async || scene.ask(0, customer).await.is_some_and(|it| it.risk.is_some())).await;
    assert!(gives_a_receipt().await, "open bug O32: it scores, and gives no receipt");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "open bug TN1")]
async fn scoring_outlasts_a_folder_that_fails_between_an_entrys_put_and_the_gateways_read() {
    let mut scene = Scene::under_terms(three_members(), 1, &["serving.lease_seconds = 8"]).await;
    let link = scene.cluster.dir.join("link");
    symlink(scene.cluster.store("bank"), &link).unwrap();
    scene.stop("gateway").await;
    edit_config(&scene.nodes("gateway")[0], |config| match &mut config.role {
        RoleConfig::Gateway(own) => own.store = StoreConfig::folder(&link),
        _ => unreachable!(),
    });
    scene.start("gateway");
    scene.settle(&[0]).await;

    // Only the gateway's calls fail, which is as if the coordinator's last one had just got through.
    fs::remove_file(&link).unwrap();
    symlink(&link, &link).unwrap();
    scene.hand_in_a_row("telecom").await;
    let is_scoring = async || scene.ask(0, scene.world.customer(0)).await.is_some_and(|it| it.risk.is_some());
    assert!(lasts(is_scoring).await, "open bug TN1: it refuses a customer whom no update has touched");
}
