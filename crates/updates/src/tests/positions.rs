//! Which updates a table contains.

use std::{fs::File, sync::Arc, time::SystemTime};

use super::*;
use crate::position::{self, Extent, Found, PositionError, Table};

const HOUR: Duration = Duration::from_hours(1);

impl Member {
    /// Writes the table, with this line in its description, and finds its position.
    pub(super) async fn export(&self, rows: &str, line: &str, signed: u64) -> Result<Found, PositionError> {
        self.export_as(false, SystemTime::now(), rows, line, signed).await
    }

    async fn export_as(
        &self,
        is_label_holder: bool,
        date: SystemTime,
        rows: &str,
        line: &str,
        signed: u64,
    ) -> Result<Found, PositionError> {
        let table = self.table(is_label_holder, date, rows, line);
        position::find(&self.store, table, Extent::of(&self.store, 0).await.unwrap(), signed).await
    }

    fn table(&self, is_label_holder: bool, date: SystemTime, rows: &str, line: &str) -> Arc<Table> {
        let [file, description] = ["table.csv", "table.toml"].map(|name| self.folder.path().join(name));
        fs::write(&file, format!("customer_id,debt\n{}\n", rows.replace(' ', "\n"))).unwrap();
        File::options().write(true).open(file).unwrap().set_modified(date).unwrap();
        fs::write(&description, format!("source = 'table.csv'\n{line}")).unwrap();
        let source = Source::at(&description).unwrap();
        let (digest, preprocessing) = (source.digest().unwrap(), self.binner.preprocessing.clone());
        Arc::new(Table { source, digest, preprocessing, is_label_holder })
    }

    async fn position(&self, rows: &str, signed: u64) -> Option<u64> {
        match self.export(rows, "", signed).await {
            Err(PositionError::InDoubt { .. }) => None,
            found => Some(found.unwrap().position),
        }
    }
}

#[tokio::test]
async fn a_table_that_is_copied_or_put_back_keeps_its_position_whatever_its_date() {
    let member = Member::new();
    assert_eq!(member.position("1,1 2,2", 0).await, Some(0));
    append(&member.embedder().await, member.rows("a", &[(1, 7)])).await;
    let copy = member.export_as(false, SystemTime::now() + HOUR, "1,1 2,2", "", 0).await;
    assert_eq!(copy.unwrap().position, 0);
    assert_eq!(member.position("1,7 2,3", 0).await, Some(1));
    assert_eq!(member.position("1,8 2,3", 1).await, Some(1), "it has moved on from the update");
    assert_eq!(member.position("1,1 2,2", 1).await, Some(0));
}

#[tokio::test]
async fn a_changed_table_contains_the_updates_only_if_it_has_each_customers_latest() {
    let member = Member::new();
    let log = member.embedder().await;
    let group = [member.rows("a", &[(1, 5), (2, 6)]), member.rows("b", &[(1, 7), (3, 1)]), erasure("c", 3)];
    log.append(&group, 0).await.unwrap();
    for is_packed in [false, true] {
        let [same, other] = [20, 30].map(|debt| format!("9,{}", debt + u8::from(is_packed)));
        for lacking in ["1,5 2,6", "1,7 2,2", "1,7", "1,7 2,", "1,7.001 2,6"] {
            assert_eq!(member.position(&format!("{lacking} {same}"), 0).await, None, "{lacking}");
        }
        assert_eq!(member.position(&format!("2,6.0 1,7e0 {same}"), 0).await, Some(3));
        assert_eq!(member.position(&format!("1,7 2,0 {other}"), 1).await, Some(3), "the first was contained");
        compact::pack(&member.store, 1).await.unwrap();
    }
    let halt = member.export("1,1 2,2", "", 0).await.err().unwrap().to_string();
    assert!(["`contains_updates = 3`", "`contains_updates = 0`", "2 of"].iter().all(|it| halt.contains(it)));
}

