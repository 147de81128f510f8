//! A bounded set of keep-alive HTTP/1.1 connections to one gateway.

use std::sync::{Mutex, MutexGuard, PoisonError};

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use http::{Method, Request, StatusCode, Uri};
use http_body_util::{BodyExt, Full, Limited};
use tokio::sync::Semaphore;

use super::endpoint::{Connection, Endpoint};

const MAX_REPLY_BYTES: usize = 64 << 20;
/// Few enough to fit a listener's backlog. A connection that overflows it waits a whole second.
const OPENED_AT_ONCE: usize = 32;

pub(crate) type Reply = (StatusCode, Bytes);

pub(crate) struct Pool {
    pub endpoint: Endpoint,
    /// The newest is used first, which keeps the set in use small and in the processor's cache.
    idle: Mutex<Vec<Connection>>,
    /// One is held for each connection in use or being opened.
    permits: Semaphore,
    max_connections: usize,
}

impl Pool {
    pub fn new(endpoint: Endpoint, max_connections: usize) -> Self {
        Self { endpoint, idle: Mutex::default(), permits: Semaphore::new(max_connections), max_connections }
    }

    /// Waits for a free connection and then for the reply, for ever: the caller sets the deadline.
    pub async fn send(&self, method: Method, path: Uri, body: Bytes) -> Result<Reply> {
        let _permit = self.permits.acquire().await?;
        let request = || self.endpoint.request(method.clone(), path.clone(), body.clone());
        // A gateway may close an idle connection at any moment, so only a new one's failure counts.
        if let Some(connection) = self.take_idle()
            && let Ok(reply) = self.exchange(connection, request()).await
        {
            return Ok(reply);
        }
        // Boxed because a TLS handshake's state would otherwise make every request's future larger.
        let afresh = Box::pin(async { self.exchange(self.endpoint.connect().await?, request()).await });
        afresh.await.with_context(|| format!("gateway {}", self.endpoint.url))
    }

    /// Opens connections until there are `count`.
    pub async fn warm(&self, count: usize) -> Result<()> {
        self.idle().retain(|connection| !connection.is_closed());
        let open = self.idle().len() + self.max_connections - self.permits.available_permits();
        let lacking = stream::iter((open..count.min(self.max_connections)).map(Ok));
        let open_one = |_| async {
            let _permit = self.permits.acquire().await?;
            let connection = self.endpoint.connect().await?;
            self.idle().push(connection);
            Ok(())
        };
        lacking.try_for_each_concurrent(OPENED_AT_ONCE, open_one).await
    }

    async fn exchange(&self, mut connection: Connection, request: Request<Full<Bytes>>) -> Result<Reply> {
        connection.ready().await?;
        let (head, body) = connection.send_request(request).await?.into_parts();
        let body = Limited::new(body, MAX_REPLY_BYTES).collect().await.map_err(|error| anyhow!(error))?;
        self.idle().push(connection);
        Ok((head.status, body.to_bytes()))
    }

    fn take_idle(&self) -> Option<Connection> {
        let mut idle = self.idle();
        std::iter::from_fn(|| idle.pop()).find(|connection| !connection.is_closed())
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Connection>> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
