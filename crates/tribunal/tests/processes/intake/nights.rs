//! Which updates a night's table contains.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use arrow_array::Int32Array;
use client::AlertKind;
use cluster::{
    config::RoleConfig,
    store::{Store, StoreConfig},
};
use lab::campaign::disk::{self, Damage};
use local::{Change, Lifetime};
use rustix::process::Signal;

use super::*;

impl Consortium {
    /// Returns the update's position, once it is served.
    pub(super) async fn send_row(&self, member: &str, customer: CustomerId, donor: CustomerId) -> u64 {
        let file = self.lend(member, &[(customer, donor)]);
        self.json::<Value>(&["update", "--member", member, text(&file)]).await["position"].as_u64().unwrap()
    }

    /// Has the member's table state that it contains every update so far.
    pub(super) async fn state_all_updates(&self, member: &str) {
        self.state_position(member, self.intake(member).position().await.unwrap());
    }
}

#[tokio::test]
async fn no_date_decides_which_updates_a_table_contains() {
    let consortium = Consortium::up_with(world(), |settings| {
        settings.replicas = 1;
        settings.amendments.push("keep_versions = 2".into());
    })
    .await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let sealed = consortium.held_from("payroll").await;
    let differs = |it: &CustomerId| *it != safe && sealed[&it.key()] != sealed[&risky.key()];
    let mut others = consortium.customers().into_iter().filter(differs);
    let (customer, file) = (others.next().unwrap(), consortium.file("payroll"));
    let first = fs::read(&file).unwrap();
    let night_gives = async |donor: CustomerId, why: &str| {
        success(consortium.command(&["refresh"]).await);
        let held = consortium.held_from("payroll").await;
        assert_eq!(held[&customer.key()], held[&donor.key()], "{why}");
    };
    let export_dated_early = |donor| {
        consortium.export("payroll", &[(customer, donor)]);
        let file = fs::File::options().write(true).open(&file).unwrap();
        file.set_modified(SystemTime::now() - Duration::from_hours(1)).unwrap();
    };

    let position = consortium.send_row("payroll", customer, risky).await;
    fs::write(&file, &first).unwrap();
    night_gives(risky, "a copy of the table lacks the update").await;

    consortium.export("payroll", &[(customer, safe)]);
    assert_fails_naming(
        consortium.command(&["refresh"]).await,
        &["payroll", &format!("`contains_updates = {position}`")],
    );

    export_dated_early(risky);
    night_gives(risky, "this table has the update").await;

    // However many versions have had the update, an export with a fresh date must still show it.
    for _ in 0..3 {
        consortium.refresh_and_sweep(others.next().unwrap()).await;
    }
    consortium.export("payroll", &[(customer, safe)]);
    assert_fails_naming(consortium.command(&["refresh"]).await, &["payroll", "1 of its rows differ"]);
    consortium.export("payroll", &[(customer, risky), (others.next().unwrap(), risky)]);
    night_gives(risky, "this one has changed, and has the update").await;

    export_dated_early(safe);
    consortium.state_position("payroll", position);
    night_gives(safe, "this one states that it is later").await;

    // The log drops the update once every kept version's table states it, so the first table will no longer do.
    for _ in 0..3 {
        consortium.refresh_and_sweep(others.next().unwrap()).await;
    }
    assert!(consortium.has_no_trace_in_its_log("payroll", customer).await);
    fs::remove_file(file.with_extension("toml")).unwrap();
    fs::write(&file, &first).unwrap();
    assert_fails_naming(consortium.command(&["refresh"]).await, &["payroll", "no longer keeps"]);
}

#[tokio::test]
async fn an_update_keeps_a_banned_column_for_the_versions_that_read_it() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let table = Source::at(&consortium.file("payroll")).unwrap();
    let banned = table.features(false)[0];
    let change = Change { terms: vec![format!("banned_columns = ['{banned}']")], ..Change::default() };
    consortium.cluster.amend(&change, Lifetime::Tethered).await.unwrap();
    consortium.update_with("payroll", safe, safe).await;

    consortium.train_accepting(&["payroll"]).await;
    consortium.update_with("payroll", safe, risky).await;
    let store = consortium.store_of("payroll");
    let log = updates::LogView::read(&store, &charter::LogCursor::EMPTY).await.unwrap();
    let latest = log.index().history(&safe.key()).pop().unwrap();
    let row = log.rows(&[latest]).await.unwrap().remove(0).rows;
    assert!(row.to_bytes().windows(banned.len()).any(|name| name == banned.as_bytes()));
    success(consortium.command(&["rollback", "--accept-banned-columns"]).await);
    consortium.update_with("payroll", risky, risky).await;
    let held = consortium.held_from("payroll").await;
    assert_eq!(held[&safe.key()], held[&risky.key()]);
}

