//! Passing the newest entries from the leader to the gateways, through the memory of the bank's embedders.
//!
//! The leader sends each entry while it is putting it in the store, and a gateway fetches it once it is announced. Whatever
//! fails here is read from the store. A folder is as quick, so a gateway reads that first, and comes here only if it hangs.

use std::{collections::BTreeMap, convert::Infallible, ops::RangeInclusive, sync::Arc, time::Duration};

use bundle::entries::Stored;
use bytes::Bytes;
use charter::Role;
use cluster::{
    Node,
    net::{self, Channel},
    quota::{Rate, TokenBucket},
    wire::{
        self,
        mirror::{FetchRequest, KeepRequest, recent_entries_client::RecentEntriesClient},
    },
};
use tokio::{
    sync::broadcast,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::ledger::{directory::Directory, keys};

/// The most that is sent or fetched this way. It is well within the quotas that these calls share with pings.
const BYTES: Rate = Rate::per_second(12 << 20);
/// An embedder that is this many entries behind the leader misses the oldest.
const QUEUED_ENTRIES: usize = 4;
const SEND_TIMEOUT: Duration = Duration::from_secs(2);
const SEND_RETRY: Duration = Duration::from_millis(200);
const DIRECTORY_REREAD: Duration = Duration::from_secs(5);
/// How long a fetch may take. The store would hardly take longer.
const FETCH_TIMEOUT: Duration = Duration::from_millis(200);

type Connection = RecentEntriesClient<Channel>;

fn connect(node: &Node, address: &str) -> Option<Connection> {
    let channel = net::channel(&node.identity, address, node.bank(Role::Embedder)).ok()?;
    Some(Connection::new(channel).max_decoding_message_size(wire::MAX_RECENT_ENTRIES_BYTES + (64 << 10)))
}

/// The leader's side.
pub struct Sender {
    entries: broadcast::Sender<KeepRequest>,
    pace: TokenBucket,
    _task: AbortOnDropHandle<Infallible>,
}

impl Sender {
    pub fn start(node: Arc<Node>, directory: Directory) -> Self {
        let entries = broadcast::Sender::new(QUEUED_ENTRIES);
        let _task = AbortOnDropHandle::new(tokio::spawn(send_to_all(node, directory, entries.clone())));
        Self { entries, pace: TokenBucket::new(BYTES), _task }
    }

    /// Queues an entry for the embedders, unless it is too large or over the rate. It waits for nothing.
    pub fn send(&mut self, entry: &Stored) {
        if self.pace.charge(0).is_none()
            && let bytes = entry.to_bytes()
            && bytes.len() <= wire::MAX_RECENT_ENTRIES_BYTES
        {
            self.pace.charge(bytes.len());
            self.entries.send(KeepRequest { revision: entry.head.revision.0, entry: bytes }).ok();
        }
    }
}

async fn send_to_all(
    node: Arc<Node>,
    directory: Directory,
    entries: broadcast::Sender<KeepRequest>,
) -> Infallible {
    let (mut changes, mut tasks) = (directory.ledger.changes(&[keys::NODES]), BTreeMap::new());
    loop {
        let listed = directory.addresses(Role::Embedder).await;
        if let Ok(listed) = &listed {
            let addresses = &listed[node.charter.bank().index()];
            tasks.retain(|address, _| addresses.contains(address));
            for address in addresses {
                let task = || tokio::spawn(send_to_one(node.clone(), address.clone(), entries.subscribe()));
                tasks.entry(address.clone()).or_insert_with(|| AbortOnDropHandle::new(task()));
            }
        }
        changes.wait_or_retry(listed.is_ok(), DIRECTORY_REREAD).await;
    }
}

async fn send_to_one(node: Arc<Node>, address: String, mut entries: broadcast::Receiver<KeepRequest>) {
    while let Some(mut connection) = connect(&node, &address) {
        loop {
            match entries.recv().await {
                Ok(entry) => {
                    let Ok(Ok(_)) = timeout(SEND_TIMEOUT, connection.keep(entry)).await else { break };
                }
                Err(broadcast::error::RecvError::Lagged(_)) => {}
                Err(broadcast::error::RecvError::Closed) => return,
            }
        }
        sleep(SEND_RETRY).await;
    }
}

/// A gateway's side. It has a connection of its own, so that no ping queues behind an entry.
pub struct Fetcher {
    node: Arc<Node>,
    /// Counts the embedders that have failed it, so that each is tried in turn.
    turn: usize,
    connection: Option<(String, Connection)>,
    pace: TokenBucket,
}

impl Fetcher {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, turn: 0, connection: None, pace: TokenBucket::new(BYTES) }
    }

    /// Fetches these entries from one of the embedders at these addresses, or nothing. The caller must verify them.
    pub async fn fetch(&mut self, addresses: &[String], revisions: RangeInclusive<u64>) -> Vec<Bytes> {
        if self.pace.charge(0).is_some() {
            return Vec::new();
        }
        let request = FetchRequest { first: *revisions.start(), last: *revisions.end() };
        let entries = self.ask(addresses, request).await.unwrap_or_default();
        self.pace.charge(entries.iter().map(Bytes::len).sum());
        self.turn += usize::from(entries.is_empty());
        entries
    }

    async fn ask(&mut self, addresses: &[String], request: FetchRequest) -> Option<Vec<Bytes>> {
        let address = addresses.get(self.turn.checked_rem(addresses.len())?)?;
        let mut connection = match self.connection.take().filter(|(to, _)| to == address) {
            Some((_, connection)) => connection,
            None => connect(&self.node, address)?,
        };
        let reply = timeout(FETCH_TIMEOUT, connection.fetch(request)).await.ok()?.ok()?;
        self.connection = Some((address.clone(), connection));
        Some(reply.into_inner().entries)
    }
}
