//! Drives the state machines of the `commit` crate through seeded schedules of faults.
//!
//! Each protocol has a [`World`]: the production machines, inside stand-ins for the nodes, the ledger
//! and the stores. A world knows nothing of chance. It takes one event at a time, says which events
//! follow, and checks the promises. A seeded schedule decides when those happen, if at all, and the
//! model checker in `exhaustive` tries every order.

mod agenda;
mod backlogs;
#[cfg(test)]
mod exhaustive;
mod flaw;
mod ledger;
mod presence;
mod promise;
mod rollout;
mod served;
mod training;
mod updates;
mod viewer;

use std::{collections::BTreeMap, fmt, ops::Range, panic};

use rayon::prelude::*;

pub use flaw::Flaw;
pub use promise::Broken;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Protocol {
    Training,
    Rollout,
    Presence,
    /// Roll-outs, while the ledger is restored from backups of any age.
    Restores,
    Updates,
    /// The same, with two streams in each log, which versions may take in either order.
    Streams,
    /// A member reports updates as served, while a gateway is paused or cut off, and the ledger is restored.
    Served,
    /// A member's updates wait for a coordinator, while its embedders lose their store or retire.
    Backlogs,
}

#[derive(Clone, Copy, Debug)]
pub struct Simulation {
    pub protocol: Protocol,
    pub flaw: Option<Flaw>,
    /// Prints every event to standard error, which is for one seed at a time.
    pub trace: bool,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("seed {seed}: {broken}")]
pub struct Failure {
    pub seed: u64,
    pub broken: Broken,
}

/// How often each thing happened, to show that the schedules reach what they are meant to.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Tally(pub BTreeMap<&'static str, u64>);

/// Runs one schedule for each seed, on the current rayon pool. A failure names the lowest bad seed.
pub fn run(simulation: Simulation, seeds: Range<u64>) -> Result<Tally, Failure> {
    const SEEDS_AT_ONCE: usize = 512;
    let mut total = Tally::default();
    for first in seeds.clone().step_by(SEEDS_AT_ONCE) {
        let some = first..seeds.end.min(first.saturating_add(SEEDS_AT_ONCE as u64));
        for tally in some.into_par_iter().map(|seed| run_one(simulation, seed)).collect::<Vec<_>>() {
            tally?.0.into_iter().for_each(|(what, times)| total.add(what, times));
        }
    }
    Ok(total)
}

fn run_one(simulation: Simulation, seed: u64) -> Result<Tally, Failure> {
    let schedule = || match simulation.protocol {
        Protocol::Training => training::simulate(simulation, seed),
        Protocol::Updates | Protocol::Streams => updates::simulate(simulation, seed),
        Protocol::Presence => presence::simulate(simulation, seed),
        Protocol::Backlogs => backlogs::simulate(simulation, seed),
        Protocol::Served => served::simulate(simulation, seed),
        Protocol::Rollout | Protocol::Restores => rollout::simulate(simulation, seed),
    };
    panic::catch_unwind(schedule).unwrap_or(Err(Broken::Assertion)).map_err(|broken| Failure { seed, broken })
}

trait World {
    type Event;

    /// Returns what the event sets in motion.
    fn apply(&mut self, event: Self::Event) -> Result<Vec<Self::Event>, Broken>;
}

impl Tally {
    fn add(&mut self, what: &'static str, times: u64) {
        if times > 0 {
            *self.0.entry(what).or_default() += times;
        }
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(what, times)| writeln!(f, "{times:>14}  {what}"))
    }
}
