//! A retry of a lost submission reaches an embedder that is only just learning of the loss.

use super::{repairs::*, *};

/// One embedder takes Ann's row and then her erasure while its peer is paused, and the store loses both.
/// Returns the peer, the cursor that the gateways have, and the record that the members have.
async fn wake_after_a_loss(member: &Member) -> (UpdateLog, LogCursor, Erasure) {
    let (first, woken) = (member.embedder().await, member.embedder().await);
    send(&first, rows("ann,1")).await;
    send(&first, erasure_of_ann("erasure", true)).await;
    member.restore(&Backup::new());
    let erasure = Erasure::clone(&first.index().register().of(&key("ann"))[0]);
    (woken, cursor(&first), erasure)
}

/// E80.
#[tokio::test]
async fn a_retry_is_refused_if_the_loss_is_named_between_its_look_and_its_numbering() {
    for (is_bank, is_handed_back) in [(true, true), (true, false), (false, true), (false, false)] {
        let member = Member { is_bank, ..Member::default() };
        let (log, lost, erasure) = wake_after_a_loss(&member).await;
        let looked = log.look_ahead().await.unwrap();
        log.store_erasures(Vec::from_iter(is_handed_back.then_some(erasure))).await.unwrap();
        log.show(&lost);
        let group = [rows("ann,1").made_after(0), rows("bob,1")];
        let appended = log.append_after(Some(looked), &group).await.unwrap();
        assert_eq!(served(&log, "ann").await, None, "the erased row is back");
        let new = Appended::At(served(&log, "bob").await.unwrap());
        assert_eq!(appended, [Appended::MayBeLost { through: lost.position() }, new]);
        assert_eq!(member.names("updates/claims"), [""; 0]);
    }
}

/// E80.
#[tokio::test]
async fn a_retry_is_refused_if_only_the_erasure_that_was_handed_back_shows_the_loss() {
    let bank = bank();
    let (log, _, erasure) = wake_after_a_loss(&bank).await;
    log.store_erasures(vec![erasure]).await.unwrap();
    let through = cursor(&log).position();
    for log in [&log, &bank.embedder().await] {
        let appended = log.append(&[rows("ann,1").made_after(0)]).await.unwrap();
        assert_eq!(served(log, "ann").await, None, "the erased row is back");
        assert_eq!(appended, [Appended::MayBeLost { through }]);
    }
    let returned = send(&log, rows("ann,2").made_after(through)).await;
    assert_eq!(served(&log, "ann").await, Some(returned));
}

#[tokio::test]
async fn a_copy_of_an_erasure_that_the_bank_has_not_lost_refuses_no_id() {
    let bank = bank();
    let (log, peer) = (bank.embedder().await, bank.embedder().await);
    send(&log, erasure_of_ann("erasure", true)).await;
    let mut dated = Erasure::clone(&log.index().register().of(&key("ann"))[0]);
    dated.bounds.values_mut().for_each(|it| it.after = Some(it.ends));
    peer.store_erasures(vec![dated]).await.unwrap();
    send(&peer, rows("bob,1").made_after(0)).await;
    send(&bank.embedder().await, rows("bob,2").made_after(0)).await;
}

#[tokio::test]
#[should_panic(expected = "open bug E80")]
async fn a_retry_that_is_stored_before_any_word_of_the_loss_brings_no_erased_row_back() {
    let member = Member::default();
    let (log, lost, erasure) = wake_after_a_loss(&member).await;
    log.store_erasures(vec![erasure]).await.unwrap();
    log.append(&[rows("ann,1").made_after(0)]).await.unwrap();
    log.show(&lost);
    assert_eq!(served(&log, "ann").await, None, "open bug E80: the retry has passed for a new row");
}
