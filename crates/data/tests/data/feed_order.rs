//! Which of a customer's rows counts, by each tool's own order.

use arrow_array::{BinaryArray, Int64Array};

use crate::{change_feeds::*, support::*};

/// Each tool's columns, with their cells in an earlier change and in a later one.
const ORDERS: [(&str, &str, &str); 27] = [
    ("_ab_cdc_lsn,_ab_cdc_updated_at", "999,2026-11-03T10:00:00Z", "1000,2026-11-03T10:00:00Z"),
    ("_ab_cdc_lsn,_ab_cdc_updated_at", ",2026-11-03T10:00:00Z", "1000,2026-11-03T10:00:01Z"),
    ("_ab_cdc_lsn", "00000025:00000d98:0002", "00000025:00001000:0001"),
    ("_ab_cdc_log_file,_ab_cdc_log_pos", "mysql-bin.999999,900", "mysql-bin.1000000,4"),
    ("_ab_cdc_updated_at", "2026-11-03T11:30:00.123456+02:00", "2026-11-03T10:00:00Z"),
    ("_sdc_sequence", "1799000000000000001", "1799000000000000002"),
    ("__op,__lsn", "u,99", "u,100"),
    ("__source_ts_ms,__ts_ms", "1799000000000,1799000009000", "1799000001000,1799000002000"),
    ("__source_ts_us", "1799000000000001", "1799000000000002"),
    (
        "__source_ts_ms,__source_ts_ns",
        "1799000000000,1799000000000000001",
        "1799000000000,1799000000000000002",
    ),
    ("__ts_us", "1799000000000001", "1799000000000002"),
    ("_metadata_timestamp,_metadata_lsn", "1799000000,9/FF", "1799000000,10/A"),
    ("_hoodie_commit_time", "20261103100000123", "20261103100001000"),
    ("_CHANGE_TIMESTAMP", "2026-11-03 10:00:00.25 UTC", "2026-11-03 10:00:01 UTC"),
    ("_CHANGE_SEQUENCE_NUMBER", "FFF/B", "FFF/ABC"),
    ("_commit_timestamp", "2026-11-03T10:00:00.5Z", "2026-11-03T10:00:01Z"),
    ("_commit_version", "9.0", "10"),
    ("__$start_lsn,__$seqval", "0x2A0F,0x0B", "0x2a0f,0x0c"),
    ("AR_H_CHANGE_SEQ", "20261103100000000000000000000000009", "20261103100000000000000000000000010"),
    ("header__timestamp", "2026-11-03 09:00:00", "2026-11-03 10:00:00"),
    ("op_type,pos", "U,00000000000000001444", "U,00000000010000000004"),
    ("_fivetran_synced", "2026-11-03 09:00:00.5", "2026-11-03 10:00:00"),
    ("_peerdb_version", "9", "10"),
    ("__hevo__source_modified_at", "999", "1000"),
    ("_snowflake_updated_at", "2026-11-03 09:00:00", "2026-11-03 10:00:00"),
    ("__source_ts_ms", "1799000000.25", "1799000000.5"),
    ("__lsn", "1.5e+20", "1e+21"),
];

#[test]
fn every_tools_order_is_obeyed_in_every_format_and_order_of_lines() {
    let table = table("");
    for (names, earlier, later) in ORDERS {
        let mut lines =
            [format!("7,1,,{earlier}\n8,1,,{earlier}\n"), format!("7,2,,{later}\n8,1,true,{later}\n")];
        for _ in 0..2 {
            for rows in formats(&format!("customer_id,x,__deleted,{names}\n{}", lines.concat())) {
                assert_eq!(served(&table, rows).expect(names), plain(&table, "7,2,\n8,1,true\n"), "{names}");
            }
            lines.reverse();
        }
    }
}

