//! Whom the gateway pings, what it tells them, and what it takes from their replies.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use charter::{CursorSet, LogCursor, MemberId, PublicKey, Revision, SignedCursor, SignedVersion, Version};
use serde::{Deserialize, Serialize};

use super::{LoadId, Loaded, Viewer};
use crate::{
    Declaration, Floor, Moment,
    presence::{Backlog, Reply, Stays},
};

/// An embedder that has left the directory is still pinged, since it may return while no coordinator can enlist it.
const EMBEDDER_REMEMBERED_FOR: Duration = Duration::from_hours(2);
/// A silent one of the bank's stops being a mirror sooner, since no gateway can be dismissed while it is one.
const MIRROR_REMEMBERED_FOR: Duration = Duration::from_mins(5);
/// If more of a member's embedders than this have answered, those that have left the directory are forgotten at once.
const MAX_EMBEDDERS: usize = 16;

#[derive(Default)]
pub(super) struct Member {
    /// The addresses of its embedders, as the directory last had them.
    listed: Vec<String>,
    pinged: Vec<String>,
    /// Whether the ledger's copy of its stays has been taken in, and the one in the bank's store.
    has_listed_stays: bool,
    has_stored_stays: bool,
    /// How far its embedders have said, with their signature, that its log has come. A lie here harms only that member.
    heard: CursorSet,
    /// The batches that it says its log has lost. Nothing is ever taken out, since versions pass a loss once it is
    /// repaired. `heard` covers them and pings show that, so even a false claim becomes a loss that can be repaired.
    pub lost: CursorSet,
    /// The highest revision whose declaration one of its embedders has had on its disk.
    kept: u64,
}

/// How far each member has said that its log has come. The floor has only what was served, so this is all that can show
/// the loss of a later update, if the member's store and disks go together.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heard {
    /// The newest version that the gateway had seen active.
    pub version: Version,
    /// By the member's name, which outlasts an amendment.
    pub cursors: BTreeMap<String, CursorSet>,
}

/// What a ping says, besides the shared floor and the member's stays.
#[derive(Debug, Default)]
pub struct Ping {
    /// The gateway serves the first of the versions. Until it is told so, an embedder takes no submission.
    pub is_serving: bool,
    /// Each with the member's own signature, which is for an earlier number if a rollback did without this member, and
    /// with how far the member's log has been applied to it.
    pub versions: Vec<(Version, SignedVersion, LogCursor)>,
    /// How far the first version's backlog reaches.
    pub listed: LogCursor,
    /// How far the member's log had come, by what was served and by its embedders' word.
    pub shown: [CursorSet; 2],
    /// Only to the bank: the gateway's own floor, and the bank's cursors in the declaration that enough others have kept.
    pub for_the_bank: Option<(Floor, CursorSet)>,
}

/// What a reply says has been acknowledged or served.
#[derive(Debug, Default)]
pub struct Told {
    pub cursor: SignedCursor,
    /// The batches that the member's log has lost.
    pub lost: SignedCursor,
    /// The revision of the declaration on the embedder's disk.
    pub kept: u64,
    /// The floor that it remembers, if that is not the one in the ping. The caller must bound the names in it.
    pub floor: Option<Floor>,
}

impl Member {
    /// Takes in the member's cursors. One that its embedders would not believe is ignored, as no repair could end that
    /// loss.
    fn hear(&mut self, told: &Told, key: &PublicKey) {
        let note = |set: &mut CursorSet, cursor: &SignedCursor| {
            if !set.covers(cursor) && cursor.is_by(key) {
                set.insert(cursor);
            }
        };
        note(&mut self.heard, &told.cursor);
        if !told.lost.is_empty() && self.heard.covers(&told.lost) {
            note(&mut self.lost, &told.lost);
        }
        self.kept = self.kept.max(told.kept);
    }

    pub fn forget_its_log(&mut self) {
        self.heard = CursorSet::default();
        self.lost = CursorSet::default();
    }
}

impl<S: Loaded> Viewer<S> {
    pub fn heard(&self) -> Heard {
        let members = self.charter.members.iter().zip(&self.members);
        let cursors = members.map(|(card, member)| (card.name.clone(), member.heard.clone())).collect();
        Heard { version: self.heard_under, cursors }
    }

    /// Takes in what the gateway had heard before it restarted, by the same rule as if it were told so now.
    pub fn recall(&mut self, heard: &Heard) {
        self.heard_under = heard.version;
        for (card, member) in self.charter.members.iter().zip(&mut self.members) {
            for cursor in heard.cursors.get(&card.name).into_iter().flat_map(CursorSet::iter) {
                member.hear(&Told { cursor: cursor.clone(), ..Told::default() }, &card.public_key);
            }
        }
    }

    /// Takes in how far a member says that its log has come. That changes no answer.
    pub fn on_cursor(&mut self, member: MemberId, cursor: SignedCursor) {
        let key = &self.charter.members[member.index()].public_key;
        self.members[member.index()].hear(&Told { cursor, ..Told::default() }, key);
    }

    /// The addresses at which this member's embedders must be pinged.
    pub fn pinged(&self, member: MemberId) -> &[String] {
        &self.members[member.index()].pinged
    }

    /// The addresses of the bank's embedders to which decisions should be sent.
    pub fn mirrors(&self, now: Moment) -> Vec<String> {
        let bank = self.charter.bank();
        let Member { listed, pinged, .. } = &self.members[bank.index()];
        let is_kept = |it: &&String| {
            listed.contains(it) || self.presence.replied_within(bank, it, MIRROR_REMEMBERED_FOR, now)
        };
        pinged.iter().filter(is_kept).cloned().collect()
    }

