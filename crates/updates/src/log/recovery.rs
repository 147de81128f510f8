//! Noticing that the store has gone back to an older copy, and putting back from the journal what it has lost.
//!
//! An embedder never takes its memory for the store's word. Before it goes on from a position, it checks that the store
//! still has the entry that it knows there. If not, it reads the log afresh, and stores a [`Loss`] for every position
//! that is gone, so that none is given out again. Then it compares its journal with the log. An entry whose position
//! is marked as lost goes back to that very position, so no reader need know. One whose position has meanwhile gone to
//! another submission is appended again.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    mem,
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use charter::{CustomerKey, Digest};
use cluster::{blocking, clock, store::Store};
use tokio::time::Instant;

use super::{
    Log, Submission, Submissions,
    renewals::{self, Moved},
    rivals::{self, Rivals},
    steady_ms,
};
use crate::{
    ages::Ages,
    compact,
    journal::{Journal, Lacking, Unwritable},
    losses::Losses,
    order::Past,
    segment::{self, Entry, Index, Loss, Mark, Origin, Segment, Stamp, Stamps},
    shelf::{self, KeepsChanging, LOOSE, Object, Pack},
    strays::{self, Stray},
};

/// Each round reads the log again or mends something, and other embedders can undo only a few of them.
const ROUNDS: usize = 32;
/// An idle log's last object may be large. If it took this long to read, it is next read that many times later.
const SLOW_LOOK: Duration = if cfg!(test) { Duration::MAX } else { Duration::from_millis(100) };
const LOOK_REST: u32 = 50;
/// The log remembers for at least this long when each entry arrived.
const NEWS_MS: u64 = 3_600_000;
/// A store that is being copied back changes many times, so this many of its former heads are remembered.
const FORMER_HEADS: usize = 64;

/// What an embedder has yet to do before it can trust its memory. It outlasts a call that fails or is cut short.
#[derive(Default)]
pub(super) struct Doubts {
    /// The store does not hold the log that is in memory.
    pub is_stale: bool,
    /// The journal may have entries that the store lacks.
    is_uncompared: bool,
    /// It has some that must be appended, which waits for [`Log::hear`].
    pub awaits_word: bool,
    /// What this embedder has put back, and has yet to mark.
    pub recovered: Option<Loss>,
    /// The packs that had losses in them at the last inspection.
    lossy_packs: Vec<Pack>,
    /// What the last inspection found.
    strays: Vec<Stray>,
    /// The position of the latest repair at the last inspection.
    repaired: u64,
    /// What stood at the head when this embedder last found the log changed, and at the times before that.
    former_heads: Vec<(u64, Stamp)>,
    /// A pack that was found to have the known entry at a position.
    confirmed: Option<(Pack, u64)>,
    next_look: Option<Instant>,
}

/// The strays that can be read, and what they have at lost positions.
#[derive(Default)]
struct Copies {
    strays: Vec<Stray>,
    /// These were once part of the log.
    proven: Vec<Segment>,
    /// These may never have been, and the operator has since given up waiting for their positions.
    unproven: Vec<Segment>,
}

impl Doubts {
    pub async fn at_start(store: &Store) -> Result<Self> {
        Ok(Self { lossy_packs: lossy(shelf::packs(store).await?), ..Self::default() })
    }

    pub fn are_open(&self) -> bool {
        self.is_stale || self.is_uncompared
    }
}

impl Submissions {
    /// Whether a recovery has yet to append its mark, or entries that must move.
    pub(super) fn has_more_to_append(&self) -> bool {
        self.doubts.awaits_word || self.unmarked_recovery().is_some()
    }
}

impl Log {
    /// Opens the log as an embedder does, with a journal in this folder. Whatever the store has lost is marked, and
    /// as far as possible put back, before this returns.
    pub async fn open_with_journal(store: Store, folder: &Path, kept_for: Duration) -> Result<Self> {
        let (journal, gaps) = Journal::open(folder, kept_for).await;
        let reached = journal.reached();
        let log = Self::read(store, Some(journal.clone())).await?;
        let mut known = log.submissions.lock().await;
        (known.doubts.is_stale, known.doubts.is_uncompared) =
            (known.doubts.is_stale || log.head() < reached, reached > 0);
        log.settle(&mut known, None).await?;
        // The store may have gained, while this embedder was down, what the journal knows only as lost.
        if let Some(position) = known.stamps.first_not_lost(gaps) {
            journal.rewind_to(position.saturating_sub(1));
        }
        drop(known);
        Ok(log)
    }

