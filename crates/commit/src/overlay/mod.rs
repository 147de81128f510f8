//! Putting the members' updates in one order.
//!
//! The whole consortium has one sequence of *entries* in the bank's store, numbered by [`Revision`]. An entry
//! holds members' signed changes under the active version, and under the next one during a roll-out. A version's
//! *overlay* is its part of those entries. The leading coordinator's [`Sequencer`] decides what to ask each
//! member, what goes into the next entry, and when gateways may hear of it.
//!
//! The store gives each revision its meaning, by the agreement in [`crate::claim`]. The ledger only
//! announces the newest [`Head`]. So a new leader, or one whose ledger was restored from a backup, adopts whatever
//! the store holds, and a deposed leader can at worst add one more good entry.
//!
//! No update depends on an entry surviving. Each member keeps its own log, and can always be asked again.

mod queue;
mod row_counts;
mod sequencer;

use std::{collections::BTreeMap, time::Duration};

use charter::{Cursor, CursorSet, Digest, MemberId, MemberSet, Publication, Revision, Version};
use serde::{Deserialize, Serialize};

pub use self::{
    row_counts::RowCounts,
    sequencer::{Draft, Judging, Misconduct, Offer, Question, Sequencer, Wanted},
};
use crate::PresentKeys;

/// How long the report of an addition waits for one member's answer, and for those of several.
const PATIENCE_FOR_ONE: Duration = Duration::from_secs(2);
const PATIENCE_FOR_SEVERAL: Duration = Duration::from_secs(6);

/// Where a version's overlay starts from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Origin {
    pub version: Version,
    /// The members' names, in the order of the version's own charter. The cursors are in the same order.
    pub members: Vec<String>,
    pub bank: MemberId,
    pub cursors: Vec<Cursor>,
    /// Whether the bank's log had updates when the version was made, and so may have had erasures.
    pub follows_updates: bool,
}

impl Origin {
    /// The origin of a version's overlay. `bank` is the name of the label holder, which no amendment changes.
    pub fn of(publication: &Publication, bank: &str) -> Self {
        let contents = &publication.manifest.contents;
        let members = MemberSet::all(contents.members.len()).iter();
        let bank = contents.place(bank).unwrap_or(MemberId(0));
        Self {
            version: publication.version,
            members: contents.members.clone(),
            bank,
            follows_updates: contents.positions.get(bank.index()).is_some_and(|&position| position > 0),
            cursors: members.map(|member| Cursor::at_start(contents, member)).collect(),
        }
    }

    pub fn place(&self, member: &str) -> Option<MemberId> {
        self.members.iter().position(|name| name == member).map(|at| MemberId(at as u8))
    }
}

/// An entry's revision, digest and summary, without its rows. The default stands for the time before any entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Head {
    pub revision: Revision,
    /// The entry's digest. Each entry holds the digest of the one before, so this covers them all.
    pub digest: Digest,
    pub summary: Summary,
}

impl Head {
    /// Returns the later of this head, from the ledger, and the store's newest. Either may have lost entries, so each
    /// floor is the union of the two.
    #[must_use]
    pub fn or_later(self, stored: Self) -> Self {
        let (mut later, earlier) =
            if stored.revision > self.revision { (stored, self) } else { (self, stored) };
        for (member, floor) in &mut later.summary.floors {
            floor.merge(earlier.summary.floor(member));
        }
        later
    }
}

/// The state of the overlays after one entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Summary {
    /// The sequence number of the ledger's record under which the entry was made.
    pub record: u64,
    /// A member's *floor* is all of its log that any version has had while it was active. It covers every update that has
    /// been reported as served.
    pub floors: BTreeMap<String, CursorSet>,
    /// For each kept version that has had changes, the entry that its overlay begins with.
    pub firsts: BTreeMap<Version, Revision>,
    /// For each kept version whose overlay has had to begin again, the entry that it began with the first time. Answers
    /// name the entries since then, so those that survive are kept as long as the version is.
    /// It is left out while empty, since a head is signed as JSON and earlier releases signed theirs without it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub restarted: BTreeMap<Version, Revision>,
    /// How far each member's changes have come, in each version that a gateway may still be serving.
    pub cursors: BTreeMap<Version, Vec<Cursor>>,
    /// The versions for which the bank has once answered that it has no more changes. Until then a version may lack
    /// erasures, whatever the bank's cursor, since one that a member has handed back lies beyond the floor.
    /// It is a list, since a set would read a receipt with a repeat in it as the one that was signed.
    pub vetted: Vec<Version>,
    /// By member, but for the bank, which has no quota for a version. Summaries from before 8.0.0 were signed without it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub rows: BTreeMap<String, RowCounts>,
    /// The members that have sent a version their whole backlog, of which the leader has yet to judge some. They count as
    /// behind, so that can take any number of entries, and no answer lacks an alert meanwhile. No set is empty.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unjudged: BTreeMap<Version, MemberSet>,
}

