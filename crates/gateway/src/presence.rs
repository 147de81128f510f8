//! Which members are present.
//!
//! A gateway holds every member's embeddings, but only the member can say that they are still current.
//! So the gateway pings each member's embedders many times a second, whatever its traffic. A member is
//! *present* for a version if a ping sent within the charter's `serving.presence_ms` has been answered,
//! and the answer stands by that version.
//!
//! An answer also says how far the member remembers the ledger to have got. If the ledger and the bank's
//! store both come back from old backups, only the members know of the versions since, so a member that
//! remembers more than this gateway has read is not present. One that lies about it harms only itself.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use charter::{MemberId, MemberSet, Publication, Role, SignedVersion, Version};
use cluster::{
    Node,
    identity::Peer,
    net,
    wire::{self, embedder_client::EmbedderClient},
};
use commit::{Chain, Link, Moment, Record};
use control::{clock, ledger::directory::Directory};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::watch,
    time::{Instant, Interval, MissedTickBehavior, interval, sleep, sleep_until},
};
use tokio_util::task::AbortOnDropHandle;
use tonic::transport::Channel;

use crate::metrics::Metrics;

/// Pings do not wait for each other, so that TCP notices a lost packet from the next one, and sends it
/// again long before its own timer would. This many are sent within the presence limit.
const PINGS_PER_LIMIT: u32 = 8;
const SLOWEST_PING_INTERVAL: Duration = Duration::from_millis(100);
const MAX_PINGS_IN_FLIGHT: usize = 16;
/// A member may be hostile, so no longer reply is read.
const MAX_REPLY_BYTES: usize = 1024;

/// A connection that is silent for twice the presence limit, and at least this long, is made afresh.
/// TCP would back off for seconds on a line that was cut.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);
const REDIAL_AFTER: Duration = Duration::from_millis(200);

/// However many embedders a member lists, together they get the pings of this many, and one dial in
/// each [`DIAL_SPACING`]. That is the most that a member can make a gateway spend.
const FULLY_PINGED_EMBEDDERS: u32 = 4;
const DIAL_SPACING: Duration = Duration::from_millis(40);

/// How often a request that waits for the first replies after a pause looks again.
const CATCH_UP_POLL: Duration = Duration::from_millis(2);

const DISCOVER_EVERY: Duration = Duration::from_millis(250);
/// An embedder that has left the directory may come back while there is no coordinator to tell.
const REMEMBERED: Duration = Duration::from_hours(2);
/// If more of a member's embedders than this have answered, those that have left the directory are
/// forgotten at once.
const MAX_EMBEDDERS: usize = 16;

/// Stands for the time until which a member is present, if it has never been.
const NEVER: u64 = 0;

/// Until when each member is present for one version. Scoring reads it without a lock.
pub struct Presence {
    /// By member, in nanoseconds of this machine's monotonic clock.
    until: Vec<AtomicU64>,
    signed: Vec<SignedVersion>,
}

impl Presence {
    fn new(publication: &Publication) -> Self {
        let signed: Vec<_> = publication.signed_versions().collect();
        Self { until: signed.iter().map(|_| AtomicU64::new(NEVER)).collect(), signed }
    }

    /// The members that are not present at this moment.
    pub fn missing(&self, now: Moment) -> MemberSet {
        let members = (0..).map(MemberId).zip(&self.until);
        members
            .filter(|(_, until)| until.load(Relaxed) <= nanoseconds(now))
            .map(|(member, _)| member)
            .collect()
    }

    /// Whether each of these members was present at some time within `span` before `now`. One that has
    /// never stood by this version, as far as this gateway has heard, was not.
    pub fn were_present_within(&self, members: MemberSet, span: Duration, now: Moment) -> bool {
        members.iter().all(|member| match self.until[member.index()].load(Relaxed) {
            NEVER => false,
            until => now.since(Moment(Duration::from_nanos(until))) < span,
        })
    }

    fn extend(&self, member: MemberId, until: Moment) {
        self.until[member.index()].fetch_max(nanoseconds(until), Relaxed);
    }
}

fn nanoseconds(moment: Moment) -> u64 {
    moment.0.as_nanos() as u64
}

