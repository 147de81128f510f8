//! Dated histories: the join, held to a plain search, and what is refused.

use std::{
    collections::BTreeMap,
    fs,
    ops::Range,
    sync::{Arc, atomic::AtomicBool},
    time::{Duration, Instant, SystemTime},
};

use arrow_array::{Date32Array, Int32Array, TimestampMillisecondArray, types::Date32Type};
use bytes::Bytes;
use charter::{CustomerId, Digest, Row, Secret};
use chrono::{Days, NaiveDate, NaiveTime};
use data::{
    CheckedDates, CustomerList, DataError, Description, Doubt, Entry, Join, MISSING, Month, Months,
    Preprocessing, Problem, Profile, Roster, SortedFile, Source, Storage, Table, Tables,
};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::support::*;

const CUSTOMERS: u64 = 30_000;
/// One is on a month's first day, February has two, and April none.
const DAYS: [&str; 7] =
    ["2024-12-31", "2025-01-31", "2025-02-14", "2025-02-28", "2025-04-01", "2025-05-31", "2025-06-30"];
pub const SNAPSHOTS: &str = "as_of = 'month'";
pub const PERIODS: &str = "valid = { from = 'from', to = 'to' }";

/// A customer and a month of 2025, or December 2024 for 0.
pub type Loan = (u64, u32);

type Said = (Profile, Vec<Doubt>);

pub fn random(seed: [u64; 3], below: u64) -> u64 {
    xxh3_64(bytemuck::bytes_of(&seed)) % below
}

/// The customer's two values in a snapshot, unless it lacks them.
fn values(customer: u64, snapshot: usize) -> Option<[i32; 2]> {
    let value = |column| random([customer, snapshot as u64, column], 1000) as i32;
    (value(0) >= 150).then(|| [value(1), value(2)])
}

/// Each row's customer and snapshot, in no order.
fn rows() -> Vec<(u64, usize)> {
    let all = (0..CUSTOMERS).flat_map(|customer| (0..DAYS.len()).map(move |snapshot| (customer, snapshot)));
    let mut rows = Vec::from_iter(all.filter(|&(customer, snapshot)| values(customer, snapshot).is_some()));
    rows.sort_by_cached_key(|&(customer, snapshot)| random([customer, snapshot as u64, 3], u64::MAX));
    rows
}

/// Over a shard of them. Some are of strangers, some come before every snapshot or after, and some share their month.
fn loans() -> Vec<Loan> {
    let loan = |at| (random([at, 0, 4], CUSTOMERS + 1000), random([at, 0, 5], 10) as u32);
    in_order((0..70_000).map(loan))
}

pub fn in_order(loans: impl IntoIterator<Item = Loan>) -> Vec<Loan> {
    let mut loans = Vec::from_iter(loans);
    loans.sort_by_cached_key(|&(customer, month)| (CustomerId::from(customer).key(), month));
    loans
}

pub fn month(number: u32) -> Month {
    Month::new(2024, 12).plus(number as i32)
}

/// The independent join, which compares the dates as text. Snapshots go `by_month`, and each customer's latest counts.
fn expected((customer, month): Loan, by_month: bool) -> Option<[i32; 2]> {
    let first = if month == 0 { "2024-12-01".into() } else { format!("2025-{month:02}-01") };
    let latest = DAYS.iter().rposition(|&day| *day < *first)?;
    let may_count =
        |&snapshot: &usize| snapshot == latest || by_month && DAYS[snapshot][..7] == DAYS[latest][..7];
    (0..=latest).rev().filter(may_count).find_map(|it| values(customer, it)).filter(|_| customer < CUSTOMERS)
}

fn day(snapshot: usize) -> Option<NaiveDate> {
    DAYS.get(snapshot).map(|day| day.parse().unwrap())
}

pub fn history(lines: &str, files: impl IntoIterator<Item = (String, Vec<u8>)>) -> Export {
    let export = Export::of("bank.toml", format!("source = 'rows'\n{lines}"));
    files.into_iter().for_each(|(name, contents)| add(&export, &name, contents));
    export
}

fn add(export: &Export, name: &str, contents: impl AsRef<[u8]>) {
    let path = export.0.path().join("rows").join(name);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, contents).unwrap();
}

pub fn csv(lines: &str, text: &str) -> Export {
    history(lines, [("all.csv".into(), text.into())])
}

fn parquet(rows: &[(u64, usize)], dates: Vec<Column>) -> Vec<u8> {
    let feature =
        |at: usize| Int32Array::from_iter_values(rows.iter().map(|it| values(it.0, it.1).unwrap()[at]));
    let columns = [ids(rows.iter().map(|it| it.0)), column("a", feature(0)), column("b", feature(1))];
    parquet_bytes(columns.into_iter().chain(dates).collect(), 40_000)
}

