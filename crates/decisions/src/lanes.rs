//! Group commit for tasks that each have a few decisions.
//!
//! Each thread encodes its decisions into a group of its own. The first decision of a group starts one task on that
//! thread, which appends the group and then wakes every answer in it. So a group costs one wake-up from another
//! thread, however many answers it holds.

use std::sync::Arc;

use parking_lot::Mutex;
use thread_local::ThreadLocal;
use tokio::{sync::SetOnce, task::yield_now};

use crate::{Decision, DecisionId, Lines, Records, Ticket, Unavailable, log::append};

/// A group of this many is handed over without waiting for the thread to run out of requests, so that the
/// thread has work to do while the disks sync. With fewer, the extra syncs cost more than that saves.
const EARLY_ROWS: u32 = 128;

#[derive(Default)]
pub struct Lanes(ThreadLocal<Mutex<Arc<Group>>>);

#[derive(Default)]
struct Group {
    stage: Mutex<Stage>,
    outcome: SetOnce<Result<DecisionId, Unavailable>>,
}

#[derive(Default)]
enum Stage {
    Filling(Records),
    Appended(Ticket),
    #[default]
    Awaited,
}

impl Lanes {
    pub async fn record<'a>(
        &self,
        lines: &Lines,
        mut decisions: impl Iterator<Item = Decision<'a>>,
    ) -> Result<DecisionId, Unavailable> {
        let (group, before) = loop {
            let mut lane = self.0.get_or_default().lock();
            match lane.add(lines, &mut decisions) {
                Some(before) => break (lane.clone(), before),
                None => *lane = Group::begin(lines.clone()),
            }
        };
        drop(decisions);
        group.outcome.wait().await.map(|first| first.after(before.into()))
    }
}

impl Group {
    fn begin(lines: Lines) -> Arc<Self> {
        let group =
            Arc::new(Self { stage: Stage::Filling(Records::default()).into(), outcome: SetOnce::new() });
        let own = group.clone();
        tokio::spawn(async move {
            // Requests that have already arrived on this thread join the group first.
            yield_now().await;
            let ticket = match std::mem::take(&mut *own.stage.lock()) {
                Stage::Filling(records) => append(&lines, &records),
                Stage::Appended(ticket) => ticket,
                Stage::Awaited => unreachable!("only this task awaits the group"),
            };
            own.outcome.set(ticket.await).ok();
        });
        group
    }

    /// Returns how many decisions it had before, or `None` if it takes no more.
    fn add<'a>(&self, lines: &Lines, decisions: impl Iterator<Item = Decision<'a>>) -> Option<u32> {
        let stage = &mut *self.stage.lock();
        let Stage::Filling(records) = stage else { return None };
        let before = records.rows();
        decisions.for_each(|decision| records.push(&decision));
        if records.rows() >= EARLY_ROWS {
            *stage = Stage::Appended(append(lines, records));
        }
        Some(before)
    }
}
