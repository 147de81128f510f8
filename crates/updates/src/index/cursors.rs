//! Cursors into the log, and the steps that lie outside one. An *exact* cursor lists every stream. A *short* one fits
//! in a message: it lists only some streams, and also stands for all that their batches had seen.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use charter::{BatchId, CustomerKey, Erasure, LogCursor, StreamId, StreamMark};

use super::{Held, Index};
use crate::{
    BatchSet, Effect,
    batch::{Content, Head, Part},
    numbering::NOTES,
};

/// A short cursor always lists this many of the streams with the highest positions. The number is fixed, so that the
/// position omitted never falls. Its other places are for streams that no listed batch has seen, as after a late put.
const NEWEST_STREAMS: usize = 12;

/// The least by which a cursor can move: one part of a batch. It has from 0 to [`crate::PART_ROWS`] customers.
pub struct Step<'a> {
    held: &'a Held,
    part: Option<&'a Part>,
    ends_batch: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StepKind {
    Rows,
    Erasure,
    Note,
}

impl<'a> Step<'a> {
    pub fn kind(&self) -> StepKind {
        match self.content() {
            Some(Content::Rows(_)) => StepKind::Rows,
            Some(Content::Erasure { .. }) => StepKind::Erasure,
            _ => StepKind::Note,
        }
    }

    pub fn erasure(&self) -> Option<&'a Arc<Erasure>> {
        if let Some(Content::Erasure { erasure, .. }) = self.content() { Some(erasure) } else { None }
    }

    /// Whether it only notes that a journal has put batches back. That can change no value but by a repeated submission.
    pub fn is_put_back_note(&self) -> bool {
        matches!(self.content(), Some(Content::Found { by_journal: true, .. }))
    }

    pub fn batch(&self) -> BatchId {
        self.held.head.id
    }

    /// The position of the step's submission, or of its batch if it is a note.
    pub fn position(&self) -> u64 {
        self.content().and_then(Content::receipt).map_or(self.held.head.position, |receipt| receipt.position)
    }

    /// The customers whose values the step may change.
    pub fn customers(&self) -> Vec<CustomerKey> {
        self.content().into_iter().flat_map(Content::customers).collect()
    }

    /// What the step's submission does to each of its customers. A note does nothing.
    pub fn effects(&self) -> Vec<(CustomerKey, Effect)> {
        let rows =
            self.content().into_iter().flat_map(Content::rows).map(|row| (row.customer, row.kind.into()));
        let erased = self.erasure().into_iter().flat_map(|it| &it.customers).map(|&it| (it, Effect::Erasure));
        rows.chain(erased).collect()
    }

    pub fn len(&self) -> usize {
        self.content().map_or(0, Content::len)
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Moves an exact cursor over this step. It must have been moved over every earlier one.
    pub fn advance(&self, exact: &mut LogCursor) {
        let head = &self.held.head;
        let rows = self.part.filter(|_| !self.ends_batch).map(|part| part.end);
        exact.advance(head.id.stream, StreamMark { rows, ..head.span().through.mark() });
        if let Some(Content::WrittenOff { batches, .. } | Content::Lapsed { batches }) = self.content() {
            *exact = exact.union(&batches.cursor());
        }
    }

    fn content(&self) -> Option<&'a Content> {
        self.part.map(|part| &part.content)
    }
}

impl Index {
    /// The exact cursor that a short one stands for.
    pub fn expand(&self, cursor: &LogCursor) -> LogCursor {
        if cursor.omitted() == 0 {
            return cursor.clone();
        }
        let mut seen = LogCursor::EMPTY;
        cursor.marks().for_each(|(stream, mark)| self.add_with_all_seen(&mut seen, stream, mark));
        // The union of two short cursors may still list a stream in which the other has come further.
        let listed =
            |stream, seen: StreamMark| cursor.mark(stream).filter(|_| seen.position > cursor.omitted());
        LogCursor::new(seen.marks().map(|(stream, mark)| (stream, listed(stream, mark).unwrap_or(mark))), 0)
    }

