//! A table that is read in pieces, and by its pages' codes, gives what reading it row after row does.

use std::{
    collections::HashMap,
    fmt::Write,
    ops::Range,
    path::Path,
    sync::{Arc, Mutex},
};

use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use arrow_cast::cast;
use arrow_schema::{DataType, TimeUnit};
use bytes::Bytes;
use charter::{CustomerId, Digest};
use data::{
    DataError, Description, Doubt, Entry, Helpers, Preprocessing, Problem, Question, SortedFile, Source,
    Storage, Table,
};
use parquet::{
    arrow::ArrowWriter,
    basic::Compression,
    file::properties::{WriterProperties, WriterPropertiesBuilder, WriterVersion},
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::support::*;

type Cells = HashMap<charter::CustomerKey, Vec<u8>>;

/// In one pass, by the parquet crate's own reader.
fn in_order(export: &Export, bins: &Preprocessing) -> Result<(Cells, Vec<Doubt>), DataError> {
    let mut cells = Cells::new();
    let doubts = export.source()?.for_each_of_table(bins, |binned| {
        cells.extend(
            binned.keys().iter().copied().zip(binned.cells.chunks(bins.columns().len()).map(Vec::from)),
        );
        Ok(())
    })?;
    Ok((cells, doubts))
}

fn sorted(export: &Export, bins: &Preprocessing) -> Result<SortedFile, DataError> {
    SortedFile::read(&export.source()?, bins, export.0.path(), &false.into())
}

fn assert_read_alike(export: &Export, bins: &Preprocessing, rows: u64) -> Vec<Doubt> {
    let ((cells, expected), roster, mut shards) = (in_order(export, bins).unwrap(), roster(rows), Vec::new());
    let keep = |shard| {
        shards.push(shard);
        Ok(())
    };
    let (_, doubts) = sorted(export, bins).unwrap().into_shards(&roster, &false.into(), keep).unwrap();
    let table = Table::new(bins.clone(), shards).unwrap();
    assert_eq!((cells.len() as u64, &doubts), (rows, &expected));
    assert!(cells.iter().all(|(key, cells)| table.cells(roster.row_of_key(key).unwrap()) == cells));
    doubts
}

/// Every type, with few and many values, and with no nulls, scattered ones, and long runs of them.
fn every_kind(rows: u64, properties: WriterPropertiesBuilder) -> Vec<u8> {
    use DataType::*;
    let time = Timestamp(TimeUnit::Microsecond, None);
    let kinds = [
        Boolean,
        Int8,
        UInt8,
        Int16,
        Int32,
        UInt32,
        Int64,
        Float32,
        Float64,
        Date32,
        time,
        Decimal128(12, 2),
        Utf8,
    ];
    let mut columns = vec![("customer_id".to_owned(), ids(0..rows).1, false)];
    for (seed, (kind, values)) in
        (0..).zip(kinds.iter().flat_map(|kind| [2, 100, 30_000].map(|values| (kind, values))))
    {
        let number = |row: u64| {
            let lot = xxh3_64_with_seed(&(row - row % (1 + row / 500 % 3 * 20)).to_le_bytes(), seed);
            let is_null = [false, lot >> 61 == 0, row / 700 % 2 == 1][((seed + seed / 3) % 3) as usize];
            (!is_null).then_some((lot % values) as i64 - i64::from(kind.is_signed_integer()))
        };
        let cells: ArrayRef = match kind {
            Utf8 => {
                column(
                    "",
                    StringArray::from_iter((0..rows).map(|row| number(row).map(|it| format!("né {it}")))),
                )
                .1
            }
            _ => cast(&Int64Array::from_iter((0..rows).map(number)), kind).unwrap(),
        };
        columns.push((format!("c{seed}"), cells.clone(), cells.null_count() > 0));
    }
    let batch = RecordBatch::try_from_iter_with_nullable(columns).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build())).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

#[test]
fn every_encoding_gives_the_same_bins_and_cells() {
    let (usual, second) = (WriterProperties::builder, WriterVersion::PARQUET_2_0);
    let mut first = None;
    for properties in [
        usual().set_writer_version(second).set_dictionary_enabled(false),
        usual().set_compression(Compression::SNAPPY).set_max_row_group_row_count(Some(3_001)),
        usual().set_dictionary_enabled(false).set_data_page_row_count_limit(333).set_write_batch_size(111),
        usual().set_dictionary_page_size_limit(2_000),
        // Its dictionaries overflow into an encoding that only the crate reads, and some do so after the first batch.
        usual().set_writer_version(second).set_dictionary_page_size_limit(23_000),
    ] {
        let export = Export::of("bank.parquet", every_kind(24_000, properties));
        let bins = export.fit().unwrap();
        assert_read_alike(&export, &bins, 24_000);
        assert!(*first.get_or_insert(bins.clone()) == bins);
    }
}