/// The loans' cells, and all that the member would say of its table.
pub fn join(export: &Export, loans: &[Loan]) -> Result<(Table, Preprocessing, Said), DataError> {
    let source = export.source()?;
    let unchecked = Preprocessing::fit(&source, false)?;
    let checked = source.check_dates(&CheckedDates::default(), &|| Ok(()))?;
    assert!(Preprocessing::fit(&source, false)? == unchecked, "the check has drawn another sample");
    let bins = Preprocessing::fit_for_tower(&source, false)?;
    let list = CustomerList::from_iter(loans.iter().map(|it| CustomerId::from(it.0)));
    let roster =
        Roster::of_stored((&list, Digest::default()), true, &Secret::new([1; 32]), |_, _| None::<()>)?.roster;
    let months = Months::new(&Vec::from_iter(loans.iter().map(|it| month(it.1))));
    let join =
        Join::new(checked.calendar(), roster.clone(), Months::from_bytes(months.to_bytes(), &roster)?)?;
    let (cancelled, mut shards) = (AtomicBool::new(false), Vec::new());
    let (file, _) = SortedFile::read_joined(&source, &bins, Some(&join), export.0.path(), &cancelled)?;
    let (profile, doubts) = file.into_shards(&roster, &cancelled, |shard| {
        shards.push(shard);
        Ok(())
    })?;
    let said = (profile, Vec::from_iter(doubts.into_iter().chain(source.doubt_of_dates(&checked))));
    Ok((Table::new(bins.clone(), shards)?, bins, said))
}

#[test]
fn each_loan_gets_the_row_that_a_plain_search_finds_however_the_history_is_kept() {
    let (rows, loans) = (rows(), loans());
    let dates = |date: &dyn Fn(usize) -> Option<NaiveDate>| {
        Date32Array::from_iter(rows.iter().map(|it| date(it.1).map(Date32Type::from_naive_date)))
    };
    let times = |later: usize, millis: i64| {
        let time = |day: NaiveDate| day.and_time(NaiveTime::MIN).and_utc().timestamp_millis() + millis;
        TimestampMillisecondArray::from_iter(rows.iter().map(|it| day(it.1 + later).map(time)))
    };
    let one_file = |lines, dates| history(lines, [("all.parquet".into(), parquet(&rows, dates))]);
    let digits = rows.iter().map(|it| DAYS[it.1].replace('-', "").parse().unwrap());
    let partition = |snapshot: usize| {
        let own = Vec::from_iter(rows.iter().copied().filter(|it| it.1 == snapshot));
        (format!("month={}/part-0.parquet", DAYS[snapshot]), parquet(&own, Vec::new()))
    };
    let text = |header: &str, dates: &dyn Fn(usize) -> String| {
        let line = |&(customer, snapshot): &(u64, usize)| {
            let [a, b] = values(customer, snapshot).unwrap();
            format!("{customer},{a},{b},{}\n", dates(snapshot))
        };
        format!("customer_id,a,b,{header}\n{}", String::from_iter(rows.iter().map(line)))
    };
    let from = || column("from", dates(&day));
    let ways = [
        ("a column", one_file(SNAPSHOTS, vec![column("month", dates(&day))])),
        ("digits", one_file(SNAPSHOTS, vec![column("month", Int32Array::from_iter_values(digits))])),
        ("times of day", one_file(SNAPSHOTS, vec![column("Month", times(0, 3_600_000))])),
        ("partitions", history(SNAPSHOTS, (0..DAYS.len()).map(partition))),
        (
            "text",
            csv(
                "as_of = 'month'\ncsv = { dates = 'day-first' }",
                &text("month", &|it| day(it).unwrap().format("%d/%m/%Y").to_string()),
            ),
        ),
        ("periods", one_file(PERIODS, vec![from(), column("to", dates(&|it| day(it + 1)))])),
        (
            "last days",
            one_file(PERIODS, vec![from(), column("to", dates(&|it| Some(day(it + 1)? - Days::new(1))))]),
        ),
        ("last seconds", one_file(PERIODS, vec![from(), column("to", times(1, -1000))])),
        (
            "a far end",
            csv(
                PERIODS,
                &text("from,to", &|it| format!("{},{}", DAYS[it], DAYS.get(it + 1).unwrap_or(&"9999-12-31"))),
            ),
        ),
    ];
    let keyed = Vec::from_iter(loans.iter().map(|it| (CustomerId::from(it.0).key(), month(it.1))));
    for (way, export) in ways {
        let by_month = export.source().unwrap().date_columns().count() == 1;
        let expected = |loan| expected(loan, by_month);
        let found = loans.iter().filter_map(|&loan| expected(loan)).count() as f64 / loans.len() as f64;
        assert!((0.6..0.8).contains(&found));
        let (table, bins, _) = join(&export, &loans).unwrap();
        assert!(bins.columns().eq(["a", "b"]), "{way}");
        let binned = Vec::from_iter((0..1000).map(|value| bins.bin_numbers(&[f64::from(value); 2])));
        for (row, &loan) in (0..).map(Row).zip(&loans) {
            let cells =
                expected(loan).map_or([MISSING; 2], |it| [0, 1].map(|at| binned[it[at] as usize][at]));
            assert_eq!(table.cells(row), cells, "{way}: {loan:?}");
        }
        let survey = export.source().unwrap().survey_dates(&keyed, Instant::now() + Duration::from_hours(1));
        assert_eq!(survey.unwrap().unwrap().found, Some(found), "{way}");
    }
}

