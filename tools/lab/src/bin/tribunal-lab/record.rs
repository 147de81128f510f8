//! `tribunal-lab record`.

use std::path::PathBuf;

use clap::Args;
use local::LocalCluster;

#[derive(Args)]
pub struct Record {
    /// The folder of a cluster started with `tribunal up --detach --replicas 1 --set held_out=0`
    #[arg(long)]
    dir: PathBuf,
    /// The folder of members' files that the cluster was started on
    #[arg(long)]
    data: PathBuf,
    /// As for `tribunal train`
    #[arg(long, value_name = "N")]
    epochs: Option<u32>,
    /// The folder for the recording
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Record {
    pub async fn run(self) -> anyhow::Result<()> {
        lab::privacy::record(&mut LocalCluster::open(&self.dir)?, &self.data, self.epochs, &self.out).await
    }
}
