//! No odd cell, spelling or prefix lets a deleted row pass for a live one.

use std::fs;

use data::{Description, LoanBook};

use crate::{change_feeds::*, exports::*, support::*};

fn read(toml: &str, name: &str, cells: &[&str]) -> Result<usize, data::DataError> {
    let table = with_column(toml, name, cells);
    table.inputs(&roster(ROWS))?;
    Ok(table.source()?.customers()?.len())
}

#[test]
fn an_odd_word_does_not_make_a_feature_of_a_mark() {
    for odd in ["SQL COMPUPDATE", "K"] {
        for rows in formats(&format!("customer_id,x,op_type\n7,2,{odd}\n8,2,DELETE\n")) {
            assert_refused(served(&table(""), rows), &["`op_type`, row 2", "change_marks"]);
        }
        let cells = [&[odd, "DELETE"][..], &["INSERT"; 18]].concat();
        assert_refused(read("", "op_type", &cells), &["`op_type`, row 2"]);
        let learned = with_column("", "op_type", &[odd, "INSERT"]);
        assert_refused(update(&learned, "customer_id,x,op_type\n7,2,DELETE\n"), &["`op_type`, row 1"]);
    }
    let deletions = String::from_iter((8..50).map(|id| format!("{id},2,delete\n")));
    assert_refused(
        served(&table(""), format!("customer_id,x,action\n7,2,odd\n{deletions}")),
        &["`action`, row 2"],
    );
}

#[test]
fn a_deletion_is_doubted_however_it_is_spelt() {
    let times = ["2026-01-31 09:30:00 UTC", "31-JAN-26", "20260131", "20484", "1769851800"];
    let flags = ["1.0000000000", "-1", "X"];
    for (name, cell) in
        times.map(|it| ("deleted_at", it)).into_iter().chain(flags.map(|it| ("is_deleted", it)))
    {
        let refusal = format!("`{name}`, row 2");
        assert_refused(read("", name, &["0", cell]), &[&refusal, "change_marks"]);
        for rows in formats(&format!("customer_id,x,{name}\n7,2,0\n8,2,{cell}\n")) {
            assert_refused(served(&table(""), rows), &[&refusal, "change_marks"]);
        }
    }
    assert_refused(read("", "deleted_at", &["0", "1769851800", "1769851801", "1769851802"]), &["row 2"]);
    let half = ROWS as usize / 2;
    assert_eq!(read("", "_ab_cdc_deleted_at", &["", times[0]]).unwrap(), half);
    assert_eq!(read("change_marks.is_deleted = true", "is_deleted", &["0.000", flags[0]]).unwrap(), half);
    let dated = "change_marks.deleted_at = true\ncsv.dates = '%d-%b-%y'";
    assert_eq!(read(dated, "deleted_at", &["", times[1]]).unwrap(), half);
}

#[test]
fn a_tools_prefix_does_not_hide_a_mark_and_features_about_deletions_stay_features() {
    for name in ["dbt_is_deleted", "IsDelete", "hvr_is_deleted", "etl_deleted_flag", "_acme_deleted"] {
        for toml in [String::new(), format!("ignore = ['{name}']")] {
            assert_refused(read(&toml, name, &["false", "true"]), &[&format!("`{name}`, row 2")]);
            let rows = format!("customer_id,x,{name}\n7,2,true\n");
            assert_refused(
                update(&with_column(&toml, name, &["false"]), rows),
                &[&format!("`{name}`, row 1")],
            );
        }
    }
    for (name, cells) in [
        ("cards_deleted", &["0", "1"][..]),
        ("last_card_deleted_at", &["2026-01-31", ""]),
        ("deleted", &[&["1", "2", "3"][..], &["0"; 60]].concat()),
        ("op_code", &["D", "E", "F"]),
    ] {
        assert_eq!(read("", name, cells).unwrap(), ROWS as usize, "{name}");
    }
    assert!(served(&table(""), "customer_id,x,type\n7,2,A\n8,2,B\n").is_ok());
}

#[test]
fn a_table_of_loans_is_held_to_the_same() {
    let folder = tempfile::tempdir().unwrap();
    let loans = "loans = { source = 'loans.csv', id = 'loan', date = 'day', matures_months = 0 }";
    fs::write(folder.path().join("bank.toml"), format!("source = 'snapshots'\nas_of = 'month'\n{loans}"))
        .unwrap();
    let read = |mark: &str, [live, gone]: [&str; 2], loan: &str| {
        let rows = format!(
            "loan,customer_id,day,default,{mark}\na,1,2025-01-31,0,{live}\n{loan},1,2025-01-31,1,{gone}\n"
        );
        fs::write(folder.path().join("loans.csv"), rows).unwrap();
        LoanBook::read(&Description::find(folder.path(), "bank").unwrap(), Description::open)
    };
    assert_refused(read("is_deleted", ["false", "true"], "b"), &["`is_deleted`, row 2", "change_marks"]);
    assert_refused(read("__op", ["c", "d"], "a"), &["log of changes", "row 1"]);
    assert_eq!(read("__op", ["c", "d"], "b").unwrap().unwrap().labels(), [Some(false)]);
}
