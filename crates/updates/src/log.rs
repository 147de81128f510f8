//! Appending to the log, following what other embedders append, and reading it back. The *head* is its last position.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    mem,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use charter::{CustomerKey, Digest};
use cluster::{blocking, clock, store::Store};
use data::Rows;
use tokio::{
    sync::{Mutex, OwnedRwLockReadGuard, RwLock, watch},
    time::Instant,
};

use crate::{
    segment::{self, ENTRY_ROWS, Entry, Index, Loss, Mark, Segment},
    shelf::{self, LOOKS, Object, Walk},
};

/// How many of the newest submissions are recognised when they come again.
const REMEMBERED_SUBMISSIONS: usize = 1 << 20;
/// How many of the newest replacements of a row are remembered, at 32 bytes each.
const REMEMBERED_REPLACEMENTS: usize = if cfg!(test) { 4 } else { 1 << 20 };
/// The newest segments stay in memory, since the coordinator is about to ask for them.
const CACHED_SEGMENTS: usize = 256;
const CACHED_BYTES: usize = 128 << 20;
/// Packs have their own cache, or a version that is catching up would push out the newest segments.
const CACHED_PACKS: usize = 2;
/// The most positions that one append may skip. The bank's word decides the skip, and must not use them all up.
pub const LONGEST_SKIP: u64 = 1 << 32;
/// How many arrival times are kept. Entries within a second of each other share one, so this covers over an hour.
const ARRIVALS: usize = 4096;
/// A log that has had no word from its store for this long may lack what other embedders have appended.
const FOLLOWED_WITHIN: Duration = Duration::from_secs(5);
/// For this long after an append, another is expected.
const STREAM_GAP: Duration = Duration::from_millis(500);

/// Rows or erasures that are ready to be appended.
pub struct Submission {
    id: Digest,
    body: Digest,
    entries: Vec<(Entry, Bytes)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Appended {
    /// The submission is durable, and ends at this position. It may have been there already.
    At(u64),
    /// A submission with a different body has already used this ID.
    IdTaken,
}

pub struct Log {
    store: Store,
    /// Held by whoever moves the head.
    submissions: Mutex<Submissions>,
    customers: Arc<RwLock<Customers>>,
    objects: Mutex<Objects>,
    tip: watch::Sender<Tip>,
    /// When the store was last asked where the log ends, and showed it.
    followed_ms: AtomicI64,
}

/// Where each customer's latest row and latest erasure are.
#[derive(Default)]
pub struct Customers {
    /// Only half of each key is kept, to save memory. Whoever reads the row compares the whole key.
    rows: HashMap<[u8; 16], u64>,
    /// Oldest first, each row that has lately been replaced: whose it is, and the positions for which it stood.
    replaced: VecDeque<([u8; 16], Range<u64>)>,
    /// The earliest position for which [`Self::rows_as_of`] has an answer.
    pub horizon: u64,
    pub erasures: HashMap<CustomerKey, u64>,
    pub losses: Losses,
}

#[derive(Clone, Copy, Default)]
pub struct Losses {
    /// It spans all that has been lost since the latest repair.
    pub open: Option<Loss>,
    /// The position of the latest repair.
    pub repaired: u64,
}

#[derive(Default)]
struct Submissions {
    /// By ID: the digest of the body, and the position.
    known: HashMap<Digest, (Digest, u64)>,
    order: VecDeque<Digest>,
    accepted_ms: u64,
    /// When this embedder last wrote the head itself.
    appended: Option<Instant>,
}

#[derive(Default)]
struct Objects {
    /// The objects that hold the log, by their last and first positions. They can overlap.
    places: BTreeMap<(u64, u64), Object>,
    loose: VecDeque<(Object, Arc<Segment>)>,
    packs: VecDeque<(Object, Arc<Segment>)>,
}

/// All that a ping needs, so that it waits for no lock that is held for long.
#[derive(Default)]
struct Tip {
    head: u64,
    /// For each group of entries that arrived together, its last position and the time when its first one arrived.
    arrivals: VecDeque<(u64, i64)>,
}

impl Submission {
    /// Each of the pieces may have [`ENTRY_ROWS`] rows. This compresses them, so it blocks.
    pub fn of_rows(id: Digest, body: Digest, pieces: &[Rows]) -> Self {
        let entry = |rows: &Rows| {
            (Entry::of(rows.customers().map(|customer| customer.key()), false), segment::compress(rows))
        };
        Self { id, body, entries: pieces.iter().map(entry).collect() }
    }

