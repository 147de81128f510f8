//! Keeps a member present. Gateways already hold its sealed embeddings, and give full answers only
//! while one of its embedders answers their pings. A ping names no customer, so the member learns
//! nothing of who applies, and has no way to treat one applicant differently from another.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use charter::{PublicKey, Role, SignedVersion};
use cluster::{
    Node,
    config::EmbedderConfig,
    net,
    store::Store,
    wire::{self, PresenceReply, PresenceRequest, embedder_server},
};
use commit::Link;
use prometheus_client::metrics::counter::Counter;
use tokio::{net::TcpListener, sync::watch, time::sleep};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Request, Response, Status, service::Routes};

use crate::{enlist::Enlistment, witness};

/// How often the member's memory of the ledger is read from its store. It is longer than a gateway
/// takes to read the ledger again, so that the gateway catches up with each head.
const RECALL_EVERY: Duration = Duration::from_secs(3);
/// A ping names the active version, and the next one during a roll-out.
const MAX_VERSIONS: usize = 2;
/// Checking a signature costs more than all the rest of a ping, so this many are remembered.
const REMEMBERED_SIGNATURES: usize = 4;

pub async fn run(node: Arc<Node>, config: EmbedderConfig, listener: TcpListener) -> anyhow::Result<()> {
    let enlistment = Enlistment::new(&node, &config.enlist)?;
    let recalled = node.stopping.run_until_cancelled(recall(Store::open(&config.store)?)).await;
    let Some((head, _recalling)) = recalled else { return Ok(()) };
    let embedder = Embedder {
        key: node.charter.members[node.identity.peer().member.index()].public_key.clone(),
        head,
        verified: Mutex::default(),
        pings: node.register("embedder_pings", "Pings answered", Counter::default()),
        node: node.clone(),
    };

    net::mark_low_delay(&listener);
    let gateway = node.bank(Role::Gateway);
    let routes = Routes::new(embedder_server::EmbedderServer::new(embedder));
    let serve =
        net::serve(listener, &node.identity, move |peer| peer == gateway, routes, node.stopping.clone());
    let enlist = async {
        enlistment.keep(&node, || ()).await;
        Ok(())
    };
    tokio::try_join!(serve, enlist)?;
    Ok(())
}

/// Follows the member's memory of the ledger. It returns once it has read that, since an embedder that
/// remembered nothing would stand by any old version. A store that goes down later does not make the member absent.
async fn recall(store: Store) -> (watch::Receiver<Link>, AbortOnDropHandle<()>) {
    let first = loop {
        match witness::remembered(&store).await {
            Ok(link) => break link,
            Err(error) => tracing::warn!("not answering until the member's store does: {error}"),
        }
        sleep(RECALL_EVERY / 3).await;
    };
    let (latest, head) = watch::channel(first);
    let recalling = tokio::spawn(async move {
        loop {
            sleep(RECALL_EVERY).await;
            if let Ok(link) = witness::remembered(&store).await {
                latest.send_replace(link);
            }
        }
    });
    (head, AbortOnDropHandle::new(recalling))
}

struct Embedder {
    node: Arc<Node>,
    /// The member's own, from the charter.
    key: PublicKey,
    head: watch::Receiver<Link>,
    verified: Mutex<VecDeque<SignedVersion>>,
    pings: Counter,
}

#[tonic::async_trait]
impl embedder_server::Embedder for Embedder {
    async fn ping(&self, request: Request<PresenceRequest>) -> Result<Response<PresenceReply>, Status> {
        let asked = &request.get_ref().versions;
        if asked.len() > MAX_VERSIONS {
            return Err(Status::invalid_argument(format!("ask about at most {MAX_VERSIONS} versions")));
        }
        let mut stands_by = Vec::new();
        for version in asked {
            stands_by.push(self.has_signed(version.try_into()?));
        }
        self.pings.inc();
        self.node.note_contact();
        Ok(Response::new(PresenceReply {
            stands_by,
            head_json: wire::json(&*self.head.borrow()),
            waited_ms: Vec::new(),
        }))
    }

    async fn changes(
        &self,
        _: Request<wire::ChangesRequest>,
    ) -> Result<Response<wire::ChangesReply>, Status> {
        Err(Status::unimplemented("this embedder takes no updates"))
    }
}

impl Embedder {
    /// The member's signature is the proof, so the answer needs no store, and no old disk can change it.
    fn has_signed(&self, version: SignedVersion) -> bool {
        let mut verified = self.verified.lock().unwrap_or_else(PoisonError::into_inner);
        if !verified.contains(&version) {
            if !version.is_by(&self.key) {
                return false;
            }
            verified.push_front(version);
            verified.truncate(REMEMBERED_SIGNATURES);
        }
        true
    }
}
