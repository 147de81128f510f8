//! Where the members' trainers and embedders are. An entry is only a hint: whoever answers at the
//! address must still prove its member and role.

use std::sync::Arc;

use bytes::Bytes;
use charter::{Charter, Role};
use cluster::{
    identity::Peer,
    ledger::{Ledger, LedgerError},
    wire::{self, directory_server},
};
use tonic::{Request, Response, Status};

use crate::keys::NODES;

/// For one member and role. Beyond it the oldest entry goes, and comes back if its node is alive.
const MAX_ENTRIES: usize = 64;

#[derive(Clone)]
pub struct Directory {
    pub ledger: Ledger,
    pub charter: Arc<Charter>,
}

impl Directory {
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

    pub async fn note(&self, peer: Peer, address: &str, leaving: bool) -> Result<(), LedgerError> {
        let prefix = self.prefix(peer);
        let key = format!("{prefix}{address}");
        if leaving {
            return self.ledger.delete(&key, &[]).await.map(drop);
        }
        let mut entries = self.ledger.list(&prefix).await?;
        if entries.iter().any(|entry| entry.key == key) {
            return Ok(());
        }
        entries.sort_by_key(|entry| std::cmp::Reverse(entry.revision.0));
        for oldest in entries.iter().skip(MAX_ENTRIES - 1) {
            self.ledger.delete(&oldest.key, &[]).await?;
        }
        self.ledger.put(&key, Bytes::new(), &[]).await.map(drop)
    }
}

#[tonic::async_trait]
impl directory_server::Directory for Directory {
    async fn enlist(&self, request: Request<wire::EnlistRequest>) -> Result<Response<wire::Empty>, Status> {
        let (peer, wire::EnlistRequest { address, leaving }) = (Peer::of(&request)?, request.into_inner());
        let plain = address.len() <= 255
            && address.bytes().all(|c| c.is_ascii_alphanumeric() || b".-_:[]".contains(&c));
        if !plain || address.rsplit_once(':').is_none_or(|(_, port)| port.parse::<u16>().is_err()) {
            return Err(Status::invalid_argument("`enlist.advertise` must be host:port"));
        }
        self.note(peer, &address, leaving)
            .await
            .map_err(|_| Status::unavailable("the ledger is unavailable"))?;
        Ok(Response::new(wire::Empty {}))
    }
}
