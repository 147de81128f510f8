//! Every order of events in the smallest worlds that are interesting, up to a budget of faults.

mod claims;
mod dismissals;
mod lost_site;
mod orderly_restart;
mod rollout;
mod suspicion;
mod training;
mod votes;
mod writers;

use std::{
    fmt::Debug,
    hash::{DefaultHasher, Hash, Hasher},
};

use stateright::{Checker, HasDiscoveries, Model};

use super::{Broken, World};

#[derive(Clone, Debug, PartialEq, Hash)]
struct State<W, E, B> {
    world: W,
    in_flight: Vec<E>,
    /// What may still be spent.
    budget: B,
    broken: Option<Broken>,
}

impl<W: World<Event = E>, E: Hash, B> State<W, E, B> {
    fn new(world: W, in_flight: Vec<E>, budget: B) -> Self {
        Self { world, in_flight, budget, broken: None }
    }

    fn apply(&mut self, event: E) {
        match self.world.apply(event) {
            Ok(events) => self.in_flight.extend(events),
            Err(broken) => self.broken = Some(broken),
        }
    }

    /// Makes states equal that differ only in the order that things were sent.
    fn sorted(mut self) -> Self {
        self.in_flight.sort_by_cached_key(|event| {
            let mut hasher = DefaultHasher::new();
            event.hash(&mut hasher);
            hasher.finish()
        });
        self
    }
}

/// Returns the names of the properties that failed. Run with `--nocapture` for the counterexamples.
fn check<M>(model: M) -> Vec<&'static str>
where
    M: Model<State: Hash + Debug + Clone + PartialEq + Send + Sync, Action: Debug + Clone + PartialEq>,
    M: Send + Sync + 'static,
{
    let properties = model.properties();
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).threads(2).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    let failed = properties.iter().filter(|property| {
        let (path, is_bad) = (checker.discovery(property.name), property.expectation.discovery_is_failure());
        path.iter().filter(|_| is_bad).for_each(|path| println!("{path}"));
        path.is_some() == is_bad
    });
    failed.map(|property| property.name).collect()
}

const PROMISES: &str = "every promise is kept";
