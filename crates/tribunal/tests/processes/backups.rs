//! `backup` and `restore` on a running cluster.

use std::fs;

use client::Status;
use cluster::store::{
    Store, StoreConfig,
    backup::{Backup, Owner, Restore},
};
use local::Records;
use serde_json::Value;

use crate::support::*;

#[tokio::test]
async fn backups_of_running_stores_bring_back_a_consortium_that_has_lost_everything() {
    let mut it = Consortium::without_standbys().await;
    it.train().await;
    let [erased, changed, donor] = [0, 1, 2].map(|at| it.world.customer(at));
    let (file, backups) = (it.cluster.dir.join("changed.parquet"), tempfile::tempdir().unwrap());
    Records::read(&it.file("bank"))
        .unwrap()
        .borrowed([(changed, donor)].into_iter())
        .unwrap()
        .write(&file)
        .unwrap();
    let back_up = async |member: &str| -> Value {
        it.json(&["backup", "--member", member, "--out", text(&backups.path().join(member))]).await
    };
    back_up("bank").await;
    success(it.command(&["update", "--member", "bank", text(&file)]).await);
    success(it.command(&["erase", &erased.to_string()]).await);
    for member in MEMBERS {
        let saved = back_up(member).await;
        assert_eq!(saved["copied"] == saved["objects"], member != "bank", "{saved}");
    }
    let before = it.answers().await;

    let manifest = it.operator().record().await.unwrap().serving.active.unwrap().manifest;
    let (store, folder) = (it.cluster.store("bank"), bundle::folder(manifest.contents.run));
    let pieces = Store::open(&StoreConfig::folder(&store)).unwrap().pieces(&folder, manifest.alerts).await;
    let shard = format!("{folder}/{}", pieces.unwrap()[1]);
    fs::remove_file(store.join(&shard)).unwrap();
    eventually("the doctor misses a shard", async || {
        String::from_utf8_lossy(&it.command(&["doctor"]).await.stdout).contains(&shard)
    })
    .await;

    it.kill("").await;
    for folder in ["stores", "disks"] {
        fs::remove_dir_all(it.cluster.dir.join(folder)).unwrap();
    }
    let wrong = it.command(&["restore", "--member", "payroll", text(&backups.path().join("bank"))]).await;
    assert_fails_naming(wrong, &["a backup of bank"]);
    for member in MEMBERS {
        success(it.command(&["restore", "--member", member, text(&backups.path().join(member))]).await);
    }
    it.start("");
    eventually("the ledger is restored", async || {
        it.command(&["repair", "restore-ledger"]).await.status.success()
    })
    .await;
    eventually("answers are full", async || {
        it.client().score_all(&[changed], false).await.is_ok_and(|it| it[0].status.is_full())
    })
    .await;
    let after = it.answers().await;
    assert_eq!(after[0].status, Status::Refused);
    assert!(
        before
            .iter()
            .zip(&after)
            .all(|(then, now)| (then.version, &then.panels) == (now.version, &now.panels))
    );
    assert_eq!(it.train().await.version.0, 2);
}

#[tokio::test]
async fn if_the_banks_backup_of_a_training_is_the_oldest_scoring_resumes_once_the_members_forget() {
    let mut it = Consortium::without_standbys().await;
    it.train().await;
    let (before, backups) = (it.answers().await, tempfile::tempdir().unwrap());
    let height = async |member: &str| {
        let store = Store::open(&StoreConfig::folder(&it.cluster.store(member))).unwrap();
        store.series(commit::Chain::HEADS).list().await.unwrap().last().map_or(0, |head| head.0)
    };
    let back_up = async {
        let mut passed = it.operator().record().await.unwrap().chain.head().height;
        for member in MEMBERS {
            eventually("it has seen more of the run", async || height(member).await > passed).await;
            success(
                it.command(&["backup", "--member", member, "--out", text(&backups.path().join(member))])
                    .await,
            );
            if member == "bank" {
                passed = it.operator().record().await.unwrap().chain.head().height;
            }
        }
    };
    tokio::select! {
        ended = it.command(&["train", "--epochs", "1000"]) => panic!("the run has ended: {ended:?}"),
        () = back_up => {}
    }

    it.kill("").await;
    for folder in ["stores", "disks"] {
        fs::remove_dir_all(it.cluster.dir.join(folder)).unwrap();
    }
    for member in MEMBERS {
        success(it.command(&["restore", "--member", member, text(&backups.path().join(member))]).await);
    }
    it.start("");
    let restore = async || it.command(&["repair", "restore-ledger"]).await.status.success();
    eventually("the ledger is restored", restore).await;
    let is_disputed =
        async || it.status().await.training.reason.is_some_and(|it| it.contains("already seen"));
    eventually("the run halts", is_disputed).await;
    it.ready("embedder").await;
    outlast_presence().await;
    let answers = it.client().score_all(&[it.world.customer(0)], false).await.unwrap_or_default();
    assert!(answers.iter().all(|it| it.risk.is_none()), "the members count as present under an old ledger");

    it.kill("trainer").await;
    MEMBERS.iter().for_each(|member| fs::remove_dir_all(it.cluster.store(member).join("chain")).unwrap());
    it.start("trainer");
    eventually("answers are full", async || {
        it.client().score_all(&[it.world.customer(0)], false).await.is_ok_and(|it| it[0].status.is_full())
    })
    .await;
    let after = it.answers().await;
    assert!(
        before
            .iter()
            .zip(&after)
            .all(|(then, now)| (then.version, &then.panels) == (now.version, &now.panels))
    );
}

