//! Bad input gets an error that names it, and the served version stays served.

use std::fs;

use charter::Version;
use control::operator::State;

use crate::support::*;

#[tokio::test]
async fn a_bad_file_halts_the_run_by_name_and_leaves_the_version_served() {
    let consortium = Consortium::up().await;
    consortium.train().await;
    let served = consortium.answers().await;

    let (a, b) = (consortium.customers()[0], consortium.customers()[1]);
    let truncated = fs::read(consortium.file("insurer")).unwrap()[..5000].to_vec();
    let cases: [(&str, Vec<u8>, &[&str]); 11] = [
        (
            "payroll.csv",
            format!("customer_id,pay\n{a},1\n{b},2\n{a},3\n").into(),
            &["customer_id", "row 3", "row 1"],
        ),
        ("retailer.csv", format!("customer_id,{0},{0}\n1,2,3\n", "é".repeat(30_000)).into(), &["column"]),
        ("insurer.parquet", truncated, &[]),
        ("telecom.csv", b"id,calls\n1,2\n".into(), &["customer_id"]),
        ("bank.csv", b"customer_id,debt\n1,2\n".into(), &["default"]),
        ("bank.csv", b"customer_id,default\n1,0\n2,7\n".into(), &["default"]),
        ("bank.csv", b"customer_id,default\n1,0\n2,0.5\n".into(), &["default"]),
        ("bank.csv", b"customer_id,default\n1,0\n1,1\n".into(), &["customer_id"]),
        ("bank.csv", b"customer_id,default\n".into(), &[]),
        ("payroll.csv", b"customer_id,pay\n1,2\n,3\n".into(), &["customer_id"]),
        ("retailer.csv", Vec::new(), &[]),
    ];
    for (name, contents, words) in cases {
        let bad = consortium.settings.data.join(name);
        let good = fs::read(bad.with_extension("parquet")).unwrap();
        fs::remove_file(bad.with_extension("parquet")).unwrap();
        fs::write(&bad, contents).unwrap();
        assert_fails_naming(consortium.command(&["train"]).await, &[&[name], words].concat());
        let status = consortium.status().await;
        assert_eq!((status.version, status.training.state), (Some(Version(1)), State::Halted));
        assert!(status.training.reason.unwrap().contains(name));
        fs::remove_file(&bad).unwrap();
        fs::write(bad.with_extension("parquet"), good).unwrap();
    }
    assert_eq!(consortium.answers().await, served);
    assert_eq!(consortium.train().await.version, Version(2));
}

