//! `tribunal export towers`.

use std::{
    fs::{self, DirBuilder},
    os::unix::fs::DirBuilderExt,
    path::{PathBuf, absolute},
};

use anyhow::{Context, bail};
use charter::Version;
use clap::Args;
use cluster::{config::RoleConfig, store::Store};
use member::Weights;

use crate::common::enter_node;

#[derive(Args)]
pub struct Towers {
    /// The configuration of one of the member's trainers
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// A version that is still kept [default: the newest that the member has signed]
    #[arg(long)]
    version: Option<Version>,
    /// The folder for towers.safetensors and preprocessing.json
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Towers {
    pub async fn run(self) -> anyhow::Result<()> {
        let out = absolute(&self.out)?;
        let config = enter_node(&self.config)?;
        let RoleConfig::Trainer(trainer) = &config.role else {
            bail!("{} is for the role {}; name a trainer's", self.config.display(), config.role.role());
        };
        let (_, identity) = config.identity.load()?;
        let weights = Weights::load(&Store::open(&trainer.store)?, identity.name(), self.version).await?;
        let write = || {
            // The preprocessing holds quantiles of raw values.
            DirBuilder::new().recursive(true).mode(0o700).create(&out)?;
            fs::write(out.join("towers.safetensors"), &weights.towers)?;
            fs::write(out.join("preprocessing.json"), &weights.preprocessing)
        };
        write().with_context(|| format!("cannot write to {}", self.out.display()))?;
        eprintln!("wrote version {} to {}", weights.version, self.out.display());
        Ok(())
    }
}
