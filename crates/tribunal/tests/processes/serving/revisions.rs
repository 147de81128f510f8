//! Every answer is what its revision says, and no gateway serves data that is stale, erased or forged.

use std::{fs, os::unix::fs::symlink, time::Duration};

use bundle::{
    changes::Changes,
    entries::{Shelf, Stored},
};
use charter::{Cursor, CustomerId, Row, Secret};
use check::{Archive, Promise, check};
use client::{AlertKind, Answer, Client, Status};
use cluster::{
    config::RoleConfig,
    store::{Store, StoreConfig},
    wire,
};
use gateway::auditor::Auditor;
use lab::{
    campaign::disk::{Damage, snapshot},
    patrol::Patrol,
};
use load::Line;
use local::Records;
use serde_json::{Value, json, value::to_raw_value};

use super::scene::{BOTH, Scene};
use crate::{receipts::forgeries, support::*};

const NEWCOMERS: [&str; 2] = ["newcomer-a", "newcomer-b"];

/// Gives each customer the row of the second of their pair, and returns the revision that serves them.
pub async fn update(scene: &Scene, member: &str, pairs: &[(CustomerId, CustomerId)]) -> u64 {
    let file = scene.cluster.dir.join("update.parquet");
    Records::read(&scene.file(member))
        .unwrap()
        .borrowed(pairs.iter().copied())
        .unwrap()
        .write(&file)
        .unwrap();
    scene.json::<Value>(&["update", "--member", member, text(&file)]).await["revision"].as_u64().unwrap()
}

/// The certified customers whom the bank and payroll both know, the safest first.
async fn by_risk(scene: &Scene) -> Vec<CustomerId> {
    let known = Records::read(&scene.file("payroll")).unwrap().customers().unwrap();
    let mut answers = scene.client().score_all(&known[..1000], false).await.unwrap();
    answers.retain(|answer| answer.status == Status::Certified);
    answers.sort_by(|a, b| a.risk.unwrap().total_cmp(&b.risk.unwrap()));
    answers.iter().map(|answer| answer.customer_id.parse().unwrap()).collect()
}

fn is_unknown(answer: &Answer) -> bool {
    answer.reason.as_deref() == Some("unknown customer")
}

