//! Keeping the log small. [`pack`] joins loose segments, and [`sweep`] moves the rows that no kept version
//! needs to an archive, where they stay for as long as the member can explain the decisions that used them.
//!
//! Several embedders may do either at once, and any may die at any point. That is safe, because an object is
//! deleted only once one that replaces it is durable.

use std::{
    collections::{HashMap, HashSet},
    mem,
    ops::RangeInclusive,
    sync::Arc,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use charter::{CustomerKey, Digest, ErasedAfter, Version};
use cluster::{
    blocking,
    folders::{delete_where, number_at},
    store::{Store, StoreError},
    wire,
};
use data::Rows;

use crate::{
    Customers, Entry, Loss, Reach, Segment, Sent,
    ages::Ages,
    segment::{Origin, Swept, compress, encode},
    shelf::{self, ARCHIVE, DROPPED, EXPIRED, INDEXES, LOOSE, Object, PACKED, PACKS, Pack, Walk},
    strays,
};

/// A pack is closed once it is this large.
const PACK_BYTES: usize = 32 << 20;
/// Neighbouring packs are joined while they have fewer rows than this between them.
const SMALL_PACK_ROWS: u64 = 8192;
/// A pack is not written again just for its superseded rows until they are one in this many.
const SUPERSEDED_PART: usize = 4;
/// In the name of an object of the archive, this comes before the last position whose rows may have been overdue.
const OVERDUE: &str = "-overdue-";

/// What the kept versions still need of the log.
pub struct Needs {
    /// The newest version that has ever been served. Dropped rows are archived under it, since no later version can
    /// have used them.
    pub version: Version,
    /// The position that the active version has reached. Nothing later is dropped, or supersedes anything.
    pub served: u64,
    /// The files of every kept version contain the entries up to here.
    pub contained: u64,
    /// Whether a customer's row in this entry is needless even if it is their latest.
    pub is_needless: Box<IsNeedless>,
}

pub type IsNeedless = dyn Fn(&CustomerKey, &Entry) -> bool + Send + Sync;

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Kept,
    /// A later row has replaced this one. It does no harm, and may stay until its pack is worth writing again.
    Superseded,
    Needless,
}

/// Joins the loose segments into packs, if there are at least so many.
pub async fn pack(store: &Store, at_least: usize) -> Result<()> {
    if store.list(LOOSE).await?.len() < at_least {
        return Ok(());
    }
    let (mut walk, mut pack) = (Walk::after(store, shelf::packed_through(store).await?), Segment::default());
    let end = shelf::numbers(store, LOOSE).await?.pop().unwrap_or(0);
    while walk.position < end {
        let first = walk.position + 1;
        let Some((Object::Loose { .. }, segment)) = walk.advance().await? else { return Ok(()) };
        if pack.index.first == 0 {
            pack.index.first = first;
        }
        pack.extend(segment);
        if pack.bytes() >= PACK_BYTES || walk.position >= end {
            let last = pack.last();
            save(store, mem::take(&mut pack)).await?;
            store.put(&format!("{PACKED}/{last:020}"), Bytes::new()).await?;
        }
    }
    tidy(store).await
}

/// Packs everything, and then drops what is no longer needed.
pub async fn sweep(store: &Store, needs: Needs) -> Result<()> {
    sweep_log(store, needs, false).await
}

/// The same for the bank's log, in which any lost position may have held an erasure. A customer's first row after a
/// loss may therefore be their return, and is listed as one when it is dropped, in case a journal brings that erasure.
pub async fn sweep_at_bank(store: &Store, needs: Needs) -> Result<()> {
    sweep_log(store, needs, true).await
}

