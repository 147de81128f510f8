//! Telling a broken export from an honest night.

use std::sync::atomic::AtomicBool;

use arrow_array::{Float64Array, StringArray};
use data::{Change, Preprocessing, Profile, Snapshot, SortedFile, Succession};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::support::{Export, column, ids, roster};

const CUSTOMERS: u64 = 4000;

fn chance(customer: u64, draw: u64) -> f64 {
    xxh3_64_with_seed(&customer.to_le_bytes(), draw) as f64 / u64::MAX as f64
}

#[derive(Clone, Copy)]
struct Row {
    income: f64,
    /// Most customers have none.
    arrears: f64,
    /// It owes nothing to the night before.
    spent: f64,
    plan: &'static str,
}

fn row(customer: u64, night: u64) -> Row {
    Row {
        income: (7.0 + 3.0 * chance(customer, 1)).exp(),
        arrears: (chance(customer, 2) - 0.7).max(0.0) * 1000.0,
        spent: chance(customer, 10 + night),
        plan: ["a", "b", "c"][(3.0 * chance(customer, 3)) as usize],
    }
}

fn export(row: impl Fn(u64) -> Row) -> Export {
    let rows = || (0..CUSTOMERS).map(&row);
    Export::parquet(vec![
        ids(0..CUSTOMERS),
        column("income", Float64Array::from_iter_values(rows().map(|row| row.income))),
        column("arrears", Float64Array::from_iter_values(rows().map(|row| row.arrears))),
        column("spent", Float64Array::from_iter_values(rows().map(|row| row.spent))),
        column("plan", StringArray::from_iter_values(rows().map(|row| row.plan))),
    ])
}

fn profile(
    export: &Export,
    bins: Option<&Preprocessing>,
    earlier: Option<(&Profile, &Preprocessing)>,
) -> (Profile, Preprocessing) {
    let (source, bins) = (export.source().unwrap(), bins.cloned().unwrap_or_else(|| export.fit().unwrap()));
    let cancelled = AtomicBool::new(false);
    let mut file = SortedFile::read(&source, &bins, export.0.path(), &cancelled).unwrap();
    if let Some((earlier, old)) = earlier {
        file.seek_former_rows(earlier, [old, &bins], &cancelled).unwrap();
    }
    (file.into_shards(&roster(1), &cancelled, |_| Ok(())).unwrap().0, bins)
}

fn halting([earlier, now]: [&Profile; 2], [old, new]: [&Preprocessing; 2], is_refitted: bool) -> Vec<Change> {
    let (earlier, now) = (Snapshot { profile: earlier, bins: old }, Snapshot { profile: now, bins: new });
    let findings = Succession { earlier, now, is_refitted, withdrawn: &[] }.findings();
    findings.into_iter().filter(|it| it.halts).map(|it| it.change).collect()
}

/// What stops a refresh, and what stops a training, when the second night's rows are these.
fn halts(tonight: impl Fn(u64, Row) -> Row) -> [Vec<String>; 2] {
    let (earlier, old) = profile(&export(|customer| row(customer, 0)), None, None);
    [Some(&old), None].map(|kept| {
        let (now, new) =
            profile(&export(|customer| tonight(customer, row(customer, 1))), kept, Some((&earlier, &old)));
        let changes = halting([&earlier, &now], [&old, &new], kept.is_none());
        let name = |change: &Change| match change {
            Change::Shifted(column) => column.clone(),
            Change::Shuffled | Change::LessAlike => "Shuffled".into(),
            other => format!("{other:?}"),
        };
        changes.iter().map(name).collect()
    })
}

#[test]
fn an_honest_night_passes_though_every_row_changes() {
    let none: [Vec<String>; 2] = Default::default();
    assert_eq!(halts(|_, row| row), none);
    let raise = |customer| 0.9 + 0.3 * chance(customer, 4);
    assert_eq!(halts(|customer, row| Row { income: row.income * raise(customer), ..row }), none);
    // One plan overtakes the others, so new bins number them in another order.
    assert_eq!(halts(|id, row| Row { plan: if id % 5 == 0 { "c" } else { row.plan }, ..row }), none);
    assert_eq!(halts(|id, own| if id % 3 == 0 { row(id + 3, 1) } else { own }), none);
}

#[test]
fn shuffled_ids_stop_any_run_and_a_new_unit_stops_the_old_towers() {
    assert_eq!(halts(|id, _| row(id + 1, 1)), [["Shuffled"], ["Shuffled"]]);
    assert_eq!(halts(|id, own| if id % 3 == 0 { own } else { row(id + 3, 1) }), [["Shuffled"], ["Shuffled"]]);
    assert_eq!(halts(|_, row| Row { income: row.income / 12.0, ..row }), [vec!["income"], vec![]]);
    assert_eq!(halts(|_, row| Row { arrears: row.arrears * 100.0, ..row }), [vec!["arrears"], vec![]]);
}

/// A table of these many numbers, which differ by a column's own draw, and what halts its second night.
fn wide_halts(width: u64, cell: impl Fn(u64, u64, u64) -> f64) -> [bool; 2] {
    let export = |night| {
        let line =
            |id| (0..width).fold(format!("\n{id}"), |line, at| format!("{line},{}", cell(id, at, night)));
        let header = (0..width).fold("customer_id".into(), |line: String, at| format!("{line},c{at}"));
        Export::csv(header + &(0..CUSTOMERS).map(line).collect::<String>())
    };
    let ((earlier, old), tonight) = (profile(&export(0), None, None), export(1));
    [Some(&old), None].map(|kept| {
        let (now, new) = profile(&tonight, kept, Some((&earlier, &old)));
        !halting([&earlier, &now], [&old, &new], kept.is_none()).is_empty()
    })
}

