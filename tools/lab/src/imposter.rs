//! Taking a node's place: the lab answers at its address with its keys, and the node listens behind.

use anyhow::{Context, Result};
use charter::Role;
use cluster::{
    config,
    identity::Identity,
    net::{self, Channel},
};
use local::{Lifetime, LocalCluster, LocalNode};
use tokio::net::TcpListener;
use tokio_util::sync::{CancellationToken, DropGuard};
use tonic::service::Routes;

use crate::relay::move_behind;

pub struct Imposter {
    name: String,
    identity: Identity,
    listener: TcpListener,
    /// Where the real node will listen.
    behind: String,
}

impl Imposter {
    /// Kills the node, and takes its address.
    pub async fn displace(node: &LocalNode) -> Result<Self> {
        let identity = node.identity()?;
        let behind = move_behind(node, config::read(&node.config)?).await?.listen.to_string();
        Ok(Self { name: node.name.clone(), identity, listener: net::listen(node.address.parse()?)?, behind })
    }

    /// A line to the real node. It listens only to some roles, so this borrows the keys of one.
    pub fn line_as(&self, cluster: &LocalCluster, role: Role) -> Result<Channel> {
        let caller = cluster.nodes.iter().find(|node| node.role == role);
        self.line_from(&caller.with_context(|| format!("there is no {role}"))?.identity()?)
    }

    pub fn line_from(&self, caller: &Identity) -> Result<Channel> {
        Ok(net::channel(caller, &self.behind, self.identity.peer())?)
    }

    /// Starts the real node again, and answers everyone in its name until the result is dropped.
    pub fn serve(self, cluster: &mut LocalCluster, routes: Routes) -> Result<DropGuard> {
        let (Self { name, identity, listener, .. }, serving) = (self, CancellationToken::new());
        let stop = serving.clone();
        tokio::spawn(async move { net::serve(listener, &identity, |_| true, routes, stop).await });
        cluster.start(&name, Lifetime::Tethered)?;
        Ok(serving.drop_guard())
    }
}
