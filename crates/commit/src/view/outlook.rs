//! What requests are answered from, or why they cannot be.

use std::sync::Arc;

use charter::{MemberId, MemberSet, TopLayer};

use super::{Loaded, READ_FRESH_FOR, Viewer, versions::Tracked};
use crate::{
    Moment,
    presence::Backlog,
    rollout::dismissal::{Dismissal, Fullness},
};

/// One version at one revision, and who was missing for it at one moment. All the answers of a call come from one.
pub struct View<S> {
    pub snapshot: Arc<S>,
    /// By place in the version.
    pub missing: MemberSet,
    pub partly: Vec<PartialPresence>,
    /// Whether every missing member was present within the charter's grace.
    pub recently_present: bool,
    /// No answer may name the version. Either an erasure may be overdue, or none of the bank's embedders (which keep
    /// the copies of each decision) has answered a ping in time, or the missing members may know of a later version.
    pub is_withheld: bool,
    pub dismissal: Dismissal,
}

/// A member that is present at most for the customers outside its backlog.
pub struct PartialPresence {
    /// Its place in the version.
    pub member: MemberId,
    pub backlog: Arc<Backlog>,
}

/// Why there is no view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hold {
    NoVersion,
    CatchingUp,
    /// A fresh read of the ledger, or an entry that is on its way, should end this.
    Unconfirmed,
    /// No client may see a version that a restart would make this gateway forget, and the disk has yet to take it.
    Unremembered,
    /// The disk has refused the version, and no client may see one that a restart would make this gateway forget.
    DiskFailing,
    /// A member seems absent, and the fault may be the gateway's own. Or several are, and a mirror has yet to be vouched for.
    InDoubt,
}

/// What the viewer makes of all that it has been told. `V` is the form in which requests read the view.
pub struct Outlook<S, V = View<S>> {
    /// A request that arrived at or after this moment needs a fresh read of the ledger, or fresh votes.
    pub covers_until: Moment,
    /// The outlook must be made anew by then, even if nothing happens. So a gateway that was frozen finds nobody present
    /// when it wakes, with no timer needing to fire first.
    pub valid_until: Moment,
    /// When the last believed read of the record began. The registration is written at most once for each such read, or
    /// a gateway that could write and not read would never yield its lease, nor be seen to let it run out.
    pub read: Option<Moment>,
    /// Requests are refused until the leader's pulse is seen to change.
    pub awaits_the_leader: bool,
    /// The served version, whoever is present.
    served: Result<Arc<S>, Hold>,
    view: Result<Arc<V>, Hold>,
}

impl<S, V> Outlook<S, V> {
    pub fn view(&self, arrived: Moment) -> Result<Arc<V>, Hold> {
        if arrived < self.covers_until { self.view.clone() } else { Err(Hold::Unconfirmed) }
    }

    pub fn served(&self, arrived: Moment) -> Result<Arc<S>, Hold> {
        if arrived < self.covers_until { self.served.clone() } else { Err(Hold::Unconfirmed) }
    }

    /// Whether a request that had to wait under the earlier outlook might not have to under this one.
    pub fn is_news_after(&self, earlier: &Self) -> bool {
        (self.read, self.covers_until) != (earlier.read, earlier.covers_until)
            || self.view.as_ref().err() != earlier.view.as_ref().err()
    }
}

impl<S: Loaded> Viewer<S> {
    pub fn outlook<V: From<View<S>>>(&self, now: Moment) -> Outlook<S, V> {
        let served = self.served();
        let viewed = served.and_then(|(version, snapshot, behind)| self.view(version, snapshot, behind, now));
        Outlook {
            covers_until: self.tenure.lease.until(),
            valid_until: viewed.as_ref().map_or(now + self.timers.ping, |&(_, until)| until),
            read: self.tenure.read,
            awaits_the_leader: !self.tenure.leader_wait.is_over(),
            served: served.map(|(_, snapshot, _)| snapshot.clone()),
            view: viewed.map(|(view, _)| Arc::new(view.into())),
        }
    }

    /// Whether the gateway can serve. In a switch it has yielded its lease, so a recent read of the ledger is enough.
    pub fn is_ready(&self, now: Moment) -> bool {
        let moment = if self.has_news(now) { Moment(now.0.saturating_sub(READ_FRESH_FOR)) } else { now };
        let is_serving = matches!(self.served(), Ok(_) | Err(Hold::NoVersion | Hold::Unremembered));
        (self.tenure.lease.covers(moment) || self.tenure.holds(now)) && is_serving
    }

    pub(super) fn fullness(&self, now: Moment) -> Fullness {
        let present = self.served().ok().and_then(|(version, snapshot, behind)| {
            let (View { missing, is_withheld, .. }, _) = self.view(version, snapshot, behind, now).ok()?;
            let has_a_ruling = missing.len() <= 1
                || self.charter.top_layer == TopLayer::Anchored && !self.has_the_bank(version, missing);
            (has_a_ruling && !is_withheld).then(|| version.seats.len() - missing.len())
        });
        let present = present.filter(|_| self.can_log && !self.tenure.has_lapsed(now));
        present.map_or(Fullness::NO_ANSWERS, |it| Fullness(it as u32))
    }

