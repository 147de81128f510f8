//! Filing the [`Outline`] of each version that has been replaced, before its entries go.

use bundle::entries::ReadError;
use charter::Publication;
use cluster::store::StoreError;
use commit::Job;
use control::outline::Outline;

use super::{leader::Leader, overlay};

/// To be called after each run, and before a version is announced. A rollback files only those that cannot wait.
pub async fn file_past(leader: &Leader) -> Result<(), StoreError> {
    let (record, hub) = (leader.record(), &leader.hub);
    let past = &record.serving.past;
    let due = match record.active_run().map(|run| run.job) {
        Some(Job::Rollback { .. }) => (past.len() + 1).saturating_sub(hub.charter().keep_versions),
        _ => past.len(),
    };
    for publication in past.iter().take(due) {
        match Outline::filed(hub.store(), publication.version).await {
            // The entries may have been away only for a while, as when a store is being copied back.
            Ok(Some(filed)) if filed.is_blank() => {
                let head = overlay::announced_head(hub).await;
                if let Some(full) = Outline::recover(hub.store(), hub.charter(), publication, &head).await {
                    full.file(hub.store(), publication.version).await?;
                    hub.model_kept.notify_one();
                }
            }
            Ok(Some(_)) => {}
            _ => file(leader, publication).await?,
        }
    }
    Ok(())
}

pub async fn file(leader: &Leader, publication: &Publication) -> Result<(), StoreError> {
    let (hub, version) = (&leader.hub, publication.version);
    let head = overlay::announced_head(hub).await;
    match Outline::read(hub.store(), hub.charter(), publication, &head).await {
        Ok(outline) => outline.file(hub.store(), version).await.inspect(|()| hub.model_kept.notify_one()),
        Err(error) => match error.downcast::<ReadError>().map_err(anyhow::Error::downcast::<StoreError>) {
            Ok(ReadError::Store(error)) | Err(Ok(error)) if !error.is_lost() => Err(error),
            _ => {
                tracing::warn!(%version, "its updates are lost, so their outline cannot be filed");
                Ok(())
            }
        },
    }
}
