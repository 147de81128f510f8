//! Which of a member's rows count for a customer who was erased and added again.

mod lives;
mod repairs;
mod unnoticed_losses;

use lab::campaign::disk::{self, Damage};
use local::{Change, Lifetime};
use rustix::process::Signal;

use super::*;

impl Consortium {
    async fn for_returns() -> Self {
        let consortium = Self::up_with(world(), |settings| {
            settings.replicas = 1;
            settings.amendments.push("privacy.label_epsilon = 'off'".into());
        })
        .await;
        consortium.train().await;
        consortium
    }

    async fn back_up_payroll(&mut self) {
        self.kill("payroll-embedder").await;
        disk::snapshot(&self.cluster.store("payroll").join("updates")).unwrap();
        self.start("payroll-embedder");
        self.ready("payroll-embedder").await;
    }

    async fn erase_and_sweep(&self, customer: CustomerId) {
        success(self.command(&["erase", customer.as_str()]).await);
        eventually("payroll sweeps", async || !self.has_in_its_log("payroll", customer).await).await;
    }

    async fn add_again(&self, customer: CustomerId) {
        self.update_with("bank", customer, customer).await;
        eventually("all have answered", async || self.lacks(customer, &[], true).await).await;
    }

    async fn repair_payroll(&self, rows: &[(CustomerId, CustomerId)]) {
        let (intake, file) = (self.intake("payroll"), self.lend("payroll", rows));
        eventually("the loss is noticed", async || intake.lost().await.unwrap().is_some()).await;
        let repair = ["repair", "lost-updates", "--member", "payroll", "--give-up", text(&file)];
        success(self.command(&repair).await);
    }

    /// Makes a version without payroll, in which these customers are erased, and then one with it.
    async fn readmit_payroll(&mut self, has_lost_all: bool, erased: &[CustomerId]) {
        let disks = self.nodes("payroll").into_iter().map(|node| node.data_dir);
        let folders = Vec::from_iter(disks.chain([self.cluster.store("payroll")]));
        let expel = Change { expel: Some("payroll".into()), ..Change::default() };
        self.cluster.amend(&expel, Lifetime::Tethered).await.unwrap();
        self.train().await;
        for customer in erased {
            success(self.command(&["erase", customer.as_str()]).await);
        }
        if has_lost_all {
            folders.iter().for_each(|folder| fs::remove_dir_all(folder).unwrap());
            fs::create_dir(self.cluster.store("payroll")).unwrap();
        }
        let admit = Change { admit: Some("payroll".into()), ..Change::default() };
        self.cluster.amend(&admit, Lifetime::Tethered).await.unwrap();
        self.train().await;
    }

    /// Has the bank erase the customer and add them again, and export a table that contains both.
    async fn erase_and_export_the_return(&self, customer: CustomerId) {
        success(self.command(&["erase", customer.as_str()]).await);
        self.update_with("bank", customer, customer).await;
        self.state_all_updates("bank").await;
    }

    /// Waits until all have answered for an added customer, and says whether this member is missing even so.
    pub(super) async fn is_withheld_by(&self, member: &str, customer: CustomerId) -> bool {
        let is_known = async || self.ask_each(customer).await.iter().all(|it| it.risk.is_some());
        eventually("they are added", is_known).await;
        // Members answer for additions in order.
        self.update_with("bank", "marker".parse().unwrap(), self.customers()[0]).await;
        eventually("all have answered", async || self.lacks("marker".parse().unwrap(), &[], true).await)
            .await;
        self.lacks(customer, &[member], true).await
    }

    async fn payrolls_part(&self, customer: CustomerId) -> Vec<String> {
        self.held_from("payroll").await.remove(&customer.key()).unwrap()
    }
}

