//! Repeating a call to a folder that will never return, as after a remount.
//!
//! A slower store must not get more calls. So a call counts as lost only if a later one has overtaken it, and it has taken
//! far longer than the last of its kind. A folder that hangs or is slow for every call therefore gets no repeats.
//!
//! Every task that uses the folder may be waiting for a lost call. So while none has been overtaken, the process makes a
//! probe of its own every few seconds.

use std::{io, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

const LOST_AFTER: Duration = Duration::from_secs(3);
/// A write gets a second more for each so many bytes.
const BYTES_FOR_A_SECOND: u32 = 2 << 20;
/// A call also gets this many times what the last of its kind took.
const SLOWER_BY: u32 = 3;
/// The call that overtakes another must have begun this much later.
const HEAD_START: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A probe that takes longer shows nothing.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// Probes are a quarter of the wait so far apart, within these bounds.
const PROBE_SPACING: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(8)];
const REPEATS_OF_ONE_CALL: usize = 2;
const CALLS_REPEATED_AT_ONCE: usize = 4;

#[derive(Clone, Copy)]
pub enum Call {
    Read,
    Write { bytes: usize },
}

/// What one process has seen of its calls to one folder.
pub struct LostCalls {
    ended: Mutex<Ended>,
    next_probe: Mutex<Option<Instant>>,
    budget: Semaphore,
}

#[derive(Default)]
struct Ended {
    /// When the latest call began that has ended.
    began: Option<Instant>,
    read_took: Duration,
    write_took: Duration,
}

impl Default for LostCalls {
    fn default() -> Self {
        Self {
            ended: Mutex::default(),
            next_probe: Mutex::default(),
            budget: Semaphore::new(CALLS_REPEATED_AT_ONCE),
        }
    }
}

impl LostCalls {
    /// Makes a call, and repeats it if it seems lost. The first attempt to end counts, and the others may still run.
    /// `probe` makes the cheapest call that the folder has, and says whether it succeeded.
    pub async fn outlast<T, F, P>(
        &self,
        call: Call,
        attempt: impl Fn() -> F,
        probe: impl Fn() -> P,
    ) -> io::Result<T>
    where
        F: Future<Output = io::Result<T>>,
        P: Future<Output = bool>,
    {
        let mut attempts = FuturesUnordered::from_iter([self.timed(call, attempt())]);
        let mut permit = None;
        loop {
            let is_lost = async {
                self.until_lost(call, Instant::now(), &probe).await;
                if permit.is_none() {
                    permit = self.budget.acquire().await.ok();
                }
            };
            let may_repeat = attempts.len() <= REPEATS_OF_ONE_CALL;
            tokio::select! {
                biased;
                Some(outcome) = attempts.next() => return outcome,
                () = is_lost, if may_repeat => attempts.push(self.timed(call, attempt())),
            }
        }
    }

    async fn timed<T>(&self, call: Call, attempt: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let began = Instant::now();
        let outcome = attempt.await?;
        let mut ended = self.ended.lock();
        ended.began = ended.began.max(Some(began));
        match call {
            Call::Read => ended.read_took = began.elapsed(),
            Call::Write { .. } => ended.write_took = began.elapsed(),
        }
        Ok(outcome)
    }

    async fn until_lost<P: Future<Output = bool>>(&self, call: Call, began: Instant, probe: impl Fn() -> P) {
        sleep(LOST_AFTER).await;
        loop {
            let now = Instant::now();
            if !self.is_overtaken(began)
                && self.may_probe(now - began)
                && timeout(PROBE_TIMEOUT, probe()).await == Ok(true)
            {
                let mut ended = self.ended.lock();
                ended.began = ended.began.max(Some(now));
            }
            if self.is_overtaken(began) && self.is_overdue(call, began) {
                return;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    fn may_probe(&self, waited: Duration) -> bool {
        let (mut next, now, [least, most]) = (self.next_probe.lock(), Instant::now(), PROBE_SPACING);
        let is_due = *next <= Some(now);
        if is_due {
            *next = Some(now + (waited / 4).clamp(least, most));
        }
        is_due
    }

    fn is_overtaken(&self, began: Instant) -> bool {
        self.ended.lock().began > Some(began + HEAD_START)
    }

    fn is_overdue(&self, call: Call, began: Instant) -> bool {
        let ended = self.ended.lock();
        let usual = match call {
            Call::Read => SLOWER_BY * ended.read_took,
            Call::Write { bytes } => {
                SLOWER_BY * ended.write_took + Duration::from_secs(bytes as u64) / BYTES_FOR_A_SECOND
            }
        };
        began.elapsed() >= LOST_AFTER + usual
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const NEVER: u64 = 1_000_000;

    /// The seconds and the attempts that so many writes take in a row, beside a read each second. `write` gives the
    /// seconds of each attempt, by its number.
    async fn cost(writes: usize, write: fn(usize) -> u64, read: u64) -> (u64, usize) {
        let (calls, began, attempts) = (LostCalls::default(), Instant::now(), Cell::new(0));
        let takes = async |seconds| {
            sleep(Duration::from_secs(seconds)).await;
            Ok(())
        };
        let probe = || async { takes(read).await.is_ok() };
        let writing = async {
            for _ in 0..writes {
                let attempt = || takes(write(attempts.replace(attempts.get() + 1)));
                calls.outlast(Call::Write { bytes: 100 }, attempt, probe).await.unwrap();
            }
        };
        let reading = async {
            loop {
                sleep(Duration::from_secs(1)).await;
                calls.outlast(Call::Read, || takes(read), probe).await.unwrap();
            }
        };
        tokio::select! {
            () = writing => (began.elapsed().as_secs(), attempts.get()),
            never = reading => never,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_is_lost_is_made_again_once_a_later_one_has_overtaken_it() {
        assert_eq!(cost(1, |nth| if nth == 0 { NEVER } else { 0 }, 0).await, (3, 2));
        assert_eq!(cost(1, |nth| if nth <= 1 { NEVER } else { 0 }, 0).await, (6, 3));
    }

    #[tokio::test(start_paused = true)]
    async fn a_lost_call_is_made_again_soon_after_the_stall_although_the_process_makes_no_other() {
        for (stall, most_probes) in [(2, 1), (100, 20)] {
            let (calls, began, made) = (LostCalls::default(), Instant::now(), Cell::new(0));
            let attempt = || async {
                made.set(made.get() + 1);
                if began.elapsed().as_secs() < stall {
                    sleep(Duration::from_secs(NEVER)).await;
                }
                Ok(())
            };
            calls.outlast(Call::Read, attempt, || async { attempt().await.is_ok() }).await.unwrap();
            assert!(began.elapsed().as_secs() < stall + 10, "{:?}", began.elapsed());
            assert!(made.get() <= 2 + most_probes, "{} calls", made.get());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_folder_that_hangs_gets_no_repeats_and_one_with_slow_writes_only_at_first() {
        assert_eq!(cost(1, |_| 200, NEVER).await, (200, 1));
        assert_eq!(cost(20, |_| 5, 0).await, (100, 21));
    }
}
