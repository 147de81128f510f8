//! Stores that are put back, or lose objects, while their nodes stay up.

use charter::{RunId, Version};
use cluster::{
    ledger::{Records, etcd},
    wire,
};
use commit::Record;
use control::{ledger::keys::RECORD, operator::Published};
use lab::campaign::disk::StoreOutage;

use super::{damage::*, trial::*};
use crate::support::*;

#[tokio::test]
async fn what_a_store_loses_in_mid_run_is_stored_again_before_the_version_is_published() {
    let mut trial = Trial::up().await;
    let train = trial.order_until(50).await;
    let losses =
        [("bank", "listing"), ("insurer", "table"), ("payroll", "preprocessing"), ("retailer", "roster")];
    let folders = losses.map(|(member, kind)| trial.store(member).join("sealed/1").join(kind));
    folders.iter().for_each(|folder| empty(folder));
    trial.finish(train).await;
    for folder in folders {
        assert!(folder.exists() && !files(&folder).is_empty(), "{} is lost", folder.display());
    }
}

#[tokio::test]
async fn so_is_a_shard_that_the_store_has_damaged() {
    let mut trial = Trial::up().await;
    let train = trial.order_until(50).await;
    let shard = files(&trial.store("insurer").join("sealed/1/table")).remove(0);
    let intact = std::fs::read(&shard).unwrap();
    std::fs::write(&shard, "rot").unwrap();
    trial.finish(train).await;
    assert!(std::fs::read(&shard).unwrap() == intact, "the version's table is damaged");
}

#[tokio::test]
async fn so_is_a_roster_that_is_damaged_after_the_seal() {
    let mut trial = Trial::up().await;
    trial.set(super::trap::Trap::Call(lab::proxy::Call::ReadBack));
    let train = trial.order();
    let member = trial.sprung().await.member;
    let roster = files(&trial.store(&member).join("sealed/1/roster"));
    let intact = Vec::from_iter(roster.iter().map(|it| std::fs::read(it).unwrap()));
    roster.iter().for_each(|it| std::fs::write(it, "rot").unwrap());
    trial.finish(train).await;
    assert!(roster.iter().map(|it| std::fs::read(it).unwrap()).eq(intact), "the version's roster is damaged");
}

#[tokio::test]
async fn a_runs_number_is_not_given_out_again_while_either_coordinators_or_trainers_remember_it() {
    let mut consortium = Consortium::without_standbys().await;
    consortium.train().await;
    consortium.kill("").await;
    let ledger = consortium.cluster.store("ledger.redb");
    let old = std::fs::read(&ledger).unwrap();
    let stores = MEMBERS.map(|member| Backup::of(&consortium.cluster.store(member)));
    consortium.start("");
    consortium.train().await;

    let mut spent = RunId(2);
    for forgetful in ["trainer", "coordinator"] {
        consortium.kill("").await;
        std::fs::write(&ledger, &old).unwrap();
        stores.iter().for_each(Backup::restore);
        consortium.nodes(forgetful).iter().for_each(|node| empty(&node.data_dir));
        ["ledger", "trainer", "embedder", "gateway"].iter().for_each(|part| consortium.start(part));
        consortium.ready("ledger").await;

        let train = tokio::spawn(consortium.train());
        let is_ordered = async || consortium.status().await.training.stage.is_some();
        eventually("the order waits for a coordinator", is_ordered).await;
        assert_eq!(consortium.status().await.training.run, Some(RunId(1)));
        // The order is held back until the coordinator has heard from every trainer, however slow the machine is.
        let outage = StoreOutage::begin(&consortium.cluster.store("bank").join("ledger")).unwrap();
        consortium.start("coordinator");
        consortium.ready("trainer").await;
        outage.end().unwrap();
        train.await.unwrap();
        let run = consortium.status().await.training.run.unwrap();
        assert!(run.0 > spent.0 + 1000, "run {run} has not leapt past {spent}");
        spent = run;
    }
}

#[tokio::test]
async fn a_run_gets_no_number_until_the_members_that_it_needs_have_said_which_are_spent() {
    let mut consortium = Consortium::without_standbys().await;
    consortium.train().await;
    consortium.kill("").await;
    let ledger = consortium.cluster.store("ledger.redb");
    let old = std::fs::read(&ledger).unwrap();
    let stores = MEMBERS.map(|member| Backup::of(&consortium.cluster.store(member)));
    consortium.start("");
    consortium.train().await;

    // Only the telecom's trainer remembers the second run, and no trainer is up.
    consortium.kill("").await;
    std::fs::write(&ledger, &old).unwrap();
    stores.iter().for_each(Backup::restore);
    let nodes = [consortium.nodes("coordinator"), consortium.nodes("trainer")].concat();
    nodes.iter().filter(|node| node.member != "telecom").for_each(|node| empty(&node.data_dir));
    ["ledger", "coordinator", "embedder", "gateway"].iter().for_each(|part| consortium.start(part));
    consortium.ready("coordinator").await;
    let train = tokio::spawn(consortium.train());
    let waits_for = async |it: &Consortium, count| {
        let training = it.status().await.training;
        assert_eq!(training.run, Some(RunId(1)), "a run has begun");
        training.waiting_for.len() == count
    };
    eventually("the order waits for everyone", async || waits_for(&consortium, MEMBERS.len()).await).await;
    consortium.start("telecom-trainer");
    eventually("the telecom is heard", async || waits_for(&consortium, MEMBERS.len() - 1).await).await;
    for node in consortium.nodes("trainer").iter().filter(|node| node.member != "telecom") {
        consortium.start(&node.name);
    }
    train.await.unwrap();
    assert!(consortium.status().await.training.run > Some(RunId(1002)), "it has not leapt past run 2");
}

