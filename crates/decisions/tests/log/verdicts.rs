//! A whole log that the check misjudges, and the loss that looks the same.

use super::*;

/// Leaves the start of an entry after the last whole one, as a loss of power does.
async fn tear(segment: &Path) {
    alter(segment, |bytes| {
        assert_eq!(bytes.pop(), Some(0), "no decision is harmed");
        bytes.push(0x92);
    })
    .await;
}

async fn alter(segment: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let file = fs::File::open(segment).unwrap();
    // Its writer has finished once it lets go of the lock.
    eventually(|| file.try_lock().is_ok()).await;
    let mut bytes = fs::read(segment).unwrap();
    change(&mut bytes);
    fs::write(segment, bytes).unwrap();
    file.unlock().unwrap();
}

/// Two disks have lost the end of what they had synced. They then hold just what they would had the power failed in the
/// first group's write, and the third copy has that group whole. So whatever closes torn copies hides this loss.
#[tokio::test]
async fn damage_that_looks_like_two_torn_writes_is_a_gap() {
    let site = Site::with_one_segment();
    let log = site.unmirrored().await;
    let (damaged, behind) = (site.join(&log, "damaged").await, site.join(&log, "behind").await);
    let stream = format!("/{}", stream_of(&log));
    let segment = |disk: &str| site.files(&format!("{disk}/decisions"), &stream).remove(0);
    let first_group = |bytes: &[u8]| bytes.windows(6).position(|it| it == b"branch");
    record(&log, 0..2).await.unwrap();
    eventually(|| first_group(&fs::read(segment("behind")).unwrap()).is_some()).await;
    behind.is_cut.send_replace(true);
    record(&log, 2..4).await.unwrap();
    crash(log).await;
    for disk in ["disk", "damaged"] {
        let lose_the_end = |bytes: &mut Vec<u8>| {
            let from = first_group(bytes).unwrap();
            bytes[from..].fill(0);
        };
        alter(&segment(disk), lose_the_end).await;
    }
    site.recover().await;
    tokio::join!(damaged.ship(), behind.ship());
    assert_eq!(site.logged().await, (vec![0, 1], vec![(2, None, Loss::Unclosed)]));
}

/// A limit (K27). Two torn writes leave the same bytes as the damage above, so they must get the same verdict.
#[tokio::test]
async fn a_stream_that_has_lost_nothing_stays_unclosed_if_two_of_its_three_copies_are_torn() {
    let site = Site::with_one_segment();
    let log = site.unmirrored().await;
    let (torn, intact) = (site.join(&log, "torn").await, site.join(&log, "intact").await);
    // So the answer shows that both of the other copies have synced.
    intact.is_frozen.send_replace(true);
    record(&log, 0..2).await.unwrap();
    intact.is_frozen.send_replace(false);
    let stream = format!("/{}", stream_of(&log));
    crash(log).await;
    for disk in ["disk/decisions", "torn/decisions"] {
        let [segment] = &site.files(disk, &stream)[..] else { panic!("{disk} must have one segment") };
        tear(segment).await;
    }
    site.recover().await;
    tokio::join!(torn.ship(), intact.ship());

    let (customers, gaps) = site.logged().await;
    assert_eq!(customers, [0, 1]);
    assert_eq!(gaps, [(2, None, Loss::Unclosed)]);
}
