//! What leaves the index and the store, and when.

use charter::{CustomerId, Life, Version};
use data::{CustomerList, Roster};

use super::*;
use crate::version_table::{Given, KeptRow, RosterLives, VersionTable};

impl Member {
    /// It has Ann and Bob on its roster, under their present lives.
    pub(super) fn table(&self, log: &UpdateLog, contains: u64) -> VersionTable {
        let customers = ["ann", "bob"].map(|it| it.parse::<CustomerId>().unwrap());
        let lives = customers.map(|it| (it.key(), log.index().register().life(&it.key())));
        VersionTable {
            contains: Contains::up_to(contains),
            roster: Roster::for_inspection(&CustomerList::sorted(customers)).unwrap(),
            lives: RosterLives::Listed(lives.into_iter().collect()),
            kept: Default::default(),
            withheld: Default::default(),
            left_out: Default::default(),
            strangers: Default::default(),
            keeps_strangers: false,
            is_banks: self.is_bank,
        }
    }

    fn expire_below(&self, version: u64) {
        self.copy_in(&[(shelf::EXPIRED.into(), version.to_string().into())].into());
    }

    /// The positions of the customer's rows whose cells are in the store.
    async fn with_cells(&self, customer: &str) -> Vec<u64> {
        let mut positions = Vec::new();
        for pack in self.backup().values().filter_map(|bytes| pack::Pack::from_bytes(bytes).ok()) {
            for (content, cells) in pack.batches.values().flat_map(|it| it.head.contents().zip(&it.cells)) {
                if batch::decompress(cells)
                    .is_ok_and(|rows| rows.customers().any(|it| it.as_str() == customer))
                {
                    positions.push(content.receipt().unwrap().position);
                }
            }
        }
        positions.sort_unstable();
        positions
    }
}

pub(super) fn needs(log: &UpdateLog, version: u64, tables: impl IntoIterator<Item = VersionTable>) -> Needs {
    Needs {
        member: MEMBER.into(),
        active: Version(version),
        newest: Version(version),
        served: cursor(log),
        tables: tables.into_iter().map(Arc::new).collect(),
        added: Some([key("added")].into()),
    }
}

/// Under version 1, and again once that has expired.
async fn thin(member: &Member, log: &UpdateLog, table: impl Fn() -> VersionTable) {
    log.tidy(needs(log, 1, [table()])).await.unwrap();
    member.expire_below(2);
    log.tidy(needs(log, 2, [table()])).await.unwrap();
}

#[tokio::test]
async fn dead_rows_leave_the_index_at_once_and_the_store_when_their_version_expires() {
    let member = Member::default();
    let log = member.embedder().await;
    let older = send(&log, rows("ann,1 bob,1 added,1")).await;
    let newer = send(&log, rows("bob,2")).await;
    send(&log, erasure("erasure", "ann")).await;
    let whole = member.backup();
    for (version, expired_below) in [(1, 0), (2, 1)] {
        member.expire_below(expired_below);
        assert!(log.is_tidying_due(Version(version), true).await.unwrap());
        log.tidy(needs(&log, version, [member.table(&log, 0)])).await.unwrap();
        assert!(!log.is_tidying_due(Version(version), true).await.unwrap());
        let view = member.view().await;
        let is_thinned = |it| Vec::from_iter(view.index().history(&key(it)).iter().map(|row| row.is_thinned));
        assert_eq!(["ann", "bob"].map(is_thinned), [[true], [false]]);
        assert_eq!(view.rows(&member.stored("ann").await).await.unwrap().len(), 1, "a decision may need it");
    }
    for version in [3, 5] {
        member.expire_below(version - 1);
        log.tidy(needs(&log, version, [member.table(&log, 0)])).await.unwrap();
        assert_eq!(member.with_cells("ann").await, [0; 0]);
        assert_eq!(member.with_cells("bob").await, [newer]);
        assert_eq!(served(&member.embedder().await, "added").await, Some(older));
        assert_eq!(member.names(shelf::DEAD), [""; 0]);

        // What one copy has thinned stays thinned.
        member.copy_in(&whole);
        log.look().await.and(log.tend().await).unwrap();
    }
    assert_eq!(send(&log, rows("ann,1 bob,1 added,1")).await, older, "its ID has not had its day");
}

