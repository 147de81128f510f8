//! The member's store is put back to an older copy.

use std::{collections::BTreeMap, fs, path::Path, time::Duration};

use charter::{Digest, Version};

use super::{Member, append, clocks::HOUR, erasure, key};
use crate::{
    Appended, Log, Loss, Submission,
    compact::{self, Needs},
    erased, shelf,
};

pub(super) const WEEK: Duration = Duration::from_hours(7 * 24);

pub(super) fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match file.file_type().unwrap().is_dir() {
            true => copy(&file.path(), &to.join(file.file_name())),
            false => _ = fs::copy(file.path(), to.join(file.file_name())).unwrap(),
        }
    }
}

pub(super) fn id(name: &str) -> Digest {
    Digest::of(name.as_bytes())
}

impl Member {
    pub(super) fn back_up(&self) {
        copy(&self.folder.path().join("store"), &self.folder.path().join("backup"));
    }

    pub(super) fn restore(&self) {
        // No real restore ends within the millisecond of the last append.
        std::thread::sleep(Duration::from_millis(2));
        fs::remove_dir_all(self.folder.path().join("store")).unwrap();
        copy(&self.folder.path().join("backup"), &self.folder.path().join("store"));
    }

    /// An embedder with a journal on the disk of this name. A gateway that knows of no position has spoken to it.
    pub(super) async fn embedder_on(&self, disk: &str) -> Log {
        let log = self.untold_embedder_on(disk).await;
        log.skip_to(0).await.unwrap();
        log
    }

    async fn untold_embedder_on(&self, disk: &str) -> Log {
        Log::open_with_journal(self.store.clone(), &self.folder.path().join(disk), WEEK).await.unwrap()
    }

    /// Hands in this debt for this customer, under an ID that is made of the two.
    pub(super) async fn send(&self, log: &Log, customer: u64, debt: u64) -> u64 {
        append(log, self.rows(&format!("{customer}:{debt}"), &[(customer, debt)])).await
    }

    /// The rows that a newcomer to the store finds, in order, and the loss.
    async fn stored(&self) -> (Vec<(u64, u64)>, Option<Loss>) {
        let log = self.embedder().await;
        (self.read(&log).await.into_values().flatten().collect(), log.open_loss())
    }
}

#[tokio::test]
async fn an_embedder_whose_head_lies_within_a_loss_does_not_write_where_nobody_reads() {
    for has_looked in [false, true] {
        let member = Member::new();
        let (lagging, ahead) = (member.embedder().await, member.embedder().await);
        member.send(&ahead, 1, 0).await;
        member.back_up();
        member.send(&ahead, 2, 0).await;
        member.send(&lagging, 3, 0).await;
        member.send(&ahead, 4, 0).await;
        member.restore();
        ahead.catch_up().await.unwrap();
        if has_looked {
            lagging.catch_up().await.unwrap();
        }
        assert_eq!(member.send(&lagging, 5, 0).await, 5);
        assert_eq!(member.stored().await, (vec![(1, 0), (5, 0)], Some(Loss { first: 2, last: 4 })));
    }
}

#[tokio::test]
async fn two_embedders_never_acknowledge_one_position_after_a_restore() {
    let member = Member::new();
    let (ahead, behind) = (member.embedder().await, member.embedder().await);
    member.send(&ahead, 1, 0).await;
    member.back_up();
    member.send(&behind, 2, 0).await;
    member.send(&ahead, 3, 0).await;
    member.restore();
    behind.catch_up().await.unwrap();
    assert_eq!(behind.append(&[member.rows("4", &[(4, 0)])], 3).await.unwrap(), [Appended::At(4)]);
    assert_eq!(member.send(&ahead, 5, 0).await, 5);
    assert_eq!(member.stored().await, (vec![(1, 0), (4, 0), (5, 0)], Some(Loss { first: 2, last: 3 })));
}

#[tokio::test]
async fn a_submission_that_the_store_has_lost_is_stored_when_it_comes_again() {
    for is_busy in [false, true] {
        let member = Member::new();
        let log = member.embedder().await;
        member.send(&log, 1, 0).await;
        member.back_up();
        let first = append(&log, erasure("erasure", 1)).await;
        member.restore();
        if is_busy {
            member.send(&log, 2, 0).await;
            assert_eq!(log.open_loss(), Some(Loss { first, last: first }));
        }
        assert!(append(&log, erasure("erasure", 1)).await > first);
        append(&log, Submission::of_repair(id("repair"), None)).await;
        assert_eq!(erased(&member.store).await.unwrap(), [key(1)].into());
    }
}

