//! One history, written in many ways, gives every loan the same row: the one that a plain search of the history finds.

use std::{collections::BTreeMap, sync::Arc};

use arrow_array::{
    ArrayRef, Date32Array, Int32Array, StringArray, TimestampMicrosecondArray, TimestampNanosecondArray,
    types::Date32Type,
};
use charter::Row;
use chrono::{DateTime, Datelike, Days, Months, NaiveDate, NaiveTime, TimeDelta, TimeZone};
use chrono_tz::Tz;
use data::MISSING;
use proptest::{collection::vec, option, prelude::*, sample::select};

use crate::{dated::*, support::*};

/// In the spring of 2025, summer time begins in four of these. In Havana and Cairo it does so at midnight.
const ZONES: [Tz; 7] = [
    Tz::UTC,
    Tz::Europe__Berlin,
    Tz::America__New_York,
    Tz::America__Havana,
    Tz::Africa__Cairo,
    Tz::Asia__Kathmandu,
    Tz::Pacific__Kiritimati,
];
/// The days on which rows change: at months' ends and starts, and as the clocks change. No two are neighbours, since a gap
/// of one day is none.
const DAYS: [&str; 12] = [
    "2024-12-01",
    "2024-12-31",
    "2025-01-15",
    "2025-02-01",
    "2025-02-28",
    "2025-03-09",
    "2025-03-31",
    "2025-04-25",
    "2025-05-01",
    "2025-06-02",
    "2025-06-30",
    "2025-08-01",
];
const MONTHS: u32 = 11;

/// The value that a customer has from each of some days on, or `None` while they are away.
type Life = BTreeMap<NaiveDate, Option<i32>>;

/// How a day is written.
#[derive(Clone, Copy, Debug)]
enum Spelling {
    Date,
    Digits,
    Text(&'static str),
    Stamp(Tz),
    Nanos(Tz),
    WithOffset(Tz),
}

/// Which time stands for the end of a day, before the next day's start.
const LAST_INSTANTS: [TimeDelta; 5] = [
    TimeDelta::nanoseconds(1),
    TimeDelta::nanoseconds(100),
    TimeDelta::milliseconds(3),
    TimeDelta::seconds(1),
    TimeDelta::minutes(1),
];

/// A day, or a time just before its start.
type Time = (NaiveDate, TimeDelta);

fn first_of(month: u32) -> NaiveDate {
    NaiveDate::from_ymd_opt(2024, 12, 1).unwrap() + Months::new(month)
}

fn on(day: NaiveDate) -> Time {
    (day, TimeDelta::zero())
}

/// The independent join.
fn expected(life: &Life, month: u32) -> Option<i32> {
    *life.range(..first_of(month)).next_back()?.1
}

fn instant(zone: Tz, (day, before): Time) -> DateTime<Tz> {
    let hours = (0..2).map(|hour| day.and_time(NaiveTime::MIN) + TimeDelta::hours(hour));
    hours.filter_map(|it| zone.from_local_datetime(&it).earliest()).next().unwrap() - before
}

impl Spelling {
    fn column(self, times: impl Iterator<Item = Option<Time>>) -> ArrayRef {
        let day = |time: Time| instant(Tz::UTC, time).date_naive();
        let digits = |day: NaiveDate| day.year() * 10_000 + day.month() as i32 * 100 + day.day() as i32;
        match self {
            Self::Date => {
                Arc::new(Date32Array::from_iter(times.map(|it| Some(Date32Type::from_naive_date(day(it?))))))
            }
            Self::Digits => Arc::new(Int32Array::from_iter(times.map(|it| Some(digits(day(it?)))))),
            Self::Text(pattern) => {
                Arc::new(StringArray::from_iter(times.map(|it| Some(day(it?).format(pattern).to_string()))))
            }
            Self::Stamp(zone) => {
                let micros = times.map(|it| Some(instant(zone, it?).timestamp_micros()));
                Arc::new(TimestampMicrosecondArray::from_iter(micros).with_timezone(zone.name()))
            }
            Self::Nanos(zone) => {
                let nanos = times.map(|it| instant(zone, it?).timestamp_nanos_opt());
                Arc::new(TimestampNanosecondArray::from_iter(nanos).with_timezone(zone.name()))
            }
            Self::WithOffset(zone) => {
                // An offset alone cannot say that a day began at one o'clock.
                let text = |(day, before): Time| {
                    let clock = day.and_time(NaiveTime::MIN) - before;
                    format!("{}{}", clock.format("%F %T%.f"), instant(zone, (day, before)).format("%:z"))
                };
                Arc::new(StringArray::from_iter(times.map(|it| it.map(text))))
            }
        }
    }

