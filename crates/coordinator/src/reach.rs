//! A pause may be the leader's own fault: its disk is full, or its line to a member is cut. So while
//! a run is paused each coordinator measures what it can reach, and a standby that reaches more takes over.

use std::{convert::Infallible, time::Duration};

use bytes::Bytes;
use charter::{MemberId, Role};
use commit::{Chain, Job};
use control::ledger::keys::{self, PULSE, Pulse, Reach};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::{sleep, timeout};

use super::{Hub, trainers};

const MEASURE_EVERY: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_millis(1500);
const PROBE: &str = "probe";
static PROBE_BYTES: [u8; 64 << 10] = [0; _];

/// Keeps `hub.reach` up to date during pauses, and empty otherwise.
pub async fn keep(hub: &Hub) -> Infallible {
    loop {
        let pulse = keys::read::<Pulse>(&hub.ledger, PULSE).await;
        let paused = matches!(pulse, Ok((Some(Pulse { pause: Some(_), .. }), _)));
        hub.reach.send_replace(if paused { measure(hub).await } else { None });
        sleep(MEASURE_EVERY).await;
    }
}

async fn measure(hub: &Hub) -> Option<Reach> {
    let addresses = hub.directory.addresses(Role::Trainer).await.ok()?;
    let answers = async |(member, addresses): (MemberId, Vec<String>)| {
        let clients = addresses.iter().filter_map(|address| trainers::connect(hub, member, address).ok());
        let pings: FuturesUnordered<_> =
            clients.map(|client| trainers::ping(client, Chain::default())).collect();
        timeout(PATIENCE, pings.any(async |answer| answer.is_ok())).await.unwrap_or(false)
    };
    let probe = async {
        hub.store().put(PROBE, Bytes::from_static(&PROBE_BYTES)).await?;
        hub.store().delete(PROBE).await
    };
    let (store, members) =
        tokio::join!(timeout(PATIENCE, probe), join_all((0..).map(MemberId).zip(addresses).map(answers)));
    // A rollback can do without one member, so that member must not be able to unseat its leader.
    let (record, _) = keys::record(&hub.ledger).await.ok()?;
    let is_rollback = record.active_run().is_some_and(|run| matches!(run.job, Job::Rollback { .. }));
    let spared = usize::from(is_rollback && members[hub.charter().bank().index()]);
    let answered = members.iter().filter(|&&answered| answered).count();
    Some(Reach { store: matches!(store, Ok(Ok(()))), members: members.len().min(answered + spared) })
}
