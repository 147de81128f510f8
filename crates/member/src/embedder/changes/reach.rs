//! How far one reply moves the cursor, and whom it touches on the way.
//!
//! While the log has a gap, nobody knows whose rows are in it. A reply then goes only as far as every value in it is
//! the same whatever the gap holds. So a version that had the lost batches still gets new rows, and every version
//! still gets the bank's erasures.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc};

use anyhow::{Result, ensure};
use charter::{CustomerKey, LogCursor};
use updates::{
    Index, LoggedRow, Loss, StepKind,
    rule::{Hold, Logged},
};

use super::{Barred, Draft, MAX_ROSTER_CHANGES, values::Place};

/// A reply takes at most this many batches, since each may need a read from the store.
const REPLY_BATCHES: usize = 512;
/// A reply looks up at most this many added customers in the table, since each may need a read from the store.
const REPLY_STRANGERS: usize = 1024;
/// Additions stop at this many roster changes, so that erasures have room even if two embedders have each let in all
/// that fits.
const MAX_WITH_ADDITIONS: usize = MAX_ROSTER_CHANGES / 16 * 15;

pub struct Reach {
    /// The new cursor in the log, with every stream listed.
    pub until: LogCursor,
    /// How many of the bank's roster changes the member will have answered.
    pub answered: usize,
    /// Each customer once, in the order of their keys.
    pub touched: Vec<(CustomerKey, Touch)>,
    pub has_more: bool,
    /// The reply has stopped at a row that [must wait](Draft::must_wait). That does not count as a backlog.
    pub awaits_a_question: bool,
    /// What the reply has stopped at, if asking again will not get past it.
    pub obstacle: Option<anyhow::Error>,
}

impl Reach {
    fn order(&mut self) {
        // Nearly every comparison ends at the prefix.
        self.touched.sort_unstable_by(|(a, a_touch), (b, b_touch)| {
            a.prefix().cmp(&b.prefix()).then_with(|| (a, Reverse(a_touch)).cmp(&(b, Reverse(b_touch))))
        });
        self.touched.dedup_by_key(|it| it.0);
    }
}

/// Why a customer's value may have changed. If there are several reasons, the one listed last here stands for all.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Touch {
    Erasure,
    Row,
    Addition,
}

/// An [`updates::Step`] that outlives the lock on the index.
struct Stride {
    touch: Touch,
    customers: Vec<CustomerKey>,
    until: LogCursor,
    /// The log had this step before the coordinator sent its present question.
    was_offered: bool,
    is_put_back_note: bool,
}

