use std::{fs, io, path::Path, sync::atomic::AtomicBool};

use arrow_array::{Float64Array, Int64Array, ListArray, StringArray, types::Int32Type};
use data::{DataError, SortedFile, Source, Table};

use crate::support::{
    Export, assert_refused, column, decode, ids, parquet_bytes, roster, roster_of, shards_of,
};

/// All that the label holder does with its file.
fn read(export: &Export) -> Result<Vec<Vec<f32>>, DataError> {
    let roster = roster_of(&export.source()?.labels()?.0);
    let fitted = export.fit()?;
    Ok(decode(&Table::new(fitted.clone(), export.shards(&roster, &fitted)?)?))
}

#[test]
fn a_bad_csv_file_is_refused_by_row_and_column() {
    let cases = [
        ("", "no rows"),
        ("customer_id,default\n", "no rows"),
        ("1,31337,31337\n", "no `customer_id` column"),
        ("customer_id,x\n1,2", "no `default` column"),
        ("customer_id,default,x,x\n1,0,2,3", "named `x`"),
        ("customer_id,default\n1,0\n2,31337", "`default`, row 2"),
        ("customer_id,default\n1,0.5", "`default`, row 1"),
        ("customer_id,default\n1,yes31337", "`default`, row 1"),
        ("customer_id,default\n1,0\n,1", "`customer_id`, row 2"),
        ("customer_id,default\n77,0\n5,1\n77,0", "row 3: duplicate ID \"77\""),
        ("customer_id,default\n1,0\n2,1,31337", "row 2 has 3 cells"),
        ("customer_id,default,x\n1,0,2\n2,1", "row 2 has 2 cells"),
        ("customer_id,default,x\n1,0,a\n2,1,\"31337\n3,0,b\n", "row 2 never ends"),
    ];
    for (text, phrase) in cases {
        assert_refused(read(&Export::csv(text)), &["bank.csv", phrase]);
    }
    let long = format!("customer_id,default\n1,0\n{},1", "31337".repeat(26));
    assert_refused(read(&Export::csv(long)), &["`customer_id`, row 2", "at most 128 bytes"]);
    assert_refused(read(&Export::csv(b"customer_id,default\n\xff,0")), &["row 1", "UTF-8", "encoding = "]);
    let huge = format!("customer_id,default\n1,{}\n2,0", "0".repeat(17 << 20));
    assert_refused(read(&Export::csv(huge)), &["row 1 never ends"]);
}

#[test]
fn a_bad_parquet_file_is_refused_by_row_and_column() {
    let labels = || column("default", Int64Array::from(vec![0, 1]));
    let lists = ListArray::from_iter_primitive::<Int32Type, _, _>([Some([Some(31337)]), None]);
    let with_ids = |cells| vec![column("customer_id", Int64Array::from(cells)), labels()];
    let cases = [
        (
            vec![column("customer_id", StringArray::from(vec!["a", ""])), labels()],
            "row 2: a customer's ID cannot",
        ),
        (with_ids(vec![None, Some(1)]), "`customer_id`, row 1"),
        (vec![column("customer_id", Float64Array::from(vec![1.0, 2.0])), labels()], "type Float64"),
        (vec![ids(0..2), column("default", Float64Array::from(vec![0.0, 31337.0]))], "`default`, row 2"),
        (vec![ids(0..2), labels(), column("history", lists)], "`history` has the unsupported type"),
        (vec![ids(0..2), labels(), labels()], "named `default`"),
        (vec![ids([]), column("default", Int64Array::from_iter_values([]))], "no rows"),
    ];
    for (columns, phrase) in cases {
        assert_refused(read(&Export::parquet(columns)), &["bank.parquet", phrase]);
    }
}

#[test]
fn a_member_may_not_repeat_an_id_whether_or_not_it_is_on_the_roster() {
    let inputs = |customers: [u64; 3]| Export::parquet(vec![ids(customers)]).inputs(&roster(10));
    assert_refused(inputs([4, 5, 4]), &["row 3: duplicate of the ID in row 1"]);
    assert_refused(inputs([31337, 4, 31337]), &["row 3: duplicate of the ID in row 1"]);
}

#[test]
fn a_member_needs_exactly_one_file() {
    let export = Export::csv("customer_id\n1");
    assert_refused(Source::find(export.0.path(), "telecom"), &["neither telecom.parquet nor telecom.csv"]);
    fs::write(export.0.path().join("bank.parquet"), "").unwrap();
    assert_refused(export.source(), &["both bank.parquet and bank.csv"]);
}

#[test]
fn no_damage_to_a_parquet_file_escapes_as_a_panic() {
    let columns = vec![
        ids(0..40),
        column("default", (0..40).map(|row| row % 2).collect::<Int64Array>()),
        column("plan", (0..40).map(|row| ["a", "b"].get(row % 3).copied()).collect::<StringArray>()),
    ];
    let file = parquet_bytes(columns, 25);
    for length in (0..file.len()).step_by(7) {
        assert_refused(read(&Export::of("bank.parquet", &file[..length])), &["bank.parquet", "corrupt"]);
    }
    for (position, mask) in (0..file.len()).flat_map(|position| [(position, 0x01), (position, 0xff)]) {
        let mut damaged = file.clone();
        damaged[position] ^= mask;
        // Without checksums some damage reads as other data. But it must never lose or add a row.
        match read(&Export::of("bank.parquet", damaged)) {
            Ok(rows) => assert_eq!(rows.len(), 40, "byte {position}"),
            refused => assert_refused(refused, &["bank.parquet"]),
        }
    }
}

#[test]
fn a_replaced_file_is_read_as_it_was_and_a_rewritten_one_is_refused() {
    let (old, new) = ("customer_id,x\n0,1\n1,2", "customer_id,x\n0,20\n1,10");
    let (export, roster) = (Export::csv(old), roster(2));
    let (path, replacement) = (export.0.path().join("bank.csv"), export.0.path().join("next"));
    let fitted = export.fit().unwrap();
    let expected = export.shards(&roster, &fitted).unwrap();

    let source = export.source().unwrap();
    fs::write(&replacement, new).unwrap();
    fs::rename(&replacement, &path).unwrap();
    assert_eq!(shards_of(&source, &roster, &fitted).unwrap(), expected);

    for rewritten in [old, "x\n1"] {
        let source = export.source().unwrap();
        fs::write(&path, rewritten).unwrap();
        assert_refused(shards_of(&source, &roster, &fitted), &["changed while it was being read"]);
    }
}

#[test]
fn cancellation_and_disk_trouble_are_not_blamed_on_the_input() {
    let (export, roster) = (Export::csv("customer_id,x\n0,1\n1,2"), roster(2));
    let (source, fitted) = (export.source().unwrap(), export.fit().unwrap());
    let fail = |scratch: &Path, cancelled| {
        let full = |_| Err(io::ErrorKind::StorageFull.into());
        let cancelled = AtomicBool::new(cancelled);
        let file = SortedFile::read(&source, &fitted, scratch, &cancelled);
        let error = file.and_then(|file| file.into_shards(&roster, &cancelled, full)).unwrap_err();
        assert!(!error.is_bad_input());
        error
    };
    assert!(matches!(fail(export.0.path(), true), DataError::Cancelled));
    assert!(matches!(fail(export.0.path(), false), DataError::Emit(_)));
    assert!(matches!(fail(&export.0.path().join("bank.csv"), false), DataError::Disk { .. }));
}
