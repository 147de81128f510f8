//! What the embedders' journals put back after a restore, and the repair by hand when they are gone too.

use client::Status;
use cluster::store::{Store, StoreConfig};
use lab::campaign::disk::{self, Damage};

use super::*;

impl Consortium {
    pub(super) async fn is_unknown(&self, customer: CustomerId) -> bool {
        self.ask_each(customer).await.iter().all(|it| it.reason.as_deref() == Some("unknown customer"))
    }

    pub(super) async fn put_back(&mut self, member: &str, with_journals: bool) {
        let embedders = format!("{member}-embedder");
        self.kill(&embedders).await;
        let updates = self.cluster.store(member).join("updates");
        Damage::Old.befall(&updates).unwrap();
        if !with_journals {
            self.lose_journals(member);
        }
        self.start(&embedders);
        self.ready(&embedders).await;
    }
}

#[tokio::test]
async fn an_erasure_that_nobody_has_collected_outlives_a_restore() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [erased, other] = consortium.customers().as_chunks().0[0];
    consortium.update_with("bank", other, other).await;
    consortium.kill("coordinator").await;
    disk::snapshot(&consortium.cluster.store("bank").join("updates")).unwrap();
    let (intake, monday) = (consortium.intake("bank"), consortium.lent("bank", &[(erased, erased)]));
    let updated = intake.update("monday", monday.clone()).await.unwrap();
    let position = intake.erase("tuesday", &[erased]).await.unwrap().position;

    consortium.put_back("bank", true).await;
    assert_eq!(intake.lost().await.unwrap(), None);
    assert_eq!(intake.update("monday", monday).await.unwrap(), updated, "a retry undoes nothing");
    let error = intake.served_as("never sent", position).await.unwrap_err();
    assert!(error.to_string().contains("send it again"), "{error}");
    consortium.start("coordinator");
    intake.served_as("tuesday", position).await.unwrap();
    assert!(consortium.is_unknown(erased).await);

    // An operator who repairs all the same, and forgets the erasure, does no harm.
    let monday = consortium.lend("bank", &[(erased, erased)]);
    success(consortium.command(&["repair", "lost-updates", "--member", "bank", text(&monday)]).await);
    success(consortium.command(&["refresh"]).await);
    assert!(consortium.is_unknown(erased).await);
}

#[tokio::test]
async fn a_repair_by_hand_undoes_nothing_that_is_newer() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let others = Vec::from_iter(consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it)));
    let [erased, changed, twice] = others.as_chunks().0[0];
    consortium.update_with("bank", safe, safe).await;
    consortium.kill("bank-embedder").await;
    disk::snapshot(&consortium.cluster.store("bank").join("updates")).unwrap();
    consortium.start("bank-embedder");
    let monday = consortium.lend("bank", &[(erased, safe), (changed, safe), (twice, safe)]);
    let tuesday = consortium.lend("bank", &[(twice, risky)]);
    for file in [&monday, &tuesday] {
        success(consortium.command(&["update", "--member", "bank", text(file)]).await);
    }
    success(consortium.command(&["erase", erased.as_str()]).await);
    consortium.put_back("bank", false).await;
    consortium.update_with("bank", changed, risky).await;

    let repair = [
        "repair",
        "lost-updates",
        "--member",
        "bank",
        "--give-up",
        "--erase",
        erased.as_str(),
        text(&monday),
    ];
    assert_fails_naming(consortium.command(&[&repair[..], &["mistyped.csv"]].concat()).await, &["mistyped"]);
    consortium.update_with("bank", safe, safe).await;
    assert!(consortium.is_unknown(erased).await);
    let repaired = consortium.command(&[&repair[..], &[text(&tuesday)]].concat()).await;
    let warnings = String::from_utf8_lossy(&repaired.stderr);
    assert!(
        warnings.contains(&format!("rows for {erased} are withheld")),
        "it might be a return: {warnings}"
    );
    success(repaired);
    consortium.update_with("bank", safe, safe).await;
    assert!(consortium.is_unknown(erased).await);
    let held = consortium.held_from("bank").await;
    assert_eq!([&held[&changed.key()], &held[&twice.key()]], [&held[&risky.key()]; 2]);
}

