//! A bounded set of lanes to one gateway.
//!
//! A request that finds none idle takes whichever comes first: one that is given back, or a turn to
//! open a connection. If each opened its own, a moment's delay would start thousands of TLS handshakes,
//! which would cause a longer one.

use std::{
    io,
    sync::{Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use bytes::Bytes;
use futures::future::try_join_all;
use http::{Method, Request, StatusCode, uri::PathAndQuery};
use http_body_util::{BodyExt, Full, Limited};
use tokio::{
    sync::{AcquireError, Semaphore, SemaphorePermit},
    time::timeout,
};

use super::endpoint::{Endpoint, Lane};

const MAX_REPLY_BYTES: usize = 64 << 20;
const OPENED_AT_ONCE: usize = 4;
/// An attempt that was lost on the way must not keep its turn for long.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

pub type Reply = (StatusCode, Bytes);

pub struct Pool {
    pub endpoint: Endpoint,
    /// The newest is used first, which keeps the set in use small and in the processor's cache.
    idle: Mutex<Vec<Lane>>,
    /// Counts `idle`, and serves those who wait for one in order.
    available: Semaphore,
    opening: Semaphore,
    /// One is held for each request under way.
    permits: Semaphore,
    max_lanes: usize,
}

impl Pool {
    pub fn new(endpoint: Endpoint, max_lanes: usize) -> Self {
        let [available, opening, permits] = [0, OPENED_AT_ONCE, max_lanes].map(Semaphore::new);
        Self { endpoint, idle: Mutex::default(), available, opening, permits, max_lanes }
    }

    /// Waits for a free lane and then for the reply, for ever: the caller sets the deadline.
    /// The error is not `anyhow`'s, whose backtrace costs more than a request.
    pub async fn send(&self, method: Method, path: PathAndQuery, body: Bytes) -> io::Result<Reply> {
        let _permit = self.permits.acquire().await;
        let request = || self.endpoint.request(method.clone(), path.clone(), body.clone());
        let turn = tokio::select! {
            biased;
            lane = self.take_idle() => match self.exchange(lane, request()).await {
                Ok(reply) => return Ok(reply),
                // A gateway may close an idle connection at any moment, so only a new one's failure counts.
                Err(_) => self.opening.acquire().await,
            },
            turn = self.opening.acquire() => turn,
        };
        // Boxed because a TLS handshake's state would otherwise make every request's future larger.
        let afresh = Box::pin(async { self.exchange(self.open(turn).await?, request()).await });
        afresh.await.map_err(|error| io::Error::other(format!("gateway {}: {error}", self.endpoint.url)))
    }

    /// Opens connections until there are `count` lanes.
    pub async fn warm(&self, count: usize) -> io::Result<()> {
        let idle = self.available.forget_permits(usize::MAX);
        let kept: Vec<_> =
            (0..idle).filter_map(|_| self.idle().pop()).filter(|lane| !lane.is_closed()).collect();
        kept.into_iter().rev().for_each(|lane| self.give_back(lane));

        let open_enough = async || {
            while self.available.available_permits() + self.under_way() < count.min(self.max_lanes) {
                self.give_back(self.open(self.opening.acquire().await).await?);
            }
            Ok(())
        };
        try_join_all((0..OPENED_AT_ONCE).map(|_| open_enough())).await.map(drop)
    }

    pub fn under_way(&self) -> usize {
        self.max_lanes - self.permits.available_permits()
    }

    /// Returns one lane of a new connection, and leaves any others idle.
    async fn open(&self, _turn: Result<SemaphorePermit<'_>, AcquireError>) -> io::Result<Lane> {
        let mut lanes = timeout(CONNECT_TIMEOUT, self.endpoint.connect()).await??;
        let first = lanes.pop().expect("a connection has a lane");
        lanes.into_iter().for_each(|lane| self.give_back(lane));
        Ok(first)
    }

    async fn exchange(&self, mut lane: Lane, request: Request<Full<Bytes>>) -> io::Result<Reply> {
        let (head, body) = lane.send(request).await.map_err(io::Error::other)?.into_parts();
        let body = Limited::new(body, MAX_REPLY_BYTES).collect().await.map_err(io::Error::other)?;
        self.give_back(lane);
        Ok((head.status, body.to_bytes()))
    }

    async fn take_idle(&self) -> Lane {
        loop {
            self.available.acquire().await.map(SemaphorePermit::forget).ok();
            if let Some(lane) = self.idle().pop().filter(|lane| !lane.is_closed()) {
                return lane;
            }
        }
    }

    fn give_back(&self, lane: Lane) {
        self.idle().push(lane);
        self.available.add_permits(1);
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Lane>> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
