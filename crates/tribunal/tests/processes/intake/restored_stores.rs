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
