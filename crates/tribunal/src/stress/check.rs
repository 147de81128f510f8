//! `tribunal check`.

use std::{path::PathBuf, time::Duration};

use anyhow::ensure;
use check::{Archive, check};
use clap::Args;

use crate::common::Reporting;

#[derive(Args)]
pub struct Check {
    #[command(flatten)]
    target: Reporting,
    /// Files that `load --history` wrote
    #[arg(required = true, value_name = "HISTORY")]
    histories: Vec<PathBuf>,

    /// How far the wall clocks of the machines that wrote the histories may differ
    #[arg(long, default_value_t = 0)]
    clock_skew_ms: u64,
}

impl Check {
    pub async fn run(self) -> anyhow::Result<()> {
        let archive = Archive::open(&self.target.cluster.config()?)?;
        let report = check(&archive, &self.histories, Duration::from_millis(self.clock_skew_ms)).await?;
        self.target.print(&report, &report)?;
        ensure!(report.violations.is_empty(), "a promise was broken");
        ensure!(
            report.retired.is_empty(),
            "some versions are gone; check sooner, or raise the charter's `keep_versions`"
        );
        ensure!(report.lost.is_empty(), "some answers name updates that the bank's store has lost");
        ensure!(report.has_predictions(), "no answer holds a prediction, so the histories show nothing");
        Ok(())
    }
}