#[test]
fn neither_the_loans_nor_the_threads_nor_the_order_of_rows_changes_what_a_member_says_of_its_history() {
    let export = |rows: &[(u64, usize)]| {
        let days = rows.iter().map(|it| Date32Type::from_naive_date(day(it.1).unwrap()));
        history(
            SNAPSHOTS,
            [(
                "all.parquet".into(),
                parquet(rows, vec![column("month", Date32Array::from_iter_values(days))]),
            )],
        )
    };
    let said = |export: &Export, loans: &[Loan]| {
        join(export, loans).map(|(_, bins, said)| (bins, format!("{said:?}"))).unwrap()
    };
    let mut rows = rows();
    let all = said(&export(&rows), &loans());
    rows.sort_unstable();
    for loan in [(7, 3), (CUSTOMERS, 3), (7, 0)] {
        assert!(on_threads(1, || said(&export(&rows), &[loan])) == all);
    }
}

#[test]
fn bad_dates_are_refused_by_their_row_whichever_loans_are_named() {
    let snapshots =
        |line| csv(SNAPSHOTS, &format!("customer_id,month,a\n1,2025-01-31,1\n31337,2025-01-31,2\n{line}\n"));
    let periods = |line| {
        csv(
            PERIODS,
            &format!("customer_id,from,to,a\n1,2025-01-01,,1\n31337,2025-01-01,2025-03-01,2\n{line}\n"),
        )
    };
    let cases: [(_, &[_]); 11] = [
        (snapshots("31337,2025-01-31 09:00,3"), &["row 3 has the same customer and date as row 2"]),
        (snapshots("5,,3"), &["column `month`, row 3: the date is missing"]),
        (snapshots("5,2025-02-30,3"), &["column `month`, row 3: the cell is not a date"]),
        (snapshots("5,31337,3"), &["column `month`, row 3: the cell is not a date"]),
        (snapshots("5,01/02/2025,3"), &["column `month`, row 3", "day-first"]),
        (periods("31337,2025-02-15,,3"), &["the periods of row 3 and row 2 overlap"]),
        (periods("31337,2024-01-01,,3"), &["the periods of row 3 and row 2 overlap"]),
        (periods("31337,2025-01-01,2025-03-01,2"), &["the periods of row 3 and row 2 overlap"]),
        (periods("5,2025-03-01,2025-01-01,3"), &["column `to`, row 3: the period ends before it begins"]),
        (periods("5,,2025-01-01,3"), &["column `from`, row 3: the date is missing"]),
        (periods("5,2025-01-01,soon31337,3"), &["column `to`, row 3: the cell is not a date"]),
    ];
    for (export, phrases) in cases {
        for loan in [(1, 2), (31337, 2), (9, 0)] {
            assert_refused(join(&export, &[loan]), phrases);
        }
    }
    // A gap, an open end however it is written, and a row that was replaced as it began, are sound.
    for line in [
        "31337,2025-06-01,,3",
        "31337,2025-06-01,infinity,3",
        "5,20250601,47121231,3",
        "31337,2025-01-01,2025-01-01,3",
    ] {
        join(&periods(line), &[(31337, 2)]).unwrap();
    }
}

#[test]
fn a_description_must_give_one_kind_of_dates_that_the_table_has() {
    let source = |lines: &str| csv(lines, "customer_id,month,from,to\n1,2025-01-31,2025-01-31,\n").source();
    assert_refused(source(&format!("{SNAPSHOTS}\n{PERIODS}")), &["not both"]);
    let dated = source(SNAPSHOTS).unwrap();
    assert_refused(dated.customers(), &["is dated"]);
    assert_refused(dated.count_rows(), &["is dated"]);
    assert_refused(source("as_of = 'day'"), &["has no column `day`"]);
    assert_refused(source("as_of = 'month'\nignore = ['month']"), &["different columns"]);
    assert_refused(
        source("loans = { source = 'l.csv', id = 'i', date = 'd', matures_months = 1 }"),
        &["`loans` needs"],
    );
}

#[test]
fn a_snapshot_that_is_named_by_its_month_serves_the_next_and_a_deleted_row_none() {
    let export = csv(
        SNAPSHOTS,
        "customer_id,month,a,__deleted\n1,2025-01,5,false\n1,202502,6,true\n2,202502,7,false\n2,202502,8,true\n",
    );
    let loans = in_order([(1, 1), (1, 2), (1, 3), (2, 3)]);
    let (table, bins, _) = join(&export, &loans).unwrap();
    let found =
        BTreeMap::from_iter((0..).map(Row).zip(loans).map(|(row, loan)| (loan, table.cells(row).to_vec())));
    let expected = [f64::NAN, 5.0, f64::NAN, 7.0].map(|value| bins.bin_numbers(&[value]));
    assert!(found.into_values().eq(expected));
}

#[test]
fn a_snapshot_with_under_half_the_rows_of_the_one_before_is_doubted() {
    let doubt = |last: u64| {
        let lines = [(1, 10), (2, last)]
            .map(|(month, rows)| (0..rows).map(move |id| format!("{id},2025-0{month},{id}\n")));
        let export = csv(
            SNAPSHOTS,
            &format!("customer_id,month,a\n{}", String::from_iter(lines.into_iter().flatten())),
        );
        let source = export.source().unwrap();
        source.doubt_of_dates(&source.check_dates(&CheckedDates::default(), &|| Ok(())).unwrap())
    };
    assert_eq!(doubt(5), None);
    assert!(doubt(4).unwrap().to_string().contains("snapshot 2 of 2"));
}