async fn sweep_log(store: &Store, needs: Needs, is_bank: bool) -> Result<()> {
    pack(store, 1).await?;
    let (mut since_loss, mut may_return) = (None::<HashSet<_>>, HashSet::new());
    let (mut walk, mut customers) = (Walk::after(store, 0), Customers::default());
    let (mut returns, mut repaired) = (HashMap::new(), HashSet::new());
    while let Some((_, index)) = walk.next().await?.filter(|(_, index)| index.first <= needs.served) {
        for entry in index.entries.iter().filter(|it| it.position <= needs.served) {
            customers.note(entry);
            if is_bank && entry.loss().is_some() {
                since_loss = Some(HashSet::new());
            }
            // The rows of a repair or a late journal may be older than the erasure.
            if let Some(seen) = since_loss.as_mut().filter(|_| !entry.erases && entry.origin.is_none()) {
                may_return.extend(
                    entry.customers().filter(|&key| seen.insert(key)).map(|key| (key, entry.position)),
                );
            }
            if entry.erases && matches!(entry.origin, Some(Origin::Repair(_))) {
                repaired.extend(entry.keys());
            }
            for key in entry.customers().filter(|key| customers.erasures.contains_key(key)) {
                match entry.erases {
                    true => _ = returns.remove(&key),
                    false => _ = returns.entry(key).or_insert(entry.position),
                }
            }
        }
    }
    let ages = Ages::load(store).await?;
    let (forgotten, overdue) = (ages.forgotten_through(), ages.overdue_through());
    let oldest = expired_below(store).await?;
    let judge = Arc::new(Judge { needs, customers, returns, may_return, repaired, forgotten });

    // Oldest first, so that a crash cannot leave an old row behind after the one that superseded it has gone.
    let mut packs = shelf::packs(store).await?.into_iter().peekable();
    while let Some(first) = packs.next() {
        let (mut group, mut rows) = (vec![first], first.rows);
        while let Some(next) = packs.next_if(|next| {
            let last = group[group.len() - 1].last;
            next.first <= last || (next.first == last + 1 && rows + next.rows < SMALL_PACK_ROWS)
        }) {
            rows += next.rows;
            group.push(next);
        }
        let gone = "another embedder is compacting the log";
        if let [only] = group[..] {
            let (judge, index) = (judge.clone(), Object::Pack(only).index(store).await?.context(gone)?);
            if !blocking(move || judge.is_worth_sweeping(&index.entries)).await {
                continue;
            }
        }
        let mut whole = Segment::default();
        whole.index.first = first.first;
        for pack in group {
            whole.extend(Object::Pack(pack).load(store).await?.context(gone)?);
        }
        let (version, judge, earlier) =
            (judge.needs.version, judge.clone(), mem::take(&mut whole.index.swept));
        let (mut kept, dropped) = blocking(move || judge.divide(&whole)).await?;
        kept.index.swept.extend(earlier.into_iter().filter(|it| it.version >= oldest));
        if !dropped.entries().is_empty() {
            let (name, bytes, note) = blocking(move || for_archive(version, overdue, &dropped)).await;
            store.put(&name, bytes).await?;
            kept.index.swept.extend(note);
        }
        save(store, kept).await?;
    }
    tidy(store).await
}

/// The object that holds these dropped entries, after its name. If they have rows, also what the log must say of them.
/// The rows up to `overdue` are old enough to have waited in vain for their customers, and the name says so.
fn for_archive(version: Version, overdue: u64, dropped: &Segment) -> (String, Bytes, Option<Swept>) {
    let (folder, bytes) =
        (Pack::of(&dropped.index).name_in(&format!("{ARCHIVE}/{version}")), encode(dropped));
    // Another sweep under this version may drop other rows of the same range.
    let mut name = format!("{folder}/{}", Digest::of(&bytes));
    if dropped.entries().iter().any(|it| it.position <= overdue) {
        name = format!("{name}{OVERDUE}{overdue}");
    }
    let places = Vec::from_iter(dropped.entries().iter().filter(|it| it.has_rows()).map(Entry::place));
    let note = Loss::spanning(&places).map(|positions| Swept { name: name.clone(), version, positions });
    (name, bytes, note)
}

/// The `overdue` that an object of the archive was named with, or 0.
fn overdue_in(name: &str) -> u64 {
    name.rsplit_once(OVERDUE).and_then(|(_, position)| position.parse().ok()).unwrap_or(0)
}

