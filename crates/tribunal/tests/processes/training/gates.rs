//! Held-out customers, the gates and the reports, over the life of one small consortium.

use std::{collections::HashMap, fs, process::Output};

use charter::{CustomerId, FlaggedPolicy, RunId, Version};
use client::{Action, Status};
use control::{
    operator::{Published, State},
    reports::Report,
};
use data::synth;
use lab::proxy::{Call, GoBetween, Message};
use local::Records;

use super::damage::{corrupt, empty, files};
use crate::support::*;

/// At this ε, the noise on the AUC is too small to turn any of the verdicts below by chance.
const TERMS: [&str; 3] = [
    "privacy.label_epsilon = 20",
    "held_out = 0.2",
    "gates = { min_auc = 0.6, max_auc_drop = 0.02, max_drift = 0.25 }",
];

/// Those of the first version, from the end of the file of its answers.
fn held_out(consortium: &Consortium, count: usize) -> Vec<CustomerId> {
    let file = fs::read(&files(&consortium.cluster.dir.join("stores/bank/sealed/1/answers"))[0]).unwrap();
    let entries = file.as_rchunks::<37>().1.iter().rev().take(count);
    let by_key: HashMap<_, _> = consortium.customers().into_iter().map(|id| (id.key().0, id)).collect();
    entries.map(|entry| by_key[entry.first_chunk().unwrap()]).collect()
}

fn label(world: &synth::World, customer: CustomerId) -> Option<bool> {
    let index = (0..).find(|&index| world.customer(index) == customer)?;
    world.is_labelled(index).then(|| world.defaults(index))
}

/// The risk that is served and the true label, for those who have both.
async fn risks_and_labels(consortium: &Consortium, customers: &[CustomerId]) -> Vec<(f64, bool)> {
    let answers = consortium.client().score_all(customers, false).await.unwrap();
    let both = answers.iter().zip(customers);
    both.filter_map(|(it, &id)| Some((it.risk?, label(&consortium.world, id)?))).collect()
}

async fn gauge_is(consortium: &Consortium, name: &str, holds: fn(f64) -> bool) {
    let coordinator = &consortium.nodes("coordinator")[0];
    eventually(name, async || coordinator.metric(name).await.is_some_and(holds)).await;
}

/// Trains, but the coordinator dies once it has asked for signatures. The next term meets `then`.
async fn crash_at_signing(
    consortium: &mut Consortium,
    telecom: &GoBetween,
    train: &[&str],
    then: fn(Message) -> Vec<Message>,
) -> Output {
    telecom.meddle(|message| if message == Message::Call(Call::Sign) { Vec::new() } else { vec![message] });
    let (train, operator) = (tokio::spawn(consortium.command(train)), consortium.operator());
    let numbered =
        async || operator.record().await.unwrap().active_run().is_some_and(|run| run.version.is_some());
    eventually("the candidate passes", numbered).await;
    consortium.kill("coordinator").await;
    telecom.meddle(then);
    consortium.start("coordinator");
    train.await.unwrap()
}

