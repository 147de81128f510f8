//! What one object of the log holds. It is MessagePack, in a Zstandard frame that has a checksum.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::Write,
};

use anyhow::Result;
use bytes::Bytes;
use charter::{CustomerKey, Digest, Version};
use cluster::clock;
use data::Rows;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::order::{Birth, Past};

/// A larger submission takes several entries. They become durable together, but may be served in turn.
pub const ENTRY_ROWS: usize = 8192;
/// Cells are compressed once, as they arrive. The frame around them is there for its checksum.
const CELLS_LEVEL: i32 = 1;
const FRAME_LEVEL: i32 = -5;

/// One position in the log: whose rows or erasures it holds. The rows' cells are kept apart, in the [`Segment`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Entry {
    pub position: u64,
    /// When it was accepted, by that embedder's wall clock.
    pub accepted_ms: u64,
    /// Whether these customers are erased. Otherwise the entry has a row for each.
    pub erases: bool,
    /// An entry with a mark has no customers.
    pub(crate) mark: Option<Mark>,
    /// The last entry of a submission has the digests of its ID and of its body.
    pub(crate) submission: Option<(Digest, Digest)>,
    pub(crate) keys: Bytes,
    /// An entry that makes up for a loss is older than its position suggests.
    #[serde(default)]
    pub(crate) origin: Option<Origin>,
    #[serde(default)]
    pub(crate) past: Past,
    /// For an erasure, how far each member's log was known to have come before it was acknowledged. If a repair has
    /// handed it in, that is the repair's acknowledgement, and not the first.
    #[serde(default)]
    pub positions_before: BTreeMap<String, u64>,
    /// For rows that make up for a loss, the lowest position of a table that was exported after they were first sent.
    #[serde(default)]
    pub(crate) in_tables_from: Option<u64>,
    /// The erased customers whom it adds again. No sweep drops these, since a backup may bring their erasures back.
    #[serde(default)]
    pub(crate) returns: Bytes,
    /// The first entry of a group commit names the one before it, which shows that that one was part of the log.
    #[serde(default)]
    pub(crate) follows: Option<Stamp>,
    /// For rows that make up for a loss, their old position, if that is known and no older entry has it.
    #[serde(default)]
    pub(crate) lost_at: Option<u64>,
    /// It was lost, and a journal has put it back in its own place.
    #[serde(default)]
    pub(crate) is_put_back: bool,
    /// A version that had been served before it was first sent, or 0. An erasure's positions are those under this one.
    #[serde(default)]
    pub(crate) version: Version,
}

/// How much of the log a table contains.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Reach {
    pub position: u64,
    /// How far that rests on its owner's word, or on rows that it was found to have. A comparison also takes a table
    /// past positions that hold no rows, where a journal may have rows that it lacks.
    pub stated: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Origin {
    /// A journal has appended it again. It was first accepted here and then.
    Journal { position: u64, accepted_ms: u64 },
    /// The operator has handed it in for a loss that ends at this position.
    Repair(u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Mark {
    /// The store has lost the entries from this position up to the marked one.
    LostFrom(u64),
    /// The member's operator has handed in again whatever was lost before. Only earlier releases wrote it.
    Repaired,
    /// The member's operator has handed in again what was lost at these positions.
    Replaced(Vec<Loss>),
    /// An embedder's journal has put back entries between these positions. Whoever reads this reads the log again.
    Recovered(Loss),
    /// What was lost at these positions is in the member's next table, and not in the log.
    InTable(Vec<Loss>),
    /// These customers were erased and have come back, though the log may lack their erasures. See [`Entry::renewed`].
    Renewed(Bytes),
}

/// Tells apart two entries that were given one position, before and after a restore. Compaction does not change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stamp(u64);

/// What stands at each position of a log.
#[derive(Clone, Default)]
pub(crate) struct Stamps {
    /// In rising order. Compaction leaves some positions with no entry.
    entries: Vec<(u64, Stamp)>,
    lost: Vec<Loss>,
}

/// Positions that were once in the log, and that the store no longer has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "its store has lost the updates at positions {first} to {last}; hand them in with `tribunal repair lost-updates`"
)]
pub struct Loss {
    pub first: u64,
    pub last: u64,
}

