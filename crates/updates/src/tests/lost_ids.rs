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
async fn a_retry_is_refused_if_the_loss_is_named_between_the_takeover_and_its_numbering() {
    for (is_bank, is_handed_back) in [(true, true), (true, false), (false, true), (false, false)] {
        let member = Member { is_bank, ..Member::default() };
        let (log, lost, erasure) = wake_after_a_loss(&member).await;
        log.take_over().await.unwrap();
        log.store_erasures(Vec::from_iter(is_handed_back.then_some(erasure))).await.unwrap();
        log.show(&lost);
        let group = [rows("ann,1").made_after(0), rows("bob,1")];
        let appended = log.append_in(log.tenure().unwrap(), &group).await.unwrap();
        assert_eq!(served(&log, "ann").await, None, "the erased row is back");
        let new = Appended::At(served(&log, "bob").await.unwrap());
        assert_eq!(appended, [Appended::MayBeLost { through: lost.position() }, new]);
        log.clear_intents().await;
        assert_eq!(member.intents(), [""; 0]);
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

/// E80.
#[tokio::test]
async fn a_retry_that_is_stored_before_any_word_of_the_loss_brings_no_erased_row_back() {
    let member = Member::default();
    let (log, lost, erasure) = wake_after_a_loss(&member).await;
    log.store_erasures(vec![erasure]).await.unwrap();
    log.append(&[rows("ann,1").made_after(0)]).await.unwrap();
    log.show(&lost);
    assert_eq!(served(&log, "ann").await, None, "the retry has passed for a new row");
}

/// Ann's two rows are served and then lost, and a peer that has heard nothing takes a retry of the first, and a row for Bob.
/// Returns that peer, the lost cursor, the journal that has it, and a backup that has it.
async fn retry_blindly(member: &Member) -> (UpdateLog, LogCursor, Arc<PretendDisk>, Backup) {
    let disk = Arc::default();
    let away = member.on(&disk).await;
    send(&away, rows("cy,1")).await;
    let earlier = member.backup();
    send(&away, rows("ann,1")).await;
    send(&away, rows("ann,2")).await;
    let later = member.backup();
    member.restore(&earlier);
    *member.clock.unix_us.lock() = EPOCH_UNIX_US + 1_000_000;
    let log = member.embedder().await;
    send(&log, rows("ann,1").made_after(0)).await;
    send(&log, rows("bob,1")).await;
    (log, cursor(&away), disk, later)
}

/// The customers whose values the bank is given again, if it has come as far as this.
fn served_afresh(log: &UpdateLog, since: &LogCursor) -> HashSet<CustomerKey> {
    log.index().outside(since).flat_map(|step| step.customers()).collect()
}

/// E80.
#[tokio::test]
async fn rows_that_were_taken_with_no_word_of_a_loss_are_withheld_and_listed_until_they_are_sent_again() {
    let member = Member::default();
    let (log, lost, ..) = retry_blindly(&member).await;
    assert!(served(&log, "bob").await.is_some());
    let before = cursor(&log);
    log.show(&lost);
    log.look().await.unwrap();
    let loss = log.index().gap().unwrap();
    send(&log, Submission { id: Digest::of(b"again"), ..rows("ann,2") }.repaired_at(loss.last, false)).await;
    log.write_off(loss, false).await.unwrap();

    let both = HashSet::from([key("ann"), key("bob")]);
    assert_eq!(served_afresh(&log, &before), both);
    for log in [&log, &member.embedder().await] {
        assert_eq!([served(log, "ann").await, served(log, "bob").await], [None; 2]);
        assert!(served(log, "cy").await.is_some());
        assert_eq!(HashSet::from_iter(log.index().customers_with_parted_rows()), both);
    }
    let present = send(&log, rows("ann,3")).await;
    assert_eq!(served(&log, "ann").await, Some(present));
}

/// E80.
#[tokio::test]
async fn rows_that_were_withheld_for_a_loss_are_served_afresh_once_however_it_comes_back() {
    for (by_journal, is_given_up, has_restarted) in (0..8).map(|it| (it & 1 > 0, it & 2 > 0, it & 4 > 0)) {
        let member = Member::default();
        let (mut log, lost, journal, backup) = retry_blindly(&member).await;
        log.show(&lost);
        assert_eq!(served(&log, "bob").await, None);
        if is_given_up {
            let loss = log.index().gap().unwrap();
            log.write_off(loss, false).await.unwrap();
        }
        let before = cursor(&log);
        match by_journal {
            true => drop(member.on(&journal).await),
            false => member.copy_in(&backup),
        }
        if has_restarted {
            log = member.embedder().await;
        }
        assert!(served(&log, "bob").await.is_some());
        assert!(
            served_afresh(&log, &before).contains(&key("bob")),
            "{by_journal} {is_given_up} {has_restarted}"
        );
        let settled = cursor(&log);
        log.look().await.unwrap();
        assert_eq!(cursor(&member.embedder().await), settled, "it keeps writing notes");
    }
}

#[tokio::test]
async fn a_retry_that_a_slow_clock_has_numbered_below_the_loss_is_withheld_too() {
    for comes_back in [false, true] {
        let (member, journal) = (Member::default(), Arc::default());
        let earlier = send(&member.embedder().await, rows("cy,1")).await;
        let backup = member.backup();
        *member.clock.unix_us.lock() = EPOCH_UNIX_US + 1_000_000;
        let away = member.on(&journal).await;
        send(&away, rows("ann,1")).await;
        let latest = send(&away, rows("ann,2")).await;
        member.restore(&backup);
        *member.clock.unix_us.lock() = EPOCH_UNIX_US + 1000;
        let log = member.embedder().await;
        send(&log, rows("ann,1").made_after(0)).await;
        let new = send(&log, rows("bob,1")).await;
        assert!(new < latest);

        let before = cursor(&log);
        log.show(&cursor(&away));
        log.look().await.unwrap();
        log.write_off(Loss { first: 0, last: u64::MAX }, false).await.unwrap();
        assert_eq!(served_afresh(&log, &before), HashSet::from([key("ann"), key("bob")]));
        let written_off = cursor(&log);
        if comes_back {
            member.on(&journal).await;
        }
        for log in [&log, &member.embedder().await] {
            let due = if comes_back { [Some(latest), Some(new)] } else { [None; 2] };
            assert_eq!([served(log, "ann").await, served(log, "bob").await], due);
            assert_eq!(served(log, "cy").await, Some(earlier));
            assert_eq!(served_afresh(log, &written_off).contains(&key("bob")), comes_back);
            assert_eq!(log.index().customers_with_parted_rows().contains(&key("bob")), !comes_back);
        }
    }
}

/// TN4.
#[tokio::test]
async fn a_submission_whose_id_has_expired_is_told_from_one_that_is_lost() {
    let member = Member::default();
    let first = member.embedder().await;
    send(&first, rows("ann,1")).await;
    let (kept, backup) = (cursor(&first).position(), member.backup());
    send(&first, rows("bob,1")).await;
    let lost = cursor(&first);
    member.restore(&backup);
    let log = member.embedder().await;
    log.show(&lost);
    log.look().await.unwrap();
    assert!(log.index().gap().is_some() && !log.index().has_outlived_its_id(kept));
    log.forget_through(lost.position());
    assert!(log.index().has_outlived_its_id(kept), "{:?}", log.index().gap());
    assert!(!log.index().has_outlived_its_id(lost.position()));
}
