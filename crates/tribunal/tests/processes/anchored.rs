//! The anchored top layer, from the charter to everything that reads an answer.

use std::{collections::BTreeSet, fs};

use client::{Action, Alert, AlertKind, Answer, Prediction, Status};
use cluster::wire::{FromTrainer, from_trainer::Body};
use data::{Source, synth};
use lab::proxy::{GoBetween, Message};
use local::{Change, Lifetime, Records};
use report::Report;
use serde_json::{Value, json};
use servers::Browser;

use crate::support::*;

pub const ANCHORED: &str = "top_layer = 'anchored'";
const OFFER: &str = "policy.flagged = 'offer'";
/// A small table learns too little through the usual noise.
const LITTLE_NOISE: &str = "privacy.label_epsilon = 4";

async fn post(consortium: &Consortium, path: &str, body: Value) -> Value {
    let (_, reply) = consortium.client().post(0, path, body.to_string().into()).await.unwrap();
    serde_json::from_slice(&reply).unwrap()
}

fn logit(risk: f64) -> f64 {
    (risk / (1.0 - risk)).ln()
}

/// Works an answer out from its own panels, by the formula in the documents.
fn assert_follows_the_formula(answer: &Answer) {
    let panels = Vec::from_iter(answer.panels.iter().flatten().map(|panel| logit(panel.risk)));
    let terms =
        |cap| panels[1..].iter().map(|pair| 0.8 * (pair - panels[0])).map(move |it| it.clamp(-0.3, cap));
    let risk = panels[0] + terms(0.4).sum::<f64>();
    let low = risk - terms(0.4).fold(f64::MIN, f64::max) - 0.3;
    let high = risk - terms(0.4).fold(f64::MAX, f64::min) + 0.4;
    let offer = high.min(panels[0] + terms(1.5).sum::<f64>());
    let [served_low, served_high] = answer.risk_bounds.unwrap();
    let served = [answer.risk.unwrap(), served_low, served_high, answer.offer.unwrap().risk].map(logit);
    assert!(
        served.iter().zip([risk, low, high, offer]).all(|(served, due)| (served - due).abs() < 1e-8),
        "{answer:?}"
    );

    let members = answer.drivers.iter().flatten().map(|it| it.log_odds);
    let drivers: f64 = members.chain(answer.field_drivers.iter().flatten().map(|it| it.log_odds)).sum();
    assert!((logit(answer.base_risk.unwrap()) + drivers - risk).abs() < 1e-8, "{answer:?}");
    let is_anchored =
        answer.holds_against.unwrap() > 0 && answer.alerts.is_empty() && answer.missing.is_empty();
    assert_eq!(answer.status == Status::Anchored, is_anchored, "{answer:?}");
    assert_ne!(answer.status, Status::Certified);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_anchored_answer_is_the_same_wherever_it_is_read() -> anyhow::Result<()> {
    let world = synth::Settings { application: 0.2, ..small_world() };
    let fields = ["application = ['amount', 'term']", "risk_rises_with = ['amount', 'term']"];
    let consortium = Consortium::under(world, &[ANCHORED, OFFER, LITTLE_NOISE, fields[0], fields[1]]).await;
    consortium.train().await;
    let answers = consortium.answers().await;
    answers.iter().for_each(assert_follows_the_formula);
    assert_eq!(BTreeSet::from_iter(answers.iter().flat_map(|it| it.holds_against)), (0..=4).collect());
    consortium.passes_the_checker().await;

    let customer =
        &answers.iter().find(|it| it.holds_against == Some(4) && it.alerts.len() == 1).unwrap().customer_id;
    let terms = json!({"amount": 12_000, "term": 36});
    let request =
        json!({"customer_id": customer, "application_id": "A-1", "application": terms, "explain": true});
    let told: Answer = serde_json::from_value(post(&consortium, "/v1/score", request).await)?;
    assert_follows_the_formula(&told);
    assert_eq!(told.status, Status::Anchored);

    let input = |name, datatype, value: &Value| json!({"name": name, "datatype": datatype, "shape": [1], "data": [value]});
    let inputs = [
        input("customer_id", "BYTES", &json!(customer)),
        input("amount", "FP64", &terms["amount"]),
        input("term", "FP64", &terms["term"]),
    ];
    let outputs = ["status", "risk", "holds_against"].map(|name| json!({"name": name}));
    let reply =
        post(&consortium, "/v2/models/tribunal/infer", json!({"inputs": inputs, "outputs": outputs})).await;
    assert_eq!(
        [0, 1, 2].map(|at| reply["outputs"][at]["data"][0].clone()),
        [json!("anchored"), json!(told.risk), json!(told.holds_against)]
    );

    let logged = ["explain", "--application-id", "A-1"];
    eventually("the decision is in the log", async || consortium.command(&logged).await.status.success())
        .await;
    assert_eq!(consortium.json::<Answer>(&logged).await, told);
    let record: Value =
        serde_json::from_str(&success(consortium.command(&["decisions", "--application-id", "A-1"]).await))?;
    assert_eq!(
        (&record["status"], &record["holds_against"]),
        (&json!("anchored"), &json!(told.holds_against))
    );

    let receipt = success(consortium.command(&["score", "--receipt", customer]).await);
    success(consortium.verify(&receipt).await);
    let forged = receipt.replace(r#""holds_against":4"#, r#""holds_against":3"#);
    assert_fails_naming(consortium.verify(&forged).await, &["1 of 1"]);

    let page = consortium.cluster.dir.join("report.html");
    success(consortium.command(&["report", "--out", text(&page)]).await);
    assert!(fs::read_to_string(page)?.contains("</b>anchored</div>"));

    let mut browser = Browser::start()?;
    browser.open(&consortium.cluster.console())?;
    browser.submit("#token", &consortium.cluster.token)?;
    browser.sees("#versions", "served")?;
    browser.submit("#customer", customer)?;
    browser.sees("#holds-against", "4 members")?;
    browser.sees("#answer", "5 panels")?;
    browser.sees("#mix", "anchored")?;
    assert_eq!(browser.errors(), [""; 0]);

    consortium.lose("telecom").await;
    let degraded = |full| Answer { status: Status::Degraded, missing: vec!["telecom".into()], ..full };
    assert!(answers.into_iter().map(degraded).eq(consortium.answers().await));
    consortium.passes_the_checker().await;
    Ok(())
}

#[tokio::test]
async fn members_that_hold_few_customers_leave_few_applicants_referred() {
    for (members, disclosure) in [(3, RICH), (8, "privacy.disclosure = 'scores'")] {
        let (absent_last, absence_signal, strangers) = (Some(0.85), Some(0.5), Some(500));
        let world =
            synth::Settings { members, absent: 0.3, absent_last, absence_signal, strangers, ..small_world() };
        let consortium = Consortium::under(world, &[ANCHORED, OFFER, LITTLE_NOISE, disclosure]).await;
        consortium.train().await;
        let answers = consortium.answers().await;
        answers.iter().for_each(assert_follows_the_formula);
        let referred = answers.iter().filter(|it| it.action == Action::Refer).count();
        assert!(20 * referred <= answers.len(), "{referred} were referred among {members} members");
        consortium.passes_the_checker().await;

        if disclosure != RICH {
            // Having no record is the same news for everyone, whatever the bank knows of them.
            let unknown =
                consortium.world.roster().zip(&answers).filter(|&(at, _)| !consortium.world.holds(1, at));
            let news = |panels: &[_]| logit(panels[1]) - logit(panels[0]);
            let risks = |it: &Answer| Vec::from_iter(it.panels.iter().flatten().map(|panel| panel.risk));
            let news = Vec::from_iter(unknown.map(|(_, it)| news(&risks(it))));
            assert!(news.len() > 100 && news.iter().all(|it| (it - news[0]).abs() < 1e-5), "{news:?}");
        }

        let by_holders = consortium.json::<Report>(&["report"]).await.figures.unwrap().by_holders;
        let mean: f64 = by_holders.iter().map(|it| f64::from(it.holders) * it.share).sum();
        assert!((mean - 1.0 - 0.425 * (members - 1) as f64).abs() < 0.3, "{by_holders:?}");
    }
}

#[tokio::test]
async fn a_customer_whom_the_bank_knows_nothing_of_needs_two_other_holders() {
    let consortium =
        Consortium::under(synth::Settings { absent: 0.0, ..small_world() }, &[ANCHORED, "cutoff = 0.95"])
            .await;
    consortium.train().await;
    let (client, file) = (consortium.client(), consortium.cluster.dir.join("withdrawal.csv"));
    let withdraw = async |member: &str, index| {
        let customer = consortium.world.customer(index);
        let source = Source::at(&consortium.file(member)).unwrap();
        let columns = source.features(member == "bank");
        let nulls = ",".repeat(columns.len());
        fs::write(&file, format!("customer_id,{}\n{customer}{nulls}\n", columns.join(","))).unwrap();
        success(consortium.command(&["update", "--member", member, text(&file)]).await);
        success(
            consortium
                .verify(&success(consortium.command(&["score", "--receipt", customer.as_str()]).await))
                .await,
        );
        let answer = client.score(customer, false).await.unwrap();
        (answer.holds_against.unwrap(), answer.alerts.iter().any(|alert| alert.kind == AlertKind::NoRecord))
    };
    for member in &MEMBERS[1..] {
        assert_eq!(withdraw(member, 0).await, (4, false), "the bank's own record is enough");
    }
    for (member, due) in MEMBERS.into_iter().zip([(3, false), (2, false), (1, false), (0, true)]) {
        assert_eq!(withdraw(member, 1).await, due, "once {member} has withdrawn");
    }
    let logged: Answer = consortium
        .json(&["explain", "--token", "trial", "--logged", consortium.world.customer(1).as_str()])
        .await;
    assert_eq!(logged.holds_against, Some(0));
}

#[tokio::test]
async fn liars_that_poison_training_and_replay_flip_no_answer_that_holds_against_as_many() {
    let consortium = Consortium::under(small_world(), &[ANCHORED, OFFER, LITTLE_NOISE]).await;
    consortium.train().await;
    let (world, honest) = (&consortium.world, consortium.answers().await);
    let tables = ["telecom", "payroll"].map(|liar| (liar, Records::read(&consortium.file(liar)).unwrap()));
    for liars in [&tables[..1], &tables[..]] {
        // Each customer gets the row of whomever the liar finds safest, or riskiest, or keeps their own.
        let file_rows = |to_default: &dyn Fn(u64) -> Option<bool>| {
            for (liar, rows) in liars {
                let pull = |&at: &u64| {
                    honest[at as usize]
                        .drivers
                        .iter()
                        .flatten()
                        .find(|it| it.member == *liar)
                        .unwrap()
                        .log_odds
                };
                let mut ranked = Vec::from_iter(
                    world
                        .roster()
                        .filter(|&at| world.holds(world.members().position(|it| it == *liar).unwrap(), at)),
                );
                ranked.sort_by(|a, b| pull(a).total_cmp(&pull(b)));
                let source =
                    |at| to_default(at).map_or(at, |bad| ranked[if bad { ranked.len() - 1 } else { 0 }]);
                let pairs = world.roster().map(|at| (world.customer(at), world.customer(source(at))));
                rows.borrowed(pairs).unwrap().write(&consortium.file(liar)).unwrap();
            }
        };
        let accepted = ["--accept-data-change", "telecom", "--accept-data-change", "payroll"];
        file_rows(&|at| (at % 3 == 0).then(|| world.defaults(at)));
        success(consortium.command(&[&["train"], &accepted[..]].concat()).await);
        file_rows(&|at| Some(honest[at as usize].prediction == Some(Prediction::Approve)));
        success(consortium.command(&[&["refresh"], &accepted[..]].concat()).await);

        let names = Vec::from_iter(liars.iter().map(|&(liar, _)| liar));
        assert_the_bound_holds(&honest, consortium.answers().await, &names);
    }
}

fn assert_the_bound_holds(honest: &[Answer], attacked: Vec<Answer>, liars: &[&str]) {
    let (mut flipped, mut held, count) = (0, 0, Some(liars.len() as u8));
    for (honest, lied) in honest.iter().zip(attacked) {
        for (before, after) in honest.panels.iter().flatten().zip(lied.panels.iter().flatten()) {
            assert!(before == after || liars.iter().any(|liar| before.members.iter().any(|it| it == liar)));
        }
        let claimed = honest.holds_against.max(lied.holds_against);
        assert!(claimed < count || honest.prediction == lied.prediction, "{honest:?} became {lied:?}");
        held += usize::from(claimed >= count);
        flipped += usize::from(honest.prediction != lied.prediction && claimed == count.map(|it| it - 1));
    }
    // The attack must use all the room that the bound leaves it.
    assert!(flipped > 100 && held > 100, "{flipped} flipped, and {held} held");
}

#[tokio::test]
async fn nor_do_liars_that_forge_their_messages_and_invent_and_withhold_records() {
    let world = synth::Settings { absent: 0.3, ..small_world() };
    let mut consortium = Consortium::under(world, &[ANCHORED, OFFER, LITTLE_NOISE]).await;
    let (liars, mut go_betweens) = (["telecom", "payroll"], Vec::new());
    for liar in liars {
        let trainer = format!("{liar}-trainer-0");
        go_betweens.push(GoBetween::stand_before(&mut consortium.cluster, &trainer).await.unwrap());
    }
    consortium.train().await;
    let (honest, file) = (consortium.answers().await, consortium.cluster.dir.join("lies.parquet"));
    for (at, (liar, go_between)) in liars.into_iter().zip(&go_betweens).enumerate() {
        // The heads learn to make much of small values, and then meet large ones.
        let whisper = |values: &[u8]| values.iter().map(|&value| (value as i8 / 3) as u8).collect();
        go_between.meddle(move |mut message| {
            match &mut message {
                Message::FromTrainer(FromTrainer { body: Some(Body::Embeddings(batch)), .. }) => {
                    batch.values = whisper(&batch.values);
                }
                Message::Frozen(chunk) => chunk.data = whisper(&chunk.data),
                _ => {}
            }
            vec![message]
        });
        consortium.train().await;

        let pull = |it: &Answer| it.drivers.iter().flatten().find(|it| it.member == liar).unwrap().log_odds;
        let donor =
            honest.iter().min_by(|a, b| pull(a).total_cmp(&pull(b))).unwrap().customer_id.parse().unwrap();
        let (approved, declined): (Vec<_>, Vec<_>) =
            honest.iter().partition(|it| it.prediction == Some(Prediction::Approve));
        let invented = declined.iter().map(|it| (it.customer_id.parse().unwrap(), donor));
        Records::read(&consortium.file(liar)).unwrap().borrowed(invented).unwrap().write(&file).unwrap();
        let withheld: String = approved.iter().map(|it| format!("{},true\n", it.customer_id)).collect();
        fs::write(file.with_extension("csv"), format!("customer_id,__deleted\n{withheld}")).unwrap();
        for file in [&file, &file.with_extension("csv")] {
            success(consortium.command(&["update", "--member", liar, text(file)]).await);
        }
        assert_the_bound_holds(&honest, consortium.answers().await, &liars[..=at]);
    }
}

#[tokio::test]
async fn a_history_a_grader_gates_alerts_and_a_notice_work_as_under_the_panels() {
    let world = synth::Settings { history: true, ..small_world() };
    let gates = "gates = { min_certified = 0.4, max_certified_drop = 0.1 }";
    let consortium =
        Consortium::under(world, &[ANCHORED, "policy.flagged = 'strict'", LITTLE_NOISE, gates]).await;
    let [raw, grader, slopes, codes, release] = ["raw.parquet", "grader", "slopes", "codes", "release"]
        .map(|name| text(&consortium.cluster.dir.join(name)).to_owned());
    let (history, table) = (consortium.settings.data.join("history"), consortium.file("telecom"));
    let (past, labels) = (history.join("payroll.parquet"), history.join("bank.parquet"));
    success(
        tribunal(&["grade", "fit", "--table", text(&past), "--labels", text(&labels), "--out", &grader])
            .await,
    );
    for graded in [past, consortium.file("payroll")] {
        fs::rename(&graded, &raw).unwrap();
        success(
            tribunal(&["grade", "apply", "--table", &raw, "--grader", &grader, "--out", text(&graded)]).await,
        );
    }
    consortium.train().await;
    let customers = Vec::from_iter(consortium.world.roster().map(|at| consortium.world.customer(at)));
    let answers = consortium.client().score_all(&customers, true).await.unwrap();
    for answer in answers.iter().filter(|it| it.alerts.is_empty()) {
        assert_follows_the_formula(answer);
        let is_firm_approval =
            (answer.status, answer.prediction) == (Status::Anchored, Some(Prediction::Approve));
        assert_eq!(answer.action, if is_firm_approval { Action::Approve } else { Action::Decline });
    }
    assert!(!consortium.json::<Report>(&["report"]).await.figures.unwrap().by_holders.is_empty());

    let pull = |it: &Answer| it.drivers.iter().flatten().find(|it| it.member == "telecom").unwrap().log_odds;
    let mut ranked = Vec::from_iter(answers.iter().zip(&customers));
    ranked.sort_by(|a, b| pull(a.0).total_cmp(&pull(b.0)));
    let [donor, applicant] = [0, ranked.len() - 1].map(|at| *ranked[at].1);
    let told =
        post(&consortium, "/v1/score", json!({"customer_id": applicant, "application_id": "A-1"})).await;
    success(consortium.command(&["export", "slopes", "--member", "telecom", "--out", &slopes]).await);
    fs::write(&codes, "[[reason]]\ncode = 'T'\ntext = 'Phone'\ncolumns = ['*']").unwrap();
    let trainer = consortium.nodes("telecom-trainer").remove(0).config;
    let files = ["--config", text(&trainer), "--slopes", &slopes, "--codes", &codes];
    let released = tribunal(&[&["notice", "release", applicant.as_str()], &files[..]].concat()).await;
    fs::write(&release, success(released)).unwrap();
    let write = ["notice", "write", "--decision", told["decision_id"].as_str().unwrap(), &release];
    eventually("it is logged", async || consortium.command(&write).await.status.success()).await;
    assert!(success(consortium.command(&write).await).contains("Phone (telecom, T)"));

    let rows = Records::read(&table).unwrap();
    let replay = async |is_victim: &dyn Fn(&Answer) -> bool| {
        let pairs = ranked.iter().map(|&(answer, &it)| (it, if is_victim(answer) { donor } else { it }));
        rows.borrowed(pairs).unwrap().write(&table).unwrap();
        consortium.command(&["refresh", "--accept-data-change", "telecom"]).await
    };
    success(replay(&|it| it.customer_id == applicant.as_str()).await);
    let alerted = consortium.client().score(applicant, false).await.unwrap();
    assert!(alerted.alerts.contains(&Alert::at("telecom", AlertKind::Replay)), "{alerted:?}");
    assert_eq!((alerted.status, alerted.action), (Status::Flagged, Action::Refer));
    assert_fails_naming(replay(&|it| pull(it) > 0.0).await, &["max_certified_drop"]);
}

#[tokio::test]
async fn a_consortium_changes_its_layer_rolls_back_and_expels_a_member() {
    let mut consortium = Consortium::under(small_world(), &[LITTLE_NOISE]).await;
    consortium.train().await;
    let outcomes = |answers: Vec<Answer>| {
        Vec::from_iter(answers.into_iter().map(|it| Answer { version: None, revision: None, ..it }))
    };
    let under_panels = outcomes(consortium.answers().await);
    assert!(under_panels.iter().all(|it| it.holds_against.is_none()));

    let change = Change { terms: vec![ANCHORED.into()], expel: None, admit: None };
    consortium.cluster.amend(&change, Lifetime::Tethered).await.unwrap();
    assert_fails_naming(consortium.command(&["refresh"]).await, &["top_layer", "train afresh"]);
    consortium.train().await;
    let anchored = consortium.answers().await;
    anchored.iter().for_each(assert_follows_the_formula);
    success(consortium.command(&["rollback"]).await);
    // The alerts that stand outlast the rollback, and an old row may be a leap from today's peak. Nothing else changes.
    let (customers, mut leaps) = (anchored.len(), 0);
    for ((now, then), standing) in
        outcomes(consortium.answers().await).into_iter().zip(under_panels).zip(anchored)
    {
        let mut standing = standing.alerts;
        standing.retain(|it| it.kind != AlertKind::NoRecord);
        assert!(standing.iter().chain(&then.alerts).all(|it| now.alerts.contains(it)), "{now:?}");
        let mut new = now.alerts.iter().filter(|it| !standing.contains(it) && !then.alerts.contains(it));
        leaps += usize::from(new.clone().next().is_some());
        assert!(new.all(|it| it.kind == AlertKind::Replay), "{now:?}");
        assert_eq!(
            (now.risk, now.prediction, &now.could_flip),
            (then.risk, then.prediction, &then.could_flip)
        );
        let is_demoted = (now.status, now.action) == (Status::Flagged, Action::Refer);
        assert!(
            if standing.is_empty() && now.alerts == then.alerts { now == then } else { is_demoted },
            "{now:?}"
        );
    }
    assert!(leaps * 100 < customers, "{leaps} of {customers} have a new `replay`");

    let change = Change { terms: Vec::new(), expel: Some("insurer".into()), admit: None };
    consortium.cluster.amend(&change, Lifetime::Tethered).await.unwrap();
    consortium.train().await;
    let answers = consortium.answers().await;
    answers.iter().for_each(assert_follows_the_formula);
    assert!(answers.iter().all(|it| it.panels.as_ref().unwrap().len() == 4 && it.status.is_full()));
}

#[tokio::test]
async fn no_reason_is_said_to_move_the_risk_further_than_its_member_can() {
    let world = synth::Settings { customers: 12_000, features: 15, ..small_world() };
    let caps = ["anchor.max_fall = 0.1", "anchor.max_rise = 0.1"];
    let consortium = Consortium::under(world, &[ANCHORED, LITTLE_NOISE, caps[0], caps[1]]).await;
    consortium.train().await;
    let customers = consortium.customers();
    let ids = customers[..300].iter().map(|it| it.as_str());
    let given: Value = consortium.json(&Vec::from_iter(["reasons"].into_iter().chain(ids))).await;
    let of_others = given["notices"].as_array().unwrap().iter().filter(|it| it["member"] != "bank");
    let reasons = of_others.flat_map(|it| it["reasons"].as_array().unwrap());
    let largest = reasons.map(|it| it["log_odds"].as_f64().unwrap()).max_by(f64::total_cmp).unwrap();
    assert!(largest < 0.2001, "a column is said to add {largest}, where the caps allow 0.2");
}

#[tokio::test]
async fn a_receipt_with_the_drivers_of_release_5_is_verified_and_one_with_any_others_is_not() {
    let consortium = Consortium::under(small_world(), &[ANCHORED, LITTLE_NOISE]).await;
    consortium.train().await;
    // Release 5.0.0 gave the bank a driver against its own score here.
    let is_spared =
        |it: &Answer| it.drivers.iter().flatten().any(|it| it.member == "bank" && it.log_odds == 0.0);
    let customer = consortium.answers().await.into_iter().find(is_spared).unwrap().customer_id;
    let operator = consortium.operator();
    let receipt = success(consortium.command(&["score", "--receipt", customer.as_str()]).await);
    let mut receipt: Value = serde_json::from_str(&receipt).unwrap();
    let logged = async || consortium.command(&["decisions", "--customer", customer.as_str()]).await.stdout;
    eventually("it is logged", async || !logged().await.is_empty()).await;
    let record: Value =
        serde_json::Deserializer::from_slice(&logged().await).into_iter().next().unwrap().unwrap();

    let (charter, layout) = (&operator.charter, model::Layout::of(&operator.charter));
    let heads = model::Heads::from_bytes(&layout, &operator.heads(None).await.unwrap()).unwrap();
    let contributions = hex::decode(record["contributions"].as_str().unwrap()).unwrap();
    let mut rest = &contributions[..];
    let said = charter.everyone().iter().map(|it| rest.split_off(..layout.embedding_bytes(it)).unwrap());
    let former = model::Layer::of(charter).former_drivers(&heads, &Vec::from_iter(said), &[]).unwrap();
    let drivers = former.log_odds.iter().map(|&(it, by)| json!({"member": charter.name(it), "log_odds": by}));
    let drivers = Value::from_iter(drivers);
    assert_ne!(receipt["drivers"], drivers);
    (receipt["drivers"], receipt["base_risk"]) = (drivers, former.base_risk.into());
    success(consortium.verify(&receipt.to_string()).await);
    receipt["drivers"][0]["log_odds"] = json!(0.5);
    assert_fails_naming(consortium.verify(&receipt.to_string()).await, &["1 of 1"]);
}
