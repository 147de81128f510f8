//! Seeded schedules of the bank's submissions, backups, restores and repairs, which make the command's own choices.
//!
//! A restore may spare either journal, a journal may have missed some days, and the gateways may forget how far the log
//! had come. The operator lists all that was sent since the backup, and tells the truth, but seldom all of it. A repair
//! must then fail, or leave each customer on their latest row.
//!
//! `SCHEDULES=20000 cargo test -p updates repair_schedules` searches further.

use std::collections::BTreeSet;

use charter::CustomerId;
use rand::{SeedableRng, seq::IndexedRandom};

use super::{repairs::bank, *};
use crate::repair::{Call, FirstAt, Kept, LostFile, Order};

const CUSTOMERS: [&str; 3] = ["ann", "bob", "cy"];

type File = BTreeMap<&'static str, u32>;

#[derive(Clone, Debug)]
enum Change {
    Rows(File),
    Erasure(&'static str),
}

fn text_of(file: &File) -> String {
    Vec::from_iter(file.iter().map(|(customer, debt)| format!("{customer},{debt}"))).join(" ")
}

pub(super) fn kept() -> Kept {
    static BINS: LazyLock<Arc<Preprocessing>> = LazyLock::new(|| {
        let table =
            Description::default().open_rows(Path::new("rows"), "customer_id,debt\n1,1\n2,2\n".into());
        Preprocessing::fit(&table.unwrap(), false).unwrap().into()
    });
    Kept { member: MEMBER.into(), tables: BTreeSet::new(), preprocessing: BINS.clone() }
}

pub(super) fn erasing(
    id: Digest,
    customers: Vec<CustomerKey>,
    lost: Option<&repair::LostErasure>,
) -> Submission {
    Submission::erasing([id, id], customers, lost, |name, customers, own, origin| {
        Erasure::sign_at(Some(origin), name, customers, [(MEMBER.into(), own)].into(), &Secret::new([0; 32]))
    })
}

/// What the operator hands in.
#[derive(Debug, Default)]
struct List {
    erase: Vec<CustomerId>,
    erased_at: Vec<FirstAt>,
    files: Vec<File>,
    first_at: Vec<FirstAt>,
}

struct World {
    bank: Member,
    random: ChaCha8Rng,
    disks: [Arc<PretendDisk>; 2],
    /// The first embedder, and the second unless it is stopped.
    logs: Vec<UpdateLog>,
    /// What the gateways know of.
    floor: LogCursor,
    /// The store, the floor, and how many changes there were.
    backup: (Backup, LogCursor, usize),
    /// All that was acknowledged, with the positions.
    changes: Vec<(u64, Change)>,
    /// How many changes there were at the last restore, until that is repaired.
    restored_after: Option<usize>,
    /// Those whom a repair may have left unknown, since it was not told when they were erased or when they returned.
    undated: BTreeSet<&'static str>,
    /// The positions of the changes that the store has never lacked once the journals had put back theirs.
    never_lost: BTreeSet<u64>,
    story: Vec<String>,
    /// How many repairs passed as they were first given, by whether there was a gap and whether anything was put back.
    passed: BTreeMap<(bool, bool), usize>,
}

impl World {
    fn id(&mut self) -> Digest {
        *self.bank.clock.unix_us.lock() += 1_000_000;
        Digest::of_json(&self.random.random::<u64>())
    }

    async fn start(&mut self) {
        let log = self.bank.open(&self.disks[self.logs.len()]).await;
        log.show(&self.floor);
        self.logs.push(log);
        self.settle().await;
    }

    async fn settle(&mut self) {
        for log in self.logs.iter().chain(&self.logs) {
            log.show(&self.floor);
            log.look().await.unwrap();
            self.floor = self.floor.union(&cursor(log));
        }
    }

    async fn change(&mut self, change: Change) {
        let id = self.id();
        let submission = match &change {
            Change::Rows(file) => Submission { id, ..rows(&text_of(file)) },
            Change::Erasure(customer) => erasing(id, vec![key(customer)], None),
        };
        let position = send(&self.logs[0], submission).await;
        self.story.push(format!("{change:?} at {position}"));
        self.never_lost.insert(position);
        self.changes.push((position, change));
        self.settle().await;
    }

