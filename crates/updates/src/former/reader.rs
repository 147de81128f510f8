//! Reading the former log and its archive as one row of entries.
//!
//! ```text
//! updates/log/FIRST                       a loose segment
//! updates/log-ballots/FIRST.BALLOT        in a bucket, a write of one that was not finished
//! updates/packs/FIRST-LAST-ROWS[-LOST]    many segments as one, less the rows that sweeps took
//! updates/packed/LAST                     says that packs reach this far, so that no loose segment counts up to there
//! updates/archive/VERSION/...             the rows that sweeps took
//! ```

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use charter::CustomerKey;
use cluster::{blocking, folders::number_at};

use super::format::{Entry, Mark, Segment, decode, keys};
use crate::{Loss, Objects};

pub const LOOSE: &str = "updates/log";
pub const BALLOTS: &str = "updates/log-ballots";
pub const PACKS: &str = "updates/packs";
pub const PACKED: &str = "updates/packed";
pub const ARCHIVE: &str = "updates/archive";

/// The objects of the former log. Today's share two of its folders, under names that do not parse here.
pub struct Listing {
    pub loose: BTreeMap<u64, String>,
    pub packs: Vec<Pack>,
    packed: u64,
}

pub struct Pack {
    pub name: String,
    positions: RangeInclusive<u64>,
    rows: u64,
    lost: u64,
}

/// Where each entry is, and what was lost.
#[derive(Default)]
pub struct FormerLog {
    pub head: u64,
    /// Repaired or not.
    pub lost: Vec<Loss>,
    repaired: Vec<Loss>,
    places: BTreeMap<u64, Place>,
    /// The objects that hold entries. Those of the archive come last.
    sources: Vec<String>,
}

struct Place {
    /// Tells apart two entries that were given this position, before and after a restore.
    accepted_ms: u64,
    sources: Vec<usize>,
    bytes: usize,
}

/// What one object has of an entry. Each sweep may have taken some of its customers to the archive.
pub struct Part {
    pub entry: Entry,
    pub cells: Bytes,
    pub is_archived: bool,
}

impl Listing {
    pub async fn of(store: &dyn Objects) -> Result<Self> {
        let (loose, packs) = (store.list(LOOSE).await?, store.list(PACKS).await?);
        Ok(Self {
            loose: loose.into_iter().filter_map(|name| Some((number_at(&name, 2)?, name))).collect(),
            packs: packs.into_iter().filter_map(Pack::parse).collect(),
            packed: store.list(PACKED).await?.iter().filter_map(|name| number_at(name, 2)).max().unwrap_or(0),
        })
    }

    /// A position that the log has reached. It is 0 only if there is no former log.
    pub fn reach(&self) -> u64 {
        let packs = self.packs.iter().map(|pack| pack.positions.end());
        packs.chain(self.loose.keys()).copied().fold(self.packed, u64::max)
    }

    /// The object that counts from this position on. A crash may have left others that it replaces.
    fn holding(&self, position: u64) -> Option<&String> {
        let packs = self.packs.iter().filter(|pack| pack.positions.contains(&position));
        let pack =
            packs.min_by_key(|it| (Reverse(it.positions.end()), it.positions.start(), it.lost, it.rows));
        pack.map(|pack| &pack.name).or(self.loose.get(&position).filter(|_| position > self.packed))
    }

    /// The last of the positions, from this one on, that no object holds.
    fn end_of_hole(&self, position: u64) -> u64 {
        let loose = self.loose.keys().filter(|&&first| first > self.packed);
        let firsts = self.packs.iter().map(|pack| pack.positions.start()).chain(loose);
        firsts.filter(|&&first| first > position).min().map_or(self.packed, |first| first - 1)
    }
}

impl Pack {
    fn parse(name: String) -> Option<Self> {
        let numbers: Option<Vec<u64>> =
            name.rsplit('/').next()?.split('-').map(|it| it.parse().ok()).collect();
        let [first, last, rows, ref lost @ ..] = numbers?[..] else { return None };
        let is_former = name.starts_with(&format!("{PACKS}/{first:020}-{last:020}-"));
        is_former.then(|| Self { name, positions: first..=last, rows, lost: lost.iter().sum() })
    }
}

