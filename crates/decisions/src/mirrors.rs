//! A gateway's lines to its [mirrors](crate::Mirror). The writer sends every entry to all of them, and goes on once
//! any one has synced it. So there is no failover to wait for, and one that is frozen costs nothing.

use std::{
    collections::BTreeMap,
    mem,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use cluster::wire::mirror::{Begin, Entry, Synced, entry::Step};
use futures::{Stream, StreamExt};
use parking_lot::{Condvar, Mutex};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tonic::Status;

use crate::stream::Seat;

/// A mirror that is further behind than this is dropped. It is about ten seconds of the peak.
const MAX_QUEUED_BYTES: usize = 64 << 20;

#[derive(Clone, Default)]
pub struct Mirrors(Arc<(Mutex<State>, Condvar)>);

#[derive(Default)]
struct State {
    lines: BTreeMap<u64, Line>,
    lines_opened: u64,
    /// The number of the last entry that was sent, and of the last that any mirror has synced.
    sent: u64,
    synced: u64,
    /// How many have been sent the open stream's beginning.
    seats: u32,
    /// A mirror that held the open stream has gone.
    has_lost_one: bool,
    is_closed: bool,
}

struct Line {
    queue: mpsc::UnboundedSender<Entry>,
    queued_bytes: Arc<AtomicUsize>,
    /// It has been sent the open stream from its beginning. Until then it is sent nothing.
    holds_the_stream: bool,
    is_leaving: bool,
    dropped: CancellationToken,
}

/// What is sent to one mirror.
pub struct Entries {
    queued: mpsc::UnboundedReceiver<Entry>,
    bytes: Arc<AtomicUsize>,
}

/// Takes a line out of use, however its call ends.
struct Registered<'a>(&'a Mirrors, u64);

impl Mirrors {
    /// Keeps one mirror supplied until its call ends. `call` is given the entries, and returns the replies.
    pub async fn feed<Replies, Calling>(&self, call: impl FnOnce(Entries) -> Calling) -> Result<(), Status>
    where
        Calling: Future<Output = Result<Replies, Status>>,
        Replies: Stream<Item = Result<Synced, Status>>,
    {
        let ((queue, queued), queued_bytes) = (mpsc::unbounded_channel(), Arc::new(AtomicUsize::new(0)));
        let mut replies = pin!(call(Entries { queued, bytes: queued_bytes.clone() }).await?);
        if replies.next().await.transpose()?.is_none_or(|first| first.leaving) {
            return Ok(());
        }
        let dropped = CancellationToken::new();
        let line = Line {
            queue,
            queued_bytes,
            holds_the_stream: false,
            is_leaving: false,
            dropped: dropped.clone(),
        };
        let Some(registered) = self.register(line) else { return Ok(()) };
        let listen = async {
            while let Some(reply) = replies.next().await {
                registered.hear(reply?);
            }
            Ok(())
        };
        let too_slow = || Err(Status::deadline_exceeded("it has fallen too far behind"));
        dropped.run_until_cancelled(listen).await.unwrap_or_else(too_slow)
    }

    /// How many hold the open stream.
    pub fn count(&self) -> usize {
        self.0.0.lock().holders().count()
    }

