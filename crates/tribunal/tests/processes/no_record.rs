//! A customer whom most members have never heard of may be an invented identity.

use std::{collections::HashSet, fmt::Write, fs, path::Path};

use charter::CustomerId;
use client::{Alert, AlertKind};
use data::synth::World;
use local::Records;
use serde_json::{Value, json};

use crate::{anchored::ANCHORED, support::*};

/// The first 32 customers are known to every possible set of the five members. The next 32 are
/// too, but the other members have a row of nulls for them, in place of no row.
const STRANGERS: u64 = 64;

fn holds_record(member: usize, index: u64) -> bool {
    index >= STRANGERS || index >> member & 1 == 1
}

/// Each member gets two columns. The second is null for every other customer, which must not
/// count as having no record.
fn write_files(world: &World, folder: &Path) {
    for (member, name) in world.members().enumerate() {
        let is_bank = name == "bank";
        let mut file = format!("customer_id,strain,age{}\n", if is_bank { ",default" } else { "" });
        for index in 0..world.settings().customers {
            let label = if is_bank { format!(",{}", u8::from(world.defaults(index))) } else { String::new() };
            let cells = if holds_record(member, index) {
                let strain = world.probability(index).ln() + ((index * 7919) >> member & 31) as f64 / 8.0;
                format!("{strain},{}", if index % 2 == 0 { "" } else { "40" })
            } else if is_bank || index >= STRANGERS / 2 {
                ",".into()
            } else {
                continue;
            };
            writeln!(file, "{},{cells}{label}", world.customer(index)).unwrap();
        }
        fs::remove_file(folder.join(format!("{name}.parquet"))).unwrap();
        fs::write(folder.join(format!("{name}.csv")), file).unwrap();
    }
}

#[tokio::test]
async fn a_customer_is_referred_unless_a_majority_of_members_hold_a_record() {
    let consortium = Consortium::up_with(small_world(), |settings| {
        settings.replicas = 1;
        write_files(&World::new(small_world()).unwrap(), &settings.data);
    })
    .await;
    consortium.train().await;
    let post = async |path, body: Value| -> Value {
        let (_, reply) = consortium.client().post(0, path, body.to_string().into()).await.unwrap();
        serde_json::from_slice(&reply).unwrap()
    };
    let alert = json!({"member": null, "kind": "no_record"});
    let has_alert = |answer: &Value| answer["alerts"].as_array().unwrap().contains(&alert);

    let ids: Vec<_> = (0..2 * STRANGERS).map(|index| consortium.world.customer(index).to_string()).collect();
    let batch = post("/v1/score/batch", json!({"customer_ids": ids})).await;
    for (index, answer) in (0..).zip(batch["answers"].as_array().unwrap()) {
        let holders = (0..5).filter(|&member| holds_record(member, index)).count();
        assert_eq!(has_alert(answer), holders < 3, "{holders} members hold a record: {answer}");
        if holders < 3 {
            assert!(answer["status"] == "flagged" && answer["action"] == "refer", "{answer}");
        }
    }
    let counted = consortium.nodes("gateway")[0].metric("tribunal_no_record_total").await;
    assert_eq!(counted, Some(STRANGERS as f64 / 2.0));

    let nobody = &ids[0][..];
    let input = json!({"name": "customer_id", "datatype": "BYTES", "shape": [1], "data": [nobody]});
    let inferred =
        post("/v2/models/tribunal/infer", json!({"inputs": [input], "outputs": [{"name": "alerts"}]}));
    let inferred = inferred.await;
    assert!(
        inferred["outputs"][0]["data"][0].as_str().unwrap().split(',').any(|it| it == "no_record"),
        "{inferred}"
    );
    eventually("the decision is in the log", async || {
        let logged = consortium.command(&["decisions", "--customer", nobody]).await.stdout;
        let first = serde_json::Deserializer::from_slice(&logged).into_iter().next();
        first.is_some_and(|decision| has_alert(&decision.unwrap()))
    })
    .await;

    let mut receipt: Value =
        serde_json::from_str(&success(consortium.command(&["score", "--receipt", nobody]).await)).unwrap();
    success(consortium.verify(&receipt.to_string()).await);
    receipt["alerts"] = json!([]);
    assert!(
        !consortium.verify(&receipt.to_string()).await.status.success(),
        "a receipt without its alert was accepted"
    );
}