    /// Shortens an exact cursor for a message. If too many of its streams have been seen by no other, the result stands
    /// for less than `exact`, until that includes the empty batch which the next look writes.
    pub fn shorten(&self, exact: &LogCursor) -> LogCursor {
        self.shorten_to(exact, LogCursor::MAX_STREAMS)
    }

    /// What a batch that is written now has seen. It leaves nothing out, however many streams that takes.
    pub(crate) fn seen(&self) -> LogCursor {
        self.shorten_to(&self.named, usize::MAX)
    }

    /// What a batch of notes has seen: [`Self::seen`] without the gaps. A thief of the member's key may have made those
    /// up, so their names must not outlive that key. With many streams they are named anyway, or a short cursor could
    /// omit one.
    pub(crate) fn seen_by_a_note(&self) -> LogCursor {
        match self.named.marks().len() <= NEWEST_STREAMS {
            true => BatchSet::of(&self.named).without(self.gaps()).cursor(),
            false => self.seen(),
        }
    }

    /// Whether so many streams have been seen by no later batch that the bank would wrongly take one for covered.
    pub(crate) fn needs_an_empty_batch(&self) -> bool {
        self.named.marks().len() > LogCursor::MAX_STREAMS && self.seen().marks().len() > NEWEST_STREAMS
    }

    /// Whether a short cursor has left out streams that are not known of here, as when the batches that named them are lost.
    pub(crate) fn lacks_names(&self) -> bool {
        let reaching = self.named.marks().filter(|(_, mark)| mark.position >= self.omitted_by_others);
        self.omitted_by_others > 0
            && (self.named.marks().len() <= LogCursor::MAX_STREAMS || reaching.count() <= NEWEST_STREAMS)
    }

    /// Names made-up streams of notes in place of those whose [names are lost](Self::lacks_names), and the next look
    /// lets them lapse. After the write-off, this log's cursors must omit as much as before, or they would never cover
    /// the floor.
    pub(crate) fn stand_in_for_lost_names(&mut self) {
        let (first_position, mut random) = (self.omitted_by_others, NOTES);
        while self.lacks_names() {
            self.named.advance(StreamId { first_position, random }, StreamMark::whole(1, first_position));
            random += 1;
        }
    }

    fn shorten_to(&self, exact: &LogCursor, most: usize) -> LogCursor {
        if exact.marks().len() <= LogCursor::MAX_STREAMS {
            return exact.clone();
        }
        let mut marks = Vec::from_iter(exact.marks());
        marks.sort_by_key(|&(stream, mark)| Reverse((mark.position, stream)));
        let mut listed = Vec::new();
        let mut seen = LogCursor::EMPTY;
        for &(stream, mark) in &marks {
            if listed.len() < NEWEST_STREAMS || !seen.mark(stream).is_some_and(|it| it.covers(mark)) {
                listed.push((stream, mark));
                self.add_with_all_seen(&mut seen, stream, mark);
            }
        }
        LogCursor::new(listed.into_iter().take(most), marks[NEWEST_STREAMS].1.position)
    }

    pub(super) fn add_with_all_seen(&self, seen: &mut LogCursor, stream: StreamId, mark: StreamMark) {
        // The latest first, so that a stream is seldom visited twice.
        let mut unvisited = BTreeMap::from([((mark.position, stream), mark)]);
        let is_new = |seen: &LogCursor, stream, mark| !seen.mark(stream).is_some_and(|it| it.covers(mark));
        while let Some(((_, stream), mark)) = unvisited.pop_last() {
            if !is_new(seen, stream, mark) {
                continue;
            }
            seen.advance(stream, mark);
            let so_far = BatchId { stream, number: 0 }..=BatchId { stream, number: mark.number };
            // A repair is served before most of what it had seen.
            let last = self.heads.range(so_far.clone()).next_back();
            if let Some((_, last)) = last.filter(|(_, it)| it.head.repairs_from.is_none()) {
                let cursors = self.unlisted.range(so_far).map(|(_, it)| it).chain([&last.head.seen]);
                let marks =
                    cursors.flat_map(LogCursor::marks).filter(|&(stream, mark)| is_new(seen, stream, mark));
                unvisited.extend(marks.map(|(stream, mark)| ((mark.position, stream), mark)));
            }
        }
    }

