//! Positions, IDs and the cost of a commit.

use super::*;

#[tokio::test]
async fn a_later_submission_gets_a_higher_position_at_any_embedder_whatever_the_clock_says() {
    let member = Member::default();
    let logs = [member.embedder().await, member.embedder().await];
    let mut positions = Vec::new();
    for (at, clock) in
        [EPOCH_UNIX_US + 1000, 0, EPOCH_UNIX_US + 9000, 5, u64::MAX, u64::MAX, 0].into_iter().enumerate()
    {
        *member.clock.unix_us.lock() = clock;
        positions.push(send(&logs[at % 2], rows(&format!("ann,{at}"))).await);
    }
    assert!(positions.is_sorted_by(|a, b| a < b && a % 16 != b % 16), "{positions:?}");
    assert!(positions[2] > 9000 && positions[6] < LogCursor::POSITION_LIMIT);
    assert_eq!(served(&logs[1], "ann").await, Some(positions[6]));
    assert!(
        positions.iter().all(|&it| logs[0].index().has_given_out(it)) && !logs[0].index().has_given_out(7)
    );
}

#[tokio::test]
async fn a_submission_is_numbered_above_what_a_table_contains() {
    let log = Member::default().embedder().await;
    log.number_above(5000);
    assert!(send(&log, rows("ann,1")).await > 5000);
    log.number_above(u64::MAX);
    assert!(send(&log, rows("ann,2")).await < LogCursor::POSITION_LIMIT);
}

#[tokio::test]
async fn a_retry_changes_nothing_and_another_body_is_refused() {
    let member = Member::default();
    let (log, peer) = (member.embedder().await, member.embedder().await);
    let other_body = Submission { id: rows("ann,1").id, ..rows("ann,3") };
    let group = [rows("ann,1"), rows("ann,2"), rows("ann,1"), other_body];
    let first = log.append(&group).await.unwrap();
    assert_eq!([first[2], first[3]], [first[0], Appended::IdTaken]);
    let stored = member.contents();
    for log in [log, peer, member.embedder().await] {
        assert_eq!(log.append(&group).await.unwrap(), first);
        assert_eq!(served(&log, "ann").await.map(Appended::At), Some(first[1]));
    }
    assert!(member.contents() == stored);
}

#[tokio::test]
async fn a_first_attempt_that_lands_after_its_retry_undoes_nothing() {
    let member = Member::default();
    let (log, peer) = (member.embedder().await, member.embedder().await);
    send(&log, rows("bob,1")).await;
    let late = member.hold_up(&log, rows("ann,1")).await;
    send(&peer, rows("ann,1")).await;
    let newest = send(&log, rows("ann,2")).await;
    assert!(late.keys().all(|name| !member.backup().contains_key(name)), "a name was used twice");
    member.copy_in(&late);
    for log in [log, peer, member.embedder().await] {
        assert_eq!((served(&log, "ann").await, log.index().gap()), (Some(newest), None));
    }
}

#[tokio::test]
async fn a_row_knows_of_an_erasure_earlier_in_its_own_batch() {
    let log = Member::default().embedder().await;
    let group = [rows("ann,1 bob,1"), erasure("a", "ann"), erasure("b", "bob"), rows("ann,2")];
    let appended = log.append(&group).await.unwrap();
    assert_eq!(served(&log, "ann").await.map(Appended::At), Some(appended[3]));
    assert_eq!(served(&log, "bob").await, None);
}

#[tokio::test]
async fn nothing_is_acknowledged_until_the_journal_has_it() {
    let (member, disk) = (Member::default(), Arc::<PretendDisk>::default());
    let log = member.on(&disk).await;
    *disk.is_full.lock() = true;
    log.append(&[rows("ann,1")]).await.unwrap_err();
    log.append(&[rows("ann,1"), rows("bob,1")]).await.unwrap_err();
    assert_eq!(served(&log, "bob").await, None, "it was stored although the disk was known to fail");
    let peers = send(&member.embedder().await, rows("cat,1")).await;
    assert_eq!(served(&log, "cat").await, Some(peers), "it must go on following");

    *disk.is_full.lock() = false;
    let position = send(&log, rows("ann,1")).await;
    member.restore(&Backup::new());
    assert_eq!(served(&member.on(&disk).await, "ann").await, Some(position));
}

#[tokio::test]
async fn a_commit_makes_the_same_few_calls_however_long_the_log_is() {
    let member = Member::default();
    let (log, peer) = (member.embedder().await, member.embedder().await);
    log.take_over().await.unwrap();
    for at in 0..1000 {
        member.store.calls.lock().clear();
        send(&log, rows(&format!("c{at},1"))).await;
        let calls = std::mem::take(&mut *member.store.calls.lock());
        assert_eq!(calls, ["put intent", "list updates/writer", "put", "put intent"], "commit {at}");
        peer.look().await.and(peer.tend().await).unwrap();
        assert!(member.names(shelf::LOG).len() <= 256 && member.names(shelf::WRITER).len() == 2);
    }
}

#[tokio::test]
async fn rows_come_back_as_they_were_sent_in_whatever_order_they_are_asked_for() {
    let member = Member::default();
    let log = member.embedder().await;
    let position = send(&log, many(2 * PART_ROWS + 1)).await;
    send(&log, rows("ann,7")).await;
    assert_eq!(log.index().customers_at(position).len(), 2 * PART_ROWS + 1);
    let view = member.view().await;
    log.join().await.unwrap();
    let asked = ["c16384", "ann", "c5", "c9000", "c2", "c5"].map(|it| view.index().history(&key(it))[0]);
    let mut found = BTreeMap::new();
    for Fetched { rows, asked } in view.rows(&asked).await.unwrap() {
        assert!(asked != [1] || rows.to_bytes() == pieces("ann,7")[0].to_bytes());
        found.extend(asked.into_iter().zip(rows.customers()));
    }
    assert!(found.values().map(|it| it.key()).eq(asked.map(|it| it.customer)));
}

