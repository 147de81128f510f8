//! How a process makes its next batch from what it knows: the positions, the lives, and which IDs are new.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
};

use bytes::Bytes;
use charter::{
    BatchId, CustomerKey, Digest, Erasure, ErasureBounds, ErasureOrigin, Life, LogCursor, Register, StreamId,
};
use data::Rows;

use crate::{
    Appended, BatchSet, Index, Submission,
    batch::{Batch, Content, Head, Receipt, RowHead, RowList, compress},
    batch_set::Point,
    dating::Dating,
    intent::{Attempt, Attempts},
    submission::{Change, ErasedAt},
};

/// The start of 2026, from which positions count microseconds.
pub const EPOCH_UNIX_US: u64 = 1_767_225_600_000_000;
/// The highest position that the clock can give. That leaves as many positions again above it.
const HIGHEST_BELIEVED: u64 = 1 << 52;
/// A position's low bits are its process's lane, so that two embedders seldom give out the same one.
const LANES: u64 = 16;
const RIVAL_STREAMS: usize = 8;
/// The highest bits of the random number, in a stream of notes and in no other.
pub(crate) const NOTES: u64 = 0xff << 56;

/// Whether a stream holds only notes, or a member's write-offs and copies of erasures (though never the bank's). All of
/// those can be made again, so the name of a lost batch in such a stream shows that no update went with it.
pub(crate) fn has_only_notes(stream: StreamId) -> bool {
    stream.random >= NOTES
}

/// The highest position that the log believes when it is shown one. It numbers above whatever it has believed, or the
/// end of a made-up loss would outrank every later row. So this bound rises with the clock, and keeps ahead of a log
/// that a key's thief has pushed up to it.
pub(crate) fn highest_shown(unix_us: u64) -> u64 {
    HIGHEST_BELIEVED + unix_us.saturating_sub(EPOCH_UNIX_US).clamp(1 << 32, HIGHEST_BELIEVED / 2)
}

/// The end of a stream that this process is writing.
#[derive(Clone)]
pub(crate) struct StreamEnd {
    stream: StreamId,
    last: Point,
    seen: LogCursor,
    repairs_from: Option<u64>,
}

impl StreamEnd {
    pub fn of(head: &Head) -> Self {
        let Head { id, seen, repairs_from, .. } = head;
        Self { stream: id.stream, last: head.span().through, seen: seen.clone(), repairs_from: *repairs_from }
    }

    fn next(&self) -> BatchId {
        BatchId { stream: self.stream, number: self.last.number + 1 }
    }
}

/// What numbering needs besides the index.
pub(crate) struct Start {
    /// The stream to continue. `None` begins a new one.
    pub end: Option<StreamEnd>,
    /// See [`Head::repairs_from`]. A stream is served in order, so each loss gets one of its own.
    pub repairs_from: Option<u64>,
    pub unix_us: u64,
    /// The highest position that pings and tables have named.
    pub told: u64,
    /// The highest position that this process has given out or seen given out, whether or not that was stored.
    pub given: u64,
    pub random: u64,
    pub attempts: Attempts,
}

/// Consecutive parts that each hold one line of the same [`Rows`], and so share their cells.
struct Block {
    first_part: usize,
    rows: Arc<Rows>,
    lines: Vec<usize>,
}

/// Where some rows come from.
#[derive(Clone, Copy)]
struct Origin {
    receipt: Receipt,
    /// How the position was chosen, if this is a repair.
    dating: Option<Dating>,
    /// For a retry or a repair, the lowest position at which the rows can first have been sent. They count as knowing
    /// only the erasures that this log had stored below that.
    sent_from: Option<u64>,
}

pub(crate) struct Draft<'a> {
    index: &'a Index,
    start: Start,
    first: u64,
    /// The lowest position that it has taken over from another attempt.
    adopted: Option<u64>,
    next: u64,
    parts: Vec<(Content, Bytes)>,
    blocks: Vec<Block>,
    /// The body and position of each submission in this batch.
    taken: HashMap<Digest, (Digest, u64)>,
    /// The erasures in this batch. Registering millions takes seconds, so they stay `unregistered` until a row needs
    /// them.
    erasures: Register,
    unregistered: Vec<Arc<Erasure>>,
    ids_lost_through: u64,
    /// Every submission in the group is an erasure.
    only_erases: bool,
}

impl<'a> Draft<'a> {
    pub fn new(index: &'a Index, start: Start) -> Self {
        let clock = start.unix_us.saturating_sub(EPOCH_UNIX_US).min(HIGHEST_BELIEVED);
        let believed = [clock, start.told.min(highest_shown(start.unix_us)), index.cursor().position()];
        let above = believed.into_iter().fold(start.given.max(index.held().position()), u64::max);
        let first = (above.max(index.forgotten()) / LANES + 1) * LANES + lane(index, &start);
        let (parts, taken, erasures, unregistered) = Default::default();
        Self {
            index,
            start,
            first,
            adopted: None,
            next: first,
            parts,
            blocks: Vec::new(),
            taken,
            erasures,
            unregistered,
            ids_lost_through: index.ids_lost_through(),
            only_erases: false,
        }
    }

