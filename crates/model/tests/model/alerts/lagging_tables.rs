//! New versions whose tables lack updates that are served.

use model::alerts::Absent;

use super::{edges::first_night, *};

const THIRD: MemberId = MemberId(3);

/// Two members make ten customers safe by update, which gives each a `replay`.
fn with_two_replays() -> (World<'static>, World<'static>, Served, Vec<usize>) {
    let (mut world, rows) = (first_night(), victims(10));
    let (mut served, mut improved) = (world.watch(), world.clone());
    for member in [LIAR, HONEST, THIRD] {
        improved.set(member, &rows, |row| world.opinions[member.index()][row] - 2.0);
    }
    [LIAR, HONEST].into_iter().for_each(|member| improved.send(&mut served, member, &rows, true));
    assert_eq!(replayed(&watched(&served), &rows), 1.0);
    (world, improved, served, rows)
}

impl World<'_> {
    /// Each member is behind until it has sent its rows.
    fn send_again(&self, to: &mut Served, members: &[MemberId], rows: &[usize]) {
        for (at, &member) in members.iter().enumerate() {
            let embeddings = self.embeddings_of(member, rows);
            let arrivals = rows.iter().zip(embeddings.chunks(embeddings.len() / rows.len()));
            let arrivals = Vec::from_iter(arrivals.map(|(&row, embedding)| Arrival {
                row: Row(row as u32),
                sent: Change::Row { embedding, has_record: true },
                is_new: false,
                is_logged: true,
            }));
            let behind = members[at + 1..].iter().copied().collect();
            served::write((&mut to.watch, &mut to.journal), (member, &arrivals), behind, |_| Vec::new());
        }
    }
}

fn any_replays(served: &Served, rows: &[usize]) -> f64 {
    share(&watched(served), rows, |it| !it.replay.is_empty())
}

/// UL4.
#[test]
fn a_table_that_agrees_ends_the_replays_of_updated_rows() {
    let replays = |is_by_table: bool| {
        let (mut world, improved, mut served, rows) = with_two_replays();
        if is_by_table {
            world.opinions[THIRD.index()] = improved.opinions[THIRD.index()].clone();
            served = world.night(&served);
            improved.send_again(&mut served, &[LIAR, HONEST], &rows);
        } else {
            improved.send(&mut served, THIRD, &rows, true);
        }
        replayed(&watched(&served), &rows)
    };
    assert_eq!([false, true].map(replays), [0.0; 2]);
}

#[test]
fn one_table_that_agrees_ends_no_replay() {
    let (mut world, rows) = (first_night(), victims(10));
    let (mut served, mut improved) = (world.watch(), world.clone());
    for member in [LIAR, THIRD] {
        improved.set(member, &rows, |row| world.opinions[member.index()][row] - 2.0);
    }
    improved.send(&mut served, LIAR, &rows, true);
    world.opinions[THIRD.index()] = improved.opinions[THIRD.index()].clone();
    let mut next = world.night(&served);
    improved.send_again(&mut next, &[LIAR], &rows);
    assert_eq!(replayed(&watched(&next), &rows), 1.0);
}

/// UL4 and VL4. The first run sealed the third member's `replay`, since it could not count on the others' updates.
#[test]
fn a_rollback_shows_no_sealed_replay_that_updates_bear_out_unless_a_riskier_row_has_followed() {
    let replays = |above_the_peak: Option<f32>| {
        let (mut world, improved, served, rows) = with_two_replays();
        let before =
            std::mem::replace(&mut world.opinions[THIRD.index()], improved.opinions[THIRD.index()].clone());
        let mut agreeing = world.night(&served);
        improved.send_again(&mut agreeing, &[LIAR, HONEST], &rows);
        assert_eq!(any_replays(&agreeing, &rows), 0.0);
        if let Some(rise) = above_the_peak {
            world.set(THIRD, &rows, |row| before[row] + rise);
        }
        let mut next = world.night(&agreeing);
        improved.send_again(&mut next, &[LIAR, HONEST], &rows);
        let mut rolled_back = world.roll_back(&agreeing);
        rolled_back.follow(&next);
        improved.send_again(&mut rolled_back, &[LIAR, HONEST], &rows);
        share(&watched(&rolled_back), &rows, |it| it.replay.contains(THIRD))
    };
    assert_eq!([None, Some(0.0), Some(1.0)].map(replays), [0.0, 1.0, 1.0]);
}