#[tokio::test]
async fn a_row_of_nulls_may_be_left_out_except_by_the_bank() {
    let member = Member::new();
    let source = Description::default().open_rows(Path::new("rows"), "customer_id,debt\n3,\n".into());
    let rows = source.unwrap().whole_rows(false, &member.binner, ENTRY_ROWS).unwrap();
    append(&member.embedder().await, Submission::of_rows(Digest::default(), Digest::default(), &rows)).await;
    assert!(member.export_as(true, SystemTime::now(), "1,1", "", 0).await.is_err());
    assert_eq!(member.position("1,1", 0).await, Some(1));
}

#[tokio::test]
async fn a_stated_position_counts_unless_it_is_a_time_or_beyond_the_log() {
    let member = Member::new();
    let log = member.embedder().await;
    append(&log, member.rows("a", &[(1, 1)])).await;
    let large = Vec::from_iter((0..=ENTRY_ROWS as u64).map(|customer| (customer, 2)));
    assert_eq!(append(&log, member.rows("b", &large)).await, 3);
    let state =
        async |rows, it: &str, signed| member.export(rows, &format!("contains_updates = {it}"), signed).await;
    for position in [0, 2, 3] {
        let found = state("1,9", &position.to_string(), 0).await.unwrap();
        assert_eq!((found.position, found.warning), (position, None));
    }
    assert!(matches!(state("1,9", "4", 0).await, Err(PositionError::BeyondTheLog { stated: 4, head: 3 })));
    assert!(state("1,9", "2030-01-31T02:00:00Z", 0).await.err().unwrap().to_string().contains("a time"));
    assert!(state("1,10", "2", 2).await.unwrap().warning.unwrap().contains("still states"));
    state("1,11", "3", 2).await.unwrap();
    assert!(state("1,10", "3", 3).await.unwrap().warning.unwrap().contains("put back"));
}

#[tokio::test]
async fn a_table_that_is_dated_earlier_than_the_last_must_state_its_position() {
    let member = Member::new();
    append(&member.embedder().await, member.rows("a", &[(1, 7)])).await;
    assert_eq!(member.export("1,7", "", 0).await.unwrap().warning, None);
    let export = async |line| member.export_as(false, SystemTime::now() - HOUR, "1,8", line, 1).await;
    assert!(export("").await.err().unwrap().to_string().contains("older export"));
    assert_eq!(export("contains_updates = 0").await.unwrap().position, 0);
}

#[tokio::test]
async fn only_a_statement_takes_a_table_past_lost_updates() {
    let member = Member::new();
    let log = member.embedder().await;
    append(&log, member.rows("a", &[(1, 7)])).await;
    log.append(&[member.rows("b", &[(2, 8)])], 4).await.unwrap();
    let lost = member.export("1,7 2,8", "", 0).await;
    assert!(matches!(lost, Err(PositionError::Lost(Loss { first: 2, last: 4 }))));
    assert_eq!(member.export("1,7 2,9", "contains_updates = 5", 0).await.unwrap().position, 5);
    assert_eq!(member.position("1,7 2,10", 5).await, Some(5));
    append(&log, member.rows("c", &[(1, 3)])).await;
    assert_eq!(member.position("1,3 2,10", 5).await, Some(5), "the loss is still open");
}

#[tokio::test]
async fn a_log_that_ends_before_what_was_served_gives_no_table_too_low_a_position() {
    let member = Member::new();
    assert_eq!(member.position("1,1", 0).await, Some(0));
    append(&member.embedder().await, member.rows("a", &[(1, 7)])).await;
    assert_eq!(member.position("1,7", 0).await, Some(1));
    fs::remove_file(member.folder.path().join("store").join(shelf::Object::Loose { first: 1 }.name()))
        .unwrap();
    let export = async |rows| {
        let (table, log) = (member.table(false, SystemTime::now(), rows, ""), Extent::of(&member.store, 1));
        position::find(&member.store, table, log.await.unwrap(), 0).await
    };
    for rows in ["1,7", "1,8"] {
        assert!(matches!(export(rows).await, Err(PositionError::Lost(Loss { first: 1, last: 1 }))), "{rows}");
    }
    assert_eq!(export("1,1").await.unwrap().position, 0, "an earlier run has found this one's");
}

