//! How each of a member's columns becomes one byte, and which inputs those bytes become.

mod binner;
mod categories;
mod exposure;
mod layout;
mod lookalikes;
mod movement;
mod numbers;
mod picked;
mod sample;

use std::{cmp::Reverse, sync::OnceLock};

use charter::{Digest, Input, Secret};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

pub(crate) use self::{
    binner::Binner,
    categories::{CategoryBins, MAX_FREQUENT, OTHER},
    layout::Layout,
    lookalikes::Search,
    movement::Cohort,
};
pub use self::{binner::RowBinner, exposure::BinMeans};
use self::{
    numbers::{NumberBins, NumberIndex},
    sample::{ColumnSample, Sample},
};
use crate::{
    DataError, Kind, Source,
    source::{Cells, Misfit},
};

/// The byte of a null in any column, and so of every column of a customer that the member lacks.
pub const MISSING: u8 = 0;

/// Whether a row has any cell that is not null. One that has none is as if the member lacked the customer.
pub fn has_record(cells: &[u8]) -> bool {
    cells.iter().any(|&cell| cell != MISSING)
}
/// What fewer rows than this have in common is not worth an input.
const COMMON_SHARE: f64 = 0.005;

/// What a member learned about its own columns. It holds quantiles of raw values, so it never leaves the
/// member's store.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Preprocessing {
    /// In the order of a row's bytes: the numbers that vary, by name, then the rest, by name.
    columns: Vec<Column>,
    /// Whether one input says that the whole row is missing.
    marks_absent: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    salt: Option<Digest>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Column {
    name: String,
    bins: Bins,
    /// Whether one input says that this column is missing.
    marks_missing: bool,
    /// Whether the bins were fitted to durations, and so are known to count seconds.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_durations: bool,
    /// Whether they were fitted to dates, times or durations. Release 2.0.0 never said so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_times: bool,
    /// Whether they are known to have been fitted to numbers that were none of those.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_no_times: bool,
    /// Whether some dates had strayed among those numbers, as text. They are let through, or the table would be refused.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_stray_times: bool,
    /// In a column of dates, the ranges of the only [bare](Cells::bare) numbers that it takes, since its table had them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    stray_numbers: Option<Vec<[f64; 2]>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Bins {
    Numbers(NumberBins),
    Categories(CategoryBins),
    /// Only nulls were seen, so the model learned nothing here, and whatever comes later counts as null.
    Nothing,
}

impl Preprocessing {
    /// Fits on a bounded sample of the file's rows. The label holder's labels are never read.
    pub fn fit(source: &Source, is_label_holder: bool) -> Result<Self, DataError> {
        let names = source.features(is_label_holder);
        let sample = Sample::draw(source, &names)?;
        let marked = worth_marking_missing(&sample);
        let mut columns: Vec<Column> = (sample.columns.into_par_iter().zip(names).enumerate())
            .map(|(index, (values, name))| Column {
                name: name.into(),
                has_durations: values.has_durations,
                has_times: values.has_times(),
                has_no_times: values.numbers.is_some() && !values.has_times(),
                has_stray_times: values.numbers.is_some() && !values.has_times() && values.has_any_time,
                stray_numbers: values.stray_numbers(),
                bins: Bins::fit(values, sample.rows),
                marks_missing: marked.contains(&index),
            })
            .collect();
        columns.sort_by_key(|column| !column.is_scored());
        // The roster is the label holder's own file. Any other member may lack some of its customers.
        let marks_absent = !is_label_holder && !columns.is_empty();
        Ok(Self { columns, marks_absent, salt: None })
    }

    /// The same, with a digest that cannot be found by guessing at the bins.
    #[must_use]
    pub fn salted(self, secret: &Secret) -> Self {
        Self { salt: Some(Digest(*secret.derive("preprocessing's salt").expose())), ..self }
    }

    /// The width of a decoded row. It can be 0 if no column varies.
    pub fn inputs(&self) -> usize {
        Layout::of(self).inputs()
    }

    /// The names of the columns, one for each byte of a shard's row.
    pub fn columns(&self) -> impl ExactSizeIterator<Item = &str> {
        self.columns.iter().map(|column| column.name.as_str())
    }

    /// What each of the [`Self::columns`] is read as.
    pub fn kinds(&self) -> impl Iterator<Item = Kind> {
        self.columns.iter().map(|column| match column.bins {
            Bins::Numbers(_) => Kind::Numbers,
            Bins::Categories(_) => Kind::Categories,
            Bins::Nothing => Kind::Nothing,
        })
    }

    /// The name and the bins of each column of categories.
    pub(crate) fn categories(&self) -> impl Iterator<Item = (&str, &CategoryBins)> {
        self.columns.iter().filter_map(|column| match &column.bins {
            Bins::Categories(bins) => Some((column.name.as_str(), bins)),
            Bins::Numbers(_) | Bins::Nothing => None,
        })
    }

    /// Gives a function that writes the inputs of one row of cells.
    pub fn decoder(&self) -> impl Fn(&[u8], &mut [Input]) + Sync + use<> {
        let layout = Layout::of(self);
        move |cells, inputs| layout.decode(cells, inputs)
    }

    /// The cells of a row with a number for each column, where NaN is null. It is short if there are too few.
    pub fn bin_numbers(&self, row: &[f64]) -> Vec<u8> {
        let cell = |(column, &number): (&Column, &f64)| match &column.bins {
            Bins::Numbers(bins) => bins.index().bin(&[number])[0],
            Bins::Categories(_) | Bins::Nothing => MISSING,
        };
        self.columns.iter().zip(row).map(cell).collect()
    }

