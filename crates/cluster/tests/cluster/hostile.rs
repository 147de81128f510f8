//! Peers that hold true keys, and misbehave below gRPC, where no peer that speaks through tonic can.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use axum::{Router, routing::get};
use charter::Role;
use cluster::{
    identity::{Identity, Peer},
    net::{self, Channel},
    quota::{Resource, Spender},
    wire::{ChangesRequest, ChangesWanted, PresenceRequest, embedder_client::EmbedderClient},
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_util::sync::CancellationToken;
use tonic::{Code, service::Routes};

use crate::consortium::*;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GO_AWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const END_STREAM: u8 = 1;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const OK: [(&str, &str); 2] = [(":status", "200"), ("content-type", "application/grpc")];

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

fn headers(flags: u8, stream: u32, fields: &[(&str, &str)]) -> Vec<u8> {
    let literal = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
    let block = fields.iter().flat_map(|(name, value)| [vec![0], literal(name), literal(value)].concat());
    frame(HEADERS, END_HEADERS | flags, stream, &Vec::from_iter(block))
}

/// Lets the peer send this many bytes in each stream.
fn settings(window: u32) -> Vec<u8> {
    let settings = frame(SETTINGS, 0, 0, &[&[0, 4][..], &window.to_be_bytes()].concat());
    [settings, frame(WINDOW_UPDATE, 0, 0, &(1u32 << 30).to_be_bytes())].concat()
}

fn empty_reply(stream: u32, trailers: &[(&str, &str)]) -> Vec<u8> {
    [headers(0, stream, &OK), frame(DATA, 0, stream, &[0; 5]), headers(END_STREAM, stream, trailers)].concat()
}

fn success(stream: u32) -> Vec<u8> {
    empty_reply(stream, &[("grpc-status", "0")])
}

/// Keeps the connection alive until the next frame of headers, and returns that frame's stream.
async fn next_headers(line: &mut (impl AsyncRead + AsyncWriteExt + Unpin)) -> io::Result<u32> {
    loop {
        let (length_and_kind, flags, stream) =
            (line.read_u32().await?, line.read_u8().await?, line.read_u32().await?);
        let mut payload = vec![0; length_and_kind as usize >> 8];
        line.read_exact(&mut payload).await?;
        match length_and_kind as u8 {
            HEADERS => return Ok(stream),
            SETTINGS if flags != ACK => line.write_all(&frame(SETTINGS, ACK, 0, &[])).await?,
            PING if flags != ACK => line.write_all(&frame(PING, ACK, 0, &payload)).await?,
            _ => {}
        }
    }
}

/// The telecom's embedder, and a gateway that calls it.
struct Hostile {
    gateway: Identity,
    node: Node,
    open_connections: Arc<AtomicUsize>,
}

impl Hostile {
    /// It answers each call as soon as that begins, and never makes room for more than `window` bytes of it.
    fn start(window: u32, answer: fn(u32) -> Vec<u8>) -> Self {
        let (consortium, open_connections) = (Consortium::new(), Arc::new(AtomicUsize::new(0)));
        let acceptor = TlsAcceptor::from(Arc::new(consortium.identity(EMBEDDER).server_tls().unwrap()));
        let converse = async move |acceptor: TlsAcceptor, socket: TcpStream| -> io::Result<()> {
            socket.set_nodelay(true)?;
            let mut line = acceptor.accept(socket).await?;
            line.write_all(&settings(window)).await?;
            line.read_exact(&mut [0; PREFACE.len()]).await?;
            loop {
                let stream = next_headers(&mut line).await?;
                line.write_all(&answer(stream)).await?;
            }
        };
        let open = open_connections.clone();
        let node = Node::spawn(listen_anywhere().0, |listener, _| async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (open, acceptor) = (open.clone(), acceptor.clone());
                open.fetch_add(1, SeqCst);
                tokio::spawn(async move {
                    converse(acceptor, socket).await.ok();
                    open.fetch_sub(1, SeqCst);
                });
            }
        });
        Self { gateway: consortium.identity(GATEWAY), node, open_connections }
    }

    fn client(&self) -> EmbedderClient<Channel> {
        EmbedderClient::new(self.node.channel(&self.gateway, EMBEDDER))
    }

    /// How many of these calls are begun before the telecom is named for `resource`, if that is at most `most`.
    async fn calls_until_named(
        &self,
        resource: Resource,
        most: usize,
        call: impl AsyncFn(),
    ) -> Option<usize> {
        for calls in 1..=most {
            tokio::select! {
                () = call() => {}
                () = until(|| is_named(&self.gateway, resource)) => {}
            }
            if is_named(&self.gateway, resource) {
                return Some(calls);
            }
        }
        None
    }
}

