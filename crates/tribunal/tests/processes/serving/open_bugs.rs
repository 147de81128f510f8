//! Open bugs that stop scoring, or hold an erasure up. Most have a lease that is longer than any test waits.

use std::{fs, time::Duration};

use charter::CustomerId;
use commit::view::Service;
use control::ledger::keys::{GATEWAYS, gateway_status};
use data::synth;
use lab::relay::Flow;
use local::{Lifetime, Records};
use rustix::process::Signal;
use tokio::time::{sleep, timeout};

use super::{
    hung_stores::HANG,
    restores::stall_a_switch,
    scene::{BOTH, Scene},
};
use crate::{
    anchored::ANCHORED,
    open_bugs::{SOON, lasts, three_members},
    support::{edit_config, eventually, success, text},
};

const LONG_LEASE: &str = "serving.lease_seconds = 600";

/// No connection can be made to a port that `PORTS` has between commas.
const UNREACHABLE: &str = r#"
    #define _GNU_SOURCE
    #include <errno.h>
    #include <netinet/in.h>
    #include <stdio.h>
    #include <stdlib.h>
    #include <string.h>
    #include <sys/syscall.h>
    #include <unistd.h>

    int connect(int socket, const struct sockaddr *to, socklen_t length) {
        char port[8];
        snprintf(port, sizeof port, ",%d,", ntohs(((const struct sockaddr_in *)to)->sin_port));
        if (to->sa_family == AF_INET && strstr(getenv("PORTS"), port)) return errno = EHOSTUNREACH, -1;
        return syscall(SYS_connect, socket, to, length);
    }
"#;

/// Once the file `DOOM` exists, the next put of an entry takes it away, and never returns from syncing its folder.
const LOST_CALL: &str = r#"
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <stdlib.h>
    #include <string.h>
    #include <unistd.h>

    int open64(const char *path, int flags, int mode) {
        const char *folder = strstr(path, "/overlay/entries");
        if (folder && !strcmp(folder, "/overlay/entries") && !unlink(getenv("DOOM")))
            for (;;) pause();
        return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
    }
"#;

impl Scene {
    async fn under_terms(world: synth::Settings, replicas: usize, terms: &[&str]) -> Self {
        Self::of(world, |settings| {
            settings.replicas = replicas;
            settings.amendments.extend(terms.iter().map(|&term| term.to_owned()));
        })
        .await
    }

    async fn restart_under(&mut self, part: &str, wrapper: &[&str]) {
        self.stop(part).await;
        self.run_under(part, wrapper);
        self.start(part);
        self.ready(part).await;
    }

    /// Whether any of these gateways scores the first customer, whom no test changes.
    async fn is_scoring(&self, gateways: &[usize]) -> bool {
        for &gateway in gateways {
            if self.ask(gateway, self.world.customer(0)).await.is_some_and(|it| it.risk.is_some()) {
                return true;
            }
        }
        false
    }

    /// Returns once the telecom has acknowledged a changed row.
    async fn hand_in_a_row(&self) {
        let (file, pair) =
            (self.cluster.dir.join("row.parquet"), (self.world.customer(1), self.world.customer(2)));
        Records::read(&self.file("telecom"))
            .unwrap()
            .borrowed([pair].into_iter())
            .unwrap()
            .write(&file)
            .unwrap();
        let intake = local::intake_in(&self.cluster.dir, "telecom").unwrap();
        let send = async || intake.update("row", fs::read(&file).unwrap().into()).await.is_ok();
        eventually("the row is acknowledged", send).await;
    }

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
#[should_panic(expected = "open bug TN1")]
async fn scoring_outlasts_a_folder_that_hangs_between_an_entrys_put_and_the_gateways_read() {
    let mut scene = Scene::under_terms(three_members(), 1, &["serving.lease_seconds = 8"]).await;
    let (preload, hung) = (scene.preload("hang", HANG), scene.cluster.dir.join("hung"));
    let below = format!("BELOW={}", text(&scene.cluster.store("bank").join("overlay")));
    scene.restart_under("gateway", &["env", &preload, &below, &format!("HUNG={}", text(&hung))]).await;
    scene.settle(&[0]).await;

    // Only the gateway's calls hang, which is as if the coordinator's last one had just got through.
    fs::write(hung, "").unwrap();
    scene.hand_in_a_row().await;
    let goes_on = lasts(async || scene.is_scoring(&[0]).await).await;
    assert!(goes_on, "open bug TN1: it refuses a customer whom no update has touched");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "open bug X83")]
