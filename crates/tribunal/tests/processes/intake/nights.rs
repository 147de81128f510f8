//! Which updates a night's table contains.

use std::time::{Duration, SystemTime};

use super::*;

#[tokio::test]
async fn no_date_decides_which_updates_a_table_contains() {
    let consortium = Consortium::up_with(world(), |settings| {
        settings.replicas = 1;
        settings.amendments.push("keep_versions = 2".into());
    })
    .await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let mut others = consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it));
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

    consortium.update_with("payroll", customer, risky).await;
    fs::write(&file, &first).unwrap();
    night_gives(risky, "a copy of the table lacks the update").await;

    consortium.export("payroll", &[(customer, safe)]);
    assert_fails_naming(consortium.command(&["refresh"]).await, &["payroll", "`contains_updates = 1`"]);

    export_dated_early(risky);
    night_gives(risky, "this table has the update").await;
    export_dated_early(safe);
    night_gives(safe, "this one has moved on from it").await;

    // The log drops the update once every kept version's table contains it, so the first table will no longer do.
    for _ in 0..3 {
        consortium.refresh_and_sweep(others.next().unwrap()).await;
    }
    assert!(!consortium.has_in_its_log("payroll", customer).await);
    fs::write(&file, &first).unwrap();
    assert_fails_naming(consortium.command(&["refresh"]).await, &["payroll", "no longer keeps"]);
}
