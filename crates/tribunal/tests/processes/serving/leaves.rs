//! An embedder's leave outlasts an outage or a restore of either store, so its peer can later speak for the member alone.

use std::{fs, path::Path};

use cluster::{
    StoredStays,
    store::{Store, StoreConfig},
};
use commit::presence::Stays;
use lab::campaign::disk::{self, StoreOutage};

use super::scene::{BOTH, Scene};
use crate::support::eventually;

const LEAVER: &str = "payroll-embedder-1";

async fn stays_in(store: &Path, member: &str) -> Stays {
    StoredStays::read(&Store::open(&StoreConfig::folder(store)).unwrap(), member).await.unwrap().stays
}

impl Scene {
    /// Waits until the store of `owner` has open stays at this many of payroll's addresses.
    pub(super) async fn until_stored(&self, owner: &str, addresses: usize) {
        eventually("the store has payroll's stays", async || {
            stays_in(&self.cluster.store(owner), "payroll").await.tags().unwrap().len() == addresses
        })
        .await;
    }

    async fn assert_outlasts_payrolls_store(&self) {
        self.settle(BOTH).await;
        let outage = StoreOutage::begin(&self.cluster.store("payroll")).unwrap();
        let serving = &self.operator.charter.serving;
        tokio::time::sleep(serving.staleness() + 4 * serving.presence()).await;
        // From here on, only the common word of payroll's embedders can make an answer full.
        self.settle(BOTH).await;
        outage.end().unwrap();
    }
}

async fn a_store_is_put_back_to_before_a_leave(owner: &str, restarted: &[&str]) {
    let mut scene = Scene::with_short_leases().await;
    let folder = scene.cluster.store(owner).join("stays");
    scene.until_stored(owner, 2).await;
    let backup = stays_in(&scene.cluster.store(owner), "payroll").await;
    scene.stop(LEAVER).await;
    scene.until_stored(owner, 1).await;

    for part in restarted {
        scene.stop(part).await;
    }
    disk::files(&folder.join("payroll")).unwrap().iter().for_each(|file| fs::remove_file(file).unwrap());
    let store = Store::open(&StoreConfig::folder(&scene.cluster.store(owner))).unwrap();
    StoredStays::read(&store, "payroll").await.unwrap().merge(&backup).await.unwrap();
    scene.until_stored(owner, 2).await;
    restarted.iter().for_each(|part| scene.start(part));
    scene.assert_outlasts_payrolls_store().await;
    scene.until_stored(owner, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leave_outlasts_a_restore_of_the_banks_store() {
    a_store_is_put_back_to_before_a_leave("bank", &["gateway", "coordinator"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leave_outlasts_a_restore_of_the_members_store() {
    a_store_is_put_back_to_before_a_leave("payroll", &["gateway", "payroll-embedder-0"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leave_that_neither_store_took_outlasts_the_nodes_that_heard_it() {
    let mut scene = Scene::with_short_leases().await;
    let mut outages = Vec::new();
    for owner in ["bank", "payroll"] {
        scene.until_stored(owner, 2).await;
        outages.push(StoreOutage::begin(&scene.cluster.store(owner).join("stays")).unwrap());
    }
    scene.stop(LEAVER).await;
    let parts = ["gateway", "coordinator", "payroll-embedder-0"];
    for part in parts {
        scene.kill(part).await;
    }
    outages.into_iter().for_each(|outage| outage.end().unwrap());
    parts.into_iter().for_each(|part| scene.start(part));
    scene.assert_outlasts_payrolls_store().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_embedder_acknowledges_nothing_while_its_store_cannot_show_its_stay() {
    let scene = Scene::up_with(|settings| settings.replicas = 1).await;
    let (store, erased) = (scene.cluster.store("bank"), [scene.world.customer(1)]);
    let intake = local::intake_in(&scene.cluster.dir, "bank").unwrap();
    intake.erase("first", &[scene.world.customer(2)]).await.unwrap();
    assert_eq!(stays_in(&store, "bank").await.tags().unwrap().len(), 1);

    let outage = StoreOutage::begin(&store.join("stays")).unwrap();
    let longer_than_a_reading_holds = std::time::Duration::from_secs(6);
    tokio::time::sleep(longer_than_a_reading_holds).await;
    let outcome = tokio::time::timeout(longer_than_a_reading_holds, intake.erase("second", &erased)).await;
    assert!(!matches!(outcome, Ok(Ok(_))), "its peers may not know of it");
    outage.end().unwrap();
    eventually("it is taken", async || intake.erase("second", &erased).await.is_ok()).await;
}
