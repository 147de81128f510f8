//! The history checker passes a real history, and catches each kind of violation planted in it.

use std::{fs, path::PathBuf, time::Duration};

use check::{Archive, Promise, check};
use client::{Action, Alert, AlertKind, Answer, Status};
use control::operator::Published;
use load::Line;
use serde_json::{json, value::to_raw_value};

use crate::support::{Consortium, assert_fails_naming, eventually, small_world, success, text};

struct Bench {
    archive: Archive,
    file: PathBuf,
}

impl Bench {
    async fn broken_by(&self, histories: &[&[Line]]) -> Vec<Promise> {
        let files = self.write(histories);
        check(&self.archive, &files, Duration::ZERO).await.unwrap().violations.into_keys().collect()
    }

    fn write(&self, histories: &[&[Line]]) -> Vec<PathBuf> {
        let mut files = Vec::new();
        for (at, lines) in histories.iter().enumerate() {
            let text: String = lines.iter().map(|line| serde_json::to_string(line).unwrap() + "\n").collect();
            files.push(self.file.with_extension(at.to_string()));
            fs::write(&files[at], text).unwrap();
        }
        files
    }

    /// Changes the first answer that has this status.
    async fn plant(&self, lines: &[Line], status: Status, change: impl FnOnce(&mut Answer)) -> Vec<Promise> {
        let mut lines = lines.to_vec();
        let at = lines.iter().position(|line| answer(line).status == status).unwrap();
        let mut planted = answer(&lines[at]);
        change(&mut planted);
        lines[at].answer = Some(to_raw_value(&planted).unwrap());
        self.broken_by(&[&lines]).await
    }
}

fn answer(line: &Line) -> Answer {
    line.parsed_answer().unwrap().unwrap()
}

async fn record(consortium: &Consortium, name: &str) -> (PathBuf, Vec<Line>) {
    let file = consortium.cluster.dir.join(name);
    let load = ["load", "--rate", "400", "--seconds", "0.5", "--keys", "uniform", "--explain", "--history"];
    success(consortium.command(&[&load[..], &[text(&file)]].concat()).await);
    let lines =
        fs::read_to_string(&file).unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    (file, lines)
}

