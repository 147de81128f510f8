//! Whether a row that differs from its customer's latest update has moved on from it, or has gone back.
//!
//! It has moved on if an earlier table was proved to have the update, and the row [goes back](goes_back) to none that the
//! customer had before. Those rows are looked up where they are kept anyway, in the signed versions' tables and in the
//! log. So no second copy has to be erased, and if any of them is gone, nobody can tell.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::Arc,
};

use anyhow::Result;
use charter::{CustomerKey, Digest, Version};
use cluster::{blocking, store::unless_lost, wire};
use data::{MISSING, Preprocessing, RowBinner};

use super::{MembersLog, Table, readings::Reading};
use crate::{
    LoggedRow,
    rule::{Contains, Logged, Verdict},
    version_table::hint,
};

/// Lists of the [`hint`]s of customers on whose rows a run halted before any table had their update. Those rows may be
/// from before it, and nothing has kept them.
const DOUBTED: &str = "tables/doubted";

/// The tables that a member has signed for.
pub trait EarlierTables: Send {
    /// The next table, with its rows for these customers, and which of these files gave it. Every call asks the same.
    fn next(
        &mut self,
        customers: &[CustomerKey],
        files: &[Digest],
    ) -> impl Future<Output = Result<Earlier>> + Send;
}

pub enum Earlier {
    Table(Box<EarlierTable>),
    /// The store has lost or damaged it.
    Lost,
    NoMore,
}

#[derive(Clone)]
pub struct EarlierTable {
    pub files: Vec<Digest>,
    pub contains: Contains,
    pub preprocessing: Preprocessing,
    /// No row counts as one of nulls. A customer is left out if nobody can tell what the table had.
    pub rows: Binned,
}

type Binned = HashMap<CustomerKey, Vec<u8>>;

/// Tonight's rows and the latest updates, under one table's bins.
struct Present {
    preprocessing: Preprocessing,
    rows: Binned,
    updates: Binned,
}

impl Present {
    fn goes_back_to(&self, customer: &CustomerKey, former: &[u8]) -> bool {
        goes_back(&self.rows[customer], &self.updates[customer], former)
    }
}

/// Whether the row is the former one, or has undone some of what the update changed and kept none of it. A stale export
/// need not repeat a whole row, since a column such as "days since" moves by itself.
fn goes_back(row: &[u8], update: &[u8], former: &[u8]) -> bool {
    let changed = || (0..row.len()).filter(|&at| update[at] != former[at]);
    row == former || changed().any(|at| row[at] == former[at]) && changed().all(|at| row[at] != update[at])
}

/// By one copy alone, which errs towards "no".
fn has(table: &Contains, update: &LoggedRow) -> bool {
    table.has(update.batch, update.position)
}

impl MembersLog {
    /// Whether all of these customers' rows have.
    pub(super) async fn have_moved_on(
        &self,
        customers: &[CustomerKey],
        table: &Arc<Table>,
        readings: &[Reading],
        earlier: impl EarlierTables,
    ) -> Result<bool> {
        let (log, wanted, read) = (self.clone(), customers.iter().copied().collect(), readings.to_vec());
        let (updates, unproved) = blocking(move || log.proved_updates(wanted, &read)).await;
        if !unproved.is_empty() {
            self.store().save(DOUBTED, wire::json(&BTreeSet::from_iter(unproved.iter().map(hint)))).await?;
            return Ok(false);
        }
        Ok(!self.may_have_been_thinned().await?
            && !self.were_doubted(customers).await?
            && self.avoids_earlier_updates(table, &updates).await?
            && self.avoids_earlier_tables(table, &updates, readings, earlier).await?)
    }

    /// The latest updates that some table was proved to have, and the other customers. Anyone who was ever erased is
    /// among those, since the erasure took their earlier rows.
    fn proved_updates(
        &self,
        mut customers: HashSet<CustomerKey>,
        readings: &[Reading],
    ) -> (Vec<LoggedRow>, HashSet<CustomerKey>) {
        let proofs = Vec::from_iter(readings.iter().rev().map(|it| it.contains().compared));
        let mut updates = Vec::new();
        self.each_history(&self.view.index(), |customer, history| {
            if customers.contains(&customer)
                && history.life().is_empty()
                && let Some(update) = history.winner(&Contains::NOTHING)
                && history.judge(update) == Verdict::Good
                && proofs.iter().any(|it| it.contains(update.batch))
            {
                customers.remove(&customer);
                updates.push(*update);
            }
        });
        (updates, customers)
    }

    async fn may_have_been_thinned(&self) -> Result<bool> {
        Ok(unless_lost(crate::expired_below(self.store()).await)?.is_none_or(|it| it > Version(1)))
    }

