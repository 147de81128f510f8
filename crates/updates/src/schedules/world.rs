//! The two parties, and what passes between their embedders and the oracle.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, LazyLock},
};

use bytes::Bytes;
use charter::{BatchId, CustomerKey, Digest};
use futures::FutureExt;

use super::{
    embedder::{Embedder, Line, Put},
    exports::Files,
    flaws::Flaw,
    hub::Hub,
    oracle::{Oracle, Outcome},
    runs::Version,
};
use crate::{
    BatchSet, EPOCH_UNIX_US, LoggedRow, UpdateLog,
    intent::{Attempt, Intent},
    pack::{Heads, decode, encode},
    pretend::{PretendClock, PretendStore},
    rule::Contains,
    shelf::WRITER,
};

pub type Party = usize;
pub const BANK: Party = 0;
pub const MEMBER: Party = 1;
pub const NAMES: [&str; 2] = ["bank", "member"];

/// The first is on the first roster, and the second is not.
pub type Customer = usize;
pub static KEYS: LazyLock<[CustomerKey; 2]> = LazyLock::new(|| ["0", "1"].map(CustomerKey::of));

/// Room for a hundred positions in each step.
const TICK_US: u64 = 1600;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Row(LoggedRow),
    Table,
    NoRecord,
    Withheld,
}

pub struct World {
    pub flaw: Option<Flaw>,
    /// Act as a release before 6.0.0: intents have no IDs, and an erasure lets a member's row pass by its position.
    pub is_former: bool,
    /// The embedders shorten every history where they would have tidied.
    pub only_shortens: bool,
    pub now: u64,
    pub stores: [Arc<PretendStore>; 2],
    /// The first of each is empty.
    pub backups: [Vec<BTreeMap<String, Bytes>>; 2],
    /// Puts that have failed, and may yet land.
    pub late: Vec<(Party, Put)>,
    /// The bank's two, and then the member's.
    pub embedders: [Embedder; 4],
    pub kept: Vec<Arc<Version>>,
    /// What every later table must contain, since its rows may have been dropped.
    pub dropped: [Vec<Contains>; 2],
    /// Made for the first night that needs them.
    pub files: Option<Arc<Files>>,
    pub hub: Hub,
    pub oracle: Oracle,
}

impl World {
    pub fn new(flaw: Option<Flaw>, has_wrong_clocks: bool) -> Self {
        let (stores, first) = (<[Arc<PretendStore>; 2]>::default(), Version::first());
        let embedder = |at: usize| {
            let mut embedder = Embedder {
                party: at / 2,
                line: Line { store: stores[at / 2].clone(), ..Line::default() }.into(),
                clock: PretendClock::new(if flaw == Some(Flaw::ReuseNames) { 0 } else { at as u64 }).into(),
                disk_images: vec![BTreeMap::new()],
                ..Embedder::default()
            };
            embedder.line.state.lock().own_claims = (flaw == Some(Flaw::NoCheck)).then(BTreeSet::new);
            embedder.start();
            embedder
        };
        Self {
            flaw,
            is_former: false,
            only_shortens: false,
            now: 0,
            embedders: std::array::from_fn(embedder),
            stores,
            backups: [vec![BTreeMap::new()], vec![BTreeMap::new()]],
            late: Vec::new(),
            kept: vec![first.clone()],
            dropped: Default::default(),
            files: None,
            hub: Hub::new(first),
            oracle: Oracle { has_wrong_clocks, ..Oracle::default() },
        }
    }

