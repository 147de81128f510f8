//! A whole member is away, or lies. Its part is missing, and no answer is wrong.

use std::time::Duration;

use client::{Alert, AlertKind, Answer, Status};
use lab::{
    liar::{Liar, Lie},
    relay::Flow,
};
use rustix::process::Signal;

use super::scene::{BOTH, Scene};

/// Well past the tests' deadline.
const TOO_LATE: Duration = Duration::from_secs(4);

fn lacks(answer: &Answer, status: Status, members: &[&str]) -> bool {
    answer.status == status && answer.missing == members
}

fn blames_seal(answer: &Answer) -> bool {
    answer.alerts.contains(&Alert::at("telecom", AlertKind::SealMismatch))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_member_away_degrades_answers_and_two_refuse_them_until_they_return() {
    let mut scene = Scene::up().await;
    scene.kill("telecom-embedder-1").await;
    let telecom = scene.wire("telecom-embedder-0").await;
    scene.settle(BOTH).await;
    let degraded = |answer: &Answer| lacks(answer, Status::Degraded, &["telecom"]) && !blames_seal(answer);
    // This one goes on while the late replies come in.
    let throughout = scene.watch(BOTH);

    telecom.set(Flow::Open, Flow::Delayed(TOO_LATE));
    scene.sample(BOTH).await.assert_all(degraded);
    telecom.cut();
    scene.sample(BOTH).await.assert_all(degraded);
    scene.signal("insurer-embedder", Signal::STOP);
    scene.sample(BOTH).await.assert_all(|answer| lacks(answer, Status::Refused, &["insurer", "telecom"]));

    telecom.heal();
    scene.signal("insurer-embedder", Signal::CONT);
    scene.settle(BOTH).await;
    scene.sample(BOTH).await.assert_full();
    scene.heard(throughout).await.assert_all(|answer| !blames_seal(answer));
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lying_embedder_is_caught_and_named_and_never_gets_a_wrong_answer_served() {
    let mut scene = Scene::up().await;
    let liar = Liar::stand_before(&mut scene.cluster, "telecom-embedder-0").await.unwrap();
    scene.in_use("telecom-embedder-0").await;
    let spoiled = [Lie::Replayed, Lie::OutOfTurn, Lie::Forged, Lie::Short];
    let unheard = [Lie::Bloated, Lie::Late(TOO_LATE)];

    for lie in spoiled.into_iter().chain(unheard) {
        liar.tell(Some(lie));
        scene.sample(BOTH).await.assert_full();
    }

    // With no honest sibling, the member is missing.
    scene.kill("telecom-embedder-1").await;
    for lie in spoiled.into_iter().chain(unheard) {
        liar.tell(Some(lie));
        scene.sample(BOTH).await.assert_all(|answer| {
            lacks(answer, Status::Degraded, &["telecom"]) && blames_seal(answer) == spoiled.contains(&lie)
        });
    }
    liar.tell(None);
    scene.sample(BOTH).await.assert_full();
    scene.check().await;
}
