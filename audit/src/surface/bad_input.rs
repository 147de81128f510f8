//! Bad flags, files and requests each get an error that names them, and harm nothing.

use std::fs;

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use super::{Scratch, WORLD, edit, fails, full_answers, post, publish, serves};
use crate::world::{Telecom, World, customer_id};

pub async fn bad_flags_are_named(scratch: &Scratch) -> Result<()> {
    let names = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];
    for (count, folder) in [(2, "few"), (9, "many")] {
        World { customers: 50, ..WORLD }.write_for(
            &names[..count],
            0,
            Telecom::IsHonest,
            &scratch.folder.join(folder),
        )?;
    }
    fs::write(scratch.folder.join("node.toml"), "surprise = 1")?;
    let (up, synth) = ("up --dir never --data", "synth --out synth --customers");
    let mut cases = vec![
        ("nowhere", format!("{up} nowhere")),
        ("3", format!("{up} few")),
        ("8", format!("{up} many")),
        ("replicas", format!("{up} data --replicas 0")),
        ("surprise", format!("{up} data --set surprise=1")),
        ("customers", format!("{synth} 0")),
        ("features", format!("{synth} 9 --features 0")),
        ("shared", format!("{synth} 9 --shared 2")),
        ("node.toml", "node --config node.toml".into()),
    ];
    cases.extend(["-1", "2", "nan"].map(|bad| ("cut", format!("{up} data --cutoff={bad}"))));
    cases.extend(
        ["0", "-1", "nan", "inf", "maybe"].map(|bad| ("epsilon", format!("{up} data --label-epsilon={bad}"))),
    );
    cases.extend(
        ["train", "refresh", "status", "down"].map(|command| ("nowhere", format!("{command} --dir nowhere"))),
    );
    for (word, line) in cases {
        fails(scratch.command(&line.split(' ').collect::<Vec<_>>()), &[word]).await?;
    }
    Ok(())
}

type Spoil = fn(&mut Vec<String>);

fn set_id(lines: &mut [String], id: &str) {
    lines[1] = format!("{id},{}", lines[1].split_once(',').unwrap_or_default().1);
}

fn set_label(lines: &mut [String], label: &str) {
    lines[1] = format!("{},{label}", lines[1].rsplit_once(',').unwrap_or_default().0);
}

/// The member, a word that the error must have besides its name, and what is wrong with its file.
const BAD_FILES: &[(&str, &str, Spoil)] = &[
    ("telecom", "", |lines| lines.push(lines[1].clone())),
    ("bank", "", |lines| lines.push(lines[1].clone())),
    ("payroll", "customer_id", |lines| set_id(lines, "")),
    ("payroll", "customer_id", |lines| set_id(lines, &"9".repeat(129))),
    ("bank", "default", |lines| set_label(lines, "2")),
    ("bank", "default", |lines| set_label(lines, "0.5")),
    ("bank", "default", |lines| set_label(lines, "yes")),
    ("bank", "default", |lines| {
        lines.iter_mut().for_each(|line| line.truncate(line.rfind(',').unwrap_or(0)))
    }),
    ("insurer", "customer_id", |lines| lines[0] = lines[0].replace("customer_id", "id")),
    ("insurer", "", |lines| lines[1] += ",1,2"),
    ("retailer", "", |lines| *lines = vec!["\0\x01\x02".into()]),
    ("retailer", "", Vec::clear),
    ("bank", "", |lines| lines.truncate(1)),
];

pub async fn bad_files_are_named_and_the_version_stays_served(scratch: &Scratch) -> Result<()> {
    let trial = scratch.up("cluster", &["--replicas", "1"]).await?;
    fails(trial.operator.command(&["refresh"]), &["train"]).await?;
    publish(&trial, &["train"]).await?;
    for &(member, word, spoil) in BAD_FILES {
        let (file, good) = (scratch.file(member), fs::read(scratch.file(member))?);
        edit(&file, spoil)?;
        fails(trial.operator.command(&["train"]), &[member, word]).await?;
        // A refresh reads no labels.
        if word != "default" {
            fails(trial.operator.command(&["refresh"]), &[member, word]).await?;
        }
        fs::write(file, good)?;
    }
    ensure!(trial.operator.status().await?.version == Some(1), "the served version has changed");
    serves(&trial).await?;
    publish(&trial, &["train"]).await?;
    trial.finish().await
}