#[tokio::test]
async fn a_change_has_waited_for_as_long_as_it_may_have_gone_unseen() {
    let member = Member::default();
    let (log, peer) = (member.embedder().await, member.embedder().await);
    member.wait(DAY);
    send(&log, rows("ann,1")).await;
    log.join().await.unwrap();
    member.wait(DAY);
    peer.look().await.unwrap();
    let logs = [log, peer, member.embedder().await];
    let waited = logs.each_ref().map(|log| log.waited(&LogCursor::EMPTY));
    assert_eq!(waited, [Some(DAY), Some(2 * DAY), Some(Duration::MAX)]);

    // Only the bank's own log makes a gateway wait for an erasure.
    let served = cursor(&logs[0]);
    logs[0].store_erasures(vec![sign(Digest::default(), vec![key("bob")], 1)]).await.unwrap();
    assert_eq!(logs.each_ref().map(|log| log.waited(&served)), [None; 3]);
}

#[tokio::test]
async fn lines_that_share_their_cells_are_fetched_and_thinned_each_by_itself() {
    let (member, read) = (Member::default(), Arc::new(pieces("a,0 b,1 c,2 d,3 e,4").remove(0)));
    let line = |at: usize| Submission::of_line(Digest::of_json(&at), Digest::default(), read.clone(), at);
    let log = member.embedder().await;
    log.append(&[line(1), line(0), line(0), line(2), rows("x,9 y,8"), line(4), line(3)]).await.unwrap();
    let object = pack::Pack::from_bytes(member.backup().values().next().unwrap()).unwrap();
    let batch = object.batches.values().next().unwrap();
    assert_eq!(Vec::from_iter(batch.blocks()), [0..3, 3..4, 4..6]);
    for customer in ["a", "b", "c", "d", "e", "x", "y"] {
        assert!(served(&member.embedder().await, customer).await.is_some());
    }
    for (kept, forgotten) in (0..1 << 7).flat_map(|kept| [(kept, 0), (kept, u64::MAX)]) {
        let dead = if forgotten == 0 { batch::Keep::Head } else { batch::Keep::Nothing };
        let keep = |row: &batch::RowHead| if kept >> row.offset & 1 == 1 { batch::Keep::All } else { dead };
        let (thinned, mut left) = (batch.thinned(keep, forgotten).unwrap(), 0);
        for block in thinned.blocks().filter(|it| !thinned.cells[it.start].is_empty()) {
            let cells = batch::decompress(&thinned.cells[block.start]).unwrap();
            assert!(
                cells.customers().map(|it| it.key()).eq(thinned.lines(block.clone()).map(|it| it.customer))
            );
            thinned.lines(block).for_each(|row| left |= 1 << row.offset);
        }
        assert_eq!(left, kept);
    }
}

/// S18.
#[tokio::test]
async fn a_retry_is_acknowledged_only_after_a_put_that_has_ended() {
    let member = Member::default();
    let (empty, half_written) =
        (member.backup(), member.hold_up(&member.embedder().await, rows("ann,1")).await);
    member.copy_in(&half_written);
    let peer = member.embedder().await;
    // Only the server that it asks has the batch.
    member.restore(&empty);
    *member.store.listings.lock() = Some(vec![half_written.keys().cloned().collect(); 2]);
    let position = send(&peer, rows("ann,1")).await;
    assert_eq!(served(&member.embedder().await, "ann").await, Some(position));
}

/// U90.
#[tokio::test(start_paused = true)]
async fn a_pack_that_hangs_and_then_fails_holds_up_no_submission_and_no_later_copy() {
    let (member, disk) = (Member::default(), Arc::default());
    let peer = member.embedder().await;
    send(&peer, rows("ann,1")).await;
    send(&peer, rows("ann,2")).await;
    peer.join().await.unwrap();
    let (log, mut hang) = (member.open(&disk).await, member.store.packs_fail.lock().await);
    member.store.calls.lock().clear();
    let meanwhile = async {
        while !member.store.calls.lock().iter().any(|it| it.starts_with("get updates/packs")) {
            tokio::task::yield_now().await;
        }
        tokio::time::timeout(DAY, send(&log, rows("ann,3"))).await.unwrap();
        *hang = true;
        drop(hang);
    };
    tokio::join!(log.look(), meanwhile).0.unwrap();

    let (backup, position) = (member.backup(), send(&peer, rows("bob,1")).await);
    log.look().await.unwrap();
    member.restore(&backup);
    assert_eq!(served(&member.on(&disk).await, "bob").await, Some(position));
}

#[tokio::test]
async fn a_batch_whose_put_never_ended_is_not_served_and_then_gone() {
    let member = Member::default();
    let half_written = member.cut_short(&member.embedder().await, rows("ann,1")).await;
    let other_servers = member.backup();
    assert_eq!(served(&member.embedder().await, "ann").await, None);

    // One server has the batch, and a peer asks that one. Whatever the peer puts is kept for the others.
    member.copy_in(&half_written);
    *member.store.writes_left.lock() = Some(0);
    let before = served(&member.embedder().await, "ann").await;
    *member.store.writes_left.lock() = None;

    // That server is lost, and so is the peer's journal.
    member.restore(&other_servers);
    member.copy_in(&member.store.late.lock());
    let after = served(&member.embedder().await, "ann").await;
    assert!(before.is_none() || after == before, "a row that was served has vanished");
}