#[tokio::test]
async fn a_backup_waits_for_the_decisions_that_running_nodes_have_yet_to_put_back() {
    let mut it = Consortium::without_standbys().await;
    it.train().await;
    // A gateway mends as it starts, so its next round is now a minute away.
    it.stop("gateway").await;
    it.start("gateway");
    it.ready("gateway").await;
    eventually("it answers", async || it.client().score_all(&[it.world.customer(0)], false).await.is_ok())
        .await;
    let out = tempfile::tempdir().unwrap();
    let back_up = ["backup", "--member", "bank", "--out", text(out.path())];
    success(it.command(&back_up).await);
    fs::rename(it.cluster.store("bank").join("decisions"), it.cluster.dir.join("lost")).unwrap();
    success(it.command(&back_up).await);
}

#[tokio::test]
async fn another_consortiums_backup_is_neither_restored_nor_added_to() {
    let folder = tempfile::tempdir().unwrap();
    let (back_up, restore) = (
        ["backup", "--member", "telecom", "--out", text(folder.path())],
        ["restore", "--member", "telecom", text(folder.path())],
    );
    for seed in [1, 2] {
        let mut it = Consortium::up_with(small_world(), |it| (it.replicas, it.seed) = (1, Some(seed))).await;
        it.train().await;
        if seed == 1 {
            success(it.command(&back_up).await);
            let change = local::Change { terms: vec!["cutoff = 0.2".into()], ..Default::default() };
            it.cluster.amend(&change, local::Lifetime::Tethered).await.unwrap();
            success(it.command(&restore).await);
        } else {
            assert_fails_naming(it.command(&restore).await, &["another consortium"]);
            assert_fails_naming(it.command(&back_up).await, &["another consortium"]);
        }
    }
}

#[tokio::test]
async fn not_even_a_first_backup_is_made_of_a_bare_mount_point() {
    let it = Consortium::without_standbys().await;
    let backups = tempfile::tempdir().unwrap();
    let back_up =
        |member, out| it.command(&["backup", "--member", member, "--out", text(&backups.path().join(out))]);
    eventually("a store with no version yet is backed up", async || {
        back_up("bank", "early").await.status.success()
    })
    .await;
    it.train().await;
    for member in ["bank", "payroll"] {
        let disk = it.nodes(&format!("{member}-trainer")).remove(0).data_dir;
        eventually("a disk knows of the version", async || disk.join("consent/signatures").exists()).await;
        let store = it.cluster.store(member);
        fs::rename(&store, store.with_extension("volume")).unwrap();
        Store::open(&StoreConfig::folder(&store)).unwrap().put("conduct/today", "{}".into()).await.unwrap();
        assert_fails_naming(back_up(member, member).await, &["is it mounted?"]);
    }
}

