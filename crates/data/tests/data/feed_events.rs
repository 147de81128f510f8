//! A stream has more than one table's rows: those of other tables, control records, and Avro's wrappers.

use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, StringArray, StructArray};
use data::{Description, LoneRow, RowBinner};

use crate::{change_feeds::*, exports::*, support::*};

/// How each tool wraps a row and names its table.
const EVENTS: [&str; 6] = [
    r#"{"database":"hr","table":"NAME","type":"KIND","data":ROW}"#,
    r#"{"op":"KIND","before":ROW,"after":ROW,"source":{"db":"hr","schema":"public","table":"NAME"}}"#,
    r#"{"table":"HR.NAME","op_type":"KIND","before":ROW,"after":ROW}"#,
    r#"{"data":ROW,"metadata":{"operation":"KIND","schema-name":"hr","table-name":"NAME"}}"#,
    r#"{"__op":"KIND","__table":"NAME",CELLS}"#,
    r#"{"_metadata_change_type":"KIND","_metadata_schema":"hr","_metadata_table":"NAME",CELLS}"#,
];

fn event(form: &str, table: &str, kind: &str, cells: &str) -> String {
    form.replace("NAME", table).replace("KIND", kind).replace("ROW", "{CELLS}").replace("CELLS", cells) + "\n"
}

