//! Telling a broken export from an honest night.

use std::sync::atomic::AtomicBool;

use arrow_array::{Float64Array, StringArray};
use data::{Change, Preprocessing, Profile, SortedFile};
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

fn read(row: impl Fn(u64) -> Row, bins: Option<&Preprocessing>) -> (Profile, Preprocessing) {
    let rows = || (0..CUSTOMERS).map(&row);
    let export = Export::parquet(vec![
        ids(0..CUSTOMERS),
        column("income", Float64Array::from_iter_values(rows().map(|row| row.income))),
        column("arrears", Float64Array::from_iter_values(rows().map(|row| row.arrears))),
        column("spent", Float64Array::from_iter_values(rows().map(|row| row.spent))),
        column("plan", StringArray::from_iter_values(rows().map(|row| row.plan))),
    ]);
    let (source, bins) = (export.source().unwrap(), bins.cloned().unwrap_or_else(|| export.fit().unwrap()));
    let cancelled = AtomicBool::new(false);
    let file = SortedFile::read(&source, &bins, export.0.path(), &cancelled).unwrap();
    (file.into_shards(&roster(1), &cancelled, |_| Ok(())).unwrap().0, bins)
}

/// What stops a refresh, and what stops a training, when the second night's rows are these.
fn halts(tonight: impl Fn(u64, Row) -> Row) -> [Vec<String>; 2] {
    let (earlier, old) = read(|customer| row(customer, 0), None);
    [Some(&old), None].map(|kept| {
        let (now, new) = read(|customer| tonight(customer, row(customer, 1)), kept);
        let changes = now.changes_since(&earlier, [&old, &new], kept.is_none());
        let name = |change: &Change| match change {
            Change::Shifted(column, _) => column.clone(),
            Change::Shuffled(_) => "Shuffled".into(),
            other => format!("{other:?}"),
        };
        changes.iter().filter(|change| change.is_breaking()).map(name).collect()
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
