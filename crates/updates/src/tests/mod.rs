//! One member's embedders, on a store, disks and a clock that the tests control.

mod ages;
mod backlogs;
mod commits;
mod copying;
mod cursors;
mod forks;
mod ids;
mod joining;
mod journals;
mod late_journals;
mod lost_ids;
mod parted;
mod placing;
mod repair_schedules;
mod repairs;
mod restores;
mod settling;
mod skipping;
mod storeless;
mod takeovers;
mod tally;
mod thinning;
mod waiting;

use std::{
    collections::{BTreeMap, HashSet},
    ops::Range,
    path::Path,
    sync::{Arc, LazyLock},
    time::Duration,
};

use anyhow::{Result, bail};
use bytes::Bytes;
use charter::{CustomerKey, Digest, Erasure, ErasureBounds, LogCursor, Secret};
use data::{Description, Preprocessing, RowBinner, Rows, Source};
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::{
    pretend::{PretendClock, PretendDisk, PretendStore},
    rule::{Contains, History, Hold, Value},
    *,
};

const DAY: Duration = Duration::from_hours(24);
const MEMBER: &str = "payroll";

type Backup = BTreeMap<String, Bytes>;

#[derive(Default)]
struct TestStore {
    objects: PretendStore,
    calls: Mutex<Vec<String>>,
    is_held: Mutex<bool>,
    is_unreadable: Mutex<bool>,
    keeps_intents: Mutex<bool>,
    /// A read of a whole pack waits for this lock, and then fails if it holds `true`.
    packs_fail: tokio::sync::Mutex<bool>,
    /// After so many more puts and deletes, all of them fail. Claims and intents do not count.
    writes_left: Mutex<Option<usize>>,
    /// Each put of a batch succeeds, and the batch is gone at once.
    loses_batches: Mutex<bool>,
    /// The puts that failed, which may yet land.
    late: Mutex<Backup>,
    /// What the next listings of the log show in place of the truth. Such a store is a folder.
    listings: Mutex<Option<Vec<Vec<String>>>>,
    /// Draws how often each call lets other tasks go first.
    delays: Mutex<Option<ChaCha8Rng>>,
    settling: Mutex<Duration>,
}

impl TestStore {
    async fn delay(&self) {
        let turns = self.delays.lock().as_mut().map_or(0, |random| random.random_range(0..6));
        for _ in 0..turns {
            tokio::task::yield_now().await;
        }
    }

    async fn write(&self, name: &str) -> Result<()> {
        self.delay().await;
        match &mut *self.writes_left.lock() {
            _ if name.starts_with(shelf::WRITER) => {}
            Some(0) => bail!("the store is away"),
            Some(left) => *left -= 1,
            None => {}
        }
        Ok(())
    }
}

impl Objects for TestStore {
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<()>> {
        self.calls.lock().push(if name.starts_with(shelf::WRITER) { "put intent" } else { "put" }.into());
        async move {
            self.write(name)
                .await
                .inspect_err(|_| _ = self.late.lock().insert(name.into(), bytes.clone()))?;
            if name.starts_with(shelf::LOG) && *self.loses_batches.lock() {
                return Ok(());
            }
            self.objects.put(name, bytes).await
        }
        .boxed()
    }

    fn get<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Option<Bytes>>> {
        self.calls.lock().push(format!("get {name}"));
        async move {
            if name.starts_with(shelf::PACKS) && *self.packs_fail.lock().await {
                bail!("the pack is away");
            }
            self.objects.get(name).await
        }
        .boxed()
    }

    fn get_part<'a>(&'a self, name: &'a str, range: Range<u64>) -> BoxFuture<'a, Result<Option<Bytes>>> {
        self.calls.lock().push(format!("part {name}"));
        self.objects.get_part(name, range)
    }

    fn list<'a>(&'a self, folder: &'a str) -> BoxFuture<'a, Result<Vec<String>>> {
        if *self.is_unreadable.lock() {
            return async { bail!("the store is away") }.boxed();
        }
        self.calls.lock().push(format!("list {folder}"));
        match self.listings.lock().as_mut().filter(|_| folder == shelf::LOG).and_then(Vec::pop) {
            Some(names) => async { Ok(names) }.boxed(),
            None => self.delay().then(|()| self.objects.list(folder)).boxed(),
        }
    }

    fn delete<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<()>> {
        async move {
            self.write(name).await?;
            anyhow::ensure!(!*self.keeps_intents.lock(), "the deletion has failed");
            self.objects.delete(name).await
        }
        .boxed()
    }

    fn is_held(&self) -> BoxFuture<'_, Result<bool>> {
        async { Ok(*self.is_held.lock()) }.boxed()
    }

    fn settling(&self) -> Duration {
        *self.settling.lock()
    }

    fn lists_in_order(&self) -> bool {
        self.listings.lock().is_none()
    }
}

#[derive(Default)]
struct Member {
    store: Arc<TestStore>,
    clock: Arc<PretendClock>,
    is_bank: bool,
    key: Option<charter::PublicKey>,
}

impl Member {
    async fn on(&self, disk: &Arc<PretendDisk>) -> UpdateLog {
        let log = self.open(disk).await;
        log.look().await.unwrap();
        log
    }

    async fn open(&self, disk: &Arc<PretendDisk>) -> UpdateLog {
        let surroundings =
            Surroundings { store: self.store.clone(), disk: disk.clone(), clock: self.clock.clone() };
        let settings = Settings {
            own_key: self.key.clone(),
            is_bank: self.is_bank,
            journal_kept_for: 7 * DAY,
            ..Settings::default()
        };
        UpdateLog::open(surroundings, settings).await
    }

