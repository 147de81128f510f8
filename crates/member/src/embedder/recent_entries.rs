//! The newest entries of updates, which the bank's embedders hold in memory for its gateways. See `control::recent_entries`.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use charter::Role;
use cluster::{
    Node,
    identity::Peer,
    wire::{
        MAX_MESSAGE_BYTES, MAX_RECENT_ENTRIES_BYTES,
        mirror::{
            FetchReply, FetchRequest, KeepRequest, Kept,
            recent_entries_server::{self, RecentEntriesServer},
        },
    },
};
use parking_lot::Mutex;
use tokio::time::sleep;
use tonic::{Request, Response, Status};

use crate::timers;

const MOST_ENTRIES: usize = 32;
const MOST_BYTES: usize = 4 * MAX_RECENT_ENTRIES_BYTES;

pub struct RecentEntries {
    node: Arc<Node>,
    held: Arc<Mutex<Held>>,
}

/// The encoded entries, by revision.
#[derive(Default)]
struct Held(BTreeMap<u64, Bytes>);

impl Held {
    fn keep(&mut self, revision: u64, entry: Bytes) {
        // Any later entries are a former leader's, and do not follow on from this one.
        self.0.retain(|&it, _| it < revision);
        self.0.insert(revision, entry);
        while self.0.len() > MOST_ENTRIES || self.0.values().map(Bytes::len).sum::<usize>() > MOST_BYTES {
            self.0.pop_first();
        }
    }

    fn fetch(&self, FetchRequest { first, last }: FetchRequest) -> Option<Vec<Bytes>> {
        let entries: Vec<_> = (first..=last).map(|it| self.0.get(&it).cloned()).collect::<Option<_>>()?;
        (entries.iter().map(Bytes::len).sum::<usize>() <= MAX_RECENT_ENTRIES_BYTES).then_some(entries)
    }
}

impl RecentEntries {
    /// `None` at any member but the bank.
    pub fn server(node: &Arc<Node>) -> Option<RecentEntriesServer<Self>> {
        let server = RecentEntriesServer::new(Self { node: node.clone(), held: Arc::default() });
        let is_bank = node.identity.peer().member == node.charter.bank();
        is_bank.then(|| server.max_decoding_message_size(MAX_MESSAGE_BYTES))
    }

    fn admit<T>(&self, request: Request<T>, role: Role) -> Result<T, Status> {
        match Peer::of(&request)? == self.node.bank(role) {
            true => Ok(request.into_inner()),
            false => Err(Status::permission_denied(format!("only a {role} may ask this"))),
        }
    }
}

/// Drops an entry after a while. It has customers' embeddings, which must not stay just because nothing changes.
async fn forget_later(held: Weak<Mutex<Held>>, revision: u64) {
    sleep(timers::RECENT_ENTRY_KEPT_FOR).await;
    held.upgrade().inspect(|held| _ = held.lock().0.remove(&revision));
}

#[tonic::async_trait]
impl recent_entries_server::RecentEntries for RecentEntries {
    async fn keep(&self, request: Request<KeepRequest>) -> Result<Response<Kept>, Status> {
        let KeepRequest { revision, entry } = self.admit(request, Role::Coordinator)?;
        self.held.lock().keep(revision, entry);
        tokio::spawn(forget_later(Arc::downgrade(&self.held), revision));
        Ok(Response::new(Kept {}))
    }

    async fn fetch(&self, request: Request<FetchRequest>) -> Result<Response<FetchReply>, Status> {
        let request = self.admit(request, Role::Gateway)?;
        Ok(Response::new(FetchReply { entries: self.held.lock().fetch(request).unwrap_or_default() }))
    }
}

#[test]
fn a_fetch_gets_all_of_its_entries_or_none_and_memory_is_bounded() {
    let mut held = Held::default();
    let count = |held: &Held, first, last| held.fetch(FetchRequest { first, last }).map(|it| it.len());
    (1..=40).for_each(|revision| held.keep(revision, "entry".into()));
    assert_eq!([(9, 40), (8, 40), (40, u64::MAX)].map(|it| count(&held, it.0, it.1)), [Some(32), None, None]);

    held.keep(30, "another leader's".into());
    assert_eq!([count(&held, 29, 30), count(&held, 31, 31)], [Some(2), None]);

    (31..=40).for_each(|revision| held.keep(revision, vec![0; MAX_RECENT_ENTRIES_BYTES].into()));
    assert_eq!([(37, 37), (36, 36), (39, 40)].map(|it| count(&held, it.0, it.1)), [Some(1), None, None]);
}