#[tokio::test]
async fn u71_a_journal_copies_what_it_had_marked_as_lost_once_a_restart_finds_it_in_the_store() {
    // An embedder may also stop again before it has copied all of it.
    for copied_at_first in 1..=3 {
        let (member, unmounted) = (Member::new(), Member::new());
        let (writer, disk) = (member.embedder().await, member.folder.path().join("reader"));
        member.send(&writer, 1, 0).await;
        member.embedder_on("reader").await.copy_through(1).await.unwrap();
        member.back_up();
        append(&writer, erasure("erasure", 1)).await;
        member.send(&writer, 2, 0).await;

        let astray = Log::open_with_journal(unmounted.store.clone(), &disk, WEEK).await.unwrap();
        astray.skip_to(3).await.unwrap();
        astray.copy_through(3).await.unwrap();
        drop(astray);
        for position in [copied_at_first, 3] {
            member.embedder_on("reader").await.copy_through(position).await.unwrap();
        }
        let files = fs::read_dir(&disk).unwrap().count();
        member.embedder_on("reader").await.copy_through(3).await.unwrap();
        assert_eq!(fs::read_dir(&disk).unwrap().count(), files, "nothing is copied at every start");

        member.restore();
        member.embedder_on("reader").await;
        assert_eq!(member.stored().await, (vec![(1, 0), (2, 0)], None));
        assert_eq!(erased(&member.store).await.unwrap(), [key(1)].into());
    }
}

#[tokio::test]
async fn a_journal_puts_back_what_was_lost_at_the_same_positions_and_under_the_same_ids() {
    for (stays_up, is_packed, is_reader) in (0..8).map(|it| (it & 1 > 0, it & 2 > 0, it & 4 > 0)) {
        let member = Member::new();
        let (writer, reader) = (member.embedder_on("writer").await, member.embedder_on("reader").await);
        member.send(&writer, 1, 0).await;
        member.back_up();
        member.send(&writer, 2, 0).await;
        append(&writer, erasure("erasure", 2)).await;
        if is_packed {
            compact::pack(&member.store, 1).await.unwrap();
        }
        member.send(&writer, 3, 0).await;
        reader.catch_up().await.unwrap();
        reader.copy_through(reader.head()).await.unwrap();
        let before = member.read(&writer).await;

        // The second time, the same backup also lacks what the first time wrote.
        let (mut survivor, disk) = if is_reader { (reader, "reader") } else { (writer, "writer") };
        for _ in 0..2 {
            member.restore();
            match stays_up {
                true => survivor.catch_up().await.unwrap(),
                false => survivor = member.embedder_on(disk).await,
            }
            let newcomer = member.embedder().await;
            assert_eq!((member.read(&newcomer).await, newcomer.open_loss()), (before.clone(), None));
            assert_eq!(member.send(&newcomer, 2, 0).await, 2, "a retry is not applied again");
            assert_eq!(erased(&member.store).await.unwrap(), [key(2)].into());
        }
    }
}

#[tokio::test]
async fn journals_that_each_have_a_part_of_a_loss_put_back_all_of_it() {
    let member = Member::new();
    let (one, other) = (member.embedder_on("one").await, member.embedder_on("other").await);
    member.back_up();
    for customer in 1..=4 {
        member.send(if customer % 2 == 0 { &other } else { &one }, customer, 0).await;
    }
    member.restore();
    let other = member.embedder_on("other").await;
    assert_eq!(member.stored().await, (vec![(2, 0), (4, 0)], Some(Loss { first: 1, last: 3 })));
    member.embedder_on("one").await;
    assert_eq!(member.stored().await, (vec![(1, 0), (2, 0), (3, 0), (4, 0)], None));
    other.catch_up().await.unwrap();
    assert_eq!((other.open_loss(), other.position_of(id("3:0")).await.unwrap()), (None, Some(3)));
}

#[tokio::test]
async fn a_journal_that_lacks_the_last_lost_entry_does_not_hide_that_loss() {
    let member = Member::new();
    member.back_up();
    member.send(&member.embedder_on("behind").await, 1, 0).await;
    let heard = append(&member.embedder().await, erasure("erasure", 1)).await;
    member.restore();
    let log = member.embedder_on("behind").await;
    log.append(&[], heard).await.unwrap();
    assert_eq!(member.stored().await, (vec![(1, 0)], Some(Loss { first: heard, last: heard })));
    assert_eq!(member.embedder().await.recovered().await, Some(Loss { first: 1, last: 1 }));
}

#[tokio::test]
async fn u125_an_old_word_from_the_bank_hides_no_loss() {
    let member = Member::new();
    member.back_up();
    let log = member.embedder_on("cut off").await;
    member.send(&log, 1, 0).await;
    log.renew_word(1);
    let heard = append(&member.embedder().await, erasure("erasure", 1)).await;
    tokio::time::sleep(crate::log::word::WORD_LASTS).await;
    member.restore();
    // This call has waited in a socket.
    log.renew_word(1);
    log.inspect().await.unwrap();
    log.append(&[], 1).await.unwrap();
    assert_eq!(log.head(), 1, "the mark took the erasure's position");
    assert!(log.append(&[erasure("another", 2)], 1).await.is_err(), "it took the erasure's position");

    while log.has_unmarked_recovery() {
        tokio::time::sleep(Duration::from_millis(50)).await;
        log.renew_word(heard);
        log.append(&[], heard).await.unwrap();
    }
    assert_eq!(member.stored().await, (vec![(1, 0)], Some(Loss { first: heard, last: heard })));
}

