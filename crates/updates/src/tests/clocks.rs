//! An embedder's clock leaps, and the member's store is put back too.

use std::{
    fs,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, SystemTime},
};

use charter::Digest;

use super::{
    Member, append, erasure, key,
    restores::{HARSH, WEEK, random_history_with},
};
use crate::{ENTRY_ROWS, Entry, Log, Segment, Submission, erased, segment::encode, shelf::Object};

pub(super) const HOUR: i64 = 3_600_000;

impl Log {
    /// Stops this embedder's clock at so many milliseconds from now.
    pub(super) fn leap_by(&self, ms: i64) {
        self.false_time_ms.store(cluster::clock::unix_ms().saturating_add_signed(ms), Relaxed);
    }
}

#[tokio::test]
async fn a_row_from_a_clock_that_was_ahead_undoes_nothing_that_came_after_the_restore() {
    for restores in 1..=2 {
        let member = Member::new();
        member.back_up();
        let ahead = member.embedder_on("ahead").await;
        ahead.leap_by(HOUR);
        append(&ahead, member.rows("monday", &[(1, 1), (2, 1), (3, 1)])).await;
        member.restore();
        let other = member.embedder_on("other").await;
        other.append(&[erasure("erasure", 1), member.rows("tuesday", &[(2, 2)])], 1).await.unwrap();
        if restores == 2 {
            member.restore();
            other.catch_up().await.unwrap();
        }
        member.embedder_on("ahead").await;
        assert_eq!(member.standing().await, [(2, 2), (3, 1)].into());
    }
}

/// The erasure has been moved by its journal, so its position no longer says that it is the newer.
#[tokio::test]
async fn a_row_from_a_clock_that_was_ahead_undoes_nothing_after_two_restores_and_a_fork() {
    let member = Member::new();
    member.back_up();
    let ahead = member.embedder_on("ahead").await;
    ahead.leap_by(HOUR);
    member.send(&ahead, 1, 1).await;
    member.restore();
    member.embedder_on("other").await.append(&[erasure("erasure", 1)], 1).await.unwrap();
    member.restore();
    let ignorant = member.embedder().await;
    member.send(&ignorant, 2, 2).await;
    member.send(&ignorant, 3, 3).await;
    member.embedder_on("other").await;
    member.embedder_on("ahead").await;
    assert!(!member.standing().await.contains_key(&1), "the erasure was undone");
}

/// Neither embedder hears of the other's entry, so their clocks decide. Both are right by then.
#[tokio::test]
async fn a_leap_that_is_over_does_not_reorder_two_later_forks() {
    let member = Member::new();
    let (one, other) = (member.embedder_on("one").await, member.embedder_on("other").await);
    one.leap_by(HOUR);
    member.send(&one, 0, 0).await;
    one.false_time_ms.store(0, Relaxed);
    member.back_up();
    member.send(&one, 2, 2).await;
    member.send(&one, 1, 1).await;
    member.restore();
    append(&other, erasure("erasure", 1)).await;
    member.restore();
    member.embedder_on("one").await;
    member.embedder_on("other").await;
    assert_eq!(member.standing().await, [(0, 0), (2, 2)].into());
}

#[tokio::test]
async fn a_journal_keeps_the_order_of_many_processes_whose_clocks_run_backwards() {
    let member = Member::new();
    member.back_up();
    for debt in 0..40 {
        let log = member.embedder_on("disk").await;
        log.leap_by(-HOUR * debt);
        member.send(&log, if debt % 39 == 0 { 1 } else { 2 }, debt as u64).await;
    }
    member.restore();
    member.send(&member.embedder().await, 3, 3).await;
    member.embedder_on("disk").await;
    assert_eq!(member.standing().await, [(1, 39), (2, 38), (3, 3)].into());
}

#[tokio::test]
async fn no_clock_matters_while_a_gateway_hears_of_every_position() {
    for seed in (0..10).chain(HARSH..HARSH + 10) {
        random_history_with(seed, true, true).await;
    }
}

#[tokio::test]
async fn a_journal_keeps_what_only_a_wrong_clock_calls_old() {
    let member = Member::new();
    member.back_up();
    let log = member.embedder_on("disk").await;
    append(&log, erasure("erasure", 1)).await;
    for file in fs::read_dir(member.folder.path().join("disk")).unwrap() {
        fs::File::open(file.unwrap().path()).unwrap().set_modified(SystemTime::now() - 2 * WEEK).unwrap();
    }
    log.expire_journal().await.unwrap();
    member.embedder_on("disk").await.expire_journal().await.unwrap();
    member.restore();
    member.embedder_on("disk").await;
    assert_eq!(erased(&member.store).await.unwrap(), [key(1)].into());
}

