//! Objects that have something for every customer, stored as one object for each [shard](charter::Sharding).
//!
//! The shards and their [`Index`] lie side by side in one folder, each under its own digest, and the index's digest
//! names the whole. So backups, restores and retention, which go by folders, need not know of shards. The index is
//! written last, so an object that can be opened was once complete.

mod cut;
mod index;
mod join;
mod mapped;
mod room;
mod spool;

use bytes::Bytes;
use charter::Digest;
use futures::{Stream, StreamExt, TryStreamExt, stream};

use self::join::join_after;
pub use self::{
    cut::{Cut, MAX_WHOLE_ROWS},
    index::{Index, Shard},
    mapped::Mapped,
    spool::Spool,
};
pub(crate) use self::{join::Turns, room::read_into_memory};
use crate::{
    cache::Cache,
    store::{Store, StoreError, name_by_digest},
    threads::giving_way,
};

/// How many of one object's shards are on their way at once.
pub const AT_ONCE: usize = 8;

/// What a digest names.
#[derive(Clone, Debug)]
pub enum Stored {
    /// An object without shards, as all were before 5.0.0.
    Whole(Bytes),
    Sharded(Index),
}

/// Where objects come from, each checked against its digest. A command has no cache, and reads the store.
pub trait Source: Sync {
    /// One object, or one shard.
    fn part(&self, folder: &str, digest: Digest) -> impl Future<Output = Result<Bytes, StoreError>> + Send;

    fn origin(&self) -> (&Store, Option<&Cache>);

    fn stored(
        &self,
        folder: &str,
        digest: Digest,
    ) -> impl Future<Output = Result<Stored, StoreError>> + Send {
        async move {
            let file = self.part(folder, digest).await?;
            Ok(Index::from_bytes(&file).map_or(Stored::Whole(file), Stored::Sharded))
        }
    }

    /// The shards in order, with a few fetched ahead.
    fn shards<'a>(
        &'a self,
        folder: &'a str,
        index: &'a Index,
    ) -> impl Stream<Item = Result<Bytes, StoreError>> + Send + 'a {
        stream::iter(Vec::from_iter(index.shards.iter().map(|it| self.part(folder, it.digest))))
            .buffered(AT_ONCE)
    }

    /// The shards end to end, fetched in parallel. A large object is mapped from a file with no name, so it needs
    /// no memory unless the disk fails. That file is its only copy on the disk, and all of a cache's users share it.
    /// Bound [`Index::bytes`] first, if another organisation made the index.
    fn join(&self, folder: &str, index: &Index) -> impl Future<Output = Result<Bytes, StoreError>> + Send {
        join_after(self.origin(), Bytes::new(), folder, index)
    }

    /// Loads what [`Cut::save`] has stored, as [`Self::join`] does.
    fn cut(&self, folder: &str, digest: Digest) -> impl Future<Output = Result<Cut, StoreError>> + Send {
        async move {
            Ok(match self.stored(folder, digest).await? {
                Stored::Whole(file) => Cut { digest, file, index: None },
                Stored::Sharded(index) => {
                    let file = join_after(self.origin(), index.header.clone(), folder, &index).await?;
                    Cut { digest, file, index: Some(index) }
                }
            })
        }
    }
}

impl Source for Cache {
    fn part(&self, folder: &str, digest: Digest) -> impl Future<Output = Result<Bytes, StoreError>> + Send {
        self.load_resident(folder, digest)
    }

    fn origin(&self) -> (&Store, Option<&Cache>) {
        (self.store(), Some(self))
    }
}

impl Cache {
    /// Copies an object's shards to the disk for a later load, one at a time and at low priority. It does so
    /// only if they leave as much room as they take.
    pub async fn copy_ahead(&self, folder: String, digest: Digest) -> Result<(), StoreError> {
        let cache = self.clone();
        giving_way(async move {
            let Stored::Sharded(index) = cache.stored(&folder, digest).await? else { return Ok(()) };
            if !cache.has_room(2 * index.shards.iter().map(|it| it.bytes).sum::<u64>()).await {
                return Ok(());
            }
            for Shard { digest, .. } in index.shards {
                let name = name_by_digest(&folder, digest)?;
                if cache.copy_of(&name).await.is_none()
                    && !cache.keep_copy(&name, cache.store().load(&folder, digest).await?).await
                {
                    break;
                }
            }
            Ok(())
        })
        .await
    }
}

impl Source for Store {
    fn part(&self, folder: &str, digest: Digest) -> impl Future<Output = Result<Bytes, StoreError>> + Send {
        self.load(folder, digest)
    }

    fn origin(&self) -> (&Store, Option<&Cache>) {
        (self, None)
    }
}

