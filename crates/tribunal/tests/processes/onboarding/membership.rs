//! From five members to four and back, under traffic and faults. The one that goes is second in the charter, so
//! that three others change places.

use std::{
    fs,
    sync::{Arc, Mutex},
    time::Duration,
};

use charter::Role;
use client::{Answer, Status};
use cluster::net;
use control::operator::Published;
use local::{Change, Lifetime, Records};
use rustix::process::Signal;
use serde_json::{Value, json};
use servers::Browser;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::rotation;
use crate::{
    serving::scene::{BOTH, Scene},
    support::*,
};

const HOSTAGE_TAKER: &str = "insurer";

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_member_is_expelled_and_admitted_again_while_every_application_is_answered() {
    let mut scene = Scene::up_with(|settings| settings.amendments.push("keep_versions = 8".into())).await;
    let usual_warning = scene.status().await.training.warning;
    let (lender, patrol) = (Lender::start(&scene), scene.watch(BOTH));
    let founding = scene.cluster.dir.join(format!("charters/{:.32}.toml", scene.operator.charter.digest()));
    let (customer, trainer) =
        (scene.world.customer(0).to_string(), scene.nodes("insurer-trainer-0").remove(0));
    let expelled_keys = trainer.identity().unwrap();
    let reasons = async |scene: &Scene| -> Vec<Value> {
        let all: Value = scene.json(&["reasons", "--version", "1", &customer]).await;
        all["notices"]
            .as_array()
            .unwrap()
            .iter()
            .filter(|it| it["member"] != HOSTAGE_TAKER)
            .cloned()
            .collect()
    };
    let (first_reasons, first_answers) = (reasons(&scene).await, scene.answers().await);

    // It holds a run up, and has no say in its expulsion. The new gate would reject any other successor.
    scene.signal("insurer-trainer", Signal::STOP);
    let held_up = tokio::spawn(scene.command(&["refresh"]));
    eventually("the run waits", async || scene.status().await.training.waiting_for == [HOSTAGE_TAKER]).await;
    assert_fails_naming(scene.command(&["amend", "--expel", "bank"]).await, &["label holder"]);
    let terms = vec!["gates.max_drift = 0.000001".into()];
    amend(&mut scene, Change { expel: Some(HOSTAGE_TAKER.into()), terms, admit: None }).await;
    assert_fails_naming(held_up.await.unwrap(), &["charter was changed"]);
    for coordinator in scene.nodes("coordinator") {
        let (peer, own) =
            (coordinator.identity().unwrap().peer(), scene.nodes("payroll-trainer-0").remove(0));
        assert!(net::probe(&own.identity().unwrap(), &coordinator.address, peer).await.is_ok());
        assert!(net::probe(&expelled_keys, &coordinator.address, peer).await.is_err());
    }

    // The old version is served as it was, also from an empty disk, and every answer says who is missing.
    scene.stop("gateway-0").await;
    fs::remove_dir_all(scene.nodes("gateway-0")[0].data_dir.join("cache")).unwrap();
    scene.start("gateway-0");
    scene.ready("gateway-0").await;
    for (answer, first) in scene.answers().await.iter().zip(&first_answers) {
        assert_eq!((answer.status, &answer.missing[..]), (Status::Degraded, &[HOSTAGE_TAKER.into()][..]));
        assert_eq!(
            (answer.version, answer.risk, &answer.could_flip),
            (Some(1), first.risk, &first.could_flip)
        );
    }
    let swayed = first_answers.iter().find(|it| it.could_flip.contains(&"telecom".into())).unwrap();
    is_logged_and_explained(&scene, swayed, "A-1").await;
    has_a_receipt(&scene, &customer, text(&founding)).await;
    shows_in_the_console(&scene, &customer).unwrap();
    assert_eq!(reasons(&scene).await, first_reasons);
    takes_an_update(&scene, "telecom", 1).await;
    assert_fails_naming(scene.command(&["amend", "--expel", "payroll"]).await, &["would stop the scoring"]);
    assert_fails_naming(scene.command(&["refresh"]).await, &["members", "tribunal train"]);

    let four = train_through(&mut scene, &["coordinator", "payroll-trainer-0", "telecom-embedder-1"]).await;
    // Nothing is lost on the way, such as the alerts' history. So small a world always draws one warning.
    assert_eq!((four.version.0, &four.warning), (2, &usual_warning));
    assert_panels(&scene, 2, 6 + 1).await;
    has_a_receipt(&scene, &customer, text(&scene.cluster.dir.join("charter.toml"))).await;
    assert_fails_naming(scene.command(&["rollback"]).await, &["members", "since version 1"]);
    let out = scene.cluster.dir.join("exported.parquet");
    let export = ["contributions", "--member", HOSTAGE_TAKER, "--out", text(&out)];
    assert_fails_naming(scene.command(&export).await, &["version 2", "not a member"]);
    success(scene.command(&[&export[..], &["--version", "1"]].concat()).await);
    assert_eq!(scene.publish(&["train", "--epochs", "2"]).await.model_digest, four.model_digest);

    // A newcomer is not missing from a version that it had no part in.
    let terms = vec!["gates.max_drift = 100.0".into()];
    amend(&mut scene, Change { admit: Some(HOSTAGE_TAKER.into()), terms, expel: None }).await;
    scene.kill("insurer-embedder").await;
    outlast_presence().await;
    assert_panels(&scene, 3, 6 + 1).await;
    scene.start("insurer-embedder");
    let five = train_through(&mut scene, &["insurer-trainer-0", "gateway-1", "ledger"]).await;
    assert_eq!(five.version.0, 4);
    assert_panels(&scene, 4, 10 + 1).await;
    assert_eq!(reasons(&scene).await, first_reasons);
    assert_fails_naming(scene.command(&["rollback", "--to", "1"]).await, &["members", "since version 1"]);
    takes_an_update(&scene, HOSTAGE_TAKER, 2).await;
    success(scene.command(&["doctor"]).await);

    let heard = scene.heard(patrol).await;
    assert_eq!(heard.versions(), [1, 2, 3, 4]);
    assert!(heard.answers().all(|it| it.missing.iter().all(|name| name == HOSTAGE_TAKER)));

    // A version that waits for a member to stand by it is given up when that member is expelled.
    scene.lose("payroll").await;
    let held_up = tokio::spawn(scene.command(&["refresh"]));
    eventually("it is announced", async || scene.operator.record().await.unwrap().serving.next.is_some())
        .await;
    amend(&mut scene, Change { expel: Some("payroll".into()), ..Change::default() }).await;
    assert_fails_naming(held_up.await.unwrap(), &["charter was changed"]);
    let status = scene.status().await;
    assert_eq!((status.version, status.expelled), (Some(five.version), vec!["payroll".into()]));

    assert_eq!(lender.unanswered(), Vec::<String>::new());
    success(scene.command(&["decisions", "--out", text(&out)]).await);
    scene.check().await;
}

