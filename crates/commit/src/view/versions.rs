//! Each version that the ledger names, from its announcement until requests may have it.

use std::{sync::Arc, time::Duration};

use charter::{Charter, Digest, MemberId, MemberSet, Publication, Revision, SignedVersion};

use super::{FIRST_PING_TIMEOUT, Viewer};
use crate::{
    Job, Moment, Phase, Record,
    overlay::Head,
    presence::{Absence, Applied, Backlog, Presence},
};

/// A version in a gateway's memory, at one revision.
pub trait Loaded {
    fn progress(&self) -> Progress;
    /// `place` is the member's in the version.
    fn applied(&self, place: MemberId) -> Applied<'_>;
    /// For how long the version's own charter lets a member be away before its answers are referred.
    fn grace(&self) -> Duration;
}

/// How far a version's updates have been applied.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub revision: Revision,
    /// The digest of that revision's entry.
    pub entry: Digest,
    /// The members that have acknowledged updates which it lacks.
    pub behind: MemberSet,
    /// The overlay has changes from an earlier release, which a coordinator must collect anew.
    pub lacks_positions: bool,
}

/// Names one loading of a version, since a restore may give the version's number to another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LoadId(u64);

/// One version that the ledger names. An amendment may have moved the members since it was made. So they are pinged by
/// their places in the gateway's charter, and answers name them by their places in the version's.
pub(super) struct Tracked<S> {
    pub load: LoadId,
    pub publication: Publication,
    /// The digest of its contents.
    pub contents: Digest,
    /// By place in the version.
    pub seats: Vec<Seat>,
    /// Its members that have not been expelled, by place in the gateway's charter.
    pub needed: MemberSet,
    /// The newest snapshot. Pings leave the version out until there is one.
    pub snapshot: Option<Arc<S>>,
    /// Its first try at loading is under way.
    pub is_first_try: bool,
    is_rollback: bool,
    /// No switch to it has begun.
    is_announced: bool,
    stage: Stage,
}

pub(super) struct Seat {
    /// The member's place in the gateway's charter. One that has been expelled has none, and is always missing.
    pub own: Option<MemberId>,
    pub signed: SignedVersion,
    pub backlog: Arc<Backlog>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Loading,
    AwaitingPings {
        since: Moment,
    },
    /// Applying what was announced while it loaded, since a version that was far behind would be no use to requests.
    CatchingUp {
        to: Revision,
    },
    Offered,
}

impl<S> Tracked<S> {
    fn new(load: LoadId, publication: &Publication, charter: &Charter, is_rollback: bool) -> Self {
        let places = publication.places_in(charter);
        let seat = |(&own, signed)| Seat { own, signed, backlog: Arc::default() };
        Self {
            load,
            publication: publication.clone(),
            contents: publication.manifest.contents.digest(),
            seats: places.iter().zip(publication.signed_versions()).map(seat).collect(),
            needed: places.iter().flatten().copied().collect(),
            snapshot: None,
            is_first_try: true,
            is_rollback,
            is_announced: false,
            stage: Stage::Loading,
        }
    }

    /// The snapshot, once requests may have it.
    pub fn offered(&self) -> Option<&Arc<S>> {
        self.snapshot.as_ref().filter(|_| self.stage == Stage::Offered)
    }

    pub fn places(&self) -> impl Iterator<Item = (MemberId, &Seat)> {
        (0..).map(MemberId).zip(&self.seats)
    }

    pub fn place_of(&self, own: MemberId) -> Option<(MemberId, &Seat)> {
        self.places().find(|(_, seat)| seat.own == Some(own))
    }

    /// Who is absent for this version, by place in the gateway's charter.
    pub fn absence(&self, presence: &Presence, now: Moment) -> Absence {
        presence.absence(self.publication.version, self.needed, now)
    }
}

impl<S: Loaded> Viewer<S> {
    /// What must be loaded, and then kept up to date with [`Self::announced`].
    pub fn loads(&self) -> impl Iterator<Item = (LoadId, &Publication)> {
        self.versions.values().map(|it| (it.load, &it.publication))
    }

    /// The newest snapshot of each version that has one, oldest version first.
    pub fn snapshots(&self) -> impl Iterator<Item = &Arc<S>> {
        self.versions.values().filter_map(|it| it.snapshot.as_ref())
    }