#[tokio::test]
async fn a_bad_request_is_told_which_field_is_wrong() {
    let consortium = Consortium::without_standbys().await;
    let too_many = format!(r#"{{"customer_ids": {:?}}}"#, vec!["1"; 10_001]);
    let too_long = format!(r#"{{"customer_id": "{}"}}"#, "1".repeat(129));
    let huge = format!(r#"{{"customer_id": "{}"}}"#, "1".repeat(20 << 20));
    let nested = format!(r#"{{"customer_id": {}"#, "[".repeat(2000));
    let cases = [
        ("/v1/score", "{", 400, "line 1"),
        ("/v1/score", r#"["42"]"#, 400, "object"),
        ("/v1/score", "{}", 400, "customer_id"),
        ("/v1/score", r#"{"customer_id": 42}"#, 400, "customer_id"),
        ("/v1/score", r#"{"customer_id": null}"#, 400, "customer_id"),
        ("/v1/score", r#"{"customer_id": ""}"#, 400, "customer_id"),
        ("/v1/score", "", 400, ""),
        ("/v1/score", &nested, 400, ""),
        ("/v1/score/batch", r#"{"customer_ids": "42"}"#, 400, "customer_ids"),
        ("/v1/score/batch", r#"{"customer_ids": ["42", null]}"#, 400, "customer_ids[1]"),
        ("/v1/score", &too_long, 400, "customer_id"),
        ("/v1/score", r#"{"customer_id": "42", "explain": "yes"}"#, 400, "explain"),
        ("/v1/score", r#"{"customer_id": "42", "explian": true}"#, 400, "explian"),
        ("/v1/score", &huge, 413, "bytes"),
        ("/v1/score/batch", r#"{"customer_ids": ["42", ""]}"#, 400, "customer_ids[1]"),
        ("/v1/score/batch", &too_many, 413, "customer_ids"),
        ("/v1/score/batch", r#"{"customer_ids": []}"#, 200, "answers"),
        ("/v1/score", r#"{"customer_id": "42"}"#, 503, "no version"),
    ];
    for (path, body, status, word) in cases {
        let (got, reply) = consortium.client().post(0, path, body.to_owned().into()).await.unwrap();
        let reply = String::from_utf8_lossy(&reply);
        assert!(got == status && reply.contains(word), "{got} {reply}");
    }
    assert_eq!(consortium.client().post(0, "/v1/score", vec![0xff, 0xfe].into()).await.unwrap().0, 400);
    let whole = &consortium.cluster.token;
    for token in ["not the token".into(), String::new(), whole[..whole.len() - 1].into(), format!("{whole}0")]
    {
        let stranger = client::Client::new(client::Gateways { token, ..consortium.gateways() }).unwrap();
        for path in ["/v1/score", "/v1/score/batch"] {
            assert_eq!(stranger.post(0, path, "{}".into()).await.unwrap().0, 401);
        }
    }
}

#[tokio::test]
async fn a_node_does_not_start_on_a_charter_with_an_unknown_field() {
    let consortium = Consortium::without_standbys().await;
    let charter = consortium.cluster.dir.join("charter.toml");
    fs::write(&charter, format!("cut_off = 0.2\n{}", fs::read_to_string(&charter).unwrap())).unwrap();
    consortium.kill("gateway").await;
    let started = tribunal(&["node", "--config", text(&consortium.nodes("gateway")[0].config)]).await;
    assert_fails_naming(started, &["charter.toml", "cut_off"]);
}

#[tokio::test]
async fn the_seed_cannot_be_set_as_an_amendment() {
    let folder = tempfile::tempdir().unwrap();
    let (data, dir) = (folder.path().join("data"), folder.path().join("cluster"));
    data::synth::World::new(small_world()).unwrap().write(&data, |_| ()).unwrap();
    let up = tribunal(&["up", "--dir", text(&dir), "--data", text(&data), "--set", "seed=5"]).await;
    assert_fails_naming(up, &["`seed`", "--seed"]);
}

#[tokio::test]
async fn no_cluster_is_founded_on_a_file_without_ids() {
    let folder = tempfile::tempdir().unwrap();
    let (data, dir) = (folder.path().join("data"), folder.path().join("cluster"));
    fs::create_dir(&data).unwrap();
    fs::write(data.join("bank.csv"), "customer_id,debt,default\n1,2,0\n").unwrap();
    fs::write(data.join("insurer.csv"), "customer_id,claims\n1,2\n").unwrap();
    fs::write(data.join("telecom.csv"), "id,calls\n1,2\n").unwrap();
    let up =
        tribunal(&["up", "--dir", text(&dir), "--data", text(&data), "--replicas", "1", "--detach"]).await;
    tribunal(&["down", "--dir", text(&dir)]).await;
    assert_fails_naming(up, &["telecom.csv", "no `customer_id` column; add one"]);
    assert!(!dir.join("charter.toml").exists(), "the mended files would have to keep to this charter");
}

#[tokio::test]
async fn a_bad_flag_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| text(&folder.path().join(name)).to_owned();
    data::synth::World::new(small_world()).unwrap().write(at("data").as_ref(), |_| ()).unwrap();
    for (name, count) in [("few", 2), ("many", 9)] {
        fs::create_dir(at(name)).unwrap();
        for member in 0..count {
            let file = if member == 0 { "customer_id,x,default\n1,2,0\n" } else { "customer_id,x\n1,2\n" };
            fs::write(format!("{}/member{member}.csv", at(name)), file).unwrap();
        }
    }
    let up = |data: &str, flag: &str| format!("up --dir {} --data {} {flag}", at("never"), at(data));
    let synth = |flags: &str| format!("synth --out {} --customers {flags}", at("synth"));
    let mut cases = vec![
        ("nowhere", up("nowhere", "")),
        ("3 to 8", up("few", "")),
        ("3 to 8", up("many", "")),
        ("replicas", up("data", "--replicas 0")),
        ("surprise", up("data", "--set surprise=1")),
        ("customers", synth("0")),
        ("features", synth("9 --features 0")),
        ("shared", synth("9 --shared 2")),
        ("epochs", format!("train --dir {} --epochs 0", at("never"))),
    ];
    cases.extend(["-1", "2", "nan"].map(|bad| ("cut", up("data", &format!("--cutoff={bad}")))));
    let epsilons = ["0", "-1", "nan", "inf", "maybe"];
    cases.extend(epsilons.map(|bad| ("epsilon", up("data", &format!("--label-epsilon={bad}")))));
    let commands = ["train", "refresh", "status", "down"];
    cases.extend(commands.map(|command| ("nowhere", format!("{command} --dir {}", at("nowhere")))));
    for (word, line) in cases {
        assert_fails_naming(tribunal(&line.split_whitespace().collect::<Vec<_>>()).await, &[word]);
    }
}

#[tokio::test]
async fn newcomers_with_values_that_training_never_saw_get_full_answers() {
    let file = |member: &str, newcomers: &[&str]| {
        let label = |row: usize| if member == "bank" { format!(",{}", row % 7 / 6) } else { String::new() };
        let rows = (0..500).map(|row| format!("{row},{},kind{}{}\n", row % 7 + row % 5, row % 3, label(row)));
        let unlabelled = if member == "bank" { "," } else { "" };
        let more = newcomers.iter().map(|number| format!("new{number},{number},never seen é{unlabelled}\n"));
        let header = if member == "bank" { "customer_id,x,kind,default\n" } else { "customer_id,x,kind\n" };
        rows.chain(more).fold(header.to_owned(), |file, row| file + &row)
    };
    let write = |data: &std::path::Path, newcomers: &[&str]| {
        fs::remove_dir_all(data).and_then(|()| fs::create_dir(data)).unwrap();
        for member in ["bank", "acme-pay", "Shop_2"] {
            fs::write(data.join(format!("{member}.csv")), file(member, newcomers)).unwrap();
        }
    };
    let consortium = Consortium::up_with(small_world(), |settings| {
        settings.replicas = 1;
        write(&settings.data, &[]);
    })
    .await;
    consortium.train().await;
    let numbers = ["NaN", "inf", "-inf", "1e308", "-1e-320", ""];
    write(&consortium.settings.data, &numbers);
    for command in ["refresh", "train"] {
        success(consortium.command(&[command]).await);
        let newcomers = numbers.map(|number| format!("new{number}").parse().unwrap());
        let answers = consortium.client().score_all(&newcomers, false).await.unwrap();
        assert!(answers.iter().all(|answer| answer.status.is_full()), "{answers:?}");
    }
}
