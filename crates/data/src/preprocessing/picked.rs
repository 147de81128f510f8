//! The cells of a few chosen customers, read straight from a file.

use std::sync::OnceLock;

use charter::CustomerKey;
use rayon::prelude::*;

use super::{MISSING, Preprocessing};
use crate::{DataError, Source};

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
            let (mut binned, indexes) =
                (vec![Vec::new(); columns.len()], vec![OnceLock::new(); columns.len()]);
            let names: Vec<_> = columns.iter().map(|column| column.name.as_str()).collect();
            source.pick(&names, &rows, |read, positions| {
                (&mut binned, columns, &indexes, read).into_par_iter().for_each(
                    |(binned, column, index, read)| {
                        let bytes =
                            column.bin(read, index, false).unwrap_or_else(|_| vec![MISSING; read.len()]);
                        binned.extend(positions.iter().map(|&at| bytes[at]));
                    },
                );
            })?;
            for (at, &place) in places.iter().enumerate() {
                cells[place][first..].iter_mut().zip(&binned).for_each(|(cell, column)| *cell = column[at]);
            }
        }
        Ok(cells)
    }
}