#[tokio::test]
async fn a_journal_expires_although_its_embedder_never_runs_for_long() {
    let member = Member::new();
    let (disk, kept_for) = (member.folder.path().join("disk"), Duration::from_millis(200));
    append(&member.embedder_on("disk").await, erasure("erasure", 1)).await;
    let file = fs::read_dir(&disk).unwrap().next().unwrap().unwrap().path();
    for _ in 0..2 {
        let log = Log::open_with_journal(member.store.clone(), &disk, kept_for).await.unwrap();
        tokio::time::sleep(kept_for * 3 / 5).await;
        log.expire_journal().await.unwrap();
    }
    assert!(!file.exists());
}

#[tokio::test]
async fn a_journal_copies_a_new_entry_whatever_its_date() {
    let member = Member::new();
    member.back_up();
    let reader = member.embedder_on("reader").await;
    // A peer whose clock says 1970 takes an erasure.
    let mut segment = Segment::default();
    (segment.index.first, segment.index.last) = (1, 1);
    segment.push(Entry { position: 1, ..Entry::of([key(1)].into_iter(), true) }, <_>::default());
    let name = Object::Loose { first: 1 }.name();
    member.store.put(&name, encode(&segment)).await.unwrap();
    reader.catch_up().await.unwrap();
    reader.copy_through(1).await.unwrap();
    member.restore();
    member.embedder_on("reader").await;
    assert_eq!(erased(&member.store).await.unwrap(), [key(1)].into());
}

#[tokio::test]
async fn two_large_submissions_are_told_apart_although_they_have_one_time() {
    let member = Member::new();
    let (away, other) = (member.embedder_on("away").await, member.embedder_on("other").await);
    [&away, &other].into_iter().for_each(|log| log.false_time_ms.store(1, Relaxed));
    member.send(&away, 0, 0).await;
    member.back_up();
    let large = |from: u64| {
        let keys = Vec::from_iter((from..=from + ENTRY_ROWS as u64).map(key));
        Submission::of_erasures(Digest::of_json(&from), <_>::default(), &keys)
    };
    append(&away, large(10_000)).await;
    member.restore();
    append(&other, large(20_000)).await;
    for _ in 0..2 {
        member.embedder_on("away").await;
        assert_eq!(erased(&member.store).await.unwrap().len(), 2 * (ENTRY_ROWS + 1));
    }
}

#[tokio::test]
async fn no_clock_matters_although_a_journal_recovers_before_a_gateway_has_told_it_anything() {
    let member = Member::new();
    member.back_up();
    let (ahead, other) = (member.embedder_on("ahead").await, member.embedder_on("other").await);
    member.send(&other, 2, 2).await;
    ahead.leap_by(HOUR);
    let heard = member.send(&ahead, 1, 1).await;
    member.restore();
    other.catch_up().await.unwrap();
    other.append(&[member.rows("newer", &[(1, 2)])], heard).await.unwrap();
    member.restore();
    member.embedder_on("ahead").await;
    member.embedder_on("other").await;
    assert_eq!(member.standing().await[&1], 2, "the older row stands");
}

#[tokio::test]
async fn no_clock_matters_although_a_moved_entry_takes_a_position_that_a_gateway_has_heard_of() {
    let member = Member::new();
    member.back_up();
    let (ahead, other) = (member.embedder_on("ahead").await, member.embedder_on("other").await);
    member.send(&other, 2, 2).await;
    ahead.leap_by(HOUR);
    let heard = member.send(&ahead, 1, 1).await;
    member.restore();
    member.send(&member.embedder_on("third").await, 3, 3).await;
    other.catch_up().await.unwrap();
    other.append(&[member.rows("newer", &[(1, 2)])], heard).await.unwrap();
    member.restore();
    for disk in ["ahead", "other", "third"] {
        member.embedder_on(disk).await;
    }
    assert_eq!(member.standing().await[&1], 2, "the older row stands");
}

/// It is the same to the reader whether its own date is ahead, or the writer's was behind.
#[tokio::test]
async fn u99_a_journal_copies_what_it_missed_although_the_dates_call_that_old() {
    let member = Member::new();
    member.back_up();
    let writer = member.embedder().await;
    writer.leap_by(-8 * 24 * HOUR);
    append(&writer, erasure("erasure", 1)).await;
    member.embedder_on("reader").await.copy_through(1).await.unwrap();
    member.restore();
    assert_eq!(member.embedder_on("reader").await.open_loss(), None);
    assert_eq!(erased(&member.store).await.unwrap(), [key(1)].into());
}
