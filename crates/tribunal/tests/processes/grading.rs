//! A member that gives its trainer only grades.

use std::{fs, os::unix::fs::MetadataExt};

use data::synth;
use lab::{
    attack::live::Rig,
    privacy::{
        Graded,
        hijack::{Hijack, Way},
    },
};
use serde_json::Value;

use crate::support::*;

#[tokio::test]
async fn crafted_gradients_get_no_more_of_a_column_than_its_exposure() {
    let _turn = turn().await;
    let world = synth::Settings { customers: 12_000, features: 40, categories: 0.0, ..Default::default() };
    let rig = Rig::up_with(PROGRAM.as_ref(), world, |_| ()).await.unwrap();
    let member = rig.scene.outsider();
    let mut graded = Graded::fit(&rig, member).await.unwrap();
    let (column, least) = graded.exposure.clone().into_iter().min_by(|a, b| a.1.total_cmp(&b.1)).unwrap();
    let hijack = |way| Hijack { member, column: column.clone(), way };
    assert!(hijack(Way::AtOnce).run(&rig).await.unwrap() > 0.9, "the attack is too blunt to prove anything");

    graded.adopt(&rig).await.unwrap();
    for way in Way::ALL {
        let extracted = graded.withstand(&hijack(way), &rig).await.unwrap();
        assert!(extracted < least + 0.02, "{way:?} got {extracted} of a column exposed at {least}");
    }
    let excess = graded.greatest_excess(&rig);
    assert!(excess <= Graded::TOLERANCE, "{excess}");
}

/// Follows "Changing a grader" in `docs/disclosure.md`.
#[tokio::test]
async fn a_member_adopts_a_grader_and_then_another_with_no_flood_of_alerts() {
    let world = synth::Settings { customers: 30_000, features: 100, ..small_world() };
    let consortium = Consortium::under(world, &[]).await;
    let [raw, noisy, first, second] = ["raw.parquet", "noisy.parquet", "first", "second"]
        .map(|name| text(&consortium.cluster.dir.join(name)).to_owned());
    let (graded, outcomes) = (consortium.file("telecom"), consortium.file("bank"));
    let grade =
        async |arguments: &[&str]| tribunal(&[&["grade"], arguments, &["--table", &raw]].concat()).await;
    let json = |output| serde_json::from_str::<Value>(&success(output)).unwrap();
    let assert_no_flood = async |night: &str| {
        let answers = consortium.answers().await;
        let names_telecom = |alert: &client::Alert| alert.member.as_deref() == Some("telecom");
        let alerted = answers.iter().filter(|answer| answer.alerts.iter().any(names_telecom)).count();
        println!("{alerted} of {} have an alert on the telecom, {night}", answers.len());
        assert!(alerted * 100 < answers.len());
    };
    consortium.train().await;

    fs::rename(&graded, &raw).unwrap();
    success(consortium.command(&["export", "labels", "--out", &noisy]).await);
    let alone =
        json(grade(&["fit", "--labels", &noisy, "--label-epsilon", "1", "--out", &first, "--json"]).await);
    assert_fails_naming(grade(&["apply", "--grader", &first, "--out", &raw]).await, &["another file"]);
    success(grade(&["apply", "--grader", &first, "--out", text(&graded)]).await);
    // A trainer that runs as another user may read the grades, if the umask allows it, but never the grader.
    let plain = consortium.cluster.dir.join("plain");
    fs::write(&plain, "").unwrap();
    let readers = |file: &str| fs::metadata(file).unwrap().mode() & 0o444;
    assert_eq!([readers(text(&graded)), readers(&first)], [readers(text(&plain)), 0o400]);
    consortium.train_accepting(&["telecom"]).await;
    assert_no_flood("with its first grader").await;

    let both = json(
        grade(&["fit", "--labels", text(&outcomes), "--earlier", &first, "--out", &second, "--json"]).await,
    );
    let total = |findings: &Value| {
        findings["exposure"].as_object().unwrap().values().flat_map(Value::as_f64).sum::<f64>()
    };
    assert!(total(&both) > total(&alone) && both["auc"].as_f64() > Some(0.55), "{alone} {both}");
    success(grade(&["apply", "--grader", &second, "--out", text(&graded)]).await);
    consortium.train().await;
    assert_no_flood("with its second").await;
    success(consortium.command(&["refresh", "--refit"]).await);
    assert_no_flood("on the night after").await;

    // Changed raw rows go through the grader on their way to the embedders.
    let (changed, dir) = (consortium.cluster.dir.join("changed.parquet"), text(&consortium.cluster.dir));
    let pair = (consortium.customers()[0], local::Records::read(&graded).unwrap().customers().unwrap()[0]);
    local::Records::read(raw.as_ref())
        .unwrap()
        .borrowed([pair].into_iter())
        .unwrap()
        .write(&changed)
        .unwrap();
    let pipe = format!(
        "tribunal grade apply --table - --grader {second} --out - < {} | tribunal update --dir {dir} --member telecom --json -",
        text(&changed)
    );
    let piped =
        tokio::process::Command::new("sh").args(["-c", &pipe]).env("PATH", path_with_program()).output();
    assert_eq!(json(piped.await.unwrap())["rows"], 1);

    let customers: Vec<_> = consortium.customers().iter().take(20).map(ToString::to_string).collect();
    let ask =
        ["reasons", "--grader", &second, "--json"].into_iter().chain(customers.iter().map(String::as_str));
    let notices = json(grade(&ask.collect::<Vec<_>>()).await);
    let worst = notices["notices"].as_array().unwrap().iter().max_by_key(|it| it["grade"].as_i64()).unwrap();
    assert!(both["exposure"][worst["reasons"][0]["column"].as_str().unwrap()].is_number(), "{worst}");

    // Its codes are for raw columns, and only from the grader whose grades were sealed.
    let [slopes, codes] = ["slopes.json", "codes.toml"].map(|name| consortium.cluster.dir.join(name));
    success(consortium.command(&["export", "slopes", "--member", "telecom", "--out", text(&slopes)]).await);
    let column = &worst["reasons"][0]["column"];
    let book = format!(
        "reason = [{{ code = 'A', text = '', columns = [{column}] }}, {{ code = 'B', text = '', columns = ['*'] }}]"
    );
    fs::write(&codes, book).unwrap();
    let config = text(&consortium.cluster.node("telecom-trainer-0").unwrap().config);
    let release = async |grader: &str, customers: &[&str]| {
        let files = ["--config", config, "--slopes", text(&slopes), "--codes", text(&codes), "--table", &raw];
        tribunal(&[&["notice", "release", "--grader", grader], &files[..], customers].concat()).await
    };
    let released = json(release(&second, &[worst["customer_id"].as_str().unwrap()]).await);
    assert!(released["codes"].as_array().unwrap().iter().any(|it| it["code"] == "A"), "{released}");
    let everyone: Vec<_> = customers.iter().map(String::as_str).collect();
    assert_fails_naming(release(&first, &everyone).await, &["sealed another grade"]);
}
