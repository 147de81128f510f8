//! Giving each loan the row that held just before its month began.

use std::ops::RangeInclusive;

use charter::Row;
use serde::{Deserialize, Serialize};

use crate::{DataError, Moment, Month, Months, Period, Roster, source::Batch};

/// What only the whole of a dated table shows of how long each row held.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Calendar {
    /// Their days, in order. Each holds until the next, whether or not that has the same customers.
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
}

impl Join {
    /// `calendar` is the history's, and the rest is the bank's.
    pub fn new(calendar: Calendar, roster: Roster, months: Months) -> Result<Self, DataError> {
        roster.check_order()?;
        Ok(Self { calendar, roster, months })
    }

    /// Each position in the batch with a loan that learns from it. A table that has passed its
    /// [check](crate::Source::check_dates) gives no loan twice.
    pub(crate) fn matches(&self, batch: &Batch) -> Vec<(usize, Row)> {
        let (mut matches, fingerprints) = (Vec::new(), self.roster.fingerprints());
        let mut last = None;
        for (at, (first, &period)) in batch.rows_in(&self.roster).into_iter().zip(&batch.periods).enumerate()
        {
            let Some(Row(first)) = first else { continue };
            last.take_if(|(known, _)| *known != period);
            let (_, months) = last.get_or_insert_with(|| (period, self.calendar.months(period)));
            let rest = &fingerprints[first as usize..];
            let loans = (first..).zip(rest).take_while(|(_, it)| **it == rest[0]).map(|(row, _)| Row(row));
            matches.extend(loans.filter(|&row| months.contains(&self.months.of(row))).map(|row| (at, row)));
        }
        matches
    }
}
