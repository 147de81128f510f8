//! Strikes a trial's nodes, alone and overlapping, and logs when each was surely out.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use rustix::process::Signal;
use tokio::time::sleep;

use crate::faults::{self, Fault};
use crate::files;
use crate::timing::{Clock, pause::is_still};
use crate::trial::{Node, Trial, corrupt, files_under, wait_until};
use crate::world::{MEMBERS, mix};

use Episode::*;

pub const EPISODES: [Episode; 9] =
    [Hub, Flurry, TwoMembers, Scattered, WholeRole, Hub, Scattered, Everything, Hub];
const KINDS: [Kind; 6] = [Kind::Kill, Kind::Terminate, Kind::Pause, Kind::Wipe, Kind::OldDisk, Kind::Corrupt];
const LENGTHS_S: [f64; 7] = [0.1, 1.0, 2.0, 2.0, 3.0, 6.0, 13.0];

#[derive(Clone, Copy, Debug)]
pub enum Episode {
    /// Four nodes, each in its own way and at its own time.
    Scattered,
    /// Short faults without a break, so that they land in each other's recovery.
    Flurry,
    /// The bank's nodes, which are usually in the middle of switching versions.
    Hub,
    WholeRole,
    TwoMembers,
    Everything,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Pause,
    Terminate,
    Kill,
    /// This and the rest are a kill, after which the node starts on another disk than it had.
    Wipe,
    OldDisk,
    Corrupt,
}

pub struct Striker<'a> {
    trial: &'a Trial,
    clock: Clock,
    log: PathBuf,
    random: Cell<u64>,
}

impl<'a> Striker<'a> {
    pub fn new(trial: &'a Trial, clock: Clock, record: &Path, seed: u64) -> Self {
        Self { trial, clock, log: record.join(faults::FILE), random: seed.into() }
    }

    /// The nodes are running, so files may vanish under the copy, as they do under a real backup.
    pub fn copy_disks(&self) -> Result<()> {
        self.trial.nodes.iter().try_for_each(|node| copy(&node.data_dir, &self.old_disk(node)))
    }

    /// A whole member and nothing else, while steps are committing, so that only it can be blamed.
    pub async fn silence_a_member_in_training(&self) -> Result<()> {
        let is_committing = async || {
            let training =
                self.trial.operator.status().await.map(|status| status.training).unwrap_or_default();
            training.stage.as_deref() == Some("training")
                && (1..training.steps * 7 / 10).contains(&training.committed_step)
        };
        wait_until("a training is under way", 300, is_committing).await?;
        let member = self.pick(&MEMBERS);
        self.strike(&[self.of(member, "trainer"), self.of(member, "embedder")].concat(), Kind::Pause, 10.0)
            .await?;
        sleep(Duration::from_secs(3)).await;
        Ok(())
    }

    pub async fn silence_the_ledger_and_coordinators(&self) -> Result<()> {
        let all_ready =
            async || join_all(self.trial.gateways.iter().map(|it| it.is_ready())).await.iter().all(|&it| it);
        wait_until("the gateways are ready", 120, all_ready).await?;
        self.strike(&[self.of("bank", "ledger"), self.of("bank", "coordinator")].concat(), Kind::Kill, 45.5)
            .await
    }

    pub async fn play(&self, episode: Episode) -> Result<()> {
        let all: Vec<_> = self.trial.nodes.iter().collect();
        match episode {
            Scattered => self.strike_each(self.sample(all, 4), &KINDS, &LENGTHS_S).await?,
            Flurry => {
                for _ in 0..10 {
                    self.strike_each(self.sample(all.clone(), 3), &KINDS, &[0.05, 0.3]).await?;
                }
            }
            Hub => {
                let hub = ["gateway", "coordinator", "ledger"].map(|role| self.trial.of_role(role)).concat();
                self.strike_each(
                    self.sample(hub, 2),
                    &[Kind::Pause, Kind::Pause, Kind::Kill, Kind::OldDisk],
                    &LENGTHS_S,
                )
                .await?;
            }
            WholeRole => {
                let Node { member, role, .. } = self.pick(&all);
                self.strike(&self.of(member, role), self.pick(&KINDS), self.pick(&LENGTHS_S)).await?;
            }
            TwoMembers => {
                let embedders =
                    self.sample(MEMBERS.to_vec(), 2).into_iter().flat_map(|it| self.of(it, "embedder"));
                self.strike(&embedders.collect::<Vec<_>>(), self.pick(&KINDS), 3.0).await?;
            }
            Everything => self.strike(&all, self.pick(&[Kind::Kill, Kind::Wipe, Kind::OldDisk]), 1.0).await?,
        }
        sleep(Duration::from_millis(self.below(4000) as u64)).await;
        Ok(())
    }

