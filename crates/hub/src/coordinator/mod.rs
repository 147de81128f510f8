//! Carries out the operator's orders, one run at a time. Several coordinators may run. One leads,
//! and the others take over when its pulse stops.

mod examine;
mod labels;
mod leader;
mod progress;
mod reach;
mod rollout;
mod runs;
mod seats;
mod steps;
mod term;

use std::{path::PathBuf, sync::Arc};

use charter::{Charter, Role, Secret};
use cluster::{
    Node,
    cache::Cache,
    config::{self, CoordinatorConfig, SecretFile},
    identity::Peer,
    ledger::Ledger,
    net,
    store::Store,
    wire::directory_server::DirectoryServer,
};
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::{net::TcpListener, sync::watch};
use tonic::service::Routes;

use crate::{directory::Directory, keys::Reach};

pub async fn run(node: Arc<Node>, config: CoordinatorConfig, listener: TcpListener) -> anyhow::Result<()> {
    let ledger = Ledger::connect(&config.ledger, &node.identity)?;
    let directory = Directory { ledger: ledger.clone(), charter: node.charter.clone() };
    let hub = Arc::new(Hub {
        data: config.data,
        secret: config::read_private::<SecretFile>(&config.secret)?.secret,
        cache: node.cache(&config.store)?,
        ledger,
        directory: directory.clone(),
        metrics: Metrics::new(&node),
        reach: watch::Sender::default(),
        node: node.clone(),
    });
    let admit = |peer: Peer| matches!(peer.role, Role::Trainer | Role::Embedder);
    let routes = Routes::new(DirectoryServer::new(directory));
    tokio::select! {
        served = net::serve(listener, &node.identity, admit, routes, node.stopping.clone()) => Ok(served?),
        never = leader::stand(hub.clone()) => match never {},
        never = reach::keep(&hub) => match never {},
    }
}

/// What a coordinator has, whether or not it leads.
struct Hub {
    node: Arc<Node>,
    data: PathBuf,
    secret: Secret,
    cache: Cache,
    ledger: Ledger,
    directory: Directory,
    metrics: Metrics,
    reach: watch::Sender<Option<Reach>>,
}

impl Hub {
    fn charter(&self) -> &Charter {
        &self.node.charter
    }

    fn store(&self) -> &Store {
        self.cache.store()
    }
}

struct Metrics {
    leading: Gauge,
    terms: Counter,
    step: Gauge,
    committed_step: Gauge,
    batches_in_flight: Gauge,
}

impl Metrics {
    fn new(node: &Node) -> Self {
        let gauge = |name, help| node.register(name, help, Gauge::default());
        Self {
            leading: gauge("coordinator_leading", "1 while this coordinator leads"),
            terms: node.register("coordinator_terms", "Terms begun", Counter::default()),
            step: gauge("coordinator_step", "The step of the heads in memory"),
            committed_step: gauge("coordinator_committed_step", "The last step that it committed"),
            batches_in_flight: gauge(
                "coordinator_batches_in_flight",
                "Batches received and not yet answered",
            ),
        }
    }
}
