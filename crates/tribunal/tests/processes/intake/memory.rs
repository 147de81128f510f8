//! What the alerts and the reasons remember of updates, once other versions have come.

use arrow_array::new_null_array;
use client::AlertKind;
use control::operator::Published;
use tokio::task::JoinSet;

use super::*;

impl Consortium {
    async fn has_a_replay(&self, customer: CustomerId) -> bool {
        let alerts = self.ask_each(customer).await.remove(0).alerts;
        alerts.iter().any(|it| it.kind == AlertKind::Replay && it.member.as_deref() == Some("payroll"))
    }

    async fn lose_the_entries(&mut self) {
        self.stop("coordinator").await;
        fs::remove_dir_all(self.cluster.store("bank").join("overlay/entries")).unwrap();
        self.start("coordinator");
    }

    /// Hands in rows of nulls.
    async fn withdraw(&self, member: &str, customers: &[CustomerId]) {
        let donor = self.customers()[1];
        let file = self.lend(member, &Vec::from_iter(customers.iter().map(|&it| (it, donor))));
        let mut rows = Records::read(&file).unwrap();
        let table = parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder::try_new(
            fs::File::open(&file).unwrap(),
        );
        for field in table.unwrap().schema().fields().iter().filter(|it| it.name() != "customer_id") {
            rows = rows.with(field.name(), new_null_array(field.data_type(), customers.len())).unwrap();
        }
        rows.write(&file).unwrap();
        success(self.command(&["update", "--member", member, text(&file)]).await);
    }

    /// Three customers whom payroll finds safe and has no alert on, and the one whom it finds riskiest.
    async fn safe_and_risky(&self) -> ([CustomerId; 3], CustomerId) {
        let mut answers = self.client().score_all(&self.customers(), true).await.unwrap();
        answers.retain(|it| it.alerts.is_empty());
        let driver =
            |it: &Answer| it.drivers.iter().flatten().find(|it| it.member == "payroll").unwrap().log_odds;
        answers.sort_by(|a, b| driver(a).total_cmp(&driver(b)));
        let id = |at: usize| answers[at].customer_id.parse().unwrap();
        ([300, 301, 302].map(id), id(answers.len() - 1))
    }

    pub(super) async fn payrolls_reasons(&self, customer: CustomerId, options: &[&str]) -> Value {
        let printed = success(self.ask_payroll(customer, options).await);
        serde_json::from_str::<Value>(&printed).unwrap()["notices"][0].take()
    }

    /// Takes the entries from the bank's store, and waits until payroll's have been collected anew.
    async fn lose_entries(&self, bystander: CustomerId) {
        fs::remove_dir_all(self.cluster.store("bank").join("overlay/entries")).unwrap();
        let score = ["score", "--receipt", bystander.as_str()];
        eventually("receipts are back", async || self.command(&score).await.status.success()).await;
        self.update_with("payroll", bystander, bystander).await;
    }

    async fn ask_payroll(&self, customer: CustomerId, options: &[&str]) -> std::process::Output {
        self.ask_for_reasons("payroll", customer, options).await
    }

    pub(super) async fn ask_for_reasons(
        &self,
        member: &str,
        customer: CustomerId,
        options: &[&str],
    ) -> std::process::Output {
        let (file, trainer) =
            (self.cluster.dir.join("slopes.json"), &self.nodes(&format!("{member}-trainer"))[0]);
        let export = ["export", "slopes", "--member", member, "--out", text(&file)];
        success(self.command(&[&export, options].concat()).await);
        let ask = [
            "reasons",
            "--json",
            "--config",
            text(&trainer.config),
            "--slopes",
            text(&file),
            customer.as_str(),
        ];
        tribunal(&ask).await
    }
}