/// What a copy of these positions must say in place of this note, with the object for each note that has a new one.
/// That has only their rows, and none that is old. For any other, the note stays.
pub(crate) async fn copy_swept(
    store: &Store,
    note: Swept,
    range: Loss,
    is_old: impl Fn(&Entry) -> bool,
) -> Result<Vec<(Swept, Option<Bytes>)>> {
    let Some(whole) = load_archived(store, &note.name).await? else { return Ok(vec![(note, None)]) };
    let old = whole.entries().iter().rfind(|it| is_old(it)).map_or(0, |it| it.position);
    let left = note.positions.within(range.first, old).map(|positions| Swept { positions, ..note.clone() });
    let mut part = Segment::default();
    (part.index.first, part.index.last) = (whole.index.first.max(range.first), whole.last().min(range.last));
    for (entry, cells) in whole.index.entries.into_iter().zip(whole.cells) {
        if entry.position > old && range.contains(entry.position) {
            part.push(entry, cells);
        }
    }
    let (_, bytes, copied) = blocking(move || for_archive(note.version, overdue_in(&note.name), &part)).await;
    Ok(left.map(|it| (it, None)).into_iter().chain(copied.map(|it| (it, Some(bytes)))).collect())
}

/// Gives up on an object that a working store cannot give, since the journal must go on to the entries behind it.
async fn load_archived(store: &Store, name: &str) -> Result<Option<Segment>> {
    for _ in 0..shelf::LOOKS {
        match shelf::load(store, name).await {
            // This fails too if the whole store is out of reach, and the caller then tries again.
            Err(error) if error.is::<StoreError>() => _ = store.get(EXPIRED).await?,
            loaded => return Ok(loaded.ok().flatten()),
        }
    }
    tracing::warn!("cannot read {name}, so the journal goes on without a copy of its rows");
    Ok(None)
}

/// No table may have a position below this, since sweeps may have dropped the rows up to here as contained.
pub async fn dropped_through(store: &Store) -> Result<u64> {
    Ok(shelf::numbers(store, DROPPED).await?.pop().unwrap_or(0))
}

/// Raises [`dropped_through`], which must come before a sweep that has this as [`Needs::contained`].
pub async fn will_drop_through(store: &Store, position: u64) -> Result<()> {
    let marks = shelf::numbers(store, DROPPED).await?;
    if position > marks.last().copied().unwrap_or(0) {
        store.put(&format!("{DROPPED}/{position:020}"), Bytes::new()).await?;
        // A listing that overlaps this must still find one of the marks.
        let old = marks.iter().rev().nth(shelf::LOOKS).copied().unwrap_or(0);
        delete_where(store, DROPPED, |name| number_at(name, 2).is_some_and(|mark| mark <= old)).await?;
    }
    Ok(())
}

/// Deletes the archived rows that only versions before this one can have used.
pub async fn expire(store: &Store, oldest: Version) -> Result<(), StoreError> {
    // This only tells what has expired from what is lost, so it must not stop the tidying of a store that is full.
    if shelf::packed_through(store).await.is_ok_and(|it| it > 0) && expired_below(store).await? < oldest {
        store.put(EXPIRED, wire::json(&oldest)).await.ok();
    }
    delete_where(store, ARCHIVE, |name| number_at(name, 2).is_some_and(|version| version < oldest.0)).await
}

/// The versions before this one may have lost their archived rows to [`expire`], with nothing left to show it.
pub async fn expired_below(store: &Store) -> Result<Version, StoreError> {
    Ok(store.get_json(EXPIRED).await?.unwrap_or_default())
}

/// The name of each object in the archive, the version under which its rows were dropped, and its positions.
pub(crate) async fn archived(store: &Store) -> Result<Vec<(String, Version, Pack)>> {
    let parse = |name: String| {
        let (version, pack) = (Version(number_at(&name, 2)?), Pack::parse(name.rsplit_once('/')?.0)?);
        Some((name, version, pack))
    };
    Ok(store.list(ARCHIVE).await?.into_iter().filter_map(parse).collect())
}

