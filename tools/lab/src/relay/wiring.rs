//! Putting relays between one node of a local cluster and all the others.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use anyhow::Context;
use cluster::config::{self, NodeConfig, RoleConfig};
use local::{Lifetime, LocalCluster, LocalNode};
use rustix::process::Signal;
use tokio::time::sleep;

use super::{Flow, Relay};

/// The node moves here and keeps its port, and a relay takes its place. So nobody else need be told.
const BEHIND: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
const POLL: Duration = Duration::from_millis(5);

/// Carries every call to a node, and the node's calls to the ledger or the coordinators. Its store and
/// its metrics stay in reach. So do the members that a gateway or a coordinator finds in the ledger:
/// to cut those lines, wire the members' nodes.
///
/// The node cannot be reached once this is dropped.
pub struct Wiring {
    /// Others are its clients, and the node is its server.
    pub incoming: Relay,
    /// The node is their client.
    pub outgoing: Vec<Relay>,
}

impl Wiring {
    /// Kills the node, rewrites its configuration, and starts it again without waiting for it.
    pub async fn insert(cluster: &mut LocalCluster, name: &str) -> anyhow::Result<Self> {
        let node = cluster.node(name)?.clone();
        let mut config: NodeConfig = config::read(&node.config)?;
        let peers = match &mut config.role {
            RoleConfig::Trainer(trainer) => &mut trainer.enlist.coordinators,
            RoleConfig::Embedder(embedder) => &mut embedder.enlist.coordinators,
            RoleConfig::Coordinator(coordinator) => &mut coordinator.ledger.urls,
            RoleConfig::Gateway(gateway) => &mut gateway.ledger.urls,
            RoleConfig::Ledger { .. } | RoleConfig::Worker(_) => &mut Vec::new(),
        };
        let outgoing = peers.iter_mut().map(divert).collect::<Result<_, _>>()?;
        let incoming = Relay::start(node.address.parse()?, move_behind(&node, config).await?.listen)?;
        cluster.start(name, Lifetime::Tethered)?;
        Ok(Self { incoming, outgoing })
    }

    /// Sets what happens to all that the node hears, and to all that it says.
    pub fn set(&self, hears: Flow, says: Flow) {
        self.incoming.set(hears, says);
        self.outgoing.iter().for_each(|relay| relay.set(says, hears));
    }

    pub fn cut(&self) {
        self.set(Flow::Cut, Flow::Cut);
    }

    pub fn heal(&self) {
        self.set(Flow::Open, Flow::Open);
    }
}

/// Kills a node, and writes it this configuration with another address. Its own is free on return.
pub(crate) async fn move_behind(node: &LocalNode, mut config: NodeConfig) -> anyhow::Result<NodeConfig> {
    let public = config.listen;
    anyhow::ensure!(public.ip() != BEHIND, "something already stands before {}", node.name);
    config.listen.set_ip(BEHIND.into());
    fs::write(&node.config, toml::to_string(&config)?)?;
    // A dying process gives up its lock and its port in no fixed order.
    while node.running().is_some() || std::net::TcpStream::connect(public).is_ok() {
        node.signal(Signal::KILL);
        sleep(POLL).await;
    }
    Ok(config)
}

/// Points an address, with or without a scheme, at a new relay to where it pointed before.
fn divert(url: &mut String) -> anyhow::Result<Relay> {
    let at = url.find("://").map_or(0, |at| at + "://".len());
    let server: SocketAddr = url[at..].parse().with_context(|| format!("cannot relay to {url}"))?;
    let relay = Relay::start((Ipv4Addr::LOCALHOST, 0).into(), server)?;
    url.replace_range(at.., &relay.address().to_string());
    Ok(relay)
}
