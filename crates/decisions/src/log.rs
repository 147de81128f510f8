//! Group commit, as the threads that answer clients see it.
//!
//! Each thread encodes its decisions into a group of its own. The first decision of a group starts one
//! task on that thread, which asks the writer to sync the group and then wakes every answer in it. So
//! a group costs one timer and one wake-up from another thread, however many answers it holds.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed, mpsc},
    thread,
};

use cluster::store::Store;
use rayon::ThreadPool;
use thread_local::ThreadLocal;
use tokio::{
    sync::{oneshot, watch},
    task::yield_now,
    time::timeout,
};

use crate::{
    Decision, DecisionId, Mirrors,
    converter::{self, Converter, RESCAN},
    outbox::{Counts, Outbox},
    shared::{Group, Lane, Outcome, Progress, Settings, Shared, Unavailable},
    stream::Stream,
    writer::{Request, Writer},
};

/// Room for about 150 decisions.
const GROUP_BYTES: usize = 16 << 10;
/// A group of this many is handed over without waiting for the thread to run out of requests, so that the
/// thread has work to do while the disk syncs. With fewer, the extra syncs cost more than that saves.
const EARLY_ROWS: u32 = 128;

pub struct Log {
    shared: Arc<Shared>,
    lanes: ThreadLocal<Arc<Lane>>,
    requests: mpsc::Sender<Request>,
    outbox: Outbox,
    converting: Arc<ThreadPool>,
}

impl Log {
    /// Starts the writer. Nothing is recorded until one of its [`Self::mirrors`] is fed, and nothing
    /// reaches the store unless [`Self::ship`] is running.
    pub async fn open(settings: Settings, store: Store) -> anyhow::Result<Self> {
        let outbox = Outbox::open(&settings.outbox, store, settings.counts.clone()).await?;
        let (writable, expects_a_mirror, mirrors, stream, progress, segment_finished, stopped) =
            Default::default();
        let shared = Arc::new(Shared {
            settings,
            writable,
            expects_a_mirror,
            mirrors,
            stream,
            progress,
            segment_finished,
            stopped,
        });
        let (requests, received) = mpsc::channel();
        let (writer, stopped) = (Writer::new(shared.clone()), shared.stopped.clone());
        thread::Builder::new().name("decision-log".into()).spawn(move || {
            let _stopped = stopped.drop_guard();
            writer.run(&received);
        })?;
        Ok(Self { shared, lanes: ThreadLocal::new(), requests, outbox, converting: converter::pool()? })
    }

    /// Succeeds once the decisions are synced to this disk and a mirror's. After an error their answers must not
    /// be sent, though they may still turn up in the log. Returns the ID of the first, which the others follow.
    pub async fn record<'a>(
        &self,
        decisions: impl Iterator<Item = Decision<'a>>,
    ) -> Result<DecisionId, Unavailable> {
        if !self.is_writable() && !self.shared.expects_a_mirror.load(Relaxed) {
            return Err(Unavailable);
        }
        let (outcome, before) = {
            let lane = self.lanes.get_or_default();
            let mut group = lane.lock();
            let group = group.get_or_insert_with(|| self.begin_group(lane.clone()));
            let before = group.rows;
            decisions.for_each(|decision| group.add(&decision));
            if before < EARLY_ROWS && group.rows >= EARLY_ROWS {
                self.requests.send(Request::Sync(lane.clone())).ok();
            }
            (group.outcome.clone(), before)
        };
        outcome.wait().await.map(|first| first.after(before.into()))
    }

    fn begin_group(&self, lane: Arc<Lane>) -> Group {
        let (outcome, (synced, reply)) = (Arc::new(Outcome::new()), oneshot::channel());
        let (shared, requests, settled) = (self.shared.clone(), self.requests.clone(), outcome.clone());
        tokio::spawn(async move {
            // Requests that have already arrived on this thread join the group first.
            yield_now().await;
            if reply.is_empty() && requests.send(Request::Sync(lane.clone())).is_err() {
                // The writer has gone, so nothing else would end the wait.
                lane.take();
            }
            let waited = timeout(shared.settings.timeout, reply).await;
            if waited.is_err() {
                shared.expects_a_mirror.store(false, Relaxed);
                if shared.writable.swap(false, Relaxed) {
                    tracing::error!(
                        "the disk or its mirrors are not answering, so every application is refused"
                    );
                }
            }
            settled.set(waited.ok().and_then(Result::ok).ok_or(Unavailable)).ok();
        });
        Group { rows: 0, decisions: Vec::with_capacity(GROUP_BYTES), cuts: Vec::new(), synced, outcome }
    }

    pub fn counts(&self) -> &Counts {
        &self.shared.settings.counts
    }

    pub fn mirrors(&self) -> Mirrors {
        self.shared.mirrors.clone()
    }

    /// False from a write that failed or took too long until the disk works again, and while there is no mirror.
    pub fn is_writable(&self) -> bool {
        self.shared.writable.load(Relaxed)
    }

    /// The last stream that was begun here and at a mirror.
    pub fn stream(&self) -> watch::Receiver<Option<Stream>> {
        self.shared.stream.subscribe()
    }

    /// The open stream, and before it those that have ended and are not [forgotten](Self::forget).
    pub fn progress(&self) -> Vec<Progress> {
        self.shared.progress.lock().clone()
    }

    /// Call this once the stream's final count is known elsewhere.
    pub fn forget(&self, stream: &Stream) {
        self.shared.progress.lock().retain(|it| it.stream != *stream);
    }

    /// How far into a stream the store has been given its decisions.
    pub async fn stored(&self, stream: &Stream) -> u64 {
        self.outbox.stored.lock().await.get(stream).copied().unwrap_or_default()
    }

    /// Moves finished segments to the store, those of earlier processes too. Returns once the log has
    /// been closed, and what is left has been offered to the store.
    pub async fn ship(&self) {
        let Settings { folder, counts, .. } = &self.shared.settings;
        let converter = Converter { folder, outbox: &self.outbox, counts, pool: self.converting.clone() };
        let converting = async {
            loop {
                converter.convert_finished().await;
                let finished = timeout(RESCAN, self.shared.segment_finished.notified());
                if self.shared.stopped.run_until_cancelled(finished).await.is_none() {
                    break converter.convert_finished().await;
                }
            }
        };
        self.outbox.send_during(converting).await;
    }

    /// Ends the stream after the groups that are being synced. Later decisions get an error.
    pub fn close(&self) {
        self.requests.send(Request::Close).ok();
    }
}