impl Summary {
    pub fn floor(&self, member: &str) -> &CursorSet {
        self.floors.get(member).unwrap_or(CursorSet::empty())
    }

    pub fn cursors<'a>(&'a self, origin: &'a Origin) -> &'a [Cursor] {
        self.cursors.get(&origin.version).unwrap_or(&origin.cursors)
    }

    /// How much of its quota of rows the member has used under this version.
    pub fn charged_rows(&self, member: &str, version: Version) -> u64 {
        self.rows.get(member).map_or(0, |counts| counts.charged(version))
    }

    /// The first entry that an answer under this version may rest on, if it has had changes.
    pub fn earliest(&self, version: Version) -> Option<Revision> {
        self.restarted.get(&version).or(self.firsts.get(&version)).copied()
    }

    /// How many additions and erasures the bank has made under this version.
    pub fn roster_changes(&self, origin: &Origin) -> u64 {
        self.cursors(origin)[origin.bank.index()].roster_changes
    }

    /// The members that have acknowledged updates which this version lacks, or has yet to judge.
    pub fn behind(&self, origin: &Origin) -> MemberSet {
        self.below_floors(origin, self.cursors(origin))
    }

    /// The members that would be [behind](Self::behind) in this version, if they stood at these cursors.
    pub fn below_floors(&self, origin: &Origin, cursors: &[Cursor]) -> MemberSet {
        self.with_more_to_send(origin, cursors)
            .iter()
            .chain(self.unjudged_in(origin.version).iter())
            .collect()
    }

    pub fn unjudged_in(&self, version: Version) -> MemberSet {
        self.unjudged.get(&version).copied().unwrap_or_default()
    }

    fn with_more_to_send(&self, origin: &Origin, cursors: &[Cursor]) -> MemberSet {
        let members = (0..).map(MemberId).zip(origin.members.iter().zip(cursors));
        let below = members.filter(|(_, (name, cursor))| !self.floor(name).is_covered_by(&cursor.log));
        below.map(|(member, _)| member).chain(self.awaits_erasures(origin).then_some(origin.bank)).collect()
    }

    /// The members that have answered for fewer than this many of the version's roster changes.
    pub fn unanswered(&self, origin: &Origin, roster_changes: u64) -> MemberSet {
        let members = (0..).map(MemberId).zip(self.cursors(origin));
        members.filter(|(_, it)| it.roster_changes < roster_changes).map(|(member, _)| member).collect()
    }

    /// How long the leader puts off declaring this served, given the `newest` entry and the one that was last `served`.
    ///
    /// A member is missing for an added customer until it has answered for them, and the bank must be able to score
    /// them once it is told. One member that was late already is not waited for again, since it may be dead.
    pub fn wait_for_answers(&self, origin: &Origin, served: &Self, newest: &Self) -> Duration {
        let (before, now) = (served.roster_changes(origin), self.roster_changes(origin));
        match newest.unanswered(origin, now).len() {
            _ if before == now => Duration::ZERO,
            2.. => PATIENCE_FOR_SEVERAL,
            1 if newest.unanswered(origin, before).is_empty() => PATIENCE_FOR_ONE,
            _ => Duration::ZERO,
        }
    }

    /// Raises the floors to this version's cursors, except for a member that is behind. That one counts as missing, so
    /// nothing of its log is served.
    fn raise_floors_to(&mut self, origin: &Origin, keys: &PresentKeys) {
        let unjudged = self.unjudged_in(origin.version);
        let members = (0..).map(MemberId).zip(origin.members.iter().zip(self.cursors(origin).to_vec()));
        for (_, (member, Cursor { log, .. })) in members.filter(|(place, _)| !unjudged.contains(*place)) {
            if !log.is_empty() && keys.counts(member, &log) && self.floor(member).is_covered_by(&log) {
                self.floors.insert(member.clone(), log.into());
            }
        }
    }

    fn awaits_erasures(&self, origin: &Origin) -> bool {
        // Summaries from before there were streams have no signed floors, and receipts must read them as they were read.
        let has_served_updates =
            self.floor(&origin.members[origin.bank.index()]).iter().any(|it| it.signer().is_some());
        (origin.follows_updates || has_served_updates) && !self.vetted.contains(&origin.version)
    }
}
