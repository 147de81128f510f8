//! The lists that stand for an old day's streams.

use decisions::index;

use super::*;

/// L21.
#[tokio::test]
async fn a_restore_that_loses_only_a_days_list_leaves_no_gap() {
    static NOW_US: AtomicI64 = AtomicI64::new(MIDNIGHT_US);
    let mut site = Site::new();
    site.settings.clock = || DateTime::from_timestamp_micros(NOW_US.load(SeqCst)).unwrap();
    let run = async |groups: &[Range<u64>]| {
        NOW_US.fetch_add(1_000_000, SeqCst);
        let log = site.start(groups).await;
        let stream = stream_of(&log);
        stop(log).await;
        index::add(&site.store, &[stream.clone()].into()).await.unwrap();
        stream
    };
    let first = run(&[0..2, 2..4]).await;
    let list = index::extend_list(&site.store, first.day, None, &[first.clone()].into()).await.unwrap();
    run(&[4..6, 6..8]).await;
    let witnessed = Witnessed { lists: [(first.day, list)].into(), ..Witnessed::default() };
    let search = Search { witnessed, ..Search::default() };
    assert_eq!(site.search(search.clone()).await.1, []);

    // A gateway does this every minute, and so replaces a copy that has been damaged.
    let disk = Store::open(&StoreConfig::folder(&site.path("disk/kept"))).unwrap();
    let reconcile = async || index::reconcile_lists(&site.store, &disk, &[list]).await.unwrap();
    reconcile().await;
    site.files("disk/kept", "decision-days/").iter().for_each(|copy| fs::write(copy, "[]").unwrap());
    reconcile().await;

    fs::remove_dir_all(site.path("store/decision-days")).unwrap();
    reconcile().await;
    // L28.
    site.files("store", "decision-days/").iter().for_each(|list| fs::write(list, "[").unwrap());
    reconcile().await;
    let unreadable = charter::Digest::default();
    fs::remove_file(site.path(&format!("store/decision-days/{list}"))).unwrap();
    let path = site.path(&format!("store/decision-days/{unreadable}"));
    std::os::unix::fs::symlink(&path, &path).unwrap();
    index::reconcile_lists(&site.store, &disk, &[unreadable, list]).await.unwrap_err();
    assert!(search.vouches_for(&site.store, &first).await.unwrap());
    let (rows, gaps) = site.search(search).await;
    assert_eq!(rows.len(), 8);
    assert_eq!(gaps, [], "a whole log has a gap");
}
