//! A bounded set of keep-alive HTTP/1.1 connections to one gateway.
//!
//! A request that finds none idle takes whichever comes first: one that is given back, or a turn to
//! open another. If each opened its own, a moment's delay would start thousands of TLS handshakes,
//! which would cause a longer one.

use std::{
    io,
    sync::{Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use http::{Method, Request, StatusCode, Uri};
use http_body_util::{BodyExt, Full, Limited};
use tokio::{
    sync::{AcquireError, Semaphore, SemaphorePermit},
    time::timeout,
};

use super::endpoint::{Connection, Endpoint};

const MAX_REPLY_BYTES: usize = 64 << 20;
const OPENED_AT_ONCE: usize = 4;
/// An attempt that was lost on the way must not keep its turn for long.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) type Reply = (StatusCode, Bytes);

pub(crate) struct Pool {
    pub endpoint: Endpoint,
    /// The newest is used first, which keeps the set in use small and in the processor's cache.
    idle: Mutex<Vec<Connection>>,
    /// Counts `idle`, and serves those who wait for one in order.
    available: Semaphore,
    opening: Semaphore,
    /// One is held for each request under way.
    permits: Semaphore,
    max_connections: usize,
}

impl Pool {
    pub fn new(endpoint: Endpoint, max_connections: usize) -> Self {
        let [available, opening, permits] = [0, OPENED_AT_ONCE, max_connections].map(Semaphore::new);
        Self { endpoint, idle: Mutex::default(), available, opening, permits, max_connections }
    }

    /// Waits for a free connection and then for the reply, for ever: the caller sets the deadline.
    /// The error is not `anyhow`'s, whose backtrace costs more than a request.
    pub async fn send(&self, method: Method, path: Uri, body: Bytes) -> io::Result<Reply> {
        let _permit = self.permits.acquire().await;
        let request = || self.endpoint.request(method.clone(), path.clone(), body.clone());
        let turn = tokio::select! {
            biased;
            connection = self.take_idle() => match self.exchange(connection, request()).await {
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

    /// Opens connections until there are `count`.
    pub async fn warm(&self, count: usize) -> io::Result<()> {
        let idle = self.available.forget_permits(usize::MAX);
        let kept: Vec<_> = (0..idle).filter_map(|_| self.idle().pop()).filter(|c| !c.is_closed()).collect();
        let open = kept.len() + self.max_connections - self.permits.available_permits();
        kept.into_iter().rev().for_each(|connection| self.give_back(connection));

        let lacking = stream::iter((open..count.min(self.max_connections)).map(Ok));
        let open_one = |_| async {
            self.open(self.opening.acquire().await).await.map(|connection| self.give_back(connection))
        };
        lacking.try_for_each_concurrent(OPENED_AT_ONCE, open_one).await
    }

    async fn open(&self, _turn: Result<SemaphorePermit<'_>, AcquireError>) -> io::Result<Connection> {
        timeout(CONNECT_TIMEOUT, self.endpoint.connect()).await?
    }

    async fn exchange(&self, mut connection: Connection, request: Request<Full<Bytes>>) -> io::Result<Reply> {
        connection.ready().await.map_err(io::Error::other)?;
        let (head, body) = connection.send_request(request).await.map_err(io::Error::other)?.into_parts();
        let body = Limited::new(body, MAX_REPLY_BYTES).collect().await.map_err(io::Error::other)?;
        self.give_back(connection);
        Ok((head.status, body.to_bytes()))
    }

    async fn take_idle(&self) -> Connection {
        loop {
            self.available.acquire().await.map(SemaphorePermit::forget).ok();
            if let Some(connection) = self.idle().pop().filter(|connection| !connection.is_closed()) {
                return connection;
            }
        }
    }

    fn give_back(&self, connection: Connection) {
        self.idle().push(connection);
        self.available.add_permits(1);
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Connection>> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
