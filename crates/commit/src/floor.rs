//! What has been served, as the nodes remember it apart from the ledger and the bank's store.
//!
//! Those two may both be put back to old copies. So each gateway keeps a [`Floor`] on its disk, and answers from
//! nothing below it. Pings carry a floor to every member's embedders, which keep it too, and give it back to a gateway
//! that is new or was away. Gateways also register their floors, and the leader gives out version numbers and
//! revisions above them all.
//!
//! A floor stops answers and nothing else. A gateway that is below its floor still renews its lease and loads what is
//! announced, so the next version or revision brings it back.
//!
//! A gateway believes what two members say, so that one liar stops nothing, and from any one member what the bank has
//! signed. A new leader writes no entry until it has the floors of all members but one, and if the ledger and the
//! store are behind those, revisions go on 1,000 above them.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use charter::{
    Charter, CursorSet, Digest, LogCursor, MemberId, PublicKey, Publication, Revision, Secret, Signature,
    SignedCursor, SignedVersion, Version,
};
use serde::{Deserialize, Serialize};

use crate::{Moment, Phase, Serving, overlay::Head};

/// It is long enough for a standby to take over from a leader that a restored ledger names.
pub const PATIENCE_FOR_A_LEADER: Duration = Duration::from_secs(5);
/// That patience begins again with each connection to the ledger. This bounds the time watched over all of them.
const PATIENCE_IN_ALL: Duration = Duration::from_secs(10);
/// How many declarations a gateway remembers while the members write them to their disks.
const UNKEPT_DECLARATIONS: usize = 64;

/// Each member's key in this node's charter, by its name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PresentKeys(pub BTreeMap<String, PublicKey>);

impl PresentKeys {
    pub fn of(charter: &Charter) -> Self {
        Self(charter.members.iter().map(|it| (it.name.clone(), it.public_key.clone())).collect())
    }

    /// Whether the member is held to this cursor. One under a key that it has replaced may be a thief's.
    pub fn counts(&self, member: &str, cursor: &SignedCursor) -> bool {
        self.0.get(member).is_none_or(|key| !cursor.is_under_an_old_key(key))
    }
}

/// The least that may still be served. The default admits everything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Floor {
    /// A version that has been active. One that was only announced may yet be cancelled.
    pub version: Version,
    /// The digest of that version's contents, if this node has seen it active itself.
    pub contents: Option<Digest>,
    /// The digest of its manifest, and the bank's signature on both. A member sees those only once it is active.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proof: Option<(Digest, Signature)>,
    pub revision: Revision,
    /// The newest entry that this gateway has pledged itself to, with its digest.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub entry: Option<(Revision, Digest)>,
    /// How far the log of each of that version's members had come by that revision.
    #[serde(rename = "positions")]
    pub cursors: BTreeMap<String, CursorSet>,
    /// The latest that has been seen. It may be behind the rest, but it is believed from any one member.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub declaration: Option<Declaration>,
    /// A version to which a switch is decided, with the digest of its contents. A gateway's disk takes this ahead of the
    /// activation, so that no request waits for the disk. After a restart, it may thus have been served.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub decided: Option<(Version, Digest)>,
}

/// The leader's word, under the bank's signature, that no gateway will answer from less than this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declaration {
    pub version: Version,
    pub revision: Revision,
    #[serde(rename = "positions")]
    pub cursors: BTreeMap<String, CursorSet>,
    /// The digest of a register with every erasure that was acknowledged before these cursors' rows were sent. An
    /// embedder that has this very register need not ask its store whether a peer has stored another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub register: Option<Digest>,
    pub signature: Signature,
}

impl Declaration {
    pub fn sign(
        head: &Head,
        register: Option<Digest>,
        active: &Publication,
        charter: &Charter,
        secret: &Secret,
    ) -> Self {
        let members = active.manifest.contents.members.iter();
        let cursors = members.map(|it| (it.clone(), head.summary.floor(it).clone())).collect();
        let (version, revision) = (active.version, head.revision);
        let unsigned = Self { version, revision, cursors, register, signature: Signature([0; 64]) };
        Self { signature: Signature::on_declaration(unsigned.digest(charter), secret), ..unsigned }
    }

    pub fn is_by_the_bank(&self, charter: &Charter) -> bool {
        let key = &charter.members[charter.bank().index()].public_key;
        key.has_signed_declaration(self.digest(charter), &self.signature)
    }

    pub fn of(&self, member: &str) -> &CursorSet {
        self.cursors.get(member).unwrap_or(CursorSet::empty())
    }

