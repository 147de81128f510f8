//! The index of streams: one empty object in the bank's store for every stream that was ever begun.
//!
//! It lies apart from the decisions, so that a stream, a day or the whole log that vanishes is missed.

use std::collections::BTreeSet;

use bytes::Bytes;
use cluster::store::{Store, StoreError};

use crate::stream::Stream;

const FOLDER: &str = "decision-streams";

pub async fn list(store: &Store) -> Result<BTreeSet<Stream>, StoreError> {
    Ok(store.list(FOLDER).await?.iter().filter_map(|name| name.rsplit('/').next()?.parse().ok()).collect())
}

/// Adds those of `streams` that the index lacks.
pub async fn add(store: &Store, streams: &BTreeSet<Stream>) -> Result<(), StoreError> {
    for stream in streams.difference(&list(store).await?) {
        store.put(&format!("{FOLDER}/{stream}"), Bytes::new()).await?;
    }
    Ok(())
}
