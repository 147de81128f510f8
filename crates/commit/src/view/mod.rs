//! All that decides what a gateway may answer from: its lease, its floors, the versions that it has loaded, and who is
//! present.
//!
//! A [`Viewer`] is told what the ledger, the bank's store, the disk and the members have said. From that alone it makes an
//! [`Outlook`], which holds the immutable [`View`] that requests read, and the [`GatewayStatus`] that the gateway registers.
//! A registration promises what the outlook keeps, so the driver must publish both before it lets go of the viewer.

mod ledger;
mod members;
mod outlook;
mod versions;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use charter::{Charter, CursorSet, Digest, MemberSet, Revision, Version};
use serde::{Deserialize, Serialize};

pub use self::{
    ledger::{Need, Read},
    members::{Heard, HeldBacklog, Ping, Told},
    outlook::{Hold, Outlook, PartialPresence, View},
    versions::{LoadId, Loaded, Progress},
};
use self::{members::Member, versions::Tracked};
use crate::{
    Floor, Floors, LeaderWait, Moment, PresentKeys,
    overlay::Head,
    presence::{Presence, Timers},
    rollout::{
        Attendance, Lease, Registration,
        dismissal::{Condition, Dismissal, Fullness, Pace},
        suspicion::Suspicion,
    },
};

/// For this long after a read, the gateway takes the ledger to be answering.
const READ_FRESH_FOR: Duration = Duration::from_millis(750);
/// A gateway with no lease whose last read began this long ago checks the ledger against the bank's store. It is longer
/// than a read may take, so that a slow ledger does not make a switch need the store.
const AWAY_AFTER: Duration = Duration::from_secs(4);
/// A gateway that has loaded a version gives the embedders this long before it answers without some.
const FIRST_PING_TIMEOUT: Duration = Duration::from_secs(2);
/// A load balancer may take this long to find that a gateway which had refused it is back.
const NOTICED_AFTER: Duration = Duration::from_secs(3);

pub struct Viewer<S> {
    charter: Arc<Charter>,
    charter_digest: Digest,
    timers: Timers,
    tenure: Tenure,
    /// The gateway's own floor rises with what it applies, and to what is announced when it begins to serve or changes
    /// versions. Requests wait for that, so that none takes back an update or an erasure that has been acknowledged.
    floors: Floors,
    /// What the floor on the disk [covers](Floor::covers).
    remembered: Version,
    is_disk_failing: bool,
    /// The versions that the ledger names.
    versions: BTreeMap<Version, Tracked<S>>,
    last_load: LoadId,
    presence: Presence,
    /// By place in the gateway's charter.
    members: Vec<Member>,
    /// See [`Heard::version`].
    heard_under: Version,
    /// How far the members' logs had come, as the ledger last announced it.
    announced_cursors: BTreeMap<String, CursorSet>,
    first_ready: Option<Moment>,
    is_stopping: bool,
    /// Once this has come, the gateway must take a new key.
    dismissal: Dismissal,
    suspicion: Suspicion,
    pace: Pace,
    can_log: bool,
    /// See [`GatewayStatus::mirrors`].
    mirrors: Vec<String>,
    /// When the latest look began that found no dismissal in the bank's store.
    looked: Option<Moment>,
}

/// What rests on one history of the ledger, and is forgotten with it.
struct Tenure {
    lease: Lease,
    attendance: Attendance,
    /// When the last read of the record that the lease accepted began.
    read: Option<Moment>,
    /// The sequence number of the last record that the lease accepted, and when it was first accepted.
    newest: (u64, Moment),
    /// The last read found an earlier version than the floor had by then, so another read is unlikely to help.
    is_below_floor: bool,
    /// When the last successful write of the registration began.
    written: Option<Moment>,
    /// When the gateway started, or last came back from having been away.
    returned: Moment,
    leader_wait: LeaderWait,
    /// The newest version that the gateway could give full answers from.
    ready: Option<Version>,
    announced: Head,
    /// When each revision that is not yet overdue was first seen announced.
    sightings: VecDeque<(Moment, Revision)>,
    /// The newest revision announced longer ago than the staleness limit. It may hold an erasure, so answers need it.
    overdue: Revision,
}