#[tokio::test]
async fn an_alert_that_updates_raised_lasts_until_it_is_cleared() {
    let consortium =
        Consortium::under(world(), &["privacy.label_epsilon = 'off'", "gates.approval = true"]).await;
    let hold = async |command: &[&str]| {
        let (mut run, operator) = (JoinSet::new(), consortium.operator());
        run.spawn(consortium.command(command));
        let is_held = async || operator.record().await.unwrap().active_run().is_some_and(|it| it.is_held());
        eventually("the candidate is held", is_held).await;
        run
    };
    let approve = async |run: JoinSet<_>| {
        let published = consortium.operator().approve(None, |_| ()).await.unwrap();
        success(run.join_all().await.remove(0));
        published.warning.unwrap_or_default()
    };
    approve(hold(&["train"]).await).await;
    let ([early, late, worse], risky) = consortium.safe_and_risky().await;
    let added: CustomerId = "newcomer".parse().unwrap();
    let leap = async |customer, to| {
        consortium.update_with("payroll", customer, risky).await;
        consortium.update_with("payroll", customer, to).await;
        assert!(consortium.has_a_replay(customer).await);
    };
    let replays = async || {
        futures::future::join_all([early, late, added, worse].map(|it| consortium.has_a_replay(it))).await
    };
    consortium.update_with("bank", added, early).await;
    leap(early, early).await;
    leap(added, early).await;
    consortium.update_with("payroll", worse, risky).await;

    // This leap comes after the candidate has been examined.
    let run = hold(&["refresh"]).await;
    leap(late, late).await;
    approve(run).await;
    assert_eq!(replays().await, [true, true, true, false]);
    approve(hold(&["refresh"]).await).await;
    assert_eq!(replays().await, [true, true, true, false]);
    success(consortium.command(&["rollback", "--to", "1"]).await);
    assert_eq!(replays().await, [true, true, true, false]);

    // Once the table contains the updates, none is sent again.
    consortium.export("payroll", &[(worse, risky), (added, early)]);
    consortium.state_position("payroll", 7);
    approve(hold(&["refresh"]).await).await;
    assert_eq!(replays().await, [true, true, true, false]);

    let clear = ["repair", "clear-alerts", "--member", "payroll"];
    let warning = approve(hold(&[&clear[..], &[early.as_str(), worse.as_str()]].concat()).await).await;
    assert_eq!(replays().await, [false, true, true, false]);
    assert!(warning.contains(&format!("nothing was cleared for {worse},")), "{warning}");
}

#[tokio::test]
async fn a_second_alert_outlasts_a_rollback_to_the_version_that_cleared_the_first() {
    let consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let ([customer, ..], risky) = consortium.safe_and_risky().await;
    let clear = ["repair", "clear-alerts", "--member", "payroll", customer.as_str()];
    let leap = async || {
        consortium.update_with("payroll", customer, risky).await;
        consortium.update_with("payroll", customer, customer).await;
        assert!(consortium.has_a_replay(customer).await);
    };
    leap().await;
    for command in [&clear[..], &["refresh"]] {
        success(consortium.command(command).await);
        assert!(!consortium.has_a_replay(customer).await);
    }
    leap().await;
    success(consortium.command(&["rollback", "--to", "2"]).await);
    assert!(consortium.has_a_replay(customer).await);
    success(consortium.command(&clear).await);
    assert!(!consortium.has_a_replay(customer).await);
}

/// Payroll leaps under the second version, and its embedders then miss a rollback to the first.
async fn rolled_back_without_payroll(terms: &[&str]) -> (Consortium, [CustomerId; 2]) {
    let consortium = Consortium::under(world(), &[&["privacy.label_epsilon = 'off'"], terms].concat()).await;
    consortium.train().await;
    success(consortium.command(&["refresh"]).await);
    let ([leaper, honest, _], risky) = consortium.safe_and_risky().await;
    consortium.update_with("payroll", leaper, risky).await;
    consortium.update_with("payroll", leaper, leaper).await;
    assert!(consortium.has_a_replay(leaper).await);
    consortium.kill("payroll-embedder").await;
    success(consortium.command(&["rollback"]).await);
    (consortium, [leaper, honest])
}

impl Consortium {
    async fn payroll_returns_to_its_alert(&self, [leaper, honest]: [CustomerId; 2]) {
        self.ready("payroll-embedder").await;
        self.update_with("payroll", honest, honest).await;
        assert!(self.has_a_replay(leaper).await, "the alert has ended");
        assert!(!self.has_a_replay(honest).await);
    }

