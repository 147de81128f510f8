//! Which updates a table contains. Its *position* is stated or proved, and never guessed from a date.
//!
//! A position that is too high discards updates, and one that is too low lets them outrank newer rows. So the first
//! of these rules that fits decides:
//!
//! 1. The table's description states a position.
//! 2. An earlier run read the same bytes, and found their position.
//! 3. The table has each customer's latest update since the position of the last table, so it contains them all.
//!    That is the lower of the last that was signed and the last that was read, and none of those updates may be lost,
//!    even if a repair has made up for them.
//!    A table that is dated before the last one may be an older export, and does not get this far on trust.
//!    Nor does a table pass the last updates if they came after its date, since those may have changed nothing.
//! 4. Otherwise the run halts. A row that differs from its update may be older or newer, and only its owner knows.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::Context;
use charter::{CustomerKey, Digest};
use cluster::{
    blocking,
    folders::{delete_where, number_at},
    store::{Store, StoreError},
    wire,
};
use data::{Comparison, DataError, Preprocessing, RowBinner, Source};
use serde::{Deserialize, Serialize};

use crate::{
    Entry, Loss, Losses, Reach, Segment, compact,
    order::Birth,
    segment::Origin,
    shelf::{self, Object, Walk},
};

/// Where the member's store lists the tables that its runs have read, oldest first. Each list has the next number for
/// its name, and the highest counts, so a put that lands late changes nothing.
const TABLES_READ: &str = "tables/read";
/// Where earlier builds kept their one list.
const FORMER_LIST: &str = "tables-read";
/// Over ten years of nights.
const REMEMBERED_TABLES: usize = 4096;
/// A file's date may have been rounded down by this much.
const DATE_GRAIN: Duration = Duration::from_secs(2);

/// These cross to the bank. The advice comes first, in case they are cut short on the way.
#[derive(Debug, thiserror::Error)]
pub enum PositionError {
    #[error(
        "cannot tell which updates its table contains. In the table's TOML file, add `contains_updates = {head}` if \
         it was exported after them all, `contains_updates = {since}` if it has none since that position, or else \
         the position of the last that it has (see docs/updates.md). The table has changed or its store has forgotten \
         it, and {differing} of its rows differ from the latest updates"
    )]
    InDoubt { since: u64, head: u64, differing: usize },
    #[error(
        "its table states `contains_updates = {stated}`, but its log of updates ends at position {head}; correct that line"
    )]
    BeyondTheLog { stated: u64, head: u64 },
    #[error(
        "its table contains the updates up to position {position}, but its log no longer keeps those up to {dropped}, \
         which later tables had; export a table that has them, and state `contains_updates = {dropped}` or more"
    )]
    TooOld { position: u64, dropped: u64 },
    #[error(
        "cannot tell which updates its table contains, since its store has lost those at positions {} to {}. Start its \
         embedders, which put back what their journals have, run `repair lost-updates` for any that are left, and order \
         the run again. Or state the table's `contains_updates` in its TOML file (see docs/updates.md)",
        .0.first,
        .0.last
    )]
    Lost(Loss),
    #[error(
        "cannot tell which updates its table contains. In the table's TOML file, add `contains_updates = {head}` if \
         it was exported after them all, or else the position of the last that it has (see docs/updates.md). The \
         table has changed, and cannot be compared with the updates up to position {lost}, which its store has lost"
    )]
    FollowsARepair { lost: u64, head: u64 },
    #[error(
        "cannot tell which updates its table contains, since the one before it lacked some that its log no longer \
         keeps. If this one has them, state `contains_updates = {dropped}` or more in its TOML file"
    )]
    FollowsOneTooOld { dropped: u64 },
    #[error(
        "cannot tell which updates its table contains. State its `contains_updates` in its TOML file, which is {head} \
         if it has them all (see docs/updates.md). It is dated before the last table, so it may be an older export"
    )]
    DatedEarlier { head: u64 },
    #[error(
        "its table contains the updates up to position {position}, but a repair has handed in those up to {lost} \
         without their positions, so nobody can tell which of them it has; export a table that has them all, and state \
         `contains_updates = {lost}` or more"
    )]
    WithinARepair { position: u64, lost: u64 },
    #[error(transparent)]
    Table(#[from] DataError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Log(#[from] anyhow::Error),
}