    pub fn of_erasures(id: Digest, body: Digest, customers: &[CustomerKey]) -> Self {
        let entry = |keys: &[CustomerKey]| (Entry::of(keys.iter().copied(), true), Bytes::new());
        Self { id, body, entries: customers.chunks(ENTRY_ROWS).map(entry).collect() }
    }

    /// The operator's word that all the lost entries have been handed in again.
    pub fn of_repair(id: Digest) -> Self {
        let entry = Entry { mark: Some(Mark::Repaired), ..Entry::default() };
        Self { id, body: Digest::default(), entries: vec![(entry, Bytes::new())] }
    }

    pub fn rows(&self) -> usize {
        self.entries.iter().map(|(entry, _)| entry.keys().len()).sum()
    }
}

impl Customers {
    pub fn row(&self, customer: &CustomerKey) -> Option<u64> {
        self.rows.get(&half(customer)).copied()
    }

    /// Where the row is that stood for each of these customers at this position, unless that is before the horizon.
    pub fn rows_as_of(&self, customers: &[CustomerKey], position: u64) -> Option<Vec<Option<u64>>> {
        let replaced = self.replaced.iter().rev().take_while(|(_, stood)| stood.end > position);
        let earlier: HashMap<_, _> =
            replaced.filter(|it| it.1.start <= position).map(|(key, stood)| (key, stood.start)).collect();
        let row = |key| self.row(key).filter(|&it| it <= position).or(earlier.get(&half(key)).copied());
        (position >= self.horizon).then(|| customers.iter().map(row).collect())
    }

    pub fn is_erased_after(&self, customer: &CustomerKey, position: u64) -> bool {
        self.erasures.get(customer).is_some_and(|&erased| erased > position)
    }

