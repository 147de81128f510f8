//! What notices, reports and `status` say must be so.

use std::{collections::HashSet, fs, os::unix::fs::MetadataExt};

use charter::CustomerId;
use client::Application;
use control::reports::Report;
use local::Records;
use serde_json::Value;

use crate::support::*;

#[tokio::test]
async fn a_notice_claims_no_information_from_a_member_that_has_no_record() {
    let consortium = Consortium::under(small_world(), &["privacy.label_epsilon = 'off'"]).await;
    // The telecom has never heard of half the defaulters, so that having no record counts against a customer.
    let (world, file) = (&consortium.world, consortium.file("telecom"));
    let strangers = (0..world.settings().customers).step_by(2).filter(|&at| world.defaults(at));
    let strangers: Vec<_> = strangers.map(|at| world.customer(at)).collect();
    let table = Records::read(&file).unwrap();
    let mut known = table.customers().unwrap();
    let roster = HashSet::<_>::from_iter(consortium.customers());
    known.retain(|it| roster.contains(it) && !strangers.contains(it));
    table.borrowed(known.iter().map(|&it| (it, it))).unwrap().write(&file).unwrap();
    consortium.train().await;
    // A rollback's version has a number of its own, and must know as much.
    for job in ["refresh", "rollback"] {
        success(consortium.command(&[job]).await);
    }

    let [slopes, codes, release] =
        ["slopes.json", "codes.toml", "release.json"].map(|it| consortium.cluster.dir.join(it));
    let notice = async |customer: CustomerId, releases: &[&str]| {
        consortium.client().decide(&Application::new(customer, false)).await.unwrap();
        let write = ["notice", "write", "--most", "9", "--logged", customer.as_str()];
        success(consortium.command(&[&write, releases].concat()).await)
    };
    let unasked = notice(strangers[0], &[]).await;
    assert!(unasked.contains(". No record at telecom\n"), "{unasked}");
    // The list that tells a stranger from a record with the same values may be lost.
    for run in fs::read_dir(consortium.cluster.store("bank").join("sealed")).unwrap() {
        fs::remove_dir_all(run.unwrap().path().join("lookalikes")).ok();
    }
    let unsure = notice(strangers[0], &[]).await;
    assert!(unsure.contains("The record at telecom, or the lack of one"), "{unsure}");

    fs::write(&codes, "reason = [{ code = 'T', text = 'Your phone account', columns = ['*'] }]").unwrap();
    success(consortium.command(&["export", "slopes", "--member", "telecom", "--out", text(&slopes)]).await);
    let config = &consortium.nodes("telecom-trainer")[0].config;
    let files = ["--config", text(config), "--slopes", text(&slopes), "--codes", text(&codes)];
    let released = tribunal(&[&["notice", "release", strangers[0].as_str()], &files[..]].concat()).await;
    fs::write(&release, success(released)).unwrap();
    let asked = notice(strangers[0], &[text(&release)]).await;
    assert!(asked.contains(". No record at telecom\n"), "{asked}");

    let answers = consortium.client().score_all(&known[..500], true).await.unwrap();
    let banks =
        |at: &usize| answers[*at].drivers.iter().flatten().find(|it| it.member == "bank").unwrap().log_odds;
    let worst = (0..500).max_by(|a, b| banks(a).total_cmp(&banks(b))).unwrap();
    let held = notice(known[worst], &[]).await;
    assert!(held.contains("Information from bank"), "{held}");

    // A member keeps its place in the ranking, whatever the others add, just as long as its driver is large enough to matter.
    for (least, is_named) in [(0.0, false), (0.15, true)] {
        let slightest = (0..500).filter(|at| banks(at) > least).min_by(|a, b| banks(a).total_cmp(&banks(b)));
        let slight = notice(known[slightest.unwrap()], &[]).await;
        assert_eq!(slight.contains(" bank"), is_named, "{slight}");
    }
}

