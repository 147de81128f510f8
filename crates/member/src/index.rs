use bytes::Bytes;
use charter::{Digest, RunId};
use cluster::{Setback, cache::Cache, folders, wire};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

/// How many shards are on their way to or from the store at once.
pub const PARALLEL_SHARDS: usize = 8;

/// The list of one seal's shards, as a trainer leaves it for the embedders.
#[derive(Serialize, Deserialize)]
pub struct SealIndex {
    pub contents: Digest,
    pub root: Digest,
    pub embedding_bytes: usize,
    pub shards: Vec<Digest>,
}

impl SealIndex {
    pub fn folder(run: RunId) -> String {
        folders::sealed(run, "pages")
    }

    pub async fn load(cache: &Cache, run: RunId, index: Digest) -> Result<Self, Setback> {
        let json = cache.load(&Self::folder(run), index).await.map_err(Setback::irreplaceable)?;
        Ok(wire::document(&json)?)
    }
}

pub async fn load_shards(
    cache: &Cache,
    folder: &str,
    shards: Vec<Digest>,
) -> Result<Vec<Bytes>, cluster::store::StoreError> {
    stream::iter(shards).map(|shard| cache.load(folder, shard)).buffered(PARALLEL_SHARDS).try_collect().await
}
