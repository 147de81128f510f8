//! Columns that can be trained on, but are probably not what their owner meant.

use std::fmt;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Cells, Source, cells::is_number};
use crate::{DataError, Roster};

/// Once a column has shown this many words, and fewer numbers, the rest of it is not looked at.
const ENOUGH_WORDS: u64 = 1000;
/// How many customers of each outcome a column is compared with the label on: at least, and at most.
const MIN_PER_OUTCOME: usize = 30;
const MAX_PER_OUTCOME: usize = 4096;

/// It crosses the network, as a [`Problem`](crate::Problem) does, so it never quotes a cell.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    #[error("column `{column}` holds mostly numbers, but is read as categories because of text in row {row}")]
    StrayText { column: String, row: u64 },
    #[error("column `{0}` all but copies the label, and so is probably not known when a customer applies")]
    CopiesLabel(String),
    #[error("column `{0}` is read as categories, but would be numbers with the other decimal mark")]
    OtherDecimalMark(String),
    #[error("column `{0}` is read as categories, and none is common, so the model learns nothing from it")]
    NoCommonValue(String),
    #[error("column `{0}` has IDs that were written as fractions, and these will match nobody else's")]
    FloatIds(String),
}

impl Doubt {
    pub fn advice(&self) -> &'static str {
        match self {
            Self::StrayText { .. } => "correct that cell and any like it, or leave them empty",
            Self::CopiesLabel(_) => "remove the column, unless it was recorded before the loan was made",
            Self::OtherDecimalMark(_) => "set `csv = { decimal = \",\" }` or \".\" in the table's TOML file",
            Self::NoCommonValue(_) => {
                "list it under `ignore` if it is a name or an ID. Otherwise export numbers bare, with no \
                 unit, and dates as 2026-01-31"
            }
            Self::FloatIds(_) => "export them as integers or as text",
        }
    }
}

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

/// How many of a column's cells are numbers, and how many are words.
#[derive(Clone, Default)]
pub(crate) struct Mixture {
    numbers: u64,
    words: u64,
    /// The words that would be numbers with the other decimal mark.
    mismarked: u64,
    first_word_row: Option<u64>,
    /// A Parquet column of strings holds categories, even if each of them spells a number.
    is_typed_as_strings: bool,
}

impl Mixture {
    pub fn add(&mut self, cells: &Cells, first_row: u64) {
        if self.words > self.numbers.max(ENOUGH_WORDS) {
            return;
        }
        if let Ok(numbers) = cells.numbers() {
            self.numbers += numbers.iter().filter(|number| !number.is_nan()).count() as u64;
            return;
        }
        let is_typed = matches!(cells, Cells::Typed(_));
        self.is_typed_as_strings = is_typed;
        for (row, cell) in (first_row..).zip(cells.text().iter().flatten()) {
            match is_number(cell.unwrap_or_default(), cells.mark()) {
                Some(true) => self.numbers += 1,
                // Only in CSV does a word such as `n/a` stand for a null.
                None if !is_typed || cell.is_none_or(<[u8]>::is_empty) => {}
                Some(false) | None => {
                    self.words += 1;
                    let as_other = is_number(cell.unwrap_or_default(), cells.mark().other());
                    self.mismarked += u64::from(!is_typed && as_other == Some(true));
                    self.first_word_row.get_or_insert(row);
                }
            }
        }
    }

    pub fn kind(&self) -> Kind {
        match (self.numbers, self.words) {
            (0, 0) => Kind::Nothing,
            (_, 0) if !self.is_typed_as_strings => Kind::Numbers,
            _ => Kind::Categories,
        }
    }

    pub fn doubt(&self, column: &str) -> Option<Doubt> {
        if 2 * self.mismarked > self.words {
            return Some(Doubt::OtherDecimalMark(column.into()));
        }
        let row = self.first_word_row.filter(|_| self.numbers > self.words)?;
        Some(Doubt::StrayText { column: column.into(), row })
    }
}

/// One customer's cell, ordered by its value and then at random, with the customer's label.
type Observation = (u64, u64, bool);

impl Source {
    /// The columns that all but give the label away, judged on the first rows of the file. `labels` are
    /// in the order of the roster.
    pub fn label_copies(
        &self,
        is_label_holder: bool,
        roster: &Roster,
        labels: &[Option<bool>],
    ) -> Result<Vec<Doubt>, DataError> {
        let names = self.features(is_label_holder);
        let (mut columns, mut taken) = (vec![Vec::<Observation>::new(); names.len()], [0; 2]);
        let has_both = |taken: [usize; 2]| taken.iter().all(|&count| count >= MIN_PER_OUTCOME);
        let scanned = self.scan(&names, |batch| {
            let mut picks = Vec::new();
            for (at, row) in batch.rows_in(roster).into_iter().enumerate() {
                if let Some(label) = row.and_then(|row| labels[row.0 as usize])
                    && taken[usize::from(label)] < MAX_PER_OUTCOME
                {
                    taken[usize::from(label)] += 1;
                    picks.push((at, xxh3_64(&batch.row_number(at).to_le_bytes()), label));
                }
            }
            columns.par_iter_mut().zip(&batch.columns).for_each(|(column, cells)| {
                let keys = cells.sort_keys();
                let key = |at: usize| keys.get(at).copied().unwrap_or_default();
                column.extend(picks.iter().map(|&(at, tie_break, label)| (key(at), tie_break, label)));
            });
            let is_enough = has_both(taken) && taken.contains(&MAX_PER_OUTCOME);
            if is_enough { Err(DataError::Cancelled) } else { Ok(()) }
        });
        if !matches!(scanned, Err(DataError::Cancelled)) {
            scanned?;
        }
        let copies = columns.into_par_iter().zip(names).filter_map(|(column, name)| {
            (has_both(taken) && separates(column, taken)).then(|| Doubt::CopiesLabel(name.into()))
        });
        Ok(copies.collect())
    }
}

/// The Wald-Wolfowitz runs test: with the customers sorted by the column, do neighbours have different
/// labels less than a tenth as often as chance would have it? It treats numbers, categories and nulls alike.
fn separates(mut column: Vec<Observation>, [repaid, defaulted]: [usize; 2]) -> bool {
    column.sort_unstable();
    let changes = column.windows(2).filter(|pair| pair[0].2 != pair[1].2).count();
    10 * changes < 2 * repaid * defaulted / (repaid + defaulted)
}
