//! How much of a stranger's flood a public listener takes in before it dismisses the stranger.

use std::{
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use axum::{body::Body, response::Response};
use cluster::net::{Caller, PublicListener, Site};
use tokio::{io::AsyncWriteExt, net::TcpStream, runtime::Handle};
use tokio_util::sync::CancellationToken;

use crate::consortium::listen_anywhere;

/// Counts the requests that reach it, and answers none.
struct Counter(Arc<AtomicUsize>);

impl Site for Counter {
    async fn respond(&self, _: http::Request<Body>, caller: &Arc<Caller>) -> Response {
        self.0.fetch_add(1, Relaxed);
        let _underway = caller.begin_request();
        pending().await
    }
}

#[tokio::test]
async fn most_of_a_strangers_burst_of_requests_is_never_read() {
    let ((socket, address), requests) = (listen_anywhere(), Arc::new(AtomicUsize::new(0)));
    let listener =
        PublicListener { socket, tls: None, max_connections: 1000, runtimes: vec![Handle::current()] };
    tokio::spawn(listener.serve(Counter(requests.clone()), CancellationToken::new()));

    // `GET /` over HTTP/2, with each header taken from the static table.
    let get = |nth: u32| [&[0, 0, 3, 1, 5][..], &(2 * nth + 1).to_be_bytes(), &[0x82, 0x86, 0x84]].concat();
    let mut burst = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
    burst.extend((0..250).flat_map(get));
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(&burst).await.unwrap();
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.ok();
    assert!((17..50).contains(&requests.load(Relaxed)), "{requests:?} requests were begun");
}
