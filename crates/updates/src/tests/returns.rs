//! The bank's store is put back to a copy that has a customer's erasure, and lacks their return.

use std::task::Poll;

use charter::{Digest, Version};

use super::{Member, append, erasure, key, unstated};
use crate::{
    Submission,
    compact::{self, Needs},
    erased,
    position::erased_for,
};

#[tokio::test]
async fn a_store_that_lacks_a_return_does_not_say_that_the_customer_is_erased() {
    let member = Member::new();
    let log = member.embedder().await;
    append(&log, erasure("erasure", 1)).await;
    member.back_up();
    member.send(&log, 1, 0).await;
    member.restore();
    assert!(erased_for(&member.store, unstated(2)).await.is_err(), "nobody has noticed the loss");
    log.catch_up().await.unwrap();
    assert!(erased_for(&member.store, unstated(2)).await.is_err(), "the loss is marked");

    append(&log, member.rows("again", &[(1, 0)]).older_than_all_after(2)).await;
    append(&log, Submission::of_repair(Digest::of(b"repair"), None)).await;
    assert_eq!(erased_for(&member.store, unstated(1)).await.unwrap(), [key(1)].into());
    assert_eq!(
        erased_for(&member.store, unstated(2)).await.unwrap(),
        [].into(),
        "the return was lost at position 2"
    );
}

#[tokio::test]
async fn a_journal_that_has_only_the_swept_log_puts_a_return_back() {
    for (goes_late, is_displaced, is_erased_again) in (0..8).map(|it| (it & 1 > 0, it & 2 > 0, it & 4 > 0)) {
        let member = Member::new();
        let log = member.embedder().await;
        append(&log, erasure("erasure", 1)).await;
        member.back_up();
        member.send(&log, 1, 0).await;
        // The row may outlast the erasure by a sweep.
        for drops_rows in [!goes_late, true] {
            let is_needless = Box::new(move |_: &_, _: &_| drops_rows);
            let needs = Needs { version: Version(1), served: 2, contained: 2, is_needless };
            compact::sweep(&member.store, needs).await.unwrap();
        }
        assert!(member.read(&member.embedder().await).await.is_empty());
        member.embedder_on("new disk").await.copy_through(2).await.unwrap();

        member.restore();
        if is_displaced {
            member.send(&member.embedder().await, 2, 0).await;
        }
        if is_erased_again {
            append(&member.embedder().await, erasure("another", 1)).await;
        }
        let log = member.embedder_on("new disk").await;
        let customers = log.customers().await;
        let said = [
            customers.is_erased_after(&key(1), customers.row(&key(1)).unwrap_or(0)),
            erased(&member.store).await.unwrap().contains(&key(1)),
            erased_for(&member.store, unstated(2)).await.unwrap().contains(&key(1)),
        ];
        assert_eq!((said, log.open_loss()), ([is_erased_again; 3], None), "{goes_late} {is_displaced}");
    }
}

#[tokio::test]
async fn a_journal_that_comes_back_late_does_not_erase_a_customer_who_has_returned_twice() {
    let member = Member::new();
    member.back_up();
    append(&member.embedder_on("away").await, erasure("erasure", 1)).await;
    member.restore();
    let other = member.embedder().await;
    let repair = Submission::of_repair(Digest::of(b"repair"), None);
    other.append(&[erasure("again", 1).older_than_all_after(1), repair], 1).await.unwrap();
    for debt in 1..=2 {
        if debt == 2 {
            append(&other, erasure("once more", 1)).await;
        }
        let served = member.send(&other, 1, debt).await;
        compact::will_drop_through(&member.store, served).await.unwrap();
        for _ in 0..2 {
            let is_needless = Box::new(|_: &_, _: &_| true);
            let needs = Needs { version: Version(debt), served, contained: served, is_needless };
            compact::sweep(&member.store, needs).await.unwrap();
        }
    }
    member.embedder_on("away").await;
    assert_eq!(erased(&member.store).await.unwrap(), [].into());
}

#[tokio::test]
async fn an_erasure_that_is_put_back_below_a_table_is_news_to_its_version() {
    let member = Member::new();
    member.back_up();
    append(&member.embedder_on("away").await, erasure("erasure", 1)).await;
    member.restore();
    let (log, lost) = (member.embedder().await, crate::Loss { first: 1, last: 2 });
    log.append(&[Submission::of_repair_by_table(Digest::of(b"repair"), lost)], 2).await.unwrap();
    let (start, cursor) = (log.head(), member.send(&log, 2, 0).await);
    let before = log.customers().await.losses.mending();

    let losses = member.embedder_on("away").await.customers().await.losses.clone();
    assert_ne!(losses.mending(), before, "the roster is not looked through again");
    assert!(!losses.may_hide_return(1, start, cursor), "the version never took what is still lost");
    assert!(losses.may_hide_return(1, 0, cursor), "an older version may have");
}

