//! Which row a member's reasons are for, through updates, erasures and losses at the bank.

use super::*;

impl Consortium {
    /// Scores the customer in full, and returns payroll's position in that decision, as `export slopes` takes it.
    async fn decide(&self, customer: CustomerId, application: &str) -> String {
        eventually("all have answered", async || self.lacks(customer, &[], true).await).await;
        let body = json!({"customer_id": customer, "application_id": application}).to_string();
        self.client().post(0, "/v1/score", body.into()).await.unwrap();
        let logged = async || self.command(&["decisions", "--application-id", application]).await.stdout;
        eventually("it is logged", async || !logged().await.is_empty()).await;
        let payroll = self.operator().charter.member("payroll").unwrap().index();
        serde_json::from_slice::<Value>(&logged().await).unwrap()["positions"][payroll].to_string()
    }

    async fn reasons_at(&self, customer: CustomerId, position: &str) -> Value {
        self.payrolls_reasons(customer, &["--version", "1", "--position", position]).await
    }

    /// With payroll's codes from slopes that were exported with these options.
    async fn write_notice(
        &self,
        customer: CustomerId,
        application: &str,
        options: &[&str],
    ) -> std::process::Output {
        self.payrolls_reasons(customer, options).await;
        let [slopes, codes, release] =
            ["slopes.json", "codes.toml", "release.json"].map(|it| self.cluster.dir.join(it));
        fs::write(&codes, "[[reason]]\ncode = 'P'\ntext = 'Pay'\ncolumns = ['*']").unwrap();
        let trainer = self.nodes("payroll-trainer").remove(0).config;
        let files = ["--config", text(&trainer), "--slopes", text(&slopes), "--codes", text(&codes)];
        let released = tribunal(&[&["notice", "release", customer.as_str()], &files[..]].concat()).await;
        fs::write(&release, success(released)).unwrap();
        self.command(&["notice", "write", "--application-id", application, text(&release)]).await
    }
}

#[tokio::test]
async fn reasons_are_for_the_row_that_an_added_customer_was_scored_on() {
    let consortium =
        Consortium::under(world(), &["privacy.label_epsilon = 'off'", "keep_versions = 1"]).await;
    consortium.train().await;
    let ([updated, risky], added) = (consortium.opposites().await, "newcomer".parse().unwrap());
    consortium.update_with("payroll", updated, risky).await;
    let sealed = consortium.payrolls_reasons(risky, &[]).await;
    assert_eq!(sealed["no_record"], false);
    let before = [
        (risky, consortium.decide(risky, "sealed").await),
        (updated, consortium.decide(updated, "updated").await),
    ];

    success(consortium.command(&["erase", risky.as_str(), updated.as_str()]).await);
    assert_eq!(consortium.payrolls_reasons(updated, &[]).await["reasons"], sealed["reasons"]);
    let returned = [risky, updated, added];
    let file = consortium.lend("bank", &returned.map(|it| (it, updated)));
    success(consortium.command(&["update", "--member", "bank", text(&file)]).await);
    assert_eq!(consortium.decide(risky, "returned").await, "null");

    success(consortium.write_notice(risky, "sealed", &["--position", "0"]).await);
    assert_fails_naming(consortium.write_notice(risky, "sealed", &[]).await, &["--position 0"]);
    success(consortium.write_notice(risky, "returned", &[]).await);
    assert_fails_naming(
        consortium.write_notice(risky, "returned", &["--position", "0"]).await,
        &["--position null"],
    );
    let anothers = consortium.ask_for_reasons("payroll", risky, &["--position", &before[1].1]).await;
    assert_fails_naming(anothers, &["no row at position"]);

    // In the end the bank no longer keeps the version, nor its updates.
    for _ in 0..3 {
        for customer in returned {
            let reasons = consortium.payrolls_reasons(customer, &["--version", "1"]).await;
            assert_eq!(
                (&reasons["no_record"], &reasons["reasons"]),
                (&json!(true), &json!([])),
                "{customer}"
            );
        }
        for (customer, position) in &before {
            assert_eq!(consortium.reasons_at(*customer, position).await["reasons"], sealed["reasons"]);
        }
        success(consortium.command(&["refresh"]).await);
    }
    consortium.update_with("payroll", added, risky).await;
    assert_eq!(consortium.payrolls_reasons(added, &[]).await["reasons"], sealed["reasons"]);
}

