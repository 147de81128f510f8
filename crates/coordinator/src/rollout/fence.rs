//! Stopping any gateway that a restored ledger has forgotten, without waiting for its lease.
//!
//! Once a switch is decided, gateways that have lost their connection to the ledger refuse until it is activated. So a
//! leader that cannot vouch for the decision itself puts the new version in the floor of every one of the bank's embedders.
//! [`commit::rollout::Rollout::on_fenced`] says why that is enough.

use std::time::Duration;

use charter::{CursorSet, LONGEST_PRESENCE, Role};
use cluster::{
    StoredStays, net,
    wire::{self, embedder_client::EmbedderClient},
};
use commit::{
    Floor, Serving,
    presence::{Stays, tag_of},
};
use futures::future::join_all;
use tokio::time::timeout;

use crate::{hub::Hub, timers};

/// If every embedder that the bank may have has taken the next version, gives the longest presence limit of any gateway.
pub async fn raise(hub: &Hub, serving: &Serving) -> Option<Duration> {
    let (charter, bank) = (hub.charter(), hub.charter().bank());
    let (active, next) = (serving.active.as_ref()?, &serving.next.as_ref()?.publication);
    // A gateway under the active version's charter would not believe a new key of the bank's.
    active.places_in(charter).contains(&Some(bank)).then_some(())?;
    let place = next.places_in(charter).iter().position(|&it| it == Some(bank))?;
    let signed = next.signed_versions().nth(place).filter(|it| it.version == next.version)?;
    let floor = Floor {
        version: next.version,
        proof: Some((signed.manifest, signed.signature)),
        cursors: next.manifest.contents.members.iter().map(|it| (it.clone(), CursorSet::default())).collect(),
        ..Floor::default()
    };

    let (addresses, mut stays) = hub.directory.embedders().await.ok()?.swap_remove(bank.index());
    for told in
        join_all(addresses.iter().map(|it| timeout(timers::FENCE_TIMEOUT, tell(hub, it, &floor)))).await
    {
        stays.merge(&told.ok()??);
    }
    stays.merge(&StoredStays::read(hub.store(), &charter.label_holder).await.ok()?.stays);
    let open = hub.stays.merge(&charter.label_holder, &stays).tags()?;
    let has_all =
        !addresses.is_empty() && open.iter().all(|&tag| addresses.iter().any(|it| tag_of(it) == tag));
    let is_amended = active.manifest.contents.charter != charter.digest();
    has_all.then(|| if is_amended { LONGEST_PRESENCE } else { charter.serving.presence() })
}

/// Gives the embedder's copy of the stays, if it has this floor on its disk.
async fn tell(hub: &Hub, address: &str, floor: &Floor) -> Option<Stays> {
    let channel = net::channel(&hub.node.identity, address, hub.node.bank(Role::Embedder)).ok()?;
    let reply = EmbedderClient::new(channel).fence(wire::Floor::from(floor)).await.ok()?.into_inner();
    wire::stays(&reply.stays_json).ok().filter(|_| reply.kept_version >= floor.version.0)
}
