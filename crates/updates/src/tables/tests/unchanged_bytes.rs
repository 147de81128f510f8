//! The bytes of an earlier night, under a higher position.

use super::*;

impl Member {
    /// A run reads this table, and its version is signed.
    async fn sign(&mut self, rows: &str, line: &str) {
        let found = self.export_with(rows, line).await.unwrap();
        assert_eq!(found.warning, None);
        self.signed = Some(found.contains.clone());
        self.signed_with.insert(rows.into(), found.contains);
    }

    async fn is_not_exported_again(&self, rows: &str, position: u64) -> bool {
        matches!(self.state(rows, position).await, Err(TableError::NotExportedAgain { .. }))
    }
}

#[tokio::test]
async fn a_signed_table_that_lacks_a_later_row_halts_however_often_it_is_tried() {
    let withdrawal = r#"{"customer_id":2,"__deleted":true}"#;
    for change in [csv("2,8"), csv("3,8"), withdrawal.into()] {
        for is_stated in [false, true] {
            let mut member = Member::new();
            let log = member.embedder("disk").await;
            let first = append(&log, member.rows("1,7")).await;
            let line = if is_stated { format!("contains_updates = {first}") } else { String::new() };
            member.sign("1,7 2,2", &line).await;
            let last = append(&log, member.submission(Digest::default(), change.clone())).await;
            for _ in 0..2 {
                assert!(member.is_not_exported_again("1,7 2,2", last).await, "{change}");
            }
            assert_eq!(member.state("1,7 2,2", first).await.unwrap().warning, None);
            assert_eq!(member.position("1,7 2,2").await, Some(first));
        }
    }
}

#[tokio::test]
async fn a_signed_table_may_state_a_higher_position_if_that_discards_no_row() {
    let mut member = Member { is_bank: true, ..Member::new() };
    let log = member.embedder("disk").await;
    let first = append(&log, member.rows("1,5")).await;
    // Customer 1 has changed without an update, which the owner's word has settled.
    member.sign("1,6 2,2 3,3", &format!("contains_updates = {first}")).await;
    let unchanged = append(&log, member.rows("2,2")).await;
    append(&log, member.rows("3,9")).await;
    let erased = append(&log, erasure("3")).await;
    let outranked = append(&log, member.rows("1,8")).await;
    append(&log, member.rows("1,9")).await;
    for position in [unchanged, erased, outranked] {
        member.sign("1,6 2,2 3,3", &format!("contains_updates = {position}")).await;
    }
}

#[tokio::test]
async fn a_signed_table_that_is_put_back_halts_even_once_the_rows_that_it_lacks_are_dropped() {
    let mut member = Member::new();
    member.sign("1,1", "").await;
    let last = append(&member.embedder("disk").await, member.rows("1,7")).await;
    member.sign("1,7", &format!("contains_updates = {last}")).await;
    assert!(member.is_not_exported_again("1,1", last).await);
    member.lose_the_log();
    will_drop(&member.store, &[Contains::up_to(last)]).await.unwrap();
    let later = append(&member.embedder("disk").await, member.rows("2,")).await;
    assert!(member.is_not_exported_again("1,1", later).await);
}

/// The earlier run may have read the new table before its position was written, so this is no proof of a failed export.
#[tokio::test]
async fn a_table_that_no_version_was_signed_with_only_draws_a_warning() {
    let member = Member::new();
    member.state("1,1", 0).await.unwrap();
    let last = append(&member.embedder("disk").await, member.rows("1,7")).await;
    assert!(member.state("1,1", last).await.unwrap().warning.unwrap().contains("not exported again"));
}