pub(crate) async fn save(store: &Store, pack: Segment) -> Result<()> {
    let name = Pack::of(&pack.index);
    let (whole, index) = blocking(move || (encode(&pack), encode(&pack.index))).await;
    store.put(&name.name_in(PACKS), whole).await?;
    Ok(store.put(&name.name_in(INDEXES), index).await?)
}

/// Deletes what packs have replaced, except for [`strays`].
pub(crate) async fn tidy(store: &Store) -> Result<()> {
    let (loose, marks) = (shelf::numbers(store, LOOSE).await?, shelf::numbers(store, PACKED).await?);
    let (packed, all) = (marks.last().copied().unwrap_or(0), shelf::all_packs(store).await?);
    let (strays, packs) = (strays::among(store, &loose, packed, &all).await?, shelf::unreplaced(all.clone()));
    let is_stray = |object| strays.iter().any(|it| it.object == object);
    let through = |last: Option<&u64>| {
        let last = last.copied().unwrap_or(0);
        move |name: &str| number_at(name, 2).is_some_and(|number| number <= last)
    };
    // Whatever has arrived since the listings has not been judged.
    let is_packed =
        |first| first <= packed && loose.binary_search(&first).is_ok() && !is_stray(Object::Loose { first });
    delete_where(store, LOOSE, |name| number_at(name, 2).is_some_and(is_packed)).await?;
    store.delete_ballots(LOOSE, through(marks.last())).await?;
    // A listing that overlaps this must still find one of the marks.
    delete_where(store, PACKED, through(marks.iter().rev().nth(shelf::LOOKS))).await?;
    let is_replaced = |pack| packs.iter().any(|by| by.replaces(pack)) && !is_stray(Object::Pack(pack));
    delete_where(store, PACKS, |name| {
        Pack::parse(name).is_some_and(|it| all.contains(&it) && is_replaced(it))
    })
    .await?;
    Ok(delete_where(store, INDEXES, |name| Pack::parse(name).is_some_and(is_replaced)).await?)
}

struct Judge {
    needs: Needs,
    /// As of [`Needs::served`].
    customers: Customers,
    /// For each customer who was added again after their latest erasure, where.
    returns: HashMap<CustomerKey, u64>,
    /// Each customer's first row after each of the bank's losses.
    may_return: HashSet<(CustomerKey, u64)>,
    /// The customers whom a repair has erased. A journal may yet bring the lost erasure, so their return must show.
    repaired: HashSet<CustomerKey>,
    /// An entry after this position stays without its rows, to show that its submission was applied.
    forgotten: u64,
}

impl Judge {
    fn fates(&self, entry: &Entry) -> Vec<Fate> {
        let listed = HashSet::<_>::from_iter(entry.returns());
        let fate = |key: CustomerKey| {
            let is_superseded = self.customers.row(&key).is_some_and(|latest| latest > entry.position);
            let is_erased = self.customers.is_erased_after(&key, entry.position);
            let returned = self.returns.get(&key).copied();
            let is_needless = match entry.erases {
                _ if self.repaired.contains(&key) && (entry.erases || returned == Some(entry.position)) => {
                    is_erased
                }
                // An erasure stands until every kept version's table contains the customer's return.
                true => is_erased || returned.is_some_and(|returned| returned <= self.needs.contained),
                false => is_erased || (self.needs.is_needless)(&key, entry),
            };
            match is_superseded && !entry.erases {
                _ if entry.position > self.needs.served => Fate::Kept,
                _ if is_needless => Fate::Needless,
                // This row shows which tables contain the return.
                true if returned == Some(entry.position) => Fate::Kept,
                // Its writer may have lacked the real return, and without its row it would count as in every table.
                true if listed.contains(&key) => Fate::Kept,
                true if self.may_return.contains(&(key, entry.position)) => Fate::Kept,
                true => Fate::Superseded,
                false => Fate::Kept,
            }
        };
        entry.keys().map(fate).collect()
    }

