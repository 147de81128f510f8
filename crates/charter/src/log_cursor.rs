//! The names of the batches in a member's log of updates, and of sets of them.

use std::{collections::BTreeMap, fmt, num::ParseIntError, str::FromStr};

use serde::{Deserialize, Serialize};

/// The batches that one process wrote. No two processes have the same, whatever has been restored.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct StreamId {
    pub first_position: u64,
    pub random: u64,
}

impl StreamId {
    /// What release 4 or an earlier one had logged. Each batch's number is its position.
    pub const CONVERTED: Self = Self { first_position: 0, random: 0 };

    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.first_position) << 64 | u128::from(self.random)).to_be_bytes()
    }

    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        let both = u128::from_be_bytes(bytes);
        Self { first_position: (both >> 64) as u64, random: both as u64 }
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}{:016x}", self.first_position, self.random)
    }
}

impl fmt::Debug for StreamId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:x}", self.first_position, self.random)
    }
}

impl FromStr for StreamId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u128::from_str_radix(text, 16).map(|both| Self::from_bytes(both.to_be_bytes()))
    }
}

impl From<StreamId> for String {
    fn from(stream: StreamId) -> Self {
        stream.to_string()
    }
}

impl TryFrom<String> for StreamId {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<Self, ParseIntError> {
        text.parse()
    }
}

/// One group commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchId {
    pub stream: StreamId,
    /// A stream counts its batches from 1.
    pub number: u64,
}

/// How far a cursor has come in one stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StreamMark {
    /// Of the last batch.
    pub number: u64,
    /// The last batch's position, which none of its submissions exceeds.
    pub position: u64,
    /// If the last batch was too large for one reply: how many of its rows the cursor has. `None` means all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rows: Option<u32>,
}

impl StreamMark {
    pub fn whole(number: u64, position: u64) -> Self {
        Self { number, position, rows: None }
    }

    pub fn covers(self, other: Self) -> bool {
        let reach = |it: Self| (it.number, it.rows.unwrap_or(u32::MAX));
        reach(self) >= reach(other)
    }
}

/// A set of batches: each stream's, from its first up to a mark.
///
/// An *exact* cursor lists every stream. A *short* one, as in batches and messages, lists at most
/// [`Self::MAX_STREAMS`], and also stands for all that the listed batches had seen. Only a holder of the log can turn
/// one into the other.
///
/// One that has only [`StreamId::CONVERTED`] is written as a plain integer, and the empty one as 0. That is how
/// positions were stored and signed before there were streams.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "Written", from = "Written")]
pub struct LogCursor {
    streams: BTreeMap<StreamId, StreamMark>,
    omitted: u64,
}

impl LogCursor {
    pub const MAX_STREAMS: usize = 16;
    pub const EMPTY: Self = Self { streams: BTreeMap::new(), omitted: 0 };
    /// Every position is below this, so that JSON's numbers hold it exactly.
    pub const POSITION_LIMIT: u64 = 1 << 53;
    /// The most that [`Self::to_bytes`] gives for a short cursor.
    pub const MAX_BYTES: usize = 8 + Self::MAX_STREAMS * MARK_BYTES;

    /// `omitted` is the highest position in the streams that are left out, or 0 if none is.
    pub fn new(marks: impl IntoIterator<Item = (StreamId, StreamMark)>, omitted: u64) -> Self {
        let mut cursor = Self { omitted, ..Self::EMPTY };
        marks.into_iter().for_each(|(stream, mark)| cursor.advance(stream, mark));
        cursor
    }

    /// What an integer position meant before there were streams.
    pub fn converted(position: u64) -> Self {
        Self::new([(StreamId::CONVERTED, StreamMark::whole(position, position))], 0)
    }

    pub fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    pub fn marks(&self) -> impl ExactSizeIterator<Item = (StreamId, StreamMark)> + '_ {
        self.streams.iter().map(|(&stream, &mark)| (stream, mark))
    }

    pub fn mark(&self, stream: StreamId) -> Option<StreamMark> {
        self.streams.get(&stream).copied()
    }

    /// The highest position in the streams that are left out, or 0 if the cursor is exact.
    pub fn omitted(&self) -> u64 {
        self.omitted
    }

    /// The highest position. It is for people, and for numbering above: only [`Self::covers`] compares cursors.
    pub fn position(&self) -> u64 {
        self.streams.values().map(|mark| mark.position).fold(self.omitted, u64::max)
    }

    /// Whether a listed stream has come past the whole of this batch.
    pub fn contains(&self, batch: BatchId) -> bool {
        self.mark(batch.stream).is_some_and(|mark| mark.covers(StreamMark::whole(batch.number, 0)))
    }

    /// Whether a listed stream has come past this row of a batch. Rows count from 0.
    pub fn contains_row(&self, batch: BatchId, row: u32) -> bool {
        let wanted = StreamMark { number: batch.number, position: 0, rows: Some(row.saturating_add(1)) };
        self.mark(batch.stream).is_some_and(|mark| mark.covers(wanted))
    }

    /// Whether it has come as far as `other` in every stream. Each counts as covered up to [`Self::omitted`].
    ///
    /// It is transitive even among cursors that a liar has made up, which the bank's floors rely on.
    pub fn covers(&self, other: &Self) -> bool {
        let is_covered = |(stream, mark): (StreamId, StreamMark)| {
            self.omitted > 0 && mark.position <= self.omitted
                || self.mark(stream).is_some_and(|own| own.covers(mark) && own.position >= mark.position)
        };
        self.omitted >= other.omitted && other.marks().all(is_covered)
    }

    /// Moves one stream's mark, unless it is that far already.
    pub fn advance(&mut self, stream: StreamId, mark: StreamMark) {
        if mark.number > 0 && !self.mark(stream).is_some_and(|own| own.covers(mark)) {
            self.streams.insert(stream, mark);
        }
    }

    /// The least cursor that covers both. It may list more than [`Self::MAX_STREAMS`].
    #[must_use]
    pub fn union(&self, other: &Self) -> Self {
        Self::new(self.marks().chain(other.marks()), self.omitted.max(other.omitted))
    }

    /// For messages. Equal cursors give equal bytes, and the empty one gives none.
    pub fn to_bytes(&self) -> Vec<u8> {
        if *self == Self::EMPTY {
            return Vec::new();
        }
        let mut bytes = self.omitted.to_be_bytes().to_vec();
        for (stream, mark) in self.marks() {
            let rows = mark.rows.map_or(u64::MAX, u64::from);
            let words = [stream.first_position, stream.random, mark.number, mark.position, rows];
            bytes.extend(words.into_iter().flat_map(u64::to_be_bytes));
        }
        bytes
    }

    /// Takes only what [`Self::to_bytes`] gives for a short cursor.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, InvalidCursor> {
        if bytes.len() > Self::MAX_BYTES {
            return Err(InvalidCursor);
        }
        let words = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u64::from_be_bytes));
        let (&omitted, marks) = words.split_first().unwrap_or((&0, &[]));
        let marks = marks.as_chunks().0.iter().map(|&[first_position, random, number, position, rows]| {
            (StreamId { first_position, random }, StreamMark { number, position, rows: rows.try_into().ok() })
        });
        Some(Self::new(marks, omitted)).filter(|it| it.to_bytes() == bytes).ok_or(InvalidCursor)
    }
}

