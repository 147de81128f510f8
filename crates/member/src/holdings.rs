//! Showing whether a folder is the member's store, or only a bare mount point.
//!
//! A store keeps the highest version that its member has signed, and no node writes one of its own accord. A store that
//! has lost it looks like a bare mount point, but then the member's other nodes see the same.

use std::path::Path;

use charter::{Charter, Role, Version};
use cluster::{
    FloorFile, Node,
    folders::SIGNATURES,
    identity::Peer,
    store::{Store, StoreError},
    wire::{self, holdings_server::HoldingsServer},
};
use tonic::{Request, Response, Status};

use crate::{error::TrainerError, signed, trainer::OWN_NOTES};

/// Tells the bank's coordinators what this node's store has.
pub struct Holdings {
    store: Store,
    caller: Peer,
}

impl Holdings {
    pub fn server(node: &Node, store: &Store) -> HoldingsServer<Self> {
        HoldingsServer::new(Self { store: store.clone(), caller: node.bank(Role::Coordinator) })
    }
}

#[tonic::async_trait]
impl wire::holdings_server::Holdings for Holdings {
    async fn signed(&self, request: Request<wire::Empty>) -> Result<Response<wire::SignedReply>, Status> {
        if Peer::of(&request)? != self.caller {
            return Err(Status::permission_denied("only the bank's coordinator may make this call"));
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
