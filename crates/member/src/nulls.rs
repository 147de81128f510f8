//! How far a run reads as null the columns that updates lack, since the operator has accepted that.
//!
//! A later update that a version cannot read is withheld, and the member counts as missing for its customers.

use charter::RunId;
use cluster::{
    folders,
    store::{Store, StoreError},
    wire,
};

const KIND: &str = "nulls";

/// A position in the member's log.
pub async fn accepted_through(store: &Store, run: RunId) -> Result<u64, StoreError> {
    Ok(store.get_json(&folders::sealed(run, KIND)).await?.unwrap_or(0))
}

pub async fn accept_through(store: &Store, run: RunId, position: u64) -> Result<(), StoreError> {
    if position > accepted_through(store, run).await? {
        store.put(&folders::sealed(run, KIND), wire::json(&position)).await?;
    }
    Ok(())
}
