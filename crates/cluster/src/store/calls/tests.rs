//! Calls to pretend servers that share one queue, so that their waits rise with their load.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::join_all;

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);
const KINDS: [Kind; 4] = [Kind::Read, Kind::Listing, Kind::PromptPut, Kind::Write];

/// What the servers share. A call that is dropped has still taken its turn.
struct Queue {
    per_call: Duration,
    free_at: Mutex<Instant>,
    arrivals: Mutex<Vec<(Instant, usize)>>,
    failure: Mutex<Option<&'static str>>,
}

struct Pretend {
    number: usize,
    queue: Arc<Queue>,
    is_frozen: AtomicBool,
}

impl Pretend {
    async fn answer(&self) -> Result<usize, Failure> {
        self.queue.arrivals.lock().push((Instant::now(), self.number));
        if self.is_frozen.load(Relaxed) {
            sleep(10 * SECOND).await;
            return Err("it is silent".into());
        }
        sleep_until(self.queue.take_turn(self.queue.per_call)).await;
        self.queue.failure.lock().map_or(Ok(self.number), |it| Err(it.into()))
    }
}

impl Server for Pretend {
    fn name(&self) -> &str {
        "pretend"
    }

    fn read_nothing(&self) -> BoxFuture<'_, Result<(), Failure>> {
        Box::pin(async { self.answer().await.map(drop) })
    }
}

impl Queue {
    fn take_turn(&self, length: Duration) -> Instant {
        let mut free_at = self.free_at.lock();
        *free_at = Instant::now().max(*free_at) + length;
        *free_at
    }

    fn arrivals_in(&self, from: Instant, length: Duration) -> usize {
        self.arrivals.lock().iter().filter(|(at, _)| (from..from + length).contains(at)).count()
    }
}

fn store(servers: usize, calls_a_second: u32) -> (Calls<Pretend>, Arc<Queue>) {
    let (free_at, (arrivals, failure)) = (Instant::now().into(), Default::default());
    let queue = Arc::new(Queue { per_call: SECOND / calls_a_second, free_at, arrivals, failure });
    let server = |number| Pretend { number, queue: queue.clone(), is_frozen: false.into() };
    (Calls::new((0..servers).map(server).collect(), 45 * SECOND).unwrap(), queue)
}

/// Begins 50 calls a second, of every kind. Returns how long each took, and which server answered it.
async fn steady_load(calls: &Calls<Pretend>, seconds: usize) -> Vec<(Duration, usize)> {
    let call = async |number: usize| {
        sleep(20 * MILLISECOND * number as u32).await;
        let (began, name) = (Instant::now(), "a".repeat(number % 97));
        let server = calls.ask(&name, KINDS[number % KINDS.len()], |it, _| it.answer()).await.unwrap();
        (began.elapsed(), server)
    };
    join_all((0..50 * seconds).map(call)).await
}

fn longest(waits: &[(Duration, usize)]) -> Duration {
    waits.iter().map(|&(wait, _)| wait).max().unwrap()
}

