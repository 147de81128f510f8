//! What a request is answered from. [`commit::view`] decides that. This carries out its reads and writes, in [`ledger`],
//! [`loading`] and [`members`], and lets requests read what it makes of them.

mod backlogs;
mod copies;
mod drain;
mod heard;
mod ledger;
mod loading;
mod members;
mod pings;
mod succession;
mod votes;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    pin::pin,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use bundle::Snapshot;
use charter::{MemberSet, Version};
use cluster::{
    FloorFile, Node,
    cache::Cache,
    config::Limits,
    ledger::{Ledger, LedgerRevision},
    metrics::Reading,
    retry::Failures,
    store::Store,
};
use commit::{
    Moment,
    overlay::Head,
    presence::Timers,
    rollout::dismissal::Dismissal,
    view::{GatewayStatus, Heard, Hold, PartialPresence},
};
use control::{clock, voters::Connection};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use self::pings::{Allowance, next_beat};
use crate::{answer::Refusal, limits, metrics::Metrics};

type Viewer = commit::view::Viewer<Snapshot>;
type Outlook = commit::view::Outlook<Snapshot, View>;

/// A [`commit::view::View`], which [`crate::scorer`] can score from.
pub struct View {
    pub snapshot: Arc<Snapshot>,
    pub missing: MemberSet,
    pub partly: Vec<PartialPresence>,
    pub recently_present: bool,
    pub is_withheld: bool,
    pub dismissal: Dismissal,
}

impl From<commit::view::View<Snapshot>> for View {
    fn from(view: commit::view::View<Snapshot>) -> Self {
        let commit::view::View { snapshot, missing, partly, recently_present, is_withheld, dismissal } = view;
        Self { snapshot, missing, partly, recently_present, is_withheld, dismissal }
    }
}

pub struct Views {
    node: Arc<Node>,
    ledger: Ledger,
    store: Store,
    bundles: Cache,
    kept: watch::Sender<copies::Kept>,
    metrics: Arc<Metrics>,
    floor_file: FloorFile,
    folder_lock: Option<succession::FolderLock>,
    timers: Timers,
    /// How long a request waits for a read of the ledger when the lease does not cover it, or for replies to pings.
    patience: Duration,
    /// How long a request waits for the disk to take a new version's floor.
    disk_patience: Duration,
    /// It is changed only through [`Self::tell`], which publishes the next three.
    viewer: Mutex<Viewer>,
    outlook: watch::Sender<Outlook>,
    status: watch::Sender<GatewayStatus>,
    announced: watch::Sender<Head>,
    /// A request is waiting for a fresh read of the ledger.
    read_wanted: Notify,
    /// Tells each voter's task that a request is waiting for a fresh vote.
    votes_wanted: [Notify; 2],
    /// The pings' connections to the bank's embedders, by address.
    voters: Mutex<BTreeMap<String, Connection>>,
    /// The mirrors that would be told of this gateway's dismissal.
    cleared: Mutex<BTreeSet<String>>,
    /// What the disk has of the members' logs.
    recorded: watch::Sender<Heard>,
    /// An embedder is waiting for it to have more.
    record_wanted: Notify,
    /// The gateway's key in the ledger. The lock is held until a write of the registration has ended.
    key: Arc<tokio::sync::Mutex<String>>,
    /// The [tag](cluster::dismissals::tag) of the gateway's key. It is used only under the viewer's lock.
    key_tag: AtomicU64,
    /// The revision of its key under [`control::ledger::keys::DEPARTURES`], as last seen.
    last_departure: Mutex<LedgerRevision>,
    /// By member.
    allowances: Vec<Allowance>,
}

