//! Which addresses flood a public listener with connections that never show a token.
//!
//! Such a connection costs work before anything can dismiss it. On a busy machine, a thread that does this work uses up
//! its share of the processor, and its honest clients wait with it. So a flood gets a thread of its own.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::quota::{Rate, TokenBucket};

/// One address's connections that end without having shown a token. Health checks make far fewer.
const FRUITLESS_CONNECTIONS: Rate = Rate::per_second(50).with_burst(200);
const FLOOD_REMEMBERED_FOR: Duration = Duration::from_secs(5);
const MAX_HOSTS: usize = 16_384;

#[derive(Default)]
pub(super) struct Hosts(HashMap<IpAddr, Arc<Host>>);

pub(super) struct Host {
    /// It may be a proxy, with honest clients behind it, and so is never set aside.
    has_shown_a_token: AtomicBool,
    /// With when it was last in debt.
    fruitless: Mutex<(TokenBucket, Option<Instant>)>,
}

impl Hosts {
    pub fn at(&mut self, address: IpAddr) -> Arc<Host> {
        if self.0.len() >= MAX_HOSTS {
            self.0.retain(|_, host| host.has_shown_a_token.load(Relaxed));
            if self.0.len() >= MAX_HOSTS / 2 {
                self.0.clear();
            }
        }
        self.0.entry(address).or_default().clone()
    }
}

impl Default for Host {
    fn default() -> Self {
        let fruitless = Mutex::new((TokenBucket::new(FRUITLESS_CONNECTIONS), None));
        Self { has_shown_a_token: false.into(), fruitless }
    }
}

impl Host {
    pub fn note_token(&self) {
        self.has_shown_a_token.store(true, Relaxed);
    }

    pub fn note_fruitless_connection(&self) {
        let (bucket, flooded) = &mut *self.fruitless.lock();
        if bucket.charge(1).is_some() {
            *flooded = Some(Instant::now());
        }
    }

    pub fn is_flooding(&self) -> bool {
        !self.has_shown_a_token.load(Relaxed)
            && self.fruitless.lock().1.is_some_and(|at| at.elapsed() < FLOOD_REMEMBERED_FOR)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_flood_is_set_aside_and_only_until_it_ends_or_shows_a_token() {
        let host = Host::default();
        for _ in 0..1000 {
            host.note_fruitless_connection();
            advance(Duration::from_millis(25)).await;
            assert!(!host.is_flooding());
        }
        let flood = || (0..1000).for_each(|_| host.note_fruitless_connection());
        flood();
        assert!(host.is_flooding());
        advance(FLOOD_REMEMBERED_FOR).await;
        assert!(!host.is_flooding());
        flood();
        host.note_token();
        assert!(!host.is_flooding());
    }
}
