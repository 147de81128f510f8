//! What the operators are shown of a member that misbehaves: an old version, and the page on the members.

use std::fs;

use control::operator::State;
use lab::flood::{Attack, Flood};
use local::{Lifetime, LocalCluster};
use rustix::process::Signal;
use serde_json::{Value, json};
use servers::Browser;

use crate::support::*;

async fn until_the_page_has(consortium: &Consortium, pointer: &str, holds: impl Fn(&Value) -> bool) {
    let has_it =
        async || consortium.json::<Value>(&["review", "members"]).await.pointer(pointer).is_some_and(&holds);
    eventually(pointer, has_it).await;
}

#[tokio::test]
async fn answers_are_counted_from_the_decision_log_whatever_sheets_are_lost() {
    let consortium = Consortium::without_standbys().await;
    consortium.train().await;
    consortium.client().score_all(&consortium.customers()[..500], false).await.unwrap();
    until_the_page_has(&consortium, "/answers", |it| it.as_u64() >= Some(500)).await;
    until_the_page_has(&consortium, "/gaps", |it| *it == json!([])).await;
    fs::remove_dir_all(consortium.cluster.store("bank").join("conduct")).ok();
    assert!(consortium.json::<Value>(&["review", "members"]).await["answers"].as_u64() >= Some(500));
}

/// Each member but the bank commits an offence of its own.
async fn misbehave(consortium: &mut Consortium) {
    let file = fs::read(consortium.file("insurer")).unwrap();
    fs::write(consortium.file("insurer"), "not a table").unwrap();
    assert_fails_naming(consortium.command(&["refresh"]).await, &["halted: insurer"]);
    fs::write(consortium.file("insurer"), file).unwrap();

    consortium.flooder = Some("retailer");
    let [from, victim] = ["retailer-embedder-0", "coordinator-0"].map(|it| consortium.nodes(it).remove(0));
    let flood = Flood::start(Attack::HalfSent, &from, &victim).unwrap();
    until_the_page_has(consortium, "/members/retailer/breaches", |breaches| *breaches != json!({})).await;
    drop(flood);

    consortium.signal("telecom-trainer", Signal::STOP);
    success(consortium.command(&["rollback", "--to", "1"]).await);
    consortium.signal("telecom-trainer", Signal::CONT);
    until_the_page_has(consortium, "/members/telecom/paused_seconds", |it| it.as_f64() > Some(1.0)).await;

    consortium.lose("payroll").await;
    consortium.client().score_all(&consortium.customers()[..500], false).await.unwrap();
    until_the_page_has(consortium, "/members/payroll/marks/silent", |it| it.as_u64() >= Some(500)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn offences_outlast_a_restart_and_a_member_that_stalls_every_night_is_named() -> anyhow::Result<()> {
    let mut consortium = Consortium::without_standbys().await;
    consortium.train().await;
    assert!(!consortium.status().await.version_is_old);
    misbehave(&mut consortium).await;

    consortium.kill("").await;
    consortium.cluster.down()?;
    let mut settings = consortium.settings.clone();
    settings.amendments.extend(["stage_deadline_seconds = 4", "schedule.every_seconds = 2"].map(Into::into));
    consortium.cluster = LocalCluster::up(&settings, Lifetime::Tethered).await?;
    consortium.kill("telecom-trainer").await;
    let misses = |vetoes: &Value| vetoes.as_array().unwrap().iter().any(|it| it["kind"] == "missed_deadline");
    until_the_page_has(&consortium, "/members/telecom/vetoes", misses).await;
    eventually("status says why", async || {
        let training = consortium.status().await.training;
        training.state == State::Halted
            && training.reason.unwrap().starts_with("telecom: the stage `ingest` has missed")
    })
    .await;

    eventually("the version is old", async || consortium.status().await.version_is_old).await;
    assert!(success(consortium.command(&["status"]).await).contains("the version is old"));
    assert_eq!(
        consortium.nodes("coordinator")[0].metric("tribunal_version_max_age_seconds").await,
        Some(3.0)
    );
    let mut browser = Browser::start()?;
    browser.sign_in(&consortium.cluster.console(), &consortium.cluster.token)?;
    browser.sees("#summary", "is old")?;

    let file = consortium.cluster.dir.join("members.html");
    let review = async |flags: &[&str]| {
        let found: Value =
            consortium.json(&[&["review", "members", "--out", text(&file)], flags].concat()).await;
        (found, fs::read_to_string(&file).unwrap())
    };
    let ((own, own_page), (shared, shared_page)) = (review(&[]).await, review(&["--shareable"]).await);
    for members in [&own, &shared].map(|found| found["members"].as_object().unwrap()) {
        assert_eq!(members["insurer"]["vetoes"][0]["kind"], "halt");
        assert_eq!(
            members["telecom"]["vetoes"]
                .as_array()
                .unwrap()
                .iter()
                .filter(|it| it["kind"] == "unsigned_rollback")
                .count(),
            1
        );
        assert!(members["payroll"]["marks"]["silent"].as_u64() >= Some(500));
        for (member, its) in members {
            assert_eq!(its["breaches"] != json!({}), member == "retailer", "{its}");
        }
    }
    assert!(own["valuations"][0]["values"]["telecom"].is_f64());
    for secret in ["value", "AUC", "insurer.parquet"] {
        assert!(own_page.contains(secret) && !shared_page.contains(secret), "{secret}");
        assert!(!shared.to_string().contains(secret), "{secret}");
    }
    Ok(())
}

#[tokio::test]
async fn a_repeated_application_counts_once_in_the_review_of_members() {
    let consortium = Consortium::without_standbys().await;
    consortium.train().await;
    success(consortium.command(&["score", consortium.customers()[1].as_str()]).await);
    let application = json!({"customer_id": consortium.customers()[0], "application_id": "A-1"});
    let batch = json!({"applications": vec![application; 100]}).to_string();
    assert_eq!(consortium.client().post(0, "/v1/score/batch", batch.into()).await.unwrap().0, 200);
    until_the_page_has(&consortium, "/answers", |it| it.as_u64() > Some(0)).await;
    let review: Value = consortium.json(&["review", "members"]).await;
    assert!(review["answers"] == 1, "one application counts {} times", review["answers"]);
}
