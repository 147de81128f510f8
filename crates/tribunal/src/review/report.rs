//! `tribunal report`.

use std::path::PathBuf;

use charter::{RunId, Version};
use clap::Args;
use control::reports::{Assumptions, Which};

use crate::common::{Reporting, share};

#[derive(Args)]
pub struct Report {
    #[command(flatten)]
    target: Reporting,
    /// The version to report on [default: the served one]
    #[arg(long, value_name = "V")]
    version: Option<Version>,
    /// Report on this run's candidate instead, even if it was rejected or waits for approval
    #[arg(long, value_name = "N", conflicts_with = "version")]
    run: Option<RunId>,
    /// Give the figures for this product's loans alone
    #[arg(long, value_name = "NAME")]
    product: Option<String>,
    /// Write the page to this HTML file [default: report.html, or with --json none]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Compare the policies at the measured cut-off nearest to this [default: the charter's]
    #[arg(long, value_name = "RISK", value_parser = share)]
    cutoff: Option<f64>,
    /// The share of a loan that is earned if it is repaid [default: what breaks even at the charter's cut-off]
    #[arg(long, value_name = "SHARE", value_parser = share)]
    margin: Option<f64>,
    /// The share of a loan that is lost if the borrower defaults [default: 0.6]
    #[arg(long, value_name = "SHARE", value_parser = share)]
    loss: Option<f64>,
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
        let Some(mut report) = reports.get(which).await? else {
            let versions: Vec<_> =
                reports.list().await?.iter().filter_map(|it| Some(it.version?.0)).collect();
            anyhow::bail!("the bank's store has no report on {which}; it has them on versions {versions:?}");
        };
        if let Some(name) = &self.product {
            let known = Vec::from_iter(report.products.keys().cloned());
            let lacks = || anyhow::anyhow!("{which} has no product `{name}`; its products are {known:?}");
            report = report.of_product(name).ok_or_else(lacks)?;
        }
        let page = || report.page(Assumptions { cutoff: self.cutoff, margin: self.margin, loss: self.loss });
        let shortfall = report.figures.as_ref().and_then(|figures| Some(figures.shortfall()? + "\n"));
        let thin_files = report.figures.as_ref().and_then(|figures| Some(figures.thin_files()? + ".\n"));
        let title =
            format!("{}The report on {which}", String::from_iter(shortfall.into_iter().chain(thin_files)));
        self.target.print_with_page(&report, (self.out, "report.html"), page, &title)
    }
}
