//! One member floods the bank, or the bank floods a member. Scoring and training go on, what the victim
//! spends stays bounded, and the flooder alone is named.

use std::time::{Duration, Instant};

use cluster::{config::RoleConfig, ledger::Ledger, quota::MAX_ADDRESSES};
use control::ledger::{
    directory::{Directory, Nodes},
    keys::HEARTBEATS,
};
use lab::flood::{Attack, Flood, GreedyBank};
use serde_json::Value;
use servers::Etcd;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::*;

/// How long each flood is watched, at the least.
const WATCH: Duration = Duration::from_secs(3);
const MAX_GROWTH_BYTES: f64 = 100e6;

fn directory(consortium: &Consortium) -> Directory {
    let (operator, gateway) =
        (consortium.cluster.operator_config().unwrap(), identity(consortium, "gateway"));
    let ledger = Ledger::connect(&operator.ledger, &gateway).unwrap().patient(PATIENCE);
    Directory { ledger, charter: gateway.charter().clone() }
}

/// Floods the coordinator with the telecom's keys, until `status` names it for `resource`, if there is one.
async fn withstands(consortium: &mut Consortium, attack: Attack, resource: impl Into<Option<&str>>) {
    let resource = resource.into();
    consortium.flooder = Some("telecom");
    let [from, coordinator] = ["telecom-embedder", "coordinator"].map(|it| consortium.nodes(it).remove(0));
    let directory = directory(consortium);
    let memory = async || coordinator.metric("process_anonymous_memory_bytes").await.unwrap();
    let (answers, memory_before) = (consortium.answers().await, memory().await);
    let (lines_before, began) = (coordinator.events().len(), Instant::now());

    let _flood = Flood::start(attack, &from, &coordinator).unwrap();
    eventually(&format!("{attack:?} is named for {resource:?}"), async || {
        let listings = directory.listings().await.unwrap();
        let listed = listings.iter().filter(|it| it.peer == from.identity().unwrap().peer()).count();
        assert!(listed <= MAX_ADDRESSES, "{attack:?}: the telecom has {listed} entries");
        let growth = memory().await - memory_before;
        assert!(growth < MAX_GROWTH_BYTES, "{attack:?}: the coordinator has grown by {growth} bytes");
        assert!(consortium.answers().await == answers, "{attack:?}: the answers have changed");

        let status: Value = consortium.json(&["status"]).await;
        let breaches = status["quota_breaches"].as_array().cloned().unwrap_or_default();
        assert!(breaches.iter().all(|breach| breach["member"] == "telecom"), "{breaches:?}");
        began.elapsed() > WATCH
            && resource.is_none_or(|it| breaches.iter().any(|breach| breach["resource"] == it))
    })
    .await;

    let lines = coordinator.events().len() - lines_before;
    assert!(lines as u64 <= 250 + 10 * began.elapsed().as_secs(), "{attack:?}: {lines} lines were logged");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ten_thousand_enlist_calls_disturb_nobody_and_the_member_is_named_everywhere() {
    let mut consortium = serving(|_| ()).await;
    withstands(&mut consortium, Attack::Enlist, "calls_per_second").await;

    let [from, coordinator] = ["telecom-embedder", "coordinator"].map(|it| consortium.nodes(it).remove(0));
    assert!(success(consortium.command(&["status"]).await).contains("telecom has exceeded its quota"));
    assert!(coordinator.events().iter().any(|event| event["fields"]["member"] == "telecom"));
    for (member, breached) in [("telecom", true), ("insurer", false)] {
        let metric =
            format!(r#"tribunal_quota_breaches_total{{member="{member}",resource="calls_per_second"}}"#);
        assert_eq!(coordinator.metric(&metric).await.unwrap() > 0.0, breached, "{member}");
    }

    // The other members' shares are whole: their nodes come and go, and a run finishes.
    let _flood = Flood::start(Attack::Enlist, &from, &coordinator).unwrap();
    consortium.kill("insurer").await;
    consortium.start("insurer");
    consortium.ready("insurer").await;
    consortium.train().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_members_list_of_addresses_stays_within_its_cap_on_etcd() {
    let mut etcd = None;
    let mut consortium = Consortium::up_with(small_world(), |settings| {
        settings.ledger = Some(etcd.insert(Etcd::start().unwrap()).config());
    })
    .await;
    consortium.train().await;
    let (from, standby) = (&consortium.nodes("telecom-embedder")[1], &consortium.nodes("coordinator")[1]);
    let _at_the_other_coordinator = Flood::start(Attack::Enlist, from, standby).unwrap();
    withstands(&mut consortium, Attack::Enlist, "addresses").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn messages_left_one_byte_short_take_no_memory() {
    withstands(&mut serving(|_| ()).await, Attack::HalfSent, "message_bytes").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_other_flood_is_bounded_and_named() {
    let mut consortium = serving(|_| ()).await;
    for (attack, resource) in [
        (Attack::Replies, "reply_bytes_per_second"),
        (Attack::Churn, "address_changes"),
        (Attack::Connections, "connections"),
        (Attack::Frames, "bytes_per_second"),
        (Attack::Handshakes, "handshakes"),
    ] {
        withstands(&mut consortium, attack, resource).await;
    }
    withstands(&mut consortium, Attack::Sockets, None).await;
}

/// The leader always has a line open to one embedder of each member, on which it expects embeddings.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_embedder_that_pads_its_replies_to_the_coordinator_is_slowed_and_named() {
    let mut consortium = serving(|_| ()).await;
    consortium.flooder = Some("telecom");
    let [from, coordinator] = ["telecom-embedder", "coordinator"].map(|it| consortium.nodes(it).remove(0));
    consortium.kill("telecom-embedder").await;
    let _flood = Flood::start(Attack::Padding, &from, &coordinator).unwrap();
    let breaches = r#"tribunal_quota_breaches_total{member="telecom",resource="reply_bytes_per_second"}"#;
    eventually("the coordinator names it", async || coordinator.metric(breaches).await > Some(0.0)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_trainer_that_pads_its_replies_during_a_run_is_slowed_and_named() {
    let mut consortium = serving(|_| ()).await;
    consortium.flooder = Some("telecom");
    let [from, coordinator] = ["telecom-trainer", "coordinator"].map(|it| consortium.nodes(it).remove(0));
    consortium.kill("telecom-trainer").await;
    let flood = Flood::start(Attack::Padding, &from, &coordinator).unwrap();
    let run = tokio::spawn(consortium.command(&["refresh"]));
    let breaches = r#"tribunal_quota_breaches_total{member="telecom",resource="reply_bytes_per_second"}"#;
    eventually("the coordinator names it", async || coordinator.metric(breaches).await > Some(0.0)).await;
    drop(flood);
    consortium.start("telecom-trainer");
    success(run.await.unwrap());
}

#[tokio::test]
async fn strangers_cannot_fill_a_log() {
    let consortium = Consortium::without_standbys().await;
    let (coordinator, began) = (consortium.nodes("coordinator").remove(0), Instant::now());
    for _ in 0..2000 {
        let mut stream = TcpStream::connect(&coordinator.address).await.unwrap();
        stream.write_all(b"this is not TLS").await.unwrap();
        stream.read_to_end(&mut Vec::new()).await.ok();
    }
    let lines = coordinator.log().matches("turned away").count() as u64;
    assert!((1..=205 + 5 * began.elapsed().as_secs()).contains(&lines), "{lines} lines");
    assert!(coordinator.metric("tribunal_log_lines_dropped_total").await > Some(0.0));
}

#[tokio::test]
async fn a_trainer_takes_in_one_input_at_a_time() {
    let consortium = Consortium::without_standbys().await;
    let [coordinator, trainer] = ["coordinator", "telecom-trainer"].map(|it| consortium.nodes(it).remove(0));
    let memory = async || trainer.metric("process_anonymous_memory_bytes").await.unwrap();
    let (before, began) = (memory().await, Instant::now());

    let bank = GreedyBank::begin(&coordinator, &trainer).await.unwrap();
    let _calls = bank.supply_without_finishing(30, 16);
    eventually("the trainer has taken in an input", async || {
        let growth = memory().await - before;
        assert!(growth < 2.0 * MAX_GROWTH_BYTES, "the trainer has grown by {growth} bytes");
        growth > 16e6 && began.elapsed() > WATCH
    })
    .await;
}

#[tokio::test]
async fn the_bank_cannot_fill_a_members_store() {
    let mut consortium = Consortium::without_standbys().await;
    consortium.flooder = Some("bank");
    let [coordinator, trainer] = ["coordinator", "telecom-trainer"].map(|it| consortium.nodes(it).remove(0));
    edit_config(&trainer, |config| {
        let RoleConfig::Trainer(trainer) = &mut config.role else { unreachable!() };
        trainer.store_quota_gb = 0.0205;
    });

    // Neither a restart nor a new term gives the bank a fresh quota.
    let mut stored = 0;
    for _ in 0..2 {
        consortium.kill("telecom-trainer").await;
        consortium.start("telecom-trainer");
        consortium.ready("telecom-trainer").await;
        let bank = GreedyBank::begin(&coordinator, &trainer).await.unwrap();
        let refusal = loop {
            match bank.supply(vec![stored; 1_000_000]).await {
                Ok(()) => stored += 1,
                Err(refusal) => break refusal,
            }
            assert!(stored <= 20, "the store has taken {stored} MB");
        };
        assert!(refusal.message().contains("bank has exceeded its quota of store space"), "{refusal}");
        assert!(refusal.message().contains("store_quota_gb") && stored == 20, "{stored} MB: {refusal}");
    }

    // The space comes back when runs are retired, and then an honest run fits.
    GreedyBank::begin(&coordinator, &trainer).await.unwrap().retire().await.unwrap();
    consortium.train().await;
}

#[tokio::test]
async fn the_bank_cannot_fill_a_trainers_disk_by_freeing_the_store_through_another() {
    let mut consortium = Consortium::up_with(small_world(), |_| ()).await;
    consortium.flooder = Some("bank");
    let (coordinator, trainers) =
        (consortium.nodes("coordinator").remove(0), consortium.nodes("telecom-trainer"));
    edit_config(&trainers[0], |config| {
        let RoleConfig::Trainer(trainer) = &mut config.role else { unreachable!() };
        trainer.store_quota_gb = 0.003;
    });
    consortium.kill("telecom-trainer").await;
    consortium.start("telecom-trainer");
    consortium.ready("telecom-trainer").await;

    // It all happens in one term of one run.
    let bank = GreedyBank::begin(&coordinator, &trainers[0]).await.unwrap();
    for number in 0..10 {
        bank.supply(vec![number; 1_000_000]).await.unwrap();
        GreedyBank::begin(&coordinator, &trainers[1]).await.unwrap().retire().await.unwrap();
    }
    let config: cluster::config::NodeConfig = cluster::config::read(&trainers[0].config).unwrap();
    let copies = std::fs::read_dir(config.data_dir.join("cache/scratch/0/inputs")).unwrap().count();
    assert!(copies <= 4, "{copies} MB");
}

#[tokio::test]
async fn a_gateway_keeps_pinging_an_embedder_that_made_up_addresses_have_displaced() {
    let consortium = serving(|_| ()).await;
    let (directory, answers) = (directory(&consortium), consortium.answers().await);
    consortium.kill("coordinator").await;
    let made_up: Nodes = (0..MAX_ADDRESSES).map(|n| (format!("127.0.1.{n}:1"), String::new())).collect();
    let telecom = identity(&consortium, "telecom-embedder").peer();
    directory.update(telecom, |nodes| nodes.clone_from(&made_up)).await.unwrap();
    for _ in 0..2 {
        outlast_presence().await;
    }
    assert!(consortium.answers().await == answers);
}

/// Adds a byte to `FILE` for each name under `.invalid` that it is asked for, and never answers.
const SILENT_RESOLVER: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <string.h>
#include <unistd.h>
typedef int Resolver(const char *, const char *, const void *, void *);
int getaddrinfo(const char *name, const char *service, const void *hints, void *found) {
    if (name && strstr(name, ".invalid")) {
        write(open(FILE, O_WRONLY | O_APPEND | O_CREAT, 0600), ".", 1);
        for (;;) pause();
    }
    return ((Resolver *)dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints, found);
}"#;

/// A look-up cannot be cancelled, and its thread comes from the pool that also reads the store and
/// looks up the other members' names.
#[tokio::test]
async fn names_that_never_resolve_take_only_a_few_of_a_gateways_threads() {
    let mut consortium = serving(|_| ()).await;
    let (directory, file) = (directory(&consortium), consortium.cluster.dir.join("look-ups"));
    let preload = consortium.preload("resolver", &format!("#define FILE {:?}{SILENT_RESOLVER}", text(&file)));
    consortium.kill("gateway").await;
    consortium.run_under("gateway", &["env", &preload]);
    consortium.start("gateway");
    consortium.ready("gateway").await;

    let names = || (1..MAX_ADDRESSES).map(|n| (format!("embedder-{n}.invalid:1"), String::new()));
    let telecom = identity(&consortium, "telecom-embedder").peer();
    directory.update(telecom, |nodes| nodes.extend(names())).await.unwrap();
    let stuck = || std::fs::read(&file).unwrap_or_default().len();
    eventually("every name is looked up", async || stuck() >= names().count()).await;
    // The gateway dials each of them again every two seconds.
    tokio::time::sleep(2 * WATCH).await;
    assert!(stuck() <= MAX_ADDRESSES, "the telecom holds {} threads", stuck());
    assert!(consortium.answers().await.iter().all(|answer| answer.status.is_full()));
}

#[tokio::test]
async fn a_node_whose_date_is_wrong_reports_its_breaches_while_it_lives() {
    let consortium = Consortium::without_standbys().await;
    let (ledger, key) = (consortium.ledger(), format!("{HEARTBEATS}coordinator/in-1970"));
    let beat = cluster::wire::json(&serde_json::json!({
        "name": "in-1970",
        "at_unix_ms": 0,
        "news": {"coordinator": {"trainers": [], "complete": false}},
        "breaches": [{"member": "telecom", "resource": "time", "count": 1, "seconds_ago": 3}],
    }));
    let is_named = async || consortium.status().await.quota_breaches.iter().any(|it| it.node == "in-1970");
    let beating = async {
        loop {
            ledger.put(&key, beat.clone(), &[]).await.ok();
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! {
        () = eventually("its breach is named", is_named) => {}
        () = beating => {}
    }
    eventually("its last heartbeat ages", async || !is_named().await).await;
}

#[tokio::test]
async fn the_console_keeps_its_status_when_a_node_with_old_breaches_is_dead() {
    let consortium = Consortium::without_standbys().await;
    let (ledger, key) = (consortium.ledger(), format!("{HEARTBEATS}coordinator/in-1970"));
    let beat = cluster::wire::json(&serde_json::json!({
        "name": "in-1970",
        "at_unix_ms": 0,
        "news": {"coordinator": {"trainers": [], "complete": false}},
        "breaches": [{"member": "telecom", "resource": "time", "count": 1, "seconds_ago": 3}],
    }));
    let (gateway, token) = (consortium.nodes("gateway").remove(0), &consortium.cluster.token);
    // There is no answer if the overview has no status.
    let is_named = async || {
        let request = format!("GET /console/api/overview HTTP/1.0\r\nauthorization: Bearer {token}\r\n\r\n");
        let (mut socket, mut reply) = (TcpStream::connect(&gateway.address).await.ok()?, String::new());
        socket.write_all(request.as_bytes()).await.ok()?;
        socket.read_to_string(&mut reply).await.ok()?;
        let overview: Value = serde_json::from_str(reply.split_once("\r\n\r\n")?.1).ok()?;
        Some(overview["status"]["quota_breaches"].as_array()?.iter().any(|it| it["node"] == "in-1970"))
    };
    let beating = async {
        loop {
            ledger.put(&key, beat.clone(), &[]).await.ok();
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! {
        () = eventually("its breach is named", async || is_named().await == Some(true)) => {}
        () = beating => {}
    }
    eventually("there is a status without it", async || is_named().await == Some(false)).await;
}