async fn the_only_gateway_that_can_answer_is_not_dismissed() {
    let mut scene = Scene::under_terms(three_members(), 2, &[LONG_LEASE]).await;
    let line = scene.wire("bank-gateway-0").await;
    let others = scene.nodes("embedder").into_iter().filter(|it| it.member != "bank");
    let ports = String::from_iter(others.map(|it| format!(",{},", it.address.rsplit(':').next().unwrap())));
    let preload = scene.preload("unreachable", UNREACHABLE);
    scene.restart_under("gateway-1", &["env", &preload, &format!("PORTS={ports}")]).await;
    let ledger = scene.ledger();
    eventually("the second gateway has started, and lacks two members", async || {
        let mut gateways = ledger.list(GATEWAYS).await.into_iter().flatten().map(|it| gateway_status(&it));
        gateways.any(|it| it.lacking.len() == 2 && it.service != Service::Starting)
    })
    .await;
    scene.settle(&[0]).await;

    line.outgoing[0].set(Flow::Cut, Flow::Cut);
    scene.hand_in_a_row().await;
    let goes_on = lasts(async || scene.is_scoring(BOTH).await).await;
    assert!(goes_on, "open bug X83: no gateway answers, though the first had most of its lease left");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "open bug X85")]
async fn anchored_answers_outlast_an_embedders_restart_in_an_outage_of_the_ledger() {
    let world = synth::Settings { members: 5, ..three_members() };
    let mut scene = Scene::under_terms(world, 2, &[LONG_LEASE, ANCHORED]).await;
    scene.kill("retailer").await;
    scene.kill("telecom").await;
    let lacks_two = |it: client::Answer| it.risk.is_some() && it.missing.len() == 2;
    let customer = scene.world.customer(0);
    eventually("it answers without them", async || scene.ask(0, customer).await.is_some_and(lacks_two)).await;

    scene.signal("ledger", Signal::STOP);
    let long_enough_for_a_dismissal = Duration::from_secs(2);
    sleep(long_enough_for_a_dismissal).await;
    scene.stop("bank-embedder-0").await;
    scene.start("bank-embedder-0");
    scene.in_use("bank-embedder-0").await;
    scene.signal("ledger", Signal::CONT);
    eventually("the ledger is back", async || scene.operator.record().await.is_ok()).await;
    let goes_on = lasts(async || scene.is_scoring(&[0]).await).await;
    assert!(goes_on, "open bug X85: it refuses, though the ledger and the embedder are back");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "open bug X86")]
async fn scoring_outlasts_a_ledger_that_fails_in_a_switch_while_one_of_the_banks_embedders_is_down() {
    let scene = Scene::under_terms(three_members(), 2, &[LONG_LEASE]).await;
    scene.kill("bank-embedder-0").await;
    scene.settle(BOTH).await;
    let _switch = stall_a_switch(&scene, &["rollback", "--to", "1"]).await;
    scene.signal("ledger", Signal::STOP);
    let goes_on = lasts(async || scene.is_scoring(BOTH).await).await;
    assert!(goes_on, "open bug X86: no gateway answers without the ledger");
}

/// There is no standby, since a slow machine could give that the lead.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "open bug X87")]
async fn one_lost_call_to_the_leaders_folder_holds_up_no_erasure() {
    let mut scene = Scene::under_terms(three_members(), 1, &[]).await;
    let (preload, doom) = (scene.preload("lost-call", LOST_CALL), scene.cluster.dir.join("doom"));
    scene.restart_under("coordinator", &["env", &preload, &format!("DOOM={}", text(&doom))]).await;
    success(scene.command(&["erase", scene.world.customer(1).as_str()]).await);

    fs::write(&doom, "").unwrap();
    let position = scene.hand_in_an_erasure(scene.world.customer(2)).await;
    eventually("a call is lost", async || !doom.exists()).await;
    assert!(scene.is_soon_reported_served(position).await, "open bug X87: the leader waits for that call");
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
#[should_panic(expected = "open bug X90")]
async fn an_erasure_waits_for_no_lease_after_a_site_is_lost() {
    let mut scene = Scene::under_terms(three_members(), 2, &[LONG_LEASE]).await;
    let nodes_on = |site: usize| [format!("bank-embedder-{site}"), format!("gateway-{site}")];
    for (at, site) in ["north", "south"].into_iter().enumerate() {
        for name in nodes_on(at) {
            scene.stop(&name).await;
            edit_config(&scene.nodes(&name)[0], |config| config.site = Some(site.into()));
            scene.start(&name);
            scene.ready(&name).await;
        }
    }
    scene.settle(BOTH).await;

    for name in nodes_on(1) {
        scene.kill(&name).await;
    }
    let customer = scene.world.customer(1);
    let position = scene.hand_in_an_erasure(customer).await;
    scene.until_unknown(0, customer).await;
    assert!(scene.is_soon_reported_served(position).await, "open bug X90: it is served, and not reported so");
}
