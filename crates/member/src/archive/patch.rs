//! A table as its differences from a later one.
//!
//! A patch has an entry for each customer whose cells differ, or who is on only one of the rosters. It
//! holds the earlier bytes less the later ones, so a cell that has not changed is a zero, and compresses to
//! next to nothing. That matters when one column, such as a count of days, changes for everyone.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use charter::Digest;
use cluster::{folders, store::Store, wire};
use data::{SHARD_ROWS, Tensor};
use safetensors::Dtype;
use serde::{Deserialize, Serialize};

use super::whole::{TableId, Twins, Whole};

const KEYS: Tensor = Tensor { name: "patch's keys", dtype: Dtype::U64 };
const DIFFERENCES: Tensor = Tensor { name: "patch", dtype: Dtype::U8 };

#[derive(Serialize, Deserialize)]
pub struct Patch {
    /// The later table.
    pub next: TableId,
    /// See [`Whole::peers`].
    pub peers: Vec<u64>,
    #[serde(default)]
    pub twins: Twins,
    /// For each byte of an entry, where the later table's entries have the same column.
    sources: Vec<Option<usize>>,
    /// The pieces of the patch, by their first keys. Each is a safetensors file, compressed with Zstandard.
    pieces: BTreeMap<u64, Digest>,
}

impl Patch {
    /// `None` if the table is stored whole.
    pub async fn load(store: &Store, table: TableId) -> Result<Option<Self>> {
        let patch = store.get(&name(table)).await?.map(|json| wire::document(&json)).transpose();
        patch.with_context(|| {
            format!(
                "{} is damaged, so no reasons can be given for that run's version or older ones",
                name(table)
            )
        })
    }

    /// Compares two whole tables, with a shard of each in memory at a time.
    pub async fn make(store: &Store, table: TableId, next: TableId) -> Result<()> {
        let (mut earlier, mut later) = (Whole::open(store, table).await?, Whole::open(store, next).await?);
        let source = |column| later.preprocessing.columns().position(|it| it == column).map(|at| at + 1);
        let sources = [Some(0)].into_iter().chain(earlier.preprocessing.columns().map(source)).collect();
        let (peers, twins) = (earlier.peers(), earlier.twins().await?);
        let mut patch = Self { next, peers, twins, sources, pieces: BTreeMap::new() };
        let has_same_columns = earlier.preprocessing.columns().eq(later.preprocessing.columns());

        let (mut keys, mut differences, mut old, mut new) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        while let Some(key) = earlier.next_key().into_iter().chain(later.next_key()).min()
            && table.listing != next.listing
        {
            earlier.read(key, &mut old).await?;
            later.read(key, &mut new).await?;
            if !has_same_columns {
                new = patch.rearranged(&new);
            }
            if old != new {
                keys.push(key);
                differences.extend(old.iter().zip(&new).map(|(old, new)| old.wrapping_sub(*new)));
            }
            if keys.len() == SHARD_ROWS {
                patch.add_piece(store, table, &mut keys, &mut differences).await?;
            }
        }
        patch.add_piece(store, table, &mut keys, &mut differences).await?;
        Ok(store.put(&name(table), wire::json(&patch)).await?)
    }

    async fn add_piece(
        &mut self,
        store: &Store,
        table: TableId,
        keys: &mut Vec<u64>,
        differences: &mut Vec<u8>,
    ) -> Result<()> {
        let Some(&first) = keys.first() else { return Ok(()) };
        let keys: Vec<_> = keys.drain(..).map(u64::to_le_bytes).collect();
        let file = Tensor::write_all(&[
            (&KEYS, &[keys.len()], keys.as_flattened()),
            (&DIFFERENCES, &[keys.len(), self.sources.len()], differences),
        ])?;
        differences.clear();
        let piece = zstd::encode_all(&file[..], zstd::DEFAULT_COMPRESSION_LEVEL)?;
        self.pieces.insert(first, store.save(&folders::sealed(table.run, "patch"), piece.into()).await?);
        Ok(())
    }

    /// Turns some of the later table's entries into this table's.
    pub async fn apply(
        &self,
        store: &Store,
        table: TableId,
        entries: &mut BTreeMap<u64, Vec<u8>>,
    ) -> Result<()> {
        let mut entries: Vec<_> = entries.iter_mut().collect();
        entries.iter_mut().for_each(|(_, entry)| **entry = self.rearranged(entry));
        let piece_of = |key: &u64| self.pieces.range(..=key).next_back().map(|(_, &digest)| digest);
        for neighbours in entries.chunk_by_mut(|a, b| piece_of(a.0) == piece_of(b.0)) {
            let Some(piece) = piece_of(neighbours[0].0) else { continue };
            let file = zstd::decode_all(&table.load(store, "patch", piece).await?[..])?.into();
            let (([_], keys), ([_, width], differences)) = (KEYS.read(&file)?, DIFFERENCES.read(&file)?);
            for (key, entry) in neighbours {
                if let Ok(at) = keys.as_chunks().0.binary_search_by_key(*key, |&it| u64::from_le_bytes(it)) {
                    let cells = entry.iter_mut().zip(&differences[at * width..]);
                    cells.for_each(|(cell, difference)| *cell = cell.wrapping_add(*difference));
                }
            }
        }
        Ok(())
    }

    fn rearranged(&self, later: &[u8]) -> Vec<u8> {
        self.sources.iter().map(|source| source.map_or(data::MISSING, |at| later[at])).collect()
    }
}

fn name(table: TableId) -> String {
    format!("{}/of-{}", folders::sealed(table.run, "patch"), table.listing)
}