    /// Refreshes on a table that contains payroll's two updates, which the new version is therefore never sent. Payroll's
    /// embedders start only once that version has been made.
    async fn refresh_past_the_leap(&mut self, leaper: CustomerId) {
        self.export("payroll", &[(leaper, leaper)]);
        self.state_position("payroll", 2);
        let (operator, served) = (self.operator(), self.status().await.version);
        let refresh = tokio::spawn(self.command(&["refresh"]));
        let is_made =
            async || operator.record().await.unwrap().serving.wanted().any(|it| Some(it.version) > served);
        eventually("the next version is made", is_made).await;
        self.start("payroll-embedder");
        success(refresh.await.unwrap());
    }
}

/// N48.
#[tokio::test]
async fn a_rollback_without_a_member_ends_none_of_its_alerts() {
    let (mut consortium, customers) = rolled_back_without_payroll(&[]).await;
    consortium.start("payroll-embedder");
    consortium.payroll_returns_to_its_alert(customers).await;
}

/// N48.
#[tokio::test]
async fn nor_does_a_second_rollback_and_a_restart_of_the_coordinators() {
    let (mut consortium, customers) = rolled_back_without_payroll(&[]).await;
    success(consortium.command(&["rollback", "--to", "2"]).await);
    consortium.stop("coordinator").await;
    consortium.start("coordinator");
    consortium.start("payroll-embedder");
    consortium.payroll_returns_to_its_alert(customers).await;
}

/// N48.
#[tokio::test]
async fn nor_does_a_refresh_before_the_member_has_returned() {
    let (mut consortium, customers) = rolled_back_without_payroll(&[]).await;
    consortium.refresh_past_the_leap(customers[0]).await;
    consortium.payroll_returns_to_its_alert(customers).await;
}

/// N48.
#[tokio::test]
async fn nor_do_more_rollbacks_than_versions_are_kept_and_a_restart() {
    let (mut consortium, customers) = rolled_back_without_payroll(&["keep_versions = 1"]).await;
    success(consortium.command(&["rollback", "--to", "2"]).await);
    consortium.stop("coordinator").await;
    consortium.start("coordinator");
    consortium.start("payroll-embedder");
    consortium.payroll_returns_to_its_alert(customers).await;
}

/// N48.
#[tokio::test]
async fn nor_do_more_rollbacks_than_versions_are_kept_and_a_refresh() {
    let (mut consortium, customers) = rolled_back_without_payroll(&["keep_versions = 1"]).await;
    for _ in 0..2 {
        let previous = consortium.operator().record().await.unwrap().serving.past[0].version;
        success(consortium.command(&["rollback", "--to", &previous.to_string()]).await);
    }
    consortium.refresh_past_the_leap(customers[0]).await;
    consortium.payroll_returns_to_its_alert(customers).await;
}

/// N50.
#[tokio::test]
async fn lost_entries_end_no_alert_if_a_refresh_comes_before_the_member_has_returned() {
    let mut consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let ([leaper, honest, _], risky) = consortium.safe_and_risky().await;
    consortium.update_with("payroll", leaper, risky).await;
    consortium.update_with("payroll", leaper, leaper).await;
    consortium.kill("payroll-embedder").await;
    consortium.lose_the_entries().await;
    consortium.update_with("bank", honest, honest).await;
    consortium.refresh_past_the_leap(leaper).await;
    consortium.payroll_returns_to_its_alert([leaper, honest]).await;
}

/// N49.
#[tokio::test]
async fn two_losses_without_a_member_end_no_alert_on_an_added_customer() {
    let mut consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let ([safe, honest, _], risky) = consortium.safe_and_risky().await;
    let added: CustomerId = "newcomer".parse().unwrap();
    consortium.update_with("bank", added, safe).await;
    consortium.update_with("payroll", added, risky).await;
    consortium.update_with("payroll", added, safe).await;
    assert!(consortium.has_a_replay(added).await);
    consortium.kill("payroll-embedder").await;
    for customer in [safe, risky] {
        consortium.lose_the_entries().await;
        consortium.update_with("bank", customer, customer).await;
    }
    consortium.start("payroll-embedder");
    consortium.payroll_returns_to_its_alert([added, honest]).await;
}

/// Payroll leaps for two customers. The bank has erased the second and added them again before that.
async fn leaps_around_an_erasure() -> (Consortium, [CustomerId; 3]) {
    let consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    success(consortium.command(&["refresh"]).await);
    let (customers @ [erased, returned, _], risky) = consortium.safe_and_risky().await;
    consortium.erase_and_add_again(returned).await;
    for customer in [erased, returned] {
        consortium.update_with("payroll", customer, risky).await;
        consortium.update_with("payroll", customer, customer).await;
        assert!(consortium.has_a_replay(customer).await);
    }
    (consortium, customers)
}

