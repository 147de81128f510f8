//! Rows that are handed in as updates.

use std::path::Path;

use arrow_array::{Float32Array, StringArray};
use data::{Comparison, Description, Preprocessing, RowBinner, Source};

use crate::support::{column, ids, parquet_bytes};

fn open(bytes: impl Into<Vec<u8>>) -> Source {
    Description::default().open_rows(Path::new("rows"), bytes.into().into()).unwrap()
}

#[test]
fn a_piece_of_wide_rows_is_as_long_as_any_other() {
    let rows: String = (0..3000).map(|customer| format!("{customer},{customer:x>3000}\n")).collect();
    let source = open(format!("customer_id,note\n{rows}"));
    let binner = RowBinner::new(Preprocessing::fit(&source, false).unwrap());
    let pieces = source.whole_rows(false, &binner, 2048).unwrap();
    assert_eq!(Vec::from_iter(pieces.iter().map(|piece| piece.len())), [2048, 952]);
    assert!(pieces.iter().flat_map(|piece| piece.customers()).eq((0..3000).map(Into::into)));
}

#[test]
fn an_update_in_csv_is_compared_with_a_table_in_parquet_by_its_values() {
    let debts = column("debt", Float32Array::from(vec![Some(0.1), Some(2.0), None]));
    let plans = column("plan", StringArray::from(vec!["01", "gold", "gold"]));
    let table = open(parquet_bytes(vec![ids(0..3), debts, plans], 2));
    let binner = RowBinner::new(Preprocessing::fit(&table, false).unwrap());
    let differing = |rows: &str| {
        let mut comparison = Comparison::new(&table, &binner.preprocessing, false);
        let update = open(format!("customer_id,plan,debt,extra\n{rows}\n"));
        comparison.update(&update.whole_rows(false, &binner, 10).unwrap()[0]);
        comparison.differing(&table).unwrap().len()
    };
    assert_eq!(differing("0,01,0.1,7\n1,gold,2,7\n2,gold,,7"), 0);
    assert_eq!(differing("0,1,0.1,7\n1,gold,2.001,7\n2,gold,0,7\n3,gold,,7"), 4);
}

/// For how many customers a table in CSV differs from an update in CSV.
fn differing(table: &str, update: &str, is_label_holder: bool) -> usize {
    let (table, update) = (open(table), open(update));
    let fit = |source| Preprocessing::fit(source, is_label_holder).unwrap();
    let mut comparison = Comparison::new(&table, &fit(&table), is_label_holder);
    comparison.update(&update.whole_rows(is_label_holder, &RowBinner::new(fit(&update)), 10).unwrap()[0]);
    comparison.differing(&table).unwrap().len()
}

#[test]
fn a_row_of_nulls_at_the_label_holder_is_not_a_deletion_nor_the_reverse() {
    let table = "customer_id,debt,__deleted\n0,,false\n1,,true\n2,5,false\n";
    for (update, at_the_bank) in [("0,,true", 1), ("1,,false", 1), ("0,,false\n1,,true\n3,,true", 0)] {
        let update = format!("customer_id,debt,__deleted\n{update}\n2,5,false\n");
        assert_eq!([true, false].map(|is_bank| differing(table, &update, is_bank)), [at_the_bank, 0]);
    }
}

#[test]
fn a_column_that_may_have_been_renamed_proves_no_update_but_a_deletion() {
    let update = "customer_id,debt,years,__deleted\n0,9,7,false\n1,,,true\n";
    assert_eq!(differing("customer_id,arrears,years\n0,1,7\n", update, false), 1);
    assert_eq!(differing("customer_id,arrears,years\n0,1,7\n1,1,\n", update, false), 2);
    for sound in ["customer_id,years\n0,7\n", "customer_id,debt,years,more\n0,9,7,1\n"] {
        assert_eq!(differing(sound, update, false), 0, "{sound}");
    }
}

#[test]
fn a_large_f32_equals_the_digits_that_it_is_written_with() {
    let debts = column("debt", Float32Array::from(vec![Some(856_408_064.0), Some(1.0), None]));
    let table = open(parquet_bytes(vec![ids(0..3), debts], 2));
    let binner = RowBinner::new(Preprocessing::fit(&table, false).unwrap());
    for (debt, differing) in [("856408064", 0), ("8.5640806e8", 0), ("856408100", 1)] {
        let mut comparison = Comparison::new(&table, &binner.preprocessing, false);
        let update = open(format!("customer_id,debt\n0,{debt}\n2,\n"));
        comparison.update(&update.whole_rows(false, &binner, 10).unwrap()[0]);
        assert_eq!(comparison.differing(&table).unwrap().len(), differing, "{debt}");
    }
}

#[test]
fn each_row_of_an_update_is_binned_as_it_would_be_alone() {
    let fit = |source: &Source| RowBinner::new(Preprocessing::fit(source, false).unwrap());
    let binner = fit(&open("customer_id,age,bonus,debt\n0,1,1,1\n1,2,2,2\n2,3,3,3\n"));
    for (update, expected) in [
        (
            "customer_id,age,bonus,debt\n0,3,2,1\n1,2,plenty,2\n2,1,,much\n",
            [None, Some("bonus"), Some("debt")],
        ),
        ("customer_id,age,debt\n0,3,1\n1,old,2\n2,1,3\n", [Some("bonus"), Some("age"), Some("bonus")]),
    ] {
        let update = open(update);
        let rows = &update.whole_rows(false, &fit(&update), 10).unwrap()[0];
        let alone = Vec::from_iter((0..3).flat_map(|at| binner.bin(&rows.slice(at, 1))));
        assert_eq!(binner.bin_each(rows), (alone, expected.to_vec()));
    }
}

#[test]
fn a_feeds_own_fields_are_no_renamed_columns() {
    let update = "customer_id,debt,__op,__source_ts_ms,__table\n0,9,u,17,pay\n";
    assert_eq!(differing("customer_id,debt,region\n0,9,north\n", update, false), 0);
    for stale in ["customer_id,debt,region\n0,1,north\n", "customer_id,arrears\n0,1\n"] {
        assert_eq!(differing(stale, update, false), 1, "{stale}");
    }
    let odd_feature = "customer_id,__debt,years,__op\n0,9,7,u\n";
    assert_eq!(differing("customer_id,arrears,years\n0,1,7\n", odd_feature, false), 1);
}