    async fn were_doubted(&self, customers: &[CustomerKey]) -> Result<bool> {
        for name in self.store().list(DOUBTED).await? {
            let json =
                self.store().get(&name).await?.filter(|it| name.ends_with(&Digest::of(it).to_string()));
            let Some(json) = json else { return Ok(true) };
            let hints: HashSet<u32> = wire::document(&json)?;
            if customers.iter().any(|it| hints.contains(&hint(it))) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn avoids_earlier_updates(&self, table: &Arc<Table>, updates: &[LoggedRow]) -> Result<bool> {
        let log = self.with_dead_rows(&updates.iter().map(|it| it.customer).collect()).await?;
        let mut replaced = Vec::new();
        for update in updates {
            let rows = log.view.index().history(&update.customer).into_iter();
            replaced.extend(rows.filter(|it| it.position <= update.position && !it.has_body_of(update)));
        }
        if log.require_no_loss().is_err() {
            return Ok(false);
        }
        if replaced.is_empty() {
            return Ok(true);
        }
        let Some(present) = self.present(table, updates, &table.preprocessing).await? else {
            return Ok(false);
        };
        let replaced = log.binned(&replaced, &table.preprocessing).await?;
        Ok(replaced.is_some_and(|rows| !rows.iter().any(|(customer, it)| present.goes_back_to(customer, it))))
    }

    async fn avoids_earlier_tables(
        &self,
        table: &Arc<Table>,
        updates: &[LoggedRow],
        readings: &[Reading],
        mut tables: impl EarlierTables,
    ) -> Result<bool> {
        let customers = Vec::from_iter(updates.iter().map(|it| it.customer));
        let files = Vec::from_iter(readings.iter().map(|it| it.digest));
        let mut unseen: HashMap<_, _> = readings.iter().map(|it| (it.digest, it.contains())).collect();
        let mut compared = HashSet::new();
        let mut present = None::<Present>;
        loop {
            let earlier = match tables.next(&customers, &files).await? {
                Earlier::Table(earlier) => earlier,
                Earlier::Lost => return Ok(false),
                Earlier::NoMore => break,
            };
            let mut contents = Vec::from_iter(earlier.files.iter().filter_map(|it| unseen.remove(it)));
            contents.push(earlier.contains);
            let lacked = Vec::from_iter(updates.iter().filter(|row| !contents.iter().all(|it| has(it, row))));
            if !lacked.is_empty()
                && present.as_ref().is_none_or(|it| it.preprocessing != earlier.preprocessing)
            {
                present = self.present(table, updates, &earlier.preprocessing).await?;
            }
            for update in lacked {
                let known = present.as_ref().zip(earlier.rows.get(&update.customer));
                if known.is_none_or(|(present, former)| present.goes_back_to(&update.customer, former)) {
                    return Ok(false);
                }
                compared.insert(update.customer);
            }
        }
        // Some table came before each update, even if its reading is lost.
        Ok(compared.len() == updates.len()
            && unseen.values().all(|it| updates.iter().all(|row| has(it, row))))
    }

    /// `None` unless these bins can read the table and the updates.
    async fn present(
        &self,
        table: &Arc<Table>,
        updates: &[LoggedRow],
        preprocessing: &Preprocessing,
    ) -> Result<Option<Present>> {
        let Some(updates) = self.binned(updates, preprocessing).await? else { return Ok(None) };
        let (table, preprocessing, updates) =
            (table.clone(), preprocessing.clone(), Binned::from_iter(updates));
        let read = blocking(move || {
            let rows = table.source.cells_of(&preprocessing, updates.keys().copied());
            let rows = rows.inspect_err(|error| tracing::warn!(%error, "cannot compare with earlier rows"));
            Some(Present { rows: rows.ok()?, preprocessing, updates })
        });
        Ok(read.await)
    }

    /// `None` unless the log still has them all, and these bins can read them.
    async fn binned(
        &self,
        rows: &[LoggedRow],
        preprocessing: &Preprocessing,
    ) -> Result<Option<Vec<(CustomerKey, Vec<u8>)>>> {
        let state = (RowBinner::new(preprocessing.clone()), Vec::new());
        let found = self.fold_rows(rows.to_vec(), state, |(binner, found), rows| {
            let (cells, unreadable) = binner.bin_each(rows);
            let columns = binner.preprocessing.columns().len();
            for (at, customer) in rows.customers().enumerate() {
                if rows.is_withdrawn(at) {
                    found.push((customer.key(), vec![MISSING; columns]));
                } else if unreadable[at].is_none() {
                    found.push((customer.key(), cells[at * columns..][..columns].to_vec()));
                }
            }
        });
        Ok(Some(found.await?.1).filter(|it| it.len() == rows.len()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stale_row_goes_back_even_if_its_other_cells_have_moved() {
        let (former, update) = ([1, 1, 1], [2, 2, 1]);
        for stale in [[1, 1, 1], [1, 1, 3], [1, 3, 3]] {
            assert!(goes_back(&stale, &update, &former), "{stale:?}");
        }
        for newer in [[2, 2, 3], [2, 1, 1], [3, 3, 1]] {
            assert!(!goes_back(&newer, &update, &former), "{newer:?}");
        }
    }
}
