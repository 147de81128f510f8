//! Serves sealed embeddings to the gateways. It decides nothing: it holds whichever seals the
//! gateways ask for, by digest, so an old or empty disk only makes it slower to start.

mod shelf;

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use bytes::Bytes;
use charter::{Digest, Role, RunId};
use cluster::{
    Node, Setback,
    cache::Cache,
    config::EmbedderConfig,
    net,
    store::Store,
    wire::{self, LookupReply, LookupRequest, PrepareReply, PrepareRequest, embedder_server},
};
use commit::Link;
use data::SHARD_ROWS;
use model::seal::Pages;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::{
    net::TcpListener,
    sync::watch,
    time::{sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use tonic::{Request, Response, Status, service::Routes};

use self::shelf::Shelf;
use crate::{
    enlist::Enlistment,
    index::{SealIndex, load_shards},
    witness,
};

const MAX_LOOKUP_ROWS: usize = 16_384;
const RELOAD: Duration = Duration::from_millis(500);
/// Longer than a gateway takes to read the ledger again, so that it catches up with each head.
const RECALL: Duration = Duration::from_secs(3);
/// Long enough for every gateway's next health check to hear that this embedder is leaving.
const DRAIN: Duration = Duration::from_millis(500);

pub async fn run(node: Arc<Node>, config: EmbedderConfig, listener: TcpListener) -> anyhow::Result<()> {
    let enlistment = Enlistment::new(&node, &config.enlist)?;
    let cache = node.cache(&config.store)?;
    let (head, _recalling) = recall(cache.store().clone()).await;
    let embedder = Embedder {
        cache,
        head,
        shelf: Mutex::new(Shelf::new()),
        on_disk: Mutex::default(),
        rows_served: node.register("embedder_rows", "Embeddings looked up", Counter::default()),
        seals_loaded: node.register("embedder_seals", "Seals that it can answer from", Gauge::default()),
        node: node.clone(),
    };
    let drained = CancellationToken::new();
    let drain = async {
        enlistment.keep(&node, || ()).await;
        sleep(DRAIN).await;
        drained.cancel();
        Ok(())
    };
    let gateway = node.bank(Role::Gateway);
    let routes = Routes::new(embedder_server::EmbedderServer::new(embedder));
    let serve = net::serve(listener, &node.identity, move |peer| peer == gateway, routes, drained.clone());
    tokio::try_join!(serve, drain)?;
    Ok(())
}

/// Follows the member's memory of the ledger. A store that is down does not keep a warm disk from serving.
async fn recall(store: Store) -> (watch::Receiver<Link>, AbortOnDropHandle<()>) {
    let (latest, mut head) = watch::channel(Link::default());
    let recalling = tokio::spawn(async move {
        loop {
            if let Ok(link) = witness::remembered(&store).await {
                latest.send_replace(link);
            }
            sleep(RECALL).await;
        }
    });
    timeout(RECALL, head.changed()).await.ok();
    (head, AbortOnDropHandle::new(recalling))
}

struct Embedder {
    node: Arc<Node>,
    cache: Cache,
    head: watch::Receiver<Link>,
    shelf: Mutex<Shelf<Loaded>>,
    /// The runs that the disk was last cleared for.
    on_disk: Mutex<BTreeSet<RunId>>,
    rows_served: Counter,
    seals_loaded: Gauge,
}

struct Loaded {
    pages: Pages,
    shards: Vec<Bytes>,
}

#[tonic::async_trait]
impl embedder_server::Embedder for Embedder {
    async fn prepare(&self, request: Request<PrepareRequest>) -> Result<Response<PrepareReply>, Status> {
        let asked =
            request.get_ref().seals.iter().map(wire::Earlier::parse).collect::<Result<Vec<_>, _>>()?;
        let (mut shelf, current) = (self.shelf(), request.get_ref().current);
        shelf
            .hear(&asked, current, Instant::now(), |run, index| load_at_last(self.cache.clone(), run, index));
        if current {
            self.clear_disk(shelf.runs());
            self.node.set_ready(asked.first().is_none_or(|&(_, index)| shelf.get(index).is_some()));
        }
        let ready: Vec<_> = shelf.loaded().map(wire::bytes).collect();
        self.seals_loaded.set(ready.len() as i64);
        let (draining, head_json) = (self.node.stopping.is_cancelled(), wire::json(&*self.head.borrow()));
        Ok(Response::new(PrepareReply { ready, draining, head_json }))
    }

    async fn lookup(&self, request: Request<LookupRequest>) -> Result<Response<LookupReply>, Status> {
        let LookupRequest { index, rows } = request.into_inner();
        if rows.len() > MAX_LOOKUP_ROWS {
            return Err(Status::invalid_argument(format!("ask for at most {MAX_LOOKUP_ROWS} rows at once")));
        }
        let seal = self.shelf().get(wire::digest(&index)?);
        let Loaded { pages, shards } =
            seal.as_deref().ok_or_else(|| Status::unavailable("that seal is not loaded"))?;

        let mut openings = Vec::with_capacity(rows.len() * pages.opening_bytes());
        for row in rows.iter().map(|&row| row as usize) {
            let opened = shards
                .get(row / SHARD_ROWS)
                .and_then(|shard| pages.open(shard, row % SHARD_ROWS, &mut openings));
            opened.ok_or_else(|| Status::out_of_range(format!("row {row} is not on the roster")))?;
        }
        self.rows_served.inc_by(rows.len() as u64);
        Ok(Response::new(LookupReply { openings: openings.into() }))
    }
}

impl Embedder {
    fn shelf(&self) -> MutexGuard<'_, Shelf<Loaded>> {
        self.shelf.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn clear_disk(&self, runs: BTreeSet<RunId>) {
        let mut on_disk = self.on_disk.lock().unwrap_or_else(PoisonError::into_inner);
        if *on_disk == runs {
            return;
        }
        *on_disk = runs;
        self.cache.keep_only(on_disk.iter().copied().map(SealIndex::folder).collect());
    }
}

async fn load_at_last(cache: Cache, run: RunId, index: Digest) -> Loaded {
    loop {
        match load(&cache, run, index).await {
            Ok(seal) => return seal,
            Err(error) => tracing::warn!(run = run.0, %error, "cannot load a seal yet"),
        }
        sleep(RELOAD).await;
    }
}

async fn load(cache: &Cache, run: RunId, index: Digest) -> Result<Loaded, Setback> {
    let SealIndex { embedding_bytes, shards, .. } = SealIndex::load(cache, run, index).await?;
    let shards = load_shards(cache, &SealIndex::folder(run), shards).await?;
    tracing::info!(run = run.0, "loaded a seal");
    Ok(Loaded { pages: Pages { embedding_bytes }, shards })
}
