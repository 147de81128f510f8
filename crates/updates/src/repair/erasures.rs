//! Which lost erasures a repair must make again, and where they fall among the bank's rows.

use std::collections::BTreeMap;

use charter::{CustomerKey, Digest, Erasure};

use super::{FirstAt, Reach, RepairError};
use crate::{
    Index, UpdateLog,
    rule::{Batches, Contains, History, Verdict},
    submission::ErasedAt,
};

/// An erasure that the bank hands in again.
pub struct LostErasure {
    bank: String,
    reach: Reach,
    first_at: Option<FirstAt>,
    pub(crate) erased_at: ErasedAt,
}

impl UpdateLog {
    /// Begins to repair an erasure. `after` is the `Repair-After`, and the log must just have been looked at.
    pub fn lost_erasure(
        &self,
        bank: &str,
        after: u64,
        first_at: Option<FirstAt>,
    ) -> Result<LostErasure, RepairError> {
        let index = self.index();
        let reach = Reach::of(&index, after);
        let erased_at = match first_at {
            Some(FirstAt::Older) => {
                return Err(RepairError::Malformed(
                    "an erasure's first-at must be a position or `newer`".into(),
                ));
            }
            Some(FirstAt::Position(position)) => {
                index.require_given_out(position, self.position_by_the_clock())?;
                self.number_above(position);
                ErasedAt::Position(position)
            }
            _ if reach.gap.is_some() => ErasedAt::By(reach.end),
            // With no gap, only the rows that are yet to come are sure to follow the restore.
            _ => ErasedAt::By(index.cursor().position()),
        };
        Ok(LostErasure { bank: bank.into(), reach, first_at, erased_at })
    }
}

impl LostErasure {
    /// Whether this customer must be erased again, which is so unless this erasure or a later one has come back. One
    /// from within the loss is not enough, since a later one of the same customer may still be lost.
    ///
    /// It fails with the position of a row that may be from before the erasure, or a return.
    pub fn is_due(&self, index: &Index, customer: &CustomerKey) -> Result<bool, u64> {
        let last_erased = index.register().of(customer).iter().map(|it| it.bounds_at(&self.bank).ends).max();
        let since = match self.erased_at {
            ErasedAt::By(since) => since,
            ErasedAt::Position(position) => return Ok(last_erased < Some(position)),
            ErasedAt::Now => return Ok(true),
        };
        let has_returned = index.has_taken_a_row(customer, since);
        if last_erased > Some(since) || has_returned && last_erased == Some(since) {
            return Ok(false);
        }
        let rows = index.history(customer);
        let history = History::new(customer, &rows, index, index.register(), &self.bank);
        let standing = history.winner(&Contains::NOTHING).filter(|it| history.judge(it) != Verdict::Ended);
        let doubted = standing.filter(|row| {
            let is_a_surviving_return = last_erased.is_some() && index.was_put_back(row.batch);
            let is_undatable = self.reach.gap.is_none() && row.position > self.reach.end;
            !has_returned && (is_undatable || is_a_surviving_return && self.first_at.is_none())
        });
        doubted.map_or(Ok(true), |row| Err(row.position))
    }

    /// If its position is known: the customer's erasures up to there that the log has, each changed so that the bank's
    /// later rows follow it even when they are handed in anew. They must be signed again. That begins no new life, so
    /// the members' rows stay. A key of the result tells one record from another.
    pub fn dated(&self, index: &Index, customer: &CustomerKey, dated: &mut BTreeMap<(Digest, u64), Erasure>) {
        let ErasedAt::Position(position) = self.erased_at else { return };
        for record in index.register().of(customer) {
            let ends = record.bounds_at(&self.bank).ends;
            if ends <= position {
                dated.entry((record.name, ends)).or_insert_with(|| {
                    let mut copy = Erasure::clone(record);
                    copy.bounds
                        .entry(self.bank.clone())
                        .and_modify(|own| own.after = own.after.or(Some(ends)));
                    copy
                });
            }
        }
    }
}

impl Index {
    /// Whether the log has taken a row for the customer above this position. A repair's may be from any time.
    pub(crate) fn has_taken_a_row(&self, customer: &CustomerKey, above: u64) -> bool {
        self.history(customer).iter().any(|row| row.position > above && !row.is_repaired)
    }
}
