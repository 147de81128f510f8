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
//! a burst or a pause loses none of them. Only a request that has waited for very long is refused.
//!
//! Each token has a queue of its own. A token that is alone may take every place, but any other may then
//! take its even share at once, and the first gets no more until the thread has room again.
//!
//! A place is of little use behind a thousand that are ready to be worked on. So beside another token, one that holds
//! many places begins only a few calls in each pass that its thread makes over its work. That costs it no throughput,
//! since the passes are then so much shorter.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use thread_local::ThreadLocal;
use tokio::{
    sync::{Semaphore, oneshot},
    task::yield_now,
    time::{Instant, timeout},
};

use crate::{
    answer::Refusal,
    limits::{
        BUSY_FOR, CALLS_PER_PASS, LARGE_CALL_PLACES_PER_MS, MAX_WAIT_DEADLINES, PLACES_PER_MS,
        SMALL_CALL_APPLICATIONS,
    },
};

pub struct Admission {
    deadline: Duration,
    small_calls: ThreadLocal<Arc<Room>>,
    /// Large calls have places of their own, so that they cannot crowd out single ones.
    large_calls: ThreadLocal<Arc<Room>>,
}

/// A call's places on its thread. They pass to its token's waiting calls when this is dropped.
pub struct Permit {
    room: Arc<Room>,
    account: usize,
    applications: usize,
}

struct Room {
    places: usize,
    /// Calls go in order of arrival until the oldest has waited this long.
    short_wait: Duration,
    /// One for each account, by its number. Only one thread uses them, so the lock is never contended.
    queues: Mutex<Vec<Queue>>,
}

struct Queue {
    /// A call needs only one free place, so a large one can bring this above the number of places.
    taken: usize,
    /// Oldest first.
    waiting: VecDeque<Waiter>,
    last_begun: Option<Instant>,
    /// One for each call that may begin in a pass.
    turns: Arc<Semaphore>,
}

impl Default for Queue {
    fn default() -> Self {
        let turns = Arc::new(Semaphore::new(CALLS_PER_PASS));
        Self { taken: 0, waiting: VecDeque::new(), last_begun: None, turns }
    }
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

    fn room_for(&self, applications: usize) -> &Arc<Room> {
        let (rooms, places_per_ms) = match applications {
            ..=SMALL_CALL_APPLICATIONS => (&self.small_calls, PLACES_PER_MS),
            _ => (&self.large_calls, LARGE_CALL_PLACES_PER_MS),
        };
        rooms.get_or(|| {
            let places = places_per_ms.saturating_mul(self.deadline.as_millis() as usize);
            Arc::new(Room { places, short_wait: self.deadline / 2, queues: Mutex::default() })
        })
    }

    /// `None` if the call would have to wait, for a place or for its turn.
    pub fn admit_at_once(&self, account: usize, applications: usize) -> Option<Permit> {
        let room = self.room_for(applications);
        let permit = room.take_places(account, applications, &mut room.queues.lock());
        permit.filter(|permit| permit.turns_to_wait_for().is_none())
    }

    /// Waits until this thread has room for an account's call. Keep the permit until the answers are in the log.
    pub async fn admit(&self, account: usize, applications: usize) -> Result<Permit, Refusal> {
        let room = self.room_for(applications);
        let granted = {
            let mut queues = room.queues.lock();
            if let Some(permit) = room.take_places(account, applications, &mut queues) {
                return Ok(permit);
            }
            let (turn, granted) = oneshot::channel();
            queues[account].forget_departed();
            queues[account].waiting.push_back(Waiter { since: Instant::now(), applications, turn });
            granted
        };
        Box::pin(timeout(MAX_WAIT_DEADLINES * self.deadline, granted))
            .await
            .ok()
            .and_then(Result::ok)
            .ok_or(Refusal::Overload)
    }
}

impl Permit {
    fn turns_to_wait_for(&self) -> Option<Arc<Semaphore>> {
        let (mut queues, now) = (self.room.queues.lock(), Instant::now());
        queues[self.account].last_begun = Some(now);
        let is_busy = |queue: &&Queue| queue.last_begun.is_some_and(|at| now - at < BUSY_FOR);
        let own = &queues[self.account];
        (own.taken > CALLS_PER_PASS && queues.iter().filter(is_busy).count() > 1).then(|| own.turns.clone())
    }

    /// Waits until the work may begin.
    pub async fn take_turn(&self) {
        if let Some(turns) = self.turns_to_wait_for() {
            let _turn = Box::pin(turns.acquire()).await;
            yield_now().await;
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let Self { room, account, applications } = self;
        room.queues.lock()[*account].taken -= *applications;
        while let Some(Waiter { applications, turn, .. }) = room.admit_next(*account) {
            turn.send(Self { room: room.clone(), account: *account, applications }).ok();
        }
    }
}

impl Room {
    fn take_places(
        self: &Arc<Self>,
        account: usize,
        applications: usize,
        queues: &mut Vec<Queue>,
    ) -> Option<Permit> {
        if queues.len() <= account {
            queues.resize_with(account + 1, Queue::default);
        }
        self.has_place_for(account, queues).then(|| {
            queues[account].taken += applications;
            Permit { room: self.clone(), account, applications }
        })
    }

