//! The facts that no checkpoint covers yet, and the gaps in them.
//!
//! Each entry of updates holds one [`Batch`] for each version that it changes. A batch never changes, so copies of the
//! [`Journal`] merge by union. A [`Reading`] goes through it in order, from a checkpoint on.
//!
//! A gap is a stretch of a member's log that was served, and whose facts are lost. Asked for it again, the member sends
//! only each customer's latest row, so nothing tells whether an earlier row made that a leap. Each such row is
//! therefore [doubted](Event::Doubted). A doubt is in no batch, so it ends as soon as the lost facts turn up.
//!
//! Lost facts may also turn up after a run. So a checkpoint lists the [`Hole`]s in what it has read.

use std::{cmp::Reverse, collections::BTreeMap, mem, ops::Range, sync::Arc};

use charter::{CursorSet, Digest, LogCursor, MemberId, MemberSet, Publication, Revision, RunId, Version};
use serde::{Deserialize, Serialize};

use super::{
    Boundary,
    facts::{Event, Fact, Kind, Seen},
};

#[derive(Clone, Serialize, Deserialize)]
pub struct Batch {
    pub revision: Revision,
    /// Set if it only repeats the alerts that stand in this run's checkpoint, in case that is lost.
    pub copy_of: Option<RunId>,
    /// With such a copy: that run's version. If the bank's record loses it too, this finds its seals on a disk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub publication: Option<Publication>,
    /// In such a copy: the last version that was served while that run was the latest.
    pub version: Version,
    /// The members' names, in the order by which the facts' `MemberId`s count.
    pub members: Vec<String>,
    pub logs: Vec<LogStep>,
    pub boundaries: Vec<BrokenBoundary>,
    #[serde(skip)]
    pub facts: Vec<Fact>,
}

/// How far a batch has examined one member's log.
#[derive(Clone, Serialize, Deserialize)]
pub struct LogStep {
    pub member: String,
    /// How much of the log had been served before this batch.
    pub floor: CursorSet,
    pub until: LogCursor,
    /// With this batch the version has been sent all that was served before, so any gap's customers are all known.
    pub has_caught_up: bool,
}

/// Where a member's usual embeddings ended when one of its updates lay beyond that. Later tables may make such rows the
/// norm, so the alert is held to this boundary and not to theirs.
#[derive(Clone, Serialize, Deserialize)]
pub struct BrokenBoundary {
    pub member: String,
    pub number: u16,
    /// The tag of the towers whose embeddings it bounds. It says nothing of other towers'.
    pub towers: u16,
    pub boundary: Boundary,
    /// How many runs it has been kept for.
    pub runs: u16,
}

/// Which facts a checkpoint has taken in.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Coverage {
    pub run: RunId,
    /// The last revision whose batches it has taken in. `None` if it has taken in no batch.
    pub through: Option<Revision>,
    /// The revisions up to that one of which it has had no batch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub holes: Vec<Hole>,
    /// How much of each member's log has been examined, by the member's name.
    pub examined: BTreeMap<String, LogCursor>,
    pub boundaries: Vec<BrokenBoundary>,
    /// If the run has voided a table: its member, and the version that was served meanwhile. That version went on
    /// judging the member's rows by the voided peaks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub voided_under: Option<(String, Version)>,
}

/// Revisions that had no facts, or whose facts were lost.
#[derive(Clone, Serialize, Deserialize)]
pub struct Hole {
    revisions: Range<u64>,
    /// How many runs it has been kept for.
    runs: u16,
}

/// A checkpoint keeps only the longest holes. Revisions leap after a restore, and an entry with no facts leaves a short one.
const MOST_HOLES: usize = 64;

impl Coverage {
    /// Whether a batch of this revision would lie in one of the holes.
    pub fn has_missed(&self, revision: Revision) -> bool {
        self.holes.iter().any(|it| it.revisions.contains(&revision.0))
    }

