//! Gaps that remain behind a fix. The README lists them, and each test is expected to fail.

use charter::{Digest, Version};

use super::{Member, append, erasure, key};
use crate::{
    Submission,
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