    /// Drops from the journal what it has kept for long enough.
    pub async fn expire_journal(&self) -> Result<()> {
        let Some(journal) = &self.journal else { return Ok(()) };
        journal.expire().await
    }

    /// Copies to the journal what other embedders have appended, as far as this position.
    pub async fn copy_through(&self, position: u64) -> Result<()> {
        let Some(journal) = &self.journal else { return Ok(()) };
        while journal.copied() < position {
            let first = journal.copied() + 1;
            let segment = self.segment(first).await?.context("the log ends early")?;
            // Rows that have outlived the journal's term are not copied to a new disk, to begin another there.
            let oldest_ms = clock::unix_ms().saturating_sub(journal.kept_for().as_millis() as u64);
            // Either this machine's date or the writer's may be wrong, so the log's own count of time must agree.
            let may_be_old = !segment.index.swept.is_empty()
                || segment.entries().iter().any(|it| it.accepted_ms < oldest_ms);
            let aged =
                if may_be_old { Ages::load(&self.store).await?.older_than(journal.kept_for()) } else { 0 };
            let is_old = |entry: &Entry| entry.accepted_ms < oldest_ms && entry.position <= aged;
            // What has only just arrived is copied whatever the clocks say.
            let is_news = self.waited_ms(first - 1) < NEWS_MS;
            let old = segment.entries().iter().take_while(|it| !is_news && is_old(it)).last();
            let mut part = Segment::default();
            part.index.last = old.map_or(0, |entry| entry.position).max(first - 1);
            part.index.first = part.last() + 1;
            journal.skip_to(part.last());
            part.extend(Segment::clone(&segment));
            // A restore that loses these entries loses their part of the archive too.
            let range = Loss { first: part.index.first, last: part.last() };
            for note in mem::take(&mut part.index.swept) {
                for (note, object) in compact::copy_swept(&self.store, note, range, is_old).await? {
                    if let Some(object) = object {
                        journal.keep_archived(note.clone(), object).await?;
                    }
                    part.index.swept.push(note);
                }
            }
            journal.keep(part).await?;
        }
        Ok(())
    }

    /// Compares what the store lists with all that this embedder knows of it, since any object can go missing.
    /// It holds up no append unless something is amiss.
    pub async fn inspect(&self) -> Result<()> {
        let (places, holes) = {
            let objects = self.objects.lock().await;
            (objects.places.clone(), objects.holes.clone())
        };
        let lost = self.customers().await.losses.impassable_within(0, u64::MAX);
        // In this order, an object that is being packed is found in one list or the other.
        let loose = shelf::numbers(&self.store, LOOSE).await?;
        let (packed, all) = (shelf::packed_through(&self.store).await?, shelf::all_packs(&self.store).await?);
        let (strays, packs) =
            (strays::among(&self.store, &loose, packed, &all).await?, shelf::unreplaced(all));
        let mut in_packs = Vec::new();
        packs.iter().for_each(|pack| Loss { first: pack.first, last: pack.last }.add_to(&mut in_packs));
        let is_as_known = |&(last, first): &(u64, u64)| {
            let is_listed = match first > packed {
                true => loose.binary_search(&first).is_ok(),
                false => in_packs.iter().any(|range| range.contains(first) && range.contains(last)),
            };
            is_listed != holes.contains(&Loss { first, last })
        };
        // Another embedder may have put entries back, and have stopped before it could mark that.
        let is_mended = |loss: &Loss| {
            packs
                .iter()
                .any(|it| it.lost == 0 && it.last <= packed && loss.within(it.first, it.last).is_some())
        };
        let is_whole = places.keys().all(is_as_known) && !lost.iter().any(is_mended);
        let lossy = lossy(packs);
        let mut known = self.submissions.lock().await;
        // Another embedder may have put entries back, or have packed over those that this one put back.
        known.doubts.is_stale |= !is_whole || known.doubts.lossy_packs != lossy;
        known.doubts.is_uncompared |= strays.iter().any(|it| !known.doubts.strays.contains(it));
        // A stray that could not end a loss has waited for the repair.
        let repaired = self.customers().await.losses.repaired;
        known.doubts.is_uncompared |= !strays.is_empty() && known.doubts.repaired != repaired;
        (known.doubts.strays, known.doubts.repaired) = (strays, repaired);
        self.settle(&mut known, None).await
    }

