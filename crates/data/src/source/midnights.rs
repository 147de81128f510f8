//! Noticing local midnights that were turned to UTC, and so fall into the month before their own.
//!
//! Such midnights pile up at one or two times of day, on a quarter of an hour. Real times spread over the clock. So a
//! pile is sought, and no other stamp in the column can vouch for it.

use std::{collections::BTreeMap, ops::AddAssign};

use arrow_array::Array;
use arrow_schema::DataType;

use super::{
    Cells, Source,
    days::{UTC, before_offset, is_utc},
};
use crate::{Moment, Problem};

const QUARTER: i64 = 15 * Moment::MICROS_PER_MINUTE;
/// So many times of day may have piles: midnight and three jobs, each in winter and in summer.
const MAX_PILES: usize = 8;
/// With more times of day than this, a few rows at one of them may be a small file's real times.
const FEW_TIMES: usize = 4;
/// A pile is higher than this many times the commonest of the other quarters.
const STANDS_OUT: u64 = 4;
/// Real times may come to one quarter by chance: this many, and one in a hundred.
const BY_CHANCE: u64 = 5;

/// The times of day of a column's stamps in UTC. London's midnights are UTC's in winter, so those say nothing.
#[derive(Clone, Default)]
pub(super) struct TimesOfDay {
    /// By how long it is until midnight.
    quarters: BTreeMap<i64, Quarter>,
    /// How many are on no quarter of an hour.
    others: u64,
}

#[derive(Clone, Copy, Default)]
struct Quarter {
    rows: u64,
    /// Whether one of them is on a month's last day.
    ends_a_month: bool,
}

impl TimesOfDay {
    /// Takes some cells with their moments, each of which stands for so many `rows`.
    pub fn of(cells: &Cells, moments: &[Option<Moment>], rows: u64) -> Self {
        let (mut times, text) = (Self::default(), cells.text());
        let are_stamps_in_utc = matches!(
            cells.typed().map(Array::data_type),
            Some(DataType::Timestamp(_, zone)) if zone.as_deref().is_none_or(is_utc)
        );
        // A folder's name stands for one of Parquet's stamps, and Spark writes no offset there.
        let says_utc = |cell: &str| {
            UTC.iter().any(|it| cell.trim_end().ends_with(it))
                || matches!(cells, Cells::Folder(..)) && before_offset(cell).is_none()
        };
        let is_in_utc = |at: usize| match &text {
            Some(text) => str::from_utf8(text.value(at)).is_ok_and(says_utc),
            None => are_stamps_in_utc,
        };
        for (at, moment) in moments.iter().enumerate() {
            // A year that stands for "always" has an odd offset.
            if let Some(moment) = moment.filter(|&it| it.is_likely() && it != it.midnight() && is_in_utc(at))
            {
                times.count(moment, rows);
            }
        }
        times
    }

    fn count(&mut self, moment: Moment, rows: u64) {
        let day = moment.midnight().plus(Moment::MICROS_PER_DAY);
        let offset = day.0 - moment.0;
        if offset % QUARTER == 0 {
            let quarter = self.quarters.entry(offset).or_default();
            quarter.rows += rows;
            quarter.ends_a_month = quarter.ends_a_month || day.end_of_named_month().is_some();
        } else {
            self.others += rows;
        }
    }

    /// Whether some pile may be of midnights, one of which begins a month.
    fn may_move_a_month(&self) -> bool {
        let mut counts = Vec::from_iter(self.quarters.values().map(|it| it.rows));
        counts.sort_unstable();
        // However many times of day there are, none is usual if each could be some zone's midnight.
        let is_any_real = self.others > 0 || self.quarters.keys().any(|&it| it > Moment::LARGEST_OFFSET);
        let rest = counts.iter().nth_back(MAX_PILES).copied().unwrap_or((counts.len() > FEW_TIMES).into());
        let usual = if is_any_real { rest } else { 0 };
        let least = (STANDS_OUT * usual + 1).max(self.others.min(BY_CHANCE + self.others / 100));
        self.quarters.range(..=Moment::LARGEST_OFFSET).any(|(_, it)| it.ends_a_month && it.rows >= least)
    }
}

impl AddAssign<&Self> for TimesOfDay {
    fn add_assign(&mut self, more: &Self) {
        self.others += more.others;
        for (&offset, theirs) in &more.quarters {
            let ours = self.quarters.entry(offset).or_default();
            ours.rows += theirs.rows;
            ours.ends_a_month |= theirs.ends_a_month;
        }
    }
}

impl Source {
    /// Refuses a column whose months depend on a zone that the description does not state.
    pub(super) fn require_zone(&self, column: &str, times: &TimesOfDay) -> Result<(), Problem> {
        let is_unsure = self.description.zone.is_none() && times.may_move_a_month();
        if is_unsure { Err(Problem::NoZone(column.into())) } else { Ok(()) }
    }
}
