//! `refresh --weights-of`, which goes back to a validated model on today's data.

use std::{path::Path, sync::Arc};

use arrow_array::Int32Array;
use client::Status;
use control::{
    operator::{Published, State},
    reports::Report,
};
use data::synth;
use local::Records;

use super::damage::files;
use crate::{
    onboarding::rotation::{amend, replace_secret},
    support::*,
};

/// Each version is retired as soon as the next is served.
async fn forgetful(terms: &[&str]) -> Consortium {
    let terms = [&["keep_versions = 0", "explain_days = 0", "privacy.label_epsilon = 4"], terms].concat();
    Consortium::under(synth::Settings { members: 3, ..small_world() }, &terms).await
}

/// Returns once the bank and every member have filed the served version's weights, and dropped the version before.
async fn publish(consortium: &Consortium, command: &[&str]) -> Published {
    let published: Published = consortium.json(command).await;
    let is_own = |file: &Path| file.to_str().unwrap().contains(&format!("/{}-", published.version));
    let origins = consortium.cluster.store("bank").join("models/weights");
    eventually("the bank has filed them", async || files(&origins).iter().any(|it| is_own(it))).await;
    for member in consortium.world.members() {
        let sealed = consortium.cluster.store(member).join("sealed");
        let towers = || files(&sealed).iter().filter(|it| it.parent().unwrap().ends_with("towers")).count();
        // The bank has two in a training, of which one learned from true labels.
        eventually("the earlier towers are gone", async || towers() <= 1 + usize::from(member == "bank"))
            .await;
    }
    published
}

#[tokio::test]
async fn a_retired_model_comes_back_on_todays_rows_with_todays_updates_and_erasures() {
    let consortium = forgetful(&[]).await;
    let customers = consortium.customers();
    publish(&consortium, &["train"]).await;
    let first = publish(&consortium, &["refresh"]).await;
    let before = consortium.answers().await;
    let second = publish(&consortium, &["train", "--epochs", "7"]).await;
    assert_ne!(first.model_digest, second.model_digest);
    let drawn = consortium.json::<Report>(&["report"]).await.label_privacy;

    // Customer 1 takes the rows of customer 0 in the tables, and customer 2 takes them by updates.
    let row = consortium.cluster.dir.join("row.parquet");
    for member in consortium.world.members() {
        let (file, donor) = (consortium.file(member), |at| customers[if at == 1 { 0 } else { at }]);
        let rows = Records::read(&file).unwrap();
        rows.borrowed((0..customers.len()).map(|at| (customers[at], donor(at))))
            .unwrap()
            .write(&file)
            .unwrap();
    }
    publish(&consortium, &["refresh"]).await;
    for member in consortium.world.members() {
        let rows = Records::read(&consortium.file(member)).unwrap();
        rows.borrowed([(customers[2], customers[0])].into_iter()).unwrap().write(&row).unwrap();
        success(consortium.command(&["update", "--member", member, text(&row)]).await);
    }
    success(consortium.command(&["erase", customers[3].as_str()]).await);

    let back = publish(&consortium, &["refresh", "--weights-of", "2"]).await;
    assert_eq!((back.version.0, back.model_digest), (5, first.model_digest));
    let after = consortium.answers().await;
    assert_eq!([after[1].risk, after[2].risk], [before[0].risk; 2]);
    assert_eq!(after[3].status, Status::Refused);
    assert!(after[4..].iter().map(|it| it.risk).eq(before[4..].iter().map(|it| it.risk)));
    let alerted = after.iter().filter(|it| !it.alerts.is_empty()).count();
    assert!(alerted < after.len() / 50, "{alerted} honest customers have an alert");
    let report: Report = consortium.json(&["report"]).await;
    assert!(report.figures.is_some() && report.comparison.is_some());
    assert_eq!(report.label_privacy, drawn);
    consortium.passes_the_checker().await;

    assert_eq!(publish(&consortium, &["refresh"]).await.model_digest, first.model_digest);
    assert_eq!(
        publish(&consortium, &["refresh", "--weights-of", "3"]).await.model_digest,
        second.model_digest
    );
    assert_fails_naming(
        consortium.command(&["refresh", "--weights-of", "99"]).await,
        &["version 99", "not kept"],
    );
}

