//! Gaps that remain behind a fix. The README lists them, and each test is expected to fail.

use charter::{Digest, Version};

use super::{Member, append, erasure, key};
use crate::{
    Reach, Submission,
    compact::{self, Needs},
    erased,
};

fn repair() -> Submission {
    Submission::of_repair(Digest::of(b"repair"), None)
}

#[tokio::test]
#[should_panic(expected = "the customer is erased again")]
async fn u40_a_journal_that_outlasts_the_archive_does_not_erase_a_returned_customer() {
    let member = Member::new();
    member.back_up();
    append(&member.embedder_on("away").await, erasure("erasure", 1)).await;
    member.restore();
    let other = member.embedder().await;
    other.append(&[repair()], 1).await.unwrap();
    let served = member.send(&other, 1, 1).await;
    compact::will_drop_through(&member.store, served).await.unwrap();
    let needs = Needs { version: Version(1), served, contained: served, is_needless: Box::new(|_, _| true) };
    compact::sweep(&member.store, needs).await.unwrap();
    compact::expire(&member.store, Version(2)).await.unwrap();
    member.embedder_on("away").await;
    assert!(erased(&member.store).await.unwrap().is_empty(), "the customer is erased again");
}

#[tokio::test]
#[should_panic(expected = "the repair's row outranks the table")]
async fn u57_a_repair_does_not_outrank_a_table_whose_position_is_inside_the_loss() {
    let member = Member::new();
    // The row was at position 1, and a table with a newer one was exported before the update at position 2.
    let table = Reach { position: 1, stated: 1 };
    let again = member.rows("again", &[(1, 1)]).older_than_all_after(2);
    member.embedder().await.append(&[again, repair()], 2).await.unwrap();
    let row = compact::row_as_of(&member.store, (Version(1), table), key(1), 1, u64::MAX).await;
    assert!(row.unwrap().is_none(), "the repair's row outranks the table");
}
