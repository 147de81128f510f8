//! Embedding chosen rows of a table, a shard at a time, at the member's workers or in its trainer.

use std::sync::Arc;

use charter::{Digest, Row, RunId};
use cluster::{
    blocking,
    work::{Blob, Task, Workshop},
};
use data::{SHARD_ROWS, Table};
use futures::{TryFutureExt, future::try_join_all};
use model::Towers;
use serde::{Deserialize, Serialize};

use super::session::Session;
use crate::{
    error::TrainerError,
    tables::{self, TableRef, vouch},
};

#[derive(Clone, Serialize, Deserialize)]
pub struct Embedding {
    /// Without towers, it only counts the records.
    towers: Option<(RunId, Digest)>,
    table: TableRef,
    rows: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
pub struct Embedded {
    pub values: Blob,
    /// How many of the rows the member holds a record of, if there were no towers.
    pub records: usize,
}

fn embed(towers: Option<&Towers>, table: &Table, rows: &[Row]) -> Result<Embedded, TrainerError> {
    let (values, records) = match towers {
        Some(towers) => (towers.embed(rows.len(), |range, inputs| table.decode(&rows[range], inputs)), 0),
        None => (Vec::new(), table.records_among(rows)),
    };
    vouch(table, Embedded { values: Blob(values.into()), records })
}

impl Task for Embedding {
    const KIND: &str = "embed";
    type Output = Embedded;
    type Error = TrainerError;

    async fn run(self, shop: Arc<Workshop>) -> Result<Embedded, TrainerError> {
        let towers = match self.towers {
            Some(towers) => Some(tables::towers(&shop, towers).await?),
            None => None,
        };
        let table = self.table.load(&shop, || ()).await?;
        blocking(move || embed(towers.as_deref(), &table, &Vec::from_iter(self.rows.into_iter().map(Row))))
            .await
    }
}

impl Session {
    /// These rows of what training reads, in their order.
    pub async fn embed(
        &self,
        towers: Option<(Digest, Arc<Towers>)>,
        rows: Vec<Row>,
    ) -> Result<Embedded, TrainerError> {
        let (material, (digest, towers)) = (self.material()?, towers.unzip());
        if let Some(table) = material.training().table.clone() {
            return blocking(move || embed(towers.as_deref(), &table, &rows)).await;
        }
        // The bank chooses the order of the labelled rows, and must not get a task for each.
        let shard_of = |&at: &usize| rows[at].0 as usize / SHARD_ROWS;
        let mut places = Vec::from_iter(0..rows.len());
        places.sort_by_key(shard_of);
        let groups = Vec::from_iter(places.chunk_by(|a, b| shard_of(a) == shard_of(b)));
        let task = |group: &&[usize]| Embedding {
            towers: digest.map(|digest| (self.run, digest)),
            table: material.training().stored.part(shard_of(&group[0])..shard_of(&group[0]) + 1),
            rows: group.iter().map(|&at| rows[at].0 % SHARD_ROWS as u32).collect(),
        };
        let embed = |group: &&[usize]| {
            let crew = self.home.crew.near(shard_of(&group[0]), material.training().stored.shards.len());
            crew.run(task(group)).inspect_ok(|_| self.home.note_headway())
        };
        let outputs = try_join_all(Vec::from_iter(groups.iter().map(embed))).await?;

        let width = self.layout.embedding_bytes(self.member());
        let mut values = vec![0; digest.map_or(0, |_| rows.len() * width)];
        for (&at, row) in places.iter().zip(outputs.iter().flat_map(|output| output.values.0.chunks(width))) {
            values[at * width..][..width].copy_from_slice(row);
        }
        Ok(Embedded {
            values: Blob(values.into()),
            records: outputs.iter().map(|output| output.records).sum(),
        })
    }
}
