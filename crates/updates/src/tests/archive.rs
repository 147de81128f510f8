//! A sweep has moved rows to the archive, and the store then loses that.

use std::{fs, sync::atomic::Ordering::Relaxed, time::Duration};

use charter::Version;

use super::{Member, append, key};
use crate::{
    ages::Stopwatch,
    compact::{self, Needs},
    shelf,
};

impl Member {
    /// Customer 1 has the debts 10, 20 and 30 at positions 1 to 3. The backup has only the first, and a sweep under
    /// version 2 archives the first two. The second entry keeps another customer's row if it is shared.
    async fn swept(is_shared: bool, is_old: bool) -> Self {
        let member = Self::new();
        let log = member.embedder_on("writer").await;
        member.send(&log, 1, 10).await;
        member.back_up();
        append(&log, member.rows("second", &[(1, 20), (2, 0)][..1 + usize::from(is_shared)])).await;
        member.send(&log, 1, 30).await;
        if is_old {
            member.age_entries().await;
        }
        member.sweep_under(2, 3).await;
        assert_eq!(member.debts_under(2).await, [Some(10), Some(20), Some(30)]);
        member
    }

    /// An old entry that has lost all of its rows does not stay in the log.
    async fn age_entries(&self) {
        self.age_entries_by(Duration::from_hours(25)).await;
    }

    async fn age_entries_by(&self, time: Duration) {
        let mut stopwatch = Stopwatch::default();
        stopwatch.lap(&self.store, |_| false).await.unwrap();
        tokio::time::pause();
        tokio::time::advance(time).await;
        tokio::time::resume();
        stopwatch.lap(&self.store, |_| false).await.unwrap();
    }

    async fn sweep_under(&self, version: u64, served: u64) {
        let is_needless = Box::new(|_: &_, _: &_| false);
        let needs = Needs { version: Version(version), served, contained: 0, is_needless };
        compact::sweep(&self.store, needs).await.unwrap();
    }

    /// Customer 1's debt at positions 1 to 3, unless it is refused. Without an update it is 0.
    async fn debts_under(&self, version: u64) -> Vec<Option<u64>> {
        let mut debts = Vec::new();
        for until in 1..=3 {
            let row = compact::row_as_of(&self.store, (Version(version), <_>::default()), key(1), 0, until);
            debts.push(row.await.ok().map(|row| row.map_or(0, |(_, row)| self.debt(&row))));
        }
        debts
    }

    fn lose_archive(&self) {
        fs::remove_dir_all(self.folder.path().join("store").join(shelf::ARCHIVE)).unwrap();
    }
}

#[tokio::test]
async fn u74_a_journal_that_copied_swept_entries_puts_their_archived_rows_back_too() {
    for (is_shared, is_old) in [(false, false), (true, false), (false, true)] {
        let member = Member::swept(is_shared, is_old).await;
        // The second disk copies what the first has put back.
        for disk in ["late", "later"] {
            member.embedder_on(disk).await.copy_through(3).await.unwrap();
            member.restore();
            assert_eq!(member.embedder_on(disk).await.open_loss(), None);
            assert_eq!(member.debts_under(2).await, [Some(10), Some(20), Some(30)]);
        }
    }
}

#[tokio::test]
async fn u74_no_row_is_given_where_the_archive_lacks_one_that_may_have_stood() {
    for (is_shared, is_old) in [(false, false), (true, false), (false, true)] {
        let member = Member::swept(is_shared, is_old).await;
        member.lose_archive();
        assert_eq!(member.debts_under(2).await, [None, None, Some(30)]);

        // Neither a journal nor a later sweep forgets it.
        member.embedder_on("late").await.copy_through(3).await.unwrap();
        member.restore();
        let log = member.embedder_on("late").await;
        assert_eq!(member.debts_under(2).await, [Some(10), None, Some(30)]);
        let served = member.send(&log, 1, 40).await;
        member.sweep_under(3, served).await;
        assert_eq!(member.debts_under(2).await, [Some(10), None, Some(30)]);
        assert!(member.debts_under(3).await.iter().all(Option::is_some), "a later version has lost nothing");
    }
}

#[tokio::test]
async fn the_log_names_no_archived_object_once_that_has_expired() {
    let member = Member::swept(true, false).await;
    compact::expire(&member.store, Version(3)).await.unwrap();
    let log = member.embedder().await;
    member.sweep_under(3, member.send(&log, 1, 40).await).await;
    let pack = member.embedder().await.segment(1).await.unwrap().unwrap();
    assert_eq!(Vec::from_iter(pack.index.swept.iter().map(|it| it.version)), [Version(3)]);
}

#[tokio::test]
async fn a_journal_copies_no_archived_row_that_has_outlived_its_term() {
    let member = Member::new();
    member.back_up();
    let log = member.embedder().await;
    log.false_time_ms.store(1, Relaxed);
    member.send(&log, 1, 10).await;
    member.age_entries_by(Duration::from_hours(8 * 24)).await;
    log.false_time_ms.store(0, Relaxed);
    member.send(&log, 1, 20).await;
    member.send(&log, 1, 30).await;
    member.age_entries().await;
    member.sweep_under(2, 3).await;
    member.embedder_on("new").await.copy_through(3).await.unwrap();
    member.restore();
    assert_eq!(member.embedder_on("new").await.open_loss(), None);
    assert_eq!(member.debts_under(2).await, [None, Some(20), Some(30)]);
}

#[tokio::test]
async fn u90_an_unreadable_archived_object_does_not_stop_the_journal() {
    let member = Member::swept(true, false).await;
    let (name, ..) = compact::archived(&member.store).await.unwrap().remove(0);
    let path = member.folder.path().join("store").join(&name);
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert!(member.store.get(&name).await.is_err());
    member.embedder_on("late").await.copy_through(3).await.unwrap();
    member.restore();
    assert_eq!(member.embedder_on("late").await.open_loss(), None);
    assert_eq!(member.debts_under(2).await, [Some(10), None, Some(30)]);
}

/// The standby may have the row in a loose segment or in a pack, and the sweep may have died before it deleted that.
#[tokio::test]
async fn u88_a_standby_reads_no_row_that_its_peer_has_swept() {
    for (is_packed, is_tidied) in [(false, true), (true, true), (true, false)] {
        let member = Member::new();
        append(&member.embedder().await, member.rows("both", &[(1, 10), (2, 20)])).await;
        if is_packed {
            compact::pack(&member.store, 1).await.unwrap();
        }
        let standby = member.embedder().await;
        assert_eq!(member.read(&standby).await[&1], [(1, 10), (2, 20)]);
        let mut packs = Vec::new();
        for name in member.store.list(shelf::PACKS).await.unwrap() {
            packs.push((member.store.get(&name).await.unwrap().unwrap(), name));
        }
        let is_needless = Box::new(|customer: &_, _: &_| *customer == key(1));
        let needs = Needs { version: Version(1), served: 1, contained: 0, is_needless };
        compact::sweep(&member.store, needs).await.unwrap();
        for (pack, name) in packs.into_iter().filter(|_| !is_tidied) {
            member.store.put(&name, pack).await.unwrap();
        }
        standby.forget_replaced().await.unwrap();
        assert_eq!(member.read(&standby).await[&1], [(2, 20)], "packed: {is_packed}, tidied: {is_tidied}");
    }
}