#[tokio::test]
async fn a_journal_that_comes_back_after_a_sweep_ends_an_erasure_that_still_stands() {
    for is_repeated in [false, true] {
        let member = Member::new();
        append(&member.embedder().await, erasure("erasure", 1)).await;
        member.back_up();
        let rows = |id| member.rows(id, &[(1, 1)]);
        append(&member.embedder_on("away").await, rows("return")).await;
        member.restore();
        let other = member.embedder().await;
        other.append(&[Submission::of_repair(Digest::of(b"repair"), None)], 2).await.unwrap();
        if is_repeated {
            append(&other, rows("again").older_than_all_after(2)).await;
        }
        let served = member.send(&other, 2, 2).await;
        compact::will_drop_through(&member.store, served).await.unwrap();
        let needs =
            Needs { version: Version(1), served, contained: served, is_needless: Box::new(|_, _| true) };
        compact::sweep(&member.store, needs).await.unwrap();
        member.embedder_on("away").await;
        assert_eq!(erased(&member.store).await.unwrap(), [].into());
        assert_eq!(
            member.standing().await.contains_key(&1),
            !is_repeated,
            "no row comes back over a table's"
        );
    }
}

impl Member {
    /// One journal has a customer's erasure at position 1, and another their return. The store loses both.
    async fn lose_an_erasure_and_a_return(&self) {
        self.back_up();
        append(&self.embedder_on("erasure").await, erasure("erasure", 1)).await;
        append(&self.embedder_on("return").await, self.rows("return", &[(1, 1), (2, 1)])).await;
        self.restore();
    }
}

#[tokio::test]
async fn a_return_that_a_journal_brings_back_below_a_table_is_appended_where_its_version_reads_it() {
    for disks in [["erasure", "return"], ["return", "erasure"]] {
        let member = Member::new();
        member.lose_an_erasure_and_a_return().await;
        let (log, lost) = (member.embedder().await, crate::Loss { first: 1, last: 2 });
        log.append(&[Submission::of_repair_by_table(Digest::of(b"repair"), lost)], 2).await.unwrap();
        let start = log.head();
        for disk in disks {
            member.embedder_on(disk).await;
        }
        let log = member.embedder().await;
        let position = log.customers().await.row(&key(1)).unwrap();
        assert!(position > start, "the version never reads the return");
        let segment = log.segment(position).await.unwrap().unwrap();
        let entry = segment.entries().iter().find(|it| it.position == position).unwrap();
        assert!(
            entry.repairs_what_is_in(2) && !entry.repairs_what_is_in(1),
            "no other row outranks the table"
        );
        assert_eq!(member.standing().await, [(1, 1), (2, 1)].into());
        assert!(!log.customers().await.losses.is_left_to_table(lost));
    }
}

#[tokio::test]
async fn a_return_whose_row_every_table_has_outranks_the_erasure_of_a_journal_that_comes_later_still() {
    for is_left_to_table in [false, true] {
        let member = Member::new();
        member.lose_an_erasure_and_a_return().await;
        let (log, id) = (member.embedder().await, Digest::of(b"repair"));
        let repair = match is_left_to_table {
            true => Submission::of_repair_by_table(id, crate::Loss { first: 1, last: 2 }),
            false => Submission::of_repair(id, None),
        };
        log.append(&[repair], 2).await.unwrap();
        let served = member.send(&log, 3, 3).await;
        compact::will_drop_through(&member.store, served).await.unwrap();
        let needs =
            Needs { version: Version(1), served, contained: served, is_needless: Box::new(|_, _| true) };
        compact::sweep(&member.store, needs).await.unwrap();
        member.embedder_on("return").await;
        member.embedder_on("erasure").await;
        assert_eq!(erased(&member.store).await.unwrap(), [].into(), "{is_left_to_table}");
    }
}