/// What a gateway writes to the ledger: its registration, floor and mirrors, and figures on which no promise rests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct GatewayStatus {
    #[serde(flatten)]
    pub registration: Registration,
    /// Names a lock that its process holds for life.
    pub lock: Option<Digest>,
    /// The gateway will answer from nothing below this floor.
    pub floor: Floor,
    /// The version that it last saw active.
    pub serving: Option<Version>,
    /// The revision at which it could answer from the decided version, without waiting for its disk or the store.
    pub prepared: Option<Revision>,
    /// The members that are not present for the newest version which it has loaded.
    pub lacking: MemberSet,
    /// The charter that gives those members their places.
    pub charter: Digest,
    /// It is loading a version, and has met no trouble.
    pub loading: bool,
    /// The members have had their say in `floor`, since the gateway started or was last away.
    pub has_heard: bool,
    pub service: Service,
    pub fullness: Fullness,
    /// The addresses of all the mirrors that it may call. A gateway that does not say cannot be dismissed.
    pub mirrors: Option<Vec<String>>,
    /// Those at its own site, which need not be told of its [dismissal](crate::rollout::dismissal).
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub near_mirrors: Vec<String>,
}

/// Whether a gateway could take over the clients of one that is stopping.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Service {
    Starting,
    Serving,
    #[default]
    Out,
}

impl Tenure {
    fn new(timers: Timers, now: Moment) -> Self {
        Self {
            lease: Lease::new(timers.lease),
            attendance: Attendance::default(),
            read: None,
            newest: Default::default(),
            is_below_floor: false,
            written: None,
            returned: now,
            leader_wait: LeaderWait::default(),
            ready: None,
            announced: Head::default(),
            sightings: VecDeque::new(),
            overdue: Revision(0),
        }
    }

    fn has_news(&self, now: Moment) -> bool {
        self.read.is_some_and(|read| now.since(read) < READ_FRESH_FOR)
    }

    /// A lease that is yielded covers no moment in advance, so it holds if the ledger or the votes have lately confirmed it.
    fn holds(&self, now: Moment) -> bool {
        let lag = if self.lease.is_yielded() { READ_FRESH_FOR } else { Duration::ZERO };
        self.lease.covers(Moment(now.0.saturating_sub(lag)))
    }

    /// Whether the gateway must refuse because its lease has run out and the ledger is not answering.
    fn has_lapsed(&self, now: Moment) -> bool {
        !self.holds(now) && !self.has_news(now)
    }

    fn has_been_away(&self, now: Moment) -> bool {
        !self.holds(now) && self.read.is_some_and(|read| now.since(read) > AWAY_AFTER)
    }
}

impl<S: Loaded> Viewer<S> {
    /// A viewer for a gateway that is starting. `floor` is the one on its disk.
    pub fn new(charter: Arc<Charter>, timers: Timers, floor: Floor, now: Moment) -> Self {
        Self {
            charter_digest: charter.digest(),
            timers,
            tenure: Tenure::new(timers, now),
            remembered: floor.version,
            is_disk_failing: false,
            floors: Floors::new(floor, PresentKeys::of(&charter)),
            versions: BTreeMap::new(),
            last_load: LoadId::default(),
            presence: Presence::new(charter.members.len(), timers),
            members: charter.members.iter().map(|_| Member::default()).collect(),
            heard_under: Version(0),
            announced_cursors: BTreeMap::new(),
            first_ready: None,
            is_stopping: false,
            dismissal: Dismissal::default(),
            suspicion: Suspicion::default(),
            pace: Pace::default(),
            can_log: true,
            mirrors: Vec::new(),
            looked: None,
            charter,
        }
    }

    pub fn floors(&self) -> &Floors {
        &self.floors
    }

    /// The floors, for any change that may raise their version without a record. It first tells them of an absence.
    fn floors_at(&mut self, now: Moment) -> &mut Floors {
        if self.tenure.has_been_away(now) {
            self.floors.on_away();
        }
        &mut self.floors
    }

