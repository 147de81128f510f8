//! One table, as ordinary tools write it, gives the same cells, or words that name the cause.

use std::{fs, sync::Arc};

use arrow_array::{BooleanArray, Int64Array, StringArray};
use bytes::Bytes;
use data::{DataError, Description, Kind, MISSING, Preprocessing, RowBinner, Rows};
use parquet::{
    data_type::FixedLenByteArrayType, file::writer::SerializedFileWriter, schema::parser::parse_message_type,
};

use crate::support::*;

pub const ROWS: u64 = 400;

/// A table of one column, `x`.
pub fn text(delimiter: char, rows: u64, cell: impl Fn(u64) -> String) -> String {
    let lines: String = (0..rows).map(|id| format!("{id}{delimiter}{}\n", cell(id))).collect();
    format!("customer_id{delimiter}x\n{lines}")
}

pub fn cycling(names: &[&str]) -> Export {
    Export::csv(text(',', ROWS, |id| names[id as usize % names.len()].into()))
}

pub fn strings(cell: impl Fn(u64) -> String) -> Export {
    Export::parquet(vec![ids(0..ROWS), column("x", StringArray::from_iter_values((0..ROWS).map(cell)))])
}

pub fn described(toml: &str, contents: impl AsRef<[u8]>) -> Export {
    let export = Export::csv(contents);
    fs::write(export.0.path().join("bank.toml"), format!("source = 'bank.csv'\n{toml}")).unwrap();
    export
}

pub fn take(table: &Export, binner: &RowBinner, rows: impl Into<Bytes>) -> Result<Vec<Rows>, DataError> {
    Description::find(table.0.path(), "bank")?
        .open_rows("rows".as_ref(), rows.into())?
        .whole_rows(true, binner, 100)
}

/// An update's cells, and its warnings.
pub fn update(table: &Export, rows: impl Into<Bytes>) -> Result<(Vec<u8>, String), DataError> {
    update_under(table, table.fit()?, rows)
}

pub fn update_under(
    table: &Export,
    bins: Preprocessing,
    rows: impl Into<Bytes>,
) -> Result<(Vec<u8>, String), DataError> {
    let binner = RowBinner::new(bins);
    let pieces = take(table, &binner, rows)?;
    let cells = pieces.iter().flat_map(|rows| binner.bin(&Rows::from_bytes(&rows.to_bytes()).unwrap()));
    Ok((cells.collect(), binner.doubts(&pieces).iter().map(ToString::to_string).collect()))
}

pub fn update_cell(table: &Export, cell: &str) -> Result<(Vec<u8>, String), DataError> {
    update(table, format!("customer_id,x\n7,\"{cell}\"\n"))
}

pub fn warnings_under(table: &Export, bins: &Preprocessing) -> String {
    let doubts = table.source().unwrap().for_each_of_table(bins, |_| Ok(())).unwrap();
    doubts.iter().map(ToString::to_string).collect()
}

/// What a training would say, which `doctor` must say too.
pub fn warnings(table: &Export) -> String {
    let deadline = std::time::Instant::now() + std::time::Duration::from_secs(86_400);
    let doubts = table.source().unwrap().survey(false, deadline).unwrap().doubts;
    let said = warnings_under(table, &table.fit().unwrap());
    assert_eq!(said, String::from_iter(doubts.iter().map(ToString::to_string)));
    said
}

pub fn customers(table: &Export) -> Result<Vec<String>, DataError> {
    let mut customers: Vec<_> = table.source()?.customers()?.iter().map(|id| id.to_string()).collect();
    customers.sort();
    Ok(customers)
}

fn payroll() -> String {
    let row =
        |id: u64| format!("{id},{},{}\n", 900 + 7 * id, ["chômeur", "cadre", "salarié"][id as usize % 3]);
    format!("customer_id,salary,état\n{}", String::from_iter((0..ROWS).map(row)))
}

pub fn windows_1252(text: &str) -> Vec<u8> {
    text.chars().map(|letter| letter as u8).collect()
}