impl Consortium {
    async fn erase_and_add_again(&self, customer: CustomerId) {
        success(self.command(&["erase", customer.as_str()]).await);
        self.update_with("bank", customer, customer).await;
    }

    async fn only_the_leap_after_an_erasure_counts(&self, [erased, returned, _]: [CustomerId; 3]) {
        self.ready("payroll-embedder").await;
        self.update_with("payroll", erased, erased).await;
        for _ in 0..2 {
            let has_answered = async |it| self.ask_each(it).await[0].missing.is_empty();
            let all_have = async || has_answered(erased).await && has_answered(returned).await;
            eventually("the members have answered", all_have).await;
            assert!(!self.has_a_replay(erased).await, "the erased rows have raised an alert");
            assert!(self.has_a_replay(returned).await, "the alert has ended");
            success(self.command(&["refresh"]).await);
        }
    }
}

/// N51.
#[tokio::test]
async fn an_erasure_ends_the_peaks_of_a_version_that_a_rollback_has_replaced() {
    let (mut consortium, customers) = leaps_around_an_erasure().await;
    consortium.kill("payroll-embedder").await;
    success(consortium.command(&["rollback"]).await);
    consortium.erase_and_add_again(customers[0]).await;
    consortium.start("payroll-embedder");
    consortium.only_the_leap_after_an_erasure_counts(customers).await;
}

/// N51.
#[tokio::test]
async fn an_erasure_ends_the_peaks_that_a_disk_has_from_lost_entries() {
    let (mut consortium, customers) = leaps_around_an_erasure().await;
    consortium.lose_the_entries().await;
    consortium.erase_and_add_again(customers[0]).await;
    consortium.only_the_leap_after_an_erasure_counts(customers).await;
}

/// N51.
#[tokio::test]
async fn an_erasure_ends_the_peaks_that_a_running_leader_has_from_lost_entries() {
    let (consortium, customers @ [erased, _, bystander]) = leaps_around_an_erasure().await;
    consortium.lose_entries(bystander).await;
    consortium.erase_and_add_again(erased).await;
    consortium.only_the_leap_after_an_erasure_counts(customers).await;
}

/// N51. The bank's table contains the return, so the next version scores the customer from the members' tables.
#[tokio::test]
async fn a_run_takes_over_no_peak_that_an_erasure_has_ended() {
    let (mut consortium, [erased, returned, _]) = leaps_around_an_erasure().await;
    consortium.lose_the_entries().await;
    consortium.erase_and_add_again(erased).await;
    consortium.export("bank", &[(erased, erased)]);
    consortium.state_position("bank", 4);
    success(consortium.command(&["refresh"]).await);
    assert!(!consortium.has_a_replay(erased).await, "the erased rows have raised an alert");
    assert!(consortium.has_a_replay(returned).await, "the alert has ended");
}

#[tokio::test]
async fn withdrawals_by_update_draw_a_warning() {
    let consortium = Consortium::under(world(), &[]).await;
    consortium.train().await;
    consortium.withdraw("payroll", &consortium.customers()[..100]).await;
    for _ in 0..2 {
        let warning = consortium.json::<Published>(&["refresh"]).await.warning.unwrap_or_default();
        assert!(warning.contains("payroll: it denies holding the records of 100 customers"), "{warning}");
    }
}

#[tokio::test]
async fn clearing_the_alerts_of_an_unknown_customer_is_refused() {
    let consortium = Consortium::under(world(), &[]).await;
    let version = consortium.train().await.version;
    let cleared = consortium.command(&["repair", "clear-alerts", "--member", "payroll", "nobody"]).await;
    assert_fails_naming(cleared, &["nobody", "nothing was cleared"]);
    assert_eq!(consortium.status().await.version, Some(version));
}

