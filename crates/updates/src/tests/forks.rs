//! Embedders that go on from different pasts after a restore, whatever their clocks say.

use super::*;

const HOUR_US: u64 = 3_600_000_000;

impl Member {
    fn set_hour(&self, hour: u64) {
        *self.clock.unix_us.lock() = EPOCH_UNIX_US + hour * HOUR_US;
    }
}

async fn hear(log: &UpdateLog, floor: &LogCursor) -> Option<Loss> {
    log.show(floor);
    log.look().await.unwrap();
    log.index().gap()
}

/// R4 and U38. The clock stands still, so nothing but their streams tells the two branches apart.
#[tokio::test]
async fn what_two_embedders_acknowledge_on_either_side_of_a_restore_is_all_served() {
    let (member, disk) = (Member::default(), Arc::default());
    let (log, peer) = (member.on(&disk).await, member.embedder().await);
    let large =
        |name: &str| rows(&Vec::from_iter((0..=PART_ROWS).map(|at| format!("{name}{at},1"))).join(" "));
    let unread = send(&log, large("ann")).await;
    member.restore(&Backup::new());
    let positions = [unread, send(&peer, large("bob")).await, send(&log, large("cat")).await];

    let fresh = member.embedder().await;
    for (name, position) in ["ann", "bob", "cat"].into_iter().zip(positions) {
        for at in [0, PART_ROWS] {
            assert_eq!(served(&fresh, &format!("{name}{at}")).await, Some(position), "{name}{at}");
        }
    }
    assert_eq!(fresh.index().gap(), None);
}

/// U1.
#[tokio::test]
async fn a_repair_at_an_embedder_that_had_read_only_part_of_the_loss_is_served() {
    let (member, disk) = (Member::default(), Arc::<PretendDisk>::default());
    let writer = member.embedder().await;
    send(&writer, rows("ann,1")).await;
    let lagging = member.on(&disk).await;
    let last = send(&writer, rows("ann,2")).await;
    disk.files.lock().clear();
    member.restore(&Backup::new());
    let peer = member.embedder().await;
    let loss = hear(&peer, &cursor(&writer)).await.unwrap();
    let later = send(&peer, rows("bob,1")).await;

    send(&lagging, rows("ann,2").repaired_at(last, false)).await;
    lagging.write_off(loss, false).await.unwrap();
    for log in [peer, member.embedder().await] {
        assert_eq!(hear(&log, &cursor(&writer)).await, None);
        assert_eq!([served(&log, "ann").await, served(&log, "bob").await], [Some(last), Some(later)]);
    }
}

/// U3. Only the embedder's memory still has the ID, unless its journal survives.
#[tokio::test]
async fn an_erasure_that_the_store_has_lost_is_stored_when_it_comes_again() {
    for (is_busy, has_journal) in [(false, false), (false, true), (true, false), (true, true)] {
        let (bank, disk) = (Member { is_bank: true, ..Member::default() }, Arc::<PretendDisk>::default());
        let log = bank.on(&disk).await;
        send(&log, rows("ann,1")).await;
        let backup = bank.backup();
        send(&log, erasure("erasure", "ann")).await;
        bank.restore(&backup);
        disk.files.lock().retain(|_, _| has_journal);
        if is_busy {
            send(&log, rows("bob,1")).await;
        }
        send(&log, erasure("erasure", "ann")).await;
        assert_eq!(served(&bank.embedder().await, "ann").await, None, "{is_busy} {has_journal}");
    }
}

/// U28.
#[tokio::test]
async fn a_backup_that_is_copied_into_an_emptied_store_under_a_running_embedder_is_used() {
    for (is_packed, is_given_up, is_joined) in (0..8).map(|it| (it & 1 > 0, it & 2 > 0, it & 4 > 0)) {
        let bank = Member { is_bank: true, ..Member::default() };
        let earlier = bank.embedder().await;
        let old = send(&earlier, rows("ann,1 bob,1 cat,1")).await;
        send(&earlier, erasure("erasure", "bob")).await;
        if is_packed {
            earlier.join().await.unwrap();
        }
        let backup = bank.backup();
        bank.restore(&Backup::new());
        let log = bank.embedder().await;
        let loss = hear(&log, &cursor(&earlier)).await.unwrap();
        let new = send(&log, rows("cat,2")).await;
        if is_given_up {
            log.write_off(loss, false).await.unwrap();
        }
        if is_joined {
            log.join().await.unwrap();
        }

        bank.copy_in(&backup);
        bank.wait(DAY);
        log.join().await.and(log.tend().await).unwrap();
        for log in [log, bank.embedder().await] {
            let served = [served(&log, "ann").await, served(&log, "bob").await, served(&log, "cat").await];
            assert_eq!(served, [Some(old), None, Some(new)], "{is_packed} {is_given_up} {is_joined}");
            assert_eq!(log.index().gap(), None);
        }
    }
}