#[tokio::test]
async fn weights_from_before_a_column_was_added_come_back_and_a_lost_column_still_halts() {
    let consortium = forgetful(&[]).await;
    let first = publish(&consortium, &["train"]).await;
    let before = consortium.answers().await;
    let file = consortium.file(consortium.world.members().nth(1).unwrap());
    let rows = Records::read(&file).unwrap();
    let added = Int32Array::from_iter_values((0..rows.customers().unwrap().len() as i32).map(|at| at % 50));
    rows.with("added", Arc::new(added)).unwrap().write(&file).unwrap();
    publish(&consortium, &["train"]).await;

    assert_eq!(
        publish(&consortium, &["refresh", "--weights-of", "1"]).await.model_digest,
        first.model_digest
    );
    assert!(consortium.answers().await.iter().map(|it| it.risk).eq(before.iter().map(|it| it.risk)));
    publish(&consortium, &["refresh", "--weights-of", "2"]).await;
    rows.write(&file).unwrap();
    for command in [&["refresh"][..], &["refresh", "--weights-of", "2"], &["train"]] {
        assert_fails_naming(consortium.command(command).await, &["`added` is gone"]);
    }
}

#[tokio::test]
async fn the_last_twelve_trainings_are_kept() {
    let consortium = forgetful(&[]).await;
    let mut digests = Vec::new();
    for epochs in 1..=18 {
        digests.push(publish(&consortium, &["train", "--epochs", &epochs.to_string()]).await.model_digest);
    }
    let bank = consortium.cluster.store("bank");
    eventually("the bank has twelve", async || files(&bank.join("models/weights")).len() == 12).await;
    eventually("its trainer has four more", async || files(&bank.join("sealed/weights")).len() == 2 * 16)
        .await;
    let refused = consortium.command(&["refresh", "--weights-of", "6"]).await;
    assert_fails_naming(refused, &["version 6", "12 trainings", "7 and 18"]);
    assert_eq!(publish(&consortium, &["refresh", "--weights-of", "7"]).await.model_digest, digests[6]);
}

#[tokio::test]
async fn earlier_weights_meet_the_gates_and_wait_for_approval() {
    let mut consortium = forgetful(&[]).await;
    let first = publish(&consortium, &["train"]).await;
    publish(&consortium, &["train", "--epochs", "7"]).await;
    restart_under(&mut consortium, "gates.min_auc=0.99").await;
    assert_fails_naming(consortium.command(&["refresh", "--weights-of", "1"]).await, &["min_auc"]);

    restart_under(&mut consortium, "gates={approval=true,min_auc=0.55}").await;
    let back = tokio::spawn(consortium.json::<Published>(&["refresh", "--weights-of", "1"]));
    let waits = async || consortium.status().await.training.stage == Some(commit::Stage::Approval);
    eventually("the candidate waits", waits).await;
    assert_eq!(consortium.status().await.training.state, State::Paused);
    success(consortium.command(&["approve"]).await);
    assert_eq!(back.await.unwrap().model_digest, first.model_digest);
}

#[tokio::test]
async fn no_weights_come_back_across_a_new_ban_disclosure_or_secret() {
    let mut consortium = forgetful(&[]).await;
    publish(&consortium, &["train"]).await;
    restart_under(&mut consortium, "banned_columns=['postcode']").await;
    publish(&consortium, &["train", "--epochs", "7"]).await;
    assert_fails_naming(consortium.command(&["refresh", "--weights-of", "1"]).await, &["`banned_columns`"]);
    publish(&consortium, &["refresh", "--weights-of", "2"]).await;

    restart_under(&mut consortium, "privacy.disclosure='rich'").await;
    let refused = consortium.command(&["refresh", "--weights-of", "2"]).await;
    assert_fails_naming(refused, &["`privacy.disclosure` has changed since version 2"]);
    assert_fails_naming(consortium.command(&["refresh"]).await, &["`privacy.disclosure`", "train"]);

    let member = consortium.world.members().nth(1).unwrap().to_owned();
    consortium.stop("").await;
    replace_secret(&mut consortium, &member).await;
    publish(&consortium, &["train"]).await;
    assert_fails_naming(
        consortium.command(&["refresh", "--weights-of", "2"]).await,
        &["secrets", "version 2"],
    );
}

async fn restart_under(consortium: &mut Consortium, term: &str) {
    consortium.stop("").await;
    amend(consortium, &["--set", term]).await;
    consortium.start("");
    consortium.ready("").await;
}
