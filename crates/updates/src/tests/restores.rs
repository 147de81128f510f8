//! Stores that go back, and what the journals and the operator do about it.

use super::*;

async fn gap_after_showing(log: &UpdateLog, heard: &LogCursor) -> Option<Loss> {
    log.show(heard);
    log.look().await.unwrap();
    log.index().gap()
}

#[tokio::test]
async fn a_journal_puts_back_what_was_lost_under_the_same_names_positions_and_ids() {
    for (restarts, count) in [(false, 3), (true, 3), (true, 300)] {
        let (member, disk) = (Member::default(), Arc::default());
        let (writer, mut log) = (member.embedder().await, member.on(&disk).await);
        send(&writer, rows("bob,1")).await;
        let (backup, mut positions) = (member.backup(), Vec::new());
        for at in 0..count {
            positions.push(send(&writer, rows(&format!("ann,{at}"))).await);
        }
        log.look().await.unwrap();
        let whole = member.contents();
        member.restore(&backup);
        if restarts {
            log = member.on(&disk).await;
        }
        assert_eq!(gap_after_showing(&log, &cursor(&writer)).await, None);
        assert!(count > 256 || whole.iter().all(|(name, bytes)| member.backup()[name] == bytes));

        let fresh = member.embedder().await;
        assert_eq!(send(&fresh, rows("ann,0").made_after(0)).await, positions[0]);
        assert_eq!(served(&fresh, "ann").await, positions.last().copied());
        assert!(positions.iter().all(|&it| fresh.index().recovered().unwrap().contains(it)));
    }
}

#[tokio::test]
async fn a_batch_that_a_ping_names_first_is_no_loss() {
    let member = Member::default();
    let (log, peer) = (member.embedder().await, member.embedder().await);
    send(&peer, rows("ann,1")).await;
    log.show(&cursor(&peer));
    assert_eq!(log.index().gap(), None);
    assert_eq!(gap_after_showing(&log, &cursor(&peer)).await, None);
}

/// U77.
#[tokio::test]
async fn a_write_that_is_held_up_across_a_restore_hides_no_loss() {
    let member = Member::default();
    let (log, peer) = (member.embedder().await, member.embedder().await);
    let held_up = member.hold_up(&log, rows("bob,1")).await;
    let erased = send(&peer, erasure("erasure", "ann")).await;
    member.restore(&held_up);
    for log in [log, member.embedder().await] {
        assert_eq!(gap_after_showing(&log, &cursor(&peer)).await, Some(Loss { first: erased, last: erased }));
    }
}

/// U113 and U128. The embedder has had no word from the bank, or only an old one.
#[tokio::test]
async fn no_note_submission_or_repair_hides_a_loss_that_the_embedder_has_yet_to_hear_of() {
    let (member, disk) = (Member::default(), Arc::default());
    let peer = member.embedder().await;
    send(&peer, rows("bob,1")).await;
    member.on(&disk).await;
    send(&peer, rows("cat,1")).await;
    let old_word = cursor(&peer);
    let erased = send(&peer, erasure("erasure", "ann")).await;
    member.restore(&Backup::new());

    let log = member.on(&disk).await;
    let known = gap_after_showing(&log, &old_word).await.unwrap();
    assert!(!known.contains(erased));
    for at in 0..5 {
        send(&log, erasure(&at.to_string(), "dan")).await;
    }
    assert!(log.write_off(Loss { first: 0, last: u64::MAX }, false).await.unwrap() > erased);
    assert_eq!(gap_after_showing(&log, &old_word).await, None);
    assert_eq!(
        gap_after_showing(&log, &cursor(&peer)).await,
        Some(Loss { first: known.last + 1, last: erased })
    );
    log.write_off(known, false).await.unwrap();
    assert!(log.index().gap().is_some(), "a repair excuses only the positions that it names");
}

