//! A file as it streams past, for tools that work on a member's own machine and need no roster.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow_array::ArrayRef;
use charter::CustomerKey;

use crate::{
    DataError, Doubt, LABEL_COLUMN, Preprocessing, Problem, Source,
    ingest::transpose,
    preprocessing::{Binner, Extent},
    source::{Batch, id_form::without_fraction},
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

    /// A random sample of the file's customers, in the order of their keys: those whose keys are lowest.
    pub fn sample(&self, most: usize) -> Result<Vec<CustomerKey>, DataError> {
        let sample = self.lowest(&[], most, |batch| Ok(vec![Some(()); batch.ids.keys.len()]))?;
        Ok(sample.into_iter().map(|(key, ())| key).collect())
    }

    /// The same customers in the file's order, each with its row there, counted from 0, and whether any ID is like `42.0`.
    pub(crate) fn sample_rows(&self, most: usize) -> Result<(Vec<(CustomerKey, u64)>, bool), DataError> {
        let has_fractions = AtomicBool::new(false);
        let rows = |batch: &Batch| {
            has_fractions
                .fetch_or(batch.ids.text.iter().flatten().any(|id| without_fraction(id).is_some()), Relaxed);
            Ok((0..batch.ids.keys.len()).map(|at| Some(batch.row_number(at) - 1)).collect())
        };
        let mut sample = self.lowest(&[], most, rows)?;
        sample.sort_unstable_by_key(|&(_, row)| row);
        Ok((sample, has_fractions.into_inner()))
    }

    /// The same for the customers who have a label, with their labels.
    pub fn sample_labels(&self, most: usize) -> Result<Vec<(CustomerKey, bool)>, DataError> {
        self.require_labels()?;
        self.lowest(&[LABEL_COLUMN], most, |batch| batch.labels(0))
    }

    fn lowest<T: Send>(
        &self,
        names: &[&str],
        most: usize,
        values: impl Fn(&Batch) -> Result<Vec<Option<T>>, Problem> + Sync,
    ) -> Result<Vec<(CustomerKey, T)>, DataError> {
        let (mut kept, mut highest) = (Vec::new(), u64::MAX);
        self.scan(names, |batch| {
            let values = values(&batch).map_err(|problem| self.error(problem))?;
            let rows =
                batch.ids.keys.iter().zip(values).enumerate().filter(|(_, (key, _))| key.prefix() <= highest);
            kept.extend(rows.filter_map(|(at, (&key, value))| Some((key, batch.row_number(at), value?))));
            if kept.len() > most + most / 2 {
                highest = kept.select_nth_unstable_by_key(most, |&(key, row, _)| (key, row)).1.0.prefix();
                kept.truncate(most);
            }
            Ok(())
        })?;
        kept.sort_unstable_by_key(|&(key, row, _)| (key, row));
        kept.truncate(most);
        if let Some(&[(_, first, _), (_, row, _)]) = kept.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err(self.error(Problem::DuplicateRow { column: self.id_column(), row, first }));
        }
        Ok(kept.into_iter().map(|(key, _, value)| (key, value)).collect())
    }
}
