//! A customer's ID may be any short string, and every command and file keeps it exactly.

use std::{collections::HashMap, fs, sync::Arc};

use arrow_array::StringArray;
use charter::CustomerId;
use client::Answer;
use local::Records;
use serde_json::Value;

use crate::support::*;

const SPELLINGS: usize = 7;

/// Neighbours get IDs that a careless reader would take for one another, or would mangle.
fn awkward_id(index: usize) -> String {
    let number = index / SPELLINGS + 1;
    let spellings: [String; SPELLINGS] = [
        format!("{number}"),
        format!("-{number}"),
        format!("0{number}"),
        format!("+{number}"),
        format!("{number} "),
        format!("{number:x>128}"),
        format!("Zoë \"{number}\", \\"),
    ];
    spellings[index % SPELLINGS].clone()
}

fn respell(consortium: &Consortium, member: &str, spell: impl Fn(CustomerId) -> String) {
    let (file, records) = (consortium.file(member), Records::read(&consortium.file(member)).unwrap());
    let ids = StringArray::from_iter_values(records.customers().unwrap().into_iter().map(spell));
    records.with("customer_id", Arc::new(ids)).unwrap().write(&file).unwrap();
}

#[tokio::test]
async fn customers_keep_their_answers_under_awkward_ids() {
    let consortium = Consortium::without_standbys().await;
    let run = async |arguments: &[&str]| success(consortium.command(arguments).await);
    // The bank writes its IDs as strings, and the other members write them as integers.
    respell(&consortium, "bank", |customer| customer.to_string());
    consortium.train().await;
    let before = consortium.answers().await;

    let ids: Vec<_> = (0..before.len()).map(awkward_id).collect();
    let renamed: HashMap<_, _> = consortium.customers().into_iter().zip(&ids).collect();
    for member in consortium.world.members() {
        respell(&consortium, member, |customer| renamed[&customer].clone());
    }
    run(&["refresh"]).await;
    let customers: Vec<_> = ids.iter().map(|id| id.parse().unwrap()).collect();
    let after = consortium.client().score_all(&customers, true).await.unwrap();
    for ((before, after), id) in before.iter().zip(&after).zip(&ids) {
        assert_eq!((&after.customer_id, &after.panels), (id, &before.panels));
    }

    let listed = run(&["export", "customers", "--count", "1000000"]).await;
    let (mut listed, mut all) = (Vec::from_iter(listed.lines()), ids.clone());
    listed.sort_unstable();
    all.sort_unstable();
    assert_eq!(listed, all);

    let few: Vec<_> = ids[..SPELLINGS].iter().map(String::as_str).collect();
    let scored = run(&[&["score", "--explain"], &few[..]].concat()).await;
    let scored: Vec<Answer> = scored.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(
        scored.iter().map(|answer| &answer.panels).eq(after[..SPELLINGS].iter().map(|answer| &answer.panels))
    );
    let reasons: Value = consortium.json(&[&["reasons"], &few[..]].concat()).await;
    for id in &few {
        assert!(reasons["notices"].as_array().unwrap().iter().any(|notice| notice["customer_id"] == *id));
        run(&["explain", id]).await;
    }

    let history = consortium.cluster.dir.join("history");
    run(&["load", "--rate", "200", "--seconds", "1", "--keys", "uniform", "--history", text(&history)]).await;
    run(&["check", text(&history)]).await;
    assert!(!fs::read_to_string(history).unwrap().contains("unknown customer"));

    let genuine = run(&[&["score", "--receipt"], &few[..]].concat()).await;

    assert_eq!(success(consortium.verify(&genuine).await).matches("verified").count(), SPELLINGS);
    let forged = genuine.replace(r#""customer_id":"01""#, r#""customer_id":"1""#);
    assert_fails_naming(consortium.verify(&forged).await, &["1 of 7"]);

    run(&["down"]).await;
    for id in few {
        let logged = run(&["decisions", "--customer", id]).await;
        let mut logged = logged.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()).peekable();
        assert!(logged.peek().is_some() && logged.all(|decision| decision["customer_id"] == id), "{id}");
    }
}