    /// Checks the head of a log in which nothing is new, and its open loss, unless that was both slow and recent.
    pub(super) async fn look_at_head(&self, known: &mut Submissions) -> Result<()> {
        let began = Instant::now();
        if known.doubts.next_look.is_none_or(|next| next <= began) {
            for position in [self.head()].into_iter().chain(self.open_loss().map(|loss| loss.first)) {
                self.confirm(known, position).await?;
            }
            let took = began.elapsed();
            known.doubts.next_look = (took > SLOW_LOOK).then(|| began + took * LOOK_REST);
        }
        Ok(())
    }

    /// Checks, past every cache, that the store still has what this embedder knows at this position, and otherwise
    /// notes that its memory is stale. Names prove nothing, since a restore frees them for other entries.
    /// Returns how far the packs reached afterwards.
    pub(super) async fn confirm(&self, known: &mut Submissions, position: u64) -> Result<u64> {
        let (place, is_hole) = {
            let objects = self.objects.lock().await;
            (objects.holding(position), objects.holes.iter().any(|hole| hole.contains(position)))
        };
        let loose = match place {
            Some((_, object @ Object::Loose { .. })) => object.index(&self.store).await?,
            _ => None,
        };
        let packed = shelf::packed_through(&self.store).await?;
        let Some(((last, _), object)) = place else { return Ok(packed) };
        let agrees = |index: &Index| known.stamps.agree(position, Stamps::of(index).at(position));
        let is_there = if packed < object.first() {
            loose.is_some_and(|index| index.last == last && agrees(&index))
        } else {
            match shelf::packs(&self.store)
                .await?
                .into_iter()
                .find(|it| it.first <= position && position <= it.last)
            {
                None => is_hole,
                Some(pack) if known.doubts.confirmed == Some((pack, position)) => true,
                Some(pack) => {
                    let is_there = Object::Pack(pack).index(&self.store).await?.is_some_and(|it| agrees(&it));
                    known.doubts.confirmed = is_there.then_some((pack, position));
                    is_there
                }
            }
        };
        known.doubts.is_stale |= !is_there;
        Ok(packed)
    }

    /// Resolves every doubt. `afresh` is the log as it was read just now, which saves reading it under the lock.
    pub(super) async fn settle(&self, known: &mut Submissions, mut afresh: Option<Self>) -> Result<()> {
        if self.current_word().is_some() {
            known.doubts.is_uncompared |= mem::take(&mut known.doubts.awaits_word);
        }
        for _ in 0..ROUNDS {
            if known.doubts.is_stale {
                let afresh = match afresh.take() {
                    Some(afresh) => afresh,
                    None => Self::open(self.store.clone()).await?,
                };
                self.adopt(known, afresh).await?;
            } else if known.doubts.is_uncompared {
                self.recover(known).await?;
            } else {
                return Ok(());
            }
        }
        Err(KeepsChanging.into())
    }