#[test]
fn the_ways_to_save_a_table_all_give_its_cells() {
    let (plain, roster) = (payroll(), roster(ROWS));
    let bins = Export::csv(&plain).fit().unwrap();
    let read = |export: Export| (export.refresh(&roster, &bins).unwrap(), customers(&export).unwrap());
    let expected = read(Export::csv(&plain));
    for saved in [
        plain.replace(',', ";"),
        plain.replace(',', "\t"),
        plain.replace(',', "|"),
        plain.to_uppercase(),
        plain.replace("customer_id", "Customer ID"),
        plain.replace('é', "e\u{301}").replace('ô', "o\u{302}"),
        format!("The \"big loan book, January\nExported,2026-01-31\n,,\n{plain}"),
        format!("Sorted by,customer_id,\n{plain}"),
        format!("\u{feff}sep=;\r\n{}", plain.replace(',', ";").replace('\n', "\r\n")),
        format!("{plain}  \n\t\n\x1a"),
        format!("{plain}Total,918600,\n"),
        format!("{plain},918600,Grand total:\n"),
        plain.replace("\n200,", "\n\u{feff}customer_id,salary,état\n200,"),
        plain.replace("\n0,", "\n-----,-----,----\n0,"),
    ] {
        assert!(read(Export::csv(&saved)) == expected, "{saved}");
    }
    let utf16 = Vec::from_iter(format!("\u{feff}{plain}").encode_utf16().flat_map(u16::to_le_bytes));
    assert!(read(Export::csv(&utf16)) == expected);
    assert!(read(described("csv.encoding = 'utf-16le'", &utf16[2..])) == expected);
    assert!(read(described("csv.encoding = 'windows-1252'", windows_1252(&plain))) == expected);
    assert!(read(described("csv.encoding = 'windows-1252'", format!("\u{feff}{plain}"))) == expected);
    assert_refused(Export::csv(&utf16[2..]).source(), &["UTF-8", "encoding = "]);
}

#[test]
fn text_is_never_read_in_the_wrong_encoding() {
    let plain = payroll();
    assert_refused(
        Export::csv(windows_1252(&plain)).fit(),
        &["header", "csv = { encoding = \"windows-1252\" }"],
    );
    assert_refused(Export::csv(windows_1252(&plain.replace("état", "x"))).fit(), &["row 1 is not UTF-8"]);
    assert_refused(described("csv.encoding = 'latin1'", &plain).fit(), &["is UTF-8", "remove"]);
    assert_refused(described("csv.encoding = 'ansi'", &plain).fit(), &["`csv.encoding`"]);

    let table = described("csv.encoding = 'windows-1252'", windows_1252(&plain));
    let row = "customer_id,salary,état\n7,1000,chômeur\n";
    let expected = update(&Export::csv(&plain), row).unwrap();
    assert_eq!(update(&table, row).unwrap(), expected);
    assert_eq!(update(&table, windows_1252(row)).unwrap(), expected);
}

#[test]
fn no_customer_is_taken_for_a_title_or_for_totals() {
    assert_refused(Export::csv("1,31337\n2,5\ncustomer_id,x\n3,5\n").source(), &["above its header"]);
    assert_eq!(customers(&Export::csv("customer_id\nann\ntotal\n")).unwrap(), ["ann", "total"]);
    assert_refused(customers(&Export::csv("customer_id\nsum\nann\n")), &["row 1", "totals"]);
    let typed = Export::parquet(vec![column("customer_id", StringArray::from(vec!["1", "2", "Total"]))]);
    assert_refused(customers(&typed), &["row 3", "totals"]);
    assert!(warnings(&Export::csv(payroll() + "Yhteensä,918600,\n")).contains("word for an ID in row 401"));
}

