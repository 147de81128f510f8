//! Which of the schedule's nights are done.
//!
//! A high-water mark would not do: a clock that leapt years ahead and came back would silence the
//! schedule for those years. So the last few nights are remembered one by one.

use charter::{Night, Schedule};
use serde::{Deserialize, Serialize};

use crate::record::push_bounded;

const KEPT_NIGHTS: usize = 64;

/// In the order that they were done, which a clock that jumps can make any order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Nights(Vec<Night>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tonight {
    Done,
    /// It follows no night that we know: the schedule is new, or the clock has gone far back.
    /// It is marked done without a run, and the next will be due.
    First,
    /// However many were missed before it, one run makes up for them all.
    Due,
}

impl Nights {
    /// An amendment may have moved the schedule, so a night is done if one within half a period of it is.
    pub fn judge(&self, schedule: &Schedule, tonight: Night) -> Tonight {
        if self.0.iter().any(|done| done.0.abs_diff(tonight.0) <= u64::from(schedule.every_seconds / 2)) {
            Tonight::Done
        } else if self.0.iter().any(|&done| done < tonight) {
            Tonight::Due
        } else {
            Tonight::First
        }
    }

    /// This must be in the same write as the start of the night's run.
    pub fn mark(&mut self, night: Night) {
        assert!(!self.0.contains(&night), "a night is done once");
        push_bounded(&mut self.0, night, KEPT_NIGHTS);
    }

    pub fn done(&self) -> &[Night] {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The nights that get a run, as the clock shows these.
    fn runs(clock: impl IntoIterator<Item = i64>) -> Vec<i64> {
        runs_every(1, clock)
    }

    fn runs_every(every_seconds: u32, clock: impl IntoIterator<Item = i64>) -> Vec<i64> {
        let (mut nights, schedule) = (Nights::default(), Schedule { every_seconds, ..Schedule::default() });
        let runs = |&night: &i64| {
            let tonight = nights.judge(&schedule, Night(night));
            if tonight != Tonight::Done {
                nights.mark(Night(night));
            }
            tonight == Tonight::Due
        };
        clock.into_iter().filter(runs).collect()
    }

    #[test]
    fn each_night_after_the_first_runs_once_and_missed_ones_share_a_run() {
        assert_eq!(runs([10, 10, 11, 11, 12, 20, 20, 21]), [11, 12, 20, 21]);
        assert!(runs((0..200).flat_map(|night| [night, night])).into_iter().eq(1..200));
    }

    #[test]
    fn a_clock_that_goes_back_repeats_no_night() {
        assert_eq!(runs([10, 11, 12, 11, 12, 10, 12, 13]), [11, 12, 13]);
        assert_eq!(runs([10, 11, -300, 11, 12]), [11, 12]);
    }

    #[test]
    fn a_clock_that_leapt_ahead_and_came_back_silences_nothing() {
        assert_eq!(runs([10, 11, 9000, 11, 12, 9000, 13]), [11, 9000, 12, 13]);
        assert_eq!(runs([9000, 10, 11, 12]), [11, 12]);
        assert!(runs((9000..9100).chain(10..13)).ends_with(&[9099, 11, 12]));
    }

    #[test]
    fn a_night_whose_time_is_moved_either_way_still_runs_once() {
        assert_eq!(runs_every(24, [0, 24, 48, 49, 73]), [24, 48, 73]);
        assert_eq!(runs_every(24, [0, 24, 48, 47, 71]), [24, 48, 71]);
        // It is moved between the old time and the new.
        assert_eq!(runs_every(24, [0, 24, 48, 25, 49, 73]), [24, 48, 73]);
        assert_eq!(runs_every(24, [0, 24, 47, 71]), [24, 47, 71]);
    }
}