    /// Takes the store's log for this embedder's own, once a loss is stored for every position that it lacks.
    /// The memory stays stale if the store changes meanwhile.
    async fn adopt(&self, known: &mut Submissions, afresh: Self) -> Result<()> {
        let began = steady_ms();
        let mut found = afresh.submissions.lock().await;
        afresh.walk(&mut found).await?;
        // Otherwise an embedder that knows less would write into the hole, over the objects that follow it.
        let (packed, holes) =
            (shelf::packed_through(&self.store).await?, afresh.objects.lock().await.holes.clone());
        for hole in holes.into_iter().filter(|hole| hole.first > packed) {
            let name = Object::Loose { first: hole.first }.name();
            self.make_way_for_loss(hole.first).await?;
            self.store.put_if_absent(&name, segment::encode(&Segment::lost(hole))).await?;
            found.doubts.is_stale = true;
        }
        let reached = self.journal.as_ref().map_or(0, Journal::reached).max(self.head());
        while !found.doubts.is_stale && afresh.head() < reached {
            afresh.try_append(&mut found, &[], reached).await?;
        }
        if found.doubts.is_stale {
            return Ok(());
        }

        let changed = known.stamps.first_difference(&found.stamps);
        if let Some((journal, position)) = self.journal.as_ref().zip(changed) {
            journal.rewind_to(position - 1);
        }
        found.doubts.is_uncompared = known.doubts.is_uncompared || changed.is_some();
        found.doubts.awaits_word = known.doubts.awaits_word;
        found.doubts.recovered = known.doubts.recovered;
        let head = changed.and(known.stamps.at(self.head())).map(|stamp| (self.head(), stamp));
        let heads = head.into_iter().chain(known.doubts.former_heads.iter().copied());
        found.doubts.former_heads = heads.take(FORMER_HEADS).collect();
        found.knowledge.merge(&known.knowledge);
        // Every lock is taken first, so that a call that is cut short swaps all or nothing.
        let (mut customers, mut objects) = (self.customers.write().await, self.objects.lock().await);
        let (mut new_customers, mut new_objects) =
            (afresh.customers.write().await, afresh.objects.lock().await);
        mem::swap(&mut *customers, &mut *new_customers);
        mem::swap(&mut *objects, &mut *new_objects);
        mem::swap(known, &mut *found);
        self.tip.send_modify(|tip| {
            if afresh.head() > tip.head {
                tip.note(afresh.head(), steady_ms() - self.unfollowed_for().as_millis() as i64);
            }
            tip.undated = tip.undated.max(afresh.tip.borrow().undated);
            (tip.head, tip.open_loss) = (afresh.head(), customers.losses.open);
        });
        self.note_followed(began);
        drop((customers, objects, new_customers, new_objects, found));
        blocking(|| drop(afresh)).await;
        Ok(())
    }

    /// Takes one step towards a log that has all that the journal has.
    async fn recover(&self, known: &mut Submissions) -> Result<()> {
        if let Some(journal) = &self.journal {
            let losses = self.customers().await.losses.clone();
            let Copies { strays, proven, unproven } = self.load_strays(known, &losses).await?;
            let mut lacking = journal.lacking(known.stamps.clone(), losses.clone(), proven).await;
            if lacking.entries.is_empty() && lacking.covered.is_empty() && !unproven.is_empty() {
                lacking = journal.lacking(known.stamps.clone(), losses.clone(), unproven).await;
                (lacking.covered, lacking.is_unproven) = (Vec::new(), !lacking.entries.is_empty());
            }
            let positions = Vec::from_iter(lacking.entries.keys().map(|&(position, _)| position));
            // Entries go back to their places only if they can all go back, or they would change their order.
            let is_displaced = |&position: &u64| losses.impassable_within(position, position).is_empty();
            let is_shared = |pair: &[u64]| pair[0] == pair[1];
            let rivals = Rivals::find(&self.store, &mut lacking, &known.stamps, &losses).await?;
            let is_out_of_order = |(entry, _): &(Entry, _)| !rivals.leave_room_for(entry);
            if lacking.is_unproven
                || positions.iter().any(is_displaced)
                || positions.windows(2).any(is_shared)
                || lacking.entries.values().any(is_out_of_order)
                || rivals.have_retries()
            {
                return self.append_again(known, journal, lacking, rivals).await;
            }
            // The copies come first, since nothing lacks any more once the entries are back.
            let mut copies = self.returns_below_a_table(&lacking, &rivals).await?;
            copies.extend(renewals::marks_below_a_table(&lacking, &rivals, &losses));
            if !copies.is_empty() && !self.append_own(known, &copies).await? {
                return Ok(());
            }
            if let Some(span) = Loss::spanning(&lacking.covered) {
                tracing::warn!(
                    "the store has lost the updates at positions {} to {}, which this embedder's journal puts back",
                    span.first,
                    span.last
                );
                known.doubts.is_stale = true;
                let is_mended = self.put_back(&lacking).await?;
                known.doubts.recovered = known.doubts.recovered.or(is_mended.then_some(span));
                // A pack from before there were journals does not give way to a mended one.
                known.doubts.is_uncompared =
                    is_mended || shelf::packed_through(&self.store).await? < span.last;
                return Ok(());
            }
            if known.last_moved > 0 && !self.copy_past_older_entries(known).await? {
                return Ok(());
            }
            // A loss that is given up keeps its mark, so nothing else would show that these have been appended again.
            let packs = shelf::packs(&self.store).await?;
            for Stray { object, has } in strays {
                let is_read = matches!(object, Object::Pack(pack) if packs.contains(&pack));
                if !is_read && has.iter().all(|it| losses.open_within(it.first, it.last).is_empty()) {
                    self.store.delete(&object.name()).await?;
                }
            }
        }
        known.doubts.is_uncompared = false;
        Ok(())
    }

