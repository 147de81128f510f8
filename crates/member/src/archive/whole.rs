//! Reading a table that is stored whole, by the customers' [stable keys](Roster::stable_keys).

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bytes::Bytes;
use charter::{Contents, CustomerId, Digest, Fingerprint, RosterSalt, Row, RunId};
use cluster::{
    folders,
    shards::Source,
    store::{Store, StoreError, unless_lost},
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

    /// The folder of the digests of the files that gave this table. They are no part of its listing, since two files
    /// may give the same table.
    pub fn sources(self) -> String {
        format!("{}/{}", folders::sealed(self.run, "source"), self.listing)
    }

    pub fn note_of_source(self, file: Digest) -> String {
        format!("{}/{}", self.sources(), Digest::of(&wire::json(&file)))
    }

    /// Fails unless the store has this table's listing, and every shard of its rows and its roster. The shards are not read.
    pub async fn require_whole(self, store: &Store) -> Result<()> {
        let listing: Listing = wire::document(&self.load(store, "listing", self.listing).await?)?;
        let roster = store.pieces(&folders::sealed(self.run, "roster"), listing.current.roster).await?;
        for (kind, shards) in [("table", listing.current.shards), ("roster", roster)] {
            let folder = folders::sealed(self.run, kind);
            let names = store.list(&folder).await?;
            for name in shards.iter().map(|shard| format!("{folder}/{shard}")) {
                ensure!(names.binary_search(&name).is_ok(), "the store has lost {name}");
            }
        }
        Ok(())
    }

    pub async fn load(self, store: &Store, kind: &str, digest: Digest) -> Result<Bytes, StoreError> {
        Ok(store.cut(&folders::sealed(self.run, kind), digest).await?.file)
    }
}

/// The rows of the customers who share a stable key. One full roster in 23,000 has such a pair.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Twins {
    salt: RosterSalt,
    rows: Vec<([u8; Fingerprint::BYTES], Vec<u8>)>,
}

impl Twins {
    pub fn cells_of(&self, customer: CustomerId) -> Option<&[u8]> {
        let Fingerprint(wanted) = customer.key().fingerprint(&self.salt);
        self.rows.iter().find(|(fingerprint, _)| *fingerprint == wanted).map(|(_, cells)| &cells[..])
    }
}

/// An *entry* is what a table says of a key: how many of the roster's customers have it, which is nearly
/// always 0 or 1, and then the cells of the first.
pub struct Whole<'a> {
    store: &'a Store,
    id: TableId,
    pub preprocessing: Preprocessing,
    pub roster: Roster,
    /// Empty if the table has none, or they are lost.
    tags: Bytes,
    shards: Vec<Digest>,
    /// The one shard that is in memory, and its number.
    loaded: Option<(usize, Table)>,
    /// The first row that has yet to be read.
    next: usize,
}

impl<'a> Whole<'a> {
    pub async fn open(store: &'a Store, id: TableId) -> Result<Self> {
        Self::open_by(store, id, |digest| id.load(store, "roster", digest)).await
    }

    /// For tidying, which nobody waits for, and which follows a switch, when updates need the store.
    pub async fn open_slowly(store: &'a Store, id: TableId) -> Result<Self> {
        let folder = folders::sealed(id.run, "roster");
        Self::open_by(store, id, |digest| store.join_slowly(&folder, digest)).await
    }

    /// `load` gives the roster, or its tags.
    async fn open_by<F: Future<Output = Result<Bytes, StoreError>>>(
        store: &'a Store,
        id: TableId,
        load: impl Fn(Digest) -> F,
    ) -> Result<Self> {
        let listing: Listing = wire::document(&id.load(store, "listing", id.listing).await?)?;
        let preprocessing = wire::document(&id.load(store, "preprocessing", listing.preprocessing).await?)?;
        let roster = Roster::from_bytes(load(listing.current.roster).await?)?;
        let tags = match listing.tags {
            Some(digest) => unless_lost(load(digest).await)?.unwrap_or_default(),
            None => Bytes::new(),
        };
        Ok(Self {
            store,
            id,
            preprocessing,
            roster,
            tags,
            shards: listing.current.shards,
            loaded: None,
            next: 0,
        })
    }

