//! The bank's embedders also keep the second copy of its gateways' decisions. No other member's serve this call.

use std::sync::Arc;

use charter::Role;
use cluster::{
    Node,
    identity::Peer,
    store::Store,
    wire::mirror::{
        Entry, Synced,
        mirror_server::{self, MirrorServer},
    },
};
use decisions::Counts;
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use tokio::time::sleep;
use tonic::{Request, Response, Status, Streaming, service::Routes};

use crate::timers;

#[derive(Clone)]
struct Mirror {
    node: Arc<Node>,
    log: Arc<decisions::Mirror>,
}

/// Adds the mirror to the routes if this embedder is the bank's. Also returns the work of sending its decisions
/// to the store, which ends once the node is stopping.
pub async fn add(
    routes: Routes,
    node: &Arc<Node>,
    store: Store,
) -> anyhow::Result<(Routes, impl Future<Output = anyhow::Result<()>> + use<>)> {
    if node.identity.peer().member != node.charter.bank() {
        return Ok((routes, ship(None)));
    }
    let counts = Counts::default();
    let help = "Gateways' answers that wait in this embedder's outbox";
    node.register("mirrored_decisions_waiting", help, counts.waiting.clone());
    let log = decisions::Mirror::open(&node.data_dir, store, counts, node.stopping.clone()).await?;
    let mirror = Mirror { node: node.clone(), log: log.into() };
    Ok((routes.add_service(MirrorServer::new(mirror.clone())), ship(Some(mirror))))
}

async fn ship(mirror: Option<Mirror>) -> anyhow::Result<()> {
    let Some(Mirror { node, log }) = mirror else { return Ok(()) };
    let out_of_time = async {
        node.stopping.cancelled().await;
        sleep(timers::FLUSH_TIMEOUT).await;
    };
    tokio::select! {
        () = log.ship() => {}
        () = out_of_time => tracing::warn!("decisions stay on this node's disk until it starts again"),
    }
    Ok(())
}

#[tonic::async_trait]
impl mirror_server::Mirror for Mirror {
    type KeepStream = BoxStream<'static, Result<Synced, Status>>;

    async fn keep(&self, request: Request<Streaming<Entry>>) -> Result<Response<Self::KeepStream>, Status> {
        if Peer::of(&request)? != self.node.bank(Role::Gateway) {
            return Err(Status::permission_denied("only a gateway may ask this"));
        }
        let mut site = self.node.site.clone();
        let with_site = move |reply| Synced { site: site.take().unwrap_or_default(), ..reply };
        Ok(Response::new(self.log.keep(request.into_inner())?.map_ok(with_site).boxed()))
    }
}
