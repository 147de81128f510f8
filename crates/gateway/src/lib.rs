//! Answers clients. An application comes in at the [`edge`], passes the [`door`],
//! waits in the [`batcher`], gets its version from [`versions`] and its contributions from
//! [`embedders`], and is judged in [`scorer`]. Its answer is kept in the [`log`].

mod answer;
mod batcher;
mod console;
mod door;
mod edge;
mod embedders;
mod log;
mod mark;
mod metrics;
#[cfg(test)]
mod races;
pub mod receipt;
mod replica;
mod scorer;
mod versions;

use std::{sync::Arc, time::Duration};

use cluster::{Node, config::GatewayConfig, ledger::Ledger};
use control::traffic::Meter;
use control::{
    ledger::{
        directory::Directory,
        heartbeat::{self, News},
    },
    operator::Operator,
};
use tokio::net::TcpListener;

use self::{
    batcher::Batcher,
    console::Console,
    door::Door,
    edge::{Api, Edge, buffers::Buffers, listener, tokens::Tokens},
    embedders::Embedders,
    log::Log,
    metrics::Metrics,
    scorer::Scorer,
    versions::Versions,
};
pub use self::{edge::request, mark::Mark};

pub async fn run(node: Arc<Node>, config: GatewayConfig, socket: TcpListener) -> anyhow::Result<()> {
    let limits = config.limits;
    anyhow::ensure!(
        limits.deadline_ms > 0
            && limits.max_in_flight > 0
            && limits.max_connections > 0
            && limits.log_every_ms > 0
            && limits.log_timeout_ms > 0,
        "the gateway's `deadline_ms`, `max_in_flight`, `max_connections`, `log_every_ms` and `log_timeout_ms` \
         must be at least 1"
    );
    let deadline = Duration::from_millis(limits.deadline_ms);
    let listener = listener::open(socket, node.https.clone(), limits.max_connections)?;
    let tokens = Arc::new(Tokens::read(config.tokens)?);
    let ledger = Ledger::connect(&config.ledger, &node.identity)?;
    let cache = node.cache(&config.store)?;
    let (log, shipping) = Log::open(&node, &limits, cache.store().clone()).await?;
    let log = Arc::new(log);
    let metrics = Arc::new(Metrics::new(&node));
    let operator = Operator::over(node.charter.clone(), ledger.clone(), cache.store().clone());

    let embedders = Arc::new(Embedders::new(node.clone(), deadline, metrics.clone()));
    let versions =
        Arc::new(Versions::new(node.clone(), ledger.clone(), cache, embedders.clone(), metrics.clone())?);
    let scorer = Scorer {
        versions: versions.clone(),
        embedders: embedders.clone(),
        metrics: metrics.clone(),
        deadline,
    };
    let (door, clients) = (Arc::new(Door::new(&limits)), listener.runtimes.clone());
    let batcher = Batcher::start(scorer, door.clone(), Duration::from_millis(limits.batch_spacing_ms));
    let console = Arc::new(Console::new(operator.reports()));
    let api = Api::new(Edge {
        node: node.clone(),
        tokens: tokens.clone(),
        batcher,
        buffers: Buffers::default(),
        log: log.clone(),
        metrics: metrics.clone(),
        console: console.clone(),
    });

    let directory = Directory { ledger: ledger.clone(), charter: node.charter.clone() };
    let sources = console::Sources {
        node: node.clone(),
        directory: directory.clone(),
        operator,
        versions: versions.clone(),
        embedders: embedders.clone(),
        metrics: metrics.clone(),
    };
    let mut meter = Meter::new(metrics.totals(&node.charter));
    let news = || News::Gateway {
        ready: node.readiness().is_success(),
        traffic: meter.rates(metrics.totals(&node.charter)),
    };
    tokio::select! {
        () = listener.serve(api, node.stopping.clone()) => {}
        never = door.watch(&clients) => match never {},
        never = versions.keep() => match never {},
        never = embedders.discover(directory) => match never {},
        never = log.keep_announcing(&ledger) => match never {},
        never = tokens.watch() => match never {},
        never = heartbeat::keep(&node, &ledger, news) => match never {},
        never = console.keep(sources) => match never {},
    }
    tokio::join!(versions.leave(), log.close(shipping));
    Ok(())
}
