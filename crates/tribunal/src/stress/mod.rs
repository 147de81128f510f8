//! Sending traffic to a cluster, and checking how it was answered.

mod check;
mod load;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Send open-loop traffic, and report how it was answered
    Load(load::Load),
    /// Recompute every answer in histories of load, and hold them to the promises
    Check(check::Check),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Load(load) => load.run().await,
            Self::Check(check) => check.run().await,
        }
    }
}
