//! The role `worker`: it offers itself to its employers, and does the tasks that they send.

use std::{collections::HashMap, convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use charter::{Role, RunId};
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, join_all},
    stream::{self, BoxStream},
};
use prometheus_client::metrics::counter::Counter;
use tokio::{
    net::TcpListener,
    sync::watch,
    time::{sleep, timeout},
};
use tonic::{Request, Response, Status, Streaming, service::Routes};

use super::{Task, Workshop, decode, encode, pieces, piles};
use crate::{
    Node,
    config::WorkerConfig,
    explain,
    identity::Peer,
    net::{self, Channel},
    release,
    store::Store,
    wire::{
        self,
        worker::{
            OfferReply, OfferRequest, Piece, employer_client::EmployerClient, piles_server::PilesServer,
            worker_server,
        },
    },
};

const OFFER_EVERY: Duration = Duration::from_millis(500);
const OFFER_TIMEOUT: Duration = Duration::from_secs(2);

type Handler = fn(Arc<Workshop>, Streaming<Piece>) -> BoxFuture<'static, Result<Bytes, Status>>;

/// The tasks that a worker can do.
#[derive(Default)]
pub struct Kinds(HashMap<&'static str, Handler>);

impl Kinds {
    pub fn with<T: Task>(mut self) -> Self {
        let handler: Handler = |shop, pieces| {
            let run = async move {
                let done = decode::<T>(pieces).await?.run(shop).await;
                let done = done.map_err(|error| crate::quote(error.to_string()));
                let done =
                    done.inspect_err(|error| tracing::warn!(kind = T::KIND, "cannot do a task: {error}"));
                encode(done.map_err(Status::aborted)?).await
            };
            run.boxed()
        };
        assert!(self.0.insert(T::KIND, handler).is_none(), "two kinds of task are called {}", T::KIND);
        self
    }
}

/// `routes` has any services that the worker offers beside its tasks.
pub async fn run(
    node: Arc<Node>,
    config: WorkerConfig,
    listener: TcpListener,
    kinds: Kinds,
    routes: impl FnOnce(Arc<Workshop>) -> Routes,
) -> anyhow::Result<()> {
    let own = node.identity.peer().member;
    let connect = |(role, address): (Role, &str)| {
        let channel = net::channel(&node.identity, address, Peer { member: own, role });
        channel.map(|channel| (address.to_owned(), EmployerClient::new(channel)))
    };
    let employers = config.employers().map(connect).collect::<Result<Vec<_>, _>>()?;
    // Each of the trainer's tasks brings its quota, which covers the whole store, whoever writes to it.
    let bank = node.identity.accounts().of(node.charter.bank()).clone();
    let cache = node.cache_of(Store::open(&config.store)?.with_quota(u64::MAX / 2, bank))?;
    let shop = Workshop::at(Some(config.advertise.clone()), node.clone(), cache, config.data.clone());
    let done = node.register("worker_tasks", "The tasks that this worker has done", Counter::default());
    let service = worker_server::WorkerServer::with_interceptor(
        Service { shop: shop.clone(), kinds, done },
        from_an_employer,
    );
    // Only the bank's authority can vouch for a coordinator that is of our own member.
    let admit = move |peer: Peer| {
        peer.member == own && matches!(peer.role, Role::Trainer | Role::Coordinator | Role::Worker)
    };
    let routes =
        routes(shop.clone()).add_service(service).add_service(PilesServer::new(piles::Service(shop.clone())));
    let serve = net::serve(listener, &node.identity, admit, routes, node.stopping.clone());

    let offer = OfferRequest {
        name: node.name.clone(),
        address: config.advertise.clone(),
        threads: rayon::current_num_threads() as u32,
        release: release::number().into(),
        charter: wire::bytes(node.charter.digest()),
        leaving: false,
    };
    let (ended_run, told) = watch::channel(RunId(0));
    let stay = async {
        let offers = join_all(employers.iter().map(|it| keep_offering(&node, it, &offer, &ended_run)));
        node.stopping.run_until_cancelled(futures::future::join(offers, keep_tidy(&shop, told))).await;
        let leave = OfferRequest { leaving: true, ..offer.clone() };
        join_all(employers.iter().map(|(_, employer)| tell(employer, &leave))).await;
        Ok(())
    };
    Ok(tokio::try_join!(serve, stay).map(drop)?)
}

/// Refuses a call from another worker, which may connect only to fetch.
pub fn from_an_employer<T>(request: Request<T>) -> Result<Request<T>, Status> {
    match Peer::of(&request)?.role {
        Role::Worker => Err(Status::permission_denied("a worker may not make this call")),
        _ => Ok(request),
    }
}

async fn keep_offering(
    node: &Node,
    (address, employer): &(String, EmployerClient<Channel>),
    offer: &OfferRequest,
    ended_run: &watch::Sender<RunId>,
) -> Infallible {
    let (mut failure, mut ended) = (None, OfferReply::default());
    loop {
        match tell(employer, offer).await {
            Ok(reply) => {
                failure = None;
                node.note_contact();
                // A standby has heard of no later run than before, so only a change is news.
                if std::mem::replace(&mut ended, reply) != reply && reply.retirements > 0 {
                    ended_run.send_replace(RunId(reply.ended_run));
                }
            }
            Err(error) if failure.replace(error.code()) != Some(error.code()) => {
                tracing::warn!("cannot work for {address} yet: {}", explain(&error));
            }
            Err(_) => {}
        }
        sleep(OFFER_EVERY).await;
    }
}

async fn tell(employer: &EmployerClient<Channel>, offer: &OfferRequest) -> Result<OfferReply, Status> {
    let reply = timeout(OFFER_TIMEOUT, employer.clone().offer(offer.clone())).await;
    Ok(reply.map_err(|_| Status::unavailable("no answer"))??.into_inner())
}

async fn keep_tidy(shop: &Workshop, mut told: watch::Receiver<RunId>) {
    while told.changed().await.is_ok() {
        let through = *told.borrow_and_update();
        shop.tidy(through).await;
    }
}

struct Service {
    shop: Arc<Workshop>,
    kinds: Kinds,
    done: Counter,
}

#[tonic::async_trait]
impl worker_server::Worker for Service {
    type RunStream = BoxStream<'static, Result<Piece, Status>>;

    async fn run(&self, request: Request<Streaming<Piece>>) -> Result<Response<Self::RunStream>, Status> {
        let mut task = request.into_inner();
        let Piece { kind, store_quota_bytes, store_is_used, .. } = task.message().await?.unwrap_or_default();
        let handler = self.kinds.0.get(kind.as_str());
        let handler = handler.ok_or_else(|| Status::unimplemented("there is no such kind of task"))?;
        if store_is_used && !self.shop.store_is_used().await? {
            return Err(Status::failed_precondition(
                "its store lacks what its employer's has; is it mounted?",
            ));
        }
        if store_quota_bytes > 0 {
            self.shop.cache.store().set_quota(store_quota_bytes);
        }
        let output = handler(self.shop.clone(), task).await?;
        self.done.inc();
        Ok(Response::new(stream::iter(pieces(output).map(Ok)).boxed()))
    }
}
