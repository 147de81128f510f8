//! A gateway on one of two sites. The store outlasts either.

use tokio_util::sync::CancellationToken;

use super::*;

impl Site {
    fn north(self) -> Self {
        Self { settings: Settings { site: Some("north".into()), ..self.settings }, ..self }
    }

    /// Runs a mirror with an empty disk until the store has been left with no spare that is in doubt.
    async fn sweep(&self) {
        let mirror = self.mirror("empty", CancellationToken::new()).await;
        tokio::select! {
            () = mirror.ship() => unreachable!(),
            () = eventually(|| self.files("store/decision-spares", ".parquet").is_empty()) => {}
        }
    }

    fn refuse_spares(&self) {
        fs::remove_dir_all(self.path("store/decision-spares")).ok();
        fs::write(self.path("store/decision-spares"), "not a folder").unwrap();
    }
}

#[tokio::test]
async fn a_gateway_that_has_never_reached_the_other_site_loses_no_answer_with_its_own() {
    let site = Site::with_one_segment().north();
    let log = site.unmirrored().await;
    let _near = site.join(&log, "near").await;
    for group in [0..2, 2..5] {
        record(&log, group).await.unwrap();
    }
    decisions::index::add(&site.store, &[stream_of(&log)].into()).await.unwrap();
    crash(log).await;
    site.sweep().await;
    // No copy is left to say that there were no more.
    assert_eq!(site.logged().await, (Vec::from_iter(0..5), vec![(5, None, Loss::Unclosed)]));
}

#[tokio::test]
async fn a_late_site_and_the_store_have_every_answer_and_say_where_the_stream_ended() {
    let site = Site::with_one_segment().north();
    let log = site.unmirrored().await;
    let (near, far) = (site.join(&log, "near").await, site.join(&log, "far").await);
    near.is_frozen.send_replace(true);
    record(&log, 0..2).await.unwrap();
    near.is_frozen.send_replace(false);
    far.is_cut.send_replace(true);
    for group in [2..4, 4..7] {
        record(&log, group).await.unwrap();
    }
    crash(log).await;
    far.ship().await;
    let (rows, gaps) = site.logged().await;
    assert!(rows.len() == 7 || !gaps.is_empty(), "with no ledger, the log passes for whole as {rows:?}");
    site.sweep().await;
    assert_eq!(site.logged().await, whole(0..7));

    // The site was not lost after all.
    site.recover().await;
    assert_eq!(site.logged().await, whole(0..7));
}

#[tokio::test]
async fn a_spare_that_overlaps_a_file_gives_each_decision_once() {
    let site = Site::with_one_segment().north();
    let log = site.unmirrored().await;
    let (near, far) = (site.join(&log, "near").await, site.join(&log, "far").await);
    // Both groups come to have two disks at once, and the far mirror is left with only the first.
    near.is_frozen.send_replace(true);
    far.is_frozen.send_replace(true);
    let first = log.record([decision("0")].into_iter());
    eventually(|| far.is_frozen.receiver_count() == 2).await;
    far.is_cut.send_replace(true);
    let second = log.record([decision("1")].into_iter());
    near.is_frozen.send_replace(false);
    let ids = [first.await.unwrap(), second.await.unwrap()];
    crash(log).await;
    far.ship().await;
    site.sweep().await;
    assert_eq!(site.logged().await, whole(0..2));
    for id in ids {
        assert_eq!(site.search(Search { decision: Some(id), ..Search::default() }).await.0.len(), 1);
    }
    assert_eq!(Search::default().export(&site.store, Vec::new()).await.unwrap().0, 2);
}

#[tokio::test]
async fn spares_leave_nothing_behind_once_their_decisions_have_come_the_usual_way() {
    let site = Site::new().north();
    let log = site.start(&[0..2, 2..4, 4..6]).await;
    assert_eq!(site.files("store/decision-spares", ".parquet").len(), 3);
    stop(log).await;
    site.sweep().await;
    assert_eq!((site.files("store", ".parquet").len(), site.logged().await), (3, whole(0..6)));
}

#[tokio::test]
async fn with_nothing_off_the_site_in_reach_answers_are_refused_until_something_is() {
    for store_returns in [true, false] {
        let mut site = Site::with_one_segment().north();
        site.settings.timeout = Duration::from_secs(2);
        site.refuse_spares();
        let log = site.start(&[]).await;
        assert_eq!(record(&log, 0..1).await, Err(Unavailable));
        eventually(|| !log.is_writable()).await;
        let _far = match store_returns {
            true => fs::remove_file(site.path("store/decision-spares")).map(|()| None).unwrap(),
            false => Some(site.join(&log, "far").await),
        };
        let answered = async {
            while record(&log, 1..2).await.is_err() {
                sleep(Duration::from_millis(5)).await
            }
        };
        timeout(Duration::from_secs(600), answered).await.unwrap();
    }
}

#[tokio::test]
async fn two_sites_need_no_store() {
    let site = Site::with_one_segment().north();
    site.refuse_spares();
    let log = site.unmirrored().await;
    let _far = site.join(&log, "far").await;
    record(&log, 0..2).await.unwrap();
}
