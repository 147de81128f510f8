//! How each of a member's columns becomes one byte, and which inputs those bytes become.

mod binner;
mod categories;
mod codes;
mod column;
mod dates;
mod exposure;
mod groups;
mod layout;
mod lookalikes;
mod movement;
mod numbers;
mod reader;
mod sample;
mod spelling;
mod tally;

use std::{cmp::Reverse, fmt, sync::Arc};

use arrow_array::Float64Array;
use charter::{CustomerKey, Digest, Input, Secret};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use self::numbers::NumberBins;
pub use self::{
    binner::RowBinner,
    categories::OTHER,
    exposure::Gauges,
    groups::ByCategory,
    lookalikes::{Search, Sifted},
};
pub(crate) use self::{
    binner::{Binner, ColumnBinner, Extent, Learnt},
    categories::CategoryBins,
    codes::ordinary_among,
    column::{Column, Recorded},
    layout::Layout,
    movement::{Cohort, Pairs, Spread},
    reader::Shown,
    sample::{ColumnSample, SAMPLE_ROWS, Sample},
};
use crate::{
    DataError, Source,
    source::{Cells, find_columns},
    transpose::transpose,
};

/// The byte of a null in any column, and so of every column of a customer that the member lacks.
pub const MISSING: u8 = 0;

/// Whether a row has any cell that is not null. One that has none is as if the member lacked the customer.
pub fn has_record(cells: &[u8]) -> bool {
    cells.iter().any(|&cell| cell != MISSING)
}
/// What fewer rows than this have in common is not worth an input.
const COMMON_SHARE: f64 = 0.005;
/// But so many rows are enough, if their column would otherwise have no input at all.
const MIN_TO_LEARN: usize = 8;

/// What a column is read as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Booleans and dates count as numbers.
    Numbers,
    Categories,
    Nothing,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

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
    /// Whether no ID of the table was like `42.0`, so that in an update such an ID can only mean `42`.
    /// Bins from before release 5.0.0 do not say.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) has_whole_ids: Option<bool>,
    /// Whether the table wrote any ID like `42.0`, if its form makes that `420`. Only then can an update mean it so, and
    /// not as a float. Bins from before release 6.0.0 do not say.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) has_dotted_ids: Option<bool>,
    /// Has bit 3 if the table wrote any ID like `2.710`, whose point its form removes, and so on for other counts of decimals.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) id_decimals: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Bins {
    Numbers(NumberBins),
    Categories(CategoryBins),
    /// Only nulls were seen, or [dates] that are left out, so the model learned nothing here. Whatever comes later counts as null.
    Nothing,
}

impl Preprocessing {
    /// Fits on a bounded sample of the file's rows. The label holder's labels are never read.
    pub fn fit(source: &Source, is_label_holder: bool) -> Result<Self, DataError> {
        let names = source.features(is_label_holder);
        Ok(Self::of(Sample::draw(source, &names)?, &names, is_label_holder).with_null_codes_of(source))
    }

    pub(crate) fn of(sample: Sample, names: &[&str], is_label_holder: bool) -> Self {
        let marked = worth_marking_missing(&sample);
        let mut columns: Vec<Column> = (sample.columns.into_par_iter().zip(names).enumerate())
            .map(|(index, (values, name))| Column::fit(name, values, sample.rows, marked.contains(&index)))
            .collect();
        columns.sort_by_key(|column| !column.is_scored());
        // The roster is the label holder's own file. Any other member may lack some of its customers.
        let marks_absent = !is_label_holder && !columns.is_empty();
        Self {
            columns,
            marks_absent,
            salt: None,
            has_whole_ids: Some(sample.has_whole_ids),
            has_dotted_ids: sample.has_dotted_ids,
            id_decimals: Some(sample.id_decimals).filter(|&it| it != 0),
        }
    }

    /// Fits bins to the first of some rows of numbers, in which NaN is null, and returns them with every row's cells.
    pub fn of_numbers(numbers: &[f64], names: &[&str]) -> (Self, Vec<u8>) {
        let rows = numbers.len() / names.len().max(1);
        let values = |at: usize| Vec::from_iter(numbers.iter().skip(at).step_by(names.len()).copied());
        let columns =
            Vec::from_iter((0..names.len()).map(|at| Cells::Typed(Arc::new(Float64Array::from(values(at))))));
        let (mut sample, positions) = (Sample::new(names.len()), Vec::from_iter(0..rows.min(SAMPLE_ROWS)));
        sample.add(
            &columns,
            &positions,
            &Vec::from_iter(positions.iter().map(|at| CustomerKey::of(&at.to_string()))),
        );
        let fitted = Self::of(sample.finish(), names, true);
        let bin = |column: &Column| match (&column.bins, names.iter().position(|&name| name == column.name)) {
            (Bins::Numbers(bins), Some(at)) => bins.index().bin(&values(at)),
            _ => vec![MISSING; rows],
        };
        let cells = transpose(&Vec::from_iter(fitted.columns.iter().map(bin)), rows);
        (fitted, cells)
    }

