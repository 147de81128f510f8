//! A go-between at an embedder's address, with that embedder's keys, that can lie about look-ups.

use std::sync::Arc;

use charter::Role;
use cluster::{
    net,
    wire::{
        self,
        embedder_client::EmbedderClient,
        embedder_server::{Embedder, EmbedderServer},
    },
};
use local::{Lifetime, LocalCluster};
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};
use tonic::{Request, Response, Status, service::Routes, transport::Channel};

use super::{caller, displace, identity_of};

/// What a lying embedder does with a look-up.
pub trait Fib: Send + Sync {
    /// The row whose opening is sent for this one, or none to refuse the whole look-up.
    fn row(&self, asked: u32) -> Option<u32> {
        Some(asked)
    }

    fn alter(&self, _asked: u32, _opening: &mut [u8]) {}
}

/// The truth.
impl Fib for () {}

/// Serves until it is dropped.
pub struct LyingEmbedder {
    fib: watch::Sender<Arc<dyn Fib>>,
    _serving: DropGuard,
}

impl LyingEmbedder {
    /// Restarts the named embedder behind a liar, which at first tells the truth.
    pub async fn stand_before(cluster: &mut LocalCluster, embedder: &str) -> anyhow::Result<Self> {
        let node = cluster.node(embedder)?.clone();
        let (identity, (listener, back_room)) = (identity_of(&node)?, displace(&node).await?);
        let channel = net::channel(&caller(cluster, Role::Gateway)?, &back_room, identity.peer())?;
        let (fib, serving) = (watch::Sender::<Arc<dyn Fib>>::new(Arc::new(())), CancellationToken::new());
        let service = Service { embedder: EmbedderClient::new(channel), fib: fib.subscribe() };
        let (routes, stop) = (Routes::new(EmbedderServer::new(service)), serving.clone());
        tokio::spawn(async move { net::serve(listener, &identity, |_| true, routes, stop).await });
        cluster.start(embedder, Lifetime::Tethered)?;
        Ok(Self { fib, _serving: serving.drop_guard() })
    }

    pub fn tell(&self, fib: impl Fib + 'static) {
        self.fib.send_replace(Arc::new(fib));
    }
}

struct Service {
    embedder: EmbedderClient<Channel>,
    fib: watch::Receiver<Arc<dyn Fib>>,
}

#[tonic::async_trait]
impl Embedder for Service {
    async fn prepare(
        &self,
        request: Request<wire::PrepareRequest>,
    ) -> Result<Response<wire::PrepareReply>, Status> {
        self.embedder.clone().prepare(request.into_inner()).await
    }

    async fn lookup(
        &self,
        request: Request<wire::LookupRequest>,
    ) -> Result<Response<wire::LookupReply>, Status> {
        let (wire::LookupRequest { index, rows: asked }, fib) =
            (request.into_inner(), self.fib.borrow().clone());
        let rows = asked.iter().map(|&row| fib.row(row)).collect::<Option<_>>();
        let rows = rows.ok_or_else(|| Status::unavailable("no comment"))?;
        let reply = self.embedder.clone().lookup(wire::LookupRequest { index, rows }).await?;
        let mut openings = reply.into_inner().openings.to_vec();
        let opening_bytes = (openings.len() / asked.len().max(1)).max(1);
        asked
            .iter()
            .zip(openings.chunks_mut(opening_bytes))
            .for_each(|(&row, opening)| fib.alter(row, opening));
        Ok(Response::new(wire::LookupReply { openings: openings.into() }))
    }
}
