//! Seals, alerts and the tally.

use std::{fmt::Write, fs};

use bundle::Bundle;
use charter::{Digest, Publication, Version};
use client::{Alert, AlertKind, Answer, Prediction, Status};
use cluster::{cache::Cache, store::Store};
use lab::proxy::{GoBetween, Message};
use serde_json::{Value, json};

use crate::support::*;

pub async fn up() -> Consortium {
    Consortium::up_with(small_world(), |settings| {
        settings.amendments.push("privacy.label_epsilon = 4".into())
    })
    .await
}

/// Gives the telecom a file of three columns, the first a noisy view of the risk. It leaves out a
/// fifth of the customers. `source` says whose row each of the others gets.
fn write_telecom(consortium: &Consortium, source: impl Fn(u64) -> u64) {
    let (world, mut file) = (&consortium.world, String::from("customer_id,strain,calls,texts\n"));
    for index in (0..world.settings().customers).filter(|index| index % 5 != 0) {
        let [a, b, c, ..] = world.customer_number(source(index)).to_le_bytes();
        let strain = world.probability(source(index)).ln() + f64::from(a) / 64.0;
        writeln!(file, "{},{strain},{b},{c}", world.customer(index)).unwrap();
    }
    fs::remove_file(consortium.file("telecom")).ok();
    fs::write(consortium.file("telecom").with_extension("csv"), file).unwrap();
}

fn alerted(answers: &[Answer]) -> usize {
    answers.iter().filter(|answer| !answer.alerts.is_empty()).count()
}

#[tokio::test]
async fn a_replay_before_sealing_is_flagged_under_its_member_and_tallied() {
    let consortium = up().await;
    write_telecom(&consortium, |index| index);
    consortium.train().await;
    let honest = consortium.answers().await;
    assert!(alerted(&honest) <= honest.len() / 100, "{} honest answers have alerts", alerted(&honest));

    let known = || (0..).zip(&honest).filter(|(index, _)| index % 5 != 0);
    let bench = |answer: &Answer| answer.panels.as_ref().unwrap().last().unwrap().risk;
    let (donor, _) = known().min_by(|a, b| bench(a.1).total_cmp(&bench(b.1))).unwrap();
    let declined = known().filter(|(_, answer)| answer.prediction == Some(Prediction::Decline));
    let victims: Vec<u64> = declined.map(|(index, _)| index).take(200).collect();
    write_telecom(&consortium, |index| if victims.contains(&index) { donor } else { index });
    success(consortium.command(&["refresh"]).await);

    let (attacked, replay) = (consortium.answers().await, Alert::at("telecom", AlertKind::Replay));
    // A victim whom the telecom already found safe has hardly leapt, but is one of its disputed favourites.
    let of_victims = || victims.iter().map(|&index| &attacked[index as usize]);
    let replayed = of_victims().filter(|answer| answer.alerts.contains(&replay)).count();
    assert!(100 * replayed >= 95 * victims.len(), "{replayed} of {} have the alert", victims.len());
    for answer in of_victims() {
        let accused = answer.alerts.iter().any(|alert| alert.member == replay.member);
        assert!(answer.status == Status::Flagged && accused, "{answer:?}");
    }
    assert!(alerted(&attacked) <= victims.len() + attacked.len() / 100);
    let asked = json!({"customer_ids": victims.iter().map(|&index| &attacked[index as usize].customer_id).collect::<Vec<_>>()});
    let at = async |gateway| {
        consortium.client().post(gateway, "/v1/score/batch", asked.to_string().into()).await.unwrap()
    };
    assert_eq!(at(0).await, at(1).await);

    let mut tally = Value::Null;
    eventually("the gateways have stored their counts", async || {
        tally = consortium.json(&["review", "members"]).await;
        tally["answers"].as_u64() >= Some(2 * (honest.len() + victims.len()) as u64)
    })
    .await;
    let replays = attacked.iter().filter(|answer| answer.alerts.contains(&replay)).count() + 2 * replayed;
    assert_eq!(tally["answers"], 2 * honest.len() + 2 * victims.len());
    assert_eq!(tally["members"]["telecom"]["marks"]["replay"], replays);
    assert!(tally["members"]["telecom"]["marks"]["alerted"].as_u64() >= Some(replays as u64), "{tally}");
    let members = tally["members"].as_object().unwrap();
    let dissenter = members.iter().max_by_key(|(_, its)| its["marks"]["dissent"].as_u64()).unwrap().0;
    assert_eq!(dissenter, "telecom", "{tally}");

    // A rollback ends no alert, and raises none that neither version had.
    let standing = consortium.answers().await;
    success(consortium.command(&["rollback"]).await);
    for ((now, standing), honest) in consortium.answers().await.into_iter().zip(standing).zip(honest) {
        let expected = Vec::from_iter(standing.alerts.iter().chain(&honest.alerts));
        assert!(expected.iter().all(|it| now.alerts.contains(it)), "{now:?}");
        assert!(now.alerts.iter().all(|it| expected.contains(&it)), "{now:?}");
    }
}

#[tokio::test]
async fn a_member_signs_for_no_embeddings_but_those_that_it_sealed() {
    let mut consortium = Consortium::without_standbys().await;
    let liar = GoBetween::stand_before(&mut consortium.cluster, "payroll-trainer-0").await.unwrap();
    liar.meddle(|mut message| {
        if let Message::Sealed(piece) = &mut message {
            let mut embeddings = piece.embeddings.to_vec();
            embeddings[20] ^= 1;
            piece.embeddings = embeddings.into();
        }
        vec![message]
    });
    assert_fails_naming(consortium.command(&["train"]).await, &["payroll", "not sealed"]);
    assert_eq!(consortium.status().await.version, None);
}

#[tokio::test]
async fn gateways_load_no_version_that_is_unsigned_or_altered() {
    let consortium = Consortium::without_standbys().await;
    consortium.train().await;
    let operator = consortium.operator();
    let signed = operator.record().await.unwrap().serving.active.unwrap();
    let (disk, store) = (tempfile::tempdir().unwrap(), consortium.cluster.operator_config().unwrap().store);
    let cache = Cache::open(disk.path(), Store::open(&store).unwrap()).unwrap();
    assert!(Bundle::load(&cache, &operator.charter, signed.clone()).await.is_ok());

    let alterations: [fn(&mut Publication); 8] = [
        |publication| publication.version = Version(2),
        |publication| publication.signatures.truncate(4),
        |publication| publication.signatures.push(publication.signatures[0].clone()),
        |publication| publication.signatures[3] = publication.signatures[0].clone(),
        |publication| publication.manifest.seals.swap(1, 2),
        |publication| publication.manifest.alerts = Digest::default(),
        |publication| publication.manifest.alerts_root = Digest::default(),
        |publication| publication.manifest.contents.towers[4] = Digest::default(),
    ];
    for alter in alterations {
        let mut altered = signed.clone();
        alter(&mut altered);
        let refusal = Bundle::load(&cache, &operator.charter, altered).await.err().unwrap();
        assert!(refusal.to_string().contains("signature"), "{refusal}");
    }
}