#[tokio::test]
async fn a_late_repair_does_not_outrank_a_table_that_was_exported_after_the_loss() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let changed = consortium.customers().into_iter().find(|it| ![safe, risky].contains(it)).unwrap();
    consortium.update_with("payroll", safe, safe).await;
    consortium.kill("payroll-embedder").await;
    disk::snapshot(&consortium.cluster.store("payroll").join("updates")).unwrap();
    consortium.start("payroll-embedder");
    let monday = consortium.lend("payroll", &[(changed, safe)]);
    success(consortium.command(&["update", "--member", "payroll", text(&monday)]).await);
    consortium.put_back("payroll", false).await;
    let lost = consortium.noticed_loss("payroll").await;
    consortium.export("payroll", &[(changed, risky)]);
    consortium.state_position("payroll", lost.last);
    success(consortium.command(&["refresh"]).await);

    success(
        consortium
            .command(&["repair", "lost-updates", "--member", "payroll", "--give-up", text(&monday)])
            .await,
    );
    consortium.update_with("payroll", safe, safe).await;
    let held = consortium.held_from("payroll").await;
    assert_eq!(held[&changed.key()], held[&risky.key()]);
    // The version before has no other way to get the lost row.
    success(consortium.command(&["rollback"]).await);
    let held = consortium.held_from("payroll").await;
    assert_eq!(held[&changed.key()], held[&safe.key()]);
}

#[tokio::test]
async fn a_repair_asks_for_each_files_position_if_a_table_was_exported_between_the_lost_updates() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let others = Vec::from_iter(consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it)));
    let [early, late] = others.as_chunks().0[0];
    let [monday, tuesday] = [early, late].map(|it| consortium.lend("payroll", &[(it, safe)]));
    let first = consortium.send_row("payroll", early, safe).await.to_string();
    consortium.export("payroll", &[(early, risky), (late, risky)]);
    consortium.state_position("payroll", &first);
    success(consortium.command(&["refresh"]).await);
    let journal = consortium.lose_payrolls_update(late, safe).await;
    fs::remove_dir_all(journal.with_extension("away")).unwrap();

    let repair =
        ["repair", "lost-updates", "--member", "payroll", "--give-up", text(&monday), text(&tuesday)];
    assert_fails_naming(
        consortium.command(&repair).await,
        &[&format!("up to position {first}"), "--first-at"],
    );
    let last = consortium.noticed_loss("payroll").await.last.to_string();
    success(consortium.command(&[&repair[..], &["--first-at", &first, "--first-at", &last]].concat()).await);
    consortium.update_with("payroll", safe, safe).await;
    let held = consortium.held_from("payroll").await;
    assert_eq!([&held[&early.key()], &held[&late.key()]], [&held[&risky.key()], &held[&safe.key()]]);
}

#[tokio::test]
async fn a_retry_whose_id_is_lost_with_every_journal_undoes_no_erasure() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [erased, other] = consortium.customers().as_chunks().0[0];
    consortium.update_with("bank", other, other).await;
    disk::snapshot(&consortium.cluster.store("bank").join("updates")).unwrap();
    let file = consortium.lend("bank", &[(erased, erased)]);
    let monday = ["update", "--member", "bank", "--id", "monday", text(&file)];
    success(consortium.command(&monday).await);
    success(consortium.command(&["erase", erased.as_str()]).await);
    consortium.put_back("bank", false).await;
    let last = consortium.noticed_loss("bank").await.last.to_string();
    let repair = ["repair", "lost-updates", "--member", "bank", "--give-up", "--erase", erased.as_str()];
    success(consortium.command(&repair).await);

    assert_fails_naming(consortium.command(&monday).await, &[&format!("--made-after {last}")]);
    // What is known to be new is taken, and its own retries are acknowledged with no more ado.
    consortium.update_with("bank", other, other).await;
    let file = consortium.lend("bank", &[(other, other)]);
    let today = ["update", "--member", "bank", "--id", "today", text(&file)];
    success(consortium.command(&[&today[..], &["--made-after", &last]].concat()).await);
    success(consortium.command(&today).await);
    assert!(consortium.is_unknown(erased).await);
}

#[tokio::test]
async fn a_customer_whose_return_the_store_has_lost_is_not_erased_again() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [returned, other] = consortium.customers().as_chunks().0[0];
    success(consortium.command(&["erase", returned.as_str()]).await);
    consortium.kill("bank-embedder").await;
    disk::snapshot(&consortium.cluster.store("bank").join("updates")).unwrap();
    consortium.start("bank-embedder");
    consortium.update_with("bank", returned, returned).await;
    consortium.put_back("bank", false).await;
    let intake = consortium.intake("bank");
    eventually("the loss is noticed", async || intake.lost().await.unwrap().is_some()).await;
    consortium.update_with("bank", other, other).await;
    assert!(!consortium.is_unknown(returned).await);

    // The served version has passed the loss, so nothing lags, and the operator must be told all the same.
    eventually("status names it", async || consortium.is_said_to_have_lost_updates("bank").await).await;
    let doctor = consortium.command(&["doctor"]).await;
    assert!(!doctor.status.success() && String::from_utf8_lossy(&doctor.stdout).contains("lost the updates"));

    let file = consortium.lend("bank", &[(returned, returned)]);
    let repair = ["repair", "lost-updates", "--member", "bank", "--give-up", text(&file)];
    success(consortium.command(&repair).await);
    consortium.update_with("bank", other, other).await;
    assert!(!consortium.is_unknown(returned).await);
    eventually("nobody lags", async || consortium.status().await.lagging.is_empty()).await;
}

