//! However a feed marks the kind of change, its rows are obeyed or refused, and alike in every format.

use arrow_array::{Int64Array, StringArray};
use data::{DataError, Description, LoneRow, MISSING, RowBinner};

use crate::{exports::*, support::*};

/// Each tool's columns, with their cells in a deleted row, in a live one, and in any old image.
const FEEDS: [(&str, &str, &str, Option<&str>); 12] = [
    ("_change_type", "delete", "update_postimage", Some("update_preimage")),
    ("_CHANGE_TYPE", "DELETE", "UPDATE_AFTER", Some("UPDATE_BEFORE")),
    ("__$operation", "1", "4", Some("3")),
    ("METADATA$ACTION,METADATA$ISUPDATE", "DELETE,false", "INSERT,true", Some("DELETE,true")),
    ("METADATA_ACTION,METADATA_ISUPDATE", "DELETE,false", "INSERT,true", Some("DELETE,true")),
    ("header__change_oper", "D", "U", Some("B")),
    ("SYS_CHANGE_OPERATION", "D", "I", None),
    ("__op", "d", "r", None),
    ("_ab_cdc_deleted_at", "2026-01-31T09:30:00Z", "", None),
    ("_sdc_deleted_at", "2026-01-31 09:30:00", "", None),
    ("_hoodie_is_deleted", "true", "false", None),
    ("Op", "D", "U", Some("-U")),
];

pub fn table(toml: &str) -> Export {
    described(toml, text(',', ROWS, |id| (id % 3).to_string()))
}

/// CSV with no quotes, and the same rows as Parquet and as NDJSON.
pub fn formats(csv: &str) -> [Vec<u8>; 3] {
    let lines = Vec::from_iter(csv.lines().map(|line| Vec::from_iter(line.split(','))));
    let (names, rows) = (&lines[0], &lines[1..]);
    let typed = |(at, name): (usize, &&str)| {
        let (name, cells) = (&*name.to_string().leak(), || rows.iter().map(|row| row[at]));
        match cells().map(str::parse::<i64>).collect::<Result<Vec<_>, _>>() {
            Ok(numbers) => column(name, Int64Array::from(numbers)),
            Err(_) => {
                column(name, StringArray::from_iter(cells().map(|it| Some(it).filter(|it| !it.is_empty()))))
            }
        }
    };
    let object = |row: &Vec<&str>| {
        let members = names.iter().zip(row).map(|(name, cell)| format!("\"{name}\": \"{cell}\""));
        format!("{{{}}}\n", Vec::from_iter(members).join(", "))
    };
    let parquet = parquet_bytes(names.iter().enumerate().map(typed).collect(), 64);
    [csv.into(), parquet, String::from_iter(rows.iter().map(object)).into()]
}

/// Each customer with their cell, as an embedder takes them. A grader must read the same.
pub fn served(table: &Export, rows: impl AsRef<[u8]>) -> Result<Vec<(String, u8)>, DataError> {
    let (binner, rows) = (RowBinner::new(table.fit()?), rows.as_ref().to_vec());
    let mut graded = Vec::new();
    let grade = |source: data::Source| {
        source.for_each_binned(&binner.preprocessing, |binned| {
            graded.extend(binned.cells);
            Ok(())
        })
    };
    let by_grader =
        table.source()?.kept_shape().open_rows("rows".as_ref(), rows.clone().into()).and_then(grade);
    let pieces = take(table, &binner, rows);
    assert_eq!(by_grader.is_ok(), pieces.is_ok(), "{by_grader:?}");
    let rows = pieces?.remove(0);
    assert_eq!(graded, binner.bin(&rows));
    assert_eq!(rows.withdrawn(), Vec::from_iter(graded.iter().map(|&cell| cell == MISSING)));
    let mut served = Vec::from_iter(rows.customers().map(|it| it.to_string()).zip(graded));
    served.sort();
    Ok(served)
}

pub fn plain(table: &Export, rows: &str) -> Vec<(String, u8)> {
    served(table, format!("customer_id,x,__deleted\n{rows}")).unwrap()
}

#[test]
fn every_tools_deletions_and_old_images_are_obeyed_in_every_format_and_order() {
    let table = table("change_marks = { op = true }");
    let expected = plain(&table, "7,2,false\n8,1,true\n");
    for (names, deleted, live, old) in FEEDS {
        let mut lines = vec![format!("7,2,{live}\n"), format!("8,1,{deleted}\n")];
        lines.extend(old.map(|old| format!("7,0,{old}\n")));
        for _ in 0..2 {
            for rows in formats(&format!("customer_id,x,{names}\n{}", lines.concat())) {
                assert_eq!(served(&table, rows).unwrap(), expected, "{names}");
            }
            lines.reverse();
        }
        let as_table =
            described("change_marks = { op = true }", format!("customer_id,x,{names}\n{}", lines.concat()));
        assert!(as_table.fit().unwrap().columns().eq(["x"]));
        assert_eq!(as_table.source().unwrap().customers().unwrap().len(), 1, "{names}");
        for rows in old.into_iter().flat_map(|old| formats(&format!("customer_id,x,{names}\n7,0,{old}\n"))) {
            assert_refused(served(&table, rows), &["row 1", "before a change"]);
        }
    }
    for word in ["t", "31337"] {
        assert_refused(served(&table, format!("customer_id,x,__op\n7,0,{word}\n")), &["`__op`, row 1"]);
    }
}