    /// For each column, whether it is a measurement, and not a category, a flag or a count.
    pub fn measurements(&self) -> Vec<bool> {
        let is_measurement = |column: &Column| match &column.bins {
            Bins::Numbers(bins) => bins.bytes().count() >= movement::MANY_VALUES,
            _ => false,
        };
        self.columns.iter().map(is_measurement).collect()
    }

    /// For each column, every cell that it can hold.
    pub(crate) fn possible_cells(&self) -> impl Iterator<Item = Vec<u8>> {
        self.columns.iter().map(|column| match &column.bins {
            Bins::Numbers(bins) => [MISSING].into_iter().chain(bins.bytes()).collect(),
            Bins::Categories(bins) => (MISSING..bins.bytes_end()).collect(),
            Bins::Nothing => vec![MISSING],
        })
    }

    /// All that a cell tells of the value that it was made from.
    pub(crate) fn describe(&self, column: usize, cell: u8) -> String {
        match &self.columns[column].bins {
            _ if cell == MISSING => "(missing)".into(),
            Bins::Numbers(bins) => format!("({})", bins.describe(cell)),
            Bins::Categories(_) | Bins::Nothing => "(an earlier category)".into(),
        }
    }

    /// The same, beside a value from a later file that gives the same cell. The value that was scored may be another.
    pub(crate) fn describe_beside(&self, column: usize, cell: u8, today: &str) -> String {
        match &self.columns[column].bins {
            Bins::Numbers(bins) => format!("({}; today's file has {today})", bins.describe(cell)),
            Bins::Categories(_) | Bins::Nothing => format!("(scored like {today}, which today's file has)"),
        }
    }
}

impl Column {
    fn is_scored(&self) -> bool {
        matches!(&self.bins, Bins::Numbers(bins) if bins.varies())
    }

    /// Writers that lose a duration's or a time's type leave its ticks, in any unit. Text can spell a time, but no duration.
    /// Bins that were fitted to bare numbers could be in any unit too.
    fn would_guess_unit(&self, cells: &Cells, is_from_2_0: bool) -> bool {
        // Release 2.0.0 acknowledged bare numbers as seconds, so its bins go on reading those that it logged.
        let took_seconds = is_from_2_0 && self.has_durations && !self.has_times;
        self.has_durations != cells.are_durations() && !took_seconds
            || self.has_times && matches!(cells, Cells::Typed(_)) && !cells.are_temporal()
    }

    /// Text may write a date as 20260131, or as ticks of any unit. So dates take only such numbers as their table had.
    fn refuse_numbers_for_dates(&self, cells: &Cells) -> Result<(), Misfit> {
        let Some(strays) = &self.stray_numbers else { return Ok(()) };
        cells
            .bare(&cells.numbers()?)
            .find(|(_, number)| !strays.iter().any(|[low, high]| (low..=high).contains(&number)))
            .map_or(Ok(()), |(at, _)| Err(Misfit(at)))
    }

    /// A byte for each cell. `index` is built on first use, and kept for this column's later cells.
    fn bin(
        &self,
        cells: &Cells,
        index: &OnceLock<NumberIndex>,
        is_from_2_0: bool,
    ) -> Result<Vec<u8>, Misfit> {
        Ok(match &self.bins {
            Bins::Numbers(bins) => {
                let numbers = cells.numbers()?;
                if self.would_guess_unit(cells, is_from_2_0)
                    && let Some(at) = numbers.iter().position(|number| !number.is_nan())
                {
                    return Err(Misfit(at));
                }
                if self.has_no_times
                    && (!self.has_stray_times || cells.are_temporal())
                    && let Some(at) = cells.first_time()
                {
                    return Err(Misfit(at));
                }
                index.get_or_init(|| bins.index()).bin(&numbers)
            }
            Bins::Categories(bins) => bins.bin(cells)?,
            Bins::Nothing => vec![MISSING; cells.len()],
        })
    }
}

impl Bins {
    fn fit(sample: ColumnSample, sampled_rows: usize) -> Self {
        match sample.numbers {
            _ if sample.presence().rows == 0 => Self::Nothing,
            Some(numbers) => Self::Numbers(NumberBins::fit(numbers)),
            None => Self::Categories(CategoryBins::fit(sample.categories, sampled_rows)),
        }
    }
}

pub(crate) fn is_common(rows: usize, sampled_rows: usize) -> bool {
    rows as f64 >= COMMON_SHARE * sampled_rows as f64
}

/// The columns whose nulls get an input. Columns that are null together share one, and since every input
/// costs arithmetic in every tower, a wide table keeps only the most evenly split.
fn worth_marking_missing(sample: &Sample) -> Vec<usize> {
    let rarer_side = |present: usize| present.min(sample.rows - present);
    let mut columns: Vec<_> = sample.columns.iter().map(ColumnSample::presence).enumerate().collect();
    columns.retain(|(_, presence)| is_common(rarer_side(presence.rows), sample.rows));
    columns.sort_by_key(|&(_, presence)| (Reverse(rarer_side(presence.rows)), presence));
    columns.dedup_by_key(|(_, presence)| *presence);
    columns.into_iter().map(|(index, _)| index).take((sample.columns.len() / 8).max(32)).collect()
}
