//! Seals, alerts, the tally and receipts.

use std::{fmt::Write, fs};

use charter::{Charter, Digest, Publication, Version};
use cluster::{cache::Cache, config, store::Store};
use hub::{operator::Operator, receipt::Auditor, version::Loaded};
use lab::{
    client::{Alert, AlertKind, Answer, Prediction, Status},
    proxy::{GoBetween, Message},
};
use serde_json::{Value, json};

use crate::support::*;

async fn up() -> Consortium {
    Consortium::up_with(small_world(), |settings| {
        settings.amendments.push("privacy.label_epsilon = 4".into())
    })
    .await
}

fn operator(consortium: &Consortium) -> Operator {
    Operator::new(&consortium.cluster.operator_config().unwrap()).unwrap()
}

/// Gives the telecom a file of three columns, the first a noisy view of the risk. It leaves out a
/// fifth of the customers. `source` says whose row each of the others gets.
fn write_telecom(consortium: &Consortium, source: impl Fn(u64) -> u64) {
    let (world, mut file) = (&consortium.world, String::from("customer_id,strain,calls,texts\n"));
    for index in (0..world.settings().customers).filter(|index| index % 5 != 0) {
        let [a, b, c, ..] = world.customer(source(index)).0.to_le_bytes();
        let strain = world.probability(source(index)).ln() + f64::from(a) / 64.0;
        writeln!(file, "{},{strain},{b},{c}", world.customer(index)).unwrap();
    }
    fs::remove_file(consortium.file("telecom")).ok();
    fs::write(consortium.file("telecom").with_extension("csv"), file).unwrap();
}

fn alerted(answers: &[Answer]) -> usize {
    answers.iter().filter(|answer| !answer.alerts.is_empty()).count()
}

#[tokio::test]
async fn a_replay_before_sealing_is_flagged_under_its_member_and_tallied() {
    let consortium = up().await;
    write_telecom(&consortium, |index| index);
    consortium.train().await;
    let honest = consortium.answers().await;
    assert!(alerted(&honest) <= honest.len() / 100, "{} honest answers have alerts", alerted(&honest));

    let known = || (0..).zip(&honest).filter(|(index, _)| index % 5 != 0);
    let bench = |answer: &Answer| answer.panels.as_ref().unwrap().last().unwrap().risk;
    let (donor, _) = known().min_by(|a, b| bench(a.1).total_cmp(&bench(b.1))).unwrap();
    let declined = known().filter(|(_, answer)| answer.prediction == Some(Prediction::Decline));
    let victims: Vec<u64> = declined.map(|(index, _)| index).take(200).collect();
    write_telecom(&consortium, |index| if victims.contains(&index) { donor } else { index });
    success(consortium.command(&["refresh"]).await);

    let (attacked, replay) =
        (consortium.answers().await, Alert { member: "telecom".into(), kind: AlertKind::Replay });
    for answer in victims.iter().map(|&index| &attacked[index as usize]) {
        assert!(answer.status == Status::Flagged && answer.alerts.contains(&replay), "{answer:?}");
    }
    assert!(alerted(&attacked) <= victims.len() + attacked.len() / 100);
    let asked = json!({"customer_ids": victims.iter().map(|&index| &attacked[index as usize].customer_id).collect::<Vec<_>>()});
    let at = async |gateway| {
        consortium.client().post(gateway, "/v1/score/batch", asked.to_string().into()).await.unwrap()
    };
    assert_eq!(at(0).await, at(1).await);

    let tally: Value = consortium.json(&["tally"]).await;
    let replays =
        attacked.iter().filter(|answer| answer.alerts.contains(&replay)).count() + 2 * victims.len();
    assert_eq!(tally["answers"], 2 * honest.len() + 2 * victims.len());
    assert_eq!(tally["members"]["telecom"]["replay"], replays);
    let members = tally["members"].as_object().unwrap();
    let dissenter = members.iter().max_by_key(|(_, marks)| marks["dissent"].as_u64()).unwrap().0;
    assert_eq!(dissenter, "telecom", "{tally}");
    assert!(success(consortium.command(&["tally"]).await).contains("telecom"));

    success(consortium.command(&["rollback"]).await);
    let alerts = |answers: Vec<Answer>| answers.into_iter().map(|answer| answer.alerts).collect::<Vec<_>>();
    assert_eq!(alerts(consortium.answers().await), alerts(honest));
}

