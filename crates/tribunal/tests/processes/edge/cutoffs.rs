//! A request's own cut-off, from the charter to everything that reads an answer.

use std::collections::BTreeSet;

use client::{Action, Alert, AlertKind, Answer, Application, Prediction};
use control::reports::Report;
use data::synth;
use load::Line;
use local::Records;
use serde_json::{Value, json, value::to_raw_value};

use crate::{anchored::ANCHORED, support::*};

const RANGE: &str = "policy.cutoff_range = [0.05, 0.3]";
const INFER: &str = "/v2/models/tribunal/infer";

async fn post(consortium: &Consortium, path: &str, body: Value) -> (u16, Value) {
    let (status, reply) = consortium.client().post(0, path, body.to_string().into()).await.unwrap();
    (status.as_u16(), serde_json::from_slice(&reply).unwrap())
}

fn tensors(customer: &str, cutoffs: &[Option<f64>]) -> Value {
    let shape = [cutoffs.len()];
    json!({
        "inputs": [
            {"name": "customer_id", "datatype": "BYTES", "shape": shape, "data": vec![customer; cutoffs.len()]},
            {"name": "cutoff", "datatype": "FP64", "shape": shape, "data": cutoffs},
        ],
        "outputs": [{"name": "prediction"}, {"name": "cutoff"}],
    })
}

async fn passes_check(consortium: &Consortium, answers: &[Answer]) -> bool {
    let (mut lines, history) = (Vec::new(), consortium.cluster.dir.join("cutoffs.jsonl"));
    for (request, answer) in answers.iter().enumerate() {
        let line = Line {
            request,
            requests: answers.len(),
            customer_id: answer.customer_id.clone(),
            explain: true,
            http_status: Some(200),
            answer: to_raw_value(answer).ok(),
            ..Line::default()
        };
        line.append_to(&mut lines);
    }
    std::fs::write(&history, lines).unwrap();
    consortium.command(&["check", text(&history)]).await.status.success()
}