#[test]
fn numbers_are_read_by_what_their_column_shows() {
    let bins = Export::csv(text(',', ROWS, |id| format!("{}", id as f64 * 10.0 - 2000.0))).fit().unwrap();
    let cells = |cells: &[&str]| {
        let rows = text(';', cells.len() as u64, |id| cells[id as usize].into());
        update_under(&Export::csv(""), bins.clone(), rows).map(|it| it.0)
    };
    for (written, plain) in [
        (["1.250", "12,5"], ["1250", "12.5"]),
        (["1.250", "12.5"], ["1.25", "12.5"]),
        (["1,250", "1,900.5"], ["1250", "1900.5"]),
        (["(1250)", "900-"], ["-1250", "-900"]),
        (["\u{2212}1\u{a0}250,5 €", "９００"], ["-1250.5", "900"]),
    ] {
        assert_eq!(cells(&written).unwrap(), cells(&plain).unwrap(), "{written:?}");
    }
    assert_refused(cells(&["980", "31.337"]), &["`x`, row 2", "decimal = "]);
    assert_refused(cells(&["12,5", "313.37"]), &["`x`, row 2", "decimal = "]);
    assert_refused(cells(&["12", "25%"]), &["`x`, row 2", "without a % sign"]);
}

#[test]
fn one_cell_anywhere_settles_a_tables_column_and_its_updates() {
    let (rows, roster) = (20_000, roster(20_000));
    let table = |delimiter, between: &str, last: &str| {
        Export::csv(text(delimiter, rows, |id| match id + 1 == rows {
            true => last.into(),
            false => format!("{}{between}{:03}", 1 + id / 1000, id % 1000),
        }))
    };
    let (plain, german) = (table(',', "", "12.5"), table(';', ".", "12,5"));
    assert!(german.inputs(&roster).unwrap() == plain.inputs(&roster).unwrap());
    assert_eq!(update(&german, "customer_id;x\n7;9.250").unwrap(), update_cell(&plain, "9250").unwrap());
    assert_refused(update(&german, "customer_id\tx\n7\t9.250"), &["`x`, row 1"]);
    for delimiter in [';', '\t'] {
        assert_refused(table(delimiter, ".", "12").inputs(&roster), &["`x`, row 1", "decimal = "]);
    }
}

pub fn date(id: u64, format: &str) -> String {
    let first = chrono::NaiveDate::from_ymd_opt(1990, 1, 1).unwrap().and_time(chrono::NaiveTime::MIN);
    let days = if format.contains('d') { id % 28 } else { 0 };
    (first + chrono::Months::new(id as u32) + chrono::Days::new(days)).format(format).to_string()
}

#[test]
fn dates_that_have_one_meaning_are_read_in_either_format() {
    let days = [
        "%d/%m/%Y",
        "%-m/%-d/%Y",
        "%d.%m.%Y",
        "%d-%m-%Y",
        "%Y/%m/%d",
        "%d %b %Y",
        "%d-%b-%Y",
        "%d%b%Y:%H:%M:%S",
        "%B %-d, %Y",
        "%Y-%m-%d %H:%M:%S UTC",
        "%Y-%m-%d %H:%M",
        "%-m/%-d/%Y %I:%M:%S %p",
        "%d/%m/%Y 01:00 +0100",
    ];
    let months = ["%b-%Y", "%Y-%m", "%m/%Y", "%B %Y"];
    for (iso, formats) in [("%Y-%m-%d", &days[..]), ("%Y-%m-01", &months)] {
        let (plain, roster) = (Export::csv(text(',', ROWS, |id| date(id, iso))), roster(ROWS));
        let (bins, expected) = (plain.fit().unwrap(), plain.inputs(&roster).unwrap());
        for format in formats {
            for table in [Export::csv(text(';', ROWS, |id| date(id, format))), strings(|id| date(id, format))]
            {
                assert!(table.refresh(&roster, &bins).unwrap() == expected, "{format}");
                assert!(
                    table.inputs(&roster).unwrap() == expected && warnings(&table).is_empty(),
                    "{format}"
                );
            }
        }
    }
}

