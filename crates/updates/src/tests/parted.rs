//! Commits that know nothing of each other, and batches whose puts have not ended.

use super::*;

/// K15.
#[tokio::test]
async fn rows_that_a_restore_parted_are_withheld_and_listed_until_another_follows_both() {
    for (later_clock, is_in_a_backup) in [(1000, false), (1000, true), (20_000, false), (20_000, true)] {
        let (member, disk) = (Member::default(), Arc::default());
        *member.clock.unix_us.lock() = EPOCH_UNIX_US + 9000;
        let first = send(&member.on(&disk).await, rows("ann,1 bob,1")).await;
        let backup = member.backup();
        member.restore(&Backup::new());
        *member.clock.unix_us.lock() = EPOCH_UNIX_US + later_clock;
        let peer = member.embedder().await;
        let second = send(&peer, rows("ann,2 cy,2")).await;
        if is_in_a_backup {
            member.copy_in(&backup);
        } else {
            member.on(&disk).await;
        }
        for log in [&peer, &member.embedder().await] {
            assert_eq!(served(log, "ann").await, None);
            assert_eq!([served(log, "bob").await, served(log, "cy").await], [Some(first), Some(second)]);
            assert_eq!(log.index().customers_with_parted_rows(), [key("ann")]);
        }
        let third = send(&peer, rows("ann,3")).await;
        assert_eq!(served(&peer, "ann").await, Some(third));
    }
}

#[tokio::test]
async fn a_row_follows_a_hidden_one_that_a_gateway_had_named_whatever_the_clocks_say() {
    let (member, disk) = (Member::default(), Arc::default());
    *member.clock.unix_us.lock() = EPOCH_UNIX_US + 9000;
    let log = member.on(&disk).await;
    send(&log, rows("ann,1")).await;
    member.restore(&Backup::new());
    *member.clock.unix_us.lock() = EPOCH_UNIX_US + 1000;
    let peer = member.embedder().await;
    peer.show(&cursor(&log));
    let later = send(&peer, rows("ann,2")).await;
    assert_eq!(served(&member.on(&disk).await, "ann").await, Some(later));
}

#[tokio::test]
async fn rows_that_merely_overlapped_are_served_although_a_restore_falls_between_them() {
    let member = Member::default();
    let (log, peer) = (member.embedder().await, member.embedder().await);
    let late = member.cut_short(&log, rows("ann,1")).await;
    send(&peer, rows("ann,2")).await;
    let backup = member.backup();
    member.copy_in(&late);
    let before = served(&peer, "ann").await;
    member.restore(&backup);
    assert!(before.is_some() && served(&peer, "ann").await == before);
}

/// K15. The copy was made in the middle of the first commit, so it has that one's claim and not its batch.
#[tokio::test]
async fn a_row_follows_a_hidden_one_whose_claim_a_plain_copy_has_whatever_the_clocks_say() {
    let member = Member::default();
    *member.clock.unix_us.lock() = EPOCH_UNIX_US + 9000;
    let hidden = member.cut_short(&member.embedder().await, rows("ann,1")).await;
    *member.clock.unix_us.lock() = EPOCH_UNIX_US + 1000;
    let peer = member.embedder().await;
    let later = send(&peer, rows("ann,2")).await;
    member.copy_in(&hidden);
    assert_eq!(served(&peer, "ann").await, Some(later));
}

/// K7. The batch is on one of the store's servers, so the second listing lacks it unless it has been put again.
#[tokio::test]
async fn a_batch_that_is_still_being_put_is_not_taken_for_lost_by_the_next_listing() {
    let member = Member::default();
    let peer = member.embedder().await;
    let half_written = member.cut_short(&member.embedder().await, rows("ann,1")).await;
    let other_servers = member.backup();
    member.copy_in(&half_written);
    member.store.calls.lock().clear();
    let before = served(&peer, "ann").await;
    if !member.store.calls.lock().contains(&"put".into()) {
        member.restore(&other_servers);
    }
    assert!(before.is_some() && served(&peer, "ann").await == before);
    assert_eq!(peer.index().recovered(), None);
}

#[tokio::test]
async fn a_batch_whose_put_has_ended_is_not_put_again() {
    let member = Member::default();
    let peer = member.embedder().await;
    let position = send(&member.embedder().await, rows("ann,1")).await;
    member.store.calls.lock().clear();
    assert_eq!(served(&peer, "ann").await, Some(position));
    assert!(!member.store.calls.lock().contains(&"put".into()));
}
