//! Which batches the store lacks, and what has been done about them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use charter::{BatchId, Digest, Erasure, LogCursor};

use super::{Index, LoggedRow};
use crate::{
    BatchSet, Loss,
    batch::{Content, Head, Keep, Part},
    batch_set::Span,
    numbering::has_only_notes,
};

/// Batches that the operator has given up, and that have not turned up since.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteOff {
    pub batches: BatchSet,
    pub loss: Loss,
    /// Their rows are left to the member's next table.
    pub in_table: bool,
    /// The position of the batch that records the write-off.
    pub position: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Note {
    WrittenOff { in_table: bool },
    Lapsed,
    PutBack,
    TurnedUp,
}

#[derive(Default)]
pub(super) struct Losses {
    /// The batches that the last look did not find, although they had been named before it began.
    absent: BatchSet,
    /// The absent batches that the journal can put back.
    at_hand: BatchSet,
    gaps: BatchSet,
    /// The absent batches that would be gaps, but held only notes.
    lapsing: BatchSet,
    /// See [`Index::lacks_names`]. A lost note may then have been the only sign of lost submissions, so none lapses.
    lacks_names: bool,
    /// The log's notes about losses, by position, batch and offset.
    notes: BTreeMap<(u64, BatchId, u32), (Note, BatchSet)>,
    /// By the note's batch and the lost one, the batches that a note says were [blind](super::blind) to that.
    pub blind: BTreeMap<(BatchId, BatchId), BatchSet>,
    pub written_off: BatchSet,
    pub put_back: BatchSet,
    /// How far each stream is known to have been in a gap at some time.
    pub once_lost: LogCursor,
    /// The batches that have been put back, and that no note in the log names yet.
    unnoted: BatchSet,
    /// By digest, the erasures whose batches were lost after they had been read, and that must be stored again.
    unstored: BTreeMap<Digest, Arc<Erasure>>,
    /// At the bank: for each batch whose erasure a member has handed back, the position of the first copy. Batches that
    /// are held may be left out.
    pub handed_back: BTreeMap<BatchId, u64>,
}

impl Losses {
    pub fn is_absent(&self, batch: BatchId) -> bool {
        self.absent.contains(batch)
    }

    /// Whether a note above this position, or one still to be written, shows that the batch was lost.
    pub fn was_lost_after(&self, batch: BatchId, position: u64) -> bool {
        let later = self.notes.iter().rev().take_while(|((at, ..), _)| *at > position);
        later.map(|(_, (_, batches))| batches).chain([&self.unnoted]).any(|it| it.contains(batch))
    }

    /// The latest note which says that this batch has turned up.
    pub fn last_turned_up(&self, batch: BatchId) -> Option<BatchId> {
        let names_it =
            |(note, batches): &(Note, BatchSet)| *note == Note::TurnedUp && batches.contains(batch);
        self.notes.iter().rfind(|(_, it)| names_it(it)).map(|(&(_, note, _), _)| note)
    }

    pub fn read(&mut self, head: &Head, part: &Part) {
        let (note, batches) = match &part.content {
            Content::WrittenOff { batches, in_table } => (Note::WrittenOff { in_table: *in_table }, batches),
            Content::Lapsed { batches } => (Note::Lapsed, batches),
            Content::Found { batches, by_journal: true, .. } => (Note::PutBack, batches),
            Content::Found { batches, .. } => (Note::TurnedUp, batches),
            Content::Blind { batches, lost } => {
                return self.blind.entry((head.id, *lost)).or_default().add(batches);
            }
            Content::Erasure { erasure, .. } if !self.unstored.is_empty() => {
                self.unstored.remove(&erasure.digest());
                return;
            }
            _ => return,
        };
        self.notes.insert((head.position, head.id, part.start), (note, batches.clone()));
        self.count_notes();
    }

    pub fn note_stored(&mut self, batches: &BatchSet) {
        for set in [&mut self.absent, &mut self.at_hand, &mut self.gaps, &mut self.lapsing] {
            *set = set.without(batches);
        }
    }

    /// Works out from the notes what is written off. A batch that has turned up no longer is, so its next loss is
    /// reported.
    fn count_notes(&mut self) {
        (self.written_off, self.put_back) = Default::default();
        for (note, batches) in self.notes.values() {
            match note {
                Note::WrittenOff { .. } | Note::Lapsed => self.written_off.add(batches),
                Note::PutBack => self.put_back.add(batches),
                Note::TurnedUp => self.written_off = self.written_off.without(batches),
            }
        }
        self.find_gaps();
    }

    fn find_gaps(&mut self) {
        let lost = self.absent.without(&self.at_hand).without(&self.written_off);
        self.lapsing = lost.spans().filter(|span| has_only_notes(span.stream) && !self.lacks_names).collect();
        self.gaps = lost.without(&self.lapsing);
        if !self.gaps.is_empty() {
            self.once_lost = self.once_lost.union(&self.gaps.cursor());
        }
    }
}

