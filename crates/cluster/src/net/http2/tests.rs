//! The `h2` crate is the yardstick: its client must be understood, and its server must take whatever ours does.

mod limits;

use std::{convert::Infallible, time::Duration};

use axum::{
    body::{Body, to_bytes},
    response::Response,
};
use bytes::Bytes;
use http::{HeaderMap, Request, StatusCode, header::AUTHORIZATION};
use http_body_util::{BodyExt, Full};
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tokio::{
    io::{DuplexStream, duplex},
    time::{sleep, timeout},
};

use super::{frame::*, *};
use crate::{net::Owner, quota::Breaches};

const MOMENT: Duration = Duration::from_millis(10);

/// Replies with what it was asked. A request for `/wait` is never answered, and its body is never read.
#[derive(Default)]
struct Echo {
    /// Each whole request: in brief, and unless it was plain, with all its headers.
    heard: Mutex<Vec<(String, Option<String>)>>,
    /// Each request for `/wait` holds this until it is dropped.
    waiting: Arc<()>,
    begun: Mutex<usize>,
}

fn in_brief(method: &str, path: &str, credentials: Option<&[u8]>, body: &[u8]) -> String {
    format!("{method} {path} {credentials:?} {}", body.escape_ascii())
}

impl Echo {
    async fn reply(&self, request: Request<Body>) -> Response {
        *self.begun.lock() += 1;
        if request.uri().path() == "/wait" {
            let _waiting = self.waiting.clone();
            std::future::pending::<()>().await;
        }
        if request.uri().path() == "/refuse" {
            return Response::new("no".into());
        }
        let (head, body) = request.into_parts();
        let Ok(body) = to_bytes(body, usize::MAX).await else { return Response::new("broken".into()) };
        let credentials = head.headers.get(AUTHORIZATION).map(|it| it.as_bytes());
        let brief = in_brief(head.method.as_str(), head.uri.path(), credentials, &body);
        self.heard.lock().push((brief.clone(), Some(format!("{} {:?}", head.uri, head.headers))));
        sleep(MOMENT).await;
        let mut headers = head.headers;
        headers.remove("content-length");
        let trailers =
            headers.contains_key("te").then(|| Ok(HeaderMap::from_iter([(AUTHORIZATION, 7.into())])));
        let mut reply =
            Response::new(Body::new(Full::new(Bytes::from(brief)).with_trailers(async { trailers })));
        *reply.headers_mut() = headers;
        reply
    }
}

impl Site for Echo {
    const PLAIN_PATH: Option<&str> = Some("/plain");

    async fn respond(&self, request: Request<Body>, _: &Arc<Caller>) -> Response {
        self.reply(request).await
    }

    fn respond_plainly<'a>(
        &'a self,
        credentials: &[u8],
        _: bool,
        body: &[u8],
        _: &Arc<Caller>,
    ) -> Option<impl Future<Output = (StatusCode, Vec<u8>)> + use<'a>> {
        let brief = in_brief("POST", "/plain", Some(credentials), body);
        self.heard.lock().push((brief.clone(), None));
        Some(sleep(MOMENT).map(|()| (StatusCode::OK, brief.into())))
    }
}

/// The client's end of a connection that has shown a token, and whose socket holds so many bytes each way.
fn connect(socket_bytes: usize) -> (DuplexStream, Arc<Server<Echo>>) {
    let (server, (client, socket)) =
        (Arc::new(Server::new(Echo::default(), None, 100)), duplex(socket_bytes));
    let (serving, caller) = (server.clone(), server.table.enter(Arc::default()));
    caller.vouch_for(&Owner::new(Breaches::unreported("lender")));
    tokio::spawn(async move { serving.converse(socket, &caller).await });
    (client, server)
}

fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..usual * std::env::var("HTTP2_SEEDS_TIMES").map_or(1, |times| times.parse().unwrap())
}

