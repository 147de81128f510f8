//! Which row is served: a pure function of the log's batches, the register of erasures, and a version's table.
//!
//! Embedders, runs and `reasons` all call it. It reads no file and no clock, and it does not matter in which order the
//! batches arrived, so a restore cannot change an answer once the same batches are back.
//!
//! Each row records which erasures its embedder knew of, and the first line that fits judges it:
//!
//! | the row | is | and so |
//! |---|---|---|
//! | was taken by an embedder that knew of the erasure | good | it counts, or waits for its customer |
//! | lies above the erasure's [`after`](ErasureBounds::after), which only a repair or a release before 6.0.0 gives one | good | likewise |
//! | had been served when the erasure was made, or is the bank's and was numbered before it | ended | the member has no record |
//! | crossed the erasure, so that nobody can tell which came first | withheld | the member is missing, or at the bank the customer is unknown |
//!
//! With several erasures, a row is good if one of the first two lines fits for each that no other has
//! [replaced](Erasure::replaces). An ended row still outranks a table that lacks it, since that table has the row which it replaced.
//!
//! A row is also withheld if a restore hid it and a lower one from each other, since only clocks have ordered those.
//! So is one that was taken after a restore with no word of the loss, while that lasts, since it may be a lost one's retry.

use std::{ops::RangeInclusive, sync::Arc};

use charter::{
    BatchId, CustomerKey, Digest, Erasure, ErasureBounds, Life, LogCursor, Register, StreamId, StreamMark,
};
use serde::{Deserialize, Serialize};

/// One of a customer's rows in the log, without its cells.
pub trait Logged {
    fn position(&self) -> u64;
    fn batch(&self) -> BatchId;
    /// The customer's life, as the embedder that took the row knew it.
    fn life(&self) -> Life;
    /// Whether both come from one submission, as when a retry could not see its first attempt. A row is its own copy.
    fn is_copy_of(&self, other: &Self) -> bool;
    /// A repair has handed it in, in place of a batch that was lost.
    fn is_repaired(&self) -> bool;
    /// If a repair handed the row in without its first position, the lowest that can have been. `position` is the
    /// highest.
    fn undated_from(&self) -> Option<u64>;
    /// A repair has chosen its position to order it among rows and tables. That places it on neither side of an erasure.
    fn is_estimated(&self) -> bool;
    /// Whether both came in the same bytes, under whatever IDs.
    fn has_body_of(&self, other: &Self) -> bool;
    /// Whether one row may be from the other's file, saved again in another form.
    fn may_have_rows_of(&self, other: &Self) -> bool {
        self.has_body_of(other)
    }
    /// It says that the member has no record.
    fn is_withdrawal(&self) -> bool;
}

/// What the rule must know of the batches. It asks only about a customer who has several rows.
pub trait Batches {
    /// Whether the writer of `batch` had seen `other`. No batch has seen itself.
    fn has_seen(&self, batch: BatchId, other: BatchId) -> bool;
    /// Whether a restore hid each of these from the other's writer. Two commits that merely overlapped were not parted.
    fn were_parted(&self, one: BatchId, other: BatchId) -> bool;
    /// Whether the batch was written after a restore, with no sign of another that is still lost.
    fn was_blind_to_a_loss(&self, batch: BatchId) -> bool;
    /// Whether a note says that a journal has put this batch back.
    fn was_put_back(&self, batch: BatchId) -> bool;
    /// Whether a note says that this batch was still lost when `other` was written.
    fn was_lost_at(&self, batch: BatchId, other: BatchId) -> bool;
    /// From the lowest to the highest position that is still missing of this loss, unless all of it has come back.
    fn still_lost(&self, loss: RangeInclusive<u64>) -> Option<RangeInclusive<u64>>;
}

/// The submissions that a table was exported after.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contains {
    /// The table contains every submission with a copy at or below this position, by the word of its owner.
    pub stated: u64,
    /// It also contains those with a copy in these batches, which a run has compared with a table. The cursor is exact.
    pub compared: LogCursor,
}

impl Contains {
    pub const NOTHING: Self = Self { stated: 0, compared: LogCursor::EMPTY };

    pub fn up_to(stated: u64) -> Self {
        Self { stated, ..Self::NOTHING }
    }

