//! Exports that state no position, and differ from an update which an earlier export had.

use super::*;

#[tokio::test]
async fn an_export_may_move_on_from_an_update_but_not_go_back_to_a_replaced_row() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let (table, mut rows) = (Source::at(&consortium.file("payroll")).unwrap(), HashMap::new());
    let names = table.features(false);
    let note = |key, cell: &dyn Fn(usize) -> String| {
        _ = rows.insert(key, Vec::from_iter((0..names.len()).map(cell)))
    };
    table.for_each_row(&names, note).unwrap();
    let sealed = consortium.held_from("payroll").await;
    let mut customers = consortium.customers().into_iter().filter(|it| rows.contains_key(&it.key()));
    let [customer, replaced, latest, spare] = std::array::from_fn(|_| customers.next().unwrap());
    // Those that are served otherwise than the update, and repeat the fewest cells that it replaced.
    let mut donors = Vec::from_iter(customers.filter(|it| sealed[&it.key()] != sealed[&latest.key()]));
    let shared = |one: &CustomerId, other: CustomerId| {
        rows[&one.key()].iter().zip(&rows[&other.key()]).filter(|(a, b)| a == b).count()
    };
    donors
        .sort_by_key(|it| names.len() + shared(it, customer).max(shared(it, replaced)) - shared(it, latest));
    let [newer, newest] = donors.as_chunks().0[0];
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
