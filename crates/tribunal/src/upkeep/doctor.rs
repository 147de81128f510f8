//! `tribunal doctor`.

use std::{
    path::{PathBuf, absolute},
    time::Duration,
};

use anyhow::ensure;
use clap::Args;

/// Longer than any check is given. Only a read of a key or a configuration can outlast it.
const PATIENCE: Duration = Duration::from_secs(55);

#[derive(Args)]
pub struct Doctor {
    /// Check a whole consortium, from the folder that `up` made or the operator's
    #[arg(long, required_unless_present_any = ["config", "table"])]
    dir: Option<PathBuf>,
    /// Check one node on this machine, before or after it starts
    #[arg(long, value_name = "FILE", conflicts_with = "dir")]
    config: Option<PathBuf>,
    /// Show how each column of one table is understood: a file, a folder, or a TOML file that describes it
    #[arg(long, value_name = "FILE", conflicts_with_all = ["dir", "config"])]
    table: Option<PathBuf>,
    /// Print one JSON object, with every finding
    #[arg(long)]
    json: bool,
}

impl Doctor {
    pub async fn run(self) -> anyhow::Result<()> {
        std::thread::spawn(|| {
            std::thread::sleep(PATIENCE);
            eprintln!("error: a read does not return; check the disk or mount that holds the configuration");
            std::process::exit(1);
        });
        let report = match (self.config, self.table) {
            (Some(file), _) => {
                let file = absolute(file)?;
                // If the folder is not there, nor is the file, and the report says so.
                std::env::set_current_dir(file.with_file_name("")).ok();
                doctor::node(&file).await
            }
            (_, Some(table)) => doctor::table(&table).await,
            _ => doctor::consortium(&self.dir.unwrap_or_default()).await,
        };
        crate::common::print(self.json, &report, &report)?;
        ensure!(report.healthy, "some checks failed");
        Ok(())
    }
}
