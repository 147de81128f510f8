use std::{fs, sync::Arc};

use charter::Role;
use client::Gateways;
use cluster::{
    StoredStays,
    config::{Permission, RoleConfig, Token, Tokens},
    ledger::{Entry, Ledger},
    store::Store,
    wire::{
        self, directory_client::DirectoryClient, embedder_client::EmbedderClient,
        trainer_client::TrainerClient,
    },
};
use commit::presence::{OwnStay, Stay, Stays, tag_of};
use control::ledger::directory::Nodes;
use http_body_util::Full;
use hyper_util::rt::{TokioExecutor, TokioIo};
use lab::campaign::disk::StoreOutage;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;

const UNTRAINED: StatusCode = StatusCode::SERVICE_UNAVAILABLE;

async fn untrained(tls: bool) -> Consortium {
    Consortium::up_with(small_world(), |settings| (settings.replicas, settings.tls) = (1, tls)).await
}

#[tokio::test]
async fn the_gateway_serves_both_protocols_over_tls_and_nothing_in_the_clear() {
    let consortium = untrained(true).await;
    consortium.train().await;
    let (gateways, body) = (consortium.gateways(), single(consortium.customers()[0], false));
    assert_eq!(status(&consortium.client(), "/v1/score", body.clone()).await, 200);

    let mut roots = rustls::RootCertStore::empty();
    roots
        .add(CertificateDer::from_pem_file(consortium.cluster.authority.as_ref().unwrap()).unwrap())
        .unwrap();
    let tls = rustls::ClientConfig::builder_with_provider(cluster::identity::provider().into());
    let mut tls = tls
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    tls.alpn_protocols = vec![b"h2".to_vec()];
    let socket = TcpStream::connect(address(&consortium, "gateway")).await.unwrap();
    let stream =
        tokio_rustls::TlsConnector::from(Arc::new(tls)).connect("127.0.0.1".try_into().unwrap(), socket);
    let stream = TokioIo::new(stream.await.unwrap());
    let (mut h2, driver) = hyper::client::conn::http2::handshake(TokioExecutor::new(), stream).await.unwrap();
    tokio::spawn(driver);
    for (token, expected) in [(gateways.token.as_str(), 200), ("not the token", 401)] {
        let request = http::Request::post(format!("{}/v1/score", gateways.urls[0]))
            .header("authorization", format!("Bearer {token}"))
            .body(Full::new(body.clone()));
        assert_eq!(h2.send_request(request.unwrap()).await.unwrap().status(), expected);
    }

    let plain = Gateways { urls: vec![gateways.urls[0].replace("https", "http")], ..gateways.clone() };
    for gateways in [plain, Gateways { authority_pem: None, ..gateways }] {
        assert!(Client::new(gateways).unwrap().post(0, "/v1/score", body.clone()).await.is_err());
    }

    consortium.kill("gateway").await;
    edit_config(&consortium.nodes("gateway")[0], |config| {
        let RoleConfig::Gateway(gateway) = &mut config.role else { unreachable!() };
        (gateway.tls, config.listen) = (None, "0.0.0.0:0".parse().unwrap());
    });
    let started = tribunal(&["node", "--config", text(&consortium.nodes("gateway")[0].config)]).await;
    assert_fails_naming(started, &["loopback", "tls"]);
}

