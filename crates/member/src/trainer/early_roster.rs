//! Taking in a run's roster while the bank is still storing it. At full size each takes over a minute.
//!
//! Nothing is read from these shards until a term names them by digest, and a term makes up for any that are lacking.

use std::{collections::HashSet, mem::take, sync::Arc};

use bytes::Bytes;
use charter::{Digest, RunId};
use cluster::{folders, store::StoreError, wire::EarlyPiece};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tonic::Streaming;

use super::Home;
use crate::{error::TrainerError, tables::PARALLEL_SHARDS};

/// A roster of a billion customers has shards of half this size.
const MAX_SHARD_BYTES: usize = 64 << 20;

/// The latest call, which ends any earlier one.
#[derive(Default)]
pub struct EarlyRoster(Mutex<Option<Arc<Arrival>>>);

#[derive(Default)]
struct Arrival {
    run: RunId,
    ended: CancellationToken,
    /// The shards whose puts have returned.
    stored: Mutex<HashSet<Digest>>,
}

impl EarlyRoster {
    fn begin(&self, run: RunId) -> Arc<Arrival> {
        let arrival = Arc::new(Arrival { run, ..Arrival::default() });
        self.0.lock().replace(arrival.clone()).inspect(|earlier| earlier.ended.cancel());
        arrival
    }

    pub fn end(&self) {
        self.0.lock().iter().for_each(|arrival| arrival.ended.cancel());
    }
}

impl Home {
    pub async fn keep_early_roster(
        self: Arc<Self>,
        mut pieces: Streaming<EarlyPiece>,
    ) -> Result<(), TrainerError> {
        let Some(first) = pieces.message().await? else { return Ok(()) };
        let arrival = self.early_roster.begin(RunId(first.run));
        let keep = async {
            let (mut next, mut keeping) = (Some(first), JoinSet::new());
            let (mut shard, mut bytes) = (Vec::new(), 0);
            while let Some(piece) = next {
                bytes += piece.data.len();
                self.admit_input(bytes)?;
                if shard.len() + piece.data.len() > MAX_SHARD_BYTES {
                    return Err(TrainerError::InputTooLarge { max_bytes: MAX_SHARD_BYTES });
                }
                shard.extend_from_slice(&piece.data);
                if piece.ends_shard {
                    keeping.spawn(self.clone().keep_early_shard(arrival.clone(), take(&mut shard).into()));
                }
                next = pieces.message().await?;
                while (next.is_none() || keeping.len() >= PARALLEL_SHARDS)
                    && let Some(kept) = keeping.join_next().await
                {
                    kept??;
                }
            }
            tracing::info!(run = arrival.run.0, "the roster has come early");
            Ok(())
        };
        arrival.ended.run_until_cancelled(keep).await.unwrap_or(Err(TrainerError::Superseded))
    }

    async fn keep_early_shard(
        self: Arc<Self>,
        arrival: Arc<Arrival>,
        shard: Bytes,
    ) -> Result<(), TrainerError> {
        let cache = self.cache_with_room().await;
        cache.hold(&folders::scratch(arrival.run, "inputs"), shard.clone()).await?;
        // The bank's store is busy with the coordinator's copy, which every member is waiting for.
        if self.node.identity.peer().member != self.node.charter.bank() {
            let digest = cache.store().save(&folders::sealed(arrival.run, "roster"), shard).await?;
            arrival.stored.lock().insert(digest);
        }
        Ok(())
    }

    /// The shards that came early for this run, and that the store lists. It says so only once, so that a second making of
    /// the table puts every shard again, and so mends a damaged one.
    pub async fn take_early_shards(&self, run: RunId) -> Result<HashSet<Digest>, StoreError> {
        let arrival = self.early_roster.0.lock().clone().filter(|it| it.run == run);
        let mut stored = arrival.map(|it| take(&mut *it.stored.lock())).unwrap_or_default();
        if !stored.is_empty() {
            let folder = folders::sealed(run, "roster");
            let listed = self.cache.store().list(&folder).await?;
            stored.retain(|it| listed.binary_search(&format!("{folder}/{it}")).is_ok());
        }
        Ok(stored)
    }
}
