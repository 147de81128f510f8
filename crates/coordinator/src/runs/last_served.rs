//! Filing what each replaced version [served last](LastServed), before its entries go.

use bundle::entries::ReadError;
use charter::Publication;
use cluster::store::StoreError;
use commit::Job;
use control::last_served::LastServed;

use crate::leader::Leader;

/// To be called after each run, and before a version is announced. A rollback files only those that cannot wait.
pub async fn file_past(leader: &Leader) -> Result<(), StoreError> {
    let (record, hub) = (leader.record(), &leader.hub);
    let past = &record.serving.past;
    let due = match record.active_run().map(|run| run.job) {
        Some(Job::Rollback { .. }) => (past.len() + 1).saturating_sub(hub.charter().keep_versions),
        _ => past.len(),
    };
    for publication in past.iter().take(due) {
        if LastServed::filed(hub.store(), publication.version).await?.is_none() {
            file(leader, publication).await?;
        }
    }
    Ok(())
}

pub async fn file(leader: &Leader, publication: &Publication) -> Result<(), StoreError> {
    let (hub, version) = (&leader.hub, publication.version);
    let head = hub.announced().await;
    match LastServed::read(hub.store(), hub.charter(), publication, &head).await {
        Ok(served) => served.file(hub.store(), version).await.inspect(|()| hub.model_kept.notify_one()),
        Err(error) => match error.downcast::<ReadError>().map_err(anyhow::Error::downcast::<StoreError>) {
            Ok(ReadError::Store(error)) | Err(Ok(error)) if !error.is_lost() => Err(error),
            _ => {
                tracing::warn!(%version, "its entries are lost, so its reasons will need a decision's position");
                Ok(())
            }
        },
    }
}
