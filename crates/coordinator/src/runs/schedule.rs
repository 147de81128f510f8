//! Starting each night's run.

use std::sync::Arc;

use charter::{Night, RunId};
use commit::{Job, Order, Record, Tonight, UnchangedTimer};
use control::clock;

use super::draws;
use crate::{leader::Leader, timers};

#[derive(Default)]
pub struct Scheduler(UnchangedTimer<(Night, RunId)>);

impl Scheduler {
    /// To be called while no run is active or ordered, or one is held for approval. A night that begins during any other run is
    /// therefore still due when that has ended. Returns the order for a night that is due.
    pub async fn tick(&mut self, leader: &Arc<Leader>, record: &Record) -> Option<(Order, Night)> {
        let schedule = leader.hub.charter().schedule.as_ref()?;
        let night = schedule.night(clock::unix_ms());
        if self.0.observe((night, record.last_run()), clock::now()) < timers::NIGHT_STEADY_FOR {
            return None;
        }
        match record.nights.judge(schedule, night) {
            Tonight::Done => {}
            Tonight::First => drop(leader.update(move |record| record.nights.mark(night)).await),
            Tonight::Due => {
                let labels_are_stale = draws::is_stale_and_in_force(&leader.hub, record).await.ok()?;
                let charter = leader.hub.charter();
                let job = record.nightly_job(schedule, charter.digest(), labels_are_stale)?;
                // A model of other members cannot be brought up to date.
                let has_other_members =
                    record.serving.active.as_ref().is_some_and(|it| !it.has_members_of(charter));
                let job = if has_other_members { Job::Train { epochs: None } } else { job };
                return Some((Order::new(record.last_run().next(), job), night));
            }
        }
        None
    }
}
