//! Tables as their owners keep them read as the plain file does.

use std::{fs, ops::Range, path::Path};

use arrow_array::{Float64Array, Int32Array, Int64Array, StringArray};
use data::{DataError, Description, members_in};

use crate::support::{Column, Export, assert_refused, column, ids, parquet_bytes, roster, shards_of};

const ROWS: u64 = 600;
const WORDS: &str = r#"id = "party"
ignore = ["name"]
label = { column = "outcome", bad = ["Bad", 9], good = ["Good"], unknown = ["Running"] }"#;

fn income(id: u64) -> Option<f64> {
    (id >= 100).then_some((id * 37 % 601) as f64 * 12.25)
}

fn region(id: u64) -> &'static str {
    ["", "north, east", "south"][id as usize / 200]
}

fn outcome(id: u64) -> (&'static str, Option<i64>) {
    [("Bad", Some(1)), ("Good", Some(0)), ("9.0", Some(1)), ("Running", None), ("", None)][id as usize % 5]
}

fn put(export: &Export, name: &str, contents: impl AsRef<[u8]>) {
    let path = export.0.path().join(name);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, contents).unwrap();
}

/// All that a run takes from a table.
fn read(export: &Export) -> Result<impl PartialEq + use<>, DataError> {
    let (labels, fitted) = (export.source()?.labels()?.1, export.fit()?);
    Ok((labels, export.shards(&roster(ROWS), &fitted)?, fitted))
}

fn plain() -> Export {
    Export::parquet(vec![
        ids(0..ROWS),
        column("income", (0..ROWS).map(income).collect::<Float64Array>()),
        column("region", StringArray::from_iter_values((0..ROWS).map(region))),
        column("default", (0..ROWS).map(|id| outcome(id).1).collect::<Int64Array>()),
    ])
}

fn part(rows: Range<u64>) -> Vec<Column> {
    vec![
        column("party", Int32Array::from_iter_values(rows.clone().map(|id| id as i32))),
        column("name", StringArray::from_iter_values(rows.clone().map(|id| format!("31337 {id}")))),
        column("income", rows.clone().map(income).collect::<Float64Array>()),
        column("outcome", StringArray::from_iter_values(rows.map(|id| outcome(id).0))),
    ]
}

fn partitioned() -> Export {
    let export = Export::of("bank.toml", format!("source = \"out\"\n{WORDS}"));
    let mut nulls = part(0..100);
    nulls[0] = column("party", StringArray::from_iter_values((0..100).map(|id| id.to_string())));
    nulls[2] = column("income", StringArray::new_null(100));
    let parts = [
        ("region=__HIVE_DEFAULT_PARTITION__/a/part-0.parquet", nulls),
        ("region=__HIVE_DEFAULT_PARTITION__/b/000000_0", part(100..200)),
        ("region=north%2C east/part-0.parquet", part(200..400).into_iter().rev().collect()),
        ("region=south/part-0.snappy.parquet", part(400..600)),
        ("empty.parquet", part(0..0)),
    ];
    for (name, columns) in parts {
        put(&export, &format!("out/{name}"), parquet_bytes(columns, 64));
    }
    for litter in ["_SUCCESS", "_metadata", "README.md", "region=south/.part-0.snappy.parquet.crc"] {
        put(&export, &format!("out/{litter}"), "");
    }
    export
}

#[test]
fn partitions_and_a_spreadsheets_csv_read_as_the_plain_file_does() {
    let expected = read(&plain()).unwrap();
    assert!(read(&partitioned()).unwrap() == expected);

    let row = |id| {
        let income = income(id).map(|it| format!("{it:.2}").replace('.', ",")).unwrap_or_default();
        let (thousands, rest) = income.split_at(income.len().saturating_sub(6));
        let dot = if thousands.is_empty() { "" } else { "." };
        format!("{id};\"a;\"\"b\"\"\nc\";{thousands}{dot}{rest};{};{};\r\n", region(id), outcome(id).0)
    };
    let rows: String = (0..ROWS).map(row).collect();
    let toml = format!("source = \"loans.csv\"\ncsv = {{ delimiter = \";\", decimal = \",\" }}\n{WORDS}");
    let export = Export::of("bank.toml", toml);
    put(
        &export,
        "loans.csv",
        format!("\u{feff}sep=;\r\n\"party\";name;income;region;outcome;\r\n{rows};;;;;\r\n"),
    );
    assert!(read(&export).unwrap() == expected);
    assert_eq!(members_in(export.0.path()).unwrap(), ["bank"]);

    let description = Description::find(export.0.path(), "bank").unwrap();
    for rows in ["party;income\n7;1,5", "customer_id,income\n7,1.5"] {
        let rows = description.open_rows(Path::new("rows"), rows.into()).unwrap();
        assert_eq!((rows.features(true), rows.customers().unwrap().len()), (vec!["income"], 1));
    }
}

