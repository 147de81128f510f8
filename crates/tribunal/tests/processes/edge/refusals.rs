//! What a gateway says to a request that it will not score.

use std::time::Duration;

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use super::*;

/// The whole reply, with its head.
async fn exchange(consortium: &Consortium, request: &[u8]) -> String {
    let mut stream = TcpStream::connect(address(consortium, "gateway")).await.unwrap();
    let at = request.iter().position(|&byte| byte == b'\n').unwrap() + 1;
    stream.write_all(&[&request[..at], b"connection: close\r\n", &request[at..]].concat()).await.unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await.unwrap();
    reply
}

#[tokio::test]
async fn an_error_quotes_only_a_little_of_its_request() {
    let consortium = Consortium::without_standbys().await;
    let long = "\x7f".repeat(100_000);
    for (path, body) in
        [("/v2/models/tribunal/infer", json!({"inputs": long})), ("/v1/score/batch", json!({&long: 1}))]
    {
        let reply =
            exchange(&consortium, &post(path, &consortium.cluster.token, body.to_string().as_bytes())).await;
        assert!(reply.starts_with("HTTP/1.1 400") && reply.len() < 2000, "{} bytes from {path}", reply.len());
    }
}

#[tokio::test]
async fn a_body_that_is_late_is_not_called_malformed() {
    let consortium = Consortium::without_standbys().await;
    let request = post("/v1/score", &consortium.cluster.token, &single(CustomerId::from(1), false));
    let reply = exchange(&consortium, &request[..request.len() - 1]).await;
    assert!(reply.starts_with("HTTP/1.1 503") && reply.contains("in time"), "{reply}");

    let token = &consortium.cluster.token;
    let broken = format!(
        "POST /v1/score HTTP/1.1\r\nauthorization: Bearer {token}\r\ntransfer-encoding: chunked\r\n\r\nxyz\r\n"
    );
    let reply = exchange(&consortium, broken.as_bytes()).await;
    assert!(reply.starts_with("HTTP/1.1 400"), "{reply}");
}

#[tokio::test]
async fn a_client_that_never_reads_its_receipt_loses_its_connection() {
    let consortium = serving(|_| ()).await;
    let body = json!({"customer_id": consortium.customers()[0], "receipt": true}).to_string();
    // A setting that leaves the gateway no window for the body of any reply.
    let no_window = [0, 0, 6, 4, 0, 0, 0, 0, 0, 0, 4, 0, 0, 0, 0];
    // Several, since a busy gateway may refuse one.
    let requests = [1, 3, 5].map(|it| h2_post(it, "/v1/score", &consortium.cluster.token, body.as_bytes()));
    let mut stream = TcpStream::connect(address(&consortium, "gateway")).await.unwrap();
    stream.write_all(&[H2_PREFACE, &no_window, &requests.concat()].concat()).await.unwrap();
    let ended = timeout(Duration::from_secs(120), stream.read_to_end(&mut Vec::new())).await.is_ok();
    assert!(ended, "the gateway holds the receipts for ever");
}