#[tokio::test]
async fn a_version_that_is_no_longer_kept_still_explains_a_customer_whom_it_added() {
    let consortium = Consortium::under(world(), &["keep_versions = 0"]).await;
    consortium.train().await;
    let (donor, added) = (consortium.customers()[0], "newcomer".parse().unwrap());
    consortium.update_with("bank", added, donor).await;
    for _ in 0..2 {
        success(consortium.command(&["refresh"]).await);
    }
    assert_eq!(consortium.payrolls_reasons(added, &["--version", "1"]).await["no_record"], true);
}

#[tokio::test]
async fn so_does_one_that_added_the_customer_while_its_successor_rolled_out() {
    let mut consortium =
        Consortium::up_with(world(), |it| it.amendments.push("keep_versions = 0".into())).await;
    consortium.train().await;
    let (donor, added) = (consortium.customers()[0], "newcomer".parse::<CustomerId>().unwrap());
    // No version is switched to while two members have updates that it lacks.
    for member in ["payroll", "telecom"] {
        consortium.update_with(member, donor, consortium.customers()[1]).await;
    }
    consortium.kill("payroll-embedder").await;
    consortium.kill("telecom-embedder").await;
    let refresh = tokio::spawn(consortium.command(&["refresh"]));
    let operator = consortium.operator();
    eventually("it rolls out", async || operator.record().await.unwrap().serving.next.is_some()).await;
    consortium.update_with("bank", added, donor).await;
    ["payroll-embedder", "telecom-embedder"].iter().for_each(|part| consortium.start(part));
    success(refresh.await.unwrap());
    success(consortium.command(&["refresh"]).await);
    assert_eq!(consortium.payrolls_reasons(added, &["--version", "1"]).await["no_record"], true);
}

/// R34 and R35. Entries that are collected anew leave out a return that an erasure has undone, and have later answers.
#[tokio::test]
async fn entries_that_are_collected_anew_change_no_decisions_reasons() {
    let consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let ([safe, returner], mut before) = (consortium.opposites().await, Vec::new());
    let [erased, replaced, unknown] =
        ["erased", "replaced", "unknown"].map(|it| it.parse::<CustomerId>().unwrap());
    success(consortium.command(&["erase", returner.as_str()]).await);
    for customer in [returner, erased, replaced, unknown] {
        consortium.update_with("bank", customer, safe).await;
    }
    for customer in [erased, replaced] {
        consortium.update_with("payroll", customer, returner).await;
    }
    for (customer, no_record) in
        [(safe, false), (returner, true), (erased, false), (replaced, false), (unknown, true)]
    {
        let position = consortium.decide(customer, customer.as_str()).await;
        let reasons = consortium.reasons_at(customer, &position).await;
        assert_eq!(reasons["no_record"], no_record, "{customer}");
        before.push((customer, position, reasons));
    }

    success(consortium.command(&["erase", returner.as_str(), erased.as_str()]).await);
    for customer in [replaced, unknown] {
        consortium.update_with("payroll", customer, safe).await;
    }
    fs::remove_dir_all(consortium.cluster.store("bank").join("overlay/entries")).unwrap();
    let score = ["score", "--receipt", replaced.as_str()];
    eventually("receipts are back", async || consortium.command(&score).await.status.success()).await;
    for _ in 0..2 {
        for (customer, position, reasons) in &before {
            assert_eq!(consortium.reasons_at(*customer, position).await, *reasons);
        }
        success(consortium.command(&["refresh"]).await);
    }
}

/// R35.
#[tokio::test]
async fn a_member_that_has_not_answered_for_an_added_customer_is_not_said_to_have_no_record() {
    let consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let (donor, added) = (consortium.customers()[1], "newcomer".parse().unwrap());
    consortium.update_with("payroll", added, donor).await;
    consortium.kill("payroll-embedder").await;
    consortium.update_with("bank", added, donor).await;
    assert_fails_naming(
        consortium.ask_for_reasons("payroll", added, &[]).await,
        &["lacks this member's answer"],
    );
}

