//! The cells of a few chosen customers, read straight from a file.

use charter::CustomerKey;
use rayon::prelude::*;

use super::{Bins, MISSING, Preprocessing};
use crate::{
    DataError, Source,
    source::{Cells, Misfit},
};

/// Columns that are decoded at once, which bounds the memory.
const COLUMNS_AT_ONCE: usize = 256;

impl Preprocessing {
    /// A row of cells for each of these customers, whose keys must rise. One that the file lacks is all missing.
    ///
    /// It is far quicker than an ingest, because it neither decodes nor checks the other rows.
    pub fn cells_of(&self, source: &Source, customers: &[CustomerKey]) -> Result<Vec<Vec<u8>>, DataError> {
        let (mut rows, mut places) = (Vec::new(), Vec::new());
        source.scan(&[], |batch| {
            let found = batch.ids.keys.par_iter().enumerate();
            let found = found
                .filter_map(|(at, key)| Some((batch.row_number(at) - 1, customers.binary_search(key).ok()?)));
            let found: (Vec<_>, Vec<_>) = found.unzip();
            rows.extend(found.0);
            places.extend(found.1);
            Ok(())
        })?;
        let mut cells = vec![vec![MISSING; self.columns.len()]; customers.len()];
        if rows.is_empty() {
            return Ok(cells);
        }
        for (first, columns) in (0..).step_by(COLUMNS_AT_ONCE).zip(self.columns.chunks(COLUMNS_AT_ONCE)) {
            let mut binned = vec![Vec::new(); columns.len()];
            let names: Vec<_> = columns.iter().map(|column| column.name.as_str()).collect();
            source.pick(&names, &rows, |read, positions| {
                (&mut binned, columns, read).into_par_iter().for_each(|(binned, column, read)| {
                    binned
                        .extend(column.bins.pick(read, positions).unwrap_or(vec![MISSING; positions.len()]));
                });
            })?;
            for (at, &place) in places.iter().enumerate() {
                cells[place][first..].iter_mut().zip(&binned).for_each(|(cell, column)| *cell = column[at]);
            }
        }
        Ok(cells)
    }
}

impl Bins {
    fn pick(&self, cells: &Cells, positions: &[usize]) -> Result<Vec<u8>, Misfit> {
        Ok(match self {
            Self::Numbers(bins) => {
                let numbers = cells.numbers()?;
                bins.index().bin(&positions.iter().map(|&at| numbers[at]).collect::<Vec<_>>())
            }
            Self::Categories(bins) => bins.bin(&cells.categories(positions.iter().copied())?),
            Self::Nothing => vec![MISSING; positions.len()],
        })
    }
}
