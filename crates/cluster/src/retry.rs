//! Trying again. What a node cannot do without is tried for ever at a steady pace, so that it resumes as soon as it can.
//! What it can do without is tried for a while. A wait grows only where each try costs somebody something, and the log
//! has only the first of several failures in a row.

use std::{fmt::Display, time::Duration};

use tokio::time::{Instant, sleep};

pub async fn until_ok<T, E, F: Future<Output = Result<T, E>>>(
    pause: Duration,
    mut attempt: impl FnMut() -> F,
) -> T {
    loop {
        if let Ok(done) = attempt().await {
            return done;
        }
        sleep(pause).await;
    }
}

/// Tries until an attempt succeeds, and puts this warning in the log if one fails.
pub async fn until_ok_warning<T, E: Display, F: Future<Output = Result<T, E>>>(
    warning: &str,
    pause: Duration,
    mut attempt: impl FnMut() -> F,
) -> T {
    if let Some(done) = Failures::default().note(attempt().await, warning) {
        return done;
    }
    sleep(pause).await;
    until_ok(pause, attempt).await
}

/// Gives up at the first failure after `patience`. No attempt is cut short.
pub async fn within<T, E, F: Future<Output = Result<T, E>>>(
    patience: Duration,
    pause: Duration,
    mut attempt: impl FnMut() -> F,
) -> Result<T, E> {
    let began = Instant::now();
    loop {
        match attempt().await {
            Err(_) if began.elapsed() < patience => {}
            outcome => return outcome,
        }
        sleep(pause).await;
    }
}

/// Tries until an attempt succeeds or `patience` runs out, on a thread that may block.
pub fn blocking_within<T, E>(
    patience: Duration,
    pause: Duration,
    mut attempt: impl FnMut() -> Result<T, E>,
) -> Result<T, E> {
    let began = std::time::Instant::now();
    loop {
        match attempt() {
            Err(_) if began.elapsed() < patience => std::thread::sleep(pause),
            outcome => return outcome,
        }
    }
}

/// The failures of a duty that comes round again whether or not it has failed.
#[derive(Default)]
pub struct Failures {
    is_failing: bool,
}

impl Failures {
    pub fn note<T>(&mut self, outcome: Result<T, impl Display>, warning: impl Display) -> Option<T> {
        if let (Err(error), false) = (&outcome, self.is_failing) {
            tracing::warn!("{warning}: {error:#}");
        }
        self.is_failing = outcome.is_err();
        outcome.ok()
    }

    pub fn is_failing(&self) -> bool {
        self.is_failing
    }
}

/// A pause or a timeout that doubles with each failure, up to a limit.
#[derive(Clone, Copy)]
pub struct Backoff {
    wait: Duration,
    longest: Duration,
}

impl Backoff {
    pub const fn new(first: Duration, longest: Duration) -> Self {
        Self { wait: first, longest }
    }

    pub const fn wait(self) -> Duration {
        self.wait
    }

    /// Between half the wait and all of it, so that callers that failed together do not come back together.
    pub fn jittered(self) -> Duration {
        self.wait.mul_f64(0.5 + f64::from(getrandom::u32().unwrap_or(0)) / f64::from(u32::MAX) / 2.0)
    }

    #[must_use]
    pub fn doubled(self) -> Self {
        Self { wait: self.longest.min(2 * self.wait), ..self }
    }
}
