//! Becoming the leader. The ledger refuses every write of a deposed leader, so the timing here only
//! decides how soon work resumes.

use std::{convert::Infallible, sync::Arc};

use cluster::{
    ledger::{LedgerError, LedgerRevision},
    retry::Backoff,
    wire,
};
use commit::{Moment, UnchangedTimer};
use control::{
    clock,
    ledger::keys::{self, LEADER, PULSE, Pulse},
};
use tokio::time::sleep;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{hub::Hub, leader::Leader, rollout, runs, sequencer, timers};

pub async fn stand(hub: Arc<Hub>) -> Infallible {
    let (mut last_seat, mut unseatings) = (None, Unseatings::default());
    loop {
        let seat = win(&hub, last_seat, &mut unseatings).await;
        last_seat = Some(seat);
        tracing::info!("leading");
        hub.metrics.leading.set(1);
        lead(&hub, seat).await;
        hub.metrics.stand_down();
        tracing::warn!("deposed");
        let successor = hub.ledger.get(LEADER).await.ok().flatten();
        if successor.is_some_and(|it| it.revision > seat && it.value == hub.node.name.as_bytes()) {
            tracing::warn!("another coordinator has this one's `name`; give each its own");
        }
    }
}

/// Returns the revision of the leader's key, once that names this coordinator.
async fn win(hub: &Hub, last_seat: Option<LedgerRevision>, unseatings: &mut Unseatings) -> LedgerRevision {
    let mut watch = Watch::default();
    loop {
        match watch.try_for_seat(hub, last_seat, unseatings).await {
            Ok(Some(seat)) => return seat,
            Ok(None) => {}
            // The leader may have been just as unable to reach the ledger, and is not to blame.
            Err(_) => watch = Watch::default(),
        }
        sleep(timers::BEAT).await;
    }
}

/// When this coordinator last unseated a live leader, and how long it had waited to.
#[derive(Default)]
struct Unseatings(Option<(Moment, Backoff)>);

impl Unseatings {
    fn next(&self, now: Moment) -> Backoff {
        let recent = self.0.filter(|&(at, _)| now.since(at) < 3 * timers::LONGEST_UNSEATING_WAIT);
        let first = Backoff::new(timers::TAKE_OVER_AFTER, timers::LONGEST_UNSEATING_WAIT);
        recent.map_or(first, |(_, waited)| waited.doubled())
    }
}

/// What a standby has seen of the leader.
#[derive(Default)]
struct Watch {
    pulse: UnchangedTimer<(LedgerRevision, LedgerRevision)>,
    outreached: UnchangedTimer<(LedgerRevision, bool)>,
}

impl Watch {
    async fn try_for_seat(
        &mut self,
        hub: &Hub,
        last_seat: Option<LedgerRevision>,
        unseatings: &mut Unseatings,
    ) -> Result<Option<LedgerRevision>, LedgerError> {
        let (leader, pulse) = tokio::try_join!(hub.ledger.get(LEADER), hub.ledger.get(PULSE))?;
        hub.node.note_contact();
        // A coordinator that finds its own name as leader has restarted, and takes over at once. Once it has led, the
        // revision must match too, or two coordinators with one name would depose each other for ever.
        let vacant = leader.as_ref().is_none_or(|leader| {
            leader.value == hub.node.name.as_bytes() && last_seat.is_none_or(|seat| seat == leader.revision)
        });
        let its_reach = pulse.as_ref().and_then(|pulse| wire::document::<Pulse>(&pulse.value).ok()?.reach);
        let own_reach = *hub.reach.borrow();
        let outreached = own_reach.zip(its_reach).is_some_and(|(own, its)| own.exceeds(its));
        // That has lasted a while already, and no member can bring it about.
        let is_hung = its_reach.is_some_and(|it| !it.disk) && own_reach.is_some_and(|it| it.disk);
        // Nor that, and it happens once to each coordinator in a run.
        let gives_way = outreached
            && leader.as_ref().is_some_and(|it| lacks_the_table(hub, &it.value))
            && !lacks_the_table(hub, hub.node.name.as_bytes());
        let [leader, pulse] =
            [leader, pulse].map(|entry| entry.map_or(LedgerRevision::ABSENT, |entry| entry.revision));

        let now = clock::now();
        let silent = self.pulse.observe((leader, pulse), now) >= timers::TAKE_OVER_AFTER;
        let has_waited = self.outreached.observe((leader, outreached), now) >= unseatings.next(now).wait();
        let unfit = outreached && (has_waited || is_hung);
        let unchanged: &[_] = if vacant || unfit || gives_way {
            &[(LEADER, leader)]
        } else if silent {
            &[(LEADER, leader), (PULSE, pulse)]
        } else {
            return Ok(None);
        };
        let seat = hub.ledger.put(LEADER, hub.node.name.clone().into(), unchanged).await?;
        if seat.is_some() && outreached {
            tracing::warn!(?its_reach, ?own_reach, "taking the lead from a coordinator that reaches less");
        }
        if seat.is_some() && unfit {
            unseatings.0 = Some((now, unseatings.next(now)));
        }
        Ok(seat)
    }
}

