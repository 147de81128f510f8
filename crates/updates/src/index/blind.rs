//! Finds the *blind* batches: those written after a restore, and before any word of what it had lost.
//!
//! Their writer could not refuse the retry of a lost submission, since it knew of no loss. Such a retry may undo a later
//! change or an erasure, and nothing tells it from a new row. So the rule withholds their rows while the lost batches are away.
//!
//! A batch came after a lost one if its position is higher. A slow clock may have given it a lower one, so it also did if
//! the log once had the lost batch without it. Only a cursor from that time shows this, so a note records it.

use std::collections::BTreeSet;

use charter::{BatchId, CustomerKey, LogCursor, StreamId};

use super::Index;
use crate::{
    BatchSet,
    batch::{Content, Head},
    batch_set::{Point, Span},
    numbering::has_only_notes,
};

/// Whether lost batches may have held submissions. Notes are none. Release 4's positions are left out because they need
/// no signature, so the bank could make up a loss of them.
fn may_have_had_ids(lost: &Span) -> bool {
    !has_only_notes(lost.stream) && lost.stream != StreamId::CONVERTED
}

/// The lost batches whose positions are known: the last, and the one that began the stream.
fn landmarks(lost: Span) -> impl Iterator<Item = (BatchId, u64)> {
    let first = (BatchId { stream: lost.stream, number: 1 }, lost.stream.first_position);
    [(lost.last(), lost.through.position)].into_iter().chain((lost.after.number == 0).then_some(first))
}

/// Whether the positions show that `head` was written after the lost batch, and it had no sign of that.
fn follows_blindly(head: &Head, (lost, position): (BatchId, u64)) -> bool {
    head.position > position && head.had_no_sign_of(lost, position)
}

impl Index {
    /// The spans that are in a gap or written off, and whose IDs are therefore unknown.
    fn spans_away(&self) -> impl Iterator<Item = Span> + '_ {
        let spans = self.gaps().spans().chain(self.losses.written_off.spans());
        spans.filter(|span| may_have_had_ids(span) && !self.held.contains(span.last()))
    }

    pub(super) fn follows_a_loss_blindly(&self, batch: BatchId) -> bool {
        self.spans_away()
            .any(|lost| self.heads.get(&batch).is_some_and(|it| self.is_blind_to(&it.head, lost)))
    }

    fn is_blind_to(&self, head: &Head, lost: Span) -> bool {
        landmarks(lost).any(|it| follows_blindly(head, it))
            || self.noted_blind_to(lost).any(|it| it.contains(head.id))
    }

    fn noted_blind_to(&self, lost: Span) -> impl Iterator<Item = &BatchSet> {
        self.losses
            .blind
            .iter()
            .filter(move |((_, it), _)| lost.ids().contains(it))
            .map(|(_, batches)| batches)
    }

    /// The notes still to write of the batches that were blind to a gap, although their positions do not show it. Each of
    /// the `states` is a cursor of all that the log had at some time.
    pub(crate) fn notes_of_blindness(&self, states: &[LogCursor]) -> Vec<Content> {
        let mut notes = Vec::new();
        for (lost, state) in self
            .gaps()
            .spans()
            .filter(may_have_had_ids)
            .flat_map(|it| states.iter().map(move |state| (it, state)))
        {
            let Some(mark) = state.mark(lost.stream) else { continue };
            let last = BatchId { stream: lost.stream, number: mark.number };
            if !lost.ids().contains(&last) {
                continue;
            }
            let mut had = LogCursor::EMPTY;
            state.marks().for_each(|(stream, mark)| self.add_with_all_seen(&mut had, stream, mark));
            let streams = self.named.marks().map(|(stream, _)| stream).filter(|&it| !has_only_notes(it));
            let later = streams.flat_map(|stream| {
                let heads = self.heads_from(stream, had.mark(stream).map_or(0, |it| it.number) + 1);
                heads.map(|it| &*it.head).take_while(|it| !it.seen.contains(last))
            });
            let blind = later.filter(|it| {
                it.position > state.omitted()
                    && it.had_no_sign_of(last, mark.position)
                    && !self.is_blind_to(it, lost)
            });
            let batches = BatchSet::from_iter(blind.map(Head::span));
            notes.extend((!batches.is_empty()).then_some(Content::Blind { batches, lost: last }));
        }
        notes
    }

    /// The heads that were written with no sign of these lost batches. Some may come twice.
    fn heads_blind_to(&self, lost: Span) -> impl Iterator<Item = &Head> {
        let noted =
            self.noted_blind_to(lost).flat_map(BatchSet::spans).flat_map(|it| self.heads.range(it.ids()));
        landmarks(lost)
            .filter(move |_| may_have_had_ids(&lost))
            .flat_map(|it| self.heads_following_blindly(it))
            .chain(noted.map(|(_, it)| &*it.head))
    }

    /// The heads blind to one lost batch. A writer never forgets a batch, so each stream is read only until it has seen
    /// it.
    fn heads_following_blindly(&self, lost: (BatchId, u64)) -> impl Iterator<Item = &Head> {
        let above = lost.1.saturating_add(1);
        let streams = self.named.marks().filter(move |(_, mark)| mark.position >= above);
        let of_stream = move |(stream, mark)| {
            let heads = self.heads_reaching(stream, mark, above).map(|it| &*it.head);
            let unheard = heads.take_while(move |it| !it.seen.contains(lost.0) && lost.1 > it.seen.omitted());
            unheard.filter(move |head| follows_blindly(head, lost))
        };
        streams
            .filter(move |(stream, _)| *stream != lost.0.stream && !has_only_notes(*stream))
            .flat_map(of_stream)
    }

    /// The customers with a row in a batch that was blind to one of these. Their values change when these are lost or
    /// found.
    pub(crate) fn customers_blind_to(&self, batches: &BatchSet) -> BTreeSet<CustomerKey> {
        let heads = batches.spans().flat_map(|lost| self.heads_blind_to(lost));
        heads.flat_map(Head::rows).map(|row| row.customer).collect()
    }

    pub(super) fn customers_blind_to_a_loss(&self) -> BTreeSet<CustomerKey> {
        self.customers_blind_to(&self.spans_away().collect())
    }

    /// The notes still to write that serve afresh the customers who were withheld for a loss which has since come back.
    /// Each names the last of the lost batches, so that later looks can tell that it has been written.
    pub(crate) fn ends_of_blindness(&self) -> Vec<Content> {
        let back =
            self.losses.once_lost.marks().map(|(stream, mark)| BatchId { stream, number: mark.number });
        let back = back.filter(|&batch| !self.losses.is_absent(batch));
        let spans = back.filter_map(|batch| Some(self.heads.get(&batch)?.head.span()));
        let notes = spans.flat_map(|lost| {
            let noted = self.losses.last_turned_up(lost.last()).and_then(|note| self.heads.get(&note));
            let seen = noted.map(|note| self.expand(&note.head.seen)).unwrap_or_default();
            let unserved = self
                .heads_blind_to(Span { after: Point::start(lost.stream), ..lost })
                .filter(|head| !seen.contains(head.id));
            let customers = BTreeSet::from_iter(unserved.flat_map(Head::rows).map(|row| row.customer));
            (!customers.is_empty()).then(|| Content::found(&[lost].into_iter().collect(), false, customers))
        });
        notes.flatten().collect()
    }
}
