//! K37. A stream is part of the decision log only if the ledger or one of the bank's gateways vouches for it.

use std::{fs, path::Path, process::Command};

use charter::Role;
use cluster::{
    identity::Keys,
    store::{
        Store, StoreConfig,
        backup::{Backup, Owner},
    },
};
use control::ledger::{keys, streams};
use decisions::Vouchers;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    onboarding::rotation::{amend, install},
    support::*,
};

const GATEWAY: &str = "bank-gateway-0";

fn world() -> data::synth::Settings {
    data::synth::Settings { members: 3, customers: 1000, features: 9, ..small_world() }
}

/// Its gateway has logged one decision, in the stream that is returned, and has stopped.
async fn with_one_decision() -> (Consortium, String) {
    let consortium = Consortium::under(world(), &[]).await;
    consortium.train().await;
    consortium.client().score(consortium.customers()[0], false).await.unwrap();
    stop_once_vouched(&consortium).await;
    assert_eq!(gaps(&consortium).await, json!([]));
    let [stream] = listed(&consortium).await.try_into().unwrap();
    (consortium, stream)
}

fn vouchers(consortium: &Consortium) -> Vouchers {
    let config = consortium.cluster.operator_config().unwrap();
    Vouchers::new(Store::open(&config.store).unwrap(), config.identity.load().unwrap().1)
}

async fn stop_once_vouched(consortium: &Consortium) {
    let (mut vouchers, ledger) = (vouchers(consortium), consortium.ledger());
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
    replace_the_authority(&mut bank).await;
    is_whole(&bank).await;
    ledger_forgets(&bank, "log-").await;
    is_whole(&bank).await;
}

async fn replace_the_authority(bank: &mut Consortium) {
    bank.kill("").await;
    let mut keys = Keys::open(&bank.cluster.dir.join("keys/bank")).unwrap();
    keys.add_authority().and_then(|()| keys.retire_authority()).unwrap();
    amend(bank, &[]).await;
    for node in bank.nodes("bank-") {
        install(&config_of(&node).identity.certificate, &keys.issue(&node.name, node.role, 9).unwrap());
    }
    let operator = bank.cluster.operator_config().unwrap().identity;
    install(&operator.certificate, &keys.issue("operator", Role::Operator, 9).unwrap());
    bank.start("");
    stop_once_vouched(bank).await;
}

fn remove_the_log(bank: &Consortium) {
    for folder in ["decisions", "decision-streams", "decision-vouchers"] {
        fs::remove_dir_all(bank.cluster.store("bank").join(folder)).unwrap();
    }
}

#[tokio::test]
async fn a_late_restore_under_new_keys_brings_back_the_true_streams_and_only_an_operator_any_other() {
    let ((log, other), backup) = (strangers_log().await, tempfile::tempdir().unwrap());
    let (mut bank, true_stream) = with_one_decision().await;
    copy_log(log.path(), &bank.cluster.store("bank"));
    success(bank.command(&["backup", "--member", "bank", "--out", text(backup.path())]).await);

    // The bank loses all that knew of the stream, and adopts a log without it.
    ledger_forgets(&bank, "log-").await;
    bank.kill("").await;
    remove_the_log(&bank);
    for node in [bank.nodes("bank-embedder"), bank.nodes(GATEWAY)].concat() {
        for folder in ["kept", "sent", "outbox", "decisions"] {
            fs::remove_dir_all(node.data_dir.join(folder)).ok();
        }
    }
    replace_the_authority(&mut bank).await;
    assert_eq!(listed(&bank).await, [""; 0]);

    success(bank.command(&["restore", "--member", "bank", text(backup.path())]).await);
    assert_eq!(listed(&bank).await, [&*true_stream]);
    assert_eq!(gaps(&bank).await, json!([{"stream": other, "from": 0, "until": null, "loss": "unvouched"}]));

    assert_fails_naming(bank.command(&["repair", "vouch", &other, &format!("{other}0")]).await, &["no file"]);
    assert_eq!(listed(&bank).await, [&*true_stream]);
    success(bank.command(&["repair", "vouch", &other]).await);
    assert_eq!((listed(&bank).await, gaps(&bank).await), (vec![other, true_stream], json!([])));
}

