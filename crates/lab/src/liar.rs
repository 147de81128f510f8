//! An embedder that lies. It stands at a real one's address, with that one's keys, and spoils its replies.

use std::{
    mem,
    sync::{Mutex, PoisonError},
    time::Duration,
};

use anyhow::Context;
use bytes::Bytes;
use charter::Role;
use cluster::{
    config::{self, NodeConfig},
    net,
    wire::{
        LookupReply, LookupRequest, MAX_MESSAGE_BYTES, PrepareReply, PrepareRequest,
        embedder_client::EmbedderClient,
        embedder_server::{Embedder, EmbedderServer},
    },
};
use local::{Lifetime, LocalCluster};
use tokio::{sync::watch, time::sleep};
use tokio_util::sync::{CancellationToken, DropGuard};
use tonic::{Request, Response, Status, service::Routes, transport::Channel};

use crate::relay::move_behind;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// The neighbouring customer's embedding, with its true proof.
    Replayed,
    /// The true reply to the request before.
    OutOfTurn,
    /// One bit of each embedding is changed.
    Forged,
    Short,
    /// The true reply, padded to the most that the protocol carries.
    Bloated,
    /// The true reply, after this long.
    Late(Duration),
}

/// Serves until it is dropped.
pub struct Liar {
    lie: watch::Sender<Option<Lie>>,
    _serving: DropGuard,
}

impl Liar {
    /// Restarts the named embedder behind a liar, which at first tells the truth.
    pub async fn stand_before(cluster: &mut LocalCluster, embedder: &str) -> anyhow::Result<Self> {
        let node = cluster.node(embedder)?.clone();
        let config = move_behind(&node, config::read(&node.config)?).await?;
        // An embedder listens to nobody but a gateway.
        let gateway = cluster.nodes.iter().find(|node| node.role == Role::Gateway);
        let gateway: NodeConfig = config::read(&gateway.context("there is no gateway")?.config)?;
        let (as_gateway, as_embedder) = (gateway.identity.load()?.1, config.identity.load()?.1);
        let honest = net::channel(&as_gateway, &config.listen.to_string(), as_embedder.peer())?;

        let (lie, told) = watch::channel(None);
        let service = Service { honest: EmbedderClient::new(honest), told, last_reply: Mutex::default() };
        let (listener, serving) = (net::listen(node.address.parse()?)?, CancellationToken::new());
        let (routes, stop) = (Routes::new(EmbedderServer::new(service)), serving.clone());
        tokio::spawn(async move { net::serve(listener, &as_embedder, |_| true, routes, stop).await });
        cluster.start(embedder, Lifetime::Tethered)?;
        Ok(Self { lie, _serving: serving.drop_guard() })
    }

    pub fn tell(&self, lie: Option<Lie>) {
        self.lie.send_replace(lie);
    }
}

struct Service {
    honest: EmbedderClient<Channel>,
    told: watch::Receiver<Option<Lie>>,
    last_reply: Mutex<Bytes>,
}

#[tonic::async_trait]
impl Embedder for Service {
    async fn prepare(&self, request: Request<PrepareRequest>) -> Result<Response<PrepareReply>, Status> {
        self.honest.clone().prepare(request.into_inner()).await
    }

    async fn lookup(&self, request: Request<LookupRequest>) -> Result<Response<LookupReply>, Status> {
        let (lie, mut request) = (*self.told.borrow(), request.into_inner());
        let rows = request.rows.len();
        if lie == Some(Lie::Replayed) {
            request.rows.iter_mut().for_each(|row| *row ^= 1);
        }
        let truth = self.honest.clone().lookup(request).await?.into_inner().openings;
        let mut openings = truth.to_vec();
        match lie {
            None | Some(Lie::Replayed) => {}
            Some(Lie::OutOfTurn) => {
                let mut last = self.last_reply.lock().unwrap_or_else(PoisonError::into_inner);
                openings = mem::replace(&mut *last, truth).to_vec();
            }
            Some(Lie::Forged) => {
                const PAST_THE_SALT: usize = 20;
                openings.chunks_mut(truth.len() / rows).for_each(|opening| opening[PAST_THE_SALT] ^= 1);
            }
            Some(Lie::Short) => drop(openings.pop()),
            Some(Lie::Bloated) => openings.resize(MAX_MESSAGE_BYTES - 16, 0),
            Some(Lie::Late(delay)) => sleep(delay).await,
        }
        Ok(Response::new(LookupReply { openings: openings.into() }))
    }
}
