//! Whether this embedder's store is the one from which the served version was made.
//!
//! A store that has been lost looks just like a folder whose mount has failed. In the second case the member's other
//! embedders go on with the real log. So while its store lacks the served version, an embedder takes no submission
//! except for a repair, and says that it cannot see the log.
//!
//! A trainer can sign a later version in either kind of store. That ends only the second of those measures, or a member
//! whose store is really lost would never be served again.

use std::time::Duration;

use charter::Version;
use cluster::store::{Store, StoreError};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::signed;

pub const LACKS_THE_VERSION: &str = "this embedder's store lacks the served version; check that it is mounted, \
                                     and if it is lost or an old copy, have the bank run `train`";

/// An embedder writes nothing of its own accord to a store in which no version was ever signed.
pub async fn is_mounted(store: &Store) -> Result<bool, StoreError> {
    Ok(signed::highest(store).await? > Version(0))
}

#[derive(Default)]
pub struct StoreCheck(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    lacks_served: bool,
    /// Since when the store has been known to lack every later version too, if it does.
    since: Option<Instant>,
}

impl StoreCheck {
    /// Asks the store, and returns whether it lacks this version. Before the first is signed, every store does.
    pub async fn look(&self, store: &Store, served: Version) -> Result<bool, StoreError> {
        let signed = signed::versions(store).await?;
        let is_behind = signed.last().is_none_or(|&highest| highest < served);
        let lacks = is_behind || (served > Version(0) && !signed.contains(&served));
        let mut seen = self.0.lock();
        if lacks && !seen.lacks_served && served > Version(0) {
            tracing::warn!("{LACKS_THE_VERSION}");
        }
        *seen =
            Seen { lacks_served: lacks, since: is_behind.then(|| seen.since.unwrap_or_else(Instant::now)) };
        Ok(lacks)
    }

    /// What the last look returned.
    pub fn is_seen(&self) -> bool {
        self.0.lock().lacks_served
    }

    pub fn lasted(&self) -> Option<Duration> {
        self.0.lock().since.map(|since| since.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use charter::Manifest;
    use cluster::store::StoreConfig;

    use super::*;

    /// A trainer on the same empty folder has signed the next version, while the real store's log goes on.
    #[tokio::test]
    async fn a_later_version_does_not_stand_in_for_the_served_one() {
        let folder = tempfile::tempdir().unwrap();
        let (store, lack) =
            (Store::open(&StoreConfig::folder(folder.path())).unwrap(), StoreCheck::default());
        assert!(lack.look(&store, Version(1)).await.unwrap() && lack.lasted().is_some());
        signed::claim(&store, Version(2), &Manifest::default()).await.unwrap();
        assert!(lack.look(&store, Version(1)).await.unwrap(), "it would give out positions");
        assert!(lack.lasted().is_none(), "if the store is really lost, the next version must get served");
        assert!(!lack.look(&store, Version(2)).await.unwrap());
    }
}
