//! How long a change has waited, by the word of an embedder that has restarted since.

use super::*;

#[tokio::test]
#[should_panic(expected = "open bug X88")]
async fn a_fresh_change_is_still_fresh_once_both_embedders_have_restarted_in_turn() {
    let (member, disks) = (Member::default(), [Arc::default(), Arc::default()]);
    let mut logs = [member.on(&disks[0]).await, member.on(&disks[1]).await];
    send(&logs[0], rows("ann,1")).await;
    logs[1].look().await.unwrap();
    let is_fresh = |log: &UpdateLog| log.waited(&LogCursor::EMPTY).unwrap() < Duration::from_secs(60);
    assert!(logs.iter().all(is_fresh));

    for (log, disk) in logs.iter_mut().zip(&disks) {
        member.wait(Duration::from_secs(3));
        *log = member.on(disk).await;
    }
    assert!(logs.iter().any(is_fresh), "open bug X88: a change of 6 s ago is overdue");
}