#[test]
fn every_envelopes_order_is_obeyed_for_rows_and_deletions() {
    let table = table("");
    let debezium = r#"{"op":"KIND","before":ROW,"after":ROW,"source":{STAMP}}"#;
    let maxwell = r#"{"type":"KIND","data":ROW,STAMP}"#;
    let dms = r#"{"data":ROW,"metadata":{"operation":"KIND",STAMP}}"#;
    for (event, earlier, later) in [
        (debezium, r#""lsn":99,"ts_ms":5"#, r#""lsn":100,"ts_ms":5"#),
        (debezium, r#""ts_ms":5,"ts_us":5001"#, r#""ts_ms":5,"ts_us":5002"#),
        (debezium, r#""file":"bin.01","pos":900"#, r#""file":"bin.02","pos":4"#),
        (
            debezium,
            r#""commit_lsn":"2a:0f:01","change_lsn":"2a:0a:01""#,
            r#""commit_lsn":"2a:0f:01","change_lsn":"2a:0b:01""#,
        ),
        (debezium, r#""ts_ms":{"long":5}"#, r#""ts_ms":{"long":6}"#),
        (r#"{"op_type":"KIND","before":ROW,"after":ROW,STAMP}"#, r#""pos":"0099""#, r#""pos":"0100""#),
        (maxwell, r#""ts":5,"xid":9,"xoffset":3"#, r#""ts":6,"xid":8,"xoffset":0"#),
        (maxwell, r#""ts":5,"xid":9,"xoffset":3"#, r#""ts":5,"xid":9,"commit":true"#),
        (maxwell, r#""ts":5,"position":"master.06:900""#, r#""ts":5,"position":"master.06:1000""#),
        (
            maxwell,
            r#""ts":5,"xid":9,"position":"master.06:900""#,
            r#""ts":5,"xid":8,"position":"master.06:1000""#,
        ),
        (dms, r#""timestamp":"2026-11-03T10:00:00.25Z""#, r#""timestamp":"2026-11-03T10:00:00.5Z""#),
        (
            dms,
            r#""transaction-id":9,"timestamp":"2026-11-03T10:00:00Z""#,
            r#""transaction-id":8,"timestamp":"2026-11-03T10:00:01Z""#,
        ),
    ] {
        let line = |kind, (id, x), stamp| {
            let row = format!(r#"{{"customer_id":{id},"x":{x}}}"#);
            event.replace("KIND", kind).replace("ROW", &row).replace("STAMP", stamp)
        };
        let mut lines = [
            line("update", (7, 1), earlier),
            line("update", (7, 2), later),
            line("update", (8, 1), earlier),
            line("delete", (8, 1), later),
            line("delete", (9, 1), earlier),
            line("insert", (9, 2), later),
        ];
        for _ in 0..2 {
            assert_eq!(
                served(&table, lines.join("\n")).unwrap(),
                plain(&table, "7,2,\n8,1,true\n9,2,\n"),
                "{later}"
            );
            lines.reverse();
        }
    }
}

#[test]
fn a_snapshots_later_stamp_does_not_outrank_the_change_that_follows_it() {
    let table = table("");
    let envelopes = r#"{"op":"r","after":{"customer_id":7,"x":1},"source":{"ts_ms":9}}
        {"op":"u","after":{"customer_id":7,"x":2},"source":{"ts_ms":8}}"#;
    for rows in
        formats("customer_id,x,__op,__source_ts_ms\n7,1,r,9\n7,2,u,8\n").into_iter().chain([envelopes.into()])
    {
        assert_refused(served(&table, rows), &["ts_ms`, row 2", "row 1"]);
    }
}

#[test]
fn an_order_that_cannot_be_read_refuses_only_a_repeated_customer() {
    let table = table("");
    for (name, one, other) in [
        ("__$start_lsn", "b'*0'", "b'*1 '"),
        ("__$start_lsn", "AAAAKgAAAfAAAw==", "AAAAKgAAA+gAAw=="),
        ("_commit_version", "3", ""),
        ("_ab_cdc_updated_at", "01/02/2026", "02/01/2026"),
        ("_ab_cdc_updated_at", "12/31/25", "1/31/26"),
        ("_ab_cdc_log_file", "old-bin.000900", "new-bin.000001"),
        ("header__change_seq", "2.02611E+34", "2.02611E+34"),
    ] {
        let file =
            |second| formats(&format!("customer_id,x,__op,{name}\n7,1,u,{one}\n{second},2,u,{other}\n"));
        for (repeated, sound) in file(7).into_iter().zip(file(8)) {
            assert_refused(served(&table, repeated), &[&format!("`{name}`, row 2"), "row 1", "order = "]);
            assert_eq!(served(&table, sound).unwrap(), plain(&table, "7,1,\n8,2,\n"));
        }
    }
    let (row, gone) =
        (r#"{"customer_id":7,"x":1,"_commit_version":3}"#, r#"{"customer_id":7,"__deleted":true}"#);
    assert_refused(served(&table, format!("{row}\n{gone}")), &["`_commit_version`, row 2"]);
    assert_eq!(served(&table, format!("{gone}\n{row}")).unwrap(), plain(&table, "7,1,\n"));
    let loaded = "customer_id,x,__deleted,_commit_version\n7,1,,\n7,1,true,3\n";
    assert_eq!(served(&table, loaded).unwrap(), plain(&table, "7,1,true\n"));
}

#[test]
fn sql_servers_bytes_are_in_order_as_they_are() {
    let (table, lsns) = (table(""), [b"\0\0\0*\0\0\x02 \0\x03", b"\0\0\0*\0\0\x01\xf0\0 "]);
    let rows = vec![
        column("customer_id", Int64Array::from(vec![7, 7])),
        column("x", Int64Array::from(vec![2, 1])),
        column("__$operation", Int64Array::from(vec![4, 4])),
        column("__$start_lsn", BinaryArray::from_iter_values(lsns)),
    ];
    assert_eq!(served(&table, parquet_bytes(rows, 64)).unwrap(), plain(&table, "7,2,\n"));
}

#[test]
fn equal_stamps_go_by_the_line_in_a_stream_and_to_the_live_row_among_net_changes() {
    let table = table("");
    for (name, expected) in [
        ("__op,__source_ts_ms", "7,1,true\n"),
        ("__op,header__change_seq", "7,1,true\n"),
        ("_change_type,_commit_version", "7,2,\n"),
        ("SYS_CHANGE_OPERATION,SYS_CHANGE_VERSION", "7,2,\n"),
    ] {
        for rows in formats(&format!("customer_id,x,{name}\n7,2,i,5\n7,2,d,5\n")) {
            assert_eq!(served(&table, rows).unwrap(), plain(&table, expected), "{name}");
        }
    }
}

#[test]
fn the_description_may_name_the_column_of_order() {
    let rows = "customer_id,x,__op,changed\n7,2,u,01/02/2026\n7,1,u,02/01/2026\n";
    assert_refused(served(&table(""), rows), &["row 2", "duplicate", "order = "]);
    let named = table("feed.order = 'Changed'\ncsv.dates = 'day-first'");
    for rows in formats(rows) {
        assert_eq!(served(&named, rows).unwrap(), plain(&named, "7,2,\n"));
    }
    let [.., misspelt] = formats(&rows.replace("changed", "altered"));
    assert_refused(served(&named, misspelt), &["`Changed`, row 2"]);
}

#[test]
fn bigquerys_deletion_for_an_update_is_an_old_image() {
    let (table, header) = (table(""), "customer_id,x,_CHANGE_TYPE,_CHANGE_IS_FOR_UPDATE\n");
    for rows in formats(&format!("{header}7,2,UPDATE,false\n7,1,DELETE,true\n8,1,DELETE,false\n")) {
        assert_eq!(served(&table, rows).unwrap(), plain(&table, "7,2,\n8,1,true\n"));
    }
    assert_refused(served(&table, format!("{header}7,1,DELETE,true\n")), &["row 1", "before a change"]);
}

#[test]
fn a_position_that_the_clock_and_the_lines_contradict_is_refused_until_the_clock_is_named() {
    let event = |kind, x, source| {
        let row = format!(r#"{{"customer_id":7,"x":{x}}}"#);
        format!(r#"{{"op":"{kind}","before":{row},"after":{row},"source":{{{source}}}}}"#) + "\n"
    };
    let (usual, named) = (table(""), table("feed.order = 'event.source.ts_ms'"));
    let first = event("u", 1, r#""file":"bin.000412","pos":900,"ts_ms":5"#);
    let (failover, snapshot) = (r#""file":"bin.000007","pos":4,"ts_ms":9"#, r#""file":"","pos":0,"ts_ms":9"#);
    for (kind, source, expected) in
        [("u", failover, "7,2,\n"), ("d", failover, "7,1,true\n"), ("r", snapshot, "7,2,\n")]
    {
        let rows = first.clone() + &event(kind, 2, source);
        assert_refused(served(&usual, rows.clone()), &["row 2", "row 1", r#"order = "event.source.ts_ms""#]);
        assert_eq!(served(&named, rows).unwrap(), plain(&named, expected), "{kind}");
    }
    for untimed in [r#""file":"","pos":0"#, r#""file":"","pos":0,"ts_ms":0"#] {
        let rows = first.clone() + &event("r", 2, untimed);
        assert_refused(served(&usual, rows), &["row 2", "row 1", "order = "]);
    }
    // MySQL stamps a statement's start, so one that has waited for a lock has the earlier time.
    let waited = first + &event("u", 2, r#""file":"bin.000412","pos":950,"ts_ms":4"#);
    assert_eq!(served(&usual, waited).unwrap(), plain(&usual, "7,2,\n"));
}

#[test]
fn a_deletions_zero_in_the_named_column_does_not_make_it_the_oldest() {
    let table = table("feed.order = 'changed'");
    for (stamp, zero) in [("17", "0"), (r#""2026-11-03T10:00:00Z""#, r#""1970-01-01T00:00:00Z""#)] {
        let events = |[earlier, later]: [&str; 2]| {
            [
                format!(
                    r#"{{"op":"u","after":{{"customer_id":7,"x":1,"changed":{stamp}}},"source":{{{earlier}}}}}"#
                ),
                format!(
                    r#"{{"op":"d","before":{{"customer_id":7,"x":0,"changed":{zero}}},"source":{{{later}}}}}"#
                ),
            ]
        };
        let mut lines = events([r#""lsn":5"#, r#""lsn":6"#]);
        for _ in 0..2 {
            assert_eq!(served(&table, lines.join("\n")).unwrap(), plain(&table, "7,1,true\n"), "{zero}");
            lines.reverse();
        }
        assert_refused(served(&table, events(["", ""]).join("\n")), &["`changed`, row 2"]);
    }
}

#[test]
fn events_that_a_warehouse_has_only_appended_go_by_their_own_tools_order() {
    let table = table("");
    for (names, insert, delete) in [
        ("_change_type,_commit_version", "insert,17", "delete,17"),
        ("METADATA$ACTION,METADATA$ISUPDATE", "INSERT,false", "DELETE,false"),
    ] {
        // Customer 9's row was rewritten by the warehouse itself, so its old position is a mere cell.
        let mut lines = [
            format!("7,1,,99,{insert}\n8,1,true,101,{insert}\n9,1,,500,{delete}\n"),
            format!("7,1,true,100,{insert}\n8,2,,102,{insert}\n9,2,,400,{insert}\n"),
        ];
        for _ in 0..2 {
            for rows in formats(&format!("customer_id,x,__deleted,__lsn,{names}\n{}", lines.concat())) {
                assert_eq!(
                    served(&table, rows).expect(names),
                    plain(&table, "7,1,true\n8,2,\n9,2,\n"),
                    "{names}"
                );
            }
            lines.reverse();
        }
    }
}

#[test]
fn a_number_that_means_no_value_in_every_feature_still_gives_an_order() {
    let table = table("missing = [0, 9999]\nfeed.order = 'version'");
    for name in ["version", "_commit_version", "__row"] {
        let mut lines = ["7,1,9998\n8,1,0\n", "7,2,9999\n8,2,1\n"];
        for _ in 0..2 {
            for rows in formats(&format!("customer_id,x,{name}\n{}", lines.concat())) {
                assert_eq!(served(&table, rows).expect(name), plain(&table, "7,2,\n8,2,\n"), "{name}");
            }
            lines.reverse();
        }
    }
}

#[test]
fn a_warehouses_lines_break_no_tie_and_its_mark_hides_no_deletion() {
    let table = table("");
    for (names, first, second) in [("__source_ts_ms", "1799000000000", "1799000000000"), ("__op", "u", "d")] {
        let rows = format!(
            "customer_id,x,_change_type,_commit_version,{names}\n7,1,insert,5,{first}\n7,2,insert,5,{second}\n"
        );
        assert_refused(served(&table, rows), &["row 2", "feed = { order"]);
    }
    let of_delta = "customer_id,x,METADATA$ACTION,_change_type,_commit_version\n\
        7,1,INSERT,update_postimage,5\n7,1,INSERT,delete,6\n";
    assert_eq!(served(&table, of_delta).unwrap(), plain(&table, "7,1,true\n"));
    let nested = r#"{"customer_id":7,"x":1,"_change_type":"INSERT","_commit_version":5,"datastream_metadata":{"change_type":"DELETE"}}"#;
    assert_refused(served(&table, nested), &["datastream_metadata"]);
}

/// Each warehouse's columns, with their cells in a row that it has appended.
const WAREHOUSES: [(&str, &str); 6] = [
    ("METADATA$ACTION,METADATA$ISUPDATE", "INSERT,false"),
    ("_change_type,_commit_version", "insert,5"),
    ("_CHANGE_TYPE,_CHANGE_TIMESTAMP", "INSERT,2026-11-03 10:00:00 UTC"),
    ("SYS_CHANGE_OPERATION,SYS_CHANGE_VERSION", "I,5"),
    ("METADATA$ACTION,_change_type,_commit_version", "INSERT,insert,5"),
    (
        "METADATA$ACTION,_change_type,_commit_version,SYS_CHANGE_OPERATION,SYS_CHANGE_VERSION",
        "INSERT,insert,5,I,5",
    ),
];

/// Two rows of customer 7, in both orders of their lines and in every format.
fn shuffled(names: &str, [one, other]: [&str; 2]) -> impl Iterator<Item = Vec<u8>> {
    let file = |[one, other]: [&str; 2]| formats(&format!("customer_id,x,{names}\n7,{one}\n7,{other}\n"));
    [file([one, other]), file([other, one])].into_iter().flatten()
}

#[test]
fn an_appended_deletion_is_obeyed_or_refused_however_many_warehouses_it_has_passed() {
    let table = table("");
    for (outer, cells) in WAREHOUSES {
        for (inner, live, deleted) in [
            ("__deleted,__lsn", "false,99", "true,100"),
            ("__op,__source_ts_ms", "u,99", "d,100"),
            ("_fivetran_deleted,_fivetran_synced", "false,2026-11-03 09:00:00", "true,2026-11-03 10:00:00"),
        ] {
            let rows = [live, deleted].map(|it| format!("1,{cells},{it}"));
            for file in shuffled(&format!("{outer},{inner}"), [&rows[0], &rows[1]]) {
                assert_eq!(
                    served(&table, file).expect(outer),
                    plain(&table, "7,1,true\n"),
                    "{outer},{inner}"
                );
            }
        }
    }
    let signs =
        [("_CHANGE_TYPE", "INSERT"), ("_fivetran_synced", "2026-11-03 10:00:00"), ("_commit_version", "5")];
    for (outer, cells) in WAREHOUSES.into_iter().chain(signs) {
        for (inner, live, deleted) in [
            ("__deleted", "false", "true"),
            ("__op", "u", "d"),
            ("_ab_cdc_deleted_at", "", "2026-11-03T10:00:00Z"),
            ("__deleted,__source_ts_ms", "false,99", "true,99"),
        ] {
            let (names, rows) =
                (format!("{outer},{inner}"), [live, deleted].map(|it| format!("1,{cells},{it}")));
            let has_order = ["version", "timestamp", "synced", "ts_ms"]
                .iter()
                .any(|it| names.to_lowercase().contains(it));
            let is_a_stream = names == "_fivetran_synced,__deleted,__source_ts_ms";
            for (at, file) in shuffled(&names, [&rows[0], &rows[1]]).enumerate() {
                if is_a_stream || !has_order && file.starts_with(b"{") {
                    let last_line = if at < 3 { "7,1,true\n" } else { "7,1,\n" };
                    assert_eq!(served(&table, file).unwrap(), plain(&table, last_line), "{names}");
                } else {
                    assert_refused(served(&table, file), &["row 2", "row 1", "feed = { order"]);
                }
            }
        }
    }
}

#[test]
fn snowflake_beside_another_warehouse_is_obeyed_only_if_it_makes_no_difference_which_is_the_outer() {
    let (usual, named) = (table(""), table("feed.order = '_commit_version'"));
    for (deleted_in, expected) in [(4, Some("7,2,\n")), (5, None), (6, None)] {
        let rows = ["2,INSERT,insert,5", &format!("1,DELETE,insert,{deleted_in}")];
        for file in shuffled("METADATA$ACTION,_change_type,_commit_version", rows) {
            assert_eq!(served(&usual, &file).ok(), expected.map(|it| plain(&usual, it)), "{deleted_in}");
            if deleted_in == 6 {
                assert_eq!(served(&named, file).unwrap(), plain(&named, "7,1,true\n"));
            }
        }
    }
}

#[test]
fn an_update_that_writes_another_tools_deletion_is_no_old_image() {
    let table = table("");
    for (names, before, after) in [
        ("METADATA$ACTION,METADATA$ISUPDATE", "DELETE,true", "INSERT,true"),
        ("_CHANGE_TYPE,_CHANGE_IS_FOR_UPDATE", "DELETE,true", "UPDATE,true"),
    ] {
        let rows = [format!("1,{before},false"), format!("1,{after},true")];
        for file in shuffled(&format!("{names},_fivetran_deleted"), [&rows[0], &rows[1]]) {
            assert_eq!(served(&table, file).expect(names), plain(&table, "7,1,true\n"));
        }
    }
}

#[test]
fn an_event_that_was_appended_late_is_refused_until_its_order_is_named() {
    let (usual, named) = (table(""), table("feed.order = '__lsn'"));
    let names = "_change_type,_commit_version,__op,__lsn";
    for file in shuffled(names, ["1,insert,5,d,100", "2,insert,6,u,99"]) {
        assert_refused(served(&usual, &file), &["`__lsn`, row", r#"order = "__lsn""#]);
        assert_eq!(served(&named, &file).unwrap(), plain(&named, "7,1,true\n"));
    }
    // Events that are sent again end as they did.
    let again = "7,2,insert,5,u,99\n7,1,insert,5,d,100\n7,2,insert,6,u,99\n7,1,insert,6,d,100\n";
    assert_eq!(
        served(&usual, format!("customer_id,x,{names}\n{again}")).unwrap(),
        plain(&usual, "7,1,true\n")
    );
}

#[test]
fn a_loaders_stamp_within_an_envelope_leaves_a_tie_to_the_lines() {
    let (table, row) = (table(""), r#"{"customer_id":7,"x":1,"_fivetran_synced":"2026-11-03 10:00:00"}"#);
    let events = ["update", "delete"].map(|kind| format!(r#"{{"type":"{kind}","ts":5,"data":{row}}}"#));
    assert_eq!(served(&table, events.join("\n")).unwrap(), plain(&table, "7,1,true\n"));
}

/// One customer's rows in each format, from each line on, forwards and backwards.
fn in_many_orders(names: &str, rows: &[&str]) -> Vec<Vec<u8>> {
    let (mut lines, mut files) = (Vec::from_iter(rows.iter().map(|it| format!("7,{it}\n"))), Vec::new());
    for _ in 0..2 {
        for _ in rows {
            files.extend(formats(&format!("customer_id,x,{names}\n{}", lines.concat())));
            lines.rotate_left(1);
        }
        lines.reverse();
    }
    files
}

/// No order of the lines may give anything but the `truth`, or a refusal that asks for the order.
fn assert_true_or_refused(names: &str, rows: &[&str], truth: &str) {
    let table = table("");
    for file in in_many_orders(names, rows) {
        match served(&table, file) {
            Ok(served) => assert_eq!(served, plain(&table, truth), "misread: {rows:?}"),
            refusal => assert_refused(refusal, &["order = "]),
        }
    }
}

#[test]
fn a_soft_deleted_old_row_does_not_withdraw_a_customer_who_has_a_new_one() {
    let names = "METADATA$ACTION,METADATA$ISUPDATE,_fivetran_deleted";
    let rows = ["2,INSERT,false,false", "1,DELETE,true,false", "1,INSERT,true,true"];
    assert_true_or_refused(names, &rows, "7,2,\n");
    let stamped = [(0, 9), (1, 1), (2, 8)].map(|(at, hour)| format!("{},2026-11-03 0{hour}:00:00", rows[at]));
    let (names, rows) = (format!("{names},_fivetran_synced"), stamped.each_ref().map(String::as_str));
    assert_true_or_refused(&names, &rows, "7,2,\n");
    let named = table("feed.order = '_fivetran_synced'");
    for file in in_many_orders(&names, &rows) {
        assert_eq!(served(&named, file).unwrap(), plain(&named, "7,2,\n"));
    }
}

#[test]
fn an_old_events_removal_from_a_log_revives_nobody() {
    let rows = ["1,INSERT,d,101", "2,INSERT,u,100", "1,DELETE,c,5"];
    assert_true_or_refused("METADATA$ACTION,__op,__lsn", &rows, "7,1,true\n");
    let names = "_change_type,_commit_version,__op,__lsn";
    for removal in ["1,delete,4,c,5", "1,delete,6,c,5"] {
        assert_true_or_refused(names, &[removal, "1,insert,5,d,101", "2,insert,7,u,100"], "7,1,true\n");
    }
    assert_true_or_refused(names, &["0,delete,4,c,5", "1,insert,5,u,101", "2,insert,7,u,100"], "7,1,\n");
    let table = table("");
    for file in in_many_orders(names, &["0,delete,4,c,5", "1,insert,5,d,100", "2,insert,7,c,101"]) {
        assert_eq!(served(&table, file).unwrap(), plain(&table, "7,2,\n"));
    }
}

#[test]
#[should_panic(expected = "misread")]
fn a_late_update_is_not_served_when_an_old_event_was_removed_just_before_it() {
    // Open bug VQ2.
    let rows = ["1,insert,5,u,101", "0,delete,6,c,5", "2,insert,7,u,100"];
    assert_true_or_refused("_change_type,_commit_version,__op,__lsn", &rows, "7,1,\n");
}

#[test]
fn a_first_load_that_was_appended_after_a_deletion_is_not_served() {
    let (table, names) = (table(""), "_change_type,_commit_version,header__change_oper,header__change_seq");
    assert_true_or_refused(names, &["1,insert,5,D,105", "1,insert,6,I,"], "7,1,true\n");
    for file in shuffled(names, ["1,insert,5,I,", "2,insert,6,U,105"]) {
        assert_eq!(served(&table, file).unwrap(), plain(&table, "7,2,\n"));
    }
}

#[test]
fn an_event_may_come_twice_under_two_row_ids() {
    let table = table("");
    for id in ["METADATA$ROW_ID", "_airbyte_raw_id"] {
        let names = format!("METADATA$ACTION,__op,__lsn,{id}");
        for file in shuffled(&names, ["2,INSERT,u,100,a1", "2,INSERT,u,100,b2"]) {
            assert_eq!(served(&table, file).expect(id), plain(&table, "7,2,\n"));
        }
        for file in shuffled(&names, ["2,INSERT,u,100,a1", "1,INSERT,u,100,b2"]) {
            assert_refused(served(&table, file), &["order = "]);
        }
    }
}
