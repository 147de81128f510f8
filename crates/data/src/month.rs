//! The times that a dated history knows: the moments of its rows, and the months of the bank's loans.

use std::fmt;

use bytes::Bytes;
use charter::Row;
use chrono::{DateTime, Datelike, NaiveDate, NaiveTime};
use safetensors::Dtype;
use serde::{Deserialize, Serialize};

use crate::{DataError, Roster, Tensor};

const MONTHS: Tensor = Tensor { name: "loans' months", dtype: Dtype::U16 };

/// Microseconds since 1970, in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Moment(pub i64);

/// A calendar month, counted from January of the year 0. Any later than 16 bits can hold counts as the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Month(u16);

impl Moment {
    pub const MICROS_PER_DAY: i64 = 86_400_000_000;
    pub(crate) const MICROS_PER_MINUTE: i64 = 60_000_000;
    /// How far any zone's clocks are from UTC, at most.
    pub(crate) const LARGEST_OFFSET: i64 = 14 * 60 * Self::MICROS_PER_MINUTE;

    pub(crate) fn of_seconds(seconds: f64) -> Self {
        Self((seconds * 1e6).round() as i64)
    }

    #[must_use]
    pub(crate) fn plus(self, micros: i64) -> Self {
        Self(self.0.saturating_add(micros))
    }

    /// Whether it lies between 1901 and 2099. Writers use other years, such as 1900 and 9999, for "never".
    pub(crate) fn is_likely(self) -> bool {
        (-25_202 * Self::MICROS_PER_DAY..47_482 * Self::MICROS_PER_DAY).contains(&self.0)
    }

    /// Whether it is at 23:59, which is how a day's end is written, with as many nines as the database has.
    pub(crate) fn is_in_last_minute(self) -> bool {
        self.0.rem_euclid(Self::MICROS_PER_DAY) >= Self::MICROS_PER_DAY - Self::MICROS_PER_MINUTE
    }

    /// The start of the next month, if this is the start of one.
    pub(crate) fn end_of_named_month(self) -> Option<Self> {
        Some(Month::of(self)).filter(|it| it.start() == self).map(|it| it.plus(1).start())
    }

    /// The start of its day.
    #[must_use]
    pub fn midnight(self) -> Self {
        Self(self.0.saturating_sub(self.0.rem_euclid(Self::MICROS_PER_DAY)))
    }

    /// Its day, which is shown as `2026-01-31`.
    pub fn date(self) -> NaiveDate {
        let beyond = if self.0 < 0 { NaiveDate::MIN } else { NaiveDate::MAX };
        DateTime::from_timestamp_micros(self.0).map_or(beyond, |it| it.date_naive())
    }
}

impl From<NaiveDate> for Moment {
    fn from(date: NaiveDate) -> Self {
        Self(date.and_time(NaiveTime::MIN).and_utc().timestamp_micros())
    }
}

impl Month {
    /// January is 1.
    pub fn new(year: i32, month: u32) -> Self {
        Self(0).plus(year.saturating_mul(12).saturating_add(month as i32 - 1))
    }

    pub fn of(moment: Moment) -> Self {
        let date = moment.date();
        Self::new(date.year(), date.month())
    }

    #[must_use]
    pub fn plus(self, months: i32) -> Self {
        Self(i32::from(self.0).saturating_add(months).clamp(0, u16::MAX.into()) as u16)
    }

    /// How many months later it is than `earlier`.
    pub fn since(self, earlier: Self) -> i32 {
        i32::from(self.0) - i32::from(earlier.0)
    }

    /// The start of its first day.
    pub fn start(self) -> Moment {
        let first = NaiveDate::from_ymd_opt((self.0 / 12).into(), u32::from(self.0 % 12) + 1, 1);
        first.expect("every month has a first day").into()
    }
}

impl fmt::Display for Month {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:04}-{:02}", self.0 / 12, self.0 % 12 + 1)
    }
}

/// The month of each row of a [roster of loans](Roster::of_stored). It is all that members learn of when a loan began.
#[derive(Clone)]
pub struct Months {
    file: Bytes,
    months: Bytes,
}

impl Months {
    pub fn new(months: &[Month]) -> Self {
        let (mut file, start) = MONTHS.zeros(&[months.len()]).expect("the shape is well formed");
        let places = file[start..].as_chunks_mut().0.iter_mut();
        places.zip(months).for_each(|(place, month)| *place = month.0.to_le_bytes());
        let file = Bytes::from(file);
        Self { months: file.slice(start..), file }
    }

    pub fn from_bytes(file: Bytes, roster: &Roster) -> Result<Self, DataError> {
        match MONTHS.read(&file)? {
            ([rows], months) if rows == roster.len() => Ok(Self { file, months }),
            _ => Err(MONTHS.damaged("it does not have a month for each of the roster's rows")),
        }
    }

    pub fn to_bytes(&self) -> Bytes {
        self.file.clone()
    }

    /// # Panics
    /// If the row is not of its roster.
    #[inline]
    pub fn of(&self, row: Row) -> Month {
        Month(u16::from_le_bytes(self.months.as_chunks().0[row.0 as usize]))
    }
}
