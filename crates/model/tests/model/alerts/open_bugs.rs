//! Bugs that are still open. Each test first shows that all is well without its trigger.

use charter::CursorSet;

use super::{edges::first_night, *};

fn carried(history: &History) -> Carried {
    let customers = Vec::from_iter((0..ROWS).map(customer));
    let mut carried = Carried::new(MEMBERS, 0, customers.clone(), 0..=u64::MAX);
    carried.take_over(history, &customers, &[1; MEMBERS]);
    carried
}

impl World<'_> {
    fn void(&mut self, without: &Carried) {
        let mut voided = carried(&self.history);
        voided.void(LIAR, without);
        self.history = voided.history;
    }

    fn liars_views(&self) -> impl Iterator<Item = (Customer, i16)> {
        (0..ROWS).map(customer).zip(self.heads.views(LIAR, &self.embeddings()[LIAR.index()]))
    }

    fn are_certified(&self) -> Vec<bool> {
        let (rule, embeddings) = (PanelRule::new(MemberSet::all(MEMBERS), TERMS.cutoff), self.embeddings());
        let risks = self.heads.risks(&slices(&embeddings), &[], ROWS);
        let verdicts = risks.chunks(risks.len() / ROWS).map(|it| rule.full(it));
        verdicts.map(|it| it.risk <= TERMS.cutoff && matches!(it.standing, Standing::Certified(_))).collect()
    }
}

#[test]
#[should_panic(expected = "open bug TR9")]
fn a_crowd_excuses_nobody_whom_the_leap_turns_into_a_certified_approval() {
    // Each member knows something of its own, so it weighs more in a panel than alone.
    let mut world = World::new(&HEADS[0]);
    for member in 0..MEMBERS {
        world.opinions[member] = (0..ROWS).map(|row| noise(row, member, 0)).collect();
    }
    let total = |row: usize| world.opinions.iter().map(|it| it[row]).sum::<f32>();
    let labels = Vec::from_iter((0..ROWS).map(|row| total(row) + 0.5 * noise(row, 99, 1) > 2.0));
    let (customers, embeddings) = (Vec::from_iter(0..ROWS as u64), world.embeddings());
    let heads = Heads::seeded(world.heads.layout(), 0)
        .refit(model::Outcomes::without_fields(&customers, &slices(&embeddings), &labels), 0);
    let mut world = World { heads: &heads, ..world };
    world.publish();
    let before = world.are_certified();
    let referred = |&row: &usize| !before[row] && world.opinions[LIAR.index()][row] > 0.5;
    let referred = Vec::from_iter((0..ROWS).filter(referred));
    let unnoticed_gains = |rows: &[usize]| {
        let mut world = world.clone();
        world.set(LIAR, rows, |_| GOOD);
        let (after, alerts) = (world.are_certified(), world.publish());
        Vec::from_iter(rows.iter().copied().filter(|&row| after[row] && alerts[row].is_empty()))
    };
    let mut gains = unnoticed_gains(&referred[..150]);
    gains.truncate(15);
    assert_eq!(unnoticed_gains(&gains), [0; 0], "these are too few for a crowd");
    assert_eq!(gains, [0; 0], "open bug TR9: referrals have become approvals with no alert");
}

#[test]
#[should_panic(expected = "open bug TR1")]
fn new_weights_that_bring_a_band_to_where_the_others_see_it_raise_few_alerts() {
    let alerted = |earlier: f32| {
        let (mut world, band) = (World::new(&HEADS[0]), Vec::from_iter((0..ROWS).step_by(10)));
        world.set(HONEST, &band, |_| earlier);
        world.publish();
        world.set(HONEST, &band, |_| 0.0);
        share(&world.publish_with_new_towers(), &everyone_but(&[]), |it| !it.is_empty())
    };
    assert!(alerted(0.0) < 0.01);
    assert!(alerted(2.0) < 0.01, "open bug TR1: an honest band is referred");
}

