//! Where the log lies in a member's store, and how to read it in order.
//!
//! ```text
//! updates/log/FIRST                 a loose segment, written with put-if-absent
//! updates/packs/FIRST-LAST-ROWS     many segments as one, less the rows that compaction has dropped
//! updates/packs/FIRST-LAST-ROWS-LOST   the same, if so many of its positions are marked as lost
//! updates/indexes/FIRST-LAST-ROWS   a copy of that pack's index, which saves reading its cells
//! updates/packed/LAST               says that packs reach this far, before any loose segment is deleted
//! updates/dropped/LAST              says that rows up to here may be gone, since the kept versions' tables contain them
//! updates/ages                      how long entries and strangers' rows have waited
//! updates/archive/VERSION/...       dropped rows, for as long as decisions under that version can be explained
//! updates/expired                   the oldest version that the archive still serves
//! ```
//!
//! Deleting a loose segment frees its name, so a writer that was paused could take the name again. Hence a
//! loose segment counts only if, *after* it was read or written, the packs are found not to reach it.

use std::{cmp::Reverse, collections::VecDeque};

use anyhow::{Context, Result};
use cluster::{blocking, folders::number_at, store::Store};
use serde::de::DeserializeOwned;

use crate::segment::{Entry, Index, Loss, Segment, decode};

pub const LOOSE: &str = "updates/log";
pub const PACKS: &str = "updates/packs";
pub const INDEXES: &str = "updates/indexes";
pub const PACKED: &str = "updates/packed";
pub const DROPPED: &str = "updates/dropped";
pub const AGES: &str = "updates/ages";
pub const ARCHIVE: &str = "updates/archive";
pub const EXPIRED: &str = "updates/expired";
/// A listing can miss an object that is being replaced, so one counts as lost only after so many looks.
pub const LOOKS: usize = 3;
/// How often the whole log is read, if a sweep overtakes the reading each time.
pub const WALKS: usize = 8;

#[derive(Debug, thiserror::Error)]
#[error("the log of updates keeps changing in the member's store")]
pub struct KeepsChanging;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pack {
    pub first: u64,
    pub last: u64,
    /// How many keys its entries hold.
    pub rows: u64,
    /// How many of its positions are marked as lost.
    pub lost: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Object {
    Loose { first: u64 },
    Pack(Pack),
}

impl Pack {
    pub fn of(index: &Index) -> Self {
        let rows = index.entries.iter().map(|entry| entry.keys().len() as u64).sum();
        let lost = index.entries.iter().filter_map(Entry::loss).map(|it| it.last + 1 - it.first).sum();
        Self { first: index.first, last: index.last, rows, lost }
    }

    pub fn name_in(self, folder: &str) -> String {
        let lost = if self.lost > 0 { format!("-{}", self.lost) } else { String::new() };
        format!("{folder}/{:020}-{:020}-{}{lost}", self.first, self.last, self.rows)
    }

    pub fn parse(name: &str) -> Option<Self> {
        let mut numbers = name.rsplit('/').next()?.split('-').map(|number| number.parse().ok());
        let (first, last, rows) = (numbers.next()??, numbers.next()??, numbers.next()??);
        Some(Self { first, last, rows, lost: numbers.next().unwrap_or(Some(0))? })
    }

    /// No two packs replace each other, so two nodes that compact at once never delete both.
    pub fn replaces(self, other: Self) -> bool {
        let is_wider = (self.first, self.last) != (other.first, other.last);
        self.first <= other.first
            && other.last <= self.last
            && (is_wider || (self.lost, self.rows) < (other.lost, other.rows))
    }
}

impl Object {
    pub fn first(self) -> u64 {
        let (Self::Loose { first } | Self::Pack(Pack { first, .. })) = self;
        first
    }

    pub fn name(self) -> String {
        match self {
            Self::Loose { first } => format!("{LOOSE}/{first:020}"),
            Self::Pack(pack) => pack.name_in(PACKS),
        }
    }

    pub fn is_replaced(self, packs: &[Pack]) -> bool {
        packs.iter().any(|by| match self {
            Self::Loose { first } => (by.first..=by.last).contains(&first),
            Self::Pack(pack) => by.replaces(pack),
        })
    }

    pub async fn load(self, store: &Store) -> Result<Option<Segment>> {
        load(store, &self.name()).await
    }

    pub async fn index(self, store: &Store) -> Result<Option<Index>> {
        if let Self::Pack(pack) = self
            && let Ok(Some(index)) = load(store, &pack.name_in(INDEXES)).await
        {
            return Ok(Some(index));
        }
        Ok(self.load(store).await?.map(|segment| segment.index))
    }
}

pub async fn load<T: DeserializeOwned + Send + 'static>(store: &Store, name: &str) -> Result<Option<T>> {
    let Some(object) = store.get(name).await? else { return Ok(None) };
    let advice = || format!("{name} is damaged; restore it, or delete it and submit its rows again");
    blocking(move || decode(&object)).await.with_context(advice).map(Some)
}