    async fn strike_each(&self, nodes: Vec<&Node>, kinds: &[Kind], lengths_s: &[f64]) -> Result<()> {
        let strike = |node| {
            let (delay_ms, kind, seconds) = (self.below(700), self.pick(kinds), self.pick(lengths_s));
            async move {
                sleep(Duration::from_millis(delay_ms as u64)).await;
                self.strike(&[node], kind, seconds).await
            }
        };
        try_join_all(nodes.into_iter().map(strike)).await.map(drop)
    }

    async fn strike(&self, nodes: &[&Node], kind: Kind, seconds: f64) -> Result<()> {
        eprintln!("{kind:?} for {seconds} s: {:?}", nodes.iter().map(|node| &node.name).collect::<Vec<_>>());
        try_join_all(nodes.iter().map(|node| take_out(node, kind))).await?;
        let from_us = self.clock.now_us();
        sleep(Duration::from_secs_f64(seconds)).await;
        let to_us = self.clock.now_us();
        nodes.iter().try_for_each(|node| self.bring_back(node, kind))?;

        let is_struck = |node: &&Node| nodes.iter().any(|struck| struck.name == node.name);
        let silenced = nodes.iter().filter(|node| self.of(&node.member, &node.role).iter().all(is_struck));
        let silenced: BTreeSet<_> = silenced.map(|node| format!("{}-{}", node.member, node.role)).collect();
        let gateways = (0..).zip(self.trial.of_role("gateway")).filter(|(_, node)| is_struck(node));
        let fault = Fault {
            kind: format!("{kind:?}"),
            from_us,
            to_us,
            lifted_us: (kind == Kind::Pause).then(|| self.clock.now_us()),
            silenced: silenced.into_iter().collect(),
            gateways: gateways.map(|(place, _)| place).collect(),
            lost_disks: matches!(kind, Kind::Wipe | Kind::OldDisk | Kind::Corrupt),
        };
        files::append_line(&self.log, &fault)
    }

    fn bring_back(&self, node: &Node, kind: Kind) -> Result<()> {
        if matches!(kind, Kind::Wipe | Kind::OldDisk) && node.data_dir.exists() {
            fs::remove_dir_all(&node.data_dir)?;
        }
        match kind {
            Kind::Pause => return node.signal(Signal::CONT),
            Kind::OldDisk => copy(&self.old_disk(node), &node.data_dir)?,
            Kind::Corrupt => corrupt(&node.data_dir)?,
            Kind::Terminate | Kind::Kill | Kind::Wipe => {}
        }
        self.trial.restart(node)
    }

    fn of(&self, member: &str, role: &str) -> Vec<&'a Node> {
        self.trial.of_role(role).into_iter().filter(|node| node.member == member).collect()
    }

    fn old_disk(&self, node: &Node) -> PathBuf {
        self.trial.operator.dir.with_file_name("old-disks").join(&node.name)
    }

    fn below(&self, count: usize) -> usize {
        self.random.set(mix(self.random.get().wrapping_add(1)));
        self.random.get() as usize % count
    }

    fn pick<T: Copy>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    fn sample<T>(&self, mut choices: Vec<T>, count: usize) -> Vec<T> {
        (0..count).map(|_| choices.swap_remove(self.below(choices.len()))).collect()
    }
}

async fn take_out(node: &Node, kind: Kind) -> Result<()> {
    // A process that has only just been started shows no command yet.
    let is_alive = wait_until("it runs", 2, async || node.is_alive()).await.is_ok();
    ensure!(is_alive, "{} died by itself", node.name);
    match kind {
        Kind::Pause => {
            node.signal(Signal::STOP)?;
            wait_until("a node is still", 60, async || is_still(node.pid()).unwrap_or(false)).await
        }
        Kind::Terminate => node.stop(Signal::TERM).await,
        _ => node.stop(Signal::KILL).await,
    }
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    for file in files_under(from) {
        let copy = to.join(file.strip_prefix(from)?);
        fs::create_dir_all(copy.parent().unwrap_or(to))?;
        let _vanished = fs::copy(file, copy);
    }
    Ok(())
}
