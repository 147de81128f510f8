//! A trial cluster on this machine, driven only by its command line, `cluster.json`, signals and HTTP.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tokio::process::Command;
use tokio::time::sleep;

use crate::gateway::Gateway;
use crate::operator::Operator;

/// Its nodes are killed when this is dropped.
pub struct Trial {
    pub operator: Operator,
    pub gateways: Vec<Arc<Gateway>>,
    pub nodes: Vec<Node>,
}

#[derive(Deserialize)]
pub struct Node {
    pub name: String,
    pub member: String,
    pub role: String,
    pub data_dir: PathBuf,
    pid: AtomicI32,
    command: Vec<String>,
}

impl Trial {
    pub async fn up(tribunal: &Path, dir: &Path, data: &Path, flags: &[&str]) -> Result<Self> {
        let operator = Operator { tribunal: std::path::absolute(tribunal)?, dir: dir.into() };
        let up = operator
            .command(&["up", "--detach", "--tls"])
            .arg("--data")
            .arg(data)
            .args(flags)
            .output()
            .await?;
        ensure!(up.status.success(), "`up` failed: {}", String::from_utf8_lossy(&up.stderr));
        Self::open(operator)
    }

    pub fn open(operator: Operator) -> Result<Self> {
        #[derive(Deserialize)]
        struct ClusterFile {
            nodes: Vec<Node>,
        }
        let ClusterFile { nodes } = serde_json::from_slice(&fs::read(operator.dir.join("cluster.json"))?)?;
        Ok(Self { gateways: Gateway::all(&operator.dir)?, operator, nodes })
    }

    pub fn of_role(&self, role: &str) -> Vec<&Node> {
        self.nodes.iter().filter(|node| node.role == role).collect()
    }

    pub fn restart(&self, node: &Node) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.log_of(node))?;
        let mut command = Command::new(&node.command[0]);
        command
            .args(&node.command[1..])
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0);
        node.pid.store(command.spawn()?.id().context("it ended at once")? as i32, Relaxed);
        Ok(())
    }

    /// Takes the cluster down. Fails if a node had died by itself or panicked, or if one is left running.
    pub async fn finish(self) -> Result<()> {
        let names = |holds: &dyn Fn(&Node) -> bool| {
            self.nodes.iter().filter(|node| holds(node)).map(|node| &node.name).collect::<Vec<_>>()
        };
        let dead = names(&|node| !node.is_alive());
        ensure!(self.operator.command(&["down"]).output().await?.status.success(), "`down` failed");
        let left = names(&Node::is_alive);
        let panicked = names(&|node| {
            fs::read(self.log_of(node)).is_ok_and(|log| String::from_utf8_lossy(&log).contains("panicked"))
        });
        ensure!(
            dead.is_empty() && left.is_empty() && panicked.is_empty(),
            "died by themselves: {dead:?}; outlived `down`: {left:?}; panicked: {panicked:?}"
        );
        Ok(())
    }

    fn log_of(&self, node: &Node) -> PathBuf {
        self.operator.dir.join(format!("nodes/{}.log", node.name))
    }
}

impl Drop for Trial {
    fn drop(&mut self) {
        for node in self.nodes.iter().filter(|node| node.is_alive()) {
            let _already_gone = node.signal(Signal::KILL);
        }
    }
}

impl Node {
    pub fn pid(&self) -> i32 {
        self.pid.load(Relaxed)
    }

    /// Its number may have passed to another process, so the command is compared too. A zombie has none.
    pub fn is_alive(&self) -> bool {
        fs::read_to_string(format!("/proc/{}/cmdline", self.pid()))
            .is_ok_and(|words| words.split_terminator('\0').eq(&self.command))
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        let pid = Pid::from_raw(self.pid()).context("0 is no process")?;
        kill_process(pid, signal).with_context(|| format!("signalling {}", self.name))
    }

    /// Returns once the process has let go of its files and ports, which its last thread does.
    pub async fn stop(&self, signal: Signal) -> Result<()> {
        self.signal(signal)?;
        let status = || fs::read_to_string(format!("/proc/{}/status", self.pid())).ok();
        let has_ended =
            async || status().is_none_or(|it| it.contains("State:\tZ") && it.contains("Threads:\t1\n"));
        wait_until(&format!("{} has ended", self.name), 60, has_ended).await
    }
}

pub async fn wait_until(what: &str, seconds: u64, mut holds: impl AsyncFnMut() -> bool) -> Result<()> {
    let began = Instant::now();
    while !holds().await {
        ensure!(began.elapsed().as_secs() < seconds, "gave up after {seconds} s of waiting until {what}");
        sleep(Duration::from_millis(20)).await;
    }
    Ok(())
}

/// Every file under a folder. Files may vanish meanwhile, if their node is running.
pub fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

/// Inverts one byte in every thousand of every file.
pub fn corrupt(folder: &Path) -> Result<()> {
    for file in files_under(folder) {
        let mut bytes = fs::read(&file)?;
        bytes.iter_mut().skip(500).step_by(1000).for_each(|byte| *byte ^= 0xff);
        // A new file, because the old one may be a link into a store, which is not the node's own disk.
        fs::remove_file(&file)?;
        fs::write(file, bytes)?;
    }
    Ok(())
}