#[tokio::test]
async fn a_run_halts_if_the_banks_roster_and_position_come_from_different_tables() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let ([donor, erased], newcomer) = (consortium.customers().as_chunks().0[0], "newcomer".parse().unwrap());
    consortium.update_with("bank", newcomer, donor).await;
    success(consortium.command(&["erase", erased.as_str()]).await);

    // The trainer's machine has tonight's table, and the coordinator's still has last night's.
    let (file, tonight) = (consortium.file("bank"), consortium.cluster.dir.join("tonight"));
    let last_night = fs::read(&file).unwrap();
    consortium.export("bank", &[(newcomer, donor)]);
    fs::create_dir(&tonight).unwrap();
    fs::rename(&file, tonight.join("bank.parquet")).unwrap();
    fs::write(&file, last_night).unwrap();
    consortium.kill("bank-trainer").await;
    edit_config(&consortium.nodes("bank-trainer")[0], |config| match &mut config.role {
        RoleConfig::Trainer(own) => own.data = tonight.clone(),
        _ => unreachable!(),
    });
    consortium.start("bank-trainer");
    assert_fails_naming(consortium.command(&["refresh"]).await, &["bank", "different customers"]);

    fs::copy(tonight.join("bank.parquet"), &file).unwrap();
    success(consortium.command(&["refresh"]).await);
    assert!(consortium.ask_each(newcomer).await.iter().all(|answer| answer.risk.is_some()));
}

#[tokio::test]
async fn a_run_halts_on_two_readings_of_a_bank_that_has_sent_no_update() {
    for (place, closed) in [("bank.parquet", 1), ("bank.parquet", 0), ("history/bank.parquet", 0)] {
        let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
        let (data, tonight) =
            (consortium.file("bank").with_file_name(""), consortium.cluster.dir.join("tonight"));
        for folder in [data.join("history"), tonight.clone(), tonight.join("history")] {
            fs::create_dir(&folder).unwrap();
            for member in MEMBERS {
                fs::copy(consortium.file(member), folder.join(format!("{member}.parquet"))).unwrap();
            }
        }
        // Only the trainer's machine has tonight's table, in which an account is closed, or a row has changed.
        let mut rows = Vec::from_iter(consortium.customers().into_iter().map(|it| (it, it)));
        rows[1].1 = rows[2].1;
        fs::copy(consortium.lend("bank", &rows[closed..]), tonight.join(place)).unwrap();
        consortium.kill("bank-trainer").await;
        edit_config(&consortium.nodes("bank-trainer")[0], |config| match &mut config.role {
            RoleConfig::Trainer(own) => own.data = tonight.clone(),
            _ => unreachable!(),
        });
        consortium.start("bank-trainer");
        assert_fails_naming(consortium.command(&["train"]).await, &["bank", "different customers"]);

        fs::copy(tonight.join(place), data.join(place)).unwrap();
        consortium.train().await;
    }
}

#[tokio::test]
async fn a_roll_out_halts_once_a_members_store_has_lost_the_version() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [customer, donor] = consortium.customers().as_chunks().0[0];
    consortium.update_with("payroll", customer, donor).await;
    consortium.kill("payroll-embedder").await;
    let (refresh, operator) = (tokio::spawn(consortium.command(&["refresh"])), consortium.operator());
    eventually("it is announced", async || operator.record().await.is_ok_and(|it| it.serving.next.is_some()))
        .await;
    fs::remove_dir_all(consortium.cluster.store("payroll").join("sealed/2")).unwrap();
    consortium.start("payroll-embedder");

    eventually("the run halts", async || refresh.is_finished()).await;
    assert_fails_naming(refresh.await.unwrap(), &["payroll", "has lost this version"]);
    consortium.train().await;
}

