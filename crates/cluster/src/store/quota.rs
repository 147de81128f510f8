//! A limit on the space that the bank's runs take up in a member's store.

use std::sync::Arc;

use tokio::sync::Mutex;

use super::{RUN_FOLDERS, Store, StoreError};
use crate::quota::{Account, Resource};

/// However small an object is, it takes about this much, so the quota bounds their number too.
const MIN_OBJECT_BYTES: u64 = 4096;

pub(super) struct SpaceQuota {
    bytes: u64,
    account: Arc<Account>,
    /// The size last measured, plus all that this process has written since. Deletions are not
    /// subtracted, so the store is measured again whenever this figure leaves no room.
    estimate: Mutex<Option<u64>>,
}

impl SpaceQuota {
    pub fn new(bytes: u64, account: Arc<Account>) -> Self {
        Self { bytes, account, estimate: Mutex::default() }
    }

    /// Sets room aside for an object that is about to be written.
    pub async fn reserve(&self, store: &Store, name: &str, bytes: usize) -> Result<(), StoreError> {
        if !name.split_once('/').is_some_and(|(top, _)| RUN_FOLDERS.contains(&top)) {
            return Ok(());
        }
        let (mut estimate, wanted) = (self.estimate.lock().await, MIN_OBJECT_BYTES.max(bytes as u64));
        let used = match *estimate {
            Some(used) if used + wanted <= self.bytes => used,
            _ => *estimate.insert(measure(store).await?),
        };
        self.account.require(used + wanted <= self.bytes, Resource::StoreSpace)?;
        *estimate = Some(used + wanted);
        Ok(())
    }
}

async fn measure(store: &Store) -> Result<u64, StoreError> {
    let mut used = 0;
    for folder in RUN_FOLDERS {
        used += store.sizes(folder).await?.into_iter().map(|size| size.max(MIN_OBJECT_BYTES)).sum::<u64>();
    }
    Ok(used)
}
