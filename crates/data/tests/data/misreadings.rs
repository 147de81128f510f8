//! Files that could be read in two ways are read as their owner meant them, or refused.

use std::{fs, path::Path};

use arrow_array::StringArray;
use data::{Description, Kind, RowBinner};
use parquet::{
    data_type::{Int64Type, Int96, Int96Type},
    file::writer::SerializedFileWriter,
    schema::parser::parse_message_type,
};

use crate::support::*;

#[test]
fn two_stray_quotes_do_not_swallow_the_rows_between_them() {
    // The quotes are more than one read of the file apart, and from its start.
    let customers = |first: &str, second: &str, end: &str| {
        let employer =
            |id| [(30_000, first), (60_000, second)].iter().find(|it| it.0 == id).map_or("Acme", |it| it.1);
        let rows: String = (1..=70_000).map(|id| format!("{id},{},31337{end}", employer(id))).collect();
        let export = Export::csv(format!("\u{feff}\"customer_id\",employer,days{end}{rows}"));
        export.source()?.customers().map(|customers| customers.len())
    };
    for end in ["\n", "\r\n"] {
        for second in ["\"Toms Ltd", "Toms 5\" Ltd", "Toms 5\"", "\"Toms Ltd\""] {
            assert_refused(customers("\"Best Bakery", second, end), &["row 30000", "stray quote"]);
        }
        for sound in
            ["\"Best\" Bakery", "\"a, b\nc, d, e\nf, g\"", "5\" Ltd", "\"Best,\n\"\"Bakery\"\"\"", "\"\""]
        {
            assert_eq!(customers(sound, sound, end).unwrap(), 70_000);
        }
    }
    for row in ["1,\"31337", "1,31337\""] {
        let export = Export::csv(format!("customer_id,\"employer\n{row}\n2,Acme\n"));
        assert_refused(export.source(), &["line break", "header"]);
    }
}

#[test]
fn two_stray_quotes_on_neighbouring_rows_do_not_make_one_row_of_them() {
    let customers = |text: &str| Export::csv(text).source()?.customers().map(|customers| customers.len());
    for rows in [
        "customer_id,employer,days|1,\"Best Bakery,31337|2,Toms 5\",0",
        "customer_id,employer,days|1,\",31337||2,\",0",
        "customer_id,employer|ann@example.org,\"Best|bob@example.org,Toms 5\"",
        "employer,days,customer_id|\"Best Bakery,31337,1|Toms 5\",0,B2",
        "employer,customer_id,days|\"Best Bakery,1,31337|Acme,2,0|Toms 5\",3,0",
        "customer_id,employer|1,\"Best Bakery|ann,Acme|2,Toms 5\"",
        "customer_id,employer|1,\"Best Bakery|,Acme|2,Toms 5\"",
        "customer_id,employer|1,\"Best Bakery|ann,Toms 5\"|bob,Acme",
        "customer_id,employer,days|1,\"Best Bakery,31337|TOTAL|2,Toms 5\",0",
    ] {
        for end in ["\n", "\r\n", "\r"] {
            assert_refused(customers(&rows.replace('|', end)), &["row 1", "stray quote"]);
        }
    }
    for address in ["12 High St\nLondon, UK", "Flat 3\n12 High St, London", "Flat 3, High St\nLondon"] {
        assert_eq!(customers(&format!("customer_id,address\n1,\"{address}\"\n2,x\n")).unwrap(), 2);
    }
}

/// A table that is a folder of these files.
fn folder(files: &[(&str, &[u8])]) -> Export {
    let export = Export::of("bank.toml", "source = \"out\"");
    for (name, contents) in files {
        let path = export.0.path().join("out").join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
    }
    export
}

