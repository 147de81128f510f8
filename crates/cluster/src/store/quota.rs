//! A limit on the space that the bank's runs take up in a member's store.

use std::sync::Arc;

use tokio::sync::Mutex;

use super::{RUN_FOLDERS, Store, StoreError};
use crate::quota::{Account, Resource};

/// However small an object is, it takes about this much, so the quota bounds their number too.
const MIN_OBJECT_BYTES: u64 = 4096;

/// The manifests that the member has signed, and the bank's notes of its draws.
const RECORD_FOLDERS: [&str; 2] = ["signed", "draw-notes"];

pub(super) struct SpaceQuota {
    /// The records have a tenth more for themselves, so that a run which has filled the store blocks no rollback.
    shares: [Share; 2],
    account: Arc<Account>,
}

struct Share {
    folders: &'static [&'static str],
    bytes: u64,
    /// The size last measured, plus all that this process has written since. Deletions are not
    /// subtracted, so the store is measured again whenever this figure leaves no room.
    estimate: Mutex<Option<u64>>,
}

impl SpaceQuota {
    pub fn new(bytes: u64, account: Arc<Account>) -> Self {
        let share = |folders, bytes| Share { folders, bytes, estimate: Mutex::default() };
        Self { shares: [share(&RUN_FOLDERS, bytes), share(&RECORD_FOLDERS, bytes / 10)], account }
    }

    /// Sets room aside for an object that is about to be written.
    pub async fn reserve(&self, store: &Store, name: &str, bytes: usize) -> Result<(), StoreError> {
        let holds_it =
            |share: &&Share| name.split_once('/').is_some_and(|(top, _)| share.folders.contains(&top));
        let Some(share) = self.shares.iter().find(holds_it) else { return Ok(()) };
        let (mut estimate, wanted) = (share.estimate.lock().await, MIN_OBJECT_BYTES.max(bytes as u64));
        let used = match *estimate {
            Some(used) if used + wanted <= share.bytes => used,
            _ => *estimate.insert(measure(store, share.folders).await?),
        };
        self.account.require(used + wanted <= share.bytes, Resource::StoreSpace)?;
        *estimate = Some(used + wanted);
        Ok(())
    }
}

async fn measure(store: &Store, folders: &[&str]) -> Result<u64, StoreError> {
    let mut used = 0;
    for folder in folders {
        used += store.sizes(folder).await?.into_iter().map(|size| size.max(MIN_OBJECT_BYTES)).sum::<u64>();
    }
    Ok(used)
}
