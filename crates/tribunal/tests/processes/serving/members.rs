//! A whole member is away, or lies. Its part is missing, and no answer is wrong.

use std::time::{Duration, Instant};

use charter::{Digest, Role, SignedVersion, Version};
use client::{Answer, Status};
use cluster::{
    net,
    wire::{PresenceRequest, embedder_client::EmbedderClient},
};
use lab::{
    liar::{Liar, Lie},
    relay::Flow,
};
use rustix::process::Signal;
use tokio::time::sleep;

use super::scene::{BOTH, Scene};
use crate::support::{PRESENCE, outlast_presence};

const TOO_LATE: Duration = PRESENCE.saturating_add(Duration::from_millis(500));

fn lacks(answer: &Answer, status: Status, members: &[&str]) -> bool {
    answer.status == status && answer.missing == members
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_member_away_degrades_answers_and_two_refuse_them_until_they_return() {
    let mut scene = Scene::up().await;
    scene.kill("telecom-embedder-1").await;
    let telecom = scene.wire("telecom-embedder-0").await;
    scene.settle(BOTH).await;
    let degraded = |answer: &Answer| lacks(answer, Status::Degraded, &["telecom"]);

    let throughout = scene.watch(BOTH);

    telecom.set(Flow::Open, Flow::Delayed(TOO_LATE));
    // By then the late replies are coming in.
    sleep(TOO_LATE).await;
    scene.sample(BOTH).await.assert_all(degraded);
    telecom.cut();
    scene.sample(BOTH).await.assert_all(degraded);
    scene.signal("insurer-embedder", Signal::STOP);
    outlast_presence().await;
    scene.sample(BOTH).await.assert_all(|answer| lacks(answer, Status::Refused, &["insurer", "telecom"]));

    telecom.heal();
    scene.signal("insurer-embedder", Signal::CONT);
    scene.settle(BOTH).await;
    scene.sample(BOTH).await.assert_full();
    scene.heard(throughout).await;
    scene.check().await;
}

/// The liar encodes its replies of 16 MB on this test's threads, and the clients must still find one free.
#[tokio::test(flavor = "multi_thread", worker_threads = 16)]
async fn a_lying_embedder_can_make_its_own_member_missing_and_nothing_else() {
    let mut scene = Scene::up().await;
    // Its bloated replies exceed its quota.
    scene.flooder = Some("telecom");
    let liar = Liar::stand_before(&mut scene.cluster, "telecom-embedder-0").await.unwrap();
    scene.in_use("telecom-embedder-0").await;
    let lies = [Lie::Disowning, Lie::Garbled, Lie::Bloated, Lie::Late(TOO_LATE), Lie::Ahead];
    // Being ahead counts against an embedder only once the gateway has read the ledger again.
    let takes_effect = |lie| sleep(if lie == Lie::Ahead { 3 * PRESENCE } else { TOO_LATE });

    for lie in lies {
        let watch = scene.watch(BOTH);
        liar.tell(Some(lie));
        takes_effect(lie).await;
        scene.heard(watch).await.assert_full();
    }

    // With no honest sibling, the member is missing.
    scene.kill("telecom-embedder-1").await;
    for lie in lies {
        liar.tell(None);
        scene.settle(BOTH).await;
        liar.tell(Some(lie));
        takes_effect(lie).await;
        scene.sample(BOTH).await.assert_all(|answer| lacks(answer, Status::Degraded, &["telecom"]));
    }
    liar.tell(None);
    scene.settle(BOTH).await;
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_stands_by_no_version_that_it_has_not_signed() {
    let scene = Scene::up().await;
    let embedder = scene.nodes("telecom-embedder-0").remove(0);
    let (caller, peer) =
        (scene.nodes("gateway-0")[0].identity().unwrap(), embedder.identity().unwrap().peer());
    assert_eq!(caller.peer().role, Role::Gateway);
    let mut client = EmbedderClient::new(net::channel(&caller, &embedder.address, peer).unwrap());

    let signed: Vec<_> =
        scene.operator.record().await.unwrap().serving.active.unwrap().signed_versions().collect();
    let own = &signed[peer.member.index()];
    for forged in [
        SignedVersion { version: Version(2), ..own.clone() },
        SignedVersion { manifest: Digest::default(), ..own.clone() },
        signed[caller.peer().member.index()].clone(),
    ] {
        let reply = client
            .ping(PresenceRequest { versions: vec![own.into(), (&forged).into()], ..Default::default() })
            .await;
        assert_eq!(reply.unwrap().into_inner().stands_by, [true, false]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn applications_cause_no_call_to_a_member() {
    let scene = Scene::up().await;
    let (embedder, client) = (scene.nodes("telecom-embedder-0").remove(0), scene.client());
    let pings = async || embedder.metric("tribunal_embedder_pings_total").await.unwrap();
    let (began, before) = (Instant::now(), pings().await);
    for customer in scene.customers().into_iter().take(1000) {
        assert!(client.score(customer, false).await.unwrap().status.is_full());
    }
    // Under these tests' charter, each of two gateways pings ten times a second.
    let (calls, due) = (pings().await - before, 2.0 * (10.0 * began.elapsed().as_secs_f64() + 3.0));
    assert!(calls <= due, "{calls} calls, where at most {due} were due");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_was_paused_does_not_take_its_own_silence_for_the_members() {
    let mut scene = Scene::up().await;
    let watch = scene.watch(&[0]);
    for _ in 0..2 {
        scene.signal("gateway-0", Signal::STOP);
        outlast_presence().await;
        scene.signal("gateway-0", Signal::CONT);
        scene.settle(&[0]).await;
    }
    // Those that waited longest may be refused as late.
    scene.heard(watch).await.assert_all(|answer| answer.missing.is_empty());

    // A pause excuses no member that is really away.
    scene.signal("gateway-0", Signal::STOP);
    scene.lose("telecom").await;
    let watch = scene.watch(&[0]);
    scene.signal("gateway-0", Signal::CONT);
    scene.heard(watch).await.assert_all(|answer| !answer.status.is_full());
    scene.check().await;
}
