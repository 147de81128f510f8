//! Which faults strike whom, and when. The seed alone decides.

use std::{collections::BTreeMap, fmt, time::Duration};

use charter::Role;

use local::LocalNode;
use rand::{Rng, RngExt, seq::IndexedRandom};

use super::disk::Damage;
use crate::relay::Flow;

const MEAN_GAP_S: f64 = 1.0;
/// A node is left alone for this long after a fault.
const RESPITE: Duration = Duration::from_secs(1);
/// Shorter than the default, so that a campaign has time to see leases run out.
pub const LEASE: Duration = Duration::from_secs(15);
/// Scoring depends on these the most, and the members' nodes would otherwise outnumber them.
const ROLES: [Role; 8] = {
    use Role::*;
    [Gateway, Gateway, Embedder, Embedder, Embedder, Trainer, Coordinator, Ledger]
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Kill(Option<Damage>),
    Terminate,
    Pause,
    /// The node runs for a tenth of the time, in spells too short for it to count as gone.
    Slow,
    Network {
        hears: Flow,
        says: Flow,
    },
    /// Strikes all of a member's nodes.
    StoreOutage,
}

#[derive(Clone, Debug)]
pub struct Strike {
    pub at: Duration,
    pub lasts: Duration,
    pub fault: Fault,
    pub nodes: Vec<LocalNode>,
}

/// Strikes overlap freely, but never on one node.
pub fn draw(rng: &mut impl Rng, nodes: &[LocalNode], length: Duration) -> Vec<Strike> {
    let (mut strikes, mut at) = (Vec::new(), Duration::ZERO);
    let mut struck_until = BTreeMap::new();
    loop {
        at += Duration::from_secs_f64(rng.random_range(0.0..2.0 * MEAN_GAP_S));
        if at >= length {
            return strikes;
        }
        let (fault, lasts) = (fault(rng), span(rng).min(length - at));
        let victims = victims(rng, nodes, fault);
        if victims.iter().all(|node| struck_until.get(&node.name).is_none_or(|&until| until < at)) {
            struck_until.extend(victims.iter().map(|node| (node.name.clone(), at + lasts + RESPITE)));
            strikes.push(Strike { at, lasts, fault, nodes: victims });
        }
    }
}

fn fault(rng: &mut impl Rng) -> Fault {
    let slow = Flow::Delayed(Duration::from_millis(rng.random_range(10..200)));
    match rng.random_range(0..13) {
        0 => Fault::Kill(None),
        1 => Fault::Kill(Some(Damage::Wiped)),
        2 => Fault::Kill(Some(Damage::Old)),
        3 => Fault::Kill(Some(Damage::Corrupt)),
        4 => Fault::Terminate,
        5 => Fault::Network { hears: Flow::Cut, says: Flow::Cut },
        6 => Fault::Network { hears: Flow::Cut, says: Flow::Open },
        7 => Fault::Network { hears: Flow::Open, says: Flow::Cut },
        8 => Fault::Network { hears: slow, says: slow },
        9 => Fault::StoreOutage,
        _ => Fault::Pause,
    }
}

/// Mostly brief, and now and then long enough for a lease to run out.
fn span(rng: &mut impl Rng) -> Duration {
    let brief = Duration::from_secs_f64(rng.random_range(0.05..4.0));
    if rng.random_ratio(1, 10) { LEASE + brief } else { brief }
}

fn victims(rng: &mut impl Rng, nodes: &[LocalNode], fault: Fault) -> Vec<LocalNode> {
    let strikes_a_worker = nodes.iter().any(|node| node.role == Role::Worker) && rng.random_ratio(1, 3);
    let role = if strikes_a_worker { Role::Worker } else { ROLES[rng.random_range(..ROLES.len())] };
    let of_role: Vec<_> = nodes.iter().filter(|node| node.role == role).collect();
    let Some(&first) = of_role.choose(rng) else { return Vec::new() };
    let every_replica = rng.random_ratio(1, 5);
    let is_struck = |node: &&LocalNode| match fault {
        Fault::StoreOutage => node.member == first.member,
        _ if every_replica => node.member == first.member && node.role == role,
        _ => node.name == first.name,
    };
    nodes.iter().filter(is_struck).cloned().collect()
}

impl fmt::Display for Strike {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<_> = self.nodes.iter().map(|node| &*node.name).collect();
        write!(f, "{:?} for {:.1} s: {}", self.fault, self.lasts.as_secs_f64(), names.join(", "))
    }
}
