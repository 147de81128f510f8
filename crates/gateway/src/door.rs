//! Which applications are let in. A refusal here costs no more than reading the request.

use std::{
    convert::Infallible,
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use cluster::config::Limits;
use futures::future::join_all;
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore},
    task::yield_now,
    time::sleep,
};

use super::answer::Refusal;

/// A rated gateway takes a burst of this much of its rate at once.
const BURST: Duration = Duration::from_millis(100);
const PROBE_EVERY: Duration = Duration::from_millis(5);
/// A probe that waited behind fewer calls than this was held up by something that refusals cannot cure.
const QUEUE_CALLS: u64 = 64;
/// A burst or a hiccup clears by itself within this many probes.
const STANDING_PROBES: u32 = 3;

/// A call with more applications would hold up the other clients of its thread.
pub const SMALL_CALL_ROWS: usize = 64;
/// How many deadlines a larger call waits for its turn.
const TURN_PATIENCE: u32 = 30;

pub struct Door {
    /// Large calls are scored one at a time.
    turn: Arc<Semaphore>,
    turn_patience: Duration,
    room: Arc<Semaphore>,
    rating: Option<Mutex<Rating>>,
    calls: AtomicU64,
    admitted_percent: AtomicU64,
    /// How long a request may wait to be read.
    tolerated_wait: Duration,
}

impl Door {
    pub fn new(limits: &Limits) -> Self {
        Self {
            turn: Arc::new(Semaphore::new(1)),
            turn_patience: Duration::from_millis(limits.deadline_ms) * TURN_PATIENCE,
            room: Arc::new(Semaphore::new(limits.max_in_flight)),
            rating: limits.max_per_second.map(|rate| Mutex::new(Rating::new(rate.get(), Instant::now()))),
            calls: AtomicU64::new(0),
            admitted_percent: AtomicU64::new(100),
            tolerated_wait: Duration::from_millis(limits.deadline_ms) * 6 / 10,
        }
    }

    /// The permit is the applications' room among those in flight.
    pub fn admit(&self, applications: u32) -> Result<OwnedSemaphorePermit, Refusal> {
        // 61 spreads the refusals evenly over each hundred calls.
        let lucky = self.calls.fetch_add(1, Relaxed) % 100 * 61 % 100 < self.admitted_percent.load(Relaxed);
        let within = |rating: &Mutex<Rating>| {
            rating.lock().unwrap_or_else(PoisonError::into_inner).take(applications, Instant::now())
        };
        if !(lucky && self.rating.as_ref().is_none_or(within)) {
            return Err(Refusal::Overload);
        }
        self.room.clone().try_acquire_many_owned(applications).map_err(|_| Refusal::Overload)
    }

    pub async fn wait_for_turn(&self) -> Result<OwnedSemaphorePermit, Refusal> {
        let turn = tokio::time::timeout(self.turn_patience, self.turn.clone().acquire_owned()).await;
        turn.ok().and_then(Result::ok).ok_or(Refusal::Overload)
    }

    /// When processors are the bottleneck, requests queue unread, where no count of ours sees them.
    /// So an empty task is sent to the back of that queue again and again, and timed.
    pub async fn watch(&self, clients: &[Handle]) -> Infallible {
        let mut shedding = Shedding::default();
        loop {
            sleep(PROBE_EVERY).await;
            let (sent, calls) = (Instant::now(), self.calls.load(Relaxed));
            join_all(clients.iter().map(|thread| thread.spawn(yield_now()))).await;
            let late =
                sent.elapsed() > self.tolerated_wait && self.calls.load(Relaxed) - calls >= QUEUE_CALLS;
            self.admitted_percent.store(shedding.admitted_percent(late), Relaxed);
        }
    }
}

/// A leaky bucket.
struct Rating {
    per_second: u32,
    /// When the applications taken so far will have been paid for.
    paid_at: Instant,
}

impl Rating {
    fn new(per_second: u32, now: Instant) -> Self {
        Self { per_second, paid_at: now }
    }

    fn take(&mut self, applications: u32, now: Instant) -> bool {
        let within = self.paid_at <= now + BURST;
        if within {
            self.paid_at = self.paid_at.max(now) + Duration::from_secs(applications.into()) / self.per_second;
        }
        within
    }
}

/// Admits a fifth less with each probe of a standing queue, and a little more with each other one.
#[derive(Default)]
struct Shedding {
    late_probes: u32,
    refused_percent: u64,
}

impl Shedding {
    fn admitted_percent(&mut self, late: bool) -> u64 {
        self.late_probes = if late { self.late_probes.saturating_add(1) } else { 0 };
        if !late {
            self.refused_percent = self.refused_percent.saturating_sub(3);
        } else if self.late_probes >= STANDING_PROBES || self.refused_percent > 0 {
            self.refused_percent += (100 - self.refused_percent) / 5;
        }
        100 - self.refused_percent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn three_times_the_rating_gets_the_rating_and_leaves_no_debt() {
        let start = Instant::now();
        let mut rating = Rating::new(1000, start);
        let mut offer = |per_second: u32, second: u64| {
            let at = |nth| start + Duration::from_secs(second) + Duration::from_secs(nth) / per_second;
            (0..per_second.into()).filter(|&nth| rating.take(1, at(nth))).count()
        };
        assert_eq!([offer(900, 0), offer(3000, 1), offer(3000, 2), offer(900, 3)], [900, 1100, 1000, 900]);
    }

    #[test]
    fn only_a_standing_queue_is_shed_and_never_wholly() {
        let mut shedding = Shedding::default();
        let mut after = |late, probes| (0..probes).map(|_| shedding.admitted_percent(late)).last().unwrap();
        assert_eq!([after(true, 2), after(false, 1), after(true, 2), after(true, 1)], [100, 100, 100, 80]);
        assert_eq!([after(true, 1000), after(false, 32)], [4, 100]);
    }
}
