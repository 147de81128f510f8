//! Carries out the [`commit::rollout::dismissal`] of a silent gateway that holds up an update or a version.

use std::{collections::BTreeMap, convert::Infallible};

use anyhow::{Context, Result};
use charter::Role;
use cluster::{dismissals, ledger::Entry};
use commit::{
    Record,
    rollout::{dismissal::Condition, suspicion::allows_near_mirrors},
    view::Service,
};
use control::{
    clock,
    ledger::keys::{self, GATEWAYS, GatewayStatus},
    voters::Mirrors,
};
use futures::future::join_all;
use tokio::time::sleep;

use super::Gateways;
use crate::{leader::Leader, timers};

/// A gateway whose dismissal is due.
struct Overdue {
    key: String,
    status: GatewayStatus,
    /// Whether all the mirrors that must be told have just answered.
    asked: Result<()>,
}

impl Gateways {
    /// Times the gateways' silences and dismisses none, for a leader that does not know its record yet.
    pub async fn time_silences(&self, leader: &Leader) -> Infallible {
        loop {
            self.overdue(leader).await;
            sleep(timers::BEAT).await;
        }
    }

    /// Looks at the gateways, and dismisses one if that is due. Returns whether it has.
    pub(super) async fn dismiss_one(&self, leader: &Leader) -> Result<bool> {
        let mut outcome = Ok(false);
        for Overdue { key, status, asked } in self.overdue(leader).await {
            // One that has written since it was listed is no longer silent.
            let entry = leader.hub.ledger.get(&key).await?;
            let Some(entry) = entry.filter(|it| keys::gateway_status(it) == status) else { continue };
            outcome = async {
                asked?;
                self.dismiss(leader, &entry).await.map(|()| true)
            }
            .await;
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    async fn overdue(&self, leader: &Leader) -> Vec<Overdue> {
        let (began, record) = (clock::now(), leader.record());
        let Ok((rollout, gateways)) = self.look(leader).await else { return Vec::new() };
        let (silent, speaking): (Vec<_>, Vec<_>) =
            gateways.iter().partition(|(key, _)| rollout.is_silent(key));
        drop(rollout);
        let serving = || speaking.iter().map(|(_, it)| it).filter(|it| it.service == Service::Serving);
        let doubtful = silent.into_iter().filter(|_| serving().next().is_some());
        let asking =
            doubtful.map(|(key, it)| async move { (&key[..], self.ask_after(leader, key, it).await) });
        let mut conditions = BTreeMap::from_iter(join_all(asking).await);

        let heard = |key: &str| *conditions.get(key)?.as_ref().ok()?;
        let status = |key: &str| gateways.iter().find(|(it, _)| it == key).map(|(_, status)| status);
        // A gateway that is only cut off from the ledger goes on scoring, unless another can take its clients.
        let relieves = |one: &GatewayStatus, key: &str| {
            conditions.contains_key(key)
                && status(key).is_some_and(|it| one.fullness.relieves(it.fullness, heard(key)))
        };
        let mut rollout = self.rollout.lock().await;
        conditions.keys().for_each(|key| rollout.on_condition(key, heard(key)));
        let mut overdue =
            rollout.overdue(&record, |key| serving().any(|it| relieves(it, key)), began, clock::now());
        drop(rollout);
        overdue.retain(|key| {
            status(key)
                .is_some_and(|it| serving().any(|one| relieves(one, key) && waits_for(one, it, &record)))
        });
        let with_the_rest = |key: String| {
            let (status, asked) = (status(&key)?.clone(), conditions.remove(&key[..])?.map(drop));
            Some(Overdue { key, status, asked })
        };
        overdue.into_iter().filter_map(with_the_rest).collect()
    }

    /// It fails unless all the mirrors that must be told answer, so no dismissal is begun that could not be finished.
    async fn ask_after(
        &self,
        leader: &Leader,
        key: &str,
        status: &GatewayStatus,
    ) -> Result<Option<Condition>> {
        let mirrors = mirrors(leader, status).await?;
        self.voters
            .ask_after(&mirrors, dismissals::tag(key), status.fullness)
            .await
            .with_context(|| unreached(key))
    }

    async fn dismiss(&self, leader: &Leader, entry: &Entry) -> Result<()> {
        let (hub, key) = (&leader.hub, &entry.key);
        dismissals::note(hub.store(), key).await?;
        let mirrors = mirrors(leader, &keys::gateway_status(entry)).await?;
        self.voters.dismiss(&mirrors, dismissals::tag(key)).await.with_context(|| unreached(key))?;
        hub.ledger.delete_exactly(entry).await?;
        tracing::warn!("{} is silent, so the mirrors have ended its lease", key.trim_start_matches(GATEWAYS));
        Ok(())
    }
}

/// The mirrors that a gateway has named, and every listed one. An old write of its registration may have landed over one
/// that named more.
async fn mirrors(leader: &Leader, status: &GatewayStatus) -> Result<Mirrors> {
    let hub = &leader.hub;
    let mut all = status.mirrors.clone().context("a silent gateway has not named its mirrors")?;
    all.extend(hub.directory.addresses(Role::Embedder).await?.swap_remove(hub.charter().bank().index()));
    all.sort();
    all.dedup();
    // The gateway goes by its own charter, but only the members that a version seats keep the floor.
    let charter = hub.charter();
    let is_allowed = leader.record().serving.wanted().all(|version| {
        let seated = charter.members.iter().filter_map(|it| version.manifest.contents.place(&it.name));
        allows_near_mirrors(seated.count(), charter.top_layer)
    });
    let (near, others) = all.into_iter().partition(|it| is_allowed && status.near_mirrors.contains(it));
    Ok(Mirrors { near, others })
}

fn unreached(key: &str) -> String {
    let name = key.trim_start_matches(GATEWAYS);
    format!("{name} is silent, and one of its mirrors cannot be told to end its lease")
}

/// Whether `other` keeps an update or a version that `one` has from counting as served.
fn waits_for(one: &GatewayStatus, other: &GatewayStatus, record: &Record) -> bool {
    let next = record.serving.next.as_ref().map(|next| next.publication.version);
    one.floor.revision > other.floor.revision || next.is_some() && one.registration.ready == next
}
