//! A pause may be the leader's own fault: its disk is full, its table hangs, or its line to a member is cut. So while
//! a run is paused, or the leader cannot collect the updates, each coordinator measures what it can reach, and a standby
//! that reaches more takes over.

use std::{convert::Infallible, fs::File, pin::pin, sync::atomic::Ordering::Relaxed};

use charter::{MemberSet, Role};
use cluster::{
    delays::{Cause, Timer},
    store::StoreError,
};
use commit::{Job, Record};
use control::ledger::keys::{self, PULSE, Pulse, Reach};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    hub::{Hub, probes},
    timers,
};

/// A write to the bank's store that may outlast several measurements.
///
/// A busy store is slow for every coordinator, by turns. So only a write that fails or hangs counts against one, or
/// the lead would go to whichever was lucky, and a new leader takes a minute to load a large version.
#[derive(Default)]
struct WriteProbe {
    under_way: Option<AbortOnDropHandle<bool>>,
    has_succeeded: Option<bool>,
}

impl WriteProbe {
    /// Whether the latest write to end has succeeded, or `None` until one has ended.
    async fn outcome<F>(&mut self, write: impl FnOnce() -> F) -> Option<bool>
    where
        F: Future<Output = Result<(), StoreError>> + Send + 'static,
    {
        let under_way = self.under_way.get_or_insert_with(|| {
            let write = timeout(timers::STORE_HUNG_AFTER, write());
            AbortOnDropHandle::new(tokio::spawn(async { matches!(write.await, Ok(Ok(()))) }))
        });
        if let Ok(ended) = timeout(timers::PROBE_TIMEOUT, under_way).await {
            *self = Self { under_way: None, has_succeeded: Some(ended.unwrap_or(false)) };
        }
        self.has_succeeded
    }
}

/// Keeps `hub.reach` up to date while the leader is held up, and empty otherwise.
pub async fn keep(hub: &Hub) -> Infallible {
    let mut writes = WriteProbe::default();
    loop {
        let pulse = keys::read::<Pulse>(&hub.ledger, PULSE).await.ok().and_then(|(pulse, _)| pulse);
        let is_held_up = |it: &Pulse| it.pause.is_some() || it.is_cut_off;
        hub.reach.send_replace(match pulse.filter(is_held_up) {
            Some(pulse) => measure(hub, &pulse, &mut writes).await,
            None => {
                writes = WriteProbe::default();
                None
            }
        });
        sleep(timers::MEASURE_REACH_EVERY).await;
    }
}

/// A folder that is not mounted takes every write, so nothing else would hold such a leader up.
pub async fn watch_store(hub: &Hub) -> Infallible {
    let mut found = None;
    loop {
        let record = hub.record.borrow().clone();
        if let Some(record) = record {
            hub.lacks_served.store(lacks_served(hub, &record, &mut found).await, Relaxed);
        }
        sleep(timers::LOOK_AT_STORE_EVERY).await;
    }
}

/// A disk that fails costs a leader only its copies, but one that hangs would hold up its work.
pub async fn watch_disk(hub: &Hub) -> Infallible {
    loop {
        let path = hub.node.data_dir.join("probe");
        let mut probe = pin!(cluster::blocking(move || {
            let _timer = Timer::start(Cause::Disk);
            File::create(path)?.sync_all()
        }));
        let is_hung = timeout(timers::DISK_HUNG_AFTER, &mut probe).await.is_err();
        hub.is_disk_hung.store(is_hung, Relaxed);
        if is_hung {
            tracing::warn!("this node's disk has not answered for {:?}", timers::DISK_HUNG_AFTER);
            probe.await.ok();
        }
        sleep(timers::LOOK_AT_DISK_EVERY).await;
    }
}

/// Whether the store lacks the served version. One that does not answer gets the benefit of the doubt, since a real
/// loss is alike for all coordinators. While an object that was `found` before is still there, it needs no listing.
async fn lacks_served(hub: &Hub, record: &Record, found: &mut Option<String>) -> bool {
    let Some(active) = &record.serving.active else { return false };
    let folder = bundle::folder(active.manifest.contents.run);
    let look = async {
        if let Some(name) = found.as_ref().filter(|it| it.starts_with(&folder))
            && hub.store().get_part(name, 0..1).await?.is_some()
        {
            return Ok(false);
        }
        *found = hub.store().list(&folder).await?.pop();
        Ok::<_, StoreError>(found.is_none())
    };
    matches!(timeout(timers::PROBE_TIMEOUT, look).await, Ok(Ok(true)))
}

async fn measure(hub: &Hub, pulse: &Pulse, writes: &mut WriteProbe) -> Option<Reach> {
    let addresses = |role| hub.directory.addresses(role);
    let (trainers, embedders) = tokio::try_join!(addresses(Role::Trainer), addresses(Role::Embedder)).ok()?;
    let write = || probes::store_and_entries(hub);
    // A member may be down for days, so between pauses the store is written to only if that may decide who leads.
    let is_in_doubt =
        pulse.pause.is_some() || hub.overlay.is_stalled() || pulse.reach.is_some_and(|it| !it.store);
    let record = hub.record.borrow().clone()?;
    let (lacks_served, store, trainers, embedders) = tokio::join!(
        async { lacks_served(hub, &record, &mut None).await },
        async { if is_in_doubt { writes.outcome(write).await } else { Some(true) } },
        probes::trainers_answering(hub, trainers),
        probes::embedders_answering(hub, embedders)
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
    let (served, embedders) = (!lacks_served, count(embedders));
    let mut reach = Reach { served, store: store?, disk, members, table, embedders };
    if !is_in_doubt && pulse.reach.is_none_or(|leaders| leaders < reach) {
        reach.store = writes.outcome(write).await?;
    } else if !is_in_doubt {
        *writes = WriteProbe::default();
    }
    Some(reach)
}

/// Between runs every trainer can be done without, so that the embedders alone decide who leads.
fn trainers_that_count(answering: usize, members: usize, needs_trainers: bool) -> usize {
    if needs_trainers { answering } else { members }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// What the measurements say over half a minute in which each write takes this long, without repeats.
    async fn outcomes(probe: &mut WriteProbe, write_takes: Duration) -> Vec<Option<bool>> {
        let (mut outcomes, began) = (Vec::new(), tokio::time::Instant::now());
        while began.elapsed() < Duration::from_secs(30) {
            outcomes.push(probe.outcome(|| futures::FutureExt::map(sleep(write_takes), Ok)).await);
            sleep(timers::MEASURE_REACH_EVERY).await;
        }
        outcomes.dedup();
        outcomes
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_slow_still_takes_writes_and_one_that_hangs_does_not() {
        let mut probe = WriteProbe::default();
        assert_eq!(outcomes(&mut probe, Duration::from_secs(4)).await, [None, Some(true)]);
        assert_eq!(outcomes(&mut probe, Duration::from_hours(1)).await, [Some(true), Some(false)]);
        assert_eq!(outcomes(&mut probe, Duration::ZERO).await.last(), Some(&Some(true)));
    }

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
