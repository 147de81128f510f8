//! What every role has: a name, an identity, a disk, metrics, and a way to be stopped.

use std::{
    path::PathBuf,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use axum::{Router, extract::State, http::StatusCode, routing::get};
use charter::{Charter, PublicKey, Role, SignedCharter};
use parking_lot::Mutex;
use prometheus_client::{
    encoding::prometheus_text,
    metrics::{gauge::Gauge, info::Info},
    registry::{Metric, Registry},
};
use tokio::{net::TcpListener, runtime::Handle, sync::Semaphore};
use tokio_util::sync::CancellationToken;

use crate::{
    LastCharter,
    cache::Cache,
    config::{HttpsConfig, NodeConfig, RoleConfig},
    identity::{CharterFile, Expiry, Identity, Key, Peer},
    ledger::TlsFiles,
    metrics::{self, Reading},
    net::PublicListener,
    store::{Store, StoreConfig},
};

const MAX_METRICS_CONNECTIONS: usize = 128;
/// How long a node stays ready after it last heard from what it depends on. It outlasts an election.
const CONTACT: Duration = Duration::from_secs(10);

pub struct Node {
    pub name: String,
    pub site: Option<String>,
    pub charter: Arc<Charter>,
    pub signed_charter: SignedCharter,
    pub identity: Identity,
    /// What a gateway or an embedder shows its HTTP clients.
    pub https: Option<Key>,
    pub data_dir: PathBuf,
    /// Where its part of the decision log is, if it has one.
    pub log_dir: PathBuf,
    /// Cancelled when the node should finish what it is doing and exit.
    pub stopping: CancellationToken,
    /// Why it has been stopped, if that was for its charter.
    pub(crate) outdated: OnceLock<String>,
    ready: Mutex<Box<dyn Fn() -> bool + Send>>,
    conditions: Mutex<Vec<Box<dyn Fn() -> bool + Send>>>,
    ready_gauge: Gauge,
    registry: Mutex<Registry>,
    /// Has one permit, so that requests for metrics take one of the threads that do the node's reading and writing.
    scraping: Arc<Semaphore>,
}

impl Node {
    pub fn new(config: &NodeConfig) -> anyhow::Result<Arc<Self>> {
        let is_plain = |site: &str| site.chars().all(|it| it.is_alphanumeric() || "-_. ".contains(it));
        anyhow::ensure!(
            config.site.as_deref().is_none_or(|site| !site.is_empty() && is_plain(site)),
            "`site` must be a name of letters, digits, spaces, `-`, `_` or `.`: give one, or leave it out"
        );
        let file = CharterFile::read(&config.identity.charter)?;
        let signed_charter = file.with_signatures();
        let (charter, identity) = config.identity.load_under(file)?;
        LastCharter::admit(config, &charter)?;
        let (Peer { member, role }, wanted) = (identity.peer(), config.role.role());
        let certificate = config.identity.certificate.display();
        anyhow::ensure!(role == wanted, "{certificate} is for the role {role}, not {wanted}");
        anyhow::ensure!(
            member == charter.bank() || matches!(role, Role::Trainer | Role::Embedder | Role::Worker),
            "{certificate} is {}'s, and only {} may run a {role}",
            charter.name(member),
            charter.label_holder,
        );
        if let RoleConfig::Worker(worker) = &config.role {
            anyhow::ensure!(
                !worker.trainers.is_empty(),
                "`role.worker.trainers` must list at least one address"
            );
            anyhow::ensure!(
                member == charter.bank() || worker.coordinators.is_empty(),
                "only {}'s workers work for the coordinators; remove `role.worker.coordinators`",
                charter.label_holder,
            );
        }
        let (mut registry, ready_gauge) = (metrics::registry(), Gauge::default());
        let who = [
            ("node", config.name.clone()),
            ("member", charter.name(member).to_owned()),
            ("charter", charter.digest().to_string()),
        ];
        // From these, `doctor` tells what the loss of another site would leave this node.
        let place = config.site.iter().flat_map(|site| {
            let ledger = config.role.ledger().map_or(String::new(), |it| it.urls.join(" "));
            let store = config.role.store().map_or(String::new(), |it| it.endpoints.join(" "));
            [("site", site.clone()), ("ledger", ledger), ("store", store)]
        });
        let who = Vec::from_iter(who.into_iter().chain(place));
        registry.register("tribunal_node", "Whose node this is, and under which charter", Info::new(who));
        registry.register("tribunal_ready", "1 while `/readyz` answers 200", ready_gauge.clone());
        registry.register(
            "tribunal_quota_breaches",
            "Times that a member or a token was refused or slowed down for exceeding its quota",
            identity.accounts().counters.clone(),
        );
        let https = config.role.https().map(HttpsConfig::load).transpose()?;
        let keys = Vec::from_iter(https.iter().chain([&identity.key]).cloned());
        let authority = Expiry::of_authorities(&charter.members[member.index()].authority)?;
        let (etcd, store) =
            (config.role.ledger().and_then(|it| it.tls.clone()), config.role.store().cloned());
        let first_expiry = move || {
            let in_files = [etcd.as_ref().map(TlsFiles::expiry), store.as_ref().and_then(authority_expiry)];
            // Files that cannot be used count as expired long ago, since the node could not start with them.
            let in_files = in_files.into_iter().flatten().map(|it| it.unwrap_or(Expiry { unix_seconds: 0 }));
            keys.iter().map(Key::expiry).chain(in_files).fold(authority, Ord::min)
        };
        registry.register(
            "tribunal_certificate_expiry_timestamp_seconds",
            "When the first of the certificates that the node is using expires",
            Reading::new(move || first_expiry().unix_seconds as f64),
        );
        Ok(Arc::new(Self {
            name: config.name.clone(),
            site: config.site.clone(),
            charter,
            signed_charter,
            identity,
            https,
            data_dir: config.data_dir.clone(),
            log_dir: config.log_dir.as_ref().unwrap_or(&config.data_dir).clone(),
            stopping: CancellationToken::new(),
            outdated: OnceLock::new(),
            ready: Mutex::new(Box::new(|| false)),
            conditions: Mutex::default(),
            ready_gauge,
            registry: Mutex::new(registry),
            scraping: Semaphore::new(1).into(),
        }))
    }

    /// The key that the charter gives this node's member.
    pub fn own_key(&self) -> &PublicKey {
        &self.charter.members[self.identity.peer().member.index()].public_key
    }

    /// The label holder's nodes of one role.
    pub fn bank(&self, role: Role) -> Peer {
        Peer { member: self.charter.bank(), role }
    }

    /// This node's disk, in front of its member's store.
    pub fn cache(&self, store: &StoreConfig) -> anyhow::Result<Cache> {
        self.cache_of(Store::open(store)?)
    }

    pub fn cache_of(&self, store: Store) -> anyhow::Result<Cache> {
        Ok(Cache::open(&self.data_dir.join("cache"), store)?)
    }

    /// Keeps the node ready for another [`CONTACT`]. Call it whenever what the node depends on has answered.
    pub fn note_contact(&self) {
        let at = Instant::now();
        self.ready_while(move || at.elapsed() < CONTACT);
    }

    /// `holds` is asked at each check, so readiness can run out by itself, also while the process is paused.
    pub fn ready_while(&self, holds: impl Fn() -> bool + Send + 'static) {
        *self.ready.lock() = Box::new(holds);
    }

    /// Adds a condition that readiness needs from now on, whatever else says that the node is ready.
    pub fn ready_only_while(&self, holds: impl Fn() -> bool + Send + 'static) {
        self.conditions.lock().push(Box::new(holds));
    }

    pub fn readiness(&self) -> StatusCode {
        let ready = self.ready.lock()()
            && self.conditions.lock().iter().all(|holds| holds())
            && !self.stopping.is_cancelled();
        if ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }
    }

    /// Exports a metric, with `tribunal_` before its name.
    pub fn register<M: Metric + Clone>(&self, name: &str, help: &str, metric: M) -> M {
        let name = format!("tribunal_{name}");
        self.registry.lock().register(name, help, metric.clone());
        metric
    }

    pub async fn serve_metrics(self: Arc<Self>, socket: TcpListener) {
        let routes = Router::new()
            .route("/metrics", get(scrape))
            .route("/slow", get(async || crate::wire::json(&crate::delays::slow())))
            .route("/healthz", get(StatusCode::OK))
            .route("/readyz", get(async |State(node): State<Arc<Self>>| node.readiness()));
        let listener = PublicListener {
            socket,
            tls: None,
            max_connections: MAX_METRICS_CONNECTIONS,
            runtimes: vec![Handle::current()],
            runtime_for_floods: None,
        };
        // A node that is stopping must still be able to say so.
        listener.serve(routes.with_state(self), CancellationToken::new()).await;
    }
}

