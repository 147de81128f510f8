//! A rollback while a member's store never answers.

use std::{fs, path::PathBuf, time::Duration};

use charter::CustomerId;
use data::synth;
use tokio::time::{MissedTickBehavior, interval};

use super::{revisions::update, scene::Scene};
use crate::support::{eventually, small_world, text};

/// Opening anything below `BELOW` waits for as long as the file `HUNG` exists.
pub const HANG: &str = r#"
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <stdlib.h>
    #include <string.h>
    #include <unistd.h>

    static void hang(const char *path) {
        while (strstr(path, getenv("BELOW")) && !access(getenv("HUNG"), F_OK)) usleep(10000);
    }

    void *opendir(const char *path) {
        hang(path);
        return ((void *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
    }

    int open64(const char *path, int flags, int mode) {
        hang(path);
        return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
    }
"#;

/// Far longer than an embedder needs to stand by a version.
const GRACE: Duration = Duration::from_secs(8);
const ROUNDS: u32 = 160;

/// Returns the file that ends the hang, a customer whom the telecom has updated, and one whom the bank has added.
async fn roll_back_beside_a_hung_store() -> (Scene, PathBuf, [CustomerId; 2]) {
    let world = synth::Settings { members: 3, ..small_world() };
    let mut scene = Scene::of(world, |settings| settings.replicas = 1).await;
    scene.publish(&["train", "--epochs", "1"]).await;
    let (preload, hung) = (scene.preload("hang", HANG), scene.cluster.dir.join("hung"));
    let store = format!("BELOW={}", text(&scene.cluster.store("telecom")));
    scene.stop("telecom-").await;
    scene.run_under("telecom-", &["env", &preload, &store, &format!("HUNG={}", text(&hung))]);
    scene.start("telecom-");
    scene.ready("telecom-").await;
    scene.settle(&[0]).await;
    let known = local::Records::read(&scene.file("telecom")).unwrap().customers().unwrap();
    update(&scene, "telecom", &[(known[1], known[2])]).await;
    let added = "added".parse().unwrap();
    update(&scene, "bank", &[(added, scene.world.customer(0))]).await;
    // Its log has the earlier process's lines too.
    let is_ready = async || {
        let log = fs::read_to_string(scene.cluster.dir.join("nodes/telecom-embedder-0.log")).unwrap();
        log.rsplit("starting").next().unwrap().contains("ready for a rollback to version 1")
    };
    eventually("the embedder has loaded the earlier version", is_ready).await;

    fs::write(&hung, "").unwrap();
    assert_eq!(scene.publish(&["rollback", "--to", "1"]).await.version.0, 3);
    let customers = [scene.world.customer(0), known[1]];
    assert!(are_soon_full(&scene, &customers).await, "the member is missing after the rollback");
    (scene, hung, [known[1], added])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_whose_store_hangs_is_present_after_a_rollback() {
    let (mut scene, hung, [updated, added]) = roll_back_beside_a_hung_store().await;
    let without_the_store = full_risk(&scene, updated).await;
    fs::remove_file(hung).unwrap();
    full_risk(&scene, added).await;
    scene.publish(&["rollback", "--to", "1"]).await;
    assert_eq!(full_risk(&scene, updated).await, without_the_store);
}

/// A limit (K32). Each addition must be noted in the store before the bank hears of the member's row.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_whose_store_hangs_is_missing_for_added_customers_after_a_rollback() {
    let (scene, hung, [_, added]) = roll_back_beside_a_hung_store().await;
    let is_present = are_soon_full(&scene, &[added]).await;
    let lacks_only_it = |it: client::Answer| it.risk.is_some() && it.missing == ["telecom"];
    eventually("the answer is degraded", async || scene.ask(0, added).await.is_some_and(lacks_only_it)).await;
    fs::remove_file(hung).unwrap();
    // So nothing but its store has kept the member away.
    full_risk(&scene, added).await;
    assert!(!is_present, "the member has given a row that its store has not noted");
}

/// Whether that takes no more than the [`GRACE`]. It is counted in rounds, in each of which the nodes concerned must
/// answer, so a starved machine or a stalled disk uses up only one.
async fn are_soon_full(scene: &Scene, customers: &[CustomerId]) -> bool {
    let (mut rounds, mut left) = (interval(GRACE / ROUNDS), customers);
    rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
    for _ in 0..ROUNDS {
        rounds.tick().await;
        for node in [scene.nodes("telecom-embedder"), scene.nodes("coordinator")].concat() {
            node.metric("any").await;
        }
        while scene.ask(0, left[0]).await.is_some_and(|it| it.status.is_full()) {
            left = &left[1..];
            if left.is_empty() {
                return true;
            }
        }
    }
    false
}

async fn full_risk(scene: &Scene, customer: CustomerId) -> Option<f64> {
    let mut risk = None;
    eventually("the answer is full", async || {
        risk = scene.ask(0, customer).await.filter(|it| it.status.is_full()).and_then(|it| it.risk);
        risk.is_some()
    })
    .await;
    risk
}
