//! Sparing a bucket the listings of an embedder that has nothing to do. Each costs twelve times as much as a get.
//!
//! An idle embedder only gets objects that it knows of, and lists their folder once one has gone, as after a restore.
//! Pings tell it of a peer's batches. It also lists everything now and then, in case both have failed. A store that is
//! a folder costs nothing to list, so it is always listed.

use std::time::Duration;

use anyhow::Result;
use cluster::store::Store;
use tokio::time::{Instant, sleep, timeout};

use super::Home;
use crate::timers;

/// Work that is repeated only if what it depends on has changed, or [`timers::IDLE_CHORES_EVERY`] has passed.
pub struct Chore<T>(parking_lot::Mutex<Option<(T, Instant)>>);

impl<T> Default for Chore<T> {
    fn default() -> Self {
        Self(None.into())
    }
}

impl<T: PartialEq> Chore<T> {
    pub async fn run(
        &self,
        store: &Store,
        depends_on: T,
        work: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let is_done =
            |(then, at): &(T, Instant)| *then == depends_on && at.elapsed() < timers::IDLE_CHORES_EVERY;
        if !(store.is_bucket() && self.0.lock().as_ref().is_some_and(is_done)) {
            let began = Instant::now();
            work.await?;
            *self.0.lock() = Some((depends_on, began));
        }
        Ok(())
    }
}

impl Home {
    /// Waits until the log should be listed again.
    pub async fn until_a_look_is_due(&self) {
        // A store wakes nobody, and the coordinator is waiting for a peer's rows.
        if self.log.since_a_peers_batch() <= timers::BUSY_FOR && (self.is_asked() || !self.store.is_bucket())
        {
            return;
        }
        let rest = async {
            sleep(timers::LOOK_FOR_BATCHES_EVERY - timers::BUSY_LOOK_EVERY).await;
            while self.may_rest() && self.log.seems_unchanged().await {
                *self.rested.lock() = Some(Instant::now());
                sleep(timers::IDLE_GET_EVERY).await;
            }
        };
        let rest = timeout(self.longest_rest().max(timers::LOOK_FOR_BATCHES_EVERY), rest);
        tokio::select! {
            _ = rest => {}
            () = self.log.until_shown_more() => {}
        }
    }

    /// Whether this is the embedder that the coordinator asks for changes.
    pub fn is_asked(&self) -> bool {
        self.questions.borrow().is_some_and(|at| at.elapsed() < timers::ASKED_WITHIN)
    }

    fn may_rest(&self) -> bool {
        self.store.is_bucket() && !self.lack.is_seen() && self.follows_log()
    }

    /// The longest time between two listings. Gateways doubt an embedder only after half the charter's staleness.
    fn longest_rest(&self) -> Duration {
        self.node.charter.serving.staleness() / 4
    }

    /// Whether the store answers, and the log has been read as lately as is usual.
    pub fn follows_log(&self) -> bool {
        let is_resting = self.rested.lock().is_some_and(|at| at.elapsed() < timers::FOLLOWED_WITHIN);
        let allowed = timers::FOLLOWED_WITHIN + if is_resting { self.longest_rest() } else { Duration::ZERO };
        self.log.unfollowed_for().is_some_and(|it| it < allowed)
    }
}
