//! From files to answers.

use std::fs;

use charter::{Charter, Secret, Version};
use client::{Action, Answer, Prediction, Status};
use cluster::identity::Keys;
use control::operator::Published;
use data::synth::{self, World};

use crate::support::*;

/// Works the answer out again from its panels, by the rule in `docs/policies.md`.
fn assert_follows_from_its_panels(answer: &Answer, members: &[&str]) {
    let (bench, panels) = answer.panels.as_ref().unwrap().split_last().unwrap();
    assert_eq!((bench.members.len(), panels.len()), (members.len(), members.len() * (members.len() - 1) / 2));
    let (mut floor, mut ceiling, mut could_flip) = (0.0f64, 1.0f64, Vec::new());
    for &member in members {
        let absent = || {
            panels.iter().filter(|panel| !panel.members.iter().any(|m| m == member)).map(|panel| panel.risk)
        };
        let (least, greatest) = (absent().fold(1.0, f64::min), absent().fold(0.0, f64::max));
        (floor, ceiling) = (floor.max(least), ceiling.min(greatest));
        could_flip.extend((least <= 0.12 && greatest > 0.12).then_some(member));
    }
    let risk = bench.risk.clamp(floor, ceiling);
    assert_eq!(answer.risk, Some(risk));
    assert_eq!(answer.prediction, Some(if risk > 0.12 { Prediction::Decline } else { Prediction::Approve }));
    assert_eq!(answer.could_flip, could_flip);
    let clear = could_flip.is_empty() && answer.alerts.is_empty();
    assert_eq!(answer.status, if clear { Status::Certified } else { Status::Flagged });
    assert_eq!(answer.action == Action::Refer, answer.status != Status::Certified);
}

#[tokio::test]
async fn three_five_or_eight_members_learn_something_and_answer_by_the_rule() {
    for members in [3, 5, 8] {
        let world = synth::Settings {
            customers: 30_000,
            features: 12 * members,
            members,
            unlabelled: 0.3,
            ..small_world()
        };
        let consortium = Consortium::under(world, &["privacy.label_epsilon = 4"]).await;
        let published = consortium.train().await;
        assert_eq!(published.version, Version(1));

        let (world, answers) = (&consortium.world, consortium.answers().await);
        let mut names: Vec<_> = world.members().collect();
        names.sort_unstable();
        answers.iter().for_each(|answer| assert_follows_from_its_panels(answer, &names));
        let alerted = answers.iter().filter(|answer| !answer.alerts.is_empty()).count();
        assert!(alerted <= answers.len() / 100, "{alerted} alerts with {members} members");
        let unseen = (0..).zip(&answers).filter(|&(index, _)| !world.is_labelled(index));
        let scored: Vec<_> =
            unseen.map(|(index, answer)| (answer.risk.unwrap(), world.defaults(index))).collect();
        assert_eq!(published.rows as usize + scored.len(), answers.len());
        assert!(lab::auc(&scored) > 0.72, "AUC {} with {members} members", lab::auc(&scored));
    }
}

/// If the charter and the data decided a member's towers, the bank could work out their first weights, and
/// solve the first embeddings for the member's columns.
#[tokio::test]
async fn towers_cannot_be_made_without_their_members_secret() {
    let train = async |telecom_secret: u8| {
        let consortium = Consortium::up_with(small_world(), |settings| {
            let card = |name: String| {
                let root = Secret::new([if name == "telecom" { telecom_secret } else { 0 }; 32]);
                let folder = settings.dir.join("keys").join(&name);
                Keys::create(&folder, &name, root.derive(&name)).unwrap().card().clone()
            };
            let members = data::members_in(&settings.data).unwrap().into_iter().map(card).collect();
            fs::write(settings.dir.join("charter.toml"), Charter::new(members, "bank", 7).to_toml()).unwrap();
            (settings.seed, settings.replicas) = (None, 1);
            // Without label noise, nothing but the telecom's secret tells the two runs apart.
            settings.amendments.push("privacy.label_epsilon = 'off'".into());
        })
        .await;
        consortium.train().await.model_digest
    };
    assert_ne!(train(1).await, train(2).await);
}