#[tokio::test]
async fn a_roll_out_halts_if_a_members_store_lacks_the_rows_for_an_added_customer() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let (newcomer, donor) = ("newcomer".parse().unwrap(), consortium.customers()[0]);
    consortium.update_with("payroll", newcomer, donor).await;
    consortium.export("payroll", &[(newcomer, donor)]);
    consortium.state_all_updates("payroll").await;
    consortium.update_with("bank", newcomer, donor).await;
    consortium.kill("payroll-embedder").await;
    let (refresh, operator) = (tokio::spawn(consortium.command(&["refresh"])), consortium.operator());
    eventually("it is announced", async || operator.record().await.is_ok_and(|it| it.serving.next.is_some()))
        .await;
    fs::remove_dir_all(consortium.cluster.store("payroll").join("sealed/2/waiting")).unwrap();
    consortium.start("payroll-embedder");

    eventually("the run halts", async || refresh.is_finished()).await;
    assert_fails_naming(refresh.await.unwrap(), &["payroll", "rows for new customers"]);
    success(consortium.command(&["refresh"]).await);
}

#[tokio::test]
async fn an_added_customer_gets_the_row_of_the_table_that_contains_their_update() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let newcomers @ [replaced, unexported] = ["replaced", "unexported"].map(|id| id.parse().unwrap());
    for newcomer in newcomers {
        consortium.update_with("payroll", newcomer, safe).await;
    }
    consortium.export("payroll", &[(replaced, risky)]);
    consortium.state_all_updates("payroll").await;
    success(consortium.command(&["refresh"]).await);
    let unheard_of = "unheard of".parse().unwrap();
    for newcomer in [replaced, unexported, unheard_of] {
        consortium.update_with("bank", newcomer, safe).await;
    }

    for order in ["status", "refresh", "rollback"] {
        success(consortium.command(&[order]).await);
        consortium.update_with("payroll", safe, safe).await;
        let held = consortium.held_from("payroll").await;
        assert_eq!(held[&replaced.key()], held[&risky.key()], "after {order}");
        assert!(consortium.lacks(unexported, &["payroll"], true).await, "after {order}");
        assert!(consortium.lacks(unheard_of, &[], true).await, "after {order}");

        let reasons = async |customer: CustomerId| {
            let told: Value = consortium.json(&["reasons", customer.as_str()]).await;
            let notice = told["notices"].as_array().unwrap().iter().find(|it| it["member"] == "payroll");
            (notice.unwrap()["log_odds"].clone(), notice.unwrap()["reasons"].clone())
        };
        assert_eq!(reasons(replaced).await, reasons(risky).await, "after {order}");
    }
}

#[tokio::test]
async fn a_customer_whom_the_banks_table_has_yet_to_add_again_gets_no_row_from_before_the_erasure() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [early, late] = consortium.customers().as_chunks().0[0];
    success(consortium.command(&["erase", early.as_str(), late.as_str()]).await);
    // The table contains the first of these. The second adds the other customer again, and the third adds nobody.
    consortium.state_position("bank", consortium.send_row("bank", early, early).await);
    for customer in [late, early] {
        consortium.update_with("bank", customer, customer).await;
    }
    for _ in 0..2 {
        success(consortium.command(&["refresh"]).await);
        let lacks_records = async |customer| {
            let answer = consortium.ask_each(customer).await.remove(0);
            assert!(answer.risk.is_some() || !answer.missing.is_empty(), "{answer:?}");
            answer.alerts.iter().any(|alert| alert.kind == AlertKind::NoRecord)
        };
        eventually("the members' old rows are left out", async || lacks_records(late).await).await;
        assert!(!lacks_records(early).await);
    }
}

