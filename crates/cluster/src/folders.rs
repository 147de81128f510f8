//! Where things are filed in a store. Everything that a run makes lies under its number, so
//! retiring an old run can never touch a newer one's objects.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use bytes::Bytes;
use charter::{Digest, RunId, Step};
use tokio::sync::Mutex;

use crate::{
    cache::Cache,
    store::{RUN_FOLDERS, Series, Store, StoreError, unless_lost},
};

/// The manifests that the member has signed, as a [`Series`] by version.
pub const SIGNED: &str = "signed";
/// A short note of each version that the member has signed, which outlasts its manifest. It is a [`Series`] by version.
pub const SIGNATURES: &str = "signatures";
/// Which log of updates the store holds. See [`LogIdentity`](crate::store::LogIdentity).
pub const LOG_IDENTITY: &str = "log-identity";
/// The bank's noisy labels, as `RUN/DIGEST`.
pub const DRAWS: &str = "draws";
/// The bank's copies of the ledger's record, as a [`Series`].
pub const LEDGER_COPIES: &str = "ledger";
/// The loose batches of the log of updates, and the summary of the rest. Each name begins with a position.
pub const UPDATE_LOG: &str = "updates/log";
/// Which embedder writes that log, and what it is about to put. No backup has this. Garage's listings walk the deleted
/// names after their folder, so it sorts after the rest of the log.
pub const WRITER: &str = "updates/writer";
/// The prefix of the claims that release 6.0.0 made before a commit. No backup has them.
pub const CLAIMS: &str = "updates/claims";

/// The signed charters that the member's nodes have run under, by digest.
pub const CHARTERS: &str = "charters";

pub fn charter(digest: Digest) -> String {
    format!("{CHARTERS}/{digest}")
}

/// What a run needs only until it ends.
pub fn scratch(run: RunId, kind: &str) -> String {
    format!("scratch/{run}/{kind}")
}

/// What belongs to the version that a run seals.
pub fn sealed(run: RunId, kind: &str) -> String {
    format!("sealed/{run}/{kind}")
}

/// The rows of a dated history that the run has joined to the loans. Only the newest version keeps them, for the next
/// refresh, so those of an erased customer go once a version has been made without them.
pub fn joined(run: RunId) -> String {
    sealed(run, JOINED)
}

pub(crate) const JOINED: &str = "joined";

/// Where the coordinator leaves the true labels for the bank's trainer, so that no message need carry them.
pub fn lesson(run: RunId) -> String {
    scratch(run, "lesson")
}

/// The noisy labels that were filed under this run.
pub fn draw(run: RunId) -> String {
    format!("{DRAWS}/{run}")
}

/// The copy of the noisy labels that a run made for the operator.
pub fn exported_labels(run: RunId) -> String {
    format!("{}/export", draw(run))
}

/// The kinds of [`sealed`] objects that a member gives its reasons from, or the bank writes its notices from. They outlast their run's
/// [`Retirement`], and the member deletes them in its own time.
pub const ARCHIVED_KINDS: [&str; 12] = [
    "given",
    "listing",
    "lives",
    "lookalikes",
    "nulls",
    "patch",
    "preprocessing",
    "roster",
    "source",
    "table",
    "towers",
    "waiting",
];

/// The kinds of [`sealed`] objects that a later run needs, to seal its own tables under this run's weights. They hold no
/// customer's data.
pub const WEIGHT_KINDS: [&str; 3] = [WAITING_WEIGHTS, "preprocessing", "towers"];
/// The bank's part of a candidate that is set aside.
pub const WAITING_WEIGHTS: &str = "waiting-weights";

/// One party's checkpoints of a run.
#[derive(Clone)]
pub struct Checkpoints {
    series: Series,
    /// What the sweep that waits for its turn will delete below, or 0 if none waits.
    next_floor: Arc<AtomicU64>,
    sweeping: Arc<Mutex<()>>,
}

