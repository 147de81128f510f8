//! A member's own record of what it has given.

use cluster::store::{Store, StoreConfig};
use serde_json::{Value, json};

use crate::support::*;

#[tokio::test]
async fn a_rollbacks_signature_is_listed_under_its_own_run() {
    let consortium = Consortium::without_standbys().await;
    consortium.train().await;
    success(consortium.command(&["refresh"]).await);
    success(consortium.command(&["rollback"]).await);

    let config = consortium.nodes("telecom-trainer").remove(0).config;
    let audit = success(tribunal(&["audit", "--json", "--config", text(&config)]).await);
    let audit: Value = serde_json::from_str(&audit).unwrap();
    let runs = audit["runs"].as_array().unwrap();
    assert_eq!(
        Value::from_iter(runs.iter().map(|it| json!([it["run"], it["acts"]]))),
        json!([
            [1, ["read", "trained", "sealed", {"signed": 1}]],
            [2, ["read", "sealed", {"signed": 2}]],
            [3, [{"signed": 3}]],
        ])
    );
    assert!(runs[2]["unix_seconds"].as_u64() >= runs[1]["unix_seconds"].as_u64());
    assert_eq!(audit["versions"][2]["run"], 1, "that run sealed it");
    let status = success(tribunal(&["status", "--config", text(&config)]).await);
    assert!(status.contains("Its latest is run 3"), "{status}");
}

/// Until a member has signed a version, its trainers copy no note in the background. So these copies were made in the act.
#[tokio::test]
async fn an_act_is_on_the_trainers_disk_by_the_time_that_the_bank_hears_of_it() {
    let consortium = Consortium::under(small_world(), &["gates = { min_certified = 0.999 }"]).await;
    assert_fails_naming(consortium.command(&["train"]).await, &["min_certified"]);
    let disk = consortium.nodes("telecom-trainer").remove(0).data_dir.join("consent");
    let notes =
        async |root| Store::open(&StoreConfig::folder(root)).unwrap().list("sealed/runs").await.unwrap();
    let store = consortium.cluster.store("telecom");
    let noted = notes(&store).await;
    assert_eq!(noted.len(), 3);
    assert_eq!(notes(&disk).await, noted);
}
