//! Repairs, rollbacks and restores go over old rows again, and must count each as it was counted when it was served.
//! Most tests first show that all is well without their trigger.

use charter::CursorSet;

use super::{edges::first_night, *};

pub(super) fn carried(history: &History) -> Carried {
    let customers = Vec::from_iter((0..ROWS).map(customer));
    let mut carried = Carried::new(MEMBERS, 0, customers.clone(), 0..=u64::MAX);
    carried.take_over(history, &customers, &[1; MEMBERS]);
    carried
}

impl World<'_> {
    pub(super) fn void(&mut self, without: &Carried) {
        let mut voided = carried(&self.history);
        voided.void(LIAR, without);
        self.history = voided.history;
    }

    /// The history as `void-run` starts from it, with the seals of the version that is `served` and the rows that it has had.
    fn with_served_rows(&self, served: &Served) -> Carried {
        let (own, mut without) = (carried(&self.history), carried(&self.history));
        for (customer, view) in self.liars_views() {
            without.take_in_served_seal((&own, true), customer, LIAR, view);
        }
        without.take_in(&self.rows_in(&served.journal, &[]));
        without
    }

    fn rows_in(&self, journal: &Journal, voided: &[Version]) -> Vec<Fact> {
        let reading = Reading::new(self.coverage.clone(), served::names(MEMBERS), journal);
        reading.rows_through(journal, Revision(u64::MAX), (LIAR, &CursorSet::default()), voided).unwrap()
    }

    pub(super) fn liars_views(&self) -> impl Iterator<Item = (Customer, i16)> {
        (0..ROWS).map(customer).zip(self.heads.views(LIAR, &self.embeddings()[LIAR.index()]))
    }
}

#[test]
fn voiding_a_run_leaves_no_peak_from_the_empty_rows_of_the_run_before() {
    let mut world = first_night();
    let (rows, table) = (world.safe_rows(10), world.opinions.clone());
    world.lacking.extend(rows.iter().map(|&row| (LIAR, row)));
    world.set(LIAR, &rows, |_| 1.5);
    let served = world.watch();
    let without = world.with_served_rows(&served);
    world.lacking.clear();
    world.set(LIAR, &rows, |_| 3.0);
    world.publish();
    let (mut voided, mut unrepaired) = (carried(&world.history), world.clone());
    voided.void(LIAR, &without);
    (world.history, world.opinions, unrepaired.opinions) = (voided.history, table.clone(), table);
    assert_eq!([unrepaired, world].map(|mut it| replayed(&it.publish(), &rows)), [1.0, 0.0]);
}

#[test]
fn voiding_a_run_leaves_no_peak_from_its_row_for_an_added_customer() {
    let replays = |is_added: bool, is_logged: bool| {
        let (mut world, last) = (World::new(&HEADS[0]), [ROWS - 1]);
        world.set(LIAR, &last, |_| GOOD);
        let first = world.watch();
        let (mut without, before) = (carried(&world.history), world.clone());
        world.set(LIAR, &last, |_| 3.0);
        let mut broken = if is_added { world.watch_without_the_last(&first, false) } else { world.watch() };
        if is_added {
            let embedding = &world.embeddings_of(LIAR, &last);
            let sent = Change::Row { embedding, has_record: true };
            let arrival = Arrival { row: Row(last[0] as u32), sent, is_new: false, is_logged };
            let to = (&mut broken.watch, &mut broken.journal);
            served::write(to, (LIAR, &[arrival]), MemberSet::EMPTY, |_| Vec::new());
        }
        world.take_in(&broken);
        let voided = Vec::from_iter(broken.journal.iter().map(|it| it.0.version));
        without.take_in(&before.rows_in(&broken.journal, &voided));
        world.void(&without);
        world.set(LIAR, &last, |_| GOOD);
        world.publish();
        replayed(&world.publish(), &last)
    };
    assert_eq!(replays(false, false), 0.0);
    assert_eq!(replays(true, false), 0.0, "the voided table's peak is kept");
    assert_eq!(replays(true, true), 1.0, "an update's peak is lost");
}

