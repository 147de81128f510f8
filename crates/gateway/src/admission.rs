//! Which requests are answered first when there are more than the gateway can answer.
//!
//! Refusing the excess at once would cure nothing. A refusal costs nearly as much as an answer, and the
//! client would send its next request straight away. A request that is left waiting costs nothing, and
//! it keeps its connection, or its stream of HTTP/2, from bringing another.
//!
//! So each thread that serves clients works on only so many applications at a time, and the others wait
//! in a queue. While the queue is short they take their turns in order. Once the oldest has waited for half
//! of the deadline, the newest goes first, since it can still be on time. Ben Maurer calls this *adaptive
//! LIFO* in "Fail at Scale" (ACM Queue, 2015). The older requests are answered as soon as there is room, so
//! a burst or a pause loses none of them. Only a request that has waited for ten deadlines is refused.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use thread_local::ThreadLocal;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use crate::answer::Refusal;

/// A call is scored this many applications at a time, and lets other calls go in between.
pub const APPLICATIONS_PER_TURN: usize = 64;

/// A thread works on this many applications at a time for each millisecond of the deadline. It need not suit
/// the machine: any thread that answers 10,000 a second gets through them within the deadline, and they are
/// enough to keep a fast thread busy while most of them wait for the disk.
const PLACES_PER_MS: usize = 10;
/// An application in a large call costs a fraction of a single one, so there are more places for them.
const LARGE_CALL_PLACES_PER_MS: usize = 40;
/// A call is refused once it has waited for this many deadlines.
const MAX_WAIT_DEADLINES: u32 = 10;

pub struct Admission {
    deadline: Duration,
    small_calls: ThreadLocal<Arc<Queue>>,
    /// Calls of more than [`APPLICATIONS_PER_TURN`] queue apart, so that they cannot crowd out single ones.
    large_calls: ThreadLocal<Arc<Queue>>,
}

/// A call's places on its thread. They pass to waiting calls when this is dropped.
pub struct Permit {
    queue: Arc<Queue>,
    applications: usize,
}

struct Queue {
    places: usize,
    /// Calls go in order of arrival until the oldest has waited this long.
    short_wait: Duration,
    /// Only one thread uses it, so the lock is never contended.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// A call needs only one free place, so a large one can bring this above the number of places.
    taken: usize,
    /// Oldest first.
    waiting: VecDeque<Waiter>,
}

struct Waiter {
    since: Instant,
    applications: usize,
    turn: oneshot::Sender<Permit>,
}

impl Admission {
    pub fn new(deadline: Duration) -> Self {
        Self { deadline, small_calls: ThreadLocal::new(), large_calls: ThreadLocal::new() }
    }

    /// Waits until this thread has room for a call. Keep the permit until the answers are in the log.
    pub async fn admit(&self, applications: usize) -> Result<Permit, Refusal> {
        let (queues, places_per_ms) = match applications {
            ..=APPLICATIONS_PER_TURN => (&self.small_calls, PLACES_PER_MS),
            _ => (&self.large_calls, LARGE_CALL_PLACES_PER_MS),
        };
        let queue = queues.get_or(|| {
            let places = places_per_ms.saturating_mul(self.deadline.as_millis() as usize);
            Arc::new(Queue { places, short_wait: self.deadline / 2, state: Mutex::default() })
        });
        let granted = {
            let mut state = queue.state();
            if state.taken < queue.places {
                state.taken += applications;
                return Ok(Permit { queue: queue.clone(), applications });
            }
            let (turn, granted) = oneshot::channel();
            state.forget_departed();
            state.waiting.push_back(Waiter { since: Instant::now(), applications, turn });
            granted
        };
        let waited = timeout(MAX_WAIT_DEADLINES * self.deadline, granted).await;
        waited.ok().and_then(Result::ok).ok_or(Refusal::Overload)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.queue.state().taken -= self.applications;
        while let Some(Waiter { applications, turn, .. }) = self.queue.admit_next() {
            turn.send(Self { queue: self.queue.clone(), applications }).ok();
        }
    }
}

impl Queue {
    /// Gives places to the call whose turn it is, if there is room.
    fn admit_next(&self) -> Option<Waiter> {
        let mut state = self.state();
        while state.taken < self.places {
            state.forget_departed();
            let is_short = state.waiting.front()?.since.elapsed() < self.short_wait;
            let waiter = if is_short { state.waiting.pop_front() } else { state.waiting.pop_back() }?;
            if !waiter.turn.is_closed() {
                state.taken += waiter.applications;
                return Some(waiter);
            }
        }
        None
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    /// Drops the oldest calls if they have been refused, or their clients have hung up.
    fn forget_departed(&mut self) {
        while self.waiting.pop_front_if(|waiter| waiter.turn.is_closed()).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::LocalBoxFuture};
    use tokio::time::advance;

    use super::*;

    const DEADLINE: Duration = Duration::from_millis(100);

    type Call<'a> = LocalBoxFuture<'a, Result<Permit, Refusal>>;

    /// Takes every place for small calls.
    fn fill(admission: &Admission) -> Vec<Permit> {
        std::iter::from_fn(|| admission.admit(1).now_or_never()?.ok()).collect()
    }

    fn waiting_call(admission: &Admission) -> Call<'_> {
        let mut call = admission.admit(1).boxed_local();
        assert!((&mut call).now_or_never().is_none());
        call
    }

    /// The order in which the calls are admitted, as each ends and makes room for the next.
    fn order(calls: Vec<Call>) -> Vec<usize> {
        let mut calls: Vec<_> = calls.into_iter().enumerate().collect();
        let next = || {
            let is_admitted = |(_, call): &mut (_, Call)| call.now_or_never().is_some_and(|it| it.is_ok());
            let at = calls.iter_mut().position(is_admitted)?;
            Some(calls.remove(at).0)
        };
        std::iter::from_fn(next).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_short_queue_is_served_in_order_and_a_long_one_newest_first_and_neither_loses_a_call() {
        for (waited, expected) in [(DEADLINE / 4, [0, 1, 2]), (9 * DEADLINE, [2, 1, 0])] {
            let admission = Admission::new(DEADLINE);
            let mut permits = fill(&admission);
            let calls = (0..3).map(|_| waiting_call(&admission)).collect();
            advance(waited).await;
            permits.pop();
            assert_eq!(order(calls), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_finds_no_room_is_refused_after_ten_deadlines() {
        let admission = Admission::new(DEADLINE);
        let (_permits, began) = (fill(&admission), Instant::now());
        assert_eq!(admission.admit(1).await.err(), Some(Refusal::Overload));
        assert_eq!(began.elapsed(), 10 * DEADLINE);
    }

    #[tokio::test(start_paused = true)]
    async fn callers_that_hang_up_keep_no_place_whether_or_not_their_turn_has_come() {
        let admission = Admission::new(DEADLINE);
        let mut permits = fill(&admission);
        let places = permits.len();
        let [admitted, departed, patient] = [(); 3].map(|()| waiting_call(&admission));
        permits.pop();
        drop((departed, admitted));
        assert_eq!(order(vec![patient]), [0]);
        permits.clear();
        assert_eq!(fill(&admission).len(), places);
    }

    #[tokio::test(start_paused = true)]
    async fn large_calls_take_turns_and_leave_room_for_single_ones() {
        let admission = Admission::new(DEADLINE);
        let _large = admission.admit(10_000).await.unwrap();
        assert!(admission.admit(10_000).now_or_never().is_none());
        assert_eq!(fill(&admission).len(), 1000);
    }
}