    /// On a new disk.
    async fn embedder(&self) -> UpdateLog {
        self.on(&Arc::default()).await
    }

    async fn view(&self) -> LogView {
        LogView::read_from(self.store.clone(), &LogCursor::EMPTY).await.unwrap()
    }

    /// The customer's rows in the store, dead ones too.
    async fn stored(&self, customer: &str) -> Vec<LoggedRow> {
        let view = self.view().await.with_dead_rows(&HashSet::from([key(customer)]), 0).await.unwrap();
        view.index().history(&key(customer))
    }

    fn backup(&self) -> Backup {
        self.store.objects.0.lock().clone()
    }

    /// A backup without the claims and intents.
    fn contents(&self) -> Backup {
        self.backup().into_iter().filter(|(name, _)| !name.starts_with(shelf::WRITER)).collect()
    }

    fn restore(&self, backup: &Backup) {
        self.store.objects.0.lock().clone_from(backup);
    }

    fn copy_in(&self, backup: &Backup) {
        self.store.objects.0.lock().extend(backup.clone());
    }

    fn names(&self, folder: &str) -> Vec<String> {
        self.backup().into_keys().filter(|name| name.starts_with(folder)).collect()
    }

    /// Those that still have IDs.
    fn intents(&self) -> Vec<String> {
        let is_open = |(name, bytes): &(String, Bytes)| !bytes.is_empty() && !name.contains("/claim-");
        self.backup()
            .into_iter()
            .filter(|it| it.0.starts_with(shelf::WRITER) && is_open(it))
            .map(|it| it.0)
            .collect()
    }

    fn wait(&self, time: Duration) {
        *self.clock.uptime.lock() += time;
    }

    /// Like [`Self::cut_short`], but its intent is lost, as in a restore. So a retry gets another position.
    async fn hold_up(&self, log: &UpdateLog, submission: Submission) -> Backup {
        let late = self.cut_short(log, submission).await;
        self.store.objects.0.lock().retain(|name, _| !name.starts_with(shelf::WRITER));
        late
    }

    /// Returns the put of its batch, which has not landed.
    async fn cut_short(&self, log: &UpdateLog, submission: Submission) -> Backup {
        *self.store.writes_left.lock() = Some(0);
        log.append(&[submission]).await.unwrap_err();
        *self.store.writes_left.lock() = None;
        std::mem::take(&mut self.store.late.lock())
    }
}

fn key(customer: &str) -> CustomerKey {
    CustomerKey::of(customer)
}

/// Rows are written as `customer,debt`, with spaces between them.
fn pieces(rows: &str) -> Vec<Rows> {
    read(format!("customer_id,debt\n{}\n", rows.replace(' ', "\n")))
}

fn read(csv: String) -> Vec<Rows> {
    static BINNER: LazyLock<RowBinner> = LazyLock::new(|| {
        let file = tempfile::Builder::new().suffix(".csv").tempfile().unwrap();
        std::fs::write(&file, "customer_id,debt\nann,1\nbob,2\n").unwrap();
        RowBinner::new(Preprocessing::fit(&Source::at(file.path()).unwrap(), false).unwrap())
    });
    let source = Description::default().open_rows(Path::new("rows"), csv.into()).unwrap();
    source.whole_rows(false, &BINNER, PART_ROWS).unwrap()
}

/// A submission of these rows, whose ID is their digest.
fn rows(rows: &str) -> Submission {
    Submission::of_rows(Digest::of(rows.as_bytes()), Digest::of(rows.as_bytes()), &pieces(rows))
}

fn withdrawal(customer: &str) -> Submission {
    let csv = format!("customer_id,debt,__deleted\n{customer},,true\n");
    Submission::of_rows(Digest::of(csv.as_bytes()), Digest::default(), &read(csv))
}

fn many(count: usize) -> Submission {
    rows(&Vec::from_iter((0..count).map(|it| format!("c{it},{it}"))).join(" "))
}

fn erasure(id: &str, customer: &str) -> Submission {
    let sign = |name, customers, ends, _| sign(name, customers, ends);
    Submission::of_erasures(Digest::of(id.as_bytes()), Digest::default(), vec![key(customer)], sign)
}

fn sign(name: Digest, customers: Vec<CustomerKey>, ends: u64) -> Erasure {
    let bounds = [(MEMBER.into(), ErasureBounds { ends, after: None })].into();
    Erasure::sign(name, customers, bounds, &Secret::new([0; 32]))
}

async fn send(log: &UpdateLog, submission: Submission) -> u64 {
    match log.append(&[submission]).await.unwrap()[..] {
        [Appended::At(position)] => position,
        ref refusal => panic!("{refusal:?}"),
    }
}

fn cursor(log: &UpdateLog) -> LogCursor {
    log.index().cursor().clone()
}

/// The position of the row that is served if no table has the customer. Its cells must be there.
async fn served(log: &UpdateLog, customer: &str) -> Option<u64> {
    log.look().await.unwrap();
    let row = {
        let index = log.index();
        let rows = index.history(&key(customer));
        let history = History::new(&key(customer), &rows, &*index, index.register(), MEMBER);
        let Value::Row(&row) = history.value(&Contains::NOTHING, Hold::Nothing) else { return None };
        row
    };
    let fetched = log.rows(&[row]).await.unwrap();
    assert!(fetched.iter().flat_map(|it| it.rows.customers()).map(|it| it.key()).eq([key(customer)]));
    Some(row.position)
}
