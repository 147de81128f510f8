//! What is done to each shard of a seal, at the member's workers or in its trainer.

use std::sync::Arc;

use bundle::Sealer;
use charter::{Digest, Row, RunId};
use cluster::{
    blocking,
    work::{Blob, Task, Workshop},
};
use model::{Towers, alerts::Records};
use serde::{Deserialize, Serialize};

use crate::{
    error::TrainerError,
    tables::{self, MAX_TURNS, PARALLEL_SHARDS, TableRef},
};

/// Embeds one of the table's pieces, and hashes its rows' leaves. It reads the store and no copy, so it also shows that
/// the version's table is whole there.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sealing {
    pub charter: Digest,
    pub towers: (RunId, Digest),
    /// The trainer has them already.
    #[serde(skip)]
    pub own_towers: Option<Arc<Towers>>,
    pub sealer: Sealer,
    /// The row that the piece begins with.
    pub first: usize,
    /// Its rows' fingerprints.
    pub customers: Blob,
    pub piece: TableRef,
    pub piece_bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Sealed {
    pub embeddings: Blob,
    pub records: Blob,
    pub pages: Vec<Digest>,
}

impl Task for Sealing {
    const KIND: &str = "seal";
    /// `None` if the piece is lost or damaged.
    type Output = Option<Sealed>;
    type Error = TrainerError;

    fn at_once(&self, threads: usize) -> usize {
        PARALLEL_SHARDS.min(2 * threads) * MAX_TURNS / tables::turns(self.piece_bytes)
    }

    async fn run(self, shop: Arc<Workshop>) -> Result<Option<Sealed>, TrainerError> {
        if shop.node.charter.digest() != self.charter {
            return Err(TrainerError::OtherContents);
        }
        let towers = match self.own_towers {
            Some(towers) => towers,
            None => tables::towers(&shop, self.towers).await?,
        };
        let Some(table) = self.piece.read_back(&shop).await? else { return Ok(None) };
        let seal = move || {
            let rows = Vec::from_iter((0..table.rows() as u32).map(Row));
            let embeddings = towers.embed(rows.len(), |range, inputs| table.decode(&rows[range], inputs));
            let records = Records::from_fn(rows.len(), |at| table.has_record(rows[at]));
            let pages = self.sealer.pages(self.first, bytemuck::cast_slice(&self.customers.0), &embeddings);
            Sealed { embeddings: Blob(embeddings.into()), records: Blob(records.into_bytes().into()), pages }
        };
        Ok(Some(blocking(seal).await))
    }
}

/// Reads some of a table's pieces back from the store, and says whether they are whole.
#[derive(Clone, Serialize, Deserialize)]
pub struct Checking(pub TableRef);

impl Task for Checking {
    const KIND: &str = "check";
    type Output = bool;
    type Error = TrainerError;

    fn at_once(&self, _: usize) -> usize {
        PARALLEL_SHARDS
    }

    async fn run(self, shop: Arc<Workshop>) -> Result<bool, TrainerError> {
        Ok(self.0.read_back(&shop).await?.is_some())
    }
}