#[tokio::test]
async fn reasons_are_for_the_row_that_an_added_customer_was_scored_on() {
    let consortium =
        Consortium::under(world(), &["privacy.label_epsilon = 'off'", "keep_versions = 1"]).await;
    consortium.train().await;
    let ([safe, ..], risky) = consortium.safe_and_risky().await;
    let (updated, added): (_, CustomerId) = (safe, "newcomer".parse().unwrap());
    let before = consortium.update_with("payroll", updated, risky).await.to_string();
    let sealed = consortium.payrolls_reasons(risky, &[]).await;
    assert_eq!(sealed["no_record"], false);

    success(consortium.command(&["erase", risky.as_str(), updated.as_str()]).await);
    eventually("the row is dropped", async || !consortium.has_in_its_log("payroll", updated).await).await;
    let returned = [risky, updated, added];
    let file = consortium.lend("bank", &returned.map(|it| (it, safe)));
    success(consortium.command(&["update", "--member", "bank", text(&file)]).await);
    eventually("payroll has answered", async || consortium.ask_each(added).await[0].missing.is_empty()).await;

    // Payroll's position has not moved with the erasure, so it does not tell the two rows apart.
    let [slopes, codes, release] =
        ["slopes.json", "codes.toml", "release.json"].map(|it| consortium.cluster.dir.join(it));
    fs::write(&codes, "[[reason]]\ncode = 'P'\ntext = 'Pay'\ncolumns = ['*']").unwrap();
    let trainer = consortium.nodes("payroll-trainer").remove(0).config;
    let write_notice = async |options: &[&str]| {
        consortium.payrolls_reasons(risky, options).await;
        let files = ["--config", text(&trainer), "--slopes", text(&slopes), "--codes", text(&codes)];
        let released = tribunal(&[&["notice", "release", risky.as_str()], &files[..]].concat()).await;
        fs::write(&release, success(released)).unwrap();
        consortium.command(&["notice", "write", "--logged", risky.as_str(), text(&release)]).await
    };
    let is_written = async || write_notice(&["--position", "0", "--revision", "0"]).await.status.success();
    eventually("the decision is in the log", is_written).await;
    assert_fails_naming(write_notice(&["--position", "0"]).await, &["--position 0 --revision 0"]);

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
        let earlier = consortium
            .payrolls_reasons(risky, &["--version", "1", "--position", "1", "--revision", &before])
            .await;
        assert_eq!(earlier["reasons"], sealed["reasons"]);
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

#[tokio::test]
async fn lost_entries_end_no_alert_and_lead_to_no_guess_at_when_a_customer_returned() {
    let consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let ([leaper, returner, _], risky) = consortium.safe_and_risky().await;
    consortium.update_with("payroll", leaper, risky).await;
    consortium.update_with("payroll", leaper, leaper).await;
    success(consortium.command(&["erase", returner.as_str()]).await);
    let returned = consortium.update_with("bank", returner, returner).await;
    assert!(consortium.has_a_replay(leaper).await);

    fs::remove_dir_all(consortium.cluster.store("bank").join("overlay/entries")).unwrap();
    let score = ["score", "--receipt", leaper.as_str()];
    eventually("receipts are back", async || consortium.command(&score).await.status.success()).await;
    consortium.update_with("payroll", risky, risky).await;
    assert!(consortium.has_a_replay(leaper).await, "the alert has ended");

    let at_the_return = ["--position", "2", "--revision", &returned.to_string()];
    assert_fails_naming(consortium.ask_payroll(returner, &at_the_return).await, &["lost", "added again"]);
    consortium.payrolls_reasons(leaper, &at_the_return).await;
    let file = consortium.cluster.dir.join("slopes.json");
    let export = ["export", "slopes", "--member", "payroll", "--out", text(&file), "--position", "2"];
    success(consortium.command(&export).await);
}

/// R34.
#[tokio::test]
async fn entries_that_are_collected_anew_hide_no_return_that_an_erasure_has_undone() {
    let consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let ([other, bystander, _], returner) = consortium.safe_and_risky().await;
    let added: CustomerId = "newcomer".parse().unwrap();
    consortium.update_with("bank", added, other).await;
    success(consortium.command(&["erase", returner.as_str()]).await);
    let revision = consortium.update_with("bank", returner, returner).await.to_string();
    let then = ["--version", "1", "--position", "0", "--revision", &revision];
    assert_eq!(consortium.payrolls_reasons(returner, &then).await["no_record"], true);
    let before = consortium.payrolls_reasons(other, &then).await;

    success(consortium.command(&["erase", returner.as_str(), added.as_str()]).await);
    consortium.lose_entries(bystander).await;
    // The second time, the outline has been filed.
    for _ in 0..2 {
        assert_fails_naming(consortium.ask_payroll(returner, &then).await, &["lost", "added again"]);
        assert_fails_naming(consortium.ask_payroll(added, &then).await, &["lost", "may have added"]);
        assert_eq!(consortium.payrolls_reasons(other, &then).await, before);
        success(consortium.command(&["refresh"]).await);
    }
}

/// R35.
#[tokio::test]
async fn a_members_later_answer_for_an_added_customer_does_not_pass_for_the_one_that_was_served() {
    let consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let ([donor, bystander, _], risky) = consortium.safe_and_risky().await;
    let [withdrawn, steady, unknown] = ["withdrawn", "steady", "unknown"].map(|it| it.parse().unwrap());
    for customer in [withdrawn, steady, unknown] {
        consortium.update_with("bank", customer, donor).await;
    }
    consortium.update_with("payroll", withdrawn, risky).await;
    let revision = consortium.update_with("payroll", steady, risky).await.to_string();
    let then = ["--position", "2", "--revision", &revision];
    let explain = async || {
        (consortium.payrolls_reasons(steady, &then).await, consortium.payrolls_reasons(unknown, &then).await)
    };
    let before = explain().await;
    assert_eq!(consortium.payrolls_reasons(withdrawn, &then).await["no_record"], false);

    consortium.withdraw("payroll", &[withdrawn]).await;
    consortium.lose_entries(bystander).await;
    eventually("payroll has answered", async || consortium.ask_payroll(steady, &then).await.status.success())
        .await;
    assert_eq!(explain().await, before);
    // The new answer may have come before the row of nulls or after it.
    let asked = consortium.ask_payroll(withdrawn, &then).await;
    match asked.status.success() {
        true => assert_eq!(consortium.payrolls_reasons(withdrawn, &then).await["no_record"], false),
        false => assert_fails_naming(asked, &["nobody can tell"]),
    }
    assert_eq!(consortium.payrolls_reasons(withdrawn, &[]).await["no_record"], true);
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
    assert_fails_naming(consortium.ask_payroll(added, &[]).await, &["lacks this member's answer"]);
}

/// R36.
#[tokio::test]
async fn entries_that_cannot_be_read_end_the_reasons_only_of_the_customers_in_doubt() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let [returner, other] = consortium.customers().as_chunks().0[0];
    success(consortium.command(&["erase", returner.as_str()]).await);
    let revision = consortium.update_with("bank", returner, returner).await.to_string();
    let then = ["--version", "1", "--position", "0", "--revision", &revision];
    let before = consortium.payrolls_reasons(other, &then).await;
    success(consortium.command(&["refresh"]).await);

    consortium.kill("coordinator").await;
    let store = consortium.cluster.store("bank");
    let disks = consortium.nodes("coordinator").into_iter().map(|it| it.data_dir.join("kept"));
    disks.chain([store.clone()]).for_each(|it| _ = fs::remove_file(it.join("models/outlines/1")));
    fs::remove_dir_all(store.join("overlay/entries")).unwrap();
    for is_filed in [false, true] {
        if is_filed {
            consortium.start("coordinator");
            success(consortium.command(&["refresh"]).await);
            assert!(store.join("models/outlines/1").exists());
        }
        assert_eq!(consortium.payrolls_reasons(other, &then).await, before);
        assert_fails_naming(consortium.ask_payroll(returner, &then).await, &["lost", "added again"]);
    }
}