impl Draft<'_> {
    pub fn reach(&mut self) -> Result<Reach> {
        self.require_no_loss_left_to_a_later_table()?;
        let mut reach = Reach {
            until: self.since.clone(),
            answered: self.followed.since.roster_changes as usize,
            touched: Vec::new(),
            has_more: false,
            awaits_a_question: false,
            obstacle: None,
        };
        if self.home.is_bank && self.followed.vetted.is_none() {
            self.touch_ended_places(&mut reach)?;
        }
        if reach.touched.is_empty() {
            self.take_batches(&mut reach);
        }
        if !self.home.is_bank {
            self.take_roster_changes(&mut reach);
        } else if reach.obstacle.is_some() && reach.touched.is_empty() {
            self.touch_ended_places(&mut reach)?;
        }
        reach.has_more |= reach.obstacle.is_some();
        reach.order();
        Ok(reach)
    }

    /// Whether the customer's value over these batches is the same whatever the gap holds.
    pub fn is_certain(&self, index: &Index, customer: &CustomerKey, until: &LogCursor) -> bool {
        let Some(gap) = index.gap() else { return true };
        if self.table_contains(gap) && self.table.hold(customer, index.register()) == Hold::Speaks {
            return true;
        }
        let rows = index.history_within(customer, until);
        // Whether a repeat counts depends on the rows between its copies.
        rows.last().is_some_and(|last| {
            last.position > gap.last && rows.iter().filter(|it| it.is_copy_of(last)).count() == 1
        })
    }

    /// Whether this version's table contains all that the gap lost. Never at the bank, since no table restores an
    /// erasure.
    fn table_contains(&self, gap: Loss) -> bool {
        !self.home.is_bank && gap.last <= self.table.contains.stated
    }

    fn require_no_loss_left_to_a_later_table(&self) -> Result<()> {
        for write_off in self.home.log.index().write_offs().into_iter().filter(|it| it.in_table) {
            let has_rows =
                self.table.makes_up_for(&write_off) || self.since.covers(&write_off.batches.cursor());
            ensure!(has_rows, Barred::LeftToTable(write_off.loss));
        }
        Ok(())
    }

    /// At the bank: touches the erased customers who still have a place, wherever in the log their erasures are.
    fn touch_ended_places(&mut self, reach: &mut Reach) -> Result<()> {
        let digest = self.home.log.index().register().digest();
        if self.followed.vetted == Some(digest) {
            return Ok(());
        }
        let erasures = Vec::from_iter(self.home.log.index().register().iter().map(Arc::clone));
        let erased = erasures.iter().flat_map(|it| &it.customers);
        let ended = self.home.with_index(erased, |index, &customer| {
            self.place(index, &customer, reach.answered).filter(|it| it.has_ended).map(|_| customer)
        });
        reach.touched = ended.take(self.limit).map(|customer| (customer, Touch::Erasure)).collect();
        reach.order();
        ensure!(reach.touched.len() <= self.room(MAX_ROSTER_CHANGES), Barred::Full);
        reach.has_more |= !reach.touched.is_empty();
        self.followed.vetted = reach.touched.is_empty().then_some(digest);
        Ok(())
    }

    /// Takes what the cursor lacks, in order, each submission whole or not at all.
    fn take_batches(&self, reach: &mut Reach) {
        let (strides, is_all) = self.strides();
        let mut roster_changes = 0;
        for mut stride in strides {
            if stride.is_put_back_note {
                let repeated = |index: &Index, key| has_a_repeat(&index.history(&key)).then_some(key);
                stride.customers = self.home.with_index(stride.customers, repeated).collect();
            }
            roster_changes += self.roster_changes_in(&stride, reach);
            reach.obstacle = self.obstacle_in(&stride, reach, roster_changes);
            reach.awaits_a_question = self.must_wait(&stride);
            if reach.obstacle.is_some() || reach.awaits_a_question {
                return;
            }
            reach.touched.extend(stride.customers.into_iter().map(|customer| (customer, stride.touch)));
            reach.until = stride.until;
        }
        reach.has_more |= !is_all;

        let index = self.home.log.index();
        if let Some(gap) = index.gap().filter(|_| is_all && !reach.until.covers(&index.gaps().cursor())) {
            // A table says nothing for added customers, so it passes a gap only while none has been answered for.
            let has_additions = self.followed.roster_changes.additions(0..reach.answered).next().is_some();
            match self.table_contains(gap) && !has_additions {
                true => (reach.until, reach.has_more) = (reach.until.union(&index.gaps().cursor()), true),
                false => reach.obstacle = Some(gap.into()),
            }
        }
    }

    /// The next steps beyond the cursor, as many as fit in a reply, and whether that is all of them.
    fn strides(&self) -> (Vec<Stride>, bool) {
        let index = self.home.log.index();
        let (mut strides, mut until, mut rows) = (Vec::new(), self.since.clone(), 0);
        let mut batches = BTreeSet::new();
        for step in index.outside(&self.since) {
            batches.insert(step.batch());
            if rows >= self.limit || batches.len() > REPLY_BATCHES {
                return (strides, false);
            }
            rows += step.len();
            step.advance(&mut until);
            // If the bank has lost an erasure together with its key, it will never end that place, so treat it as a
            // row.
            let is_lost =
                step.erasure().is_some_and(|it| !self.home.is_bank && it.signer != self.home.bank_key);
            strides.push(Stride {
                touch: if step.kind() == StepKind::Erasure && !is_lost { Touch::Erasure } else { Touch::Row },
                customers: step.customers(),
                until: until.clone(),
                was_offered: self.followed.offered.contains(step.batch()),
                is_put_back_note: step.is_put_back_note(),
            });
        }
        (strides, true)
    }

    /// Whether a step has a row for an unknown customer, whom the bank may have added since it sent this question.
    /// Passing that row would tell its sender too soon that it is served, so it waits for the next question.
    fn must_wait(&self, stride: &Stride) -> bool {
        let changes = &self.followed.roster_changes;
        let is_unknown = |customer| {
            changes
                .row(&self.table.roster, customer, changes.len())
                .is_none_or(|row| self.is_refused(customer, row))
        };
        !self.home.is_bank
            && stride.touch == Touch::Row
            && !stride.was_offered
            && stride.customers.iter().any(is_unknown)
    }

    fn obstacle_in(&self, stride: &Stride, reach: &Reach, roster_changes: usize) -> Option<anyhow::Error> {
        let most = if stride.touch == Touch::Erasure { MAX_ROSTER_CHANGES } else { MAX_WITH_ADDITIONS };
        if roster_changes > self.room(most) {
            return Some(Barred::Full.into());
        }
        let gap = self.home.log.index().gap().filter(|_| stride.touch == Touch::Row)?;
        let mut uncertain = self.home.with_index(&stride.customers, |index, customer| {
            let matters = self.home.is_bank || self.place(index, customer, reach.answered).is_some();
            (matters && !self.is_certain(index, customer, &stride.until)).then_some(gap)
        });
        uncertain.next().map(Into::into)
    }

    /// The most roster changes that the bank could make of this step, or 0 while there is ample room.
    fn roster_changes_in(&self, stride: &Stride, reach: &Reach) -> usize {
        let is_ample = self.room(MAX_WITH_ADDITIONS) > bundle::changes::MAX_ROWS;
        if is_ample || !self.home.is_bank {
            return 0;
        }
        let changed = self.home.with_index(&stride.customers, |index, customer| {
            let place = self.place(index, customer, reach.answered);
            let is_withdrawn =
                || index.history_within(customer, &stride.until).last().is_some_and(Logged::is_withdrawal);
            let may_end = |place: Place| place.has_ended || !self.is_sealed(place) && is_withdrawn();
            place.map_or(stride.touch == Touch::Row, may_end).then_some(())
        });
        changed.count()
    }

    fn room(&self, most: usize) -> usize {
        most.saturating_sub(self.followed.roster_changes.len())
    }

    fn take_roster_changes(&self, reach: &mut Reach) {
        let changes = &self.followed.roster_changes;
        // An addition must be noted in the store before it is answered, so without the store none is.
        let most = if self.is_storeless { 0 } else { self.limit / 2 };
        let mut places = reach.answered..self.limited_to.unwrap_or(changes.len().min(reach.answered + most));
        let admitted = |places| changes.additions(places).filter(|it| self.is_admitted(&it.key));
        let mut looked_up = admitted(places.clone()).filter(|it| self.table.may_keep_a_row(&it.key));
        places.end = looked_up.nth(REPLY_STRANGERS).map_or(places.end, |it| it.place);
        let uncertain = self.home.with_index(admitted(places.clone()), |index, addition| {
            let gap = index.gap().filter(|_| !self.is_certain(index, &addition.key, &reach.until))?;
            Some((addition.place, gap))
        });
        let (end, gap) = { uncertain }.next().unzip();
        reach.answered = end.unwrap_or(places.end);
        reach.obstacle = reach.obstacle.take().or(gap.map(Into::into));
        reach.has_more |= reach.answered < changes.len();
        let added = changes.additions(places.start..reach.answered);
        reach.touched.extend(added.map(|it| (it.key, Touch::Addition)));
    }
}

fn has_a_repeat(rows: &[LoggedRow]) -> bool {
    BTreeSet::from_iter(rows.iter().map(|row| row.submission)).len() < rows.len()
}
