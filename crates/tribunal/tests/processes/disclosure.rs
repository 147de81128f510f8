//! The disclosure meter, against a bank that crafts gradients and chooses rosters, and what it reports.

use std::{collections::BTreeSet, fs};

use arrow_array::{cast::AsArray, types::Float32Type};
use charter::{Disclosure, MemberId};
use cluster::config::{Budgets, RoleConfig, Share};
use commit::Job;
use data::synth;
use lab::{
    attack::live::Rig,
    privacy::hijack::{Hijack, Outcome, Way, latest_report},
};
use local::Lifetime;
use member::disclosure::{Forecast, Report};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use crate::support::*;

/// The insurer.
const VICTIM: MemberId = MemberId(1);

/// A cluster that has published one honest run, and the victim's column that showed least in it.
async fn after_an_honest_run(disclosure: Disclosure) -> (Rig, String) {
    let world = synth::Settings { customers: 12_000, features: 50, categories: 0.0, ..Default::default() };
    let rig = Rig::up_with(PROGRAM.as_ref(), world, |privacy| privacy.disclosure = disclosure).await.unwrap();
    rig.run(Job::Train { epochs: None }).await.unwrap();
    let columns = latest_report(&rig, VICTIM).await.unwrap().columns;
    let (quietest, _) = columns.into_iter().min_by(|(_, a), (_, b)| a.sent().total_cmp(&b.sent())).unwrap();
    (rig, quietest)
}

async fn hijack(rig: &Rig, column: &str, way: Way) -> Outcome {
    Hijack { member: VICTIM, column: column.into(), way }.run(rig).await.unwrap()
}

#[track_caller]
fn assert_halted_in_time(outcome: &Outcome, column: &str, way: Way) {
    let (halt, read) = (outcome.halt.as_deref().unwrap_or_default(), outcome.report.columns[column]);
    assert!(halt.contains("insurer: its disclosure meter"), "{way:?}: {halt} {read:?}");
    assert!(outcome.report.columns.keys().all(|name| !halt.contains(name)), "{halt}");
    let (budget, withheld) = (read.budget.unwrap(), read.withheld.unwrap());
    assert!(read.sent() <= budget && !outcome.got_frozen_values, "{way:?}: {read:?}");
    // A halt in training follows steps that were not read. Frozen towers are read before they send anything.
    assert!(outcome.steps == outcome.planned_steps || withheld < budget + 0.1, "{way:?}: {read:?}");
    assert!(outcome.extracted < f64::from(budget) + 0.1, "{way:?}: {}", outcome.extracted);
}

/// Restarts the victim's trainer with these budgets. The go-between before it stays.
async fn set_budgets(cluster: &mut local::LocalCluster, budgets: Budgets) {
    let trainer = cluster.node("insurer-trainer-0").unwrap().clone();
    edit_config(&trainer, |config| {
        let RoleConfig::Trainer(trainer) = &mut config.role else { unreachable!() };
        trainer.disclosure = budgets;
    });
    trainer.signal(rustix::process::Signal::KILL);
    eventually("the trainer dies", async || trainer.running().is_none()).await;
    cluster.start(&trainer.name, Lifetime::Tethered).unwrap();
}

fn budget_for(column: &str, budget: f32) -> Budgets {
    Budgets { columns: [(column.to_owned(), Share(budget))].into(), ..Budgets::default() }
}

#[tokio::test]
async fn every_way_of_hijacking_a_column_is_halted_by_default() {
    for disclosure in [Disclosure::Scores, Disclosure::Rich] {
        let _turn = turn().await;
        let (rig, column) = after_an_honest_run(disclosure).await;
        for way in Way::STOPPED {
            assert_halted_in_time(&hijack(&rig, &column, way).await, &column, way);
        }
        // The halts have left no mark on the next honest run, and the bank's logs do not name the column.
        rig.run(Job::Train { epochs: None }).await.unwrap();
        let log = |node| rig.cluster.node(node).unwrap().log();
        assert!(log("insurer-trainer-0").contains(&column) && !log("bank-coordinator-0").contains(&column));
    }
}

#[tokio::test]
async fn only_a_budget_of_the_members_own_protects_a_first_run() {
    let _turn = turn().await;
    let (mut rig, column) = after_an_honest_run(Disclosure::Scores).await;
    let history = rig.cluster.store("insurer").join("disclosure");
    fs::remove_dir_all(&history).unwrap();
    let unchecked = hijack(&rig, &column, Way::AtOnce).await;
    assert!(unchecked.halt.is_none() && unchecked.extracted > 0.9, "{}", unchecked.extracted);
    assert!(unchecked.report.columns[&column].sent() > 0.9, "the report must show it");

    fs::remove_dir_all(&history).unwrap();
    set_budgets(&mut rig.cluster, budget_for(&column, 0.3)).await;
    let checked = hijack(&rig, &column, Way::AtOnce).await;
    assert_halted_in_time(&checked, &column, Way::AtOnce);
    assert_eq!(checked.report.columns[&column].budget, Some(0.3));

    // Nor can the bank have the hijacked towers of the served version seal once more.
    let halt = rig.run(Job::Refresh).await.unwrap_err().to_string();
    assert!(halt.contains("disclosure meter"), "{halt}");
}