    /// Whether entries have been put back, and the log has yet to say so. The next [`Self::append`] does.
    pub fn has_unmarked_recovery(&self) -> bool {
        self.submissions.try_lock().is_ok_and(|known| known.unmarked_recovery().is_some())
    }

    /// What the journals have put back since the latest repair, if anything.
    pub async fn recovered(&self) -> Option<Loss> {
        let unmarked = self.submissions.lock().await.unmarked_recovery();
        unmarked.or(self.customers().await.losses.recovered)
    }

    /// Marks what has been put back. The log must have reached every position that the bank has seen, or the mark would
    /// take a lost one's place, and hide that loss. Returns false if the caller must settle any doubts, and try again.
    pub(super) async fn mark_recovery(&self, known: &mut Submissions) -> Result<bool> {
        let Some(span) = known.unmarked_recovery() else { return Ok(true) };
        let id = Digest::of_json(&("recovered", span, self.head()));
        let is_marked = self.append_own(known, &[Submission::of_mark(id, Mark::Recovered(span))]).await?;
        known.doubts.recovered.take_if(|_| is_marked);
        Ok(is_marked)
    }

    /// A version that starts beyond a return never reads it, but does make the erasure before it. So the head gets a
    /// copy of the latest row of each customer whose erasure the log has, or may get from another journal.
    async fn returns_below_a_table(&self, lacking: &Lacking, rivals: &Rivals) -> Result<Vec<Submission>> {
        let (mut latest, mut returned, mut erased) = (HashMap::new(), HashSet::new(), HashSet::new());
        for (entry, _) in lacking.entries.values() {
            latest.extend(entry.customers().map(|key| (key, entry.position)));
            returned.extend(entry.returns().filter(|key| !erased.contains(key)));
            erased.extend(entry.keys().filter(|_| entry.erases));
        }
        let (customers, mut copies) = (self.customers().await, Vec::new());
        for (entry, cells) in lacking.entries.values() {
            if !entry.has_rows() || !customers.losses.is_left_to_table(entry.place()) {
                continue;
            }
            let Entry { position, accepted_ms, .. } = *entry;
            let (mut copy, cells) = segment::retain(entry, cells, |key| {
                (customers.stands_erased(key) || returned.contains(key) && position > rivals.in_tables)
                    && latest[key] == position
                    && !rivals.outrank(entry, key)
            })?;
            if copy.has_rows() {
                copy.origin.get_or_insert(Origin::Journal { position, accepted_ms });
                copy.in_tables_from.get_or_insert(position);
                let copy = Submission::new(entry.id_of_copy(), Digest::default(), vec![(copy, cells)]);
                copies.push(Submission { after: Some(self.head()), ..copy });
            }
        }
        Ok(copies)
    }

    /// Putting an entry back does not move the head, so another journal may meanwhile append an older one of the same
    /// customer. Each looks for that after it has written, so at least one finds it. Returns whether there was none.
    async fn copy_past_older_entries(&self, known: &mut Submissions) -> Result<bool> {
        let passed_over = rivals::passed_over(&self.store).await?;
        if passed_over.is_empty() {
            return Ok(true);
        }
        // This embedder's memory may still have those positions as lost.
        let (afresh, mut copies) = (Self::open(self.store.clone()).await?, Vec::new());
        for (position, keys) in passed_over {
            let Some(segment) = afresh.segment(position).await? else { continue };
            let found = segment.entries().iter().zip(&segment.cells).find(|(it, _)| it.position == position);
            let Some((entry, cells)) = found else { continue };
            let (mut copy, cells) = segment::retain(entry, cells, |key| keys.contains(key))?;
            copy.origin.get_or_insert(Origin::Journal { position, accepted_ms: entry.accepted_ms });
            copy.in_tables_from.get_or_insert(position);
            let id = Digest::of_json(&("passed over", position, self.head()));
            copies.push(Submission::new(id, Digest::default(), vec![(copy, cells)]));
        }
        self.append_own(known, &copies).await.map(|_| false)
    }

