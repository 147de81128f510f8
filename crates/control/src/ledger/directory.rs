//! Where the members' trainers and embedders are. An entry is only a hint: whoever answers at the
//! address must still prove its member and role.
//!
//! One member's nodes of one role are a single value in the ledger, changed by compare-and-swap. So
//! its length stays within the quota, however many coordinators change it at once.

use std::{collections::BTreeMap, sync::Arc};

use charter::{Charter, MemberId, Role};
use cluster::{
    identity::Peer,
    ledger::{Entry, Ledger, LedgerError, LedgerRevision},
    wire,
};
use commit::presence::Stays;
use serde::{Serialize, de::DeserializeOwned};

use super::keys::NODES;

/// Followed by `<role>/<member>`: the [`Nodes`] that have taken their leave. Only the console shows them.
const STOPPED: &str = "stopped/";

#[derive(Clone)]
pub struct Directory {
    pub ledger: Ledger,
    pub charter: Arc<Charter>,
}

pub struct Listing {
    pub peer: Peer,
    pub address: String,
    /// What the node calls itself. It is for people only.
    pub name: String,
}

/// The name of each of one member's nodes of one role, by its address.
pub type Nodes = BTreeMap<String, String>;

impl Directory {
    /// Every member and role that can enlist.
    pub fn peers(&self) -> impl Iterator<Item = Peer> {
        let members = self.charter.everyone().iter();
        members.flat_map(|member| [Role::Embedder, Role::Trainer].map(|role| Peer { member, role }))
    }

    /// Every trainer and embedder that has enlisted, and not taken its leave.
    pub async fn listings(&self) -> Result<Vec<Listing>, LedgerError> {
        self.listed_under(NODES).await
    }

    /// Every trainer and embedder that has taken its leave, and is neither back nor forgotten.
    pub async fn stopped(&self) -> Result<Vec<Listing>, LedgerError> {
        self.listed_under(STOPPED).await
    }

    async fn listed_under(&self, folder: &str) -> Result<Vec<Listing>, LedgerError> {
        let entries = self.ledger.list(folder).await?;
        let listings = |peer| {
            let nodes: Nodes = read(&self.key_under(folder, peer), &entries);
            nodes.into_iter().map(move |(address, name)| Listing { peer, address, name })
        };
        Ok(self.peers().flat_map(listings).collect())
    }

    /// The addresses of one role, by member.
    pub async fn addresses(&self, role: Role) -> Result<Vec<Vec<String>>, LedgerError> {
        let entries = self.ledger.list(&format!("{NODES}{role}/")).await?;
        let of = |member| self.find(Peer { member, role }, &entries).into_keys().collect();
        Ok(self.charter.everyone().iter().map(of).collect())
    }

    /// By member, the addresses of the embedders, and the ledger's copy of their stays.
    pub async fn embedders(&self) -> Result<Vec<(Vec<String>, Stays)>, LedgerError> {
        let role = Role::Embedder;
        let entries = self.ledger.list(&format!("{NODES}{role}/")).await?;
        let of = |member| {
            let addresses = self.find(Peer { member, role }, &entries).into_keys().collect();
            (addresses, read(&self.stays_key(member), &entries))
        };
        Ok(self.charter.everyone().iter().map(of).collect())
    }

    /// Applies `change` to the latest list of `peer`'s nodes, and writes the list back if it differs.
    /// If another writer got there first, `change` is applied again to that writer's list.
    pub async fn update<T>(&self, peer: Peer, change: impl FnMut(&mut Nodes) -> T) -> Result<T, LedgerError> {
        self.change(self.key(peer), change).await
    }

    /// Applies `change` to the list of `peer`'s nodes that have taken their leave.
    pub async fn update_stopped(
        &self,
        peer: Peer,
        change: impl FnMut(&mut Nodes),
    ) -> Result<(), LedgerError> {
        self.change(self.key_under(STOPPED, peer), change).await
    }

    /// Merges `copy` into the ledger's copy of a member's stays, and returns what that then is.
    pub async fn merge_stays(&self, member: MemberId, copy: &Stays) -> Result<Stays, LedgerError> {
        let merge = |stays: &mut Stays| {
            stays.merge(copy);
            stays.clone()
        };
        self.change(self.stays_key(member), merge).await
    }

    async fn change<V: Clone + Default + PartialEq + Serialize + DeserializeOwned, T>(
        &self,
        key: String,
        mut change: impl FnMut(&mut V) -> T,
    ) -> Result<T, LedgerError> {
        loop {
            let entry = self.ledger.get(&key).await?;
            let before: V = read(&key, entry.as_slice());
            let mut after = before.clone();
            let outcome = change(&mut after);
            let unchanged = [(key.as_str(), entry.map_or(LedgerRevision::ABSENT, |entry| entry.revision))];
            if after == before || self.ledger.put(&key, wire::json(&after), &unchanged).await?.is_some() {
                return Ok(outcome);
            }
        }
    }

    /// A list that cannot be read counts as empty, since live nodes will enlist again.
    fn find(&self, peer: Peer, entries: &[Entry]) -> Nodes {
        read(&self.key(peer), entries)
    }

    fn stays_key(&self, member: MemberId) -> String {
        format!("{}/stays", self.key(Peer { member, role: Role::Embedder }))
    }

    fn key(&self, peer: Peer) -> String {
        self.key_under(NODES, peer)
    }

    fn key_under(&self, folder: &str, Peer { member, role }: Peer) -> String {
        format!("{folder}{role}/{}", self.charter.name(member))
    }
}

fn read<T: DeserializeOwned + Default>(key: &str, entries: &[Entry]) -> T {
    let entry = entries.iter().find(|entry| entry.key == key);
    entry.and_then(|entry| wire::document(&entry.value).ok()).unwrap_or_default()
}