#[test]
fn no_file_of_a_folder_is_skipped_in_silence() {
    let [first, second] = [0..30, 30..40].map(|rows| parquet_bytes(vec![ids(rows)], 64));
    let with = |name| folder(&[("branch=1/part-0.parquet", &first), (name, &second)]);
    let customers = |name| with(name).source().unwrap().customers().unwrap().len();
    assert_eq!(customers("branch=2/part-00000-91bc.c000"), 40);
    assert_eq!(["README.txt", "branch=1/part-0.parquet.crc", "_old/part-1.orc"].map(customers), [30; 3]);
    assert_refused(with("branch=31337/part-1.csv.gz").source(), &["branch=*/part-1.csv.gz"]);
    // D56.
    assert_eq!(
        ["branch=1/README", "branch=1/manifest", "manifest.csv", "pay_2026_manifest"].map(customers),
        [30; 4]
    );
    // D62.
    assert_eq!(["branch=2/license", "branch=2/success.c000"].map(customers), [40; 2]);
    assert_refused(with("success.csv").source(), &["a mixture"]);
    // D70.
    for name in ["branch=b/success", "branch=2/success.tsv", "branch=2/license.jsonl"] {
        assert_refused(with(name).source(), &["holds branch=*/"]);
    }
    assert_eq!(["LICENSE", "license.txt"].map(customers), [30; 2]);
    assert_refused(with("data").source(), &["holds data,"]);
    assert_refused(with(".hoodie/hoodie.properties").source(), &["Hudi"]);
}

/// The cells that an update would give, under bins that were fitted to the table.
fn updated(table: &Export, rows: impl Into<bytes::Bytes>) -> Vec<u8> {
    let (binner, description) =
        (RowBinner::new(table.fit().unwrap()), Description::find(table.0.path(), "bank"));
    let rows = description.unwrap().open_rows(Path::new("rows"), rows.into()).unwrap();
    rows.whole_rows(true, &binner, 100).unwrap().iter().flat_map(|rows| binner.bin(rows)).collect()
}

#[test]
fn a_row_gets_the_same_cells_in_either_format() {
    let name = |id: u64| ["NA", "lapsed  ", "EU", ""][id as usize % 4];
    let parquet = |rows| {
        parquet_bytes(
            vec![ids(0..rows), column("state", StringArray::from_iter_values((0..rows).map(name)))],
            64,
        )
    };
    let csv = |rows| {
        format!(
            "customer_id,state\n{}",
            String::from_iter((0..rows).map(|id| format!("{id},{}\n", name(id))))
        )
    };
    for (table, nulls) in [(Export::of("bank.parquet", parquet(400)), 1), (Export::csv(csv(400)), 2)] {
        let cells = updated(&table, csv(4));
        assert_eq!(cells, updated(&table, parquet(4)));
        assert_eq!(cells.iter().filter(|&&cell| cell == data::MISSING).count(), nulls);
    }
}

#[test]
fn a_plain_update_does_not_take_the_decimal_mark_of_a_table_with_tabs() {
    let table = Export::of("bank.toml", "source = \"cover.tsv\"\ncsv = { decimal = \",\" }");
    let rows: String = (0..900).map(|id| format!("{id}\t1,{id:03}\n")).collect();
    fs::write(table.0.path().join("cover.tsv"), format!("customer_id\tcover\n{rows}")).unwrap();
    let expected = table.fit().unwrap().bin_numbers(&[1.25]);
    for rows in ["customer_id,cover\n7,1.250\n", "customer_id\tcover\n7\t1,250\n"] {
        assert_eq!(updated(&table, rows), expected);
    }
}

#[test]
fn a_partition_with_no_sampled_row_still_makes_its_column_one_of_categories() {
    // Bins are fitted to the customers whose keys are lowest.
    let mut customers = Vec::from_iter(0..40_000);
    customers.sort_by_key(|&id| charter::CustomerId::from(id).key());
    let [most, last] = [&customers[..39_997], &customers[39_997..]].map(|rows| {
        let pay = arrow_array::UInt64Array::from(rows.to_vec());
        parquet_bytes(vec![ids(rows.to_vec()), column("pay", pay)], 1 << 20)
    });
    let export = folder(&[("branch=101/part-0.parquet", &most), ("branch=HQ/part-0.parquet", &last)]);
    let fitted = export.fit().unwrap();
    assert!(fitted.columns().zip(fitted.kinds()).eq([("pay", Kind::Numbers), ("branch", Kind::Categories)]));
    export.shards(&roster(10), &fitted).unwrap();
}

