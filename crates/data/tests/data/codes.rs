//! Codes for "no value", and what mainframes and Oracle write.

use std::time::{Duration, Instant};

use arrow_array::{Decimal128Array, Float32Array, Int64Array};
use data::{Description, Kind, MISSING, Preprocessing, RowBinner};

use crate::{exports::*, support::*};

const MANY: u64 = 4000;

/// Scores from 300 to 850, but for one customer in fifty.
fn scores<'a>(codes: &'a [&str]) -> impl Fn(u64) -> String + 'a {
    |id| {
        if id % 50 == 0 {
            codes[id as usize / 50 % codes.len()].into()
        } else {
            (300 + id * 7 % 551).to_string()
        }
    }
}

fn inputs(table: &Export) -> Vec<Vec<f32>> {
    table.inputs(&roster(MANY)).unwrap()
}

fn outline(table: &Export) -> String {
    let deadline = Instant::now() + Duration::from_secs(86_400);
    table.source().unwrap().survey(false, deadline).unwrap().columns["x"].clone()
}

#[test]
fn each_tied_value_far_from_the_rest_has_an_input_of_its_own_and_no_rank() {
    let empty = inputs(&Export::csv(text(',', MANY, scores(&[""]))));
    for codes in [&["7777", "8888", "9999"][..], &["-1"], &["999", "998"], &["-99999", "9999999"]] {
        let table = Export::csv(text(',', MANY, scores(codes)));
        let rows = inputs(&table);
        assert!(rows.iter().zip(&empty).all(|(row, empty)| row[0] == empty[0]), "{codes:?}");
        for (id, row) in rows.iter().enumerate() {
            assert_eq!((row.len(), row[1..].iter().sum::<f32>() > 0.0), (1 + codes.len(), id % 50 == 0));
        }
        assert!((1..codes.len()).all(|nth| rows[50 * nth] != rows[0]));
        assert_ne!(update_cell(&table, codes[0]).unwrap().0, update_cell(&table, "850").unwrap().0);
        assert!(outline(&table).contains("to 840, with"), "{}", outline(&table));
    }
}

#[test]
fn a_long_tail_a_cap_and_a_spike_at_zero_are_no_codes() {
    let shapes: [fn(u64) -> u64; 4] = [
        |id| 1_000_000 / (id + 1),
        |id| id.min(3000),
        |id| id.saturating_sub(2000),
        |id| [0, 1, 100][id as usize % 3],
    ];
    for shape in shapes {
        assert_eq!(Export::csv(text(',', MANY, |id| shape(id).to_string())).fit().unwrap().inputs(), 1);
    }
}

#[test]
fn a_declared_code_is_an_empty_cell_in_every_format() {
    let empty = inputs(&Export::csv(text(',', MANY, scores(&[""]))));
    let number = |id| scores(&["9999"])(id).parse::<i64>().unwrap();
    let whole = column("x", Int64Array::from_iter_values((0..MANY).map(number)));
    let floats = (0..MANY).map(|id| if id % 50 == 0 { -99.9 } else { number(id) as f32 });
    let typed = [whole, column("x", Float32Array::from_iter_values(floats))];
    let files = typed.map(|cells| parquet_bytes(vec![ids(0..MANY), cells], 1000));
    let csv = text(',', MANY, scores(&["9999", "9999.0", "\"9,999\"", " No Score", "-99.90"])).into_bytes();
    for toml in ["missing = [9999, -99.9, 'no score']", "missing = { X = [9999, -99.9, 'no score'] }"] {
        for file in files.iter().chain([&csv]) {
            let table = described(toml, file);
            assert_eq!(inputs(&table), empty);
            assert!(outline(&table).ends_with("2% missing"));
            for rows in ["customer_id,x\n9999,no score\n", r#"{"customer_id": 9999, "x": 9999}"#] {
                assert_eq!(update(&table, rows).unwrap(), (vec![MISSING], String::new()));
            }
        }
    }
    assert_refused(described("missing = { y = [1] }", &csv).source(), &["no column `y`", "`missing`"]);
    assert_refused(described("missing = 9999", &csv).source(), &["`missing` must be a list"]);
}

#[test]
fn a_code_that_was_logged_before_it_was_declared_is_null_after_the_next_training() {
    let csv = text(',', MANY, scores(&["9999"]));
    let (before, after) = (described("", &csv), described("missing = [9999]", &csv));
    let logged = take(&before, &RowBinner::new(before.fit().unwrap()), "customer_id,x\n7,9999\n").unwrap();
    let stored = serde_json::to_string(&after.fit().unwrap()).unwrap();
    assert_eq!(
        RowBinner::new(serde_json::from_str::<Preprocessing>(&stored).unwrap()).bin(&logged[0]),
        [MISSING]
    );
    assert_ne!(before.source().unwrap().shape(), after.source().unwrap().shape());
}