#[test]
fn a_feeds_own_order_outranks_that_of_its_lines() {
    let table = table("");
    let delta = "customer_id,x,_change_type,_commit_version\n7,2,update_postimage,10\n7,1,update_preimage,10\n\
                 7,1,insert,9\n8,1,delete,10\n8,1,insert,9\n9,2,insert,9\n9,0,delete,9\n";
    let snowflake =
        "customer_id,x,METADATA$ACTION\n7,2,INSERT\n7,1,DELETE\n8,1,DELETE\n9,0,DELETE\n9,2,INSERT\n";
    for rows in [delta, snowflake].into_iter().flat_map(formats) {
        assert_eq!(served(&table, rows).unwrap(), plain(&table, "7,2,\n8,1,true\n9,2,\n"));
    }
    assert_refused(served(&table, "customer_id,x,__op\n7,1,u\n7,2,u\n"), &["row 2", "duplicate"]);
    let cut = "customer_id,x,_change_type,_commit_version\n7,1,insert,9\n7,1,update_preimage,10\n";
    assert_refused(served(&table, cut), &["row 2", "before a change"]);
}

#[test]
fn a_plain_name_takes_no_row_away_until_its_owner_says_what_it_is() {
    let marks =
        [("Op", "D"), ("op_type", "D"), ("operation", "delete"), ("is_deleted", "1"), ("type", "delete")];
    for (name, cell) in marks.into_iter().chain([("deleted_at", "2026-01-31"), ("op", "T")]) {
        for rows in formats(&format!("customer_id,x,{name}\n7,2,{cell}\n")) {
            assert_refused(served(&table(""), &rows), &[&format!("`{name}`, row 1"), "change_marks"]);
            let is_none = table(&format!("change_marks = {{ {name} = false }}"));
            assert_eq!(served(&is_none, &rows).unwrap(), plain(&is_none, "7,2,\n"));
            if cell != "T" {
                let is_one = table(&format!("change_marks = {{ {name} = true }}"));
                assert_eq!(served(&is_one, &rows).unwrap(), plain(&is_one, "7,2,true\n"));
            }
        }
    }
    assert_refused(served(&table(""), "customer_id,x,__operation\n7,2,1\n"), &["`__operation`, row 1"]);
    assert_eq!(served(&table(""), "customer_id,x,Op\n7,2,U\n").unwrap(), plain(&table(""), "7,2,\n"));
}

pub fn with_column(toml: &str, name: &str, cells: &[&str]) -> Export {
    let rows = (0..ROWS as usize).map(|id| format!("{id},{},{}\n", id % 3, cells[id % cells.len()]));
    described(toml, format!("customer_id,x,{name}\n{}", String::from_iter(rows)))
}

#[test]
fn a_table_is_held_to_the_same_and_to_ignore_a_mark_does_not_hide_it() {
    let read = |table: Export| table.inputs(&roster(ROWS));
    assert_refused(read(with_column("", "Op", &["I", "U", "D"])), &["`Op`, row 3", "change_marks"]);
    assert_refused(read(with_column("ignore = ['Op']", "Op", &["I", "D"])), &["`Op`, row 2"]);
    assert_refused(read(with_column("", "is_deleted", &["false", "true"])), &["`is_deleted`, row 2"]);
    let loaded = with_column("", "Op", &["I"]);
    assert_refused(update(&loaded, "customer_id,x,Op\n7,2,D\n"), &["`Op`, row 1"]);
    let ignored = with_column("ignore = ['_change_type']", "_change_type", &["insert", "delete"]);
    assert_eq!(ignored.source().unwrap().customers().unwrap().len(), ROWS as usize / 2);
    let log = Export::csv("customer_id,x,_change_type\n0,1,insert\n1,2,insert\n1,2,delete\n");
    assert_refused(log.inputs(&roster(2)), &["log of changes", "row 2"]);
}

#[test]
fn a_feature_that_only_has_such_a_name_is_read_as_ever() {
    for (name, cells, alone) in [
        ("op", &["D", "A", "B", "C"][..], "D"),
        ("operation", &["delete", "deposit"], "delete"),
        ("deleted", &["1", "0", "2", "7"], "1"),
        ("has_deleted_card", &["true", "false"], "true"),
        ("type", &["D", "I"], "D"),
    ] {
        let table = with_column("", name, cells);
        assert_eq!(table.inputs(&roster(ROWS)).unwrap().len(), ROWS as usize);
        let (cells, warnings) = update(&table, format!("customer_id,x,{name}\n7,2,{alone}\n")).unwrap();
        assert!(!cells.contains(&MISSING) && warnings.is_empty(), "{name}");
    }
}

