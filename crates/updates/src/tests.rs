mod ages;
mod archive;
mod clocks;
mod forks;
mod known_issues;
mod late;
mod positions;

use std::{collections::BTreeMap, fmt::Write, fs, path::Path, task::Poll, time::Duration};

use charter::{CustomerId, Digest, Version};
use cluster::store::StoreConfig;
use data::{Description, Preprocessing, Record, RowBinner, Source};
use tempfile::TempDir;

mod restores;
mod returns;
mod strays;

use super::*;
use crate::compact::Needs;

struct Member {
    store: Store,
    binner: RowBinner,
    folder: TempDir,
}

impl Member {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("table.csv"), "customer_id,debt\n1,1\n2,2\n").unwrap();
        let fitted = Preprocessing::fit(&Source::at(&folder.path().join("table.csv")).unwrap(), false);
        let store = Store::open(&StoreConfig::folder(&folder.path().join("store"))).unwrap();
        Self { store, binner: RowBinner::new(fitted.unwrap()), folder }
    }

    async fn embedder(&self) -> Log {
        Log::open(self.store.clone()).await.unwrap()
    }

    fn rows(&self, id: &str, rows: &[(u64, u64)]) -> Submission {
        let mut csv = String::from("customer_id,debt\n");
        rows.iter().for_each(|(customer, debt)| writeln!(csv, "{customer},{debt}").unwrap());
        let source = Description::default().open_rows(Path::new("rows"), csv.clone().into()).unwrap();
        let pieces = source.whole_rows(false, &self.binner, ENTRY_ROWS).unwrap();
        Submission::of_rows(Digest::of(id.as_bytes()), Digest::of(csv.as_bytes()), &pieces)
    }

    fn debt(&self, row: &data::Rows) -> u64 {
        Record::of(row, &self.binner).values[0].parse().unwrap()
    }

    /// By position, the customer and the debt of each row.
    async fn read(&self, log: &Log) -> BTreeMap<u64, Vec<(u64, u64)>> {
        let (mut read, mut position) = (BTreeMap::new(), 0);
        while let Some(segment) = log.segment(position + 1).await.unwrap() {
            for (at, entry) in segment.entries().iter().enumerate().filter(|(_, it)| it.has_rows()) {
                let rows = segment.rows(at).unwrap();
                let row =
                    |(at, id): (_, CustomerId)| (id.as_str().parse().unwrap(), self.debt(&rows.slice(at, 1)));
                read.insert(entry.position, rows.customers().enumerate().map(row).collect());
            }
            position = segment.last();
        }
        read
    }
}

/// A table whose position rests on no statement.
fn unstated(position: u64) -> crate::Reach {
    crate::Reach { position, stated: 0 }
}

fn key(customer: u64) -> CustomerKey {
    CustomerId::from(customer).key()
}

fn erasure(id: &str, customer: u64) -> Submission {
    Submission::of_erasures(Digest::of(id.as_bytes()), Digest::default(), &[key(customer)])
}

async fn append(log: &Log, submission: Submission) -> u64 {
    let [Appended::At(position)] = log.append(&[submission], 0).await.unwrap()[..] else { panic!("refused") };
    position
}

