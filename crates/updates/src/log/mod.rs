//! An embedder's hold on its member's log: following it, and the group commit.
//!
//! It starts no task, so its owner decides when anything happens. Any call may be dropped at any
//! point, which is no worse than a crash.

mod checking;
mod copying;
mod joining;
mod mending;
mod shortening;
mod skipping;
mod storeless;
mod thinning;
mod tidying;
mod writing;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use charter::{BatchId, Digest, Erasure, LogCursor, PublicKey, Register, StreamId};
use commit::{claim::Claim, writer::Seat};
use futures::future::{BoxFuture, try_join_all};
use parking_lot::{Mutex, RwLockReadGuard};
use tokio::sync::{Mutex as AsyncMutex, Notify, watch};

pub use self::writing::{Deposed, Tenure};
use crate::{
    Appended, BatchSet, Clock, Fetched, Index, LoggedRow, Look, Loss, ReadAhead, Submission, Surroundings,
    batch::{Batch, Content, Head},
    index::Looks,
    intent::{Attempts, Unfinished},
    journal::Journal,
    numbering::{Draft, NOTES, Start, StreamEnd, has_only_notes, highest_shown},
    pack::Encoded,
    reader::{Depth, Reader},
    shelf::{self, ATTEMPTS, CALLS, KEEPS_CHANGING},
    surroundings::{PreparedPut, work},
};

/// Far more cursors than the bank's nodes show between two looks.
const EARLIER_STATES: usize = 64;

type Guard = dyn Fn() -> BoxFuture<'static, bool> + Send + Sync;

#[derive(Clone)]
pub struct Settings {
    /// The bank's present key. See [`Register::new`].
    pub bank_key: Option<PublicKey>,
    /// The member's present key. A gap is remembered only under it, since a thief of an earlier key may have made it
    /// up.
    pub own_key: Option<PublicKey>,
    pub is_bank: bool,
    pub journal_kept_for: Duration,
    pub journal_bytes: usize,
    /// While no batch comes, the packs are listed only this often.
    pub idle_check_every: Option<Duration>,
    /// Where the member's other embedders reach this one.
    pub address: String,
    /// The [last looks](UpdateLog::last_looks) of the process before this one, and how long ago they are now.
    pub earlier_looks: Vec<Look>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            bank_key: None,
            own_key: None,
            is_bank: false,
            journal_kept_for: Duration::from_hours(7 * 24),
            journal_bytes: cluster::config::JOURNAL_MEGABYTES << 20,
            idle_check_every: None,
            address: String::new(),
            earlier_looks: Vec::new(),
        }
    }
}

/// An embedder's handle on its member's log. Whoever needs several of its locks takes them in the order of the fields.
pub struct UpdateLog {
    tidying: AsyncMutex<tidying::Tidying>,
    /// Held while packs are being replaced.
    repacking: AsyncMutex<()>,
    writer: AsyncMutex<Writer>,
    /// The number of the last look that succeeded.
    looking: AsyncMutex<u64>,
    /// Held while batches are copied to the journal. It maps each unreadable object to the uptime at which its read
    /// failed.
    copying: AsyncMutex<BTreeMap<String, Duration>>,
    journal: AsyncMutex<Journal>,
    /// Held while intents are cleared away, so that none is emptied after it has been deleted.
    clearing: AsyncMutex<()>,
    /// Held while the claims are listed. It has the number of the last listing that succeeded, and its highest claim.
    finding: AsyncMutex<(u64, Option<Claim>)>,
    finds_begun: AtomicU64,
    /// The last claim that was read, and the address in it.
    writers_address: AsyncMutex<(Claim, Option<String>)>,
    reader: Reader,
    unfinished: Mutex<Unfinished>,
    leftovers: Mutex<writing::Leftovers>,
    seat: Mutex<Seat>,
    address: String,
    /// The batches that the journal has. This copy spares a look from waiting for a disk that hangs.
    at_hand: Mutex<BatchSet>,
    /// What the first look found, which may be too old for the journal.
    found_at_start: OnceLock<BatchSet>,
    checks: Mutex<checking::Checks>,
    idle_check_every: Option<Duration>,
    looks_begun: AtomicU64,
    /// The uptime at which the last look began that succeeded.
    followed: Mutex<Option<Duration>>,
    looks: Mutex<Looks>,
    /// The batches that pings have [shown](Self::show), for the next look to take in. A ping must not wait for the
    /// index.
    shown: Mutex<LogCursor>,
    shown_more: Notify,
    /// Those cursors one by one, until each has been held against the gaps. See [`Index::notes_of_blindness`].
    earlier_states: Mutex<Vec<LogCursor>>,
    own_streams: Mutex<BTreeSet<StreamId>>,
    /// The uptime at which a look last found another process's batch.
    last_found: Mutex<Option<Duration>>,
    /// The uptime at which this embedder last committed a submission.
    last_appended: Mutex<Option<Duration>>,
    /// See [`Start::told`].
    told: AtomicU64,
    /// The digest of [`Settings::own_key`].
    own_key: Digest,
    clock: Arc<dyn Clock>,
    guard: Mutex<Box<Guard>>,
    changes: watch::Sender<()>,
}

