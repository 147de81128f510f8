//! Reading one column of one file, a batch at a time. Tables, updates and graders all read their cells here.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use super::{Column, column::Refusal, numbers::NumberIndex};
use crate::{
    Problem, Source,
    doubt::Concern,
    source::{Cells, Notation, Numbers, Points},
};

/// What a column's cells have shown so far of how they are written.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Shown {
    /// `None` until some cells have been read as numbers.
    pub notation: Option<Notation>,
    points: Points,
    /// The row of the first [stray](Column::first_stray).
    first_stray: Option<u64>,
}

impl Shown {
    /// What [`Column::read`] gives. If a cell has two meanings so far, the rest of `file` is asked which is meant.
    pub(super) fn read(
        &mut self,
        (column, index): (&Column, &OnceLock<NumberIndex>),
        (cells, first_row): (&Cells, u64),
        file: Option<&Source>,
    ) -> Result<(Vec<u8>, Option<Numbers>), Problem> {
        let mut read = column.read(cells, index, false, self.notation);
        if let (Err(Refusal::Ambiguous(_)), Some(file)) = (&read, file) {
            let known = self.notation.unwrap_or_else(|| column.notation_for(cells));
            read = column.read(cells, index, false, Some(file.look_ahead(&column.name, cells, known)?));
        }
        let (bytes, numbers) = read.map_err(|refusal| column.problem(refusal, first_row))?;
        if let Some(numbers) = &numbers {
            self.notation = Some(numbers.notation);
            self.points.add((cells, numbers), first_row, column.doubter());
            self.first_stray =
                self.first_stray.or_else(|| Some(first_row + column.first_stray(numbers)? as u64));
        }
        Ok((bytes, numbers))
    }

    /// Refuses what only the end of the file can settle. Nothing that was read may be relied on before this.
    pub(super) fn finish(self, column: &Column, is_table: bool) -> Result<Option<Concern>, Problem> {
        match self.points.ambiguous_row(|| is_table || column.may_have_thousands()) {
            Some(row) => Err(column.problem(Refusal::Ambiguous(0), row)),
            None => Ok(self.first_stray.map(|row| Concern::DatesAndNumbers { row })),
        }
    }

    /// What the reader of some later rows begins from.
    pub(super) fn fork(self) -> Self {
        Self { notation: self.notation, points: self.points.fork(), first_stray: None }
    }

    pub(super) fn join(&mut self, next: Self) {
        self.notation = self.notation.into_iter().chain(next.notation).reduce(Notation::or);
        self.points.join(next.points);
        self.first_stray = self.first_stray.or(next.first_stray);
    }
}
