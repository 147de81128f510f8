//! A run may end before some members have read their tables. They must still remember those bytes, or after a failed
//! export the next run would take them for new.

use std::sync::Arc;

use charter::{MemberId, Role};
use cluster::wire;
use commit::{Job, Outcome, Run};
use futures::future::join_all;
use tokio::time::timeout;

use crate::{
    hub::{Hub, probes},
    timers,
};

/// Has each such member's trainers sight its table. A halt waits a moment for that, so that what the operators do next
/// comes after it. A cancellation does not, since it may make way for a rollback.
pub async fn have_sighted(hub: &Arc<Hub>, run: &Run, outcome: &Outcome) {
    let members = (0..).map(MemberId).zip(&run.ingested);
    let unread = Vec::from_iter(members.filter(|(_, table)| table.is_none()).map(|(member, _)| member));
    let reads_tables = matches!(run.job, Job::Train { .. } | Job::Refit | Job::Refresh);
    if !reads_tables || unread.is_empty() {
        return;
    }
    // After an amendment, the run's places are not this charter's.
    let unread = if run.charter == hub.charter().digest() {
        unread
    } else {
        hub.charter().everyone().iter().collect()
    };
    let calls = tokio::spawn(timeout(timers::RETIRE_TIMEOUT, call(hub.clone(), unread)));
    if *outcome != Outcome::Cancelled {
        timeout(timers::SIGHTING_AWAITED_FOR, calls).await.ok();
    }
}

async fn call(hub: Arc<Hub>, members: Vec<MemberId>) {
    let Ok(addresses) = hub.directory.addresses(Role::Trainer).await else { return };
    let (summary, mut calls) = (hub.announced().await.summary, Vec::new());
    for member in members {
        let request =
            wire::SightRequest { floor: summary.floor(hub.charter().name(member)).to_bytes().into() };
        for address in &addresses[member.index()] {
            let Ok(mut trainer) = probes::trainer(&hub, member, address) else { continue };
            let request = request.clone();
            calls.push(async move { trainer.sight(request).await });
        }
    }
    join_all(calls).await;
}