impl Index {
    /// The missing batches that are neither in the journal nor written off.
    pub fn gaps(&self) -> &BatchSet {
        &self.losses.gaps
    }

    /// The positions that the gaps span. If streams' names are lost too, that reaches back to the last batch that is
    /// held.
    pub fn gap(&self) -> Option<Loss> {
        let Loss { first, last } = self.gaps().positions()?;
        let after_held =
            || self.held.spans().map(|it| it.through.position + 1).filter(|&it| it <= first).max();
        Some(Loss { first: if self.losses.lacks_names { after_held().unwrap_or(1) } else { first }, last })
    }

    /// Every batch that has been read, or looked for in vain. [`Self::waited`] speaks for these, and not for one that has
    /// only been named.
    pub fn examined(&self) -> LogCursor {
        self.held.cursor().union(&self.losses.absent.cursor()).union(&self.losses.written_off.cursor())
    }

    /// The least exact cursor that covers the gaps.
    pub fn gap_cursor(&self) -> LogCursor {
        self.gaps().cursor()
    }

    /// The gaps as a cursor to remember, with what is known of streams whose names may be lost. Release 4's positions
    /// are left out, since they need no signature, and the bank could make them up.
    pub(crate) fn names_of_gaps(&self) -> LogCursor {
        let gaps = self.gap_cursor();
        let signed = gaps.marks().filter(|&(stream, _)| stream != charter::StreamId::CONVERTED);
        LogCursor::new(signed, if self.lacks_names() { self.omitted_by_others } else { 0 })
    }

    /// Whether there is no gap, and nothing waits to be put back.
    pub fn is_whole(&self) -> bool {
        self.losses.gaps.is_empty() && self.losses.at_hand.is_empty()
    }

    /// Whether every batch of the cursor is held or written off.
    pub fn accounts_for(&self, cursor: &LogCursor) -> bool {
        self.losses.written_off.covers(&BatchSet::of(&self.expand(cursor)).without(&self.held))
    }

    /// The write-offs whose batches are still missing, the oldest first.
    pub fn write_offs(&self) -> Vec<WriteOff> {
        let write_offs = self.losses.notes.iter().filter_map(|(&(position, ..), (kind, batches))| {
            let &Note::WrittenOff { in_table } = kind else { return None };
            let batches = batches.among(&self.losses.written_off).without(&self.held);
            Some(WriteOff { loss: batches.positions()?, batches, in_table, position })
        });
        write_offs.collect()
    }

    /// The losses that a table would have to make up for. A repair from files has made up for its own, or given that up.
    /// Nor does a batch count if an erasure that has been handed back shows that it had no rows.
    pub(crate) fn losses_of_rows(&self) -> Vec<Loss> {
        let origins = self.register.iter().filter_map(|it| it.origin.as_ref());
        let rowless = BTreeSet::from_iter(origins.filter(|it| it.has_no_rows).map(|it| it.batch));
        let may_have_had_rows = |batches: &BatchSet| {
            let is_rowless =
                |it: Span| rowless.range(it.ids()).count() as u64 == it.through.number - it.after.number;
            self.lacks_names() || !batches.spans().all(is_rowless)
        };
        let left = self.write_offs().into_iter().filter(|it| it.in_table && may_have_had_rows(&it.batches));
        left.map(|it| it.loss).chain(self.gap().filter(|_| may_have_had_rows(self.gaps()))).collect()
    }

    /// What the journals have put back since the last write-off.
    pub fn recovered(&self) -> Option<Loss> {
        let notes = self.losses.notes.values().rev();
        let since = notes.take_while(|(note, _)| !matches!(note, Note::WrittenOff { .. }));
        let put_back = since.filter(|(note, _)| *note == Note::PutBack).map(|(_, batches)| batches);
        BatchSet::from_iter(put_back.chain([&self.losses.unnoted])).positions()
    }

    /// Whether this batch was written since a repair last ended.
    pub(crate) fn follows_the_last_repair(&self, batch: BatchId) -> bool {
        let ended = self.losses.notes.iter().rfind(|(_, (note, _))| matches!(note, Note::WrittenOff { .. }));
        self.heads.get(&batch).is_some_and(|it| ended.is_none_or(|(&(at, ..), _)| it.head.position > at))
    }

    /// Whether a repair has stored rows, and has not ended.
    pub(crate) fn has_an_open_repair(&self) -> bool {
        self.repairs.values().flatten().any(|&batch| self.follows_the_last_repair(batch))
    }

    /// The lowest position that the store has ever lacked, whether or not that came back. It is `None` if there is no gap.
    pub(crate) fn first_ever_lost(&self) -> Option<u64> {
        let noted = self.losses.notes.values().filter(|(note, _)| *note != Note::Lapsed).map(|(_, it)| it);
        let firsts = noted.chain([&self.losses.unnoted]).filter_map(BatchSet::positions).map(|it| it.first);
        Some(firsts.fold(self.gap()?.first, u64::min))
    }

