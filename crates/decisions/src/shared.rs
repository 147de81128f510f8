//! What the threads that answer clients share with the thread that writes to the disk.

use std::{
    path::PathBuf,
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use chrono::{DateTime, Utc};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, SetOnce, oneshot, watch};
use tokio_util::sync::CancellationToken;

use crate::{
    outbox::Counts,
    stream::{Origin, Stream},
};

/// While the ledger is away, the counts of this many streams are kept for it.
const MAX_ENDED_STREAMS: usize = 1024;

#[derive(Clone)]
pub struct Settings {
    /// For the segments.
    pub folder: PathBuf,
    /// For the files that the store has yet to take.
    pub outbox: PathBuf,
    pub origin: Origin,
    /// How often a segment is finished and sent to the store.
    pub file_every: Duration,
    /// How long an answer may wait for the disk.
    pub timeout: Duration,
    pub clock: fn() -> DateTime<Utc>,
    pub counts: Counts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the decision log cannot be written")]
pub struct Unavailable;

/// How far a stream has come. A count that was paired with the wrong stream would be a false gap for ever.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Progress {
    pub stream: Stream,
    /// How many of its decisions have had their answers released.
    pub logged: u64,
    /// The writer has left the stream, so the count is final.
    pub ended: bool,
}

pub struct Shared {
    pub settings: Settings,
    pub writable: AtomicBool,
    pub stream: watch::Sender<Option<Stream>>,
    /// Oldest first: the streams whose final counts have yet to be passed on, and then the open one.
    pub progress: Mutex<Vec<Progress>>,
    pub segment_finished: Notify,
    pub stopped: CancellationToken,
}

/// The group that one thread is filling. The writer locks it once a sync, to take the group.
#[derive(Default)]
pub struct Lane(Mutex<Option<Group>>);

pub struct Group {
    pub rows: u32,
    /// In MessagePack, one after another.
    pub decisions: Vec<u8>,
    /// Dropping it unused says that the group was not synced.
    pub synced: oneshot::Sender<()>,
    pub outcome: Arc<Outcome>,
}

pub type Outcome = SetOnce<Result<(), Unavailable>>;

impl Shared {
    /// Notes the stream that is being written, if any, and its count. All others have ended.
    pub fn note(&self, open: Option<(&Stream, u64)>) {
        let mut progress = self.progress.lock();
        match (progress.last_mut(), open) {
            (Some(last), Some((stream, logged))) if last.stream == *stream => return last.logged = logged,
            (Some(last), _) => last.ended = true,
            (None, _) => {}
        }
        if let Some((stream, logged)) = open {
            if progress.len() == MAX_ENDED_STREAMS {
                progress.remove(0);
            }
            progress.push(Progress { stream: stream.clone(), logged, ended: false });
            self.stream.send_replace(Some(stream.clone()));
        }
    }
}

impl Lane {
    pub fn take(&self) -> Option<Group> {
        self.lock().take()
    }

    pub fn lock(&self) -> MutexGuard<'_, Option<Group>> {
        self.0.lock()
    }
}

impl Group {
    /// A group that is settled before it is written has timed out, and its applications were refused.
    pub fn is_settled(&self) -> bool {
        self.outcome.initialized()
    }
}
