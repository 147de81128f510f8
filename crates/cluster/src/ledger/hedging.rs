//! When a read that is still unanswered is put to the next server too.
//!
//! That helps only if one server is slower than the others. If they are all slow, each further call makes them slower
//! still, and the overload keeps itself up. So a read is overdue only by the measure of the reads before it.

use std::time::Duration;

/// No read is overdue sooner. While versions switch, applications wait for reads.
pub const HEDGE_AFTER: Duration = Duration::from_millis(20);
/// One read in so many tries a second server that soon in any case, in case only the first is slow.
const READS_PER_PROBE: u32 = 8;

#[derive(Default)]
pub struct Hedging {
    /// How long the server took that last answered a read.
    latency: Duration,
    reads: u32,
}

impl Hedging {
    /// Counts a read, and returns how long it waits for its first server alone.
    pub fn begin(&mut self) -> Duration {
        self.reads = (self.reads + 1) % READS_PER_PROBE;
        if self.reads == 0 { HEDGE_AFTER } else { self.overdue_after() }
    }

    pub fn overdue_after(&self) -> Duration {
        HEDGE_AFTER.max(2 * self.latency)
    }

    pub fn on_answer(&mut self, latency: Duration) {
        self.latency = latency;
    }
}
