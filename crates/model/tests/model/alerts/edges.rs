//! Crowds, lifted thresholds, rollbacks, empty rows and rows that are sent again.

use model::alerts::Absent;

use super::*;

pub(super) fn first_night() -> World<'static> {
    World::published().next().unwrap()
}

impl World<'_> {
    fn is_approved(&self, cutoff: f64) -> Vec<bool> {
        let (rule, embeddings) = (PanelRule::new(MemberSet::all(MEMBERS), cutoff), self.embeddings());
        let risks = self.heads.risks(&slices(&embeddings), &[], ROWS);
        risks.chunks(risks.len() / ROWS).map(|it| rule.full(it).risk <= cutoff).collect()
    }

    /// Rows that the liar finds safer than an empty one, and that no member finds risky.
    pub(super) fn safe_rows(&self, count: usize) -> Vec<usize> {
        let is_safe = |&row: &usize| {
            self.opinions.iter().all(|it| it[row] < 0.3)
                && (-1.5..-0.5).contains(&self.opinions[LIAR.index()][row])
        };
        (0..ROWS).filter(is_safe).take(count).collect()
    }

    /// Makes the next version on a roster that lacks the last row's customer, and watches the updates to it.
    pub(super) fn watch_without_the_last(&self, earlier: &Served, is_rollback: bool) -> Served {
        let customers = Vec::from_iter((0..ROWS).map(customer));
        let mut carried = Carried::new(MEMBERS, 0, customers[..ROWS - 1].into(), 0..=u64::MAX);
        carried.take_over(&self.history, &customers, &[self.towers; MEMBERS]);
        self.watch_of(&carried, earlier, is_rollback)
    }

    /// Watches the first rows of what an `earlier` version sealed, with the other customers added since.
    fn watch_of(&self, carried: &Carried, earlier: &Served, is_rollback: bool) -> Served {
        let (mut sealed, rows) =
            (Sealed { own: None, ..earlier.sealed.clone() }, carried.history.rows().len());
        sealed.embeddings.iter_mut().for_each(|it| it.truncate(it.len() / ROWS * rows));
        sealed.customers.truncate(rows);
        sealed.alerts.truncate(rows);
        let coverage = Coverage { through: Some(Revision(0)), ..self.coverage.clone() };
        let checkpoint = (carried.history.clone(), Absent(carried.absent().into()), coverage);
        let mut watch =
            sealed.watch(self.heads, checkpoint, Version(served::next_number()), [is_rollback, false]);
        watch.follow(&Journal::default(), None);
        (rows..ROWS).for_each(|row| watch.add_row(customer(row)));
        Served { watch, journal: Journal::default(), sealed }
    }

    pub(super) fn night(&mut self, served: &Served) -> Served {
        self.take_in(served);
        self.watch()
    }

    pub(super) fn rolled_back(&self, earlier: &Served) -> Served {
        let mut served = self.roll_back(earlier);
        served.receive(LIAR, &[], &[], [true; 2]);
        served
    }
}

#[test]
fn a_crowd_of_identical_rows_excuses_no_declined_customer() {
    for is_trained in [false, true] {
        let (mut world, crowd) = (World::new(&HEADS[0]), Vec::from_iter(0..40));
        for member in (0..MEMBERS as u8).map(MemberId) {
            world.set(member, &crowd, |_| if member == LIAR { 3.0 } else { 0.5 });
        }
        assert!(crowd.iter().all(|&row| !world.is_approved(TERMS.cutoff)[row]));
        world.publish();
        world.set(LIAR, &crowd, |_| GOOD);
        world.terms.new_towers = is_trained;
        assert_eq!(replayed(&world.publish(), &crowd), 1.0);
    }
}

