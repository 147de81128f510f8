//! Tests of a table whose bytes stay as they are while its description changes.

use super::*;

const HARMLESS: &str = "id_form.lowercase = true";

fn json(value: &impl serde::Serialize) -> String {
    String::from_utf8(cluster::wire::json(value).into()).unwrap()
}

#[tokio::test]
async fn what_was_proved_of_a_file_counts_only_while_it_is_read_in_the_same_way() {
    let member = Member::new();
    let withdrawal = member.submission(Digest::of(b"feed"), r#"{"customer_id":1,"__deleted":true}"#.into());
    append(&member.embedder("disk").await, withdrawal).await;
    let halts = async |rows| member.export_with(rows, "id_form.remove = 'x'").await.is_err();
    assert!(halts("x1,1 x2,3").await);
    member.export("x1,1 x2,2").await.unwrap();
    assert!(halts("x1,1 x2,2").await, "the withdrawn record is back");
}

#[tokio::test]
async fn a_position_that_has_been_taken_back_is_not_believed() {
    let member = Member::new();
    member.export("1,1 2,2").await.unwrap();
    let last = append(&member.embedder("disk").await, member.rows("1,7")).await;
    member.state("1,7 2,2", last).await.unwrap();
    assert!(matches!(member.state("1,1 2,2", last).await, Err(TableError::NotExportedAgain { .. })));
    assert_ne!(member.position("1,1 2,2").await, Some(last), "the update is discarded");
}

#[tokio::test]
async fn no_setting_that_hid_a_stale_row_leaves_a_proof_behind() {
    for (update, stale, wrong, right) in [
        ("1,7,9", "1,7,3", "ignore = ['days']", ""),
        ("1,1.25", "1,1.250", "csv.decimal = '.'", "csv.decimal = ','"),
        ("1,2026-02-01", "1,01/02/2026", "csv.dates = 'day-first'", "csv.dates = 'month-first'"),
        ("1,", "01,5", "", "id_form.integers = true"),
        ("1,7", "1,5,2 2,7,1", "id = 'days'", ""),
    ] {
        let mut member = Member::new();
        if update.contains('-') {
            member.train_on((1..=28).map(|day| format!("{day},2026-01-{day:02}")));
        }
        let last = append(&member.embedder("disk").await, member.rows(update)).await;
        assert_eq!(member.export_with(stale, wrong).await.unwrap().contains.highest_position(), last);
        for _ in 0..2 {
            let found = member.export_with(stale, right).await;
            assert!(matches!(found, Err(TableError::InDoubt { .. })), "{stale}: {found:?}");
        }
    }
}

#[tokio::test]
async fn a_harmless_edit_halts_nothing_although_the_table_lacks_later_updates() {
    for is_stated in [false, true] {
        let member = Member::new();
        let log = member.embedder("disk").await;
        let first = append(&log, member.rows("1,7 2,2")).await;
        let line = if is_stated { format!("contains_updates = {first}") } else { String::new() };
        let contains = member.export_with("1,7 2,2", &line).await.unwrap().contains;
        append(&log, member.rows("2,8")).await;
        for line in [HARMLESS, "csv.decimal = '.'", ""] {
            assert_eq!(member.export_with("1,7 2,2", line).await.unwrap().contains, contains);
        }
    }
}

#[tokio::test]
async fn a_position_does_not_outlive_its_line_if_a_row_or_a_warning_speaks_against_it() {
    let mut member = Member::new();
    let log = member.embedder("disk").await;
    let (first, last) = (append(&log, member.rows("1,5")).await, append(&log, member.rows("1,7")).await);
    member.signed = Some(Contains::up_to(first));
    for (rows, wrong) in [("1,1", last), ("1,9", first)] {
        for _ in 0..2 {
            member.state(rows, wrong).await.unwrap();
        }
        assert_eq!(member.position(rows).await, None, "{rows}");
    }
}

#[tokio::test]
async fn once_the_updates_are_gone_only_a_position_that_was_never_in_doubt_survives_an_edit() {
    for is_lost in [false, true] {
        let mut member = Member::new();
        let log = member.embedder("disk").await;
        let last = append(&log, member.rows("1,7")).await;
        let proved = member.export("1,7").await.unwrap();
        for (rows, stated) in [("1,7 2,2", last), ("1,1", last), ("1,1", 0)] {
            member.state(rows, stated).await.unwrap();
        }
        if is_lost {
            member.floor = log.index().cursor().clone();
            member.lose_the_log();
        } else {
            will_drop(&member.store, &[Contains::up_to(last)]).await.unwrap();
        }
        for (rows, line) in [("1,1", ""), ("1,7", HARMLESS)] {
            let halt = member.export_with(rows, line).await.unwrap_err();
            assert!(matches!(halt, TableError::Lost(_) | TableError::FollowsDroppedRows { .. }), "{halt}");
        }
        // Once updates have been dropped, a table that only proved them is too old anyway.
        if is_lost {
            assert_eq!(
                member.export_with("1,7", "id = 'customer_id' # as before").await.unwrap().contains,
                proved
            );
        }
        assert_eq!(member.position("1,7 2,2").await, Some(last));
    }
}

#[tokio::test]
async fn a_reading_that_names_no_description_takes_that_of_the_next_run() {
    for release in ["4.0.0", "5.0.0", "a build of 6.0.0"] {
        let member = Member::new();
        member.export("1,9").await.unwrap();
        let digest = Reading::all(&member.store).await.unwrap()[0].digest;
        let last = append(&member.embedder("disk").await, member.rows("1,7")).await;
        let compared = member.log().await.with_every_row().compared;
        let (check, compared) = (json(&Digest::of_json(&(digest, 0, &compared))), json(&compared));
        let written = json(&SystemTime::UNIX_EPOCH);
        let fields = match release {
            "4.0.0" => format!(r#""written":{written},"position":{last}"#),
            "5.0.0" => format!(r#""written":{written},"position":0,"compared":{compared}"#),
            _ => format!(r#""position":0,"compared":{compared},"check":{check}"#),
        };
        let list = format!(r#"[{{"digest":{},{fields}}}]"#, json(&digest));
        for name in member.store.list("tables/read").await.unwrap() {
            member.store.put(&name, list.clone().into()).await.unwrap();
        }
        for _ in 0..2 {
            assert_eq!(member.export_with("1,9", HARMLESS).await.unwrap().contains.highest_position(), last);
        }
        assert_eq!(member.position("1,9").await, None, "{release}");
    }
}