/// The members' embedders, as one gateway sees them.
pub struct Members {
    node: Arc<Node>,
    metrics: Arc<Metrics>,
    wanted: watch::Sender<Wanted>,
    /// By member.
    pools: Vec<Pool>,
    pauses: Mutex<Pauses>,
}

/// Notices that the gateway has not been running, and so has sent no pings.
#[derive(Default)]
struct Pauses {
    last_running: Moment,
    last_resumed: Moment,
}

impl Pauses {
    /// Whether a pause of half the presence limit or more is under way, or ended within the limit.
    fn is_recent(&self, limit: Duration, now: Moment) -> bool {
        now.since(self.last_running) > limit / 2 || now.since(self.last_resumed) < limit
    }

    fn note_running(&mut self, limit: Duration, now: Moment) {
        if now.since(self.last_running) > limit / 2 {
            self.last_resumed = now;
        }
        self.last_running = now;
    }
}

/// What this gateway last read in the ledger.
#[derive(Default)]
struct Wanted {
    versions: BTreeMap<Version, Arc<Presence>>,
    chain: Chain,
    /// When that read began.
    read_at: Moment,
}

/// One member's embedders, by address.
struct Pool {
    embedders: Mutex<BTreeMap<String, Pinged>>,
    pings: RateLimit,
    dials: RateLimit,
}

type Pinged = (Arc<Mutex<Embedder>>, AbortOnDropHandle<()>);

/// What one embedder has said.
#[derive(Default)]
struct Embedder {
    /// When its latest reply came.
    answered: Option<Instant>,
    testimony: Option<Testimony>,
    /// When it was last asked and remembered nothing that this gateway's ledger lacks.
    corroborated: Option<Moment>,
}

/// The head of the ledger that an embedder last remembered.
#[derive(Clone, Copy)]
struct Testimony {
    head: Link,
    /// When the latest ping with this answer was sent.
    asked: Moment,
    /// When the first such answer came. Any read of the ledger that begins later must find this head.
    first_heard: Moment,
}

impl Embedder {
    fn hear(&mut self, head: Link, asked: Moment) {
        let repeated = self.testimony.filter(|earlier| earlier.head == head);
        let first_heard = repeated.map_or_else(clock::now, |earlier| earlier.first_heard);
        (self.answered, self.testimony) =
            (Some(Instant::now()), Some(Testimony { head, asked, first_heard }));
    }

    fn compare_with(&mut self, ledger: &Wanted) {
        let Some(Testimony { head, asked, first_heard }) = self.testimony else { return };
        if ledger.chain.extends(head).is_ok() {
            self.corroborated = Some(asked);
        } else if ledger.read_at > first_heard {
            self.corroborated = None;
        }
    }

    /// A member may rightly be ahead of a gateway that cannot reach the ledger. Its earlier word then
    /// holds for as long as a lease does, since no other version can become active in that time.
    fn backs_the_ledger(&self, lease: Duration) -> bool {
        self.corroborated.is_some_and(|asked| clock::now().since(asked) < lease)
    }

    fn answered_within(&self, span: Duration) -> bool {
        self.answered.is_some_and(|answered| answered.elapsed() < span)
    }
}

impl Members {
    pub fn new(node: Arc<Node>, metrics: Arc<Metrics>) -> Self {
        let pool = |_| Pool {
            embedders: Mutex::default(),
            pings: RateLimit::new(ping_interval(&node) / FULLY_PINGED_EMBEDDERS),
            dials: RateLimit::new(DIAL_SPACING),
        };
        Self {
            pools: node.charter.members.iter().map(pool).collect(),
            node,
            metrics,
            wanted: watch::Sender::default(),
            pauses: Mutex::default(),
        }
    }

    /// From now on, asks the members about the versions that this record names, and returns their presences.
    pub fn follow(&self, record: &Record, read_at: Moment) -> BTreeMap<Version, Arc<Presence>> {
        let mut versions = BTreeMap::new();
        for publication in record.serving.wanted() {
            let known = self.wanted.borrow().versions.get(&publication.version).cloned();
            versions
                .insert(publication.version, known.unwrap_or_else(|| Arc::new(Presence::new(publication))));
        }
        self.wanted.send_replace(Wanted { versions: versions.clone(), chain: record.chain.clone(), read_at });
        for pool in &self.pools {
            lock(&pool.embedders)
                .values()
                .for_each(|(embedder, _)| lock(embedder).compare_with(&self.wanted.borrow()));
        }
        versions
    }