impl FormerLog {
    /// Reads every object once, and keeps none of their rows.
    pub async fn survey(store: &dyn Objects, listing: &Listing) -> Result<Self> {
        let mut log = Self::default();
        while log.head < listing.reach() {
            let first = log.head + 1;
            let Some(name) = listing.holding(first) else {
                log.head = listing.end_of_hole(first);
                log.lost.push(Loss { first, last: log.head });
                continue;
            };
            let segment = load(store, name).await?;
            for entry in segment.index.entries.iter().filter(|it| it.position >= first) {
                log.note_mark(entry);
            }
            log.head = segment.index.last.max(first);
            log.note_source(name, &segment, first);
        }
        for name in store.list(ARCHIVE).await? {
            log.note_source(&name, &load(store, &name).await?, 1);
        }
        Ok(log)
    }

    /// The first range of lost positions that no repair has made up for.
    pub fn open_loss(&self) -> Option<Loss> {
        let mut repaired = self.repaired.clone();
        repaired.sort_by_key(|range| range.first);
        self.lost.iter().find_map(|loss| {
            let pass = |first: u64, range: &Loss| {
                if range.first <= first { first.max(range.last + 1) } else { first }
            };
            let first = repaired.iter().fold(loss.first, pass);
            (first <= loss.last).then_some(Loss { first, ..*loss })
        })
    }

    /// Whether this entry is in the log, or was until a sweep dropped it.
    pub fn has(&self, position: u64, accepted_ms: u64) -> bool {
        position <= self.head
            && !self.lost.iter().any(|loss| (loss.first..=loss.last).contains(&position))
            && self.places.get(&position).is_none_or(|place| place.accepted_ms == accepted_ms)
    }

    /// All positions, in ranges whose entries have about this many bytes.
    pub fn windows(&self, most_bytes: usize) -> Vec<RangeInclusive<u64>> {
        let (mut windows, mut first, mut bytes) = (Vec::new(), 1, 0);
        for (&position, place) in &self.places {
            if bytes >= most_bytes {
                windows.push(first..=position - 1);
                (first, bytes) = (position, 0);
            }
            bytes += place.bytes;
        }
        windows.push(first..=self.head);
        windows
    }

    /// The parts of each entry in the window, by position. The log's own part comes before the archive's.
    pub async fn read(
        &self,
        store: &dyn Objects,
        window: RangeInclusive<u64>,
    ) -> Result<BTreeMap<u64, Vec<Part>>> {
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        for source in BTreeSet::from_iter(self.places.range(window.clone()).flat_map(|(_, it)| &it.sources)) {
            let name = &self.sources[*source];
            let Segment { index, cells } = load(store, name).await?;
            for (entry, cells) in index.entries.into_iter().zip(cells) {
                let place = self.places.get(&entry.position).filter(|_| window.contains(&entry.position));
                if place.is_some_and(|place| place.sources.contains(source)) {
                    let is_archived = name.starts_with(ARCHIVE);
                    parts.entry(entry.position).or_default().push(Part { entry, cells, is_archived });
                }
            }
        }
        Ok(parts)
    }

    fn note_mark(&mut self, entry: &Entry) {
        self.lost.extend(entry.loss());
        match &entry.mark {
            Some(Mark::Repaired) => self.repaired.push(Loss { first: 0, last: entry.position }),
            Some(Mark::Replaced(ranges) | Mark::InTable(ranges)) => self.repaired.extend(ranges),
            _ => {}
        }
    }

    /// The archive may have outlasted a restore, and so have entries that the log has since lost. Those are left out.
    fn note_source(&mut self, name: &str, segment: &Segment, first: u64) {
        for (entry, cells) in segment.index.entries.iter().zip(&segment.cells) {
            let Entry { position, accepted_ms, .. } = *entry;
            if position >= first && self.has(position, accepted_ms) {
                let place =
                    self.places.entry(position).or_insert(Place { accepted_ms, sources: vec![], bytes: 0 });
                place.sources.push(self.sources.len());
                place.bytes += size_of::<Entry>() + entry.keys.len() + cells.len();
            }
        }
        self.sources.push(name.into());
    }
}

/// Everyone whom an entry erased or had a row for, in the order of their keys.
pub fn customers(parts: &[Part]) -> Vec<CustomerKey> {
    let all = parts.iter().flat_map(|part| keys(&part.entry.keys).chain(keys(&part.entry.returns)));
    BTreeSet::from_iter(all).into_iter().collect()
}

async fn load(store: &dyn Objects, name: &str) -> Result<Segment> {
    let object =
        store.get(name).await?.with_context(|| format!("{name} has gone; stop the nodes of release 4"))?;
    blocking(move || decode(&object)).await.with_context(|| format!("{name} is damaged; restore it"))
}
