use std::{collections::BTreeMap, fmt::Debug, time::Duration};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Broken, Tally, World};

/// Simulated time, what is due in it, and the only source of chance.
///
/// It begins with a storm, in which anything may be very late. Whatever the storm delays or pauses
/// is released when it ends.
pub struct Agenda<E, P> {
    pub rng: ChaCha8Rng,
    pub tally: Tally,
    pub now_ms: u64,
    pub storm_ms: u64,
    /// Events of one millisecond happen in the order they were added.
    due: BTreeMap<(u64, u64), E>,
    added: u64,
    paused_until_ms: BTreeMap<P, u64>,
    trace: bool,
}

impl<E: Debug, P: Ord> Agenda<E, P> {
    pub fn new(seed: u64, longest_storm_ms: u64, trace: bool) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        Self {
            storm_ms: rng.random_range(0..longest_storm_ms),
            rng,
            tally: Tally::default(),
            now_ms: 0,
            due: BTreeMap::new(),
            added: 0,
            paused_until_ms: BTreeMap::new(),
            trace,
        }
    }

    pub fn now(&self) -> Duration {
        Duration::from_millis(self.now_ms)
    }

    pub fn is_stormy(&self) -> bool {
        self.now_ms < self.storm_ms
    }

    /// A chance for one kind of fault in one schedule. Leaving kinds out lets the others get further.
    pub fn draw_chance(&mut self, most: f64) -> f64 {
        if self.rng.random_bool(0.3) { 0.0 } else { most * self.rng.random::<f64>().powi(2) }
    }

    pub fn strikes(&mut self, chance: f64, fault: &'static str) -> bool {
        let strikes = self.is_stormy() && self.rng.random_bool(chance);
        if strikes {
            self.tally.add(fault, 1);
        }
        strikes
    }

    /// Up to `most_ms`, and no further than the end of the storm.
    pub fn draw_delay_ms(&mut self, most_ms: u64) -> u64 {
        self.rng.random_range(0..=most_ms).min(self.storm_ms.saturating_sub(self.now_ms))
    }

    pub fn add(&mut self, after_ms: u64, event: E) {
        self.added += 1;
        self.due.insert((self.now_ms + after_ms, self.added), event);
    }

    pub fn pause(&mut self, party: P, for_ms: u64) {
        self.paused_until_ms.insert(party, self.now_ms + for_ms);
    }

    pub fn paused_for_ms(&self, party: &P) -> u64 {
        self.paused_until_ms.get(party).map_or(0, |until_ms| until_ms.saturating_sub(self.now_ms))
    }

    /// Moves time on to the next event whose party is not paused.
    pub fn next(&mut self, party: impl Fn(&E) -> P) -> Option<E> {
        loop {
            let ((at_ms, _), event) = self.due.pop_first()?;
            self.now_ms = at_ms;
            match self.paused_for_ms(&party(&event)) {
                0 => return Some(event),
                paused_ms => {
                    let waking_ms = self.rng.random_range(0..3);
                    self.add(paused_ms + waking_ms, event);
                }
            }
        }
    }

    pub fn apply(&mut self, world: &mut impl World<Event = E>, event: E) -> Result<Vec<E>, Broken> {
        if self.trace {
            eprintln!("{:>7} ms  {event:?}", self.now_ms);
        }
        self.tally.add("events", 1);
        world.apply(event)
    }
}
