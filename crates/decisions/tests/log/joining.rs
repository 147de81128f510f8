//! Small files are joined in the store, and nothing that reads the log can tell.

use std::io::{self, Write};

use arrow_array::{cast::AsArray, types::UInt64Type};
use cluster::store::backup::{Backup, Owner};
use decisions::{Joiner, Mirror, has_arrived};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use tokio_util::sync::CancellationToken;

use super::*;

impl Site {
    /// A closed stream of so many files, with two decisions in each.
    async fn with_files(files: u64) -> Self {
        let site = Self::new();
        stop(site.start(&Vec::from_iter((0..files).map(|at| 2 * at..2 * at + 2))).await).await;
        site
    }

    async fn joiner(&self, disk: &str) -> Joiner {
        let mirror = Mirror::open(&self.path(disk), self.store.clone(), <_>::default(), <_>::default()).await;
        mirror.unwrap().joiner()
    }

    pub async fn join_all(&self) {
        let mut joiner = self.joiner("mirror").await;
        for _ in 0..3 {
            joiner.round().await.unwrap();
        }
    }

    /// How many files of decisions in the store are loose, and how many are joined ones.
    fn counts(&self) -> (usize, usize) {
        let joined = self.files("store", "-joined-").len();
        (self.files("store", ".parquet").len() - joined, joined)
    }

    /// Runs a mirror on this disk, by a clock that leaps over every wait, until something holds.
    async fn mirror_until(&self, disk: &str, holds: impl Fn() -> bool) {
        let (disk, stopping) = (self.path(disk), CancellationToken::new());
        let mirror = Mirror::open(&disk, self.store.clone(), <_>::default(), stopping.clone()).await.unwrap();
        let wait = async {
            for _ in 0..90 {
                sleep(Duration::from_secs(61)).await;
                if holds() {
                    break;
                }
            }
            stopping.cancel();
        };
        tokio::time::pause();
        tokio::join!(mirror.ship(), wait);
        tokio::time::resume();
    }
}

#[tokio::test]
async fn a_mirror_joins_small_files_and_nobody_sends_them_again() {
    let site = Site::with_files(40).await;
    let before = site.search(Search::default()).await;
    let witnessed = decisions::Witnessed::default();
    let sample =
        async || recent::sample(&site.store, &witnessed, (MIDNIGHT_US as u64 / 1000, 1), 100).await.unwrap();
    let sampled = sample().await;
    site.mirror_until("mirror", || site.counts() == (0, 1)).await;
    assert_eq!(site.counts(), (0, 1));
    assert_eq!((site.search(Search::default()).await, sample().await), (before.clone(), sampled));
    let stream: Stream = before.0[0]["stream"].as_str().unwrap().parse().unwrap();
    assert!(has_arrived(&site.store, &stream, 80, false).await.unwrap());

    // This runs on the gateway's disk, which has kept every small file.
    site.mirror_until("disk", || true).await;
    assert_eq!((site.files("disk/sent", ".parquet").len(), site.counts()), (40, (0, 1)));

    let joined = fs::File::open(&site.files("store", ".parquet")[0]).unwrap();
    let tables =
        ParquetRecordBatchReaderBuilder::try_new(joined).unwrap().build().unwrap().map(Result::unwrap);
    let numbers = tables.flat_map(|table| table["sequence"].as_primitive::<UInt64Type>().values().to_vec());
    assert_eq!(Vec::from_iter(numbers), Vec::from_iter(0..80), "it is Parquet to any reader");
}

#[tokio::test]
async fn an_open_stream_is_joined_in_full_batches_which_are_the_same_on_every_mirror() {
    // Two such files are a full batch.
    const ROWS: u64 = 1 << 19;
    let site = Site::new();
    stop(site.start(&[0..ROWS, ROWS..2 * ROWS, 0..1, 1..2]).await).await;
    fs::remove_file(&site.files("store", "_closed")[0]).unwrap();
    let (mut one, mut other) = (site.joiner("one").await, site.joiner("other").await);
    for counts in [(4, 1), (2, 1), (2, 1)] {
        tokio::try_join!(one.round(), other.round()).unwrap();
        assert_eq!(site.counts(), counts);
    }
    let coverage = Search::default().check(&site.store).await.unwrap();
    let gaps = Vec::from_iter(coverage.gaps.iter().map(|gap| (gap.from, gap.loss)));
    assert_eq!((coverage.decisions, gaps), (2 * ROWS + 2, vec![(2 * ROWS + 2, Loss::Unclosed)]));
}