#[test]
fn a_loose_crowd_excuses_nobody_whom_the_leap_turns_into_an_approval() {
    for (mut world, cutoff) in World::published().flat_map(|it| [(it.clone(), 0.2), (it, 0.165)]) {
        // Two other members find the first of them risky, which their median does not show.
        let (crowd, table) = (Vec::from_iter(0..3000), world.opinions[LIAR.index()].clone());
        for (member, opinion) in [(0, 3.0), (1, -0.3), (3, -0.3), (4, -0.3)] {
            world.set(MemberId(member), &crowd[..1000], |_| opinion);
        }
        (world.terms.cutoff, world.history) = (cutoff, History::empty(MEMBERS, ROWS));
        world.publish();
        let before = world.is_approved(cutoff);
        world.set(LIAR, &crowd, |row| table[row] - 1.8);
        let (after, alerts) = (world.is_approved(cutoff), world.publish());
        let flipped = Vec::from_iter(crowd.iter().copied().filter(|&row| after[row] && !before[row]));
        assert!(flipped.len() > 20 && replayed(&alerts, &crowd) < 0.9);
        assert_eq!(replayed(&alerts, &flipped), 1.0);
    }
}

#[test]
fn new_weights_that_move_the_empty_row_give_no_replay_to_strangers() {
    let mut world = World::new(&HEADS[0]);
    let strangers = Vec::from_iter((0..ROWS).step_by(10).filter(|&row| risk(row) < 0.0));
    world.lacking.extend(strangers.iter().map(|&row| (LIAR, row)));
    world.set(LIAR, &strangers, |_| 3.0);
    world.publish();
    world.set(LIAR, &strangers, |_| 1.0);
    assert!(replayed(&world.publish_with_new_towers(), &strangers) < 0.1);
}

#[test]
fn a_member_that_lifts_its_threshold_ends_none_of_its_replays() {
    let (mut world, victims) = (first_night(), victims(10));
    world.set(LIAR, &victims, |_| 1.4);
    world.history = History::empty(MEMBERS, ROWS);
    world.publish();
    world.set(LIAR, &victims, |_| 0.4);
    assert_eq!(replayed(&world.publish(), &victims), 1.0);
    for decoys in world.safe_rows(600).chunks(30) {
        world.set(LIAR, decoys, |_| 3.0);
        let mut served = world.watch();
        assert_eq!(replayed(&watched(&served), &victims), 1.0);
        world.send(&mut served, LIAR, &victims, true);
        assert_eq!(replayed(&watched(&served), &victims), 1.0);
    }
}

#[test]
fn small_steps_on_an_ageing_alert_start_its_count_again() {
    let victims = victims(5);
    let (mut world, mut served) = with_an_old_alert(&victims);
    world.send_each(&mut served, &victims, &Vec::from_iter((1..=15).map(|it| GOOD - 0.1 * it as f32)));
    assert_eq!(world.more_versions_with_a_replay(&served, &victims), 4);
}

#[test]
fn a_rollback_compares_old_rows_with_todays_peaks_for_as_long_as_it_serves_them() {
    let mut world = first_night();
    let (first, rows) = (world.watch(), world.safe_rows(10));
    world.set(LIAR, &rows, |_| 2.5);
    world.night(&first);
    let rollback = world.rolled_back(&first);
    assert_eq!(replayed(&watched(&rollback), &rows), 1.0);
    assert_eq!(replayed(&watched(&rollback), &everyone_but(&rows)), 0.0);
    world.take_in(&rollback);
    assert_eq!(replayed(&world.publish(), &rows), 0.0);
}

#[test]
fn a_rollback_past_a_broken_table_shows_none_of_its_leaps_and_they_stay_owed() {
    let mut world = first_night();
    let (first, table, rows) = (world.watch(), world.opinions.clone(), victims(1500));
    world.set(LIAR, &rows, |row| table[LIAR.index()][row] + 3.0);
    world.night(&first);
    let mut rollback = world.rolled_back(&first);
    assert_eq!(replayed(&watched(&rollback), &rows), 0.0);
    world.opinions = table;
    world.send(&mut rollback, LIAR, &rows[..100], true);
    assert!(replayed(&watched(&rollback), &rows[..100]) > 0.5);
}

