use std::sync::OnceLock;

use rayon::prelude::*;

use super::{Bins, Column, MISSING, Preprocessing, categories::OTHER, numbers::NumberIndex};
use crate::{
    Doubt, Problem, Rows,
    ingest::transpose,
    source::{Batch, Cells, Misfit, Mixture},
};

/// Bins one file's batches, and refuses a column that is no longer of the kind it was fitted on.
pub(crate) struct Binner<'a>(Vec<(&'a Column, OnceLock<NumberIndex>, Evidence, Mixture)>);

/// What a column of categories has held so far. In CSV a number may just be a category's name, so only the
/// whole file can show that the column has turned into numbers.
#[derive(Clone, Copy, PartialEq)]
enum Evidence {
    Nothing,
    OnlyNewNumbers { first_row: u64, last_row: u64 },
    Categories,
}

impl<'a> Binner<'a> {
    pub fn new(preprocessing: &'a Preprocessing) -> Self {
        let start = |column| (column, OnceLock::new(), Evidence::Nothing, Mixture::default());
        Self(preprocessing.columns.iter().map(start).collect())
    }

    /// The bytes of each column of a batch that was read by [`Preprocessing::columns`].
    pub fn bin(&mut self, batch: &Batch) -> Result<Vec<Vec<u8>>, Problem> {
        let columns =
            self.0.par_iter_mut().zip(&batch.columns).map(|((column, index, evidence, mixture), cells)| {
                let misfit = |Misfit(at)| kind_changed(column, batch.row_number(at));
                let bytes = column.bin(cells, index, false).map_err(misfit)?;
                // A table may have strays that the bins' sample missed, so one date vouches for its batch.
                if column.stray_numbers.is_some() && cells.first_time().is_none() {
                    column
                        .refuse_numbers_for_dates(cells)
                        .map_err(|Misfit(at)| no_date(column, batch.row_number(at)))?;
                }
                if let Bins::Categories(_) = column.bins {
                    evidence.weigh(batch, cells, &bytes);
                    mixture.add(cells, batch.row_number(0));
                }
                Ok(bytes)
            });
        // Collected twice, so that the error is the first column's whichever thread finishes first.
        columns.collect::<Vec<_>>().into_iter().collect()
    }

    /// A file of under `min_rows` is never held to have turned into numbers.
    pub fn finish(self, min_rows: u64) -> Result<Vec<Doubt>, Problem> {
        let verdict = |(column, _, evidence, mixture): (&Column, _, Evidence, Mixture)| match evidence {
            Evidence::OnlyNewNumbers { first_row, last_row } => {
                (last_row >= min_rows).then(|| Err(kind_changed(column, first_row)))
            }
            Evidence::Nothing | Evidence::Categories => mixture.doubt(&column.name).map(Ok),
        };
        self.0.into_iter().filter_map(verdict).collect()
    }
}

/// Bins the rows of updates. They come a few at a time, so the columns' indexes are built once.
pub struct RowBinner {
    pub preprocessing: Preprocessing,
    indexes: Vec<OnceLock<NumberIndex>>,
}

impl RowBinner {
    pub fn new(preprocessing: Preprocessing) -> Self {
        Self { indexes: vec![OnceLock::new(); preprocessing.columns.len()], preprocessing }
    }

    /// Row after row, with a byte for each of [`Preprocessing::columns`]. Rows may be older than the
    /// preprocessing, so a column that is absent, or of another kind, counts as null.
    pub fn bin(&self, rows: &Rows) -> Vec<u8> {
        let columns = self.columns(rows, 1).map(|bytes| bytes.unwrap_or_else(|_| vec![MISSING; rows.len()]));
        transpose(&columns.collect::<Vec<_>>(), rows.len())
    }

    /// What [`Self::bin`] gives for each row alone, and the first column that is [unreadable](Self::unreadable) in it.
    /// Only a column that is there, and cannot be read as a whole, is read cell by cell.
    pub fn bin_each(&self, rows: &Rows) -> (Vec<u8>, Vec<Option<&str>>) {
        let (mut columns, mut unreadable) = (Vec::new(), vec![None; rows.len()]);
        for (column, index) in self.preprocessing.columns.iter().zip(&self.indexes) {
            let bin = |cells: &Cells| column.bin(cells, index, rows.may_have_bare_seconds()).ok();
            let misfit = |at: usize| unreadable[at] = unreadable[at].or(Some(column.name.as_str()));
            columns.push(whole_or_each(rows.column(&column.name).as_ref(), rows.len(), bin, misfit));
        }
        (transpose(&columns, rows.len()), unreadable)
    }