#[tokio::test]
async fn the_checker_catches_a_planted_violation_of_each_kind() {
    use Promise::*;
    let consortium =
        Consortium::up_with(small_world(), |settings| settings.amendments.push("keep_versions = 0".into()))
            .await;
    consortium.train().await;
    let mut archive = Archive::open(&consortium.cluster.operator_config().unwrap()).unwrap();
    archive.preserve().await.unwrap();
    let (first_file, first) = record(&consortium, "first").await;
    consortium.json::<Published>(&["train", "--epochs", "1"]).await;
    let (file, second) = record(&consortium, "second").await;
    consortium.lose("telecom").await;
    let (degraded_file, degraded) = record(&consortium, "degraded").await;

    success(consortium.command(&["check", text(&file), text(&degraded_file)]).await);
    assert_fails_naming(consortium.command(&["check", text(&first_file)]).await, &["keep_versions"]);
    let bench = Bench { archive, file };
    assert_eq!(bench.broken_by(&[&first, &second, &degraded]).await, []);

    let one_bit = |answer: &mut Answer| answer.risk = answer.risk.map(f64::next_up);
    assert_eq!(bench.plant(&second, Status::Certified, one_bit).await, [Recomputed]);
    assert_eq!(bench.plant(&degraded, Status::Degraded, one_bit).await, [Recomputed]);
    for missing in [&[][..], &["insurer", "telecom"], &["nobody"]] {
        let misstate =
            |answer: &mut Answer| answer.missing = missing.iter().map(|&name| name.into()).collect();
        assert_eq!(bench.plant(&degraded, Status::Degraded, misstate).await, [Recomputed]);
    }
    let alert = Alert::at("telecom", AlertKind::Replay);
    assert_eq!(
        bench.plant(&second, Status::Certified, |answer| answer.alerts.push(alert)).await,
        [Recomputed]
    );
    assert_eq!(bench.plant(&second, Status::Certified, |answer| answer.version = None).await, [Recomputed]);
    for mislabelled in [2, 3] {
        let broken =
            bench.plant(&first, Status::Certified, |answer| answer.version = Some(mislabelled)).await;
        assert!(broken.contains(&Recomputed), "{broken:?}");
    }

    let certify = |answer: &mut Answer| {
        (answer.status, answer.action, answer.could_flip) = (Status::Certified, Action::Approve, Vec::new());
    };
    assert_eq!(bench.plant(&degraded, Status::Degraded, certify).await, [Recomputed, Unanimous]);
    let split = second.iter().position(|line| !answer(line).could_flip.is_empty()).unwrap();
    let rotated = [&second[split..], &second[..split]].concat();
    assert_eq!(bench.plant(&rotated, Status::Flagged, certify).await, [Recomputed, Unanimous]);

    assert_eq!(
        bench.plant(&second, Status::Certified, |answer| answer.customer_id = "1".into()).await,
        [SameCustomer]
    );

    // A true answer from version 1, asked for after version 2 was seen: by the same client, and by another.
    let mut stale = second.clone();
    let old = Line { request: stale[0].request, sent: 60.0, received: 61.0, ..first[0].clone() };
    stale[0] = Line { started_unix: stale[0].started_unix, ..old };
    assert_eq!(bench.broken_by(&[&stale]).await, [Monotonic]);
    let delay = |line: &Line| Line { started_unix: second[0].started_unix + 60.0, ..line.clone() };
    let late: Vec<_> = first.iter().map(delay).collect();
    assert_eq!(bench.broken_by(&[&late]).await, []);
    assert_eq!(bench.broken_by(&[&late, &second]).await, [Monotonic]);

    let silent = [Line { answer: None, ..second[0].clone() }];
    for lines in [&second[1..], &[&second[..], &second[..1]].concat(), &[&silent, &second[1..]].concat(), &[]]
    {
        assert_eq!(bench.broken_by(&[lines]).await, [Accounted]);
    }
}