#[test]
fn a_damaged_page_is_refused_or_read_as_the_crate_reads_it() {
    let sound = every_kind(150, WriterProperties::builder());
    let bins = Export::of("bank.parquet", &sound).fit().unwrap();
    for at in (1_400..sound.len() / 2).step_by(23) {
        let mut damaged = sound.clone();
        damaged[at] ^= 1 << (at % 8);
        let export = Export::of("bank.parquet", damaged);
        match (in_order(&export, &bins), sorted(&export, &bins)) {
            (Ok((cells, _)), Ok(file)) => {
                assert!(file.cells_of(&cells.keys().copied().collect()).unwrap() == cells, "{at}")
            }
            (Ok((cells, _)), Err(error)) => assert!(cells.len() < 150, "{at}: {error}"),
            (Err(error), file) => assert!(file.is_err_and(|it| it.is_bad_input()), "{at}: {error}"),
        }
    }
}

const LONG: u64 = 210_000;

fn three_stretches(id: impl Fn(u64) -> u64, cell: impl Fn(u64) -> &'static str) -> Export {
    let cells = column("x", StringArray::from_iter_values((0..LONG).map(cell)));
    Export::of("bank.parquet", parquet_bytes(vec![ids((0..LONG).map(id)), cells], 100_000))
}

#[test]
fn what_one_stretch_shows_holds_for_the_later_ones() {
    let fitted_to = |cells: [&'static str; 2]| {
        Export::parquet(vec![ids(0..50), column("x", StringArray::from(cells.repeat(25)))]).fit().unwrap()
    };
    let (dates, names) = (fitted_to(["2026-01-02", "2026-02-01"]), fitted_to(["north", "south"]));
    let with = |late| {
        three_stretches(
            |row| row,
            move |row| {
                if row == 0 {
                    "31/01/2026"
                } else if row == 100_000 {
                    late
                } else {
                    "01/02/2026"
                }
            },
        )
    };
    let (settled, contradicted) = (with("01/02/2026"), with("01/31/2026"));
    let novel = three_stretches(
        |row| row,
        |row| if row == 205_000 { "east" } else { ["north", "south"][row as usize % 2] },
    );
    let repeated = three_stretches(|row| if row == 200_500 { 7 } else { row }, |_| "north");
    for threads in [1, 3] {
        on_threads(threads, || {
            assert_read_alike(&settled, &dates, LONG);
            assert_refused(sorted(&contradicted, &dates), &["row 100001", "order of day and month"]);
            assert!(assert_read_alike(&novel, &names, LONG)[0].to_string().contains("row 205001"));
            assert_refused(sorted(&repeated, &names), &["row 200501", "row 8"]);
        });
    }
}

#[test]
fn csv_may_be_cut_within_quotes_and_its_rows_keep_their_numbers() {
    let (note, mut csv) = ("a line of a long note\r\n".repeat(100), String::from("customer_id,note,x\n"));
    (0..6_000).for_each(|id| writeln!(csv, "{id},\"{note}\",{}", id % 2).unwrap());
    let export = Export::csv(csv.clone() + "Total,,3000\n");
    let (bins, key) = (export.fit().unwrap(), |id| CustomerId::from(id).key());
    for threads in [1, 3] {
        let (cells, _) = on_threads(threads, || in_order(&export, &bins)).unwrap();
        assert!(cells.len() == 6_000 && cells[&key(0)] != cells[&key(1)]);
        assert!((0..6_000).all(|id| cells[&key(id)] == cells[&key(id % 2)]));
    }
    for (last, phrase) in
        [("6000,a\n", "has 2 cells"), ("6000,\"a,1\n", "never ends"), ("6000,\"a,1\n6001,\"b,0\n", "quote")]
    {
        assert_refused(
            on_threads(3, || Export::csv(csv.clone() + last).source()?.customers()),
            &["row 6001", phrase],
        );
    }
}

#[test]
fn csv_is_cut_into_stretches_only_where_they_give_the_same_rows() {
    let rows = |ids: Range<u32>, note: &str| {
        String::from_iter(ids.map(|id| format!("{id},\"{note}\",{}\r\n", id % 7)))
    };
    let (plain, broken) = ("a note ".repeat(300), "a note\n".repeat(300));
    let file = |rows: String| format!("\u{feff}customer_id,note,x\r\n{rows}");
    for (csv, stretches) in [
        (file(rows(0..4_500, &plain)), 3),
        (file(rows(0..4_500, &broken)), 1),
        (file(rows(0..4_500, &plain) + "Total,,9\r\n"), 1),
    ] {
        let export = Export::csv(csv);
        let (whole, bins) = (export.source().unwrap(), export.fit().unwrap());
        let (cut, (cells, _)) = (whole.clone().cut_text(), in_order(&export, &bins).unwrap());
        assert_eq!((cut.stretches().len(), cells.len()), (stretches, 4_500));
        assert_eq!(Preprocessing::fit(&cut, true).unwrap(), bins);
        let (file, digest) =
            SortedFile::read_joined(&cut, &bins, None, export.0.path(), &false.into()).unwrap();
        assert!(file.cells_of(&cells.keys().copied().collect()).unwrap() == cells);
        assert_eq!(digest, whole.digest().unwrap());
    }
    let export = Export::csv(file(rows(0..4_500, &plain) + &rows(2_500..2_501, "")));
    assert_refused(Preprocessing::fit(&export.source().unwrap().cut_text(), true), &["row 4501", "row 2501"]);
}

