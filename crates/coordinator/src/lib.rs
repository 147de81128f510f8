//! Carries out the operator's orders, one run at a time. Several coordinators may run. One leads,
//! and the others take over when its pulse stops.
//!
//! Each part imports only those before it: `directory` and `overlay`, `hub`, `leader`, `sequencer`, `rollout`, `runs`, `election`.

mod alerts;
mod attachments;
mod directory;
mod election;
mod error;
mod hub;
mod leader;
mod metrics;
mod overlay;
mod reach;
mod rollout;
mod runs;
mod sequencer;
mod timers;

use std::sync::Arc;

use charter::Role;
use cluster::{
    Node, config::CoordinatorConfig, identity::Peer, net, wire::directory_server::DirectoryServer,
    work::Kinds,
};
use control::ledger::heartbeat::{self, News};
use futures::future::LocalBoxFuture;
use tokio::net::TcpListener;
use tonic::service::Routes;

use self::{
    directory::Registry,
    hub::{Hub, copies, following},
};

/// Adds the tasks that a coordinator gives to the bank's workers.
pub fn tasks(kinds: Kinds) -> Kinds {
    runs::tasks(kinds)
}

/// A coordinator's whole life. It is boxed so as to be compiled here, since an `async fn` is compiled by the crate that
/// awaits it, and the tests' build does not optimise that one.
#[inline(never)]
pub fn run(
    node: Arc<Node>,
    config: CoordinatorConfig,
    listener: TcpListener,
) -> LocalBoxFuture<'static, anyhow::Result<()>> {
    Box::pin(serve(node, config, listener))
}

async fn serve(node: Arc<Node>, config: CoordinatorConfig, listener: TcpListener) -> anyhow::Result<()> {
    let hub = Arc::new(Hub::new(&node, config)?);
    let crew = hub.crew.clone();
    let admit = move |peer: Peer| matches!(peer.role, Role::Trainer | Role::Embedder) || crew.admits(peer);
    let registry = Arc::new(Registry::start(&node, hub.directory.clone(), hub.trainer_reports.clone()));
    let routes = Routes::new(DirectoryServer::from_arc(registry.clone())).add_service(hub.crew.service());
    tokio::select! {
        served = net::serve(listener, &node.identity, admit, routes, node.stopping.clone()) => Ok(served?),
        never = election::stand(hub.clone()) => match never {},
        never = heartbeat::keep(&node, &hub.ledger, || async { News::Coordinator(registry.attendance()) }) => match never {},
        never = control::conduct::keep(&node, hub.store(), || hub.metrics.conduct(hub.charter())) => match never {},
        never = registry.store_stays(hub.store(), &hub.stays) => match never {},
        never = copies::file_charter(&hub) => match never {},
        never = copies::copy_models(&hub) => match never {},
        never = copies::hold_rosters(&hub) => match never {},
        never = following::ledger(&hub) => match never {},
        never = hub.last_run.keep() => match never {},
        never = hub.last_revision.keep() => match never {},
        never = hub.highest_floor.keep() => match never {},
        never = following::floors(&hub) => match never {},
        never = hub.spent.keep() => match never {},
        never = following::updates(&hub) => match never {},
        never = following::facts(&hub) => match never {},
        never = reach::keep(&hub) => match never {},
        never = reach::watch_store(&hub) => match never {},
        never = hub.seniority.keep() => match never {},
        never = hub.stays.keep() => match never {},
        never = reach::watch_disk(&hub) => match never {},
    }
}