/// R62.
#[tokio::test]
async fn no_slopes_are_exported_if_anyone_may_have_returned_unseen() {
    let consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let returner = consortium.customers()[0];
    success(consortium.command(&["erase", returner.as_str()]).await);
    let revision = consortium.update_with("bank", returner, returner).await.to_string();

    consortium.kill("coordinator").await;
    consortium.kill("bank-embedder").await;
    for lost in ["overlay/entries", "updates"] {
        fs::remove_dir_all(consortium.cluster.store("bank").join(lost)).unwrap();
    }
    let file = consortium.cluster.dir.join("slopes.json");
    let export = ["export", "slopes", "--member", "payroll", "--out", text(&file), "--position", "0"];
    for options in [&["--revision", &revision][..], &[]] {
        let exported = consortium.command(&[&export, options].concat()).await;
        assert_fails_naming(exported, &["erased and added again", "nobody can tell"]);
    }
}

/// R64.
#[tokio::test]
async fn a_blank_outline_gives_way_once_the_entries_are_back() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let (donor, added) = (consortium.customers()[0], "newcomer".parse().unwrap());
    consortium.update_with("bank", added, donor).await;
    success(consortium.command(&["refresh"]).await);

    // This is what is filed if the entries are away at that moment.
    consortium.kill("coordinator").await;
    let blank = json!({ "cursors": [], "added": [], "known_from": u64::MAX, "in_doubt": [] }).to_string();
    let filed = consortium.cluster.store("bank").join("models/outlines/1");
    fs::create_dir_all(filed.parent().unwrap()).unwrap();
    fs::write(&filed, &blank).unwrap();
    for node in consortium.nodes("coordinator") {
        fs::remove_file(node.data_dir.join("kept/models/outlines/1")).ok();
    }
    let then = ["--version", "1", "--position", "0"];
    assert_eq!(consortium.payrolls_reasons(added, &then).await["no_record"], true);
    consortium.start("coordinator");
    success(consortium.command(&["refresh"]).await);
    assert_ne!(fs::read_to_string(&filed).unwrap(), blank);
    assert_eq!(consortium.payrolls_reasons(added, &then).await["no_record"], true);
}

