//! What a new writer makes of what the last has left, and what a deposed one can still do.

use charter::Version;

use super::*;
use crate::intent::{Attempt, Intent};

impl Member {
    async fn at(&self, address: &str) -> UpdateLog {
        let surroundings = Surroundings {
            store: self.store.clone(),
            disk: Arc::<PretendDisk>::default(),
            clock: self.clock.clone(),
        };
        UpdateLog::open(surroundings, Settings { address: address.into(), ..Settings::default() }).await
    }

    /// Has a writer that has been deposed try to commit. It returns the intent, as if that had landed after its deletion.
    async fn stale_intent(&self, deposed: &UpdateLog, submission: Submission) -> Backup {
        *self.store.is_unreadable.lock() = true;
        *self.store.keeps_intents.lock() = true;
        let before = self.backup();
        deposed.append_in(deposed.tenure().unwrap(), &[submission]).await.unwrap_err();
        (*self.store.is_unreadable.lock(), *self.store.keeps_intents.lock()) = (false, false);
        let mut intent = self.backup();
        intent.retain(|name, _| !before.contains_key(name));
        assert_eq!(intent.len(), 1);
        self.restore(&before);
        intent
    }
}

#[tokio::test]
async fn a_deposed_writer_stores_nothing_and_learns_where_its_successor_is() {
    let member = Member::default();
    let (old, new) = (member.at("old:1").await, member.at("new:1").await);
    send(&old, rows("ann,1")).await;
    let tenure = old.tenure().unwrap();
    let newest = send(&new, rows("ann,2")).await;
    let stored = member.backup();
    assert!(old.append_in(tenure, &[rows("ann,3")]).await.unwrap_err().is::<Deposed>());
    assert!(member.backup() == stored);
    assert_eq!((old.tenure(), old.other_writer().await.unwrap()), (None, Some("new:1".into())));
    assert_eq!(served(&new, "ann").await, Some(newest));

    let restarted = member.at("new:1").await;
    restarted.find_writer().await.unwrap();
    assert_eq!(restarted.other_writer().await.unwrap(), None, "it would call itself");
}

#[tokio::test]
async fn calls_that_gave_up_on_one_writer_leave_the_log_to_its_successor() {
    let member = Member::default();
    let [dead, quick, slow] = [member.embedder().await, member.embedder().await, member.embedder().await];
    let given_up_on = dead.take_over().await.unwrap();
    let may_end = |tenure| tenure <= given_up_on;
    let tenure = quick.take_over_if(may_end).await.unwrap();
    member.store.calls.lock().clear();
    for _ in 0..3 {
        assert!(slow.take_over_if(may_end).await.unwrap_err().is::<Deposed>());
    }
    assert_eq!(*member.store.calls.lock(), ["list updates/writer"]);
    quick.append_in(tenure, &[rows("ann,1")]).await.unwrap();
}

#[tokio::test]
async fn a_writer_finds_out_by_its_next_commit_that_the_store_was_put_back() {
    let member = Member::default();
    let log = member.embedder().await;
    send(&log, rows("ann,1")).await;
    let (backup, tenure) = (member.backup(), log.tenure().unwrap());
    let lost = send(&log, rows("bob,1")).await;
    member.restore(&backup);
    assert!(log.append_in(tenure, &[rows("cat,1")]).await.unwrap_err().is::<Deposed>());
    send(&log, rows("cat,1")).await;
    assert_eq!(served(&member.embedder().await, "bob").await, Some(lost));
}

#[tokio::test]
async fn a_retry_takes_no_position_from_an_intent_that_failed_its_check() {
    let member = Member::default();
    let (old, new) = (member.embedder().await, member.embedder().await);
    send(&old, rows("bob,1")).await;
    new.number_above(9000);
    let earlier = send(&new, rows("ann,1")).await;
    member.copy_in(&member.stale_intent(&old, rows("ann,2")).await);
    let third = member.embedder().await;
    let later = send(&third, rows("ann,2")).await;
    assert!(later > earlier && served(&third, "ann").await == Some(later));
    assert_eq!(member.intents(), [""; 0]);
}