    /// What the table's owner has vouched for. The log lets go of no row for less, since a table that states nothing
    /// must be compared with it.
    #[must_use]
    pub fn by_statement(&self) -> Self {
        Self::up_to(self.stated)
    }

    pub fn has(&self, batch: BatchId, position: u64) -> bool {
        position <= self.stated || self.compared.contains(batch)
    }

    pub fn includes(&self, other: &Self) -> bool {
        self.stated >= other.stated && other.compared.marks().all(|mark| self.reaches(mark))
    }

    fn reaches(&self, (stream, mark): (StreamId, StreamMark)) -> bool {
        self.has(BatchId { stream, number: mark.number }, mark.position)
    }

    /// A new submission must be numbered above this.
    pub fn highest_position(&self) -> u64 {
        self.stated.max(self.compared.position())
    }
}

/// What a version holds of its table for one customer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// The table speaks for them: they were never erased, or the bank's table contains their return. They are sealed or kept.
    Speaks,
    /// They stood erased, and the run kept the table's row, or its absence, under their present life.
    Kept,
    Nothing,
}

/// What a customer's erasures make of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Good,
    Ended,
    /// It crossed an erasure, or has met a row that was lost, and nobody can tell which came first.
    Withheld,
}

/// Where an undated row stands against the last of its customer's rows that has come back from the same loss.
#[derive(PartialEq)]
enum Standing {
    Newer,
    NoNewer,
    Unknown,
}

/// What a member gives for a customer.
#[derive(Debug, PartialEq, Eq)]
pub enum Value<'a, R> {
    Row(&'a R),
    /// What the table says, which may be that it has no row.
    Table,
    /// At the bank, this is an unknown customer.
    NoRecord,
    /// The member is missing for them. At the bank, it adds nobody unless it [must](History::adds_in_either_order).
    Withheld,
}

/// All that one member's log and register say of one customer.
pub struct History<'a, R> {
    /// By position, and then by stream.
    rows: Vec<&'a R>,
    batches: &'a (dyn Batches + Sync),
    life: Life,
    /// Each erasure's name and bounds. Those that a row can follow by its position come last, sorted by that.
    erasures: Vec<(Digest, ErasureBounds)>,
    records: Vec<Arc<Erasure>>,
}

impl<'a, R: Logged> History<'a, R> {
    /// Gathers a customer's history. The rows may come in any order.
    pub fn new(
        customer: &CustomerKey,
        rows: impl IntoIterator<Item = &'a R>,
        batches: &'a (dyn Batches + Sync),
        register: &Register,
        member: &str,
    ) -> Self {
        let mut rows = Vec::from_iter(rows);
        rows.sort_by_key(|row| (row.position(), row.batch()));
        let mut erasures = Vec::from_iter(register.bounds_by_name(customer, member));
        erasures.sort_by_key(|(_, bounds)| bounds.after);
        Self {
            rows,
            batches,
            life: register.life(customer),
            erasures,
            records: register.of(customer).to_vec(),
        }
    }

    pub fn life(&self) -> Life {
        self.life
    }