#[test]
fn a_rollback_brings_back_no_cleared_alert() {
    let (mut world, victims) = (first_night(), victims(10));
    world.set(LIAR, &victims, |_| STRONGEST);
    let alerted = world.watch();
    let named = |served: &Served| {
        let alerts = watched(served);
        [replayed(&alerts, &victims), share(&alerts, &victims, |it| it.anomaly.contains(LIAR))]
    };
    assert!(named(&alerted).iter().all(|&it| it > 0.5));
    world.take_in(&alerted);
    clear(&mut world.history, |_| true);
    let cleared = world.watch();
    world.night(&cleared);
    assert_eq!(named(&world.rolled_back(&alerted)), [0.0; 2]);
}

#[test]
fn a_withdrawal_by_update_can_be_cleared_and_a_second_one_is_named_again() {
    let (mut world, rows) = (first_night(), [7]);
    let withdraw = |world: &World, served: &mut Served| {
        [2, 1, 0].into_iter().for_each(|member| world.send(served, MemberId(member), &rows, false));
        served.alerts(Row(7)).withdrawn.contains(LIAR)
    };
    let mut served = world.watch();
    assert!(withdraw(&world, &mut served));
    world.take_in(&served);
    assert_eq!(world.history.clear_withdrawals(LIAR, &world.history.clone(), |_| true), [Row(7)]);
    served = world.watch();
    for _ in 0..2 {
        assert!(!withdraw(&world, &mut served) && served.alerts(Row(7)).no_record);
        served = world.night(&served);
    }
    world.send(&mut served, LIAR, &rows, true);
    assert!(withdraw(&world, &mut served));
}

#[test]
fn a_record_that_is_withdrawn_and_put_back_unchanged_is_no_replay() {
    let mut world = first_night();
    let (rows, table) = (world.safe_rows(10), world.opinions.clone());
    let (mut by_table, mut served) = (world.clone(), world.watch());
    world.set(LIAR, &rows, |_| 1.5);
    world.send(&mut served, LIAR, &rows, false);
    by_table.opinions = std::mem::replace(&mut world.opinions, table.clone());
    world.send(&mut served, LIAR, &rows, true);
    assert_eq!(replayed(&watched(&served), &rows), 0.0);

    by_table.lacking.extend(rows.iter().map(|&row| (LIAR, row)));
    by_table.publish();
    by_table.publish();
    (by_table.opinions, by_table.lacking) = (table, BTreeSet::new());
    assert_eq!(replayed(&by_table.publish(), &rows), 0.0);
}

#[test]
fn a_first_record_is_compared_with_the_sealed_lack_of_one() {
    let (mut world, rows) = (World::new(&HEADS[0]), victims(10));
    world.lacking.extend(rows.iter().map(|&row| (LIAR, row)));
    world.set(LIAR, &rows, |_| 1.0);
    let mut served = world.watch();
    world.send_each(&mut served, &rows, &[GOOD]);
    world.lacking.clear();
    assert_eq!([replayed(&watched(&served), &rows), replayed(&world.publish(), &rows)], [1.0; 2]);
}

#[test]
fn a_rollback_to_before_a_customers_records_accuses_no_member() {
    let (mut world, last) = (first_night(), [ROWS - 1]);
    let first = world.watch();
    world.set(LIAR, &last, |_| 2.0);
    let mut second = world.night(&first);
    // This member's record happens to look just like an empty row.
    world.send(&mut second, HONEST, &last, true);
    world.night(&second);
    let mut rollback = world.watch_without_the_last(&first, true);
    world.set(LIAR, &last, |_| 0.0);
    for member in (0..MEMBERS as u8).map(MemberId) {
        world.send(&mut rollback, member, &last, member == MemberId(0));
    }
    assert_eq!(rollback.alerts(Row(last[0] as u32)), Alerts { no_record: true, ..Alerts::default() });
}

#[test]
fn members_that_answer_for_new_customers_before_they_have_records_have_withdrawn_nothing() {
    let (mut world, added) = (World::new(&HEADS[0]), Vec::from_iter(0..30));
    world.lacking.extend((1..MEMBERS as u8).flat_map(|it| added.iter().map(move |&row| (MemberId(it), row))));
    let mut served = world.watch();
    for member in (1..MEMBERS as u8).map(MemberId) {
        world.set(member, &added, |_| 0.0);
        world.send(&mut served, member, &added, false);
    }
    world.lacking.clear();
    world.night(&served);
    assert_eq!(world.warnings, []);
}

