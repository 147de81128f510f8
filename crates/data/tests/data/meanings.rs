//! A cell or an ID has one meaning, however it arrives and whichever version reads it. Otherwise it is refused.

use std::fs;

use arrow_array::{Float64Array, StringArray};
use data::{DataError, Preprocessing, RowBinner};

use crate::{exports::*, support::*};

fn table(cell: impl Fn(u64) -> String) -> Export {
    Export::csv(text(',', ROWS, cell))
}

/// The cells of a night's table, in the order of its file.
fn night(table: &Export, bins: &Preprocessing) -> Result<Vec<u8>, DataError> {
    let mut cells = Vec::new();
    let read = table.source()?.for_each_of_table(bins, |binned| {
        cells.extend(binned.cells);
        Ok(())
    });
    assert_eq!(table.shards(&roster(3), bins).is_ok(), read.is_ok(), "a run and a tool disagree");
    read.map(|_| cells)
}

fn training(table: &Export) -> Result<Vec<u8>, DataError> {
    night(table, &table.fit()?)
}

fn first_customer(table: &Export, id: &str) -> Result<String, DataError> {
    let rows = take(table, &RowBinner::new(table.fit()?), format!("customer_id,x\n{id},1\n"))?;
    Ok(rows[0].customer(0).to_string())
}

fn as_strings(cells: &[&str]) -> Vec<u8> {
    parquet_bytes(vec![ids(0..cells.len() as u64), column("x", StringArray::from(cells.to_vec()))], 64)
}

#[test]
fn a_form_removes_characters_before_it_drops_a_fraction() {
    let rows = "customer_id,x\n471.1,1\n4711.0,2\n";
    let table = described("id_form.remove = '.'", rows);
    assert_eq!(customers(&table).unwrap(), ["4711", "47110"]);
    assert_eq!(first_customer(&table, "4711.0").unwrap(), "47110");
    let padded = described("id_form = { remove = '.', digits = 6 }", rows);
    assert_eq!(customers(&padded).unwrap(), ["004711", "047110"]);
    let spaced = described("id_form = { remove = ' ', integers = true }", "customer_id,x\n4 711.0,1\n");
    assert_eq!(customers(&spaced).unwrap(), ["4711"]);
}

#[test]
fn an_id_that_a_float_may_have_rounded_is_refused() {
    let table = cycling(&["1", "2"]);
    assert_eq!(first_customer(&table, "9007199254740991.0").unwrap(), "9007199254740991");
    assert_eq!(first_customer(&table, "9007199254740993").unwrap(), "9007199254740993");
    assert_refused(first_customer(&table, "9007199254740992.0"), &["row 1", "digits"]);
    let floats = described("id_form.integers = true", "customer_id\n7.0\n9100000000031337.0\n");
    assert_refused(customers(&floats), &["row 2", "digits"]);
}

#[test]
fn a_table_of_dates_refuses_bare_dates_however_few() {
    let iso = |id| date(id, "%Y-%m-%d");
    let bins = table(iso).fit().unwrap();
    let spellings: [&dyn Fn(u64) -> String; 3] =
        [&|id| date(id, "%Y%m%d"), &|id| (46_000 + id).to_string(), &|id| date(id, "%Y")];
    for bare in spellings {
        let mixed = table(|id| if id % 4 == 3 { bare(id) } else { iso(id) });
        assert_refused(night(&mixed, &bins), &["`x`, row 4", "dates"]);
        assert_refused(training(&mixed), &["`x`, row 4", "dates"]);
    }
    let with = |stray: &str| table(|id| if id == 9 { stray.into() } else { iso(id) });
    assert_refused(training(&with("20260131")), &["`x`, row 10", "dates"]);
    assert!(warnings(&with("46053")).contains("`x` mixes dates and bare numbers, first in row 10"));
    for never in ["0", "-1", "99991231", "99999999"] {
        assert_eq!(warnings(&with(never)), "", "{never}");
    }
}

#[test]
fn a_table_of_amounts_refuses_dates_but_one_of_codes_takes_them() {
    let among = |plain: &dyn Fn(u64) -> u64| {
        table(|id| if id % 5 == 4 { date(id, "%Y-%m-%d") } else { plain(id).to_string() })
    };
    assert_refused(training(&among(&|id| id)), &["`x`, row 5", "numbers"]);
    assert_eq!(warnings(&among(&|_| 0)), "");
    let counts = table(|id| if id == 9 { "2026-01-02".into() } else { (id % 4).to_string() });
    assert!(warnings(&counts).contains("`x` mixes dates and bare numbers, first in row 10"));
}