/// The numbers that name the objects in a folder, in rising order.
pub async fn numbers(store: &Store, folder: &str) -> Result<Vec<u64>> {
    Ok(store.list(folder).await?.iter().filter_map(|name| number_at(name, 2)).collect())
}

pub async fn packed_through(store: &Store) -> Result<u64> {
    Ok(numbers(store, PACKED).await?.pop().unwrap_or(0))
}

/// The packs that no other pack replaces, in rising order. Neighbours may overlap.
pub async fn packs(store: &Store) -> Result<Vec<Pack>> {
    all_packs(store).await.map(unreplaced)
}

pub async fn all_packs(store: &Store) -> Result<Vec<Pack>> {
    Ok(store.list(PACKS).await?.iter().filter_map(|name| Pack::parse(name)).collect())
}

pub fn unreplaced(mut packs: Vec<Pack>) -> Vec<Pack> {
    packs.sort_unstable_by_key(|pack| (pack.first, Reverse(pack.last), pack.lost, pack.rows));
    packs.dedup_by(|later, earlier| earlier.replaces(*later));
    packs
}

/// Gives `note` every entry in order, and begins afresh if a sweep overtakes it. It also returns the head.
pub async fn gather<T: Default>(store: &Store, note: impl Fn(&mut T, &Entry)) -> Result<(T, u64)> {
    for _ in 0..WALKS {
        let (mut walk, mut gathered) = (Walk::after(store, 0), T::default());
        while let Some((_, index)) = walk.next().await? {
            index.entries.iter().for_each(|entry| note(&mut gathered, entry));
        }
        if !walk.was_overtaken().await? {
            return Ok((gathered, walk.position));
        }
    }
    Err(KeepsChanging.into())
}

/// Reads the log's indexes in order, while other nodes append to it and compact it.
pub struct Walk<'a> {
    store: &'a Store,
    /// All up to here has been read.
    pub position: u64,
    /// The positions at which the store had nothing, not even a mark.
    pub holes: Vec<Loss>,
    packs: VecDeque<Pack>,
    read: Vec<Object>,
}

impl<'a> Walk<'a> {
    pub fn after(store: &'a Store, position: u64) -> Self {
        Self { store, position, holes: Vec::new(), packs: VecDeque::new(), read: Vec::new() }
    }

    /// Whether it may have read one object before a sweep, and a later one after it. It could then have seen an
    /// erasure, and missed the customer's return. Loose segments are never swept, so those at the end do not count.
    pub async fn was_overtaken(&self) -> Result<bool> {
        let last_pack = self.read.iter().rposition(|it| matches!(it, Object::Pack(_))).unwrap_or(0);
        if last_pack == 0 {
            return Ok(false);
        }
        let packs = packs(self.store).await?;
        Ok(!self.read[..last_pack].iter().all(|it| matches!(it, Object::Pack(pack) if packs.contains(pack))))
    }

    /// The next object, with those of its entries that have not been seen. `None` at the head.
    pub async fn next(&mut self) -> Result<Option<(Object, Index)>> {
        Ok(self.advance().await?.map(|(object, segment)| (object, segment.index)))
    }

    /// The same, with the cells if the object is a loose segment. A hole comes as one that says what is lost.
    pub async fn advance(&mut self) -> Result<Option<(Object, Segment)>> {
        let (store, mut looks) = (self.store, 0);
        loop {
            let wanted = self.position + 1;
            let pack = self.packs.pop_front().filter(|pack| pack.first <= wanted);
            let object = pack.map_or(Object::Loose { first: wanted }, Object::Pack);
            let found = match pack {
                Some(_) => object.index(store).await?.map(|index| Segment { index, cells: Vec::new() }),
                None => object.load(store).await?,
            };
            let packed = if pack.is_some() && found.is_some() { 0 } else { packed_through(store).await? };
            if let Some(mut segment) = found.filter(|_| packed < wanted) {
                segment.index.entries.retain(|entry| entry.position >= wanted);
                self.position = segment.last();
                self.read.push(object);
                return Ok(Some((object, segment)));
            }
            let next = if packed >= wanted {
                self.packs = packs(store).await?.into_iter().filter(|pack| pack.last >= wanted).collect();
                self.packs.front().map_or(packed + 1, |pack| pack.first)
            } else {
                self.packs.clear();
                let loose = numbers(store, LOOSE).await?;
                match loose.iter().find(|&&first| first >= wanted) {
                    Some(&first) => first,
                    None => match packed_through(store).await? {
                        packed if packed >= wanted => wanted,
                        _ => return Ok(None),
                    },
                }
            };
            looks += usize::from(next > wanted);
            if looks == LOOKS {
                self.position = next - 1;
                let loss = Loss { first: wanted, last: self.position };
                self.holes.push(loss);
                return Ok(Some((Object::Loose { first: wanted }, Segment::lost(loss))));
            }
        }
    }
}
