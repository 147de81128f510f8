//! What a client can make a connection hold or do. Each limit is met from both sides.

use super::{
    super::{
        connection::{MAX_CANCELS, MAX_EMPTY_FRAMES, MAX_FAULTS},
        inbox::WINDOW_BYTES,
        slots::MAX_STREAMS,
    },
    *,
};

struct Client {
    socket: DuplexStream,
    server: Arc<Server<Echo>>,
    opened: u32,
}

#[derive(Debug, Default, PartialEq)]
struct Heard {
    /// The streams whose replies are complete.
    answered: Vec<u32>,
    resets: Vec<(u32, u8)>,
    farewell: Option<u8>,
}

const CALM_DOWN: Option<u8> = Some(Reason::EnhanceYourCalm as u8);

/// With no compression.
fn block(path: &str, fields: &[(&str, &str)]) -> Vec<u8> {
    let pseudo = [(":method", "POST"), (":scheme", "http"), (":path", path)];
    let text = |text: &str| match text.len() {
        short @ ..127 => [&[short as u8], text.as_bytes()].concat(),
        long => [&[127, (long - 127) as u8 | 128, ((long - 127) >> 7) as u8], text.as_bytes()].concat(),
    };
    pseudo
        .iter()
        .chain(fields)
        .flat_map(|(name, value)| [vec![0], text(name), text(value)].concat())
        .collect()
}

impl Client {
    async fn new() -> Self {
        let (socket, server) = connect(1 << 20);
        let mut client = Self { socket, server, opened: 0 };
        client.send([PREFACE.into(), framed(SETTINGS, 0, 0, &[])]).await;
        client
    }

    fn stream(&self) -> u32 {
        2 * self.opened - 1
    }

    fn open(&mut self, block: &[u8], ends_stream: bool) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.opened += 1;
        put_head(&mut bytes, self.stream(), block, ends_stream);
        bytes
    }

    fn open_many(&mut self, count: usize, path: &str) -> Vec<Vec<u8>> {
        Vec::from_iter((0..count).map(|_| self.open(&block(path, &[]), true)))
    }

    async fn send(&mut self, frames: impl IntoIterator<Item = Vec<u8>>) -> Heard {
        self.socket.write_all(&Vec::from_iter(frames).concat()).await.unwrap();
        let mut heard = Heard::default();
        for (kind, flags, stream, payload) in frames_in(&all_sent_to(&mut self.socket).await) {
            match kind {
                DATA | HEADERS if flags & END_STREAM != 0 => heard.answered.push(stream),
                RESET => heard.resets.push((stream, payload[3])),
                GO_AWAY => heard.farewell = Some(payload[7]),
                _ => {}
            }
        }
        heard
    }

    fn waiting(&self) -> usize {
        Arc::strong_count(&self.server.site.waiting) - 1
    }
}

fn cancel(stream: u32) -> Vec<u8> {
    framed(RESET, 0, stream, &[0, 0, 0, 8])
}