#[tokio::test]
async fn a_training_halts_on_a_new_column_that_a_pending_update_lacks() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [customer, donor] = consortium.customers().as_chunks().0[0];
    consortium.update_with("payroll", customer, donor).await;
    let (file, table) = (consortium.file("payroll"), Records::read(&consortium.file("payroll")).unwrap());
    let table_rows = table.customers().unwrap().len();
    let bonuses = Int32Array::from_iter_values((0..).take(table_rows));
    table.with("bonus", Arc::new(bonuses)).unwrap().write(&file).unwrap();
    consortium.state_position("payroll", 0);
    assert_fails_naming(consortium.command(&["train"]).await, &["`bonus`", "--accept-data-change payroll"]);

    consortium.update_with("payroll", customer, donor).await;
    consortium.train().await;

    // Nulls that have been accepted once do not halt every later training.
    let bonuses = Int32Array::from_iter_values((0..).take(table_rows));
    Records::read(&file).unwrap().with("second_bonus", Arc::new(bonuses)).unwrap().write(&file).unwrap();
    assert_fails_naming(consortium.command(&["train"]).await, &["`second_bonus`"]);
    consortium.train_accepting(&["payroll"]).await;
    consortium.train().await;
    assert!(consortium.ask_each(customer).await.iter().all(|it| it.missing.is_empty()));
}

#[tokio::test]
async fn a_version_that_cannot_read_an_update_counts_its_member_as_missing_for_that_customer() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    let [customer, other] = consortium.customers().as_chunks().0[0];
    let (file, narrow) = (consortium.file("payroll"), Records::read(&consortium.file("payroll")).unwrap());
    let bonuses = Int32Array::from_iter_values((0..).take(narrow.customers().unwrap().len()));
    narrow.with("bonus", Arc::new(bonuses)).unwrap().write(&file).unwrap();
    consortium.train().await;
    let whole = consortium.lent("payroll", &[(customer, customer)]);
    narrow.write(&file).unwrap();
    consortium.train_accepting(&["payroll"]).await;
    consortium.update_with("payroll", customer, other).await;

    success(consortium.command(&["rollback"]).await);
    for answer in consortium.ask_each(customer).await {
        assert!(answer.status == client::Status::Degraded && answer.missing == ["payroll"], "{answer:?}");
    }
    assert!(consortium.ask_each(other).await.iter().all(|it| it.missing.is_empty()));
    let receipt = success(consortium.command(&["score", "--receipt", customer.as_str()]).await);
    success(consortium.verify(&receipt).await);

    let payroll = consortium.intake("payroll");
    payroll.served(payroll.update("whole", whole).await.unwrap().position).await.unwrap();
    assert!(consortium.ask_each(customer).await.iter().all(|it| it.missing.is_empty()));
}

#[tokio::test]
async fn an_update_is_not_refused_at_once_for_a_column_that_a_later_version_has_dropped() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    let customer = consortium.customers()[0];
    let (file, narrow) = (consortium.file("payroll"), Records::read(&consortium.file("payroll")).unwrap());
    let bonuses = Int32Array::from_iter_values((0..).take(narrow.customers().unwrap().len()));
    narrow.with("bonus", Arc::new(bonuses)).unwrap().write(&file).unwrap();
    consortium.train().await;
    consortium.update_with("payroll", customer, customer).await;
    // No ping names the next version until the update has come.
    consortium.stop("gateway").await;
    narrow.write(&file).unwrap();
    let training = tokio::spawn(consortium.command(&["train", "--accept-data-change", "payroll"]));
    let store = Store::open(&StoreConfig::folder(&consortium.cluster.store("payroll"))).unwrap();
    let is_signed = async || store.series("signed").list().await.unwrap().iter().any(|it| it.0 == 2);
    eventually("payroll has signed the next version", is_signed).await;

    let (intake, rows) = (consortium.intake("payroll"), consortium.lent("payroll", &[(customer, customer)]));
    let update = async {
        let began = std::time::Instant::now();
        (intake.update("narrow", rows).await, began.elapsed())
    };
    let start = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        consortium.start("gateway");
    };
    let ((outcome, took), ()) = tokio::join!(update, start);
    // On a slow machine the gateway may outlast the embedder's patience.
    assert!(outcome.is_ok() || took >= Duration::from_secs(2), "it is held to the old columns: {outcome:?}");
    success(training.await.unwrap());
}

