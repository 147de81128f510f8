//! A member attacks a running cluster, with its real keys. `tribunal-lab attack` does all this at length.

use std::{fs, sync::Arc};

use arrow_array::{ArrayRef, Float32Array, Int64Array, StringArray, UInt64Array};
use charter::Epsilon;
use commit::Job;
use lab::{
    attack::{ATTACKS, FRAMINGS, Framer, Route, Trained, live},
    privacy::{bound, listen_nightly},
    proxy::Wiretap,
    rivals::TopLayer,
};
use local::Records;

use crate::support::{Consortium, PROGRAM, assert_fails_naming, turn};

#[tokio::test(flavor = "multi_thread")]
async fn silence_only_refers_and_no_sealed_lie_gets_a_flip_certified() {
    let _turn = turn().await;
    let names = ["replay", "crafted", "silence", "crafted, another member down", "inferred labels fed back"];
    let attacks: Vec<_> = ATTACKS.iter().copied().filter(|attack| names.contains(&attack.name)).collect();
    let trials = live::attack(PROGRAM.as_ref(), attacks, "telecom").await.unwrap();
    let by = |route| trials.iter().filter(move |trial| trial.route == route).map(|trial| trial.tally);
    assert_eq!([Route::Silence, Route::Sealed].map(|route| by(route).count()), [1, 4]);
    assert!(by(Route::Silence).all(|tally| tally.flipped == 0 && tally.referred > 0), "{trials:#?}");
    assert!(by(Route::Sealed).all(|tally| tally.flipped > 0 && tally.referred > 0), "{trials:#?}");
    assert!(trials.iter().all(|trial| trial.tally.certified_flips == 0), "{trials:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_liar_that_bends_the_shared_heads_puts_few_alerts_on_an_honest_member() {
    let _turn = turn().await;
    let rig = live::Rig::up(PROGRAM.as_ref(), Epsilon::default()).await.unwrap();
    let [liar, victim] = ["payroll", "insurer"].map(|name| rig.scene.charter.member(name).unwrap());
    let &(_, script) = FRAMINGS.iter().find(|(name, _)| name.contains("correction")).unwrap();
    let framer = Framer::new(&Trained::honestly(&rig.scene, TopLayer::Tribunal), liar, victim, script);
    rig.run(Job::Train { epochs: None }).await.unwrap();
    rig.train(liar, Box::new(framer)).await.unwrap();
    let answers = rig.client.score_all(&rig.scene.customers(&rig.scene.rows()), false).await.unwrap();
    let framed =
        answers.iter().filter(|it| it.alerts.iter().any(|it| it.member.as_deref() == Some("insurer")));
    let framed = framed.count();
    assert!(framed < answers.len() / 100, "{framed} of {}", answers.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn more_nights_tell_a_listener_no_more_about_a_label() {
    let (_turn, epsilon) = (turn().await, Epsilon::default());
    let nights = listen_nightly(PROGRAM.as_ref(), epsilon, 3).await.unwrap();
    assert!(nights[0].steady.accuracy() > 0.68, "the attack has gone blunt: {nights:#?}");
    for night in &nights {
        assert!(!night.steady.exceed(bound(epsilon)) && !night.fickle.exceed(bound(epsilon)), "{night:?}");
        assert!(!night.changes.exceed(0.5), "{night:?}");
    }
}

const WORD: &str = "CanaryYellowhammer";
const INTEGER: i64 = 7_391_846_205_573;
const FLOAT: f32 = 86_421.57;

#[tokio::test(flavor = "multi_thread")]
async fn no_planted_value_shows_in_traffic_logs_errors_or_metrics() {
    let mut consortium = Consortium::without_standbys().await;
    let wiretap = Wiretap::on(&mut consortium.cluster).await.unwrap();
    for member in consortium.world.members() {
        planted(&Records::read(&consortium.file(member)).unwrap()).write(&consortium.file(member)).unwrap();
    }
    consortium.train().await;
    let mut said = serde_json::to_vec(&consortium.answers().await).unwrap();

    // A value is most tempting to quote when it is wrong.
    let twice = consortium.world.customer_number(0);
    for (member, column) in
        [("telecom", "float"), ("bank", "default"), ("insurer", "customer_id"), ("payroll", "")]
    {
        let (file, records) = (consortium.file(member), Records::read(&consortium.file(member)).unwrap());
        let rows = records.customers().unwrap().len();
        let spoiled = match column {
            "" => records.with("customer_id", Arc::new(UInt64Array::from_value(twice, rows))),
            _ => records.with(column, Arc::new(StringArray::from(vec![WORD; rows]))),
        };
        spoiled.unwrap().write(&file).unwrap();
        let refusal = consortium.command(&["refresh"]).await;
        assert!(!refusal.status.success(), "{member}'s file was accepted");
        said.extend([refusal.stderr, consortium.command(&["status", "--json"]).await.stdout].concat());
        records.write(&file).unwrap();
    }
    // A parser of text would quote the whole line.
    fs::remove_file(consortium.file("telecom")).unwrap();
    let word = WORD.as_bytes();
    for line in [
        [b"2,", word, b",surplus"].concat(),
        [b"2,\xff", word].concat(),
        [&word.repeat(30), &b",a"[..]].concat(),
        [b"\"2,", word].concat(),
    ] {
        let file = consortium.file("telecom").with_extension("csv");
        fs::write(file, [&b"customer_id,word\n1,other\n"[..], &line].concat()).unwrap();
        let refusal = consortium.command(&["train"]).await;
        said.extend(&refusal.stderr);
        assert_fails_naming(refusal, &["telecom"]);
    }
    let (mut logs, mut metrics) = (String::new(), String::new());
    for node in &consortium.cluster.nodes {
        logs += &node.log();
        metrics += &node.fetch("/metrics").await.unwrap();
    }

    let traffic = wiretap.heard();
    let holds =
        |haystack: &[u8], needle: &[u8]| haystack.windows(needle.len()).any(|window| window == needle);
    // Fingerprints may cross, in the roster, and a file's name in an error. Finding them shows that the
    // search would find a value.
    assert!(holds(&traffic, &consortium.world.customer(0).key().0[..8]));
    assert!([&traffic, &said, logs.as_bytes()].iter().all(|place| holds(place, b"payroll.parquet")));
    for (name, place) in [
        ("traffic", &traffic[..]),
        ("output", &said),
        ("logs", logs.as_bytes()),
        ("metrics", metrics.as_bytes()),
    ] {
        for canary in canaries() {
            assert!(!holds(place, &canary), "{canary:?} is in the {name}");
        }
    }
}

/// Adds three columns, in which half the cells are canaries.
fn planted(records: &Records) -> Records {
    let cells = || (0..records.customers().unwrap().len()).map(|row| row % 2 == 0);
    let columns: [(&str, ArrayRef); 3] = [
        (
            "word",
            Arc::new(StringArray::from_iter_values(
                cells().map(|canary| if canary { WORD } else { "other" }),
            )),
        ),
        (
            "integer",
            Arc::new(Int64Array::from_iter_values(cells().map(|canary| INTEGER * i64::from(canary)))),
        ),
        ("float", Arc::new(Float32Array::from_iter_values(cells().map(|canary| FLOAT * f32::from(canary))))),
    ];
    columns.into_iter().fold(records.clone(), |records, (name, cells)| records.with(name, cells).unwrap())
}

/// Each in text and in binary. A 32-bit float is too short to tell from chance, so it is sought in a pair.
fn canaries() -> Vec<Vec<u8>> {
    let as_filed = [
        WORD.into(),
        INTEGER.to_le_bytes().into(),
        FLOAT.to_string().into(),
        [FLOAT, 0.0].map(f32::to_le_bytes).concat(),
    ];
    // Preprocessing keeps the edge between two bins, which is half-way to the other cells' zero.
    let numbers = [INTEGER as f64, FLOAT.into()].into_iter().flat_map(|number| [number, number / 2.0]);
    numbers
        .flat_map(|number| [number.to_string().into(), number.to_le_bytes().into()])
        .chain(as_filed)
        .collect()
}
