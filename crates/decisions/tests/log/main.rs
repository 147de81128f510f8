//! The log from `record` to a search, with crashes, and with harm done to the disk and the store.

mod awaited;
mod backlogs;
mod files;
mod joining;
mod lists;
mod look_ups;
mod mending;
mod mirrors;
mod settling;
mod sites;
mod verdicts;

use std::{
    fs,
    future::ready,
    ops::Range,
    path::{Path, PathBuf},
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::SeqCst},
    },
    time::Duration,
};

use charter::{Digest, MemberId, MemberSet, Revision, Version};
use chrono::DateTime;
use cluster::{
    store::{Store, StoreConfig},
    wire::mirror::Synced,
};
use decisions::{
    Counts, Decision, DecisionLog, Loss, Origin, Outcome, Progress, Search, Settings, Status, Stream,
    Unavailable, Witnessed, recent,
};
use futures::StreamExt;
use model::{
    alerts::Alerts,
    offer::{Action, Advice, Offer},
    verdict::Prediction,
};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

/// The start of 2 January 2027.
const MIDNIGHT_US: i64 = 1_798_848_000_000_000;

/// One gateway's disk, and the bank's store.
struct Site {
    folder: TempDir,
    store: Store,
    settings: Settings,
}

type Gaps = Vec<(u64, Option<u64>, Loss)>;

impl Site {
    /// Each group of decisions gets a file of its own.
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let members = ["bank", "insurer", "telecom"].map(String::from).into();
        let settings = Settings {
            folder: folder.path().join("disk/decisions"),
            outbox: folder.path().join("disk/outbox"),
            origin: Origin { gateway: "gateway/0".into(), members },
            identity: None,
            site: None,
            file_every: Duration::ZERO,
            timeout: Duration::from_secs(600),
            clock: || DateTime::from_timestamp_micros(MIDNIGHT_US).unwrap(),
            counts: Counts::default(),
        };
        Self {
            store: Store::open(&StoreConfig::folder(&folder.path().join("store"))).unwrap(),
            folder,
            settings,
        }
    }

    fn with_one_segment() -> Self {
        let mut site = Self::new();
        site.settings.file_every = Duration::MAX;
        site
    }

    /// A log that has recorded these groups of customers, and shipped nothing. Its mirror keeps nothing, as if
    /// its disk were lost each time, so that the gateway's own copy has to do.
    async fn start(&self, groups: &[Range<u64>]) -> DecisionLog {
        let log = DecisionLog::open(self.settings.clone(), self.store.clone()).await.unwrap();
        let lines = log.lines();
        let forgetful = |entries: decisions::Entries| {
            let numbers = futures::stream::iter([0]).chain(entries.map(|entry| entry.number));
            ready(Ok(numbers.map(|number| Ok(Synced { number, ..Synced::default() }))))
        };
        tokio::spawn(async move { lines.feed(forgetful).await });
        eventually(|| log.is_writable()).await;
        for group in groups {
            record(&log, group.clone()).await.unwrap();
        }
        log
    }

    /// Starts another process on the disk, and stops it once it has shipped all that it found.
    async fn recover(&self) {
        stop(self.start(&[]).await).await;
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// The files below a folder that have this in their names, in order.
    fn files(&self, folder: &str, part: &str) -> Vec<PathBuf> {
        let (mut files, mut unread) = (Vec::new(), vec![self.path(folder)]);
        while let Some(path) = unread.pop() {
            match fs::read_dir(&path) {
                Ok(entries) => unread.extend(entries.map(|entry| entry.unwrap().path())),
                Err(_) => files.extend(path.to_str().unwrap().contains(part).then_some(path)),
            }
        }
        files.sort();
        files
    }

    async fn search(&self, search: Search) -> (Vec<Value>, Gaps) {
        let mut lines = Vec::new();
        let gaps = search.print(&self.store, &mut lines).await.unwrap().gaps;
        let rows = serde_json::Deserializer::from_slice(&lines).into_iter().map(Result::unwrap);
        (rows.collect(), gaps.into_iter().map(|gap| (gap.from, gap.until, gap.loss)).collect())
    }

    /// Every logged customer in order of ID, and the gaps.
    async fn logged(&self) -> (Vec<u64>, Gaps) {
        let (rows, gaps) = self.search(Search::default()).await;
        let mut customers: Vec<_> =
            rows.iter().map(|row| row["customer_id"].as_str().unwrap().parse().unwrap()).collect();
        customers.sort_unstable();
        (customers, gaps)
    }
}