    /// The steps that the cursor lacks, in the order in which they are served. They stop at a batch whose writer had
    /// seen one that is neither in the cursor, nor held, nor written off.
    pub fn outside<'a>(&'a self, cursor: &LogCursor) -> impl Iterator<Item = Step<'a>> + use<'a> {
        let exact = self.expand(cursor);
        let order = |head: &Head| (head.repairs_from.map_or(head.position, |first| first - 1), head.id);
        let mut next = BTreeMap::from_iter(self.first_steps(&exact).map(|it| (order(&it.held.head), it)));
        let passable = BatchSet::from_iter([&self.held, &self.losses.written_off, &BatchSet::of(&exact)]);
        let mut checked = None;
        std::iter::from_fn(move || {
            let head = &next.first_key_value()?.1.held.head;
            let seen = head.seen.marks().filter(|_| head.repairs_from.is_none());
            let mut needed = seen.chain([(head.id.stream, head.follows.mark())]);
            if checked != Some(head.id)
                && !needed.all(|(stream, mark)| passable.has_all(stream, 0, mark.number))
            {
                return None;
            }
            let (_, step) = next.pop_first()?;
            let BatchId { stream, number } = *checked.insert(step.batch());
            let following = match step.part.filter(|_| !step.ends_batch) {
                Some(part) => Some(step_at(step.held, part.end)),
                None => self.heads_from(stream, number + 1).next().map(|held| step_at(held, 0)),
            };
            next.extend(following.map(|it| (order(&it.held.head), it)));
            Some(step)
        })
    }

    /// For each stream, the first step that is held and that the cursor lacks.
    fn first_steps<'a>(&'a self, exact: &LogCursor) -> impl Iterator<Item = Step<'a>> {
        self.named.marks().filter_map(|(stream, _)| {
            let StreamMark { number, rows, .. } = exact.mark(stream).unwrap_or_default();
            let held = self.heads_from(stream, number.checked_add(rows.is_none().into())?).next()?;
            Some(step_at(held, rows.filter(|_| held.head.id.number == number).unwrap_or(0)))
        })
    }

    /// Whether the log has reached this position, and the cursor has every submission up to there.
    pub fn covers_through(&self, cursor: &LogCursor, position: u64) -> bool {
        let exact = self.expand(cursor);
        let unread = BatchSet::of(&self.named).without(&self.held).without(&BatchSet::of(&exact));
        position <= self.named.position()
            && unread.positions().is_none_or(|unread| unread.first > position)
            && self.first_steps(&exact).all(|step| step.position() > position)
    }

    /// See [`crate::UpdateLog::waited`].
    pub fn waited(&self, cursor: &LogCursor, now: Duration) -> Option<Duration> {
        let exact = self.expand(cursor);
        let lost = [self.gaps().cursor(), self.losses.written_off.cursor()];
        if !lost.iter().chain([&self.overdue]).all(|it| exact.covers(it)) {
            return Some(Duration::MAX);
        }
        let oldest = self.first_steps(&exact).filter_map(|step| {
            let mut heads = self.heads_from(step.batch().stream, step.batch().number);
            heads.find(|held| held.head.contents().any(|content| self.is_backlog(content)))
        });
        oldest.map(|held| held.arrived.map_or(Duration::MAX, |arrived| arrived.ago(now))).max()
    }
}

fn step_at(held: &Held, offset: u32) -> Step<'_> {
    let at = held.head.part_at(offset);
    Step { held, part: held.head.parts.get(at), ends_batch: at + 1 >= held.head.parts.len() }
}
