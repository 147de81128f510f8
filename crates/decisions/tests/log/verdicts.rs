//! Logs that the check misjudges: a false one that passes, and a whole one that does not.

use super::*;

#[tokio::test]
#[should_panic(expected = "open bug K37")]
async fn a_stream_that_no_gateway_of_the_bank_wrote_does_not_pass_for_part_of_the_log() {
    let (bank, forger) = (Site::new(), Site::new());
    let (true_log, false_log) = (bank.start(&[0..2, 2..4]).await, forger.start(&[4..5, 5..6]).await);
    let witnessed = Witnessed { begun: [stream_of(&true_log)].into(), ..Witnessed::default() };
    let search = Search { witnessed, ..Search::default() };
    let forged = format!("store/decisions/day=2027-01-02/{}", stream_of(&false_log));
    tokio::join!(stop(true_log), stop(false_log));
    assert_eq!(forger.logged().await, whole(4..6));
    let (true_rows, gaps) = bank.search(search.clone()).await;
    assert_eq!((true_rows.len(), gaps), (4, vec![]));

    copy(&forger.path(&forged), &bank.path(&forged));
    let (rows, gaps) = bank.search(search).await;
    assert!(true_rows.iter().all(|row| rows.contains(row)));
    assert!(rows == true_rows || !gaps.is_empty(), "open bug K37: forged decisions are listed, with no gap");
}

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