    /// Given the revision of the declaration that each member besides the bank has on its disk, the one up to which the bank
    /// may report its log as served. A restored site waits for all members but one, so it hears one of any two. But no
    /// single member may hold a report back, so fewer must do if there are only two others.
    pub fn kept_by_enough(mut kept: Vec<u64>) -> u64 {
        kept.sort_unstable();
        match kept[..] {
            [] | [_] => u64::MAX,
            [_, highest] => highest,
            [.., second_highest, _] => second_highest,
        }
    }

    /// Of two declarations, the later has the higher rank.
    pub fn rank(&self) -> (Version, Revision) {
        (self.version, self.revision)
    }

    fn digest(&self, charter: &Charter) -> Digest {
        let digest = Digest::of_json(&(charter.consortium(), self.version, self.revision, &self.cursors));
        self.register.into_iter().fold(digest, Digest::then)
    }
}

impl Floor {
    pub fn of(&self, member: &str) -> &CursorSet {
        self.cursors.get(member).unwrap_or(CursorSet::empty())
    }

    /// Covers all that a ping carries, so that two nodes can tell that they agree without sending it.
    pub fn digest(&self) -> Digest {
        let mut bytes = [self.version.0, self.revision.0].map(u64::to_le_bytes).concat();
        bytes.extend(self.proof.iter().flat_map(|(_, signature)| signature.0));
        bytes.extend(self.declaration.iter().flat_map(|it| it.signature.0));
        let parts = self
            .cursors
            .iter()
            .flat_map(|(member, set)| [Digest::of(member.as_bytes()), Digest::of(&set.to_bytes())]);
        parts.fold(Digest::of(&bytes), Digest::then)
    }

    /// The rank of the declaration, which is the lowest if there is none.
    pub fn last_declared(&self) -> (Version, Revision) {
        self.declaration.as_ref().map(Declaration::rank).unwrap_or_default()
    }

    /// Takes in a declaration that another embedder has stored, and returns whether it was news.
    pub fn take_if_later(&mut self, declaration: Option<Declaration>) -> bool {
        let later = declaration.filter(|it| it.rank() > self.last_declared());
        later.map(|it| self.declaration = Some(it)).is_some()
    }

    /// The highest version that a gateway may serve once its disk has this floor.
    pub fn covers(&self) -> Version {
        self.decided.map_or(self.version, |(version, _)| version.max(self.version))
    }

    pub fn signed_version(&self) -> Option<SignedVersion> {
        self.proof.clone().map(|(manifest, signature)| SignedVersion {
            version: self.version,
            manifest,
            signature,
        })
    }

    /// Whether serving this would neither go back nor give a number a second meaning.
    pub fn admits(&self, publication: &Publication) -> bool {
        publication.version > self.version
            || self.admits_contents(publication.version, publication.manifest.contents.digest())
    }

    /// Like [`Self::admits`], for a caller that already has the digest of the contents.
    pub fn admits_contents(&self, version: Version, contents: Digest) -> bool {
        version > self.version || version == self.version && self.contents.is_none_or(|it| it == contents)
    }

    /// Whether this gateway has had another entry under the same number.
    pub fn has_a_twin_of(&self, revision: Revision, digest: Digest) -> bool {
        self.entry.is_some_and(|entry| entry.0 == revision && entry.1 != digest)
    }

