//! Starting, signalling and stopping the nodes' processes.

use std::{
    fs::{self, File},
    os::unix::process::CommandExt,
    path::Path,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use charter::Role;
use cluster::{
    config::{self, NodeConfig},
    identity::Identity,
};
use rustix::process::{Pid, Signal};
use tokio::time::sleep;

use crate::{LocalCluster, LocalNode, LocalServer, PidFile};

const POLL: Duration = Duration::from_millis(20);
const START_PATIENCE: Duration = Duration::from_secs(120);
const STOP_PATIENCE: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lifetime {
    /// The nodes run until `down`.
    Detached,
    /// The nodes also stop when the [`LocalCluster`] is dropped, or its process dies in any way.
    Tethered,
}

impl LocalNode {
    /// The node's process, however it was started.
    pub fn running(&self) -> Option<Pid> {
        PidFile::holder(&self.config.with_extension("pid"))
    }

    /// Does nothing to a node that is down.
    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.running() {
            crate::signal(pid, signal).ok();
        }
    }

    pub fn identity(&self) -> anyhow::Result<Identity> {
        Ok(config::read::<NodeConfig>(&self.config)?.identity.load()?.1)
    }

    pub fn log(&self) -> String {
        fs::read_to_string(self.config.with_extension("log")).unwrap_or_default()
    }

    /// The lines of the log that are JSON, which is all but a panic or a failure to start.
    pub fn events(&self) -> Vec<serde_json::Value> {
        self.log().lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
    }

    pub async fn is_ready(&self) -> bool {
        self.fetch("/readyz").await.is_some()
    }

    /// One of the node's metrics, by its name and labels as they are printed.
    pub async fn metric(&self, name: &str) -> Option<f64> {
        self.fetch("/metrics")
            .await?
            .lines()
            .find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
    }

    /// A page from the node's metrics port, if it answers 200.
    pub async fn fetch(&self, path: &str) -> Option<String> {
        cluster::net::metrics_page(&self.metrics, path).await.ok()?
    }
}

impl LocalCluster {
    /// Starts one node, and returns its process ID without waiting for it to be ready.
    pub fn start(&mut self, name: &str, lifetime: Lifetime) -> anyhow::Result<u32> {
        self.reap();
        let node = self.node(name)?;
        let (mut command, log) = (node.command.clone(), node.config.with_extension("log"));
        command.extend((lifetime == Lifetime::Tethered).then(|| "--tethered".into()));
        self.spawn(&command, &log, lifetime)
    }

    /// A tethered process must end when its standard input does.
    pub(crate) fn spawn(
        &mut self,
        command: &[String],
        log: &Path,
        lifetime: Lifetime,
    ) -> anyhow::Result<u32> {
        let log = File::options().append(true).create(true).open(log)?;
        let (program, arguments) = command.split_first().context("a node has no command")?;
        let mut command = Command::new(program);
        command.args(arguments).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        if lifetime == Lifetime::Tethered {
            command.stdin(Stdio::piped());
        }
        let child = command.spawn().with_context(|| format!("cannot start {program}"))?;
        let pid = child.id();
        self.children.push(child);
        Ok(pid)
    }

    /// Starts those of one host's nodes and servers that are down, and waits until they are ready. `127.0.0.1` stands
    /// for every site of a trial on this machine.
    pub async fn start_all(&mut self, host: &str, lifetime: Lifetime) -> anyhow::Result<()> {
        let is_there = |its: &str, has_site: bool| {
            its == host || (has_site && host == "127.0.0.1" && its.starts_with("127."))
        };
        let is_down_there = |node: &&LocalNode| {
            node.address.rsplit_once(':').is_some_and(|(its, _)| is_there(its, node.site.is_some()))
                && node.running().is_none()
        };
        let is_server_down_there =
            |it: &&LocalServer| is_there(&it.address.ip().to_string(), true) && it.running().is_none();
        let servers: Vec<_> = self.servers.iter().filter(is_server_down_there).cloned().collect();
        let down: Vec<_> = self.nodes.iter().filter(is_down_there).cloned().collect();
        ensure!(down.len() + servers.len() > 0, "no node of this cluster is down on {host}");
        self.consent_if_never_asked()?;
        self.start_servers(&servers, lifetime).await?;
        self.start_together(&down, &[], lifetime).await?;
        self.refill_servers(&servers).await
    }