#[tokio::test]
async fn a_retry_that_was_taken_while_the_journal_was_away_undoes_nothing_once_that_is_back() {
    let (member, disk) = (Member::default(), Arc::default());
    let log = member.on(&disk).await;
    let appended = log.append(&[rows("ann,1"), rows("ann,2")]).await.unwrap();
    member.restore(&Backup::new());
    *member.clock.unix_us.lock() = EPOCH_UNIX_US + 1000;
    let peer = member.embedder().await;
    send(&peer, rows("ann,1")).await;
    let collected = cursor(&peer).union(&cursor(&log));

    member.on(&disk).await;
    assert_eq!(served(&peer, "ann").await.map(Appended::At), Some(appended[1]));
    assert!(peer.index().outside(&collected).flat_map(|step| step.customers()).eq([key("ann")]));
    assert_eq!(peer.waited(&collected), Some(Duration::MAX));
}

#[tokio::test]
async fn what_may_have_a_lost_id_is_refused_until_the_lost_batch_turns_up() {
    let member = Member::default();
    let peer = member.embedder().await;
    let lost = send(&peer, rows("ann,1")).await;
    let whole = member.backup();
    member.restore(&Backup::new());
    let log = member.embedder().await;
    let gap = gap_after_showing(&log, &cursor(&peer)).await.unwrap();
    for at in 0..2 {
        let refused = log.append(&[rows("ann,1").made_after(lost - 1)]).await.unwrap();
        assert_eq!(refused, [Appended::MayBeLost { through: lost }]);
        assert!(send(&log, rows(&format!("bob,{at}")).made_after(lost)).await > lost);
        log.write_off(gap, true).await.unwrap();
    }
    assert!(log.index().write_offs().iter().map(|it| (it.loss, it.in_table)).eq([(gap, true)]));

    let collected = cursor(&log);
    member.copy_in(&whole);
    assert_eq!(send(&log, rows("ann,1").made_after(0)).await, lost);
    assert!(log.index().outside(&collected).flat_map(|step| step.customers()).eq([key("ann")]));
    assert_eq!(log.index().write_offs(), []);

    member.store.objects.0.lock().retain(|name, _| !whole.contains_key(name));
    assert_eq!(member.view().await.index().gap(), Some(gap), "its second loss was never given up");
}

#[tokio::test]
async fn an_erasure_that_was_read_outlives_its_batch() {
    let (member, disk) = (Member::default(), Arc::<PretendDisk>::default());
    let log = member.on(&disk).await;
    send(&log, rows("ann,1 bob,1")).await;
    let (backup, older) = (member.backup(), served(&log, "bob").await);
    log.append(&[erasure("erasure", "ann"), rows("bob,2")]).await.unwrap();
    disk.files.lock().clear();
    member.restore(&backup);
    assert_eq!(served(&log, "bob").await, older);
    let fresh = member.embedder().await;
    assert!(served(&fresh, "ann").await.is_none() && fresh.index().gap().is_some());
}

#[tokio::test]
async fn an_embedder_writes_no_batch_of_its_own_to_a_store_that_may_not_be_mounted() {
    let (member, disk) = (Member::default(), Arc::default());
    let log = member.on(&disk).await;
    let position = send(&log, rows("ann,1")).await;
    member.restore(&Backup::new());
    let astray = member.open(&disk).await;
    astray.guard_with(|| async { false }.boxed());
    assert_eq!((served(&astray, "ann").await, cursor(&astray)), (Some(position), cursor(&log)));
    assert!(astray.index().recovered().is_some());

    // It was the member's store after all, and the note outlasts the process that owed it.
    let restarted = member.on(&disk).await;
    assert!(restarted.index().outside(&cursor(&log)).flat_map(|step| step.customers()).eq([key("ann")]));
    assert_eq!(member.names(shelf::OWED), [""; 0]);
}

