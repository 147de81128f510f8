//! What one connection's frames do to its streams. It touches no socket.
//!
//! | a client that | meets |
//! |---|---|
//! | opens too many streams, or sends a malformed request | a reset, and after [`MAX_FAULTS`] the connection's end |
//! | sends a head that is too large | 431, or the connection's end if it is far too large |
//! | cancels requests as fast as it makes them | each is still charged, and after [`MAX_CANCELS`] the connection ends |
//! | draws out a head, or sends empty frames | the connection's end |
//! | sends more of its bodies than has been read | its windows, and the connection's end beyond them |
//! | reads nothing | its streams stay open, and it is read no further |
//! | sends any other frames in vain | its [pace](crate::net::pace) |

use std::{
    collections::VecDeque,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use http::{HeaderMap, StatusCode};

use super::{
    frame::{self, Frame, MAX_NUMBER, Reason, require},
    head::{Flaw, Head},
    hpack::Decoder,
    inbox::{Inbox, WINDOW_BYTES, Window},
    reply::{FIRST_WINDOW_BYTES, FULL_BYTES, Outbox, Progress, Reply},
    slots::{MAX_STREAMS, Slot, Slots},
};
use crate::net::{
    Caller, Site,
    public::{MAX_HEAD_BYTES, Server},
};

/// Heads are compressed, so that they seldom come near this.
const USUAL_HEAD_BYTES: usize = 1 << 10;
const MAX_BLOCK_BYTES: usize = 2 * MAX_HEAD_BYTES;
const MAX_CONTINUATIONS: usize = 5;
pub const MAX_FAULTS: usize = 1024;
/// With no pause between them. When a gateway has been paused, an honest client may have given up on several rounds of calls.
pub const MAX_CANCELS: usize = 4 * MAX_STREAMS;
/// Some proxies send one after each frame of data, so those do not count.
pub const MAX_EMPTY_FRAMES: usize = 100;
const FAREWELL: &[u8] = b"farewell";

pub struct Connection<'a, S> {
    server: &'a Server<S>,
    caller: &'a Arc<Caller>,
    pub out: Outbox,
    decoder: Decoder,
    window: Window,
    streams: Slots<Stream<'a>>,
    /// The streams that were opened since the last [pause](Self::begin_the_rest), and that may not have been begun.
    newcomers: Vec<Slot>,
    /// The streams whose replies are [blocked](Progress::Blocked), in the order of their turns.
    blocked: VecDeque<u32>,
    unfinished_head: Option<UnfinishedHead>,
    last_opened: u32,
    /// The highest that the client has been told may be answered.
    last_taken: u32,
    /// The highest that we have reset. The client may have sent more frames on such a stream before it heard.
    last_reset: u32,
    phase: Phase,
    faults: usize,
    empty_frames: usize,
    /// Since the client last had nothing more to say.
    pub recent_cancels: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    AwaitsSettings,
    Open,
    /// The client has been told to begin no more. Its reply to a ping will show that none are still on their way.
    Warned,
    /// Takes no more requests.
    Closing,
}

struct UnfinishedHead {
    stream: u32,
    ends_stream: bool,
    block: Vec<u8>,
    continuations: usize,
}

struct Stream<'a> {
    number: u32,
    work: Work<'a>,
    /// It is gone once the request has ended.
    window: Option<Window>,
    inbox: Option<Inbox>,
    /// By the head's word.
    bytes_left: Option<u64>,
    may_send_empty_frame: bool,
    /// The client's updates of this stream's window, less what has been sent.
    credit: i64,
    is_blocked: bool,
}

enum Work<'a> {
    /// If the whole body comes in one frame, with no pause, the request may be plain.
    NotBegun(Head),
    Begun(Reply<'a>),
}

