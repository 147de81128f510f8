//! Journals that come back long after a restore, or that did not see the rows arrive.

use lab::campaign::disk::{self, Damage};

use super::*;

const EMBEDDERS: [&str; 2] = ["bank-embedder-0", "bank-embedder-1"];
const REPAIR: [&str; 6] = ["repair", "lost-updates", "--member", "bank", "--give-up", "--in-table"];

impl Consortium {
    /// From here on only the first embedder's journal gets anything, and the store's backup gets nothing.
    async fn leave_the_first_alone(&self) {
        self.kill(EMBEDDERS[1]).await;
        disk::snapshot(&self.cluster.store("bank").join("updates")).unwrap();
    }

    async fn hand_over_to_the_second(&mut self) {
        self.kill(EMBEDDERS[0]).await;
        self.start(EMBEDDERS[1]);
    }

    /// Puts the store back while both journals are away, leaves the loss to the bank's table, and trains.
    async fn go_on_without_the_journals(&mut self) {
        self.kill(EMBEDDERS[1]).await;
        let disk = self.nodes(EMBEDDERS[1]).remove(0).data_dir;
        disk::snapshot(&disk).and_then(|()| Damage::Wiped.befall(&disk)).unwrap();
        Damage::Old.befall(&self.cluster.store("bank").join("updates")).unwrap();
        self.start(EMBEDDERS[1]);
        self.noticed_loss("bank").await;
        success(self.command(&REPAIR).await);
        self.state_all_updates("bank").await;
        self.train().await;
    }

    /// Returns once what it has put back is served.
    async fn bring_back(&mut self, embedder: &str) {
        let node = self.nodes(embedder).remove(0);
        if embedder == EMBEDDERS[1] {
            self.kill(embedder).await;
            Damage::Old.befall(&node.data_dir).unwrap();
        }
        self.start(embedder);
        self.ready(embedder).await;
        let store = self.store_of("bank");
        eventually("it owes no note", async || store.list("updates/owed").await.unwrap().is_empty()).await;
        let bystander = self.customers().pop().unwrap();
        self.update_with("bank", bystander, bystander).await;
    }
}

/// U46.
#[tokio::test]
async fn two_late_journals_leave_no_customer_erased_who_had_returned() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let [returned, other] = consortium.customers().as_chunks().0[0];
    consortium.update_with("bank", other, other).await;
    consortium.leave_the_first_alone().await;
    success(consortium.command(&["erase", returned.as_str()]).await);
    consortium.hand_over_to_the_second().await;
    consortium.update_with("bank", returned, returned).await;

    consortium.go_on_without_the_journals().await;
    consortium.bring_back(EMBEDDERS[0]).await;
    assert!(
        consortium.ask_each(returned).await.iter().all(|it| it.risk.is_none()),
        "no table undoes an erasure"
    );
    consortium.bring_back(EMBEDDERS[1]).await;
    // The last run left them off its roster, although the table that it read outranks their return.
    success(consortium.command(&["refresh"]).await);
    eventually("the customer is scored", async || consortium.lacks(returned, &[], true).await).await;
}

/// U73.
#[tokio::test]
async fn after_two_late_journals_a_rollback_scores_nobody_on_rows_from_before_their_erasure() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let [first, second] = consortium.customers().as_chunks().0[0];
    let newcomer = "newcomer".parse().unwrap();
    consortium.update_with("bank", newcomer, second).await;
    success(consortium.command(&["erase", first.as_str()]).await);
    consortium.leave_the_first_alone().await;
    consortium.update_with("bank", first, first).await;
    consortium.hand_over_to_the_second().await;
    success(consortium.command(&["erase", second.as_str()]).await);
    for customer in [second, first] {
        consortium.update_with("bank", customer, customer).await;
    }

    consortium.go_on_without_the_journals().await;
    for embedder in EMBEDDERS {
        consortium.bring_back(embedder).await;
    }
    success(consortium.command(&["rollback", "--to", "1"]).await);
    for customer in [second, newcomer] {
        eventually("all have answered", async || consortium.lacks(customer, &[], true).await).await;
    }
    assert!(consortium.are_alike(second, newcomer).await, "only the bank has a row for either");
}

