//! A journal whose disk fails for a moment.

use super::*;
use crate::journal::Journal;

#[tokio::test]
async fn a_journal_that_could_not_be_read_at_first_loses_nothing() {
    for fails_listings in [true, false] {
        let (member, disk) = (Member::default(), Arc::<PretendDisk>::default());
        send(&member.on(&disk).await, rows("ann,1")).await;
        let open = || Journal::open(disk.clone(), Arc::new(PretendClock::default()), DAY, usize::MAX);
        let batches = open().await.batches().clone();
        assert!(!batches.is_empty());

        let faults = [if fails_listings { &disk.fails_listings } else { &disk.fails_reads }, &disk.is_full];
        faults.iter().for_each(|it| *it.lock() = true);
        let mut journal = open().await;
        journal.tend(&<_>::default()).await.unwrap_err();
        faults.iter().for_each(|it| *it.lock() = false);
        journal.tend(&<_>::default()).await.unwrap();
        assert!(*journal.batches() == batches && *open().await.batches() == batches, "{fails_listings}");
    }
}
