//! Carries out the operator's orders, one run at a time. Several coordinators may run. One leads,
//! and the others take over when its pulse stops.

mod alert_history;
mod assess;
mod attachments;
mod attempt;
mod bank_alone;
mod draws;
mod election;
mod error;
mod examine;
mod excusal;
mod fence;
mod hearsay;
mod held_out;
mod kept_history;
mod label_checks;
mod labels;
mod last_served;
mod leader;
mod lesson;
mod member_checks;
mod metrics;
mod opening;
mod overlay;
mod pace;
mod progress;
mod reach;
mod registry;
mod rollout;
mod runs;
mod schedule;
mod steps;
mod swap_set;
mod term;
mod trainers;

use std::{convert::Infallible, path::PathBuf, sync::Arc, time::Duration};

use charter::{Charter, Role, Secret};
use cluster::{
    LastRun, LastVersion, Node, Remembered, RememberedStays,
    cache::Cache,
    config::{self, CoordinatorConfig},
    identity::Peer,
    ledger::Ledger,
    net,
    store::{Store, StoreConfig, StoreError},
    wire::directory_server::DirectoryServer,
    work::{Crew, Kinds, Workshop},
};
use commit::{Moment, Record, Spent};
use control::charters;
use control::ledger::{
    directory::Directory,
    heartbeat::{self, News},
    keys::{self, Reach},
    seniority::Seniority,
};
use tokio::{
    net::TcpListener,
    sync::{Notify, watch},
};
use tonic::service::Routes;

use self::{
    bank_alone::BankAlone, hearsay::Hearsay, metrics::Metrics, overlay::Overlay, reach::TableHealth,
    registry::Registry,
};

/// Adds the tasks that a coordinator gives to the bank's workers.
pub fn tasks(kinds: Kinds) -> Kinds {
    examine::tasks(kinds)
}

pub async fn run(node: Arc<Node>, config: CoordinatorConfig, listener: TcpListener) -> anyhow::Result<()> {
    let ledger = Ledger::connect(&config.ledger, &node.identity)?;
    let directory = Directory { ledger: ledger.clone(), charter: node.charter.clone() };
    let cache = node.cache(&config.store)?;
    let secret = config::read_secret(&config.secret)?;
    let hub = Arc::new(Hub {
        crew: Crew::new(Workshop::new(node.clone(), cache.clone(), config.data.clone())),
        data: config.data,
        seniority: Seniority::new(&node, ledger.clone()),
        ledger,
        directory: directory.clone(),
        metrics: Metrics::new(&node),
        reach: watch::Sender::default(),
        table: TableHealth::default(),
        lacks_served: false.into(),
        last_run: LastRun::of(&node),
        last_revision: Remembered::in_file(&node, "last-revision.json"),
        spent: Remembered::in_file(&node, "spent.json"),
        hearsay: Arc::new(Hearsay::new(node.charter.members.len())),
        is_disk_hung: false.into(),
        record: watch::Sender::default(),
        stays: RememberedStays::of(&node),
        highest_floor: LastVersion::of(&node),
        vouched_at: parking_lot::Mutex::default(),
        bank_alone: BankAlone::default(),
        model_kept: Notify::new(),
        overlay: Overlay::new(&node, cache.store(), &secret)?,
        secret,
        cache,
        node: node.clone(),
    });
    let crew = hub.crew.clone();
    let admit = move |peer: Peer| matches!(peer.role, Role::Trainer | Role::Embedder) || crew.admits(peer);
    let registry = Arc::new(Registry::start(&node, directory, hub.hearsay.clone()));
    let routes = Routes::new(DirectoryServer::from_arc(registry.clone())).add_service(hub.crew.service());
    tokio::select! {
        served = net::serve(listener, &node.identity, admit, routes, node.stopping.clone()) => Ok(served?),
        never = election::stand(hub.clone()) => match never {},
        never = heartbeat::keep(&node, &hub.ledger, || async { News::Coordinator(registry.attendance()) }) => match never {},
        never = control::conduct::keep(&node, hub.store(), || hub.metrics.conduct(hub.charter())) => match never {},
        never = registry.store_stays(hub.store(), &hub.stays) => match never {},
        never = file_charter(&hub) => match never {},
        never = copy_models(&hub) => match never {},
        never = follow_the_record(&hub) => match never {},
        never = hub.last_run.keep() => match never {},
        never = hub.last_revision.keep() => match never {},
        never = hub.highest_floor.keep() => match never {},
        never = rollout::follow_floors(&hub) => match never {},
        never = hub.spent.keep() => match never {},
        never = overlay::follow(&hub) => match never {},
        never = overlay::handover::keep(&hub) => match never {},
        never = reach::keep(&hub) => match never {},
        never = reach::watch_store(&hub) => match never {},
        never = hub.seniority.keep() => match never {},
        never = hub.stays.keep() => match never {},
        never = reach::watch_disk(&hub) => match never {},
    }
}