/// N47.
#[tokio::test]
async fn lost_entries_end_no_alert_even_if_every_coordinator_restarts() {
    let mut consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let ([leaper, late_leaper, honest], risky) = consortium.safe_and_risky().await;
    consortium.update_with("payroll", leaper, risky).await;
    consortium.update_with("payroll", late_leaper, risky).await;
    consortium.update_with("payroll", leaper, leaper).await;
    consortium.update_with("payroll", honest, honest).await;
    assert!(consortium.has_a_replay(leaper).await);

    for loss in 1..=2 {
        consortium.stop("coordinator").await;
        fs::remove_dir_all(consortium.cluster.store("bank").join("overlay/entries")).unwrap();
        consortium.start("coordinator");
        consortium.update_with("payroll", late_leaper, late_leaper).await;
        assert!(consortium.has_a_replay(leaper).await, "the alert has ended at loss {loss}");
        assert!(consortium.has_a_replay(late_leaper).await && !consortium.has_a_replay(honest).await);
    }
    success(consortium.command(&["refresh"]).await);
    assert!(consortium.has_a_replay(leaper).await, "the next version has not heard of it");
}

/// What is left of N47, a known issue. The standby has the peaks, and is up before payroll sends its rows again.
#[tokio::test]
#[should_panic(expected = "the alert has ended")]
async fn lost_entries_end_no_alert_if_only_the_standbys_disk_has_the_peaks() {
    let mut consortium =
        Consortium::up_with(world(), |it| it.amendments.push("privacy.label_epsilon = 'off'".into())).await;
    consortium.train().await;
    let ([leaper, honest, _], risky) = consortium.safe_and_risky().await;
    consortium.update_with("payroll", leaper, risky).await;
    consortium.update_with("payroll", leaper, leaper).await;
    assert!(consortium.has_a_replay(leaper).await);

    let former = consortium.leader().await;
    let other = consortium.nodes("coordinator").into_iter().find(|it| it.name != former.name).unwrap();
    consortium.stop("coordinator").await;
    consortium.kill("payroll-embedder").await;
    fs::remove_dir_all(consortium.cluster.store("bank").join("overlay/entries")).unwrap();
    fs::remove_dir_all(other.data_dir.join("peaks")).ok();
    consortium.start(&other.name);
    consortium.leader().await;
    consortium.start(&former.name);
    consortium.ready("coordinator").await;
    consortium.start("payroll-embedder");
    consortium.ready("payroll-embedder").await;
    consortium.update_with("payroll", honest, honest).await;
    // On a busy machine the standby may take over, and an alert that it has kept shows no fix.
    let has_led = consortium.leader().await.name == other.name;
    assert!(has_led && consortium.has_a_replay(leaper).await, "the alert has ended");
}

