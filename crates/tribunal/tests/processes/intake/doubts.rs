//! Updates whose peaks the bank has lost are in doubt, until a coordinator that has those peaks returns.

use bundle::entries::{Shelf, bank_keys};
use cluster::store::Store;
use control::operator::Published;

use super::*;

impl Consortium {
    /// The coordinators stay stopped.
    async fn lose_the_entries_and_the_peaks(&mut self) {
        self.stop("coordinator").await;
        for folder in ["overlay/entries", "handed-peaks"] {
            fs::remove_dir_all(self.cluster.store("bank").join(folder)).ok();
        }
        self.nodes("coordinator")
            .iter()
            .for_each(|it| fs::remove_dir_all(it.data_dir.join("peaks")).unwrap());
    }

    pub(super) async fn replays_of<const N: usize>(&self, customers: [CustomerId; N]) -> Vec<bool> {
        futures::future::join_all(customers.map(|it| self.has_a_replay(it))).await
    }
}

/// Payroll leaps for one customer before the loss and for one during the doubt, and is honest about the third. The leader
/// restarts in between, so only the entries tell it what is in doubt.
async fn after_a_doubt() -> (Consortium, [CustomerId; 3]) {
    let mut consortium =
        Consortium::up_with(world(), |it| it.amendments.push("privacy.label_epsilon = 'off'".into())).await;
    consortium.train().await;
    let (all @ [leaper, late_leaper, honest], risky) = consortium.safe_and_risky().await;
    for (customer, donor) in [(leaper, risky), (leaper, leaper), (late_leaper, late_leaper), (honest, honest)]
    {
        consortium.update_with("payroll", customer, donor).await;
    }
    let last_leader = consortium.leader().await.name;
    consortium.stop("coordinator").await;
    fs::remove_dir_all(consortium.cluster.store("bank").join("overlay/entries")).unwrap();
    consortium.lead_with_no_peaks(&last_leader).await;
    consortium.until_collected_anew().await;
    for donor in [risky, late_leaper] {
        consortium.update_with("payroll", late_leaper, donor).await;
    }
    consortium.until_all_have_answered(honest).await;
    assert_eq!(consortium.replays_of(all).await, [true; 3]);

    let stale = consortium.leader().await.name;
    consortium.stop(&stale).await;
    consortium.start(&stale);
    consortium.leader().await;
    consortium.start(&last_leader);
    let is_clear = |it: &Answer| {
        it.risk.is_some()
            && it.missing.is_empty()
            && it.alerts.iter().all(|it| it.kind != client::AlertKind::Replay)
    };
    eventually("the doubt has ended", async || consortium.ask_each(honest).await.iter().all(is_clear)).await;
    assert_eq!(consortium.replays_of(all).await, [true, true, false]);
    (consortium, all)
}

#[tokio::test]
async fn a_coordinator_that_returns_with_the_peaks_ends_the_doubt_and_no_true_alert() {
    let (consortium, all @ [.., honest]) = after_a_doubt().await;
    for command in ["refresh", "rollback"] {
        success(consortium.command(&[command]).await);
        consortium.until_all_have_answered(honest).await;
        assert_eq!(consortium.replays_of(all).await, [true, true, false], "after a {command}");
    }
}

#[tokio::test]
async fn nor_does_a_second_loss_bring_that_doubt_back() {
    let (mut consortium, [leaper, late_leaper, honest]) = after_a_doubt().await;
    let leader = consortium.leader().await.name;
    consortium.stop("coordinator").await;
    fs::remove_dir_all(consortium.cluster.store("bank").join("overlay/entries")).unwrap();
    consortium.start(&leader);
    consortium.update_with("payroll", leaper, leaper).await;
    consortium.until_all_have_answered(honest).await;
    assert_eq!(consortium.replays_of([leaper, late_leaper]).await, [true; 2], "an alert has ended");
    assert!(!consortium.has_a_replay(honest).await, "the files still have the unknown peak");
}

/// Payroll reaches its floor while the bank's embedder is down, so it still owes its row of the added customer.
#[tokio::test]
async fn a_new_leader_doubts_the_rows_that_a_member_still_owes_for_added_customers() {
    let mut consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let (([safe, ..], risky), added) = (consortium.safe_and_risky().await, "newcomer".parse().unwrap());
    for (member, donor) in [("bank", safe), ("payroll", risky), ("payroll", safe)] {
        consortium.update_with(member, added, donor).await;
    }
    consortium.stop("bank-embedder").await;
    consortium.lose_the_entries_and_the_peaks().await;
    consortium.start("coordinator");
    let operator = consortium.operator();
    let active = operator.record().await.unwrap().serving.active.clone().unwrap();
    let origin = commit::overlay::Origin::of(&active, "bank");
    // No entry is announced while the bank is behind.
    let shelf = Shelf(Store::open(&consortium.cluster.operator_config().unwrap().store).unwrap());
    let charter = consortium.nodes("coordinator")[0].identity().unwrap().charter().clone();
    let keys = bank_keys(&charter, &charter);
    eventually("payroll has reached its floor", async || {
        let summary = shelf.later_than(<_>::default(), &keys).await.unwrap_or_default().summary;
        !summary.restarted.is_empty() && !summary.behind(&origin).contains(origin.place("payroll").unwrap())
    })
    .await;
    consortium.stop("coordinator").await;
    consortium.start("coordinator");
    consortium.start("bank-embedder");
    consortium.ready("bank-embedder").await;
    consortium.update_with("bank", safe, safe).await;
    consortium.until_all_have_answered(added).await;
    assert!(consortium.has_a_replay(added).await, "the alert has ended");
}