/// U91. The version that erased `late` is no longer served when they return, and the coordinator is another process.
#[tokio::test]
async fn a_restore_brings_back_no_row_from_before_an_erasure() {
    let mut consortium = Consortium::for_returns().await;
    let ([early, late, waiting], blank) = (consortium.customers().as_chunks().0[0], "blank".parse().unwrap());
    let [_, risky] = consortium.opposites().await;
    for customer in [early, late] {
        consortium.update_with("payroll", customer, risky).await;
    }
    consortium.back_up_payroll().await;
    for customer in [early, late] {
        consortium.erase_and_sweep(customer).await;
    }
    success(consortium.command(&["erase", waiting.as_str()]).await);
    consortium.update_with("payroll", waiting, risky).await;
    consortium.add_again(early).await;
    consortium.state_position("bank", 0);
    success(consortium.command(&["refresh"]).await);

    consortium.kill("coordinator").await;
    consortium.put_back("payroll", true).await;
    consortium.start("coordinator");
    consortium.update_with("bank", blank, risky).await;
    for customer in [late, waiting, blank] {
        consortium.update_with("bank", customer, risky).await;
        eventually("all have answered", async || consortium.lacks(customer, &[], true).await).await;
    }
    for _ in 0..2 {
        let held = consortium.held_from("payroll").await;
        for customer in [early, late] {
            assert_eq!(held[&customer.key()], held[&blank.key()], "an erased row is back");
        }
        assert_eq!(held[&waiting.key()], held[&risky.key()]);
        success(consortium.command(&["refresh"]).await);
    }
    for customer in [early, late] {
        eventually("it is swept again", async || !consortium.has_in_its_log("payroll", customer).await).await;
    }
}

/// U91. The loss has positions on both sides of the last two erasures, and the repair does not say where its rows lay.
#[tokio::test]
async fn a_repair_brings_back_no_row_from_before_an_erasure() {
    let mut consortium = Consortium::for_returns().await;
    let [in_doubt, last, later, other] = consortium.customers().as_chunks().0[0];
    let [_, risky] = consortium.opposites().await;
    success(consortium.command(&["erase", later.as_str()]).await);
    consortium.update_with("payroll", other, other).await;
    consortium.back_up_payroll().await;
    consortium.update_with("payroll", in_doubt, risky).await;
    consortium.erase_and_sweep(in_doubt).await;
    for customer in [later, last] {
        consortium.update_with("payroll", customer, risky).await;
    }
    consortium.erase_and_sweep(last).await;
    for customer in [in_doubt, last, later] {
        consortium.add_again(customer).await;
    }

    consortium.put_back("payroll", false).await;
    consortium.repair_payroll(&[in_doubt, last, later].map(|it| (it, risky))).await;
    consortium.update_with("payroll", other, other).await;
    consortium.state_position("bank", 0);
    for is_last in [false, true] {
        assert!(consortium.is_withheld_by("payroll", in_doubt).await, "an erased row is back");
        assert_fails_naming(consortium.ask_for_reasons("payroll", in_doubt, &[]).await, &["withheld"]);
        // Every lost update had been served before this erasure, so there is no doubt.
        assert!(consortium.lacks(last, &[], true).await);
        let held = consortium.held_from("payroll").await;
        assert_eq!(held[&last.key()], held[&CustomerKey::of("marker")], "an erased row is back");
        assert_eq!(consortium.payrolls_part(later).await, consortium.payrolls_part(risky).await);
        if !is_last {
            success(consortium.command(&["refresh"]).await);
        }
    }
    let listed = success(consortium.command(&["export", "new-customers", "--member", "payroll"]).await);
    assert!(listed.lines().any(|it| it == in_doubt.as_str()), "{listed}");
    consortium.update_with("payroll", in_doubt, risky).await;
    assert!(consortium.lacks(in_doubt, &[], true).await);
}

/// U91.
#[tokio::test]
async fn a_repair_that_gives_each_rows_position_leaves_the_erased_ones_ended() {
    let mut consortium = Consortium::for_returns().await;
    let [ended, later, other] = consortium.customers().as_chunks().0[0];
    let [_, risky] = consortium.opposites().await;
    consortium.update_with("payroll", other, other).await;
    consortium.back_up_payroll().await;
    let before = consortium.send_row("payroll", ended, risky).await.to_string();
    for customer in [ended, later] {
        consortium.erase_and_sweep(customer).await;
        consortium.add_again(customer).await;
    }
    let after = consortium.send_row("payroll", later, risky).await.to_string();
    let nulls = consortium.payrolls_part(ended).await;

    consortium.put_back("payroll", false).await;
    let intake = consortium.intake("payroll");
    eventually("the loss is noticed", async || intake.lost().await.unwrap().is_some()).await;
    let [old, new] = [ended, later].map(|it| consortium.lend("payroll", &[(it, risky)]));
    let repair = ["repair", "lost-updates", "--member", "payroll", "--give-up"];
    let files = [text(&old), text(&new), "--first-at", &before, "--first-at", &after];
    success(consortium.command(&[&repair[..], &files].concat()).await);
    // A repair returns once it is durable. This returns once the repair is served too.
    consortium.update_with("payroll", other, other).await;
    for order in ["status", "refresh"] {
        success(consortium.command(&[order]).await);
        assert_eq!(consortium.payrolls_part(ended).await, nulls, "an erased row is back");
        assert_eq!(consortium.payrolls_reasons(ended, &[]).await["no_record"], true);
        assert!(consortium.lacks(ended, &[], true).await);
        // Payroll has lost its copy of the erasure too, so only the clocks say that the row came after it.
        assert!(consortium.is_withheld_by("payroll", later).await);
    }
    consortium.update_with("payroll", later, risky).await;
    assert!(consortium.lacks(later, &[], true).await);
    assert_eq!(consortium.payrolls_part(later).await, consortium.payrolls_part(risky).await);
}