#[tokio::test]
async fn a_journal_keeps_a_batch_for_a_week_of_uptime_and_its_name_for_good() {
    for (days, is_lost) in [(6, false), (9, true)] {
        let (member, disk) = (Member::default(), Arc::<PretendDisk>::default());
        send(&member.on(&disk).await, rows("ann,1")).await;
        *member.clock.unix_us.lock() = u64::MAX;
        for _ in 0..days * 4 {
            *member.clock.uptime.lock() = Duration::ZERO;
            let log = member.on(&disk).await;
            member.wait(DAY / 4);
            log.tend().await.unwrap();
        }
        assert!(disk.files.lock().len() <= 3);
        member.restore(&Backup::new());
        let log = member.on(&disk).await;
        assert_eq!([served(&log, "ann").await.is_none(), log.index().gap().is_some()], [is_lost; 2]);
    }
}

#[tokio::test]
async fn a_journal_that_is_damaged_or_torn_gives_what_is_left_and_shows_the_loss() {
    let (member, disk) = (Member::default(), Arc::<PretendDisk>::default());
    let (log, mut positions) = (member.on(&disk).await, Vec::new());
    for customer in ["ann,1", "bob,1", "cat,1"] {
        positions.push(send(&log, rows(customer)).await);
    }
    for file in disk.files.lock().values_mut() {
        let middle = file.len() / 2;
        file[middle] ^= 1;
        file.extend([0xff; 20]);
    }
    member.restore(&Backup::new());
    let log = member.on(&disk).await;
    assert_eq!(log.index().gap(), Some(Loss { first: positions[0] + 1, last: positions[1] }));
    assert_eq!(served(&log, "cat").await, Some(positions[2]));
}

#[tokio::test]
async fn an_undated_repair_is_judged_again_as_each_part_of_its_loss_turns_up() {
    let member = Member::default();
    let (writer, empty) = (member.embedder().await, member.backup());
    let monday = send(&writer, rows("ann,1")).await;
    let until_monday = member.backup();
    let tuesday = send(&writer, rows("ann,2")).await;
    let until_tuesday = member.backup();
    send(&writer, rows("bob,3")).await;
    let whole = member.backup();

    member.restore(&empty);
    let log = member.embedder().await;
    log.show(&cursor(&writer));
    log.look().await.unwrap();
    let loss = log.index().gap().unwrap();
    let file = Submission::of_rows(Digest::of(b"repair"), Digest::of(b"ann,1"), &pieces("ann,1"));
    send(&log, file.repaired_at(loss.last, true)).await;
    log.write_off(loss, false).await.unwrap();
    assert_eq!(served(&log, "ann").await, Some(loss.last));

    for (backup, expected) in [(until_monday, Some(monday)), (until_tuesday, None), (whole, Some(tuesday))] {
        let before = cursor(&log);
        member.copy_in(&backup);
        assert_eq!(served(&log, "ann").await, expected);
        assert!(log.index().outside(&before).any(|step| step.customers().contains(&key("ann"))));
    }
}

#[tokio::test]
async fn a_gap_outlasts_all_who_showed_it_while_the_store_or_the_disk_does() {
    let (member, disk) = (Member::default(), Arc::default());
    let (writer, empty) = (member.embedder().await, member.backup());
    send(&writer, rows("ann,1")).await;
    member.restore(&empty);
    let log = member.on(&disk).await;
    log.show(&cursor(&writer));
    log.look().await.unwrap();
    let gap = Some(log.index().gap().unwrap());
    assert_eq!(member.embedder().await.index().gap(), gap);
    let key = Some(charter::PublicKey::of(&Secret::new([1; 32])));
    let with_a_new_key = Member { store: member.store.clone(), key, ..Member::default() };
    assert_eq!(with_a_new_key.on(&disk).await.index().gap(), None, "a thief may have shown it");
    member.restore(&empty);
    assert_eq!(member.on(&disk).await.index().gap(), gap);
}

