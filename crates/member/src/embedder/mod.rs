//! Keeps a member present, and its embeddings fresh.
//!
//! Gateways already hold the member's sealed embeddings, and give full answers only while one of its embedders
//! answers their pings. A ping names no customer, so the member learns nothing of who applies, and has no way to
//! treat one applicant differently from another.
//!
//! The member's changed rows come in through [`intake`], wait in its log, and leave as embeddings through [`changes`].

mod backlog;
mod changes;
mod gateways;
mod headroom;
mod intake;
mod lack;
mod mirror;
mod peers;
mod roster_changes;
mod sealed;
mod upkeep;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use charter::{PublicKey, Role, Secret, SignedVersion};
use cluster::{
    FloorFile, Node,
    config::{self, EmbedderConfig},
    identity::Peer,
    net, on_own_thread,
    quota::Resource,
    store::{Store, StoreError},
    wire::{self, PresenceReply, PresenceRequest, embedder_server},
};
use commit::{Declaration, Floor, Link, presence::tag_of};
use parking_lot::{Mutex, MutexGuard};
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::{
    net::TcpListener,
    sync::watch,
    time::{Instant, sleep},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use tonic::{Request, Response, Status, service::Routes};
use updates::Log;

use self::{changes::Told, gateways::Gateways, lack::Lack, peers::Peers, sealed::Versions};
use crate::{enlist::Enlistment, witness};

/// How often the member's memory of the ledger is read from its store. It is longer than a gateway
/// takes to read the ledger again, so that the gateway catches up with each head.
const RECALL_EVERY: Duration = Duration::from_secs(3);
/// How long the journal keeps an entry, unless the charter lets members keep old rows for fewer days.
const JOURNAL_DAYS: u32 = 7;
/// A call names the active version, and the next one during a roll-out.
const MAX_VERSIONS: usize = 2;
/// Checking a signature costs more than all the rest of a ping, so this many are remembered.
const REMEMBERED_SIGNATURES: usize = 4;

pub async fn run(node: Arc<Node>, config: EmbedderConfig, listener: TcpListener) -> anyhow::Result<()> {
    let (enlistment, cache) = (Enlistment::new(&node, &config.enlist)?, node.cache(&config.store)?);
    let secret = config::read_secret(&config.secret)?;
    let opening = async { tokio::join!(recall(cache.store().clone()), open_log(&node, cache.store())) };
    let Some(((head, stored, declared, _recalling), log)) = node.stopping.run_until_cancelled(opening).await
    else {
        return Ok(());
    };
    let member = node.identity.peer().member;
    let (routes, ship) = mirror::add(Routes::default(), &node, cache.store().clone()).await?;
    let floor_file = FloorFile::new(&node.data_dir, &node.charter);
    let mut floor = floor_file.read();
    if stored.version > floor.version {
        floor.remember(&stored);
    }
    floor.take_if_later(declared);
    let lack = Lack::default();
    let mut peers = Peers::default();
    loop {
        match tokio::try_join!(lack.look(cache.store(), floor.version), peers::stored(cache.store())) {
            Ok((_, stored)) => break peers.find(&stored, Instant::now()),
            Err(error) => tracing::warn!("not answering until the member's store does: {error}"),
        }
        if node.stopping.run_until_cancelled(sleep(RECALL_EVERY / 3)).await.is_none() {
            return Ok(());
        }
    }
    let gateways = Gateways::new(floor);
    let _sharing = AbortOnDropHandle::new(tokio::spawn(cluster::vital(
        gateways.share_declarations(cache.store(), &node.charter.label_holder),
    )));
    let _storing = AbortOnDropHandle::new(tokio::spawn(cluster::vital(
        gateways.keep_version(cache.store(), stored.version),
    )));
    let home = Arc::new(Home {
        key: node.charter.members[member.index()].public_key.clone(),
        secret,
        is_bank: member == node.charter.bank(),
        head,
        verified: Mutex::default(),
        found_at_start: log.head(),
        log,
        lack,
        peers: peers.into(),
        versions: Versions::new(cache, node.identity.name()),
        gateways: gateways.into(),
        told: Arc::default(),
        listing: Arc::default(),
        closed: CancellationToken::new(),
        metrics: Metrics::of(&node),
        node: node.clone(),
    });
    let _journaling = AbortOnDropHandle::new(tokio::spawn(cluster::vital(home.clone().keep_journal())));
    let _finishing = AbortOnDropHandle::new(tokio::spawn(cluster::vital(home.clone().finish_appends())));
    let _following = AbortOnDropHandle::new(tokio::spawn(cluster::vital(home.clone().follow_log())));
    let _loading = AbortOnDropHandle::new(tokio::spawn(cluster::vital(
        home.clone().load_ahead(config.intake.is_some()),
    )));
    let _remembering = AbortOnDropHandle::new(tokio::spawn(cluster::vital(
        home.gateways().keep_floor(floor_file, &node.charter.label_holder),
    )));
    let tending = on_own_thread(home.clone().tend_log());
    let tend = async {
        node.stopping.run_until_cancelled(tending).await;
        Ok(())
    };

    net::mark_low_delay(&listener);
    let callers = [Role::Gateway, Role::Coordinator].map(|role| node.bank(role));
    let service = embedder_server::EmbedderServer::new(Embedder(home.clone()));
    let routes = routes.add_service(service.max_decoding_message_size(wire::MAX_MESSAGE_BYTES));
    let admit = move |peer| callers.contains(&peer);
    let serve =
        async { Ok(net::serve(listener, &node.identity, admit, routes, node.stopping.clone()).await?) };
    let (enlisted, following, tag) = (home.clone(), home.clone(), tag_of(&config.enlist.advertise));
    let enlistment = enlistment.following(move || following.log_unseen_for());
    let enlist = async {
        let last_position = async {
            enlisted.closed.cancelled().await;
            enlisted.log.head()
        };
        let on_enlisted = |peers: &[u64]| {
            enlisted.gateways().note_listed();
            enlisted.peers.lock().hear(peers, Instant::now());
        };
        tokio::join!(enlistment.keep(&node, on_enlisted, last_position), enlisted.clone().follow_peers(tag));
        Ok(())
    };
    let take_in = async {
        let _closing = home.closed.clone().drop_guard();
        let Some(config) = config.intake else { return Ok(()) };
        intake::serve(home, config).await
    };
    tokio::try_join!(serve, enlist, take_in, tend, ship).map(drop)
}

/// An embedder that had not read the log could not tell whether a gateway lacks an update.
async fn open_log(node: &Node, store: &Store) -> Log {
    let days = node.charter.explain_days.clamp(1, JOURNAL_DAYS);
    let (folder, kept_for) = (node.data_dir.join("updates"), Duration::from_hours(24) * days);
    loop {
        match Log::open_with_journal(store.clone(), &folder, kept_for).await {
            Ok(log) => return log,
            Err(error) => tracing::warn!("not answering until the log of updates is read: {error:#}"),
        }
        sleep(RECALL_EVERY / 3).await;
    }
}

/// Follows the member's memory of the ledger. It returns once it has read that and the stored floor, since an embedder that
/// remembered nothing would stand by any old version. A store that goes down later does not make the member absent.
async fn recall(store: Store) -> (watch::Receiver<Link>, Floor, Option<Declaration>, AbortOnDropHandle<()>) {
    let (first, floor, declared) = loop {
        match tokio::try_join!(
            witness::remembered(&store),
            gateways::stored_floor(&store),
            gateways::stored_declaration(&store)
        ) {
            Ok(all) => break all,
            Err(error) => tracing::warn!("not answering until the member's store does: {error}"),
        }
        sleep(RECALL_EVERY / 3).await;
    };
    let (latest, head) = watch::channel(first);
    let recalling = tokio::spawn(cluster::vital(async move {
        loop {
            sleep(RECALL_EVERY).await;
            if let Ok(link) = witness::remembered(&store).await {
                latest.send_replace(link);
            }
        }
    }));
    (head, floor, declared, AbortOnDropHandle::new(recalling))
}

/// What all of an embedder's parts share.
struct Home {
    node: Arc<Node>,
    /// The member's own public key, from the charter.
    key: PublicKey,
    secret: Secret,
    is_bank: bool,
    head: watch::Receiver<Link>,
    verified: Mutex<VecDeque<SignedVersion>>,
    log: Log,
    /// The head of the log when it was opened. Only wall clocks say how long the updates up to there have waited.
    found_at_start: u64,
    lack: Lack,
    peers: Mutex<Peers>,
    versions: Versions,
    gateways: Mutex<Gateways>,
    /// Held while a question is answered, so that the bank can have only one worked on at a time.
    told: Arc<tokio::sync::Mutex<Told>>,
    /// The same, for the gateways' questions about the backlog.
    listing: Arc<tokio::sync::Mutex<()>>,
    /// The intake has ended, and acknowledges nothing more.
    closed: CancellationToken,
    metrics: Metrics,
}

struct Metrics {
    pings: Counter,
    position: Gauge,
    rows_accepted: Counter,
    rows_sent: Counter,
    refused: Counter,
}

impl Metrics {
    fn of(node: &Node) -> Self {
        let counter = |name, help| node.register(name, help, Counter::default());
        Self {
            pings: counter("embedder_pings", "Pings answered"),
            position: node.register("embedder_position", "The head of the log of updates", Gauge::default()),
            rows_accepted: counter("embedder_rows_accepted", "Rows and erasures acknowledged as durable"),
            rows_sent: counter("embedder_rows_sent", "Embeddings of changed rows sent to the bank"),
            refused: counter("embedder_requests_refused", "The member's own requests that were refused"),
        }
    }
}

impl Home {
    fn gateways(&self) -> MutexGuard<'_, Gateways> {
        self.gateways.lock()
    }

    /// A node of the bank's has seen this position in the log. No store can have lost more than the longest skip. But a
    /// thief of the member's key may have claimed more, so a coordinator is followed as far as it would have let one go.
    fn note_position(&self, position: u64, witness: Role) {
        let near = self.log.head() + updates::LONGEST_SKIP;
        let far = near.max(bundle::changes::furthest_position());
        let bank = self.node.identity.accounts().of(self.node.charter.bank());
        bank.require(position <= far, Resource::StoreSpace).ok();
        let position = position.min(if witness == Role::Coordinator { far } else { near });
        let highest = &mut self.gateways().highest_position;
        *highest = position.max(*highest);
    }

    /// Follows [`Self::note_position`], once a call has said all that it knows.
    fn renew_word(&self) {
        let highest = self.gateways().highest_position;
        self.log.renew_word(highest);
    }

    /// For how long the updates after this position have waited. One whose age a restore or a restart has hidden
    /// counts as overdue.
    fn waited_ms(&self, position: u64) -> u64 {
        let overdue = self.node.charter.serving.staleness().as_millis() as u64 + 1;
        let is_undated = position < self.found_at_start || self.log.has_undated_after(position);
        self.log.waited_ms(position).max(if is_undated { overdue } else { 0 })
    }

    /// For how long another embedder's appends may have gone unseen. With the wrong store, any of them may be overdue.
    fn log_unseen_for(&self) -> Duration {
        let overdue = self.node.charter.serving.staleness() + Duration::from_millis(1);
        self.log.unfollowed_for().max(self.lack.lasted().map_or(Duration::ZERO, |lasted| lasted + overdue))
    }

    async fn store_lacks_version(&self) -> Result<bool, StoreError> {
        let served = self.gateways().latest_version();
        self.lack.look(self.log.store(), served).await
    }

    fn served_version(&self) -> Option<SignedVersion> {
        self.gateways().version.clone()
    }

    /// The member's signature is the proof, so the answer needs no store, and no old disk can change it.
    fn has_signed(&self, version: &SignedVersion) -> bool {
        let mut verified = self.verified.lock();
        if !verified.contains(version) {
            if !version.is_by(&self.key) {
                return false;
            }
            verified.push_front(version.clone());
            verified.truncate(REMEMBERED_SIGNATURES);
        }
        true
    }

    fn admit<T>(&self, request: &Request<T>, role: Role, versions: usize) -> Result<(), Status> {
        if Peer::of(request)? != self.node.bank(role) {
            return Err(Status::permission_denied(format!("only a {role} may ask this")));
        }
        let too_many = || Status::invalid_argument(format!("ask about at most {MAX_VERSIONS} versions"));
        if versions > MAX_VERSIONS { Err(too_many()) } else { Ok(()) }
    }
}

