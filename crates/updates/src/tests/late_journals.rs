//! A customer's erasures and returns, which the bank's store loses and its journals bring back in any order.

use rand::SeedableRng;

use super::{thinning::needs, *};
use crate::tables::MembersLog;

/// One of the bank's changes to Ann.
struct Change {
    erases: bool,
    position: u64,
    /// Its journal has this change and no other.
    disk: Arc<PretendDisk>,
}

impl Change {
    fn is_in(&self, log: &UpdateLog) -> bool {
        let (index, ann) = (log.index(), key("ann"));
        index.register().bounds(&ann, MEMBER).iter().any(|it| it.ends == self.position)
            || index.history(&ann).iter().any(|it| it.position == self.position)
    }
}

impl Member {
    fn bank() -> Self {
        Self { is_bank: true, ..Self::default() }
    }

    /// In the story, `e` is an erasure of Ann, `r` a row for her, and `|` the backup. All of it is served, and then the
    /// store is put back. The embedder that is returned knows of the loss, and has a new disk.
    async fn lose(&self, story: &str) -> (Vec<Change>, UpdateLog) {
        let (mut changes, mut backup, mut floor) = (Vec::new(), Backup::new(), LogCursor::EMPTY);
        for (at, letter) in story.char_indices() {
            if letter == '|' {
                backup = self.backup();
                continue;
            }
            let (erases, disk) = (letter == 'e', Arc::default());
            let log = self.open(&disk).await;
            let change = if erases { erasure(&at.to_string(), "ann") } else { rows(&format!("ann,{at}")) };
            changes.push(Change { erases, position: send(&log, change).await, disk });
            floor = cursor(&log);
        }
        self.restore(&backup);
        let log = self.embedder().await;
        log.show(&floor);
        log.look().await.unwrap();
        (changes, log)
    }

    /// The log lets go of all that it can, under tables that contain this position.
    async fn thin_through(&self, log: &UpdateLog, position: u64) {
        for version in 1..=2 {
            self.copy_in(&[(shelf::EXPIRED.into(), version.to_string().into())].into());
            log.tidy(needs(log, version, [self.table(log, position)])).await.unwrap();
        }
    }

    /// Whether a run leaves Ann off its roster, if its table states this position.
    async fn leaves_her_off(&self, stated: u64) -> Result<bool, Loss> {
        let log = MembersLog::of_view(self.view().await, MEMBER);
        Ok(log.erased(&Contains::up_to(stated))?.gone.contains(&key("ann")))
    }

    /// The served version, and a run on a table from any moment, give what they would have given with no loss.
    async fn assert_is_as_before(&self, log: &UpdateLog, changes: &[Change], case: &str) {
        let newest = changes.last().filter(|it| !it.erases).map(|it| it.position);
        assert_eq!(served(log, "ann").await, newest, "{case}");
        let last_erasure = changes.iter().rposition(|it| it.erases);
        for (at, change) in changes.iter().enumerate() {
            let is_off = self.leaves_her_off(change.position).await;
            assert_eq!(is_off, Ok(Some(at) <= last_erasure), "{case}, in a table from after change {at}");
        }
    }
}

/// Every story of up to four changes, with the backup before each of them in turn.
fn stories() -> impl Iterator<Item = String> {
    let words = (1..=4).flat_map(|length| {
        (0..1 << length)
            .map(move |bits: usize| String::from_iter((0..length).map(|at| ['e', 'r'][bits >> at & 1])))
    });
    words.flat_map(|word| (0..word.len()).map(move |at| format!("{}|{}", &word[..at], &word[at..])))
}

fn orders(of: Range<usize>) -> Vec<Vec<usize>> {
    of.fold(vec![Vec::new()], |orders, next| {
        let with_next = |order: Vec<usize>| {
            (0..=order.len()).map(move |at| [&order[..at], &[next], &order[at..]].concat())
        };
        orders.into_iter().flat_map(with_next).collect()
    })
}

async fn leave_to_the_table(log: &UpdateLog) -> u64 {
    let gap = log.index().gap().unwrap();
    log.write_off(gap, true).await.unwrap()
}

/// U42, U45, U48, U58, U80, U81 and U110.
#[tokio::test]
async fn every_order_of_late_journals_gives_every_table_the_same_erasures_and_returns() {
    for story in stories() {
        let orders = orders(story.find('|').unwrap()..story.len() - 1);
        for (order, is_given_up) in orders.iter().flat_map(|order| [(order, false), (order, true)]) {
            let (bank, case) =
                (Member::bank(), format!("{story} in the order {order:?}, given up: {is_given_up}"));
            let (changes, log) = bank.lose(&story).await;
            if is_given_up {
                bank.thin_through(&log, leave_to_the_table(&log).await).await;
            }
            for change in order.iter().map(|&at| &changes[at]) {
                let collected = cursor(&log);
                assert!(!change.is_in(&log), "{case}: another journal has brought it back");
                bank.on(&change.disk).await;
                log.look().await.unwrap();
                assert!(change.is_in(&log), "{case}");
                // An erasure reaches the served version through the register, and a row only as news.
                let is_news =
                    log.index().outside(&collected).any(|step| step.customers().contains(&key("ann")));
                assert!(change.erases || is_news, "{case}");
            }
            bank.assert_is_as_before(&log, &changes, &case).await;
        }
    }
}

