//! How a trainer or an embedder tells the bank where it is.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use charter::Role;
use cluster::{
    LastRun, Node, clock,
    config::EnlistConfig,
    delays,
    net::{self, Channel},
    retry::{self, Failures},
    wire::{EnlistReply, EnlistRequest, directory_client::DirectoryClient},
    work::Crew,
};
use futures::future::select_ok;
use tokio::time::{sleep, timeout};

use crate::timers;

pub struct Enlistment {
    name: String,
    address: String,
    coordinators: Vec<DirectoryClient<Channel>>,
    trainer: Option<(Arc<LastRun>, Crew)>,
}

impl Enlistment {
    pub fn new(node: &Node, config: &EnlistConfig) -> anyhow::Result<Self> {
        anyhow::ensure!(
            !config.coordinators.is_empty(),
            "`enlist.coordinators` must list at least one address"
        );
        let connect = |address: &String| net::channel(&node.identity, address, node.bank(Role::Coordinator));
        let coordinators =
            config.coordinators.iter().map(|address| connect(address).map(DirectoryClient::new));
        Ok(Self {
            name: node.name.clone(),
            address: config.advertise.clone(),
            coordinators: coordinators.collect::<Result<_, _>>()?,
            trainer: None,
        })
    }

    /// A trainer also says which run it began last, and how many workers it has.
    pub fn telling(self, last_run: Arc<LastRun>, crew: Crew) -> Self {
        Self { trainer: Some((last_run, crew)), ..self }
    }

    /// Keeps this node in the directory. It sends its copy of the stays each time.
    pub async fn keep(
        &self,
        stays_json: impl Fn() -> Bytes,
        on_enlisted: impl Fn(EnlistReply),
    ) -> Infallible {
        let mut failures = Failures::default();
        loop {
            let stays_json = stays_json();
            let retry = pause_after(&stays_json);
            let enlisted = self.tell(false, stays_json).await.map(&on_enlisted);
            failures.note(enlisted, "cannot enlist with any coordinator yet");
            sleep(if failures.is_failing() { retry } else { timers::ENLIST_EVERY }).await;
        }
    }

    /// The coordinators or the ledger may be restarting too, so this tries for a while.
    pub async fn leave(self, stays_json: Bytes) {
        let tell = || self.tell(true, stays_json.clone());
        if let Err(error) = retry::within(timers::LEAVE_TIMEOUT, pause_after(&stays_json), tell).await {
            tracing::info!(error, "leaving without telling the coordinators");
        }
    }

    async fn tell(&self, leaving: bool, stays_json: Bytes) -> Result<EnlistReply, String> {
        let workers = self.trainer.as_ref().map(|(_, crew)| crew.headcount()).unwrap_or_default();
        let intake_ms =
            delays::slow().iter().find(|it| it.cause == delays::Cause::Intake).map_or(0, |it| it.ms);
        let calls = self.coordinators.iter().cloned().map(|mut coordinator| {
            let request = EnlistRequest {
                address: self.address.clone(),
                leaving,
                stays_json: stays_json.clone(),
                name: self.name.clone(),
                last_run: self.trainer.as_ref().map_or(0, |(last_run, _)| last_run.get().0),
                workers: workers.up,
                silent_workers: workers.silent,
                intake_ms,
                unix_ms: clock::unix_ms(),
            };
            Box::pin(async move { coordinator.enlist(request).await })
        });
        let first = timeout(timers::ENLIST_TIMEOUT, select_ok(calls)).await.map_err(|_| "no answer")?;
        first.map(|(reply, _)| reply.into_inner()).map_err(|status| cluster::explain(&status))
    }
}

/// A larger call is repeated more slowly, to keep within the member's quota of bytes.
fn pause_after(stays_json: &[u8]) -> Duration {
    timers::ENLIST_RETRY * (1 + stays_json.len() as u32 / 1024)
}