    /// If these floors forbid the roll-out of this, the highest version that does. The members remember only a number,
    /// which may have been another model's, so a floor that came from them needs a gateway that saw the contents.
    pub fn forbidding<'a>(
        floors: impl Iterator<Item = &'a Self> + Clone,
        next: &Publication,
    ) -> Option<Version> {
        let was_seen = floors.clone().any(|it| it.version == next.version && it.contents.is_some());
        let forbids = |it: &&Self| !it.admits(next) || it.version == next.version && !was_seen;
        floors.filter(forbids).map(|it| it.version).max()
    }

    /// Whether the ledger has forgotten the version in this floor. One whose switch is decided may be served already.
    pub fn is_above(&self, serving: &Serving) -> bool {
        let decided = serving.next.as_ref().filter(|next| next.phase == Phase::Decided);
        self.is_above_the_active(serving) && decided.is_none_or(|next| !self.admits(&next.publication))
    }

    /// Whether naming the active version would go back, whatever is about to follow it.
    pub fn is_above_the_active(&self, serving: &Serving) -> bool {
        serving.active.as_ref().map_or(self.version > Version(0), |active| !self.admits(active))
    }

    pub fn has_reached(&self, head: &Head) -> bool {
        self.revision >= head.revision
            && self.cursors.iter().all(|(it, own)| own.covers_all(head.summary.floor(it)))
    }

    pub fn raise_to(&mut self, head: &Head) {
        self.revision = self.revision.max(head.revision);
        self.cursors.iter_mut().for_each(|(member, own)| own.merge(head.summary.floor(member)));
    }

    /// Takes in a ping's floor. A member may have left in a version that this embedder missed, and come back with a new log.
    pub fn remember(&mut self, gateways: &Self) {
        if gateways.version.0 > self.version.0.saturating_add(1) {
            self.cursors.clear();
        }
        self.follow(gateways);
    }

    /// Takes in a gateway's floor. A member that its version lacks is forgotten, since it may return with a new log.
    fn follow(&mut self, gateways: &Self) {
        if gateways.version > self.version {
            self.cursors.retain(|member, _| gateways.cursors.contains_key(member));
            // So are its cursors under a key that the gateway's are no longer under.
            for (member, own) in &mut self.cursors {
                let told = gateways.of(member);
                own.retain(|it| {
                    told.is_empty()
                        || it.signer().is_none()
                        || told.iter().any(|by| by.signer() == it.signer())
                });
            }
        }
        self.merge(gateways);
        // One of the same rank may be under the bank's new key.
        if gateways.declaration.is_some() && gateways.last_declared() >= self.last_declared() {
            self.declaration.clone_from(&gateways.declaration);
        }
    }

    /// The cursors under an earlier version are left out, since they may be those of a member's former log.
    fn merge(&mut self, other: &Self) {
        self.revision = self.revision.max(other.revision);
        if other.version > self.version {
            (self.version, self.contents, self.proof) = (other.version, other.contents, None);
        }
        if other.version == self.version && self.proof.is_none() {
            self.proof.clone_from(&other.proof);
        }
        for (member, theirs) in other.cursors.iter().filter(|_| other.version == self.version) {
            self.cursors.entry(member.clone()).or_default().merge(theirs);
        }
    }

    /// If this floor comes from entries that the leader's do not continue, a head that is clear of both. The overlay
    /// must begin again after it. `head` must have been read later than the floor was.
    pub fn lift(&self, head: &Head, active: &Publication, keys: &PresentKeys) -> Option<Head> {
        let mut lifted = Head { revision: head.revision.max(self.revision), ..head.clone() };
        for member in &active.manifest.contents.members {
            let is_lacking =
                |it: &&SignedCursor| keys.counts(member, it) && !head.summary.floor(member).covers(it);
            for cursor in self.of(member).iter().filter(is_lacking) {
                lifted.summary.floors.entry(member.clone()).or_default().insert(cursor);
            }
        }
        // The gateway has another entry under this very number, and would never read the leader's.
        let has_a_twin = (self.version, self.revision) == (active.version, head.revision)
            && !self.has_reached(head)
            || self.has_a_twin_of(head.revision, head.digest);
        (has_a_twin || lifted != *head).then_some(lifted)
    }
}

/// One gateway's floors.
#[derive(Clone, Debug, Default)]
pub struct Floors {
    own: Floor,
    shared: Floor,
    /// What each member that has replied remembers beyond what it was told.
    heard: BTreeMap<MemberId, Floor>,
    /// The record has been read since the gateway started, or was last away. Until then the floors may hold the cursors of
    /// a member's former log, and only their version can show that. So nothing else may raise it.
    has_read: bool,
    /// The highest version that a coordinator remembers.
    pulsed: Version,
    /// The latest declaration that waits for the record.
    unheeded: Option<Declaration>,
    keys: PresentKeys,
    /// The latest declarations, oldest first.
    declared: VecDeque<Declaration>,
    /// An earlier process left [`Floor::decided`] on the disk.
    is_decision_inherited: bool,
}

impl Floors {
    pub fn new(remembered: Floor, keys: PresentKeys) -> Self {
        Self { is_decision_inherited: remembered.decided.is_some(), own: remembered, keys, ..Self::default() }
    }

    /// Whether an earlier process may have served a version that the ledger still shows as only decided. That stops this
    /// gateway alone, since the activation has most likely yet to come.
    pub fn awaits_an_activation(&self) -> bool {
        self.is_decision_inherited
    }

    /// The gateway answers from nothing below this, and says so in its registration.
    pub fn own(&self) -> &Floor {
        &self.own
    }

    /// What the members are told. It holds only revisions that have been declared served, so a gateway that hears of
    /// it from them has already reached it, unless the ledger has gone back.
    pub fn shared(&self) -> &Floor {
        &self.shared
    }

