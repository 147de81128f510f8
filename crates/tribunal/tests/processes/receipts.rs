//! A receipt lets an auditor recompute an answer, and nobody can forge one.

use std::fs;

use charter::Charter;
use client::{Answer, Status};
use cluster::config;
use gateway::auditor::Auditor;
use serde_json::{Value, json};

use crate::{defences::up, support::*};

/// Every value that differs from `value` in one leaf, or by one element or field.
pub fn forgeries(value: &Value) -> Vec<Value> {
    let with = |edit: &dyn Fn(&mut Value)| {
        let mut forged = value.clone();
        edit(&mut forged);
        forged
    };
    match value {
        Value::Null => vec![json!(0.5)],
        Value::Bool(truth) => vec![json!(!truth)],
        Value::Number(number) if number.is_u64() => vec![json!(number.as_u64().unwrap() ^ 1)],
        Value::Number(number) => vec![json!(number.as_f64().unwrap().next_up())],
        Value::String(text) => {
            let other = |at: usize| if text[at..].starts_with('1') { "2" } else { "1" };
            let places = [0, text.len() / 2, text.len() - 1];
            places.map(|at| json!([&text[..at], other(at), &text[at + 1..]].concat())).into()
        }
        Value::Array(items) => {
            let added = items.last().cloned().unwrap_or(json!("telecom"));
            let mut all = vec![with(&|forged| forged.as_array_mut().unwrap().push(added.clone()))];
            for (at, item) in items.iter().enumerate() {
                all.push(with(&|forged| drop(forged.as_array_mut().unwrap().remove(at))));
                all.extend(forgeries(item).iter().map(|item| with(&|forged| forged[at] = item.clone())));
            }
            all
        }
        Value::Object(fields) => {
            let mut all = vec![with(&|forged| forged["note"] = json!("approved"))];
            for (name, field) in fields {
                all.push(with(&|forged| drop(forged.as_object_mut().unwrap().remove(name))));
                all.extend(forgeries(field).iter().map(|field| with(&|forged| forged[name] = field.clone())));
            }
            all
        }
    }
}

#[tokio::test]
async fn receipts_verify_offline_and_no_field_can_be_forged() {
    let consortium = up().await;
    consortium.train().await;
    consortium.refresh_with_a_replay().await;
    let answers = consortium.answers().await;
    let first =
        |like: fn(&Answer) -> bool| &answers.iter().find(|answer| like(answer)).unwrap().customer_id[..];
    let certified = first(|answer| answer.status == Status::Certified);
    let (flagged, alerted) =
        (first(|answer| !answer.could_flip.is_empty()), first(|answer| !answer.alerts.is_empty()));
    let mut receipts =
        success(consortium.command(&["score", "--receipt", certified, flagged, alerted]).await);
    consortium.lose("telecom").await;
    receipts += &success(consortium.command(&["score", "--receipt", certified]).await);
    // Most customers have no alert, so the alerts of a customer's neighbours would show as a run of zeros.
    assert!(!receipts.contains(&"00".repeat(64)), "a receipt shows the alerts of other customers");

    let [charter, heads, file] =
        ["charter.toml", "heads", "receipts"].map(|name| consortium.cluster.dir.join(name));
    success(consortium.command(&["heads", "--out", text(&heads)]).await);
    success(consortium.command(&["down"]).await);
    let verify = async |receipts: &str| {
        fs::write(&file, receipts).unwrap();
        tribunal(&["review", "verify", "--charter", text(&charter), "--heads", text(&heads), text(&file)])
            .await
    };
    assert_eq!(success(verify(&receipts).await).matches("verified").count(), 4);
    assert_fails_naming(verify(&receipts.replace("degraded", "certified")).await, &["1 of 4"]);
    // A reader that takes the first of two equal keys would believe the forged one.
    for (key, forged) in
        [("action", "action"), ("action", r"\u0061ction"), ("kind", "kind"), ("heads", "heads")]
    {
        let doubled = receipts.replacen(&format!(r#""{key}":"#), &format!(r#""{forged}":"x","{key}":"#), 1);
        assert_fails_naming(verify(&doubled).await, &[key, "twice"]);
    }

    let (trusted, mut weights): (Charter, _) = (config::read(&charter).unwrap(), fs::read(&heads).unwrap());
    let accepts =
        |auditor: &Auditor, answer: &Value| auditor.verify(answer.as_object().unwrap().clone()).is_ok();
    let receipts: Vec<Value> = receipts.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let auditor = Auditor::new(trusted.clone(), &weights).unwrap();
    for genuine in &receipts {
        assert!(accepts(&auditor, genuine));
        forgeries(genuine).iter().for_each(|forged| assert!(!accepts(&auditor, forged), "{forged}"));
    }
    let mut borrowed = receipts[0].clone();
    borrowed["receipt"]["contributions"][2] = receipts[1]["receipt"]["contributions"][2].clone();
    assert!(
        auditor.verify(borrowed.as_object().unwrap().clone()).unwrap_err().to_string().contains("payroll")
    );

    assert!(!accepts(
        &Auditor::new(Charter { cutoff: 0.120_001, ..trusted.clone() }, &weights).unwrap(),
        &receipts[0]
    ));
    *weights.last_mut().unwrap() ^= 1;
    assert!(!accepts(&Auditor::new(trusted, &weights).unwrap(), &receipts[0]));
}
