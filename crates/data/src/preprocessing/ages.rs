//! A date in a dated history is learned as the time before its loan's month. As a point on the calendar, every date that
//! is newer than the matured loans would mean "just now".
//!
//! The bins stay on the calendar, as it looks from one month, their *origin*. A date that is seen from another month is
//! moved by the time between the two. Today's rows are seen from the month that the run has pinned.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Bins, Column, Preprocessing, Sample};
use crate::{DataError, Moment, Month, Period, Source, source::Numbers};

/// One date in so many may be a typing error, and so says nothing of how late the others are.
const STRAYS_ONE_IN: u64 = 500;
/// A column is of past events if fewer than one date in so many comes after its row's month.
const FUTURE_ONE_IN: usize = 4 * STRAYS_ONE_IN as usize;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Ages {
    origin: Month,
    /// The month that today's rows are seen from.
    today: Month,
    /// Whether its dates are of past events, so that today cannot be earlier than they are.
    are_past: bool,
}

impl Ages {
    /// Moves a column's sampled `numbers` to the `origin`. `dates` has the place of each time, and its row's period.
    /// `None` if they are not several dates, since one date that everybody shares would only tell the loans' months apart.
    pub(super) fn fit(numbers: &mut [f64], dates: &[(usize, Period)], origin: Month) -> Option<Self> {
        let dates = Vec::from_iter(dates.iter().filter(|&&(at, _)| is_real(numbers[at])));
        dates.windows(2).find(|pair| numbers[pair[0].0] != numbers[pair[1].0])?;
        let mut ages = Self { origin, today: origin, are_past: false };
        dates.iter().for_each(|&&(at, period)| numbers[at] += ages.shift_from(ages.month_of(period)));
        let limit = origin.start().plus(Moment::MICROS_PER_DAY).seconds();
        ages.are_past = FUTURE_ONE_IN * dates.iter().filter(|it| numbers[it.0] > limit).count() < dates.len();
        Some(ages)
    }

    /// The month that a history's row is seen from in the bins and the profile, which no loan may steer: about the last
    /// that it serves.
    pub fn month_of(self, Period { from, to }: Period) -> Month {
        Month::of(to).min(self.origin).max(Month::of(from).plus(1))
    }

    /// The seconds by which a date is moved, if it is seen from this month.
    pub fn shift_from(self, month: Month) -> f64 {
        self.origin.start().seconds() - month.start().seconds()
    }

    pub(super) fn todays_shift(self) -> f64 {
        self.shift_from(self.today)
    }

    /// The least and the most by which the moved dates of an `earlier` table may differ in this one. A date that stays
    /// grows older, and one that keeps up with the calendar, as that of a last payment does, stays as old as it was.
    pub(super) fn drift_since(self, earlier: Self) -> [f64; 2] {
        let (as_old, older) = (self.shift_from(earlier.origin), self.todays_shift() - earlier.todays_shift());
        [as_old.min(older), as_old.max(older)]
    }
}

/// Each cell's date, or NaN if it has none that moves.
pub(super) fn real_dates(numbers: &Numbers) -> impl Iterator<Item = f64> {
    let date = |(at, &it): (usize, &f64)| if numbers.is_time(at) && is_real(it) { it } else { f64::NAN };
    numbers.values.iter().enumerate().map(date)
}

/// Codes for "never" do not move, and nor do times of day, which count as being on the first day of 1970.
fn is_real(seconds: f64) -> bool {
    Moment((seconds * 1e6) as i64).is_likely() && seconds.abs() >= 86_400.0
}

/// The month that follows some dates, given how many there are of each day. If they reach into a month, it is the one whose
/// start is nearer, unless that month has just one day, and so is named by it.
pub(crate) fn month_after(days: &BTreeMap<Moment, u64>) -> Option<Month> {
    let likely = || days.iter().filter(|(day, _)| day.is_likely());
    let mut strays = likely().map(|it| it.1).sum::<u64>() / STRAYS_ONE_IN;
    let (&latest, _) =
        likely().rfind(|(_, count)| strays.checked_sub(**count).map(|left| strays = left).is_none())?;
    let month = Month::of(latest);
    let is_named = days.range(month.start()..month.plus(1).start()).count() == 1;
    Some(if is_named { month.plus(1) } else { Month::of(latest.plus(16 * Moment::MICROS_PER_DAY)) })
}

impl Preprocessing {
    /// Fits to a dated history whose rows reach up to a month, and so learns its dates as ages.
    pub fn fit_to_history(source: &Source, is_label_holder: bool, month: Month) -> Result<Self, DataError> {
        let names = source.features(is_label_holder);
        let mut sample = Sample::draw(source, &names)?;
        sample.see_dates_from(month);
        Ok(Self::of(sample, &names, is_label_holder).with_null_codes_of(source))
    }

    /// The month that today's dates are seen from, unless these bins read no date as an age.
    pub fn month(&self) -> Option<Month> {
        self.columns.iter().find_map(|it| Some(it.ages?.today))
    }

    /// These bins, seeing today's dates from a month.
    #[must_use]
    pub fn in_month(mut self, month: Option<Month>) -> Self {
        let ages = self.columns.iter_mut().filter_map(|it| it.ages.as_mut());
        ages.for_each(|it| it.today = month.unwrap_or(it.origin));
        self
    }

    /// These bins as they were fitted, and as they are stored and signed. They then stay the same from month to month.
    #[must_use]
    pub fn as_fitted(&self) -> Self {
        self.clone().in_month(None)
    }

    /// These bins for a run on this `table`, whose history reaches up to a month if it has one. No clock has a say, so the
    /// same files give the same rows. The history may lag, so the table's own dates of past events count too.
    pub fn for_run(self, table: &Source, history: Option<Month>) -> Result<Self, DataError> {
        let past = self.columns.iter().filter(|it| it.ages.is_some_and(|ages| ages.are_past));
        let names = Vec::from_iter(past.map(|it| it.name.as_str()));
        let sampled = if names.is_empty() { Vec::new() } else { Sample::draw(table, &names)?.columns };
        let own = sampled.into_iter().filter_map(|column| {
            let mut days = BTreeMap::new();
            let dates = column.numbers?.into_iter().filter(|&it| is_real(it));
            dates.for_each(|it| *days.entry(Moment::of_seconds(it).midnight()).or_default() += 1);
            month_after(&days)
        });
        let month = own.chain(history.or(self.month())).max();
        Ok(self.in_month(month))
    }

    /// The names of the columns whose dates reach the model.
    pub fn columns_of_dates(&self) -> impl Iterator<Item = &str> {
        self.columns.iter().filter(|it| it.has_dates() && it.is_scored()).map(|it| it.name.as_str())
    }
}

impl Column {
    /// What a cell of `old` would be in this column. If it could be any of several, the one nearest to `now`.
    pub(super) fn translate(&self, old: &Self, cell: u8, now: u8) -> Option<u8> {
        let drift = match (self.ages, old.ages) {
            (None, None) => [0.0; 2],
            (Some(ages), Some(earlier)) => ages.drift_since(earlier),
            // An age says nothing of a day, nor a day of an age.
            _ => return None,
        };
        match (&self.bins, &old.bins) {
            (Bins::Numbers(new), Bins::Numbers(old)) => Some(new.translate((old, drift), cell, now)),
            (Bins::Categories(new), Bins::Categories(old)) => Some(new.translate(old, cell, now)),
            _ => None,
        }
    }
}
