//! How long a change has waited, by the word of an embedder that has restarted since.

use super::*;

const DOWN_FOR: Duration = Duration::from_secs(3);

/// The embedder comes back on an empty journal, with nothing but these looks from [`DOWN_FOR`] ago.
async fn successor(member: &Member, looks: Vec<Look>) -> UpdateLog {
    member.wait(DOWN_FOR);
    let earlier_looks = looks.into_iter().map(|it| Look { ago: it.ago + DOWN_FOR, ..it }).collect();
    let (store, clock) = (member.store.clone(), member.clock.clone());
    let surroundings = Surroundings { store, disk: Arc::<PretendDisk>::default(), clock };
    let log = UpdateLog::open(surroundings, Settings { earlier_looks, ..Settings::default() }).await;
    log.look().await.unwrap();
    log
}

#[tokio::test]
async fn a_fresh_change_is_still_fresh_once_both_embedders_have_restarted_in_turn() {
    let (member, disks) = (Member::default(), [Arc::default(), Arc::default()]);
    let mut logs = [member.on(&disks[0]).await, member.on(&disks[1]).await];
    send(&logs[0], rows("ann,1")).await;
    logs[1].look().await.unwrap();
    for log in &mut logs {
        *log = successor(&member, log.last_looks()).await;
    }
    assert_eq!(logs.each_ref().map(|it| it.waited(&LogCursor::EMPTY)), [Some(2 * DOWN_FOR); 2]);
}

#[tokio::test]
async fn no_number_of_restarts_makes_a_change_younger() {
    let member = Member::default();
    let mut log = member.on(&Arc::default()).await;
    send(&log, rows("ann,1")).await;
    for restarts in 1..50 {
        log = successor(&member, log.last_looks()).await;
        let waited = log.waited(&LogCursor::EMPTY).unwrap();
        assert!(waited == restarts * DOWN_FOR || restarts > 20 && waited == Duration::MAX, "{waited:?}");
    }
}

#[tokio::test]
async fn a_change_that_came_while_an_embedder_was_down_is_as_old_as_its_last_look() {
    let member = Member::default();
    let [writer, peer] = [member.on(&Arc::default()).await, member.on(&Arc::default()).await];
    send(&writer, rows("ann,1")).await;
    let served = writer.index().cursor().clone();
    member.wait(DAY);
    peer.look().await.unwrap();
    let looks = peer.last_looks();
    send(&writer, rows("bob,1")).await;
    let peer = successor(&member, looks).await;
    assert_eq!([&served, &LogCursor::EMPTY].map(|it| peer.waited(it)), [Some(DOWN_FOR), Some(Duration::MAX)]);
}