#[test]
fn a_stored_update_keeps_its_meaning_or_cannot_be_read() {
    let [percent, fraction] =
        [table(|id| format!("{}%", id % 100)), table(|id| format!("{}", (id % 100) as f64 / 100.0))];
    let [digits, iso] = ["%Y%m%d", "%Y-%m-%d"].map(|format| table(|id| date(id, format)));
    let days = table(|id| (7 * id).to_string());
    for (accepting, cell, later) in [
        (&percent, "85%", &fraction),
        (&fraction, "0.85", &percent),
        (&digits, "20050131", &iso),
        (&iso, "2005-01-31", &digits),
        (&days, "1200", &iso),
    ] {
        let [first, next] = [accepting, later].map(|table| RowBinner::new(table.fit().unwrap()));
        let stored = &take(accepting, &first, format!("customer_id,x\n7,{cell}\n8,\n")).unwrap()[0];
        assert_eq!(first.bin_each(stored).1, [None, None], "{cell}");
        assert_eq!(next.unreadable(stored), ["x"], "{cell}");
        assert_eq!(next.bin_each(stored).1, [Some("x"), None], "{cell}");
    }
    // A code for "never" that was taken among dates stays one.
    let binner = RowBinner::new(iso.fit().unwrap());
    assert_eq!(binner.unreadable(&take(&iso, &binner, "customer_id,x\n7,0\n").unwrap()[0]), [""; 0]);
}

#[test]
fn text_in_ndjson_is_not_given_a_point_if_the_table_has_a_comma() {
    let rows = text(';', ROWS, |id| format!("{},5", 30 * id));
    let line = |cell: &str| format!("{{\"customer_id\": 7, \"x\": {cell}}}");
    for table in [Export::csv(&rows), described("csv = { delimiter = ';', decimal = ',' }", &rows)] {
        for cell in ["\"31.337\"", "\"31,337\""] {
            let feed = format!("{}\n{}", line("2.5"), line(cell));
            assert_refused(update(&table, feed), &["`x`, row 2", "decimal mark"]);
        }
        for (cell, number) in [("4.241", 4.241), ("\"4241.5\"", 4241.5), ("\"4241\"", 4241.0)] {
            assert_eq!(update(&table, line(cell)).unwrap().0, table.fit().unwrap().bin_numbers(&[number]));
        }
    }
    let points = table(|id| format!("{}", id as f64 / 80.0));
    assert_eq!(update(&points, line("\"4.241\"")).unwrap().0, points.fit().unwrap().bin_numbers(&[4.241]));
}

