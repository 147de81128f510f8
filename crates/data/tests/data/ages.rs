//! Columns of dates in a dated history, which are learned and served as the time before a month.

use std::sync::atomic::AtomicBool;

use arrow_array::{Date32Array, types::Date32Type};
use charter::Row;
use chrono::{Days, NaiveDate};
use data::{Preprocessing, Profile, SortedFile, Table, Tables};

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
    let row = |(month, id)| format!("{id},{},{}\n", first_of(month) - Days::new(1), last_late(id, month));
    let rows = (1..=END).flat_map(|month| (0..CUSTOMERS).map(move |id| (month, id))).map(row);
    csv(SNAPSHOTS, &format!("customer_id,month,late\n{}", String::from_iter(rows)))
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
    ];
    history(SNAPSHOTS, [("all.parquet".into(), parquet_bytes(columns, 20_000))])
}

fn periods() -> Export {
    let mut text = String::from("customer_id,from,to,late\n");
    for id in 0..CUSTOMERS {
        let mut days = Vec::from_iter((0..=END).map(|month| last_late(id, month)));
        days.dedup();
        for (at, from) in days.iter().enumerate() {
            text += &format!(
                "{id},{from},{},{from}\n",
                days.get(at + 1).map(ToString::to_string).unwrap_or_default()
            );
        }
    }
    csv(PERIODS, &text)
}

/// Reads a table of one date for each customer as a run would, and gives the cells by customer.
fn serve(
    bins: &Preprocessing,
    history: u32,
    date: impl Fn(u64) -> NaiveDate,
) -> (Preprocessing, Vec<u8>, Profile) {
    let rows = String::from_iter((0..CUSTOMERS).map(|id| format!("{id},{}\n", date(id))));
    let (today, roster) = (Export::csv(format!("customer_id,late\n{rows}")), roster(CUSTOMERS));
    let (source, cancelled, mut shards) = (today.source().unwrap(), AtomicBool::new(false), Vec::new());
    let bins = bins.clone().for_run(&source, Some(month(history))).unwrap();
    let file = SortedFile::read(&source, &bins, today.0.path(), &cancelled).unwrap();
    let keep = |shard| {
        shards.push(shard);
        Ok(())
    };
    let (profile, _) = file.into_shards(&roster, &cancelled, keep).unwrap();
    let table = Table::new(bins.clone(), shards).unwrap();
    (
        bins,
        by_id(&roster, &Vec::from_iter((0..CUSTOMERS as u32).map(|row| table.cells(Row(row))[0]))),
        profile,
    )
}

#[test]
fn a_loan_learns_the_cell_that_todays_table_gives_to_a_date_of_the_same_age() {
    let loans = in_order((0..CUSTOMERS).flat_map(|id| [(id, 3), (id, 11)]));
    for export in [snapshots(), typed_snapshots(), periods()] {
        let (table, bins, _) = join(&export, &loans).unwrap();
        assert_eq!(bins.month(), Some(month(END)));
        for (then, now) in [(3, END), (11, END + 7)] {
            let as_old = |id: u64| match id.is_multiple_of(10) {
                true => last_late(id, then),
                false => last_late(id, then) + (first_of(now) - first_of(then)),
            };
            let (_, served, _) = serve(&bins, now, as_old);
            for (row, &(id, _)) in (0..).map(Row).zip(&loans).filter(|(_, loan)| loan.1 == then) {
                assert_eq!(table.cells(row), [served[id as usize]], "customer {id} in month {then}");
            }
        }
    }
}

#[test]
fn the_pinned_month_keeps_up_with_todays_dates_if_the_history_lags_and_ignores_a_few_far_ones() {
    let (_, bins, _) = join(&snapshots(), &[(1, 3)]).unwrap();
    let far = NaiveDate::from_ymd_opt(2062, 5, 1).unwrap();
    let (later, ..) = serve(&bins, END, |id| if id == 7 { far } else { last_late(id, END + 12) });
    assert_eq!(later.month(), Some(month(END + 12)));
    assert!(later != bins && later.as_fitted() == bins);
}

#[test]
fn bins_that_were_fitted_to_the_calendar_keep_their_reading() {
    let former = Preprocessing::fit(&snapshots().source().unwrap(), false).unwrap();
    let [now, later] = [END, END + 12].map(|month| serve(&former, month, |id| last_late(id, END)));
    assert!(now.0 == former && later.0.month().is_none() && now.1 == later.1);
}

#[test]
fn a_new_month_halts_no_run_whether_dates_stay_or_keep_up_but_a_lost_column_of_dates_does() {
    let (_, bins, _) = join(&snapshots(), &[(1, 3)]).unwrap();
    let halts = |before: &dyn Fn(u64) -> NaiveDate, after: &dyn Fn(u64) -> NaiveDate| {
        let [earlier, now] = [serve(&bins, END, before), serve(&bins, END + 1, after)]
            .map(|(bins, _, profile)| Tables::new(bins, profile, None));
        now.findings(Some(&earlier), false, &[]).iter().any(|it| it.1.halts)
    };
    let paid = |before: u32| move |id| first_of(before) - Days::new(1 + id % 28);
    assert!(!halts(&paid(END), &paid(END)));
    assert!(!halts(&paid(END), &paid(END + 1)));
    assert!(halts(&|id| last_late(id, END), &|_| first_of(5)));
}
