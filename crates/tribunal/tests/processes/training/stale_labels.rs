//! Noisy labels are kept for good, and true labels change. No run may publish what it learned from the difference.

use std::fs;

use charter::{CustomerId, Version};
use commit::{Job, Outcome};
use data::synth;
use local::Records;

use crate::support::*;

/// So high that a small world is enough for a verdict.
const EPSILON: &str = "privacy.label_epsilon = 16";

async fn consortium(terms: &[&str]) -> Consortium {
    Consortium::under(synth::Settings { members: 3, ..small_world() }, terms).await
}

/// Rewrites every label. The file is written aside and renamed, since a night may be reading it.
fn relabel(consortium: &Consortium, label: impl Fn(CustomerId) -> bool) {
    let (file, aside) = (consortium.file("bank"), consortium.cluster.dir.join("bank.parquet"));
    Records::read(&file).unwrap().with_labels(|id| Some(label(id))).unwrap().write(&aside).unwrap();
    fs::rename(aside, file).unwrap();
}

/// One of many labellings that have nothing to do with each other. Each has about as many defaults as repaid loans.
fn toss(which: usize) -> impl Fn(CustomerId) -> bool {
    move |customer| customer.key().0[20 + which] < 128
}

async fn draws(consortium: &Consortium) -> u64 {
    consortium.status().await.label_privacy.unwrap().draws
}

#[tokio::test]
async fn nights_keep_the_towers_while_the_draw_is_stale_and_spend_nothing_unasked() {
    let terms = [EPSILON, "schedule = { every_seconds = 2, towers_every_nights = 1 }", "learning.epochs = 1"];
    let world = synth::Settings { members: 3, ..small_world() };
    let consortium = Consortium::up_with(world, |settings| {
        let file = settings.data.join("bank.parquet");
        Records::read(&file).unwrap().with_labels(|id| Some(toss(0)(id))).unwrap().write(&file).unwrap();
        settings.replicas = 1;
        settings.amendments.extend(terms.map(String::from));
    })
    .await;
    let operator = consortium.operator();
    let has_served = async |job| {
        let runs = operator.record().await.unwrap().runs;
        runs.iter().any(|run| run.job == job && run.outcome == Some(Outcome::Served))
    };
    let towers = async || operator.record().await.unwrap().serving.active.unwrap().manifest.contents.towers;
    eventually("a night trains towers", async || has_served(Job::Train { epochs: None }).await).await;
    let trained = towers().await;

    relabel(&consortium, toss(1));
    let began = operator.record().await.unwrap().last_run();
    eventually("a night refits the heads", async || {
        let runs = operator.record().await.unwrap().runs;
        assert!(
            runs.iter().all(|run| run.id <= began.next() || run.job == Job::Refit),
            "towers were trained"
        );
        has_served(Job::Refit).await
    })
    .await;
    eventually("status warns", async || {
        consortium.status().await.training.warning.is_some_and(|it| it.contains("redraw-labels"))
    })
    .await;
    assert_eq!((towers().await, draws(&consortium).await), (trained.clone(), 1));

    success(consortium.command(&["repair", "redraw-labels"]).await);
    eventually("a night trains new towers", async || towers().await != trained).await;
    assert_eq!(draws(&consortium).await, 2);
}

#[tokio::test]
async fn corrected_labels_halt_every_run_that_would_learn_from_the_swapped_ones() {
    let consortium = consortium(&[EPSILON]).await;
    let file = consortium.cluster.dir.join("labels.parquet");
    let (export, refit) =
        (["export", "labels", "--out", text(&file)], ["refresh", "--refit", "--accept-data-change", "bank"]);
    relabel(&consortium, |customer| !toss(0)(customer));
    consortium.train().await;

    relabel(&consortium, toss(0));
    for order in [&refit[..], &["train", "--accept-data-change", "bank"], &export] {
        assert_fails_naming(consortium.command(order).await, &["repair redraw-labels"]);
    }
    assert_eq!((consortium.status().await.version, draws(&consortium).await), (Some(Version(1)), 1));

    // A new draw does not mend the towers, and nor does a refresh.
    success(consortium.command(&["repair", "redraw-labels"]).await);
    success(consortium.command(&export).await);
    success(consortium.command(&["refresh"]).await);
    assert_fails_naming(consortium.command(&refit).await, &["opposite", "tribunal train"]);
    consortium.train().await;
    success(consortium.command(&refit).await);
    assert_eq!(draws(&consortium).await, 2);
}

