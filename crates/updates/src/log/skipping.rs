//! Where the listings of the log begin, so that they walk few deleted names.
//!
//! Each commit deletes an intent, and later a batch. Garage keeps such names for a day, a bucket with versions for good, and
//! a listing walks them all. So in a bucket an embedder lists only from its *start*, which is a position.
//!
//! A start is never above what follows the batches that its embedder has read, nor above any intent or batch that it has
//! listed since. A writer numbers above all that is stored or intended, so nothing that is acknowledged can lie below a
//! start unseen. A look that lacks a batch which has been named lists everything, and so does each during a loss.
//!
//! Anything else that lands below the start, as from a restore, is found by a *sweep*: a full listing that no commit
//! waits for.

use anyhow::Result;

use super::UpdateLog;
use crate::shelf;

/// Where a sweep is slow, the next waits this many times as long, so that sweeps do not keep the store from the commits.
const REST_AFTER_A_SWEEP: u32 = 30;

impl UpdateLog {
    /// Moves the start up as far as is safe, and then down to anything that has landed below it.
    pub(super) async fn move_start(&self) -> Result<()> {
        let (start, horizon) = (self.reader.start(), self.reader.stock.lock().horizon);
        if horizon == 0 {
            return Ok(());
        }
        let horizon = horizon.min(self.index().held().position() + 1);
        let start = self.lowest_from(start).await?.min(horizon);
        self.reader.stock.lock().start = start;
        let began = self.clock.uptime();
        if began < self.reader.stock.lock().next_sweep {
            return Ok(());
        }
        let lowest = self.lowest_from(0).await;
        let mut stock = self.reader.stock.lock();
        stock.next_sweep = began + self.clock.uptime().saturating_sub(began) * REST_AFTER_A_SWEEP;
        stock.start = stock.start.min(lowest?);
        Ok(())
    }

    /// The lowest position of any intent or batch from `start` on. Intents are listed first, as one goes only after its
    /// batch lands.
    async fn lowest_from(&self, start: u64) -> Result<u64> {
        let store = &*self.reader.store;
        let intents = shelf::list_writers(store, start).await?.intents;
        let log = shelf::list_log(store, start).await?;
        self.clear_stray_intents(&intents).await;
        let positions = intents.iter().chain(log.names()).filter_map(|name| shelf::position_of(name));
        Ok(positions.min().unwrap_or(u64::MAX))
    }
}