/// U94.
#[tokio::test]
async fn an_erasure_ends_no_row_in_the_new_log_of_a_member_that_was_admitted_again() {
    let mut consortium = Consortium::for_returns().await;
    let [sent, repaired, other] = consortium.customers().as_chunks().0[0];
    let [_, risky] = consortium.opposites().await;
    for _ in 0..4 {
        consortium.update_with("payroll", other, other).await;
    }
    success(consortium.command(&["erase", sent.as_str(), repaired.as_str()]).await);
    consortium.readmit_payroll(true, &[]).await;

    consortium.update_with("payroll", sent, risky).await;
    consortium.back_up_payroll().await;
    consortium.update_with("payroll", repaired, risky).await;
    consortium.put_back("payroll", false).await;
    consortium.repair_payroll(&[(repaired, risky)]).await;
    consortium.update_with("payroll", other, other).await;
    for customer in [sent, repaired] {
        consortium.add_again(customer).await;
    }
    let held = consortium.held_from("payroll").await;
    let is_kept = [sent, repaired].map(|it| held[&it.key()] == held[&risky.key()]);
    assert_eq!(is_kept, [true; 2], "a row is lost");
    for customer in [sent, repaired] {
        assert_eq!(consortium.payrolls_reasons(customer, &[]).await["no_record"], false);
    }
}

/// U94. Payroll never heard of the erasure, so its log still has the row.
#[tokio::test]
async fn an_erasure_still_ends_the_rows_of_a_member_that_was_admitted_again_with_its_old_log() {
    let mut consortium = Consortium::for_returns().await;
    let [erased] = consortium.customers().as_chunks().0[0];
    let [_, risky] = consortium.opposites().await;
    consortium.update_with("payroll", erased, risky).await;
    consortium.kill("payroll-embedder").await;
    success(consortium.command(&["erase", erased.as_str()]).await);
    consortium.readmit_payroll(false, &[]).await;
    consortium.add_again(erased).await;
    assert_eq!(consortium.payrolls_reasons(erased, &[]).await["no_record"], true);
    assert_ne!(consortium.payrolls_part(erased).await, consortium.payrolls_part(risky).await);
}

/// U105. Payroll first hears of the erasure together with a version whose table contains the return.
#[tokio::test]
async fn a_member_that_was_down_across_an_erasure_and_a_return_gives_the_next_version_no_erased_row() {
    let mut consortium = Consortium::for_returns().await;
    let [returned, risky] = consortium.opposites().await;
    consortium.state_position("payroll", 0);
    consortium.update_with("payroll", returned, risky).await;
    consortium.kill("payroll-embedder").await;
    consortium.erase_and_export_the_return(returned).await;

    let (refresh, operator) = (tokio::spawn(consortium.command(&["refresh"])), consortium.operator());
    eventually("it is announced", async || operator.record().await.unwrap().serving.next.is_some()).await;
    consortium.start("payroll-embedder");
    success(refresh.await.unwrap());
    let held = consortium.held_from("payroll").await;
    assert_ne!(held[&returned.key()], held[&risky.key()], "an erased row is back");
}

