//! What the threads that answer clients share with the thread that writes to the disk.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64},
    },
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

pub struct Shared {
    pub settings: Settings,
    pub writable: AtomicBool,
    pub stream: watch::Sender<Option<Stream>>,
    /// How many decisions that stream has.
    pub logged: AtomicU64,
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