fn is_named(victim: &Identity, resource: Resource) -> bool {
    let breaches = victim.accounts().breaches();
    breaches.iter().any(|it| it.resource == resource && it.spender == Spender::Member("telecom".into()))
}

async fn until(holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(Duration::from_secs(30), wait).await.expect("it never came to hold");
}

#[tokio::test]
async fn details_that_are_not_base64_fail_the_call_and_panic_nobody() {
    const FAILURE: [(&str, &str); 3] =
        [("grpc-status", "14"), ("grpc-status-details-bin", "!!!"), ("grpc-status-details-bin", "?")];
    let in_the_head = |stream| headers(END_STREAM, stream, &[&OK[..], &FAILURE].concat());
    for answer in [in_the_head, |stream| empty_reply(stream, &FAILURE)] {
        let status =
            Hostile::start(65_535, answer).client().ping(PresenceRequest::default()).await.unwrap_err();
        assert_eq!(status.code(), Code::Unavailable);
    }
}

#[tokio::test]
async fn a_member_that_sends_interim_heads_is_hung_up_on() {
    let answer = |stream| [headers(0, stream, &[(":status", "103")]).repeat(2000), success(stream)].concat();
    let hostile = Hostile::start(65_535, answer);
    let mut client = hostile.client();
    assert!(client.ping(PresenceRequest::default()).await.is_err());
    until(|| hostile.open_connections.load(SeqCst) == 0).await;
}

#[tokio::test]
async fn a_malformed_head_for_a_call_that_was_never_made_buys_no_interim_heads() {
    // HTTP/2 only resets the stream of a malformed head, even if that was never opened.
    let answer = |stream: u32| {
        let buy = |at: u32| headers(0, stream + 2048 * at, &[(":status", "200"), ("connection", "close")]);
        let spend = headers(0, stream, &[(":status", "103")]).repeat(1000);
        [(1..=8).flat_map(|at| [buy(at), spend.clone()].concat()).collect(), success(stream)].concat()
    };
    let hostile = Hostile::start(65_535, answer);
    let mut client = hostile.client();
    assert!(client.ping(PresenceRequest::default()).await.is_err());
    until(|| hostile.open_connections.load(SeqCst) == 0).await;
}

#[tokio::test]
async fn a_dropped_channel_closes_though_its_requests_were_never_read() {
    for window in [0, 1] {
        let hostile = Hostile::start(window, success);
        let mut client = hostile.client();
        for _ in 0..10 {
            client.ping(PresenceRequest::default()).await.unwrap();
        }
        assert_eq!(hostile.open_connections.load(SeqCst), 1);
        drop(client);
        until(|| hostile.open_connections.load(SeqCst) == 0).await;
    }
}

#[tokio::test]
async fn a_member_that_answers_without_reading_is_named_and_sent_no_more() {
    for (window, is_named) in [(0, true), (1, true), (65_535, false)] {
        let hostile = Hostile::start(window, success);
        let client = hostile.client();
        let ping = async || drop(client.clone().ping(PresenceRequest::default()).await.unwrap());
        assert_eq!(hostile.calls_until_named(Resource::UnreadCalls, 300, ping).await.is_some(), is_named);
        if is_named {
            assert!(timeout(Duration::from_millis(100), ping()).await.is_err());
        }
    }
}

