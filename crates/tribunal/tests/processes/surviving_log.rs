//! The decision log outlasts the place of everything else, or moves to another.

use std::fs;

use client::Application;
use cluster::store::StoreConfig;
use lab::campaign::disk;
use rustix::process::Signal;

use crate::{
    open_bugs::{lasts, three_members},
    support::*,
};

impl Consortium {
    /// Returns the version that has decided this application.
    async fn decide_application(&self, id: &str) -> u64 {
        let application =
            Application { application_id: Some(id), ..Application::new(self.world.customer(0), false) };
        let mut version = None;
        eventually("it is decided", async || {
            let answer = self.client().decide(&application).await;
            version = answer.ok().filter(|it| it.risk.is_some()).and_then(|it| it.version);
            version.is_some()
        })
        .await;
        version.unwrap()
    }

    async fn until_the_store_has(&self, id: &str) {
        let has_it =
            async || String::from_utf8_lossy(&self.command(&["decisions"]).await.stdout).contains(id);
        eventually("the store has the decision", has_it).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_version_that_the_surviving_decision_log_names_is_not_used_again_after_a_restore() {
    let places = tempfile::tempdir().unwrap();
    let [stores, log, backups] = ["stores", "log", "backups"].map(|name| places.path().join(name));
    let mut it = Consortium::up_with(three_members(), |settings| {
        settings.replicas = 1;
        settings.amendments.push("serving.lease_seconds = 8".into());
        let decision_log_url = Some(StoreConfig::folder(&log).url);
        settings.store = Some(StoreConfig { decision_log_url, ..StoreConfig::folder(&stores) });
    })
    .await;
    // The bank's backup is the last, so that no member's has seen more of the ledger.
    let mut members = Vec::from_iter(it.nodes("trainer").into_iter().map(|node| node.member));
    members.sort_by_key(|member| member == "bank");
    let train = ["train", "--epochs", "1"];
    success(it.command(&train).await);
    for member in &members {
        success(it.command(&["backup", "--member", member, "--out", text(&backups.join(member))]).await);
    }
    success(it.command(&["train", "--epochs", "2"]).await);
    let logged = it.decide_application("before-the-loss").await;
    assert_eq!(logged, 2);
    it.until_the_store_has("before-the-loss").await;

    it.kill("").await;
    for lost in [stores, it.cluster.dir.join("stores"), it.cluster.dir.join("disks")] {
        fs::remove_dir_all(lost).unwrap();
    }
    for member in &members {
        success(it.command(&["restore", "--member", member, text(&backups.join(member))]).await);
    }
    it.start("");
    let restore = async || it.command(&["repair", "restore-ledger"]).await.status.success();
    eventually("the ledger is restored", restore).await;
    it.until_the_store_has("before-the-loss").await;
    let trained = it.json::<control::operator::Published>(&train).await.version.0;
    assert!(trained > logged, "the log has decisions of another version {trained}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "open bug TO2")]
async fn a_log_that_moves_to_another_device_after_a_crash_has_no_gap() {
    let mut it = Consortium::up_with(three_members(), |settings| {
        // No file is due for an hour, so the decision is only on the two nodes' disks.
        (settings.replicas, settings.limits.log_every_ms) = (1, 3_600_000);
    })
    .await;
    success(it.command(&["train", "--epochs", "1"]).await);
    it.decide_application("before-the-crash").await;
    let (device, keepers) = (tempfile::tempdir().unwrap(), ["bank-gateway-0", "bank-embedder-0"]);
    // Both stand still first, so that neither sends the store its decisions when the other dies.
    keepers.into_iter().for_each(|name| it.signal(name, Signal::STOP));
    for name in keepers {
        it.kill(name).await;
        let (node, log_dir) = (it.nodes(name).remove(0), device.path().join(name));
        edit_config(&node, |config| config.log_dir = Some(log_dir.clone()));
        // This is what `mv` does between two devices.
        for folder in ["decisions", "outbox", "sent"] {
            disk::copy(&node.data_dir.join(folder), &log_dir.join(folder)).unwrap();
            fs::remove_dir_all(node.data_dir.join(folder)).unwrap();
        }
    }
    keepers.into_iter().for_each(|name| it.start(name));
    it.until_the_store_has("before-the-crash").await;
    let has_no_gap = async || {
        let checked = it.command(&["decisions", "--check"]).await;
        !String::from_utf8_lossy(&checked.stdout).contains("unclosed")
    };
    assert!(lasts(has_no_gap).await, "open bug TO2: a stream stays unclosed, though both copies are whole");
}
