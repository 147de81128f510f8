//! A store that acknowledges what it does not have, and retries that must not slow it further.

use super::*;

#[tokio::test]
async fn a_journal_that_is_due_to_go_stays_until_the_store_has_kept_what_it_put_back() {
    let (member, disk) = (Member::default(), Arc::default());
    *member.store.settling.lock() = cluster::store::SETTLING;
    let log = member.on(&disk).await;
    let position = send(&log, rows("ann,1")).await;
    member.wait(2 * DAY);
    log.tend().await.unwrap();
    member.wait(6 * DAY);

    // The store is put back, the journal mends it, and a power cut undoes that.
    member.restore(&Backup::new());
    log.look().await.and(log.tend().await).unwrap();
    member.restore(&Backup::new());
    assert_eq!(served(&log, "ann").await, Some(position));
    assert_eq!(member.stored("ann").await.len(), 1);

    let first = *disk.files.lock().keys().next().unwrap();
    member.wait(cluster::store::SETTLING);
    log.look().await.and(log.tend().await).unwrap();
    assert!(!disk.files.lock().contains_key(&first), "it never goes");
}

#[tokio::test]
async fn a_batch_without_bytes_goes_only_if_the_log_lacks_nothing() {
    for was_acknowledged in [false, true] {
        let member = Member::default();
        let (writer, log) = (member.embedder().await, member.embedder().await);
        let batch = match was_acknowledged {
            true => send(&writer, rows("ann,1")).map(|_| member.backup()).await,
            false => member.cut_short(&writer, rows("ann,1")).await,
        };
        let name = batch.into_keys().find(|it| it.starts_with(shelf::LOG)).unwrap();
        member.copy_in(&[(name.clone(), Bytes::new())].into());
        log.show(&cursor(&writer));
        member.wait(Duration::from_mins(1));
        log.look().await.and(log.tend().await).unwrap();
        assert_eq!(member.names(shelf::LOG).contains(&name), was_acknowledged);
    }
}

#[tokio::test]
async fn each_embedder_puts_a_batch_at_most_once_however_often_it_is_retried() {
    let member = Member::default();
    let (log, peer) = (member.embedder().await, member.embedder().await);
    let position = send(&log, rows("ann,1")).await;
    member.store.calls.lock().clear();
    for embedder in [&log, &peer].repeat(5) {
        assert_eq!(send(embedder, rows("ann,1")).await, position);
    }
    assert_eq!(member.store.calls.lock().iter().filter(|it| *it == "put").count(), 1);
}