#[tokio::test]
async fn of_two_intents_for_one_id_the_higher_claims_binds() {
    let member = Member::default();
    let (old, new) = (member.embedder().await, member.embedder().await);
    send(&old, rows("bob,1")).await;
    let late = member.cut_short(&new, rows("ann,1")).await;
    let other_body = Submission { id: rows("ann,1").id, ..rows("cat,1") };
    member.copy_in(&member.stale_intent(&old, other_body.clone()).await);
    let third = member.embedder().await;
    assert_eq!(third.append(&[other_body]).await.unwrap(), [Appended::IdTaken]);
    let retried = send(&third, rows("ann,1")).await;
    member.copy_in(&late);
    assert_eq!(Vec::from_iter(member.stored("ann").await.iter().map(|it| it.position)), [retried; 2]);
}

#[tokio::test]
async fn a_claim_to_an_id_that_release_6_has_left_binds_every_later_writer() {
    let (member, retry) = (Member::default(), rows("ann,1"));
    let claim = [(retry.id, Attempt { position: 48, body: retry.body, binds: true, lost: None })];
    let name = format!("{}/{:016}-{:016x}{:016x}", shelf::FORMER_INTENTS, 48, 48, 7);
    let room = format!("{}/1-70000-{}", cluster::folders::CLAIMS, retry.id);
    member.copy_in(&[(name, pack::encode(&BTreeMap::from(claim))), (room, Bytes::new())].into());
    assert!(send(&member.embedder().await, rows("bob,1")).await > 48);
    assert_eq!(member.names(cluster::folders::CLAIMS), [""; 0]);
    let (log, other_body) = (member.embedder().await, Submission { id: retry.id, ..rows("cat,1") });
    assert_eq!(log.append(&[other_body, retry]).await.unwrap(), [Appended::IdTaken, Appended::At(48)]);
}

#[tokio::test]
async fn room_is_held_for_a_batch_that_may_still_land_until_its_retry_or_the_next_version() {
    let member = Member::default();
    let (large, other) = (rows("ann,1").taking_room(Version(2), 70_000), Digest::default());
    member.cut_short(&member.embedder().await, large.clone()).await;
    let log = member.embedder().await;
    log.take_over().await.unwrap();
    let held = [(other, 2), (large.id, 2), (other, 3)].map(|(id, it)| log.room_in_flight(id, Version(it)));
    assert_eq!(held, [70_000, 0, 0]);
    send(&log, large).await;
    assert_eq!(log.room_in_flight(other, Version(2)), 0);
}

/// O34.
#[tokio::test]
#[should_panic(expected = "open bug: a failed addition still holds its room")]
async fn room_that_a_failed_addition_has_held_is_free_within_an_hour() {
    let member = Member::default();
    member.cut_short(&member.embedder().await, rows("ann,1").taking_room(Version(2), 70_000)).await;
    let log = member.embedder().await;
    for _ in 0..2 {
        member.wait(Duration::from_mins(30));
        send(&log, rows("bob,1")).await;
        log.tend().await.unwrap();
    }
    assert_eq!(
        log.room_in_flight(Digest::default(), Version(2)),
        0,
        "open bug: a failed addition still holds its room"
    );
}

#[tokio::test]
async fn a_row_knows_of_an_erasure_that_a_peer_or_a_deposed_writer_has_stored() {
    for is_late in [false, true] {
        let member = Member::default();
        let (log, peer) = (member.embedder().await, member.embedder().await);
        send(&log, rows("bob,1")).await;
        if is_late {
            let late = member.cut_short(&peer, erasure("erasure", "ann")).await;
            send(&log, rows("bob,2")).await;
            member.copy_in(&late);
        } else {
            peer.store_erasures(vec![sign(Digest::default(), vec![key("ann")], 1)]).await.unwrap();
        }
        let position = send(&log, rows("ann,1")).await;
        assert_eq!(served(&log, "ann").await, Some(position));
    }
}

#[tokio::test]
async fn an_intent_that_lands_again_after_its_deletion_is_cleared_away() {
    let member = Member::default();
    let log = member.embedder().await;
    send(&log, rows("ann,1")).await;
    let name = member.names(shelf::WRITER).remove(0);
    send(&log, rows("ann,2")).await;
    log.join().await.unwrap();
    member.copy_in(&[(name, pack::encode(&Intent::default()))].into());
    member.wait(Duration::from_mins(10));
    log.tend().await.unwrap();
    assert_eq!(member.intents(), [""; 0]);
}