impl Store {
    /// One shard, which any process may write, and write again. [`Self::save_index`] then makes them one object.
    pub async fn save_shard(&self, folder: &str, bytes: Bytes, rows: usize) -> Result<Shard, StoreError> {
        Ok(Shard { bytes: bytes.len() as u64, rows: rows as u32, digest: self.save(folder, bytes).await? })
    }

    /// Returns the digest that names the object.
    pub async fn save_index(&self, folder: &str, index: &Index) -> Result<Digest, StoreError> {
        self.save(folder, index.to_bytes()).await
    }

    /// Reads the object and all its shards, and keeps none of it.
    pub async fn verify(&self, folder: &str, digest: Digest) -> Result<(), StoreError> {
        self.verify_noting(folder, digest, || ()).await
    }

    /// [Verifies](Self::verify) an object, and says when each shard has been read.
    pub async fn verify_noting(
        &self,
        folder: &str,
        digest: Digest,
        on_shard: impl Fn(),
    ) -> Result<(), StoreError> {
        match self.stored(folder, digest).await? {
            Stored::Whole(_) => Ok(()),
            Stored::Sharded(index) => self.shards(folder, &index).map_ok(|_| on_shard()).try_collect().await,
        }
    }

    /// The file of a [`Cut`], fetched one shard at a time, so that other calls hardly notice.
    pub async fn join_slowly(&self, folder: &str, digest: Digest) -> Result<Bytes, StoreError> {
        let Index { header, shards } = match self.stored(folder, digest).await? {
            Stored::Whole(file) => return Ok(file),
            Stored::Sharded(index) => index,
        };
        let mut file = Spool::in_scratch();
        file.push(&header).await;
        for shard in shards {
            file.push(&self.load(folder, shard.digest).await?).await;
        }
        file.finish().await
    }

    /// The digests of the object's shards, and then its own.
    pub async fn pieces(&self, folder: &str, digest: Digest) -> Result<Vec<Digest>, StoreError> {
        let shards = match self.stored(folder, digest).await? {
            Stored::Whole(_) => Vec::new(),
            Stored::Sharded(index) => index.shards,
        };
        Ok(shards.iter().map(|shard| shard.digest).chain([digest]).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::{room::SMALL_BYTES, *};
    use crate::store::StoreConfig;

    async fn save(store: &Store, shards: &[Bytes]) -> (Digest, Index) {
        let saved =
            futures::future::try_join_all(shards.iter().map(|it| store.save_shard("f", it.clone(), 1))).await;
        let index = Index { header: "header".into(), shards: saved.unwrap() };
        let digest = store.save_index("f", &index).await.unwrap();
        let Ok(Stored::Sharded(index)) = store.stored("f", digest).await else { panic!("it has no index") };
        (digest, index)
    }

    #[tokio::test]
    async fn shards_are_joined_in_memory_or_on_disk_and_a_damaged_one_is_found_out() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(&StoreConfig::folder(&dir.path().join("store"))).unwrap();
        let cache = Cache::open(&dir.path().join("cache"), store.clone()).unwrap();
        let shards = [Vec::from_iter((0..SMALL_BYTES + 9).map(|at| (at % 251) as u8)), vec![], vec![2; 5]]
            .map(Bytes::from);
        let (digest, index) = save(&store, &shards).await;
        assert_eq!((index.digest(), index.rows(), &index.header[..]), (digest, 3, &b"header"[..]));
        let (mapped, resident) = (cache.join("f", &index).await, cache.resident().join("f", &index).await);
        assert!(
            mapped.as_ref().unwrap() == &shards.concat() && resident.as_ref().unwrap() == &shards.concat()
        );
        assert!(store.join_slowly("f", digest).await.unwrap() == store.cut("f", digest).await.unwrap().file);
        let copy = |at: usize| dir.path().join(format!("cache/f/{}", index.shards[at].digest));
        while !(0..3).all(|at| copy(at).exists()) {
            tokio::task::yield_now().await;
        }
        // The copies are written only while somebody holds the object.
        drop(resident);
        std::fs::write(copy(0), "rot").unwrap();

        store.put(&format!("f/{}", index.shards[2].digest), vec![3; 5].into()).await.unwrap();
        assert!(store.verify("f", digest).await.unwrap_err().is_lost());
        assert!(store.join("f", &index).await.unwrap_err().is_lost());
        let again = cache.join("f", &index).await.unwrap();
        assert_eq!(again.as_ptr(), mapped.unwrap().as_ptr());
        let (held, place) = (Mapped::hold(digest).unwrap(), again.as_ptr());
        drop(again);
        assert_eq!(cache.join("f", &index).await.unwrap().as_ptr(), place);
        drop(held);
        assert!(cache.join("f", &index).await.unwrap() == shards.concat());
        assert!(!(0..3).any(|at| copy(at).exists()));
    }
}
