//! A file as it streams past, for tools that work on a member's own machine and need no roster.

use arrow_array::ArrayRef;
use charter::CustomerKey;

use crate::{
    DataError, Doubt, Preprocessing, Source,
    preprocessing::{Binner, Extent},
    source::Batch,
    transpose::transpose,
};

/// Consecutive rows of a file.
pub struct Binned {
    pub(crate) batch: Batch,
    /// Row after row, with a byte for each of [`Preprocessing::columns`].
    pub cells: Vec<u8>,
}

impl Binned {
    pub fn keys(&self) -> &[CustomerKey] {
        &self.batch.ids.keys
    }

    /// Integers if the file has them so, and otherwise strings.
    pub fn ids(&self) -> ArrayRef {
        self.batch.ids.column()
    }
}

impl Source {
    /// Gives `visit` every row, in the file's order. It does not look for duplicate IDs, and so needs no
    /// more memory for a longer file. Nothing seen may be relied on until this returns `Ok`.
    pub fn for_each_binned(
        &self,
        preprocessing: &Preprocessing,
        visit: impl FnMut(Binned) -> Result<(), DataError> + Send,
    ) -> Result<Vec<Doubt>, DataError> {
        self.bin_each(preprocessing, Extent::Unknown, visit)
    }

    /// The same for a file that is known to be a whole table, however few its rows.
    pub fn for_each_of_table(
        &self,
        preprocessing: &Preprocessing,
        visit: impl FnMut(Binned) -> Result<(), DataError> + Send,
    ) -> Result<Vec<Doubt>, DataError> {
        self.bin_each(preprocessing, Extent::WholeTable, visit)
    }

    fn bin_each(
        &self,
        preprocessing: &Preprocessing,
        extent: Extent,
        mut visit: impl FnMut(Binned) -> Result<(), DataError> + Send,
    ) -> Result<Vec<Doubt>, DataError> {
        let mut binner = Binner::new(preprocessing, extent);
        self.scan(&preprocessing.columns().collect::<Vec<_>>(), |batch| {
            let columns = binner.bin(&batch).map_err(|problem| self.error(problem))?;
            visit(Binned { cells: transpose(&columns, batch.ids.keys.len()), batch })
        })?;
        binner.finish(&self.id_column()).map_err(|problem| self.error(problem))
    }
}