async fn decides_at_the_named_cutoff(layer: &str) -> anyhow::Result<()> {
    let consortium = Consortium::under(small_world(), &[layer, RANGE, "policy.flagged = 'offer'"]).await;
    consortium.train().await;
    let usual = consortium.answers().await;
    let mut answers = Vec::new();
    for cutoff in [0.05, 0.12, 0.3] {
        let named = |it: &Answer| Application {
            cutoff: Some(cutoff),
            ..Application::new(it.customer_id.parse().unwrap(), true)
        };
        let own = consortium.client().decide_all(&Vec::from_iter(usual.iter().map(named))).await?;
        for (own, usual) in own.iter().zip(&usual) {
            assert_eq!((own.cutoff, own.risk, &own.alerts), (Some(cutoff), usual.risk, &usual.alerts));
            assert_eq!(own.prediction == Some(Prediction::Decline), own.risk > Some(cutoff));
            assert!(cutoff != 0.12 || *usual == Answer { cutoff: None, ..own.clone() });
        }
        answers.extend(own);
    }
    assert!(BTreeSet::from_iter(answers.iter().map(|it| (it.status, it.prediction))).len() >= 4);
    assert!(passes_check(&consortium, &answers).await);
    let turned =
        answers.iter().find(|it| it.cutoff == Some(0.05) && (0.05..0.12).contains(&it.risk.unwrap()));
    let turned = turned.unwrap().clone();
    for cutoff in [None, Some(0.0499)] {
        assert!(!passes_check(&consortium, &[Answer { cutoff, ..turned.clone() }]).await);
    }

    let customer = turned.customer_id.as_str();
    let mixed = json!({"applications": [{"customer_id": customer}, {"customer_id": customer, "cutoff": 0.3}], "cutoff": 0.05});
    let (_, reply) = post(&consortium, "/v1/score/batch", mixed).await;
    assert_eq!([0, 1].map(|at| reply["answers"][at]["prediction"].clone()), ["decline", "approve"]);
    let (_, reply) = post(&consortium, INFER, tensors(customer, &[Some(0.05), None])).await;
    assert_eq!(reply["outputs"][0]["data"], json!(["decline", "approve"]));
    assert_eq!(reply["outputs"][1]["data"], json!([0.05, null]));
    for cutoff in [0.05f64.next_down(), 0.3f64.next_up(), -1.0] {
        for (path, body) in [
            ("/v1/score", json!({"customer_id": customer, "cutoff": cutoff})),
            ("/v1/score/batch", json!({"customer_ids": [customer], "cutoff": cutoff})),
            (INFER, tensors(customer, &[None, Some(cutoff)])),
        ] {
            let (status, reply) = post(&consortium, path, body).await;
            assert!(status == 400 && reply["error"].to_string().contains("`cutoff`"), "{reply}");
        }
    }

    let request = json!({"customer_id": customer, "application_id": "A-1", "cutoff": 0.05, "explain": true});
    let told: Answer = serde_json::from_value(post(&consortium, "/v1/score", request).await.1)?;
    let logged = ["explain", "--application-id", "A-1"];
    eventually("the decision is in the log", async || consortium.command(&logged).await.status.success())
        .await;
    assert_eq!(consortium.json::<Answer>(&logged).await, told);
    let record = success(consortium.command(&["decisions", "--application-id", "A-1"]).await);
    assert_eq!(serde_json::from_str::<Value>(&record)?["cutoff"], 0.05);
    let notice: Value = consortium.json(&["notice", "write", "--application-id", "A-1"]).await;
    assert_eq!((&notice["cutoff"], &notice["action"]), (&json!(0.05), &json!(told.action)));

    let receipt = success(consortium.command(&["score", "--receipt", "--cutoff", "0.05", customer]).await);
    success(consortium.verify(&receipt).await);
    for other in ["", r#""cutoff":0.3,"#, r#""cutoff":0.0499,"#] {
        assert_fails_naming(
            consortium.verify(&receipt.replace(r#""cutoff":0.05,"#, other)).await,
            &["1 of 1"],
        );
    }
    Ok(())
}

#[tokio::test]
async fn the_panels_decide_at_the_cutoff_that_a_request_names() -> anyhow::Result<()> {
    decides_at_the_named_cutoff("top_layer = 'panels'").await
}

#[tokio::test]
async fn the_anchored_layer_decides_at_the_cutoff_that_a_request_names() -> anyhow::Result<()> {
    decides_at_the_named_cutoff(ANCHORED).await
}

/// The customers name each of these cut-offs in turn.
async fn decided_at(consortium: &Consortium, cutoffs: &[Option<f64>]) -> Vec<Answer> {
    let named = |(customer, &cutoff)| Application { cutoff, ..Application::new(customer, true) };
    let applications = consortium.customers().into_iter().zip(cutoffs.iter().cycle()).map(named);
    consortium.client().decide_all(&Vec::from_iter(applications)).await.unwrap()
}

#[tokio::test]
async fn the_swap_set_tries_each_application_at_the_cutoff_that_it_named() {
    let terms = [ANCHORED, RANGE, "policy.flagged = 'offer'", "gates = { max_changed_actions = 1.0 }"];
    let consortium = Consortium::under(synth::Settings { members: 3, ..small_world() }, &terms).await;
    consortium.train().await;
    let cutoffs = [Some(0.05), None, Some(0.3)];
    let before = decided_at(&consortium, &cutoffs).await;
    let log = consortium.cluster.dir.join("log.parquet");
    eventually("the decisions are in the store", async || {
        consortium.command(&["decisions", "--out", text(&log)]).await.status.success()
            && Records::read(&log).is_ok_and(|rows| rows.customers().unwrap().len() == before.len())
    })
    .await;

    // Each customer gets the bank's row of the next.
    let (customers, file) = (consortium.customers(), consortium.file("bank"));
    let pairs = customers.iter().copied().zip(customers.iter().copied().cycle().skip(1));
    Records::read(&file).unwrap().borrowed(pairs).unwrap().write(&file).unwrap();
    success(consortium.command(&["refresh", "--accept-data-change", "bank"]).await);

    let swap_set = consortium.json::<Report>(&["report"]).await.swap_set.unwrap();
    let swaps = swap_set.swaps.iter().map(|it| ((json!(it.from), json!(it.to)), it.applications));
    let after = decided_at(&consortium, &cutoffs).await;
    let changed = Vec::from_iter(before.iter().zip(&after).filter(|(a, b)| a.action != b.action));
    for (swap, applications) in swaps {
        let served = changed.iter().filter(|(a, b)| (json!(a.action), json!(b.action)) == swap);
        assert_eq!(served.count(), applications, "{swap:?}");
    }
    assert_eq!((swap_set.applications, swap_set.better + swap_set.worse), (before.len(), changed.len()));
    // The charter's cut-off would have left these alone.
    let is_safe = |it: &Answer| it.alerts.is_empty() && it.risk_bounds.unwrap()[1] <= 0.12;
    assert!(changed.iter().any(|(a, b)| is_safe(a) && is_safe(b)));
}

/// A crowd's leaps are excused for customers who would be approved anyway, which none is below the default rate.
#[tokio::test]
async fn a_replay_is_alerted_if_it_could_matter_at_the_lowest_cutoff_that_a_request_may_name() {
    let replayed_under = async |range: &str, lowest: f64| {
        let world = synth::Settings { members: 3, absent: 0.0, ..small_world() };
        let consortium = Consortium::under(world, &[ANCHORED, range, "privacy.label_epsilon = 4"]).await;
        consortium.train().await;
        let pull =
            |it: &Answer| it.drivers.iter().flatten().find(|it| it.member == "insurer").unwrap().log_odds;
        let honest = decided_at(&consortium, &[None]).await;
        let donor = honest.iter().min_by(|a, b| pull(a).total_cmp(&pull(b))).unwrap();
        let (donor, file) = (donor.customer_id.parse().unwrap(), consortium.file("insurer"));
        let pairs =
            (0..).zip(consortium.customers()).map(|(at, it)| (it, if at % 2 == 0 { donor } else { it }));
        Records::read(&file).unwrap().borrowed(pairs).unwrap().write(&file).unwrap();
        success(consortium.command(&["refresh", "--accept-data-change", "insurer"]).await);

        let mut alerted = BTreeSet::new();
        for cutoff in [Some(lowest), None, Some(0.3)] {
            let mut answers = decided_at(&consortium, &[cutoff]).await;
            answers.retain(|it| it.alerts.contains(&Alert::at("insurer", AlertKind::Replay)));
            assert!(answers.iter().all(|it| it.action == Action::Refer));
            alerted.insert(BTreeSet::from_iter(answers.into_iter().map(|it| it.customer_id)));
        }
        assert_eq!(alerted.len(), 1, "the alerts depend on the request");
        alerted.pop_first().unwrap()
    };
    let above_the_rate = replayed_under("policy.cutoff_range = [0.12, 0.3]", 0.12).await;
    let below_it = replayed_under(RANGE, 0.05).await;
    assert!(!above_the_rate.is_empty() && below_it.is_superset(&above_the_rate));
    assert!(below_it.len() > above_the_rate.len(), "{} in both", below_it.len());
}