#[tokio::test]
async fn a_candidate_is_measured_on_held_out_customers_and_served_only_if_it_passes() {
    let mut consortium = Consortium::under(synth::Settings { members: 3, ..small_world() }, &TERMS).await;
    let (world, stores) = (&consortium.world, consortium.cluster.dir.join("stores"));
    let reports = consortium.operator().reports();
    let trained = consortium.train().await;
    gauge_is(&consortium, "tribunal_last_publication_timestamp_seconds", |seconds| seconds > 1e9).await;

    // The report says what the gateways do.
    let figures = consortium.json::<Report>(&["report"]).await.figures.unwrap();
    let held_out = held_out(&consortium, figures.customers);
    let answers = consortium.client().score_all(&held_out, false).await.unwrap();
    let label = |customer| label(world, customer);
    let scored = risks_and_labels(&consortium, &held_out).await;
    assert_eq!((figures.auc(), trained.held_out), (Some(lab::auc(&scored)), scored.len() as u64));
    let certified = answers.iter().filter(|answer| answer.status == Status::Certified).count();
    assert_eq!((figures.at_cutoff.certified() * answers.len() as f64).round(), certified as f64);
    let served = figures.as_served().unwrap();
    for (action, share) in
        [(Action::Approve, served.approve), (Action::Decline, served.decline), (Action::Refer, served.refer)]
    {
        let taken = answers.iter().filter(|answer| answer.action == action).count();
        assert_eq!((share * answers.len() as f64).round(), taken as f64, "{action:?}");
    }

    let offer = figures.lending_at(0.12).unwrap().under(FlaggedPolicy::Offer);
    let explained = consortium.client().score_all(&held_out, true).await.unwrap();
    let discounted = explained.iter().filter(|it| it.discounted.is_some() && it.alerts.is_empty()).count();
    assert!(discounted > 0);
    assert_eq!(offer.discounted_in_full.customers + offer.discounted_limited.customers, discounted);

    // Their labels change no bit of the model, but they decide whether it is published.
    let bank = Records::read(&consortium.file("bank")).unwrap();
    let flipped = bank.with_labels(|id| Some(label(id)? ^ held_out.contains(&id))).unwrap();
    flipped.write(&consortium.file("bank")).unwrap();
    assert_fails_naming(consortium.command(&["train"]).await, &["run 2", "rejected", "gates.min_auc"]);
    let rejected: Report = consortium.json(&["report", "--run", "2"]).await;
    assert_eq!((rejected.version, rejected.model_digest), (None, trained.model_digest));

    // A refresh is gated too: here the bank's file gives each customer the columns of the next one.
    let customers = consortium.customers().into_iter();
    let shifted = bank.borrowed(customers.clone().zip(customers.cycle().skip(1))).unwrap();
    shifted.write(&consortium.file("bank")).unwrap();
    let refresh = ["refresh", "--accept-data-change", "bank"];
    assert_fails_naming(consortium.command(&refresh).await, &["run 3", "gates.max_auc_drop"]);
    let status = consortium.status().await;
    assert_eq!((status.version, status.training.state), (Some(Version(1)), State::Idle));
    assert_eq!(status.rejected.unwrap().run, RunId(3));
    assert!(success(consortium.command(&["status"]).await).contains("rejected: the "));
    gauge_is(&consortium, "tribunal_candidate_rejected", |rejected| rejected == 1.0).await;
    assert_eq!(consortium.client().score_all(&held_out, false).await.unwrap(), answers);
    for member in world.members() {
        let left = |folder| !files(&stores.join(member).join(folder)).is_empty();
        eventually("the candidates are gone", async || {
            !["scratch", "sealed/2", "sealed/3"].into_iter().any(left)
        })
        .await;
    }

    // Rejections have spent no number, and a rollback meets no gate.
    assert_eq!(consortium.json::<Published>(&["rollback", "--to", "1"]).await.version, Version(2));
    assert_eq!(consortium.status().await.rejected, None);
    let listed: Vec<_> = reports.list().await.unwrap().iter().map(|it| (it.run.0, it.version)).collect();
    assert_eq!(listed, [(4, Some(Version(2))), (3, None), (2, None), (1, Some(Version(1)))]);
    let page = stores.with_file_name("report.html");
    success(consortium.command(&["report", "--run", "3", "--out", text(&page)]).await);
    let page = fs::read_to_string(page).unwrap();
    assert!(page.matches("<svg").count() == 7 && page.contains("Not published") && !page.contains("NaN"));
    let page = stores.with_file_name("members.html");
    success(consortium.command(&["review", "members", "--out", text(&page)]).await);
    let page = fs::read_to_string(page).unwrap();
    assert!(page.contains("run 3 was rejected. The value of <b>bank</b> fell most"), "{page}");

    // Lost reports do not hold up the next version, and nor do lost answers once the operator has accepted that.
    bank.write(&consortium.file("bank")).unwrap();
    empty(&stores.join("bank/reports"));
    corrupt(&stores.join("bank/sealed/1/answers"));
    assert_fails_naming(consortium.command(&["report", "--json"]).await, &["no report on version 2"]);
    assert_fails_naming(consortium.command(&["train"]).await, &["rejected", "cannot be measured"]);
    let telecom = GoBetween::stand_before(&mut consortium.cluster, "telecom-trainer-0").await.unwrap();
    let accepting = ["train", "--accept-data-change", "bank"];
    success(crash_at_signing(&mut consortium, &telecom, &accepting, |message| vec![message]).await);
    let report: Report = consortium.json(&["report"]).await;
    assert_eq!((report.version, report.comparison), (Some(Version(3)), None));

    // A member that has learned of a pass gets no second try.
    let another_try = |mut message| {
        if let Message::Frozen(chunk) = &mut message {
            chunk.data = vec![0; chunk.data.len()].into();
        }
        vec![message]
    };
    assert_fails_naming(
        crash_at_signing(&mut consortium, &telecom, &["train"], another_try).await,
        &["telecom: ", "other embeddings"],
    );
}

#[tokio::test]
async fn a_cutoff_that_approves_almost_nobody_draws_a_warning() {
    let consortium = Consortium::under(
        synth::Settings { members: 3, ..small_world() },
        &["held_out = 0.2", "cutoff = 0.0001"],
    )
    .await;
    let warning = consortium.train().await.warning.unwrap();
    assert!(warning.contains("the cut-off of 0.0001 approves only"), "{warning}");
}

#[tokio::test]
async fn a_gate_on_the_auc_judges_a_blurred_figure_and_status_counts_its_verdicts() {
    let terms = ["held_out = 0.2", "gates.min_auc = 0.01"];
    let consortium = Consortium::under(synth::Settings { members: 3, ..small_world() }, &terms).await;
    let mut noises = Vec::new();
    for command in ["train", "refresh"] {
        success(consortium.command(&[command]).await);
        let report: Report = consortium.json(&["report"]).await;
        let figures = report.figures.unwrap();
        noises.push(report.checks[0].measured.unwrap() - figures.auc().unwrap());
        if command == "train" {
            // At this ε some labels are flipped for training, but the report's own figure uses the true ones.
            let scored = risks_and_labels(&consortium, &held_out(&consortium, figures.customers)).await;
            assert_eq!(figures.auc(), Some(lab::auc(&scored)));
        }
    }
    assert!(!noises.contains(&0.0) && noises[0] != noises[1], "{noises:?}");
    assert!(success(consortium.command(&["status"]).await).contains("judged 2 candidates"));
}
