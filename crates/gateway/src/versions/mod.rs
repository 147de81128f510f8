//! Which version this gateway may serve. It drives the [`Lease`], and has [`loading`] load what the
//! ledger names and keep it up to date.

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
use cluster::{Node, cache::Cache, ledger::Ledger, metrics::Reading, store::StoreError, wire};
use commit::{
    Job, Moment, Record,
    overlay::Head,
    rollout::{self, Disbelief, Lease, RENEWAL, StoredCopy},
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
    /// This process's key in the ledger. A restart takes a new one, since the old process may only be paused.
    key: String,
    ledger: Ledger,
    cache: Cache,
    members: Arc<Members>,
    metrics: Arc<Metrics>,
    /// How long a request waits for a read of the ledger when the lease does not cover it, or for replies to pings.
    pub patience: Duration,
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
    /// The digest of the gateway's charter.
    charter: Digest,
    lease: Lease,
    loaded: BTreeMap<Version, Served>,
    /// The versions whose first try at loading is under way.
    loading: BTreeSet<Version>,
    ready: Option<Version>,
    /// When the last read of the ledger that the lease accepted began.
    read: Option<Moment>,
    /// When the last successful write of the registration began.
    written: Option<Moment>,
    /// What was announced when the gateway last began to serve, or changed versions. Requests wait for it, so that
    /// neither takes back an update or an erasure that has been acknowledged.
    first_revision: Revision,
    /// The newest revision announced longer ago than the staleness limit. It may hold an erasure, so answers need it.
    overdue: Revision,
}

impl Known {
    fn pin(&self, arrived: Moment) -> Result<Served, Refusal> {
        if !self.lease.covers(arrived) {
            return Err(Refusal::CatchingUp);
        }
        self.lease.version().ok_or(Refusal::NoVersion)?;
        let is_fresh = |Served { snapshot, .. }: &&Served| {
            snapshot.revision >= self.first_revision.max(self.overdue) && !snapshot.may_lack_erasures()
        };
        self.active().filter(is_fresh).cloned().ok_or(Refusal::CatchingUp)
    }

    /// Whether a request has nothing to gain by waiting.
    fn is_settled(&self, arrived: Moment) -> bool {
        let is_nearly_there =
            |it: &Served| (self.overdue..self.first_revision).contains(&it.snapshot.revision);
        self.lease.covers(arrived) && !self.active().is_some_and(is_nearly_there)
    }

    fn active(&self) -> Option<&Served> {
        self.loaded.get(&self.lease.version()?)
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

    fn expects_a_switch(&self) -> bool {
        self.ready > self.lease.version() && self.ready.is_some_and(|ready| self.loaded.contains_key(&ready))
    }

    fn status(&self) -> GatewayStatus {
        let newest = self.loaded.values().last();
        GatewayStatus {
            registration: self.lease.registration(self.ready),
            serving: self.lease.version(),
            lacking: newest.map(|newest| newest.presence.awaited(clock::now())).unwrap_or_default(),
            charter: self.charter,
            loading: !self.loading.is_empty(),
        }
    }
}

/// The tasks that load versions, and then follow their updates.
type Loading = BTreeMap<Version, AbortOnDropHandle<()>>;

impl Versions {
    pub fn new(
        node: Arc<Node>,
        ledger: Ledger,
        cache: Cache,
        members: Arc<Members>,
        metrics: Arc<Metrics>,
        patience: Duration,
    ) -> anyhow::Result<Self> {
        let incarnation = getrandom::u64().map_err(|error| anyhow::anyhow!("no randomness: {error}"))?;
        let key = format!("{}{}/{incarnation:016x}", keys::GATEWAYS, node.name);
        let lease = Lease::new(node.charter.serving.lease());
        let known = Known {
            charter: node.charter.digest(),
            lease,
            loaded: BTreeMap::new(),
            loading: BTreeSet::new(),
            ready: None,
            read: None,
            written: None,
            first_revision: Revision(0),
            overdue: Revision(0),
        };
        Ok(Self {
            node,
            key,
            ledger: ledger.patient(limits::LEDGER_TIMEOUT),
            cache,
            members,
            metrics,
            patience,
            known: watch::Sender::new(known),
            announced: watch::Sender::default(),
            wanted_now: Notify::new(),
            writing: Arc::default(),
        })
    }

