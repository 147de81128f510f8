//! What happens, in which order. Each act takes an embedder and a random number, so any part of a schedule is one too.

use std::fmt;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{oracle::Outcome, world::World};

type Act = (&'static str, fn(&mut World, usize, usize) -> Outcome, u32);

/// Each with its weight.
const WORK: [Act; 10] = [
    ("erase", World::erase, 4),
    ("send", World::send, 16),
    ("retry", World::retry, 8),
    ("step", World::step, 16),
    ("finish", World::finish, 20),
    ("collect", World::collect, 16),
    ("ping", World::ping, 2),
    ("start", World::start, 8),
    ("back_up", World::back_up, 4),
    ("land", World::land, 4),
];
/// Each seed has about half of these.
const EXTRAS: [Act; 18] = [
    ("churn", World::churn, 2),
    ("time_out", World::time_out, 8),
    ("crash", World::crash, 2),
    ("old_disk", World::old_disk, 2),
    ("old_store", World::old_store, 2),
    ("hide", World::hide, 4),
    ("old_site", World::old_site, 1),
    ("cut", World::cut, 4),
    ("leap", World::leap, 4),
    ("falter", World::falter, 3),
    ("publish", World::publish, 6),
    ("roll_back", World::roll_back, 2),
    ("join", World::join, 4),
    ("thin", World::thin, 10),
    ("repair", World::repair, 2),
    ("collect_part", World::collect_part, 6),
    ("erase", World::erase, 4),
    ("retry", World::retry, 12),
];
/// With no faults, and enough nights for the log to let go of rows.
const NIGHTS: [Act; 4] = [
    ("erase", World::erase, 2),
    ("send", World::send, 6),
    ("day", World::day, 4),
    ("night", World::night, 8),
];
const WITHDRAW: Act = ("withdraw", World::withdraw, 0);
/// With no faults, one change at a time, and tables that are real files. See [`exports`](super::exports).
const EXPORTS: [Act; 4] = [
    ("erased", |world, at, number| world.alone(World::erase, at, number), 2),
    ("sent", |world, at, number| world.alone(World::send, at, number), 7),
    ("withdrawn", |world, at, number| world.alone(World::withdraw, at, number), 3),
    ("exported", World::night_with_files, 8),
];
const EMBEDDERS: [&str; 4] = ["B0", "B1", "M0", "M1"];

#[derive(Clone)]
pub struct Schedule(Vec<(Act, usize, usize)>);

impl Schedule {
    /// Half of the seeds dwell on one party.
    pub fn of(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut acts = WORK.to_vec();
        acts.extend(EXTRAS.into_iter().filter(|_| random.random_bool(0.5)));
        if random.random_bool(0.3) {
            acts.retain(|act| act.0 != "erase");
        }
        let members_share = *[0.5, 0.5, 0.05, 0.95].choose(&mut random).unwrap();
        let length = *[30, 60, 120].choose(&mut random).unwrap();
        let step = |_| {
            let act = *acts.choose_weighted(&mut random, |act| act.2).unwrap();
            let embedder = 2 * usize::from(random.random_bool(members_share)) + random.random_range(0..2);
            (act, embedder, random.random_range(0..1000))
        };
        Self((0..length).map(step).collect())
    }

    /// One row in four becomes a withdrawal.
    pub fn with_withdrawals(mut self) -> Self {
        let chosen = self.0.iter_mut().filter(|(act, _, number)| act.0 == "send" && *number < 250);
        chosen.for_each(|(act, ..)| *act = WITHDRAW);
        self
    }

    pub fn of_nights(seed: u64) -> Self {
        Self::among(&NIGHTS, 30, seed)
    }

    pub fn of_exports(seed: u64) -> Self {
        Self::among(&EXPORTS, 40, seed)
    }

    fn among(acts: &[Act], length: usize, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let step = |_| {
            let act = *acts.choose_weighted(&mut random, |act| act.2).unwrap();
            (act, random.random_range(0..EMBEDDERS.len()), random.random_range(0..1000))
        };
        Self((0..length).map(step).collect())
    }

    /// Reads what [`fmt::Display`] writes.
    pub fn parse(story: &str) -> Self {
        let step = |words: &str| {
            let [name, embedder, number] = Vec::from_iter(words.split_whitespace())[..] else {
                panic!("{words}")
            };
            let act = WORK
                .into_iter()
                .chain(EXTRAS)
                .chain(NIGHTS)
                .chain(EXPORTS)
                .chain([WITHDRAW])
                .find(|act| act.0 == name)
                .unwrap();
            (act, EMBEDDERS.iter().position(|it| *it == embedder).unwrap(), number.parse().unwrap())
        };
        Self(story.split_terminator(';').map(step).collect())
    }

    pub fn has_wrong_clocks(&self) -> bool {
        self.0.iter().any(|(act, ..)| act.0 == "leap")
    }

    /// Leaves out steps for as long as it still breaks.
    pub fn shrunk(mut self, breaks: impl Fn(&Self) -> bool) -> Self {
        loop {
            let length = self.0.len();
            for at in (0..length).rev() {
                let step = self.0.remove(at);
                if !breaks(&self) {
                    self.0.insert(at, step);
                }
            }
            if self.0.len() == length {
                return self;
            }
        }
    }
}

impl fmt::Display for Schedule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let steps = self.0.iter().map(|&(act, at, number)| format!("{} {} {number}", act.0, EMBEDDERS[at]));
        f.write_str(&Vec::from_iter(steps).join("; "))
    }
}

impl World {
    pub fn play(&mut self, schedule: &Schedule) -> Outcome {
        schedule.0.iter().try_for_each(|&(act, at, number)| {
            self.tick();
            act.1(self, at, number)
        })
    }
}