#[tokio::test]
async fn a_receipt_that_finds_an_entry_lost_has_it_made_again() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [customer, other] = consortium.customers().as_chunks().0[0];
    consortium.update_with("payroll", customer, other).await;
    fs::remove_dir_all(consortium.cluster.store("bank").join("overlay/entries")).unwrap();
    let score = ["score", "--receipt", customer.as_str()];
    eventually("receipts are back", async || consortium.command(&score).await.status.success()).await;
}

#[tokio::test]
async fn a_repair_needs_no_served_version() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [erased, other] = consortium.customers().as_chunks().0[0];
    success(consortium.command(&["erase", erased.as_str()]).await);
    consortium.kill("gateway").await;
    consortium.kill("bank-embedder").await;
    let store = consortium.cluster.store("bank");
    fs::remove_dir_all(store.join("updates")).unwrap();
    consortium.lose_journals("bank");
    consortium.start("bank-embedder");
    let intake = consortium.intake("bank");
    eventually("the loss is noticed", async || intake.lost().await.unwrap().is_some()).await;

    let repair = ["repair", "lost-updates", "--member", "bank", "--erase", erased.as_str()];
    assert_fails_naming(consortium.command(&repair).await, &["--give-up", "erasure"]);
    assert_fails_naming(consortium.command(&repair[..4]).await, &["--give-up", "add them again"]);
    assert!(intake.lost().await.unwrap().is_some());
    success(consortium.command(&[&repair[..], &["--give-up"]].concat()).await);
    consortium.start("gateway");
    eventually("the others are scored again", async || {
        consortium.client().score(other, false).await.is_ok_and(|it| it.status != Status::Refused)
    })
    .await;
    assert!(consortium.is_unknown(erased).await);
}

#[tokio::test]
async fn a_repair_with_no_files_frees_no_version_that_lacks_the_rows() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    consortium.update_with("payroll", safe, risky).await;
    consortium.kill("payroll-embedder").await;
    fs::remove_dir_all(consortium.cluster.store("payroll").join("updates")).unwrap();
    consortium.lose_journals("payroll");
    consortium.start("payroll-embedder");
    let line = format!("contains_updates = {}", consortium.noticed_loss("payroll").await.last);

    let said = success(consortium.command(&["repair", "lost-updates", "--member", "payroll"]).await);
    assert!(said.contains(&line), "{said}");
    assert_fails_naming(consortium.command(&["refresh"]).await, &["payroll", &line]);
    let held = consortium.held_from("payroll").await;
    assert_eq!(held[&safe.key()], held[&risky.key()]);

    let (table, described) = (consortium.file("payroll"), consortium.file("payroll").with_extension("toml"));
    let pairs = Vec::from_iter(
        consortium.customers().into_iter().map(|it| (it, if it == safe { risky } else { it })),
    );
    let fresh = consortium.lend("payroll", &pairs);
    fs::write(described, format!("source = {fresh:?}\n{line}\n")).unwrap();
    fs::remove_file(table).unwrap();
    success(consortium.command(&["refresh"]).await);
    let held = consortium.held_from("payroll").await;
    assert_eq!(held[&safe.key()], held[&risky.key()]);
    success(consortium.command(&["rollback", "--to", "1"]).await);
    assert!(consortium.ask_each(safe).await.iter().all(|it| it.missing == ["payroll"]));
}

#[tokio::test]
async fn a_retry_is_acknowledged_although_its_rows_would_now_be_refused() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let customer = consortium.customers()[0];
    let (intake, rows) = (consortium.intake("payroll"), consortium.lent("payroll", &[(customer, customer)]));
    let accepted = intake.update("monday", rows.clone()).await.unwrap();
    // A description that cannot be read refuses them as surely as a version with a new column does.
    fs::write(consortium.file("payroll").with_extension("toml"), "no such line").unwrap();
    assert!(intake.update("tuesday", rows.clone()).await.is_err());
    assert_eq!(intake.update("monday", rows).await.unwrap().position, accepted.position);
}

