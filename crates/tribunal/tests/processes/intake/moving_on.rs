//! Exports that state no position, and differ from an update which an earlier export had.

use super::*;

#[tokio::test]
async fn an_export_may_move_on_from_an_update_but_not_go_back_to_a_replaced_row() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let (sealed, mut customers) = (consortium.held_from("payroll").await, consortium.customers());
    // Those who share their embedding may have no record.
    customers.retain(|it| sealed.values().filter(|&other| *other == sealed[&it.key()]).count() == 1);
    let [customer, replaced, latest, newer, newest, spare] = customers.as_chunks().0[0];
    let night_gives = async |donor: CustomerId| {
        consortium.export("payroll", &[(customer, donor)]);
        success(consortium.command(&["refresh"]).await);
        let held = consortium.held_from("payroll").await;
        assert_eq!(held[&customer.key()], held[&donor.key()]);
    };

    consortium.send_row("payroll", customer, replaced).await;
    consortium.send_row("payroll", customer, latest).await;
    // From now on the spare has the customer's first row.
    consortium.export("payroll", &[(spare, customer)]);
    night_gives(latest).await;
    night_gives(newer).await;
    consortium.train().await;
    for stale in [spare, replaced] {
        consortium.export("payroll", &[(customer, stale)]);
        assert_fails_naming(consortium.command(&["refresh"]).await, &["payroll", "1 of its rows differ"]);
    }
    night_gives(newest).await;
}