#[tokio::test]
async fn a_journal_does_not_erase_a_returned_customer_whose_erasure_the_repair_left_out() {
    let member = Member::new();
    member.back_up();
    append(&member.embedder_on("away").await, erasure("erasure", 1)).await;
    member.restore();
    let other = member.embedder().await;
    other.append(&[Submission::of_repair(Digest::of(b"repair"), None)], 1).await.unwrap();
    let served = member.send(&other, 1, 1).await;
    compact::will_drop_through(&member.store, served).await.unwrap();
    let needs = Needs { version: Version(1), served, contained: served, is_needless: Box::new(|_, _| true) };
    compact::sweep(&member.store, needs).await.unwrap();
    member.embedder_on("away").await;
    assert!(erased(&member.store).await.unwrap().is_empty(), "the customer is erased again");
}

#[tokio::test]
async fn a_journal_that_outlasts_the_archive_erases_only_those_who_have_not_returned() {
    for is_left_to_table in [false, true] {
        let member = Member::new();
        member.back_up();
        let away = member.embedder_on("away").await;
        for customer in 1..=2 {
            append(&away, erasure(&format!("erasure of {customer}"), customer)).await;
        }
        member.restore();
        let (other, id) = (member.embedder().await, Digest::of(b"repair"));
        let repair = match is_left_to_table {
            true => Submission::of_repair_by_table(id, crate::Loss { first: 1, last: 2 }),
            false => Submission::of_repair(id, None),
        };
        other.append(&[member.rows("old", &[(2, 1)]).older_than_all_after(2), repair], 2).await.unwrap();
        for night in 1..=3 {
            let served = member.send(&other, 1, night).await;
            compact::will_drop_through(&member.store, served).await.unwrap();
            let is_needless = Box::new(|_: &_, _: &_| true);
            let needs = Needs { version: Version(night), served, contained: served, is_needless };
            compact::sweep_at_bank(&member.store, needs).await.unwrap();
            compact::expire(&member.store, Version(night + 1)).await.unwrap();
        }
        let count = |names: &mut usize, entry: &crate::Entry| *names += entry.customers().count();
        assert_eq!(crate::shelf::gather(&member.store, count).await.unwrap().0, 1, "one name stays");
        member.embedder_on("away").await;
        assert_eq!(erased(&member.store).await.unwrap(), [key(2)].into(), "{is_left_to_table}");
    }
}

#[tokio::test]
async fn only_a_swept_row_that_is_newer_ends_a_late_journals_erasure() {
    for is_left_to_table in [false, true] {
        let member = Member::new();
        member.send(&member.embedder().await, 2, 1).await;
        member.back_up();
        let away = member.embedder_on("away").await;
        for customer in 1..=3 {
            append(&away, erasure(&format!("erasure of {customer}"), customer)).await;
        }
        member.restore();
        let (other, id) = (member.embedder().await, Digest::of(b"repair"));
        let repair = match is_left_to_table {
            true => Submission::of_repair_by_table(id, crate::Loss { first: 2, last: 4 }),
            false => Submission::of_repair(id, None),
        };
        other.append(&[member.rows("old", &[(3, 1)]).older_than_all_after(4), repair], 4).await.unwrap();
        let served = member.send(&other, 1, 1).await;
        compact::will_drop_through(&member.store, served).await.unwrap();
        let needs =
            Needs { version: Version(1), served, contained: served, is_needless: Box::new(|_, _| true) };
        compact::sweep(&member.store, needs).await.unwrap();
        member.embedder_on("away").await;
        assert_eq!(erased(&member.store).await.unwrap(), [key(2), key(3)].into(), "{is_left_to_table}");
    }
}

#[tokio::test]
async fn only_the_first_of_two_rows_in_one_group_is_the_return() {
    let member = Member::new();
    let log = member.embedder().await;
    let table = append(&log, erasure("erasure", 1)).await;
    log.append(&[member.rows("return", &[(1, 1)]), member.rows("second", &[(1, 2)])], 0).await.unwrap();
    member.send(&log, 1, 3).await;
    // A pack is written again only if enough of its rows are superseded.
    let served = member.send(&log, 1, 4).await;
    let is_needless = Box::new(|_: &_, _: &_| false);
    let needs = Needs { version: Version(1), served, contained: table, is_needless };
    compact::sweep(&member.store, needs).await.unwrap();
    assert_eq!(erased_for(&member.store, unstated(table)).await.unwrap(), [key(1)].into());
}

impl Member {
    /// The store loses all up to this position, and a repair leaves that to the table.
    async fn leave_to_table(&self, last: u64) {
        self.restore();
        let repair = Submission::of_repair_by_table(Digest::of(b"repair"), crate::Loss { first: 1, last });
        self.embedder().await.append(&[repair], last).await.unwrap();
    }

