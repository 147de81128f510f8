//! The bank's newest note of the noisy labels that it has drawn, which a member keeps on its behalf.
//! A bank that has gone back to old backups learns from it what it has spent.

use bytes::Bytes;
use cluster::{
    store::{Store, StoreError},
    wire,
};

const FOLDER: &str = "draw-notes";

pub async fn keep(store: &Store, note: wire::DrawNote) -> Result<(), StoreError> {
    let notes = store.series(FOLDER);
    notes.save(note.serial, note.tagged).await?;
    notes.delete_below(note.serial).await
}

/// Empty if there is none.
pub async fn newest(store: &Store) -> Result<Bytes, StoreError> {
    Ok(store.series(FOLDER).newest().await?.unwrap_or_default())
}
