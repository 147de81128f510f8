//! The decision log holds what clients were told: all of it, and each answer once.

use std::fs;

use charter::CustomerId;
use client::{Answer, Status};
use lab::campaign::disk::{Damage, StoreOutage};
use load::Line;
use rustix::process::Signal;

use crate::support::{Consortium, eventually, success, text};

const GATEWAY: &str = "bank-gateway-0";
/// How many more answers are given while the gateway is under load, before it is struck.
const UNDER_WAY: f64 = 100.0;

pub async fn check(consortium: &mut Consortium) {
    let (customer, mut told) = (CustomerId::from(0), Vec::new());
    // A refusal, then answers from versions that are soon retired.
    told.push(consortium.client().score(customer, false).await.unwrap());
    for command in ["train", "refresh", "refresh", "refresh"] {
        success(consortium.command(&[command]).await);
        told.extend(
            consortium.client().score_all(&[customer, CustomerId::from(u64::MAX)], false).await.unwrap(),
        );
    }
    told.extend(strike_under_load(consortium, Signal::TERM).await.0);
    assert_same(logged(consortium, &[]).await, told.clone());

    // An outage of the store, which a crash interrupts, loses nothing that has reached the disk.
    restart(consortium).await;
    consortium.kill("telecom-embedder").await;
    let outage = StoreOutage::begin(&consortium.cluster.store("bank")).unwrap();
    let degraded =
        consortium.client().score_all(&Vec::from_iter((0..50).map(CustomerId::from)), false).await.unwrap();
    assert!(degraded.iter().all(|answer| answer.status == Status::Degraded));
    told.extend(degraded);
    eventually("they are on the disk", async || count(consortium, "waiting").await == 50.0).await;
    consortium.kill(GATEWAY).await;
    consortium.start("telecom-embedder");
    outage.end().unwrap();
    restart(consortium).await;
    eventually("they are stored", async || count(consortium, "stored_total").await == 50.0).await;
    assert_same(logged(consortium, &[]).await, told.clone());

    // A crash that takes the disk with it keeps what was stored, and the next process adds to that.
    let (_, stored) = strike_under_load(consortium, Signal::KILL).await;
    Damage::Wiped.befall(&consortium.cluster.node(GATEWAY).unwrap().data_dir).unwrap();
    restart(consortium).await;
    let last = consortium.client().score(customer, false).await.unwrap();
    eventually("it is stored", async || count(consortium, "stored_total").await == 1.0).await;
    let log = logged(consortium, &[]).await;
    assert_same(log[..told.len()].to_vec(), told.clone());
    assert!(log.len() > told.len() + stored as usize - 50);
    assert_eq!(log.last(), Some(&last));

    let theirs = log.into_iter().filter(|answer| answer.customer_id == customer.to_string());
    assert_same(logged(consortium, &["--customer", &customer.to_string()]).await, theirs.collect());
}

/// Returns the answers that the load got, and how many the gateway had stored before the signal.
async fn strike_under_load(consortium: &Consortium, signal: Signal) -> (Vec<Answer>, f64) {
    let history = consortium.cluster.dir.join("history");
    let load = consortium.command(&["load", "--rate", "400", "--seconds", "2", "--history", text(&history)]);
    let (before, load) = (count(consortium, "stored_total").await, tokio::spawn(load));
    eventually("load is logged", async || count(consortium, "stored_total").await > before + UNDER_WAY).await;
    let stored = count(consortium, "stored_total").await;
    consortium.signal(GATEWAY, signal);
    load.await.unwrap();
    eventually("it stops", async || consortium.nodes(GATEWAY)[0].running().is_none()).await;

    let history = fs::read_to_string(history).unwrap();
    let lines = history.lines().map(|line| serde_json::from_str::<Line>(line).unwrap());
    (lines.filter_map(|line| line.parsed_answer().unwrap()).collect(), stored)
}

async fn restart(consortium: &mut Consortium) {
    consortium.start(GATEWAY);
    consortium.ready(GATEWAY).await;
}

async fn count(consortium: &Consortium, which: &str) -> f64 {
    consortium.nodes(GATEWAY)[0].metric(&format!("tribunal_decisions_{which}")).await.unwrap_or(0.0)
}

async fn logged(consortium: &Consortium, search: &[&str]) -> Vec<Answer> {
    let lines = success(consortium.command(&[&["decisions"], search].concat()).await);
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[track_caller]
fn assert_same(logged: Vec<Answer>, told: Vec<Answer>) {
    let [logged, told] = [logged, told].map(|answers| {
        let mut texts: Vec<_> = answers.iter().map(|answer| format!("{answer:?}")).collect();
        texts.sort_unstable();
        texts
    });
    let first = logged.iter().zip(&told).find(|(logged, told)| logged != told);
    assert!(logged == told, "{} logged and {} told; they part at {first:?}", logged.len(), told.len());
}