#[test]
fn a_few_rare_codes_do_not_turn_a_column_into_numbers() {
    let table = |rows: usize, code: &dyn Fn(usize) -> &'static str| {
        Export::csv(format!(
            "customer_id,branch\n{}",
            String::from_iter((0..rows).map(|id| format!("{id},{}\n", code(id))))
        ))
    };
    let fitted = table(400, &|id| ["A1", "101"][id % 2]).fit().unwrap();
    let read = |rows| table(rows, &|_| "31337").source().unwrap().for_each_binned(&fitted, |_| Ok(()));
    assert!([1, 999].map(read).iter().all(Result::is_ok));
    assert_refused(read(1000), &["`branch`", "trained on strings"]);
}

#[test]
fn sparks_timestamps_do_not_wrap_round() {
    // Days since 1970, of which the last is 9999-12-31.
    let days = [20_000, 21_000, 22_000, 2_932_896];
    let schema =
        parse_message_type("message spark { required int64 customer_id; required int96 ends; }").unwrap();
    let mut file = SerializedFileWriter::new(Vec::new(), schema.into(), Default::default()).unwrap();
    let mut group = file.next_row_group().unwrap();
    let mut customers = group.next_column().unwrap().unwrap();
    customers.typed::<Int64Type>().write_batch(&[0, 1, 2, 3], None, None).unwrap();
    customers.close().unwrap();
    let mut ends = group.next_column().unwrap().unwrap();
    let julian = days.map(|day| Int96::from(vec![0, 0, 2_440_588 + day as u32]));
    ends.typed::<Int96Type>().write_batch(&julian, None, None).unwrap();
    ends.close().unwrap();
    group.close().unwrap();

    let dates = || vec![ids(0..4), column("ends", arrow_array::Date32Array::from(days.to_vec()))];
    let table = Export::parquet(dates());
    assert_eq!(updated(&table, file.into_inner().unwrap()), updated(&table, parquet_bytes(dates(), 64)));
}

#[test]
fn a_duration_keeps_its_unit() {
    let ticks = |per_second: i64| vec![per_second, 60 * per_second, 3600 * per_second];
    let file = |tenure| parquet_bytes(vec![ids(0..3), tenure], 64);
    let nanos = file(column("tenure", arrow_array::DurationNanosecondArray::from(ticks(1_000_000_000))));
    let millis = file(column("tenure", arrow_array::DurationMillisecondArray::from(ticks(1000))));
    let table = Export::of("bank.parquet", &nanos);
    assert_eq!(updated(&table, millis), updated(&table, nanos));

    let bare = Export::parquet(vec![ids(0..3), column("tenure", arrow_array::Int64Array::from(ticks(1000)))]);
    assert_refused(table.shards(&roster(3), &bare.fit().unwrap()), &["`tenure`", "train afresh"]);
}

