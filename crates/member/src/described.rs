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
use data::{Description, Source};

use crate::signed;

const MARK: &str = "described/run";
/// Each run that read the table in another [shape](Description::shape) than the one before, with that shape.
const SHAPES: &str = "described/shapes";
/// It is there once a run has read a table that had a `customer_id` beside its column of IDs. It stays, since the
/// member's feeds may still send that key after its export has dropped it.
const OTHER_CUSTOMER_ID: &str = "described/other-customer-id";

pub async fn last_run(store: &Store) -> Result<Option<RunId>, StoreError> {
    store.get_json(MARK).await
}

async fn mark(store: &Store, run: RunId) -> Result<(), StoreError> {
    if last_run(store).await? < Some(run) {
        store.put(MARK, wire::json(&run)).await?;
    }
    Ok(())
}

/// Keeps all that an embedder must know of how a run has read the table.
pub async fn note(store: &Store, run: RunId, table: &Source) -> Result<(), StoreError> {
    if table.needs_description() {
        mark(store, run).await?;
    }
    if table.has_other_customer_id() && !has_other_customer_id(store).await? {
        store.put(OTHER_CUSTOMER_ID, wire::json(&true)).await?;
    }
    note_shape(store, run, table.shape()).await
}

pub async fn has_other_customer_id(store: &Store) -> Result<bool, StoreError> {
    Ok(store.get_json(OTHER_CUSTOMER_ID).await? == Some(true))
}

async fn shapes(store: &Store) -> Result<Vec<(RunId, Digest)>, StoreError> {
    Ok(store.get_json(SHAPES).await?.unwrap_or_else(|| vec![(RunId(0), Description::default().shape())]))
}

async fn note_shape(store: &Store, run: RunId, shape: Digest) -> Result<(), StoreError> {
    let mut shapes = shapes(store).await?;
    if shapes.last().is_none_or(|&(_, last)| last != shape) {
        shapes.push((run, shape));
        store.put(SHAPES, wire::json(&shapes)).await?;
    }
    Ok(())
}

/// Whether the table once had this shape, but not in the newest run that was signed, nor since. A run that halted
/// replaces nothing. A shape that no run has used is taken for a new one, since rows may have it before the next run.
pub async fn is_replaced(store: &Store, shape: Digest) -> anyhow::Result<bool> {
    let shapes = shapes(store).await?;
    let replaced_by = shapes.iter().rposition(|&(_, used)| used == shape).and_then(|at| shapes.get(at + 1));
    let Some(&(run, _)) = replaced_by else { return Ok(false) };
    Ok(signed::manifests(store).await?.iter().any(|manifest| manifest.contents.run >= run))
}
