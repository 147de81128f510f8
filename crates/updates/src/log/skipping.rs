//! Where a commit's listings begin, so that they walk few deleted names.
//!
//! Each commit deletes a claim, and later a batch. Garage keeps such names for a day, a bucket with versions for good, and
//! a listing walks them all. So in a bucket an embedder lists only from its *start*, which is a position.
//!
//! A listing's [horizon](shelf::Listing::horizon) never goes back. A start is never above a horizon that its embedder has seen, nor
//! above any claim or batch that it has listed since. Nothing that is acknowledged can therefore lie below it unseen:
//!
//! - A commit lists the log after it has put its claim. If it is below that horizon, it is numbered again. If not, whoever
//!   sees a higher horizon will then find its claim or its batch.
//! - A batch of notes or erasures has no claim, so its writer lists the log after its put. If it is below that horizon,
//!   another batch follows, which names it.
//! - A look that lacks a batch which has been named lists everything, and so does each during a loss.
//!
//! What else lands below the start, as from a restore, is found by a *sweep* of everything, which no commit waits for.

use anyhow::{Result, bail};

use super::{UpdateLog, Writer};
use crate::{
    numbering::Draft,
    shelf::{self, ATTEMPTS, CLAIMED_IDS, KEEPS_CHANGING},
};

/// Where a sweep is slow, the next waits this many times as long, so that sweeps do not keep the store from the commits.
const REST_AFTER_A_SWEEP: u32 = 30;

impl UpdateLog {
    /// Moves the start up as far as is safe, and then down to anything that has landed below it.
    pub(super) async fn move_start(&self) -> Result<()> {
        let (start, horizon) = (self.reader.start(), self.reader.stock.lock().horizon);
        if horizon == 0 {
            return Ok(());
        }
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

    /// The claims come first, since one goes only once its batch is stored.
    async fn lowest_from(&self, start: u64) -> Result<u64> {
        let store = &*self.reader.store;
        let claims = store.list_from(CLAIMED_IDS, start).await?;
        let log = shelf::list_log(store, start).await?;
        Ok(claims
            .iter()
            .chain(log.names())
            .filter_map(|name| shelf::position_of(name))
            .min()
            .unwrap_or(u64::MAX))
    }

    /// For a batch that has just been put at `position`, and that no claim has stood for.
    pub(super) async fn name_if_passed(&self, writer: &mut Writer, mut position: u64) -> Result<()> {
        let store = &*self.reader.store;
        if !store.lists_in_order() {
            return Ok(());
        }
        for _ in 0..ATTEMPTS {
            let horizon = shelf::list_log(store, position).await?.horizon();
            if position >= horizon {
                return Ok(());
            }
            self.number_above(horizon);
            let batch = Draft::new(&self.index(), self.start_of_notes(writer)).finish();
            position = batch.head.position;
            self.put(writer, batch).await?;
        }
        bail!(KEEPS_CHANGING)
    }
}
