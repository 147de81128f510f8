//! How long the log's entries have waited, by no wall clock.
//!
//! Sweeps keep a running total of the time that has passed between them, by a clock that is never set. Time counts
//! only between two sweeps by the same process, so the total may fall behind, which only keeps things for longer.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use charter::{CustomerKey, Digest};
use cluster::store::Store;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{
    segment::{decode, encode},
    shelf::{AGES, Walk},
};

/// For this long, an entry that has lost its rows stays to show that its submission was applied.
const SUBMISSIONS_KEPT: Duration = Duration::from_hours(24);
/// How long a row waits for the bank to add its customer, or to take them back.
const STRANGERS_KEPT: Duration = Duration::from_hours(30 * 24);
/// How often the head is noted, at most.
const NOTE_EVERY: Duration = Duration::from_hours(1);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Ages {
    total: Duration,
    /// Where the log ended at some earlier totals, oldest first.
    heads: Vec<(Duration, u64)>,
    /// The keys of the customers who have a row and are on no kept roster, by the total when that was first found.
    strangers: BTreeMap<Duration, Bytes>,
}

/// What this process last stored, and when.
#[derive(Default)]
pub struct Stopwatch(Option<(Digest, Instant)>);

/// The rows that have waited long enough for their customers.
pub struct Overdue {
    through: u64,
    /// For how long each stranger has been one.
    strangers: HashMap<CustomerKey, Duration>,
}

impl Overdue {
    pub fn has(&self, customer: &CustomerKey, position: u64) -> bool {
        position <= self.through && self.strangers.get(customer).is_some_and(|&age| age >= STRANGERS_KEPT)
    }
}

impl Ages {
    /// If the object is lost or damaged, every wait begins again.
    pub async fn load(store: &Store) -> Result<Self> {
        Ok(store.get(AGES).await?.and_then(|object| decode(&object).ok()).unwrap_or_default())
    }

    /// The submissions up to this position need not be remembered.
    pub fn forgotten_through(&self) -> u64 {
        self.older_than(SUBMISSIONS_KEPT)
    }

    /// No row after this position is [`Overdue`].
    pub fn overdue_through(&self) -> u64 {
        self.older_than(STRANGERS_KEPT)
    }

    /// The entries up to this position have surely been in the log for so long.
    pub fn older_than(&self, age: Duration) -> u64 {
        self.heads.iter().rfind(|&&(noted, _)| noted + age <= self.total).map_or(0, |&(_, head)| head)
    }
}

impl Stopwatch {
    /// Adds the time since this process's last call, and notes who is a stranger now. It comes before each sweep.
    pub async fn lap(
        &mut self,
        store: &Store,
        is_stranger: impl Fn(&CustomerKey) -> bool,
    ) -> Result<Overdue> {
        let (mut walk, mut since) = (Walk::after(store, 0), HashMap::new());
        let mut ages = Ages::load(store).await?;
        // If another embedder has swept meanwhile, some of that time came before its notes, or is counted already.
        if let Some((_, when)) = self.0.filter(|&(stored, _)| stored == Digest::of(&encode(&ages))) {
            ages.total += when.elapsed();
        }
        while let Some((_, index)) = walk.next().await? {
            let keys = index.entries.iter().filter(|entry| !entry.erases).flat_map(|entry| entry.keys());
            since.extend(keys.filter(&is_stranger).map(|key| (key, ages.total)));
        }
        for (&noted, keys) in &ages.strangers {
            for &key in keys.as_chunks().0 {
                since.entry(CustomerKey(key)).and_modify(|since| *since = noted);
            }
        }
        let mut strangers = BTreeMap::<_, Vec<u8>>::new();
        since.iter().for_each(|(key, &since)| strangers.entry(since).or_default().extend(key.0));
        ages.strangers = strangers.into_iter().map(|(since, keys)| (since, keys.into())).collect();

        // A log that has lost its end may give those positions to new entries.
        ages.heads.retain(|&(_, head)| head <= walk.position);
        if ages
            .heads
            .last()
            .is_none_or(|&(noted, head)| head < walk.position && noted + NOTE_EVERY <= ages.total)
        {
            ages.heads.push((ages.total, walk.position));
        }
        let through = ages.overdue_through();
        ages.heads.retain(|&(_, head)| head >= through);

        let object = encode(&ages);
        store.put(AGES, object.clone()).await?;
        self.0 = Some((Digest::of(&object), Instant::now()));
        let strangers =
            since.into_iter().map(|(key, since)| (key, ages.total.saturating_sub(since))).collect();
        Ok(Overdue { through, strangers })
    }
}
