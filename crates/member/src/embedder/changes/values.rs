//! What a reply says of each customer whom it touches: their value by the rule, fitted to their place in the version.

use charter::{CustomerKey, Life, Row};
use rayon::prelude::*;
use updates::{
    Index, LoggedRow,
    pool::{self, ROWS_IN_A_SHARE},
    rule::{History, Hold, Logged, Verdict},
    version_table::{Given, VersionTable},
};

use super::{
    Draft,
    reach::{Reach, Touch},
};
use crate::embedder::{CUSTOMERS_PER_LOCK, Home};

/// What is to be embedded for a customer.
#[derive(Clone, Debug)]
pub enum Contribution {
    Logged(LoggedRow),
    /// The cells that the run kept from the table, for a customer who is not sealed.
    Kept(Vec<u8>),
    /// What the table says of someone who was never on the roster. It has yet to be read from the store.
    Stranger(CustomerKey),
    /// The embedding that the version sealed.
    Sealed,
    /// It has the position of the update that withdrew the record, if one did.
    NoRecord(Option<u64>),
    /// The member counts as missing.
    Withheld,
}

pub enum Decision {
    Give(Row, Contribution),
    /// The bank ends the customer's place.
    Remove(CustomerKey),
    /// The bank gives the customer a new place. Their ID is read from the cells of the row `named_in`.
    Add {
        named_in: LoggedRow,
        life: Life,
        contribution: Contribution,
    },
}

#[derive(Clone, Copy)]
pub struct Place {
    row: Row,
    /// The place on the roster is for another of the customer's lives than the one in this member's register.
    pub has_ended: bool,
}

impl Home {
    pub fn history<'a>(
        &self,
        index: &'a Index,
        customer: &CustomerKey,
        rows: &'a [LoggedRow],
    ) -> History<'a, LoggedRow> {
        History::new(customer, rows, index, index.register(), self.node.identity.name())
    }

    /// What to embed for a customer who has these `rows` in the log.
    pub fn contribution(
        &self,
        index: &Index,
        table: &VersionTable,
        customer: &CustomerKey,
        rows: &[LoggedRow],
    ) -> Contribution {
        let history = self.history(index, customer, rows);
        // The customer's row may be among those that a repair has left to the table, and nulls would pass for it.
        let may_be_lost = || {
            !self.is_bank
                && history.winner(&table.contains).is_none_or(|it| history.judge(it) == Verdict::Ended)
                && table.hold(customer, index.register()) == Hold::Nothing
                && index.write_offs().iter().any(|it| it.in_table)
                && table.may_have(customer)
        };
        // A later table has the lost rows, and so may have a newer row for a stranger than this version's table has.
        let may_be_outdated = || index.write_offs().iter().any(|it| it.in_table && !table.makes_up_for(it));
        match table.value(customer, &history, index.register()) {
            Given::Row(row) => Contribution::Logged(*row),
            Given::Kept(cells) => Contribution::Kept(cells.to_vec()),
            Given::Sealed(_) => Contribution::Sealed,
            Given::NoRecord if !may_be_lost() => {
                let withdrawal = history.winner(&table.contains).filter(|it| it.is_withdrawal());
                Contribution::NoRecord(withdrawal.map(|it| it.position))
            }
            Given::Stranger if !may_be_outdated() => Contribution::Stranger(*customer),
            Given::NoRecord | Given::Stranger | Given::Withheld => Contribution::Withheld,
        }
    }
}

