//! Keeping the index small: its dead rows and expired IDs go, and the rest is saved for the next reader.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::Result;
use charter::{BatchId, CustomerKey, Version};

use super::UpdateLog;
use crate::{
    Needs,
    batch::{Keep, RowHead},
    dead::dead_rows,
    pack::encode,
    shelf,
    surroundings::work,
    waits::{IDS_KEPT, Stopwatch, Waits},
};

const TIDY_EVERY: Duration = Duration::from_hours(24);
/// The index is also tidied once it has doubled, and grown by this many items.
const LEAST_GROWTH: usize = 1 << 18;
/// How many customers are gone through under one lock. Submissions wait meanwhile.
const CUSTOMERS_AT_ONCE: usize = 8192;

#[derive(Default)]
pub(super) struct Tidying {
    tidied: Option<Occasion>,
    thinned: Option<Occasion>,
    /// What the last tidying left of the index.
    size: usize,
    stopwatch: Stopwatch,
}

#[derive(Clone, Copy)]
struct Occasion {
    uptime: Duration,
    active: Version,
    expired_below: Version,
    erasures: usize,
}

impl Occasion {
    fn calls_for_thinning(self, last: Option<Self>) -> bool {
        last.is_none_or(|last| {
            (last.active, last.expired_below) != (self.active, self.expired_below)
                || last.uptime + TIDY_EVERY <= self.uptime
        })
    }
}

/// The dead rows that the index still lists, by batch and offset, each with what must stay of it.
pub(super) type Condemned = HashMap<(BatchId, u32), Keep>;

impl UpdateLog {
    /// Whether to call [`Self::tidy`] now. `may_thin` says whether [`Needs::added`] is known.
    pub async fn is_tidying_due(&self, active: Version, may_thin: bool) -> Result<bool> {
        if self.index().held().is_empty() || !self.index().is_whole() {
            return Ok(false);
        }
        let (tidying, now) = (self.tidying.lock().await, self.occasion(active).await?);
        let is_due = now.calls_for_thinning(if may_thin { tidying.thinned } else { tidying.tidied })
            || tidying.tidied.is_none_or(|last| last.erasures != now.erasures)
            || self.index().size() > 2 * tidying.size + LEAST_GROWTH;
        Ok(is_due && !self.reader.store.is_held().await?)
    }

    /// Bounds the index and saves it, and thins the rows whose time has come. It does nothing during a gap.
    pub async fn tidy(&self, mut needs: Needs) -> Result<()> {
        let mut tidying = self.tidying.lock().await;
        self.name(&needs.served);
        self.check().await?;
        if needs.tables.is_empty() || !self.index().is_whole() {
            return Ok(());
        }
        let (store, now) = (&*self.reader.store, self.occasion(needs.active).await?);
        needs.served = self.index().expand(&needs.served);
        let (may_thin, bytes) = (needs.added.is_some(), self.index_bytes());

        let mut waits = Waits::load(store).await?;
        waits.add_time(&tidying.stopwatch, now.uptime);
        let (forgotten, shared) = (waits.older_than(IDS_KEPT), Arc::new((needs, waits)));
        let (condemned, strangers) = self.omit_dead_rows(&shared).await;
        let (needs, mut waits) = Arc::into_inner(shared).expect("the work that shared it has ended");
        waits.note_position(self.index().held().position());
        if may_thin {
            waits.note_strangers(strangers, self.clock.random());
        }
        tidying.stopwatch = Stopwatch::start(&waits, self.clock.uptime());
        store.put(shelf::WAITS, work(self.index_bytes(), move || encode(&waits)).await).await?;

        self.compact_index(bytes, forgotten).await;
        let mut thinned = Ok(());
        if may_thin && now.calls_for_thinning(tidying.thinned) {
            thinned = self.thin(condemned, needs.newest, now.expired_below).await;
            tidying.thinned = thinned.is_ok().then_some(now);
        }
        let index = self.reader.index.clone();
        let saved = work(self.index_bytes(), move || {
            let saved = index.read().saved();
            encode(&saved)
        });
        store.put(shelf::INDEX, saved.await).await?;
        (tidying.tidied, tidying.size) = (Some(now), self.index().size());
        thinned
    }

    async fn occasion(&self, active: Version) -> Result<Occasion> {
        let mark = self.reader.store.get(shelf::EXPIRED).await?;
        let expired_below = mark.and_then(|json| cluster::wire::document(&json).ok()).unwrap_or_default();
        Ok(Occasion { uptime: self.clock.uptime(), active, expired_below, erasures: self.index().erasures() })
    }

    pub(crate) fn index_bytes(&self) -> usize {
        self.index().size() * size_of::<RowHead>()
    }

    /// Omits every dead row that it can from the index. Returns those that stay, and the customers whose rows are
    /// waiting.
    async fn omit_dead_rows(&self, shared: &Arc<(Needs, Waits)>) -> (Condemned, Vec<CustomerKey>) {
        let (mut condemned, mut strangers) = (Condemned::new(), Vec::new());
        let mut from = Some(0);
        while let Some(key_prefix) = from {
            // The lock keeps a second copy of a row from arriving after it is found dead, and before it is omitted.
            let editing = self.reader.editing.clone().lock_owned().await;
            let (index, shared) = (self.reader.index.clone(), shared.clone());
            let found = work(self.index_bytes(), move || {
                let (_editing, (needs, waits)) = (editing, &*shared);
                let found = {
                    let index = index.read();
                    let customers = index.customers_from(key_prefix).take(CUSTOMERS_AT_ONCE);
                    Vec::from_iter(customers.map(|it| (it, dead_rows(&index, needs, waits, &it))))
                };
                let mut index = index.write();
                found.iter().flat_map(|(_, dead)| &dead.omitted).for_each(|row| index.omit(row));
                index.omit_cells(found.iter().flat_map(|(_, dead)| &dead.hollowed));
                found
            });
            let found = found.await;
            // Customers with one prefix may lie on both sides of the cut, so that prefix is gone through again.
            from =
                found.get(CUSTOMERS_AT_ONCE - 1).map(|(last, _)| last.prefix()).filter(|&it| it > key_prefix);
            for (customer, dead) in found {
                strangers.extend(dead.is_waiting.then_some(customer));
                condemned.extend(dead.condemned.into_iter().map(|(row, keep)| ((row.batch, row.row), keep)));
            }
        }
        (condemned, strangers)
    }

    #[cfg(test)]
    pub(crate) fn forget_through(&self, position: u64) {
        self.reader.index.write().forget(position);
    }

    async fn compact_index(&self, bytes: usize, forgotten: u64) {
        let index = self.reader.index.clone();
        work(bytes, move || {
            let batches = index.read().batches();
            batches.into_iter().for_each(|batch| index.write().compact(batch));
            index.write().note_compacted();
            index.write().forget(forgotten);
        })
        .await;
    }
}
