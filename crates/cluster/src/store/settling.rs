//! When a node may drop its own copy of something that it has given the store.
//!
//! A bucket may acknowledge a put some moments before that is on its disks, as Garage does, and a power cut then undoes the
//! put. So the rule is that **a copy goes only once the store has been seen to have it, [`SETTLING`] or more after it was
//! last sent**.

use std::time::Duration;

use tokio::time::sleep;

use super::Store;

/// How long a bucket may take to make a put durable. Garage has lost puts to a power cut at once, and none after a
/// second.
pub const SETTLING: Duration = Duration::from_secs(5);

impl Store {
    /// How long after a put this store may still forget it. A folder is synced before its put returns.
    pub fn settling(&self) -> Duration {
        if self.is_bucket() { SETTLING } else { Duration::ZERO }
    }

    /// Returns once a node may drop its copies of what it has sent. `mend` sends again whatever of that the store lacks,
    /// and returns whether there was any.
    pub async fn until_settled<E, F>(&self, mut mend: impl FnMut() -> F) -> Result<(), E>
    where
        F: Future<Output = Result<bool, E>>,
    {
        loop {
            sleep(self.settling()).await;
            if !mend().await? || self.settling().is_zero() {
                return Ok(());
            }
        }
    }
}
