//! A node that missed a roll-out catches up before it answers or reports ready.

use charter::Publication;
use client::Status;
use cluster::store::{Store, StoreConfig};
use std::{
    fs::{self, File},
    io::Write,
};

use lab::{
    campaign::disk::{Damage, StoreOutage, files, snapshot},
    relay::Flow,
};
use rustix::process::Signal;

use super::scene::{BOTH, Scene};
use crate::support::eventually;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateways_that_sleep_through_a_roll_out_or_lose_the_ledger_never_serve_the_old_version() {
    let mut scene = Scene::up().await;
    scene.add("bank-gateway-2", "bank-gateway-0").await;
    let (sleeper, deaf) = (scene.wire("bank-gateway-0").await, scene.wire("bank-gateway-1").await);
    scene.settle(&[0, 1, 2]).await;
    let (healthy, stale) = (scene.watch(&[2]), scene.watch(BOTH));

    scene.signal("gateway-0", Signal::STOP);
    sleeper.outgoing[0].set(Flow::Cut, Flow::Cut);
    // The ledger still hears this one, but it does not hear the ledger.
    deaf.outgoing[0].set(Flow::Open, Flow::Cut);
    scene.publish(&["train", "--epochs", "5"]).await;
    assert_eq!(scene.sample(&[2]).await.versions(), [2]);

    // The sleeper wakes to waiting requests, and the ledger cannot tell it what it has missed.
    scene.signal("gateway-0", Signal::CONT);
    for gateway in [scene.nodes("gateway-0"), scene.nodes("gateway-1")].concat() {
        assert!(!gateway.is_ready().await, "{} reports ready", gateway.name);
    }
    scene
        .sample(BOTH)
        .await
        .assert_all(|answer| answer.status == Status::Refused && answer.version.is_none());

    sleeper.heal();
    deaf.heal();
    scene.ready("gateway").await;
    scene.settle(BOTH).await;
    assert_eq!(scene.heard(stale).await.versions(), [1, 2]);
    scene.heard(healthy).await.assert_full();
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_that_return_with_an_old_empty_or_corrupt_disk_catch_up_first() {
    let mut scene = Scene::up().await;
    let returning = [scene.nodes("gateway-0"), scene.nodes("telecom-embedder-0")].concat();
    returning.iter().for_each(|node| snapshot(&node.data_dir).unwrap());
    scene.publish(&["train", "--epochs", "5"]).await;
    assert_eq!(scene.sample(BOTH).await.versions(), [2]);

    for damage in [Damage::Old, Damage::Wiped, Damage::Corrupt] {
        for node in &returning {
            scene.kill(&node.name).await;
            damage.befall(&node.data_dir).unwrap();
        }
        let watch = scene.watch(&[0]);
        returning.iter().for_each(|node| scene.start(&node.name));
        scene.ready("gateway-0").await;
        scene.settle(&[0]).await;
        assert_eq!(scene.heard(watch).await.versions(), [2]);
        scene.in_use("telecom-embedder-0").await;
    }
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_starts_without_the_banks_copy_of_the_ledger_refuses_until_it_has_it() {
    let mut scene = Scene::up().await;
    scene.stop("gateway").await;
    let copies = StoreOutage::begin(&scene.cluster.store("bank").join("ledger")).unwrap();
    // It may have said the same in its last life, if it started before the ledger did.
    let gateway = scene.nodes("gateway-0").remove(0);
    let last_life = gateway.log().len();
    scene.start("gateway-0");
    eventually("the gateway is stuck", async || gateway.log()[last_life..].contains("cannot renew")).await;
    for _ in 0..3 {
        scene.sample(&[0]).await.assert_all(|answer| answer.status == Status::Refused);
        assert!(!gateway.is_ready().await);
    }
    copies.end().unwrap();
    scene.settle(&[0]).await;
    scene.sample(&[0]).await.assert_full();
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_part_of_a_corrupt_bundle_is_served_and_damage_to_a_disk_cannot_reach_one_that_is_loaded() {
    let mut scene = Scene::up().await;
    let [fresh, running] = ["gateway-0", "gateway-1"].map(|name| scene.nodes(name).remove(0));
    let Publication { manifest, heads, .. } = scene.operator.record().await.unwrap().serving.active.unwrap();
    let (contents, folder) = (&manifest.contents, bundle::folder(manifest.contents.run));

    // In place, so that a gateway that had only mapped these files would now read zeros.
    for file in files(&running.data_dir.join("cache")).unwrap() {
        let zeros = vec![0; file.metadata().unwrap().len() as usize];
        File::options().write(true).open(file).unwrap().write_all(&zeros).unwrap();
    }
    let watch = scene.watch(&[1]);

    let mut parts = vec![contents.charter, contents.roster, heads.digest, manifest.alerts];
    let store = Store::open(&StoreConfig::folder(&scene.cluster.store("bank"))).unwrap();
    parts.extend(store.pieces(&folder, manifest.seals[3].embeddings).await.unwrap());
    for part in parts {
        let file = scene.cluster.store("bank").join(&folder).join(part.to_string());
        let intact = fs::read(&file).unwrap();
        let mut altered = intact.clone();
        *altered.last_mut().unwrap() ^= 1;
        fs::write(&file, altered).unwrap();

        scene.stop(&fresh.name).await;
        Damage::Wiped.befall(&fresh.data_dir).unwrap();
        scene.start(&fresh.name);
        let complaint = format!("{part} in the store");
        eventually("the gateway objects", async || fresh.log().contains(&complaint)).await;
        scene
            .sample(&[0])
            .await
            .assert_all(|answer| answer.status == Status::Refused && answer.version.is_none());
        assert!(!fresh.is_ready().await);
        fs::write(&file, intact).unwrap();
    }
    scene.settle(&[0]).await;
    scene.heard(watch).await.assert_full();
    scene.check().await;
}

/// Shifts the wall clock of a process that preloads it by `SHIFT_S` seconds.
const WRONG_CLOCK: &str = "
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += SHIFT_S;
    return failed;
}";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateways_whose_clocks_are_a_year_out_roll_out_like_any_other() {
    const YEAR_S: i64 = 366 * 86_400;
    let mut scene = Scene::up().await;
    scene.stop("gateway").await;
    for (name, shift_s) in [("bank-gateway-0", -YEAR_S), ("bank-gateway-1", YEAR_S)] {
        let preload = scene.preload(name, &format!("#define SHIFT_S {shift_s}{WRONG_CLOCK}"));
        scene.run_under(name, &["env", &preload]);
    }
    scene.start("gateway");
    scene.settle(BOTH).await;
    let year = |node: &local::LocalNode| {
        node.events().last().unwrap()["time"].as_str().unwrap()[..4].parse::<u32>().unwrap()
    };
    let years: Vec<_> = scene.nodes("gateway").iter().map(year).collect();
    assert!(years[1] >= years[0] + 2, "the clocks are not wrong: {years:?}");

    let watch = scene.watch(BOTH);
    scene.publish(&["train", "--epochs", "5"]).await;
    let heard = scene.heard(watch).await;
    heard.assert_full();
    assert_eq!(heard.versions(), [1, 2]);
    scene.check().await;
}