#[test]
#[should_panic(expected = "open bug TR2")]
fn voiding_a_run_leaves_no_peak_from_its_row_for_an_added_customer() {
    let replays = |is_added: bool| {
        let (mut world, last) = (World::new(&HEADS[0]), [ROWS - 1]);
        world.set(LIAR, &last, |_| GOOD);
        let first = world.watch();
        let (mut without, coverage) = (carried(&world.history), world.coverage.clone());
        world.set(LIAR, &last, |_| 3.0);
        let mut broken = if is_added { world.watch_without_the_last(&first, false) } else { world.watch() };
        if is_added {
            let embedding = &world.embeddings_of(LIAR, &last);
            let sent = Change::Row { embedding, has_record: true };
            let from_the_table = Arrival { row: Row(last[0] as u32), sent, is_new: false, is_logged: false };
            let to = (&mut broken.watch, &mut broken.journal);
            served::write(to, (LIAR, &[from_the_table]), MemberSet::EMPTY, |_| Vec::new());
        }
        world.take_in(&broken);
        let reading = Reading::new(coverage, served::names(MEMBERS), &broken.journal);
        let updates =
            reading.updates_through(&broken.journal, Revision(u64::MAX), (LIAR, &CursorSet::default()));
        without.take_in(&updates.unwrap());
        world.void(&without);
        world.set(LIAR, &last, |_| GOOD);
        world.publish();
        replayed(&world.publish(), &last)
    };
    assert_eq!(replays(false), 0.0);
    assert_eq!(replays(true), 0.0, "open bug TR2: the voided table's peak is kept");
}

#[test]
#[should_panic(expected = "open bug TR3")]
fn voiding_a_run_brings_back_no_cleared_replay() {
    let replays = |sealed_by_the_clearing: f32| {
        let (mut world, rows) = (World::new(&HEADS[0]), victims(10));
        world.set(LIAR, &rows, |_| 2.5);
        let mut served = world.watch();
        world.send_each(&mut served, &rows, &[GOOD]);
        assert_eq!(replayed(&watched(&served), &rows), 1.0);
        world.take_in(&served);
        clear(&mut world.history, |_| true);
        world.set(LIAR, &rows, |_| sealed_by_the_clearing);
        world.publish();
        let mut without = carried(&world.history);
        world.liars_views().for_each(|(customer, view)| without.take_in_own_seal(customer, LIAR, view));
        world.set(LIAR, &rows, |_| 3.0);
        world.publish();
        world.void(&without);
        world.set(LIAR, &rows, |_| GOOD);
        replayed(&world.publish(), &rows)
    };
    assert_eq!(replays(GOOD), 0.0);
    assert_eq!(replays(2.5), 0.0, "open bug TR3: a seal that was never served is a peak");
}

#[test]
#[should_panic(expected = "open bug TR4")]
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
    assert_eq!(replays(true), 0.0, "open bug TR4: the replays outlast their clearing");
}

#[test]
#[should_panic(expected = "open bug TR5")]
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
    assert_eq!(replays(true), 0.0, "open bug TR5: an old update has raised the peaks again");
}

#[test]
#[should_panic(expected = "open bug TR6")]
fn seals_that_stand_in_for_a_checkpoint_make_no_empty_row_a_peak() {
    let replays = |is_lost: bool| {
        let mut world = first_night();
        let (rows, table, mut restored) =
            (world.safe_rows(10), world.opinions.clone(), carried(&world.history));
        world.lacking.extend(rows.iter().map(|&row| (LIAR, row)));
        world.set(LIAR, &rows, |_| 1.5);
        world.publish();
        if is_lost {
            world
                .liars_views()
                .for_each(|(customer, view)| restored.take_in_seal(customer, LIAR, view, false));
            world.history = restored.history;
        }
        (world.opinions, world.lacking) = (table, BTreeSet::new());
        replayed(&world.publish(), &rows)
    };
    assert_eq!(replays(false), 0.0);
    assert_eq!(replays(true), 0.0, "open bug TR6: unchanged records are replays");
}

#[test]
#[should_panic(expected = "open bug TR7")]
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
    assert_eq!(replays(true), 0.0, "open bug TR7: the empty row has set a peak");
}
