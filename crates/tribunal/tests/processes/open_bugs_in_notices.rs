//! Faults in notices and reports that are still open. Each test passes only by the panic that names its bug.

use std::fs;

use client::AlertKind;
use cluster::config::{ReasonCodes, RoleConfig};
use data::synth;
use local::Records;
use report::Report;
use serde_json::Value;

use crate::support::*;

const PLAIN: [&str; 2] = ["privacy.label_epsilon = 'off'", "policy.flagged = 'offer'"];

/// Has the first customers apply, and returns the day.
async fn apply(consortium: &Consortium) -> String {
    let seconds_left = || 86_400 - control::clock::unix_ms() / 1000 % 86_400;
    eventually("midnight is not near", async || seconds_left() > 60).await;
    consortium.client().score_all(&consortium.customers()[..1000], false).await.unwrap();
    report::day_of(control::clock::unix_ms()).to_string()
}

async fn write_notices(consortium: &Consortium, day: &str) -> Value {
    let written = consortium.json::<Value>(&["notice", "write", "--day", day]).await;
    assert!(written["written"].as_u64().unwrap() > 20, "too few were declined: {written}");
    written
}

/// The share of the notices that have these words in a reason.
fn share_with(written: &Value, words: &str) -> f64 {
    let notices = written["notices"].as_array().unwrap();
    notices.iter().filter(|it| it["reasons"].to_string().contains(words)).count() as f64
        / notices.len() as f64
}

#[tokio::test]
#[should_panic(expected = "open bug: a retired version's notices cannot tell a record from none")]
async fn a_days_notices_keep_their_reasons_once_its_version_is_retired() {
    let consortium = Consortium::under(small_world(), &[PLAIN[0], PLAIN[1], "keep_versions = 2"]).await;
    consortium.train().await;
    let day = apply(&consortium).await;
    assert_eq!(share_with(&write_notices(&consortium, &day).await, "or the lack of one"), 0.0);
    for _ in 0..3 {
        success(consortium.command(&["refresh"]).await);
    }
    let sealed = consortium.cluster.store("bank").join("sealed/1/lookalikes");
    eventually("the version is retired", async || lab::campaign::disk::files(&sealed).unwrap().is_empty())
        .await;
    let unsure = share_with(&write_notices(&consortium, &day).await, "or the lack of one");
    assert!(unsure == 0.0, "open bug: a retired version's notices cannot tell a record from none: {unsure}");
}

#[tokio::test]
#[should_panic(expected = "open bug: notices cite a member whose columns are noise")]
async fn a_member_whose_columns_tell_nothing_is_seldom_a_reason() {
    let consortium = Consortium::under(synth::Settings { useless: 1, ..small_world() }, &PLAIN).await;
    consortium.train().await;
    let day = apply(&consortium).await;
    let cited =
        share_with(&write_notices(&consortium, &day).await, consortium.world.members().last().unwrap());
    assert!(cited < 0.1, "open bug: notices cite a member whose columns are noise: {cited}");
}

#[tokio::test]
#[should_panic(expected = "open bug: under the default label privacy, many notices are vague")]
async fn few_notices_are_vague_if_every_member_has_a_code_for_each_column() {
    let mut consortium = Consortium::under(small_world(), &PLAIN[1..]).await;
    consortium.train().await;
    for (member, columns) in consortium.json::<Report>(&["report"]).await.columns {
        let codes = consortium.cluster.dir.join(format!("{member}.codes"));
        let code = |name| format!("[[reason]]\ncode = '{name}'\ntext = '{name}'\ncolumns = ['{name}']\n");
        fs::write(&codes, String::from_iter(columns.iter().map(code))).unwrap();
        edit_config(&consortium.nodes(&format!("{member}-trainer"))[0], |config| {
            let RoleConfig::Trainer(trainer) = &mut config.role else { panic!("it is no trainer") };
            trainer.reason_codes = Some(ReasonCodes { codes, daily_limit: 10_000 });
        });
    }
    consortium.kill("trainer").await;
    consortium.start("trainer");
    consortium.ready("trainer").await;
    let day = apply(&consortium).await;
    let written = write_notices(&consortium, &day).await;
    assert!(written["lacking"].as_object().unwrap().is_empty(), "{}", written["lacking"]);
    let vague = written["vague_share"].as_f64().unwrap();
    assert!(vague <= 0.05, "open bug: under the default label privacy, many notices are vague: {vague}");
}

#[tokio::test]
#[should_panic(expected = "open bug: a report leaves out the rows that are still updates")]
async fn a_report_refers_as_many_for_no_record_as_gateways_do() {
    const SENDERS: [&str; 3] = ["insurer", "payroll", "telecom"];
    let sent = tempfile::tempdir().unwrap();
    let consortium = Consortium::up_with(small_world(), |settings| {
        settings.replicas = 1;
        let customers = Records::read(&settings.data.join("bank.parquet")).unwrap().customers().unwrap();
        let late = std::collections::HashSet::<_>::from_iter(customers.into_iter().step_by(2));
        for name in SENDERS.map(|member| format!("{member}.parquet")) {
            let table = Records::read(&settings.data.join(&name)).unwrap();
            for (folder, is_late) in [(sent.path(), true), (&settings.data, false)] {
                let part = table.customers().unwrap().into_iter().filter(|it| late.contains(it) == is_late);
                table.borrowed(part.map(|it| (it, it))).unwrap().write(&folder.join(&name)).unwrap();
            }
        }
    })
    .await;
    consortium.train().await;
    for member in SENDERS {
        let file = sent.path().join(format!("{member}.parquet"));
        success(consortium.command(&["update", "--member", member, text(&file)]).await);
        fs::write(
            consortium.settings.data.join(format!("{member}.toml")),
            format!("source = '{member}.parquet'\ncontains_updates = 0\n"),
        )
        .unwrap();
    }
    success(consortium.command(&["refresh"]).await);
    let answers = consortium.answers().await;
    let referred =
        answers.iter().filter(|it| it.alerts.iter().any(|alert| alert.kind == AlertKind::NoRecord));
    let served = referred.count() as f64 / answers.len() as f64;
    let told = consortium.json::<Report>(&["report"]).await.figures.unwrap().no_record.unwrap();
    assert!(
        told < served + 0.1,
        "open bug: a report leaves out the rows that are still updates: {told}, not {served}"
    );
}
