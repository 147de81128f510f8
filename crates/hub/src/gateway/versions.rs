//! Which version this gateway may serve. It drives the [`Lease`], and loads what the ledger names.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use charter::{Publication, Version};
use cluster::{Node, cache::Cache, ledger::Ledger, wire};
use commit::{
    Moment, Record,
    rollout::{LEASE, Lease, Presence, RENEWAL},
};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    answer::Refusal,
    embedders::{Embedders, Readiness},
    metrics::Metrics,
};
use crate::{
    clock, keys, mirror,
    version::{self, Loaded},
};

const RETRY: Duration = Duration::from_millis(100);
/// A gateway that has just started gives the embedders this long before it answers without some.
const FIRST_CONTACT: Duration = Duration::from_secs(2);
/// A roll-out waits this long for a member's second embedder, once its first has loaded.
const STRAGGLERS: Duration = Duration::from_secs(30);

pub struct Versions {
    node: Arc<Node>,
    /// This process's key in the ledger. A restart takes another, as its forerunner may only be paused.
    key: String,
    ledger: Ledger,
    cache: Cache,
    embedders: Arc<Embedders>,
    metrics: Arc<Metrics>,
    known: watch::Sender<Known>,
    /// A batch is waiting for a fresh read of the ledger.
    wanted_now: Notify,
}

#[derive(Default)]
struct Known {
    lease: Lease,
    loaded: BTreeMap<Version, Arc<Loaded>>,
    ready: Option<Version>,
}

impl Known {
    fn pin(&self, arrived: Moment) -> Result<Arc<Loaded>, Refusal> {
        if !self.lease.covers(arrived) {
            return Err(Refusal::CatchingUp);
        }
        let version = self.lease.version().ok_or(Refusal::NoVersion)?;
        self.loaded.get(&version).cloned().ok_or(Refusal::CatchingUp)
    }
}

/// What the renewing loop remembers from one turn to the next.
#[derive(Default)]
struct Renewal {
    /// When the last write of the presence began, and what it said.
    written: Option<(Moment, Presence)>,
    /// When the ledger was last read and found to continue what was known.
    trusted: Option<Moment>,
    loading: BTreeMap<Version, AbortOnDropHandle<()>>,
}

impl Versions {
    pub fn new(
        node: Arc<Node>,
        ledger: Ledger,
        cache: Cache,
        embedders: Arc<Embedders>,
        metrics: Arc<Metrics>,
    ) -> anyhow::Result<Self> {
        let incarnation = getrandom::u64().map_err(|error| anyhow::anyhow!("no randomness: {error}"))?;
        let key = format!("{}{}/{incarnation:016x}", keys::GATEWAYS, node.name);
        Ok(Self {
            node,
            key,
            ledger,
            cache,
            embedders,
            metrics,
            known: watch::Sender::default(),
            wanted_now: Notify::new(),
        })
    }

    /// The version for requests that have already arrived. It is never below one that any client
    /// had seen, at any gateway, before they did.
    pub async fn pin(&self, patience: Duration) -> Result<Arc<Loaded>, Refusal> {
        let arrived = clock::now();
        let mut known = self.known.subscribe();
        if !known.borrow().lease.covers(arrived) {
            self.wanted_now.notify_one();
            timeout(patience, known.wait_for(|known| known.lease.covers(arrived))).await.ok();
        }
        known.borrow().pin(arrived)
    }

    pub async fn keep(self: &Arc<Self>) -> Infallible {
        let (mut renewal, mut failing) = (Renewal::default(), false);
        loop {
            let renewed = self.renew(&mut renewal).await;
            let asked = clock::now();
            let pinned = self.known.borrow().pin(if renewed.is_ok() { Moment::default() } else { asked });
            self.node.set_ready(!matches!(pinned, Err(Refusal::CatchingUp)));
            match renewed {
                Ok(()) => drop(timeout(RENEWAL, self.wanted_now.notified()).await),
                Err(ref error) => {
                    if !failing {
                        tracing::warn!("cannot renew the lease: {error:#}");
                    }
                    sleep(RETRY).await;
                }
            }
            failing = renewed.is_err();
        }
    }

