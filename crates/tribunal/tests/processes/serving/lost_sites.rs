//! A gateway that is lost together with its site's mirror holds nothing up, and is told so by the store if it comes back.
//! The first gateway and the first mirror are in the north. A lease is longer than any test waits.

use std::{fs, os::unix::fs::symlink, time::Duration};

use control::ledger::keys::{GATEWAYS, gateway_status};
use data::synth;
use rustix::process::Signal;
use tokio::{task::JoinHandle, time::timeout};

use super::scene::{BOTH, Scene};
use crate::{
    anchored::ANCHORED,
    support::{edit_config, eventually, small_world, success},
};

const LONG_LEASE: &str = "serving.lease_seconds = 600";

impl Scene {
    async fn on_two_sites(self) -> Self {
        let scene = self.with_sites().await;
        for gateway in scene.nodes("gateway") {
            scene.key_with_near_mirrors(&gateway.name, 1).await;
        }
        scene
    }

    async fn on_two_sites_under(members: usize, terms: &[&str]) -> Self {
        let (world, terms) =
            (synth::Settings { members, ..small_world() }, terms.iter().map(|&it| it.into()));
        Self::of(world, |settings| settings.amendments.extend(terms)).await.with_sites().await
    }

    async fn with_sites(mut self) -> Self {
        for (at, site) in ["north", "south"].into_iter().enumerate() {
            self.move_to(&format!("bank-embedder-{at}"), site).await;
            self.move_to(&format!("gateway-{at}"), site).await;
        }
        for gateway in self.nodes("gateway") {
            let has_both = async || gateway.metric("tribunal_decision_mirrors").await == Some(2.0);
            eventually("it has both mirrors", has_both).await;
        }
        self.settle(BOTH).await;
        self
    }

    async fn move_to(&mut self, name: &str, site: &str) {
        self.stop(name).await;
        edit_config(&self.nodes(name)[0], |config| config.site = Some(site.into()));
        self.start(name);
        self.ready(name).await;
    }

    /// The key under which this gateway comes to register so many mirrors of its own site.
    async fn key_with_near_mirrors(&self, gateway: &str, count: usize) -> String {
        let (ledger, mut found) = (self.ledger(), None);
        eventually("the gateway has registered its own site's mirrors", async || {
            let mut listed = ledger.list(&format!("{GATEWAYS}{gateway}/")).await.into_iter().flatten();
            found = listed.find(|it| gateway_status(it).near_mirrors.len() == count);
            found.is_some()
        })
        .await;
        found.unwrap().key
    }

    /// Leaves the first gateway with its own site's mirror and the store, for longer than a dismissal would take.
    async fn leave_the_north_to_the_store(&self) {
        let gateway = self.nodes("gateway-0").remove(0);
        self.signal("ledger", Signal::STOP);
        self.signal("bank-embedder-1", Signal::STOP);
        let mut at_first = None;
        eventually("it has been alone for a while", async || {
            let remaining = gateway.metric("tribunal_lease_remaining_seconds").await;
            remaining.is_some_and(|it| it < *at_first.get_or_insert(it) - 4.0)
                && gateway.metric("tribunal_decision_one_site").await == Some(1.0)
        })
        .await;
    }

    /// Whether this call waits for a mirror that cannot be told of a dismissal, rather than ending.
    async fn waits_for_a_mirror<T>(&self, call: &JoinHandle<T>) -> bool {
        let coordinators = self.nodes("coordinator");
        eventually("the call ends, or the leader finds that it must wait", async || {
            call.is_finished()
                || coordinators.iter().any(|it| it.log().contains("one of its mirrors cannot be told"))
        })
        .await;
        !call.is_finished()
    }

