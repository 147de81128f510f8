//! What a member's embedders do while its store is being restored, and afterwards.

use super::*;

#[tokio::test]
async fn an_addition_that_no_trainers_disk_has_outlasts_a_restore() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    consortium.kill("payroll-trainer").await;
    let added: CustomerId = "added".parse().unwrap();
    consortium.update_with("bank", added, consortium.customers()[0]).await;
    eventually("all have answered", async || consortium.lacks(added, &[], true).await).await;
    let disk = consortium.nodes("payroll-embedder").remove(0).data_dir.join("consent");
    let disk = cluster::store::Store::open(&cluster::store::StoreConfig::folder(&disk)).unwrap();
    eventually("even a slow disk has it", async || !disk.list("sealed/added").await.unwrap().is_empty())
        .await;

    consortium.kill("payroll-embedder").await;
    fs::remove_dir_all(consortium.cluster.store("payroll").join("sealed/added")).unwrap();
    consortium.start("payroll-embedder");
    let config = consortium.nodes("payroll-trainer").remove(0).config;
    let hash = charter::Digest(added.key().0).to_string();
    eventually("the audit lists it", async || {
        success(tribunal(&["audit", "--json", "--config", text(&config)]).await).contains(&hash)
    })
    .await;
}

#[tokio::test]
async fn an_emptied_store_takes_no_submission_until_it_is_restored() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let ([safe, risky], backup) = (consortium.opposites().await, tempfile::tempdir().unwrap());
    let earlier = consortium.send_row("payroll", risky, risky).await;
    success(consortium.command(&["backup", "--member", "payroll", "--out", text(backup.path())]).await);
    let store = consortium.cluster.store("payroll");
    fs::rename(&store, store.with_extension("lost")).unwrap();
    fs::create_dir_all(&store).unwrap();

    static REFUSAL: std::sync::OnceLock<String> = std::sync::OnceLock::new();
    let intake = consortium.intake("payroll").telling(|refusal| _ = REFUSAL.set(refusal.into()));
    let mut change = std::pin::pin!(intake.update("change", consortium.lent("payroll", &[(safe, risky)])));
    tokio::select! {
        taken = &mut change => panic!("the client has stopped trying: {:?}", taken.map(drop)),
        () = eventually("it is refused", async || REFUSAL.get().is_some()) => {}
    }
    assert!(REFUSAL.get().unwrap().contains("lacks the served version"), "{REFUSAL:?}");
    let restore = consortium.command(&["restore", "--member", "payroll", text(backup.path())]);
    let (taken, restored) = tokio::join!(change, restore);
    success(restored);
    assert!(taken.unwrap().position > earlier);
    assert_eq!(intake.lost().await.unwrap(), None);
    consortium.update_with("payroll", risky, risky).await;
    let held = consortium.held_from("payroll").await;
    assert_eq!(held[&safe.key()], held[&risky.key()]);
}

/// K50. Nothing else tells a store that a restore is filling from one that has never had a version.
#[tokio::test]
async fn a_submission_is_to_be_tried_again_while_a_store_with_no_version_is_held() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    let store = cluster::store::StoreConfig::folder(&consortium.cluster.store("payroll"));
    let hold = cluster::store::Store::open(&store).unwrap().hold().await.unwrap();

    static REFUSAL: std::sync::OnceLock<String> = std::sync::OnceLock::new();
    let intake = consortium.intake("payroll").telling(|refusal| _ = REFUSAL.set(refusal.into()));
    let row = consortium.lent("payroll", &[(1.into(), consortium.customers()[0])]);
    let mut change = std::pin::pin!(intake.update("change", row));
    tokio::select! {
        taken = &mut change => panic!("the client has stopped trying: {:?}", taken.map(drop)),
        () = eventually("it is refused", async || REFUSAL.get().is_some()) => {}
    }
    assert!(REFUSAL.get().unwrap().contains("lacks the served version"), "{REFUSAL:?}");
    hold.release().await.unwrap();
    let refusal = format!("{:#}", change.await.map(drop).unwrap_err());
    assert!(refusal.contains("no version is served yet"), "{refusal}");
}