/// U119.
#[tokio::test]
async fn the_next_version_takes_no_erased_row_that_a_repair_has_brought_back() {
    let mut consortium = Consortium::for_returns().await;
    let [returned, risky] = consortium.opposites().await;
    let doomed = consortium.customers().into_iter().find(|it| ![returned, risky].contains(it)).unwrap();
    consortium.state_position("payroll", 0);
    consortium.update_with("payroll", doomed, doomed).await;
    consortium.back_up_payroll().await;
    consortium.update_with("payroll", returned, risky).await;
    success(consortium.command(&["erase", returned.as_str(), doomed.as_str()]).await);
    consortium.add_again(returned).await;
    consortium.state_all_updates("bank").await;

    consortium.put_back("payroll", false).await;
    consortium.repair_payroll(&[(returned, risky)]).await;
    success(consortium.command(&["refresh"]).await);
    let held = consortium.held_from("payroll").await;
    assert_ne!(held[&returned.key()], held[&risky.key()], "an erased row is back");
}

/// U105. No version that is still served has a roster change for the erasure when the row comes back.
#[tokio::test]
async fn u105_a_restore_brings_back_no_erased_row_once_the_banks_table_contains_the_return() {
    let mut consortium = Consortium::for_returns().await;
    let [returned, risky] = consortium.opposites().await;
    consortium.state_position("payroll", 0);
    consortium.update_with("payroll", returned, risky).await;
    consortium.back_up_payroll().await;
    consortium.erase_and_export_the_return(returned).await;
    success(consortium.command(&["refresh"]).await);

    consortium.put_back("payroll", true).await;
    success(consortium.command(&["refresh"]).await);
    let held = consortium.held_from("payroll").await;
    assert_ne!(held[&returned.key()], held[&risky.key()], "an erased row is back");
}

/// U106. The members hand the lost erasure back, with its true positions.
#[tokio::test]
async fn an_erasure_that_the_bank_has_lost_and_repaired_still_ends_the_rows_before_it() {
    let mut consortium = Consortium::for_returns().await;
    let [ended, later, other] = consortium.customers().as_chunks().0[0];
    let [_, risky] = consortium.opposites().await;
    consortium.update_with("bank", other, other).await;
    consortium.update_with("payroll", ended, risky).await;
    consortium.back_up_payroll().await;
    consortium.kill("bank-embedder").await;
    disk::snapshot(&consortium.cluster.store("bank").join("updates")).unwrap();
    consortium.start("bank-embedder");
    success(consortium.command(&["erase", ended.as_str(), later.as_str()]).await);

    consortium.put_back("bank", false).await;
    let intake = consortium.intake("bank");
    eventually("the loss is noticed", async || intake.lost().await.unwrap().is_some()).await;
    let repair = ["repair", "lost-updates", "--member", "bank", "--give-up"];
    let erasures = ["--erase", ended.as_str(), "--erase", later.as_str()];
    success(consortium.command(&[&repair[..], &erasures].concat()).await);
    consortium.state_position("bank", intake.position().await.unwrap());
    success(consortium.command(&["refresh"]).await);
    consortium.put_back("payroll", true).await;

    consortium.update_with("payroll", later, risky).await;
    consortium.update_with("bank", ended, ended).await;
    consortium.add_again(later).await;
    assert!(!consortium.is_withheld_by("payroll", ended).await);
    let nulls = consortium.payrolls_part("marker".parse().unwrap()).await;
    assert_eq!(consortium.payrolls_part(ended).await, nulls, "an erased row is back");
    assert_eq!(consortium.payrolls_part(later).await, consortium.payrolls_part(risky).await);
    let listed = success(consortium.command(&["export", "new-customers", "--member", "payroll"]).await);
    assert!(listed.lines().any(|it| it == ended.as_str()), "{listed}");
    consortium.update_with("payroll", ended, risky).await;
    assert!(consortium.lacks(ended, &[], true).await);
}