    pub fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    pub fn tick(&mut self) {
        self.now += 1;
        if self.is_former || self.has(Flaw::NoClaims) {
            // Their names stay, or every two commits that overlapped would pass for parted ones.
            let attempt = Attempt { position: u64::MAX, body: Digest::default(), binds: false, lost: None };
            for store in &self.stores {
                for (_, bytes) in store.0.lock().iter_mut().filter(|it| it.0.starts_with(WRITER)) {
                    if let Ok(intent) = decode::<Intent>(bytes) {
                        *bytes =
                            encode(&Intent { ids: [(Digest::default(), attempt.clone())].into(), ..intent });
                    }
                }
            }
        }
        if !self.has(Flaw::NoClock) && !self.has(Flaw::ReuseNames) {
            for embedder in &self.embedders {
                let ticks = self.now.saturating_add_signed(embedder.skew);
                *embedder.clock.unix_us.lock() = EPOCH_UNIX_US + ticks * TICK_US;
            }
        }
    }

    /// Calls the log. There is no result if the embedder is down, or the call fails, or it waits for a held put.
    pub fn call<T>(
        &mut self,
        at: usize,
        call: impl AsyncFnOnce(&UpdateLog) -> anyhow::Result<T>,
    ) -> Outcome<Option<T>> {
        let Some(process) = &self.embedders[at].process else { return Ok(None) };
        let result = call(&process.log).now_or_never().and_then(Result::ok);
        self.observe(at).map(|()| result)
    }

    pub fn look(&mut self, at: usize) -> Outcome<bool> {
        Ok(self.call(at, async |log| log.look().await)?.is_some())
    }

    /// Tells the oracle what an embedder has just written.
    pub fn observe(&mut self, at: usize) -> Outcome {
        let party = self.embedders[at].party;
        let puts = std::mem::take(&mut self.embedders[at].line.state.lock().puts);
        for (put, has_landed) in puts {
            self.oracle.written(party, &put, &self.heard_of(at))?;
            match has_landed {
                true => self.oracle.stored(party, &put, self.now),
                false => self.late.push((party, put)),
            }
        }
        if self.has(Flaw::NoJournal) {
            self.embedders[at].disk.files.lock().clear();
        }
        if self.has(Flaw::NoPutBack) {
            self.embedders[at].line.state.lock().dropped = self.oracle.names[party].keys().cloned().collect();
        }
        Ok(())
    }

    pub fn put(&mut self, party: Party, put: Put) {
        self.oracle.stored(party, &put, self.now);
        self.stores[party].0.lock().insert(put.0, put.1);
    }

    pub fn packs_in_store(&self, party: Party) -> Vec<Heads> {
        self.stores[party].0.lock().values().filter_map(|bytes| Heads::from_bytes(bytes).ok()).collect()
    }

    pub fn in_store(&self, party: Party) -> BTreeSet<BatchId> {
        let stored = BatchSet::from_iter(self.packs_in_store(party).iter().map(|it| &it.label.batches));
        self.oracle.batches_that(party, |batch| stored.contains(batch))
    }

    /// The batches that a running embedder has read.
    pub fn held(&self, at: usize) -> BTreeSet<BatchId> {
        let held = self.embedders[at].log().index().held().clone();
        self.oracle.batches_that(self.embedders[at].party, |batch| held.contains(batch))
    }

    /// Those, and all that it should know of from them or from pings.
    pub fn heard_of(&self, at: usize) -> BTreeSet<BatchId> {
        let (embedder, held) = (&self.embedders[at], self.held(at));
        let mut heard = &held | &embedder.process.as_ref().unwrap().shown;
        heard.extend(held.iter().flat_map(|batch| &self.oracle.batches[embedder.party][batch].seen));
        heard
    }

    /// Ends every fault, and lets everyone catch up.
    pub fn heal(&mut self) -> Outcome {
        for embedder in &mut self.embedders {
            embedder.start();
            embedder.is_cut_from_bank = false;
            let mut line = embedder.line.state.lock();
            (line.is_cut, line.fuse) = (false, None);
        }
        for act in [Self::finish, Self::finish, Self::check_packs, Self::collect, Self::collect] {
            for at in 0..self.embedders.len() {
                self.tick();
                act(self, at, 1)?;
            }
        }
        Ok(())
    }
}
