//! Calls to the bank's embedders about the gateways' leases, by the rules in [`commit::rollout`].

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use charter::Role;
use cluster::{
    Node,
    ledger::{Ledger, RETRY},
    net::{self, Channel},
    retry,
    wire::{self, embedder_client::EmbedderClient},
};
use commit::{
    Record,
    rollout::{
        dismissal::{Condition, Fullness},
        votes::{Begun, Vote, Voter},
        with_slack,
    },
};
use futures::{
    StreamExt,
    future::{join, join_all, select_all, try_join_all},
    stream::FuturesUnordered,
};
use tokio::{sync::Mutex, time::timeout};

use crate::ledger::keys;

const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a dismissal waits for a mirror that it can do without.
const NEAR_TIMEOUT: Duration = Duration::from_millis(300);

pub type Connection = EmbedderClient<Channel>;

/// Calls the mirrors. It keeps its connections, so that the two votes of a switch close at about the same moment.
pub struct Voters {
    node: Arc<Node>,
    connections: Mutex<BTreeMap<String, Connection>>,
}

/// The addresses of the mirrors that one gateway could call.
pub struct Mirrors {
    /// Those at its own site, which may have been lost with it.
    pub near: Vec<String>,
    pub others: Vec<String>,
}

impl Mirrors {
    /// Makes a call to each. It fails unless all the others answer, and a near one that does not gives `None`.
    async fn call<'a, T, F>(&'a self, call: impl Fn(&'a str) -> F) -> Result<Vec<Option<T>>>
    where
        F: Future<Output = Result<T>>,
    {
        let near = join_all(self.near.iter().map(|it| timeout(NEAR_TIMEOUT, call(it))));
        let (near, others) = join(near, try_join_all(self.others.iter().map(|it| call(it)))).await;
        Ok(others?.into_iter().map(Some).chain(near.into_iter().map(|it| it.ok()?.ok())).collect())
    }
}

/// Asks a mirror about the vote under this token, and closes that vote if given `begun`.
pub async fn ask(mut connection: Connection, token: u64, begun: Option<&Begun>) -> Result<Vote> {
    let request = wire::VoteRequest { token, begun_json: begun.map(wire::json).unwrap_or_default(), key: 0 };
    let reply = timeout(CALL_TIMEOUT, connection.vote(request)).await??.into_inner();
    let begun = Some(&reply.begun_json).filter(|it| !it.is_empty()).map(|it| wire::document(it));
    Ok(Vote { token: reply.token, begun: begun.transpose()? })
}

impl Voters {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, connections: Mutex::default() }
    }

    /// The first two of these mirrors to answer, or the only one twice. Two addresses that lead to one process count once.
    pub async fn choose(&self, addresses: &[String]) -> Option<[Voter; 2]> {
        self.connections.lock().await.retain(|address, _| addresses.contains(address));
        let mut polls = FuturesUnordered::from_iter(addresses.iter().map(|it| self.poll(it)));
        let mut chosen = Vec::<Voter>::new();
        while chosen.len() < 2
            && let Some(polled) = polls.next().await
        {
            chosen.extend(polled.ok().filter(|it| chosen.iter().all(|other| other.token != it.token)));
        }
        Some([chosen.first()?.clone(), chosen.last()?.clone()])
    }

    /// Closes the votes, and returns once the switch may be activated. The bank's store must already have the record.
    pub async fn close(&self, ledger: &Ledger, decided: &Record) -> Result<()> {
        if decided.serving.next.as_ref().is_none_or(|next| next.voters.is_none()) {
            return Ok(());
        }
        let (record, head) = keys::record_and_head(ledger).await?;
        ensure!(record == *decided, "the ledger no longer has the decision");
        let lease = self.node.charter.serving.lease();
        let Some(begun) = Begun::of(decided, head, lease) else { return Ok(()) };
        let patience = with_slack(decided.serving.longest_lease.unwrap_or(lease));
        let mut closing = Vec::new();
        for Voter { address, token } in begun.voters.clone() {
            let (connection, begun) = (self.connect(&address).await?, begun.clone());
            // A task of its own, so that the second vote is closed too.
            closing.push(tokio::spawn(timeout(patience, async move {
                retry::until_ok(RETRY, || ask(connection.clone(), token, Some(&begun))).await;
            })));
        }
        // One closed vote is enough. If neither mirror answers for a whole lease, no gateway goes by their votes alone.
        select_all(closing).await.0?.ok();
        Ok(())
    }

    /// The best that these mirrors have lately heard from the gateway with this key. It fails unless all but the near
    /// ones answer. The gateway may be answering through a near one that does not. It may then have every member, even
    /// one that it lacked when it last `registered`.
    pub async fn ask_after(
        &self,
        mirrors: &Mirrors,
        key: u64,
        registered: Fullness,
    ) -> Result<Option<Condition>> {
        let ask = async |address: &str| {
            let mut connection = self.connect(address).await?;
            let request = wire::VoteRequest { key, ..wire::VoteRequest::default() };
            // A task of its own, for the reason in `poll`.
            let reply = tokio::spawn(async move { timeout(CALL_TIMEOUT, connection.vote(request)).await });
            anyhow::Ok(reply.await???.into_inner().condition.map(|it| Condition {
                fullness: Fullness(it.fullness),
                patience: Duration::from_millis(it.patience_ms.into()),
            }))
        };
        let replies = mirrors.call(ask).await?;
        let everyone = Fullness(self.node.charter.members.len() as u32);
        let presumed = Condition { fullness: everyone.max(registered), ..Condition::default() };
        let heard = replies.iter().filter_map(|&it| it?).max();
        Ok(heard.or(replies.contains(&None).then_some(presumed)))
    }

    /// Succeeds once none but the near mirrors can acknowledge a decision without saying that this key is dismissed.
    pub async fn dismiss(&self, mirrors: &Mirrors, key: u64) -> Result<()> {
        let tell = async |address: &str| {
            let (mut connection, request) = (self.connect(address).await?, wire::DismissRequest { key });
            tokio::spawn(async move { timeout(CALL_TIMEOUT, connection.dismiss(request)).await }).await???;
            Ok(())
        };
        mirrors.call(tell).await.map(drop)
    }

    async fn poll(&self, address: &str) -> Result<Voter> {
        // The call has its own task. If it were dropped while connecting, it would leave a dead connection for the
        // next.
        let vote = tokio::spawn(ask(self.connect(address).await?, 0, None)).await??;
        Ok(Voter { address: address.to_owned(), token: vote.token })
    }

    async fn connect(&self, address: &str) -> Result<Connection> {
        let mut connections = self.connections.lock().await;
        if !connections.contains_key(address) {
            let channel = net::channel(&self.node.identity, address, self.node.bank(Role::Embedder))?;
            connections.insert(address.to_owned(), EmbedderClient::new(channel));
        }
        Ok(connections[address].clone())
    }
}
