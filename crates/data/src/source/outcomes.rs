//! The dates in a lender's table of outcomes, which has applications in the place of customers.

use super::{Source, find_columns};
use crate::{DataError, Moment, Roster};

impl Source {
    /// A column of dates, by the rows of a roster of this table's IDs. `None` if there is no such column.
    pub fn dates(&self, column: &str, roster: &Roster) -> Result<Option<Vec<Option<Moment>>>, DataError> {
        let names = Vec::from_iter(self.columns.keys().map(String::as_str));
        let Some(found) = find_columns(&[column], &names)[0] else { return Ok(None) };
        let mut by_row = vec![None; roster.len()];
        self.scan(&[names[found]], |batch| {
            let dates = self
                .moments(&batch.columns[0], names[found], batch.first_row)
                .map_err(|it| self.error(it))?;
            for (row, date) in batch.rows_in(roster).into_iter().zip(dates) {
                row.inspect(|row| by_row[row.0 as usize] = date);
            }
            Ok(())
        })?;
        Ok(Some(by_row))
    }
}
