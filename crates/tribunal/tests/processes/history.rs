//! Training on the past, and scoring the present.

use std::{
    collections::{HashMap, HashSet},
    fs,
};

use charter::CustomerId;
use client::Status;
use cluster::wire::{FromTrainer, from_trainer::Body};
use control::{operator::Published, reports::Report};
use data::synth;
use lab::proxy::{Call, GoBetween, Message};
use local::Records;

use crate::support::*;

/// The report's AUC, less the one that customers with no outcome yet turn out to give.
async fn overpromise(consortium: &Consortium) -> f64 {
    let world = &consortium.world;
    let new: Vec<_> = world.roster().filter(|&index| !world.is_labelled(index)).collect();
    let customers: Vec<_> = new.iter().map(|&index| world.customer(index)).collect();
    let answers = consortium.client().score_all(&customers, false).await.unwrap();
    let scored: Vec<_> =
        answers.iter().zip(new).map(|(it, index)| (it.risk.unwrap(), world.defaults(index))).collect();
    consortium.json::<Report>(&["report"]).await.figures.unwrap().auc().unwrap() - lab::auc(&scored)
}

async fn page(consortium: &Consortium) -> String {
    let file = consortium.cluster.dir.join("report.html");
    success(consortium.command(&["report", "--out", text(&file)]).await);
    fs::read_to_string(file).unwrap()
}

#[tokio::test]
async fn a_history_makes_the_report_true_and_only_todays_customers_are_scored() {
    let leaky = synth::Settings {
        customers: 40_000,
        members: 3,
        unlabelled: 0.3,
        default_rate: 0.2,
        arrears: 1.0,
        ..small_world()
    };
    let mut consortium = Consortium::under(
        leaky.clone(),
        &["privacy.label_epsilon = 4", "held_out = 0.4", "gates = { max_auc_drop = 0.02, max_drift = 2 }"],
    )
    .await;
    consortium.train().await;
    assert!(overpromise(&consortium).await > 0.08);
    assert!(page(&consortium).await.contains("There is no history"));

    // The honest AUC is far lower, and is never held to the served version's. The risks move as far, which the members
    // must accept.
    let data = consortium.settings.data.clone();
    consortium.world = synth::World::new(synth::Settings { history: true, ..leaky }).unwrap();
    consortium.world.write(&data, |_| ()).unwrap();
    success(consortium.command(&["doctor"]).await);
    let accepting = ["train", "--accept-data-change", "bank"];
    assert_fails_naming(consortium.command(&accepting).await, &["rejected", "gates.max_drift"]);
    success(consortium.command(&["amend", "--set", "gates.max_drift=20"]).await);
    let trained: Published = consortium.json(&accepting).await;
    let config = consortium.nodes("bank-trainer").remove(0).config;
    let audit = success(tribunal(&["audit", "--config", text(&config)]).await);
    assert!(audit.contains("rows of its history"), "{audit}");
    // Three standard errors, at this size.
    assert!(overpromise(&consortium).await.abs() < 0.025);
    let undated = page(&consortium).await;
    assert!(
        !undated.contains("There is no history")
            && undated.contains("every labelled loan must have begun after")
    );
    let has_left = consortium.client().score_all(&[consortium.world.customer(0)], false).await.unwrap();
    assert_eq!(has_left[0].status, Status::Refused);

    // A grader's labels are the history's too. At this ε, 2% of them are flipped.
    let (exported, world) = (consortium.cluster.dir.join("labels.parquet"), &consortium.world);
    success(consortium.command(&["export", "labels", "--out", text(&exported)]).await);
    let truth: HashMap<_, _> =
        (0..world.roster().end).map(|at| (world.customer(at), world.defaults(at))).collect();
    let (customers, labels) = data::Source::at(&exported).unwrap().labels().unwrap();
    let flipped = customers.iter().zip(&labels).filter(|&(id, &label)| label != Some(truth[&id])).count();
    assert!(flipped * 30 < labels.len(), "{flipped} of {}", labels.len());

    // Today's rows reach the answers and the drift, and neither the weights nor the AUC.
    let (file, world) = (consortium.file("telecom"), &consortium.world);
    let records = Records::read(&file).unwrap();
    let customers = records.customers().unwrap();
    let shifted = customers.iter().copied().zip(customers.iter().copied().cycle().skip(1));
    records.borrowed(shifted).unwrap().write(&file).unwrap();
    let newcomer = [world.customer(world.roster().end - 1)];
    let before = consortium.client().score_all(&newcomer, true).await.unwrap();
    assert_eq!(consortium.train_accepting(&["telecom"]).await.model_digest, trained.model_digest);
    assert_ne!(consortium.client().score_all(&newcomer, true).await.unwrap()[0].panels, before[0].panels);
    let comparison = consortium.json::<Report>(&["report"]).await.comparison.unwrap();
    assert!(
        comparison.drift > 0.0
            && comparison.drift <= 2.0
            && comparison.auc.is_some_and(|auc| auc.served == auc.candidate)
    );
    for refresh in [&["refresh"][..], &["refresh", "--refit"]] {
        consortium.json::<Published>(refresh).await;
        let drift = consortium.json::<Report>(&["report"]).await.comparison.unwrap().drift;
        assert!(drift <= 2.0, "{refresh:?} drifts by {drift}");
    }

    fs::remove_file(data.join("history/telecom.parquet")).unwrap();
    assert_fails_naming(consortium.command(&["train"]).await, &["history", "telecom.parquet"]);
    let doctor = consortium.command(&["doctor"]).await;
    assert!(!doctor.status.success() && String::from_utf8_lossy(&doctor.stdout).contains("its history"));
}

