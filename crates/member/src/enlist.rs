//! How a trainer or an embedder tells the bank where it is.

use std::{sync::Arc, time::Duration};

use charter::{LogCursor, Role};
use cluster::{
    LastRun, Node, clock,
    config::EnlistConfig,
    net::{self, Channel},
    quota::MAX_OPEN_STAYS,
    wire::{EnlistReply, EnlistRequest, directory_client::DirectoryClient},
};
use futures::future::select_ok;
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(100);
/// Repeated so that a ledger that has lost the entry gets it back, and as a sign of life.
const REMINDER: Duration = Duration::from_secs(2);

pub struct Enlistment {
    name: String,
    address: String,
    stay: u64,
    /// The stays that were at this address before this one, as the coordinators have named them.
    follows: Vec<u64>,
    coordinators: Vec<DirectoryClient<Channel>>,
    last_run: Option<Arc<LastRun>>,
    unseen: Box<dyn Fn() -> Duration + Send + Sync>,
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
            stay: getrandom::u64().map_err(|error| anyhow::anyhow!("cannot get random numbers: {error}"))?,
            coordinators: coordinators.collect::<Result<_, _>>()?,
            follows: Vec::new(),
            last_run: None,
            unseen: Box::new(Duration::default),
        })
    }

    /// A trainer also says which run it began last.
    pub fn telling(self, last_run: Arc<LastRun>) -> Self {
        Self { last_run: Some(last_run), ..self }
    }

    /// An embedder also says how long ago it last read its log in the store.
    pub fn following(self, unseen: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        Self { unseen: Box::new(unseen), ..self }
    }

    /// Keeps this node in the directory until it is told to stop, and then takes it out. It first waits for
    /// `last_cursor`, outside which the node will never have acknowledged an update. `on_enlisted` is given the
    /// tags of the embedders that are listed beside an embedder.
    pub async fn keep(
        mut self,
        node: &Node,
        on_enlisted: impl Fn(&[u64]),
        last_cursor: impl Future<Output = LogCursor>,
    ) {
        let stay = async {
            let mut failing = false;
            loop {
                match self.tell(None).await {
                    Ok(EnlistReply { before, peers }) => {
                        self.follows.retain(|it| !before.contains(it));
                        self.follows.splice(..0, before);
                        self.follows.truncate(MAX_OPEN_STAYS);
                        failing = false;
                        on_enlisted(&peers);
                    }
                    Err(error) if !std::mem::replace(&mut failing, true) => {
                        tracing::warn!(error, "cannot enlist with any coordinator yet");
                    }
                    Err(_) => {}
                }
                sleep(if failing { RETRY } else { REMINDER }).await;
            }
        };
        node.stopping.run_until_cancelled(stay).await;
        if let Err(error) = self.tell(Some(last_cursor.await)).await {
            tracing::info!(error, "leaving without telling the coordinators");
        }
    }

    async fn tell(&self, leaving_at: Option<LogCursor>) -> Result<EnlistReply, String> {
        let calls = self.coordinators.iter().cloned().map(|mut coordinator| {
            let request = EnlistRequest {
                address: self.address.clone(),
                stay: self.stay,
                follows: self.follows.clone(),
                leaving: leaving_at.is_some(),
                cursor: leaving_at.as_ref().map(LogCursor::to_bytes).unwrap_or_default().into(),
                name: self.name.clone(),
                last_run: self.last_run.as_ref().map_or(0, |it| it.get().0),
                unix_ms: clock::unix_ms(),
                unseen_ms: (self.unseen)().as_millis() as u64,
            };
            Box::pin(async move { coordinator.enlist(request).await })
        });
        let first = timeout(PATIENCE, select_ok(calls)).await.map_err(|_| "no answer")?;
        first.map(|(reply, _)| reply.into_inner()).map_err(|status| cluster::explain(&status))
    }
}