    pub fn presence(&self) -> &Presence {
        &self.presence
    }

    pub fn lease(&self) -> &Lease {
        &self.tenure.lease
    }

    /// Notes that the gateway is running. Call it every [`Timers::ping`].
    pub fn tick(&mut self, now: Moment) {
        self.presence.tick(now);
        if !self.doubts_its_mirrors(now) {
            self.suspicion.on_settled();
        }
        self.advance(now);
        self.first_ready = self.first_ready.or_else(|| self.is_ready(now).then_some(now));
    }

    pub fn on_stopping(&mut self) {
        self.is_stopping = true;
    }

    /// Notes whether the decision log has enough copies to take an answer.
    pub fn on_log(&mut self, can_log: bool) {
        self.can_log = can_log;
    }

    pub fn condition(&self, now: Moment) -> Condition {
        Condition { fullness: self.fullness(now), patience: self.pace.patience(now) }
    }

    /// The floor that the disk is to take next. From now on the disk may hold that one or the last.
    pub fn floor_to_write(&mut self) -> Floor {
        self.remembered = self.remembered.min(self.floors.own().covers());
        self.floors.own().clone()
    }

    /// The disk has taken a floor that covers this version. With `None` it has refused one, or is taking too long.
    pub fn on_floor_written(&mut self, version: Option<Version>) {
        self.remembered = version.unwrap_or(self.remembered);
        self.is_disk_failing = version.is_none();
    }

    pub fn status(&self, now: Moment) -> GatewayStatus {
        let Tenure { lease, ready, leader_wait, .. } = &self.tenure;
        let newest = self.versions.values().rfind(|it| it.offered().is_some());
        let decided = self.floors.own().decided.filter(|&(version, _)| version <= self.remembered);
        let prepared = decided.and_then(|(version, _)| self.versions.get(&version)?.offered());
        GatewayStatus {
            lock: None,
            mirrors: Some(self.mirrors.clone()),
            near_mirrors: self.mirrors.iter().filter(|it| self.suspicion.is_near(it)).cloned().collect(),
            prepared: prepared.map(|snapshot| snapshot.progress().revision),
            registration: lease.registration(*ready),
            floor: self.floors.own().clone(),
            serving: lease.version(),
            lacking: newest.map(|it| it.absence(&self.presence, now).missing).unwrap_or_default(),
            charter: self.charter_digest,
            loading: self.versions.values().any(|it| it.is_first_try),
            has_heard: self.has_heard(now) && leader_wait.is_over() && !self.tenure.has_been_away(now),
            fullness: self.fullness(now),
            service: match self.first_ready.filter(|&at| now.since(at) > NOTICED_AFTER) {
                None if !self.is_stopping => Service::Starting,
                Some(_) if !self.is_stopping && self.is_ready(now) => Service::Serving,
                _ => Service::Out,
            },
        }
    }

    /// Whether the members have had their say on what was served.
    fn has_heard(&self, now: Moment) -> bool {
        self.presence.has_heard_since(self.tenure.returned, now)
    }

    /// Whether the gateway may have been dismissed, and its mirrors not know.
    fn doubts_its_mirrors(&self, now: Moment) -> bool {
        self.suspicion.met_a_stranger().is_some_and(|at| !self.presence.has_heard_since(at, now))
    }

    /// Does whatever has become due, by the time or by the last event.
    fn advance(&mut self, now: Moment) {
        let is_overdue = |(at, _): &mut (Moment, Revision)| now.since(*at) >= self.timers.staleness;
        while let Some((_, revision)) = self.tenure.sightings.pop_front_if(is_overdue) {
            self.tenure.overdue = revision;
        }
        self.offer_versions(now);
        // A gateway that is refusing anyway promises to wait for all that is announced, so that nobody need wait for it.
        // It may also have applied the head already, as part of a version that was not yet active.
        let on_its_way = self.tenure.overdue..self.tenure.announced.revision;
        if self.active().is_none_or(|(_, it)| !on_its_way.contains(&it.progress().revision)) {
            self.floors.pledge(&self.tenure.announced);
        }
    }
}