/// U72.
#[tokio::test]
async fn a_repair_takes_erasures_after_a_restart_on_a_store_that_lacks_the_served_version() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let [first, second] = consortium.customers().as_chunks().0[0];
    disk::snapshot(&consortium.cluster.store("bank")).unwrap();
    success(consortium.command(&["refresh"]).await);
    success(consortium.command(&["erase", first.as_str()]).await);
    for restarts in 0..2 {
        consortium.kill("bank-embedder").await;
        if restarts == 0 {
            // The gateways go on writing to it, so it cannot be emptied in place.
            let store = consortium.cluster.store("bank");
            fs::rename(&store, store.with_extension("lost")).unwrap();
            disk::copy(&store.with_extension("old"), &store).unwrap();
        }
        consortium.start("bank-embedder");
        consortium.ready("bank-embedder").await;
    }
    let erasures = ["--erase", first.as_str(), "--erase", second.as_str()];
    success(consortium.command(&[&REPAIR[..], &erasures].concat()).await);
    consortium.state_all_updates("bank").await;
    consortium.train().await;
    for customer in [first, second] {
        assert!(consortium.ask_each(customer).await.iter().all(|it| it.risk.is_none()));
    }
}

/// U74.
#[tokio::test]
async fn an_embedder_that_started_after_a_row_was_replaced_puts_it_back_for_its_decisions() {
    let mut consortium = Consortium::up_with(world(), |settings| {
        settings.amendments.push("privacy.label_epsilon = 'off'".into());
    })
    .await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    consortium.kill("payroll-embedder-1").await;
    let position = consortium.send_row("payroll", safe, risky).await.to_string();
    let options = ["--version", "1", "--position", &position];
    let reasons = consortium.payrolls_reasons(safe, &options).await;
    consortium.update_with("payroll", safe, safe).await;
    let doomed = consortium.customers().into_iter().find(|it| ![safe, risky].contains(it)).unwrap();
    consortium.refresh_and_sweep(doomed).await;
    consortium.start("payroll-embedder-1");
    consortium.ready("payroll-embedder").await;

    consortium.kill("payroll-embedder").await;
    Damage::Wiped.befall(&consortium.cluster.store("payroll").join("updates")).unwrap();
    consortium.start("payroll-embedder-1");
    consortium.ready("payroll-embedder-1").await;
    assert_eq!(consortium.payrolls_reasons(safe, &options).await, reasons);
}

#[tokio::test]
async fn a_repair_with_no_positions_does_not_outrank_a_later_row_that_a_journal_brings_back() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let customer = consortium.customers().into_iter().find(|it| ![safe, risky].contains(it)).unwrap();
    consortium.update_with("bank", customer, customer).await;
    consortium.leave_the_first_alone().await;
    let monday = consortium.lend("bank", &[(customer, safe)]);
    success(consortium.command(&["update", "--member", "bank", text(&monday)]).await);
    consortium.update_with("bank", customer, risky).await;

    consortium.kill(EMBEDDERS[0]).await;
    Damage::Old.befall(&consortium.cluster.store("bank").join("updates")).unwrap();
    consortium.start(EMBEDDERS[1]);
    consortium.noticed_loss("bank").await;
    success(consortium.command(&[&REPAIR[..5], &[text(&monday)]].concat()).await);
    consortium.update_with("bank", safe, safe).await;
    let held = consortium.held_from("bank").await;
    assert_eq!(held[&customer.key()], held[&safe.key()]);

    consortium.bring_back(EMBEDDERS[0]).await;
    for _ in 0..2 {
        let held = consortium.held_from("bank").await;
        assert_eq!(held[&customer.key()], held[&risky.key()], "the repair outranks a later row");
        success(consortium.command(&["refresh"]).await);
    }
}

#[tokio::test]
async fn a_member_that_has_lost_only_its_copies_of_erasures_needs_no_repair() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [first, second] = consortium.customers().as_chunks().0[0];
    success(consortium.command(&["erase", first.as_str()]).await);
    disk::snapshot(&consortium.cluster.store("telecom").join("updates")).unwrap();
    success(consortium.command(&["erase", second.as_str()]).await);
    consortium.put_back("telecom", false).await;
    consortium.update_with("bank", second, second).await;
    success(consortium.command(&["refresh"]).await);
    assert_eq!(consortium.intake("telecom").lost().await.unwrap(), None);
    assert!(consortium.lacks(second, &[], true).await && consortium.lacks(first, &[], false).await);
}
