//! A mark in the member's store, which says that its table was last read by a description.
//!
//! An embedder that finds no TOML file could not otherwise tell a plain table from a folder that is not mounted.

use cluster::store::{Store, StoreError};

const MARK: &str = "described/table";

pub async fn is_marked(store: &Store) -> Result<bool, StoreError> {
    Ok(store.get(MARK).await?.is_some())
}

pub async fn mark(store: &Store, is_described: bool) -> Result<(), StoreError> {
    match (is_marked(store).await?, is_described) {
        (false, true) => store.put(MARK, "true".into()).await,
        (true, false) => store.delete(MARK).await,
        _ => Ok(()),
    }
}
