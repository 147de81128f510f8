//! What every coordinator keeps of the updates: a [`Replica`] of the wanted versions' overlays, so that a standby can
//! take over in seconds.

pub mod erasures;
mod replica;
mod track;
mod trouble;

use std::sync::{Arc, Weak};

use charter::Secret;
use cluster::{Node, cache::Cache, store::Store};
use tokio::{sync::Mutex, time::Instant};

use self::erasures::Erasures;
pub use self::{erasures::Doubt, replica::Replica, track::Track, trouble::Trouble};
use crate::{
    alerts::{Facts, checkpoint::Sources},
    timers,
};

pub struct Overlay {
    pub erasures: Arc<Erasures>,
    pub facts: Arc<Facts>,
    /// The leader holds the lock for as long as it leads.
    pub replica: Mutex<Replica>,
    /// When the leader began to read the head in the store, or to write an entry, for as long as that lasts.
    waiting_since: parking_lot::Mutex<Weak<Instant>>,
}

impl Overlay {
    pub fn new(node: &Node, store: &Store, secret: &Secret) -> std::io::Result<Self> {
        // A cache of its own: the runs' cache is emptied as each run ends, and on a standby never.
        // A version stays long enough for the system to write it out, which unpaced would be all at once.
        let cache = Cache::open(&node.data_dir.join("versions"), store.clone())?.paced();
        let erasures = Arc::new(Erasures::new(node.charter.clone()));
        let sources = Sources { cache, charter: node.charter.clone(), erasures: erasures.clone() };
        let facts = Arc::new(Facts::new(node, sources, secret));
        Ok(Self {
            replica: Replica::new(facts.clone()).into(),
            erasures,
            facts,
            waiting_since: Weak::new().into(),
        })
    }

    pub fn is_stalled(&self) -> bool {
        self.waiting_since.lock().upgrade().is_some_and(|since| since.elapsed() > timers::STALLED_AFTER)
    }

    /// Marks the start of a wait for the store, for [`Self::is_stalled`]. It lasts until the result is dropped.
    pub fn begin_to_wait(&self) -> Arc<Instant> {
        let mut waiting_since = self.waiting_since.lock();
        let since = waiting_since.upgrade().unwrap_or_else(|| Arc::new(Instant::now()));
        *waiting_since = Arc::downgrade(&since);
        since
    }
}
