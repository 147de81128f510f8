//! A charter that holds each candidate back until someone at the bank approves it.

use charter::Version;
use client::Answer;
use commit::Stage;
use control::{
    operator::{Published, State},
    reports::Report,
};
use data::synth;
use local::Records;
use tokio::task::JoinHandle;

use crate::support::*;

/// Orders a run, and returns once its candidate waits.
async fn held(consortium: &Consortium, command: &[&str]) -> JoinHandle<std::process::Output> {
    let ordered = tokio::spawn(consortium.command(command));
    let operator = consortium.operator();
    eventually("the candidate waits", async || {
        assert!(!ordered.is_finished(), "the run has ended");
        let training = operator.status().await.unwrap().training;
        (training.state, training.stage) == (State::Paused, Some(Stage::Approval))
    })
    .await;
    ordered
}

#[tokio::test]
async fn a_candidate_waits_for_approval_through_a_failover_and_gives_way_to_a_rollback() {
    let mut consortium = Consortium::under(
        synth::Settings { members: 3, ..small_world() },
        &["privacy.label_epsilon = 4", "gates = { approval = true, max_changed_actions = 0.1 }"],
    )
    .await;
    assert_fails_naming(consortium.command(&["approve"]).await, &["no candidate"]);
    let train = held(&consortium, &["train"]).await;
    assert_eq!(consortium.status().await.version, None);
    success(consortium.command(&["approve"]).await);
    success(train.await.unwrap());

    let (applicants, client) = (&consortium.customers()[..2000], consortium.client());
    let before = client.score_all(applicants, false).await.unwrap();
    // Neither unknown customers nor repeats may water the share down.
    let padding = [vec!["nobody".parse().unwrap(); 10_000], vec![applicants[0]; 10_000]].concat();
    client.score_all(&padding, false).await.unwrap();
    let log = consortium.cluster.dir.join("log.parquet");
    let is_logged = async || {
        let exported = consortium.command(&["decisions", "--out", text(&log)]).await;
        exported.status.success()
            && Records::read(&log)
                .is_ok_and(|rows| rows.customers().unwrap().len() == applicants.len() + padding.len())
    };
    eventually("the decisions are in the store", is_logged).await;

    // The bank gives so many customers the columns of the next one.
    let (bank, file) = (Records::read(&consortium.file("bank")).unwrap(), consortium.file("bank"));
    let customers = consortium.customers();
    let shift = |count: usize| {
        let donor = |at: usize| customers[if at < count { at + 1 } else { at }];
        bank.borrowed((0..customers.len()).map(|at| (customers[at], donor(at))))
            .unwrap()
            .write(&file)
            .unwrap();
    };
    // The run would otherwise halt on the moved rows, before it came to the gates.
    let accepting = ["refresh", "--accept-data-change", "bank"];
    shift(2000);
    let rejected = tokio::spawn(consortium.command(&accepting));
    eventually("the run ends", async || {
        assert_ne!(consortium.status().await.training.stage, Some(Stage::Approval), "it has passed");
        rejected.is_finished()
    })
    .await;
    assert_fails_naming(rejected.await.unwrap(), &["run 2", "gates.max_changed_actions"]);

    shift(300);
    let refresh = held(&consortium, &accepting).await;
    let report: Report = consortium.json(&["report", "--run", "3"]).await;
    consortium.kill("coordinator").await;
    consortium.kill("telecom-trainer").await;
    assert_fails_naming(consortium.command(&["approve", "--run", "2"]).await, &["run 3"]);
    let approve = tokio::spawn(consortium.command(&["approve", "--run", "3"]));
    assert_eq!(client.score_all(&applicants[..1], false).await.unwrap()[0].version, Some(1));
    consortium.start("coordinator");
    consortium.start("telecom-trainer");
    success(approve.await.unwrap());
    success(refresh.await.unwrap());
    // The members had no table in memory when they signed, and have still checked their next files.
    assert!(!consortium.status().await.training.warning.unwrap_or_default().contains("not checked"));

    // The report said what the gateway now does.
    let after = client.score_all(applicants, false).await.unwrap();
    let name = |answer: &Answer| serde_json::to_value(answer.action).unwrap();
    let swap_set = report.swap_set.unwrap();
    for swap in &swap_set.swaps {
        let swapped = before.iter().zip(&after).filter(|(a, b)| name(a) == swap.from && name(b) == swap.to);
        assert_eq!(swapped.count(), swap.applications, "{swap:?}");
    }
    let changed = before.iter().zip(&after).filter(|(a, b)| a.action != b.action).count();
    assert_eq!((swap_set.applications, swap_set.better + swap_set.worse), (2000, changed));
    assert!(swap_set.better > 0 && swap_set.worse > 0);

    let declined = held(&consortium, &["refresh"]).await;
    success(consortium.command(&["cancel"]).await);
    assert_fails_naming(declined.await.unwrap(), &["run 4", "not approved"]);

    let overtaken = held(&consortium, &["refresh"]).await;
    assert_fails_naming(consortium.command(&["rollback", "--to", "9"]).await, &["not kept"]);
    assert_eq!(consortium.status().await.training.stage, Some(Stage::Approval));
    assert_eq!(consortium.json::<Published>(&["rollback"]).await.version, Version(3));
    assert_fails_naming(overtaken.await.unwrap(), &["run 5", "not approved"]);
    assert!(consortium.json::<Report>(&["report", "--run", "5"]).await.swap_set.is_some());
}