    /// The *peers* are a sample of the customers with a record, to compare with. A roster is in hash order, so its first
    /// shard is fair.
    pub async fn peers(&mut self) -> Result<Vec<u64>> {
        let (roster, mut peers) = (self.roster.clone(), Vec::new());
        for (row, customer) in roster.fingerprints().iter().take(SHARD_ROWS).enumerate() {
            if peers.len() < PEERS && data::has_record(self.cells(row).await?) {
                peers.push(customer.stable());
            }
        }
        Ok(peers)
    }

    pub async fn entries(&mut self, keys: &[u64]) -> Result<BTreeMap<u64, Vec<u8>>> {
        let mut entries: BTreeMap<_, _> = keys.iter().map(|&key| (key, Vec::new())).collect();
        for (&key, entry) in &mut entries {
            self.skip_to(key);
            self.read(key, entry).await?;
        }
        Ok(entries)
    }

    pub async fn twins(&mut self) -> Result<Twins> {
        let (roster, mut rows, mut first) = (self.roster.clone(), Vec::new(), 0);
        for alike in roster.fingerprints().chunk_by(|a, b| a.stable() == b.stable()) {
            if alike.len() > 1 {
                for (at, customer) in (first..).zip(alike) {
                    rows.push((customer.0, self.cells(at).await?.to_vec()));
                }
            }
            first += alike.len();
        }
        Ok(Twins { salt: roster.salt(), rows })
    }

    pub fn next_key(&self) -> Option<u64> {
        self.roster.fingerprints().get(self.next).map(|customer| customer.stable())
    }

    pub fn skip_to(&mut self, key: u64) {
        self.next = self.roster.fingerprints().partition_point(|customer| customer.stable() < key);
    }

    /// Overwrites `entry` with this key's, and moves past it. No earlier key may be waiting to be read.
    pub async fn read(&mut self, key: u64, entry: &mut Vec<u8>) -> Result<()> {
        let first = self.next;
        let count =
            self.roster.fingerprints()[self.next..].iter().take_while(|it| it.stable() == key).count();
        self.next += count;
        entry.clear();
        entry.push(count.try_into().unwrap_or(u8::MAX));
        if count == 0 {
            entry.resize(1 + self.preprocessing.columns().len(), data::MISSING);
            return Ok(());
        }
        entry.extend(self.cells(first).await?);
        Ok(())
    }

    /// The customer whom [`Self::read`] has just passed, and whether their neighbours' keys differ in these bits.
    pub fn last_read(&self, bits: u64) -> (Fingerprint, bool) {
        let (all, at) = (self.roster.fingerprints(), self.next - 1);
        let mut neighbours = all[..at].last().into_iter().chain(all.get(at + 1));
        (all[at], neighbours.all(|it| (it.stable() ^ all[at].stable()) & bits != 0))
    }

    /// The [tag](Roster::tags) of the customer whom [`Self::read`] has just passed.
    pub fn last_tag(&self) -> Option<[u8; 2]> {
        self.tags.as_chunks().0.get(self.next.checked_sub(1)?).copied()
    }

    async fn cells(&mut self, row: usize) -> Result<&[u8]> {
        let shard = row / SHARD_ROWS;
        let table = match self.loaded.take().filter(|(loaded, _)| *loaded == shard) {
            Some((_, table)) => table,
            None => {
                let store = self.store.for_shards(&self.preprocessing);
                Table::new(
                    self.preprocessing.clone(),
                    vec![self.id.load(&store, "table", self.shards[shard]).await?],
                )?
            }
        };
        Ok(self.loaded.insert((shard, table)).1.cells(Row((row % SHARD_ROWS) as u32)))
    }
}