/// How far the log reached at some moment.
#[derive(Clone, Copy)]
pub struct Extent {
    pub head: u64,
    open_loss: Option<Loss>,
    /// The last position that is marked as lost, even if a repair has made up for it.
    last_lost: u64,
    /// What has been served beyond the head. The store has lost it, and no embedder has noticed yet.
    unmarked_loss: Option<Loss>,
}

/// A member's table, as a run has opened it.
pub struct Table {
    pub source: Source,
    /// What [`Source::digest`] gave.
    pub digest: Digest,
    pub preprocessing: Preprocessing,
    pub is_label_holder: bool,
}

pub struct Found {
    pub position: u64,
    /// See [`Reach::stated`].
    pub stated: u64,
    pub warning: Option<String>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct TableRead {
    digest: Digest,
    position: u64,
    written: SystemTime,
    #[serde(default)]
    stated: u64,
    /// When a run first read it.
    #[serde(default)]
    first_read: Option<SystemTime>,
}

impl TableRead {
    /// The newest list, and its number.
    async fn all(store: &Store) -> Result<(Vec<Self>, u64), StoreError> {
        let number = store.list(TABLES_READ).await?.iter().filter_map(|name| number_at(name, 2)).max();
        let name = number.map_or(FORMER_LIST.into(), |number| format!("{TABLES_READ}/{number}"));
        Ok((store.get_json(&name).await?.unwrap_or_default(), number.unwrap_or(0)))
    }

    /// A put that failed earlier may have taken the next number after all. This then follows that one.
    async fn remember(&self, store: &Store) -> Result<(), PositionError> {
        for _ in 0..3 {
            let (mut read, number) = Self::all(store).await?;
            read.retain(|it| it.digest != self.digest);
            read.push(self.clone());
            let list = wire::json(&&read[read.len().saturating_sub(REMEMBERED_TABLES)..]);
            if store.put_if_absent(&format!("{TABLES_READ}/{}", number + 1), list).await? {
                // The list before stays, for a listing that is under way. What is not deleted now goes the next time.
                let is_old = |name: &str| number_at(name, 2).is_some_and(|it| it < number);
                delete_where(store, TABLES_READ, is_old).await.ok();
                store.delete_ballots(TABLES_READ, is_old).await.ok();
                return Ok(());
            }
        }
        Err(anyhow::anyhow!("another trainer keeps changing the list of the tables that were read").into())
    }
}

impl Extent {
    /// `floor` is a position that the log is known to have reached before this call.
    pub async fn of(store: &Store, floor: u64) -> anyhow::Result<Self> {
        let (mut walk, mut losses) = (Walk::after(store, 0), Losses::default());
        let mut last_lost = 0;
        while let Some((_, index)) = walk.next().await? {
            for entry in &index.entries {
                losses.note(entry);
                if entry.loss().is_some() {
                    last_lost = entry.position;
                }
            }
        }
        let unmarked_loss = (walk.position < floor).then(|| Loss { first: walk.position + 1, last: floor });
        Ok(Self { head: walk.position, open_loss: losses.open, last_lost, unmarked_loss })
    }

