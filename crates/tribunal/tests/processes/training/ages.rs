//! Dated histories with a column of dates, and those that say too little of the past.

use std::{fmt::Write, fs, ops::Range};

use chrono::{Days, NaiveDate};
use control::operator::Published;
use data::{Month, synth};

use crate::support::*;

const TERMS: [&str; 3] = ["require_history = true", "privacy.label_epsilon = 'off'", "learning.epochs = 2"];

fn first_of(month: u64) -> NaiveDate {
    Month::new(2024, 1).plus(month as i32).start().date()
}

/// How many days before a month began a customer last paid late.
fn age(customer: usize, month: u64) -> u64 {
    1 + (37 * customer as u64 + 30 * month) % 700
}

async fn up() -> (Consortium, String) {
    let world = synth::Settings { customers: 2000, features: 6, members: 3, ..<_>::default() };
    let consortium = Consortium::under(world, &TERMS).await;
    let data = &consortium.settings.data;
    fs::remove_dir_all(data).unwrap();
    fs::create_dir_all(data.join("history")).unwrap();
    let mut loans = String::from("loan,customer_id,day,default\n");
    for (at, id) in consortium.customers().iter().enumerate() {
        let month = 1 + at as u64 % 6;
        writeln!(loans, "{at},{id},{},{}", first_of(month), u8::from(age(at, month) < 150)).unwrap();
    }
    fs::write(data.join("history/_loans.csv"), loans).unwrap();
    consortium.world.members().for_each(|member| consortium.export_ages(member, 1..13, age, 12));
    let member = consortium.world.members().nth(1).unwrap().into();
    (consortium, member)
}

impl Consortium {
    /// Writes a member's snapshots from before these `months`, and today's table. Its dates are as old in the last month as
    /// they were in the month `like`. Beside each date is its age, in days.
    fn export_ages(&self, member: &str, months: Range<u64>, age: fn(usize, u64) -> u64, like: u64) {
        let (mut today, mut past) =
            (String::from("customer_id,late,since\n"), String::from("customer_id,late,since,month\n"));
        for (at, id) in self.customers().iter().enumerate() {
            let days = age(at, like);
            writeln!(today, "{id},{},{days}", first_of(months.end - 1) - Days::new(days)).unwrap();
            for month in months.clone() {
                let [late, end] = [age(at, month), 1].map(|days| first_of(month) - Days::new(days));
                writeln!(past, "{id},{late},{},{end}", age(at, month)).unwrap();
            }
        }
        let loans = "loans = { source = '_loans.csv', id = 'loan', date = 'day', matures_months = 0 }";
        let lines = format!(
            "source = '{member}.csv'\nas_of = 'month'\n{}",
            if member == "bank" { loans } else { "" }
        );
        let write = |name: String, text| fs::write(self.settings.data.join(name), text).unwrap();
        write(format!("{member}.csv"), today);
        write(format!("history/{member}.csv"), past);
        write(format!("history/{member}.toml"), lines);
    }

    async fn every_risk(&self) -> Vec<impl PartialEq + use<>> {
        self.answers().await.into_iter().map(|it| it.risk).collect()
    }
}

#[tokio::test]
async fn a_historys_dates_are_named_and_move_no_risk_from_a_table_or_from_an_update() {
    let (consortium, member) = up().await;
    let warning = consortium.json::<Published>(&["train"]).await.warning.unwrap();
    assert!(warning.contains("`late` does not reach the model"), "{warning}");
    let risks = consortium.every_risk().await;
    assert!(risks.iter().any(|it| *it != risks[0]));

    consortium.world.members().for_each(|member| consortium.export_ages(member, 1..25, age, 12));
    consortium.json::<Published>(&["refresh"]).await;
    assert!(consortium.every_risk().await == risks, "after the refresh");

    let table = consortium.settings.data.join(format!("{member}.csv"));
    fs::write(&table, fs::read_to_string(&table).unwrap().replacen(",2025-", ",2027-", 20)).unwrap();
    consortium.json::<Published>(&["refresh"]).await;
    assert!(consortium.every_risk().await == risks, "after some mistyped years");

    success(consortium.command(&["update", "--member", &member, text(&table)]).await);
    assert!(consortium.every_risk().await == risks, "after the update");
}

#[tokio::test]
async fn a_history_that_few_loans_find_or_that_is_todays_table_halts_until_it_is_accepted_once() {
    let (consortium, member) = up().await;
    let stays = |customer, _| age(customer, 0);
    consortium.export_ages(&member, 1..13, stays, 12);
    let words = [&member, "looks broken. Mend", "never differ from today's"];
    assert_fails_naming(consortium.command(&["train"]).await, &words);

    consortium.export_ages(&member, 5..13, age, 12);
    assert_fails_naming(
        consortium.command(&["train"]).await,
        &[&member, "only 33.3% of the loans find a row"],
    );
    let accepted = consortium.train_accepting(&[&member]).await;
    assert_eq!([&member, "bank"].map(|it| (100.0 * accepted.matched_loans[it]).round()), [33.0, 100.0]);
    let warning = consortium.json::<Published>(&["refresh"]).await.warning.unwrap();
    assert!(warning.contains("of the loans find a row"), "{warning}");
}