    /// The lowest new position that this batch gives out.
    pub fn first(&self) -> u64 {
        self.first
    }

    pub fn is_empty(&self) -> bool {
        self.next == self.first && self.parts.is_empty()
    }

    pub fn add(&mut self, content: Content) {
        // Rows that were taken with no word of the loss may have been served before it came to light. They must be
        // withheld before the write-off lets the member be present again.
        if let Content::WrittenOff { batches, .. } = &content {
            let afresh = Content::found(&BatchSet::default(), false, self.index.customers_blind_to(batches));
            self.parts.extend(afresh.into_iter().map(|note| (note, Bytes::new())));
        }
        self.parts.push((content, Bytes::new()));
    }

    /// Numbers a group of submissions. Retries that keep an earlier position go first, since a batch's positions must
    /// rise.
    pub fn take_all(&mut self, group: &[Submission]) -> Vec<Appended> {
        self.only_erases = group.iter().all(Submission::erases);
        let mut order = Vec::from_iter(0..group.len());
        order.sort_by_key(|&at| self.intended_position(&group[at]).unwrap_or(u64::MAX));
        let taken = BTreeMap::from_iter(order.into_iter().map(|at| (at, self.take(&group[at]))));
        taken.into_values().collect()
    }

    fn attempts_at(&self, submission: &Submission) -> impl Iterator<Item = &Attempt> {
        self.start.attempts.get(&submission.id).into_iter().flatten()
    }

    fn intended_position(&self, submission: &Submission) -> Option<u64> {
        let is_bound = submission.repair.is_none() && !submission.erases();
        self.attempts_at(submission).filter(|it| it.binds && is_bound).map(|it| it.position).min()
    }

    fn take(&mut self, submission: &Submission) -> Appended {
        let &Submission { id, body, likeness, made_after, repair, .. } = submission;
        let stored = || self.index.submission(id).map(|known| (known.body, known.position));
        match self.taken.get(&id).copied().or_else(stored) {
            Some((known, position)) if known == body => return Appended::At(position),
            Some(_) => return Appended::IdTaken,
            None if self.attempts_at(submission).any(|it| it.body != body) => return Appended::IdTaken,
            None if made_after.is_some_and(|position| position < self.ids_lost_through) => {
                return Appended::MayBeLost { through: self.ids_lost_through };
            }
            None if repair
                .and_then(|it| it.lost_from)
                .is_some_and(|it| Some(it) != self.start.repairs_from) =>
            {
                return Appended::GapHasMoved;
            }
            None => {}
        }
        let intended = self.intended_position(submission);
        self.adopted = self.adopted.or(intended);
        let repaired = repair.filter(|_| !submission.erases()).map(|it| it.position);
        let position = repaired.or(intended).unwrap_or_else(|| self.position());
        let receipt = Receipt { id: Some(id), body, position, forgotten: self.index.forgotten(), likeness };
        let dating = repair.map(|it| it.dating);
        let sent_from = match dating {
            Some(Dating::Exact) => Some(position),
            Some(_) => Some(self.index.earliest_sending(body, likeness)),
            None => Some(position).filter(|&position| position < self.first),
        };
        let origin = Origin { receipt, dating, sent_from };
        match &submission.change {
            Change::Rows(pieces) if pieces.is_empty() => self.add_rows(origin, &[], Bytes::new()),
            Change::Rows(pieces) => {
                pieces.iter().for_each(|(rows, cells)| self.add_rows(origin, rows, cells.clone()));
            }
            Change::Line(row, rows, line) => {
                let part = self.parts.len();
                match self.blocks.last_mut() {
                    Some(it) if it.first_part + it.lines.len() == part && Arc::ptr_eq(&it.rows, rows) => {
                        it.lines.push(*line)
                    }
                    _ => self.blocks.push(Block { first_part: part, rows: rows.clone(), lines: vec![*line] }),
                }
                self.add_rows(origin, &[*row], Bytes::new());
            }
            Change::Erasure(customers, sign, erased_at) => {
                let expired_use = self.index.last_use(id).map(|known| known.position);
                let intended = self.attempts_at(submission).filter_map(|it| it.lost.as_ref());
                let lost =
                    intended.min_by_key(Digest::of_json).cloned().unwrap_or_else(|| self.index.gap_cursor());
                let origin = ErasureOrigin::new(self.end().next(), lost, self.only_erases);
                let lost = Some(&origin.lost).filter(|it| !it.is_empty()).map(Digest::of_json);
                for (at, (customers, own)) in
                    self.records(customers, *erased_at, position).into_iter().enumerate()
                {
                    let name = Digest::of_json(&(id, body, expired_use, at));
                    let name = lost.into_iter().fold(name, Digest::then);
                    let erasure = Arc::new(sign(name, customers, own, origin.clone()));
                    self.unregistered.push(erasure.clone());
                    self.add(Content::Erasure { receipt: Some(receipt), erasure });
                }
            }
        }
        self.taken.insert(id, (body, position));
        Appended::At(position)
    }

