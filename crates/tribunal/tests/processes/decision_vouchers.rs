//! K37. A stream is part of the decision log only if the ledger or one of the bank's gateways vouches for it.

use std::{fs, path::Path, process::Command};

use charter::Role;
use cluster::identity::Keys;
use control::ledger::{keys, streams};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    onboarding::rotation::{amend, install},
    support::*,
};

const GATEWAY: &str = "bank-gateway-0";

/// Its gateway has logged one decision, in the stream that is returned, and has stopped.
async fn with_one_decision() -> (Consortium, String) {
    let world = data::synth::Settings { members: 3, customers: 1000, features: 9, ..small_world() };
    let consortium = Consortium::under(world, &[]).await;
    consortium.train().await;
    consortium.client().score(consortium.customers()[0], false).await.unwrap();
    stop_once_vouched(&consortium).await;
    assert_eq!(gaps(&consortium).await, json!([]));
    let [stream] = listed(&consortium).await.try_into().unwrap();
    (consortium, stream)
}

async fn stop_once_vouched(consortium: &Consortium) {
    let config = consortium.cluster.operator_config().unwrap();
    let (store, ledger) = (cluster::store::Store::open(&config.store).unwrap(), consortium.ledger());
    let mut vouchers = decisions::Vouchers::new(store, config.identity.load().unwrap().1);
    eventually("the gateway has vouched for its stream", async || {
        let (Ok(listed), Ok(vouched)) = (streams::list(&ledger).await, vouchers.streams(None).await) else {
            return false;
        };
        listed.iter().any(|it| it.open && vouched.contains(&it.stream.parse().unwrap()))
            && streams::is_adopted(&ledger).await.unwrap_or(false)
    })
    .await;
    consortium.stop(GATEWAY).await;
}

/// All that another consortium's gateway has stored: whole, closed, signed, indexed and vouched for.
async fn strangers_log() -> (TempDir, String) {
    let ((stranger, stream), log) = (with_one_decision().await, tempfile::tempdir().unwrap());
    stranger.kill("bank-").await;
    copy_log(&stranger.cluster.store("bank"), log.path());
    (log, stream)
}

fn copy_log(from: &Path, to: &Path) {
    let folders = ["decisions", "decision-streams", "decision-vouchers"].map(|it| from.join(it));
    assert!(Command::new("cp").arg("-r").args(folders).arg(to).status().unwrap().success());
}

async fn gaps(consortium: &Consortium) -> Value {
    let checked = consortium.command(&["decisions", "--check"]).await;
    let gaps = serde_json::from_slice::<Value>(&checked.stdout).unwrap()["gaps"].take();
    assert_eq!(checked.status.success(), gaps == json!([]));
    gaps
}

/// Each decision's stream.
async fn listed(consortium: &Consortium) -> Vec<String> {
    let stream = |line| serde_json::from_str::<Value>(line).unwrap()["stream"].as_str().unwrap().to_owned();
    success(consortium.command(&["decisions"]).await).lines().map(stream).collect()
}

async fn ledger_forgets(consortium: &Consortium, prefix: &str) {
    let ledger = consortium.ledger();
    for entry in ledger.list(prefix).await.unwrap() {
        ledger.delete(&entry.key, &[]).await.unwrap();
    }
}

async fn run_gateway(consortium: &mut Consortium) {
    consortium.start(GATEWAY);
    stop_once_vouched(consortium).await;
}

fn gateway_forgets(consortium: &Consortium) {
    fs::remove_dir_all(consortium.cluster.node(GATEWAY).unwrap().data_dir.join("kept")).unwrap();
}

#[tokio::test]
async fn a_stream_that_no_gateway_of_the_bank_wrote_does_not_pass_for_part_of_the_log() {
    let (log, forged) = strangers_log().await;
    let (mut bank, true_stream) = with_one_decision().await;
    let store = bank.cluster.store("bank");
    copy_log(log.path(), &store);
    let is_told_apart = async |bank: &Consortium| {
        assert_eq!(listed(bank).await, [&*true_stream]);
        let Value::Array(gaps) = gaps(bank).await else { panic!() };
        assert!(gaps.contains(&json!({"stream": forged, "from": 0, "until": null, "loss": "unvouched"})));
        assert!(gaps.iter().all(|gap| gap["stream"] != *true_stream));
    };
    is_told_apart(&bank).await;

    // Neither the index nor the loss of the ledger and the gateway's disk gets it in.
    ledger_forgets(&bank, "log-").await;
    gateway_forgets(&bank);
    is_told_apart(&bank).await;
    run_gateway(&mut bank).await;
    is_told_apart(&bank).await;

    // As if the gateway had died before it told anyone: only the closing records speak for its streams.
    ledger_forgets(&bank, keys::LOG_STREAMS).await;
    ledger_forgets(&bank, keys::LOG_DAYS).await;
    gateway_forgets(&bank);
    ["decision-streams", "decision-vouchers"]
        .iter()
        .for_each(|it| fs::remove_dir_all(store.join(it)).unwrap());
    is_told_apart(&bank).await;
    run_gateway(&mut bank).await;
    is_told_apart(&bank).await;

    // The ledger has been told again, so the true stream cannot be removed unnoticed either.
    bank.kill("bank-embedder").await;
    fs::remove_dir_all(store.join(format!("decisions/day={}/{true_stream}", &true_stream[..10]))).unwrap();
    fs::remove_file(store.join("decision-streams").join(&true_stream)).unwrap();
    assert!(gaps(&bank).await.as_array().unwrap().iter().any(|gap| gap["stream"] == *true_stream));
}

#[tokio::test]
async fn what_the_log_held_before_it_was_adopted_outlasts_the_ledger_and_the_banks_authority() {
    // Like one of an earlier release's that the ledger had forgotten, this has no word from any gateway of the bank.
    let (log, earlier) = strangers_log().await;
    let (mut bank, later) = with_one_decision().await;
    fs::remove_dir_all(bank.cluster.store("bank").join("decision-vouchers")).unwrap();
    copy_log(log.path(), &bank.cluster.store("bank"));
    ledger_forgets(&bank, "log-").await;
    gateway_forgets(&bank);
    let is_whole = async |bank: &Consortium| {
        assert_eq!((listed(bank).await, gaps(bank).await), (vec![earlier.clone(), later.clone()], json!([])));
    };
    is_whole(&bank).await;
    run_gateway(&mut bank).await;
    is_whole(&bank).await;
    ledger_forgets(&bank, "log-").await;
    is_whole(&bank).await;

    // The authority is replaced at once, as after a theft, with the ledger back from before any stream.
    streams::mark_adopted(&bank.ledger()).await.unwrap();
    bank.kill("").await;
    let mut keys = Keys::open(&bank.cluster.dir.join("keys/bank")).unwrap();
    keys.add_authority().and_then(|()| keys.retire_authority()).unwrap();
    amend(&bank, &[]).await;
    for node in bank.nodes("bank-") {
        install(&config_of(&node).identity.certificate, &keys.issue(&node.name, node.role, 9).unwrap());
    }
    let operator = bank.cluster.operator_config().unwrap().identity;
    install(&operator.certificate, &keys.issue("operator", Role::Operator, 9).unwrap());
    bank.start("");
    stop_once_vouched(&bank).await;
    is_whole(&bank).await;
    ledger_forgets(&bank, "log-").await;
    is_whole(&bank).await;
}
