//! What a backup waits for.

use std::collections::BTreeSet;

use decisions::{Awaited, index};

use super::*;

impl Site {
    async fn awaited(&self, witnessed: Witnessed) -> Awaited {
        Awaited::up_to_now(&self.store, async || witnessed).await.unwrap()
    }

    async fn start_indexed(&self, groups: &[Range<u64>]) -> (DecisionLog, Stream) {
        let log = self.start(groups).await;
        let stream = stream_of(&log);
        index::add(&self.store, &[stream.clone()].into()).await.unwrap();
        (log, stream)
    }
}

fn counted(stream: &Stream, logged: u64, is_open: bool) -> Witnessed {
    let (begun, logged) = ([stream.clone()].into(), [(stream.clone(), logged)].into());
    Witnessed {
        begun,
        logged,
        open: is_open.then(|| (stream.clone(), 0)).into_iter().collect(),
        ..Witnessed::default()
    }
}

#[tokio::test]
async fn an_open_stream_is_awaited_until_no_answered_decision_is_missing() {
    let site = Site::new();
    let (log, stream) = site.start_indexed(&[0..2, 2..4]).await;
    let mut awaited = site.awaited(counted(&stream, 4, true)).await;
    assert_eq!(awaited.streams(), [stream.clone()].into());
    stop(log).await;
    let first = site.files("store", ".parquet").remove(0);
    fs::rename(&first, site.path("away")).unwrap();
    awaited.look().await.unwrap();
    assert_eq!(awaited.streams(), [stream].into(), "the last file alone will not do");
    fs::rename(site.path("away"), first).unwrap();
    awaited.look().await.unwrap();
    assert_eq!(awaited.streams(), BTreeSet::new());
}

#[tokio::test]
async fn a_gateway_that_does_not_count_is_awaited_until_it_does_or_its_stream_is_closed() {
    let site = Site::new();
    let (log, stream) = site.start_indexed(&[]).await;
    for witnessed in [counted(&stream, 0, false), Witnessed::default()] {
        let mut awaited = site.awaited(witnessed).await;
        assert!(awaited.has_uncounted());
        awaited.hear(&counted(&stream, 0, true));
        awaited.look().await.unwrap();
        assert_eq!(awaited.streams(), BTreeSet::new());
    }
    stop(log).await;
    assert_eq!(site.awaited(Witnessed::default()).await.streams(), BTreeSet::new());
}

#[tokio::test]
async fn a_gap_that_was_accepted_is_not_awaited_again() {
    let site = Site::new();
    let (_log, stream) = site.start_indexed(&[0..2, 2..4]).await;
    let awaits = async |is_open| !site.awaited(counted(&stream, 4, is_open)).await.streams().is_empty();
    site.awaited(counted(&stream, 4, true)).await.accept_gaps().await.unwrap();
    assert_eq!((awaits(true).await, awaits(false).await), (false, true), "only its end is due");
    site.awaited(counted(&stream, 4, false)).await.accept_gaps().await.unwrap();
    assert!(!awaits(false).await);
    assert!(!site.awaited(counted(&stream, 5, true)).await.streams().is_empty(), "it has gone on");
    let unheard = site.awaited(Witnessed::default()).await;
    assert_eq!(unheard.streams(), [stream].into(), "without the ledger, it may be open");
}

#[tokio::test]
async fn accepting_a_gap_excuses_none_of_the_streams_later_answers() {
    let site = Site::new();
    let (_log, stream) = site.start_indexed(&[0..2, 2..4]).await;
    let accept = async |witnessed| site.awaited(witnessed).await.accept_gaps().await.unwrap();
    let awaits = async |logged| !site.awaited(counted(&stream, logged, false)).await.streams().is_empty();
    accept(Witnessed::default()).await;
    assert!(awaits(0).await, "without the ledger, nobody could ask whether it had ended");
    accept(counted(&stream, 4, false)).await;
    assert_eq!((awaits(4).await, awaits(5).await), (false, true));
    site.awaited(counted(&stream, 4, true)).await;
    assert!(awaits(4).await, "it has been seen open since");
}

#[tokio::test]
async fn a_day_that_retention_has_deleted_is_not_awaited() {
    let mut site = Site::new();
    let (log, old) = site.start_indexed(&[0..2, 2..4]).await;
    stop(log).await;
    fs::remove_dir_all(site.path("store/decisions")).unwrap();
    fs::remove_dir_all(site.path("disk")).unwrap();
    assert!(site.awaited(counted(&old, 4, false)).await.has_uncounted(), "the whole log is gone");
    site.settings.clock = || DateTime::from_timestamp_micros(MIDNIGHT_US + 86_400_000_000).unwrap();
    stop(site.start_indexed(&[4..5, 5..6]).await.0).await;
    assert_eq!(site.awaited(counted(&old, 4, false)).await.streams(), BTreeSet::new());
}
