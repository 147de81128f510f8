//! Finding out how far the revisions had come, before a leader writes an entry. The ledger, the bank's store and this
//! node's disk may all have gone back, and the gateways may not have started yet.

use std::time::Duration;

use charter::{Charter, MemberId, Revision, Role};
use cluster::retry;
use commit::Floor;
use control::ledger::keys;
use futures::future::join_all;
use tokio::time::timeout;

use crate::{
    hub::{Hub, probes},
    timers,
};

/// The highest revision that the gateways or the members remember. It waits for all members but one, as a gateway does
/// before it answers, or for a gateway that has heard them.
pub async fn highest_revision(hub: &Hub) -> Revision {
    let mut patience = timers::RECALL_TIMEOUT;
    let from_the_members = retry::until_ok(timers::BEAT, move || {
        let replies = ask_everyone(hub, patience.wait());
        patience = patience.doubled();
        async move { believed(hub.charter(), &replies.await).ok_or(()) }
    });
    let from_the_gateways = retry::until_ok(timers::BEAT / 4, || async {
        let floors = if hub.vouches() { keys::floors(&hub.ledger).await.ok() } else { None };
        floors.iter().flatten().map(|floor| floor.revision).max().ok_or(())
    });
    tokio::select! {
        revision = from_the_members => revision,
        revision = from_the_gateways => revision,
    }
}

/// By member, the floor of each embedder that answers. All are asked, since one may have been down for long.
async fn ask_everyone(hub: &Hub, patience: Duration) -> Vec<Vec<Floor>> {
    let addresses = hub.directory.addresses(Role::Embedder).await.unwrap_or_default();
    let ask_member = async |(member, addresses): (MemberId, Vec<String>)| {
        let replies =
            join_all(addresses.iter().map(|address| timeout(patience, probes::recall(hub, member, address))));
        replies.await.into_iter().flatten().flatten().collect()
    };
    join_all((0..).map(MemberId).zip(addresses).map(ask_member)).await
}

/// The highest revision that the bank has signed or that two members state. `None` unless all but one have answered.
fn believed(charter: &Charter, floors: &[Vec<Floor>]) -> Option<Revision> {
    let mut stated = Vec::from_iter(floors.iter().filter_map(|it| it.iter().map(|it| it.revision).max()));
    if stated.len() + 1 < charter.members.len() {
        return None;
    }
    stated.sort_unstable();
    let declarations = floors.iter().flatten().filter_map(|it| it.declaration.as_ref());
    let signed = declarations.filter(|it| it.is_by_the_bank(charter)).map(|it| it.revision);
    signed.chain(stated.into_iter().nth_back(1)).max()
}
