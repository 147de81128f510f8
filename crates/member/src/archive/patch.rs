//! A table as its differences from a later one.
//!
//! A patch has an entry for each customer whose cells differ, or who is on only one of the rosters. It
//! holds the earlier bytes less the later ones, so a cell that has not changed is a zero, and compresses to
//! next to nothing. That matters when one column, such as a count of days, changes for everyone.
//!
//! Two IDs can be crafted to share a key, so an entry also has a *check*: 31 of the salted bits of the earlier table's
//! fingerprint. That mostly takes no room, since it replaces the low half of a key whose high half is enough to find it.

use std::{collections::BTreeMap, mem};

use anyhow::{Context, Result};
use charter::{CustomerId, Digest, Fingerprint, RosterSalt};
use cluster::{folders, store::Store, wire};
use data::{SHARD_ROWS, Tensor};
use safetensors::Dtype;
use serde::{Deserialize, Serialize};

use super::whole::{TableId, Twins, Whole};

const KEYS: Tensor = Tensor { name: "patch's keys", dtype: Dtype::U64 };
/// For each key its check, or 0 if that is in the key's low half.
const CHECKS: Tensor = Tensor { name: "patch's checks", dtype: Dtype::U32 };
const HIGH_HALF: u64 = u64::MAX << 32;
const DIFFERENCES: Tensor = Tensor { name: "patch", dtype: Dtype::U8 };

#[derive(Serialize, Deserialize)]
pub struct Patch {
    /// The later table.
    pub next: TableId,
    /// See [`Whole::peers`].
    pub peers: Vec<u64>,
    #[serde(default)]
    pub twins: Twins,
    /// The earlier roster's. The patches of earlier releases have none, and no checks.
    #[serde(default)]
    salt: Option<RosterSalt>,
    /// For each byte of an entry, where the later table's entries have the same column.
    sources: Vec<Option<usize>>,
    /// The pieces of the patch, by their first keys. Each is a safetensors file, compressed with Zstandard.
    pieces: BTreeMap<u64, Digest>,
}

/// Which customer had a key in a table that has become a patch. An earlier release's patch admits anyone.
#[derive(Clone, Copy)]
pub struct Owner(Option<(RosterSalt, u32)>);

/// The entries of the piece that is being made.
#[derive(Default)]
struct Piece {
    keys: Vec<u64>,
    checks: Vec<u32>,
    differences: Vec<u8>,
}

impl Owner {
    pub fn is(self, customer: CustomerId) -> bool {
        self.0.is_none_or(|(salt, check)| check_of(customer.key().fingerprint(&salt)) == check)
    }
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
        let (mut earlier, mut later) =
            (Whole::open_slowly(store, table).await?, Whole::open_slowly(store, next).await?);
        let source = |column| later.preprocessing.columns().position(|it| it == column).map(|at| at + 1);
        let sources = [Some(0)].into_iter().chain(earlier.preprocessing.columns().map(source)).collect();
        let (peers, twins) = (earlier.peers().await?, earlier.twins().await?);
        let salt = Some(earlier.roster.salt());
        let mut patch = Self { next, peers, twins, salt, sources, pieces: BTreeMap::new() };
        let has_same_columns = earlier.preprocessing.columns().eq(later.preprocessing.columns());