#[tokio::test]
async fn a_version_whose_rows_the_log_has_dropped_does_without_the_member() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let customer = consortium.customers()[0];
    let position = consortium.send_row("payroll", customer, customer).await;
    success(consortium.command(&["refresh"]).await);
    // Thinning begins so if the store has lost version 1, and the later tables contain the update.
    let store = Store::open(&StoreConfig::folder(&consortium.cluster.store("payroll"))).unwrap();
    updates::tables::will_drop(&store, &[updates::rule::Contains::up_to(position)]).await.unwrap();
    success(consortium.command(&["rollback", "--to", "1"]).await);
    assert!(consortium.ask_each(customer).await.iter().all(|it| it.missing == ["payroll"]));
}

impl Consortium {
    async fn is_scored_in_full(&self, customer: CustomerId) -> bool {
        self.ask_each(customer).await.iter().all(|it| it.status != Status::Refused && it.missing.is_empty())
    }

    /// Payroll's store loses its only update, and the journal that has it is set aside. Returns that journal's place.
    async fn lose_payrolls_update(&mut self, customer: CustomerId, donor: CustomerId) -> PathBuf {
        self.update_with("payroll", customer, donor).await;
        self.kill("payroll-embedder").await;
        let journal = self.nodes("payroll-embedder").remove(0).data_dir.join("updates");
        fs::rename(&journal, journal.with_extension("away")).unwrap();
        fs::remove_dir_all(self.cluster.store("payroll").join("updates")).unwrap();
        self.start("payroll-embedder");
        self.noticed_loss("payroll").await;
        journal
    }
}

#[tokio::test]
async fn a_journal_that_comes_back_after_a_repair_does_not_outrank_a_table_that_states_a_later_position() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let changed = consortium.customers().into_iter().find(|it| ![safe, risky].contains(it)).unwrap();
    let journal = consortium.lose_payrolls_update(changed, safe).await;
    let lost = consortium.noticed_loss("payroll").await;
    let other = consortium.lend("payroll", &[(safe, safe)]);
    success(
        consortium
            .command(&["repair", "lost-updates", "--member", "payroll", "--give-up", text(&other)])
            .await,
    );
    consortium.export("payroll", &[(changed, risky)]);
    assert_fails_naming(consortium.command(&["refresh"]).await, &["payroll", "contains_updates"]);
    consortium.state_position("payroll", lost.last);
    success(consortium.command(&["refresh"]).await);

    consortium.kill("payroll-embedder").await;
    consortium.lose_journals("payroll");
    fs::rename(journal.with_extension("away"), &journal).unwrap();
    consortium.start("payroll-embedder");
    consortium.ready("payroll-embedder").await;
    consortium.update_with("payroll", safe, safe).await;
    let held = consortium.held_from("payroll").await;
    assert_eq!(held[&changed.key()], held[&risky.key()]);
    // The version before has no other way to get the lost row.
    success(consortium.command(&["rollback"]).await);
    let held = consortium.held_from("payroll").await;
    assert_eq!(held[&changed.key()], held[&safe.key()]);
}

#[tokio::test]
async fn the_sealed_row_counts_again_once_a_journal_shows_that_the_table_contains_a_retry() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let changed = consortium.customers().into_iter().find(|it| ![safe, risky].contains(it)).unwrap();
    let file = consortium.lend("payroll", &[(changed, safe)]);
    let monday = ["update", "--member", "payroll", "--id", "monday", text(&file)];
    success(consortium.command(&monday).await);
    let journal = consortium.lose_payrolls_update(safe, safe).await;
    let last = consortium.noticed_loss("payroll").await.last.to_string();
    consortium.export("payroll", &[(changed, risky)]);
    consortium.state_position("payroll", &last);
    success(consortium.command(&["refresh"]).await);
    let has_row_of = async |consortium: &Consortium, donor: CustomerId| {
        let held = consortium.held_from("payroll").await;
        held[&changed.key()] == held[&donor.key()]
    };

    // Its sender wrongly vouches that it is new.
    success(consortium.command(&[&monday[..], &["--made-after", &last]].concat()).await);
    assert!(has_row_of(&consortium, safe).await);
    consortium.kill("payroll-embedder").await;
    consortium.lose_journals("payroll");
    fs::rename(journal.with_extension("away"), &journal).unwrap();
    consortium.start("payroll-embedder");
    consortium.update_with("payroll", safe, safe).await;
    assert!(has_row_of(&consortium, risky).await);
}

