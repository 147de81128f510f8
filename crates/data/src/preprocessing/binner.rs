//! Binning a whole file, or the rows of updates.

use std::{
    borrow::Cow,
    sync::{Arc, OnceLock, Weak},
};

use arrow_array::Array;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{
    Column, MISSING, Preprocessing, Shown,
    column::Refusal,
    numbers::NumberIndex,
    tally::{IdTally, Tally},
};
use crate::{
    Doubt, Far, ID_COLUMN, Problem, Rows, Source,
    source::{Batch, Cells, Coded, Stored, first_error, first_placeholder},
    transpose::transpose,
};

/// Bins one file's batches, and refuses a column that is no longer of the kind it was fitted on.
pub(crate) struct Binner<'a> {
    pub columns: Vec<ColumnBinner<'a>>,
    pub ids: IdTally,
    extent: Extent,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Extent {
    WholeTable,
    /// It may be a selection of rows, which says little of its table's columns.
    Unknown,
}

/// A file with fewer rows may be a selection that happens to hold only rare codes.
const MIN_TABLE_ROWS: u64 = 1000;

pub(crate) struct ColumnBinner<'a> {
    column: &'a Column,
    index: Cow<'a, OnceLock<NumberIndex>>,
    shown: Shown,
    /// Where to look ahead, if a cell has two meanings so far.
    file: Option<&'a Source>,
    tally: Tally,
    extent: Extent,
    /// The values that it last met, and their bytes.
    dictionary: Option<(Weak<dyn Array>, Vec<u8>)>,
    /// The [marks](Column::far_marks) of the dictionary's values.
    far_marks: Option<Vec<u8>>,
    /// How many of all the numbers that it has binned are far out.
    pub far: Far,
    /// What it has made since this was last emptied.
    pub bytes: Vec<u8>,
}

/// All that a binner knows of some consecutive rows.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Learnt {
    columns: Vec<(Shown, Tally)>,
    ids: IdTally,
}

impl Learnt {
    pub fn new(width: usize) -> Self {
        Self { columns: vec![Default::default(); width], ids: IdTally::default() }
    }

    /// What the binner of some later rows begins from.
    pub fn fork(&self) -> Self {
        let columns = self.columns.iter().map(|(shown, tally)| (shown.fork(), tally.fork()));
        Self { columns: columns.collect(), ids: IdTally::default() }
    }

    /// Whether a fork has read its numbers and dates as they would be read now.
    pub fn agrees_with(&self, fork: &Self) -> bool {
        let mut both =
            self.columns.iter().zip(&fork.columns).filter_map(|(a, b)| a.0.notation.zip(b.0.notation));
        both.all(|(ours, theirs)| ours.agrees_with(theirs))
    }

    /// Takes in the fork that has binned the next rows.
    pub fn join(&mut self, fork: Self) {
        for ((shown, tally), (theirs, more)) in self.columns.iter_mut().zip(fork.columns) {
            shown.join(theirs);
            tally.join(more);
        }
        self.ids.join(&fork.ids);
    }
}

impl<'a> Binner<'a> {
    pub fn new(preprocessing: &'a Preprocessing, file: Option<&'a Source>, extent: Extent) -> Self {
        let start = |column| ColumnBinner {
            column,
            index: Cow::default(),
            shown: Shown::default(),
            file,
            tally: Tally::default(),
            extent,
            dictionary: None,
            far_marks: None,
            far: Far::default(),
            bytes: Vec::new(),
        };
        Self { columns: preprocessing.columns.iter().map(start).collect(), ids: IdTally::default(), extent }
    }

    /// A binner for more of a whole table's rows.
    pub fn resume(bins: &'a RowBinner, file: Option<&'a Source>, learnt: Learnt) -> Self {
        let mut binner = Self { ids: learnt.ids, ..Self::new(&bins.preprocessing, file, Extent::WholeTable) };
        for ((it, index), (shown, tally)) in binner.columns.iter_mut().zip(&bins.indexes).zip(learnt.columns)
        {
            (it.index, it.shown, it.tally) = (Cow::Borrowed(index), shown, tally);
        }
        binner
    }

    /// The bytes of each column of a batch that was read by [`Preprocessing::columns`].
    pub fn bin(&mut self, batch: &Batch) -> Result<Vec<Vec<u8>>, Problem> {
        let columns = self.columns.par_iter_mut().zip(&batch.columns).map(|(binner, cells)| {
            binner.add(Stored::Cells(cells), batch.row_number(0)).map(|()| std::mem::take(&mut binner.bytes))
        });
        rayon::join(|| first_error(columns), || self.ids.add_all(&batch.ids)).0
    }

    pub fn refuse_placeholders(&self, batch: &Batch) -> Result<(), Problem> {
        let mut columns = self.columns.iter().zip(&batch.columns);
        columns.try_for_each(|(binner, cells)| refuse_placeholder(binner.column, cells, batch.row_number(0)))
    }