/// X71.
#[tokio::test(start_paused = true)]
async fn a_stall_adds_under_a_fifth_to_the_calls_and_the_waits_soon_come_back() {
    for (servers, seconds) in [(1, 2), (3, 2), (12, 2), (1, 9), (3, 9), (12, 9)] {
        let ((calls, queue), stall) = (store(servers, 150), Instant::now() + 10 * SECOND);
        let (waits, _) = tokio::join!(
            steady_load(&calls, 40),
            sleep_until(stall).map(|()| queue.take_turn(seconds * SECOND))
        );
        for from in 0..20 {
            assert!(
                queue.arrivals_in(stall + from * SECOND, 2 * SECOND) <= 120,
                "{servers} {seconds} {from}"
            );
        }
        assert!(longest(&waits[50 * (20 + seconds as usize)..]) < 20 * MILLISECOND, "{servers} {seconds}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_asks_for_less_is_not_asked_at_each_of_its_addresses_in_turn() {
    let ((calls, queue), began) = (store(12, 1000), Instant::now());
    *queue.failure.lock() = Some("503 Service Unavailable: SlowDown");
    let recover = sleep(5 * SECOND).map(|()| *queue.failure.lock() = None);
    tokio::join!(calls.ask("a", Kind::Read, |it, _| it.answer()), recover).0.unwrap();
    assert!(queue.arrivals_in(began, 5 * SECOND) <= 14 && began.elapsed() < 7 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn frozen_servers_are_passed_over_and_get_their_share_again_once_they_wake() {
    for (servers, frozen) in [(2, 1), (3, 1), (12, 1), (12, 4)] {
        let (calls, _) = store(servers, 1000);
        let freeze = |is| calls.servers().take(frozen).for_each(|it| it.is_frozen.store(is, Relaxed));
        steady_load(&calls, 5).await;
        freeze(true);
        let waits = steady_load(&calls, 60).await;
        assert!(longest(&waits) < 3 * SECOND, "{servers} {frozen}: {:?}", longest(&waits));
        assert!(longest(&waits[500..]) < 200 * MILLISECOND, "{servers} {frozen}");
        freeze(false);
        let waits = steady_load(&calls, 40).await;
        let of_first = waits[1000..].iter().filter(|&&(_, server)| server == 0).count();
        assert!(of_first > 800 / servers, "{servers} {frozen}: {of_first}");
    }
}

#[tokio::test(start_paused = true)]
async fn large_writes_leave_a_frozen_server_although_no_other_call_is_made() {
    let ((calls, _), began) = (store(3, 1000), Instant::now());
    calls.servers[0].0.is_frozen.store(true, Relaxed);
    let write = async |number: usize| {
        let name = "a".repeat(number);
        let call = calls.ask(&name, Kind::Write, |server, progress| {
            progress.step(64 << 20);
            server.answer()
        });
        call.await.unwrap()
    };
    join_all((0..16).map(write)).await;
    assert!(began.elapsed() < 5 * SECOND, "{:?}", began.elapsed());
}

/// The first copy could otherwise land after a deletion.
#[tokio::test(start_paused = true)]
async fn a_slow_write_is_sent_once_if_its_server_answers_or_all_are_as_slow() {
    for (servers, stall) in [(1, 0), (3, 0), (1, 8), (3, 8)] {
        let ((calls, queue), sent) = (store(servers, 1000), Mutex::new(0));
        queue.take_turn(stall * SECOND);
        let write = calls.ask("a", Kind::Write, |_, _| {
            *sent.lock() += 1;
            sleep(9 * SECOND).map(Ok)
        });
        write.await.unwrap();
        assert_eq!(*sent.lock(), 1, "{servers} {stall}");
    }
}

/// The outcome of a read whose attempts end like this, after so many milliseconds, and how many there were. Any others
/// end like the last.
async fn outcome(calls: &Calls<Pretend>, attempts: &[(u32, Option<u8>)]) -> (u8, usize) {
    let made = Mutex::new(0);
    let read = calls.ask("a", Kind::Read, |_, _| {
        let (ms, outcome) = attempts[(attempts.len() - 1).min(*made.lock())];
        *made.lock() += 1;
        sleep(ms * MILLISECOND).map(move |()| outcome.ok_or("it failed".into()))
    });
    (read.await.unwrap(), *made.lock())
}

#[tokio::test(start_paused = true)]
async fn a_slow_read_gets_the_first_answer_and_a_repeat_that_fails_is_ignored() {
    let read = async |attempts| outcome(&store(1, 1000).0, attempts).await;
    assert_eq!(read(&[(10, Some(1)), (1, Some(2))]).await, (1, 1));
    assert_eq!(read(&[(2000, Some(1)), (10, Some(2))]).await, (2, 2));
    assert!(matches!(read(&[(2000, Some(1)), (10, None)]).await, (1, ..=6)));
    assert_eq!(read(&[(2000, Some(1)), (2000, Some(2)), (10, Some(3))]).await, (3, 3));
    assert_eq!(read(&[(60_000, Some(1))]).await, (1, MOST_AT_ONCE));
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_always_slow_gets_few_calls_twice() {
    let ((calls, _), mut made) = (store(1, 1000), 0);
    for _ in 0..1000 {
        made += outcome(&calls, &[(800, Some(1))]).await.1;
    }
    assert!((1001..1100).contains(&made), "{made}");
}

#[tokio::test(start_paused = true)]
async fn a_long_call_that_makes_progress_is_not_repeated() {
    let (calls, made) = (store(3, 1000).0, &Mutex::new(0));
    let download = calls.ask("a", Kind::Read, |_, progress| async move {
        *made.lock() += 1;
        for _ in 0..100 {
            sleep(90 * MILLISECOND).await;
            progress.step(0);
        }
        Ok(())
    });
    download.await.unwrap();
    assert_eq!(*made.lock(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_download_over_a_full_link_is_repeated_once_at_most_and_never_at_its_own_server() {
    for (servers, attempts) in [(1, 1), (3, 2)] {
        let (calls, made) = (store(servers, 1000).0, &Mutex::new(0));
        let download = calls.ask("a", Kind::Read, |_, progress| async move {
            *made.lock() += 1;
            progress.downloads(0);
            sleep(20 * SECOND).await;
            Ok(())
        });
        download.await.unwrap();
        assert_eq!(*made.lock(), attempts);
    }
}

#[tokio::test(start_paused = true)]
async fn a_download_that_trickles_is_repeated_and_one_that_flows_is_not() {
    for (first_chunks, winner) in [(1 << 10, 2), (100 << 10, 1)] {
        let (calls, made) = (store(3, 1000).0, &Mutex::new(0));
        let download = calls.ask("a", Kind::Read, |_, progress| async move {
            *made.lock() += 1;
            let attempt = *made.lock();
            let chunk = if attempt == 1 { first_chunks } else { 100 << 10 };
            for before in (0..8 << 20).step_by(chunk) {
                sleep(20 * MILLISECOND).await;
                progress.received(before, before + chunk);
            }
            Ok(attempt)
        });
        assert_eq!((download.await.unwrap(), *made.lock()), (winner, winner));
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_fails_in_the_end_if_every_server_is_silent() {
    for (servers, kind) in [1, 3].into_iter().flat_map(|servers| KINDS.map(|kind| (servers, kind))) {
        let ((calls, _), began) = (store(servers, 1000), Instant::now());
        calls.servers().for_each(|it| it.is_frozen.store(true, Relaxed));
        tokio::time::timeout(70 * SECOND, calls.ask("a", kind, |it, _| it.answer()))
            .await
            .unwrap()
            .unwrap_err();
        assert!(began.elapsed() >= 45 * SECOND);
    }
}