    /// Whether a submission that was acknowledged at this position is still in the log, though its ID has expired.
    pub fn has_outlived_its_id(&self, position: u64) -> bool {
        let mut losses = self.write_offs().into_iter().map(|it| it.loss).chain(self.gap());
        (1..=self.forgotten).contains(&position) && !losses.any(|it| (it.first..=it.last).contains(&position))
    }

    /// The highest position at which a submission's ID may have been lost before its time.
    pub(crate) fn ids_lost_through(&self) -> u64 {
        let recent = self.write_offs().into_iter().filter(|it| it.position > self.forgotten);
        let named = recent.map(|it| it.loss).chain(self.gap()).map(|loss| loss.last);
        named.chain(self.shown_lost_by_erasures()).max().unwrap_or(0)
    }

    /// An erasure that is handed back to the bank shows that its batch is lost, although no cursor may have named that yet.
    /// These are the positions at which such erasures were stored again.
    fn shown_lost_by_erasures(&self) -> impl Iterator<Item = u64> {
        let examined = [&self.held, &self.losses.absent, &self.losses.written_off];
        let unnamed = self
            .losses
            .handed_back
            .iter()
            .filter(move |(batch, _)| !examined.iter().any(|it| it.contains(**batch)));
        unnamed.map(|(_, &position)| position).filter(|&position| position > self.forgotten)
    }

    pub(crate) fn require_stored(&self, rows: &[LoggedRow]) -> Result<(), Loss> {
        let is_lost = rows.iter().any(|row| self.losses.is_absent(row.batch));
        self.losses.absent.positions().filter(|_| is_lost).map_or(Ok(()), Err)
    }

    pub(crate) fn absent(&self) -> &BatchSet {
        &self.losses.absent
    }

    /// Whether a note says that a batch in a gap was put back. That may be the only sign that a pack has returned.
    pub(crate) fn has_a_gap_that_was_put_back(&self) -> bool {
        self.losses.gaps.overlaps(&self.losses.put_back)
    }

    pub(crate) fn lapsing(&self) -> &BatchSet {
        &self.losses.lapsing
    }

    pub(crate) fn to_put_back(&self) -> &BatchSet {
        &self.losses.at_hand
    }

    /// The batches that were written off and are back in the store, with no note of that yet.
    pub(crate) fn turned_up(&self) -> BatchSet {
        self.losses.written_off.among(&self.held).without(&self.losses.absent)
    }

    pub(crate) fn unstored_erasures(&self) -> impl ExactSizeIterator<Item = &Arc<Erasure>> {
        self.losses.unstored.values()
    }

    pub(crate) fn customers_in(&self, batches: &BatchSet) -> impl Iterator<Item = charter::CustomerKey> {
        let heads = self.ids_among(batches).into_iter().map(|id| &self.heads[&id].head);
        heads.flat_map(|head| head.contents()).flat_map(Content::customers)
    }

    /// The customers of repairs whose undated rows may rank differently now that these batches are back.
    pub(crate) fn repaired_for(&self, batches: &BatchSet) -> impl Iterator<Item = charter::CustomerKey> {
        let found = batches.positions().into_iter();
        let heads = found.flat_map(|found| {
            self.heads
                .values()
                .filter(move |it| it.head.repairs_from.is_some_and(|first| first <= found.last))
        });
        heads.flat_map(|held| held.head.rows()).map(|row| row.customer)
    }

    pub(crate) fn note_once_lost(&mut self, lost: &LogCursor) {
        self.losses.once_lost = self.losses.once_lost.union(lost);
    }

    pub(crate) fn unnoted(&mut self) -> &mut BatchSet {
        &mut self.losses.unnoted
    }

    /// Notes which batches a look did not find. It forgets those that the journal cannot put back, so that it agrees
    /// with a reader that starts later. Only their erasures are kept.
    pub(crate) fn note_absent(&mut self, absent: BatchSet, journal: &BatchSet) {
        let vanished = absent.without(journal).among(&self.held);
        self.losses.at_hand = absent.among(journal);
        (self.losses.absent, self.losses.lacks_names) = (absent, self.lacks_names());
        self.losses.find_gaps();
        if vanished.is_empty() {
            return;
        }
        for id in self.ids_among(&vanished) {
            self.thin(id, |_| Keep::Nothing);
            for content in self.heads.remove(&id).iter().flat_map(|held| held.head.contents()) {
                if let Content::Erasure { erasure, .. } = content {
                    self.losses.unstored.insert(erasure.digest(), erasure.clone());
                }
            }
        }
        self.held = self.held.without(&vanished);
        self.unlisted.retain(|&batch, _| !vanished.contains(batch));
        self.submissions.retain(|_, known| !vanished.contains(known.batch));
        self.losses.notes.retain(|&(_, batch, _), _| !vanished.contains(batch));
        self.losses.blind.retain(|&(batch, _), _| !vanished.contains(batch));
        self.losses.count_notes();
    }
}