#[test]
fn voiding_a_run_brings_back_no_cleared_replay() {
    let replays = |sealed_by_the_clearing: f32, is_updated: bool| {
        let (mut world, rows) = (World::new(&HEADS[0]), victims(10));
        world.set(LIAR, &rows, |_| 2.5);
        let mut served = world.watch();
        world.send_each(&mut served, &rows, &[GOOD]);
        assert_eq!(replayed(&watched(&served), &rows), 1.0);
        world.take_in(&served);
        clear(&mut world.history, |_| true);
        world.set(LIAR, &rows, |_| sealed_by_the_clearing);
        let (mut cleared, mut sender) = (world.watch(), world.clone());
        sender.set(LIAR, &rows, |_| GOOD);
        sender.switch(&served, &mut cleared, if is_updated { &rows } else { &[] });
        let without = world.with_served_rows(&cleared);
        world.take_in(&cleared);
        world.set(LIAR, &rows, |_| 3.0);
        world.publish();
        world.void(&without);
        world.set(LIAR, &rows, |_| GOOD);
        replayed(&world.publish(), &rows)
    };
    assert_eq!(replays(GOOD, true), 0.0);
    assert_eq!(replays(2.5, true), 0.0, "a seal that was never served is a peak");
    assert_eq!(replays(2.5, false), 1.0, "one that was served is not");
}

#[test]
fn the_replays_that_a_rollback_shows_can_be_cleared() {
    let replays = |is_rollback: bool| {
        let mut world = first_night();
        let (first, rows, table) = (world.watch(), world.safe_rows(10), world.opinions.clone());
        world.set(LIAR, &rows, |_| 2.5);
        let second = world.night(&first);
        world.opinions = table;
        let served = if is_rollback { world.rolled_back(&first) } else { world.night(&second) };
        assert_eq!(replayed(&watched(&served), &rows), 1.0);
        world.take_in(&served);
        clear(&mut world.history, |_| true);
        replayed(&world.publish(), &rows)
    };
    assert_eq!(replays(false), 0.0);
    assert_eq!(replays(true), 0.0, "the replays outlast their clearing");
}

#[test]
fn a_rollback_and_a_refresh_undo_no_clearing() {
    let replays = |is_rolled_back: bool| {
        let mut world = first_night();
        let (mut first, rows, mut risky) = (world.watch(), world.safe_rows(10), world.clone());
        risky.send_each(&mut first, &rows, &[2.5]);
        let second = world.night(&first);
        world.night(&second);
        let alerted = world.watch();
        assert_eq!(replayed(&watched(&alerted), &rows), 1.0);
        world.take_in(&alerted);
        clear(&mut world.history, |_| true);
        let mut served = world.watch();
        if is_rolled_back {
            served = world.roll_back(&first);
            served.receive(LIAR, &rows, &risky.embeddings_of(LIAR, &rows), [true, false]);
        }
        world.take_in(&served);
        world.publish();
        replayed(&world.publish(), &rows)
    };
    assert_eq!(replays(false), 0.0);
    assert_eq!(replays(true), 0.0, "an old update has raised the peaks again");
}

#[test]
fn a_record_that_comes_back_unchanged_after_an_accepted_withdrawal_is_no_replay() {
    let replays = |is_accepted: bool| {
        let mut world = first_night();
        let (rows, table) = (world.safe_rows(10), world.opinions.clone());
        world.lacking.extend(rows.iter().map(|&row| (LIAR, row)));
        world.set(LIAR, &rows, |_| 1.5);
        world.publish();
        if is_accepted {
            assert_eq!(world.history.clear_withdrawals(LIAR, &world.history.clone(), |_| true).len(), 10);
        }
        world.publish();
        (world.opinions, world.lacking) = (table, BTreeSet::new());
        replayed(&world.publish(), &rows)
    };
    assert_eq!(replays(false), 0.0);
    assert_eq!(replays(true), 0.0, "the empty row has set a peak");
}

