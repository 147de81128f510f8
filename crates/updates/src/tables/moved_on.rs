//! Whether a row that differs from its customer's latest update has moved on from it, or may be from before it.
//!
//! It has moved on if an earlier table was proved to have the update, and **each cell in which it differs from the update
//! is shown to differ from that cell in every row that the customer had until that proof**. Another bin shows that, and
//! the same bin shows nothing. Nor does a row that is gone, or a column that its bins lack, so all doubt means "no".
//!
//! The earlier rows are looked up where they are kept anyway, in the signed versions' tables and in the log. So there is
//! no second copy to erase.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use anyhow::Result;
use charter::{CustomerKey, Version};
use cluster::{blocking, store::unless_lost};
use data::{CellComparison, MISSING, Preprocessing, RowBinner};

use super::{MembersLog, Table, readings::Reading};
use crate::{
    LoggedRow,
    rule::{Contains, Verdict},
};

/// No more than this are compared one by one, since each takes memory.
const MAX_CELLS: usize = 1 << 24;

/// The tables that the member's earlier runs were given.
pub trait EarlierTables: Send {
    /// The next table, with its rows for these customers. Every call asks the same.
    fn next(&mut self, customers: &[CustomerKey]) -> impl Future<Output = Result<Earlier>> + Send;
}

pub enum Earlier {
    Table(Box<EarlierTable>),
    /// Some run may have been given rows that cannot be shown.
    Unknown,
    /// Every run is accounted for.
    NoMore,
}

#[derive(Clone)]
pub struct EarlierTable {
    pub contains: Contains,
    pub preprocessing: Preprocessing,
    /// No row counts as one of nulls. A customer is left out if nobody can tell what the table had.
    pub rows: Binned,
}

type Binned = HashMap<CustomerKey, Vec<u8>>;

/// The cells in which tonight's table differs from the latest updates.
struct Changes {
    table: Arc<Table>,
    columns: Vec<String>,
    /// Places among `columns`. Each customer has at least one.
    cells: HashMap<CustomerKey, Vec<usize>>,
}

/// Those cells under some bins, each with its place in a row. A customer is left out if the bins lack one of theirs.
struct BinnedChanges(HashMap<CustomerKey, Vec<(usize, u8)>>);

impl Changes {
    async fn under(self: &Arc<Self>, bins: &Preprocessing) -> BinnedChanges {
        let (changes, bins) = (self.clone(), bins.clone());
        let bin = move || {
            let rows = changes.table.source.cells_of(&bins, changes.cells.keys().copied());
            let rows = rows.inspect_err(|error| tracing::warn!(%error, "cannot compare with earlier rows"));
            let places = changes.columns.iter().map(|name| bins.columns().position(|it| it == name));
            let places = Vec::from_iter(places);
            let changed = |(customer, row): (CustomerKey, Vec<u8>)| {
                let cells = changes.cells[&customer].iter().map(|&it| places[it].map(|at| (at, row[at])));
                Some((customer, cells.collect::<Option<_>>()?))
            };
            BinnedChanges(rows.unwrap_or_default().into_iter().filter_map(changed).collect())
        };
        blocking(bin).await
    }
}

