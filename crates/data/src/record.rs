//! A few customers' cells as people read them, for a member that explains itself on its own machine.

use std::collections::BTreeMap;

use charter::CustomerId;

use crate::{
    DataError, Preprocessing, RowBinner, Rows, Source,
    preprocessing::{Binner, Extent},
    source::Cells,
};

/// One customer's row of a member's file, in the order of [`Preprocessing::columns`].
pub struct Record {
    /// As a table would hold them.
    pub cells: Vec<u8>,
    /// As the file holds them.
    pub values: Vec<String>,
}

impl Record {
    /// The first of an update's rows.
    pub fn of(rows: &Rows, binner: &RowBinner) -> Self {
        let value = |cells: Option<Cells>| cells.map(|cells| cells.value(0)).unwrap_or_default();
        Self {
            cells: binner.bin(&rows.slice(0, 1)),
            values: rows.columns(binner.preprocessing.columns()).into_iter().map(value).collect(),
        }
    }

    /// For a record from another file than the one that was scored. Each value then says no more than its cell can.
    #[must_use]
    pub fn hedged(&self, preprocessing: &Preprocessing) -> Self {
        let hedge = |(at, value): (usize, &String)| preprocessing.describe_beside(at, self.cells[at], value);
        Self { values: self.values.iter().enumerate().map(hedge).collect(), cells: self.cells.clone() }
    }

    /// Reads the whole file once. A customer that it lacks is left out.
    pub fn find(
        source: &Source,
        preprocessing: &Preprocessing,
        customers: &[CustomerId],
    ) -> Result<BTreeMap<CustomerId, Self>, DataError> {
        let mut wanted: Vec<_> = customers.iter().map(CustomerId::key).collect();
        wanted.sort_unstable();
        let (mut binner, mut records) =
            (Binner::new(preprocessing, Some(source), Extent::WholeTable), BTreeMap::new());
        source.scan(&preprocessing.columns().collect::<Vec<_>>(), |batch| {
            let found = batch.live().filter(|(_, key)| wanted.binary_search(key).is_ok());
            if found.clone().next().is_some() {
                let columns = binner.bin(&batch).map_err(|problem| source.error(problem))?;
                records.extend(found.map(|(at, _)| {
                    let values = batch.columns.iter().map(|cells| cells.value(at)).collect();
                    (
                        batch.ids.customer(at),
                        Self { cells: columns.iter().map(|cells| cells[at]).collect(), values },
                    )
                }));
            }
            Ok(())
        })?;
        Ok(records)
    }
}
