//! Appending to the log, following what other embedders append, and reading it back. The *head* is its last position.

mod recovery;
mod renewals;
mod rivals;
pub(crate) mod word;

use std::{
    collections::{BTreeMap, HashMap, HashSet, VecDeque},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use charter::{CustomerKey, Digest, Version};
use cluster::{blocking, clock, store::Store};
use data::Rows;
use tokio::{
    sync::{Mutex, OwnedRwLockReadGuard, RwLock, watch},
    time::Instant,
};

pub use self::renewals::Renewals;
use self::{recovery::Doubts, word::Word};
use crate::{
    ages::Ages,
    compact,
    journal::Journal,
    losses::Losses,
    order::{Knowledge, Writer},
    segment::{self, ENTRY_ROWS, Entry, Index, Loss, Mark, Origin, Segment, Stamp, Stamps},
    shelf::{self, KeepsChanging, LOOKS, Object, WALKS, Walk},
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
/// The most positions that an embedder skips on a gateway's word, which must not use them all up.
pub const LONGEST_SKIP: u64 = 1 << 32;
/// No append skips straight to beyond this position, whoever asks.
const FURTHEST_SKIP: u64 = 1 << 62;
/// How many arrival times are kept. Entries within a second of each other share one, so this covers over an hour.
const ARRIVALS: usize = 4096;
/// A log that has had no word from its store for this long may lack what other embedders have appended.
const FOLLOWED_WITHIN: Duration = Duration::from_secs(5);
/// For this long after an append, another is expected.
const STREAM_GAP: Duration = Duration::from_millis(500);

/// Rows or erasures that are ready to be appended.
#[derive(Clone)]
pub struct Submission {
    id: Digest,
    body: Digest,
    entries: Vec<(Entry, Bytes)>,
    /// If it is handed in again, the position after which everything in the log is newer.
    after: Option<u64>,
    /// It was first sent after the log had reached this position, so it is no retry of anything up to there.
    made_after: u64,
    /// The last position that it may follow.
    latest: u64,
    /// A journal appends it although the log has its ID, since that is from a retry.
    dates_a_retry: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Appended {
    /// The submission is durable, and ends at this position. It may have been there already.
    At(u64),
    /// A submission with a different body has already used this ID.
    IdTaken,
    /// The log lacks this ID, but the store has lately lost the IDs up to this position. If it is one of those, it
    /// could undo what followed it, so it was not taken.
    MayBeLost { through: u64 },
    /// It was not taken, since the log has passed the last position that it may follow.
    Overtaken,
}

pub struct Log {
    store: Store,
    journal: Option<Journal>,
    writer: Writer,
    /// A time that stands in for the wall clock's, unless it is 0.
    #[cfg(test)]
    pub(crate) false_time_ms: std::sync::atomic::AtomicU64,
    /// Held by whoever moves the head.
    submissions: Mutex<Submissions>,
    customers: Arc<RwLock<Customers>>,
    objects: Mutex<Objects>,
    tip: watch::Sender<Tip>,
    /// When the store was last asked where the log ends, and showed it.
    followed_ms: AtomicI64,
    /// The furthest position that the bank has seen, once it has said.
    heard: watch::Sender<Option<u64>>,
    word: watch::Sender<Word>,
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
    /// The log has no more rows and erasures than this.
    pub noted: usize,
    pub(crate) dates: crate::erasures::Dates,
}

#[derive(Default)]
struct Submissions {
    /// By ID: the digest of the body, and the position.
    known: HashMap<Digest, (Digest, u64)>,
    order: VecDeque<Digest>,
    knowledge: Knowledge,
    /// When this embedder last wrote the head itself.
    appended: Option<Instant>,
    stamps: Stamps,
    /// The IDs up to this position are known to be too old to be remembered.
    forgotten: u64,
    /// The last position at which a journal has appended an entry again.
    last_moved: u64,
    /// It spans the entries that any journal has put back, and that no mark of that or of a repair follows.
    put_back: Option<Loss>,
    doubts: Doubts,
}

#[derive(Default)]
struct Objects {
    /// The objects that hold the log, by their last and first positions. They can overlap.
    places: BTreeMap<(u64, u64), Object>,
    /// Those of the places at which the store had nothing.
    holes: Vec<Loss>,
    loose: VecDeque<(Object, Arc<Segment>)>,
    packs: VecDeque<(Object, Arc<Segment>)>,
}

/// All that a ping needs, so that it waits for no lock that is held for long.
#[derive(Default)]
struct Tip {
    head: u64,
    open_loss: Option<Loss>,
    /// For each group of entries that arrived together, its last position and the time when its first one arrived.
    arrivals: VecDeque<(u64, i64)>,
    /// The last position whose entry was lost for a while, and so was acknowledged before it arrived here.
    undated: u64,
}

impl Submission {
    /// Each of the pieces may have [`ENTRY_ROWS`] rows. This compresses them, so it blocks.
    pub fn of_rows(id: Digest, body: Digest, pieces: &[Rows]) -> Self {
        let entry = |rows: &Rows| {
            (Entry::of(rows.customers().map(|customer| customer.key()), false), segment::compress(rows))
        };
        Self::new(id, body, pieces.iter().map(entry).collect())
    }

    pub fn of_erasures(id: Digest, body: Digest, customers: &[CustomerKey]) -> Self {
        let entry = |keys: &[CustomerKey]| (Entry::of(keys.iter().copied(), true), Bytes::new());
        Self::new(id, body, customers.chunks(ENTRY_ROWS).map(entry).collect())
    }

    /// The operator's word that what was lost between these positions has been handed in again. With none, it
    /// stands for all that is lost when it is appended.
    pub fn of_repair(id: Digest, lost: Option<Loss>) -> Self {
        Self::of_mark(id, Mark::Replaced(vec![lost.unwrap_or(Loss { first: 0, last: u64::MAX })]))
    }

    /// The operator's word that what was lost between these positions is in the member's next table.
    pub fn of_repair_by_table(id: Digest, lost: Loss) -> Self {
        Self::of_mark(id, Mark::InTable(vec![lost]))
    }

    fn of_mark(id: Digest, mark: Mark) -> Self {
        let entry = Entry { mark: Some(mark), ..Entry::default() };
        Self::new(id, Digest::default(), vec![(entry, Bytes::new())])
    }

    fn new(id: Digest, body: Digest, entries: Vec<(Entry, Bytes)>) -> Self {
        Self { id, body, entries, after: None, made_after: u64::MAX, latest: u64::MAX, dates_a_retry: false }
    }

    /// Says that it may have been sent before, though not before the log had reached this position.
    #[must_use]
    pub fn made_after(self, position: u64) -> Self {
        Self { made_after: position, ..self }
    }

    /// Names a version that had been served before it was first sent. No erasure under an earlier one ends its rows.
    #[must_use]
    pub fn under(mut self, version: Version) -> Self {
        self.entries.iter_mut().for_each(|(entry, _)| entry.version = version);
        self
    }

    /// Notes how far each member's log has come by now. An erasure drops no member's row that is later.
    #[must_use]
    pub fn after_positions(mut self, positions: &BTreeMap<String, u64>) -> Self {
        self.entries.iter_mut().for_each(|(entry, _)| entry.positions_before.clone_from(positions));
        self
    }

    /// Has it taken only if the log has not passed this position by then.
    #[must_use]
    pub fn no_later_than(self, position: u64) -> Self {
        Self { latest: position, ..self }
    }

    /// Makes it part of a repair, which leaves out every customer of whom the log has anything after this position.
    #[must_use]
    pub fn older_than_all_after(mut self, position: u64) -> Self {
        self.entries.iter_mut().for_each(|(entry, _)| entry.origin = Some(Origin::Repair(position)));
        Self { after: Some(position), ..self }
    }

    /// Says at which position the rows of a repair were first acknowledged, so that a table from there on outranks them.
    #[must_use]
    pub fn first_at(mut self, position: u64) -> Self {
        for (entry, _) in &mut self.entries {
            (entry.in_tables_from, entry.lost_at) = (Some(position), Some(position));
        }
        self
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().map(|(entry, _)| entry)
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

    pub(crate) fn stands_erased(&self, customer: &CustomerKey) -> bool {
        self.is_erased_after(customer, self.row(customer).unwrap_or(0))
    }

    pub(crate) fn note(&mut self, entry: &Entry) {
        self.losses.note(entry);
        self.dates.note(entry);
        self.noted += entry.keys().len();
        if entry.erases {
            return self.erasures.extend(entry.keys().map(|key| (key, entry.position)));
        }
        for key in entry.customers().map(|key| half(&key)) {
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
        Self::read(store, None).await
    }

    async fn read(store: Store, journal: Option<Journal>) -> Result<Self> {
        for _ in 0..WALKS {
            if let Some(log) = Self::try_read(store.clone(), journal.clone()).await? {
                return Ok(log);
            }
        }
        Err(KeepsChanging.into())
    }

    /// Returns nothing if a sweep has overtaken the reading.
    async fn try_read(store: Store, journal: Option<Journal>) -> Result<Option<Self>> {
        let (submissions, customers, objects, tip, followed_ms, heard, word) = Default::default();
        let writer = getrandom::u32().map_err(|error| anyhow!("no randomness: {error}"))?.max(1);
        let log = Self {
            store,
            journal,
            writer,
            #[cfg(test)]
            false_time_ms: 0.into(),
            submissions,
            customers,
            objects,
            tip,
            followed_ms,
            heard,
            word,
        };
        let (began, mut known) = (steady_ms(), log.submissions.lock().await);
        let offset = began - clock::unix_ms() as i64;
        let arrived = |entry: &Entry| (entry.accepted_ms as i64 + offset).min(steady_ms());
        known.doubts = Doubts::at_start(&log.store).await?;
        let mut walk = Walk::after(&log.store, 0);
        log.read_on(&mut known, &mut walk, arrived).await?;
        if walk.was_overtaken().await? {
            return Ok(None);
        }
        // A hole among the packs stays a hole, since the operator may yet find the pack.
        let (packed, objects) = (shelf::packed_through(&log.store).await?, log.objects.lock().await);
        known.doubts.is_stale = objects.holes.iter().any(|hole| hole.first > packed);
        log.note_followed(began);
        drop((known, objects, walk));
        Ok(Some(log))
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    pub fn head(&self) -> u64 {
        self.tip.borrow().head
    }

    /// It spans all that the store has lost, and that has been neither put back nor repaired.
    pub fn open_loss(&self) -> Option<Loss> {
        self.tip.borrow().open_loss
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

    /// Whether an entry after this position may have waited for longer than [`Self::waited_ms`] says.
    pub fn has_undated_after(&self, position: u64) -> bool {
        self.tip.borrow().undated > position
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
        let mut known = self.submissions.lock().await;
        if !known.doubts.are_open() {
            self.walk(&mut known).await?;
        }
        self.settle(&mut known, None).await
    }

    /// A cheaper [`Self::catch_up`]: two calls to the store if nothing is new.
    pub async fn poll(&self) -> Result<()> {
        let (began, head) = (steady_ms(), self.head());
        // In this order, an object that is being packed is found by one call or the other.
        if self.store.get(&Object::Loose { first: head + 1 }.name()).await?.is_some()
            || shelf::packed_through(&self.store).await? > head
        {
            return self.catch_up().await;
        }
        self.note_followed(began);
        Ok(())
    }

    /// Finishes an append that has stood half done since the last call. It would otherwise land with the next append,
    /// and outrank a table that was exported in between. `seen` is kept from one call to the next.
    /// `served` is as for [`Self::append`]. While it is unknown, the position may be a lost one, so nothing is finished.
    pub async fn finish_abandoned(&self, seen: &mut Vec<String>, served: Option<u64>) -> Result<()> {
        // An append that is under way here will finish it, and must not be raced.
        let is_next = |name: &str| {
            let first = self.head() + 1;
            !self.is_moving() && served.is_some_and(|it| it < first) && name == Object::Loose { first }.name()
        };
        Ok(self.store.settle_votes(shelf::LOOSE, seen, is_next).await?)
    }

    /// Forgets the rows that compaction has dropped, and notes as a loss whatever else the store no longer has.
    pub async fn reread(&self) -> Result<()> {
        let afresh = Self::open(self.store.clone()).await?;
        let mut known = self.submissions.lock().await;
        known.doubts.is_stale = true;
        self.settle(&mut known, Some(afresh)).await
    }

    /// Drops from the caches every object that a pack has replaced. After this, [`Self::segment`] gives no row that
    /// any embedder had swept by now. [`Customers`] may still name such a row, so only its segment can vouch for it.
    pub async fn forget_replaced(&self) -> Result<()> {
        let (packs, mut objects) = (shelf::packs(&self.store).await?, self.objects.lock().await);
        objects.loose.retain(|(object, _)| !object.is_replaced(&packs));
        objects.packs.retain(|(object, _)| !object.is_replaced(&packs));
        Ok(())
    }

    /// Where the submission with this ID ends, by the store's word. There is none if the store has lost it.
    pub async fn position_of(&self, id: Digest) -> Result<Option<u64>> {
        let mut known = self.submissions.lock().await;
        match known.known.get(&id) {
            Some(&(_, position)) => _ = self.confirm(&mut known, position).await?,
            None => self.walk(&mut known).await?,
        }
        self.settle(&mut known, None).await?;
        Ok(known.known.get(&id).map(|&(_, position)| position))
    }

    /// Where this very submission ends, if the log has it. It is then as durable as after [`Self::append`].
    pub async fn repeat(&self, id: Digest, body: Digest) -> Result<Option<u64>> {
        let position = self.position_of(id).await?;
        let found = self.submissions.lock().await.known.get(&id).copied();
        let position = position.filter(|&position| found == Some((body, position)));
        self.copy_through(position.unwrap_or(0)).await?;
        Ok(position)
    }

    /// Stores these submissions as one object, leaving out repeats. New entries come after `served`, the highest
    /// position that the bank has seen. That is beyond the head only if the store was restored from an older copy,
    /// and the positions in between are then marked as lost. The caller decides how far to trust the bank.
    pub async fn append(&self, group: &[Submission], served: u64) -> Result<Vec<Appended>> {
        self.append_and_mark(group, served, true).await
    }

    /// Marks as lost the positions from the head to `served`. Unlike an empty [`Self::append`], it takes no new one.
    pub async fn skip_to(&self, served: u64) -> Result<()> {
        self.append_and_mark(&[], served, false).await.map(drop)
    }

    /// Notes the furthest position that the bank has seen. A journal appends nothing until that is known, since it could
    /// take the position of a lost entry, and so hide the loss. Returns whether it was unknown until now.
    pub fn hear(&self, served: u64) -> bool {
        let (served, mut is_first) = (Some(self.within_reach(served)), false);
        self.heard.send_modify(|heard| (is_first, *heard) = (heard.is_none(), served.max(*heard)));
        is_first
    }

    /// Whether [`Self::hear`] or an append has ended that wait.
    pub fn has_heard(&self) -> bool {
        self.heard.borrow().is_some()
    }

    fn within_reach(&self, served: u64) -> u64 {
        if served <= FURTHEST_SKIP { served } else { served.min(self.head() + LONGEST_SKIP) }
    }

    async fn append_and_mark(
        &self,
        group: &[Submission],
        served: u64,
        marks_recovery: bool,
    ) -> Result<Vec<Appended>> {
        let mut known = self.submissions.lock().await;
        let served = self.within_reach(served);
        self.hear(served);
        loop {
            self.settle(&mut known, None).await?;
            // What a journal has appended unasked may stand in the place of an entry that the bank has seen.
            let lost = known.stamps.last_lost().unwrap_or(0).max(known.last_moved.min(served));
            known.knowledge.note_lost(lost);
            let is_held = known.has_more_to_append() && self.current_word().is_none();
            // The word has come back since the doubts were settled, and what the journal has goes first.
            if !is_held && known.doubts.awaits_word {
                continue;
            }
            if is_held && !group.is_empty() {
                // The repair of an open loss may be what lets a gateway start, so it cannot wait for one.
                ensure!(
                    self.open_loss().is_some(),
                    "the store has gone back, and nobody has lately told this embedder how far the log had come; \
                     start a gateway or a coordinator"
                );
                self.word.send_modify(|word| word.is_waived = true);
                continue;
            }
            if marks_recovery && !is_held && served <= self.head() && !self.mark_recovery(&mut known).await? {
                continue;
            }
            if let Some(appended) = self.try_append(&mut known, group, served).await? {
                self.word.send_modify(|word| word.is_waived = false);
                return Ok(appended);
            }
        }
    }

    /// Returns nothing if the caller must settle any doubts, and try again.
    async fn try_append(
        &self,
        known: &mut Submissions,
        group: &[Submission],
        served: u64,
    ) -> Result<Option<Vec<Appended>>> {
        let head = self.head();
        if served > head {
            self.make_way_for_loss(head + 1).await?;
            // A loss is an object by itself. One that went on with new entries would leave their names free.
            self.store_next(known, Segment::lost(Loss { first: head + 1, last: served })).await?;
            return Ok(None);
        }
        // Memory cannot vouch for a repeat, since the store may have lost it.
        let repeats =
            HashSet::<u64>::from_iter(group.iter().filter_map(|it| Some(known.known.get(&it.id)?.1)));
        // Nor for an ID that it lacks, which another embedder may have taken since a restore. And an object that was
        // written from a lost head could later pass for the one that had its position.
        let has_news = group.iter().any(|it| !known.known.contains_key(&it.id));
        for position in repeats.iter().copied().chain(has_news.then_some(head)) {
            self.confirm(known, position).await?;
        }
        if known.doubts.is_stale {
            return Ok(None);
        }
        self.copy_through(repeats.into_iter().max().unwrap_or(0)).await?;
        let made_after = group.iter().map(|it| it.made_after).min();
        if known.lost_ids().zip(made_after).is_some_and(|(through, made_after)| made_after < through) {
            known.forgotten = Ages::load(&self.store).await?.forgotten_through();
        }
        let (segment, appended) = self.draft(known, group).await?;
        let is_stored = segment.last() == head || self.store_next(known, segment).await?;
        Ok(is_stored.then_some(appended))
    }

    /// This position has been given out, so only the mark of its loss may be written there. A backup may have caught a
    /// vote for an entry that did not get the position, which would hide the loss of the one that did.
    async fn make_way_for_loss(&self, first: u64) -> Result<()> {
        let is_a_loss = |bytes: &[u8]| {
            segment::decode::<Segment>(bytes)
                .is_ok_and(|it| it.entries().iter().all(|it| it.loss().is_some()))
        };
        Ok(self.store.discard_votes(&Object::Loose { first }.name(), is_a_loss).await?)
    }

    /// The segment that would follow the head, and where each submission would then be.
    async fn draft(&self, known: &Submissions, group: &[Submission]) -> Result<(Segment, Vec<Appended>)> {
        let (head, accepted_ms) = (self.head(), self.wall_ms());
        let past = known.knowledge.past(self.writer);
        let (mut segment, mut fresh, mut appended) = (Segment::default(), HashMap::new(), Vec::new());
        (segment.index.first, segment.index.last) = (head + 1, head);
        let (customers, mut returned) = (self.customers().await, HashSet::new());
        for Submission { id, body, entries, after, made_after, latest, dates_a_retry } in group {
            if (*dates_a_retry || !known.known.contains_key(id)) && !fresh.contains_key(id) {
                let lost = known.lost_ids().filter(|through| made_after < through);
                let refusal = lost.map(|through| Appended::MayBeLost { through });
                if let Some(refusal) = refusal.or((segment.last() > *latest).then_some(Appended::Overtaken)) {
                    appended.push(refusal);
                    continue;
                }
                let drafted = after.iter().flat_map(|_| segment.entries()).flat_map(Entry::keys);
                let drafted = HashSet::<CustomerKey>::from_iter(drafted);
                for (at, (entry, cells)) in entries.iter().enumerate() {
                    let (mut entry, cells) = match *after {
                        Some(after) => segment::retain(entry, cells, |key| {
                            let has_newer =
                                customers.row(key) > Some(after) || customers.is_erased_after(key, after);
                            !has_newer && !drafted.contains(key)
                        })?,
                        None => (entry.clone(), cells.clone()),
                    };
                    entry.note_returns(|key| customers.stands_erased(key) && !returned.contains(key));
                    returned.extend(entry.returns());
                    if let Some(Mark::Replaced(ranges) | Mark::InTable(ranges)) = &mut entry.mark {
                        let open =
                            ranges.iter().flat_map(|it| customers.losses.open_within(it.first, it.last));
                        *ranges = open.collect();
                    }
                    if let Some(Origin::Repair(end)) = entry.origin {
                        // If the journals have put everything back, a repair names the position before the loss.
                        let is_lost = known.stamps.at(end) == Some(Stamp::LOST);
                        entry.in_tables_from.get_or_insert(end.saturating_add((!is_lost).into()));
                    }
                    // One that a journal appends again keeps the past that it has.
                    if !matches!(entry.origin, Some(Origin::Journal { .. })) && entry.past.writer == 0 {
                        entry.past = past.clone();
                    }
                    entry.is_put_back = false;
                    entry.follows = known.stamps.at(head).filter(|_| segment.last() == head);
                    segment.index.last += 1;
                    let submission = (at + 1 == entries.len()).then_some((*id, *body));
                    segment.push(Entry { position: segment.last(), accepted_ms, submission, ..entry }, cells);
                }
                fresh.insert(*id, (*body, segment.last()));
            }
            let (first, end) = known.known.get(id).copied().unwrap_or_else(|| fresh[id]);
            appended.push(if first == *body { Appended::At(end) } else { Appended::IdTaken });
        }
        Ok((segment, appended))
    }

    /// Writes the object that follows the head, and returns whether it is known to be part of the log.
    async fn store_next(&self, known: &mut Submissions, segment: Segment) -> Result<bool> {
        let (began, head) = (steady_ms(), self.head());
        let object = Object::Loose { first: head + 1 };
        let (bytes, segment) = blocking(|| (segment::encode(&segment), Arc::new(segment))).await;
        // After a restore a name can be free although no reader would come to it, so the head must still be there.
        let is_next = self.store.put_if_absent(&object.name(), bytes).await?
            && self.confirm(known, head).await? <= head
            && !known.doubts.is_stale;
        if !is_next {
            // Another embedder wrote or packed first. If this write did count, the next round finds its submissions.
            return self.walk(known).await.map(|()| false);
        }
        let kept = match &self.journal {
            Some(journal) => journal.keep(Segment::clone(&segment)).await,
            None => Ok(()),
        };
        self.objects.lock().await.cache(object, segment.clone());
        // A peer may have acknowledged a retry of these while this call was held up.
        self.absorb(known, object, segment.index.clone(), |_| began).await;
        known.appended = Some(Instant::now());
        self.note_followed(began);
        kept.map(|()| true)
    }

    /// A segment that holds this position, or says that it is lost. There is none beyond the head.
    pub async fn segment(&self, position: u64) -> Result<Option<Arc<Segment>>> {
        let mut looks = 0;
        loop {
            let objects = self.objects.lock().await;
            let Some((place, object)) = objects.holding(position) else { return Ok(None) };
            if let Some((_, segment)) = objects.loose.iter().chain(&objects.packs).find(|it| it.0 == object) {
                return Ok(Some(segment.clone()));
            }
            drop(objects);
            let loaded = object.load(&self.store).await?;
            let is_current = match object {
                Object::Loose { first } => shelf::packed_through(&self.store).await? < first,
                // A sweep deletes the packs that it has replaced only at its end, which it may never reach.
                Object::Pack(_) => !object.is_replaced(&shelf::packs(&self.store).await?),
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

    /// Reads on from the head, unless the store turns out to have another log than this embedder knows.
    async fn walk(&self, known: &mut Submissions) -> Result<()> {
        let (began, head) = (steady_ms(), self.head());
        let mut walk = Walk::after(&self.store, head);
        match walk.advance().await? {
            None => self.look_at_head(known).await?,
            Some((object, segment)) => {
                self.confirm(known, head).await?;
                // A sweep may have dropped an erasure that is in memory, together with the customer's return.
                if matches!(object, Object::Pack(_)) {
                    known.doubts.is_stale |= compact::dropped_through(&self.store).await? > head;
                }
                if !known.doubts.is_stale {
                    // Another embedder may have acknowledged these at any time since this one last looked.
                    let looked = self.followed_ms.load(Relaxed);
                    self.take_in(known, &mut walk, object, segment, |_| looked).await;
                    self.read_on(known, &mut walk, |_| looked).await?;
                }
            }
        }
        if !known.doubts.is_stale {
            self.note_followed(began);
        }
        Ok(())
    }

    async fn read_on(
        &self,
        known: &mut Submissions,
        walk: &mut Walk<'_>,
        arrived: impl Fn(&Entry) -> i64,
    ) -> Result<()> {
        while let Some((object, segment)) = walk.advance().await? {
            self.take_in(known, walk, object, segment, &arrived).await;
        }
        Ok(())
    }

    /// Takes in what a walk has just found.
    async fn take_in(
        &self,
        known: &mut Submissions,
        walk: &mut Walk<'_>,
        object: Object,
        segment: Segment,
        arrived: impl Fn(&Entry) -> i64,
    ) {
        let is_recovery = |entry: &Entry| matches!(entry.mark, Some(Mark::Recovered(_)));
        known.doubts.is_stale |= !walk.holes.is_empty() || segment.entries().iter().any(is_recovery);
        let mut objects = self.objects.lock().await;
        let index = match object {
            // The journal is about to copy it, and by then the store may have lost it.
            Object::Loose { .. } if walk.holes.is_empty() && self.journal.is_some() => {
                let index = segment.index.clone();
                objects.cache(object, segment.into());
                index
            }
            _ => segment.index,
        };
        objects.holes.append(&mut walk.holes);
        drop(objects);
        self.absorb(known, object, index, arrived).await;
    }

    fn wall_ms(&self) -> u64 {
        #[cfg(test)]
        if let time @ 1.. = self.false_time_ms.load(Relaxed) {
            return time;
        }
        clock::unix_ms()
    }

    fn note_followed(&self, began: i64) {
        self.followed_ms.fetch_max(began, Relaxed);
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
        let (index, open_loss) = blocking(move || {
            index.entries.iter().for_each(|entry| customers.note(entry));
            (index, customers.losses.open)
        })
        .await;
        self.objects.lock().await.places.insert((index.last, object.first()), object);
        index.entries.iter().for_each(|entry| known.note(entry));
        self.tip.send_modify(|tip| {
            index.entries.iter().for_each(|entry| tip.note(entry.position, arrived(entry)));
            tip.undated = index.entries.iter().filter_map(Entry::undates).fold(tip.undated, u64::max);
            (tip.head, tip.open_loss) = (index.last, open_loss);
        });
    }
}

impl Submissions {
    /// The entries say that they were put back, so this outlasts a restart, and is known to every embedder.
    fn unmarked_recovery(&self) -> Option<Loss> {
        self.doubts.recovered.or(self.put_back)
    }

    /// The last position whose ID the store has lost, and would still be remembered. No repair brings IDs back.
    fn lost_ids(&self) -> Option<u64> {
        self.stamps.last_lost().filter(|&last| last > self.forgotten)
    }

    fn note(&mut self, entry: &Entry) {
        self.knowledge.note(&entry.birth());
        self.stamps.note(entry);
        if entry.is_put_back {
            let first = self.put_back.map_or(entry.position, |it| it.first.min(entry.position));
            self.put_back = Some(Loss { first, last: entry.position });
        } else if entry.mark.is_some() && entry.loss().is_none() {
            self.put_back = None;
        }
        if matches!(entry.origin, Some(Origin::Journal { .. })) {
            self.last_moved = self.last_moved.max(entry.position);
        }
        let Some((id, body)) = entry.submission else { return };
        self.known.insert(id, (body, entry.position));
        self.order.push_back(id);
        if self.order.len() > REMEMBERED_SUBMISSIONS {
            self.order.pop_front().and_then(|oldest| self.known.remove(&oldest));
        }
    }
}

impl Objects {
    /// An object that holds this position, after its last and first positions.
    fn holding(&self, position: u64) -> Option<((u64, u64), Object)> {
        let mut later = self.places.range((position, 0)..).map(|(&place, &object)| (place, object));
        later.find(|(_, object)| object.first() <= position)
    }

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