#[test]
fn todays_lost_values_halt_beside_snapshots_but_dormant_customers_do_not_beside_periods() {
    // Every other customer is dormant, with no value of `spent`, and so has one period where the rest have six.
    let cells = |id: u64, is_blank: bool| match is_blank {
        true => format!("{id},{},", id % 50),
        false => format!("{id},{},{}", id % 50, random([id, 0, 6], 1000)),
    };
    let halts = |lines: &str, header: &str, rows: String, lacking: u64| {
        let past = csv(lines, &format!("customer_id,age,spent,{header}\n{rows}"));
        let (_, bins, (history, _)) = join(&past, &[(1, 3)]).unwrap();
        let today = (0..2000).map(|id| cells(id, id % 4 < lacking) + "\n");
        let (today, cancelled) =
            (Export::csv(format!("customer_id,age,spent\n{}", String::from_iter(today))), false.into());
        let file = SortedFile::read(&today.source().unwrap(), &bins, today.0.path(), &cancelled).unwrap();
        let (current, _) = file.into_shards(&roster(2000), &cancelled, |_| Ok(())).unwrap();
        Tables::new(bins, current, Some(history)).findings(None, true, &[]).iter().any(|it| it.1.halts)
    };
    let all = || (0..2000).flat_map(|id| (1..=6).map(move |month| (id, month, id % 4 < 2)));
    let snapshots =
        || all().map(|(id, month, is_dormant)| format!("{},20250{month}\n", cells(id, is_dormant))).collect();
    assert_eq!([2, 3].map(|lacking| halts(SNAPSHOTS, "month", snapshots(), lacking)), [false, true]);
    let changes = all().filter(|&(_, month, is_dormant)| month == 1 || !is_dormant);
    let periods = changes.map(|(id, month, is_dormant)| {
        format!("{},20250{month},20250{}\n", cells(id, is_dormant), if is_dormant { 7 } else { month + 1 })
    });
    assert!(!halts(PERIODS, "from,to", periods.collect(), 2));
}

/// A month from 1 to 26, a customer, and the cells that it would have then if nothing were amiss.
type Spoil<'a> = &'a dyn Fn(u32, u64, [String; 6]) -> [String; 6];

/// Customers come and go. They have steady pay, a sum for the year to date, a bonus in December, a rate that is the same
/// for all and changes once, the day of a last payment, and a column that begins late.
fn honest(month: u32, id: u64) -> [String; 6] {
    let (first, of_year) = (Month::new(2024, month).start().date(), (month - 1) % 12 + 1);
    let pay = 1500 + random([id, 0, 7], 3000) + 5 * u64::from(month) + random([id, month.into(), 8], 100);
    let bonus = random([id, month.into(), 9], 100) + if of_year == 12 { pay } else { 0 };
    let paid = first + Days::new(random([id, month.into(), 10], 28));
    let late = if month > 9 { random([id, 0, 11], 500).to_string() } else { String::new() };
    let rate = if month > 15 { 5 } else { 2 };
    let [pay, to_date, bonus, rate] = [pay, pay * u64::from(of_year), bonus, rate].map(|it| it.to_string());
    [pay, to_date, bonus, rate, paid.to_string(), late]
}

/// What a run would find in a history, in words, each with whether it halts. Also what the next run would be given.
fn months_findings(lines: &str, spoil: Spoil, earlier: Option<&Tables>) -> (Vec<(String, bool)>, Tables) {
    let row = |month: u32, id| {
        let [from, to] =
            [month, month + 1].map(|it| Month::new(2024, it).plus(1).start().date() - Days::new(1));
        format!("{id},{from},{to},{}\n", spoil(month, id, honest(month, id)).join(","))
    };
    let rows =
        (1..=26).flat_map(|month| (40 * month..3000 + 60 * month).map(move |id| row(month, id.into())));
    let export = csv(
        lines,
        &format!("customer_id,from,to,pay,to_date,bonus,rate,paid,late\n{}", String::from_iter(rows)),
    );
    let (_, bins, (history, _)) = join(&export, &[(1, 3)]).unwrap();
    let tables = Tables::new(bins, history.clone(), Some(history));
    let found =
        tables.findings(earlier, true, &[]).into_iter().map(|(_, it)| (it.change.to_string(), it.halts));
    (found.filter(|(words, _)| words.starts_with("by the end of")).collect(), tables)
}