#[test]
fn a_bad_description_says_how_to_mend_it() {
    let cases = [
        ("id = 'party'\ncsv.delimiter = '|'", "party;y\n1;0", "csv = { delimiter = \";\" }"),
        ("", "party,y\n1,0", "id = "),
        ("id = 'party'", "party,y\n1,0", "label = "),
        ("id = 'party'", "party,default\n1,0\n1,1", "column `party`, row 2: duplicate"),
        ("", "customer_id,default\n1,Bad31337", "bad = [...]"),
        ("label = { column = 'y', bad = ['B'], good = ['G'] }", "customer_id,y\n1,G\n2,31337", "`y`, row 2"),
        ("label = { column = 'y', bad = ['B'] }", "", "both `bad` and `good`"),
        ("label = { bad = ['B'], good = ['B'] }", "", "two of its lists"),
        ("ignore = ['nmae']", "customer_id,name\n1,31337", "no column `nmae`"),
        ("ignore = ['customer_id']", "", "different columns"),
        ("\nidd = 'party'", "", "line 3: unknown field `idd`"),
        ("csv = { decimal = ';' }", "", "expected `.` or `,`"),
        ("", "PK\x03\x04", "CSV UTF-8"),
    ];
    for (toml, csv, phrase) in cases {
        let export = Export::of("bank.toml", format!("source = 'bank.csv'\n{toml}"));
        put(&export, "bank.csv", csv);
        assert_refused(read(&export), &[phrase]);
    }
}

#[test]
fn a_bad_partition_is_named_without_its_values() {
    let changed = |change: fn(&mut Vec<Column>)| {
        let mut columns = part(600..603);
        change(&mut columns);
        parquet_bytes(columns, 64)
    };
    let words = |all: &mut Vec<Column>| all[2] = column("income", StringArray::from(vec!["31337"; 3]));
    let cases = [
        (changed(|all| drop(all.remove(2))), "`income` is in some of its files only"),
        (changed(words), "`income` holds strings in some files"),
        (parquet_bytes(part(599..602), 64), "row 601 is row 1 of"),
        (b"PAR1".into(), "corrupt"),
    ];
    for (file, phrase) in cases {
        let export = partitioned();
        put(&export, "out/region=z31337/late.parquet", file);
        assert_refused(read(&export), &[phrase, "region=*/late.parquet, which is file 6 of 6"]);
    }
    for (name, phrase) in [("_temporary/0/x", "still running"), ("_delta_log/0.json", "plain Parquet")] {
        let export = partitioned();
        put(&export, &format!("out/{name}"), "");
        assert_refused(read(&export), &[phrase]);
    }
    let beside_a_marker = partitioned();
    put(&beside_a_marker, "out/_temporary", "");
    read(&beside_a_marker).unwrap();
}

#[test]
fn a_folder_that_changes_after_it_was_opened_is_refused() {
    let south = "out/region=south/part-0.snappy.parquet";
    let changes: [&dyn Fn(&Export); 3] = [
        &|export| put(export, "out/region=west/late.parquet", parquet_bytes(part(600..700), 64)),
        &|export| put(export, south, parquet_bytes(part(401..601), 64)),
        &|export| fs::remove_file(export.0.path().join(south)).unwrap(),
    ];
    for change in changes {
        let export = partitioned();
        let (source, fitted) = (export.source().unwrap(), export.fit().unwrap());
        change(&export);
        assert_refused(shards_of(&source, &roster(ROWS), &fitted), &["changed while it was being read"]);
    }
}

/// Every later error would quote the source, and errors reach the bank.
#[test]
fn a_source_may_not_hold_credentials() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("telecom.toml"), "source = 's3://key:hush/hush@exports/nightly'").unwrap();
    let error = Description::find(folder.path(), "telecom").and_then(Description::open).err().unwrap();
    let error = error.to_string();
    assert!(error.contains("`s3.credentials`") && !error.contains("hush"), "{error}");
}

fn with_codes(description: &str, codes: [&str; 2]) -> Export {
    let export = Export::of("bank.toml", format!("source = 'rows.csv'\n{description}"));
    let rows = format!("customer_id,account,default,late\n1,2,{},1\n2,1,{},0\n", codes[0], codes[1]);
    std::fs::write(export.0.path().join("rows.csv"), rows).unwrap();
    export
}

/// D50.
#[test]
fn label_codes_that_are_equal_only_as_numbers_are_told_apart() {
    let labels = |lists: &str, codes| {
        let (_, mut labels) = with_codes(&format!("label = {{ {lists} }}"), codes).source()?.labels()?;
        labels.sort();
        Ok::<_, data::DataError>(labels)
    };
    let one_of_each = [Some(false), Some(true)];
    for [bad, good] in [["01", "1"], ["1.1", "1.10"], ["1E1", "10"]] {
        assert_eq!(labels(&format!("bad = ['{bad}'], good = ['{good}']"), [bad, good]).unwrap(), one_of_each);
    }
    assert_eq!(labels("bad = [2], good = [1.0]", ["2.0", "1"]).unwrap(), one_of_each);
    assert_refused(labels("bad = [1], good = [0]", ["01", "0"]), &["neither `bad` nor `good`"]);
    assert_refused(labels("bad = [1], good = [1.0]", ["1", "1.0"]), &["two of its lists"]);
}

/// N45.
#[test]
fn two_readings_of_the_same_bytes_differ_if_their_descriptions_give_other_cells() {
    let digest = |description: &str| {
        let export = with_codes(description, ["0", "1"]);
        let source = export.source().unwrap();
        let bytes = source.digest().unwrap();
        [None, Some((&source, bytes))].map(|history| data::digest_of_both((&source, bytes), history))
    };
    let plain = digest("");
    assert_eq!(digest("id = 'customer_id'\ncontains_updates = 7\nlabel = { column = 'default' }"), plain);
    for other in [
        "id = 'account'",
        "ignore = ['late']",
        "csv = { decimal = ',' }",
        "label = { column = 'late' }",
        "label = { bad = [0], good = [1] }",
    ] {
        assert!(digest(other).iter().all(|it| !plain.contains(it)), "{other}");
    }
}
