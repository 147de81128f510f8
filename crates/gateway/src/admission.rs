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

use cluster::net::knob;
use thread_local::ThreadLocal;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use crate::answer::Refusal;

/// A call is scored this many applications at a time, and lets other calls go in between.
pub const APPLICATIONS_PER_TURN: usize = 64;

/// An application in a large call costs a fraction of a single one, so there is room for more of them.
const LARGE_CALLS_ROOM: usize = 4;

pub struct Admission {
    deadline: Duration,
    /// Calls of more than [`APPLICATIONS_PER_TURN`] have a queue of their own, so that they cannot crowd
    /// out single applications.
    small_calls: ThreadLocal<SharedQueue>,
    large_calls: ThreadLocal<SharedQueue>,
    laps: crate::laps::Admission,
    mode: u64,
    places: usize,
    wait: u32,
    fifo_part: u32,
}

/// A call's room on its thread, which passes to a waiting call when this is dropped.
pub struct Permit {
    queue: SharedQueue,
    applications: usize,
}

impl Admission {
    pub fn new(deadline: Duration) -> Self {
        Self {
            deadline,
            small_calls: ThreadLocal::new(),
            large_calls: ThreadLocal::new(),
            laps: crate::laps::Admission::new(deadline, 64),
            mode: knob("MODE", 0),
            places: knob("PLACES", 10) as usize,
            wait: knob("WAIT", 10) as u32,
            fifo_part: knob("FIFO_PART", 2) as u32,
        }
    }

    /// Waits until this thread has room for a call. Keep the permit until the answers are in the log.
    pub async fn admit(&self, applications: usize) -> Result<Option<Permit>, Refusal> {
        match self.mode {
            1 => return self.laps.admit(applications).await.map(|_| None),
            2 => return Ok(None),
            _ => {}
        }
        let places = self.places * self.deadline.as_millis() as usize;
        let (queues, places) = match applications {
            ..=APPLICATIONS_PER_TURN => (&self.small_calls, places),
            _ => (&self.large_calls, places * LARGE_CALLS_ROOM),
        };
        let shared = queues.get_or(|| SharedQueue::new(places, self.deadline / self.fifo_part));
        let turn = {
            let mut queue = shared.lock();
            if queue.has_room() {
                queue.taken += applications;
                return Ok(Some(Permit { queue: shared.clone(), applications }));
            }
            queue.join(applications)
        };
        timeout(self.wait * self.deadline, turn).await.ok().and_then(Result::ok).ok_or(Refusal::Overload).map(Some)
    }
}

#[derive(Clone)]
struct SharedQueue(Arc<Mutex<Queue>>);

struct Queue {
    places: usize,
    taken: usize,
    in_order_for: Duration,
    waiting: VecDeque<Waiter>,
}

struct Waiter {
    since: Instant,
    applications: usize,
    turn: oneshot::Sender<Permit>,
}

impl SharedQueue {
    fn new(places: usize, in_order_for: Duration) -> Self {
        Self(Arc::new(Mutex::new(Queue { places, taken: 0, in_order_for, waiting: VecDeque::new() })))
    }

    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Queue {
    fn has_room(&self) -> bool {
        self.taken < self.places
    }

    fn join(&mut self, applications: usize) -> oneshot::Receiver<Permit> {
        while self.waiting.pop_front_if(|waiter| waiter.turn.is_closed()).is_some() {}
        let (turn, granted) = oneshot::channel();
        self.waiting.push_back(Waiter { since: Instant::now(), applications, turn });
        granted
    }

    fn next(&mut self) -> Option<Waiter> {
        while self.has_room() {
            let is_short = self.waiting.front()?.since.elapsed() < self.in_order_for;
            let waiter = if is_short { self.waiting.pop_front() } else { self.waiting.pop_back() }?;
            if !waiter.turn.is_closed() {
                self.taken += waiter.applications;
                return Some(waiter);
            }
        }
        None
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut queue = self.queue.lock();
        queue.taken -= self.applications;
        while let Some(Waiter { applications, turn, .. }) = queue.next() {
            // If the caller has just hung up, its permit is dropped here and takes the lock again.
            drop(queue);
            turn.send(Permit { queue: self.queue.clone(), applications }).ok();
            queue = self.queue.lock();
        }
    }
}
