//! What really happened: when each submission was sent and acknowledged, and every batch that was ever written.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use bytes::Bytes;
use charter::{BatchId, Digest, Life};

use super::{
    embedder::Put,
    intake::{Attempt, submission_of},
    world::{Customer, Party},
};
use crate::{
    LoggedRow,
    batch::{Content, Head, Keep},
    intent::Intent,
    pack::{Heads, decode},
    shelf,
};

pub type Outcome<T = ()> = Result<T, Broken>;

#[derive(Debug)]
pub struct Broken {
    pub invariant: &'static str,
    pub how: String,
}

pub fn need(holds: bool, invariant: &'static str, how: &str) -> Outcome {
    if holds { Ok(()) } else { Err(Broken { invariant, how: how.into() }) }
}

/// What the schedules must reach if they are to prove anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    Acknowledgement,
    AnswerChecked,
    AnswerAfterAnErasure,
    OrderExcused,
    SecondCopy,
    PutBack,
    LossReported,
    Repair,
    Version,
    ShortCursor,
    RowThinned,
}

pub const EVENTS: usize = Event::RowThinned as usize + 1;

pub type Tally = BTreeMap<Event, u64>;

#[derive(Default)]
pub struct Oracle {
    pub has_wrong_clocks: bool,
    /// No store has lost a claim, or failed to put or delete one.
    pub claims_are_sound: bool,
    pub submissions: Vec<Sent>,
    pub batches: [BTreeMap<BatchId, Written>; 2],
    pub names: [BTreeMap<String, BatchId>; 2],
    /// The submission behind each erasure's name.
    pub erasures: HashMap<Digest, usize>,
    pub given_up: BTreeSet<BatchId>,
    /// A restore and a wrong clock have together put these customers' changes out of order.
    pub misnumbered: BTreeSet<Customer>,
    /// The rows whose cells an embedder could not find.
    pub cellless: BTreeSet<(BatchId, u32)>,
    /// How many erasures each life stands for.
    pub lengths: HashMap<Life, usize>,
    pub tally: RefCell<Tally>,
}

#[derive(Default)]
pub struct Sent {
    pub party: Party,
    pub customer: Customer,
    pub erases: bool,
    /// Its row has `__deleted`.
    pub withdraws: bool,
    pub sent: u64,
    pub acked: Option<Acked>,
    /// The stored batches that have it.
    pub copies: BTreeSet<BatchId>,
    /// The claims that have had it at each position.
    pub claims: BTreeMap<u64, Claimed>,
    /// Where the batches have it that were sent on their way.
    pub positions: BTreeSet<u64>,
    /// It was numbered while a restore hid some batch.
    pub was_blind: bool,
    /// It was numbered again after it had been acknowledged.
    pub was_taken_for_new: bool,
    pub original_was_heard_of: bool,
    pub was_repaired: bool,
    pub has_expired: bool,
    /// For an erasure: the member's batches that had been served before each of its copies.
    pub served_before: Option<BTreeSet<BatchId>>,
    pub had_no_ping: bool,
    /// For an erasure: when each party first stored it.
    pub told: [Option<u64>; 2],
}

pub struct Claimed {
    pub names: BTreeSet<String>,
    /// The batches that had been stored when the first of them was made.
    stored_before: BTreeSet<BatchId>,
}

#[derive(Clone, Copy)]
pub struct Acked {
    pub at: u64,
    /// When the attempt arrived that was acknowledged.
    pub attempt: u64,
    pub position: u64,
    pub batch: BatchId,
}

pub struct Written {
    pub head: Arc<Head>,
    bytes: Bytes,
    /// What its writer had heard of.
    pub seen: BTreeSet<BatchId>,
    /// The earlier batches of which a restore had left its writer no sign at all.
    pub blind_to: BTreeSet<BatchId>,
    pub is_stored: bool,
}

impl Written {
    /// Each submission in it, with its position.
    pub fn submissions(&self) -> impl Iterator<Item = (usize, u64)> {
        let receipts = self.head.contents().filter_map(Content::receipt);
        receipts.map(|receipt| (submission_of(receipt.id.unwrap()), receipt.position))
    }
}

impl Sent {
    pub fn was_acked_before(&self, time: u64) -> bool {
        self.acked.is_some_and(|acked| acked.at < time)
    }
}

impl Oracle {
    pub fn count(&self, event: Event) {
        *self.tally.borrow_mut().entry(event).or_default() += 1;
    }

    pub fn batches_that(&self, party: Party, is_wanted: impl Fn(BatchId) -> bool) -> BTreeSet<BatchId> {
        self.batches[party].keys().copied().filter(|&batch| is_wanted(batch)).collect()
    }

    pub fn source_of(&self, party: Party, row: &LoggedRow) -> usize {
        submission_of(self.batches[party][&row.batch].head.row(row.row).unwrap().0.receipt.id.unwrap())
    }