impl<'a, S: Site> Connection<'a, S> {
    pub fn new(server: &'a Server<S>, caller: &'a Arc<Caller>) -> Self {
        let (mut out, mut window) = (Outbox::new(), Window::new(FIRST_WINDOW_BYTES));
        let settings = [
            (frame::MAX_CONCURRENT_STREAMS, MAX_STREAMS),
            (frame::INITIAL_WINDOW_SIZE, WINDOW_BYTES),
            (frame::MAX_HEADER_LIST_SIZE, MAX_HEAD_BYTES),
        ];
        let settings =
            settings.map(|(name, value)| [&name.to_be_bytes()[..], &(value as u32).to_be_bytes()].concat());
        frame::put(&mut out.bytes, frame::SETTINGS, 0, 0, &settings.concat());
        window.free(0, 0, &mut out.bytes);
        Self {
            server,
            caller,
            out,
            decoder: Decoder::new(),
            window,
            streams: Slots::new(),
            newcomers: Vec::new(),
            blocked: VecDeque::new(),
            unfinished_head: None,
            last_opened: 0,
            last_taken: MAX_NUMBER,
            last_reset: 0,
            phase: Phase::AwaitsSettings,
            faults: 0,
            empty_frames: 0,
            recent_cancels: 0,
        }
    }

    /// Takes all the whole frames from the front. An error must [end](Self::end) the connection.
    pub fn receive(&mut self, bytes: &mut &[u8]) -> Result<(), Reason> {
        while let Some(frame) = frame::take(bytes)? {
            self.follow(frame)?;
            let is_calm = self.faults <= MAX_FAULTS
                && self.recent_cancels <= MAX_CANCELS
                && self.empty_frames <= MAX_EMPTY_FRAMES;
            require(is_calm, Reason::EnhanceYourCalm)?;
        }
        Ok(())
    }

    /// Begins the requests whose bodies have not come with their heads. Call this whenever the reading pauses.
    pub fn begin_the_rest(&mut self) {
        for at in 0..self.newcomers.len() {
            self.begin(self.newcomers[at], &[]);
        }
        self.newcomers.clear();
    }

    pub fn poll_woken(&mut self, task: &Waker) {
        self.streams.take_woken(task).for_each(|slot| self.poll(slot));
    }

    /// Whichever fills the buffer or the connection's window goes last next time, so a long reply does not hold up the others.
    pub fn retry_blocked(&mut self) {
        for _ in 0..self.blocked.len() {
            if self.out.bytes.len() >= FULL_BYTES {
                break;
            }
            let (slot, window) =
                (self.blocked.pop_front().and_then(|it| self.streams.find(it)), self.out.window);
            let Some((slot, (stream, _))) = slot.and_then(|slot| Some((slot, self.streams.get(slot)?)))
            else {
                continue;
            };
            stream.is_blocked = false;
            self.poll(slot);
            if window > 0 && self.out.window == 0 {
                break;
            }
        }
    }

    /// Asks the client to begin no more requests. Those that are on their way are still answered.
    pub fn drain(&mut self) {
        if self.phase == Phase::Open {
            self.phase = Phase::Warned;
            frame::put_go_away(&mut self.out.bytes, MAX_NUMBER, Reason::NoError);
            frame::put(&mut self.out.bytes, frame::PING, 0, 0, FAREWELL);
        }
    }

    pub fn is_finished(&self) -> bool {
        self.phase == Phase::Closing && self.streams.len() == 0
    }

    /// Cancels every request.
    pub fn end(&mut self, reason: Reason) {
        Vec::from_iter(self.streams.iter().map(|stream| stream.number))
            .into_iter()
            .for_each(|number| self.cancel(number));
        self.take_no_more(reason);
    }

    fn take_no_more(&mut self, reason: Reason) {
        if self.phase != Phase::Closing || reason != Reason::NoError {
            self.last_taken = self.last_taken.min(self.last_opened);
            frame::put_go_away(&mut self.out.bytes, self.last_taken, reason);
        }
        self.phase = Phase::Closing;
    }

