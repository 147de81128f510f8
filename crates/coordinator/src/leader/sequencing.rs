//! What the sequencer of updates shares with the leader's other duties.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};

use bundle::changes::VerifiedChanges;
use charter::{Revision, Version};
use commit::overlay::Sequencer;
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use crate::overlay::Track;

pub struct State {
    pub sequencer: Sequencer<VerifiedChanges>,
    /// The versions that are loaded and up to date, which are the ones that members are asked about.
    pub tracks: Vec<Arc<Track>>,
    /// The loaded versions that have every alert which the facts call for, each with the revision since which that is
    /// so.
    pub judged: BTreeMap<Version, charter::Revision>,
    /// No entry is written until the leader knows which revisions others remember.
    pub may_write: bool,
    /// When the pace allows the next entry.
    pub next_entry: Instant,
    /// When the members are to be asked for it.
    pub next_question: Instant,
    pub lagging: BTreeMap<String, String>,
    /// The members whose embedders have all been failing for some time.
    pub unanswering: BTreeSet<String>,
    /// By member, the versions in which it has last said that it can never catch up, and why.
    pub barred: BTreeMap<String, Vec<(Version, String)>>,
}

/// The state of the sequencer's session, while it has one.
#[derive(Default)]
pub struct Sequencing {
    state: Mutex<Weak<watch::Sender<State>>>,
    /// Held from an entry's draft until its announcement. A switch takes it, to fall between two entries.
    pub turn: Arc<tokio::sync::Mutex<()>>,
}

impl Sequencing {
    /// The session lasts until the result is dropped.
    pub fn begin(&self, state: State) -> Arc<watch::Sender<State>> {
        let state = Arc::new(watch::Sender::new(state));
        *self.state.lock() = Arc::downgrade(&state);
        state
    }

    pub fn state(&self) -> Option<Arc<watch::Sender<State>>> {
        self.state.lock().upgrade()
    }

    pub fn lagging(&self) -> BTreeMap<String, String> {
        self.state().map(|state| state.borrow().lagging.clone()).unwrap_or_default()
    }

    /// Whether some member's embedders have all been failing for some time.
    pub fn lacks_a_member(&self) -> bool {
        self.state().is_some_and(|state| !state.borrow().unanswering.is_empty())
    }

    /// The revision that this leader has last found in the ledger, or written there.
    pub fn announced(&self) -> Option<Revision> {
        self.state().map(|state| state.borrow().sequencer.announced().revision)
    }
}
