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
use commit::{Chain, Link, Moment, rollout::LEASE};
use control::clock;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use tonic::{Status, transport::Channel};

const PROBE_EVERY: Duration = Duration::from_millis(200);
/// A probe may have to connect and shake hands, however short the deadline is.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);
/// After this many failed probes in a row, nothing waits for the embedder until one succeeds.
const FAILURES_TO_DOWN: u32 = 2;
/// How long an embedder that failed a lookup is asked last. A good probe does not shorten it, since one
/// that is slow or lying passes those.
const SUSPICION: Duration = Duration::from_secs(1);
/// Room for a probe's whole reply, and for a lookup's framing. A member may be hostile, so nothing
/// longer is read.
const SPARE_BYTES: usize = 4096;

/// The seals that embedders should hold ready.
#[derive(Default)]
pub struct Wanted {
    pub seals: Vec<wire::Earlier>,
    /// After this moment, the ledger may well want others.
    pub current_until: Moment,
    /// Of the record that named them.
    pub chain: Chain,
}

impl Wanted {
    fn request(&self) -> wire::PrepareRequest {
        wire::PrepareRequest { seals: self.seals.clone(), current: clock::now() < self.current_until }
    }
}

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
    /// When it last answered a probe.
    answered: Option<Instant>,
    /// When it last failed or was overtaken, unless it has served a lookup since.
    suspected: Option<Instant>,
    /// When it last served a lookup.
    served: Option<Instant>,
    /// It let a whole deadline pass, and has been in time with no lookup or probe since.
    overdue: bool,
    /// How far its member last remembered the ledger to have got, and when it was asked.
    testimony: Option<(Link, Moment)>,
    /// When it was last asked and remembered nothing that this gateway's ledger lacks.
    corroborated: Option<Moment>,
}

impl Health {
    /// If the ledger and the bank's store both come back old, only the members know of the versions
    /// since. A member that lies about it makes itself missing, and no more.
    fn backs_the_ledger(&self) -> bool {
        self.corroborated.is_some_and(|asked| clock::now().since(asked) < LEASE)
    }
}

impl Replica {
    pub fn is_up(&self) -> bool {
        self.health().client.is_some()
    }

    pub fn answered_within(&self, span: Duration) -> bool {
        is_within(self.health().answered, span)
    }

    /// How reluctant to be to ask it for this seal. `None` means that there is no point.
    pub fn reluctance(&self, index: Digest) -> Option<(bool, usize)> {
        let health = self.health();
        let able = health.client.is_some()
            && health.backs_the_ledger()
            && health.ready.iter().any(|ready| **ready == index.0);
        able.then(|| (is_within(health.suspected, SUSPICION), self.in_flight.load(Ordering::Relaxed)))
    }

    pub fn compare_with(&self, chain: &Chain) {
        let mut health = self.health();
        if let Some((head, asked)) = health.testimony
            && chain.extends(head).is_ok()
        {
            health.corroborated = Some(asked);
        }
    }

    pub fn disputes_the_ledger(&self) -> bool {
        let health = self.health();
        is_within(health.answered, SUSPICION) && !health.backs_the_ledger()
    }

    pub fn suspect(&self) {
        self.health().suspected = Some(Instant::now());
    }

    pub fn acquit(&self) {
        let mut health = self.health();
        (health.suspected, health.served, health.overdue) = (None, Some(Instant::now()), false);
    }

    /// A lookup's deadline has passed. That says little if the embedder has served others meanwhile.
    pub fn note_silence_since(&self, asked: Instant) {
        let mut health = self.health();
        health.overdue |= health.served < Some(asked);
    }

    pub fn is_overdue(&self) -> bool {
        self.health().overdue
    }

    pub async fn look_up(&self, request: wire::LookupRequest, reply_bytes: usize) -> Result<Bytes, Status> {
        let client =
            self.health().client.clone().ok_or_else(|| Status::unavailable("the embedder is down"))?;
        let _counted = InFlight::enter(&self.in_flight);
        let reply = client.max_decoding_message_size(reply_bytes + SPARE_BYTES).lookup(request).await?;
        Ok(reply.into_inner().openings)
    }

    /// Keeps telling the embedder which seals are wanted, and learns its health from the replies.
    pub async fn probe(self: Arc<Self>, line: Line, mut wanted: watch::Receiver<Wanted>) {
        let (mut failures, patience) = (0, LEAST_PATIENCE.max(line.deadline * 5));
        // Each failure dials afresh, because TCP backs off for seconds on a line that was cut.
        while let Ok(channel) = net::channel(&line.identity, &line.address, line.peer) {
            let mut client = EmbedderClient::new(channel).max_decoding_message_size(SPARE_BYTES);
            loop {
                let (request, sent) = (wanted.borrow_and_update().request(), clock::now());
                let Ok(Ok(reply)) = timeout(patience, client.prepare(request)).await else { break };
                self.hear(reply.into_inner(), sent, &client);
                self.compare_with(&wanted.borrow().chain);
                if clock::now().since(sent) < line.deadline {
                    self.health().overdue = false;
                }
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

    fn hear(&self, reply: wire::PrepareReply, asked: Moment, client: &EmbedderClient<Channel>) {
        let wire::PrepareReply { ready, draining, head_json } = reply;
        let mut health = self.health();
        health.client = (!draining).then(|| client.clone());
        (health.ready, health.answered) = (ready, Some(Instant::now()));
        health.testimony = wire::document(&head_json).ok().map(|head| (head, asked));
    }

    fn health(&self) -> MutexGuard<'_, Health> {
        self.health.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn is_within(moment: Option<Instant>, span: Duration) -> bool {
    moment.is_some_and(|moment| moment.elapsed() < span)
}

/// How to reach an embedder.
pub struct Line {
    pub identity: Identity,
    pub address: String,
    pub peer: Peer,
    /// Of a lookup.
    pub deadline: Duration,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_good_lookup_clears_a_suspect_and_no_probe_does() {
        let (replica, client) =
            (Replica::default(), EmbedderClient::new(Channel::from_static("http://unused").connect_lazy()));
        replica.suspect();
        replica.hear(wire::PrepareReply::default(), clock::now(), &client);
        assert!(replica.is_up() && replica.health().suspected.is_some());
        replica.acquit();
        assert!(replica.health().suspected.is_none());
    }
}
