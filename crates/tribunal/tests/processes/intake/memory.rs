//! What the alerts remember of updates, once other versions have come.

use arrow_array::new_null_array;
use client::AlertKind;
use control::operator::Published;
use rustix::process::Signal;
use tokio::task::JoinSet;

use super::*;

impl Consortium {
    pub(super) async fn has_a_replay(&self, customer: CustomerId) -> bool {
        let alerts = self.ask_each(customer).await.remove(0).alerts;
        alerts.iter().any(|it| it.kind == AlertKind::Replay && it.member.as_deref() == Some("payroll"))
    }

    pub(super) async fn lose_the_entries(&mut self) {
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
    pub(super) async fn safe_and_risky(&self) -> ([CustomerId; 3], CustomerId) {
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
        let published = consortium.operator().approve(None, <_>::default(), |_| ()).await.unwrap();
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
    consortium.state_all_updates("payroll").await;
    approve(hold(&["refresh"]).await).await;
    assert_eq!(replays().await, [true, true, true, false]);

    let clear = ["repair", "clear-alerts", "--member", "payroll"];
    let warning = approve(hold(&[&clear[..], &[early.as_str(), worse.as_str()]].concat()).await).await;
    assert_eq!(replays().await, [false, true, true, false]);
    assert!(warning.contains(&format!("nothing was cleared for {worse},")), "{warning}");
}

#[tokio::test]
async fn a_clearing_that_is_approved_only_after_a_night_still_clears() {
    let hour = (std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() / 3600 + 12) % 24;
    let schedule = format!("schedule.at_utc = '{hour:02}:00'");
    let terms = ["privacy.label_epsilon = 'off'", "gates.approval = true", &schedule];
    let mut consortium = Consortium::under(world(), &terms).await;
    consortium.restart_with_a_movable_clock("coordinator").await;
    let operator = consortium.operator();
    let until = async |what, holds: &dyn Fn(&commit::Record) -> bool| {
        eventually(what, async || operator.record().await.is_ok_and(|record| holds(&record))).await
    };
    until("the schedule begins", &|record| !record.nights.done().is_empty()).await;
    let train = tokio::spawn(consortium.command(&["train"]));
    until("the candidate waits", &|record| record.waiting().is_some()).await;
    success(consortium.command(&["approve"]).await);
    success(train.await.unwrap());
    let ([cleared, other, _], risky) = consortium.safe_and_risky().await;
    for customer in [cleared, other] {
        consortium.update_with("payroll", customer, risky).await;
        consortium.update_with("payroll", customer, customer).await;
    }

    let clear = ["repair", "clear-alerts", "--member", "payroll", cleared.as_str()];
    let clearing = tokio::spawn(consortium.command(&clear));
    until("the clearing waits", &|record| record.waiting().is_some()).await;
    consortium.go_to_day(1);
    until("the night is served", &|record| record.serving.version() == Some(charter::Version(2))).await;
    assert!(consortium.has_a_replay(cleared).await);
    success(consortium.command(&["approve"]).await);
    success(clearing.await.unwrap());
    assert_eq!([consortium.has_a_replay(cleared).await, consortium.has_a_replay(other).await], [false, true]);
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
        self.state_position(
            "payroll",
            self.operator().head().await.unwrap().summary.floor("payroll").position(),
        );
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

/// N48.
#[tokio::test]
async fn a_coordinator_that_slept_through_a_clearing_does_not_bring_the_alert_back() {
    let mut consortium =
        Consortium::up_with(world(), |it| it.amendments.push("privacy.label_epsilon = 'off'".into())).await;
    consortium.train().await;
    let ([leaper, honest, _], risky) = consortium.safe_and_risky().await;
    consortium.update_with("payroll", leaper, risky).await;
    consortium.update_with("payroll", leaper, leaper).await;
    consortium.kill("payroll-embedder").await;
    success(consortium.command(&["rollback", "--to", "1"]).await);
    consortium.start("payroll-embedder");
    consortium.payroll_returns_to_its_alert([leaper, honest]).await;

    let sleeper = consortium.leader().await;
    let other = consortium.nodes("coordinator").into_iter().find(|it| it.name != sleeper.name).unwrap();
    sleeper.signal(Signal::STOP);
    success(consortium.command(&["repair", "clear-alerts", "--member", "payroll", leaper.as_str()]).await);
    assert!(!consortium.has_a_replay(leaper).await);
    consortium.kill("payroll-embedder").await;
    success(consortium.command(&["rollback", "--to", "3"]).await);
    consortium.kill(&other.name).await;
    sleeper.signal(Signal::CONT);
    success(consortium.command(&["rollback", "--to", "3"]).await);
    consortium.start("payroll-embedder");
    consortium.ready("payroll-embedder").await;
    consortium.update_with("payroll", honest, honest).await;
    assert!(!consortium.has_a_replay(leaper).await);
    success(consortium.command(&["refresh"]).await);
    assert!(!consortium.has_a_replay(leaper).await);
}

/// N52. Both leaps are in the seals of the version that is rolled back, and an update had a part in only one.
#[tokio::test]
async fn a_refresh_before_the_member_has_returned_keeps_the_alerts_that_only_seals_raised() {
    let mut consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let ([leaper, never_updated, honest], risky) = consortium.safe_and_risky().await;
    let table = fs::read(consortium.file("payroll")).unwrap();
    consortium.update_with("payroll", leaper, risky).await;
    consortium.export("payroll", &[(leaper, risky), (never_updated, risky)]);
    consortium.state_all_updates("payroll").await;
    success(consortium.command(&["refresh"]).await);
    fs::write(consortium.file("payroll"), table).unwrap();
    consortium.update_with("payroll", leaper, leaper).await;
    consortium.state_all_updates("payroll").await;
    success(consortium.command(&["refresh"]).await);
    assert!(consortium.has_a_replay(leaper).await && consortium.has_a_replay(never_updated).await);

    consortium.kill("payroll-embedder").await;
    success(consortium.command(&["rollback", "--to", "1"]).await);
    consortium.refresh_past_the_leap(leaper).await;
    consortium.payroll_returns_to_its_alert([leaper, honest]).await;
    assert!(consortium.has_a_replay(never_updated).await, "the rollback has ended the alert");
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
        // This row may cross the erasure, and so be withheld. It must raise no alert either way.
        let intake = self.intake("payroll");
        let crossing = intake.update("crossing", self.lent("payroll", &[(erased, erased)])).await.unwrap();
        intake.served(crossing.position).await.unwrap();
        assert!(!self.has_a_replay(erased).await, "the erased rows have raised an alert");
        self.until_payroll_has_the_erasures_of(erased).await;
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
    consortium.state_all_updates("bank").await;
    success(consortium.command(&["refresh"]).await);
    assert!(!consortium.has_a_replay(erased).await, "the erased rows have raised an alert");
    assert!(consortium.has_a_replay(returned).await, "the alert has ended");
}

/// N51. A run has put both leaps in the alert history.
#[tokio::test]
async fn the_alert_history_does_not_outlast_an_erasure() {
    let (consortium, [erased, returned, _]) = leaps_around_an_erasure().await;
    let refresh_with = async |customer| {
        consortium.export("bank", &[(customer, customer)]);
        consortium.state_all_updates("bank").await;
        success(consortium.command(&["refresh"]).await);
    };
    refresh_with(returned).await;
    assert!(consortium.has_a_replay(erased).await);
    consortium.erase_and_add_again(erased).await;
    consortium.update_with("payroll", erased, erased).await;
    for _ in 0..2 {
        refresh_with(erased).await;
        assert!(!consortium.has_a_replay(erased).await, "the erased rows have raised an alert");
        assert!(consortium.has_a_replay(returned).await, "the alert has ended");
    }
}

/// N51.
#[tokio::test]
async fn an_erasure_that_the_bank_loses_and_hands_in_by_a_repair_ends_the_peaks() {
    let (mut consortium, customers @ [erased, ..]) = leaps_around_an_erasure().await;
    lab::campaign::disk::snapshot(&consortium.cluster.store("bank").join("updates")).unwrap();
    success(consortium.command(&["erase", erased.as_str()]).await);
    consortium.put_back("bank", false).await;
    consortium.lose_the_entries().await;
    let intake = consortium.intake("bank");
    eventually("the loss is noticed", async || intake.lost().await.is_ok_and(|it| it.is_some())).await;
    let repair = ["repair", "lost-updates", "--member", "bank", "--erase", erased.as_str(), "--give-up"];
    success(consortium.command(&repair).await);
    // A row that the bank sent before the members had handed the erasure back would be withheld.
    let store = cluster::store::Store::open(&consortium.cluster.operator_config().unwrap().store).unwrap();
    eventually("the bank has both erasures", async || {
        let log = updates::LogView::read(&store, &<_>::default()).await.unwrap();
        log.index().register().of(&erased.key()).len() == 2
    })
    .await;
    consortium.update_with("bank", erased, erased).await;
    consortium.only_the_leap_after_an_erasure_counts(customers).await;
}

/// N34. The bank adds customers whom its table lacks, and no row of theirs ever changes.
#[tokio::test]
async fn new_towers_give_no_added_customer_a_replay() {
    const ON_THE_ROSTER: usize = 20_000;
    let world = synth::Settings { customers: ON_THE_ROSTER as u64 + 6000, ..world() };
    let consortium = Consortium::under(world, &["privacy.label_epsilon = 'off'"]).await;
    let own = Vec::from_iter(consortium.customers().into_iter().map(|it| (it, it)));
    let (table, (sealed, added)) =
        (Records::read(&consortium.file("bank")).unwrap(), own.split_at(ON_THE_ROSTER));
    let rows = MEMBERS.map(|member| consortium.lend(member, added));
    let train_on = async |customers: &[(CustomerId, CustomerId)]| {
        table.borrowed(customers.iter().copied()).unwrap().write(&consortium.file("bank")).unwrap();
        let description = "source = 'bank.parquet'\ncontains_updates = 0\nmax_loss = 0.33";
        std::fs::write(consortium.settings.data.join("bank.toml"), description).unwrap();
        consortium.train().await;
    };
    train_on(sealed).await;
    for (member, rows) in MEMBERS.iter().zip(&rows) {
        success(consortium.command(&["update", "--member", member, text(rows)]).await);
    }
    // Fewer customers give other towers.
    train_on(&sealed[..ON_THE_ROSTER * 7 / 10]).await;
    let answers =
        consortium.client().score_all(&consortium.customers()[ON_THE_ROSTER..], false).await.unwrap();
    assert!(answers.iter().all(|it| it.risk.is_some()));
    assert_eq!(answers.iter().flat_map(|it| &it.alerts).filter(|it| it.kind == AlertKind::Replay).count(), 0);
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
async fn lost_entries_end_no_alert() {
    let consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let ([leaper, returner, bystander], risky) = consortium.safe_and_risky().await;
    consortium.update_with("payroll", leaper, risky).await;
    consortium.update_with("payroll", leaper, leaper).await;
    consortium.erase_and_add_again(returner).await;
    assert!(consortium.has_a_replay(leaper).await);
    consortium.lose_entries(bystander).await;
    assert!(consortium.has_a_replay(leaper).await, "the alert has ended");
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

/// Payroll leaps, the entries are lost, and so are the peaks of the coordinator that then leads. Payroll's embedders are
/// down, and so is the other coordinator, whose name is returned.
async fn with_the_peaks_only_at_a_standby() -> (Consortium, [CustomerId; 2], String) {
    let mut consortium =
        Consortium::up_with(world(), |it| it.amendments.push("privacy.label_epsilon = 'off'".into())).await;
    consortium.train().await;
    let ([leaper, honest, _], risky) = consortium.safe_and_risky().await;
    consortium.update_with("payroll", leaper, risky).await;
    consortium.update_with("payroll", leaper, leaper).await;
    assert!(consortium.has_a_replay(leaper).await);

    let standby = consortium.leader().await.name;
    consortium.stop("coordinator").await;
    consortium.kill("payroll-embedder").await;
    fs::remove_dir_all(consortium.cluster.store("bank").join("overlay/entries")).unwrap();
    consortium.lead_with_no_peaks(&standby).await;
    (consortium, [leaper, honest], standby)
}

impl Consortium {
    pub(super) async fn until_collected_anew(&self) {
        let operator = self.operator();
        let active = operator.record().await.unwrap().serving.active.clone().unwrap();
        let origin = commit::overlay::Origin::of(&active, "bank");
        let is_collected = async || {
            let summary = operator.head().await.unwrap().summary;
            !summary.restarted.is_empty() && summary.behind(&origin).is_empty()
        };
        eventually("the updates are collected anew", is_collected).await;
        self.ready("payroll-embedder").await;
    }

    pub(super) async fn lead_with_no_peaks(&mut self, standby: &str) {
        let other = self.nodes("coordinator").into_iter().find(|it| it.name != standby).unwrap();
        fs::remove_dir_all(other.data_dir.join("peaks")).ok();
        fs::remove_dir_all(self.cluster.store("bank").join("handed-peaks")).ok();
        self.start(&other.name);
        self.leader().await;
    }
}

/// N47.
#[tokio::test]
async fn lost_entries_end_no_alert_if_only_the_standbys_disk_has_the_peaks() {
    let (mut consortium, customers, standby) = with_the_peaks_only_at_a_standby().await;
    consortium.start(&standby);
    consortium.ready("coordinator").await;
    consortium.start("payroll-embedder");
    consortium.payroll_returns_to_its_alert(customers).await;
}

/// N47.
#[tokio::test]
async fn an_alert_is_there_before_and_after_a_standby_returns_with_its_peak() {
    let (mut consortium, [leaper, honest], standby) = with_the_peaks_only_at_a_standby().await;
    consortium.start("payroll-embedder");
    consortium.until_collected_anew().await;
    consortium.update_with("payroll", honest, honest).await;
    assert!(consortium.has_a_replay(leaper).await, "the alert is absent");
    consortium.start(&standby);
    consortium.ready("coordinator").await;
    assert!(consortium.has_a_replay(leaper).await);
    success(consortium.command(&["score", "--receipt", leaper.as_str()]).await);
    success(consortium.command(&["refresh"]).await);
    consortium.payroll_returns_to_its_alert([leaper, honest]).await;
}

/// N47.
#[tokio::test]
async fn a_standby_hands_over_the_peaks_of_a_version_that_is_no_longer_kept() {
    let terms = ["privacy.label_epsilon = 'off'", "keep_versions = 1"].map(String::from);
    let mut consortium = Consortium::up_with(world(), |it| it.amendments.extend(terms)).await;
    consortium.train().await;
    success(consortium.command(&["refresh"]).await);
    let ([leaper, honest, _], risky) = consortium.safe_and_risky().await;
    consortium.update_with("payroll", leaper, risky).await;
    consortium.update_with("payroll", leaper, leaper).await;
    consortium.kill("payroll-embedder").await;
    for version in ["1", "2"] {
        success(consortium.command(&["rollback", "--to", version]).await);
    }
    let standby = consortium.leader().await.name;
    consortium.stop("coordinator").await;
    consortium.lead_with_no_peaks(&standby).await;
    consortium.start(&standby);
    consortium.ready("coordinator").await;
    consortium.start("payroll-embedder");
    consortium.payroll_returns_to_its_alert([leaper, honest]).await;
}

/// No node has the peak any more, and nothing tells which of the rows that are collected anew had one.
#[tokio::test]
async fn lost_entries_end_no_alert_even_if_every_coordinator_has_lost_its_disk() {
    let (mut consortium, [leaper, honest], _) = with_the_peaks_only_at_a_standby().await;
    consortium.start("payroll-embedder");
    consortium.until_collected_anew().await;
    consortium.update_with("payroll", honest, honest).await;
    let answers = consortium.ask_each(leaper).await;
    assert!(answers.iter().all(|it| it.risk.is_some() && it.missing.is_empty()), "{answers:?}");
    assert!(consortium.has_a_replay(leaper).await, "the alert has ended");
    consortium.state_all_updates("payroll").await;
    success(consortium.command(&["refresh"]).await);
    consortium.payroll_returns_to_its_alert([leaper, honest]).await;
    success(consortium.command(&["repair", "clear-alerts", "--member", "payroll", leaper.as_str()]).await);
    assert!(!consortium.has_a_replay(leaper).await, "the bank cannot clear it");
}

#[tokio::test]
async fn a_run_waits_for_the_rows_whose_peaks_are_lost_although_its_table_contains_them() {
    let (mut consortium, [leaper, honest], _) = with_the_peaks_only_at_a_standby().await;
    let operator = consortium.operator();
    let summary = async || operator.head().await.unwrap().summary;
    eventually("the loss is known", async || !summary().await.restarted.is_empty()).await;
    consortium.state_position("payroll", summary().await.floor("payroll").position());
    let refresh = tokio::spawn(consortium.command(&["refresh"]));
    eventually("the run waits for payroll", async || {
        let status = consortium.command(&["status", "--json"]).await.stdout;
        String::from_utf8_lossy(&status).contains("updates that the bank has lost")
            || operator.record().await.unwrap().serving.next.is_some()
    })
    .await;
    consortium.start("payroll-embedder");
    success(refresh.await.unwrap());
    consortium.payroll_returns_to_its_alert([leaper, honest]).await;
}

/// Their unknown peaks must not pass for an improvement that all of them see.
#[tokio::test]
async fn members_whose_peaks_are_all_lost_do_not_excuse_each_other_even_for_an_added_customer() {
    let mut consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let ([safe, untouched, honest], risky) = consortium.safe_and_risky().await;
    let added: CustomerId = "newcomer".parse().unwrap();
    let active = consortium.operator().record().await.unwrap().serving.active.clone().unwrap();
    for customer in [safe, added] {
        for member in &active.manifest.contents.members {
            consortium.update_with(member, customer, safe).await;
        }
        consortium.update_with("payroll", customer, risky).await;
        consortium.update_with("payroll", customer, safe).await;
        assert!(consortium.has_a_replay(customer).await);
    }
    consortium.stop("coordinator").await;
    for folder in ["overlay/entries", "handed-peaks"] {
        fs::remove_dir_all(consortium.cluster.store("bank").join(folder)).ok();
    }
    consortium
        .nodes("coordinator")
        .iter()
        .for_each(|it| fs::remove_dir_all(it.data_dir.join("peaks")).unwrap());
    consortium.start("coordinator");
    consortium.until_collected_anew().await;
    consortium.update_with("payroll", honest, honest).await;
    for when in ["after the loss", "in the next version"] {
        consortium.until_all_have_answered(added).await;
        for (customer, has_leapt) in [(safe, true), (added, true), (untouched, false)] {
            assert_eq!(consortium.has_a_replay(customer).await, has_leapt, "{customer} {when}");
        }
        success(consortium.command(&["refresh"]).await);
    }
}

/// J1. The customer's one update changes nothing, and the rollback's table contains it.
#[tokio::test]
async fn what_only_seals_raised_outlasts_a_rollback_until_the_risky_tables_run_is_voided() {
    let consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let ([honest, leaper, _], risky) = consortium.safe_and_risky().await;
    let table = fs::read(consortium.file("payroll")).unwrap();
    consortium.update_with("payroll", honest, honest).await;
    consortium.state_all_updates("payroll").await;
    success(consortium.command(&["refresh"]).await);
    consortium.export("payroll", &[(honest, risky)]);
    success(consortium.command(&["refresh"]).await);
    fs::write(consortium.file("payroll"), table).unwrap();
    success(consortium.command(&["refresh"]).await);
    assert!(consortium.has_a_replay(honest).await);

    let said = consortium.command(&["rollback", "--to", "2"]).await;
    assert!(String::from_utf8_lossy(&said.stderr).contains("void-run --member MEMBER --run 3"), "{said:?}");
    assert!(consortium.has_a_replay(honest).await, "the rollback has ended the alert");
    for donor in [risky, leaper] {
        consortium.update_with("payroll", leaper, donor).await;
    }
    let void = |run| consortium.command(&["repair", "void-run", "--member", "payroll", "--run", run]);
    assert_fails_naming(void("9").await, &["run 9 cannot be voided", "4, 3"]);
    success(void("3").await);
    for _ in 0..2 {
        assert!(!consortium.has_a_replay(honest).await, "the voided table has left a peak");
        assert!(consortium.has_a_replay(leaper).await, "another peak was voided too");
        success(consortium.command(&["refresh"]).await);
    }
}

/// J1 and J2. Payroll's second table finds two customers risky, and its third does so only for one. No coordinator's disk
/// survives.
#[tokio::test]
async fn a_lost_shard_of_the_history_ends_no_alert_and_forgets_no_peak() {
    let mut consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let (all @ [leaper, late_leaper, _], risky) = consortium.safe_and_risky().await;
    let table = fs::read(consortium.file("payroll")).unwrap();
    for customer in [leaper, late_leaper] {
        fs::write(consortium.file("payroll"), &table).unwrap();
        consortium.export("payroll", &[(customer, risky)]);
        success(consortium.command(&["refresh"]).await);
    }
    consortium.stop("coordinator").await;
    for folder in ["sealed/3/alert-history/shards", "handed-peaks"] {
        fs::remove_dir_all(consortium.cluster.store("bank").join(folder)).ok();
    }
    consortium.nodes("coordinator").iter().for_each(|it| fs::remove_dir_all(&it.data_dir).unwrap());
    consortium.start("coordinator");
    fs::write(consortium.file("payroll"), &table).unwrap();
    for customer in all {
        consortium.update_with("payroll", customer, customer).await;
    }
    for command in ["status", "rollback --to 1", "refresh"] {
        success(consortium.command(&Vec::from_iter(command.split(' '))).await);
        let replays = futures::future::join_all(all.map(|it| consortium.has_a_replay(it))).await;
        assert_eq!(replays, [true, true, false], "after {command}");
    }
}

#[tokio::test]
async fn customers_whom_a_table_leaves_out_get_no_replay_unless_a_row_that_is_served_has_leapt() {
    let consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let ([safe, ..], risky) = consortium.safe_and_risky().await;
    let mut own = Vec::from_iter(consortium.customers().into_iter().map(|it| (it, it)));
    own.sort_by_key(|it| it.0 != risky);
    let (left_out, others) = own.split_at(300);
    let rows = consortium.cluster.dir.join("left-out.parquet");
    fs::copy(consortium.lend("payroll", left_out), &rows).unwrap();
    let table = fs::read(consortium.file("payroll")).unwrap();
    let send = async || success(consortium.command(&["update", "--member", "payroll", text(&rows)]).await);
    let replays = async || {
        let customers = Vec::from_iter(left_out.iter().map(|it| it.0));
        let answers = consortium.client().score_all(&customers, false).await.unwrap();
        answers.iter().flat_map(|it| &it.alerts).filter(|it| it.kind == AlertKind::Replay).count()
    };
    send().await;
    fs::copy(consortium.lend("payroll", others), consortium.file("payroll")).unwrap();
    consortium.state_all_updates("payroll").await;
    for night in 1..=2 {
        success(consortium.command(&["refresh"]).await);
        assert_eq!(replays().await, 0, "while payroll is missing, on night {night}");
    }
    send().await;
    assert_eq!(replays().await, 0, "once the same rows have been sent again");
    success(consortium.command(&["refresh"]).await);
    assert_eq!(replays().await, 0, "in the version after that");

    consortium.delete("payroll", risky).await;
    assert!(consortium.has_a_replay(risky).await, "no record is now served in place of the riskiest row");
    fs::write(consortium.file("payroll"), table).unwrap();
    consortium.update_with("payroll", risky, safe).await;
    success(consortium.command(&["refresh"]).await);
    assert_eq!(replays().await, 1, "once the table has them");
}

/// The bank clears the leap from a table's risky row to an update. The next tables contain that update, and the last has
/// the risky row again, so that is served. Returns whether the same update then gets a `replay`.
async fn leaps_again_after_a_clearing(table_catches_up: bool) -> bool {
    let consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let ([safe, ..], leaper) = consortium.safe_and_risky().await;
    let table = fs::read(consortium.file("payroll")).unwrap();
    consortium.update_with("payroll", leaper, safe).await;
    if table_catches_up {
        consortium.export("payroll", &[(leaper, safe)]);
        consortium.state_all_updates("payroll").await;
    }
    success(consortium.command(&["repair", "clear-alerts", "--member", "payroll", leaper.as_str()]).await);
    consortium.update_with("payroll", leaper, safe).await;
    assert!(!consortium.has_a_replay(leaper).await);
    fs::write(consortium.file("payroll"), table).unwrap();
    consortium.state_all_updates("payroll").await;
    success(consortium.command(&["refresh"]).await);
    consortium.update_with("payroll", leaper, safe).await;
    consortium.has_a_replay(leaper).await
}

#[tokio::test]
async fn a_table_that_turns_risky_after_a_clearing_sets_a_peak() {
    assert!(leaps_again_after_a_clearing(true).await);
}

#[tokio::test]
async fn so_does_one_whose_risky_row_only_comes_to_outrank_the_cleared_update() {
    assert!(leaps_again_after_a_clearing(false).await, "the row that was served set no peak");
}

#[tokio::test]
async fn the_bank_can_clear_an_unknown_peak_although_the_table_is_safer_than_the_update() {
    let mut consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let ([customer, bystander, _], risky) = consortium.safe_and_risky().await;
    consortium.update_with("payroll", customer, risky).await;
    consortium.stop("coordinator").await;
    fs::remove_dir_all(consortium.cluster.store("bank").join("overlay/entries")).unwrap();
    fs::remove_dir_all(consortium.cluster.store("bank").join("handed-peaks")).ok();
    consortium.nodes("coordinator").iter().for_each(|it| fs::remove_dir_all(&it.data_dir).unwrap());
    consortium.start("coordinator");
    consortium.update_with("payroll", bystander, bystander).await;
    assert!(consortium.has_a_replay(customer).await);
    success(consortium.command(&["repair", "clear-alerts", "--member", "payroll", "--all"]).await);
    assert!(!consortium.has_a_replay(customer).await);
}

/// Version 2's table contains a leap that version 1 was sent as an update.
async fn with_a_leap_sealed() -> (Consortium, [CustomerId; 2]) {
    let consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let ([leaper, honest, _], risky) = consortium.safe_and_risky().await;
    for (customer, donor) in [(leaper, risky), (leaper, leaper), (honest, honest)] {
        consortium.update_with("payroll", customer, donor).await;
    }
    consortium.state_all_updates("payroll").await;
    success(consortium.command(&["refresh"]).await);
    (consortium, [leaper, honest])
}

#[tokio::test]
async fn an_alert_on_an_update_outlasts_a_rollback_from_a_version_that_the_store_has_lost() {
    let (mut consortium, [leaper, honest]) = with_a_leap_sealed().await;
    assert!(consortium.has_a_replay(leaper).await);
    consortium.stop("coordinator").await;
    fs::remove_dir_all(consortium.cluster.store("bank").join("sealed/2")).unwrap();
    consortium.nodes("coordinator").iter().for_each(|it| _ = fs::remove_dir_all(it.data_dir.join("cache")));
    consortium.start("coordinator");
    success(consortium.command(&["rollback"]).await);
    consortium.update_with("payroll", honest, honest).await;
    assert!(consortium.has_a_replay(leaper).await, "the alert has ended");
}

#[tokio::test]
async fn an_alert_on_an_update_outlasts_the_loss_of_the_next_versions_history() {
    let (consortium, [leaper, honest]) = with_a_leap_sealed().await;
    fs::remove_dir_all(consortium.cluster.store("bank").join("sealed/2/alert-history")).unwrap();
    success(consortium.command(&["refresh"]).await);
    assert!(consortium.has_a_replay(leaper).await && !consortium.has_a_replay(honest).await);
}

#[tokio::test]
async fn a_run_waits_for_no_rows_that_the_banks_lost_erasure_holds_up() {
    let mut consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    success(consortium.command(&["erase", consortium.customers()[0].as_str()]).await);
    let other = consortium.customers()[1];
    consortium.update_with("payroll", other, other).await;
    for part in ["coordinator", "bank-embedder"] {
        consortium.stop(part).await;
        consortium.nodes(part).iter().for_each(|it| fs::remove_dir_all(&it.data_dir).unwrap());
    }
    for folder in ["overlay/entries", "updates", "handed-peaks"] {
        fs::remove_dir_all(consortium.cluster.store("bank").join(folder)).ok();
    }
    consortium.start("coordinator");
    consortium.start("bank-embedder");
    let give_up = ["repair", "lost-updates", "--member", "bank", "--give-up"];
    eventually("the loss is given up", async || consortium.command(&give_up).await.status.success()).await;
    consortium.state_all_updates("bank").await;
    // Until the leader has heard that, it is right to wait.
    eventually("the leader knows that the bank cannot catch up", async || {
        let status = consortium.operator().status().await;
        status.is_ok_and(|it| {
            it.lagging.get("bank").is_some_and(|lag| lag.contains("only a table that states"))
        })
    })
    .await;
    let said = consortium.command(&["train", "--epochs", "1"]).await;
    assert!(!String::from_utf8_lossy(&said.stderr).contains("waits for the embedders to send"), "{said:?}");
    success(said);
}
