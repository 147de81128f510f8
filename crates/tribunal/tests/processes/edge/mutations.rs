//! Valid messages, damaged at random, from callers with valid keys. No node may panic, which
//! dropping a [`Consortium`] checks. The coverage-guided fuzzers are in `/fuzz`.

use std::time::Duration;

use charter::{Digest, Row, RunId, Secret};
use cluster::wire::{self, trainer_client::TrainerClient};
use data::{CustomerList, Labelled, Roster};
use http_body_util::{BodyExt, Full};
use prost::Message;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};
use tower::ServiceExt;

use super::*;

/// A damaged message may rightly be met with silence, or with a great deal of work.
const ATTENTION: Duration = Duration::from_millis(500);

fn mutate(valid: &[u8], rng: &mut ChaCha8Rng) -> Vec<u8> {
    let mut bytes = valid.to_vec();
    for _ in 0..rng.random_range(1..=2) {
        let at = rng.random_range(0..bytes.len());
        match rng.random_range(0..8) {
            0 => bytes.truncate(at + 1),
            1 => bytes.insert(at, rng.random()),
            // A byte of a varint becomes the greatest number.
            2 => drop(bytes.splice(at..=at, [[0xff; 9].as_slice(), &[1]].concat())),
            3 => bytes[at] = 0,
            4 => bytes[at] = rng.random_range(b'0'..=b'9'),
            _ => bytes[at] ^= 1 << rng.random_range(0..8),
        }
    }
    bytes
}

