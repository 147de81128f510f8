use std::{collections::BTreeMap, time::Duration};

use charter::Version;

use super::{
    RENEWAL, Registration,
    dismissal::{Condition, DISMISSED_AFTER},
};
use crate::{Job, Moment, Phase, Record, UnchangedTimer};

/// The coordinator waits a fifteenth longer than a lease lasts, in case the clocks tick at different rates.
const LEASE_SLACK_PART: u32 = 15;
/// A gateway this quiet may not yield in time, so a switch waits for it to speak or expire. If the switch has
/// begun it is postponed, so that the others never go a whole second without a lease on its account.
const UNRESPONSIVE: Duration = Duration::from_millis(700);
/// A gateway that takes this much longer to load than the first is left to catch up afterwards.
const LOADING_PATIENCE: Duration = Duration::from_secs(60);
/// A rollback is urgent, so the others get only as long again as the first took, or this if it is longer.
const LEAST_LOADING_PATIENCE: Duration = Duration::from_secs(3);

/// One gateway's entry, as listed from the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Sighting {
    pub gateway: String,
    pub revision: i64,
    pub registration: Registration,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Decision {
    Wait(Delay),
    Enter(Phase),
    /// Activate the version. If the switch has voters, first close one of their [`super::votes`].
    Activate,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Delay {
    /// Waiting for these gateways, or for there to be any.
    Gateways(Vec<String>),
    /// Waiting this long, until any lease that the ledger may have forgotten has run out.
    ForgottenLeases(Duration),
    /// Waiting for these members to catch up in the next version, as [`crate::overlay::Sequencer::allow_switch`]
    /// reports.
    Updates(Vec<String>),
}

/// The coordinator's watch on the gateways.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Rollout {
    /// The length of a lease in the charter, which is assumed if the ledger has forgotten every version.
    lease: Duration,
    gateways: BTreeMap<String, Watched>,
    /// The ledger was not restored from a backup between this moment and the last listing.
    unbroken_since: Moment,
    /// No version had ever been served at this moment, so no lease from before it can matter.
    pub founded: Option<Moment>,
    /// Another node's connection shows that the ledger was not restored between this moment and `unbroken_since`.
    pub vouched_since: Option<Moment>,
    /// How long the ledger has lately taken over a write. That much of a gateway's silence is not its own.
    pub write_time: Duration,
    /// For how long the version has been announced. Only rollbacks are timed.
    announced: UnchangedTimer<Option<Version>>,
    first_ready: UnchangedTimer<Option<Version>>,
    /// The last version whose switch was postponed. That happens once, or a flapping gateway could put it off for ever.
    postponed: Option<Version>,
    /// The sequence number of the record under which every gateway was last seen to have yielded, and the connection
    /// over which they were.
    yields: Option<(u64, Moment)>,
    /// The sequence number of a [`Phase::Yielded`] that this leader wrote itself, over the connection that showed the
    /// yields. That proves that no forgotten lease is left. One that it only finds in the ledger does not: it may come
    /// from a backup, after which the switch was put off and leases were given again.
    yielded: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Watched {
    revision: UnchangedTimer<i64>,
    quiet: Duration,
    is_relieved: UnchangedTimer<bool>,
    /// What it has asked for through the mirrors, if they hear it.
    patience: Duration,
    registration: Registration,
}

impl Rollout {
    pub fn new(lease: Duration) -> Self {
        Self { lease, ..Self::default() }
    }

    /// Takes in a listing that ended before `now`, and returns the entries whose leases have run
    /// out. Delete each of those, unless its revision or its bytes have changed.
    pub fn observe(
        &mut self,
        sightings: Vec<Sighting>,
        unbroken_since: Moment,
        now: Moment,
    ) -> Vec<Sighting> {
        // A restored ledger gives out old revisions again, so an entry that looks unchanged may not be.
        if std::mem::replace(&mut self.unbroken_since, unbroken_since) != unbroken_since {
            self.gateways.clear();
        }
        self.gateways.retain(|gateway, _| sightings.iter().any(|sighting| sighting.gateway == *gateway));
        let expired = |sighting: &Sighting| {
            let watched = self.gateways.entry(sighting.gateway.clone()).or_default();
            watched.quiet = watched.revision.observe(sighting.revision, now);
            watched.registration = sighting.registration;
            watched.quiet > with_slack(sighting.registration.lease)
        };
        sightings.into_iter().filter(expired).collect()
    }

    /// The roll-out's next step, or `None` if no version is announced. The last listing must be later than `record`.
    pub fn decide(&mut self, record: &Record, now: Moment) -> Option<Decision> {
        let next = record.serving.next.as_ref()?;
        let version = Some(next.publication.version);
        Some(match (next.phase, self.forgotten_leases(record, now)) {
            (Phase::Decided, _) => Decision::Activate,
            (Phase::Yielded, _) if self.yielded == Some(record.sequence) => Decision::Enter(Phase::Decided),
            (Phase::Switching, Some(_)) => Decision::Enter(Phase::Announced),
            (_, Some(remaining)) => Decision::Wait(Delay::ForgottenLeases(remaining)),
            (Phase::Announced, None) => self.begin(record, version, now),
            (Phase::Switching, None) => self.finish(version, record.sequence),
            (Phase::Yielded, None) => Decision::Enter(Phase::Decided),
        })
    }

    /// Notes that the ledger and the bank's store have taken this leader's record. `unbroken_since` must have been read
    /// after the ledger's reply.
    pub fn on_written(&mut self, record: &Record, unbroken_since: Moment) {
        let yields = self.yields.take().map(|(sequence, connection)| (sequence + 1, connection));
        let is_own =
            record.phase() == Some(Phase::Yielded) && yields == Some((record.sequence, unbroken_since));
        self.yielded = is_own.then_some(record.sequence);
    }

    /// Takes in what the mirrors have lately heard from a silent gateway.
    pub fn on_condition(&mut self, gateway: &str, heard: Option<Condition>) {
        if let Some(watched) = self.gateways.get_mut(gateway) {
            watched.patience = heard.unwrap_or_default().patience;
        }
    }

    /// The gateways whose [`super::dismissal`] is due as soon as they hold up an update or a version, after a listing that
    /// began after `began`. Each is silent, and has for a while been one that `is_relieved` by another.
    pub fn overdue(
        &mut self,
        record: &Record,
        is_relieved: impl Fn(&str) -> bool,
        began: Moment,
        now: Moment,
    ) -> Vec<String> {
        // After a restore, a gateway's entry may be an old one that lacks some mirrors, or the only trace of a later
        // revision.
        let is_current = self.lists_every_lease(record, began);
        let patience = DISMISSED_AFTER.max(2 * self.longest_silence());
        let is_overdue = |(name, watched): (&String, &mut Watched)| {
            let is = is_current && is_relieved(name);
            let has_for = watched.is_relieved.observe(is, now);
            (is && has_for > patience && watched.quiet > patience.max(watched.patience)).then(|| name.clone())
        };
        self.gateways.iter_mut().filter_map(is_overdue).collect()
    }

    /// Whether the last listing, which began after `began`, has every gateway that holds a lease.
    pub fn lists_every_lease(&self, record: &Record, began: Moment) -> bool {
        self.unlisted_leases(record, began).is_none()
    }

    /// How much longer a gateway that the ledger has forgotten could still serve an earlier version.
    pub fn forgotten_leases(&self, record: &Record, now: Moment) -> Option<Duration> {
        let is_first = record.serving.wanted().map(|it| it.version).eq([Version(1)]);
        self.unlisted_leases(record, now).filter(|_| !is_first)
    }

    fn unlisted_leases(&self, record: &Record, now: Moment) -> Option<Duration> {
        // A ledger that was lost looks as empty as a new one, until `restore-ledger` fills it.
        if !record.was_restored && Some(self.unbroken_since) <= self.founded {
            return None;
        }
        with_slack(record.serving.longest_lease.unwrap_or(self.lease)).checked_sub(
            now.since(self.vouched_since.map_or(self.unbroken_since, |it| it.min(self.unbroken_since))),
        )
    }

    pub fn is_silent(&self, gateway: &str) -> bool {
        self.gateways.get(gateway).is_none_or(|watched| self.is_unresponsive(watched))
    }

    fn is_unresponsive(&self, gateway: &Watched) -> bool {
        gateway.quiet > self.longest_silence()
    }

    fn longest_silence(&self) -> Duration {
        UNRESPONSIVE.max(RENEWAL + 3 * self.write_time)
    }

    fn begin(&mut self, record: &Record, version: Option<Version>, now: Moment) -> Decision {
        let any_ready = self.gateways.values().any(|gateway| gateway.registration.ready == version);
        let waited = self.first_ready.observe(version.filter(|_| any_ready), now);
        let mut patience = LOADING_PATIENCE;
        if record.active_run().is_some_and(|run| matches!(run.job, Job::Rollback { .. })) {
            let first_took = self.announced.observe(version, now).saturating_sub(waited);
            patience = first_took.clamp(LEAST_LOADING_PATIENCE, LOADING_PATIENCE);
        }
        let patient = waited < patience;
        let late = self.names(|gateway| {
            self.is_unresponsive(gateway) || gateway.registration.ready != version && (patient || !any_ready)
        });
        if any_ready && late.is_empty() {
            Decision::Enter(Phase::Switching)
        } else {
            Decision::Wait(Delay::Gateways(late))
        }
    }

    fn finish(&mut self, version: Option<Version>, sequence: u64) -> Decision {
        let holds = |gateway: &Watched| gateway.registration.yielded_at != Some(sequence);
        let stalled = self.gateways.values().any(|gateway| holds(gateway) && self.is_unresponsive(gateway));
        let others_wait = !self.gateways.values().all(holds);
        if stalled && others_wait && self.postponed != version {
            self.postponed = version;
            return Decision::Enter(Phase::Announced);
        }
        let holding = self.names(holds);
        if holding.is_empty() {
            self.yields = Some((sequence, self.unbroken_since));
            Decision::Enter(Phase::Yielded)
        } else {
            Decision::Wait(Delay::Gateways(holding))
        }
    }

    fn names(&self, chosen: impl Fn(&Watched) -> bool) -> Vec<String> {
        self.gateways.iter().filter(|(_, gateway)| chosen(gateway)).map(|(name, _)| name.clone()).collect()
    }
}

/// How long another node must wait for a lease of this length to run out.
pub fn with_slack(lease: Duration) -> Duration {
    lease.saturating_add(lease / LEASE_SLACK_PART)
}