#[tokio::test]
async fn the_seed_and_the_data_alone_decide_the_model() {
    let train = async |seed, threads: Option<usize>, amendment: &str| {
        let mut consortium = Consortium::up_with(small_world(), |settings| {
            (settings.seed, settings.replicas) = (Some(seed), 1);
            settings.amendments.push(amendment.into());
        })
        .await;
        for node in ["trainer", "coordinator"].map(|role| consortium.nodes(role)).concat() {
            edit_config(&node, |config| config.threads = threads);
            consortium.kill(&node.name).await;
            consortium.start(&node.name);
        }
        let digest = consortium.train().await.model_digest;
        assert_eq!(consortium.train().await.model_digest, digest);
        digest
    };
    let digest = train(1, Some(1), "").await;
    assert_eq!(train(1, Some(5), "learning = { batch_rows = 7, commit_steps = 3 }").await, digest);
    assert_ne!(train(2, Some(1), "").await, digest);
}

/// Checks that one member's new file has changed most of its seven panels' risks, and no bit of any other's.
fn assert_only_its_panels_moved(member: &str, before: &[Answer], after: &[Answer]) {
    let panels =
        |answers: &[Answer]| answers.iter().flat_map(|a| a.panels.clone().unwrap()).collect::<Vec<_>>();
    let mut moved = 0;
    for (before, after) in panels(before).iter().zip(panels(after)) {
        assert!(before.members.iter().any(|m| m == member) || before.risk.to_bits() == after.risk.to_bits());
        moved += usize::from(before.risk != after.risk);
    }
    assert!(2 * moved > 7 * before.len(), "only {moved} risks moved");
}

#[tokio::test]
async fn a_poisoned_file_changes_no_bit_of_the_panels_without_its_member() {
    let consortium = Consortium::up().await;
    consortium.train().await;
    let honest = consortium.answers().await;

    // The telecom even knows the labels, leaves customers out, and writes values that are not numbers.
    let mut poison = String::from("customer_id,lie,wild\n");
    for (index, customer) in (0..).zip(consortium.customers()).skip(500) {
        let wild = ["1e308", "-inf", "NaN", "", "0"][index as usize % 5];
        poison += &format!("{customer},{},{wild}\n", u8::from(!consortium.world.defaults(index)));
    }
    fs::remove_file(consortium.file("telecom")).unwrap();
    fs::write(consortium.file("telecom").with_extension("csv"), poison).unwrap();
    consortium.train_accepting(&["telecom"]).await;

    let poisoned = consortium.answers().await;
    assert_only_its_panels_moved("telecom", &honest, &poisoned);
    for (honest, poisoned) in honest.iter().zip(poisoned) {
        assert!(poisoned.status != Status::Certified || poisoned.prediction == honest.prediction);
    }
}

#[tokio::test]
async fn a_refresh_serves_new_data_under_the_same_weights() {
    let consortium = Consortium::up().await;
    let trained = consortium.train().await;
    let before = consortium.answers().await;

    // The bank has new values for everyone, and customers whom nobody else knows.
    let (grown, folder) = (
        World::new(synth::Settings { customers: 7000, ..small_world() }).unwrap(),
        tempfile::tempdir().unwrap(),
    );
    grown.write(folder.path(), |_| ()).unwrap();
    fs::copy(folder.path().join("bank.parquet"), consortium.file("bank")).unwrap();
    let newcomer = grown.customer(6500);
    assert_eq!(consortium.client().score(newcomer, false).await.unwrap().status, Status::Refused);
    let refreshed: Published = consortium.json(&["refresh"]).await;
    assert_eq!((refreshed.version, refreshed.model_digest), (Version(2), trained.model_digest));

    assert!(consortium.client().score(newcomer, false).await.unwrap().risk.is_some());
    assert_only_its_panels_moved("bank", &before, &consortium.answers().await);
}

#[tokio::test]
async fn one_missing_member_degrades_answers_and_two_refuse_them() {
    let mut consortium = Consortium::up().await;
    consortium.train().await;
    let full = consortium.answers().await;

    consortium.lose("telecom").await;
    for (full, degraded) in full.iter().zip(consortium.answers().await) {
        let missing = vec!["telecom".into()];
        assert_eq!(
            degraded,
            Answer { status: Status::Degraded, action: Action::Refer, missing, ..full.clone() }
        );
    }

    consortium.lose("payroll").await;
    let refused = consortium.client().score(consortium.customers()[0], true).await.unwrap();
    assert_eq!((refused.status, refused.risk), (Status::Refused, None));
    assert_eq!(refused.missing, ["payroll", "telecom"], "{refused:?}");

    consortium.start("telecom-embedder");
    consortium.start("payroll-embedder");
    consortium.ready("embedder").await;
    eventually("full answers return", async || consortium.answers().await == full).await;
}
