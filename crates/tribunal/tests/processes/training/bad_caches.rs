//! Cached files that go bad while their nodes run, long after they were checked.

use std::{fs, os::unix::fs::FileExt};

use super::{damage::files, trial::*};
use crate::support::*;

/// Overwrites the second half of these nodes' cached files of one kind, in place, as a failing disk would.
fn rot(consortium: &Consortium, nodes: &str, kind: &str) {
    let cached = consortium.nodes(nodes).into_iter().flat_map(|node| files(&node.data_dir));
    let cached: Vec<_> = cached.filter(|file| file.parent().unwrap().ends_with(kind)).collect();
    assert!(!cached.is_empty(), "no {nodes} has cached its {kind}");
    for file in cached {
        let file = fs::File::options().write(true).open(file).unwrap();
        let bytes = file.metadata().unwrap().len();
        file.write_all_at(&vec![0; bytes as usize / 2], bytes.div_ceil(2)).unwrap();
    }
}

#[tokio::test]
async fn tables_labels_and_rosters_that_go_bad_in_a_term_do_not_change_the_model() {
    let mut trial = Trial::up().await;
    let train = trial.order_until(20).await;
    rot(&trial, "payroll-trainer", "table");
    trial.advance_to(60).await;
    rot(&trial, "coordinator", "labels");
    rot(&trial, "insurer-trainer", "inputs");
    trial.finish(train).await;
}

#[tokio::test]
async fn an_erasure_is_served_although_the_embedders_rosters_have_gone_bad() {
    let consortium = Consortium::without_standbys().await;
    consortium.train().await;
    let customers = &consortium.customers()[..40];
    let ids: Vec<_> = customers.iter().map(ToString::to_string).collect();
    success(consortium.command(&["erase", &ids[0]]).await);
    rot(&consortium, "bank-embedder", "roster");
    let erase: Vec<_> = ["erase"].into_iter().chain(ids[1..].iter().map(String::as_str)).collect();
    success(consortium.command(&erase).await);
    let answers = consortium.client().score_all(customers, false).await.unwrap();
    assert_eq!(answers.iter().filter(|answer| answer.risk.is_some()).count(), 0);
}
