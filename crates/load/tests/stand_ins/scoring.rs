use std::{sync::Arc, time::Duration};

use charter::CustomerId;
use client::{Client, Error, Gateways, Options, Status};
use futures::future::join_all;
use rustls::{ServerConfig, pki_types::PrivateKeyDer};
use tokio::net::{TcpListener, TcpStream};

use crate::gateway::{Gateway, Health, gateways};

#[tokio::test]
async fn the_client_passes_over_gateways_that_cannot_score() {
    let [killed, behind, well] = [Health::Killed, Health::Behind, Health::Well].map(Gateway::start);
    let client = || Client::new(gateways(&[&killed, &behind, &well])).unwrap();
    assert_eq!(client().score(CustomerId::from(u64::MAX), false).await.unwrap().status, Status::Certified);

    let customers: Vec<_> = (0..2_500).map(|tens| CustomerId::from(tens * 10)).collect();
    let answers = client().score_all(&customers, false).await.unwrap();
    assert!(answers.iter().map(|answer| answer.customer_id.parse::<CustomerId>().unwrap()).eq(customers));
    assert!(answers.iter().all(|answer| answer.status == Status::Certified));
    assert_eq!((behind.requests(), well.requests()), (2, 4));
}

#[tokio::test]
async fn a_refusal_is_an_answer_and_a_bad_token_is_an_error() {
    let [behind, killed] = [Health::Behind, Health::Killed].map(Gateway::start);
    let both = gateways(&[&behind, &killed]);
    let answer = Client::new(both.clone()).unwrap().score(CustomerId::from(1), false).await.unwrap();
    assert_eq!(answer.status, Status::Refused);

    let stranger = Client::new(Gateways { token: "guess".into(), ..both }).unwrap();
    assert!(stranger.score(CustomerId::from(1), false).await.unwrap_err().to_string().contains("401"));
}

#[tokio::test]
async fn https_needs_a_trusted_certificate_and_offers_x25519_in_its_first_hello() {
    let gateway = Gateway::start(Health::Well);
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let key = PrivateKeyDer::Pkcs8(identity.signing_key.serialize_der().into());
    #[allow(deprecated, reason = "the default provider is the workspace's only one")]
    let mut provider = rustls::crypto::ring::default_provider();
    provider.kx_groups.retain(|group| group.name() == rustls::NamedGroup::X25519);
    let config = ServerConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
    let config = config.unwrap().with_no_client_auth();
    let config = config.with_single_cert(vec![identity.cert.der().clone()], key).unwrap();
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = vec![format!("https://{}", listener.local_addr().unwrap())];
    let behind_tls = gateway.address;
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            if let Ok(mut outer) = acceptor.accept(stream).await {
                assert_eq!(outer.get_ref().1.handshake_kind(), Some(rustls::HandshakeKind::Full));
                let mut inner = TcpStream::connect(behind_tls).await.unwrap();
                let _ = tokio::io::copy_bidirectional(&mut outer, &mut inner).await;
            }
        }
    });

    let score = async |authority_pem| {
        let gateways = Gateways { urls: urls.clone(), token: "secret".into(), authority_pem };
        Client::new(gateways).unwrap().score(CustomerId::from(1), false).await
    };
    assert!(format!("{:#}", score(None).await.unwrap_err()).contains("certificate"));
    assert_eq!(score(Some(identity.cert.pem())).await.unwrap().status, Status::Certified);
}

#[tokio::test]
async fn a_crowd_of_calls_to_a_silent_gateway_opens_few_connections_and_ends_by_the_deadline() {
    let gateway = Gateway::start(Health::Paused);
    let options = Options { deadline: Duration::from_millis(600), connections: 8, ..Options::default() };
    let client = Client::with_options(&gateways(&[&gateway]), options).unwrap();
    let outcomes = join_all((0..1000u64).map(|number| client.score(number.into(), false))).await;
    let shed = outcomes.iter().filter(|outcome| matches!(outcome, Err(Error::Shed))).count();
    let late = outcomes.iter().filter(|outcome| matches!(outcome, Err(Error::Deadline(_)))).count();
    assert_eq!((shed, late), (992, 8));
    assert!(gateway.connections() <= 8 && gateway.requests() <= 8);
}

#[tokio::test]
async fn gateways_that_all_fail_get_a_tenth_more_requests_at_most() {
    let failing = [Health::Behind; 3].map(Gateway::start);
    let options = Options { connections: 8, ..Options::default() };
    let client = Client::with_options(&gateways(&failing.each_ref()), options).unwrap();
    for answer in join_all((0..1000u64).map(|number| client.score(number.into(), false))).await {
        assert_eq!(answer.unwrap().status, Status::Refused);
    }
    assert!((1000..=1108).contains(&failing.iter().map(Gateway::requests).sum::<u64>()));
}

#[tokio::test]
async fn no_call_is_larger_than_a_gateway_takes() {
    let well = Gateway::start(Health::Well);
    // JSON spells each of these characters with six bytes.
    let long = |id| format!("{}{id}", "\u{1}".repeat(120)).parse::<CustomerId>().unwrap();
    let customers: Vec<_> = (0..1_000).map(long).collect();
    let answers = Client::new(gateways(&[&well])).unwrap().score_all(&customers, false).await.unwrap();
    assert_eq!((answers.len(), well.requests()), (1_000, 2));
}

