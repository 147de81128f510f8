//! Each test sends equal bytes, cut in equal places, to a listener with the plain path and to one without.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use axum::{
    body::{Body, to_bytes},
    response::{IntoResponse, Response},
};
use http::{Request, header};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use tokio::{
    io::duplex,
    time::{sleep, timeout},
};

use super::*;

const MOMENT: Duration = Duration::from_millis(10);
const BAD_REQUEST: &str = "HTTP/1.1 400 Bad Request\r\nconnection: close\r\ncontent-length: 0\r\ndate:\r\n";
const REQUEST: &[u8] = b"POST /v1/score HTTP/1.1\r\nauthorization: Bearer t\r\ncontent-length: 2\r\n\r\n{}";

/// Repeats all that it was told, so that any difference in how a request was read shows in the reply.
#[derive(Default)]
struct Echo<const HAS_PLAIN_PATH: bool> {
    plain_requests: AtomicUsize,
}

async fn echo(told: String) -> (StatusCode, Vec<u8>) {
    sleep(MOMENT / 10).await;
    (if told.len().is_multiple_of(5) { StatusCode::NOT_FOUND } else { StatusCode::OK }, told.into())
}

impl<const HAS_PLAIN_PATH: bool> Site for Echo<HAS_PLAIN_PATH> {
    const PLAIN_PATH: Option<&str> = if HAS_PLAIN_PATH { Some("/v1/score") } else { None };

    async fn respond(&self, request: Request<Body>, _: &Arc<Caller>) -> Response {
        let (head, body) = request.into_parts();
        let body = to_bytes(body, usize::MAX).await.ok();
        let credentials =
            Vec::from_iter(head.headers.get_all(header::AUTHORIZATION).iter().map(|it| it.as_bytes()));
        let (status, json) =
            echo(format!("{} {} {credentials:?} {:?}", head.method, head.uri, body.as_deref())).await;
        (status, [(header::CONTENT_TYPE, "application/json")], json).into_response()
    }

    fn respond_plainly<'a>(
        &'a self,
        credentials: &[u8],
        _: bool,
        body: &[u8],
        _: &Arc<Caller>,
    ) -> Option<impl Future<Output = (StatusCode, Vec<u8>)> + use<'a, HAS_PLAIN_PATH>> {
        self.plain_requests.fetch_add(1, Relaxed);
        (body != b"unfit").then(|| echo(format!("POST /v1/score {:?} {:?}", [credentials], Some(body))))
    }
}

const FIRST_LINES: [&str; 9] = [
    "POST /v1/score HTTP/1.0",
    "POST /v1/score?a HTTP/1.1",
    "POST /v1/score/batch HTTP/1.1",
    "POST http://gateway/v1/score HTTP/1.1",
    "POST  /v1/score HTTP/1.1",
    "post /v1/score HTTP/1.1",
    "HEAD /v1/score HTTP/1.1",
    "\r\nPOST /v1/score HTTP/1.1",
    "PRI * HTTP/2.0\r\n\r\nSM\r\n",
];
const HEADERS: [&str; 22] = [
    "Content-Length: 2",
    "content-length: +2",
    "content-length: 2, 2",
    "content-length : 2",
    "content-length: 00002",
    "content-length:",
    "content-length: 18446744073709551618",
    "Transfer-Encoding: chunked",
    "transfer-encoding: gzip",
    "transfer-encoding\t: chunked",
    "a: b\n transfer-encoding: chunked",
    "a: b\rtransfer-encoding: chunked",
    "a: b\ntransfer-encoding: chunked",
    "Connection: close",
    "connection: Keep-Alive",
    "connection: keep-alive, close",
    "Expect: 100-continue",
    "Upgrade: h2c",
    "TE: trailers",
    "Authorization: Bearer u",
    "Host: another",
    "host: \u{e9} \t",
];
const BODIES: [&[u8]; 6] =
    [b"{}", b"{\"customer_id\": \"42\"}", b"", b"unfit", b"2\r\n{}\r\n0\r\n\r\n", REQUEST];