#[test]
fn a_broken_month_halts_until_it_is_accepted_and_what_comes_with_the_seasons_does_not() {
    let in_august = |change: fn(u64, &str) -> String| {
        move |month, id, mut cells: [String; 6]| {
            if month == 20 {
                cells[0] = change(id, &cells[0]);
            }
            cells
        }
    };
    let shuffled = |month, id, cells| if month == 20 { honest(month, id + 1) } else { cells };
    let spoils: [(Spoil, _); 5] = [
        (&in_august(|_, pay| format!("{pay}0")), "most values in column `pay` have moved"),
        (
            &in_august(|id, pay| if id % 3 == 0 { format!("{pay}0") } else { pay.into() }),
            "some values in column `pay`",
        ),
        (&in_august(|_, _| String::new()), "column `pay` has lost"),
        (&in_august(|_, _| "0".into()), "column `pay`"),
        (&shuffled, "IDs are shuffled"),
    ];
    for lines in ["as_of = 'from'\nignore = ['to']", PERIODS] {
        let (found, sound) = months_findings(lines, &|_, _, cells| cells, None);
        assert_eq!(found, [], "{lines}");
        for (spoil, words) in spoils {
            let (found, accepted) = months_findings(lines, spoil, Some(&sound));
            let (first, halts) = found.first().expect(words);
            assert!(
                first.starts_with("by the end of 2025-08, ") && first.contains(words) && *halts,
                "{found:?}"
            );
            assert_eq!(months_findings(lines, spoil, Some(&accepted)).0, []);
        }
        assert_eq!(months_findings(&format!("{lines}\nvolatile = ['pay']"), spoils[0].0, None).0, []);
    }
}

/// The months that would halt a run on snapshots of one column, which follows the `earlier` run and becomes it.
pub fn halting_months(
    months: &[u32],
    cell: &dyn Fn(u32, u64) -> Option<u64>,
    earlier: &mut Option<Tables>,
) -> Vec<String> {
    let row = |month: u32, id: u64| {
        let cell = cell(month, id).map(|it| it.to_string()).unwrap_or_default();
        format!("{id},{},{cell}\n", Month::new(2024, month).start().date())
    };
    let rows = months.iter().flat_map(|&month| (0..1500).map(move |id| row(month, id)));
    let export = csv(SNAPSHOTS, &format!("customer_id,month,x\n{}", String::from_iter(rows)));
    let (_, bins, (history, _)) = join(&export, &[(1, 3)]).unwrap();
    let mut tables = Tables::new(bins, history.clone(), Some(history));
    earlier.iter().for_each(|it| tables.follow(it, false));
    let halts = tables.findings(earlier.as_ref(), true, &[]).into_iter().filter(|(_, it)| it.halts);
    *earlier = Some(tables);
    halts
        .filter_map(|(_, it)| Some(it.change.to_string().strip_prefix("by the end of ")?[..7].into()))
        .collect()
}

pub fn pay(id: u64) -> u64 {
    1500 + random([id, 0, 7], 3000)
}

#[test]
fn a_month_that_may_be_honest_halts_no_run() {
    let mut halted = Vec::new();
    let mut try_out = |name, months: Vec<u32>, cell: &dyn Fn(u32, u64) -> Option<u64>| {
        halted.extend(halting_months(&months, cell, &mut None).pop().map(|_| name));
    };
    let up_to = |last| Vec::from_iter(1..=last);
    try_out("one December", up_to(22), &|month, id| Some(pay(id) * if month == 12 { 3 } else { 1 }));
    try_out("one bonus", up_to(18), &|month, id| (month == 12).then(|| pay(id)));
    try_out("a sum from the start", up_to(30), &|month, id| Some(pay(id) * u64::from(month)));
    try_out("zeros before it begins", up_to(30), &|month, id| Some(pay(id) * u64::from(month > 15)));
    let with_a_gap = Vec::from_iter((1..=6).chain(40..=60));
    try_out("a gap of years", with_a_gap, &|month, id| Some(pay(id) * (10 + u64::from(month))));
    let barely_alike = |month: u32, id| Some(10 * pay(id) / 26 + random([id, month.into(), 12], 3000));
    try_out("barely alike", up_to(36), &barely_alike);
    assert_eq!(halted, [""; 0]);
}

#[test]
fn an_accepted_month_still_passes_after_a_run_that_did_not_find_it() {
    let (months, mut earlier) = (Vec::from_iter(1..=26), None);
    let mut run = |factor| {
        halting_months(
            &months,
            &|month, id| Some(pay(id) * if month == 20 { factor } else { 1 }),
            &mut earlier,
        )
    };
    assert_eq!(run(3), ["2025-08", "2025-09"]);
    assert_eq!([run(1), run(3)], [[""; 0]; 2]);
}

/// Notes the name of each file that is read.
struct Watched {
    storage: Arc<dyn Storage>,
    read: Mutex<Vec<String>>,
    /// Whether it is like a file system that keeps no time of change, and on which every file has the same time.
    is_forgetful: bool,
}

impl Storage for Watched {
    fn list(&self) -> Result<Vec<Entry>, Problem> {
        let forget = |it| Entry { written: SystemTime::UNIX_EPOCH, stamp: String::new(), ..it };
        Ok(self
            .storage
            .list()?
            .into_iter()
            .map(|it| if self.is_forgetful { forget(it) } else { it })
            .collect())
    }

    fn read(&self, file: &Entry, range: Range<u64>) -> Result<Bytes, Problem> {
        self.read.lock().push(file.name.clone());
        self.storage.read(file, range)
    }

    fn vouches_for(&self, _: &Entry) -> bool {
        !self.is_forgetful
    }
}