#[test]
fn records_that_are_served_by_update_are_not_withdrawn_once_their_customers_are_on_the_roster() {
    let (mut world, added) = (World::new(&HEADS[0]), Vec::from_iter(ROWS - 200..ROWS));
    let everyone = Vec::from_iter((0..ROWS).map(customer));
    world.lacking.extend(added.iter().map(|&row| (LIAR, row)));
    let first = world.watch();
    let mut carried = Carried::new(MEMBERS, 0, everyone[..added[0]].into(), 0..=u64::MAX);
    carried.take_over(&world.history, &everyone, &[world.towers; MEMBERS]);
    // Two versions lack the customers, and are sent the same rows.
    for roster in [&everyone[..added[0]], &everyone] {
        let mut served = world.watch_of(&carried, &first, false);
        world.send(&mut served, LIAR, &added, true);
        let mut next = Carried::new(MEMBERS, 0, roster.into(), 0..=u64::MAX);
        next.take_over(&carried.history, &everyone[..added[0]], &[world.towers; MEMBERS]);
        next.take_over_absent(&Absent(carried.absent().into()), Some);
        let mut reading = Reading::new(Coverage::default(), served::names(MEMBERS), &served.journal);
        next.take_in(&reading.through(&served.journal, Revision(u64::MAX)));
        next.age_the_absent(TERMS.lifetime, |_| false);
        carried = next;
    }
    (world.history, world.has_taken_in) = (carried.history, true);
    world.publish();
    assert_eq!(world.warnings, []);
}

#[test]
fn a_row_that_waited_for_its_customer_ends_a_replay_and_one_that_was_served_does_not() {
    let (mut world, last) = (first_night(), [ROWS - 1]);
    let served = [2.5, GOOD].map(|opinion| {
        world.set(LIAR, &last, |_| opinion);
        world.watch()
    });
    let has_a_replay = [GOOD, 2.5].map(|opinion| {
        let mut without = world.watch_without_the_last(&served[1], false);
        world.set(LIAR, &last, |_| opinion);
        without.receive(LIAR, &last, &world.embeddings_of(LIAR, &last), [true, false]);
        without.alerts(Row(last[0] as u32)).replay.contains(LIAR)
    });
    assert_eq!(has_a_replay, [true, false]);
}

#[test]
fn honest_alerts_stay_few_over_thirty_nights_with_withdrawals_and_a_rollback() {
    let mut world = World::new(&HEADS[0]);
    let (mut earlier, mut served) = (world.watch(), world.watch());
    for night in 0..30 {
        world.pass_a_night();
        let mut table = world.clone();
        // Each night a member lacks some records, which come back unchanged by update.
        let (member, rows) = (MemberId(night as u8 % 5), Vec::from_iter((night..ROWS).step_by(100)));
        table.lacking.extend(rows.iter().map(|&row| (member, row)));
        table.set(member, &rows, |_| 1.0);
        let next = table.night(&served);
        (world.history, world.coverage) = (table.history, table.coverage);
        earlier = std::mem::replace(&mut served, next);
        world.send(&mut served, member, &rows, true);
        assert_few(&watched(&served), &everyone_but(&[]));
    }
    served = world.rolled_back(&earlier);
    world.night(&served);
    assert_few(&world.publish(), &everyone_but(&[]));
}

#[test]
fn sending_every_sealed_row_again_changes_no_alert() {
    for mut world in World::published() {
        // One member's code for "no record" looks safe to it alone, and the others have a single opinion of them all.
        let coded = Vec::from_iter((0..ROWS).step_by(97));
        for member in (0..MEMBERS as u8).map(MemberId) {
            world.set(member, &coded[..20], |_| if member == LIAR { -2.2 } else { 0.5 });
        }
        let mut served = world.watch();
        let sealed = watched(&served);
        for member in (0..MEMBERS as u8).map(MemberId) {
            world.send(&mut served, member, &everyone_but(&[]), true);
        }
        assert_eq!(watched(&served).iter().zip(&sealed).filter(|(a, b)| a != b).count(), 0);
    }
}
