//! Whether this embedder's store is the one from which the served version was made.
//!
//! A store that has been lost looks just like a folder whose mount has failed. In the second case the member's other
//! embedders go on with the real log. So while its store lacks the served version, an embedder gives out no position
//! except for a repair, and says that it cannot see the log.

use std::time::Duration;

use charter::Version;
use cluster::store::{Store, StoreError};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::signed;

pub const LACKS_THE_VERSION: &str = "this embedder's store lacks the served version; check that it is mounted, \
                                     and if it is lost or an old copy, have the bank run `train`";

/// Since when the store has been known to lack the served version, if it does.
#[derive(Default)]
pub struct Lack(Mutex<Option<Instant>>);

impl Lack {
    /// Asks the store, and returns whether it lacks this version. Before the first is signed, every store does.
    pub async fn look(&self, store: &Store, served: Version) -> Result<bool, StoreError> {
        let lacks = signed::highest(store).await? < served.max(Version(1));
        let mut since = self.0.lock();
        if lacks && since.is_none() && served > Version(0) {
            tracing::warn!("{LACKS_THE_VERSION}");
        }
        *since = lacks.then(|| since.unwrap_or_else(Instant::now));
        Ok(lacks)
    }

    pub fn lasted(&self) -> Option<Duration> {
        self.0.lock().map(|since| since.elapsed())
    }
}