#[tokio::test]
async fn an_export_that_follows_an_older_table_is_compared_from_there_even_if_that_was_never_signed() {
    let member = Member::new();
    assert_eq!(member.position("1,1 2,2", 0).await, Some(0));
    append(&member.embedder().await, member.rows("a", &[(1, 7)])).await;
    assert_eq!(member.position("1,7 2,2", 0).await, Some(1));
    assert_eq!(member.position("1,1 2,2", 1).await, Some(0));
    assert_eq!(member.position("1,1 2,3", 1).await, None);
    assert_eq!(member.position("1,7 2,3", 1).await, Some(1));
}

#[tokio::test]
async fn a_table_from_before_the_rows_that_were_dropped_is_refused() {
    let member = Member::new();
    assert_eq!(member.position("1,1", 0).await, Some(0));
    let log = member.embedder().await;
    for position in 1..=9 {
        append(&log, member.rows(&position.to_string(), &[(1, 7)])).await;
        compact::will_drop_through(&member.store, position).await.unwrap();
    }
    compact::will_drop_through(&member.store, 2).await.unwrap();
    for (rows, line) in [("1,1", ""), ("1,2", "contains_updates = 8")] {
        assert!(matches!(member.export(rows, line, 9).await, Err(PositionError::TooOld { dropped: 9, .. })));
    }
    let next = member.export("1,3", "", 9).await;
    assert!(matches!(next, Err(PositionError::FollowsOneTooOld { dropped: 9 })));
    member.export("1,3", "contains_updates = 9", 9).await.unwrap();
    assert_eq!(member.position("1,4", 9).await, Some(9));
    assert!(member.store.list(shelf::DROPPED).await.unwrap().len() < 6);
}

#[tokio::test]
async fn a_sweep_keeps_what_shows_whether_a_table_contains_a_customers_return() {
    let member = Member::new();
    let log = member.embedder().await;
    append(&log, erasure("gone", 1)).await;
    for debt in 2..=4 {
        append(&log, member.rows(&debt.to_string(), &[(1, debt)])).await;
    }
    let needs = Needs { version: Version(1), served: 4, contained: 1, is_needless: Box::new(|_, _| false) };
    compact::sweep(&member.store, needs).await.unwrap();
    let is_erased =
        async |at| position::erased_for(&member.store, super::unstated(at)).await.unwrap().contains(&key(1));
    assert_eq!([is_erased(1).await, is_erased(2).await], [true, false]);
}

/// A table that states position 0 was exported before the lost update, and so needs its row.
#[tokio::test]
async fn a_journal_that_comes_back_to_an_idle_log_outranks_only_a_table_that_states_an_earlier_position() {
    for (stated, is_swept) in (0..6).map(|it| (it / 2, it % 2 == 1)) {
        let member = Member::new();
        member.back_up();
        member.send(&member.embedder_on("away").await, 1, 7).await;
        member.restore();
        let repair = Submission::of_repair(Digest::of(b"repair"), None);
        member.embedder().await.append(&[repair], 1).await.unwrap();
        if is_swept {
            let is_needless = Box::new(|_: &_, _: &_| true);
            let needs = Needs { version: Version(1), served: 2, contained: 0, is_needless };
            compact::sweep(&member.store, needs).await.unwrap();
        }
        let halt = member.export("1,8", "", 0).await.err().expect("it may be older than the update or newer");
        assert!(halt.to_string().contains("`contains_updates = 2`"), "{halt}");
        let first = member.export("1,8", &format!("contains_updates = {stated}"), 0).await.unwrap();
        // The same bytes need not state it again, and nor need the next export once one has passed the loss.
        let same = member.export("1,8", "", first.position).await.unwrap();
        let next = member.export("1,9", "", first.position).await.ok();
        assert_eq!(next.is_some(), stated > 0);
        member.embedder_on("away").await;
        for found in [first, same].into_iter().chain(next) {
            assert_eq!(
                member.takes_a_row(&found).await,
                stated == 0,
                "stated {stated}, at {}",
                found.position
            );
        }
    }
}