#[derive(Default)]
struct Writer {
    /// The end of this process's stream of submissions. It is taken out for each put, and comes back only if that
    /// succeeds. So a put that failed or was dropped ends its stream, and may safely land at any later time.
    stream: Option<StreamEnd>,
    repairs: Option<StreamEnd>,
    notes: Option<StreamEnd>,
    /// See [`Start::given`].
    given: u64,
    /// The batches for whose submissions this process has returned a position.
    acknowledged: BatchSet,
    /// The notes for what was put back while the store seemed not to be mounted, by their names in the store.
    owed: BTreeMap<String, Vec<Content>>,
    has_read_owed: bool,
    /// The object in which this process names the gaps, and what it has named there.
    missed: Option<(String, LogCursor)>,
    /// The highest position that was stored or intended when this tenure began.
    began_above: u64,
    /// The name of the intent for this tenure's last batch.
    last_intent: Option<String>,
}

/// A group of submissions, just before its put.
struct Numbered {
    /// The batch of the submissions that are new, and the lowest new position that it gives out.
    batch: Option<(Batch, u64)>,
    appended: Vec<Appended>,
    /// The stored batches that already have the other submissions.
    repeated: BTreeSet<BatchId>,
}

impl UpdateLog {
    /// Reads the journal. The store is first read by [`Self::look`].
    pub async fn open(Surroundings { store, disk, clock }: Surroundings, settings: Settings) -> Self {
        let looks = Looks::of(&settings.earlier_looks, clock.uptime());
        let journal =
            Journal::open(disk, clock.clone(), settings.journal_kept_for, settings.journal_bytes).await;
        let own_key = Digest::of_json(&settings.own_key);
        let register = settings.bank_key.map(Register::new).unwrap_or_default();
        Self {
            tidying: AsyncMutex::default(),
            repacking: AsyncMutex::default(),
            checks: Mutex::default(),
            idle_check_every: settings.idle_check_every,
            writer: AsyncMutex::default(),
            looking: AsyncMutex::default(),
            copying: AsyncMutex::default(),
            clearing: AsyncMutex::default(),
            finding: AsyncMutex::default(),
            finds_begun: AtomicU64::default(),
            writers_address: AsyncMutex::default(),
            unfinished: Mutex::default(),
            leftovers: Mutex::default(),
            seat: Seat::new(clock.random()).into(),
            address: settings.address,
            reader: Reader {
                finishes_puts: true,
                ..Reader::new(store, Index::new(register, settings.is_bank).after(looks.clone()))
            },
            at_hand: journal.batches().clone().into(),
            found_at_start: OnceLock::new(),
            looks_begun: AtomicU64::default(),
            followed: Mutex::default(),
            looks: looks.into(),
            shown: journal.named(own_key).into(),
            own_key,
            shown_more: Notify::new(),
            earlier_states: Mutex::default(),
            own_streams: Mutex::default(),
            last_found: Mutex::default(),
            last_appended: Mutex::default(),
            journal: journal.into(),
            told: AtomicU64::default(),
            clock,
            guard: Mutex::new(Box::new(|| Box::pin(async { true }))),
            changes: watch::Sender::new(()),
        }
    }

