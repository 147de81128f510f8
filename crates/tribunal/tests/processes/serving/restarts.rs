//! Planned restarts, and a ledger that fails in a switch, cost nobody a lease. Here a lease is longer than any test waits.

use charter::Role;
use cluster::{config::RoleConfig, identity::Peer, ledger::LedgerConfig, net, store::Store};
use commit::{Phase, overlay::Head, rollout::votes::Begun};
use control::{
    ledger::{
        keys::{self, RECORD},
        mirror,
    },
    voters::{self, Connection},
};
use lab::relay::{Flow, Relay};
use rustix::process::Signal;

use super::{
    restores::{StalledSwitch, stall_a_switch},
    scene::{BOTH, Scene},
};
use crate::support::{config_of, edit_config, eventually, success};

impl Scene {
    async fn with_the_longest_leases() -> Self {
        Self::up_with(|settings| settings.amendments.push("serving.lease_seconds = 600".into())).await
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_erasure_is_served_after_each_of_the_hubs_nodes_has_restarted_in_turn() {
    let mut scene = Scene::with_the_longest_leases().await;
    for (at, part) in (1..).zip(["gateway-0", "gateway-1", "ledger", "coordinator-0", "coordinator-1"]) {
        scene.stop(part).await;
        scene.start(part);
        scene.ready(part).await;
        let erasing = tokio::spawn(scene.command(&["erase", scene.world.customer(at).as_str()]));
        eventually("the erasure is served", async || erasing.is_finished()).await;
        success(erasing.await.unwrap());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_is_back_after_a_crash_ends_its_old_lease_and_no_other() {
    let mut scene = Scene::with_the_longest_leases().await;
    let ledger = scene.ledger();
    let registered = async || {
        Vec::from_iter(ledger.list(keys::GATEWAYS).await.unwrap_or_default().into_iter().map(|it| it.key))
    };
    let mut before = Vec::new();
    while before.len() < 2 {
        before = registered().await;
    }
    scene.kill("gateway").await;
    scene.start("gateway-0");
    eventually(
        "its new lease has replaced the old",
        async || matches!(&registered().await[..], [own, other] if *own != before[0] && *other == before[1]),
    )
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_is_told_to_stop_goes_on_answering_while_the_other_is_starting() {
    let mut scene = Scene::up().await;
    scene.stop("gateway-0").await;
    scene.wipe("gateway-0");
    let run = scene.operator.record().await.unwrap().serving.active.unwrap().manifest.contents.run;
    let bundle = scene.cluster.store("bank").join(bundle::folder(run));
    let outage = lab::campaign::disk::StoreOutage::begin(&bundle).unwrap();
    scene.start("gateway-0");
    let ledger = scene.ledger();
    eventually("it has registered", async || ledger.list(keys::GATEWAYS).await.is_ok_and(|it| it.len() == 2))
        .await;

    let stopping = scene.nodes("gateway-1").remove(0);
    stopping.signal(Signal::TERM);
    eventually("it is not ready", async || stopping.metric("tribunal_ready").await == Some(0.0)).await;
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    scene.sample(&[1]).await.assert_full();
    outage.end().unwrap();
    scene.settle(&[0]).await;
    eventually("it has stopped", async || stopping.running().is_none()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_finds_the_yields_in_a_restarted_ledger_waits_for_a_forgotten_lease_while_scoring_goes_on()
 {
    let mut scene = Scene::with_the_longest_leases().await;
    // It keeps its lease on version 1, and the ledger forgets it.
    scene.add("bank-gateway-2", "bank-gateway-0").await;
    let forgotten = scene.nodes("gateway-2").remove(0);
    let line =
        Relay::start(([127, 0, 0, 1], 0).into(), scene.nodes("ledger")[0].address.parse().unwrap()).unwrap();
    scene.stop("gateway-2").await;
    edit_config(&forgotten, |config| match &mut config.role {
        RoleConfig::Gateway(gateway) => gateway.ledger = LedgerConfig::embedded(line.address()),
        _ => unreachable!(),
    });
    scene.start("gateway-2");
    scene.settle(&[2]).await;
    eventually("it has a lease", async || {
        forgotten.metric("tribunal_lease_remaining_seconds").await > Some(500.0)
    })
    .await;
    line.set(Flow::Cut, Flow::Cut);
    let ledger = scene.ledger();
    eventually("the ledger has forgotten it", async || {
        let mut entries = ledger.list(&format!("{}bank-gateway-2", keys::GATEWAYS)).await.unwrap();
        let Some(entry) = entries.pop() else { return true };
        ledger.delete(&entry.key, &[]).await.unwrap();
        false
    })
    .await;

    die_in(Phase::Yielded, &scene, true).await;
    scene.kill("ledger").await;
    ["ledger", "coordinator"].into_iter().for_each(|part| scene.start(part));
    eventually("the leader waits", async || {
        let pulse = keys::read::<keys::Pulse>(&ledger, keys::PULSE).await.ok().and_then(|(it, _)| it?.pause);
        pulse.is_some_and(|it| it.reason.contains("may have forgotten a gateway's lease"))
    })
    .await;
    scene.settle(BOTH).await;
    let heard = scene.sample(&[0, 1, 2]).await;
    heard.assert_full();
    assert_eq!(heard.versions(), [1]);
}

/// Leaves the ledger as a leader does that dies just after it has written this phase, with or without the copy in the bank's store.
async fn die_in(phase: Phase, scene: &Scene, is_copied: bool) {
    let (ledger, StalledSwitch { copies, .. }) = (scene.ledger(), stall_a_switch(scene, &["refresh"]).await);
    scene.kill("coordinator").await;
    copies.end().unwrap();
    let (mut record, revision) = keys::record(&ledger).await.unwrap();
    record.enter(phase);
    record.sequence += 1;
    if is_copied {
        mirror::write(&bank_store(scene), &record).await.unwrap();
    }
    ledger.put(RECORD, cluster::wire::json(&record), &[(RECORD, revision)]).await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_restarts_after_every_coordinator_died_in_a_switch_answers() {
    let mut scene = Scene::with_the_longest_leases().await;
    die_in(Phase::Decided, &scene, true).await;
    let watch = scene.watch(BOTH);
    scene.kill("gateway-0").await;
    scene.start("gateway-0");
    scene.settle(&[0]).await;
    assert_eq!(scene.sample(BOTH).await.versions(), [2]);

    scene.start("coordinator");
    assert_eq!(scene.publish(&["rollback"]).await.version.0, 3);
    scene.heard(watch).await;
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_finishes_a_switch_after_the_whole_hub_has_crashed_first_copies_the_decision() {
    let mut scene = Scene::with_the_longest_leases().await;
    die_in(Phase::Decided, &scene, false).await;
    // No gateway can finish the switch before the ledger has restarted.
    let copies =
        lab::campaign::disk::StoreOutage::begin(&scene.cluster.store("bank").join("ledger")).unwrap();
    for part in ["gateway", "ledger", "bank-embedder"] {
        scene.kill(part).await;
    }
    copies.end().unwrap();
    let store = bank_store(&scene);
    assert_eq!(mirror::newest(&store).await.unwrap().phase(), Some(Phase::Announced));
    ["ledger", "bank-embedder", "gateway"].into_iter().for_each(|part| scene.start(part));
    eventually("it is finished", async || scene.operator.record().await.is_ok_and(|it| !it.is_switching()))
        .await;
    assert!(mirror::all(&store).await.unwrap().iter().any(|it| it.phase() == Some(Phase::Decided)));
    scene.settle(BOTH).await;
    assert_eq!(scene.sample(BOTH).await.versions(), [2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_crash_of_the_ledger_in_a_switch_costs_no_lease_while_one_of_the_banks_embedders_is_down() {
    for (phase, version) in [(Phase::Yielded, 1), (Phase::Decided, 2)] {
        let mut scene = Scene::with_the_longest_leases().await;
        die_in(phase, &scene, true).await;
        scene.kill("ledger").await;
        scene.kill("bank-embedder-1").await;
        ["ledger", "coordinator"].into_iter().for_each(|part| scene.start(part));
        for &gateway in BOTH {
            eventually("the gateway answers", async || {
                let answer = scene.ask(gateway, scene.world.customer(0)).await;
                answer.is_some_and(|it| it.status.is_full() && it.version == Some(version))
            })
            .await;
        }
    }
}

/// A frozen ledger stands in for an election, during which etcd answers no read.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_election_in_the_ledger_during_a_switch_costs_no_answer() {
    /// Above any sequence number that a leader has reached.
    const RESTATED: u64 = 1 << 20;
    let mut scene = Scene::with_the_longest_leases().await;
    let StalledSwitch { copies, .. } = stall_a_switch(&scene, &["refresh"]).await;
    scene.kill("coordinator").await;
    copies.end().unwrap();
    let (ledger, store) = (scene.ledger(), bank_store(&scene));
    let (mut record, _) = keys::record(&ledger).await.unwrap();
    let watch = scene.watch(BOTH);
    for (sequence, phase) in (RESTATED..).zip([Phase::Switching, Phase::Yielded, Phase::Decided]) {
        scene.signal("ledger", Signal::CONT);
        record.enter(phase);
        record.sequence = sequence;
        ledger.put(RECORD, cluster::wire::json(&record), &[]).await.unwrap();
        mirror::write(&store, &record).await.unwrap();
        eventually("both gateways have read it", async || {
            let entries = ledger.list(keys::GATEWAYS).await.unwrap_or_default();
            let has_yielded = |entry| keys::gateway_status(entry).registration.yielded_at == Some(sequence);
            entries.len() == BOTH.len() && entries.iter().all(has_yielded)
        })
        .await;
        scene.signal("ledger", Signal::STOP);
        let state = format!("/proc/{}/status", scene.nodes("ledger")[0].running().unwrap().as_raw_nonzero());
        eventually("it has frozen", async || std::fs::read_to_string(&state).unwrap().contains("(stopped)"))
            .await;
        assert_eq!(scene.sample(BOTH).await.versions(), [1], "{phase:?}");
    }

    // The leader's last act is to close one of the two votes.
    let begun = Begun::of(&record, Head::default(), scene.operator.charter.serving.lease()).unwrap();
    let (charter, leader) = config_of(&scene.nodes("coordinator")[0]).identity.load().unwrap();
    let voter = &begun.voters[0];
    let line =
        net::channel(&leader, &voter.address, Peer { member: charter.bank(), role: Role::Embedder }).unwrap();
    voters::ask(Connection::new(line), voter.token, Some(&begun)).await.unwrap();
    eventually("a gateway has switched", async || {
        scene.ask(0, scene.world.customer(0)).await.is_some_and(|it| it.version == Some(2))
    })
    .await;
    assert_eq!(scene.sample(BOTH).await.versions(), [2]);

    scene.signal("ledger", Signal::CONT);
    eventually("it is finished", async || scene.operator.record().await.is_ok_and(|it| !it.is_switching()))
        .await;
    scene.archive.preserve().await.unwrap();
    scene.heard(watch).await.assert_full();
    scene.check().await;
}

fn bank_store(scene: &Scene) -> Store {
    Store::open(&scene.cluster.operator_config().unwrap().store).unwrap()
}
