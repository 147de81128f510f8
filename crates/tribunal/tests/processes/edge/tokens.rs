//! One token floods a gateway, and another is served as before.

use std::fs;

use client::Gateways;
use cluster::config::{self, Permission, Token, Tokens};
use futures::future::join_all;
use lab::campaign::disk::StoreOutage;
use serde_json::Value;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::*;

/// Each flood has a token of its own, named for the resource that it exhausts.
fn token(resource: &str) -> Token {
    Token {
        name: format!("{resource} greedy"),
        token: format!("the token that wants {resource}"),
        permissions: Permission::ALL.into(),
        // So that even a busy machine can exceed it.
        quota_factor: Some(0.01),
    }
}

fn add_tokens(consortium: &Consortium, added: impl IntoIterator<Item = Token>) {
    let file = consortium.cluster.dir.join("tokens.toml");
    let mut tokens: Tokens = config::read(&file).unwrap();
    tokens.tokens.extend(added);
    fs::write(&file, toml::to_string(&tokens).unwrap()).unwrap();
}

/// Our client would give up on a reply that is held back.
async fn exchange(address: &str, request: &str) -> String {
    let (mut stream, mut reply) = (TcpStream::connect(address).await.unwrap(), String::new());
    stream.write_all(request.replacen("\r\n", "\r\nconnection: close\r\n", 1).as_bytes()).await.unwrap();
    stream.read_to_string(&mut reply).await.unwrap();
    reply
}

#[tokio::test]
async fn a_token_that_logs_more_than_an_honest_day_is_named_before_it_is_refused() {
    let mut consortium = serving(|_| ()).await;
    consortium.flooder = Some("greedy");
    // It is named after 50,000 decisions, and refused after 400,000.
    add_tokens(&consortium, [Token { quota_factor: Some(0.001), ..token("decisions") }]);
    let greedy = Client::new(Gateways { token: token("decisions").token, ..consortium.gateways() }).unwrap();
    let (customer, gateway) = (consortium.customers()[0], &consortium.nodes("gateway")[0]);
    let is_known = async || status(&greedy, "/v1/score", single(customer, false)).await == 200;
    eventually("the file is read", is_known).await;
    let breaches = r#"tribunal_quota_breaches_total{token="decisions greedy",resource="decisions"}"#;
    for is_named in [false, true] {
        for _ in 0..4 {
            assert_eq!(status(&greedy, "/v1/score/batch", batch(&vec![customer; 10_000], false)).await, 200);
        }
        assert_eq!(gateway.metric(breaches).await > Some(0.0), is_named);
    }
    assert!(is_known().await);
}

/// K39.
#[tokio::test]
async fn a_restart_does_not_renew_a_tokens_allowance() {
    let mut consortium = serving(|_| ()).await;
    consortium.flooder = Some("greedy");
    // It is named after 50,000 decisions, and earns 40 a second.
    add_tokens(&consortium, [Token { quota_factor: Some(0.001), ..token("decisions") }]);
    let breaches = r#"tribunal_quota_breaches_total{token="decisions greedy",resource="decisions"}"#;
    let body = batch(&vec![consortium.customers()[0]; 10_000], false);
    for is_named in [false, true] {
        consortium.stop("gateway").await;
        consortium.start("gateway");
        consortium.ready("gateway").await;
        let greedy =
            Client::new(Gateways { token: token("decisions").token, ..consortium.gateways() }).unwrap();
        for _ in 0..4 {
            assert_eq!(status(&greedy, "/v1/score/batch", body.clone()).await, 200);
        }
        assert_eq!(consortium.nodes("gateway")[0].metric(breaches).await > Some(0.0), is_named);
    }
}