    pub fn into_learnt(self) -> Learnt {
        Learnt { columns: self.columns.into_iter().map(|it| (it.shown, it.tally)).collect(), ids: self.ids }
    }

    pub fn finish(self, id_column: &str) -> Result<Vec<Doubt>, Problem> {
        let mut doubts: Vec<_> = self.ids.concerns().map(|concern| concern.about(id_column)).collect();
        let is_table = self.extent == Extent::WholeTable || self.ids.rows >= MIN_TABLE_ROWS;
        for ColumnBinner { column, shown, tally, .. } in self.columns {
            if let Some(row) = tally.turned_into_numbers(column).filter(|_| is_table) {
                return Err(column.problem(Refusal::Kind(0), row));
            }
            let mixture = shown.finish(column, is_table)?;
            let concern = if is_table { mixture.or(tally.concern(column)) } else { tally.novelty(column) };
            doubts.extend(concern.map(|concern| concern.about(&column.name)));
        }
        Ok(Doubt::merge(doubts))
    }
}

fn refuse_placeholder(column: &Column, cells: &Cells, first_row: u64) -> Result<(), Problem> {
    match column.has_inputs().then(|| first_placeholder(cells)).flatten() {
        Some(at) => Err(Problem::Placeholder { column: column.name.clone(), row: first_row + at as u64 }),
        None => Ok(()),
    }
}

impl ColumnBinner<'_> {
    pub fn add(&mut self, stored: Stored, first_row: u64) -> Result<(), Problem> {
        let (start, far) = (self.bytes.len(), self.far);
        if let Stored::Coded(pieces) = stored
            && (!self.is_tallied() || self.tally.needs_only_bytes(self.column))
        {
            if pieces.iter().all(|piece| self.add_coded(piece).is_some()) {
                if self.is_tallied() {
                    self.tally.add_bytes(&self.bytes[start..], first_row);
                }
                return Ok(());
            }
            // Only the rows can show whether a refused value is in use, and where.
            self.bytes.truncate(start);
            self.far = far;
        }
        let cells = stored.cells();
        let (bytes, numbers) = self.shown.read((self.column, &self.index), (&cells, first_row), self.file)?;
        if self.is_tallied() {
            self.tally.add(self.column, &cells, (&bytes, numbers.as_ref()), first_row);
        }
        self.far.add(&self.column.far_marks(numbers.as_ref()).unwrap_or_default());
        self.bytes.extend(bytes);
        Ok(())
    }

    /// A whole table's numbers are compared with the last table's instead.
    fn is_tallied(&self) -> bool {
        self.extent != Extent::WholeTable || !self.column.is_scored()
    }

    fn add_coded(&mut self, piece: &Coded) -> Option<()> {
        let identity = Arc::downgrade(&piece.values);
        if self.dictionary.as_ref().is_none_or(|(known, _)| !known.ptr_eq(&identity)) {
            // What text means as numbers can depend on the order of its rows.
            let values = Some(Cells::Typed(piece.values.clone()))
                .filter(|it| !self.column.is_scored() || it.text().is_none())?;
            let (bytes, numbers) = self.column.read(&values, &self.index, false, None).ok()?;
            (self.dictionary, self.far_marks) =
                (Some((identity, bytes)), self.column.far_marks(numbers.as_ref()));
        }
        if let Some(of_values) = &self.far_marks {
            let mut of_rows = Vec::new();
            piece.look_up(of_values, &mut of_rows);
            self.far.add(&of_rows);
        }
        piece.look_up(&self.dictionary.as_ref()?.1, &mut self.bytes);
        Some(())
    }
}

