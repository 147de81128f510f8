//! A member gains nothing by varying what it sends and watching the bank's reply, within a run or across runs.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::{Arc, Mutex},
};

use cluster::wire::SealReply;
use control::operator::Published;
use data::synth;
use lab::{
    privacy::digests::Probe,
    proxy::{Call, GoBetween, Message},
};
use local::Records;
use serde_json::Value;

use super::damage::files;
use crate::{anchored::ANCHORED, support::*};

/// Three members, with a go-between before the telecom's only trainer.
async fn up(terms: &[&str]) -> (Consortium, GoBetween) {
    let world = synth::Settings { members: 3, ..small_world() };
    let mut consortium = Consortium::under(world, terms).await;
    let telecom = GoBetween::stand_before(&mut consortium.cluster, "telecom-trainer-0").await.unwrap();
    (consortium, telecom)
}

/// Every value in a document, by its path.
fn leaves(path: String, document: Value) -> BTreeMap<String, Value> {
    match document {
        Value::Object(fields) => {
            fields.into_iter().flat_map(|(key, it)| leaves(format!("{path}.{key}"), it)).collect()
        }
        Value::Array(items) => {
            (0..).zip(items).flat_map(|(at, it)| leaves(format!("{path}.{at}"), it)).collect()
        }
        leaf => [(path, leaf)].into(),
    }
}

#[tokio::test]
async fn what_a_member_seals_and_signs_changes_in_the_same_places_whether_or_not_a_label_has() {
    compare_runs_with_other_labels(&[]).await;
    compare_runs_with_other_labels(&[ANCHORED]).await;
}

async fn compare_runs_with_other_labels(terms: &[&str]) {
    let (consortium, telecom) = up(terms).await;
    let shown = Arc::new(Mutex::new(BTreeMap::new()));
    let notebook = shown.clone();
    telecom.meddle(move |message| {
        if let Message::Proposed(call, document) = &message {
            notebook.lock().unwrap().extend(leaves(format!("{call:?}"), document.clone()));
        }
        vec![message]
    });
    let train = async || (consortium.train().await.model_digest, shown.lock().unwrap().clone());
    let (first, again) = (train().await, train().await);

    let world = &consortium.world;
    let labels: HashMap<_, _> = (0..world.settings().customers)
        .filter(|&index| world.is_labelled(index))
        .map(|index| (world.customer(index), world.defaults(index) ^ (index < 10)))
        .collect();
    let bank = Records::read(&consortium.file("bank")).unwrap();
    bank.with_labels(|id| labels.get(&id).copied()).unwrap().write(&consortium.file("bank")).unwrap();
    let relabelled = train().await;

    assert!(again.0 == first.0 && relabelled.0 != first.0);
    let moved = |run: &BTreeMap<String, Value>| -> BTreeSet<String> {
        run.keys().filter(|&path| run[path] != first.1[path]).cloned().collect()
    };
    assert_eq!(moved(&again.1), moved(&relabelled.1));
}

#[tokio::test]
async fn a_member_that_answers_differently_in_a_later_term_halts_the_run_under_its_name() {
    answer_differently(&[], 3).await;
    answer_differently(&[ANCHORED], 1).await;
}

async fn answer_differently(terms: &[&str], width: usize) {
    let (consortium, telecom) = up(terms).await;
    let halts = async |offence: &str| {
        assert_fails_naming(consortium.command(&["train"]).await, &["halted: telecom: ", offence]);
    };

    let mut guesses = Probe { width, noisy_labels: Vec::new(), victims: vec![0] }.launch(&telecom);
    halts("other embeddings for the refit").await;
    assert!(guesses.try_recv().is_err());

    let reseals: [fn(SealReply) -> SealReply; 3] = [
        |seal| SealReply { salt_key: vec![7; 32].into(), ..seal },
        |seal| SealReply { records: vec![0; seal.records.len()].into(), ..seal },
        |seal| SealReply { embeddings: vec![0; seal.embeddings.len()].into(), ..seal },
    ];
    for reseal in reseals {
        let mut has_refused = false;
        telecom.meddle(move |message| match message {
            Message::Sealed(seal) if has_refused => vec![Message::Sealed(reseal(seal))],
            Message::Proposed(Call::Sign, _) if !std::mem::replace(&mut has_refused, true) => Vec::new(),
            other => vec![other],
        });
        halts("other sealed embeddings, salts or records").await;
    }
}

#[tokio::test]
async fn failing_to_sign_leaves_no_more_in_the_banks_store_and_spends_no_number() {
    let (consortium, telecom) = up(&[]).await;
    let (store, counts) = (consortium.cluster.store("bank"), Arc::new(Mutex::new(Vec::new())));
    let notebook = counts.clone();
    telecom.meddle(move |message| {
        if let Message::Proposed(Call::Sign, _) = message {
            let mut counts = notebook.lock().unwrap();
            // The bank's own trainer files this one object as it signs, which is at the same moment.
            let count = |folder| {
                files(&store.join(folder)).iter().filter(|it| !it.ends_with("sealed/1/profile")).count()
            };
            counts.push(["sealed", "reports"].map(count));
            if counts.len() < 4 {
                return Vec::new();
            }
        }
        vec![message]
    });
    let Published { version, .. } = consortium.train().await;
    let counts = counts.lock().unwrap();
    assert_eq!((version.0, &counts[..]), (1, &[counts[0]; 4][..]));
}