    fn follow(&mut self, frame: Frame) -> Result<(), Reason> {
        if let Some(mut head) = self.unfinished_head.take() {
            let Frame::Continuation { stream, block, ends_head } = frame else {
                return Err(Reason::Protocol);
            };
            require(stream == head.stream, Reason::Protocol)?;
            require(head.block.len() + block.len() <= MAX_BLOCK_BYTES, Reason::EnhanceYourCalm)?;
            head.block.extend_from_slice(block);
            if ends_head {
                return self.take_head(stream, &head.block, head.ends_stream);
            }
            head.continuations += 1;
            require(head.continuations <= MAX_CONTINUATIONS, Reason::EnhanceYourCalm)?;
            self.unfinished_head = Some(head);
            return Ok(());
        }
        if self.phase == Phase::AwaitsSettings {
            require(matches!(frame, Frame::Settings { .. }), Reason::Protocol)?;
            self.phase = Phase::Open;
        }
        match frame {
            Frame::Headers { stream, block, ends_head: true, ends_stream } => {
                self.take_head(stream, block, ends_stream)?
            }
            Frame::Headers { stream, block, ends_stream, .. } => {
                self.unfinished_head =
                    Some(UnfinishedHead { stream, ends_stream, block: block.into(), continuations: 0 });
            }
            Frame::Continuation { .. } => return Err(Reason::Protocol),
            Frame::Data { stream, data, counted_bytes, ends_stream } => {
                self.window.fill(counted_bytes)?;
                let held_bytes = match self.find(stream)? {
                    Some(slot) => self.take_data(slot, data, counted_bytes, ends_stream)?,
                    None => {
                        if stream > self.last_reset {
                            self.refuse(stream, Reason::StreamClosed);
                        }
                        0
                    }
                };
                self.window.free(counted_bytes - held_bytes, 0, &mut self.out.bytes);
            }
            Frame::Reset { stream } => {
                self.find(stream)?;
                self.recent_cancels += 1;
                self.cancel(stream);
            }
            Frame::Settings { table_bytes, window_bytes } => self.take_settings(table_bytes, window_bytes)?,
            Frame::WindowUpdate { stream, bytes } => self.widen(stream, bytes.into())?,
            Frame::Ping(payload) => frame::put(&mut self.out.bytes, frame::PING, frame::ACK, 0, payload),
            Frame::Pong(FAREWELL) if self.phase == Phase::Warned => self.take_no_more(Reason::NoError),
            Frame::GoAway => self.take_no_more(Reason::NoError),
            Frame::Pong(_) | Frame::Ignored => {}
        }
        Ok(())
    }

    /// `None` if the stream has been closed, and an error if it was never opened.
    fn find(&self, number: u32) -> Result<Option<Slot>, Reason> {
        require(number % 2 == 1 && number <= self.last_opened, Reason::Protocol)
            .map(|()| self.streams.find(number))
    }

    fn take_settings(&mut self, table_bytes: Option<u32>, window_bytes: Option<u32>) -> Result<(), Reason> {
        table_bytes.inspect(|&bytes| self.out.encoder.note_clients_table(bytes as usize));
        if let Some(bytes) = window_bytes.map(i64::from) {
            require(
                self.streams.iter().all(|it| bytes + it.credit <= MAX_NUMBER.into()),
                Reason::FlowControl,
            )?;
            self.out.stream_window = bytes;
        }
        frame::put(&mut self.out.bytes, frame::SETTINGS, frame::ACK, 0, &[]);
        Ok(())
    }

    fn widen(&mut self, number: u32, bytes: i64) -> Result<(), Reason> {
        let check = |window: i64| {
            require(bytes > 0, Reason::Protocol)
                .and(require(window <= MAX_NUMBER.into(), Reason::FlowControl))
        };
        if number == 0 {
            self.out.window += bytes;
            return check(self.out.window);
        }
        if let Some((stream, _)) = self.find(number)?.and_then(|slot| self.streams.get(slot)) {
            stream.credit += bytes;
            check(self.out.stream_window + stream.credit)
                .unwrap_or_else(|reason| self.refuse(number, reason));
        }
        Ok(())
    }

