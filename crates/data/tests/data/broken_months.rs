//! What no season excuses in a dated history: another unit, a grave loss, and being today's table.

use std::sync::atomic::AtomicBool;

use data::{SortedFile, Tables};

use crate::{dated::*, support::*};

fn halts(months: u32, cell: &dyn Fn(u32, u64) -> Option<u64>) -> Vec<String> {
    halting_months(&Vec::from_iter(1..=months), cell, &mut None)
}

#[test]
fn a_month_in_cents_halts_wherever_it_lies_and_however_often_it_comes() {
    let restless = |month: u32, id: u64| (1 + random([id, month.into(), 1], 40)).pow(2);
    let prices = |_, id: u64| [9, 19, 49][id as usize % 3];
    let columns: [&dyn Fn(u32, u64) -> u64; 3] = [&|_, id| pay(id), &restless, &prices];
    let histories: [(u32, &[u32]); 6] =
        [(2, &[2]), (6, &[1]), (18, &[9]), (26, &[2]), (26, &[7, 19]), (26, &[4, 8, 12, 17, 26])];
    for (at, column) in columns.into_iter().enumerate() {
        for (months, broken) in histories {
            let factor = |month| if broken.contains(&month) { 100 } else { 1 };
            let expected = (2..=months).filter(|&month| factor(month) != factor(month - 1));
            let expected = Vec::from_iter(expected.map(|it| month(it).plus(-12).to_string()));
            let found = halts(months, &|month, id| Some(column(month, id) * factor(month)));
            assert_eq!(found, expected, "column {at}, with {broken:?} of {months}");
        }
    }
}

#[test]
fn a_few_rows_in_cents_halt_but_a_bonus_and_a_sum_that_starts_again_do_not() {
    for (one_in, factor) in [(20, 100), (2, 100), (5, 1000)] {
        let cell = |month, id| Some(pay(id) * if month == 5 && id % one_in == 0 { factor } else { 1 });
        assert_eq!(halts(10, &cell), ["2024-05", "2024-06"], "one in {one_in}");
    }
    let bonus =
        |month: u32, id| Some(1 + random([id, month.into(), 9], 100) + if month == 12 { pay(id) } else { 0 });
    assert_eq!(halts(14, &bonus), [""; 0]);
    assert_eq!(halts(14, &|month, id| Some(pay(id) * u64::from((month - 1) % 12 + 1))), [""; 0]);
}

#[test]
fn a_time_that_is_written_as_a_number_moves_on_without_a_halt() {
    let yyyymm = |month: u32, id: u64| {
        let month = u64::from(month) + 6 - u64::from(random([id, month.into(), 2], 10) == 0);
        202_301 + month / 12 * 100 + month % 12
    };
    let seconds = |month: u32, id: u64| {
        1_690_000_000 + 2_630_000 * u64::from(month) - random([id, month.into(), 2], 1000).pow(2)
    };
    for months in [14, 18, 24, 30] {
        assert_eq!(halts(months, &|month, id| Some(yyyymm(month, id))), [""; 0], "{months}");
        assert_eq!(halts(months, &|month, id| Some(seconds(month, id))), [""; 0], "{months}");
    }
    let in_milliseconds = |month, id| Some(seconds(month, id) * if month == 10 { 1000 } else { 1 });
    assert_eq!(halts(24, &in_milliseconds).len(), 2);
}

#[test]
fn a_month_that_passed_as_a_season_has_not_been_accepted_in_cents() {
    let (months, mut earlier) = (Vec::from_iter(1..=10), None);
    let mut run = |factor| {
        halting_months(
            &months,
            &|month, id| Some(pay(id) * if month == 10 { factor } else { 1 }),
            &mut earlier,
        )
        .len()
    };
    assert_eq!([run(3), run(100), run(100)], [0, 1, 0]);
}

#[test]
fn a_month_that_has_lost_under_a_fifth_of_a_columns_values_only_warns() {
    let losing =
        |percent: fn(u32) -> u64| move |month, id: u64| (id % 100 >= percent(month)).then(|| pay(id));
    assert_eq!(halts(26, &losing(|month| if month == 16 { 19 } else { 0 })), [""; 0]);
    assert_eq!(halts(26, &losing(|month| if month == 16 { 20 } else { 0 })), ["2025-04"]);
    let among_holidays = losing(|month| [0, 0, 15, 0, 15, 0, 15, 0, 15, 0, 15, 0, 60][month as usize]);
    assert_eq!(halts(12, &among_holidays), ["2024-12"]);
}

