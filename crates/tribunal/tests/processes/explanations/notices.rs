//! A decision is explained, and gets its notice, after its version is retired and its data has changed.

use std::fs;

use client::Answer;
use serde_json::{Value, json};

use super::planted::{Customer, Planted};
use crate::support::{Consortium, assert_fails_naming, eventually, success, text, tribunal};

const CODES: &str = r#"
reason = [
    { code = "T1", text = "Late payments", columns = ["late_*"] },
    { code = "T2", text = "Length or type of account", columns = ["tenure", "plan", "address"] },
    { code = "T9", text = "Other information", columns = ["*"] },
]"#;

/// Scores an application, and returns the answer once the log has it.
pub async fn apply(consortium: &Consortium, customer: Customer) -> Answer {
    let body = json!({"customer_id": customer.id, "application_id": "A-1", "explain": true});
    let (_, answer) = consortium.client().post(0, "/v1/score", body.to_string().into()).await.unwrap();
    let is_logged =
        async || consortium.command(&["explain", "--application-id", "A-1"]).await.status.success();
    eventually("the decision is in the log", is_logged).await;
    serde_json::from_slice(&answer).unwrap()
}

pub async fn check(consortium: &Consortium, planted: &Planted, told: &Answer) {
    assert_fails_naming(consortium.command(&["rollback", "--to", "1"]).await, &["not kept"]);
    let sealed = consortium.cluster.store("telecom").join("sealed/1");
    let is_patched = async || lab::campaign::disk::files(&sealed.join("table")).unwrap().is_empty();
    eventually("the telecom has replaced the first table by a patch", is_patched).await;
    assert_eq!(&consortium.json::<Answer>(&["explain", "--application-id", "A-1"]).await, told);
    assert_fails_naming(
        consortium.command(&["explain", "--application-id", "A-2"]).await,
        &["no such decision"],
    );

    let [slopes, codes, release] =
        ["slopes-1.json", "codes.toml", "release.json"].map(|it| consortium.cluster.dir.join(it));
    success(
        consortium
            .command(&["export", "slopes", "--member", "telecom", "--version", "1", "--out", text(&slopes)])
            .await,
    );
    fs::write(&codes, CODES).unwrap();
    let config = &consortium.cluster.node("telecom-trainer-0").unwrap().config;
    let ask = async |customer: &str| {
        let files = ["--config", text(config), "--slopes", text(&slopes), "--codes", text(&codes)];
        let released = success(tribunal(&[&["notice", "release", customer], &files[..]].concat()).await);
        fs::write(&release, &released).unwrap();
        serde_json::from_str::<Value>(&released).unwrap()
    };
    let expected = [("T2", "Length or type of account"), ("T1", "Late payments")];
    let released = expected.map(|(code, text)| json!({"code": code, "text": text}));
    let all = ask(&told.customer_id).await;
    assert_eq!(
        all,
        json!({"member": "telecom", "customer_id": told.customer_id, "version": 1, "row": {"position": 0}, "codes": released})
    );

    let write = ["notice", "write", "--application-id", "A-1", "--most", "2", text(&release)];
    let ranked = expected.map(|(code, text)| json!({"member": "telecom", "code": code, "text": text}));
    assert_eq!(consortium.json::<Value>(&write).await["reasons"], json!(ranked));
    let without = success(consortium.command(&write[..4]).await);
    assert!(without.contains("1. Information from telecom"), "{without}");
    ask(&planted.worst()[1].id.to_string()).await;
    assert_fails_naming(consortium.command(&write).await, &["no codes for customer", &told.customer_id]);

    // Another customer's application under the same ID must not stand in for this one.
    let body = json!({"customer_id": planted.worst()[1].id, "application_id": "A-1"});
    consortium.client().post(0, "/v1/score", body.to_string().into()).await.unwrap();
    let explain = || consortium.command(&["explain", "--application-id", "A-1"]);
    eventually("the log has both", async || !explain().await.status.success()).await;
    assert_fails_naming(explain().await, &["2 different applications", &told.customer_id]);
    let chosen = ["explain", "--application-id", "A-1", "--logged", &told.customer_id, "--token", "trial"];
    assert_eq!(&consortium.json::<Answer>(&chosen).await, told);
}