    pub fn value(&self, table: &Contains, hold: Hold) -> Value<'a, R> {
        let Some(row) = self.winner(table) else {
            return if hold == Hold::Speaks { Value::Table } else { Value::NoRecord };
        };
        match (self.is_in(table, row), self.judge(row), hold) {
            (false, Verdict::Good, _) if row.is_withdrawal() => Value::NoRecord,
            (false, Verdict::Good, _) => Value::Row(row),
            // No run compares its table with an ended row, so only the table's owner can say that it is no older.
            (true, Verdict::Ended, Hold::Speaks) if !self.is_in(&table.by_statement(), row) => {
                Value::Withheld
            }
            (true, _, Hold::Speaks) | (true, Verdict::Good, Hold::Kept) => Value::Table,
            (_, Verdict::Ended, _) => Value::NoRecord,
            // Either the row is in doubt, or the table may have a newer one that the run did not keep.
            _ => Value::Withheld,
        }
    }

    /// The row that counts: the last, skipping repeats of a submission that had taken effect, and overtaken repairs.
    pub fn winner(&self, table: &Contains) -> Option<&'a R> {
        let counts = |&at: &usize| {
            !self.is_spent_repeat(at, table) && self.standing(self.rows[at]) != Standing::NoNewer
        };
        (0..self.rows.len()).rfind(counts).map(|at| self.rows[at])
    }

    /// Judges a row by the table at the top of this module. Every copy of one submission gets the same verdict.
    pub fn judge(&self, row: &R) -> Verdict {
        let is_ended =
            |copy: &R| !copy.is_estimated() && self.erasures.iter().any(|(_, it)| copy.position() <= it.ends);
        if self.follows_the_erasures(row) {
            let is_in_doubt =
                self.standing(row) == Standing::Unknown || self.is_unordered(row) || self.may_be_a_retry(row);
            if is_in_doubt { Verdict::Withheld } else { Verdict::Good }
        } else if self.copies(row).any(is_ended) {
            Verdict::Ended
        } else {
            Verdict::Withheld
        }
    }

    /// Whether the row may repeat a lost submission, whose ID its embedder could not know and had no reason to doubt.
    fn may_be_a_retry(&self, row: &R) -> bool {
        self.copies(row).all(|copy| !copy.is_repaired() && self.batches.was_blind_to_a_loss(copy.batch()))
    }

    /// Whether every copy either knew of each erasure, or was numbered after it.
    fn follows_the_erasures(&self, row: &R) -> bool {
        let follows = |erasure: &ErasureBounds| {
            let is_after = |copy: &R| erasure.after.is_some_and(|after| copy.position() > after);
            self.copies(row)
                .all(|copy| copy.undated_from().is_none() && !copy.is_estimated() && is_after(copy))
        };
        let is_replaced = |name: &Digest| {
            let mut copies = self.records.iter().filter(|it| it.name == *name);
            copies.all(|copy| self.records.iter().any(|later| later.replaces(copy)))
        };
        let (mut known, mut followed, mut replaced) = (Vec::new(), Vec::new(), Vec::new());
        for (name, bounds) in &self.erasures {
            match (is_replaced(name), follows(bounds)) {
                (true, _) => replaced.push((bounds.ends, *name)),
                (false, true) => followed.push(*name),
                (false, false) => known.push(*name),
            }
        }
        replaced.sort_unstable();
        // A life is only a digest, so to tell which erasures a row knew of, try each life that its embedder may have
        // had.
        let life_with = |followed: &[Digest], replaced: &[(u64, Digest)]| {
            let names = known.iter().chain(followed).chain(replaced.iter().map(|(_, name)| name));
            Life::after(self.records.iter().filter(|it| names.clone().any(|name| *name == it.name)))
        };
        let knew = |copy: &R| {
            copy.life() == self.life
                || (0..followed.len()).any(|also| {
                    (0..=replaced.len())
                        .any(|more| copy.life() == life_with(&followed[..also], &replaced[..more]))
                })
        };
        known.is_empty() && !followed.is_empty() || self.copies(row).all(knew)
    }

    /// Whether the table contains this row's submission, by any of its copies.
    pub fn is_in(&self, table: &Contains, row: &R) -> bool {
        // Nothing says from which batch a repaired row came, so it goes by its position.
        let was_compared = |copy: &R| copy.is_repaired() && copy.position() <= table.highest_position();
        self.copies(row).any(|copy| table.has(copy.batch(), copy.position()) || was_compared(copy))
    }

    pub fn has_a_good_row(&self) -> bool {
        self.rows.iter().rev().any(|row| self.judge(row) == Verdict::Good)
    }

    /// Whether a run must keep its table's row for this customer, if they are not sealed. An erased customer's row is
    /// kept only if an update shows it to be from their present life, and at the bank only a return shows that.
    pub fn needs_its_row_in(&self, table: &Contains, is_banks: bool) -> bool {
        if self.life.is_empty() {
            self.has_a_good_row()
        } else if is_banks {
            self.has_returned_in(table)
        } else {
            self.rows.iter().any(|row| self.is_in(table, row) && self.judge(row) == Verdict::Good)
        }
    }

    /// At the bank: whether the table contains a row that has added the customer in their present life.
    pub fn has_returned_in(&self, table: &Contains) -> bool {
        self.rows
            .iter()
            .any(|row| !row.is_withdrawal() && self.is_in(table, row) && self.judge(row) == Verdict::Good)
    }

    /// Whether the customer has both an undated repair, and a row that has come back from the loss which that repaired.
    pub fn has_a_contested_repair(&self) -> bool {
        self.rows.iter().any(|row| self.rivals(row).next().is_some())
    }

    /// Whether nothing but a clock puts this row after another that says something else.
    pub fn is_unordered(&self, row: &R) -> bool {
        self.is_parted_from(row, |_| true)
    }

    fn is_parted_from(&self, row: &R, is_meant: impl Fn(&R) -> bool) -> bool {
        let were_parted = |one: &R, other: &R| self.batches.were_parted(one.batch(), other.batch());
        let is_rival = |other: &&R| {
            were_parted(row, other)
                && is_meant(other)
                && !other.is_repaired()
                && !other.has_body_of(row)
                && self.copies(row).all(|own| self.copies(other).all(|theirs| were_parted(own, theirs)))
                && self.follows_the_erasures(other)
        };
        let mut lower = self.rows.iter().take_while(|it| it.position() <= row.position());
        self.rows.len() > 1 && !row.is_repaired() && lower.any(is_rival)
    }

    /// At the bank: whether this row is withheld only because it [is unordered](Self::is_unordered), and its customer is
    /// known in either order.
    pub fn adds_in_either_order(&self, row: &R) -> bool {
        self.is_unordered(row)
            && self.follows_the_erasures(row)
            && !self.may_be_a_retry(row)
            && !row.is_withdrawal()
            && !self.is_parted_from(row, R::is_withdrawal)
    }

    /// The rows that have come back from the loss for which this one was handed in undated.
    fn rivals(&self, row: &R) -> impl Iterator<Item = &'a R> {
        let loss = row.undated_from().map(|first| first..=row.position());
        loss.into_iter().flat_map(|loss| {
            self.rows
                .iter()
                .copied()
                .filter(move |it| it.undated_from().is_none() && loss.contains(&it.position()))
        })
    }

    /// Ranks an undated row against those that have come back. It either repeats one of them, or is from the part of
    /// the loss that is still missing.
    fn standing(&self, row: &R) -> Standing {
        let Some((first, last)) = row.undated_from().zip(self.rivals(row).last()) else {
            return Standing::Newer;
        };
        // The operator's word `newer` says nothing of a row that was lost when it was given.
        let is_vouched_for = || {
            row.is_estimated()
                && !self.rivals(row).any(|it| self.batches.was_lost_at(it.batch(), row.batch()))
        };
        match self.batches.still_lost(first..=row.position()).filter(|lost| *lost.end() > last.position()) {
            Some(_) if is_vouched_for() => Standing::Newer,
            Some(lost) if !last.has_body_of(row) => {
                let is_its_file =
                    |it: &R| it.has_body_of(row) || it.may_have_rows_of(row) && !last.may_have_rows_of(row);
                let may_be_older = *lost.start() < last.position() || self.rivals(row).any(is_its_file);
                if may_be_older { Standing::Unknown } else { Standing::Newer }
            }
            _ => Standing::NoNewer,
        }
    }

    /// Every copy of a row. The row itself comes first as well, since it settles most questions without a search.
    fn copies<'b>(&'b self, row: &'b R) -> impl Iterator<Item = &'b R> {
        std::iter::once(row).chain(self.rows.iter().copied().filter(move |other| other.is_copy_of(row)))
    }

    fn is_spent_repeat(&self, at: usize, table: &Contains) -> bool {
        let row = self.rows[at];
        let had_taken_effect = |earlier: usize| {
            let batch = self.rows[earlier].batch();
            let saw_it = |other: &&R| !other.is_copy_of(row) && self.batches.has_seen(other.batch(), batch);
            self.rows[earlier + 1..at].iter().any(saw_it)
                || self.batches.was_put_back(batch)
                || self.is_in(table, row)
                || self.judge(row) != Verdict::Good
        };
        (0..at).filter(|&earlier| self.rows[earlier].is_copy_of(row)).any(had_taken_effect)
    }
}