#[tokio::test]
async fn u72_every_embedder_knows_of_a_recovery_that_has_no_mark_yet() {
    let member = Member::new();
    let writer = member.embedder_on("writer").await;
    member.send(&writer, 1, 0).await;
    member.back_up();
    member.send(&writer, 2, 0).await;
    append(&writer, erasure("erasure", 2)).await;
    // The second restore loses the marks of the first recovery and of its repair, which then come back too.
    for last in [3, 5] {
        member.restore();
        drop(member.embedder_on("writer").await);
        let (restarted, span) = (member.embedder_on("writer").await, Loss { first: 2, last });
        for log in [&restarted, &member.embedder().await] {
            assert_eq!((log.recovered().await, log.head()), (Some(span), last));
        }
        restarted.append(&[], last).await.unwrap();
        let peer = member.embedder().await;
        assert_eq!(peer.customers().await.losses.recovered, Some(span), "it is marked after all");
        assert!(!restarted.has_unmarked_recovery() && !peer.has_unmarked_recovery());

        let repair = Submission::of_repair(id(&format!("repair {last}")), Some(span));
        assert_eq!(append(&restarted, repair).await, last + 2);
        assert_eq!(member.embedder().await.recovered().await, None);
    }
}

#[tokio::test]
async fn an_entry_that_a_journal_appends_again_does_not_hide_a_loss_that_a_gateway_knows_of() {
    let member = Member::new();
    member.back_up();
    member.send(&member.embedder_on("late").await, 1, 1).await;
    member.restore();
    let other = member.embedder().await;
    other.append(&[Submission::of_repair(id("repair"), None)], 1).await.unwrap();
    member.back_up();
    let heard = append(&other, erasure("erasure", 2)).await;
    member.restore();
    let log = member.untold_embedder_on("late").await;
    log.inspect().await.unwrap();
    log.hear(heard);
    log.catch_up().await.unwrap();
    log.skip_to(heard).await.unwrap();
    assert_eq!(member.stored().await, (vec![(1, 1)], Some(Loss { first: heard, last: heard })));
}

#[tokio::test]
async fn a_journal_puts_entries_back_in_their_places_before_any_gateway_has_spoken() {
    let member = Member::new();
    member.back_up();
    member.send(&member.embedder_on("disk").await, 1, 1).await;
    member.restore();
    member.untold_embedder_on("disk").await;
    assert_eq!(member.stored().await, (vec![(1, 1)], None));
}

#[tokio::test]
async fn an_embedder_notices_what_a_peer_has_put_back_and_never_marked() {
    let member = Member::new();
    member.back_up();
    member.send(&member.embedder_on("away").await, 1, 0).await;
    member.restore();
    let (log, lost) = (member.embedder().await, Loss { first: 1, last: 1 });
    log.append(&[Submission::of_repair_by_table(id("repair"), lost)], 1).await.unwrap();
    member.embedder_on("away").await;
    log.inspect().await.unwrap();
    assert_eq!(log.position_of(id("1:0")).await.unwrap(), Some(1));
}

#[tokio::test]
async fn an_entry_whose_position_went_to_another_is_appended_again_and_replaces_nothing_newer() {
    let member = Member::new();
    let (first, ignorant) = (member.embedder_on("first").await, member.embedder_on("ignorant").await);
    member.back_up();
    append(&first, member.rows("old", &[(1, 1), (2, 1)])).await;
    append(&first, erasure("erasure", 3)).await;
    member.restore();
    assert_eq!(member.send(&ignorant, 1, 2).await, 1);
    assert_eq!(ignorant.position_of(id("old")).await.unwrap(), None);

    for _ in 0..2 {
        let first = member.embedder_on("first").await;
        assert_eq!(first.position_of(id("old")).await.unwrap(), Some(3));
        // A version that has passed position 1 gets the newer row too.
        assert_eq!(member.stored().await, (vec![(1, 2), (2, 1), (1, 2)], None));
        assert_eq!(erased(&member.store).await.unwrap(), [key(3)].into());
    }
}

#[tokio::test]
async fn a_journal_that_comes_back_after_a_repair_adds_what_the_repair_left_out() {
    let member = Member::new();
    member.back_up();
    let away = member.embedder_on("away").await;
    append(&away, erasure("forgotten", 1)).await;
    member.send(&away, 2, 1).await;
    member.restore();
    let other = member.embedder().await;
    other
        .append(&[member.rows("again", &[(2, 2)]), Submission::of_repair(id("repair"), None)], 2)
        .await
        .unwrap();
    member.embedder_on("away").await;
    assert_eq!(member.stored().await, (vec![(2, 2)], None));
    assert_eq!(erased(&member.store).await.unwrap(), [key(1)].into());
}