/// Bins the rows of updates, or stretches of a table. They come a few at a time, so the columns' indexes are built once.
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
        let columns = self.bins(rows).map(|bytes| bytes.unwrap_or_else(|| vec![MISSING; rows.len()]));
        transpose(&columns.collect::<Vec<_>>(), rows.len())
    }

    /// What [`Self::bin`] gives for each row alone, and the first column that is [unreadable](Self::unreadable) in it.
    /// Only a column that is there, and cannot be read as a whole, is read cell by cell.
    pub fn bin_each(&self, rows: &Rows) -> (Vec<u8>, Vec<Option<&str>>) {
        let (mut columns, mut unreadable) = (Vec::new(), vec![None; rows.len()]);
        for (column, index, cells) in self.columns(rows) {
            let bin = |cells: &Cells| column.bin(cells, index, rows.recorded()).ok();
            let misfit = |at: usize| unreadable[at] = unreadable[at].or(Some(column.name.as_str()));
            columns.push(whole_or_each(cells.as_ref(), rows.len(), bin, misfit));
        }
        (transpose(&columns, rows.len()), unreadable)
    }

    /// Adds each column's far-out numbers to its count.
    pub(crate) fn count_far(&self, rows: &Rows, counts: &mut [Far]) {
        for ((column, index, cells), far) in self.columns(rows).zip(counts) {
            let numbers = cells.and_then(|cells| column.read(&cells, index, false, None).ok()?.1);
            far.add(&column.far_marks(numbers.as_ref()).unwrap_or_default());
        }
    }

    /// The columns that [`Self::bin`] would have to leave out.
    pub fn unreadable(&self, rows: &Rows) -> Vec<&str> {
        let columns = self.preprocessing.columns().zip(self.bins(rows));
        columns.filter_map(|(name, bytes)| bytes.is_none().then_some(name)).collect()
    }

    /// For rows that are not yet in the log. Fails if a column is absent, of another kind, or in an unknown unit.
    /// `shown` has, for each column, what the file's earlier rows have shown, and learns from these.
    pub(crate) fn check(
        &self,
        (rows, first_row): (&Rows, u64),
        shown: &mut [Shown],
        file: Option<&Source>,
    ) -> Result<(), Problem> {
        for ((column, index, cells), shown) in self.columns(rows).zip(shown) {
            let cells = cells.ok_or_else(|| Problem::NotWhole(column.name.clone()))?;
            refuse_placeholder(column, &cells, first_row)?;
            shown.read((column, index), (&cells, first_row), file)?;
        }
        Ok(())
    }

    /// Ends the [check](Self::check) of a submission.
    pub(crate) fn finish_check(&self, shown: &[Shown]) -> Result<(), Problem> {
        let mut columns = self.preprocessing.columns.iter().zip(shown);
        columns.try_for_each(|(column, shown)| shown.finish(column, false).map(drop))
    }

    /// Whether any of these rows, which are all that [`Self::check`] has had, might be read otherwise without the rest.
    pub(crate) fn depend_on_each_other(&self, rows: &Rows, shown: &[Shown]) -> bool {
        self.columns(rows).zip(shown).any(|((column, index, cells), shown)| {
            cells.zip(shown.notation).is_some_and(|(cells, shown)| {
                shown != cells.notation().or(column.notation_for(&cells))
                    || shown.is_presumed && column.bin(&cells, index, rows.recorded()).is_err()
            })
        })
    }

    /// What the sender of an update should hear about its rows, which [`crate::Source::whole_rows`] has taken.
    pub fn doubts(&self, pieces: &[Rows]) -> Vec<Doubt> {
        let (mut tallies, mut ids) = (vec![Tally::default(); self.indexes.len()], IdTally::default());
        for rows in pieces {
            for ((column, index, cells), tally) in self.columns(rows).zip(&mut tallies) {
                cells.inspect(|cells| count(tally, column, index, cells, ids.rows + 1));
            }
            rows.customers().for_each(|customer| ids.add(customer.as_str()));
        }
        doubts_from(&ids, self.preprocessing.columns.iter().zip(tallies))
    }

    /// Each row's [doubts](Self::doubts), as if it had been sent alone.
    pub(crate) fn doubts_of_each(&self, rows: &Rows) -> Vec<Vec<Doubt>> {
        let tally_of = |column, index, cells: &Cells| {
            let mut tally = Tally::default();
            count(&mut tally, column, index, cells, 1);
            tally
        };
        let columns = self.columns(rows).filter_map(|(column, index, cells)| Some((column, index, cells?)));
        let suspects =
            columns.filter(|(column, index, cells)| tally_of(*column, *index, cells).has_unknown());
        let suspects = Vec::from_iter(suspects);
        let doubts = |line| {
            let mut ids = IdTally::default();
            ids.add(rows.customer(line).as_str());
            let tallies = suspects
                .iter()
                .map(|(column, index, cells)| (*column, tally_of(column, index, &cells.slice(line, 1))));
            doubts_from(&ids, tallies)
        };
        (0..rows.len()).map(doubts).collect()
    }

    /// The bytes of each column that can be read.
    fn bins(&self, rows: &Rows) -> impl Iterator<Item = Option<Vec<u8>>> {
        self.columns(rows).map(|(column, index, cells)| column.bin(&cells?, index, rows.recorded()).ok())
    }

    fn columns(&self, rows: &Rows) -> impl Iterator<Item = (&Column, &OnceLock<NumberIndex>, Option<Cells>)> {
        let columns = self.preprocessing.columns.iter().zip(&self.indexes);
        columns
            .zip(rows.columns(self.preprocessing.columns()))
            .map(|((column, index), cells)| (column, index, cells))
    }
}

fn count(tally: &mut Tally, column: &Column, index: &OnceLock<NumberIndex>, cells: &Cells, first_row: u64) {
    if let Ok((bytes, numbers)) = column.read(cells, index, false, None) {
        tally.add(column, cells, (&bytes, numbers.as_ref()), first_row);
    }
}

fn doubts_from<'a>(ids: &IdTally, tallies: impl Iterator<Item = (&'a Column, Tally)>) -> Vec<Doubt> {
    let novel = tallies.filter_map(|(column, tally)| Some(tally.novelty(column)?.about(&column.name)));
    Doubt::merge(ids.concerns().map(|concern| concern.about(ID_COLUMN)).chain(novel))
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
