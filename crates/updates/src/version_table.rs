//! What a version records of one member's table, which is the table's side of [the rule](crate::rule).

use std::collections::{BTreeSet, HashMap};

use charter::{CustomerId, CustomerKey, Life, Lives, Register, Row};
use data::Roster;

use crate::{
    WriteOff,
    rule::{Contains, History, Hold, Logged, Value, Verdict},
};

pub struct VersionTable {
    pub contains: Contains,
    pub roster: Roster,
    pub lives: RosterLives,
    /// What the table says of some customers who are not sealed.
    pub kept: HashMap<CustomerKey, KeptRow>,
    pub withheld: WithheldReturns,
    pub left_out: LeftOut,
    /// The [`hint`]s of the table's customers who are not on the roster, in rising order. `None` stands for anyone.
    pub strangers: Option<Vec<u32>>,
    /// The store has the rows of all of those who did not stand erased. Runs before 5.0.0 kept none, and the bank has none.
    pub keeps_strangers: bool,
    pub is_banks: bool,
}

/// The returned customers for whom the rule withheld the table when the run read it. Each has their ID if the table has
/// a row for them. The roster has no IDs, and their erasure took theirs from the log.
pub type WithheldReturns = HashMap<CustomerKey, Option<CustomerId>>;

/// Those for whom the table has no row, although it is said to contain their latest update, and no table has had one since
/// that update.
pub type LeftOut = BTreeSet<CustomerKey>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeptRow {
    /// The customer's, when the run read the table.
    pub life: Life,
    /// `None` if the table has no row for them.
    pub cells: Option<Vec<u8>>,
}

/// In which life the tables speak for each customer, on the roster or off it.
pub enum RosterLives {
    Listed(Lives),
    /// A version from before 5.0.0 lists none. It sealed those whose erasures the bank's table had passed.
    Unlisted {
        bank: String,
        banks_position: u64,
        /// Its run saw every row that the table contains. It kept no absences, and let the log's row stand instead.
        saw_every_row: bool,
    },
}

/// A [`Value`], with what the table says looked up.
#[derive(Debug, PartialEq, Eq)]
pub enum Given<'a, R> {
    /// The row that the version sealed at this place on its roster.
    Sealed(Row),
    /// The table's cells for a customer who is not sealed.
    Kept(&'a [u8]),
    /// Whatever the store has for this customer among the table's strangers, which may be no record.
    Stranger,
    Row(&'a R),
    NoRecord,
    Withheld,
}

impl VersionTable {
    /// The customer's place on the roster, unless their life has changed since it was made.
    pub fn sealed_row(&self, customer: &CustomerKey, register: &Register) -> Option<Row> {
        self.roster.row_of_key(customer).filter(|_| self.lives.is_unchanged(customer, register))
    }

    /// Whether the table may have a row for this customer, kept or not.
    pub fn may_have(&self, customer: &CustomerKey) -> bool {
        self.roster.row_of_key(customer).is_some()
            || self.strangers.as_ref().is_none_or(|hints| hints.binary_search(&hint(customer)).is_ok())
    }

    /// For a customer who is not sealed: whether the run may have kept a row, and not its absence.
    pub fn may_keep_a_row(&self, customer: &CustomerKey) -> bool {
        let as_a_stranger = || self.keeps_strangers && self.may_have(customer);
        self.kept.get(customer).map_or_else(as_a_stranger, |kept| kept.cells.is_some())
    }

    /// Whether the table contains these lost batches.
    pub fn makes_up_for(&self, lost: &WriteOff) -> bool {
        lost.loss.last <= self.contains.stated || self.contains.compared.covers(&lost.batches.cursor())
    }

    pub fn hold(&self, customer: &CustomerKey, register: &Register) -> Hold {
        if self.sealed_row(customer, register).is_some() {
            return Hold::Speaks;
        }
        let (life, kept) = (register.life(customer), self.kept.get(customer));
        // The bank's table has no row for anyone whom it leaves off the roster, unless they stood erased.
        let speaks_for_all = self.is_banks || self.keeps_strangers;
        let (is_kept, is_in_this_life) = match &self.lives {
            RosterLives::Listed(lives) => {
                let is_listed = lives.of(customer) == life;
                // The bank's list may have an erasure of which this member's run had yet to hear.
                let is_kept = kept.map_or(speaks_for_all && is_listed, |it| {
                    it.life == life || is_listed && !life.is_empty()
                });
                (is_kept, is_listed)
            }
            RosterLives::Unlisted { .. } => (kept.is_some() || self.is_banks, life.is_empty()),
        };
        match is_kept {
            true if is_in_this_life && self.roster.row_of_key(customer).is_none() => Hold::Speaks,
            true => Hold::Kept,
            false => Hold::Nothing,
        }
    }

    /// `history` must have been made with the same register.
    pub fn value<'a, R: Logged>(
        &'a self,
        customer: &CustomerKey,
        history: &History<'a, R>,
        register: &Register,
    ) -> Given<'a, R> {
        let value = match (self.hold(customer, register), &self.lives) {
            (Hold::Nothing, RosterLives::Unlisted { saw_every_row: true, .. }) => {
                history.value(&Contains::NOTHING, Hold::Nothing)
            }
            (hold, _) => history.value(&self.contains, hold),
        };
        let kept = || match self.kept.get(customer) {
            Some(kept) => kept.cells.as_deref().map(Given::Kept),
            None => self.may_keep_a_row(customer).then_some(Given::Stranger),
        };
        let last_is = |verdict| history.winner(&self.contains).is_some_and(|it| history.judge(it) == verdict);
        match value {
            Value::Table if self.left_out.contains(customer) && last_is(Verdict::Good) => Given::Withheld,
            // A table with no row gives no record, whether it is older than the ended row or newer.
            Value::Withheld if self.withheld.get(customer) == Some(&None) && last_is(Verdict::Ended) => {
                Given::NoRecord
            }
            Value::Table => self
                .sealed_row(customer, register)
                .map(Given::Sealed)
                .or_else(kept)
                .unwrap_or(Given::NoRecord),
            Value::Row(row) => Given::Row(row),
            Value::NoRecord => Given::NoRecord,
            Value::Withheld => Given::Withheld,
        }
    }
}

/// Too few bits of a key to name anyone.
pub fn hint(customer: &CustomerKey) -> u32 {
    (customer.prefix() >> 32) as u32
}

impl RosterLives {
    /// Whether a customer who is on the roster still has the life under which they were sealed.
    pub fn is_unchanged(&self, customer: &CustomerKey, register: &Register) -> bool {
        match self {
            Self::Listed(lives) => lives.of(customer) == register.life(customer),
            Self::Unlisted { bank, banks_position, .. } => {
                register.bounds(customer, bank).iter().all(|erasure| erasure.ends < *banks_position)
            }
        }
    }
}
