//! `tribunal disclosure`.

use std::path::PathBuf;

use anyhow::ensure;
use clap::Args;

use crate::common::{enter_trainer, print};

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
        let (store, identity) = enter_trainer(&self.config)?;
        let member = identity.name();
        ensure!(
            member != identity.charter().label_holder,
            "the label holder's values never leave it; name another member's trainer"
        );
        let report = member::disclosure::report(store, member).await?;
        print(self.json, &report, &report)
    }
}