    /// Returns once every member is present, or this gateway has run for long enough to have heard from
    /// them. Its own pause would otherwise be put down to members that it had not asked.
    pub async fn catch_up(&self, presence: &Presence) {
        let limit = self.node.charter.serving.presence();
        while !presence.missing(clock::now()).is_empty() && lock(&self.pauses).is_recent(limit, clock::now())
        {
            sleep(CATCH_UP_POLL).await;
        }
    }

    pub async fn watch_for_pauses(&self) -> Infallible {
        let mut ticks = ticks(ping_interval(&self.node));
        loop {
            ticks.tick().await;
            lock(&self.pauses).note_running(self.node.charter.serving.presence(), clock::now());
        }
    }

    /// The members that answer, and remember more of the ledger than this gateway has read.
    pub fn disputing(&self) -> MemberSet {
        let lease = self.node.charter.serving.lease();
        let disputes = |it: &Embedder| it.answered_within(self.patience()) && !it.backs_the_ledger(lease);
        self.node.charter.everyone().iter().filter(|&member| self.count(member, disputes) > 0).collect()
    }

    /// Whether this embedder is answering, or `None` if the gateway has yet to hear of it.
    pub fn is_up(&self, member: MemberId, address: &str) -> Option<bool> {
        let embedders = lock(&self.pools[member.index()].embedders);
        embedders.get(address).map(|(embedder, _)| lock(embedder).answered_within(self.patience()))
    }

    /// Pings every embedder in the directory. While the ledger is away, those last seen there are kept.
    pub async fn keep_pinging(self: &Arc<Self>, directory: Directory) -> Infallible {
        let mut listed = vec![Vec::new(); self.pools.len()];
        let (mut listing, mut ticks) = (Box::pin(directory.addresses(Role::Embedder)), ticks(DISCOVER_EVERY));
        loop {
            ticks.tick().await;
            // The gauges must go on moving while a listing hangs.
            if let Ok(found) = tokio::time::timeout(DISCOVER_EVERY, &mut listing).await {
                listed = found.unwrap_or(listed);
                listing = Box::pin(directory.addresses(Role::Embedder));
            }
            for (member, addresses) in (0..).map(MemberId).zip(&listed) {
                self.discover(member, addresses);
                let up = self.count(member, |embedder| embedder.answered_within(self.patience()));
                self.metrics.of(member).embedders_up.set(up as i64);
            }
        }
    }

    fn discover(self: &Arc<Self>, member: MemberId, addresses: &[String]) {
        let mut embedders = lock(&self.pools[member.index()].embedders);
        // Addresses that never answered do not count, or listing made-up ones would displace the real ones.
        let answering = embedders.values().filter(|(it, _)| lock(it).answered_within(REMEMBERED));
        let has_room = answering.count() <= MAX_EMBEDDERS;
        embedders.retain(|address, (embedder, _)| {
            addresses.contains(address) || has_room && lock(embedder).answered_within(REMEMBERED)
        });
        for address in addresses {
            embedders.entry(address.clone()).or_insert_with(|| {
                let embedder = Arc::<Mutex<Embedder>>::default();
                let pinging = self.clone().keep_connected(member, address.clone(), embedder.clone());
                (embedder, AbortOnDropHandle::new(tokio::spawn(pinging)))
            });
        }
    }

    async fn keep_connected(
        self: Arc<Self>,
        member: MemberId,
        address: String,
        embedder: Arc<Mutex<Embedder>>,
    ) {
        let peer = Peer { member, role: Role::Embedder };
        loop {
            self.pools[member.index()].dials.wait().await;
            let dialled = Instant::now();
            let Ok(channel) = net::channel(&self.node.identity, &address, peer) else { return };
            let client = EmbedderClient::new(channel).max_decoding_message_size(MAX_REPLY_BYTES);
            self.ping_until_silent(member, client, &embedder).await;
            sleep_until(dialled + REDIAL_AFTER).await;
        }
    }

