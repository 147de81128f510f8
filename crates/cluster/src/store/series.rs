//! Numbered objects that come and go by the second: checkpoints, copies of the ledger, heads of the chain.
//!
//! All lie in one folder, as `<number>-<digest>`. With a folder for each number, some S3 servers keep
//! the empty ones for minutes and walk them all, and a listing then takes tens of seconds.

use bytes::Bytes;
use charter::Digest;

use super::{Store, StoreError, digest};

#[derive(Clone)]
pub struct Series {
    store: Store,
    folder: String,
}

impl Store {
    pub fn series(&self, folder: &str) -> Series {
        Series { store: self.clone(), folder: folder.to_owned() }
    }
}

impl Series {
    pub async fn save(&self, number: u64, bytes: Bytes) -> Result<Digest, StoreError> {
        let digest = digest(bytes.clone()).await;
        self.store.put(&self.name(number, digest), bytes).await.map(|()| digest)
    }

    /// Files an empty object, whose name says all.
    pub async fn note(&self, number: u64, digest: Digest) -> Result<(), StoreError> {
        self.store.put(&self.name(number, digest), Bytes::new()).await
    }

    pub async fn load(&self, number: u64, digest: Digest) -> Result<Bytes, StoreError> {
        self.store.get_checked(self.name(number, digest), digest).await
    }

    /// Lowest first. A number may have more than one object.
    pub async fn list(&self) -> Result<Vec<(u64, Digest)>, StoreError> {
        let parse = |name: &String| {
            let (number, digest) = name.rsplit('/').next()?.split_once('-')?;
            Some((number.parse().ok()?, digest.parse().ok()?))
        };
        let mut all: Vec<_> = self.store.list(&self.folder).await?.iter().filter_map(parse).collect();
        all.sort_unstable();
        Ok(all)
    }

    pub async fn delete(&self, number: u64, digest: Digest) -> Result<(), StoreError> {
        self.store.delete(&self.name(number, digest)).await
    }

    pub async fn delete_below(&self, floor: u64) -> Result<(), StoreError> {
        for (number, digest) in self.list().await?.into_iter().take_while(|&(number, _)| number < floor) {
            self.delete(number, digest).await?;
        }
        Ok(())
    }

    fn name(&self, number: u64, digest: Digest) -> String {
        format!("{}/{number}-{digest}", self.folder)
    }
}