#[test]
#[should_panic(expected = "open bug VZ2")]
fn a_rollback_shows_the_replay_of_an_update_that_a_later_table_took_back() {
    let replays = |others: &[MemberId]| {
        let (mut world, rows) = (first_night(), victims(10));
        let (mut served, mut improved) = (world.watch(), world.clone());
        for member in [LIAR, HONEST, THIRD] {
            improved.set(member, &rows, |row| world.opinions[member.index()][row] - 2.0);
        }
        improved.send(&mut served, LIAR, &rows, true);
        let mut next = world.night(&served);
        world.send(&mut next, LIAR, &rows, true);
        others.iter().for_each(|&member| improved.send(&mut next, member, &rows, true));
        let mut rolled_back = world.roll_back(&served);
        rolled_back.follow(&next);
        improved.send_again(&mut rolled_back, &[&[LIAR], others].concat(), &rows);
        replayed(&watched(&rolled_back), &rows)
    };
    assert_eq!(replays(&[]), 1.0);
    assert_eq!(replays(&[HONEST, THIRD]), 1.0, "open bug VZ2: the others bear out a retracted update");
}

/// VL3. The two others' empty rows look just as safe as their improved records.
#[test]
fn withdrawn_records_end_no_replay() {
    let replays = |[lies_by_table, by_table]: [bool; 2], has_record: bool| {
        let (mut world, rows) = (first_night(), victims(10));
        let (mut served, mut improved) = (world.watch(), world.clone());
        for member in [LIAR, HONEST, THIRD] {
            improved.set(member, &rows, |row| world.opinions[member.index()][row] - 2.0);
        }
        if lies_by_table {
            world.opinions[LIAR.index()] = improved.opinions[LIAR.index()].clone();
            served = world.night(&served);
        } else {
            improved.send(&mut served, LIAR, &rows, true);
        }
        assert_eq!(replayed(&watched(&served), &rows), 1.0);
        for member in [HONEST, THIRD] {
            if by_table {
                world.opinions[member.index()] = improved.opinions[member.index()].clone();
                world.lacking.extend(rows.iter().filter(|_| !has_record).map(|&row| (member, row)));
            } else {
                improved.send(&mut served, member, &rows, has_record);
            }
        }
        if by_table {
            served = world.night(&served);
        }
        if !lies_by_table {
            // The liar's own row is news, whatever the others' are.
            improved.send(&mut served, LIAR, &rows, true);
        }
        replayed(&watched(&served), &rows)
    };
    let ways = [[false, false], [false, true], [true, true]];
    assert_eq!(ways.map(|it| replays(it, true)), [0.0; 3]);
    assert_eq!(ways.map(|it| replays(it, false)), [1.0; 3]);
}

#[test]
#[should_panic(expected = "open bug VL2")]
fn a_rollback_to_the_same_rows_raises_nothing_on_an_update_that_tables_bear_out() {
    let replays = |by_table: bool| {
        let (mut world, rows) = (first_night(), victims(10));
        let (mut served, mut improved) = (world.watch(), world.clone());
        let members = [HONEST, THIRD, MemberId(4), LIAR];
        for member in members {
            improved.set(member, &rows, |row| world.opinions[member.index()][row] - 2.0);
        }
        let (sealing, updating) = members.split_at(if by_table { 3 } else { 0 });
        sealing.iter().for_each(|it| world.opinions[it.index()] = improved.opinions[it.index()].clone());
        served = world.night(&served);
        updating.iter().for_each(|&member| improved.send(&mut served, member, &rows, true));
        assert_eq!(replayed(&watched(&served), &rows), 0.0);
        world.night(&served);
        let mut rolled_back = world.roll_back(&served);
        improved.send_again(&mut rolled_back, updating, &rows);
        replayed(&watched(&rolled_back), &rows)
    };
    assert_eq!(replays(false), 0.0);
    assert_eq!(replays(true), 0.0, "open bug VL2: the checkpoint lacks the others' latest views");
}

/// Updates make 500 rows much riskier, which lifts the liar's threshold, and then others a little safer.
fn with_a_lifted_threshold(fallen: &[usize]) -> (World<'static>, World<'static>, Served, Vec<usize>) {
    let mut world = first_night();
    let (mut served, mut updated) = (world.watch(), world.clone());
    let risen = everyone_but(&victims(200))[..500].to_vec();
    updated.set(LIAR, &risen, |_| 3.0);
    updated.set(LIAR, fallen, |row| world.opinions[LIAR.index()][row] - 0.9);
    updated.send(&mut served, LIAR, &[&risen, fallen].concat(), true);
    (world, updated, served, risen)
}