impl Views {
    pub fn new(
        node: Arc<Node>,
        ledger: Ledger,
        (store, bundles): (Store, Cache),
        metrics: Arc<Metrics>,
        limits: &Limits,
    ) -> anyhow::Result<Self> {
        let (timers, now) = (Timers::new(&node.charter.serving), clock::now());
        let floor_file = FloorFile::new(&node.data_dir, &node.charter);
        let mut viewer = Viewer::new(node.charter.clone(), timers, floor_file.read(), now);
        viewer.recall(&FloorFile::of_heard(&node.data_dir, &node.charter).read());
        let key = ledger::new_key(&node)?;
        Ok(Self {
            ledger: ledger.patient(limits::LEDGER_TIMEOUT),
            store,
            bundles,
            kept: watch::Sender::default(),
            metrics,
            floor_file,
            folder_lock: succession::FolderLock::take(&node.data_dir),
            timers,
            patience: Duration::from_millis(limits.deadline_ms),
            disk_patience: Duration::from_millis(limits.log_timeout_ms),
            outlook: watch::Sender::new(viewer.outlook(now)),
            status: watch::Sender::new(viewer.status(now)),
            announced: watch::Sender::default(),
            recorded: watch::Sender::new(viewer.heard()),
            record_wanted: Notify::new(),
            viewer: Mutex::new(viewer),
            read_wanted: Notify::new(),
            votes_wanted: Default::default(),
            voters: Mutex::default(),
            cleared: Mutex::default(),
            key_tag: cluster::dismissals::tag(&key).into(),
            key: Arc::new(key.into()),
            last_departure: LedgerRevision::ABSENT.into(),
            allowances: node.charter.members.iter().map(|_| Allowance::new(timers)).collect(),
            node,
        })
    }

    /// The view for every request that arrived before this call. Its version is never below one that any client had seen
    /// by then, at any gateway. With `None`, ask [`Self::settled`].
    pub fn current(&self) -> Option<Arc<View>> {
        let (outlook, now) = (self.outlook.borrow(), clock::now());
        outlook.view(now).ok().filter(|_| now < outlook.valid_until)
    }

    /// The [current](Self::current) view, after any wait for the ledger, the members or the disk.
    pub async fn settled(&self) -> Result<Arc<View>, Refusal> {
        match self.current() {
            Some(view) => Ok(view),
            None => Box::pin(self.wait_for(Outlook::view)).await,
        }
    }

    /// The served version, whoever is present. The gateway may have been dismissed, so only a logged answer may name it.
    pub async fn presumed(&self) -> Result<Arc<Snapshot>, Refusal> {
        self.wait_for(Outlook::served).await
    }

    /// The served version, confirmed so that any reply may name it. That takes about one ping.
    pub async fn served(&self) -> Result<Arc<Snapshot>, Refusal> {
        let arrived = clock::now();
        self.presumed().await?;
        while !self.viewer.lock().is_confirmed_since(arrived, clock::now()) {
            if clock::now().since(arrived) > limits::CONFIRMATION_AWAITED_FOR {
                return Err(Refusal::CatchingUp);
            }
            sleep(self.timers.ping / 4).await;
        }
        self.presumed().await
    }

    /// Whether this gateway would know of a later version than this, and knows of none.
    pub fn vouches_for(&self, version: Version) -> bool {
        let status = self.viewer.lock().status(clock::now());
        status.has_heard && status.floor.version <= version
    }

    pub async fn keep(self: &Arc<Self>) -> Infallible {
        let views = Arc::downgrade(self);
        self.node.ready_while(move || {
            views.upgrade().is_some_and(|it| {
                let (viewer, now) = (it.viewer.lock(), clock::now());
                viewer.is_ready(now) && !viewer.is_out_of_touch(now)
            })
        });
        let outlook = self.outlook.subscribe();
        let lease = Reading::new(move || outlook.borrow().covers_until.since(clock::now()).as_secs_f64());
        self.node.register("lease_remaining_seconds", "How long it could serve without the ledger", lease);
        // A task of its own, so that no tick has the rest polled.
        let ticking = AbortOnDropHandle::new(tokio::spawn(cluster::vital(self.clone().tick())));
        // The votes get a task of their own too, since in a switch every request waits for them.
        let views = self.clone();
        let voting =
            AbortOnDropHandle::new(tokio::spawn(cluster::vital(
                async move { views.follow_the_votes().await },
            )));
        let disk =
            async { tokio::join!(self.keep_the_floor(), self.keep_what_was_heard(), self.keep_a_spare()) };
        tokio::join!(self.follow_the_ledger(), self.follow_the_members(), disk, ticking, voting).0
    }