/// Also gives the name of a file for each time that it was read.
fn check_watched(
    export: &Export,
    earlier: &CheckedDates,
    is_forgetful: bool,
) -> Result<(CheckedDates, Vec<String>), DataError> {
    let table = Description::find(export.0.path(), "bank")?;
    let storage = Arc::new(Watched { storage: table.local_storage()?, read: Mutex::default(), is_forgetful });
    let source: Source = table.open_in(storage.clone())?;
    storage.read.lock().clear();
    let kept: CheckedDates = serde_json::from_slice(&serde_json::to_vec(earlier).unwrap()).unwrap();
    let checked = source.check_dates(&kept, &|| Ok(()))?;
    let read = storage.read.lock().clone();
    assert_eq!(checked, source.check_dates(&CheckedDates::default(), &|| Ok(()))?);
    Ok((checked, read))
}

#[test]
fn a_snapshot_is_known_by_its_bytes_whatever_its_length_and_its_time() {
    for is_forgetful in [false, true] {
        let export = history(SNAPSHOTS, []);
        let check = |last_row: &str, earlier: &CheckedDates| {
            add(&export, "all.csv", format!("customer_id,month,a\n1,202501,5\n{last_row}\n"));
            let file = fs::File::open(export.0.path().join("rows/all.csv")).unwrap();
            file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
            check_watched(&export, earlier, is_forgetful)
        };
        let (first, _) = check("2,202501,6", &CheckedDates::default()).unwrap();
        let (again, read) = check("2,202501,6", &first).unwrap();
        assert_eq!((again.digest(), read.len()), (first.digest(), 1), "it is read only for its digest");
        assert_ne!(check("2,202501,7", &again).unwrap().0.digest(), first.digest());
        assert_refused(check("1,202501,6", &again), &["row 2 has the same customer and date as row 1"]);
    }
}

#[test]
fn a_snapshot_is_checked_once_unless_it_changes_or_a_new_file_has_its_date() {
    let file = |month: u32, customers: Range<u64>| {
        let months = Int32Array::from_iter_values(customers.clone().map(|_| 202_500 + month as i32));
        parquet_bytes(vec![ids(customers), column("month", months)], 1000)
    };
    let export = history(SNAPSHOTS, [1, 2].map(|month| (format!("{month}.parquet"), file(month, 0..100))));
    let mut checked = CheckedDates::default();
    let mut check = || {
        let mut read;
        (checked, read) = check_watched(&export, &checked, false)?;
        read.sort();
        read.dedup();
        Ok(read)
    };
    assert_eq!(check().unwrap(), ["1.parquet", "2.parquet"]);
    assert_eq!(check().unwrap(), [""; 0]);
    add(&export, "3.parquet", file(3, 0..100));
    assert_eq!(check().unwrap(), ["3.parquet"]);
    add(&export, "more.parquet", file(2, 100..200));
    assert_eq!(check().unwrap(), ["2.parquet", "more.parquet"]);
    add(&export, "more.parquet", file(1, 99..200));
    assert_refused(check(), &["row 301 has the same customer and date as row 100", "row 1 of more.parquet"]);
    fs::remove_file(export.0.path().join("rows/more.parquet")).unwrap();
    fs::remove_file(export.0.path().join("rows/1.parquet")).unwrap();
    assert_eq!(check().unwrap(), [""; 0]);
}

/// The values of `a` that customer 1's loans of some months get.
fn assert_serves(export: &Export, expected: &[(u32, f64)]) {
    let (table, bins, _) = join(export, &Vec::from_iter(expected.iter().map(|it| (1, it.0)))).unwrap();
    for (row, &(month, value)) in (0..).zip(expected) {
        assert_eq!(table.cells(Row(row)), bins.bin_numbers(&[value]), "in month {month}");
    }
}

#[test]
fn periods_that_meet_at_a_local_midnight_and_just_before_do_not_overlap() {
    let periods = |stamps: &[&str], offset: &str| {
        let stamp = |at: usize| stamps.get(at).map(|it| format!("2025-{it}{offset}")).unwrap_or_default();
        let rows = (0..stamps.len()).map(|at| format!("1,{},{},{at}\n", stamp(at), stamp(at + 1)));
        csv(PERIODS, &format!("customer_id,from,to,a\n{}", String::from_iter(rows)))
    };
    for day in ["02-24T00:00:00", "02-23T23:59:30"] {
        let stamps = ["01-10T12:00:00", "02-23T20:12:00", "02-23T23:55:00", day, "04-02T09:00:00"];
        for offset in ["-05:00", "-11:00", "+09:00"] {
            assert_serves(&periods(&stamps, offset), &[(2, 0.0), (3, 3.0), (4, 3.0), (5, 4.0)]);
        }
    }
    let mornings = [
        "01-10T12:00:00",
        "02-10T00:00:00",
        "02-10T05:00:00",
        "03-10T00:00:00",
        "03-10T06:00:00",
        "04-10T12:00:00",
    ];
    assert_serves(&periods(&mornings, "+09:00"), &[(2, 0.0), (3, 2.0), (4, 4.0), (5, 5.0)]);
    // In UTC, the evening's rows begin after February does.
    let at_months_end = ["01-10T12:00:00", "01-31T20:12:00", "01-31T23:55:00", "02-01T00:00:00"];
    assert_serves(&periods(&at_months_end, "-05:00"), &[(2, 0.0), (3, 3.0)]);

    let overlapping = "customer_id,from,to,a\n1,2025-01-10,,0\n1,2025-01-10T09:00:00,2025-02-11T09:00:00,1\n";
    assert_refused(join(&csv(PERIODS, overlapping), &[(1, 2)]).map(drop), &["row 2", "row 1"]);
}

