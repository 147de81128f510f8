//! Any set of batches. Unlike a cursor, it may have holes, as what a restored store holds does.

use std::collections::BTreeMap;

use charter::{BatchId, LogCursor, StreamId, StreamMark};
use serde::{Deserialize, Serialize};

/// Positions that were once in the log, and that the store no longer has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "its store has lost the updates at positions {first} to {last}; hand them in with `tribunal repair lost-updates`"
)]
pub struct Loss {
    pub first: u64,
    pub last: u64,
}

impl Loss {
    pub fn contains(self, position: u64) -> bool {
        (self.first..=self.last).contains(&position)
    }
}

/// The end of one batch in a stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Point {
    pub number: u64,
    pub position: u64,
}

impl Point {
    /// What a stream's first batch follows.
    pub fn start(stream: StreamId) -> Self {
        Self { number: 0, position: stream.first_position.saturating_sub(1) }
    }

    pub fn mark(self) -> StreamMark {
        StreamMark::whole(self.number, self.position)
    }
}

/// The batches of one stream that come after one point, up to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub stream: StreamId,
    pub after: Point,
    pub through: Point,
}

impl Span {
    pub fn last(self) -> BatchId {
        BatchId { stream: self.stream, number: self.through.number }
    }

    pub fn ids(self) -> std::ops::RangeInclusive<BatchId> {
        BatchId { stream: self.stream, number: self.after.number + 1 }..=self.last()
    }

    pub fn positions(self) -> Loss {
        Loss { first: self.after.position.saturating_add(1), last: self.through.position }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchSet {
    /// By each span's last batch: what its first follows, and its last position. No two spans touch.
    spans: BTreeMap<BatchId, (Point, u64)>,
}

impl BatchSet {
    /// The batches of the streams that a cursor lists.
    pub fn of(cursor: &LogCursor) -> Self {
        let span = |(stream, StreamMark { number, position, .. })| Span {
            stream,
            after: Point::start(stream),
            through: Point { number, position },
        };
        cursor.marks().map(span).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    pub fn contains(&self, batch: BatchId) -> bool {
        self.has_all(batch.stream, batch.number.saturating_sub(1), batch.number)
    }

    /// Whether it has the stream's batches after the one number, up to the other.
    pub(crate) fn has_all(&self, stream: StreamId, after: u64, through: u64) -> bool {
        through <= after
            || self.reaching(stream, through).next().is_some_and(|span| span.after.number <= after)
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.spans().all(|it| self.has_all(it.stream, it.after.number, it.through.number))
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        other.spans().any(|span| self.within(span).next().is_some())
    }

    /// The least exact cursor that has them all.
    pub fn cursor(&self) -> LogCursor {
        LogCursor::new(self.spans().map(|span| (span.stream, span.through.mark())), 0)
    }

    /// From the lowest position that they may hold to the highest.
    pub fn positions(&self) -> Option<Loss> {
        let both = |a: Loss, b: Loss| Loss { first: a.first.min(b.first), last: a.last.max(b.last) };
        self.spans().map(Span::positions).reduce(both)
    }

    pub(crate) fn position(&self) -> u64 {
        self.positions().map_or(0, |all| all.last)
    }

    pub fn add(&mut self, other: &Self) {
        other.spans().for_each(|span| self.insert(span));
    }

    #[must_use]
    pub fn without(&self, other: &Self) -> Self {
        let mut rest = Self::default();
        for mut span in self.spans() {
            for taken in other.within(span) {
                rest.insert(Span { through: taken.after, ..span });
                span.after = taken.through;
            }
            rest.insert(span);
        }
        rest
    }

    #[must_use]
    pub fn among(&self, other: &Self) -> Self {
        self.spans().flat_map(|span| other.within(span)).collect()
    }

    pub(crate) fn insert(&mut self, mut span: Span) {
        if span.through.number <= span.after.number {
            return;
        }
        let touching = self.reaching(span.stream, span.after.number);
        for other in Vec::from_iter(touching.take_while(|it| it.after.number <= span.through.number)) {
            self.spans.remove(&other.last());
            span =
                Span { after: span.after.min(other.after), through: span.through.max(other.through), ..span };
        }
        self.spans.insert(span.last(), (span.after, span.through.position));
    }

    pub(crate) fn spans(&self) -> impl Iterator<Item = Span> + '_ {
        self.spans.iter().map(to_span)
    }

    /// The stream's spans that end at this number or later.
    fn reaching(&self, stream: StreamId, number: u64) -> impl Iterator<Item = Span> + '_ {
        self.spans.range(BatchId { stream, number }..=BatchId { stream, number: u64::MAX }).map(to_span)
    }

    fn within(&self, span: Span) -> impl Iterator<Item = Span> + '_ {
        self.reaching(span.stream, span.after.number + 1)
            .take_while(move |it| it.after.number < span.through.number)
            .map(move |it| Span {
                after: it.after.max(span.after),
                through: it.through.min(span.through),
                ..it
            })
    }
}

fn to_span((last, &(after, position)): (&BatchId, &(Point, u64))) -> Span {
    Span { stream: last.stream, after, through: Point { number: last.number, position } }
}

impl FromIterator<Span> for BatchSet {
    fn from_iter<I: IntoIterator<Item = Span>>(spans: I) -> Self {
        let mut set = Self::default();
        spans.into_iter().for_each(|span| set.insert(span));
        set
    }
}

impl<'a> FromIterator<&'a Self> for BatchSet {
    fn from_iter<I: IntoIterator<Item = &'a Self>>(sets: I) -> Self {
        sets.into_iter().flat_map(Self::spans).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(bits: u64) -> BatchSet {
        let point = |number| Point { number, position: number * 10 };
        let span = |bit| Span { stream: StreamId::CONVERTED, after: point(bit), through: point(bit + 1) };
        [3, 0, 5, 1, 4, 2].into_iter().filter(|bit| bits >> bit & 1 == 1).map(span).collect()
    }

    #[test]
    fn every_pair_of_small_sets_behaves_as_their_bits_do() {
        for (a, b) in (0..64).flat_map(|a| (0..64).map(move |b| (a, b))) {
            assert_eq!(BatchSet::from_iter([&set(a), &set(b)]), set(a | b));
            assert_eq!(set(a).without(&set(b)), set(a & !b));
            assert_eq!(set(a).among(&set(b)), set(a & b));
            assert_eq!((set(a).covers(&set(b)), set(a).overlaps(&set(b))), (a & b == b, a & b != 0));
        }
        assert_eq!(set(0b01_0110).positions(), Some(Loss { first: 11, last: 50 }));
    }
}
