//! The count of a version's additions and removals.

use super::{thinning::needs, *};

fn tally_of(log: &UpdateLog, table: &version_table::VersionTable) -> Tally {
    let mut tally = Tally::default();
    while tally.count_next(&log.index(), table) {}
    tally
}

#[tokio::test]
async fn withdrawing_an_added_customer_takes_room_and_so_does_adding_them_again() {
    let member = Member { is_bank: true, ..Member::default() };
    let log = member.embedder().await;
    let (table, mut needed) = (member.table(&log, 0), Vec::new());
    let history = [
        withdrawal("cat"),
        rows("dan,1 ann,1"),
        rows("dan,2"),
        withdrawal("dan"),
        withdrawal("ann"),
        rows("dan,3 ann,3"),
        erasure("erasure", "ann"),
    ];
    for submission in history {
        let tally = tally_of(&log, &table);
        let is_a_change = |&it: &_| tally.is_a_change(&table, log.index().register(), it);
        needed.push(submission.effects().into_iter().filter(is_a_change).count());
        send(&log, submission).await;
    }
    assert_eq!(needed, [0, 1, 0, 1, 0, 1, 1]);
    let log = member.embedder().await;
    assert!(tally_of(&log, &table).changes(&Made::default()) >= needed.iter().sum());
}

#[tokio::test]
async fn the_changes_of_rows_that_the_log_has_dropped_still_count() {
    let member = Member { is_bank: true, ..Member::default() };
    let log = member.embedder().await;
    let (table, taken_in) = (member.table(&log, 0), log.index().taken_in());
    log.append(&[rows("cat,1 dan,1"), withdrawal("cat"), withdrawal("dan")]).await.unwrap();
    assert_eq!(tally_of(&log, &table).changes(&Made::default()), 4);

    let made = Made { changes: 4, through: cursor(&log) };
    log.tidy(needs(&log, 1, [member.table(&log, 0)])).await.unwrap();
    send(&log, rows("cat,2")).await;
    assert_eq!((log.index().len(), log.index().taken_in() - taken_in), (3, 5));
    assert_eq!(tally_of(&log, &table).changes(&made), 5);
}
