//! How many additions and removals the bank's log makes in one version, which has room for only so many.

use std::collections::HashMap;

use charter::{CustomerKey, LogCursor, Register, StreamId, StreamMark};

use crate::{Index, RowKind, version_table::VersionTable};

/// What a submission does to one customer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    Row,
    Withdrawal,
    Erasure,
}

impl From<RowKind> for Effect {
    fn from(kind: RowKind) -> Self {
        match kind {
            RowKind::Whole => Self::Row,
            RowKind::Withdrawn => Self::Withdrawal,
        }
    }
}

/// The roster changes that one version has made.
#[derive(Clone, Default)]
pub struct Made {
    pub changes: usize,
    /// The batches that it has made them of.
    pub through: LogCursor,
}

/// The roster changes that one version makes of the log, up to a cursor.
#[derive(Default)]
pub struct Tally {
    through: LogCursor,
    counted: usize,
    /// The changes in each step that the version may have yet to take.
    ahead: Vec<(StreamId, StreamMark, usize)>,
    /// Whether each customer who is in a change now has a place.
    is_listed: HashMap<CustomerKey, bool>,
}

impl Tally {
    /// Whether this would give the customer a place, or end theirs.
    pub fn is_a_change(
        &self,
        table: &VersionTable,
        register: &Register,
        (customer, effect): (CustomerKey, Effect),
    ) -> bool {
        let on_roster = || table.roster.row_of_key(&customer).is_some();
        let is_listed = self.is_listed.get(&customer).copied().unwrap_or_else(on_roster);
        match effect {
            Effect::Row => !is_listed,
            // A sealed place outlasts a withdrawal.
            Effect::Withdrawal => is_listed && table.sealed_row(&customer, register).is_none(),
            Effect::Erasure => is_listed,
        }
    }

    /// Takes one step, unless the log has no more.
    pub fn count_next(&mut self, index: &Index, table: &VersionTable) -> bool {
        let Some(step) = index.outside(&self.through).next() else { return false };
        step.advance(&mut self.through);
        let (is_in_table, before) = (table.contains.has(step.batch(), step.position()), self.counted);
        for (customer, effect) in step.effects() {
            // Whoever is sealed was erased before the version was made, if at all.
            if (effect == Effect::Erasure || !is_in_table)
                && self.is_a_change(table, index.register(), (customer, effect))
                && table.sealed_row(&customer, index.register()).is_none()
            {
                self.is_listed.insert(customer, effect == Effect::Row);
                self.counted += 1;
            }
        }
        let stream = step.batch().stream;
        let mark = self.through.mark(stream).filter(|_| self.counted > before);
        self.ahead.extend(mark.map(|mark| (stream, mark, self.counted - before)));
        true
    }

    /// The log drops a row that a later one has replaced, although the version has made a change of each. So its own count
    /// may be the higher.
    pub fn changes(&mut self, made: &Made) -> usize {
        self.ahead.retain(|&(stream, mark, _)| !made.through.mark(stream).is_some_and(|it| it.covers(mark)));
        self.counted.max(made.changes + self.ahead.iter().map(|&(.., changes)| changes).sum::<usize>())
    }
}
