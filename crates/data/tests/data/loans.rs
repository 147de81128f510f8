use std::fs;

use charter::{CustomerId, Row};
use data::{DataError, Description, LoanBook, Month};
use tempfile::TempDir;

use crate::support::assert_refused;

const HEADER: &str = "loan,customer_id,day,default,amount\n";

/// The folder must outlive the book. No snapshot is there, since none may be opened.
fn read(more: &str, matures: u16, table: &str) -> (TempDir, Result<LoanBook, DataError>) {
    let folder = TempDir::new().unwrap();
    let loans = format!("{{ source = 'loans.csv', id = 'loan', date = 'day', matures_months = {matures} }}");
    let history = format!("source = 'snapshots'\nas_of = 'month'\nloans = {loans}\n{more}");
    fs::write(folder.path().join("bank.toml"), history).unwrap();
    fs::write(folder.path().join("loans.csv"), table).unwrap();
    let book = LoanBook::read(&Description::find(folder.path(), "bank").unwrap(), Description::open);
    (folder, book.map(Option::unwrap))
}

fn months(matures: u16, rows: &str) -> Vec<String> {
    let book = read("", matures, &format!("{HEADER}{rows}")).1.unwrap();
    let mut months = Vec::from_iter(book.matured().map(|(_, month)| month.to_string()));
    months.sort();
    months
}

#[test]
fn a_month_counts_once_all_of_it_has_matured_by_the_latest_loan_whatever_the_labels() {
    let until = |latest| format!("a,1,2025-01-31,0,\nb,1,2025-02-01,1,\nc,2,2025-03-02,1,\nd,3,{latest},,\n");
    assert_eq!(months(12, &until("2026-02-20")), ["2025-01"]);
    assert_eq!(months(12, &until("2026-02-28")), ["2025-01", "2025-02"]);
    assert_eq!(months(12, &until("2026-03-15")), ["2025-01", "2025-02"]);
    assert_eq!(months(0, &until("2025-03-03")), ["2025-01", "2025-02", "2025-03"]);
    let young = read("", 12, &format!("{HEADER}{}", until("2026-01-15"))).1;
    assert_refused(young, &["12 months old on 2026-01-15", "matures_months = 0"]);
}

#[test]
fn a_mistyped_year_does_not_make_young_loans_count() {
    let loan = |at: u32| format!("{at},{at},2025-{:02}-28,0,\n", 1 + at % 12);
    let rows = String::from_iter((0..600).map(loan));
    assert_eq!(months(6, &rows).len(), 300);
    assert_eq!(
        months(6, &format!("{rows}typo,1,2026-12-28,,\nother,2,2052-01-01,,\nundrawn,3,,,\n")).len(),
        300
    );
    for date in ["2026-02-01", "2026-12-28", "2052-01-01", "9999-12-31"] {
        let table = format!("{HEADER}{rows}undrawn,1,{date},,\ntypo,1,{date},0,\n");
        assert_refused(read("", 6, &table).1, &["loans.csv", "`day`, row 602", "after a month with none"]);
    }
}

/// So many loans in each month from January 2024 on.
fn lending(counts: &[u32]) -> String {
    let months = (1..).zip(counts).map(|(month, &count)| (Month::new(2024, month), count));
    months
        .flat_map(|(month, count)| (0..count).map(move |at| format!("{month}-{at},{at},{month}-28,0,\n")))
        .collect()
}

#[test]
fn undrawn_applications_with_a_far_date_age_no_loan_however_many_they_are() {
    for (date, count) in [("9999-12-31", 30), ("9999-12-31", 5000), ("2099-12-31", 5000), ("2027-12-31", 300)]
    {
        let undrawn = String::from_iter((0..count).map(|at| format!("u{at},{at},{date},,\n")));
        assert_eq!(months(6, &(lending(&[100; 12]) + &undrawn)).len(), 600, "{count} on {date}");
    }
}

#[test]
fn quiet_months_count_and_so_does_lending_that_has_resumed() {
    let seasons = [[200].as_slice(), &[0; 11], &[180], &[0; 11], &[150]].concat();
    let after_years = [[100; 3].as_slice(), &[0; 20], &[40; 3]].concat();
    for counts in [&[500, 500, 500, 500, 500, 9, 2, 1][..], &[100, 100, 0, 0, 0, 80], &seasons, &after_years]
    {
        assert_eq!(months(0, &lending(counts)).len() as u32, counts.iter().sum::<u32>(), "{counts:?}");
    }
}

#[test]
fn a_list_of_matured_loans_gains_a_month_at_once_and_not_day_by_day() {
    let until = |last: u32| {
        let days =
            (1..=last).flat_map(|day| (0..10).map(move |at| format!("{day}.{at},1,2024-02-{day:02},0,\n")));
        months(0, &(lending(&[100]) + &String::from_iter(days))).len()
    };
    assert_eq!([1, 14, 15, 27, 28].map(until), [100, 100, 100, 100, 380]);
}

#[test]
fn the_historys_codes_and_patterns_hold_for_the_loans_but_not_for_their_ids() {
    for more in [
        "missing = [9999]\ncsv = { dates = '%d-%b-%y' }",
        "missing = { amount = [9999], score = [0] }\ncsv = { dates = { day = '%d-%b-%y', hired = '%Y%m%d' } }",
    ] {
        let (_folder, book) =
            read(more, 0, &format!("{HEADER}9999,7,09-Jan-25,0,9999\n2,7,09-Feb-25,1,300\n"));
        let amounts = book.unwrap().terms(&["amount".into()], &[]).unwrap().pick(&[0, 1].map(Row));
        assert!(amounts[0].is_nan() && amounts[1] == 300.0, "{more}: {amounts:?}");
    }
}

