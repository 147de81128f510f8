//! Files that could be read in two ways are read as their owner meant them, or refused.

use std::fs;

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
        for second in ["\"Toms Ltd", "Toms 5\" Ltd", "\"Toms Ltd\""] {
            assert_refused(customers("\"Best Bakery", second, end), &["row 30000", "stray quote"]);
        }
        for sound in ["\"Best\" Bakery", "5\" Ltd", "\"Best,\n\"\"Bakery\"\"\"", "\"\""] {
            assert_eq!(customers(sound, sound, end).unwrap(), 70_000);
        }
    }
    for row in ["1,\"31337", "1,31337\""] {
        let export = Export::csv(format!("customer_id,\"employer\n{row}\n2,Acme\n"));
        assert_refused(export.source(), &["line break", "header"]);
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
    assert_refused(with("data").source(), &["holds data,"]);
}