/// DuckDB writes a duration as its bare ticks, and so does pyarrow in CSV.
#[test]
fn bare_numbers_are_refused_in_a_column_of_durations_or_times() {
    let (file, ticks) = (|cells| parquet_bytes(vec![ids(0..3), cells], 64), vec![1000, 60_000, 3_600_000]);
    let bare = file(column("x", arrow_array::Int64Array::from(ticks.clone())));
    let durations = file(column("x", arrow_array::DurationMillisecondArray::from(ticks.clone())));
    let times = file(column("x", arrow_array::TimestampMillisecondArray::from(ticks)));
    let csv = bytes::Bytes::from("customer_id,x\n0,1000\n");
    for (trained, rows, words) in [
        (&durations, bare.clone().into(), "durations"),
        (&durations, csv, "durations"),
        (&times, bare.clone().into(), "times"),
    ] {
        let table = Export::of("bank.parquet", trained);
        let (bins, description) = (table.fit().unwrap(), Description::find(table.0.path(), "bank").unwrap());
        assert_refused(Export::of("bank.parquet", &bare).shards(&roster(3), &bins), &["`x`", words]);
        let rows = description.open_rows(Path::new("rows"), rows).unwrap();
        assert_refused(rows.whole_rows(true, &RowBinner::new(bins), 100).map(drop), &["`x`", words]);

        assert_eq!(updated(&table, "customer_id,x\n0,\n"), [data::MISSING]);
        assert_eq!(
            updated(&table, file(column("x", arrow_array::Int64Array::new_null(3)))),
            [data::MISSING; 3]
        );
    }
}

/// D55.
#[test]
fn dates_and_bare_numbers_never_stand_in_for_each_other_in_a_table_of_either_format() {
    let file = |cells| parquet_bytes(vec![ids(0..3), cells], 64);
    let bare = file(column("x", arrow_array::Int64Array::from(vec![1, 2, 3])));
    let typed = file(column("x", arrow_array::Date32Array::from(vec![1, 2, 3])));
    let text = b"customer_id,x\n0,1970-01-02\n1,1970-01-03\n2,1970-01-04\n".to_vec();
    let [numbers, dates] =
        [("bank.parquet", &bare), ("bank.csv", &text)].map(|(name, it)| Export::of(name, it));
    for (table, rows) in [(&numbers, &text), (&numbers, &typed), (&dates, &bare)] {
        let description = Description::find(table.0.path(), "bank").unwrap();
        let rows = description.open_rows(Path::new("rows"), rows.clone().into()).unwrap();
        assert_refused(rows.whole_rows(true, &RowBinner::new(table.fit().unwrap()), 100).map(drop), &["`x`"]);
    }
    assert_eq!(updated(&dates, typed), updated(&dates, text));
    assert_eq!(
        updated(&numbers, file(column("x", arrow_array::Date32Array::new_null(3)))),
        [data::MISSING; 3]
    );
}

/// D68.
#[test]
fn dates_that_text_writes_as_bare_numbers_are_refused() {
    let typed =
        parquet_bytes(vec![ids(0..3), column("x", arrow_array::Date32Array::from(vec![1, 2, 3]))], 64);
    let with_a_stray = b"customer_id,x\n0,1970-01-02\n1,1970-01-03\n2,1970-01-04\n3,0\n".to_vec();
    let [bare, mixed] =
        ["0,19700102\n1,19700103\n", "0,1970-01-02\n1,172800000\n"].map(|it| format!("customer_id,x\n{it}"));
    let with_codes = "customer_id,x\n0,1970-01-02\n1,1970-01-03\n2,0\n3,0\n4,0\n5,10000\n6,99991231\n";
    assert_eq!(updated(&Export::csv(with_codes), with_codes).len(), 7);
    // A small number may count days.
    let days = "customer_id,x\n0,1200\n";
    for table in [Export::of("bank.parquet", &typed), Export::csv(&with_a_stray)] {
        assert_refused(crate::exports::update(&table, days), &["`x`", "dates"]);
    }
    let cell = |id| if id < 10 { format!("{}", 40_000 + id) } else { format!("1970-01-{id}") };
    let with_many =
        format!("customer_id,x\n{}", String::from_iter((0..30).map(|id| format!("{id},{}\n", cell(id)))));
    let as_parquet =
        parquet_bytes(vec![ids(0..1), column("x", arrow_array::Int64Array::from(vec![19_700_102]))], 64);
    for table in [
        Export::of("bank.parquet", &typed),
        Export::of("bank.csv", &with_a_stray),
        Export::csv(with_codes),
        Export::csv(with_many),
    ] {
        // These are no dates, whether or not the bins' table had them.
        assert_eq!(updated(&table, "customer_id,x\n0,0\n1,9999\n2,99999999\n").len(), 3);
        let (description, bins) = (Description::find(table.0.path(), "bank").unwrap(), table.fit().unwrap());
        for rows in [bare.as_bytes(), mixed.as_bytes(), &as_parquet] {
            let rows = description.open_rows(Path::new("rows"), rows.to_vec().into()).unwrap();
            assert_refused(
                rows.whole_rows(true, &RowBinner::new(bins.clone()), 100).map(drop),
                &["`x`", "dates"],
            );
        }
        let next = Export::of("bank.csv", bare.as_bytes());
        let source = Description::find(next.0.path(), "bank").unwrap().open().unwrap();
        let sorted = data::SortedFile::read(&source, &bins, next.0.path(), &Default::default());
        assert_refused(sorted.map(drop), &["`x`", "dates"]);
    }
}