#[tokio::test]
async fn a_backup_from_before_the_adoption_is_whole_whether_it_is_restored_before_or_after_that() {
    let ((log, earlier), backup) = (strangers_log().await, tempfile::tempdir().unwrap());
    let old_store = Store::open(&StoreConfig::folder(log.path())).unwrap();
    let owner = Owner { member: "bank".into(), consortium: None };
    Backup::begin(&old_store, owner, backup.path()).await.unwrap().finish(|_| ()).await.unwrap();
    let (mut bank, later) = with_one_decision().await;
    let restore = ["restore", "--member", "bank", text(backup.path())];
    success(bank.command(&restore).await);
    assert_eq!((listed(&bank).await, gaps(&bank).await), (vec![earlier.clone(), later.clone()], json!([])));

    // The restore's own voucher must not end an adoption, or the streams that the backup lacks would be left out.
    fs::remove_dir_all(bank.cluster.store("bank").join("decision-vouchers")).unwrap();
    ledger_forgets(&bank, "log-").await;
    gateway_forgets(&bank);
    success(bank.command(&restore).await);
    assert!(vouchers(&bank).streams(None).await.unwrap().contains(&earlier.parse().unwrap()));
    assert!(!vouchers(&bank).show_an_adoption().await.unwrap());
    run_gateway(&mut bank).await;
    assert_eq!(listed(&bank).await, [earlier, later]);
}

#[tokio::test]
async fn a_forged_stream_steers_neither_the_slopes_of_an_old_decision_nor_the_swap_set() {
    let (log, _) = strangers_log().await;
    let mut bank = Consortium::under(world(), &["gates = { max_changed_actions = 1.0 }"]).await;
    bank.train().await;
    stop_once_vouched(&bank).await;

    // Only under a version from before 5.0.0 does the log say what a position means.
    bank.stop("coordinator").await;
    let store = Store::open(&bank.cluster.operator_config().unwrap().store).unwrap();
    let name = "models/versions/1";
    let model = store.get(name).await.unwrap().unwrap();
    let former = str::from_utf8(&model).unwrap().replace(r#""names_rows":true"#, r#""names_rows":false"#);
    assert_ne!(former.as_bytes(), &model[..]);
    store.put(name, former.into()).await.unwrap();
    let file = bank.cluster.dir.join("slopes");
    let rows = async |bank: &Consortium| {
        let moment = ["--version", "1", "--revision", "0", "--position", "7"];
        let export = ["export", "slopes", "--member", "telecom", "--out", text(&file)];
        success(bank.command(&[&export[..], &moment].concat()).await);
        serde_json::from_slice::<Value>(&fs::read(&file).unwrap()).unwrap()["rows"].take()
    };
    let before = rows(&bank).await;
    copy_log(log.path(), &bank.cluster.store("bank"));
    let after = rows(&bank).await;
    store.put(name, model).await.unwrap();

    bank.start("coordinator");
    bank.start(GATEWAY);
    let customer = bank.customers()[1];
    let is_decided = async || bank.client().score(customer, false).await.is_ok_and(|it| it.risk.is_some());
    eventually("another customer is decided", is_decided).await;
    eventually("the store has that", async || {
        success(bank.command(&["decisions"]).await)
            .lines()
            .any(|line| serde_json::from_str::<Value>(line).unwrap()["risk"].is_number())
    })
    .await;
    success(bank.command(&["refresh"]).await);
    let applications = bank.json::<Value>(&["report"]).await["swap_set"]["applications"].take();
    assert_eq!((after, applications), (before, json!(1)));
}
