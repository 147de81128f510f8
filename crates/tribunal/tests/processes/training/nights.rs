//! The schedule fires once a night, whatever happens to the coordinators, the ledger or the date.

use std::time::{Duration, SystemTime};

use charter::{RunId, Version};
use commit::{Job, Outcome, Record};
use control::operator::Operator;
use data::synth;
use local::Records;
use rustix::process::Signal;
use tokio::time::sleep;

use super::damage::empty;
use crate::support::*;

/// Longer than the scheduler takes to start a run that is due.
const REST: Duration = Duration::from_millis(1500);

struct Calendar {
    consortium: Consortium,
    operator: Operator,
}

impl Calendar {
    /// The real time of day is far from the schedule's, so only [`Consortium::go_to_day`] begins a night.
    async fn up(towers_every_nights: u32) -> Self {
        let hour = (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() / 3600 + 12) % 24;
        let world = synth::Settings { customers: 1000, features: 6, members: 3, ..Default::default() };
        let schedule = format!(
            "schedule = {{ at_utc = \"{hour:02}:00\", towers_every_nights = {towers_every_nights} }}"
        );
        let mut consortium = Consortium::up_with(world, |settings| settings.amendments.push(schedule)).await;

        consortium.restart_with_a_movable_clock("coordinator").await;
        Self { operator: consortium.operator(), consortium }
    }

    /// Lets the first nights pass, which follow the run `last`.
    async fn jobs_of_nights(&self, nights: u64, last: RunId) -> Vec<Job> {
        let mut jobs = Vec::new();
        for day in 1..=nights {
            self.consortium.go_to_day(day as i64);
            let ended =
                |record: &Record| record.last_run().0 == last.0 + day && record.active_run().is_none();
            jobs.push(self.until("the night ends", ended).await.runs.pop().unwrap().job);
        }
        jobs
    }

    async fn until(&self, what: &str, holds: impl Fn(&Record) -> bool) -> Record {
        eventually(what, async || self.operator.record().await.is_ok_and(|record| holds(&record))).await;
        self.operator.record().await.unwrap()
    }

    /// Waits for this run to end, and checks that it trained and was the last.
    async fn has_trained(&self, run: u64) {
        let ended = |record: &Record| record.last_run() >= RunId(run) && record.active_run().is_none();
        let last = self.until(&format!("run {run} ends"), ended).await.runs.pop().unwrap();
        assert_eq!(
            (last.id.0, last.job, last.outcome),
            (run, Job::Train { epochs: None }, Some(Outcome::Served))
        );
    }
}

#[tokio::test]
async fn each_night_has_one_run_through_failovers_outages_and_jumps_of_the_clock() {
    let mut calendar = Calendar::up(1).await;
    let noted = calendar.until("the schedule begins", |record| !record.nights.done().is_empty()).await;
    assert_eq!(noted.last_run(), RunId(0));

    // The leader dies, with its disk, just after it has begun the night's run.
    calendar.consortium.signal("bank-trainer", Signal::STOP);
    calendar.consortium.go_to_day(1);
    calendar.until("the first night's run begins", |record| record.last_run() == RunId(1)).await;
    let leader = calendar.consortium.leader().await;
    calendar.consortium.kill(&leader.name).await;
    empty(&leader.data_dir);
    calendar.consortium.start(&leader.name);
    calendar.consortium.signal("bank-trainer", Signal::CONT);
    calendar.has_trained(1).await;
    sleep(REST).await;

    // A night begins during a refresh.
    calendar.consortium.signal("bank-trainer", Signal::STOP);
    let refresh = tokio::spawn(calendar.consortium.command(&["refresh"]));
    calendar.until("the refresh begins", |record| record.active_run().is_some()).await;
    calendar.consortium.go_to_day(2);
    sleep(REST).await;
    calendar.consortium.signal("bank-trainer", Signal::CONT);
    success(refresh.await.unwrap());
    calendar.has_trained(3).await;

    // The ledger is down for one night, and into a later one.
    calendar.consortium.kill("ledger").await;
    calendar.consortium.go_to_day(3);
    sleep(REST).await;
    calendar.consortium.go_to_day(5);
    calendar.consortium.start("ledger");
    calendar.has_trained(4).await;

    // The clock leaps ahead, and comes back to a night that is done.
    calendar.consortium.go_to_day(300);
    calendar.has_trained(5).await;
    calendar.consortium.go_to_day(5);
    sleep(REST).await;

    // The leader freezes as a night begins, and wakes to find it still due in its own memory.
    let leader = calendar.consortium.leader().await;
    leader.signal(Signal::STOP);
    calendar.consortium.go_to_day(6);
    calendar.has_trained(6).await;
    leader.signal(Signal::CONT);
    sleep(REST).await;

    let record = calendar.operator.record().await.unwrap();
    let days = record.nights.done().iter().map(|night| (night.0 - noted.nights.done()[0].0) / 86_400);
    assert_eq!(days.collect::<Vec<_>>(), [0, 1, 2, 5, 300, 6]);
    for failure in ["in the store", "on this node's disk"] {
        assert!(calendar.consortium.nodes("").iter().all(|node| !node.log().contains(failure)), "{failure}");
    }
    assert_eq!((record.last_run(), record.serving.version()), (RunId(6), Some(Version(6))));
}