impl Draft<'_> {
    /// The customer's place after the version's first `changes` roster changes. `None` if the limit on new IDs refused
    /// them.
    pub fn place(&self, index: &Index, customer: &CustomerKey, changes: usize) -> Option<Place> {
        let row = self.followed.roster_changes.row(&self.table.roster, customer, changes);
        let row = row.filter(|&row| !self.is_refused(customer, row))?;
        let is_current = match self.followed.roster_changes.added_for(customer) {
            Some(life) => life == index.register().life(customer),
            None => self.table.lives.is_unchanged(customer, index.register()),
        };
        Some(Place { row, has_ended: !is_current })
    }

    pub fn decide(&self, reach: &Reach) -> Vec<Decision> {
        let decide = |touched: &[(CustomerKey, Touch)]| {
            let index = self.home.log.index();
            Vec::from_iter(
                touched.iter().filter_map(|(key, touch)| self.decide_for(&index, reach, key, *touch)),
            )
        };
        let turns =
            reach.touched.par_chunks(CUSTOMERS_PER_LOCK).with_min_len(ROWS_IN_A_SHARE / CUSTOMERS_PER_LOCK);
        let decisions: Vec<_> = pool::shared(reach.touched.len(), || turns.map(decide).collect());
        decisions.into_iter().flatten().collect()
    }

    fn decide_for(
        &self,
        index: &Index,
        reach: &Reach,
        customer: &CustomerKey,
        touch: Touch,
    ) -> Option<Decision> {
        let place = self.place(index, customer, reach.answered);
        if touch == Touch::Addition && place.is_none() {
            let row = self.followed.roster_changes.row(&self.table.roster, customer, reach.answered)?;
            return Some(Decision::Give(row, Contribution::Withheld));
        }
        if touch == Touch::Erasure && !self.is_certain(index, customer, &reach.until) {
            let removes = self.home.is_bank && place.is_some_and(|it| it.has_ended);
            return removes.then_some(Decision::Remove(*customer));
        }
        let rows = index.history_within(customer, &reach.until);
        match self.home.is_bank {
            true => self.decide_at_bank(index, customer, place, &rows),
            false if rows.is_empty() && self.has_yet_to_reach(index, reach, customer, place?) => {
                Some(Decision::Give(place?.row, Contribution::Withheld))
            }
            false => self.decide_at_member(index, customer, place?, &rows, touch),
        }
    }

    /// Whether an added customer has a row further on in a backlog. If nulls stood in for it meanwhile, the alerts would
    /// take that row for a leap from them.
    fn has_yet_to_reach(&self, index: &Index, reach: &Reach, customer: &CustomerKey, place: Place) -> bool {
        !self.is_sealed(place)
            && !place.has_ended
            && !self.followed.floor.is_covered_by(&reach.until)
            && !index.history(customer).is_empty()
    }

    fn decide_at_bank(
        &self,
        index: &Index,
        customer: &CustomerKey,
        place: Option<Place>,
        rows: &[LoggedRow],
    ) -> Option<Decision> {
        let contribution = self.home.contribution(index, self.table, customer, rows);
        let is_known = match contribution {
            Contribution::Logged(_) | Contribution::Kept(_) => true,
            Contribution::Withheld => {
                let history = self.home.history(index, customer, rows);
                history.winner(&self.table.contains).is_some_and(|row| history.adds_in_either_order(row))
            }
            _ => false,
        };
        match place.filter(|it| !it.has_ended) {
            // A sealed place outlasts the bank's withdrawal of its record, since the members' seals are for that place.
            Some(place) if is_known || self.is_sealed(place) => self.give(place, contribution, rows),
            _ if is_known => {
                let named_in = match contribution {
                    Contribution::Logged(row) => Some(row),
                    _ => rows.iter().rfind(|it| !it.is_thinned).copied(),
                };
                let life = index.register().life(customer);
                let added = named_in.map(|named_in| Decision::Add { named_in, life, contribution });
                added.or(place.map(|_| Decision::Remove(*customer)))
            }
            _ => place.map(|_| Decision::Remove(*customer)),
        }
    }

    fn decide_at_member(
        &self,
        index: &Index,
        customer: &CustomerKey,
        place: Place,
        rows: &[LoggedRow],
        touch: Touch,
    ) -> Option<Decision> {
        let contribution = self.home.contribution(index, self.table, customer, rows);
        let is_lost_at_bank =
            || index.register().of(customer).iter().any(|it| it.signer != self.home.bank_key);
        match contribution {
            _ if !place.has_ended => self.give(place, contribution, rows),
            // The bank is about to end this place.
            _ if touch == Touch::Erasure => None,
            // The bank has lost the erasure, and will never end this place. A row from after the erasure has no other.
            Contribution::Logged(_) if is_lost_at_bank() => Some(Decision::Give(place.row, contribution)),
            _ => Some(Decision::Give(place.row, Contribution::Withheld)),
        }
    }

    fn give(&self, place: Place, contribution: Contribution, rows: &[LoggedRow]) -> Option<Decision> {
        let may_have_been_sent = |row: &LoggedRow| {
            self.since.contains_row(row.batch(), row.row)
                && !self.table.contains.has(row.batch(), row.position())
        };
        match contribution {
            Contribution::Sealed if !self.is_sealed(place) => Some(Contribution::Withheld),
            Contribution::Sealed if !rows.iter().any(may_have_been_sent) => None,
            contribution => Some(contribution),
        }
        .map(|contribution| Decision::Give(place.row, contribution))
    }

    pub fn is_sealed(&self, place: Place) -> bool {
        (place.row.0 as usize) < self.table.roster.len()
    }
}