/// The entries from one position to another. Positions in between that have no entry hold nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Index {
    pub first: u64,
    pub last: u64,
    pub entries: Vec<Entry>,
    /// The rows that sweeps have taken from these positions. Every copy of the entries must have this too.
    #[serde(default)]
    pub swept: Vec<Swept>,
}

/// Says that the log lacks some rows, and which object in the archive has them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Swept {
    pub name: String,
    /// No later version can have used them.
    pub version: Version,
    /// From the first position that has lost rows to the last.
    pub positions: Loss,
}

/// One group commit, or a pack of many.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Segment {
    pub(crate) index: Index,
    /// For each entry, its compressed [`Rows`], or nothing if it has none.
    pub(crate) cells: Vec<Bytes>,
}

impl Entry {
    /// If it shows that the store had lost entries, the last position at which one of those stands now, or may yet.
    pub(crate) fn undates(&self) -> Option<u64> {
        match (&self.mark, self.origin) {
            (Some(Mark::Recovered(span)), _) => Some(span.last),
            (Some(Mark::LostFrom(_)), _) | (_, Some(Origin::Journal { .. })) => Some(self.position),
            _ => self.is_put_back.then_some(self.position),
        }
    }

    pub fn keys(&self) -> impl ExactSizeIterator<Item = CustomerKey> + Clone {
        self.keys.as_chunks().0.iter().map(|&key| CustomerKey(key))
    }

    /// Its [`Self::keys`], and the customers whom it added again and whose rows a sweep has dropped. Some come twice.
    pub(crate) fn customers(&self) -> impl Iterator<Item = CustomerKey> {
        self.keys().chain(self.returns())
    }

    pub(crate) fn returns(&self) -> impl Iterator<Item = CustomerKey> {
        self.returns.as_chunks().0.iter().map(|&key| CustomerKey(key))
    }

    /// The customers whom a version must give a new place, as their erasure and return would have, unless it has done
    /// that already or its table outranks this entry. Their rows stand elsewhere.
    pub fn renewed(&self) -> impl ExactSizeIterator<Item = CustomerKey> {
        let keys = if let Some(Mark::Renewed(keys)) = &self.mark { &keys[..] } else { &[] };
        keys.as_chunks().0.iter().map(|&key| CustomerKey(key))
    }

    /// The lowest position of a table that may have been read after this entry was first accepted.
    pub(crate) fn first_table(&self) -> u64 {
        self.in_tables_from.into_iter().chain(self.lost_at).fold(self.position, u64::min)
    }

    /// Adds to [`Self::returns`] the customers of those rows that end an erasure.
    pub(crate) fn note_returns(&mut self, is_return: impl Fn(&CustomerKey) -> bool) {
        let new = self.keys().filter(|key| !self.erases && is_return(key));
        self.set_returns(Vec::from_iter(new.chain(self.returns())));
    }

    pub(crate) fn set_returns(&mut self, keys: impl IntoIterator<Item = CustomerKey>) {
        self.returns = BTreeSet::from_iter(keys.into_iter().map(|key| key.0)).into_iter().flatten().collect();
    }

    /// Its one position, as a range.
    pub(crate) fn place(&self) -> Loss {
        Loss { first: self.position, last: self.position }
    }

    /// An erasure has no rows, and compaction may have dropped all of another entry's.
    pub fn has_rows(&self) -> bool {
        !self.erases && !self.keys.is_empty()
    }

    /// Whether a table at this position has these rows or newer ones, although the entry stands beyond it.
    pub fn repairs_what_is_in(&self, table: u64) -> bool {
        self.in_tables_from.is_some_and(|first| first <= table)
    }

