//! The bank's store's copy of the [directory](super::directory) of embedders.
//!
//! An embedder that is cut off from the bank goes on taking updates for an hour. If the ledger loses or drops its entry,
//! a gateway would take its peers' word for the whole member's. So the store has an empty object for each address, which
//! goes when the embedder takes its leave, or once its peers must have read whatever it accepted.

use std::collections::BTreeSet;

use bytes::Bytes;
use charter::{Charter, Digest};
use cluster::store::{Store, StoreError};

use super::directory::Nodes;

/// Followed by `<member>/`, and then the digest of an address, or [`RETIRED`] and a position.
const FOLDER: &str = "embedders";
const RETIRED: &str = "retired-";

/// What the store has of one member's embedders.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DirectoryCopy {
    pub addresses: BTreeSet<Digest>,
    retired: BTreeSet<u64>,
}

pub fn digest_of(address: &str) -> Digest {
    Digest::of(address.as_bytes())
}

impl DirectoryCopy {
    /// By member.
    pub async fn read(store: &Store, charter: &Charter) -> Result<Vec<Self>, StoreError> {
        let names = store.list(FOLDER).await?;
        Ok(charter.members.iter().map(|member| Self::among(&names, &member.name)).collect())
    }

    pub fn among(names: &[String], member: &str) -> Self {
        let folder = format!("{FOLDER}/{member}/");
        let names = names.iter().filter_map(|name| name.strip_prefix(&folder));
        Self {
            addresses: names.clone().filter_map(|name| name.parse().ok()).collect(),
            retired: names.filter_map(|name| name.strip_prefix(RETIRED)?.parse().ok()).collect(),
        }
    }

    /// The furthest position at which an embedder has taken its leave.
    pub fn retired(&self) -> u64 {
        self.retired.last().copied().unwrap_or(0)
    }

    /// The addresses that this list lacks.
    pub fn beyond(&self, listed: &Nodes) -> BTreeSet<Digest> {
        &self.addresses - &listed.keys().map(|address| digest_of(address)).collect()
    }

    /// Adds what the ledger has, and then removes the addresses that are `gone`.
    pub async fn update(
        &self,
        store: &Store,
        member: &str,
        (listed, retired): &(Nodes, u64),
        gone: &BTreeSet<Digest>,
    ) -> Result<(), StoreError> {
        let name = |rest: String| format!("{FOLDER}/{member}/{rest}");
        for address in listed.keys().map(|it| digest_of(it)).filter(|it| !self.addresses.contains(it)) {
            store.put(&name(address.to_string()), Bytes::new()).await?;
        }
        if *retired > self.retired() {
            store.put(&name(format!("{RETIRED}{retired}")), Bytes::new()).await?;
        }
        for position in self.retired.range(..self.retired().max(*retired)) {
            store.delete(&name(format!("{RETIRED}{position}"))).await?;
        }
        for address in self.addresses.intersection(gone) {
            store.delete(&name(address.to_string())).await?;
        }
        Ok(())
    }
}