struct Embedder(Arc<Home>);

#[tonic::async_trait]
impl embedder_server::Embedder for Embedder {
    async fn ping(&self, request: Request<PresenceRequest>) -> Result<Response<PresenceReply>, Status> {
        let home = &self.0;
        home.admit(&request, Role::Gateway, request.get_ref().versions.len())?;
        let PresenceRequest { versions, positions, gateway, floor, served, listed, own, kept, .. } =
            request.into_inner();
        let told = served.map(|served| served.parse(&home.node.charter));
        if let Some(told) = told.as_ref().filter(|_| home.is_bank) {
            home.gateways().hear_of_keepers(kept, told.position(home.node.identity.name()));
        }
        let kept = home.gateways().kept();
        let remembered = told.and_then(|told| home.gateways().hear(&told, home.node.identity.name()));
        if let Some(own) = own.filter(|_| home.is_bank && !gateway.is_empty()) {
            home.gateways().hear_own(own.parse(&home.node.charter));
        }
        let mut reply = PresenceReply {
            served: remembered.as_ref().map(Into::into),
            head_json: wire::json(&*home.head.borrow()),
            head: home.log.head(),
            kept,
            lost_through: home.gateways().lost_through,
            unseen_ms: home.log_unseen_for().as_millis() as u64,
            peers: home.peers.lock().named(),
            ..PresenceReply::default()
        };
        // A gateway that can load no version may still be the only node to remember a position.
        home.note_position(floor, Role::Gateway);
        for (at, version) in versions.iter().enumerate() {
            let (version, position) = (version.try_into()?, positions.get(at).copied().unwrap_or(0));
            let has_signed = home.has_signed(&version);
            if has_signed && at == 0 && !gateway.is_empty() {
                home.note_position(position, Role::Gateway);
                home.gateways().version = Some(version);
                home.gateways().note_listed();
                home.renew_word();
            } else if has_signed && at > 0 {
                home.gateways().next_version = Some(version);
            }
            let unlisted_ms = home.waited_ms(if at == 0 { position.max(listed) } else { position });
            if at == 0 {
                reply.unlisted_ms = unlisted_ms;
            }
            let is_fresh = Duration::from_millis(unlisted_ms) <= home.node.charter.serving.staleness();
            reply.stands_by.push(has_signed && is_fresh);
            reply.waited_ms.push(home.waited_ms(position));
        }
        home.metrics.pings.inc();
        home.node.note_contact();
        Ok(Response::new(reply))
    }

    async fn backlog(
        &self,
        request: Request<wire::BacklogRequest>,
    ) -> Result<Response<wire::BacklogReply>, Status> {
        self.0.admit(&request, Role::Gateway, 1)?;
        self.0.backlog(request.into_inner()).await.map(Response::new)
    }

    async fn changes(
        &self,
        request: Request<wire::ChangesRequest>,
    ) -> Result<Response<wire::ChangesReply>, Status> {
        self.0.admit(&request, Role::Coordinator, request.get_ref().versions.len())?;
        self.0.changes(request.into_inner()).await.map(Response::new)
    }

    async fn recall(&self, request: Request<wire::Empty>) -> Result<Response<wire::Floor>, Status> {
        self.0.admit(&request, Role::Coordinator, 0)?;
        Ok(Response::new((&self.0.gateways().remembered()).into()))
    }
}
