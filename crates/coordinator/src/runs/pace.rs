//! Noticing a member that holds a run up without ever stopping it.
//!
//! Nobody knows how long a step or a call should take, so a member is slow only beside the others. Only
//! time in which the run waits for that member alone counts against it. A machine or a line that slows
//! everyone therefore counts against nobody.

use std::time::Duration;

use charter::{MemberId, MemberSet};

/// A member's machine may be slower than all the others, and its table wider. So a step may wait for it
/// this many times as long as the rest of the step took.
const SLOWER_STEP: u32 = 2;
/// And a little longer, since the shortest steps are at the mercy of the scheduler.
const STEP_SLACK: Duration = Duration::from_millis(25);
/// A step needs one round trip. A longer one than this is reported as a pause in any case.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(400);
/// One long stall is an accident, and is reported as a pause. It is many late steps that exceed the quota.
const LONGEST_OVERRUN: Duration = Duration::from_secs(1);

/// Reading and sealing take as long as the member's table is large, and those differ a good deal.
const SLOWER_CALL: u32 = 10;
const CALL_SLACK: Duration = Duration::from_secs(60);

/// A trainer that holds a run up for this long with no headway gives up its seat, if it has a standby.
const IDLE_TRAINER: Duration = Duration::from_mins(2);

const RETRY: Duration = Duration::from_millis(500);
/// A term that lasts this long is at work, though it may have nothing new for the ledger yet.
pub const RELAPSE: Duration = Duration::from_secs(10);
/// After this many terms in a row that members have ended for nothing, the next one waits.
const FREE_RETRIES: u32 = 4;
const LONGEST_BACKOFF: Duration = Duration::from_mins(5);

/// A member that fails every term at its very end would have everyone refit and seal for ever. So the
/// wait grows with the time that was `wasted`, until nine tenths of it are rest.
pub fn backoff(fruitless_terms: u32, wasted: Duration) -> Duration {
    (fruitless_terms.saturating_sub(FREE_RETRIES).min(9) * wasted).clamp(RETRY, LONGEST_BACKOFF)
}

/// How much longer the last member may take over a call that took the others this long.
pub fn call_allowance(others: Duration) -> Duration {
    CALL_SLACK + SLOWER_CALL * others
}

/// How long a trainer may be idle, once this many of its member's have been unseated for that. The first standby must have
/// time left before the stage's deadline.
pub fn idle_allowance(deadline: Duration, unseated: u32) -> Duration {
    IDLE_TRAINER.min(deadline / 4).saturating_mul(2_u32.saturating_pow(unseated))
}

/// The waiting in one step of training.
pub struct StepWaits {
    /// By member, how long the step has waited for it alone.
    alone: Vec<Duration>,
}

impl StepWaits {
    pub fn new(members: usize) -> Self {
        Self { alone: vec![Duration::ZERO; members] }
    }

    pub fn add(&mut self, waiting_for: MemberSet, waited: Duration) {
        if let Some(member) = sole(waiting_for) {
            self.alone[member.index()] += waited;
        }
    }

    pub fn alone(&self, member: MemberId) -> Duration {
        self.alone[member.index()]
    }

    /// How much of a step that `took` this long counts against a member whose pings take `round_trip`.
    pub fn overrun(&self, member: MemberId, took: Duration, round_trip: Duration) -> Duration {
        let (alone, line) = (self.alone(member), round_trip.mul_f32(1.5).min(LONGEST_ROUND_TRIP));
        let allowance = SLOWER_STEP * took.saturating_sub(alone) + STEP_SLACK + line;
        alone.saturating_sub(allowance).min(LONGEST_OVERRUN)
    }
}

pub fn sole(members: MemberSet) -> Option<MemberId> {
    members.iter().next().filter(|_| members.len() == 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What counts against the last of five members, if the others answer after `others` milliseconds.
    fn overrun_ms(others: u64, own: u64, round_trip: u64) -> u128 {
        let (mut waits, last) = (StepWaits::new(5), MemberId(4));
        let [others, own, round_trip] = [others, own, round_trip].map(Duration::from_millis);
        waits.add(MemberSet::all(5), others);
        waits.add(MemberSet::only(last), own - others);
        assert_eq!(waits.overrun(MemberId(0), own, Duration::ZERO), Duration::ZERO);
        waits.overrun(last, own, round_trip).as_millis()
    }

    #[test]
    fn a_member_that_fails_every_term_keeps_the_others_busy_for_a_fraction_of_the_night() {
        let (term, night) = (Duration::from_secs(20), Duration::from_hours(8));
        let mut spent = Duration::ZERO;
        let terms = (1..).take_while(|&terms| {
            spent += term + backoff(terms, term);
            spent < night
        });
        assert!(terms.count() as u32 * term < night / 9);
        assert_eq!(backoff(FREE_RETRIES, night), RETRY);
    }

    #[test]
    fn trainers_that_are_only_slow_lose_less_than_twice_the_time_that_they_need() {
        let (deadline, needed) = (Duration::from_hours(6), Duration::from_hours(1));
        let tries = (0..).map(|unseated| idle_allowance(deadline, unseated));
        assert!(tries.take_while(|&it| it < needed).sum::<Duration>() < 2 * needed);
    }

    #[test]
    fn dawdling_counts_even_behind_slow_pings() {
        assert_eq!(overrun_ms(5, 900, 0), 860);
        assert_eq!(overrun_ms(5, 900, 900), 460);
        assert_eq!(overrun_ms(5, 60_000, 0), 1000);
    }

    #[test]
    fn a_long_line_a_slower_machine_or_a_load_on_everyone_does_not() {
        assert_eq!(overrun_ms(5, 305, 300), 0);
        assert_eq!(overrun_ms(40, 120, 0), 0);
        assert_eq!(overrun_ms(900, 1500, 0), 0);
    }
}
