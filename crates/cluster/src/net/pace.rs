//! How fast a client's connection is read. HTTP/2 has frames that belong to no request, such as pings, and
//! no handler ever hears of them. So the bytes of each connection are counted, and set against its requests.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;

use crate::quota::{Breaches, Rate, Resource, TokenBucket};

/// How much may be read ahead of the requests that account for it. It exceeds HTTP/2's window plus headers.
const BYTES_IN_FLIGHT: usize = 320 << 10;
/// Bytes that no request accounts for, over all of one token's connections.
const STRAY_BYTES: Rate = Rate::per_second(2 << 20);
/// A connection with no token yet is read at full speed for this many bytes. Each as many again is 4 times slower.
const STRANGERS_BYTES: usize = 32 << 10;
/// The time that each of a stranger's bytes takes, at first and at last. The first pauses are short, because
/// its token may have come already and be waiting to be looked at.
const STRANGERS_PACE: [Duration; 2] = [Duration::from_nanos(64), Duration::from_micros(128)];

/// The token that some connections belong to.
pub struct Owner {
    pub breaches: Arc<Breaches>,
    stray_bytes: Mutex<TokenBucket>,
}

/// One connection's count.
#[derive(Default)]
pub(super) struct Pace {
    /// The first token that the connection showed. Without one, it is a stranger.
    pub owner: OnceLock<Arc<Owner>>,
    unaccounted_bytes: AtomicUsize,
}

impl Owner {
    pub fn new(breaches: Arc<Breaches>) -> Arc<Self> {
        Arc::new(Self { breaches, stray_bytes: Mutex::new(TokenBucket::new(STRAY_BYTES)) })
    }
}

impl Pace {
    /// Credits these bytes to a request. A connection that has shown no token gets no credit.
    pub fn account_for(&self, bytes: usize) {
        if self.owner.get().is_some() {
            self.unaccounted_bytes.update(Relaxed, Relaxed, |unaccounted| unaccounted.saturating_sub(bytes));
        }
    }

    /// If these bytes were too many, returns how long to wait before reading more.
    pub fn charge(&self, bytes: usize) -> Option<Duration> {
        let unaccounted = self.unaccounted_bytes.fetch_add(bytes, Relaxed) + bytes;
        let Some(owner) = self.owner.get() else {
            let ([first, last], slowdowns) =
                (STRANGERS_PACE, (unaccounted / STRANGERS_BYTES).checked_sub(1)?);
            return Some(last.min(first * 4_u32.pow(slowdowns.min(8) as u32)) * bytes as u32);
        };
        let stray = unaccounted.checked_sub(BYTES_IN_FLIGHT)?;
        self.account_for(stray);
        let debt = owner.stray_bytes.lock().charge(stray);
        debt.inspect(|_| drop(owner.breaches.record(Resource::BytesPerSecond)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn time_to_read(pace: &Pace, kib: usize) -> Duration {
        (0..kib).filter_map(|_| pace.charge(1 << 10)).sum()
    }

    #[tokio::test(start_paused = true)]
    async fn a_stranger_is_read_ever_more_slowly() {
        let pace = Pace::default();
        assert!(time_to_read(&pace, 64) < Duration::from_millis(5));
        assert!(time_to_read(&pace, 1024) > Duration::from_secs(60));
    }

    #[tokio::test(start_paused = true)]
    async fn a_token_is_slowed_and_named_only_for_bytes_that_belong_to_no_request() {
        let (pace, owner) = (Pace::default(), Owner::new(Breaches::unreported("lender")));
        pace.owner.get_or_init(|| owner.clone());
        for _ in 0..1000 {
            assert_eq!(time_to_read(&pace, 256), Duration::ZERO);
            pace.account_for(256 << 10);
        }
        assert!(owner.breaches.recent().is_empty());
        assert!(time_to_read(&pace, 32 << 10) > Duration::from_secs(5));
        assert_eq!(owner.breaches.recent()[0].resource, Resource::BytesPerSecond);
    }
}
