//! One node finds an empty folder in place of its member's store or table, as after a failed mount.

use std::{fs, os::unix::fs::symlink, path::Path};

use charter::Version;
use cluster::{config::RoleConfig, store::StoreConfig};
use control::operator::{Published, State};
use data::synth;
use local::Records;

use super::damage::empty;
use crate::support::*;

async fn three_members(replicas: usize) -> Consortium {
    Consortium::up_with(synth::Settings { members: 3, ..small_world() }, |it| it.replicas = replicas).await
}

async fn restart(it: &mut Consortium, node: &str, edit: impl FnOnce(&mut RoleConfig)) {
    it.kill(node).await;
    edit_config(&it.nodes(node)[0], |config| edit(&mut config.role));
    it.start(node);
    it.ready(node).await;
}

async fn restart_on(it: &mut Consortium, node: &str, folder: &Path) {
    let edit = |role: &mut RoleConfig| {
        let RoleConfig::Trainer(trainer) = role else { unreachable!() };
        trainer.store = StoreConfig::folder(folder);
    };
    restart(it, node, edit).await;
}

/// Gives each customer the next one's row.
fn shift_rows(it: &Consortium, member: &str) {
    let records = Records::read(&it.file(member)).unwrap();
    let customers = records.customers().unwrap();
    let shifted = customers.iter().copied().zip(customers.iter().copied().cycle().skip(1));
    records.borrowed(shifted).unwrap().write(&it.file(member)).unwrap();
}

#[tokio::test]
async fn a_trainer_on_an_empty_folder_gives_way_to_its_standby() {
    let mut it = three_members(2).await;
    it.train().await;
    // One of the two is the first choice.
    for trainer in ["trainer-0", "trainer-1"] {
        let bare = |it: &Consortium, member| it.cluster.dir.join(format!("bare-{member}-{trainer}"));
        for member in ["bank", "telecom"] {
            let folder = bare(&it, member);
            restart_on(&mut it, &format!("{member}-{trainer}"), &folder).await;
        }
        it.train().await;
        for member in ["bank", "telecom"] {
            assert!(!bare(&it, member).join("signed").exists(), "{member} has signed under its mount point");
            let store = it.cluster.store(member);
            restart_on(&mut it, &format!("{member}-{trainer}"), &store).await;
        }
    }
    assert_eq!(it.json::<Published>(&["refresh"]).await.version, Version(4));
}

#[tokio::test]
async fn two_nodes_on_one_empty_folder_do_not_vouch_for_each_other_while_others_are_away() {
    let mut it = three_members(2).await;
    it.train().await;
    let (bare, store) = (it.cluster.dir.join("bare"), it.cluster.store("telecom"));
    it.kill("telecom-embedder").await;
    for trainer in ["telecom-trainer-0", "telecom-trainer-1"] {
        restart_on(&mut it, trainer, &bare).await;
    }
    let train = tokio::spawn(it.train());
    eventually("the run says why it waits", async || {
        assert!(!train.is_finished(), "the run has ended");
        serde_json::to_string(&it.status().await).unwrap().contains("mounted")
    })
    .await;
    restart_on(&mut it, "telecom-trainer-1", &store).await;
    it.start("telecom-embedder");
    assert_eq!(train.await.unwrap().version, Version(2));
    assert!(!bare.join("signed").exists());
}

#[tokio::test]
async fn with_no_standby_the_run_waits_until_the_store_is_mounted() {
    let mut it = three_members(1).await;
    it.train().await;
    let [mount, link] = ["mount", "link"].map(|name| it.cluster.dir.join(name));
    restart_on(&mut it, "telecom-trainer-0", &mount).await;
    let train = tokio::spawn(it.train());
    eventually("the run says why it waits", async || {
        assert!(!train.is_finished(), "the run has ended");
        let status = it.status().await;
        status.training.state == State::Paused && serde_json::to_string(&status).unwrap().contains("mounted")
    })
    .await;
    symlink(it.cluster.store("telecom"), &link).unwrap();
    // The trainer may make the folder again.
    eventually("it is mounted", async || {
        fs::remove_dir_all(&mount).ok();
        fs::rename(&link, &mount).is_ok()
    })
    .await;
    assert_eq!(train.await.unwrap().version, Version(2));
    success(it.command(&["refresh"]).await);
}

#[tokio::test]
async fn the_training_after_a_store_is_lost_still_checks_the_table_or_says_that_it_cannot() {
    let mut it = three_members(1).await;
    it.train().await;
    let disk = it.nodes("telecom-trainer").remove(0).data_dir;
    eventually("the disk has its copies", async || disk.join("consent/signatures").exists()).await;
    empty(&it.cluster.store("telecom"));
    shift_rows(&it, "telecom");
    assert_fails_naming(it.command(&["train"]).await, &["telecom", "looks broken"]);

    it.kill("telecom-trainer").await;
    empty(&disk);
    it.start("telecom-trainer");
    let warning = it.train().await.warning.unwrap_or_default();
    assert!(warning.contains("its data was not checked"), "{warning}");
}

#[tokio::test]
async fn a_trainer_without_its_table_gives_way_and_the_run_halts_only_if_none_has_it() {
    let mut it = three_members(2).await;
    let (data, bare) = (it.settings.data.clone(), it.cluster.dir.join("bare"));
    fs::create_dir(&bare).unwrap();
    let mut read_from = async |folders: [&Path; 2]| {
        for (node, folder) in ["telecom-trainer-0", "telecom-trainer-1"].into_iter().zip(folders) {
            let edit = |role: &mut RoleConfig| {
                let RoleConfig::Trainer(trainer) = role else { unreachable!() };
                trainer.data = folder.into();
            };
            restart(&mut it, node, edit).await;
        }
        it.command(&["train"]).await
    };
    success(read_from([&bare, &data]).await);
    success(read_from([&data, &bare]).await);
    assert_fails_naming(read_from([&bare, &bare]).await, &["telecom", "holds neither"]);
}

