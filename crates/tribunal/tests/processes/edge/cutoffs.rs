//! A request's own cut-off, from the charter to everything that reads an answer.

use std::collections::BTreeSet;

use client::{Answer, Application, Prediction};
use load::Line;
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
