//! A member that is expelled, and admitted again with an empty store or with its old one.

use std::fs;

use data::synth;
use local::{Change, Lifetime};

use crate::{backups_of_losses::update, support::*};

const MEMBER: &str = "payroll";

async fn amend_and_train(it: &mut Consortium, change: Change) {
    it.cluster.amend(&change, Lifetime::Tethered).await.unwrap();
    success(it.command(&["train", "--epochs", "1"]).await);
}

async fn lose_the_store(it: &Consortium) {
    it.kill(MEMBER).await;
    fs::remove_dir_all(it.cluster.store(MEMBER)).unwrap();
}

#[tokio::test]
async fn a_former_memberships_backup_is_neither_asked_for_nor_served_after_a_return_with_an_empty_store() {
    let world = synth::Settings { members: 4, ..small_world() };
    let (mut it, backups) =
        (Consortium::up_with(world, |it| it.replicas = 1).await, tempfile::tempdir().unwrap());
    let [nightly, archive] = ["nightly", "archive"].map(|name| backups.path().join(name));
    let (expel, admit) = (
        Change { expel: Some(MEMBER.into()), ..Change::default() },
        Change { admit: Some(MEMBER.into()), ..Change::default() },
    );
    it.train().await;
    update(&it, MEMBER, 1, 0).await;
    let back_up = ["backup", "--member", MEMBER, "--out", text(&nightly)];
    success(it.command(&back_up).await);
    success(it.command(&["backup", "--member", MEMBER, "--out", text(&archive)]).await);

    // With its old store it has the same log as before.
    amend_and_train(&mut it, expel.clone()).await;
    amend_and_train(&mut it, admit.clone()).await;
    success(it.command(&back_up).await);
    success(it.command(&["restore", "--member", MEMBER, text(&archive)]).await);

    let disks = Vec::from_iter(it.nodes(MEMBER).into_iter().map(|node| node.data_dir));
    amend_and_train(&mut it, expel).await;
    for folder in disks.into_iter().chain([it.cluster.store(MEMBER)]) {
        fs::remove_dir_all(folder).unwrap();
    }
    amend_and_train(&mut it, admit).await;
    success(it.command(&back_up).await);
    let embedder = it.nodes("payroll-embedder").remove(0);
    eventually("it remembers its log", async || embedder.data_dir.join("log-identity.json").exists()).await;

    // Nothing in this folder, or in a lost store, shows that the backup is of a former log.
    lose_the_store(&it).await;
    success(it.command(&["restore", "--member", MEMBER, text(&archive)]).await);
    it.start(MEMBER);
    assert_fails_naming(it.command(&["train", "--epochs", "1"]).await, &[MEMBER, "admitted again"]);
    let log = it.cluster.dir.join(format!("nodes/{}.log", embedder.name));
    eventually("it refuses", async || fs::read_to_string(&log).unwrap().contains("admitted again")).await;

    lose_the_store(&it).await;
    success(it.command(&["restore", "--member", MEMBER, text(&nightly)]).await);
    it.start(MEMBER);
    success(it.command(&["refresh"]).await);
    let store =
        cluster::store::Store::open(&cluster::store::StoreConfig::folder(&it.cluster.store(MEMBER))).unwrap();
    let log = updates::LogView::read(&store, &<_>::default()).await.unwrap();
    assert_eq!(log.index().customers().count(), 0, "the former log's update is back");
}
