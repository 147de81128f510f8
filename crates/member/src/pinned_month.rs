//! The month from which a version sees the dates in today's rows, if it has learned them as ages. Its signed bins stay the
//! same from one refresh to the next, and this does not. The table's listing pins it, and a note beside the bins outlasts that.

use anyhow::{Context, Result};
use cluster::{
    folders,
    store::{Store, StoreError, unless_lost},
    wire,
};
use data::{Month, Preprocessing};

use crate::archive::TableId;

fn folder(table: TableId) -> String {
    format!("{}/{}", folders::sealed(table.run, "preprocessing"), table.listing)
}

pub async fn save(store: &Store, table: TableId, month: Month) -> Result<(), StoreError> {
    store.save(&folder(table), wire::json(&month)).await.map(drop)
}

/// `None` if the note is lost.
pub async fn load(store: &Store, table: TableId) -> Result<Option<Month>, StoreError> {
    let names = store.list(&folder(table)).await?;
    let Some(digest) = names.iter().find_map(|name| name.rsplit('/').next()?.parse().ok()) else {
        return Ok(None);
    };
    Ok(unless_lost(store.load(&folder(table), digest).await)?.and_then(|json| wire::document(&json).ok()))
}

/// A version's signed bins, as its table was read by them.
pub async fn apply(store: &Store, table: TableId, bins: Preprocessing) -> Result<Preprocessing> {
    if bins.month().is_none() {
        return Ok(bins);
    }
    let lost = || format!("the store has lost {}; restore it, or refresh", folder(table));
    Ok(bins.in_month(Some(load(store, table).await?.with_context(lost)?)))
}