    /// Waits until they are ready, or only until they run if their role is among the `unready`.
    pub(crate) async fn start_together(
        &mut self,
        nodes: &[LocalNode],
        unready: &[Role],
        lifetime: Lifetime,
    ) -> anyhow::Result<()> {
        let mut started = Vec::new();
        for at in 0..self.nodes.len() {
            if let Some(node) = nodes.iter().find(|node| node.name == self.nodes[at].name) {
                self.nodes[at].pid = self.start(&node.name, lifetime)?;
                started.push(self.nodes[at].clone());
            }
        }
        self.save()?;
        let began = Instant::now();
        for waited in &started {
            let page = if unready.contains(&waited.role) { "/healthz" } else { "/readyz" };
            while waited.fetch(page).await.is_none() {
                self.reap();
                if let Some(dead) =
                    started.iter().find(|node| !self.children.iter().any(|child| child.id() == node.pid))
                {
                    bail!("{} did not start:\n{}", dead.name, last_lines(&dead.log()));
                }
                ensure!(
                    began.elapsed() < START_PATIENCE,
                    "{} is not ready:\n{}",
                    waited.name,
                    last_lines(&waited.log())
                );
                sleep(POLL).await;
            }
        }
        Ok(())
    }

    /// Lets these nodes take their leave, also if they were paused.
    pub(crate) async fn stop(&self, nodes: &[LocalNode]) -> anyhow::Result<()> {
        let began = Instant::now();
        while ask_to_stop(nodes.iter(), began)? {
            sleep(POLL).await;
        }
        Ok(())
    }

    /// Stops every node, also those that were paused, or restarted by hand.
    pub fn down(&mut self) -> anyhow::Result<()> {
        let began = Instant::now();
        self.nodes.iter().for_each(|node| node.signal(Signal::CONT));
        // The coordinators and the ledger go last, so that the others can still say that they are leaving.
        for wave in [&[Role::Gateway, Role::Embedder, Role::Trainer, Role::Worker][..], &Role::ALL] {
            while ask_to_stop(self.nodes.iter().filter(|node| wave.contains(&node.role)), began)? {
                std::thread::sleep(POLL);
            }
        }
        // Neither kind of server holds anything unsynced, and etcd would wait for a successor.
        let began = Instant::now();
        while self.servers.iter().any(|server| server.running().is_some()) {
            ensure!(began.elapsed() < 3 * STOP_PATIENCE, "some servers survive even SIGKILL");
            self.servers.iter().for_each(|server| server.signal(Signal::KILL));
            std::thread::sleep(POLL);
        }
        // One of these may have been too young to have written its process ID.
        for mut child in self.children.drain(..) {
            child.kill().and_then(|()| child.wait()).ok();
        }
        Ok(())
    }

    pub fn is_running(&self) -> bool {
        self.nodes.iter().any(|it| it.running().is_some())
            || self.servers.iter().any(|it| it.running().is_some())
    }

    /// Collects the processes that have exited, and says how many of ours are left.
    pub fn reap(&mut self) -> usize {
        self.children.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
        self.children.len()
    }
}

/// Signals those that still run, more firmly as time passes. Says whether there were any.
fn ask_to_stop<'a>(nodes: impl Iterator<Item = &'a LocalNode>, began: Instant) -> anyhow::Result<bool> {
    let running: Vec<_> = nodes.filter(|node| node.running().is_some()).collect();
    ensure!(running.is_empty() || began.elapsed() < 3 * STOP_PATIENCE, "some nodes survive even SIGKILL");
    let stop = if began.elapsed() < STOP_PATIENCE { Signal::TERM } else { Signal::KILL };
    running.iter().for_each(|node| [Signal::CONT, stop].into_iter().for_each(|it| node.signal(it)));
    Ok(!running.is_empty())
}

pub(crate) fn last_lines(log: &str) -> String {
    let lines: Vec<_> = log.lines().collect();
    lines[lines.len().saturating_sub(8)..].join("\n")
}