/// U107. The customer stands erased when the roster is made, so the table's row for them is not kept.
#[tokio::test]
async fn a_late_journal_adds_no_customer_on_a_row_that_the_banks_table_outranks() {
    let mut consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    let returned = consortium.customers().into_iter().find(|it| ![safe, risky].contains(it)).unwrap();
    let updates = consortium.cluster.store("bank").join("updates");
    let journal = consortium.nodes("bank-embedder").remove(0).data_dir.join("updates");
    success(consortium.command(&["erase", returned.as_str()]).await);
    consortium.kill("bank-embedder").await;
    disk::snapshot(&updates).unwrap();
    consortium.start("bank-embedder");
    consortium.update_with("bank", returned, safe).await;

    consortium.kill("bank-embedder").await;
    fs::rename(&journal, journal.with_extension("away")).unwrap();
    Damage::Old.befall(&updates).unwrap();
    consortium.start("bank-embedder");
    let intake = consortium.intake("bank");
    eventually("the loss is noticed", async || intake.lost().await.is_ok_and(|it| it.is_some())).await;
    let repair = ["repair", "lost-updates", "--member", "bank", "--give-up", "--erase", "stranger"];
    success(consortium.command(&repair).await);
    consortium.export("bank", &[(returned, risky)]);
    consortium.state_all_updates("bank").await;
    success(consortium.command(&["refresh"]).await);

    consortium.kill("bank-embedder").await;
    consortium.lose_journals("bank");
    fs::rename(journal.with_extension("away"), &journal).unwrap();
    consortium.start("bank-embedder");
    eventually("the row is back", async || consortium.has_in_its_log("bank", returned).await).await;
    consortium.update_with("bank", safe, safe).await;
    assert!(
        consortium.ask_each(returned).await.iter().all(|it| it.risk.is_none()),
        "they are scored on the older row"
    );
    assert_fails_naming(consortium.ask_for_reasons("bank", returned, &[]).await, &["roster"]);
    success(consortium.command(&["refresh"]).await);
    let held = consortium.held_from("bank").await;
    assert_eq!(held[&returned.key()], held[&risky.key()]);
}

/// U108. With no gateway up, the bank's embedder hears as little of payroll's row as one that is cut off does.
#[tokio::test]
async fn an_erasure_ends_the_rows_of_which_no_ping_has_told_the_banks_embedder() {
    let mut consortium = Consortium::for_returns().await;
    let [erased, risky] = consortium.opposites().await;
    for member in ["bank", "payroll"] {
        consortium.update_with(member, risky, risky).await;
    }
    consortium.kill("gateway").await;
    let rows = consortium.lent("payroll", &[(erased, risky)]);
    // Both are stored now, and acknowledged once the gateway is back.
    let (payroll, bank, customers) = (consortium.intake("payroll"), consortium.intake("bank"), [erased]);
    let before = [payroll.position().await.unwrap(), bank.position().await.unwrap()];
    let update = tokio::spawn(async move { payroll.update("row", rows).await });
    let shelf = bundle::entries::Shelf(consortium.store_of("bank"));
    let is_collected = async || shelf.newest().await.unwrap().summary.floor("payroll").position() > before[0];
    eventually("the row is collected", is_collected).await;
    let erasure = tokio::spawn(async move { bank.erase("erasure", &customers).await });
    let is_stored = async || consortium.intake("bank").position().await.unwrap() > before[1];
    eventually("the erasure is stored", is_stored).await;

    consortium.start("gateway");
    consortium.ready("gateway").await;
    for submission in [update, erasure] {
        submission.await.unwrap().unwrap();
    }
    consortium.add_again(erased).await;
    let held = consortium.held_from("payroll").await;
    assert_ne!(held[&erased.key()], held[&risky.key()], "an erased row is back");
}

/// U122. Two versions without changes have followed payroll's row, so the newest entry names no version.
#[tokio::test]
async fn an_erasure_leaves_no_row_of_which_only_an_entry_without_cursors_tells() {
    let mut consortium =
        Consortium::up_with(world(), |it| it.amendments.push("privacy.label_epsilon = 'off'".into())).await;
    consortium.train().await;
    let [erased, risky] = consortium.opposites().await;
    consortium.update_with("payroll", risky, risky).await;
    consortium.signal("bank-embedder-0", Signal::STOP);
    consortium.update_with("payroll", erased, risky).await;
    consortium.export("payroll", &[(erased, risky)]);
    consortium.state_all_updates("payroll").await;
    for _ in 0..2 {
        success(consortium.command(&["refresh"]).await);
    }

    consortium.kill("gateway").await;
    consortium.signal("bank-embedder-0", Signal::CONT);
    // The embedder first reads the pings that were on their way when it was stopped.
    tokio::time::sleep(PRESENCE).await;
    let (bank, customers) = (consortium.intake("bank"), [erased]);
    // It may put this off until it hears from a gateway.
    tokio::time::timeout(LEASE, bank.erase("erasure", &customers)).await.ok();
    consortium.start("gateway");
    consortium.ready("gateway").await;
    eventually("it is taken", async || bank.erase("erasure", &customers).await.is_ok()).await;
    consortium.add_again(erased).await;
    let held = consortium.held_from("payroll").await;
    assert_ne!(held[&erased.key()], held[&risky.key()], "an erased row is back");
}

