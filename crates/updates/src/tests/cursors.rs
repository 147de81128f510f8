//! Short cursors, and the order in which batches are served.

use super::*;

/// Asks for one step at a time, as a coordinator does that is only ever given short cursors. It returns them all.
fn collect(log: &UpdateLog, from: &LogCursor) -> Vec<(LogCursor, Vec<CustomerKey>)> {
    let (index, mut since, mut replies) = (log.index(), from.clone(), Vec::new());
    while let Some(step) = index.outside(&since).next() {
        let mut exact = index.expand(&since);
        step.advance(&mut exact);
        let until = LogCursor::from_bytes(&index.shorten(&exact).to_bytes()).unwrap();
        assert!(until.covers(&since) && until != since, "{since:?} {until:?}");
        assert_eq!(index.expand(&until), exact);
        replies.push((until.clone(), step.customers()));
        since = until;
    }
    replies
}

#[tokio::test]
async fn a_short_cursor_stands_for_exactly_its_batches_however_many_streams_there_are() {
    let member = Member::default();
    let steady = member.embedder().await;
    for at in 0..60 {
        send(&member.embedder().await, rows(&format!("c{at},1"))).await;
        // This stream is left out of the cursors for a while, and then comes back.
        if at % 25 == 0 {
            send(&steady, rows(&format!("s{at},1"))).await;
        }
    }
    let replies = collect(&member.embedder().await, &LogCursor::EMPTY);
    assert_eq!(HashSet::<_>::from_iter(replies.iter().flat_map(|(_, customers)| customers)).len(), 63);
    assert_eq!(replies.len(), 63);
    steady.look().await.unwrap();
    let whole = cursor(&steady);
    assert!(replies.iter().all(|(it, _)| steady.index().expand(&it.union(&replies[62].0)) == whole));
    assert!(replies.windows(2).all(|pair| !pair[0].0.covers(&pair[1].0)));
}

#[tokio::test]
async fn a_late_batch_below_the_omitted_position_is_served_and_the_bank_can_tell() {
    let member = Member::default();
    let late = member.hold_up(&member.embedder().await, rows("ann,1")).await;
    for at in 0..20 {
        send(&member.embedder().await, rows(&format!("c{at},1"))).await;
    }
    let log = member.embedder().await;
    let (before, _) = collect(&log, &LogCursor::EMPTY).pop().unwrap();
    member.copy_in(&late);
    let position = served(&log, "ann").await.unwrap();
    assert!(position < before.omitted() && !log.index().covers_through(&before, position));
    assert!(log.waited(&before).is_some());
    for at in 0..3 {
        let replies = collect(&log, &before);
        let (after, _) = replies.last().unwrap();
        assert_eq!(replies[0].1, [key("ann")]);
        assert!(log.index().covers_through(after, position) && !before.covers(after));
        assert_eq!(replies.len(), 2 + at, "one empty batch is enough");
        send(&log, rows(&format!("bob,{at}"))).await;
    }
    assert_eq!(collect(&member.embedder().await, &LogCursor::EMPTY).len(), 25);
}

#[tokio::test]
async fn only_a_large_submission_is_split() {
    let log = Member::default().embedder().await;
    let appended = log.append(&[rows("ann,1 bob,1"), many(PART_ROWS + 1)]).await.unwrap();
    let [Appended::At(small), Appended::At(large)] = appended[..] else { panic!() };
    let replies = collect(&log, &LogCursor::EMPTY);
    let reach = |(cursor, customers): &(_, Vec<_>)| {
        (customers.len(), [small, large].map(|position| log.index().covers_through(cursor, position)))
    };
    assert!(replies.iter().map(reach).eq([(2, [true, false]), (PART_ROWS, [true, false]), (1, [true; 2])]));
}

#[tokio::test]
async fn no_cursor_passes_a_loss_before_it_has_the_repair() {
    let member = Member::default();
    let log = member.embedder().await;
    send(&log, rows("bob,1")).await;
    let lost = send(&log, rows("ann,1")).await;
    let floor = cursor(&log);
    send(&log, rows("cat,1")).await;
    let name = member.names(shelf::LOG).remove(1);
    member.store.objects.0.lock().remove(&name);

    let log = member.embedder().await;
    assert_eq!(collect(&log, &LogCursor::EMPTY).len(), 1);
    assert_eq!(collect(&log, &floor)[0].1, [key("cat")], "whoever has the lost batch may go on");
    send(&log, rows("ann,1").repaired_at(lost, false)).await;
    let gap = log.index().gap().unwrap();
    log.write_off(gap, false).await.unwrap();
    let replies = collect(&log, &LogCursor::EMPTY);
    let before = replies.iter().take_while(|(cursor, _)| !cursor.covers(&floor));
    assert!(before.flat_map(|(_, customers)| customers).any(|it| *it == key("ann")));
    assert_eq!(replies.last().unwrap().0, cursor(&log));
}

/// U142.
#[tokio::test]
async fn an_embedder_vouches_for_a_batch_only_once_it_has_looked_for_it() {
    let member = Member::default();
    let (log, peer) = (member.embedder().await, member.embedder().await);
    for is_lost in [false, true] {
        let (before, backup) = (peer.index().examined(), member.backup());
        send(&log, rows(&format!("ann,{is_lost}"))).await;
        peer.show(&cursor(&log));
        *member.store.is_unreadable.lock() = true;
        peer.look().await.unwrap_err();
        *member.store.is_unreadable.lock() = false;
        assert_eq!(cursor(&peer), cursor(&log));
        assert_eq!(peer.index().examined(), before);
        if is_lost {
            member.restore(&backup);
        }
        peer.look().await.unwrap();
        assert_eq!(peer.index().examined(), cursor(&log));
        assert!(peer.waited(&before).is_some());
    }
}
