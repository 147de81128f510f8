//! Which objects a reader has found in the store.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use crate::{
    BatchSet,
    pack::{Encoded, Label},
};

#[derive(Default)]
pub(crate) struct Stock {
    pub loose: BTreeMap<String, Stored>,
    /// The packs as they were last listed, which most looks skip. They are in an `Arc` so that they can be gone through
    /// outside the lock, since that takes longer as the log grows.
    pub packs: Arc<BTreeMap<String, Stored>>,
    pub summaries: Vec<String>,
    /// The batches that the `summaries` name.
    pub summarised: BatchSet,
    /// What the packs hold.
    pub packed: BatchSet,
    /// The names of objects that were found damaged. Each is read in full before it counts again.
    pub damaged: BTreeSet<String>,
    /// The highest position of a batch that was passed over, since it could not be made durable.
    pub unfinished: u64,
    pub has_looked: bool,
    /// The position from which the log and the intents are listed. See `log::skipping`.
    pub start: u64,
    /// How far `start` may move up, by the last look's listing. It stays 0 unless the store is a bucket.
    pub horizon: u64,
    /// The uptime before which there is no further sweep of the whole log and all intents.
    pub next_sweep: Duration,
}

#[derive(Clone)]
pub(crate) struct Stored {
    pub label: Label,
    pub bytes: usize,
}

impl Stored {
    pub fn of(object: &Encoded) -> Self {
        Self { label: object.pack.label.clone(), bytes: object.bytes.len() }
    }
}

pub(crate) fn batches_of(objects: &BTreeMap<String, Stored>) -> BatchSet {
    objects.values().map(|stored| &stored.label.batches).collect()
}

impl Stock {
    /// A damaged object counts as absent, so that a journal puts it back.
    pub fn note_damage(&mut self, name: &str) {
        self.loose.remove(name);
        if self.packs.contains_key(name) {
            Arc::make_mut(&mut self.packs).remove(name);
        }
        if self.damaged.insert(name.into()) {
            tracing::warn!("{name} is damaged in the member's store");
        }
    }
}