#[tokio::test]
async fn the_checker_takes_no_field_on_trust_and_calls_nothing_kept_without_evidence() {
    let consortium = Consortium::without_standbys().await;
    consortium.train().await;
    consortium.refresh_with_a_replay().await;
    let archive = Archive::open(&consortium.cluster.operator_config().unwrap()).unwrap();
    let (file, lines) = record(&consortium, "history").await;
    let bench = Bench { archive, file };

    // A history of one request, about a customer whom only an alert keeps from being certified.
    let everyone = consortium.client().score_all(&consortium.customers(), true).await.unwrap();
    let alerted = everyone.iter().find(|it| !it.alerts.is_empty() && it.could_flip.is_empty()).unwrap();
    let line = Line { request: 0, requests: 1, customer_id: alerted.customer_id.clone(), ..lines[0].clone() };
    let altered = |http_status, change: &dyn Fn(&mut Answer)| {
        let mut answer = alerted.clone();
        change(&mut answer);
        Line { http_status: Some(http_status), answer: to_raw_value(&answer).ok(), ..line.clone() }
    };
    assert_eq!(bench.broken_by(&[&[altered(200, &|_| ())]]).await, []);

    let drop_alert = |answer: &mut Answer| {
        let action = if answer.risk.unwrap() <= 0.12 { Action::Approve } else { Action::Decline };
        (answer.status, answer.action, answer.alerts) = (Status::Certified, action, Vec::new());
    };
    let frame = |answer: &mut Answer| answer.alerts.push(answer.alerts[0].clone());
    let refusal = |reason: &str| {
        let id = &alerted.customer_id;
        let refusal = json!({"customer_id": id, "status": "refused", "action": "refer", "reason": reason});
        serde_json::from_value::<Answer>(refusal).unwrap()
    };
    let lacking = |member: &str| {
        altered(503, &|it| *it = Answer { missing: vec![member.into()], ..refusal("too few members") })
    };
    assert_eq!(bench.broken_by(&[&[lacking("bank")]]).await, []);
    let failed = Line { answer: None, http_status: None, error: Some("timed out".into()), ..line.clone() };
    let forgeries = [
        ("a dropped alert", altered(200, &drop_alert)),
        ("an added alert", altered(200, &frame)),
        ("no offer", altered(200, &|it| it.offer = None)),
        ("a wrong offer", altered(200, &|it| it.offer.as_mut().unwrap().risk += 1e-9)),
        ("a wrong limit", altered(200, &|it| it.offer.as_mut().unwrap().limit = 0.25)),
        ("a loan in spite of an alert", altered(200, &|it| it.action = Action::ApproveLimited)),
        ("a grace that the charter does not grant", altered(200, &|it| it.within_grace = true)),
        ("a wrong base risk", altered(200, &|it| it.base_risk = it.base_risk.map(f64::next_up))),
        ("a wrong member discounted", altered(200, &|it| it.discounted = Some("nobody".into()))),
        ("a wrong driver", altered(200, &|it| it.drivers.as_mut().unwrap()[0].log_odds += 0.5)),
        ("no explanation", altered(200, &|it| (it.panels, it.base_risk, it.drivers) = (None, None, None))),
        ("a prediction under an HTTP error", altered(503, &|_| ())),
        ("a refusal under HTTP 200", altered(200, &|it| *it = refusal("overload"))),
        ("a known customer called unknown", altered(404, &|it| *it = refusal("unknown customer"))),
        ("a refusal for the wrong reason", altered(429, &|it| *it = refusal("too few members"))),
        ("a refusal for want of one member that is not the bank", lacking("payroll")),
        (
            "a refusal that accuses a member",
            altered(429, &|it| *it = Answer { could_flip: vec!["bank".into()], ..refusal("overload") }),
        ),
        ("HTTP 200 with no answer", Line { http_status: Some(200), ..failed.clone() }),
    ];
    let mut missed = Vec::new();
    for (name, forgery) in forgeries {
        if bench.broken_by(&[&[forgery]]).await.is_empty() {
            missed.push(name);
        }
    }

    let refused = altered(429, &|it| *it = refusal("overload"));
    for (name, line) in [("nothing but errors", failed), ("nothing but refusals", refused)] {
        let file = bench.write(&[&[line]]).remove(0);
        let checked = consortium.command(&["check", text(&file)]).await;
        let report = String::from_utf8_lossy(&checked.stdout);
        if checked.status.success()
            || report.lines().any(|it| it.starts_with("kept") && it.contains("recomp"))
        {
            missed.push(name);
        }
    }

    // With a single version, nothing could have gone backwards.
    let report = success(consortium.command(&["check", text(&bench.file)]).await);
    if report.lines().any(|it| it.starts_with("kept") && it.contains("version below")) {
        missed.push("one version only");
    }
    assert!(missed.is_empty(), "the checker passed {missed:#?}");
}

