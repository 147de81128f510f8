//! A hold stops every process from deleting a store's objects, for as long as a backup or a restore runs.
//!
//! Tidying replaces objects by others, so a copy that it overtakes can miss both. And a file that a restore brings
//! before its record looks like one that a failed run left. With a hold, neither command need know what any object is.
//!
//! A deletion that meets a hold is dropped, and not put off, since it may be of something that is being restored.
//! The object then goes at a later tidying, like any that a restore has brought back.

use std::{collections::HashMap, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep},
};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{Place, Store, StoreError, top_folder};

/// Has an empty object for each hold, whose name changes at each renewal.
pub(super) const FOLDER: &str = "holds";
const RENEW_EVERY: Duration = Duration::from_secs(10);
/// A process that has seen one name for this long, by its own clock, takes the holder for dead.
const LAPSE_AFTER: Duration = Duration::from_secs(300);

/// Every commit lists the loose batches in this folder, so it must not be held for long.
pub const UPDATES: &str = "updates";
/// Ends the name of a hold that leaves [`UPDATES`] out.
const BUT_FOR_UPDATES: &str = "-but-updates";

/// Ends when it is released or dropped, or lapses if its process dies.
pub struct Hold {
    ending: DropGuard,
    renewals: JoinHandle<anyhow::Result<()>>,
}

impl Hold {
    /// Fails if the hold may have lapsed at any time.
    pub async fn release(self) -> anyhow::Result<()> {
        drop(self.ending);
        self.renewals.await?
    }
}

/// What one process has seen of the holds on a store.
#[derive(Default)]
pub(super) struct SeenHolds(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    listed_at: Option<Instant>,
    first_seen: HashMap<String, Instant>,
}

impl Store {
    /// Once this returns, nothing is deleted but what had already been replaced.
    pub async fn hold(&self) -> anyhow::Result<Hold> {
        self.hold_with("").await
    }

    pub(super) async fn hold_but_for_updates(&self) -> anyhow::Result<Hold> {
        self.hold_with(BUT_FOR_UPDATES).await
    }

    async fn hold_with(&self, suffix: &'static str) -> anyhow::Result<Hold> {
        let holder = (getrandom::u64().map_err(|error| anyhow::anyhow!("no randomness: {error}"))?, suffix);
        self.put(&name(holder, 0), Bytes::new()).await?;
        let ending = CancellationToken::new();
        let renewals = tokio::spawn(self.clone().renew(holder, ending.clone()));
        let hold = Hold { ending: ending.drop_guard(), renewals };
        sleep(self.trust_in_holds()).await;
        Ok(hold)
    }

    async fn renew(self, holder: (u64, &str), ending: CancellationToken) -> anyhow::Result<()> {
        for renewal in 0.. {
            let goes_on = ending.run_until_cancelled(sleep(RENEW_EVERY)).await.is_some();
            if goes_on {
                self.put(&name(holder, renewal + 1), Bytes::new()).await?;
            }
            anyhow::ensure!(
                self.get(&name(holder, renewal)).await?.is_some(),
                "the store's nodes may have deleted objects meanwhile, since this command stalled; run it again"
            );
            self.delete_even_if_held(&name(holder, renewal)).await?;
            if !goes_on {
                break;
            }
        }
        Ok(())
    }

    /// Whether a hold covers this object or folder.
    pub async fn is_held(&self, name: &str) -> Result<bool, StoreError> {
        let covers = |hold: &String| top_folder(name) != UPDATES || !hold.ends_with(BUT_FOR_UPDATES);
        let began = Instant::now();
        {
            let seen = self.holds.0.lock();
            if seen.listed_at.is_some_and(|at| at.elapsed() < self.trust_in_holds()) {
                return Ok(seen.first_seen.keys().any(covers));
            }
        }
        let names = self.list(FOLDER).await?;
        let first_seen = {
            let mut seen = self.holds.0.lock();
            let since = |name: &String| seen.first_seen.get(name).copied().unwrap_or_else(Instant::now);
            let first_seen: HashMap<_, _> = names.iter().map(|name| (name.clone(), since(name))).collect();
            *seen = Seen { listed_at: Some(began), first_seen: first_seen.clone() };
            first_seen
        };
        // A lapsed hold still counts this once, since its holder may be renewing it just now.
        for (name, _) in first_seen.iter().filter(|(_, since)| since.elapsed() > LAPSE_AFTER) {
            self.delete_even_if_held(name).await?;
        }
        Ok(names.iter().any(covers))
    }

    /// Whether a backup holds the store. Unlike a restore, it brings nothing, so what it spares may go as soon as it ends.
    pub async fn is_being_backed_up(&self) -> Result<bool, StoreError> {
        let is_held = self.is_held(FOLDER).await?;
        Ok(is_held && self.holds.0.lock().first_seen.keys().any(|hold| hold.ends_with(BUT_FOR_UPDATES)))
    }

    /// For how long one listing of the holds is believed. In a bucket, one for each deletion would double its cost.
    fn trust_in_holds(&self) -> Duration {
        if matches!(self.place, Place::Bucket(_)) { Duration::from_secs(1) } else { Duration::ZERO }
    }
}

fn name((holder, suffix): (u64, &str), renewal: u64) -> String {
    format!("{FOLDER}/{holder:016x}-{renewal:08}{suffix}")
}

#[cfg(test)]
mod tests {
    use super::{super::StoreConfig, *};

    async fn store_with_an_object() -> (tempfile::TempDir, Store) {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
        store.put("object", Bytes::new()).await.unwrap();
        (folder, store)
    }

    async fn survives_deletion(store: &Store) -> bool {
        store.delete("object").await.unwrap();
        store.get("object").await.unwrap().is_some()
    }

    #[tokio::test]
    async fn nothing_is_deleted_until_every_hold_is_released() {
        let (_folder, store) = store_with_an_object().await;
        for hold in [store.hold().await.unwrap(), store.hold().await.unwrap()] {
            assert!(survives_deletion(&store).await);
            hold.release().await.unwrap();
        }
        assert!(!survives_deletion(&store).await);
        assert!(store.list("").await.unwrap().is_empty());
    }

    #[tokio::test]
    async fn a_hold_that_is_not_renewed_lapses_and_its_holder_learns_of_that() {
        let (_folder, store) = store_with_an_object().await;
        store.put(&name((7, ""), 0), Bytes::new()).await.unwrap();
        assert!(survives_deletion(&store).await);
        tokio::time::pause();
        tokio::time::advance(2 * LAPSE_AFTER).await;
        tokio::time::resume();
        assert!(survives_deletion(&store).await);
        assert!(!survives_deletion(&store).await);
        let ended = CancellationToken::new();
        ended.cancel();
        assert!(store.renew((7, ""), ended).await.unwrap_err().to_string().contains("run it again"));
    }
}
