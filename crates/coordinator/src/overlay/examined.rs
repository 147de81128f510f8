//! Which of the members' updates some peaks account for.
//!
//! A member that is asked again for updates that have been served sends only its latest rows. Those can be judged only
//! by someone who has examined all of its log up to its floor. If nobody at hand has, each row's peak is
//! [unknown](model::alerts::UNKNOWN_PEAK), which is a `replay`, until someone who has turns up.
//! If a table takes those updates in before the member has sent them again, every customer's peak is unknown.

use std::collections::BTreeMap;

use charter::{Cursor, CursorSet, LogCursor, MemberId, MemberSet};
use commit::overlay::Origin;
use serde::{Deserialize, Serialize};

/// By the member's name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ExaminedLogs(BTreeMap<String, LogCursor>);

impl ExaminedLogs {
    /// What a version's history accounts for.
    pub fn at(origin: &Origin) -> Self {
        let cursors = origin.cursors.iter().map(|it| it.log.cursor().clone());
        Self(origin.members.iter().cloned().zip(cursors).collect())
    }

    pub fn advance(&mut self, member: &str, cursor: &LogCursor) {
        let own = self.0.entry(member.to_owned()).or_default();
        *own = own.union(cursor);
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(member, cursor)| self.advance(member, cursor));
    }

    pub fn covers(&self, member: &str, floor: &CursorSet) -> bool {
        floor.is_covered_by(self.0.get(member).unwrap_or(&LogCursor::EMPTY))
    }

    /// Whether a table that contains the member's log up to this position hides updates that were served, and are not among
    /// these. Its version is sent only the later ones. Release 1's floors are unsigned, and are trusted.
    pub fn fall_short_of(&self, member: &str, floor: &CursorSet, table: u64) -> bool {
        let examined = self.0.get(member).map_or(0, LogCursor::position);
        table > examined && !self.covers(member, floor) && floor.iter().any(|it| it.signer().is_some())
    }

    pub fn forget(&mut self, member: &str) {
        self.0.remove(member);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_of(&self, members: &[String]) -> bool {
        self.0.len() == members.len() && members.iter().all(|it| self.0.contains_key(it))
    }

    /// What must be merged into `earlier` to cover this.
    pub fn beyond(&self, earlier: &Self) -> Self {
        let news = |(member, cursor): (&String, &LogCursor)| {
            let Some(known) = earlier.0.get(member) else { return Some((member.clone(), cursor.clone())) };
            let marks = cursor.marks().filter(|&(stream, mark)| known.mark(stream) != Some(mark));
            (!known.covers(cursor)).then(|| (member.clone(), LogCursor::new(marks, cursor.omitted())))
        };
        Self(self.0.iter().filter_map(news).collect())
    }
}

/// The members whose peaks one version has lost. It follows from the entries, so every leader knows the same.
#[derive(Clone, Default)]
pub struct Doubts {
    /// How far each one's log had been served.
    floors: BTreeMap<MemberId, CursorSet>,
    /// Those that are still sending their rows again.
    pub sending: MemberSet,
}

impl Doubts {
    /// Takes in an entry's `unexamined` floors, and where it leaves the members. Returns those whose rows in it are sent again.
    /// That goes on after a member has reached its floor, until it has answered for all the customers whom the bank adds again.
    pub fn follow(
        &mut self,
        unexamined: &[(MemberId, CursorSet)],
        (behind, cursors): (MemberSet, &[Cursor]),
        bank: MemberId,
    ) -> MemberSet {
        let mut sending = self.sending;
        for (member, floor) in unexamined {
            self.floors.entry(*member).or_default().merge(floor);
            sending = sending.with(*member);
        }
        let answered = |it: MemberId| cursors[it.index()].roster_changes;
        let owes_rows =
            |&it: &_| behind.contains(it) || behind.contains(bank) || answered(it) < answered(bank);
        self.sending = sending.iter().filter(owes_rows).collect();
        sending
    }

    /// Those who need no longer be doubted, given what was `examined` before the loss.
    pub fn ended_by(&self, examined: &ExaminedLogs, origin: &Origin) -> MemberSet {
        let ended =
            self.floors.iter().filter(|(it, floor)| examined.covers(&origin.members[it.index()], floor));
        ended.map(|(&member, _)| member).collect()
    }
}
