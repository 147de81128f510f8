//! One embedder, as one gateway sees it.

use std::{
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use charter::Digest;
use cluster::{
    identity::{Identity, Peer},
    net,
    wire::{self, embedder_client::EmbedderClient},
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use tonic::{Status, transport::Channel};

const PROBE_EVERY: Duration = Duration::from_millis(200);
/// After this many failed probes in a row, nothing waits for the embedder until one succeeds.
const FAILURES_TO_DOWN: u32 = 2;

#[derive(Default)]
pub struct Replica {
    health: Mutex<Health>,
    in_flight: AtomicUsize,
}

#[derive(Default)]
struct Health {
    /// Absent while the embedder is down or leaving.
    client: Option<EmbedderClient<Channel>>,
    /// The indexes of the seals that it has loaded.
    ready: Vec<Bytes>,
    /// It has failed, or been overtaken, since its last good probe.
    suspect: bool,
}

impl Replica {
    pub fn is_up(&self) -> bool {
        self.health().client.is_some()
    }

    /// How reluctant to be to ask it for this seal. `None` means that there is no point.
    pub fn reluctance(&self, index: Digest) -> Option<(bool, usize)> {
        let health = self.health();
        let able = health.client.is_some() && health.ready.iter().any(|ready| **ready == index.0);
        able.then(|| (health.suspect, self.in_flight.load(Ordering::Relaxed)))
    }

    pub fn suspect(&self) {
        self.health().suspect = true;
    }

    pub async fn look_up(&self, request: wire::LookupRequest) -> Result<Bytes, Status> {
        let mut client =
            self.health().client.clone().ok_or_else(|| Status::unavailable("the embedder is down"))?;
        let _counted = InFlight::enter(&self.in_flight);
        Ok(client.lookup(request).await?.into_inner().openings)
    }

    /// Keeps telling the embedder which seals are wanted, and learns its health from the replies.
    pub async fn probe(self: Arc<Self>, line: Line, mut wanted: watch::Receiver<wire::PrepareRequest>) {
        let mut failures = 0;
        // Each failure dials afresh, because TCP backs off for seconds on a line that was cut.
        while let Ok(channel) = net::channel(&line.identity, &line.address, line.peer) {
            let mut client = EmbedderClient::new(channel).max_decoding_message_size(wire::MAX_MESSAGE_BYTES);
            loop {
                let request = wanted.borrow_and_update().clone();
                let Ok(Ok(reply)) = timeout(line.patience, client.prepare(request)).await else { break };
                let wire::PrepareReply { ready, draining } = reply.into_inner();
                *self.health() =
                    Health { client: (!draining).then(|| client.clone()), ready, suspect: false };
                failures = 0;
                timeout(PROBE_EVERY, wanted.changed()).await.ok();
            }
            failures += 1;
            self.suspect();
            if failures >= FAILURES_TO_DOWN {
                if self.health().client.take().is_some() {
                    tracing::warn!(address = line.address, "an embedder is down");
                }
                sleep(PROBE_EVERY).await;
            }
        }
    }

    fn health(&self) -> MutexGuard<'_, Health> {
        self.health.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// How to reach an embedder.
pub struct Line {
    pub identity: Identity,
    pub address: String,
    pub peer: Peer,
    pub patience: Duration,
}

struct InFlight<'a>(&'a AtomicUsize);

impl<'a> InFlight<'a> {
    fn enter(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Ordering::Relaxed);
        Self(count)
    }
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}