/// Its values repeat, so that some are in the table, and have every byte that a value may have.
fn request(rng: &mut ChaCha8Rng, body_sizes: &[usize]) -> (Request<()>, Vec<Bytes>) {
    let (method, path) =
        *[("POST", "/plain"), ("POST", "/plain"), ("PUT", "/plain"), ("POST", "/a?b")].choose(rng).unwrap();
    let pieces = Vec::from_iter((0..*[0, 1, 1, 1, 3].choose(rng).unwrap()).map(|_| {
        Bytes::from_iter(
            (b'a'..=b'z').cycle().skip(rng.random_range(0..26)).take(*body_sizes.choose(rng).unwrap()),
        )
    }));
    let mut head = Request::builder().method(method).uri(format!("https://gateway{path}"));
    for _ in 0..rng.random_range(0..6) {
        let value = &mut ChaCha8Rng::seed_from_u64(rng.random_range(0..40));
        let length = *[0, 3, 3, 70, 70, 127, 1500].choose(value).unwrap();
        let value =
            Vec::from_iter((0..length).map(|_| value.random_range(b' '..=255)).filter(|&it| it != 0x7f));
        head = head
            .header(*["authorization", "authorization", "accept", "x-1", "via"].choose(rng).unwrap(), value);
    }
    if rng.random() {
        head = head.header("content-length", pieces.concat().len());
    }
    if rng.random_ratio(1, 5) {
        head = head.header("te", "trailers");
    }
    (head.body(()).unwrap(), pieces)
}