#[cfg(test)]
mod tests {
    use charter::Secret;

    use super::*;

    #[derive(Debug, PartialEq)]
    struct Sent {
        submission: char,
        position: u64,
        life: Life,
        is_undated: bool,
        is_estimated: bool,
    }

    fn sent(submission: char, position: u64) -> Sent {
        Sent { submission, position, life: Life::EMPTY, is_undated: false, is_estimated: false }
    }

    thread_local! {
        static COMPARISONS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
    }

    impl Logged for Sent {
        fn position(&self) -> u64 {
            self.position
        }
        fn batch(&self) -> BatchId {
            BatchId { stream: StreamId::CONVERTED, number: self.position }
        }
        fn life(&self) -> Life {
            self.life
        }
        fn is_copy_of(&self, other: &Self) -> bool {
            COMPARISONS.set(COMPARISONS.get() + 1);
            self.submission == other.submission
        }
        fn is_repaired(&self) -> bool {
            self.is_undated
        }
        fn undated_from(&self) -> Option<u64> {
            self.is_undated.then_some(100)
        }
        fn is_estimated(&self) -> bool {
            self.is_estimated
        }
        fn has_body_of(&self, other: &Self) -> bool {
            self.submission.eq_ignore_ascii_case(&other.submission)
        }
        fn is_withdrawal(&self) -> bool {
            self.submission == 'W'
        }
    }