#[test]
fn a_sample_and_a_digest_from_another_machine_are_the_same() {
    struct Machine(Source);
    impl Helpers for Machine {
        fn ask(&self, questions: Vec<Question>) -> Box<dyn Iterator<Item = Option<Bytes>>> {
            let answers = questions.iter().map(|question| Some(self.0.answer(question).unwrap()));
            Box::new(Vec::from_iter(answers).into_iter())
        }
    }
    let export = Export::of("bank.parquet", every_kind(3000, WriterProperties::builder()));
    let source = export.source().unwrap();
    let helped = source.clone().helped_by(Arc::new(Machine(source.clone())));
    assert_eq!(Preprocessing::fit(&helped, true).unwrap(), export.fit().unwrap());
    assert_eq!(helped.digest().unwrap(), source.digest().unwrap());
}

#[test]
fn a_remote_table_is_fetched_once_and_has_the_digest_of_its_pieces() {
    struct Remote(Bytes, Mutex<Vec<u64>>);
    impl Storage for Remote {
        fn list(&self) -> Result<Vec<Entry>, Problem> {
            self.0.list()
        }

        fn read(&self, file: &Entry, range: Range<u64>) -> Result<Bytes, Problem> {
            self.1.lock().unwrap().push(range.end - range.start);
            self.0.read(file, range)
        }

        fn is_remote(&self) -> bool {
            true
        }
    }
    let numbers = |seed| {
        Int64Array::from_iter_values(
            (0..LONG).map(move |row| (xxh3_64_with_seed(&row.to_le_bytes(), seed) >> 1) as i64),
        )
    };
    let columns = (0..5).map(|at| column(["a", "b", "c", "d", "e"][at], numbers(at as u64)));
    let parquet = parquet_bytes([ids(0..LONG)].into_iter().chain(columns).collect(), 100_000);
    // The last piece is a short leaf, a whole one, or a byte more.
    let csv = |bytes: usize| format!("{:\n<bytes$}", "customer_id,x\n1,2\n2,3\n").into_bytes();
    let longer = |more: usize| [csv(65_535), vec![b'\n'; more]].concat();
    for file in [parquet, csv(100), longer(1), longer(2)] {
        let pieces = Vec::from_iter(file.chunks(8 << 20).map(|piece| ("", Digest::of(piece))));
        let (remote, scratch) =
            (Arc::new(Remote(file.into(), Mutex::default())), tempfile::tempdir().unwrap());
        let source = Description::at(Path::new("table")).unwrap().open_in(remote.clone()).unwrap();
        let expected = Preprocessing::fit(&source, true).unwrap();
        assert_eq!(source.digest().unwrap(), Digest::of_json(&pieces));

        remote.1.lock().unwrap().clear();
        let source = source.fetched_once();
        assert_eq!(Preprocessing::fit(&source, true).unwrap(), expected);
        let (_, digest) =
            SortedFile::read_joined(&source, &expected, None, scratch.path(), &false.into()).unwrap();
        assert_eq!(digest, Digest::of_json(&pieces));
        let reads = remote.1.lock().unwrap();
        assert!(
            reads.len() <= 3 && reads.iter().sum::<u64>() <= remote.0.len() as u64 * 102 / 100,
            "{reads:?}"
        );
    }
}

#[test]
fn ids_that_wait_on_the_disk_keep_their_labels_and_a_repeat_among_them_is_found() {
    const ROWS: u64 = 320_000;
    let export = |last: u64| {
        let numbers = || (0..ROWS).chain([last]);
        let ids = StringArray::from_iter_values(numbers().map(|it| format!("{it:x>120}")));
        let labels = Int64Array::from_iter_values(numbers().map(|it| (it % 3 == 0).into()));
        let file = parquet_bytes(vec![column("customer_id", ids), column("default", labels)], 100_000);
        Export::of("bank.parquet", file)
    };
    let (customers, labels) = export(ROWS).source().unwrap().labels().unwrap();
    assert_eq!(roster_of(&customers).len() as u64, ROWS + 1);
    let label = |id: CustomerId| Some(id.as_str().trim_start_matches('x').parse::<u64>().unwrap() % 3 == 0);
    assert!(customers.iter().map(label).eq(labels));
    assert_refused(export(7).source().unwrap().labels(), &["row 320001"]);
}