/// D71.
#[test]
fn small_amounts_with_stray_dates_take_a_larger_amount() {
    let cell = |id| if id < 2 { "1970-01-02".into() } else { format!("{id}") };
    let table = Export::csv(format!(
        "customer_id,x\n{}",
        String::from_iter((0..100).map(|id| format!("{id},{}\n", cell(id))))
    ));
    assert_eq!(updated(&table, "customer_id,x\n5,12000\n"), table.fit().unwrap().bin_numbers(&[12_000.0]));
}

/// D58.
#[test]
fn a_stray_cell_does_not_decide_whether_a_column_holds_dates() {
    let file = |cells| parquet_bytes(vec![ids(0..3), cells], 64);
    let bare = file(column("x", arrow_array::Int64Array::from(vec![1, 2, 3])));
    let typed = file(column("x", arrow_array::Date32Array::from(vec![1, 2, 3])));
    let numbers = b"customer_id,x\n0,1\n1,2\n2,3\n3,1970-01-05\n".to_vec();
    let dates = b"customer_id,x\n0,1970-01-02\n1,1970-01-03\n2,1970-01-04\n3,0\n".to_vec();
    for (text, alike, unlike) in [(numbers, &bare, &typed), (dates, &typed, &bare)] {
        let table = Export::of("bank.csv", &text);
        assert_eq!(updated(&table, alike.clone()), updated(&table, text)[..3]);
        let description = Description::find(table.0.path(), "bank").unwrap();
        let rows = description.open_rows(Path::new("rows"), unlike.clone().into()).unwrap();
        assert_refused(rows.whole_rows(true, &RowBinner::new(table.fit().unwrap()), 100).map(drop), &["`x`"]);
    }
}

/// D58.
#[test]
fn a_null_that_is_shaped_like_a_date_is_a_null() {
    for [first, second] in [["5", "7"], ["2026-01-31", "2026-02-28"]] {
        let with = |null: &str, other: &str| {
            format!("customer_id,x\n0,{first}\n1,{second}\n2,{null}\n3,{null}\n4,{other}\n").into_bytes()
        };
        let [zeros, empty] = [with("0000-00-00", "0000-00-00 00:00:00"), with("", "")].map(|text| {
            let table = Export::of("bank.csv", &text);
            (serde_json::to_value(table.fit().unwrap()).unwrap(), updated(&table, text))
        });
        assert_eq!(zeros, empty);
    }
}

/// That release gave the rows no metadata.
fn as_logged_by_2_0(rows: &[u8]) -> data::Rows {
    let batch = arrow_ipc::reader::StreamReader::try_new(rows, None).unwrap().next().unwrap().unwrap();
    let schema = arrow_schema::Schema::new(batch.schema().fields().clone());
    let mut stream = arrow_ipc::writer::StreamWriter::try_new(Vec::new(), &schema).unwrap();
    stream.write(&arrow_array::RecordBatch::try_new(schema.into(), batch.columns().into()).unwrap()).unwrap();
    data::Rows::from_bytes(&stream.into_inner().unwrap()).unwrap()
}