    /// Batches go by their positions.
    #[derive(Default)]
    struct Payroll {
        saw: Vec<(u64, u64)>,
        put_back: Vec<u64>,
        lost: Option<RangeInclusive<u64>>,
        register: Register,
    }

    impl Batches for Payroll {
        fn has_seen(&self, batch: BatchId, other: BatchId) -> bool {
            self.saw.contains(&(batch.number, other.number))
        }
        fn were_parted(&self, _: BatchId, _: BatchId) -> bool {
            false
        }
        fn was_blind_to_a_loss(&self, _: BatchId) -> bool {
            false
        }
        fn was_put_back(&self, batch: BatchId) -> bool {
            self.put_back.contains(&batch.number)
        }
        fn was_lost_at(&self, batch: BatchId, _: BatchId) -> bool {
            self.was_put_back(batch)
        }
        fn still_lost(&self, _: RangeInclusive<u64>) -> Option<RangeInclusive<u64>> {
            self.lost.clone()
        }
    }

    const ANN: CustomerKey = CustomerKey([1; 32]);

    impl Payroll {
        fn erase(&mut self, ends: u64, after: Option<u64>) -> Life {
            let bounds = [("payroll".into(), ErasureBounds { ends, after })].into();
            self.register.insert(Erasure::sign(
                Digest::of_json(&ends),
                vec![ANN],
                bounds,
                &Secret::new([0; 32]),
            ));
            self.register.life(&ANN)
        }

        fn gives(&self, rows: &[Sent], stated: u64, hold: Hold) -> String {
            match History::new(&ANN, rows, self, &self.register, "payroll")
                .value(&Contains::up_to(stated), hold)
            {
                Value::Row(row) => row.submission.into(),
                other => format!("{other:?}"),
            }
        }
    }

    #[test]
    fn a_repeat_wins_only_if_its_submission_had_not_taken_effect() {
        let rows = [sent('A', 200), sent('B', 150), sent('A', 100)];
        assert_eq!(Payroll::default().gives(&rows, 0, Hold::Speaks), "A");
        assert_eq!(Payroll::default().gives(&rows, 100, Hold::Speaks), "B");
        let seen = Payroll { saw: vec![(150, 100)], ..Payroll::default() };
        let put_back = Payroll { put_back: vec![100], ..Payroll::default() };
        assert_eq!([seen, put_back].map(|it| it.gives(&rows, 0, Hold::Speaks)), ["B", "B"]);
    }

    #[test]
    fn an_erasure_ends_earlier_rows_and_withholds_those_that_crossed_it() {
        let mut payroll = Payroll::default();
        let life = payroll.erase(100, Some(500));
        let gives = |row| payroll.gives(&[row], 0, Hold::Nothing);
        assert_eq!(
            [100, 101, 500, 501].map(|at| gives(sent('A', at))),
            ["NoRecord", "Withheld", "Withheld", "A"]
        );
        assert_eq!(gives(Sent { life, ..sent('A', 90) }), "A", "it knew of the erasure");
        assert_eq!(gives(Sent { is_undated: true, ..sent('A', 900) }), "Withheld");
        let retried = [sent('A', 90), Sent { life, ..sent('A', 900) }];
        assert_eq!(payroll.gives(&retried, 0, Hold::Nothing), "NoRecord");
        payroll.erase(600, None);
        assert_eq!(payroll.gives(&[Sent { life, ..sent('A', 900) }], 0, Hold::Nothing), "Withheld");
    }