    async fn restore(&mut self) {
        self.id();
        self.logs.clear();
        self.bank.restore(&self.backup.0);
        let fates @ [first, second, floor] = [0.7, 0.3, 0.5].map(|lost| self.random.random_bool(lost));
        self.story.push(format!("restore, losing the journals and the floor: {fates:?}"));
        for (disk, _) in self.disks.iter().zip([first, second]).filter(|it| it.1) {
            disk.files.lock().clear();
        }
        if floor {
            self.floor = self.backup.1.clone();
        }
        self.start().await;
        self.start().await;
        let index = self.logs[0].index();
        self.never_lost.retain(|&it| !index.customers_at(it).is_empty());
        self.restored_after = Some(self.changes.len());
    }

    /// With `tells_all`, it has every position. Otherwise it has none, or only the first few.
    fn list(&mut self, tells_all: bool) -> List {
        let (mut list, lost) = (List::default(), &self.changes[self.backup.2..self.restored_after.unwrap()]);
        let dated = if tells_all { lost.len() } else { self.random.random_range(0..=lost.len()) };
        for (at, (position, change)) in lost.iter().enumerate() {
            let said = if at < dated { FirstAt::Position(*position) } else { FirstAt::Newer };
            match change {
                Change::Rows(file) => _ = (list.files.push(file.clone()), list.first_at.push(said)),
                Change::Erasure(it) => _ = (list.erase.push(it.parse().unwrap()), list.erased_at.push(said)),
            }
        }
        if !tells_all && self.random.random_bool(0.5) {
            (list.first_at, list.erased_at) = Default::default();
            // An archive has merged the first file with one from before the backup.
            let earlier = self.changes[..self.backup.2].choose(&mut self.random);
            let earlier = earlier.filter(|(position, _)| self.never_lost.contains(position));
            if let (Some((_, Change::Rows(earlier))), Some(first)) = (earlier, list.files.first_mut()) {
                *first = earlier.clone().into_iter().chain(first.clone()).collect();
            }
        }
        list
    }

    /// Does what the command and the intake do.
    async fn hand_in(&mut self, list: &List) -> Result<()> {
        let texts = Vec::from_iter(list.files.iter().map(text_of));
        let digests = Vec::from_iter(texts.iter().map(|it| Digest::of(it.as_bytes())));
        let order = Order::new(&list.erase, &list.erased_at, &digests, &list.first_at)?;
        let lost = self.logs[0].index().gap();
        let (after, calls) = order.calls(lost)?;
        for call in calls {
            let (id, log) = (self.id(), &self.logs[0]);
            match call {
                Call::Erase(customers, erased_at) => {
                    let (lost, mut dated) = (log.lost_erasure(MEMBER, after, erased_at)?, BTreeMap::new());
                    let mut due = BTreeSet::new();
                    for customer in customers.iter().map(CustomerId::key) {
                        lost.dated(&log.index(), &customer, &mut dated);
                        let Ok(is_due) = lost.is_due(&log.index(), &customer) else { bail!("in doubt") };
                        due.extend(is_due.then_some(customer));
                    }
                    log.store_erasures(dated.into_values().collect()).await?;
                    if !due.is_empty() {
                        send(log, erasing(id, due.into_iter().collect(), Some(&lost))).await;
                    }
                }
                Call::HandIn(at, first_at) => {
                    let file = LostFile { id, body: digests[at], pieces: pieces(&texts[at]), first_at };
                    let (position, submission) = log.place(&kept(), after, file).await?;
                    if submission.rows() > 0 {
                        send(log, submission).await;
                    }
                    let outranking =
                        |it: &&str| log.index().outranking(MEMBER, digests[at], position, &key(it));
                    let outranked_by = Vec::from_iter(list.files[at].keys().filter_map(outranking));
                    anyhow::ensure!(order.lists_after(at, &outranked_by), "outranked");
                }
            }
        }
        self.logs[0].write_off(lost.unwrap_or(Loss { first: 0, last: 0 }), false).await.map(drop)
    }