#[test]
fn local_midnights_that_were_turned_to_utc_are_refused_until_their_zone_is_stated() {
    // The first instants of February and April in Berlin.
    let stamps = ["2025-01-31T23:00:00Z", "2025-03-31T22:00:00Z"];
    let as_text = format!("customer_id,month,a\n1,{},1\n1,{},2\n", stamps[0], stamps[1]);
    let millis = stamps.map(|it| chrono::DateTime::parse_from_rfc3339(it).unwrap().timestamp_millis());
    let as_parquet = |zone: Option<&str>| {
        let months = TimestampMillisecondArray::from(millis.to_vec()).with_timezone_opt(zone);
        parquet_bytes(
            vec![ids([1, 1]), column("month", months), column("a", Int32Array::from(vec![1, 2]))],
            10,
        )
    };
    for (name, file) in
        [("a.csv", as_text.into()), ("a.parquet", as_parquet(None)), ("a.parquet", as_parquet(Some("UTC")))]
            .into_iter()
            .chain(["Etc/GMT+0", "Etc/Universal"].map(|it| ("a.parquet", as_parquet(Some(it)))))
    {
        let with = |line: &str| history(&format!("{SNAPSHOTS}\n{line}"), [(name.into(), file.clone())]);
        assert_refused(join(&with(""), &[(1, 2)]).map(drop), &["`month`", "zone = "]);
        assert_serves(&with("zone = 'Europe/Berlin'"), &[(2, f64::NAN), (3, 1.0), (4, 1.0), (5, 2.0)]);
        assert_serves(&with("zone = 'UTC'"), &[(2, 1.0), (4, 2.0)]);
        assert_refused(with("zone = 'Berlin'").source().map(drop), &["`zone` must be"]);
    }
    // London's winter, a start that stands for "always", and another name for UTC.
    for (other, label) in
        [("2025-01-01T00:00:00", "Z"), ("1899-12-31T23:50:39", "Z"), ("2025-04-30T23:00:00", "GMT")]
    {
        let rows = format!("customer_id,month,a\n1,2025-03-31T23:00:00 {label},1\n1,{other} {label},2\n");
        assert_refused(
            join(&csv(SNAPSHOTS, &rows.replace(" Z", "Z")), &[(1, 2)]).map(drop),
            &["`month`", "zone = "],
        );
    }
    // A job's own time, a clock with no zone, another zone's evening, and a day that ends no month.
    for sound in
        ["01-31T23:00:07Z", "01-31T09:00:00Z", "01-31 23:00:00", "01-31T18:00:00+01:00", "01-30T23:00:00Z"]
    {
        assert_serves(
            &csv(SNAPSHOTS, &format!("customer_id,month,a\n1,2025-{sound},1\n2,2024-06-30,2\n")),
            &[(2, 1.0)],
        );
    }
}

/// Whether a file is refused for its zone if it has so many periods that begin at Berlin's midnight, after some `others`.
fn needs_zone(midnights: usize, others: impl Iterator<Item = String>) -> bool {
    let starts = others.chain(std::iter::repeat_n("2025-01-31T23:00:00Z".into(), midnights));
    let rows = String::from_iter(starts.enumerate().map(|(id, from)| format!("{id},{from},,1\n")));
    let source = csv(PERIODS, &format!("customer_id,from,to,a\n{rows}"));
    let checked = source.source().unwrap().check_dates(&CheckedDates::default(), &|| Ok(()));
    checked.is_err_and(|error| error.to_string().contains("zone = ") || panic!("{error}"))
}

#[test]
fn other_starts_never_hide_local_midnights_and_real_times_need_no_zone() {
    // Each is on a month's last day, at a time that is a multiple of `step` seconds.
    let spread = |count: u64, step: u64| {
        (0..count).map(move |at| {
            let second = random([at, step, 3], 86_400 / step) * step;
            format!("2025-01-31T{:02}:{:02}:{:02}Z", second / 3600, second / 60 % 60, second % 60)
        })
    };
    for odd in ["2025-01-12T14:37:12Z", "2025-01-12T06:00:00Z", "2025-01-12", "2025-01-12T14:37:12+01:00"] {
        for (midnights, others) in [(1, 1), (100, 1), (100, 2000)] {
            assert!(needs_zone(midnights, std::iter::repeat_n(odd.into(), others)), "{others} at {odd}");
        }
    }
    assert!(!needs_zone(
        1,
        [2, 5, 9, 13, 13, 17].map(|hour| format!("2025-01-31T{hour:02}:00:00Z")).into_iter()
    ));
    for hours in [&[3, 4, 11, 12, 16, 17][..], &[10, 11, 12, 13, 14, 15, 16, 17, 18, 19]] {
        let jobs = hours.iter().cycle().take(600).map(|hour| format!("2025-01-15T{hour:02}:00:00Z"));
        assert!(needs_zone(100, jobs), "beside jobs at {hours:?}");
    }
    assert!(
        ["z", "-00:00"].iter().all(|utc| needs_zone(0, [format!("2025-01-31T23:00:00{utc}")].into_iter()))
    );
    for step in [1, 60, 900, 3600] {
        assert!(needs_zone(1000, spread(2000, step)), "beside steps of {step} s");
        for count in [50, 300, 5000] {
            assert!(!needs_zone(1, spread(count, step)), "{count} in steps of {step} s");
        }
    }
}

