//! The member's side of [the exchange of registers](bundle::exchange), by which every member keeps every erasure.

use std::sync::Arc;

use anyhow::{Result, ensure};
use bundle::exchange;
use charter::Erasure;
use cluster::{
    on_own_thread,
    wire::{ExchangeReply, ExchangeRequest},
};
use tonic::Status;

use super::{
    Home,
    lack::{LACKS_THE_VERSION, is_mounted},
};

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
            home.store_erasures(pushed).await.map_err(unavailable)?;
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
    async fn store_erasures(&self, mut erasures: Vec<Erasure>) -> Result<()> {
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
            self.log.store_erasures(erasures).await?;
        }
        Ok(())
    }
}