#[test]
fn the_order_of_day_and_month_is_never_guessed() {
    let table = |format| Export::csv(text(',', ROWS, |id| date(id, format)));
    let [iso, european, american] = ["%Y-%m-%d", "%d/%m/%Y", "%m/%d/%Y"].map(table);
    let in_november = update_cell(&iso, "2005-11-02").unwrap();
    assert_ne!(in_november, update_cell(&iso, "2005-02-11").unwrap());
    assert_eq!(update_cell(&european, "02/11/2005").unwrap(), in_november);
    assert_refused(update_cell(&iso, "02/11/2005"), &["`x`, row 1", "day-first"]);
    assert_refused(update_cell(&european, "11/30/2005"), &["`x`, row 1", "day-first"]);

    // A logged row keeps its meaning under a later table that has the other order.
    let logged =
        take(&european, &RowBinner::new(european.fit().unwrap()), "customer_id,x\n7,02/11/2005").unwrap();
    assert_eq!(RowBinner::new(american.fit().unwrap()).bin(&logged[0]), in_november.0);

    let firsts = text(',', ROWS, |id| date(id, "01/%m/%Y"));
    assert!(warnings(&Export::csv(&firsts)).contains("`x` is read as categories, because its dates"));
    let inputs = |table: Export| table.inputs(&roster(ROWS)).unwrap();
    assert!(inputs(described("csv.dates = 'day-first'", &firsts)) == inputs(table("%Y-%m-01")));
}

#[test]
fn amounts_that_are_typed_as_strings_are_numbers_and_codes_are_not() {
    let inputs = |table: Export| table.inputs(&roster(ROWS)).unwrap();
    let expected = inputs(Export::csv(text(',', ROWS, |id| id.to_string())));
    assert!(inputs(strings(|id| id.to_string())) == expected);
    assert!(inputs(strings(|id| format!("$1,{id:03}.50"))) == expected);
    for codes in [strings(|id| (id % 5).to_string()), strings(|id| format!("{:02}", id % 30))] {
        assert!(codes.fit().unwrap().kinds().eq([Kind::Categories]) && warnings(&codes).is_empty());
    }
}

#[test]
fn a_word_outside_the_sample_keeps_strings_from_being_numbers() {
    let unsampled = (0..40_000).max_by_key(|&id| charter::CustomerId::from(id).key()).unwrap();
    let cells = (0..40_000).map(|id| if id == unsampled { "withheld".into() } else { id.to_string() });
    let table = Export::parquet(vec![ids(0..40_000), column("x", StringArray::from_iter_values(cells))]);
    assert!(warnings(&table).contains(&format!("text in row {}", unsampled + 1)));
}

#[test]
fn every_column_that_the_model_cannot_use_is_named() {
    let row = |id: u64| {
        let rare = if id.is_multiple_of(10) { date(id, "%d/%m/%y") } else { "never".into() };
        format!("{id},{id} kg,{rare},{},{}\n", if id == 9 { "Y" } else { "" }, ["a", "b"][id as usize % 2])
    };
    let said = warnings(&Export::csv(format!(
        "customer_id,load,late,once,sound\n{}",
        String::from_iter((0..ROWS).map(row))
    )));
    assert!(["`load`", "`late`", "`once`"].iter().all(|name| said.contains(name)), "{said}");
    assert!(!said.contains("sound"), "{said}");
    assert!(warnings(&Export::csv(text(';', ROWS, |id| date(id, "%m.%Y")))).contains("`x`"));
    for (trained, cell) in [("", "5"), ("0", "5"), ("N", "Y")] {
        assert!(update_cell(&cycling(&[trained]), cell).unwrap().1.contains("`x` does not reach the model"));
    }
}

#[test]
fn a_rare_flag_reaches_the_model_from_a_wide_table() {
    let rows = 4000;
    for [no, yes] in [["", "Y"], ["", "1"], ["N", "Y"]] {
        let table = |flagged: u64| {
            let gappy = |id: u64| {
                String::from_iter(
                    (2..42).map(|at| if id.is_multiple_of(at) { ",".into() } else { format!(",{id}") }),
                )
            };
            let row = |id| format!("{id},{}{}\n", if id < flagged { yes } else { no }, gappy(id));
            let names = String::from_iter((2..42).map(|at| format!(",c{at}")));
            Export::csv(format!("customer_id,bankrupt{names}\n{}", String::from_iter((0..rows).map(row))))
        };
        let bins = table(10).fit().unwrap();
        let [set, cleared] = [10, 9].map(|flagged| table(flagged).refresh(&roster(rows), &bins).unwrap());
        assert!(set[9] != cleared[9] && set[8] == cleared[8], "{no}, {yes}");
    }
}

