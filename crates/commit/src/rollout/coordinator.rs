use std::{collections::BTreeMap, time::Duration};

use charter::Version;

use super::Registration;
use crate::{Moment, Record, UnchangedTimer};

/// A lease is waited out for one part in this many longer, which covers clocks that tick at different rates.
const LEASE_SLACK_PART: u32 = 15;
/// A gateway this quiet may not yield in time, so a switch waits for it to speak or expire. If the switch has
/// begun it is postponed, so that the others never go a whole second without a lease on its account.
const UNRESPONSIVE: Duration = Duration::from_millis(700);
/// A gateway that takes this much longer to load than the first is left to catch up afterwards.
const LOADING_PATIENCE: Duration = Duration::from_secs(60);

/// One gateway's entry, as listed from the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Sighting {
    pub gateway: String,
    pub revision: i64,
    pub registration: Registration,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Decision {
    /// For these gateways, or for there to be any.
    Wait(Vec<String>),
    Switch,
    Postpone,
    Activate,
}

/// The coordinator's watch on the gateways.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Rollout {
    gateways: BTreeMap<String, Watched>,
    first_ready: UnchangedTimer<Option<Version>>,
    /// A switch is postponed only once, or a gateway that comes and goes could put it off for ever.
    postponed: Option<Version>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Watched {
    revision: UnchangedTimer<i64>,
    quiet: Duration,
    registration: Registration,
}

impl Rollout {
    /// Takes in a listing that ended before `now`, and returns the entries whose leases have run
    /// out. Delete each of those, unless its revision has changed.
    pub fn observe(&mut self, sightings: Vec<Sighting>, now: Moment) -> Vec<Sighting> {
        self.gateways.retain(|gateway, _| sightings.iter().any(|sighting| sighting.gateway == *gateway));
        let expired = |sighting: &Sighting| {
            let watched = self.gateways.entry(sighting.gateway.clone()).or_default();
            watched.quiet = watched.revision.observe(sighting.revision, now);
            watched.registration = sighting.registration;
            let lease = sighting.registration.lease;
            watched.quiet > lease.saturating_add(lease / LEASE_SLACK_PART)
        };
        sightings.into_iter().filter(expired).collect()
    }

    /// `None` if no version is announced. The last listing must have begun after `record` was written.
    pub fn decide(&mut self, record: &Record, now: Moment) -> Option<Decision> {
        let next = record.serving.next.as_ref()?;
        let version = Some(next.publication.version);
        Some(if next.switching { self.finish(version, record.sequence) } else { self.begin(version, now) })
    }

    fn begin(&mut self, version: Option<Version>, now: Moment) -> Decision {
        let any_ready = self.gateways.values().any(|gateway| gateway.registration.ready == version);
        let patient = self.first_ready.observe(version.filter(|_| any_ready), now) < LOADING_PATIENCE;
        let late = self.names(|gateway| {
            gateway.quiet > UNRESPONSIVE || gateway.registration.ready != version && (patient || !any_ready)
        });
        if any_ready && late.is_empty() { Decision::Switch } else { Decision::Wait(late) }
    }

    fn finish(&mut self, version: Option<Version>, sequence: u64) -> Decision {
        let holds = |gateway: &Watched| gateway.registration.yielded_at != Some(sequence);
        let stalled = self.gateways.values().any(|gateway| holds(gateway) && gateway.quiet > UNRESPONSIVE);
        let others_wait = !self.gateways.values().all(holds);
        if stalled && others_wait && self.postponed != version {
            self.postponed = version;
            return Decision::Postpone;
        }
        let holding = self.names(holds);
        if holding.is_empty() { Decision::Activate } else { Decision::Wait(holding) }
    }

    fn names(&self, chosen: impl Fn(&Watched) -> bool) -> Vec<String> {
        self.gateways.iter().filter(|(_, gateway)| chosen(gateway)).map(|(name, _)| name.clone()).collect()
    }
}
