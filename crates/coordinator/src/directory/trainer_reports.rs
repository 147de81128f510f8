//! What the members' trainers say: the last run that each has begun, and the time. A restore can take the bank's runs
//! back, and its clock can jump. One member's word is enough to skip run numbers, which harms nobody, and not to spend a draw.

use std::collections::BTreeMap;

use charter::{MemberId, MemberSet, RunId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::timers;

pub struct TrainerReports {
    members: MemberSet,
    opened: Instant,
    last_runs: Mutex<BTreeMap<MemberId, RunId>>,
    /// Each member's wall clock, and when it was heard.
    clocks: Mutex<BTreeMap<MemberId, (u64, Instant)>>,
}

impl TrainerReports {
    pub fn new(members: usize) -> Self {
        let (last_runs, clocks) = Default::default();
        Self { members: MemberSet::all(members), opened: Instant::now(), last_runs, clocks }
    }

    pub fn note(&self, member: MemberId, last_run: RunId, unix_ms: u64) {
        self.note_run(member, last_run);
        self.clocks.lock().insert(member, (unix_ms, Instant::now()));
    }

    pub fn note_run(&self, member: MemberId, run: RunId) {
        // A standby trainer may have begun no run.
        self.last_runs.lock().entry(member).and_modify(|last| *last = run.max(*last)).or_insert(run);
    }

    /// A coordinator that has just started gives the trainers the time to be heard.
    pub async fn call_the_roll(&self) {
        while !self.unheard().is_empty() && self.opened.elapsed() < timers::ROLL_CALL {
            sleep(timers::ROLL_CALL_POLL).await;
        }
    }

    /// The members that have said nothing of their runs since this coordinator started.
    pub fn unheard(&self) -> MemberSet {
        self.last_runs.lock().keys().copied().fold(self.members, MemberSet::without)
    }

    pub fn last_run(&self) -> RunId {
        self.last_runs.lock().values().copied().max().unwrap_or_default()
    }

    /// A time that two members have reached, if two have been heard.
    pub fn unix_ms(&self) -> Option<u64> {
        self.times().into_iter().nth_back(1)
    }

    /// This node's own time, unless that lies outside the two latest of the members'.
    pub fn borne_out(&self, own_unix_ms: u64) -> u64 {
        match self.times()[..] {
            [.., second, latest] => own_unix_ms.clamp(second, latest),
            _ => own_unix_ms,
        }
    }

    /// Earliest first.
    fn times(&self) -> Vec<u64> {
        let now =
            |&(unix_ms, heard): &(u64, Instant)| unix_ms.saturating_add(heard.elapsed().as_millis() as u64);
        let mut times = Vec::from_iter(self.clocks.lock().values().map(now));
        times.sort_unstable();
        times
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_liar_can_neither_move_the_time_nor_hide_a_run() {
        for lie in [0, u64::MAX] {
            let trainer_reports = TrainerReports::new(3);
            trainer_reports.note(MemberId(0), RunId(0), lie);
            assert_eq!((trainer_reports.unix_ms(), trainer_reports.borne_out(1000)), (None, 1000));
            trainer_reports.note(MemberId(1), RunId(7), 1000);
            assert_eq!(trainer_reports.borne_out(1000), 1000, "beside one honest member");
            for member in [1, 2] {
                trainer_reports.note(MemberId(member), RunId(0), 1000);
            }
            assert_eq!((trainer_reports.last_run(), trainer_reports.unix_ms()), (RunId(7), Some(1000)));
            assert_eq!(trainer_reports.borne_out(1), 1000);
        }
    }
}