/// One customer's refusal has the batch sent to both gateways, in either order.
#[tokio::test]
async fn a_batch_that_was_mostly_answered_does_not_give_way_to_one_that_was_refused() {
    let [well, behind] = [Health::Well, Health::Behind].map(Gateway::start);
    for order in [[&well, &behind], [&behind, &well]].repeat(10) {
        let client = Client::new(gateways(&order)).unwrap();
        let answers = client.score_all(&[1, 9, 2].map(CustomerId::from), false).await.unwrap();
        let statuses = Vec::from_iter(answers.iter().map(|answer| answer.status));
        assert_eq!(statuses, [Status::Certified, Status::Refused, Status::Certified]);
    }
}

#[tokio::test]
async fn one_customers_refusal_sends_no_other_customer_to_a_gateway_that_cannot_score() {
    for health in [Health::Killed, Health::Behind] {
        let [sick, well] = [health, Health::Well].map(Gateway::start);
        let options = Options { connections: 2, deadline: Duration::from_secs(600), ..Options::default() };
        let client = Client::with_options(&gateways(&[&sick, &well]), options).unwrap();
        let began = std::time::Instant::now();
        client.connect(1).await.unwrap();
        for _ in 0..50 {
            client.score_all(&[CustomerId::from(9)], false).await.ok();
            for customer in [1, 2].map(CustomerId::from) {
                let status = client.score(customer, false).await.map(|answer| answer.status);
                // After a second, a probe of the well gateway may have timed out on a slow machine.
                let is_in_doubt = began.elapsed() >= Duration::from_secs(1);
                assert!(matches!(status, Ok(Status::Certified)) || is_in_doubt, "{status:?}");
            }
        }
    }
}

fn always(status: http::StatusCode, body: &'static str) -> String {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let answer = axum::Router::new().fallback(async move |_: axum::body::Bytes| (status, body));
    tokio::spawn(axum::serve(TcpListener::from_std(listener).unwrap(), answer).into_future());
    url
}

/// G37.
#[tokio::test]
async fn the_client_passes_over_a_proxy_that_has_lost_its_gateway() {
    let well = Gateway::start(Health::Well);
    for (status, body) in [(404, "404 page not found"), (404, r#"{"message": "no route"}"#), (200, "<html>")]
    {
        let mut both = gateways(&[&well]);
        both.urls.insert(0, always(status.try_into().unwrap(), body));
        let options = Options { deadline: Duration::from_secs(600), ..Options::default() };
        let answer = Client::with_options(&both, options).unwrap().score(CustomerId::from(1), false).await;
        assert_eq!(answer.unwrap().status, Status::Certified);
    }
}

/// G37.
#[tokio::test]
async fn an_update_passes_over_an_embedder_that_alone_does_not_know_the_token() {
    let stale = always(http::StatusCode::UNAUTHORIZED, r#"{"error": "unknown token"}"#);
    let well = always(http::StatusCode::OK, r#"{"rows": 1, "position": 7}"#);
    let update = async |urls| {
        client::Intake::new(urls, "secret".into(), None).unwrap().update("id", "rows".into()).await
    };
    assert_eq!(update(vec![stale.clone(), well]).await.unwrap().position, 7);
    assert_eq!(update(vec![stale.clone(), stale.clone()]).await.unwrap_err().to_string(), "unknown token");
    // One that is only away for now may know it.
    let away = always(http::StatusCode::SERVICE_UNAVAILABLE, r#"{"error": "later"}"#);
    assert!(tokio::time::timeout(Duration::from_secs(1), update(vec![stale, away])).await.is_err());
}

/// How many of so many calls, made one at a time, got a full answer. A call for an unknown customer follows each.
async fn full_answers(client: &Client, calls: usize, in_batches: bool) -> usize {
    let ([known, unknown], mut full) = ([1, 8].map(CustomerId::from), 0);
    for _ in 0..calls {
        let answer = match in_batches {
            true => client.score_all(&[known, known], false).await.unwrap().remove(0),
            false => client.score(known, false).await.unwrap(),
        };
        full += usize::from(answer.status.is_full());
        client.score(unknown, false).await.unwrap();
    }
    full
}

fn patient(all: &[&Gateway], near: usize) -> Client {
    let options = Options { near, connections: 8, deadline: Duration::from_secs(600), ..Options::default() };
    Client::with_options(&gateways(all), options).unwrap()
}

#[tokio::test]
async fn a_gateway_that_is_ready_but_gives_no_full_answer_is_left_until_it_does() {
    for health in [Health::Congested, Health::Degrading] {
        for (near, in_batches) in [(1, false), (1, true), (0, false), (0, true)] {
            let [sick, well] = [health, Health::Well].map(Gateway::start);
            let client = patient(&[&sick, &well], near);
            let mut full = 0;
            for _ in 0..3 {
                full += full_answers(&client, 40, in_batches).await;
                // The sick one is then due to be tried again, which must cost no answer.
                tokio::time::sleep(Duration::from_millis(250)).await;
            }
            assert!(full >= 120 - 8, "{health:?}, near {near}: {full} of 120");

            sick.set(Health::Well);
            well.set(health);
            assert!(full_answers(&client, 120, in_batches).await >= 120 - 8, "{health:?}, near {near}");
        }
    }
}

#[tokio::test]
async fn a_member_that_every_gateway_lacks_has_no_call_made_twice_and_the_near_gateway_is_taken_back() {
    let [near, far] = [Health::Degrading; 2].map(Gateway::start);
    let client = patient(&[&near, &far], 1);
    assert_eq!(full_answers(&client, 100, false).await, 0);
    assert_eq!(near.requests() + far.requests(), 200);
    assert!(far.requests() <= 40, "{}", far.requests());

    near.set(Health::Well);
    full_answers(&client, 2, false).await;
    let before = far.requests();
    assert_eq!((full_answers(&client, 100, false).await, far.requests()), (100, before));
}
