//! Where the members' trainers and embedders are. An entry is only a hint: whoever answers at the
//! address must still prove its member and role.

use std::sync::Arc;

use charter::{Charter, Role};
use cluster::{
    identity::Peer,
    ledger::{Entry, Ledger, LedgerError},
};

use super::keys::NODES;

/// For one member and role. Beyond it the oldest entry goes, and comes back if its node is alive.
pub const MAX_ENTRIES: usize = 64;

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

impl Directory {
    /// Every trainer and embedder.
    pub async fn listings(&self) -> Result<Vec<Listing>, LedgerError> {
        let listing = |entry: Entry| {
            let mut peers =
                self.charter.everyone().iter().flat_map(|member| Role::ALL.map(|role| Peer { member, role }));
            let (peer, address) =
                peers.find_map(|peer| Some((peer, entry.key.strip_prefix(&self.prefix(peer))?)))?;
            Some(Listing {
                peer,
                address: address.into(),
                name: String::from_utf8_lossy(&entry.value).into(),
            })
        };
        Ok(self.ledger.list(NODES).await?.into_iter().filter_map(listing).collect())
    }

    /// The addresses of one role, by member.
    pub async fn addresses(&self, role: Role) -> Result<Vec<Vec<String>>, LedgerError> {
        let entries = self.ledger.list(&format!("{NODES}{role}/")).await?;
        let of = |member| {
            let prefix = self.prefix(Peer { member, role });
            entries.iter().filter_map(|entry| entry.key.strip_prefix(&prefix)).map(str::to_owned).collect()
        };
        Ok(self.charter.everyone().iter().map(of).collect())
    }

    fn prefix(&self, Peer { member, role }: Peer) -> String {
        format!("{NODES}{role}/{}/", self.charter.name(member))
    }

    pub async fn strike_off(&self, peer: Peer, address: &str) -> Result<(), LedgerError> {
        self.ledger.delete(&format!("{}{address}", self.prefix(peer)), &[]).await.map(drop)
    }

    pub async fn enter(&self, Listing { peer, address, name }: Listing) -> Result<(), LedgerError> {
        let prefix = self.prefix(peer);
        let key = format!("{prefix}{address}");
        let mut entries = self.ledger.list(&prefix).await?;
        if entries.iter().any(|entry| entry.key == key) {
            return Ok(());
        }
        entries.sort_by_key(|entry| std::cmp::Reverse(entry.revision.0));
        for oldest in entries.iter().skip(MAX_ENTRIES - 1) {
            self.ledger.delete(&oldest.key, &[]).await?;
        }
        self.ledger.put(&key, name.into(), &[]).await.map(drop)
    }
}