    /// The same, once an append that a dead embedder has left half done is finished. It would otherwise land when an
    /// embedder starts, and outrank the table that is about to be read.
    pub async fn settled(store: &Store, floor: u64) -> anyhow::Result<Self> {
        let (log, mut seen) = (Self::of(store, floor).await?, Vec::new());
        let next = Object::Loose { first: log.head + 1 }.name();
        for _ in 0..2 {
            // A vote at a position that has been served may be a loser's, which a backup has caught.
            store.settle_votes(shelf::LOOSE, &mut seen, |name| name == next && floor <= log.head).await?;
            if seen.is_empty() {
                break;
            }
        }
        if store.get(&next).await?.is_some() { Self::of(store, floor).await } else { Ok(log) }
    }
}

/// Finds the table's position, and remembers it. `log` was noted before the table was opened, so that updates which
/// come while it is read are not held against it. `signed` is the position of the member's last signed table.
pub async fn find(
    store: &Store,
    table: Arc<Table>,
    log: Extent,
    signed: u64,
) -> Result<Found, PositionError> {
    let (read, _) = TableRead::all(store).await?;
    let (known, written) = (read.iter().find(|it| it.digest == table.digest), table.source.written());
    let mut warning = None;
    let (position, stated) = match (table.source.stated_position()?, known) {
        (Some(stated), _) => {
            let head = if stated > log.head { Extent::of(store, 0).await?.head } else { log.head };
            if stated > head {
                return Err(PositionError::BeyondTheLog { stated, head });
            }
            let is_repeated = known.is_none() && stated > 0 && stated == signed;
            if is_repeated && differing(store, &table, stated, head).await? > 0 {
                warning = Some(format!(
                    "its table has changed, but still states `contains_updates = {stated}`, so the later updates \
                     outrank its rows; raise that if the table was exported after them"
                ));
            }
            if let Some(known) = known.filter(|&known| known.position < stated && read.last() != Some(known))
            {
                warning = Some(format!(
                    "its table has been put back to one that contained the updates up to position {}, but states \
                     `contains_updates = {stated}`; correct that line unless it has the later ones",
                    known.position
                ));
            }
            (stated, stated)
        }
        (None, Some(known)) => match log.unmarked_loss {
            Some(loss) if known.position > log.head => return Err(PositionError::Lost(loss)),
            _ => (known.position.min(log.head), known.stated.min(log.head)),
        },
        (None, None) => {
            // A table that was read and never signed shows that the exports have gone back, and this may follow it.
            let (dropped, last) = (compact::dropped_through(store).await?, read.last().map(|it| it.position));
            if last.is_some_and(|last| last < dropped) {
                return Err(PositionError::FollowsOneTooOld { dropped });
            }
            let since = last.map_or(signed, |last| last.min(signed)).max(dropped).min(log.head);
            // Lost updates cannot be compared, and would outrank the table once they are put back.
            if let Some(loss) = log.unmarked_loss.or(log.open_loss.filter(|loss| loss.last > since)) {
                return Err(PositionError::Lost(loss));
            }
            // A journal may bring them back after a repair too, and must then know whether this table is newer.
            if log.last_lost > since {
                return Err(PositionError::FollowsARepair { lost: log.last_lost, head: log.head });
            }
            let differing = differing(store, &table, since, log.head).await?;
            if differing > 0 {
                return Err(PositionError::InDoubt { since, head: log.head, differing });
            }
            // The updates up to `since` were not compared, and only a table that follows the last one need have them.
            if since > 0 && read.last().is_some_and(|last| written < last.written) {
                return Err(PositionError::DatedEarlier { head: log.head });
            }
            // Only a statement takes a table further while a loss is open.
            let until = if log.open_loss.is_some() { since } else { log.head };
            // Some tools give every file the same date, and a slow clock may date one before a run that did not find it.
            let is_plausible = |last: &TableRead| last.written < written && last.first_read < Some(written);
            let date = read.last().is_none_or(is_plausible).then_some(written);
            let Reach { position, stated: proved } = proved(store, since, until, date).await?;
            (position, read.last().map_or(0, |last| last.stated.min(since)).max(proved))
        }
    };

    // One that is too old is remembered too, since the next export may be made from it.
    let first_read = known.map_or_else(|| Some(SystemTime::now()), |known| known.first_read);
    let now = TableRead { digest: table.digest, position, written, stated, first_read };
    if read.last() != Some(&now) {
        now.remember(store).await?;
    }
    require_later_updates(store, position).await?;
    require_order_with_repairs(store, position).await?;
    Ok(Found { position, stated, warning })
}

/// How far a table reaches that has the latest rows from after `since` and up to `until`.
///
/// It was exported after them, and so after all that came before, unless they only repeat what it had. It therefore stops
/// short of the last updates if they came after its date. A version then applies them, which does no harm if the date is
/// wrong. That is not so for a return, or for an entry that makes up for a loss, so no date holds a table back from those.
async fn proved(store: &Store, since: u64, until: u64, date: Option<SystemTime>) -> anyhow::Result<Reach> {
    let note = move |(last_rows, first_later): &mut (u64, Option<u64>), entry: &Entry| {
        if !entry.has_rows() || !(since + 1..=until).contains(&entry.position) {
            return;
        }
        let accepted = SystemTime::UNIX_EPOCH + Duration::from_millis(entry.accepted_ms);
        let is_later = date.is_some_and(|date| accepted.duration_since(date).is_ok_and(|it| it > DATE_GRAIN));
        match entry.origin {
            Some(_) => *first_later = None,
            None if is_later && entry.returns.is_empty() => _ = first_later.get_or_insert(entry.position),
            None => (*last_rows, *first_later) = (entry.position, None),
        }
    };
    let (stated, first_later) = if since < until { shelf::gather(store, note).await?.0 } else { (0, None) };
    Ok(Reach { position: first_later.map_or(until, |first| first - 1), stated })
}

/// Fails unless the log still has what a version that starts at this position must apply.
pub async fn require_later_updates(store: &Store, position: u64) -> Result<(), PositionError> {
    let dropped = compact::dropped_through(store).await?;
    if position < dropped { Err(PositionError::TooOld { position, dropped }) } else { Ok(()) }
}

/// Fails if a repair has handed in rows that may be older than a table at this position, or newer.
pub async fn require_order_with_repairs(store: &Store, position: u64) -> Result<(), PositionError> {
    let note = |(lost, losses): &mut (u64, Losses), entry: &Entry| {
        losses.note(entry);
        if let Some(Origin::Repair(end)) = entry.origin
            && entry.has_rows()
            && entry.lost_at.is_none_or(|it| it > end)
            && position < end
            && losses.would_straddle(position)
        {
            *lost = end.max(*lost);
        }
    };
    let lost = if position == 0 { 0 } else { shelf::gather(store, note).await?.0.0 };
    if lost > 0 { Err(PositionError::WithinARepair { position, lost }) } else { Ok(()) }
}

/// The customers for whom the log still has a row that a table contains, wherever that stands, and the positions
/// that may have had more, since the store has lost them.
pub async fn contained(store: &Store, table: Reach) -> anyhow::Result<(HashSet<CustomerKey>, Vec<Loss>)> {
    let (mut walk, mut customers, mut lost) = (Walk::after(store, 0), HashSet::new(), Vec::new());
    while let Some((_, index)) = walk.next().await? {
        let is_contained = |entry: &&Entry| entry.position <= table.position || entry.is_outranked_by(table);
        let contained = index.entries.iter().filter(|entry| !entry.erases).filter(is_contained);
        customers.extend(contained.flat_map(|entry| entry.keys()));
        lost.extend(index.entries.iter().filter_map(Entry::loss));
    }
    lost.extend(Loss { first: walk.position + 1, last: table.position }.within(0, u64::MAX));
    Ok((customers, lost))
}

/// The customers whom the bank has erased, unless it had added them again before this table. A version that starts
/// there may leave them off its roster, since its updates will add those who come back.
///
/// It fails unless the store has the log up to the table's position, since a backup may have an erasure without the return.
pub async fn erased_for(store: &Store, table: Reach) -> anyhow::Result<HashSet<CustomerKey>> {
    let position = table.position;
    let note = |(erased, losses): &mut (HashMap<_, Option<Arc<Birth>>>, Losses), entry: &Entry| {
        losses.note(entry);
        // A return that a repair or a journal has appended again stands later than it was sent.
        let is_contained = entry.position <= position || entry.is_outranked_by(table);
        if entry.erases {
            let put_back = (entry.is_put_back && entry.origin.is_none()).then(|| Arc::new(entry.birth()));
            erased.extend(entry.keys().map(|key| (key, put_back.clone())));
        } else if is_contained && !erased.is_empty() {
            // An erasure may have been put back below the copy of an older row, which is then no return from it.
            let is_copy = matches!(entry.origin, Some(Origin::Journal { .. }));
            let is_later =
                |erasure: &Birth| erasure.is_after(&entry.birth()) && !entry.birth().is_after(erasure);
            let stays = |key: &_| is_copy && erased.get(key).and_then(Option::as_deref).is_some_and(is_later);
            let staying = HashSet::<_>::from_iter(entry.keys().filter(stays));
            entry.customers().filter(|key| !staying.contains(key)).for_each(|key| _ = erased.remove(&key));
        } else if !entry.returns.is_empty() {
            // Every kept table contains a return whose row is swept, wherever a journal has moved it.
            let swept = &HashSet::<_>::from_iter(entry.returns()) - &entry.keys().collect();
            swept.iter().for_each(|key| _ = erased.remove(key));
        }
    };
    let ((erased, losses), head) = shelf::gather(store, note).await?;
    let unmarked = (head < position).then(|| Loss { first: head + 1, last: position });
    let loss = losses.open.filter(|loss| loss.first <= position).or(unmarked);
    loss.map_or_else(|| Ok(erased.into_keys().collect()), |loss| Err(loss.into()))
}

/// A column that a version with this preprocessing would read as null in some customer's latest update after this
/// position, because the update lacks it or has another kind of value in it. What the `served` version already reads
/// as null there has been accepted, and does not count again.
pub async fn unreadable_column(
    store: &Store,
    position: u64,
    preprocessing: &Preprocessing,
    served: Option<Preprocessing>,
) -> anyhow::Result<Option<String>> {
    let head = Extent::of(store, 0).await?.head;
    let state = (RowBinner::new(preprocessing.clone()), served.map(RowBinner::new), HashMap::new());
    let (.., unreadable) = fold(store, position, head, state, |(binner, served, unreadable), segment, at| {
        let (entry, mut columns) = (&segment.entries()[at], Vec::new());
        if entry.has_rows() {
            let rows = segment.rows(at)?;
            columns = binner.unreadable(&rows);
            if let Some(served) = served.as_ref().filter(|_| !columns.is_empty()) {
                let accepted = served.unreadable(&rows);
                columns.retain(|column| !accepted.contains(column));
            }
        }
        match columns.first().map(|&column| Arc::<str>::from(column)) {
            Some(column) => unreadable.extend(entry.keys().map(|key| (key, column.clone()))),
            None => entry.keys().for_each(|key| _ = unreadable.remove(&key)),
        }
        Ok(())
    })
    .await?;
    Ok(unreadable.into_values().min().map(|column| column.to_string()))
}

/// For how many of the customers who were updated after `since`, and up to `head`, the table lacks the latest row.
async fn differing(store: &Store, table: &Arc<Table>, since: u64, head: u64) -> Result<usize, PositionError> {
    let comparison = Comparison::new(&table.source, &table.preprocessing, table.is_label_holder);
    let comparison = fold(store, since, head, comparison, |comparison, segment, at| {
        let entry = &segment.entries()[at];
        match entry.has_rows() {
            true => comparison.update(&segment.rows(at)?),
            false => entry.keys().for_each(|key| comparison.erase(&key)),
        }
        Ok(())
    })
    .await?;
    let table = table.clone();
    Ok(blocking(move || comparison.differing(&table.source)).await?)
}

/// Gives `visit` each entry after `since` and up to `until`, in order, by its place in a segment. It may block.
async fn fold<T: Send + 'static>(
    store: &Store,
    since: u64,
    until: u64,
    mut state: T,
    visit: fn(&mut T, &Segment, usize) -> anyhow::Result<()>,
) -> anyhow::Result<T> {
    // A walk cannot begin within a loose segment, and `since` may lie there.
    let mut walk = Walk::after(store, 0);
    while since.max(walk.position) < until {
        let wanted = since.max(walk.position) + 1..=until;
        let (object, segment) = walk.advance().await?.context("it ends early")?;
        if walk.position <= since {
            continue;
        }
        // A walk leaves out a pack's cells.
        let segment = match object {
            Object::Loose { .. } => segment,
            Object::Pack(_) => object.load(store).await?.context("it is being compacted")?,
        };
        let visit_all = move || {
            let mut places =
                (0..segment.entries().len()).filter(|&at| wanted.contains(&segment.entries()[at].position));
            places.try_for_each(|at| visit(&mut state, &segment, at)).map(|()| state)
        };
        state = blocking(visit_all).await?;
    }
    Ok(state)
}