#[tokio::test]
async fn a_running_embedder_puts_back_an_old_pack_that_goes_missing() {
    let member = Member::new();
    let log = member.embedder_on("disk").await;
    for customer in 1..=2 {
        member.send(&log, customer, 0).await;
        compact::pack(&member.store, 1).await.unwrap();
    }
    for folder in [shelf::PACKS, shelf::INDEXES] {
        member.store.delete(&member.store.list(folder).await.unwrap()[0]).await.unwrap();
    }
    log.inspect().await.unwrap();
    assert_eq!(member.stored().await, (vec![(1, 0), (2, 0)], None));
}

#[tokio::test]
async fn a_backup_that_is_copied_into_an_emptied_store_under_a_running_embedder_is_used() {
    for (is_packed, is_repaired, is_tidied) in (0..8).map(|it| (it & 1 > 0, it & 2 > 0, it & 4 > 0)) {
        let member = Member::new();
        let [store, backup] = ["store", "backup"].map(|it| member.folder.path().join(it));
        // No journal has these any more.
        let earlier = member.embedder().await;
        append(&earlier, member.rows("old", &[(1, 1), (2, 1), (3, 1)])).await;
        append(&earlier, erasure("erasure", 2)).await;
        if is_packed {
            compact::pack(&member.store, 1).await.unwrap();
        }
        member.send(&earlier, 4, 1).await;
        member.back_up();
        let log = member.embedder_on("disk").await;
        member.send(&log, 3, 2).await;

        fs::remove_dir_all(store.join("updates")).unwrap();
        log.inspect().await.unwrap();
        assert_eq!(log.open_loss(), Some(Loss { first: 1, last: 3 }));
        member.send(&log, 4, 2).await;
        if is_repaired {
            append(&log, Submission::of_repair(id("repair"), None)).await;
        }
        copy(&backup, &store);
        if is_tidied {
            compact::pack(&member.store, 1).await.unwrap();
        }
        log.inspect().await.unwrap();
        assert_eq!(log.open_loss(), None);
        assert_eq!(member.standing().await, [(1, 1), (3, 2), (4, 2)].into());
        assert_eq!(erased(&member.store).await.unwrap(), [key(2)].into());
        assert!(crate::strays::find(&member.store).await.unwrap().is_empty());
    }
}

#[tokio::test]
async fn a_journal_that_has_expired_or_is_damaged_still_shows_the_loss() {
    for has_expired in [true, false] {
        let member = Member::new();
        let disk = member.folder.path().join("disk");
        member.back_up();
        let log =
            Log::open_with_journal(member.store.clone(), &disk, Duration::from_millis(1)).await.unwrap();
        member.send(&log, 1, 0).await;
        member.send(&log, 2, 0).await;
        let file = fs::read_dir(&disk).unwrap().next().unwrap().unwrap().path();
        if has_expired {
            tokio::time::sleep(Duration::from_millis(20)).await;
            log.expire_journal().await.unwrap();
            assert!(!file.exists());
        } else {
            let mut bytes = fs::read(&file).unwrap();
            bytes[40] ^= 1;
            bytes.extend(b"a torn record");
            fs::write(&file, bytes).unwrap();
        }
        member.restore();
        let open = member.embedder_on("disk").await.open_loss();
        assert_eq!(open, Some(Loss { first: 1, last: if has_expired { 2 } else { 1 } }));
    }
}

#[tokio::test]
async fn nothing_is_acknowledged_until_the_journal_has_it() {
    let member = Member::new();
    let disk = member.folder.path().join("disk");
    member.back_up();
    let log = member.embedder_on("disk").await;
    fs::write(&disk, "not a folder").unwrap();
    for _ in 0..2 {
        assert!(log.append(&[member.rows("1:0", &[(1, 0)])], 0).await.is_err());
    }
    fs::remove_file(&disk).unwrap();
    assert_eq!(member.send(&log, 1, 0).await, 1);
    member.restore();
    member.embedder_on("disk").await;
    assert_eq!(member.stored().await, (vec![(1, 0)], None));
}

#[tokio::test]
async fn a_repair_replaces_nothing_that_came_after_the_loss() {
    let member = Member::new();
    let log = member.embedder().await;
    log.append(&[member.rows("today", &[(1, 9)]), erasure("erasure", 2)], 5).await.unwrap();
    let monday = member.rows("monday", &[(1, 1), (2, 1), (3, 1), (4, 1)]).older_than_all_after(5);
    let late_erasure = erasure("late", 1).older_than_all_after(5);
    log.append(&[member.rows("just now", &[(3, 9)]), monday, late_erasure], 0).await.unwrap();
    append(&log, Submission::of_repair(id("repair"), None)).await;
    assert_eq!(member.stored().await, (vec![(1, 9), (3, 9), (4, 1)], None));
    assert_eq!(erased(&member.store).await.unwrap(), [key(2)].into());
}