/// Whether a run on this history would halt for a copy, after the `earlier` run, which it then becomes.
fn is_a_copy(history: &Export, earlier: &mut Option<Tables>) -> bool {
    let (_, bins, (mut past, _)) = join(history, &[(1, 3)]).unwrap();
    let rows = String::from_iter((0..3000).map(|id| format!("{id},{}\n", cells(id))));
    let (today, cancelled) = (Export::csv(format!("customer_id,pay,opened\n{rows}")), AtomicBool::new(false));
    let file = SortedFile::read(&today.source().unwrap(), &bins, today.0.path(), &cancelled).unwrap();
    let (current, _) = file.into_shards(&roster(3000), &cancelled, |_| Ok(())).unwrap();
    past.note_copy((&history.source().unwrap(), &bins), &current, &cancelled).unwrap();
    let mut tables = Tables::new(bins, current, Some(past));
    earlier.iter().for_each(|it| tables.follow(it, false));
    let doubt = tables.doubt_of_history(earlier.as_ref());
    *earlier = Some(tables);
    doubt.is_some_and(|it| it.halts && it.change.to_string().contains("never differ from today's"))
}

fn cells(id: u64) -> String {
    format!("{},2023-{:02}-{:02}", pay(id), 1 + id % 12, 1 + id % 28)
}

#[test]
fn a_history_whose_rows_never_differ_from_todays_halts_until_it_is_accepted_once() {
    let snapshots = |months: u32, cells: &dyn Fn(u32, u64) -> String| {
        let rows = (1..=months)
            .flat_map(|it| (0..3000).map(move |id| format!("{id},{},{}\n", month(it), cells(it, id))));
        csv(SNAPSHOTS, &format!("customer_id,month,pay,opened\n{}", String::from_iter(rows)))
    };
    let open_periods = |cells: &dyn Fn(u64) -> String| {
        let rows = (0..3000).map(|id| format!("{id},{},,{}\n", month(id as u32 % 7), cells(id)));
        csv(PERIODS, &format!("customer_id,from,to,pay,opened\n{}", String::from_iter(rows)))
    };
    let mut earlier = None;
    assert!(is_a_copy(&snapshots(6, &|_, id| cells(id)), &mut earlier));
    assert!(!is_a_copy(&snapshots(7, &|_, id| cells(id)), &mut earlier));
    assert!(is_a_copy(&open_periods(&cells), &mut None));
    // Rows that were kept as each account was opened never change either, and a slow table's latest are today's.
    assert!(!is_a_copy(&open_periods(&|id| cells(id + 84 * (id % 2))), &mut None));
    assert!(!is_a_copy(
        &snapshots(6, &|month, id| cells(id + 84 * u64::from(month < 3 && id % 20 == 0))),
        &mut None
    ));
}

#[test]
fn amounts_of_two_sizes_that_leap_both_ways_are_no_change_of_unit() {
    let debit = |month: u32, id| {
        let size = if random([id, month.into(), 7], 10) < 3 { 100 } else { 1 };
        Some(size * (500 + random([id, month.into(), 8], 400)))
    };
    assert_eq!(halts(10, &debit), [""; 0]);
}

/// The months that halt a run on 26 snapshots of three amounts that drift. `holder` says whose cell a customer has.
fn halts_of_drifting(holder: impl Fn(u32, u64, u64) -> u64) -> Vec<String> {
    halts_of_amounts(600, holder)
}

/// The same, for amounts under 3,000 to which each month adds something under `drift`.
fn halts_of_amounts(drift: u64, holder: impl Fn(u32, u64, u64) -> u64) -> Vec<String> {
    let row = |number: u32, id: u64| {
        let [a, b, c] = [0, 1, 2].map(|at| {
            let id = holder(number, id, at);
            random([id, at, 20], 3000) + random([id, number.into(), 21 + at], drift)
        });
        format!("{id},{},{a},{b},{c}\n", month(number))
    };
    let rows = String::from_iter(
        (1..=26).flat_map(|month| (0..1500).map(move |id| (month, id))).map(|it| row(it.0, it.1)),
    );
    let export = csv(SNAPSHOTS, &format!("customer_id,month,a,b,c\n{rows}"));
    let (_, bins, (history, _)) = join(&export, &[(1, 3)]).unwrap();
    let findings = Tables::new(bins, history.clone(), Some(history)).findings(None, true, &[]);
    findings.into_iter().filter(|it| it.1.halts).map(|it| it.1.change.to_string()).collect()
}

#[test]
fn a_month_with_one_column_out_of_order_halts_but_one_that_is_renewed_each_year_or_quarter_does_not() {
    let halts = halts_of_drifting(|month, id, at| id + u64::from(month == 20 && at == 1));
    assert_eq!(halts.len(), 2, "{halts:?}");
    assert!(halts[0].starts_with("by the end of 2026-08, values in column `b` no longer"), "{halts:?}");
    for every in [3, 12] {
        let renewed = |month: u32, id, at| id + if at == 1 { 10_000 * u64::from(month / every) } else { 0 };
        assert_eq!(halts_of_drifting(renewed), [""; 0], "every {every} months");
    }
}