    /// The same, for a table of which it is known how its position was found.
    pub fn is_outranked_by(&self, table: Reach) -> bool {
        self.repairs_what_is_in(table.position) || self.lost_at.is_some_and(|it| it <= table.stated)
    }

    pub fn loss(&self) -> Option<Loss> {
        let Some(Mark::LostFrom(first)) = self.mark else { return None };
        Some(Loss { first, last: self.position })
    }

    /// It only holds a position, and says nothing.
    pub(crate) fn is_blank(&self) -> bool {
        self.keys.is_empty() && self.returns.is_empty() && self.mark.is_none() && self.submission.is_none()
    }

    /// Where and when it was accepted, before any journal moved it.
    pub(crate) fn birth(&self) -> Birth {
        let (position, accepted_ms) = match self.origin {
            Some(Origin::Journal { position, accepted_ms }) => (position, accepted_ms),
            _ => (self.position, self.accepted_ms),
        };
        Birth { position, accepted_ms, past: self.past.clone() }
    }

    /// The ID under which a journal appends a copy of its returns, while the entry itself goes back to its place.
    pub(crate) fn id_of_copy(&self) -> Digest {
        Digest::of_json(&("copy", self.position, self.stamp()))
    }

    pub(crate) fn stamp(&self) -> Stamp {
        let (id, _) = self.submission.unwrap_or_default();
        // Only a submission's last entry has its ID, and two forks can have the same time.
        let writer = u64::from(self.past.writer) << 32;
        Stamp((u64::from_le_bytes(id.0.as_chunks().0[0]) ^ self.accepted_ms ^ writer).max(1))
    }

    pub(crate) fn of(keys: impl Iterator<Item = CustomerKey>, erases: bool) -> Self {
        Self { keys: keys.flat_map(|key| key.0).collect(), erases, ..Self::default() }
    }
}

impl Reach {
    /// It outranks only the entries whose old positions its owner has said that it contains.
    #[must_use]
    pub fn only_as_stated(self) -> Self {
        Self { position: 0, ..self }
    }
}

impl Index {
    /// Takes over those of these notes that concern the positions from `first` to `last`.
    pub fn note_swept(&mut self, notes: &[Swept], Loss { first, last }: Loss) {
        for note in notes.iter().filter(|it| it.positions.within(first, last).is_some()) {
            if !self.swept.contains(note) {
                self.swept.push(note.clone());
            }
        }
    }
}

impl Stamp {
    pub const LOST: Self = Self(0);
}

impl Stamps {
    pub fn of(index: &Index) -> Self {
        let mut stamps = Self::default();
        index.entries.iter().for_each(|entry| stamps.note(entry));
        stamps
    }

    pub fn note(&mut self, entry: &Entry) {
        match entry.loss() {
            Some(loss) => loss.add_to(&mut self.lost),
            None if self.entries.last().is_some_and(|&(last, _)| last >= entry.position) => {}
            None => self.entries.push((entry.position, entry.stamp())),
        }
    }

    pub fn at(&self, position: u64) -> Option<Stamp> {
        let entry = self.entries.binary_search_by_key(&position, |&(position, _)| position);
        let is_lost = || self.lost.iter().any(|loss| loss.contains(position));
        entry.map(|at| self.entries[at].1).ok().or_else(|| is_lost().then_some(Stamp::LOST))
    }

    pub fn last_lost(&self) -> Option<u64> {
        self.lost.last().map(|loss| loss.last)
    }

    /// Whether a log with this stamp at this position can be the same log, before or after a compaction.
    pub fn agree(&self, position: u64, stamp: Option<Stamp>) -> bool {
        match (self.at(position), stamp) {
            (Some(one), Some(other)) => one == other,
            (one, other) => one.or(other) != Some(Stamp::LOST),
        }
    }

