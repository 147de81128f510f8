//! What every coordinator keeps of the updates: a [`Replica`] of the wanted versions' overlays, so that a standby can
//! take over in seconds.
//!
//! # The alerts' one rule
//!
//! What the bank remembers of a member's view of a customer, its peak and its alert, belongs to that member, customer and
//! life ([`peaks::Owner`]). It passes to whatever is served for them next, whether or not the versions between have the
//! customer, and whether or not the member sends a row again. It ends only as `docs/alerts.md` lists.
//!
//! So whatever a version's history has not taken in, the version is [owed]. A row takes that over when it is sent, and
//! once its member has caught up, [`Track::settlements`] judges every other row by it, sealed ones too. What has no row
//! yet waits beside the next history ([`listed`]).

pub mod absent;
pub mod erasures;
pub mod examined;
mod handover;
pub mod leavers;
pub mod listed;
mod owed;
pub mod peaks;
mod raised;
pub mod replaced;
mod replica;
mod sealed_lives;
mod track;
mod trouble;

use std::sync::{Arc, Weak};

use charter::Secret;
use cluster::{Node, cache::Cache, store::Store};
use tokio::{sync::Mutex, time::Instant};

use self::{erasures::Erasures, handover::Handover};
pub use self::{replica::Replica, sealed_lives::SealedLives, track::Track, trouble::Trouble};
use crate::timers;

pub struct Overlay {
    /// It holds the bundles of the wanted versions.
    pub cache: Cache,
    pub erasures: Arc<Erasures>,
    pub handover: Handover,
    /// The leader holds the lock for as long as it leads.
    pub replica: Mutex<Replica>,
    /// When the leader began to read the head in the store, or to write an entry, for as long as that lasts.
    waiting_since: parking_lot::Mutex<Weak<Instant>>,
}

impl Overlay {
    pub fn new(node: &Node, store: &Store, secret: &Secret) -> std::io::Result<Self> {
        // The runs' cache is emptied as each run ends, and a standby's never is.
        let cache = Cache::open(&node.data_dir.join("versions"), store.clone())?;
        let erasures = Arc::new(Erasures::new(node.charter.clone()));
        Ok(Self {
            cache: cache.clone(),
            replica: Replica::new(cache, node.charter.clone(), peaks::folder(node), erasures.clone()).into(),
            erasures,
            handover: Handover::new(node, store, secret),
            waiting_since: Weak::new().into(),
        })
    }

    pub fn is_stalled(&self) -> bool {
        self.waiting_since.lock().upgrade().is_some_and(|since| since.elapsed() > timers::STALLED_AFTER)
    }

    /// The wait lasts until the result is dropped.
    pub fn begin_to_wait(&self) -> Arc<Instant> {
        let mut waiting_since = self.waiting_since.lock();
        let since = waiting_since.upgrade().unwrap_or_else(|| Arc::new(Instant::now()));
        *waiting_since = Arc::downgrade(&since);
        since
    }
}
