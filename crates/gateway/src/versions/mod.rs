//! Which version this gateway may serve. It drives the [`Lease`], and has [`loading`] load what the
//! ledger names and keep it up to date. Whatever the ledger names, nothing below the gateway's [`commit::Floor`] is served.

mod loading;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use bundle::Snapshot;
use charter::{Digest, MemberSet, Revision, Version};
use cluster::{
    Node,
    cache::Cache,
    config::Limits,
    ledger::{Ledger, LedgerError},
    metrics::Reading,
    store::StoreError,
    wire,
};
use commit::{
    Floors, Job, LeaderWait, Moment, Record,
    overlay::Head,
    rollout::{self, Attendance, Disbelief, Lease, RENEWAL, StoredCopy},
};
use control::{
    clock,
    ledger::{
        keys::{self, GatewayStatus},
        mirror,
    },
};
use tokio::{
    sync::{Mutex, Notify, watch},
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use super::{
    answer::Refusal,
    metrics::Metrics,
    presence::{Members, Presence},
};
use crate::limits;

pub struct Versions {
    node: Arc<Node>,
    ledger: Ledger,
    cache: Cache,
    members: Arc<Members>,
    metrics: Arc<Metrics>,
    /// How long a request waits for a read of the ledger when the lease does not cover it, or for replies to pings.
    pub patience: Duration,
    /// How long a request waits for the disk to take a new version's floor.
    disk_patience: Duration,
    known: watch::Sender<Known>,
    /// The head of updates, as the ledger last gave it.
    announced: watch::Sender<Head>,
    /// A request is waiting for a fresh read of the ledger.
    wanted_now: Notify,
    /// Held until a write of the registration has ended.
    writing: Arc<Mutex<()>>,
}

/// A version that is loaded, at its newest revision, and who stands by it.
#[derive(Clone)]
pub struct Served {
    pub snapshot: Arc<Snapshot>,
    pub presence: Arc<Presence>,
}

struct Known {
    /// The gateway's key in the ledger. A restart takes a new one, since the old process may only be paused.
    key: String,
    /// The digest of the gateway's charter.
    charter: Digest,
    lease: Lease,
    attendance: Attendance,
    loaded: BTreeMap<Version, Served>,
    /// The versions whose first try at loading is under way.
    loading: BTreeSet<Version>,
    ready: Option<Version>,
    /// When the last read of the ledger that the lease accepted began.
    read: Option<Moment>,
    /// That read found an earlier version than the floor had by then, so another is unlikely to help.
    is_below_floor: bool,
    /// When the last successful write of the registration began.
    written: Option<Moment>,
    /// The gateway's own floor rises with what it applies, and to what is announced when it begins to serve or changes
    /// versions. Requests wait for that, so that none takes back an update or an erasure that has been acknowledged.
    floors: watch::Receiver<Floors>,
    /// The version in the floor on the disk, or `Err` with it while the disk refuses a newer one.
    remembered: Result<Version, Version>,
    /// The newest revision announced longer ago than the staleness limit. It may hold an erasure, so answers need it.
    overdue: Revision,
    /// When the gateway started, or last came back from having been away.
    returned: Moment,
    /// The members have had their say in the floors since then.
    has_heard: bool,
    /// The same for the coordinators.
    leader_wait: LeaderWait,
}

impl Known {
    /// What a gateway knows as it starts, under a key of its own.
    fn new(node: &Node, floors: watch::Receiver<Floors>) -> anyhow::Result<Self> {
        let incarnation = getrandom::u64().map_err(|error| anyhow::anyhow!("no randomness: {error}"))?;
        let remembered = Ok(floors.borrow().own().version);
        Ok(Self {
            key: format!("{}{}/{incarnation:016x}", keys::GATEWAYS, node.name),
            charter: node.charter.digest(),
            lease: Lease::new(node.charter.serving.lease()),
            attendance: Attendance::default(),
            loaded: BTreeMap::new(),
            loading: BTreeSet::new(),
            ready: None,
            read: None,
            is_below_floor: false,
            written: None,
            floors,
            remembered,
            overdue: Revision(0),
            returned: clock::now(),
            has_heard: false,
            leader_wait: LeaderWait::default(),
        })
    }

    fn pin(&self, arrived: Moment) -> Result<Served, Refusal> {
        if !self.lease.covers(arrived) {
            return Err(Refusal::CatchingUp);
        }
        self.lease.version().ok_or(Refusal::NoVersion)?;
        let active = self.active().filter(|it| self.leader_wait.is_over() && self.behind(it).is_some());
        active.cloned().ok_or(Refusal::CatchingUp)
    }

    /// The members whose acknowledged updates this lacks, or `None` if it must not be answered from at all. The bank's
    /// update may be an erasure, so the bank is never among them.
    fn behind(&self, Served { snapshot, presence }: &Served) -> Option<MemberSet> {
        let floors = self.floors.borrow();
        let (floor, bundle) = (floors.own(), &snapshot.bundle);
        let behind = presence.behind(snapshot, &floors);
        let is_fresh = floor.admits_contents(bundle.version(), presence.contents)
            && snapshot.revision >= floor.revision.max(self.overdue)
            && !floor.has_a_twin_of(snapshot.revision, snapshot.entry)
            && !snapshot.lacks_positions
            && !behind.contains(bundle.charter.bank());
        is_fresh.then_some(behind)
    }

    /// Whether a request has nothing to gain by waiting.
    fn is_settled(&self, arrived: Moment) -> bool {
        let floors = self.floors.borrow();
        // The members may tell of a switch a moment before the ledger does.
        let is_nearly_there = |Served { snapshot, .. }: &Served| {
            (self.overdue..floors.own().revision).contains(&snapshot.revision)
                || snapshot.bundle.version() < floors.own().version
        };
        self.lease.covers(arrived) && (self.is_below_floor || !self.active().is_some_and(is_nearly_there))
    }

    fn active(&self) -> Option<&Served> {
        self.loaded.get(&self.lease.version()?)
    }

    fn remembers(&self, version: Version) -> bool {
        let (Ok(remembered) | Err(remembered)) = self.remembered;
        remembered >= version
    }

    /// In a switch the gateway has yielded its lease, so it counts as ready if it has lately read the ledger.
    fn is_ready(&self, now: Moment) -> bool {
        let moment = if self.has_news(now) {
            Moment(now.0.saturating_sub(limits::LEDGER_READ_FRESH_FOR))
        } else {
            now
        };
        !matches!(self.pin(moment), Err(Refusal::CatchingUp))
    }

    fn has_news(&self, now: Moment) -> bool {
        self.read.is_some_and(|read| now.since(read) < limits::LEDGER_READ_FRESH_FOR)
    }

    /// Whether the gateway must refuse because its lease has run out and the ledger is not answering.
    fn has_lapsed(&self, now: Moment) -> bool {
        !self.lease.covers(now) && !self.has_news(now)
    }

    fn has_been_away(&self, now: Moment) -> bool {
        !self.lease.covers(now) && self.read.is_some_and(|read| now.since(read) > limits::AWAY_AFTER)
    }

    fn expects_a_switch(&self) -> bool {
        self.ready > self.lease.version() && self.ready.is_some_and(|ready| self.loaded.contains_key(&ready))
    }

    fn status(&self) -> GatewayStatus {
        let (newest, floor) = (self.loaded.values().last(), self.floors.borrow().own().clone());
        GatewayStatus {
            registration: self.lease.registration(self.ready),
            floor,
            serving: self.lease.version(),
            lacking: newest.map(|newest| newest.presence.awaited(clock::now())).unwrap_or_default(),
            charter: self.charter,
            loading: !self.loading.is_empty(),
            has_heard: self.has_heard && self.leader_wait.is_over() && !self.has_been_away(clock::now()),
        }
    }
}

/// The tasks that load versions, and then follow their updates.
type Loading = BTreeMap<Version, (Arc<Presence>, AbortOnDropHandle<()>)>;

impl Versions {
    pub fn new(
        node: Arc<Node>,
        ledger: Ledger,
        cache: Cache,
        members: Arc<Members>,
        metrics: Arc<Metrics>,
        limits: &Limits,
    ) -> anyhow::Result<Self> {
        let known = Known::new(&node, members.floors())?;
        Ok(Self {
            node,
            ledger: ledger.patient(limits::LEDGER_TIMEOUT),
            cache,
            members,
            metrics,
            patience: Duration::from_millis(limits.deadline_ms),
            disk_patience: Duration::from_millis(limits.log_timeout_ms),
            known: watch::Sender::new(known),
            announced: watch::Sender::default(),
            wanted_now: Notify::new(),
            writing: Arc::default(),
        })
    }

    /// The version to answer a request from. It is never below one that any client had seen, at any gateway, before
    /// this call.
    pub async fn pin(&self) -> Result<Served, Refusal> {
        let served = self.pin_under_lease().await?;
        let version = served.snapshot.bundle.version();
        if self.known.borrow().remembers(version) {
            return Ok(served);
        }
        // No client may see a version that a restart would make this gateway forget.
        let mut known = self.known.subscribe();
        let is_over = |known: &Known| known.remembers(version) || known.remembered.is_err();
        timeout(self.disk_patience, known.wait_for(is_over)).await.ok();
        if known.borrow().remembers(version) { Ok(served) } else { Err(Refusal::LogUnavailable) }
    }

    /// The snapshot to answer from after a roll call, and the members whose acknowledged updates it lacks. It may be a
    /// later one than the request had pinned, since that is what the members stood by. With `None`, pin again.
    pub fn confirm(&self, pinned: &Arc<Presence>) -> Option<(Arc<Snapshot>, MemberSet)> {
        let known = self.known.borrow();
        let served = known.active().filter(|it| Arc::ptr_eq(&it.presence, pinned))?;
        Some((served.snapshot.clone(), known.behind(served)?))
    }

    /// Whether this gateway would know of a later version than this, and knows of none.
    pub fn vouches_for(&self, version: Version) -> bool {
        let status = self.known.borrow().status();
        status.has_heard && status.floor.version <= version
    }

    /// Whether the members have had their say on what was served.
    pub fn has_heard(&self) -> bool {
        self.members.has_heard_since(self.known.borrow().returned)
    }

    async fn pin_under_lease(&self) -> Result<Served, Refusal> {
        let arrived = clock::now();
        let patience = match &*self.known.borrow() {
            known if known.is_settled(arrived) => return known.pin(arrived),
            // A ledger that answered lately is only slow, and is as slow for every other gateway.
            known if known.has_news(arrived) => self.patience * 2,
            _ => self.patience,
        };
        let mut known = self.known.subscribe();
        self.wanted_now.notify_one();
        timeout(patience, known.wait_for(|known| known.is_settled(arrived))).await.ok();
        known.borrow().pin(arrived)
    }

    /// Reads and writes go on side by side. During a switch every request waits for a read, and must not
    /// also wait for the ledger's disk.
    pub async fn keep(self: &Arc<Self>) -> Infallible {
        let known = self.known.subscribe();
        self.node.ready_while(move || known.borrow().is_ready(clock::now()));
        let known = self.known.subscribe();
        let lease = Reading::new(move || known.borrow().lease.remaining(clock::now()).as_secs_f64());
        self.node.register("lease_remaining_seconds", "How long it could serve without the ledger", lease);
        tokio::join!(
            self.keep_reading(),
            self.keep_writing(),
            self.keep_reading_heads(),
            self.keep_remembering(),
            self.keep_heeding_the_leader(),
            self.members.watch_for_pauses()
        )
        .0
    }

    /// Gives the lease up, so that no roll-out waits for it to run out.
    pub async fn leave(&self) {
        self.known.send_modify(|known| known.lease = Lease::new(self.node.charter.serving.lease()));
        let _no_write_after_this = self.writing.lock().await;
        let key = self.known.borrow().key.clone();
        self.ledger.delete(&key, &[]).await.ok();
    }

    /// The ledger and the bank's store have both gone back to before the version that this gateway served. It goes on
    /// as if it had restarted, so that it can register its floor, and load the version that is numbered above it.
    async fn start_afresh(&self, loading: &mut Loading) -> anyhow::Result<()> {
        let (afresh, old_key) =
            (Known::new(&self.node, self.members.floors())?, self.known.borrow().key.clone());
        loading.clear();
        self.known.send_modify(|known| *known = Known { remembered: known.remembered, ..afresh });
        self.announced.send_replace(Head::default());
        let _no_write_after_this = self.writing.lock().await;
        self.ledger.delete(&old_key, &[]).await.ok();
        Ok(())
    }

    /// Writes the floor to the disk whenever it has risen.
    async fn keep_remembering(&self) -> Infallible {
        let mut floors = self.members.floors();
        floors.mark_changed();
        loop {
            floors.changed().await.ok();
            let floor = floors.borrow_and_update().own().clone();
            let written = self.members.floor_file.write(&floor).await;
            if let Err(error) = &written
                && self.known.borrow().remembered.is_ok()
            {
                tracing::warn!("cannot remember what has been served: {error:#}");
            }
            self.known.send_modify(|known| {
                let (Ok(before) | Err(before)) = known.remembered;
                known.remembered = if written.is_ok() { Ok(floor.version) } else { Err(before) };
            });
            if written.is_err() {
                sleep(limits::FLOOR_RETRY).await;
                floors.mark_changed();
            }
        }
    }

    /// Raises the floor to what the coordinators remember, and drives the [`LeaderWait`].
    async fn keep_heeding_the_leader(&self) -> Infallible {
        let mut known = self.known.subscribe();
        loop {
            self.heed_the_leader().await.ok();
            sleep(limits::PULSE_POLL).await;
            let is_waiting = |known: &Known| known.read.is_some() && !known.leader_wait.is_over();
            timeout(RENEWAL - limits::PULSE_POLL, known.wait_for(is_waiting)).await.ok();
        }
    }

    async fn heed_the_leader(&self) -> Result<(), LedgerError> {
        let began = clock::now();
        let (pulse, word) =
            tokio::try_join!(self.ledger.get(keys::PULSE), self.ledger.get(keys::REMEMBERED))?;
        let leaders = pulse.as_ref().and_then(|it| wire::document::<keys::Pulse>(&it.value).ok());
        let anyones = word.and_then(|it| wire::document(&it.value).ok());
        let remembered = leaders.map(|it| it.remembered).max(anyones).unwrap_or_default();
        self.known.send_if_modified(|known| {
            self.members.raise_floors(|floors| floors.on_pulse(remembered));
            // The floors take in nothing until a record has been accepted.
            let counts = known.read.is_some() && began >= known.returned && !known.leader_wait.is_over();
            if counts {
                known.leader_wait.on_look(pulse.map(|it| it.revision.0), began, self.ledger.unbroken_since());
            }
            counts && known.leader_wait.is_over()
        });
        Ok(())
    }

    async fn keep_reading(self: &Arc<Self>) -> Infallible {
        let (mut loading, mut logged) = (Loading::new(), None);
        loop {
            let read = self.read(&mut loading).await;
            let trouble = match &read {
                Ok(disputing) if disputing.is_empty() => self.known.borrow().is_below_floor.then(|| {
                    "the ledger has forgotten a version that was served; see \"An old ledger\" in docs/recovery.md".into()
                }),
                Ok(disputing) => Some(format!(
                    "the ledger is behind the memory of {}; if this lasts, see \"An old ledger\" in docs/recovery.md",
                    self.node.charter.names(*disputing).join(", ")
                )),
                Err(error) => Some(format!("cannot renew the lease: {error:#}")),
            };
            if let Some(trouble) = trouble.as_ref().filter(|_| trouble != logged) {
                tracing::warn!("{trouble}");
            }
            logged = trouble;
            let rest = if self.known.borrow().expects_a_switch() {
                limits::LEDGER_POLL_BEFORE_SWITCH
            } else {
                RENEWAL
            };
            match read {
                Ok(_) => drop(timeout(rest, self.wanted_now.notified()).await),
                Err(_) => sleep(limits::LEDGER_RETRY).await,
            }
        }
    }

    /// Reads the ledger's record into the lease, and returns the members that remember a later one.
    async fn read(self: &Arc<Self>, loading: &mut Loading) -> anyhow::Result<MemberSet> {
        let (mut copy, floor) = (None, self.members.floors().borrow().own().clone());
        // A ledger can go back with no connection breaking, as when one of etcd's servers starts from an old copy. So
        // a gateway that has been away without a lease trusts its connection no more than a new one.
        let returned = Some(clock::now()).filter(|&now| self.known.borrow().has_been_away(now));
        let unbroken_since = || self.ledger.unbroken_since().max(returned.unwrap_or_default());
        let (record, read, lease) = loop {
            let (renewed_at, began) = (self.known.borrow().written, clock::now());
            let (record, _) = keys::record(&self.ledger).await?;
            let read = rollout::Reading { began, unbroken_since: unbroken_since(), renewed_at };
            let mut lease = self.known.borrow().lease.clone();
            match lease.observe(&record, read, copy.as_ref()) {
                Ok(()) => break (record, read, lease),
                Err(Disbelief::NeedsCopy) => copy = Some(self.copy_of_record().await?),
                Err(Disbelief::BehindCopy) => anyhow::bail!(mirror::STALE_LEDGER),
                Err(Disbelief::BehindGateway) if lease.has_passed(&record) => {
                    self.start_afresh(loading).await?
                }
                Err(disbelief) => return Err(disbelief.into()),
            }
        };
        let (version, mut attendance) = {
            let known = self.known.borrow();
            (known.lease.version(), known.attendance)
        };
        let (mut head, mut asked) = (Head::default(), None);
        if version != lease.version() || attendance.needs_head(read.began) {
            head = self.read_head().await?;
            if attendance.needs_store(unbroken_since()) {
                asked = Some(clock::now());
                head = self.or_stored_head(head, loading).await?;
            }
        }
        attendance.on_read(read, asked, lease.term(&record));
        self.metrics.version.set(lease.version().map_or(0, |version| version.0 as i64));
        self.follow(&record, read.began, loading);
        self.known.send_modify(|known| {
            self.members.raise_floors(|floors| {
                floors.on_record(&record.serving, &self.node.charter.label_holder);
                floors.pledge(&head);
            });
            if let Some(returned) = returned {
                (known.returned, known.has_heard) = (returned, false);
                known.leader_wait = LeaderWait::default();
            }
            (known.lease, known.attendance, known.read) = (lease, attendance, Some(read.began));
            known.is_below_floor = floor.is_above(&record.serving);
            known.loaded.retain(|version, _| loading.contains_key(version));
            known.loading.retain(|version| loading.contains_key(version));
        });
        Ok(self.members.disputing())
    }

    async fn copy_of_record(&self) -> Result<StoredCopy, StoreError> {
        let (asked, mut copy) = (clock::now(), pin!(mirror::newest(self.cache.store())));
        let record = match timeout(limits::SLOW_STORE_WARNING, &mut copy).await {
            Ok(record) => record,
            Err(_) => {
                tracing::warn!("not serving until the bank's store gives its copy of the ledger's record");
                copy.await
            }
        };
        Ok(StoredCopy { record: record?, asked })
    }

    /// Writes the registration, but only while reads succeed. A gateway that could write and not read would never yield
    /// its lease, nor be seen to let it run out.
    async fn keep_writing(&self) -> Infallible {
        let (mut known, mut began) = (self.known.subscribe(), None);
        let mut failing = false;
        loop {
            known.wait_for(|known| known.read > began).await.ok();
            let (key, status) = {
                let known = known.borrow();
                (known.key.clone(), known.status())
            };
            began = Some(clock::now());
            let written = self.write(&key, &status).await;
            match &written {
                Ok(()) => {
                    self.known.send_modify(|known| known.written = began.filter(|_| known.key == key));
                    timeout(RENEWAL, known.wait_for(|known| known.status() != status)).await.ok();
                    self.wanted_now.notify_one();
                }
                Err(error) if !failing => tracing::warn!("cannot write to the ledger: {error:#}"),
                Err(_) => {}
            }
            failing = written.is_err();
        }
    }

    /// The write is a task of its own, so that it cannot be abandoned and then land after [`Self::leave`].
    async fn write(&self, key: &str, status: &GatewayStatus) -> anyhow::Result<()> {
        let registration = status.registration.sent_at(clock::now());
        let (key, status) = (key.to_owned(), wire::json(&GatewayStatus { registration, ..status.clone() }));
        let (ledger, turn) = (self.ledger.clone(), self.writing.clone().lock_owned().await);
        let put = tokio::spawn(async move {
            let _turn = turn;
            ledger.put(&key, status, &[]).await
        });
        Ok(put.await?.map(drop)?)
    }

    /// Starts loading the versions that the record names, and drops the others.
    fn follow(self: &Arc<Self>, record: &Record, read_at: Moment, loading: &mut Loading) {
        let wanted: Vec<_> = record.serving.wanted().collect();
        let presences = self.members.follow(record, read_at);
        // After a restore, the number of a version that is loaded may have gone to another.
        let is_replaced = |version: &Version, old: &Arc<Presence>| {
            presences.get(version).is_some_and(|it| !Arc::ptr_eq(it, old))
        };
        for (version, _) in loading.extract_if(.., |version, (old, _)| is_replaced(version, old)) {
            self.known.send_modify(|known| {
                known.loaded.remove(&version);
                known.ready.take_if(|ready| *ready == version);
            });
        }
        // A task ends only if it panics, and its version is then loaded anew.
        loading.retain(|_, (_, task)| !task.is_finished());
        if wanted.iter().map(|publication| &publication.version).eq(loading.keys()) {
            return;
        }
        loading.retain(|&version, _| wanted.iter().any(|publication| publication.version == version));
        let is_rollback = record.active_run().is_some_and(|run| matches!(run.job, Job::Rollback { .. }));
        for &publication in &wanted {
            let load = || {
                let presence = presences[&publication.version].clone();
                let load = self.clone().load(publication.clone(), presence.clone(), is_rollback);
                let span = tracing::info_span!("load", version = publication.version.0);
                (presence, AbortOnDropHandle::new(tokio::spawn(load.instrument(span))))
            };
            loading.entry(publication.version).or_insert_with(load);
        }
        let folders = wanted.iter().map(|wanted| bundle::folder(wanted.manifest.contents.run));
        self.cache.keep_only(folders.collect());
    }
}