impl BinnedChanges {
    fn are_unlike(&self, customer: &CustomerKey, former: &[u8]) -> bool {
        self.0.get(customer).is_some_and(|cells| cells.iter().all(|&(at, cell)| former[at] != cell))
    }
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
        let cells = customers.len() * table.source.features(table.is_label_holder).len();
        if cells > MAX_CELLS || self.may_have_been_thinned().await? {
            return Ok(false);
        }
        let (log, wanted, read) = (self.clone(), customers.iter().copied().collect(), readings.to_vec());
        let updates = blocking(move || log.proved_updates(&wanted, &read)).await;
        if updates.len() < customers.len() {
            return Ok(false);
        }
        let Some(changes) = self.changes(table, &updates).await? else { return Ok(false) };
        Ok(self.are_unlike_earlier_updates(&changes, &updates).await?
            && self.are_unlike_earlier_tables(&changes, &updates, earlier).await?)
    }

    /// These customers' latest updates, if some table was proved to have them. Anyone who was ever erased is left out,
    /// since the erasure took their earlier rows.
    fn proved_updates(&self, customers: &HashSet<CustomerKey>, readings: &[Reading]) -> Vec<LoggedRow> {
        let proofs = Vec::from_iter(readings.iter().rev().map(|it| it.contains().compared));
        let mut updates = Vec::new();
        self.each_history(&self.view.index(), |customer, history| {
            if customers.contains(&customer)
                && history.life().is_empty()
                && let Some(update) = history.winner(&Contains::NOTHING)
                && history.judge(update) == Verdict::Good
                && proofs.iter().any(|it| it.contains(update.batch))
            {
                updates.push(*update);
            }
        });
        updates
    }

    async fn may_have_been_thinned(&self) -> Result<bool> {
        Ok(unless_lost(crate::expired_below(self.store()).await)?.is_none_or(|it| it > Version(1)))
    }

    /// `None` unless each row differs by its cells. One that is absent, or was withdrawn, does not.
    async fn changes(&self, table: &Arc<Table>, updates: &[LoggedRow]) -> Result<Option<Arc<Changes>>> {
        let comparison = CellComparison::new(&table.source, &table.preprocessing, table.is_label_holder);
        let comparison = self.fold_rows(updates.to_vec(), comparison, CellComparison::update).await?;
        let (columns, source) = (comparison.columns(), table.source.clone());
        let mut cells = blocking(move || comparison.differing(&source)).await?;
        cells.retain(|_, columns| !columns.is_empty());
        Ok((cells.len() == updates.len()).then(|| Changes { table: table.clone(), columns, cells }.into()))
    }

    async fn are_unlike_earlier_updates(
        &self,
        changes: &Arc<Changes>,
        updates: &[LoggedRow],
    ) -> Result<bool> {
        let log = self.with_dead_rows(&updates.iter().map(|it| it.customer).collect()).await?;
        if log.require_no_loss().is_err() {
            return Ok(false);
        }
        let mut replaced = Vec::new();
        for update in updates {
            let is_another = |it: &LoggedRow| (it.batch, it.row) != (update.batch, update.row);
            let rows = log.view.index().history(&update.customer).into_iter().filter(is_another);
            replaced.extend(rows.filter(|it| it.position <= update.position));
        }
        let all = [updates, &replaced].concat();
        let count =
            |whole: &mut usize, rows: &data::Rows| *whole += rows.len() * usize::from(rows.has_every_line());
        if all.len() != log.fold_rows(all, 0, count).await? {
            return Ok(false);
        }
        if replaced.is_empty() {
            return Ok(true);
        }
        let (bins, wanted) = (&changes.table.preprocessing, replaced.len());
        let state = (RowBinner::new(bins.clone()), changes.under(bins).await, 0);
        let found = log.fold_rows(replaced, state, |(binner, changes, unlike), rows| {
            let (cells, unreadable) = binner.bin_each(rows);
            let nulls = vec![MISSING; binner.preprocessing.columns().len()];
            for (at, customer) in rows.customers().enumerate() {
                let former = match rows.is_withdrawn(at) {
                    true => Some(&nulls[..]),
                    false => unreadable[at].is_none().then(|| &cells[at * nulls.len()..][..nulls.len()]),
                };
                *unlike += usize::from(former.is_some_and(|it| changes.are_unlike(&customer.key(), it)));
            }
        });
        Ok(found.await?.2 == wanted)
    }

    async fn are_unlike_earlier_tables(
        &self,
        changes: &Arc<Changes>,
        updates: &[LoggedRow],
        mut tables: impl EarlierTables,
    ) -> Result<bool> {
        let customers = Vec::from_iter(updates.iter().map(|it| it.customer));
        let mut compared = HashSet::new();
        let mut binned = None::<(Preprocessing, BinnedChanges)>;
        loop {
            let EarlierTable { contains, preprocessing, rows } = match tables.next(&customers).await? {
                Earlier::Table(earlier) => *earlier,
                Earlier::Unknown => return Ok(false),
                Earlier::NoMore => break,
            };
            for update in updates.iter().filter(|row| !contains.compared.contains(row.batch)) {
                if binned.as_ref().is_none_or(|(bins, _)| *bins != preprocessing) {
                    binned = Some((preprocessing.clone(), changes.under(&preprocessing).await));
                }
                let known = binned.as_ref().zip(rows.get(&update.customer));
                if !known.is_some_and(|((_, changes), former)| changes.are_unlike(&update.customer, former)) {
                    return Ok(false);
                }
                compared.insert(update.customer);
            }
        }
        // Some table came before each update.
        Ok(compared.len() == updates.len())
    }
}