#[tokio::test]
async fn a_joiner_may_stop_at_any_point() {
    for deleted in 0..3 {
        let site = Site::with_files(3).await;
        let loose = site.files("store", ".parquet");
        site.joiner("mirror").await.round().await.unwrap();
        loose[..deleted].iter().for_each(|file| fs::remove_file(file).unwrap());
        assert_eq!(site.logged().await, whole(0..6));
        site.join_all().await;
        assert_eq!((site.counts(), site.logged().await), ((0, 1), whole(0..6)));
    }
}

/// S18. The other's put may have been cut short.
#[tokio::test]
async fn a_mirror_puts_anothers_joined_file_again_before_it_deletes_for_it() {
    let site = Site::with_files(3).await;
    site.joiner("other").await.round().await.unwrap();
    let others = fs::File::open(&site.files("store", "-joined-")[0]).unwrap();
    site.join_all().await;
    let links = std::os::unix::fs::MetadataExt::nlink(&others.metadata().unwrap());
    assert_eq!((links, site.counts(), site.logged().await), (0, (0, 1), whole(0..6)));
}

#[tokio::test]
async fn nothing_is_deleted_for_a_joined_file_that_is_damaged_or_lost() {
    let harms: [fn(&Path); 2] = [
        |file| fs::remove_file(file).unwrap(),
        |file| fs::File::options().write(true).open(file).unwrap().set_len(2000).unwrap(),
    ];
    for harm in harms {
        let site = Site::with_files(3).await;
        let mut joiner = site.joiner("mirror").await;
        joiner.round().await.unwrap();
        harm(&site.files("store", "-joined-")[0]);
        assert_eq!(site.logged().await, whole(0..6));
        joiner.round().await.unwrap();
        assert_eq!(site.counts(), (3, 1));
        joiner.round().await.unwrap();
        assert_eq!((site.counts(), site.logged().await), ((0, 1), whole(0..6)));
    }
}

#[tokio::test]
async fn a_store_that_loses_a_joined_file_is_sent_it_or_its_files_again() {
    for (disk, counts) in [("mirror", (0, 1)), ("disk", (3, 0))] {
        let site = Site::with_files(3).await;
        site.join_all().await;
        fs::remove_file(&site.files("store", "-joined-")[0]).unwrap();
        assert_eq!(site.logged().await, (vec![], vec![(0, Some(6), Loss::Missing)]));
        site.mirror_until(disk, || true).await;
        assert_eq!((site.counts(), site.logged().await), (counts, whole(0..6)));
    }
}

#[tokio::test]
async fn damage_to_a_joined_file_or_a_forgery_in_it_is_the_gap_that_it_would_have_been() {
    let site = Site::with_files(3).await;
    let second = fs::read(&site.files("store", ".parquet")[1]).unwrap();
    site.join_all().await;
    let joined = site.files("store", "-joined-").remove(0);
    let mut bytes = fs::read(&joined).unwrap();
    let find = |bytes: &[u8], part: &[u8]| bytes.windows(part.len()).position(|it| it == part).unwrap();

    let start = find(&bytes, &second);
    bytes[start + find(&second, b"parquet-rs")] = b'P';
    fs::write(&joined, &bytes).unwrap();
    assert_eq!(site.logged().await, (vec![0, 1, 4, 5], vec![(2, Some(4), Loss::Damaged)]));

    let [old, new] = [&second, &bytes[start..][..second.len()]].map(|bytes| Digest::of(bytes).to_string());
    let line = find(&bytes, old.as_bytes());
    bytes[line..][..new.len()].copy_from_slice(new.as_bytes());
    fs::write(&joined, &bytes).unwrap();
    assert_eq!(site.logged().await.1, [(2, Some(4), Loss::Unchained)]);

    bytes[line] = b'?';
    fs::write(&joined, &bytes).unwrap();
    assert_eq!(site.logged().await, (vec![0, 1, 4, 5], vec![(2, Some(4), Loss::Missing)]));
}

#[tokio::test]
async fn a_damaged_file_stays_loose_and_one_that_comes_late_fills_its_gap() {
    let site = Site::with_files(4).await;
    let late = site.files("store", ".parquet").remove(1);
    let bytes = fs::read(&late).unwrap();
    fs::write(&late, "damaged").unwrap();
    site.join_all().await;
    assert_eq!((site.counts(), site.logged().await.1), ((1, 1), vec![(2, Some(4), Loss::Damaged)]));
    fs::write(late, bytes).unwrap();
    site.join_all().await;
    assert_eq!(site.logged().await, whole(0..8));
}

