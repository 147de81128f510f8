//! Gaps that remain behind a fix. The README lists them, and each test is expected to fail.

use super::{Member, append, erasure};
use crate::shelf::Object;

#[tokio::test]
#[should_panic(expected = "the loss is hidden")]
async fn u77_a_write_that_is_held_up_across_a_restore_hides_no_loss() {
    let (member, elsewhere, name) = (Member::new(), Member::new(), Object::Loose { first: 1 }.name());
    member.back_up();
    elsewhere.send(&elsewhere.embedder().await, 2, 2).await;
    let held_up = elsewhere.store.get(&name).await.unwrap().unwrap();
    // No journal that has this erasure survives.
    let heard = append(&member.embedder().await, erasure("erasure", 1)).await;
    member.restore();
    member.store.put_if_absent(&name, held_up).await.unwrap();
    let log = member.embedder().await;
    log.skip_to(heard).await.unwrap();
    assert!(log.open_loss().is_some(), "the loss is hidden");
}