#[tokio::test]
async fn a_loss_that_is_left_to_a_table_is_not_passable_until_a_journal_puts_it_back() {
    let member = Member::new();
    member.back_up();
    member.send(&member.embedder_on("away").await, 1, 0).await;
    member.restore();
    let (log, lost) = (member.embedder().await, Loss { first: 1, last: 1 });
    log.append(&[Submission::of_repair_by_table(id("repair"), lost)], 1).await.unwrap();
    let losses = log.customers().await.losses.clone();
    assert!(losses.open.is_none() && losses.is_left_to_table(lost) && !losses.is_repaired(lost));

    let log = member.embedder_on("away").await;
    assert_eq!(log.position_of(id("1:0")).await.unwrap(), Some(1));
    assert!(!log.customers().await.losses.is_left_to_table(lost));
}

#[tokio::test]
async fn a_repair_excuses_only_the_positions_that_it_names() {
    let member = Member::new();
    let log = member.embedder().await;
    append(&log, erasure("erasure", 1)).await;
    log.append(&[], 3).await.unwrap();
    let named = log.open_loss();
    log.append(&[Submission::of_repair(id("first"), named)], 4).await.unwrap();
    assert_eq!(log.open_loss(), Some(Loss { first: 4, last: 4 }), "this was lost while the repair ran");
    append(&log, Submission::of_repair(id("second"), None)).await;
    assert_eq!(log.open_loss(), None);

    member.store.delete(&shelf::Object::Loose { first: 1 }.name()).await.unwrap();
    for _ in 0..2 {
        assert_eq!(member.stored().await.1, Some(Loss { first: 1, last: 1 }));
        assert!(erased(&member.store).await.is_err());
        let needs =
            Needs { version: Version(1), served: 6, contained: 6, is_needless: Box::new(|_, _| true) };
        compact::sweep(&member.store, needs).await.unwrap();
    }
}

impl Member {
    /// Each customer's latest debt as a newcomer to the store finds it, or nothing if they stand erased.
    pub(super) async fn standing(&self) -> BTreeMap<u64, u64> {
        let erased = erased(&self.store).await.unwrap();
        self.stored().await.0.into_iter().filter(|(customer, _)| !erased.contains(&key(*customer))).collect()
    }
}

#[tokio::test]
async fn a_journal_that_comes_back_is_not_outranked_by_the_older_rows_of_a_repair() {
    let member = Member::new();
    member.back_up();
    let away = member.embedder_on("away").await;
    append(&away, member.rows("monday", &[(1, 1), (2, 1), (3, 1)])).await;
    member.send(&away, 2, 2).await;
    member.send(&away, 4, 2).await;
    member.send(&away, 5, 2).await;
    append(&away, erasure("erasure", 1)).await;
    append(&away, erasure("another", 5)).await;
    member.restore();
    // The second file was never handed in as it is, so its rows may be newer than any that were lost.
    let files = [member.rows("again", &[(1, 1), (2, 1), (3, 1)]), member.rows("export", &[(4, 3), (5, 3)])];
    let other = member.embedder().await;
    other.append(&files.map(|it| it.older_than_all_after(6)), 6).await.unwrap();
    append(&other, Submission::of_repair(id("repair"), None)).await;
    member.embedder_on("away").await;
    assert_eq!(member.standing().await, [(2, 2), (3, 1), (4, 3)].into());
}

#[tokio::test]
async fn a_retry_that_was_taken_while_the_journal_was_away_undoes_nothing_once_that_is_back() {
    for served in [0, 3] {
        let member = Member::new();
        member.back_up();
        let (away, monday) = (member.embedder_on("away").await, || member.rows("monday", &[(1, 1), (2, 1)]));
        append(&away, monday()).await;
        append(&away, erasure("erasure", 1)).await;
        member.send(&away, 2, 2).await;
        member.restore();
        member.embedder().await.append(&[monday()], served).await.unwrap();
        member.embedder_on("away").await;
        assert_eq!(member.standing().await, [(2, 2)].into());
    }
}

#[tokio::test]
async fn nothing_that_may_have_a_lost_id_is_taken_until_a_journal_brings_the_ids_back() {
    let member = Member::new();
    member.send(&member.embedder().await, 3, 3).await;
    member.back_up();
    let (away, monday) =
        (member.embedder_on("away").await, || member.rows("monday", &[(1, 1)]).made_after(1));
    append(&away, monday()).await;
    append(&away, erasure("erasure", 1)).await;
    member.restore();
    let (log, known) = (member.embedder().await, member.rows("3:3", &[(3, 3)]).made_after(0));
    let group = [monday(), known, member.rows("new", &[(2, 2)]).made_after(3)];
    let expected = [Appended::MayBeLost { through: 3 }, Appended::At(1), Appended::At(4)];
    assert_eq!(log.append(&group, 3).await.unwrap(), expected);
    assert_eq!(member.stored().await.0, [(3, 3), (2, 2)]);

    member.embedder_on("away").await;
    log.catch_up().await.unwrap();
    assert_eq!(append(&log, monday()).await, 2);
    append(&log, member.rows("unproved", &[(2, 4)]).made_after(0)).await;
    assert_eq!(member.standing().await, [(2, 4), (3, 3)].into());
}

