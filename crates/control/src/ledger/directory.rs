//! Where the members' trainers and embedders are. An entry is only a hint: whoever answers at the
//! address must still prove its member and role.
//!
//! One member's nodes of one role are a single value in the ledger, changed by compare-and-swap. So
//! its length stays within the quota, however many coordinators change it at once.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use charter::{Charter, LogCursor, MemberId, Role};
use cluster::{
    identity::Peer,
    ledger::{Entry, Ledger, LedgerError, Revision},
    wire,
};
use commit::presence::retired_with;
use serde::{Serialize, de::DeserializeOwned};

use super::{
    keys::{NODES, STAYS},
    stays::Stays,
};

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

/// Stands for the name of an embedder that an operator has struck off. It may only be cut off, and still be taking
/// updates, so gateways go on wanting its word. No node can have this name.
pub const STRUCK_OFF: &str = "\0";
/// By then it has passed [`commit::presence::LONGEST_ISOLATION`], even if a gateway went on naming the version to it for a lease.
pub const STRUCK_OFF_FOR: Duration = Duration::from_hours(2);

impl Directory {
    /// Every member and role that can enlist.
    pub fn peers(&self) -> impl Iterator<Item = Peer> {
        let members = self.charter.everyone().iter();
        members.flat_map(|member| [Role::Embedder, Role::Trainer].map(|role| Peer { member, role }))
    }

    /// Every trainer and embedder.
    pub async fn listings(&self) -> Result<Vec<Listing>, LedgerError> {
        let entries = self.ledger.list(NODES).await?;
        let listings = |peer| {
            self.find(peer, &entries).into_iter().map(move |(address, name)| Listing { peer, address, name })
        };
        Ok(self.peers().flat_map(listings).filter(|it| it.name != STRUCK_OFF).collect())
    }

    /// The addresses of one role, by member.
    pub async fn addresses(&self, role: Role) -> Result<Vec<Vec<String>>, LedgerError> {
        let listed =
            |nodes: Nodes| nodes.into_iter().filter(|it| it.1 != STRUCK_OFF).map(|it| it.0).collect();
        Ok(self.nodes(role).await?.into_iter().map(|it| listed(it.0)).collect())
    }

    /// The same with their names, and with those that have lately been struck off. Beside each member's are the
    /// batches with which some have taken their leave.
    pub async fn nodes(&self, role: Role) -> Result<Vec<(Nodes, LogCursor)>, LedgerError> {
        let entries = self.ledger.list(&format!("{NODES}{role}/")).await?;
        let of = |member| {
            let peer = Peer { member, role };
            (self.find(peer, &entries), read(&self.retired_key(peer), &entries))
        };
        Ok(self.charter.everyone().iter().map(of).collect())
    }

    /// Applies `change` to the latest list of `peer`'s nodes, and writes the list back if it differs.
    /// If another writer got there first, `change` is applied again to that writer's list.
    pub async fn update<T>(&self, peer: Peer, change: impl FnMut(&mut Nodes) -> T) -> Result<T, LedgerError> {
        self.change(self.key(peer), change).await
    }

    /// The same, for a change that rests on the stays of `peer`'s member. It is written only while they are as it saw them.
    pub async fn update_given_stays<T>(
        &self,
        peer: Peer,
        mut change: impl FnMut(&mut Nodes, &Stays) -> T,
    ) -> Result<T, LedgerError> {
        let (key, stays_key) = (self.key(peer), self.stays_key(peer.member));
        let revision = |entry: Option<Entry>| entry.map_or(Revision::ABSENT, |entry| entry.revision);
        loop {
            let (entry, stays) = (self.ledger.get(&key).await?, self.ledger.get(&stays_key).await?);
            let before: Nodes = read(&key, entry.as_slice());
            let mut after = before.clone();
            let outcome = change(&mut after, &read(&stays_key, stays.as_slice()));
            let unchanged = [(key.as_str(), revision(entry)), (stays_key.as_str(), revision(stays))];
            if after == before || self.ledger.put(&key, wire::json(&after), &unchanged).await?.is_some() {
                return Ok(outcome);
            }
        }
    }

    /// The stays of the embedders, by member.
    pub async fn stays(&self) -> Result<Vec<Stays>, LedgerError> {
        let entries = self.ledger.list(STAYS).await?;
        Ok(self.charter.everyone().iter().map(|it| read(&self.stays_key(it), &entries)).collect())
    }

    /// As [`Self::update`] does for the list.
    pub async fn update_stays<T>(
        &self,
        member: MemberId,
        change: impl FnMut(&mut Stays) -> T,
    ) -> Result<T, LedgerError> {
        self.change(self.stays_key(member), change).await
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
            let unchanged = [(key.as_str(), entry.map_or(Revision::ABSENT, |entry| entry.revision))];
            if after == before || self.ledger.put(&key, wire::json(&after), &unchanged).await?.is_some() {
                return Ok(outcome);
            }
        }
    }

    /// Notes that an embedder is leaving with this cursor, and returns whether that took a write. Call this before its
    /// address is removed.
    pub async fn note_retired(&self, peer: Peer, cursor: &LogCursor) -> Result<bool, LedgerError> {
        let note =
            |retired: &mut LogCursor| std::mem::replace(retired, retired_with(retired, cursor)) != *retired;
        self.change(self.retired_key(peer), note).await
    }

    /// A list that cannot be read counts as empty, since live nodes will enlist again.
    fn find(&self, peer: Peer, entries: &[Entry]) -> Nodes {
        read(&self.key(peer), entries)
    }

    fn stays_key(&self, member: MemberId) -> String {
        format!("{STAYS}{}", self.charter.name(member))
    }

    fn retired_key(&self, peer: Peer) -> String {
        format!("{}/retired", self.key(peer))
    }

    fn key(&self, Peer { member, role }: Peer) -> String {
        format!("{NODES}{role}/{}", self.charter.name(member))
    }
}

fn read<T: DeserializeOwned + Default>(key: &str, entries: &[Entry]) -> T {
    let entry = entries.iter().find(|entry| entry.key == key);
    entry.and_then(|entry| wire::document(&entry.value).ok()).unwrap_or_default()
}
