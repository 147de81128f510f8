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
    Decision, DecisionId, Mirrors,
    outbox::Counts,
    stream::{Origin, Stream},
};

/// A piece of a group passes this by one decision at most, which leaves it well within a mirror's quota.
const PIECE_BYTES: usize = 32 << 10;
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
    /// How long an answer may wait for the disk and a mirror.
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
    /// The last mirror has only just gone, so decisions wait for another instead of being refused.
    pub expects_a_mirror: AtomicBool,
    pub mirrors: Mirrors,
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
    /// Where it is cut into pieces for the mirrors: after so many rows, and so many bytes.
    pub cuts: Vec<(u32, usize)>,
    /// Takes the ID of the first decision. Dropping it unused says that the group was not synced.
    pub synced: oneshot::Sender<DecisionId>,
    pub outcome: Arc<Outcome>,
}

pub type Outcome = SetOnce<Result<DecisionId, Unavailable>>;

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
    pub fn add(&mut self, decision: &Decision) {
        if self.decisions.len() >= self.cuts.last().map_or(0, |&(_, bytes)| bytes) + PIECE_BYTES {
            self.cuts.push((self.rows, self.decisions.len()));
        }
        rmp_serde::encode::write(&mut self.decisions, decision).expect("a vector takes any write");
        self.rows += 1;
    }

    /// Whole decisions, and how many they are, in pieces that fit a message.
    pub fn pieces(&self) -> impl Iterator<Item = (u32, &[u8])> {
        let starts = [(0, 0)].into_iter().chain(self.cuts.iter().copied());
        let ends = self.cuts.iter().copied().chain([(self.rows, self.decisions.len())]);
        starts.zip(ends).map(|((first, start), (next, end))| (next - first, &self.decisions[start..end]))
    }

    /// A group that is settled before it is written has timed out, and its applications were refused.
    pub fn is_settled(&self) -> bool {
        self.outcome.initialized()
    }
}
