//! A stored table, of which a task loads only the shards that it needs.

use std::{ops::Range, sync::Arc};

use charter::{Digest, RunId};
use cluster::{blocking, folders, store::unless_lost, wire, work::Workshop};
use data::{Preprocessing, Shard, Table};
use futures::{StreamExt, TryStreamExt, stream};
use model::{Layout, Towers};
use serde::{Deserialize, Serialize};

use crate::error::TrainerError;

/// How many shards are on their way to or from the store at once. More only queue there, in front of the updates.
pub const PARALLEL_SHARDS: usize = 8;

/// The most [`turns`] that one shard takes.
pub const MAX_TURNS: usize = 4;

/// A call for a shard takes a turn for each megabyte. So small shards, which are mostly round trips, overlap more.
pub fn turns(bytes: usize) -> usize {
    bytes.div_ceil(1 << 20).clamp(1, MAX_TURNS)
}

/// Some consecutive shards of a table. All but a table's last have [`data::SHARD_ROWS`] rows.
#[derive(Clone, Serialize, Deserialize)]
pub struct TableRef {
    pub folder: String,
    pub preprocessing: (RunId, Digest),
    pub shards: Vec<Digest>,
}

impl TableRef {
    /// This table with only these of its shards.
    pub fn part(&self, shards: Range<usize>) -> Self {
        Self {
            folder: self.folder.clone(),
            preprocessing: self.preprocessing,
            shards: self.shards[shards].into(),
        }
    }

    /// The rows as the store itself has them, in memory. `None` if any shard is lost or damaged there.
    /// The shard is then deleted, so a worker, whose mount may have failed, leaves that verdict to its trainer.
    pub async fn read_back(&self, shop: &Workshop) -> Result<Option<Table>, TrainerError> {
        let preprocessing = preprocessing(shop, self.preprocessing).await?;
        let (store, mut shards) = (shop.cache.store().for_shards(&preprocessing), Vec::new());
        for &digest in &self.shards {
            let Some(file) = unless_lost(store.load(&self.folder, digest).await)? else {
                return if shop.address.is_some() { Err(TrainerError::ShardUnseen) } else { Ok(None) };
            };
            shards.push(Shard::in_memory(&file)?);
        }
        Ok(Some(Table::of(&preprocessing, shards)?))
    }

    /// Its rows are numbered from the first shard's. They lie on the disk, so see [`vouch`].
    pub async fn load(&self, shop: &Workshop, on_shard: impl Fn()) -> Result<Table, TrainerError> {
        let preprocessing = preprocessing(shop, self.preprocessing).await?;
        let cache = shop.cache.for_shards(&preprocessing);
        let load = |digest| {
            let (cache, folder) = (cache.clone(), self.folder.clone());
            async move {
                let shard = cache.load_in_place(&folder, digest).await?;
                Ok::<_, TrainerError>(blocking(move || Shard::in_place(&shard.intact, &shard.mapped)).await?)
            }
        };
        let shards = stream::iter(self.shards.clone()).map(load).buffered(PARALLEL_SHARDS);
        Ok(Table::of(&preprocessing, shards.inspect(|_| on_shard()).try_collect().await?)?)
    }
}

/// A table is read from the disk. Nothing made from it may leave this node, or be stored, until this has passed.
pub fn vouch<T>(table: &Table, made: T) -> Result<T, TrainerError> {
    if table.is_intact() { Ok(made) } else { Err(TrainerError::DiskWentBad) }
}

pub async fn towers(shop: &Workshop, (run, digest): (RunId, Digest)) -> Result<Arc<Towers>, TrainerError> {
    let load = async {
        let (node, file) =
            (&shop.node, shop.cache.store().load(&folders::sealed(run, "towers"), digest).await?);
        Ok(Towers::from_bytes(&Layout::of(&node.charter), node.identity.peer().member, &file)?)
    };
    shop.keep(digest, load).await
}

pub async fn preprocessing(
    shop: &Workshop,
    (run, digest): (RunId, Digest),
) -> Result<Arc<Preprocessing>, TrainerError> {
    let load = async {
        let json = shop.cache.store().load(&folders::sealed(run, "preprocessing"), digest).await?;
        Ok(wire::document(&json)?)
    };
    shop.keep(digest, load).await
}