#[tokio::test]
async fn a_leading_coordinator_without_its_table_gives_way_and_the_run_halts_only_if_none_has_it() {
    let mut it = three_members(2).await;
    let bare = it.cluster.dir.join("bare");
    fs::create_dir(&bare).unwrap();
    it.kill("coordinator-1").await;
    let edit = |role: &mut RoleConfig| {
        let RoleConfig::Coordinator(coordinator) = role else { unreachable!() };
        coordinator.data = bare.clone();
    };
    restart(&mut it, "coordinator-0", edit).await;
    it.leader().await;
    // A standby that is down is not waited for.
    assert_fails_naming(it.command(&["train"]).await, &["holds neither"]);

    it.start("coordinator-1");
    it.ready("coordinator").await;
    success(it.command(&["train"]).await);

    restart(&mut it, "coordinator-1", edit).await;
    assert_fails_naming(it.command(&["train"]).await, &["holds neither"]);
}

#[tokio::test]
async fn a_run_without_the_leaders_table_halts_if_the_standby_is_unfit_to_lead() {
    let mut it = three_members(2).await;
    it.train().await;
    let bare = it.cluster.dir.join("bare");
    fs::create_dir(&bare).unwrap();
    it.kill("coordinator-1").await;
    for node in ["coordinator-0", "coordinator-1"] {
        let edit = |role: &mut RoleConfig| match role {
            RoleConfig::Coordinator(leader) if node == "coordinator-0" => leader.data = bare.clone(),
            RoleConfig::Coordinator(standby) => standby.store = StoreConfig::folder(&bare),
            _ => unreachable!(),
        };
        restart(&mut it, node, edit).await;
        it.leader().await;
    }
    assert_fails_naming(it.command(&["refresh"]).await, &["holds neither"]);
}

#[tokio::test]
async fn a_banks_worker_on_an_empty_folder_stores_nothing_there_and_fails_the_doctor() {
    let world = synth::Settings { members: 3, ..small_world() };
    let mut it = Consortium::up_with(world, |it| (it.replicas, it.workers) = (1, 1)).await;
    let bare = it.cluster.dir.join("bare");
    let edit = |role: &mut RoleConfig| {
        let RoleConfig::Worker(worker) = role else { unreachable!() };
        worker.store = StoreConfig::folder(&bare);
    };
    restart(&mut it, "bank-worker-0", edit).await;
    for job in ["train", "refresh"] {
        let run = tokio::spawn(it.command(&[job]));
        eventually("the run ends", async || {
            let has_ended = run.is_finished();
            for folder in ["scratch", "sealed"] {
                assert!(!bare.join(folder).exists(), "it has written {folder} under its mount point");
            }
            has_ended
        })
        .await;
        success(run.await.unwrap());
    }
    let doctor = async |node| tribunal(&["doctor", "--config", text(&it.nodes(node)[0].config)]).await;
    let found = doctor("bank-worker-0").await;
    assert!(
        !found.status.success() && String::from_utf8_lossy(&found.stdout).contains("mounted"),
        "{found:?}"
    );
    success(doctor("telecom-worker-0").await);
}

#[tokio::test]
async fn a_worker_that_cannot_see_the_shards_has_none_deleted() {
    let world = synth::Settings { members: 3, ..small_world() };
    let mut it = Consortium::up_with(world, |it| (it.replicas, it.workers) = (1, 1)).await;
    it.train().await;
    // It can write nothing, and sees the bins and the towers, as a worker does that has them in memory when its mount fails.
    let (sealed, mount) = (it.cluster.store("telecom").join("sealed/2"), it.cluster.dir.join("mount"));
    fs::create_dir_all(mount.join("sealed/2")).unwrap();
    fs::write(mount.join(".drafts"), []).unwrap();
    symlink(it.cluster.store("telecom").join("signed"), mount.join("signed")).unwrap();
    for kind in ["preprocessing", "towers"] {
        symlink(sealed.join(kind), mount.join("sealed/2").join(kind)).unwrap();
    }
    let edit = |role: &mut RoleConfig| {
        let RoleConfig::Worker(worker) = role else { unreachable!() };
        worker.store = StoreConfig::folder(&mount);
    };
    restart(&mut it, "telecom-worker-0", edit).await;
    let [worker, coordinator] = ["telecom-worker-0", "coordinator"].map(|name| it.nodes(name).remove(0));
    // A worker rests after a task has failed, so the seal is held back until this one takes tasks again.
    it.kill("insurer-trainer").await;
    let refresh = tokio::spawn(it.command(&["refresh"]));
    let is_ingested = async || {
        it.operator()
            .record()
            .await
            .unwrap()
            .active_run()
            .is_some_and(|run| run.records.contains_key("telecom"))
    };
    eventually("the table is stored", is_ingested).await;
    tokio::time::sleep(PRESENCE).await;
    it.start("insurer-trainer");
    eventually("the run ends", async || {
        assert!(!coordinator.log().contains("has lost the table"), "a sound shard was deleted");
        refresh.is_finished()
    })
    .await;
    success(refresh.await.unwrap());
    assert!(worker.log().contains("finds a shard"), "the worker was not asked");
}