/// U75.
#[tokio::test]
async fn journals_that_come_back_at_once_leave_no_returned_customer_erased() {
    for (story, seed) in stories().flat_map(|story| (0..4).map(move |seed| (story.clone(), seed))) {
        let bank = Member::bank();
        let (changes, log) = bank.lose(&story).await;
        leave_to_the_table(&log).await;
        *bank.clock.yields.lock() = true;
        *bank.store.delays.lock() = Some(ChaCha8Rng::seed_from_u64(seed));
        futures::future::join_all(changes.iter().map(|it| bank.on(&it.disk))).await;
        bank.assert_is_as_before(&log, &changes, &format!("{story} with seed {seed}")).await;
    }
}

/// U52.
#[tokio::test]
async fn a_store_that_lacks_a_return_does_not_say_that_the_customer_is_erased() {
    let bank = Member::bank();
    let log = bank.embedder().await;
    send(&log, erasure("erasure", "ann")).await;
    let (backup, returned) = (bank.backup(), send(&log, rows("ann,1")).await);
    bank.restore(&backup);
    let view = LogView::read_from(bank.store.clone(), &cursor(&log)).await.unwrap();
    let erased = MembersLog::of_view(view, MEMBER).erased(&Contains::up_to(returned));
    assert!(erased.is_err_and(|loss| loss.contains(returned)));
}

/// U51.
#[tokio::test]
async fn a_journal_that_has_only_the_thinned_log_puts_a_return_back() {
    let (bank, disk) = (Member::bank(), Arc::default());
    let log = bank.embedder().await;
    send(&log, erasure("erasure", "ann")).await;
    let backup = bank.backup();
    let returned = send(&log, rows("ann,1")).await;
    bank.thin_through(&log, returned).await;
    bank.on(&disk).await;

    bank.restore(&backup);
    assert_eq!(bank.leaves_her_off(returned).await, Ok(true));
    bank.on(&disk).await;
    assert!(bank.stored("ann").await.iter().all(|row| row.is_thinned));
    assert_eq!(bank.leaves_her_off(returned).await, Ok(false));
}

/// U55.
#[tokio::test]
async fn a_replaced_row_in_the_batch_of_a_return_passes_for_no_return_that_an_older_table_contains() {
    let bank = Member::bank();
    let log = bank.embedder().await;
    let erased = send(&log, erasure("erasure", "ann")).await;
    let Appended::At(returned) = log.append(&[rows("ann,1"), rows("ann,2")]).await.unwrap()[0] else {
        panic!()
    };
    send(&log, rows("ann,3")).await;
    bank.thin_through(&log, erased).await;
    assert_eq!(
        [bank.leaves_her_off(erased).await, bank.leaves_her_off(returned).await],
        [Ok(true), Ok(false)]
    );
}

/// U79.
#[tokio::test]
async fn a_row_that_was_taken_while_a_return_was_lost_passes_for_no_return_that_an_older_table_contains() {
    let bank = Member::bank();
    let (mut changes, log) = bank.lose("e|r").await;
    for row in ["ann,8", "ann,9"] {
        changes.push(Change { erases: false, position: send(&log, rows(row)).await, disk: Arc::default() });
    }
    bank.on(&changes[1].disk).await;
    log.look().await.unwrap();
    bank.thin_through(&log, changes[0].position).await;
    bank.assert_is_as_before(&log, &changes, "thinned").await;
}

/// N18. The reader stands still after each of its waits in turn, while the return's row leaves the store.
#[tokio::test]
async fn no_reader_that_a_thinning_overtakes_sees_an_erasure_without_the_return() {
    for waits in 0.. {
        let bank = Member::bank();
        let log = bank.embedder().await;
        send(&log, erasure("erasure", "ann")).await;
        log.join().await.unwrap();
        let asleep = bank.embedder().await;
        let returned = send(&log, rows("ann,1")).await;

        *bank.clock.yields.lock() = true;
        *bank.store.delays.lock() = Some(ChaCha8Rng::seed_from_u64(0));
        let mut reader = std::pin::pin!(bank.leaves_her_off(returned));
        if (0..waits).any(|_| reader.as_mut().now_or_never().is_some()) {
            return assert!(waits > 2, "it was never overtaken");
        }
        bank.thin_through(&log, returned).await;
        assert_eq!(reader.await, Ok(false), "after {waits} waits");
        assert!(bank.stored("ann").await.iter().all(|row| row.is_thinned));

        asleep.look().await.unwrap();
        let (index, ann) = (asleep.index(), key("ann"));
        let rows = index.history(&ann);
        let history = History::new(&ann, &rows, &*index, index.register(), MEMBER);
        assert!(history.has_returned_in(&Contains::up_to(returned)));
    }
}
