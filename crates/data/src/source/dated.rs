//! The columns that say when each of a history's rows held.

use std::{ops::Index, path::PathBuf};

use charter::CustomerKey;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::{
    Batch, Cells, Description, Source,
    changes::{Change, Changes},
    days::are_months,
    declared::DatePattern,
    midnights::TimesOfDay,
    parts::Part,
};
use crate::{DataError, Moment, Problem, known_keys::IdHash};

/// The columns of a table whose rows each held for a while.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Valid {
    pub from: String,
    pub to: String,
}

/// Where the bank lists its loans.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Loans {
    /// The table of loans, named in the same way as a description's `source`.
    pub source: PathBuf,
    /// The column of the loans' own IDs.
    pub id: String,
    /// The column of the days on which they began.
    pub date: String,
    /// A loan counts once it is so many months old.
    pub matures_months: u16,
}

/// When a row held, as its table writes that. A snapshot's row has the start of its day twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Period {
    pub from: Moment,
    /// `Moment(i64::MAX)` for a row that still holds.
    pub to: Moment,
}

impl Period {
    pub const NO_END: Moment = Moment(i64::MAX);
    /// The `to` of a snapshot's deleted row, which therefore sorts before a live one of the same day.
    const DELETION: Moment = Moment(i64::MIN);

    /// Whether this is a snapshot's word that its customer had no row on that day.
    pub fn is_deletion(self) -> bool {
        self.to == Self::DELETION
    }
}

/// When each of a batch's rows held: none for an undated table, and often one for all, as in a snapshot.
#[derive(Default)]
pub(crate) struct Periods {
    all: Vec<Period>,
    /// Whether their ends are written as months, with no day.
    pub end_in_months: bool,
    pub(super) starts: TimesOfDay,
}

impl Periods {
    #[inline]
    pub fn get(&self, at: usize) -> Option<Period> {
        self.all.get(if self.all.len() == 1 { 0 } else { at }).copied()
    }

    /// The one period of all the rows, if they are known to have just one.
    pub fn shared(&self) -> Option<Period> {
        if let [only] = self.all[..] { Some(only) } else { None }
    }
}

impl Index<usize> for Periods {
    type Output = Period;

    #[inline]
    fn index(&self, at: usize) -> &Period {
        &self.all[if self.all.len() == 1 { 0 } else { at }]
    }
}

impl Description {
    /// Whether a customer may have many rows, each for another time.
    pub fn is_dated(&self) -> bool {
        self.as_of.is_some() || self.valid.is_some()
    }

    /// The columns of dates: none, the one of snapshots, or the two of periods.
    pub(super) fn date_columns(&self) -> impl Iterator<Item = &str> {
        self.as_of.iter().chain(self.valid.iter().flat_map(|it| [&it.from, &it.to])).map(String::as_str)
    }

    /// What is wrong with its lines about dates, if anything.
    pub(super) fn fault_of_dates(&self) -> Option<&'static str> {
        let has_other_role = |column| column == self.id() || self.ignores(column);
        if self.as_of.is_some() && self.valid.is_some() {
            Some("a table has `as_of` for snapshots or `valid` for periods, and not both")
        } else if self.loans.is_some() && !self.is_dated() {
            Some("`loans` needs `as_of` or `valid` too, so that each loan finds the row of its month")
        } else if self.date_columns().any(has_other_role) || self.valid.iter().any(|it| it.from == it.to) {
            Some("`id`, `ignore` and the dates under `as_of` or `valid` must name different columns")
        } else {
            None
        }
    }
}

impl Source {
    pub fn is_dated(&self) -> bool {
        self.description.is_dated()
    }

    pub(crate) fn has_periods(&self) -> bool {
        self.description.valid.is_some()
    }

    pub fn require_undated(&self) -> Result<(), DataError> {
        if self.is_dated() { Err(self.error(Problem::Dated)) } else { Ok(()) }
    }

    /// The names of the column that `as_of` names, or of the two that `valid` does.
    pub fn date_columns(&self) -> impl Iterator<Item = &str> {
        self.description.date_columns()
    }

    /// Reads each row's period from the cells of the [`Self::date_columns`]. A `deleted` row need have no dates.
    pub(super) fn periods(
        &self,
        part: &Part,
        mut columns: Vec<Cells>,
        (deleted, changes): (Option<&[bool]>, Option<&Changes>),
        first_row: u64,
    ) -> Result<Periods, Problem> {
        let deletions = match (&columns[..], changes.filter(|it| it.kinds.contains(&Change::Deleted))) {
            ([days], Some(changes)) => self.days_of_deletions(days, changes),
            _ => Vec::new(),
        };
        let mut rows_each = 1;
        if deleted.is_none() && columns.iter().all(are_all_alike) {
            rows_each = columns.first().map_or(1, Cells::len) as u64;
            columns.iter_mut().for_each(|cells| *cells = cells.slice(0, 1));
        }
        let pattern = self.date_columns().nth(1).and_then(|to| self.description.date_patterns()?.of(to));
        let end_in_months =
            pattern.is_some_and(DatePattern::is_of_months) || columns.get(1).is_some_and(are_months);
        let mut starts = None;
        let read = |(name, mut cells): (&str, Cells)| {
            self.interpret((part, name), &mut cells, deleted, first_row)?;
            let moments = self.moments(&cells, name, first_row)?;
            starts.get_or_insert_with(|| TimesOfDay::of(&cells, &moments, rows_each));
            Ok::<_, Problem>(moments)
        };
        let columns: Vec<_> = self.date_columns().zip(columns).map(read).collect::<Result<_, _>>()?;
        let name = |column: usize| self.date_columns().nth(column).unwrap_or_default().into();
        let period = |(at, &from): (usize, &Option<Moment>)| {
            if let Some(Some(day)) = deletions.get(at) {
                return Ok(Period { from: day.midnight(), to: Period::DELETION });
            }
            let row = first_row + at as u64;
            let from = from.or(deleted.is_some_and(|marks| marks[at]).then_some(Moment(0)));
            let from = from.ok_or_else(|| Problem::NoDate { column: name(0), row })?;
            let last = |to: Moment| end_in_months.then(|| to.end_of_named_month()).flatten().unwrap_or(to);
            match columns.get(1).map(|ends| ends[at].unwrap_or(Period::NO_END)) {
                None => Ok(Period { from: from.midnight(), to: from.midnight() }),
                // Where `to` is a row's last day, one that was replaced on its first ends the day before.
                Some(to) if last(to) < from.plus(-Moment::MICROS_PER_DAY) => {
                    Err(Problem::EndsFirst { column: name(1), row })
                }
                Some(to) => Ok(Period { from, to }),
            }
        };
        let all = columns.first().into_iter().flatten().enumerate().map(period).collect::<Result<_, _>>()?;
        Ok(Periods { all, end_in_months, starts: starts.unwrap_or_default() })
    }

