//! A request's body on its way from the connection to the handler, and the windows that bound how much of it can wait.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;

use super::frame::{self, Reason, require};

/// For each stream, and for all of a connection's together.
pub const WINDOW_BYTES: usize = 256 << 10;

/// How much more the client may send.
pub struct Window {
    open: usize,
    /// What has been taken or thrown away, and not yet offered to the client again.
    freed: usize,
}

impl Window {
    /// The client knows of only so many bytes at first.
    pub fn new(open: usize) -> Self {
        Self { open, freed: WINDOW_BYTES - open }
    }

    pub fn fill(&mut self, bytes: usize) -> Result<(), Reason> {
        require(bytes <= self.open, Reason::FlowControl).map(|()| self.open -= bytes)
    }

    /// Tells the client once that is worth a frame. Stream 0 is the whole connection.
    pub fn free(&mut self, bytes: usize, stream: u32, out: &mut Vec<u8>) {
        self.freed += bytes;
        if self.freed > self.open / 2 {
            frame::put(out, frame::WINDOW_UPDATE, 0, stream, &(self.freed as u32).to_be_bytes());
            self.open += std::mem::take(&mut self.freed);
        }
    }
}

/// The connection's end. Dropping it before the body has ended fails the handler's reading.
pub struct Inbox {
    shared: Arc<Mutex<Shared>>,
    /// What has been added, and is still counted against the windows.
    pub held_bytes: usize,
}

/// The handler's end.
pub struct Received {
    shared: Arc<Mutex<Shared>>,
    /// By the head's word, which the connection holds the client to.
    bytes_left: Option<u64>,
    /// Has the connection look at this stream.
    stream: Waker,
}

#[derive(Default)]
struct Shared {
    /// Frames are joined, so that small ones take no more room than their bytes.
    unread: Vec<u8>,
    has_ended: bool,
    is_broken: bool,
    reader: Option<Waker>,
}

impl Inbox {
    pub fn new(bytes_left: Option<u64>, stream: Waker) -> (Self, Received) {
        let shared = Arc::<Mutex<Shared>>::default();
        (Self { shared: shared.clone(), held_bytes: 0 }, Received { shared, bytes_left, stream })
    }

    pub fn add(&mut self, data: &[u8], ends: bool) {
        self.held_bytes += data.len();
        self.change(|shared| {
            shared.unread.extend_from_slice(data);
            shared.has_ended = ends;
        });
    }

    /// How many bytes the handler has taken since the last call. If it has dropped the body, all are thrown away.
    pub fn take_freed_bytes(&mut self) -> usize {
        let mut shared = self.shared.lock();
        if self.is_abandoned() {
            shared.unread = Vec::new();
        }
        std::mem::replace(&mut self.held_bytes, shared.unread.len()) - shared.unread.len()
    }

    pub fn is_abandoned(&self) -> bool {
        Arc::strong_count(&self.shared) == 1
    }

    fn change(&self, change: impl FnOnce(&mut Shared)) {
        let mut shared = self.shared.lock();
        change(&mut shared);
        let reader = shared.reader.take();
        drop(shared);
        reader.into_iter().for_each(Waker::wake);
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        self.change(|shared| shared.is_broken = !shared.has_ended);
    }
}

impl Body for Received {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let Self { shared, bytes_left, stream } = self.get_mut();
        let mut shared = shared.lock();
        if !shared.unread.is_empty() {
            *bytes_left = bytes_left.map(|left| left - shared.unread.len() as u64);
            // The connection looks in any case after it has polled the handler itself.
            if !context.waker().will_wake(stream) {
                stream.wake_by_ref();
            }
            Poll::Ready(Some(Ok(Frame::data(std::mem::take(&mut shared.unread).into()))))
        } else if shared.has_ended {
            Poll::Ready(None)
        } else if shared.is_broken {
            Poll::Ready(Some(Err(io::ErrorKind::ConnectionReset.into())))
        } else {
            shared.reader = Some(context.waker().clone());
            Poll::Pending
        }
    }

    fn is_end_stream(&self) -> bool {
        let shared = self.shared.lock();
        shared.has_ended && shared.unread.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        self.bytes_left.map(SizeHint::with_exact).unwrap_or_default()
    }
}