#[test]
fn a_period_whose_pattern_has_no_day_lasts_through_its_last_month() {
    let lines = format!("{PERIODS}\ncsv.dates = {{ from = '%b-%y', to = '%b-%y' }}");
    let export = csv(&lines, "customer_id,from,to,a\n1,Jan-25,Mar-25,1\n1,Jul-25,,2\n");
    assert_serves(&export, &[(2, 1.0), (4, 1.0), (5, f64::NAN), (8, 2.0)]);
}

#[test]
fn a_deletion_in_a_months_later_snapshot_outranks_that_months_earlier_row() {
    let (live, deleted) = (|day| format!("1,{day},5,insert\n"), |day| format!("1,{day},6,delete\n"));
    let [early, late, next] = ["2025-01-14", "2025-01-31", "2025-02-01"];
    for (rows, expected) in [
        ([live(early), deleted(late)], f64::NAN),
        ([deleted(early), live(late)], 5.0),
        ([live(early), deleted(early)], 5.0),
        ([deleted(late), live(late)], 5.0),
        ([live(late), deleted(next)], 5.0),
        ([live(early), deleted("")], 5.0),
        ([live(early), deleted("0")], 5.0),
        ([live(early), deleted(late) + &deleted("0")], f64::NAN),
        ([live(early), format!("1,{late},6,update_preimage\n")], 5.0),
    ] {
        let others = "2,2025-01-14,6,insert\n2,2025-01-31,7,insert\n2,2025-02-01,8,insert\n";
        let export = csv(SNAPSHOTS, &format!("customer_id,month,a,_change_type\n{}{others}", rows.concat()));
        assert_serves(&export, &[(2, expected)]);
        let (source, loans) = (export.source().unwrap(), [(CustomerId::from(1).key(), month(2))]);
        let survey = source.survey_dates(&loans, Instant::now() + Duration::from_hours(1)).unwrap().unwrap();
        assert_eq!(survey.found, Some(f64::from(expected == 5.0)), "{rows:?}");
        let checked = source.check_dates(&CheckedDates::default(), &|| Ok(())).unwrap();
        let views = data::Views::of_dated(&source, &checked, 1000).unwrap();
        assert_eq!(views.rows[0].len(), 1 + usize::from(expected == 5.0), "{rows:?}");
    }
}

#[test]
fn folders_that_are_named_by_local_midnights_in_utc_are_refused_until_their_zone_is_stated() {
    // As pyarrow, DuckDB and Spark end them.
    for end in [".000000Z", "%2B00", ""] {
        let file = |(stamp, a): (&str, i32)| {
            let rows = parquet_bytes(vec![ids([1]), column("a", Int32Array::from(vec![a]))], 10);
            (format!("month=2025-{stamp}%3A00%3A00{end}/0.parquet"), rows)
        };
        let files = [("01-31%2023", 1), ("03-31%2022", 2)].map(file);
        let with = |line: &str| history(&format!("{SNAPSHOTS}\n{line}"), files.clone());
        assert_refused(join(&with(""), &[(1, 2)]).map(drop), &["`month`", "zone = "]);
        assert_serves(&with("zone = 'Europe/Berlin'"), &[(2, f64::NAN), (3, 1.0), (5, 2.0)]);
        for sound in ["01-31%2000", "01-31%2009"] {
            assert_serves(&history(SNAPSHOTS, [(sound, 1), ("03-30%2000", 2)].map(file)), &[(2, 1.0)]);
        }
    }
}

#[test]
#[expect(unsafe_code, reason = "only a mapping writes to a file with no call")]
fn a_snapshot_that_is_edited_through_a_shared_mapping_does_not_pass_for_unchanged() {
    // One is often in memory, and the other on a disk.
    for place in [std::env::temp_dir(), env!("CARGO_TARGET_TMPDIR").into()] {
        let export = Export(tempfile::tempdir_in(place).unwrap());
        fs::write(export.0.path().join("bank.toml"), format!("source = 'rows'\n{SNAPSHOTS}")).unwrap();
        add(&export, "all.csv", "customer_id,month,a\n1,202501,5");
        let path = export.0.path().join("rows/all.csv");
        let file = fs::OpenOptions::new().read(true).write(true).open(path).unwrap();
        // SAFETY: nothing else writes to the file.
        let mut bytes = unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap();
        let mut checked = CheckedDates::default();
        for digit in *b"678" {
            *bytes.last_mut().unwrap() = digit;
            let earlier = checked.clone();
            checked = export.source().unwrap().check_dates(&earlier, &|| Ok(())).unwrap();
            assert_ne!(checked.digest(), earlier.digest(), "in {:?}", export.0);
        }
    }
}

#[test]
#[should_panic(expected = "open bug VQ8")]
fn true_stamps_of_a_job_that_runs_every_three_hours_need_no_zone() {
    let stamps = (0..800).map(|at| format!("2025-01-{}T{:02}:00:00Z", 22 + at % 10, at / 100 * 3));
    assert!(!needs_zone(0, stamps), "open bug VQ8: they are taken for local midnights");
}
