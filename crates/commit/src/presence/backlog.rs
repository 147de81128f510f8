//! Which customers a member's waiting updates are for.
//!
//! With no coordinator no update reaches a gateway, and a member cannot stand by rows that it has replaced. But it
//! still stands by all the others. So the gateway has it list the customers concerned, and counts it as missing for
//! those alone. The list has a bit for each row of the version, so it is bounded however long the outage lasts.
//!
//! A member that lies here makes itself missing for customers of its choice, or present with rows that it had signed.
//!
//! A gateway asks after half of the time for which an update may wait, at up to 32,000 rows a second. The first page of
//! added customers comes with the sealed roster. The others come last, in up to 8 s, and any for whom time runs short
//! count as waiting if some update is for a customer off the sealed roster.

use charter::{LogCursor, Row};
use fixedbitset::FixedBitSet;

/// What a gateway has applied of one version, as far as one member's backlog depends on it.
#[derive(Clone, Copy, Debug)]
pub struct Applied<'a> {
    /// How far the member's log has been applied.
    pub cursor: &'a LogCursor,
    /// How many rows there are, with those of the customers whom the bank has added.
    pub rows: u32,
    /// Identifies how added customers' rows are numbered. Snapshots that agree in this give each the same row.
    pub numbering: u64,
}

/// What a member says of its updates from one cursor to `through`.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    pub through: LogCursor,
    pub changed: Vec<u32>,
    pub erased: Vec<u32>,
    /// If some updates are for customers off the sealed roster, the first added row that the member was not asked
    /// about.
    pub unasked_from: Option<u32>,
    /// Some update erases or withdraws a customer off the sealed roster.
    pub removes_others: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Backlog {
    /// The backlog lists the batches that `through` has and `since` lacks.
    since: LogCursor,
    through: LogCursor,
    numbering: u64,
    changed: FixedBitSet,
    erased: FixedBitSet,
    /// Customers from this row on were not asked about, so any of the updates may be theirs.
    unasked_from: Option<u32>,
    removes_others: bool,
}

impl Backlog {
    /// How far the list goes, if it follows on from what is applied, and has a batch beyond that.
    pub fn listed(&self, applied: Applied) -> Option<&LogCursor> {
        let follows_on = self.numbering == applied.numbering && applied.cursor.covers(&self.since);
        (follows_on && !applied.cursor.covers(&self.through)).then_some(&self.through)
    }

    /// A cursor in which every batch is either applied or listed.
    pub fn reach<'a>(&'a self, applied: Applied<'a>) -> &'a LogCursor {
        self.listed(applied).unwrap_or(applied.cursor)
    }

    /// Adds a listing of the updates that follow [`Self::reach`].
    pub fn extend(&mut self, applied: Applied, listing: &Listing) {
        if self.listed(applied).is_none() {
            let (since, through) = (applied.cursor.clone(), applied.cursor.clone());
            *self = Self { since, through, numbering: applied.numbering, ..Self::default() };
        }
        if listing.through.covers(&self.through) {
            self.through.clone_from(&listing.through);
        }
        for (set, rows) in [(&mut self.changed, &listing.changed), (&mut self.erased, &listing.erased)] {
            set.extend(rows.iter().filter(|&&row| row < applied.rows).map(|&row| row as usize));
        }
        self.unasked_from = self.unasked_from.into_iter().chain(listing.unasked_from).min();
        self.removes_others |= listing.removes_others;
    }

    /// Whether an update may have replaced this row, or erased it.
    pub fn concerns(&self, row: Row) -> bool {
        self.changed.contains(row.0 as usize) || self.erased.contains(row.0 as usize) || self.is_unasked(row)
    }

    /// Whether an update may have erased this row's customer. Only the bank's backlog can have erasures.
    pub fn may_erase(&self, row: Row) -> bool {
        self.erased.contains(row.0 as usize) || self.removes_others && self.is_unasked(row)
    }

    fn is_unasked(&self, row: Row) -> bool {
        self.unasked_from.is_some_and(|first| row.0 >= first)
    }
}
