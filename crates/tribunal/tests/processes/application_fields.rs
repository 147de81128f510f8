//! The terms of the loan, from the charter through training to every kind of answer.

use std::{fs, ops::Range};

use client::{Action, AlertKind, Answer, Application, Fields, Status};
use data::synth;
use serde_json::{Value, json};
use servers::Browser;

use crate::{onboarding::rotation::amend, support::*};

const FIELDS: &str = "application = ['amount', 'term']";

async fn with_loans(amendments: &[&str]) -> Consortium {
    Consortium::under(synth::Settings { application: 0.4, ..small_world() }, amendments).await
}

async fn post(consortium: &Consortium, path: &str, body: Value) -> (u16, Value) {
    let (status, reply) = consortium.client().post(0, path, body.to_string().into()).await.unwrap();
    (status.as_u16(), serde_json::from_slice(&reply).unwrap())
}

/// The answers that the first 200 customers get on the same terms.
async fn answers_on(consortium: &Consortium, terms: Value) -> Vec<Answer> {
    let fields: Fields = serde_json::from_value(terms).unwrap();
    let apply = |index| Application {
        application: Some(&fields),
        ..Application::new(consortium.world.customer(index), true)
    };
    consortium.client().decide_all(&(0..200).map(apply).collect::<Vec<_>>()).await.unwrap()
}