    /// Makes holes of the revisions up to `last` that are neither covered nor among those that have been `read`, in order.
    fn note_holes(&mut self, last: Revision, read: &[u64]) {
        let since = self.through.map(|it| Hole { revisions: it.0 + 1..last.0.saturating_add(1), runs: 0 });
        for Hole { revisions: Range { mut start, end }, runs } in
            mem::take(&mut self.holes).into_iter().chain(since)
        {
            let within = read[read.partition_point(|&it| it < start)..].iter().take_while(|&&it| it < end);
            for &next in within.chain([&end]) {
                self.holes.extend((start < next).then_some(Hole { revisions: start..next, runs }));
                start = next.saturating_add(1);
            }
        }
        self.holes.sort_by_key(|it| Reverse((it.revisions.end - it.revisions.start, it.revisions.start)));
        self.holes.truncate(MOST_HOLES);
    }

    pub fn advance(&mut self, member: &str, cursor: &LogCursor) {
        let own = self.examined.entry(member.to_owned()).or_default();
        *own = own.union(cursor);
    }

    /// Whether all that a member's `floor` says was served has been examined. A floor that has no signatures is from a
    /// release that kept no record to compare it with, so it passes.
    pub fn covers(&self, member: &str, floor: &CursorSet) -> bool {
        floor.is_covered_by(self.examined.get(member).unwrap_or(&LogCursor::EMPTY))
            || floor.iter().all(|it| it.signer().is_none())
    }

    /// Whether a table that contains the member's log up to position `table` hides updates that were served and never
    /// examined. Its version is sent only later updates, so nothing tells whose the hidden ones were.
    pub fn falls_short_of(&self, member: &str, floor: &CursorSet, table: u64) -> bool {
        table > self.examined.get(member).map_or(0, LogCursor::position) && !self.covers(member, floor)
    }

    /// The boundaries that this member's embeddings can be held to, under these towers.
    pub fn boundaries_of(&self, member: &str, towers: u16) -> Vec<(u16, Boundary)> {
        let own = self.boundaries.iter().filter(|it| it.member == member && it.towers == towers);
        own.map(|it| (it.number, it.boundary.clone())).collect()
    }

    /// The coverage of the checkpoint that `run` makes. Boundaries and holes that are older than `lifetime` runs are dropped.
    #[must_use]
    pub fn for_run(mut self, run: RunId, through: Revision, lifetime: u16) -> Self {
        self.boundaries.iter_mut().for_each(|it| it.runs = it.runs.saturating_add(1));
        self.boundaries.retain(|it| it.runs <= lifetime);
        self.holes.iter_mut().for_each(|it| it.runs = it.runs.saturating_add(1));
        self.holes.retain(|it| it.runs <= lifetime);
        Self { run, through: Some(through), voided_under: None, ..self }
    }
}

/// A batch's place in the journal. The digest tells apart two that a restore has given the same revision.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchId {
    pub revision: Revision,
    pub copy_of: Option<RunId>,
    pub version: Version,
    pub digest: Digest,
}

impl Batch {
    /// The batch's ID, given the `digest` of its stored form.
    pub fn id(&self, digest: Digest) -> BatchId {
        BatchId { revision: self.revision, copy_of: self.copy_of, version: self.version, digest }
    }
}

#[derive(Clone, Default)]
pub struct Journal {
    batches: BTreeMap<BatchId, Arc<Batch>>,
    /// The batches that arrived after one that sorts later, in the order of their arrival.
    late: Vec<BatchId>,
}