/// A standby remembers the runs and the draws too, since it may be the first to lead after a restore.
async fn follow_the_record(hub: &Hub) -> Infallible {
    let mut changes = hub.ledger.changes(&[keys::RECORD]);
    loop {
        let read = keys::record(&hub.ledger).await.map(|(record, _)| {
            hub.remember(&record);
            hub.record.send_replace(Some(Arc::new(record)));
        });
        changes.wait_or_retry(read.is_ok(), 10 * leader::BEAT).await;
    }
}

/// A store that has been restored may have lost this charter or an earlier one. So they are kept on this node's disk
/// too, and filed again now and then.
async fn file_charter(hub: &Hub) -> Infallible {
    const AGAIN: Duration = Duration::from_mins(1);
    loop {
        let Node { signed_charter, charter, .. } = &*hub.node;
        let filed = charters::file(hub.store(), signed_charter).await;
        if let Ok(disk) = hub.kept().await {
            charters::file(&disk, signed_charter).await.ok();
            charters::reconcile(hub.store(), &disk, charter).await.ok();
        }
        tokio::time::sleep(if filed.is_ok() { AGAIN } else { 5 * leader::BEAT }).await;
    }
}

/// The same goes for what it takes to explain a decision.
async fn copy_models(hub: &Hub) -> Infallible {
    const READ_COPIES_EVERY: Duration = Duration::from_hours(1);
    let mut read: Option<std::time::Instant> = None;
    loop {
        let thorough = read.is_none_or(|at| at.elapsed() > READ_COPIES_EVERY);
        let disk = hub.kept().await;
        match async { control::models::reconcile(hub.store(), &disk?, thorough).await }.await {
            Ok(()) if thorough => read = Some(std::time::Instant::now()),
            Ok(()) => {}
            Err(error) => tracing::warn!(%error, "cannot compare the store's models with this disk's copies"),
        }
        tokio::time::timeout(Duration::from_mins(1), hub.model_kept.notified()).await.ok();
    }
}

/// What a coordinator has, whether or not it leads.
struct Hub {
    node: Arc<Node>,
    data: PathBuf,
    secret: Secret,
    cache: Cache,
    crew: Crew,
    ledger: Ledger,
    directory: Directory,
    metrics: Metrics,
    reach: watch::Sender<Option<Reach>>,
    table: TableHealth,
    /// Whether its store has nothing of the served version.
    lacks_served: std::sync::atomic::AtomicBool,
    last_run: LastRun,
    /// The highest revision of the updates that this coordinator has written, seen announced, or been told of.
    last_revision: Remembered<charter::Revision>,
    spent: Remembered<Spent>,
    hearsay: Arc<Hearsay>,
    seniority: Seniority,
    stays: RememberedStays,
    is_disk_hung: std::sync::atomic::AtomicBool,
    /// The ledger's record, as it was last read. No promise may rest on it.
    record: watch::Sender<Option<Arc<Record>>>,
    /// The highest version that a gateway has registered as its floor.
    highest_floor: LastVersion,
    /// When the latest look at the ledger began, if a running node had vouched for it.
    vouched_at: parking_lot::Mutex<Option<Moment>>,
    bank_alone: BankAlone,
    model_kept: Notify,
    overlay: Overlay,
}

impl Hub {
    fn charter(&self) -> &Charter {
        &self.node.charter
    }

    /// Notes on this node's disk what no restore may take back.
    fn remember(&self, record: &Record) {
        self.last_run.raise_to(record.last_run());
        self.spent.modify(|spent| spent.take_in(record));
    }

    /// The copies on this node's disk. That may hang, and must not stop the task that would then give up the lead.
    async fn kept(&self) -> Result<Store, StoreError> {
        let folder = StoreConfig::folder(&self.node.data_dir.join("kept"));
        cluster::blocking(move || Store::open(&folder)).await
    }

    fn store(&self) -> &Store {
        self.cache.store()
    }
}