#[tokio::test]
async fn lost_ids_are_feared_after_a_repair_for_as_long_as_they_would_have_been_remembered() {
    let (member, mut stopwatch) = (Member::new(), crate::ages::Stopwatch::default());
    let log = member.embedder().await;
    log.append(&[Submission::of_repair(id("repair"), None)], 2).await.unwrap();
    let doubted = Appended::MayBeLost { through: 2 };
    for (hours, expected) in [(0, doubted), (23, doubted), (1, Appended::At(4))] {
        tokio::time::pause();
        tokio::time::advance(Duration::from_hours(hours)).await;
        tokio::time::resume();
        stopwatch.lap(&member.store, |_| false).await.unwrap();
        let retry = member.rows("monday", &[(1, 1)]).made_after(0);
        assert_eq!(log.append(&[retry], 0).await.unwrap(), [expected]);
    }
}

#[tokio::test]
async fn an_embedder_that_has_missed_a_restore_does_not_store_a_retry_of_what_its_peer_took_since() {
    let member = Member::new();
    member.back_up();
    let stale = member.embedder().await;
    member.send(&stale, 2, 0).await;
    member.send(&stale, 3, 0).await;
    member.restore();
    let peer = member.embedder().await;
    member.send(&peer, 1, 1).await;
    member.send(&peer, 1, 2).await;
    assert_eq!(append(&stale, member.rows("1:1", &[(1, 1)]).made_after(0)).await, 1);
    assert_eq!(member.standing().await, [(1, 2)].into());
}

#[tokio::test]
async fn a_retry_undoes_nothing_that_was_taken_since_the_restore_once_the_journal_is_back() {
    let member = Member::new();
    member.back_up();
    member.send(&member.embedder_on("away").await, 1, 1).await;
    member.restore();
    let other = member.embedder().await;
    other.append(&[member.rows("newer", &[(1, 2)]), member.rows("1:1", &[(1, 1)])], 1).await.unwrap();
    member.back_up();
    for _ in 0..2 {
        member.restore();
        member.embedder_on("away").await;
        assert_eq!(member.standing().await, [(1, 2)].into());
    }
}

#[tokio::test]
async fn what_one_journal_has_appended_again_does_not_outrank_the_later_entries_of_another() {
    let member = Member::new();
    member.back_up();
    let (behind, ahead) = (member.embedder_on("behind").await, member.embedder_on("ahead").await);
    append(&behind, member.rows("monday", &[(1, 1), (2, 1)])).await;
    append(&ahead, erasure("erasure", 1)).await;
    member.send(&ahead, 2, 2).await;
    member.restore();
    member.send(&member.embedder().await, 3, 3).await;
    member.embedder_on("behind").await;
    member.embedder_on("ahead").await;
    assert_eq!(member.standing().await, [(2, 2), (3, 3)].into());
}

#[tokio::test]
async fn a_journal_that_comes_back_late_puts_no_old_row_over_a_newer_table() {
    for is_newer in [true, false] {
        let member = Member::new();
        member.back_up();
        let away = member.embedder_on("away").await;
        member.send(&away, 1, 1).await;
        append(&away, erasure("erasure", 2)).await;
        member.restore();
        let other = member.embedder().await;
        other.append(&[Submission::of_repair(id("repair"), None)], 2).await.unwrap();
        let served = if is_newer { member.send(&other, 1, 2).await } else { other.head() };
        compact::will_drop_through(&member.store, served).await.unwrap();
        let needs =
            Needs { version: Version(1), served, contained: served, is_needless: Box::new(|_, _| true) };
        compact::sweep(&member.store, needs).await.unwrap();
        member.embedder_on("away").await;
        assert_eq!(member.stored().await, (if is_newer { vec![] } else { vec![(1, 1)] }, None));
        assert_eq!(erased(&member.store).await.unwrap(), [key(2)].into());
    }
}

#[tokio::test]
async fn a_row_that_a_journal_appends_again_does_not_outrank_a_table_that_has_later_rows() {
    for is_repeated in [true, false] {
        let member = Member::new();
        member.back_up();
        member.send(&member.embedder_on("away").await, 1, 1).await;
        member.restore();
        let (other, again) =
            (member.embedder().await, member.rows("again", &[(1, 1)]).older_than_all_after(1));
        let rows = if is_repeated { again } else { member.rows("later", &[(2, 2)]) };
        other.append(&[Submission::of_repair(id("repair"), None), rows], 1).await.unwrap();
        member.embedder_on("away").await;
        for (table, is_taken) in [(2, true), (3, false)] {
            let reader = (Version(1), crate::Reach { position: table, stated: 0 });
            let row = compact::row_as_of(&member.store, reader, key(1), 3, u64::MAX).await;
            assert_eq!(row.unwrap().is_some(), is_taken, "under a table at position {table}");
        }
    }
}

