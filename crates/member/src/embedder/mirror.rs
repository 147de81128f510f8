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

use super::voter::Voter;
use crate::timers;

#[derive(Clone)]
struct Mirror {
    node: Arc<Node>,
    log: Arc<decisions::Mirror>,
    voter: Arc<Voter>,
}

/// Takes the gateways' lines if this embedder is the bank's. Also returns the work of sending its decisions
/// to the store, which ends once the node is stopping.
pub async fn open(
    node: &Arc<Node>,
    store: Store,
    voter: Option<Arc<Voter>>,
) -> anyhow::Result<(LineTaker, impl Future<Output = anyhow::Result<()>> + use<>)> {
    let Some(voter) = voter else { return Ok((take_lines(None), ship(None))) };
    let counts = Counts::default();
    let help = "Gateways' answers that wait in this embedder's outbox";
    node.register("mirrored_decisions_waiting", help, counts.waiting.clone());
    let log = decisions::Mirror::open(&node.log_dir, store, counts, node.stopping.clone()).await?;
    let mirror = Mirror { node: node.clone(), log: log.into(), voter };
    Ok((take_lines(Some(mirror.clone())), ship(Some(mirror))))
}

async fn ship(mirror: Option<Mirror>) -> anyhow::Result<()> {
    let Some(Mirror { node, log, .. }) = mirror else { return Ok(()) };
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
        let news = self.voter.news();
        let reply = move |reply: Result<Synced, Status>| {
            // A reply that says `leaving` comes from another thread and could be overtaken, so it carries no
            // dismissals.
            let dismissed = |it: &Synced| if it.leaving { Vec::new() } else { news() };
            replies.send(reply.map(|it| Synced { site: site.clone(), dismissed: dismissed(&it), ..it }))
        };
        self.log.keep(std::iter::from_fn(move || line.receive().ok()), reply)
    }
}
