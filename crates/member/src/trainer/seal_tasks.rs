//! What is done to each shard of a seal, at the member's workers or in its trainer.

use std::{ops::Range, sync::Arc};

use bundle::{SealedShard, Sealer};
use charter::{Digest, Row, RunId};
use cluster::{
    blocking,
    store::unless_lost,
    work::{Blob, Task, Workshop},
};
use data::{SHARD_ROWS, Table};
use model::{Towers, alerts::Records};
use serde::{Deserialize, Serialize};

use crate::{
    error::TrainerError,
    tables::{self, PARALLEL_SHARDS, TableRef},
};

/// Embeds and seals one of the roster's shards.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sealing {
    pub charter: Digest,
    pub towers: (RunId, Digest),
    pub sealer: Sealer,
    pub rows: Range<usize>,
    /// Their fingerprints.
    pub customers: Blob,
    /// The [`Self::pieces`] of the table.
    pub table: TableRef,
}

#[derive(Serialize, Deserialize)]
pub struct Sealed {
    pub embeddings: Blob,
    pub records: Blob,
    pub shard: SealedShard,
}

impl Sealing {
    /// Which of a table's pieces have these rows.
    pub fn pieces(rows: &Range<usize>) -> Range<usize> {
        rows.start / SHARD_ROWS..rows.end.div_ceil(SHARD_ROWS)
    }

    /// `table` begins at the roster's row `first`.
    pub fn with(&self, towers: &Towers, table: &Table, first: usize) -> Result<Sealed, TrainerError> {
        let rows = Vec::from_iter(self.rows.clone().map(|row| Row((row - first) as u32)));
        let embeddings = towers.embed(rows.len(), |range, inputs| table.decode(&rows[range], inputs));
        let records = Records::from_fn(rows.len(), |at| table.has_record(rows[at]));
        tables::vouch(table, ())?;
        let (_, shard) =
            self.sealer.shard(self.rows.start, bytemuck::cast_slice(&self.customers.0), &embeddings);
        Ok(Sealed { embeddings: Blob(embeddings.into()), records: Blob(records.into_bytes().into()), shard })
    }
}

impl Task for Sealing {
    const KIND: &str = "seal";
    type Output = Sealed;
    type Error = TrainerError;

    async fn run(self, shop: Arc<Workshop>) -> Result<Sealed, TrainerError> {
        if shop.node.charter.digest() != self.charter {
            return Err(TrainerError::OtherContents);
        }
        let (towers, table) =
            tokio::try_join!(tables::towers(&shop, self.towers), self.table.load(&shop, || ()))?;
        blocking(move || self.with(&towers, &table, Self::pieces(&self.rows).start * SHARD_ROWS)).await
    }
}

/// Reads some of a table's pieces back from the store, and gives those that are lost or damaged.
#[derive(Clone, Serialize, Deserialize)]
pub struct Checking(pub TableRef);

impl Task for Checking {
    const KIND: &str = "check";
    type Output = Vec<Digest>;
    type Error = TrainerError;

    fn at_once(&self, _: usize) -> usize {
        PARALLEL_SHARDS
    }

    async fn run(self, shop: Arc<Workshop>) -> Result<Vec<Digest>, TrainerError> {
        let Self(TableRef { folder, preprocessing, shards }) = self;
        let store = shop.cache.store().for_shards(&*tables::preprocessing(&shop, preprocessing).await?);
        let mut lost = Vec::new();
        for shard in shards {
            lost.extend(unless_lost(store.load(&folder, shard).await)?.is_none().then_some(shard));
        }
        Ok(lost)
    }
}
