//! Repairs that the lost batches overtake, or follow.

use super::*;

/// These are served, and then lost. Returns the journal that has them, and an embedder that knows of the loss.
pub(super) async fn lose(member: &Member, submissions: Vec<Submission>) -> (Arc<PretendDisk>, UpdateLog) {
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

/// E80.
#[tokio::test]
async fn a_file_is_refused_if_the_loss_comes_back_after_its_writer_took_over() {
    let member = Member::default();
    let (journal, log) = lose(&member, vec![rows("ann,1"), rows("ann,2")]).await;
    let (_, loss) = (log.take_over().await.unwrap(), log.index().gap().unwrap());
    member.on(&journal).await;
    let file = rows("ann,0").repaired_about(loss.last).while_lost_from(Some(loss.first));
    assert_eq!(log.append(&[file]).await.unwrap(), [Appended::GapHasMoved]);
}

/// E10.
#[tokio::test]
async fn a_file_whose_id_has_expired_brings_no_erased_row_back_in_a_repair() {
    let member = Member::default();
    let away = member.embedder().await;
    send(&away, rows("ann,1 bob,1")).await;
    let erased = send(&away, erasure("erasure", "ann")).await;
    let backup = member.backup();
    let last = send(&away, rows("cat,1")).await;
    member.restore(&backup);
    let log = member.embedder().await;
    for _ in 0..4 {
        log.tidy(thinning::needs(&log, 1, [member.table(&log, 0)])).await.unwrap();
        member.wait(DAY);
    }
    assert!(log.index().forgotten() >= erased);
    log.show(&cursor(&away));
    send(&log, rows("ann,1 bob,1").repaired_at(last, true)).await;
    assert_eq!([served(&log, "ann").await, served(&log, "bob").await], [None, Some(last)]);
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

/// Release 5 recorded no origin.
pub(super) fn erasure_of_ann(id: &str, has_origin: bool) -> Submission {
    let sign = move |name, customers, ends, origin| {
        let bounds = [(MEMBER.into(), ErasureBounds { ends, after: None })].into();
        Erasure::sign_at(has_origin.then_some(origin), name, customers, bounds, &Secret::new([0; 32]))
    };
    Submission::of_erasures(Digest::of(id.as_bytes()), Digest::default(), vec![key("ann")], sign)
}

pub(super) fn bank() -> Member {
    Member { is_bank: true, ..Member::default() }
}

async fn give_up(log: &UpdateLog) {
    log.write_off(Loss { first: 0, last: u64::MAX }, false).await.unwrap();
}

fn life_of_ann(log: &UpdateLog) -> charter::Life {
    log.index().register().life(&key("ann"))
}

/// The bank loses an erasure, gives that up, and sends a row for the customer. Then the erasure comes back.
async fn a_return_outlasts_a_late_erasure(has_origin: bool, is_made_again: bool) {
    let bank = bank();
    let (journal, log) = lose(&bank, vec![erasure_of_ann("first", has_origin)]).await;
    if is_made_again {
        send(&log, erasure_of_ann("again", true)).await;
    }
    give_up(&log).await;
    let returned = send(&log, rows("ann,1")).await;
    assert_eq!(served(&log, "ann").await, Some(returned));
    let (life, late) = (life_of_ann(&log), bank.on(&journal).await);
    assert_eq!(life_of_ann(&late) == life, is_made_again, "one of the two must end the members' rows");
    for log in [late, log, bank.embedder().await] {
        assert_eq!(served(&log, "ann").await, Some(returned));
    }
}

#[tokio::test]
async fn a_late_erasure_that_the_repair_made_again_ends_no_return() {
    a_return_outlasts_a_late_erasure(true, true).await;
}

#[tokio::test]
async fn a_late_erasure_that_release_5_made_ends_no_return() {
    a_return_outlasts_a_late_erasure(false, true).await;
}

/// Nothing tells the row from a lost one that was sent again, which would be from before the erasure.
#[tokio::test]
async fn a_late_erasure_that_the_repair_left_out_withholds_a_row_that_knew_nothing_of_it() {
    for has_origin in [true, false] {
        let bank = bank();
        let (journal, log) = lose(&bank, vec![erasure_of_ann("first", has_origin)]).await;
        give_up(&log).await;
        send(&log, rows("ann,1")).await;
        assert_eq!(served(&bank.on(&journal).await, "ann").await, None);
        log.look().await.unwrap();
        {
            let (ann, index) = (key("ann"), log.index());
            let rows = index.history(&ann);
            let history = History::new(&ann, &rows, &*index, index.register(), MEMBER);
            assert_eq!(history.value(&Contains::NOTHING, Hold::Nothing), Value::Withheld);
        }
        let returned = send(&log, rows("ann,2")).await;
        assert_eq!(served(&log, "ann").await, Some(returned));
    }
}

#[tokio::test]
async fn no_clock_puts_a_row_after_a_late_erasure() {
    let (bank, journal) = (bank(), Arc::default());
    let erased = send(&bank.on(&journal).await, erasure_of_ann("first", true)).await;
    bank.restore(&Backup::new());
    *bank.clock.unix_us.lock() = EPOCH_UNIX_US + 9000;
    assert!(send(&bank.embedder().await, rows("ann,1")).await > erased);
    assert_eq!(served(&bank.on(&journal).await, "ann").await, None);
}

#[tokio::test]
async fn a_lost_row_that_is_handed_in_again_does_not_follow_a_late_erasure() {
    for is_repair in [false, true] {
        let bank = bank();
        let lost = vec![rows("ann,1"), erasure_of_ann("first", true), rows("bob,1")];
        let (journal, log) = lose(&bank, lost).await;
        let last = log.index().gap().unwrap().last;
        send(&log, if is_repair { rows("ann,2").repaired_about(last) } else { rows("ann,1") }).await;
        give_up(&log).await;
        assert_eq!(served(&bank.on(&journal).await, "ann").await, None);
    }
}

/// The first attempt's put is held up until its retry and a return have been acknowledged.
#[tokio::test]
async fn a_second_copy_of_an_erasure_ends_no_return_whatever_loss_each_attempt_knew_of() {
    for (first_knows, retry_knows) in [(false, false), (true, true), (true, false), (false, true)] {
        let bank = bank();
        let (_, informed) = lose(&bank, vec![rows("bob,1")]).await;
        bank.restore(&Backup::new());
        let logs = [bank.embedder().await, informed];
        let late = bank.cut_short(&logs[usize::from(first_knows)], erasure_of_ann("only", true)).await;
        let log = &logs[1];
        if !retry_knows {
            give_up(log).await;
        }
        send(log, erasure_of_ann("only", true)).await;
        give_up(log).await;
        let (returned, life) = (send(log, rows("ann,1")).await, life_of_ann(log));
        bank.copy_in(&late);
        assert_eq!(served(log, "ann").await, Some(returned), "{first_knows} {retry_knows}");
        assert_eq!(log.index().register().of(&key("ann")).len(), 2);
        assert_eq!(life_of_ann(log), life);
    }
}

#[tokio::test]
async fn a_return_follows_both_positions_of_an_erasure_that_was_sent_twice_at_once() {
    let mut with_two_positions = 0;
    for seed in 0..300 {
        let bank = bank();
        let (journal, first) = match seed % 2 {
            0 => (Arc::default(), bank.embedder().await),
            _ => lose(&bank, vec![rows("bob,1")]).await,
        };
        bank.restore(&Backup::new());
        let logs = [first, bank.embedder().await];
        *bank.store.delays.lock() = Some(rand::SeedableRng::seed_from_u64(seed));
        let erase_and_return = async |at: usize| {
            let erased = send(&logs[at], erasure_of_ann("only", true)).await;
            (erased, life_of_ann(&logs[at]), send(&logs[at], rows(&format!("ann,{at}"))).await)
        };
        let (one, other) = tokio::join!(erase_and_return(0), erase_and_return(1));
        with_two_positions += usize::from(one.0 != other.0);
        assert!(one.0.max(other.0) < one.2.min(other.2), "seed {seed}");
        if served(&logs[0], "ann").await.is_none() {
            // The second embedder took the last return before any word of Bob's loss.
            assert!(seed % 2 == 1 && other.2 > one.2, "seed {seed}");
            assert!(logs[0].index().customers_with_parted_rows().contains(&key("ann")), "seed {seed}");
            bank.on(&journal).await;
        }
        assert_eq!(served(&logs[0], "ann").await, Some(one.2.max(other.2)), "seed {seed}");
        assert_eq!([one.1, other.1], [life_of_ann(&logs[0]); 2], "seed {seed}");
    }
    assert!(with_two_positions > 0);
}

#[tokio::test]
async fn an_erasure_is_taken_although_two_dead_attempts_knew_of_different_losses() {
    let bank = bank();
    bank.cut_short(&bank.embedder().await, erasure_of_ann("only", true)).await;
    let first = bank.backup();
    let (_, log) = lose(&bank, vec![rows("bob,1")]).await;
    bank.cut_short(&log, erasure_of_ann("only", true)).await;
    bank.copy_in(&first);
    send(&log, erasure_of_ann("only", true)).await;
    assert!(!life_of_ann(&log).is_empty());
}

#[tokio::test]
async fn an_erasure_is_taken_beside_a_claim_that_does_not_say_which_batches_were_lost() {
    let bank = bank();
    let retry = erasure_of_ann("only", true);
    let claims = BTreeMap::from([(retry.id, (17_u64, retry.body, false))]);
    let bytes = pack::encode(&claims);
    assert_eq!(intent::Intent::of_release_6(&bytes).ids.len(), 1);
    bank.copy_in(&[(format!("{}/0", shelf::FORMER_INTENTS), bytes)].into());
    let log = bank.embedder().await;
    send(&log, retry).await;
    assert!(!life_of_ann(&log).is_empty());
}

/// E91. Monday's row has survived, and the operator has only Tuesday's file.
#[tokio::test]
async fn a_file_that_is_called_newer_is_so_only_than_what_had_survived() {
    let member = Member::default();
    let (writer, mut days) = (member.embedder().await, Vec::new());
    for file in ["bob,0", "ann,1", "ann,2", "ann,3", "bob,4"] {
        let before = member.backup();
        let position = send(&writer, rows(file)).await;
        let mut objects = member.backup();
        objects.retain(|name, _| !before.contains_key(name));
        days.push((position, objects));
    }
    member.restore(&days[1].1);
    let log = member.embedder().await;
    log.show(&cursor(&writer));
    log.look().await.unwrap();
    let loss = log.index().gap().unwrap();
    assert!(loss.contains(days[1].0));
    send(&log, Submission { id: Digest::of(b"again"), ..rows("ann,2") }.repaired_as_newer(loss.last)).await;
    give_up(&log).await;
    assert_eq!(served(&log, "ann").await, Some(loss.last));
    for (day, expected) in [(0, Some(loss.last)), (3, None), (4, Some(days[3].0))] {
        member.copy_in(&days[day].1);
        assert_eq!(served(&member.embedder().await, "ann").await, expected, "day {day}");
    }
}

/// E91b.
#[tokio::test]
async fn a_submission_is_known_by_its_rows_until_its_id_expires() {
    let member = Member::default();
    let log = member.embedder().await;
    let position = send(&log, rows("ann,1250 bob,2")).await;
    let find = |csv: &str| log.index().first_position_of(Digest::default(), Likeness::of(&read(csv.into())));
    assert_eq!(find("debt,customer_id\r\n2.0,bob\r\n1.25e3,\"ann\"\r\n"), Some(position));
    for other in ["ann,2\nbob,1250", "ann,1250", "ann,1251\nbob,2", "ann,1250\ncy,2"] {
        assert_eq!(find(&format!("customer_id,debt\n{other}\n")), None, "{other}");
    }
    assert_eq!(member.embedder().await.index().first_unrecognisable(), None);

    let of_an_earlier_release = send(&log, rows("cy,1").part_of(Likeness::default())).await;
    assert_eq!(member.embedder().await.index().first_unrecognisable(), Some(of_an_earlier_release));
    for _ in 0..4 {
        log.tidy(thinning::needs(&log, 1, [member.table(&log, 0)])).await.unwrap();
        member.wait(DAY);
    }
    assert_eq!(log.index().first_unrecognisable(), Some(0));
}

/// B50.
#[tokio::test]
async fn a_backup_can_tell_which_batches_a_pack_has() {
    let member = Member::default();
    let log = member.embedder().await;
    for row in ["ann,1", "ann,2", "ann,3"] {
        send(&log, rows(row)).await;
    }
    let loose = member.names(shelf::LOG);
    log.join().await.unwrap();
    let runs =
        Vec::from_iter(member.backup().iter().flat_map(|(name, it)| batches_in_pack(name, it)).flatten());
    let [run] = &runs[..] else { panic!("{runs:?}") };
    assert_eq!((run.first, run.last), (1, 3));
    assert!(loose[2].ends_with(&format!("-{}-3", run.stream)));
}

/// J29. The intake warns of withheld rows among the customers that it finds at the repair's position.
#[tokio::test]
async fn a_repair_after_a_recovery_is_found_at_its_position_although_the_feed_has_gone_on() {
    for feed_goes_on in [false, true] {
        let (bank, journal) = (bank(), Arc::default());
        let log = bank.on(&journal).await;
        send(&log, erasure_of_ann("first", true)).await;
        let returned = send(&log, rows("ann,1")).await;
        let backup = bank.backup();
        send(&log, rows("bob,1")).await;
        bank.restore(&backup);
        let log = bank.on(&journal).await;
        assert_eq!(served(&log, "ann").await, Some(returned));
        if feed_goes_on {
            send(&log, rows("cy,1")).await;
        }
        let first = log.index().recovered().unwrap().first;
        send(&log, rows("ann,1 bob,1").repaired_at(first, true)).await;
        assert_eq!(served(&log, "ann").await, None, "nothing shows that the file followed the erasure");
        for log in [&log, &bank.embedder().await] {
            assert!(log.index().customers_at(first).contains(&key("ann")), "feed: {feed_goes_on}");
        }
        let again = send(&log, rows("ann,2")).await;
        assert_eq!(served(&log, "ann").await, Some(again));
    }
}