    pub(crate) fn note(&mut self, entry: &Entry) {
        self.losses.note(entry);
        if entry.erases {
            return self.erasures.extend(entry.keys().map(|key| (key, entry.position)));
        }
        for key in entry.keys().map(|key| half(&key)) {
            // An entry that is noted again changes nothing.
            let latest = self.rows.entry(key).or_insert(entry.position);
            if *latest < entry.position {
                if self.replaced.len() == REMEMBERED_REPLACEMENTS {
                    self.horizon = self.replaced.pop_front().map_or(0, |(_, stood)| stood.end);
                }
                self.replaced.push_back((key, *latest..entry.position));
                *latest = entry.position;
            }
        }
    }
}

impl Losses {
    pub(crate) fn note(&mut self, entry: &Entry) {
        match entry.mark {
            Some(Mark::LostFrom(first)) => {
                self.open = Some(Loss { first: self.open.map_or(first, |it| it.first), last: entry.position })
            }
            Some(Mark::Repaired) => *self = Self { open: None, repaired: entry.position },
            None => {}
        }
    }
}

fn half(key: &CustomerKey) -> [u8; 16] {
    key.0.as_chunks().0[0]
}

/// Milliseconds by a clock that is never set.
fn steady_ms() -> i64 {
    clock::now().0.as_millis() as i64
}

impl Log {
    /// Reads every index. The ages of the entries found here come from the wall clock, which no later call relies on.
    pub async fn open(store: Store) -> Result<Self> {
        let (submissions, customers, objects, tip, followed_ms) = Default::default();
        let log = Self { store, submissions, customers, objects, tip, followed_ms };
        let offset = steady_ms() - clock::unix_ms() as i64;
        let arrived = |entry: &Entry| (entry.accepted_ms as i64 + offset).min(steady_ms());
        log.walk(&mut *log.submissions.lock().await, arrived).await?;
        Ok(log)
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    pub fn head(&self) -> u64 {
        self.tip.borrow().head
    }

    /// Whether an append or a look at the store has lately succeeded.
    pub fn is_followed(&self) -> bool {
        self.unfollowed_for() < FOLLOWED_WITHIN
    }

    /// The time since the last successful append, [`Self::catch_up`] or [`Self::poll`] began.
    pub fn unfollowed_for(&self) -> Duration {
        Duration::from_millis((steady_ms() - self.followed_ms.load(Relaxed)).max(0) as u64)
    }

    pub async fn wait_beyond(&self, position: u64) {
        self.tip.subscribe().wait_for(|tip| tip.head > position).await.ok();
    }

    /// For how many milliseconds the first entry after this position has waited.
    pub fn waited_ms(&self, position: u64) -> u64 {
        let arrivals = &self.tip.borrow().arrivals;
        let first = arrivals.get(arrivals.partition_point(|&(last, _)| last <= position));
        first.map_or(0, |&(_, arrived)| (steady_ms() - arrived).max(0) as u64)
    }

    /// The result is at least as new as the head was before this call. Appends wait while the guard is held.
    pub async fn customers(&self) -> OwnedRwLockReadGuard<Customers> {
        self.customers.clone().read_owned().await
    }

    /// Whether the head is being moved, or was just moved by an append here. An append finds what other embedders
    /// have written, so looking for that meanwhile would only make it wait for more calls to the store.
    pub fn is_moving(&self) -> bool {
        let has_just_appended =
            |known: &Submissions| known.appended.is_some_and(|at| at.elapsed() < STREAM_GAP);
        self.submissions.try_lock().map_or(true, |known| has_just_appended(&known))
    }

    /// Reads what other embedders have appended, or all of the log if the store has gone back to before the head.
    pub async fn catch_up(&self) -> Result<()> {
        let has_head = self.walk(&mut *self.submissions.lock().await, |_| steady_ms()).await?;
        if has_head { Ok(()) } else { self.reread().await }
    }

    /// A cheaper [`Self::catch_up`]: one call to the store if nothing is new. It misses news that is already packed.
    pub async fn poll(&self) -> Result<()> {
        let began = steady_ms();
        if self.store.get(&Object::Loose { first: self.head() + 1 }.name()).await?.is_some() {
            return self.catch_up().await;
        }
        self.followed_ms.fetch_max(began, Relaxed);
        Ok(())
    }

    /// Forgets the rows that compaction has dropped, and notes as a loss whatever else the store no longer has.
    pub async fn reread(&self) -> Result<()> {
        let afresh = Self::open(self.store.clone()).await?;
        let mut known = self.submissions.lock().await;
        afresh.walk(&mut *afresh.submissions.lock().await, |_| steady_ms()).await?;
        afresh.append(&[], self.head()).await?;
        mem::swap(&mut *self.customers.write().await, &mut *afresh.customers.write().await);
        mem::swap(&mut *self.objects.lock().await, &mut *afresh.objects.lock().await);
        mem::swap(&mut *known, &mut *afresh.submissions.lock().await);
        blocking(|| drop(afresh)).await;
        Ok(())
    }

    /// Stores these submissions as one object, leaving out repeats. New entries come after `served`, the highest
    /// position that the bank has seen. That is beyond the head only if the store was restored from an older copy,
    /// and the positions in between are then marked as lost.
    pub async fn append(&self, group: &[Submission], served: u64) -> Result<Vec<Appended>> {
        let mut known = self.submissions.lock().await;
        loop {
            let (began, head, accepted_ms) =
                (steady_ms(), self.head(), clock::unix_ms().max(known.accepted_ms));
            let (mut position, mut fresh) = (served.clamp(head, head + LONGEST_SKIP), HashMap::new());
            let lost = (position > head).then(|| Segment::lost(Loss { first: head + 1, last: position }));
            let mut segment = lost.unwrap_or_default();
            let mut place = |Submission { id, body, entries }: &Submission| {
                let append = || {
                    for (at, (entry, cells)) in entries.iter().enumerate() {
                        position += 1;
                        let submission = (at + 1 == entries.len()).then_some((*id, *body));
                        segment.push(
                            Entry { position, accepted_ms, submission, ..entry.clone() },
                            cells.clone(),
                        );
                    }
                    (*body, position)
                };
                let (first, end) =
                    *known.known.get(id).unwrap_or_else(|| fresh.entry(*id).or_insert_with(append));
                if first == *body { Appended::At(end) } else { Appended::IdTaken }
            };
            let appended = group.iter().map(&mut place).collect();
            if position == head {
                return Ok(appended);
            }
            (segment.index.first, segment.index.last) = (head + 1, position);
            let object = Object::Loose { first: head + 1 };
            let (bytes, segment) = blocking(|| (segment::encode(&segment), Arc::new(segment))).await;
            if self.store.put_if_absent(&object.name(), bytes).await?
                && shelf::packed_through(&self.store).await? <= head
            {
                self.objects.lock().await.cache(object, segment.clone());
                self.absorb(&mut known, object, segment.index.clone(), |_| steady_ms()).await;
                known.appended = Some(Instant::now());
                self.followed_ms.store(began, Relaxed);
                return Ok(appended);
            }
            // Another embedder wrote or packed first. If this write did count, the next round finds its submissions.
            self.walk(&mut known, |_| steady_ms()).await?;
        }
    }

    /// A segment that holds this position, or says that it is lost. There is none beyond the head.
    pub async fn segment(&self, position: u64) -> Result<Option<Arc<Segment>>> {
        let mut looks = 0;
        loop {
            let objects = self.objects.lock().await;
            let holding =
                objects.places.range((position, 0)..).find(|(_, object)| object.first() <= position);
            let Some((&place, &object)) = holding else { return Ok(None) };
            if let Some((_, segment)) = objects.loose.iter().chain(&objects.packs).find(|it| it.0 == object) {
                return Ok(Some(segment.clone()));
            }
            drop(objects);
            let loaded = object.load(&self.store).await?;
            let is_current = match object {
                Object::Loose { first } => shelf::packed_through(&self.store).await? < first,
                Object::Pack(_) => true,
            };
            if let Some(segment) = loaded.filter(|_| is_current).map(Arc::new) {
                self.objects.lock().await.cache(object, segment.clone());
                return Ok(Some(segment));
            }
            let (packs, mut objects) = (shelf::packs(&self.store).await?, self.objects.lock().await);
            for pack in packs {
                let is_covered = |_: &_, object: &mut Object| object.first() >= pack.first;
                objects.places.extract_if((pack.first, 0)..(pack.last + 1, 0), is_covered).for_each(drop);
                objects.places.insert((pack.last, pack.first), Object::Pack(pack));
            }
            looks = if objects.places.get(&place) == Some(&object) { looks + 1 } else { 0 };
            if looks == LOOKS {
                objects.cache(object, Segment::lost(Loss { first: object.first(), last: place.0 }).into());
            }
        }
    }

    /// Returns whether the store still has the object that holds the head.
    async fn walk(&self, known: &mut Submissions, arrived: impl Fn(&Entry) -> i64) -> Result<bool> {
        let (began, mut walk) = (steady_ms(), Walk::after(&self.store, self.head()));
        while let Some((object, index)) = walk.next().await? {
            self.absorb(known, object, index, &arrived).await;
        }
        self.followed_ms.store(began, Relaxed);
        Ok(self.objects.lock().await.places.values().next_back().is_none_or(|&it| walk.has_found(it)))
    }

    /// Takes in one object's index. The head moves last, so a call that is cut short can simply be repeated.
    async fn absorb(
        &self,
        known: &mut Submissions,
        object: Object,
        index: Index,
        arrived: impl Fn(&Entry) -> i64,
    ) {
        let mut customers = self.customers.clone().write_owned().await;
        // A large map takes a while to grow.
        let index = blocking(move || {
            index.entries.iter().for_each(|entry| customers.note(entry));
            index
        })
        .await;
        self.objects.lock().await.places.insert((index.last, object.first()), object);
        index.entries.iter().for_each(|entry| known.note(entry));
        self.tip.send_modify(|tip| {
            index.entries.iter().for_each(|entry| tip.note(entry.position, arrived(entry)));
            tip.head = index.last;
        });
    }
}

impl Submissions {
    fn note(&mut self, entry: &Entry) {
        self.accepted_ms = self.accepted_ms.max(entry.accepted_ms);
        let Some((id, body)) = entry.submission else { return };
        self.known.insert(id, (body, entry.position));
        self.order.push_back(id);
        if self.order.len() > REMEMBERED_SUBMISSIONS {
            self.order.pop_front().and_then(|oldest| self.known.remove(&oldest));
        }
    }
}

impl Objects {
    fn cache(&mut self, object: Object, segment: Arc<Segment>) {
        let (cached, most) = match object {
            Object::Loose { .. } => (&mut self.loose, CACHED_SEGMENTS),
            Object::Pack(_) => (&mut self.packs, CACHED_PACKS),
        };
        cached.push_front((object, segment));
        let mut bytes = 0;
        let fits = |(_, segment): &&(_, Arc<Segment>)| {
            bytes += segment.bytes();
            bytes <= CACHED_BYTES
        };
        let fitting = cached.iter().take(most).take_while(fits).count();
        cached.truncate(fitting.max(1));
    }
}

impl Tip {
    fn note(&mut self, position: u64, arrived: i64) {
        match self.arrivals.back_mut() {
            Some((last, since)) if arrived - *since < 1000 => *last = position,
            _ => self.arrivals.push_back((position, arrived)),
        }
        if self.arrivals.len() > ARRIVALS {
            self.arrivals.pop_front();
        }
    }
}