impl Journal {
    /// Adds a batch, and returns whether it is new. Of the copies of checkpoints only the latest is kept, since
    /// an older run's has alerts that have since ended.
    pub fn insert(&mut self, id: BatchId, batch: Arc<Batch>) -> bool {
        if id.copy_of.is_some() {
            if self.batches.keys().any(|it| (it.copy_of, it.version) >= (id.copy_of, id.version)) {
                return false;
            }
            self.batches.retain(|it, _| it.copy_of.is_none());
        }
        let is_late = self.batches.last_key_value().is_some_and(|(last, _)| id < *last);
        let is_new = self.batches.insert(id, batch).is_none();
        self.late.extend((is_new && is_late).then_some(id));
        is_new
    }

    /// The latest copy of a checkpoint.
    pub fn copy(&self) -> Option<&Batch> {
        self.batches.values().find(|it| it.copy_of.is_some()).map(|it| &**it)
    }

    pub fn get(&self, id: &BatchId) -> Option<&Batch> {
        self.batches.get(id).map(|it| &**it)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&BatchId, &Arc<Batch>)> {
        self.batches.iter()
    }

    /// Whether it has the facts with which a member caught up in a version, and so those of the seals that were then served.
    pub fn has_caught_up(&self, version: Version, member: &str) -> bool {
        let own = self.batches.values().filter(|it| it.version == version && it.copy_of.is_none());
        own.flat_map(|it| &it.logs).any(|it| it.has_caught_up && it.member == member)
    }

    /// Drops the batches before this revision, but for those that a checkpoint `has_missed`.
    pub fn forget_before(&mut self, revision: Revision, has_missed: impl Fn(Revision) -> bool) {
        self.batches
            .retain(|id, _| id.revision >= revision || id.copy_of.is_some() || has_missed(id.revision));
    }
}

/// One pass through the journal, from a checkpoint on.
#[derive(Clone)]
pub struct Reading {
    /// The facts come out with their members' places in this list.
    members: Vec<String>,
    /// The checkpoint's coverage, advanced by the batches that have been read since.
    pub coverage: Coverage,
    last: Option<BatchId>,
    late: usize,
    /// The members in whose facts it has met a gap.
    gaps: MemberSet,
}

impl Reading {
    pub fn new(coverage: Coverage, members: Vec<String>, journal: &Journal) -> Self {
        Self { members, coverage, last: None, late: journal.late.len(), gaps: MemberSet::EMPTY }
    }

    fn wants(&self, id: &BatchId) -> bool {
        id.copy_of.map_or(Some(id.revision) > self.coverage.through, |run| run > self.coverage.run)
            || self.is_belated(id)
    }

    fn is_belated(&self, id: &BatchId) -> bool {
        id.copy_of.is_none() && self.coverage.has_missed(id.revision)
    }

    /// Whether a batch has turned up that belongs before some that have been read. The reading must then begin again.
    pub(super) fn has_missed_some(&mut self, journal: &Journal) -> bool {
        let late = &journal.late[std::mem::replace(&mut self.late, journal.late.len())..];
        late.iter().any(|id| Some(*id) <= self.last && self.wants(id))
    }

    pub fn unread(&self, journal: &Journal) -> Vec<(BatchId, Arc<Batch>)> {
        let from = self.last.unwrap_or_default();
        let later = journal.batches.range(from..).filter(|(id, _)| Some(**id) > self.last && self.wants(id));
        later.map(|(&id, batch)| (id, batch.clone())).collect()
    }