#[test]
fn commas_between_cells_do_not_prove_a_decimal_point() {
    let german = |amount: u64| match amount {
        ..1000 => amount.to_string(),
        _ => format!("{}.{:03}", amount / 1000, amount % 1000),
    };
    let (plain, sheet) = (table(|id| (10 * id).to_string()), text(',', ROWS, |id| german(10 * id)));
    let bins = plain.fit().unwrap();
    assert_refused(night(&Export::csv(&sheet), &bins), &["`x`, row 101", "decimal = "]);
    assert_refused(training(&Export::csv(&sheet)), &["`x`, row 101", "decimal = "]);
    assert_eq!(night(&described("csv.decimal = ','", &sheet), &bins).unwrap(), training(&plain).unwrap());
    assert!(training(&described("csv.decimal = '.'", &sheet)).is_ok());

    // Where every cell has three decimals, only the bins can know better.
    let all = table(|id| german(1000 + 7 * id));
    let typed = Float64Array::from_iter_values((0..ROWS).map(|id| (1000 + 7 * id) as f64 / 1000.0));
    let decimals = Export::parquet(vec![ids(0..ROWS), column("x", typed)]);
    assert_eq!(training(&all).unwrap(), training(&decimals).unwrap());
    assert_refused(night(&all, &bins), &["`x`, row 1", "decimal = "]);
    let cents = table(|id| format!("{}.{:02}", 10 * id, id % 100));
    for (table, rows) in [(&plain, "7,2.000"), (&cents, "7,1.253"), (&cents, "7,1.250\n8,950")] {
        assert_refused(update(table, format!("customer_id,x\n{rows}")), &["`x`, row 1", "decimal = "]);
    }
    assert_refused(update(&plain, r#"{"customer_id": 7, "x": "1.250"}"#), &["`x`, row 1"]);
    assert_refused(update(&decimals, "customer_id,x\n7,\"1,250\""), &["`x`, row 1", "decimal = "]);

    // A database pads whole amounts too, if their type has three decimals.
    let padded = table(|id| format!("{}.000", 10 * id));
    let fine = table(|id| format!("{}", (id * 10_007) as f64 / 1000.0));
    for (table, rows) in [
        (&fine, "7,1.253\n8,0"),
        (&cents, "7,12.500"),
        (&padded, "7,2.000"),
        (&padded, "7,2.125"),
        (&plain, "7,500.000"),
        (&plain, "7,1.253\n8,12.5"),
        (&plain, "7,\"1,250\"\n8,950"),
        (&decimals, "7,1.250\n8,2"),
    ] {
        update(table, format!("customer_id,x\n{rows}")).unwrap();
    }
    update(&plain, r#"{"customer_id": 7, "x": 1.250}"#).unwrap();
}

#[test]
fn a_point_is_shown_by_a_cell_in_any_batch() {
    let rows = 20_000;
    let cell = |id: u64| if id.is_multiple_of(2) { "3".into() } else { format!("1.{:03}", id % 1000) };
    let with =
        |last: &str| Export::csv(text(',', rows, |id| if id + 1 < rows { cell(id) } else { last.into() }));
    training(&with("0.5")).unwrap();
    assert_refused(training(&with("5")), &["`x`, row 2"]);
    let fields =
        |table: Export| data::LoanTerms::read(&table.source()?, &["x".into()], &[], &roster(3)).map(drop);
    fields(with("0.5")).unwrap();
    assert_refused(fields(with("5")), &["`x`, row 2"]);
}

#[test]
fn a_file_that_is_not_in_its_stated_encoding_is_refused_wherever_that_shows() {
    let late = |town: &str| text(',', 20_000, |id| if id < 19_000 { "Ulm" } else { town }.into());
    let once = text(',', 20_000, |id| if id == 19_999 { "Köln" } else { "Ulm" }.into());
    for (encoding, rows) in [("windows-1252", late("Köln")), ("latin1", once), ("shift_jis", late("東京"))]
    {
        let table = described(&format!("csv.encoding = '{encoding}'"), rows);
        assert_refused(table.fit(), &["is UTF-8", "remove"]);
    }
    let sound = described("csv.encoding = 'windows-1252'", windows_1252(&late("Köln")));
    assert_eq!(training(&sound).unwrap(), training(&Export::csv(late("Köln"))).unwrap());

    let japanese =
        |name: &[u8]| described("csv.encoding = 'shift_jis'", [b"customer_id,x\n1,", name].concat());
    training(&japanese(b"\x93\x8c\x8b\x9e")).unwrap();
    assert_refused(training(&japanese(b"Caf\xe9 31337")), &["row 1", "`csv.encoding`"]);
}

/// In GBK, the bytes of 女 are a letter of UTF-8 too.
#[test]
fn a_table_that_only_begins_like_utf8_is_read_and_an_update_that_could_be_either_is_refused() {
    let row = |id: u64| {
        [format!("{id},").as_bytes(), if id < 20_000 { b"\xc5\xae\n" } else { b"\xc4\xd0\n" }].concat()
    };
    let rows = Vec::from_iter(b"customer_id,x\n".iter().copied().chain((0..30_000).flat_map(row)));
    let table = described("csv.encoding = 'gbk'", rows);
    training(&table).unwrap();
    let binner = RowBinner::new(table.fit().unwrap());
    let send = |cell: &[u8]| {
        take(&table, &binner, [b"customer_id,x\n1,", cell].concat()).map(|it| binner.bin(&it[0]))
    };
    // This is 茅 too, and GBK has both letters.
    assert_refused(send("é".as_bytes()), &["is UTF-8"]);
    assert_eq!(send(b"\xc5\xae").unwrap(), send("女".as_bytes()).unwrap());
    assert_eq!(send(b"\xc4\xd0").unwrap(), send("男".as_bytes()).unwrap());
    assert_ne!(send("女".as_bytes()).unwrap(), send("男".as_bytes()).unwrap());
}

#[test]
fn a_file_has_not_moved_to_utf8_if_that_would_give_only_letters_which_its_encoding_lacks() {
    let with = |cell: &[u8]| described("csv.encoding = 'gbk'", [b"customer_id,x\n1,M\n2,", cell].concat());
    training(&with(b"\xc5\xae")).unwrap();
    for moved in ["女", "é", "Ůé", "Ů한"] {
        assert_refused(training(&with(moved.as_bytes())), &["is UTF-8"]);
    }
}

#[test]
fn a_few_bare_numbers_do_not_let_fractions_pass_for_percentages() {
    let with = |bare: &str| table(|id| if id == 9 { bare.into() } else { format!("{}%", id % 100) });
    for code in ["0", "-1", "999", "-99.9", "999.99"] {
        let table = with(code);
        assert_refused(update_cell(&table, "0.85"), &["`x`, row 1", "with a % sign"]);
        training(&table).unwrap();
        update_cell(&table, code).unwrap();
    }
    for fraction in ["0.85", "-0.99", "99.9", "-99.5"] {
        assert_refused(training(&with(fraction)), &["`x`, row 10", "% sign"]);
    }
    let long = |odd: &str| Export::csv(text(',', 5000, |id| if id == 9 { odd } else { "5%" }.into()));
    assert_refused(night(&long("0.85"), &long("85%").fit().unwrap()), &["`x`, row 10", "% sign"]);
}

#[test]
fn a_description_says_how_parquets_strings_and_folders_are_written() {
    let day_first = described("csv.dates = 'day-first'", text(',', ROWS, |id| date(id, "01/%m/%Y")));
    let (bins, month_first) = (day_first.fit().unwrap(), described("csv.dates = 'month-first'", ""));
    let november = update_cell(&day_first, "2005-11-01").unwrap();
    assert_eq!(update_under(&month_first, bins.clone(), as_strings(&["11/01/2005"])).unwrap(), november);

    let beside = |toml: &str, table: Export| {
        fs::write(table.0.path().join("bank.toml"), format!("source = 'bank.parquet'\n{toml}")).unwrap();
        table
    };
    let typed = beside("csv.dates = 'month-first'", strings(|id| date(id, "%m/01/%Y")));
    assert_eq!(night(&typed, &bins).unwrap(), training(&day_first).unwrap());
    assert_eq!(training(&typed).unwrap(), training(&day_first).unwrap());
    let amounts = beside("csv.decimal = ','", strings(|id| format!("1.{id:03}")));
    let plain = table(|id| (1000 + id).to_string());
    assert_eq!(night(&amounts, &plain.fit().unwrap()).unwrap(), training(&plain).unwrap());
    assert_eq!(training(&amounts).unwrap(), training(&plain).unwrap());

    let parquet = parquet_bytes(vec![ids([7])], 64);
    for (name, contents) in [("part-0.parquet", &parquet[..]), ("part-0.csv", b"customer_id\n7\n")] {
        let folder = Export::of("bank.toml", "source = 'out'\ncsv.dates = 'month-first'");
        let partition = folder.0.path().join("out/x=11-01-2005");
        fs::create_dir_all(&partition).unwrap();
        fs::write(partition.join(name), contents).unwrap();
        assert_eq!(night(&folder, &bins).unwrap(), november.0, "{name}");
    }
}

#[test]
fn a_cell_in_a_later_batch_shows_how_the_earlier_ones_are_written() {
    let rows = 20_000;
    let day = |id: u64, format| date(if id < 17_000 { 28 * (id % 12) } else { id % 400 }, format);
    let [iso, european] = ["%Y-%m-%d", "%d/%m/%Y"].map(|format| text(',', rows, |id| day(id, format)));
    let (plain, later) = (Export::csv(&iso), Export::csv(&european));
    let bins = plain.fit().unwrap();
    assert!(night(&later, &bins).unwrap() == night(&plain, &bins).unwrap());
    assert!(update(&plain, european).unwrap() == update(&plain, iso).unwrap());
    let never = Export::csv(text(',', rows, |id| day(id % 17_000, "%d/%m/%Y")));
    assert_refused(night(&never, &bins), &["`x`, row 2", "day-first"]);

    let amounts = Export::csv(text(';', rows, |id| if id + 1 < rows { "1.250" } else { "12,5" }.into()));
    let terms = data::LoanTerms::read(&amounts.source().unwrap(), &["x".into()], &[], &roster(3)).unwrap();
    assert_eq!(terms.pick(&[charter::Row(0)]), [1250.0]);
}

#[test]
fn a_file_may_repeat_its_folders_column_but_not_contradict_it() {
    let folder = |name: &str, contents: &[u8]| {
        let export = Export::of("bank.toml", "source = 'out'");
        let path = export.0.path().join("out").join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
        training(&export)
    };
    let months = parquet_bytes(vec![ids(0..2), column("x", Float64Array::from(vec![7.0; 2]))], 64);
    folder("x=07/part-0.parquet", &months).unwrap();
    folder("x=lapsed/part-0.parquet", &as_strings(&["lapsed"; 2])).unwrap();
    folder("x=__HIVE_DEFAULT_PARTITION__/part-0.csv", b"customer_id,x\n1,\n2,NULL\n").unwrap();
    for (name, contents) in [
        ("x=lapsed/part-0.parquet", as_strings(&["lapsed", "a31337"])),
        ("x=lapsed/part-0.csv", b"customer_id,x\n1,lapsed\n2,\n".to_vec()),
    ] {
        assert_refused(folder(name, &contents), &["`x`, row 2", "folder"]);
    }
}

#[test]
fn a_column_named_default_that_is_not_the_label_is_named() {
    let rows = format!(
        "customer_id,x,default,y\n{}",
        String::from_iter((0..ROWS).map(|id| format!("{id},{id},no,0\n")))
    );
    let said = |toml: &str| {
        let table = described(toml, &rows);
        let (source, bins) = (table.source().unwrap(), table.fit().unwrap());
        let file = data::SortedFile::read(&source, &bins, table.0.path(), &Default::default()).unwrap();
        String::from_iter(file.into_merges(&roster(3)).unwrap().2.iter().map(ToString::to_string))
    };
    assert!(said("label.column = 'y'").contains("`default` does not reach the model"));
    assert_eq!(said("label.column = 'y'\nignore = ['default']"), "");
}

#[test]
fn a_submission_with_no_rows_is_empty_and_no_error() {
    let table = cycling(&["1", "2"]);
    let binner = RowBinner::new(table.fit().unwrap());
    let read = |body: Vec<u8>| {
        let rows = data::Description::default().open_rows("rows".as_ref(), body.into());
        rows.and_then(|it| it.whole_rows(false, &binner, 10)).map(drop)
    };
    for body in [b"customer_id,x\n".to_vec(), b"null\n".to_vec(), b" \n".to_vec(), as_strings(&[])] {
        assert!(read(body).unwrap_err().is_empty());
    }
    for body in ["7,1\n", "PAR1", "null\n7", &format!("{}customer_id,x\n7,1", "\n".repeat(100))] {
        assert!(!read(body.into()).unwrap_err().is_empty(), "{body}");
    }
    // These have lost their line breaks, as in `curl -d`.
    for body in ["customer_id,x7,1", "customer_id,__deleted7,true", "customer_id,x,default7,1,0"] {
        assert_refused(read(body.into()), &["line breaks"]);
    }
}

#[test]
fn deleted_rows_are_left_out_of_a_table() {
    let plan = |id: u64| if id < 4 { "collections" } else { ["prepaid", "contract"][id as usize % 2] };
    let live = Vec::from_iter((0..ROWS).map(|id| (id, plan(id), false)));
    let gone = |ids: std::ops::Range<u64>| Vec::from_iter(ids.map(|id| (id, "closed", true)));
    // Some customers were deleted and made again, and most were only deleted.
    let all = [gone(0..9), live.clone(), gone(5..9 * ROWS)].concat();
    let csv = |rows: &[(u64, &str, bool)]| {
        let lines = rows.iter().map(|(id, plan, is_gone)| format!("{id},{plan},{is_gone},{}\n", id % 2));
        format!("customer_id,x,__deleted,default\n{}", String::from_iter(lines))
    };
    let parquet = Export::parquet(vec![
        ids(all.iter().map(|it| it.0)),
        column("x", StringArray::from_iter_values(all.iter().map(|it| it.1))),
        column("__deleted", arrow_array::BooleanArray::from_iter(all.iter().map(|it| Some(it.2)))),
        column("default", Float64Array::from_iter_values(all.iter().map(|it| (it.0 % 2) as f64))),
    ]);
    let (clean, roster) = (Export::csv(csv(&live)), roster(ROWS));
    let (binner, labels) =
        (RowBinner::new(clean.fit().unwrap()), clean.source().unwrap().labels().unwrap().1);
    for table in [Export::csv(csv(&all)), parquet] {
        let (source, bins) = (table.source().unwrap(), &binner.preprocessing);
        assert!(table.fit().unwrap() == *bins);
        assert!(table.inputs(&roster).unwrap() == clean.inputs(&roster).unwrap());
        assert!(customers(&table).unwrap() == customers(&clean).unwrap());
        assert!(source.labels().unwrap().1 == labels);
        let keys = [7, ROWS, 9 * ROWS].map(|id| charter::CustomerId::from(id).key());
        assert_eq!(source.unmentioned(keys.into()).unwrap(), [keys[2]].into());
        let later = std::time::Instant::now() + std::time::Duration::from_secs(86_400);
        assert_eq!(source.survey(true, later).unwrap().columns["x"], "categories, 3 of them told apart");
        let found = data::Record::find(&source, bins, &[7.into()]).unwrap();
        assert_eq!(found[&7.into()].values, ["contract"]);
        for (row, differing) in [((7, "contract", false), 0), ((7, "", true), 1), ((ROWS, "", true), 0)] {
            let mut comparison = data::Comparison::new(&source, bins, false);
            comparison.update(&take(&table, &binner, csv(&[row])).unwrap()[0]);
            assert_eq!(comparison.differing(&source).unwrap().len(), differing, "{row:?}");
        }
    }
    // In an update, nothing says which of the two came last.
    assert_refused(update(&clean, csv(&[(7, "", true), (7, "prepaid", false)])), &["row 2", "duplicate"]);
}

#[test]
fn a_few_amounts_with_three_decimals_let_a_table_in_cents_take_its_own_rows() {
    // Most of the long table's rows are not sampled, and no edge of a bin lies beside these.
    for rows in [6000, 200_000] {
        let pro_rata = ["151.667", "433.125", "12.375"];
        let cents = |id: u64| format!("{:.2}", (id * 7919 % 90_000) as f64 / 100.0);
        let cell = |id: u64| pro_rata.get(id as usize).map_or_else(|| cents(id), ToString::to_string);
        let table = Export::csv(text(',', rows, cell));
        let bins = table.fit().unwrap();
        // The edges alone do not show it.
        let json = serde_json::to_string(&bins).unwrap().replace(",\"has_rare_thousandths\":true", "");
        let unnoted: Preprocessing = serde_json::from_str(&json).unwrap();
        for cell in pro_rata {
            let read = update_under(&table, bins.clone(), format!("customer_id,x\n7,{cell}\n8,950")).unwrap();
            assert_eq!(read.0, [cell.parse().unwrap(), 950.0].map(|it| bins.bin_numbers(&[it])[0]));
            assert_refused(
                update_under(&table, unnoted.clone(), format!("customer_id,x\n7,{cell}")),
                &["row 1"],
            );
        }
        // Its owner writes thousands with a point.
        let german = Export::csv(text(';', rows, |id| cell(id).replace('.', ",")));
        assert_refused(update(&german, "customer_id,x\n7,1.253"), &["`x`, row 1"]);
    }
}

#[test]
fn a_number_in_ndjson_does_not_show_the_mark_of_a_string() {
    let plain = table(|id| (30 * id).to_string());
    let feed = |first: &str| {
        format!("{{\"customer_id\": 7, \"x\": {first}}}\n{{\"customer_id\": 8, \"x\": \"8.000\"}}")
    };
    for number in ["950", "950.0", "12.5"] {
        assert_refused(update(&plain, feed(number)), &["`x`, row 2"]);
    }
    let expected = [12.5, 8.0].map(|it| plain.fit().unwrap().bin_numbers(&[it])[0]);
    assert_eq!(update(&plain, feed("\"12.5\"")).unwrap().0, expected);
}

#[test]
fn a_kept_shape_takes_plain_rows_as_a_file_or_a_folder() {
    let rows = text(';', ROWS, |id| format!("{id},5"));
    let party = rows.replace("customer_id", "party");
    for table in [described("csv.decimal = ','", &rows), described("csv.decimal = ','\nid = 'party'", party)]
    {
        let (shape, bins) = (table.source().unwrap().kept_shape(), table.fit().unwrap());
        let typed = parquet_bytes(vec![ids([7]), column("x", Float64Array::from(vec![12.5]))], 64);
        for (name, contents) in [
            ("0.csv", &b"customer_id,x\n7,12.5\n"[..]),
            ("0.tsv", b"customer_id\tx\n7\t12.5\n"),
            ("0.parquet", &typed),
        ] {
            let folder = Export::of(name, contents);
            // A folder's parts are never named `.tsv`.
            let as_a_part = (name != "0.tsv").then(|| folder.0.path().into());
            for path in [folder.0.path().join(name)].into_iter().chain(as_a_part) {
                let source = shape.open(&path).unwrap().unwrap();
                let binner = RowBinner::new(bins.clone());
                let rows = source.whole_rows(false, &binner, 10).unwrap();
                assert_eq!(binner.bin(&rows[0]), bins.bin_numbers(&[12.5]), "{path:?}");
            }
        }
        let own = shape.open(&table.0.path().join("bank.csv")).unwrap().unwrap();
        assert!(Preprocessing::fit(&own, true).unwrap() == bins);
    }
}

#[test]
fn amounts_are_not_read_as_dates_because_most_cells_say_never() {
    let with_nevers = |tenths, other: &dyn Fn(u64) -> String| {
        table(|id| if id % 10 < tenths { "9999-12-31".into() } else { other(id) })
    };
    for tenths in [3, 7] {
        let amounts = with_nevers(tenths, &|id| format!("{}.50", 100 + 2 * id));
        assert_refused(training(&amounts), &["`x`, row 1", "numbers has a date"]);
    }
    training(&with_nevers(7, &|id| date(id, "%Y-%m-%d"))).unwrap();
    training(&with_nevers(7, &|id| (id % 2).to_string())).unwrap();
}

#[test]
fn a_feeds_date_in_days_is_not_taken_for_a_code() {
    let dates = table(|id| date(id, "%Y-%m-%d"));
    let binner = RowBinner::new(dates.fit().unwrap());
    let takes = |cell: &str| take(&dates, &binner, format!(r#"{{"customer_id":7,"x":{cell}}}"#)).is_ok();
    assert!(takes(r#""1991-11-27""#) && !takes("20000"));
    assert!(["0", "-1", "9999"].into_iter().all(takes));
    let coded = table(|id| if id % 10 == 0 { "8000".into() } else { date(id, "%Y-%m-%d") });
    take(&coded, &RowBinner::new(coded.fit().unwrap()), r#"{"customer_id":7,"x":8000}"#).unwrap();
    assert!(!takes("8000"), "a day in 1991 is taken for a code");
}

#[test]
fn a_feeds_id_that_is_one_customer_as_a_number_and_another_as_text_is_refused() {
    let table = described("id_form.remove = '.'", "customer_id,x\n4.711,1\n47.110,2\n");
    let binner = RowBinner::new(table.fit().unwrap());
    let customer = |id: &str| {
        take(&table, &binner, format!(r#"{{"customer_id": {id}, "x": 1.0}}"#))
            .map(|rows| rows[0].customer(0).to_string())
    };
    for float in ["4711.0", "2.000", "47.11"] {
        assert_refused(customer(float), &["strings or integers"]);
    }
    assert_eq!(["4711", r#""4.711""#].map(|id| customer(id).unwrap()), ["4711"; 2]);
}

#[test]
fn so_is_a_float_in_a_csv_update_if_the_table_writes_no_id_like_it() {
    let table = described("id_form.remove = '.,'", "customer_id,x\n4.711,1\n47.110,2\n");
    for float in ["4711.0", "4711.00", "\"4711,0\""] {
        assert_refused(first_customer(&table, float), &["row 1", "`420`"]);
    }
    for (id, meant) in [("4711", "4711"), ("47.110", "47110"), ("47.000", "47000")] {
        assert_eq!(first_customer(&table, id).unwrap(), meant);
    }
    let bins = table.fit().unwrap();
    let grade = |rows: &Export| rows.source().unwrap().for_each_binned(&bins, |_| Ok(()));
    grade(&table).unwrap();
    assert_refused(grade(&described("id_form.remove = '.,'", "customer_id,x\n4711.0,1\n")), &["`420`"]);
}

#[test]
fn so_is_an_id_that_may_be_one_of_the_tables_with_zeros_lost_or_gained() {
    let with_ids = |ids: &str| described("id_form.remove = '.'", format!("customer_id,x\n{ids}\n"));
    let table = with_ids("271,1\n2.710,2\n1.234.560,3");
    let bins = table.fit().unwrap();
    let grade = |id| with_ids(&format!("{id},1")).source().unwrap().for_each_binned(&bins, |_| Ok(()));
    for float in ["2.71", "2.7", "271.0000"] {
        assert_refused(first_customer(&table, float), &["row 1", "float"]);
        assert_refused(grade(float), &["row 1", "float"]);
    }
    for id in ["271", "2710", "2.710", "3.000", "1.234.560", "1.2345"] {
        assert_eq!(first_customer(&table, id).unwrap(), id.replace('.', ""));
        grade(id).unwrap();
    }
    assert_refused(first_customer(&with_ids("123.00,1\n4711,2"), "4711.0"), &["float"]);
    // No ID of this table's has a point, so none has lost a zero.
    assert_eq!(first_customer(&with_ids("271,1\n2710,2"), "2.710").unwrap(), "2710");
}

#[test]
fn a_round_amount_with_a_point_for_its_thousands_is_refused_in_a_column_of_cents() {
    let cents = table(|id| format!("{}.{:02}", 10 * id, id % 100));
    assert_refused(update(&cents, "customer_id,x\n7,2.700"), &["`x`, row 1", "decimal = "]);
    assert!(update(&cents, "customer_id,x\n7,2.70\n8,2700").is_ok());
}

#[test]
fn a_feeds_placeholder_for_an_unchanged_value_is_no_value() {
    let (table, placeholder) = (cycling(&["fixed", "temporary"]), "__debezium_unavailable_value");
    assert_refused(update_cell(&table, placeholder), &["`x`, row 1", "placeholder"]);
    let send = |fields: String| update(&table, format!(r#"{{"customer_id": 1, {fields}}}"#));
    assert_refused(send(format!(r#""x": ["{placeholder}"]"#)), &["`x`, row 1", "placeholder"]);
    send(format!(r#""x": "{placeholder}", "__deleted": true"#)).unwrap();
    send(format!(r#""x": "fixed", "notes": "{placeholder}""#)).unwrap();
    update_cell(&cycling(&["the same for all"]), placeholder).expect("it could change no score");
}

#[test]
fn nor_is_it_a_value_to_a_grader_that_reads_csv() {
    let grade = |table: &[&str], cell: &str| {
        let rows = Export::csv(format!("customer_id,x\n1,{cell}\n"));
        rows.source().unwrap().for_each_binned(&cycling(table).fit().unwrap(), |_| Ok(()))
    };
    let placeholder = "__debezium_unavailable_value";
    assert_refused(grade(&["fixed", "temporary"], placeholder), &["`x`, row 1", "placeholder"]);
    grade(&["fixed", "temporary"], "fixed").unwrap();
    grade(&["the same for all"], placeholder).unwrap();
}

#[test]
fn a_rare_yes_that_the_model_cannot_tell_from_no_is_named() {
    let flags = |yes: u64| table(|id| if id < yes { "Y" } else { ["N", ""][id as usize % 2] }.into());
    assert!(warnings(&flags(1)).contains("`x` has a value in row 1 that is too rare"));
    assert_eq!([0, 40].map(|yes| warnings(&flags(yes))), [""; 2]);
}

#[test]
fn a_column_with_values_and_no_name_is_named_by_its_place_unless_it_is_an_index() {
    let said = |rows: &str| {
        let deadline = std::time::Instant::now() + std::time::Duration::from_secs(86_400);
        let survey = Export::csv(rows).source().unwrap().survey(false, deadline).unwrap();
        String::from_iter(survey.doubts.iter().map(ToString::to_string))
    };
    assert!(said("customer_id,,x,\n1,,1,\n2,7,2,\n").contains("column `#2` does not reach the model"));
    assert!(said(",customer_id,x\nfixed,1,1\ntemporary,2,2\n").contains("column `#1`"));
    assert_eq!(said(",customer_id,x,\n0,1,1,\n5,2,2,\n"), "");
}

#[test]
fn a_json_array_is_refused_for_what_it_is_however_it_is_spaced() {
    for array in [r#"[{"customer_id": 1, "x": 1}]"#, "[\n  {\n    \"customer_id\": 1\n  }\n]", "[]"] {
        assert_refused(update(&cycling(&["1", "2"]), array), &["is JSON", "one object on each line"]);
    }
}