#[tokio::test]
async fn a_row_stays_until_every_kept_table_has_it_and_every_gateway_has_its_successor() {
    let member = Member::default();
    let log = member.embedder().await;
    let position = send(&log, rows("ann,1 bob,1 added,1")).await;
    let served = cursor(&log);
    send(&log, rows("added,2")).await;
    let listed = || ["ann", "added"].map(|it| log.index().history(&key(it)).len());
    let tables = [member.table(&log, 0), member.table(&log, position)];
    log.tidy(Needs { served, ..needs(&log, 2, tables) }).await.unwrap();
    assert_eq!(listed(), [1, 2]);

    // The next run would not keep the table's row for a customer off the roster whom the log lacked.
    let kept = [(key("added"), KeptRow { life: Life::EMPTY, cells: Some(vec![1]) })].into();
    log.tidy(needs(&log, 3, [VersionTable { kept, ..member.table(&log, u64::MAX) }])).await.unwrap();
    assert_eq!(listed(), [0, 1]);
}

#[tokio::test]
async fn an_empty_disk_reads_no_packs_heads_and_can_do_without_the_saved_index() {
    let member = Member::default();
    let log = member.embedder().await;
    send(&log, many(1000)).await;
    let first = send(&log, rows("ann,0")).await;
    for at in 1..500 {
        send(&log, rows(&format!("ann,{at}"))).await;
    }
    send(&log, erasure("erasure", "c1")).await;
    log.join().await.and(log.tidy(needs(&log, 1, [member.table(&log, 0)])).await).unwrap();
    assert_eq!(log.index().outside(&LogCursor::EMPTY).count(), 3);
    let last = send(&log, rows("bob,1")).await;

    member.store.calls.lock().clear();
    member.view().await;
    let reads = member.store.calls.lock().iter().filter(|it| it.contains("updates/packs/")).count();
    assert_eq!(reads, 1, "it needs only the label");
    for _ in 0..2 {
        let fresh = member.embedder().await;
        assert_eq!(send(&fresh, rows("ann,0")).await, first);
        assert_eq!(served(&fresh, "ann").await, served(&log, "ann").await);
        assert_eq!([served(&fresh, "bob").await, served(&fresh, "c1").await], [Some(last), None]);
        member.copy_in(&[(shelf::INDEX.into(), "rot".into())].into());
    }
}

#[tokio::test]
async fn omitted_rows_are_read_again_when_an_older_batch_turns_up_or_their_successor_is_lost() {
    let member = Member::default();
    let log = member.embedder().await;
    let late = member.hold_up(&log, rows("ann,1")).await;
    let older = send(&log, rows("ann,2 added,1")).await;
    let contains = Contains { stated: 0, compared: cursor(&log) };
    send(&log, rows("added,2")).await;
    log.tidy(needs(&log, 1, [VersionTable { contains, ..member.table(&log, 0) }])).await.unwrap();
    assert_eq!(served(&log, "ann").await, Some(older), "the next table must be compared with it too");
    log.tidy(needs(&log, 2, [member.table(&log, older)])).await.unwrap();
    assert_eq!(served(&log, "ann").await, None, "it is left to the table");

    let successor = member.names(shelf::LOG).pop().unwrap();
    member.store.objects.0.lock().remove(&successor);
    member.copy_in(&late);
    let fresh = member.embedder().await;
    assert_eq!([served(&fresh, "ann").await, served(&fresh, "added").await], [Some(older); 2]);
    assert!(fresh.index().gap().is_some());
}