/// U109.
#[tokio::test]
async fn a_row_from_before_an_expulsion_is_withheld_if_its_customer_was_erased_during_that() {
    let mut consortium = Consortium::for_returns().await;
    let [in_doubt, later] = consortium.customers().as_chunks().0[0];
    let [_, risky] = consortium.opposites().await;
    consortium.update_with("payroll", in_doubt, risky).await;
    consortium.readmit_payroll(false, &[in_doubt, later]).await;

    consortium.update_with("payroll", later, risky).await;
    consortium.update_with("bank", in_doubt, in_doubt).await;
    consortium.add_again(later).await;
    let is_withheld = consortium.is_withheld_by("payroll", in_doubt).await;
    let held = consortium.held_from("payroll").await;
    assert_ne!(held.get(&in_doubt.key()), Some(&held[&risky.key()]), "an erased row is served");
    assert!(is_withheld, "the row was ended, though the erasure cannot have known that it came first");
    assert_eq!(consortium.payrolls_part(later).await, consortium.payrolls_part(risky).await);
    consortium.update_with("payroll", in_doubt, risky).await;
    assert!(consortium.lacks(in_doubt, &[], true).await);
}

/// U120. The backup has an entry from after the admission, so the rows that were lost behind it are from then too.
/// The repair also hands in a file from before the expulsion, whose row must stay in doubt.
#[tokio::test]
async fn a_repair_withholds_no_row_that_was_sent_after_an_admission() {
    let mut consortium = Consortium::for_returns().await;
    let [in_doubt, later, other] = consortium.customers().as_chunks().0[0];
    let [_, risky] = consortium.opposites().await;
    let old_at = consortium.send_row("payroll", in_doubt, risky).await.to_string();
    consortium.readmit_payroll(false, &[in_doubt, later]).await;
    consortium.update_with("payroll", other, other).await;
    consortium.back_up_payroll().await;
    let lost_at = consortium.send_row("payroll", later, risky).await.to_string();

    consortium.put_back("payroll", false).await;
    let intake = consortium.intake("payroll");
    eventually("the loss is noticed", async || intake.lost().await.unwrap().is_some()).await;
    let [old, lost] = [in_doubt, later].map(|it| consortium.lend("payroll", &[(it, risky)]));
    let repair = ["repair", "lost-updates", "--member", "payroll", "--give-up"];
    let files = [text(&old), text(&lost), "--first-at", &old_at, "--first-at", &lost_at];
    success(consortium.command(&[&repair[..], &files].concat()).await);
    for customer in [in_doubt, later] {
        consortium.update_with("bank", customer, customer).await;
    }
    assert!(!consortium.is_withheld_by("payroll", later).await, "a good row is withheld");
    assert!(consortium.lacks(in_doubt, &["payroll"], true).await, "an erased row is back");
    assert_eq!(consortium.payrolls_part(later).await, consortium.payrolls_part(risky).await);
}

/// U120. Only payroll's own copy of the erasure shows that the lost row came after it.
#[tokio::test]
async fn u120_a_repair_withholds_not_even_the_first_row_that_was_sent_after_an_admission() {
    let mut consortium = Consortium::for_returns().await;
    let [later, other] = consortium.customers().as_chunks().0[0];
    let [_, risky] = consortium.opposites().await;
    consortium.update_with("payroll", other, other).await;
    consortium.readmit_payroll(false, &[later]).await;
    consortium.back_up_payroll().await;
    consortium.update_with("payroll", later, risky).await;

    consortium.put_back("payroll", false).await;
    consortium.repair_payroll(&[(later, risky)]).await;
    consortium.update_with("bank", later, later).await;
    assert!(!consortium.is_withheld_by("payroll", later).await, "a good row is withheld");
}

/// U121. The new version has no roster change for the customer.
#[tokio::test]
async fn u121_a_withheld_row_is_not_served_once_the_banks_table_contains_the_return() {
    let mut consortium = Consortium::for_returns().await;
    let [returned, risky] = consortium.opposites().await;
    consortium.state_position("payroll", 0);
    consortium.update_with("payroll", returned, risky).await;
    consortium.readmit_payroll(false, &[returned]).await;
    consortium.update_with("bank", returned, returned).await;

    consortium.state_all_updates("bank").await;
    success(consortium.command(&["refresh"]).await);
    let held = consortium.held_from("payroll").await;
    assert_ne!(held.get(&returned.key()), Some(&held[&risky.key()]), "an erased row is back");
}

