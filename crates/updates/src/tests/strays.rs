//! An object turns up inside a loss. It is either a backup's, or a write that was paused across a restore.

use std::fs;

use charter::Digest;

use super::{Member, append, erasure, key, restores::copy};
use crate::{Loss, Submission, compact, erased, shelf::Object, strays};

#[tokio::test]
async fn an_object_that_a_paused_embedder_leaves_inside_a_loss_is_not_taken_for_the_lost_one() {
    let (member, name) = (Member::new(), Object::Loose { first: 1 }.name());
    member.back_up();
    // This is what an embedder is about to write when it is paused.
    member.send(&member.embedder().await, 2, 2).await;
    let late = member.store.get(&name).await.unwrap().unwrap();
    member.restore();
    append(&member.embedder().await, erasure("erasure", 1)).await;
    member.restore();
    let (log, lost) = (member.embedder_on("new disk").await, Some(Loss { first: 1, last: 1 }));
    log.append(&[], 1).await.unwrap();
    compact::pack(&member.store, 1).await.unwrap();
    assert_eq!(log.open_loss(), lost);
    member.store.put_if_absent(&name, late).await.unwrap();
    log.inspect().await.unwrap();
    assert_eq!(log.open_loss(), lost, "the loss is hidden");
}

/// The embedder starts on a new disk before the copy, and so has never seen the backup's last entry.
#[tokio::test]
async fn a_stray_that_nothing_vouches_for_ends_no_loss_but_is_applied_after_the_repair() {
    for is_left_to_table in [false, true] {
        let member = Member::new();
        let [store, backup] = ["store", "backup"].map(|it| member.folder.path().join(it));
        let earlier = member.embedder().await;
        member.send(&earlier, 1, 1).await;
        append(&earlier, erasure("erasure", 2)).await;
        member.back_up();
        fs::remove_dir_all(store.join("updates")).unwrap();
        let (log, lost) = (member.embedder_on("new disk").await, Loss { first: 2, last: 2 });
        log.append(&[], 2).await.unwrap();
        compact::pack(&member.store, 1).await.unwrap();
        copy(&backup, &store);
        for _ in 0..2 {
            log.inspect().await.unwrap();
            assert_eq!(log.open_loss(), Some(lost), "the second object vouches for the first alone");
        }

        let repair = match is_left_to_table {
            true => Submission::of_repair_by_table(Digest::of(b"repair"), lost),
            false => Submission::of_repair(Digest::of(b"repair"), None),
        };
        append(&log, repair).await;
        log.inspect().await.unwrap();
        assert_eq!(erased(&member.store).await.unwrap(), [key(2)].into());
        assert_eq!(member.standing().await, [(1, 1)].into());
        assert_eq!(log.customers().await.losses.is_left_to_table(lost), is_left_to_table);
        assert!(strays::find(&member.store).await.unwrap().is_empty());
    }
}

#[tokio::test]
async fn an_embedder_vouches_for_the_head_that_it_knew() {
    let member = Member::new();
    let [store, backup] = ["store", "backup"].map(|it| member.folder.path().join(it));
    append(&member.embedder().await, erasure("erasure", 1)).await;
    member.back_up();
    let log = member.embedder_on("disk").await;
    fs::remove_dir_all(store.join("updates")).unwrap();
    log.inspect().await.unwrap();
    compact::pack(&member.store, 1).await.unwrap();
    copy(&backup, &store);
    log.inspect().await.unwrap();
    assert_eq!(erased(&member.store).await.unwrap(), [key(1)].into());
}
