//! New versions whose tables lack updates that are served.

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

/// UL4. The first run sealed the third member's `replay`, since it could not count on the others' updates.
#[test]
fn a_rollback_shows_no_sealed_replay_that_updates_bear_out_unless_a_riskier_row_has_followed() {
    let replays = |has_turned_riskier: bool| {
        let (mut world, improved, served, rows) = with_two_replays();
        let before =
            std::mem::replace(&mut world.opinions[THIRD.index()], improved.opinions[THIRD.index()].clone());
        let mut agreeing = world.night(&served);
        improved.send_again(&mut agreeing, &[LIAR, HONEST], &rows);
        assert_eq!(any_replays(&agreeing, &rows), 0.0);
        if has_turned_riskier {
            world.set(THIRD, &rows, |row| before[row] + 1.0);
        }
        world.night(&agreeing);
        let mut rolled_back = world.roll_back(&agreeing);
        improved.send_again(&mut rolled_back, &[LIAR, HONEST], &rows);
        share(&watched(&rolled_back), &rows, |it| it.replay.contains(THIRD))
    };
    assert_eq!([false, true].map(replays), [0.0, 1.0]);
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
        assert_eq!(replayed(&watched(&next), &fallen), before, "night {night}");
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