#[tokio::test]
async fn a_journal_that_comes_back_late_does_not_erase_a_customer_who_has_returned_since_the_repair() {
    let member = Member::new();
    member.back_up();
    append(&member.embedder_on("away").await, erasure("erasure", 1)).await;
    member.restore();
    let other = member.embedder().await;
    let repair = [erasure("again", 1).older_than_all_after(1), Submission::of_repair(id("repair"), None)];
    other.append(&repair, 1).await.unwrap();
    member.send(&other, 1, 1).await;
    let served = member.send(&other, 1, 2).await;
    compact::will_drop_through(&member.store, served).await.unwrap();
    let needs = Needs { version: Version(1), served, contained: served, is_needless: Box::new(|_, _| true) };
    compact::sweep(&member.store, needs).await.unwrap();
    member.embedder_on("away").await;
    assert_eq!(erased(&member.store).await.unwrap(), [].into());
}

#[tokio::test]
async fn an_embedder_that_cannot_write_its_journal_recovers_once_and_goes_on_following() {
    for is_displaced in [false, true] {
        let member = Member::new();
        member.back_up();
        let (log, disk) = (member.embedder_on("disk").await, member.folder.path().join("disk"));
        member.send(&log, 1, 0).await;
        // No file can follow this one, so the journal can be read and not written.
        fs::write(disk.join(u64::MAX.to_string()), "").unwrap();
        member.restore();
        if is_displaced {
            member.send(&member.embedder().await, 2, 0).await;
        }
        let log = member.embedder_on("disk").await;
        let head = member.send(&member.embedder().await, 3, 0).await;
        log.catch_up().await.unwrap();
        assert_eq!((log.head(), member.standing().await.get(&1)), (head, Some(&0)));
    }
}

/// The histories from this seed on have four times the retries, and three times the restores.
pub(super) const HARSH: u64 = 100_000;

/// Two embedders take updates, erasures and retries, stop and start, and meet restores. No disk is lost.
async fn random_history(seed: u64) {
    random_history_with(seed, false, false).await;
}

/// The same, perhaps with clocks that are wrong by hours, and perhaps with a gateway that hears of each position at once.
pub(super) async fn random_history_with(seed: u64, has_leaps: bool, is_heard: bool) {
    let mut draws = (0u64..).map(|it| Digest::of_json(&(seed, it)).0[0] as usize);
    let mut draw = |below: usize| draws.next().unwrap() % below;
    let (member, disks) = (Member::new(), ["one", "other"]);
    let (mut logs, mut served, mut story) = ([None::<Log>, None], 0, Vec::new());
    let (mut sent, mut standing) = (Vec::new(), BTreeMap::new());
    let submission = |number: u64, customer: u64, erases: bool| match erases {
        true => erasure(&number.to_string(), customer),
        false => member.rows(&number.to_string(), &[(customer, number)]),
    };
    member.back_up();
    for number in 0..30 {
        let (at, act) = (draw(2), draw(16));
        let act =
            if seed >= HARSH { [0, 0, 0, 0, 6, 6, 6, 6, 7, 10, 11, 12, 13, 14, 14, 14][act] } else { act };
        story.push(format!("{number}: act {act} at {at}"));
        if act < 11 && logs[at].is_none() {
            logs[at] = Some(member.embedder_on(disks[at]).await);
        }
        if let Some(log) = logs[at].as_ref().filter(|_| has_leaps) {
            log.leap_by(i64::from(Digest::of_json(&("leap", seed, number)).0[0] as i8) * HOUR);
        }
        match (act, &logs[at]) {
            (0..6, Some(log)) => {
                let (customer, erases) = (draw(3) as u64, draw(4) == 0);
                let appended = log.append(&[submission(number, customer, erases)], served).await.unwrap();
                story.push(format!("customer {customer}, erased: {erases}, {appended:?}"));
                sent.push((number, customer, erases));
                _ = if erases { standing.remove(&customer) } else { standing.insert(customer, number) };
            }
            (6, Some(log)) if !sent.is_empty() => {
                let (number, customer, erases) = sent[draw(sent.len())];
                let retry = submission(number, customer, erases).made_after(0);
                let appended = log.append(&[retry], served).await.unwrap();
                story.push(format!("retry of {number}, {appended:?}"));
            }
            (7..10, Some(log)) => {
                log.catch_up().await.unwrap();
                log.copy_through(log.head()).await.unwrap();
            }
            (10, Some(log)) => served = log.head().max(served),
            (11, _) => logs[at] = None,
            (12, _) => compact::pack(&member.store, 1).await.unwrap(),
            (13, _) => {
                fs::remove_dir_all(member.folder.path().join("backup")).unwrap();
                member.back_up();
            }
            (14, _) => member.restore(),
            _ => {}
        }
        if is_heard {
            served = logs.iter().flatten().map(Log::head).fold(served, u64::max);
        }
    }
    for disk in disks.iter().cycle().take(4) {
        member.embedder_on(disk).await.append(&[], served).await.unwrap();
    }
    let log = member.embedder().await;
    story.push(format!("open {:?} {:?}", log.open_loss(), member.read(&log).await));
    append(&log, Submission::of_repair(id("end"), None)).await;
    assert_eq!(member.standing().await, standing, "seed {seed}: {}", story.join("\n"));
}

