//! Answers clients. An application comes in through [`listener`] and [`http`], passes the [`door`],
//! waits in the [`batcher`], gets its version from [`versions`] and its contributions from
//! [`embedders`], and is judged in [`scorer`].

pub(crate) mod answer;
mod batcher;
mod buffers;
mod door;
mod embedders;
mod http;
mod listener;
mod metrics;
mod replica;
pub mod request;
mod scorer;
mod tokens;
mod versions;

use std::{sync::Arc, time::Duration};

use cluster::{Node, config::GatewayConfig, ledger::Ledger};
use tokio::net::TcpListener;

use self::{
    batcher::Batcher, buffers::Buffers, door::Door, embedders::Embedders, metrics::Metrics, scorer::Scorer,
    tokens::Tokens, versions::Versions,
};
use crate::directory::Directory;

pub async fn run(node: Arc<Node>, config: GatewayConfig, socket: TcpListener) -> anyhow::Result<()> {
    let limits = config.limits;
    anyhow::ensure!(
        limits.deadline_ms > 0 && limits.max_in_flight > 0 && limits.max_connections > 0,
        "the gateway's `deadline_ms`, `max_in_flight` and `max_connections` must be at least 1"
    );
    let deadline = Duration::from_millis(limits.deadline_ms);
    let listener = listener::open(socket, config.tls.as_ref(), limits.max_connections)?;
    let tokens = Arc::new(Tokens::read(config.tokens)?);
    let ledger = Ledger::connect(&config.ledger, &node.identity)?;
    let cache = node.cache(&config.store)?;
    let metrics = Arc::new(Metrics::new(&node));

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
    let api = http::Api::new(http::Edge {
        node: node.clone(),
        tokens: tokens.clone(),
        batcher,
        buffers: Buffers::default(),
        metrics,
    });

    let directory = Directory { ledger, charter: node.charter.clone() };
    tokio::select! {
        () = listener.serve(api, node.stopping.clone()) => {}
        never = door.watch(&clients) => match never {},
        never = versions.keep() => match never {},
        never = embedders.discover(directory) => match never {},
        never = tokens.watch() => match never {},
    }
    versions.leave().await;
    Ok(())
}
