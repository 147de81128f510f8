//! A member withdraws its consent to raw columns, while a version that reads them is served.

use cluster::config::Consent;

use super::*;
use crate::consent::restart_with;

#[tokio::test]
async fn no_raw_row_is_taken_or_embedded_while_the_consent_is_withdrawn() {
    let mut it = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    let [ann, bob] = it.customers().as_chunks().0[0];
    let [in_table, in_log]: [CustomerId; 2] = ["in the table", "in the log"].map(|id| id.parse().unwrap());
    let rows = Vec::from_iter(it.customers().into_iter().map(|it| (it, it)).chain([(in_table, ann)]));
    fs::rename(it.lend("telecom", &rows), it.file("telecom")).unwrap();
    it.train().await;
    it.update_with("telecom", in_log, ann).await;

    restart_with(&mut it, "telecom-trainer", Some(Consent::default())).await;
    let file = it.lend("telecom", &[(ann, bob)]);
    let update = ["update", "--member", "telecom", text(&file)];
    eventually("the update is refused", async || !it.command(&update).await.status.success()).await;
    // With no trainer left to say it again.
    it.kill("telecom-").await;
    it.start("telecom-embedder");
    it.ready("telecom-embedder").await;
    assert_fails_naming(it.command(&update).await, &["`consent.raw_columns`"]);
    for added in [in_table, in_log] {
        it.update_with("bank", added, ann).await;
    }
    // A record can still be withdrawn. Once that is served, so is the answer for those two.
    let deletion = it.cluster.dir.join("deletion.ndjson");
    fs::write(&deletion, json!({"customer_id": bob, "__deleted": true}).to_string()).unwrap();
    success(it.command(&["update", "--member", "telecom", text(&deletion)]).await);
    for added in [in_table, in_log] {
        assert!(it.ask_each(added).await.iter().all(|answer| answer.missing.contains(&"telecom".into())));
    }

    it.start("telecom-trainer");
    it.ready("telecom-trainer").await;
    restart_with(&mut it, "telecom-trainer", Some(Consent::FULL)).await;
    eventually("the update is taken", async || it.command(&update).await.status.success()).await;
    for added in [in_table, in_log] {
        let is_sent = async || it.ask_each(added).await.iter().all(|answer| answer.status.is_full());
        eventually("the row that was withheld is sent", is_sent).await;
    }
}

#[tokio::test]
async fn a_consenting_standbys_restart_ends_no_withdrawal() {
    let mut it = Consortium::up_with(world(), |it| it.replicas = 2).await;
    let [ann, bob] = it.customers().as_chunks().0[0];
    it.train().await;
    restart_with(&mut it, "telecom-trainer-0", Some(Consent::default())).await;
    let file = it.lend("telecom", &[(ann, bob)]);
    let update = ["update", "--member", "telecom", text(&file)];
    eventually("the update is refused", async || !it.command(&update).await.status.success()).await;

    // So nobody says it again.
    it.kill("telecom-trainer-0").await;
    restart_with(&mut it, "telecom-trainer-1", Some(Consent::FULL)).await;
    it.kill("telecom-embedder").await;
    it.start("telecom-embedder");
    it.ready("telecom-embedder").await;
    assert_fails_naming(it.command(&update).await, &["`consent.raw_columns`"]);

    restart_with(&mut it, "telecom-trainer-0", Some(Consent::FULL)).await;
    eventually("the update is taken", async || it.command(&update).await.status.success()).await;
}

#[tokio::test]
async fn a_store_from_before_a_withdrawal_does_not_give_the_consent_back() {
    let mut it = Consortium::under(world(), &[]).await;
    let [ann, bob] = it.customers().as_chunks().0[0];
    it.train().await;
    restart_with(&mut it, "telecom-trainer", Some(Consent::default())).await;
    let file = it.lend("telecom", &[(ann, bob)]);
    let update = ["update", "--member", "telecom", text(&file)];
    eventually("the update is refused", async || !it.command(&update).await.status.success()).await;

    it.stop("telecom-").await;
    fs::remove_file(it.cluster.store("telecom").join("consent/raw-columns")).unwrap();
    it.start("telecom-embedder");
    it.ready("telecom-embedder").await;
    assert_fails_naming(it.command(&update).await, &["`consent.raw_columns`"]);

    // The trainer must end a withdrawal that the store no longer shows.
    restart_with(&mut it, "telecom-trainer", Some(Consent::FULL)).await;
    eventually("the update is taken", async || it.command(&update).await.status.success()).await;
}

#[tokio::test]
async fn a_withdrawal_outlasts_a_restore_and_the_loss_of_every_disk_until_a_trainer_consents() {
    let mut it = Consortium::under(world(), &[]).await;
    let [ann, bob] = it.customers().as_chunks().0[0];
    let added: CustomerId = "added".parse().unwrap();
    it.train().await;
    it.update_with("telecom", added, ann).await;
    it.stop("telecom-embedder").await;
    restart_with(&mut it, "telecom-trainer", Some(Consent::default())).await;
    let coordinators = it.nodes("coordinator");
    let has_heard = |it: &local::LocalNode| {
        fs::read_to_string(it.data_dir.join("stays.json")).is_ok_and(|it| it.contains("withdrawn_by"))
    };
    eventually("the bank has heard", async || coordinators.iter().all(has_heard)).await;

    it.stop("telecom-trainer").await;
    let note = it.cluster.store("telecom").join("consent/raw-columns");
    fs::remove_file(&note).unwrap();
    it.nodes("telecom-").iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
    it.start("telecom-embedder");
    it.update_with("bank", added, ann).await;
    // Once this is served, so is the answer for the added customer.
    let deletion = it.cluster.dir.join("deletion.ndjson");
    fs::write(&deletion, json!({"customer_id": bob, "__deleted": true}).to_string()).unwrap();
    success(it.command(&["update", "--member", "telecom", text(&deletion)]).await);
    assert!(it.ask_each(added).await.iter().all(|answer| answer.missing.contains(&"telecom".into())));

    eventually("the store has the withdrawal again", async || note.exists()).await;
    restart_with(&mut it, "telecom-trainer", Some(Consent::FULL)).await;
    let is_sent = async || it.ask_each(added).await.iter().all(|answer| answer.status.is_full());
    eventually("the row that was withheld is sent", is_sent).await;
}