#[tokio::test]
async fn a_days_notices_give_reasons_and_ask_each_member_about_its_own_customers_alone() {
    let world = data::synth::Settings { members: 3, absent: 0.3, absence_signal: Some(0.8), ..small_world() };
    let mut consortium =
        Consortium::under(world, &["privacy.label_epsilon = 'off'", "policy.min_records = 1"]).await;
    for node in consortium.nodes("trainer") {
        fs::write(
            node.config.with_file_name("codes.toml"),
            "reason = [{ code = 'A', text = 'All', columns = ['*'] }]",
        )
        .unwrap();
        let consent = "\n[role.trainer.reason_codes]\ncodes = 'codes.toml'\ndaily_limit = 9000\n";
        fs::write(&node.config, fs::read_to_string(&node.config).unwrap() + consent).unwrap();
    }
    consortium.kill("trainer").await;
    consortium.start("trainer");
    consortium.train().await;
    let seconds_left = || 86_400 - std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() % 86_400;
    eventually("midnight is not near", async || seconds_left() > 300).await;
    consortium.client().score_all(&consortium.customers(), false).await.unwrap();
    let day = report::day_of(control::clock::unix_ms()).to_string();
    let write = ["notice", "write", "--day", &day, "--actions", "decline,refer"];

    let withheld: Value = consortium.json(&[&write[..], &["--withhold-from", "bank"]].concat()).await;
    let written: Value = consortium.json(&write).await;
    assert!(withheld["vague_share"].as_f64() > Some(0.3) && written["vague_share"].as_f64() < Some(0.05));
    assert_eq!(written["complete"], written["written"]);
    let mut strangers = 0;
    for node in consortium.nodes("trainer") {
        let held = Records::read(&consortium.file(&node.member)).unwrap().customers().unwrap();
        let held = HashSet::<_>::from_iter(held.iter().map(CustomerId::as_str));
        let holds = |it: &Value| held.contains(it["customer_id"].as_str().unwrap());
        let audit = success(tribunal(&["audit", "--json", "--config", text(&node.config)]).await);
        let asked = serde_json::from_str::<Value>(&audit).unwrap()["releases"].as_array().unwrap().clone();
        assert!(asked.len() > 100 && asked.iter().all(holds), "{}", node.member);
        for notice in written["notices"].as_array().unwrap() {
            for reason in
                notice["reasons"].as_array().unwrap().iter().filter(|it| it["member"] == node.member)
            {
                assert_eq!(reason["no_record"] == true, !holds(notice), "{notice}");
                strangers += usize::from(!holds(notice));
            }
        }
    }
    assert!(strangers > 100, "{strangers}");
}

#[tokio::test]
async fn the_report_says_how_many_are_referred_for_no_record() {
    let world = data::synth::Settings { absent: 0.6, ..small_world() };
    let consortium = Consortium::under(world, &["held_out = 0.3"]).await;
    let warning = consortium.train().await.warning.unwrap();
    assert!(warning.contains("referred for `no_record`"), "{warning}");
    let answers = consortium.answers().await;
    let alerted =
        answers.iter().filter(|it| it.alerts.iter().any(|it| it.kind == client::AlertKind::NoRecord));
    let served = alerted.count() as f64 / answers.len() as f64;
    let reported = consortium.json::<Report>(&["report"]).await.figures.unwrap().no_record.unwrap();
    assert!(served > 0.2 && (reported - served).abs() < 0.05, "{reported} and {served}");
    let page = consortium.cluster.dir.join("report.html");
    assert!(success(consortium.command(&["report", "--out", text(&page)]).await).contains("`no_record`"));
    assert_eq!(page.metadata().unwrap().mode() & 0o077, 0, "it comes from true labels");
    assert!(fs::read_to_string(page).unwrap().contains("<code>no_record</code> refers"));
}

#[tokio::test]
async fn status_does_not_say_serving_while_every_application_is_refused() {
    let mut consortium = Consortium::without_standbys().await;
    consortium.train().await;
    let begins = async |consortium: &Consortium, words: &str| {
        eventually(words, async || success(consortium.command(&["status"]).await).starts_with(words)).await;
        consortium.json::<Value>(&["status"]).await["refusing"].clone()
    };
    let refused = "Version 1 is published, but every application is refused: ";
    consortium.lose("telecom").await;
    begins(&consortium, "Serving version 1.").await;
    consortium.lose("insurer").await;
    let reason = "too few members, with insurer and telecom missing";
    assert!(begins(&consortium, &format!("{refused}{reason}")).await.is_string());
    consortium.start("insurer-embedder");
    begins(&consortium, "Serving version 1.").await;
    consortium.kill("gateway").await;
    eventually("status has noticed", async || {
        !success(consortium.command(&["status"]).await).contains("Serving")
    })
    .await;
}

#[tokio::test]
async fn a_charter_that_requires_a_history_halts_a_run_without_one_before_any_label_is_drawn() {
    let consortium = Consortium::under(small_world(), &["require_history = true"]).await;
    assert_fails_naming(consortium.command(&["train"]).await, &["`history/`", "require_history=false"]);
    assert!(consortium.status().await.label_privacy.is_none());
    let found = consortium.command(&["doctor"]).await;
    assert!(String::from_utf8_lossy(&found.stdout).contains("requires a history"), "{found:?}");
    consortium.world.write(&consortium.settings.data.join("history"), |_| ()).unwrap();
    // This history is a copy of today's tables, which must be accepted once.
    let accepted = MEMBERS.iter().flat_map(|member| ["--accept-data-change", member]);
    success(consortium.command(&Vec::from_iter(["train"].into_iter().chain(accepted))).await);
    consortium.train().await;
}