    /// An embedder that has heard of these batches has sent a put on its way.
    pub fn written(&mut self, party: Party, (name, bytes): &Put, heard: &BTreeSet<BatchId>) -> Outcome {
        if name.starts_with(shelf::WRITER) {
            for (id, claim) in decode::<Intent>(bytes).unwrap_or_default().ids {
                let stored_before = self.batches_that(party, |it| self.batches[party][&it].is_stored);
                let claimed = self.submissions[submission_of(id)].claims.entry(claim.position);
                claimed
                    .or_insert(Claimed { names: BTreeSet::new(), stored_before })
                    .names
                    .insert(name.clone());
            }
        }
        let Ok(pack) = Heads::from_bytes(bytes) else { return Ok(()) };
        if !name.starts_with(shelf::LOG) {
            self.note_thinned(party, &pack);
            return Ok(());
        }
        let head = pack.heads[0].clone();
        if let Some(known) = self.batches[party].get(&head.id) {
            return need(known.bytes == bytes, "no name twice", name);
        }
        self.names[party].insert(name.clone(), head.id);
        let seen = heard.iter().copied().filter(|it| self.batches[party][it].head.position < head.position);
        let written = Written {
            seen: seen.collect(),
            blind_to: BTreeSet::new(),
            head: head.clone(),
            bytes: bytes.clone(),
            is_stored: false,
        };
        self.batches[party].insert(head.id, written);
        Ok(())
    }

    fn note_thinned(&mut self, party: Party, pack: &Heads) {
        for written in self.batches[party].values().filter(|it| pack.label.batches.contains(it.head.id)) {
            let left = pack.heads.iter().find(|head| head.id == written.head.id);
            for content in written.head.contents() {
                if content.rows().iter().any(|row| left.is_none_or(|it| it.has(row.offset) < Keep::All)) {
                    self.submissions[submission_of(content.receipt().unwrap().id.unwrap())].has_expired =
                        true;
                    self.count(Event::RowThinned);
                }
            }
        }
    }

    pub fn stored(&mut self, party: Party, (name, _): &Put, now: u64) {
        let Some(written) = self.names[party].get(name).and_then(|id| self.batches[party].get_mut(id)) else {
            return;
        };
        written.is_stored = true;
        let head = written.head.clone();
        for content in head.contents() {
            let submission = content.receipt().map(|receipt| submission_of(receipt.id.unwrap()));
            if let Some(submission) = submission {
                self.submissions[submission].copies.insert(head.id);
            }
            match content {
                Content::Erasure { erasure, .. } => {
                    let submission =
                        *self.erasures.entry(erasure.name).or_insert_with(|| submission.unwrap());
                    self.submissions[submission].told[party].get_or_insert(now);
                }
                Content::WrittenOff { batches, .. } => {
                    self.given_up.extend(self.batches_that(party, |batch| batches.contains(batch)));
                }
                Content::Lapsed { batches } => {
                    let has_no_submission =
                        |batch| self.batches[party][&batch].submissions().next().is_none();
                    self.given_up
                        .extend(self.batches_that(party, |it| batches.contains(it) && has_no_submission(it)));
                }
                Content::Found { .. } => self.count(Event::PutBack),
                Content::Rows(_) | Content::Blind { .. } => {}
            }
        }
    }

    /// A position exceeds all that was stored before, unless a restore has hidden that and a clock is wrong.
    pub fn numbered(
        &mut self,
        party: Party,
        (name, _): &Put,
        [visible, shown, heard]: [&BTreeSet<BatchId>; 3],
        served: &BTreeSet<BatchId>,
        has_ping: bool,
    ) -> Outcome {
        let stored =
            Vec::from_iter(self.batches[party].values().filter(|it| it.is_stored).map(|it| &it.head));
        for (submission, position) in self.batches[party][&self.names[party][name]].submissions() {
            if !self.submissions[submission].copies.is_empty() {
                self.count(Event::SecondCopy);
            }
            let it = &mut self.submissions[submission];
            it.original_was_heard_of |= !it.copies.is_disjoint(heard);
            it.was_taken_for_new |= it.acked.is_some();
            it.was_blind |= stored.iter().any(|head| !visible.contains(&head.id));
            if it.erases {
                it.served_before = Some(it.served_before.as_ref().unwrap_or(served) & served);
                it.had_no_ping |= !has_ping;
            }
            it.positions.insert(position);
            let has_one = it.positions.len() == 1 || it.erases || !self.claims_are_sound;
            need(has_one, "applied once", "a submission has two positions")?;
            // If an earlier attempt gave that position out, all that has been stored since overlaps the submission.
            let claimed = &it.claims[&position];
            let overlaps = |batch| claimed.names.len() > 1 && !claimed.stored_before.contains(&batch);
            for head in stored.iter().filter(|head| head.position >= position && !overlaps(head.id)) {
                let is_hidden = !visible.contains(&head.id) && !shown.contains(&head.id);
                need(self.has_wrong_clocks && is_hidden, "later wins", "a position fell")?;
                self.misnumbered.insert(it.customer);
            }
        }
        Ok(())
    }

    pub fn acknowledged(&mut self, attempt: Attempt, position: u64, batch: BatchId, now: u64) {
        let acked = Acked { at: now, attempt: attempt.arrived, position, batch };
        self.submissions[attempt.submission].acked.get_or_insert(acked);
        self.count(Event::Acknowledgement);
    }
}
