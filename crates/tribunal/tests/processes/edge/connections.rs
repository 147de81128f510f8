use std::time::Duration;

use futures::future::join_all;
use rustix::process::Signal;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};

use super::*;

const MAX_CONNECTIONS: usize = 64;
const FLOOD: usize = 200;

/// Opens connections that each say this much, and then nothing.
async fn loiter(address: &str, count: usize, opening: &[u8]) -> Vec<TcpStream> {
    let mut streams = Vec::new();
    for _ in 0..count {
        let mut stream = TcpStream::connect(address).await.unwrap();
        // It may be closed already.
        stream.write_all(opening).await.ok();
        streams.push(stream);
    }
    streams
}

async fn until_at_most_open(streams: &mut [TcpStream], most: usize) {
    let is_open = async |stream: &mut TcpStream| {
        timeout(Duration::from_millis(20), tokio::io::copy(stream, &mut tokio::io::sink())).await.is_err()
    };
    eventually("the excess is closed", async || {
        join_all(streams.iter_mut().map(is_open)).await.into_iter().filter(|&open| open).count() <= most
    })
    .await;
}

/// The status of one small answer.
async fn exchange(stream: &mut TcpStream, request: &[u8]) -> String {
    stream.write_all(request).await.unwrap();
    let mut reply = Vec::new();
    while !reply.ends_with(b"}") {
        assert_ne!(stream.read_buf(&mut reply).await.unwrap(), 0, "the connection was closed");
    }
    String::from_utf8_lossy(&reply[9..12]).into()
}

#[tokio::test]
async fn loiterers_displace_neither_newcomers_nor_the_idle_connections_of_clients() {
    let mut consortium = serving(|limits| limits.max_connections = MAX_CONNECTIONS).await;
    consortium.flooder = Some("token trial or token (none)");
    let (gateway, token) = (address(&consortium, "gateway"), &consortium.cluster.token);
    let body = single(consortium.customers()[0], false);
    let unknown = post("/v1/score", token, &single(CustomerId::from(1), false));
    let mut warm = loiter(&gateway, MAX_CONNECTIONS / 2, b"").await;
    for stream in &mut warm {
        assert_eq!(exchange(stream, &unknown).await, "404");
    }

    let guess = post("/v1/score", "a guess", &body);
    let streams = (0..300).flat_map(|stream| h2_post(2 * stream + 1, "/v1/score", "a guess", &body));
    let unread_streams: Vec<_> = H2_PREFACE.iter().copied().chain(streams).collect();
    let endless_head = [b"GET /healthz HTTP/1.1\r\nx: ", &[b'x'; 8000][..]].concat();
    for opening in
        [b"", &endless_head[..], &guess[..guess.len() - 1], &guess.repeat(100), H2_PREFACE, &unread_streams]
    {
        let mut flood = loiter(&gateway, FLOOD, opening).await;
        until_at_most_open(&mut flood, MAX_CONNECTIONS / 2).await;
        assert_eq!(status(&consortium.client(), "/v1/score", body.clone()).await, 200);
        for stream in &mut warm {
            assert_eq!(exchange(stream, &unknown).await, "404");
        }
    }

    let own = post("/v1/score", token, &body);
    let mut slow_bodies = loiter(&gateway, FLOOD, &own[..own.len() - 1]).await;
    until_at_most_open(&mut slow_bodies, MAX_CONNECTIONS).await;
    assert_eq!(status(&consortium.client(), "/v1/score", body.clone()).await, 200);
}