fn has_nameless(answer: &Answer, kind: AlertKind) -> bool {
    answer.alerts.iter().any(|alert| alert.kind == kind && alert.member.is_none())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_terms_of_a_loan_move_its_risk_and_are_repeated_wherever_it_is_recorded() {
    let consortium = with_loans(&[FIELDS, "risk_rises_with = ['amount']"]).await;
    consortium.train().await;
    a_larger_loan_is_never_safer(&consortium).await;
    every_panel_reads_the_terms(&consortium).await;
    bad_terms_are_rejected_by_name(&consortium).await;
    the_inference_protocol_agrees(&consortium).await;
    the_log_and_receipts_repeat_the_terms(&consortium).await;
    check_holds_answers_to_the_terms_that_were_sent(&consortium).await;
    assert!(!towers_read_the_terms(&consortium).await);
    the_console_asks_for_the_terms(&consortium).unwrap();
}

async fn a_larger_loan_is_never_safer(consortium: &Consortium) {
    let mut least = vec![0.0; 200 * 11];
    for amount in [1, 2000, 4500, 4501, 9000, 15_000, 30_000, 60_869] {
        let answers = answers_on(consortium, json!({"amount": amount, "term": 36})).await;
        let risks: Vec<_> =
            answers.iter().flat_map(|it| it.panels.iter().flatten()).map(|it| it.risk).collect();
        assert!(
            risks.len() == least.len() && risks.iter().zip(&least).all(|(risk, least)| risk >= least),
            "{amount}"
        );
        least = risks;
    }
}

async fn every_panel_reads_the_terms(consortium: &Consortium) {
    let small = answers_on(consortium, json!({"amount": 4000, "term": 24})).await;
    let large = answers_on(consortium, json!({"amount": 25_000.5, "term": 48})).await;
    assert_eq!(json!(large[0].application), json!({"amount": 25_000.5, "term": 48}));
    for panel in 0..11 {
        let total = |answers: &[Answer]| {
            answers.iter().map(|it| it.panels.as_ref().unwrap()[panel].risk).sum::<f64>()
        };
        assert!(total(&large) > 2.0 * total(&small), "panel {panel} takes little notice of the loan");
    }
    assert!(small.iter().filter(|answer| answer.status == Status::Certified).count() > 100);

    let log_odds = |risk: Option<f64>| risk.map(|risk| (risk / (1.0 - risk)).ln()).unwrap();
    for answer in &large {
        let members = answer.drivers.iter().flatten().map(|driver| driver.log_odds);
        let fields = answer.field_drivers.iter().flatten().map(|driver| driver.log_odds);
        assert!(fields.clone().sum::<f64>() > 0.0, "{answer:?}");
        let explained = log_odds(answer.base_risk) + members.chain(fields).sum::<f64>();
        assert!((explained - log_odds(answer.risk)).abs() < 1e-3, "{answer:?}");
    }

    for (terms, kind) in [
        (json!({"amount": 4000}), AlertKind::Incomplete),
        (json!({}), AlertKind::Incomplete),
        (json!({"amount": 1e9, "term": 24}), AlertKind::Anomaly),
    ] {
        for answer in answers_on(consortium, terms).await {
            assert!(has_nameless(&answer, kind), "{answer:?}");
            assert_eq!((answer.status, answer.action), (Status::Flagged, Action::Refer));
        }
    }
}

async fn bad_terms_are_rejected_by_name(consortium: &Consortium) {
    let customer = consortium.world.customer(0);
    for (terms, name) in [
        (json!({"amount": "12000", "term": 36}), "`amount`"),
        (json!({"amount": 12000, "term": true}), "`term`"),
        (json!({"amount": 12000, "term": 36, "income": 1}), "`income`"),
        (json!([12000, 36]), "`application`"),
    ] {
        let single = json!({"customer_id": customer, "application": terms});
        let batch = json!({"applications": [{"customer_id": customer}, single]});
        for (path, body, place) in [("/v1/score", single, ""), ("/v1/score/batch", batch, "applications[1]")]
        {
            let (status, reply) = post(consortium, path, body).await;
            let error = reply["error"].as_str().unwrap_or_default();
            assert!(status == 400 && error.contains(name) && error.contains(place), "{status}: {reply}");
        }
    }
}

async fn the_inference_protocol_agrees(consortium: &Consortium) {
    let tensor =
        |name, datatype, data| json!({"name": name, "datatype": datatype, "shape": [2], "data": data});
    let customers =
        tensor("customer_id", "BYTES", json!([0, 1].map(|index| consortium.world.customer(index))));
    let infer = async |amount: Value| {
        let inputs = json!([tensor("term", "INT64", json!([24, null])), customers, amount]);
        let body = json!({"inputs": inputs, "outputs": [{"name": "risk"}, {"name": "alerts"}]});
        post(consortium, "/v2/models/tribunal/infer", body).await
    };
    let (_, reply) = infer(tensor("amount", "FP64", json!([4000, 4000]))).await;
    let direct = answers_on(consortium, json!({"amount": 4000, "term": 24})).await;
    assert_eq!(reply["outputs"][0]["data"][0].as_f64(), direct[0].risk, "{reply}");
    assert!(reply["outputs"][1]["data"][1].as_str().unwrap().contains("incomplete"), "{reply}");
    for (name, datatype, data) in [
        ("amount", "BYTES", json!(["1", "2"])),
        ("amount", "FP64", json!([1])),
        ("income", "FP64", json!([1, 2])),
    ] {
        let (status, reply) = infer(tensor(name, datatype, data)).await;
        assert!(status == 400 && reply["error"].as_str().unwrap().contains(name), "{status}: {reply}");
    }
}

async fn the_log_and_receipts_repeat_the_terms(consortium: &Consortium) {
    let customer = consortium.world.customer(5000).to_string();
    let score = ["score", "--receipt", "--field", "amount=12000", "--field", "term=36", &customer];
    let receipt: Value = serde_json::from_str(&success(consortium.command(&score).await)).unwrap();
    assert_eq!(receipt["application"], json!({"amount": 12000, "term": 36}));
    eventually("the terms are in the log", async || {
        let logged = consortium.command(&["decisions", "--customer", &customer]).await.stdout;
        let logged: Value = serde_json::from_slice(&logged).unwrap_or_default();
        logged["application"] == json!({"amount": 12000.0, "term": 36.0})
    })
    .await;

    let verify = async |terms: Value| {
        let mut receipt = receipt.clone();
        receipt["application"] = terms;
        consortium.verify(&receipt.to_string()).await
    };
    success(verify(json!({"amount": 12000, "term": 36})).await);
    for forged in [
        json!({"amount": 20000, "term": 36}),
        json!({"amount": 12000}),
        json!({"amount": 12000, "term": 36, "rate": 1}),
    ] {
        assert!(!verify(forged.clone()).await.status.success(), "a receipt was accepted for {forged}");
    }
    let charter = consortium.cluster.dir.join("charter.toml");
    let review = success(tribunal(&["charter", "review", text(&charter)]).await);
    assert!(review.contains("Application fields: amount, term") && review.contains("WARNING"), "{review}");
}

async fn check_holds_answers_to_the_terms_that_were_sent(consortium: &Consortium) {
    let history = consortium.cluster.dir.join("history");
    let load = ["load", "--rate", "20", "--seconds", "2", "--explain", "--history", text(&history)];
    success(
        consortium.command(&[&load[..], &["--field", "amount=7000", "--field", "term=48"]].concat()).await,
    );
    success(consortium.command(&["check", text(&history)]).await);

    let recorded = fs::read_to_string(&history).unwrap();
    let other_terms = |line: &str| line.replacen("\"amount\":7000", "\"amount\":9000", 1) + "\n";
    fs::write(&history, recorded.lines().map(other_terms).collect::<String>()).unwrap();
    assert!(!consortium.command(&["check", text(&history)]).await.status.success());
}

/// If the bank's towers read application fields, the last loan's terms would count towards every later one.
async fn towers_read_the_terms(consortium: &Consortium) -> bool {
    let report: control::reports::Report = consortium.json(&["report"]).await;
    report.columns["bank"].iter().any(|column| column == "amount" || column == "term")
}

fn the_console_asks_for_the_terms(consortium: &Consortium) -> anyhow::Result<()> {
    let (mut browser, customer) = (Browser::start()?, consortium.world.customer(0).to_string());
    browser.sign_in(&consortium.cluster.console(), &consortium.cluster.token)?;
    browser.sees("#versions", "served")?;
    browser.evaluate("document.querySelector('[name=amount]').value = '12000'")?;
    browser.submit("#customer", &customer)?;
    browser.sees("#answer", "leaves out one of the loan's terms")?;
    browser.sees("#answer", "12000 (odds")
}

#[tokio::test]
async fn a_field_that_the_file_lacks_halts_the_run_by_name() {
    let consortium = with_loans(&["application = ['amount', 'rate']"]).await;
    assert_fails_naming(consortium.command(&["train"]).await, &["`rate`", "application"]);
}

#[tokio::test]
async fn an_amendment_turns_columns_into_fields_at_the_next_training() {
    let mut consortium = with_loans(&[RICH]).await;
    consortium.train().await;
    assert!(towers_read_the_terms(&consortium).await);
    amend(&consortium, &["--set", FIELDS, "--set", "risk_may_fall_with = ['amount', 'term']"]).await;
    consortium.kill("").await;
    consortium.start("");
    consortium.ready("").await;

    let terms = json!({"amount": 4000, "term": 24});
    let before = answers_on(&consortium, terms.clone()).await;
    assert!(before.iter().all(|answer| answer.version == Some(1) && answer.application.is_none()));
    assert_fails_naming(consortium.command(&["refresh"]).await, &["other application fields"]);

    consortium.train().await;
    success(consortium.command(&["refresh", "--refit"]).await);
    let after = answers_on(&consortium, terms.clone()).await;
    assert!(after.iter().all(|answer| answer.version == Some(3) && json!(answer.application) == terms));
    assert!(!towers_read_the_terms(&consortium).await);
}

#[tokio::test]
async fn a_new_field_is_logged_and_passes_the_gate_on_actions_once_clients_send_it() {
    let terms = [
        "application = ['amount']",
        "risk_rises_with = ['amount']",
        "policy.flagged = 'offer'",
        "gates = { max_changed_actions = 0.4 }",
    ];
    let mut consortium = with_loans(&terms).await;
    consortium.train().await;
    let send = async |consortium: &Consortium, customers: Range<u64>, terms: Value| {
        let last = consortium.world.customer(customers.end - 1).to_string();
        let apply = |at| json!({"customer_id": consortium.world.customer(at), "application": terms});
        let batch = json!({"applications": Vec::from_iter(customers.map(apply))});
        assert_eq!(post(consortium, "/v1/score/batch", batch).await.0, 200);
        let logged = async || consortium.command(&["decisions", "--customer", &last]).await.stdout;
        eventually("they are logged", async || !logged().await.is_empty()).await;
        serde_json::from_slice::<Value>(&logged().await).unwrap()
    };
    send(&consortium, 0..600, json!({"amount": 9000})).await;
    amend(&consortium, &["--set", FIELDS, "--set", "risk_rises_with = ['amount', 'term']"]).await;
    consortium.kill("").await;
    consortium.start("");
    consortium.ready("").await;
    // No client sends it yet, so the new version would refer everyone.
    assert_fails_naming(consortium.command(&["train"]).await, &["max_changed_actions"]);

    let record = send(&consortium, 600..700, json!({"amount": 9000, "term": 36})).await;
    assert_eq!(record["application"], json!({"amount": 9000.0, "term": 36.0}));
    let customer = record["customer_id"].as_str().unwrap();
    success(consortium.command(&["explain", "--token", "trial", "--logged", customer]).await);
    let receipt = success(consortium.command(&["decisions", "--customer", customer, "--receipt"]).await);
    assert_eq!(serde_json::from_str::<Value>(&receipt).unwrap()["application"], json!({"amount": 9000}));
    consortium.train().await;
}

#[tokio::test]
async fn a_client_that_sends_the_old_and_the_new_fields_is_answered_on_both_sides_of_the_switch() {
    let mut consortium = with_loans(&[FIELDS, "risk_rises_with = ['amount']"]).await;
    consortium.train().await;
    let amend_to = async |consortium: &mut Consortium, fields: &[&str]| {
        let rises = format!("risk_rises_with = {:?}", &fields[..1]);
        let falls = format!("risk_may_fall_with = {:?}", &fields[1..]);
        amend(consortium, &["--set", &format!("application = {fields:?}"), "--set", &rises, "--set", &falls])
            .await;
        consortium.kill("").await;
        consortium.start("");
        consortium.ready("").await;
    };
    let send = async |consortium: &Consortium, fields: &[&str]| {
        let customer = consortium.world.customer(0).to_string();
        let terms = serde_json::Map::from_iter(fields.iter().map(|&name| (name.into(), json!(36))));
        let tensor = |name, datatype, value| json!({"name": name, "datatype": datatype, "shape": [1], "data": [value]});
        let mut inputs = Vec::from_iter(fields.iter().map(|&name| tensor(name, "FP64", json!(36))));
        inputs.push(tensor("customer_id", "BYTES", json!(customer)));
        let v1 = post(consortium, "/v1/score", json!({"customer_id": customer, "application": terms})).await;
        (v1.0, post(consortium, "/v2/models/tribunal/infer", json!({"inputs": inputs})).await.0)
    };
    let all = ["amount", "term", "a", "b", "c", "d", "e", "f", "g", "h"];
    amend_to(&mut consortium, &all[2..]).await;
    assert_eq!(send(&consortium, &all).await, (200, 200));

    amend_to(&mut consortium, &all[..1]).await;
    assert_eq!(consortium.train_accepting(&["bank"]).await.version.0, 2);
    assert_eq!(send(&consortium, &all[..2]).await, (200, 200));
    assert_eq!(send(&consortium, &["amount", "income"]).await, (400, 400));
}

#[tokio::test]
async fn a_rollback_names_a_field_that_has_since_been_banned() {
    let mut consortium = with_loans(&[FIELDS, "risk_rises_with = ['amount']"]).await;
    consortium.train().await;
    let terms = ["application = ['amount']", "risk_may_fall_with = []", "banned_columns = ['term']"];
    amend(&consortium, &terms.map(|it| ["--set", it]).concat()).await;
    consortium.kill("").await;
    consortium.start("");
    consortium.ready("").await;
    consortium.train_accepting(&["bank"]).await;
    assert_fails_naming(consortium.command(&["rollback"]).await, &["`term`", "--accept-banned-columns"]);
}