    /// The batch's facts, each followed by any doubt that it calls for.
    pub fn read<'a>(&mut self, id: BatchId, batch: &'a Batch) -> impl Iterator<Item = Fact> + use<'a> {
        self.last = self.last.max(Some(id));
        let place =
            |name: &String| self.members.iter().position(|it| it == name).map(|at| MemberId(at as u8));
        let (places, mut gaps) = (Vec::from_iter(batch.members.iter().map(place)), MemberSet::EMPTY);
        let is_belated = self.is_belated(&id);
        for LogStep { member, floor, until, has_caught_up } in batch.logs.iter().filter(|_| !is_belated) {
            let has_a_gap = !self.coverage.covers(member, floor);
            gaps = place(member).filter(|_| has_a_gap).into_iter().fold(gaps, MemberSet::with);
            if !has_a_gap || *has_caught_up {
                self.coverage.advance(member, until);
            }
        }
        self.gaps = gaps.iter().fold(self.gaps, MemberSet::with);
        for broken in batch.boundaries.iter().filter(|_| !is_belated) {
            self.coverage.boundaries.retain(|it| (&it.member, it.number) != (&broken.member, broken.number));
            self.coverage.boundaries.push(broken.clone());
        }
        let voided = self.coverage.voided_under.as_ref().filter(|it| batch.version <= it.1);
        let voided = voided.and_then(|it| place(&it.0));
        let reseated = move |fact: &Fact| {
            let member = (*places.get(fact.member.index())?)?;
            let event = match fact.event {
                Event::Seen(Seen { view, has_record: true, is_old: false, .. }) if is_belated => {
                    Event::Recalled { peak: view }
                }
                _ if is_belated => return None,
                Event::Raised { kind: Kind::Replay, view, threshold, .. } if voided == Some(member) => {
                    Event::Suspected { view, threshold }
                }
                event => event,
            };
            Some(Fact { member, event, ..*fact })
        };
        batch.facts.iter().filter_map(reseated).flat_map(move |fact| {
            let may_hide = matches!(
                fact.event,
                Event::Seen(Seen { is_catching_up: true, .. }) | Event::Withheld { is_catching_up: true }
            );
            let doubt =
                (may_hide && gaps.contains(fact.member)).then_some(Fact { event: Event::Doubted, ..fact });
            [Some(fact), doubt].into_iter().flatten()
        })
    }

    /// Reads every fact up to this revision. They come sorted by customer, and each customer's in the journal's order.
    pub fn through(&mut self, journal: &Journal, revision: Revision) -> Vec<Fact> {
        self.chosen_through(journal, revision, |_, fact| Some(fact))
    }

    fn chosen_through(
        &mut self,
        journal: &Journal,
        revision: Revision,
        choose: impl Fn(&Batch, Fact) -> Option<Fact>,
    ) -> Vec<Fact> {
        let (mut facts, mut read) = (Vec::new(), Vec::new());
        for (id, batch) in self.unread(journal).iter().filter(|it| it.0.revision <= revision) {
            facts.extend(self.read(*id, batch).filter_map(|fact| choose(batch, fact)));
            read.extend(id.copy_of.is_none().then_some(id.revision.0));
        }
        self.coverage.note_holes(revision, &read);
        rayon::slice::ParallelSliceMut::par_sort_by_key(&mut facts[..], |it| it.customer.stable);
        facts
    }

    /// The rows of one member that have been served up to this revision, as [`Self::through`] gives them, but for those
    /// from the tables of the `voided` versions. `None` if some updates that its `floor` says were served are lost.
    pub fn rows_through(
        mut self,
        journal: &Journal,
        revision: Revision,
        (member, floor): (MemberId, &CursorSet),
        voided: &[Version],
    ) -> Option<Vec<Fact>> {
        // The copy of a later checkpoint has none of the rows that it accounts for, so it would hide their loss.
        self.coverage.run = RunId(u64::MAX);
        let facts = self.chosen_through(journal, revision, |batch, fact| match fact.event {
            _ if fact.member != member => None,
            Event::Seen(seen)
                if seen.is_update && !seen.is_from_table || !voided.contains(&batch.version) =>
            {
                // These are laid over the seals of later runs, whose peaks must not drift with an earlier row.
                Some(Fact { event: Event::Seen(Seen { drift: 0, ..seen }), ..fact })
            }
            Event::Recalled { .. } => Some(fact),
            _ => None,
        });
        // The floor may be from after that revision.
        self.through(journal, Revision(u64::MAX));
        (!self.gaps.contains(member) && self.coverage.covers(&self.members[member.index()], floor))
            .then_some(facts)
    }
}