    /// The version to answer a request from. It is never below one that any client had seen, at any gateway, before
    /// this call.
    pub async fn pin(&self) -> Result<Served, Refusal> {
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
            self.members.watch_for_pauses()
        )
        .0
    }

    /// Gives the lease up, so that no roll-out waits for it to run out.
    pub async fn leave(&self) {
        self.known.send_modify(|known| known.lease = Lease::new(self.node.charter.serving.lease()));
        let _no_write_after_this = self.writing.lock().await;
        self.ledger.delete(&self.key, &[]).await.ok();
    }

    async fn keep_reading(self: &Arc<Self>) -> Infallible {
        let (mut loading, mut logged) = (Loading::new(), None);
        loop {
            let read = self.read(&mut loading).await;
            let trouble = match &read {
                Ok(disputing) if disputing.is_empty() => None,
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
        let mut copy = None;
        let (record, read_at, lease) = loop {
            let (renewed_at, began) = (self.known.borrow().written, clock::now());
            let (record, _) = keys::record(&self.ledger).await?;
            let read = rollout::Reading { began, unbroken_since: self.ledger.unbroken_since(), renewed_at };
            let mut lease = self.known.borrow().lease.clone();
            match lease.observe(&record, read, copy.as_ref()) {
                Ok(()) => break (record, began, lease),
                Err(Disbelief::NeedsCopy) => copy = Some(self.copy_of_record().await?),
                Err(Disbelief::BehindCopy) => anyhow::bail!(mirror::STALE_LEDGER),
                Err(disbelief) => return Err(disbelief.into()),
            }
        };
        let goes_on = {
            let known = self.known.borrow();
            known.lease.version() == lease.version() && !known.has_lapsed(read_at)
        };
        let first_revision = if goes_on { Revision(0) } else { self.read_head().await?.revision };
        self.metrics.version.set(lease.version().map_or(0, |version| version.0 as i64));
        self.follow(&record, read_at, loading);
        self.known.send_modify(|known| {
            (known.lease, known.read) = (lease, Some(read_at));
            known.first_revision = known.first_revision.max(first_revision);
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
            let status = known.borrow().status();
            began = Some(clock::now());
            let written = self.write(status).await;
            match &written {
                Ok(()) => {
                    self.known.send_modify(|known| known.written = began);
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
    async fn write(&self, status: GatewayStatus) -> anyhow::Result<()> {
        let (ledger, key, turn) =
            (self.ledger.clone(), self.key.clone(), self.writing.clone().lock_owned().await);
        let put = tokio::spawn(async move {
            let _turn = turn;
            ledger.put(&key, wire::json(&status), &[]).await
        });
        Ok(put.await?.map(drop)?)
    }

    /// Starts loading the versions that the record names, and drops the others.
    fn follow(self: &Arc<Self>, record: &Record, read_at: Moment, loading: &mut Loading) {
        let wanted: Vec<_> = record.serving.wanted().collect();
        let presences = self.members.follow(record, read_at);
        // A task ends only if it panics, and its version is then loaded anew.
        loading.retain(|_, task| !task.is_finished());
        if wanted.iter().map(|publication| &publication.version).eq(loading.keys()) {
            return;
        }
        loading.retain(|&version, _| wanted.iter().any(|publication| publication.version == version));
        let is_rollback = record.active_run().is_some_and(|run| matches!(run.job, Job::Rollback { .. }));
        for &publication in &wanted {
            let load = || {
                AbortOnDropHandle::new(tokio::spawn(
                    self.clone()
                        .load(publication.clone(), presences[&publication.version].clone(), is_rollback)
                        .instrument(tracing::info_span!("load", version = publication.version.0)),
                ))
            };
            loading.entry(publication.version).or_insert_with(load);
        }
        let folders = wanted.iter().map(|wanted| bundle::folder(wanted.manifest.contents.run));
        self.cache.keep_only(folders.collect());
    }
}
