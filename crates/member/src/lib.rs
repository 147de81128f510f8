//! What each member runs, which is the only code that sees features. The [`trainer`] takes part in runs. The
//! [`embedder`] stands by what the trainers have sealed, and embeds the rows that have changed since.

mod archive;
pub mod audit;
mod consent_note;
pub mod described;
pub mod disclosure;
mod draw_notes;
pub mod embedder;
mod enlist;
mod error;
mod holdings;
mod listing;
mod new_ids;
mod notes;
mod nulls;
mod precision;
mod raw_columns;
pub mod reasons;
mod share;
mod signed;
mod strangers;
pub mod tables;
mod timers;
pub mod trainer;
mod upgrade;
mod waiting;
mod weights;
mod witness;

use std::sync::Arc;

use cluster::{
    Node,
    config::{EmbedderConfig, TrainerConfig},
    work::{Kinds, Workshop, from_an_employer},
};
use futures::future::LocalBoxFuture;
use tokio::net::TcpListener;
use tonic::service::{Routes, interceptor::InterceptedService};

pub use archive::check_patches;
pub use holdings::{is_belied_by, is_belied_by_trainer};
pub use signed::exactly as signed_manifest;
pub use strangers::is_intact_volume;
pub use weights::Weights;

/// A node's whole life. It is boxed so as to be compiled here, since an `async fn` is compiled by the crate that awaits it,
/// and the tests' build does not optimise that one.
type Running = LocalBoxFuture<'static, anyhow::Result<()>>;

#[inline(never)]
pub fn run_trainer(node: Arc<Node>, config: TrainerConfig, listener: TcpListener) -> Running {
    Box::pin(trainer::run(node, config, listener))
}

#[inline(never)]
pub fn run_embedder(node: Arc<Node>, config: EmbedderConfig, listener: TcpListener) -> Running {
    Box::pin(embedder::run(node, config, listener))
}

/// Adds the tasks that a trainer gives to its workers.
pub fn tasks(kinds: Kinds) -> Kinds {
    trainer::ingest_tasks(kinds)
        .with::<trainer::seal_tasks::Sealing>()
        .with::<trainer::seal_tasks::Checking>()
        .with::<trainer::embedding::Embedding>()
}

/// What a worker serves to its trainer beside those.
pub fn worker_routes(shop: Arc<Workshop>) -> Routes {
    Routes::new(InterceptedService::new(share::Service::server(shop), from_an_employer))
}
