//! A silent gateway holds up no erasure and no rollback, and answers from nothing older when it comes back. Here a lease is
//! longer than any test waits, and a gateway that wakes still takes every member for present.

use std::{fs, time::Duration};

use charter::CustomerId;
use client::Client;
use lab::{campaign::disk, relay::Flow};
use rustix::process::Signal;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::sleep,
};

use super::scene::{BOTH, Scene};
use crate::support::{eventually, success};

impl Scene {
    pub(super) async fn that_waits_for_no_timer() -> Self {
        let terms = ["serving.lease_seconds = 600", "serving.presence_ms = 10000"];
        Self::up_with(|settings| settings.amendments.extend(terms.map(String::from))).await
    }

    /// Freezes the first gateway once it has scored this customer, and gives the client whose connection is open to it.
    pub(super) async fn freeze_a_gateway(&self, customer: CustomerId) -> Client {
        let client = Client::new(self.only(&[0])).unwrap();
        eventually("it scores", async || {
            client.score(customer, false).await.is_ok_and(|it| it.risk.is_some())
        })
        .await;
        self.signal("gateway-0", Signal::STOP);
        client
    }

    /// Wakes it to a waiting request, with no ledger to tell it what it has missed.
    pub(super) async fn assert_it_wakes_without_scoring(&self, client: &Client, erased: CustomerId) {
        let gateway = self.nodes("gateway-0").remove(0);
        let earlier = gateway.log().len();
        self.signal("ledger", Signal::STOP);
        let body = serde_json::json!({ "customer_id": erased }).to_string();
        let wake = async {
            sleep(Duration::from_millis(50)).await;
            gateway.signal(Signal::CONT);
        };
        let (reply, ()) = tokio::join!(client.post(0, "/v1/score", body.into()), wake);
        assert!(!reply.as_ref().is_ok_and(|(status, _)| *status == 200), "{reply:?}");
        eventually("a mirror tells it", async || gateway.log()[earlier..].contains("was taken for dead"))
            .await;
        assert_eq!(gateway.metric("tribunal_lease_remaining_seconds").await, Some(0.0));

        self.signal("ledger", Signal::CONT);
        eventually("it has caught up", async || {
            let answer = self.ask(0, erased).await;
            assert!(answer.as_ref().is_none_or(|it| it.risk.is_none()), "{answer:?}");
            answer.is_some_and(|it| it.reason.as_deref() == Some("unknown customer"))
        })
        .await;
    }

    /// The first gateway's whole reply.
    pub(super) async fn get(&self, path: &str) -> String {
        let (token, mut reply) = (&self.cluster.token, String::new());
        let request = format!("GET {path} HTTP/1.0\r\nauthorization: Bearer {token}\r\n\r\n");
        let mut socket = TcpStream::connect(&self.nodes("gateway-0")[0].address).await.unwrap();
        socket.write_all(request.as_bytes()).await.unwrap();
        socket.read_to_string(&mut reply).await.unwrap();
        reply
    }

