//! The bank's newest note of the noisy labels that it has drawn, which a member keeps on its behalf.
//! A bank that has gone back to old backups learns from it what it has spent.

use bytes::Bytes;
use cluster::{
    store::{Store, StoreError},
    wire,
};

const FOLDER: &str = "draw-notes";
/// An honest note has a few hundred, and under 3,500.
pub const MAX_BYTES: usize = 4096;

/// Only this one and the newest stay.
pub async fn keep(store: &Store, note: wire::DrawNote) -> Result<(), StoreError> {
    let notes = store.series(FOLDER);
    let own = (note.serial, notes.save(note.serial, note.tagged).await?);
    for (serial, digest) in notes.list().await?.into_iter().rev().skip(1).filter(|&other| other != own) {
        notes.delete(serial, digest).await?;
    }
    Ok(())
}

/// Empty if there is none.
pub async fn newest(store: &Store) -> Result<Bytes, StoreError> {
    Ok(store.series(FOLDER).newest().await?.unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use cluster::store::StoreConfig;

    use super::*;

    #[tokio::test]
    async fn notes_do_not_pile_up_whatever_their_serials() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
        for (serial, text) in [(8, "a"), (8, "b"), (8, "c"), (9, "newest"), (7, "d"), (6, "e"), (5, "f")] {
            keep(&store, wire::DrawNote { serial, tagged: text.into() }).await.unwrap();
            assert!(store.list(FOLDER).await.unwrap().len() <= 2);
        }
        assert_eq!(newest(&store).await.unwrap(), "newest");
    }
}