#[tokio::test]
async fn a_journal_that_has_only_part_of_a_loss_takes_no_served_row_back() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let others = Vec::from_iter(consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it)));
    let [changed, fresh] = others.as_chunks().0[0];
    let journal = consortium.lose_payrolls_update(changed, safe).await;
    consortium.update_with("payroll", changed, risky).await;
    consortium.kill("payroll-embedder").await;
    fs::remove_dir_all(consortium.cluster.store("payroll").join("updates")).unwrap();
    consortium.lose_journals("payroll");
    fs::rename(journal.with_extension("away"), &journal).unwrap();
    consortium.start("payroll-embedder");
    consortium.noticed_loss("payroll").await;
    assert!(consortium.has_in_its_log("payroll", changed).await, "the older row is back");

    consortium.update_with("payroll", fresh, risky).await;
    let held = consortium.held_from("payroll").await;
    assert_eq!([&held[&changed.key()], &held[&fresh.key()]], [&held[&risky.key()]; 2]);
    // The gap may hold a row that waits for a new customer.
    let added = "added".parse().unwrap();
    consortium.update_with("bank", added, safe).await;
    let lacks_payroll = async || consortium.ask_each(added).await.iter().all(|it| it.missing == ["payroll"]);
    eventually("the others have answered", lacks_payroll).await;
    consortium.update_with("payroll", fresh, safe).await;
    assert!(lacks_payroll().await);
    consortium.update_with("payroll", added, safe).await;
    assert!(consortium.is_scored_in_full(added).await);
}

#[tokio::test]
async fn a_late_repair_does_not_outrank_the_table_for_a_customer_whom_the_bank_adds() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let [early, late, unlisted] = ["early", "late", "unlisted"].map(|it| it.parse::<CustomerId>().unwrap());
    consortium.lose_payrolls_update(early, safe).await;
    let lost = consortium.noticed_loss("payroll").await;
    consortium.export("payroll", &[(early, risky), (late, risky)]);
    consortium.state_position("payroll", lost.last);
    success(consortium.command(&["refresh"]).await);

    consortium.update_with("bank", early, safe).await;
    let monday = consortium.lend("payroll", &[(early, safe), (late, safe), (unlisted, safe)]);
    success(
        consortium
            .command(&["repair", "lost-updates", "--member", "payroll", "--give-up", text(&monday)])
            .await,
    );
    for customer in [late, unlisted] {
        consortium.update_with("bank", customer, safe).await;
    }
    let rowless = "rowless".parse().unwrap();
    consortium.update_with("bank", rowless, safe).await;
    for is_last in [false, true] {
        for customer in [rowless, early, late, unlisted] {
            eventually("every member has answered", async || consortium.is_scored_in_full(customer).await)
                .await;
        }
        let held = consortium.held_from("payroll").await;
        assert_eq!([&held[&early.key()], &held[&late.key()]], [&held[&risky.key()]; 2]);
        assert_eq!(held[&unlisted.key()], held[&rowless.key()], "the table is newer, and has no row");
        if !is_last {
            success(consortium.command(&["refresh"]).await);
        }
    }
}

#[tokio::test]
async fn an_added_customer_whose_row_was_left_to_the_table_is_not_scored_on_nulls() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let [added, unlisted] = ["added", "unlisted"].map(|it| it.parse::<CustomerId>().unwrap());
    for customer in [added, unlisted] {
        consortium.update_with("bank", customer, safe).await;
    }
    consortium.lose_payrolls_update(added, risky).await;
    let lost = consortium.noticed_loss("payroll").await;
    success(consortium.command(&["repair", "lost-updates", "--member", "payroll"]).await);
    consortium.export("payroll", &[(added, risky)]);
    consortium.state_position("payroll", lost.last);
    success(consortium.command(&["refresh"]).await);

    eventually("every member has answered for one whom no table has", async || {
        consortium.is_scored_in_full(unlisted).await
    })
    .await;
    assert!(consortium.is_scored_in_full(added).await);

    let listed = success(consortium.command(&["export", "new-customers", "--member", "payroll"]).await);
    assert_eq!(listed.trim(), unlisted.as_str());
    let held = consortium.held_from("payroll").await;
    assert_eq!(held[&added.key()], held[&risky.key()]);
}

#[tokio::test]
async fn a_returned_customer_whose_row_was_left_to_the_table_is_not_scored_on_nulls() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [returned, risky] = consortium.opposites().await;
    let unlisted = "unlisted".parse::<CustomerId>().unwrap();
    success(consortium.command(&["erase", returned.as_str()]).await);
    for customer in [returned, unlisted] {
        consortium.update_with("bank", customer, returned).await;
    }
    consortium.lose_payrolls_update(returned, risky).await;
    let lost = consortium.noticed_loss("payroll").await;
    success(consortium.command(&["repair", "lost-updates", "--member", "payroll"]).await);
    consortium.export("payroll", &[(returned, risky)]);
    consortium.state_position("payroll", lost.last);
    success(consortium.command(&["refresh"]).await);

    eventually("every member has answered for one whom no table has", async || {
        consortium.is_scored_in_full(unlisted).await
    })
    .await;
    assert!(consortium.ask_each(returned).await.iter().all(|it| it.missing == ["payroll"]));

    let listed = success(consortium.command(&["export", "new-customers", "--member", "payroll"]).await);
    assert!(listed.lines().any(|it| it == returned.as_str()), "{listed}");
    consortium.update_with("payroll", returned, risky).await;
    let held = consortium.held_from("payroll").await;
    assert_eq!(held[&returned.key()], held[&risky.key()]);
}

