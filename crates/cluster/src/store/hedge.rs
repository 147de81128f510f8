//! Making a slow call to a bucket again, and taking whichever answer comes first.
//!
//! About one call to S3 in a hundred takes a second or more, for reasons that the next call does not share.

use std::{pin::pin, time::Duration};

use futures::future::select_ok;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

const FIRST_DELAY: Duration = Duration::from_millis(150);
const LEAST_DELAY: Duration = Duration::from_millis(100);
const LONGEST_DELAY: Duration = Duration::from_secs(10);
/// The factors by which the delay changes after a slow call and a prompt one. They balance where one call in 15 is
/// repeated, so a store that is slow because it is busy gets little more work.
const AFTER_A_SLOW_CALL: f64 = 1.15;
const AFTER_A_PROMPT_CALL: f64 = 0.99;
/// When each repeat begins, in delays after the first repeat. A single one may be slow too, which at 15 calls a second
/// would hold up a member's rows every few minutes.
const REPEATS: [u32; 3] = [0, 1, 3];

/// How long one kind of call may take before it is repeated.
pub struct Hedge(Mutex<Duration>);

impl Default for Hedge {
    fn default() -> Self {
        Self(FIRST_DELAY.into())
    }
}

impl Hedge {
    /// Makes a call, and repeats it if it is slow. One that sends many bytes is allowed `more` time. The losers are
    /// dropped, though what they have sent may still land.
    pub async fn call<T, E, F>(&self, more: Duration, call: impl Fn() -> F) -> Result<T, E>
    where
        F: Future<Output = Result<T, E>>,
    {
        let (delay, began, mut first) = (*self.0.lock(), Instant::now(), pin!(call()));
        let outcome = match timeout(delay + more, &mut first).await {
            Ok(outcome) => outcome,
            Err(_) => {
                let call = &call;
                let repeat = |delays| async move {
                    sleep((delay + more) * delays).await;
                    call().await
                };
                tokio::select! {
                    outcome = first => outcome,
                    Ok((answer, _)) = select_ok(REPEATS.map(repeat).map(Box::pin)) => Ok(answer),
                }
            }
        };
        let mut next = self.0.lock();
        // Many calls that waited through one stall count as one.
        if began.elapsed() >= delay + more {
            *next = delay.mul_f64(AFTER_A_SLOW_CALL).clamp(*next, LONGEST_DELAY);
        } else {
            *next = next.mul_f64(AFTER_A_PROMPT_CALL).max(LEAST_DELAY);
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::sleep;

    use super::*;

    /// The outcome of a call whose tries end like this, after so many milliseconds. Any others end like the last.
    async fn outcome(hedge: &Hedge, tries: &[(u64, Result<u8, u8>)], made: &Cell<usize>) -> Result<u8, u8> {
        let before = made.get();
        let call = || {
            let (ms, outcome) = tries[(made.replace(made.get() + 1) - before).min(tries.len() - 1)];
            async move {
                sleep(Duration::from_millis(ms)).await;
                outcome
            }
        };
        hedge.call(Duration::ZERO, call).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_call_gets_the_first_answer_and_a_repeat_that_fails_is_ignored() {
        let (hedge, made) = (Hedge::default(), Cell::new(0));
        assert_eq!((outcome(&hedge, &[(10, Ok(1)), (1, Ok(2))], &made).await, made.get()), (Ok(1), 1));
        assert_eq!(outcome(&hedge, &[(2000, Ok(1)), (10, Ok(2))], &made).await, Ok(2));
        assert_eq!(outcome(&hedge, &[(2000, Ok(1)), (10, Err(2))], &made).await, Ok(1));
        assert_eq!(outcome(&hedge, &[(2000, Err(1)), (9000, Ok(2))], &made).await, Err(1));
    }

    #[tokio::test(start_paused = true)]
    async fn a_repeat_that_is_slow_too_is_repeated_but_not_for_ever() {
        let (hedge, made) = (Hedge::default(), Cell::new(0));
        assert_eq!(outcome(&hedge, &[(2000, Ok(1)), (2000, Ok(2)), (10, Ok(3))], &made).await, Ok(3));
        assert_eq!((outcome(&hedge, &[(60_000, Ok(1))], &made).await, made.get()), (Ok(1), 3 + 4));
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_always_slow_gets_few_calls_twice() {
        let (hedge, made) = (Hedge::default(), Cell::new(0));
        for _ in 0..1000 {
            outcome(&hedge, &[(800, Ok(1)); 2], &made).await.unwrap();
        }
        assert!((1001..1100).contains(&made.get()), "{made:?}");
    }
}
