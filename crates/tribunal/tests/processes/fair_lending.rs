//! Banned columns, the members' declarations, and the rates of each action by group.

use std::{fs, sync::Arc};

use arrow_array::Float64Array;
use client::Action;
use control::reports::Report;
use local::Records;
use serde_json::Value;

use crate::support::*;

#[tokio::test]
async fn a_banned_column_changes_no_bit_of_the_model_and_the_others_are_declared() {
    let consortium = Consortium::under(small_world(), &[r#"banned_columns = ["age"]"#]).await;
    let without = consortium.train().await;
    let telecom = Records::read(&consortium.file("telecom")).unwrap();
    let ages: Float64Array = (0..telecom.customers().unwrap().len()).map(|row| (row % 60) as f64).collect();
    let with = |name| {
        telecom.with(name, Arc::new(ages.clone())).unwrap().write(&consortium.file("telecom")).unwrap()
    };
    let declares = async |name: &str| {
        consortium.json::<Report>(&["report"]).await.columns["telecom"].iter().any(|column| column == name)
    };

    with("Age");
    assert_eq!(consortium.train().await.model_digest, without.model_digest);
    assert!(!declares("Age").await);
    with("years");
    assert_ne!(consortium.train().await.model_digest, without.model_digest);
    assert!(declares("years").await);
}

#[tokio::test]
async fn the_rates_by_group_are_those_of_the_answers_that_were_served() {
    let consortium = Consortium::without_standbys().await;
    consortium.train().await;
    let customers = &consortium.customers()[..601];
    let answers = consortium.client().score_all(customers, false).await.unwrap();
    let file = consortium.cluster.dir.join("groups.csv");
    let write = |group: fn(usize) -> String| {
        let rows = customers[..600].iter().enumerate().map(|(at, id)| format!("{id},{}\n", group(at)));
        fs::write(&file, format!("customer_id,band\n{}", rows.collect::<String>())).unwrap();
    };
    let command = ["review", "fairness", "--groups", text(&file), "--json"];

    write(|at| if at < 200 { "young" } else { "" }.into());
    let findings = async || serde_json::from_slice::<Value>(&consortium.command(&command).await.stdout).ok();
    eventually("the decisions are in the store", async || {
        findings().await.is_some_and(|findings| findings["applications"] == 601)
    })
    .await;
    let findings = findings().await.unwrap();
    assert_eq!(findings["unmatched"], 1);
    for (group, answers) in [("young", &answers[..200]), ("(unstated)", &answers[200..600])] {
        let referred = answers.iter().filter(|answer| answer.action == Action::Refer).count();
        let rate = findings["attributes"]["band"]["groups"][group]["rates"]["refer"].as_f64().unwrap();
        assert!(referred > 0 && (rate * answers.len() as f64).round() == referred as f64, "{group}: {rate}");
    }

    write(|at| if at < 200 { ["young", "YOUNG "][at % 2] } else { ["", "N/A"][at % 2] }.into());
    let respelled = consortium.json::<Value>(&command[..4]).await;
    let sizes = respelled["attributes"]["band"]["groups"].as_object().unwrap().values();
    assert!(sizes.map(|it| it["applications"].as_u64().unwrap()).eq([400, 200]), "{respelled}");

    write(|at| at.to_string());
    assert_fails_naming(consortium.command(&command).await, &["band", "put them in bands"]);
    fs::write(&file, "customer_id,band\n7,young\n7,old\n").unwrap();
    assert_fails_naming(consortium.command(&command).await, &["groups.csv", "row"]);
}

#[tokio::test]
async fn a_rollback_serves_a_column_that_has_since_been_banned_only_if_the_bank_confirms_it() {
    let mut consortium = Consortium::without_standbys().await;
    consortium.train().await;
    let column = consortium.json::<Report>(&["report"]).await.columns["telecom"][0].to_uppercase();
    crate::onboarding::rotation::amend(
        &consortium,
        &["--set", &format!("banned_columns = ['{column}', 'unheard_of']")],
    )
    .await;
    consortium.kill("").await;
    consortium.start("");
    consortium.ready("").await;
    consortium.train_accepting(&MEMBERS).await;

    let refusal = format!("may read `{column}`, which");
    assert_fails_naming(consortium.command(&["rollback"]).await, &[&refusal, "--accept-banned-columns"]);
    success(consortium.command(&["rollback", "--accept-banned-columns"]).await);
    success(consortium.command(&["rollback"]).await);
}
