//! Seeded schedules for the choice of a member's writer. A failure names its seed.

mod world;

use std::time::Duration;

use rand::RngExt;

use self::world::{Health, World};

const SEEDS: u64 = 50;
const FAULTS: [Health; 6] =
    [Health::Dead, Health::Frozen, Health::Hung, Health::HungUnseen, Health::Loading, Health::Failing];

fn for_each_seed(check: impl Fn(&mut World, u64)) {
    (0..SEEDS).for_each(|seed| check(&mut World::new(seed), seed));
}

#[track_caller]
fn assert_waits_under(seconds: u64, world: &World, about: impl std::fmt::Debug) {
    let longest = world.longest_wait();
    assert!(longest < Duration::from_secs(seconds), "{about:?}: a call has waited {longest:?}");
}

#[test]
fn with_any_one_embedder_at_fault_every_call_is_acknowledged_within_ten_seconds() {
    for (fault, strikes_the_writer) in FAULTS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        for_each_seed(|world, seed| {
            let victim = (world.writer() + usize::from(!strikes_the_writer)) % world.embedders.len();
            match fault {
                Health::Loading => world.restart(victim, fault),
                _ => world.embedders[victim].health = fault,
            }
            let before = world.takeovers();
            world.run(60.0);
            assert_waits_under(10, world, (seed, fault, strikes_the_writer));
            let most = if strikes_the_writer { 3 } else { 0 };
            assert!(world.takeovers() - before <= most, "{seed}, {fault:?}: {}", world.takeovers() - before);
        });
    }
}

#[test]
fn calls_that_stay_at_a_writer_which_hangs_are_taken_by_a_peer_that_has_none() {
    for_each_seed(|world, seed| {
        (world.calls_per_second, world.clients_move) = (0.0, false);
        world.run(10.0);
        let writer = world.writer();
        world.embedders[writer].health = Health::Hung;
        world.send(writer, Duration::ZERO);
        world.run(20.0);
        assert_waits_under(10, world, seed);
    });
}

#[test]
fn a_hung_embedder_whose_log_keeps_taking_the_role_for_erasures_loses_it_again_each_time() {
    for_each_seed(|world, seed| {
        let hung = (world.writer() + 1) % world.embedders.len();
        world.embedders[hung].health = Health::Hung;
        for _ in 0..20 {
            world.seize(hung);
            let seconds = world.dice.random_range(5.0..9.0);
            world.run(seconds);
        }
        assert_waits_under(10, world, seed);
    });
}

#[test]
fn an_embedder_that_is_loading_leaves_the_role_to_a_writer_that_pauses() {
    for_each_seed(|world, seed| {
        let (writer, before) = (world.writer(), world.takeovers());
        (0..world.embedders.len())
            .filter(|&at| at != writer)
            .for_each(|at| world.restart(at, Health::Loading));
        world.run(2.0);
        world.embedders[writer].health = Health::Frozen;
        world.run(2.0);
        world.embedders[writer].health = Health::Sound;
        world.run(20.0);
        assert_eq!(world.takeovers(), before, "{seed}");
    });
}

#[test]
fn a_store_that_is_slow_for_all_causes_no_takeover_and_gets_no_more_calls() {
    for_each_seed(|world, seed| {
        world.calls_per_second += 4.0;
        let (before, calls) = (world.takeovers(), world.store_calls);
        world.run(60.0);
        let usual = world.store_calls - calls;
        let slow = Duration::from_secs_f64(world.dice.random_range(1.0..8.0));
        (world.put, world.list) = [(slow, world.list), (world.put, slow), (slow, slow)][seed as usize % 3];
        world.run(60.0);
        assert_eq!(world.takeovers(), before, "{seed}");
        assert!(world.store_calls - calls - usual <= usual, "{seed}");
    });
}

