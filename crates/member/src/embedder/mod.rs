//! Keeps a member present, and its embeddings fresh.
//!
//! Gateways already hold the member's sealed embeddings, and give full answers only while one of its embedders
//! answers their pings. A ping names no customer, so the member learns nothing of who applies, and has no way to
//! treat one applicant differently from another.
//!
//! The member's changed rows come in through [`intake`], wait in its log, and leave as embeddings through [`changes`].

mod backlog;
mod changes;
mod consent;
mod exchange;
mod fallback;
mod gateways;
mod idle;
mod intake;
mod lack;
mod last_looks;
mod loaded_once;
mod mirror;
mod newcomers;
mod own_log;
mod pings;
mod recent_entries;
mod recorded;
mod sealed;
mod shared_reading;
mod stay;
mod tidying;
mod upkeep;
mod voter;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use charter::{CursorSet, PublicKey, Role, Secret, SignedCursor, SignedVersion};
use cluster::{
    FloorFile, Node, StoredStays,
    config::{self, EmbedderConfig},
    identity::Peer,
    net, on_own_thread, retry,
    store::{SeriesReader, Store, StoreError},
    wire::{self, PresenceReply, PresenceRequest, embedder_server},
};
use commit::{Chain, Declaration, Floor, Link};
use futures::future::{try_join, try_join3};
use parking_lot::{Mutex, MutexGuard};
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::{
    net::TcpListener,
    sync::watch,
    time::{Instant, sleep},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use tonic::{Request, Response, Status, service::Routes};
use updates::{Index, UpdateLog};

use self::{
    changes::{Admissions, Told},
    gateways::Gateways,
    lack::StoreCheck,
    sealed::Versions,
    stay::StayState,
};
use crate::{consent_note::ConsentNote, enlist::Enlistment, timers, witness};

/// Pings need the log's index too, so longer work lets go of it after this many customers.
const CUSTOMERS_PER_LOCK: usize = 512;
/// A call names the active version, and the next one during a roll-out.
const MAX_VERSIONS: usize = 2;
/// Checking a signature costs more than all the rest of a ping, so this many are remembered.
const REMEMBERED_SIGNATURES: usize = 4;

pub async fn run(node: Arc<Node>, config: EmbedderConfig, listener: TcpListener) -> anyhow::Result<()> {
    let (enlistment, cache) = (Enlistment::new(&node, &config.enlist)?, node.cache(&config.store)?);
    let secret = config::read_secret(&config.secret)?;
    let own_log = own_log::OwnLog::of(&node);
    let opening = async {
        retry::until_ok_warning(AWAITING_THE_STORE, timers::START_RETRY, || {
            own_log.require_in(cache.store())
        })
        .await;
        tokio::join!(recall(cache.store().clone()), upkeep::open_log(&node, &config, cache.store(), &secret))
    };
    let Some(((head, stored, declared, _recalling), log)) = node.stopping.run_until_cancelled(opening).await
    else {
        return Ok(());
    };
    let member = node.identity.peer().member;
    // A roster stays long enough for the system to write it out, all at once, ahead of the journal or a mirror.
    let cache = cache.paced();
    let Some(voter) = node.stopping.run_until_cancelled(voter::Voter::open(&node, cache.store())).await
    else {
        return Ok(());
    };
    let voter = voter?;
    let (lines, ship) = mirror::open(&node, cache.store().clone(), voter.clone()).await?;
    let floor_file = FloorFile::new(&node.data_dir, &node.charter);
    let mut floor = floor_file.read();
    if stored.version > floor.version {
        floor.remember(&stored);
    }
    floor.take_if_later(declared);
    let lack = StoreCheck::default();
    let (consent, admissions) = (ConsentNote::of(&node), Admissions::new(cache.store()));
    let read = retry::until_ok_warning(AWAITING_THE_STORE, timers::START_RETRY, || {
        try_join3(
            lack.look(cache.store(), floor.version),
            try_join(consent.read(cache.store()), admissions.book.glance()),
            StoredStays::read(cache.store(), node.identity.name()),
        )
    });
    let Some((_, _, listed)) = node.stopping.run_until_cancelled(read).await else { return Ok(()) };
    let stay = StayState::begin(&config.enlist.advertise, listed.stays)?;
    let gateways = Gateways::new(floor);
    let _sharing = AbortOnDropHandle::new(tokio::spawn(cluster::vital(
        gateways.share_declarations(cache.store(), &node.charter.label_holder),
    )));
    let _storing = AbortOnDropHandle::new(tokio::spawn(cluster::vital(
        gateways.keep_version(cache.store(), stored.version),
    )));
    let home = Arc::new(Home {
        key: node.charter.members[member.index()].public_key.clone(),
        bank_key: node.charter.members[node.charter.bank().index()].public_key.clone(),
        secret,
        is_bank: member == node.charter.bank(),
        head,
        verified: Mutex::default(),
        last_signed: Mutex::default(),
        store: cache.store().clone(),
        log,
        rested: Mutex::default(),
        lack,
        own_log,
        consent,
        admissions,
        stay: stay.into(),
        voter,
        versions: Versions::new(cache, upkeep::own_notes(&node), node.identity.name()),
        gateways: gateways.into(),
        pinged: tokio::sync::Notify::new(),
        recorded: watch::Sender::default(),
        questions: watch::Sender::default(),
        told: Arc::default(),
        listing: Arc::default(),
        exchanging: Arc::default(),
        closed: CancellationToken::new(),
        metrics: Metrics::of(&node),
        node: node.clone(),
    });
    let _following = AbortOnDropHandle::new(tokio::spawn(cluster::vital(home.clone().follow_log())));
    let _dating = AbortOnDropHandle::new(tokio::spawn(cluster::vital(home.clone().keep_last_looks())));
    let _heeding = AbortOnDropHandle::new(tokio::spawn(cluster::vital(home.clone().follow_consent())));
    let _loading = AbortOnDropHandle::new(tokio::spawn(cluster::vital(
        home.clone().load_ahead(config.intake.is_some()),
    )));
    let _preparing = AbortOnDropHandle::new(tokio::spawn(cluster::vital(
        home.clone().keep_fallback(config.intake.is_some()),
    )));
    let _remembering =
        AbortOnDropHandle::new(tokio::spawn(cluster::vital(home.gateways().keep_floor(floor_file))));
    let tending = on_own_thread(home.clone().tend_log());
    let tend = async {
        node.stopping.run_until_cancelled(tending).await;
        Ok(())
    };

    net::mark_low_delay(&listener);
    let callers = [Role::Gateway, Role::Coordinator].map(|role| node.bank(role));
    let service = embedder_server::EmbedderServer::new(Embedder(home.clone()));
    let routes = Routes::new(service.max_decoding_message_size(wire::MAX_MESSAGE_BYTES));
    let routes = routes.add_service(crate::holdings::Holdings::server(&node, &home.store));
    let routes = recent_entries::RecentEntries::server(&node).into_iter().fold(routes, Routes::add_service);
    let intake = config.intake.map(|it| intake::Intake::new(home.clone(), it));
    let routes = intake.iter().fold(routes, |routes, it| routes.add_service(it.for_peers()));
    let own = node.identity.peer();
    let admit = move |peer| callers.contains(&peer) || peer == own;
    let serve = async {
        Ok(net::serve_with_lines(listener, &node.identity, admit, routes, Some(lines), node.stopping.clone())
            .await?)
    };
    let enlisted = home.clone();
    let enlist = async {
        enlisted.keep_stay(enlistment).await;
        Ok(())
    };
    let take_in = async {
        let _closing = home.closed.clone().drop_guard();
        let Some(intake) = intake else { return Ok(()) };
        intake.serve().await
    };
    tokio::try_join!(serve, enlist, take_in, tend, ship).map(drop)
}

const AWAITING_THE_STORE: &str = "not answering until the member's store does";

/// Follows the member's memory of the ledger. It returns once it has read that and the stored floor, since an embedder that
/// remembered nothing would stand by any old version. A store that goes down later does not make the member absent.
async fn recall(store: Store) -> (watch::Receiver<Link>, Floor, Option<Declaration>, AbortOnDropHandle<()>) {
    let read = || {
        try_join3(
            witness::remembered(&store),
            gateways::stored_floor(&store),
            gateways::stored_declaration(&store),
        )
    };
    let (first, floor, declared) =
        retry::until_ok_warning(AWAITING_THE_STORE, timers::START_RETRY, read).await;
    let (latest, head) = watch::channel(first);
    let recalling = tokio::spawn(cluster::vital(async move {
        let mut heads = SeriesReader::new(store.series(Chain::HEADS));
        loop {
            sleep(timers::RECALL_EVERY).await;
            if let Ok(heads) = heads.list().await {
                latest.send_replace(witness::newest(&heads));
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
    bank_key: PublicKey,
    secret: Secret,
    is_bank: bool,
    head: watch::Receiver<Link>,
    verified: Mutex<VecDeque<SignedVersion>>,
    /// The two cursors in the latest reply to a ping.
    last_signed: Mutex<[SignedCursor; 2]>,
    store: Store,
    log: UpdateLog,
    /// When a get last [stood in](idle) for a listing of the log.
    rested: Mutex<Option<Instant>>,
    lack: StoreCheck,
    own_log: own_log::OwnLog,
    consent: ConsentNote,
    admissions: Admissions,
    stay: Mutex<StayState>,
    /// Votes on switches and records dismissals. Only the bank's embedders have one.
    voter: Option<Arc<voter::Voter>>,
    versions: Versions,
    gateways: Mutex<Gateways>,
    /// Wakes the calls that wait for an update to be served.
    pinged: tokio::sync::Notify,
    /// See [`recorded`]. Each gateway's call wakes its watchers.
    recorded: watch::Sender<CursorSet>,
    /// When the coordinator's last question came.
    questions: watch::Sender<Option<Instant>>,
    /// Held while a question is answered, so that the bank can have only one worked on at a time.
    told: Arc<tokio::sync::Mutex<Told>>,
    /// Held while a gateway's question about the backlog is answered, so that only one is worked on at a time.
    listing: Arc<tokio::sync::Mutex<()>>,
    /// Held during a call in the exchange of registers, so that only one is worked on at a time.
    exchanging: Arc<tokio::sync::Mutex<()>>,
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
            position: node.register(
                "embedder_position",
                "The highest position in the log of updates",
                Gauge::default(),
            ),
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

    /// Like `filter_map`, for work that needs the log's index.
    fn with_index<I: IntoIterator, T, F: FnMut(&Index, I::Item) -> Option<T>>(
        &self,
        items: I,
        mut work: F,
    ) -> impl Iterator<Item = T> {
        let mut items = items.into_iter().peekable();
        let turn = move || {
            items.peek()?;
            let index = self.log.index();
            Some(Vec::from_iter(items.by_ref().take(CUSTOMERS_PER_LOCK).filter_map(|it| work(&index, it))))
        };
        std::iter::from_fn(turn).flatten()
    }

    /// Just longer than an update may wait.
    fn overdue(&self) -> Duration {
        self.node.charter.serving.staleness() + Duration::from_millis(1)
    }

    /// For how long another embedder's batches may have gone unseen. With the wrong store, any of them may be overdue.
    fn log_unseen_for(&self) -> Duration {
        let unmounted = self.lack.lasted().map_or(Duration::ZERO, |lasted| lasted + self.overdue());
        self.log.unfollowed_for().unwrap_or(self.overdue()).max(unmounted)
    }

    async fn store_lacks_version(&self) -> Result<bool, StoreError> {
        let served = self.gateways().latest_version();
        self.lack.look(&self.store, served).await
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

    fn voter(&self) -> Result<&voter::Voter, Status> {
        self.voter.as_deref().ok_or_else(|| Status::unimplemented("only the bank has mirrors"))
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
        self.0.admit(&request, Role::Gateway, request.get_ref().versions.len())?;
        self.0.ping(request.into_inner()).map(Response::new)
    }

    async fn record(
        &self,
        request: Request<wire::RecordRequest>,
    ) -> Result<Response<wire::RecordReply>, Status> {
        self.0.admit(&request, Role::Gateway, 0)?;
        self.0.record(request.into_inner()).await.map(Response::new)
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
        self.0.questions.send_replace(Some(Instant::now()));
        self.0.changes(request.into_inner()).await.map(Response::new)
    }

    async fn exchange(
        &self,
        request: Request<wire::ExchangeRequest>,
    ) -> Result<Response<wire::ExchangeReply>, Status> {
        self.0.admit(&request, Role::Coordinator, 0)?;
        self.0.exchange(request.into_inner()).await.map(Response::new)
    }

    async fn vote(&self, request: Request<wire::VoteRequest>) -> Result<Response<wire::VoteReply>, Status> {
        self.0.admit(&request, Role::Gateway, 0).or_else(|_| self.0.admit(&request, Role::Coordinator, 0))?;
        self.0.voter()?.vote(request.into_inner()).map(Response::new)
    }

    async fn dismiss(&self, request: Request<wire::DismissRequest>) -> Result<Response<wire::Empty>, Status> {
        self.0.admit(&request, Role::Coordinator, 0)?;
        self.0.voter()?.dismiss(request.get_ref().key).await;
        Ok(Response::new(wire::Empty {}))
    }

    async fn recall(&self, request: Request<wire::Empty>) -> Result<Response<wire::Floor>, Status> {
        self.0.admit(&request, Role::Coordinator, 0)?;
        Ok(Response::new((&self.0.gateways().remembered()).into()))
    }
}