/// Neither is named by the digest of its bytes.
#[tokio::test]
async fn a_damaged_batch_or_shard_is_not_backed_up_as_sound_nor_restored_over_a_sound_one() {
    let mut it = Consortium::without_standbys().await;
    it.train().await;
    let (file, customer) = (it.cluster.dir.join("changed.parquet"), it.world.customer(0));
    let rows = Records::read(&it.file("bank")).unwrap().borrowed([(customer, customer)].into_iter());
    rows.unwrap().write(&file).unwrap();
    success(it.command(&["update", "--member", "bank", text(&file)]).await);
    it.cluster.down().unwrap();
    for folder in ["updates/log", "sealed/1/table"] {
        let out = tempfile::tempdir().unwrap();
        let file = fs::read_dir(it.cluster.store("bank").join(folder)).unwrap().flatten().map(|it| it.path());
        let file = file.max_by_key(|it| it.metadata().unwrap().len()).unwrap();
        let sound = fs::read(&file).unwrap();
        let mut damaged = sound.clone();
        *damaged.last_mut().unwrap() ^= 1;
        fs::write(&file, damaged).unwrap();
        let back_up = || it.command(&["backup", "--member", "bank", "--out", text(out.path())]);
        assert_fails_naming(back_up().await, &["damaged", folder]);
        fs::write(&file, &sound).unwrap();
        success(it.command(&["restore", "--member", "bank", text(out.path())]).await);
        assert!(fs::read(&file).unwrap() == sound, "{folder} is damaged again");
        success(back_up().await);
    }
}

#[tokio::test]
async fn a_backup_reports_damaged_entries_and_a_damaged_index_of_updates() {
    let mut it = Consortium::without_standbys().await;
    it.train().await;
    it.cluster.down().unwrap();
    for name in ["overlay/packs/000000000001-000000000002", "overlay/entries/000000000900", "updates/index"] {
        let (out, file) = (tempfile::tempdir().unwrap(), it.cluster.store("bank").join(name));
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(&file, "").unwrap();
        let back_up = || it.command(&["backup", "--member", "bank", "--out", text(out.path())]);
        assert_fails_naming(back_up().await, &["damaged", name]);
        fs::remove_file(file).unwrap();
        success(back_up().await);
    }
}

#[tokio::test]
async fn nothing_that_a_former_release_stored_is_taken_for_damage() {
    for release in ["1.0.0", "4.0.0", "5.0.0", "6.0.0", "6.0.0-alerts", "7.0.0", "7.0.0-alerts"] {
        let folder = tempfile::tempdir().unwrap();
        let (root, fixture) =
            (folder.path(), format!("{}/tests/upgrade/{release}.tar.xz", env!("CARGO_MANIFEST_DIR")));
        success(
            std::process::Command::new("tar").args(["-xJf", &fixture, "-C", text(root)]).output().unwrap(),
        );
        for member in MEMBERS {
            let open =
                |place: &str| Store::open(&StoreConfig::folder(&root.join(place).join(member))).unwrap();
            let (store, restored, out) =
                (open("cluster/stores"), open("restored"), root.join("backups").join(member));
            let backup =
                Backup::begin(&store, Owner { member: member.into(), consortium: None }, &out).await.unwrap();
            backup.checking(updates::is_intact).finish(|_| ()).await.unwrap();
            let restore =
                Restore::begin(&restored, Owner { member: member.into(), consortium: None }, &out, None)
                    .await
                    .unwrap();
            restore.checking(updates::is_intact).finish(|_| ()).await.unwrap();
            let mut backed_up = store.list("").await.unwrap();
            backed_up.retain(|name| !name.starts_with(cluster::folders::WRITER));
            assert_eq!(restored.list("").await.unwrap(), backed_up);
            for name in store.list("overlay").await.unwrap() {
                let bytes = store.get(&name).await.unwrap().unwrap();
                assert!(!bundle::entries::is_unreadable(&name, &bytes), "{release}: {name}");
            }
        }
    }
}

#[tokio::test]
async fn a_clean_up_that_a_backup_has_put_off_follows_it_without_another_run() {
    let it = Consortium::without_standbys().await;
    let backups = tempfile::tempdir().unwrap();
    it.train().await;
    for member in ["bank", "payroll"] {
        let store = Store::open(&StoreConfig::folder(&it.cluster.store(member))).unwrap();
        let owner = Owner { member: member.into(), consortium: None };
        let backup = Backup::begin(&store, owner, &backups.path().join(member)).await.unwrap();
        success(it.command(&["train", "--epochs", "1"]).await);
        let other = Store::open(&StoreConfig::folder(&it.cluster.store("telecom"))).unwrap();
        let is_clean = async |store: &Store| store.list("scratch").await.unwrap().is_empty();
        eventually("the others clean up", async || is_clean(&other).await).await;
        assert!(!is_clean(&store).await);
        drop(backup);
        eventually("it cleans up too", async || is_clean(&store).await).await;
    }
}