    /// Where the row is that the first version scored for this customer at this position.
    async fn scored(&self, customer: u64, until: u64) -> anyhow::Result<Option<u64>> {
        let found = compact::row_as_of(&self.store, (Version(1), <_>::default()), key(customer), 0, until);
        Ok(found.await?.map(|(position, _)| position))
    }
}

#[tokio::test]
async fn a_late_journal_with_a_return_below_a_table_leaves_older_versions_their_history() {
    for disks in [["one", "one"], ["one", "other"], ["other", "one"]] {
        let member = Member::new();
        member.back_up();
        let log = member.embedder_on("one").await;
        append(&log, member.rows("update", &[(2, 1)])).await;
        append(&log, erasure("erasure", 1)).await;
        let returner = if disks[0] == disks[1] { log } else { member.embedder_on("other").await };
        append(&returner, member.rows("return", &[(1, 1)])).await;
        member.leave_to_table(3).await;
        for disk in disks {
            member.embedder_on(disk).await;
        }
        assert_eq!(member.scored(2, 1).await.unwrap(), Some(1), "{disks:?}");
        assert_eq!(member.scored(1, 3).await.unwrap(), Some(3), "{disks:?}");
        assert_eq!(erased_for(&member.store, unstated(2)).await.unwrap(), [key(1)].into(), "{disks:?}");
        assert_eq!(erased(&member.store).await.unwrap(), [].into(), "{disks:?}");
    }
}

#[tokio::test]
async fn a_row_that_a_journal_has_moved_beyond_a_decision_is_not_taken_for_no_row() {
    let member = Member::new();
    member.back_up();
    append(&member.embedder_on("erasure").await, erasure("erasure", 1)).await;
    append(&member.embedder_on("return").await, member.rows("return", &[(1, 1)])).await;
    append(&member.embedder_on("update").await, member.rows("update", &[(1, 2), (2, 2)])).await;
    member.leave_to_table(3).await;
    for disk in ["erasure", "return", "update"] {
        member.embedder_on(disk).await;
    }
    assert!(member.scored(2, 3).await.is_err(), "the row that was scored now stands at the head");
    assert_eq!(member.scored(1, 2).await.unwrap(), Some(2));
    let head = member.embedder().await.head();
    assert!(member.scored(2, head).await.unwrap() > Some(3));
    assert_eq!(member.standing().await, [(1, 2), (2, 2)].into());
}

/// One journal must append its erasure again, while the other puts the return back in its place. Either stands still at
/// each of its waits in turn, for as long as the other takes.
#[tokio::test]
async fn two_journals_that_come_back_at_once_leave_no_returned_customer_erased() {
    for [slow, quick] in [["erasure", "return"], ["return", "erasure"]] {
        for steps in (0..).step_by(8) {
            let member = Member::new();
            member.back_up();
            let log = member.embedder_on("erasure").await;
            member.send(&log, 2, 1).await;
            append(&log, erasure("erasure", 1)).await;
            member.send(&member.embedder_on("return").await, 1, 1).await;
            member.restore();
            let ignorant = member.embedder().await;
            member.send(&ignorant, 3, 1).await;
            ignorant.append(&[member.rows("later", &[(3, 2)])], 3).await.unwrap();

            let (mut opening, mut left) = (std::pin::pin!(member.embedder_on(slow)), steps);
            let ended = std::future::poll_fn(|context| match opening.as_mut().poll(context) {
                Poll::Pending if left > 0 => {
                    left -= 1;
                    Poll::Pending
                }
                polled => Poll::Ready(polled),
            });
            if ended.await.is_ready() {
                break;
            }
            member.embedder_on(quick).await;
            opening.await;
            let customers = member.embedder().await.customers().await;
            assert!(!customers.stands_erased(&key(1)), "`{slow}` stood still after {steps} steps");
        }
    }
}

#[tokio::test]
async fn a_table_that_states_its_position_contains_a_return_that_a_late_journal_appends_again() {
    let member = Member::new();
    let log = member.embedder_on("late").await;
    append(&log, erasure("erasure", 1)).await;
    member.back_up();
    let position = member.send(&log, 1, 1).await;
    drop(log);
    member.restore();
    let repair = Submission::of_repair(Digest::of(b"repair"), None);
    member.embedder().await.append(&[repair], position).await.unwrap();
    member.embedder_on("late").await;
    let erased = async |stated| erased_for(&member.store, crate::Reach { position, stated }).await.unwrap();
    assert_eq!(erased(position - 1).await, [key(1)].into(), "nobody has said that the table has the return");
    assert_eq!(erased(position).await, [].into());
}