    /// Takes in the addresses that the directory has for this member, and the ledger's copy of its stays.
    pub fn on_directory(&mut self, member: MemberId, addresses: &[String], stays: &Stays, now: Moment) {
        self.members[member.index()].has_listed_stays = true;
        self.on_stays(member, stays, now);
        let Member { listed, pinged, .. } = &mut self.members[member.index()];
        let has_replied =
            |it: &String| self.presence.replied_within(member, it, EMBEDDER_REMEMBERED_FOR, now);
        // Addresses that never answered do not count, or listing made-up ones would displace the real ones.
        let has_room = pinged.iter().filter(|it| has_replied(it)).count() <= MAX_EMBEDDERS;
        pinged.retain(|it| has_room && has_replied(it) && !addresses.contains(it));
        pinged.extend_from_slice(addresses);
        pinged.sort();
        *listed = addresses.to_vec();
        self.presence.on_directory(member, pinged, listed);
        if member == self.charter.bank() {
            self.suspicion.keep_only(pinged);
        }
    }

    /// Takes in a copy of a member's stays, wherever it comes from.
    pub fn on_stays(&mut self, member: MemberId, copy: &Stays, now: Moment) {
        self.presence.on_stays(member, copy, now);
        if self.members.iter().all(|it| it.has_listed_stays && it.has_stored_stays) {
            self.presence.on_the_banks_stays_read();
        }
    }

    /// Takes in the copy of a member's stays that is in the bank's store.
    pub fn on_stored_stays(&mut self, member: MemberId, copy: &Stays, now: Moment) {
        self.members[member.index()].has_stored_stays = true;
        self.on_stays(member, copy, now);
    }

    pub fn ping(&self, member: MemberId, address: &str, now: Moment) -> Ping {
        let (Member { listed, heard, .. }, name) = (&self.members[member.index()], self.charter.name(member));
        let seated = self.versions.values().next().map_or(self.charter.everyone(), |it| it.needed);
        // A member with a new key is asked only about the next version.
        let is_serving = seated.contains(member)
            // Other gateways may have stopped asking an embedder that the directory does not list.
            && listed.iter().any(|it| it == address)
            // The gateway may have missed a switch.
            && !self.tenure.has_lapsed(now)
            // The embedder might take a retry for new, when only the other members know that its log has lost something.
            && self.presence.has_heard_since(Moment::default(), now);
        let mut served = self.announced_cursors.get(name).cloned().unwrap_or_default();
        served.merge(self.floors.of(name));
        served.retain(|it| !heard.covers(it));
        let for_the_bank = (member == self.charter.bank()).then(|| {
            let kept = seated.without(member).iter().map(|it| self.members[it.index()].kept);
            let revision = Revision(Declaration::kept_by_enough(kept.collect()));
            (self.floors.own().clone(), self.floors.declared_by(revision, name).clone())
        });
        let mut ping = Ping { is_serving, for_the_bank, ..Ping::default() };
        // Only a recent record shows that these cursors are not of a former log, which the member would take for a
        // loss.
        if self.floors.has_read() && !self.tenure.has_been_away(now) {
            ping.shown = [served, heard.clone()];
        }
        for (&number, version) in &self.versions {
            let Some(((place, seat), snapshot)) = version.place_of(member).zip(version.snapshot.as_ref())
            else {
                continue;
            };
            let applied = snapshot.applied(place);
            if ping.versions.is_empty() {
                ping.listed = seat.backlog.listed(applied).cloned().unwrap_or_default();
            }
            ping.versions.push((number, seat.signed.clone(), applied.cursor.clone()));
        }
        ping
    }

    /// Takes in the reply to a ping. It makes its member present in the same step in which it raises the floors.
    pub fn on_reply(&mut self, member: MemberId, address: &str, told: Told, reply: &Reply, now: Moment) {
        self.members[member.index()].hear(&told, &self.charter.members[member.index()].public_key);
        let floor = told.floor.map(|floor| self.checked(floor));
        self.floors_at(now).on_reply(member, floor.as_ref());
        self.presence.on_reply(member, address, reply, now);
        self.offer_versions(now);
    }

    /// Takes out whatever the bank has not signed. Signatures on what the gateway knows already are not worth checking.
    fn checked(&self, floor: Floor) -> Floor {
        let (version, declared) = (self.floors.own().version, self.floors.shared().last_declared());
        let key = &self.charter.members[self.charter.bank().index()].public_key;
        let is_proven = floor.signed_version().is_some_and(|it| it.version > version && it.is_by(key));
        Floor {
            proof: floor.proof.filter(|_| is_proven),
            declaration: floor
                .declaration
                .filter(|it| it.rank() > declared && it.is_by_the_bank(&self.charter)),
            ..floor
        }
    }

    /// What it takes to ask this member for more of its backlog under this version.
    pub fn backlog(&self, version: Version, member: MemberId) -> Option<HeldBacklog<S>> {
        let version = self.versions.get(&version)?;
        let (place, seat) = version.place_of(member)?;
        Some(HeldBacklog {
            load: version.load,
            place,
            signed: seat.signed.clone(),
            snapshot: version.snapshot.clone()?,
            backlog: seat.backlog.clone(),
        })
    }

    /// Takes in more of a member's backlog. `place` is the member's place in the version.
    pub fn on_backlog(&mut self, load: LoadId, place: MemberId, backlog: Backlog) {
        if let Some(version) = self.versions.values_mut().find(|it| it.load == load) {
            version.seats[place.index()].backlog = Arc::new(backlog);
        }
    }
}

/// One member's backlog under one version, as far as it is known.
pub struct HeldBacklog<S> {
    pub load: LoadId,
    /// The member's place in the version.
    pub place: MemberId,
    pub signed: SignedVersion,
    pub snapshot: Arc<S>,
    pub backlog: Arc<Backlog>,
}