    async fn load_strays(&self, known: &mut Submissions, losses: &Losses) -> Result<Copies> {
        let (mut loaded, mut copies) = (Vec::new(), Copies::default());
        let mut witnessed = BTreeSet::from_iter(known.doubts.former_heads.iter().copied());
        let predecessor = |entry: &Entry| Some((entry.position - 1, entry.follows?));
        for stray in strays::find(&self.store).await?.into_iter().filter(|it| !it.has.is_empty()) {
            let Ok(Some(segment)) = stray.object.load(&self.store).await else {
                // The next inspection tries again.
                known.doubts.strays.retain(|it| it.object != stray.object);
                continue;
            };
            witnessed.extend(segment.entries().iter().filter_map(predecessor));
            if known.stamps.at(segment.last() + 1).is_some_and(|stamp| stamp != Stamp::LOST)
                && let Some(next) = self.segment(segment.last() + 1).await?
            {
                let successor = next.entries().iter().find(|it| it.position == segment.last() + 1);
                witnessed.extend(successor.and_then(predecessor));
            }
            loaded.push((stray, segment));
        }
        for (stray, Segment { index, cells }) in loaded {
            // Only what has been read as the log is ever packed.
            let is_proven = matches!(stray.object, Object::Pack(_))
                || index.entries.last().is_some_and(|it| witnessed.contains(&(it.position, it.stamp())));
            let is_awaited = stray.has.iter().any(|it| !losses.open_within(it.first, it.last).is_empty());
            let parts = match is_proven {
                true => &mut copies.proven,
                false if is_awaited => continue,
                false => &mut copies.unproven,
            };
            let mut entries = index.entries.into_iter().zip(cells).peekable();
            for &Loss { first, last } in &stray.has {
                let mut part = Segment::default();
                (part.index.first, part.index.last) = (first, last);
                part.index.note_swept(&index.swept, Loss { first, last });
                while let Some((entry, cells)) = entries.next_if(|(it, _)| it.position <= last) {
                    if entry.position >= first {
                        part.push(entry, cells);
                    }
                }
                parts.push(part);
            }
            copies.strays.push(stray);
        }
        Ok(copies)
    }

    /// Appends what a recovery needs, and returns whether the store has it. Nobody waits for this to be acknowledged,
    /// so a journal that cannot take it is no failure.
    async fn append_own(&self, known: &mut Submissions, group: &[Submission]) -> Result<bool> {
        let Some(heard) = self.current_word() else {
            (known.doubts.is_uncompared, known.doubts.awaits_word) = (false, true);
            return Ok(false);
        };
        match self.try_append(known, group, heard).await {
            Err(error) if error.is::<Unwritable>() => {
                Ok(group.iter().all(|it| known.known.contains_key(&it.id)))
            }
            appended => Ok(appended?.is_some()),
        }
    }

    /// Writes each pack that has a loss again, with the lost entries in their places. Returns whether any changed.
    async fn put_back(&self, lacking: &Lacking) -> Result<bool> {
        let (store, mut is_mended) = (&self.store, false);
        for (name, object) in &lacking.archived {
            store.put(name, object.clone()).await?;
        }
        compact::pack(store, 1).await?;
        let packed = shelf::packed_through(store).await?;
        let holes = self.objects.lock().await.holes.clone();
        let mut damaged = Vec::from_iter(holes.into_iter().filter(|it| it.last <= packed).map(Segment::lost));
        for pack in lossy(shelf::packs(store).await?) {
            if lacking.covered.iter().any(|range| range.within(pack.first, pack.last).is_some()) {
                // Another embedder has replaced it, and the next step sees with what.
                let Some(pack) = Object::Pack(pack).load(store).await? else { return Ok(true) };
                damaged.push(pack);
            }
        }
        for pack in damaged {
            if let Some(mended) = lacking.fill(pack) {
                compact::save(store, mended).await?;
                is_mended = true;
            }
        }
        compact::tidy(store).await?;
        Ok(is_mended)
    }

