//! A bounded set of lanes to one gateway. A lane carries one request at a time, and is a connection of
//! HTTP/1.1 or a stream of HTTP/2.
//!
//! A request that finds none idle takes whichever comes first: one that is given back, or a turn to
//! open a connection. If each opened its own, a moment's delay would start thousands of TLS handshakes,
//! which would cause a longer one.

use std::{
    collections::BTreeMap,
    io,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::future::try_join_all;
use http::{Method, Request, StatusCode, uri::PathAndQuery};
use parking_lot::Mutex;
use tokio::{
    sync::{AcquireError, Semaphore, SemaphorePermit},
    time::timeout,
};

use crate::{Error, endpoint::Endpoint, lane::Lane};

const OPENED_AT_ONCE: usize = 4;
/// An attempt that was lost on the way must not keep its turn for long.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// After a connection fails to open, requests fail at once for this long, so that a gateway that is down or
/// starting up is not sent one for each of them.
const RECONNECT_PAUSE: Duration = Duration::from_millis(10);

pub type Reply = (StatusCode, Bytes);

/// Lanes are numbered in the order in which they were opened.
type Numbered = (u64, Lane);

pub struct Pool {
    endpoint: Endpoint,
    idle: Mutex<BTreeMap<u64, Lane>>,
    /// The next request takes the first idle lane from this number on. Streams of HTTP/2 go round in order, so
    /// that neighbours share a connection's packets, and yet each of the gateway's threads gets its part.
    /// Over HTTP/1.1 it stays at zero, which keeps requests on few connections after a burst has opened many.
    next: AtomicU64,
    opened: AtomicU64,
    /// Counts `idle`, and serves those who wait for one in order.
    available: Semaphore,
    opening: Semaphore,
    /// One is held for each request under way.
    permits: Semaphore,
    max_lanes: usize,
    /// When a connection last failed to open, and why.
    last_failure: Mutex<Option<(Instant, String)>>,
}

impl Pool {
    pub fn new(endpoint: Endpoint, max_lanes: usize) -> Self {
        let [available, opening, permits] = [0, OPENED_AT_ONCE, max_lanes].map(Semaphore::new);
        Self {
            endpoint,
            idle: Mutex::default(),
            next: AtomicU64::new(0),
            opened: AtomicU64::new(0),
            available,
            opening,
            permits,
            max_lanes,
            last_failure: Mutex::default(),
        }
    }

    /// Waits for a free lane and then for the reply, for ever: the caller sets the deadline.
    pub async fn send(&self, method: Method, path: PathAndQuery, body: Bytes) -> Result<Reply, Error> {
        let _permit = self.permits.acquire().await;
        let request = || self.endpoint.request(method.clone(), path.clone(), body.clone());
        let turn = tokio::select! {
            biased;
            lane = self.take_idle() => match self.exchange(lane, request).await {
                Ok(reply) => return Ok(reply),
                // A gateway may close an idle connection at any moment, so only a new one's failure counts.
                Err(_) => self.opening.acquire().await,
            },
            turn = self.opening.acquire() => turn,
        };
        // Boxed because a TLS handshake's state would otherwise make every request's future larger.
        let afresh = Box::pin(async { self.exchange(self.open(turn).await?, request).await });
        afresh
            .await
            .map_err(|cause| Error::Connection { url: self.endpoint.url.clone(), cause: cause.to_string() })
    }

    pub async fn send_within(
        &self,
        waited: Duration,
        method: Method,
        path: PathAndQuery,
        body: Bytes,
    ) -> Result<Reply, Error> {
        let reply = timeout(waited, self.send(method, path, body)).await;
        reply.map_err(|_| Error::Silent { url: self.endpoint.url.clone(), waited })?
    }

    pub fn close_idle(&self) {
        for _ in 0..self.available.forget_permits(usize::MAX) {
            self.idle.lock().pop_last();
        }
    }

    /// Opens connections until there are `count` lanes.
    pub async fn warm(&self, count: usize) -> io::Result<()> {
        self.forget_closed();
        let open_enough = async || {
            while self.available.available_permits() + self.under_way() < count.min(self.max_lanes) {
                self.give_back(self.open(self.opening.acquire().await).await?);
            }
            Ok(())
        };
        try_join_all((0..OPENED_AT_ONCE).map(|_| open_enough())).await.map(drop)
    }

    fn forget_closed(&self) {
        // A lane whose permit has gone belongs to the request that is about to take it.
        self.idle.lock().retain(|_, lane| !lane.is_closed() || self.available.forget_permits(1) == 0);
    }

    fn under_way(&self) -> usize {
        self.max_lanes - self.permits.available_permits()
    }

    /// Returns one lane of a new connection, and leaves any others idle.
    async fn open(&self, _turn: Result<SemaphorePermit<'_>, AcquireError>) -> io::Result<Numbered> {
        let last_failure = || self.last_failure.lock();
        if let Some((_, cause)) = last_failure().as_ref().filter(|(at, _)| at.elapsed() < RECONNECT_PAUSE) {
            return Err(io::Error::other(cause.clone()));
        }
        let opened = timeout(CONNECT_TIMEOUT, self.endpoint.connect()).await?;
        let lanes =
            opened.inspect_err(|cause| *last_failure() = Some((Instant::now(), cause.to_string())))?;
        let mut lanes = (self.opened.fetch_add(lanes.len() as u64, Relaxed)..).zip(lanes);
        let first = lanes.next().expect("a connection has a lane");
        lanes.for_each(|lane| self.give_back(lane));
        Ok(first)
    }

    async fn exchange(
        &self,
        (number, mut lane): Numbered,
        request: impl FnOnce() -> Request<Bytes>,
    ) -> io::Result<Reply> {
        let reply = lane.send(request).await?;
        self.give_back((number, lane));
        Ok(reply)
    }

    async fn take_idle(&self) -> Numbered {
        loop {
            self.available.acquire().await.map(SemaphorePermit::forget).ok();
            let mut idle = self.idle.lock();
            let next = idle.range(self.next.load(Relaxed)..).chain(&*idle).next().map(|(&number, _)| number);
            if let Some((number, mut lane)) = next.and_then(|number| idle.remove_entry(&number))
                && !lane.is_closed()
            {
                if matches!(lane, Lane::Stream(_)) {
                    self.next.store(number + 1, Relaxed);
                }
                return (number, lane);
            }
        }
    }

    fn give_back(&self, (number, lane): Numbered) {
        self.idle.lock().insert(number, lane);
        self.available.add_permits(1);
    }
}