    fn take_head(&mut self, number: u32, block: &[u8], ends_stream: bool) -> Result<(), Reason> {
        let head = Head::read(&mut self.decoder, block)?;
        if number.is_multiple_of(2) || number <= self.last_opened {
            match self.find(number)? {
                Some(slot) if ends_stream && head.is_ok_and(|it| it.can_be_trailers()) => {
                    _ = self.take_data(slot, &[], 0, true)?
                }
                Some(_) => self.refuse(number, Reason::Protocol),
                None if number <= self.last_reset => self.faults += 1,
                None => return Err(Reason::Protocol),
            }
            return Ok(());
        }
        self.last_opened = number;
        match head {
            _ if self.streams.len() == MAX_STREAMS || self.phase == Phase::Closing => {
                self.refuse(number, Reason::RefusedStream)
            }
            Ok(head) => self.open(number, head, ends_stream)?,
            Err(Flaw::Malformed) => self.refuse(number, Reason::Protocol),
            Err(Flaw::TooLarge) => {
                self.out.put_head(
                    number,
                    Some(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE),
                    &HeaderMap::new(),
                    true,
                );
                self.faults += 1;
                if !ends_stream {
                    self.reset(number, Reason::NoError);
                }
            }
        }
        Ok(())
    }

    fn open(&mut self, number: u32, head: Head, ends_stream: bool) -> Result<(), Reason> {
        self.server.table.hear(self.caller, true);
        self.caller.pace.account_for(USUAL_HEAD_BYTES);
        let stream = Stream {
            number,
            bytes_left: head.body_bytes,
            work: Work::NotBegun(head),
            window: Some(Window::new(WINDOW_BYTES)),
            inbox: None,
            may_send_empty_frame: false,
            credit: 0,
            is_blocked: false,
        };
        let slot = self.streams.insert(number, stream);
        match ends_stream {
            true => _ = self.take_data(slot, &[], 0, true)?,
            false => self.newcomers.push(slot),
        }
        Ok(())
    }

    /// Returns how many of the bytes an inbox has taken, and will free in its own time.
    fn take_data(
        &mut self,
        slot: Slot,
        data: &[u8],
        counted_bytes: usize,
        ends_stream: bool,
    ) -> Result<usize, Reason> {
        let Some((stream, _)) = self.streams.get(slot) else { return Ok(0) };
        require(stream.window.is_some(), Reason::StreamClosed)?;
        let could_be_empty = std::mem::replace(&mut stream.may_send_empty_frame, !data.is_empty());
        self.empty_frames += usize::from(data.is_empty() && !ends_stream && !could_be_empty);
        if let Err(reason) = stream.count(data.len(), counted_bytes, ends_stream, &mut self.out) {
            let number = stream.number;
            self.refuse(number, reason);
            return Ok(0);
        }
        let Some(inbox) = &mut stream.inbox else { return Ok(self.begin(slot, data)) };
        inbox.add(data, ends_stream);
        self.free_what_was_read(slot);
        Ok(data.len())
    }

    /// Gives a request to the site, unless it has had it. `data` is the first of its body. Returns as
    /// [`Self::take_data`] does.
    fn begin(&mut self, slot: Slot, data: &[u8]) -> usize {
        let (site, caller) = (&*self.server.site, self.caller);
        let Some((stream, waker)) = self.streams.get(slot) else { return 0 };
        let Work::NotBegun(head) = &stream.work else { return 0 };
        let has_ended = stream.window.is_none();
        let credentials =
            S::PLAIN_PATH.filter(|_| has_ended).and_then(|path| head.credentials_of_post_to(path));
        if let Some(answering) =
            credentials.and_then(|it| site.respond_plainly(it, head.can_fail_over, data, caller))
        {
            caller.note_read(data.len());
            stream.work = Work::Begun(Reply::Plain(Box::pin(answering)));
            self.poll(slot);
            return 0;
        }
        let Some(request) = head.to_request() else {
            let number = stream.number;
            self.faults += 1;
            self.reset(number, Reason::Protocol);
            return 0;
        };
        let (mut inbox, body) = Inbox::new(head.body_bytes, waker.clone());
        inbox.add(data, has_ended);
        stream.inbox = Some(inbox);
        let answering = site.respond(request.map(|()| axum::body::Body::new(body)), caller);
        stream.work = Work::Begun(Reply::Routed(Box::pin(answering)));
        self.poll(slot);
        data.len()
    }

