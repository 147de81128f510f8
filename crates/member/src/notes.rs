//! A member's lasting notes of what it has given. They are in its store, so that all of its trainers share them. They are
//! on each trainer's disk too, so that they outlive a restore of the store.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use charter::Digest;
use cluster::{
    store::{Series, Store, StoreError, unless_lost},
    wire,
};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::timeout;

const PARALLEL_READS: usize = 16;
/// The object with the digest of the latest note of any kind. A get shows if one has come, or the store has gone back.
pub const LATEST: &str = "notes/latest";

#[derive(Clone)]
pub struct Notes {
    store: Store,
    shared: Series,
    own: Option<Series>,
}

pub fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl Notes {
    /// For a trainer.
    pub fn open(store: &Store, disk: &Store, folder: &str) -> Self {
        Self { own: Some(disk.series(folder)), ..Self::in_store(store, folder) }
    }

    /// For a command.
    pub fn in_store(store: &Store, folder: &str) -> Self {
        Self { store: store.clone(), shared: store.series(folder), own: None }
    }

    /// Gives each side what only the other has. The disk is only a second copy, so its faults stop no run.
    pub async fn level(&self) -> Result<(), StoreError> {
        let Some(disk) = &self.own else { return Ok(()) };
        for (number, digest) in self.copy_to_disk().await? {
            match disk.load(number, digest).await {
                Ok(json) => _ = self.shared.save(number, json).await?,
                Err(_) => self.shared.note(number, digest).await?,
            }
        }
        Ok(())
    }

    /// This is how a standby's disk learns of a note. Returns those that only the disk has.
    async fn copy_to_disk(&self) -> Result<Vec<(u64, Digest)>, StoreError> {
        let Some(disk) = &self.own else { return Ok(Vec::new()) };
        let (shared, mut own) =
            (self.shared.list().await?, disk.list().await.inspect_err(warn).unwrap_or_default());
        for &(number, digest) in shared.iter().filter(|note| own.binary_search(note).is_err()) {
            if let Some(json) = unless_lost(self.shared.load(number, digest).await)? {
                _ = disk.save(number, json).await.inspect_err(warn);
            }
        }
        own.retain(|note| shared.binary_search(note).is_err());
        Ok(own)
    }

    pub async fn keep(&self, number: u64, note: &impl Serialize) -> Result<(), StoreError> {
        self.keep_within(Duration::MAX, number, note).await
    }

    /// Waits only so long for the disk. That suits a note that counts against no limit: a hung disk must not block a rollback.
    pub async fn keep_within(
        &self,
        wait: Duration,
        number: u64,
        note: &impl Serialize,
    ) -> Result<(), StoreError> {
        let json = wire::json(note);
        let digest = self.shared.save(number, json.clone()).await?;
        // A failure is harmless, since the other trainers look for notes now and then in any case.
        self.store.put(LATEST, format!("{number} {digest}").into()).await.ok();
        if let Some(disk) = &self.own {
            match timeout(wait, disk.save(number, json)).await {
                Ok(saved) => _ = saved.inspect_err(warn),
                Err(_) => tracing::warn!("this disk is slow to keep its copy of the member's notes"),
            }
        }
        Ok(())
    }

    /// Stores bytes that a later note will name. Unlike a note, they do not change [`LATEST`].
    pub async fn keep_bytes(&self, number: u64, bytes: Bytes) -> Result<Digest, StoreError> {
        if let Some(disk) = &self.own {
            _ = disk.save(number, bytes.clone()).await.inspect_err(warn);
        }
        self.shared.save(number, bytes).await
    }

    /// Reads a note from the disk, or else the store. `None` if neither has it whole.
    pub async fn load(&self, number: u64, digest: Digest) -> Result<Option<Bytes>, StoreError> {
        if let Some(disk) = &self.own
            && let Ok(bytes) = disk.load(number, digest).await
        {
            return Ok(Some(bytes));
        }
        unless_lost(self.shared.load(number, digest).await)
    }

    /// The wanted ones among the store's, lowest number first. A damaged one is `None`.
    pub async fn read<T: DeserializeOwned>(
        &self,
        is_wanted: impl Fn(u64, Digest) -> bool,
    ) -> Result<Vec<(u64, Digest, Option<T>)>, StoreError> {
        let mut listed = self.shared.list().await?;
        listed.retain(|&(number, digest)| is_wanted(number, digest));
        let read = |(number, digest)| async move {
            let json = unless_lost(self.shared.load(number, digest).await)?;
            Ok((number, digest, json.and_then(|json| wire::document(&json).ok())))
        };
        stream::iter(listed).map(read).buffered(PARALLEL_READS).try_collect().await
    }
}

fn warn(error: &StoreError) {
    tracing::warn!("this disk cannot keep its copy of the member's notes: {error}");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_standbys_disk_alone_puts_a_note_back() {
        let folder = tempfile::tempdir().unwrap();
        let open =
            |name| Store::open(&cluster::store::StoreConfig::folder(&folder.path().join(name))).unwrap();
        let notes = |store, disk| Notes::open(&open(store), &open(disk), "notes");
        notes("store", "active").keep(1, &7).await.unwrap();
        notes("store", "standby").level().await.unwrap();
        notes("restored", "standby").level().await.unwrap();
        assert_eq!(notes("restored", "empty").read::<u8>(|_, _| true).await.unwrap()[0].2, Some(7));
    }
}
