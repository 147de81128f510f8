//! **Bulk gives way.** While a bucket is slow to answer a small call, a process keeps fewer shards on their way.
//!
//! A changed row waits for a dozen small calls in a row, and each of those queues behind whatever shards the store is
//! moving. The shards are mostly other processes', so no queue in one process could put the small calls first. But all
//! processes meet the same queue at the store, so each that moves shards measures it, and keeps it short. This is
//! LEDBAT's rule (RFC 6817). A store with a short queue is still kept busy, so a night loses little.

use std::{mem, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

/// A smaller object is no bulk, and never waits.
const LEAST_BYTES: usize = 256 << 10;
/// So many calls are always allowed, since the queue may be of something that does not give way, and a night must end.
const LEAST_CALLS: usize = 4;
/// How much longer than the quickest small call a probe may take.
const QUEUE_ALLOWED: Duration = Duration::from_millis(80);
/// The pause after each probe. Only one is under way at a time, so a slower store gets fewer.
const PROBE_SPACING: Duration = Duration::from_millis(100);
/// A store may have become slower for good, with no queue to blame.
const QUICKEST_KEPT_FOR: Duration = Duration::from_mins(10);
/// These balance where about two probes in five are slow.
const GROWTH: f64 = 1.1;
const LEAST_CUT: f64 = 0.7;
const DEEPEST_CUT: f64 = 0.25;

/// One process's bulk calls to one bucket.
#[derive(Default)]
pub struct Bulk {
    state: Mutex<State>,
    /// Held by the call that is next.
    line: tokio::sync::Mutex<()>,
    room: Notify,
}

#[derive(Default)]
struct State {
    /// How many bytes may be on their way. `None` until the store has shown a queue.
    window: Option<usize>,
    calls: usize,
    under_way: usize,
    /// The most since the last cut, which starts from that. A caller that waits for one straggler has little under way.
    most_under_way: usize,
    /// About how large the next object will be whose reader cannot say, going by the last few.
    expected: usize,
    quickest: Option<(Duration, Instant)>,
    /// How long the last probe took, unless the window has been cut since.
    last_probe: Duration,
    is_probing: bool,
}

/// One call's share of the window.
struct Turn(Arc<Bulk>, usize);

/// Marks the task that probes, which may be dropped with its runtime.
struct Probing(Arc<Bulk>);

impl Bulk {
    pub fn expected_bytes(&self) -> usize {
        self.state.lock().expected
    }

    /// Takes in how long any read took. Probes alone would miss the quickest, if many processes began their bulk at once.
    pub fn note_time(&self, took: Duration) {
        self.state.lock().allowed_after(took);
    }

    pub fn note_read(&self, bytes: usize) {
        let expected = &mut self.state.lock().expected;
        *expected = bytes.max(*expected / 2);
    }

    /// Makes a `call` that moves about so many `bytes`, once there is room for them. `probe` is a small call to the same
    /// store, which yields whether it was answered.
    pub async fn run<T: Send + 'static, P: Future<Output = bool> + Send + 'static>(
        self: &Arc<Self>,
        bytes: usize,
        call: impl Future<Output = T> + Send + 'static,
        probe: impl Fn() -> P + Send + 'static,
    ) -> T {
        if bytes < LEAST_BYTES {
            return call.await;
        }
        let bulk = self.clone();
        // In a task of its own, since a stream that is not being polled would keep its turns from its own consumer.
        let in_turn = tokio::spawn(async move {
            let _turn = bulk.turn(bytes).await;
            if !mem::replace(&mut bulk.state.lock().is_probing, true) {
                tokio::spawn(Probing(bulk).run(probe));
            }
            call.await
        });
        crate::threads::outcome(AbortOnDropHandle::new(in_turn)).await
    }

    async fn turn(self: &Arc<Self>, bytes: usize) -> Turn {
        let _next = self.line.lock().await;
        while !self.state.lock().admit(bytes) {
            self.room.notified().await;
        }
        Turn(self.clone(), bytes)
    }
}

impl State {
    fn admit(&mut self, bytes: usize) -> bool {
        let fits = self.calls < LEAST_CALLS || self.window.is_none_or(|it| self.under_way + bytes <= it);
        if fits {
            (self.calls, self.under_way) = (self.calls + 1, self.under_way + bytes);
        }
        self.most_under_way = self.most_under_way.max(self.under_way);
        fits
    }

    /// Takes in how long a small call took, and returns how long one may take.
    fn allowed_after(&mut self, took: Duration) -> Duration {
        self.quickest.take_if(|(quickest, at)| took <= *quickest || at.elapsed() > QUICKEST_KEPT_FOR);
        self.quickest.get_or_insert((took, Instant::now())).0 + QUEUE_ALLOWED
    }

    fn on_probe(&mut self, took: Duration) {
        let allowed = self.allowed_after(took);
        // One call in a few is slow by chance, so it takes two in a row to show a queue.
        let queued = took.min(mem::replace(&mut self.last_probe, took));
        if queued > allowed {
            let used = mem::replace(&mut self.most_under_way, self.under_way);
            let cut = allowed.div_duration_f64(queued).clamp(DEEPEST_CUT, LEAST_CUT);
            self.window = Some((self.window.map_or(used, |it| it.min(used)) as f64 * cut) as usize);
            self.last_probe = Duration::ZERO;
        } else if took <= allowed {
            self.window = self.window.map(|it| (it.max(LEAST_BYTES) as f64 * GROWTH) as usize);
        }
    }
}

impl Probing {
    /// Probes for as long as bulk is under way.
    async fn run<P: Future<Output = bool>>(self, probe: impl Fn() -> P) {
        while self.0.state.lock().under_way > 0 || self.0.line.try_lock().is_err() {
            let began = Instant::now();
            if probe().await {
                self.0.state.lock().on_probe(began.elapsed());
                self.0.room.notify_one();
            }
            sleep(PROBE_SPACING).await;
        }
    }
}

impl Drop for Probing {
    fn drop(&mut self) {
        self.0.state.lock().is_probing = false;
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        (state.calls, state.under_way) = (state.calls - 1, state.under_way - self.1);
        self.0.room.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use futures::{StreamExt, future::join_all, stream};
    use tokio::time::sleep_until;

    use super::*;

    const MEGABYTE: usize = 1 << 20;
    const MILLISECOND: Duration = Duration::from_millis(1);

    /// A store that moves 250 MB a second. Its calls take turns, a megabyte at a time, and a small one takes one turn.
    struct Pretend {
        free_at: Mutex<Instant>,
        /// How long each call takes besides, by its number.
        latency: fn(u64) -> Duration,
        /// Shards are numbered apart from small calls, so that each night's shards meet the same waits.
        calls: [AtomicU64; 2],
    }

    impl Pretend {
        fn new(latency: fn(u64) -> Duration) -> Arc<Self> {
            Self { free_at: Instant::now().into(), latency, calls: [1 << 32, 0].map(AtomicU64::new) }.into()
        }

        async fn call(self: Arc<Self>, megabytes: usize) -> bool {
            sleep((self.latency)(self.calls[megabytes.min(1)].fetch_add(1, Relaxed))).await;
            for _ in 0..megabytes.max(1) {
                let until = {
                    let mut free_at = self.free_at.lock();
                    *free_at = Instant::now().max(*free_at) + 4 * MILLISECOND * u32::from(megabytes > 0);
                    *free_at
                };
                sleep_until(until).await;
            }
            true
        }

        async fn shard(self: &Arc<Self>, bulk: &Arc<Bulk>, megabytes: usize, gives_way: bool) {
            let (store, bytes) = (self.clone(), if gives_way { megabytes * MEGABYTE } else { 0 });
            bulk.run(bytes, self.clone().call(megabytes), move || store.clone().call(0)).await;
        }

        /// So many processes each move 2 GB in shards of this size, 16 at a time. Returns how long that took, and the
        /// mean wait of another process's small calls.
        async fn night(self: Arc<Self>, processes: usize, megabytes: usize, gives_way: bool) -> [f64; 2] {
            let process = async |_| {
                let (bulk, began) = (Arc::<Bulk>::default(), Instant::now());
                self.clone().call(0).await;
                bulk.note_time(began.elapsed());
                let shards =
                    stream::iter(0..2000 / megabytes).map(|_| self.shard(&bulk, megabytes, gives_way));
                shards.buffered(16).count().await
            };
            let (began, mut small_calls) = (Instant::now(), 0.0);
            let rows = async {
                while self.clone().call(0).await {
                    small_calls += 1.0;
                }
            };
            tokio::select! {
                biased;
                _ = join_all((0..processes).map(process)) => {}
                () = rows => {}
            }
            [began.elapsed().as_secs_f64(), began.elapsed().as_secs_f64() / small_calls]
        }
    }

    #[tokio::test(start_paused = true)]
    async fn other_processes_small_calls_wait_far_less_and_the_shards_take_hardly_longer() {
        for (processes, megabytes) in [(9, 20), (9, 1), (4, 4)] {
            let night = |gives_way| Pretend::new(|_| 20 * MILLISECOND).night(processes, megabytes, gives_way);
            let ([before, waited_before], [after, waited]) = (night(false).await, night(true).await);
            println!(
                "{processes} of {megabytes} MB: {before:.1} s to {after:.1}, {waited_before:.3} s to {waited:.3}"
            );
            assert!(waited < 0.2 && waited < waited_before / 2.0 && after < 1.1 * before);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_far_away_or_slow_by_chance_loses_little() {
        let by_chance = |call: u64| {
            let draw = blake3::hash(&call.to_le_bytes()).as_bytes()[0];
            if draw < 3 {
                1000 * MILLISECOND
            } else {
                MILLISECOND.mul_f64(10.0 * 14f64.powf(f64::from(draw) / 255.0))
            }
        };
        for latency in [by_chance, |_| 300 * MILLISECOND] {
            let night = |gives_way| Pretend::new(latency).night(1, 1, gives_way);
            let ([before, _], [after, _]) = (night(false).await, night(true).await);
            println!("{before:.1} s to {after:.1}");
            assert!(after < 1.15 * before);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn shards_that_are_fetched_ahead_do_not_keep_their_consumer_from_saving_one() {
        let (store, bulk) = (Pretend::new(|_| MILLISECOND), Arc::<Bulk>::default());
        bulk.state.lock().window = Some(0);
        let fetched = stream::iter(0..20).map(|_| store.shard(&bulk, 1, true)).buffered(8);
        let saved = fetched.then(|()| store.shard(&bulk, 1, true)).count();
        assert_eq!(tokio::time::timeout(Duration::from_mins(1), saved).await, Ok(20));
    }
}
