//! The bank's embedders also keep the second copy of its gateways' decisions. No other member's serve this call.

use std::sync::Arc;

use charter::Role;
use cluster::{
    Node,
    identity::Peer,
    net::{Line, LineTaker},
    store::Store,
    wire::mirror::Synced,
};
use decisions::Counts;
use tokio::time::sleep;
use tonic::Status;

use crate::timers;

#[derive(Clone)]
struct Mirror {
    node: Arc<Node>,
    log: Arc<decisions::Mirror>,
}

/// Takes the gateways' lines if this embedder is the bank's. Also returns the work of sending its decisions
/// to the store, which ends once the node is stopping.
pub async fn open(
    node: &Arc<Node>,
    store: Store,
) -> anyhow::Result<(LineTaker, impl Future<Output = anyhow::Result<()>> + use<>)> {
    if node.identity.peer().member != node.charter.bank() {
        return Ok((take_lines(None), ship(None)));
    }
    let counts = Counts::default();
    let help = "Gateways' answers that wait in this embedder's outbox";
    node.register("mirrored_decisions_waiting", help, counts.waiting.clone());
    let log = decisions::Mirror::open(&node.log_dir, store, counts, node.stopping.clone()).await?;
    let mirror = Mirror { node: node.clone(), log: log.into() };
    Ok((take_lines(Some(mirror.clone())), ship(Some(mirror))))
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

fn take_lines(mirror: Option<Mirror>) -> LineTaker {
    Arc::new(move |caller, line| {
        mirror.as_ref().ok_or(Status::unimplemented("only the bank has mirrors"))?.keep(caller, line)
    })
}

impl Mirror {
    fn keep(&self, caller: Peer, mut line: Line) -> Result<(), Status> {
        if caller != self.node.bank(Role::Gateway) {
            return Err(Status::permission_denied("only a gateway may ask this"));
        }
        let (replies, site) = (line.replies(), self.node.site.clone().unwrap_or_default());
        let reply = move |reply: Result<Synced, Status>| {
            replies.send(reply.map(|it| Synced { site: site.clone(), ..it }))
        };
        self.log.keep(std::iter::from_fn(move || line.receive().ok()), reply)
    }
}