#[tokio::test]
async fn an_intent_that_lands_again_after_it_was_emptied_misleads_neither_its_writer_nor_the_next() {
    for is_succeeded in [false, true] {
        let (member, large) = (Member::default(), rows("ann,1").taking_room(Version(2), 70_000));
        let log = member.embedder().await;
        let [Appended::At(position)] =
            log.append_in(log.take_over().await.unwrap(), std::slice::from_ref(&large)).await.unwrap()[..]
        else {
            panic!("refused")
        };
        let mut intent = member.backup();
        intent.retain(|name, _| name.starts_with(shelf::WRITER) && shelf::position_of(name).is_some());
        log.clear_intents().await;
        member.copy_in(&intent);

        let log = if is_succeeded { member.embedder().await } else { log };
        let later = send(&log, rows("ann,2")).await;
        assert_eq!(log.room_in_flight(Digest::default(), Version(2)), 0);
        let other_body = Submission { id: large.id, ..rows("cat,1") };
        assert_eq!(
            log.append(&[large, other_body]).await.unwrap(),
            [Appended::At(position), Appended::IdTaken]
        );
        assert_eq!(served(&log, "ann").await, Some(later));
    }
}

#[tokio::test]
async fn an_idle_embedder_sees_by_one_get_that_the_store_was_put_back() {
    for is_joined in [false, true] {
        let member = Member::default();
        let log = member.embedder().await;
        send(&log, rows("ann,1")).await;
        let backup = member.backup();
        send(&log, rows("ann,2")).await;
        if is_joined {
            log.join().await.unwrap();
        }
        member.store.calls.lock().clear();
        assert!(log.seems_unchanged().await);
        assert!(matches!(&member.store.calls.lock()[..], [call] if call.starts_with("part")));
        member.restore(&backup);
        assert!(!log.seems_unchanged().await);
    }
}

#[tokio::test]
async fn only_a_peers_batch_wakes_the_task_that_follows_the_log() {
    let member = Member::default();
    let (log, peer) = (member.embedder().await, member.embedder().await);
    send(&log, rows("ann,1")).await;
    log.show(&cursor(&log));
    assert!(log.until_shown_more().now_or_never().is_none());
    send(&peer, rows("ann,2")).await;
    log.show(&cursor(&peer));
    assert!(log.until_shown_more().now_or_never().is_some());
}

#[tokio::test]
async fn a_deposed_writer_whose_clock_has_stopped_still_learns_of_every_erasure() {
    for is_late in [false, true] {
        let member = Member::default();
        let (old, new) = (member.embedder().await, member.embedder().await);
        send(&old, rows("ann,1")).await;
        let stopped_at = *member.clock.uptime.lock();
        if is_late {
            let late = member.cut_short(&new, erasure("erasure", "ann")).await;
            send(&old, rows("bob,2")).await;
            member.copy_in(&late);
        } else {
            send(&new, erasure("erasure", "ann")).await;
        }
        *member.clock.uptime.lock() = stopped_at;
        old.learn_of_erasures().await.unwrap();
        assert_eq!(old.index().register().of(&key("ann")).len(), 1);
    }
}

#[tokio::test]
async fn the_writer_learns_of_every_erasure_by_one_listing_of_the_claims() {
    let member = Member::default();
    let log = member.embedder().await;
    send(&log, rows("ann,1")).await;
    member.store.calls.lock().clear();
    log.learn_of_erasures().await.unwrap();
    assert_eq!(*member.store.calls.lock(), ["list updates/writer"]);
}

#[tokio::test]
async fn a_journal_drops_its_oldest_files_beyond_its_size() {
    for (journal_bytes, is_put_back) in [(1, false), (1 << 20, true)] {
        let (member, disk) = (Member::default(), Arc::<PretendDisk>::default());
        let open = async || {
            let surroundings =
                Surroundings { store: member.store.clone(), disk: disk.clone(), clock: member.clock.clone() };
            UpdateLog::open(surroundings, Settings { journal_bytes, ..Settings::default() }).await
        };
        send(&open().await, rows("ann,1")).await;
        open().await.tend().await.unwrap();
        member.restore(&Backup::new());
        assert_eq!(served(&open().await, "ann").await.is_some(), is_put_back);
    }
}

#[tokio::test]
async fn the_claims_stay_few() {
    let member = Member::default();
    for at in 0..10 {
        send(&member.embedder().await, rows(&format!("ann,{at}"))).await;
    }
    assert_eq!(member.names(shelf::WRITER).len(), 5, "four claims, and the last intent's name");
}
