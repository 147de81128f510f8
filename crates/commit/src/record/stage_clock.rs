//! How long the active run's stage has taken. Each leader adds the time that it has watched pass, so the sum needs
//! no wall clock, and a member cannot set it back by having the coordinators take turns.

use std::{collections::BTreeMap, time::Duration};

use charter::RunId;
use serde::{Deserialize, Serialize};

use crate::{Record, Stage};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StageClock {
    run: RunId,
    stage: Stage,
    pub taken: Duration,
    /// The time spent waiting for each member. It goes by name, since an amendment may move the members' places.
    waited_for: BTreeMap<String, Duration>,
}

impl StageClock {
    /// The member that the stage has waited for longest. The last one awaited may just have been left no time.
    pub fn slowest(&self) -> Option<&str> {
        self.waited_for.iter().max_by_key(|&(_, waited)| waited).map(|(member, _)| member.as_str())
    }
}

impl Record {
    pub fn count_time(&mut self, run: RunId, stage: Stage, time: Duration, waiting_for: &[impl AsRef<str>]) {
        self.stage_clock.take_if(|clock| (clock.run, clock.stage) != (run, stage));
        let new = StageClock { run, stage, taken: Duration::ZERO, waited_for: BTreeMap::new() };
        let clock = self.stage_clock.get_or_insert(new);
        clock.taken += time;
        waiting_for
            .iter()
            .for_each(|member| *clock.waited_for.entry(member.as_ref().into()).or_default() += time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_that_relents_at_the_last_moment_is_still_the_slowest() {
        let (mut record, hours) = (Record::default(), Duration::from_hours);
        let [staller, honest] = ["staller", "honest"];
        record.count_time(RunId(1), Stage::Ingest, hours(5), &[honest]);
        record.count_time(RunId(1), Stage::Sealing, hours(5), &[staller]);
        record.count_time(RunId(1), Stage::Sealing, hours(1), &[honest]);
        let clock = record.stage_clock.unwrap();
        assert_eq!((clock.taken, clock.slowest()), (hours(6), Some(staller)));
    }
}