/// TR11. The falls are sent again before the rises.
#[test]
#[should_panic(expected = "open bug TR11")]
fn no_later_version_raises_anything_on_updates_that_a_lifted_threshold_has_passed() {
    let fallen = victims(100);
    let (mut world, updated, mut served, risen) = with_a_lifted_threshold(&fallen);
    let before = replayed(&watched(&served), &fallen);
    assert!(before < 0.05);
    for night in 0..4 {
        world.towers += night % 2;
        let mut next = world.night(&served);
        if night == 3 {
            next = world.roll_back(&served);
        }
        [&fallen, &risen].into_iter().for_each(|rows| updated.switch(&served, &mut next, rows));
        assert_eq!(replayed(&watched(&next), &fallen), before, "open bug TR11, in night {night}");
        served = next;
    }
    updated.send(&mut served, LIAR, &fallen, true);
    assert_eq!(replayed(&watched(&served), &fallen), before, "the same rows are handed in anew");
}

#[test]
fn the_rises_of_an_earlier_version_hide_no_new_fall_in_an_update_or_a_table() {
    let victims = victims(200);
    let (by_update, by_table) = victims.split_at(100);
    let [without, with] = [false, true].map(|is_lifted| {
        let (mut world, mut updated, mut served, mut risen) = with_a_lifted_threshold(&[]);
        if !is_lifted {
            world = first_night();
            (served, risen) = (world.watch(), Vec::new());
        }
        let honest = world.opinions[LIAR.index()].clone();
        world.set(LIAR, by_table, |row| honest[row] - 0.9);
        let mut next = world.night(&served);
        updated.switch(&served, &mut next, &risen);
        updated.set(LIAR, by_update, |row| honest[row] - 0.9);
        updated.send(&mut next, LIAR, by_update, true);
        [by_update, by_table].map(|rows| replayed(&watched(&next), rows))
    });
    assert!(without.iter().all(|&it| it > 0.5), "{without:?}");
    assert_eq!(with, without);
}

#[test]
#[should_panic(expected = "open bug VL5")]
fn a_refresh_raises_nothing_on_updates_that_the_rises_of_added_customers_have_passed() {
    let replays = |are_added: bool| {
        let (mut world, fallen) = (first_night(), victims(100));
        let (mut served, mut updated) = (world.watch(), world.clone());
        let others = everyone_but(&victims(200))[..500].to_vec();
        let risen = if are_added { Vec::from_iter(ROWS..ROWS + 500) } else { others.clone() };
        let add_rows = |to: &mut Served| risen.iter().filter(|_| are_added).for_each(|_| to.add_row());
        add_rows(&mut served);
        served.receive(LIAR, &risen, &world.embeddings_of(LIAR, &others), [true; 2]);
        updated.set(LIAR, &others, |_| 3.0);
        served.receive(LIAR, &risen, &updated.embeddings_of(LIAR, &others), [true; 2]);
        updated.set(LIAR, &fallen, |row| world.opinions[LIAR.index()][row] - 0.9);
        updated.send(&mut served, LIAR, &fallen, true);
        assert!(replayed(&watched(&served), &fallen) < 0.05);

        // A `World` keeps no memories of customers whom its roster lacks, so they are gathered here.
        let mut carried = Carried::new(MEMBERS, 0, (0..ROWS).map(customer).collect(), 0..=u64::MAX);
        let mut reading = Reading::new(Coverage::default(), served::names(MEMBERS), &served.journal);
        carried.take_in(&reading.through(&served.journal, Revision(u64::MAX)));
        let mut next = world.night(&served);
        let checkpoint = (world.history.clone(), Absent(carried.absent().into()), world.coverage.clone());
        next.watch = next.sealed.watch(world.heads, checkpoint, Version(served::next_number()), [false; 2]);
        next.follow(&served);
        add_rows(&mut next);
        next.receive(LIAR, &risen, &updated.embeddings_of(LIAR, &others), [true, false]);
        updated.switch(&served, &mut next, &fallen);
        replayed(&watched(&next), &fallen)
    };
    assert!([false, true].map(replays).iter().all(|&it| it < 0.05), "open bug VL5, which TR11 now includes");
}
