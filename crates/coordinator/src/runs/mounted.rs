//! Keeping a trainer out of a run if it has a bare mount point, or an old copy, in place of its member's store.
//!
//! What it stored and signed would be in no store that the member's other nodes read. A store that is really lost looks
//! the same from that trainer, and a training is what mends it. So the member's other nodes are asked what they see.

use charter::{MemberId, Role, Version};
use cluster::{
    identity::Peer,
    net,
    wire::{self, holdings_client::HoldingsClient},
};
use futures::future::join_all;
use tokio::time::timeout;

use crate::{
    error::RunError,
    hub::{Hub, probes::SHORT_REPLY_BYTES},
    leader::Leader,
    timers,
};

/// `signed` is the highest version in the trainer's store. A lie about it holds up only the liar's own member.
pub async fn require(leader: &Leader, member: MemberId, signed: Version) -> Result<(), RunError> {
    let (hub, record) = (&leader.hub, leader.record());
    let served = record.serving.active.as_ref().and_then(|active| {
        let place = active.manifest.contents.place(hub.charter().name(member))?;
        Some(active.signed_versions().nth(place.index())?.version)
    });
    let Some(served) = served.filter(|&served| signed < served) else { return Ok(()) };
    let (trainers, embedders) =
        tokio::try_join!(ask(hub, member, Role::Trainer), ask(hub, member, Role::Embedder))?;
    if trainers.iter().chain(&embedders).flatten().any(|&other| other > signed) {
        return Err(RunError::OtherStore(served));
    }
    // Nodes on one machine share its mount. So if theirs is bare, any that is silent may be the only one to see the store.
    let (asked, answered) =
        (trainers.len() + embedders.len(), trainers.iter().chain(&embedders).flatten().count());
    // One of the trainers is the one in question.
    let is_seconded = trainers.iter().flatten().count() > 1 || embedders.iter().any(Option::is_some);
    let is_confirmed = answered == asked || signed > Version(0) && is_seconded;
    if is_confirmed { Ok(()) } else { Err(RunError::StoreInDoubt(served)) }
}

/// The highest version in the store of each of the member's nodes of this role, if it answers.
async fn ask(hub: &Hub, member: MemberId, role: Role) -> Result<Vec<Option<Version>>, RunError> {
    let ask = async |address: &String| {
        let channel = net::channel(&hub.node.identity, address, Peer { member, role }).ok()?;
        let mut node = HoldingsClient::new(channel).max_decoding_message_size(SHORT_REPLY_BYTES);
        let reply = timeout(timers::PROBE_TIMEOUT, node.signed(wire::Empty {})).await.ok()?.ok()?;
        Some(Version(reply.get_ref().highest))
    };
    Ok(join_all(hub.directory.addresses(role).await?[member.index()].iter().map(ask)).await)
}
