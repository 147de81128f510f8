//! Updates whose peaks the bank has lost are in doubt, until a coordinator that has those peaks returns.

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

    async fn replays_of<const N: usize>(&self, customers: [CustomerId; N]) -> Vec<bool> {
        futures::future::join_all(customers.map(|it| self.has_a_replay(it))).await
    }
}

/// The leader restarts in between, so only the entries tell it what is in doubt.
#[tokio::test]
async fn a_coordinator_that_returns_with_the_peaks_ends_the_doubt_and_no_true_alert() {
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
    assert_eq!(consortium.replays_of(all).await, [true; 3]);

    let stale = consortium.leader().await.name;
    consortium.stop(&stale).await;
    consortium.start(&stale);
    consortium.leader().await;
    consortium.start(&last_leader);
    eventually("the doubt has ended", async || !consortium.has_a_replay(honest).await).await;
    consortium.until_all_have_answered(honest).await;
    assert_eq!(consortium.replays_of(all).await, [true, true, false]);
    for command in ["refresh", "rollback"] {
        success(consortium.command(&[command]).await);
        consortium.until_all_have_answered(honest).await;
        assert_eq!(consortium.replays_of(all).await, [true, true, false], "after a {command}");
    }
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
    eventually("payroll has reached its floor", async || {
        let summary = operator.head().await.unwrap().summary;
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
#[tokio::test]
#[should_panic(expected = "open bug K12")]
async fn a_replay_outlasts_the_loss_of_its_peak_if_its_member_cannot_send_the_row_again() {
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
    consortium.lose_the_entries_and_the_peaks().await;
    consortium.put_back("payroll", false).await;
    consortium.start("coordinator");
    success(consortium.command(&["refresh"]).await);
    consortium.until_all_have_answered(leaper).await;
    assert!(consortium.has_a_replay(leaper).await, "open bug K12: nobody was doubted");
}
