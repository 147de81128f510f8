//! What tools on a member's own machine ask of a dated table, with no roster.

use std::time::Instant;

use charter::CustomerKey;
use parking_lot::Mutex;

use super::{CheckedDates, Source, find_columns, midnights::TimesOfDay};
use crate::{Calendar, DataError, Doubt, MONTH_COLUMN, Moment, Month, Problem, Span};

/// The most loans that are sought. That gives the share which find a row to a few thousandths.
const MAX_SOUGHT: usize = 1 << 18;

pub struct DateSurvey {
    pub calendar: Calendar,
    /// The days of its snapshots, or those on which its periods begin, in order.
    pub days: Vec<Moment>,
    pub rows: u64,
    pub doubt: Option<Doubt>,
    /// The share of the loans that find a row, if there were any and there was time.
    pub found: Option<f64>,
}

impl Source {
    /// Checks the dates as a run would, unless the `deadline` comes first. The `loans` must be in the order of their keys.
    pub fn survey_dates(
        &self,
        loans: &[(CustomerKey, Month)],
        deadline: Instant,
    ) -> Result<Option<DateSurvey>, DataError> {
        let carry_on = || if Instant::now() < deadline { Ok(()) } else { Err(DataError::Cancelled) };
        let Some(checked) = in_time(self.check_dates(&CheckedDates::default(), &carry_on))? else {
            return Ok(None);
        };
        let (calendar, found) = (checked.calendar(), Mutex::new(Vec::new()));
        let sought = &loans[..loans.len().min(MAX_SOUGHT)];
        let files = Vec::from_iter(self.filled().filter(|_| !sought.is_empty()));
        let searched = self.scan_files(&files, |_, batch| {
            let customers = batch.bearing().map(|(at, _)| (at, batch.ids.customers_key(at)));
            for (at, key) in customers.filter(|(_, key)| sought.last().is_some_and(|last| *key <= last.0)) {
                let (first, span) =
                    (sought.partition_point(|it| it.0 < key), calendar.span(batch.periods[at]));
                let own = (first..sought.len()).take_while(|&loan| sought[loan].0 == key);
                for loan in own.filter(|&loan| calendar.months(span).contains(&sought[loan].1)) {
                    found.lock().push((loan, span, batch.is_deleted(at)));
                }
            }
            carry_on()
        });
        let found = in_time(searched)?.filter(|()| !sought.is_empty()).map(|()| {
            let mut found = found.into_inner();
            found.sort_unstable();
            let holding = |own: &[(usize, Span, bool)]| {
                Span::holding(own.iter().map(|it| it.1), sought[own[0].0].1.start()).filter(|&at| !own[at].2)
            };
            found.chunk_by(|a, b| a.0 == b.0).filter_map(holding).count() as f64 / sought.len() as f64
        });
        let (days, doubt) = (checked.days(), self.doubt_of_dates(&checked));
        Ok(Some(DateSurvey {
            calendar,
            rows: days.values().sum(),
            days: days.into_keys().collect(),
            doubt,
            found,
        }))
    }

    /// For a file of labels, the month of each of these customers' loan. The customers must be sorted.
    pub fn months_of(&self, customers: &[CustomerKey]) -> Result<Vec<Option<Month>>, DataError> {
        let (months, times) = self.read_months(customers)?;
        self.require_zone(MONTH_COLUMN, &times).map_err(|it| self.error(it))?;
        Ok(months)
    }

    /// Whether a file of labels dates the loan of any of these customers, in whatever zone. The customers must be sorted.
    pub fn dates_a_loan_of(&self, customers: &[CustomerKey]) -> bool {
        self.read_months(customers).is_ok_and(|(months, _)| months.iter().any(Option::is_some))
    }

    fn read_months(&self, customers: &[CustomerKey]) -> Result<(Vec<Option<Month>>, TimesOfDay), DataError> {
        let names = Vec::from_iter(self.columns.keys().map(String::as_str));
        find_columns(&[MONTH_COLUMN], &names)[0].ok_or_else(|| self.error(Problem::NoMonths))?;
        let (mut months, mut times) = (vec![None; customers.len()], TimesOfDay::default());
        self.scan(&[MONTH_COLUMN], |batch| {
            let dates = self
                .moments(&batch.columns[0], MONTH_COLUMN, batch.first_row)
                .map_err(|it| self.error(it))?;
            times += &TimesOfDay::of(&batch.columns[0], &dates, 1);
            for (at, place) in
                batch.live().filter_map(|(at, key)| Some((at, customers.binary_search(key).ok()?)))
            {
                months[place] = dates[at].map(Month::of).or(months[place]);
            }
            Ok(())
        })?;
        Ok((months, times))
    }
}

fn in_time<T>(outcome: Result<T, DataError>) -> Result<Option<T>, DataError> {
    match outcome {
        Err(DataError::Cancelled) => Ok(None),
        outcome => outcome.map(Some),
    }
}