/// U36, U39 and U41. Nobody has heard of the row when the erasure is taken. The store may then go back again, to the
/// backup that has neither or to the one that has the row.
#[tokio::test]
async fn no_row_from_another_branch_undoes_an_erasure_whatever_the_clocks_say() {
    for (hours, second_restore, first_back) in
        (0..12).map(|it| ([[2, 1], [1, 2]][it % 2], it / 4, it / 2 % 2))
    {
        let (bank, disks) =
            (Member { is_bank: true, ..Member::default() }, <[Arc<PretendDisk>; 2]>::default());
        bank.set_hour(hours[0]);
        let position = send(&bank.on(&disks[0]).await, rows("ann,1 bob,1")).await;
        let with_the_row = bank.backup();
        bank.restore(&Backup::new());
        bank.set_hour(hours[1]);
        send(&bank.on(&disks[1]).await, erasure("erasure", "ann")).await;
        bank.restore(&[bank.backup(), Backup::new(), with_the_row][second_restore]);

        bank.on(&disks[first_back]).await;
        bank.on(&disks[1 - first_back]).await;
        let fresh = bank.embedder().await;
        let served = [served(&fresh, "ann").await, served(&fresh, "bob").await];
        assert_eq!(served, [None, Some(position)], "{hours:?} {second_restore} {first_back}");
    }
}

/// U44, U47 and U76. A journal puts back what it has before any gateway has told it how far the log had come.
#[tokio::test]
async fn a_journal_that_recovers_before_it_has_heard_of_a_later_row_hides_neither_its_loss_nor_its_order() {
    let (member, [fast, slow]) = (Member::default(), <[Arc<PretendDisk>; 2]>::default());
    send(&member.on(&slow).await, rows("bob,1")).await;
    member.set_hour(2);
    let ahead = member.on(&fast).await;
    let older = send(&ahead, rows("ann,1")).await;
    member.restore(&Backup::new());

    member.set_hour(1);
    let log = member.on(&slow).await;
    assert!(served(&member.embedder().await, "bob").await.is_some() && log.index().recovered().is_some());
    assert!(hear(&log, &cursor(&ahead)).await.unwrap().contains(older));
    let newer = send(&log, rows("ann,2")).await;

    member.restore(&Backup::new());
    member.on(&fast).await;
    assert_eq!(served(&member.on(&slow).await, "ann").await, Some(newer));
}

/// U54.
#[tokio::test]
async fn a_retry_of_what_a_journal_has_put_back_and_the_store_has_lost_again_undoes_nothing() {
    let (member, disk) = (Member::default(), Arc::default());
    send(&member.on(&disk).await, rows("ann,1 bob,1")).await;
    member.restore(&Backup::new());
    member.set_hour(1);
    let newer = send(&member.embedder().await, rows("ann,2")).await;
    member.on(&disk).await;

    member.restore(&Backup::new());
    member.set_hour(2);
    let unaware = member.embedder().await;
    send(&unaware, rows("ann,1 bob,1")).await;
    member.on(&disk).await;
    assert_eq!(served(&unaware, "ann").await, None, "only a clock puts the newer row after the first");
    let index = unaware.index();
    let rows = index.history(&key("ann"));
    let history = History::new(&key("ann"), &rows, &*index, index.register(), MEMBER);
    assert_eq!(history.winner(&Contains::NOTHING).map(|it| it.position), Some(newer));
}

/// U11.
#[tokio::test]
async fn a_repair_does_not_excuse_the_later_loss_of_an_older_pack() {
    let bank = Member { is_bank: true, ..Member::default() };
    let writer = bank.embedder().await;
    let erased = send(&writer, erasure("erasure", "ann")).await;
    writer.join().await.unwrap();
    let backup = bank.backup();
    send(&writer, rows("bob,1")).await;
    bank.restore(&backup);
    let log = bank.embedder().await;
    log.write_off(hear(&log, &cursor(&writer)).await.unwrap(), false).await.unwrap();
    assert_eq!(bank.view().await.index().gap(), None);

    bank.store.objects.0.lock().retain(|name, _| !name.starts_with(shelf::PACKS));
    assert!(bank.view().await.index().gap().unwrap().contains(erased));
}
