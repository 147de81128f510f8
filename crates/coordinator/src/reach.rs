//! A pause may be the leader's own fault: its disk is full, its table hangs, or its line to a member is cut. So while
//! a run is paused, or the leader cannot collect the updates, each coordinator measures what it can reach, and a standby
//! that reaches more takes over.

use std::{convert::Infallible, fs::File, pin::pin, sync::atomic::Ordering::Relaxed, time::Duration};

use charter::{MemberSet, Role};
use cluster::{
    delays::{Cause, Timer},
    store::StoreError,
};
use commit::{Job, Record};
use control::ledger::keys::{self, PULSE, Pulse, Reach, WritePace};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    hub::{Hub, probes},
    timers,
};

/// A write to the bank's store that may outlast several measurements, so that a slow one is told from one that fails.
#[derive(Default)]
struct WriteProbe {
    /// It gives the time that the write took, if it succeeded.
    under_way: Option<AbortOnDropHandle<Option<Duration>>>,
    has_succeeded: Option<bool>,
}

impl WriteProbe {
    /// Gives [`Reach::store`] and [`Reach::writes`]. It begins a write unless one is under way.
    async fn outcome<F>(&mut self, write: impl FnOnce() -> F) -> (bool, WritePace)
    where
        F: Future<Output = Result<(), StoreError>> + Send + 'static,
    {
        let under_way = self.under_way.get_or_insert_with(|| {
            let (began, write) = (Instant::now(), timeout(timers::STORE_HUNG_AFTER, write()));
            let timed = async move { matches!(write.await, Ok(Ok(()))).then(|| began.elapsed()) };
            AbortOnDropHandle::new(tokio::spawn(timed))
        });
        let pace = match timeout(timers::PROBE_TIMEOUT, under_way).await {
            Ok(ended) => {
                let took = ended.ok().flatten();
                *self = Self { under_way: None, has_succeeded: Some(took.is_some()) };
                took.is_some_and(|it| it <= timers::QUICK_WRITE).then_some(WritePace::Quick)
            }
            Err(_) => (self.has_succeeded != Some(false)).then_some(WritePace::Overdue),
        };
        (self.has_succeeded == Some(true), pace.unwrap_or_default())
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
    let is_unsure = |leaders: Reach| !leaders.store || leaders.writes == WritePace::Overdue;
    let is_in_doubt = pulse.pause.is_some() || hub.overlay.is_stalled() || pulse.reach.is_some_and(is_unsure);
    let record = hub.record.borrow().clone()?;
    let (lacks_served, (store, pace), trainers, embedders) = tokio::join!(
        async { lacks_served(hub, &record, &mut None).await },
        async { if is_in_doubt { writes.outcome(write).await } else { (true, WritePace::default()) } },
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
    let mut reach = Reach { served, store, disk, members, table, embedders, writes: pace };
    if !is_in_doubt && pulse.reach.is_none_or(|leaders| reach.exceeds(leaders)) {
        (reach.store, reach.writes) = writes.outcome(write).await;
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
    use super::*;

    const ALL: Reach = Reach {
        store: true,
        disk: true,
        served: true,
        members: 5,
        table: true,
        embedders: 5,
        writes: WritePace::Unremarkable,
    };
    const FAILS: u64 = 0;
    const HANGS: u64 = 3_600_000;

    /// What a coordinator reports in each of the first 300 tenths of a second, if its writes take these milliseconds by
    /// turns.
    async fn reports(rest: Reach, takes: &[u64]) -> Vec<Option<Reach>> {
        let (mut probe, mut takes) = (WriteProbe::default(), takes.iter().copied().cycle());
        let (began, mut reports, mut latest) = (Instant::now(), Vec::new(), None);
        while reports.len() < 300 {
            let write = || {
                let (takes, error) = (takes.next().unwrap(), StoreError::Name(String::new()));
                async move {
                    sleep(Duration::from_millis(takes)).await;
                    if takes == FAILS { Err(error) } else { Ok(()) }
                }
            };
            let (store, writes) = probe.outcome(write).await;
            reports.resize(began.elapsed().as_millis() as usize / 100, latest);
            latest = Some(Reach { store, writes, ..rest });
            sleep(timers::MEASURE_REACH_EVERY).await;
        }
        reports
    }

    /// The second in which the standby has reached more for long enough to take over, if it does in half a minute.
    async fn takeover(leader: Reach, leaders_writes: &[u64], standbys_writes: &[u64]) -> Option<usize> {
        let (its, own) = tokio::join!(reports(leader, leaders_writes), reports(ALL, standbys_writes));
        let exceeds =
            |(own, its): (&Option<Reach>, _)| own.zip(its).is_some_and(|(own, its)| own.exceeds(its));
        let (exceeds, wait) =
            (Vec::from_iter(own.iter().zip(its).map(exceeds)), timers::TAKE_OVER_AFTER.as_secs());
        let from = exceeds.windows(10 * wait as usize).position(|it| !it.contains(&false))?;
        Some(from / 10 + wait as usize)
    }

    #[tokio::test(start_paused = true)]
    async fn a_leader_keeps_the_lead_while_the_store_is_slow_or_hung_for_both() {
        assert_eq!(takeover(ALL, &[2000, 3500, 700], &[1200, 600]).await, None);
        assert_eq!(takeover(ALL, &[9000], &[1000]).await, None);
        assert_eq!(takeover(ALL, &[3000], &[10]).await, None);
        assert_eq!(takeover(ALL, &[HANGS], &[HANGS]).await, None);
        assert_eq!(takeover(ALL, &[FAILS], &[HANGS]).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_leader_that_alone_has_lost_the_store_gives_way_and_does_so_soon_unless_the_store_is_busy() {
        assert_eq!(takeover(ALL, &[FAILS], &[10]).await, Some(3));
        assert_eq!(takeover(ALL, &[HANGS], &[10]).await, Some(4));
        assert_eq!(takeover(ALL, &[10, HANGS], &[10]).await, Some(5));
        assert_eq!(takeover(ALL, &[FAILS], &[4000]).await, Some(7));
        assert_eq!(takeover(ALL, &[HANGS], &[4000]).await, Some(13));
    }

    #[tokio::test(start_paused = true)]
    async fn a_leader_that_has_lost_a_member_gives_way_as_soon_while_the_store_is_slow_or_hung_for_both() {
        let cut_off = Reach { members: 4, ..ALL };
        assert_eq!(takeover(cut_off, &[8000], &[8000]).await, Some(4));
        assert_eq!(takeover(cut_off, &[HANGS], &[HANGS]).await, Some(4));
        assert_eq!(takeover(cut_off, &[10], &[10, HANGS]).await, None, "this standby has lost the store");
    }

    #[test]
    fn a_store_that_lacks_the_served_version_is_better_than_one_that_does_not_answer() {
        let reach = |store, served| Reach { store, served, ..ALL };
        assert!(reach(false, true) < reach(true, false) && reach(true, false) < reach(true, true));
    }

    #[test]
    fn between_runs_a_member_cannot_hand_the_lead_to_a_standby_by_refusing_the_leaders_calls_to_its_trainers()
    {
        let reach = |trainers, embedders, needs_trainers| {
            let members = trainers_that_count(trainers, 5, needs_trainers);
            Reach { members, embedders, ..ALL }
        };
        assert_eq!(reach(4, 4, false), reach(5, 4, false));
        assert!(reach(5, 4, false) < reach(4, 5, false));
        assert!(reach(4, 5, true) < reach(5, 4, true));
    }
}