#[tokio::test]
async fn omitted_rows_are_read_again_when_a_second_copy_turns_up() {
    let member = Member::default();
    *member.clock.unix_us.lock() = EPOCH_UNIX_US + 9000;
    let retry = member.hold_up(&member.embedder().await, rows("ann,1")).await;
    *member.clock.unix_us.lock() = 0;
    let log = member.embedder().await;
    send(&log, rows("ann,1")).await;
    let newest = send(&log, rows("ann,2")).await;
    log.tidy(needs(&log, 0, [member.table(&log, 0)])).await.unwrap();
    member.copy_in(&retry);
    assert_eq!(served(&log, "ann").await, Some(newest));

    thin(&member, &log, || member.table(&log, 0)).await;
    member.store.objects.0.lock().remove(shelf::INDEX);
    assert_eq!(served(&member.embedder().await, "ann").await, Some(newest));
    assert!(member.stored("ann").await.iter().map(|it| it.is_thinned).eq([true, false, false]));
}

#[tokio::test]
async fn an_ended_row_leaves_its_head_until_every_kept_table_contains_it() {
    let member = Member::default();
    let log = member.embedder().await;
    let ended = send(&log, rows("ann,1")).await;
    send(&log, erasure("erasure", "ann")).await;
    thin(&member, &log, || member.table(&log, 0)).await;
    assert_eq!(member.with_cells("ann").await, [0; 0]);
    member.store.objects.0.lock().remove(shelf::INDEX);
    for log in [&log, &member.embedder().await] {
        let (table, index) = (member.table(log, 0), log.index());
        let rows = index.history(&key("ann"));
        let history = History::new(&key("ann"), &rows, &*index, index.register(), MEMBER);
        assert_eq!(table.value(&key("ann"), &history, index.register()), Given::NoRecord);
    }
    for version in 3..5 {
        member.expire_below(version);
        log.tidy(needs(&log, version, [member.table(&log, ended)])).await.unwrap();
    }
    assert_eq!(member.stored("ann").await, []);
}

#[tokio::test]
async fn a_members_last_row_for_a_returned_customer_leaves_its_head() {
    let member = Member::default();
    let log = member.embedder().await;
    send(&log, erasure("erasure", "ann")).await;
    send(&log, rows("ann,1")).await;
    let last = send(&log, rows("ann,2 bob,2")).await;
    thin(&member, &log, || member.table(&log, last)).await;
    assert_eq!(member.stored("bob").await, []);
    assert!(member.stored("ann").await.iter().map(|it| (it.position, it.is_thinned)).eq([(last, true)]));
}

#[tokio::test]
async fn the_banks_withdrawal_of_an_erased_customer_loses_their_id_and_is_no_return() {
    let member = Member { is_bank: true, ..Member::default() };
    let log = member.embedder().await;
    send(&log, erasure("erasure", "cat")).await;
    let position = send(&log, withdrawal("cat")).await;
    for day in 0..=31 {
        assert_eq!(member.with_cells("cat").await, [position]);
        member.expire_below(day);
        log.tidy(needs(&log, day, [member.table(&log, position)])).await.unwrap();
        member.wait(DAY);
    }
    assert_eq!(member.with_cells("cat").await, [0; 0]);
    let index = log.index();
    let rows = index.history(&key("cat"));
    let history = History::new(&key("cat"), &rows, &*index, index.register(), MEMBER);
    assert!(!history.needs_its_row_in(&Contains::up_to(position), true), "a run would keep an erased row");
}

#[tokio::test]
async fn the_banks_return_loses_only_its_cells() {
    let member = Member { is_bank: true, ..Member::default() };
    let log = member.embedder().await;
    send(&log, erasure("erasure", "ann")).await;
    let returned = send(&log, rows("ann,1")).await;
    let last = send(&log, rows("ann,2")).await;
    thin(&member, &log, || member.table(&log, last)).await;
    assert_eq!(member.with_cells("ann").await, [0; 0]);
    let history = member.view().await.index().history(&key("ann"));
    assert!(history.iter().map(|it| (it.position, it.life.is_empty())).eq([(returned, false)]));
}