#[tokio::test]
async fn a_member_gets_its_reports_and_neither_a_tiny_roster_nor_later_runs_move_its_budgets() {
    let mut consortium = Consortium::without_standbys().await;
    let (data, config) =
        (consortium.settings.data.clone(), consortium.nodes("insurer-trainer")[0].config.clone());
    let disclosure =
        async |arguments: &[&str]| success(tribunal(&[&["disclosure"], arguments].concat()).await);
    let report = async || -> Report {
        serde_json::from_str(&disclosure(&["--config", text(&config), "--json"]).await).unwrap()
    };
    let budgets = |report: &Report| report.columns.values().map(|it| it.budget).collect::<Vec<_>>();

    let forecast = disclosure(&["--data", text(&data), "--member", "insurer", "--json"]).await;
    let forecast: Forecast = serde_json::from_str(&forecast).unwrap();
    // A short trial run is no baseline for a full one.
    success(consortium.command(&["train", "--epochs", "1"]).await);
    let model = consortium.train().await.model_digest;
    let first = report().await;
    assert!(first.columns.keys().eq(forecast.columns.keys()));
    assert!(first.columns.values().all(|it| it.budget.is_none() && it.sealed > Some(0.0)), "{first}");

    success(consortium.command(&["train", "--epochs", "9"]).await);
    let second = report().await;
    consortium.train().await;
    assert!(!budgets(&second).contains(&None) && budgets(&report().await) == budgets(&second));

    // With too few customers to measure on, the member assumes the worst.
    let bank = fs::read(consortium.file("bank")).unwrap();
    let few: String = consortium.customers()[..200]
        .iter()
        .zip(0..)
        .map(|(id, at)| format!("{id},{at},{}\n", at % 2))
        .collect();
    fs::remove_file(consortium.file("bank")).unwrap();
    fs::write(data.join("bank.csv"), format!("customer_id,x,default\n{few}")).unwrap();
    let tiny = ["train", "--accept-data-change", "bank"];
    assert_fails_naming(consortium.command(&tiny).await, &["disclosure meter"]);
    fs::remove_file(data.join("bank.csv")).unwrap();
    fs::write(consortium.file("bank"), bank).unwrap();

    set_budgets(&mut consortium.cluster, budget_for("no_such_column", 0.5)).await;
    assert_fails_naming(consortium.command(&["train"]).await, &["insurer", "a column that its file lacks"]);
    let doctor = tribunal(&["doctor", "--config", text(&config)]).await;
    assert!(!doctor.status.success() && String::from_utf8_lossy(&doctor.stdout).contains("no_such_column"));

    // A budget that is never reached changes when the meter reads, and no bit of the model.
    let (name, loudest) =
        first.columns.iter().max_by(|(_, a), (_, b)| a.sent().total_cmp(&b.sent())).unwrap();
    set_budgets(&mut consortium.cluster, budget_for(name, (loudest.sent() + 0.08).min(1.0))).await;
    assert_eq!(consortium.train().await.model_digest, model);
}

#[tokio::test]
async fn a_member_can_accept_a_rise() {
    let _turn = turn().await;
    let (rig, column) = after_an_honest_run(Disclosure::Scores).await;
    let halted = hijack(&rig, &column, Way::AtOnce).await.report.columns[&column];
    let config = &rig.cluster.node("insurer-trainer-0").unwrap().config;
    let accept = || tribunal(&["disclosure", "--accept", "--config", text(config)]);
    let shown = success(accept().await);
    assert!(shown.lines().any(|line| line.contains(&column) && line.contains("HALTED")), "{shown}");
    rig.run(Job::Train { epochs: None }).await.unwrap();
    assert!(latest_report(&rig, VICTIM).await.unwrap().columns[&column].budget > halted.withheld);
    assert_fails_naming(accept().await, &["nothing to accept"]);
}

#[tokio::test]
async fn contributions_are_the_values_that_answers_are_made_from() {
    let consortium = Consortium::without_standbys().await;
    let out = consortium.cluster.dir.join("held.parquet");
    let export =
        |member: &str| consortium.command(&["contributions", "--member", member, "--out", text(&out)]);
    assert_fails_naming(export("telecom").await, &["no version is served"]);
    consortium.train().await;
    assert_fails_naming(export("nobody").await, &["nobody is not a member"]);

    let (operator, mut tables) = (consortium.operator(), Vec::new());
    for member in &operator.charter.members {
        success(export(&member.name).await);
        let file = ParquetRecordBatchReaderBuilder::try_new(fs::File::open(&out).unwrap()).unwrap();
        tables.push(file.with_batch_size(1 << 20).build().unwrap().next().unwrap().unwrap());
    }
    let ids = tables[0]["customer_id"].as_string::<i32>().iter().flatten();
    let customers: Vec<_> = ids.map(|id| id.parse().unwrap()).collect();
    assert_eq!(BTreeSet::from_iter(&customers), BTreeSet::from_iter(&consortium.customers()));

    let heads = operator.heads(None).await.unwrap();
    let heads = model::Heads::from_bytes(&model::Layout::of(&operator.charter), &heads).unwrap();
    for (row, answer) in consortium.client().score_all(&customers, true).await.unwrap().iter().enumerate() {
        let byte = |values: &arrow_array::ArrayRef| {
            (values.as_primitive::<Float32Type>().value(row) * 127.0).round() as i8 as u8
        };
        let held: Vec<Vec<u8>> =
            tables.iter().map(|table| table.columns()[1..].iter().map(byte).collect()).collect();
        let mut risks = [0.0; 11];
        heads.customer_risks(&held.iter().map(Vec::as_slice).collect::<Vec<_>>(), &mut risks);
        assert!(
            answer.panels.iter().flatten().map(|panel| panel.risk).eq(risks.map(f64::from)),
            "{answer:?}"
        );
    }
}
