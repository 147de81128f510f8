//! Giving each loan the row that held just before its month began.

use std::{collections::BTreeSet, ops::RangeInclusive};

use charter::{CustomerKey, Row};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{
    DataError, Moment, Month, Months, Period, Roster,
    source::{Batch, ROWS_PER_TASK},
};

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
    /// Those in which any loan began, in order.
    busy: Vec<Month>,
}

impl Join {
    /// `calendar` is the history's, and the rest is the bank's.
    pub fn new(calendar: Calendar, roster: Roster, months: Months) -> Result<Self, DataError> {
        roster.check_order()?;
        let mut busy = BTreeSet::new();
        busy.extend((0..roster.len() as u32).map(|row| months.of(Row(row))));
        Ok(Self { calendar, roster, months, busy: busy.into_iter().collect() })
    }

    /// Each position in the batch, with its customer and a loan that learns from it. A table that has passed its
    /// [check](crate::Source::check_dates) gives no loan twice.
    pub(crate) fn matches(&self, batch: &Batch) -> Vec<(usize, CustomerKey, Row)> {
        let (mut wanted, mut last) = (Vec::new(), None);
        for (at, _) in batch.live() {
            let period = batch.periods[at];
            last.take_if(|(known, _)| *known != period);
            let (_, months) = last.get_or_insert_with(|| (period, self.months_served(period)));
            wanted.extend(months.clone().map(|months| (at, months)));
        }
        wanted.par_chunks(ROWS_PER_TASK).flat_map_iter(|rows| self.loans_of(batch, rows)).collect()
    }

    /// `None` if no loan began in any of them, so that the row's customer need not be sought.
    fn months_served(&self, period: Period) -> Option<RangeInclusive<Month>> {
        let months = self.calendar.months(period);
        let first = self.busy.get(self.busy.partition_point(|it| it < months.start()))?;
        months.contains(first).then_some(months)
    }

    fn loans_of(
        &self,
        batch: &Batch,
        rows: &[(usize, RangeInclusive<Month>)],
    ) -> Vec<(usize, CustomerKey, Row)> {
        let (mut matches, mut rest) = (Vec::new(), rows.iter());
        self.roster.find_each(rows.iter().map(|&(at, _)| batch.ids.customers_key(at)), |&customer, first| {
            let Some(((at, months), Row(first))) = rest.next().zip(first) else { return };
            let onwards = &self.roster.fingerprints()[first as usize..];
            let loans =
                (first..).zip(onwards).take_while(|(_, it)| **it == onwards[0]).map(|(row, _)| Row(row));
            matches.extend(
                loans.filter(|&row| months.contains(&self.months.of(row))).map(|row| (*at, customer, row)),
            );
        });
        matches
    }
}