#[tokio::test(flavor = "multi_thread")]
async fn embedders_that_append_and_pack_at_once_keep_each_submission_once() {
    let member = Member::new();
    let (one, other) = (member.embedder().await, member.embedder().await);
    // Every third submission goes to both.
    let submit = async |log: &Log, skipped: u64| {
        let mut positions = BTreeMap::new();
        for number in (0..150).filter(|number| number % 3 != skipped) {
            let position = append(log, member.rows(&number.to_string(), &[(7, number)])).await;
            positions.insert(position, vec![(7, number)]);
        }
        positions
    };
    let pack = async || {
        for _ in 0..40 {
            compact::pack(&member.store, 3).await.unwrap();
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let (mut acknowledged, more, ..) = tokio::join!(submit(&one, 1), submit(&other, 2), pack(), pack());
    acknowledged.extend(more);
    assert_eq!(acknowledged.len(), 150);
    for log in [one, other, member.embedder().await] {
        log.catch_up().await.unwrap();
        assert_eq!((log.head(), member.read(&log).await), (150, acknowledged.clone()));
        assert_eq!(log.append(&[member.rows("0", &[(7, 1)])], 0).await.unwrap(), [Appended::IdTaken]);
    }
}

#[tokio::test]
async fn the_row_as_of_a_position_is_the_right_one_or_is_not_given() {
    let member = Member::new();
    let log = member.embedder().await;
    let customers = [1, 1, 2, 1, 2, 3, 1, 1, 2];
    for (number, customer) in customers.into_iter().enumerate() {
        append(&log, member.rows(&number.to_string(), &[(customer, 0)])).await;
    }
    for log in [log, member.embedder().await] {
        for position in 0..=customers.len() {
            let row = |it| customers[..position].iter().rposition(|&of| of == it).map(|at| at as u64 + 1);
            let given = log.customers().await.rows_as_of(&[1, 2, 3].map(key), position as u64);
            assert_eq!(given, (position >= 4).then(|| [1, 2, 3].map(row).to_vec()), "at {position}");
        }
    }
}

/// Two embedders that pack at once can leave these: one began from the start, and the other after an earlier pack.
#[tokio::test]
async fn no_row_is_given_for_a_position_at_which_a_lost_update_may_have_stood() {
    let member = Member::new();
    let log = member.embedder().await;
    append(&log, member.rows("a", &[(1, 1)])).await;
    let as_of = async |customer, until| {
        let row =
            compact::row_as_of(&member.store, (Version(1), <_>::default()), key(customer), 0, until).await;
        row.map(|row| row.map(|(position, _)| position)).ok()
    };
    assert_eq!(as_of(1, 2).await, None, "nobody has marked the loss yet");
    // The store has lost positions 2 and 3.
    log.append(&[member.rows("b", &[(2, 2)])], 3).await.unwrap();
    for _ in 0..2 {
        assert_eq!([as_of(1, 1).await, as_of(2, 4).await], [Some(Some(1)), Some(Some(4))]);
        assert_eq!([as_of(1, 2).await, as_of(1, 4).await, as_of(3, 3).await], [None; 3]);
        append(&log, Submission::of_repair(Digest::of(b"repair"), None)).await;
        assert_eq!([as_of(1, 5).await, as_of(3, 5).await], [Some(Some(1)), Some(None)]);
    }
}

#[tokio::test]
async fn packs_that_overlap_hide_no_entry_from_an_embedder_that_knew_the_loose_segments() {
    let member = Member::new();
    let (writer, store) = (member.embedder().await, &member.store);
    for number in 1..=3 {
        append(&writer, member.rows(&number.to_string(), &[(7, number)])).await;
    }
    let reader = member.embedder().await;
    for first in [1, 2] {
        let mut pack = Segment::clone(&writer.segment(first).await.unwrap().unwrap());
        pack.extend(Segment::clone(&writer.segment(first + 1).await.unwrap().unwrap()));
        store.put(&shelf::Pack::of(&pack.index).name_in(shelf::PACKS), segment::encode(&pack)).await.unwrap();
    }
    store.put(&format!("{}/3", shelf::PACKED), Default::default()).await.unwrap();
    assert_eq!(Vec::from_iter(member.read(&reader).await.into_keys()), [1, 2, 3]);
}

#[tokio::test]
async fn an_embedder_that_slept_through_a_packing_does_not_take_a_freed_name() {
    let member = Member::new();
    let (sleeper, busy) = (member.embedder().await, member.embedder().await);
    append(&busy, member.rows("a", &[(1, 10)])).await;
    compact::pack(&member.store, 1).await.unwrap();
    assert_eq!(append(&sleeper, member.rows("b", &[(1, 20)])).await, 2);
    let expected = BTreeMap::from([(1, vec![(1, 10)]), (2, vec![(1, 20)])]);
    assert_eq!(member.read(&member.embedder().await).await, expected);
}

#[tokio::test]
async fn objects_that_are_put_late_after_their_deletion_change_nothing_that_is_read() {
    let (member, mut objects) = (Member::new(), BTreeMap::new());
    let (log, store) = (member.embedder().await, &member.store);
    let mut remember = async || {
        for name in store.list("updates").await.unwrap() {
            objects.insert(name.clone(), store.get(&name).await.unwrap().unwrap());
        }
    };
    for night in 1..=6 {
        append(&log, member.rows(&format!("night {night}"), &[(0, night), (night, night)])).await;
        let served = append(&log, erasure(&format!("erasure {night}"), night)).await;
        remember().await;
        compact::pack(store, 1).await.unwrap();
        compact::will_drop_through(store, night).await.unwrap();
        remember().await;
        let needs =
            Needs { version: Version(night), served, contained: 0, is_needless: Box::new(|_, _| false) };
        compact::sweep(store, needs).await.unwrap();
        remember().await;
        compact::expire(store, Version(night)).await.unwrap();
    }
    let all = async || {
        let log = member.embedder().await;
        let marks = (log.head(), compact::dropped_through(store).await.unwrap());
        (member.read(&log).await, erased(store).await.unwrap(), marks)
    };
    let (before, names) = (all().await, store.list("updates").await.unwrap());
    for (name, bytes) in objects {
        store.put(&name, bytes).await.unwrap();
        assert_eq!(all().await, before, "{name}");
    }
    compact::tidy(store).await.unwrap();
    compact::expire(store, Version(6)).await.unwrap();
    let mut left = store.list("updates").await.unwrap();
    left.retain(|name| !name.starts_with(shelf::DROPPED) || names.contains(name));
    assert_eq!(left, names, "no erased row stays");
}

#[tokio::test]
async fn a_log_that_has_lost_entries_gives_none_of_their_positions_again() {
    let member = Member::new();
    let log = member.embedder().await;
    for number in 1..=4 {
        append(&log, member.rows(&number.to_string(), &[(number, 0)])).await;
    }
    for lost in [2, 4] {
        fs::remove_file(member.folder.path().join(format!("store/updates/log/{lost:020}"))).unwrap();
    }
    let log = member.embedder().await;
    assert_eq!(log.append(&[member.rows("5", &[(5, 0)])], 4).await.unwrap(), [Appended::At(5)]);
    assert_eq!(Vec::from_iter(member.read(&member.embedder().await).await.into_keys()), [1, 3, 5]);
    for is_packed in [false, true] {
        let open = member.embedder().await.customers().await.losses.open;
        assert_eq!(open, Some(Loss { first: 2, last: 4 }), "packed: {is_packed}");
        assert!(erased(&member.store).await.is_err());
        compact::pack(&member.store, 1).await.unwrap();
    }
    append(&log, Submission::of_repair(Digest::default(), None)).await;
    assert_eq!(erased(&member.store).await.unwrap(), [].into());
    log.append(&[], u64::MAX).await.unwrap();
    assert!(log.head() < 1 << 33, "the bank cannot use up the positions");
}

#[tokio::test]
async fn an_embedder_notices_that_its_pack_is_lost_after_another_has_marked_the_loss() {
    let member = Member::new();
    append(&member.embedder().await, member.rows("a", &[(1, 1)])).await;
    compact::pack(&member.store, 1).await.unwrap();
    let running = member.embedder().await;
    fs::remove_dir_all(member.folder.path().join("store/updates")).unwrap();
    member.embedder().await.append(&[], 1).await.unwrap();
    running.catch_up().await.unwrap();
    assert_eq!(running.customers().await.losses.open, Some(Loss { first: 1, last: 1 }));
}

#[tokio::test]
async fn sweeping_levels_the_log_off_and_the_archive_explains_the_past_until_it_expires() {
    let (member, mut sizes) = (Member::new(), Vec::new());
    let (log, store) = (member.embedder().await, &member.store);
    append(&log, member.rows("doomed", &[(900, 1), (901, 1)])).await;
    append(&log, erasure("for good", 900)).await;
    append(&log, erasure("for now", 901)).await;
    let returned = append(&log, member.rows("back", &[(901, 2)])).await;
    for night in 1..=6 {
        let rows = Vec::from_iter((0..100).map(|customer| (customer, night)));
        let served = append(&log, member.rows(&format!("night {night}"), &rows)).await;
        append(&log, member.rows(&format!("unserved {night}"), &[(0, 99)])).await;
        let needs =
            Needs { version: Version(night), served, contained: 0, is_needless: Box::new(|_, _| false) };
        compact::sweep(store, needs).await.unwrap();
        sizes.push(member.read(&member.embedder().await).await.values().map(Vec::len).sum::<usize>());
        assert_eq!(erased(store).await.unwrap(), [key(900)].into());
    }
    assert_eq!(sizes, [102; 6]);
    assert_eq!(store.list(shelf::PACKS).await.unwrap().len(), 1);
    assert_eq!(append(&member.embedder().await, member.rows("doomed", &[(900, 1), (901, 1)])).await, 1);

    let debt = async |customer, until| {
        compact::row_as_of(store, (Version(1), <_>::default()), key(customer), 0, until)
            .await
            .unwrap()
            .map(|(_, row)| member.debt(&row))
    };
    assert_eq!(
        [debt(5, returned).await, debt(5, returned + 3).await, debt(900, 1).await],
        [None, Some(2), Some(1)]
    );
    let in_version_2 =
        compact::row_as_of(store, (Version(2), <_>::default()), key(900), 0, u64::MAX).await.unwrap();
    assert!(in_version_2.is_none(), "the row was dropped before that version was served");
    compact::expire(store, Version(4)).await.unwrap();
    assert_eq!(
        [debt(5, returned + 3).await, debt(5, returned + 5).await, debt(900, 1).await],
        [None, Some(3), None]
    );
}

#[tokio::test]
async fn a_submission_is_not_taken_once_another_embedder_has_used_the_room_that_it_counted_on() {
    let member = Member::new();
    let (one, other) = (member.embedder().await, member.embedder().await);
    let counted = |id, position| member.rows(id, &[(1, 1)]).no_later_than(position);
    append(&one, counted("first", 0)).await;
    let group = [counted("second", 0), counted("first", 0), counted("third", 1), counted("fourth", 1)];
    let expected = [Appended::Overtaken, Appended::At(1), Appended::At(2), Appended::Overtaken];
    assert_eq!(other.append(&group, 0).await.unwrap(), expected);
}

impl Member {
    /// Puts an erasure in one pack, and the customer's return in the next.
    async fn erase_and_return(&self, between: impl AsyncFnOnce()) {
        let log = self.embedder().await;
        append(&log, erasure("erasure", 1)).await;
        compact::pack(&self.store, 1).await.unwrap();
        between().await;
        append(&log, self.rows("return", &[(1, 1)])).await;
        compact::pack(&self.store, 1).await.unwrap();
    }

    async fn drop_both(&self) {
        compact::will_drop_through(&self.store, 2).await.unwrap();
        let needs =
            Needs { version: Version(1), served: 2, contained: 2, is_needless: Box::new(|_, _| true) };
        compact::sweep(&self.store, needs).await.unwrap();
    }
}

#[tokio::test]
async fn no_reader_that_a_sweep_overtakes_sees_an_erasure_without_the_return() {
    for (reader, steps) in (0..3).flat_map(|reader| (0..40).map(move |steps| (reader, steps))) {
        let member = Member::new();
        member.erase_and_return(async || ()).await;
        let mut is_erased = std::pin::pin!(async {
            match reader {
                0 => !erased(&member.store).await.unwrap().is_empty(),
                1 => !position::erased_for(&member.store, unstated(2)).await.unwrap().is_empty(),
                _ => {
                    let customers = member.embedder().await.customers().await;
                    customers.is_erased_after(&key(1), customers.row(&key(1)).unwrap_or(0))
                }
            }
        });
        // The reader stands still after so many of its waits.
        let mut left = steps;
        let ended = std::future::poll_fn(|context| match is_erased.as_mut().poll(context) {
            Poll::Pending if left > 0 => {
                left -= 1;
                Poll::Pending
            }
            polled => Poll::Ready(polled),
        });
        if ended.await.is_pending() {
            member.drop_both().await;
            assert!(!is_erased.await, "reader {reader}, after {steps} steps");
        }
    }
}

#[tokio::test]
async fn an_embedder_that_sleeps_through_a_return_and_its_sweep_forgets_the_erasure() {
    let member = Member::new();
    let sleeper = member.embedder().await;
    member.erase_and_return(async || sleeper.catch_up().await.unwrap()).await;
    member.drop_both().await;
    sleeper.catch_up().await.unwrap();
    assert!(sleeper.customers().await.erasures.is_empty());
}

#[tokio::test]
async fn an_entry_has_waited_since_its_append_began_however_long_that_was_held_up() {
    let member = Member::new();
    let (log, name) = (member.embedder_on("disk").await, shelf::Object::Loose { first: 1 }.name());
    let mut appending = std::pin::pin!(append(&log, erasure("erasure", 1)));
    let mut has_ended = false;
    while !has_ended && member.store.get(&name).await.unwrap().is_none() {
        has_ended = std::future::poll_fn(|it| Poll::Ready(appending.as_mut().poll(it).is_ready())).await;
    }
    // A peer could acknowledge a retry now.
    tokio::time::sleep(Duration::from_millis(300)).await;
    if !has_ended {
        appending.await;
    }
    assert!(log.waited_ms(0) >= 299);
}

#[tokio::test]
async fn an_entry_that_is_packed_between_two_polls_is_not_dated_from_a_later_one() {
    let member = Member::new();
    let (log, peer) = (member.embedder().await, member.embedder().await);
    append(&peer, erasure("erasure", 1)).await;
    compact::pack(&member.store, 1).await.unwrap();
    tokio::time::sleep(Duration::from_millis(300)).await;
    log.poll().await.unwrap();
    log.catch_up().await.unwrap();
    assert!(log.waited_ms(0) >= 299);
}