fn is_catching_up(answer: &Answer) -> bool {
    answer.status == Status::Refused && answer.version.is_none()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn receipts_the_log_the_checker_and_reasons_all_follow_an_answers_revision() {
    // With noise in so few labels, no column would be a reason.
    let mut scene = Scene::up_with(|it| it.amendments.push("privacy.label_epsilon = 'off'".into())).await;
    let customers = by_risk(&scene).await;
    let (changed, erased, risky) = (customers[0], customers[1], customers[customers.len() - 1]);
    let [added, other_added] = NEWCOMERS.map(|id| id.parse::<CustomerId>().unwrap());
    let before = apply(&scene, changed, "before").await;
    assert_eq!(before.revision, Some(0));

    // These entries change other customers too, whose data no receipt may show.
    let watch =
        Patrol::start(scene.gateways(), vec![changed, erased, added], Duration::from_millis(10)).unwrap();
    let others = customers[2..200].iter().copied().zip(customers.iter().rev().copied());
    let pairs: Vec<_> =
        [(changed, risky), (added, risky), (other_added, erased)].into_iter().chain(others).collect();
    update(&scene, "bank", &pairs).await;
    let early = scene.client().receipt(&client::Application::new(changed, true)).await.unwrap();
    let newcomer = scene.client().score(added, false).await.unwrap();
    assert!(newcomer.alerts.iter().any(|alert| alert.kind == AlertKind::NoRecord), "{newcomer:?}");
    let revision = update(&scene, "payroll", &pairs).await;
    let position = local::intake_in(&scene.cluster.dir, "payroll").unwrap().position().await.unwrap();
    let after = apply(&scene, changed, "after").await;
    assert!(after.revision >= Some(revision) && after.risk > before.risk, "{after:?}");
    success(scene.command(&["erase", erased.as_str()]).await);
    scene.heard(watch).await;

    receipts_prove_only_their_own_customer(&scene, [changed, added], early.to_string().parse().unwrap())
        .await;
    the_checker_catches_a_wrong_revision(&scene, &after).await;
    reasons_explain_the_row_that_was_scored(&scene, changed, risky, position).await;
    the_log_names_the_rows_that_were_scored(&scene, added, position).await;
    for (application, told) in [("before", &before), ("after", &after)] {
        assert_eq!(&scene.json::<Answer>(&["explain", "--application-id", application]).await, told);
    }

    let now = scene.operator.head().await.unwrap().revision.0;
    let held = scene.operator.contributions(None, "payroll").await.unwrap();
    let values = |customer| held.iter().find(|it| it.0 == customer).map(|it| it.1);
    assert!(values(risky).is_some() && values(erased).is_none());
    assert_eq!([values(changed), values(added)], [values(risky), values(risky)]);
    let listed = success(scene.command(&["export", "customers", "--count", "10000"]).await);
    assert!(listed.contains(added.as_str()) && !listed.contains(erased.as_str()));

    let gateway = &scene.nodes("gateway-0")[0];
    eventually("the metrics follow", async || gateway.metric("tribunal_revision").await >= Some(now as f64))
        .await;
    assert!(gateway.metric(r#"tribunal_update_position{member="payroll"}"#).await >= Some(position as f64));
    let tensor = json!({"name": "customer_id", "datatype": "BYTES", "shape": [1], "data": [added]});
    let body = json!({"inputs": [tensor], "outputs": [{"name": "revision"}]}).to_string();
    let (_, reply) = scene.client().post(0, "/v2/models/tribunal/infer", body.into()).await.unwrap();
    assert!(serde_json::from_slice::<Value>(&reply).unwrap()["outputs"][0]["data"][0].as_u64() >= Some(now));
    scene.check().await;
}

/// Scores an application, and returns the answer once the log has it.
async fn apply(scene: &Scene, customer: CustomerId, application: &str) -> Answer {
    let body = json!({"customer_id": customer, "application_id": application, "explain": true});
    let (_, answer) = scene.client().post(0, "/v1/score", body.to_string().into()).await.unwrap();
    let explain = ["explain", "--application-id", application];
    eventually("the decision is in the log", async || scene.command(&explain).await.status.success()).await;
    serde_json::from_slice(&answer).unwrap()
}

/// Only the bank and payroll have sent rows, and payroll's are at `position`.
async fn the_log_names_the_rows_that_were_scored(scene: &Scene, added: CustomerId, position: u64) {
    apply(scene, added, "added").await;
    for (application, of_the_others) in [
        ("before", json!([0, 0, 0, 0])),
        ("after", json!([0, position, 0, 0])),
        ("added", json!([null, position, null, null])),
    ] {
        let logged: Value =
            success(scene.command(&["decisions", "--application-id", application]).await).parse().unwrap();
        assert_eq!(json!(logged["positions"].as_array().unwrap()[1..]), of_the_others, "{application}");
        assert_eq!(logged["positions_are_cursors"], false);
    }
}

/// `early` is a receipt for the first of them, from before payroll's update.
async fn receipts_prove_only_their_own_customer(scene: &Scene, own: [CustomerId; 2], early: Value) {
    let receipts = success(scene.command(&["score", "--receipt", own[0].as_str(), own[1].as_str()]).await);
    assert_eq!(success(scene.verify(&format!("{receipts}{early}")).await).matches("verified").count(), 3);

    // The bank's own values are not rounded, so they tell one customer from another.
    let held = scene.operator.contributions(None, "bank").await.unwrap();
    let hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    let values: Vec<_> = held.iter().map(|(customer, values)| (customer, hex(&values))).collect();
    let own_values = &values.iter().find(|(customer, _)| *customer == own[0]).unwrap().1;
    assert!(receipts.contains(own_values));
    for (customer, theirs) in values.iter().filter(|(customer, _)| !own.contains(customer)) {
        assert!(theirs == own_values || !receipts.contains(theirs), "a receipt shows {customer}'s values");
        assert!(!receipts.contains(customer.as_str()) && !receipts.contains(&hex(&customer.key().0[..8])));
    }

    let heads = scene.operator.heads(None).await.unwrap();
    let auditor = Auditor::new(scene.operator.charter.as_ref().clone(), &heads).unwrap();
    let verify = |answer: &Value| auditor.verify(answer.as_object().unwrap().clone());
    for genuine in receipts.lines().map(|line| line.parse::<Value>().unwrap()) {
        assert!(genuine["receipt"]["contributions"][2]["changed"].is_object());
        forgeries(&genuine).iter().for_each(|forged| assert!(verify(forged).is_err(), "{forged}"));
        let mut backdated = genuine.clone();
        backdated["revision"] = early["revision"].clone();
        backdated["receipt"]["revision"] = early["receipt"]["revision"].clone();
        assert!(verify(&backdated).unwrap_err().to_string().contains("by that revision"));
    }
}

async fn the_checker_catches_a_wrong_revision(scene: &Scene, told: &Answer) {
    let (archive, file) = (
        Archive::open(&scene.cluster.operator_config().unwrap()).unwrap(),
        scene.cluster.dir.join("planted"),
    );
    let beyond = scene.operator.head().await.unwrap().revision.0 + 100;
    for revision in [told.revision, Some(0), Some(1), Some(beyond), None] {
        let line = Line {
            requests: 1,
            customer_id: told.customer_id.clone(),
            explain: true,
            http_status: Some(200),
            answer: to_raw_value(&Answer { revision, ..told.clone() }).ok(),
            ..Line::default()
        };
        fs::write(&file, serde_json::to_vec(&line).unwrap()).unwrap();
        let broken = check(&archive, std::slice::from_ref(&file), Duration::ZERO).await.unwrap().violations;
        let due = (revision != told.revision).then_some(Promise::Recomputed);
        assert!(broken.keys().copied().eq(due), "at revision {revision:?}: {broken:?}");
    }
}

/// Payroll has given `changed` the row of `donor` between the applications "before" and "after".
async fn reasons_explain_the_row_that_was_scored(
    scene: &Scene,
    changed: CustomerId,
    donor: CustomerId,
    position: u64,
) {
    let all: Value = scene.json(&["reasons", changed.as_str(), donor.as_str(), NEWCOMERS[0]]).await;
    let payrolls = all["notices"].as_array().unwrap().iter().filter(|it| it["member"] == "payroll");
    let reasons: Vec<_> = payrolls.map(|notice| &notice["reasons"]).collect();
    assert!(reasons[0][0].is_object() && reasons == [reasons[0]; 3], "{reasons:?}");

    let [slopes, codes, release] = ["slopes", "codes.toml", "release"].map(|it| scene.cluster.dir.join(it));
    fs::write(&codes, r#"reason = [{ code = "P9", text = "Your pay", columns = ["*"] }]"#).unwrap();
    let config = &scene.cluster.node("payroll-trainer-0").unwrap().config;
    for (position, fits, misfits, advice) in [
        (&[][..], "after", "before", "--position 0"),
        (&["--position", "0"], "before", "after", &format!("--position {position}")),
    ] {
        let export = ["export", "slopes", "--member", "payroll", "--out", text(&slopes)];
        success(scene.command(&[&export, position].concat()).await);
        let files = ["--config", text(config), "--slopes", text(&slopes), "--codes", text(&codes)];
        let released = tribunal(&[&["notice", "release", changed.as_str()], &files[..]].concat()).await;
        fs::write(&release, success(released)).unwrap();
        let write = |application| {
            scene.command(&["notice", "write", "--application-id", application, text(&release)])
        };
        success(write(fits).await);
        assert_fails_naming(write(misfits).await, &[advice]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_old_disk_lost_store_or_forged_entry_makes_a_gateway_serve_what_it_should_not() {
    let mut scene = Scene::up().await;
    let customers = by_risk(&scene).await;
    let (changed, erased, risky) = (customers[0], customers[1], customers[customers.len() - 1]);
    let gateway = scene.nodes("gateway-0").remove(0);
    snapshot(&gateway.data_dir).unwrap();
    success(scene.command(&["erase", erased.as_str()]).await);

    // From now on this gateway reaches the bank's store through a link that can be cut.
    let (store, link) = (scene.cluster.store("bank"), scene.cluster.dir.join("link"));
    symlink(&store, &link).unwrap();
    edit_config(&gateway, |config| match &mut config.role {
        RoleConfig::Gateway(own) => own.store = StoreConfig::folder(&link),
        _ => unreachable!(),
    });
    let only_erased =
        |scene: &Scene| Patrol::start(scene.only(&[0]), vec![erased], Duration::from_millis(2)).unwrap();
    for damage in [Damage::Old, Damage::Wiped] {
        scene.kill(&gateway.name).await;
        damage.befall(&gateway.data_dir).unwrap();
        let watch = only_erased(&scene);
        scene.start(&gateway.name);
        scene.ready(&gateway.name).await;
        let heard = scene.heard(watch).await;
        assert!(heard.0.iter().flatten().all(|answer| is_unknown(answer) || is_catching_up(answer)));
        assert!(heard.0.iter().flatten().any(is_unknown));
    }

    scene.settle(BOTH).await;
    let other = Client::new(scene.only(&[1])).unwrap();
    let stale = other.score(changed, false).await.unwrap();
    fs::remove_file(&link).unwrap();
    symlink(&link, &link).unwrap();
    let outlast_the_limit = async {
        eventually("the other gateway serves the update", async || {
            // One member alone need not move the risk, which the other members' panels may hold in place.
            let highest = |answer: &Answer| answer.risk_bounds.map(|[_, highest]| highest);
            other.score(changed, false).await.is_ok_and(|it| highest(&it) > highest(&stale))
        })
        .await;
        tokio::time::sleep(scene.operator.charter.serving.staleness() + PRESENCE).await;
        let answer = Client::new(scene.only(&[0])).unwrap().score(changed, false).await;
        assert!(
            !answer.is_ok_and(|it| it.status.is_full()),
            "a gateway that is cut off still gives full answers"
        );
    };
    // An update is acknowledged without that gateway only once it has stopped answering.
    let acknowledge = async {
        let revision = update(&scene, "payroll", &[(changed, risky)]).await;
        assert!(!gateway.is_ready().await);
        revision
    };
    let (revision, ()) = tokio::join!(acknowledge, outlast_the_limit);
    scene.sample(&[0]).await.assert_all(is_catching_up);
    assert!(gateway.metric("tribunal_revisions_behind").await > Some(0.0));
    assert!(gateway.metric(r#"tribunal_update_wait_seconds{member="payroll"}"#).await > Some(1.0));
    let watch = scene.watch(&[0]);
    fs::remove_file(&link).unwrap();
    symlink(&store, &link).unwrap();
    scene.settle(&[0]).await;
    scene.heard(watch).await.assert_all(|it| is_catching_up(it) || it.revision >= Some(revision));

    // A coordinator would collect the updates anew.
    scene.kill("coordinator").await;
    let head = scene.operator.head().await.unwrap().revision.0;
    let entry = |revision: u64| entry_in(&store, revision);
    for revision in [1, head] {
        let intact = fs::read(entry(revision)).unwrap();
        let mut damaged = intact.clone();
        damaged[intact.len() / 2] ^= 1;
        fs::write(entry(revision), damaged).unwrap();
        refuses_to_start(&mut scene).await;
        fs::write(entry(revision), intact).unwrap();
    }
    // The first has no bank behind it, and says that nobody was ever erased. In the second the bank speaks for payroll.
    for (bank, payroll) in [("telecom", None), ("bank", Some("bank"))] {
        plant_entry(&scene, bank, payroll).await;
        refuses_to_start(&mut scene).await;
        scene.stop(&gateway.name).await;
        fs::remove_file(entry(head + 1)).unwrap();
    }
    // With the right keys it is served, so it was the signatures that kept the others out.
    plant_entry(&scene, "bank", Some("payroll")).await;
    scene.start(&gateway.name);
    scene.settle(&[0]).await;
    scene.sample(&[0]).await.assert_all(|answer| answer.revision == Some(head + 1));
    scene.check().await;
}

/// The file of a loose entry, in a store that has had no rival for it.
pub fn entry_in(store: &std::path::Path, revision: u64) -> std::path::PathBuf {
    let mut files = fs::read_dir(store.join("overlay/entries")).unwrap().map(|it| it.unwrap().path());
    files.find(|file| file.with_extension("").ends_with(format!("{revision:012}"))).unwrap()
}

async fn refuses_to_start(scene: &mut Scene) {
    let gateway = scene.nodes("gateway-0").remove(0);
    scene.stop(&gateway.name).await;
    let (last_life, watch) = (gateway.log().len(), scene.watch(&[0]));
    scene.start(&gateway.name);
    eventually("the gateway objects", async || {
        gateway.log()[last_life..].contains("lost or damaged an entry")
    })
    .await;
    assert!(!gateway.is_ready().await);
    assert!(scene.heard(watch).await.0.iter().flatten().all(is_catching_up));
}

/// Puts one more entry in the bank's store, signed with these members' keys in the place of the bank's and payroll's.
async fn plant_entry(scene: &Scene, bank: &str, payroll: Option<&str>) {
    let secret = |member| Secret::of_trial(scene.settings.seed.unwrap(), member);
    let (head, served) = (
        scene.operator.head().await.unwrap(),
        scene.operator.record().await.unwrap().serving.active.unwrap(),
    );
    let (member, roster) =
        (served.manifest.contents.place("payroll").unwrap(), scene.operator.roster().await.unwrap());
    let (mut summary, mut parts) = (Default::default(), Vec::new());
    if let Some(payroll) = payroll {
        summary = head.summary;
        let cursor = &mut summary.cursors.get_mut(&served.version).unwrap()[member.index()];
        // The embedders never had this batch, so they must not be able to believe in it.
        let log = lab::forger::made_up(&cursor.log, 1, 1, &secret("nobody"));
        let since = std::mem::replace(cursor, Cursor { log, ..*cursor });
        let changes = Changes {
            version: served.version,
            since,
            until: cursor.clone(),
            roster_changes: Vec::new(),
            positions: vec![Some(1)],
            withdrawn_at: Vec::new(),
            rows: vec![Row(0)],
            embeddings: vec![0; 7].into(),
            records: vec![true],
            salt_key: secret(payroll).derive("salts"),
        };
        let signed =
            changes.sign(served.manifest.digest(), |row| Some(roster.fingerprint(row)), &secret(payroll));
        parts.push(wire::EntryPart {
            peaks: Vec::new(),
            member: Some(member.0.into()),
            changes: Some((&signed.unwrap()).into()),
        });
    }
    let entry = Stored::sign((head.revision.next(), head.digest), summary, (parts, &[]), &secret(bank));
    let store = Store::open(&scene.cluster.operator_config().unwrap().store).unwrap();
    assert!(Shelf(store).write(None, &entry).await.unwrap().is_some());
}
