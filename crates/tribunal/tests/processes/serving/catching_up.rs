//! A gateway that reads over eight entries at once writes each long list of rows on several threads.

use std::fs;

use charter::CustomerId;
use client::{Answer, Client};
use local::Records;

use super::{revisions::update, scene::Scene};
use crate::support::{eventually, success, text};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_catches_up_on_many_entries_answers_exactly_as_one_that_kept_up() {
    let mut scene = Scene::up().await;
    let customers = Records::read(&scene.file("payroll")).unwrap().customers().unwrap();
    let mut asked = Records::read(&scene.file("bank")).unwrap().customers().unwrap();
    asked.retain(|it| customers.contains(it));
    asked.truncate(900);
    scene.stop("gateway-1").await;
    let withdrawals = scene.cluster.dir.join("withdrawals.csv");
    for (round, member) in ["payroll", "bank", "payroll"].into_iter().enumerate() {
        // The groups overlap, so the bank's rows bring some erased customers back.
        let group = |first: usize| &asked[first + 100 * round..][..300];
        let erased = group(0).iter().step_by(3).map(CustomerId::as_str);
        success(scene.command(&Vec::from_iter(["erase"].into_iter().chain(erased))).await);
        let pairs = Vec::from_iter(group(50).iter().copied().zip(asked.iter().rev().copied()));
        update(&scene, "bank", &pairs).await;
        update(&scene, "payroll", &pairs[100..]).await;
        let lines = String::from_iter(group(350).iter().map(|it| format!("{it},true\n")));
        fs::write(&withdrawals, format!("customer_id,__deleted\n{lines}")).unwrap();
        success(scene.command(&["update", "--member", member, text(&withdrawals)]).await);
    }
    scene.start("gateway-1");
    scene.ready("gateway-1").await;

    let answers = async |gateway| {
        let answers = Client::new(scene.only(&[gateway])).unwrap().score_all(&asked, false).await.ok()?;
        answers.iter().all(|it| it.missing.is_empty() && it.revision.is_some()).then_some(answers)
    };
    let mut both = None;
    eventually("both answer in full at one revision", async || {
        let revisions = |answers: &[Answer]| Vec::from_iter(answers.iter().map(|it| it.revision));
        both = answers(0).await.zip(answers(1).await);
        both.as_ref().is_some_and(|(first, second)| revisions(first) == revisions(second))
    })
    .await;
    let (kept_up, caught_up): (Vec<_>, Vec<_>) = both.unwrap();
    assert!(kept_up.iter().any(|it| it.reason.as_deref() == Some("unknown customer")));
    assert!(kept_up.iter().any(|it| !it.alerts.is_empty()));
    for (kept_up, caught_up) in kept_up.iter().zip(&caught_up) {
        assert_eq!(kept_up, caught_up);
    }
}
