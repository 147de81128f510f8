//! A limit on the space that the bank's runs take up in a member's store.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use tokio::sync::Mutex;

use super::{RUN_FOLDERS, Store, StoreError};
use crate::quota::{Account, Resource};

/// However small an object is, it takes about this much, so the quota bounds their number too.
const MIN_OBJECT_BYTES: u64 = 4096;

/// A trainer or a worker cannot see what another writes, so it measures the store again after each such part of the quota.
const UNMEASURED_PART: u64 = 100;

/// What the member has signed, and the bank's notes of its draws.
const RECORD_FOLDERS: [&str; 3] = [crate::folders::SIGNED, crate::folders::SIGNATURES, "draw-notes"];

pub(super) struct SpaceQuota {
    /// The records have a tenth more for themselves, so that a run which has filled the store blocks no rollback.
    shares: [Share; 2],
    bytes: AtomicU64,
    account: Arc<Account>,
}

struct Share {
    folders: &'static [&'static str],
    /// The quota is divided by this.
    divisor: u64,
    estimate: Mutex<Option<Estimate>>,
}

#[derive(Clone, Copy)]
struct Estimate {
    /// The size last measured, plus all that this process has written since. Deletions are not
    /// subtracted, so the store is measured again whenever this figure leaves no room.
    used: u64,
    unmeasured: u64,
}

impl SpaceQuota {
    pub fn new(bytes: u64, account: Arc<Account>) -> Self {
        let share = |folders, divisor| Share { folders, divisor, estimate: Mutex::default() };
        Self { shares: [share(&RUN_FOLDERS, 1), share(&RECORD_FOLDERS, 10)], bytes: bytes.into(), account }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn set(&self, bytes: u64) {
        self.bytes.store(bytes, Relaxed);
    }

    /// Sets room aside for an object that is about to be written.
    pub async fn reserve(&self, store: &Store, name: &str, bytes: usize) -> Result<(), StoreError> {
        let holds_it =
            |share: &&Share| name.split_once('/').is_some_and(|(top, _)| share.folders.contains(&top));
        let Some(share) = self.shares.iter().find(holds_it) else { return Ok(()) };
        let limit = self.bytes() / share.divisor;
        let (mut estimate, wanted) = (share.estimate.lock().await, MIN_OBJECT_BYTES.max(bytes as u64));
        let Estimate { used, unmeasured } = match estimate.filter(|it| it.used + wanted <= limit) {
            Some(known) if known.unmeasured + wanted <= limit / UNMEASURED_PART => known,
            // The earlier figure may count objects that are still on their way.
            known => {
                let used = measure(store, share.folders).await?.max(known.map_or(0, |it| it.used));
                *estimate.insert(Estimate { used, unmeasured: 0 })
            }
        };
        self.account.require(used + wanted <= limit, Resource::StoreSpace)?;
        *estimate = Some(Estimate { used: used + wanted, unmeasured: unmeasured + wanted });
        Ok(())
    }
}

async fn measure(store: &Store, folders: &[&str]) -> Result<u64, StoreError> {
    let mut used = 0;
    for folder in folders {
        used += store.survey(folder).await?.values().map(|it| it.bytes.max(MIN_OBJECT_BYTES)).sum::<u64>();
    }
    Ok(used)
}
