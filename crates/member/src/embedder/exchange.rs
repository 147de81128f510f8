//! The member's side of [the exchange of registers](bundle::exchange), by which every member keeps every erasure.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use bundle::exchange;
use charter::Erasure;
use cluster::{
    net, on_own_thread,
    wire::{
        self, ExchangeReply, ExchangeRequest,
        writer::{Erasures, Nothing, writer_client::WriterClient},
    },
};
use commit::writer::role::{PROBE_EVERY, SILENCE};
use tokio::time::{sleep, timeout};
use tonic::Status;

use super::{
    Home,
    lack::{LACKS_THE_VERSION, is_mounted},
};
use crate::timers;

impl Home {
    pub async fn exchange(self: &Arc<Self>, request: ExchangeRequest) -> Result<ExchangeReply, Status> {
        let unavailable = |error: anyhow::Error| Status::unavailable(cluster::quote(format!("{error:#}")));
        if request.reads_log_first {
            self.read_log_if_mounted().await.map_err(unavailable)?;
        }
        let (home, turn) = (self.clone(), self.exchanging.clone().lock_owned().await);
        on_own_thread(async move {
            let _turn = turn;
            let pushed = exchange::pushed(&request, &home.bank_key)
                .map_err(|error| Status::invalid_argument(format!("the coordinator {error}")))?;
            home.store_erasures(pushed, true).await.map_err(unavailable)?;
            Ok(exchange::answer(home.log.index().register(), &request))
        })
        .await
    }

    /// Reads the log's erasures, or fails if the folder is not mounted, which would read as a log with no news.
    async fn read_log_if_mounted(&self) -> Result<()> {
        ensure!(!self.lack.is_seen() || is_mounted(&self.store).await?, LACKS_THE_VERSION);
        self.log.learn_of_erasures().await
    }

    /// After a new key, the bank also signs its register again here, or it would leave the exchange.
    pub(super) async fn store_erasures(&self, mut erasures: Vec<Erasure>, may_hand_on: bool) -> Result<()> {
        if self.is_bank {
            let stale = Vec::from_iter(self.log.index().register().under_old_keys().cloned());
            erasures.extend(stale.iter().map(|it| it.signed_again(&self.secret)));
        }
        erasures.retain(|it| !self.log.index().register().has(it));
        if !erasures.is_empty() {
            ensure!(is_mounted(&self.store).await?, LACKS_THE_VERSION);
            if self.is_bank {
                // The position of their copies must be above every ID that was lost with them, whatever this clock says.
                let made_at = erasures.iter().map(|it| it.bounds_at(self.node.identity.name()).ends);
                self.log.number_above(made_at.max().unwrap_or(0));
            }
            if may_hand_on && let Err(error) = self.hand_to_the_writer(&erasures).await {
                tracing::debug!(
                    "taking over the log, since its writer has not stored some erasures: {error:#}"
                );
            }
            // This reads the log first, and takes the writer's role only if it still lacks some.
            self.log.store_erasures(erasures).await?;
        }
        Ok(())
    }

    /// Has another embedder store the erasures, if that is the writer. The one that the bank asks may be unable to take
    /// submissions, and must not take the role from one that can.
    async fn hand_to_the_writer(&self, erasures: &[Erasure]) -> Result<()> {
        if self.log.tenure().is_some() {
            return Ok(());
        }
        self.log.find_writer().await?;
        let Some(address) = self.log.other_writer().await? else { return Ok(()) };
        let identity = &self.node.identity;
        let mut writer = WriterClient::new(net::channel(identity, &address, identity.peer())?);
        let (mut probed, request) = (writer.clone(), Erasures { json: wire::json(&erasures) });
        let is_silent = async {
            while let Ok(Ok(_)) = timeout(SILENCE, probed.probe(Nothing {})).await {
                sleep(PROBE_EVERY).await;
            }
        };
        tokio::select! {
            stored = timeout(timers::ERASURES_HANDED_ON_FOR, writer.erase(request)) => drop(stored??),
            () = is_silent => bail!("it does not answer"),
        }
        Ok(())
    }
}
