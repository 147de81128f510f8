//! What a journal copies of the batches that other embedders took.

use super::*;

/// U37 and U99. The reader may be running when the row comes, or find it at its start.
#[tokio::test]
async fn a_journal_copies_a_peers_batch_although_the_dates_call_it_old() {
    for is_running in [false, true] {
        let (member, disk) = (Member::default(), Arc::default());
        let mut reader = member.on(&disk).await;
        let position = send(&member.embedder().await, rows("ann,1")).await;
        *member.clock.unix_us.lock() = EPOCH_UNIX_US + (8 * DAY).as_micros() as u64;
        if !is_running {
            reader = member.open(&disk).await;
        }
        reader.look().await.and(reader.tend().await).unwrap();
        member.restore(&Backup::new());
        assert_eq!(served(&member.on(&disk).await, "ann").await, Some(position));
    }
}

/// U71.
#[tokio::test]
async fn a_journal_copies_what_it_took_for_lost_in_an_empty_folder_once_it_has_its_store_again() {
    let (member, disk) = (Member::default(), Arc::default());
    let writer = member.embedder().await;
    send(&writer, rows("ann,1")).await;
    member.on(&disk).await;
    let (backup, position) = (member.backup(), send(&writer, rows("ann,2")).await);

    let astray = Member { clock: member.clock.clone(), ..Member::default() }.open(&disk).await;
    astray.guard_with(|| async { false }.boxed());
    astray.show(&cursor(&writer));
    astray.look().await.unwrap();
    assert!(astray.index().gap().unwrap().contains(position));

    member.on(&disk).await;
    member.restore(&backup);
    let log = member.on(&disk).await;
    assert_eq!((served(&log, "ann").await, log.index().gap()), (Some(position), None));
}
