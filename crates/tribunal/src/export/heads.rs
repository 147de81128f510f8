//! `tribunal heads`.

use std::{io::Write, path::PathBuf};

use charter::Version;
use clap::Args;
use cluster::files::Readers;

use crate::common::{Target, write_whole};

#[derive(Args)]
pub struct Heads {
    #[command(flatten)]
    cluster: Target,
    /// Any version that has been published [default: the served one]
    #[arg(long)]
    version: Option<Version>,
    /// The safetensors file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl Heads {
    pub async fn run(self) -> anyhow::Result<()> {
        let heads = self.cluster.operator()?.heads(self.version).await?;
        eprintln!(
            "These heads were fitted to true labels. Give them to an auditor, and never to another member."
        );
        write_whole(&self.out, Readers::Owner, async |mut file| Ok(file.write_all(&heads)?)).await
    }
}