#[test]
fn seals_that_stand_in_for_a_checkpoint_make_no_empty_row_a_peak() {
    let replays = |is_lost: bool| {
        let mut world = first_night();
        let (rows, table, mut restored) =
            (world.safe_rows(10), world.opinions.clone(), carried(&world.history));
        world.lacking.extend(rows.iter().map(|&row| (LIAR, row)));
        world.set(LIAR, &rows, |_| 1.5);
        world.coverage.run = RunId(2);
        let mut disk = Journal::default();
        served::keep(&mut disk, world.watch().watch.copy_of_checkpoint(None));
        if is_lost {
            world
                .liars_views()
                .for_each(|(customer, view)| restored.take_in_seal(customer, LIAR, view, false));
            let mut reading = Reading::new(Coverage::default(), served::names(MEMBERS), &disk);
            restored.take_in(&reading.through(&disk, Revision(u64::MAX)));
            world.history = restored.history;
        }
        (world.opinions, world.lacking) = (table, BTreeSet::new());
        replayed(&world.publish(), &rows)
    };
    assert_eq!(replays(false), 0.0);
    assert_eq!(replays(true), 0.0, "unchanged records are replays");
}

#[test]
fn a_clearing_accepts_no_view_that_a_rollback_has_stopped_showing() {
    let mut world = first_night();
    let (first, rows, table) = (world.watch(), world.safe_rows(10), world.opinions.clone());
    world.set(LIAR, &rows, |_| 2.5);
    let second = world.night(&first);
    let (back, mut forward) = (world.rolled_back(&first), world.roll_back(&second));
    world.switch(&back, &mut forward, &[]);
    assert_eq!([&back, &forward].map(|it| replayed(&watched(it), &rows)), [1.0, 0.0]);
    world.take_in(&forward);
    clear(&mut world.history, |_| true);
    world.opinions = table;
    assert_eq!(replayed(&world.publish(), &rows), 1.0);
}

#[test]
fn a_new_row_under_a_rollback_sets_a_peak_although_an_alert_was_cleared() {
    let mut world = first_night();
    let (mut first, rows) = (world.watch(), world.safe_rows(10));
    world.send_each(&mut first, &rows, &[2.5, GOOD]);
    world.take_in(&first);
    clear(&mut world.history, |_| true);
    world.publish();
    let mut rollback = world.rolled_back(&first);
    world.send_each(&mut rollback, &rows, &[2.5, GOOD]);
    assert_eq!(replayed(&watched(&rollback), &rows), 1.0);
}

#[test]
fn updates_that_their_tables_lack_bear_out_a_sealed_leap_for_as_long_as_they_are_served() {
    let (mut world, rows, others) = (first_night(), victims(10), [0, 1].map(MemberId));
    let (mut served, mut improved) = (world.watch(), world.clone());
    world.set(LIAR, &rows, |row| improved.opinions[LIAR.index()][row] - 2.0);
    for member in others {
        improved.set(member, &rows, |row| world.opinions[member.index()][row] - 2.0);
    }
    let arrive = |served: &mut Served, member: MemberId, behind: MemberSet| {
        let embeddings = improved.embeddings_of(member, &rows);
        let arrival = |(&row, embedding)| {
            let sent = Change::Row { embedding, has_record: true };
            Arrival { row: Row(row as u32), sent, is_new: false, is_logged: true }
        };
        let arrivals =
            Vec::from_iter(rows.iter().zip(embeddings.chunks(embeddings.len() / rows.len())).map(arrival));
        served::write((&mut served.watch, &mut served.journal), (member, &arrivals), behind, |_| Vec::new());
    };
    for _ in 0..3 {
        arrive(&mut served, others[0], MemberSet::EMPTY.with(others[1]));
        arrive(&mut served, others[1], MemberSet::EMPTY);
        assert_eq!(replayed(&watched(&served), &rows), 0.0);
        served = world.night(&served);
    }
    served.receive(LIAR, &[], &[], [true; 2]);
    assert_eq!(replayed(&watched(&served), &rows), 1.0);
    world.take_in(&served);
    assert_eq!(replayed(&world.publish(), &rows), 1.0);
}