#[tokio::test]
async fn no_reasons_are_given_for_an_added_customer_whose_row_was_withheld() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    let (added, donor) = ("added".parse().unwrap(), consortium.customers()[0]);
    let (file, narrow) = (consortium.file("payroll"), Records::read(&consortium.file("payroll")).unwrap());
    let bonuses = Int32Array::from_iter_values((0..).take(narrow.customers().unwrap().len()));
    let wide = narrow.with("bonus", Arc::new(bonuses)).unwrap();
    wide.write(&file).unwrap();
    consortium.train().await;
    narrow.write(&file).unwrap();
    consortium.train_accepting(&["payroll"]).await;
    consortium.update_with("payroll", added, donor).await;
    consortium.update_with("bank", added, donor).await;

    success(consortium.command(&["rollback"]).await);
    wide.write(&file).unwrap();
    // Payroll answers for the added customer no later than it serves this.
    consortium.update_with("payroll", donor, donor).await;
    eventually("the rest have answered", async || consortium.lacks(added, &["payroll"], true).await).await;
    assert_fails_naming(consortium.command(&["reasons", added.as_str()]).await, &["`bonus`"]);
}

/// The served version reads `bonus`. One update has a null there for the first customer, and a word for the second.
async fn with_one_unreadable_cell() -> (Consortium, [CustomerId; 2]) {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    let customers = consortium.customers().as_chunks().0[0];
    let (file, narrow) = (consortium.file("payroll"), Records::read(&consortium.file("payroll")).unwrap());
    let bonuses = Int32Array::from_iter_values((0..).take(narrow.customers().unwrap().len()));
    let wide = narrow.with("bonus", Arc::new(bonuses)).unwrap();
    wide.write(&file).unwrap();
    consortium.train().await;
    narrow.write(&file).unwrap();
    consortium.train_accepting(&["payroll"]).await;
    let update = consortium.lend("payroll", &customers.map(|it| (it, it)));
    let bonuses = Arc::new(arrow_array::StringArray::from(vec![None, Some("plenty")]));
    Records::read(&update).unwrap().with("bonus", bonuses).unwrap().write(&update).unwrap();
    success(consortium.command(&["update", "--member", "payroll", text(&update)]).await);
    success(consortium.command(&["rollback"]).await);
    wide.write(&file).unwrap();
    (consortium, customers)
}

#[tokio::test]
async fn an_unreadable_cell_withholds_only_its_own_row() {
    let (consortium, [sound, unreadable]) = with_one_unreadable_cell().await;
    assert!(consortium.ask_each(unreadable).await.iter().all(|it| it.missing == ["payroll"]));
    assert_fails_naming(consortium.command(&["reasons", unreadable.as_str()]).await, &["`bonus`"]);
    success(consortium.command(&["reasons", sound.as_str()]).await);
    let answers = consortium.ask_each(sound).await;
    assert!(answers.iter().all(|it| it.missing.is_empty()), "its reasons are for a row that was not scored");
}

#[tokio::test]
async fn a_refresh_that_accepts_a_change_of_data_turns_no_withheld_row_into_nulls() {
    let (consortium, [_, unreadable]) = with_one_unreadable_cell().await;
    consortium.state_position("payroll", 0);
    success(consortium.command(&["refresh", "--accept-data-change", "payroll"]).await);
    let answers = consortium.ask_each(unreadable).await;
    assert!(answers.iter().all(|it| it.missing == ["payroll"]), "{answers:?}");
}

#[tokio::test]
async fn a_table_that_is_read_before_lost_updates_are_put_back_is_not_outranked_by_them() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let customer = consortium.customers().into_iter().find(|it| ![safe, risky].contains(it)).unwrap();
    let position = consortium.send_row("payroll", customer, safe).await;
    consortium.export("payroll", &[(customer, risky)]);

    consortium.kill("payroll-embedder").await;
    fs::remove_dir_all(consortium.cluster.store("payroll").join("updates")).unwrap();
    assert_fails_naming(
        consortium.command(&["refresh"]).await,
        &["payroll", "has lost", &format!("to {position}")],
    );

    consortium.start("payroll-embedder");
    consortium.ready("payroll-embedder").await;
    consortium.state_position("payroll", position);
    success(consortium.command(&["refresh"]).await);
    let held = consortium.held_from("payroll").await;
    assert_eq!(held[&customer.key()], held[&risky.key()]);
}