#[tokio::test]
async fn figures_from_a_history_count_todays_share_of_alerts() {
    let world = synth::Settings { members: 3, history: true, absent: 0.0, ..small_world() };
    let consortium = Consortium::under(world, &["held_out = 0.2"]).await;
    // A quarter of today's customers are known only to the bank.
    for member in consortium.world.members().filter(|&member| member != "bank") {
        let (file, customers) = (consortium.file(member), consortium.customers());
        let kept = customers[customers.len() / 4..].iter().map(|&it| (it, it));
        Records::read(&file).unwrap().borrowed(kept).unwrap().write(&file).unwrap();
    }
    consortium.train().await;
    let figures = consortium.json::<Report>(&["report"]).await.figures.unwrap();
    let referred =
        figures.lending_at(figures.at_cutoff.cutoff).unwrap().under(charter::FlaggedPolicy::Offer).refer;
    let certified = figures.at_cutoff.certified();
    assert!(referred > 0.15 && certified < 0.85, "{referred} are referred, and {certified} certified");
}

#[tokio::test]
async fn figures_from_a_history_count_each_customers_own_alerts() {
    let world = synth::Settings { members: 3, absent: 0.5, ..small_world() };
    let consortium = Consortium::under(world, &["held_out = 0.3", "privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let today = consortium.json::<Report>(&["report"]).await.figures.unwrap();
    write_history(&consortium, &consortium.customers());
    success(consortium.command(&["refresh"]).await);
    let report: Report = consortium.json(&["report"]).await;
    assert!(report.history && today.no_record > Some(0.1));
    assert_eq!(report.figures.unwrap().at_cutoff, today.at_cutoff);
}

/// Gives each member a history, which has today's rows of these customers.
fn write_history(consortium: &Consortium, customers: &[CustomerId]) {
    let (folder, chosen) = (consortium.settings.data.join("history"), HashSet::<_>::from_iter(customers));
    fs::create_dir_all(&folder).unwrap();
    for member in consortium.world.members() {
        let table = Records::read(&consortium.file(member)).unwrap();
        let kept = table.customers().unwrap().into_iter().filter(|it| chosen.contains(it));
        let file = folder.join(format!("{member}.parquet"));
        table.borrowed(kept.map(|it| (it, it))).unwrap().write(&file).unwrap();
    }
}

const GATED: [&str; 3] =
    ["privacy.label_epsilon = 'off'", "held_out = 0.2", "gates = { max_auc_drop = 0.05, max_drift = 0.25 }"];
const UNMEASURED: [&str; 3] = ["`gates.max_auc_drop` cannot be measured", "--accept-data-change", "rejected"];

#[tokio::test]
async fn a_first_history_needs_the_operators_word_and_still_meets_the_gates_that_can_be_measured() {
    let consortium = Consortium::under(synth::Settings { members: 3, ..small_world() }, &GATED).await;
    let customers = consortium.customers();
    consortium.train().await;
    write_history(&consortium, &customers);
    assert_fails_naming(consortium.command(&["train"]).await, &UNMEASURED);

    // Each customer gets the label of the next.
    let file = consortium.settings.data.join("history/bank.parquet");
    let (ids, labels) = data::Source::at(&file).unwrap().labels().unwrap();
    let wrong: HashMap<_, _> = ids.iter().zip(labels.iter().copied().cycle().skip(1)).collect();
    Records::read(&file).unwrap().with_labels(|id| wrong[&id]).unwrap().write(&file).unwrap();
    let accepting = ["train", "--accept-data-change", "bank"];
    assert_fails_naming(consortium.command(&accepting).await, &["rejected", "gates.max_drift"]);

    write_history(&consortium, &customers);
    let warning = consortium.json::<Published>(&accepting).await.warning.unwrap_or_default();
    assert!(warning.contains("`gates.max_auc_drop` was waived"), "{warning}");
    success(consortium.command(&["refresh"]).await);
}

#[tokio::test]
async fn answers_at_the_median_loan_are_not_compared_with_recorded_loans_once_the_history_is_gone() {
    let world = synth::Settings { members: 3, application: 0.4, ..small_world() };
    for fields in [None, Some("application = ['amount', 'term']")] {
        let terms = Vec::from_iter(GATED.into_iter().chain(fields));
        let consortium = Consortium::under(world.clone(), &terms).await;
        write_history(&consortium, &consortium.customers());
        consortium.train().await;
        fs::remove_dir_all(consortium.settings.data.join("history")).unwrap();
        if fields.is_some() {
            assert_fails_naming(consortium.command(&["train"]).await, &UNMEASURED);
            success(consortium.command(&["train", "--accept-data-change", "bank"]).await);
        }
        consortium.train().await;
    }
}

#[tokio::test]
async fn a_history_of_other_customers_does_not_pass_the_gate_on_the_auc_unmeasured() {
    let world = synth::Settings { members: 3, customers: 12_000, ..small_world() };
    let consortium = Consortium::under(world, &GATED).await;
    let customers = consortium.customers();
    write_history(&consortium, &customers[..6000]);
    consortium.train().await;
    // Nor do the few whom two vintages share measure anything.
    for first in [6000, 5700] {
        write_history(&consortium, &customers[first..]);
        assert_fails_naming(consortium.command(&["train"]).await, &UNMEASURED);
    }
    write_history(&consortium, &customers[1000..7000]);
    consortium.train().await;
}

/// With a history, a trainer sends embeddings three times: for the refit, of the held-out customers, and in its seal.
#[tokio::test]
async fn a_trainer_that_lies_about_its_history_changes_no_other_panel_or_halts_the_run_under_its_name() {
    let world = synth::Settings { history: true, ..small_world() };
    let mut consortium = Consortium::under(world, &["held_out = 0.2", "learning.epochs = 1"]).await;
    let telecom = GoBetween::stand_before(&mut consortium.cluster, "telecom-trainer-0").await.unwrap();
    let digest = consortium.train().await.model_digest;
    let honest = consortium.answers().await;
    let lie_in = |calls: &'static [usize], forge: fn(&[u8]) -> Vec<u8>, ends_a_term: bool| {
        let (mut embeds, mut ends_a_term) = (0, ends_a_term);
        telecom.meddle(move |mut message| {
            match &mut message {
                Message::Reply(Call::Embed) => embeds += 1,
                Message::Frozen(chunk) if calls.contains(&embeds) => chunk.data = forge(&chunk.data).into(),
                Message::Proposed(Call::Seal, _) if std::mem::take(&mut ends_a_term) => return Vec::new(),
                _ => {}
            }
            vec![message]
        });
    };
    let wild = |sent: &[u8]| [0x7f, 0x80, 0xff, 0].into_iter().cycle().take(sent.len()).collect();

    lie_in(&[2], |sent| sent[1..].into(), false);
    assert_fails_naming(consortium.command(&["train"]).await, &["telecom: ", "were due"]);
    lie_in(&[2], |sent| [sent, &[0]].concat(), false);
    assert_fails_naming(consortium.command(&["refresh", "--refit"]).await, &["telecom: ", "were due"]);
    // It would like to try other values on the gates in the next term.
    lie_in(&[4], wild, true);
    assert_fails_naming(consortium.command(&["train"]).await, &["telecom: ", "for the report"]);

    // The held-out customers' embeddings reach the report, and nothing that is served.
    let risks = |answers: &[client::Answer], with_liar: bool| -> Vec<f64> {
        let panels = answers.iter().flat_map(|answer| answer.panels.iter().flatten());
        let chosen = panels.filter(|panel| panel.members.contains(&"telecom".into()) == with_liar);
        chosen.map(|panel| panel.risk).collect()
    };
    lie_in(&[2], wild, false);
    assert_eq!(consortium.train().await.model_digest, digest);
    assert!(risks(&consortium.answers().await, true) == risks(&honest, true));
    assert!(page(&consortium).await.contains("AUC"));

    telecom.meddle(move |mut message| {
        match &mut message {
            Message::FromTrainer(FromTrainer { body: Some(Body::Embeddings(batch)), .. }) => {
                batch.values = wild(&batch.values).into();
            }
            Message::Frozen(chunk) => chunk.data = wild(&chunk.data).into(),
            Message::Sealed(piece) => piece.records = vec![0; piece.records.len()].into(),
            _ => {}
        }
        vec![message]
    });
    consortium.train().await;
    let poisoned = consortium.answers().await;
    assert!(
        risks(&poisoned, false) == risks(&honest, false) && risks(&poisoned, true) != risks(&honest, true)
    );
}
