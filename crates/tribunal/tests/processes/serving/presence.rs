//! Faults under the presence limit and the deadline that we ship, which the other tests relax.
//!
//! On a busy machine a healthy member can really be late for these. So the tests say what must never be
//! answered, and what must be answered in the end.

use std::time::Duration;

use charter::ServingTerms;
use client::{Action, Answer, Status};
use cluster::config::Limits;
use lab::{
    patrol::Patrol,
    relay::{Bottleneck, Flow, Wiring},
};
use rustix::process::Signal;
use tokio::time::sleep;

use super::scene::{BOTH, Scene};
use crate::support::eventually;

const GRACE: Duration = Duration::from_secs(2);

async fn as_shipped() -> Scene {
    Scene::up_with(|settings| {
        settings.amendments = vec![format!("policy.absence_grace_seconds = {}", GRACE.as_secs())];
        settings.limits.deadline_ms = Limits::default().deadline_ms;
    })
    .await
}

async fn wire_all(scene: &mut Scene, part: &str) -> Vec<Wiring> {
    let mut wirings = Vec::new();
    for node in scene.nodes(part) {
        wirings.push(scene.wire(&node.name).await);
    }
    wirings
}

/// Asks until one answer is as `expected`. All must be as `allowed`.
async fn ask_until(scene: &mut Scene, expected: impl Fn(&Answer) -> bool, allowed: impl Fn(&Answer) -> bool) {
    eventually("an answer is as expected", async || {
        let heard = scene.sample(BOTH).await;
        assert_eq!(heard.answers().find(|answer| !allowed(answer)), None);
        heard.answers().any(&expected)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slow_member_runs_out_of_grace_and_a_gateway_that_hears_nobody_says_so() {
    let (mut scene, limit) = (as_shipped().await, ServingTerms::default().presence());
    let telecom = wire_all(&mut scene, "telecom-embedder").await;
    let insurer = wire_all(&mut scene, "insurer-embedder").await;
    scene.settle(BOTH).await;
    let lacks_telecom = |answer: &Answer| answer.status == Status::Degraded && answer.missing == ["telecom"];

    telecom.iter().for_each(|line| line.set(Flow::Open, Flow::Delayed(Duration::from_millis(350))));
    sleep(limit + GRACE).await;
    ask_until(&mut scene, lacks_telecom, |it| !it.status.is_full() && it.action == Action::Refer).await;

    insurer.iter().for_each(Wiring::cut);
    sleep(limit).await;
    ask_until(&mut scene, |it| it.missing == ["insurer", "telecom"], |it| it.status == Status::Refused).await;

    scene.signal("embedder", Signal::STOP);
    ask_until(&mut scene, |it| it.missing.len() == 5, |it| it.status == Status::Refused).await;

    scene.signal("embedder", Signal::CONT);
    insurer.iter().for_each(Wiring::heal);
    ask_until(&mut scene, lacks_telecom, |it| !it.status.is_full() && it.action == Action::Refer).await;
    telecom.iter().for_each(Wiring::heal);
    scene.settle(BOTH).await;
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_whose_link_is_congested_refuses_and_does_not_blame_the_members() {
    let mut scene = as_shipped().await;
    scene.stop("gateway-1").await;
    let (embedders, gateway) = (wire_all(&mut scene, "embedder").await, scene.wire("bank-gateway-0").await);
    scene.settle(&[0]).await;

    // Its pings take a third of this link, and the answers to these requests would take all of it twice over.
    let link = Bottleneck::new(250_000);
    gateway.incoming.squeeze(None, Some(&link));
    embedders.iter().for_each(|embedder| embedder.incoming.squeeze(Some(&link), None));
    let flood = Patrol::start(scene.only(&[0]), scene.customers(), Duration::from_millis(1)).unwrap();
    eventually("the queue has grown and drained a few times", async || flood.ended() > 3000).await;
    let heard = scene.heard(flood).await;

    let blaming = heard.answers().filter(|answer| !answer.missing.is_empty()).count();
    let refused = heard.answers().filter(|answer| answer.reason.as_deref() == Some("overload")).count();
    assert!(
        blaming < refused / 10,
        "{blaming} answers blamed members, and {refused} were refused for overload"
    );
    scene.settle(&[0]).await;
    scene.check().await;
}