const APPROVAL: Outcome = Outcome {
    status: Status::Certified,
    prediction: Prediction::Approve,
    risk: 0.1,
    risk_bounds: [0.05, 0.11],
    could_flip: MemberSet::EMPTY,
    holds_against: None,
    advice: Advice { offer: Offer { risk: 0.105, limit: 1.0 }, action: Action::Approve, within_grace: false },
};

fn decision(customer_id: &str) -> Decision<'_> {
    Decision {
        customer_id,
        application_id: None,
        token: "branch",
        application: Default::default(),
        product: None,
        cutoff: None,
        is_products_cutoff: false,
        version: Version(1),
        revision: Revision(0),
        members: Default::default(),
        outcome: Ok(APPROVAL),
        missing: MemberSet::EMPTY,
        alerts: Alerts::default(),
        contributions: &[],
        positions: Default::default(),
        positions_are_cursors: false,
    }
}

trait Record {
    fn record<'a>(&self, decisions: impl Iterator<Item = Decision<'a>>) -> decisions::Ticket;
}

impl Record for DecisionLog {
    fn record<'a>(&self, decisions: impl Iterator<Item = Decision<'a>>) -> decisions::Ticket {
        let mut records = decisions::Records::default();
        decisions.for_each(|decision| records.push(&decision));
        self.append(&records)
    }
}

async fn record(log: &DecisionLog, customers: Range<u64>) -> Result<(), Unavailable> {
    let customers: Vec<_> = customers.map(|customer| customer.to_string()).collect();
    log.record(customers.iter().map(|customer| decision(customer))).await.map(drop)
}

async fn stop(log: DecisionLog) {
    log.close();
    log.ship().await;
}

/// The writer ends without closing its stream.
async fn crash(log: DecisionLog) {
    let mut stream = log.stream();
    drop(log);
    while stream.changed().await.is_ok() {}
}

fn stream_of(log: &DecisionLog) -> Stream {
    log.stream().borrow().clone().unwrap()
}

