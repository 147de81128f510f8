//! Keeping the charters and the models on this node's disk as well as in the bank's store.

use std::{convert::Infallible, time::Duration};

use cluster::Node;
use control::charters;

use super::Hub;
use crate::timers;

/// A store that has been restored may have lost this charter or an earlier one. So they are kept on this node's disk
/// too, and filed again now and then.
pub async fn file_charter(hub: &Hub) -> Infallible {
    loop {
        let Node { signed_charter, charter, .. } = &*hub.node;
        let filed = charters::file(hub.store(), signed_charter).await;
        if let Ok(disk) = hub.kept().await {
            charters::file(&disk, signed_charter).await.ok();
            charters::reconcile(hub.store(), &disk, charter).await.ok();
        }
        tokio::time::sleep(if filed.is_ok() { timers::FILE_CHARTERS_EVERY } else { 5 * timers::BEAT }).await;
    }
}

/// Keeps what it takes to explain a decision on this node's disk too, and puts it back in a restored store.
pub async fn copy_models(hub: &Hub) -> Infallible {
    let mut read: Option<std::time::Instant> = None;
    loop {
        let thorough = read.is_none_or(|at| at.elapsed() > timers::READ_COPIES_EVERY);
        let disk = hub.kept().await;
        match async { control::models::reconcile(hub.store(), &disk?, thorough).await }.await {
            Ok(()) if thorough => read = Some(std::time::Instant::now()),
            Ok(()) => {}
            Err(error) => tracing::warn!(%error, "cannot compare the store's models with this disk's copies"),
        }
        tokio::time::timeout(Duration::from_mins(1), hub.model_kept.notified()).await.ok();
    }
}
