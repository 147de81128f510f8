//! Tables that differ from an update which an earlier table was proved to have.

use charter::Version;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

impl Member {
    /// New bins, which tell apart the multiples of `step` up to 20 times that.
    fn train(&mut self, step: usize) {
        self.train_on((0..2000).map(|it| format!("{it},{}", it % 20 * step)));
    }

    pub(super) fn train_on(&mut self, rows: impl Iterator<Item = String>) {
        let (file, rows) = (self.folder.path().join("history.csv"), Vec::from_iter(rows));
        fs::write(&file, csv(&rows.join(" "))).unwrap();
        self.binner = RowBinner::new(Preprocessing::fit(&Source::at(&file).unwrap(), false).unwrap());
    }

    /// Customer 1 had 1 and 2 in tables, and then 3 and 7 in updates. Customer 3 had no row. Returns the last position.
    async fn with_proved_updates() -> (Self, u64) {
        let mut member = Self::new();
        member.train(1);
        for rows in ["1,1 2,2", "1,2 2,2"] {
            member.export(rows).await.unwrap();
        }
        let log = member.embedder("disk").await;
        append(&log, member.rows("1,3")).await;
        let last = append(&log, member.rows("1,7 3,7")).await;
        assert_eq!(member.position("1,7 2,2 3,7").await, Some(last));
        (member, last)
    }
}

#[tokio::test]
async fn a_table_may_move_on_from_a_proved_update_but_not_go_back_whatever_the_bins() {
    let (mut member, last) = Member::with_proved_updates().await;
    for (step, newer) in [(1, "1,9 2,2 3,7"), (1, "1,10 2,2 3,8"), (2, "1,14 2,2 3,12"), (2, "1,9 2,3 3,7")] {
        member.train(step);
        assert_eq!(member.position(newer).await, Some(last), "{newer}");
        for stale in ["1,1 2,5 3,7", "1,2 2,5 3,7", "1,3 2,5 3,7", "1,9 2,5"] {
            assert_eq!(member.position(stale).await, None, "{stale}");
        }
        assert_eq!(member.position("1,1 2,2").await, Some(0));
    }
}

/// The source had 5 between the last table and the first update, and a replica of it has stopped there.
#[tokio::test]
#[should_panic(expected = "open bug E3b")]
async fn nor_go_back_to_a_value_that_was_never_shown() {
    let (member, _) = Member::with_proved_updates().await;
    assert_eq!(member.position("1,5 2,2 3,7").await, None, "open bug E3b: it passes for a new value");
}

#[tokio::test]
async fn no_table_moves_on_once_an_earlier_row_may_be_forgotten() {
    for forgotten in ["every table", "the readings", "dead rows"] {
        let (member, _) = Member::with_proved_updates().await;
        match forgotten {
            "every table" => member.archive.lock().clear(),
            "the readings" => fs::remove_dir_all(member.folder.path().join("store/tables")).unwrap(),
            _ => crate::expire(&member.store, Version(2)).await.unwrap(),
        }
        assert_eq!(member.position("1,9 2,2 3,7").await, None, "{forgotten}");
    }
}

#[tokio::test]
async fn no_table_moves_on_for_a_customer_whose_earlier_row_was_erased() {
    let (mut member, _) = Member::with_proved_updates().await;
    member.is_bank = true;
    let log = member.embedder("other").await;
    append(&log, erasure("2")).await;
    let last = append(&log, member.rows("2,7")).await;
    assert_eq!(member.position("1,7 2,7 3,7").await, Some(last));
    assert_eq!(member.position("1,9 2,5 3,7").await, None);
    assert_eq!(member.position("1,9 2,7 3,7").await, Some(last));
}

#[tokio::test]
async fn no_table_moves_on_if_a_submission_had_lines_that_never_reached_the_log() {
    for (debts, is_latest) in [(&[7][..], true), (&[7], false), (&[5, 7], true), (&[5, 7], false)] {
        let mut member = Member::new();
        member.train(1);
        member.export("1,1 2,2").await.unwrap();
        let log = member.embedder("disk").await;
        let lines = Vec::from_iter(debts.iter().map(|debt| format!(r#"{{"customer_id":1,"debt":{debt}}}"#)));
        let mut last = append(&log, member.submission(Digest::of(b"feed"), lines.join("\n"))).await;
        if !is_latest {
            last = append(&log, member.rows("1,7")).await;
        }
        assert_eq!(member.position("1,7 2,2").await, Some(last));
        assert_eq!(member.position("1,5 2,2").await, (debts.len() == 1).then_some(last), "{debts:?}");
    }
}

#[tokio::test]
async fn a_cell_that_may_have_gone_back_halts_the_run_whatever_the_others_do() {
    // To the first table's bins, every debt from 19 up is the same.
    for (first, updated) in [("1,30,10", "1,90,10"), ("1,30,10", "1,90,11"), ("1,30,10", "1,2,14")] {
        let mut member = Member::new();
        member.train_on((0..2000).map(|it| format!("{it},{},{}", it % 20, it % 17)));
        member.export(first).await.unwrap();
        let update = append(&member.embedder("disk").await, member.rows(updated)).await;
        member.train_on((0..2000).map(|it| format!("{it},{},{}", it % 20 * 10, it % 17)));
        assert_eq!(member.position(updated).await, Some(update));
        assert_eq!(member.position("1,30,14").await, None, "{updated}");
        let only_days = format!("{},15", updated.rsplit_once(',').unwrap().0);
        assert_eq!(member.position(&only_days).await, Some(update), "{updated}");
    }
}

#[tokio::test]
async fn no_cell_moves_on_in_a_column_that_an_earlier_tables_bins_lacked() {
    let member = Member::new();
    member.export("1,1,3").await.unwrap();
    let update = append(&member.embedder("disk").await, member.rows("1,1,9")).await;
    assert_eq!(member.position("1,1,9").await, Some(update));
    assert_eq!(member.position("1,2,3").await, None);
    assert_eq!(member.position("1,2,9").await, Some(update));
}

#[tokio::test]
async fn a_row_that_is_absent_has_not_moved_on() {
    let (member, _) = Member::with_proved_updates().await;
    assert_eq!(member.position("2,5 3,7").await, None);
}

/// Each night's source takes updates or changes by itself, and its export comes from the source or from a stale replica.
#[tokio::test]
async fn in_seeded_nights_every_stale_export_halts_and_no_fresh_one() {
    let (mut halts, mut moves) = (0, 0);
    for seed in 0..32 {
        let (mut random, mut member) = (ChaCha8Rng::seed_from_u64(seed), Member::new());
        member.train(1);
        member.export("1,0").await.unwrap();
        let log = member.embedder("disk").await;
        let (mut debt, mut updated_to, mut position) = (0, 0, 0);
        for night in 0..8 {
            let updates = random.random::<u32>() % 3;
            for _ in 0..updates {
                debt += 1;
                (updated_to, position) = (debt, append(&log, member.rows(&format!("1,{debt}"))).await);
            }
            debt += u32::from(updates == 0);
            moves += u32::from(updates == 0 && position > 0);
            assert_eq!(member.position(&format!("1,{debt}")).await, Some(position), "seed {seed}");
            if let Some(stale) = random.random::<u32>().checked_rem(updated_to) {
                assert_eq!(member.position(&format!("1,{stale} 2,{night}")).await, None, "seed {seed}");
                halts += 1;
            }
        }
    }
    assert!(halts > 50 && moves > 10, "{halts} halts and {moves} moves");
}
