//! A local consortium on a synthetic world, with relays before its nodes, and the means to strike it.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use anyhow::{Result, ensure};
use charter::CustomerId;
use client::Gateways;
use data::synth::{self, World};
use local::{Lifetime, LocalCluster, LocalNode, Settings};
use rustix::process::Signal;
use tokio::time::sleep;

use super::{
    disk::StoreOutage,
    plan::{Fault, Strike},
    wait_until,
};
use crate::relay::Wiring;

const FEATURES: usize = 40;

/// Its nodes stop when it is dropped.
pub struct Ground {
    pub nodes: Vec<LocalNode>,
    pub gateways: Gateways,
    pub customers: Vec<CustomerId>,
    cluster: Mutex<LocalCluster>,
    /// By name. A strike holds its nodes' locks, in case the one before it is running late.
    wirings: BTreeMap<String, tokio::sync::Mutex<Option<Wiring>>>,
}

impl Ground {
    pub fn settings(dir: &Path, program: PathBuf, seed: u64) -> Settings {
        let (dir, data) = (dir.join("cluster"), dir.join("data"));
        Settings { dir, data, program, replicas: 2, seed: Some(seed), ..Settings::default() }
    }

    /// A fault of the network passes over the nodes that are not wired.
    pub async fn up(settings: &Settings, customers: u64, is_wired: impl Fn(&str) -> bool) -> Result<Self> {
        ensure!(!settings.dir.exists(), "{} has been used; choose a new folder", settings.dir.display());
        let seed = settings.seed.unwrap_or_default();
        let world =
            World::new(synth::Settings { customers, features: FEATURES, seed, ..Default::default() })?;
        world.write(&settings.data, |_| ())?;
        let customers = (0..customers).map(|index| world.customer(index)).collect();

        let mut cluster = LocalCluster::up(settings, Lifetime::Tethered).await?;
        let (nodes, mut wirings) = (cluster.nodes.clone(), BTreeMap::new());
        for LocalNode { name, .. } in &nodes {
            let wiring = if is_wired(name) { Some(Wiring::insert(&mut cluster, name).await?) } else { None };
            wirings.insert(name.clone(), wiring.into());
        }
        let gateways = local::gateways_in(&cluster.dir)?;
        let ground = Self { nodes, gateways, customers, cluster: cluster.into(), wirings };
        for node in &ground.nodes {
            wait_until(&format!("{} is ready", node.name), async || node.is_ready().await).await?;
        }
        Ok(ground)
    }

    /// Returns once the fault is over.
    pub async fn suffer(&self, strike: &Strike) -> Result<()> {
        let Strike { nodes, lasts, .. } = strike;
        let mut wirings = Vec::new();
        for node in nodes {
            wirings.push(self.wirings[&node.name].lock().await);
            ensure_alive(node)?;
        }
        match strike.fault {
            Fault::Kill(damage) => {
                stop(nodes, Signal::KILL).await?;
                nodes
                    .iter()
                    .try_for_each(|node| damage.map_or(Ok(()), |damage| damage.befall(&node.data_dir)))?;
                self.restart(nodes, *lasts).await?;
            }
            Fault::Terminate => {
                stop(nodes, Signal::TERM).await?;
                self.restart(nodes, *lasts).await?;
            }
            Fault::Pause => {
                nodes.iter().for_each(|node| node.signal(Signal::STOP));
                sleep(*lasts).await;
                nodes.iter().for_each(|node| node.signal(Signal::CONT));
            }
            Fault::Network { hears, says } => {
                let wired = || wirings.iter().filter_map(|wiring| wiring.as_ref());
                wired().for_each(|wiring| wiring.set(hears, says));
                sleep(*lasts).await;
                wired().for_each(Wiring::heal);
            }
            Fault::StoreOutage => {
                let store = self.cluster().store(&nodes[0].member);
                let outage = StoreOutage::begin(&store)?;
                sleep(*lasts).await;
                outage.end()?;
            }
        }
        Ok(())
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

    fn cluster(&self) -> MutexGuard<'_, LocalCluster> {
        self.cluster.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn restart(&self, nodes: &[LocalNode], after: Duration) -> Result<()> {
        sleep(after).await;
        for node in nodes {
            self.cluster().start(&node.name, Lifetime::Tethered)?;
            wait_until(&format!("{} has started", node.name), async || node.running().is_some()).await?;
        }
        Ok(())
    }
}

impl Drop for Ground {
    fn drop(&mut self) {
        self.nodes.iter().for_each(|node| node.signal(Signal::KILL));
        self.cluster().down().ok();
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
