//! A trial on one machine, with synthetic data or your own.

mod amend;
mod demo;
mod policies;
mod replay;
mod synth;
mod up;

use clap::Subcommand;
use local::{Lifetime, LocalCluster};

use crate::common::Target;

#[derive(Subcommand)]
pub enum Command {
    /// Make a synthetic consortium, train it, score some applicants, and clean up
    Demo(demo::Demo),
    /// Write a synthetic credit world, one file for each member
    Synth(synth::Synth),
    /// Start a whole consortium on this machine
    Up(up::Up),
    /// Start this machine's nodes that are down
    Start {
        #[command(flatten)]
        target: Target,
        /// This machine, as the cluster knows it, or the address of one of a trial's sites
        #[arg(long, default_value = "127.0.0.1")]
        host: String,
    },
    /// Expel a member, admit one or change a term of the charter, while a consortium that `up` started goes on scoring
    Amend(amend::Amend),
    /// Stop a consortium that `up` started
    Down(Target),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Demo(demo) => demo.run().await,
            Self::Synth(synth) => synth.run(),
            Self::Up(up) => up.run().await,
            Self::Start { target, host } => {
                LocalCluster::open(&target.dir)?.start_all(&host, Lifetime::Detached).await
            }
            Self::Amend(amend) => amend.run().await,
            Self::Down(target) => LocalCluster::open(&target.dir)?.down(),
        }
    }
}
