//! Reading a table that is stored whole, by the customers' [stable keys](Roster::stable_keys).

use anyhow::Result;
use bytes::Bytes;
use charter::{Contents, Digest, Row, RunId};
use cluster::{
    folders,
    store::{Store, StoreError},
    wire,
};
use data::{Preprocessing, Roster, SHARD_ROWS, Table, reasons::PEERS};
use serde::{Deserialize, Serialize};

use crate::listing::Listing;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TableId {
    pub run: RunId,
    pub listing: Digest,
}

impl TableId {
    pub fn of(contents: &Contents, member: &str) -> Self {
        let listing = contents.place(member).and_then(|place| contents.tables.get(place.index()));
        Self { run: contents.run, listing: listing.copied().unwrap_or_default() }
    }

    pub async fn load(self, store: &Store, kind: &str, digest: Digest) -> Result<Bytes, StoreError> {
        store.load(&folders::sealed(self.run, kind), digest).await
    }
}

/// An *entry* is what a table says of a key: how many of the roster's customers have it, which is nearly
/// always 0 or 1, and then the cells of the first.
pub struct Whole<'a> {
    store: &'a Store,
    id: TableId,
    pub preprocessing: Preprocessing,
    roster: Roster,
    shards: Vec<Digest>,
    /// The one shard that is in memory, and its number.
    loaded: Option<(usize, Table)>,
    /// The first row that has yet to be read.
    next: usize,
}

impl<'a> Whole<'a> {
    pub async fn open(store: &'a Store, id: TableId) -> Result<Self> {
        let listing: Listing = wire::document(&id.load(store, "listing", id.listing).await?)?;
        let preprocessing = wire::document(&id.load(store, "preprocessing", listing.preprocessing).await?)?;
        let roster = Roster::from_bytes(id.load(store, "roster", listing.current.roster).await?)?;
        Ok(Self { store, id, preprocessing, roster, shards: listing.current.shards, loaded: None, next: 0 })
    }

    /// The *peers* are a sample of customers to compare with. A roster is in hash order, so its first rows are fair.
    pub fn peers(&self) -> Vec<u64> {
        self.roster.fingerprints().iter().take(PEERS).map(|customer| customer.stable()).collect()
    }

    pub fn next_key(&self) -> Option<u64> {
        self.roster.fingerprints().get(self.next).map(|customer| customer.stable())
    }

    pub fn skip_to(&mut self, key: u64) {
        self.next = self.roster.fingerprints().partition_point(|customer| customer.stable() < key);
    }

    /// Overwrites `entry` with this key's, and moves past it. No earlier key may be waiting to be read.
    pub async fn read(&mut self, key: u64, entry: &mut Vec<u8>) -> Result<()> {
        let (shard, row) = (self.next / SHARD_ROWS, Row((self.next % SHARD_ROWS) as u32));
        let count =
            self.roster.fingerprints()[self.next..].iter().take_while(|it| it.stable() == key).count();
        self.next += count;
        entry.clear();
        entry.push(count.try_into().unwrap_or(u8::MAX));
        if count == 0 {
            entry.resize(1 + self.preprocessing.columns().len(), data::MISSING);
            return Ok(());
        }
        let table = match &self.loaded {
            Some((loaded, table)) if *loaded == shard => table,
            _ => {
                let bytes = self
                    .id
                    .load(&self.store.for_shards(&self.preprocessing), "table", self.shards[shard])
                    .await?;
                &self.loaded.insert((shard, Table::new(self.preprocessing.clone(), vec![bytes])?)).1
            }
        };
        entry.extend(table.cells(row));
        Ok(())
    }
}