#[tokio::test]
async fn tokens_rotate_without_a_restart() {
    let consortium = untrained(false).await;
    let holder =
        |token: &str| Client::new(Gateways { token: token.into(), ..consortium.gateways() }).unwrap();
    let (token, file) = ("a token for scoring alone", consortium.cluster.dir.join("tokens.toml"));
    let (old, new) = (consortium.client(), holder(token));
    let ask = async |client, explain| status(client, "/v1/score", single(CustomerId::from(1), explain)).await;
    let (empty, prefix) = (holder(""), holder(&consortium.cluster.token[1..]));
    assert_eq!(ask(&old, true).await, UNTRAINED);
    for stranger in [&new, &empty, &prefix] {
        assert_eq!(ask(stranger, false).await, 401);
        assert_eq!(status(stranger, "/v1/score/batch", batch(&[], false)).await, 401);
    }

    let tokens = Tokens {
        tokens: vec![Token {
            name: "branch".into(),
            token: token.into(),
            permissions: vec![Permission::Score],
            quota_factor: None,
        }],
    };
    fs::write(&file, toml::to_string(&tokens).unwrap()).unwrap();
    eventually("the new token works", async || ask(&new, false).await == UNTRAINED).await;
    assert_eq!(ask(&old, false).await, 401, "even on a connection that it opened");

    fs::write(&file, "[[tokens]]\ntoken = \"a secret, cut sho").unwrap();
    let log = || consortium.nodes("gateway")[0].log();
    eventually("the bad file is noticed", async || log().contains("no token works")).await;
    let (refused, reason) = new.post(0, "/v1/score", single(CustomerId::from(1), false)).await.unwrap();
    assert!(refused == 503 && String::from_utf8_lossy(&reason).contains("file of tokens"));
    assert!(!log().contains("a secret"));
}

