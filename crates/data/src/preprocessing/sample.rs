//! The rows that preprocessing is fitted on: the roster's customers whose IDs hash lowest. So the sample
//! does not depend on the order of the file, nor on any label.

use std::collections::BinaryHeap;

use rayon::prelude::*;

use crate::{
    DataError, Problem, Roster, Source,
    source::{Category, Cells},
};

const SAMPLE_ROWS: usize = 32_768;

pub(super) struct Sample {
    pub rows: usize,
    /// The share of the roster that the file lacks.
    pub absent: f64,
    pub columns: Vec<ColumnSample>,
}

/// The sampled cells that are not null. They are kept both ways, since a CSV column can look like numbers
/// until its last row.
#[derive(Clone)]
pub(super) struct ColumnSample {
    /// `None` once any cell of the file, sampled or not, has proved not to be a number.
    pub numbers: Option<Vec<f64>>,
    pub categories: Vec<Category>,
    numbers_present: Presence,
    categories_present: Presence,
}

/// Which of the sampled customers have a value. Columns that are null together have equal presences.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Presence {
    pub rows: usize,
    sum_of_hashes: u64,
}

/// A sampled row of a batch.
struct Pick {
    position: usize,
    hash: u64,
}

impl Sample {
    pub fn draw(source: &Source, roster: &Roster, names: &[&str]) -> Result<Self, DataError> {
        let (highest_hash, held) = survey(source, roster)?;
        let mut columns = vec![ColumnSample::new(); names.len()];
        let mut rows = 0;
        source.scan(names, |batch| {
            let picks: Vec<Pick> = (batch.ids.keys.iter().enumerate())
                .map(|(position, key)| Pick { position, hash: key.prefix() })
                .filter(|pick| {
                    pick.hash <= highest_hash && roster.row_of_key(&batch.ids.keys[pick.position]).is_some()
                })
                // Only duplicate IDs, which ingest will refuse, could overfill the sample.
                .take(SAMPLE_ROWS - rows)
                .collect();
            rows += picks.len();
            columns.par_iter_mut().zip(&batch.columns).for_each(|(column, cells)| column.add(cells, &picks));
            Ok(())
        })?;
        Ok(Self { rows, absent: 1.0 - held as f64 / roster.len() as f64, columns })
    }
}

/// The highest hash in the sample, and how many of the roster's customers the file holds.
fn survey(source: &Source, roster: &Roster) -> Result<(u64, usize), DataError> {
    let mut lowest = BinaryHeap::with_capacity(SAMPLE_ROWS);
    let mut held = 0;
    source.scan(&[], |batch| {
        for (key, _) in batch.ids.keys.iter().zip(batch.rows_in(roster)).filter(|(_, row)| row.is_some()) {
            held += 1;
            if lowest.len() < SAMPLE_ROWS {
                lowest.push(key.prefix());
            } else if let Some(mut highest) = lowest.peek_mut().filter(|highest| key.prefix() < **highest) {
                *highest = key.prefix();
            }
        }
        Ok(())
    })?;
    Ok((lowest.pop().ok_or_else(|| source.error(Problem::Strangers))?, held))
}

impl ColumnSample {
    fn new() -> Self {
        Self {
            numbers: Some(Vec::new()),
            categories: Vec::new(),
            numbers_present: Presence::default(),
            categories_present: Presence::default(),
        }
    }

    pub fn presence(&self) -> Presence {
        if self.numbers.is_some() { self.numbers_present } else { self.categories_present }
    }

    fn add(&mut self, cells: &Cells, picks: &[Pick]) {
        let positions = || picks.iter().map(|pick| pick.position);
        self.numbers = self.numbers.take().and_then(|mut kept| {
            let numbers = cells.numbers().ok()?;
            let picked = positions().map(|at| Some(numbers[at]).filter(|number| !number.is_nan()));
            self.numbers_present.keep(picks, picked, &mut kept);
            Some(kept)
        });
        if let Ok(picked) = cells.categories(positions()) {
            self.categories_present.keep(picks, picked, &mut self.categories);
        }
    }
}

impl Presence {
    fn keep<T>(&mut self, picks: &[Pick], cells: impl IntoIterator<Item = Option<T>>, kept: &mut Vec<T>) {
        for (pick, cell) in picks.iter().zip(cells) {
            if let Some(value) = cell {
                self.rows += 1;
                self.sum_of_hashes = self.sum_of_hashes.wrapping_add(pick.hash);
                kept.push(value);
            }
        }
    }
}
