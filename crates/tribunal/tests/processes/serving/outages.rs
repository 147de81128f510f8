//! Scoring needs only gateways and embedders, for as long as a lease lasts.

use std::{collections::HashMap, fs, os::unix::fs::MetadataExt, path::Path, time::Duration};

use client::Status;
use lab::{
    campaign::disk::StoreOutage,
    proxy::{AilingLedger, Ailment},
};
use rustix::process::Signal;
use servers::{Etcd, S3};

use super::scene::{BOTH, Scene};
use crate::support::{Consortium, assert_fails_naming, eventually, outlast_presence, success, text};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn scoring_rides_out_the_loss_of_coordinators_trainers_and_stores() {
    let mut scene = Scene::up().await;
    // This one leaves the directory, and will find no coordinator to put it back.
    scene.stop("telecom-embedder-0").await;
    let watch = scene.watch(BOTH);
    scene.sample(BOTH).await;
    scene.kill("coordinator").await;
    scene.kill("trainer").await;
    scene.start("telecom-embedder-0");
    scene.in_use("telecom-embedder-0").await;
    scene.stop("telecom-embedder-1").await;

    let store = |node: local::LocalNode| scene.cluster.store(&node.member);
    let stores: Vec<_> = scene.nodes("trainer-0").into_iter().map(store).collect();
    let outages: Vec<_> = stores.iter().map(|store| StoreOutage::begin(store).unwrap()).collect();
    // An embedder reads its store every three seconds, so it takes that long to meet the outage.
    tokio::time::sleep(Duration::from_secs(3)).await;
    outlast_presence().await;
    scene.heard(watch).await.assert_full();
    outages.into_iter().for_each(|outage| outage.end().unwrap());
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_order_that_is_given_while_the_banks_store_is_away_waits_for_it() {
    let consortium = Consortium::under(crate::support::small_world(), &[]).await;
    let first = consortium.train().await.version;
    let operator = consortium.operator();
    let outage = StoreOutage::begin(&consortium.cluster.store("bank")).unwrap();
    let order = tokio::spawn(consortium.command(&["refresh"]));
    // The leader may wait for the store before it takes the order up, so the ledger need show nothing of it yet.
    tokio::time::sleep(Duration::from_secs(3)).await;
    outage.end().unwrap();
    success(order.await.unwrap());
    assert!(operator.record().await.unwrap().serving.version() > Some(first));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn scoring_outlives_the_ledger_by_a_lease_and_returns_with_it() {
    let mut scene = Scene::up().await;
    let watch = scene.watch(BOTH);
    scene.kill("ledger").await;
    outlast_presence().await;
    scene.sample(BOTH).await;
    scene.start("ledger");
    eventually("the ledger is back", async || scene.operator.record().await.is_ok()).await;
    scene.heard(watch).await.assert_full();

    let watch = scene.watch(BOTH);
    scene.signal("ledger", Signal::STOP);
    for gateway in scene.nodes("gateway") {
        eventually("the lease runs out", async || !gateway.is_ready().await).await;
    }
    scene.sample(BOTH).await.assert_all(|answer| answer.status == Status::Refused);
    scene.signal("ledger", Signal::CONT);
    scene.ready("gateway").await;
    scene.sample(BOTH).await.assert_full();
    scene.publish(&["refresh"]).await;
    let heard = scene.heard(watch).await;
    assert_eq!(heard.versions(), [1, 2]);
    assert!(heard.answers().all(|answer| answer.missing.is_empty()), "a hung ledger made a member absent");
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_reads_while_its_writes_hang_but_does_not_write_while_its_reads_fail() {
    let mut consortium = Consortium::without_standbys().await;
    let name = consortium.nodes("ledger").remove(0).name;
    let ledger = AilingLedger::stand_before(&mut consortium.cluster, &name).await.unwrap();
    eventually("the gateway is back", async || ledger.calls().writes >= 3).await;

    // During a switch every request waits for a read, which must not wait for the ledger's disk.
    ledger.suffer(Ailment::WritesHang);
    let overlap = async || {
        let calls = ledger.calls();
        assert!(calls.writes < 20, "its reads take turns with its writes: {calls:?}");
        calls.most_reads_in_a_row >= 3
    };
    eventually("it reads during a write", overlap).await;

    // If it kept renewing a lease that it cannot know to yield, it would hold up a switch for ever.
    ledger.suffer(Ailment::ReadsFail);
    eventually("it has tried again and again", async || ledger.calls().reads >= 25).await;
    assert!(ledger.calls().writes <= 2, "{:?}", ledger.calls());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_keeps_its_lease_on_a_ledger_that_takes_over_a_second_for_every_call() {
    let mut consortium = Consortium::without_standbys().await;
    let (name, gateway) = (consortium.nodes("ledger").remove(0).name, consortium.nodes("gateway").remove(0));
    let ledger = AilingLedger::stand_before(&mut consortium.cluster, &name).await.unwrap();
    eventually("the gateway is back", async || ledger.calls().writes >= 3).await;

    ledger.suffer(Ailment::Slow(Duration::from_millis(1200)));
    eventually("every quick call is over", async || ledger.calls().reads >= 2).await;
    let mut before = f64::MAX;
    eventually("the lease is renewed", async || {
        let Some(seconds) = gateway.metric("tribunal_lease_remaining_seconds").await else { return false };
        assert!(seconds > 0.0, "the lease ran out");
        seconds > std::mem::replace(&mut before, seconds)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rollback_to_a_named_version_waits_for_the_ledger() {
    let mut scene = Scene::up().await;
    scene.publish(&["refresh"]).await;
    scene.kill("ledger").await;
    let rollback = tokio::spawn(scene.command(&["rollback", "--to", "1"]));
    // This starts later and fails, so the rollback has met the outage too.
    assert_fails_naming(scene.command(&["status"]).await, &["ledger"]);
    scene.start("ledger");
    success(rollback.await.unwrap());
}

/// Idle gateways are the last to hear that a switch is over, and hold no lease until they do.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn scoring_outlives_a_ledger_that_stops_the_moment_a_version_is_published() {
    let mut scene = Scene::up().await;
    for _ in 0..3 {
        success(scene.command(&["refresh"]).await);
        scene.signal("ledger", Signal::STOP);
        scene.sample(BOTH).await.assert_full();
        scene.signal("ledger", Signal::CONT);
    }
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn scoring_rides_out_etcd_elections() {
    let (mut etcd, s3) = (Etcd::start().unwrap(), S3::start(&["stores"]).unwrap());
    let mut scene = Scene::up_with(|settings| {
        (settings.ledger, settings.store) = (Some(etcd.config()), Some(s3.config("stores")))
    })
    .await;
    let watch = scene.watch(BOTH);

    let killed = etcd.leader().unwrap();
    etcd.kill(killed);
    scene.publish(&["refresh"]).await;
    etcd.restart(&[killed]).unwrap();

    let paused = etcd.leader().unwrap();
    etcd.pause(paused).unwrap();
    scene.publish(&["train", "--epochs", "5"]).await;
    etcd.resume(paused).unwrap();

    let heard = scene.heard(watch).await;
    heard.assert_full();
    assert_eq!(heard.versions(), [1, 2, 3]);
    scene.check().await;
}

/// Adds a line to `NOTES` for each sync: the file's inode, and how many of its bytes are now safe.
const NOTED_SYNCS: &str = r#"
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int noted(long call, int file) {
    struct stat synced;
    int notes = open(NOTES, O_WRONLY | O_APPEND | O_CREAT, 0600);
    if (!fstat(file, &synced)) dprintf(notes, "%lu %ld\n", synced.st_ino, synced.st_size);
    close(notes);
    return syscall(call, file);
}
int fdatasync(int file) { return noted(SYS_fdatasync, file); }
int fsync(int file) { return noted(SYS_fsync, file); }"#;

#[tokio::test]
async fn a_gateway_that_loses_power_serves_again_from_its_own_disk_alone() {
    let mut consortium = Consortium::without_standbys().await;
    let notes = consortium.cluster.dir.join("syncs");
    let preload =
        consortium.preload("noted-syncs", &format!("#define NOTES {:?}{NOTED_SYNCS}", text(&notes)));
    consortium.stop("gateway").await;
    consortium.run_under("gateway", &["env", &preload]);
    consortium.start("gateway");
    consortium.train().await;
    consortium.ready("gateway").await;
    let customers = consortium.customers();
    let before = consortium.client().score_all(&customers, false).await.unwrap();

    consortium.kill("gateway").await;
    let note = |line: &str| line.split_once(' ').map(|(inode, bytes)| (inode.parse(), bytes.parse()));
    let notes = fs::read_to_string(notes).unwrap();
    let synced = notes.lines().filter_map(note).map(|(inode, bytes)| (inode.unwrap(), bytes.unwrap()));
    let lost = drop_unsynced(&consortium.nodes("gateway")[0].data_dir.join("cache"), &synced.collect());
    assert_eq!(lost, 0, "bytes of the bundle were never synced");
    fs::remove_dir_all(consortium.cluster.store("bank").join("sealed")).unwrap();
    consortium.start("gateway");
    consortium.ready("gateway").await;
    let client = consortium.client();
    eventually("it answers as before", async || client.score_all(&customers, false).await.unwrap() == before)
        .await;
}

/// Cuts each file below `path` to what was synced of it, and returns how many bytes that took.
fn drop_unsynced(path: &Path, synced: &HashMap<u64, u64>) -> u64 {
    let metadata = fs::metadata(path).unwrap();
    if metadata.is_dir() {
        return fs::read_dir(path).unwrap().map(|entry| drop_unsynced(&entry.unwrap().path(), synced)).sum();
    }
    let safe = synced.get(&metadata.ino()).map_or(0, |&bytes| bytes.min(metadata.len()));
    fs::File::options().write(true).open(path).unwrap().set_len(safe).unwrap();
    metadata.len() - safe
}