#[tokio::test]
async fn a_book_too_small_for_the_noisy_verdict_is_halted_too_and_judged_again_once_stale() {
    let consortium = consortium(&[]).await;
    let refit = ["refresh", "--refit"];
    relabel(&consortium, |customer| !toss(0)(customer));
    consortium.train().await;

    relabel(&consortium, toss(1));
    assert_fails_naming(consortium.command(&["train"]).await, &["stale", "repair redraw-labels"]);
    success(consortium.command(&refit).await);
    relabel(&consortium, toss(0));
    assert_fails_naming(consortium.command(&refit).await, &["opposite", "repair redraw-labels"]);
    assert_eq!((consortium.status().await.version, draws(&consortium).await), (Some(Version(2)), 1));

    success(consortium.command(&["repair", "redraw-labels"]).await);
    consortium.train().await;
    success(consortium.command(&refit).await);
}

#[tokio::test]
async fn a_book_in_which_the_coins_could_explain_anything_is_held_to_how_it_was_drawn() {
    let consortium = consortium(&[EPSILON]).await;
    let (file, out) = (consortium.file("bank"), consortium.cluster.dir.join("labels.parquet"));
    let labelled = consortium.customers()[..200].to_vec();
    let export = async |defaults: std::ops::Range<usize>| {
        let label = |id| Some(defaults.contains(&labelled.iter().position(|&it| it == id)?));
        Records::read(&file).unwrap().with_labels(label).unwrap().write(&file).unwrap();
        consortium.command(&["export", "labels", "--out", text(&out)]).await
    };
    success(export(0..8).await);
    success(export(1..9).await);
    assert_fails_naming(export(100..108).await, &["stale", "repair redraw-labels"]);
}

#[tokio::test]
async fn with_privacy_off_corrected_labels_need_only_new_towers() {
    let consortium = consortium(&["privacy.label_epsilon = 'off'"]).await;
    relabel(&consortium, |customer| !toss(0)(customer));
    consortium.train().await;
    relabel(&consortium, toss(0));
    assert_fails_naming(
        consortium.command(&["refresh", "--refit"]).await,
        &["opposite", "run `tribunal train`"],
    );
    consortium.train().await;
    success(consortium.command(&["refresh", "--refit"]).await);

    // If it is the newer labels that are wrong, training gives the very same towers again.
    relabel(&consortium, |customer| !toss(0)(customer));
    assert_fails_naming(consortium.command(&["refresh", "--refit"]).await, &["opposite"]);
    relabel(&consortium, toss(0));
    consortium.train().await;
    success(consortium.command(&["refresh", "--refit"]).await);
}

#[tokio::test]
async fn labels_of_one_outcome_halt_before_anything_is_drawn() {
    let consortium = consortium(&[]).await;
    for (outcome, words) in [(false, "is 0"), (true, "is 1")] {
        relabel(&consortium, |_| outcome);
        let train = consortium.command(&["train", "--accept-data-change", "bank"]).await;
        assert_fails_naming(train, &["every `default`", words]);
    }
    assert_eq!(consortium.status().await.label_privacy, None);
}

#[tokio::test]
async fn no_rollback_brings_back_towers_that_learned_from_swapped_labels_for_a_refit() {
    let consortium = consortium(&["privacy.label_epsilon = 'off'"]).await;
    relabel(&consortium, |customer| !toss(0)(customer));
    for epochs in ["1", "2"] {
        success(consortium.command(&["train", "--epochs", epochs]).await);
    }
    relabel(&consortium, toss(0));
    consortium.train().await;
    success(consortium.command(&["rollback", "--to", "1"]).await);
    assert_fails_naming(consortium.command(&["refresh", "--refit"]).await, &["opposite"]);
}
