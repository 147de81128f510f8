//! A member that does nothing gives the bank no raw column, and one that consents still limits its trainings.

use std::fs;

use cluster::config::{Consent, Limit, RoleConfig};
use local::{Lifetime, Records};

use crate::support::*;

pub async fn restart_with(consortium: &mut Consortium, trainers: &str, consent: Option<Consent>) {
    consortium.stop(trainers).await;
    for node in consortium.nodes(trainers) {
        edit_config(&node, |config| match &mut config.role {
            RoleConfig::Trainer(trainer) => trainer.consent = consent,
            _ => unreachable!(),
        });
    }
    consortium.start(trainers);
    consortium.ready(trainers).await;
}

#[tokio::test]
async fn without_consent_only_a_graded_table_or_the_banks_own_is_taken() {
    let mut consortium = Consortium::without_standbys().await;
    consortium.train().await;
    restart_with(&mut consortium, "bank-trainer", None).await;
    success(consortium.command(&["refresh"]).await);
    restart_with(&mut consortium, "telecom-trainer", None).await;
    for job in ["train", "refresh"] {
        let choices = ["telecom", "`tribunal grade`", "`consent.raw_columns = true`"];
        assert_fails_naming(consortium.command(&[job]).await, &choices);
    }
    let config = consortium.nodes("telecom-trainer")[0].config.clone();
    let doctor = || tribunal(&["doctor", "--config", text(&config)]);
    let found = doctor().await;
    assert!(
        !found.status.success() && String::from_utf8_lossy(&found.stdout).contains("consent.raw_columns")
    );
    success(consortium.command(&["rollback"]).await);

    let [raw, grader] = ["raw.parquet", "grader.json"].map(|name| consortium.cluster.dir.join(name));
    let (graded, labels) = (consortium.file("telecom"), consortium.file("bank"));
    fs::rename(&graded, &raw).unwrap();
    let (raw, grader) = (text(&raw), text(&grader));
    let fit = [
        "grade",
        "fit",
        "--table",
        raw,
        "--labels",
        text(&labels),
        "--label-epsilon",
        "off",
        "--out",
        grader,
    ];
    success(tribunal(&fit).await);
    success(tribunal(&["grade", "apply", "--table", raw, "--grader", grader, "--out", text(&graded)]).await);
    let no_trainings = Consent { trainings_a_year: Limit::AtMost(0), ..Consent::default() };
    restart_with(&mut consortium, "telecom-trainer", Some(no_trainings)).await;
    assert!(!String::from_utf8_lossy(&doctor().await.stdout).contains("consent"));

    // TO3. `start` gives back no consent that was deleted.
    restart_with(&mut consortium, "payroll-trainer", None).await;
    consortium.stop("payroll-trainer").await;
    consortium.cluster.start_all("127.0.0.1", Lifetime::Tethered).await.unwrap();
    let train = ["train", "--accept-data-change", "telecom"];
    assert_fails_naming(consortium.command(&train).await, &["payroll", "`consent.raw_columns = true`"]);

    restart_with(&mut consortium, "payroll-trainer", Some(Consent::FULL)).await;
    consortium.train_accepting(&["telecom"]).await;
}

#[tokio::test]
async fn trainings_beyond_the_yearly_limit_halt_but_retries_refits_and_amendments_are_free() {
    let mut consortium = Consortium::without_standbys().await;
    let once = Some(Consent { raw_columns: true, trainings_a_year: Limit::AtMost(1), ..Consent::default() });
    restart_with(&mut consortium, "telecom-trainer", once).await;
    let train = |consortium: &Consortium, epochs| consortium.command(&["train", "--epochs", epochs]);
    let refusal = ["telecom", "`consent.trainings_a_year`"];
    success(train(&consortium, "1").await);

    consortium.kill("telecom-trainer").await;
    fs::remove_dir_all(&consortium.nodes("telecom-trainer")[0].data_dir).unwrap();
    consortium.start("telecom-trainer");
    assert_fails_naming(train(&consortium, "2").await, &refusal);
    // As after a restore to a backup from before the training.
    fs::remove_dir_all(consortium.cluster.dir.join("stores/telecom/sealed/trainings")).unwrap();
    assert_fails_naming(train(&consortium, "2").await, &refusal);
    for free in
        [&["train", "--epochs", "1"][..], &["refresh", "--refit"], &["rollback"], &["train", "--epochs", "1"]]
    {
        success(consortium.command(free).await);
    }

    // With another table at another member it is no repeat, so telecom's towers take no step.
    let customers = consortium.customers();
    let rows = customers.iter().map(|&it| (it, if it == customers[0] { customers[1] } else { it }));
    let (table, changed) = (consortium.file("insurer"), consortium.cluster.dir.join("changed.parquet"));
    Records::read(&table).unwrap().borrowed(rows).unwrap().write(&changed).unwrap();
    fs::rename(changed, table).unwrap();
    assert_fails_naming(train(&consortium, "1").await, &refusal);
    let stopped = consortium.operator().record().await.unwrap().runs.pop().unwrap();
    assert!(stopped.commits.is_empty(), "it has committed {:?}", stopped.commits);

    success(consortium.command(&["amend", "--set", "cutoff=0.2"]).await);
    success(train(&consortium, "2").await);
    assert_fails_naming(train(&consortium, "3").await, &refusal);
}

#[tokio::test]
async fn trainings_from_before_a_limit_was_set_count_against_it() {
    let mut consortium = Consortium::without_standbys().await;
    success(consortium.command(&["train", "--epochs", "1"]).await);
    let once = Some(Consent { raw_columns: true, trainings_a_year: Limit::AtMost(1), ..Consent::default() });
    restart_with(&mut consortium, "telecom-trainer", once).await;
    let another = consortium.command(&["train", "--epochs", "2"]).await;
    assert_fails_naming(another, &["telecom", "`consent.trainings_a_year`"]);
}