    /// Appends the journal's entries again, since their positions have gone to other submissions, or a repair has
    /// passed over them. They replace nothing that is newer.
    async fn append_again(
        &self,
        known: &mut Submissions,
        journal: &Journal,
        lacking: Lacking,
        rivals: Rivals,
    ) -> Result<()> {
        let moved = Vec::from_iter(lacking.entries.keys().copied());
        let (first, last) = (moved[0].0, moved[moved.len() - 1].0);
        let is_taken = |position| known.stamps.at(position).is_some_and(|stamp| stamp != Stamp::LOST);
        let is_lost = |position| known.stamps.at(position) == Some(Stamp::LOST);
        let taken = Vec::from_iter(moved.iter().map(|it| it.0).filter(|&it| is_taken(it)));
        let free = lacking.entries.values().filter(|(it, _)| !lacking.is_unproven && !is_taken(it.position));
        let emptied = BTreeMap::from_iter(free.map(|(entry, _)| (entry.position, entry.accepted_ms)));
        let again = |entry: &Entry, cells: Bytes, (id, body), after| {
            let Entry { position, accepted_ms, .. } = *entry;
            let origin = entry.origin.or(Some(Origin::Journal { position, accepted_ms }));
            let entries = vec![(Entry { origin, ..entry.clone() }, cells)];
            Submission { after: Some(after), ..Submission::new(id, body, entries) }
        };
        let unnamed = |entry: &Entry| (Digest::of_json(&(entry.position, entry.stamp())), Digest::default());

        // Each customer is left only in the newest entry that has them, so that none of these shields another.
        let mut entries = Vec::from_iter(lacking.entries.into_values());
        entries.retain(|(entry, _)| entry.mark.is_none() && !entry.is_blank() || entry.renewed().len() > 0);
        entries.sort_by_key(|(entry, _)| entry.birth().position);
        let (births, mut newest) = (Vec::from_iter(entries.iter().map(|it| it.0.birth())), HashMap::new());
        for (at, (entry, _)) in entries.iter().enumerate() {
            for key in entry.customers() {
                let other: &mut usize = newest.entry(key).or_insert(at);
                if !births[*other].is_after(&births[at]) {
                    *other = at;
                }
            }
        }
        let (mut ids, mut group, mut in_tables_from) = (HashSet::new(), Vec::new(), rivals.first_newer);
        // No table ends an erasure, so a return is needed even if every table has its row.
        let customers = self.customers().await;
        let erased: HashSet<_> = newest.keys().filter(|key| customers.stands_erased(key)).copied().collect();
        let losses = customers.losses.clone();
        drop(customers);
        let mut outcomes = Vec::new();
        let returned: HashSet<_> = entries.iter().flat_map(|(entry, _)| entry.returns()).collect();
        for (at, (entry, cells)) in entries.iter().enumerate().rev() {
            let is_newest = |key: &CustomerKey| newest[key] == at && !rivals.outrank(entry, key);
            let is_needed = |key: &CustomerKey| {
                is_newest(key) && (entry.erases || entry.position > rivals.in_tables || erased.contains(key))
            };
            let (mut newest, cells) = segment::retain(entry, cells, is_needed)?;
            // Another journal may yet bring the erasure, so a return must show even if its row is left out.
            newest.set_returns(
                entry.customers().filter(|key| !entry.erases && returned.contains(key) && is_newest(key)),
            );
            // A table that has these very rows, or later ones, was exported after this entry and all before it.
            in_tables_from = in_tables_from.into_iter().chain(rivals.repeat_of(entry)).min();
            let left_to_table = losses.is_left_to_table(entry.place()).then_some(entry.position);
            newest.in_tables_from = entry.in_tables_from.or(left_to_table).or(in_tables_from);
            let is_passed = is_lost(entry.position) || rivals.have_overtaken(entry);
            newest.lost_at = entry.lost_at.or(is_passed.then_some(entry.position));
            // Of two copies of one submission, the second that is appended would be left out as a repeat.
            let name = entry.submission.filter(|(id, _)| ids.insert(*id)).unwrap_or_else(|| unnamed(entry));
            // Otherwise the retry would pass for the newer one after another restore.
            let dates_a_retry = entry.submission == Some(name) && rivals.have_only_a_retry_of(entry);
            group.push(Submission { dates_a_retry, ..again(&newest, cells, name, self.head()) });
            let is_repeat = known.known.contains_key(&name.0) && !dates_a_retry;
            // It will stand beyond every table.
            outcomes.push(Moved { was: entry, now: Entry { position: u64::MAX, ..newest }, is_repeat });
        }
        group.reverse();
        // A version may have passed those positions while they held this journal's entries, and so lack the others.
        let taken = taken.into_iter().map(|position| (position, None));
        let undone = rivals.undone_by_retries().into_iter().map(|(position, keys)| (position, Some(keys)));
        for (position, keys) in undone.chain(taken) {
            let segment = self.segment(position).await?.context("the log ends early")?;
            let found = segment.entries().iter().zip(&segment.cells).find(|(it, _)| it.position == position);
            let Some((entry, cells)) = found.filter(|(entry, _)| entry.keys().len() > 0) else { continue };
            group.push(match keys {
                None => again(entry, cells.clone(), unnamed(entry), position),
                Some(keys) => {
                    let (part, cells) = segment::retain(entry, cells, |key| keys.contains(key))?;
                    let id = Digest::of_json(&("undone", position, self.head()));
                    // It has no origin, since it must outrank the retry even after another restore.
                    let entries = vec![(Entry { origin: None, past: Past::default(), ..part }, cells)];
                    Submission { after: Some(self.head()), ..Submission::new(id, Digest::default(), entries) }
                }
            });
        }
        group.extend(renewals::marks(&outcomes, &rivals));
        if !self.append_own(known, &group).await? {
            return Ok(());
        }
        tracing::warn!(
            "the store has lost the updates at positions {first} to {last}, which this embedder's journal has appended again"
        );
        journal.rewind_to(first - 1);
        if let Err(error) = journal.forget(moved).await {
            tracing::warn!("{error:#}");
            known.doubts.is_uncompared = false;
            return Ok(());
        }
        // The next step closes what is left of the loss, in which nothing now belongs. A position with no entry at all
        // would look swept to a journal that has another fork's entry there.
        for (position, accepted_ms) in emptied {
            let mut blank = Segment::default();
            (blank.index.first, blank.index.last) = (position, position);
            blank.push(Entry { position, accepted_ms, ..Entry::default() }, Bytes::new());
            journal.keep(blank).await?;
        }
        Ok(())
    }
}

