//! Many views move at once, because a liar has replayed a crowd or because a training has moved honest bands.

use super::*;

impl World<'_> {
    fn are_certified(&self) -> Vec<bool> {
        let (rule, embeddings) = (PanelRule::new(MemberSet::all(MEMBERS), TERMS.cutoff), self.embeddings());
        let risks = self.heads.risks(&slices(&embeddings), &[], ROWS);
        let verdicts = risks.chunks(risks.len() / ROWS).map(|it| rule.full(it));
        verdicts.map(|it| it.risk <= TERMS.cutoff && matches!(it.standing, Standing::Certified(_))).collect()
    }
}

/// Each member knows something of its own, so it weighs more in a panel than alone. The liar's `weight` may be far below 1.
fn independent_members(weight: f32) -> (Heads, Vec<Vec<f32>>) {
    let mut world = World::new(&HEADS[0]);
    for member in 0..MEMBERS {
        world.opinions[member] = (0..ROWS).map(|row| noise(row, member, 0)).collect();
    }
    let total = |row: usize| {
        world.opinions.iter().map(|it| it[row]).sum::<f32>()
            - (1.0 - weight) * world.opinions[LIAR.index()][row]
    };
    let labels = Vec::from_iter((0..ROWS).map(|row| total(row) + 0.5 * noise(row, 99, 1) > 2.0));
    let (customers, embeddings) = (Vec::from_iter(0..ROWS as u64), world.embeddings());
    let outcomes = (slices(&embeddings), labels);
    let outcomes = model::Outcomes::without_fields(&customers, &outcomes.0, &outcomes.1);
    (Heads::seeded(world.heads.layout(), 0).refit(outcomes, 0), world.opinions)
}

#[test]
fn a_crowd_excuses_nobody_whom_the_leap_turns_into_a_certified_approval() {
    let (heads, opinions) = independent_members(1.0);
    let mut world = World { opinions, ..World::new(&heads) };
    world.publish();
    let before = world.are_certified();
    let referred = |&row: &usize| !before[row] && world.opinions[LIAR.index()][row] > 0.5;
    let referred = Vec::from_iter((0..ROWS).filter(referred));
    for count in [15, 150, referred.len()] {
        let (mut world, rows) = (world.clone(), &referred[..count]);
        world.set(LIAR, rows, |_| GOOD);
        let after = world.are_certified();
        let gains = Vec::from_iter(rows.iter().copied().filter(|&row| after[row]));
        assert_eq!([(); 2].map(|()| replayed(&world.publish(), &gains)), [1.0; 2], "{count} replays");
    }
}

#[test]
fn a_crowd_excuses_no_leap_that_hides_bad_news_from_the_others_or_from_an_update() {
    let (heads, opinions) = independent_members(1.0);
    let mut world = World { opinions, ..World::new(&heads) };
    let (mut served, before, table) = (world.watch(), world.are_certified(), world.opinions.clone());
    let crowd = Vec::from_iter((0..ROWS).filter(|&row| before[row] && table[LIAR.index()][row] > 0.0));
    let unnoticed = |mut world: World, served: &Served| {
        let truth = world.are_certified();
        world.take_in(served);
        world.set(LIAR, &crowd, |_| GOOD);
        let (after, alerts) = (world.are_certified(), world.publish());
        let gains = Vec::from_iter(crowd.iter().copied().filter(|&row| after[row] && !truth[row]));
        assert!(gains.len() > 50 && replayed(&alerts, &crowd) < 0.9);
        1.0 - replayed(&alerts, &gains)
    };
    let mut worse = world.clone();
    worse.set(HONEST, &crowd[..crowd.len() / 2], |row| table[HONEST.index()][row] + 0.8);
    assert_eq!(unnoticed(worse, &served), 0.0);
    world.set(LIAR, &crowd[..crowd.len() / 2], |row| table[LIAR.index()][row] + 0.8);
    world.send(&mut served, LIAR, &crowd[..crowd.len() / 2], true);
    assert_eq!(unnoticed(world, &served), 0.0);
}

/// A member that tells little has three bands, and new towers move its riskiest so many deviations towards approval. The
/// other members' views move by their `jitter`. Returns the share of that band that then has a `replay`, in two versions.
fn replays_in_a_band(fall: f32, jitter: f32, is_trained: bool) -> [f64; 2] {
    let (heads, opinions) = independent_members(0.3);
    let mut world = World { opinions, ..World::new(&heads) };
    world.opinions[LIAR.index()].iter_mut().for_each(|it| *it = 1.2 * it.round().clamp(-1.0, 1.0));
    let band = Vec::from_iter((0..ROWS).filter(|&row| world.opinions[LIAR.index()][row] > 0.0));
    world.publish();
    world.set(LIAR, &band, |_| 1.2 - fall);
    for member in [0, 1, 3, 4] {
        (0..ROWS).for_each(|row| world.opinions[member][row] += jitter * noise(row, member, 50));
    }
    let first = if is_trained { world.publish_with_new_towers() } else { world.publish() };
    [first, world.publish()].map(|alerts| replayed(&alerts, &band))
}

#[test]
fn a_training_may_move_a_coarse_band_as_far_as_it_moves_the_other_members_views() {
    assert_eq!(replays_in_a_band(1.0, 0.2, true), [0.0; 2]);
}

#[test]
fn a_band_that_falls_further_or_with_no_training_or_in_a_steady_one_has_replays() {
    for (fall, jitter, is_trained) in [(2.4, 0.6, true), (1.0, 0.2, false), (1.0, 0.0, true)] {
        assert!(replays_in_a_band(fall, jitter, is_trained)[0] > 0.3, "{fall}, {jitter}, {is_trained}");
    }
}
