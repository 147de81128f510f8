//! Keeping up with the ledger, so that this coordinator is ready to lead.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bundle::entries::ReadError;
use bytes::Bytes;
use commit::{Record, overlay::Head};
use control::{
    clock,
    ledger::{keys, vouching::Watch},
};
use futures::TryFutureExt;
use tokio::time::{Instant, sleep};

use super::Hub;
use crate::timers;

/// Reads the record and the head of the updates for all of this node's duties. A watch can hang in silence, and a restore
/// wakes nobody, so they are read with no news too.
///
/// A standby remembers the runs, the draws and the revisions as well, since it may be the first to lead after a restore.
pub async fn ledger(hub: &Hub) -> Infallible {
    let mut changes = hub.ledger.changes(&[keys::RECORD]);
    loop {
        let record = keys::record(&hub.ledger).map_ok(|(record, _)| Arc::new(record)).inspect_ok(|record| {
            hub.remember(record);
            hub.record.send_replace(Some(record.clone()));
        });
        let (record, head) = tokio::join!(record, keys::overlay(&hub.ledger));
        let has_succeeded = record.is_ok() && head.is_ok();
        if let (Ok(record), Ok((head, _))) = (record, head) {
            hub.last_revision.raise_to(head.revision);
            hub.reads.send_replace((record, head));
        }
        changes.wait_or_retry(has_succeeded, timers::LEDGER_REREAD).await;
    }
}

/// What [`ledger`] reads next. While the ledger is away nothing comes, so nobody acts on an old read.
async fn next_read(hub: &Hub) -> (Arc<Record>, Head) {
    let mut reads = hub.reads.subscribe();
    reads.changed().await.ok();
    reads.borrow().clone()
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
        sleep(if watch.is_vouched_for() { timers::LEDGER_REREAD } else { timers::LEDGER_REREAD / 2 }).await;
    }
}

/// Keeps the replica up to date whenever this coordinator does not lead.
pub async fn updates(hub: &Hub) -> Infallible {
    loop {
        let (record, head) = next_read(hub).await;
        // Do not wait for the lock. The leader holds it, and the head just read would be stale by its release.
        let Ok(mut replica) = hub.overlay.replica.try_lock() else { continue };
        match replica.follow(&record, &head).await {
            Ok(()) => {
                hub.metrics.revision.set(head.revision.0 as i64);
                replica.keep_up().await;
            }
            Err(ReadError::Lost(_)) => keys::report_lost_entries(&hub.ledger).await,
            Err(ReadError::Outdated(_)) => {}
            Err(error) => tracing::warn!(%error, "cannot follow the updates"),
        }
    }
}

/// Shares the facts behind the alerts with the other coordinators.
pub async fn facts(hub: &Hub) -> Infallible {
    let (mut shared, mut has_news) = (None, false);
    loop {
        let (record, head) = next_read(hub).await;
        let handed = hub.ledger.get(keys::HANDED_FACTS).await.ok().flatten().map(|it| it.revision);
        let state =
            (record.sequence, head.digest, handed, hub.overlay.facts.count(), hub.lacks_served.load(Relaxed));
        let is_due = shared.as_ref().is_none_or(|(before, at): &(_, Instant)| {
            *before != state || at.elapsed() > timers::SHARE_IDLE_FACTS_EVERY
        });
        if is_due && record.serving.active.is_some() {
            match hub.overlay.facts.share(&record.serving, &head).await {
                Ok(has_given) => (shared, has_news) = (Some((state, Instant::now())), has_news || has_given),
                Err(error) => tracing::debug!(%error, "cannot share the facts behind the alerts yet"),
            }
        }
        has_news = has_news && hub.ledger.put(keys::HANDED_FACTS, Bytes::new(), &[]).await.is_err();
        sleep(timers::SHARE_FACTS_EVERY).await;
    }
}