#[tokio::test]
async fn each_route_needs_its_own_permissions_and_no_others() {
    use Permission::{Cutoff, Explain, Overview, Receipts, Reports, Score};
    let consortium = untrained(false).await;
    // One token for every set of permissions, which the bits of its number spell.
    let token = |set: usize| Token {
        name: format!("set {set}"),
        token: format!("the token of the set {set:02}"),
        permissions: Permission::ALL.into_iter().filter(|&one| set >> one as usize & 1 == 1).collect(),
        quota_factor: None,
    };
    let tokens = Tokens { tokens: (0..1 << Permission::ALL.len()).map(token).collect() };
    fs::write(consortium.cluster.dir.join("tokens.toml"), toml::to_string(&tokens).unwrap()).unwrap();
    let old = consortium.client();
    eventually("the file is read", async || status(&old, "/v1/score", "".into()).await == 401).await;

    let routes: [(&str, &str, &[Permission]); 16] = [
        ("POST /v1/score", r#"{"customer_id": "1"}"#, &[Score]),
        ("POST /v1/score", r#"{"customer_id": "1", "explain": true}"#, &[Score, Explain]),
        ("POST /v1/score", r#"{"customer_id": "1", "receipt": true}"#, &[Score, Explain, Receipts]),
        ("POST /v1/score/batch", r#"{"customer_ids": ["1"]}"#, &[Score]),
        ("POST /v1/score/batch", r#"{"customer_ids": ["1"], "explain": true}"#, &[Score, Explain]),
        (
            "POST /v1/score/batch",
            r#"{"applications": [{"customer_id": "1"}], "explain": true}"#,
            &[Score, Explain],
        ),
        (
            "POST /v1/score/batch",
            r#"{"applications": [{"customer_id": "1", "explain": true}]}"#,
            &[Score, Explain],
        ),
        ("POST /v1/score", r#"{"customer_id": "1", "cutoff": 0.2}"#, &[Score, Cutoff]),
        ("POST /v1/score/batch", r#"{"customer_ids": ["1"], "cutoff": 0.2}"#, &[Score, Cutoff]),
        (
            "POST /v1/score/batch",
            r#"{"applications": [{"customer_id": "1", "cutoff": 0.2}]}"#,
            &[Score, Cutoff],
        ),
        ("POST /v2/models/tribunal/infer", "{}", &[Score]),
        ("GET /v2/models/tribunal", "", &[Score]),
        ("POST /inference.GRPCInferenceService/ModelInfer", "", &[Score]),
        ("GET /console/api/session", "", &[Overview]),
        ("GET /console/api/overview", "", &[Overview]),
        ("POST /console/reports/1", "token=TOKEN", &[Reports]),
    ];
    for Token { token, permissions, .. } in &tokens.tokens {
        for (route, body, needed) in routes {
            let body = body.replace("TOKEN", token);
            let request = format!(
                "{route} HTTP/1.1\r\nhost: gateway\r\nconnection: close\r\nauthorization: Bearer {token}\r\n\
                 content-length: {}\r\n\r\n{body}",
                body.len()
            );
            let mut socket = tokio::net::TcpStream::connect(address(&consortium, "gateway")).await.unwrap();
            socket.write_all(request.as_bytes()).await.unwrap();
            let mut reply = String::new();
            socket.read_to_string(&mut reply).await.unwrap();
            let denied = reply.starts_with("HTTP/1.1 403") || reply.contains("grpc-status: 7");
            let allowed = needed.iter().all(|permission| permissions.contains(permission));
            assert_eq!(denied, !allowed, "{permissions:?} at {route} {body}: {reply}");
        }
    }
}

#[tokio::test]
async fn a_member_can_reach_only_the_directory_and_speaks_there_only_for_itself() {
    let consortium = untrained(false).await;
    let ledger_config = consortium.cluster.operator_config().unwrap().ledger;
    let ledger = |from| Ledger::connect(&ledger_config, &identity(&consortium, from)).unwrap();
    let reach = async |from| {
        let mut embedder = EmbedderClient::new(line(&consortium, from, "insurer-embedder"));
        let mut trainer = TrainerClient::new(line(&consortium, from, "insurer-trainer"));
        let ping = wire::PingRequest { chain_json: wire::json(&commit::Chain::default()) };
        [
            embedder.ping(wire::PresenceRequest::default()).await.is_ok(),
            trainer.ping(ping).await.is_ok(),
            ledger(from).list("").await.is_ok(),
        ]
    };
    assert_eq!(reach("gateway").await, [true, false, true]);
    assert_eq!(reach("coordinator").await, [false, true, true]);
    for member in ["telecom-trainer", "telecom-embedder", "bank-trainer", "bank-embedder"] {
        assert_eq!(reach(member).await, [false; 3], "{member}");
    }

    // A member's authority can write any role into a certificate, but not another member.
    let keys = consortium.cluster.dir.join("keys/telecom");
    let [certificate, key] =
        ["crt", "key"].map(|kind| fs::read_to_string(keys.join("authority").with_extension(kind)).unwrap());
    let authority = cluster::identity::Authority::from_pem(&certificate, &key).unwrap();
    let embedder = identity(&consortium, "insurer-embedder");
    let forged = authority.issue("bank-gateway-0", Role::Gateway).unwrap();
    let forged = Identity::new(embedder.charter().clone(), &forged).unwrap();
    let channel = net::channel(&forged, &address(&consortium, "insurer-embedder"), embedder.peer()).unwrap();
    assert!(EmbedderClient::new(channel).ping(wire::PresenceRequest::default()).await.is_err());
    assert!(Ledger::connect(&ledger_config, &forged).unwrap().list("").await.is_err());

    let mut directory = DirectoryClient::new(line(&consortium, "telecom-embedder", "coordinator"));
    let mut enlist = async |address: &str, leaving| {
        directory.enlist(wire::EnlistRequest { address: address.into(), leaving, ..Default::default() }).await
    };
    let listed = async |address: &str| -> Vec<_> {
        let entries = ledger("gateway").list("nodes/").await.unwrap().into_iter();
        let lists = |entry: &Entry| wire::document::<Nodes>(&entry.value).unwrap().contains_key(address);
        entries.filter(|entry| !entry.key.ends_with("/stays")).filter(lists).map(|entry| entry.key).collect()
    };
    let insurers = address(&consortium, "insurer-embedder");
    eventually("the insurer has enlisted", async || listed(&insurers).await.len() == 1).await;
    enlist(&insurers, true).await.unwrap();
    assert_eq!(listed(&insurers).await.len(), 1, "nobody can strike another off");
    assert!(enlist("../insurer/127.0.0.1:1", false).await.is_err());
    enlist("127.0.0.1:1", false).await.unwrap();
    assert!(matches!(&listed("127.0.0.1:1").await[..], [key] if key.ends_with("embedder/telecom")));
}

/// A call from the process of this number, which knows of no other.
fn call_of(address: &str, number: u64, leaving: bool) -> wire::EnlistRequest {
    let mut own = OwnStay::begin(Stay { unix_ms: number, tag: tag_of(address), random: 0 }, Stays::default());
    if leaving {
        own.leave(&charter::LogCursor::EMPTY);
    }
    wire::EnlistRequest {
        address: address.into(),
        leaving,
        stays_json: wire::json(&own.copy),
        ..Default::default()
    }
}

/// Each call goes to every coordinator, and one that was paused serves its copy late.
#[tokio::test]
async fn a_late_leave_does_not_strike_off_the_process_that_came_next() {
    let consortium = Consortium::up_with(small_world(), |settings| settings.replicas = 1).await;
    let directory = DirectoryClient::new(line(&consortium, "telecom-embedder", "coordinator"));
    let operator = consortium.operator();
    let is_listed_after = async |address: &str, stay, leaving| {
        let request = call_of(address, stay, leaving);
        eventually("the call is served", async || directory.clone().enlist(request.clone()).await.is_ok())
            .await;
        operator.enlisted().await.unwrap().iter().any(|it| it.1 == address)
    };
    assert!(is_listed_after("127.0.0.1:1", 1, false).await);
    assert!(!is_listed_after("127.0.0.1:1", 1, true).await);
    assert!(!is_listed_after("127.0.0.1:1", 1, false).await, "a late enlistment undid the leave");
    // At the second address, the ledger has lost its record of the first process.
    for address in ["127.0.0.1:1", "127.0.0.1:2"] {
        assert!(is_listed_after(address, 2, false).await);
        assert!(is_listed_after(address, 1, true).await, "the live embedder was struck off");
        assert!(!is_listed_after(address, 2, true).await, "its own leave does not count");
    }
    // At the third, the first process's last call to enlist comes late too.
    assert!(is_listed_after("127.0.0.1:3", 2, false).await);
    assert!(is_listed_after("127.0.0.1:3", 1, false).await);
    assert!(is_listed_after("127.0.0.1:3", 1, true).await, "a late enlistment passed for a new process");
    assert!(!is_listed_after("127.0.0.1:3", 2, true).await, "its own leave does not count");
}

/// The bank's store misses a leave and the return after it, and the ledger is then put back to between the two.
#[tokio::test]
async fn a_leave_in_a_restored_ledger_does_not_take_a_later_stay_from_the_banks_store() {
    let mut consortium = untrained(false).await;
    let directory = DirectoryClient::new(line(&consortium, "telecom-embedder", "coordinator"));
    let store = Store::open(&consortium.cluster.operator_config().unwrap().store).unwrap();
    let call = async |address: &str, stay, leaving| {
        let request = call_of(address, stay, leaving);
        eventually("the call is served", async || directory.clone().enlist(request.clone()).await.is_ok())
            .await;
    };
    let stored = async |address: &str| {
        let stays = StoredStays::read(&store, "telecom").await.unwrap().stays;
        Vec::from_iter(stays.open_at(address).iter().map(|stay| stay.unix_ms))
    };
    call("127.0.0.1:1", 1, false).await;
    eventually("it is in the store", async || stored("127.0.0.1:1").await == [1]).await;

    let outage = StoreOutage::begin(&consortium.cluster.store("bank").join("stays")).unwrap();
    let file = consortium.cluster.store("ledger.redb");
    call("127.0.0.1:1", 1, true).await;
    consortium.kill("ledger").await;
    let backup = fs::read(&file).unwrap();
    consortium.start("ledger");
    call("127.0.0.1:1", 2, false).await;
    consortium.kill("ledger").await;
    fs::write(file, backup).unwrap();
    consortium.start("ledger");
    call("127.0.0.1:2", 1, false).await;
    outage.end().unwrap();
    eventually("the store has caught up", async || stored("127.0.0.1:2").await == [1]).await;
    assert_eq!(stored("127.0.0.1:1").await, [2], "an embedder that has returned has left the copy");
}
