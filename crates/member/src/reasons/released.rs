//! The member's record of every release of reason codes, by hand or by a trainer. Each is noted before it leaves.

use std::time::Duration;

use charter::Digest;
use cluster::store::{Store, StoreError};
use serde::{Deserialize, Serialize};

use super::Release;
use crate::notes::{Notes, unix_time};

/// [`Notes`], numbered by the Unix time in seconds. Each is a list of [`Released`].
pub const RELEASES: &str = "sealed/releases";
pub const DAY_SECONDS: u64 = Duration::from_hours(24).as_secs();

#[derive(Clone, Serialize, Deserialize)]
pub struct Released {
    pub release: Release,
    /// A digest of all that the answer depended on. A release by hand has none, and counts against no limit.
    pub question: Option<Digest>,
    /// The daily limit that was in force, or 0 if that is not known.
    #[serde(default)]
    pub limit: usize,
}

pub async fn note_by_hand(store: &Store, releases: &[Release]) -> Result<(), StoreError> {
    let released = releases.iter().map(|it| Released { release: it.clone(), question: None, limit: 0 });
    Notes::in_store(store, RELEASES).keep(unix_time().as_secs(), &Vec::from_iter(released)).await
}