impl Member {
    /// Whether a version with this table takes a row of customer 1 from the log.
    async fn takes_a_row(&self, &Found { position, stated, .. }: &Found) -> bool {
        let reader = (Version(1), Reach { position, stated });
        compact::row_as_of(&self.store, reader, key(1), position, u64::MAX).await.unwrap().is_some()
    }
}

#[tokio::test]
async fn a_late_journal_does_not_outrank_a_table_that_was_compared_with_its_row_before_the_loss() {
    let member = Member::new();
    member.back_up();
    member.send(&member.embedder_on("away").await, 1, 7).await;
    assert_eq!(member.position("1,7", 0).await, Some(1));
    let newer = member.export("1,8", "", 1).await.unwrap();
    member.restore();
    let repair = Submission::of_repair(Digest::of(b"repair"), None);
    member.embedder().await.append(&[repair], 1).await.unwrap();
    member.embedder_on("away").await;
    assert!(!member.takes_a_row(&newer).await);
}

#[tokio::test]
async fn a_row_whose_position_went_to_a_later_one_does_not_outrank_a_table_that_states_that_position() {
    let member = Member::new();
    member.back_up();
    member.send(&member.embedder_on("away").await, 1, 7).await;
    member.restore();
    assert_eq!(member.send(&member.embedder().await, 2, 2).await, 1);
    let older = member.export("1,1", "contains_updates = 0", 0).await.unwrap();
    let newer = member.export("1,8 2,2", "contains_updates = 1", 0).await.unwrap();
    member.embedder_on("away").await;
    assert_eq!([member.takes_a_row(&older).await, member.takes_a_row(&newer).await], [true, false]);
}

#[tokio::test]
async fn updates_that_change_nothing_do_not_take_an_earlier_table_past_a_fork() {
    for (repeats, is_exported_after) in [(1, false), (2, false), (1, true), (2, true)] {
        let (member, now) = (Member::new(), SystemTime::now());
        member.export_as(false, now - 2 * HOUR, "1,1 2,2 3,3", "", 0).await.unwrap();
        member.back_up();
        member.send(&member.embedder_on("away").await, 1, 7).await;
        member.restore();
        for repeat in 0..repeats {
            let log = member.embedder().await;
            log.leap_by(2 * clocks::HOUR);
            append(&log, member.rows(&format!("repeat {repeat}"), &[(2, 2)])).await;
        }
        let date = if is_exported_after { now + 3 * HOUR } else { now + HOUR };
        let found = member.export_as(false, date, "1,1 2,2 3,4", "", 0).await.unwrap();
        member.embedder_on("away").await;
        assert_eq!(member.takes_a_row(&found).await, !is_exported_after, "after {repeats} repeats");
    }
}

#[tokio::test]
async fn a_date_holds_no_table_back_from_a_return_nor_counts_if_every_table_has_it() {
    let (member, date) = (Member::new(), SystemTime::now() + HOUR);
    member.export_as(true, date, "1,1 2,2", "", 0).await.unwrap();
    let log = member.embedder().await;
    log.leap_by(3 * clocks::HOUR);
    member.send(&log, 1, 7).await;
    assert_eq!(member.export_as(true, date, "1,7 2,2", "", 0).await.unwrap().position, 1);
    append(&log, erasure("erasure", 2)).await;
    let returned = member.send(&log, 2, 8).await;
    member.send(&log, 1, 9).await;
    assert_eq!(member.export_as(true, date + HOUR, "1,9 2,8", "", 1).await.unwrap().position, returned);
}

