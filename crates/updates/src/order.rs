//! Which of two entries was accepted first, wherever they stand now.
//!
//! Positions do not say, since a restore can give one position to two entries. Nor do times, since clocks leap. So each
//! entry has a version vector of what its embedder knew of. Clocks decide only between two entries of which neither knew
//! of the other, nor that the other's position had been given out.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// An entry names this many of the latest writers. All that an earlier one wrote counts as older.
const WRITERS: usize = 16;

/// A random number for one process. Its positions only rise. Marks of losses, and earlier releases' entries, have 0.
pub(crate) type Writer = u32;

/// What an embedder knew when it first accepted an entry.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Past {
    pub writer: Writer,
    /// Whatever was first accepted at this position, or at a lower one, is older.
    through: u64,
    /// The other writers, each with the last position at which it was known to have accepted something.
    writers: Bytes,
}

/// An entry's first acceptance.
#[derive(Clone, Debug)]
pub(crate) struct Birth {
    pub position: u64,
    pub accepted_ms: u64,
    pub past: Past,
}

/// All the acceptances that an embedder knows of.
#[derive(Clone, Default)]
pub(crate) struct Knowledge {
    through: u64,
    writers: BTreeMap<Writer, u64>,
}

impl Past {
    fn writers(&self) -> impl Iterator<Item = (Writer, u64)> {
        self.writers.as_chunks::<12>().0.iter().map(|&[a, b, c, d, position @ ..]| {
            (Writer::from_le_bytes([a, b, c, d]), u64::from_le_bytes(position))
        })
    }
}

impl Birth {
    /// This is no total order while clocks are wrong, so nothing may be sorted by it.
    pub fn is_after(&self, other: &Self) -> bool {
        self.knows_of(other)
            || !other.knows_of(self)
                && (self.accepted_ms, self.position) > (other.accepted_ms, other.position)
    }

    pub fn knows_of(&self, other: &Self) -> bool {
        other.position <= self.past.through || self.has_seen(other)
    }

    /// Whether it knew of the other by its writer. Unlike a position, that cannot have been given out again.
    pub fn has_seen(&self, other: &Self) -> bool {
        let (writer, position) = (other.past.writer, other.position);
        (writer != 0 && writer == self.past.writer && position < self.position)
            || self.past.writers().any(|(it, last)| it == writer && position <= last)
    }
}

impl Knowledge {
    pub fn note(&mut self, Birth { position, past, .. }: &Birth) {
        self.learn(past.through, past.writers().chain([(past.writer, *position)]));
    }

    pub fn merge(&mut self, other: &Self) {
        self.learn(other.through, other.writers.iter().map(|(&writer, &last)| (writer, last)));
    }

    /// The entry at this position is lost, and is not in this embedder's journal. So its peer gave the position out, or
    /// a gateway has heard of it, and neither of those lets it be given out again.
    pub fn note_lost(&mut self, position: u64) {
        self.learn(position, []);
    }

    pub fn past(&self, writer: Writer) -> Past {
        let others = self.writers.iter().filter(|&(&it, _)| it != writer);
        let bytes = others.flat_map(|(it, last)| it.to_le_bytes().into_iter().chain(last.to_le_bytes()));
        Past { writer, through: self.through, writers: bytes.collect() }
    }

    fn learn(&mut self, through: u64, writers: impl IntoIterator<Item = (Writer, u64)>) {
        self.through = self.through.max(through);
        for (writer, last) in writers.into_iter().filter(|&(writer, _)| writer != 0) {
            self.writers.entry(writer).and_modify(|it| *it = last.max(*it)).or_insert(last);
        }
        if self.writers.len() > WRITERS {
            let mut lasts = Vec::from_iter(self.writers.values().copied());
            lasts.sort_unstable();
            self.through = self.through.max(lasts[lasts.len() - WRITERS - 1]);
        }
        self.writers.retain(|_, last| *last > self.through);
    }
}
