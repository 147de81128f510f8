//! `tribunal report`.

use std::path::PathBuf;

use anyhow::Context;
use charter::{RunId, Version};
use clap::Args;
use control::reports::Which;

use crate::common::Reporting;

#[derive(Args)]
pub struct Report {
    #[command(flatten)]
    target: Reporting,
    /// The version to report on [default: the served one]
    #[arg(long, value_name = "V")]
    version: Option<Version>,
    /// Report on this run's candidate instead, even if it was rejected
    #[arg(long, value_name = "N", conflicts_with = "version")]
    run: Option<RunId>,
    /// Write the page to this HTML file
    #[arg(long, value_name = "FILE", required_unless_present = "json")]
    out: Option<PathBuf>,
}

impl Report {
    pub async fn run(self) -> anyhow::Result<()> {
        let operator = self.target.cluster.operator()?;
        let which = match (self.run, self.version) {
            (Some(run), _) => Which::Run(run),
            (_, Some(version)) => Which::Version(version),
            _ => Which::Version(operator.served_version().await?),
        };
        let reports = operator.reports();
        let Some(report) = reports.get(which).await? else {
            let versions: Vec<_> =
                reports.list().await?.iter().filter_map(|it| Some(it.version?.0)).collect();
            anyhow::bail!("the bank's store has no report on {which}; it has them on versions {versions:?}");
        };
        let Some(out) = &self.out else { return self.target.print(&report, "") };
        std::fs::write(out, report.page()?).with_context(|| format!("cannot write {}", out.display()))?;
        self.target.print(&report, format!("The report on {which} is in {}.", out.display()))
    }
}