    /// For each of a snapshot's rows, its date if it is a deletion that has one. Tools fill some with zeros.
    fn days_of_deletions(&self, days: &Cells, changes: &Changes) -> Vec<Option<Moment>> {
        let name = self.date_columns().next().unwrap_or_default();
        let mut days = days.clone();
        days.blank(&Vec::from_iter(changes.kinds.iter().map(|&it| it != Change::Deleted)));
        let days = self.description.interpret(name, days);
        let each = |at| self.moments(&days.slice(at, 1), name, 0).ok()?[0];
        self.moments(&days, name, 0).unwrap_or_else(|_| (0..days.len()).map(each).collect())
    }
}

impl Batch {
    /// Whether a dated row bears on what loans get: it is live, or is a [deletion](Period::is_deletion) in a snapshot.
    #[inline]
    pub fn bears(&self, at: usize) -> bool {
        !self.is_deleted(at) || self.periods[at].is_deletion()
    }

    /// The positions and keys of the rows that [bear](Self::bears) on it.
    pub fn bearing(&self) -> impl Iterator<Item = (usize, &CustomerKey)> {
        self.ids.keys.iter().enumerate().filter(|&(at, _)| self.bears(at))
    }
}

fn are_all_alike(cells: &Cells) -> bool {
    let Some(pairs) = cells.len().checked_sub(1) else { return false };
    match (cells.slice(0, pairs), cells.slice(1, pairs)) {
        (Cells::Typed(these), Cells::Typed(next)) => *these == *next,
        // A folder gives all of its rows one value.
        (Cells::Folder(..), _) => true,
        (these, next) => these.text() == next.text(),
    }
}

/// The key of one dated row among [its batch's keys](super::Ids::keys): a cheap hash of the ID, with the period.
/// Samples go by the key's start, and so take other customers at each date. The customer's own key would cost far more
/// to work out, and most rows never need it.
#[inline]
pub(super) fn row_key(id: &[u8], period: Period) -> CustomerKey {
    key_of_hashes(xxh3_128(id), (period, hash_of(period)))
}

/// The [`row_key`] of each of a batch's rows, whose IDs are these integers.
pub(super) fn row_keys<T: itoa::Integer>(ids: &[T], periods: &Periods) -> Vec<CustomerKey> {
    const AT_ONCE: usize = 32;
    let (mut keys, mut buffers) = (Vec::with_capacity(ids.len()), [itoa::Buffer::new(); AT_ONCE]);
    let with_hash = |period| (period, hash_of(period));
    let shared = periods.shared().map(with_hash);
    for ids in ids.chunks(AT_ONCE) {
        // Format all the IDs before hashing any. The processor stalls if it reads digits that it has only just written.
        let mut texts = [""; AT_ONCE];
        texts
            .iter_mut()
            .zip(&mut buffers)
            .zip(ids)
            .for_each(|((text, buffer), &id)| *text = buffer.format(id));
        let period = |at| shared.unwrap_or_else(|| with_hash(periods[at]));
        let rows = texts[..ids.len()].iter().zip(keys.len()..);
        keys.extend(rows.map(|(text, at)| key_of_hashes(xxh3_128(text.as_bytes()), period(at))));
    }
    keys
}

#[inline(always)]
fn key_of_hashes(id: u128, (period, of_period): (Period, u64)) -> CustomerKey {
    let (start, customer) = ((id as u64 ^ of_period).to_be_bytes(), ((id >> 64) as u64).to_be_bytes());
    CustomerKey(bytemuck::cast([start, customer, period.from.0.to_le_bytes(), period.to.0.to_le_bytes()]))
}

#[inline]
fn hash_of(Period { from, to }: Period) -> u64 {
    xxh3_64([from.0.to_le_bytes(), to.0.to_le_bytes()].as_flattened())
}

/// The part of a [`row_key`] that all of one customer's rows have alike.
#[inline]
pub(crate) fn customers_part(row: &CustomerKey) -> u64 {
    u64::from_be_bytes(row.0.as_chunks().0[1])
}

/// The period in a [`row_key`].
#[inline]
pub(crate) fn period_in(row: &CustomerKey) -> Period {
    let [from, to] = [2, 3].map(|at| Moment(i64::from_le_bytes(row.0.as_chunks().0[at])));
    Period { from, to }
}

/// The whole hash of the ID in a [`row_key`].
#[inline]
pub(crate) fn id_hash(row: &CustomerKey) -> IdHash {
    [customers_part(row), row.prefix() ^ hash_of(period_in(row))]
}
