//! What releases 1 to 4 stored: MessagePack, in a Zstandard frame that has a checksum.
//!
//! Fields go by their order, so those that no longer matter keep their places. Each release added some at the end.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use charter::{CustomerKey, Digest, Version};
use serde::{
    Deserialize,
    de::{DeserializeOwned, IgnoredAny},
};

use crate::Loss;

/// One group commit, a pack of many, or the rows that a sweep took from a pack.
#[derive(Deserialize)]
pub struct Segment {
    pub index: Index,
    /// For each entry, its compressed rows, or nothing if it has none.
    pub cells: Vec<Bytes>,
}

/// The entries from one position to another. Positions in between that have no entry hold nothing.
#[derive(Deserialize)]
pub struct Index {
    _first: u64,
    pub last: u64,
    pub entries: Vec<Entry>,
    #[serde(default)]
    _swept: IgnoredAny,
}

/// One position in the log. A large submission took several.
#[derive(Clone, Default, Deserialize)]
pub struct Entry {
    pub position: u64,
    pub accepted_ms: u64,
    /// Whether these customers are erased. Otherwise the entry has a row for each.
    pub erases: bool,
    /// An entry with a mark has no keys.
    pub mark: Option<Mark>,
    /// The last entry of a submission has the digests of its ID and of its body.
    pub submission: Option<(Digest, Digest)>,
    pub keys: Bytes,
    #[serde(default)]
    pub origin: Option<Origin>,
    #[serde(default)]
    pub _past: IgnoredAny,
    /// For an erasure, how far each member had been served before it, or before the repair that handed it in.
    #[serde(default)]
    pub positions_before: BTreeMap<String, u64>,
    /// For an entry that makes up for a loss, the lowest position of a table that contains it.
    #[serde(default)]
    pub in_tables_from: Option<u64>,
    /// The erased customers whom it added again. They stay listed once their rows are swept.
    #[serde(default)]
    pub returns: Bytes,
    #[serde(default)]
    pub _follows: IgnoredAny,
    /// For an entry that makes up for a loss, its first position, if that is known.
    #[serde(default)]
    pub lost_at: Option<u64>,
    #[serde(default)]
    pub _is_put_back: bool,
    /// A version that had been served before it was sent. It is 0 before release 4.
    #[serde(default)]
    pub version: Version,
}

#[derive(Clone, Copy, Deserialize)]
pub enum Origin {
    /// A journal appended it again, since its position had been given to another.
    Journal { position: u64, accepted_ms: u64 },
    /// The operator handed it in for a loss.
    Repair(IgnoredAny),
}

#[derive(Clone, Deserialize)]
pub enum Mark {
    /// The store lost the entries from this position up to the marked one.
    LostFrom(u64),
    /// A repair made up for all that was lost before.
    Repaired,
    /// A repair made up for these.
    Replaced(Vec<Loss>),
    Recovered(IgnoredAny),
    /// A repair left these to the member's next table.
    InTable(Vec<Loss>),
    /// These customers were erased and have come back, though the log may lack their erasures.
    Renewed(Bytes),
}

/// One record of an embedder's journal.
#[derive(Deserialize)]
pub struct Record {
    _reached: u64,
    _copied: u64,
    /// The positions of earlier records' entries that have since been appended again.
    pub moved: Vec<(u64, IgnoredAny)>,
    pub segment: Segment,
    #[serde(default)]
    _uptime: Duration,
    #[serde(default)]
    _archived: IgnoredAny,
}

impl Entry {
    pub fn renewed(&self) -> &[u8] {
        if let Some(Mark::Renewed(keys)) = &self.mark { keys } else { &[] }
    }

    pub fn loss(&self) -> Option<Loss> {
        let Some(Mark::LostFrom(first)) = self.mark else { return None };
        Some(Loss { first, last: self.position })
    }

    /// The lowest position of a table that contains it. That is its own, unless it makes up for a loss.
    pub fn first_position(&self) -> u64 {
        self.in_tables_from.into_iter().chain(self.lost_at).fold(self.position, u64::min).max(1)
    }

    /// Whether it may have been sent before the log reached this position.
    pub fn may_be_older_than(&self, position: u64) -> bool {
        match self.origin {
            None => false,
            Some(Origin::Journal { position: first, .. }) => first < position,
            Some(Origin::Repair(_)) => self.lost_at.is_none_or(|first| first < position),
        }
    }
}

pub fn keys(bytes: &[u8]) -> impl Iterator<Item = CustomerKey> {
    bytes.as_chunks().0.iter().map(|&key| CustomerKey(key))
}

pub fn decode<T: DeserializeOwned>(object: &[u8]) -> Result<T> {
    Ok(rmp_serde::from_slice(&zstd::decode_all(object)?)?)
}
