//! Long logs: reading ahead, busy customers, and what a trainer reads before it signs.

use super::*;
use crate::tables::may_have_lost_after;

impl Member {
    fn reads_of_batches(&self) -> Vec<String> {
        let mut calls = std::mem::take(&mut *self.store.calls.lock());
        calls.retain(|it| {
            [shelf::LOG, shelf::PACKS].iter().any(|folder| it.starts_with(&format!("get {folder}")))
        });
        calls
    }
}

#[tokio::test]
async fn a_backlog_is_read_once_and_an_object_that_has_moved_is_found_again() {
    let member = Member::default();
    let log = member.embedder().await;
    send(&log, rows("ann,1")).await;
    let since = cursor(&log);
    for row in ["bob,2", "cat,3"] {
        send(&log, rows(row)).await;
    }
    let asked = ["cat", "bob"].map(|it| log.index().history(&key(it))[0]);
    let customers = async |ahead: &ReadAhead| {
        let fetched = log.rows_with(&asked, ahead).await.unwrap();
        Vec::from_iter(fetched.iter().flat_map(|it| it.rows.customers()).map(|it| it.key()))
    };

    log.empty_the_cache();
    member.reads_of_batches();
    let mut ahead = ReadAhead::default();
    for _ in 0..2 {
        log.read_ahead(&mut ahead, &since);
        assert_eq!(customers(&ahead).await, ["bob", "cat"].map(key));
    }
    assert_eq!(member.reads_of_batches().len(), 2, "Ann's batch is behind the cursor");

    member.embedder().await.join().await.unwrap();
    let mut ahead = ReadAhead::default();
    log.read_ahead(&mut ahead, &since);
    assert_eq!(customers(&ahead).await, ["bob", "cat"].map(key));
}

#[tokio::test]
async fn a_busy_customer_keeps_the_served_row_and_those_after_it() {
    let member = Member::default();
    let (log, mut positions, mut served) = (member.embedder().await, Vec::new(), LogCursor::EMPTY);
    for debt in 0..6 {
        positions.push(send(&log, rows(&format!("ann,{debt}"))).await);
        if debt == 3 {
            served = cursor(&log);
        } else if debt < 2 {
            send(&log, rows(&format!("bob,{debt}"))).await;
        }
    }
    let (size, sheddings) = (log.index().size(), log.index().sheddings());
    log.shorten_histories(MEMBER, [&LogCursor::EMPTY, &served], 2).await;
    let kept = |customer| Vec::from_iter(log.index().history(&key(customer)).iter().map(|it| it.position));
    assert_eq!((&kept("ann")[..], kept("bob").len()), (&positions[3..], 2));
    assert_eq!(log.index().size(), size, "their memory is freed only by a tidying, which must still come");
    assert!(log.index().sheddings() > sheddings);
    assert_eq!(member.stored("ann").await.len(), 6);
}

#[tokio::test]
async fn a_loss_after_a_table_is_found_without_reading_the_log() {
    let key = charter::PublicKey::of(&Secret::new([1; 32]));
    for is_packed in [false, true] {
        let member = Member { key: Some(key.clone()), ..Member::default() };
        let may_have_lost =
            async |position| may_have_lost_after(&*member.store, &key, position).await.unwrap();
        let log = member.embedder().await;
        let first = send(&log, rows("ann,1")).await;
        let backup = member.backup();
        let lost = [send(&log, rows("ann,2")).await, send(&log, rows("ann,3")).await];
        member.reads_of_batches();
        assert!(!may_have_lost(first).await);
        assert!(member.reads_of_batches().is_empty());

        member.restore(&backup);
        let successor = member.embedder().await;
        successor.show(&cursor(&log));
        successor.look().await.unwrap();
        assert!(may_have_lost(lost[0]).await, "the embedder has noted the gap");
        send(&successor, rows("ann,3").repaired_at(lost[1], true)).await;
        let gap = successor.index().gap().unwrap();
        successor.write_off(gap, false).await.unwrap();
        send(&successor, rows("bob,1")).await;
        if is_packed {
            successor.join().await.unwrap();
        }
        member.store.objects.0.lock().retain(|name, _| !name.starts_with(shelf::MISSED));
        assert!(may_have_lost(lost[0]).await, "the repair has seen what it makes up for");
        assert!(!may_have_lost(lost[1]).await);
    }
}
