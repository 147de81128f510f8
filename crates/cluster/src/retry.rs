//! Trying again. What a node cannot do without is tried for ever at a steady pace, so that it resumes as soon as it can.
//! A wait grows only where each try costs somebody something.

use std::time::Duration;

use tokio::time::sleep;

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

    #[must_use]
    pub fn doubled(self) -> Self {
        Self { wait: self.longest.min(2 * self.wait), ..self }
    }
}