#[tokio::test]
async fn health_checks_do_not_wait_for_what_other_strangers_have_spent() {
    let mut consortium = serving(|_| ()).await;
    consortium.flooder = Some("token (none)");
    let gateway = &consortium.nodes("gateway")[0];
    let get = |path: &str| format!("GET {path} HTTP/1.1\r\nhost: gateway\r\n\r\n").into_bytes();
    // Strangers stay in debt while this runs, so a request that waits for their debt waits for about 10 s.
    let flood = async {
        loop {
            let mut streams = loiter(&gateway.address, 100, &get("/openapi.json")).await;
            let replies = join_all(streams.iter_mut().map(|stream| stream.read_u8()));
            timeout(Duration::from_millis(50), replies).await.ok();
        }
    };
    let checks = async {
        let breaches = r#"tribunal_quota_breaches_total{token="(none)",resource="overhead"}"#;
        eventually("strangers are deep in debt", async || gateway.metric(breaches).await > Some(3000.0))
            .await;
        let mut held = loiter(&gateway.address, 1, &get("/openapi.json")).await.remove(0);
        let mut balancer = TcpStream::connect(&gateway.address).await.unwrap();
        for path in ["/healthz", "/readyz", "/v2/health/ready"] {
            balancer.write_all(&get(path)).await.unwrap();
            let mut reply = Vec::with_capacity(1024);
            balancer.read_buf(&mut reply).await.unwrap();
            assert!(reply.starts_with(b"HTTP/1.1 200"), "{path}");
        }
        let is_held = timeout(Duration::from_millis(100), held.read_u8()).await.is_err();
        assert!(is_held, "the request that came before the checks is answered after them");
    };
    tokio::select! {
        () = flood => {}
        () = checks => {}
    }
}

#[tokio::test]
async fn a_gateway_that_froze_between_head_and_body_does_not_call_the_request_malformed() {
    let consortium = serving(|_| ()).await;
    let request = post("/v1/score", &consortium.cluster.token, &single(consortium.customers()[0], false));
    let (start, end) = request.split_at(request.len() - 1);
    let mut streams = loiter(&address(&consortium, "gateway"), 40, start).await;
    sleep(Duration::from_millis(500)).await;
    consortium.signal("gateway", Signal::STOP);
    for stream in &mut streams {
        stream.write_all(end).await.unwrap();
    }
    // Longer than a gateway waits for a body.
    sleep(Duration::from_secs(6)).await;
    consortium.signal("gateway", Signal::CONT);
    for stream in &mut streams {
        assert_ne!(exchange(stream, b"").await, "400");
    }
}

#[tokio::test]
async fn unfinished_handshakes_block_no_port() {
    let consortium = Consortium::up_with(small_world(), |settings| {
        (settings.replicas, settings.tls, settings.limits.max_connections) = (1, true, MAX_CONNECTIONS);
    })
    .await;
    let gateway = &consortium.nodes("gateway")[0];
    let mut flood = loiter(&gateway.address, FLOOD, b"\x16\x03\x01\x02\x00\x01").await;
    until_at_most_open(&mut flood, MAX_CONNECTIONS).await;
    assert_eq!(status(&consortium.client(), "/v1/score/batch", batch(&[], false)).await, 200);

    let metrics = gateway.metrics.trim_start_matches("http://").trim_end_matches("/metrics");
    flood = loiter(metrics, FLOOD, b"GET /metr").await;
    until_at_most_open(&mut flood, 128).await;
    assert_eq!(gateway.metric("tribunal_version").await, Some(0.0));
}

#[tokio::test]
async fn answers_that_nobody_reads_hold_bounded_memory_for_a_bounded_time() {
    let mut consortium = serving(|_| ()).await;
    consortium.flooder = Some("token trial");
    let (customers, client) = (consortium.customers().repeat(2), consortium.client());
    let large = post("/v1/score/batch", &consortium.cluster.token, &batch(&customers[..10_000], true));
    // Their answers would take 380 MB.
    let unread = loiter(&address(&consortium, "gateway"), 40, &large).await;
    let mut statuses = Vec::new();
    for stream in &unread {
        let mut start = [0; 12];
        while stream.peek(&mut start).await.is_ok_and(|seen| (1..12).contains(&seen)) {}
        statuses.push(String::from_utf8_lossy(&start[9..]).into_owned());
        assert_eq!(status(&client, "/v1/score", single(customers[0], false)).await, 200);
    }
    let count = |status| statuses.iter().filter(|&seen| seen == status).count();
    assert!(count("200") > 0 && count("429") > 0, "{statuses:?}");

    let again = async || client.post(0, "/v1/score/batch", batch(&customers[..10_000], true)).await;
    eventually("their share is taken back", async || again().await.is_ok_and(|(status, _)| status == 200))
        .await;
}