#[tokio::test]
async fn a_refusal_for_want_of_the_bank_alone_is_fair_only_while_that_customers_erasure_waits() {
    let mut consortium = Consortium::without_standbys().await;
    consortium.train().await;
    let archive = Archive::open(&consortium.cluster.operator_config().unwrap()).unwrap();
    let (file, earlier) = record(&consortium, "history").await;
    let bench = Bench { archive, file };
    let [erased, other, returned] = consortium.customers().as_chunks().0[0];
    success(consortium.command(&["erase", returned.as_str()]).await);
    let row = consortium.cluster.dir.join("row.parquet");
    let rows = local::Records::read(&consortium.file("bank")).unwrap();
    rows.borrowed([(returned, other)].into_iter()).unwrap().write(&row).unwrap();
    success(consortium.command(&["update", "--member", "bank", text(&row)]).await);

    consortium.kill("coordinator").await;
    let erasing = tokio::spawn(consortium.command(&["erase", erased.as_str()]));
    let mut refusal = None;
    eventually("the customer is refused", async || {
        refusal = consortium.client().score(erased, false).await.ok();
        refusal.as_ref().is_some_and(|it| it.version.is_some() && it.risk.is_none() && it.missing == ["bank"])
    })
    .await;
    let now = control::clock::unix_ms() as f64 / 1e3 - earlier[0].started_unix;
    let broken_by = async |customer: charter::CustomerId, received| {
        let customer_id = customer.to_string();
        let answer =
            to_raw_value(&Answer { customer_id: customer_id.clone(), ..refusal.clone().unwrap() }).ok();
        let line = Line { request: 0, requests: 1, http_status: Some(503), ..earlier[0].clone() };
        bench.broken_by(&[&[Line { customer_id, answer, received, ..line }]]).await
    };
    assert_eq!(broken_by(erased, now).await, []);
    consortium.start("coordinator");
    success(erasing.await.unwrap());
    assert_eq!(broken_by(erased, now).await, []);
    assert_eq!(broken_by(other, now).await, [Promise::Recomputed], "they were never erased");
    assert_eq!(broken_by(returned, now).await, [Promise::Recomputed], "that erasure had been served");
    assert_eq!(broken_by(erased, earlier[0].received).await, [Promise::Recomputed], "it had yet to be made");
}

/// Records answers about these customers alone, and holds them to every promise.
async fn check_answers_about(consortium: &Consortium, customers: &[charter::CustomerId]) -> Vec<Answer> {
    let [trace, history] = ["trace.parquet", "history"].map(|name| consortium.cluster.dir.join(name));
    let rows = local::Records::read(&consortium.file("bank")).unwrap();
    let times = std::sync::Arc::new(arrow_array::Float64Array::from(vec![0.0; customers.len()]));
    let rows = rows.borrowed(customers.iter().map(|&it| (it, it))).unwrap();
    rows.with("time", times).unwrap().write(&trace).unwrap();
    success(consortium.command(&["load", "--trace", text(&trace), "--history", text(&history)]).await);
    success(consortium.command(&["check", text(&history)]).await);
    fs::read_to_string(history)
        .unwrap()
        .lines()
        .map(|line| answer(&serde_json::from_str(line).unwrap()))
        .collect()
}

/// X100.
#[tokio::test]
async fn an_erased_customer_is_rightly_unknown_after_a_rollback_without_a_member() {
    let consortium = Consortium::without_standbys().await;
    consortium.train().await;
    success(consortium.command(&["refresh"]).await);
    let customers = consortium.customers();
    success(consortium.command(&["erase", customers[0].as_str()]).await);
    consortium.kill("payroll").await;
    success(consortium.command(&["rollback"]).await);
    let is_degraded =
        async || consortium.client().score(customers[1], false).await.is_ok_and(|it| it.risk.is_some());
    eventually("the others are answered", is_degraded).await;
    let answers = check_answers_about(&consortium, &customers[..8]).await;
    assert!(answers.iter().any(|it| it.reason.as_deref() == Some("unknown customer")));
}

/// TN5.
#[tokio::test]
async fn a_customer_is_rightly_refused_while_the_banks_withdrawal_waits() {
    let consortium = Consortium::without_standbys().await;
    consortium.train().await;
    let (customers, file) = (consortium.customers(), consortium.cluster.dir.join("withdrawal.ndjson"));
    fs::write(&file, json!({"customer_id": customers[0].as_str(), "__deleted": true}).to_string()).unwrap();
    consortium.kill("coordinator").await;
    let _withdrawing = tokio::spawn(consortium.command(&["update", "--member", "bank", text(&file)]));
    eventually("the customer is refused", async || {
        let answer = consortium.client().score(customers[0], false).await;
        answer.is_ok_and(|it| it.version.is_some() && it.risk.is_none() && it.missing == ["bank"])
    })
    .await;
    let answers = check_answers_about(&consortium, &customers[..8]).await;
    assert!(answers.iter().any(|it| it.risk.is_none()));
}