    /// The active version, if the floors admit it, and the members whose acknowledged updates it lacks. The bank's update
    /// may be an erasure, so the bank is never among them.
    fn served(&self) -> Result<(&Tracked<S>, &Arc<S>, MemberSet), Hold> {
        let number = self.tenure.lease.version().ok_or(Hold::NoVersion)?;
        let (version, snapshot) = self.active().ok_or(Hold::CatchingUp)?;
        let (floor, progress, behind) =
            (self.floors.own(), snapshot.progress(), self.behind(version, snapshot));
        // The members may tell of a switch a moment before the ledger does.
        let is_nearly_there = (self.tenure.overdue..floor.revision).contains(&progress.revision)
            || number < floor.version
            || self.floors.awaits_an_activation();
        let is_fresh = floor.admits_contents(number, version.contents)
            && progress.revision >= floor.revision.max(self.tenure.overdue)
            && !floor.has_a_twin_of(progress.revision, progress.entry)
            && !progress.lacks_positions
            && !self.floors.awaits_an_activation()
            && !self.has_the_bank(version, behind);
        if is_nearly_there && !self.tenure.is_below_floor {
            Err(Hold::Unconfirmed)
        } else if !is_fresh || !self.tenure.leader_wait.is_over() {
            Err(Hold::CatchingUp)
        } else if self.remembered < number {
            Err(if self.is_disk_failing { Hold::DiskFailing } else { Hold::Unremembered })
        } else {
            Ok((version, snapshot, behind))
        }
    }

    /// The members that have acknowledged updates which this snapshot lacks, by place in the version. The snapshot says
    /// so itself, unless a store has lost them.
    fn behind(&self, version: &Tracked<S>, snapshot: &S) -> MemberSet {
        let short = version.places().filter(|&(place, seat)| {
            let name = &version.publication.manifest.contents.members[place.index()];
            let cursor = snapshot.applied(place).cursor;
            !self.floors.is_reached_by(name, cursor)
                || seat.own.is_some_and(|own| !self.members[own.index()].lost.is_covered_by(cursor))
        });
        short.map(|(place, _)| place).chain(snapshot.progress().behind.iter()).collect()
    }

    fn has_the_bank(&self, version: &Tracked<S>, places: MemberSet) -> bool {
        let bank = version.publication.manifest.contents.place(&self.charter.label_holder);
        bank.is_some_and(|bank| places.contains(bank))
    }

    /// The view, and until when it holds. A member that is `behind` is missing too, and has no grace.
    fn view(
        &self,
        version: &Tracked<S>,
        snapshot: &Arc<S>,
        mut behind: MemberSet,
        now: Moment,
    ) -> Result<(View<S>, Moment), Hold> {
        let absence = version.absence(&self.presence, now);
        if absence.in_doubt {
            return Err(Hold::InDoubt);
        }
        let mut absent = MemberSet::EMPTY;
        let mut partly = Vec::new();
        for (place, seat) in version.places() {
            let applied = snapshot.applied(place);
            let is_absent = seat.own.is_none_or(|own| absence.missing.contains(own));
            if is_absent {
                absent = absent.with(place);
            }
            // The snapshot and the backlog must have all that the member took them to, or it is missing for everyone.
            let listed = seat.own.and_then(|own| absence.backlogs[own.index()].as_deref());
            let is_held = |it| applied.cursor.covers(it) || seat.backlog.reach(applied).covers(it);
            if !listed.unwrap_or_default().iter().all(is_held) {
                behind = behind.with(place);
            }
            // What a missing member had listed still holds, until it has been applied.
            if listed.is_some() || is_absent && seat.backlog.listed(applied).is_some() {
                partly.push(PartialPresence { member: place, backlog: seat.backlog.clone() });
            }
        }

        let has_grace = behind.is_empty() && version.needed.len() == version.seats.len();
        let grace_left = snapshot.grace().saturating_sub(absence.longest);
        let recently_present = has_grace && !grace_left.is_zero();
        // Another mirror vouches for a new one within a ping or two, and requests can wait for that.
        let is_news = |met| now.since(met) < self.timers.limit;
        if absent.len() > 1 && self.suspicion.met_a_stranger().is_some_and(is_news) {
            return Err(Hold::InDoubt);
        }
        // The bank may have been restored. One liar must stop nothing, so this takes two members that are missing.
        let may_be_outdated = absent.len() > 1
            && (!self.has_heard(now)
                || self.doubts_its_mirrors(now)
                || self.suspicion.rests_on_the_store(self.tenure.written, now)
                || absence.disowning.len() > 1);
        let is_withheld = may_be_outdated
            || self.has_the_bank(version, behind)
            || [absence.unheard, absence.overdue].iter().any(|it| it.contains(self.charter.bank()));

        let mut until = self.presence.unchanged_until(version.publication.version, version.needed, now);
        if recently_present && !absent.is_empty() {
            until = until.min(now + grace_left);
        }
        let missing = absent.iter().chain(behind.iter()).collect();
        let (snapshot, dismissal) = (snapshot.clone(), self.dismissal.clone());
        Ok((View { snapshot, missing, partly, recently_present, is_withheld, dismissal }, until))
    }
}