/// The bank's key signs the entries of updates, also those to a version that was made under its old key.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn scoring_and_updates_go_on_when_the_bank_or_another_member_replaces_its_secret() {
    let mut scene = Scene::up().await;
    takes_an_update(&scene, "payroll", 1).await;
    for (version, member) in [(2, "bank"), (3, "telecom")] {
        scene.stop("").await;
        rotation::replace_secret(&mut scene, member).await;
        scene.reconnect();
        let (client, customer) = (scene.client(), scene.world.customer(0));
        let lacks_it = async || client.score(customer, false).await.is_ok_and(|it| it.missing == [member]);
        eventually("answers lack only that member", lacks_it).await;
        let updated = timeout(Duration::from_secs(60), takes_an_update(&scene, "payroll", version)).await;
        updated.expect("the update is served");
        // No version from before the new key is published again, whether it is still served or already replaced.
        let earlier = (version - 1).to_string();
        let (rollback, refusal) =
            (["rollback", "--to", &earlier], ["keys", &format!("since version {earlier}")]);
        assert_fails_naming(scene.command(&rollback).await, &refusal);
        scene.publish(&["train", "--epochs", "2"]).await;
        assert_fails_naming(scene.command(&rollback).await, &refusal);
        assert_panels(&scene, version, 10 + 1).await;
        takes_an_update(&scene, member, version + 2).await;
    }
}

