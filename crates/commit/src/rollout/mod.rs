//! Changing the served version so that no client ever sees it go backwards.
//!
//! A gateway serves under a [`Lease`], which it renews by writing its [`Registration`] to the ledger
//! and then reading the record. The coordinator's [`Rollout`] announces a version, waits until the
//! gateways have loaded it, and marks the record as switching. A gateway that reads that yields
//! its lease, and counts the [`votes`] before each answer. When every gateway has yielded, let its lease run out or met its
//! [`dismissal`], the switch is decided, the votes are closed, and the version is activated. If one falls silent meanwhile,
//! the switch is postponed, so that the others have their leases back. If the leader dies after its decision, and no other
//! takes over, a gateway finishes the switch.
//!
//! A ledger that is restored from a backup forgets writes, and may show no sign of it. So neither side
//! takes the ledger's word for what happened before its own connection to it was made. The coordinator
//! waits out any lease that could have been granted before then. A gateway that held no lease then asks
//! the bank's store, which learns of each version before any client does.
//!
//! The same registrations decide when an update is served, as [`Attendance`] describes.

mod attendance;
mod coordinator;
pub mod dismissal;
mod lease;
pub mod suspicion;
pub mod votes;

use std::time::Duration;

use charter::{LONGEST_LEASE, Version};
use serde::{Deserialize, Serialize};

use crate::Moment;

pub use attendance::Attendance;
pub use coordinator::{Decision, Delay, Rollout, Sighting, with_slack};
pub use lease::{Disbelief, Lease, Reading, StoredCopy};

pub const RENEWAL: Duration = Duration::from_millis(250);

/// What one gateway process says about itself in the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Registration {
    /// How long each of its leases lasts. The coordinator waits this long for it, whatever its own charter
    /// says, so that an amendment cannot cut a lease short.
    pub lease: Duration,
    /// The newest version that it could give full answers from.
    pub ready: Option<Version>,
    /// The sequence number of the last switching record that it read. Only a later record can give it a lease again.
    pub yielded_at: Option<u64>,
    /// When it was sent, by the gateway's own clock. This only makes each renewal's bytes differ. A restored ledger
    /// gives revisions out again, so the deletion of an expired entry could otherwise remove a renewed one.
    #[serde(default)]
    pub sent: Duration,
}

impl Registration {
    #[must_use]
    pub fn sent_at(self, now: Moment) -> Self {
        Self { sent: now.0, ..self }
    }
}

impl Default for Registration {
    /// What must be assumed of a gateway whose entry cannot be read.
    fn default() -> Self {
        Self { lease: LONGEST_LEASE, ready: None, yielded_at: None, sent: Duration::ZERO }
    }
}
