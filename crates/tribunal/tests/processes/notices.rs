//! A day's notices give reasons that matter, and go on giving them.

use std::fs;

use cluster::config::{ReasonCodes, RoleConfig};
use data::synth;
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

/// Whether the bank's store has any such object of the first run.
fn has(consortium: &Consortium, kind: &str) -> bool {
    let folder = consortium.cluster.store("bank").join("sealed/1").join(kind);
    !lab::campaign::disk::files(&folder).unwrap().is_empty()
}

/// The share of the notices that have these words in a reason.
fn share_with(written: &Value, words: &str) -> f64 {
    let notices = written["notices"].as_array().unwrap();
    notices.iter().filter(|it| it["reasons"].to_string().contains(words)).count() as f64
        / notices.len() as f64
}

#[tokio::test]
async fn a_days_notices_keep_their_reasons_once_its_version_is_retired() {
    let consortium = Consortium::under(small_world(), &[PLAIN[0], PLAIN[1], "keep_versions = 2"]).await;
    consortium.train().await;
    let day = apply(&consortium).await;
    assert_eq!(share_with(&write_notices(&consortium, &day).await, "or the lack of one"), 0.0);
    let before = write_notices(&consortium, &day).await;
    for _ in 0..3 {
        success(consortium.command(&["refresh"]).await);
    }
    eventually("the version is retired", async || !has(&consortium, "bundle")).await;
    assert_eq!(write_notices(&consortium, &day).await["notices"], before["notices"]);
}

#[tokio::test]
async fn the_lists_of_who_held_a_record_go_with_the_tables() {
    let terms = [PLAIN[0], "keep_versions = 1", "explain_days = 0"];
    let consortium = Consortium::under(small_world(), &terms).await;
    consortium.train().await;
    assert!(has(&consortium, "lookalikes"));
    for _ in 0..3 {
        success(consortium.command(&["refresh"]).await);
    }
    eventually("the lists are deleted", async || !has(&consortium, "lookalikes")).await;
}

#[tokio::test]
async fn a_member_whose_columns_tell_nothing_is_seldom_a_reason() {
    let consortium = Consortium::under(synth::Settings { useless: 1, ..small_world() }, &PLAIN).await;
    consortium.train().await;
    let day = apply(&consortium).await;
    let cited =
        share_with(&write_notices(&consortium, &day).await, consortium.world.members().last().unwrap());
    assert!(cited < 0.1, "notices cite a member whose columns are noise: {cited}");
}

#[tokio::test]
async fn few_notices_are_vague_if_every_member_has_a_code_for_each_column() {
    // With 6,000 customers the members have too few labels to tell which column counts, and rightly stay vague.
    let world = synth::Settings { customers: 40_000, features: 20, ..small_world() };
    let mut consortium = Consortium::under(world, &PLAIN[1..]).await;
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
    assert!(vague <= 0.05, "under the default label privacy, many notices are vague: {vague}");
}