pub async fn strange_values_and_new_customers_are_served(scratch: &Scratch) -> Result<()> {
    let trial = scratch.up("cluster", &["--replicas", "1"]).await?;
    publish(&trial, &["train"]).await?;
    let newcomers: Vec<u32> = (WORLD.customers..).take(6).collect();
    edit(&scratch.file("bank"), |lines| {
        let numbers = lines[0].split(',').count() - 4;
        for (&customer, number) in newcomers.iter().zip(["NaN", "inf", "-inf", "1e308", "-1e-320", ""]) {
            lines.push(format!(
                "{}{},never seen é,,",
                customer_id(customer),
                format!(",{number}").repeat(numbers)
            ));
        }
    })?;
    for command in ["refresh", "train"] {
        publish(&trial, &[command]).await?;
        full_answers(&trial.gateways[0], &newcomers).await?;
    }
    trial.finish().await
}

pub async fn bad_requests_get_their_codes(scratch: &Scratch) -> Result<()> {
    let trial = scratch.up("cluster", &[]).await?;
    let (operator, gateway) = (&trial.operator, &trial.gateways[0]);
    let (single, batch, known) = ("/v1/score", "/v1/score/batch", json!({"customer_id": "0"}));
    let zeros = |count| json!({"customer_ids": vec!["0"; count]});
    ensure!(operator.status().await?.version.is_none(), "there is a version before any training");
    ensure!(post(gateway, single, &known).await?.0 == 503, "no version should give 503");
    ensure!(
        post(gateway, batch, zeros(1)).await?.1["answers"][0]["status"] == "refused",
        "a batch was not refused"
    );
    publish(&trial, &["train"]).await?;

    for path in [single, batch] {
        let whole = gateway.post(path, "")?.headers()["authorization"].to_str()?.to_owned();
        for token in [None, Some("Bearer"), Some(&whole[..whole.len() - 1])] {
            let mut request = gateway.post(path, known.to_string())?;
            request.headers_mut().remove("authorization");
            if let Some(token) = token {
                request.headers_mut().insert("authorization", token.parse()?);
            }
            ensure!(gateway.ask(request).await?.0 == 401, "{token:?} should give 401 at {path}");
        }
    }

    let mut bad: Vec<(&str, Vec<u8>)> = vec![(single, vec![0xff, 0xfe]), (single, vec![b'['; 9000])];
    bad.extend([3_000_000, 50_000_000].map(|bytes| (single, vec![b' '; bytes])));
    bad.extend(
        ["", "{", "{}", "[]", r#"{"customer_id": "0", "explain": "yes"}"#].map(|body| (single, body.into())),
    );
    bad.extend([json!({"customer_ids": "0"}), zeros(200_000)].map(|body| (batch, body.to_string().into())));
    for id in [Value::Null, json!([]), json!(1.5), json!(""), json!("9".repeat(129))] {
        bad.push((single, json!({"customer_id": id}).to_string().into()));
        bad.push((batch, json!({"customer_ids": ["0", id]}).to_string().into()));
    }
    for (path, body) in bad {
        let quote = String::from_utf8_lossy(&body[..body.len().min(60)]).into_owned();
        let (code, _) = gateway.ask(gateway.post(path, body)?).await?;
        ensure!(matches!(code, 400 | 413), "{path} gave {code} for {quote}");
    }
    for stranger in ["12345", "-0", "000", "0e0", "0x0", "٠"] {
        ensure!(
            post(gateway, single, json!({"customer_id": stranger})).await?.0 == 404,
            "{stranger} is taken for a customer"
        );
    }
    for count in [0, 1000] {
        let answers = post(gateway, batch, zeros(count)).await?.1["answers"].as_array().map(Vec::len);
        ensure!(answers == Some(count), "{answers:?} answers came for {count} customers");
    }

    let scored = operator.command(&["score", "0", &customer_id(6), "12345"]).output().await?.stdout;
    let scored: Vec<Value> =
        serde_json::Deserializer::from_slice(&scored).into_iter().collect::<Result<_, _>>()?;
    ensure!(
        scored.iter().map(|it| it["risk"].is_null()).eq([false, false, true]),
        "`score` printed {scored:?}"
    );
    fails(operator.command(&["score", &"9".repeat(129)]), &["128"]).await?;
    fails(operator.command(&["train", "--epochs", "0"]), &["epochs"]).await?;
    fails(operator.command(&["rollback", "--to", "99"]), &["99"]).await?;
    fails(operator.command(&["load", "--trace", &scratch.file("bank").to_string_lossy()]), &["bank.csv"])
        .await?;
    fails(operator.command(&["load", "--rate", "0", "--seconds", "1"]), &["rate"]).await?;
    serves(&trial).await?;
    trial.finish().await
}
