//! Columns of dates in a dated history, which are left out and named.

use std::sync::atomic::AtomicBool;

use arrow_array::{Date32Array, Int32Array, types::Date32Type};
use charter::Row;
use chrono::{Days, NaiveDate};
use data::{Doubt, MISSING, Preprocessing, Profile, SortedFile, Table, Tables};

use crate::{dated::*, support::*};

const CUSTOMERS: u64 = 2000;
/// The history's rows reach up to this month.
const END: u32 = 24;

fn first_of(number: u32) -> NaiveDate {
    month(number).start().date()
}

/// The day of a customer's last late payment before a month began. One in ten has never had one.
fn last_late(customer: u64, before: u32) -> NaiveDate {
    let late = (0..before).rfind(|&it| random([customer, it.into(), 1], 10) == 0);
    let day = |late: u32| first_of(late) + Days::new(random([customer, late.into(), 2], 28));
    match late {
        _ if customer.is_multiple_of(10) => NaiveDate::from_ymd_opt(1900, 1, 1).unwrap(),
        None => first_of(0) - Days::new(1 + random([customer, 0, 3], 900)),
        Some(late) => day(late),
    }
}

fn snapshots() -> Export {
    let row = |(month, id)| {
        format!("{id},{},{},{}\n", first_of(month) - Days::new(1), last_late(id, month), id % 50)
    };
    let rows = (1..=END).flat_map(|month| (0..CUSTOMERS).map(move |id| (month, id))).map(row);
    csv(SNAPSHOTS, &format!("customer_id,month,late,pay\n{}", String::from_iter(rows)))
}

/// In Parquet, whose dictionaries are binned once for all their rows.
fn typed_snapshots() -> Export {
    let rows = Vec::from_iter((1..=END).flat_map(|month| (0..CUSTOMERS).map(move |id| (month, id))));
    let days = |day: fn(u32, u64) -> Option<NaiveDate>| {
        Date32Array::from_iter(
            rows.iter().map(|&(month, id)| day(month, id).map(Date32Type::from_naive_date)),
        )
    };
    let columns = vec![
        ids(rows.iter().map(|it| it.1)),
        column("month", days(|month, _| first_of(month).pred_opt())),
        // No loan learns from the fifth month.
        column("late", days(|month, id| (month != 5 || id % 3 > 0).then(|| last_late(id, month)))),
        column("pay", Int32Array::from_iter_values(rows.iter().map(|it| it.1 as i32 % 50))),
    ];
    history(SNAPSHOTS, [("all.parquet".into(), parquet_bytes(columns, 20_000))])
}

fn periods() -> Export {
    let mut text = String::from("customer_id,from,to,late,pay\n");
    for id in 0..CUSTOMERS {
        let mut days = Vec::from_iter((0..=END).map(|month| last_late(id, month)));
        days.dedup();
        for (at, from) in days.iter().enumerate() {
            text += &format!(
                "{id},{from},{},{from},{}\n",
                days.get(at + 1).map(ToString::to_string).unwrap_or_default(),
                id % 50
            );
        }
    }
    csv(PERIODS, &text)
}

/// Reads a date and an amount for each customer as a run would, and gives the dates' cells.
fn serve(bins: &Preprocessing, date: impl Fn(u64) -> NaiveDate) -> (Vec<u8>, Profile, Vec<Doubt>) {
    let rows = String::from_iter((0..CUSTOMERS).map(|id| format!("{id},{},{}\n", date(id), id % 50)));
    let (today, roster) = (Export::csv(format!("customer_id,late,pay\n{rows}")), roster(CUSTOMERS));
    let (source, cancelled, mut shards) = (today.source().unwrap(), AtomicBool::new(false), Vec::new());
    let file = SortedFile::read(&source, bins, today.0.path(), &cancelled).unwrap();
    let keep = |shard| {
        shards.push(shard);
        Ok(())
    };
    let (profile, doubts) = file.into_shards(&roster, &cancelled, keep).unwrap();
    let table = Table::new(bins.clone(), shards).unwrap();
    let late = bins.columns().position(|it| it == "late").unwrap();
    (Vec::from_iter((0..CUSTOMERS as u32).map(|row| table.cells(Row(row))[late])), profile, doubts)
}

#[test]
fn a_dated_historys_dates_reach_no_loan_and_no_customer_and_are_named() {
    let loans = in_order((0..CUSTOMERS).flat_map(|id| [(id, 3), (id, 11)]));
    for export in [snapshots(), typed_snapshots(), periods()] {
        let (table, bins, (_, of_history)) = join(&export, &loans).unwrap();
        let late = bins.columns().position(|it| it == "late").unwrap();
        assert!((0..loans.len() as u32).all(|row| table.cells(Row(row))[late] == MISSING));
        assert!((0..loans.len() as u32).all(|row| table.cells(Row(row))[1 - late] != MISSING));
        let (cells, _, of_today) = serve(&bins, |id| last_late(id, END));
        assert!(cells.iter().all(|&cell| cell == MISSING));
        for doubts in [of_history, of_today] {
            let said = String::from_iter(doubts.iter().map(Doubt::with_advice));
            assert!(said.contains("`late` does not reach the model, because a date"), "{said}");
        }
    }
}

#[test]
fn an_undated_tables_dates_and_a_historys_times_of_day_are_learned() {
    let undated = String::from_iter((0..CUSTOMERS).map(|id| format!("{id},{}\n", last_late(id, END))));
    let times = String::from_iter((0..CUSTOMERS).map(|id| format!("{id},2025-01-31,{:02}:30:00\n", id % 24)));
    for export in [
        Export::csv(format!("customer_id,late\n{undated}")),
        csv(SNAPSHOTS, &format!("customer_id,month,calls_at\n{times}")),
    ] {
        assert!(Preprocessing::fit_for_tower(&export.source().unwrap(), false).unwrap().tells_apart(0));
    }
}

#[test]
fn bins_that_were_fitted_to_the_calendar_keep_their_reading_and_new_ones_follow_without_a_halt() {
    let row = |id| format!("{id},{},{},{}\n", first_of(END), last_late(id, END), id % 50);
    let rows = String::from_iter((0..CUSTOMERS).map(row));
    let history = csv(SNAPSHOTS, &format!("customer_id,month,late,pay\n{rows}"));
    let former = Preprocessing::fit(&history.source().unwrap(), false).unwrap();
    let (cells, before, _) = serve(&former, |id| last_late(id, END));
    assert!(cells.iter().any(|&cell| cell != cells[0]));

    let bins = Preprocessing::fit_for_tower(&history.source().unwrap(), false).unwrap();
    let (_, now, _) = serve(&bins, |id| last_late(id, END));
    let findings = Tables::new(bins, now, None).findings(Some(&Tables::new(former, before, None)), true, &[]);
    assert_eq!(Vec::from_iter(findings.iter().map(|it| it.1.change.to_string())), [""; 0]);
}

#[test]
fn a_members_history_of_nothing_but_dates_is_refused_as_that() {
    let rows = String::from_iter(
        (0..CUSTOMERS).map(|id| format!("{id},{},{}\n", first_of(END), last_late(id, END))),
    );
    let history = csv(SNAPSHOTS, &format!("customer_id,month,late\n{rows}"));
    let fitted = Preprocessing::fit_for_tower(&history.source().unwrap(), false);
    assert_refused(fitted.map(drop), &["only columns of dates", "time since"]);
}