    fn register(&self, line: Line) -> Option<Registered<'_>> {
        let mut state = self.0.0.lock();
        let number = state.lines_opened;
        state.lines_opened += 1;
        (!state.is_closed).then(|| state.lines.insert(number, line))?;
        Some(Registered(self, number))
    }

    /// Whether the writer should end its stream and begin another. A mirror that has left closes its copy early,
    /// and one that has come can join only a stream that has no decisions yet.
    pub(crate) fn call_for_a_new_stream(&self, has_decisions: bool) -> bool {
        let mut state = self.0.0.lock();
        state.drop_those(|line| line.queued_bytes.load(Relaxed) > MAX_QUEUED_BYTES);
        let calls = |line: &Line| line.is_leaving || has_decisions && !line.holds_the_stream;
        state.has_lost_one || state.lines.values().any(calls)
    }

    /// Begins the open stream, which must have no decisions yet, at each mirror that lacks it. Each is told how
    /// many there are, since any of the others may come to sync a group that it misses.
    pub(crate) fn admit(&self, begin: impl Fn(Seat) -> Begin) {
        let state = &mut *self.0.0.lock();
        let of = state.seats + state.lines.values().filter(|line| !line.holds_the_stream).count() as u32;
        if of > state.seats {
            let entry = Entry { number: state.sent, step: Some(Step::Seats(of)) };
            state.holders().for_each(|line| line.send(entry.clone()));
        }
        // A newcomer need not be waited for if others hold the stream already.
        let number = state.sent + u64::from(state.holders().next().is_none());
        for line in state.lines.values_mut().filter(|line| !line.holds_the_stream) {
            line.send(Entry { number, step: Some(Step::Begin(begin(Seat { number: state.seats, of }))) });
            state.seats += 1;
            (line.holds_the_stream, state.sent) = (true, number);
        }
    }

    pub(crate) fn send(&self, step: Step) {
        self.0.0.lock().send(step);
    }

    /// Ends the open stream, if there is one, and lets those go that are leaving.
    pub(crate) fn end_stream(&self, is_whole: bool) {
        let mut state = self.0.0.lock();
        state.send(Step::Close(is_whole));
        state.lines.retain(|_, line| !line.is_leaving);
        state.lines.values_mut().for_each(|line| line.holds_the_stream = false);
        (state.seats, state.has_lost_one) = (0, false);
    }

    /// Whether some mirror has synced all that was sent. If none does in time, all are dropped, to be dialled afresh.
    pub(crate) fn wait(&self, timeout: Duration) -> bool {
        let (state, changed) = &*self.0;
        let mut state = state.lock();
        let is_pending = |state: &mut State| state.synced < state.sent && state.holders().next().is_some();
        changed.wait_while_for(&mut state, is_pending, timeout);
        let is_synced = state.synced >= state.sent;
        state.drop_those(|line| line.holds_the_stream && !is_synced);
        is_synced
    }

    /// Ends every call once its mirror has been sent what is queued.
    pub(crate) fn close(&self) {
        let mut state = self.0.0.lock();
        state.is_closed = true;
        drop(mem::take(&mut state.lines));
    }
}

impl State {
    fn holders(&self) -> impl Iterator<Item = &Line> {
        self.lines.values().filter(|line| line.holds_the_stream)
    }

    fn send(&mut self, step: Step) {
        self.sent += 1;
        let entry = Entry { number: self.sent, step: Some(step) };
        self.holders().for_each(|line| line.send(entry.clone()));
    }

    fn drop_those(&mut self, chosen: impl Fn(&Line) -> bool) {
        for (_, line) in self.lines.extract_if(.., |_, line| chosen(line)) {
            self.has_lost_one |= line.holds_the_stream;
            line.dropped.cancel();
        }
    }
}

impl Line {
    fn send(&self, entry: Entry) {
        self.queued_bytes.fetch_add(size(&entry), Relaxed);
        self.queue.send(entry).ok();
    }
}

impl Stream for Entries {
    type Item = Entry;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Entry>> {
        let entry = ready!(self.queued.poll_recv(context));
        Poll::Ready(entry.inspect(|entry| _ = self.bytes.fetch_sub(size(entry), Relaxed)))
    }
}

impl Registered<'_> {
    fn hear(&self, Synced { number, leaving }: Synced) {
        let (state, changed) = &*self.0.0;
        let state = &mut *state.lock();
        let Some(line) = state.lines.get_mut(&self.1) else { return };
        line.is_leaving |= leaving;
        if line.holds_the_stream && state.synced < number && number <= state.sent {
            state.synced = number;
            changed.notify_one();
        }
    }
}

impl Drop for Registered<'_> {
    fn drop(&mut self) {
        let (state, changed) = &*self.0.0;
        let mut state = state.lock();
        state.has_lost_one |= state.lines.remove(&self.1).is_some_and(|line| line.holds_the_stream);
        changed.notify_one();
    }
}

fn size(entry: &Entry) -> usize {
    size_of::<Entry>() + if let Some(Step::Group(group)) = &entry.step { group.decisions.len() } else { 0 }
}