    /// These bins with a salt, so that their digest cannot be found by guessing at them.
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

    /// Those of a file's columns that these bins do not read.
    pub(crate) fn unread<'a>(&self, names: &[&'a str]) -> Vec<&'a str> {
        let places = find_columns(names, &Vec::from_iter(self.columns()));
        names.iter().zip(places).filter_map(|(&name, at)| at.is_none().then_some(name)).collect()
    }

    /// Whether a file with these columns has all that these bins read.
    pub(crate) fn reads_only(&self, names: &[&str]) -> bool {
        !find_columns(&Vec::from_iter(self.columns()), names).contains(&None)
    }

    /// The counts of decimals that an ID may have before its form removes the mark, as [`Self::id_decimals`] has them.
    pub(crate) fn decimals_of_ids(&self) -> u32 {
        // If the table wrote none, the mark can only be one of thousands, as in `2.710`.
        self.id_decimals.unwrap_or(if self.has_dotted_ids.is_some() { 1 << 3 } else { 0 })
    }

    /// These bins, also taking the table's declared codes for nulls in updates that were logged before that.
    pub(crate) fn with_null_codes_of(mut self, table: &Source) -> Self {
        self.columns.iter_mut().for_each(|it| it.null_codes = table.null_codes(&it.name).to_vec());
        self
    }

    pub(crate) fn column(&self, at: usize) -> &Column {
        &self.columns[at]
    }

    /// Gives a function that writes the inputs of one row of cells.
    pub fn decoder(&self) -> impl Fn(&[u8], &mut [Input]) + Sync + use<> {
        let layout = Layout::of(self);
        move |cells, inputs| layout.decode(cells, inputs)
    }

    /// Writes the inputs of a customer of whom the member holds no record.
    pub fn decode_blank(&self, inputs: &mut [Input]) {
        self.decoder()(&vec![MISSING; self.columns.len()], inputs);
    }

    /// The cells of a row with a number for each column, where NaN is null. It is short if there are too few.
    pub fn bin_numbers(&self, row: &[f64]) -> Vec<u8> {
        let cell = |(column, &number): (&Column, &f64)| match &column.bins {
            Bins::Numbers(bins) => bins.index().bin(&[number])[0],
            Bins::Categories(_) | Bins::Nothing => MISSING,
        };
        self.columns.iter().zip(row).map(cell).collect()
    }

    /// Whether a column holds a measurement or a count, whose cells a change of unit would move.
    pub fn has_a_unit(&self, column: usize) -> bool {
        let column = &self.columns[column];
        let least = if column.has_amounts() { 3 } else { movement::MANY_VALUES };
        matches!(&column.bins, Bins::Numbers(bins) if bins.bytes().count() >= least)
    }

    /// Whether the model can tell a column's values apart.
    pub fn tells_apart(&self, column: usize) -> bool {
        self.columns[column].has_inputs()
    }

    /// For a column of amounts, about what number each of its cells stands for. It is 0 for a null or a code.
    pub(crate) fn amounts(&self, column: usize) -> Option<[f64; 256]> {
        self.columns[column].amounts()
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

    /// Describes a cell beside a value from a later file that gives the same cell. The scored value may be another.
    pub(crate) fn describe_beside(&self, column: usize, cell: u8, today: &str) -> String {
        match &self.columns[column].bins {
            Bins::Numbers(bins) => format!("({}; today's file has {today})", bins.describe(cell)),
            Bins::Categories(_) | Bins::Nothing => format!("(scored like {today}, which today's file has)"),
        }
    }
}

pub(crate) fn is_common(rows: usize, sampled_rows: usize) -> bool {
    rows as f64 >= COMMON_SHARE * sampled_rows as f64
}

/// The columns whose nulls get an input, beside the flags that [`Column::fit`] marks. Columns that are null together
/// share one, and since every input costs arithmetic in every tower, a wide table keeps only the most evenly split.
fn worth_marking_missing(sample: &Sample) -> Vec<usize> {
    let rarer_side = |present: usize| present.min(sample.rows - present);
    let mut columns: Vec<_> = sample.columns.iter().map(ColumnSample::presence).enumerate().collect();
    columns.retain(|(_, presence)| is_common(rarer_side(presence.rows), sample.rows));
    columns.sort_by_key(|&(_, presence)| (Reverse(rarer_side(presence.rows)), presence));
    columns.dedup_by_key(|(_, presence)| *presence);
    columns.truncate((sample.columns.len() / 8).max(32));
    // A number that few have, such as a date of bankruptcy, says most by being there, and a null decodes to its mean.
    for (index, column) in sample.columns.iter().enumerate().filter(|(_, it)| it.numbers.is_some()) {
        let presence = column.presence();
        if (MIN_TO_LEARN..sample.rows / 2).contains(&presence.rows)
            && columns.iter().all(|it| it.1 != presence)
        {
            columns.push((index, presence));
        }
    }
    columns.into_iter().map(|(index, _)| index).collect()
}
