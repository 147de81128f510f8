//! `tribunal-lab flood`.

use std::{path::PathBuf, time::Duration};

use clap::Args;
use lab::flood::Attack;
use local::LocalCluster;

#[derive(Args)]
pub struct Flood {
    #[arg(value_enum)]
    attack: Attack,
    /// The folder of a running trial cluster
    #[arg(long)]
    dir: PathBuf,
    /// The node whose keys the attacker holds
    #[arg(long, default_value = "telecom-embedder-0")]
    from: String,
    /// The node to attack
    #[arg(long, default_value = "bank-coordinator-0")]
    victim: String,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
}

impl Flood {
    pub async fn run(self) -> anyhow::Result<()> {
        let cluster = LocalCluster::open(&self.dir)?;
        let flood =
            lab::flood::Flood::start(self.attack, cluster.node(&self.from)?, cluster.node(&self.victim)?)?;
        tokio::time::sleep(Duration::from_secs(self.seconds)).await;
        println!("Began {} calls or connections in {} s.", flood.attempts(), self.seconds);
        Ok(())
    }
}
