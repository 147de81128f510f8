//! Packs, summaries, and listings that a join overtakes.

use super::*;

async fn assert_has_all(log: &UpdateLog, positions: &[u64]) {
    for (at, &position) in positions.iter().enumerate() {
        assert_eq!(served(log, &format!("c{at}")).await, Some(position));
    }
    assert_eq!([Index::gap, Index::recovered].map(|loss| loss(&log.index())), [None; 2]);
}

async fn send_more(log: &UpdateLog, positions: &mut Vec<u64>, count: usize) {
    for _ in 0..count {
        positions.push(send(log, rows(&format!("c{},1", positions.len()))).await);
    }
}

#[tokio::test]
async fn the_objects_stay_few_and_an_embedder_that_slept_misses_nothing() {
    let (member, mut positions) = (Member::default(), Vec::new());
    let (logs, asleep) = ([member.embedder().await, member.embedder().await], member.embedder().await);
    for round in 0..100 {
        send_more(&logs[round % 2], &mut positions, 3).await;
        logs[round % 3 % 2].join().await.and(logs[round % 2].tend().await).unwrap();
    }
    assert!(member.backup().len() <= 16, "{:?}", member.names(""));
    for log in [asleep, member.embedder().await] {
        assert_has_all(&log, &positions).await;
    }
}

#[tokio::test]
async fn a_join_or_a_merge_may_stop_at_any_write_and_that_write_may_land_much_later() {
    for writes in 0..16 {
        let (member, mut positions) = (Member::default(), Vec::new());
        let (log, peer) = (member.embedder().await, member.embedder().await);
        for _ in 0..7 {
            send_more(&log, &mut positions, 3).await;
            log.join().await.unwrap();
        }
        send_more(&log, &mut positions, 3).await;
        *member.store.writes_left.lock() = Some(writes);
        assert_eq!(log.join().await.and(log.tend().await).is_ok(), writes == 15);
        *member.store.writes_left.lock() = None;
        assert_has_all(&member.embedder().await, &positions).await;

        send_more(&peer, &mut positions, 1).await;
        peer.join().await.and(peer.tend().await).unwrap();
        member.copy_in(&member.store.late.lock());
        for _ in 0..12 {
            member.wait(DAY / 100);
            peer.tend().await.unwrap();
        }
        assert_eq!(member.names(shelf::LOG).len(), 1, "after {writes} writes");
        for log in [log, peer, member.embedder().await] {
            assert_has_all(&log, &positions).await;
        }
    }
}

/// A folder shows whatever stays throughout a listing, and may or may not show each name that comes or goes.
#[tokio::test]
async fn a_folders_listing_that_a_join_overtakes_hides_no_batch() {
    for shown in 0..16 {
        let (member, mut positions) = (Member::default(), Vec::new());
        let log = member.embedder().await;
        send_more(&log, &mut positions, 1).await;
        log.join().await.unwrap();
        let peer = member.embedder().await;
        send_more(&log, &mut positions, 2).await;
        let before = member.names(shelf::LOG);
        log.join().await.unwrap();
        let after = member.names(shelf::LOG);
        assert!(before.iter().all(|replaced| *replaced < after[0]), "a bucket's listing could pass it");

        let names = [before, after].concat().into_iter().enumerate().filter(|(at, _)| shown >> at & 1 == 1);
        *member.store.listings.lock() = Some(vec![names.map(|(_, name)| name).collect()]);
        assert_eq!(send(&peer, rows("c2,1")).await, positions[2], "listing {shown:04b}");
        assert_has_all(&peer, &positions).await;
    }
}

#[tokio::test]
async fn a_pack_that_is_lost_or_damaged_is_put_back_or_reported() {
    for damaged_byte in [None, Some(0.0), Some(0.1), Some(0.99)] {
        let (member, mut positions) = (Member::default(), Vec::new());
        let disk = Arc::default();
        send_more(&member.on(&disk).await, &mut positions, 3).await;
        member.embedder().await.join().await.unwrap();
        let (log, mut backup) = (member.on(&disk).await, member.backup());
        let (name, bytes) = backup.remove_entry(&member.names(shelf::PACKS)[0]).unwrap();
        if let Some(share) = damaged_byte {
            let (at, mut bytes) = ((bytes.len() as f64 * share) as usize, bytes.to_vec());
            bytes[at] ^= 1;
            backup.insert(name, bytes.into());
        }
        member.restore(&backup);

        let (view, row) = (member.view().await, log.index().history(&key("c2")));
        let loss = view.rows(&row).await.map(drop).unwrap_err().downcast::<Loss>().unwrap();
        assert_eq!(loss, Loss { first: positions[0], last: positions[2] });
        assert_eq!(served(&log, "c2").await, Some(positions[2]));
        assert_eq!(served(&member.embedder().await, "c2").await, Some(positions[2]));
    }
}

#[tokio::test]
async fn a_running_embedder_mends_a_batch_that_has_rotted_since_it_was_read() {
    let (member, mut positions) = (Member::default(), Vec::new());
    let log = member.embedder().await;
    send_more(&log, &mut positions, 40).await;
    let (whole, name) = (member.backup(), member.names(shelf::LOG).pop().unwrap());
    member.copy_in(&[(name.clone(), "rot".into())].into());
    for _ in 0..3 {
        member.wait(DAY / 100);
        log.tend().await.and(log.look().await).unwrap();
    }
    assert_eq!(member.backup()[&name], whole[&name]);
}

#[tokio::test]
async fn a_batch_that_is_listed_and_never_there_is_a_loss_and_stops_no_look() {
    let (member, mut positions) = (Member::default(), Vec::new());
    send_more(&member.embedder().await, &mut positions, 2).await;
    let names = member.names(shelf::LOG);
    member.store.objects.0.lock().remove(&names[0]);
    *member.store.listings.lock() = Some(vec![names; 100]);
    assert_eq!(member.embedder().await.index().gap(), Some(Loss { first: positions[0], last: positions[0] }));
}

/// Nothing could be deleted, so each call would write the same rows again.
#[tokio::test]
async fn joining_waits_while_a_backup_holds_the_store() {
    let member = Member::default();
    let log = member.embedder().await;
    send_more(&log, &mut Vec::new(), 256).await;
    for (is_held, objects) in [(true, 256), (false, 2)] {
        *member.store.is_held.lock() = is_held;
        log.tend().await.unwrap();
        assert_eq!(member.contents().len(), objects);
    }
}