#[test]
fn a_loan_that_is_marked_as_deleted_is_left_out_or_refused_until_the_mark_is_declared() {
    let table = "loan,customer_id,day,default,is_deleted\na,1,2025-01-31,0,false\nb,2,2025-01-31,1,true\n";
    assert_refused(read("", 0, table).1, &["loans.csv", "`is_deleted`, row 2", "change_marks"]);
    assert_eq!(read("change_marks = { is_deleted = true }", 0, table).1.unwrap().labels(), [Some(false)]);
}

#[test]
fn any_row_may_show_the_order_of_the_loans_dates_and_a_local_midnight_is_its_own_day() {
    let unclear = String::from_iter((0..20_000).map(|at| format!("{at},1,02/01/2025,0,\n")));
    assert_eq!(months(0, &format!("{unclear}last,1,02/27/2025,0,\n")), vec!["2025-02"; 20_001]);
    assert_eq!(
        months(0, "a,1,2025-02-01T00:00:00+09:00,0,\nb,1,2025-02-28 23:59:59-0800,0,\n"),
        ["2025-02"; 2]
    );
}

#[test]
fn each_loan_keeps_its_own_label_and_terms_in_any_order_of_rows() {
    let rows =
        ["a,7,2025-03-09,1,300", "b,8,2025-01-01,0,50", "c,7,2025-01-20,0,100", "d,7,2025-03-02,0,200"];
    for order in [[0, 1, 2, 3], [3, 2, 1, 0]] {
        let (_folder, book) = read("", 0, &format!("{HEADER}{}", order.map(|at| rows[at]).join("\n")));
        let mut book = book.unwrap();
        assert_eq!(book.customers().len(), 4);
        book.leave_out(|&customer| customer == CustomerId::from(8).key());
        assert_eq!(Vec::from_iter(book.customers().iter()), [CustomerId::from(7); 3]);
        assert_eq!(book.labels(), [false, false, true].map(Some));
        assert_eq!(
            book.terms(&["amount".into()], &[]).unwrap().pick(&[0, 1, 2].map(Row)),
            [100.0, 200.0, 300.0]
        );
    }
}

#[test]
fn the_loans_are_read_as_the_banks_history_is_described() {
    let more = "id = 'party'\nid_form = { digits = 4 }\ncsv = { delimiter = ';', dates = 'day-first' }\n\
        label = { column = 'outcome', bad = ['Bad'], good = ['Good'], unknown = ['Declined'] }\nignore = ['name']";
    for id in ["party", "customer_id"] {
        let table = format!("Loan;{id};Day;outcome\na;7;01/02/2025;Bad\nb;8;01/03/2025;Declined\n");
        let book = read(more, 0, &table).1.unwrap();
        let loans = Vec::from_iter(book.matured().map(|(key, month)| (key, month.to_string())));
        assert_eq!(loans, [("0007".parse::<CustomerId>().unwrap().key(), "2025-02".into())]);
        assert_eq!(book.labels(), [Some(true)]);
    }
}

#[test]
fn a_bad_loan_is_refused_by_its_row_however_young_it_is() {
    let with = |row| read("", 12, &format!("{HEADER}31337,1,2024-01-31,0,\nb,2,2026-01-31,0,\n{row}\n")).1;
    assert!(with("c,1,2026-01-31,0,").is_ok());
    assert_refused(with("c,3,,0,"), &["loans.csv", "`day`, row 3", "date is missing"]);
    assert_refused(with("c,3,31337 days ago,0,"), &["`day`, row 3", "not a date"]);
    assert_refused(with("c,3,2026-02-30,0,"), &["`day`, row 3", "not a date"]);
    assert_refused(with("c,3,01/02/2026,0,"), &["`day`, row 3", "cannot tell"]);
    assert_refused(with("31337,3,2026-01-31,,"), &["`loan`, row 3", "duplicate", "row 1"]);
    assert_refused(with(",3,2026-01-31,0,"), &["`loan`, row 3", "no ID"]);
    assert_refused(with("c,3,2026-01-31,31337,"), &["row 3", "not 0 or 1"]);
    assert_refused(read("", 0, "loan,customer_id,default\na,1,0\n").1, &["no column `day`"]);
}

#[test]
fn a_few_days_of_lending_after_an_empty_month_are_taken_but_no_strays_and_no_single_batch() {
    let latest = |count: u32, days: u32, step: u32| {
        let loan = |at| format!("r{at},{at},2025-03-{:02},0,\n", 1 + at % days * step);
        let table = format!("{HEADER}{}{}", lending(&[100; 12]), String::from_iter((0..count).map(loan)));
        read("", 6, &table).1.map(|book| book.latest.date().to_string())
    };
    assert_eq!(latest(30, 10, 1).unwrap(), "2025-03-10");
    assert_eq!(latest(10, 3, 1).unwrap(), "2025-03-03");
    for strays in [latest(12, 12, 2), latest(30, 1, 1), latest(4, 4, 1)] {
        assert_refused(strays, &["`day`, row 1201", "after a month with none"]);
    }
}

#[test]
fn loans_whose_local_midnights_were_turned_to_utc_are_refused_until_their_zone_is_stated() {
    let table = format!("{HEADER}a,1,2025-01-31T23:00:00Z,0,\nb,2,2025-02-28T23:00:00Z,0,\n");
    assert_refused(read("", 0, &table).1, &["loans.csv", "`day`", "zone = "]);
    let first = |zone| read(&format!("zone = '{zone}'"), 0, &table).1.unwrap().matured().map(|it| it.1).min();
    assert_eq!([first("Europe/Berlin"), first("UTC")], [2, 1].map(|it| Some(Month::new(2025, it))));
    assert!(read("", 0, &table.replace(":00Z", ":07Z")).1.is_ok());
}
