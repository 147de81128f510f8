//! A local consortium, and the means to strike it.

use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    sync::{Mutex, MutexGuard, PoisonError},
    time::{Duration, SystemTime},
};

use anyhow::{Result, ensure};
use local::{Lifetime, LocalCluster, LocalNode, Settings};
use rustix::process::Signal;
use tokio::time::sleep;

use super::{
    disk::StoreOutage,
    plan::{Fault, Strike},
    wait_until,
};
use crate::relay::Wiring;

pub struct Ground {
    pub nodes: Vec<LocalNode>,
    cluster: Mutex<LocalCluster>,
    /// If it is tethered, the nodes stop when this is dropped.
    lifetime: Lifetime,
    /// By name. A strike holds its nodes' locks, in case the one before it is running late.
    wirings: BTreeMap<String, tokio::sync::Mutex<Option<Wiring>>>,
}

/// A fault was surely in force from the first of these times to the second.
pub struct Span {
    pub from: SystemTime,
    pub to: SystemTime,
}

impl Ground {
    /// Starts a consortium with a relay before each node.
    pub async fn up(settings: &Settings) -> Result<Self> {
        let mut cluster = LocalCluster::up(settings, Lifetime::Tethered).await?;
        let (nodes, mut wirings) = (cluster.nodes.clone(), BTreeMap::new());
        for LocalNode { name, .. } in &nodes {
            wirings.insert(name.clone(), Some(Wiring::insert(&mut cluster, name).await?).into());
        }
        let ground = Self { nodes, cluster: cluster.into(), lifetime: Lifetime::Tethered, wirings };
        for node in &ground.nodes {
            wait_until(&format!("{} is ready", node.name), async || node.is_ready().await).await?;
        }
        Ok(ground)
    }

    /// A consortium that is already running. It has no relays, so its network cannot be struck.
    pub fn open(dir: &Path) -> Result<Self> {
        let cluster = LocalCluster::open(dir)?;
        let wirings = cluster.nodes.iter().map(|node| (node.name.clone(), None.into())).collect();
        Ok(Self {
            nodes: cluster.nodes.clone(),
            cluster: cluster.into(),
            lifetime: Lifetime::Detached,
            wirings,
        })
    }

    /// Returns once the fault is over.
    pub async fn suffer(&self, strike: &Strike) -> Result<Span> {
        let Strike { nodes, lasts, .. } = strike;
        let mut wirings = Vec::new();
        for node in nodes {
            wirings.push(self.wirings[&node.name].lock().await);
            ensure_alive(node)?;
        }
        let last = async || {
            let from = SystemTime::now();
            sleep(*lasts).await;
            Span { from, to: SystemTime::now() }
        };
        let span;
        match strike.fault {
            Fault::Kill(damage) => {
                stop(nodes, Signal::KILL).await?;
                nodes
                    .iter()
                    .try_for_each(|node| damage.map_or(Ok(()), |damage| damage.befall(&node.data_dir)))?;
                span = last().await;
                self.restart(nodes).await?;
            }
            Fault::Terminate => {
                stop(nodes, Signal::TERM).await?;
                span = last().await;
                self.restart(nodes).await?;
            }
            Fault::Pause => {
                nodes.iter().for_each(|node| node.signal(Signal::STOP));
                wait_until("the nodes are still", async || nodes.iter().all(is_still)).await?;
                span = last().await;
                nodes.iter().for_each(|node| node.signal(Signal::CONT));
            }
            Fault::Slow => {
                let crawl = async {
                    for (signal, millis) in [(Signal::STOP, 90), (Signal::CONT, 10)].into_iter().cycle() {
                        nodes.iter().for_each(|node| node.signal(signal));
                        sleep(Duration::from_millis(millis)).await;
                    }
                };
                span = tokio::select! { span = last() => span, () = crawl => unreachable!("a cycle has no end") };
                nodes.iter().for_each(|node| node.signal(Signal::CONT));
            }
            Fault::Network { hears, says } => {
                let wired = || wirings.iter().filter_map(|wiring| wiring.as_ref());
                wired().for_each(|wiring| wiring.set(hears, says));
                span = last().await;
                wired().for_each(Wiring::heal);
            }
            Fault::StoreOutage => {
                let store = self.cluster().store(&nodes[0].member);
                let outage = StoreOutage::begin(&store)?;
                span = last().await;
                outage.end()?;
            }
        }
        Ok(span)
    }

    /// Fails unless every node has come through, and is ready again.
    pub async fn recover(&self) -> Result<()> {
        for node in &self.nodes {
            ensure_alive(node)?;
            wait_until(&format!("{} is ready again", node.name), async || node.is_ready().await).await?;
            ensure!(!node.log().contains("panicked"), "{} panicked; see its log", node.name);
        }
        Ok(())
    }

    /// Only a store that is a folder can suffer an outage.
    pub fn has_folder(&self, member: &str) -> bool {
        self.cluster().store(member).is_dir()
    }

    fn cluster(&self) -> MutexGuard<'_, LocalCluster> {
        self.cluster.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn restart(&self, nodes: &[LocalNode]) -> Result<()> {
        for node in nodes {
            self.cluster().start(&node.name, self.lifetime)?;
        }
        // A node refuses to start on a store that is no folder, so the next fault must not find it still starting.
        for node in nodes {
            let has_started = async || node.running().is_some() && node.fetch("/metrics").await.is_some();
            wait_until(&format!("{} has started", node.name), has_started).await?;
        }
        Ok(())
    }
}

impl Drop for Ground {
    fn drop(&mut self) {
        if matches!(self.lifetime, Lifetime::Tethered) {
            self.nodes.iter().for_each(|node| node.signal(Signal::KILL));
            self.cluster().down().ok();
        }
    }
}

async fn stop(nodes: &[LocalNode], signal: Signal) -> Result<()> {
    nodes.iter().for_each(|node| node.signal(signal));
    let stopped = async || nodes.iter().all(|node| node.running().is_none());
    wait_until(&format!("{} has stopped", nodes[0].name), stopped).await
}

fn ensure_alive(node: &LocalNode) -> Result<()> {
    ensure!(node.running().is_some(), "{} has exited by itself; see its log", node.name);
    Ok(())
}

/// A signal takes a moment to stop every thread.
fn is_still(node: &LocalNode) -> bool {
    let threads =
        node.running().and_then(|pid| fs::read_dir(format!("/proc/{}/task", pid.as_raw_pid())).ok());
    threads.into_iter().flatten().flatten().all(|thread| {
        fs::read_to_string(thread.path().join("status")).is_ok_and(|status| status.contains("State:\tT"))
    })
}