/// K17. The updates bear out a sealed leap, which shows only once their rows are judged.
#[test]
fn a_backlog_that_is_judged_in_shares_gives_the_facts_and_alerts_of_one_that_is_judged_at_once() {
    let (mut world, rows, others) = (first_night(), victims(10), [0, 1].map(MemberId));
    let (first, mut improved) = (world.watch(), world.clone());
    world.set(LIAR, &rows, |row| improved.opinions[LIAR.index()][row] - 2.0);
    for member in others {
        improved.set(member, &rows, |row| world.opinions[member.index()][row] - 2.0);
    }
    let catch_up = |share: Option<usize>| {
        let (mut served, behind) = (world.clone().night(&first), MemberSet::from_iter(others));
        for member in others {
            let embeddings = improved.embeddings_of(member, &rows);
            let arrival = |(&row, embedding)| {
                let sent = Change::Row { embedding, has_record: true };
                Arrival { row: Row(row as u32), sent, is_new: false, is_logged: true }
            };
            let arrivals = rows.iter().zip(embeddings.chunks(embeddings.len() / rows.len())).map(arrival);
            let to = (&mut served.watch, &mut served.journal);
            served::write(to, (member, &Vec::from_iter(arrivals)), behind, |_| Vec::new());
        }
        let Served { watch, .. } = &mut served;
        let (mut facts, mut entries) = (Vec::new(), 0);
        let mut write = |watch: &mut Watch| {
            facts.extend(watch.write(Revision(u64::MAX), Vec::new(), |it| it.id(<_>::default())).0.facts);
        };
        while let Some(share) = share.filter(|_| watch.deferred_rows().iter().any(|&it| it > 0)) {
            assert!(watch.note_progress(behind, MemberSet::EMPTY).is_empty());
            watch.judge_some_of(behind, share);
            write(watch);
            watch.set_behind(behind);
            entries += 1;
        }
        let caught_up = watch.note_progress(MemberSet::EMPTY, MemberSet::EMPTY);
        write(watch);
        facts.sort_by_key(|it| (it.customer, it.member));
        (entries, (caught_up, facts, Vec::from_iter(rows.iter().map(|&row| watch.alerts(Row(row as u32))))))
    };
    let ((_, at_once), (entries, in_shares)) = (catch_up(None), catch_up(Some(3)));
    assert_eq!((entries, at_once.1.is_empty()), (7, false));
    assert!(at_once == in_shares);
}

/// The members' floors were restored too, so no gap shows.
#[test]
fn facts_that_come_back_after_later_runs_count_at_once_and_only_once() {
    for nights in [1, 3] {
        let mut world = first_night();
        let (first, rows) = (world.watch(), world.safe_rows(5));
        let mut served = world.night(&first);
        world.clone().send_each(&mut served, &rows, &[2.5]);
        let disk = std::mem::take(&mut served.journal);
        (0..nights).for_each(|_| served = world.night(&served));
        let replays_with_the_disk = |served: &mut Served| {
            served::merge(&mut served.journal, &disk);
            served.watch.follow(&served.journal, None);
            served.receive(LIAR, &[], &[], [true; 2]);
            replayed(&watched(served), &rows)
        };
        assert_eq!(replays_with_the_disk(&mut served), 1.0);
        served = world.night(&served);
        assert_eq!(replays_with_the_disk(&mut served), 1.0);
        world.take_in(&served);
        clear(&mut world.history, |_| true);
        assert_eq!(replays_with_the_disk(&mut world.watch()), 0.0);
    }
}
