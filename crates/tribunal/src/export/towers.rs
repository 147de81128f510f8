//! `tribunal export towers`.

use std::{
    fs::DirBuilder,
    os::unix::fs::DirBuilderExt,
    path::{PathBuf, absolute},
};

use anyhow::Context;
use charter::Version;
use clap::Args;
use member::Weights;

use crate::common::{enter_trainer, write_file};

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
        let (store, identity) = enter_trainer(&self.config)?;
        let weights = Weights::load(&store, identity.name(), self.version).await?;
        // The preprocessing holds quantiles of raw values.
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&out);
        made.with_context(|| format!("cannot write to {}", self.out.display()))?;
        write_file(&out.join("towers.safetensors"), &weights.towers)?;
        write_file(&out.join("preprocessing.json"), &weights.preprocessing)?;
        if identity.name() == identity.charter().label_holder {
            eprintln!("These towers may have learned from true labels. Never give them to another member.");
        }
        eprintln!("wrote version {} to {}", weights.version, self.out.display());
        Ok(())
    }
}
