//! Keeping an embedder from a log that its member had before it was admitted again with an empty store.
//!
//! `restore` cannot tell such a backup from any other once the store is lost. The embedder's disk still can, and the
//! batches must reach neither its index nor its journal.

use std::sync::Arc;

use anyhow::{Result, ensure};
use charter::Version;
use cluster::{Node, Remembered, store::Store};
use tokio_util::task::AbortOnDropHandle;

pub struct OwnLog {
    /// The latest [identity](cluster::store::LogIdentity) that the store has had.
    latest: Arc<Remembered<Version>>,
    _writing: AbortOnDropHandle<std::convert::Infallible>,
}

impl OwnLog {
    pub fn of(node: &Node) -> Self {
        let latest = Arc::new(Remembered::in_file(node, "log-identity.json"));
        let kept = latest.clone();
        Self { latest, _writing: AbortOnDropHandle::new(tokio::spawn(async move { kept.keep().await })) }
    }

    pub async fn require_in(&self, store: &Store) -> Result<()> {
        let log = store.log_identity().await?;
        self.latest.raise_to(log.filed);
        ensure!(
            !log.is_before(self.latest.get()),
            "the store is from before this member was admitted again with an empty one. Stop the member's nodes, empty \
             the store, and restore a later backup or have the bank run `train`"
        );
        Ok(())
    }
}
