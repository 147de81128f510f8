//! Which requests are answered when there are more than the gateway can answer.
//!
//! When a gateway runs out of processor time, requests wait unread in their sockets, and no count of ours
//! sees them. Each thread that serves clients does see how long its own queue of ready sockets takes to
//! come round. We call one such round a *lap*, and time it by sending an empty task to the back of the queue.
//! A request that is read 30 ms into a lap has waited at least 30 ms since it reached its socket.
//!
//! The rule is that of CoDel, as Ben Maurer adapts it to servers in "Fail at Scale" (ACM Queue, 2015).
//! While some recent lap was short, the queue is only a burst, and a request may wait for its whole
//! deadline. Once every lap has been long for as long as a deadline, the queue is *standing*, and a
//! request may wait for only a fifth of that. So the old are dropped, and the new are answered on time.
//!
//! Refusing at once would cure nothing. A refusal costs nearly as much as an answer, and the client would
//! send its next request straight away. So a refusal is held back for a while, which takes that connection,
//! or that stream of HTTP/2, out of the queue at no cost. New connections cannot make up the difference,
//! since [`cluster::net::PublicListener`] accepts only a few of them in each lap.

use std::{cell::RefCell, time::Duration};

use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep},
};

use crate::answer::Refusal;

/// A call is scored this many applications at a time, and goes to the back of the queue in between.
pub const APPLICATIONS_PER_TURN: usize = 64;

/// Each lap admits this many requests, however long it takes. A lap with fewer was held up by something
/// that refusals cannot cure, such as a pause or a busy neighbour.
const ALWAYS_ADMITTED: u32 = 64;
/// In a standing queue, a request may wait for the deadline divided by this.
const STANDING_PART: u32 = 5;
/// A refusal is held back for this many deadlines.
static HELD_DEADLINES: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| cluster::net::knob("WAIT", 5) as u32);

thread_local! {
    static QUEUE: RefCell<Queue> = RefCell::default();
}

pub struct Admission {
    deadline: Duration,
    large_calls: Semaphore,
}

impl Admission {
    pub fn new(deadline: Duration, threads: usize) -> Self {
        Self { deadline, large_calls: Semaphore::new(threads) }
    }

    /// Call this on a thread that serves clients, as soon as a call has been read. Large calls are scored
    /// a few at a time, so that they cannot fill a lap, and each holds the result until it has been scored.
    pub async fn admit(&self, applications: usize) -> Result<Option<SemaphorePermit<'_>>, Refusal> {
        let (now, deadline) = (Instant::now(), self.deadline);
        let admitted = QUEUE.with_borrow_mut(|queue| {
            if queue.lap.is_none() {
                tokio::spawn(async move {
                    QUEUE.with_borrow_mut(|queue| queue.end_lap(Instant::now(), deadline))
                });
            }
            queue.admits(now, deadline)
        });
        if !admitted {
            sleep(*HELD_DEADLINES * deadline).await;
            return Err(Refusal::Overload);
        }
        Ok(if applications > APPLICATIONS_PER_TURN { self.large_calls.acquire().await.ok() } else { None })
    }
}

/// What one thread knows of its queue.
#[derive(Default)]
struct Queue {
    lap: Option<Lap>,
    /// When the first and the last of an unbroken run of long laps ended.
    long_laps: Option<(Instant, Instant)>,
}

struct Lap {
    began: Instant,
    requests: u32,
    /// How long a request may have waited.
    patience: Duration,
}

impl Queue {
    fn admits(&mut self, now: Instant, deadline: Duration) -> bool {
        // A thread that has had nothing to do for a while has no queue.
        self.long_laps.take_if(|&mut (_, last)| self.lap.is_none() && now - last > deadline);
        let standing = self.long_laps.is_some_and(|(first, last)| last - first >= deadline);
        let patience = if standing { deadline / STANDING_PART } else { deadline };
        let lap = self.lap.get_or_insert(Lap { began: now, requests: 0, patience });
        lap.requests = lap.requests.saturating_add(1);
        lap.requests <= ALWAYS_ADMITTED || now - lap.began <= lap.patience
    }

    fn end_lap(&mut self, now: Instant, deadline: Duration) {
        let is_long = |lap: Lap| lap.requests > ALWAYS_ADMITTED && now - lap.began > deadline / STANDING_PART;
        let first = self.long_laps.map_or(now, |(first, _)| first);
        self.long_laps = self.lap.take().is_some_and(is_long).then_some((first, now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEADLINE: Duration = Duration::from_millis(100);

    struct Thread {
        queue: Queue,
        now: Instant,
    }

    impl Thread {
        fn new() -> Self {
            Self { queue: Queue::default(), now: Instant::now() }
        }

        /// Reads this many requests at even intervals, and returns how many were admitted.
        fn lap(&mut self, requests: u32, milliseconds: u64) -> u32 {
            let mut admitted = 0;
            for _ in 0..requests {
                admitted += u32::from(self.queue.admits(self.now, DEADLINE));
                self.now += Duration::from_millis(milliseconds) / requests;
            }
            self.queue.end_lap(self.now, DEADLINE);
            admitted
        }
    }

    #[test]
    fn a_burst_loses_only_the_requests_that_are_late_already() {
        let mut thread = Thread::new();
        assert_eq!([thread.lap(900, 90), thread.lap(600, 60), thread.lap(100, 10)], [900, 600, 100]);
        assert_eq!([thread.lap(2000, 200), thread.lap(900, 90)], [1001, 900]);
    }

    #[test]
    fn a_standing_queue_is_cut_short_until_one_short_lap_or_a_rest_ends_it() {
        let mut thread = Thread::new();
        let overload = |thread: &mut Thread| [(); 5].map(|()| thread.lap(500, 50));
        assert_eq!(overload(&mut thread), [500, 500, 500, 201, 201]);
        assert_eq!(thread.lap(150, 15), 150);
        assert_eq!(overload(&mut thread), [500, 500, 500, 201, 201]);
        thread.now += 2 * DEADLINE;
        assert_eq!(thread.lap(500, 50), 500);
    }

    #[test]
    fn a_thread_that_is_slow_for_other_reasons_refuses_nothing() {
        let mut thread = Thread::new();
        assert!((0..20).all(|_| thread.lap(ALWAYS_ADMITTED, 3000) == ALWAYS_ADMITTED));
    }
}
