//! The customers whom a table leaves out, although it is said to contain their latest update.
//!
//! The member may have deleted them since, or its export may cover only last night's customers. Nothing tells which, so
//! the member is missing for them. Once a table has had the row, a later one that lacks it has deleted it.

use std::sync::Arc;

use cluster::blocking;
use data::{DataError, RowBinner};

use super::{MembersLog, Table, TableError};
use crate::{
    LoggedRow,
    rule::{Contains, Logged, Verdict},
    version_table::LeftOut,
};

impl MembersLog {
    /// The customers whom this table leaves out. `signed` is what the last signed table contains, and whom that left
    /// out.
    pub async fn left_out(
        &self,
        table: &Arc<Table>,
        contains: &Contains,
        signed: Option<(Contains, LeftOut)>,
    ) -> Result<LeftOut, TableError> {
        let (log, source, stated) = (self.clone(), table.source.clone(), contains.clone());
        let absent = blocking(move || {
            let mut rows = log.yet_to_be_seen(&stated, &signed.unwrap_or_default());
            let absent = source.unmentioned(rows.iter().map(|row| row.customer).collect())?;
            rows.retain(|row| absent.contains(&row.customer));
            Ok::<_, DataError>(rows)
        });
        let state = (RowBinner::new(table.preprocessing.clone()), LeftOut::new());
        // An update of nulls says the same as no row.
        let found = self.fold_rows(absent.await?, state, |(binner, left_out), rows| {
            let (cells, unreadable) = binner.bin_each(rows);
            let columns = cells.len() / rows.len().max(1);
            for (at, customer) in rows.customers().enumerate() {
                if unreadable[at].is_some() || data::has_record(&cells[at * columns..][..columns]) {
                    left_out.insert(customer.key());
                }
            }
        });
        Ok(found.await?.1)
    }

    /// The latest rows that this table contains, of the customers whom no signed table has had since.
    fn yet_to_be_seen(&self, table: &Contains, (signed, left_out): &(Contains, LeftOut)) -> Vec<LoggedRow> {
        let mut rows = Vec::new();
        self.each_history(&self.view.index(), |customer, history| {
            rows.extend(history.winner(table).filter(|row| {
                history.is_in(table, row)
                    && (!history.is_in(signed, row) || left_out.contains(&customer))
                    && !row.is_withdrawal()
                    && history.judge(row) == Verdict::Good
            }));
        });
        rows
    }
}