#[tokio::test]
async fn a_commit_is_not_shown_while_a_restore_of_the_ledger_could_take_it_back() {
    let mut trial = Trial::up().await;
    trial.crash(&["ledger"]).await;
    let (ledger, copies) = (trial.store("ledger.redb"), trial.store("bank").join("ledger"));
    let old = std::fs::read(&ledger).unwrap();
    trial.revive(&["ledger"]).await;
    let train = trial.order_until(50).await;
    let outage = StoreOutage::begin(&copies).unwrap();
    trial.set(super::trap::Trap::Embeddings(60));
    let is_in_the_ledger = async || trial.record().await.runs[0].committed_step().0 == 60;
    trial.until("step 60 is in the ledger", is_in_the_ledger).await;
    assert_eq!(trial.status().await.training.committed_step.0, 50);

    trial.crash(&["coordinator", "ledger"]).await;
    drop(train);
    outage.end().unwrap();
    trial.forget_history();
    std::fs::write(&ledger, old).unwrap();
    trial.revive(&["ledger"]).await;
    trial.ready("ledger").await;
    success(trial.command(&["repair", "restore-ledger"]).await);
    assert_eq!(trial.status().await.training.committed_step.0, 50);
}

#[tokio::test]
async fn a_rollback_to_a_damaged_bundle_halts_and_spends_no_number() {
    let consortium = Consortium::without_standbys().await;
    consortium.train().await;
    for _ in 0..2 {
        success(consortium.command(&["refresh"]).await);
    }
    let part = files(&consortium.cluster.store("bank").join("sealed/2/bundle"));
    part.iter().for_each(|file| std::fs::write(file, "rot").unwrap());
    let rollback = consortium.command(&["rollback", "--to", "2"]).await;
    assert_fails_naming(rollback, &["sealed/2/bundle", "restore it"]);
    assert_eq!(consortium.json::<Published>(&["rollback", "--to", "1"]).await.version, Version(4));
}

#[tokio::test]
async fn a_leader_that_has_refused_the_ledger_relents_once_the_banks_store_is_put_back_too() {
    let mut trial = Trial::up().await;
    trial.finish(trial.order()).await;
    let ledger = trial.store("ledger.redb");
    trial.crash(&["ledger"]).await;
    let store = Backup::of(&trial.store("bank").join("ledger"));
    let old = std::fs::read(&ledger).unwrap();
    trial.revive(&["ledger"]).await;
    success(trial.command(&["refresh"]).await);

    trial.crash(&["ledger", "gateway", "trainer"]).await;
    std::fs::write(&ledger, old).unwrap();
    trial.revive(&["ledger"]).await;
    let refuses =
        async || trial.nodes("coordinator").iter().any(|node| node.log().contains("restore-ledger"));
    eventually("a coordinator refuses the ledger", refuses).await;
    store.restore();
    trial.forget_history();
    trial.world.members().for_each(|member| empty(&trial.store(member).join("chain")));
    trial.revive(&["trainer", "gateway"]).await;
    let relents = async || {
        let train = trial.command(&["train"]).await;
        let has_trained = train.status.success();
        if !has_trained {
            assert_fails_naming(train, &["restore-ledger"]);
        }
        has_trained
    };
    eventually("the leader relents", relents).await;
    assert_eq!(trial.status().await.version, Some(Version(3)));
}

#[tokio::test]
async fn a_leader_does_not_write_over_another_record_that_has_its_revision() {
    let mut consortium = Consortium::without_standbys().await;
    consortium.train().await;
    consortium.kill("ledger").await;
    let file = consortium.cluster.store("ledger.redb");
    let everything = etcd::RangeRequest { key: vec![0].into(), range_end: vec![0xff].into() };
    let entries = Records::open(&file).unwrap().read(&everything).unwrap().kvs;

    // A ledger in which every key has the revision that it had, as a restore can bring about, and the record is a later one.
    std::fs::remove_file(&file).unwrap();
    let (records, mut later) = (Records::open(&file).unwrap(), 0);
    for revision in 1..=entries.iter().map(|entry| entry.mod_revision).max().unwrap() {
        let put = entries.iter().find(|entry| entry.mod_revision == revision).map(|entry| {
            let mut value = entry.value.clone();
            if entry.key.ends_with(RECORD.as_bytes()) {
                let record: Record = wire::document(&value).unwrap();
                later = record.sequence + 1000;
                value = wire::json(&Record { sequence: later, ..record });
            }
            let put = etcd::PutRequest { key: entry.key.clone(), value };
            etcd::RequestOp { request: Some(etcd::request_op::Request::Put(put)) }
        });
        records.write(&etcd::TxnRequest { compare: Vec::new(), success: Vec::from_iter(put) }).unwrap();
    }
    drop(records);
    consortium.start("ledger");
    success(consortium.command(&["refresh"]).await);
    assert!(later > 0 && consortium.operator().record().await.unwrap().sequence > later);
}
