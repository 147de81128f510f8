//! A mark in the member's store, which names the last run that read its table by a description.
//!
//! An embedder that finds no TOML file could not otherwise tell a plain table from a folder that is not mounted. A run
//! that reads a plain table may have lost the file too, and halt for that, so the mark holds until a later run is served.

use charter::RunId;
use cluster::{
    store::{Store, StoreError},
    wire,
};

const MARK: &str = "described/run";

pub async fn last_run(store: &Store) -> Result<Option<RunId>, StoreError> {
    store.get_json(MARK).await
}

pub async fn mark(store: &Store, run: RunId) -> Result<(), StoreError> {
    if last_run(store).await? < Some(run) {
        store.put(MARK, wire::json(&run)).await?;
    }
    Ok(())
}
