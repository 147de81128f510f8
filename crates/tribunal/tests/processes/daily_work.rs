//! What a lender does after deciding: scoring the whole book, trying a challenger, writing notices, and proving a decision.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    time::SystemTime,
};

use arrow_array::{cast::AsArray, types::Float64Type};
use charter::{CustomerId, Digest, Role, RunId, Version};
use client::{Action, Answer, Application};
use cluster::{
    config::{ReasonCodes, RoleConfig},
    identity::Peer,
    net,
    store::{Store, StoreConfig},
    wire::{self, reasons_client::ReasonsClient, trainer_client::TrainerClient},
};
use commit::{Job, Order, Record};
use control::{ledger::keys, operator::Published};
use data::synth;
use local::Records;
use member::reasons::Answered;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use report::{Monitoring, Report};
use serde_json::{Value, json};
use tokio::{sync::watch, task::JoinSet};

use crate::support::*;

/// By customer: the risk, the status and the action.
type Book = BTreeMap<String, Value>;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_book_a_challenger_and_late_receipts_agree_with_what_gateways_answer() {
    let consortium = Consortium::under(small_world(), &["gates.approval = true"]).await;
    let hold = async |command: &[&str]| {
        let (mut run, operator) = (JoinSet::new(), consortium.operator());
        run.spawn(consortium.command(command));
        let is_held = async || operator.record().await.unwrap().active_run().is_some_and(|it| it.is_held());
        eventually("the candidate is held", is_held).await;
        run
    };
    let approve = async |run: JoinSet<_>| {
        consortium.operator().approve(None, <_>::default(), |_| ()).await.unwrap();
        success(run.join_all().await.remove(0));
    };
    approve(hold(&["train", "--epochs", "1"]).await).await;
    let mut customers = consortium.customers();
    let (updated, erased_early, erased_late) = (customers[0], customers[1], customers[2]);
    customers.push("newcomer".parse().unwrap());
    let mut told = decide(&consortium, &[updated], "sealed").await;
    send_blank_row(&consortium, "telecom", updated.as_str()).await;
    send_blank_row(&consortium, "bank", "newcomer").await;
    success(consortium.command(&["erase", erased_early.as_str()]).await);
    let first = decide(&consortium, &customers, "A").await;
    told.extend([first[0].clone(), first[customers.len() - 1].clone()]);
    assert_ne!(told[0].risk_bounds, told[1].risk_bounds);
    assert!(book(&consortium, &[]).await == book_of(&first));

    // Neither a candidate nor a past version takes updates, but both must leave out whoever has been erased.
    let run = hold(&["train", "--epochs", "2"]).await;
    success(consortium.command(&["erase", erased_late.as_str()]).await);
    let candidate = book(&consortium, &["--version", "candidate"]).await;
    let outcomes = consortium.cluster.dir.join("outcomes.csv");
    // Only the applications from after the candidate's rows were read count.
    let outcome = |series, at| format!("{series}-{at},{}\n", u8::from(consortium.world.defaults(at)));
    let rows = (1..500).flat_map(|at| [outcome("A", at), outcome("L", at)]);
    fs::write(&outcomes, format!("application_id,default\n{}", String::from_iter(rows))).unwrap();
    let monitor = ["monitor", "--outcomes", text(&outcomes), "--challenger", "candidate"];
    assert_fails_naming(consortium.command(&monitor).await, &["came after its rows were read"]);
    let later = decide(&consortium, &customers, "L").await;
    let challenge = consortium.json::<Monitoring>(&monitor).await.challenge.unwrap();
    approve(run).await;
    let second = decide(&consortium, &customers[..customers.len() - 1], "B").await;
    book_of(&second[1..]).iter().for_each(|(customer, answer)| assert_eq!(candidate[customer], *answer));
    assert!([erased_early, erased_late].iter().all(|it| !candidate.contains_key(it.as_str())));
    for (outcomes, answers) in [(challenge.served_outcomes, &later), (challenge.challenger_outcomes, &second)]
    {
        let mean = answers[3..500].iter().map(|it| it.risk.unwrap()).sum::<f64>() / 497.0;
        assert!((outcomes.unwrap().predicted_rate - mean).abs() < 1e-12, "{outcomes:?} {mean}");
    }
    let unknown = later.iter().filter(|it| it.risk.is_some() && !candidate.contains_key(&it.customer_id));
    assert_eq!(challenge.unscored, unknown.count() as u64);
    assert_ne!(challenge.served_outcomes, challenge.challenger_outcomes);

    assert_eq!(challenge.earlier, 1 + first.iter().filter(|it| it.risk.is_some()).count() as u64);

    // An update that follows an application must not change what a challenger makes of it.
    let rows = (3..500).map(|at| outcome("B", at));
    fs::write(&outcomes, format!("application_id,default\n{}", String::from_iter(rows))).unwrap();
    send_blank_row(&consortium, "telecom", customers[4].as_str()).await;
    let monitor = ["monitor", "--outcomes", text(&outcomes), "--challenger", "2"];
    let challenge = consortium.json::<Monitoring>(&monitor).await.challenge.unwrap();
    assert_eq!(challenge.challenger_outcomes.unwrap().applications, 497);
    assert_eq!(challenge.served_outcomes, challenge.challenger_outcomes);

    success(consortium.command(&["erase", customers[3].as_str()]).await);
    let mut past = book_of(&first);
    [erased_late, customers[3]].iter().for_each(|it| _ = past.remove(it.as_str()).unwrap());
    assert!(book(&consortium, &["--version", "1"]).await == past);

    for answer in &told {
        prove(&consortium, answer).await;
    }
    let first_id = told[0].decision_id.clone().unwrap();
    // This answer's revision is older than its version.
    approve(hold(&["refresh"]).await).await;
    let unchanged = decide(&consortium, &[updated], "C").await.remove(0);
    send_blank_row(&consortium, "payroll", updated.as_str()).await;
    while consortium.operator().record().await.unwrap().serving.kept().any(|it| it.version.0 == 1) {
        approve(hold(&["refresh"]).await).await;
    }
    let retired = consortium.command(&["decisions", "--receipt", "--decision", &first_id]).await;
    assert_fails_naming(retired, &["1 of 1 decisions got no receipt"]);
    prove(&consortium, &unchanged).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nights_refresh_the_served_model_while_a_candidate_waits_and_its_approval_loses_nothing() {
    // Only `go_to_day` begins a night.
    let hour = (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() / 3600 + 12) % 24;
    let terms = [&format!("schedule.at_utc = '{hour:02}:00'"), "gates.approval = true", "keep_versions = 1"];
    let world = synth::Settings { customers: 2000, features: 9, members: 3, ..Default::default() };
    let mut consortium = Consortium::under(world, &terms).await;
    consortium.restart_with_a_movable_clock("coordinator").await;
    let operator = consortium.operator();
    let until = async |what, holds: &dyn Fn(&Record) -> bool| {
        eventually(what, async || operator.record().await.is_ok_and(|record| holds(&record))).await
    };
    let is_waiting = |run| move |record: &Record| record.waiting().is_some_and(|it| it.id == RunId(run));
    let serves = |version| move |record: &Record| record.serving.version() == Some(Version(version));
    until("the schedule begins", &|record| !record.nights.done().is_empty()).await;
    let train = tokio::spawn(consortium.json::<Published>(&["train", "--epochs", "1"]));
    until("the first candidate waits", &is_waiting(1)).await;
    success(consortium.command(&["approve", "--by", "A. Officer"]).await);
    let first = train.await.unwrap();
    let report: Report = consortium.json(&["report"]).await;
    assert_eq!(report.approval.unwrap().by, "A. Officer");

    let train = tokio::spawn(consortium.json::<Published>(&["train", "--epochs", "2"]));
    until("the second candidate waits", &is_waiting(2)).await;
    let proposed: Report = consortium.json(&["report", "--run", "2"]).await;
    let customers = consortium.customers();
    let (left, updated, erased, returned) = (customers[0], customers[1], customers[2], customers[3]);
    let sealed = book(&consortium, &["--version", "candidate"]).await;
    // A customer leaves the bank's table with no update, so only a run can bring that.
    let bank = Records::read(&consortium.file("bank")).unwrap();
    let pairs = customers.iter().filter(|&&it| it != left).map(|&it| (it, it));
    bank.borrowed(pairs).unwrap().write(&consortium.file("bank")).unwrap();
    consortium.go_to_day(1);
    until("the night is served", &serves(2)).await;
    send_blank_row(&consortium, "telecom", updated.as_str()).await;
    success(consortium.command(&["erase", erased.as_str(), returned.as_str()]).await);
    send_blank_row(&consortium, "bank", returned.as_str()).await;
    consortium.kill("coordinator").await;
    consortium.start("coordinator");
    let mut expected = sealed.clone();
    [left, erased, returned].iter().for_each(|it| _ = expected.remove(it.as_str()).unwrap());
    assert!(book(&consortium, &["--version", "candidate"]).await == expected);
    // The version that saw those changes is then no longer kept.
    for (day, version) in [(2, 3), (3, 4)] {
        consortium.go_to_day(day);
        until("the next night is served", &serves(version)).await;
    }
    let status = consortium.status().await;
    assert_eq!((status.model_digest, status.candidate), (Some(first.model_digest), Some(RunId(2))));
    // The candidate's rows have the erased customers, so they last no longer than a version's.
    let out = consortium.cluster.dir.join("candidate.parquet");
    let score = ["score", "--all", "--version", "candidate", "--out", text(&out)];
    assert_fails_naming(consortium.command(&score).await, &["`keep_versions`"]);

    assert_fails_naming(consortium.command(&["approve", "--by", "a\nb"]).await, &["one line"]);
    let adopted: Published = consortium.json(&["approve", "--run", "2", "--by", "B. Officer"]).await;
    for published in [adopted, train.await.unwrap()] {
        assert_eq!((published.version, published.model_digest), (Version(5), proposed.model_digest));
    }
    let approval = consortium.json::<Report>(&["report"]).await.approval.unwrap();
    assert_eq!((approval.run, approval.by.as_str()), (RunId(2), "B. Officer"));
    let served = book_of(&decide(&consortium, &customers, "A").await);
    let risk = |book: &Book, customer: CustomerId| book.get(customer.as_str()).map(|it| it[0].clone());
    let differ = customers.iter().copied().filter(|&it| risk(&served, it) != risk(&sealed, it));
    assert_eq!(Vec::from_iter(differ.filter(|it| ![updated, returned].contains(it))), [left, erased]);
    let look_up = async || success(consortium.command(&["decisions", "--customer", updated.as_str()]).await);
    eventually("the decision is in the log", async || !look_up().await.is_empty()).await;
    let logged = look_up().await;
    assert!(serde_json::from_str::<Value>(&logged).unwrap()["positions"][2].as_u64() > Some(0), "{logged}");
    assert_eq!([left, erased, returned].map(|it| risk(&served, it).is_some()), [false, false, true]);

    consortium.go_to_day(4);
    until("the night's own candidate waits", &is_waiting(7)).await;
    consortium.go_to_day(5);
    until("the night after it is served", &serves(6)).await;
    success(consortium.command(&["cancel"]).await);
    assert_fails_naming(consortium.command(&["approve"]).await, &["no candidate"]);
    let bundle = consortium.cluster.store("bank").join(bundle::folder(RunId(7)));
    let is_gone =
        async || lab::campaign::disk::files(&bundle).is_ok_and(|it| it.is_empty()) || !bundle.exists();
    eventually("its bundle is deleted", is_gone).await;

    // Another run takes the number that a rollback waits for, as a night's may. The rollback must still be done.
    consortium.kill("coordinator").await;
    let (ledger, (waits, mut waiting)) = (consortium.ledger(), watch::channel(false));
    let rollback = operator.run(Job::Rollback { to: Version(6) }, |_| _ = waits.send_replace(true));
    let overtake = async {
        let read = async || keys::read::<Order>(&ledger, keys::ORDER).await.unwrap();
        eventually("it is ordered", async || read().await.0.is_some_and(|it| it.run == RunId(9))).await;
        waits.send_replace(false);
        waiting.wait_for(|&waits| waits).await.unwrap();
        let (other, unchanged) = (Order::new(RunId(9), Job::ExportLabels), [(keys::ORDER, read().await.1)]);
        ledger.put(keys::ORDER, wire::json(&other), &unchanged).await.unwrap().unwrap();
        consortium.start("coordinator");
    };
    assert_eq!(tokio::join!(rollback, overtake).0.unwrap().version, Version(7));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_days_notices_take_one_command_within_each_members_consent_and_its_audit_lists_them() {
    const LIMIT: usize = 5;
    let world = synth::Settings { customers: 3000, features: 18, members: 3, ..Default::default() };
    let mut consortium = Consortium::under(world, &["privacy.label_epsilon = 'off'", "cutoff = 0.05"]).await;
    let [codes, slopes, release] =
        ["codes.toml", "slopes", "release"].map(|it| consortium.cluster.dir.join(it));
    fs::write(&codes, "reason = [{ code = 'T9', text = 'Your account', columns = ['*'] }]").unwrap();
    let (bank, telecom) =
        (consortium.nodes("bank-trainer").remove(0), consortium.nodes("telecom-trainer").remove(0));
    for (node, daily_limit) in [(&bank, 10_000), (&telecom, LIMIT)] {
        edit_config(node, |config| {
            let RoleConfig::Trainer(trainer) = &mut config.role else { panic!("it is no trainer") };
            trainer.reason_codes = Some(ReasonCodes { codes: codes.clone(), daily_limit });
        });
        consortium.kill(&node.name).await;
        consortium.start(&node.name);
    }
    // The others' tables have two people whom the bank's lacks.
    let customers = consortium.customers();
    let (added, stranger, erased, applicants) =
        (customers[0], customers[1], customers[2], &customers[3..300]);
    let table = Records::read(&consortium.file("bank")).unwrap();
    table
        .borrowed(customers[2..].iter().map(|&it| (it, it)))
        .unwrap()
        .write(&consortium.file("bank"))
        .unwrap();
    consortium.train().await;
    send_blank_row(&consortium, "bank", added.as_str()).await;
    success(consortium.command(&["erase", erased.as_str()]).await);
    let audit = async |member: &str, more: &[&str]| {
        let config = &consortium.cluster.node(&format!("{member}-trainer-0")).unwrap().config;
        let printed =
            success(tribunal(&[&["audit", "--json", "--config", text(config)], more].concat()).await);
        serde_json::from_str::<Value>(&printed).unwrap()
    };
    let has_answered = async || audit("telecom", &["--customer", added.as_str()]).await["added"] == true;
    eventually("the telecom has answered for the new customer", has_answered).await;

    // All that follows must fall on one day.
    let seconds_left = || 86_400 - SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() % 86_400;
    eventually("midnight is not near", async || seconds_left() > 300).await;
    decide(&consortium, applicants, "A").await;
    let answers = decide(&consortium, applicants, "A").await;
    let is_adverse = |it: &&Answer| matches!(it.action, Action::Decline | Action::ApproveLimited);
    let adverse = BTreeSet::from_iter(answers.iter().filter(is_adverse).map(|it| it.customer_id.as_str()));
    let day = report::day_of(control::clock::unix_ms()).to_string();
    let write = async |more: &[&str]| {
        consortium.json::<Value>(&[&["notice", "write", "--day", &day], more].concat()).await
    };
    let lacking = |written: &Value, member: &str| written["lacking"][member].to_string();

    let withheld = write(&["--withhold-from", "telecom"]).await;
    assert!(lacking(&withheld, "telecom").contains("you chose"), "{withheld}");
    assert_eq!(audit("telecom", &[]).await["releases"], json!([]));
    let written = write(&[]).await;
    let notices = written["notices"].as_array().unwrap();
    assert_eq!(notices.len(), adverse.len(), "a repeated application gets one notice");
    assert!(notices.iter().all(|it| adverse.contains(it["customer_id"].as_str().unwrap())));
    assert!(lacking(&written, "telecom").contains("daily limit"), "{written}");
    assert!(lacking(&written, "insurer").contains("not consented") && written["lacking"]["bank"].is_null());
    assert_eq!(write(&[]).await, written, "asking again is free, and gains nothing");

    // The record is the member's own, and by hand it would have released the same.
    let given = audit("telecom", &[]).await;
    let releases = given["releases"].as_array().unwrap();
    assert_eq!((releases.len(), &audit("insurer", &[]).await["releases"]), (LIMIT, &json!([])));
    assert_eq!(given["runs"][0]["acts"], json!(["read", "trained", "sealed", {"signed": 1}]));
    let hashes = [added, erased].map(|it| json!([Digest(it.key().0)]));
    assert_eq!(
        [&given["added"], &given["erased"], &given["versions"][0]["customers"]],
        [&hashes[0], &hashes[1], &json!(2998)]
    );
    success(consortium.command(&["export", "slopes", "--member", "telecom", "--out", text(&slopes)]).await);
    let files = ["--config", text(&telecom.config), "--slopes", text(&slopes), "--codes", text(&codes)];
    let by_hand = success(
        tribunal(&[&["notice", "release"], &files[..], &Vec::from_iter(adverse.clone())].concat()).await,
    );
    for line in by_hand.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()) {
        assert!(
            releases
                .iter()
                .all(|it| it["customer_id"] != line["customer_id"] || it["codes"] == line["codes"])
        );
    }
    fs::write(&release, by_hand).unwrap();
    let filled = write(&[text(&release)]).await;
    assert!(
        filled["lacking"]["telecom"].is_null() && filled.to_string().contains("Your account"),
        "{filled}"
    );
    assert_eq!(audit("telecom", &[]).await["releases"].as_array().unwrap().len(), LIMIT + adverse.len());

    // A store that has lost the record gets it back, and the limit holds.
    fs::remove_dir_all(consortium.cluster.store("telecom").join("sealed/releases")).unwrap();
    assert_eq!(write(&[]).await, written);
    let status = success(tribunal(&["status", "--config", text(&telecom.config)]).await);
    assert!(
        status.contains("signed version 1") && status.contains(&format!("{LIMIT} times today")),
        "{status}"
    );

    let folders = ["sealed/runs", "sealed/added", "signatures"];
    let [store, disk] = [consortium.cluster.store("telecom"), telecom.data_dir.join("consent")];
    let list = async |root: &std::path::Path, folder| {
        Store::open(&StoreConfig::folder(root)).unwrap().list(folder).await.unwrap()
    };
    for folder in folders {
        eventually("the trainer's disk has a copy", async || {
            let copies = list(&disk, folder).await;
            !copies.is_empty() && copies == list(&store, folder).await
        })
        .await;
    }
    let whole = audit("telecom", &[]).await;
    folders
        .iter()
        .for_each(|it| fs::rename(store.join(it), slopes.with_extension(it.replace('/', "-"))).unwrap());
    eventually("the audit is whole again", async || audit("telecom", &[]).await == whole).await;

    // The bank is told nothing of someone whom it has not added, although the member's table has them.
    edit_config(&telecom, |config| {
        let RoleConfig::Trainer(trainer) = &mut config.role else { panic!("it is no trainer") };
        trainer.reason_codes.as_mut().unwrap().daily_limit = 100;
    });
    consortium.kill(&telecom.name).await;
    consortium.start(&telecom.name);
    consortium.ready(&telecom.name).await;
    let (charter, identity) = consortium.cluster.operator_config().unwrap().identity.load().unwrap();
    let peer = Peer { member: charter.member("telecom").unwrap(), role: Role::Trainer };
    let channel = net::channel(&identity, &config_of(&telecom).listen.to_string(), peer).unwrap();
    let asked_json = wire::json(&[(added, 0), (stranger, 0)]);
    let request = wire::ReleaseRequest { slopes_json: fs::read(&slopes).unwrap().into(), asked_json };
    let mut replies = ReasonsClient::new(channel.clone()).release(request).await.unwrap().into_inner();
    let answered: Vec<Answered> =
        wire::document(&replies.message().await.unwrap().unwrap().answers_json).unwrap();
    assert!(answered[0].is_ok() && answered[1].is_err(), "{answered:?}");
    let refused = TrainerClient::new(channel).retire(wire::RetireRequest::default()).await.unwrap_err();
    assert_eq!(refused.code(), tonic::Code::PermissionDenied);
}

async fn decide(consortium: &Consortium, customers: &[CustomerId], prefix: &str) -> Vec<Answer> {
    let ids = Vec::from_iter((0..customers.len()).map(|at| format!("{prefix}-{at}")));
    let apply =
        |(&customer, id)| Application { application_id: Some(id), ..Application::new(customer, false) };
    let applications = Vec::from_iter(customers.iter().zip(ids.iter().map(String::as_str)).map(apply));
    consortium.client().decide_all(&applications).await.unwrap()
}

/// Every value is null but the first.
async fn send_blank_row(consortium: &Consortium, member: &str, customer: &str) {
    let table =
        ParquetRecordBatchReaderBuilder::try_new(fs::File::open(consortium.file(member)).unwrap()).unwrap();
    let names = table.schema().fields().iter().map(|field| field.name().as_str());
    let names = Vec::from_iter(names.filter(|name| !["customer_id", "default"].contains(name)));
    let file = consortium.cluster.dir.join("update.csv");
    fs::write(
        &file,
        format!("customer_id,{}\n{customer},1{}\n", names.join(","), ",".repeat(names.len() - 1)),
    )
    .unwrap();
    success(consortium.command(&["update", "--member", member, text(&file)]).await);
}

async fn book(consortium: &Consortium, choice: &[&str]) -> Book {
    let (file, mut book) = (consortium.cluster.dir.join("book.parquet"), Book::new());
    success(consortium.command(&[&["score", "--all", "--out", text(&file)], choice].concat()).await);
    let reader = ParquetRecordBatchReaderBuilder::try_new(fs::File::open(file).unwrap()).unwrap();
    for table in reader.build().unwrap().map(Result::unwrap) {
        for (row, risk) in table["risk"].as_primitive::<Float64Type>().iter().enumerate() {
            let [id, status, action] =
                ["customer_id", "status", "action"].map(|it| table[it].as_string::<i32>().value(row));
            assert_eq!(book.insert(id.into(), json!([risk, status, action])), None);
        }
    }
    book
}

fn book_of(answers: &[Answer]) -> Book {
    let known = answers.iter().filter(|it| it.reason.as_deref() != Some("unknown customer"));
    known.map(|it| (it.customer_id.clone(), json!([it.risk, it.status, it.action]))).collect()
}

async fn prove(consortium: &Consortium, told: &Answer) {
    let id = told.decision_id.as_ref().unwrap();
    let receipt = success(consortium.command(&["decisions", "--receipt", "--decision", id]).await);
    let proved: Answer = serde_json::from_str(&receipt).unwrap();
    assert_eq!(&Answer { panels: None, base_risk: None, drivers: None, discounted: None, ..proved }, told);

    let [charter, heads, file] =
        ["charter.toml", "heads", "receipt"].map(|name| consortium.cluster.dir.join(name));
    success(
        consortium
            .command(&["heads", "--version", &told.version.unwrap().to_string(), "--out", text(&heads)])
            .await,
    );
    fs::write(&file, receipt).unwrap();
    success(
        tribunal(&["review", "verify", "--charter", text(&charter), "--heads", text(&heads), text(&file)])
            .await,
    );
}
