//! When a batch came, if this process did not see it come.
//!
//! **A batch above the position that a look had reached came after that look began.** So a process that is told of its
//! predecessor's last looks knows the ages of the batches that it finds, even of those that came while neither ran.

use std::{collections::VecDeque, time::Duration};

use serde::{Deserialize, Serialize};

/// A change that is older than this is overdue under any charter, so its age need not be known.
const REMEMBERED_FOR: Duration = Duration::from_mins(2);
/// About one look is kept in each such time, so an age may be too high by that much.
const SPACING: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Look {
    /// How long ago it began.
    pub ago: Duration,
    /// The highest position that was known at its end.
    pub position: u64,
}

/// A time by this process's clock. Unlike an uptime, it may lie a little before the process began.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) struct Time(Duration);

impl Time {
    pub fn at(uptime: Duration) -> Self {
        Self(uptime + REMEMBERED_FOR)
    }

    pub fn ago(self, uptime: Duration) -> Duration {
        Self::at(uptime).0.saturating_sub(self.0)
    }
}

/// When each of the last looks began, and the position that it reached. The oldest is first.
#[derive(Clone, Default)]
pub(crate) struct Looks(VecDeque<(Time, u64)>);

impl Looks {
    pub fn of(looks: &[Look], uptime: Duration) -> Self {
        let began = |look: &Look| Time::at(uptime).0.checked_sub(look.ago).map(Time);
        Self(looks.iter().filter_map(|look| Some((began(look)?, look.position))).collect())
    }

    pub fn note(&mut self, began: Duration, position: u64) {
        let mut newest = self.0.iter().rev();
        let (last, before) = (newest.next(), newest.next());
        // A position that has been reached once stays reached, even if the store has gone back since.
        let position = last.map_or(position, |last| last.1.max(position));
        let is_crowded = last.zip(before).is_some_and(|(last, before)| last.0.0 < before.0.0 + SPACING);
        if is_crowded || last.is_some_and(|last| last.1 == position) {
            self.0.pop_back();
        }
        self.0.retain(|(at, _)| at.ago(began) <= REMEMBERED_FOR);
        self.0.push_back((Time::at(began), position));
    }

    pub fn as_of(&self, uptime: Duration) -> Vec<Look> {
        self.0.iter().map(|&(at, position)| Look { ago: at.ago(uptime), position }).collect()
    }

    /// The last time at which the batch with this position was known not to be stored yet.
    pub fn before(&self, position: u64) -> Option<Time> {
        self.0.iter().rfind(|(_, reached)| *reached < position).map(|&(at, _)| at)
    }
}
