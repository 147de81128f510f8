//! Drives the roll-out state machine against the ledger.

use std::{convert::Infallible, sync::Arc, time::Duration};

use charter::MemberSet;
use cluster::ledger::{LedgerError, Revision};
use commit::{
    Record, Stage,
    rollout::{Decision, Rollout, Sighting},
};
use control::{
    clock,
    ledger::keys::{GATEWAYS, GatewayStatus, lacking_everywhere},
};
use tokio::{
    sync::{Mutex, MutexGuard},
    time::sleep,
};

use super::leader::Leader;

const WATCH_EVERY: Duration = Duration::from_millis(500);
const DECIDE_EVERY: Duration = Duration::from_millis(25);
/// A roll-out that takes longer is reported as paused.
const USUAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Gateways(Mutex<Rollout>);

impl Gateways {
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
        let (began, bank, keep_versions) =
            (clock::now(), MemberSet::only(charter.bank()), charter.keep_versions);
        let mut hold = None;
        while let record = leader.record()
            && let Some(next) = &record.serving.next
        {
            match self.look(leader).await.ok().and_then(|mut rollout| rollout.decide(&record, clock::now())) {
                Some(Decision::Switch) => drop(leader.update(Record::switch).await),
                Some(Decision::Postpone) => {
                    tracing::warn!(
                        version = next.publication.version.0,
                        "a silent gateway postpones the switch"
                    );
                    leader.update(Record::postpone).await;
                }
                Some(Decision::Activate) => {
                    let activate = move |record: &mut Record| {
                        record.run_mut().reach(Stage::Ended, clock::unix_ms());
                        record.activate(keep_versions);
                    };
                    leader.update(activate).await;
                    tracing::info!(version = next.publication.version.0, "serving");
                }
                Some(Decision::Wait(gateways)) if clock::now().since(began) > USUAL => {
                    let (members, cause) = match lacking_everywhere(&leader.hub.ledger).await {
                        Some(members) => (members, "one of their embedders to stand by it".into()),
                        None => (
                            bank,
                            format!(
                                "gateways to load it and hear from every member, or for the leases of silent ones to run out: {}",
                                if gateways.is_empty() {
                                    "none is running".into()
                                } else {
                                    gateways.join(", ")
                                },
                            ),
                        ),
                    };
                    let reason = format!("version {} waits for {cause}", next.publication.version);
                    hold.get_or_insert_with(|| leader.progress.hold(members, "")).revise(members, reason);
                }
                Some(Decision::Wait(_)) | None => {}
            }
            sleep(DECIDE_EVERY).await;
        }
    }

    async fn look(&self, leader: &Leader) -> Result<MutexGuard<'_, Rollout>, LedgerError> {
        let (ledger, mut rollout) = (&leader.hub.ledger, self.0.lock().await);
        let sighting = |entry: cluster::ledger::Entry| Sighting {
            registration: GatewayStatus::of(&entry).registration,
            gateway: entry.key,
            revision: entry.revision.0,
        };
        let sightings = ledger.list(GATEWAYS).await?.into_iter().map(sighting).collect();
        for expired in rollout.observe(sightings, clock::now()) {
            ledger.delete(&expired.gateway, &[(&expired.gateway, Revision(expired.revision))]).await?;
        }
        Ok(rollout)
    }
}