    pub(super) async fn erase(&self, customer: CustomerId) {
        let erasing = tokio::spawn(self.command(&["erase", customer.as_str()]));
        eventually("the erasure is served", async || erasing.is_finished()).await;
        success(erasing.await.unwrap());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_frozen_gateway_holds_up_no_erasure_and_wakes_without_scoring_whatever_its_mirrors_have_lost() {
    let mut scene = Scene::that_waits_for_no_timer().await;
    for (at, lost) in (1..).zip(["nothing", "the store's list", "their disks"]) {
        let customer = scene.world.customer(at);
        let client = scene.freeze_a_gateway(customer).await;
        scene.erase(customer).await;
        if lost != "nothing" {
            scene.kill("bank-embedder").await;
            match lost {
                "their disks" => scene.wipe("bank-embedder"),
                _ => fs::remove_dir_all(scene.cluster.store("bank").join("dismissed")).unwrap(),
            }
            scene.start("bank-embedder");
            scene.ready("bank-embedder").await;
        }
        scene.assert_it_wakes_without_scoring(&client, customer).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_without_the_ledger_scores_until_a_rollback_needs_its_lease_and_then_believes_no_backup() {
    let mut scene = Scene::that_waits_for_no_timer().await;
    let line = scene.wire("bank-gateway-0").await;
    scene.publish(&["refresh"]).await;
    scene.settle(BOTH).await;
    let (backup, gateway) = (scene.back_up_ledger(), scene.nodes("gateway-0").remove(0));
    line.outgoing[0].set(Flow::Cut, Flow::Cut);
    sleep(Duration::from_secs(4)).await;
    scene.sample(&[0]).await.assert_full();

    let (watch, rolling_back) = (scene.watch(BOTH), tokio::spawn(scene.command(&["rollback"])));
    eventually("the rollback is served", async || rolling_back.is_finished()).await;
    success(rolling_back.await.unwrap());
    scene.archive.preserve().await.unwrap();
    assert_eq!(scene.sample(BOTH).await.versions(), [3]);
    assert!(gateway.log().contains("was taken for dead"));

    scene.kill("coordinator").await;
    scene.put_ledger_back(backup).await;
    line.heal();
    eventually("it refuses the ledger", async || gateway.log().contains("restore-ledger")).await;
    assert_eq!(scene.sample(&[0]).await.versions(), [0; 0]);
    success(scene.command(&["repair", "restore-ledger"]).await);
    scene.start("coordinator");
    scene.settle(BOTH).await;
    scene.heard(watch).await;
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dismissed_gateway_that_hears_nobody_names_no_version_in_replies_that_are_not_logged() {
    let mut scene = Scene::that_waits_for_no_timer().await;
    for away in ["ledger", "bank-embedder"] {
        scene.signal(away, Signal::STOP);
        eventually("it names its version without them", async || {
            scene.get("/v2/models/tribunal").await.contains(r#""versions":["1"]"#)
        })
        .await;
        scene.signal(away, Signal::CONT);
    }
    scene.settle(BOTH).await;
    scene.freeze_a_gateway(scene.world.customer(1)).await;
    scene.publish(&["refresh"]).await;
    assert_eq!(scene.sample(&[1]).await.versions(), [2]);

    ["ledger", "embedder"].into_iter().for_each(|part| scene.signal(part, Signal::STOP));
    scene.signal("gateway-0", Signal::CONT);
    let mut stale = Vec::new();
    for (path, naming) in [
        ("/v2/models/tribunal", r#""versions":["1"]"#),
        ("/v2/models/tribunal/versions/1/ready", "200 OK"),
        ("/v2/models/tribunal/versions/2", "only version 1"),
        ("/console/api/overview", r#""version":1"#),
    ] {
        stale.extend(scene.get(path).await.contains(naming).then_some(path));
    }
    let body = r#"{"inputs": [{"name": "customer_id", "shape": [1], "datatype": "BYTES", "data": ["1"]}]}"#;
    let path = "/v2/models/tribunal/versions/2/infer";
    let (status, _) = scene.client().post(0, path, body.into()).await.unwrap();
    stale.extend((status != 503).then_some(path));
    assert_eq!(stale, [""; 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dismissed_gateway_names_no_version_on_the_word_of_mirrors_whose_disks_and_store_were_put_back() {
    let terms = ["serving.lease_seconds = 600", crate::anchored::ANCHORED];
    let mut scene = Scene::up_with(|settings| settings.amendments.extend(terms.map(String::from))).await;
    let (customer, store) = (scene.world.customer(1), scene.cluster.store("bank"));
    disk::snapshot(&store).unwrap();
    scene.freeze_a_gateway(customer).await;
    scene.erase(customer).await;

    for part in ["coordinator", "gateway-1", "ledger", "embedder"] {
        scene.kill(part).await;
    }
    scene.wipe("bank-embedder");
    fs::rename(&store, store.with_extension("broken")).unwrap();
    fs::rename(store.with_extension("old"), store).unwrap();
    scene.start("bank-embedder");
    scene.signal("gateway-0", Signal::CONT);
    let gateway = scene.nodes("gateway-0").remove(0);
    sleep(Duration::from_secs(3)).await;
    eventually("it has its mirrors", async || gateway.metric("tribunal_decision_mirrors").await == Some(2.0))
        .await;
    for _ in 0..20 {
        let answer = scene.ask(0, customer).await;
        assert!(answer.as_ref().is_none_or(|it| it.version.is_none()), "{answer:?}");
        sleep(Duration::from_millis(100)).await;
    }
    assert!(!scene.get("/v2/models/tribunal").await.contains("200 OK"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_is_not_dismissed_because_one_of_etcds_servers_falls_silent() {
    let etcd = servers::Etcd::start().unwrap();
    let mut scene = Scene::up_with(|settings| settings.ledger = Some(etcd.config())).await;
    let wiring = scene.wire("bank-gateway-0").await;
    scene.settle(BOTH).await;
    for at in 0..9 {
        let line = &wiring.outgoing[at % wiring.outgoing.len()];
        line.set(Flow::Cut, Flow::Cut);
        scene.erase(scene.world.customer(at as u64 + 1)).await;
        line.set(Flow::Open, Flow::Open);
        assert!(!scene.cluster.store("bank").join("dismissed").exists(), "in round {at}");
        sleep(Duration::from_millis(700)).await;
    }
}