/// This is a known issue.
#[tokio::test]
#[should_panic(expected = "InDoubt")]
async fn u127_a_later_table_may_move_on_from_updates_that_the_last_one_had_before_they_were_sent() {
    let (member, now) = (Member::new(), SystemTime::now());
    let log = member.embedder().await;
    log.leap_by(3 * clocks::HOUR);
    member.send(&log, 1, 7).await;
    member.export_as(false, now + HOUR, "1,7 2,2", "", 0).await.ok();
    member.export_as(false, now + 4 * HOUR, "1,8 2,2", "", 0).await.unwrap();
}

#[tokio::test]
async fn a_date_from_before_the_last_run_holds_no_table_back() {
    let (member, now) = (Member::new(), SystemTime::now());
    member.export_as(false, now - 2 * HOUR, "1,1", "", 0).await.unwrap();
    member.send(&member.embedder().await, 1, 7).await;
    assert_eq!(member.export_as(false, now - HOUR, "1,7", "", 0).await.unwrap().position, 1);
}

#[tokio::test]
async fn a_table_whose_position_is_inside_a_loss_outranks_only_the_files_that_were_sent_before_it() {
    for first_at in [None, Some(1), Some(2)] {
        let member = Member::new();
        let again = member.rows("again", &[(1, 1)]).older_than_all_after(2);
        let repair = Submission::of_repair(Digest::of(b"repair"), None);
        let again = first_at.into_iter().fold(again, Submission::first_at);
        member.embedder().await.append(&[again, repair], 2).await.unwrap();
        match (member.export("1,8", "contains_updates = 1", 0).await, first_at) {
            (Ok(found), Some(first_at)) => assert_eq!(member.takes_a_row(&found).await, first_at > 1),
            (Err(error), Some(_)) => panic!("{error}"),
            (found, None) => {
                assert!(matches!(found, Err(PositionError::WithinARepair { position: 1, lost: 2 })))
            }
        }
        for stated in [0, 2] {
            let found = member.export("1,8", &format!("contains_updates = {stated}"), 0).await.unwrap();
            assert_eq!(member.takes_a_row(&found).await, stated == 0);
        }
    }
}

/// A member answers for an added customer from the table only if `contained` names them.
#[tokio::test]
async fn a_table_contains_the_customers_of_a_repair_that_stands_beyond_it() {
    let member = Member::new();
    let log = member.embedder().await;
    log.append(&[member.rows("later", &[(2, 2)])], 1).await.unwrap();
    // A table is exported now, with a newer row for the customer whose update was lost.
    let table = log.head();
    log.append(
        &[
            member.rows("again", &[(1, 1)]).older_than_all_after(1),
            Submission::of_repair(Digest::of(b"repair"), None),
        ],
        0,
    )
    .await
    .unwrap();
    let segment = log.segment(table + 1).await.unwrap().unwrap();
    assert!(segment.entries()[0].repairs_what_is_in(table));
    let (customers, _) =
        position::contained(&member.store, Reach { position: table, stated: table }).await.unwrap();
    assert!(customers.contains(&key(1)), "the table's row is not kept");
}

/// S3 may apply a put again long after it was acknowledged.
#[tokio::test]
async fn a_late_put_does_not_make_a_member_forget_that_its_exports_have_gone_back() {
    let member = Member::new();
    append(&member.embedder().await, member.rows("a", &[(1, 7)])).await;
    assert_eq!(member.position("1,7 2,2", 0).await, Some(1));
    let mut late = Vec::new();
    for name in member.store.list("").await.unwrap() {
        late.push((member.store.get(&name).await.unwrap().unwrap(), name));
    }
    for rows in ["1,1 2,2", "1,1 2,3", "1,1 2,4"] {
        member.export(rows, "contains_updates = 0", 1).await.unwrap();
    }
    for (bytes, name) in late {
        member.store.put(&name, bytes).await.unwrap();
    }
    assert_eq!(member.position("1,1 2,5", 1).await, None, "a table without the update was taken to have it");
}