#[tokio::test]
async fn whatever_was_acknowledged_last_stands_after_any_restores() {
    for seed in [91, 128, 196, 198, 205, 262, 275, 441, 591, 603, 630, 1679, 1776] {
        random_history(seed).await;
    }
}

/// The retry comes while the only journal that has its ID is away, and another restore follows.
#[tokio::test]
async fn a_retry_between_two_restores_undoes_nothing() {
    for seed in [326, 867, 1997, HARSH + 329, HARSH + 468, HARSH + 796, HARSH + 901] {
        random_history(seed).await;
    }
}

/// A journal has moved the first submission, without its outranked row, and the store has lost that too.
#[tokio::test]
async fn a_retry_of_what_a_journal_has_moved_undoes_nothing() {
    for seed in [HARSH + 2093, HARSH + 40198] {
        random_history(seed).await;
    }
}

#[tokio::test]
async fn a_backup_that_a_sweep_overtakes_has_all_that_was_acknowledged_before_it() {
    let member = Member::new();
    let log = member.embedder().await;
    member.send(&log, 1, 1).await;
    compact::pack(&member.store, 1).await.unwrap();
    member.send(&log, 2, 2).await;
    append(&log, erasure("erasure", 1)).await;
    let folder = member.folder.path().join("backup");
    let backup = cluster::store::backup::Backup::begin(&member.store, "bank", &folder).await.unwrap();
    let needs =
        Needs { version: Version(1), served: 3, contained: 0, is_needless: Box::new(|_: &_, _: &_| false) };
    compact::sweep(&member.store, needs).await.unwrap();
    backup.finish(|_| ()).await.unwrap();
    member.restore();
    assert_eq!(member.standing().await, [(2, 2)].into());
}

#[tokio::test]
async fn a_repaired_return_puts_no_older_row_over_a_table_that_contains_it() {
    let member = Member::new();
    let log = member.embedder().await;
    log.append(&[], 3).await.unwrap();
    append(&log, member.rows("return", &[(1, 1)]).older_than_all_after(3).first_at(2)).await;
    let returns = Submission::of_returns(id("returned"), id("list"), &[key(1)]);
    let position = append(&log, returns.older_than_all_after(3)).await;
    let segment = log.segment(position).await.unwrap().unwrap();
    let mark = segment.entries().last().unwrap();
    for (position, renewed) in [(1, 1), (2, 0)] {
        let renewals =
            log.renewals(mark, crate::Reach { position, stated: position }, |_| true).await.unwrap();
        assert_eq!((renewals.erased.len(), renewals.rows.len()), (renewed, renewed), "at {position}");
    }
}

/// U110. A version that has moved looks at no erasure below its table again, so only a mark can tell it.
#[tokio::test]
async fn an_erasure_that_is_put_back_below_a_table_renews_the_place_of_a_customer_who_has_returned() {
    let member = Member::new();
    let log = member.embedder_on("late").await;
    member.send(&log, 2, 0).await;
    member.back_up();
    let lost = append(&log, erasure("erasure", 1)).await;
    drop(log);
    member.restore();
    let log = member.embedder_on("spare").await;
    log.skip_to(lost).await.unwrap();
    append(&log, Submission::of_repair_by_table(id("repair"), Loss { first: lost, last: lost })).await;
    let returned = member.send(&log, 1, 1).await;
    let passed = member.send(&log, 1, 2).await;

    let log = member.embedder_on("late").await;
    assert_eq!(log.customers().await.erasures[&key(1)], lost, "it is back in its place");
    for (position, is_renewed) in [(lost, true), (returned, false)] {
        let (table, mut renewed) = (crate::Reach { position, stated: position }, Vec::new());
        for at in passed + 1..=log.head() {
            let segment = log.segment(at).await.unwrap().unwrap();
            let entry = segment.entries().iter().find(|it| it.position == at).unwrap();
            let rows = log.renewals(entry, table, |_| true).await.unwrap().rows;
            renewed.extend(rows.iter().map(|(_, row)| member.debt(row)));
        }
        assert_eq!(renewed, Vec::from_iter(is_renewed.then_some(2)), "for a table at {position}");
    }
}