fn request(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let body = BODIES.choose(rng).unwrap();
    let mut lines = vec![
        "Host: gateway".to_owned(),
        "Authorization: \tBearer t ".into(),
        format!("Content-Length: {}", body.len()),
    ];
    lines.retain(|_| rng.random_ratio(29, 30));
    while rng.random_ratio(1, 4) {
        lines.push(HEADERS.choose(rng).unwrap().to_string());
    }
    match rng.random_range(0..60) {
        0 => lines.push(format!("long: {}", "x".repeat(rng.random_range(MAX_BYTES - 200..MAX_BYTES)))),
        1 => lines.resize(rng.random_range(MAX_HEADERS - 1..MAX_HEADERS + 2), "a: b".into()),
        _ => {}
    }
    lines.shuffle(rng);
    let first =
        if rng.random_ratio(1, 8) { FIRST_LINES.choose(rng).unwrap() } else { "POST /v1/score HTTP/1.1" };
    let mut bytes = [format!("{first}\r\n{}\r\n\r\n", lines.join("\r\n")).as_bytes(), body].concat();
    while rng.random_ratio(1, 5) {
        let at = rng.random_range(0..bytes.len());
        match rng.random_range(0..3) {
            0 => bytes[at] = rng.random(),
            1 => bytes.insert(at, *b"\r\n\t\0 :0".choose(rng).unwrap()),
            _ => _ = bytes.remove(at),
        }
    }
    bytes
}

/// All that comes back but for the dates, and whether the connection was then closed.
async fn converse(server: &Server<impl Site>, pieces: &[(Vec<u8>, Duration)]) -> (String, bool) {
    let ((mut client, socket), caller) = (duplex(1 << 20), server.table.enter(Arc::default()));
    let mut heard = Vec::new();
    let talk = async {
        for (piece, pause) in pieces {
            client.write_all(piece).await.ok();
            sleep(*pause).await;
        }
        let is_closed = timeout(100 * MOMENT, client.read_to_end(&mut heard)).await.is_ok();
        caller.dismiss();
        is_closed
    };
    let (_, is_closed) =
        tokio::join!(caller.dismissed.run_until_raised(server.converse(socket, &caller)), talk);
    server.table.leave(&caller);
    let heard = String::from_utf8_lossy(&heard);
    let undated =
        heard.split_inclusive('\n').map(|line| if line.ends_with(" GMT\r\n") { &line[..5] } else { line });
    (undated.collect(), is_closed)
}

/// `PLAIN_PATH_SEEDS` asks for a longer run.
#[tokio::test(start_paused = true)]
async fn the_plain_path_replies_byte_for_byte_as_hyper_does() {
    let seeds = std::env::var("PLAIN_PATH_SEEDS").map_or(10_000, |seeds| seeds.parse().unwrap());
    let (plain, hyper) =
        (Server::new(Echo::<true>::default(), None, 100), Server::new(Echo::<false>::default(), None, 100));
    for seed in 0..seeds {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut bytes = Vec::from_iter((0..rng.random_range(1..5)).flat_map(|_| request(rng)));
        let mut pieces = Vec::new();
        while !bytes.is_empty() {
            let length = rng.random_range(1..2 * bytes.len() + 1).min(bytes.len());
            pieces.push((
                bytes.drain(..length).collect(),
                *[MOMENT, MOMENT, 2 * BODY_WAIT].choose(rng).unwrap(),
            ));
        }
        // hyper looks at an unfinished head again only when a blank line comes, so after a handover it may refuse one sooner.
        pieces.push((b"\r\n\r\n".into(), MOMENT));
        let shown =
            || Vec::from_iter(pieces.iter().map(|(piece, _): &(Vec<u8>, _)| String::from_utf8_lossy(piece)));
        let [mut ours, mut theirs] = [converse(&plain, &pieces).await, converse(&hyper, &pieces).await];
        // hyper hangs up on a misplaced preface of HTTP/2. It first says 400 only if a read has cut the preface in two.
        if shown().concat().contains("PRI * HTTP/2.0") {
            for (heard, _) in [&mut ours, &mut theirs] {
                heard.truncate(heard.trim_end_matches(BAD_REQUEST).len());
            }
        }
        assert_eq!(ours, theirs, "seed {seed}: {:?}", shown());
    }
    assert!(plain.site.plain_requests.load(Relaxed) as u64 > seeds / 2);
}

