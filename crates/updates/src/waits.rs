//! How long the log's positions and strangers have waited, by no wall clock.
//!
//! Each has an age in the store. An embedder remembers the ages that it read and when, by a clock that is never set,
//! and adds the time that has passed since. So an age may fall behind, which only keeps things for longer, and several
//! embedders never count the same time twice.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::{Objects, pack::decode, shelf::WAITS};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Waits {
    /// For how long the log has been known to reach each of some positions.
    positions: BTreeMap<u64, Duration>,
}

impl Waits {
    /// If the object is lost or damaged, every wait begins again.
    pub async fn load(store: &dyn Objects) -> Result<Self> {
        Ok(store.get(WAITS).await?.and_then(|object| decode(&object).ok()).unwrap_or_default())
    }

    /// The submissions up to this position have surely been in the log for so long.
    pub fn older_than(&self, age: Duration) -> u64 {
        self.positions.iter().rfind(|(_, waited)| **waited >= age).map_or(0, |(&position, _)| position)
    }
}
