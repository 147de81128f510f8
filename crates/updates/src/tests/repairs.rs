//! Repairs that the lost batches overtake, or follow.

use super::*;

/// These are served, and then lost. Returns the journal that has them, and an embedder that knows of the loss.
async fn lose(member: &Member, submissions: Vec<Submission>) -> (Arc<PretendDisk>, UpdateLog) {
    let disk = Arc::default();
    let away = member.on(&disk).await;
    for submission in submissions {
        send(&away, submission).await;
    }
    member.restore(&Backup::new());
    let log = member.embedder().await;
    log.show(&cursor(&away));
    log.look().await.unwrap();
    (disk, log)
}

/// E12.
#[tokio::test]
async fn a_file_is_refused_if_the_loss_comes_back_between_the_choice_of_its_position_and_its_commit() {
    for comes_back in [false, true] {
        let member = Member::default();
        let (journal, log) = lose(&member, vec![rows("ann,1"), rows("ann,2")]).await;
        let loss = log.index().gap().unwrap();
        let file = Submission { id: Digest::of(b"again"), ..rows("ann,1") };
        let file = file.repaired_at(loss.last, true).while_lost_from(Some(loss.first));
        if comes_back {
            member.on(&journal).await;
        }
        let due = if comes_back { Appended::GapHasMoved } else { Appended::At(loss.last) };
        assert_eq!(log.append(&[file]).await.unwrap(), [due]);
    }
}

/// B7.
#[tokio::test]
async fn a_note_of_the_banks_that_no_journal_has_is_no_lost_update() {
    let (bank, disk) = (Member { is_bank: true, ..Member::default() }, Arc::<PretendDisk>::default());
    let log = bank.on(&disk).await;
    let position = send(&log, rows("ann,1")).await;
    let backup = bank.backup();
    bank.restore(&Backup::new());
    *disk.is_full.lock() = true;
    log.look().await.unwrap();
    assert!(cursor(&log).position() > position, "it has written no note");
    bank.restore(&backup);
    let peer = bank.embedder().await;
    peer.show(&cursor(&log));
    assert_eq!(served(&peer, "ann").await, Some(position));
    assert_eq!(peer.index().gap(), None);
}

/// The bank loses an erasure, gives that up, and sends a row for the customer. Then the erasure comes back.
async fn a_return_outlasts_a_late_erasure(has_origin: bool, is_made_again: bool) -> bool {
    let erase = |id: &str, has_origin: bool| {
        let sign = move |name, customers, ends, origin| {
            let bounds = [(MEMBER.into(), ErasureBounds { ends, after: None })].into();
            Erasure::sign_at(has_origin.then_some(origin), name, customers, bounds, &Secret::new([0; 32]))
        };
        Submission::of_erasures(Digest::of(id.as_bytes()), Digest::default(), vec![key("ann")], sign)
    };
    let bank = Member { is_bank: true, ..Member::default() };
    let (journal, log) = lose(&bank, vec![erase("first", has_origin)]).await;
    if is_made_again {
        send(&log, erase("again", true)).await;
    }
    log.write_off(Loss { first: 0, last: u64::MAX }, false).await.unwrap();
    let returned = send(&log, rows("ann,1")).await;
    assert_eq!(served(&log, "ann").await, Some(returned));
    served(&bank.on(&journal).await, "ann").await == Some(returned)
}

#[tokio::test]
async fn a_late_erasure_that_the_repair_made_again_ends_no_return() {
    assert!(a_return_outlasts_a_late_erasure(true, true).await);
}

#[tokio::test]
#[should_panic(expected = "open bug U40")]
async fn a_late_erasure_that_release_5_made_ends_no_return() {
    assert!(a_return_outlasts_a_late_erasure(false, true).await, "open bug U40: the return is withheld");
}

#[tokio::test]
#[should_panic(expected = "open bug U40")]
async fn a_late_erasure_that_the_repair_left_out_ends_no_return() {
    assert!(a_return_outlasts_a_late_erasure(true, false).await, "open bug U40: the return is withheld");
}
