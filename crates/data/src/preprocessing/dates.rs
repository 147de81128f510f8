//! A dated history's columns of dates are left out.
//!
//! As a point on the calendar, every date that is newer than the matured loans would mean "just now". As an age it would
//! need today's month, which no file gives for certain, and a wrong month would move every customer's risk.

use super::{ColumnSample, Preprocessing, Sample};
use crate::{DataError, Moment, Problem, Source};

impl Preprocessing {
    /// [Fits](Self::fit) the bins that a member's tower learns from. If the table is dated, its dates count as nulls.
    pub fn fit_for_tower(source: &Source, is_label_holder: bool) -> Result<Self, DataError> {
        let names = source.features(is_label_holder);
        Self::of_sample_for_tower(source, Sample::draw(source, &names)?, is_label_holder)
    }

    pub(crate) fn of_sample_for_tower(
        source: &Source,
        mut sample: Sample,
        is_label_holder: bool,
    ) -> Result<Self, DataError> {
        let (names, mut left_out) = (source.features(is_label_holder), Vec::new());
        for (column, &name) in sample.columns.iter_mut().zip(&names) {
            if source.is_dated() && has_several_dates(column) {
                *column = ColumnSample::empty();
                left_out.push(name);
            }
        }
        if !is_label_holder && !names.is_empty() && left_out == names {
            return Err(source.error(Problem::OnlyDates));
        }
        let mut bins = Self::of(sample, &names, is_label_holder).with_null_codes_of(source);
        bins.columns.iter_mut().for_each(|it| it.is_left_out = left_out.contains(&it.name.as_str()));
        Ok(bins)
    }

    /// The names of the columns whose dates reach the model.
    pub fn columns_of_dates(&self) -> impl Iterator<Item = &str> {
        self.columns.iter().filter(|it| it.has_dates() && it.is_scored()).map(|it| it.name.as_str())
    }
}

/// Codes for "never" mean the same in every month, and so do times of day, which count as being on the first day of 1970.
fn has_several_dates(column: &ColumnSample) -> bool {
    let is_date = |&&it: &&f64| Moment((it * 1e6) as i64).is_likely() && it.abs() >= 86_400.0;
    let mut dates = column.numbers.iter().flatten().filter(is_date);
    !column.has_durations
        && column.stray_numbers().is_some()
        && dates.next().is_some_and(|first| dates.any(|it| it != first))
}