    #[test]
    fn an_ended_row_is_judged_without_reading_its_customers_other_rows() {
        let mut payroll = Payroll::default();
        payroll.erase(1000, Some(1000));
        let rows = Vec::from_iter(('A'..).zip(1..=1000).map(|(name, position)| sent(name, position)));
        let history = History::new(&ANN, &rows, &payroll, &payroll.register, "payroll");
        COMPARISONS.set(0);
        assert!(rows.iter().all(|row| history.judge(row) == Verdict::Ended));
        assert_eq!(COMPARISONS.get(), 0);
    }

    #[test]
    fn an_estimated_position_is_on_neither_side_of_an_erasure() {
        let mut payroll = Payroll::default();
        let life = payroll.erase(100, Some(500));
        let gives =
            |life, at| payroll.gives(&[Sent { life, is_estimated: true, ..sent('A', at) }], 0, Hold::Nothing);
        assert_eq!([90, 900].map(|at| gives(Life::EMPTY, at)), ["Withheld"; 2]);
        assert_eq!([90, 900].map(|at| gives(life, at)), ["A"; 2]);
    }

    /// U144.
    #[test]
    fn a_row_may_know_of_one_erasure_and_follow_another() {
        let mut payroll = Payroll::default();
        let lives = [Life::EMPTY, payroll.erase(100, None), payroll.erase(200, Some(200))];
        payroll.erase(300, Some(400));
        let gives = |at| lives.map(|life| payroll.gives(&[Sent { life, ..sent('A', at) }], 0, Hold::Nothing));
        assert_eq!(gives(401), ["Withheld", "A", "A"]);
        assert_eq!(gives(400), ["Withheld"; 3]);
        assert_eq!(gives(300), ["NoRecord"; 3]);
    }

    /// The loss is from 100 to 900. A small letter is a repair's copy of the file with that capital.
    #[test]
    fn an_undated_repair_outranks_a_lost_row_only_if_it_must_be_newer() {
        let gives = |file, lost| {
            let rows =
                [sent('O', 50), sent('A', 200), sent('B', 300), Sent { is_undated: true, ..sent(file, 900) }];
            Payroll { lost, ..Payroll::default() }.gives(&rows, 0, Hold::Speaks)
        };
        let each = |lost: Option<RangeInclusive<u64>>| ['a', 'b', 'c'].map(|file| gives(file, lost.clone()));
        assert_eq!(each(None), ["B"; 3]);
        assert_eq!(each(Some(100..=150)), ["B"; 3]);
        assert_eq!(each(Some(301..=900)), ["Withheld", "B", "c"]);
        assert_eq!(each(Some(100..=900)), ["Withheld", "B", "Withheld"]);
    }

    /// U105 and U121.
    #[test]
    fn an_erasure_still_counts_once_its_customer_is_sealed_again() {
        let mut payroll = Payroll::default();
        payroll.erase(100, None);
        assert_eq!(payroll.gives(&[], 0, Hold::Speaks), "Table");
        for ended in ['A', 'W'] {
            let gives = |stated| payroll.gives(&[sent(ended, 90)], stated, Hold::Speaks);
            assert_eq!([89, 90].map(gives), ["NoRecord", "Table"], "the table has an older row");
        }
        let (rows, mark) = ([sent('A', 90)], (StreamId::CONVERTED, StreamMark::whole(90, 90)));
        let history = History::new(&ANN, &rows, &payroll, &payroll.register, "payroll");
        let compared = Contains { stated: 0, compared: LogCursor::new([mark], 0) };
        assert_eq!(history.value(&compared, Hold::Speaks), Value::Withheld);
        assert_eq!(payroll.gives(&[sent('A', 480)], 0, Hold::Speaks), "Withheld");
        assert_eq!(payroll.gives(&[sent('A', 480)], 480, Hold::Speaks), "Table");
    }

    #[test]
    fn no_row_outranks_a_table_that_contains_it() {
        let gives = |hold| Payroll::default().gives(&[sent('A', 90)], 90, hold);
        assert_eq!([Hold::Speaks, Hold::Kept, Hold::Nothing].map(gives), ["Table", "Table", "Withheld"]);
        let withdrawn =
            |stated| Payroll::default().gives(&[sent('A', 90), sent('W', 95)], stated, Hold::Speaks);
        assert_eq!([90, 95].map(withdrawn), ["NoRecord", "Table"]);
    }
}