        let (mut piece, mut old, mut new) = (Piece::default(), Vec::new(), Vec::new());
        while let Some(key) = earlier.next_key().into_iter().chain(later.next_key()).min()
            && table.listing != next.listing
        {
            earlier.read(key, &mut old).await?;
            later.read(key, &mut new).await?;
            if !has_same_columns {
                new = patch.rearranged(&new);
            }
            let has_changed_hands =
                || earlier.last_tag().zip(later.last_tag()).is_some_and(|(was, is)| was != is);
            if old != new || has_changed_hands() {
                let (key, check) = match (old[0], new[0]) {
                    // A newcomer had no cells, so theirs need not be undone.
                    (0, _) => {
                        old[1..].copy_from_slice(&new[1..]);
                        (key, 1)
                    }
                    counts => match earlier.last_read(HIGH_HALF) {
                        (owner, true) if counts == (1, 1) && later.last_read(HIGH_HALF).1 => {
                            (key & HIGH_HALF | u64::from(check_of(owner)), 0)
                        }
                        (owner, _) => (key, check_of(owner)),
                    },
                };
                piece.keys.push(key);
                piece.checks.push(check);
                piece.differences.extend(old.iter().zip(&new).map(|(old, new)| old.wrapping_sub(*new)));
            }
            if piece.keys.len() == SHARD_ROWS {
                patch.add_piece(store, table, mem::take(&mut piece)).await?;
            }
        }
        patch.add_piece(store, table, piece).await?;
        Ok(store.put(&name(table), wire::json(&patch)).await?)
    }

    async fn add_piece(
        &mut self,
        store: &Store,
        table: TableId,
        Piece { keys, checks, differences }: Piece,
    ) -> Result<()> {
        let Some(&first) = keys.first() else { return Ok(()) };
        let first = if checks[0] == 0 { first & HIGH_HALF } else { first };
        let keys: Vec<_> = keys.into_iter().map(u64::to_le_bytes).collect();
        let checks: Vec<_> = checks.into_iter().map(u32::to_le_bytes).collect();
        let file = Tensor::write_all(&[
            (&KEYS, &[keys.len()], keys.as_flattened()),
            (&CHECKS, &[keys.len()], checks.as_flattened()),
            (&DIFFERENCES, &[keys.len(), self.sources.len()], &differences),
        ])?;
        let piece = zstd::encode_all(&file[..], zstd::DEFAULT_COMPRESSION_LEVEL)?;
        self.pieces.insert(first, store.save(&folders::sealed(table.run, "patch"), piece.into()).await?);
        Ok(())
    }

    /// Turns some of the later table's entries into this table's, and notes whose those are that differ.
    pub async fn apply(
        &self,
        store: &Store,
        table: TableId,
        entries: &mut BTreeMap<u64, Vec<u8>>,
        owners: &mut BTreeMap<u64, Owner>,
    ) -> Result<()> {
        let mut entries: Vec<_> = entries.iter_mut().collect();
        entries.iter_mut().for_each(|(_, entry)| **entry = self.rearranged(entry));
        let piece_of = |key: &u64| self.pieces.range(..=key).next_back().map(|(_, &digest)| digest);
        for neighbours in entries.chunk_by_mut(|a, b| piece_of(a.0) == piece_of(b.0)) {
            let Some(piece) = piece_of(neighbours[0].0) else { continue };
            let file = zstd::decode_all(&table.load(store, "patch", piece).await?[..])?.into();
            let (([_], keys), ([_, width], differences)) = (KEYS.read(&file)?, DIFFERENCES.read(&file)?);
            let checks = self.salt.map(|_| CHECKS.read::<1>(&file)).transpose()?;
            let check_at = |at: usize| checks.as_ref().map(|it| u32::from_le_bytes(it.1.as_chunks().0[at]));
            let keys = Vec::from_iter(keys.as_chunks().0.iter().map(|&it| u64::from_le_bytes(it)));
            for (key, entry) in neighbours {
                let (key, high) = (**key, **key & HIGH_HALF);
                let first = keys.partition_point(|&it| it < high);
                let found = match keys.get(first) {
                    // Only one customer in the later table has this half.
                    Some(&it) if it & HIGH_HALF == high && check_at(first) == Some(0) => {
                        (entry[0] == 1).then_some((first, Some(it as u32)))
                    }
                    _ => keys.binary_search(&key).ok().map(|at| (at, check_at(at))),
                };
                let Some((at, check)) = found else { continue };
                let cells = entry.iter_mut().zip(&differences[at * width..]);
                cells.for_each(|(cell, difference)| *cell = cell.wrapping_add(*difference));
                if entry[0] == 0 {
                    entry[1..].fill(data::MISSING);
                }
                owners.insert(key, Owner(self.salt.zip(check)));
            }
        }
        Ok(())
    }

    fn rearranged(&self, later: &[u8]) -> Vec<u8> {
        self.sources.iter().map(|source| source.map_or(data::MISSING, |at| later[at])).collect()
    }
}

/// It is never 0.
fn check_of(Fingerprint(bytes): Fingerprint) -> u32 {
    u32::from_le_bytes(bytes.as_chunks().0[3]) | 1
}

fn name(table: TableId) -> String {
    format!("{}/of-{}", folders::sealed(table.run, "patch"), table.listing)
}
