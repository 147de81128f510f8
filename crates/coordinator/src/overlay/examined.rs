//! Which of the members' updates some peaks account for.
//!
//! A member that is asked again for updates that have been served sends only its latest rows. Those can be judged only
//! by someone who has examined all of its log up to its floor. If nobody at hand has, each row's peak is
//! [unknown](model::alerts::UNKNOWN_PEAK), which is a `replay`.

use std::collections::BTreeMap;

use charter::{CursorSet, LogCursor};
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