#[test]
fn a_near_miss_is_matched_and_a_new_name_is_reported() {
    let names = ["chômeur", "07", "self-employed", "A+", "A-", "b", "B", ""];
    for (names, pairs) in [
        (
            &names[..],
            &[("CHÔMEUR", "chômeur"), ("cho\u{302}meur\u{a0}", "chômeur"), ("7", "07"), ("7.0", "07")][..],
        ),
        (&names, &[("Self Employed", "self-employed"), ("a-", "A-"), ("Null", "")]),
        (&["Y", "N"], &[("yes", "Y"), ("FALSE", "N"), ("1", "Y")]),
        (&["Y", ""], &[("N", ""), ("None", ""), ("true", "Y")]),
        (&["1", ""], &[("0", ""), ("true", "1")]),
    ] {
        let table = cycling(names);
        for (written, known) in pairs {
            assert_eq!(
                update_cell(&table, written).unwrap(),
                (update_cell(&table, known).unwrap().0, String::new()),
                "{written}"
            );
        }
    }
    let table = cycling(&names);
    let cells = std::collections::BTreeSet::from(names.map(|name| update_cell(&table, name).unwrap()));
    assert_eq!(cells.len(), names.len());
    assert!(
        update_cell(&table, "chÃ´meur")
            .unwrap()
            .1
            .contains("`x` has values that the model was not trained on")
    );
    let renamed = cycling(&names.map(|name| if name == "07" { "seasonal" } else { name }));
    assert!(warnings_under(&renamed, &table.fit().unwrap()).contains("in row 2"));
}

/// The bins as release 4.0.0 stored them.
fn as_stored_by_4_0(table: &Export) -> Preprocessing {
    fn strip(json: &mut serde_json::Value) {
        match json {
            serde_json::Value::Object(fields) => {
                fields.retain(|key, _| {
                    !["has_whole_ids", "notation", "percentages", "only", "spellings"].contains(&&**key)
                });
                fields.values_mut().for_each(strip);
            }
            serde_json::Value::Array(items) => items.iter_mut().for_each(strip),
            _ => {}
        }
    }
    let mut json = serde_json::to_value(table.fit().unwrap()).unwrap();
    strip(&mut json);
    serde_json::from_value(json).unwrap()
}

#[test]
fn bins_of_an_earlier_release_give_the_cells_that_they_gave_and_report_near_misses() {
    let name = |id: u64| ["cadre".into(), "07".into(), format!("rare {id}")][id as usize % 3].clone();
    let table = Export::csv(text(',', ROWS, name));
    let cell =
        |cell| update_under(&table, as_stored_by_4_0(&table), format!("customer_id,x\n7,{cell}")).unwrap();
    assert_eq!(cell("cadre"), update_cell(&table, "cadre").unwrap());
    for (cells, said) in ["CADRE", "7"].map(cell) {
        assert!(cells == cell("unheard of").0 && said.contains("`x` spells a category otherwise"), "{said}");
    }

    let table = described("csv.delimiter = '|'", text('|', ROWS, |id| format!("{}", id as f64 / 100.0)));
    let (cells, _) = update_under(&table, as_stored_by_4_0(&table), "customer_id|x\n7|1.250").unwrap();
    assert_eq!(cells, table.fit().unwrap().bin_numbers(&[1.25]));
    assert_refused(update_under(&table, as_stored_by_4_0(&table), "customer_id;x\n7;1.250"), &["decimal = "]);
}

#[test]
fn a_form_rewrites_the_ids_of_a_table_and_of_its_updates() {
    let form = "id_form = { remove = '- ', lowercase = true, digits = 5 }";
    let table = described(form, "customer_id,x\n42,1\n1-2 3,2\nAB-7,3\n1234567,4\n9.0,5\n");
    assert_eq!(customers(&table).unwrap(), ["00009", "00042", "00123", "1234567", "ab7"]);
    let typed = parquet_bytes(vec![ids([42]), column("x", Int64Array::from(vec![1]))], 64);
    let rows = take(&table, &RowBinner::new(table.fit().unwrap()), typed).unwrap();
    assert!(rows[0].customers().eq(["00042".parse().unwrap()]));
    assert_eq!(
        customers(&described("id_form.integers = true", "customer_id\n0042\n000\n")).unwrap(),
        ["0", "42"]
    );
    assert_refused(customers(&described(form, "customer_id\n42\n0-42\n")), &["row 2", "duplicate"]);
    assert_ne!(table.source().unwrap().shape(), Description::default().shape());
}