#[test]
fn takeovers_that_do_not_help_come_to_an_end() {
    for_each_seed(|world, seed| {
        (world.checks_are_quick, world.put) =
            (true, Duration::from_secs_f64(world.dice.random_range(2.0..4.0)));
        world.calls_per_second += 1.0;
        let (before, acknowledged) = (world.takeovers(), world.waits.len());
        world.run(400.0);
        // Each embedder's patience doubles three times before it outlasts the slowest wait.
        assert!(world.takeovers() - before <= 3 * world.embedders.len() as u32, "{seed}");
        assert!(world.waits.len() > acknowledged + 300, "{seed}");
    });
}

#[test]
fn embedders_that_all_fail_take_over_ever_less_often() {
    for_each_seed(|world, seed| {
        world.embedders.iter_mut().for_each(|it| it.health = Health::Failing);
        world.calls_per_second = 0.0;
        world.send(0, Duration::ZERO);
        world.run(100.0);
        let before = world.takeovers();
        world.run(100.0);
        assert!(world.takeovers() - before <= 3 * world.embedders.len() as u32, "{seed}");
    });
}

#[test]
fn embedders_that_cannot_reach_each_other_take_every_call_in_seconds_and_a_long_one_too() {
    for_each_seed(|world, seed| {
        (world.is_parted, world.clients_move) = (true, false);
        world.run(60.0);
        assert_waits_under(20, world, seed);
        world.send(0, Duration::from_secs(4));
        // Two alternate, so a long turn soon comes. Of three, chance decides who has it.
        let seconds = if world.embedders.len() == 2 { 50 } else { 400 };
        world.run(seconds as f64 + 1.0);
        assert_waits_under(seconds, world, seed);
    });
}

#[test]
fn the_role_goes_to_the_embedder_that_is_asked_and_returns_there_after_a_pause() {
    for_each_seed(|world, seed| {
        let asked = (world.writer() + 1) % world.embedders.len();
        world.embedders[asked].is_asked = true;
        world.calls_per_second += 4.0;
        world.run(5.0);
        assert_eq!(world.writer(), asked, "{seed}");
        world.embedders[asked].health = Health::Frozen;
        world.run(5.0);
        assert_ne!(world.writer(), asked, "{seed}");
        world.embedders[asked].health = Health::Sound;
        world.run(25.0);
        assert_eq!(world.writer(), asked, "{seed}");
    });
}

#[test]
fn an_embedder_that_is_asked_does_not_take_back_a_role_that_it_could_not_use() {
    for fault in [Health::HungUnseen, Health::Failing] {
        for_each_seed(|world, seed| {
            let asked = world.writer();
            (world.embedders[asked].is_asked, world.embedders[asked].health) = (true, fault);
            world.calls_per_second += 1.0;
            world.run(20.0);
            let before = world.takeovers();
            world.run(100.0);
            assert_eq!(world.takeovers(), before, "{seed}, {fault:?}");
        });
    }
}

#[test]
fn after_any_faults_one_writer_stays_and_waits_are_short_again() {
    for_each_seed(|world, seed| {
        let (usual, count) = ((world.put, world.list), world.embedders.len());
        for _ in 0..20 {
            let (at, fault) =
                (world.dice.random_range(0..count), FAULTS[world.dice.random_range(0..FAULTS.len())]);
            match world.dice.random_range(0..6) {
                0 => world.is_parted ^= true,
                1 => world.put = Duration::from_secs_f64(world.dice.random_range(0.0..4.0)),
                2 => world.embedders[at].is_asked ^= true,
                3 => world.restart(at, Health::Sound),
                _ if world.embedders[at].health == Health::Dead => world.restart(at, fault),
                _ => world.embedders[at].health = fault,
            }
            let seconds = world.dice.random_range(0.1..8.0);
            world.run(seconds);
        }
        ((world.put, world.list), world.is_parted) = (usual, false);
        for at in 0..count {
            match world.embedders[at].health {
                Health::Dead => world.restart(at, Health::Sound),
                _ => world.embedders[at].health = Health::Sound,
            }
        }
        world.run(10.0);
        world.waits.clear();
        world.run(20.0);
        let before = world.takeovers();
        world.run(60.0);
        assert_waits_under(3, world, seed);
        assert_eq!(world.takeovers(), before, "{seed}");
    });
}
