//! Giving each loan the row that held just before its month began.

use std::{collections::BTreeMap, ops::RangeInclusive};

use charter::{CustomerKey, Row};
use serde::{Deserialize, Serialize};

use crate::{
    DataError, Moment, Month, Months, Period, Roster,
    known_keys::KnownKeys,
    source::{
        Batch,
        dated::{customers_part, id_hash, period_in},
    },
    spill::Entry,
};

/// How many customers' keys the join remembers for each loan, at 16 bytes each. Any others are worked out each time.
const KNOWN_PER_LOAN: usize = 2;
/// How many rows before its turn a customer's key is fetched from memory.
const AHEAD: usize = 16;

/// How long each row of a dated table held, which only the whole table shows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Calendar {
    /// The snapshots' days, in order. Each holds until the next, whether or not that has the same customers.
    Snapshots(Vec<Moment>),
    /// A period ends so many microseconds after its `to`: none if that is the next one's `from`, and a day if it is the
    /// period's own last day.
    Periods { last_step: i64 },
}

impl Calendar {
    /// The first moment at which a row no longer held.
    pub(crate) fn end_of(&self, Period { from, to }: Period) -> Moment {
        match self {
            Self::Snapshots(days) => {
                days.get(days.partition_point(|&day| day <= from)).copied().unwrap_or(Period::NO_END)
            }
            Self::Periods { last_step } => Moment(to.0.saturating_add(*last_step)),
        }
    }

    /// The months whose loans learn from a row. One that is dated on a month's first day is too late for that month.
    pub fn months(&self, period: Period) -> RangeInclusive<Month> {
        Month::of(period.from).plus(1)..=Month::of(self.end_of(period))
    }
}

/// The bank's loans, as a member seeks them in its history.
pub struct Join {
    calendar: Calendar,
    roster: Roster,
    months: Months,
    /// A filter of the borrowers of each month, in order. Few rows pass, so few need the roster, which fits no cache.
    sieves: Vec<(Month, Sieve)>,
    known: KnownKeys,
}

/// A Bloom filter of customers' keys. It has a word for each range of keys, in which each borrower sets three bits.
struct Sieve(Vec<u64>);

impl Sieve {
    /// With 32 bits for each loan, it passes under 0.3% of the other customers.
    fn for_loans(count: usize) -> Self {
        Self(vec![0; count.div_ceil(2)])
    }

    /// The index of a key's word, and its bits in that.
    #[inline]
    fn place(&self, prefix: u64) -> (usize, u64) {
        let bits = 1 << (prefix % 64) | 1 << ((prefix >> 6) % 64) | 1 << ((prefix >> 12) % 64);
        (((u128::from(prefix) * self.0.len() as u128) >> u64::BITS) as usize, bits)
    }

    fn add(&mut self, prefix: u64) {
        let (word, bits) = self.place(prefix);
        self.0[word] |= bits;
    }

    #[inline]
    fn passes(&self, prefix: u64) -> bool {
        let (word, bits) = self.place(prefix);
        self.0[word] & bits == bits
    }
}

impl Join {
    /// Prepares to join a history that has this `calendar` to the bank's `roster` of loans and their `months`.
    pub fn new(calendar: Calendar, roster: Roster, months: Months) -> Result<Self, DataError> {
        roster.check_order()?;
        let (loans, mut counts) = ((0..roster.len() as u32).map(Row), BTreeMap::new());
        loans.clone().for_each(|row| *counts.entry(months.of(row)).or_insert(0) += 1);
        let mut sieves =
            Vec::from_iter(counts.into_iter().map(|(month, count)| (month, Sieve::for_loans(count))));
        for row in loans {
            let at = sieves.partition_point(|it| it.0 < months.of(row));
            sieves[at].1.add(roster.fingerprint(row).stable());
        }
        let known = KnownKeys::with_room_for(KNOWN_PER_LOAN * roster.len());
        Ok(Self { calendar, roster, months, sieves, known })
    }

    /// The batch's rows that loans learn from, each as its position, its customer and the loan. A table that has passed
    /// its [check](crate::Source::check_dates) gives no loan twice.
    pub(crate) fn matches(&self, batch: &Batch) -> Vec<(usize, CustomerKey, Row)> {
        if batch.periods.shared().is_some_and(|period| self.sieves_of(period).is_empty()) {
            return Vec::new();
        }
        let (mut passed, mut last) = (Vec::new(), None);
        for (at, row) in batch.live() {
            batch.ids.keys.get(at + AHEAD).inspect(|later| self.known.prefetch(id_hash(later)));
            let period = batch.periods[at];
            last.take_if(|(known, _)| *known != period);
            let &mut (_, sieves) = last.get_or_insert_with(|| (period, self.sieves_of(period)));
            let Some(((first, _), (latest, _))) = sieves.first().zip(sieves.last()) else { continue };
            let prefix = self.known.prefix(id_hash(row), || batch.ids.customers_key(at).prefix());
            if sieves.iter().any(|(_, sieve)| sieve.passes(prefix)) {
                passed.push((at, prefix, *first..=*latest));
            }
        }
        // The roster is searched in a loop of its own, so that the processor waits for several cache misses at once.
        let mut loans = Vec::with_capacity(passed.len());
        for (at, prefix, months) in passed {
            let own = self.roster.rows_with(prefix).filter(|&row| months.contains(&self.months.of(row)));
            loans.extend(own.map(|row| (at, row)));
        }
        let confirm = |(at, row)| {
            let customer = batch.ids.customers_key(at);
            (self.roster.fingerprint(row) == customer.fingerprint(&self.roster.salt()))
                .then_some((at, customer, row))
        };
        loans.into_iter().filter_map(confirm).collect()
    }

    /// The binned rows whose customers' hashes are at most `highest`, each with that hash and the months that would
    /// learn from it. The loans play no part.
    pub(crate) fn rows_up_to<'a>(
        &self,
        highest: u64,
        entries: &'a [Entry],
        cells: &'a [u8],
    ) -> impl Iterator<Item = (u64, RangeInclusive<Month>, &'a [u8])> {
        let rows = entries.iter().zip(cells.chunks((cells.len() / entries.len().max(1)).max(1)));
        rows.filter(move |(it, _)| customers_part(&it.key()) <= highest && it.is_live())
            .map(|(it, cells)| (customers_part(&it.key()), self.calendar.months(period_in(&it.key())), cells))
    }

    /// The sieves of the months that learn from a row with this period.
    fn sieves_of(&self, period: Period) -> &[(Month, Sieve)] {
        let months = self.calendar.months(period);
        let onwards = &self.sieves[self.sieves.partition_point(|it| it.0 < *months.start())..];
        &onwards[..onwards.partition_point(|it| it.0 <= *months.end())]
    }
}