fn lacks_the_table(hub: &Hub, coordinator: &[u8]) -> bool {
    let record = hub.record.borrow();
    let run = record.as_ref().and_then(|record| record.active_run());
    run.is_some_and(|run| run.lacking_the_table.iter().any(|name| name.as_bytes() == coordinator))
}

async fn lead(hub: &Arc<Hub>, seat: LedgerRevision) {
    let written = keys::record_as_stored(&hub.ledger)
        .await
        .inspect_err(|error| tracing::warn!(%error, "cannot read the record"));
    let Ok(written) = written else { return sleep(timers::BEAT).await };
    let coin_key =
        runs::random_coin_key().inspect_err(|error| tracing::error!(%error, "cannot get random numbers"));
    let Ok(coin_key) = coin_key else { return sleep(timers::BEAT).await };
    let leader = Arc::new(Leader::new(hub.clone(), seat, written, coin_key));
    let _stop_writes = leader.deposed.clone().drop_guard();
    let gateways = rollout::Gateways::new(&leader.hub);
    let work = async {
        // A lost site may have stalled the store too, and its gateway's silence is timed meanwhile.
        tokio::select! {
            () = leader.check_ledger() => {}
            never = gateways.time_silences(&leader) => match never {},
        }
        // A restore may have taken back a switch that gateways had yielded to. They believe no record below its number.
        if leader.record().serving.next.is_some() {
            leader.update(|_| ()).await;
        }
        // Otherwise a record could outlast a whole release, and the next would refuse it.
        let (release, was_restored) = (leader.record().release.clone(), leader.record().was_restored);
        if release.map_or(was_restored, |release| release != cluster::release::number()) {
            leader.update(|_| ()).await;
        }
        let _updates = spawn_duty(&leader.deposed, sequencer::lead(leader.clone()));
        tokio::join!(
            runs::serve_orders(&leader, &gateways),
            gateways.watch(&leader),
            gateways.keep_declaring(&leader)
        )
    };
    // A task of its own, so that nothing in the work can delay the pulse.
    let _pulse = spawn_duty(&leader.deposed, leader.clone().beat());
    leader.deposed.run_until_cancelled(work).await;
}

/// However the task ends, the leader is deposed, so that no coordinator keeps the lead with half of its work undone.
fn spawn_duty<T: Send + 'static>(
    deposed: &CancellationToken,
    duty: impl Future<Output = T> + Send + 'static,
) -> AbortOnDropHandle<T> {
    let depose = deposed.clone().drop_guard();
    AbortOnDropHandle::new(tokio::spawn(async move {
        let _depose = depose;
        duty.await
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_duty_that_panics_deposes_the_leader() {
        let deposed = CancellationToken::new();
        let duty = spawn_duty::<()>(&deposed, async { panic!("as a library might") });
        assert!(!deposed.is_cancelled());
        assert!(duty.await.is_err() && deposed.is_cancelled());
    }
}