/// Sends any bytes as a call's messages. Says whether the node took them for good ones.
async fn call(channel: &Channel, method: &str, messages: &[Vec<u8>]) -> bool {
    let frame = |message: &Vec<u8>| [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat();
    let body =
        tonic::body::Body::new(Full::<Bytes>::from(messages.iter().flat_map(frame).collect::<Vec<_>>()));
    let request = http::Request::post(method).header("content-type", "application/grpc").body(body).unwrap();
    let reply = channel.clone().oneshot(request).await.expect("the node is gone").collect().await.unwrap();
    reply.trailers().is_some_and(|trailers| trailers["grpc-status"] == "0")
}

/// The last message is the one that is damaged.
async fn harass(channel: &Channel, method: &str, messages: &[Vec<u8>]) {
    assert!(call(channel, method, messages).await, "the undamaged call to {method} must be a good one");
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..150 {
        let (valid, before) = messages.split_last().unwrap();
        timeout(ATTENTION, call(channel, method, &[before, &[mutate(valid, &mut rng)]].concat())).await.ok();
    }
}

#[tokio::test]
async fn damaged_messages_do_not_disturb_scoring() {
    let mut consortium = serving(|_| ()).await;
    // Its damaged `Enlist` calls name more addresses than a member may have.
    consortium.flooder = Some("telecom");
    let (before, token) = (consortium.answers().await, &consortium.cluster.token);

    let bodies = [
        ("/v1/score", single(consortium.customers()[0], true)),
        ("/v1/score/batch", batch(&consortium.customers()[..3], true)),
    ];
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (path, body) in bodies.iter().cycle().take(400) {
        for request in [
            mutate(&post(path, token, body), &mut rng),
            post(path, token, &mutate(body, &mut rng)),
            [H2_PREFACE, &mutate(&h2_post(1, path, token, body), &mut rng)].concat(),
        ] {
            let mut stream = TcpStream::connect(address(&consortium, "gateway")).await.unwrap();
            stream.write_all(&request).await.unwrap();
            timeout(Duration::from_millis(2), stream.read_u8()).await.ok();
        }
    }

    let record = record(&consortium).await;
    let signed: Vec<_> = record.serving.active.unwrap().signed_versions().collect();
    let own = &signed[identity(&consortium, "telecom-embedder").peer().member.index()];
    let ping = wire::PresenceRequest { versions: vec![own.into()], ..Default::default() };
    harass(
        &line(&consortium, "gateway", "telecom-embedder"),
        "/tribunal.Embedder/Ping",
        &[ping.encode_to_vec()],
    )
    .await;

    let enlist =
        wire::EnlistRequest { address: "127.0.0.1:1".into(), name: "stray".into(), ..Default::default() };
    // As a trainer, since nobody dials trainers between runs, wherever their addresses now point.
    let directory = line(&consortium, "telecom-trainer", "coordinator");
    harass(&directory, "/tribunal.Directory/Enlist", &[enlist.encode_to_vec()]).await;

    // Read from "a" to "b". Then, if "a" is absent, write "c".
    let ledger = line(&consortium, "gateway", "ledger");
    harass(&ledger, "/etcdserverpb.KV/Range", &[b"\x0a\x01a\x12\x01b".into()]).await;
    harass(
        &ledger,
        "/etcdserverpb.KV/Txn",
        &[b"\x0a\x07\x10\x02\x1a\x01a\x30\x00\x12\x08\x12\x06\x0a\x01c\x12\x01d".into()],
    )
    .await;

    assert_eq!(consortium.answers().await, before);
}

#[tokio::test]
async fn a_trainer_survives_damage_at_every_stage_of_a_term() {
    let consortium = serving(|_| ()).await;
    let (record, channel) = (record(&consortium).await, line(&consortium, "coordinator", "telecom-trainer"));
    consortium.kill("coordinator").await;
    let mut trainer = TrainerClient::new(channel.clone());
    let harass = async |method: &str, messages: &[Vec<u8>]| {
        harass(&channel, &format!("/tribunal.Trainer/{method}"), messages).await
    };

    // No damaged term can be later than this one, and end it.
    let (term, run, chain_json) = (u64::MAX, 9, wire::json(&record.chain));
    let customers = CustomerList::sorted(consortium.customers().into_iter().take(40));
    let roster = Roster::new(&customers, &Secret::new([1; 32])).unwrap();
    let salt = roster.salt();
    let inputs = [roster.to_bytes(), Labelled::new(&[Row(0), Row(7)], &roster).unwrap().to_bytes()];
    let [roster, labelled] = [0, 1].map(|at| wire::bytes(Digest::of(&inputs[at])));
    let charter = wire::bytes(identity(&consortium, "gateway").charter().digest());
    let begin = wire::BeginRequest {
        term,
        run,
        charter,
        chain_json: chain_json.clone(),
        inputs: vec![roster.clone()],
    };
    let early = wire::EarlyPiece { run, data: inputs[0].clone(), ends_shard: true };
    harass("SupplyEarly", &[early.encode_to_vec()]).await;
    trainer.begin(begin.clone()).await.unwrap();
    for data in inputs {
        harass("Supply", &[wire::SupplyRequest { term, data, begins_input: false }.encode_to_vec()]).await;
    }

    let mut manifest = record.serving.wanted().next().unwrap().manifest.clone();
    let sign = wire::SignRequest {
        term,
        log: 0,
        version: 1,
        manifest_json: wire::json(&manifest),
        chain_json: wire::json(&record.chain),
    };
    let (contents, at) =
        (&mut manifest.contents, identity(&consortium, "telecom-trainer").peer().member.index());
    let preprocessing = Some(wire::Earlier::new(contents.run, contents.preprocessing[at]));
    let ingest =
        wire::IngestRequest { term, roster, labelled, epochs: Some(1), preprocessing, ..Default::default() };
    let ingested = trainer.ingest(ingest.clone()).await.unwrap().into_inner().ingested.unwrap();
    harass(
        "Ingest",
        &[wire::IngestRequest { pinned: Some(ingested.clone()), ..ingest.clone() }.encode_to_vec()],
    )
    .await;
    let checkpoints = vec![wire::Checkpoint { step: 1, digest: ingested.table.clone() }];
    harass("Survey", &[wire::SurveyRequest { term, checkpoints }.encode_to_vec()]).await;

    let message =
        |body| wire::ToTrainer { run, term, body: Some(body), ..Default::default() }.encode_to_vec();
    let resume = message(wire::to_trainer::Body::Resume(Bytes::new()));
    harass("Train", &[resume.clone(), message(wire::to_trainer::Body::CommittedFloor(0))]).await;
    harass("Train", &[resume]).await;

    let from =
        Some(wire::freeze_request::From::Towers(wire::Earlier::new(contents.run, contents.towers[at])));
    harass("Freeze", &[wire::FreezeRequest { term, from, ..<_>::default() }.encode_to_vec()]).await;
    harass("Embed", &[wire::EmbedRequest { term, rows: Vec::new() }.encode_to_vec()]).await;
    (contents.run, contents.roster) = (RunId(run), wire::digest(&ingest.roster).unwrap());
    contents.salt = salt;
    contents.tables[at] = wire::digest(&ingested.table).unwrap();
    harass("Seal", &[wire::SealRequest { term, contents_json: wire::json(contents) }.encode_to_vec()]).await;
    harass("Sign", &[sign.encode_to_vec()]).await;

    // These may each leave the trainer believing in a chain that the next does not continue.
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let retire =
        wire::RetireRequest { kept_runs: vec![1], chain_json: chain_json.clone(), ..Default::default() };
    let ping = wire::PingRequest { chain_json };
    let last = [
        ("Begin", begin.encode_to_vec()),
        ("Retire", retire.encode_to_vec()),
        ("Ping", ping.encode_to_vec()),
    ];
    for (method, valid) in last.iter().cycle().take(450) {
        call(&channel, &format!("/tribunal.Trainer/{method}"), &[mutate(valid, &mut rng)]).await;
    }
    trainer.ping(ping).await.unwrap();
}
