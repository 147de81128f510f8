//! When a call to a bucket counts as slow, and how many such calls may be repeated.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const MOST_REPEATS: f64 = 10.0;
const REPEATS_PER_ANSWER: f64 = 0.1;
/// Without these, a process whose every call is at a silent server could never leave it.
const REPEATS_PER_SECOND: f64 = 0.5;

const FIRST_DELAY: Duration = Duration::from_millis(150);
const LEAST_DELAY: Duration = Duration::from_millis(100);
const LONGEST_DELAY: Duration = Duration::from_secs(10);
/// The factors by which the delay changes after a slow call and a prompt one. They balance where one call in 15 is
/// slow, which the budget can pay for.
const AFTER_A_SLOW_CALL: f64 = 1.15;
const AFTER_A_PROMPT_CALL: f64 = 0.99;

/// How many calls a process may make beyond those that its callers ask for, and when that was last counted. Prompt
/// answers fill it, so a store that has stalled gets next to none.
pub struct Budget(Mutex<(f64, Instant)>);

impl Default for Budget {
    fn default() -> Self {
        Self((MOST_REPEATS, Instant::now()).into())
    }
}

impl Budget {
    pub fn earn(&self) {
        self.change(|left| *left += REPEATS_PER_ANSWER);
    }

    /// Takes one call, if there is one.
    pub fn spend(&self) -> bool {
        self.change(|left| (*left >= 1.0).then(|| *left -= 1.0).is_some())
    }

    pub fn is_ample(&self) -> bool {
        self.change(|left| *left >= MOST_REPEATS / 2.0)
    }

    fn change<T>(&self, change: impl FnOnce(&mut f64) -> T) -> T {
        let (left, counted) = &mut *self.0.lock();
        let passed = std::mem::replace(counted, Instant::now()).elapsed();
        *left = MOST_REPEATS.min(*left + REPEATS_PER_SECOND * passed.as_secs_f64());
        change(left)
    }
}

/// How long a step of one kind of call may take before it counts as slow.
pub struct Delay(Mutex<Duration>);

impl Default for Delay {
    fn default() -> Self {
        Self(FIRST_DELAY.into())
    }
}

impl Delay {
    pub fn get(&self) -> Duration {
        *self.0.lock()
    }

    /// Takes in a call that was `allowed` this delay. Many calls that waited through one stall count as one.
    pub fn learn(&self, allowed: Duration, was_slow: bool) {
        let mut delay = self.0.lock();
        *delay = match was_slow {
            true => allowed.mul_f64(AFTER_A_SLOW_CALL).clamp(*delay, LONGEST_DELAY),
            false => delay.mul_f64(AFTER_A_PROMPT_CALL).max(LEAST_DELAY),
        };
    }
}