#[tokio::test]
async fn a_replaced_versions_reasons_outlast_a_later_loss_of_entries() {
    let consortium = Consortium::under(world(), &[]).await;
    consortium.train().await;
    let (donor, added) = (consortium.customers()[0], "newcomer".parse().unwrap());
    consortium.update_with("bank", added, donor).await;
    success(consortium.command(&["refresh"]).await);
    let store = consortium.cluster.store("bank");
    eventually("its last state is filed", async || store.join("models/outlines/1").exists()).await;
    fs::remove_dir_all(store.join("overlay/entries")).unwrap();
    assert_eq!(consortium.payrolls_reasons(added, &["--version", "1"]).await["no_record"], true);
}

/// R62, R36 and D46.
#[tokio::test]
async fn r62_no_erased_row_is_cited_whatever_the_bank_has_lost_of_a_versions_updates() {
    let mut consortium =
        Consortium::up_with(world(), |it| it.amendments.push("keep_versions = 0".into())).await;
    consortium.train().await;
    let returner = consortium.customers()[0];
    success(consortium.command(&["erase", returner.as_str()]).await);
    consortium.update_with("bank", returner, returner).await;
    let position = consortium.decide(returner, "returned").await;
    success(consortium.command(&["refresh"]).await);
    let (operator, store) = (consortium.operator(), consortium.cluster.store("bank"));
    eventually("it has left", async || operator.record().await.unwrap().serving.departed.is_none()).await;
    let has_copy = |node: &local::LocalNode| node.data_dir.join("kept/models/outlines/1").exists();
    eventually("its last state is copied", async || consortium.nodes("coordinator").iter().any(has_copy))
        .await;

    consortium.kill("coordinator").await;
    consortium.kill("bank-embedder").await;
    for lost in ["models/outlines", "overlay/entries", "updates"] {
        fs::remove_dir_all(store.join(lost)).unwrap();
    }
    assert_eq!(consortium.reasons_at(returner, &position).await["no_record"], true);
    success(
        consortium.write_notice(returner, "returned", &["--version", "1", "--position", &position]).await,
    );
    let erased = consortium.write_notice(returner, "returned", &["--version", "1", "--position", "0"]).await;
    assert_fails_naming(erased, &["another row"]);
    let guess = consortium.command(&["reasons", "--version", "1", returner.as_str()]).await;
    assert_fails_naming(guess, &["has lost", "--position"]);

    consortium.start("coordinator");
    eventually("the copy is put back", async || store.join("models/outlines/1").exists()).await;
    assert_eq!(consortium.payrolls_reasons(returner, &["--version", "1"]).await["no_record"], true);
}

#[tokio::test]
async fn reasons_know_of_a_return_that_a_restored_ledger_has_yet_to_announce() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let ([returned, other], ledger) = (consortium.customers().as_chunks().0[0], consortium.ledger());
    success(consortium.command(&["erase", returned.as_str()]).await);
    let backup = ledger.get(control::ledger::keys::OVERLAY).await.unwrap().unwrap();
    consortium.update_with("bank", returned, other).await;
    eventually("all have answered", async || consortium.lacks(returned, &[], true).await).await;
    let before = consortium.payrolls_reasons(returned, &[]).await;
    assert_eq!(before["no_record"], true);

    consortium.kill("coordinator").await;
    ledger.put(control::ledger::keys::OVERLAY, backup.value, &[]).await.unwrap();
    assert_eq!(consortium.payrolls_reasons(returned, &[]).await, before);
}

#[tokio::test]
async fn a_standby_does_not_answer_for_an_added_customer_from_a_row_that_its_peer_has_swept() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.kill("payroll-embedder-1").await;
    consortium.train().await;
    let [returned, other] = consortium.customers().as_chunks().0[0];
    consortium.update_with("payroll", returned, other).await;
    consortium.start("payroll-embedder-1");
    consortium.ready("payroll-embedder-1").await;
    success(consortium.command(&["erase", returned.as_str()]).await);
    eventually("the row is dropped", async || !consortium.has_in_its_log("payroll", returned).await).await;

    consortium.kill("payroll-embedder-0").await;
    consortium.update_with("bank", returned, other).await;
    eventually("payroll has answered", async || consortium.lacks(returned, &[], true).await).await;
    assert_eq!(consortium.payrolls_reasons(returned, &[]).await["no_record"], true);
}