#[tokio::test]
async fn a_row_waits_thirty_days_of_uptime_for_its_customer() {
    let member = Member::default();
    let logs = [member.embedder().await, member.embedder().await];
    let position = send(&logs[0], rows("stranger,1 added,1 outranks,1 ann,1 bob,1")).await;
    logs[0].store_erasures(vec![sign(Digest::default(), vec![key("bob")], position - 1)]).await.unwrap();
    *member.clock.unix_us.lock() = u64::MAX;
    for day in 0..=31 {
        assert_eq!([member.with_cells("stranger").await, member.with_cells("bob").await], [[position]; 2]);
        member.expire_below(day);
        for log in &logs {
            let kept = [(key("outranks"), KeptRow { life: Life::EMPTY, cells: Some(vec![1]) })].into();
            log.tidy(needs(&logs[0], day, [VersionTable { kept, ..member.table(&logs[0], 0) }]))
                .await
                .unwrap();
        }
        member.wait(DAY);
    }
    for customer in ["added", "outranks", "ann"] {
        assert_eq!(served(&logs[1], customer).await, Some(position));
    }
    assert_eq!((served(&logs[1], "stranger").await, member.stored("stranger").await), (None, vec![]));
    assert!(member.stored("bob").await[0].is_thinned, "he must stay withheld");
    assert_eq!(member.with_cells("bob").await, [0; 0]);

    let disk = Arc::default();
    member.on(&disk).await;
    member.restore(&Backup::new());
    assert_eq!(served(&member.on(&disk).await, "ann").await, None, "a new journal has copied an old row");
}

#[tokio::test]
async fn an_id_that_has_expired_names_a_new_submission() {
    let member = Member::default();
    let log = member.embedder().await;
    let erased = send(&log, erasure("erasure", "bob")).await;
    let first = send(&log, rows("ann,1")).await;
    let second = send(&log, rows("ann,2 bob,2")).await;
    for _ in 0..3 {
        assert_eq!(
            [send(&log, rows("ann,1")).await, send(&log, erasure("erasure", "bob")).await],
            [first, erased]
        );
        log.tidy(needs(&log, 1, [member.table(&log, 0)])).await.unwrap();
        member.wait(DAY / 2);
    }
    let again = send(&member.embedder().await, rows("ann,1")).await;
    assert!(again > second && send(&log, erasure("erasure", "bob")).await > again);
    member.store.objects.0.lock().remove(shelf::INDEX);
    for log in [log, member.embedder().await] {
        assert_eq!([served(&log, "ann").await, served(&log, "bob").await], [Some(again), None]);
    }
}

#[tokio::test]
async fn a_winner_is_thinned_last_wherever_the_thinning_stops() {
    for writes in 0.. {
        let member = Member::default();
        let log = member.embedder().await;
        // The replaced row's pack also has a later batch, so it sorts after the winner's.
        let late = member.hold_up(&log, rows("ann,1")).await;
        let winner = send(&log, rows("ann,2")).await;
        log.join().await.unwrap();
        member.copy_in(&late);
        send(&log, rows("added,1")).await;
        log.join().await.and(log.tidy(needs(&log, 1, [member.table(&log, winner)])).await).unwrap();
        member.expire_below(2);
        *member.store.writes_left.lock() = Some(writes);
        let is_done = log.tidy(needs(&log, 2, [member.table(&log, winner)])).await.is_ok();
        let left = member.with_cells("ann").await;
        assert!(left.last().is_none_or(|&last| last == winner && !is_done), "{left:?} after {writes} writes");
        if is_done {
            break;
        }
    }
}

#[tokio::test]
async fn nothing_is_thinned_during_a_gap() {
    let member = Member::default();
    let log = member.embedder().await;
    log.append(&[rows("ann,1"), rows("ann,2")]).await.unwrap();
    let backup = member.backup();
    send(&log, rows("bob,1")).await;
    member.restore(&backup);
    let fresh = member.embedder().await;
    fresh.show(&cursor(&log));
    thin(&member, &fresh, || member.table(&log, 0)).await;
    assert_eq!(member.with_cells("ann").await.len(), 2);
}
