//! Every answer's way into the decision log. A thread that answers only copies a few words to a tray
//! of its own. All the rest happens later, on other threads, and nothing waits for it.

use std::{
    mem,
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use cluster::{Node, blocking, store::Store};
use control::clock;
use decisions::{Counts, Decision, File, Outbox};
use thread_local::ThreadLocal;
use tokio::{sync::Notify, time::timeout};

use super::answer::Answer;

/// A tray with this many is emptied without waiting for its time.
const BUSY_TRAY: usize = 1 << 16;
/// About 75 MB. A tray fills only while neither the disk nor the store takes files.
const FULL_TRAY: usize = 1 << 19;
/// How long a gateway that is stopping tries to store its last decisions.
const LAST_CALL: Duration = Duration::from_secs(5);

pub struct Log {
    node: Arc<Node>,
    /// Only its own thread and [`Self::take`] ever lock one.
    trays: ThreadLocal<Mutex<Vec<Decision>>>,
    due: Notify,
    closed: AtomicBool,
    outbox: Outbox,
    counts: Counts,
}

impl Log {
    pub async fn open(node: Arc<Node>, store: Store) -> anyhow::Result<Self> {
        let Counts { stored, waiting, dropped } = Counts::default();
        let counts = Counts {
            stored: node.register("decisions_stored", "Answers logged in the bank's store", stored),
            waiting: node.register("decisions_waiting", "Answers logged only on this node's disk", waiting),
            dropped: node.register("decisions_dropped", "Answers that will never be in the log", dropped),
        };
        let outbox = Outbox::open(&node.data_dir.join("outbox"), store, counts.clone()).await?;
        Ok(Self { node, trays: ThreadLocal::new(), due: Notify::new(), closed: false.into(), outbox, counts })
    }

    /// Returns at once. If the log has closed, the process is about to end, and these answers are
    /// held back until it has.
    pub async fn note(&self, answers: &[Answer]) {
        if !self.note_if_open(answers) {
            std::future::pending().await
        }
    }

    fn note_if_open(&self, answers: &[Answer]) -> bool {
        let unix_us = clock::unix_us();
        let mut tray = self.trays.get_or_default().lock().unwrap_or_else(PoisonError::into_inner);
        if self.closed.load(SeqCst) {
            return false;
        }
        let before = tray.len();
        if before + answers.len() > FULL_TRAY {
            self.counts.dropped.inc_by(answers.len() as u64);
            return true;
        }
        tray.extend(answers.iter().map(|answer| answer.decision(unix_us)));
        if before < BUSY_TRAY && tray.len() >= BUSY_TRAY {
            self.due.notify_one();
        }
        true
    }

    /// Files what has been noted, this often. Returns once the log is closed and all of it is stored.
    pub async fn keep(self: Arc<Self>, every: Duration) {
        let filing = async {
            let mut dropped = 0;
            loop {
                timeout(every, self.due.notified()).await.ok();
                let last = self.closed.load(SeqCst);
                self.file().await;
                if mem::replace(&mut dropped, self.counts.dropped.get()) < dropped {
                    tracing::error!(dropped, "the decision log has gaps");
                }
                if last {
                    break;
                }
            }
        };
        tokio::select! {
            () = filing => {}
            never = self.outbox.keep_sending() => match never {},
        }
        if let Err(error) = self.outbox.send().await {
            tracing::warn!(%error, "decisions stay on this node's disk until it starts again");
        }
    }

    /// Takes no more answers, and gives `keeping` a little while to end.
    pub async fn close(&self, keeping: impl Future) {
        self.closed.store(true, SeqCst);
        self.due.notify_one();
        if timeout(LAST_CALL, keeping).await.is_err() {
            tracing::error!(
                "stopping with decisions unstored; any that are not on this node's disk are lost"
            );
        }
    }

    async fn file(&self) {
        let (node, trays) = (self.node.clone(), self.take());
        let rows: usize = trays.iter().map(Vec::len).sum();
        if rows == 0 {
            return;
        }
        let written =
            blocking(move || File::all(&node.name, &node.charter, trays.into_iter().flatten().collect()));
        match written.await {
            Ok(files) => {
                for file in files {
                    self.outbox.post(file).await;
                }
            }
            Err(error) => {
                tracing::error!(%error, "cannot write decisions as Parquet");
                self.counts.dropped.inc_by(rows as u64);
            }
        }
    }

    fn take(&self) -> Vec<Vec<Decision>> {
        let swap = |tray: &Mutex<Vec<Decision>>| {
            let mut tray = tray.lock().unwrap_or_else(PoisonError::into_inner);
            let room = tray.len() + tray.len() / 4;
            mem::replace(&mut *tray, Vec::with_capacity(room.min(2 * BUSY_TRAY)))
        };
        self.trays.iter().map(swap).collect()
    }
}