/// Release 2.0.0 took bare numbers for seconds, and its bins and updates outlive an upgrade.
#[test]
fn bins_of_an_earlier_release_still_read_the_seconds_that_it_acknowledged() {
    let seconds = vec![1, 60, 3600];
    let file = |cells| parquet_bytes(vec![ids(0..3), cells], 64);
    let durations = file(column("x", arrow_array::DurationSecondArray::from(seconds.clone())));
    let table = Export::of("bank.parquet", &durations);
    let bare = Export::of("bank.parquet", file(column("x", arrow_array::Int64Array::from(seconds))));
    let mut stored = serde_json::to_value(table.fit().unwrap()).unwrap();
    stored["columns"][0].as_object_mut().unwrap().remove("has_times");
    let earlier = RowBinner::new(serde_json::from_value(stored).unwrap());

    let description = Description::find(table.0.path(), "bank").unwrap();
    let update =
        description.open_rows(Path::new("rows"), "customer_id,x\n0,1\n1,60\n2,3600\n".into()).unwrap();
    let lately = update.whole_rows(true, &RowBinner::new(bare.fit().unwrap()), 100).unwrap()[0].to_bytes();
    // D53. These came under bins of bare numbers, in any unit, and a rollback then brought the earlier bins back.
    assert_eq!(earlier.unreadable(&data::Rows::from_bytes(&lately).unwrap().filter(&[true; 3])), ["x"]);

    let logged = &as_logged_by_2_0(&lately);
    assert_eq!(earlier.unreadable(logged), [""; 0]);
    assert_eq!(earlier.bin(logged), updated(&table, durations));
    // They take no more such rows, and new bins never guess.
    assert_refused(update.whole_rows(true, &earlier, 100).map(drop), &["`x`", "durations"]);
    assert_eq!(RowBinner::new(table.fit().unwrap()).unreadable(logged), ["x"]);
}

#[test]
fn nulls_that_are_typed_as_durations_fit_a_column_of_numbers() {
    let numbers =
        parquet_bytes(vec![ids(0..3), column("x", arrow_array::Int64Array::from(vec![1, 2, 3]))], 64);
    let nulls =
        parquet_bytes(vec![ids(3..6), column("x", arrow_array::DurationSecondArray::new_null(3))], 64);
    let table = folder(&[("part-0.parquet", &numbers), ("part-1.parquet", &nulls)]);
    table.shards(&roster(6), &table.fit().unwrap()).unwrap();
    assert_eq!(updated(&table, nulls), [data::MISSING; 3]);
}

#[test]
fn a_date_in_milliseconds_and_a_dictionary_of_durations_keep_their_units() {
    let file = |cells| parquet_bytes(vec![ids(0..3), cells], 64);
    let days = file(column("x", arrow_array::Date32Array::from(vec![1, 2, 3])));
    let millis =
        file(column("x", arrow_array::Date64Array::from(vec![86_400_000, 172_800_000, 259_200_000])));
    let table = Export::of("bank.parquet", &days);
    assert_eq!(updated(&table, millis), updated(&table, days));

    let (name, values) = column("x", arrow_array::DurationMillisecondArray::from(vec![1000, 2000, 3000]));
    let (plain, keys) = (file((name, values.clone())), arrow_array::Int32Array::from(vec![0, 1, 2]));
    let coded = file(column(name, arrow_array::DictionaryArray::new(keys, values)));
    let table = Export::of("bank.parquet", &plain);
    assert_eq!(updated(&table, coded), updated(&table, plain));
}

#[test]
fn an_update_that_two_dialects_would_read_differently_is_refused() {
    let table = Export::of("bank.toml", "source = \"cover.csv\"\ncsv = { decimal = \",\" }");
    let description = Description::find(table.0.path(), "bank").unwrap();
    let open =
        |cell| description.open_rows(Path::new("rows"), format!("customer_id,cover\n7,{cell}\n").into());
    assert_refused(open("31.337"), &["decimal point", "Parquet"]);
    assert_refused(open("\"31.337\""), &["decimal point", "Parquet"]);
    assert!(["1250", "\"1,25\"", "\"1.250,5\""].map(open).iter().all(Result::is_ok));
}

