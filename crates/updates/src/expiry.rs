//! The mark by which a member's runs tell its embedders which dead rows no decision needs any more.

use charter::Version;
use cluster::{
    store::{Store, StoreError},
    wire,
};

use crate::shelf::{EXPIRED, LOG};

/// Lets the embedders thin the rows that only versions before `oldest` can have used.
pub async fn expire(store: &Store, oldest: Version) -> Result<(), StoreError> {
    if store.get_json::<Version>(EXPIRED).await?.unwrap_or_default() < oldest
        && !store.list(LOG).await?.is_empty()
    {
        // The next run tries again, and this must not stop the tidying of a store that is full.
        store.put(EXPIRED, wire::json(&oldest)).await.ok();
    }
    if let Err(error) = crate::former::expire(store, oldest).await {
        tracing::warn!("cannot delete what is left of release 4's log yet: {error:#}");
    }
    Ok(())
}

/// The versions before this one may have lost rows to thinning, with nothing left to show it.
pub async fn expired_below(store: &Store) -> Result<Version, StoreError> {
    Ok(store.read_json(EXPIRED).await?.unwrap_or_default())
}