    async fn ping_until_silent(
        &self,
        member: MemberId,
        client: EmbedderClient<Channel>,
        embedder: &Mutex<Embedder>,
    ) {
        let (mut in_flight, mut heard) = (FuturesUnordered::new(), Instant::now());
        // The first ping has to connect, and takes no turn from the embedders that are answering.
        in_flight.push(self.ping(member, client.clone(), embedder));
        let turns = futures::stream::unfold(ticks(ping_interval(&self.node)), async |mut ticks| {
            ticks.tick().await;
            self.pools[member.index()].pings.wait().await;
            Some(((), ticks))
        });
        let (mut turns, mut connected) = (std::pin::pin!(turns), false);
        loop {
            tokio::select! {
                biased;
                Some(answered) = in_flight.next() => match answered {
                    Ok(()) => (heard, connected) = (Instant::now(), true),
                    Err(_) => return,
                },
                _ = turns.next(), if connected && in_flight.len() < MAX_PINGS_IN_FLIGHT => {
                    if in_flight.is_empty() {
                        heard = Instant::now();
                    }
                    in_flight.push(self.ping(member, client.clone(), embedder));
                }
                () = sleep_until(heard + self.patience()), if !in_flight.is_empty() => return,
            }
        }
    }

    async fn ping(
        &self,
        member: MemberId,
        mut client: EmbedderClient<Channel>,
        embedder: &Mutex<Embedder>,
    ) -> Result<(), tonic::Status> {
        // A publication that lacks this member's signature is never loaded, so nothing is lost by skipping it.
        let signed =
            |presence: &Arc<Presence>| Some((presence.clone(), presence.signed.get(member.index())?.into()));
        let (asked, versions): (Vec<_>, _) =
            self.wanted.borrow().versions.values().filter_map(signed).unzip();
        let sent = clock::now();
        let reply = client.ping(wire::PresenceRequest { versions }).await?.into_inner();
        let head = wire::document(&reply.head_json)?;

        let (mut embedder, terms) = (lock(embedder), &self.node.charter.serving);
        embedder.hear(head, sent);
        embedder.compare_with(&self.wanted.borrow());
        if embedder.backs_the_ledger(terms.lease()) {
            let stood_by = asked.iter().zip(reply.stands_by).filter(|&(_, stands_by)| stands_by);
            stood_by.for_each(|(presence, _)| presence.extend(member, sent + terms.presence()));
        }
        Ok(())
    }

    fn count(&self, member: MemberId, chosen: impl Fn(&Embedder) -> bool) -> usize {
        lock(&self.pools[member.index()].embedders).values().filter(|(it, _)| chosen(&lock(it))).count()
    }

    fn patience(&self) -> Duration {
        LEAST_PATIENCE.max(2 * self.node.charter.serving.presence())
    }
}

fn ping_interval(node: &Node) -> Duration {
    SLOWEST_PING_INTERVAL.min(node.charter.serving.presence() / PINGS_PER_LIMIT)
}

/// Lets those who wait through one at a time, in order, with at least a given time between them.
struct RateLimit(tokio::sync::Mutex<Interval>);

impl RateLimit {
    fn new(spacing: Duration) -> Self {
        Self(ticks(spacing).into())
    }

    async fn wait(&self) {
        self.0.lock().await.tick().await;
    }
}

fn ticks(period: Duration) -> Interval {
    let mut ticks = interval(period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_that_is_ahead_disputes_only_a_read_that_began_after_it_said_so() {
        let (mut embedder, lease) = (Embedder::default(), Duration::MAX);
        let earlier = Wanted { read_at: clock::now(), ..Wanted::default() };
        for head in [Link::default(), Link { height: 1, ..Link::default() }] {
            embedder.hear(head, clock::now());
            embedder.compare_with(&earlier);
            assert!(embedder.backs_the_ledger(lease));
        }

        // Pings are more frequent than reads, so repeating a head must not make it new again.
        let Testimony { head, first_heard, .. } = embedder.testimony.unwrap();
        let later = Wanted { read_at: first_heard + Duration::from_nanos(1), ..Wanted::default() };
        embedder.hear(head, clock::now());
        embedder.compare_with(&later);
        assert!(!embedder.backs_the_ledger(lease));
    }
}