#[test]
fn an_update_that_lacks_the_tables_id_is_not_read_by_another_column() {
    for (ignore, header) in [("['customer_id']", "note"), ("[]", "PARTY")] {
        let table = Export::of("bank.toml", format!("source = 'rows.csv'\nid = 'party'\nignore = {ignore}"));
        let description = Description::find(table.0.path(), "bank").unwrap();
        let open =
            |id| description.open_rows(Path::new("rows"), format!("{id},customer_id,pay\n1,2,3\n").into());
        assert_eq!(open("party").unwrap().features(false), ["pay"]);
        match header {
            "PARTY" => assert!(open(header).unwrap().customers().unwrap().iter().eq([1.into()])),
            _ => assert_refused(open(header), &["party"]),
        }
    }
}

#[test]
fn a_plain_update_is_taken_although_the_tables_id_differs_from_it_only_in_case() {
    let table = Export::of("bank.toml", "source = 'rows.csv'\nid = 'CUSTOMER_ID'");
    let description = Description::find(table.0.path(), "bank").unwrap();
    let rows = description.open_rows(Path::new("rows"), "customer_id,pay\n1,2\n".into());
    assert_eq!(rows.unwrap().features(false), ["pay"]);
}

/// For how many of an update's customers the table has another row.
fn differing(table: &Export, rows: String) -> usize {
    let (source, binner) = (table.source().unwrap(), RowBinner::new(table.fit().unwrap()));
    let update = Description::find(table.0.path(), "bank").unwrap().open_rows(Path::new("rows"), rows.into());
    let mut comparison = data::Comparison::new(&source, &binner.preprocessing, true);
    update.unwrap().whole_rows(true, &binner, 100).unwrap().iter().for_each(|rows| comparison.update(rows));
    comparison.differing(&source).unwrap().len()
}

#[test]
fn a_table_has_an_update_only_if_their_categories_are_read_alike() {
    let name = |id: u64| ["NA", "lapsed  ", "lapsed", ""][id as usize % 4];
    let table = Export::parquet(vec![
        ids(0..400),
        column("state", StringArray::from_iter_values((0..400).map(name))),
    ]);
    let differing = |rows| differing(&table, format!("customer_id,state\n{rows}\n"));
    assert_eq!(differing("2,lapsed  \n3,NA"), 2);
    assert_eq!(differing("0,NA\n1,lapsed  \n2, lapsed\n3,NULL"), 0);
}

#[test]
fn a_table_has_an_update_whose_times_are_written_as_text() {
    // A minute after 2027 began, and some seconds and milliseconds more.
    let millis = || (0..60).map(|at| 1_798_761_660_000 + 1007 * at);
    let rows: String = (0..60).map(|at| format!("{at},2027-01-01 00:01:{at:02}.{:03}\n", 7 * at)).collect();
    let scaled = |by: i64| Vec::from_iter(millis().map(|it| it * by));
    for times in [
        column("paid", arrow_array::TimestampMillisecondArray::from(scaled(1))),
        column("paid", arrow_array::TimestampMicrosecondArray::from(scaled(1000))),
        column("paid", arrow_array::TimestampNanosecondArray::from(scaled(1_000_000))),
    ] {
        assert_eq!(
            differing(&Export::parquet(vec![ids(0..60), times]), format!("customer_id,paid\n{rows}")),
            0
        );
    }
}

#[test]
fn rows_in_json_are_not_taken_for_a_manifest() {
    let rows = parquet_bytes(vec![ids(0..30)], 64);
    let with = |name| folder(&[("branch=1/part-0.parquet", &rows), (name, b"{}")]).source().map(drop);
    assert_refused(with("branch=31337/part-00001-91bc.c000.json"), &["branch=*/part-00001-91bc.c000.json"]);
    assert!(["manifest.json", "export-Manifest.json", "schema.json"].map(with).iter().all(Result::is_ok));
}

