//! `tribunal disclosure`.

use std::path::PathBuf;

use anyhow::{bail, ensure};
use clap::Args;
use cluster::{config::RoleConfig, store::Store};

use crate::common::{enter_node, print};

#[derive(Args)]
pub struct Disclosure {
    /// The configuration of one of the member's trainers, which need not be running
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl Disclosure {
    pub async fn run(self) -> anyhow::Result<()> {
        let config = enter_node(&self.config)?;
        let RoleConfig::Trainer(trainer) = &config.role else {
            bail!("{} is for the role {}; name a trainer's", self.config.display(), config.role.role());
        };
        let (charter, identity) = config.identity.load()?;
        let member = identity.name();
        ensure!(
            member != charter.label_holder,
            "the label holder's values never leave it; name another member's trainer"
        );
        let report = member::disclosure::report(Store::open(&trainer.store)?, member).await?;
        print(self.json, &report, &report)
    }
}
