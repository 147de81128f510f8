//! What can still be proved and checked once the bank's store has lost entries of updates.

use client::Application;
use lab::campaign::disk::{Damage, snapshot};
use serde_json::{Value, json};

use super::{
    revisions::update,
    scene::{BOTH, Scene},
};
use crate::support::*;

impl Scene {
    /// Gives the bank's first customer the row of another, and returns the ID of a decision on them that is in the log.
    async fn decide_after_an_update(&self, donor: usize) -> String {
        let known = local::Records::read(&self.file("bank")).unwrap().customers().unwrap();
        update(self, "bank", &[(known[0], known[donor])]).await;
        self.settle(BOTH).await;
        let name = format!("A-{donor}");
        let asked = Application { application_id: Some(&name), ..Application::new(known[0], false) };
        let id = self.client().decide(&asked).await.unwrap().decision_id.unwrap();
        let is_logged = async || self.command(&["decisions", "--decision", &id]).await.status.success();
        eventually("it is logged", is_logged).await;
        id
    }

    /// Puts the entries back as they were at their snapshot, and waits until the updates have been collected anew.
    async fn put_the_entries_back(&mut self) {
        let before = self.operator.head().await.unwrap().summary.firsts;
        self.kill("coordinator").await;
        Damage::Old.befall(&self.cluster.store("bank").join("overlay/entries")).unwrap();
        self.start("coordinator");
        eventually("it begins again", async || self.operator.head().await.unwrap().summary.firsts != before)
            .await;
    }

    fn snapshot_the_entries(&self) {
        snapshot(&self.cluster.store("bank").join("overlay/entries")).unwrap();
    }

    async fn record_answers(&self, name: &str) -> String {
        let history = text(&self.cluster.dir.join(name)).to_owned();
        let load = ["load", "--rate", "200", "--seconds", "0.5", "--keys", "uniform", "--history", &history];
        success(self.command(&load).await);
        history
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn decisions_from_before_a_loss_keep_their_receipts_in_every_kept_version() {
    let mut scene = Scene::up().await;
    let in_the_past_version = scene.decide_after_an_update(1).await;
    let table = format!("source = '{}'\ncontains_updates = 0", text(&scene.file("bank")));
    std::fs::write(scene.file("bank").with_extension("toml"), table).unwrap();
    scene.publish(&["refresh"]).await;
    let in_the_served_version = scene.decide_after_an_update(2).await;
    scene.snapshot_the_entries();
    let lost = scene.decide_after_an_update(3).await;
    scene.put_the_entries_back().await;
    let afterwards = scene.decide_after_an_update(4).await;

    let receipt = |id| scene.command(&["decisions", "--receipt", "--decision", id]);
    success(receipt(&in_the_past_version).await);
    for id in [&in_the_served_version, &afterwards] {
        success(scene.verify(&success(receipt(id).await)).await);
    }
    let refused = receipt(&lost).await;
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(!refused.status.success() && said.contains("has lost the updates that version 2 had"), "{said}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn check_recomputes_the_answers_around_a_loss_and_faults_none_of_those_in_it() {
    let mut scene = Scene::up().await;
    let known = local::Records::read(&scene.file("payroll")).unwrap().customers().unwrap();
    let shifted = |by| Vec::from_iter(known.iter().copied().zip(known.iter().copied().cycle().skip(by)));
    update(&scene, "payroll", &shifted(1)).await;
    let before = scene.record_answers("before").await;
    scene.snapshot_the_entries();
    update(&scene, "payroll", &shifted(2)).await;
    let within = scene.record_answers("within").await;
    scene.put_the_entries_back().await;
    update(&scene, "payroll", &shifted(3)).await;
    let after = scene.record_answers("after").await;

    success(scene.command(&["check", &before, &after]).await);
    let checked = scene.command(&["check", "--json", &within]).await;
    let report: Value = serde_json::from_slice(&checked.stdout).unwrap();
    assert_eq!(report["violations"], json!({}));
    assert!(report["lost"]["1"].as_u64() > Some(0) && !checked.status.success(), "{report}");

    // A wrong answer at a revision that survives is still a broken promise.
    let forged = std::fs::read_to_string(&before).unwrap().replace(r#""risk":0."#, r#""risk":0.0"#);
    std::fs::write(&before, forged).unwrap();
    assert_fails_naming(scene.command(&["check", &before]).await, &["a promise was broken"]);
}

/// R65. A leader that outlives the restore may store one more entry before it finds itself deposed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn updates_go_on_after_an_entry_that_was_made_under_a_record_which_the_bank_has_lost() {
    let mut scene = Scene::with_short_leases().await;
    let known = local::Records::read(&scene.file("payroll")).unwrap().customers().unwrap();
    update(&scene, "payroll", &[(known[0], known[1])]).await;
    let ledger = scene.back_up_the_bank();
    // This run halts at once. So the record moves on, and the members remember nothing of that.
    let (table, aside) = (scene.file("bank"), scene.cluster.dir.join("aside"));
    std::fs::rename(&table, &aside).unwrap();
    assert_fails_naming(scene.command(&["refresh"]).await, &["holds neither"]);
    std::fs::rename(aside, table).unwrap();
    update(&scene, "payroll", &[(known[0], known[2])]).await;
    update(&scene, "payroll", &[(known[0], known[3])]).await;
    let risk = scene.client().score(known[0], false).await.unwrap().risk;

    scene.kill("coordinator").await;
    let last = scene.operator.head().await.unwrap().revision;
    scene.kill("bank-").await;
    scene.put_the_bank_back(ledger);
    let store = scene.cluster.store("bank");
    for entry in std::fs::read_dir(store.with_extension("broken").join("overlay/entries")).unwrap() {
        let (path, name) = entry.map(|it| (it.path(), it.file_name())).unwrap();
        if name.to_string_lossy().starts_with(&format!("{:012}.", last.0)) {
            std::fs::copy(path, store.join("overlay/entries").join(name)).unwrap();
        }
    }
    scene.start("bank-");
    let is_collected = async || scene.operator.head().await.is_ok_and(|it| it.revision > last);
    eventually("the updates are collected anew", is_collected).await;
    scene.settle(BOTH).await;
    assert_eq!(scene.client().score(known[0], false).await.unwrap().risk, risk);
    update(&scene, "payroll", &[(known[0], known[4])]).await;
}
