//! A bounded set of lanes to one gateway. A lane carries one request at a time, and is a connection of
//! HTTP/1.1 or a stream of HTTP/2.
//!
//! A request that finds none idle takes whichever comes first: one that is given back, or a turn to
//! open a connection. If each opened its own, a moment's delay would start thousands of TLS handshakes,
//! which would cause a longer one.

use std::{
    io,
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

use crate::{
    Error,
    endpoint::Endpoint,
    lane::Lane,
    lanes::{Lanes, Taken},
};

const OPENED_AT_ONCE: usize = 4;
/// An attempt that was lost on the way must not keep its turn for long.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// After a connection fails to open, requests fail at once for this long, so that a gateway that is down or
/// starting up is not sent one for each of them.
const RECONNECT_PAUSE: Duration = Duration::from_millis(10);

pub type Reply = (StatusCode, Bytes);

pub struct Pool {
    endpoint: Endpoint,
    lanes: Mutex<Lanes<Lane>>,
    /// Counts the idle lanes, and serves those who wait for one in order.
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
            lanes: Mutex::new(Lanes::new()),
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
            self.lanes.lock().drop_newest();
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
        self.lanes.lock().retain(|lane| !lane.is_closed() || self.available.forget_permits(1) == 0);
    }

    fn under_way(&self) -> usize {
        self.max_lanes - self.permits.available_permits()
    }

    /// Returns one lane of a new connection, and leaves any others idle.
    async fn open(&self, _turn: Result<SemaphorePermit<'_>, AcquireError>) -> io::Result<Taken<Lane>> {
        let last_failure = || self.last_failure.lock();
        if let Some((_, cause)) = last_failure().as_ref().filter(|(at, _)| at.elapsed() < RECONNECT_PAUSE) {
            return Err(io::Error::other(cause.clone()));
        }
        let opened = timeout(CONNECT_TIMEOUT, self.endpoint.connect()).await?;
        let lanes =
            opened.inspect_err(|cause| *last_failure() = Some((Instant::now(), cause.to_string())))?;
        let others = lanes.len() - 1;
        let first = self.lanes.lock().add_connection(lanes);
        self.available.add_permits(others);
        Ok(first)
    }

    async fn exchange(
        &self,
        mut taken: Taken<Lane>,
        request: impl FnOnce() -> Request<Bytes>,
    ) -> io::Result<Reply> {
        let reply = taken.lane.send(request).await?;
        self.give_back(taken);
        Ok(reply)
    }

    async fn take_idle(&self) -> Taken<Lane> {
        loop {
            self.available.acquire().await.map(SemaphorePermit::forget).ok();
            if let Some(mut taken) = self.lanes.lock().take()
                && !taken.lane.is_closed()
            {
                return taken;
            }
        }
    }

    fn give_back(&self, taken: Taken<Lane>) {
        self.lanes.lock().give_back(taken);
        self.available.add_permits(1);
    }
}