async fn eventually(holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(Duration::from_secs(600), wait).await.unwrap();
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

fn whole(customers: Range<u64>) -> (Vec<u64>, Gaps) {
    (customers.collect(), Vec::new())
}

#[tokio::test]
async fn decisions_are_found_by_day_customer_and_application_with_every_alert() {
    static NOW_US: AtomicI64 = AtomicI64::new(MIDNIGHT_US - 1);
    let mut site = Site::with_one_segment();
    site.settings.clock = || DateTime::from_timestamp_micros(NOW_US.load(SeqCst)).unwrap();
    let log = site.start(&[0..2, 2..5000]).await;
    let yesterday = stream_of(&log);
    NOW_US.store(MIDNIGHT_US, SeqCst);
    let (replay, anomaly) = (MemberSet::only(MemberId(2)), MemberSet::all(2));
    let alerts = Alerts { replay, anomaly, no_record: true, ..Alerts::default() };
    let alerted = Decision { alerts, application_id: Some("A-1"), ..decision("4999") };
    log.record([decision("7"), alerted].into_iter()).await.unwrap();
    stop(log).await;

    let (day, customer) = ("2027-01-02".parse().ok(), "4999".parse().ok());
    let (theirs, gaps) = site.search(Search { customer, ..Search::default() }).await;
    assert_eq!(theirs.iter().map(|row| &row["sequence"]).collect::<Vec<_>>(), [4999, 1]);
    assert_eq!(gaps, []);
    fs::remove_dir_all(site.path("store/decisions/day=2027-01-01")).unwrap();
    let witnessed = Witnessed { begun: [yesterday].into(), ..Witnessed::default() };
    let search = Search { witnessed, ..Search::default() };
    assert_eq!(site.search(search.clone()).await.1, [(0, None, Loss::Unclosed)], "the oldest day is missed");
    let (rest, gaps) = site.search(Search { since: day, ..search }).await;
    assert_eq!((rest.len(), gaps), (2, vec![]), "a day can be deleted by itself");

    let (found, _) =
        site.search(Search { day, application_id: Some("A-1".into()), ..Search::default() }).await;
    let [only] = &found[..] else { panic!("there must be one") };
    assert_eq!(
        [&only["time"], &only["token"], &only["gateway"]],
        ["2027-01-02T00:00:00Z", "branch", "gateway/0"]
    );
    let alerts = [
        (Some("telecom"), "replay"),
        (Some("bank"), "anomaly"),
        (Some("insurer"), "anomaly"),
        (None, "no_record"),
    ];
    assert_eq!(only["alerts"], json!(alerts.map(|(member, kind)| json!({"member": member, "kind": kind}))));
}

#[tokio::test]
async fn each_decision_is_found_by_its_own_id_whatever_shared_its_sync() {
    let (site, mut told) = (Site::new(), Vec::new());
    for process in 0..2 {
        let log = site.start(&[0..2, 2..3]).await;
        let record = async |call| {
            let ids = [0, 1].map(|nth| format!("A-{process}-{call}-{nth}"));
            let decisions = ids.iter().map(|id| Decision { application_id: Some(id), ..decision("7") });
            let first = log.record(decisions).await.unwrap();
            ids.into_iter().zip([first, first.after(1)])
        };
        told.extend(futures::future::join_all((0..3).map(record)).await.into_iter().flatten());
        stop(log).await;
    }
    for (application, id) in told {
        let (found, gaps) = site.search(Search { decision: Some(id), ..Search::default() }).await;
        let found =
            Vec::from_iter(found.iter().map(|row| json!([row["application_id"], row["decision_id"]])));
        assert_eq!((found, gaps), (vec![json!([application, id])], vec![]));
    }
}

#[tokio::test]
async fn a_restart_recovers_everything_and_leaves_the_disk_clean() {
    for site in [Site::new(), Site::with_one_segment()] {
        crash(site.start(&[0..3, 3..9000, 9000..9001]).await).await;
        site.recover().await;
        assert_eq!(site.logged().await, whole(0..9001));
        assert_eq!(Search::default().check(&site.store).await.unwrap().recovered.len(), 1);
        assert_eq!(
            site.files("disk", ""),
            [vec![site.path("disk/disk-name")], site.files("disk/sent", "")].concat()
        );
    }
}

#[tokio::test]
async fn a_closed_log_records_nothing_more() {
    let site = Site::new();
    let log = site.start(&[0..1, 1..2]).await;
    log.close();
    log.ship().await;
    assert_eq!((record(&log, 2..3).await, site.logged().await), (Err(Unavailable), whole(0..2)));
}

#[tokio::test]
async fn any_file_that_is_deleted_or_changed_in_the_store_is_a_gap() {
    let site = Site::new();
    stop(site.start(&[0..2, 2..4, 4..6]).await).await;
    for (first, file) in (0..).step_by(2).zip(site.files("store", ".parquet")) {
        let (others, bytes) =
            (Vec::from_iter((0..6).filter(|id| id / 2 * 2 != first)), fs::read(&file).unwrap());
        fs::remove_file(&file).unwrap();
        assert_eq!(site.logged().await, (others.clone(), vec![(first, Some(first + 2), Loss::Missing)]));

        // The change is to the name of the program that wrote it, so it is still valid Parquet.
        let mut forged = bytes.clone();
        forged[bytes.windows(10).position(|text| text == b"parquet-rs").unwrap()] = b'P';
        fs::write(&file, &forged).unwrap();
        assert_eq!(site.logged().await, (others, vec![(first, Some(first + 2), Loss::Damaged)]));

        let [old, new] = [&bytes, &forged].map(|bytes| Digest::of(bytes).to_string());
        let renamed = file.to_str().unwrap().replace(&old, &new);
        fs::rename(&file, &renamed).unwrap();
        assert_eq!(site.logged().await.1, [(first, Some(first + 2), Loss::Unchained)]);

        fs::write(&file, bytes).unwrap();
        assert_eq!(site.logged().await, whole(0..6), "of two rivals, the chain picks the true one");
        fs::remove_file(renamed).unwrap();
    }
    fs::remove_file(&site.files("store", "_closed")[0]).unwrap();
    assert_eq!(site.logged().await.1, [(6, None, Loss::Unclosed)]);
}

#[tokio::test]
async fn a_stream_that_left_no_file_is_missed_by_the_index_or_by_a_witness() {
    let site = Site::with_one_segment();
    let lost = site.start(&[0..1, 1..2]).await;
    let (stream, mut search) = (stream_of(&lost), Search::default());
    crash(lost).await;
    fs::remove_dir_all(site.path("disk")).unwrap();
    search.witnessed.begun.insert(stream.clone());
    assert_eq!(site.search(search.clone()).await.1, [(0, None, Loss::Unclosed)]);
    search.witnessed.open.insert(stream.clone(), 2);
    assert_eq!(site.search(search.clone()).await.1, [(0, Some(2), Loss::Missing)]);
    search.witnessed.open.insert(stream.clone(), 0);
    assert_eq!(site.search(search).await.1, []);

    let next = site.start(&[2..3, 3..4]).await;
    decisions::index::add(&site.store, &[stream].into()).await.unwrap();
    stop(next).await;
    assert_eq!(site.logged().await, (vec![2, 3], vec![(0, None, Loss::Unclosed)]));
}

#[tokio::test]
async fn a_stream_that_begins_during_a_check_is_judged_by_what_the_witness_then_says() {
    let site = Site::with_one_segment();
    let log = site.start(&[0..1, 1..2]).await;
    let stream = stream_of(&log);
    decisions::index::add(&site.store, &[stream.clone()].into()).await.unwrap();
    let gaps = async |later: Witnessed| {
        let coverage = Search::default().check_live(&site.store, async || Ok(later)).await.unwrap();
        Vec::from_iter(coverage.gaps.iter().map(|gap| gap.loss))
    };
    let ended = Witnessed { begun: [stream.clone()].into(), ..Witnessed::default() };
    let open = |due| Witnessed { open: [(stream.clone(), due)].into(), ..ended.clone() };
    assert_eq!(gaps(open(0)).await, []);
    assert_eq!(gaps(open(2)).await, [Loss::Missing]);
    assert_eq!(gaps(ended.clone()).await, [Loss::Unclosed]);
    assert_eq!(gaps(Witnessed::default()).await, [Loss::Unclosed]);
}

#[tokio::test]
async fn a_stream_that_is_rewritten_with_its_closing_record_is_a_gap() {
    let site = Site::new();
    let log = site.start(&[0..2, 2..4]).await;
    let stream = stream_of(&log);
    stop(log).await;
    let last = site.files("store", ".parquet").pop().unwrap();
    let closing = site.files("store", "_closed").remove(0);
    let (old, new) = forge(&last, b"parquet-rs", b"Parquet-rs");
    forge(&closing, old.as_bytes(), new.as_bytes());
    let witnessed = Witnessed { logged: [(stream, 4)].into(), ..Witnessed::default() };
    let gaps = site.search(Search { witnessed, ..Search::default() }).await.1;
    assert_eq!(gaps, [(2, Some(4), Loss::Unchained), (4, None, Loss::Unclosed)]);
}

#[tokio::test]
async fn a_file_that_is_rewritten_before_a_chain_that_was_begun_again_is_a_gap() {
    let site = Site::new();
    crash(site.start(&[0..2, 2..4]).await).await;
    let first = site.files("disk", ".msgpack").remove(0);
    fs::rename(&first, site.path("aside")).unwrap();
    site.recover().await;
    fs::rename(site.path("aside"), &first).unwrap();
    site.recover().await;
    fs::remove_dir_all(site.path("disk")).unwrap();
    assert_eq!(site.logged().await, whole(0..4));
    forge(&site.files("store", ".parquet")[0], b"parquet-rs", b"Parquet-rs");
    assert_eq!(site.logged().await.1, [(0, Some(2), Loss::Unchained)]);
}

#[tokio::test]
async fn files_that_another_key_has_signed_pass_only_in_a_stream_from_before_signatures() {
    let site = Site::new();
    let log = site.start(&[0..2, 2..4]).await;
    let signer = stream_of(&log).to_string();
    stop(log).await;
    let folder = |stream: &str| site.path(&format!("store/decisions/day=2027-01-02/{stream}"));
    let [another, older] = [32, 8].map(|digits| format!("2027-01-02-000000000-a-{}", "0".repeat(digits)));
    fs::rename(folder(&signer), folder(&another)).unwrap();
    let gaps = [(0, Some(2), Loss::Unchained), (2, Some(4), Loss::Unchained), (4, None, Loss::Unclosed)];
    assert_eq!(site.logged().await.1, gaps);
    fs::rename(folder(&another), folder(&older)).unwrap();
    let (mut last, mut rewritten) = (String::new(), None);
    for file in site.files("store", ".parquet") {
        let (old, new) = rewrite_unsigned(&file, &older, rewritten);
        (last, rewritten) = (old, Some(new));
    }
    forge(&site.files("store", "_closed")[0], last.as_bytes(), rewritten.unwrap().as_bytes());
    assert_eq!(site.logged().await, whole(0..4));

    // L24. Anyone could have written that, even if the ledger knows its name.
    let [signer, older]: [Stream; 2] = [signer, older].map(|name| name.parse().unwrap());
    let witnessed = Witnessed { begun: [signer.clone(), older.clone()].into(), ..Witnessed::default() };
    let search = Search { witnessed, ..Search::default() };
    assert!(search.vouches_for(&site.store, &signer).await.unwrap());
    assert!(!search.vouches_for(&site.store, &older).await.unwrap());
}

/// Writes a file again as release 1.0 would have for this stream. Returns its old digest and its new one.
fn rewrite_unsigned(file: &Path, stream: &str, previous: Option<String>) -> (String, String) {
    use arrow_array::{RecordBatch, StringArray};
    use parquet::{
        arrow::{ArrowWriter, arrow_reader::ParquetRecordBatchReader},
        file::metadata::KeyValue,
    };

    let bytes = bytes::Bytes::from(fs::read(file).unwrap());
    let table = ParquetRecordBatchReader::try_new(bytes.clone(), 1024).unwrap().next().unwrap().unwrap();
    let (schema, mut columns, rows) = table.into_parts();
    columns[schema.index_of("stream").unwrap()] = Arc::new(StringArray::new_repeated(stream, rows));
    let mut writer = ArrowWriter::try_new(Vec::new(), schema.clone(), None).unwrap();
    writer.write(&RecordBatch::try_new(schema, columns).unwrap()).unwrap();
    writer.append_key_value_metadata(KeyValue::new("tribunal.previous".into(), previous));
    let rewritten = writer.into_inner().unwrap();
    let (old, new) = (Digest::of(&bytes).to_string(), Digest::of(&rewritten).to_string());
    fs::remove_file(file).unwrap();
    fs::write(file.to_str().unwrap().replace(&old, &new), rewritten).unwrap();
    (old, new)
}

#[tokio::test]
async fn a_damaged_segment_does_not_take_its_streams_secret_to_the_store() {
    for is_header_damaged in [false, true] {
        let site = Site::with_one_segment();
        crash(site.start(&[0..2, 2..4]).await).await;
        let segment = site.files("disk", ".msgpack").remove(0);
        let mut bytes = fs::read(&segment).unwrap();
        let secret = |bytes: &[u8]| bytes.windows(64).position(|it| it.iter().all(u8::is_ascii_hexdigit));
        let header_end = secret(&bytes).unwrap() + 64;
        let harmed = if is_header_damaged { 0 } else { bytes.len() - 1 };
        bytes[harmed] ^= 0x40;
        fs::write(&segment, &bytes).unwrap();
        site.recover().await;
        let stored = fs::read(&site.files("store", "_damaged")[0]).unwrap();
        assert!(secret(&stored).is_none() && stored[header_end..] == bytes[header_end..]);
    }
}

/// Changes a file and renames it to match. Returns its old digest and its new one.
fn forge(file: &Path, from: &[u8], to: &[u8]) -> (String, String) {
    let mut bytes = fs::read(file).unwrap();
    let (old, at) = (Digest::of(&bytes).to_string(), bytes.windows(from.len()).position(|it| it == from));
    bytes[at.unwrap()..][..to.len()].copy_from_slice(to);
    let new = Digest::of(&bytes).to_string();
    fs::remove_file(file).unwrap();
    fs::write(file.to_str().unwrap().replace(&old, &new), bytes).unwrap();
    (old, new)
}

#[tokio::test]
async fn a_segment_that_is_lost_after_a_crash_is_a_gap() {
    for (lost, gap) in
        [(0, (0, Some(2), Loss::Missing)), (1, (2, Some(4), Loss::Missing)), (2, (4, None, Loss::Unclosed))]
    {
        let site = Site::new();
        crash(site.start(&[0..2, 2..4, 4..6]).await).await;
        // An idle writer may have begun an empty fourth segment, which goes with the third.
        let segments = site.files("disk", ".msgpack");
        let end = if lost == 2 { segments.len() } else { lost + 1 };
        segments[lost..end].iter().for_each(|segment| fs::remove_file(segment).unwrap());
        site.recover().await;
        assert_eq!(site.logged().await.1, [gap]);
    }
}

/// The segments of `0..2` and `2..4` as a loss of power leaves them, if the second had yet to be given its name.
async fn with_an_unnamed_segment(site: &Site) -> [PathBuf; 2] {
    let log = site.start(&[0..2, 2..4]).await;
    let stream = stream_of(&log);
    eventually(|| site.files("disk", ".msgpack").len() == 3).await;
    crash(log).await;
    let [first, second, third] = site.files("disk", ".msgpack").try_into().unwrap();
    let draft = first.with_file_name(format!(".draft.{stream}.{:012}", 0));
    fs::remove_file(third).unwrap();
    forget_its_continuing(&second);
    fs::rename(second, &draft).unwrap();
    [first, draft]
}

#[tokio::test]
async fn segments_that_are_long_enough_to_be_used_again_hold_each_decision_once_and_leave_no_file_after_a_crash()
 {
    let site = Site::new();
    let log = site.start(&[]).await;
    let busy = async {
        for first in (0..5).map(|group| group * 30_000) {
            record(&log, first..first + 30_000).await.unwrap();
            eventually(|| log.counts().stored.get() == first + 30_000).await;
        }
        // The shipping must not be cut off in the middle of a step, which would go on beside the recovery.
        eventually(|| {
            log.counts().waiting.get() == 0 && site.files("disk", &format!(".{:012}.", 120_000)).is_empty()
        })
        .await;
    };
    tokio::select! {
        () = log.ship() => unreachable!(),
        () = busy => {}
    }
    crash(log).await;
    site.recover().await;
    assert_eq!((site.logged().await, site.files("disk/decisions", "")), (whole(0..150_000), Vec::new()));
}

/// Puts zeros in place of a segment's last entry, which is the mark that it was continued.
fn forget_its_continuing(segment: &Path) {
    let mut bytes = fs::read(segment).unwrap();
    let mark = rmp_serde::to_vec("Continued").unwrap();
    let entry = rmp_serde::to_vec(&(crc32fast::hash(&mark), serde_bytes::Bytes::new(&mark))).unwrap();
    let at = bytes.windows(entry.len()).position(|it| it == entry).unwrap();
    bytes[at..].fill(0);
    fs::write(segment, bytes).unwrap();
}

#[tokio::test]
async fn a_segment_counts_without_its_name_once_the_one_before_says_that_it_was_continued() {
    let site = Site::new();
    with_an_unnamed_segment(&site).await;
    site.recover().await;
    assert_eq!((site.logged().await, site.files("disk/decisions", "")), (whole(0..4), Vec::new()));
}

#[tokio::test]
async fn an_unnamed_segment_is_dropped_if_the_one_before_was_never_continued_and_is_missed_if_that_was() {
    let site = Site::new();
    forget_its_continuing(&with_an_unnamed_segment(&site).await[0]);
    site.recover().await;
    assert_eq!((site.logged().await, site.files("disk/decisions", "")), (whole(0..2), Vec::new()));

    let site = Site::new();
    fs::remove_file(&with_an_unnamed_segment(&site).await[1]).unwrap();
    site.recover().await;
    assert_eq!(site.logged().await, (vec![0, 1], vec![(2, None, Loss::Unclosed)]));
}

#[tokio::test]
async fn a_damaged_segment_gives_up_what_it_can_and_is_never_called_whole() {
    let harms: [fn(&mut Vec<u8>, usize); 2] = [|bytes, at| bytes[at] ^= 1, |bytes, at| bytes.truncate(at)];
    for harm in harms {
        let site = Site::with_one_segment();
        crash(site.start(&[0..2, 2..4]).await).await;
        let segment = site.files("disk", ".msgpack").remove(0);
        let mut bytes = fs::read(&segment).unwrap();
        let last = bytes.iter().rposition(|&byte| byte != 0).unwrap();
        harm(&mut bytes, last);
        fs::write(&segment, &bytes).unwrap();
        site.recover().await;
        assert_eq!(site.logged().await, (vec![0, 1], vec![(2, None, Loss::Unclosed)]));
        let header = 64 + bytes.windows(64).position(|it| it.iter().all(u8::is_ascii_hexdigit)).unwrap();
        bytes[..header].fill(0);
        assert_eq!(fs::read(&site.files("store", "_damaged")[0]).unwrap(), bytes);
        assert_eq!(site.settings.counts.damaged.get(), 1);
    }
}

#[tokio::test]
async fn an_old_disk_neither_repeats_decisions_nor_hides_a_loss() {
    for site in [Site::new(), Site::with_one_segment()] {
        let log = site.start(&[0..2, 2..4]).await;
        // The copy must not race with the writer's move to a new segment.
        eventually(|| site.settings.file_every == Duration::MAX || site.files("disk", ".msgpack").len() == 3)
            .await;
        copy(&site.path("disk"), &site.path("backup"));
        record(&log, 4..6).await.unwrap();
        crash(log).await;
        let swap_in = |name: &str| {
            fs::remove_dir_all(site.path("disk")).ok();
            fs::rename(site.path(name), site.path("disk")).unwrap();
        };
        fs::rename(site.path("disk"), site.path("true")).unwrap();
        copy(&site.path("backup"), &site.path("second backup"));

        swap_in("backup");
        site.recover().await;
        assert_eq!(site.logged().await, (vec![0, 1, 2, 3], vec![(4, None, Loss::Unclosed)]));
        for disk in ["true", "second backup"] {
            swap_in(disk);
            site.recover().await;
            assert_eq!(site.logged().await, whole(0..6));
        }
    }
}

#[tokio::test]
async fn an_old_image_of_a_disk_cannot_close_a_stream_early() {
    let site = Site::with_one_segment();
    let log = site.start(&[0..1, 1..2]).await;
    let segment = site.files("disk", ".msgpack").remove(0);
    let image = fs::read(&segment).unwrap();
    // A second name keeps the file's identity, as an image of the whole disk would.
    fs::hard_link(&segment, site.path("image")).unwrap();
    record(&log, 2..4).await.unwrap();
    stop(log).await;
    fs::remove_file(&site.files("store", "_closed")[0]).unwrap();
    fs::remove_dir_all(site.path("disk/sent")).unwrap();

    fs::write(site.path("image"), image).unwrap();
    fs::rename(site.path("image"), segment).unwrap();
    site.recover().await;
    assert_eq!(site.logged().await, (vec![0, 1, 2, 3], vec![(4, None, Loss::Unclosed)]));
}

#[tokio::test]
async fn a_recovered_closing_record_yields_to_what_the_ledger_was_told() {
    let site = Site::with_one_segment();
    let log = site.start(&[0..1, 1..2]).await;
    let (stream, segment) = (stream_of(&log), site.files("disk", ".msgpack").remove(0));
    let image = fs::read(&segment).unwrap();
    record(&log, 2..4).await.unwrap();
    let logged = log.progress().pop().unwrap().logged;
    crash(log).await;
    fs::write(segment, image).unwrap();
    site.recover().await;

    let gaps = async |witnessed| site.search(Search { witnessed, ..Search::default() }).await.1;
    let told = |logged| Witnessed { logged: [(stream.clone(), logged)].into(), ..Witnessed::default() };
    assert_eq!(gaps(told(logged)).await, [(2, None, Loss::Unclosed)]);
    assert_eq!(gaps(told(2)).await, []);
    let open = Witnessed { open: [(stream.clone(), logged)].into(), ..told(0) };
    assert_eq!(gaps(open).await, [(2, Some(4), Loss::Missing)], "an open stream has not ended");
}

#[tokio::test]
async fn a_stream_that_a_dead_disk_ends_keeps_its_own_count() {
    let site = Site::with_one_segment();
    let log = site.start(&[0..1, 1..3]).await;
    let ended = Progress { stream: stream_of(&log), logged: 3, ended: true };
    fs::remove_dir_all(&site.settings.folder).unwrap();
    eventually(|| stream_of(&log) != ended.stream).await;
    let open = Progress { stream: stream_of(&log), logged: 0, ended: false };
    assert_eq!(log.progress(), [ended, open]);
}

#[tokio::test]
async fn nothing_is_confirmed_into_a_folder_that_was_deleted_or_replaced() {
    let harms: [fn(&Path); 2] = [
        |folder| fs::remove_dir_all(folder).unwrap(),
        |folder| {
            fs::rename(folder, folder.with_extension("old")).unwrap();
            copy(&folder.with_extension("old"), folder);
        },
    ];
    for harm in harms {
        let site = Site::with_one_segment();
        let log = site.start(&[]).await;
        let first = stream_of(&log);
        harm(&site.settings.folder);
        let confirmed = record(&log, 0..1).await.is_ok();
        eventually(|| stream_of(&log) != first && log.is_writable()).await;
        record(&log, 1..2).await.unwrap();
        stop(log).await;
        assert_eq!(site.logged().await.0, if confirmed { vec![0, 1] } else { vec![1] });
    }
}

#[tokio::test]
async fn a_store_that_is_put_back_is_sent_again_what_it_has_lost() {
    let site = Site::new();
    stop(site.start(&[0..2, 2..4]).await).await;
    copy(&site.path("store"), &site.path("backup"));
    stop(site.start(&[4..6, 6..8]).await).await;
    let files = site.files("store/decisions", "");
    fs::remove_dir_all(site.path("store")).unwrap();
    fs::rename(site.path("backup"), site.path("store")).unwrap();
    assert_eq!(site.logged().await, whole(0..4));

    let log = site.start(&[]).await;
    let close_when_restored = async {
        eventually(|| files.iter().all(|file| file.exists())).await;
        log.close();
    };
    tokio::join!(log.ship(), close_when_restored);
    assert_eq!(site.logged().await, whole(0..8));
}

#[tokio::test]
async fn a_broken_outbox_is_passed_by() {
    let site = Site::new();
    let log = site.start(&[0..1, 1..2]).await;
    fs::remove_dir_all(&site.settings.outbox).unwrap();
    fs::write(&site.settings.outbox, "not a folder").unwrap();
    stop(log).await;
    assert_eq!(site.logged().await, whole(0..2));
}

#[tokio::test]
async fn files_wait_for_the_store_and_a_damaged_or_unreadable_one_holds_up_no_other() {
    let site = Site::new();
    fs::write(site.path("store/decisions"), "not a folder").unwrap();
    stop(site.start(&[0..2, 2..4, 4..6]).await).await;
    assert_eq!(site.settings.counts.waiting.get(), 6);
    fs::remove_file(site.path("store/decisions")).unwrap();

    let waiting = site.files("disk/outbox", ".parquet");
    fs::rename(&waiting[0], site.path("aside")).unwrap();
    std::os::unix::fs::symlink(&waiting[0], &waiting[0]).unwrap();
    fs::write(&waiting[1], "damaged").unwrap();
    site.recover().await;
    assert_eq!(site.logged().await, (vec![4, 5], vec![(0, Some(4), Loss::Missing)]));
    assert_eq!(site.settings.counts.damaged.get(), 1);
    let kept = site.files("store", "_damaged").into_iter().map(|file| fs::read(file).unwrap());
    assert_eq!(Vec::from_iter(kept), [b"damaged"], "it is kept, in case more can be saved");

    fs::rename(site.path("aside"), &waiting[0]).unwrap();
    site.recover().await;
    assert_eq!(site.logged().await, (vec![0, 1, 4, 5], vec![(2, Some(4), Loss::Missing)]));
}

#[tokio::test]
async fn a_sample_of_recent_applicants_has_each_once_and_no_token_crowds_another_out() {
    let site = Site::new();
    let log = site.start(&[0..500, 0..20]).await;
    let loan = Decision {
        token: "broker",
        application: [("amount", 900.0)].into_iter().collect(),
        cutoff: Some(0.2),
        ..decision("11")
    };
    let refused = Decision { token: "broker", outcome: Err("unknown customer"), ..decision("x") };
    let superseded = Decision { application: [("amount", 100.0)].into_iter().collect(), ..loan.clone() };
    let card = Decision { token: "cards", product: Some("card"), is_products_cutoff: true, ..loan.clone() };
    let auto = Decision { token: "dealer", product: Some("auto"), ..loan.clone() };
    log.record(
        [superseded, loan, refused, card, auto, Decision { token: "operator", ..decision("12") }].into_iter(),
    )
    .await
    .unwrap();
    stop(log).await;

    let sample = async |days_later: u64, most| {
        let unix_ms = MIDNIGHT_US as u64 / 1000 + days_later * 86_400_000;
        recent::sample(&site.store, &Witnessed::default(), (unix_ms, 7), most).await.unwrap()
    };
    let (all, few) = (sample(6, 1000).await, sample(0, 5).await);
    assert_eq!((all.len(), all["branch"].len(), &few["branch"][..]), (4, 500, &all["branch"][..5]));
    let loan = recent::Application {
        customer: 11u64.into(),
        fields: vec![("amount".into(), 900.0)],
        product: None,
        cutoff: Some(0.2),
    };
    assert_eq!(few["broker"], [loan]);
    let asked = |token: &str| (few[token][0].product.as_deref(), few[token][0].cutoff);
    assert_eq!([asked("cards"), asked("dealer")], [(Some("card"), None), (Some("auto"), Some(0.2))]);
    assert!(sample(7, 1000).await.is_empty());
}

#[tokio::test]
async fn a_file_whose_rows_name_another_stream_is_forged_even_where_no_signature_is_due() {
    let site = Site::new();
    stop(site.start(&[0..2, 2..4]).await).await;
    let file = &site.files("store", ".parquet")[0];
    let folder = site.path("store/decisions/day=2020-01-02/2020-01-02-000000000-old-0000000000000000");
    fs::create_dir_all(&folder).unwrap();
    copy(file, &folder);
    assert_eq!(site.logged().await.1, [(0, Some(2), Loss::Unchained), (2, None, Loss::Unclosed)]);
}