    pub fn has_read(&self) -> bool {
        self.has_read
    }

    /// The gateway may have missed any number of versions.
    pub fn on_away(&mut self) {
        self.has_read = false;
    }

    /// How far this member's log is known to have come.
    pub fn of(&self, member: &str) -> &CursorSet {
        if self.has_read { self.own.of(member) } else { CursorSet::empty() }
    }

    /// Whether a snapshot with this cursor has all of the member's updates that the gateway must answer with.
    pub fn is_reached_by(&self, member: &str, cursor: &LogCursor) -> bool {
        // Every request asks this, and the two are nearly always equal, which is quicker to see.
        self.own
            .of(member)
            .iter()
            .all(|it| it.cursor() == cursor || cursor.covers(it) || !self.keys.counts(member, it))
    }

    /// The member's cursors in the latest declaration up to this revision.
    pub fn declared_by(&self, revision: Revision, member: &str) -> &CursorSet {
        self.declared
            .iter()
            .rfind(|it| it.revision <= revision)
            .map_or(CursorSet::empty(), |it| it.of(member))
    }

    /// Whether the leader has yet to be seen to declare this head served under the newest version.
    pub fn awaits_a_declaration(&self, head: &Head) -> bool {
        let (version, revision) = self.shared.last_declared();
        !self.shared.has_reached(head)
            || head.revision > Revision(0) && (version < self.own.version || revision < head.revision)
    }

    /// Takes in a record that the lease has accepted. `bank` is the name of the label holder.
    pub fn on_record(&mut self, serving: &Serving, bank: &str) {
        let (own, mut proof) = (&mut self.own, None);
        if let Some(active) = serving.active.as_ref().filter(|active| own.admits(active)) {
            // Records from before 5.0.0 show only the admissions among the kept versions. The bank never leaves.
            let since = own.version;
            let knows_all_since = serving.kept().any(|it| it.version <= since);
            let has_stayed =
                |member: &str| member == bank || knows_all_since && serving.has_stayed(member, since);
            self.shared.cursors.retain(|member, _| serving.has_stayed(member, since));
            let is_switch = active.version > own.version;
            let standing = |member: &String| {
                let stands = |it: &&_| has_stayed(member) && (!is_switch || self.keys.counts(member, it));
                own.of(member).iter().filter(stands).collect()
            };
            let contents = &active.manifest.contents;
            own.cursors = contents.members.iter().map(|it| (it.clone(), standing(it))).collect();
            (own.version, own.contents) = (active.version, Some(contents.digest()));
            let signed = contents.place(bank).and_then(|place| active.signed_versions().nth(place.index()));
            proof = signed.map(|it| (it.manifest, it.signature));
        }
        let next = serving.next.as_ref().filter(|next| next.phase == Phase::Decided);
        let decided = next.map(|it| (it.publication.version, it.publication.manifest.contents.digest()));
        if let Some((version, contents)) =
            std::mem::replace(&mut own.decided, decided).filter(|&it| Some(it) != decided)
            && std::mem::take(&mut self.is_decision_inherited)
            && version > own.version
        {
            (own.version, own.contents, own.proof) = (version, Some(contents), None);
            proof = None;
        }
        let cursors = own.cursors.keys().map(|member| (member.clone(), CursorSet::default())).collect();
        self.shared.follow(&Floor { version: own.version, proof, cursors, ..Floor::default() });
        // The version may have been raised before its record was read, with the cursors of the one before.
        self.shared.cursors.retain(|member, _| own.cursors.contains_key(member));
        for (member, shared) in &mut self.shared.cursors {
            shared.retain(|it| self.keys.counts(member, it) || own.of(member).iter().any(|own| own == it));
        }
        self.has_read = true;
        if let Some(declaration) = self.unheeded.take() {
            self.on_declared(declaration);
        }
        self.on_pulse(self.pulsed);
        self.heed_the_members();
    }

    /// The gateway has applied this head, or will answer nothing until it has.
    pub fn pledge(&mut self, head: &Head) {
        if head.revision > self.own.entry.unwrap_or_default().0 {
            self.own.entry = Some((head.revision, head.digest));
        }
        self.own.raise_to(head);
    }

    /// The leader has declared this head served.
    pub fn on_served(&mut self, head: &Head) {
        self.own.raise_to(head);
        self.shared.raise_to(head);
    }

