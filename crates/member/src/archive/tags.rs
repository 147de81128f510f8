//! Enough of a roster to tell its customers from strangers whose keys begin like theirs.
//!
//! A *tag* is five of a fingerprint's salted bytes. The salt is unknown until the roster is closed, so one in 16 million
//! crafted strangers finds their tag among the 65,536 of a piece.

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::Bytes;
use charter::{CustomerId, Digest, Fingerprint, RosterSalt};
use cluster::{folders, store::Store};
use data::{Roster, SHARD_ROWS};
use serde::{Deserialize, Serialize};

use super::whole::TableId;

pub const TAG_BYTES: usize = 5;

/// A piece is the sorted tags of a run of the roster, and is known by its first stable key.
#[derive(Serialize, Deserialize)]
pub struct Tags<Piece = Digest> {
    salt: RosterSalt,
    pieces: BTreeMap<u64, Piece>,
}

impl Tags {
    pub async fn save(store: &Store, table: TableId, roster: &Roster) -> Result<Self> {
        let mut pieces = BTreeMap::new();
        for customers in roster.fingerprints().chunks(SHARD_ROWS) {
            let mut tags = Vec::from_iter(customers.iter().map(tag));
            tags.sort_unstable();
            let piece =
                store.save(&folders::sealed(table.run, "patch"), tags.into_flattened().into()).await?;
            pieces.insert(customers[0].stable(), piece);
        }
        Ok(Self { salt: roster.salt(), pieces })
    }

    /// Only the pieces that these keys fall in.
    pub async fn load(&self, store: &Store, table: TableId, keys: &[u64]) -> Result<Tags<Bytes>> {
        let wanted = BTreeMap::from_iter(keys.iter().filter_map(|key| self.pieces.range(..=key).next_back()));
        let mut pieces = BTreeMap::new();
        for (&first, &piece) in wanted {
            pieces.insert(first, table.load(store, "patch", piece).await?);
        }
        Ok(Tags { salt: self.salt, pieces })
    }
}

impl Tags<Bytes> {
    pub fn has(&self, customer: CustomerId) -> bool {
        let fingerprint = customer.key().fingerprint(&self.salt);
        let piece = self.pieces.range(..=fingerprint.stable()).next_back();
        piece.is_some_and(|(_, tags)| tags.as_chunks().0.binary_search(&tag(&fingerprint)).is_ok())
    }
}

fn tag(fingerprint: &Fingerprint) -> [u8; TAG_BYTES] {
    std::array::from_fn(|at| fingerprint.0[Fingerprint::BYTES - TAG_BYTES + at])
}
