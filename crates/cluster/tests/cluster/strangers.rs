//! How much of a stranger's flood a public listener takes in before it dismisses the stranger.

use std::{
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use axum::{body::Body, response::Response};
use cluster::{
    net::{Caller, Owner, PublicListener, Site},
    quota::Breaches,
};
use futures::future::join_all;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    runtime::{Builder, Handle},
};
use tokio_util::sync::CancellationToken;

use crate::consortium::listen_anywhere;

/// Counts the requests that reach it, and answers only a `POST`, which stands for one with a token.
struct Counter(Arc<AtomicUsize>);

impl Site for Counter {
    async fn respond(&self, request: http::Request<Body>, caller: &Arc<Caller>) -> Response {
        self.0.fetch_add(1, Relaxed);
        if request.method() == http::Method::POST {
            caller.vouch_for(&Owner::new(Breaches::unreported("lender")));
            return Response::new("an answer".into());
        }
        let _underway = caller.begin_request();
        pending().await
    }
}

/// `GET /` over HTTP/2, with each header taken from the static table.
fn get(nth: u32) -> Vec<u8> {
    [&[0, 0, 3, 1, 5][..], &(2 * nth + 1).to_be_bytes(), &[0x82, 0x86, 0x84]].concat()
}

fn reset(nth: u32) -> Vec<u8> {
    [&[0, 0, 4, 3, 0][..], &(2 * nth + 1).to_be_bytes(), &[0, 0, 0, 8]].concat()
}

fn post(nth: u32) -> Vec<u8> {
    [&get(nth)[..9], &[0x83, 0x86, 0x84]].concat()
}

/// How many requests have been begun when a connection that sends these frames ends.
async fn begun_of(frames: impl Iterator<Item = u8>) -> usize {
    let (mut stream, requests) = send(frames).await;
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.ok();
    requests.load(Relaxed)
}

async fn send(frames: impl Iterator<Item = u8>) -> (TcpStream, Arc<AtomicUsize>) {
    let ((socket, address), requests) = (listen_anywhere(), Arc::new(AtomicUsize::new(0)));
    let listener = PublicListener {
        socket,
        tls: None,
        max_connections: 1000,
        runtimes: vec![Handle::current()],
        runtime_for_floods: None,
    };
    tokio::spawn(listener.serve(Counter(requests.clone()), CancellationToken::new()));

    let mut burst = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
    burst.extend(frames);
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(&burst).await.unwrap();
    (stream, requests)
}

/// So a listener finds them when it wakes from a pause that outlasted their deadlines.
#[tokio::test]
async fn a_client_with_a_token_keeps_its_connection_after_cancelling_every_call_in_flight() {
    let (mut stream, _) = send(post(0).into_iter()).await;
    let is_answered = async |stream: &mut TcpStream| {
        let mut heard = Vec::new();
        while !heard.windows(9).any(|it| it == b"an answer") {
            if stream.read_buf(&mut heard).await.unwrap_or(0) == 0 {
                return false;
            }
        }
        true
    };
    assert!(is_answered(&mut stream).await);
    let cancelled = (1..=256).flat_map(|nth| [get(nth), reset(nth)].concat());
    stream.write_all(&Vec::from_iter(cancelled.chain(post(257)))).await.unwrap();
    assert!(is_answered(&mut stream).await, "the listener has hung up");
}

#[tokio::test]
async fn most_of_a_strangers_burst_of_requests_is_never_read() {
    let begun = begun_of((0..250).flat_map(get)).await;
    assert!((17..50).contains(&begun), "{begun} requests were begun");
}

#[tokio::test]
async fn a_stranger_gains_nothing_by_cancelling_each_request() {
    // Nine zeros are data for no stream, which ends the connection if nothing else has.
    let begun = begun_of((0..250).flat_map(|nth| [get(nth), reset(nth)].concat()).chain([0; 9])).await;
    assert!((17..50).contains(&begun), "{begun} requests were begun");
}

#[tokio::test]
async fn a_flood_of_connections_is_moved_off_the_threads_that_serve_other_addresses() {
    let floods = Builder::new_current_thread().enable_all().build().unwrap();
    let ((socket, address), runtime_for_floods) = (listen_anywhere(), Some(floods.handle().clone()));
    std::thread::Builder::new().name("aside".into()).spawn(move || floods.block_on(pending::<()>())).unwrap();
    let listener = PublicListener {
        socket,
        tls: None,
        max_connections: 1000,
        runtimes: vec![Handle::current()],
        runtime_for_floods,
    };
    let site = axum::Router::new().fallback(async || format!("{:?}", std::thread::current().name()));
    tokio::spawn(listener.serve(site, CancellationToken::new()));

    let is_set_aside = async |host: u8| {
        let (socket, mut reply) = (TcpSocket::new_v4().unwrap(), String::new());
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        let mut stream = socket.connect(address).await.ok()?;
        stream.write_all(b"GET / HTTP/1.0\r\n\r\n").await.ok()?;
        stream.read_to_string(&mut reply).await.ok()?;
        (!reply.is_empty()).then(|| reply.ends_with("Some(\"aside\")"))
    };
    for _ in 0..200 {
        assert_eq!(is_set_aside(2).await, Some(false));
    }
    // A busy machine could make no flood one by one. Some of a batch may be closed unanswered.
    let mut dialled = 200;
    while !join_all((0..300).map(|_| is_set_aside(2))).await.contains(&Some(true)) {
        dialled += 300;
        assert!(dialled < 5000, "the flood is served beside everyone else");
    }
    assert_eq!(is_set_aside(1).await, Some(false));
}

#[tokio::test]
async fn a_request_that_is_answered_before_its_body_has_come_leaves_the_connection_open() {
    let ((socket, address), runtimes) = (listen_anywhere(), vec![Handle::current()]);
    let listener =
        PublicListener { socket, tls: None, max_connections: 1000, runtimes, runtime_for_floods: None };
    tokio::spawn(listener.serve(axum::Router::new().fallback(async || "~"), CancellationToken::new()));
    let mut stream = TcpStream::connect(address).await.unwrap();
    for _ in 0..3 {
        stream.write_all(b"POST / HTTP/1.1\r\nContent-Length: 4\r\n\r\n").await.unwrap();
        while stream.read_u8().await.unwrap() != b'~' {}
        stream.write_all(b"late").await.unwrap();
    }
}