/// U93. The standby has read the row, and still has it in memory when a new version replays the log.
#[tokio::test]
async fn a_standby_replays_no_row_that_its_peer_has_swept() {
    let mut consortium =
        Consortium::up_with(world(), |it| it.amendments.push("privacy.label_epsilon = 'off'".into())).await;
    consortium.kill("payroll-embedder-1").await;
    consortium.train().await;
    let [returned, other] = consortium.customers().as_chunks().0[0];
    let [_, risky] = consortium.opposites().await;
    consortium.update_with("payroll", returned, risky).await;
    consortium.start("payroll-embedder-1");
    consortium.ready("payroll-embedder-1").await;
    consortium.erase_and_sweep(returned).await;
    consortium.add_again(returned).await;
    let nulls = consortium.payrolls_part(returned).await;

    assert_ne!(nulls, consortium.payrolls_part(risky).await);

    // By the time that the standby is asked, there is a new version, so it has no time to sweep.
    consortium.signal("payroll-embedder-0", Signal::STOP);
    success(consortium.command(&["refresh"]).await);
    consortium.kill("payroll-embedder-0").await;
    consortium.update_with("payroll", other, other).await;
    assert_eq!(consortium.payrolls_part(returned).await, nulls, "an erased row is back");
}

/// U92.
#[tokio::test]
async fn a_row_that_came_after_an_erasure_waits_although_its_customer_is_on_every_kept_roster() {
    let mut consortium = Consortium::up_with(world(), |settings| {
        settings.replicas = 1;
        settings.amendments.extend(["keep_versions = 0".into(), "privacy.label_epsilon = 'off'".into()]);
    })
    .await;
    consortium.train().await;
    let [erased, ordinary] = consortium.customers().as_chunks().0[0];
    let [_, risky] = consortium.opposites().await;

    // The run has made its roster, and has yet to read payroll's table.
    consortium.kill("payroll-trainer").await;
    let (refresh, operator) = (tokio::spawn(consortium.command(&["refresh"])), consortium.operator());
    let has_roster =
        async || operator.record().await.unwrap().active_run().is_some_and(|it| it.inputs.is_some());
    eventually("there is a roster", has_roster).await;
    success(consortium.command(&["erase", erased.as_str()]).await);
    for customer in [erased, ordinary] {
        consortium.update_with("payroll", customer, risky).await;
    }
    consortium.export("payroll", &[(erased, risky), (ordinary, risky)]);
    consortium.state_all_updates("payroll").await;
    consortium.start("payroll-trainer");
    success(refresh.await.unwrap());

    // The first sweep may come while the version before is still kept, so a restart stands in for the next day's.
    let payroll = consortium.store_of("payroll");
    let charter = cluster::folders::sealed(charter::RunId(1), "charter");
    eventually("one version is kept", async || payroll.list(&charter).await.unwrap().is_empty()).await;
    consortium.kill("payroll-embedder").await;
    consortium.start("payroll-embedder");
    eventually("payroll sweeps", async || consortium.has_no_trace_in_its_log("payroll", ordinary).await)
        .await;
    assert!(consortium.has_in_its_log("payroll", erased).await, "the row is swept");
    consortium.add_again(erased).await;
    assert_eq!(
        consortium.payrolls_part(erased).await,
        consortium.payrolls_part(risky).await,
        "the row is lost"
    );
}

/// U143.
#[tokio::test]
async fn a_gateway_that_was_away_while_a_member_was_admitted_anew_asks_for_nothing_of_its_old_log() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let customer = consortium.customers()[0];
    consortium.update_with("payroll", customer, customer).await;
    let (away, charter) = (consortium.nodes("gateway").remove(1), consortium.operator().charter);
    let file = cluster::FloorFile::of_heard(&away.data_dir, &charter);
    let has_heard = async || file.read().cursors.get("payroll").is_some_and(|it| it.position() > 0);
    eventually("it is on the gateway's disk", has_heard).await;
    consortium.kill(&away.name).await;
    consortium.readmit_payroll(true, &[]).await;
    // So the ledger has a declaration under the new version, which the gateway may read before the record.
    consortium.update_with("payroll", customer, customer).await;

    consortium.start(&away.name);
    consortium.ready(&away.name).await;
    let loss = tokio::time::timeout(4 * LEASE, consortium.noticed_loss("payroll")).await;
    assert!(loss.is_err(), "the old log is reported as lost");
}
