//! Giving each loan the row that held just before its month began. A customer's rows may lie anywhere in the table, so
//! each that [may bear](Calendar::months) on a loan is sorted, and [one is chosen](choose) as the shards are made.

use std::collections::BTreeMap;

use charter::{CustomerKey, Row};

use crate::{
    Calendar, DataError, Moment, Month, Months, Period, Roster, Span,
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

    /// The batch's rows that may bear on loans, each as its position and the entry to sort it under.
    pub(crate) fn matches(&self, batch: &Batch) -> Vec<(usize, Entry)> {
        if batch.periods.shared().is_some_and(|period| self.sieves_of(period).is_empty()) {
            return Vec::new();
        }
        let (mut passed, mut last) = (Vec::new(), None);
        for (at, row) in batch.bearing() {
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
            (self.roster.fingerprint(row) == customer.fingerprint(&self.roster.salt())).then(|| {
                let month = self.months.of(row);
                (at, entry_of(customer, self.calendar.span(batch.periods[at]).since(month.start()), row))
            })
        };
        loans.into_iter().filter_map(confirm).collect()
    }

    /// The binned rows whose customers' hashes are at most `highest`, each with that hash and its span.
    /// The loans play no part.
    pub(crate) fn rows_up_to<'a>(
        &self,
        highest: u64,
        entries: &'a [Entry],
        cells: &'a [u8],
    ) -> impl Iterator<Item = (u64, Span, &'a [u8])> {
        let rows = entries.iter().zip(cells.chunks((cells.len() / entries.len().max(1)).max(1)));
        rows.filter(move |(it, _)| customers_part(&it.key()) <= highest && it.is_live())
            .map(|(it, cells)| (customers_part(&it.key()), self.calendar.span(period_in(&it.key())), cells))
    }

    /// The sieves of the months on which a row with this period may bear.
    fn sieves_of(&self, period: Period) -> &[(Month, Sieve)] {
        let months = self.calendar.months(self.calendar.span(period));
        let onwards = &self.sieves[self.sieves.partition_point(|it| it.0 < *months.start())..];
        &onwards[..onwards.partition_point(|it| it.0 <= *months.end())]
    }
}

/// Sorting needs only the start of the customer's key. The rest holds the row's span, counted from the loan's month.
fn entry_of(customer: CustomerKey, Span { from, to, end }: Span, Row(loan): Row) -> Entry {
    let [from, to, end] = [from, to, end].map(|it| it.0.to_le_bytes());
    Entry::new(CustomerKey(bytemuck::cast([customer.prefix().to_be_bytes(), from, to, end])), loan, false)
}

/// The span in an entry that a [`Join`] has made.
pub(crate) fn span_in(entry: &Entry) -> Span {
    let [from, to, end] = [1, 2, 3].map(|at| Moment(i64::from_le_bytes(entry.key().0.as_chunks().0[at])));
    Span { from, to, end }
}

/// Takes entries as their loan, their [span](span_in) and their position. Gives each loan with the position of its row.
pub(crate) fn choose(entries: &mut [(u32, Span, u32)]) -> impl Iterator<Item = (u32, u32)> {
    entries.sort_unstable();
    entries.chunk_by(|a, b| a.0 == b.0).filter_map(|own| {
        let (loan, _, position) = own[Span::holding(own.iter().map(|it| it.1), Moment(0))?];
        Some((loan, position))
    })
}