#[tokio::test]
async fn files_that_are_joined_during_a_search_are_found() {
    /// At the first decision that it is given, the store becomes the one that has been joined.
    struct Swap<'a>(&'a Site, Vec<u8>);
    impl Write for Swap<'_> {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            if self.1.is_empty() {
                self.0.files("after", "-joined-").iter().for_each(|file| {
                    copy(file, file.to_str().unwrap().replace("/after/", "/store/").as_ref());
                });
                let loose = self.0.files("store", "-2-").into_iter();
                loose
                    .filter(|file| !file.to_str().unwrap().contains("-joined-"))
                    .try_for_each(fs::remove_file)?;
            }
            self.1.write(bytes)
        }
        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    let site = Site::with_files(40).await;
    site.joiner("mirror").await.round().await.unwrap();
    copy(&site.path("store"), &site.path("after"));
    fs::remove_file(&site.files("store", "-joined-")[0]).unwrap();
    let coverage = Search::default().print(&site.store, Swap(&site, Vec::new())).await.unwrap();
    assert_eq!((site.counts(), coverage.decisions, coverage.gaps), ((0, 1), 80, vec![]));
}

#[tokio::test]
async fn nothing_more_is_joined_until_the_loose_files_can_be_deleted() {
    let site = Site::with_files(3).await;
    let mut joiner = site.joiner("mirror").await;
    joiner.round().await.unwrap();
    stop(site.start(&[6..8, 8..10]).await).await;
    site.joiner("restarted").await.round().await.unwrap();
    fs::write(site.path("mirror/sent/decisions"), "not a folder").unwrap();
    joiner.round().await.unwrap_err();
    assert_eq!((site.counts(), site.logged().await), ((5, 1), whole(0..10)));
    fs::remove_file(site.path("mirror/sent/decisions")).unwrap();
    joiner.round().await.unwrap();
    assert_eq!((site.counts(), site.logged().await), ((2, 2), whole(0..10)));
}

#[tokio::test]
async fn a_file_that_the_store_cannot_read_holds_up_no_other_stream() {
    let site = Site::with_files(2).await;
    stop(site.start(&[4..6, 6..8]).await).await;
    let unreadable = site.files("store", ".parquet").remove(0);
    fs::remove_file(&unreadable).unwrap();
    std::os::unix::fs::symlink(&unreadable, &unreadable).unwrap();
    let mut joiner = site.joiner("mirror").await;
    for counts in [(4, 1), (2, 1)] {
        joiner.round().await.unwrap_err();
        assert_eq!(site.counts(), counts);
    }
}

/// The backup is so slow that three rounds of joining overtake it.
#[tokio::test]
async fn a_backup_that_the_joining_overtakes_has_every_decision_from_before_it() {
    let site = Site::with_files(3).await;
    let backup =
        Backup::begin(&site.store, Owner { member: "bank".into(), consortium: None }, &site.path("backup"))
            .await
            .unwrap();
    site.join_all().await;
    backup.finish(|_| ()).await.unwrap();
    site.join_all().await;
    assert_eq!(site.counts(), (0, 1), "what the backup held back is deleted afterwards");
    fs::remove_dir_all(site.path("store")).unwrap();
    fs::rename(site.path("backup"), site.path("store")).unwrap();
    assert_eq!(site.logged().await, whole(0..6));
}

/// A node keeps its newest files, so an old day that is joined only now must not pass for a new one.
#[tokio::test]
async fn a_joined_file_is_kept_as_one_that_is_as_old_as_its_decisions() {
    let date = |file: &PathBuf| fs::metadata(file).unwrap().modified().unwrap();
    for has_the_files in [true, false] {
        let site = Site::with_files(3).await;
        for file in site.files("disk/sent", ".parquet") {
            match has_the_files {
                true => fs::File::open(&file).unwrap().set_modified(date(&file) - Duration::from_hours(48)),
                false => fs::remove_file(file),
            }
            .unwrap();
        }
        stop(site.start(&[6..8, 8..10]).await).await;
        let recent = site.files("disk/sent", ".parquet").iter().map(date).max().unwrap();
        let mut joiner = site.joiner("disk").await;
        for _ in 0..2 {
            joiner.round().await.unwrap();
        }
        let [old, new] = ["06", "04"].map(|end| site.files("disk/sent", &format!("{end}-joined-")).remove(0));
        assert!(date(&old) < recent - Duration::from_hours(24), "the old day would outlast the new one");
        assert_eq!(date(&new), recent);
    }
}
