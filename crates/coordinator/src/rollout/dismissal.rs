//! Carries out the [`commit::rollout::dismissal`] of a silent gateway that holds up an update or a version.

use anyhow::{Context, Result};
use charter::Role;
use cluster::{dismissals, ledger::Entry};
use commit::{Record, view::Service};
use control::{
    clock,
    ledger::keys::{self, GATEWAYS, GatewayStatus},
};

use super::Gateways;
use crate::leader::Leader;

impl Gateways {
    /// Looks at the gateways, and dismisses one if that is due. Returns whether it has.
    pub(super) async fn dismiss_one(&self, leader: &Leader) -> Result<bool> {
        let (began, record) = (clock::now(), leader.record());
        let Ok((mut rollout, gateways)) = self.look(leader).await else { return Ok(false) };
        // A gateway that is only cut off from the ledger goes on scoring, unless another can take its clients.
        let serving =
            gateways.iter().filter(|(key, it)| it.service == Service::Serving && !rollout.is_silent(key));
        let serving = Vec::from_iter(serving.map(|(_, it)| it));
        let status = |key: &str| gateways.iter().find(|(it, _)| it == key).map(|(_, status)| status);
        let holds_up = |key: &str| {
            status(key).is_some_and(|it| serving.iter().any(|other| waits_for(other, it, &record)))
        };
        let overdue = rollout.overdue(&record, holds_up, began, clock::now());
        drop(rollout);
        let mut outcome = Ok(false);
        for key in overdue {
            // One that has written since it was listed is no longer silent.
            let entry = leader.hub.ledger.get(&key).await?;
            let Some(entry) = entry.filter(|it| Some(&keys::gateway_status(it)) == status(&key)) else {
                continue;
            };
            outcome = self.dismiss(leader, &entry).await.map(|()| true);
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    async fn dismiss(&self, leader: &Leader, entry: &Entry) -> Result<()> {
        let (hub, name) = (&leader.hub, entry.key.trim_start_matches(GATEWAYS));
        let named =
            keys::gateway_status(entry).mirrors.context("a silent gateway has not named its mirrors")?;
        // Tell every listed mirror too. An old write of the registration may have landed over one that named more.
        let mirrors = async || {
            let mut all =
                hub.directory.addresses(Role::Embedder).await?.swap_remove(hub.charter().bank().index());
            all.extend(named.iter().cloned());
            all.sort();
            all.dedup();
            anyhow::Ok(all)
        };
        let unreached =
            || format!("{name} is silent, and one of its mirrors cannot be told to end its lease");
        self.voters.reach(&mirrors().await?).await.with_context(unreached)?;
        dismissals::note(hub.store(), &entry.key).await?;
        self.voters.dismiss(&mirrors().await?, dismissals::tag(&entry.key)).await.with_context(unreached)?;
        hub.ledger.delete_exactly(entry).await?;
        tracing::warn!("{name} is silent, so the mirrors have ended its lease");
        Ok(())
    }
}

/// Whether `other` keeps an update or a version that `one` has from counting as served.
fn waits_for(one: &GatewayStatus, other: &GatewayStatus, record: &Record) -> bool {
    let next = record.serving.next.as_ref().map(|next| next.publication.version);
    one.floor.revision > other.floor.revision || next.is_some() && one.registration.ready == next
}