/// An amount that drifts by up to 2% a night.
fn amount(customer: u64, column: u64, night: u64) -> f64 {
    let drift = 0.04 * (chance(customer, 1000 * (night + 1) + column) - 0.5);
    (4.0 * chance(customer, column) + drift).exp()
}

/// Whose row a customer has, if every so many pass theirs on in the second night.
fn passed_on(every: u64, id: u64, night: u64) -> u64 {
    if id.is_multiple_of(every) { (id + night * every) % CUSTOMERS } else { id }
}

#[test]
fn a_file_that_is_partly_shuffled_or_is_shifted_by_a_row_stops_any_run() {
    for (width, every) in [(6, 4), (6, 20), (60, 4), (60, 20)] {
        let halts = wide_halts(width, |id, at, night| amount(passed_on(every, id, night), at, night));
        assert_eq!(halts, [true; 2], "{width} columns, one row in {every}");
    }
    let sorted_by_region = |id: u64, at, night| match at {
        0 => ((id + night) / 400) as f64,
        _ => amount(id + night, at, night),
    };
    assert_eq!(wide_halts(8, sorted_by_region), [true; 2]);
    let half_new_each_night =
        |id, at, night| amount(passed_on(4, id, night), at + 50 * night * (at % 2), night);
    assert_eq!(wide_halts(20, half_new_each_night), [true; 2]);
}

#[test]
fn a_partial_shuffle_is_not_hidden_by_rows_that_have_honestly_changed_as_much() {
    let holder =
        |id: u64, night| if id % 25 > 17 { id + night * CUSTOMERS } else { passed_on(25, id, night) };
    assert_eq!(wide_halts(20, |id, at, night| amount(holder(id, night), at, night)), [true; 2]);
}

#[test]
fn rows_that_change_honestly_are_not_taken_for_other_customers() {
    type Night = fn(u64, u64, u64) -> f64;
    let nights: [(&str, Night); 6] = [
        ("replaced", |id, at, night| amount(id + night * CUSTOMERS * u64::from(id % 3 == 0), at, night)),
        ("copied", |id, at, night| amount(id + night * u64::from(id % 3 == 0), at, night)),
        ("joint accounts part", |id, at, night| {
            amount(id / 2 + night * CUSTOMERS * u64::from(id % 8 == 0), at, 0)
        }),
        (
            "mostly dormant",
            |id, at, night| if id % 5 == 0 { amount(id + night * CUSTOMERS, at, 0) } else { 0.0 },
        ),
        ("closed", |id, at, night| if night == 1 && id % 20 == 0 { 0.0 } else { amount(id, at, night) }),
        ("columns agree", |id, at, night| amount(id + night * CUSTOMERS * u64::from(id % 3 == 0), at / 3, 0)),
    ];
    for ((name, night), width) in nights.into_iter().flat_map(|it| [3, 6, 60].map(|width| (it, width))) {
        assert_eq!(wide_halts(width, night), [false; 2], "{name}, in {width} columns");
    }
}

/// So no check can halt on the one, and let the other pass.
#[test]
fn honest_deciles_give_the_very_file_that_a_partial_shuffle_gives() {
    let deciles = |night: u64| {
        let spent = |id: u64| amount(id + night * CUSTOMERS * u64::from(id.is_multiple_of(4)), 0, 0);
        let mut ranked = Vec::from_iter(0..CUSTOMERS);
        ranked.sort_by(|&a, &b| spent(a).total_cmp(&spent(b)));
        let mut deciles = vec![0; ranked.len()];
        (0..).zip(ranked).for_each(|(rank, id)| deciles[id as usize] = 10 * rank / CUSTOMERS);
        deciles
    };
    let mut nights = [0, 1].map(deciles);
    assert_eq!(wide_halts(1, |id, _, night| nights[night as usize][id as usize] as f64), [false; 2]);
    assert_ne!(nights[0], nights[1]);
    nights.iter_mut().for_each(|night| night.sort_unstable());
    assert_eq!(nights[0], nights[1], "the second night has the first one's rows, under other IDs");
}

#[test]
#[should_panic(expected = "open bug O13")]
fn rows_that_turn_up_under_new_ids_stop_a_run() {
    let export = |prefix: &str| {
        let line = |id: u64| {
            let cells = String::from_iter((0..6).map(|at| format!(",{}", amount(id, at, 0))));
            format!("{}{id}{cells}\n", if id.is_multiple_of(5) { prefix } else { "" })
        };
        Export::csv(format!("customer_id,a,b,c,d,e,f\n{}", String::from_iter((0..CUSTOMERS).map(line))))
    };
    let (earlier, bins) = profile(&export(""), None, None);
    let (now, _) = profile(&export("C"), Some(&bins), Some((&earlier, &bins)));
    let halts = halting([&earlier, &now], [&bins; 2], false);
    assert!(
        !halts.is_empty(),
        "open bug O13: they pass for customers who have left and others who have come"
    );
}