impl Consortium {
    async fn assert_payroll_holds_alike(&self, newcomer: CustomerId, donor: CustomerId) {
        assert!(!self.is_withheld_by("payroll", newcomer).await);
        let held = self.held_from("payroll").await;
        assert_eq!(held[&newcomer.key()], held[&donor.key()], "the table has replaced that row");
    }
}

#[tokio::test]
async fn a_row_that_is_put_back_after_the_table_was_read_does_not_outrank_it_for_a_new_customer() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let ([safe, risky], newcomer) = (consortium.opposites().await, "newcomer".parse().unwrap());
    consortium.update_with("payroll", newcomer, safe).await;
    consortium.export("payroll", &[(newcomer, risky)]);
    consortium.state_all_updates("payroll").await;

    consortium.kill("payroll-embedder").await;
    let journal = consortium.nodes("payroll-embedder").remove(0).data_dir.join("updates");
    fs::rename(&journal, journal.with_extension("away")).unwrap();
    fs::remove_dir_all(consortium.cluster.store("payroll").join("updates")).unwrap();
    consortium.start("payroll-embedder");
    let intake = consortium.intake("payroll");
    eventually("the loss is noticed", async || intake.lost().await.unwrap().is_some()).await;
    success(consortium.command(&["refresh"]).await);
    // The table is beyond the loss, but a lost row may be a new customer's.
    consortium.update_with("bank", newcomer, safe).await;
    eventually("a repair is asked for", async || consortium.is_said_to_have_lost_updates("payroll").await)
        .await;

    consortium.kill("payroll-embedder").await;
    consortium.lose_journals("payroll");
    fs::rename(journal.with_extension("away"), &journal).unwrap();
    consortium.start("payroll-embedder");
    consortium.update_with("payroll", risky, risky).await;
    consortium.assert_payroll_holds_alike(newcomer, risky).await;
    success(consortium.command(&["refresh"]).await);
    consortium.update_with("payroll", safe, safe).await;
    let held = consortium.held_from("payroll").await;
    assert_eq!(held[&newcomer.key()], held[&risky.key()]);
}

/// The run reads the store before the journals have refilled it. In the second round the backup lacks the served
/// version too.
#[tokio::test]
async fn a_run_that_begins_just_after_a_members_store_is_put_back_ends_by_itself() {
    let consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let ([safe, risky], store) = (consortium.opposites().await, consortium.cluster.store("payroll"));
    for (newcomer, is_version_lost) in [("first", false), ("second", true)] {
        let newcomer = newcomer.parse().unwrap();
        consortium.signal("payroll", Signal::STOP);
        disk::snapshot(&store).unwrap();
        consortium.signal("payroll", Signal::CONT);
        let position = consortium.send_row("payroll", newcomer, safe).await;
        consortium.update_with("bank", newcomer, safe).await;
        consortium.export("payroll", &[(newcomer, risky)]);
        consortium.state_position("payroll", position);
        if is_version_lost {
            success(consortium.command(&["refresh"]).await);
        }

        // The embedders wake only once the run has read the store.
        consortium.signal("payroll", Signal::STOP);
        Damage::Old.befall(&store).unwrap();
        consortium.signal("payroll-trainer", Signal::CONT);
        let (run, operator) = (tokio::spawn(consortium.command(&["train"])), consortium.operator());
        let is_announced =
            async || run.is_finished() || operator.record().await.unwrap().serving.next.is_some();
        eventually("it is announced", is_announced).await;
        consortium.signal("payroll-embedder", Signal::CONT);
        eventually("the run ends", async || run.is_finished()).await;
        success(run.await.unwrap());
        consortium.update_with("payroll", safe, safe).await;
        consortium.assert_payroll_holds_alike(newcomer, risky).await;

        // This time they are awake, and the run waits for them.
        consortium.signal("payroll-embedder", Signal::STOP);
        fs::remove_dir_all(store.join("updates")).unwrap();
        let run = tokio::spawn(consortium.command(&["refresh"]));
        eventually("it begins", async || {
            run.is_finished() || operator.record().await.unwrap().active_run().is_some()
        })
        .await;
        consortium.signal("payroll-embedder", Signal::CONT);
        success(run.await.unwrap());
        let held = consortium.held_from("payroll").await;
        assert_eq!(held[&newcomer.key()], held[&risky.key()]);
    }
}