    /// The columns that [`Self::bin`] would have to leave out.
    pub fn unreadable(&self, rows: &Rows) -> Vec<&str> {
        let columns = self.preprocessing.columns().zip(self.columns(rows, 1));
        columns.filter_map(|(name, bytes)| bytes.is_err().then_some(name)).collect()
    }

    /// For rows that are not yet in the log. Fails if a column is absent, of another kind, or in an unknown unit.
    pub(crate) fn check(&self, rows: &Rows, first_row: u64) -> Result<(), Problem> {
        self.columns(rows, first_row).try_for_each(|bytes| bytes.map(drop))?;
        self.preprocessing.columns.iter().filter(|column| column.stray_numbers.is_some()).try_for_each(
            |column| {
                let checked =
                    rows.column(&column.name).map_or(Ok(()), |it| column.refuse_numbers_for_dates(&it));
                checked.map_err(|Misfit(at)| no_date(column, first_row + at as u64))
            },
        )
    }

    fn columns(&self, rows: &Rows, first_row: u64) -> impl Iterator<Item = Result<Vec<u8>, Problem>> {
        self.preprocessing.columns.iter().zip(&self.indexes).map(move |(column, index)| {
            let cells = rows.column(&column.name).ok_or_else(|| Problem::NotWhole(column.name.clone()))?;
            column
                .bin(&cells, index, rows.may_have_bare_seconds())
                .map_err(|Misfit(at)| kind_changed(column, first_row + at as u64))
        })
    }
}

impl Evidence {
    fn weigh(&mut self, batch: &Batch, cells: &Cells, bytes: &[u8]) {
        let is_known = |byte: &u8| ![MISSING, OTHER].contains(byte);
        if *self == Self::Categories || bytes.iter().any(is_known) || cells.numbers().is_err() {
            *self = Self::Categories;
        } else if let (Self::Nothing, Some(position)) = (*self, bytes.iter().position(|&byte| byte == OTHER))
        {
            *self = Self::OnlyNewNumbers { first_row: batch.row_number(position), last_row: 0 };
        }
        if let Self::OnlyNewNumbers { last_row, .. } = self {
            *last_row = batch.row_number(bytes.len()) - 1;
        }
    }
}

/// Bins a column of `len` cells whole if it can, and otherwise each cell alone. `misfit` is told of those that fail.
fn whole_or_each(
    cells: Option<&Cells>,
    len: usize,
    bin: impl Fn(&Cells) -> Option<Vec<u8>>,
    mut misfit: impl FnMut(usize),
) -> Vec<u8> {
    let alone = |at: usize| {
        let byte = cells.and_then(|it| bin(&it.slice(at, 1))).map(|bytes| bytes[0]);
        byte.unwrap_or_else(|| {
            misfit(at);
            MISSING
        })
    };
    cells.and_then(&bin).unwrap_or_else(|| (0..len).map(alone).collect())
}

fn no_date(column: &Column, row: u64) -> Problem {
    Problem::KindChanged { column: column.name.clone(), row, trained_on: "dates or times" }
}

fn kind_changed(column: &Column, row: u64) -> Problem {
    let trained_on = match column.bins {
        Bins::Numbers(_) if column.has_durations => {
            "durations, with the unit that Parquet from Arrow gives them,"
        }
        Bins::Numbers(_) if column.has_times => "dates or times",
        Bins::Numbers(_) => "numbers",
        Bins::Categories(_) | Bins::Nothing => "strings",
    };
    Problem::KindChanged { column: column.name.clone(), row, trained_on }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, sync::Arc};

    use arrow_array::Int32Array;

    use super::*;

    #[test]
    fn only_a_column_with_an_unreadable_cell_is_binned_cell_by_cell() {
        let column = Cells::Typed(Arc::new(Int32Array::from_iter_values(0..100)));
        let calls = |cells, is_readable: bool| {
            let calls = Cell::new(0);
            let bin = |cells: &Cells| {
                calls.set(calls.get() + 1);
                is_readable.then(|| vec![0; cells.len()])
            };
            assert_eq!(whole_or_each(cells, 100, bin, drop).len(), 100);
            calls.get()
        };
        assert_eq!([calls(Some(&column), true), calls(None, true), calls(Some(&column), false)], [1, 0, 101]);
    }
}
