//! `tribunal load`.

use std::path::PathBuf;

use clap::Args;
use client::Http;
use load::{Keys, Traffic};

use crate::common::{LoanTerms, Reporting};

#[derive(Args)]
pub struct Load {
    #[command(flatten)]
    target: Reporting,
    /// Requests a second
    #[arg(long, requires = "seconds", required_unless_present = "trace")]
    rate: Option<f64>,
    /// How long to send for
    #[arg(long, requires = "rate")]
    seconds: Option<f64>,
    /// Which customers apply
    #[arg(long, value_enum, default_value = "uneven")]
    keys: Keys,
    /// Fixes the traffic
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Replay a Parquet file of `time` and `customer_id` instead
    #[arg(long, value_name = "FILE", conflicts_with_all = ["rate", "keys"])]
    trace: Option<PathBuf>,
    /// Record every request and answer, as JSON lines
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    #[command(flatten)]
    terms: LoanTerms,
    /// Ask for each panel's risk
    #[arg(long)]
    explain: bool,
    /// Sending threads [default: chosen from the rate]
    #[arg(long)]
    threads: Option<usize>,
    /// The version of HTTP
    #[arg(long, value_enum, default_value = "2")]
    http: Http,
    /// Ask only this gateway. May be repeated [default: all of the cluster's]
    #[arg(long = "gateway", value_name = "URL")]
    gateways: Vec<String>,
    /// Ask the other gateways only when this one fails or is full, as a client on its site would. May be repeated
    #[arg(long, value_name = "URL")]
    near: Vec<String>,
}

impl Load {
    pub async fn run(self) -> anyhow::Result<()> {
        let cluster = &self.target.cluster;
        let traffic = match self.trace {
            Some(trace) => Traffic::Trace(trace),
            None => Traffic::Rate {
                per_second: self.rate.unwrap_or_default(),
                seconds: self.seconds.unwrap_or_default(),
                keys: self.keys,
                customers: cluster.operator()?.customers().await?,
                seed: self.seed,
            },
        };
        let (history, explain, threads) = (self.history, self.explain, self.threads);
        let mut gateways = cluster.gateways()?;
        if !self.gateways.is_empty() {
            gateways.urls = self.gateways;
        }
        if let Some(unknown) = self.near.iter().find(|url| !gateways.urls.contains(url)) {
            anyhow::bail!("{unknown} is not among the gateways: {}", gateways.urls.join(", "));
        }
        gateways.urls.sort_by_key(|url| !self.near.contains(url));
        let near = gateways.urls.iter().filter(|url| self.near.contains(url)).count();
        let load = load::Load { gateways, traffic, history, explain, threads };
        let report = cluster::blocking(move || load.run_over(self.http, near, self.terms.loan())).await?;
        self.target.print(&report, &report)
    }
}
