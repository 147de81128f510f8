//! However the same data is exported, it gives the same table.

use std::{collections::BTreeSet, fmt::Write, fs};

use arrow_array::{
    ArrayRef, BooleanArray, Date32Array, Float64Array, Int64Array, StringArray, TimestampMillisecondArray,
};
use arrow_cast::cast;
use arrow_schema::{DataType, TimeUnit};
use charter::CustomerId;
use data::{MISSING, Preprocessing, SHARD_ROWS, SortedFile, Table, members_in};

use crate::support::{
    Column, Export, by_id, column, decode, ids, on_threads, parquet_bytes, roster, roster_of,
};

#[test]
fn the_bytes_do_not_depend_on_format_order_row_groups_or_threads() {
    let rows = 2 * SHARD_ROWS as u64 + 99;
    let amount = |id: u64| (!id.is_multiple_of(11)).then_some((id * 7_919 % 10_007) as f64 / 8.0);
    let plan = |id: u64| format!("plan {}", id % 5);
    let columns = |order: &[u64]| {
        vec![
            ids(order.iter().copied()),
            column("amount", order.iter().copied().map(amount).collect::<Float64Array>()),
            column("plan", StringArray::from_iter_values(order.iter().copied().map(plan))),
        ]
    };
    let sorted: Vec<u64> = (0..rows).collect();
    let shuffled: Vec<u64> = (0..rows).map(|row| row * 1_000_003 % rows).collect();
    let mut csv = String::from("plan,amount,customer_id\n");
    for &id in shuffled.iter().rev() {
        writeln!(csv, "{},{},{id}", plan(id), amount(id).unwrap_or(f64::NAN)).unwrap();
    }
    let roster = roster(rows);
    let bytes = |threads, export: Export| {
        on_threads(threads, || {
            let fitted = export.fit().unwrap();
            (serde_json::to_vec(&fitted).unwrap(), export.shards(&roster, &fitted).unwrap())
        })
    };

    let expected = bytes(1, Export::parquet(columns(&sorted)));
    assert!(bytes(3, Export::of("bank.parquet", parquet_bytes(columns(&shuffled), 1_001))) == expected);
    assert!(bytes(2, Export::csv(csv)) == expected);
    assert_eq!(expected.1.len(), 3);
}

#[test]
fn rows_that_were_spilled_to_disk_come_back_in_roster_order() {
    let (rows, width) = (2 * SHARD_ROWS + 40_000, 30);
    let mut csv = (0..width).fold("customer_id".to_owned(), |header, bit| format!("{header},bit{bit:02}"));
    let bit = |id: usize, column: usize| (id >> (column % 18)) & 1;
    for id in (0..rows).map(|row| row * 1_000_003 % rows) {
        write!(csv, "\n{id}").unwrap();
        (0..width).for_each(|column| write!(csv, ",{}", bit(id, column)).unwrap());
    }
    let (export, roster) = (Export::csv(csv), roster(rows as u64));
    let fitted = export.fit().unwrap();
    let table = Table::new(fitted.clone(), export.shards(&roster, &fitted).unwrap()).unwrap();
    assert_eq!((table.rows(), table.inputs()), (rows, width));
    for (id, inputs) in by_id(&roster, &decode(&table)).iter().enumerate() {
        assert!((0..width).all(|column| (inputs[column] > 0.0) == (bit(id, column) == 1)), "row {id}");
    }
}

fn inputs_as(cells: &ArrayRef, kind: &DataType) -> Vec<Vec<f32>> {
    let rows = cells.len() as u64;
    Export::parquet(vec![ids(0..rows), ("x", cast(cells, kind).unwrap())]).inputs(&roster(rows)).unwrap()
}

fn dictionary_of(values: DataType) -> DataType {
    DataType::Dictionary(DataType::Int32.into(), values.into())
}

#[test]
fn every_type_of_number_reads_alike() {
    use DataType::*;
    let (_, cells) = column("x", Int64Array::from(vec![Some(3), None, Some(0), Some(100), Some(3)]));
    let zoned = Timestamp(TimeUnit::Nanosecond, Some("+01:00".into()));
    let times = [Date32, Date64, zoned, Time64(TimeUnit::Microsecond), Duration(TimeUnit::Second)];
    let numbers = [Int8, UInt16, UInt64, Float16, Float32, Decimal128(9, 2), Decimal256(50, 4)];
    for kind in times.into_iter().chain(numbers).chain([dictionary_of(Int64)]) {
        assert_eq!(inputs_as(&cells, &kind), inputs_as(&cells, &Int64), "{kind}");
    }
}

