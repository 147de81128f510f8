//! A mark in the member's store, which names the last run that read its table by a description.
//!
//! An embedder that finds no TOML file could not otherwise tell a plain table from a folder that is not mounted. A run
//! that reads a plain table may have lost the file too, and halt for that, so the mark holds until a later run is served.
//! Beside it is every way in which runs have read the table, so that an embedder can tell that its own copy is out of date.

use charter::{Digest, RunId};
use cluster::{
    store::{Store, StoreError},
    wire,
};
use data::Description;

const MARK: &str = "described/run";
/// The [`Description::reading`] of each description, in the order in which they were last used.
const READINGS: &str = "described/readings";

pub async fn last_run(store: &Store) -> Result<Option<RunId>, StoreError> {
    store.get_json(MARK).await
}

pub async fn mark(store: &Store, run: RunId) -> Result<(), StoreError> {
    if last_run(store).await? < Some(run) {
        store.put(MARK, wire::json(&run)).await?;
    }
    Ok(())
}

pub async fn readings(store: &Store) -> Result<Vec<Digest>, StoreError> {
    Ok(store.get_json(READINGS).await?.unwrap_or_else(|| vec![Description::default().reading()]))
}

pub async fn note_reading(store: &Store, reading: Digest) -> Result<(), StoreError> {
    let mut readings = readings(store).await?;
    if readings.last() != Some(&reading) {
        readings.retain(|&earlier| earlier != reading);
        readings.push(reading);
        store.put(READINGS, wire::json(&readings)).await?;
    }
    Ok(())
}