#[tokio::test]
async fn an_erasure_that_a_late_journal_puts_back_below_the_table_is_served() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 2).await;
    consortium.train().await;
    let [erased, other] = consortium.customers().as_chunks().0[0];
    consortium.update_with("bank", other, other).await;
    consortium.kill("bank-embedder-1").await;
    let updates = consortium.cluster.store("bank").join("updates");
    disk::snapshot(&updates).unwrap();
    // The gateways hear of the erasure's batch, and no member gets the erasure, which it would hand back.
    consortium.kill("coordinator").await;
    consortium.intake("bank").erase("erasure", &[erased]).await.unwrap();
    consortium.until_the_gateways_have_heard("bank-embedder-0").await;

    // The only journal that has the erasure is away until a version has been made without it.
    consortium.kill("bank-embedder-0").await;
    Damage::Old.befall(&updates).unwrap();
    consortium.start("bank-embedder-1");
    consortium.start("coordinator");
    let lost = consortium.noticed_loss("bank").await;
    let repair = ["repair", "lost-updates", "--member", "bank", "--give-up", "--in-table"];
    success(consortium.command(&repair).await);
    consortium.state_position("bank", lost.last);
    success(consortium.command(&["refresh"]).await);
    consortium.update_with("bank", other, other).await;
    assert!(!consortium.is_unknown(erased).await, "the table has the customer");

    consortium.start("bank-embedder-0");
    eventually("the erasure is served", async || consortium.is_unknown(erased).await).await;
}

#[tokio::test]
async fn a_late_journal_gives_a_returned_customer_a_new_place_only_where_the_table_lacks_the_return() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [returned, other] = consortium.opposites().await;
    let has_no_record = async |consortium: &Consortium| {
        eventually("every member has answered", async || consortium.is_scored_in_full(returned).await).await;
        let held = consortium.held_from("payroll").await;
        held[&returned.key()] == held[&"new".parse::<CustomerId>().unwrap().key()]
    };
    success(consortium.command(&["erase", returned.as_str()]).await);
    consortium.update_with("bank", returned, returned).await;

    consortium.kill("bank-embedder").await;
    let journal = consortium.nodes("bank-embedder").remove(0).data_dir.join("updates");
    fs::rename(&journal, journal.with_extension("away")).unwrap();
    fs::remove_dir_all(consortium.cluster.store("bank").join("updates")).unwrap();
    consortium.start("bank-embedder");
    let lost = consortium.noticed_loss("bank").await;
    let file = consortium.lend("bank", &[(returned, returned)]);
    success(
        consortium.command(&["repair", "lost-updates", "--member", "bank", "--give-up", text(&file)]).await,
    );
    // The repair's row may be from before the erasure, which the members have handed back.
    assert!(consortium.send_row("bank", returned, returned).await > lost.last);
    consortium.state_all_updates("bank").await;
    success(consortium.command(&["refresh"]).await);

    consortium.kill("bank-embedder").await;
    consortium.lose_journals("bank");
    fs::rename(journal.with_extension("away"), &journal).unwrap();
    consortium.start("bank-embedder");
    consortium.ready("bank-embedder").await;
    let new = "new".parse().unwrap();
    consortium.update_with("bank", new, other).await;
    eventually("every member has answered", async || consortium.is_scored_in_full(new).await).await;
    assert!(!has_no_record(&consortium).await, "this table contains the return");
    success(consortium.command(&["rollback"]).await);
    consortium.update_with("bank", other, other).await;
    eventually("every member has answered", async || consortium.is_scored_in_full(new).await).await;
    assert!(has_no_record(&consortium).await, "payroll's row is from before the erasure");
}