    fn has_times(self) -> bool {
        matches!(self, Self::Stamp(_) | Self::Nanos(_) | Self::WithOffset(_))
    }
}

/// Each row's customer, value and dates.
type Rows = Vec<(u64, i32, Time, Option<Time>)>;

fn export(lines: &str, rows: &Rows, spelling: Spelling) -> Export {
    let mut columns = vec![
        ids(rows.iter().map(|it| it.0)),
        column("a", Int32Array::from_iter_values(rows.iter().map(|it| it.1))),
        (
            if lines == SNAPSHOTS { "month" } else { "from" },
            spelling.column(rows.iter().map(|it| Some(it.2))),
        ),
    ];
    columns.extend((lines == PERIODS).then(|| ("to", spelling.column(rows.iter().map(|it| it.3)))));
    history(lines, [("all.parquet".into(), parquet_bytes(columns, 50))])
}

/// A row for each change. `end` writes the day on which it no longer held, for a customer.
fn periods(lives: &[Life], end: impl Fn(NaiveDate, u64) -> Time) -> Rows {
    let mut rows = Rows::new();
    for (customer, life) in (0..).zip(lives) {
        let ends = life.keys().skip(1).map(|&day| Some(end(day, customer))).chain([None]);
        rows.extend(
            life.iter().zip(ends).filter_map(|((&day, &value), to)| Some((customer, value?, on(day), to))),
        );
    }
    rows
}

/// A row for each month's end. `date` dates it, given the next month's first day and the customer.
fn snapshots(lives: &[Life], date: impl Fn(NaiveDate, u64) -> Time) -> Rows {
    let all =
        (1..=MONTHS).flat_map(|month| (0..).zip(lives).map(move |(customer, life)| (month, customer, life)));
    all.filter_map(|(month, customer, life)| {
        Some((customer, expected(life, month)?, date(first_of(month), customer), None))
    })
    .collect()
}

#[track_caller]
fn assert_joins(way: &str, export: &Export, lives: &[Life]) {
    let loans =
        in_order((0..lives.len() as u64).flat_map(|customer| (0..=MONTHS).map(move |it| (customer, it))));
    let (table, bins, _) = join(export, &loans).unwrap_or_else(|error| panic!("{way}: {error}"));
    for (row, (customer, month)) in (0..).map(Row).zip(loans) {
        let value = expected(&lives[customer as usize], month);
        let cells = value.map_or(vec![MISSING], |it| bins.bin_numbers(&[it.into()]));
        assert_eq!(table.cells(row), cells, "{way}: customer {customer} in {}", first_of(month));
    }
}

/// Some lives that change on these days. The first changes on every one, so that the table shows how its periods meet.
fn lives(days: Vec<NaiveDate>) -> impl Strategy<Value = Vec<Life>> {
    let change = option::weighted(0.4, option::weighted(0.7, 0..12));
    vec(vec(change, days.len()), 1..12).prop_map(move |lives| {
        let restless = vec![Vec::from_iter((0..days.len() as i32).map(|value| Some(Some(value)))); 4];
        let life = |changes: Vec<Option<Option<i32>>>| {
            days.iter().zip(changes).filter_map(|(&day, change)| Some((day, change?))).collect()
        };
        restless.into_iter().chain(lives).map(life).collect()
    })
}

fn spellings() -> impl Strategy<Value = Spelling> {
    let zoned = |kind: fn(Tz) -> Spelling| select(&ZONES[..]).prop_map(kind);
    prop_oneof![
        select(
            &[Spelling::Date, Spelling::Digits, Spelling::Text("%m/%d/%Y"), Spelling::Text("%d/%m/%Y")][..]
        ),
        zoned(Spelling::Stamp),
        zoned(Spelling::Nanos),
        zoned(Spelling::WithOffset),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, max_shrink_iters: 64, ..ProptestConfig::default() })]

    #[test]
    fn periods_give_the_same_rows_in_any_zone_and_however_they_end(
        lives in lives(DAYS.map(|it| it.parse().unwrap()).into()),
        spelling in spellings(),
        before in select(&LAST_INSTANTS[..]),
    ) {
        let check = |way, rows: Rows| assert_joins(way, &export(PERIODS, &rows, spelling), &lives);
        check("the next start", periods(&lives, |day, _| on(day)));
        check("the last day", periods(&lives, |day, _| on(day - Days::new(1))));
        // Two systems have written this table. A leaver's last day could mean either, so only those who stay differ.
        let stays = |customer: u64| customer % 4 == 3 && lives[customer as usize].values().all(Option::is_some);
        check("both", periods(&lives, |day, customer| on(day - Days::new(stays(customer).into()))));
        if spelling.has_times() {
            check("the last instant", periods(&lives, |day, _| (day, before)));
        }
    }

    #[test]
    fn snapshots_give_the_same_rows_in_any_zone_and_on_any_day_of_their_month(
        lives in lives(DAYS.map(|it| it.parse().unwrap()).into()),
        spelling in spellings(),
        before in select(&LAST_INSTANTS[..]),
    ) {
        let check = |way, rows: Rows| assert_joins(way, &export(SNAPSHOTS, &rows, spelling), &lives);
        check("the last day", snapshots(&lives, |next, _| on(next - Days::new(1))));
        let own_day = |next: NaiveDate, customer: u64| on(next - Days::new(1 + 9 * customer % 27));
        check("each customer's own day", snapshots(&lives, own_day));
        let outdated = snapshots(&lives, |next, _| on(next - Months::new(1))).into_iter().map(|it| (it.0, 99, it.2, None));
        check("the latest of a month", snapshots(&lives, own_day).into_iter().chain(outdated).collect());
        if spelling.has_times() {
            check("the month's start", snapshots(&lives, |next, _| on(next - Months::new(1))));
            check("the last instant", snapshots(&lives, |next, _| (next, before)));
        }
    }

    #[test]
    fn periods_of_whole_months_give_the_same_rows_whichever_month_ends_them(
        lives in lives((0..MONTHS).map(first_of).collect()),
        pattern in select(&["%Y%m", "%Y-%m", "%b-%Y", "%Y-%m-%d"][..]),
    ) {
        let check = |way, rows: Rows| assert_joins(way, &export(PERIODS, &rows, Spelling::Text(pattern)), &lives);
        check("the next month", periods(&lives, |day, _| on(day)));
        check("the last month", periods(&lives, |day, _| on(day - Months::new(1))));
    }
}