    /// A load has come as far as this head.
    pub fn on_applied(&mut self, load: LoadId, snapshot: Arc<S>, head: &Head, now: Moment) {
        let Some(version) = self.versions.values_mut().find(|it| it.load == load) else { return };
        version.snapshot = Some(snapshot);
        version.is_first_try = false;
        if version.stage == Stage::Loading {
            version.stage = Stage::AwaitingPings { since: now };
        }
        if self.tenure.lease.version() == Some(version.publication.version) {
            self.floors.pledge(head);
        }
        self.advance(now);
    }

    /// A load has met trouble, and will be tried again.
    pub fn on_load_failed(&mut self, load: LoadId) {
        self.versions.values_mut().filter(|it| it.load == load).for_each(|it| it.is_first_try = false);
    }

    pub(super) fn active(&self) -> Option<(&Tracked<S>, &Arc<S>)> {
        let version = self.versions.get(&self.tenure.lease.version()?)?;
        Some((version, version.offered()?))
    }

    /// From now on, asks the members about the versions that this record names, and about no others.
    pub(super) fn track_versions(&mut self, record: &Record, read_at: Moment) {
        let is_rollback = record.active_run().is_some_and(|run| matches!(run.job, Job::Rollback { .. }));
        let mut before = std::mem::take(&mut self.versions);
        for publication in record.serving.wanted() {
            let (version, contents) = (publication.version, publication.manifest.contents.digest());
            let tracked = before.remove(&version).filter(|it| it.contents == contents).unwrap_or_else(|| {
                self.tenure.ready.take_if(|ready| *ready == version);
                self.last_load.0 += 1;
                Tracked::new(self.last_load, publication, &self.charter, is_rollback)
            });
            let next = record.serving.next.as_ref().filter(|next| next.publication.version == version);
            let is_announced = next.is_some_and(|next| next.phase == Phase::Announced);
            self.versions.insert(version, Tracked { is_announced, ..tracked });
        }
        // A member that is admitted anew may come with a new log.
        for (card, member) in self.charter.members.iter().zip(&mut self.members) {
            let lacks = |it: &Publication| it.manifest.contents.place(&card.name).is_none();
            if !self.versions.is_empty() && record.serving.wanted().all(lacks)
                || !record.serving.has_stayed(&card.name, self.heard_under)
            {
                member.forget_its_log();
            }
        }
        self.heard_under = self.heard_under.max(record.serving.version().unwrap_or_default());
        let active = record.serving.version().and_then(|version| self.versions.get(&version));
        self.presence.on_seated(active.map_or(self.charter.everyone(), |it| it.needed));
        self.presence.on_ledger(
            &Vec::from_iter(self.versions.keys().copied()),
            record.chain.clone(),
            read_at,
        );
    }

    /// Lets requests have each version once it has caught up, and registers it as ready once the members stand by it.
    pub(super) fn offer_versions(&mut self, now: Moment) {
        for (&number, version) in &mut self.versions {
            let Some(snapshot) = &version.snapshot else { continue };
            if version.stage == Stage::Offered && self.tenure.ready >= Some(number) {
                continue;
            }
            let missing = version.absence(&self.presence, now).missing;
            if let Stage::AwaitingPings { since } = version.stage
                && (missing.is_empty() || now.since(since) >= FIRST_PING_TIMEOUT)
            {
                version.stage = Stage::CatchingUp { to: self.tenure.announced.revision };
            }
            if let Stage::CatchingUp { to } = version.stage
                && snapshot.progress().revision >= to
            {
                version.stage = Stage::Offered;
            }
            let has_expelled = version.needed.len() < version.seats.len();
            // A rollback can do without one member, or one that poisoned the served version could block it by staying away.
            let spared = usize::from(version.is_rollback && !has_expelled);
            // A leader that still runs under the old charter must not take an expelled member for one that stands by.
            let is_backed = missing.len() <= spared
                && !missing.contains(self.charter.bank())
                && !(has_expelled && version.is_announced);
            if version.stage == Stage::Offered && is_backed {
                self.tenure.ready = self.tenure.ready.max(Some(number));
            }
        }
    }
}