#[test]
fn every_type_of_string_reads_alike() {
    use DataType::*;
    let (_, cells) = column("x", StringArray::from(vec![Some("a"), Some("é"), None, Some("a"), Some("é")]));
    assert_eq!(inputs_as(&cells, &Utf8)[0].len(), 3);
    for kind in [LargeUtf8, Utf8View, Binary, LargeBinary, dictionary_of(Utf8)] {
        assert_eq!(inputs_as(&cells, &kind), inputs_as(&cells, &Utf8), "{kind}");
    }
}

#[test]
fn a_quirky_csv_file_refreshes_a_model_trained_on_parquet() {
    let parquet = Export::parquet(vec![
        ids(0..4),
        column("born", Date32Array::from(vec![Some(0), Some(365), None, Some(31)])),
        column("owner", BooleanArray::from(vec![Some(true), Some(false), Some(true), None])),
        column("seen", TimestampMillisecondArray::from(vec![1_000, 60_000, 0, 3_600_000])),
        column("town", StringArray::from(vec!["a,\"b\"\nc", "d", "a,\"b\"\nc", "d"])),
    ]);
    let csv = Export::csv(
        "\u{feff}customer_id,, born,owner,seen,town\r\n\
         0,0,1970-01-01,True,1970-01-01 00:00:01,\"a,\"\"b\"\"\nc\"\r\n\
         \"1\",1,1971-01-01,false,1970-01-01T00:01:00Z, d\r\n\r\n\
         2,2,NA,1,1970-01-01T01:00:00+01:00,\"a,\"\"b\"\"\nc\"\r\n\
         3,3,1970-02-01,,1970-01-01 01:00:00.000,\"d\"",
    );
    let roster = roster(4);
    let expected = parquet.inputs(&roster).unwrap();
    assert_eq!(csv.inputs(&roster).unwrap(), expected);
    assert_eq!(csv.refresh(&roster, &parquet.fit().unwrap()).unwrap(), expected);
}

#[test]
fn the_cells_of_a_few_customers_are_those_that_an_ingest_gives() {
    let (rows, names) = (0..600u64, Vec::from_iter((0..300).map(|at| format!("c{at}"))));
    let value = |id: u64, at: u64| (id * (at + 3) % 101) as f64;
    let town = |id: u64| ["north", "south", "east"][id as usize % 3];
    let numbers = (0..).zip(&names).map(|(at, name)| {
        column(name.clone().leak(), Float64Array::from_iter_values(rows.clone().map(|id| value(id, at))))
    });
    let towns = column("town", StringArray::from_iter_values(rows.clone().map(town)));
    let columns = [ids(rows.clone()), towns].into_iter().chain(numbers).collect();
    let mut csv = format!("customer_id,town,{}\n", names.join(","));
    for id in rows {
        let values: String = (0..300).map(|at| format!(",{}", value(id, at))).collect();
        writeln!(csv, "{id},{}{values}", town(id)).unwrap();
    }

    // The last of them is in neither file.
    let (roster, mut chosen) = (roster(601), [0, 7, 250, 251, 599, 600].map(CustomerId::from));
    chosen.sort_by_key(CustomerId::key);
    for export in [Export::of("bank.parquet", parquet_bytes(columns, 250)), Export::csv(csv)] {
        let fitted = export.fit().unwrap();
        let table = Table::new(fitted.clone(), export.shards(&roster, &fitted).unwrap()).unwrap();
        let sorted =
            SortedFile::read(&export.source().unwrap(), &fitted, export.0.path(), &false.into()).unwrap();
        let mut found = sorted.cells_of(&chosen.map(|id| id.key()).into()).unwrap();
        let cells = chosen.map(|id| found.remove(&id.key()).unwrap_or(vec![MISSING; 301]));
        assert_eq!(cells, chosen.map(|id| table.cells(roster.row(id).unwrap())));
    }
}

