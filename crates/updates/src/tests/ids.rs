//! One ID stands for one body at one position, however its attempts overlap.

use std::collections::BTreeSet;

use futures::future::join_all;
use rand::SeedableRng;

use super::*;

const SEEDS: u64 = 300;

/// Hands each submission to an embedder of its own, all at once. The seed decides in which order the store is called.
async fn race(seed: u64, submissions: &[Submission]) -> (Member, Vec<Appended>) {
    let (member, mut logs) = (Member::default(), Vec::new());
    for _ in submissions {
        logs.push(member.embedder().await);
    }
    *member.clock.yields.lock() = true;
    *member.store.delays.lock() = Some(ChaCha8Rng::seed_from_u64(seed));
    let appends = logs.iter().zip(submissions).map(|(log, it)| log.append(std::slice::from_ref(it)));
    let appended = join_all(appends).await.into_iter().flat_map(Result::unwrap).collect();
    (member, appended)
}

fn under_anns_id(other: Submission) -> Submission {
    Submission { id: rows("ann,1").id, ..other }
}

#[tokio::test]
async fn of_two_bodies_under_one_id_only_one_is_stored_and_only_its_sender_hears_of_success() {
    let mut won = 0;
    for seed in 0..SEEDS {
        let bodies = [rows("ann,1"), under_anns_id(rows("bob,1")), under_anns_id(erasure("", "cat"))];
        let (member, appended) = race(seed, &bodies).await;
        let fresh = member.embedder().await;
        let is_erased = !fresh.index().register().is_empty();
        let applied =
            [served(&fresh, "ann").await.is_some(), served(&fresh, "bob").await.is_some(), is_erased];
        assert!(applied.iter().filter(|&&it| it).count() <= 1, "seed {seed}: {applied:?}");
        assert!(appended.iter().map(|&it| it != Appended::IdTaken).eq(applied), "seed {seed}: {appended:?}");
        assert_eq!(member.intents(), [""; 0]);
        won += u64::from(applied.contains(&true));
    }
    assert!(won > SEEDS * 9 / 10, "all were refused in {} races", SEEDS - won);
}

#[tokio::test]
async fn attempts_that_overlap_get_one_position() {
    for seed in 0..SEEDS {
        let (member, appended) = race(seed, &vec![rows("ann,1"); 2]).await;
        let stored = BTreeSet::from_iter(member.stored("ann").await.iter().map(|row| row.position));
        let [position] = Vec::from_iter(stored)[..] else { panic!("seed {seed}: {appended:?}") };
        assert_eq!(appended, [Appended::At(position); 2], "seed {seed}");
    }
}

#[tokio::test]
async fn it_changes_nothing_that_a_first_attempt_lands_after_its_retry() {
    let member = Member::default();
    let (log, peer) = (member.embedder().await, member.embedder().await);
    let late = member.cut_short(&log, rows("ann,1 bob,1")).await;
    *member.clock.unix_us.lock() = EPOCH_UNIX_US + 9000;
    let between = send(&peer, rows("ann,2")).await;
    let other_body = Submission { id: rows("ann,1 bob,1").id, ..rows("cat,1") };
    assert_eq!(peer.append(&[other_body]).await.unwrap(), [Appended::IdTaken]);
    let appended = peer.append(&[rows("dan,1"), rows("ann,1 bob,1")]).await.unwrap();
    let [Appended::At(newest), Appended::At(retried)] = appended[..] else { panic!("{appended:?}") };
    assert!(retried < between && between < newest);
    for has_landed in [false, true] {
        let fresh = member.embedder().await;
        assert_eq!(
            [served(&fresh, "ann").await, served(&fresh, "bob").await],
            [Some(between), Some(retried)]
        );
        assert_eq!(send(&fresh, rows("ann,1 bob,1")).await, retried, "has landed: {has_landed}");
        let index = fresh.index();
        assert_eq!([retried, newest].map(|it| index.customers_at(it).len()), [2, 1]);
        assert!(index.has_given_out(retried) && !index.covers_through(&LogCursor::EMPTY, retried));
        member.copy_in(&late);
    }
    send(&peer, rows("dan,2")).await;
    assert_eq!(member.intents(), [""; 0]);
}

#[tokio::test]
async fn a_retry_knows_of_no_erasure_that_came_after_its_first_attempt() {
    let member = Member::default();
    let log = member.embedder().await;
    member.cut_short(&log, rows("ann,1")).await;
    send(&log, erasure("erasure", "ann")).await;
    send(&log, rows("ann,1")).await;
    assert_eq!(served(&log, "ann").await, None);
}

#[tokio::test]
async fn a_retry_is_taken_although_two_dead_attempts_disagree_or_a_claim_is_damaged() {
    let member = Member::default();
    member.cut_short(&member.embedder().await, rows("ann,1")).await;
    let first = member.backup();
    member.restore(&Backup::new());
    *member.clock.unix_us.lock() = EPOCH_UNIX_US + 9000;
    member.cut_short(&member.embedder().await, rows("ann,1")).await;
    member.copy_in(&first);
    member.copy_in(&[("updates/claims-of-ids/0".into(), "rot".into())].into());
    let log = member.embedder().await;
    let position = send(&log, rows("ann,1")).await;
    assert_eq!(served(&log, "ann").await, Some(position));
    send(&log, rows("bob,1")).await;
    assert_eq!(member.intents(), [""; 0]);
}
