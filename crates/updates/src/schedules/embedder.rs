//! One embedder: the real log, on a line to the store whose calls the schedule can hold up or fail.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    task::Poll,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use charter::BatchId;
use futures::{
    FutureExt,
    future::{BoxFuture, poll_fn},
};
use parking_lot::Mutex;

use super::{
    intake::{Attempt, Job},
    world::{BANK, Party},
};
use crate::{
    Objects, Settings, Surroundings, UpdateLog,
    journal::Journal,
    pack::Heads,
    pretend::{PretendClock, PretendDisk, PretendStore},
    shelf,
};

const JOURNAL_KEPT: Duration = Duration::from_hours(7 * 24);

pub type Put = (String, Bytes);

#[derive(Default)]
pub struct Embedder {
    pub party: Party,
    /// `None` while it is down.
    pub process: Option<Process>,
    pub line: Arc<Line>,
    pub disk: Arc<PretendDisk>,
    pub clock: Arc<PretendClock>,
    pub disk_images: Vec<BTreeMap<u64, Vec<u8>>>,
    /// In ticks.
    pub skew: i64,
    pub is_cut_from_bank: bool,
}

/// What a crash loses.
pub struct Process {
    pub log: Arc<UpdateLog>,
    pub queue: Vec<Attempt>,
    pub job: Option<Job>,
    /// For the oracle: what the pings have stood for.
    pub shown: BTreeSet<BatchId>,
    /// For the oracle: the batches that it has numbered, and those whose claims were in the store when it did.
    pub claimed: BTreeSet<BatchId>,
    /// How far the pings say that the member has been served.
    pub member_served: u64,
}

#[derive(Default)]
pub struct Line {
    pub store: Arc<PretendStore>,
    pub state: Mutex<LineState>,
}

#[derive(Default)]
pub struct LineState {
    pub is_cut: bool,
    /// After so many more writes, one fails.
    pub fuse: Option<usize>,
    /// A batch of submissions is held up unless it is one of these.
    pub holds_all_but: Option<BTreeSet<BatchId>>,
    pub held: Option<Put>,
    /// Whether the caller of the held put is to hear of a success.
    pub verdict: Option<bool>,
    /// The other puts since the oracle last looked, and whether each has landed.
    pub puts: Vec<(Put, bool)>,
    /// Listings leave out these names.
    pub overlooked: BTreeSet<String>,
    /// If there is a set, listings show no other claim or intent than those that this line has put.
    pub own_claims: Option<BTreeSet<String>>,
    /// Puts of these names are dropped.
    pub dropped: BTreeSet<String>,
}

impl Embedder {
    pub fn start(&mut self) {
        let surroundings =
            Surroundings { store: self.line.clone(), disk: self.disk.clone(), clock: self.clock.clone() };
        let settings =
            Settings { is_bank: self.party == BANK, journal_kept_for: JOURNAL_KEPT, ..Settings::default() };
        self.process.get_or_insert_with(|| Process {
            log: UpdateLog::open(surroundings, settings).now_or_never().unwrap().into(),
            queue: Vec::new(),
            job: None,
            shown: BTreeSet::new(),
            claimed: BTreeSet::new(),
            member_served: 0,
        });
    }

    pub fn process(&mut self) -> &mut Process {
        self.process.as_mut().unwrap()
    }

    pub fn log(&self) -> Arc<UpdateLog> {
        self.process.as_ref().unwrap().log.clone()
    }

    /// What a process would find in the journal if it started now.
    pub fn journalled(&self) -> crate::BatchSet {
        let copy = PretendDisk { files: self.disk.files.lock().clone().into(), ..PretendDisk::default() };
        let journal = Journal::open(Arc::new(copy), self.clock.clone(), JOURNAL_KEPT, usize::MAX);
        journal.now_or_never().unwrap().batches().clone()
    }
}

impl Line {
    fn call<'a, T: 'a>(&'a self, call: BoxFuture<'a, Result<T>>) -> BoxFuture<'a, Result<T>> {
        Box::pin(async {
            ensure!(!self.state.lock().is_cut, "the line is cut");
            call.await
        })
    }

    fn falters(&self) -> bool {
        let fuse = &mut self.state.lock().fuse;
        std::mem::replace(fuse, fuse.and_then(|left| left.checked_sub(1))) == Some(0)
    }

    fn must_hold(&self, name: &str, bytes: &[u8]) -> bool {
        let state = self.state.lock();
        let Some(known) = state.holds_all_but.as_ref().filter(|_| name.starts_with(shelf::LOG)) else {
            return false;
        };
        let mut heads = Heads::from_bytes(bytes).unwrap_or_default().heads.into_iter();
        heads.any(|head| !known.contains(&head.id) && head.contents().any(|it| it.receipt().is_some()))
    }
}

impl Objects for Line {
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<()>> {
        self.call(Box::pin(async move {
            if self.must_hold(name, &bytes) {
                self.state.lock().held = Some((name.into(), bytes));
                let verdict =
                    poll_fn(|_| self.state.lock().verdict.take().map_or(Poll::Pending, Poll::Ready));
                ensure!(verdict.await, "the put timed out");
                return Ok(());
            }
            if let Some(own) = &mut self.state.lock().own_claims {
                own.insert(name.into());
            }
            let lands = !self.falters();
            if self.state.lock().dropped.contains(name) {
                return Ok(());
            }
            self.state.lock().puts.push(((name.into(), bytes.clone()), lands));
            if lands { self.store.put(name, bytes).await } else { bail!("the put timed out") }
        }))
    }

    fn get<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Option<Bytes>>> {
        self.call(self.store.get(name))
    }

    fn get_part<'a>(&'a self, name: &'a str, range: Range<u64>) -> BoxFuture<'a, Result<Option<Bytes>>> {
        self.call(self.store.get_part(name, range))
    }

    fn list<'a>(&'a self, folder: &'a str) -> BoxFuture<'a, Result<Vec<String>>> {
        self.call(Box::pin(async move {
            let mut names = self.store.list(folder).await?;
            let state = self.state.lock();
            let own = state.own_claims.as_ref().filter(|_| folder == shelf::WRITER);
            names.retain(|name| !state.overlooked.contains(name) && own.is_none_or(|it| it.contains(name)));
            Ok(names)
        }))
    }

    fn delete<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<()>> {
        self.call(Box::pin(async {
            ensure!(!self.falters(), "the delete failed");
            self.store.delete(name).await
        }))
    }

    fn lists_in_order(&self) -> bool {
        true
    }
}