#[tokio::test]
async fn a_member_cannot_show_one_embedding_and_seal_another() {
    let mut consortium = Consortium::up_with(small_world(), |settings| settings.replicas = 1).await;
    let liar = GoBetween::stand_before(&mut consortium.cluster, "payroll-trainer-0").await.unwrap();
    liar.meddle(|mut message| {
        if let Message::Shown(chunk) = &mut message {
            let mut entries = chunk.data.to_vec();
            entries[20] ^= 1;
            chunk.data = entries.into();
        }
        vec![message]
    });
    assert_fails_naming(consortium.command(&["train"]).await, &["payroll", "not sealed"]);
    assert_eq!(consortium.status().await.version, None);
}

#[tokio::test]
async fn gateways_load_no_version_that_is_unsigned_or_altered() {
    let consortium = Consortium::up_with(small_world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let operator = operator(&consortium);
    let signed = operator.record().await.unwrap().serving.active.unwrap();
    let (disk, store) = (tempfile::tempdir().unwrap(), consortium.cluster.operator_config().unwrap().store);
    let cache = Cache::open(disk.path(), Store::open(&store).unwrap()).unwrap();
    assert!(Loaded::load(&cache, &operator.charter, signed.clone()).await.is_ok());

    let alterations: [fn(&mut Publication); 7] = [
        |publication| publication.version = Version(2),
        |publication| publication.signatures.truncate(4),
        |publication| publication.signatures.push(publication.signatures[0].clone()),
        |publication| publication.signatures[3] = publication.signatures[0].clone(),
        |publication| publication.manifest.seals.swap(1, 2),
        |publication| publication.manifest.alerts = Digest::default(),
        |publication| publication.manifest.contents.towers[4] = Digest::default(),
    ];
    for alter in alterations {
        let mut altered = signed.clone();
        alter(&mut altered);
        let refusal = Loaded::load(&cache, &operator.charter, altered).await.err().unwrap();
        assert!(refusal.to_string().contains("signature"), "{refusal}");
    }
}

/// Every value that differs from `value` in one leaf, or by one element or field.
fn forgeries(value: &Value) -> Vec<Value> {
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
    let answers = consortium.answers().await;
    let first =
        |like: fn(&Answer) -> bool| &answers.iter().find(|answer| like(answer)).unwrap().customer_id[..];
    let certified = first(|answer| answer.status == Status::Certified);
    let (flagged, alerted) =
        (first(|answer| !answer.could_flip.is_empty()), first(|answer| !answer.alerts.is_empty()));
    let mut receipts =
        success(consortium.command(&["score", "--receipt", certified, flagged, alerted]).await);
    consortium.kill("telecom-embedder").await;
    receipts += &success(consortium.command(&["score", "--receipt", certified]).await);

    let [charter, heads, file] =
        ["charter.toml", "heads", "receipts"].map(|name| consortium.cluster.dir.join(name));
    success(consortium.command(&["heads", "--out", text(&heads)]).await);
    success(consortium.command(&["down"]).await);
    let verify = async |receipts: &str| {
        fs::write(&file, receipts).unwrap();
        tribunal(&["verify", "--charter", text(&charter), "--heads", text(&heads), text(&file)]).await
    };
    assert_eq!(success(verify(&receipts).await).matches("verified").count(), 4);
    assert_fails_naming(verify(&receipts.replace("degraded", "certified")).await, &["1 of 4"]);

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