#[tokio::test]
async fn a_member_that_denies_a_few_more_records_each_night_is_named() {
    const NIGHTLY: usize = 4;
    let consortium = Consortium::without_standbys().await;
    let customers = consortium.customers();
    // Two members have never known these customers, so the telecom's records make the majority.
    let held = |member: &str| Records::read(&consortium.file(member)).unwrap();
    let known =
        ["telecom", "payroll"].map(|member| HashSet::<_>::from_iter(held(member).customers().unwrap()));
    let thin = customers.iter().copied().filter(|id| known.iter().all(|known| known.contains(id)));
    let thin: Vec<_> = thin.take(customers.len() / 50).collect();
    let deny = |member: &str, denied: &[CustomerId]| {
        let kept = held(member).customers().unwrap().into_iter().filter(|id| !denied.contains(id));
        held(member).borrowed(kept.map(|id| (id, id))).unwrap().write(&consortium.file(member)).unwrap();
    };
    deny("insurer", &thin);
    deny("retailer", &thin);
    consortium.train().await;

    let mut warnings = Vec::new();
    for denied in thin.chunks(NIGHTLY).take(4) {
        deny("telecom", denied);
        success(consortium.command(&["refresh"]).await);
        warnings.push(consortium.status().await.training.warning.unwrap_or_default());
    }
    let expected = "telecom: it denies holding the records of 16 customers that it once held, and 16 of them";
    assert!(!warnings[0].contains("denies") && warnings[3].contains(expected), "{warnings:?}");
    for (customer, answer) in customers.iter().zip(consortium.answers().await) {
        let alerts = answer.alerts.into_iter().filter(|alert| alert.kind == AlertKind::NoRecord);
        let named: Vec<_> = alerts.filter_map(|alert| alert.member).collect();
        assert_eq!(named, Vec::from_iter(thin[..4 * NIGHTLY].contains(customer).then_some("telecom")));
    }
    eventually("the log names the member too", async || {
        let logged = consortium.command(&["decisions", "--customer", thin[0].as_str()]).await.stdout;
        String::from_utf8_lossy(&logged).contains(r#"{"member":"telecom","kind":"no_record"}"#)
    })
    .await;

    success(
        consortium
            .command(&["repair", "clear-alerts", "--member", "telecom", "--withdrawals", "--all"])
            .await,
    );
    let answer = consortium.client().score(thin[0], false).await.unwrap();
    assert!(answer.alerts.contains(&Alert { member: None, kind: AlertKind::NoRecord }), "{answer:?}");
}

#[tokio::test]
async fn the_charter_says_how_many_members_must_hold_a_record() {
    // The fewest holders that will do: if the bank is not among them, and if it is.
    let cases: [(&[&str], [u32; 2]); 3] = [
        (&["policy.min_records = 2"], [2, 2]),
        (&[ANCHORED], [2, 1]),
        (&[ANCHORED, "policy.min_records = 4"], [4, 4]),
    ];
    for (terms, needed) in cases {
        let consortium = Consortium::up_with(small_world(), |settings| {
            settings.replicas = 1;
            settings.amendments.extend(terms.iter().chain(&["cutoff = 0.999"]).map(|&term| term.to_owned()));
            write_files(&World::new(small_world()).unwrap(), &settings.data);
        })
        .await;
        consortium.train().await;
        for (index, answer) in (0..STRANGERS).zip(consortium.answers().await) {
            let (holders, is_banks) = ((index % 32).count_ones(), holds_record(0, index));
            let has_alert = answer.alerts.iter().any(|alert| alert.kind == AlertKind::NoRecord);
            assert_eq!(has_alert, holders < needed[usize::from(is_banks)], "{terms:?}: {answer:?}");
            let holds_against = if is_banks { 4 } else { holders.saturating_sub(1) as u8 };
            assert_eq!(answer.holds_against, terms.contains(&ANCHORED).then_some(holds_against));
        }
        consortium.passes_the_checker().await;
    }
}