    /// Takes in a declaration whose signature has been checked.
    pub fn on_declared(&mut self, declaration: Declaration) {
        if !self.has_read {
            self.unheeded =
                self.unheeded.take().into_iter().chain([declaration]).max_by_key(Declaration::rank);
            return;
        }
        let Declaration { version, revision, ref cursors, .. } = declaration;
        self.raise(&Floor { version, revision, cursors: cursors.clone(), ..Floor::default() });
        if self.declared.back().is_none_or(|last| last.revision < revision) {
            self.declared.drain(..self.declared.len().saturating_sub(UNKEPT_DECLARATIONS));
            self.declared.push_back(declaration.clone());
        }
        if declaration.rank() >= self.shared.last_declared() {
            self.shared.declaration = Some(declaration);
        }
    }

    /// A coordinator remembers that this version was served.
    pub fn on_pulse(&mut self, version: Version) {
        self.pulsed = self.pulsed.max(version);
        if self.has_read {
            self.raise(&Floor { version, ..Floor::default() });
        }
    }

    /// Takes in a reply to a ping. The caller must bound the names in it, and take out what is not truly signed.
    pub fn on_reply(&mut self, member: MemberId, remembered: Option<&Floor>) {
        let heard = self.heard.entry(member).or_default();
        if let Some(remembered) = remembered {
            heard.follow(remembered);
            self.heed_the_members();
        }
    }

    /// Believes what two members have reached, so that one liar stops nothing, and whatever the bank has signed.
    fn heed_the_members(&mut self) {
        if !self.has_read {
            return;
        }
        // These come first, since cursors count only while theirs is the newest version known.
        let declared = self.heard.values_mut().filter_map(|it| it.declaration.take());
        if let Some(declaration) = declared.max_by_key(Declaration::rank) {
            self.on_declared(declaration);
        }
        let proven = self.heard.values().filter(|it| it.proof.is_some()).map(|it| it.version);
        let version = proven.fold(second_highest(self.heard.values().map(|it| it.version)), Version::max);
        let revision = second_highest(self.heard.values().map(|it| it.revision));
        let recent = self.heard.values().filter(|it| it.version >= version);
        let mut cursors = BTreeMap::<String, CursorSet>::new();
        for (member, claimed) in recent.clone().flat_map(|it| &it.cursors) {
            // The signature comes last, so that a liar cannot have the gateway check one with every ping.
            let is_believed = |cursor: &&SignedCursor| {
                !self.shared.of(member).covers(cursor)
                    && recent.clone().filter(|it| it.of(member).covers(cursor)).count() >= 2
                    && self.keys.0.get(member).is_none_or(|key| cursor.is_believed_by(key))
            };
            for cursor in claimed.iter().filter(is_believed) {
                cursors.entry(member.clone()).or_default().insert(cursor);
            }
        }
        self.raise(&Floor { version, revision, cursors, ..Floor::default() });
    }

    fn raise(&mut self, served: &Floor) {
        self.own.merge(served);
        self.shared.merge(served);
    }
}

/// The coordinators' disks may be the only ones left that remember a version. So a gateway that has started, or has been
/// away, answers nothing until it has seen the leader write a pulse. Scoring must outlast the coordinators, so it does
/// not wait for ever.
#[derive(Clone, Copy, Debug, Default)]
pub struct LeaderWait {
    first: Option<FirstLook>,
    /// How long the earlier connections were watched, from the first look over each to the last.
    watched_before: Duration,
    /// How long this connection has been watched.
    watched: Duration,
    is_over: bool,
}

#[derive(Clone, Copy, Debug)]
struct FirstLook {
    began: Moment,
    unbroken_since: Moment,
    pulse: Option<i64>,
}

impl LeaderWait {
    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// Takes in the revision of the pulse, from a read that `began` then. The floors must have taken in what it found.
    pub fn on_look(&mut self, pulse: Option<i64>, began: Moment, unbroken_since: Moment) {
        // Another connection may lead to a restored ledger, whose pulse is new only to this gateway.
        match self.first.filter(|first| first.unbroken_since == unbroken_since) {
            Some(first) => {
                self.watched = began.since(first.began);
                self.is_over |= pulse.is_some() && pulse != first.pulse
                    || self.watched > PATIENCE_FOR_A_LEADER
                    || self.watched_before + self.watched > PATIENCE_IN_ALL;
            }
            None => {
                self.watched_before += std::mem::take(&mut self.watched);
                self.first = (unbroken_since <= began).then_some(FirstLook { began, unbroken_since, pulse })
            }
        }
    }
}

fn second_highest<T: Ord + Default>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.into_iter().nth_back(1).unwrap_or_default()
}
