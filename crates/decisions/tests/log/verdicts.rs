//! A whole log that the check misjudges.

use super::*;

/// Leaves the start of an entry after the last whole one, as a loss of power does.
async fn tear(segment: &Path) {
    let file = fs::File::open(segment).unwrap();
    // Its writer has finished once it lets go of the lock.
    eventually(|| file.try_lock().is_ok()).await;
    let mut bytes = fs::read(segment).unwrap();
    assert_eq!(bytes.pop(), Some(0), "no decision is harmed");
    bytes.push(0x92);
    fs::write(segment, bytes).unwrap();
    file.unlock().unwrap();
}

#[tokio::test]
#[should_panic(expected = "open bug K27")]
async fn a_stream_that_has_lost_nothing_is_closed_although_two_of_its_three_copies_are_torn() {
    let site = Site::with_one_segment();
    let log = site.unmirrored().await;
    let (torn, intact) = (site.join(&log, "torn").await, site.join(&log, "intact").await);
    // So the answer shows that both of the other copies have synced.
    intact.is_frozen.send_replace(true);
    record(&log, 0..2).await.unwrap();
    intact.is_frozen.send_replace(false);
    let stream = stream_of(&log).to_string();
    crash(log).await;
    for disk in ["disk/decisions", "torn/decisions"] {
        let [segment] = &site.files(disk, &stream)[..] else { panic!("{disk} must have one segment") };
        tear(segment).await;
    }
    site.recover().await;
    tokio::join!(torn.ship(), intact.ship());

    let (customers, gaps) = site.logged().await;
    assert_eq!(customers, [0, 1]);
    assert!(gaps.iter().all(|gap| *gap == (2, None, Loss::Unclosed)), "{gaps:?}");
    assert!(gaps.is_empty(), "open bug K27: a stream that has every decision stays unclosed");
}