const MARK_BYTES: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a cursor is malformed, or lists more than {} streams", LogCursor::MAX_STREAMS)]
pub struct InvalidCursor;

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Written {
    Converted(u64),
    Streams(Streams),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Streams {
    streams: BTreeMap<StreamId, StreamMark>,
    omitted: u64,
}

impl From<LogCursor> for Written {
    fn from(cursor: LogCursor) -> Self {
        match cursor.position() {
            position if cursor == LogCursor::converted(position) => Self::Converted(position),
            _ => Self::Streams(Streams { streams: cursor.streams, omitted: cursor.omitted }),
        }
    }
}

impl From<Written> for LogCursor {
    fn from(written: Written) -> Self {
        match written {
            Written::Converted(position) => Self::converted(position),
            Written::Streams(Streams { streams, omitted }) => Self::new(streams, omitted),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cursor(marks: &[(u64, u64, u64)], omitted: u64) -> LogCursor {
        let mark = |&(first_position, number, position)| {
            (StreamId { first_position, random: u64::MAX }, StreamMark::whole(number, position))
        };
        LogCursor::new(marks.iter().map(mark), omitted)
    }

    #[test]
    fn a_higher_position_does_not_cover_another_stream() {
        let (one, other) = (cursor(&[(1, 3, 30)], 0), cursor(&[(1, 2, 20), (40, 1, 40)], 0));
        assert!(!one.covers(&other) && !other.covers(&one));
        assert_eq!(one.union(&other), cursor(&[(1, 3, 30), (40, 1, 40)], 0));
        assert!(one.covers(&LogCursor::EMPTY) && !LogCursor::EMPTY.covers(&one));
    }

    #[test]
    fn an_omitted_stream_is_covered_up_to_the_stated_position() {
        let short = cursor(&[(40, 1, 40)], 30);
        assert!(short.covers(&cursor(&[(1, 3, 30)], 0)) && short.covers(&LogCursor::converted(7)));
        assert!(!short.covers(&cursor(&[(1, 4, 31)], 0)));
        assert!(!cursor(&[(40, 1, 40)], 0).covers(&short), "or it would cover whatever that does");
    }

    #[test]
    fn part_of_a_batch_is_less_than_all_of_it() {
        let batch = BatchId { stream: StreamId::CONVERTED, number: 2 };
        let part = LogCursor::new([(batch.stream, StreamMark { number: 2, position: 2, rows: Some(5) })], 0);
        assert!(part.covers(&LogCursor::converted(1)) && !part.covers(&LogCursor::converted(2)));
        assert!(!part.contains(batch) && part.contains_row(batch, 4) && !part.contains_row(batch, 5));
        assert_eq!(serde_json::from_value::<LogCursor>(serde_json::json!(part)).unwrap(), part);
    }

    #[test]
    fn an_integer_position_keeps_its_bytes() {
        for text in ["0", "1207", "18446744073709551615"] {
            let read: LogCursor = serde_json::from_str(text).unwrap();
            assert_eq!(read, LogCursor::converted(text.parse().unwrap()));
            assert_eq!(serde_json::to_string(&read).unwrap(), text);
        }
    }

    #[test]
    fn messages_take_only_short_cursors_in_one_spelling() {
        let of = |streams| cursor(&Vec::from_iter((1..=streams).map(|it| (it, 1, it))), 0);
        for good in [LogCursor::EMPTY, LogCursor::converted(3), of(16), cursor(&[(9, 1, 9)], 8)] {
            assert_eq!(LogCursor::from_bytes(&good.to_bytes()), Ok(good));
        }
        let one = of(1).to_bytes();
        for bad in [of(17).to_bytes(), one[1..].to_vec(), [&one, &one[8..]].concat(), vec![0; 8]] {
            assert_eq!(LogCursor::from_bytes(&bad), Err(InvalidCursor));
        }
    }
}