#[tokio::test]
async fn a_member_that_signed_anothers_new_key_can_be_expelled_before_the_next_version() {
    let mut consortium = Consortium::without_standbys().await;
    consortium.train().await;
    consortium.stop("").await;
    rotation::replace_secret(&mut consortium, "insurer").await;
    let filed =
        consortium.cluster.store("bank").join(format!("charters/{}", consortium.operator().charter.digest()));
    eventually("the first step is filed", async || filed.exists()).await;
    let kept =
        consortium.nodes("coordinator")[0].data_dir.join("kept/charters").join(filed.file_name().unwrap());
    eventually("the coordinator keeps it too", async || kept.exists()).await;

    let [present, first] = ["charter.toml", "first-step.toml"].map(|name| consortium.cluster.dir.join(name));
    for extension in ["toml", "signatures"] {
        fs::copy(present.with_extension(extension), first.with_extension(extension)).unwrap();
    }

    consortium.stop("").await;
    fs::remove_dir_all(consortium.cluster.dir.join("keys/telecom")).unwrap();
    rotation::amend(&consortium, &["--expel", "telecom"]).await;
    for node in consortium
        .nodes("")
        .iter()
        .filter(|node| node.member != "telecom" && !node.name.contains("coordinator"))
    {
        consortium.start(&node.name);
    }
    consortium.ready("ledger").await;
    fs::remove_file(&filed).unwrap();
    assert_fails_naming(consortium.command(&["train"]).await, &["unseat insurer and telecom"]);
    consortium.start("coordinator");
    eventually("the first step is filed again from the coordinator's disk", async || filed.exists()).await;

    // Once that disk has lost it too, a coordinator has to run under the first step again, which it does only on an empty one.
    consortium.stop("coordinator").await;
    [&filed, &kept].iter().for_each(|file| fs::remove_file(file).unwrap());
    let coordinator = consortium.nodes("coordinator").remove(0);
    let (own, empty) = (config_of(&coordinator), consortium.cluster.dir.join("empty"));
    for charter_and_disk in [(first, empty), (own.identity.charter, own.data_dir)] {
        consortium.stop("coordinator").await;
        edit_config(&coordinator, |config| (config.identity.charter, config.data_dir) = charter_and_disk);
        consortium.start("coordinator");
        eventually("the first step is filed once more", async || filed.exists()).await;
    }
    assert_eq!(consortium.train().await.version.0, 2);
}

/// A client that fails over between the gateways, as a lender's does.
struct Lender {
    unanswered: Arc<Mutex<Vec<String>>>,
    asking: AbortOnDropHandle<()>,
}

