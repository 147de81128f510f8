//! A pause may be the leader's own fault: its disk is full, its table hangs, or its line to a member is cut. So while
//! a run is paused each coordinator measures what it can reach, and a standby that reaches more takes over.

use std::{convert::Infallible, time::Duration};

use bytes::Bytes;
use charter::{MemberId, MemberSet, Role, RunId};
use cluster::{store::StoreError, wire};
use commit::{Chain, Job};
use control::ledger::keys::{self, PULSE, Pulse, Reach};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{Hub, trainers};

const MEASURE_EVERY: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_millis(1500);
const PROBE: &str = "probe";
static PROBE_BYTES: [u8; 64 << 10] = [0; _];
/// After this long, a coordinator whose table has failed counts as fit to try again.
const TABLE_FAILURE_COUNTS: Duration = Duration::from_mins(5);

/// When this coordinator's table last failed to answer, and in which run. No probe could tell, since any part may hang.
#[derive(Default)]
pub struct TableHealth(Mutex<Option<(RunId, Instant)>>);

impl TableHealth {
    pub fn note(&self, run: RunId, has_failed: bool) {
        *self.0.lock() = has_failed.then(|| (run, Instant::now()));
    }

    pub fn is_failing(&self, run: RunId) -> bool {
        self.0.lock().is_some_and(|(failed_in, at)| failed_in == run && at.elapsed() < TABLE_FAILURE_COUNTS)
    }
}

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
    let (store, members) = tokio::join!(timeout(PATIENCE, probe(hub)), answering(hub, addresses));
    // A rollback can do without one member, so that member must not be able to unseat its leader.
    let (record, _) = keys::record(&hub.ledger).await.ok()?;
    let is_rollback = record.active_run().is_some_and(|run| matches!(run.job, Job::Rollback { .. }));
    let spared = usize::from(is_rollback && members.contains(hub.charter().bank()));
    Some(Reach {
        store: matches!(store, Ok(Ok(()))),
        members: hub.charter().members.len().min(members.len() + spared),
        table: !hub.table.is_failing(record.last_run()),
    })
}

/// A small write to the bank's store.
pub async fn probe(hub: &Hub) -> Result<(), StoreError> {
    hub.store().put(PROBE, Bytes::from_static(&PROBE_BYTES)).await?;
    hub.store().delete(PROBE).await
}

/// The members that have a trainer which answers, given each one's addresses.
pub async fn answering(hub: &Hub, addresses: Vec<Vec<String>>) -> MemberSet {
    let answers = async |(member, addresses): (MemberId, Vec<String>)| {
        let clients = addresses.iter().filter_map(|address| trainers::connect(hub, member, address).ok());
        let ping = async |mut client: trainers::Client| {
            let reply = client.ping(wire::PingRequest { chain_json: wire::json(&Chain::default()) }).await;
            reply.map(|reply| hub.hearsay.note_run(member, RunId(reply.get_ref().last_run)))
        };
        let pings: FuturesUnordered<_> = clients.map(ping).collect();
        let answered = timeout(PATIENCE, pings.any(async |answer| answer.is_ok())).await;
        answered.unwrap_or(false).then_some(member)
    };
    join_all((0..).map(MemberId).zip(addresses).map(answers)).await.into_iter().flatten().collect()
}