#[test]
fn a_csv_column_may_show_its_kind_in_the_last_row() {
    let mut csv = String::from("customer_id,code,late\n");
    (0..50_000).for_each(|id| writeln!(csv, "{id},{},", id % 3).unwrap());
    let rows = Export::csv(csv + "50000,X1,2.5").inputs(&roster(50_001)).unwrap();
    assert!(rows[..3].iter().all(|row| row.iter().sum::<f32>() == 1.0));
    assert!(rows[0] != rows[1] && rows[1] != rows[2] && rows[0] == rows[3]);
    assert_eq!(rows[50_000], [0.0; 3]);
}

#[test]
fn ids_and_labels_of_any_type_come_out_sorted() {
    use DataType::*;
    let (_, labels) = column("default", Int64Array::from(vec![Some(1), None, Some(0)]));
    let cases = [(UInt64, Int8, u64::MAX), (Utf8, Utf8, u64::MAX), (Decimal128(20, 0), Float32, u64::MAX)];
    for (id_kind, label_kind, highest) in
        cases.into_iter().chain([(Int64, Boolean, u64::MAX >> 1), (Int8, UInt8, 9)])
    {
        let export = Export::parquet(vec![
            ("customer_id", cast(&ids([highest, 0, 5]).1, &id_kind).unwrap()),
            ("default", cast(&labels, &label_kind).unwrap()),
        ]);
        let (customers, labels) = export.source().unwrap().labels().unwrap();
        let mut due =
            [(0, None), (5, Some(false)), (highest, Some(true))].map(|(id, label)| (id.into(), label));
        due.sort_by_key(|(id, _)| CustomerId::key(id));
        assert!(customers.iter().zip(labels).eq(due), "{id_kind}, {label_kind}");
    }
}

#[test]
fn members_are_the_stems_of_the_data_files() {
    let export = Export::csv("");
    for name in ["telecom.parquet", "bank.parquet", "README.md", "._bank.csv", "insurer.csv"] {
        fs::write(export.0.path().join(name), "").unwrap();
    }
    assert_eq!(members_in(export.0.path()).unwrap(), ["bank", "insurer", "telecom"]);
}

#[test]
fn common_spellings_of_missing_leave_a_column_numeric() {
    let inputs = |missing: &str| {
        let cell = |row: u64| if row == 7 { missing.to_owned() } else { format!("{row}.5") };
        let rows: String = (0..50).map(|row| format!("{row},{}\n", cell(row))).collect();
        Export::csv(format!("customer_id,x\n{rows}")).inputs(&roster(50)).unwrap()
    };
    for spelling in ["n/a", "na", "Null", "None", "<NA>", "NaT", "?", "-", ".", " unknown "] {
        assert_eq!(inputs(spelling), inputs(""), "{spelling}");
    }
}

#[test]
fn an_id_is_the_same_customer_only_if_it_is_written_the_same() {
    let bank = Export::csv(
        "customer_id,default\n42,\n042,\n+42,\n42 ,\n-1,\n18446744073709551615,\nNA,\n\"a,\"\"b\",",
    );
    let (customers, _) = bank.source().unwrap().labels().unwrap();
    let roster = roster_of(&customers);
    let held = |ids: Column| {
        let numbers = column("x", Int64Array::from_iter_values(0..ids.1.len() as i64));
        let member = Export::parquet(vec![ids, numbers]);
        let fitted = Preprocessing::fit(&member.source().unwrap(), false).unwrap();
        let inputs = decode(&Table::new(fitted.clone(), member.shards(&roster, &fitted).unwrap()).unwrap());
        // The last input marks a customer whom the member lacks.
        let held = customers.iter().zip(inputs).filter(|(_, inputs)| inputs.last() == Some(&0.0));
        held.map(|(customer, _)| customer.to_string())
            .collect::<BTreeSet<_>>()
            .into_iter()
            .collect::<Vec<_>>()
    };
    assert_eq!(held(column("customer_id", Int64Array::from(vec![42, -1]))), ["-1", "42"]);
    assert_eq!(held(ids([42, u64::MAX])), ["18446744073709551615", "42"]);
    let strings = StringArray::from(vec!["042", "42 ", "NA", "a,\"b", "na", " 42"]);
    assert_eq!(held(column("customer_id", strings)), ["042", "42 ", "NA", "a,\"b"]);
}