fn halts_of_a_pay_day(drift: u64) -> Vec<String> {
    let is_renewed = |month: u32, id| month == 20 || random([id, month.into(), 30], 10) == 0;
    let renewals = |month, id| (1..=month).filter(|&it| is_renewed(it, id)).count() as u64;
    halts_of_amounts(drift, |month, id, at| id + if at == 1 { 10_000 * renewals(month, id) } else { 0 })
}

#[test]
fn a_column_that_is_renewed_for_a_few_each_month_may_be_renewed_for_all_in_one() {
    assert_eq!(halts_of_a_pay_day(1), [""; 0]);
}

#[test]
#[should_panic(expected = "open bug VQ6")]
fn a_column_that_is_renewed_for_a_few_each_month_may_be_renewed_for_all_in_one_though_it_drifts() {
    assert_eq!(halts_of_a_pay_day(100), [""; 0], "open bug VQ6: an honest pay day halts");
}

#[test]
fn a_month_with_a_fifth_of_its_rows_shuffled_halts() {
    let halts = halts_of_drifting(|month, id, _| if month == 20 && id % 5 == 0 { id + 5 } else { id });
    assert!(
        matches!(&halts[..], [only] if only.starts_with("by the end of 2026-08, some customers' rows")),
        "{halts:?}"
    );
}

#[test]
#[should_panic(expected = "open bug O14")]
fn a_fifth_shuffled_in_the_first_month_halts() {
    let halts = halts_of_drifting(|month, id, _| if month == 1 && id % 5 == 0 { id + 5 } else { id });
    assert!(!halts.is_empty(), "open bug O14: no month before it shows that its customers came back");
}

#[test]
fn a_fifth_may_change_for_good_or_take_a_months_holiday() {
    assert_eq!(
        halts_of_drifting(|month, id, _| if month >= 20 && id % 5 == 0 { id + 10_000 } else { id }),
        [""; 0]
    );
    // One in fifteen has the amounts of a customer who has little.
    let is_low = |&id: &u64| (0..3).all(|at| random([id, at, 20], 3000) < 300);
    let low = (0..100_000).find(is_low).unwrap();
    assert_eq!(halts_of_drifting(|month, id, _| if month == 20 && id % 15 == 0 { low } else { id }), [""; 0]);
}

#[test]
fn a_few_rows_in_cents_halt_in_a_column_that_is_new_each_month() {
    let spent = |month: u32, id| (10 + random([id, month.into(), 1], 90)).pow(2);
    let cell = |month, id| Some(spent(month, id) * if month == 20 && id % 20 == 0 { 100 } else { 1 });
    assert_eq!(halts(26, &cell), ["2025-08", "2025-09"]);
    let yearly = |month, id| Some(spent(month, id) * if month % 12 == 8 && id % 20 == 0 { 100 } else { 1 });
    assert_eq!([halts(26, &yearly), halts(26, &|month, id| Some(spent(month, id).pow(3)))], [[""; 0]; 2]);
}

#[test]
fn a_time_as_a_number_that_never_moves_on_halts_when_a_month_of_it_is_overwritten() {
    let hired = |id| 19_900_101 + 10_000 * random([id, 0, 4], 30) + 100 * random([id, 0, 5], 12) + id % 28;
    assert_eq!(halts(24, &|_, id| Some(hired(id))), [""; 0]);
    for wrong in [20_250_131, 19_000_101] {
        let found = halts(24, &|month, id| Some(if month == 13 { wrong } else { hired(id) }));
        let is_near = |it: &String| it == "2025-01" || it == "2025-02";
        assert!(!found.is_empty() && found.iter().all(is_near), "{wrong}: {found:?}");
    }
}

/// The months that halt 24 of a last activity. `form` writes its month from 0, and its day from 1.
fn halts_of_a_last_activity(form: fn(u64, u64) -> u64) -> Vec<String> {
    halts(24, &|month, id| {
        Some(form(u64::from(month) - 1, 28 - random([id, month.into(), 2], 1000).pow(2) / 36_000))
    })
}

#[test]
fn a_time_that_is_written_with_its_hour_moves_on_without_a_halt() {
    let form = |month, day| (20_240_100 + month / 12 * 10_000 + month % 12 * 100 + day) * 1_000_000 + 93_000;
    assert_eq!(halts_of_a_last_activity(form), [""; 0]);
}

#[test]
#[should_panic(expected = "open bug VQ7")]
fn a_time_in_the_range_of_an_amount_moves_on_without_a_halt() {
    let forms: [fn(u64, u64) -> u64; 3] = [
        |month, day| 45_291 + month * 61 / 2 + day,
        |month, day| 2_024_000 + month / 12 * 1000 + month % 12 * 61 / 2 + day,
        |month, day| 1_240_100 + month / 12 * 10_000 + month % 12 * 100 + day,
    ];
    let halts = forms.map(halts_of_a_last_activity);
    assert!(halts.iter().all(Vec::is_empty), "open bug VQ7: honest months halt: {halts:?}");
}
