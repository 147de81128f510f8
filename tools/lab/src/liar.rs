//! An embedder that lies. It stands at a real one's address, with that one's keys, and spoils its replies.

use std::{
    collections::HashMap,
    mem,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use bytes::Bytes;
use charter::{Role, Row};
use cluster::wire::{
    LookupReply, LookupRequest, MAX_MESSAGE_BYTES, PrepareReply, PrepareRequest,
    embedder_client::EmbedderClient,
    embedder_server::{Embedder, EmbedderServer},
};
use local::LocalCluster;
use model::seal::SALT_BYTES;
use tokio::{sync::watch, time::sleep};
use tokio_util::sync::DropGuard;
use tonic::{Request, Response, Status, service::Routes, transport::Channel};

use crate::imposter::Imposter;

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

/// A lie about one customer.
pub enum Fib {
    /// This donor's whole opening, with its salt and its proof.
    Borrowed(Row),
    /// The customer's own salt and proof, around this embedding.
    Crafted(Vec<u8>),
    /// No reply to any request that asks about them.
    Silence,
}

/// Serves until it is dropped.
pub struct Liar {
    lie: watch::Sender<Option<Lie>>,
    fibs: watch::Sender<Arc<HashMap<Row, Fib>>>,
    _serving: DropGuard,
}

impl Liar {
    /// Restarts the named embedder behind a liar, which at first tells the truth.
    pub async fn stand_before(cluster: &mut LocalCluster, embedder: &str) -> anyhow::Result<Self> {
        let imposter = Imposter::displace(cluster.node(embedder)?).await?;
        let ((lie, told), fibs) = (watch::channel(None), watch::Sender::default());
        let service = Service {
            honest: EmbedderClient::new(imposter.line_as(cluster, Role::Gateway)?),
            told,
            fibs: fibs.subscribe(),
            last_reply: Mutex::default(),
        };
        Ok(Self { lie, fibs, _serving: imposter.serve(cluster, Routes::new(EmbedderServer::new(service)))? })
    }

    pub fn tell(&self, lie: Option<Lie>) {
        self.lie.send_replace(lie);
    }

    /// Lies about these rows, in place of any earlier ones.
    pub fn fib(&self, fibs: impl IntoIterator<Item = (Row, Fib)>) {
        self.fibs.send_replace(Arc::new(fibs.into_iter().collect()));
    }
}

struct Service {
    honest: EmbedderClient<Channel>,
    told: watch::Receiver<Option<Lie>>,
    fibs: watch::Receiver<Arc<HashMap<Row, Fib>>>,
    last_reply: Mutex<Bytes>,
}

impl Service {
    async fn look_up_with_fibs(&self, mut request: LookupRequest) -> Result<Bytes, Status> {
        let fibs = self.fibs.borrow().clone();
        let fibs: Vec<_> = request.rows.iter().map(|&row| fibs.get(&Row(row))).collect();
        for (row, fib) in request.rows.iter_mut().zip(&fibs) {
            match fib {
                Some(Fib::Borrowed(donor)) => *row = donor.0,
                Some(Fib::Silence) => return Err(Status::unavailable("no comment")),
                _ => {}
            }
        }
        let mut openings = self.honest.clone().lookup(request).await?.into_inner().openings.to_vec();
        let opening_bytes = openings.len() / fibs.len().max(1);
        for (at, fib) in fibs.into_iter().enumerate() {
            if let Some(Fib::Crafted(embedding)) = fib {
                openings[at * opening_bytes + SALT_BYTES..][..embedding.len()].copy_from_slice(embedding);
            }
        }
        Ok(openings.into())
    }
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
        let truth = self.look_up_with_fibs(request).await?;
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