    /// An account that has no place always gets one. So a call only ever waits behind its own account's,
    /// and one of those will let it in.
    fn has_place_for(&self, account: usize, queues: &[Queue]) -> bool {
        let taken = queues.iter().map(|queue| queue.taken);
        taken.clone().sum::<usize>() < self.places
            || queues[account].taken * taken.filter(|&taken| taken > 0).count() < self.places
    }

    /// Gives places to the account's call whose turn it is, if there is room.
    fn admit_next(&self, account: usize) -> Option<Waiter> {
        let mut queues = self.queues.lock();
        while !queues[account].waiting.is_empty() && self.has_place_for(account, &queues) {
            let queue = &mut queues[account];
            queue.forget_departed();
            let is_short = queue.waiting.front()?.since.elapsed() < self.short_wait;
            let waiter = if is_short { queue.waiting.pop_front() } else { queue.waiting.pop_back() }?;
            if !waiter.turn.is_closed() {
                queue.taken += waiter.applications;
                return Some(waiter);
            }
        }
        None
    }
}

impl Queue {
    /// Drops the oldest calls if they have been refused, or their clients have hung up.
    fn forget_departed(&mut self) {
        while self.waiting.pop_front_if(|waiter| waiter.turn.is_closed()).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use std::{
        future::pending,
        sync::atomic::{AtomicUsize, Ordering::Relaxed},
    };

    use futures::{FutureExt, future::LocalBoxFuture};
    use tokio::{task::JoinSet, time::advance};

    use super::*;

    const DEADLINE: Duration = Duration::from_millis(100);

    type Call<'a> = LocalBoxFuture<'a, Result<Permit, Refusal>>;

    /// Takes every place for small calls.
    fn fill(admission: &Admission) -> Vec<Permit> {
        std::iter::from_fn(|| admission.admit(0, 1).now_or_never()?.ok()).collect()
    }

    fn waiting_call(admission: &Admission) -> Call<'_> {
        let mut call = admission.admit(0, 1).boxed_local();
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
    async fn a_call_that_finds_no_room_is_refused_after_ten_seconds() {
        let admission = Admission::new(DEADLINE);
        let (_permits, began) = (fill(&admission), Instant::now());
        assert_eq!(admission.admit(0, 1).await.err(), Some(Refusal::Overload));
        assert_eq!(began.elapsed(), Duration::from_secs(10));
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
    async fn a_second_token_gets_half_of_the_places_at_once_and_the_first_gives_way() {
        let admission = Admission::new(DEADLINE);
        let (mut flood, mut waiting) = (fill(&admission), waiting_call(&admission));
        let honest: Vec<_> = std::iter::from_fn(|| admission.admit(1, 1).now_or_never()?.ok()).collect();
        assert_eq!((flood.len(), honest.len()), (1000, 500));
        flood.truncate(500);
        assert!((&mut waiting).now_or_never().is_none());
        flood.pop();
        assert_eq!(order(vec![waiting]), [0]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_thread_begins_only_a_few_of_a_floods_calls_before_it_comes_back_to_another_token() {
        let (admission, begun) = (Admission::new(DEADLINE), Arc::new(AtomicUsize::new(0)));
        admission.admit(1, 1).await.unwrap().take_turn().await;
        let flood = fill(&admission);
        let (calls, mut in_the_log) = (flood.len(), JoinSet::new());
        for permit in flood {
            let begun = begun.clone();
            in_the_log.spawn(async move {
                permit.take_turn().await;
                begun.fetch_add(1, Relaxed);
                pending::<()>().await;
            });
        }
        // This takes its place in the thread's queue as the other token's call would, at each step of its way.
        let longest_wait = tokio::spawn(async move {
            let (mut seen, mut longest) = (0, 0);
            while seen < calls {
                let now = begun.load(Relaxed);
                (seen, longest) = (now, longest.max(now - seen));
                yield_now().await;
            }
            longest
        });
        let longest_wait = longest_wait.await.unwrap();
        assert!(longest_wait <= 2 * CALLS_PER_PASS, "it has waited behind {longest_wait} calls");
    }

    #[tokio::test(start_paused = true)]
    async fn large_calls_take_turns_and_leave_room_for_single_ones() {
        let admission = Admission::new(DEADLINE);
        let _large = admission.admit(0, 10_000).await.unwrap();
        assert!(admission.admit(0, 10_000).now_or_never().is_none());
        assert_eq!(fill(&admission).len(), 1000);
    }
}