#[tokio::test(start_paused = true)]
async fn a_listener_that_stops_answers_the_request_under_way_and_closes_an_idle_connection() {
    let server = Server::new(Echo::<true>::default(), None, 100);
    for (sent, pause) in
        [(REQUEST.len(), Duration::ZERO), (REQUEST.len(), MOMENT), (REQUEST.len() - 1, MOMENT)]
    {
        let ((mut client, socket), caller) = (duplex(1 << 10), server.table.enter(Arc::default()));
        client.write_all(&REQUEST[..sent]).await.unwrap();
        let mut heard = String::new();
        let talk = async {
            sleep(pause).await;
            server.table.drain();
            sleep(2 * BODY_WAIT).await;
            client.write_all(&REQUEST[sent..]).await.ok();
            client.read_to_string(&mut heard).await.unwrap();
        };
        timeout(100 * MOMENT, async { tokio::join!(server.converse(socket, &caller), talk) }).await.unwrap();
        assert!(heard.ends_with("Some([123, 125])"), "{heard}");
    }
}

/// Only a body that comes whole with its head is offered to the site. The listener stops while all are under way.
#[tokio::test(start_paused = true)]
async fn over_http2_a_request_gets_the_same_reply_however_its_body_is_cut() {
    let server = Server::new(Echo::<true>::default(), None, 100);
    let ((client, socket), caller) = (duplex(1 << 20), server.table.enter(Arc::default()));
    caller.vouch_for(&crate::net::Owner::new(crate::quota::Breaches::unreported("lender")));
    let beyond_the_windows = "x".repeat(300_000);
    let bodies: [&[&str]; 6] = [&["{}"], &["unfit"], &[""], &["{", "}"], &["{}", ""], &[&beyond_the_windows]];
    let talk = async {
        let (mut client, connection) = h2::client::handshake(client).await.unwrap();
        tokio::spawn(connection);
        let mut begin = || {
            let head = Request::post("http://gateway/v1/score").header(header::AUTHORIZATION, "t");
            client.send_request(head.body(()).unwrap(), false).unwrap()
        };
        let mut replies = Vec::from(bodies.map(|pieces| {
            let (reply, mut stream) = begin();
            for (nth, &piece) in (1..).zip(pieces) {
                stream.send_data(piece.to_owned().into(), nth == pieces.len()).unwrap();
            }
            (pieces.concat(), reply)
        }));
        let (reply, mut late) = begin();
        replies.push(("late".into(), reply));
        sleep(MOMENT / 10).await;
        server.table.drain();
        sleep(MOMENT).await;
        late.send_data("late".into(), true).unwrap();

        for (body, reply) in replies {
            let (head, mut stream) = reply.await.unwrap().into_parts();
            let mut heard = String::new();
            while let Some(data) = stream.data().await.transpose().unwrap() {
                stream.flow_control().release_capacity(data.len()).unwrap();
                heard += str::from_utf8(&data).unwrap();
            }
            assert!(heard.ends_with(&format!("/v1/score [[116]] Some({:?})", body.as_bytes())), "{body:.9}");
            assert_eq!(head.status, echo(heard.clone()).await.0);
            assert_eq!(head.headers[header::CONTENT_LENGTH], heard.len().to_string());
            assert_eq!(Vec::from_iter(head.headers.keys()), ["content-type", "date", "content-length"]);
        }
        client
    };
    timeout(6000 * MOMENT, async { tokio::join!(server.converse(socket, &caller), talk) }).await.unwrap();
    assert_eq!(server.site.plain_requests.load(Relaxed), 3);
}