#[test]
fn a_sign_may_come_before_a_currency() {
    let rows: String = (0..900).map(|id| format!("{id},{}\n", id * 10 - 4500)).collect();
    let table = Export::csv(format!("customer_id,balance\n{rows}"));
    let cells = |amount| updated(&table, format!("customer_id,balance\n7,\"{amount}\"\n"));
    for amount in ["-$1,209.50", "$-1209.50", "-€ 1209.50", "-£1209.50"] {
        assert_eq!(cells(amount), cells("-1209.5"), "{amount}");
    }
    assert_eq!(cells("+$1,209.50"), cells("1209.5"));
    for word in ["-$-9", "-$", "- 9"] {
        let fitted = Export::csv(format!("customer_id,balance\n1,{word}\n2,3\n")).fit().unwrap();
        assert!(fitted.kinds().eq([Kind::Categories]), "{word}");
    }
}

#[test]
fn a_parquet_tables_folder_may_name_a_category_na() {
    let table = |values: [&str; 2]| {
        let names = values.map(|value| format!("region={value}/part-0.parquet"));
        let [first, second] = [0..200, 200..400].map(|rows| parquet_bytes(vec![ids(rows)], 64));
        folder(&[(&names[0], &first), (&names[1], &second)])
    };
    let is_missing = |values: [&str; 2]| {
        updated(&table(values), format!("customer_id,region\n7,{}\n", values[0])) == [data::MISSING]
    };
    assert!(!is_missing(["NA", "EU"]));
    // DuckDB and Dask name the folder of nulls in these ways, and among numbers `NA` is no name.
    assert!([["NULL", "EU"], ["nan", "EU"], ["NA", "7"]].into_iter().all(is_missing));
}

#[test]
fn a_parquet_part_that_an_export_left_empty_is_refused() {
    let rows = parquet_bytes(vec![ids(0..30)], 64);
    let export = folder(&[("part-0.parquet", &rows), ("part-9.parquet", b"")]);
    assert!(export.source().is_err());
}

#[test]
fn a_count_of_days_is_refused_although_it_lies_between_two_of_the_tables_codes() {
    let table =
        Export::csv("customer_id,x\n0,1970-01-02\n1,1970-01-03\n2,0\n3,0\n4,0\n5,10000\n6,99991231\n");
    assert_refused(crate::exports::update(&table, "customer_id,x\n0,1200\n"), &["`x`, row 1", "bare number"]);
    let with = |codes: &[u64]| {
        let cell = |id: usize| codes.get(id).map_or(format!("1980-01-{}", 10 + id % 20), u64::to_string);
        let rows = format!(
            "customer_id,x\n{}",
            String::from_iter((0..400).map(|id| format!("{id},{}\n", cell(id))))
        );
        let table = Export::csv(&rows);
        assert_eq!(updated(&table, rows).len(), 400, "a table's own rows are sound");
        crate::exports::update(&table, "customer_id,x\n0,1200\n").is_ok()
    };
    assert!(!with(&[0, 7, 99, 9998, 9999]) && with(&[0, 1200, 9999]));
    // So many numbers are counts themselves.
    assert!(with(&Vec::from_iter((0..100).map(|it| 7 + 17 * it))));
}

#[test]
fn a_rare_code_among_dates_is_taken_in_an_update_though_the_sample_missed_it() {
    let codes = [0, 9999, 11, 22, 33, 44, 55, 66];
    let cell = |id: usize| codes.get(id).map_or(format!("1980-01-{}", 10 + id % 20), u64::to_string);
    let rows = |count| {
        format!("customer_id,x\n{}", String::from_iter((0..count).map(|id| format!("{id},{}\n", cell(id)))))
    };
    assert_eq!(updated(&Export::csv(rows(150_000)), rows(codes.len())).len(), codes.len());
}
