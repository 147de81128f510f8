//! A unit that changes a little each night, under towers that stay the same.

use std::{fs, path::Path};

use control::operator::Published;

use crate::support::*;

const CUSTOMERS: u64 = 3000;
/// Amounts that grew as fast would leave the trained range, and halt a night before they drew the warning.
const NIGHTLY_FACTOR: f64 = 1.0 / 1.25;
const NIGHTS: i32 = 7;

/// Only the telecom's column differs from night to night.
fn write(folder: &Path, night: i32) {
    let write = |member: &str, header: &str, cells: &dyn Fn(u64) -> String| {
        let rows: String = (0..CUSTOMERS).map(|id| format!("{id},{}\n", cells(id))).collect();
        fs::write(folder.join(format!("{member}.csv")), format!("customer_id,{header}\n{rows}")).unwrap();
    };
    let minutes = |id: u64| (5.0 + (id * 13 % 997) as f64 / 330.0).exp() * NIGHTLY_FACTOR.powi(night);
    write("bank", "debt,default", &|id| format!("{},{}", id * 37 % 101, u8::from(id % 7 == 0)));
    write("insurer", "claims", &|id| (id % 11).to_string());
    write("telecom", "minutes", &|id| format!("{:.2}", minutes(id)));
}

#[tokio::test]
async fn a_change_of_unit_that_halts_one_refresh_draws_a_warning_when_it_is_spread_over_a_week() {
    let consortium = Consortium::up_with(small_world(), |settings| {
        fs::remove_dir_all(&settings.data).unwrap();
        fs::create_dir(&settings.data).unwrap();
        write(&settings.data, 0);
        settings.replicas = 1;
    })
    .await;
    consortium.train().await;
    write(&consortium.settings.data, NIGHTS);
    assert_fails_naming(consortium.command(&["refresh"]).await, &["telecom", "`minutes`", "unit"]);

    for night in 1..=NIGHTS {
        write(&consortium.settings.data, night);
        let warning = async || consortium.json::<Published>(&["refresh"]).await.warning.unwrap_or_default();
        if warning().await.contains("`minutes` have moved together since the last training") {
            assert!(night > 2, "a small change drew a warning on night {night}");
            success(consortium.command(&["refresh", "--accept-data-change", "telecom"]).await);
            write(&consortium.settings.data, night + 1);
            assert!(!warning().await.contains("since the last training"));
            return;
        }
    }
    panic!("the same table is served after a week, with no warning");
}
