//! What a process has lately seen of one of a bucket's servers.

use std::{cmp::Reverse, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// How long a server is left alone after its first strike. Each further one doubles that, up to the longest.
const FIRST_REST: Duration = Duration::from_millis(500);
const LONGEST_REST: Duration = Duration::from_secs(16);
/// A busy server is outrun now and then, so one strike proves little.
const STRIKES_OF_A_SILENT_SERVER: u32 = 2;

/// A server gets a *strike* when it fails a call, or is given up on as too slow. A prompt answer clears them all.
#[derive(Default)]
pub struct Standing {
    record: Mutex<Record>,
    /// Held by the write that is finding out whether the server answers.
    pub looking: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Record {
    strikes: u32,
    last_strike: Option<Instant>,
    last_answer: Option<Instant>,
    rests_until: Option<Instant>,
}

impl Standing {
    pub fn answered(&self, is_prompt: bool) {
        let mut record = self.record.lock();
        record.last_answer = Some(Instant::now());
        if is_prompt {
            (record.strikes, record.rests_until) = (0, None);
        }
    }

    /// Counts an attempt that `began` then against the server. Attempts that fail together count as one.
    pub fn strike(&self, began: Instant) {
        let mut record = self.record.lock();
        if record.strikes == 0 || record.last_strike <= Some(began) {
            (record.strikes, record.last_strike) = (record.strikes.saturating_add(1), Some(Instant::now()));
            record.rest();
        }
    }

    /// Whether a call should begin here. A silent server gets one call after each rest, from a caller that `may_try`.
    pub fn takes_a_call(&self, may_try: bool) -> bool {
        let mut record = self.record.lock();
        let is_trial = may_try && record.is_silent() && !record.is_resting();
        if is_trial {
            record.rest();
        }
        is_trial || !(record.is_silent() || record.is_resting())
    }

    pub fn is_passed_over(&self) -> bool {
        !self.takes_a_call(false)
    }

    pub fn is_silent_since(&self, since: Instant) -> bool {
        let record = self.record.lock();
        record.is_silent() && record.last_strike >= Some(since)
    }

    pub fn last_answer(&self) -> Option<Instant> {
        self.record.lock().last_answer
    }

    /// Orders servers, with the likeliest to answer first. Those of a lost site are often neighbours in the list.
    pub fn doubt(&self) -> impl Ord + use<> {
        let record = self.record.lock();
        (record.strikes, Reverse(record.last_answer))
    }
}

impl Record {
    fn is_silent(&self) -> bool {
        self.strikes >= STRIKES_OF_A_SILENT_SERVER
    }

    fn is_resting(&self) -> bool {
        self.rests_until > Some(Instant::now())
    }

    fn rest(&mut self) {
        let rest = FIRST_REST.saturating_mul(2u32.saturating_pow(self.strikes.saturating_sub(1)));
        self.rests_until = Some(Instant::now() + rest.min(LONGEST_REST));
    }
}
