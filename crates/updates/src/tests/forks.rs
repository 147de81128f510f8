//! The log forks at a restore, and a second restore brings the older branch back.

use std::fs;

use super::{
    Member, append,
    clocks::HOUR,
    erasure,
    restores::{HARSH, random_history_with},
};

impl Member {
    /// Exchanges the backup with one that is set aside.
    fn swap_backups(&self) {
        let [backup, aside, spare] = ["backup", "aside", "spare"].map(|it| self.folder.path().join(it));
        fs::create_dir_all(&aside).unwrap();
        for (from, to) in [(&backup, &spare), (&aside, &backup), (&spare, &aside)] {
            fs::rename(from, to).unwrap();
        }
    }

    /// Backs the store up as Tuesday's, and then puts it back to the backup that it had before.
    fn go_back_to_monday(&self) {
        self.swap_backups();
        self.back_up();
        self.swap_backups();
        self.restore();
    }

    fn go_back_to_tuesday(&self) {
        self.swap_backups();
        self.restore();
    }
}

#[tokio::test]
async fn a_row_that_a_later_backup_brings_back_does_not_undo_an_erasure() {
    for disks in [["one", "other"], ["other", "one"]] {
        let member = Member::new();
        member.back_up();
        append(&member.embedder_on("one").await, member.rows("monday", &[(1, 1), (2, 1)])).await;
        member.go_back_to_monday();
        assert_eq!(append(&member.embedder_on("other").await, erasure("erasure", 1)).await, 1);
        member.go_back_to_tuesday();
        for disk in disks {
            member.embedder_on(disk).await;
        }
        assert_eq!(member.standing().await, [(2, 1)].into());
    }
}

#[tokio::test]
async fn a_row_that_a_later_backup_brings_back_does_not_outrank_one_that_knew_of_it() {
    for (is_copied, hours) in [(false, 0), (true, 0), (true, -1)] {
        let member = Member::new();
        member.back_up();
        let (one, other) = (member.embedder().await, member.embedder_on("other").await);
        member.send(&one, 2, 1).await;
        member.send(&one, 1, 1).await;
        other.catch_up().await.unwrap();
        other.copy_through(if is_copied { 2 } else { 0 }).await.unwrap();
        member.go_back_to_monday();
        let third = member.embedder().await;
        member.send(&third, 3, 3).await;
        other.catch_up().await.unwrap();
        other.leap_by(hours * HOUR);
        member.send(&other, 1, 2).await;
        other.copy_through(other.head()).await.unwrap();
        member.go_back_to_tuesday();
        member.embedder_on("other").await;
        assert_eq!(member.standing().await, [(1, 2), (2, 1), (3, 3)].into(), "{is_copied} {hours}");
    }
}

#[tokio::test]
async fn a_lost_entry_from_a_clock_that_was_ahead_undoes_nothing_that_a_fork_has_taken() {
    for erases in [false, true] {
        let member = Member::new();
        member.back_up();
        let ahead = member.embedder_on("ahead").await;
        ahead.leap_by(HOUR);
        append(&ahead, if erases { erasure("erasure", 1) } else { member.rows("old", &[(1, 1)]) }).await;
        member.restore();
        assert_eq!(member.send(&member.embedder().await, 1, 2).await, 1);
        member.embedder_on("ahead").await;
        assert_eq!(member.standing().await, [(1, 2)].into());
    }
}

#[tokio::test]
async fn a_table_that_a_later_backup_brings_back_does_not_outrank_a_row_of_the_newer_branch() {
    let member = Member::new();
    member.back_up();
    member.send(&member.embedder().await, 2, 1).await;
    member.go_back_to_monday();
    assert_eq!(member.send(&member.embedder_on("newer").await, 1, 2).await, 1);
    member.go_back_to_tuesday();
    member.embedder_on("newer").await;
    let reader = (charter::Version(1), crate::Reach { position: 1, stated: 1 });
    assert!(
        crate::compact::row_as_of(&member.store, reader, super::key(1), 1, u64::MAX).await.unwrap().is_some()
    );
}

/// A journal's mark takes the position of a lost erasure, and wrong clocks date the customer's return before that.
#[tokio::test]
async fn no_date_counts_against_what_follows_the_mark_of_a_restore() {
    random_history_with(HARSH + 974, true, true).await;
}
