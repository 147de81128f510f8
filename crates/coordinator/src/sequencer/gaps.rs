//! Holds a run back until the members have sent again the rows whose facts about alerts are lost.
//!
//! Only those rows say which customers are in doubt, and the next version is never sent them if its table contains them.

use charter::{MemberId, MemberSet, Publication, Version};
use commit::{Job, Outcome};
use tokio::time::{Instant, sleep};

use crate::{
    leader::{Leader, sequencing::State},
    timers,
};

/// Waits until the members have sent the served version those rows. It waits for ever for a silent member, as the
/// switch would anyway. For one that answers it gives up in time, since that may be unable to catch up.
pub async fn until_gaps_are_known(leader: &Leader, served: &Publication) {
    let names = &served.manifest.contents.members;
    let mut answering_since = Instant::now();
    let mut hold = None;
    while let Some(state) = leader.sequencing.state() {
        let behind = catching_up(&state.borrow(), served);
        if behind.is_empty() {
            return;
        }
        // Take the turn, so that no entry is being written and the watch has examined just what the head has.
        let turn = leader.sequencing.turn.lock().await;
        let summary = state.borrow().sequencer.head().summary.clone();
        let track = state.borrow().tracks.iter().find(|it| it.base.origin.version == served.version).cloned();
        let Some(examined) =
            cluster::blocking(move || track.map(|it| it.watch.lock().coverage().clone())).await
        else {
            return;
        };
        drop(turn);
        let mut doubted = Vec::from_iter(behind.iter().map(|it| &names[it.index()]));
        // The run reads the facts only as far as the announced head, so one that has just caught up is still awaited.
        let origin = commit::overlay::Origin::of(served, &leader.hub.charter().label_holder);
        let has_caught_up =
            |name: &str| origin.place(name).is_some_and(|it| !summary.behind(&origin).contains(it));
        doubted.retain(|name| !examined.covers(name, summary.floor(name)) || has_caught_up(name));
        if doubted.iter().any(|&name| state.borrow().unanswering.contains(name)) {
            answering_since = Instant::now();
        }
        let awaited: MemberSet =
            doubted.iter().filter_map(|name| leader.hub.charter().member(name)).collect();
        if awaited.is_empty() || answering_since.elapsed() > timers::LOST_ROWS_AWAITED_FOR {
            return;
        }
        let why = "the run waits for the embedders to send the updates that the bank has lost";
        leader.progress.keep_holding(&mut hold, awaited, why.into());
        sleep(timers::LEDGER_REREAD).await;
    }
}

/// Fails if the `next` version is a rollback, and nothing tells which alerts stood before it. Only a run can doubt every
/// customer. It must have been loaded, as it is once its switch is allowed.
pub fn require_known_alerts(leader: &Leader, next: Version) -> Result<(), Outcome> {
    let is_rollback = leader.record().active_run().is_some_and(|it| matches!(it.job, Job::Rollback { .. }));
    let is_blind =
        |state: &State| state.tracks.iter().any(|it| it.base.origin.version == next && it.is_blind);
    if is_rollback && leader.sequencing.state().is_some_and(|it| is_blind(&it.borrow())) {
        let reason = "the bank has lost the alert history of later versions, so a rollback would end their alerts; start \
                      every coordinator that still has its disk and try again, or run `tribunal train`";
        return Err(Outcome::Halted { reason: reason.into() });
    }
    Ok(())
}

/// The members that have yet to send the served version what it has lost, and are not known to be unable to.
fn catching_up(State { sequencer, tracks, barred, .. }: &State, served: &Publication) -> MemberSet {
    let Some(track) = tracks.iter().find(|it| it.base.origin.version == served.version) else {
        return MemberSet::EMPTY;
    };
    let (origin, told) = (&track.base.origin, &sequencer.announced().summary);
    let is_untold = sequencer.is_restarting()
        || told.firsts.get(&served.version) != sequencer.head().summary.firsts.get(&served.version);
    let can = |it: &MemberId| {
        let mut bars = barred.get(&origin.members[it.index()]).into_iter().flatten();
        track.signed[it.index()].is_some() && bars.all(|(version, _)| *version != served.version)
    };
    let behind = if is_untold { MemberSet::all(origin.members.len()) } else { told.behind(origin) };
    // The others' rows wait for the bank's additions and erasures.
    if behind.contains(origin.bank) && !can(&origin.bank) {
        return MemberSet::EMPTY;
    }
    behind.iter().filter(can).collect()
}
