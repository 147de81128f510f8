//! Towers learn from the history and score today's table, so the two must be in the same units.

use std::{fs, path::Path};

use crate::support::*;

const CUSTOMERS: u64 = 3000;

/// Only the telecom's column is in this unit.
fn write(folder: &Path, first: u64, unit: f64) {
    let write = |member: &str, header: &str, cells: &dyn Fn(u64) -> String| {
        let rows: String = (first..first + CUSTOMERS).map(|id| format!("{id},{}\n", cells(id))).collect();
        fs::write(folder.join(format!("{member}.csv")), format!("customer_id,{header}\n{rows}")).unwrap();
    };
    fs::create_dir_all(folder).unwrap();
    write("bank", "debt,default", &|id| format!("{},{}", id * 37 % 101, u8::from(id % 7 == 0)));
    write("insurer", "claims", &|id| (id % 11).to_string());
    write("telecom", "minutes", &|id| ((id * 13 % 997) as f64 * unit).to_string());
}

async fn consortium(has_history: bool) -> Consortium {
    let replace_the_world = |settings: &mut local::Settings| {
        fs::remove_dir_all(&settings.data).unwrap();
        write(&settings.data, 0, 1.0);
        if has_history {
            write(&settings.data.join("history"), 0, 1.0);
        }
        settings.replicas = 1;
    };
    Consortium::up_with(small_world(), replace_the_world).await
}

#[tokio::test]
async fn a_history_that_alone_changes_its_unit_stops_a_training() {
    let it = consortium(true).await;
    let history = it.settings.data.join("history");
    it.train().await;
    // The last is a history of other customers, whose rows cannot be paired with any others.
    for (first, unit) in [(0, 100.0), (0, 0.01), (0, 3.0), (CUSTOMERS, 100.0)] {
        write(&history, first, unit);
        assert_fails_naming(it.command(&["train"]).await, &["telecom", "`minutes`", "history", "unit"]);
    }
    write(&history, 0, 100.0);
    it.train_accepting(&["telecom"]).await;
    // A difference is accepted once, and mending it needs no leave.
    it.train().await;
    write(&history, 0, 1.0);
    it.train().await;
}

#[tokio::test]
async fn so_does_a_first_history_in_another_unit_but_not_one_that_a_year_has_moved() {
    let it = consortium(false).await;
    let history = it.settings.data.join("history");
    it.train().await;
    write(&history, 0, 100.0);
    assert_fails_naming(it.command(&["train"]).await, &["telecom", "`minutes`", "history", "unit"]);
    write(&history, 0, 0.6);
    let warning = it.json::<control::operator::Published>(&["train"]).await.warning.unwrap_or_default();
    assert!(warning.contains("beside its history, most values in column `minutes`"), "{warning}");
}

#[tokio::test]
async fn a_few_of_the_historys_rows_many_times_over_are_in_no_other_unit() {
    let it = consortium(true).await;
    let write = |folder: &Path, kinds: u64, unit: u64| {
        let row = |id: u64| {
            let like = id % kinds * 131;
            let overdue = if like.is_multiple_of(3) { unit * (CUSTOMERS - id % kinds) } else { 0 };
            format!("{id},{},{},{overdue}\n", like % 997, like * 7 % 991)
        };
        let rows: String = (0..CUSTOMERS).map(row).collect();
        fs::write(folder.join("telecom.csv"), format!("customer_id,minutes,texts,overdue\n{rows}")).unwrap();
    };
    write(&it.settings.data.join("history"), CUSTOMERS, 1);
    write(&it.settings.data, CUSTOMERS, 100);
    assert_fails_naming(it.command(&["train"]).await, &["telecom", "`overdue`", "history", "unit"]);
    write(&it.settings.data, 8, 1);
    it.train().await;
}

#[tokio::test]
async fn a_difference_that_was_accepted_does_not_let_the_history_change_its_unit_again() {
    let it = consortium(true).await;
    let history = it.settings.data.join("history");
    write(&history, 0, 6.0);
    it.train_accepting(&["telecom"]).await;
    it.train().await;
    write(&history, 0, 600.0);
    assert_fails_naming(it.command(&["train"]).await, &["telecom", "`minutes`", "history", "unit"]);
}
