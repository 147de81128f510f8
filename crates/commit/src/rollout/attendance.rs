//! When an update counts as served.
//!
//! There is one rule: a head of updates is served once every gateway with a lease has recorded that it will not answer
//! without it. Each gateway registers its [`Floor`](crate::Floor). The leader reads a head, *then* lists the
//! registrations, and declares the head served if all have reached it and
//! [none can be missing](super::Rollout::lists_every_lease). No silence and no ping has any part in that.
//!
//! So the leader does not wait for a gateway whose lease has run out. Its [`Attendance`] tells that gateway to read
//! the head, and to raise its floor to it, before it answers again.

use std::time::Duration;

use super::Reading;
use crate::Moment;

/// Whether the leader may have declared a head served without this gateway.
#[derive(Clone, Copy, Debug, Default)]
pub struct Attendance {
    /// The gateway's floor is at or above every head that is declared served before this moment.
    counted_until: Option<Moment>,
}

impl Attendance {
    /// Whether the ledger's head must be read, after a read of the record that began at this moment.
    pub fn needs_head(&self, began: Moment) -> bool {
        self.counted_until <= Some(began)
    }

    /// Whether that head came from a ledger that may have forgotten later ones, which only the bank's store then has.
    pub fn needs_store(&self, unbroken_since: Moment) -> bool {
        self.counted_until < Some(unbroken_since)
    }

    /// Notes a read of the record, once the floor has been raised as far as needed. If that took the store, pass when
    /// it was `asked`. A gateway that yields in a switch is still listed, so the `term` runs on.
    pub fn on_read(&mut self, read: Reading, asked: Option<Moment>, term: Duration) {
        self.counted_until = Some(read.began).max(asked).max(read.renewed_at.map(|at| at + term));
    }
}
