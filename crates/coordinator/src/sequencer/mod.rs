//! Drives `commit::overlay`: from the members' changes to the revision that gateways are told of.
//!
//! The leader has an [`Asker`] for each member, and one loop that writes their replies in entries.

mod asker;
mod gaps;
mod recall;
pub mod replaced_key;
mod session;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
};

use bundle::entries::ReadError;
use charter::{Digest, MemberSet, Version};
use commit::{
    Outcome, Phase, PresentKeys,
    overlay::{Head, Origin, Sequencer, Wanted},
};
use control::{
    clock,
    ledger::keys::{self, LEADER},
};
use futures::future::select_all;
use tokio::time::{Instant, sleep};

use self::{
    asker::Asker,
    session::{Session, Setback, shelf},
};
pub use self::{
    gaps::{require_known_alerts, until_gaps_are_known},
    session::signers,
};
use crate::{
    leader::{Leader, sequencing::State},
    timers,
};

/// See [`Sequencer::allow_phase`]. An error that names no member means that the coordinator itself is not ready.
///
/// A member that the version admits must first have every erasure. Those from its absence have no position in its log,
/// so a row that it took in ignorance of one would be withheld.
pub fn allow_phase(leader: &Leader, version: Version, phase: Phase) -> Result<(), Vec<String>> {
    let session = Session::of(leader).ok_or_else(Vec::new)?;
    if let Wanted { active: Some(active), next: Some(Origin { mut members, .. }), .. } =
        Wanted::of(&leader.record(), leader.hub.charter())
    {
        members.retain(|it| active.place(it).is_none() && leader.hub.overlay.erasures.are_lacked_by(it));
        if !members.is_empty() {
            return Err(members);
        }
    }
    // A rollback has no rows to wait for, and must still be given the alerts that have been raised since its seal.
    let has_its_alerts = {
        let State { judged, sequencer, .. } = &*session.state.borrow();
        judged.get(&version).is_some_and(|&since| since <= sequencer.announced().revision)
    };
    match has_its_alerts {
        true => session.consult(|sequencer| sequencer.allow_phase(version, phase, clock::now())),
        false => {
            session.consult(|sequencer| sequencer.allow_switch(version, clock::now())).and(Err(Vec::new()))
        }
    }
}

/// See [`Sequencer::allows_another_version`].
pub async fn until_another_version_is_allowed(leader: &Leader) {
    let allows = |session: Session| session.consult(|sequencer| sequencer.allows_another_version());
    let (bank, began, mut hold) = (MemberSet::only(leader.hub.charter().bank()), Instant::now(), None);
    while !Session::of(leader).is_some_and(allows) {
        if began.elapsed() > timers::SLOW {
            leader.progress.keep_holding(
                &mut hold,
                bank,
                format!("the next version waits for {}", awaited(leader)),
            );
        }
        sleep(timers::BEAT / 4).await;
    }
}

/// What an entry that is due waits for, in words for the operator.
pub fn awaited(leader: &Leader) -> &'static str {
    match leader.sequencing.state().map(|state| state.borrow().may_write) {
        None => "the coordinator to read the updates in the bank's store",
        Some(false) => {
            "the embedders of all members but one to tell the coordinator which updates were served"
        }
        Some(true) => "the coordinator to write the updates to the bank's store",
    }
}

/// Returns once the next version waits for a member that can never catch up in it. A rollback can do without one
/// such member, unless that is the bank.
pub async fn find_a_dead_end(leader: &Leader) -> Outcome {
    let bank = &leader.hub.charter().label_holder;
    loop {
        sleep(timers::LEDGER_REREAD).await;
        let Wanted { next, is_rollback, is_switching, .. } =
            Wanted::of(&leader.record(), leader.hub.charter());
        let Some((next, session)) = next.filter(|_| !is_switching).zip(Session::of(leader)) else {
            continue;
        };
        let state = session.state.borrow();
        let barred = Vec::from_iter(state.barred.iter().filter_map(|(member, versions)| {
            Some((member, &versions.iter().find(|(version, _)| *version == next.version)?.1))
        }));
        let is_needed = |(member, _): &&(&String, _)| !is_rollback || barred.len() > 1 || *member == bank;
        if let Some((member, why)) = barred.iter().find(is_needed) {
            return Outcome::Halted {
                reason: format!("{member} cannot catch up in version {}: {why}", next.version),
            };
        }
    }
}