#[tokio::test(start_paused = true)]
async fn a_stream_too_many_is_refused_and_a_cancelled_or_abandoned_request_is_dropped() {
    let mut client = Client::new().await;
    let frames = client.open_many(MAX_STREAMS + 1, "/wait");
    assert_eq!(client.send(frames).await.resets, [(client.stream(), Reason::RefusedStream as u8)]);
    assert_eq!(client.waiting(), MAX_STREAMS);
    let frames = [cancel(3), client.open(&block("/", &[]), true)];
    assert_eq!(client.send(frames).await.answered, [client.stream()]);
    assert_eq!(client.waiting(), MAX_STREAMS - 1);
    client.socket.shutdown().await.unwrap();
    sleep(MOMENT).await;
    assert_eq!(client.waiting(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_cancelled_at_once_still_meets_the_site_and_a_run_of_them_ends_the_connection() {
    let mut client = Client::new().await;
    for (count, farewell) in [(MAX_CANCELS, None), (MAX_CANCELS, None), (MAX_CANCELS + 1, CALM_DOWN)] {
        let frames = (0..count)
            .flat_map(|nth| [client.open(&block("/wait", &[]), nth % 2 == 0), cancel(client.stream())]);
        let frames = Vec::from_iter(frames);
        assert_eq!(client.send(frames).await, Heard { farewell, ..Heard::default() });
        assert_eq!((std::mem::take(&mut *client.server.site.begun.lock()), client.waiting()), (count, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_malformed_request_costs_only_its_stream_until_there_have_been_too_many() {
    let mut client = Client::new().await;
    let flaws: [&[(&str, &str)]; 13] = [
        &[("Upper", "a")],
        &[("a:b", "a")],
        &[("", "a")],
        &[("a", "b\nauthorization:c")],
        &[("connection", "close")],
        &[("transfer-encoding", "chunked")],
        &[("te", "gzip")],
        &[(":path", "/plain")],
        &[(":status", "200")],
        &[(":authority", "a b")],
        &[("content-length", "+2")],
        &[("content-length", "1")],
        &[("content-length", "3")],
    ];
    let flaws = flaws
        .into_iter()
        .chain([&[("a", "b"), (":authority", "c")][..], &[("content-length", "3"), ("content-length", "2")]]);
    for (nth, flaw) in flaws.cycle().take(MAX_FAULTS + 1).enumerate() {
        let head = client.open(&block("/plain", &[flaw, &[("authorization", "t")]].concat()), false);
        let heard = client.send([head, framed(DATA, END_STREAM, client.stream(), b"{}")]).await;
        let farewell = CALM_DOWN.filter(|_| nth == MAX_FAULTS);
        assert_eq!(
            heard,
            Heard { answered: vec![], resets: vec![(client.stream(), 1)], farewell },
            "{flaw:?}"
        );
    }
    assert!(client.server.site.heard.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_large_head_is_refused_and_one_that_swells_or_never_ends_costs_the_connection() {
    let (mut client, long) = (Client::new().await, "x".repeat(4000));
    for (count, begun) in [(5, 0), (4, 1)] {
        let head = client.open(&block("/", &vec![("a", &*long); count]), true);
        assert_eq!(client.send([head]).await.answered, [client.stream()]);
        assert_eq!(*client.server.site.begun.lock(), begun);
    }
    let (usual, mut swelling) = (block("/", &[]).len(), block("/", &[("a", &long)]));
    // The field is kept in the table, and then named sixteen times in a byte each.
    swelling[usual] = 0x40;
    swelling.extend([0x80 | 62; 16]);
    let head = client.open(&swelling, true);
    assert_eq!(client.send([head]).await.farewell, CALM_DOWN);

    for (count, piece) in [(6, &[][..]), (3, &[0; MAX_PAYLOAD_BYTES])] {
        let mut client = Client::new().await;
        let frames = [framed(HEADERS, 0, 1, &[])]
            .into_iter()
            .chain(vec![framed(CONTINUATION, 0, 1, piece); count - 1]);
        assert_eq!(client.send(frames).await.farewell, None);
        assert_eq!(client.send([framed(CONTINUATION, 0, 1, piece)]).await.farewell, CALM_DOWN);
    }
}

#[tokio::test(start_paused = true)]
async fn unread_bodies_fill_one_window_which_their_streams_end_frees() {
    let mut client = Client::new().await;
    let half = |stream| {
        vec![framed(DATA, 0, stream, &[0; MAX_PAYLOAD_BYTES]); WINDOW_BYTES / 2 / MAX_PAYLOAD_BYTES].concat()
    };
    for path in ["/refuse", "/refuse", "/refuse"] {
        let frames = [client.open(&block(path, &[]), false), half(client.stream())];
        let stream = client.stream();
        assert_eq!(
            client.send(frames).await,
            Heard { answered: vec![stream], resets: vec![(stream, 0)], farewell: None }
        );
    }

    let mut client = Client::new().await;
    let mut open = || [client.open(&block("/wait", &[]), false), half(client.stream())].concat();
    let frames = [open(), open(), cancel(1), open()];
    assert_eq!(client.send(frames).await, Heard::default());
    assert_eq!(client.send([framed(DATA, 0, 5, b"x")]).await.farewell, Some(Reason::FlowControl as u8));
}

#[tokio::test(start_paused = true)]
async fn empty_frames_end_the_connection_unless_each_follows_some_data() {
    let mut client = Client::new().await;
    let (head, empty) = (client.open(&block("/", &[]), false), framed(DATA, 0, 1, b""));
    let pairs = [framed(DATA, 0, 1, b"x"), empty.clone()].concat().repeat(1000);
    assert_eq!(client.send([head, pairs, empty.repeat(MAX_EMPTY_FRAMES)]).await, Heard::default());
    assert_eq!(client.send([empty]).await.farewell, CALM_DOWN);
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_the_client_has_no_room_for_keeps_its_stream() {
    let mut client = Client::new().await;
    let window = |bytes| framed(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, bytes]);
    let frames = client.open_many(MAX_STREAMS, "/");
    assert_eq!(client.send([window(0), frames.concat()]).await, Heard::default());
    let frames = [client.open(&block("/", &[]), true), framed(WINDOW_UPDATE, 0, 7, &[0, 0, 1, 0])];
    let resets = vec![(client.stream(), Reason::RefusedStream as u8)];
    assert_eq!(client.send(frames).await, Heard { answered: vec![7], resets, farewell: None });
    assert_eq!(client.send([window(200)]).await.answered.len(), MAX_STREAMS - 1);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_reads_nothing_is_read_no_further_until_it_does() {
    let (mut socket, _server) = connect(1000);
    socket.write_all(&[PREFACE, &framed(SETTINGS, 0, 0, &[])].concat()).await.unwrap();
    let (ping, mut sent) = (framed(PING, 0, 0, b"12345678"), 0);
    while timeout(MOMENT, socket.write_all(&ping)).await.is_ok() {
        sent += 1;
        assert!(sent * ping.len() < MAX_UNSENT_BYTES + 2 * INPUT_BYTES);
    }
    let pongs = frames_in(&all_sent_to(&mut socket).await).into_iter().filter(|frame| frame.0 == PING);
    assert_eq!(pongs.count(), sent);
}

#[tokio::test(start_paused = true)]
async fn a_long_reply_does_not_hold_up_a_short_one() {
    let mut client = Client::new().await;
    let body = framed(DATA, 0, 1, &[0; MAX_PAYLOAD_BYTES]).repeat(8);
    let frames = [
        framed(SETTINGS, 0, 0, &[0, 4, 1, 0, 0, 0]),
        client.open(&block("/", &[]), false),
        body,
        framed(DATA, END_STREAM, 1, b""),
    ];
    assert_eq!(client.send(frames).await, Heard::default());
    let short = client.open_many(1, "/");
    assert_eq!(client.send(short).await, Heard::default());
    let more = framed(WINDOW_UPDATE, 0, 0, &[0, 0, 16, 0]);
    assert_eq!(
        [client.send([more.clone()]).await.answered, client.send([more]).await.answered].concat(),
        [3]
    );
}

#[tokio::test(start_paused = true)]
async fn a_listener_that_stops_takes_the_requests_on_their_way_and_no_later_ones() {
    let mut client = Client::new().await;
    client.server.table.drain();
    assert_eq!(client.send([]).await.farewell, Some(0));
    let frames = [
        client.open(&block("/", &[]), true),
        framed(PING, ACK, 0, b"farewell"),
        client.open(&block("/", &[]), true),
    ];
    let heard =
        Heard { answered: vec![1], resets: vec![(3, Reason::RefusedStream as u8)], farewell: Some(0) };
    assert_eq!(client.send(frames).await, heard);
    assert_eq!(timeout(MOMENT, client.socket.read(&mut [0])).await.unwrap().unwrap(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_frame_that_breaks_the_protocol_ends_the_connection_with_its_reason() {
    use Reason::{Compression, FlowControl, FrameSize, Protocol};
    let head = |stream, block: &[u8]| framed(HEADERS, END_HEADERS | END_STREAM, stream, block);
    let sound = block("/wait", &[]);
    for (bytes, reason) in [
        (head(2, &sound), Protocol),
        ([head(5, &sound), head(3, &sound)].concat(), Protocol),
        ([framed(HEADERS, 0, 1, &sound), framed(PING, 0, 0, &[0; 8])].concat(), Protocol),
        (framed(CONTINUATION, END_HEADERS, 1, &sound), Protocol),
        (framed(HEADERS, END_HEADERS | PADDED, 1, &[2, 0]), Protocol),
        (framed(DATA, 0, 1, b"x"), Protocol),
        (cancel(1), Protocol),
        (framed(PUSH_PROMISE, END_HEADERS, 1, &[0; 4]), Protocol),
        (framed(WINDOW_UPDATE, 0, 0, &[0; 4]), Protocol),
        (framed(WINDOW_UPDATE, 0, 0, &[0xff; 4]), FlowControl),
        (framed(SETTINGS, 0, 0, &[0, 4, 0x80, 0, 0, 0]), FlowControl),
        (framed(SETTINGS, 0, 0, &[0; 5]), FrameSize),
        (framed(0xfa, 0, 0, &[0; MAX_PAYLOAD_BYTES + 1]), FrameSize),
        (head(1, &[0x80]), Compression),
        (head(1, &[0x80 | 62]), Compression),
        (head(1, &[0xff; 12]), Compression),
        (head(1, &[0x3f, 0xe2, 0x1f]), Compression),
        (head(1, &[0x83, 0x20]), Compression),
    ] {
        let heard = Client::new().await.send([bytes.clone()]).await;
        assert_eq!(heard.farewell, Some(reason as u8), "{:?}", &bytes[..PREFIX_BYTES]);
    }
}