    /// The customers and the bank's bounds of each record of an erasure that takes this position. Who has returned is
    /// decided here, since a row may be numbered at any moment before.
    fn records(
        &self,
        customers: &[CustomerKey],
        erased_at: ErasedAt,
        position: u64,
    ) -> Vec<(Vec<CustomerKey>, ErasureBounds)> {
        let (ends, (returned, gone)): (_, (Vec<_>, Vec<_>)) = match erased_at {
            ErasedAt::Now => (position, (Vec::new(), customers.to_vec())),
            ErasedAt::Position(first) => (first, (customers.to_vec(), Vec::new())),
            ErasedAt::By(last) => {
                let rows = self.parts.iter().flat_map(|(content, _)| content.rows());
                let in_this_batch = HashSet::<_>::from_iter(rows.map(|row| row.customer));
                let has_returned =
                    |it: &&CustomerKey| in_this_batch.contains(it) || self.index.has_taken_a_row(it, last);
                (last, customers.iter().partition(has_returned))
            }
        };
        let groups = [(gone, position, None), (returned, ends, Some(ends))];
        let records = groups.iter().flat_map(|&(ref customers, ends, after)| {
            customers
                .chunks(Erasure::MAX_CUSTOMERS)
                .map(move |it| (it.to_vec(), ErasureBounds { ends, after }))
        });
        records.collect()
    }

    fn add_rows(&mut self, Origin { receipt, dating, sent_from }: Origin, rows: &[RowHead], cells: Bytes) {
        self.unregistered.drain(..).for_each(|erasure| _ = self.erasures.insert(erasure));
        let life = |RowHead { customer, life, .. }: &RowHead| match sent_from {
            // See `Submission::in_lives`.
            _ if !life.is_empty() => *life,
            Some(position) => self.index.life_before(customer, position),
            None => Life::after(self.index.register().of(customer).iter().chain(self.erasures.of(customer))),
        };
        let rows = rows.iter().map(|row| RowHead { life: life(row), ..*row }).collect();
        let list = RowList {
            receipt,
            rows,
            is_repaired: dating.is_some(),
            is_undated: matches!(dating, Some(Dating::Undated | Dating::Newer)),
            source: None,
            is_estimated: matches!(dating, Some(Dating::Estimated | Dating::Newer)),
        };
        self.parts.push((Content::Rows(list), cells));
    }

    fn position(&mut self) -> u64 {
        self.next += LANES;
        self.next - LANES
    }

    /// The stream end that this batch follows. It is settled before any erasure is taken, since adopted positions come
    /// first.
    fn end(&self) -> StreamEnd {
        let Start { repairs_from, random, .. } = self.start;
        // Positions rise along a stream too, so a batch that adopts an old position begins a new stream.
        let goes_on = |end: &StreamEnd| end.repairs_from == repairs_from && self.adopted.is_none();
        self.start.end.clone().filter(goes_on).unwrap_or_else(|| {
            let stream = StreamId { first_position: self.adopted.unwrap_or(self.first), random };
            StreamEnd { stream, last: Point::start(stream), seen: LogCursor::EMPTY, repairs_from }
        })
    }

    pub fn finish(mut self) -> Batch {
        let end = self.end();
        for Block { first_part, rows, lines } in self.blocks {
            self.parts[first_part].1 = compress(&rows.take(&lines));
        }
        let position = self.first.max(self.next - LANES);
        let seen = if has_only_notes(end.stream) { self.index.seen_by_a_note() } else { self.index.seen() };
        let mut batch = Batch::new(Head {
            id: end.next(),
            follows: end.last,
            position,
            unlisted: LogCursor::new(end.seen.marks().filter(|&(stream, _)| seen.mark(stream).is_none()), 0),
            seen,
            repairs_from: end.repairs_from,
            parts: Vec::new(),
            overlapped: None,
        });
        self.parts.into_iter().for_each(|(content, cells)| batch.push(content, cells));
        batch
    }
}

/// The lane that this process has, unless one of the latest other streams has it too.
fn lane(index: &Index, start: &Start) -> u64 {
    let own = start.end.as_ref().map(|end| end.stream);
    let others = index.cursor().marks().filter(|&(stream, _)| Some(stream) != own);
    let mut latest = Vec::from_iter(others.map(|(_, mark)| mark.position));
    latest.sort_unstable_by_key(|&position| Reverse(position));
    let is_free = |lane: &u64| latest.iter().take(RIVAL_STREAMS).all(|position| position % LANES != *lane);
    start.end.as_ref().map(|end| end.last.position % LANES).filter(is_free).unwrap_or_else(|| {
        let free = Vec::from_iter((0..LANES).filter(is_free));
        free[start.random as usize % free.len()]
    })
}
