//! A pause may be the leader's own fault: its disk is full, its table hangs, or its line to a member is cut. So while
//! a run is paused, or the leader cannot collect the updates, each coordinator measures what it can reach, and a standby
//! that reaches more takes over.

use std::{convert::Infallible, fs::File, pin::pin, sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::Bytes;
use charter::{MemberId, MemberSet, Role, RunId};
use cluster::{
    delays::{Cause, Timer},
    store::StoreError,
    wire,
};
use commit::{Chain, Job, Record};
use control::ledger::keys::{self, PULSE, Pulse, Reach};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{Hub, overlay, trainers};

const MEASURE_EVERY: Duration = Duration::from_millis(500);
const LOOK_AT_STORE_EVERY: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_millis(1500);
const LOOK_AT_DISK_EVERY: Duration = Duration::from_secs(1);
const DISK_HUNG_AFTER: Duration = Duration::from_secs(3);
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

/// Keeps `hub.reach` up to date while the leader is held up, and empty otherwise.
pub async fn keep(hub: &Hub) -> Infallible {
    loop {
        let pulse = keys::read::<Pulse>(&hub.ledger, PULSE).await.ok().and_then(|(pulse, _)| pulse);
        let is_held_up = |it: &Pulse| it.pause.is_some() || it.is_cut_off;
        hub.reach.send_replace(match pulse.filter(is_held_up) {
            Some(pulse) => measure(hub, &pulse).await,
            None => None,
        });
        sleep(MEASURE_EVERY).await;
    }
}

/// A folder that is not mounted takes every write, so nothing else would hold such a leader up.
pub async fn watch_store(hub: &Hub) -> Infallible {
    loop {
        let record = hub.record.borrow().clone();
        if let Some(record) = record {
            hub.lacks_served.store(lacks_served(hub, &record).await, Relaxed);
        }
        sleep(LOOK_AT_STORE_EVERY).await;
    }
}

/// A disk that fails costs a leader only its copies, but one that hangs would hold up its work.
pub async fn watch_disk(hub: &Hub) -> Infallible {
    loop {
        let path = hub.node.data_dir.join(PROBE);
        let mut probe = pin!(cluster::blocking(move || {
            let _timer = Timer::start(Cause::Disk);
            File::create(path)?.sync_all()
        }));
        let is_hung = timeout(DISK_HUNG_AFTER, &mut probe).await.is_err();
        hub.is_disk_hung.store(is_hung, Relaxed);
        if is_hung {
            tracing::warn!("this node's disk has not answered for {DISK_HUNG_AFTER:?}");
            probe.await.ok();
        }
        sleep(LOOK_AT_DISK_EVERY).await;
    }
}

/// A store that does not answer is given the benefit of the doubt. One that is really lost is alike for all coordinators.
async fn lacks_served(hub: &Hub, record: &Record) -> bool {
    let Some(active) = &record.serving.active else { return false };
    let folder = bundle::folder(active.manifest.contents.run);
    matches!(timeout(PATIENCE, hub.store().list(&folder)).await, Ok(Ok(names)) if names.is_empty())
}

async fn measure(hub: &Hub, pulse: &Pulse) -> Option<Reach> {
    let addresses = |role| hub.directory.addresses(role);
    let (trainers, embedders) = tokio::try_join!(addresses(Role::Trainer), addresses(Role::Embedder)).ok()?;
    let takes_writes = async || matches!(timeout(PATIENCE, probe(hub)).await, Ok(Ok(())));
    // A member may be down for days, so between pauses the store is written to only if that may decide who leads.
    let is_in_doubt =
        pulse.pause.is_some() || hub.overlay.is_stalled() || pulse.reach.is_some_and(|it| !it.store);
    let record = hub.record.borrow().clone()?;
    let (lacks_served, store, trainers, embedders) = tokio::join!(
        lacks_served(hub, &record),
        async { !is_in_doubt || takes_writes().await },
        answering(hub, trainers),
        embedders_answering(hub, embedders)
    );
    // A rollback can do without one member, so that member must not be able to unseat its leader.
    let is_rollback = record.active_run().is_some_and(|run| matches!(run.job, Job::Rollback { .. }));
    let count = |members: MemberSet| {
        let spared = usize::from(is_rollback && members.contains(hub.charter().bank()));
        hub.charter().members.len().min(members.len() + spared)
    };
    let table = record.active_run().is_none() || !hub.table.is_failing(record.last_run());
    let needs_trainers = record.active_run().is_some() || pulse.pause.is_some();
    let members = trainers_that_count(count(trainers), hub.charter().members.len(), needs_trainers);
    let disk = !hub.is_disk_hung.load(Relaxed);
    let mut reach = Reach { served: !lacks_served, store, disk, members, table, embedders: count(embedders) };
    if !is_in_doubt && pulse.reach.is_none_or(|leaders| leaders < reach) {
        reach.store = takes_writes().await;
    }
    Some(reach)
}

/// Between runs every trainer can be done without, so that the embedders alone decide who leads.
fn trainers_that_count(answering: usize, members: usize, needs_trainers: bool) -> usize {
    if needs_trainers { answering } else { members }
}

/// The members that have an embedder which answers, given each one's addresses.
async fn embedders_answering(hub: &Hub, addresses: Vec<Vec<String>>) -> MemberSet {
    let answers = async |(member, addresses): (MemberId, Vec<String>)| {
        let calls =
            FuturesUnordered::from_iter(addresses.iter().map(|it| overlay::recall::ask(hub, member, it)));
        let answered = timeout(PATIENCE, calls.any(async |floor| floor.is_some())).await;
        answered.unwrap_or(false).then_some(member)
    };
    join_all((0..).map(MemberId).zip(addresses).map(answers)).await.into_iter().flatten().collect()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_that_lacks_the_served_version_is_better_than_one_that_does_not_answer() {
        let reach =
            |store, served| Reach { store, disk: true, served, members: 5, table: true, embedders: 5 };
        assert!(reach(false, true) < reach(true, false) && reach(true, false) < reach(true, true));
    }

    #[test]
    fn between_runs_a_member_cannot_hand_the_lead_to_a_standby_by_refusing_the_leaders_calls_to_its_trainers()
    {
        let reach = |trainers, embedders, needs_trainers| {
            let members = trainers_that_count(trainers, 5, needs_trainers);
            Reach { served: true, store: true, disk: true, members, table: true, embedders }
        };
        assert_eq!(reach(4, 4, false), reach(5, 4, false));
        assert!(reach(5, 4, false) < reach(4, 5, false));
        assert!(reach(4, 5, true) < reach(5, 4, true));
    }
}