/// Payroll has lost its updates too, so nobody can say whose they were. Its next table contains them.
async fn after_payroll_has_given_up(loses_the_peaks: bool) -> (Consortium, [CustomerId; 2]) {
    let mut consortium = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    consortium.train().await;
    let ([leaper, honest, _], risky) = consortium.safe_and_risky().await;
    consortium.update_with("payroll", honest, honest).await;
    lab::campaign::disk::snapshot(&consortium.cluster.store("payroll").join("updates")).unwrap();
    for donor in [risky, leaper] {
        consortium.update_with("payroll", leaper, donor).await;
    }
    assert!(consortium.has_a_replay(leaper).await);
    consortium.state_all_updates("payroll").await;
    if loses_the_peaks {
        consortium.lose_the_entries_and_the_peaks().await;
    } else {
        consortium.stop("coordinator").await;
        fs::remove_dir_all(consortium.cluster.store("bank").join("overlay/entries")).unwrap();
    }
    consortium.put_back("payroll", false).await;
    consortium.start("coordinator");
    consortium.noticed_loss("payroll").await;
    let give_up = ["repair", "lost-updates", "--member", "payroll", "--give-up"];
    eventually("the loss is given up", async || consortium.command(&give_up).await.status.success()).await;
    (consortium, [leaper, honest])
}

const CLEAR_ALL: [&str; 5] = ["repair", "clear-alerts", "--member", "payroll", "--all"];

#[tokio::test]
async fn a_replay_outlasts_the_loss_of_its_peak_if_its_member_cannot_send_the_row_again() {
    let (consortium, both @ [leaper, _]) = after_payroll_has_given_up(true).await;
    let warning = consortium.json::<Published>(&["refresh"]).await.warning.unwrap_or_default();
    consortium.until_all_have_answered(leaper).await;
    assert!(consortium.has_a_replay(leaper).await, "nobody was doubted");
    assert!(warning.contains("payroll: its table contains updates whose peaks"), "{warning}");
    assert_eq!(consortium.ask_each(leaper).await[0].alerts.len(), 1, "another member is doubted");

    for command in ["refresh", "rollback --to 1", "refresh"] {
        success(consortium.command(&Vec::from_iter(command.split(' '))).await);
    }
    consortium.until_all_have_answered(leaper).await;
    assert!(consortium.has_a_replay(leaper).await, "a rollback has ended the doubt");
    for command in [&CLEAR_ALL[..], &["refresh"]] {
        success(consortium.command(command).await);
        consortium.until_all_have_answered(leaper).await;
        assert_eq!(consortium.replays_of(both).await, [false; 2], "the bank cannot clear it");
    }
}

#[tokio::test]
async fn the_run_that_would_doubt_everyone_can_clear_them() {
    let (consortium, both @ [leaper, honest]) = after_payroll_has_given_up(true).await;
    success(consortium.command(&[&CLEAR_ALL[..4], &[honest.as_str()]].concat()).await);
    consortium.until_all_have_answered(leaper).await;
    assert_eq!(consortium.replays_of(both).await, [true, false]);
}

#[tokio::test]
async fn a_member_that_cannot_send_its_rows_again_is_not_doubted_if_a_disk_has_their_peaks() {
    let (consortium, both @ [leaper, _]) = after_payroll_has_given_up(false).await;
    success(consortium.command(&["refresh"]).await);
    consortium.until_all_have_answered(leaper).await;
    assert_eq!(consortium.replays_of(both).await, [true, false]);
}

#[tokio::test]
async fn a_doubt_ends_for_an_added_customer_whom_the_bank_has_withdrawn_and_sent_again() {
    let mut consortium =
        Consortium::up_with(world(), |it| it.amendments.push("privacy.label_epsilon = 'off'".into())).await;
    consortium.train().await;
    let (([honest, ..], risky), added) = (consortium.safe_and_risky().await, "newcomer".parse().unwrap());
    let leaper = "leaper".parse().unwrap();
    for (member, donor) in [("bank", honest), ("payroll", risky), ("payroll", honest)] {
        consortium.update_with(member, leaper, donor).await;
    }
    for (member, customer) in [("bank", added), ("payroll", added), ("payroll", honest)] {
        consortium.update_with(member, customer, honest).await;
    }
    let last_leader = consortium.leader().await.name;
    consortium.stop("coordinator").await;
    fs::remove_dir_all(consortium.cluster.store("bank").join("overlay/entries")).unwrap();
    consortium.lead_with_no_peaks(&last_leader).await;
    consortium.until_collected_anew().await;
    for customer in [added, leaper] {
        consortium.until_all_have_answered(customer).await;
        consortium.delete("bank", customer).await;
        consortium.update_with("bank", customer, honest).await;
        consortium.until_all_have_answered(customer).await;
    }
    assert_eq!(consortium.replays_of([added, leaper, honest]).await, [true; 3]);
    consortium.start(&last_leader);
    eventually("the doubt has ended", async || !consortium.has_a_replay(honest).await).await;
    consortium.until_all_have_answered(added).await;
    assert!(!consortium.has_a_replay(added).await, "the new place keeps the unknown peak");
    assert!(consortium.has_a_replay(leaper).await, "the true alert has ended");
    success(consortium.command(&["refresh"]).await);
    consortium.until_all_have_answered(leaper).await;
    assert_eq!(consortium.replays_of([added, leaper]).await, [false, true]);
}
