//! How the tests of open bugs wait. Each bug lasts far longer than its test waits, so a slow machine cannot hide it.

use std::time::{Duration, Instant};

use data::synth;
use tokio::time::sleep;

use crate::support::*;

/// Several times as long as it takes to serve a change, or to get over a moment's trouble.
pub const SOON: Duration = Duration::from_secs(8);
/// How long a bug is given to show itself. Only a test whose bug has been fixed waits it out.
const WATCHED_FOR: Duration = Duration::from_secs(240);

pub fn three_members() -> synth::Settings {
    synth::Settings { customers: 3000, members: 3, absent: 0.0, ..small_world() }
}

/// Whether this goes on holding, or at least holds again [`SOON`] each time.
pub async fn lasts(mut holds: impl AsyncFnMut() -> bool) -> bool {
    let (began, mut held) = (Instant::now(), Instant::now());
    while began.elapsed() < WATCHED_FOR {
        if holds().await {
            held = Instant::now();
        } else if held.elapsed() > SOON {
            return false;
        }
        sleep(Duration::from_millis(100)).await;
    }
    true
}
