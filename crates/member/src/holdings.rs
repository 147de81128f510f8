//! Showing whether a folder is the member's store, or only a bare mount point.
//!
//! A store keeps the highest version that its member has signed, and no node writes one of its own accord. A store that
//! has lost it looks like a bare mount point, but then the member's other nodes see the same.

use std::path::Path;

use charter::{Charter, Role, Version};
use cluster::{
    FloorFile, Node,
    folders::SIGNATURES,
    identity::{Identity, Peer},
    net,
    store::{Store, StoreError},
    wire::{self, holdings_client::HoldingsClient, holdings_server::HoldingsServer},
};
use tonic::{Request, Response, Status};

use crate::{error::TrainerError, signed, trainer::OWN_NOTES};

/// Tells the bank's coordinators, and the member's own workers, what this node's store has.
pub struct Holdings {
    store: Store,
    callers: [Peer; 2],
}

impl Holdings {
    pub fn server(node: &Node, store: &Store) -> HoldingsServer<Self> {
        let callers = [node.bank(Role::Coordinator), Peer { role: Role::Worker, ..node.identity.peer() }];
        HoldingsServer::new(Self { store: store.clone(), callers })
    }
}

#[tonic::async_trait]
impl wire::holdings_server::Holdings for Holdings {
    async fn signed(&self, request: Request<wire::Empty>) -> Result<Response<wire::SignedReply>, Status> {
        if !self.callers.contains(&Peer::of(&request)?) {
            return Err(Status::permission_denied(
                "only the bank's coordinator or this member's worker may make this call",
            ));
        }
        let highest = signed::highest(&self.store).await.map_err(TrainerError::from)?;
        Ok(Response::new(wire::SignedReply { highest: highest.0 }))
    }
}

/// Whether the store has no version, though the disk of one of the member's nodes shows that there has been one.
pub async fn is_belied_by(store: &Store, data_dir: &Path, charter: &Charter) -> Result<bool, StoreError> {
    let remembers = data_dir.join(OWN_NOTES).join(SIGNATURES).is_dir()
        || FloorFile::new(data_dir, charter).read().version > Version(0);
    Ok(remembers && signed::highest(store).await? == Version(0))
}

/// Whether the store has no version, though the trainer at this address says that there has been one. It is for a
/// worker, whose disk remembers nothing. A folder that is yet to be made is `None`.
pub async fn is_belied_by_trainer(
    store: Option<&Store>,
    address: &str,
    worker: &Identity,
) -> anyhow::Result<bool> {
    if let Some(store) = store
        && signed::highest(store).await? > Version(0)
    {
        return Ok(false);
    }
    let channel = net::channel(worker, address, Peer { role: Role::Trainer, ..worker.peer() })?;
    Ok(HoldingsClient::new(channel).signed(wire::Empty {}).await?.get_ref().highest > 0)
}
