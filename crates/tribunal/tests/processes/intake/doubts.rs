//! Updates whose peaks the bank has lost are in doubt, until a coordinator that has those peaks returns.

use super::*;

impl Consortium {
    async fn replays_of<const N: usize>(&self, customers: [CustomerId; N]) -> Vec<bool> {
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
    assert_eq!(consortium.replays_of(all).await, [true; 3]);

    let stale = consortium.leader().await.name;
    consortium.stop(&stale).await;
    consortium.start(&stale);
    consortium.leader().await;
    consortium.start(&last_leader);
    eventually("the doubt has ended", async || !consortium.has_a_replay(honest).await).await;
    consortium.until_all_have_answered(honest).await;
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