    /// Sets the test of whether the store is mounted, which the log makes before it writes of its own accord. An
    /// unmounted folder looks like a store that has lost everything, and the other embedders would miss a batch written
    /// there. Callers that hand in something to write must make the test themselves.
    pub fn guard_with(&self, is_mounted: impl Fn() -> BoxFuture<'static, bool> + Send + Sync + 'static) {
        *self.guard.lock() = Box::new(is_mounted);
    }

    /// Locks the index for reading. Never hold it across an `await`, or twice at once.
    pub fn index(&self) -> RwLockReadGuard<'_, Index> {
        self.reader.index.read()
    }

    pub(crate) fn reader(&self) -> &Reader {
        &self.reader
    }

    /// The position that the clock would give now.
    pub(crate) fn position_by_the_clock(&self) -> u64 {
        self.clock.unix_us().saturating_sub(crate::EPOCH_UNIX_US)
    }

    /// Tells the log how far it had come at some time. Any batch that the next look does not find counts as lost.
    pub fn show(&self, cursor: &LogCursor) {
        self.name(cursor);
        let mut earlier = self.earlier_states.lock();
        if earlier.len() < EARLIER_STATES
            && cursor.position() <= highest_shown(self.clock.unix_us())
            && !earlier.contains(cursor)
        {
            earlier.push(cursor.clone());
        }
    }

    /// Like [`Self::show`], for a cursor that may leave out what its batches had seen.
    fn name(&self, cursor: &LogCursor) {
        if cursor.position() <= highest_shown(self.clock.unix_us()) {
            let is_news = self.told.fetch_max(cursor.position(), SeqCst) < cursor.position();
            let mut shown = self.shown.lock();
            *shown =
                LogCursor::new(shown.marks().chain(cursor.marks()), shown.omitted().max(cursor.omitted()));
            if is_news {
                self.shown_more.notify_one();
            }
        }
    }

    /// Waits until [`Self::show`] has named a batch that the index lacks. Only the one task that follows the log may
    /// call it.
    pub async fn until_shown_more(&self) {
        loop {
            self.shown_more.notified().await;
            let shown = self.shown.lock().clone();
            if !self.index().has_named(&shown) {
                return;
            }
        }
    }

    pub fn since_a_peers_batch(&self) -> Duration {
        self.last_found.lock().map_or(Duration::MAX, |found| self.clock.uptime().saturating_sub(found))
    }

    pub fn since_own_submission(&self) -> Duration {
        self.last_appended.lock().map_or(Duration::MAX, |at| self.clock.uptime().saturating_sub(at))
    }

    pub fn number_above(&self, position: u64) {
        self.told.fetch_max(position, SeqCst);
    }

    /// For how long the oldest change outside the cursor has waited, if there is one. It is [`Duration::MAX`] if that
    /// is unknown, because a change came before any look that is remembered, has been put back, or is lost.
    pub fn waited(&self, cursor: &LogCursor) -> Option<Duration> {
        self.index().waited(cursor, self.clock.uptime())
    }

    /// What a successor needs to tell how long the changes that it finds have waited.
    pub fn last_looks(&self) -> Vec<Look> {
        self.looks.lock().as_of(self.clock.uptime())
    }

    /// For how long another embedder's batches may have gone unseen. It is `None` until a look has succeeded.
    pub fn unfollowed_for(&self) -> Option<Duration> {
        self.followed.lock().map(|began| self.clock.uptime().saturating_sub(began))
    }

    /// It fires whenever the index may have gained or lost a batch.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Reads all that was stored before this call, puts back what the store has lost, and brings the journal forward.
    pub async fn look(&self) -> Result<()> {
        self.follow(Depth::Quick).await?;
        // A commit that is under way mends the log itself.
        let mended = match self.writer.try_lock() {
            Ok(mut writer) => self.mend(&mut writer).await,
            Err(_) => Ok(()),
        };
        // A failed copy is ignored, so that serving goes on. It is tried even if mending failed, when the journal
        // matters most.
        self.copy_some().await.ok();
        mended
    }

    async fn follow(&self, depth: Depth) -> Result<()> {
        let begun_before = self.looks_begun.load(SeqCst);
        let mut last_good = self.looking.lock().await;
        if *last_good > begun_before && depth == Depth::Quick {
            return Ok(());
        }
        let (number, began) = (self.looks_begun.fetch_add(1, SeqCst) + 1, self.clock.uptime());
        if *last_good == 0 {
            self.recall_gaps().await?;
        }
        // A commit must find these names either here or in the index.
        let shown = self.shown.lock().clone();
        if !self.index().has_named(&shown) {
            self.reader.index.write().name(&shown);
        }
        if let Some(mut taken_in) = Some(self.shown.lock()).filter(|it| **it == shown) {
            *taken_in = LogCursor::EMPTY;
        }
        // A guard lasts to the end of its statement, so each lock has a statement of its own.
        let held = self.index().held().clone();
        let last_look = *self.followed.lock();
        let at_hand = self.at_hand.lock().clone();
        let looked = self.reader.look(depth, &at_hand, last_look).await;
        let held_now = self.index().held().clone();
        if held_now != held {
            if held_now.without(&held).spans().any(|it| !self.own_streams.lock().contains(&it.stream)) {
                *self.last_found.lock() = Some(began);
            }
            self.changes.send_replace(());
        }
        looked?;
        self.found_at_start.get_or_init(|| self.index().held().clone());
        *self.followed.lock() = Some(began);
        let reached = self.index().cursor().position();
        self.looks.lock().note(began, reached);
        *last_good = number;
        Ok(())
    }

    /// Like [`Self::append_in`], but it takes over as often as it must.
    pub async fn append(&self, submissions: &[Submission]) -> Result<Vec<Appended>> {
        for attempt in 0..ATTEMPTS {
            match async { self.append_in(self.take_over().await?, submissions).await }.await {
                Err(error) if error.is::<Deposed>() => self.give_way(attempt).await,
                appended => {
                    self.clear_intents().await;
                    return appended;
                }
            }
        }
        bail!(Deposed)
    }

    /// One group commit. Each submission that gets a position is in the store and in the journal. After an error, any
    /// of them may yet be applied. Call [`Self::clear_intents`] afterwards.
    pub async fn append_in(&self, tenure: Tenure, submissions: &[Submission]) -> Result<Vec<Appended>> {
        let mut writer = self.writer.lock().await;
        self.require_journal().await?;
        if self.may_be_behind() {
            self.follow(Depth::Quick).await?;
        }
        self.mend(&mut writer).await?;
        let mut acknowledged = BTreeSet::new();
        let mut outcomes = Vec::with_capacity(submissions.len());
        for group in submissions.chunk_by(|a, b| a.repair.is_some() == b.repair.is_some()) {
            ensure!(self.tenure() == Some(tenure), Deposed);
            let Numbered { batch, appended, repeated } = self.number(&writer, group).await;
            match batch {
                Some(numbered) => {
                    acknowledged.insert(numbered.0.head.id);
                    let room = group.iter().filter_map(|it| Some((it.id, it.room?))).collect();
                    self.put_as_writer(&mut writer, tenure, numbered, room).await?;
                }
                None => self.confirm(&writer, None).await?,
            }
            self.put_again(&writer, &repeated).await?;
            acknowledged.extend(repeated);
            outcomes.extend(appended);
        }
        let batches = self.index().batch_set(&acknowledged);
        self.copy_news_and(acknowledged).await?;
        writer.acknowledged.add(&batches);
        *self.last_appended.lock() = Some(self.clock.uptime());
        Ok(outcomes)
    }

    /// Numbers the group's new submissions, and makes a batch of them.
    async fn number(&self, writer: &Writer, group: &[Submission]) -> Numbered {
        let (repairs_from, forgotten) = {
            let index = self.index();
            (index.gap().filter(|_| group[0].repair.is_some()).map(|gap| gap.first), index.forgotten())
        };
        let attempts = self.unfinished.lock().attempts(group.iter().map(Submission::id), forgotten);
        let start = Start { attempts, ..self.start(writer, repairs_from) };
        let (index, group) = (self.reader.index.clone(), group.to_vec());
        let mut numbered = work(group.iter().map(Submission::work).sum(), move || {
            let index = index.read();
            let mut draft = Draft::new(&index, start);
            let (appended, first) = (draft.take_all(&group), draft.first());
            // A retry's first attempt may be an earlier writer's, or may have failed at the journal.
            let repeated = group.iter().filter_map(|it| Some(index.submission(it.id)?.batch)).collect();
            Numbered { batch: (!draft.is_empty()).then(|| (draft.finish(), first)), appended, repeated }
        })
        .await;
        if let Some((batch, _)) = &mut numbered.batch {
            let overlapped = self.unfinished.lock().overlapped_by(&batch.head, forgotten);
            Arc::make_mut(&mut batch.head).overlapped = Some(overlapped);
        }
        numbered
    }

    /// Before a retry is acknowledged, puts its first attempt's batch again, since a put that was cut short may be on
    /// only one of the store's servers. A batch in a summary is durable, and so is one that this process has
    /// acknowledged. Those are skipped, or clients that retry because commits are slow would make them ever slower.
    async fn put_again(&self, writer: &Writer, batches: &BTreeSet<BatchId>) -> Result<()> {
        let is_in_doubt = |&batch: &BatchId| {
            !writer.acknowledged.contains(batch) && !self.reader.stock.lock().summarised.contains(batch)
        };
        for batches in Vec::from_iter(batches.iter().copied().filter(is_in_doubt)).chunks(CALLS) {
            let objects = try_join_all(batches.iter().map(|&batch| self.object_with(batch))).await?;
            try_join_all(objects.iter().map(|object| shelf::write(&*self.reader.store, object))).await?;
        }
        Ok(())
    }

    /// Commits those of these erasures that the register lacks. The caller has checked their signatures.
    pub async fn store_erasures(&self, mut erasures: Vec<Erasure>) -> Result<()> {
        erasures.retain(|erasure| !self.index().register().has(erasure));
        if erasures.is_empty() {
            return Ok(());
        }
        let mut writer = self.writer.lock().await;
        self.follow(Depth::Quick).await?;
        self.mend(&mut writer).await?;
        erasures.retain(|erasure| !self.index().register().has(erasure));
        if !erasures.is_empty() {
            let content = |erasure: Erasure| Content::Erasure { receipt: None, erasure: erasure.into() };
            self.commit(&mut writer, erasures.into_iter().map(content).collect()).await?;
        }
        drop(writer);
        self.copy_some().await.ok();
        Ok(())
    }

    /// Gives up the gaps that lie within these positions. It returns a position that is served only after that.
    pub async fn write_off(&self, loss: Loss, in_table: bool) -> Result<u64> {
        let mut writer = self.writer.lock().await;
        self.follow(Depth::Thorough).await?;
        self.mend(&mut writer).await?;
        let is_within = |lost: Loss| loss.contains(lost.first) && loss.contains(lost.last);
        let batches =
            BatchSet::from_iter(self.index().gaps().spans().filter(|span| is_within(span.positions())));
        let has_begun = |index: &Index| index.recovered().is_some() || index.has_an_open_repair();
        if !batches.is_empty() || has_begun(&self.index()) {
            self.commit(&mut writer, vec![Content::WrittenOff { batches, in_table }]).await?;
        }
        drop(writer);
        self.copy_some().await.ok();
        Ok(self.index().held().position())
    }

    /// The cells of these rows, but for those that have been thinned.
    pub async fn rows(&self, asked: &[LoggedRow]) -> Result<Vec<Fetched>> {
        self.rows_with(asked, &ReadAhead::default()).await
    }

    /// Begins to read the objects that follow this exact cursor, in tasks that `ahead` owns.
    pub fn read_ahead(&self, ahead: &mut ReadAhead, cursor: &LogCursor) {
        ahead.move_to(&self.reader, cursor);
    }

    /// Like [`Self::rows`], but it reads no object again that `ahead` has.
    pub async fn rows_with(&self, asked: &[LoggedRow], ahead: &ReadAhead) -> Result<Vec<Fetched>> {
        for _ in 0..ATTEMPTS {
            if let Some(fetched) = self.reader.rows(asked, ahead).await? {
                return Ok(fetched);
            }
            self.check().await?;
            if !self.index().is_whole() {
                self.mend(&mut *self.writer.lock().await).await?;
            }
            self.index().require_stored(asked)?;
        }
        bail!(KEEPS_CHANGING)
    }

    fn start(&self, writer: &Writer, repairs_from: Option<u64>) -> Start {
        let end = if repairs_from.is_some() { writer.repairs.clone() } else { writer.stream.clone() };
        let unfinished = self.reader.stock.lock().unfinished;
        Start {
            end,
            repairs_from,
            unix_us: self.clock.unix_us(),
            told: self.told.load(SeqCst),
            given: writer.given.max(unfinished),
            random: self.clock.random() % NOTES,
            attempts: Attempts::new(),
        }
    }

    fn start_of_notes(&self, writer: &Writer) -> Start {
        let start = self.start(writer, None);
        Start { end: writer.notes.clone(), random: start.random | NOTES, ..start }
    }

    /// Stores a batch of notes or erasures. It acknowledges no submission, so it succeeds even if the journal fails.
    /// This process becomes the writer first, or else the writer's next rows would know nothing of an erasure in the
    /// batch.
    async fn commit(&self, writer: &mut Writer, contents: Vec<Content>) -> Result<()> {
        let is_put_back = contents.iter().any(|it| matches!(it, Content::Found { by_journal: true, .. }));
        let mut attempt = 0;
        let object = loop {
            match self.try_to_commit(writer, &contents).await {
                Err(error) if error.is::<Deposed>() && attempt < ATTEMPTS => {
                    self.give_way(attempt).await;
                    attempt += 1;
                }
                object => break object?,
            }
        };
        // A look must not wait for a disk that hangs, unless it is putting batches back from that disk anyway.
        let journal =
            if is_put_back { Some(self.journal.lock().await) } else { self.journal.try_lock().ok() };
        // At the bank a lost note looks like a lost update, and the store may lose it before the next look.
        if let Some(mut journal) = journal.filter(|it| !it.is_failing) {
            self.copy(&mut journal, vec![object]).await.ok();
        }
        self.clear_intents().await;
        Ok(())
    }

    async fn try_to_commit(&self, writer: &mut Writer, contents: &[Content]) -> Result<Arc<Encoded>> {
        let tenure = self.become_writer(writer, |_| true).await?;
        let numbered = {
            let index = self.index();
            // At the bank, erasures and write-offs cannot be made again, so they must not go in a stream of notes that
            // can lapse.
            let is_last = |it: &Content| matches!(it, Content::Erasure { .. } | Content::WrittenOff { .. });
            let start = match index.is_banks() && contents.iter().any(is_last) {
                true => self.start(writer, None),
                false => self.start_of_notes(writer),
            };
            let mut draft = Draft::new(&index, start);
            contents.iter().cloned().for_each(|content| draft.add(content));
            let first = draft.first();
            (draft.finish(), first)
        };
        self.put_as_writer(writer, tenure, numbered, BTreeMap::new()).await
    }

    async fn put(
        &self,
        writer: &mut Writer,
        head: &Head,
        object: &Arc<Encoded>,
        put: PreparedPut<'_>,
    ) -> Result<()> {
        self.own_streams.lock().insert(head.id.stream);
        let stream = match head.repairs_from {
            Some(_) => &mut writer.repairs,
            None if has_only_notes(head.id.stream) => &mut writer.notes,
            None => &mut writer.stream,
        };
        *stream = None;
        // A successor may acknowledge a retry as soon as the batch has landed, however late this put is answered.
        let began = self.clock.uptime();
        put.await?;
        self.reader.add_loose(vec![(shelf::loose_name(head), object.clone())], Some(began)).await?;
        *stream = Some(StreamEnd::of(head));
        self.changes.send_replace(());
        Ok(())
    }
}
