//! The rows of a member's table for people who are not on the roster, from which it answers when the bank adds one.
//!
//! They may be most of the table, so nothing loads them all. They lie in [`volume`]s, each for a range of keys, and a
//! look-up reads two small parts of one. They go when the bank no longer keeps their version. Only the rows that were
//! [`given`] to the bank stay longer, for their reasons.

pub mod given;
#[cfg(test)]
mod tests;
mod volume;

use std::{collections::BTreeMap, sync::Arc};

use charter::{CustomerKey, Digest, RunId};
use cluster::{
    blocking, folders,
    store::{Store, StoreError},
    wire,
};
use data::{KeyedRows, MISSING, Packing, Preprocessing, SHARD_ROWS};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use self::volume::Volume;
pub use self::volume::is_intact_volume;
use crate::archive::TableId;

const PARALLEL_READS: usize = 64;

/// Each customer's cells, which are all [`MISSING`] if the table has none. Whoever is left out has been lost by the store.
pub type Found = BTreeMap<CustomerKey, Vec<u8>>;

pub struct Strangers {
    store: Store,
    table: TableId,
    packing: Arc<Packing>,
    /// In the order of their keys.
    volumes: Vec<Volume>,
}

impl Strangers {
    /// `None` if the store has lost them, or has let them go with their version.
    pub async fn open(
        store: &Store,
        table: TableId,
        preprocessing: &Preprocessing,
    ) -> Result<Option<Self>, StoreError> {
        let open = |Volumes(volumes)| Self {
            store: store.clone(),
            table,
            packing: Packing::of(preprocessing).into(),
            volumes,
        };
        Ok(Volumes::load(store, table).await?.map(open))
    }

    /// The volumes are only looked for.
    pub async fn are_stored(store: &Store, table: TableId) -> Result<bool, StoreError> {
        let Some(Volumes(volumes)) = Volumes::load(store, table).await? else { return Ok(false) };
        let names = store.list(&folder(table.run)).await?;
        Ok(volumes.iter().all(|it| names.binary_search(&it.name(table.run)).is_ok()))
    }

    pub async fn find(&self, customers: &[CustomerKey]) -> Result<Found, StoreError> {
        let turns = &Semaphore::new(PARALLEL_READS);
        let search = |(volume, customers): (Option<usize>, Vec<_>)| async move {
            match volume {
                Some(at) => self.search(&self.volumes[at], &customers, turns).await,
                None => Ok(self.absent(customers)),
            }
        };
        let found = try_join_all(deal(customers, &self.volumes, |it| it.first).into_iter().map(search));
        Ok(found.await?.into_iter().flatten().collect())
    }

    async fn search(
        &self,
        volume: &Volume,
        customers: &[CustomerKey],
        turns: &Semaphore,
    ) -> Result<Found, StoreError> {
        let name = &volume.name(self.table.run);
        let read = |range, digest| async move {
            let _turn = turns.acquire().await;
            let bytes = self.store.get_part(name, range).await?;
            Ok::<_, StoreError>(bytes.filter(|it| Digest::of(it) == digest))
        };
        let Some(head) = read(volume.head(), volume.digest).await? else { return Ok(Found::new()) };
        let pages = &volume.pages(&head, &self.packing);
        let search = |(page, customers): (Option<usize>, Vec<_>)| async move {
            let Some(page) = page.map(|at| &pages[at]) else { return Ok(self.absent(customers)) };
            let Some(bytes) = read(page.range.clone(), page.digest).await? else { return Ok(Found::new()) };
            let mut found = self.absent(customers);
            for (customer, row) in volume::rows(&bytes, &self.packing) {
                found.entry(customer).and_modify(|cells| *cells = self.packing.unpack_row(row).collect());
            }
            Ok::<_, StoreError>(found)
        };
        let found = try_join_all(deal(customers, pages, |it| it.first).into_iter().map(search));
        Ok(found.await?.into_iter().flatten().collect())
    }

    fn absent(&self, customers: Vec<CustomerKey>) -> Found {
        customers.into_iter().map(|it| (it, vec![MISSING; self.packing.columns()])).collect()
    }
}

/// The list of one table's volumes. It is stored as its digest, and then JSON.
#[derive(Default, Serialize, Deserialize)]
pub struct Volumes(Vec<Volume>);

impl Volumes {
    /// Stores one range's rows. Nothing finds them until [`Self::file_under`].
    pub async fn save(
        store: &Store,
        run: RunId,
        preprocessing: &Preprocessing,
        rows: KeyedRows,
    ) -> Result<Self, StoreError> {
        let (packing, rows, mut volumes) = (Arc::new(Packing::of(preprocessing)), Arc::new(rows), Vec::new());
        for first in (0..rows.keys.len()).step_by(SHARD_ROWS) {
            let (packing, rows) = (packing.clone(), rows.clone());
            let (volume, bytes) = blocking(move || {
                let keys = &rows.keys[first..rows.keys.len().min(first + SHARD_ROWS)];
                Volume::write(keys, &rows.cells[first * packing.columns()..], &packing)
            })
            .await;
            store.put(&volume.name(run), bytes).await?;
            volumes.push(volume);
        }
        Ok(Self(volumes))
    }

    /// Adds those of the next range of keys.
    pub fn extend(&mut self, next: Self) {
        self.0.extend(next.0);
    }

    /// Two trainers may each file one. Either will do, since they differ only in people who have been erased.
    pub async fn file_under(&self, store: &Store, table: TableId) -> Result<(), StoreError> {
        let json = wire::json(&self.0);
        store.put(&Self::name(table), [&Digest::of(&json).0, &json[..]].concat().into()).await
    }

    async fn load(store: &Store, table: TableId) -> Result<Option<Self>, StoreError> {
        let bytes = store.get(&Self::name(table)).await?.unwrap_or_default();
        let intact = bytes.split_first_chunk().filter(|(digest, json)| Digest::of(json).0 == **digest);
        Ok(intact.and_then(|(_, json)| wire::document(json).ok()).map(Self))
    }

    fn name(TableId { run, listing }: TableId) -> String {
        format!("{}/of-{listing}", folder(run))
    }
}

fn folder(run: RunId) -> String {
    folders::sealed(run, "strangers")
}

/// Sorts customers by the last of the ranges that begins at or before them.
fn deal<T>(
    customers: &[CustomerKey],
    ranges: &[T],
    first: fn(&T) -> CustomerKey,
) -> BTreeMap<Option<usize>, Vec<CustomerKey>> {
    let mut hands = BTreeMap::<_, Vec<_>>::new();
    for &customer in customers {
        let range = ranges.partition_point(|it| first(it) <= customer).checked_sub(1);
        hands.entry(range).or_default().push(customer);
    }
    hands
}
