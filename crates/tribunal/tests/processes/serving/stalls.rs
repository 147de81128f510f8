//! No recovery may cost more service than the fault that it answers.

use std::{fs, time::Duration};

use commit::{rollout::dismissal::Fullness, view::Service};
use control::ledger::keys::{GATEWAYS, gateway_status};
use data::synth;
use lab::relay::Flow;
use local::Records;
use rustix::process::Signal;
use tokio::time::{sleep, timeout};

use super::{
    hung_stores::HANG,
    restores::stall_a_switch,
    scene::{BOTH, Scene},
};
use crate::{
    anchored::ANCHORED,
    open_bugs::three_members,
    support::{eventually, success, text},
};

pub const LONG_LEASE: &str = "serving.lease_seconds = 600";
/// So that a busy machine makes no member missing.
const LONG_PRESENCE: &str = "serving.presence_ms = 10000";
const LONG_ENOUGH_FOR_A_DISMISSAL: Duration = Duration::from_secs(4);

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
    pub(super) async fn under_terms(world: synth::Settings, replicas: usize, terms: &[&str]) -> Self {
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

    /// Returns once this member has acknowledged a changed row for the second customer.
    pub(super) async fn hand_in_a_row(&self, member: &str) {
        let (file, pair) =
            (self.cluster.dir.join("row.parquet"), (self.world.customer(1), self.world.customer(2)));
        Records::read(&self.file(member))
            .unwrap()
            .borrowed([pair].into_iter())
            .unwrap()
            .write(&file)
            .unwrap();
        let intake = local::intake_in(&self.cluster.dir, member).unwrap();
        let send = async || intake.update("row", fs::read(&file).unwrap().into()).await.is_ok();
        eventually("the row is acknowledged", send).await;
    }

    /// The first gateway's answer for a customer, once it lacks just these members.
    async fn answer_without(&self, missing: &[&str], customer: u64) -> client::Answer {
        let mut answer = None;
        eventually(&format!("it answers without {missing:?}"), async || {
            answer = self.ask(0, self.world.customer(customer)).await;
            answer.as_ref().is_some_and(|it| it.risk.is_some() && it.missing == missing)
        })
        .await;
        answer.unwrap()
    }

    async fn until_the_metric_has_risen(&self, gateway: &str, metric: &str) {
        let gateway = self.nodes(gateway).remove(0);
        eventually(&format!("{metric} rises"), async || gateway.metric(metric).await > Some(0.0)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn scoring_outlasts_a_folder_that_hangs_between_an_entrys_put_and_the_gateways_read() {
    let mut scene = Scene::under_terms(three_members(), 1, &[LONG_LEASE]).await;
    let (preload, hung) = (scene.preload("hang", HANG), scene.cluster.dir.join("hung"));
    let below = format!("BELOW={}", text(&scene.cluster.store("bank").join("overlay")));
    scene.restart_under("gateway", &["env", &preload, &below, &format!("HUNG={}", text(&hung))]).await;
    scene.settle(&[0]).await;

    // Only the gateway's calls hang, which is as if the coordinator's last one had just got through.
    // The embedder holds an entry for 5 s, which a starved gateway may miss, so there are several tries.
    for donor in 2..7 {
        fs::write(&hung, "").unwrap();
        let pair = [(scene.world.customer(1), scene.world.customer(donor))];
        let mut update = std::pin::pin!(super::revisions::update(&scene, "telecom", &pair));
        if let Ok(revision) = timeout(scene.operator.charter.serving.staleness() / 2, &mut update).await {
            return assert!(scene.answer_without(&[], 1).await.revision >= Some(revision));
        }
        fs::remove_file(&hung).unwrap();
        update.await;
    }
    panic!("the gateway waits for the folder, and would refuse everybody once the entry was overdue");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_only_gateway_that_can_answer_is_not_dismissed() {
    let mut scene = Scene::under_terms(three_members(), 2, &[LONG_LEASE, LONG_PRESENCE]).await;
    let line = scene.wire("bank-gateway-0").await;
    let others = scene.nodes("embedder").into_iter().filter(|it| it.member != "bank");
    let ports = String::from_iter(others.map(|it| format!(",{},", it.address.rsplit(':').next().unwrap())));
    let preload = scene.preload("unreachable", UNREACHABLE);
    scene.restart_under("gateway-1", &["env", &preload, &format!("PORTS={ports}")]).await;
    let ledger = scene.ledger();
    eventually("both gateways are ready, and only one has all the members", async || {
        let gateways = ledger.list(GATEWAYS).await.into_iter().flatten().map(|it| gateway_status(&it));
        let ready = gateways.filter(|it| it.service == Service::Serving);
        ready.map(|it| (it.lacking.len(), it.fullness)).eq([(0, Fullness(3)), (2, Fullness::NO_ANSWERS)])
    })
    .await;

    line.outgoing[0].set(Flow::Cut, Flow::Cut);
    scene.hand_in_a_row("telecom").await;
    scene.until_the_metric_has_risen("gateway-1", "tribunal_revision").await;
    sleep(LONG_ENOUGH_FOR_A_DISMISSAL).await;
    assert!(!scene.cluster.store("bank").join("dismissed").exists());
    scene.answer_without(&[], 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn anchored_answers_outlast_an_embedders_restart_in_an_outage_of_the_ledger() {
    let world = synth::Settings { members: 5, ..three_members() };
    let mut scene = Scene::under_terms(world, 2, &[LONG_LEASE, ANCHORED]).await;
    let (away, gateway) = (["retailer", "telecom"], scene.nodes("gateway-0").remove(0));
    let has_both_mirrors = async || gateway.metric("tribunal_decision_mirrors").await == Some(2.0);
    eventually("it has both mirrors", has_both_mirrors).await;
    for member in away {
        scene.kill(member).await;
    }
    scene.answer_without(&away, 0).await;

    scene.signal("ledger", Signal::STOP);
    sleep(LONG_ENOUGH_FOR_A_DISMISSAL).await;
    scene.kill("bank-embedder-0").await;
    scene.start("bank-embedder-0");
    scene.in_use("bank-embedder-0").await;
    scene.answer_without(&away, 0).await;
    scene.signal("ledger", Signal::CONT);
    eventually("the ledger is back", async || scene.operator.record().await.is_ok()).await;
    scene.answer_without(&away, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn scoring_outlasts_a_ledger_that_fails_in_a_switch_while_one_of_the_banks_embedders_is_down() {
    let scene = Scene::under_terms(three_members(), 2, &[LONG_LEASE]).await;
    scene.kill("bank-embedder-0").await;
    scene.settle(BOTH).await;
    let switch = stall_a_switch(&scene, &["rollback", "--to", "1"]).await;
    scene.signal("ledger", Signal::STOP);
    let state = format!("/proc/{}/status", scene.nodes("ledger")[0].running().unwrap().as_raw_nonzero());
    eventually("it has frozen", async || fs::read_to_string(&state).unwrap().contains("(stopped)")).await;
    scene.settle(BOTH).await;

    scene.signal("ledger", Signal::CONT);
    switch.copies.end().unwrap();
    eventually("the switch ends", async || {
        scene.ask(0, scene.world.customer(0)).await.is_some_and(|it| it.version == Some(2))
    })
    .await;
}

/// There is no standby, since a slow machine could give that the lead.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_lost_call_to_the_leaders_folder_holds_up_no_erasure() {
    /// A folder gives up on a call after five minutes in any case.
    const BEFORE_IT_GIVES_UP: Duration = Duration::from_mins(4);
    let mut scene = Scene::under_terms(three_members(), 1, &[]).await;
    let (preload, doom) = (scene.preload("lost-call", LOST_CALL), scene.cluster.dir.join("doom"));
    scene.restart_under("coordinator", &["env", &preload, &format!("DOOM={}", text(&doom))]).await;
    success(scene.command(&["erase", scene.world.customer(1).as_str()]).await);

    fs::write(&doom, "").unwrap();
    let erasing = timeout(BEFORE_IT_GIVES_UP, scene.command(&["erase", scene.world.customer(2).as_str()]));
    success(erasing.await.expect("the leader waits for that call"));
    assert!(!doom.exists(), "no call was lost");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restoring_only_the_ledger_keeps_the_served_updates_of_a_member_that_is_away() {
    let mut scene = Scene::under_terms(three_members(), 1, &[]).await;
    let customer = scene.world.customer(1);
    super::revisions::update(&scene, "telecom", &[(customer, scene.world.customer(2))]).await;
    let served = scene.operator.head().await.unwrap();
    scene.kill("telecom-embedder").await;
    let before = scene.answer_without(&["telecom"], 1).await;

    scene.kill("ledger").await;
    fs::remove_file(scene.cluster.store("ledger.redb")).unwrap();
    scene.start("ledger");
    eventually("the ledger answers", async || scene.operator.record().await.is_ok()).await;
    success(scene.command(&["repair", "restore-ledger"]).await);
    let leap = scene.operator.record().await.unwrap().leap.unwrap().revision;
    let intake = local::intake_in(&scene.cluster.dir, "bank").unwrap();
    let erased = [scene.world.customer(3)];
    eventually("an erasure is acknowledged", async || intake.erase("erasure", &erased).await.is_ok()).await;
    eventually("the revisions have leapt", async || {
        scene.ask(0, customer).await.is_some_and(|it| it.revision > Some(leap.0))
    })
    .await;

    let after = scene.answer_without(&["telecom"], 1).await;
    assert_eq!((after.risk, after.risk_bounds), (before.risk, before.risk_bounds));
    assert_eq!(scene.operator.head().await.unwrap().summary.firsts, served.summary.firsts);
}
