//! The keys that a run gives the bank's customers in place of those that are served, because its `id_form` is another.
//!
//! The bank erases by the IDs that it knows, and a form cannot be undone. So until that run's version is served, each
//! erasure also takes its customers' new keys. The pairs go when the run is retired.

use charter::{CustomerKey, Digest, RunId};

use crate::{
    folders,
    store::{Store, StoreError},
    wire,
};

/// A series by run, of the digests of its shards.
const LISTS: &str = "described/new-keys";
/// An erasure reads one shard for each customer, so they are small.
pub const PAIRS_PER_SHARD: usize = 1 << 16;

/// A customer's served key, and the new one.
pub type Pair = [CustomerKey; 2];

pub struct NewKeys {
    pub run: RunId,
    shards: Vec<Digest>,
}

/// Which of so many shards has the pairs whose served key has this prefix.
pub fn shard_of(prefix: u64, shards: usize) -> usize {
    ((u128::from(prefix) * shards as u128) >> 64) as usize
}

impl NewKeys {
    /// Stores every shard in its order, and then their list.
    pub async fn save(
        store: &Store,
        run: RunId,
        shards: impl Iterator<Item = Vec<Pair>>,
    ) -> Result<(), StoreError> {
        let mut digests = Vec::new();
        for pairs in shards {
            let bytes = Vec::from_iter(pairs.as_flattened().iter().flat_map(|key| key.0));
            digests.push(store.save(&folder(run), bytes.into()).await?);
        }
        store.series(LISTS).save(run.0, wire::json(&digests)).await.map(drop)
    }

    /// Those of the latest run that has had any. It has several lists if it read the table again, and all of them count.
    pub async fn latest(store: &Store) -> anyhow::Result<Vec<Self>> {
        let (lists, mut all) = (store.series(LISTS), Vec::new());
        let listed = lists.list().await?;
        for &(run, digest) in listed.iter().filter(|it| Some(it.0) == listed.last().map(|last| last.0)) {
            if let Some(json) = crate::store::unless_lost(lists.load(run, digest).await)? {
                all.push(Self { run: RunId(run), shards: wire::document(&json)? });
            }
        }
        Ok(all)
    }

    /// The pairs of these served keys. It fails as [lost](StoreError::is_lost) once the run is retired.
    pub async fn of(&self, store: &Store, mut served: Vec<CustomerKey>) -> Result<Vec<Pair>, StoreError> {
        served.sort_unstable();
        let (shard, mut found) = (|key: &CustomerKey| shard_of(key.prefix(), self.shards.len()), Vec::new());
        for keys in served.chunk_by(|a, b| shard(a) == shard(b)) {
            let Some(&digest) = self.shards.get(shard(&keys[0])) else { break };
            let bytes = store.load(&folder(self.run), digest).await?;
            let pairs = bytes.as_chunks().0.as_chunks::<2>().0.iter().map(|pair| pair.map(CustomerKey));
            found.extend(pairs.filter(|[served, _]| keys.binary_search(served).is_ok()));
        }
        Ok(found)
    }
}

fn folder(run: RunId) -> String {
    folders::scratch(run, "new-keys")
}