fn lossy(packs: Vec<Pack>) -> Vec<Pack> {
    packs.into_iter().filter(|pack| pack.lost > 0).collect()
}

impl Lacking {
    /// The pack with the entries that are here in place of its losses, if there are any.
    fn fill(&self, pack: Segment) -> Option<Segment> {
        let (mut index, mut filled, mut is_filled) = (pack.index, Vec::new(), false);
        for (entry, cells) in mem::take(&mut index.entries).into_iter().zip(pack.cells) {
            let Some(loss) = entry.loss() else {
                filled.push((entry, cells));
                continue;
            };
            let mut rest = vec![loss];
            for range in self.covered.iter().filter_map(|range| range.within(loss.first, loss.last)) {
                let kept = self.entries.range((range.first, Stamp::LOST)..(range.last + 1, Stamp::LOST));
                filled.extend(
                    kept.map(|(_, (it, cells))| (Entry { is_put_back: true, ..it.clone() }, cells.clone())),
                );
                index.note_swept(&self.swept, range);
                range.take_from(&mut rest);
                is_filled = true;
            }
            for Loss { first, last } in rest {
                let mark = Some(Mark::LostFrom(first));
                filled.push((Entry { position: last, mark, ..entry.clone() }, Bytes::new()));
            }
        }
        filled.sort_by_key(|(entry, _)| entry.position);
        let (entries, cells) = filled.into_iter().unzip();
        is_filled.then_some(Segment { index: Index { entries, ..index }, cells })
    }
}