#[test]
fn ids_that_a_program_has_formatted_are_mended_refused_or_named() {
    let first = |table: &Export, id: &str| {
        let rows = take(table, &RowBinner::new(table.fit()?), format!("customer_id,x\n{id},1\n"))?;
        Ok::<_, DataError>(rows[0].customers().next().unwrap().to_string())
    };
    let (whole, accounts) = (cycling(&["1", "2"]), Export::csv("customer_id,x\n42.0,1\n42.1,2\n"));
    assert_eq!([&whole, &accounts].map(|table| first(table, "42.0").unwrap()), ["42", "42.0"]);
    assert!(warnings(&accounts).contains("fractions"));
    assert_refused(first(&whole, "4.31337E+11"), &["row 1", "digits"]);
}

#[test]
fn a_uuid_in_parquet_is_the_customer_that_its_text_is() {
    let schema = parse_message_type("message m { required fixed_len_byte_array(16) customer_id (UUID); }");
    let mut file =
        SerializedFileWriter::new(Vec::new(), Arc::new(schema.unwrap()), Default::default()).unwrap();
    let mut group = file.next_row_group().unwrap();
    let mut column = group.next_column().unwrap().unwrap();
    let uuid = Vec::from_iter(0xa0..=0xaf_u8).into();
    column.typed::<FixedLenByteArrayType>().write_batch(&[uuid], None, None).unwrap();
    column.close().unwrap();
    group.close().unwrap();
    let table = Export::of("bank.parquet", file.into_inner().unwrap());
    assert_eq!(customers(&table).unwrap(), ["a0a1a2a3-a4a5-a6a7-a8a9-aaabacadaeaf"]);
}

#[test]
fn a_deleted_row_withdraws_its_record() {
    let table = cycling(&["1", "2"]);
    let marks = column("__deleted", BooleanArray::from(vec![Some(true), Some(false), None]));
    let typed = parquet_bytes(vec![ids(0..3), column("x", Int64Array::from(vec![2; 3])), marks], 64);
    let (bins, two) = (table.fit().unwrap(), update_cell(&table, "2").unwrap().0[0]);
    let both =
        b"customer_id,x,__deleted,_fivetran_deleted\n0,2,false,true\n1,2,false,false\n2,2,,\n".to_vec();
    for feed in [b"customer_id,x,__deleted\n0,2,true\n1,2,false\n2,2,\n".to_vec(), typed, both] {
        assert_eq!(update(&table, feed.clone()).unwrap(), (vec![MISSING, two, two], String::new()));
        let rows = take(&table, &RowBinner::new(bins.clone()), feed.clone()).unwrap();
        assert_eq!(rows[0].withdrawn(), [true, false, false]);

        let as_table = Export::csv(feed);
        assert!(as_table.fit().unwrap().columns().eq(["x"]));
        assert_eq!(customers(&as_table).unwrap(), ["1", "2"]);
        let sealed = data::Table::new(bins.clone(), as_table.shards(&roster(3), &bins).unwrap());
        assert_eq!(sealed.unwrap().records(), 2);
    }
    assert_eq!(update(&table, "customer_id,__deleted\n0,True\n").unwrap().0, [MISSING]);
    assert_refused(update(&table, "customer_id,x,__deleted\n0,2,31337\n"), &["`__deleted`, row 1"]);
    assert_refused(update(&table, "customer_id,x,Op\n0,2,D\n"), &["`Op`, row 1", "change_marks"]);
}