#[test]
fn a_month_lasts_to_its_end_even_if_no_period_follows_another() {
    let lives =
        [Life::from([(first_of(1), Some(5)), (first_of(4), None)]), Life::from([(first_of(2), Some(6))])];
    let export = csv(PERIODS, "customer_id,a,from,to\n0,5,202501,202503\n1,6,202502,999912\n");
    assert_joins("months", &export, &lives);
}

#[test]
fn a_time_that_is_no_days_edge_counts_in_utc() {
    let lives = [Life::from([(first_of(1), Some(5))]), Life::from([(first_of(2), Some(6))])];
    let rows = "0,5,2025-02-01T00:30:00+01:00,\n1,6,2025-01-31T22:00:00-05:00,\n";
    assert_joins("instants", &csv(PERIODS, &format!("customer_id,a,from,to\n{rows}")), &lives);
}

#[test]
fn dates_in_both_orders_or_in_an_unknown_zone_are_refused() {
    let both = csv(SNAPSHOTS, "customer_id,month,a\n1,31/01/2025,1\n1,02/28/2025,2\n1,03/04/2025,3\n");
    assert_refused(join(&both, &[(1, 3)]), &["`month`, row 3", "write them all alike"]);
    let stamps = TimestampMicrosecondArray::from(vec![0]).with_timezone("Central European Standard Time");
    let file = parquet_bytes(vec![ids([1]), column("month", stamps)], 1);
    assert_refused(
        join(&history(SNAPSHOTS, [("all.parquet".into(), file)]), &[(1, 3)]),
        &["`month`", "time zone"],
    );
}

#[test]
fn a_third_value_does_not_split_the_words_for_yes_into_groups() {
    let groups = |cells: &[&str]| {
        let mut column = data::ByCategory::<u32>::default();
        cells.iter().for_each(|&cell| *column.entry(cell.into()) += 1);
        std::collections::BTreeSet::from_iter(column.named().into_iter().map(|(name, _)| name)).len()
    };
    assert_eq!(groups(&["Y", "yes", "N", "no"]), 2);
    assert_eq!(groups(&["Y", "yes", "N", "no", "unknown"]), 3, "`Y` and `yes` are two groups");
}

#[test]
fn no_other_answer_splits_a_flag_into_groups() {
    let mut column = data::ByCategory::<u32>::default();
    ["Y", "N", "1", "0", "Prefer not to say"].into_iter().for_each(|cell| *column.entry(cell.into()) += 1);
    let groups = std::collections::BTreeSet::from_iter(column.named().into_iter().map(|(name, _)| name));
    assert_eq!(groups.len(), 3, "`Y` and `1` are two groups");
}