#[tokio::test]
async fn a_lost_copy_of_an_erasure_needs_a_repair_only_at_the_bank() {
    for is_bank in [false, true] {
        let member = Member { is_bank, ..Member::default() };
        let (mut log, empty) = (member.embedder().await, member.backup());
        log.store_erasures(vec![sign(Digest::default(), vec![key("ann")], 0)]).await.unwrap();
        for _ in 0..2 {
            let floor = cursor(&log);
            member.restore(&empty);
            log = member.embedder().await;
            log.show(&floor);
            log.look().await.unwrap();
            let (index, mut reached) = (log.index(), LogCursor::EMPTY);
            index.outside(&LogCursor::EMPTY).for_each(|step| step.advance(&mut reached));
            assert_eq!(
                [index.gap().is_some(), !reached.covers(&floor), index.ids_lost_through() > 0],
                [is_bank; 3]
            );
        }
    }
}

#[tokio::test]
async fn a_note_that_is_lost_as_soon_as_it_is_written_is_no_lost_update() {
    let member = Member { is_bank: true, ..Member::default() };
    let log = member.embedder().await;
    let position = send(&log, rows("ann,1")).await;
    let backup = member.backup();
    member.restore(&Backup::new());
    *member.store.loses_batches.lock() = true;
    for _ in 0..3 {
        log.look().await.unwrap_err();
    }
    *member.store.loses_batches.lock() = false;
    member.copy_in(&backup);
    assert_eq!(served(&log, "ann").await, Some(position));
    assert_eq!(log.index().gap(), None);
    assert_eq!(gap_after_showing(&member.embedder().await, &cursor(&log)).await, None);
}

/// The file is from before the gap. Either a journal has put it back, or the backup has it.
#[tokio::test]
async fn a_repaired_file_without_its_position_follows_no_erasure_that_may_have_come_after_it() {
    for (is_in_backup, is_estimated) in [(false, false), (false, true), (true, false), (true, true)] {
        let (member, disk) = (Member::default(), Arc::default());
        let writer = member.embedder().await;
        let erase = async |customer: &str| {
            let erasure = sign(Digest::of(customer.as_bytes()), vec![key(customer)], 0);
            writer.store_erasures(vec![erasure]).await.unwrap();
        };
        erase("bob").await;
        send(&writer, rows("cat,1")).await;
        let mut backup = member.backup();
        send(&writer, rows("ann,1 bob,1")).await;
        erase("ann").await;
        send(&writer, rows("cat,2")).await;
        member.on(&disk).await;
        if is_in_backup {
            backup = member.backup();
        }
        send(&writer, rows("cat,3")).await;
        member.restore(&backup);
        let log = member.on(&disk).await;
        let loss = gap_after_showing(&log, &cursor(&writer)).await.unwrap();

        let bytes: &[u8] = if is_in_backup { b"ann,1 bob,1" } else { b"the same rows in other bytes" };
        let file = Submission::of_rows(Digest::of(b"repair"), Digest::of(bytes), &pieces("ann,1 bob,1"));
        let file =
            if is_estimated { file.repaired_about(loss.last) } else { file.repaired_at(loss.last, true) };
        send(&log, file).await;
        log.write_off(loss, false).await.unwrap();
        let fresh = member.embedder().await;
        assert_eq!([served(&fresh, "ann").await, served(&fresh, "bob").await], [None, Some(loss.last)]);
        assert_eq!(fresh.index().history(&key("ann")).last().unwrap().is_estimated, is_estimated);
    }
}

#[tokio::test]
async fn no_clock_orders_two_changes_that_a_restore_hid_from_each_other() {
    let (member, disk) = (Member::default(), Arc::default());
    *member.clock.unix_us.lock() = EPOCH_UNIX_US + 9000;
    let replaced = send(&member.on(&disk).await, rows("ann,1")).await;
    member.restore(&Backup::new());
    *member.clock.unix_us.lock() = EPOCH_UNIX_US + 1000;
    send(&member.embedder().await, rows("ann,2")).await;
    let served = served(&member.on(&disk).await, "ann").await;
    assert_ne!(served, Some(replaced), "the row that was replaced is served");
}
