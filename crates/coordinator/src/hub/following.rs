//! Keeping up with the ledger, so that this coordinator is ready to lead.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bundle::entries::ReadError;
use control::{
    clock,
    ledger::{keys, vouching::Watch},
};
use tokio::time::sleep;

use super::Hub;
use crate::timers::BEAT;

const LOOK_EVERY: Duration = Duration::from_millis(500);
const EVERY: Duration = Duration::from_secs(2);

/// A standby remembers the runs and the draws too, since it may be the first to lead after a restore.
pub async fn record(hub: &Hub) -> Infallible {
    let mut changes = hub.ledger.changes(&[keys::RECORD]);
    loop {
        let read = keys::record(&hub.ledger).await.map(|(record, _)| {
            hub.remember(&record);
            hub.record.send_replace(Some(Arc::new(record)));
        });
        changes.wait_or_retry(read.is_ok(), 10 * BEAT).await;
    }
}

/// A standby follows the floors too, so that it can speak for gateways that are down by the time it leads. What it
/// remembers goes back to the ledger, since its disk may be the only one left.
pub async fn floors(hub: &Hub) -> Infallible {
    let mut watch = Watch::new(hub.ledger.clone());
    loop {
        if let Ok(floor) = keys::remember(&hub.ledger, hub.highest_floor.get()).await {
            hub.highest_floor.raise_to(floor);
        }
        let began = clock::now();
        if let Ok(floor) = watch.look().await {
            hub.highest_floor.raise_to(floor);
            *hub.vouched_at.lock() = watch.is_vouched_for().then_some(began);
        }
        sleep(if watch.is_vouched_for() { LOOK_EVERY } else { LOOK_EVERY / 2 }).await;
    }
}

/// Keeps the replica up to date whenever this coordinator does not lead.
pub async fn updates(hub: &Hub) -> Infallible {
    loop {
        sleep(LOOK_EVERY).await;
        let Ok(((record, _), (head, _))) =
            tokio::try_join!(keys::record(&hub.ledger), keys::overlay(&hub.ledger))
        else {
            continue;
        };
        hub.last_revision.raise_to(head.revision);
        // Do not wait for the lock. The leader holds it, and the head just read would be stale by its release.
        let Ok(mut replica) = hub.overlay.replica.try_lock() else { continue };
        match replica.follow(&record, &head).await {
            Ok(()) => _ = hub.metrics.revision.set(head.revision.0 as i64),
            Err(ReadError::Lost(_)) => keys::report_lost_entries(&hub.ledger).await,
            Err(ReadError::Outdated(_)) => {}
            Err(error) => tracing::warn!(%error, "cannot follow the updates"),
        }
    }
}

pub async fn peaks(hub: &Hub) -> Infallible {
    let (handover, mut given) = (&hub.overlay.handover, None);
    loop {
        let Ok(((record, _), (head, _))) =
            tokio::try_join!(keys::record(&hub.ledger), keys::overlay(&hub.ledger))
        else {
            sleep(BEAT / 4).await;
            continue;
        };
        if let Some(active) = &record.serving.active {
            let first_entry = head.summary.firsts.get(&active.version).copied();
            let gave = handover.give(&record, active, first_entry, &mut given).await;
            if let Err(error) = gave.and(handover.take(active).await) {
                tracing::debug!("cannot share the alerts' peaks yet: {error:#}");
            }
        }
        sleep(EVERY).await;
    }
}