#[test]
fn an_event_counts_only_for_the_table_that_it_names() {
    for form in EVENTS {
        let ours = event(form, "staff", "update", r#""customer_id":7,"x":2"#);
        let theirs = event(form, "advances", "delete", r#""customer_id":7,"x":2"#);
        let rows = ours.clone() + &theirs + &event(form, "rates", "insert", r#""rate":5"#);
        assert_refused(served(&table(""), &rows), &["row 2", "row 1", "feed = { table = "]);
        let named = table("feed.table = 'hr.Staff'");
        assert_eq!(served(&named, &rows).unwrap(), plain(&named, "7,2,\n"), "{form}");
        assert!(served(&named, &theirs).unwrap_err().is_empty());
        let bad = theirs + &event(form, "staff", "update", r#""customer_id":7,"x":"a31337""#);
        assert_refused(served(&named, bad), &["`x`, row 1", "row 1 is event 2"]);
        let both = table("feed.table = ['staff', 'advances']");
        assert_eq!(served(&both, &rows).unwrap(), plain(&both, "7,2,true\n"));
    }
    let row = event(EVENTS[0], "staff", "update", r#""customer_id":7,"x":2"#);
    let rows = row.clone() + &row.replace("hr", "test").replace("update", "delete");
    assert_refused(served(&table("feed.table = 'staff'"), &rows), &["row 2", "table = "]);
    assert_eq!(served(&table("feed.table = 'hr.staff'"), &rows).unwrap(), plain(&table(""), "7,2,\n"));
}

#[test]
fn a_flat_file_with_another_tables_rows_is_refused() {
    let file = |second| format!("customer_id,x,__deleted,__table\n7,2,,staff\n8,2,true,{second}\n");
    for rows in formats(&file("advances")) {
        assert_refused(served(&table(""), rows), &["row 2", "table = "]);
    }
    assert_refused(served(&table("feed.table = 'staff'"), file("advances")), &["row 2", "table"]);
    assert_eq!(served(&table(""), file("staff")).unwrap(), plain(&table(""), "7,2,\n8,2,true\n"));
}

#[test]
fn a_deletion_with_another_tables_columns_is_refused() {
    let gone = plain(&table(""), "7,2,true\n");
    for form in EVENTS {
        let deletion = |cells| event(form, "staff", "delete", cells);
        let foreign = deletion(r#""customer_id":7,"advance":250"#);
        assert_refused(served(&table(""), &foreign), &["`advance`, row 1", "another table"]);
        assert_eq!(served(&table("feed.table = 'staff'"), &foreign).unwrap(), gone);
        for sound in [r#""customer_id":7"#, r#""customer_id":7,"x":2,"surname":"Roe""#] {
            assert_eq!(served(&table(""), deletion(sound)).unwrap(), gone, "{form}");
        }
    }
    for rows in formats("customer_id,advance,__deleted\n7,250,true\n") {
        assert_refused(served(&table(""), rows), &["`advance`, row 1", "another table"]);
    }
    let binner = RowBinner::new(table("").fit().unwrap());
    let lines =
        [r#"{"customer_id":7,"x":2,"advance":1}"#, r#"{"customer_id":8,"advance":1,"__deleted":true}"#];
    let lone = lines.map(|line| LoneRow::of(&line.into()).unwrap());
    assert!(Description::default().lone_rows(&lone.each_ref(), false, &binner).is_none());
}

#[test]
fn control_records_are_skipped_unless_they_empty_the_table() {
    let dms = |operation: &str, table: &str| {
        format!(
            r#"{{"metadata":{{"record-type":"control","operation":"{operation}","schema-name":"hr","table-name":"{table}"}}}}"#
        )
    };
    let maxwell = |kind: &str| format!(r#"{{"database":"hr","table":"staff","type":"{kind}","data":{{}}}}"#);
    let debezium = |ddl: &str| format!(r#"{{"source":{{"db":"hr","table":"staff"}},"ddl":"{ddl}"}}"#);
    let (table, row) = (table(""), event(EVENTS[0], "staff", "update", r#""customer_id":7,"x":2"#));
    for harmless in [
        dms("create-table", "advances"),
        dms("add-column", "staff"),
        dms("drop-column", "staff"),
        dms("drop-table", "awsdms_apply_exceptions"),
        maxwell("bootstrap-start"),
        maxwell("table-alter"),
        debezium("ALTER TABLE staff DROP COLUMN y"),
        r#"{"schema":{},"payload":{"ts_ms":5}}"#.into(),
        r#"{"status":"END","id":"5:9","event_count":2}"#.into(),
        r#"{"op":"m","message":{"prefix":"a"},"source":{"table":""}}"#.into(),
    ] {
        assert_eq!(served(&table, format!("{harmless}\n{row}")).unwrap(), plain(&table, "7,2,\n"));
        assert!(served(&table, &harmless).unwrap_err().is_empty(), "{harmless}");
    }
    for emptying in [
        dms("drop-table", "staff"),
        dms("truncate-table", "staff"),
        maxwell("table-drop"),
        debezium("truncate table staff"),
        r#"{"table":"hr.staff","op_type":"T"}"#.into(),
    ] {
        assert_refused(served(&table, format!("{row}{emptying}")), &["row 2", "truncates or drops"]);
        assert!(served(&self::table("feed.table = 'other'"), &emptying).unwrap_err().is_empty());
    }
}

#[test]
fn avros_wrapped_cells_are_unwrapped_and_other_nested_ones_refused() {
    let table = cycling(&["temporary", "permanent"]);
    let row = |cell: &str| format!(r#"{{"customer_id":{{"long":7}},"x":{cell},"notes":{{"a":1}}}}"#);
    let cells = |rows: String| update(&table, rows).map(|it| it.0);
    let expected = update_cell(&table, "temporary").unwrap().0;
    for cell in [r#"{"string":"temporary"}"#, r#"{"hr.Contract":"temporary"}"#] {
        assert_eq!(cells(row(cell)).unwrap(), expected);
        let event = format!(r#"{{"op":"c","before":null,"after":{{"hr.staff.Value":{}}}}}"#, row(cell));
        assert_eq!(cells(event).unwrap(), expected);
    }
    for cell in [r#"{"kind":"temporary"}"#, r#"["temporary"]"#, r#"{"bytes":"a"}"#] {
        assert_refused(cells(row(cell)), &["`x`, row 1", "nested"]);
    }
    assert_refused(
        cells(r#"{"customer_id":{"$oid":"7"},"x":null}"#.into()),
        &["`customer_id`, row 1", "nested"],
    );
}

#[test]
fn a_change_of_id_is_judged_by_the_tables_own_column_of_ids() {
    let rows = String::from_iter((0..ROWS).map(|id| format!("{},{id},{}\n", id + 1_000, id % 3)));
    let table = described("id = 'tax_id'\nignore = ['customer_id']", format!("customer_id,tax_id,x\n{rows}"));
    let new = r#"{"customer_id":1,"tax_id":7,"x":2}"#;
    for form in [
        r#"{"op":"u","before":OLD,"after":NEW}"#,
        r#"{"type":"update","data":NEW,"old":OLD}"#,
        r#"{"data":NEW,"before-image":OLD,"metadata":{"operation":"update"}}"#,
    ] {
        let event = |old| served(&table, form.replace("NEW", new).replace("OLD", old));
        assert_refused(event(r#"{"customer_id":1,"tax_id":8}"#), &["changes the customer's ID"]);
        assert_eq!(event(r#"{"customer_id":2}"#).unwrap(), served(&table, new).unwrap());
    }
}

#[test]
fn a_lone_customer_whose_name_means_total_is_not_dropped_in_silence() {
    assert_refused(served(&table(""), "customer_id,x\nsuma,2\n"), &["row 1", "totals", "NDJSON"]);
    assert_eq!(served(&table(""), r#"{"customer_id":"suma","x":2}"#).unwrap()[0].0, "suma");
}

#[test]
fn a_customer_whose_name_means_total_is_not_dropped_among_names_with_digits() {
    let rows = |[one, other]: [&str; 2]| served(&table(""), format!("customer_id,x\n{one},2\n{other},2\n"));
    for ids in [["user7", "suma"], ["Ann1984", "Suma"], ["BOB2", "SUM"]] {
        assert_refused(rows(ids), &["row 2", "totals"]);
        assert_refused(rows([ids[1], ids[0]]), &["row 1", "totals"]);
        for rows in &formats(&format!("customer_id,x\n{},2\n{},2\n", ids[0], ids[1]))[1..] {
            assert_eq!(served(&table(""), rows).unwrap().len(), 2, "{ids:?}");
        }
    }
    for ids in [
        ["user7", "Total"],
        ["cust007", "total"],
        ["CUST100001", "TOTAL"],
        ["C7", "TOTAL"],
        ["user7", "total:"],
    ] {
        assert_eq!(rows(ids).unwrap().len(), 1, "{ids:?}");
    }
}

#[test]
fn a_mark_within_a_column_of_metadata_is_not_passed_over() {
    let line = |more: &str| {
        format!(
            r#"{{"customer_id":7,"x":2,{more}"datastream_metadata":{{"uuid":"a","change_type":"DELETE"}}}}"#
        )
    };
    let parquet = |field: &str| {
        let kinds: ArrayRef = Arc::new(StringArray::from(vec!["DELETE"]));
        let nested = column("datastream_metadata", StructArray::try_from(vec![(field, kinds)]).unwrap());
        parquet_bytes(vec![ids([7]), column("x", Int64Array::from(vec![2])), nested], 1)
    };
    let ignoring = |lines: &str| {
        let rows = String::from_iter((0..ROWS).map(|id| format!("{id},{},a\n", id % 3)));
        let lines = format!("ignore = ['datastream_metadata']\n{lines}");
        described(&lines, format!("customer_id,x,datastream_metadata\n{rows}"))
    };
    let (table, declared) = (ignoring(""), ignoring("change_marks = { datastream_metadata = false }"));
    for rows in [line("").into_bytes(), parquet("CHANGE_TYPE")] {
        assert_refused(served(&table, &rows), &["`datastream_metadata`", "`_metadata_change_type`"]);
        assert_eq!(served(&declared, &rows).unwrap(), plain(&table, "7,2,\n"));
    }
    assert_eq!(served(&table, parquet("uuid")).unwrap(), plain(&table, "7,2,\n"));
    assert_eq!(
        served(&table, line(r#""_metadata_change_type":"DELETE","#)).unwrap(),
        plain(&table, "7,2,true\n")
    );
    for appended in [r#""_CHANGE_TYPE":"INSERT","#, r#""SYS_CHANGE_OPERATION":"I","#] {
        assert_refused(served(&table, line(appended)), &["`datastream_metadata`"]);
    }
    for rows in formats("customer_id,x,datastream_metadata.change_type\n7,2,DELETE\n") {
        assert_refused(served(&table, rows), &["row 1", "change_marks"]);
    }
}

#[test]
fn a_submission_with_only_other_tables_events_says_so() {
    let row = event(EVENTS[0], "staff", "update", r#""customer_id":7,"x":2"#);
    let nothing = served(&table("feed.table = 'stuff'"), row).unwrap_err();
    assert!(nothing.is_empty() && nothing.doubt_of_empty().unwrap().contains("`feed.table`"), "{nothing}");
    assert_eq!(served(&table("feed.table = 'staff'"), r#"{"ts_ms":5}"#).unwrap_err().doubt_of_empty(), None);
}

#[test]
fn a_count_of_days_is_no_code_among_dates_in_any_format() {
    let table = described("", text(',', ROWS, |id| date(id, "%F")));
    for rows in formats("customer_id,x\n7,5000\n8,2021-03-04\n") {
        assert_refused(served(&table, rows), &["`x`, row 1", "bare number"]);
    }
    for rows in formats("customer_id,x\n6,0\n7,9999\n8,2021-03-04\n") {
        assert_eq!(served(&table, rows).unwrap().len(), 3);
    }
}

#[test]
fn a_flag_that_the_table_lacks_and_that_says_a_row_no_longer_holds_is_refused() {
    for (name, no) in
        [("active", "false"), ("IS_CURRENT", "0"), ("_fivetran_active", "False"), ("active_flag", "N")]
    {
        let file = |cell| formats(&format!("customer_id,x,{name}\n7,2,1\n8,2,{cell}\n"));
        for rows in file(no) {
            assert_refused(served(&table(""), &rows), &[name, "row 2", "`__deleted`"]);
            assert_eq!(served(&table(&format!("change_marks.{name} = false")), &rows).unwrap().len(), 2);
        }
        for rows in file("1") {
            assert_eq!(served(&table(""), rows).unwrap().len(), 2);
        }
    }
    let with_deletion = served(&table(""), "customer_id,x,active,__deleted\n7,2,false,true\n");
    assert_eq!(with_deletion.unwrap(), plain(&table(""), "7,2,true\n"));
    let rows = String::from_iter((0..ROWS).map(|id| format!("{id},{},{}\n", id % 3, id % 2 == 0)));
    update(&Export::csv(format!("customer_id,x,active\n{rows}")), "customer_id,x,active\n7,2,false\n")
        .unwrap();
}
