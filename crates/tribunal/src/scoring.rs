//! `tribunal customers`, `tribunal score` and `tribunal load`.

use std::{io::Write, path::PathBuf};

use charter::CustomerId;
use clap::Args;
use lab::{
    client::{Client, Http},
    load::{Keys, Traffic},
};

use crate::{Reporting, Target};

#[derive(Args)]
pub struct Customers {
    #[command(flatten)]
    cluster: Target,
    /// How many to print
    #[arg(long, value_name = "N", default_value_t = 10)]
    count: usize,
}

impl Customers {
    pub async fn run(self) -> anyhow::Result<()> {
        for customer in self.cluster.operator()?.roster().await?.customers().take(self.count) {
            writeln!(std::io::stdout(), "{customer}")?;
        }
        Ok(())
    }
}

#[derive(Args)]
pub struct Score {
    #[command(flatten)]
    cluster: Target,
    /// IDs, such as those that `tribunal customers` prints
    #[arg(required = true, value_name = "CUSTOMER")]
    customers: Vec<CustomerId>,
    /// Add each panel's risk
    #[arg(long)]
    explain: bool,
    /// Add the panels, and a receipt that `tribunal verify` can check
    #[arg(long)]
    receipt: bool,
}

impl Score {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = Client::new(self.cluster.gateways()?)?;
        if self.receipt {
            for customer in self.customers {
                writeln!(std::io::stdout(), "{}", client.receipt(customer).await?)?;
            }
            return Ok(());
        }
        for answer in client.score_all(&self.customers, self.explain).await? {
            writeln!(std::io::stdout(), "{}", serde_json::to_string(&answer)?)?;
        }
        Ok(())
    }
}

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
    /// Ask for each panel's risk
    #[arg(long)]
    explain: bool,
    /// Sending threads [default: chosen from the rate]
    #[arg(long)]
    threads: Option<usize>,
    /// The version of HTTP
    #[arg(long, value_enum, default_value = "1.1")]
    http: Http,
    /// Ask only this gateway. May be repeated [default: all of the cluster's]
    #[arg(long = "gateway", value_name = "URL")]
    gateways: Vec<String>,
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
                customers: cluster.operator()?.roster().await?.customers().collect(),
                seed: self.seed,
            },
        };
        let (history, explain, threads) = (self.history, self.explain, self.threads);
        let mut gateways = cluster.gateways()?;
        if !self.gateways.is_empty() {
            gateways.urls = self.gateways;
        }
        let load = lab::load::Load { gateways, traffic, history, explain, threads };
        let report = cluster::blocking(move || load.run_over(self.http)).await?;
        self.target.print(&report, &report)
    }
}