    /// Gives the lease up, so that no roll-out waits for it to run out.
    pub async fn leave(&self) {
        self.known.send_modify(|known| known.lease = Lease::default());
        self.ledger.delete(&self.key, &[]).await.ok();
    }

    async fn renew(self: &Arc<Self>, renewal: &mut Renewal) -> anyhow::Result<()> {
        // While this gateway was away, a version may have been served that a restored ledger forgot.
        let away = renewal.trusted.is_none_or(|trusted| clock::now().since(trusted) > LEASE);
        let copy = if away { Some(mirror::newest(self.cache.store()).await?) } else { None };

        let (presence, began) = (self.presence(), clock::now());
        let due = renewal.written.is_none_or(|(at, said)| said != presence || began.since(at) >= RENEWAL);
        if due {
            self.ledger.put(&self.key, wire::json(&presence), &[]).await?;
            renewal.written = Some((began, presence));
        }
        let read_at = clock::now();
        let (record, _) = keys::record(&self.ledger).await?;
        anyhow::ensure!(copy.is_none_or(|copy| !mirror::is_stale(&record, &copy)), mirror::STALE_LEDGER);

        let mut lease = self.known.borrow().lease.clone();
        lease.observe(&record, read_at, due.then_some(began))?;
        renewal.trusted = Some(read_at);
        self.metrics.version.set(lease.version().map_or(0, |version| version.0 as i64));
        self.follow(&record, renewal);
        self.known.send_modify(|known| {
            known.lease = lease;
            known.loaded.retain(|version, _| renewal.loading.contains_key(version));
        });
        if self.presence() != presence {
            self.wanted_now.notify_one();
        }
        Ok(())
    }

    fn presence(&self) -> Presence {
        let known = self.known.borrow();
        Presence { ready: known.ready, yielded: known.lease.yielded() }
    }

    /// Starts loading the versions that the record names, and drops the others.
    fn follow(self: &Arc<Self>, record: &Record, renewal: &mut Renewal) {
        let wanted: Vec<_> = record.serving.wanted().collect();
        if wanted.iter().map(|publication| &publication.version).eq(renewal.loading.keys()) {
            return;
        }
        self.embedders.want(&wanted.iter().map(|publication| &publication.manifest).collect::<Vec<_>>());
        renewal.loading.retain(|&version, _| wanted.iter().any(|publication| publication.version == version));
        for &publication in &wanted {
            let load = || AbortOnDropHandle::new(tokio::spawn(self.clone().load(publication.clone())));
            renewal.loading.entry(publication.version).or_insert_with(load);
        }
        let folders: Vec<_> =
            wanted.iter().map(|wanted| version::folder(wanted.manifest.contents.run)).collect();
        let cache = self.cache.clone();
        tokio::spawn(async move { cache.retain(|folder| folders.iter().any(|kept| kept == folder)).await });
    }

    async fn load(self: Arc<Self>, publication: Publication) {
        let version = publication.version;
        let loaded = loop {
            match Loaded::load(&self.cache, &self.node.charter, publication.clone()).await {
                Ok(loaded) => break Arc::new(loaded),
                Err(error) => tracing::warn!(%version, "cannot load a version yet: {error:#}"),
            }
            sleep(5 * RETRY).await;
        };
        let reach = async |readiness| {
            while self.embedders.readiness(&loaded) < readiness {
                sleep(RETRY / 4).await;
            }
        };
        timeout(FIRST_CONTACT, reach(Readiness::EveryMemberHas)).await.ok();
        self.known.send_modify(|known| drop(known.loaded.insert(version, loaded.clone())));
        self.wanted_now.notify_one();

        reach(Readiness::EveryMemberHas).await;
        timeout(STRAGGLERS, reach(Readiness::EveryEmbedderHas)).await.ok();
        self.known.send_modify(|known| known.ready = known.ready.max(Some(version)));
        self.wanted_now.notify_one();
        tracing::info!(%version, "ready");
    }
}
