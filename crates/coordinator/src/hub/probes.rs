//! Small calls that show whether the bank's store and the members' nodes answer this coordinator.

use std::time::Duration;

use bytes::Bytes;
use charter::{Digest, MemberId, MemberSet, Role, RunId};
use cluster::{
    identity::Peer,
    net::{self, Channel},
    store::{Store, StoreError},
    wire::{self, embedder_client::EmbedderClient, trainer_client::TrainerClient},
};
use commit::{Chain, Floor};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::timeout;
use tonic::Code;

use super::Hub;
use crate::timers;

static PROBE_BYTES: [u8; 64 << 10] = [0; _];
pub const SHORT_REPLY_BYTES: usize = 1 << 10;

/// A client that takes only short replies, since every address in the directory may be called at once.
pub fn trainer(hub: &Hub, member: MemberId, address: &str) -> Result<TrainerClient<Channel>, net::NetError> {
    let channel = net::channel(&hub.node.identity, address, Peer { member, role: Role::Trainer })?;
    Ok(TrainerClient::new(channel).max_decoding_message_size(SHORT_REPLY_BYTES))
}

/// What the embedder at this address remembers, if it answers. One of an earlier build has nothing to tell.
pub async fn recall(hub: &Hub, member: MemberId, address: &str) -> Option<Floor> {
    let channel = net::channel(&hub.node.identity, address, Peer { member, role: Role::Embedder }).ok()?;
    match EmbedderClient::new(channel).recall(wire::Empty {}).await {
        Ok(floor) => Some(floor.into_inner().parse(hub.charter())),
        Err(status) => (status.code() == Code::Unimplemented).then(Floor::default),
    }
}

/// The members that have an embedder which answers, given each one's addresses.
pub async fn embedders_answering(hub: &Hub, addresses: Vec<Vec<String>>) -> MemberSet {
    let answers = async |(member, addresses): (MemberId, Vec<String>)| {
        let calls = FuturesUnordered::from_iter(addresses.iter().map(|it| recall(hub, member, it)));
        let answered = timeout(timers::PROBE_TIMEOUT, calls.any(async |floor| floor.is_some())).await;
        answered.unwrap_or(false).then_some(member)
    };
    join_all((0..).map(MemberId).zip(addresses).map(answers)).await.into_iter().flatten().collect()
}

/// A small write to the bank's store.
pub async fn store(hub: &Hub) -> Result<(), StoreError> {
    write_and_delete(hub.store(), &probe_name(hub, "run-probe")).await
}

/// Two small writes to the bank's store. One is among the entries of updates, since their folder may have rights of its own.
pub fn store_and_entries(hub: &Hub) -> impl Future<Output = Result<(), StoreError>> + use<> {
    let (store, [top, among_entries]) =
        (hub.store().clone(), ["probe", "overlay/entries/probe"].map(|stem| probe_name(hub, stem)));
    async move {
        tokio::try_join!(write_and_delete(&store, &top), write_and_delete(&store, &among_entries)).map(drop)
    }
}

/// Each coordinator has names of its own. On Garage, deleting an object fails another's upload of the same name.
fn probe_name(hub: &Hub, stem: &str) -> String {
    format!("{stem}-{:.16}", Digest::of(hub.node.name.as_bytes()))
}

async fn write_and_delete(store: &Store, name: &str) -> Result<(), StoreError> {
    store.put(name, Bytes::from_static(&PROBE_BYTES)).await?;
    store.delete(name).await
}

/// Whether any trainer of this member says that its disk syncs within this time.
pub async fn has_a_prompt_disk(hub: &Hub, member: MemberId, prompt: Duration) -> bool {
    has_trainers(hub, member, 1, |reply| Duration::from_millis(reply.disk_ms) < prompt).await
}

/// Whether another of this member's trainers answers than the one that is seated.
pub async fn has_two_trainers(hub: &Hub, member: MemberId) -> bool {
    has_trainers(hub, member, 2, |_| true).await
}

/// Whether this many of the member's trainers answer a ping in such a way.
async fn has_trainers(
    hub: &Hub,
    member: MemberId,
    count: usize,
    is_fit: impl Fn(&wire::PingReply) -> bool,
) -> bool {
    let Ok(addresses) = hub.directory.addresses(Role::Trainer).await else { return false };
    let answers = async |address: &String| {
        let Ok(mut client) = trainer(hub, member, address) else { return false };
        let request = wire::PingRequest { chain_json: wire::json(&Chain::default()) };
        client.ping(request).await.is_ok_and(|reply| is_fit(reply.get_ref()))
    };
    let pings = FuturesUnordered::from_iter(addresses[member.index()].iter().map(answers));
    let found = pings.filter_map(|is_fit| std::future::ready(is_fit.then_some(()))).take(count).count();
    timeout(timers::PROBE_TIMEOUT, found).await == Ok(count)
}

/// The members that have a trainer which answers, given each one's addresses.
pub async fn trainers_answering(hub: &Hub, addresses: Vec<Vec<String>>) -> MemberSet {
    let answers = async |(member, addresses): (MemberId, Vec<String>)| {
        let clients = addresses.iter().filter_map(|address| trainer(hub, member, address).ok());
        let ping = async |mut client: TrainerClient<Channel>| {
            let reply = client.ping(wire::PingRequest { chain_json: wire::json(&Chain::default()) }).await;
            reply.map(|reply| hub.trainer_reports.note_run(member, RunId(reply.get_ref().last_run)))
        };
        let pings: FuturesUnordered<_> = clients.map(ping).collect();
        let answered = timeout(timers::PROBE_TIMEOUT, pings.any(async |answer| answer.is_ok())).await;
        answered.unwrap_or(false).then_some(member)
    };
    join_all((0..).map(MemberId).zip(addresses).map(answers)).await.into_iter().flatten().collect()
}