    async fn repair(&mut self) {
        let kind = {
            let index = self.logs[0].index();
            (index.gap().is_some(), index.recovered().is_some())
        };
        let tells_all = self.random.random_bool(0.3);
        let list = self.list(tells_all);
        let outcome = self.hand_in(&list).await;
        self.story.push(format!("repair {:?} with {list:?}: {outcome:?}", kind));
        if !tells_all {
            let erased = self.changes.iter().filter_map(|(_, it)| match it {
                Change::Erasure(customer) => Some(*customer),
                Change::Rows(_) => None,
            });
            self.undated.extend(erased);
        }
        match outcome {
            Ok(()) => *self.passed.entry(kind).or_default() += 1,
            Err(_) => {
                let list = self.list(true);
                let outcome = self.hand_in(&list).await;
                assert!(
                    outcome.is_ok(),
                    "true positions are refused: {outcome:?}\n{}",
                    self.story.join("\n")
                );
            }
        }
        self.settle().await;
        for customer in CUSTOMERS {
            self.check(customer).await;
        }
        self.restored_after = None;
        self.back_up();
    }

    fn back_up(&mut self) {
        self.story.push("back up".into());
        self.backup = (self.bank.backup(), self.floor.clone(), self.changes.len());
    }

    async fn check(&self, customer: &'static str) {
        let latest = self.changes.iter().rev().find_map(|(_, change)| match change {
            Change::Rows(file) => file.get(customer).map(|&debt| Some(debt)),
            Change::Erasure(erased) => (*erased == customer).then_some(None),
        });
        let (log, story) = (&self.logs[0], self.story.join("\n"));
        let (row, is_withheld) = {
            let index = log.index();
            let rows = index.history(&key(customer));
            let history = History::new(&key(customer), &rows, &*index, index.register(), MEMBER);
            match history.value(&Contains::NOTHING, Hold::Nothing) {
                Value::Row(&row) => (Some(row), false),
                other => (None, other == Value::Withheld),
            }
        };
        let served = log.rows(row.as_slice()).await.unwrap().pop().map(|it| it.rows.digits_of_numbers(0)[0]);
        let is_excused = served.is_none() && (is_withheld || self.undated.contains(customer));
        let due = latest.flatten().map(|debt| debt * 100_000);
        assert!(served == due || is_excused, "{customer} has {served:?}, and not {due:?}:\n{story}");
    }

    async fn play(seed: u64) -> BTreeMap<(bool, bool), usize> {
        let mut world = World {
            bank: bank(),
            random: ChaCha8Rng::seed_from_u64(seed),
            disks: Default::default(),
            logs: Vec::new(),
            floor: LogCursor::EMPTY,
            backup: Default::default(),
            changes: Vec::new(),
            restored_after: None,
            undated: BTreeSet::new(),
            never_lost: BTreeSet::new(),
            story: vec![format!("seed {seed}")],
            passed: BTreeMap::new(),
        };
        *world.bank.clock.unix_us.lock() = EPOCH_UNIX_US + 1_000_000_000;
        world.start().await;
        for _ in 0..30 {
            world.step(seed % 2 == 1).await;
        }
        world.passed
    }

    async fn step(&mut self, has_erasures: bool) {
        let customer = *CUSTOMERS.choose(&mut self.random).unwrap();
        match (self.random.random_range(0..16), self.restored_after) {
            (0..2, None) => self.back_up(),
            (0..6, Some(_)) => self.repair().await,
            (6..8, _) => self.restore().await,
            // The journals have put everything back, and nobody repairs anything.
            (8, Some(_))
                if self.changes[self.backup.2..].iter().all(|it| self.never_lost.contains(&it.0)) =>
            {
                self.restored_after = None;
            }
            (9..11, _) if self.logs.len() == 2 => self.logs.truncate(1),
            (9, _) => self.start().await,
            (11, _) if has_erasures => self.change(Change::Erasure(customer)).await,
            _ => {
                let customers = [customer, *CUSTOMERS.choose(&mut self.random).unwrap()];
                let file = customers.map(|it| (it, self.random.random_range(1..5))).into();
                self.change(Change::Rows(file)).await;
            }
        }
    }
}

#[tokio::test]
async fn a_repair_that_is_told_the_truth_fails_or_leaves_each_customer_on_their_latest_row() {
    let mut passed = BTreeMap::<_, usize>::new();
    for seed in 0..std::env::var("SCHEDULES").map_or(400, |it| it.parse().unwrap()) {
        for (kind, count) in World::play(seed).await {
            *passed.entry(kind).or_default() += count;
        }
    }
    println!("{passed:?}");
    assert_eq!(passed.len(), 4, "some kind of repair never passes: {passed:?}");
}