    fn poll(&mut self, slot: Slot) {
        let Some((stream, waker)) = self.streams.get(slot) else { return };
        let Stream { number, work: Work::Begun(ref mut reply), ref mut credit, .. } = *stream else { return };
        match reply.poll(number, credit, &mut self.out, &mut Context::from_waker(waker)) {
            Poll::Ready(Progress::Sent) if stream.window.is_none() => return drop(self.close(number)),
            Poll::Ready(Progress::Sent) => return self.reset(number, Reason::NoError),
            Poll::Ready(Progress::Failed) => return self.reset(number, Reason::Internal),
            Poll::Ready(Progress::Blocked) if !stream.is_blocked => {
                stream.is_blocked = true;
                self.blocked.push_back(number);
            }
            _ => {}
        }
        self.free_what_was_read(slot);
    }

    /// A client gets no room for more of a body that nobody reads.
    fn free_what_was_read(&mut self, slot: Slot) {
        let Some((Stream { number, window, inbox: Some(inbox), .. }, _)) = self.streams.get(slot) else {
            return;
        };
        let bytes = inbox.take_freed_bytes();
        self.window.free(bytes, 0, &mut self.out.bytes);
        if let Some(window) = window.as_mut().filter(|_| !inbox.is_abandoned()) {
            window.free(bytes, *number, &mut self.out.bytes);
        }
    }

    /// Resets a stream through the client's fault.
    fn refuse(&mut self, number: u32, reason: Reason) {
        self.faults += 1;
        self.cancel(number);
        self.reset(number, reason);
    }

    fn reset(&mut self, number: u32, reason: Reason) {
        self.close(number);
        self.last_reset = self.last_reset.max(number);
        frame::put_reset(&mut self.out.bytes, number, reason);
    }

    /// The handler has one more turn, in which it finds the body broken, so the request is charged like any bad one. It is
    /// then dropped, and so gives up its place in any queue.
    fn cancel(&mut self, number: u32) {
        let Some(work) = self.close(number) else { return };
        let answering = match work {
            Work::NotBegun(head) => head.to_request().map(|request| {
                let (_, body) = Inbox::new(head.body_bytes, Waker::noop().clone());
                Box::pin(self.server.site.respond(request.map(|()| axum::body::Body::new(body)), self.caller))
                    as _
            }),
            Work::Begun(Reply::Routed(answering)) => Some(answering),
            Work::Begun(_) => None,
        };
        answering.and_then(futures::FutureExt::now_or_never);
    }

    fn close(&mut self, number: u32) -> Option<Work<'a>> {
        let Stream { work, inbox, is_blocked, .. } = self.streams.remove(number)?;
        if is_blocked {
            self.blocked.retain(|&other| other != number);
        }
        self.window.free(inbox.map_or(0, |inbox| inbox.held_bytes), 0, &mut self.out.bytes);
        Some(work)
    }
}

impl Stream<'_> {
    /// Holds a frame of the body to the stream's window, and to the length that the head gave.
    fn count(
        &mut self,
        bytes: usize,
        counted_bytes: usize,
        is_last: bool,
        out: &mut Outbox,
    ) -> Result<(), Reason> {
        let window = self.window.as_mut().ok_or(Reason::StreamClosed)?;
        window.fill(counted_bytes)?;
        if let Some(left) = &mut self.bytes_left {
            *left = left
                .checked_sub(bytes as u64)
                .filter(|&left| left == 0 || !is_last)
                .ok_or(Reason::Protocol)?;
        }
        match is_last {
            true => self.window = None,
            false => window.free(counted_bytes - bytes, self.number, &mut out.bytes),
        }
        Ok(())
    }
}