impl Lender {
    fn start(scene: &Scene) -> Self {
        let (client, customers, unanswered) =
            (scene.client(), scene.customers(), Arc::<Mutex<Vec<_>>>::default());
        let noted = unanswered.clone();
        let asking = tokio::spawn(async move {
            for customer in customers.into_iter().cycle() {
                match client.score(customer, false).await {
                    Ok(answer) if answer.prediction.is_some() => {}
                    other => noted.lock().unwrap().push(format!("{other:?}")),
                }
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        });
        Self { unanswered, asking: AbortOnDropHandle::new(asking) }
    }

    fn unanswered(self) -> Vec<String> {
        assert!(!self.asking.is_finished());
        self.unanswered.lock().unwrap().clone()
    }
}

async fn amend(scene: &mut Scene, change: Change) {
    scene.cluster.amend(&change, Lifetime::Tethered).await.unwrap();
    scene.reconnect();
}

/// Kills and restarts each of these in turn, from when the run has begun.
async fn train_through(scene: &mut Scene, victims: &[&str]) -> Published {
    let before = scene.status().await.training.run;
    // Until the faults are over, the run cannot end.
    scene.signal("retailer-trainer", Signal::STOP);
    let training = tokio::spawn(scene.json(&["train", "--epochs", "2"]));
    eventually("the run begins", async || scene.status().await.training.run > before).await;
    for victim in victims {
        scene.kill(victim).await;
        scene.start(victim);
        if scene.nodes(victim)[0].role != Role::Trainer {
            scene.ready(victim).await;
        }
    }
    scene.signal("retailer-trainer", Signal::CONT);
    training.await.unwrap()
}

async fn assert_panels(scene: &Scene, version: u64, panels: usize) {
    scene.settle(BOTH).await;
    for answer in scene.answers().await {
        assert!(answer.status.is_full(), "{answer:?}");
        assert_eq!((answer.version, answer.panels.map(|it| it.len())), (Some(version), Some(panels)));
    }
}

/// The member gives this customer its riskiest customer's row, which moves only the panels that it sits on.
async fn takes_an_update(scene: &Scene, member: &str, customer: u64) {
    let (customer, rows) = (scene.world.customer(customer), scene.cluster.dir.join("rows.parquet"));
    let push =
        |answer: &Answer| answer.drivers.iter().flatten().find(|it| it.member == member).unwrap().log_odds;
    // These tests update the first customers, whose served rows are then not those in the file.
    let donor = scene.answers().await.into_iter().skip(6).max_by(|a, b| push(a).total_cmp(&push(b))).unwrap();
    let pair = [(customer, donor.customer_id.parse().unwrap())];
    Records::read(&scene.file(member)).unwrap().borrowed(pair.into_iter()).unwrap().write(&rows).unwrap();

    let before = scene.client().score(customer, true).await.unwrap();
    let said = success(scene.command(&["update", "--member", member, text(&rows)]).await);
    let after = scene.client().score(customer, true).await.unwrap();
    let [old, new] = [&before, &after].map(|it| it.panels.as_ref().unwrap());
    let moved: Vec<_> = new.iter().filter(|panel| !old.contains(panel)).collect();
    assert!(
        !moved.is_empty() && moved.iter().all(|panel| panel.members.contains(&member.into())),
        "{member}: {said}\nbefore: {before:?}\nafter: {after:?}\ndonor: {donor:?}"
    );
}

/// The log names members by the version's charter, and not by the gateway's.
async fn is_logged_and_explained(scene: &Scene, like: &Answer, id: &str) {
    let body = json!({ "customer_id": like.customer_id, "application_id": id });
    scene.client().post(0, "/v1/score", body.to_string().into()).await.unwrap();
    let search = async || scene.command(&["decisions", "--application-id", id]).await.stdout;
    eventually("it is in the log", async || !search().await.is_empty()).await;
    let logged: Value = serde_json::from_slice(&search().await).unwrap();
    assert_eq!(
        (&logged["missing"], &logged["could_flip"]),
        (&json!([HOSTAGE_TAKER]), &json!(like.could_flip))
    );
    success(scene.command(&["explain", "--application-id", id]).await);
}

async fn has_a_receipt(scene: &Scene, customer: &str, charter: &str) {
    let [heads, answer] = ["heads", "answer"].map(|name| scene.cluster.dir.join(name));
    success(scene.command(&["heads", "--out", text(&heads)]).await);
    fs::write(&answer, success(scene.command(&["score", "--receipt", customer]).await)).unwrap();
    success(
        tribunal(&["review", "verify", "--charter", charter, "--heads", text(&heads), text(&answer)]).await,
    );
}

fn shows_in_the_console(scene: &Scene, customer: &str) -> anyhow::Result<()> {
    let mut browser = Browser::start()?;
    browser.sign_in(&format!("{}#customer={customer}", scene.cluster.console()), &scene.cluster.token)?;
    browser.sees("#summary", "insurer has been expelled")?;
    browser.sees("#answer", "Bench")?;
    assert_eq!(browser.errors(), Vec::<String>::new());
    Ok(())
}
