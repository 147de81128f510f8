//! The lab's commands: load, faults and attacks.

mod attack;
mod campaign;
mod check;
mod load;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Send open-loop traffic, and report how it was answered
    Load(load::Load),
    /// Recompute every answer in histories of load, and hold them to the promises
    Check(check::Check),
    /// Start a consortium, strike it with random faults under load, and check every promise
    Campaign(campaign::Campaign),
    /// Attack Tribunal and its rivals, measure what leaks, and write tables and plots
    Attack(attack::Attack),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Load(load) => load.run().await,
            Self::Check(check) => check.run().await,
            Self::Campaign(campaign) => campaign.run().await,
            Self::Attack(attack) => attack.run().await,
        }
    }
}