    fn is_worth_sweeping(&self, entries: &[Entry]) -> bool {
        let fates: Vec<_> = entries.iter().flat_map(|entry| self.fates(entry)).collect();
        let superseded = fates.iter().filter(|&&fate| fate == Fate::Superseded).count();
        fates.contains(&Fate::Needless) || superseded * SUPERSEDED_PART > fates.len()
    }

    /// Splits a pack into what is kept and the rows that are dropped.
    fn divide(&self, whole: &Segment) -> Result<(Segment, Segment)> {
        let mut parts = [Segment::default(), Segment::default()];
        parts.iter_mut().for_each(|it| (it.index.first, it.index.last) = (whole.index.first, whole.last()));
        for (at, entry) in whole.entries().iter().enumerate() {
            let fates = self.fates(entry);
            let (is_recent, mut entry) = (entry.position > self.forgotten, entry.clone());
            // Its writer may not have known of the erasure.
            let position = entry.position;
            // A return without its row counts as being in every kept table.
            let dropped =
                entry.keys().zip(&fates).filter(|it| *it.1 != Fate::Kept && position <= self.needs.contained);
            let dropped = dropped.map(|it| it.0).filter(|key| !self.customers.is_erased_after(key, position));
            let may_return =
                HashSet::<_>::from_iter(dropped.filter(|&key| self.may_return.contains(&(key, position))));
            entry.note_returns(|key| self.returns.get(key) == Some(&position) || may_return.contains(key));
            for (part, is_kept) in parts.iter_mut().zip([true, false]) {
                let chosen: Vec<_> = fates.iter().map(|&fate| (fate == Fate::Kept) == is_kept).collect();
                let keys =
                    entry.keys().zip(&chosen).filter(|(_, chosen)| **chosen).flat_map(|(key, _)| key.0);
                let entry = Entry { keys: keys.collect(), ..entry.clone() };
                let cells = match entry.keys().len() {
                    0 if is_kept && (is_recent || entry.mark.is_some() || !entry.returns.is_empty()) => {
                        Bytes::new()
                    }
                    0 => continue,
                    all if all == fates.len() || entry.erases => whole.cells[at].clone(),
                    _ => compress(&whole.rows(at)?.filter(&chosen)),
                };
                part.push(entry, cells);
            }
        }
        Ok(parts.into())
    }
}

/// The row that stood for a customer at the position `until`, and its own position, if that came after `since`.
/// It looks in the archive too, and reads all that could hold the row, so it is for a few customers only.
///
/// Only a row that this version can have used counts. `table` is the reach of its table, or none if it added the customer.
/// The version must not have expired by the time that this returns.
///
/// It fails if a lost update, or a swept row that the archive lacks, may have stood there in its place. An `until` of `u64::MAX` is wherever the log ends.
pub async fn row_as_of(
    store: &Store,
    (version, table): (Version, Reach),
    customer: CustomerKey,
    since: u64,
    until: u64,
) -> Result<Option<(u64, Rows)>> {
    row_since_erasure(store, (version, table), (customer, ErasedAfter::default()), since, until).await
}

