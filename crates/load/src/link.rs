//! One sender's connections to one gateway, and its view of that gateway's health.
//!
//! A gateway that is killed, draining or behind says so, with an error or a 503. One that is paused
//! or cut off says nothing, and for a while looks just like one that is waiting for a slow member.
//! A heartbeat tells them apart: the second still answers it.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use client::{
    SCORE_PATH,
    endpoint::Endpoint,
    pool::{Pool, Reply},
};
use http::{Method, StatusCode, uri::PathAndQuery};
use tokio::time::{sleep, timeout};

use crate::{DEADLINE, sender::Connections};

const HEARTBEAT: Duration = Duration::from_millis(15);
/// A gateway that has sent nothing for this long is avoided until it does.
const SILENCE: Duration = Duration::from_millis(50);
/// A gateway that has failed is left alone for this long before it is asked whether it is ready.
const REST: Duration = Duration::from_millis(400);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(1);
const REWARM_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Link {
    scoring: Pool,
    /// A pool of its own, so that a heartbeat never queues behind requests.
    heartbeats: Pool,
    warm_connections: usize,
    /// When the gateway last sent anything, or `None` from a failure until it is ready again.
    heard: Mutex<Option<Instant>>,
    /// When it lately refused requests for overload, oldest first.
    refusals: Mutex<VecDeque<Instant>>,
}

impl Link {
    pub fn new(endpoint: &Endpoint, connections: Connections) -> Self {
        Self {
            scoring: Pool::new(endpoint.clone(), connections.max),
            heartbeats: Pool::new(endpoint.clone(), 1),
            warm_connections: connections.warm,
            heard: Mutex::new(None),
            refusals: Mutex::default(),
        }
    }

    pub fn is_well(&self, now: Instant) -> bool {
        self.heard().is_some_and(|heard| now.saturating_duration_since(heard) < SILENCE)
    }

    /// The requests that it has in hand. A refused one counts until its deadline, or a gateway that
    /// refuses at once would look the quickest.
    pub fn burden(&self, now: Instant) -> usize {
        let mut refusals = self.refusals.lock().unwrap_or_else(PoisonError::into_inner);
        while refusals.pop_front_if(|&mut refused| refused + DEADLINE < now).is_some() {}
        self.scoring.under_way() + refusals.len()
    }

    pub async fn score(&self, application: Bytes) -> std::io::Result<Reply> {
        let reply = self.scoring.send(Method::POST, PathAndQuery::from_static(SCORE_PATH), application).await;
        self.note(reply.as_ref().is_ok_and(|(status, _)| !status.is_server_error()));
        if matches!(reply, Ok((StatusCode::TOO_MANY_REQUESTS, _))) {
            self.refusals.lock().unwrap_or_else(PoisonError::into_inner).push_back(Instant::now());
        }
        reply
    }

    /// Takes the gateway into use if it is ready. Fails if it cannot even be reached.
    pub async fn admit(&self, warm_timeout: Duration) -> Result<()> {
        if self.is_ready().await? {
            // Connections that are not open by then are opened by the requests that need them.
            let _ = timeout(warm_timeout, self.scoring.warm(self.warm_connections)).await;
            *self.heard() = Some(Instant::now());
        }
        Ok(())
    }

    pub async fn watch(self: Arc<Self>) {
        loop {
            while self.heard().is_some() {
                self.note(self.is_ready().await.unwrap_or(false));
                sleep(HEARTBEAT).await;
            }
            sleep(REST).await;
            let _still_down = self.admit(REWARM_TIMEOUT).await;
        }
    }

    async fn is_ready(&self) -> Result<bool> {
        let heartbeat = self.heartbeats.send(Method::GET, PathAndQuery::from_static("/readyz"), Bytes::new());
        let silent = || format!("gateway {} is silent", self.heartbeats.endpoint.url);
        let (status, _) = timeout(HEARTBEAT_TIMEOUT, heartbeat).await.with_context(silent)??;
        Ok(status == StatusCode::OK)
    }

    fn note(&self, success: bool) {
        let mut heard = self.heard();
        *heard = (success && heard.is_some()).then(Instant::now);
    }

    fn heard(&self) -> MutexGuard<'_, Option<Instant>> {
        self.heard.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