#[tokio::test]
async fn a_repair_makes_the_erasure_of_a_customer_whom_the_bank_has_added_since_the_loss() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [returned, erased, other] = consortium.customers().as_chunks().0[0];
    consortium.update_with("payroll", returned, other).await;
    consortium.update_with("bank", other, other).await;
    disk::snapshot(&consortium.cluster.store("bank").join("updates")).unwrap();
    // The gateways hear of the erasure's batch, and no member gets the erasure, which it would hand back.
    consortium.kill("coordinator").await;
    consortium.intake("bank").erase("erasure", &[returned, erased]).await.unwrap();
    consortium.until_the_gateways_have_heard("bank-embedder").await;
    consortium.put_back("bank", false).await;
    let intake = consortium.intake("bank").made_after(consortium.noticed_loss("bank").await.last);
    intake.update("return", consortium.lent("bank", &[(returned, other)])).await.unwrap();

    consortium.start("coordinator");
    let repair = ["repair", "lost-updates", "--member", "bank", "--give-up"];
    let erasures = ["--erase", returned.as_str(), "--erase", erased.as_str()];
    success(consortium.command(&[&repair[..], &erasures].concat()).await);
    for order in ["status", "refresh"] {
        success(consortium.command(&[order]).await);
        consortium.update_with("bank", other, other).await;
        assert!(consortium.is_withheld_by("payroll", returned).await, "an erased row is back");
        assert!(consortium.is_unknown(erased).await);
        let held = consortium.held_from("bank").await;
        assert_eq!(held[&returned.key()], held[&other.key()], "the repair has replaced a later row");
    }
    consortium.update_with("payroll", returned, other).await;
    assert!(consortium.is_scored_in_full(returned).await);
}

#[tokio::test]
async fn a_repair_makes_a_second_erasure_again_though_the_first_has_come_back() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [twice, once, other] = consortium.customers().as_chunks().0[0];
    consortium.update_with("bank", other, other).await;
    disk::snapshot(&consortium.cluster.store("bank").join("updates")).unwrap();
    success(consortium.command(&["erase", twice.as_str(), once.as_str()]).await);
    for customer in [twice, once] {
        consortium.update_with("bank", customer, other).await;
        consortium.update_with("payroll", customer, other).await;
    }
    consortium.kill("coordinator").await;
    consortium.intake("bank").erase("second", &[twice]).await.unwrap();
    consortium.until_the_gateways_have_heard("bank-embedder").await;
    consortium.put_back("bank", false).await;
    let intake = consortium.intake("bank").made_after(consortium.noticed_loss("bank").await.last);
    let before = intake.position().await.unwrap();
    consortium.start("coordinator");
    eventually("the first erasure is back", async || intake.position().await.is_ok_and(|it| it > before))
        .await;
    intake.update("return", consortium.lent("bank", &[(twice, other), (once, other)])).await.unwrap();

    let mut repair = vec!["repair", "lost-updates", "--member", "bank", "--give-up"];
    repair.extend([&twice, &once].into_iter().flat_map(|it| ["--erase", it.as_str()]));
    success(consortium.command(&repair).await);
    consortium.update_with("bank", twice, other).await;
    assert!(consortium.is_withheld_by("payroll", twice).await, "an erased row is back");
    // The bank's store cannot tell these two apart.
    assert!(consortium.is_withheld_by("payroll", once).await, "a row that may be erased counts");
    for customer in [twice, once] {
        consortium.update_with("payroll", customer, other).await;
        let held = consortium.held_from("payroll").await;
        assert_eq!(held[&customer.key()], held[&other.key()], "a row from after the repair is gone");
        assert!(consortium.is_scored_in_full(customer).await);
    }
}

/// The lost row may be older than the table's, and would outrank it once it was handed in again.
#[tokio::test]
async fn a_changed_table_halts_a_run_after_the_loss_of_a_row_that_was_never_served() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [customer, older, newer] = consortium.customers().as_chunks().0[0];
    consortium.update_with("payroll", older, older).await;
    disk::snapshot(&consortium.cluster.store("payroll").join("updates")).unwrap();
    consortium.kill("coordinator").await;
    consortium
        .intake("payroll")
        .update("lost", consortium.lent("payroll", &[(customer, older)]))
        .await
        .unwrap();
    consortium.until_the_gateways_have_heard("payroll-embedder").await;
    consortium.put_back("payroll", false).await;
    consortium.noticed_loss("payroll").await;

    consortium.start("coordinator");
    consortium.export("payroll", &[(customer, newer)]);
    assert_fails_naming(consortium.command(&["refresh"]).await, &["payroll: cannot tell", "has lost"]);
}

/// U141.
#[tokio::test]
async fn a_gateway_that_has_restarted_still_shows_the_loss_of_a_row_that_was_never_served() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [customer, other] = consortium.customers().as_chunks().0[0];
    consortium.update_with("payroll", other, other).await;
    consortium.kill("coordinator").await;
    disk::snapshot(&consortium.cluster.store("payroll").join("updates")).unwrap();
    let row = consortium.lent("payroll", &[(customer, other)]);
    let position = consortium.intake("payroll").update("lost", row).await.unwrap().position;
    let disk = consortium.nodes("gateway").remove(0).data_dir;
    let file = cluster::FloorFile::of_heard(&disk, &consortium.operator().charter);
    eventually("it is on a gateway's disk", async || {
        file.read().cursors.values().any(|it| it.position() >= position)
    })
    .await;

    consortium.kill("payroll-embedder").await;
    consortium.kill("gateway").await;
    consortium.start("gateway");
    consortium.put_back("payroll", false).await;
    assert!(consortium.noticed_loss("payroll").await.last >= position);
    eventually("payroll is missing", async || consortium.lacks(customer, &["payroll"], true).await).await;
}