/// The same for a customer who was erased when the log had come as far as `erased_after`, and then added again.
pub async fn row_since_erasure(
    store: &Store,
    (version, table): (Version, Reach),
    (customer, erased_after): (CustomerKey, ErasedAfter),
    since: u64,
    until: u64,
) -> Result<Option<(u64, Rows)>> {
    let place = |entries: &[Entry], after: u64| {
        let is_between = |entry: &&Entry| !entry.erases && after < entry.position && entry.position <= until;
        let is_used = |entry: &&Entry| {
            is_between(entry) && !entry.is_outranked_by(table) && !entry.is_ended_by(erased_after)
        };
        let mut entries = entries.iter().enumerate().rev().filter(|(_, entry)| is_used(entry));
        entries
            .find_map(|(at, entry)| Some((entry.position, at, entry.keys().position(|it| it == customer)?)))
    };
    let (mut walk, mut newest, mut row) = (Walk::after(store, 0), since, None);
    let mut read = |segment: Segment, newest: &mut u64| {
        if let Some((position, at, within)) = place(segment.entries(), *newest) {
            (*newest, row) =
                (position, Some((segment.entries()[at].clone(), segment.rows(at)?.slice(within, 1))));
        }
        anyhow::Ok(())
    };
    let (mut losses, mut blanks) = (crate::Losses::default(), HashSet::new());
    let (mut unread, oldest) = (Vec::new(), expired_below(store).await?);
    while let Some((object, index)) = walk.next().await?.filter(|(_, index)| index.first <= until) {
        // A repair that came after `until` has its rows there too, and they need not be those that were scored.
        let counts = |entry: &&Entry| entry.position <= until || entry.loss().is_some();
        index.entries.iter().filter(counts).for_each(|entry| losses.note(entry));
        blanks.extend(index.entries.iter().filter(|it| it.is_blank()).map(|it| it.position));
        unread.extend(index.swept.into_iter().filter(|it| it.version >= version.max(oldest)));
        if place(&index.entries, newest).is_some() {
            read(object.load(store).await?.context("the log is being compacted; try again")?, &mut newest)?;
        }
    }
    for (name, dropped_under, pack) in archived(store).await? {
        if pack.last > newest
            && pack.first <= until
            && dropped_under >= version
            && let Some(segment) = shelf::load(store, &name).await?
        {
            read(segment, &mut newest)?;
            unread.retain(|it| it.name != name);
        }
    }
    if let Some(Loss { first, last }) = unread.iter().find_map(|it| it.positions.within(newest + 1, until)) {
        anyhow::bail!(
            "the store has lost the archived rows of the updates at positions {first} to {last}, so nobody can tell \
             which row was scored at position {until}"
        );
    }
    let unmarked = (walk.position < until && until < u64::MAX).then(|| (walk.position + 1, until));
    let marked = losses.open_within(newest + 1, until).first().map(|loss| (loss.first, loss.last));
    blanks.retain(|&position| newest < position && position <= until);
    let moved = moved_beyond(store, &blanks, until).await?.map(|position| (position, position));
    if let Some((first, last)) = marked.or(moved).or(unmarked.filter(|_| newest < until)) {
        anyhow::bail!(
            "the store has lost the updates at positions {first} to {last}, or never had them, so nobody can tell which \
             row was scored at position {until}"
        );
    }
    anyhow::ensure!(
        row.as_ref().is_none_or(|(entry, _)| entry.sent(erased_after, &losses) == Sent::After),
        "a repair or an expulsion has left in doubt whether the row at position {newest} is from before the customer's \
         erasure, so this member was missing for them, and has no reasons to give"
    );
    Ok(row.map(|(_, row)| (newest, row)))
}

/// Whether a sweep under one of these versions may have dropped this row because it had waited too long for its
/// customer. If that version added the customer afterwards, it never had the row.
pub async fn may_have_lapsed(
    store: &Store,
    versions: RangeInclusive<Version>,
    customer: CustomerKey,
    position: u64,
) -> Result<bool> {
    let has_row = |it: &Entry| it.position == position && it.keys().any(|key| key == customer);
    for (name, dropped_under, pack) in archived(store).await? {
        if versions.contains(&dropped_under)
            && (pack.first..=pack.last.min(overdue_in(&name))).contains(&position)
            && shelf::load::<Segment>(store, &name).await?.is_none_or(|it| it.entries().iter().any(has_row))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// One of these blank positions whose rows a journal has appended again beyond `until`. It has left out those that
/// were superseded, so the log no longer shows whose rows stood there.
async fn moved_beyond(store: &Store, blanks: &HashSet<u64>, until: u64) -> Result<Option<u64>> {
    let mut walk = Walk::after(store, 0);
    while !blanks.is_empty()
        && let Some((_, index)) = walk.next().await?
    {
        let beyond = index.entries.iter().filter(|it| !it.erases && it.position > until);
        if let Some(position) = beyond.filter_map(|it| it.lost_at).find(|it| blanks.contains(it)) {
            return Ok(Some(position));
        }
    }
    Ok(None)
}