/// When the authority that vouches for a store's servers expires, if the store names one.
pub fn authority_expiry(store: &StoreConfig) -> Option<anyhow::Result<Expiry>> {
    let file = store.authority.as_ref()?;
    Some((|| Ok(Expiry::of_authorities(&crate::files::read(file)?)?))())
}

/// In the classic text format, which every scraper reads. `promtool` does not read OpenMetrics.
async fn scrape(State(node): State<Arc<Node>>) -> impl axum::response::IntoResponse {
    let turn = node.scraping.clone().acquire_owned().await;
    node.ready_gauge.set(node.readiness().is_success().into());
    // Counting a gateway's thousands of sockets must not hold up its scoring.
    let text = crate::blocking(move || {
        // The turn lasts until the job ends, even if the caller hangs up.
        let _turn = turn;
        let (mut text, registry) = (String::new(), node.registry.lock());
        prometheus_text::encode(&mut text, &registry).expect("a string takes any write");
        text
    });
    ([("content-type", "text/plain; version=0.0.4; charset=utf-8")], text.await)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use charter::{Member, PublicKey, Secret};
    use futures::FutureExt;

    use super::*;
    use crate::identity::Authority;

    fn node() -> Arc<Node> {
        let (names, authority) = (["bank", "insurer", "telecom"], |name| Authority::generate(name).unwrap());
        let authorities = names.map(authority);
        let member = |(name, authority): (&str, &Authority)| Member {
            name: name.into(),
            public_key: PublicKey::of(&Secret::of_trial(0, name)),
            authority: authority.certificate_pem(),
        };
        let charter =
            Arc::new(Charter::new(names.into_iter().zip(&authorities).map(member).collect(), "bank", 0));
        let credentials = authorities[0].issue("gateway", Role::Gateway).unwrap();
        Arc::new(Node {
            site: None,
            signed_charter: SignedCharter { text: String::new(), signatures: Default::default() },
            name: "gateway".into(),
            identity: Identity::new(charter.clone(), &credentials).unwrap(),
            charter,
            https: None,
            data_dir: PathBuf::new(),
            log_dir: PathBuf::new(),
            stopping: CancellationToken::new(),
            outdated: OnceLock::new(),
            ready: Mutex::new(Box::new(|| false)),
            conditions: Mutex::default(),
            ready_gauge: Gauge::default(),
            registry: Mutex::default(),
            scraping: Semaphore::new(1).into(),
        })
    }

    #[test]
    fn callers_that_hang_up_leave_no_work_on_metrics_behind() {
        let (runtime, node, scrapes) =
            (tokio::runtime::Runtime::new().unwrap(), node(), Arc::new(AtomicUsize::new(0)));
        let counted = scrapes.clone();
        node.register("scrapes", "", Reading::new(move || counted.fetch_add(1, Relaxed) as f64));
        let (_within, busy) = (runtime.enter(), node.registry.lock());
        for _ in 0..20 {
            assert!(scrape(State(node.clone())).now_or_never().is_none());
        }
        drop(busy);
        // Each job holds the node until it ends.
        while Arc::strong_count(&node) > 1 {
            std::thread::yield_now();
        }
        assert_eq!(scrapes.load(Relaxed), 1);
    }
}
