//! What the towers see.

use arrow_array::{Float64Array, Int32Array, NullArray, StringArray};
use data::{Packing, Preprocessing, Table};
use proptest::prelude::*;

use crate::support::{Column, Export, assert_refused, column, ids, roster};

const ROWS: u64 = 4_000;

fn numbers(name: &'static str, cell: impl Fn(u64) -> Option<f64>) -> Column {
    column(name, (0..ROWS).map(cell).collect::<Float64Array>())
}

fn strings(name: &'static str, cell: impl Fn(u64) -> Option<String>) -> Column {
    column(name, (0..ROWS).map(cell).collect::<StringArray>())
}

fn export(mut columns: Vec<Column>) -> Export {
    columns.push(ids(0..ROWS));
    Export::parquet(columns)
}

fn inputs(columns: Vec<Column>) -> Vec<Vec<f32>> {
    export(columns).inputs(&roster(ROWS)).unwrap()
}

fn levels(rows: &[Vec<f32>]) -> usize {
    rows.chunk_by(|a, b| a == b).count()
}

#[test]
fn a_heavy_tail_becomes_a_standard_normal() {
    let rows = inputs(vec![numbers("debt", |row| Some((row as f64 / 10.0).exp()))]);
    let moment = |power| rows.iter().map(|row| row[0].powi(power)).sum::<f32>() / ROWS as f32;
    assert!(moment(1).abs() < 0.01 && (moment(2) - 1.0).abs() < 0.02 && (moment(4) - 3.0).abs() < 0.2);
    assert!(rows.is_sorted() && levels(&rows) > 150);
}

#[test]
fn a_spike_leaves_room_for_the_tail() {
    let rows = inputs(vec![numbers("fees", |row| Some(row.saturating_sub(3_800) as f64))]);
    assert_eq!(levels(&rows[..=3_800]), 1);
    assert!(rows[0][0].abs() < 0.2 && levels(&rows[3_801..]) > 40);
}

#[test]
fn small_differences_survive_a_large_offset() {
    let plain = inputs(vec![numbers("x", |row| Some(row as f64))]);
    assert_eq!(inputs(vec![numbers("x", |row| Some(1e15 + row as f64))]), plain);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_floats_keep_their_order(mut cells in prop::collection::vec(prop::num::f64::ANY, 1..300)) {
        cells.retain(|cell| !cell.is_nan());
        cells.extend([f64::NEG_INFINITY, f64::INFINITY, 0.0, -0.0]);
        cells.sort_by(f64::total_cmp);
        let roster = roster(cells.len() as u64);
        let export = Export::parquet(vec![ids(0..cells.len() as u64), column("x", Float64Array::from(cells))]);
        let fitted = export.fit().unwrap();
        let stored: Preprocessing = serde_json::from_slice(&serde_json::to_vec(&fitted).unwrap()).unwrap();
        prop_assert_eq!(&stored, &fitted);
        let rows = export.refresh(&roster, &stored).unwrap();
        prop_assert!(rows.is_sorted() && levels(&rows) >= 3 && rows.iter().all(|row| row[0] != 0.0));
    }
}

#[test]
fn columns_that_say_nothing_have_no_input() {
    let columns = vec![
        numbers("constant", |_| Some(7.0)),
        numbers("nan", |_| Some(f64::NAN)),
        column("null", NullArray::new(ROWS as usize)),
        strings("same", |_| Some("yes".into())),
        strings("unique", |row| Some(format!("name {row}"))),
    ];
    assert_eq!(inputs(columns), vec![Vec::<f32>::new(); ROWS as usize]);
    assert_eq!(inputs(Vec::new()).len(), ROWS as usize);
}

#[test]
fn columns_that_are_null_together_share_a_mark_and_rare_nulls_have_none() {
    let rows = inputs(vec![
        numbers("a", |row| (row % 4 != 0).then_some(row as f64)),
        numbers("b", |row| Some(if row % 4 == 0 { f64::NAN } else { -(row as f64) })),
        numbers("c", |row| (row != 0).then_some(row as f64)),
    ]);
    assert_eq!(rows[0], [0.0, 0.0, 0.0, 1.0]);
    assert!(rows.iter().enumerate().all(|(row, inputs)| (inputs[3] == 1.0) == (row % 4 == 0)));
}

#[test]
fn customers_that_a_member_lacks_share_one_mark_and_strangers_are_ignored() {
    let export = |rows: u64| {
        let cells = || Int32Array::from_iter_values(0..rows as i32);
        Export::parquet(vec![ids(100..100 + rows), column("a", cells()), column("b", cells())])
    };
    let fitted = Preprocessing::fit(&export(900).source().unwrap(), false).unwrap();
    let rows = export(900).refresh(&roster(1_000), &fitted).unwrap();
    assert!(rows[..100].iter().all(|row| *row == [0.0, 0.0, 1.0]));
    assert!(rows[100..].iter().all(|row| row[0] != 0.0 && row[2] == 0.0));
    assert_eq!(export(5_000).refresh(&roster(1_000), &fitted).unwrap(), rows);
}