    /// The first position of this log at which a later reading has something else.
    pub fn first_difference(&self, later: &Self) -> Option<u64> {
        let entry = self.entries.iter().find(|&&(position, stamp)| !later.agree(position, Some(stamp)));
        entry.map(|it| it.0).into_iter().chain(later.first_not_lost(self.lost.clone())).min()
    }

    /// The first position in these ranges that this log has not lost.
    pub fn first_not_lost(&self, mut ranges: Vec<Loss>) -> Option<u64> {
        self.lost.iter().for_each(|loss| loss.take_from(&mut ranges));
        ranges.first().map(|range| range.first)
    }
}

impl Segment {
    /// Takes the place of lost entries.
    pub(crate) fn lost(Loss { first, last }: Loss) -> Self {
        let mark = Some(Mark::LostFrom(first));
        let entry = Entry { position: last, accepted_ms: clock::unix_ms(), mark, ..Entry::default() };
        Self {
            index: Index { first, last, entries: vec![entry], swept: Vec::new() },
            cells: vec![Bytes::new()],
        }
    }

    pub fn last(&self) -> u64 {
        self.index.last
    }

    pub fn entries(&self) -> &[Entry] {
        &self.index.entries
    }

    /// The rows of the entry at this place in [`Self::entries`], in the order of its keys.
    pub fn rows(&self, at: usize) -> Result<Rows> {
        Ok(Rows::from_bytes(&zstd::decode_all(&self.cells[at][..])?)?)
    }

    pub(crate) fn push(&mut self, entry: Entry, cells: Bytes) {
        self.index.entries.push(entry);
        self.cells.push(cells);
    }

    /// Adds what a later segment has beyond this one's end.
    pub(crate) fn extend(&mut self, later: Self) {
        let (end, Index { last, entries, swept, .. }) = (self.last(), later.index);
        self.index.note_swept(&swept, Loss { first: end + 1, last });
        let beyond = entries.into_iter().zip(later.cells).filter(|(entry, _)| entry.position > end);
        beyond.for_each(|(entry, cells)| self.push(entry, cells));
        self.index.last = last;
    }

    pub(crate) fn bytes(&self) -> usize {
        self.cells.iter().zip(self.entries()).map(|(cells, entry)| cells.len() + entry.keys.len()).sum()
    }
}

/// An entry and its cells, with only the customers who are wanted.
pub fn retain(
    entry: &Entry,
    cells: &Bytes,
    is_wanted: impl Fn(&CustomerKey) -> bool,
) -> Result<(Entry, Bytes)> {
    let chosen = Vec::from_iter(entry.keys().map(|key| is_wanted(&key)));
    let keys = entry.keys().zip(&chosen).filter(|(_, chosen)| **chosen).flat_map(|(key, _)| key.0);
    let returns = entry.returns().filter(&is_wanted).flat_map(|key| key.0).collect();
    let kept = Entry { keys: keys.collect(), returns, ..entry.clone() };
    let cells = match kept.has_rows() {
        false => Bytes::new(),
        true if kept.keys.len() == entry.keys.len() => cells.clone(),
        true => compress(&Rows::from_bytes(&zstd::decode_all(&cells[..])?)?.filter(&chosen)),
    };
    Ok((kept, cells))
}

pub fn compress(rows: &Rows) -> Bytes {
    zstd::bulk::compress(&rows.to_bytes(), CELLS_LEVEL).expect("memory takes any write").into()
}

pub fn encode(value: &impl Serialize) -> Bytes {
    let encode = || -> Result<_> {
        let mut frame = zstd::Encoder::new(Vec::new(), FRAME_LEVEL)?;
        frame.include_checksum(true)?;
        frame.write_all(&rmp_serde::to_vec(value)?)?;
        Ok(frame.finish()?)
    };
    encode().expect("memory takes any write").into()
}

pub fn decode<T: DeserializeOwned>(object: &[u8]) -> Result<T> {
    Ok(rmp_serde::from_slice(&zstd::decode_all(object)?)?)
}
