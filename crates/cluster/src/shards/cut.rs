use std::{collections::HashSet, ops::Range};

use bytes::Bytes;
use charter::Digest;
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;

use super::{AT_ONCE, Index, Shard, mapped, room::SMALL_BYTES};
use crate::{
    cache::Cache,
    store::{Store, StoreError},
};

/// A file of so few rows is stored whole, since its shards would cost more calls than they save bytes.
pub const MAX_WHOLE_ROWS: usize = 1 << 14;

/// A file that ends with its rows, and is stored as their shards. What comes before them is its index's header.
#[derive(Clone)]
pub struct Cut {
    pub digest: Digest,
    pub file: Bytes,
    /// `None` if it is stored whole.
    pub(super) index: Option<Index>,
}

impl Cut {
    /// `shards` has each one's rows, and `bytes` says how many bytes some rows take. This hashes the whole file.
    pub fn new(file: Bytes, shards: &[Range<usize>], bytes: impl Fn(Range<usize>) -> usize) -> Self {
        let rows = shards.last().map_or(0, |last| last.end);
        if rows <= MAX_WHOLE_ROWS {
            return Self::whole(file);
        }
        let mut rest = file.clone();
        let header = rest.split_to(file.len() - bytes(0..rows));
        let shards =
            Vec::from_iter(shards.iter().map(|rows| (rest.split_to(bytes(rows.clone())), rows.len())));
        let index = Index {
            header,
            shards: shards.par_iter().map(|(bytes, rows)| Shard::of(bytes, *rows)).collect(),
        };
        let digest = index.digest();
        Self { digest, file: mapped::offer(digest, file), index: Some(index) }
    }

    /// Cuts a file whose rows all have `width` bytes.
    pub fn even(file: Bytes, shards: &[Range<usize>], width: usize) -> Self {
        Self::new(file, shards, |rows| rows.len() * width)
    }

    /// For a file whose rows cannot be told apart, such as Parquet. Each byte counts as a row.
    pub fn anywhere(file: Bytes) -> Self {
        let end = file.len();
        if end <= SMALL_BYTES {
            return Self::whole(file);
        }
        Self::even(
            file,
            &Vec::from_iter((0..end).step_by(SMALL_BYTES).map(|at| at..end.min(at + SMALL_BYTES))),
            1,
        )
    }

    fn whole(file: Bytes) -> Self {
        Self { digest: Digest::of(&file), file, index: None }
    }

    /// The objects that it is stored as. The last is the one that names it.
    pub fn pieces(&self) -> Vec<(Digest, Bytes)> {
        let Some(index) = &self.index else { return vec![(self.digest, self.file.clone())] };
        let rows = self.file.slice(index.header.len()..);
        let shards = index.shards.iter().zip(index.byte_ranges());
        shards
            .map(|(it, bytes)| (it.digest, rows.slice(bytes)))
            .chain([(self.digest, index.to_bytes())])
            .collect()
    }

    /// None, if it is stored whole.
    pub fn shards(&self) -> impl Iterator<Item = Bytes> + use<> {
        let mut pieces = self.pieces();
        pieces.pop();
        pieces.into_iter().map(|(_, shard)| shard)
    }

    pub async fn save(&self, store: &Store, folder: &str) -> Result<Digest, StoreError> {
        self.save_all_but(&HashSet::new(), store, folder).await
    }

    /// Saves it, but for the shards that this process has `stored` in that folder already.
    pub async fn save_all_but(
        &self,
        stored: &HashSet<Digest>,
        store: &Store,
        folder: &str,
    ) -> Result<Digest, StoreError> {
        self.save_by(stored, folder, |bytes| store.save(folder, bytes)).await
    }

    /// Also keeps a copy on the node's disk, unless the file is so large that it is mapped from there.
    pub async fn cache(&self, cache: &Cache, folder: &str) -> Result<Digest, StoreError> {
        if self.file.len() > SMALL_BYTES {
            return self.save(cache.store(), folder).await;
        }
        self.save_by(&HashSet::new(), folder, |bytes| cache.save(folder, bytes)).await
    }

    async fn save_by<F: Future<Output = Result<Digest, StoreError>>>(
        &self,
        stored: &HashSet<Digest>,
        folder: &str,
        save: impl Fn(Bytes) -> F,
    ) -> Result<Digest, StoreError> {
        let save = |(digest, bytes): (Digest, Bytes)| {
            let saved = save(bytes);
            async move {
                // The file may be mapped from a disk.
                (saved.await? == digest).then_some(()).ok_or_else(|| StoreError::Disk {
                    dir: <_>::default(),
                    name: format!("{folder}/{digest}"),
                    reason: "it has changed since it was loaded".into(),
                })
            }
        };
        let mut shards = self.pieces();
        // Small shards are mostly round trips.
        let at_once = if self.file.len() / shards.len() <= 1 << 20 { 4 * AT_ONCE } else { AT_ONCE };
        let last = save(shards.pop().expect("one piece names the others"));
        let shards = Vec::from_iter(shards.into_iter().filter(|it| !stored.contains(&it.0)).map(save));
        stream::iter(shards).buffer_unordered(at_once).try_collect::<()>().await?;
        last.await.map(|()| self.digest)
    }
}
