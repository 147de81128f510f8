//! What a coordinator has and does, whether or not it leads.

pub mod copies;
pub mod following;
pub mod probes;

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, atomic::AtomicBool},
};

use charter::{Charter, Row, RunId, Secret};
use cluster::{
    LastRun, LastVersion, Node, Remembered, RememberedStays,
    cache::Cache,
    config::{self, CoordinatorConfig},
    ledger::Ledger,
    retry,
    store::{Store, StoreConfig, StoreError},
    work::{Crew, Workshop},
};
use commit::{Moment, Record, Spent, overlay::Head};
use control::{
    clock,
    ledger::{
        directory::Directory,
        keys::{self, Reach},
        seniority::Seniority,
    },
};
use futures::future::{BoxFuture, Shared};
use tokio::{
    sync::{Mutex, Notify, watch},
    time::Instant,
};

use crate::{directory::TrainerReports, metrics::Metrics, overlay::Overlay, timers};

/// When this coordinator's table last failed to answer, and in which run. No probe could tell, since any part may hang.
#[derive(Default)]
pub struct TableHealth(parking_lot::Mutex<Option<(RunId, Instant)>>);

impl TableHealth {
    pub fn note(&self, run: RunId, has_failed: bool) {
        *self.0.lock() = has_failed.then(|| (run, Instant::now()));
    }

    pub fn is_failing(&self, run: RunId) -> bool {
        self.0
            .lock()
            .is_some_and(|(failed_in, at)| failed_in == run && at.elapsed() < timers::TABLE_FAILURE_COUNTS)
    }
}

/// Each held-out customer's risk. It is empty if they could not be worked out.
pub type Risks = Arc<BTreeMap<Row, f32>>;

pub struct Hub {
    pub node: Arc<Node>,
    pub data: PathBuf,
    pub secret: Secret,
    pub cache: Cache,
    pub crew: Crew,
    pub ledger: Ledger,
    pub directory: Directory,
    pub metrics: Metrics,
    pub reach: watch::Sender<Option<Reach>>,
    pub table: TableHealth,
    /// Whether its store has nothing of the served version.
    pub lacks_served: AtomicBool,
    pub last_run: LastRun,
    /// The highest revision of the updates that this coordinator has written, seen announced, or been told of.
    pub last_revision: Remembered<charter::Revision>,
    pub spent: Remembered<Spent>,
    pub trainer_reports: Arc<TrainerReports>,
    pub seniority: Seniority,
    pub stays: RememberedStays,
    pub is_disk_hung: AtomicBool,
    /// The ledger's record, as it was last read. No promise may rest on it.
    pub record: watch::Sender<Option<Arc<Record>>>,
    /// Each read of the record, with the head of the updates.
    reads: watch::Sender<(Arc<Record>, Head)>,
    /// The highest version that a gateway has registered as its floor.
    pub highest_floor: LastVersion,
    /// When the latest look at the ledger began, if a running node had vouched for it.
    pub vouched_at: parking_lot::Mutex<Option<Moment>>,
    /// The latest run's model of the bank alone. Its terms share it, so a member cannot multiply the work by making terms fail.
    pub bank_alone: Mutex<Option<(RunId, Shared<BoxFuture<'static, Risks>>)>>,
    pub model_kept: Notify,
    pub overlay: Overlay,
}

impl Hub {
    pub fn new(node: &Arc<Node>, config: CoordinatorConfig) -> anyhow::Result<Self> {
        let ledger = Ledger::connect(&config.ledger, &node.identity)?;
        let directory = Directory { ledger: ledger.clone(), charter: node.charter.clone() };
        let cache = node.cache(&config.store)?;
        let secret = config::read_secret(&config.secret)?;
        Ok(Self {
            crew: Crew::new(Workshop::new(node.clone(), cache.clone(), config.data.clone())),
            data: config.data,
            seniority: Seniority::new(node, ledger.clone()),
            ledger,
            directory,
            metrics: Metrics::new(node),
            reach: watch::Sender::default(),
            table: TableHealth::default(),
            lacks_served: false.into(),
            last_run: LastRun::of(node),
            last_revision: Remembered::in_file(node, "last-revision.json"),
            spent: Remembered::in_file(node, "spent.json"),
            trainer_reports: Arc::new(TrainerReports::new(node.charter.members.len())),
            is_disk_hung: false.into(),
            record: watch::Sender::default(),
            reads: watch::Sender::default(),
            stays: RememberedStays::of(node),
            highest_floor: LastVersion::of(node),
            vouched_at: parking_lot::Mutex::default(),
            bank_alone: Mutex::default(),
            model_kept: Notify::new(),
            overlay: Overlay::new(node, cache.store(), &secret)?,
            secret,
            cache,
            node: node.clone(),
        })
    }

    pub fn charter(&self) -> &Charter {
        &self.node.charter
    }

    /// Notes on this node's disk what no restore may take back.
    pub fn remember(&self, record: &Record) {
        self.last_run.raise_to(record.last_run());
        self.spent.modify(|spent| spent.take_in(record));
    }

    /// The copies on this node's disk. That may hang, and must not stop the task that would then give up the lead.
    pub async fn kept(&self) -> Result<Store, StoreError> {
        let folder = StoreConfig::folder(&self.node.data_dir.join("kept"));
        cluster::blocking(move || Store::open(&folder)).await
    }

    pub fn store(&self) -> &Store {
        self.cache.store()
    }

    /// The head of the updates that the ledger has, once it answers.
    pub async fn announced(&self) -> Head {
        retry::until_ok(timers::BEAT, || keys::overlay(&self.ledger)).await.0
    }

    /// Whether this coordinator would know if the ledger had forgotten a version. See [`control::ledger::vouching`].
    pub fn vouches(&self) -> bool {
        let holds = |at| self.ledger.unbroken_since() <= at && clock::now().since(at) < timers::VOUCHES_FOR;
        self.vouched_at.lock().is_some_and(holds)
    }
}