#[tokio::test]
async fn towers_are_trained_every_third_night_and_the_heads_follow_the_labels_in_between() {
    let calendar = Calendar::up(3).await;
    calendar.until("the schedule begins", |record| !record.nights.done().is_empty()).await;
    let night = async |day: u64| {
        calendar.consortium.go_to_day(day as i64);
        let served = |record: &Record| record.serving.version() == Some(Version(day));
        let mut record = calendar.until("the night's version is served", served).await;
        (record.runs.pop().unwrap(), record.serving.active.unwrap().candidate(), record.draw)
    };
    let ((first, trained, draw), (second, unchanged, _)) = (night(1).await, night(2).await);
    assert_eq!((first.job, second.job), (Job::Train { epochs: None }, Job::Refit));
    assert_eq!(unchanged.model_digest(), trained.model_digest());

    let bank = calendar.consortium.file("bank");
    // So few labels change that the draw does not go stale, which would keep the towers for good.
    let world = &calendar.consortium.world;
    let label = |index| (world.customer(index), world.defaults(index) ^ (index < 20));
    let labels: std::collections::HashMap<_, _> = (0..world.settings().customers).map(label).collect();
    let relabelled = Records::read(&bank).unwrap().with_labels(|customer| labels.get(&customer).copied());
    relabelled.unwrap().write(&bank).unwrap();
    let (third, refitted, same_draw) = night(3).await;
    assert_eq!((third.job, third.committed_step().0, same_draw), (Job::Refit, 0, draw));
    assert_eq!(refitted.manifest.contents.towers, trained.manifest.contents.towers);
    assert_ne!(refitted.heads.digest, trained.heads.digest);

    assert_eq!([night(4).await.0.job, night(5).await.0.job], [Job::Train { epochs: None }, Job::Refit]);
}

#[tokio::test]
async fn after_a_night_whose_towers_fail_the_next_ones_refit_until_towers_are_due_again() {
    let calendar = Calendar::up(3).await;
    calendar.until("the schedule begins", |record| !record.nights.done().is_empty()).await;
    let mut nights = Vec::new();
    for day in 1..=7 {
        let (table, away) =
            (calendar.consortium.file("telecom"), calendar.consortium.cluster.dir.join("away"));
        if day == 4 {
            std::fs::rename(&table, &away).unwrap();
        }
        calendar.consortium.go_to_day(day as i64);
        let ended = |record: &Record| record.last_run() == RunId(day) && record.active_run().is_none();
        let run = calendar.until("the night ends", ended).await.runs.pop().unwrap();
        nights.push((run.job != Job::Refit, run.outcome == Some(Outcome::Served)));
        if day == 4 {
            std::fs::rename(away, table).unwrap();
        }
    }
    let [trains, refits, fails] = [(true, true), (false, true), (true, false)];
    assert_eq!(nights, [trains, refits, refits, fails, refits, refits, trains]);
}

#[tokio::test]
async fn an_amendment_whose_towers_are_rejected_does_not_make_the_later_nights_train() {
    let mut calendar = Calendar::up(30).await;
    calendar.until("the schedule begins", |record| !record.nights.done().is_empty()).await;
    calendar.consortium.train().await;
    let terms = ["top_layer = 'anchored'", "gates.min_auc = 0.999"].map(String::from).into();
    let change = local::Change { terms, ..Default::default() };
    calendar.consortium.cluster.amend(&change, local::Lifetime::Tethered).await.unwrap();
    let jobs = calendar.jobs_of_nights(3, RunId(1)).await;
    assert_eq!(jobs, [Job::Train { epochs: None }, Job::Refit, Job::Refit]);
}

#[tokio::test]
async fn a_refresh_after_an_amendment_leaves_the_next_night_to_train() {
    let mut calendar = Calendar::up(30).await;
    calendar.until("the schedule begins", |record| !record.nights.done().is_empty()).await;
    calendar.consortium.train().await;
    let change = local::Change { terms: vec!["cutoff = 0.2".into()], ..Default::default() };
    calendar.consortium.cluster.amend(&change, local::Lifetime::Tethered).await.unwrap();
    success(calendar.consortium.command(&["refresh"]).await);
    assert_eq!(calendar.jobs_of_nights(2, RunId(2)).await, [Job::Train { epochs: None }, Job::Refit]);
}