/// A head from which no entry follows on. Readers take a gap in the revisions for a leap unless the chain breaks there.
fn unchained(head: Head) -> Head {
    Head { digest: Digest::default(), ..head }
}

pub async fn lead(leader: Arc<Leader>) -> Infallible {
    let hub = &leader.hub;
    let (mut replica, mut is_lost) = (hub.overlay.replica.lock().await, false);
    // Remember the latest head, so that no revision is reused even if the store and the ledger both lose it.
    let mut known = Head::default();
    // With no active version, the next one has a number of its own, and so no answer has named any of its revisions.
    let mut has_recalled = leader.record().serving.active.is_none();
    let mut waiting = None;
    let mut is_outdated = false;
    loop {
        waiting.get_or_insert_with(|| hub.overlay.begin_to_wait());
        let floors = keys::floors(&hub.ledger).await;
        floors.iter().flatten().for_each(|floor| hub.last_revision.raise_to(floor.revision));
        let remembered = hub.last_revision.get();
        let (Ok(floors), Ok((announced, _))) = (floors, keys::overlay(&hub.ledger).await) else {
            sleep(timers::BEAT).await;
            continue;
        };
        known = known.or_later(announced.clone());
        let signers = signers(&leader).await;
        let head = match shelf(hub).settled(known.clone(), &signers).await {
            Err(ReadError::Lost(revision)) => {
                is_lost = true;
                shelf(hub).past_damage(known.clone(), revision, &signers).await.ok().map(unchained)
            }
            head => head.ok(),
        };
        let Some(mut head) = head else {
            sleep(timers::ENTRY_RETRY).await;
            continue;
        };
        // The ledger and the store may both have gone back. The gateways know how far they had come, but may register late.
        if let Some(active) = &leader.record().serving.active {
            // There may be later revisions than it remembers, which it missed as a standby, or which had yet to be
            // declared served.
            if remembered > head.revision {
                let revision = control::operator::leap_past(<_>::default(), remembered).revision;
                (head, is_lost) = (unchained(Head { revision, ..head }), true);
            }
            for floor in floors {
                if let Some(lifted) = floor.lift(&head, active, &PresentKeys::of(hub.charter())) {
                    head = if lifted.revision > head.revision { unchained(lifted) } else { lifted };
                    is_lost = true;
                }
            }
        }
        if is_lost {
            tracing::error!("the bank's store has lost updates, so the members will be asked for them again");
        }
        if is_lost || is_outdated {
            replica.clear();
        }
        drop(waiting.take());
        leader.reach_sequence(head.summary.record).await;
        // The store may have been restored with the ledger, even if nobody remembers more than it has.
        let leap = leader.record().leap.unwrap_or_default().revision;
        let sequencer = Sequencer::new(head, announced, is_lost || is_outdated).leaping_past(leap);
        let state = leader.sequencing.begin(State {
            sequencer,
            tracks: Vec::new(),
            judged: BTreeMap::new(),
            may_write: has_recalled,
            next_entry: Instant::now(),
            next_question: Instant::now(),
            lagging: BTreeMap::new(),
            unanswering: BTreeSet::new(),
            barred: BTreeMap::new(),
        });
        let session = Session { leader: &leader, state };

        let askers =
            hub.charter().everyone().iter().map(|member| Box::pin(Asker::new(&session, member).run()));
        let setback = tokio::select! {
            setback = session.write(&mut replica) => setback,
            (never, ..) = select_all(askers) => match never {},
            never = replaced_key::take_erasures_back(&leader) => match never {},
            never = session.tidy() => match never {},
            () = session.recall(&mut has_recalled) => Setback::Overtaken,
            () = session.find_a_loss() => Setback::Lost,
            () = session.find_a_higher_floor() => Setback::Overtaken,
        };
        // After a restore of the ledger, two coordinators can hold the same revision. So check the name too.
        if hub
            .ledger
            .get(LEADER)
            .await
            .is_ok_and(|it| it.is_some_and(|it| it.value != hub.node.name.as_bytes()))
        {
            leader.deposed.cancel();
        }
        let State { sequencer, .. } = &*session.state.borrow();
        (is_lost, known) = (setback == Setback::Lost, sequencer.head().clone());
        is_outdated = setback == Setback::Outdated;
    }
}
