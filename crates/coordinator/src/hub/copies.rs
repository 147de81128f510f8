//! Keeping the charters, the models and two rosters on this node's disk as well as in the bank's store.

use std::{collections::HashMap, convert::Infallible, time::Duration};

use bundle::Spare;
use cluster::{Node, blocking, shards::Mapped};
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

/// Holds on to the served roster and the [`Spare`]'s, if this node has them, so that a roll-out need not fetch its own again.
pub async fn hold_rosters(hub: &Hub) -> Infallible {
    let (mut records, mut held) = (hub.record.subscribe(), HashMap::new());
    loop {
        records.changed().await.ok();
        let Some(record) = records.borrow_and_update().clone() else { continue };
        let served = record.serving.active.as_ref().map(|it| it.manifest.contents.roster);
        let wanted = served.into_iter().chain(Spare::of(&record).map(|it| it.roster));
        let wanted = wanted.filter_map(|roster| Some((roster, Mapped::hold(roster)?))).collect();
        let earlier = std::mem::replace(&mut held, wanted);
        // Deleting a file of gigabytes takes seconds.
        if !earlier.is_empty() {
            blocking(move || drop(earlier)).await;
        }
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
