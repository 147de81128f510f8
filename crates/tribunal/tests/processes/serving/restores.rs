//! The ledger comes back from a backup, nobody runs `restore-ledger`, and still no version goes backwards.

use std::{fs, process::Output};

use cluster::store::Store;
use control::ledger::{
    keys::{GATEWAYS, gateway_status},
    mirror,
};
use lab::campaign::disk::StoreOutage;
use rustix::process::Signal;
use tokio::task::JoinHandle;

use super::scene::Scene;
use crate::support::{eventually, success};

impl Scene {
    /// As a snapshot of its disk would, which breaks no connection.
    pub(super) fn back_up_ledger(&self) -> Vec<u8> {
        self.signal("ledger", Signal::STOP);
        let backup = fs::read(self.cluster.store("ledger.redb")).unwrap();
        self.signal("ledger", Signal::CONT);
        backup
    }

    pub(super) async fn put_ledger_back(&mut self, backup: Vec<u8>) {
        self.kill("ledger").await;
        fs::write(self.cluster.store("ledger.redb"), backup).unwrap();
        self.start("ledger");
        eventually("the ledger answers", async || self.operator.record().await.is_ok()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lease_that_the_backup_lacks_is_waited_out() {
    let mut scene = Scene::up().await;
    scene.publish(&["refresh"]).await;
    scene.stop("gateway-1").await;
    let backup = scene.back_up_ledger();
    scene.start("gateway-1");
    scene.settle(&[1]).await;
    let forgotten = scene.nodes("gateway-1").remove(0);
    let has_a_lease = async || forgotten.metric("tribunal_lease_remaining_seconds").await > Some(14.0);
    eventually("the gateway has a lease", has_a_lease).await;
    forgotten.signal(Signal::STOP);
    scene.put_ledger_back(backup).await;

    scene.publish(&["rollback"]).await;
    assert_eq!(scene.sample(&[0]).await.versions(), [3]);
    scene.signal("ledger", Signal::STOP);
    forgotten.signal(Signal::CONT);
    assert_eq!(scene.sample(&[1]).await.versions(), [0; 0]);
    scene.signal("ledger", Signal::CONT);
    scene.settle(&[1]).await;
    scene.check().await;
}

/// A switch in which the coordinator has stopped, since it cannot copy the record. Both gateways have yielded.
pub struct StalledSwitch {
    command: JoinHandle<Output>,
    pub copies: StoreOutage,
    /// From when the version was only announced.
    earlier_backup: Vec<u8>,
}

pub async fn stall_a_switch(scene: &Scene, job: &[&str]) -> StalledSwitch {
    let ledger = scene.ledger();
    let store = Store::open(&scene.cluster.operator_config().unwrap().store).unwrap();

    scene.signal("gateway-1", Signal::STOP);
    let command = tokio::spawn(scene.command(job));
    eventually("it is announced", async || mirror::newest(&store).await.unwrap().serving.next.is_some())
        .await;
    let earlier_backup = scene.back_up_ledger();
    let copies = StoreOutage::begin(&scene.cluster.store("bank").join("ledger")).unwrap();
    scene.signal("gateway-1", Signal::CONT);
    eventually("both gateways have yielded", async || {
        let (record, entries) = (scene.operator.record().await, ledger.list(GATEWAYS).await);
        let mut yields = entries.iter().flatten().map(|entry| gateway_status(entry).registration.yielded_at);
        record.is_ok_and(|it| it.is_switching() && yields.all(|at| at == Some(it.sequence)))
    })
    .await;
    StalledSwitch { command, copies, earlier_backup }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_roll_out_goes_on_after_a_restore_takes_back_a_switch_that_only_the_gateways_had_seen() {
    let mut scene = Scene::up().await;
    // A rollback has no deadline, so nothing else would write the record again.
    let StalledSwitch { copies, earlier_backup, .. } =
        stall_a_switch(&scene, &["rollback", "--to", "1"]).await;
    scene.kill("coordinator").await;
    copies.end().unwrap();
    scene.put_ledger_back(earlier_backup).await;
    scene.start("coordinator");
    scene.settle(&[0, 1]).await;
    let has_ended = async || scene.operator.record().await.is_ok_and(|it| it.active_run().is_none());
    eventually("the roll-out ends", has_ended).await;
    assert_eq!(scene.sample(&[0, 1]).await.versions(), [2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_slept_since_a_switch_does_not_believe_a_backup_of_that_switch() {
    for are_the_votes_forgotten in [true, false] {
        sleep_through_a_switch_and_its_restore(are_the_votes_forgotten).await;
    }
}

async fn sleep_through_a_switch_and_its_restore(are_the_votes_forgotten: bool) {
    let mut scene = Scene::up().await;
    let StalledSwitch { command: refresh, copies, .. } = stall_a_switch(&scene, &["refresh"]).await;
    let backup = scene.back_up_ledger();
    scene.signal("gateway-1", Signal::STOP);
    copies.end().unwrap();
    success(refresh.await.unwrap());
    assert_eq!(scene.sample(&[0]).await.versions(), [2]);

    scene.kill("coordinator").await;
    scene.put_ledger_back(backup).await;
    if are_the_votes_forgotten {
        scene.kill("bank-embedder").await;
        scene.start("bank-embedder");
        scene.ready("bank-embedder").await;
    }
    scene.signal("gateway-1", Signal::CONT);
    if !are_the_votes_forgotten {
        // The mirrors may tell it of the new version before it has read the ledger.
        eventually("it refuses", async || {
            let versions = scene.sample(&[1]).await.versions();
            assert!(!versions.contains(&1), "{versions:?}");
            versions.is_empty()
        })
        .await;
    }
    assert_eq!(scene.sample(&[1]).await.versions(), [0; 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deposed_leader_does_no_work_when_a_backup_gives_it_its_seat_back() {
    let mut scene = Scene::up().await;
    let mut coordinators = scene.nodes("coordinator");
    if coordinators[0].metric("tribunal_coordinator_leading").await != Some(1.0) {
        coordinators.reverse();
    }
    let (deposed, successor) = (&coordinators[0], &coordinators[1]);
    deposed.signal(Signal::STOP);
    let backup = scene.back_up_ledger();
    scene.publish(&["refresh"]).await;
    scene.kill(&successor.name).await;
    scene.put_ledger_back(backup).await;

    // No command would order a run now, but the schedule might.
    let ledger = scene.ledger();
    let order = commit::Order::new(charter::RunId(2), commit::Job::Refresh);
    ledger.put(control::ledger::keys::ORDER, cluster::wire::json(&order), &[]).await.unwrap();
    let earlier = deposed.log().len();
    deposed.signal(Signal::CONT);
    eventually("it refuses the ledger", async || {
        let said = &deposed.log()[earlier..];
        assert!(!said.contains("beginning a term"), "it works from the old ledger");
        said.contains("restore-ledger")
    })
    .await;
}
