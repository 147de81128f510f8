//! Drives the roll-out state machine against the ledger.

use std::{convert::Infallible, sync::Arc, time::Duration};

use charter::{Charter, MemberSet, Version};
use cluster::ledger::{Entry, LedgerError, Revision};
use commit::{
    Phase, Record, Stage,
    rollout::{Decision, Delay, Rollout, Sighting},
};
use control::{
    clock,
    ledger::keys::{self, GATEWAYS, GatewayStatus, lacking_everywhere},
};
use tokio::{
    sync::{Mutex, MutexGuard},
    time::sleep,
};

use super::{Hub, leader::Leader, overlay};

const WATCH_EVERY: Duration = Duration::from_millis(500);
const DECIDE_EVERY: Duration = Duration::from_millis(25);
/// A roll-out that waits longer, for anything but loading, is reported as paused.
const USUAL: Duration = Duration::from_secs(3);

pub struct Gateways(Mutex<Rollout>);

impl Gateways {
    pub fn new(charter: &Charter) -> Self {
        Self(Mutex::new(Rollout::new(charter.serving.lease())))
    }

    /// Times the gateways' silences all along, so that one long dead delays no roll-out.
    pub async fn watch(&self, leader: &Leader) -> Infallible {
        loop {
            self.look(leader).await.ok();
            sleep(WATCH_EVERY).await;
        }
    }

    /// Returns once the announced version is active.
    pub async fn roll_out(&self, leader: &Arc<Leader>) {
        let charter = leader.hub.charter();
        let (keep_versions, lease) = (charter.keep_versions, charter.serving.lease());
        let (mut progressed, mut hold) = (clock::now(), None);
        while let record = leader.record()
            && let Some(next) = &record.serving.next
        {
            let version = next.publication.version;
            let (decision, is_loading) = match self.look(leader).await {
                Ok((mut rollout, loading)) => {
                    (rollout.decide(&record, clock::now()), loading.iter().any(|it| !rollout.is_silent(it)))
                }
                Err(_) => (None, false),
            };
            match decision.map(|decision| heed_updates(leader, version, decision)) {
                Some(Decision::Enter(phase)) => {
                    if phase == Phase::Announced {
                        tracing::warn!(
                            version = version.0,
                            "a lease that may be held, or an update, postpones the switch"
                        );
                    }
                    leader.update(move |record| record.enter(phase)).await;
                    continue;
                }
                Some(Decision::Activate) => {
                    let activate = move |record: &mut Record| {
                        record.run_mut().reach(Stage::Ended, clock::unix_ms());
                        record.activate(keep_versions, lease);
                    };
                    leader.update(activate).await;
                    tracing::info!(version = version.0, "serving");
                }
                Some(Decision::Wait(_)) if is_loading => (progressed, hold) = (clock::now(), None),
                Some(Decision::Wait(delay)) if clock::now().since(progressed) > USUAL => {
                    let (members, cause) = blame(&leader.hub, delay).await;
                    let reason = format!("version {version} waits for {cause}");
                    leader.progress.keep_holding(&mut hold, members, reason);
                }
                Some(Decision::Wait(_)) | None => {}
            }
            sleep(DECIDE_EVERY).await;
        }
    }

    /// Lists the gateways, and also returns those that say they are loading.
    async fn look(&self, leader: &Leader) -> Result<(MutexGuard<'_, Rollout>, Vec<String>), LedgerError> {
        let (ledger, mut rollout) = (&leader.hub.ledger, self.0.lock().await);
        let sighting = |entry: &Entry| Sighting {
            registration: GatewayStatus::of(entry).registration,
            gateway: entry.key.clone(),
            revision: entry.revision.0,
        };
        let entries = ledger.list(GATEWAYS).await?;
        rollout.founded = leader.hub.founded.get().copied();
        let sightings = entries.iter().map(sighting).collect();
        for expired in rollout.observe(sightings, ledger.unbroken_since(), clock::now()) {
            let is_it =
                |entry: &&Entry| entry.key == expired.gateway && entry.revision == Revision(expired.revision);
            if let Some(entry) = entries.iter().find(is_it) {
                ledger.delete_exactly(entry).await?;
            }
        }
        let loading = entries.into_iter().filter(|entry| GatewayStatus::of(entry).loading);
        Ok((rollout, loading.map(|entry| entry.key).collect()))
    }
}

/// Holds a switch back until the next version has the members' updates. That is asked again at the last step,
/// in case another leader's entry has come between.
fn heed_updates(leader: &Leader, version: Version, decision: Decision) -> Decision {
    let Decision::Enter(phase @ (Phase::Switching | Phase::Decided)) = decision else { return decision };
    match (overlay::allow_switch(leader, version), phase) {
        (Ok(()), _) => decision,
        (Err(late), Phase::Switching) => Decision::Wait(Delay::Updates(late)),
        (Err(_), _) => Decision::Enter(Phase::Announced),
    }
}

/// Whom a roll-out is paused for, and what it waits for.
async fn blame(hub: &Hub, delay: Delay) -> (MemberSet, String) {
    const LOADING: &str =
        "gateways to load it and hear from every member, or for the leases of silent ones to run out";
    let cause = match (lacking_everywhere(&hub.ledger, hub.charter()).await, delay) {
        (_, Delay::Updates(late)) if !late.is_empty() => {
            let members = late.iter().filter_map(|name| hub.charter().member(name)).collect();
            return (members, "their updates to catch up with it".into());
        }
        (_, Delay::Updates(_)) => "the coordinator to read the updates in the bank's store".into(),
        (Some(members), _) => return (members, "one of their embedders to stand by it".into()),
        (None, Delay::Gateways(gateways)) if gateways.is_empty() => format!("{LOADING}: none is running"),
        (None, Delay::Gateways(gateways)) => format!("{LOADING}: {}", gateways.join(", ")),
        (None, Delay::ForgottenLeases(remaining)) => format!(
            "another {} s, since this coordinator has only just connected to the ledger, and a ledger that \
             was restored from a backup may have forgotten a gateway's lease",
            remaining.as_secs() + 1
        ),
    };
    (MemberSet::only(hub.charter().bank()), cause)
}

/// Records that no version had ever been served, so that a new consortium need not wait for old leases to expire. An
/// empty record might only be a lost one, but the members would then refuse to sign another version 1, and one that
/// `restore-ledger` brings back is marked.
pub async fn witness_founding(hub: &Hub) -> Infallible {
    // A spare server that is connected now can take over later without a break.
    hub.ledger.survey().await;
    let mut empty_at = None;
    let first = loop {
        let asked = clock::now();
        if let Ok((record, _)) = keys::record(&hub.ledger).await {
            if let Some(first) = record.serving.kept().next() {
                break first.version;
            }
            if record.numbered == Version(0) {
                empty_at = Some(asked);
            }
        }
        sleep(WATCH_EVERY / 5).await;
    };
    if let (Version(1), Some(empty_at)) = (first, empty_at) {
        hub.founded.set(empty_at).ok();
    }
    std::future::pending().await
}
