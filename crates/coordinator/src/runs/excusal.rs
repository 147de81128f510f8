//! Going on with a rollback without the member that holds it up.
//!
//! A member that has poisoned a version must not be able to keep it served. It signed the earlier version's
//! manifest once, and that signature is carried over. Every other member, the bank included, signs anew.

use charter::MemberId;
use commit::{Job, UnchangedTimer};
use control::clock;
use tokio::time::{Instant, sleep, sleep_until};

use super::pace;
use crate::{leader::Leader, timers};

pub struct Excusal {
    pub member: Option<MemberId>,
    /// When a member may next be excused. It is `None` outside rollbacks, and once a member has refused outright.
    from: Option<Instant>,
}

impl Excusal {
    pub fn new(job: Job) -> Self {
        Self {
            member: None,
            from: matches!(job, Job::Rollback { .. }).then(|| Instant::now() + timers::EXCUSED_AFTER),
        }
    }

    /// Returns once the run waits for one member that can be done without. That one replaces whoever
    /// was excused before, who may be back by now.
    pub async fn outwait(&mut self, leader: &Leader) {
        let Some(from) = self.from else { return std::future::pending().await };
        sleep_until(from).await;
        let mut unchanged = UnchangedTimer::default();
        loop {
            // A trainer that says it is busy causes no pause, but no honest one takes long to sign. The bank's own
            // steps may have used up the first wait, so this counts from when the member was left as the last.
            let working = leader.progress.working();
            let is_stuck =
                unchanged.observe(working, clock::now()) > timers::EXCUSED_AFTER && !working.is_empty();
            let late = if is_stuck { working } else { leader.progress.held_for() };
            let late = late.iter().filter(|&it| Some(it) != self.member).collect();
            if let Some(member) = pace::sole(late).filter(|&it| it != leader.hub.charter().bank()) {
                *self = Self { member: Some(member), from: Some(Instant::now() + timers::EXCUSED_AFTER) };
                return;
            }
            sleep(timers::RUN_POLL).await;
        }
    }

    /// Whether the run can go on after an error of this member's that would halt any other run.
    pub fn covers_refusal(&mut self, leader: &Leader, member: MemberId) -> bool {
        let is_covered = member != leader.hub.charter().bank() && self.from.take().is_some();
        if is_covered {
            self.member = Some(member);
        }
        is_covered
    }
}