    async fn scores_in_the_north(&self) -> bool {
        self.ask(0, self.world.customer(0)).await.is_some_and(|it| it.risk.is_some())
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rollback_and_an_erasure_wait_for_no_lease_after_a_site_is_lost() {
    let mut scene = Scene::that_waits_for_no_timer().await.on_two_sites().await;
    scene.publish(&["refresh"]).await;
    scene.settle(BOTH).await;
    scene.kill("gateway-0").await;
    scene.kill("bank-embedder-0").await;

    let rolling_back = tokio::spawn(scene.command(&["rollback"]));
    eventually("the rollback is served", async || rolling_back.is_finished()).await;
    success(rolling_back.await.unwrap());
    scene.erase(scene.world.customer(1)).await;
    scene.settle(&[1]).await;
    assert_eq!(scene.sample(&[1]).await.versions(), [3]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_frozen_site_holds_up_no_erasure_and_wakes_without_scoring_although_it_hears_only_the_store() {
    let scene = Scene::that_waits_for_no_timer().await.on_two_sites().await;
    let customer = scene.world.customer(1);
    let client = scene.freeze_a_gateway(customer).await;
    scene.signal("bank-embedder-0", Signal::STOP);
    scene.erase(customer).await;

    for away in ["bank-embedder-1", "gateway-1"] {
        scene.signal(away, Signal::STOP);
    }
    scene.signal("bank-embedder-0", Signal::CONT);
    scene.assert_it_wakes_without_scoring(&client, customer).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_silent_gateway_is_waited_for_until_the_other_sites_mirror_has_been_told() {
    let scene = Scene::that_waits_for_no_timer().await.on_two_sites().await;
    let customer = scene.world.customer(1);
    let client = scene.freeze_a_gateway(customer).await;
    scene.signal("bank-embedder-1", Signal::STOP);
    let erasing = tokio::spawn(scene.command(&["erase", customer.as_str()]));
    let coordinators = scene.nodes("coordinator");
    eventually("the leader finds that it must wait", async || {
        coordinators.iter().any(|it| it.log().contains("one of its mirrors cannot be told"))
    })
    .await;
    assert!(!erasing.is_finished(), "the gateway could have answered through that mirror alone");

    scene.signal("bank-embedder-1", Signal::CONT);
    eventually("the erasure is served", async || erasing.is_finished()).await;
    success(erasing.await.unwrap());
    scene.signal("bank-embedder-0", Signal::STOP);
    scene.assert_it_wakes_without_scoring(&client, customer).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_site_that_has_only_the_store_answers_for_as_long_as_it_can_look_there_for_its_dismissal() {
    let scene = Scene::that_waits_for_no_timer().await.on_two_sites().await;
    scene.leave_the_north_to_the_store().await;
    let gateway = scene.nodes("gateway-0").remove(0);
    eventually("it is ready", async || gateway.is_ready().await).await;
    eventually("it scores", async || scene.scores_in_the_north().await).await;
    let names_a_version = async || scene.get("/v2/models/tribunal").await.contains(r#""versions":["1"]"#);
    eventually("it names its version", names_a_version).await;

    // A link to itself fails every read below it, and no put of a spare.
    let notes = scene.cluster.store("bank").join("dismissed-keys");
    fs::remove_dir_all(&notes).ok();
    symlink(&notes, &notes).unwrap();
    assert!(!scene.scores_in_the_north().await);
    assert!(!names_a_version().await);
    fs::remove_file(&notes).unwrap();
    eventually("it scores again", async || scene.scores_in_the_north().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_stores_word_is_not_enough_without_two_members_since_it_may_have_been_put_back() {
    let scene = Scene::up_with(|settings| settings.amendments.push(LONG_LEASE.into())).await;
    let scene = scene.on_two_sites().await;
    for member in ["retailer", "telecom"] {
        scene.kill(member).await;
    }
    let lacks_both = async || {
        let answer = scene.ask(0, scene.world.customer(0)).await;
        answer.is_some_and(|it| it.version.is_some() && it.missing.len() == 2)
    };
    eventually("it names its version without them", lacks_both).await;

    scene.leave_the_north_to_the_store().await;
    let answer = scene.ask(0, scene.world.customer(0)).await;
    assert!(answer.as_ref().is_none_or(|it| it.version.is_none()), "{answer:?}");
    assert!(!scene.get("/v2/models/tribunal").await.contains("200 OK"));
    scene.signal("bank-embedder-1", Signal::CONT);
    eventually("the other site's word is enough, with no ledger", lacks_both).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_takes_a_new_key_when_its_own_sites_mirror_moves_to_the_other() {
    let mut scene = Scene::that_waits_for_no_timer().await.on_two_sites().await;
    let before = scene.key_with_near_mirrors("bank-gateway-0", 1).await;
    scene.move_to("bank-embedder-0", "south").await;
    eventually("it has another key", async || {
        scene.key_with_near_mirrors("bank-gateway-0", 0).await != before
    })
    .await;
    scene.settle(BOTH).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn among_three_members_an_erasure_waits_until_a_frozen_sites_own_mirror_has_been_told() {
    let scene = Scene::on_two_sites_under(3, &[LONG_LEASE, "serving.presence_ms = 10000"]).await;
    let customer = scene.world.customer(1);
    let client = scene.freeze_a_gateway(customer).await;
    scene.signal("bank-embedder-0", Signal::STOP);
    let erasing = tokio::spawn(scene.command(&["erase", customer.as_str()]));
    assert!(scene.waits_for_a_mirror(&erasing).await, "a store that is put back would undo the erasure");

    scene.signal("bank-embedder-0", Signal::CONT);
    eventually("the erasure is served", async || erasing.is_finished()).await;
    success(erasing.await.unwrap());
    scene.assert_it_wakes_without_scoring(&client, customer).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn anchored_answers_without_two_members_outlast_a_restart_of_the_ledger_and_the_other_sites_mirror() {
    let mut scene = Scene::on_two_sites_under(5, &[LONG_LEASE, ANCHORED]).await;
    for member in ["retailer", "telecom"] {
        scene.kill(member).await;
    }
    let lacks_both = async |scene: &Scene| {
        let answer = scene.ask(0, scene.world.customer(0)).await;
        answer.is_some_and(|it| it.risk.is_some() && it.missing.len() == 2)
    };
    eventually("it answers without them", async || lacks_both(&scene).await).await;
    scene.leave_the_north_to_the_store().await;
    eventually("its own site's mirror is enough", async || lacks_both(&scene).await).await;

    for part in ["ledger", "bank-embedder-1"] {
        scene.kill(part).await;
    }
    let gateway = scene.nodes("gateway-0").remove(0);
    let remaining = async || gateway.metric("tribunal_lease_remaining_seconds").await;
    let before = remaining().await;
    ["ledger", "bank-embedder-1"].into_iter().for_each(|part| scene.start(part));
    eventually("it has the ledger and both mirrors again", async || {
        remaining().await > before && gateway.metric("tribunal_decision_mirrors").await == Some(2.0)
    })
    .await;
    eventually("it still answers", async || lacks_both(&scene).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unheard_site_may_have_got_a_member_back_so_only_a_full_gateway_relieves_it() {
    let scene = Scene::up_with(|settings| settings.amendments.push(LONG_LEASE.into())).await;
    let mut scene = scene.on_two_sites().await;
    scene.kill("telecom").await;
    let ledger = scene.ledger();
    eventually("both gateways have registered that they lack it", async || {
        let listed = ledger.list(GATEWAYS).await.unwrap_or_default();
        listed.iter().map(|it| gateway_status(it).fullness.0).eq([4, 4])
    })
    .await;
    ["gateway-0", "bank-embedder-0"].into_iter().for_each(|part| scene.signal(part, Signal::STOP));
    let mut erasing = tokio::spawn(scene.command(&["erase", scene.world.customer(1).as_str()]));
    assert!(timeout(Duration::from_secs(12), &mut erasing).await.is_err(), "the north was dismissed");

    scene.start("telecom");
    eventually("the erasure is served", async || erasing.is_finished()).await;
    success(erasing.await.unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "open bug X90")]
async fn an_erasure_waits_for_no_lease_after_a_site_is_lost_under_the_anchored_layer() {
    let scene = Scene::on_two_sites_under(5, &[LONG_LEASE, ANCHORED]).await;
    scene.kill("gateway-0").await;
    scene.kill("bank-embedder-0").await;
    let erasing = tokio::spawn(scene.command(&["erase", scene.world.customer(1).as_str()]));
    let waits = scene.waits_for_a_mirror(&erasing).await;
    erasing.abort();
    assert!(!waits, "open bug X90: the lost site's mirror must be told");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "open bug VS4")]
async fn scoring_outlasts_a_mirror_that_moves_to_the_other_site_while_the_ledger_is_away() {
    let mut scene = Scene::that_waits_for_no_timer().await.on_two_sites().await;
    let gateway = scene.nodes("gateway-0").remove(0);
    let mirrors = async || gateway.metric("tribunal_decision_mirrors").await;
    scene.signal("ledger", Signal::STOP);
    scene.kill("bank-embedder-0").await;
    eventually("it has lost its own site's mirror", async || mirrors().await == Some(1.0)).await;
    edit_config(&scene.nodes("bank-embedder-0")[0], |config| config.site = Some("south".into()));
    scene.start("bank-embedder-0");
    eventually("it has met the mirror again", async || mirrors().await == Some(2.0)).await;
    for _ in 0..50 {
        assert!(scene.scores_in_the_north().await, "open bug VS4: a new key needs the ledger");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
