//! Reading rows while the store is away.

use super::*;

#[tokio::test]
async fn the_journal_has_its_own_rows_and_a_peers() {
    let member = Member::default();
    let (log, peer, empty) = (member.embedder().await, member.embedder().await, member.backup());
    send(&log, rows("ann,1 bob,2")).await;
    send(&peer, rows("cat,3")).await;
    log.look().await.unwrap();
    log.tend().await.unwrap();
    let asked = ["cat", "bob"].map(|it| log.index().history(&key(it))[0]);

    member.restore(&empty);
    log.empty_the_cache();
    let mut found = Vec::new();
    for fetched in log.rows_from_the_journal(&asked).await.unwrap() {
        found.extend(fetched.asked.into_iter().zip(fetched.rows.customers().map(|it| it.key())));
    }
    found.sort();
    assert_eq!(found, [(0, key("cat")), (1, key("bob"))]);
    assert!(member.backup() == empty, "it has turned to the store, and put the batches back");
}
