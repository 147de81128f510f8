//! How long the log's positions and strangers have waited, by no wall clock.
//!
//! Each has an age in the store. An embedder remembers the ages that it read and when, by a clock that is never set,
//! and adds the time that has passed since. So an age may fall behind, which only keeps things for longer, and several
//! embedders never count the same time twice.

use std::{
    collections::{BTreeMap, HashSet},
    time::Duration,
};

use anyhow::Result;
use charter::CustomerKey;
use serde::{Deserialize, Serialize};

use crate::{Objects, pack::decode, shelf::WAITS, surroundings::work};

/// For this long, a submission's ID shows that it was applied.
pub const IDS_KEPT: Duration = Duration::from_hours(24);
/// How long a row waits for the bank to add its customer, or to take them back.
pub const STRANGERS_KEPT: Duration = Duration::from_hours(30 * 24);
/// How often a position is noted, at most.
const NOTE_EVERY: Duration = Duration::from_hours(1);

#[derive(Default, Serialize, Deserialize)]
pub struct Waits {
    /// For how long the log has been known to reach each of some positions.
    positions: BTreeMap<u64, Duration>,
    /// For how long each group of strangers has been known as such, by a random number.
    groups: BTreeMap<u64, Duration>,
    /// The group of each customer whose row cannot be served.
    strangers: BTreeMap<CustomerKey, u64>,
}

/// The ages as this process last knew them.
#[derive(Default)]
pub struct Stopwatch {
    positions: BTreeMap<u64, Duration>,
    groups: BTreeMap<u64, Duration>,
    uptime: Duration,
}

impl Stopwatch {
    pub fn start(waits: &Waits, uptime: Duration) -> Self {
        Self { positions: waits.positions.clone(), groups: waits.groups.clone(), uptime }
    }
}

impl Waits {
    /// If the object is lost or damaged, every wait begins again.
    pub async fn load(store: &dyn Objects) -> Result<Self> {
        let bytes = store.get(WAITS).await?.unwrap_or_default();
        Ok(work(bytes.len(), move || decode(&bytes).unwrap_or_default()).await)
    }

    /// The submissions up to this position have surely been in the log for so long.
    pub fn older_than(&self, age: Duration) -> u64 {
        self.positions.iter().rfind(|(_, waited)| **waited >= age).map_or(0, |(&position, _)| position)
    }

    pub fn has_waited_in_vain(&self, customer: &CustomerKey) -> bool {
        let age = self.strangers.get(customer).and_then(|group| self.groups.get(group));
        age.is_some_and(|&age| age >= STRANGERS_KEPT)
    }

    pub fn add_time(&mut self, stopwatch: &Stopwatch, uptime: Duration) {
        let passed = uptime.saturating_sub(stopwatch.uptime);
        for (ages, known) in
            [(&mut self.positions, &stopwatch.positions), (&mut self.groups, &stopwatch.groups)]
        {
            for (name, age) in ages {
                *age = known.get(name).map_or(*age, |&known| (known + passed).max(*age));
            }
        }
    }

    pub fn note_position(&mut self, position: u64) {
        if self.positions.last_key_value().is_none_or(|(&last, &age)| last < position && age >= NOTE_EVERY) {
            self.positions.insert(position, Duration::ZERO);
        }
        self.positions = self.positions.split_off(&self.older_than(STRANGERS_KEPT));
    }

    /// Everyone else's wait ends. Those who are new form a group of this name.
    pub fn note_strangers(&mut self, strangers: Vec<CustomerKey>, group: u64) {
        let group_of = |customer| (customer, self.strangers.get(&customer).copied().unwrap_or(group));
        self.strangers = strangers.into_iter().map(group_of).collect();
        let groups = HashSet::<_>::from_iter(self.strangers.values().copied());
        self.groups =
            groups.into_iter().map(|it| (it, self.groups.get(&it).copied().unwrap_or_default())).collect();
    }
}