#[tokio::test]
async fn a_token_that_floods_is_refused_and_named_and_another_is_answered() {
    let mut consortium = serving(|_| ()).await;
    consortium.flooder = Some("greedy");
    let (honest, customer) = (consortium.client(), consortium.customers()[0]);
    let receipt = json!({"customer_id": customer.to_string(), "receipt": true}).to_string();
    let long_ids = json!({"customer_ids": vec!["x".repeat(128); 1400]}).to_string();
    let malformed = format!("{{\"id\": \"{}", "x".repeat(425_000));
    // Each with how many are sent at once, and what the reply says once the quota is spent.
    let floods = [
        ("receipts", "/v1/score", receipt, 60, "overload"),
        (
            "reports",
            "/console/reports/1000",
            format!("token={}", token("reports").token),
            15,
            "quota of reports",
        ),
        ("log_bytes", "/v1/score/batch", long_ids, 1, "overload"),
        ("overhead", "/v2/models/tribunal/infer", malformed, 20, "quota of overhead"),
    ];
    add_tokens(&consortium, floods.iter().map(|flood| token(flood.0)));

    let gateway = &consortium.nodes("gateway")[0];
    let withstand = async |(resource, path, body, at_once, refusal): (&str, &str, String, usize, &str)| {
        let Token { name, token, .. } = token(resource);
        let request = String::from_utf8(post(path, &token, body.as_bytes())).unwrap();
        let greedy = Client::new(Gateways { token, ..consortium.gateways() }).unwrap();
        let is_known = async || status(&greedy, "/v1/score", single(customer, false)).await == 200;
        eventually("the file is read", is_known).await;
        eventually(&format!("{name} is refused"), async || {
            let flood = join_all((0..at_once).map(|_| exchange(&gateway.address, &request)));
            let (replies, answer) = tokio::join!(flood, honest.score(customer, false));
            assert!(answer.unwrap().status.is_full());
            replies.iter().any(|reply| reply.contains(refusal))
        })
        .await;
        eventually(&format!("{name} is named"), async || {
            let status: Value = consortium.json(&["status"]).await;
            let breaches = status["quota_breaches"].as_array().cloned().unwrap_or_default();
            breaches.iter().any(|breach| breach["token"] == name && breach["resource"] == resource)
        })
        .await;
        for (token, breached) in [(name.as_str(), true), ("trial", false)] {
            let metric = format!(r#"tribunal_quota_breaches_total{{token="{token}",resource="{resource}"}}"#);
            assert_eq!(gateway.metric(&metric).await.unwrap() > 0.0, breached, "{metric}");
        }
    };
    join_all(floods.map(withstand)).await;
    let mut stream = TcpStream::connect(&gateway.address).await.unwrap();
    let opening =
        [H2_PREFACE, &h2_post(1, "/v1/score", &token("receipts").token, &single(customer, false))].concat();
    stream.write_all(&opening).await.unwrap();
    let frame_of_no_known_kind = [&[0, 0x40, 0, 99, 0, 0, 0, 0, 0][..], &[0; 0x4000]].concat();
    let flood = async { while stream.write_all(&frame_of_no_known_kind).await.is_ok() {} };
    let stray = r#"tribunal_quota_breaches_total{token="receipts greedy",resource="bytes_per_second"}"#;
    tokio::select! {
        () = flood => panic!("the gateway hung up"),
        () = eventually("stray frames are counted", async || gateway.metric(stray).await > Some(0.0)) => {}
    }

    let said = success(consortium.command(&["status"]).await);
    assert!(
        said.contains("token receipts greedy has exceeded its quota of receipts at bank-gateway-0"),
        "{said}"
    );
}

/// Becomes a node whose folder, which comes first, is an empty disk of 32 MiB.
const ON_A_SMALL_DISK: &str = r#"mount -t tmpfs -o size=32m none "$0" && exec "$@""#;

#[tokio::test]
async fn a_token_cannot_take_the_room_that_another_needs_in_the_log() {
    let mut consortium = serving(|limits| limits.log_every_ms = 100).await;
    consortium.flooder = Some("greedy");
    add_tokens(&consortium, [Token { quota_factor: None, ..token("room") }]);
    let disk = consortium.nodes("gateway")[0].data_dir.clone();
    consortium.kill("gateway").await;
    let wrapper = ["unshare", "--map-root-user", "--mount", "sh", "-c", ON_A_SMALL_DISK, text(&disk)];
    consortium.run_under("gateway", &wrapper);
    consortium.start("gateway");
    consortium.ready("gateway").await;

    let (honest, customer, gateway) =
        (consortium.client(), consortium.customers()[0], &consortium.nodes("gateway")[0]);
    let greedy = Client::new(Gateways { token: token("room").token, ..consortium.gateways() }).unwrap();
    let ask = async || honest.post(0, "/v1/score", single(customer, false)).await.unwrap();
    eventually("the honest token is answered", async || ask().await.0 == 200).await;
    // The store takes nothing, so nothing leaves the disk.
    let outage = StoreOutage::begin(&consortium.cluster.store("bank")).unwrap();
    let breaches = r#"tribunal_quota_breaches_total{token="room greedy",resource="log_room"}"#;
    let mut logged = 0u32;
    while gateway.metric(breaches).await <= Some(0.0) {
        let random_id =
            |number| [0, 1].map(|half| charter::Digest::of_json(&(number, half)).to_string()).concat();
        let unknown = json!({"customer_ids": Vec::from_iter((logged..logged + 1000).map(random_id))});
        let (status, reply) = greedy.post(0, "/v1/score/batch", unknown.to_string().into()).await.unwrap();
        let says = |words| String::from_utf8_lossy(&reply).contains(words);
        assert!(!says("cannot write its decision log"), "the disk is full");
        // A batch that is refused gets 200 too.
        logged += if status == 200 && says("unknown customer") { 1000 } else { 0 };
        // A real disk has room for the segments that have yet to be converted.
        if logged.is_multiple_of(10_000) {
            let are_converted =
                async || gateway.metric("tribunal_decisions_waiting").await >= Some(logged.into());
            eventually("the outbox has taken them", are_converted).await;
        }
    }
    assert!(logged > 100_000, "a token may use most of the disk, and was refused after {logged}");
    let (status, reply) = ask().await;
    assert!(status == 200, "another token gets {}", String::from_utf8_lossy(&reply));
    outage.end().unwrap();
    let is_answered = async || greedy.post(0, "/v1/score", single(customer, false)).await.unwrap().0 == 200;
    eventually("the store has made room for the greedy token", is_answered).await;
}

/// TN3.
#[tokio::test]
async fn a_tokens_ordinary_batches_are_answered_again_after_a_burst_although_they_never_pause() {
    let mut consortium = serving(|_| ()).await;
    consortium.flooder = Some("greedy");
    add_tokens(&consortium, [token("overhead")]);
    let (address, token) = (&consortium.nodes("gateway")[0].address, token("overhead").token);
    let request = |body: String| String::from_utf8(post("/v1/score/batch", &token, body.as_bytes())).unwrap();
    let (ordinary, malformed) = (
        request(String::from_utf8(batch(&consortium.customers()[..1], false).into()).unwrap()),
        request("x".repeat(425_000)),
    );
    let is_answered = async || exchange(address, &ordinary).await.starts_with("HTTP/1.1 200");
    eventually("the file is read", is_answered).await;

    let (refusals, answers) = (std::cell::Cell::new(0), std::cell::Cell::new(0));
    let keep_asking = async |_| {
        while answers.get() < 16 {
            match is_answered().await {
                false => refusals.set(refusals.get() + 1),
                true => answers.set(answers.get() + usize::from(refusals.get() > 0)),
            }
            // The debt lasts 10 s at most, in which 10 refusals a second are let through beyond a burst of 100.
            assert!(refusals.get() < 500, "the refusals keep each other up");
        }
    };
    let burst = async {
        while refusals.get() == 0 {
            join_all((0..3).map(|_| exchange(address, &malformed))).await;
        }
    };
    tokio::join!(burst, join_all((0..8).map(keep_asking)));
}