    /// Tells the viewer something, and publishes what follows from it.
    fn tell<T>(&self, event: impl FnOnce(&mut Viewer, Moment) -> T) -> T {
        let (mut viewer, now) = (self.viewer.lock(), clock::now());
        let outcome = event(&mut viewer, now);
        self.outlook.send_if_modified(|outlook| {
            let earlier = std::mem::replace(outlook, viewer.outlook(now));
            outlook.is_news_after(&earlier)
        });
        let status = viewer.status(now);
        if *self.status.borrow() != status {
            self.status.send_replace(status);
        }
        if *self.announced.borrow() != *viewer.announced() {
            self.announced.send_replace(viewer.announced().clone());
        }
        outcome
    }

    async fn wait_for<T>(&self, part: fn(&Outlook, Moment) -> Result<T, Hold>) -> Result<T, Refusal> {
        let arrived = clock::now();
        let mut outlooks = self.outlook.subscribe();
        let mut deadlines = BTreeMap::new();
        loop {
            let now = clock::now();
            if outlooks.borrow().valid_until <= now {
                self.tell(|_, _| ());
            }
            let hold = match part(&outlooks.borrow_and_update(), arrived) {
                Ok(found) => return Ok(found),
                Err(hold) => hold,
            };
            let (patience, refusal) = match hold {
                Hold::NoVersion => return Err(Refusal::NoVersion),
                Hold::CatchingUp => return Err(Refusal::CatchingUp),
                Hold::DiskFailing => return Err(Refusal::LogUnavailable),
                // A ledger that answered lately is only slow, and is as slow for every other gateway.
                Hold::Unconfirmed if self.viewer.lock().has_news(now) => {
                    (self.patience * 2, Refusal::CatchingUp)
                }
                Hold::Unconfirmed => (self.patience, Refusal::CatchingUp),
                Hold::Unremembered => (self.disk_patience, Refusal::LogUnavailable),
                Hold::InDoubt => (self.patience, Refusal::Overload),
            };
            let deadline = *deadlines.entry(hold).or_insert_with(|| {
                if hold == Hold::Unconfirmed {
                    self.read_wanted.notify_one();
                    self.want_votes();
                }
                now + patience
            });
            if deadline <= now {
                return Err(refusal);
            }
            timeout(deadline.since(now), outlooks.changed()).await.ok();
        }
    }

    /// Writes the floor to the disk whenever it has risen.
    async fn keep_the_floor(&self) -> Infallible {
        let mut status = self.status.subscribe();
        let mut failures = Failures::default();
        loop {
            let floor = self.tell(|viewer, _| viewer.floor_to_write());
            let mut write = pin!(self.floor_file.write(&floor));
            let written = match timeout(self.disk_patience, &mut write).await {
                Ok(written) => written,
                Err(_) => {
                    self.tell(|viewer, _| viewer.on_floor_written(None));
                    write.await
                }
            };
            self.tell(|viewer, _| viewer.on_floor_written(written.is_ok().then_some(floor.covers())));
            match failures.note(written, "cannot remember what has been served") {
                Some(()) => drop(status.wait_for(|it| it.floor != floor).await),
                None => sleep(limits::FLOOR_RETRY).await,
            }
        }
    }

    async fn tick(self: Arc<Self>) -> Infallible {
        loop {
            next_beat(self.timers.ping).await;
            self.tell(|viewer, now| {
                viewer.tick(now);
                // A gateway with no requests stays ready through an election too.
                if viewer.lease().ballot().is_some() {
                    self.want_votes();
                }
                self.show(viewer, now);
            });
        }
    }

    fn show(&self, viewer: &Viewer, now: Moment) {
        let served = viewer.lease().version();
        self.metrics.version.set(served.map_or(0, |version| version.0 as i64));
        if let Some(snapshot) = viewer.snapshots().find(|it| Some(it.bundle.version()) == served) {
            self.metrics.note_freshness(snapshot, viewer.announced().revision);
        }
        for member in self.node.charter.everyone().iter() {
            let is_up = |it: &&String| viewer.presence().replied_within(member, it, self.timers.silence, now);
            self.metrics
                .of(member)
                .embedders_up
                .set(viewer.pinged(member).iter().filter(is_up).count() as i64);
        }
    }
}
