//! `backup` and `restore` on a running cluster.

use std::fs;

use client::Status;
use cluster::store::{Store, StoreConfig};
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