#[test]
fn a_mainframes_times_and_signs_are_read_as_the_plain_ones_are() {
    type Spelling = fn(u64) -> String;
    let iso: Spelling = |id| format!("{}-03-14 21:30:00", 1990 + id % 30);
    let signed: Spelling = |id| format!("{}{id}.50", ["", "-"][id as usize % 2]);
    let day: Spelling = |id| format!("{}-03-14", 1990 + id % 30);
    let spellings: [(&str, Spelling, Spelling); 6] = [
        ("", iso, |id| format!("{}-03-14-21.30.00.000000", 1990 + id % 30)),
        ("", iso, |id| format!("14-MAR-{} 09.30.00.000000 PM", 1990 + id % 30)),
        ("", signed, |id| format!("{id:07}.50{}", ["+", "-"][id as usize % 2])),
        ("csv.dates = '%d-%b-%y'", day, |id| format!("14-MAR-{:02}", (90 + id % 30) % 100)),
        ("csv.dates = '%Y%m%d'", day, |id| format!("{}0314", 1990 + id % 30)),
        ("csv.dates = { x = '%Y%m%d%H%M' }", iso, |id| format!("{}03142130", 1990 + id % 30)),
    ];
    for (toml, plain, written) in spellings {
        let (plain_table, table) =
            (Export::csv(text(',', MANY, plain)), described(toml, text(',', MANY, written)));
        assert!(table.fit().unwrap().kinds().eq([Kind::Numbers]), "{}", written(0));
        assert_eq!(inputs(&table), inputs(&plain_table));
        for cell in [plain(7), written(7)] {
            assert_eq!(update_cell(&table, &cell).unwrap(), update_cell(&plain_table, &plain(7)).unwrap());
        }
    }
    let typed =
        column("x", Int64Array::from_iter_values((0..MANY as i64).map(|id| (1990 + id % 30) * 10_000 + 314)));
    let table = described("csv.dates = '%Y%m%d'", parquet_bytes(vec![ids(0..MANY), typed], 1000));
    assert_eq!(inputs(&table), inputs(&Export::csv(text(',', MANY, day))));
    assert_refused(described("csv.dates = 'dd/mm/yyyy'", "").source(), &["`csv.dates` must be"]);
}

#[test]
fn an_id_of_oracles_type_is_read_if_it_is_whole() {
    let oracle = |scale: u32, extra: i128| {
        let ids = Decimal128Array::from_iter_values([42, 43].map(|id| id * 10_i128.pow(scale) + extra));
        let ids = column("customer_id", ids.with_precision_and_scale(38, scale as i8).unwrap());
        Export::parquet(vec![ids, column("x", Int64Array::from(vec![1, 2]))])
    };
    let customers = |table: Export| table.source()?.customers().map(|it| Vec::from_iter(it.iter()));
    for scale in [2, 10, 18] {
        assert_eq!(customers(oracle(scale, 0)).unwrap(), customers(oracle(0, 0)).unwrap());
        assert_refused(customers(oracle(scale, 1)), &["row 1", "fraction"]);
    }
    let as_text = described("id_form.integers = true", "customer_id,x\n42.0000000000,1\n43.0000000000,2\n");
    assert_eq!(customers(as_text).unwrap(), customers(oracle(0, 0)).unwrap());
}

#[test]
fn an_id_that_has_lost_a_zero_is_refused_also_if_the_table_wrote_plain_integers() {
    let table = described("id_form.remove = '.'", text(',', MANY, |id| (id % 3).to_string()));
    assert_refused(update(&table, "customer_id,x\n2.71,1\n"), &["row 1", "decimals"]);
    let rows = take(&table, &RowBinner::new(table.fit().unwrap()), "customer_id,x\n2.710,1\n").unwrap();
    assert_eq!(rows[0].customer(0).as_str(), "2710");
}

#[test]
fn a_description_with_none_of_the_later_lines_keeps_the_digests_that_stores_hold() {
    let toml = "ignore = ['_change_type']\ncsv = { dates = 'day-first' }";
    let table = described(toml, "customer_id,x,_change_type\n1,2,insert\n");
    let digests = [
        table.source().unwrap().description_digest().unwrap(),
        Description::find(table.0.path(), "bank").unwrap().shape(),
    ];
    assert_eq!(
        digests.map(|it| it.to_string()),
        [
            "3f5ce28db69a2e19eb5556f43730565aaa34ba76bf9d050b3dff0835b7ae7ad7",
            "bfd0490fefc53a0ce6eb5641ca6b546862f7c52fcd8432c3f869ef2ba2627a5e"
        ]
    );
}