#[test]
fn an_update_with_numbers_far_outside_the_tables_names_the_column() {
    for (table, usual, far) in [
        (cycling(&["True", "False"]), "1", "-1"),
        (cycling(&["250", "1250", "9750"]), "12000", "1.25"),
        (cycling(&["19.99", "250.5"]), "0", "1999"),
        (cycling(&["10", "20", "30", "40", "50", "60", "70", "80", "9999", "9999"]), "9999", "4000"),
        (cycling(&["1961-03-14", "2004-01-31"]), "2090-01-01", "9999"),
        (cycling(&["1961-03-14", "2004-01-31", "0"]), "0", "9999"),
    ] {
        assert_eq!([usual, ""].map(|cell| update_cell(&table, cell).unwrap().1), ["", ""]);
        assert!(update_cell(&table, far).unwrap().1.contains("`x` has numbers far outside"), "{far}");
    }
    assert_refused(update_cell(&cycling(&["250", "1250", "9750"]), "1.250"), &["`x`, row 1", "decimal = "]);
    for dates in [&["1961-03-14", "2004-01-31"][..], &["1961-03-14", "2004-01-31", "0"]] {
        for bare in ["1984", "1200"] {
            assert_refused(update_cell(&cycling(dates), bare), &["`x`, row 1", "dates"]);
        }
    }
    assert_eq!(update_cell(&cycling(&["1", "2", "inf"]), "inf").unwrap().1, "");
}

#[test]
fn an_accountants_dash_is_zero_and_a_bare_one_is_missing() {
    let table = cycling(&["0", "15", "90"]);
    let cell = |text| update_cell(&table, text).unwrap();
    for dash in [" -   ", " $-   ", " -   € "] {
        assert_eq!(cell(dash), cell("0"), "{dash}");
    }
    assert_eq!(cell("-").0, [MISSING]);
}

#[test]
fn ids_that_a_program_has_wrapped_and_footers_with_digits_are_named() {
    let table = cycling(&["1", "2"]);
    for id in ["=\"9\"", "9\u{a0}", "\t9", "Totals (9)", "9 rows"] {
        let rows = format!("{}{id},1\n", text(',', 8, |_| "1".into()));
        assert!(update(&table, rows).unwrap().1.contains("row 9"), "{id}");
    }
}

#[test]
fn ndjson_gives_the_cells_that_csv_does_and_a_customers_last_line_counts() {
    let table = cycling(&["1.125", "2.5", "3"]);
    let feed = r#"{"customer_id": 1, "x": 3, "__op": "c", "source": {"lsn": 5}}
        {"x": 1.125, "customer_id": 18446744073709551615, "__deleted": "false"}

        {"customer_id": "2", "x": "2.5"}
        {"customer_id": 3, "x": 3}
        {"customer_id": 3, "__deleted": true}
        null
        {"customer_id": 1.0, "x": null}"#;
    let csv = "customer_id,x\n18446744073709551615,1.125\n2,2.5\n3,\n1,\n";
    assert_eq!(update(&table, feed).unwrap(), update(&table, csv).unwrap());
    let rows = take(&table, &RowBinner::new(table.fit().unwrap()), feed).unwrap().remove(0);
    assert_eq!(Vec::from_iter(rows.customers()), [u64::MAX, 2, 3, 1].map(Into::into));
    assert_eq!(rows.withdrawn(), [false, false, true, false]);
}

#[test]
fn a_bad_line_of_ndjson_is_refused_by_its_row() {
    let table = cycling(&["1", "2"]);
    for (line, phrases) in [
        (r#"{"customer_id": 2}"#, &["row 2", "`x`"][..]),
        (r#"{"x": 1}"#, &["row 2", "`customer_id`"]),
        (r#"{"customer_id": 2, "x": "a31337"}"#, &["row 2", "`x`"]),
        (r#"{"customer_id": 2, "x": [31337]}"#, &["row 2", "`x`"]),
        (r#"{"customer_id": 2, "x": 1, "x": 2}"#, &["more than one", "`x`"]),
        (r#"{"customer_id": 2, "x": 1, "__deleted": 31337}"#, &["row 2", "deleted"]),
        (r#"{"customer_id": 2, "x": 31337"#, &["row 2", "JSON"]),
    ] {
        assert_refused(update(&table, format!("{{\"customer_id\": 1, \"x\": 1}}\n{line}")), phrases);
    }
}