async fn ask(
    client: h2::client::SendRequest<Bytes>,
    (head, pieces): (Request<()>, Vec<Bytes>),
) -> Result<(), h2::Error> {
    let (reply, mut stream) = client.ready().await?.send_request(head.clone(), pieces.is_empty())?;
    for (nth, piece) in (1..).zip(&pieces) {
        stream.send_data(piece.clone(), nth == pieces.len())?;
    }
    let (mut reply, mut stream) = reply.await?.into_parts();
    let mut text = Vec::new();
    while let Some(data) = stream.data().await.transpose()? {
        stream.flow_control().release_capacity(data.len())?;
        text.extend(data);
    }
    let credentials = head.headers().get(AUTHORIZATION).map(|it| it.as_bytes());
    assert!(
        text == in_brief(head.method().as_str(), head.uri().path(), credentials, &pieces.concat()).as_bytes()
    );
    assert!(httpdate::parse_http_date(reply.headers.remove("date").unwrap().to_str().unwrap()).is_ok());
    assert!(reply.headers.remove("content-length").is_none_or(|length| length == text.len().to_string()));
    match reply.headers.remove("content-type") {
        Some(kind) => assert!(kind == "application/json" && reply.headers.is_empty()),
        None => {
            let mut sent = head.headers().clone();
            sent.remove("content-length");
            assert_eq!(reply.headers, sent);
            assert_eq!(stream.trailers().await?.is_some(), sent.contains_key("te"));
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn every_request_gets_its_own_reply_whatever_the_windows_the_tables_and_the_socket() {
    let mut plain = 0;
    for seed in seeds(60) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (socket, server) = connect(*[300, 5000, 1 << 20].choose(rng).unwrap());
        let (client, connection) = h2::client::Builder::new()
            .initial_window_size(*[1000, 65_535, 1 << 24].choose(rng).unwrap())
            .initial_connection_window_size(*[65_535, 1 << 24].choose(rng).unwrap())
            .header_table_size(*[0, 60, 4096, 65_536].choose(rng).unwrap())
            .initial_max_send_streams(100)
            .handshake(socket)
            .await
            .unwrap();
        tokio::spawn(connection);
        let (count, sizes) = *[(600, &[1, 20, 300][..]), (12, &[20, 16_384, 300_000])].choose(rng).unwrap();
        let asked = (0..count).map(|_| tokio::spawn(ask(client.clone(), request(rng, sizes))));
        for outcome in timeout(6000 * MOMENT, futures::future::join_all(asked)).await.expect("none is stuck")
        {
            outcome.unwrap().unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        }
        plain += server.site.heard.lock().iter().filter(|(_, headers)| headers.is_none()).count();
    }
    assert!(plain > 500, "{plain}");
}

/// Each frame as its kind, flags, stream and payload.
fn frames_in(mut bytes: &[u8]) -> Vec<(u8, u8, u32, Vec<u8>)> {
    Vec::from_iter(std::iter::from_fn(|| {
        let &[l0, l1, l2, kind, flags, ref stream @ ..] =
            bytes.split_off(..PREFIX_BYTES)?.first_chunk::<PREFIX_BYTES>()?;
        let payload = bytes.split_off(..u32::from_be_bytes([0, l0, l1, l2]) as usize)?;
        Some((kind, flags, u32::from_be_bytes(*stream), payload.into()))
    }))
}

fn framed(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    put(&mut bytes, kind, flags, stream, payload);
    bytes
}

/// All that has come once nothing more does.
async fn all_sent_to(socket: &mut DuplexStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    timeout(10 * MOMENT, socket.read_to_end(&mut bytes)).await.ok();
    bytes
}

/// What `h2`'s client sends for a few requests, with some frames cut up, padded, repeated, left out or damaged.
async fn damaged_frames(rng: &mut ChaCha8Rng) -> Vec<Vec<u8>> {
    let (socket, mut recorder) = duplex(1 << 20);
    let (client, connection) = h2::client::handshake(socket).await.unwrap();
    let connection = tokio::spawn(connection);
    for _ in 0..rng.random_range(1..5) {
        tokio::spawn(ask(client.clone(), request(rng, &[0, 2, 20])));
    }
    let recorded = all_sent_to(&mut recorder).await;
    connection.abort();
    let mut frames = Vec::new();
    for (mut kind, mut flags, mut stream, mut payload) in frames_in(&recorded[PREFACE.len()..]) {
        let at = rng.random_range(0..payload.len().max(1));
        match rng.random_range(0..40) {
            0 => kind = rng.random_range(0..11),
            1 => flags ^= 1 << rng.random_range(0..6),
            2 => stream = rng.random_range(0..9),
            3 => payload.truncate(at),
            4..=6 if !payload.is_empty() => payload[at] ^= 1 << rng.random_range(0..8),
            7 => payload.insert(at, rng.random()),
            8 => continue,
            9 => frames.push(framed(kind, flags, stream, &payload)),
            10 => frames.push(framed(
                rng.random_range(0..11),
                0,
                stream,
                &[0, 0, 0, 3, 0][..rng.random_range(4..6)],
            )),
            11..=13 if kind <= HEADERS => {
                (flags, payload) = (flags | PADDED, [&[2], &payload[..], &[0, 0]].concat())
            }
            14..=16 if kind == HEADERS => {
                frames.push(framed(kind, flags & END_STREAM, stream, &Vec::from_iter(payload.drain(..at))));
                (kind, flags) = (CONTINUATION, END_HEADERS);
            }
            _ => {}
        }
        frames.push(framed(kind, flags, stream, &payload));
    }
    frames
}

#[tokio::test(start_paused = true)]
async fn a_request_among_damaged_frames_is_taken_only_if_h2_takes_it_and_reads_it_alike() {
    let mut taken = 0;
    for seed in seeds(5000) {
        let frames = damaged_frames(&mut ChaCha8Rng::seed_from_u64(seed)).await;
        let ((mut to_theirs, socket), theirs) = (duplex(1 << 20), Arc::new(Echo::default()));
        let site = theirs.clone();
        let service = hyper::service::service_fn(move |request: Request<_>| {
            let site = site.clone();
            async move { Ok::<_, Infallible>(site.reply(request.map(Body::new)).await) }
        });
        let http = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
        let serving = tokio::spawn(http.serve_connection(TokioIo::new(socket), service));
        to_theirs.write_all(PREFACE).await.unwrap();
        // `h2` hangs up over some requests that ours only resets. After that, only the stream at fault can be compared.
        let (mut compared, mut at_fault) = (Vec::from(PREFACE), None);
        for frame in &frames {
            let stream = frames_in(frame)[0].2;
            if at_fault.is_none_or(|it| it == stream) {
                compared.extend(frame);
            }
            to_theirs.write_all(frame).await.ok();
            sleep(MOMENT / 10).await;
            at_fault = at_fault.or(serving.is_finished().then_some(stream));
        }
        let (mut to_ours, ours) = connect(1 << 20);
        to_ours.write_all(&compared).await.unwrap();
        sleep(MOMENT).await;
        let theirs = theirs.heard.lock();
        for (brief, headers) in &*ours.site.heard.lock() {
            let is_alike = |other: &(_, _)| other.0 == *brief && (headers.is_none() || other.1 == *headers);
            assert!(theirs.iter().any(is_alike), "seed {seed}: {brief:.60}");
            taken += 1;
        }
    }
    assert!(taken > 5000, "{taken}");
}

/// From appendix C.4.1 of RFC 7541.
#[test]
fn a_coded_string_may_be_padded_only_with_a_few_ones() {
    let decoded = |coded: &[u8]| {
        let mut text = Vec::new();
        huffman::decode(coded, &mut text).map(|()| text)
    };
    let coded = b"\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff";
    assert_eq!(decoded(coded).unwrap(), b"www.example.com");
    assert_eq!(decoded(b"").unwrap(), b"");
    for padded_wrongly in [&[coded, &b"\xff"[..]].concat()[..], b"\x18", b"\xff", b"\xff\xff\xff\xff"] {
        assert_eq!(decoded(padded_wrongly), None);
    }
}