impl Checkpoints {
    pub fn towers(store: &Store, run: RunId) -> Self {
        Self::new(store.series(&scratch(run, "towers")))
    }

    pub fn heads(store: &Store, run: RunId) -> Self {
        Self::new(store.series(&scratch(run, "heads")))
    }

    fn new(series: Series) -> Self {
        Self { series, next_floor: Arc::default(), sweeping: Arc::default() }
    }

    pub async fn save(&self, step: Step, checkpoint: Bytes) -> Result<Digest, StoreError> {
        self.series.save(step.0, checkpoint).await
    }

    pub async fn load(&self, step: Step, digest: Digest) -> Result<Bytes, StoreError> {
        self.series.load(step.0, digest).await
    }

    /// The steps, among these, whose checkpoints are intact.
    pub async fn held(&self, checkpoints: Vec<(Step, Digest)>) -> Result<Vec<Step>, StoreError> {
        let mut held = Vec::new();
        for (step, digest) in checkpoints {
            held.extend(unless_lost(self.load(step, digest).await)?.map(|_| step));
        }
        Ok(held)
    }

    /// Deletes those below `floor` in the background. Calls made during one sweep share the next.
    pub fn discard(&self, floor: Step) {
        if self.next_floor.swap(floor.0, Relaxed) > 0 || floor.0 == 0 {
            return;
        }
        let Self { series, next_floor, sweeping } = self.clone();
        tokio::spawn(async move {
            let _turn = sweeping.lock().await;
            if let Err(error) = series.delete_below(next_floor.swap(0, Relaxed)).await {
                tracing::warn!(%error, "cannot delete old checkpoints yet");
            }
        });
    }
}

/// Which objects are no longer needed once a run has ended.
#[derive(Clone, Debug)]
pub struct Retirement {
    pub through: RunId,
    /// The runs that sealed the versions still kept.
    pub kept: Vec<RunId>,
    /// A run of which only the [`WEIGHT_KINDS`] are kept.
    pub weights_of: Option<RunId>,
}

impl Retirement {
    /// The run that an object belongs to, if that has ended.
    pub fn has_ended(&self, name: &str) -> Option<RunId> {
        number_at(name, 1).map(RunId).filter(|&run| run <= self.through)
    }

    fn covers(&self, name: &str) -> bool {
        let is_kept = |run| match name.split('/').nth(2).unwrap_or_default() {
            JOINED => self.kept.iter().max() == Some(&run),
            kind if self.weights_of == Some(run) && WEIGHT_KINDS.contains(&kind) => true,
            kind => ARCHIVED_KINDS.contains(&kind) || self.kept.contains(&run),
        };
        self.has_ended(name).is_some_and(|run| !(name.starts_with("sealed/") && is_kept(run)))
    }

    /// What a kept version needs stays in the store, but not on the node's disk.
    pub async fn apply(&self, cache: &Cache) -> Result<Retired, StoreError> {
        cache.retain(|folder| self.has_ended(folder).is_none()).await;
        for folder in RUN_FOLDERS {
            if cache.store().is_being_backed_up().await? {
                return Ok(Retired::PutOff);
            }
            delete_where(cache.store(), folder, |name| self.covers(name)).await?;
        }
        Ok(if cache.store().is_being_backed_up().await? { Retired::PutOff } else { Retired::Done })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Retired {
    Done,
    /// A backup holds the store, so the [`Retirement`] must be repeated.
    PutOff,
}

/// The number that one part of an object's name is, counting parts from 0.
pub fn number_at(name: &str, part: usize) -> Option<u64> {
    name.split('/').nth(part)?.parse().ok()
}

pub async fn delete_where(
    store: &Store,
    folder: &str,
    chosen: impl Fn(&str) -> bool,
) -> Result<(), StoreError> {
    for name in store.list(folder).await? {
        if chosen(&name) {
            store.delete(&name).await?;
        }
    }
    Ok(())
}