#[test]
fn frequent_categories_are_one_hot_and_the_rare_and_unseen_are_other() {
    let plan = |row: u64| match row % 10 {
        0..=4 => Some("basic".into()),
        5..=7 => Some("gold".into()),
        8 => Some(format!("bespoke {row}")),
        _ => None,
    };
    let (trained, roster) = (export(vec![strings("plan", plan)]), roster(ROWS));
    let rows = trained.inputs(&roster).unwrap();
    let one_hot = |hot| (0..4).map(|input| f32::from(input == hot)).collect::<Vec<_>>();
    assert_eq!([8, 0, 5, 9].map(|row| rows[row].clone()), [0, 1, 2, 3].map(one_hot));

    let renamed = export(vec![strings("plan", |_| Some("platinum".into()))]);
    assert_eq!(renamed.refresh(&roster, &trained.fit().unwrap()).unwrap()[0], rows[8]);
}

#[test]
fn labels_have_no_influence_on_the_label_holder() {
    let labelled = |label: fn(u64) -> Option<f64>| {
        export(vec![numbers("x", |row| Some(row as f64)), numbers("default", label)])
    };
    let (one, other, roster) = (labelled(|row| Some((row % 2) as f64)), labelled(|_| None), roster(ROWS));
    assert!(one.fit().unwrap().columns().eq(["x"]));
    assert_eq!(one.fit().unwrap(), other.fit().unwrap());
    assert_eq!(one.inputs(&roster).unwrap(), other.inputs(&roster).unwrap());
}

#[test]
fn a_refresh_matches_columns_by_name_and_kind() {
    let age = || numbers("age", |row| Some(row as f64));
    let plan = || strings("plan", |row| Some((row % 3).to_string()));
    let (trained, roster) = (export(vec![age(), plan()]), roster(ROWS));
    let fitted = trained.fit().unwrap();
    let refresh = |columns| export(columns).refresh(&roster, &fitted);

    let rearranged = refresh(vec![plan(), numbers("new", |_| Some(1.0)), age()]);
    assert_eq!(rearranged.unwrap(), trained.inputs(&roster).unwrap());
    let emptied = refresh(vec![strings("age", |_| None), numbers("plan", |_| None)]).unwrap();
    assert!(emptied.concat().iter().all(|&input| input == 0.0));

    assert_refused(refresh(vec![age()]), &["bank.parquet", "`plan` is gone"]);
    let worded = strings("age", |row| (row == 6).then(|| "x31337".into()));
    assert_refused(refresh(vec![worded, plan()]), &["`age`, row 7", "numbers"]);
    assert_refused(refresh(vec![age(), numbers("plan", |_| Some(31337.0))]), &["`plan`, row 1", "strings"]);
    let csv = |rows: &str| Export::csv(format!("customer_id,age,plan\n{rows}")).refresh(&roster, &fitted);
    assert_refused(csv("0,1,2\n1,x31337,2"), &["`age`, row 2"]);
    assert_refused(csv("0,1,\n1,1,31337"), &["`plan`, row 2", "strings"]);
    assert!(csv("0,1,31337\n1,1,unseen").is_ok());
    assert_eq!(csv("0,0,0").unwrap()[0], trained.inputs(&roster).unwrap()[0]);
}

#[test]
fn a_table_refuses_shards_that_do_not_fit() {
    let (narrow, roster) = (export(vec![numbers("a", |row| Some(row as f64))]), roster(ROWS));
    let fitted = narrow.fit().unwrap();
    let shard = narrow.shards(&roster, &fitted).unwrap().remove(0);
    assert_refused(Table::new(export(Vec::new()).fit().unwrap(), vec![shard.clone()]), &["columns"]);
    assert_refused(Table::new(fitted.clone(), vec![shard.clone(), shard.clone()]), &["follows"]);
    assert_refused(Table::new(fitted.clone(), vec![shard.slice(..shard.len() - 1)]), &["damaged"]);
    assert_refused(Table::new(fitted, vec![roster.to_bytes()]), &["damaged"]);
}

#[test]
fn a_packed_shard_comes_back_whole_and_its_size_says_nothing_of_its_customers() {
    let rare = |row| (row % 7 > 0).then(|| format!("{}", if row % 2 == 0 { row % 6 } else { row }));
    let mut columns = vec![strings("plan", rare), column("unused", NullArray::new(ROWS as usize))];
    let amounts = ["a", "b", "c", "d", "e", "f", "g"].into_iter().zip([1, 2, 3, 9, 40, 100, ROWS]);
    columns.extend(amounts.map(|(name, kinds)| numbers(name, |row| Some((row % kinds) as f64))));
    let (member, nulls) = (
        export(columns.clone()),
        Export::parquet(columns.into_iter().chain([ids(ROWS..2 * ROWS)]).collect()),
    );
    let fitted = member.fit().unwrap();
    let packing = Packing::of(&fitted);
    let [full, absent] = [member, nulls].map(|it| it.shards(&roster(ROWS), &fitted).unwrap().remove(0));
    let packed = [&full, &absent].map(|shard| packing.pack(shard).unwrap());
    assert!(full != absent && packed[0].len() == packed[1].len() && packed[0].len() < full.len() * 2 / 3);
    assert_eq!(packed.each_ref().map(|it| packing.unpack(it).unwrap()), [full.clone(), absent]);

    let other = Packing::of(&export(vec![numbers("a", |_| Some(1.0))]).fit().unwrap());
    assert_refused(other.pack(&full), &["binned otherwise"]);
    assert_refused(other.unpack(&packed[0]), &["damaged"]);
}