#[tokio::test]
async fn a_replaced_versions_reasons_outlast_a_later_loss_of_entries() {
    let consortium = Consortium::under(world(), &[]).await;
    consortium.train().await;
    let (donor, added) = (consortium.customers()[0], "newcomer".parse().unwrap());
    consortium.update_with("bank", added, donor).await;
    success(consortium.command(&["refresh"]).await);
    let store = consortium.cluster.store("bank");
    eventually("the outline is filed", async || store.join("models/outlines/1").exists()).await;
    fs::remove_dir_all(store.join("overlay/entries")).unwrap();
    assert_eq!(consortium.payrolls_reasons(added, &["--version", "1"]).await["no_record"], true);
}

#[tokio::test]
async fn an_outline_that_the_store_loses_is_put_back_and_none_is_made_up() {
    let mut consortium =
        Consortium::up_with(world(), |it| it.amendments.push("keep_versions = 0".into())).await;
    consortium.train().await;
    let (returner, dir) = (consortium.customers()[0], consortium.cluster.dir.clone());
    success(consortium.command(&["erase", returner.as_str()]).await);
    let returned = consortium.update_with("bank", returner, returner).await.to_string();
    eventually("payroll has answered", async || consortium.ask_each(returner).await[0].missing.is_empty())
        .await;
    let explain = ["explain", "--logged", returner.as_str()];
    eventually("it is logged", async || consortium.command(&explain).await.status.success()).await;
    success(consortium.command(&["refresh"]).await);
    let (operator, filed) =
        (consortium.operator(), consortium.cluster.store("bank").join("models/outlines/1"));
    eventually("it has left", async || operator.record().await.unwrap().serving.departed.is_none()).await;
    let copies =
        consortium.nodes("coordinator").into_iter().map(|it| it.data_dir.join("kept/models/outlines/1"));
    let copies = Vec::from_iter(copies);
    eventually("the outline is copied", async || copies.iter().any(|it| it.exists())).await;
    let then = ["--version", "1", "--position", "0", "--revision", &returned];

    consortium.kill("coordinator").await;
    fs::remove_file(&filed).unwrap();
    let (slopes, codes, release) =
        (dir.join("slopes.json"), dir.join("codes.toml"), dir.join("release.json"));
    let export = ["export", "slopes", "--member", "payroll", "--out", text(&slopes)];
    for options in [&then[..], &then[..2]] {
        assert_fails_naming(consortium.command(&[&export, options].concat()).await, &["lost the outline"]);
    }
    let reasons = consortium.command(&["reasons", "--version", "1", returner.as_str()]).await;
    assert_fails_naming(reasons, &["lost the outline"]);
    // With no revision, the slopes are for the rows from before any return. Those make no notice.
    let erased = consortium.payrolls_reasons(returner, &then[..4]).await;
    assert_eq!(erased["no_record"], false);
    fs::write(&codes, "[[reason]]\ncode = 'P'\ntext = 'Pay'\ncolumns = ['*']").unwrap();
    let config = consortium.nodes("payroll-trainer")[0].config.clone();
    let ask =
        ["notice", "release", "--config", text(&config), "--slopes", text(&slopes), "--codes", text(&codes)];
    fs::write(&release, success(tribunal(&[&ask[..], &[returner.as_str()]].concat()).await)).unwrap();
    let notice =
        consortium.command(&["notice", "write", "--logged", returner.as_str(), text(&release)]).await;
    assert_fails_naming(notice, &["lost the outline"]);

    consortium.start("coordinator");
    eventually("the outline is put back", async || filed.exists()).await;
    assert_eq!(consortium.payrolls_reasons(returner, &then).await["no_record"], true);
}

#[tokio::test]
async fn reasons_know_of_a_return_that_a_restored_ledger_has_yet_to_announce() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let ([returned, other], ledger) = (consortium.customers().as_chunks().0[0], consortium.ledger());
    success(consortium.command(&["erase", returned.as_str()]).await);
    let backup = ledger.get(control::ledger::keys::OVERLAY).await.unwrap().unwrap();
    let revision = consortium.update_with("bank", returned, other).await.to_string();
    let options = ["--position", "0", "--revision", &revision];
    let before = consortium.payrolls_reasons(returned, &options).await;
    assert_eq!(before["no_record"], true);

    consortium.kill("coordinator").await;
    ledger.put(control::ledger::keys::OVERLAY, backup.value, &[]).await.unwrap();
    assert_eq!(consortium.payrolls_reasons(returned, &options).await, before);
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