#[tokio::test]
async fn a_member_that_lets_no_call_begin_is_named_though_each_is_given_up() {
    let allow_no_streams = |stream| [frame(SETTINGS, 0, 0, &[0, 3, 0, 0, 0, 0]), success(stream)].concat();
    let hostile = Hostile::start(65_535, allow_no_streams);
    let client = hostile.client();
    client.clone().ping(PresenceRequest::default()).await.unwrap();
    let give_up = async || {
        timeout(Duration::from_millis(1), client.clone().ping(PresenceRequest::default())).await.ok();
    };
    assert!(hostile.calls_until_named(Resource::UnreadCalls, 300, give_up).await.is_some());
}

#[tokio::test]
async fn a_member_is_not_named_for_calls_that_wait_for_a_connection() {
    for are_given_up in [true, false] {
        // A node that is starting has its port before it accepts connections.
        let (gateway, (_listener, address)) = (Consortium::new().identity(GATEWAY), listen_anywhere());
        let client = EmbedderClient::new(net::channel(&gateway, &address.to_string(), EMBEDDER).unwrap());
        let mut waiting = Vec::new();
        for _ in 0..300 {
            let mut client = client.clone();
            let mut call = Box::pin(async move { client.ping(PresenceRequest::default()).await });
            assert!(futures::poll!(&mut call).is_pending());
            tokio::task::yield_now().await;
            waiting.extend((!are_given_up).then_some(call));
        }
        assert!(!is_named(&gateway, Resource::UnreadCalls), "given up: {are_given_up}");
    }
}

#[tokio::test]
async fn large_requests_that_are_never_read_count_by_their_size() {
    let hostile = Hostile::start(1, success);
    let wanted = ChangesWanted { roster_changes: vec![0; 15 << 20].into(), ..Default::default() };
    let (client, request) =
        (hostile.client(), ChangesRequest { versions: vec![wanted], ..Default::default() });
    let ask = async || drop(client.clone().changes(request.clone()).await.unwrap());
    assert!(hostile.calls_until_named(Resource::UnreadCalls, 12, ask).await.is_some_and(|calls| calls > 8));
}

#[tokio::test]
async fn a_member_cannot_keep_a_connection_open_for_each_call() {
    // A connection's first call may leave before the settings have arrived.
    let send_away = |stream: u32| match stream {
        1 => success(stream),
        _ => [frame(GO_AWAY, 0, 0, &[stream.to_be_bytes(), [0; 4]].concat()), success(stream)].concat(),
    };
    let hostile = Hostile::start(1, send_away);
    let client = hostile.client();
    let ping = async || drop(client.clone().ping(PresenceRequest::default()).await);
    assert!(hostile.calls_until_named(Resource::Connections, 100, ping).await.is_some());
    until(|| hostile.open_connections.load(SeqCst) <= 4).await;
}

#[tokio::test]
async fn a_reply_that_is_never_read_stays_a_call_in_flight() {
    let consortium = Consortium::new();
    let (victim, caller) =
        (consortium.identity(Peer { role: Role::Coordinator, ..GATEWAY }), consortium.identity(EMBEDDER));
    let ((listener, address), serving) = (listen_anywhere(), victim.clone());
    let routes = Routes::from(Router::new().route("/", get("more than one byte")));
    tokio::spawn(
        async move { net::serve(listener, &serving, |_| true, routes, CancellationToken::new()).await },
    );

    // Each connection stays within its own limit, so only the member's account can notice.
    let (connector, mut lines) = (TlsConnector::from(Arc::new(caller.client_tls(BANK).unwrap())), Vec::new());
    for _ in 0..3 {
        let socket = TcpStream::connect(address).await.unwrap();
        let mut line = connector.connect("coordinator.tribunal".try_into().unwrap(), socket).await.unwrap();
        line.write_all(&[PREFACE, &settings(1)].concat()).await.unwrap();
        for stream in (1..200).step_by(2) {
            let get = [(":method", "GET"), (":scheme", "http"), (":authority", "a"), (":path", "/")];
            line.write_all(&headers(END_STREAM, stream, &get)).await.unwrap();
            next_headers(&mut line).await.unwrap();
        }
        lines.push(line);
    }
    assert!(is_named(&victim, Resource::CallsInFlight));
}