#[test]
fn a_column_that_the_model_has_yet_to_learn_is_no_mark() {
    let table = table("");
    let rows = "customer_id,x,account_type,exchange,transaction\n7,2,D,T,delete\n";
    assert_eq!(served(&table, rows).unwrap(), plain(&table, "7,2,\n"));
}

#[test]
fn rows_that_come_one_at_a_time_hide_nothing_behind_each_other() {
    let binner = RowBinner::new(table("").fit().unwrap());
    let together = |header: &str, lines: [&str; 2]| {
        let lone =
            lines.map(|line| LoneRow::of(&format!("customer_id,x,{header}\n{line}\n").into()).unwrap());
        Description::default().lone_rows(&lone.each_ref(), false, &binner).map(|(rows, _)| rows.withdrawn())
    };
    assert_eq!(together("__op", ["7,1,u", "8,1,d"]), Some(vec![false, true]));
    assert_eq!(together("_change_type", ["7,1,update_postimage", "7,0,update_preimage"]), None);
    assert_eq!(together("op", ["7,1,other", "8,1,D"]), None);
}

#[test]
fn an_envelope_gives_its_row_or_its_deletion() {
    let table = table("");
    let (old, new, gone) =
        (r#"{"customer_id":7,"x":0}"#, r#"{"customer_id":7,"x":2}"#, r#"{"customer_id":8,"x":1}"#);
    let debezium = [
        format!(r#"{{"before":{old},"after":{new},"op":"u"}}"#),
        format!(r#"{{"before":{gone},"after":null,"op":"d"}}"#),
    ];
    let connect = debezium
        .each_ref()
        .map(|it| format!("{{\"schema\":{{}},\"payload\":{it}}}\n{{\"schema\":null,\"payload\":null}}"));
    for events in [
        connect,
        debezium,
        [format!(r#"{{"op_type":"I","after":{new}}}"#), format!(r#"{{"op_type":"D","before":{gone}}}"#)],
        [
            format!(r#"{{"type":"update","data":{new},"old":{{"x":0}}}}"#),
            format!(r#"{{"type":"delete","data":{gone}}}"#),
        ],
        [("update", new), ("delete", gone)]
            .map(|(kind, row)| format!(r#"{{"data":{row},"metadata":{{"operation":"{kind}"}}}}"#)),
    ] {
        assert_eq!(
            served(&table, events.join("\n")).unwrap(),
            plain(&table, "7,2,\n8,1,true\n"),
            "{events:?}"
        );
    }
    for (event, fault) in [
        (r#"{"before":null,"after":null,"op":"d"}"#.into(), "no ID in `before`"),
        (format!(r#"{{"data":{new}}}"#), "no insertion"),
        (format!(r#"{{"_airbyte_data":{new}}}"#), "no insertion"),
        (format!(r#"{{"before":{gone},"after":{new},"op":"u"}}"#), "changes the customer's ID"),
    ] {
        assert_refused(served(&table, event), &["row 1", "nested", fault]);
    }
    assert_refused(served(&table, r#"{"before":null,"after":null,"op":"t"}"#), &["row 1", "truncates"]);
    assert!(served(&table, r#"{"schema":null,"payload":null}"#).unwrap_err().is_empty());
}

#[test]
fn pythons_nan_and_infinity_mean_what_they_do_in_csv() {
    let table = table("");
    for word in ["NaN", "Infinity", "-Infinity"] {
        let line = format!(r#"{{"note": "a \" NaN \\", "customer_id": 7, "x": {word}}}"#);
        assert_eq!(update(&table, line).unwrap(), update_cell(&table, word).unwrap());
    }
    assert_refused(update(&table, r#"{"customer_id": NaN, "x": 1}"#), &["`customer_id`, row 1"]);
}

#[test]
fn ndjson_may_end_its_lines_in_any_way_and_a_note_above_it_is_named() {
    let (table, line) = (table(""), |id| format!(r#"{{"customer_id": {id}, "x": 2}}"#));
    assert_eq!(served(&table, line(7) + "\r" + &line(8)).unwrap(), plain(&table, "7,2,\n8,2,\n"));
    assert_refused(served(&table, format!("# today\n{}", line(7))), &["row 1", "not a JSON object"]);
}

#[test]
fn a_grader_reads_an_id_that_has_been_a_float_as_an_update_does() {
    let (table, mut keys) = (table(""), Vec::new());
    let rows = Description::default().open_rows("rows".as_ref(), "customer_id,x\n7.0,2\n".into()).unwrap();
    let note = |binned: data::Binned| {
        keys.extend_from_slice(binned.keys());
        Ok(())
    };
    rows.for_each_binned(&table.fit().unwrap(), note).unwrap();
    assert_eq!(keys, [charter::CustomerId::from(7_u64).key()]);
}