#[tokio::test]
async fn a_repair_keeps_the_erasure_of_a_customer_who_was_added_again() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let ([returned, other], new) = (consortium.opposites().await, "new".parse::<CustomerId>().unwrap());
    consortium.update_with("bank", new, other).await;
    consortium.kill("bank-embedder").await;
    disk::snapshot(&consortium.cluster.store("bank").join("updates")).unwrap();
    consortium.start("bank-embedder");
    success(consortium.command(&["erase", returned.as_str()]).await);
    consortium.update_with("bank", returned, returned).await;
    consortium.put_back("bank", false).await;
    consortium.noticed_loss("bank").await;

    let file = consortium.lend("bank", &[(returned, returned)]);
    // Once an update is served, the members have handed the erasure back.
    consortium.update_with("bank", other, other).await;
    let output =
        consortium.command(&["repair", "lost-updates", "--member", "bank", "--give-up", text(&file)]).await;
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && said.contains(&format!("rows for {returned} are withheld")), "{said}");
    let listed = success(consortium.command(&["export", "new-customers", "--member", "bank"]).await);
    assert_eq!(listed.trim(), returned.as_str());
    consortium.update_with("bank", returned, returned).await;
    success(consortium.command(&["refresh"]).await);
    consortium.update_with("bank", other, other).await;
    eventually("every member has answered", async || {
        consortium.is_scored_in_full(returned).await && consortium.is_scored_in_full(new).await
    })
    .await;
    let held = consortium.held_from("payroll").await;
    assert_eq!(held[&returned.key()], held[&new.key()], "payroll's row is from before the erasure");
}

/// A client keeps trying a call that an embedder cannot take yet.
async fn is_put_off(call: impl Future) -> bool {
    tokio::time::timeout(std::time::Duration::from_secs(3), call).await.is_err()
}

#[tokio::test]
async fn a_journal_needs_no_word_from_the_bank_but_a_repair_does() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let customer = consortium.customers()[0];
    let position = consortium.send_row("payroll", customer, customer).await;
    for nodes in ["payroll-embedder", "gateway", "coordinator"] {
        consortium.kill(nodes).await;
    }
    fs::remove_dir_all(consortium.cluster.store("payroll").join("updates")).unwrap();
    consortium.start("payroll-embedder");

    let intake = consortium.intake("payroll");
    eventually("the update is back", async || consortium.has_in_its_log("payroll", customer).await).await;
    let losses = intake.losses().await.unwrap();
    assert_eq!((losses.lost, losses.recovered.map(|it| it.last)), (None, Some(position)));
    assert!(is_put_off(intake.losses_to_repair()).await, "nobody has said what was served");
    consortium.start("coordinator");
    eventually("the repair may begin", async || intake.losses_to_repair().await.is_ok()).await;
}

#[tokio::test]
async fn a_repair_while_the_banks_nodes_are_down_hides_no_lost_erasure() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [erased, other] = consortium.customers().as_chunks().0[0];
    consortium.update_with("bank", other, other).await;
    consortium.kill("bank-embedder").await;
    let journal = consortium.nodes("bank-embedder").remove(0).data_dir.join("updates");
    fs::rename(&journal, journal.with_extension("away")).unwrap();
    consortium.start("bank-embedder");
    let erasure: Value = consortium.json(&["erase", erased.as_str()]).await;

    // The journal that survives has the update, and not the erasure.
    for nodes in ["gateway", "coordinator", "bank-embedder"] {
        consortium.kill(nodes).await;
    }
    consortium.lose_journals("bank");
    fs::rename(journal.with_extension("away"), &journal).unwrap();
    fs::remove_dir_all(consortium.cluster.store("bank").join("updates")).unwrap();
    consortium.start("bank-embedder");
    let intake = consortium.intake("bank");
    eventually("the update is back", async || intake.losses().await.is_ok_and(|it| it.recovered.is_some()))
        .await;
    assert!(is_put_off(intake.losses_to_repair()).await, "nobody has said what was served");
    let recovered = intake.losses().await.unwrap().recovered.unwrap();
    intake.repair_by_table("repair", recovered).await.unwrap();

    consortium.start("coordinator");
    consortium.start("gateway");
    assert_eq!(erasure["position"], consortium.noticed_loss("bank").await.last);
}
